//! A correct record passes, and each way of falsifying it violates the expected promise.

mod access;
mod assets;
mod closures;
mod drafts;
mod holds;
mod month_end;
mod payments;
mod payroll;
mod recovery;
mod rewind;

use uuid::Uuid;

use super::{Promise, check_record};
use crate::record::*;

// ALICE and CAROL are on shard 0 with the issuer, and BOB is on shard 1.
const ALICE: AccountId = 2;
const CAROL: AccountId = 4;
const BOB: AccountId = 1;

const MINT: Transfer = build_transfer(1, ISSUER, ALICE, 100);
const FIRST: Transfer = build_transfer(2, ALICE, BOB, 10);
const SECOND: Transfer = build_transfer(3, ALICE, BOB, 20);
const OVERDRAFT: Transfer = build_transfer(4, ALICE, BOB, 500);
const CANCELLED: Transfer = build_transfer(5, ALICE, BOB, 1);
const LOCAL: Transfer = build_transfer(6, ALICE, CAROL, 5);
const IDLE_PAIR: PairStatus =
    PairStatus { peer: 0, next_send: 0, next_expected: 0, backlog: 0, halted: false };

const fn build_transfer(id: u128, from: AccountId, to: AccountId, amount: Amount) -> Transfer {
    Transfer { id: Uuid::from_u128(id), from, to, amount, max_fee: 3 }
}

fn build_event(kind: EventKind, transfer: Transfer, sequence: Option<u64>) -> Event {
    let Transfer { id, from, to, amount, .. } = transfer;
    let height = 1 + sequence.unwrap_or(0);
    Event {
        kind,
        height,
        unix_ms: 0,
        id,
        from,
        to,
        amount,
        fee: 0,
        sequence,
        reason: None,
        reference: None,
        refund_of: None,
        leg_index: 0,
        code: None,
        first_payer: None,
        is_partial: false,
        is_seizure: false,
    }
}

fn build_rejection(transfer: Transfer, reason: Rejection) -> Event {
    Event { reason: Some(reason), ..build_event(EventKind::Rejected, transfer, None) }
}

fn build_audit(supply: Amount, fees: Amount, in_flight: Amount) -> Audit {
    Audit {
        supply,
        balances: supply - fees - in_flight,
        fees,
        in_flight,
        recovery_adjustment: 0,
        ok: true,
    }
}

fn build_balance_read(id: AccountId, balance: Amount, height: u64) -> Call {
    Call::ReadAccount(build_account(id, balance, height))
}

fn build_account(id: AccountId, balance: Amount, height: u64) -> Account {
    let status = AccountStatus::Open;
    Account { id, balance, held: 0, available: balance, frozen: false, status, height }
}

/// The status of either shard, with one receipt per block and a bound of 2 blocks.
fn build_status(term: u64, height: u64, pair: PairStatus) -> ShardStatus {
    let (backlog, pairs) = (pair.backlog, vec![pair]);
    ShardStatus { leader: 0, term, height, backlog, receipt_quota: 1, delay_bound_blocks: 2, pairs }
}

fn build_status_read(term: u64, height: u64, next_expected: usize, backlog: usize) -> Call {
    let pair = PairStatus { next_expected, backlog, ..IDLE_PAIR };
    Call::ReadShard { shard: 1, status: build_status(term, height, pair) }
}

fn build_send(transfer: Transfer, outcome: Outcome) -> Call {
    Call::Send { transfer, outcome }
}

fn build_acceptance(fee: Amount, sequence: Option<u64>, replayed: bool) -> Acceptance {
    Acceptance { fee, sequence, replayed }
}

