//! Closing accounts: refusals, sweeps, and what a closure waits for.

mod recoveries;

use bursa_protocol::*;

use crate::harness::*;

fn create_cluster(shard_count: u32) -> Cluster {
    let mut cluster = Cluster::new(shard_count, 100);
    cluster.run_blocks(2);
    cluster
}

fn submit_close(cluster: &mut Cluster, request: CloseRequest) -> u64 {
    let shard = get_shard(request.account, cluster.config.shard_count);
    let account = cluster.get_ledger(shard).get_account(request.account);
    let freeze_version = account.map_or(0, |account| account.freeze_version);
    cluster.submit(shard, LedgerOperation::CloseAccount { request, freeze_version })
}

fn create_request(account: AccountId, sweep_to: AccountId) -> CloseRequest {
    CloseRequest { account, sweep_to, may_sweep_frozen: false }
}

fn create_admin_request(account: AccountId, sweep_to: AccountId) -> CloseRequest {
    CloseRequest { may_sweep_frozen: true, ..create_request(account, sweep_to) }
}

fn execute_close(cluster: &mut Cluster, request: CloseRequest) -> Result<Closure, RequestError> {
    let request = submit_close(cluster, request);
    match cluster.wait_for_request(request) {
        Response::Closure(Some(closure)) => Ok(*closure),
        Response::Failed(error) => Err(error),
        response => panic!("{response:?}"),
    }
}

#[track_caller]
fn start_closure(cluster: &mut Cluster, account: AccountId, sweep_to: AccountId) -> Closure {
    execute_close(cluster, create_request(account, sweep_to)).unwrap()
}

fn get_closure(cluster: &mut Cluster, account: AccountId) -> Closure {
    let shard = get_shard(account, cluster.config.shard_count);
    match cluster.execute(shard, LedgerOperation::GetClosure { account }) {
        Response::Closure(Some(closure)) => *closure,
        response => panic!("{response:?}"),
    }
}

fn get_status(cluster: &Cluster, account: AccountId) -> AccountStatus {
    let ledger = cluster.get_ledger(get_shard(account, cluster.config.shard_count));
    ledger.get_account(account).unwrap().status
}

#[track_caller]
fn wait_until_closed(cluster: &mut Cluster, account: AccountId) {
    for _ in 0..40 * TICKS_PER_BLOCK {
        if get_status(cluster, account) == AccountStatus::Closed {
            return assert_eq!(cluster.get_balance(account), 0);
        }
        cluster.run_tick();
    }
    panic!("{:?}", get_closure(cluster, account));
}

fn pay_account(cluster: &mut Cluster, id: u64, from: AccountId, to: AccountId) -> &'static str {
    let results = cluster.execute_transfers(&[create_transfer(id, from, to, 5)], Wait::Saved);
    get_outcomes(&results).first().unwrap_or(&"unavailable")
}

fn set_frozen(cluster: &mut Cluster, account: AccountId) {
    let shard = get_shard(account, cluster.config.shard_count);
    let freeze_version = cluster.get_ledger(shard).get_account(account).unwrap().freeze_version;
    cluster.execute(shard, LedgerOperation::SetFrozen { account, frozen: true, freeze_version });
}

#[test]
fn a_closed_account_is_swept_and_neither_pays_nor_is_paid() {
    for (shard_count, sweep_to) in [(1, 1), (3, 3), (3, 1)] {
        let mut cluster = create_cluster(shard_count);
        assert_eq!(pay_account(&mut cluster, 1, 0, 6), "credited");
        assert_eq!(start_closure(&mut cluster, 0, sweep_to).status, AccountStatus::Closing);
        assert_eq!(pay_account(&mut cluster, 2, 0, 6), "account_closed");
        wait_until_closed(&mut cluster, 0);
        assert_eq!(cluster.get_balance(sweep_to), 2 * BALANCE - 5);
        for payer in [3, 4, 5] {
            assert_eq!(pay_account(&mut cluster, 1, payer, 0), "account_closed");
        }
        assert_eq!(pay_account(&mut cluster, 1, 0, 6), "credited", "a resend keeps its result");

        let closure = start_closure(&mut cluster, 0, sweep_to);
        assert_eq!((closure.status, closure.swept), (AccountStatus::Closed, BALANCE - 5));
        cluster.assert_settled();
        assert!(cluster.run_audit(1).is_ok());
    }
}

