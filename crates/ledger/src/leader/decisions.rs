//! The transfers of the entry that is being built, and the state that they leave.

mod details;
mod holds;
mod splits;

use std::sync::Arc;

use bursa_protocol::*;

use self::holds::HoldStep;
pub use self::holds::{CreatedHolds, EntryHolds};
use self::splits::SplitState;
pub use self::splits::UnpaidLeg;
use super::balance_overlay::{BalanceIndex, BalanceOverlay};
use super::claims::{BatchTag, EntryClaims};
use super::entry_ids::{IdKey, IndexedRecords};
use super::ids::{IdIndex, PrefetchedId, PrefetchedIds, has_same_fields};
use super::refunds::Refunds;
use super::requests::{OpenRequests, Slot};
use super::speculative_state::{EntryEffects, SpeculativeState};
use crate::accounts::PRELOAD_LENGTH;
use crate::closures::ClosedSet;
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::ledger::Ledger;

/// An entry decides no further transfer once its records, details and claims may take this much.
/// Its receipts and operations have their own limits, and all of it must fit in one peer packet.
const DECIDED_BYTES_MAX: usize = 56 << 20;

/// Upper bounds on the encoding of a record, and of its details.
const RECORD_BYTES_MAX: usize = 49;
const DETAILS_BYTES_MAX: usize = REFERENCE_BYTES_MAX + 28;

/// An overlay on the applied ledger and the entries in flight. Each decision sees exactly the
/// records before it, so the history justifies every rejection. No result depends on the order of a hash table.
pub struct Decisions<'a> {
    pub ledger: &'a Ledger,
    pub claims: EntryClaims,
    pub holds: EntryHolds,
    pub refunds: &'a mut Refunds,
    /// Absent while no account is closed.
    closed: Option<&'a ClosedSet>,
    in_flight: &'a SpeculativeState,
    records: IndexedRecords,
    /// Of the transfer that is being decided.
    key: IdKey,
    details: Option<Details>,
    /// Of the split that is being decided. Empty unless a recovery has restored only those.
    paid_legs: Vec<DetailedRecord>,
    ids: &'a mut dyn IdIndex,
    requests: &'a mut OpenRequests,
    balances: BalanceOverlay,
    /// `balances` lacks the credits of the entries in flight, which few payers need.
    lacks_credits: bool,
    depends_on_credits: bool,
    /// Of the payroll row that is being decided.
    pending_claim: Option<PendingClaim>,
    hold_step: Option<HoldStep>,
}

/// A payer's available balance that covers a transfer's amount. Valid until the next record.
#[derive(Clone, Copy)]
pub struct Funds {
    /// What the payer has left after the amount.
    pub remaining_balance: Amount,
    balance_index: BalanceIndex,
}

/// A payroll row whose payee is free, and the index that its record will have.
struct PendingClaim {
    tag: Arc<BatchTag>,
    is_first: bool,
    record_index: usize,
}

/// A transfer with the request that is waiting for its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attempt {
    pub transfer: Transfer,
    pub slot: Slot,
}

impl<'a> Decisions<'a> {
    pub fn new(
        ledger: &'a Ledger,
        in_flight: &'a SpeculativeState,
        ids: &'a mut dyn IdIndex,
        requests: &'a mut OpenRequests,
        refunds: &'a mut Refunds,
        capacity: usize,
    ) -> Self {
        let mut decisions = Self {
            ledger,
            closed: ledger.closures.get_closed_set(),
            in_flight,
            records: in_flight.create_records(capacity),
            key: IdKey::default(),
            details: None,
            paid_legs: Vec::new(),
            refunds,
            claims: EntryClaims::default(),
            ids,
            requests,
            balances: BalanceOverlay::new(capacity),
            lacks_credits: in_flight.get_credits().next().is_some(),
            depends_on_credits: false,
            pending_claim: None,
            holds: EntryHolds::default(),
            hold_step: None,
        };
        if decisions.lacks_credits && in_flight.depends_on_credits() {
            decisions.load_credits();
        }
        decisions
    }

    /// The entry's own credits are left for the caller to add.
    pub fn into_effects(self) -> EntryEffects {
        let Self { records, balances, depends_on_credits, holds, .. } = self;
        EntryEffects {
            records,
            balances,
            depends_on_credits,
            credits: Vec::new(),
            created_holds: holds.created,
        }
    }