fn build_record() -> Record {
    use {EventKind::*, Outcome::*, Rejection::*};
    let source_log = vec![
        build_event(Debit, MINT, None),
        build_event(Credit, MINT, None),
        Event { fee: 2, ..build_event(Debit, FIRST, Some(0)) },
        build_event(Debit, SECOND, Some(1)),
        build_rejection(OVERDRAFT, InsufficientFunds),
        build_rejection(CANCELLED, Cancelled),
        build_event(Debit, LOCAL, None),
        build_event(Credit, LOCAL, None),
    ];
    let destination_log =
        vec![build_event(Credit, FIRST, Some(0)), build_event(Credit, SECOND, Some(1))];
    let entries = [(FIRST.id, 10), (SECOND.id, 30)].map(|(id, balance)| StatementEntry {
        id,
        reference: None,
        balance,
    });
    let calls = [
        build_send(MINT, Credited(build_acceptance(0, None, false))),
        build_send(FIRST, RetryLater { reason: Refusal::FeeTooLow }),
        build_send(FIRST, Saved(build_acceptance(2, Some(0), false))),
        build_send(SECOND, Unknown),
        build_status_read(1, 1, 0, 2),
        Call::ReadAudit(build_audit(100, 2, 30)),
        build_send(OVERDRAFT, Outcome::Rejected { reason: InsufficientFunds }),
        Call::Cancel { key: CANCELLED.key(), outcome: Outcome::Rejected { reason: Cancelled } },
        build_send(LOCAL, Credited(build_acceptance(0, None, false))),
        build_send(FIRST, Credited(build_acceptance(2, Some(0), true))),
        build_balance_read(ALICE, 63, 2),
        Call::ReadStatement { account: BOB, entries: entries.into() },
        Call::ReadEvents { shard: 1, offset: 0, events: destination_log.clone() },
    ];
    let mut record = Record {
        format: RECORD_FORMAT,
        block_interval_ms: 1100,
        accounts: [ALICE, BOB, CAROL].into(),
        operations: Vec::new(),
        events: vec![source_log, destination_log],
        initial_audit: build_audit(0, 0, 0),
        final_audit: build_audit(100, 2, 0),
        malformed_replies: Vec::new(),
        case_groups: [CaseGroup::Transfers].into(),
        rewind: None,
        has_partitions: false,
    };
    calls.into_iter().for_each(|call| append_call(&mut record, call));
    record
}

/// A record in which ALICE has been paid MINT, followed by `logs` and `calls`.
fn build_funded_record(logs: [Vec<Event>; 2], calls: impl IntoIterator<Item = Call>) -> Record {
    let mut record = Record { final_audit: build_audit(100, 0, 0), ..build_record() };
    record.operations.truncate(1);
    record.events[0].truncate(2);
    record.events[1].clear();
    record.events.iter_mut().zip(logs).for_each(|(log, events)| log.extend(events));
    calls.into_iter().for_each(|call| append_call(&mut record, call));
    record
}

/// The n-th call lasts from 10 n + 10 to 10 n + 15, so no two overlap.
fn append_call(record: &mut Record, call: Call) {
    let start = 10 * record.operations.len() as Micros + 10;
    insert_call(record, start, start + 5, call);
}

fn insert_call(record: &mut Record, start: Micros, end: Micros, call: Call) {
    record.operations.push(Operation { start, end, node_index: 0, call });
}

#[track_caller]
fn assert_violation(promise: Promise, evidence: &str, falsify: impl FnOnce(&mut Record)) {
    assert_violation_in(build_record(), promise, evidence, falsify);
}

/// `record` has no violation until `falsify` has changed it.
#[track_caller]
fn assert_violation_in(
    mut record: Record,
    promise: Promise,
    evidence: &str,
    falsify: impl FnOnce(&mut Record),
) {
    let report = check_record(&record);
    assert!(report.violations.is_empty(), "{report}");
    falsify(&mut record);
    let report = check_record(&record);
    let examples = report.violations.get(&promise).map_or(&[][..], |found| &found.examples);
    assert!(examples.iter().any(|example| example.contains(evidence)), "{report}");
    assert!(!report.is_success());
}

#[track_caller]
fn assert_late_call_violates(promise: Promise, evidence: &str, call: Call) {
    assert_violation(promise, evidence, |record| append_call(record, call));
}

#[test]
fn correct_record_has_no_violations_but_exercises_too_little() {
    let report = check_record(&build_record());
    assert!(report.violations.is_empty(), "{report}");
    assert_eq!((report.coverage["mint"], report.coverage["burn"]), (1, 0));
    assert!(!report.is_success());
}

#[test]
fn concurrent_read_may_see_any_state_during_the_call() {
    for balance in [100, 88, 68, 63] {
        let mut record = build_record();
        insert_call(&mut record, 16, 200, build_balance_read(ALICE, balance, 2));
        assert!(check_record(&record).violations.is_empty(), "balance {balance}");
    }
}

