//! The transfers of the entry that is being built, and the state that they leave.

use std::sync::Arc;

use bursa_protocol::*;

use super::balance_overlay::{BalanceIndex, BalanceOverlay};
use super::claims::{BatchTag, EntryClaims};
use super::entry_ids::IndexedRecords;
use super::ids::{IdIndex, PrefetchedId, PrefetchedIds, has_same_fields};
use super::requests::{OpenRequests, Slot};
use crate::accounts::PRELOAD_LENGTH;
use crate::ledger::Ledger;
use crate::planted_bugs::{PlantedBug, is_planted};

/// An overlay on the applied ledger. Each decision sees exactly the records before it, so the
/// history justifies every rejection. No result depends on the order of a hash table.
pub struct Decisions<'a> {
    pub ledger: &'a Ledger,
    pub records: IndexedRecords,
    pub claims: EntryClaims,
    ids: &'a mut dyn IdIndex,
    requests: &'a mut OpenRequests,
    balances: BalanceOverlay,
    /// Of the payroll row that is being decided.
    pending_claim: Option<PendingClaim>,
}

/// A payer's balance that covers a transfer's amount. Valid until the next record.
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
        ids: &'a mut dyn IdIndex,
        requests: &'a mut OpenRequests,
        capacity: usize,
    ) -> Self {
        Self {
            ledger,
            records: IndexedRecords::with_capacity(capacity),
            claims: EntryClaims::default(),
            ids,
            requests,
            balances: BalanceOverlay::new(capacity),
            pending_claim: None,
        }
    }

    /// Like [`Self::deduplicate_prefetched`], for attempts that have passed it and then waited.
    pub fn deduplicate(
        &mut self,
        transfers: &[Transfer],
        get_slot: impl Fn(usize) -> Slot,
        decide: impl FnMut(&mut Self, usize),
    ) {
        let first_event = self.requests.get_first_event((0..transfers.len()).map(&get_slot));
        let prefetched = PrefetchedIds { first_event, found: Vec::new() };
        self.deduplicate_prefetched(transfers, &prefetched, get_slot, decide);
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
        let found = match is_planted(PlantedBug::DuplicateIdAccepted) {
            true => Vec::new(),
            false => self.find_applied(transfers, prefetched),
        };
        let mut found = found.iter().peekable();
        for (index, transfer) in transfers.iter().enumerate() {
            if index % PRELOAD_LENGTH == 0 {
                self.prefetch_state(&transfers[index..transfers.len().min(index + PRELOAD_LENGTH)]);
            }
            let applied = found.next_if(|(found_index, _)| *found_index == index);
            let get_attempt = || Attempt { transfer: *transfer, slot: get_slot(index) };
            match applied {
                Some((_, PrefetchedId::Settled(first))) => self.replay(&get_attempt(), first),
                Some((_, PrefetchedId::Unreadable)) => {
                    let result = TransferResult::Unknown { reason: UnknownReason::Timeout };
                    self.report_unsaved(&get_attempt(), result);
                }
                None => match self.find_decided(transfer) {
                    Some(first) => self.replay(&get_attempt(), &first),
                    None => {
                        // `decide` has one call site, so that it is inlined.
                        if self.requests.has_batch_tags() && !self.check_claim(&get_attempt()) {
                            continue;
                        }
                        decide(self, index);
                        if self.pending_claim.is_some() {
                            self.record_claim();
                        }
                    }
                },
            }
        }
    }

    fn prefetch_state(&self, transfers: &[Transfer]) {
        for transfer in transfers {
            self.records.prefetch(transfer);
            self.balances.prefetch(transfer.from);
        }
        let accounts = transfers.iter().flat_map(|transfer| [transfer.from, transfer.to]);
        self.ledger.accounts.preload_balances(accounts);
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
        // The sort is stable, so the oldest record of a rank is first.
        found.sort_by_key(|(index, found)| (*index, found.get_rank(&transfers[*index])));
        found.dedup_by_key(|(index, _)| *index);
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
    fn find_decided(&self, transfer: &Transfer) -> Option<Record> {
        Some(self.records.get_records().get_record(self.records.find_index(transfer)?))
    }

    fn replay(&mut self, attempt: &Attempt, first: &Record) {
        let is_same = has_same_fields(first, &attempt.transfer);
        let result = if is_same || first.kind == RecordKind::Rejected(RejectReason::Cancelled) {
            self.ledger.get_result(first, true)
        } else {
            TransferResult::Rejected { reason: RejectReason::IdConflict, replayed: false }
        };
        self.requests.report_result(attempt.slot, result, self.get_shard(first.to));
    }

    /// Returns the record that settles `(from, id)` and whether it already existed.
    ///
    /// A rejection is final only because it is stored: a payer that does not exist may be created
    /// later. So a cancel that may not store one fails.
    pub fn cancel(
        &mut self,
        from: AccountId,
        id: TransferId,
        prefetched: &PrefetchedIds,
        is_disk_full: bool,
    ) -> Result<(Record, bool), RequestError> {
        let transfer = Transfer { id, from, to: 0, amount: 0, max_fee: 0 };
        let first = match self.find_applied(&[transfer], prefetched).pop() {
            Some((_, PrefetchedId::Settled(first))) => Some(first),
            Some((_, PrefetchedId::Unreadable)) => {
                let message = format!("the history that may hold transfer {id} is unreadable");
                return Err(RequestError::Unavailable(message));
            }
            None => self.find_decided(&transfer),
        };
        let kind = RecordKind::Rejected(RejectReason::Cancelled);
        match first {
            Some(first) => Ok((first, true)),
            None if self.ledger.accounts.get_balance(from).is_none() => {
                Err(RequestError::UnknownAccount(from))
            }
            None if is_disk_full => Err(RequestError::DiskFull),
            None => Ok((self.push_record(&transfer, kind, 0, 0), false)),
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

    /// Checks that the payer, who must exist, can pay `transfer.amount`.
    #[inline(always)]
    pub fn check_funds(&mut self, transfer: &Transfer) -> Result<Funds, RejectReason> {
        if self.ledger.accounts.is_frozen(transfer.from) {
            return Err(RejectReason::AccountFrozen);
        }
        let balance_index = self.load_balance(transfer.from);
        let remaining_balance = (self.balances[balance_index].checked_sub(transfer.amount))
            .or(is_planted(PlantedBug::Overdraft).then_some(0))
            .ok_or(RejectReason::InsufficientFunds)?;
        Ok(Funds { remaining_balance, balance_index })
    }

    #[inline(always)]
    fn load_balance(&mut self, account: AccountId) -> BalanceIndex {
        self.balances.load_balance(account, || {
            self.ledger.accounts.get_balance(account).expect("the account was validated")
        })
    }

    fn add_to_balance(&mut self, account: AccountId, amount: Amount) {
        let index = self.load_balance(account);
        self.balances[index] += amount;
    }

    #[inline]
    pub fn decide_local(&mut self, attempt: &Attempt) {
        let transfer = &attempt.transfer;
        let payee = self.ledger.accounts.get_balance(transfer.to);
        match payee.ok_or(RejectReason::UnknownAccount).and_then(|_| self.check_funds(transfer)) {
            Ok(Funds { remaining_balance, balance_index }) => {
                self.balances[balance_index] = remaining_balance;
                self.add_to_balance(transfer.to, transfer.amount);
                self.push_record(transfer, RecordKind::Local, 0, 0);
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
        Funds { remaining_balance, balance_index }: Funds,
    ) {
        let transfer = &attempt.transfer;
        assert!(fee <= transfer.max_fee.min(remaining_balance), "fee {fee} for {transfer:?}");
        let is_overcharged =
            is_planted(PlantedBug::FeeAboveMax) && transfer.max_fee < remaining_balance;
        let fee = if is_overcharged { transfer.max_fee + 1 } else { fee };
        self.balances[balance_index] = remaining_balance - fee;
        if fee > 0 {
            self.add_to_balance(get_fee_account(self.ledger.shard), fee);
        }
        self.push_record(transfer, RecordKind::Debit, fee, sequence);
        let result = TransferResult::Saved { fee, sequence, replayed: false };
        self.requests.report_result(attempt.slot, result, destination);
    }

    pub fn reject(&mut self, attempt: &Attempt, reason: RejectReason) {
        self.push_record(&attempt.transfer, RecordKind::Rejected(reason), 0, 0);
        self.report_unsaved(attempt, TransferResult::Rejected { reason, replayed: false });
    }

    /// Answers `retry_later`, which leaves no record.
    pub fn refuse(&mut self, attempt: &Attempt, reason: RetryReason, current_fee: Amount) {
        let retry_after_blocks = match reason {
            RetryReason::FeeTooLow | RetryReason::Congested => 1,
            RetryReason::DestinationUnavailable | RetryReason::DiskFull => 4,
        };
        let retry_after_ms = retry_after_blocks * self.ledger.config.block_interval_ms;
        self.report_unsaved(
            attempt,
            TransferResult::RetryLater { reason, current_fee, retry_after_ms },
        );
    }

    /// Reports a result that has no receipt to wait for.
    #[inline]
    fn report_unsaved(&mut self, attempt: &Attempt, result: TransferResult) {
        self.requests.report_result(attempt.slot, result, self.ledger.shard);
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
        self.records.push(record);
        record
    }
}