    /// Like [`Self::deduplicate_prefetched`], for attempts that have passed it and then waited.
    pub fn deduplicate(
        &mut self,
        transfers: &[Transfer],
        get_slot: impl Fn(usize) -> Slot,
        mut decide: impl FnMut(&mut Self, usize),
    ) {
        let first_event = self.requests.get_first_event((0..transfers.len()).map(&get_slot));
        let prefetched = PrefetchedIds { first_event, found: Vec::new() };
        let mut start = 0;
        while start < transfers.len() {
            let (action, length) =
                self.requests.get_action_run((start..transfers.len()).map(&get_slot));
            let (run, get_slot) = (&transfers[start..][..length], |index| get_slot(start + index));
            let mut decide = |decisions: &mut Self, index| decide(decisions, start + index);
            match action {
                Some(action) => {
                    let decide = &mut |decisions: &mut Self, index, _: &_| decide(decisions, index);
                    self.deduplicate_holds(action, run, &prefetched, &get_slot, decide);
                }
                None => self.deduplicate_prefetched(run, &prefetched, get_slot, decide),
            }
            start += length;
        }
    }

    /// Answers each transfer whose id is settled with its first result, and calls `decide` with
    /// the index of each other one. Every result passes through here, also after a wait, so
    /// nothing can land after a duplicate or a cancel.
    #[inline]
    pub fn deduplicate_prefetched(
        &mut self,
        transfers: &[Transfer],
        prefetched: &PrefetchedIds,
        get_slot: impl Fn(usize) -> Slot,
        mut decide: impl FnMut(&mut Self, usize),
    ) {
        let found = match is_injected(InjectedBug::DuplicateIdAccepted) {
            true => Vec::new(),
            false => self.find_applied(transfers, prefetched),
        };
        let (mut found, mut keys) = (&found[..], [IdKey::default(); PRELOAD_LENGTH]);
        for (index, transfer) in transfers.iter().enumerate() {
            if index % PRELOAD_LENGTH == 0 {
                self.prefetch_state(&transfers[index..], &mut keys);
            }
            self.key = keys[index % PRELOAD_LENGTH];
            let get_attempt = || Attempt { transfer: *transfer, slot: get_slot(index) };
            if self.requests.has_details() {
                self.load_details(get_slot(index));
            }
            let is_applied = found.first().is_some_and(|(found_index, _)| *found_index == index);
            if is_applied || self.is_decided() {
                let count =
                    found.iter().take_while(|(found_index, _)| *found_index == index).count();
                let applied = found.split_off(..count).expect("they were counted");
                if self.replay(&get_attempt(), applied) {
                    continue;
                }
            }
            if self.is_entry_full() {
                self.refuse(&get_attempt(), RetryReason::Congested, 0);
                continue;
            }
            // `decide` has one call site, so that it is inlined.
            if self.requests.has_batch_tags() && !self.check_claim(&get_attempt()) {
                continue;
            }
            decide(self, index);
            if self.pending_claim.is_some() {
                self.record_claim();
            }
        }
        self.details = None;
        self.paid_legs.clear();
    }

    #[inline(always)]
    fn is_entry_full(&self) -> bool {
        let records = self.records.get_records();
        let details_bytes = records.details.as_slice().len() * DETAILS_BYTES_MAX;
        records.get_length() * RECORD_BYTES_MAX + details_bytes + self.claims.encoded_bytes
            >= DECIDED_BYTES_MAX
    }

    #[inline(never)]
    fn load_details(&mut self, slot: Slot) {
        let details = self.requests.get_details(slot).map(|details| details.get_record_details(0));
        self.details = details.filter(|details| !details.is_empty());
        self.paid_legs.clear();
    }

    /// Computes the `keys` of the first transfers, and loads what deciding them reads.
    fn prefetch_state(&self, transfers: &[Transfer], keys: &mut [IdKey; PRELOAD_LENGTH]) {
        for (transfer, key) in transfers.iter().zip(keys) {
            *key = self.records.create_key(transfer.from, transfer.id);
            self.records.prefetch(key);
            self.in_flight.prefetch_id(key);
            self.balances.prefetch(transfer.from);
            if let Some(closed) = self.closed {
                closed.prefetch(transfer.from);
                closed.prefetch(transfer.to);
            }
            self.ledger.accounts.preload_balances([transfer.from, transfer.to].into_iter());
        }
    }

    /// Returns what the whole history holds for each transfer that is not new, in index order.
    fn find_applied(
        &mut self,
        transfers: &[Transfer],
        prefetched: &PrefetchedIds,
    ) -> Vec<(usize, PrefetchedId)> {
        let (mut found, mut recent) = (prefetched.found.clone(), Vec::new());
        self.ids.find_settled(transfers, prefetched.first_event, &mut recent);
        found.extend(
            recent.into_iter().map(|(index, record)| (index, PrefetchedId::Settled(record))),
        );
        // The sort is stable, so the oldest record of an id is first.
        found.sort_by_key(|(index, _)| *index);
        found
    }

