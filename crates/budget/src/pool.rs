//! The shares of tokens, connections and stalled shards in one class of memory
//! (journal/client-memory.md).
//!
//! No share is fixed. The more a holder has, the more it must leave free, so any number of heavy
//! holders leave room for a light one.

use foldhash::HashMap;

/// A connection or a stalled shard leaves this many times its own bytes free, up to a limit.
const HEADROOM_FACTOR: usize = 64;

pub(crate) struct Pool {
    capacity_bytes: usize,
    used_bytes: usize,
    /// Has no zero.
    token_bytes: HashMap<u64, usize>,
    /// The part of `used_bytes` that waits for each stalled shard. Has no zero.
    stalled_bytes: HashMap<u64, usize>,
    /// The least that a token held when it was refused.
    shortage_bytes: Option<usize>,
}

impl Pool {
    pub fn new(capacity_bytes: usize) -> Self {
        let (token_bytes, stalled_bytes) = Default::default();
        Self { capacity_bytes, used_bytes: 0, token_bytes, stalled_bytes, shortage_bytes: None }
    }

    pub fn get_token_bytes(&self, token: u64) -> usize {
        self.token_bytes.get(&token).copied().unwrap_or(0)
    }

    /// A token leaves half of its bytes free for the other tokens, and a connection up to an eighth of
    /// the capacity for the lighter connections, also those of its own token.
    pub fn has_room(&self, token: u64, connection_bytes: usize, bytes: usize) -> bool {
        let headroom = (self.capacity_bytes / 8).min(HEADROOM_FACTOR * (connection_bytes + bytes));
        self.used_bytes + bytes + headroom + self.get_token_bytes(token) / 2 <= self.capacity_bytes
    }

    pub fn add_bytes(&mut self, token: u64, bytes: usize) {
        self.used_bytes += bytes;
        add_count(&mut self.token_bytes, token, bytes);
    }

    pub fn remove_bytes(&mut self, token: u64, bytes: usize) {
        self.used_bytes -= bytes;
        remove_count(&mut self.token_bytes, token, bytes);
    }

    /// Counts `bytes` that `token` holds as waiting for `shard`, unless that would leave too little for
    /// the token's requests to the other shards, or for those of the other tokens.
    pub fn try_add_stalled_bytes(&mut self, token: u64, shard: u32, bytes: usize) -> bool {
        let shard_bytes = self.stalled_bytes.get(&shard.into()).copied().unwrap_or(0);
        let headroom = shard_bytes + (self.capacity_bytes / 4).min(HEADROOM_FACTOR * shard_bytes);
        let has_room =
            self.used_bytes + headroom + self.get_token_bytes(token) * 3 / 2 <= self.capacity_bytes;
        if has_room {
            add_count(&mut self.stalled_bytes, shard.into(), bytes);
        }
        has_room
    }

    pub fn remove_stalled_bytes(&mut self, shard: u32, bytes: usize) {
        remove_count(&mut self.stalled_bytes, shard.into(), bytes);
    }

    pub fn record_shortage(&mut self, token: u64) {
        let bytes = self.get_token_bytes(token);
        self.shortage_bytes = Some(self.shortage_bytes.map_or(bytes, |least| least.min(bytes)));
    }

    /// Returns the tokens that hold at least as much as one that was refused since the last call.
    pub fn take_heavy_tokens(&mut self) -> impl Iterator<Item = u64> {
        let shortage_bytes = self.shortage_bytes.take().unwrap_or(usize::MAX);
        let heavy_tokens = self.token_bytes.iter().filter(move |it| *it.1 >= shortage_bytes);
        heavy_tokens.map(|(&token, _)| token)
    }
}

fn add_count(counts: &mut HashMap<u64, usize>, key: u64, count: usize) {
    if count > 0 {
        *counts.entry(key).or_default() += count;
    }
}

fn remove_count(counts: &mut HashMap<u64, usize>, key: u64, count: usize) {
    if count > 0 {
        let total = counts.get_mut(&key).expect("only added bytes are removed");
        *total -= count;
        if *total == 0 {
            counts.remove(&key);
        }
    }
}