#[test]
fn a_closure_waits_for_a_source_that_is_down_and_sweeps_its_receipt() {
    let mut cluster = create_cluster(3);
    cluster.network.blocked.insert((2, 0));
    assert_eq!(pay_account(&mut cluster, 1, 2, 0), "saved");
    start_closure(&mut cluster, 0, 1);
    for shard in [0, 1, 2, 0] {
        cluster.start_leader(shard);
        cluster.run_blocks(4);
    }
    let closure = get_closure(&mut cluster, 0);
    assert_eq!((closure.status, closure.swept), (AccountStatus::Closing, BALANCE));
    assert_eq!(closure.pending_shards, [2]);
    assert_eq!(pay_account(&mut cluster, 2, 2, 0), "account_closed");

    cluster.network.blocked.clear();
    wait_until_closed(&mut cluster, 0);
    assert_eq!(cluster.get_balance(1), 2 * BALANCE + 5);
}

#[test]
fn a_closure_completes_without_a_fee_while_both_shards_are_flooded() {
    let mut cluster = Cluster::new(3, 4);
    for block in 0..60_u64 {
        for (from, to) in [(3, 1), (2, 0), (5, 6)] {
            let create =
                |id| Transfer { max_fee: 70, ..create_transfer(100 * block + id, from, to, 1) };
            cluster.submit_transfers(&Vec::from_iter((0..50).map(create)), Wait::Saved);
        }
        if block == 8 {
            submit_close(&mut cluster, create_request(0, 4));
        }
        cluster.run_blocks(1);
    }
    assert_eq!((get_status(&cluster, 0), cluster.get_balance(0)), (AccountStatus::Closed, 0));
    let records = &cluster.shards[0].history.records;
    let credit_count =
        records.iter().filter(|it| it.kind == RecordKind::Credit && it.to == 0).count();
    assert_eq!(cluster.get_balance(4), 2 * BALANCE + credit_count as u64);
    assert!(records.iter().any(|record| record.fee > 0));
}

#[test]
fn a_sweep_obtains_window_from_a_destination_that_reserves_none() {
    let mut cluster = Cluster::new(4, 1);
    start_closure(&mut cluster, 0, 1);
    wait_until_closed(&mut cluster, 0);
}

#[test]
fn a_bad_request_changes_nothing() {
    use CloseError::*;
    let mut cluster = create_cluster(2);
    start_closure(&mut cluster, 2, 3);
    start_closure(&mut cluster, 5, 3);
    set_frozen(&mut cluster, 4);
    cluster.run_blocks(3);
    for (account, sweep_to, expected) in [
        (1000, 1, RequestError::UnknownAccount(1000)),
        (0, 1000, SweepTargetUnknown(1000).into()),
        (0, 1001, SweepTargetUnknown(1001).into()),
        (0, u64::MAX, SweepTargetUnknown(u64::MAX).into()),
        (0, 2, SweepTargetClosed(2).into()),
        (0, 5, SweepTargetClosed(5).into()),
        (2, 1, SweepTargetConflict { account: 2, sweep_to: 3 }.into()),
        (4, 1, AccountFrozen(4).into()),
        (0, 0, RequestError::Invalid("sweep_to is account 0 itself".into())),
        (0, ISSUER_ACCOUNT, RequestError::Invalid("sweep_to is the system account issuer".into())),
        (ISSUER_ACCOUNT, 0, RequestError::Invalid("account is the system account issuer".into())),
    ] {
        assert_eq!(execute_close(&mut cluster, create_request(account, sweep_to)), Err(expected));
    }
    assert_eq!([0, 4].map(|id| get_status(&cluster, id)), [AccountStatus::Open; 2]);
}

#[test]
fn a_sweep_target_may_be_newer_than_what_the_shard_knows() {
    let mut cluster = create_cluster(2);
    let keys = (0..).map(|index: u32| index.to_string());
    let external_ids = keys.filter(|key| get_external_id_shard(key, 2) == 1).take(1).collect();
    cluster.execute(1, LedgerOperation::CreateAccounts { external_ids });
    start_closure(&mut cluster, 0, 201);
    wait_until_closed(&mut cluster, 0);
    assert_eq!(cluster.get_balance(201), BALANCE);
}

