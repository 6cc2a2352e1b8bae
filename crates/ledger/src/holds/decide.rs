//! Decides the creation and the one ending of each hold.
//!
//! A new hold and a capture continue on the path of a transfer, so they meet the same checks, and a
//! capture the same windows and fees. Their [`Role`] tells that path what they do differently.

use bursa_protocol::*;
use hashbrown::HashMap;

use super::rejected_captures::{RejectedCaptures, is_capture_rejected};
use super::{HoldRecords, OpenHold};
use crate::accounts::PRELOAD_LENGTH;
use crate::builder::{
    AppliedIds, Attempt, EntryBuilder, Funds, IdKey, PrefetchedId, PrefetchedIds, Role,
    TransferContext, has_same_fields,
};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::requests::Slot;
use crate::token_quota::TokenTotals;
use crate::transactions::replay::{ResendState, match_transaction};
use crate::transfers::decide::{CancelResult, collect_records, create_cancel_record, decide_local};
use crate::{ExhaustedQuotas, Quota, StateSize, TokenKey};

/// Keeps a seal short when many holds are due at once.
const ENTRY_EXPIRIES_MAX: usize = 1 << 17;

/// The entry that is being built, as holds see it.
#[derive(Default)]
pub struct EntryHolds {
    unix_ms: u64,
    /// The leader's clock is behind the log, whose time therefore stands still.
    is_time_stalled: bool,
    /// The room for the records that no queue counts: expiries, loans, and the first of a capture's two.
    pub spare_record_count: usize,
    pub created: CreatedHolds,
    pub rejected_captures: RejectedCaptures,
    /// How many more the fullest of the shard's nodes can take. `None` is no limit.
    pub node_free_count: Option<u64>,
    pub node_exhausted_quotas: ExhaustedQuotas,
}

/// How many holds an entry creates.
#[derive(Clone, Default)]
pub struct CreatedHolds {
    count: usize,
    by_payer: HashMap<AccountId, usize, foldhash::fast::RandomState>,
    by_token: TokenTotals,
    /// See [`crate::entry::Header::hold_tokens`].
    pub token_runs: Vec<(Option<TokenKey>, usize)>,
}

/// Everything that precedes a decision on one id.
#[derive(Default)]
struct IdState {
    records: HoldRecords,
    /// Present if the hold was open in the applied state, or is not applied yet.
    open: Option<OpenHold>,
    /// The hold's, if it has one.
    memo: Memo,
    /// The payment of `records`, with its details.
    transfer: Option<DetailedRecord>,
    rejection: Option<DetailedRecord>,
    is_unreadable: bool,
    is_later_payer: bool,
}

/// One id, as a row finds it.
struct HoldId<'a> {
    key: &'a IdKey,
    id_use: IdUse,
    /// Present if the hold is open in the applied state.
    open: Option<OpenHold>,
    /// The hold's, if it has one.
    memo: Memo,
    applied: &'a AppliedIds,
}

#[derive(Clone, Copy)]
enum IdUse {
    Unknown,
    Unused,
    /// By a transaction with another first payer.
    LaterPayer,
    Rejected(DetailedRecord),
    Transfer(DetailedRecord),
    OpenHold(OpenHold),
    EndedHold {
        hold: Record,
        state: HoldState,
        payment: Option<DetailedRecord>,
    },
}

impl EntryHolds {
    pub fn new(entry_unix_ms: u64, now: Time, spare_record_count: usize) -> Self {
        let is_time_stalled = now.unix_ms < entry_unix_ms;
        Self { unix_ms: entry_unix_ms, is_time_stalled, spare_record_count, ..Self::default() }
    }

    /// Takes the room for the record that ends a captured hold.
    pub fn count_capture(&mut self) {
        self.spare_record_count -= 1;
    }

    /// Entry times never decrease, so one clock that jumped ahead stalls them until the others have
    /// caught up. Blocks measure the lifetime meanwhile.
    #[inline]
    fn is_due(&self, hold: &OpenHold, height: u64) -> bool {
        hold.expires_at_ms <= self.unix_ms || (self.is_time_stalled && hold.expiry_height <= height)
    }
}

