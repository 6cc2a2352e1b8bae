//! Later assets, groups and house accounts.

mod limits;

use bursa_protocol::*;

use crate::harness::*;

pub const USD: AssetId = 1;
pub const JPY: AssetId = 2;
const USD_FEE_CEILING: Amount = 100;

/// Tells each leader of version 8 and of both assets.
pub fn announce_assets(cluster: &mut Cluster) {
    let mut map = ClusterMap::new(TransferId::nil(), cluster.config);
    for (code, fee_ceiling) in [("USD", USD_FEE_CEILING), ("JPY", 1_000_000)] {
        map.add_asset(&Asset { code: code.into(), decimals: 2, fee_ceiling }).unwrap();
    }
    for leader in cluster.shards.iter_mut().filter_map(|shard| shard.leader.as_mut()) {
        leader.set_cluster_version(ClusterVersion(8));
        leader.set_assets(&map);
    }
    cluster.run_blocks(3);
}

pub fn create_cluster(shard_count: u32, receipt_quota: u64) -> Cluster {
    let mut cluster = Cluster::new(shard_count, receipt_quota);
    announce_assets(&mut cluster);
    cluster
}

fn create_accounts(
    cluster: &mut Cluster,
    group: &AccountGroup,
    keys: &[(&str, AssetId)],
) -> Result<Vec<CreatedAccount>, RequestError> {
    let create = |&(external_id, asset): &(&str, AssetId)| NewAccount {
        key: AccountKey { group: Some(group.clone()), external_id: external_id.into() },
        asset,
    };
    let operation =
        LedgerOperation::CreateGroupAccounts { accounts: keys.iter().map(create).collect() };
    match cluster.execute(group.get_shard(cluster.config.shard_count), operation) {
        Response::AccountsCreated(created) => Ok(created),
        Response::Failed(error) => Err(error),
        response => panic!("{response:?}"),
    }
}

/// Creates a house account, and mints `balance` to it.
pub fn open_account(
    cluster: &mut Cluster,
    shard: ShardId,
    asset: AssetId,
    balance: Amount,
) -> AccountId {
    let name = format!("{}", cluster.get_time().unix_ms);
    let id =
        create_accounts(cluster, &AccountGroup::House(shard), &[(&name, asset)]).unwrap()[0].id;
    if balance > 0 {
        assert_eq!(pay(cluster, id, get_issuer_account(asset), id, balance), "credited");
    }
    id
}

pub fn pay(
    cluster: &mut Cluster,
    id: u64,
    from: AccountId,
    to: AccountId,
    amount: Amount,
) -> &'static str {
    let results =
        cluster.execute_transfers(&[create_transfer(id, from, to, amount)], Wait::Credited);
    get_outcomes(&results)[0]
}

fn get_group(cluster: &mut Cluster, group: AccountGroup) -> Vec<AccountId> {
    let shard = group.get_shard(cluster.config.shard_count);
    let response = cluster.execute(shard, LedgerOperation::GetGroup { group, external_id: None });
    let accounts = <ops::groups::GetGroup as ops::Operation>::parse_response(response).unwrap();
    accounts.iter().map(|account| account.id).collect()
}