#[test]
fn a_freeze_stops_the_sweep_whoever_resends_the_request() {
    let mut cluster = create_cluster(2);
    submit_close(&mut cluster, create_request(0, 1));
    set_frozen(&mut cluster, 0);
    for resend in [create_admin_request(0, 1), create_request(0, 1)] {
        execute_close(&mut cluster, resend).unwrap();
        cluster.run_blocks(6);
        let Closure { balance, blocked_by, .. } = get_closure(&mut cluster, 0);
        assert_eq!((balance, blocked_by), (BALANCE, Some(SweepBlocker::AccountFrozen)));
    }
    cluster.execute(0, LedgerOperation::SetFrozen { account: 0, frozen: false, freeze_version: 1 });
    wait_until_closed(&mut cluster, 0);
}

#[test]
fn the_permission_to_sweep_a_frozen_account_covers_no_later_freeze() {
    let mut cluster = create_cluster(2);
    let hold = Transfer { max_fee: 600_000, ..create_transfer(1, 0, 3, BALANCE) };
    assert_eq!(execute_hold(&mut cluster, HoldAction::Create, hold), "held");
    set_frozen(&mut cluster, 0);
    execute_close(&mut cluster, create_admin_request(0, 1)).unwrap();
    cluster.execute(0, LedgerOperation::SetFrozen { account: 0, frozen: false, freeze_version: 1 });
    set_frozen(&mut cluster, 0);
    assert_eq!(execute_hold(&mut cluster, HoldAction::Void, create_transfer(1, 0, 0, 0)), "voided");
    cluster.run_blocks(6);
    let Closure { balance, blocked_by, .. } = get_closure(&mut cluster, 0);
    assert_eq!((balance, blocked_by), (BALANCE, Some(SweepBlocker::AccountFrozen)));
}

#[test]
fn a_freeze_refuses_a_later_close_request_of_the_same_entry() {
    let mut cluster = create_cluster(1);
    cluster.submit(0, LedgerOperation::SetFrozen { account: 0, frozen: true, freeze_version: 0 });
    let expected = Err(CloseError::AccountFrozen(0).into());
    assert_eq!(execute_close(&mut cluster, create_request(0, 1)), expected);
}

#[test]
fn only_an_admin_redirects_the_sweep_of_a_frozen_account() {
    let mut cluster = create_cluster(2);
    set_frozen(&mut cluster, 0);
    submit_close(&mut cluster, create_admin_request(0, 2));
    start_closure(&mut cluster, 2, 4);
    cluster.run_blocks(6);
    assert_eq!(get_closure(&mut cluster, 0).blocked_by, Some(SweepBlocker::SweepTargetClosed));

    let expected = Err(CloseError::AccountFrozen(0).into());
    assert_eq!(execute_close(&mut cluster, create_request(0, 6)), expected);
    execute_close(&mut cluster, create_admin_request(0, 4)).unwrap();
    wait_until_closed(&mut cluster, 0);
}

#[test]
fn accounts_that_sweep_to_each_other_stop_until_they_get_another_target() {
    let mut cluster = create_cluster(2);
    submit_close(&mut cluster, create_request(1, 0));
    start_closure(&mut cluster, 0, 1);
    cluster.run_blocks(8);
    let closures = [0, 1].map(|account| get_closure(&mut cluster, account));
    assert_eq!(closures[0].balance + closures[1].balance, 2 * BALANCE);
    for closure in closures.into_iter().filter(|closure| closure.balance > 0) {
        assert_eq!(closure.blocked_by, Some(SweepBlocker::SweepTargetClosed));
        start_closure(&mut cluster, closure.account, 2);
        let late_resend = create_request(closure.account, closure.sweep_to);
        assert!(execute_close(&mut cluster, late_resend).is_err());
    }
    (0..2).for_each(|account| wait_until_closed(&mut cluster, account));
    assert_eq!(cluster.get_balance(2), 3 * BALANCE);
    let closures = [0, 1].map(|account| get_closure(&mut cluster, account));
    let redirected = closures.iter().filter(|closure| closure.sweep_to == 2);
    assert_eq!(redirected.map(|closure| closure.swept).sum::<Amount>(), 2 * BALANCE);
}

