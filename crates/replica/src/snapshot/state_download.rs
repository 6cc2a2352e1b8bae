//! The encoded state that a follower is fetching from the leader, a few chunks at a time.

use std::time::Duration;

use bytes::Bytes;

use super::request::PartRequest;
use super::segment_download::Sources;
use super::sender::STATE_CHUNK_BYTES;
use crate::bulk::Priority;
use crate::context::SharedLimits;
use crate::peers::Peers;

pub struct StateDownload {
    length: u64,
    /// Those that were requested so far, in order.
    chunks: Vec<Chunk>,
    timeout_count: u32,
}

enum Chunk {
    Missing,
    Requested(PartRequest),
    Fetched(Bytes),
}

impl StateDownload {
    pub fn new(length: u64) -> Self {
        Self { length, chunks: Vec::new(), timeout_count: 0 }
    }

    pub fn has_started(&self) -> bool {
        !self.chunks.is_empty()
    }

    /// Returns the offset of a chunk to request now. The leader keeps its log for as long as this
    /// takes, so it goes ahead of segments.
    pub fn poll_request(
        &mut self,
        sources: &Sources,
        limits: &SharedLimits,
        now: Duration,
    ) -> Option<u64> {
        let index = self.chunks.iter().position(|chunk| matches!(chunk, Chunk::Missing));
        let index = index.unwrap_or(self.chunks.len());
        let offset = (index * STATE_CHUNK_BYTES) as u64;
        if offset >= self.length
            || !sources.is_urgent && !limits.bulk_budget.is_available(Priority::High)
        {
            return None;
        }
        let permit = limits.state_fetches.try_acquire()?;
        limits.bulk_budget.charge_bytes(STATE_CHUNK_BYTES.min((self.length - offset) as usize));
        self.chunks.resize_with(self.chunks.len().max(index + 1), || Chunk::Missing);
        self.chunks[index] =
            Chunk::Requested(PartRequest { source: sources.leader, sent_at: now, permit });
        Some(offset)
    }

    pub fn expire_requests(&mut self, peers: &Peers, now: Duration) {
        let mut has_expired = false;
        for chunk in &mut self.chunks {
            if matches!(chunk, Chunk::Requested(it) if it.is_expired(self.timeout_count, peers, now))
            {
                (*chunk, has_expired) = (Chunk::Missing, true);
            }
        }
        self.timeout_count += u32::from(has_expired);
    }

    pub fn receive_chunk(&mut self, offset: u64, data: Bytes) {
        if let Some(chunk) = self.chunks.get_mut(offset as usize / STATE_CHUNK_BYTES) {
            *chunk = Chunk::Fetched(data);
        }
    }

    /// Returns all chunks, once they have arrived.
    pub fn take_chunks(&mut self) -> Option<Vec<Bytes>> {
        if ((self.chunks.len() * STATE_CHUNK_BYTES) as u64) < self.length {
            return None;
        }
        let get_data = |chunk: &Chunk| match chunk {
            Chunk::Fetched(data) => Some(data.clone()),
            Chunk::Missing | Chunk::Requested(_) => None,
        };
        let chunks = self.chunks.iter().map(get_data).collect::<Option<_>>()?;
        self.chunks.clear();
        Some(chunks)
    }
}
