//! Batches outgoing messages per peer and lane.

use std::collections::BTreeMap;
use std::mem;

use bursa_protocol::NodeId;

use crate::message::Message;
use crate::{Effect, Lane, Packet};

/// A packet is closed once it is this large, which keeps it far below `PACKET_BYTES_MAX`.
const PACKET_BYTES_TARGET: usize = 4 << 20;

/// A longer list would be copied whenever it grows, and would leave the CPU's cache.
const PACKET_MESSAGES_MAX: usize = 512;

/// Acknowledgements join a packet of entries only up to this size, since they wait for all of it.
const SHARED_PACKET_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct Outbox {
    batches: BTreeMap<(NodeId, Lane), Batch>,
    /// Since the last full flush.
    deferred_message_count: u32,
}

/// What longer intervals between full flushes would merge.
#[derive(Clone, Copy, Default)]
pub struct DeferredWork {
    pub packet_count: u32,
    pub message_count: u32,
}

#[derive(Default)]
struct Batch {
    /// These precede `messages`.
    full_lists: Vec<Vec<Message>>,
    messages: Vec<Message>,
    /// Holds a message that must not wait for the next full flush.
    is_urgent: bool,
}

impl Outbox {
    /// Unless `is_urgent`, the message waits for a full flush or for another one to open a packet
    /// to the peer. A small packet costs as much CPU as hundreds of receipts.
    pub fn push(&mut self, peer: NodeId, lane: Lane, message: Message, is_urgent: bool) {
        let batch = self.batches.entry((peer, lane)).or_default();
        batch.is_urgent |= is_urgent;
        self.deferred_message_count += u32::from(!is_urgent);
        if batch.messages.len() >= PACKET_MESSAGES_MAX {
            let next = Vec::with_capacity(PACKET_MESSAGES_MAX);
            batch.full_lists.push(mem::replace(&mut batch.messages, next));
        }
        batch.messages.push(message);
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Returns the packets that only a full flush would send now, and the deferred messages since the
    /// last one.
    pub fn count_deferred_work(&self) -> DeferredWork {
        let packet_count = self.batches.values().filter(|batch| !batch.is_urgent).count() as u32;
        DeferredWork { packet_count, message_count: self.deferred_message_count }
    }

    /// Saves the control packets that hold only acknowledgements and the messages of reads, where a data
    /// packet leaves anyway.
    fn merge_acknowledgements(&mut self, is_full_flush: bool) {
        // The control lane of a peer directly precedes its data lane.
        let mut batches = self.batches.iter_mut().peekable();
        while let Some((&(peer, lane), control)) = batches.next() {
            if lane == Lane::Control
                && let Some((_, data)) = batches.next_if(|(key, _)| **key == (peer, Lane::Data))
                && (is_full_flush || data.is_urgent)
                && control.full_lists.is_empty()
                && data.full_lists.is_empty()
                && control.messages.iter().all(Message::can_share_data_packet)
                && data.messages.iter().map(Message::get_size_hint).sum::<usize>()
                    <= SHARED_PACKET_BYTES_MAX
            {
                data.messages.append(&mut control.messages);
            }
        }
    }

    pub fn flush(&mut self, is_full_flush: bool, mut emit: impl FnMut(NodeId, Effect)) {
        self.merge_acknowledgements(is_full_flush);
        if is_full_flush {
            self.deferred_message_count = 0;
        }
        let batches = self.batches.extract_if(.., |_, batch| is_full_flush || batch.is_urgent);
        let lists = batches.flat_map(|(key, Batch { full_lists, messages, .. })| {
            full_lists.into_iter().chain([messages]).map(move |messages| (key, messages))
        });
        for ((peer, lane), mut messages) in lists {
            while !messages.is_empty() {
                let mut size = 0;
                let length = messages.iter().position(|message| {
                    size += message.get_size_hint();
                    size >= PACKET_BYTES_TARGET
                });
                let rest = length.map_or_else(Vec::new, |last| messages.split_off(last + 1));
                let packet = Packet { messages: mem::replace(&mut messages, rest) };
                emit(peer, Effect::Send { peer, lane, packet });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::message::ShardMessage;
    use crate::raft_types::RaftMessageKind::{Append, AppendResponse, Heartbeat};
    use crate::raft_types::{EntryKind, GENESIS, LogEntry, RaftMessage, RaftMessageKind};

    /// Returns the lane and the message count of each packet. Each message has an entry of the given size.
    fn flush_messages(messages: &[(RaftMessageKind, usize)]) -> Vec<(Lane, usize)> {
        let (mut outbox, mut packets) = (Outbox::default(), Vec::new());
        for &(kind, entry_bytes) in messages {
            let data = vec![0; entry_bytes].into();
            let message = ShardMessage::Raft(RaftMessage {
                kind,
                from: 1,
                to: 2,
                term: 1,
                log: GENESIS,
                commit: GENESIS,
                reject: false,
                reject_hint: 0,
                context: Bytes::new(),
                entries: vec![LogEntry { position: GENESIS, kind: EntryKind::Ledger, data }],
                incarnations: Default::default(),
            });
            let message = Message::Shard { shard: 0, message };
            outbox.push(1, message.get_lane(), message, true);
        }
        outbox.flush(false, |_, effect| {
            let Effect::Send { lane, packet, .. } = effect else { panic!("{effect:?}") };
            packets.push((lane, packet.messages.len()));
        });
        assert!(outbox.is_empty());
        packets
    }

    #[test]
    fn many_messages_leave_in_several_packets() {
        let packets = flush_messages(&[(Append, 1); 2 * PACKET_MESSAGES_MAX + 1]);
        assert_eq!(
            packets,
            [PACKET_MESSAGES_MAX, PACKET_MESSAGES_MAX, 1].map(|it| (Lane::Data, it))
        );
    }

    #[test]
    fn only_acknowledgements_share_a_data_packet_and_only_a_small_one() {
        let acknowledgement = (AppendResponse, 0);
        assert_eq!(flush_messages(&[acknowledgement]), [(Lane::Control, 1)]);
        assert_eq!(flush_messages(&[acknowledgement, (Append, 100)]), [(Lane::Data, 2)]);
        let separate = [(Lane::Control, 1), (Lane::Data, 1)];
        assert_eq!(flush_messages(&[(Heartbeat, 0), (Append, 100)]), separate);
        assert_eq!(flush_messages(&[acknowledgement, (Append, SHARED_PACKET_BYTES_MAX)]), separate);
    }
}
