//! Drafts, and the runs that a shard reserves and pays by itself.

mod memory;
mod outcomes;

use super::*;

const DAY_MS: u64 = PAYROLL_REPEAT_INTERVAL_MS;
const TERMS: DraftTerms =
    DraftTerms { row_count: 1, expected_total: 10, execute_at_ms: None, max_fee: 0 };

fn create_run_operation(name: &str, action: RunAction) -> LedgerOperation {
    LedgerOperation::PayrollRun(RunRequest { payer: PAYER, batch_name: name.into(), action }.into())
}

fn create_start(id: RunId) -> RunStart {
    RunStart {
        id,
        page_count: 1,
        digest: [1; 32],
        allows_repeated_payee: true,
        ..Default::default()
    }
}

fn parse_status(response: Response) -> Result<PayrollStatus, RunRefusal> {
    match response {
        Response::Payroll(PayrollResponse::Status(status)) => Ok(*status),
        Response::Payroll(PayrollResponse::Refused(refusal)) => Err(refusal),
        response => panic!("{response:?}"),
    }
}

fn create_page(byte: u8, revision: u64) -> RunAction {
    let page = DraftPage { total: RowTotal { row_count: 1, amount: 10 }, rows: vec![byte].into() };
    RunAction::StoreDraftPage { index: 0, page, revision }
}

fn activate_runs(mut cluster: Cluster) -> Cluster {
    for shard in &mut cluster.shards {
        shard.leader.as_mut().unwrap().set_cluster_version(ClusterVersion::LATEST);
    }
    cluster.run_blocks(2);
    cluster
}

impl Cluster {
    fn send_action(&mut self, name: &str, action: RunAction) -> Result<PayrollStatus, RunRefusal> {
        parse_status(self.execute(0, create_run_operation(name, action)))
    }

    /// Returns the draft's revision.
    fn open_draft(&mut self, name: &str) -> u64 {
        let open = RunAction::OpenDraft { terms: TERMS, replaces_committed: false, revision: 0 };
        self.send_action(name, open).unwrap().draft.unwrap().revision
    }

    fn get_run(&mut self, name: &str) -> RunSummary {
        self.send_action(name, RunAction::GetStatus).unwrap().run.unwrap()
    }

    /// Opens the batch, and stores a row of `amount` for each of `payees` under `run_id`.
    fn store_run(&mut self, name: &str, run_id: RunId, payees: &[AccountId], amount: Amount) {
        let opening = PayrollOpening { allows_same_content: true, ..create_opening(name, 1) };
        assert_eq!(self.open_batch(name, opening), []);
        let first_id = u64::from(name.as_bytes()[0]) << 32;
        let create_row = |(id, &to)| create_transfer(id, PAYER, to, amount);
        let mut transfers = Vec::from_iter((first_id..).zip(payees).map(create_row));
        transfers.sort_by_key(|row| get_shard(row.to, self.config.shard_count));
        self.send_action(name, RunAction::StorePayments { run_id, index: 0, transfers }).unwrap();
    }

    fn start_run(&mut self, name: &str, start: RunStart) -> Result<RunState, RunRefusal> {
        Ok(self.send_action(name, RunAction::Start(start.into()))?.run.unwrap().state)
    }

    /// Starts a run of two rows that is due after `delay_ms`.
    fn schedule_run(&mut self, name: &str, amount: Amount, delay_ms: u64) {
        self.store_run(name, 1, &[1, 2], amount);
        let execute_at_ms = Some(self.get_time().unix_ms + delay_ms);
        let start = RunStart { execute_at_ms, ..create_start(1) };
        assert_eq!(self.start_run(name, start), Ok(RunState::Scheduled));
    }

    fn get_reserved(&self) -> Amount {
        self.get_ledger(0).get_account(PAYER).unwrap().held
    }

    fn set_payer_frozen(&mut self, frozen: bool) {
        let freeze_version = self.get_ledger(0).get_account(PAYER).unwrap().freeze_version;
        self.execute(0, LedgerOperation::SetFrozen { account: PAYER, frozen, freeze_version });
    }

    fn pay_plainly(&mut self, id: u64, amount: Amount) -> &'static str {
        let transfer = create_transfer(id, PAYER, 6, amount);
        get_outcomes(&self.execute_transfers(&[transfer], Wait::Credited))[0]
    }
}