#[test]
fn a_payment_stays_within_its_asset_and_needs_an_existing_payee() {
    for shard_count in [2, 3] {
        let mut cluster = create_cluster(shard_count, 100);
        let payer = open_account(&mut cluster, 1, USD, 100);
        let [local, remote] = [1, 0].map(|shard| open_account(&mut cluster, shard, USD, 0));
        let [local_jpy, remote_jpy] = [1, 0].map(|shard| open_account(&mut cluster, shard, JPY, 0));
        let step = LATER_ASSET_STRIDE * u64::from(shard_count);
        let cases = [
            (payer, local, "credited"),
            (payer, remote, "credited"),
            (payer, get_issuer_account(USD), "credited"),
            (payer, get_asset_fee_account(USD, 0), "credited"),
            (payer, local + step, "unknown_account"),
            (payer, remote + step, "unknown_account"),
            (payer, get_recovery_account(USD), "unknown_account"),
            (payer, local_jpy, "asset_mismatch"),
            (payer, remote_jpy, "asset_mismatch"),
            (payer, 0, "asset_mismatch"),
            (payer, ISSUER_ACCOUNT, "asset_mismatch"),
            (payer, get_fee_account(1), "asset_mismatch"),
            (1, local, "asset_mismatch"),
            (ISSUER_ACCOUNT, payer, "asset_mismatch"),
            (get_issuer_account(JPY), payer, "asset_mismatch"),
        ];
        for (id, (from, to, expected)) in (0..).zip(cases) {
            assert_eq!(pay(&mut cluster, id, from, to, 10), expected, "{from} to {to}");
            // A new leader knows the payees only from feedback.
            (0..shard_count).for_each(|shard| cluster.start_leader(shard));
        }
        let audit = cluster.run_audit(1);
        let AssetTotals { supply, balances, fees, .. } = audit.get_totals(USD);
        assert_eq!((audit.is_ok(), supply, balances, fees), (true, 90, 80, 10));
        assert_eq!(audit.supply, i128::from(cluster.config.account_count * BALANCE));
    }
}

#[test]
fn a_payment_to_a_rounded_id_reaches_no_other_account() {
    for shard_count in [1, 3, 10] {
        let mut cluster = create_cluster(shard_count, 100);
        let payer = open_account(&mut cluster, 0, USD, 100);
        let payees = Vec::from_iter(
            (0..30).map(|index| open_account(&mut cluster, index % shard_count, USD, 0)),
        );
        for (id, payee) in (0..).zip(payees).filter(|(_, payee)| payee % 10 != 0) {
            let rounded_ids = [payee / 10 * 10, payee.next_multiple_of(10)];
            for (id, rounded) in (2 * id..).zip(rounded_ids) {
                assert_eq!(pay(&mut cluster, id, payer, rounded, 1), "unknown_account", "{payee}");
            }
        }
        assert_eq!(cluster.get_balance(payer), 100);
    }
}

#[test]
fn before_version_8_an_id_of_a_later_asset_is_an_unknown_account() {
    let mut cluster = Cluster::new(2, 100);
    let [account, remote] = [0, 1].map(|shard| get_later_account(USD, 0, shard, 2));
    for (id, to) in (0..).zip([account, remote, get_issuer_account(USD)]) {
        assert_eq!(pay(&mut cluster, id, 1, to, 1), "unknown_account");
    }
    assert_eq!(pay(&mut cluster, 0, get_issuer_account(USD), account, 1), "unknown_account");
}

#[test]
fn a_hold_and_a_closure_refuse_another_asset() {
    let mut cluster = create_cluster(2, 100);
    let payer = open_account(&mut cluster, 0, USD, 100);
    let [target, other] = [USD, JPY].map(|asset| open_account(&mut cluster, 1, asset, 0));
    let hold =
        Hold { id: TransferId::max(), from: payer, to: other, amount: 5, expires_in_ms: 9000 };
    let (action, rows) = (HoldAction::Create, vec![hold.to_row()]);
    let request = cluster.submit(0, LedgerOperation::Hold { action, rows, wait: Wait::Saved });
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["asset_mismatch"]);

    // The leader has yet to hear of the target.
    cluster.start_leader(0);
    let responses = [other, target + 20, target].map(|sweep_to| {
        let request = CloseRequest { account: payer, sweep_to, may_sweep_frozen: false };
        cluster.execute(0, LedgerOperation::CloseAccount { request, freeze_version: 0 })
    });
    assert!(matches!(responses[0], Response::Failed(RequestError::Invalid(_))), "{responses:?}");
    assert_eq!(responses[1], Response::Failed(CloseError::SweepTargetUnknown(target + 20).into()));
    cluster.run_blocks(8);
    assert_eq!([payer, target].map(|id| cluster.get_balance(id)), [0, 100]);
    assert_eq!(cluster.get_ledger(0).get_account(payer).unwrap().status, AccountStatus::Closed);
}

