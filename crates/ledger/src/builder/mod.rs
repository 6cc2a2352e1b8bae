//! Builds the records of one entry, and tracks the ids and balances that they leave.
//!
//! Each feature's `decide` module takes an [`EntryBuilder`] and the [`TransferContext`] of one
//! transfer. The builder keeps nothing of the current transfer. See journal/entry-builder.md.

mod balance_overlay;
mod balance_rules;
mod balances;
mod context;
mod deduplication;
mod entry_ids;
mod ids;
mod later_payers;
mod loans;
mod request_digest;
mod reservations;
mod savepoint;
mod speculative_state;
mod spending;

use bursa_protocol::*;

pub use self::balance_rules::{BalanceRules, Funds};
use self::balances::EntryBalances;
pub use self::context::{Attempt, Role, TransferContext};
pub use self::deduplication::AppliedIds;
pub use self::entry_ids::IdKey;
use self::entry_ids::IndexedRecords;
use self::ids::list_later_payer_rows;
pub use self::ids::{IdIndex, PrefetchedId, PrefetchedIds, get_transfer_ids, has_same_fields};
pub use self::savepoint::Savepoint;
pub use self::speculative_state::{EntryEffects, SpeculativeState};
pub use self::spending::EntrySpending;
use crate::holds::decide::EntryHolds;
use crate::holds::rejected_captures::reject_capture;
use crate::leader::requests::OpenRequests;
use crate::ledger::Ledger;
use crate::payroll::claims::EntryClaims;
use crate::refunds::Refunds;

/// An entry decides no further transfer once its records, details and claims may take this much.
/// Its receipts and operations have their own limits, and all of it must fit in one peer packet.
const DECIDED_BYTES_MAX: usize = 56 << 20;

/// Upper bounds on the encoding of a record, and of its details.
const RECORD_BYTES_MAX: usize = 49;
const DETAILS_BYTES_MAX: usize = REFERENCE_BYTES_MAX + 48;

/// An overlay on the applied ledger and the entries in flight. Each decision sees exactly the
/// records before it, so the history justifies every rejection. No result depends on the order of a
/// hash table.
pub struct EntryBuilder<'a> {
    pub ledger: &'a Ledger,
    pub in_flight: &'a SpeculativeState,
    pub rules: BalanceRules<'a>,
    pub is_disk_full: bool,
    pub requests: &'a mut OpenRequests,
    pub claims: EntryClaims,
    pub holds: EntryHolds,
    pub spending: EntrySpending,
    pub refunds: &'a mut Refunds,
    ids: &'a mut dyn IdIndex,
    records: IndexedRecords,
    balances: EntryBalances<'a>,
}

impl<'a> EntryBuilder<'a> {
    /// `capacity` is the expected number of records.
    pub fn new(
        ledger: &'a Ledger,
        in_flight: &'a SpeculativeState,
        ids: &'a mut dyn IdIndex,
        requests: &'a mut OpenRequests,
        refunds: &'a mut Refunds,
        capacity: usize,
        is_disk_full: bool,
    ) -> Self {
        Self {
            ledger,
            in_flight,
            rules: BalanceRules::new(ledger),
            is_disk_full,
            requests,
            claims: EntryClaims::default(),
            holds: EntryHolds::default(),
            spending: EntrySpending::default(),
            refunds,
            ids,
            records: in_flight.create_records(capacity),
            balances: EntryBalances::new(ledger, in_flight, capacity),
        }
    }

    /// The entry's own credits are left for the caller to add.
    pub fn into_effects(mut self) -> EntryEffects {
        let records = self.records.get_records();
        self.spending.count_prefix(&self.ledger.spending_limits, records, records.get_length());
        EntryEffects {
            spending: self.spending,
            has_loans: !self.balances.loans.is_empty(),
            records: self.records,
            balances: self.balances.overlay,
            depends_on_credits: self.balances.depends_on_credits,
            credits: Vec::new(),
            created_holds: self.holds.created,
        }
    }

    #[inline]
    pub fn get_shard(&self, account: AccountId) -> ShardId {
        get_shard(account, self.ledger.config.shard_count)
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        let records = self.records.get_records();
        let details_bytes = records.details.as_slice().len() * DETAILS_BYTES_MAX;
        records.get_length() * RECORD_BYTES_MAX + details_bytes + self.claims.encoded_bytes
            >= DECIDED_BYTES_MAX
    }

    /// Checks that the payer, who must exist, can pay the transfer's amount to its payee.
    #[inline(always)]
    pub fn check_funds(&mut self, context: &TransferContext) -> Result<Funds, RejectReason> {
        self.rules.check_debit(context, self.refunds, self.requests)?;
        let funds = self.rules.check_balance(context, &mut self.balances)?;
        let rules = self.rules;
        rules.check_limits(context, |payer| self.get_remaining_limit(payer)).map(|()| funds)
    }

    /// Returns the balance of `account` that its debt and its payroll runs leave, without the credits in flight.
    pub fn get_spendable_balance(&mut self, account: AccountId) -> Amount {
        let index = self.balances.load_balance(account);
        let reserved = self.balances.reservations.get_sum(account);
        self.balances.overlay[index].saturating_sub(self.balances.get_debt(account) + reserved)
    }