impl CreatedHolds {
    fn add_hold(&mut self, payer: AccountId, token: Option<TokenKey>) {
        self.count += 1;
        *self.by_payer.entry(payer).or_default() += 1;
        self.by_token.add_amount(token, 1);
        match self.token_runs.last_mut() {
            Some((last_token, length)) if *last_token == token => *length += 1,
            _ => self.token_runs.push((token, 1)),
        }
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
        } else {
            self.memo = settled.details.get_memo();
        }
    }

    #[inline]
    fn get_use(&self) -> IdUse {
        let (latest, payment) = (self.records.latest, self.transfer);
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
                .unwrap_or(if self.is_later_payer { IdUse::LaterPayer } else { IdUse::Unused }),
        }
    }
}

/// Answers each row that its id's earlier records decide, and ends the holds that are voided.
/// Calls `decide` with the index and the context of each new hold and each first capture.
pub fn deduplicate_holds<'a>(
    builder: &mut EntryBuilder<'a>,
    action: HoldAction,
    rows: &[Transfer],
    prefetched: &PrefetchedIds,
    get_slot: &dyn Fn(usize) -> Slot,
    decide: &mut dyn FnMut(&mut EntryBuilder<'a>, usize, &TransferContext),
) {
    visit_ids(builder, rows, prefetched, |builder, index, id| {
        let attempt = Attempt { transfer: rows[index], slot: get_slot(index) };
        let details = builder.requests.has_details().then(|| builder.load_details(attempt.slot));
        let mut details = details.flatten().unwrap_or_default();
        // The lifetime is all that the record of a hold lacks, so it is its own digest.
        if action == HoldAction::Create && builder.has_request_digests() {
            details.request_digest = Some(Hold::from_row(attempt.transfer).expires_in_ms);
        }
        let mut decide = |builder: &mut EntryBuilder<'a>,
                          transfer,
                          details: &Details,
                          role: Role| {
            if builder.is_full() {
                return builder.refuse(&attempt, RetryReason::Congested, 0);
            }
            let is_capture = action == HoldAction::Capture;
            let details = (!details.is_empty()).then_some(Details { is_capture, ..*details });
            let (attempt, details) = (Attempt { transfer, ..attempt }, details.as_ref());
            let context = TransferContext { attempt, key: *id.key, details, role };
            if matches!(role, Role::Transaction { .. }) && is_capture_rejected(builder, &context) {
                let reason = RejectReason::UnknownAccount;
                return builder
                    .report_unsaved(&attempt, TransferResult::Rejected { reason, replayed: true });
            }
            decide(builder, index, &context);
        };
        let has_legs = details.leg.is_some();
        if has_legs
            && let Some(hold_ending) = find_captured_hold(builder, &attempt.transfer, &details, id)
        {
            let found = Vec::from_iter(builder.chain_decided(id.key, id.applied));
            let is_resend = builder.requests.is_resend(attempt.slot);
            let is_captured_with = |memo| has_capture_memo(&details, id, is_resend, memo);
            match match_transaction(builder, &attempt, &found, Some(&is_captured_with)) {
                ResendState::Answered => return,
                ResendState::Incomplete { ref paid_records } => {
                    let details = details.with_memo(paid_records[0].details.get_memo());
                    // Without a hold or a digest nothing bounds the amounts, so limits must apply.
                    let is_bounded = matches!(id.id_use, IdUse::EndedHold { .. })
                        || paid_records[0].details.request_digest.is_some()
                        || is_resend;
                    let hold_ending = is_bounded.then_some(&hold_ending);
                    let role = Role::Transaction { paid_records, hold_ending };
                    return decide(builder, attempt.transfer, &details, role);
                }
                ResendState::Unmatched => {}
            }
        }
        let Some((role, transfer)) = check_row(builder, action, &attempt, &details, id) else {
            return;
        };
        details = details.with_memo(details.get_memo().with_defaults(id.memo));
        match id.id_use {
            IdUse::OpenHold(hold) if has_legs => {
                let ending = create_ending(&transfer, hold, id.memo, HoldState::Captured);
                let role = Role::Transaction { paid_records: &[], hold_ending: Some(&ending) };
                decide(builder, attempt.transfer, &details, role)
            }
            _ if has_legs && matches!(role, Role::Payment) => {
                let role = Role::Transaction { paid_records: &[], hold_ending: None };
                decide(builder, attempt.transfer, &details, role)
            }
            _ => decide(builder, transfer, &details, role),
        }
    });
}

