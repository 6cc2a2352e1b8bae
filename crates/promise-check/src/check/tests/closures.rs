use EventKind::{AccountClosed, AccountClosing, Credit, Debit};

use super::*;

const SWEEP: Transfer = build_transfer(10, ALICE, BOB, 100);
const LATE: Transfer = build_transfer(11, ISSUER, ALICE, 5);

fn build_read(status: AccountStatus, swept: Amount) -> Call {
    Call::ReadClosure { account: ALICE, closure: Closure { status, swept } }
}

fn build_closure_record() -> Record {
    let marker = build_transfer(0, ALICE, BOB, 0);
    let source_log = vec![
        build_event(AccountClosing, marker, None),
        build_event(Debit, SWEEP, Some(0)),
        build_event(AccountClosed, marker, None),
    ];
    let calls = [
        Call::CloseAccount { account: ALICE, sweep_to: BOB, closure: None },
        build_read(AccountStatus::Closed, 100),
    ];
    build_funded_record([source_log, vec![build_event(Credit, SWEEP, Some(0))]], calls)
}

#[track_caller]
fn assert_closure_violation(evidence: &str, falsify: impl FnOnce(&mut Record)) {
    assert_violation_in(build_closure_record(), Promise::Closure, evidence, falsify);
}

#[test]
fn detects_money_in_a_closed_account() {
    assert_closure_violation("status: Closed", |r| {
        r.events[0].push(build_event(Credit, LATE, Some(0)))
    });
    assert_closure_violation("balance: 1,", |r| r.events[0][3].amount = 99);
}

#[test]
fn detects_a_closing_account_that_pays_holds_or_is_paid_locally() {
    let events = [(Debit, LOCAL), (EventKind::HoldCreated, LOCAL), (Credit, LATE)];
    for (kind, transfer) in events {
        let event = build_event(kind, transfer, None);
        assert_closure_violation(&format!("kind: {kind:?}"), |r| r.events[0].insert(3, event));
    }
}

#[test]
fn detects_closures_and_sweeps_that_nobody_requested() {
    assert_closure_violation("kind: AccountClosing", |r| r.events[0][2].to = CAROL);
    assert_closure_violation("kind: Debit", |r| r.events[0][3].to = CAROL);
    assert_closure_violation("kind: Debit", |r| r.events[0].swap(2, 3));
}

#[test]
fn detects_a_closure_that_does_not_complete() {
    assert_closure_violation("never closed", |r| _ = r.events[0].pop());
}

#[test]
fn detects_wrong_replies_about_a_closure() {
    assert_closure_violation("but swept 100", |r| {
        append_call(r, build_read(AccountStatus::Closed, 9))
    });
    assert_closure_violation("held at no time", |record| {
        append_call(record, build_read(AccountStatus::Closing, 100));
    });
    assert_violation_in(build_closure_record(), Promise::Reads, "held at no time", |record| {
        append_call(record, build_balance_read(BOB, 0, 1));
    });
    assert_violation(Promise::Api, "has no cause", |record| {
        record.events[0][4].reason = Some(Rejection::AccountClosed);
    });
}
