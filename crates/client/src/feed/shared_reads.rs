//! Lets the feed readers of one client share their reads of a shard's newest events.
//!
//! A reader takes only a read that was sent after its own call began. The answer is then as fresh
//! as that of its own read would be, and nothing needs to be invalidated.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{Event, ShardId};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::create_unavailable_error;
use crate::{Client, ClientError};

/// A reader that is further behind reads by itself, with the memory of its own page.
pub const SHARED_READ_LENGTH_MAX: u32 = 256;
const SHARED_READ_COUNT_MAX: usize = 256;

type PendingEvents = Shared<BoxFuture<'static, Result<Arc<[Event]>, ClientError>>>;

/// The latest reads, oldest first.
#[derive(Default)]
pub struct SharedReads(Mutex<VecDeque<(EventRead, PendingEvents)>>);

#[derive(Clone)]
pub struct EventRead {
    pub shard: ShardId,
    pub indexes: Range<u64>,
    /// The digest of the token that the shard checks, besides that of the connection.
    pub token_digest: Option<[u8; 32]>,
    /// Of a read that is asked for, the earliest acceptable time.
    pub sent_at: Instant,
}

impl EventRead {
    fn covers(&self, other: &Self) -> bool {
        self.shard == other.shard
            && (self.indexes.start <= other.indexes.start && other.indexes.end <= self.indexes.end)
            && self.token_digest == other.token_digest
    }
}

impl SharedReads {
    /// `read.token_digest` must be absent, or that of the caller of `client`.
    pub async fn read_events(
        &self,
        client: &Client,
        read: EventRead,
        timeout: Duration,
    ) -> Result<Vec<Event>, ClientError> {
        let events = self.find_or_send_read(client, &read, timeout).await?;
        Ok(events.iter().filter(|event| read.indexes.contains(&event.index)).copied().collect())
    }

    fn find_or_send_read(
        &self,
        client: &Client,
        read: &EventRead,
        timeout: Duration,
    ) -> PendingEvents {
        let mut reads = self.0.lock();
        let mut recent_reads = reads.iter().rev().take_while(|(it, _)| it.sent_at >= read.sent_at);
        if let Some((_, events)) = recent_reads.find(|(it, _)| it.covers(read)) {
            return events.clone();
        }
        let client = match read.token_digest {
            Some(_) => client.with_timeout(timeout),
            None => client.without_caller().with_timeout(timeout),
        };
        let sent_read = EventRead { sent_at: Instant::now(), ..read.clone() };
        let (shard, Range { start, end }) = (read.shard, read.indexes.clone());
        // Others may wait for this read, so it must outlast a reader that disconnects.
        let task = tokio::spawn(async move {
            client.get_events(shard, start, (end - start) as u32).await.map(Arc::from)
        });
        let events = task.map(move |result| result.map_err(|_| create_unavailable_error(shard))?);
        if reads.len() == SHARED_READ_COUNT_MAX {
            reads.pop_front();
        }
        let events = events.boxed().shared();
        reads.push_back((sent_read, events.clone()));
        events
    }
}
