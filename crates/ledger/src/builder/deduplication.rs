//! Finds the earlier records of an id, and lets only the transfers with unused ids be decided.

use bursa_protocol::*;

use super::{
    Attempt, EntryBuilder, IdKey, PrefetchedId, PrefetchedIds, Role, TransferContext,
    has_same_fields,
};
use crate::accounts::PRELOAD_LENGTH;
use crate::holds::decide::deduplicate_holds;
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::requests::Slot;
use crate::transactions::replay::{ResendState, match_transaction};
use crate::transfers::resend::decide_with_loans;

/// Waiting attempts are copied this many at a time, which stays in the CPU cache.
const CHUNK_LENGTH: usize = 1024;

/// Records of the applied history, each with the index of its transfer, in that order.
pub type AppliedIds = [(usize, PrefetchedId)];

impl EntryBuilder<'_> {
    /// Like [`Self::deduplicate`], for `waiting` attempts, which have passed it before.
    pub fn deduplicate_waiting<T>(
        &mut self,
        waiting: &[T],
        get_attempt: impl Fn(&T) -> &Attempt,
        decide: impl FnMut(&mut Self, &T, &TransferContext),
    ) {
        self.deduplicate_with_records(waiting, get_attempt, |_| &[], decide)
    }

    /// Like [`Self::deduplicate_waiting`]. Each attempt brings the records that its id had when it
    /// arrived, since the id index may not reach back to them.
    pub fn deduplicate_with_records<T>(
        &mut self,
        waiting: &[T],
        get_attempt: impl Fn(&T) -> &Attempt,
        get_records: impl Fn(&T) -> &[DetailedRecord],
        mut decide: impl FnMut(&mut Self, &T, &TransferContext),
    ) {
        for mut chunk in waiting.chunks(CHUNK_LENGTH) {
            let get_slot = |item| get_attempt(item).slot;
            let first_event = self.requests.get_first_event(chunk.iter().map(get_slot));
            while !chunk.is_empty() {
                let (action, length) = self.requests.get_action_run(chunk.iter().map(get_slot));
                let run = chunk.split_off(..length).expect("the run is part of the chunk");
                let transfers = Vec::from_iter(run.iter().map(|item| get_attempt(item).transfer));
                let found = run.iter().enumerate().flat_map(|(index, item)| {
                    get_records(item).iter().map(move |&it| (index, PrefetchedId::Settled(it)))
                });
                let prefetched = PrefetchedIds { first_event, found: found.collect() };
                let get_slot = |index: usize| get_slot(&run[index]);
                let mut decide = |builder: &mut Self, index: usize, context: &TransferContext| {
                    let item = &run[index];
                    match builder.requests.is_resend(context.attempt.slot) {
                        true => decide_with_loans(builder, context, |it| decide(it, item, context)),
                        false => decide(builder, item, context),
                    }
                };
                match action {
                    Some(action) => deduplicate_holds(
                        self,
                        action,
                        &transfers,
                        &prefetched,
                        &get_slot,
                        &mut decide,
                    ),
                    None => self.deduplicate(&transfers, &prefetched, get_slot, decide),
                }
            }
        }
    }

    /// Answers each transfer whose id is settled with its first result, and calls `decide` with
    /// the index and the context of each other one. Every result passes through here, also after a
    /// wait, so nothing can land after a duplicate or a cancel.
    #[inline]
    pub fn deduplicate(
        &mut self,
        transfers: &[Transfer],
        prefetched: &PrefetchedIds,
        get_slot: impl Fn(usize) -> Slot,
        decide: impl FnMut(&mut Self, usize, &TransferContext),
    ) {
        match self.requests.has_details() || self.requests.has_batch_tags() {
            true => self.deduplicate_with::<true>(transfers, prefetched, get_slot, decide),
            false => self.deduplicate_with::<false>(transfers, prefetched, get_slot, decide),
        }
    }

    /// Without `HAS_ROLES`, every context is a constant plain payment, which removes the branches
    /// of the other features from the inlined `decide`.
    #[inline(never)]
    fn deduplicate_with<const HAS_ROLES: bool>(
        &mut self,
        transfers: &[Transfer],
        prefetched: &PrefetchedIds,
        get_slot: impl Fn(usize) -> Slot,
        mut decide: impl FnMut(&mut Self, usize, &TransferContext),
    ) {
        let found = match is_injected(InjectedBug::DuplicateIdAccepted) {
            true => Vec::new(),
            false if HAS_ROLES && self.requests.has_details() && self.binds_later_payers() => {
                self.find_applied_with_later_payers(transfers, prefetched, &get_slot)
            }
            false => self.find_applied(transfers, prefetched),
        };
        let (mut found, mut keys) = (&found[..], [IdKey::default(); PRELOAD_LENGTH]);
        let has_restored_transactions = !self.ledger.restored_transactions.is_empty();
        for (index, &transfer) in transfers.iter().enumerate() {
            if index % PRELOAD_LENGTH == 0 {
                self.prefetch_state(&transfers[index..], &mut keys);
            }
            let (details, paid_records, claim);
            let attempt = Attempt { transfer, slot: get_slot(index) };
            let mut context = TransferContext::new(attempt, keys[index % PRELOAD_LENGTH]);
            if HAS_ROLES && self.requests.has_details() {
                details = self.load_details(attempt.slot);
                context.details = details.as_ref();
                if context.details.is_some_and(|details| details.leg.is_some()) {
                    context.role = Role::Transaction { paid_records: &[], hold_ending: None };
                }
            }
            let is_applied = found.first().is_some_and(|(found_index, _)| *found_index == index);
            if is_applied
                || self.is_decided(&context.key)
                || matches!(context.role, Role::Transaction { .. })
                    && self.list_later_keys(&attempt).iter().any(|key| self.is_decided(key))
            {
                let count =
                    found.iter().take_while(|(found_index, _)| *found_index == index).count();
                let applied = found.split_off(..count).expect("they were counted");
                if self.binds_later_payers() || self.has_own_records(&context.key, applied) {
                    let records = self.replay(&context, applied);
                    // Only a transaction has them, so the filter only tells the compiler.
                    let Some(records) = records.filter(|_| HAS_ROLES) else { continue };
                    paid_records = records;
                    context.role =
                        Role::Transaction { paid_records: &paid_records, hold_ending: None };
                }
            }
            if has_restored_transactions
                && context.get_paid_records().is_empty()
                && self.reuses_restored_id(&attempt)
            {
                self.report_rejection(&attempt, RejectReason::IdConflict);
                continue;
            }
            if self.is_full() {
                self.refuse(&context.attempt, RetryReason::Congested, 0);
                continue;
            }
            if HAS_ROLES
                && self.requests.has_batch_tags()
                && let Some(tag) = self.requests.get_batch_tag(attempt.slot)
            {
                claim = match self.claims.claim_payee(self.ledger, tag, transfer.to) {
                    Ok(claim) => claim,
                    Err((reason, tag)) => {
                        match tag.records_refusal(self.ledger, reason) {
                            true => self.reject(&context, reason),
                            false => self.report_rejection(&context.attempt, reason),
                        }
                        continue;
                    }
                };
                context.role = Role::PayrollRow(&claim);
            }
            // `decide` has one call site, so that it is inlined.
            decide(self, index, &context);
        }
    }

    #[inline(never)]
    pub fn load_details(&self, slot: Slot) -> Option<Details> {
        let details = self.requests.get_details(slot)?;
        let request_digest = self.compute_payment_digest(slot, details);
        Some(Details { request_digest, ..details.get_record_details(0) })
            .filter(|it| !it.is_empty())
    }

    #[inline(always)]
    pub fn create_key(&self, from: AccountId, id: TransferId) -> IdKey {
        self.records.create_key(from, id)
    }

    /// Computes the `keys` of the first transfers, and loads what deciding them reads.
    pub fn prefetch_state(&self, transfers: &[Transfer], keys: &mut [IdKey; PRELOAD_LENGTH]) {
        for (transfer, key) in transfers.iter().zip(keys) {
            *key = self.create_key(transfer.from, transfer.id);
            self.records.prefetch(key);
            self.in_flight.prefetch_id(key);
            self.balances.prefetch(transfer.from);
            if self.get_shard(transfer.to) == self.ledger.shard {
                self.balances.prefetch(transfer.to);
            }
            self.rules.prefetch(transfer);
        }
    }

    /// Returns what the whole history holds for each transfer that is not new, in index order.
    pub fn find_applied(
        &mut self,
        transfers: &[Transfer],
        prefetched: &PrefetchedIds,
    ) -> Vec<(usize, PrefetchedId)> {
        let mut found = prefetched.found.clone();
        found.extend(self.find_recent(transfers, prefetched.first_event));
        // The sort is stable, so the oldest record of an id is first.
        found.sort_by_key(|(index, _)| *index);
        found
    }

    /// Returns the same for the events from `first_event` on.
    pub fn find_recent(
        &mut self,
        transfers: &[Transfer],
        first_event: u64,
    ) -> impl Iterator<Item = (usize, PrefetchedId)> + use<> {
        let mut recent = Vec::new();
        self.ids.find_settled(transfers, first_event, &mut recent);
        recent.into_iter().map(|(index, record)| (index, PrefetchedId::Settled(record)))
    }

    /// Whether this entry or one in flight has a record of `key`.
    #[inline(always)]
    pub fn is_decided(&self, key: &IdKey) -> bool {
        self.records.contains(key) || self.in_flight.contains(key)
    }

    /// Returns those of [`Self::chain_uses`] whose id is scoped to the payer of `key`.
    pub fn chain_decided<'b>(
        &'b self,
        key: &'b IdKey,
        applied: &'b AppliedIds,
    ) -> impl Iterator<Item = PrefetchedId> + 'b {
        self.chain_uses(key, applied).filter(|found| found.is_scoped_to(key.from))
    }

    #[inline(never)]
    fn has_own_records(&self, key: &IdKey, applied: &AppliedIds) -> bool {
        self.chain_decided(key, applied).next().is_some()
    }

    /// Returns `applied`, and then the records of `key` that are not applied yet.
    pub(super) fn chain_uses<'b>(
        &'b self,
        key: &'b IdKey,
        applied: &'b AppliedIds,
    ) -> impl Iterator<Item = PrefetchedId> + 'b {
        let decided = self.in_flight.find_records(key).chain(self.records.find_records(key));
        applied.iter().map(|(_, found)| *found).chain(decided.map(PrefetchedId::Settled))
    }

    /// Answers an attempt whose id has records. If it is a transaction with legs left to pay, returns
    /// the paid records instead.
    #[inline(never)]
    fn replay(
        &mut self,
        context: &TransferContext,
        applied: &AppliedIds,
    ) -> Option<Vec<DetailedRecord>> {
        let TransferContext { attempt, key, .. } = context;
        if !self.has_own_records(key, applied) {
            self.report_other_use(context, applied);
            return None;
        }
        let has_legs = matches!(context.role, Role::Transaction { .. });
        if has_legs {
            let found = Vec::from_iter(self.chain_decided(key, applied));
            match match_transaction(self, attempt, &found, None) {
                ResendState::Answered => return None,
                ResendState::Incomplete { paid_records } => {
                    if !self.has_replaced_payer(context, applied, &paid_records) {
                        return Some(paid_records);
                    }
                    self.report_unsaved(attempt, self.ledger.get_incomplete_result());
                    return None;
                }
                ResendState::Unmatched => {}
            }
        }
        let (transfer, details) = (&attempt.transfer, &self.get_rejection_details(context));
        let first =
            self.chain_decided(key, applied).min_by_key(|found| found.get_rank(transfer, details));
        // An unreadable record may show that the payment is a capture, and so that the id conflicts.
        let is_capture_hidden = self.ledger.may_have_captures()
            && applied.iter().any(|(_, found)| *found == PrefetchedId::Unreadable);
        let first = first.filter(|found| !is_capture_hidden || found.is_hold());
        let Some(PrefetchedId::Settled(first @ DetailedRecord { record, .. })) = first else {
            self.report_unknown(attempt);
            return None;
        };
        // A paid leg can have the fields of another transaction, whose total is that leg's amount.
        let is_same =
            has_same_fields(&first, transfer, details) && (record.is_rejection() || !has_legs);
        if record.kind == RecordKind::Rejected(RejectReason::Cancelled) {
            self.replay_cancel(context, applied, &record);
        } else if is_same {
            self.report_replay(attempt, &record);
        } else {
            self.report_rejection(attempt, RejectReason::IdConflict);
        }
        None
    }
}
