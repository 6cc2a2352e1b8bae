//! Batches outgoing messages per peer and lane.

use std::collections::BTreeMap;
use std::mem;

use bursa_protocol::NodeId;

use crate::message::Message;
use crate::{Effect, Lane, Packet};

/// A packet is closed once it is this large, which keeps it far below `PACKET_BYTES_MAX`.
const PACKET_BYTES_TARGET: usize = 4 << 20;

#[derive(Default)]
pub struct Outbox {
    batches: BTreeMap<(NodeId, Lane), Batch>,
}

#[derive(Default)]
struct Batch {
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
        batch.messages.push(message);
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn flush(&mut self, is_full_flush: bool, mut emit: impl FnMut(NodeId, Effect)) {
        for ((peer, lane), batch) in
            self.batches.extract_if(.., |_, batch| is_full_flush || batch.is_urgent)
        {
            let mut messages = batch.messages;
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