#[test]
fn an_audit_counts_a_receipt_in_flight_for_its_own_asset() {
    let mut cluster = create_cluster(2, 100);
    let [payer, payee] = [0, 1].map(|shard| open_account(&mut cluster, shard, USD, 100));
    cluster.network.blocked.insert((0, 1));
    let transfers = [create_transfer(1, 0, 1, 7), create_transfer(1, payer, payee, 30)];
    assert_eq!(get_outcomes(&cluster.execute_transfers(&transfers, Wait::Saved)), ["saved"; 2]);
    let audit = cluster.run_audit(1);
    assert_eq!((audit.is_ok(), audit.in_flight, audit.get_totals(USD).in_flight), (true, 7, 30));
    // The snapshot has the capture.
    cluster.start_leader(0);
    assert_eq!(cluster.run_audit(1), audit);
}

#[test]
fn a_group_has_its_founder_and_its_members_and_each_key_has_one_account() {
    let mut cluster = create_cluster(3, 100);
    let alice = AccountGroup::Named("alice".to_owned());
    let shard = alice.get_shard(3);
    let external_ids = vec!["alice".to_owned()];
    let Response::AccountsCreated(founder) =
        cluster.execute(shard, LedgerOperation::CreateAccounts { external_ids })
    else {
        panic!("no account was created")
    };
    let keys = [("usd", USD), ("bonus", FIRST_ASSET), ("usd", JPY), ("alice", USD)];
    let created = create_accounts(&mut cluster, &alice, &keys).unwrap();
    let [usd, bonus, founder] = [created[0].id, created[1].id, founder[0].id];
    let results = Vec::from_iter(created.iter().map(|it| (it.id, it.replayed)));
    assert_eq!(results, [(usd, false), (bonus, false), (usd, true), (founder, true)]);
    assert_eq!([usd, bonus].map(get_asset), [USD, FIRST_ASSET]);
    cluster.start_leader(shard);
    assert_eq!(get_group(&mut cluster, alice), [founder, bonus, usd]);

    let house = open_account(&mut cluster, shard, USD, 0);
    let names = (0..).map(|index: u32| AccountGroup::Named(index.to_string()));
    let neighbor = names.into_iter().find(|group| group.get_shard(3) == shard).unwrap();
    let other = create_accounts(&mut cluster, &neighbor, &[("usd", USD)]).unwrap()[0].id;
    let ledger = cluster.get_ledger(shard);
    assert!(ledger.are_payers_colocated([house, founder, usd, bonus]));
    assert!(!ledger.are_payers_colocated([house, usd, other]));
}

#[test]
fn a_request_past_the_size_of_a_group_or_with_an_unknown_asset_creates_nothing() {
    let (mut cluster, house) = (create_cluster(1, 100), AccountGroup::House(0));
    let names = Vec::from_iter((0..=GROUP_ACCOUNTS_MAX).map(|index| index.to_string()));
    let keys = Vec::from_iter(names.iter().map(|name| (name.as_str(), USD)));
    let result = create_accounts(&mut cluster, &house, &keys);
    assert!(matches!(result, Err(RequestError::Invalid(_))), "{result:?}");
    let result = create_accounts(&mut cluster, &house, &[("a", USD), ("b", JPY + 1)]);
    assert!(matches!(result, Err(RequestError::Unavailable(_))), "{result:?}");
    assert_eq!(get_group(&mut cluster, house.clone()), []);

    assert!(create_accounts(&mut cluster, &house, &keys[1..]).is_ok());
    assert!(create_accounts(&mut cluster, &house, &keys[..2]).is_err());
    assert!(create_accounts(&mut cluster, &house, &keys[1..2]).unwrap()[0].replayed);
}