#[test]
fn a_run_pays_each_row_once_through_failovers_while_other_debits_get_only_the_rest() {
    for seed in 0..20 {
        let (mut cluster, mut random) =
            (activate_runs(Cluster::new(3, 40)), StdRng::seed_from_u64(seed));
        let payees = Vec::from_iter(1..300);
        cluster.store_run("jan", 1, &payees, 3000);
        let start = RunStart { allows_repeated_payee: false, ..create_start(1) };
        assert_eq!(cluster.start_run("jan", start), Ok(RunState::Paying));
        (cluster.network.loss_rate, cluster.commit_ticks) = (0.05, 1 + seed % 3);
        for id in 0..600 {
            cluster.submit_transfers(&[create_transfer(id, PAYER, 1, 1000)], Wait::Saved);
            cluster.run_tick();
            if random.random_ratio(1, 25) {
                let shard = random.random_range(0..3);
                cluster.stop_leader(shard, random.random());
                cluster.start_leader(shard);
            }
        }
        cluster.network.loss_rate = 0.0;
        cluster.run_blocks(60);
        let run = cluster.get_run("jan");
        assert_eq!((run.state, run.is_credited), (RunState::Complete, true), "seed {seed}");
        assert_eq!(
            (run.paid, run.replayed_count),
            (RowTotal { row_count: 299, amount: 897_000 }, 0)
        );
        assert!((2..300).all(|payee| cluster.get_balance(payee) == BALANCE + 3000));
        assert_eq!((cluster.get_balance(PAYER), cluster.get_reserved()), (0, 0), "seed {seed}");
        assert!(cluster.get_page("jan").batches[0].is_complete);
        cluster.assert_settled();
    }
}

#[test]
fn a_debit_in_the_entry_of_a_reserved_row_can_spend_exactly_the_unreserved_funds() {
    let mut cluster = activate_runs(Cluster::new(1, 1000));
    cluster.store_run("jan", 1, &[1], BALANCE - 5);
    cluster.start_run("jan", create_start(1)).unwrap();
    cluster.poll_payroll(0);
    let transfers = [create_transfer(1, PAYER, 2, 6), create_transfer(2, PAYER, 2, 5)];
    let results = cluster.execute_transfers(&transfers, Wait::Saved);
    assert_eq!(get_outcomes(&results), ["insufficient_funds", "credited"]);
    assert_eq!(cluster.get_run("jan").paid.row_count, 1);
}

#[test]
fn neither_a_hold_nor_a_burn_nor_the_fee_of_a_row_takes_reserved_money() {
    let mut cluster = activate_runs(Cluster::new(2, 10));
    cluster.store_run("jan", 1, &[1; 400], BALANCE / 400 - 1);
    let execute_at_ms = Some(cluster.get_time().unix_ms + 3000);
    cluster.start_run("jan", RunStart { execute_at_ms, max_fee: 1000, ..create_start(1) }).unwrap();
    let rows = vec![Transfer { max_fee: 60_000, ..create_transfer(1, PAYER, 2, 401) }];
    let hold = LedgerOperation::Hold { action: HoldAction::Create, rows, wait: Wait::Saved };
    let burn = create_transfer(2, PAYER, ISSUER_ACCOUNT, 401);
    for request in [cluster.submit(0, hold), cluster.submit_transfers(&[burn], Wait::Saved)] {
        assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["insufficient_funds"]);
    }
    // The quota congests the destination, so the rows bid until the unreserved 400 are spent.
    cluster.run_blocks(600);
    let run = cluster.get_run("jan");
    assert_eq!((run.state, run.paid.row_count), (RunState::Complete, 400), "{run:?}");
    assert!(run.fees > 0 && run.fees + u128::from(cluster.get_balance(PAYER)) == 400, "{run:?}");
}

#[test]
fn two_runs_of_one_entry_cannot_reserve_the_same_funds() {
    let mut cluster = activate_runs(Cluster::new(2, 1000));
    for name in ["a", "b"] {
        cluster.store_run(name, 1, &[1, 2], 300_000);
    }
    let requests = ["a", "b"].map(|name| {
        cluster.submit(0, create_run_operation(name, RunAction::Start(create_start(1).into())))
    });
    let refusals = requests.map(|request| parse_status(cluster.wait_for_request(request)).err());
    let refusal = RunRefusal::InsufficientFunds { required: 600_000, available: 400_000 };
    assert_eq!(refusals, [None, Some(refusal)]);
    cluster.run_blocks(4);
    assert_eq!((cluster.get_balance(PAYER), cluster.get_reserved()), (400_000, 0));
}

