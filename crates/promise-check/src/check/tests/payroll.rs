use super::*;

const SALARY: Transfer = build_transfer(100, 10, 12, 7);

fn build_run(amount: Amount, status: RowStatus, exit_code: Option<i32>) -> Call {
    let rows = vec![PayrollRow { payee: SALARY.to, amount, status }];
    Call::RunPayroll(PayrollRun { payer: SALARY.from, rows, exit_code })
}

fn append_payment(record: &mut Record, transfer: Transfer) {
    let kinds = [EventKind::Debit, EventKind::Credit];
    record.events[0].extend(kinds.map(|kind| build_event(kind, transfer, None)));
}

#[track_caller]
fn assert_payroll_violation(evidence: &str, falsify: impl FnOnce(&mut Record)) {
    let mut record = build_record();
    append_payment(&mut record, SALARY);
    append_call(&mut record, build_run(7, RowStatus::PaidNow, Some(0)));
    append_call(&mut record, build_run(7, RowStatus::PaidBefore, Some(0)));
    append_call(&mut record, build_run(8, RowStatus::Unconfirmed, None));
    assert_violation_in(record, Promise::Payroll, evidence, falsify);
}

#[test]
fn detects_repeated_uncredited_and_unrequested_payments() {
    let second_id = Uuid::from_u128(101);
    assert_payroll_violation("(2, 2)", |r| append_payment(r, Transfer { id: second_id, ..SALARY }));
    assert_payroll_violation("(1, 0)", |r| _ = r.events[0].pop());
    assert_payroll_violation("no file", |r| append_payment(r, Transfer { amount: 9, ..SALARY }));
}

#[test]
fn detects_a_row_that_is_rejected_although_its_payee_is_unpaid() {
    assert_payroll_violation("no earlier payment", |record| {
        let row = Transfer { id: Uuid::from_u128(101), amount: 8, ..SALARY };
        let rejection = build_event(EventKind::Rejected, row, None);
        record.events[0].push(Event { reason: Some(Rejection::PayeeAlreadyPaid), ..rejection });
    });
}

#[test]
fn detects_false_reports() {
    for (evidence, run) in [
        ("reported unpaid", build_run(8, RowStatus::PaidBefore, Some(4))),
        ("reported unpaid", build_run(8, RowStatus::Unconfirmed, Some(0))),
        ("a second run", build_run(7, RowStatus::PaidNow, Some(0))),
        ("exited Some(101)", build_run(8, RowStatus::Unconfirmed, Some(101))),
    ] {
        assert_payroll_violation(evidence, |record| append_call(record, run));
    }
}