#[test]
fn record_survives_a_json_round_trip() {
    let file = tempfile::NamedTempFile::new().unwrap();
    build_record().write_json(file.path()).unwrap();
    let record = Record::read_json(file.path()).unwrap();
    assert_eq!(format!("{record:?}"), format!("{:?}", build_record()));
}

#[test]
fn detects_lost_duplicated_and_altered_receipts() {
    assert_violation(Promise::P1, "has no debit", |r| _ = r.events[0].remove(2));
    assert_violation(Promise::P1, "never credited", |r| _ = r.events[1].pop());
    assert_violation(Promise::P1, "credited twice", |r| r.events[1].extend_from_within(1..));
    assert_violation(Promise::P1, "without an equal debit", |r| r.events[1][1].amount += 1);
    assert_violation(Promise::P1, "wrong shard", |r| r.events.swap(0, 1));
}

#[test]
fn detects_reordered_and_skipped_sequences() {
    assert_violation(Promise::P2, "expected Some(0)", |r| r.events[1].swap(0, 1));
    assert_violation(Promise::P2, "expected Some(1)", |r| r.events[0][3].sequence = Some(2));
    assert_violation(Promise::P2, "expected None", |r| r.events[0][6].sequence = Some(0));
}

#[test]
fn detects_negative_balances_and_created_money() {
    assert_violation(Promise::P3, "is negative", |r| r.events[0].swap(1, 2));
    assert_violation(Promise::P3, "expected supply", |r| r.final_audit = build_audit(101, 2, 0));
    assert_violation(Promise::P3, "expected supply", |r| r.final_audit = build_audit(100, 1, 0));
    assert_violation(Promise::P3, "expected supply", |r| r.final_audit.balances += 1);
}

#[test]
fn detects_late_credits_oversized_blocks_and_halted_pairs() {
    assert_violation(Promise::P4, "due at 2 after arrival", |record| {
        record.events[1][1].height = 3;
        append_call(record, build_status_read(1, 3, 2, 0));
    });
    assert_violation(Promise::P4, "above receipt_quota", |r| r.events[1][1].height = 1);
    assert_violation(Promise::P4, "halted", |record| {
        let Call::ReadShard { status, .. } = &mut record.operations[4].call else { unreachable!() };
        status.pairs[0].halted = true;
    });
}

#[test]
fn a_new_term_does_not_extend_the_deadline_of_a_backlog() {
    assert_violation(Promise::P4, "due at 2 after arrival", |record| {
        record.operations.pop();
        record.events[1][1].height = 3;
        append_call(record, build_status_read(2, 3, 2, 0));
    });
}

#[test]
fn a_receipt_that_no_status_showed_has_a_deadline_after_recovery() {
    let delay_credit = |record: &mut Record, height| {
        record.operations.pop();
        record.operations[4].call = build_status_read(1, 1, 0, 0);
        record.events[1][1].height = height;
        append_call(record, build_status_read(2, height, 2, 0));
        let sent = PairStatus { peer: 1, next_send: 2, ..IDLE_PAIR };
        let statuses = vec![build_status(1, 1, sent), build_status(2, 1, IDLE_PAIR)];
        append_call(
            record,
            Call::ReadRecovery { sources: statuses.clone(), destinations: statuses },
        );
    };
    let mut record = build_record();
    delay_credit(&mut record, 4);
    assert!(check_record(&record).violations.is_empty());
    assert_violation(Promise::P4, "due at 4 after recovery", |record| delay_credit(record, 5));
}

#[test]
fn the_bound_counts_from_the_save_while_the_source_answers() {
    // The save of FIRST ends at 35, and its destination is at height 1 at 50.
    let build_delayed_record = |height| {
        let mut record = build_record();
        record.operations.pop();
        record.operations[4].call = build_status_read(1, 1, 0, 0);
        (record.events[1][0].height, record.events[1][1].height) = (height, height + 1);
        record
    };
    assert_violation_in(build_delayed_record(2), Promise::P4, "due at 2 after Op", |record| {
        *record = build_delayed_record(3);
    });
    let mut record = build_delayed_record(3);
    for operation in &mut record.operations[5..] {
        (operation.start, operation.end) = (operation.start + 1_000_000, operation.end + 1_000_000);
    }
    assert!(check_record(&record).violations.is_empty());
}