/// Whether the `requested` capture would pay with `memo`. Any field that it omits matches if the hold
/// is lost, or in an admin's resend, whose list need not have it.
fn has_capture_memo(requested: &Details, id: &HoldId, is_resend: bool, memo: Memo) -> bool {
    match id.id_use {
        IdUse::EndedHold { .. } if !is_resend => {
            requested.get_memo().with_defaults(id.memo) == memo
        }
        _ => requested.get_memo().is_subset_of(memo),
    }
}

/// Returns the ending of the hold that the payments of `id` have captured, if they may have.
fn find_captured_hold(
    builder: &EntryBuilder,
    row: &Transfer,
    details: &Details,
    id: &HoldId,
) -> Option<DetailedRecord> {
    match id.id_use {
        // Without a digest, a resend may change the legs that a recovery has lost, but not beyond the hold.
        IdUse::EndedHold { hold, payment: Some(_), .. } if row.amount <= hold.amount => {
            Some(hold.into())
        }
        IdUse::Transfer(payment) if may_be_restored_capture(builder, &payment.details, details) => {
            Some(Record::new(RecordKind::Hold(HoldState::Captured), row.from, row.to).into())
        }
        _ => None,
    }
}

/// The shard may have lost a hold. Its capture may then have been restored from the payee's receipt, or
/// paid by `resend` as a transfer with the `requested` details.
fn may_be_restored_capture(builder: &EntryBuilder, paid: &Details, requested: &Details) -> bool {
    let has_same_fields = Details { leg: requested.leg, ..paid.get_client_fields() }
        == requested.get_client_fields()
        && paid.leg.is_some() == requested.leg.is_some();
    builder.ledger.has_recovered()
        && (paid.is_capture || paid.get_client_fields().is_empty() || has_same_fields)
}

/// Voids the hold `(from, id)` if it is open. Returns `None` if the id is known not to be a hold's.
pub fn cancel_hold(
    builder: &mut EntryBuilder,
    row: Transfer,
    prefetched: &PrefetchedIds,
) -> Option<CancelResult> {
    let mut result = None;
    visit_ids(builder, &[row], prefetched, |builder, _, id| {
        result = match id.id_use {
            IdUse::OpenHold(_) if builder.is_disk_full => Some(Err(RequestError::DiskFull)),
            IdUse::OpenHold(hold) => {
                let ending = create_ending(&row, hold, id.memo, HoldState::Voided);
                post_ending(builder, &ending, id.key);
                Some(Ok((vec![ending], false)))
            }
            IdUse::EndedHold { hold, payment: None, .. } => Some(Ok((vec![hold.into()], true))),
            IdUse::EndedHold { payment: Some(payment), .. } if payment.details.leg.is_none() => {
                Some(Ok((vec![payment], true)))
            }
            IdUse::EndedHold { .. } => {
                let legs = builder.chain_decided(id.key, id.applied).filter(|it| !it.is_hold());
                Some(collect_records(row.id, legs).map(|records| (records, true)))
            }
            _ => None,
        }
    });
    result
}

/// Ends the holds whose lifetime has passed. A closed shard may yet restore their captures.
pub fn expire_holds(builder: &mut EntryBuilder) {
    let (ledger, mut count) = (builder.ledger, 0);
    let count_max = ENTRY_EXPIRIES_MAX.min(builder.holds.spare_record_count);
    if ledger.get_recovery_phase() != RecoveryPhase::Open {
        return;
    }
    for (from, id, &hold) in ledger.holds.iter() {
        if count < count_max && builder.holds.is_due(&hold, ledger.get_height()) {
            let key = &builder.create_key(from, id);
            if !builder.is_decided(key) {
                let (row, memo) = (create_void_row(from, id), ledger.holds.get_memo(from, id));
                post_ending(builder, &create_ending(&row, hold, memo, HoldState::Expired), key);
                count += 1;
            }
        }
    }
    builder.holds.spare_record_count -= count;
}

