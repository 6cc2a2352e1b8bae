//! Messages between the two ends of a pair.
//!
//! The source sends [`Delivery`] until it has the [`Feedback`] that it needs, and the destination
//! answers each one. Every counter is committed before it is sent and is cumulative, so a message
//! may be lost, duplicated, delayed or reordered.

use std::sync::Arc;

use bursa_protocol::column_list::{self, Row};
use bursa_protocol::{AccountId, Amount, DetailList};
use serde::{Deserialize, Serialize};

use crate::accounts::{AccountSet, AssetAccountSets};
use crate::closures::LogPosition;
use crate::pair::{Outgoing, Window};
use crate::receipt::{Position, Receipt};
use crate::refunds::{OriginalQuery, OriginalReply};
use crate::stream::{PageRequest, Side, StreamPage, StreamPoint};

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
    OriginalQuery(OriginalQuery),
    OriginalReply(OriginalReply),
    ClosurePage(Box<ClosurePage>),
    ClosureReport(ClosureReport),
    // The rest pass only between shards that have a halted pair.
    StateReport(Box<StateReport>),
    PageRequest(PageRequest),
    Page(Box<StreamPage>),
    /// Replaces `Feedback` once the destination has accounts of later assets, and lists them.
    AssetFeedback(Feedback, Arc<AssetAccountSets>),
    /// Replaces `StateReport` if the sender has [`PairState::peer_asset_accounts`], and lists them.
    AssetStateReport(Box<StateReport>, AssetAccountSets),
}

impl PairMessage {
    pub fn get_receipt_count(&self) -> usize {
        match &self.body {
            Body::Delivery(delivery) => delivery.receipts.len(),
            Body::Page(page) => page.receipts.len(),
            Body::OriginalQuery(_) | Body::OriginalReply(_) => 0,
            Body::ClosurePage(_) | Body::ClosureReport(_) => 0,
            Body::Feedback(_)
            | Body::AssetFeedback(..)
            | Body::StateReport(_)
            | Body::AssetStateReport(..)
            | Body::PageRequest(_) => 0,
        }
    }

    /// Returns roughly the encoded size of the message's lists.
    pub fn get_size_hint(&self) -> usize {
        const RECEIPT_BYTES: usize = 28;
        let other_count = match &self.body {
            Body::Delivery(delivery) => 3 * delivery.details.as_slice().len(),
            Body::OriginalQuery(query) => query.originals.len(),
            Body::OriginalReply(reply) => reply.totals.len(),
            _ => 0,
        };
        (self.get_receipt_count() + other_count) * RECEIPT_BYTES
    }

    /// Whether the message shows that a recent one from the receiver's leader has arrived. Feedback
    /// is also sent unprompted, and after a delivery from another replica.
    pub fn is_answer(&self) -> bool {
        match &self.body {
            Body::Feedback(feedback) | Body::AssetFeedback(feedback, _) => feedback.is_answer,
            Body::ClosureReport(report) => report.is_answer,
            _ => !self.expects_answer(),
        }
    }

    /// Whether the peer's leader answers.
    pub fn expects_answer(&self) -> bool {
        match &self.body {
            Body::Delivery(_) | Body::PageRequest(_) | Body::ClosurePage(_) => true,
            Body::OriginalQuery(_) => true,
            Body::OriginalReply(_) => false,
            Body::StateReport(report) | Body::AssetStateReport(report, _) => {
                report.state.is_halted()
            }
            Body::Feedback(_)
            | Body::AssetFeedback(..)
            | Body::Page(_)
            | Body::ClosureReport(_) => false,
        }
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
    pub resume_count: u32,
    pub is_halted: bool,
    pub acknowledged: u64,
    pub window: Window,
    /// The index of the destination's next account, as far as the source knows it.
    pub account_count: u64,
    pub first_sequence: u64,
    /// The stream's checksum before `first_sequence`.
    pub checksum: u64,
    #[serde(with = "column_list")]
    pub receipts: Vec<Receipt>,
    pub details: DetailList,
    /// Absent when the sender is not a leader.
    pub demand: Option<Demand>,
}

/// A source leader's current need for window, which is only a hint, and its report to a witness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Demand {
    pub serial: Serial,
    pub requested_limit: u64,
    /// Funded attempts so far in the source's block `height`, admitted or not.
    pub offered_count: u64,
    pub height: u64,
    pub losing_bids: LosingBids,
    /// For the destination to commit, if it is a witness of the source. Otherwise zero.
    pub reported_height: u64,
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
    /// `confirmed` is newer than in the previous feedback.
    pub is_answer: bool,
    pub resume_count: u32,
    pub is_halted: bool,
    pub next_expected: u64,
    /// The stream's checksum before `next_expected`.
    pub checksum: u64,
    /// The start of a gap: receipts from here on were sent and have not arrived.
    pub resend_from: Option<u64>,
    pub window: Window,
    pub account_count: u64,
    /// The indexes below `account_count` that recoveries have skipped. Two forks of a shard can agree
    /// on every other field, and the source must not take one's skipped indexes for accounts.
    pub skipped_account_count: u64,
    pub closure_log_end: LogPosition,
    /// The greatest `Demand::reported_height` that the destination has committed.
    pub heard_height: u64,
    pub backlog: u64,
    /// Present while the destination is congested and this source exceeds its fair share.
    pub base_fee: Option<Amount>,
}