#[test]
fn of_two_starts_of_a_batch_one_wins_and_a_delayed_copy_starts_nothing() {
    let mut cluster = activate_runs(Cluster::new(2, 1000));
    (1..=2).for_each(|run_id| cluster.store_run("jan", run_id, &[1, 2], 10));
    let requests = [1, 2, 1].map(|id| {
        cluster.submit(0, create_run_operation("jan", RunAction::Start(create_start(id).into())))
    });
    let refusals = requests.map(|request| parse_status(cluster.wait_for_request(request)).err());
    assert_eq!(refusals, [None, Some(RunRefusal::OtherRun), None]);
    cluster.run_blocks(4);

    // The rows keep their ids, so a later run finds them paid.
    cluster.store_run("jan", 3, &[1, 2], 10);
    cluster.start_run("jan", RunStart { previous_id: Some(1), ..create_start(3) }).unwrap();
    cluster.run_blocks(4);
    assert_eq!(cluster.get_run("jan").replayed_count, 2);
    cluster.store_run("jan", 1, &[1, 2], 10);
    assert_eq!(cluster.start_run("jan", create_start(1)), Err(RunRefusal::OtherRun));
    assert_eq!((cluster.get_balance(PAYER), cluster.get_reserved()), (BALANCE - 20, 0));
}

#[test]
fn a_dead_destination_delays_only_its_rows_and_none_is_paid_after_a_cancel() {
    let mut cluster = activate_runs(Cluster::new(3, 20));
    cluster.stop_leader(2, false);
    cluster.store_run("jan", 1, &Vec::from_iter(1..300), 10);
    cluster.start_run("jan", create_start(1)).unwrap();
    cluster.run_blocks(40);
    assert!((1..300).filter(|it| it % 3 != 2).all(|it| cluster.get_balance(it) == BALANCE + 10));
    let run = cluster.get_run("jan");
    assert!(run.pending.row_count > 0 && run.retry_reason.is_some(), "{run:?}");
    assert_eq!(u128::from(cluster.get_reserved()), run.pending.amount);
    cluster.start_leader(2);
    assert!(cluster.run_audit(1).is_ok());

    let run = cluster.send_action("jan", RunAction::Cancel { run_id: None }).unwrap().run.unwrap();
    assert!(run.pending.row_count > 0);
    assert_eq!((run.state, cluster.get_reserved()), (RunState::Cancelled(CancelCause::Request), 0));
    cluster.run_blocks(40);
    assert_eq!(u128::from(BALANCE - cluster.get_balance(PAYER)), run.paid.amount);
    cluster.assert_settled();
}

#[test]
fn a_freeze_pauses_a_reserved_run_and_refuses_a_new_one() {
    let mut cluster = activate_runs(Cluster::new(2, 1000));
    cluster.schedule_run("jan", 10, 2000);
    cluster.set_payer_frozen(true);
    cluster.store_run("bonus", 1, &[1], 10);
    assert_eq!(cluster.start_run("bonus", create_start(1)), Err(RunRefusal::PayerFrozen));
    cluster.run_blocks(20);
    let run = cluster.get_run("jan");
    assert_eq!((run.pending.row_count, run.retry_reason), (2, Some(RetryReason::AccountFrozen)));
    cluster.set_payer_frozen(false);
    cluster.run_blocks(8);
    assert_eq!(cluster.get_run("jan").paid.row_count, 2);
}

#[test]
fn closing_the_payer_cancels_its_scheduled_run_and_sweeps_the_reservation() {
    let mut cluster = activate_runs(Cluster::new(2, 1000));
    cluster.schedule_run("jan", 10, DAY_MS);
    let request = CloseRequest { account: PAYER, sweep_to: 4, may_sweep_frozen: false };
    cluster.execute(0, LedgerOperation::CloseAccount { request, freeze_version: 0 });
    cluster.run_blocks(10);
    assert_eq!(cluster.get_run("jan").state, RunState::Cancelled(CancelCause::PayerClosed));
    assert_eq!(cluster.get_ledger(0).get_account(PAYER).unwrap().status, AccountStatus::Closed);
    assert_eq!(cluster.get_balance(4), 2 * BALANCE);
}

