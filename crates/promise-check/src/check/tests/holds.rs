use EventKind::{Credit, Debit, HoldCaptured, HoldCreated, HoldExpired, HoldVoided};

use super::*;

const CAPTURED: Transfer = build_transfer(10, ALICE, BOB, 60);
const PAYMENT: Transfer = Transfer { amount: 40, ..CAPTURED };
const VOIDED: Transfer = build_transfer(11, ALICE, BOB, 30);
const EXPIRED: Transfer = build_transfer(12, ALICE, BOB, 50);
const LIFETIME_MS: UnixMs = 5000;
const CAPTURE: HoldAction = HoldAction::Capture { payment: CapturePayment::Part(40), max_fee: 0 };

fn build_creation(transfer: Transfer, state: HoldState, replayed: bool) -> Call {
    let Transfer { id, from, to, amount, .. } = transfer;
    let expires_at_ms = (state == HoldState::Held).then_some(LIFETIME_MS);
    let hold = Hold { id, from, to, amount, expires_in_ms: LIFETIME_MS };
    Call::CreateHold { hold, outcome: Outcome::Held { state, expires_at_ms, replayed } }
}

fn build_ending(transfer: Transfer, action: HoldAction, outcome: Outcome) -> Call {
    Call::EndHold { key: transfer.key(), action, outcome }
}

fn build_failed_capture(transfer: Transfer, reason: Rejection) -> Call {
    build_ending(transfer, CAPTURE, Outcome::Rejected { reason })
}

/// Shard 0's events from index 2 on are those of `source_log`.
fn build_hold_record() -> Record {
    let source_log = vec![
        build_event(HoldCreated, CAPTURED, None),
        build_event(HoldCreated, VOIDED, None),
        build_event(HoldCaptured, CAPTURED, None),
        build_event(Debit, PAYMENT, Some(0)),
        build_event(HoldVoided, VOIDED, None),
        build_event(HoldCreated, EXPIRED, None),
        Event { unix_ms: LIFETIME_MS, ..build_event(HoldExpired, EXPIRED, None) },
    ];
    let calls = [
        build_creation(CAPTURED, HoldState::Held, false),
        build_creation(VOIDED, HoldState::Held, false),
        Call::ReadAccount(Account { held: 90, available: 10, ..build_account(ALICE, 100, 1) }),
        build_ending(CAPTURED, CAPTURE, Outcome::Saved(build_acceptance(0, Some(0), false))),
        build_ending(VOIDED, HoldAction::Void, Outcome::Voided { replayed: false }),
        build_creation(EXPIRED, HoldState::Held, false),
        build_failed_capture(EXPIRED, Rejection::HoldExpired),
        build_creation(CAPTURED, HoldState::Captured, true),
    ];
    build_funded_record([source_log, vec![build_event(Credit, PAYMENT, Some(0))]], calls)
}

#[track_caller]
fn assert_hold_violation(evidence: &str, falsify: impl FnOnce(&mut Record)) {
    assert_violation_in(build_hold_record(), Promise::Holds, evidence, falsify);
}

#[test]
fn detects_a_hold_that_ends_twice_or_returns() {
    let void = build_event(HoldVoided, CAPTURED, None);
    assert_hold_violation("ended twice", |r| r.events[0].insert(6, void));
    assert_hold_violation("only outcome", |r| r.events[0].extend_from_within(3..4));
    assert_hold_violation("does not end", |r| r.events[0][6].amount = 29);
}

#[test]
fn detects_a_cancel_that_is_refused_after_the_release_of_the_hold() {
    let build_refusal =
        |hold: Transfer| Call::RefuseCancel { key: TransferKey { account: BOB, id: hold.id } };
    let mut record = build_hold_record();
    let void_start = record.operations[5].start;
    insert_call(&mut record, void_start, void_start + 100, build_refusal(VOIDED));
    append_call(&mut record, build_refusal(CAPTURED));
    assert_violation_in(record, Promise::Cancel, "no credit justifies", |record| {
        append_call(record, build_refusal(VOIDED));
    });
    assert_violation_in(build_hold_record(), Promise::Cancel, "no credit justifies", |record| {
        append_call(record, Call::ReadHold { key: EXPIRED.key(), state: Some(HoldState::Expired) });
        append_call(record, build_refusal(EXPIRED));
    });
}

#[test]
fn detects_hold_events_that_nobody_requested() {
    assert_hold_violation("no attempt can have", |r| _ = r.operations.remove(2));
    assert_hold_violation("no attempt can have", |r| _ = r.operations.remove(5));
    let refusal = Outcome::RetryLater { reason: Refusal::Congested };
    assert_hold_violation("no attempt can have", |record| {
        record.operations[4].call = build_ending(CAPTURED, CAPTURE, refusal);
    });
}

#[test]
fn detects_a_capture_that_differs_from_its_hold() {
    assert_hold_violation("not followed by its payment", |r| r.events[0][5].amount = 61);
    assert_hold_violation("not followed by its payment", |r| r.events[0][5].to = CAROL);
    assert_hold_violation("not followed by its payment", |r| _ = r.events[0].remove(5));
    assert_hold_violation("paid without a capture", |r| r.events[0][4].kind = HoldVoided);
}