#[test]
fn a_rewound_source_copies_the_closure_again_before_it_serves() {
    for is_recovered in [false, true] {
        let mut cluster = create_cluster(2);
        let backup = cluster.shards[1].clone();
        start_closure(&mut cluster, 0, 2);
        wait_until_closed(&mut cluster, 0);
        cluster.shards[1] = backup;
        if is_recovered {
            cluster.recover_shard(1)
        } else {
            cluster.start_leader(1)
        }
        let is_serving = |Shard { ledger, leader, .. }: &Shard| match is_recovered {
            true => ledger.get_recovery_phase() == RecoveryPhase::Open,
            false => leader.as_ref().unwrap().have_peers_confirmed(ledger),
        };
        let tick_count = (0..20 * TICKS_PER_BLOCK).position(|_| {
            cluster.run_tick();
            is_serving(&cluster.shards[1])
        });
        assert!(tick_count.is_some());
        assert_eq!(pay_account(&mut cluster, 1, 1, 0), "account_closed");
    }
}

#[test]
fn what_a_source_without_a_witness_has_paid_fails_the_audit_until_it_is_swept() {
    let mut cluster = create_cluster(2);
    let backup = cluster.shards[1].clone();
    start_closure(&mut cluster, 0, 2);
    wait_until_closed(&mut cluster, 0);
    cluster.shards[1] = backup;
    cluster.start_leader(1);
    assert_eq!(pay_account(&mut cluster, 1, 1, 0), "saved");
    while cluster.get_balance(0) == 0 {
        cluster.run_tick();
    }
    let audit = cluster.run_audit(1);
    assert_eq!((audit.is_ok(), audit.is_balanced(), audit.closed_balances), (false, true, 5));
    cluster.run_blocks(2);
    wait_until_closed(&mut cluster, 0);
    assert!(cluster.run_audit(2).is_ok());
    assert_eq!(cluster.get_balance(2), 2 * BALANCE + 5);
}

#[test]
fn a_delayed_close_request_does_not_sweep_past_a_later_freeze() {
    let mut cluster = create_cluster(1);
    set_frozen(&mut cluster, 0);
    let request = create_admin_request(0, 1);
    let delayed = LedgerOperation::CloseAccount { request, freeze_version: 1 };
    cluster.execute(0, LedgerOperation::SetFrozen { account: 0, frozen: true, freeze_version: 1 });
    let conflict = Response::Failed(RequestError::FreezeVersionConflict(0));
    assert_eq!(cluster.execute(0, delayed), conflict);
    cluster.run_blocks(4);
    assert_eq!(cluster.get_balance(0), BALANCE);
}

#[test]
fn an_unfreeze_reports_a_state_that_its_account_has_had() {
    let create_operation =
        |frozen| LedgerOperation::SetFrozen { account: 0, frozen, freeze_version: 0 };
    // An earlier request of the entry takes the freeze version, even if it changes nothing.
    for earlier_frozen in [None, Some(false), Some(true)] {
        let has_freeze = earlier_frozen == Some(true);
        let mut cluster = create_cluster(1);
        submit_close(&mut cluster, create_admin_request(0, 1));
        if let Some(frozen) = earlier_frozen {
            cluster.submit(0, create_operation(frozen));
        }
        let get_state = |account: &Account| (account.frozen, account.status);
        let reported_state = match cluster.execute(0, create_operation(false)) {
            Response::Accounts(accounts) => accounts[0].as_ref().map(get_state),
            Response::Failed(RequestError::FreezeVersionConflict(0)) => None,
            response => panic!("{response:?}"),
        };
        assert_eq!(reported_state, (!has_freeze).then_some((false, AccountStatus::Open)));
        let account = cluster.get_ledger(0).get_account(0).unwrap();
        assert_eq!(get_state(&account), (has_freeze, AccountStatus::Closing));
    }
}

