//! Retries a shard's failed reads in the background, so that no page waits for one a second time.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_protocol::ShardId;
use tokio::time::{Instant, sleep};

use super::heads::{CONFIRMATION_LINGER, is_denial};
use crate::Client;

/// A read can be large, and can fail at once, as on a damaged object.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A further one replaces the one that a reader has needed least recently.
const FAILED_READS_MAX: usize = 1024;

/// Those of one shard, by the reader's position. Readers at other positions may need other objects.
#[derive(Clone, Default)]
pub struct FailedReads {
    reads: BTreeMap<u64, FailedRead>,
    is_retrying: bool,
}

#[derive(Clone, Copy)]
struct FailedRead {
    length: u32,
    used_at: Instant,
}

impl FailedReads {
    /// Whether a page of up to `limit` events must do without the events from `position`.
    pub fn is_failing(&mut self, position: u64, limit: u32) -> bool {
        let read = self.reads.get_mut(&position).filter(|read| read.length <= limit);
        read.map(|read| read.used_at = Instant::now()).is_some()
    }

    pub fn record_failure(&mut self, client: &Client, shard: ShardId, position: u64, length: u32) {
        self.reads.insert(position, FailedRead { length, used_at: Instant::now() });
        if self.reads.len() > FAILED_READS_MAX
            && let Some((&oldest, _)) = self.reads.iter().min_by_key(|(_, read)| read.used_at)
        {
            self.reads.remove(&oldest);
        }
        if !std::mem::replace(&mut self.is_retrying, true) {
            tokio::spawn(retry_reads(client.without_caller(), shard));
        }
    }

    /// Returns the position and length of the read after `previous_position`, in a cycle.
    fn select_next_read(&mut self, previous_position: u64) -> Option<(u64, u32)> {
        self.reads.retain(|_, read| read.used_at.elapsed() < CONFIRMATION_LINGER);
        self.is_retrying = !self.reads.is_empty();
        let mut reads = self.reads.range(previous_position.saturating_add(1)..).chain(&self.reads);
        reads.next().map(|(&position, read)| (position, read.length))
    }
}

/// Ends once each read has succeeded, or has no reader.
async fn retry_reads(client: Client, shard: ShardId) {
    let (heads, index, mut previous_position) = (&*client.feed_heads, shard as usize, 0);
    loop {
        let read =
            heads.lock_table().shards[index].failed_reads.select_next_read(previous_position);
        let Some((position, length)) = read else { return };
        previous_position = position;
        let timeout = heads.lock_table().get_timeouts()[index];
        let result = client.with_timeout(timeout).get_share_events(shard, position, length).await;
        if result.map(drop).is_err_and(|error| !is_denial(&error)) {
            sleep(RETRY_INTERVAL).await;
        } else {
            heads.lock_table().shards[index].failed_reads.reads.remove(&position);
            heads.changes.send_replace(());
        }
    }
}
