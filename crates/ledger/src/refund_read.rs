//! The history reads that tell how much of a transfer may still be refunded.
//!
//! No total is stored. The payer's shard sums the payments of the original, and the payee's shard
//! sums its refunds. Both find them through the id indexes, at any age. See journal/refunds.md.

use std::collections::BTreeSet;

use bursa_protocol::{AccountId, Amount, Event, RecordKind, ShardId, TransferId};
use serde::{Deserialize, Serialize};

use crate::message::Serial;

/// What `payer` has paid to `payee` under `id`. For a split, that is the payee's legs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Original {
    pub payer: AccountId,
    pub id: TransferId,
    pub payee: AccountId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Total {
    pub amount: Amount,
    /// The sequence that follows all of the records' receipts, or 0 if they have none.
    pub sequence_end: u64,
}

/// From the shard of the payees to that of the payers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OriginalQuery {
    pub serial: Serial,
    pub originals: Vec<Original>,
}

/// A query can have several replies, since some originals take longer to read than others.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OriginalReply {
    /// The query's.
    pub serial: Serial,
    pub totals: Vec<(Original, Total)>,
    /// The payers of `totals` that did not exist when the read had ended.
    pub unknown_payers: BTreeSet<AccountId>,
}

/// A read of the shard's history, to be run off the shard's thread. Its result goes to
/// [`crate::Leader::complete_refund_read`]. One that fails or is dropped is emitted again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RefundRead {
    pub(crate) subject: Subject,
    pub(crate) query: OriginalQuery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    /// The originals' own records, for the leader of `requester`.
    Payments {
        requester: ShardId,
    },
    Refunds,
}

/// What a [`RefundRead`] has found.
#[derive(Clone, Debug)]
pub struct RefundTotals {
    pub(crate) subject: Subject,
    pub(crate) reply: OriginalReply,
}

impl RefundRead {
    /// Whether it needs the records that refund [`Self::get_ids`], or else those that settle them.
    pub fn is_for_refunds(&self) -> bool {
        self.subject == Subject::Refunds
    }

    pub fn get_ids(&self) -> Vec<(AccountId, TransferId)> {
        self.query.originals.iter().map(|original| (original.payer, original.id)).collect()
    }

    /// Takes all events of each id, or `None` if they could not be read. Also returns the read of
    /// the latter ids.
    pub fn sum_events(self, found: Vec<Option<Vec<Event>>>) -> (RefundTotals, Option<Self>) {
        let Self { subject, query: OriginalQuery { serial, originals } } = self;
        let (mut totals, mut unread) = (Vec::new(), Vec::new());
        for (original, events) in originals.into_iter().zip(found) {
            match events {
                Some(events) => totals.push((original, sum_payments(subject, &original, &events))),
                None => unread.push(original),
            }
        }
        let query = (!unread.is_empty()).then_some(OriginalQuery { serial, originals: unread });
        let reply = OriginalReply { serial, totals, unknown_payers: BTreeSet::new() };
        (RefundTotals { subject, reply }, query.map(|query| Self { subject, query }))
    }
}

fn sum_payments(subject: Subject, original: &Original, events: &[Event]) -> Total {
    let accounts = match subject {
        Subject::Payments { .. } => (original.payer, original.payee),
        Subject::Refunds => (original.payee, original.payer),
    };
    let mut total = Total::default();
    for Event { record, .. } in events {
        if matches!(record.kind, RecordKind::Local | RecordKind::Debit)
            && (record.from, record.to) == accounts
        {
            total.amount = total.amount.saturating_add(record.amount);
            if record.kind == RecordKind::Debit {
                total.sequence_end = total.sequence_end.max(record.sequence + 1);
            }
        }
    }
    total
}