    /// Returns whether to decide `attempt`. A payroll row that may not pay its payee is answered.
    #[inline(never)]
    fn check_claim(&mut self, attempt: &Attempt) -> bool {
        let Some(tag) = self.requests.get_batch_tag(attempt.slot) else { return true };
        match self.claims.check_payee(self.ledger, &tag, attempt.transfer.to) {
            Ok(is_first) => {
                let record_index = self.records.get_records().get_length();
                self.pending_claim = Some(PendingClaim { tag, is_first, record_index });
                true
            }
            Err(reason) => {
                self.report_unsaved(attempt, TransferResult::Rejected { reason, replayed: false });
                false
            }
        }
    }

    /// Claims the payee if the row's decision has debited the payer.
    #[inline(never)]
    fn record_claim(&mut self) {
        let PendingClaim { tag, is_first, record_index } =
            self.pending_claim.take().expect("`check_claim` has accepted a row");
        let records = self.records.get_records();
        if let Some(RecordKind::Local | RecordKind::Debit) = records.kind.get(record_index) {
            self.claims.add_debit(&tag, &records.get_record(record_index), is_first);
        }
    }

    #[inline(always)]
    fn is_decided(&self) -> bool {
        self.records.contains(&self.key) || self.in_flight.contains(&self.key)
    }