#[test]
fn detects_fees_above_max_fee() {
    assert_violation(Promise::P5, "fee above max_fee", |r| r.events[0][3].fee = 4);
    let outcome = Outcome::Saved(build_acceptance(2, Some(0), false));
    let send = build_send(Transfer { max_fee: 1, ..FIRST }, outcome);
    assert_violation(Promise::P5, "max_fee: Operation", |r| r.operations[2].call = send);
}

#[test]
fn detects_broken_idempotence() {
    let build_resend = |transfer, fee, replayed| {
        build_send(transfer, Outcome::Credited(build_acceptance(fee, Some(0), replayed)))
    };
    let promise = Promise::Idempotence;
    assert_violation(promise, "applied twice", |r| r.events[0].extend_from_within(6..7));
    assert_late_call_violates(promise, "differs from", build_resend(FIRST, 1, true));
    assert_late_call_violates(promise, "not `replayed`", build_resend(FIRST, 2, false));
    assert_late_call_violates(promise, "needs AtMost", build_resend(SECOND, 0, false));
    let conflict = Transfer { amount: 11, ..FIRST };
    assert_late_call_violates(promise, "conflicts with", build_resend(conflict, 2, true));
}

#[test]
fn detects_outcomes_that_were_not_final() {
    let debit = build_event(EventKind::Debit, OVERDRAFT, Some(2));
    assert_violation(Promise::Finality, "} and Some(", |r| r.events[0].push(debit));
    assert_violation(Promise::Finality, "the log has None", |r| _ = r.events[0].remove(4));
    let conflict = build_send(FIRST, Outcome::Rejected { reason: Rejection::IdConflict });
    assert_late_call_violates(Promise::Finality, "rejected, but", conflict);
    let regression = build_send(FIRST, Outcome::Saved(build_acceptance(2, Some(0), true)));
    assert_late_call_violates(Promise::Finality, "after Some(", regression);
}

#[test]
fn detects_a_transfer_that_lands_after_its_cancel() {
    let debit = build_event(EventKind::Debit, CANCELLED, Some(2));
    assert_violation(Promise::Cancel, "Cancelled", |r| r.events[0].push(debit));
}

#[test]
fn detects_false_refusals() {
    let refusal = Outcome::RetryLater { reason: Refusal::Congested };
    let send = build_send(SECOND, refusal);
    assert_violation(Promise::Refusal, "no attempt can have", |r| r.operations[3].call = send);
    assert_late_call_violates(Promise::Refusal, "needs AtMost", build_send(FIRST, refusal));
    assert_late_call_violates(Promise::Refusal, "needs AtMost", build_send(OVERDRAFT, refusal));
}

#[test]
fn detects_a_shed_transfer_that_lands_or_is_rejected() {
    let shed = |transfer| build_send(transfer, Outcome::Overloaded);
    assert_violation(Promise::Refusal, "no attempt can", |r| r.operations[3].call = shed(SECOND));
    assert_violation(Promise::Api, "has no cause", |r| r.operations[6].call = shed(OVERDRAFT));
}

#[test]
fn a_shed_attempt_says_nothing_about_earlier_ones() {
    let mut record = build_record();
    record.case_groups = [CaseGroup::Bursts].into();
    for transfer in [FIRST, build_transfer(100, ALICE, BOB, 1)] {
        append_call(&mut record, build_send(transfer, Outcome::Overloaded));
    }
    let report = check_record(&record);
    assert!(report.violations.is_empty(), "{report}");
    assert_eq!(report.coverage["id: every attempt overloaded"], 1);
}

#[test]
fn detects_insufficient_funds_that_the_log_does_not_justify() {
    // ALICE has 68, which covers this amount but not its `max_fee`.
    let affordable = Transfer { amount: 68, ..OVERDRAFT };
    let reason = Rejection::InsufficientFunds;
    assert_violation(Promise::Api, "has no cause", |record| {
        record.events[0][4] = build_rejection(affordable, reason);
        record.operations[6].call = build_send(affordable, Outcome::Rejected { reason });
    });
    assert_violation(Promise::Api, "has no cause", |r| r.events[0][4].amount = 1);
    let freeze = build_event(EventKind::Frozen, LOCAL, None);
    assert_violation(Promise::Api, "has no cause", |r| r.events[0].insert(4, freeze));
}