#[test]
fn bids_compare_as_fractions_of_their_ceilings_and_fees_stay_in_their_asset() {
    let mut cluster = create_cluster(2, 10);
    let [usd_payer, jpy_payer] = [USD, JPY].map(|it| open_account(&mut cluster, 0, it, 1 << 40));
    let [usd_payee, jpy_payee] = [USD, JPY].map(|it| open_account(&mut cluster, 1, it, 0));
    // The bid of 50 is half of its ceiling, and that of 205,000 is 20.5% of its own.
    let bidders = [(usd_payer, usd_payee, 50), (jpy_payer, jpy_payee, 205_000)];
    let mut requests = Vec::new();
    for block in 0..20_u64 {
        let create_batch = |(from, to, max_fee), count: u64| {
            let create =
                |id| Transfer { max_fee, ..create_transfer(100 * block + id, from, to, 1) };
            Vec::from_iter((0..count).map(create))
        };
        let batches = [create_batch(bidders[0], 4), create_batch(bidders[1], 60)];
        requests.push(batches.map(|batch| cluster.submit_transfers(&batch, Wait::Saved)));
        cluster.run_blocks(1);
    }
    cluster.run_blocks(20);
    let mut fees = Vec::new();
    for &[usd_request, _] in &requests[10..] {
        for result in cluster.wait_for_results(usd_request) {
            let TransferResult::Saved { fee, .. } = result else { panic!("{result:?}") };
            fees.push(fee);
        }
    }
    // The losing bid sets the price, which is rounded up.
    assert_eq!(fees.iter().max(), Some(&21), "{fees:?}");
    let audit = cluster.run_audit(1);
    let collected = [USD, JPY].map(|asset| cluster.get_balance(get_asset_fee_account(asset, 0)));
    assert_eq!([USD, JPY].map(|asset| audit.get_totals(asset).fees), collected.map(u128::from));
    assert!(audit.is_ok() && audit.fees == 0 && collected[1] >= 205_000, "{audit:?}");
}

#[test]
fn a_recovery_recreates_a_lost_party_and_never_reissues_a_lost_id() {
    let mut cluster = create_cluster(2, 100);
    let source = open_account(&mut cluster, 0, USD, 100);
    let (backup, mut issued) = (cluster.shards[1].clone(), Vec::new());
    for round in 0..3 {
        let [paid, unused] = [(); 2].map(|()| open_account(&mut cluster, 1, USD, 0));
        assert!(!issued.contains(&paid) && !issued.contains(&unused), "{paid} is in {issued:?}");
        issued.extend([paid, unused]);
        assert_eq!(pay(&mut cluster, round, source, paid, 10), "credited");
        cluster.shards[1] = backup.clone();
        cluster.recover_shard(1);
        cluster.run_blocks(10);
        cluster.assert_reconciled();
        assert_eq!(cluster.get_ledger(1).get_account(paid).map(|it| it.balance), Some(10));
        assert_eq!(pay(&mut cluster, 10 + round, source, unused, 1), "unknown_account");
        assert_eq!(pay(&mut cluster, 20 + round, source, paid, 1), "credited");
    }
    assert!(cluster.run_audit(1).is_ok());
}

#[test]
fn a_shortfall_and_its_repayment_are_in_the_payers_asset() {
    let mut cluster = create_cluster(2, 100);
    let [payee, payer, neighbor] = [(0, 50), (1, 0), (1, 40)]
        .map(|(shard, balance)| open_account(&mut cluster, shard, USD, balance));
    let backup = cluster.shards[1].clone();
    assert_eq!(pay(&mut cluster, 1, neighbor, payer, 40), "credited");
    assert_eq!(pay(&mut cluster, 2, payer, payee, 40), "credited");
    cluster.shards[1] = backup;
    cluster.recover_shard(1);
    cluster.run_blocks(10);
    let get_adjustments = |audit: Audit| {
        assert!(audit.is_ok(), "{audit:?}");
        (audit.recovery_adjustment, audit.get_totals(USD).recovery_adjustment)
    };
    assert_eq!(get_adjustments(cluster.run_audit(1)), (0, 40));
    assert_eq!(pay(&mut cluster, 3, payee, payer, 25), "credited");
    cluster.run_blocks(2);
    assert_eq!(get_adjustments(cluster.run_audit(2)), (0, 15));
}