/// Calls `visit` for each row in turn. A hold that is due has expired by then, so no
/// row can end it otherwise.
#[inline(always)]
fn visit_ids<'a>(
    builder: &mut EntryBuilder<'a>,
    rows: &[Transfer],
    prefetched: &PrefetchedIds,
    mut visit: impl FnMut(&mut EntryBuilder<'a>, usize, &HoldId),
) {
    let ledger = builder.ledger;
    let open = ledger.holds.find_holds(rows);
    let found = find_history(builder, rows, &open, prefetched);
    let (mut found, mut keys) = (&found[..], [IdKey::default(); PRELOAD_LENGTH]);
    for (index, (row, open)) in rows.iter().zip(open).enumerate() {
        if index % PRELOAD_LENGTH == 0 {
            builder.prefetch_state(&rows[index..], &mut keys);
            if open.is_none() {
                ledger.holds.prefetch_totals(&rows[index..rows.len().min(index + PRELOAD_LENGTH)]);
            }
        }
        let key = &keys[index % PRELOAD_LENGTH];
        let count = found.iter().take_while(|found| found.0 == index).count();
        let applied = found.split_off(..count).expect("they were counted");
        let mut memo = open.map_or_else(Memo::default, |_| ledger.holds.get_memo(row.from, row.id));
        let mut id_use = match open {
            _ if count > 0 || builder.is_decided(key) => {
                combine_records(builder, key, open, applied, &mut memo)
            }
            Some(hold) => IdUse::OpenHold(hold),
            None => IdUse::Unused,
        };
        if let IdUse::OpenHold(hold) = id_use
            && builder.holds.is_due(&hold, ledger.get_height())
            && !is_injected(InjectedBug::ExpiryIgnored)
        {
            let ending = create_ending(row, hold, memo, HoldState::Expired);
            post_ending(builder, &ending, key);
            id_use =
                IdUse::EndedHold { hold: ending.record, state: HoldState::Expired, payment: None };
        }
        visit(builder, index, &HoldId { key, id_use, open, memo, applied });
    }
}

/// Returns every applied record of the rows that are not `open` holds, in index order.
fn find_history(
    builder: &mut EntryBuilder,
    rows: &[Transfer],
    open: &[Option<OpenHold>],
    prefetched: &PrefetchedIds,
) -> Vec<(usize, PrefetchedId)> {
    let indexes = Vec::from_iter((0..rows.len()).filter(|&index| open[index].is_none()));
    let rows = Vec::from_iter(indexes.iter().map(|&index| rows[index]));
    let mut found = prefetched.found.clone();
    found.retain(|&(index, _)| open[index].is_none());
    let recent = builder.find_recent(&rows, prefetched.first_event);
    found.extend(recent.map(|(index, record)| (indexes[index], record)));
    found.sort_by_key(|&(index, _)| index);
    found
}

/// Returns the use of `key`, from its `applied` records and those that follow them. They may have
/// the hold's `memo`.
#[inline(never)]
fn combine_records(
    builder: &EntryBuilder,
    key: &IdKey,
    open: Option<OpenHold>,
    applied: &AppliedIds,
    memo: &mut Memo,
) -> IdUse {
    let is_later_payer =
        builder.binds_later_payers() && builder.find_first_payer(key, applied).is_some();
    let mut state = IdState { open, memo: *memo, is_later_payer, ..IdState::default() };
    let applied_count = applied.iter().filter(|(_, found)| found.is_scoped_to(key.from)).count();
    for (position, found) in builder.chain_decided(key, applied).enumerate() {
        let PrefetchedId::Settled(settled @ DetailedRecord { record, .. }) = found else {
            state.is_unreadable = true;
            continue;
        };
        if position >= applied_count && record.kind == RecordKind::Hold(HoldState::Held) {
            let Record { to, amount, sequence: expires_at_ms, .. } = record;
            let lifetime_ms = settled.details.request_digest.and_then(|it| it.try_into().ok());
            let expiry_height = u64::MAX;
            state.open = Some(OpenHold {
                to,
                amount,
                expires_at_ms,
                expiry_height,
                lifetime_ms,
                token: None,
            });
        }
        state.add_record(settled);
    }
    *memo = state.memo;
    state.get_use()
}