#[test]
fn a_shard_that_lost_closures_closes_other_accounts_and_sweeps_none_twice() {
    for is_announced in [false, true] {
        let mut cluster = create_cluster(2);
        start_closure(&mut cluster, 0, 1);
        let backup = cluster.shards[0].clone();
        start_closure(&mut cluster, 2, 8);
        wait_until_closed(&mut cluster, 0);
        wait_until_closed(&mut cluster, 2);
        cluster.shards[0] = backup;
        if !is_announced {
            cluster.network.blocked.insert((1, 0));
            cluster.start_leader(0);
            cluster.run_blocks(4);
            cluster.network.blocked.clear();
        }
        cluster.recover_shard(0);
        cluster.run_blocks(8);

        start_closure(&mut cluster, 4, 8);
        [0, 4].into_iter().for_each(|account| wait_until_closed(&mut cluster, account));
        assert_eq!(
            (get_status(&cluster, 2), cluster.get_balance(1)),
            (AccountStatus::Open, 2 * BALANCE)
        );
        for payee in [0, 2, 4] {
            assert_eq!(pay_account(&mut cluster, payee, 1, payee), "account_closed");
        }
        assert_eq!(cluster.run_audit(1).recovery_adjustment, 0);
    }
}

#[test]
fn a_closure_counts_a_restored_sweep_but_no_restored_capture() {
    let mut cluster = create_cluster(2);
    let hold = Transfer { max_fee: 600_000, ..create_transfer(1, 0, 1, BALANCE) };
    execute_hold(&mut cluster, HoldAction::Create, hold);
    start_closure(&mut cluster, 0, 1);
    let backup = cluster.shards[0].clone();
    execute_hold(&mut cluster, HoldAction::Capture, create_transfer(1, 0, 0, 400));
    wait_until_closed(&mut cluster, 0);
    cluster.shards[0] = backup;
    cluster.recover_shard(0);
    wait_until_closed(&mut cluster, 0);
    assert_eq!(get_closure(&mut cluster, 0).swept, BALANCE - 400);
}

#[test]
fn closures_complete_through_lost_and_repeated_messages() {
    let mut cluster = create_cluster(4);
    let network = &mut cluster.network;
    (network.loss_rate, network.duplicate_rate, network.delay_ticks_max) = (0.3, 0.3, 15);
    for account in 0..40 {
        submit_close(&mut cluster, create_request(account, 100 + account % 7));
        let create = |payee| create_transfer(payee, 200 + account, payee, 1);
        cluster.submit_transfers(&Vec::from_iter((0..40).map(create)), Wait::Saved);
        (0..3).for_each(|_| cluster.run_tick());
    }
    (0..40).for_each(|account| wait_until_closed(&mut cluster, account));
    (0..cluster.network.sent.len()).for_each(|index| cluster.deliver_message(index));
    cluster.run_blocks(20);
    assert!((0..40).all(|account| cluster.get_balance(account) == 0));
    cluster.assert_settled();
}

fn execute_hold(cluster: &mut Cluster, action: HoldAction, row: Transfer) -> &'static str {
    let shard = get_shard(row.from, cluster.config.shard_count);
    let request = cluster
        .submit(shard, LedgerOperation::Hold { action, rows: vec![row], wait: Wait::Credited });
    let result = cluster.wait_for_results(request)[0];
    result
        .get_reason_name()
        .unwrap_or(HoldResult::from_row_result(action, result).get_status_name())
}

#[test]
fn a_closure_waits_for_the_holds_of_its_account_and_refuses_those_of_others() {
    use HoldAction::{Capture, Create, Void};
    let mut cluster = create_cluster(2);
    let create_hold = |id, from, to, lifetime_ms| Transfer {
        max_fee: lifetime_ms,
        ..create_transfer(id, from, to, 100)
    };
    for hold in [
        create_hold(1, 0, 3, 60_000),
        create_hold(2, 0, 3, 60_000),
        create_hold(3, 0, 3, 10_000),
        create_hold(4, 3, 0, 60_000),
    ] {
        assert_eq!(execute_hold(&mut cluster, Create, hold), "held");
    }
    start_closure(&mut cluster, 0, 1);
    cluster.run_blocks(6);
    let closure = get_closure(&mut cluster, 0);
    assert_eq!((closure.status, closure.balance, closure.held), (AccountStatus::Closing, 300, 300));

    for (action, row, expected) in [
        (Create, create_hold(5, 0, 3, 60_000), "account_closed"),
        (Create, create_hold(6, 3, 0, 60_000), "account_closed"),
        (Create, create_hold(7, 2, 0, 60_000), "account_closed"),
        (Capture, create_transfer(4, 3, 0, 100), "account_closed"),
        (Void, create_transfer(4, 3, 0, 0), "voided"),
        (Capture, create_transfer(1, 0, 0, 60), "credited"),
        (Void, create_transfer(2, 0, 0, 0), "voided"),
    ] {
        assert_eq!(execute_hold(&mut cluster, action, row), expected, "{row:?}");
    }
    wait_until_closed(&mut cluster, 0);
    assert_eq!([1, 3].map(|id| cluster.get_balance(id)), [2 * BALANCE - 60, BALANCE + 60]);
}

