//! The history reads that tell how much of a transfer may still be refunded.
//!
//! No total is stored. The payer's shard sums the payments of the original, and the payee's shard
//! sums its refunds. Both find them through the id indexes, at any age. See journal/refunds.md.

use std::collections::{BTreeMap, BTreeSet};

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

    /// Returns each pair once, although the originals of several payees can share it.
    pub fn get_ids(&self) -> Vec<(AccountId, TransferId)> {
        Vec::from_iter(BTreeSet::from_iter(self.query.originals.iter().map(Original::get_id)))
    }

    pub fn get_originals(&self) -> &[Original] {
        &self.query.originals
    }

    pub fn retain_originals(&mut self, is_kept: impl FnMut(&Original) -> bool) {
        self.query.originals.retain(is_kept);
    }

    pub fn start_sums(self) -> RefundSums {
        let totals = self.query.originals.iter().map(|&it| (it, Total::default())).collect();
        RefundSums { subject: self.subject, serial: self.query.serial, totals }
    }
}

impl Original {
    pub(crate) fn get_id(&self) -> (AccountId, TransferId) {
        (self.payer, self.id)
    }
}

/// A [`RefundRead`] in progress. Its size is that of the read, however many events it is given.
pub struct RefundSums {
    subject: Subject,
    serial: Serial,
    totals: BTreeMap<Original, Total>,
}

impl RefundSums {
    /// Takes each event at most once, and ignores those of other originals.
    pub fn add_event(&mut self, &Event { record, details, .. }: &Event) {
        let original = match (self.subject, details.refund_of) {
            _ if !matches!(record.kind, RecordKind::Local | RecordKind::Debit) => return,
            (Subject::Payments { .. }, _) => {
                Original { payer: record.from, id: record.id, payee: record.to }
            }
            (Subject::Refunds, Some(id)) => Original { payer: record.to, id, payee: record.from },
            (Subject::Refunds, None) => return,
        };
        let Some(total) = self.totals.get_mut(&original) else { return };
        total.amount = total.amount.saturating_add(record.amount);
        if record.kind == RecordKind::Debit {
            total.sequence_end = total.sequence_end.max(record.sequence + 1);
        }
    }

    /// `unread_ids` may lack events. Also returns the read of their originals.
    pub fn finish_read(
        self,
        unread_ids: &BTreeSet<(AccountId, TransferId)>,
    ) -> (RefundTotals, Option<RefundRead>) {
        let Self { subject, serial, totals } = self;
        let (unread, totals): (Vec<_>, _) =
            totals.into_iter().partition(|(original, _)| unread_ids.contains(&original.get_id()));
        let originals = Vec::from_iter(unread.into_iter().map(|(original, _)| original));
        let query = (!originals.is_empty()).then_some(OriginalQuery { serial, originals });
        let reply = OriginalReply { serial, totals, unknown_payers: BTreeSet::new() };
        (RefundTotals { subject, reply }, query.map(|query| RefundRead { subject, query }))
    }
}