/// Returns how the row continues as a transfer, or else answers it.
#[inline]
fn check_row(
    builder: &mut EntryBuilder,
    action: HoldAction,
    attempt: &Attempt,
    details: &Details,
    id @ &HoldId { key, ref id_use, memo, .. }: &HoldId,
) -> Option<(Role<'static>, Transfer)> {
    use HoldAction::{Capture, Create, Void};
    let row = &attempt.transfer;
    let create_rejection = |reason| TransferResult::Rejected { reason, replayed: false };
    let has_same_memo = || details.get_memo() == memo;
    let is_resend = builder.requests.is_resend(attempt.slot);
    // A capture with legs that is paid has been answered.
    let is_replay = |payment: &DetailedRecord, held_amount| {
        get_capture_amount(row, held_amount) == payment.record.amount
            && details.leg.or(payment.details.leg).is_none()
            && has_capture_memo(details, id, is_resend, payment.details.get_memo())
    };
    let result = match (action, *id_use) {
        (_, IdUse::Unknown) => TransferResult::Unknown { reason: UnknownReason::Timeout },
        (_, IdUse::Unused)
            if !builder.ledger.restored_transactions.is_empty()
                && builder.reuses_restored_id(attempt) =>
        {
            create_rejection(RejectReason::IdConflict)
        }
        (Create, IdUse::Unused) => return Some((Role::Reservation, *row)),
        (Create, IdUse::Rejected(first)) => {
            let is_cancelled = first.record.kind == RecordKind::Rejected(RejectReason::Cancelled);
            match is_cancelled || has_same_fields(&first, row, details) {
                true => builder.ledger.get_result(&first.record, true),
                false => create_rejection(RejectReason::IdConflict),
            }
        }
        (Create, IdUse::OpenHold(_) | IdUse::EndedHold { .. }) if !has_same_memo() => {
            create_rejection(RejectReason::IdConflict)
        }
        (Create, IdUse::OpenHold(hold)) => {
            let record = hold.to_record(HoldState::Held, row.from, row.id);
            let lifetime_ms = hold.lifetime_ms.map(u64::from);
            replay_creation(row, (&record, lifetime_ms), HoldState::Held, Some(hold.expires_at_ms))
        }
        (Create, IdUse::EndedHold { hold, state, .. }) => match find_lifetime(builder, id) {
            Ok(lifetime_ms) => replay_creation(row, (&hold, lifetime_ms), state, None),
            Err(reason) => TransferResult::Unknown { reason },
        },
        (Capture, IdUse::OpenHold(hold)) => return check_capture(builder, attempt, details, hold),
        (Capture, IdUse::EndedHold { hold, payment: Some(payment), .. })
            if is_replay(&payment, hold.amount) =>
        {
            let payment = payment.record;
            if is_injected(InjectedBug::CaptureRepeated) && payment.kind == RecordKind::Local {
                let transfer = Transfer { to: hold.to, amount: payment.amount, ..*row };
                decide_local(
                    builder,
                    &TransferContext::new(Attempt { transfer, ..*attempt }, *key),
                );
            } else {
                builder.report_replay(attempt, &payment);
            }
            return None;
        }
        // The capture was confirmed in a lost history, so the hold should not have expired.
        (Capture, IdUse::EndedHold { hold, state: HoldState::Expired, payment: None })
            if builder.requests.is_resend(attempt.slot) && builder.ledger.has_recovered() =>
        {
            if row.amount <= hold.amount {
                return Some((Role::Payment, Transfer { to: hold.to, ..*row }));
            }
            create_rejection(RejectReason::AmountExceedsHold)
        }
        (Capture | Void, IdUse::Transfer(payment))
            if may_be_restored_capture(builder, &payment.details, details) =>
        {
            if action == Capture && is_replay(&payment, payment.record.amount) {
                builder.report_replay(attempt, &payment.record);
                return None;
            }
            create_rejection(RejectReason::HoldCaptured)
        }
        (_, IdUse::Transfer(_) | IdUse::LaterPayer) => create_rejection(RejectReason::IdConflict),
        (Void, IdUse::EndedHold { state: HoldState::Voided, .. }) => {
            HoldResult::Voided { replayed: true }.to_row_result()
        }
        (Capture | Void, IdUse::EndedHold { state, .. }) => {
            create_rejection(state.get_reject_reason().expect("the hold has ended"))
        }
        (Capture | Void, IdUse::Rejected(_)) => create_rejection(RejectReason::UnknownHold),
        (Capture | Void, _) if builder.is_disk_full => {
            builder.refuse(attempt, RetryReason::DiskFull, 0);
            return None;
        }
        (Void, IdUse::OpenHold(hold)) => {
            post_ending(builder, &create_ending(row, hold, memo, HoldState::Voided), key);
            HoldResult::Voided { replayed: false }.to_row_result()
        }
        // The rejection is final only if a delayed creation cannot follow it.
        (Capture | Void, IdUse::Unused) => {
            if !builder.requests.is_resend(attempt.slot) {
                builder.post_record(create_cancel_record(row.from, row.id), key);
            }
            create_rejection(RejectReason::UnknownHold)
        }
    };
    builder.report_unsaved(attempt, result);
    None
}