#[test]
fn a_refund_or_a_split_with_a_closed_account_moves_nothing() {
    let mut cluster = create_cluster(3);
    let (purchase, sale) = (create_transfer(1, 0, 1, 5), create_transfer(1, 2, 0, 5));
    for transfer in [purchase, sale] {
        cluster.execute_transfers(&[transfer], Wait::Credited);
    }
    start_closure(&mut cluster, 0, 3);
    wait_until_closed(&mut cluster, 0);

    let create_refund = |Transfer { id, from, to, amount, .. }| {
        DetailedTransfer::from(create_transfer(2, to, from, amount)).with_refund_of(Some(id))
    };
    let create_split = |from, payees: [AccountId; 3]| {
        let legs = payees.map(|to| Leg { to, amount: 1 }).to_vec();
        DetailedTransfer::from_legs(TransferId::from_u128(3), from, legs, 0).unwrap()
    };
    let get_balances = |cluster: &Cluster| Vec::from_iter((0..9).map(|id| cluster.get_balance(id)));
    let expected_balances = get_balances(&cluster);
    for DetailedTransfer { transfer, details } in [
        create_refund(purchase),
        create_refund(sale),
        create_split(4, [7, 5, 0]),
        create_split(6, [3, 0, 5]),
        create_split(0, [3, 4, 5]),
    ] {
        let (transfers, details) = (vec![transfer], vec![details]);
        let operation = LedgerOperation::DetailedTransfer { transfers, details, wait: Wait::Saved };
        let request = cluster.submit(get_shard(transfer.from, 3), operation);
        assert_eq!(
            get_outcomes(&cluster.wait_for_results(request)),
            ["account_closed"],
            "{transfer:?}"
        );
    }
    assert_eq!(get_balances(&cluster), expected_balances);
}

#[test]
fn a_source_that_lacks_several_pages_copies_them_all() {
    let config = LedgerConfig { account_count: 80_000, ..LedgerConfig::new(2, 500) };
    let mut cluster = Cluster::with_options(config, Default::default());
    cluster.network.blocked.insert((0, 1));
    let accounts = Vec::from_iter((2..80_000).step_by(2));
    for accounts in accounts.chunks(4000) {
        for &account in accounts {
            submit_close(&mut cluster, create_request(account, 0));
        }
        cluster.run_blocks(1);
    }
    cluster.network.blocked.clear();
    accounts.into_iter().for_each(|account| wait_until_closed(&mut cluster, account));
    assert_eq!(pay_account(&mut cluster, 1, 1, 79_998), "account_closed");
}

fn set_disk_full(cluster: &mut Cluster, shard: usize) {
    cluster.shards[shard].leader.as_mut().unwrap().set_disk_full(true);
}

#[test]
fn a_closure_completes_on_full_disks() {
    // With a quota of 1, a pair has no base window.
    for (quota, sweep_to) in [(100, 4), (100, 1), (1, 1)] {
        let mut cluster = Cluster::new(4, quota);
        let hold = Transfer { max_fee: 5000, ..create_transfer(1, 0, 8, BALANCE) };
        assert_eq!(execute_hold(&mut cluster, HoldAction::Create, hold), "held");
        start_closure(&mut cluster, 0, sweep_to);
        cluster.run_blocks(6);
        assert_eq!(get_closure(&mut cluster, 0).held, BALANCE);

        cluster.start_leader(0);
        (0..4).for_each(|shard| set_disk_full(&mut cluster, shard));
        wait_until_closed(&mut cluster, 0);
        assert_eq!(cluster.get_balance(sweep_to), 2 * BALANCE);
        assert_eq!(execute_close(&mut cluster, create_request(8, 1)), Err(RequestError::DiskFull));
        assert!(cluster.run_audit(1).is_ok());
    }
}

