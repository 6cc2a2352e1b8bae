//! A transaction's id is scoped to its first payer, but is used up for every payer that it names.
//! So no resend can pay again by naming fewer or more sources, or the same in another order.

use bursa_protocol::*;

use super::{AppliedIds, Attempt, EntryBuilder, IdKey, PrefetchedId, PrefetchedIds};
use super::{TransferContext, list_later_payer_rows};
use crate::leader::requests::Slot;

impl EntryBuilder<'_> {
    /// Like [`Self::find_applied`], and adds the uses of each transaction's id by its later payers.
    pub(super) fn find_applied_with_later_payers(
        &mut self,
        transfers: &[Transfer],
        prefetched: &PrefetchedIds,
        get_slot: impl Fn(usize) -> Slot,
    ) -> Vec<(usize, PrefetchedId)> {
        let rows = transfers.iter().enumerate().flat_map(|(index, transfer)| {
            let details = self.requests.get_details(get_slot(index)).into_iter();
            details
                .flat_map(move |it| list_later_payer_rows(transfer, it).map(move |it| (index, it)))
        });
        let (indexes, rows): (Vec<_>, Vec<_>) = rows.unzip();
        if rows.is_empty() {
            return self.find_applied(transfers, prefetched);
        }
        let mut found = self.find_applied(&[transfers, &rows].concat(), prefetched);
        found.retain_mut(|(index, found)| {
            let Some(position) = index.checked_sub(transfers.len()) else { return true };
            *index = indexes[position];
            // The search under the first payer has found the transaction's own records.
            *found == PrefetchedId::Unreadable || !found.is_scoped_to(transfers[*index].from)
        });
        found.sort_by_key(|(index, _)| *index);
        found
    }

    /// Returns the keys of the attempt's id under its later payers.
    pub(super) fn list_later_keys(&self, attempt: &Attempt) -> Vec<IdKey> {
        let details = self.requests.get_details(attempt.slot).into_iter();
        let rows = details.flat_map(|details| list_later_payer_rows(&attempt.transfer, details));
        rows.map(|row| self.create_key(row.from, row.id)).collect()
    }

    /// Answers an attempt whose id has records only under other first payers.
    pub(super) fn report_other_use(&mut self, context: &TransferContext, applied: &AppliedIds) {
        let keys = self.list_later_keys(&context.attempt);
        let later_uses = keys.iter().flat_map(|key| self.chain_uses(key, &[]));
        let is_cancelled = self.chain_uses(&context.key, applied).chain(later_uses).all(|found| {
            matches!(found, PrefetchedId::Settled(it)
                if it.record.kind == RecordKind::Rejected(RejectReason::Cancelled))
        });
        let reason = if is_cancelled { RejectReason::Cancelled } else { RejectReason::IdConflict };
        let result = TransferResult::Rejected { reason, replayed: is_cancelled };
        self.report_unsaved(&context.attempt, result);
    }

    /// Returns the first payer of a transaction that has used `key` for a later payer.
    pub fn find_first_payer(&self, key: &IdKey, applied: &AppliedIds) -> Option<AccountId> {
        self.chain_uses(key, applied).find_map(|found| match found {
            PrefetchedId::Settled(it) if it.record.from == key.from => it.details.first_payer,
            _ => None,
        })
    }

    /// Follows the records of a new transaction, and uses up its id for the later payers without one.
    pub fn reserve_unused_ids(&mut self, context: &TransferContext) {
        let TransferContext { attempt: Attempt { transfer, .. }, key, .. } = context;
        if !self.has_request_digests() {
            return;
        }
        let mut keys = self.list_later_keys(&context.attempt);
        keys.retain(|key| self.get_shard(key.from) == self.ledger.shard && !self.is_decided(key));
        for IdKey { from, .. } in keys {
            let record = Record { id: transfer.id, ..Record::new(RecordKind::IdReserved, from, 0) };
            self.post_record(record, key);
            self.set_last_details(&Details { first_payer: Some(transfer.from), ..Details::NONE });
        }
    }
}
