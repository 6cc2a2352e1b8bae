//! Decides the creation and the one ending of each hold.
//!
//! A new hold and a capture continue on the path of a transfer, so they meet the same checks, and a
//! capture the same windows and fees. [`HoldStep`] tells that path what they do differently.

use bursa_protocol::*;
use hashbrown::HashMap;

use super::{Attempt, Decisions, Funds};
use crate::accounts::PRELOAD_LENGTH;
use crate::holds::{HoldRecords, OpenHold};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::balance_overlay::BalanceIndex;
use crate::leader::entry_ids::IdKey;
use crate::leader::ids::{PrefetchedId, PrefetchedIds, has_same_fields};
use crate::leader::requests::Slot;

/// Keeps a seal short when many holds are due at once.
const ENTRY_EXPIRIES_MAX: usize = 1 << 17;

/// The entry that is being built, as holds see it.
#[derive(Default)]
pub struct EntryHolds {
    unix_ms: u64,
    /// The leader's clock is behind the log, whose time therefore stands still.
    is_time_stalled: bool,
    is_disk_full: bool,
    /// The room for the records that no queue counts: expiries, and the first of each capture's two.
    spare_record_count: usize,
    pub created: CreatedHolds,
}

/// How many holds an entry creates.
#[derive(Clone, Default)]
pub struct CreatedHolds {
    count: usize,
    by_payer: HashMap<AccountId, usize, foldhash::fast::RandomState>,
}

/// What the attempt that is being decided does, if it is not a transfer.
#[derive(Clone, Copy)]
pub enum HoldStep {
    Reserve,
    Capture { held_amount: Amount },
}

/// Everything that precedes a decision on one id.
#[derive(Default)]
struct IdState {
    records: HoldRecords,
    /// Present if the hold was open in the applied state, or is not applied yet.
    open: Option<OpenHold>,
    /// The payment of `records`, with its details.
    transfer: Option<DetailedRecord>,
    rejection: Option<DetailedRecord>,
    is_unreadable: bool,
}

enum IdUse {
    Unknown,
    Unused,
    Rejected(DetailedRecord),
    Transfer(DetailedRecord),
    OpenHold(OpenHold),
    EndedHold { hold: Record, state: HoldState, payment: Option<Record> },
}

impl EntryHolds {
    pub fn new(
        entry_unix_ms: u64,
        now: Time,
        is_disk_full: bool,
        spare_record_count: usize,
    ) -> Self {
        let is_time_stalled = now.unix_ms < entry_unix_ms;
        Self {
            unix_ms: entry_unix_ms,
            is_time_stalled,
            is_disk_full,
            spare_record_count,
            ..Self::default()
        }
    }

    /// Entry times never decrease, so one clock that jumped ahead stalls them until the others have
    /// caught up. Blocks measure the lifetime meanwhile.
    #[inline]
    fn is_due(&self, hold: &OpenHold, height: u64) -> bool {
        hold.expires_at_ms <= self.unix_ms || (self.is_time_stalled && hold.expiry_height <= height)
    }
}

impl IdState {
    #[inline]
    fn add_record(&mut self, settled: DetailedRecord) {
        self.records.add_record(settled.record);
        if settled.record.is_rejection() {
            self.rejection.get_or_insert(settled);
        } else if settled.record.kind.debits_payer() {
            self.transfer.get_or_insert(settled);
        }
    }

    #[inline]
    fn get_use(&self) -> IdUse {
        let HoldRecords { latest, payment } = self.records;
        match (latest.zip(self.records.get_state()), self.open) {
            (Some((hold, state @ HoldState::Captured)), _) if payment.is_some() => {
                IdUse::EndedHold { hold, state, payment }
            }
            (None | Some((_, HoldState::Held)), Some(hold)) => IdUse::OpenHold(hold),
            _ if self.is_unreadable => IdUse::Unknown,
            (Some((_, HoldState::Held | HoldState::Captured)), _) => IdUse::Unknown,
            (Some((hold, state)), _) => IdUse::EndedHold { hold, state, payment },
            (None, None) => (self.transfer.map(IdUse::Transfer))
                .or(self.rejection.map(IdUse::Rejected))
                .unwrap_or(IdUse::Unused),
        }
    }
}

