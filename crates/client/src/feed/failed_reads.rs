//! Retries a shard's failed reads in the background, so that no page waits for one a second time.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_protocol::ShardId;
use tokio::time::{Instant, sleep};

use super::heads::{CONFIRMATION_LINGER, is_denial};
use crate::Client;

/// A read can be large, and can fail at once, as on a damaged object.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A retry starts with one block, and grows by this factor up to the length of the failed read.
const FIRST_RETRY_LENGTH: u32 = 256;
const RETRY_GROWTH_FACTOR: u32 = 4;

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
    /// The longest retry that has succeeded, as on a slow archive or before a damaged object.
    readable_length: Option<u32>,
    used_at: Instant,
}

impl FailedReads {
    /// Returns how many of the events from `position` a page of up to `limit` events can read, if a
    /// failed read limits that.
    pub fn find_length_max(&mut self, position: u64, limit: u32) -> Option<u32> {
        let (&start, read) = self.reads.range_mut(..=position).next_back()?;
        let length_max = match read.readable_length {
            None => (start == position && read.length <= limit).then_some(0),
            length => length.filter(|_| position - start < read.length.into()),
        };
        length_max.inspect(|_| read.used_at = Instant::now())
    }

    pub fn record_failure(&mut self, client: &Client, shard: ShardId, position: u64, length: u32) {
        self.reads.insert(
            position,
            FailedRead { length, readable_length: None, used_at: Instant::now() },
        );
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
        let mut reads = self.reads.range(previous_position.saturating_add(1)..).chain(&self.reads);
        let next = reads.find(|(_, read)| read.readable_length.is_none());
        self.is_retrying = next.is_some();
        next.map(|(&position, read)| (position, read.length))
    }
}

/// Ends once each read has succeeded at least in part, or has no reader.
async fn retry_reads(client: Client, shard: ShardId) {
    let (heads, index, mut previous_position) = (&*client.feed_heads, shard as usize, 0);
    loop {
        let read =
            heads.lock_table().shards[index].failed_reads.select_next_read(previous_position);
        let Some((position, length)) = read else { return };
        previous_position = position;
        let timeout = heads.lock_table().get_timeouts()[index];
        let readable_length =
            find_readable_length(&client.with_timeout(timeout), shard, position, length).await;
        if readable_length == 0 {
            sleep(RETRY_INTERVAL).await;
            continue;
        }
        let mut table = heads.lock_table();
        let reads = &mut table.shards[index].failed_reads.reads;
        match reads.get_mut(&position) {
            Some(read) if readable_length < length => read.readable_length = Some(readable_length),
            _ => drop(reads.remove(&position)),
        }
        drop(table);
        heads.changes.send_replace(());
    }
}

/// Returns the longest read of up to `length` events that succeeds, or 0. A page reports a denial itself.
async fn find_readable_length(client: &Client, shard: ShardId, position: u64, length: u32) -> u32 {
    let mut readable_length = 0;
    while readable_length < length {
        let next_length =
            (readable_length * RETRY_GROWTH_FACTOR).max(FIRST_RETRY_LENGTH).min(length);
        match client.get_share_events(shard, position, next_length).await {
            Err(error) if !is_denial(&error) => break,
            _ => readable_length = next_length,
        }
    }
    readable_length
}
