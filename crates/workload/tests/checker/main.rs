//! Shows that the checker accepts a correct run, and that each of its checks can fail.

mod model;
mod reads;
mod report;

use std::time::Duration;

use bursa_protocol::RecordKind::{AccountCreated, Credit, Debit, Frozen, Local, Unfrozen};
use bursa_protocol::RejectReason::*;
use bursa_protocol::*;
use bursa_workload::Promise::{self, P1, P2, P3, P4, P5};
use bursa_workload::{OperationLog, Report};

use crate::model::{DELAY_BOUND_BLOCKS, Model};

/// Account 30 is the first that can be created, on shard 0.
const NEW_ACCOUNT: AccountId = 30;
const ID: TransferId = TransferId::from_u128(1);
const NO_ID: TransferId = TransferId::nil();
const TRANSFER: Transfer = Transfer { id: ID, from: 0, to: 1, amount: 10, max_fee: 4 };
const CANCELLED: TransferResult = TransferResult::Rejected { reason: Cancelled, replayed: false };
const REFUSED: TransferResult = TransferResult::RetryLater {
    reason: RetryReason::Congested,
    current_fee: 9,
    retry_after_ms: 1,
};

/// The evidence that a corruption must produce.
type Case = (Promise, &'static str, fn(&mut Model));

fn run_model() -> Model {
    let mut model = Model::new();
    model.run_load(|model, transfer| Some(model.execute(transfer)));
    model
}

#[track_caller]
fn assert_violation(report: &Report, promise: Promise, evidence: &str) {
    let mut violations = report.violations.iter();
    assert!(
        violations.any(|it| it.promise == promise && it.evidence.contains(evidence)),
        "expected {promise:?} with {evidence:?}, but got {:#?}",
        report.violations
    );
}

#[track_caller]
fn assert_detected(cases: &[Case]) {
    for (promise, evidence, corrupt) in cases {
        let mut model = run_model();
        corrupt(&mut model);
        assert_violation(&model.create_report(), *promise, evidence);
    }
}

fn get_record(model: &mut Model, kind: RecordKind) -> &mut Record {
    let index = model.find_event(kind);
    &mut model.events[0][index].record
}

fn repeat_event(model: &mut Model, kind: RecordKind) {
    let index = model.find_event(kind);
    let event = model.events[0][index];
    model.events[0].insert(index, event);
    model.renumber_events();
}

fn remove_event(model: &mut Model, kind: RecordKind) {
    let index = model.find_event(kind);
    model.events[0].remove(index);
    model.renumber_events();
}

fn create_account(model: &mut Model, account: AccountId) {
    let shard = get_shard(account, model::SHARD_COUNT);
    let mut names = (0..).map(|number| format!("customer-{number}"));
    let name = names.find(|it| get_external_id_shard(it, model::SHARD_COUNT) == shard).unwrap();
    model.operations.record_create(&name);
    model.append_account_record(AccountCreated, account, NO_ID);
    model.operations.record_created(&name, account);
}

fn set_frozen(model: &mut Model, frozen: bool) {
    model.operations.record_set_frozen(0, frozen);
    model.append_account_record(if frozen { Frozen } else { Unfrozen }, 0, NO_ID);
    model.operations.record_frozen(0, frozen);
}

fn cancel_transfer(model: &mut Model, id: TransferId) {
    let attempt = model.operations.record_cancel(0, id);
    model.append_account_record(RecordKind::Rejected(Cancelled), 0, id);
    model.operations.record_result(attempt, CANCELLED);
}

/// Moves the credit of a new transfer to `delay_blocks` after its debit.
fn delay_credit(model: &mut Model, delay_blocks: u64) {
    model.submit(Transfer { from: 1, to: 0, ..TRANSFER });
    let stamp = &mut model.events[0].last_mut().unwrap().stamp;
    let Stamp { height, unix_ms } = *stamp;
    *stamp = Stamp { height: height + delay_blocks, unix_ms: unix_ms + delay_blocks * 100 };
    let sealed_unix_ms = unix_ms + 100;
    model.states[0].blocks =
        vec![BlockSummary { height: height + 1, sealed_unix_ms, ..Default::default() }];
}

#[test]
fn correct_run_with_every_operation_passes() {
    let mut model = run_model();
    let mut ids = (1..).map(TransferId::from_u128);
    let mut create_transfer =
        |from, to, amount| Transfer { id: ids.next().unwrap(), from, to, amount, max_fee: 4 };
    model.reject(create_transfer(0, NEW_ACCOUNT, 5), UnknownAccount);
    model.reject(create_transfer(1, NEW_ACCOUNT, 5), UnknownAccount);
    model.reject(create_transfer(NEW_ACCOUNT, 1, 5), UnknownAccount);
    create_account(&mut model, NEW_ACCOUNT);
    model.submit(create_transfer(ISSUER_ACCOUNT, NEW_ACCOUNT, 100));
    model.reject(create_transfer(NEW_ACCOUNT, 0, 101), InsufficientFunds);
    model.reject(create_transfer(NEW_ACCOUNT, 1, 97), InsufficientFunds);
    model.reject(create_transfer(0, 0, 1), SameAccount);
    model.reject(create_transfer(0, 1, 0), InvalidAmount);
    let burn = create_transfer(1, ISSUER_ACCOUNT, 7);
    model.answer(burn, REFUSED);
    model.submit(burn);
    model.submit(burn);
    let conflict = TransferResult::Rejected { reason: IdConflict, replayed: false };
    model.answer(Transfer { amount: 8, ..burn }, conflict);
    model.submit(create_transfer(get_fee_account(1), 2, 3));
    set_frozen(&mut model, true);
    model.reject(create_transfer(0, 1, 1), AccountFrozen);
    model.submit(create_transfer(1, 0, 1));
    set_frozen(&mut model, false);
    let cancelled = create_transfer(0, 1, 1);
    cancel_transfer(&mut model, cancelled.id);
    model.answer(cancelled, CANCELLED);
    // A transfer with an unknown outcome may land or not.
    model.operations.record_transfer(create_transfer(0, 1, 1));
    let unanswered = create_transfer(0, 1, 1);
    model.operations.record_transfer(unanswered);
    model.answer(unanswered, REFUSED);
    model.execute(unanswered);

    let report = model.create_report();
    assert_eq!(report.violations, []);
    assert_eq!(report.checked_events as usize, model.events.iter().map(Vec::len).sum::<usize>());
}

#[test]
fn lost_repeated_and_invented_records_are_detected() {
    assert_detected(&[
        (P1, "repeats a settled id", |model| repeat_event(model, Local)),
        (P1, "repeats a settled id", |model| {
            model.submit(TRANSFER);
            repeat_event(model, Debit);
        }),
        (P1, "debits less credits is -1", |model| repeat_event(model, Credit)),
        (P1, "debits less credits is 1", |model| remove_event(model, Credit)),
        (P1, "debits less credits is 0", |model| get_record(model, Credit).amount += 1),
        (P1, "debits less credits is 0", |model| get_record(model, Credit).id = ID),
        (P1, "is lost", |model| remove_event(model, Local)),
        (P1, "is lost", |model| model.answer(TRANSFER, CANCELLED)),
        (P1, "no client sent", |model| _ = model.execute(TRANSFER)),
        (P1, "no client sent", |model| get_record(model, Local).amount += 1),
        (P1, "no client sent", |model| {
            model.append_account_record(RecordKind::Rejected(Cancelled), 0, ID);
        }),
        (P1, "does not belong", |model| get_record(model, Debit).kind = Local),
        (P1, "at index 7", |model| _ = model.events[0].remove(7)),
    ]);
}

#[test]
fn broken_pair_order_is_detected() {
    assert_detected(&[
        (P2, "must have sequence", |model| get_record(model, Debit).sequence += 1),
        (P2, "must have sequence", |model| {
            model.submit(Transfer { from: 1, to: 0, ..TRANSFER });
            model.submit(Transfer { from: 4, to: 0, ..TRANSFER });
            let count = model.events[0].len();
            model.events[0].swap(count - 1, count - 2);
            model.renumber_events();
        }),
        (P2, "its events give", |model| model.states[0].pairs[1].next_expected += 1),
        (P2, "its events give", |model| model.states[0].pairs[1].next_send += 1),
        (P2, "halted: true", |model| model.states[0].pairs[1].halted = true),
        (P2, "rewound", |model| model.append_account_record(RecordKind::PairResumed, 0, NO_ID)),
    ]);
}

#[test]
fn wrong_balances_are_detected() {
    assert_detected(&[
        (P3, "account 4 holds", |model| {
            model.add_balance(4, 1);
            model.add_balance(5, -1);
        }),
        (P3, "changed by 1", |model| model.add_balance(get_fee_account(2), 1)),
        (P3, "but its events give", |model| model.add_balance(ISSUER_ACCOUNT, -1)),
        (P3, "overdraws", |model| model.submit(Transfer { amount: 9_000_000, ..TRANSFER })),
        (P3, "credits no account", |model| get_record(model, Credit).to = NEW_ACCOUNT),
        (P3, "has 11 accounts", |model| model.states[0].balances.push(0)),
    ]);
}

#[test]
fn late_credits_and_exceeded_quotas_are_detected() {
    assert_detected(&[
        (P4, "above the quota of 5", |model| {
            model.operations = OperationLog::new(LedgerConfig { receipt_quota: 5, ..model.config });
        }),
        (P4, "exceeds its bound", |model| {
            let max_delay_blocks = DELAY_BOUND_BLOCKS + 1;
            model.states[0].blocks.push(BlockSummary { max_delay_blocks, ..Default::default() });
        }),
        (P4, "credit events in", |model| {
            model.states[0].blocks.push(BlockSummary { height: 5, ..Default::default() });
        }),
        (P4, "follows height", |model| model.events[0].last_mut().unwrap().stamp.height = 0),
        (P4, "after their latest arrival", |model| delay_credit(model, DELAY_BOUND_BLOCKS + 1)),
    ]);
}

#[test]
fn delay_within_the_bound_or_an_outage_passes() {
    let mut model = run_model();
    delay_credit(&mut model, DELAY_BOUND_BLOCKS - 1);
    let report = model.create_report();
    assert_eq!((report.violations, report.excused_receipts), (vec![], 0));

    let mut model = run_model();
    delay_credit(&mut model, 20);
    model.handover_limit.outages.push(7000..10_000);
    let report = model.create_report();
    assert_eq!(report.violations, []);
    assert_eq!(report.excused_receipts, 1);
    assert!(report.save_to_credit_blocks.max >= 20.0);
}

#[test]
fn a_stalled_source_excuses_a_delay_only_for_the_length_of_its_stall() {
    // A block takes 100 ms.
    for (block_interval_ms, has_fault, delay_blocks, stall_ms, is_accepted) in [
        (Some(100), true, 20, 2000, true),
        (Some(100), false, 20, 2000, true),
        (Some(100), false, 20, 1000, false),
        (Some(100), false, 20, 0, false),
        (Some(100), true, 20, 1000, false),
        (Some(100), true, 20, 0, false),
        (None, true, 20, 2000, false),
        (Some(100), true, 50, 5000, true),
        (Some(100), true, 60, 6000, true),
        (Some(100), true, 60, 5000, false),
    ] {
        let mut model = run_model();
        delay_credit(&mut model, delay_blocks);
        model.handover_limit.block_interval_ms = block_interval_ms;
        // It ends too early to excuse the delay by itself.
        model.handover_limit.outages.extend(has_fault.then_some(7000..8200));
        let Stamp { height, unix_ms } = model.events[1].last().unwrap().stamp;
        let create_seal = |(height, sealed_unix_ms)| BlockSummary {
            height,
            sealed_unix_ms,
            ..Default::default()
        };
        let seals = [(height, unix_ms + 50), (height + 1, unix_ms + 150 + stall_ms)];
        model.states[1].blocks = seals.map(create_seal).into();
        let is_credit = |it: &&Event| it.stamp.height == height && it.record.kind == Credit;
        model.states[1].blocks[0].credited =
            model.events[1].iter().filter(is_credit).count() as u64;
        let idle_seals = (1..delay_blocks).map(|index| (height + index, unix_ms + 100 * index));
        model.states[0].blocks.splice(..0, idle_seals.map(create_seal));
        let Report { violations, excused_receipts, .. } = model.create_report();
        assert_eq!(excused_receipts, u64::from(is_accepted), "after {stall_ms} ms: {violations:?}");
        assert_eq!(violations.is_empty(), is_accepted, "after {stall_ms} ms: {violations:?}");
    }
}

#[test]
fn excess_fees_and_refused_transfers_are_detected() {
    assert_detected(&[
        (P5, "more than max_fee", |model| get_record(model, Debit).fee = 5),
        (P5, "has a fee above 0", |model| get_record(model, Local).fee = 1),
        (P5, "has a fee above 10000", |model| {
            model.submit(Transfer { max_fee: 30_000, ..TRANSFER })
        }),
        (P5, "was refused", |model| {
            model.answer(TRANSFER, REFUSED);
            model.execute(TRANSFER);
        }),
    ]);
}

#[test]
fn wrong_answers_are_detected() {
    use TransferResult::{Credited, Rejected, Saved};
    /// The first argument is the correct result.
    type Corruption = fn(Amount, Option<u64>, bool) -> TransferResult;
    let cases: [(Promise, &str, Corruption); 8] = [
        (P1, "contradicts", |fee, sequence, replayed| Credited {
            fee: fee + 1,
            sequence,
            replayed,
        }),
        (P1, "contradicts", |fee, _, replayed| Credited { fee, sequence: Some(0), replayed }),
        (P1, "contradicts", |_, _, replayed| Rejected { reason: InsufficientFunds, replayed }),
        (P1, "the answers differ", |fee, sequence, replayed| Credited {
            fee: fee + u64::from(replayed),
            sequence,
            replayed,
        }),
        (P1, "not marked as replayed", |fee, sequence, _| Credited {
            fee,
            sequence,
            replayed: false,
        }),
        (P1, "settled transfer was refused", |fee, sequence, replayed| {
            if replayed { REFUSED } else { Credited { fee, sequence, replayed } }
        }),
        (P1, "regressed", |fee, sequence, replayed| match sequence {
            Some(sequence) if replayed => Saved { fee, sequence, replayed },
            _ => Credited { fee, sequence, replayed },
        }),
        (P5, "was refused", |_, _, _| REFUSED),
    ];
    for (promise, evidence, corrupt) in cases {
        let mut model = Model::new();
        model.run_load(|model, transfer| match model.execute(transfer) {
            Credited { fee, sequence, replayed } => Some(corrupt(fee, sequence, replayed)),
            result => Some(result),
        });
        assert_violation(&model.create_report(), promise, evidence);
    }
}

#[test]
fn answers_out_of_protocol_order_are_detected() {
    for (credited, evidence) in [(0, "not reported as saved"), (99, "surplus answer")] {
        let mut model = Model::new();
        let now = Duration::from_secs(1);
        let (mut batch, _) = model.sources[0].take_batch(now, 1).unwrap();
        let updates = TransferUpdates { credited: vec![credited], ..Default::default() };
        model.sources[0].record_updates(&mut batch, &updates, now);
        assert_violation(&model.create_report(), P1, evidence);
    }
}

#[test]
fn unjustified_rejections_are_detected() {
    for reason in
        [IdConflict, InvalidAmount, SameAccount, UnknownAccount, AccountFrozen, InsufficientFunds]
    {
        for to in [1, 3, NEW_ACCOUNT + 1] {
            let mut model = Model::new();
            create_account(&mut model, NEW_ACCOUNT + 1);
            model.reject(Transfer { to, amount: 999_996, ..TRANSFER }, reason);
            assert_violation(&model.create_report(), P1, "does not justify");
        }
    }
}

#[test]
fn wrong_account_operations_are_detected() {
    assert_detected(&[
        (P1, "had to be rejected", |model| model.submit(Transfer { to: 0, ..TRANSFER })),
        (P1, "had to be rejected", |model| model.submit(Transfer { amount: 0, ..TRANSFER })),
        (P1, "had to be rejected", |model| {
            set_frozen(model, true);
            model.submit(TRANSFER);
        }),
        (P1, "repeats a settled id", |model| {
            cancel_transfer(model, ID);
            model.submit(TRANSFER);
        }),
        (P1, "contradicts", |model| {
            model.submit(TRANSFER);
            model.submit(Transfer { amount: 11, ..TRANSFER });
        }),
        (P1, "no client requested", |model| model.append_account_record(Frozen, 0, NO_ID)),
        (P1, "no client requested", |model| {
            model.append_account_record(AccountCreated, NEW_ACCOUNT, NO_ID);
        }),
        (P1, "must create account 30", |model| create_account(model, NEW_ACCOUNT + 3)),
        (P1, "not one-to-one", |model| {
            create_account(model, NEW_ACCOUNT);
            create_account(model, NEW_ACCOUNT + 3);
        }),
        (P1, "created account 30 is lost", |model| {
            create_account(model, NEW_ACCOUNT);
            remove_event(model, AccountCreated);
        }),
        (P1, "last freeze or unfreeze of 0 is lost", |model| {
            set_frozen(model, true);
            remove_event(model, Frozen);
        }),
        (P1, "frozen only in the history", |model| {
            set_frozen(model, true);
            model.states[0].frozen_accounts.clear();
        }),
    ]);
}

#[test]
fn freeze_before_the_baseline_justifies_a_rejection() {
    let mut model = Model::new();
    model.baselines[0].event_count = 9;
    model.reject(TRANSFER, AccountFrozen);
    assert_violation(&model.create_report(), P1, "frozen only in the history");
    model.states[0].frozen_accounts.insert(0);
    assert_eq!(model.create_report().violations, []);
}