#[test]
fn a_sweep_to_a_target_that_a_recovery_has_lost_recreates_it() {
    let mut cluster = create_cluster(2, 100);
    let account = open_account(&mut cluster, 0, USD, 100);
    let backup = cluster.shards[1].clone();
    let sweep_to = open_account(&mut cluster, 1, USD, 0);
    cluster.run_blocks(1);
    let request = CloseRequest { account, sweep_to, may_sweep_frozen: false };
    cluster.execute(0, LedgerOperation::CloseAccount { request, freeze_version: 0 });
    assert_eq!(cluster.get_balance(account), 100, "the sweep must follow the recovery");
    cluster.stop_leader(0, false);
    cluster.shards[1] = backup;
    cluster.recover_shard(1);
    cluster.start_leader(0);
    cluster.run_blocks(30);
    cluster.assert_reconciled();
    assert_eq!([account, sweep_to].map(|id| cluster.get_balance(id)), [0, 100]);
}

#[test]
fn a_recovery_recreates_the_accounts_of_every_asset_that_a_peer_has_heard_of() {
    for is_upgraded_late in [false, true] {
        let mut cluster = create_cluster(2, 100);
        let upgrade = |cluster: &mut Cluster| {
            for leader in cluster.shards.iter_mut().filter_map(|shard| shard.leader.as_mut()) {
                leader.set_cluster_version(ClusterVersion(9));
            }
            cluster.run_blocks(2);
        };
        if !is_upgraded_late {
            upgrade(&mut cluster);
        }
        let payer = open_account(&mut cluster, 0, USD, 100);
        let backup = cluster.shards[1].clone();
        let mut lost = Vec::new();
        // The second round's accounts follow a gap.
        for round in 0..2 {
            lost.extend([JPY, USD, USD].map(|asset| open_account(&mut cluster, 1, asset, 0)));
            let (id, to) = (TransferId::from_u64_pair(7, round), *lost.last().unwrap());
            let hold = Hold { id, from: payer, to, amount: 5, expires_in_ms: 900_000 };
            let (action, rows) = (HoldAction::Create, vec![hold.to_row()]);
            let request =
                cluster.submit(0, LedgerOperation::Hold { action, rows, wait: Wait::Saved });
            assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["credited"]);
            upgrade(&mut cluster);
            cluster.start_leader(0);
            cluster.shards[1] = backup.clone();
            cluster.recover_shard(1);
            upgrade(&mut cluster);
            cluster.run_blocks(10);
            cluster.assert_reconciled();
            let ledger = cluster.get_ledger(1);
            assert!(lost.iter().all(|&id| ledger.get_account(id).is_some()), "round {round}");
        }
        assert_eq!(pay(&mut cluster, 9, payer, lost[1], 1), "credited");
    }
}

#[test]
fn a_restored_shard_continues_at_its_reserved_ids_until_its_next_recovery() {
    const FIRST_ID: AccountId = 4 * RECOVERY_ID_STEP;
    let mut cluster = create_cluster(2, 100);
    let ledger = &mut cluster.shards[1].ledger;
    ledger.mark_recovered(None);
    ledger.use_reserved_account_ids(FIRST_ID);
    let restored = cluster.shards[1].clone();
    cluster.start_leader(1);
    cluster.run_blocks(10);
    assert_eq!(open_account(&mut cluster, 1, FIRST_ASSET, 0), FIRST_ID + 1);

    cluster.shards[1] = restored;
    cluster.recover_shard(1);
    cluster.run_blocks(10);
    assert!(open_account(&mut cluster, 1, FIRST_ASSET, 0) > FIRST_ID + RECOVERY_ID_STEP);
}