#[test]
fn a_recovery_cancels_the_runs_and_the_next_one_needs_a_release() {
    let mut cluster = activate_runs(Cluster::new(2, 1000));
    cluster.schedule_run("jan", 10, 3000);
    cluster.recover_shard(0);
    cluster.run_blocks(30);
    assert_eq!(cluster.get_run("jan").state, RunState::Cancelled(CancelCause::Recovery));
    assert_eq!((cluster.get_balance(PAYER), cluster.get_reserved()), (BALANCE, 0));

    let start = RunStart { previous_id: Some(1), ..create_start(2) };
    let current =
        RunStart { expected_recovery: cluster.get_page("").last_recovery, ..start.clone() };
    for (start, expected) in [
        (RunStart { pays_pending: true, ..start }, Err(RunRefusal::NotOpen)),
        (current.clone(), Err(RunRefusal::NeedsRelease)),
        (RunStart { pays_pending: true, ..current }, Ok(RunState::Paying)),
    ] {
        cluster.store_run("jan", 2, &[1, 2], 10);
        assert_eq!(cluster.start_run("jan", start), expected);
    }
    cluster.run_blocks(4);
    assert_eq!(cluster.get_balance(PAYER), BALANCE - 20);
}

#[test]
fn a_run_that_is_scheduled_beyond_the_retention_keeps_its_guards_and_its_reservation() {
    let mut cluster = activate_runs(create_slow_cluster(create_config(2, 1000)));
    cluster.schedule_run("jan", BALANCE / 2, 9 * DAY_MS);
    cluster.run_for_ms(9 * DAY_MS - EXPIRY_DELAY_MS);
    assert_eq!(cluster.pay_plainly(1, 1), "insufficient_funds");
    let conflicts = cluster.open_batch("other", create_opening("other", 1));
    assert_eq!(conflicts, [(Conflict::SameContent, "jan".into())]);
    cluster.run_for_ms(2 * EXPIRY_DELAY_MS);
    assert_eq!((cluster.get_run("jan").state, cluster.get_balance(PAYER)), (RunState::Complete, 0));
}

#[test]
fn an_open_draft_expires_after_a_day_and_a_committed_one_a_week_after_its_run() {
    let mut cluster = activate_runs(create_slow_cluster(create_config(1, 1000)));
    let open = RunAction::OpenDraft { terms: TERMS, replaces_committed: false, revision: 0 };
    cluster.send_action("open", open.clone()).unwrap();
    let draft_version = cluster.send_action("jan", open).unwrap().draft.map(|it| it.version);
    cluster.store_run("jan", 1, &[1], 10);
    cluster.start_run("jan", RunStart { draft_version, ..create_start(1) }).unwrap();
    let margin_ms = 70 * u64::from(SLOW_BLOCK_INTERVAL_MS) + EXPIRY_DELAY_MS;
    for (duration_ms, expected) in [
        (DAY_MS - margin_ms, [true, true]),
        (2 * margin_ms, [false, true]),
        (6 * DAY_MS, [false, false]),
    ] {
        cluster.run_for_ms(duration_ms);
        let statuses =
            ["open", "jan"].map(|it| cluster.send_action(it, RunAction::GetStatus).unwrap());
        assert_eq!(statuses.map(|status| status.draft.is_some()), expected);
    }
    assert_eq!(cluster.get_run("jan").state, RunState::Complete);
}

#[test]
fn a_draft_that_changes_or_is_cancelled_during_its_commit_starts_no_run() {
    for is_cancel in [false, true] {
        let mut cluster = activate_runs(Cluster::new(1, 1000));
        let revision = cluster.open_draft("jan");
        let draft = cluster.send_action("jan", create_page(1, revision)).unwrap().draft.unwrap();
        let draft_version = Some(draft.version);
        let change = match is_cancel {
            true => RunAction::Cancel { run_id: None },
            false => create_page(2, draft.revision),
        };
        cluster.store_run("jan", 1, &[1], 10);
        // Both arrive for the same entry.
        cluster.submit(0, create_run_operation("jan", change));
        let start = RunStart { draft_version, ..create_start(1) };
        assert_eq!(cluster.start_run("jan", start), Err(RunRefusal::DraftChanged));
        cluster.run_blocks(2);
        assert_eq!(cluster.get_balance(PAYER), BALANCE);
    }
}

