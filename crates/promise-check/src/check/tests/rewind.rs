use super::*;

const LOST_ACCOUNT: AccountId = 6;
const NEW_ACCOUNT: AccountId = 1000;

fn build_creation(external_id: u128, account: AccountId) -> Call {
    Call::CreateAccount { external_id: Uuid::from_u128(external_id), account }
}

fn append_account(record: &mut Record, external_id: u128, account: AccountId) {
    let event = build_event(EventKind::AccountCreated, build_transfer(0, 0, account, 0), None);
    record.events[0].push(event);
    append_call(record, build_creation(external_id, account));
}

/// Shard 0 loses everything after the mint. It gets the two cross-shard debits back, without fees.
pub fn build_rewind_record() -> Record {
    let mut record = build_record();
    let old_log = record.events[0].clone();
    append_call(&mut record, Call::ReadEvents { shard: 0, offset: 0, events: old_log });
    append_call(&mut record, build_creation(1, LOST_ACCOUNT));
    let lost_at = record.operations.last().unwrap().end;
    record.rewind = Some(Rewind {
        intact_until: [(0, 16)].into(),
        lost_at,
        commanded_at: lost_at,
        recovered_at: lost_at,
    });
    record.events[0].truncate(4);
    record.events[0][2].fee = 0;
    record.final_audit = build_audit(100, 0, 0);
    append_call(&mut record, Call::RefuseCursor { shard: 0 });
    let new_log = record.events[0].clone();
    append_call(&mut record, Call::ReadEvents { shard: 0, offset: 0, events: new_log });
    append_call(
        &mut record,
        build_send(FIRST, Outcome::Credited(build_acceptance(0, Some(0), true))),
    );
    append_call(&mut record, build_balance_read(ALICE, 70, 1));
    append_account(&mut record, 1, NEW_ACCOUNT);
    record
}

#[track_caller]
pub fn assert_rewind_violation(
    promise: Promise,
    evidence: &str,
    falsify: impl FnOnce(&mut Record),
) {
    assert_violation_in(build_rewind_record(), promise, evidence, falsify);
}

#[test]
fn detects_a_transfer_that_one_end_lost_or_repeated() {
    assert_rewind_violation(Promise::P1, "without an equal debit", |r| _ = r.events[0].remove(3));
    assert_rewind_violation(Promise::P1, "never credited", |r| _ = r.events[1].pop());
    assert_rewind_violation(Promise::P1, "credited twice", |r| r.events[1].extend_from_within(1..));
    assert_rewind_violation(Promise::Idempotence, "twice", |r| {
        r.events[0].extend_from_within(3..4)
    });
}

#[test]
fn only_a_restored_debit_may_have_another_sequence_than_its_credit() {
    let swap_credits = |record: &mut Record| {
        record.events[1].swap(0, 1);
        (0..).zip(&mut record.events[1]).for_each(|(index, event)| event.sequence = Some(index));
    };
    assert_violation(Promise::P1, "without an equal debit", swap_credits);

    let mut record = build_rewind_record();
    swap_credits(&mut record);
    assert!(!check_record(&record).violations.contains_key(&Promise::P1));
}

#[test]
fn detects_a_credited_transfer_that_neither_end_has() {
    assert_rewind_violation(Promise::Recovery, "credited, but lost", |record| {
        let outcome = Outcome::Credited(build_acceptance(0, Some(2), false));
        insert_call(record, 50, 55, build_send(build_transfer(100, ALICE, BOB, 1), outcome));
    });
}

#[test]
fn detects_a_loss_outside_the_rewind() {
    let change_rewind = |change: fn(&mut Rewind)| {
        assert_rewind_violation(Promise::P1, "has no debit", |r| {
            change(r.rewind.as_mut().unwrap())
        });
    };
    change_rewind(|rewind| rewind.intact_until = [(0, 96)].into());
    change_rewind(|rewind| rewind.intact_until = [(1, 16)].into());
    change_rewind(|rewind| rewind.lost_at = 89);
}

#[test]
fn detects_a_resend_that_is_paid_again_and_a_stale_read() {
    let resend = build_send(FIRST, Outcome::Saved(build_acceptance(0, Some(0), false)));
    assert_rewind_violation(Promise::Idempotence, "needs AtMost", |r| append_call(r, resend));
    let read = build_balance_read(ALICE, 100, 1);
    assert_rewind_violation(Promise::Reads, "held at no time", |r| append_call(r, read));
}

#[test]
fn detects_reissued_lost_and_duplicated_accounts() {
    assert_rewind_violation(Promise::Recovery, "reissued", |r| append_account(r, 2, LOST_ACCOUNT));
    assert_rewind_violation(Promise::Recovery, "account lost", |r| _ = r.events[0].pop());
    assert_rewind_violation(Promise::Recovery, "created twice", |r| {
        r.events[0].extend_from_within(4..)
    });
    assert_rewind_violation(Promise::Idempotence, "after account", |r| append_account(r, 1, 1002));
}

#[test]
fn detects_a_cursor_that_skips_events() {
    assert_rewind_violation(Promise::Recovery, "past the lost event", |record| {
        record.operations[16].call = Call::ReadEvents { shard: 0, offset: 8, events: Vec::new() };
    });
    assert_rewind_violation(Promise::Recovery, "past the lost event", |record| {
        for operation in &mut record.operations {
            if let Call::ReadEvents { shard: 0, offset, events } = operation.call.clone() {
                let offset = if operation.start == 170 { 8 } else { offset };
                operation.call = Call::ReadFeed { shard: 0, offset, events, indexes: Vec::new() };
            }
        }
    });
    let refusal = Call::RefuseCursor { shard: 1 };
    assert_rewind_violation(Promise::Api, "no rewind explains", |r| append_call(r, refusal));
}

#[test]
fn detects_a_repayment_without_a_debt() {
    assert_rewind_violation(Promise::P3, "repaid too much", |record| {
        let payment = build_transfer(100, ALICE, ISSUER - 1, 5);
        record.events[0].push(build_event(EventKind::Repayment, payment, None));
    });
}

#[test]
fn detects_shortfalls_that_no_rewind_or_audit_explains() {
    let append_shortfall = |record: &mut Record, shard: ShardIndex, account| {
        let payment = build_transfer(100, ISSUER - 1, account, 5);
        record.events[shard].push(build_event(EventKind::Shortfall, payment, None));
    };
    assert_rewind_violation(Promise::P3, "adjustment 5", |r| append_shortfall(r, 0, ALICE));
    assert_rewind_violation(Promise::Recovery, "no rewind", |r| append_shortfall(r, 1, BOB));
}