#[test]
fn a_full_destination_grants_window_for_sweeps_and_not_for_a_flood() {
    // 10 transfers per block are below the quota. 200 congest the destination.
    for transfer_count in [10, 200] {
        let mut cluster = Cluster::new(3, 20);
        set_disk_full(&mut cluster, 1);
        let mut ids = 0..;
        let mut run_flood = |cluster: &mut Cluster, block_count| {
            for _ in 0..block_count * TICKS_PER_BLOCK {
                let ids = ids.by_ref().take(transfer_count / TICKS_PER_BLOCK as usize);
                let create = |id| Transfer { max_fee: 10_000, ..create_transfer(id, 0, 4, 1) };
                cluster.submit_transfers(&Vec::from_iter(ids.map(create)), Wait::Saved);
                cluster.run_tick();
            }
            cluster.get_balance(4) - BALANCE
        };
        let flood_count = run_flood(&mut cluster, 10);
        let accounts = [3, 6, 9, 12, 15];
        for account in accounts {
            submit_close(&mut cluster, create_request(account, 1));
        }
        let added_count = run_flood(&mut cluster, 30) - flood_count;
        assert_eq!(accounts.map(|id| get_status(&cluster, id)), [AccountStatus::Closed; 5]);
        assert_eq!(cluster.get_balance(1), 6 * BALANCE);
        assert!(added_count <= accounts.len() as u64, "added_count is {added_count}");
        assert_eq!(run_flood(&mut cluster, 30), flood_count + added_count);
    }
}

/// Returns the blocks from a close request to `closed`, with a payment to the account `payment_tick`
/// ticks after the request.
fn count_closure_blocks(quota: u64, payment_tick: u64) -> u64 {
    let mut cluster = Cluster::new(8, quota);
    (0..4 * TICKS_PER_BLOCK + 2).for_each(|_| cluster.run_tick());
    let first_height = cluster.get_ledger(0).get_height();
    submit_close(&mut cluster, create_request(0, 1));
    (0..payment_tick).for_each(|_| cluster.run_tick());
    cluster.submit_transfers(&[create_transfer(1, 2, 0, 5)], Wait::Saved);
    wait_until_closed(&mut cluster, 0);
    cluster.get_ledger(0).get_height() - first_height
}

#[test]
fn a_closure_takes_4_blocks_at_most_and_one_more_if_its_last_sweep_waits_for_window() {
    // With a quota of 3, a pair has no base window.
    for (quota, expected) in [(100, 4), (3, 5)] {
        let block_counts = (0..2 * TICKS_PER_BLOCK).map(|tick| count_closure_blocks(quota, tick));
        assert_eq!(block_counts.max(), Some(expected), "quota is {quota}");
    }
}

/// Account 0 closes toward account 1, and holds its whole balance until [`void_hold`].
fn start_closure_with_hold() -> Cluster {
    let mut cluster = Cluster::new(3, 100);
    for shard in &mut cluster.shards {
        shard.leader.as_mut().unwrap().set_cluster_version(ClusterVersion::LATEST);
    }
    cluster.run_blocks(2);
    let hold = Transfer { max_fee: 3_600_000, ..create_transfer(1, 0, 1, BALANCE) };
    assert_eq!(execute_hold(&mut cluster, HoldAction::Create, hold), "held");
    start_closure(&mut cluster, 0, 1);
    cluster
}

fn void_hold(cluster: &mut Cluster) {
    let row = create_void_row(0, create_transfer(1, 0, 1, BALANCE).id);
    assert_eq!(execute_hold(cluster, HoldAction::Void, row), "voided");
    cluster.run_blocks(6);
}

fn seize_money(cluster: &mut Cluster, id: u64, to: AccountId, amount: Amount) -> &'static str {
    let seizure = DetailedTransfer::from(create_transfer(id, 0, to, amount)).into_seizure();
    let (transfers, details, wait) =
        (vec![seizure.transfer], vec![seizure.details], Wait::Credited);
    let request =
        cluster.submit(0, LedgerOperation::Movements { action: None, transfers, details, wait });
    get_outcomes(&cluster.wait_for_results(request))[0]
}