#[inline]
fn check_capture(
    builder: &mut EntryBuilder,
    attempt: &Attempt,
    details: &Details,
    hold: OpenHold,
) -> Option<(Role<'static>, Transfer)> {
    // A total of legs that has saturated does not stand for the whole hold.
    let amount = match details.leg {
        Some(_) => attempt.transfer.amount,
        None => get_capture_amount(&attempt.transfer, hold.amount),
    };
    if amount > hold.amount {
        builder.report_rejection(attempt, RejectReason::AmountExceedsHold);
    } else if builder.holds.spare_record_count == 0 {
        builder.refuse(attempt, RetryReason::Congested, 0);
    } else {
        let transfer = Transfer { to: hold.to, amount, ..attempt.transfer };
        return Some((Role::Capture { held_amount: hold.amount }, transfer));
    }
    None
}

/// Creates a hold whose accounts and funds are checked. It needs no window.
#[inline(never)]
pub fn reserve_funds(builder: &mut EntryBuilder, context: &TransferContext, funds: Funds) {
    let attempt = &context.attempt;
    let Hold { from, expires_in_ms, .. } = Hold::from_row(attempt.transfer);
    let token = builder.requests.get_hold_token(attempt.slot);
    if !can_create_hold(builder, from, token) {
        return builder.refuse(attempt, RetryReason::TooManyHolds, 0);
    }
    builder.holds.created.add_hold(from, token);
    // An entry does not encode `sequence`, so only later decisions read the time there.
    let expires_at_ms = builder.holds.unix_ms.saturating_add(expires_in_ms);
    let state = HoldState::Held;
    let record = context.create_record(RecordKind::Hold(state), expires_in_ms, expires_at_ms);
    builder.post_hold(record, &context.key, funds);
    context.details.inspect(|details| builder.set_last_details(details));
    let result = HoldResult::Held { state, expires_at_ms: Some(expires_at_ms), replayed: false };
    builder.report_unsaved(attempt, result.to_row_result());
}

/// Holds that end in unapplied entries still count, which only delays a new one.
fn can_create_hold(builder: &EntryBuilder, payer: AccountId, token: Option<TokenKey>) -> bool {
    let entries = || builder.in_flight.get_created_holds().chain([&builder.holds.created]);
    let unapplied_count: usize = entries().map(|created| created.count).sum();
    let payer_count = builder.ledger.holds.get_total(payer).count;
    let count_own = || entries().filter_map(|it| it.by_payer.get(&payer)).sum::<usize>();
    // The shard counts as no emptier than its fullest node.
    let free_count = builder.holds.node_free_count.unwrap_or(u64::MAX);
    let node_count = StateSize::MAX.hold_count.saturating_sub(free_count) as usize;
    let shard_count = builder.ledger.holds.get_count().max(node_count) + unapplied_count;
    let is_exhausted = |token| {
        let applied_count = builder.ledger.holds.get_token_totals().get_total(token);
        let count = applied_count + entries().map(|it| it.by_token.get_total(token)).sum::<u64>();
        let free_count = StateSize::MAX.hold_count.saturating_sub(shard_count as u64);
        Quota::Holds.is_exhausted(count, free_count)
            || builder.holds.node_exhausted_quotas.contains(&(token, Quota::Holds))
    };
    if token.is_some_and(is_exhausted) {
        return false;
    }
    // A payer leaves as many free as it has, so the heaviest are refused first.
    let mut count_max =
        SHARD_HOLD_COUNT_MAX.saturating_sub(shard_count).min(ACCOUNT_HOLD_COUNT_MAX);
    if shard_count < SHARD_HOLD_COUNT_MAX + RESERVED_SHARD_HOLD_COUNT {
        count_max = count_max.max(RESERVED_ACCOUNT_HOLD_COUNT);
    }
    payer_count + unapplied_count < count_max || payer_count + count_own() < count_max
}