    /// Appends the record of a transfer that spends `funds`, and applies its postings. Where `kind`
    /// is a constant, only the code of its postings remains.
    #[inline(always)]
    pub fn post_payment(
        &mut self,
        context: &TransferContext,
        kind: RecordKind,
        fee: Amount,
        sequence: u64,
        funds: Funds,
    ) {
        let record = self.push_transfer(context, kind, fee, sequence);
        let [debit, credit, fee] = record.get_postings(self.ledger.shard);
        self.balances.apply_posting_at(funds.balance_index, debit);
        self.balances.apply_posting(credit);
        self.balances.apply_posting(fee);
    }

    /// Appends a record of a hold whose payer has `funds`, and applies its posting.
    #[inline(always)]
    pub fn post_hold(&mut self, record: Record, key: &IdKey, funds: Funds) {
        self.records.push(record, key);
        self.balances.apply_posting_at(funds.balance_index, record.get_hold_posting());
    }

    /// Appends a record without details that needs no check of funds, and applies its postings.
    pub fn post_record(&mut self, record: Record, key: &IdKey) {
        self.records.push(record, key);
        if record.kind.is_hold() {
            return self.balances.apply_posting(record.get_hold_posting());
        }
        for posting in record.get_postings(self.ledger.shard) {
            self.balances.apply_posting(posting);
        }
    }

    /// Gives the last record `details`. It must have none yet.
    pub fn set_last_details(&mut self, details: &Details) {
        self.records.set_last_details(details);
    }

    /// Appends the record of `context` with its details, and changes no balance.
    #[inline(always)]
    fn push_transfer(
        &mut self,
        context: &TransferContext,
        kind: RecordKind,
        fee: Amount,
        sequence: u64,
    ) -> Record {
        let record = context.create_record(kind, fee, sequence);
        self.records.push(record, &context.key);
        if context.details.is_some() || is_payroll_id(record.id) {
            self.push_details(context, &record);
        }
        record
    }

    #[inline(never)]
    fn push_details(&mut self, context: &TransferContext, record: &Record) {
        let mut details = match record.is_rejection() {
            true => self.get_rejection_details(context),
            false => context.details.copied().unwrap_or_default(),
        };
        // Only the receipt survives a recovery, so it must say that its id is not a row's.
        details.is_non_payroll = !matches!(context.role, Role::PayrollRow(_))
            && DetailedRecord { record: *record, details }.is_payroll_debit();
        self.records.set_last_details(&details);
    }

    /// Answers a transfer that has failed a check, and stores the rejection if its role allows one.
    pub fn reject(&mut self, context: &TransferContext, reason: RejectReason) {
        let attempt = &context.attempt;
        match context.role {
            // It was confirmed once, so its id stays free until it can be paid.
            _ if self.requests.is_resend(attempt.slot) => {}
            // A transaction that has moved money must not be rejected.
            Role::Transaction { paid_records: [_, ..], .. } => {
                return self.report_unsaved(attempt, self.ledger.get_incomplete_result());
            }
            // The hold stays open, so the same capture succeeds once the freeze is lifted.
            Role::Capture { .. } | Role::Transaction { hold_ending: Some(_), .. }
                if reason == RejectReason::AccountFrozen =>
            {
                return self.refuse(attempt, RetryReason::AccountFrozen, 0);
            }
            Role::Transaction { hold_ending: Some(_), .. }
                if reason == RejectReason::UnknownAccount =>
            {
                return reject_capture(self, context);
            }
            Role::Capture { .. } | Role::Transaction { hold_ending: Some(_), .. } => {}
            // A run waits for the same reason, with or without a reservation.
            Role::PayrollRow(claim)
                if claim.is_in_run() && reason == RejectReason::AccountFrozen =>
            {
                return self.refuse(attempt, RetryReason::AccountFrozen, 0);
            }
            _ => {
                self.push_transfer(context, RecordKind::Rejected(reason), 0, 0);
                if matches!(context.role, Role::Transaction { .. }) {
                    self.reserve_unused_ids(context);
                }
            }
        }
        self.report_rejection(attempt, reason);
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

    /// Reports a rejection without storing it.
    pub fn report_rejection(&mut self, attempt: &Attempt, reason: RejectReason) {
        self.report_unsaved(attempt, TransferResult::Rejected { reason, replayed: false });
    }

    pub fn report_unknown(&mut self, attempt: &Attempt) {
        self.report_unsaved(attempt, TransferResult::Unknown { reason: UnknownReason::Timeout });
    }

    /// Reports the current result of the earlier `record` of the attempt's id.
    pub fn report_replay(&mut self, attempt: &Attempt, record: &Record) {
        let result = self.ledger.get_result(record, true);
        self.requests.report_result(attempt.slot, result, self.get_shard(record.to));
    }

    /// Reports a result that has no receipt to wait for.
    #[inline]
    pub fn report_unsaved(&mut self, attempt: &Attempt, result: TransferResult) {
        self.requests.report_result(attempt.slot, result, self.ledger.shard);
    }
}