#[test]
fn of_two_writes_of_a_page_with_one_revision_only_the_first_is_applied() {
    let mut cluster = activate_runs(Cluster::new(1, 1000));
    let revision = cluster.open_draft("jan");
    // Both arrive for the same entry.
    cluster.submit(0, create_run_operation("jan", create_page(1, revision)));
    let result = cluster.send_action("jan", create_page(2, revision));
    assert_eq!(result, Err(RunRefusal::RevisionConflict));
    let draft = cluster.send_action("jan", create_page(1, revision)).unwrap().draft.unwrap();

    // A write that changes no row supersedes a delayed one too, and disturbs no commit.
    let repeated =
        cluster.send_action("jan", create_page(1, draft.revision)).unwrap().draft.unwrap();
    assert_eq!((repeated.version, repeated.change_revision), (draft.version, draft.revision));
    for revision in [draft.revision, repeated.revision + 1] {
        let result = cluster.send_action("jan", create_page(2, revision));
        assert_eq!(result, Err(RunRefusal::RevisionConflict));
    }
}

#[test]
fn a_delayed_cancel_keeps_a_later_draft_of_its_batch() {
    let mut cluster = activate_runs(Cluster::new(1, 1000));
    let cancel = RunAction::CancelBatch { revision: cluster.open_draft("jan") };
    let status = cluster.send_action("jan", cancel.clone()).unwrap();
    assert_eq!(status.draft.unwrap().stage, DraftStage::Discarded);
    assert_eq!(cluster.send_action("jan", cancel.clone()).as_ref(), Ok(&status));
    let revision = status.get_revision();
    let open = RunAction::OpenDraft { terms: TERMS, replaces_committed: false, revision };
    let status = cluster.send_action("jan", open).unwrap();
    assert_eq!(cluster.send_action("jan", cancel), Err(RunRefusal::RevisionConflict));
    assert_eq!(cluster.send_action("jan", RunAction::GetStatus), Ok(status));
}

#[test]
fn a_delayed_cancel_keeps_a_later_run_of_a_file() {
    for has_draft in [false, true] {
        let mut cluster = activate_runs(Cluster::new(1, 1000));
        let cancel_batch = |cluster: &mut Cluster| {
            let revision = cluster.send_action("jan", RunAction::GetStatus).unwrap().get_revision();
            cluster.send_action("jan", RunAction::CancelBatch { revision }).unwrap();
            revision
        };
        let draft_version = has_draft.then(|| {
            cluster.open_draft("jan");
            cluster.send_action("jan", RunAction::GetStatus).unwrap().draft.unwrap().version
        });
        let execute_at_ms = Some(cluster.get_time().unix_ms + DAY_MS);
        cluster.store_run("jan", 1, &[1], 10);
        let start = RunStart { draft_version, execute_at_ms, ..create_start(1) };
        cluster.start_run("jan", start).unwrap();
        // The second one has the revision that the first has left.
        let revisions = [cancel_batch(&mut cluster), {
            cluster.send_action("jan", RunAction::GetStatus).unwrap().get_revision()
        }];
        cluster.store_run("jan", 2, &[1], 10);
        let start = RunStart { previous_id: Some(1), execute_at_ms, ..create_start(2) };
        cluster.start_run("jan", start).unwrap();
        for revision in revisions {
            let result = cluster.send_action("jan", RunAction::CancelBatch { revision });
            assert_eq!(result, Err(RunRefusal::RevisionConflict));
        }
        assert_eq!(cluster.get_run("jan").state, RunState::Scheduled);
        cancel_batch(&mut cluster);
        assert_eq!(cluster.get_run("jan").state, RunState::Cancelled(CancelCause::Request));
    }
}

#[test]
fn a_cancel_of_a_complete_draft_fails_a_commit_that_has_checked_its_revision() {
    let mut cluster = activate_runs(Cluster::new(1, 1000));
    cluster.open_draft("jan");
    let draft = cluster.send_action("jan", RunAction::GetStatus).unwrap().draft.unwrap();
    let draft_version = Some(draft.version);
    let start = RunStart { draft_version, page_count: 0, ..create_start(1) };
    assert_eq!(cluster.start_run("jan", start), Ok(RunState::Complete));

    let revision = cluster.send_action("jan", RunAction::GetStatus).unwrap().get_revision();
    let status = cluster.send_action("jan", RunAction::CancelBatch { revision }).unwrap();
    assert_eq!(status.run.unwrap().start.draft_version, status.draft.map(|it| it.version));
    cluster.store_run("jan", 2, &[1], 10);
    let start = RunStart { draft_version, previous_id: Some(1), ..create_start(2) };
    assert_eq!(cluster.start_run("jan", start), Err(RunRefusal::DraftChanged));
}