#[test]
fn detects_a_capture_with_some_of_its_legs() {
    let fee = Transfer { to: CAROL, amount: 5, ..CAPTURED };
    let build_fee_event = |kind| Event { leg_index: 1, ..build_event(kind, fee, None) };
    let legs = [PAYMENT, fee].map(|Transfer { to, amount, .. }| Leg { to, amount });
    let action = HoldAction::Capture { payment: CapturePayment::Legs(legs), max_fee: 0 };
    let mut record = build_hold_record();
    record.events[0].splice(6..6, [Debit, Credit].map(build_fee_event));
    record.operations[4].call = build_ending(CAPTURED, action, Outcome::Unknown);
    let promise = Promise::Transactions;
    assert_violation_in(record.clone(), promise, "not all legs", |r| _ = r.events[0].drain(6..8));
    assert_violation_in(record.clone(), promise, "not saved at once", |r| {
        r.events[0][6..9].rotate_right(1)
    });
    assert_violation_in(record, Promise::Holds, "not followed by its payment", |record| {
        record.events[0][6].amount = 21;
    });
}

#[test]
fn detects_held_funds_that_are_spent() {
    assert_hold_violation("spent held funds", |r| r.events[0][1].amount = 89);
    let freeze = build_event(EventKind::Frozen, LOCAL, None);
    assert_violation_in(build_hold_record(), Promise::Api, "frozen account made a hold", |r| {
        r.events[0].insert(7, freeze);
    });
}

#[test]
fn detects_early_and_late_expiries() {
    assert_hold_violation("expires at 5000", |r| r.events[0][8].unix_ms -= 1);
    assert_hold_violation("expires at 5000", |r| r.events[0][4].unix_ms = LIFETIME_MS);
    let due = Event { unix_ms: LIFETIME_MS, ..build_event(EventKind::Unfrozen, LOCAL, None) };
    assert_hold_violation("outlived", |record| {
        record.events[0][8].height = due.height + 3;
        record.events[0].insert(8, due);
    });
}

#[test]
fn accepts_a_late_expiry_only_within_a_recovery() {
    let mut record = build_hold_record();
    let build_recovery_event =
        |kind| Event { unix_ms: LIFETIME_MS, ..build_event(kind, LOCAL, None) };
    let log = &mut record.events[0];
    log[8].height += 7;
    log.insert(8, build_recovery_event(EventKind::PairResumed));
    log.push(Event { height: log[9].height, ..build_recovery_event(EventKind::Recovered) });
    let intact_until = [(0, 16)].into();
    record.rewind = Some(Rewind { intact_until, lost_at: 36, commanded_at: 36, recovered_at: 36 });
    assert_violation_in(record, Promise::Holds, "outlived", |record| {
        record.events[0].insert(9, build_recovery_event(EventKind::Rejected));
    });
}

#[test]
fn detects_a_restored_capture_whose_resend_is_rejected() {
    let capture = build_ending(CAPTURED, CAPTURE, Outcome::Unknown);
    let [debit, credit] = [Debit, Credit].map(|kind| vec![build_event(kind, PAYMENT, Some(0))]);
    let calls = [build_creation(CAPTURED, HoldState::Held, false), capture];
    let mut record = build_funded_record([debit, credit], calls);
    let intact_until = [(0, 16)].into();
    record.rewind = Some(Rewind { intact_until, lost_at: 36, commanded_at: 36, recovered_at: 36 });
    let outcome = Outcome::Credited(build_acceptance(0, Some(0), true));
    append_call(&mut record, build_ending(CAPTURED, CAPTURE, outcome));
    assert_violation_in(record, Promise::Holds, "but None paid", |record| {
        append_call(record, build_failed_capture(CAPTURED, Rejection::IdConflict));
    });
}

#[test]
fn detects_stale_and_wrong_states_of_a_hold() {
    let calls = [
        Call::ReadHold { key: VOIDED.key(), state: None },
        Call::ReadHold { key: VOIDED.key(), state: Some(HoldState::Held) },
        build_creation(EXPIRED, HoldState::Held, true),
        build_ending(CAPTURED, HoldAction::Void, Outcome::Voided { replayed: true }),
        build_failed_capture(EXPIRED, Rejection::HoldVoided),
    ];
    for call in calls {
        assert_hold_violation("held at no time", |record| append_call(record, call));
    }
    assert_violation_in(build_hold_record(), Promise::Reads, "held at no time", |record| {
        record.operations[3].call = build_balance_read(ALICE, 100, 1);
    });
}

#[test]
fn detects_replies_that_contradict_a_hold() {
    let whole = HoldAction::Capture { payment: CapturePayment::Whole, max_fee: 0 };
    let calls = [
        build_creation(Transfer { amount: 1, ..VOIDED }, HoldState::Voided, true),
        build_ending(CAPTURED, whole, Outcome::Saved(build_acceptance(0, Some(0), true))),
        build_failed_capture(CAPTURED, Rejection::HoldCaptured),
        build_failed_capture(CAPTURED, Rejection::AmountExceedsHold),
        build_failed_capture(CAPTURED, Rejection::AccountClosed),
        build_failed_capture(CAPTURED, Rejection::UnknownHold),
        build_ending(
            CAPTURED,
            HoldAction::Void,
            Outcome::Rejected { reason: Rejection::IdConflict },
        ),
    ];
    for call in calls {
        assert_hold_violation(", but Some", |record| append_call(record, call));
    }
    assert_violation_in(build_hold_record(), Promise::Idempotence, "not `replayed`", |record| {
        let outcome = Outcome::Voided { replayed: false };
        append_call(record, build_ending(VOIDED, HoldAction::Void, outcome));
    });
}