/// A part of the sender's log of closures. It is repeated until it is confirmed, and while a sweep
/// waits for the receiver's window.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosurePage {
    pub start: LogPosition,
    pub accounts: Vec<AccountId>,
    /// The receiver's position, if it is in a log that the sender has lost.
    pub replaces: Option<LogPosition>,
}

/// How much of the receiver's log of closures the sender has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosureReport {
    pub position: LogPosition,
    /// Every receipt for the accounts before this position is credited.
    pub drained: LogPosition,
    /// A page has just arrived.
    pub is_answer: bool,
}

impl ClosurePage {
    /// Returns the accounts that follow `position` and the page's end, if the page continues it.
    pub fn read_after(&self, position: LogPosition) -> Option<(&[AccountId], LogPosition)> {
        let position = if self.replaces == Some(position) { self.start } else { position };
        let known_count = position.count.checked_sub(self.start.count)?;
        let (known, new) = self.accounts.split_at_checked(known_count as usize)?;
        let append =
            |start, ids: &[AccountId]| ids.iter().copied().fold(start, LogPosition::append);
        (append(self.start, known) == position).then(|| (new, append(position, new)))
    }
}

/// Sent when the state changes, and at each seal while the sender has a halted end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StateReport {
    pub serial: Serial,
    /// The sender committed an entry after it had heard from the leadership with this nonce.
    pub confirmed_nonce: u64,
    pub closure_log_end: LogPosition,
    pub state: PairState,
}

/// A shard's ends of its two pairs with one peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PairState {
    pub source: EndState,
    pub destination: EndState,
    /// Of the source's end.
    pub acknowledged: Position,
    pub resume_token: Option<u64>,
    /// The peer's accounts, as far as the shard knows them.
    pub peer_accounts: AccountSet,
    /// The same for the later assets. [`Body::AssetStateReport`] carries them.
    #[serde(skip)]
    pub peer_asset_accounts: AssetAccountSets,
    /// The shard's own accounts. Absent until it has recreated those that it lost.
    pub accounts: Option<AccountSet>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EndState {
    pub resume_count: u32,
    pub is_halted: bool,
    /// The point after the end's last receipt.
    pub head: StreamPoint,
}

impl PairState {
    pub fn get_end(&self, side: Side) -> &EndState {
        match side {
            Side::Source => &self.source,
            Side::Destination => &self.destination,
        }
    }

    pub fn is_halted(&self) -> bool {
        self.source.is_halted || self.destination.is_halted
    }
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
                resume_count: pair.resume_count,
                is_halted: pair.halt.is_some(),
                acknowledged: acknowledged.sequence,
                window: pair.window,
                account_count: pair.account_count,
                first_sequence,
                checksum: pair.get_checksum(first_sequence).expect("only saved receipts are sent"),
                receipts: receipts.collect(),
                details: pair.details.copy_range(first_sequence..first_sequence + length as u64),
                demand: None,
            }
        })
    }
}

impl Row<5> for Receipt {
    const LENGTH_MAX: usize = MESSAGE_RECEIPTS_MAX;

    #[inline]
    fn split_row(&self, _: usize, _: u64) -> [u64; 5] {
        [self.id.0, self.id.1, self.from, self.to, self.amount]
    }

    #[inline]
    fn join_cells([id_high, id_low, from, to, amount]: [u64; 5], _: usize) -> Option<Self> {
        Some(Self { id: (id_high, id_low), from, to, amount })
    }
}
