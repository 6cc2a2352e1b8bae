use PayrollState::{Cancelled, Complete, Draft, Paying};

use super::*;

const ROWS: [Transfer; 2] = [build_transfer(100, 10, 12, 7), build_transfer(101, 10, 14, 8)];

fn build_read(state: PayrollState, paid_count: usize, reserved: Amount) -> Call {
    let paid_total = ROWS[..paid_count].iter().map(|row| row.amount).sum();
    let progress = PayrollProgress { state, paid_count, paid_total, rejected_count: 0, reserved };
    Call::ReadPayroll { index: 0, progress }
}

fn append_payment(record: &mut Record, transfer: Transfer) {
    let kinds = [EventKind::Debit, EventKind::Credit];
    record.events[0].extend(kinds.map(|kind| build_event(kind, transfer, None)));
}

/// The first row is paid, and a cancel stops the second.
#[track_caller]
fn assert_draft_violation(evidence: &str, falsify: impl FnOnce(&mut Record)) {
    let rows = ROWS.map(|Transfer { to, amount, .. }| Leg { to, amount }).into();
    let calls = [
        Call::UploadDraft(PayrollDraft { index: 0, payer: 10, rows, execute_at: Some(0) }),
        build_read(Paying, 1, 8),
        Call::CancelPayroll { index: 0 },
        Call::RefuseCommit { index: 0, problem: String::new() },
        build_read(Cancelled, 1, 0),
    ];
    let mut record = build_funded_record(Default::default(), calls);
    append_payment(&mut record, ROWS[0]);
    assert_violation_in(record, Promise::Payroll, evidence, falsify);
}

#[test]
fn detects_wrong_payments() {
    assert_draft_violation("(2, 2)", |r| append_payment(r, ROWS[0]));
    assert_draft_violation("(1, 0)", |r| _ = r.events[0].pop());
    assert_draft_violation("2 rows were paid", |r| append_payment(r, ROWS[1]));
    assert_draft_violation("1 of the 2", |r| append_payment(r, Transfer { amount: 9, ..ROWS[0] }));
    assert_draft_violation("precedes", |r| r.events[0][2].unix_ms = -1);
}

#[test]
fn detects_false_and_stale_replies() {
    let build_rows = |Transfer { to: account, amount, .. }, status| Call::ReadPayrollRows {
        index: 0,
        rows: vec![DraftRow { account, amount, status }],
    };
    for (evidence, call) in [
        ("1 rows were paid", build_read(Complete, 1, 0)),
        ("1 rows were paid", build_read(Complete, 2, 0)),
        ("1 rows were paid", build_read(Paying, 1, 0)),
        ("1 rows were paid", build_read(Draft, 0, 0)),
        ("held at no time", build_read(Paying, 0, 15)),
        ("reported", build_rows(ROWS[0], DraftRowStatus::Cancelled)),
        ("reported", build_rows(ROWS[1], DraftRowStatus::Saved)),
    ] {
        assert_draft_violation(evidence, |record| append_call(record, call));
    }
    assert_draft_violation("no cancel explains", |record| _ = record.operations.remove(3));
}