#[test]
fn drafts_count_against_the_memory_of_their_payer_until_they_are_cancelled() {
    let config = LedgerConfig { initial_balance: 0, ..create_config(1, 1000) };
    let mut cluster = activate_runs(Cluster::with_options(config, Default::default()));
    let mut fill_draft = |name| {
        let revision = cluster.open_draft(name);
        let total = RowTotal { row_count: 1, amount: 1 };
        let page = DraftPage { total, rows: vec![0; 1 << 20].into() };
        let stored_count = (0..100).position(|index| {
            let action = RunAction::StoreDraftPage { index, page: page.clone(), revision };
            matches!(cluster.execute(0, create_run_operation(name, action)), Response::Failed(_))
        });
        cluster.send_action(name, RunAction::Cancel { run_id: None }).unwrap();
        stored_count
    };
    // An unfunded payer has 8 MiB.
    assert_eq!([fill_draft("a"), fill_draft("b")], [Some(7); 2]);
}

#[test]
fn a_run_uses_the_spending_limit_at_its_start_and_then_pays_every_row() {
    let mut cluster = activate_runs(Cluster::new(2, 1000));
    let create_limit = |version, amount| LedgerOperation::SetLimits {
        account: PAYER,
        version,
        limits: DebitLimits([Some(amount), None]),
    };
    cluster.execute(0, create_limit(0, 25));
    cluster.schedule_run("jan", 10, 5000);
    cluster.store_run("bonus", 1, &[1], 10);
    let expected = Err(RunRefusal::LimitExceeded { required: 10, remaining: 5 });
    assert_eq!(cluster.start_run("bonus", create_start(1)), expected);

    // Neither a lower limit nor a seizure takes what is reserved.
    cluster.execute(0, create_limit(1, 0));
    let DetailedTransfer { transfer, details } =
        DetailedTransfer::from(create_transfer(1, PAYER, 4, BALANCE - 19)).into_seizure();
    let (transfers, details, wait) = (vec![transfer], vec![details], Wait::Saved);
    let request =
        cluster.submit(0, LedgerOperation::Movements { action: None, transfers, details, wait });
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["insufficient_funds"]);
    cluster.run_blocks(20);
    assert_eq!(cluster.get_balance(PAYER), BALANCE - 20);
}

#[test]
fn a_later_run_is_credited_only_once_the_rows_of_the_earlier_one_are() {
    let mut cluster = activate_runs(Cluster::new(2, 1000));
    cluster.store_run("jan", 1, &[1], 10);
    cluster.stop_leader(1, false);
    cluster.start_run("jan", create_start(1)).unwrap();
    cluster.run_blocks(1);
    assert_eq!(cluster.get_run("jan").paid.row_count, 1);
    let start = RunStart { previous_id: Some(1), page_count: 0, ..create_start(2) };
    assert_eq!(cluster.start_run("jan", start), Ok(RunState::Complete));
    assert!(!cluster.get_run("jan").is_credited);
    cluster.start_leader(1);
    cluster.run_blocks(20);
    assert!(cluster.get_run("jan").is_credited);
}

#[test]
fn a_new_leader_does_not_deny_the_credit_of_a_complete_run() {
    let config = LedgerConfig { block_interval_ms: 5000, ..create_config(2, 1000) };
    let mut cluster = activate_runs(Cluster::with_options(config, Default::default()));
    cluster.store_run("jan", 1, &[1], 10);
    cluster.start_run("jan", create_start(1)).unwrap();
    let is_row_credited = |Shard { ledger, history, leader, .. }: &Shard| {
        let events = history.iter_events(0..history.records.len() as u64);
        let debits = Vec::from_iter(events.filter(|it| it.record.kind == RecordKind::Debit));
        let status = bursa_ledger::ResultReader::new(ledger, leader.as_ref())
            .get_transfer_status(&debits)
            .unwrap();
        status.is_some_and(|it| matches!(it.result, TransferResult::Credited { .. }))
    };
    while !is_row_credited(&cluster.shards[0]) {
        cluster.run_tick();
    }
    cluster.stop_leader(1, false);
    cluster.network.blocked.insert((1, 0));
    cluster.start_leader(0);
    assert!(!cluster.get_ledger(0).get_undelivered_messages().is_empty(), "the report was early");
    let request = cluster.submit(0, create_run_operation("jan", RunAction::GetStatus));
    cluster.run_blocks(2);
    cluster.network.blocked.clear();
    cluster.start_leader(1);
    assert!(parse_status(cluster.wait_for_request(request)).unwrap().run.unwrap().is_credited);
}
