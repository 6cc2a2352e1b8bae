//! Messages between the two ends of a pair.
//!
//! The source sends [`Delivery`] until it has the [`Feedback`] that it needs, and the destination
//! answers each one. Every counter is committed before it is sent and is cumulative, so a message
//! may be lost, duplicated, delayed or reordered.

use bursa_protocol::Amount;
use bursa_protocol::columns::ColumnWriter;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::pair::{Outgoing, Window};
use crate::receipt::{EncodedReceipts, Receipt, encode_receipts};

const MESSAGE_RECEIPTS_MAX: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PairMessage {
    /// The receiver enters this epoch before it acts on the message.
    pub(crate) audit_epoch: u64,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    Delivery(Delivery),
    Feedback(Feedback),
}

impl PairMessage {
    pub fn get_receipt_count(&self) -> usize {
        match &self.body {
            Body::Delivery(delivery) => delivery.receipts.len(),
            Body::Feedback(_) => 0,
        }
    }

    /// Whether the peer's leader answers: true from a pair's source, false from its destination.
    pub fn expects_answer(&self) -> bool {
        matches!(self.body, Body::Delivery(_))
    }
}

/// Identifies a message within one pair and direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Serial {
    /// Identifies the sender's leadership term. Not ordered, because a rewind can lower it.
    pub nonce: u64,
    pub number: u64,
}

impl Serial {
    pub fn is_superseded_by(self, other: Self) -> bool {
        self.nonce != other.nonce || self.number < other.number
    }
}

/// From source to destination. Without receipts it is a probe.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Delivery {
    pub generation: u32,
    pub is_halted: bool,
    pub acknowledged: u64,
    /// The checksum and amount at `acknowledged`, once the pair has been resumed.
    pub resume_totals: Option<(u64, Amount)>,
    pub window: Window,
    /// The destination's account count, as far as the source knows it.
    pub account_count: u64,
    pub first_sequence: u64,
    /// The stream's checksum before `first_sequence`.
    pub checksum: u64,
    #[serde(serialize_with = "serialize_receipts", deserialize_with = "deserialize_receipts")]
    pub receipts: Vec<Receipt>,
    /// Absent when the sender is not a leader.
    pub demand: Option<Demand>,
}

/// A source leader's current need for window. A hint: no promise depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Demand {
    pub serial: Serial,
    pub requested_limit: u64,
    /// Funded attempts so far in the source's block `height`, admitted or not.
    pub offered_count: u64,
    pub height: u64,
    pub losing_bids: LosingBids,
}

/// The attempts that lost the source's latest auction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LosingBids {
    pub count: u64,
    pub median: Amount,
}

/// From destination to source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Feedback {
    pub serial: Serial,
    /// The sender committed an entry after this delivery arrived, so the other fields were
    /// current at some instant after that delivery was sent.
    pub confirmed: Serial,
    pub generation: u32,
    pub is_halted: bool,
    pub is_resume_requested: bool,
    pub next_expected: u64,
    /// The stream's checksum before `next_expected`.
    pub checksum: u64,
    /// The start of a gap: receipts from here on were sent and have not arrived.
    pub resend_from: Option<u64>,
    pub window: Window,
    pub account_count: u64,
    pub backlog: u64,
    /// Present while the destination is congested.
    pub base_fee: Option<Amount>,
}

impl Delivery {
    /// Returns the outbox receipts with sequences in `range`, in at least one delivery.
    pub fn split_outbox(
        pair: &Outgoing,
        range: std::ops::Range<u64>,
    ) -> impl Iterator<Item = Self> {
        let acknowledged = pair.acknowledged;
        let starts = range.start..range.end.max(range.start + 1);
        starts.step_by(MESSAGE_RECEIPTS_MAX).map(move |first_sequence| {
            let offset = (first_sequence - acknowledged.sequence) as usize;
            let length = MESSAGE_RECEIPTS_MAX.min((range.end - first_sequence) as usize);
            let receipts = pair.outbox.range(offset..offset + length).map(|saved| saved.receipt);
            Self {
                generation: pair.generation,
                is_halted: pair.halt.is_some(),
                acknowledged: acknowledged.sequence,
                resume_totals: (pair.generation > 0)
                    .then_some((acknowledged.checksum, acknowledged.amount)),
                window: pair.window,
                account_count: pair.account_count,
                first_sequence,
                checksum: pair.get_checksum(first_sequence).expect("only saved receipts are sent"),
                receipts: receipts.collect(),
                demand: None,
            }
        })
    }
}

fn serialize_receipts<S: Serializer>(receipts: &[Receipt], output: S) -> Result<S::Ok, S::Error> {
    let mut columns = Vec::with_capacity(64 + 32 * receipts.len());
    encode_receipts(receipts.iter().copied(), &mut ColumnWriter::new(&mut columns));
    output.serialize_bytes(&columns)
}

fn deserialize_receipts<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Receipt>, D::Error> {
    let columns = Bytes::deserialize(input)?;
    let receipts = EncodedReceipts::take(&mut &columns[..], MESSAGE_RECEIPTS_MAX);
    Ok(receipts.map_err(serde::de::Error::custom)?.decode_all())
}