#[test]
fn the_money_of_a_closing_account_can_be_seized_until_it_is_swept() {
    let mut cluster = start_closure_with_hold();
    set_frozen(&mut cluster, 0);
    void_hold(&mut cluster);
    assert_eq!(pay_account(&mut cluster, 2, 0, 2), "account_closed");
    assert_eq!(seize_money(&mut cluster, 3, 2, BALANCE - 1), "credited");
    assert_eq!(seize_money(&mut cluster, 4, 3, 1), "credited");
    wait_until_closed(&mut cluster, 0);
    assert_eq!(get_closure(&mut cluster, 0).swept, 0);
    assert_eq!(seize_money(&mut cluster, 5, 2, 1), "account_closed");
    assert_eq!([1, 2].map(|id| cluster.get_balance(id)), [BALANCE, 2 * BALANCE - 1]);
    assert!(cluster.run_audit(1).is_ok());
}

#[test]
fn a_limit_that_is_set_during_a_closure_blocks_the_sweep_until_it_is_cleared() {
    let mut cluster = start_closure_with_hold();
    let set_limit = |cluster: &mut Cluster, version, day| {
        let limits = DebitLimits([day, None]);
        let response =
            cluster.execute(0, LedgerOperation::SetLimits { account: 0, version, limits });
        assert!(matches!(response, Response::Limits(_)), "{response:?}");
    };
    set_limit(&mut cluster, 0, Some(10));
    void_hold(&mut cluster);
    let Closure { balance, blocked_by, .. } = get_closure(&mut cluster, 0);
    assert_eq!((balance, blocked_by), (BALANCE, Some(SweepBlocker::AccountLimited)));
    set_limit(&mut cluster, 1, None);
    wait_until_closed(&mut cluster, 0);
    assert_eq!(cluster.get_balance(1), 2 * BALANCE);
}

#[test]
fn the_peers_reopen_exactly_the_accounts_whose_closures_a_recovery_has_lost() {
    // The longer log has two pages.
    for (kept_count, has_new_leader) in [(0, false), (3, false), (3, true), (17_000, false)] {
        let config = LedgerConfig { account_count: 60_000, ..create_config(3, 100) };
        let mut cluster = Cluster::with_options(config, Default::default());
        for leader in cluster.shards.iter_mut().filter_map(|shard| shard.leader.as_mut()) {
            leader.set_cluster_version(ClusterVersion(9));
        }
        cluster.run_blocks(2);
        let kept = Vec::from_iter((0..kept_count).map(|index| 6 + 3 * index));
        for accounts in kept.chunks(2000) {
            accounts.iter().for_each(|&id| _ = submit_close(&mut cluster, create_request(id, 0)));
            cluster.run_blocks(1);
        }
        start_closure(&mut cluster, 5, 2);
        kept.iter().chain(&[5]).for_each(|&account| wait_until_closed(&mut cluster, account));
        let backup = cluster.shards[0].clone();
        start_closure(&mut cluster, 3, 0);
        wait_until_closed(&mut cluster, 3);
        cluster.shards[0] = backup;
        cluster.recover_shard(0);
        for _ in 0..40 * TICKS_PER_BLOCK {
            cluster.run_tick();
            if cluster.get_ledger(0).get_recovery_phase() == RecoveryPhase::Open {
                break;
            }
            if has_new_leader && cluster.get_time().unix_ms.is_multiple_of(2000) {
                cluster.start_leader(1);
            }
        }
        cluster.assert_reconciled();
        for payer in [1, 2, 0] {
            let expected = if payer == 0 { "credited" } else { "saved" };
            assert_eq!(pay_account(&mut cluster, 0, payer, 3), expected, "payer {payer}");
            for &payee in [kept.first(), kept.last(), Some(&5)].into_iter().flatten() {
                assert_eq!(pay_account(&mut cluster, payee, payer, payee), "account_closed");
            }
        }
        start_closure(&mut cluster, 3, 0);
        wait_until_closed(&mut cluster, 3);
        assert_eq!(pay_account(&mut cluster, 1, 1, 3), "account_closed");
    }
}
