//! The requests that wait for a connection's socket. Shards take turns, so that the backlog of one
//! does not delay the others.

use std::collections::VecDeque;

use bursa_protocol::wire::{self, RequestFrame};
use bursa_protocol::{Request, ShardId};
use foldhash::HashMap;
use tokio::time::Instant;

/// A shard's turn ends with the frame that reaches this size.
const TURN_BYTES: usize = 32 << 10;

/// Beyond this many frames, senders wait in order of arrival.
const LENGTH_MAX: usize = 1 << 15;

/// `None` stands for the requests to the node itself.
type QueueKey = Option<ShardId>;

#[derive(Default)]
pub struct WriteQueue {
    /// Each frame with the time at which its `timeout_ms` was right.
    queues: HashMap<QueueKey, VecDeque<(RequestFrame, Instant)>>,
    /// The keys of the queues that have frames.
    turns: VecDeque<QueueKey>,
    length: usize,
}

impl WriteQueue {
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn is_full(&self) -> bool {
        self.length >= LENGTH_MAX
    }

    pub fn push_frame(&mut self, frame: RequestFrame, now: Instant) {
        let key = match frame.request {
            Request::Shard { shard, .. } | Request::Forwarded { shard, .. } => Some(shard),
            _ => None,
        };
        let queue = self.queues.entry(key).or_default();
        if queue.is_empty() {
            self.turns.push_back(key);
        }
        queue.push_back((frame, now));
        self.length += 1;
    }

    /// Appends frames until `buffer` has `target_bytes`. Drops those whose sender has timed out.
    pub fn encode_frames(&mut self, buffer: &mut Vec<u8>, target_bytes: usize, now: Instant) {
        while buffer.len() < target_bytes
            && let Some(key) = self.turns.pop_front()
        {
            let queue = self.queues.get_mut(&key).expect("a turn has a queue");
            let turn_end = buffer.len() + TURN_BYTES;
            while buffer.len() < turn_end
                && let Some((frame, queued_at)) = queue.pop_front()
            {
                self.length -= 1;
                let waited_ms = u32::try_from((now - queued_at).as_millis()).unwrap_or(u32::MAX);
                if let Some(timeout_ms) = frame.timeout_ms.checked_sub(waited_ms) {
                    wire::encode_frame(&RequestFrame { timeout_ms, ..frame }, buffer);
                }
            }
            if !queue.is_empty() {
                self.turns.push_back(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bursa_protocol::{LedgerOperation, Operation};

    use super::*;

    fn create_frame(tag: u64, shard: ShardId, account_count: usize) -> RequestFrame {
        let operation = LedgerOperation::GetAccounts { accounts: vec![u64::MAX; account_count] };
        let request = Request::Shard { shard, operation: Operation::Ledger(operation) };
        RequestFrame { tag, timeout_ms: 1000, request }
    }

    /// Returns the tag and the timeout of each frame, in the order of writing.
    fn drain_queue(queue: &mut WriteQueue, now: Instant) -> Vec<(u64, u32)> {
        let (mut buffer, mut frames) = (Vec::new(), Vec::new());
        queue.encode_frames(&mut buffer, usize::MAX, now);
        let mut remaining = buffer.as_slice();
        while let Some((length, rest)) = remaining.split_first_chunk() {
            let (payload, rest) = rest.split_at(u32::from_le_bytes(*length) as usize);
            let frame: RequestFrame = wire::decode_value(payload).unwrap();
            frames.push((frame.tag, frame.timeout_ms));
            remaining = rest;
        }
        assert!(queue.is_empty());
        frames
    }

    #[test]
    fn a_backlog_of_one_shard_delays_another_by_one_turn() {
        let (mut queue, now) = (WriteQueue::default(), Instant::now());
        (0..3).for_each(|tag| queue.push_frame(create_frame(tag, 0, 4096), now));
        (3..6).for_each(|tag| queue.push_frame(create_frame(tag, 1, 1), now));
        let tags = Vec::from_iter(drain_queue(&mut queue, now).into_iter().map(|frame| frame.0));
        assert_eq!(tags, [0, 3, 4, 5, 1, 2]);
    }

    #[test]
    fn waiting_shortens_the_timeout_and_an_expired_frame_is_dropped() {
        let (mut queue, start) = (WriteQueue::default(), Instant::now());
        queue.push_frame(create_frame(0, 0, 1), start);
        queue.push_frame(create_frame(1, 0, 1), start + Duration::from_millis(900));
        assert_eq!(drain_queue(&mut queue, start + Duration::from_millis(1200)), [(1, 700)]);
    }
}