impl Decisions<'_> {
    /// Answers each row that its id's earlier records decide, and ends the holds that are voided.
    /// Calls `decide` with the index and the transfer of each new hold and each first capture.
    pub fn deduplicate_holds(
        &mut self,
        action: HoldAction,
        rows: &[Transfer],
        prefetched: &PrefetchedIds,
        get_slot: &dyn Fn(usize) -> Slot,
        decide: &mut dyn FnMut(&mut Self, usize, &Attempt),
    ) {
        self.visit_ids(rows, prefetched, |decisions, index, id_use| {
            let attempt = Attempt { transfer: rows[index], slot: get_slot(index) };
            if let Some((step, transfer)) = decisions.check_row(action, &attempt, id_use) {
                if decisions.is_entry_full() {
                    return decisions.refuse(&attempt, RetryReason::Congested, 0);
                }
                decisions.hold_step = Some(step);
                decide(decisions, index, &Attempt { transfer, ..attempt });
                decisions.hold_step = None;
            }
        });
    }

    /// Voids the hold `(from, id)` if it is open. Returns what [`Self::cancel`] does, unless the id
    /// is known not to be a hold's.
    pub(super) fn cancel_hold(
        &mut self,
        row: Transfer,
        prefetched: &PrefetchedIds,
    ) -> Option<Result<(Vec<DetailedRecord>, bool), RequestError>> {
        let mut result = None;
        self.visit_ids(&[row], prefetched, |decisions, _, id_use| {
            result = match id_use {
                IdUse::OpenHold(_) if decisions.holds.is_disk_full => {
                    Some(Err(RequestError::DiskFull))
                }
                IdUse::OpenHold(hold) => Some(Ok((
                    vec![decisions.end_hold(&row, hold, HoldState::Voided).into()],
                    false,
                ))),
                IdUse::EndedHold { hold, payment, .. } => {
                    Some(Ok((vec![payment.unwrap_or(hold).into()], true)))
                }
                _ => None,
            }
        });
        result
    }

    /// Ends the holds whose lifetime has passed. A closed shard may yet restore their captures.
    pub fn expire_holds(&mut self) {
        let (ledger, mut count) = (self.ledger, 0);
        let count_max = ENTRY_EXPIRIES_MAX.min(self.holds.spare_record_count);
        if ledger.get_recovery_phase() != RecoveryPhase::Open {
            return;
        }
        for (from, id, &hold) in ledger.holds.iter() {
            if count < count_max && self.holds.is_due(&hold, ledger.get_height()) {
                self.key = self.records.create_key(from, id);
                if !self.is_decided() {
                    self.end_hold(&create_void_row(from, id), hold, HoldState::Expired);
                    count += 1;
                }
            }
        }
        self.holds.spare_record_count -= count;
    }

    /// Calls `visit` for each row in turn, with `self.key` set to its key. A hold that is due has
    /// expired by then, so no row can end it otherwise.
    #[inline(always)]
    fn visit_ids(
        &mut self,
        rows: &[Transfer],
        prefetched: &PrefetchedIds,
        mut visit: impl FnMut(&mut Self, usize, IdUse),
    ) {
        let ledger = self.ledger;
        let open = ledger.holds.find_holds(rows);
        let found = self.find_history(rows, &open, prefetched);
        let (mut found, mut keys) = (&found[..], [IdKey::default(); PRELOAD_LENGTH]);
        for (index, (row, open)) in rows.iter().zip(open).enumerate() {
            if index % PRELOAD_LENGTH == 0 {
                self.prefetch_state(&rows[index..], &mut keys);
                if open.is_none() {
                    ledger
                        .holds
                        .prefetch_totals(&rows[index..rows.len().min(index + PRELOAD_LENGTH)]);
                }
            }
            self.key = keys[index % PRELOAD_LENGTH];
            let count = found.iter().take_while(|found| found.0 == index).count();
            let applied = found.split_off(..count).expect("they were counted");
            let id_use = match open {
                _ if count > 0 || self.is_decided() => self.combine_records(open, applied),
                Some(hold) => IdUse::OpenHold(hold),
                None => IdUse::Unused,
            };
            let id_use = match id_use {
                IdUse::OpenHold(hold)
                    if self.holds.is_due(&hold, ledger.get_height())
                        && !is_injected(InjectedBug::ExpiryIgnored) =>
                {
                    let state = HoldState::Expired;
                    IdUse::EndedHold { hold: self.end_hold(row, hold, state), state, payment: None }
                }
                id_use => id_use,
            };
            visit(self, index, id_use);
        }
    }

    /// Returns every applied record of the rows that are not `open` holds, in index order.
    fn find_history(
        &mut self,
        rows: &[Transfer],
        open: &[Option<OpenHold>],
        prefetched: &PrefetchedIds,
    ) -> Vec<(usize, PrefetchedId)> {
        let indexes = Vec::from_iter((0..rows.len()).filter(|&index| open[index].is_none()));
        let rows = Vec::from_iter(indexes.iter().map(|&index| rows[index]));
        let (mut found, mut recent) = (prefetched.found.clone(), Vec::new());
        found.retain(|&(index, _)| open[index].is_none());
        self.ids.find_settled(&rows, prefetched.first_event, &mut recent);
        let recent = recent.into_iter();
        found.extend(recent.map(|(index, record)| (indexes[index], PrefetchedId::Settled(record))));
        found.sort_by_key(|&(index, _)| index);
        found
    }

    /// Returns the use of the current id, from its `applied` records and those that follow them.
    #[inline(never)]
    fn combine_records(&self, open: Option<OpenHold>, applied: &[(usize, PrefetchedId)]) -> IdUse {
        let mut state = IdState { open, ..IdState::default() };
        for (position, found) in self.chain_decided(applied).enumerate() {
            let PrefetchedId::Settled(settled @ DetailedRecord { record, .. }) = found else {
                state.is_unreadable = true;
                continue;
            };
            if position >= applied.len() && record.kind == RecordKind::Hold(HoldState::Held) {
                let Record { to, amount, sequence: expires_at_ms, .. } = record;
                state.open = Some(OpenHold { to, amount, expires_at_ms, expiry_height: u64::MAX });
            }
            state.add_record(settled);
        }
        state.get_use()
    }

    /// Returns how the row continues as a transfer, or else answers it.
    #[inline]
    fn check_row(
        &mut self,
        action: HoldAction,
        attempt: &Attempt,
        id_use: IdUse,
    ) -> Option<(HoldStep, Transfer)> {
        use HoldAction::{Capture, Create, Void};
        let row = &attempt.transfer;
        let create_rejection = |reason| TransferResult::Rejected { reason, replayed: false };
        let result = match (action, id_use) {
            (_, IdUse::Unknown) => TransferResult::Unknown { reason: UnknownReason::Timeout },
            (Create, IdUse::Unused) => return Some((HoldStep::Reserve, *row)),
            (Create, IdUse::Rejected(first)) => {
                let is_cancelled =
                    first.record.kind == RecordKind::Rejected(RejectReason::Cancelled);
                match is_cancelled || has_same_fields(&first, row, &Details::NONE) {
                    true => self.ledger.get_result(&first.record, true),
                    false => create_rejection(RejectReason::IdConflict),
                }
            }
            (Create, IdUse::OpenHold(hold)) => {
                let record = hold.to_record(HoldState::Held, row.from, row.id);
                replay_creation(row, &record, HoldState::Held, Some(hold.expires_at_ms))
            }
            (Create, IdUse::EndedHold { hold, state, .. }) => {
                replay_creation(row, &hold, state, None)
            }
            (Capture, IdUse::OpenHold(hold)) => return self.check_capture(attempt, hold),
            (Capture, IdUse::EndedHold { hold, payment: Some(payment), .. })
                if get_capture_amount(row, hold.amount) == payment.amount =>
            {
                if is_injected(InjectedBug::CaptureRepeated) && payment.kind == RecordKind::Local {
                    let transfer = Transfer { to: hold.to, amount: payment.amount, ..*row };
                    self.decide_local(&Attempt { transfer, ..*attempt });
                } else {
                    self.replay_payment(attempt, &payment);
                }
                return None;
            }
            // The payment of a capture has no details.
            (_, IdUse::Transfer(payment)) if !payment.details.get_client_fields().is_empty() => {
                create_rejection(RejectReason::IdConflict)
            }
            // The shard may have lost the hold, and restored its capture from the payee's receipt.
            (Capture, IdUse::Transfer(DetailedRecord { record: payment, .. }))
                if self.ledger.has_recovered()
                    && get_capture_amount(row, payment.amount) == payment.amount =>
            {
                self.replay_payment(attempt, &payment);
                return None;
            }
            (Capture | Void, IdUse::Transfer(_)) if self.ledger.has_recovered() => {
                create_rejection(RejectReason::HoldCaptured)
            }
            (_, IdUse::Transfer(_)) => create_rejection(RejectReason::IdConflict),
            (Void, IdUse::EndedHold { state: HoldState::Voided, .. }) => {
                HoldResult::Voided { replayed: true }.to_row_result()
            }
            (Capture | Void, IdUse::EndedHold { state, .. }) => {
                create_rejection(state.get_reject_reason().expect("the hold has ended"))
            }
            (Capture | Void, IdUse::Rejected(_)) => create_rejection(RejectReason::UnknownHold),
            (Capture | Void, _) if self.holds.is_disk_full => {
                self.refuse(attempt, RetryReason::DiskFull, 0);
                return None;
            }
            (Void, IdUse::OpenHold(hold)) => {
                self.end_hold(row, hold, HoldState::Voided);
                HoldResult::Voided { replayed: false }.to_row_result()
            }
            // The rejection is final only if a delayed creation cannot follow it.
            (Capture | Void, IdUse::Unused) => {
                let kind = RecordKind::Rejected(RejectReason::Cancelled);
                self.push_record(&create_void_row(row.from, row.id), kind, 0, 0);
                create_rejection(RejectReason::UnknownHold)
            }
        };
        self.report_unsaved(attempt, result);
        None
    }

    #[inline]
    fn check_capture(&mut self, attempt: &Attempt, hold: OpenHold) -> Option<(HoldStep, Transfer)> {
        let amount = get_capture_amount(&attempt.transfer, hold.amount);
        if amount > hold.amount {
            self.reject_capture(attempt, RejectReason::AmountExceedsHold);
        } else if self.holds.spare_record_count == 0 {
            self.refuse(attempt, RetryReason::Congested, 0);
        } else {
            let transfer = Transfer { to: hold.to, amount, ..attempt.transfer };
            return Some((HoldStep::Capture { held_amount: hold.amount }, transfer));
        }
        None
    }

    fn replay_payment(&mut self, attempt: &Attempt, payment: &Record) {
        let result = self.ledger.get_result(payment, true);
        self.requests.report_result(attempt.slot, result, self.get_shard(payment.to));
    }

    /// Whether the attempt that is being decided creates a hold.
    #[inline(always)]
    pub fn is_reservation(&self) -> bool {
        matches!(self.hold_step, Some(HoldStep::Reserve))
    }

    #[inline(always)]
    pub fn is_capture(&self) -> bool {
        matches!(self.hold_step, Some(HoldStep::Capture { .. }))
    }

    /// Returns what the attempt that is being decided may spend besides the available balance.
    #[inline(always)]
    pub fn get_captured_funds(&self) -> Amount {
        match self.hold_step {
            Some(HoldStep::Capture { held_amount }) => held_amount,
            _ => 0,
        }
    }

    /// Creates a hold whose accounts and funds are checked. It needs no window.
    #[inline(never)]
    pub fn reserve(&mut self, attempt: &Attempt, funds: Funds) {
        let Hold { from, expires_in_ms, .. } = Hold::from_row(attempt.transfer);
        if !self.can_create_hold(from) {
            return self.refuse(attempt, RetryReason::TooManyHolds, 0);
        }
        self.holds.created.count += 1;
        *self.holds.created.by_payer.entry(from).or_default() += 1;
        // An entry does not encode `sequence`, so only later decisions read the time there.
        let expires_at_ms = self.holds.unix_ms.saturating_add(expires_in_ms);
        let state = HoldState::Held;
        let record = self.push_record(
            &attempt.transfer,
            RecordKind::Hold(state),
            expires_in_ms,
            expires_at_ms,
        );
        self.apply_hold_posting(&record, funds.balance_index);
        let result =
            HoldResult::Held { state, expires_at_ms: Some(expires_at_ms), replayed: false };
        self.report_unsaved(attempt, result.to_row_result());
    }

    /// Holds that end in unapplied entries still count, which only delays a new one.
    fn can_create_hold(&self, payer: AccountId) -> bool {
        let entries = || self.in_flight.get_created_holds().chain([&self.holds.created]);
        let unapplied_count: usize = entries().map(|created| created.count).sum();
        let payer_count = self.ledger.holds.get_total(payer).count;
        let count_own = || entries().filter_map(|it| it.by_payer.get(&payer)).sum::<usize>();
        let shard_count = self.ledger.holds.get_count() + unapplied_count;
        // A payer leaves as many free as it has, so the heaviest are refused first.
        let mut count_max =
            SHARD_HOLD_COUNT_MAX.saturating_sub(shard_count).min(ACCOUNT_HOLD_COUNT_MAX);
        if shard_count < SHARD_HOLD_COUNT_MAX + RESERVED_SHARD_HOLD_COUNT {
            count_max = count_max.max(RESERVED_ACCOUNT_HOLD_COUNT);
        }
        payer_count + unapplied_count < count_max || payer_count + count_own() < count_max
    }

    /// Ends the hold that `transfer` captures. Its payment must be the next record.
    #[inline(never)]
    pub(super) fn release_captured_hold(&mut self, transfer: &Transfer, index: BalanceIndex) {
        let hold = Transfer { amount: self.get_captured_funds(), ..*transfer };
        let record = self.push_record(&hold, RecordKind::Hold(HoldState::Captured), 0, 0);
        self.apply_hold_posting(&record, index);
        self.holds.spare_record_count -= 1;
    }

    /// Leaves no record, so the hold stays open. That makes a freeze a reason to retry: the same
    /// capture succeeds once it is lifted.
    #[cold]
    pub(super) fn reject_capture(&mut self, attempt: &Attempt, reason: RejectReason) {
        match reason {
            RejectReason::AccountFrozen => self.refuse(attempt, RetryReason::AccountFrozen, 0),
            _ => self.report_unsaved(attempt, TransferResult::Rejected { reason, replayed: false }),
        }
    }

    /// Releases a hold without a payment.
    fn end_hold(&mut self, row: &Transfer, hold: OpenHold, state: HoldState) -> Record {
        let record = hold.to_record(state, row.from, row.id);
        self.records.push(record, &self.key);
        self.apply_posting(record.get_hold_posting());
        record
    }

    #[inline]
    fn apply_hold_posting(&mut self, record: &Record, index: BalanceIndex) {
        let posting = record.get_hold_posting().expect("the record is a hold's");
        self.balances[index] = posting.apply_to(self.balances[index]);
    }
}

#[inline]
fn get_capture_amount(row: &Transfer, held_amount: Amount) -> Amount {
    Capture::from_row(*row).amount.unwrap_or(held_amount)
}

/// Answers a creation whose id already has `hold`. Like `max_fee`, the lifetime may differ.
fn replay_creation(
    row: &Transfer,
    hold: &Record,
    state: HoldState,
    expires_at_ms: Option<u64>,
) -> TransferResult {
    match (hold.to, hold.amount) == (row.to, row.amount) {
        true => HoldResult::Held { state, expires_at_ms, replayed: true }.to_row_result(),
        false => TransferResult::Rejected { reason: RejectReason::IdConflict, replayed: false },
    }
}