    /// Returns `applied`, and then the records of the current id that are not applied yet.
    fn chain_decided<'b>(
        &'b self,
        applied: &'b [(usize, PrefetchedId)],
    ) -> impl Iterator<Item = PrefetchedId> + 'b {
        let decided =
            self.in_flight.find_records(&self.key).chain(self.records.find_records(&self.key));
        applied.iter().map(|(_, found)| *found).chain(decided.map(PrefetchedId::Settled))
    }

    /// Answers an attempt whose id has records. Returns false if it has legs left to pay instead.
    #[inline(never)]
    fn replay(&mut self, attempt: &Attempt, applied: &[(usize, PrefetchedId)]) -> bool {
        if self.is_split() {
            match self.match_split(attempt, &Vec::from_iter(self.chain_decided(applied))) {
                SplitState::Answered => return true,
                SplitState::Incomplete => return false,
                SplitState::Unmatched => {}
            }
        }
        let (transfer, details) = (&attempt.transfer, &self.details.unwrap_or_default());
        let first =
            self.chain_decided(applied).min_by_key(|found| found.get_rank(transfer, details));
        // An unreadable record may show that the payment is a capture, and so that the id conflicts.
        let is_capture_hidden = self.ledger.may_have_captures()
            && applied.iter().any(|(_, found)| *found == PrefetchedId::Unreadable);
        let first = first.filter(|found| !is_capture_hidden || found.is_hold());
        let Some(PrefetchedId::Settled(first @ DetailedRecord { record, .. })) = first else {
            self.report_unknown(attempt);
            return true;
        };
        // A paid leg can have the fields of another split, whose total is that leg's amount.
        let is_same = has_same_fields(&first, transfer, details)
            && (record.is_rejection() || !self.is_split());
        let result = if is_same || record.kind == RecordKind::Rejected(RejectReason::Cancelled) {
            self.ledger.get_result(&record, true)
        } else {
            TransferResult::Rejected { reason: RejectReason::IdConflict, replayed: false }
        };
        self.requests.report_result(attempt.slot, result, self.get_shard(record.to));
        true
    }

    /// Returns the records that settle `(from, id)`, the decisive one first, and whether they
    /// already existed.
    ///
    /// A rejection is final only because it is stored: a payer that does not exist may be created
    /// later. So a cancel that may not store one fails.
    pub fn cancel(
        &mut self,
        from: AccountId,
        id: TransferId,
        prefetched: &PrefetchedIds,
        is_disk_full: bool,
    ) -> Result<(Vec<DetailedRecord>, bool), RequestError> {
        let transfer = Transfer { id, from, to: 0, amount: 0, max_fee: 0 };
        if let Some(result) = self.cancel_hold(transfer, prefetched) {
            return result;
        }
        self.key = self.records.create_key(from, id);
        let applied = self.find_applied(&[transfer], prefetched);
        let mut found = Vec::from_iter(self.chain_decided(&applied));
        found.sort_by_key(|found| found.get_rank(&transfer, &Details::NONE));
        let get_record = |found| match found {
            PrefetchedId::Settled(settled) => Ok(settled),
            PrefetchedId::Unreadable => Err(RequestError::Unavailable(format!(
                "the history that may hold transfer {id} is unreadable"
            ))),
        };
        let records: Vec<_> = found.into_iter().map(get_record).collect::<Result<_, _>>()?;
        if !records.is_empty() {
            Ok((records, true))
        } else if self.ledger.accounts.get_balance(from).is_none() {
            Err(RequestError::UnknownAccount(from))
        } else if is_disk_full {
            Err(RequestError::DiskFull)
        } else {
            let kind = RecordKind::Rejected(RejectReason::Cancelled);
            Ok((vec![self.push_record(&transfer, kind, 0, 0).into()], false))
        }
    }

    #[inline]
    pub fn get_shard(&self, account: AccountId) -> ShardId {
        get_shard(account, self.ledger.config.shard_count)
    }

    /// Returns the checks that do not depend on the payee, in order of precedence.
    #[inline]
    pub fn validate(&self, transfer: &Transfer) -> Result<(), RejectReason> {
        if !(1..=SUPPLY_MAX).contains(&transfer.amount) {
            Err(RejectReason::InvalidAmount)
        } else if transfer.from == transfer.to {
            Err(RejectReason::SameAccount)
        } else if self.ledger.accounts.get_balance(transfer.from).is_none() {
            Err(RejectReason::UnknownAccount)
        } else {
            Ok(())
        }
    }

    /// Checks that the payer, who must exist, can pay `transfer.amount` to its payee.
    #[inline(always)]
    pub fn check_funds(&mut self, transfer: &Transfer) -> Result<Funds, RejectReason> {
        // A closing account's holds can still be captured.
        if let Some(closed) = self.closed
            && (closed.contains(transfer.to)
                || closed.contains(transfer.from) && !self.is_capture())
        {
            return Err(RejectReason::AccountClosed);
        }
        if self.details.is_some() {
            self.check_refund_amount(transfer)?;
        }
        if self.ledger.accounts.is_frozen(transfer.from) {
            return Err(RejectReason::AccountFrozen);
        }
        let mut balance_index = self.load_balance(transfer.from);
        let fee_max = transfer.max_fee.min(self.ledger.config.fee_ceiling);
        let captured = self.get_captured_funds();
        let debt = self.ledger.get_debt(transfer.from);
        let get_funds = |balance: Amount| balance.saturating_sub(debt) + captured;
        if self.lacks_credits
            && get_funds(self.balances[balance_index]) < transfer.amount.saturating_add(fee_max)
        {
            self.load_credits();
            balance_index = self.load_balance(transfer.from);
        }
        let remaining_balance = (get_funds(self.balances[balance_index])
            .checked_sub(transfer.amount))
        .or(is_injected(InjectedBug::Overdraft).then_some(0))
        .ok_or(RejectReason::InsufficientFunds)?;
        Ok(Funds { remaining_balance, balance_index })
    }

    #[inline(always)]
    fn load_balance(&mut self, account: AccountId) -> BalanceIndex {
        self.balances.load_balance(account, || {
            // Only a corrupt receipt names an unknown account, and applying it stops the replica.
            let applied_balance = self.ledger.accounts.get_balance(account).unwrap_or(0);
            self.in_flight.add_changes(account, applied_balance)
        })
    }

    #[cold]
    fn load_credits(&mut self) {
        (self.lacks_credits, self.depends_on_credits) = (false, true);
        for receipt in self.in_flight.get_credits() {
            let index = self.load_balance(receipt.to);
            self.balances.raise_initial_balance(index, receipt.amount);
        }
    }

    #[inline]
    pub fn decide_local(&mut self, attempt: &Attempt) {
        let transfer = &attempt.transfer;
        let payee = self.ledger.accounts.get_balance(transfer.to);
        match payee.ok_or(RejectReason::UnknownAccount).and_then(|_| self.check_funds(transfer)) {
            Ok(funds) if self.is_reservation() => self.reserve(attempt, funds),
            Ok(funds) => {
                self.push_payment(transfer, RecordKind::Local, 0, 0, funds);
                let result = TransferResult::Credited { fee: 0, sequence: None, replayed: false };
                self.report_unsaved(attempt, result);
            }
            Err(reason) => self.reject(attempt, reason),
        }
    }

    /// Debits a cross-shard transfer.
    #[inline(always)]
    pub fn save(
        &mut self,
        attempt: &Attempt,
        destination: ShardId,
        sequence: u64,
        fee: Amount,
        funds: Funds,
    ) {
        let (transfer, remaining_balance) = (&attempt.transfer, funds.remaining_balance);
        assert!(fee <= transfer.max_fee.min(remaining_balance), "fee {fee} for {transfer:?}");
        let is_overcharged =
            is_injected(InjectedBug::FeeAboveMax) && transfer.max_fee < remaining_balance;
        let fee = if is_overcharged { transfer.max_fee + 1 } else { fee };
        self.push_payment(transfer, RecordKind::Debit, fee, sequence, funds);
        let result = TransferResult::Saved { fee, sequence, replayed: false };
        self.requests.report_result(attempt.slot, result, destination);
    }

    /// Returns the available balance of the closing `account`, if it has one.
    pub fn find_funds_to_sweep(&mut self, account: AccountId) -> Option<Amount> {
        // An account that only waits stays out of the overlay.
        self.ledger.accounts.get_balance(account).filter(|&balance| balance > 0)?;
        let index = self.load_balance(account);
        self.balances[index]
            .checked_sub(self.ledger.get_debt(account))
            .filter(|&balance| balance > 0)
    }

    /// Moves those funds. A cross-shard sweep has a `sequence`.
    pub fn sweep(&mut self, transfer: &Transfer, sequence: Option<u64>) {
        self.key = self.records.create_key(transfer.from, transfer.id);
        let balance_index = self.load_balance(transfer.from);
        let kind = if sequence.is_some() { RecordKind::Debit } else { RecordKind::Local };
        let funds = Funds { remaining_balance: 0, balance_index };
        self.push_payment(transfer, kind, 0, sequence.unwrap_or(0), funds);
    }

    pub fn reject(&mut self, attempt: &Attempt, reason: RejectReason) {
        if self.is_capture() {
            return self.reject_capture(attempt, reason);
        }
        // A split that has moved money must not be rejected.
        if !self.paid_legs.is_empty() {
            return self.report_unknown(attempt);
        }
        self.push_record(&attempt.transfer, RecordKind::Rejected(reason), 0, 0);
        self.report_unsaved(attempt, TransferResult::Rejected { reason, replayed: false });
    }

    /// Answers `retry_later`, which leaves no record.
    pub fn refuse(&mut self, attempt: &Attempt, reason: RetryReason, current_fee: Amount) {
        let retry_after_blocks = match reason {
            RetryReason::FeeTooLow | RetryReason::Congested => 1,
            RetryReason::DestinationUnavailable
            | RetryReason::DiskFull
            | RetryReason::TooManyHolds
            | RetryReason::AccountFrozen => 4,
        };
        let retry_after_ms = retry_after_blocks * self.ledger.config.block_interval_ms;
        self.report_unsaved(
            attempt,
            TransferResult::RetryLater { reason, current_fee, retry_after_ms },
        );
    }

    fn report_unknown(&mut self, attempt: &Attempt) {
        self.report_unsaved(attempt, TransferResult::Unknown { reason: UnknownReason::Timeout });
    }

    /// Reports a result that has no receipt to wait for.
    #[inline]
    fn report_unsaved(&mut self, attempt: &Attempt, result: TransferResult) {
        self.requests.report_result(attempt.slot, result, self.ledger.shard);
    }

    /// Pushes a record that spends `funds`, and applies its postings. Where `kind` is a constant,
    /// only the code of its postings remains.
    #[inline(always)]
    fn push_payment(
        &mut self,
        transfer: &Transfer,
        kind: RecordKind,
        fee: Amount,
        sequence: u64,
        Funds { balance_index, .. }: Funds,
    ) {
        if self.is_capture() {
            self.release_captured_hold(transfer, balance_index);
        }
        let record = self.push_record(transfer, kind, fee, sequence);
        let [debit, credit, fee] = record.get_postings(self.ledger.shard);
        if let Some(debit) = debit {
            self.balances[balance_index] = debit.apply_to(self.balances[balance_index]);
        }
        self.apply_posting(credit);
        self.apply_posting(fee);
    }

    #[inline(always)]
    fn apply_posting(&mut self, posting: Option<Posting>) {
        let Some(posting) = posting else { return };
        let index = self.load_balance(posting.account);
        self.balances[index] = posting.apply_to(self.balances[index]);
    }

    #[inline(always)]
    fn push_record(
        &mut self,
        transfer: &Transfer,
        kind: RecordKind,
        fee: Amount,
        sequence: u64,
    ) -> Record {
        let Transfer { id, from, to, amount, .. } = *transfer;
        let record = Record { kind, id, from, to, amount, fee, sequence };
        self.records.push(record, &self.key);
        if self.details.is_some() || is_payroll_id(id) {
            self.record_details(&record);
        }
        record
    }
}