/// Ends the hold that `context` captures. Its payment must be the next record.
#[inline(never)]
pub fn release_captured_hold(builder: &mut EntryBuilder, context: &TransferContext, funds: Funds) {
    let record = context.create_record(RecordKind::Hold(HoldState::Captured), 0, 0);
    // The capture has inherited the hold's memo, so without details neither has one.
    let memo = context.details.map(|_| find_open_memo(builder, &record, &context.key));
    builder.post_hold(
        Record { amount: context.get_captured_funds(), ..record },
        &context.key,
        funds,
    );
    memo.inspect(|&memo| builder.set_last_details(&Details::NONE.with_memo(memo)));
    builder.holds.count_capture();
}

/// Returns the memo of the open hold of `record`, whose creation may not be applied yet.
fn find_open_memo(builder: &EntryBuilder, record: &Record, key: &IdKey) -> Memo {
    let mut memo = builder.ledger.holds.get_memo(record.from, record.id);
    combine_records(builder, key, None, &[], &mut memo);
    memo
}

/// An ending repeats the payee, the amount and the memo, so it alone answers for its hold.
fn create_ending(row: &Transfer, hold: OpenHold, memo: Memo, state: HoldState) -> DetailedRecord {
    let record = hold.to_record(state, row.from, row.id);
    DetailedRecord { record, details: Details::NONE.with_memo(memo) }
}

/// Releases a hold without a payment.
fn post_ending(builder: &mut EntryBuilder, ending: &DetailedRecord, key: &IdKey) {
    builder.post_record(ending.record, key);
    builder.set_last_details(&ending.details);
}

#[inline]
fn get_capture_amount(row: &Transfer, held_amount: Amount) -> Amount {
    Capture::from_row(*row).amount.unwrap_or(held_amount)
}

/// Returns the requested lifetime of a hold that has ended, if that is stored. Its ending lacks it.
fn find_lifetime(builder: &EntryBuilder, id: &HoldId) -> Result<Option<u64>, UnknownReason> {
    if let Some(hold) = id.open {
        return Ok(hold.lifetime_ms.map(u64::from));
    }
    let creation = builder.chain_decided(id.key, id.applied).find_map(|found| match found {
        PrefetchedId::Settled(it) if it.record.kind == RecordKind::Hold(HoldState::Held) => {
            Some(it)
        }
        _ => None,
    });
    match creation {
        None if id.applied.iter().any(|(_, it)| *it == PrefetchedId::Unreadable) => {
            Err(UnknownReason::Timeout)
        }
        _ => Ok(creation.and_then(|it| it.details.request_digest)),
    }
}

/// Answers a creation whose id already has `hold`.
fn replay_creation(
    row: &Transfer,
    (hold, lifetime_ms): (&Record, Option<u64>),
    state: HoldState,
    expires_at_ms: Option<u64>,
) -> TransferResult {
    let has_same_lifetime = lifetime_ms.is_none_or(|it| it == Hold::from_row(*row).expires_in_ms);
    match has_same_lifetime && (hold.to, hold.amount) == (row.to, row.amount) {
        true => HoldResult::Held { state, expires_at_ms, replayed: true }.to_row_result(),
        false => TransferResult::Rejected { reason: RejectReason::IdConflict, replayed: false },
    }
}
