//! How a leader learns which ids are settled, without ever waiting for a disk.
//!
//! The history is divided at an event. A request brings what a prefetch found before that event,
//! and the [`IdIndex`] searches from it on whenever one of the request's transfers is decided.

use bursa_protocol::{
    AccountId, DetailedRecord, Details, LedgerOperation, Transfer, TransferDetails, TransferId,
};

/// The settled transfer ids of the recently applied records, in memory.
pub trait IdIndex {
    /// Pushes the index of each transfer whose `(from, id)` is settled at or after the event
    /// `first_event`, in order, with each payment of that id, oldest first, or else with its first
    /// rejection. That includes the payments and the reservation of `from` as a later payer of a
    /// transaction. Earlier records may be reported too.
    ///
    /// `first_event` is never below [`crate::Leader::get_first_pinned_event`].
    fn find_settled(
        &mut self,
        transfers: &[Transfer],
        first_event: u64,
        found: &mut Vec<(usize, DetailedRecord)>,
    );
}

/// What the events before `first_event` hold for one request. The default covers no event.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PrefetchedIds {
    pub first_event: u64,
    /// By index in [`get_transfer_ids`], in order, and the oldest record of an id first. The other
    /// ids are not settled there.
    pub found: Vec<(usize, PrefetchedId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefetchedId {
    Settled(DetailedRecord),
    /// It may be settled, so its transfer must not be decided.
    Unreadable,
}

impl PrefetchedId {
    pub fn is_hold(&self) -> bool {
        matches!(self, Self::Settled(settled) if settled.record.kind.is_hold())
    }

    /// Whether it may decide the outcome of the id under the first payer `account`.
    pub fn is_scoped_to(&self, account: AccountId) -> bool {
        let Self::Settled(DetailedRecord { record, details }) = self else { return true };
        record.kind.settles_id() && details.get_id_owner(record.from) == account
    }

    /// Of all that was found for the id of `transfer`, the oldest with the lowest rank answers it.
    ///
    /// A shard that did not know of its rewind may have rejected the id of a lost debit, or paid it
    /// with other fields. Recovery restores the debit regardless, and no transfer that has moved
    /// money may be reported as rejected.
    pub fn get_rank(&self, transfer: &Transfer, details: &Details) -> u8 {
        match self {
            _ if self.is_hold() => 0,
            Self::Settled(settled) if settled.record.is_rejection() => 4,
            Self::Settled(settled) if has_same_fields(settled, transfer, details) => 1,
            Self::Unreadable => 2,
            Self::Settled(_) => 3,
        }
    }
}

/// Whether `transfer` is a resend of the transfer that `settled` records under the same id.
pub fn has_same_fields(settled: &DetailedRecord, transfer: &Transfer, details: &Details) -> bool {
    (settled.record.to, settled.record.amount) == (transfer.to, transfer.amount)
        && settled.details.get_client_fields() == details.get_client_fields()
        && settled.details.request_digest.is_none_or(|it| Some(it) == details.request_digest)
        && !settled.record.kind.is_hold()
}

/// Returns a copy of `transfer` from each of its later payers.
pub fn list_later_payer_rows<'a>(
    transfer: &'a Transfer,
    details: &'a TransferDetails,
) -> impl Iterator<Item = Transfer> + Clone {
    details.list_later_payers(transfer.from).map(|from| Transfer { from, ..*transfer })
}

/// Returns each pair `(from, id)` that `operation` may use: that of each row, and then those of the
/// later payers of its transactions.
pub fn get_transfer_ids(
    operation: &LedgerOperation,
) -> impl Iterator<Item = (AccountId, TransferId)> + Clone {
    let transfers = operation.get_transfers().unwrap_or_default();
    let cancelled = match *operation {
        LedgerOperation::Cancel { from, id } => Some((from, id)),
        _ => None,
    };
    let details = if operation.get_hold_action().is_none() { operation.get_details() } else { &[] };
    let later = transfers.iter().zip(details).flat_map(|(row, it)| list_later_payer_rows(row, it));
    transfers.iter().copied().chain(later).map(|row| (row.from, row.id)).chain(cancelled)
}