#[test]
fn detects_stale_reads() {
    let stale_reads = [
        build_balance_read(ALICE, 68, 2),
        // No client was told of this credit, but a statement has shown it.
        build_balance_read(BOB, 10, 2),
        Call::Lookup { key: SECOND.key(), outcome: None },
        Call::Lookup { key: CANCELLED.key(), outcome: None },
        Call::ReadStatement { account: CAROL, entries: Vec::new() },
        Call::ReadEvents { shard: 1, offset: 1, events: Vec::new() },
        build_status_read(1, 2, 1, 0),
        Call::SetFrozen { account: ALICE, frozen: true, confirmed: true },
    ];
    for call in stale_reads {
        assert_late_call_violates(Promise::Reads, "held at no time", call);
    }
    assert_late_call_violates(Promise::Reads, "height fell", build_balance_read(ALICE, 63, 1));
}

#[test]
fn detects_a_refused_cancel_of_an_account_that_is_not_the_payee() {
    let build_refusal = |account| Call::RefuseCancel { key: TransferKey { account, id: FIRST.id } };
    assert_late_call_violates(Promise::Cancel, "no credit justifies", build_refusal(CAROL));
    let mut record = build_record();
    append_call(&mut record, build_refusal(BOB));
    assert!(check_record(&record).violations.is_empty());
}

#[test]
fn detects_reads_of_states_that_did_not_exist() {
    let future_read = build_balance_read(ALICE, 63, 0);
    assert_violation(Promise::Reads, "held at no time", |r| insert_call(r, 16, 17, future_read));
    assert_late_call_violates(Promise::Reads, "held at no time", build_balance_read(ALICE, 64, 2));
    assert_late_call_violates(Promise::Reads, "held at no time", build_status_read(1, 2, 3, 0));
    assert_violation(Promise::Reads, "not in shard 1's log", |r| r.events[1][0].height = 0);
    let entries = vec![StatementEntry { id: LOCAL.id, reference: None, balance: 6 }];
    let statement = Call::ReadStatement { account: CAROL, entries };
    assert_late_call_violates(Promise::Reads, "for account 4", statement);
}

#[test]
fn detects_inconsistent_audits() {
    let unbalanced = Audit { in_flight: 1, ..build_audit(100, 2, 0) };
    assert_late_call_violates(Promise::Audit, "unbalanced", Call::ReadAudit(unbalanced));
    let stale = Call::ReadAudit(build_audit(0, 0, 0));
    assert_late_call_violates(Promise::Audit, "not 100..=100", stale);
}

#[test]
fn detects_congestion_of_local_transfers() {
    assert_violation(Promise::Isolation, "local fee", |r| r.events[0][6].fee = 1);
    let refusal = build_send(LOCAL, Outcome::RetryLater { reason: Refusal::Congested });
    assert_late_call_violates(Promise::Isolation, "local transfer refused", refusal);
}

#[test]
fn detects_a_node_that_is_not_ready_while_another_is_down() {
    assert_late_call_violates(Promise::Health, "/readyz", Call::ProbeReadiness { is_ready: false });
}

#[test]
fn detects_replies_that_contradict_the_api() {
    use Rejection::*;
    assert_violation(Promise::Api, "status 500", |r| r.malformed_replies.push("status 500".into()));
    for reason in [AccountFrozen, SameAccount, InvalidAmount, UnknownAccount, Cancelled] {
        assert_violation(Promise::Api, "has no cause", |r| r.events[0][4].reason = Some(reason));
    }
    assert_violation(Promise::Api, "has no cause", |r| r.events[0][1].amount = 1000);
    let freeze = build_event(EventKind::Frozen, LOCAL, None);
    assert_violation(Promise::Api, "a frozen account paid", |r| r.events[0].insert(6, freeze));
    let conflict = build_send(OVERDRAFT, Outcome::Rejected { reason: IdConflict });
    assert_late_call_violates(Promise::Api, "no first use", conflict);
}

#[test]
fn a_case_is_missing_until_an_operation_produces_it() {
    let record = build_record();
    let mut missing = super::MissingCases::new(&record.case_groups);
    missing.remove_cases(&record.operations);
    let names = missing.list_names();
    assert!(names.contains(&"burn") && !names.contains(&"mint"), "{names:?}");
}
