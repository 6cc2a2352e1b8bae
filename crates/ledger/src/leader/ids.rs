//! How a leader learns which ids are settled, without ever waiting for a disk.
//!
//! The history is divided at an event. A request brings what a prefetch found before that event,
//! and the [`IdIndex`] searches from it on whenever one of the request's transfers is decided.

use bursa_protocol::{AccountId, LedgerOperation, Record, Transfer, TransferId};

/// The settled transfer ids of the recently applied records, in memory.
pub trait IdIndex {
    /// Pushes the index and the settling record of each transfer whose `(from, id)` is settled at or
    /// after the event `first_event`, in index order. Earlier records may be reported too.
    /// The settling record is the first that is not a rejection, or else the first.
    ///
    /// `first_event` is never below [`crate::Leader::get_first_pinned_event`].
    fn find_settled(
        &mut self,
        transfers: &[Transfer],
        first_event: u64,
        found: &mut Vec<(usize, Record)>,
    );
}

/// What the events before `first_event` hold for one request. The default covers no event.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PrefetchedIds {
    pub first_event: u64,
    /// By index in [`get_transfer_ids`], in order. The other ids are not settled there.
    pub found: Vec<(usize, PrefetchedId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefetchedId {
    Settled(Record),
    /// It may be settled, so its transfer must not be decided.
    Unreadable,
}

/// Returns each pair `(from, id)` that `operation` may settle.
pub fn get_transfer_ids(
    operation: &LedgerOperation,
) -> impl Iterator<Item = (AccountId, TransferId)> {
    let transfers = operation.get_transfers().unwrap_or_default();
    let cancelled = match *operation {
        LedgerOperation::Cancel { from, id } => Some((from, id)),
        _ => None,
    };
    transfers.iter().map(|transfer| (transfer.from, transfer.id)).chain(cancelled)
}
