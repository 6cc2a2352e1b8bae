//! A transaction's id is scoped to its first payer, but is used up for every payer that it names.
//! So no resend can pay again by naming fewer or more sources, or the same in another order.

use bursa_protocol::*;

use super::{AppliedIds, Attempt, EntryBuilder, IdKey, PrefetchedId, PrefetchedIds};
use super::{Role, TransferContext, list_later_payer_rows};
use crate::leader::requests::Slot;

impl EntryBuilder<'_> {
    /// Whether a use of an id under another first payer refuses a request. While a node of version
    /// 8 may lead, that refusal would not be final, since such a leader pays the request.
    pub fn binds_later_payers(&self) -> bool {
        self.has_request_digests()
    }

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

    /// Returns the records of the attempt's id that any of its payers has under another first payer.
    fn list_other_uses(
        &self,
        context: &TransferContext,
        applied: &AppliedIds,
    ) -> Vec<DetailedRecord> {
        let keys = self.list_later_keys(&context.attempt);
        let later_uses = keys.iter().flat_map(|key| self.chain_uses(key, &[]));
        let uses = self.chain_uses(&context.key, applied).chain(later_uses);
        let records = uses.filter_map(|found| match found {
            PrefetchedId::Settled(it) => Some(it),
            PrefetchedId::Unreadable => None,
        });
        records.filter(|it| it.details.get_id_owner(it.record.from) != context.key.from).collect()
    }

    /// Answers an attempt whose id has records only under other first payers.
    pub(super) fn report_other_use(&mut self, context: &TransferContext, applied: &AppliedIds) {
        let TransferContext { attempt, key, .. } = context;
        let uses = self.list_other_uses(context, applied);
        let cancel = RecordKind::Rejected(RejectReason::Cancelled);
        let cancels =
            Vec::from_iter(uses.iter().map(|it| it.record).filter(|it| it.kind == cancel));
        let is_reserved_by_cancel = |DetailedRecord { record, details }: &DetailedRecord| {
            record.kind == RecordKind::IdReserved
                && cancels.iter().any(|it| details.first_payer == Some(it.from))
        };
        let conflict =
            uses.iter().find(|it| it.record.kind != cancel && !is_reserved_by_cancel(it));
        if conflict.is_none() && !cancels.is_empty() {
            return self.replay_cancel(context, applied, &cancels[0]);
        }
        // The caller looks a conflict up under its own first payer, which must lead to the first use.
        if let Some(DetailedRecord { record, details }) = conflict
            && !self.requests.is_resend(attempt.slot)
            && uses.iter().all(|it| it.record.from != key.from)
        {
            if self.is_disk_full {
                return self.refuse(attempt, RetryReason::DiskFull, 0);
            } else if self.is_full() {
                return self.refuse(attempt, RetryReason::Congested, 0);
            }
            let first_payer = details.get_id_owner(record.from);
            let owner_key = self.create_key(first_payer, record.id);
            self.post_reservation(key.from, record.id, &owner_key);
        }
        self.report_rejection(attempt, RejectReason::IdConflict);
    }

    /// Answers an attempt that `cancel` has stopped. The cancel named only one payer, so the id is
    /// now used up for the attempt's other payers too.
    pub(super) fn replay_cancel(
        &mut self,
        context: &TransferContext,
        applied: &AppliedIds,
        cancel: &Record,
    ) {
        let attempt = &context.attempt;
        let mut keys = Vec::new();
        if matches!(context.role, Role::Transaction { .. })
            && self.binds_later_payers()
            && !self.requests.is_resend(attempt.slot)
        {
            keys.push(context.key);
            keys.extend(self.list_later_keys(attempt));
            keys.retain(|key| {
                self.get_shard(key.from) == self.ledger.shard && !self.has_use(key, applied)
            });
        }
        // `retry_later` would say that the id is not settled.
        if !keys.is_empty() && (self.is_disk_full || self.is_full()) {
            return self.report_unknown(attempt);
        }
        for IdKey { from, .. } in keys {
            self.post_reservation(from, cancel.id, &self.create_key(cancel.from, cancel.id));
        }
        self.report_replay(attempt, cancel);
    }

    /// Whether the payer of `key` has used its id, as a first or a later payer.
    fn has_use(&self, key: &IdKey, applied: &AppliedIds) -> bool {
        self.chain_uses(key, applied).any(|found| {
            found.is_scoped_to(key.from)
                || matches!(found, PrefetchedId::Settled(it) if it.record.from == key.from)
        })
    }

    /// Whether a later payer has used the id again since a recovery lost its part of `paid_records`.
    /// That may have replaced its payment. Records without a digest may always have shared their id.
    pub(super) fn has_replaced_payer(
        &self,
        context: &TransferContext,
        applied: &AppliedIds,
        paid_records: &[DetailedRecord],
    ) -> bool {
        paid_records[0].details.request_digest.is_some()
            && !self.list_other_uses(context, applied).is_empty()
    }

    /// Returns the first payer of a transaction that has used `key` for a later payer.
    pub fn find_first_payer(&self, key: &IdKey, applied: &AppliedIds) -> Option<AccountId> {
        self.chain_uses(key, applied).find_map(|found| match found {
            PrefetchedId::Settled(it) if it.record.from == key.from => it.details.first_payer,
            _ => None,
        })
    }

    /// Whether a restored transaction may have used the attempt's id for its payer. An admin's resend
    /// is of a confirmed use, so its id was free.
    #[cold]
    pub fn reuses_restored_id(&self, Attempt { transfer, slot }: &Attempt) -> bool {
        !self.requests.is_resend(*slot)
            && self.ledger.find_restored_first_payer(transfer.from, transfer.id).is_some()
    }

    /// Follows the last records of a transaction, and uses up its id for the later payers without one.
    pub fn reserve_unused_ids(&mut self, context: &TransferContext) {
        let paid_records = context.get_paid_records();
        if !self.has_request_digests()
            || paid_records.first().is_some_and(|it| it.details.request_digest.is_none())
        {
            return;
        }
        let mut keys = self.list_later_keys(&context.attempt);
        keys.retain(|key| {
            self.get_shard(key.from) == self.ledger.shard
                && !self.is_decided(key)
                && paid_records.iter().all(|it| it.record.from != key.from)
        });
        for IdKey { from, .. } in keys {
            self.post_reservation(from, context.attempt.transfer.id, &context.key);
        }
    }

    /// Uses up `id` for `account`, in favor of the request that has `owner_key`.
    fn post_reservation(&mut self, account: AccountId, id: TransferId, owner_key: &IdKey) {
        let record = Record { id, ..Record::new(RecordKind::IdReserved, account, 0) };
        self.post_record(record, owner_key);
        self.set_last_details(&Details { first_payer: Some(owner_key.from), ..Details::NONE });
    }
}
