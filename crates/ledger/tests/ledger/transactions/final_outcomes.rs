//! A request with several payers or legs has one outcome, with the right reason.

use super::*;

const BONUS: (AccountId, Option<Amount>) = (0, NO_MAX);
const CASH: (AccountId, Option<Amount>) = (3, NO_MAX);
const CREDIT: (AccountId, Option<Amount>) = (6, NO_MAX);

fn create_version_8_cluster() -> Cluster {
    let mut cluster = Cluster::new(3, 100);
    activate_version(&mut cluster, ClusterVersion(8));
    cluster
}

fn create_customer(cluster: &mut Cluster) -> (AccountId, Option<Amount>) {
    let mut groups = (0..).map(|number| AccountGroup::Named(format!("customer-{number}")));
    let group = groups.find(|group| group.get_shard(3) == 0).unwrap();
    (create_funded_account(cluster, group), NO_MAX)
}

pub(super) fn execute_admin_resend(cluster: &mut Cluster, row: &DetailedTransfer) -> &'static str {
    let operation = LedgerOperation::Resend {
        kind: ResendKind::Transfers.into(),
        transfers: vec![row.transfer],
        details: vec![row.details.clone()],
        bounds: vec![RowBounds::default()],
    };
    let request = cluster.submit(0, operation);
    get_outcomes(&cluster.wait_for_results(request))[0]
}

fn assert_first_payer(cluster: &mut Cluster, account: AccountId, first_payer: AccountId) {
    let id = get_id(1);
    assert_eq!(
        cluster.execute(0, LedgerOperation::Cancel { from: account, id }),
        Response::Failed(RequestError::NotFirstPayer { account, first_payer, id })
    );
}

#[test]
fn a_resend_with_the_amount_that_the_last_source_has_paid_conflicts() {
    for mut cluster in [create_version_8_cluster(), create_cluster(100)] {
        let [original, smaller] =
            [100, 40].map(|amount| create_transaction(1, &[(&[(0, Some(60)), CASH], 9, amount)]));
        let outcomes = execute_rows(&mut cluster, None, &[original.clone(), smaller.clone()]);
        assert_eq!(outcomes, ["credited", "id_conflict"]);
        activate_version(&mut cluster, ClusterVersion::LATEST);
        let outcomes = execute_rows(&mut cluster, None, &[original, smaller.clone()]);
        assert_eq!(outcomes, ["credited", "id_conflict"]);
        assert_eq!(execute_admin_resend(&mut cluster, &smaller), "id_conflict");
        assert_eq!(get_changes(&cluster, [0, 3, 9]), [-60, -40, 100]);
    }
}

#[test]
fn a_limit_is_the_reason_only_if_every_posting_is_funded() {
    let mut cluster = create_cluster(100);
    let limits = DebitLimits([Some(50), None]);
    cluster.execute(0, LedgerOperation::SetLimits { account: 0, version: 0, limits });
    let rows = [
        create_transaction(1, &[(&[BONUS], 3, 60), (&[CASH], 9, BALANCE + 60)]),
        create_transaction(2, &[(&[BONUS], 3, 60), (&[CASH], 9, BALANCE + 61)]),
        create_transaction(3, &[(&[BONUS], 3, 60), (&[BONUS], 9, BALANCE)]),
        create_transaction(4, &[(&[BONUS], 3, 50), (&[CASH], 9, BALANCE + 50)]),
    ];
    let expected = ["limit_exceeded", "insufficient_funds", "insufficient_funds", "credited"];
    assert_eq!(execute_rows(&mut cluster, None, &rows), expected);
    assert_eq!(get_changes(&cluster, [0, 3]), [-50, -(BALANCE as i64)]);
}

#[test]
fn a_genesis_account_pays_with_a_house_account_but_not_with_a_customer() {
    let mut cluster = create_cluster(100);
    let customer = create_customer(&mut cluster);
    let house = (create_funded_account(&mut cluster, AccountGroup::House(0)), NO_MAX);
    let rows = [
        create_transaction(1, &[(&[customer, CASH], 9, 5)]),
        create_transaction(2, &[(&[CASH], 9, 5), (&[customer], 9, 5)]),
        create_transaction(3, &[(&[house, BONUS, CASH], 9, 5)]),
    ];
    let expected = ["payers_not_colocated", "payers_not_colocated", "credited"];
    assert_eq!(execute_rows(&mut cluster, None, &rows), expected);
}

#[test]
fn a_transaction_that_version_8_has_confirmed_is_paid_again_whatever_its_groups_are() {
    // A recovery restores the first posting only if it is cross-shard.
    for payee in [1, 9] {
        let mut cluster = create_version_8_cluster();
        let customer = create_customer(&mut cluster);
        let backup = cluster.shards[0].clone();
        let row = create_transaction(1, &[(&[customer], payee, 5), (&[CASH], 12, 7)]);
        assert_eq!(execute_row(&mut cluster, None, &row), "credited");
        rewind_shard(&mut cluster, backup);
        activate_version(&mut cluster, ClusterVersion::LATEST);
        if payee == 9 {
            assert_eq!(execute_admin_resend(&mut cluster, &row), "credited");
        }
        assert_eq!(execute_row(&mut cluster, None, &row), "credited");
        assert_eq!(get_changes(&cluster, [payee, 12]), [5, 7]);
    }
}

#[test]
fn an_account_that_a_recovery_has_recreated_pays_with_its_former_group() {
    let mut cluster = create_cluster(100);
    let customer = create_customer(&mut cluster);
    let backup = cluster.shards[0].clone();
    let group = cluster.get_ledger(0).get_account(customer.0).unwrap().group;
    let key = AccountKey { group, external_id: "bonus".into() };
    let accounts = vec![NewAccount { key, asset: FIRST_ASSET }];
    let Response::AccountsCreated(created) =
        cluster.execute(0, LedgerOperation::CreateGroupAccounts { accounts })
    else {
        panic!("no account")
    };
    let bonus = created[0].id;
    assert_eq!(
        execute_row(&mut cluster, None, &create_transfer(2, 1, bonus, 3).into()),
        "credited"
    );
    rewind_shard(&mut cluster, backup);
    assert_eq!(cluster.get_ledger(0).get_account(bonus).unwrap().external_id, None);
    let row = create_transaction(1, &[(&[(bonus, NO_MAX), customer], 9, 5)]);
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
}

#[test]
fn a_conflict_under_a_later_payer_binds_the_new_first_payer_to_the_first_use() {
    let mut cluster = create_cluster(100);
    let [original, changed, alone] = [&[BONUS, CASH][..], &[CREDIT, CASH], &[CREDIT]]
        .map(|sources| create_transaction(1, &[(sources, 1, 5)]));
    let rows = [original, changed.clone(), changed, alone];
    for _ in 0..2 {
        let expected = ["credited", "id_conflict", "id_conflict", "id_conflict"];
        assert_eq!(execute_rows(&mut cluster, None, &rows), expected);
    }
    assert_first_payer(&mut cluster, 6, 0);
    assert_eq!(get_changes(&cluster, [0, 3, 6]), [-5, 0, 0]);
    let history = cluster.shards[0].history.iter_detailed();
    let reservations = history.filter(|it| it.record.kind == RecordKind::IdReserved);
    assert_eq!(Vec::from_iter(reservations.map(|it| it.record.from)), [3, 6]);
}

#[test]
fn a_transaction_that_waits_across_the_version_barriers_is_paid_once() {
    for (first_shard, block_count) in (0..3).flat_map(|shard| [(shard, 0), (shard, 1)]) {
        let mut cluster = create_version_8_cluster();
        let row = create_transaction(1, &[(&[(0, Some(60)), CASH], 1, 100), (&[CASH], 2, 5)]);
        let request = submit_rows(&mut cluster, None, std::slice::from_ref(&row));
        let leader = cluster.shards[first_shard].leader.as_mut().unwrap();
        leader.set_cluster_version(ClusterVersion::LATEST);
        cluster.run_blocks(block_count);
        activate_version(&mut cluster, ClusterVersion::LATEST);
        assert_eq!(get_outcomes(&cluster.wait_for_results(request))[0], "credited");
        assert_eq!(execute_row(&mut cluster, None, &row), "credited");
        let changed = create_transaction(1, &[(&[CASH], 1, 100), (&[CASH], 2, 5)]);
        assert_eq!(execute_row(&mut cluster, None, &changed), "id_conflict");
        assert_eq!(get_changes(&cluster, [0, 3, 1, 2]), [-60, -45, 100, 5]);
    }
}

#[test]
fn the_cancel_of_a_source_that_has_paid_names_the_first_payer_in_every_version() {
    let mut cluster = create_version_8_cluster();
    let row = create_transaction(1, &[(&[(0, Some(0)), CASH], 1, 5)]);
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
    let response = cluster.execute(0, LedgerOperation::Cancel { from: 3, id: get_id(1) });
    let Response::Failed(RequestError::Invalid(message)) = response else { panic!("{response:?}") };
    assert!(message.ends_with("first payer, 0"), "{message}");
    activate_version(&mut cluster, ClusterVersion::LATEST);
    assert_first_payer(&mut cluster, 3, 0);
}

#[test]
fn version_8_decides_the_id_of_a_later_payer_as_its_own_release_does() {
    let mut cluster = create_version_8_cluster();
    let create_row = |number| create_transaction(number, &[(&[(0, Some(2)), CASH], 9, 5)]);
    let mut first_uses = Vec::from([1, 4, 5].map(create_row));
    first_uses.push(create_transfer(2, 3, 9, 5).into());
    assert_eq!(execute_rows(&mut cluster, None, &first_uses), ["credited"; 4]);
    assert_eq!(cancel(&mut cluster, 3, 3), "cancelled");
    let rows = [
        create_transfer(1, 3, 9, 5).into(),
        create_row(2),
        create_row(3),
        create_transfer(4, 3, 9, 2 * BALANCE).into(),
    ];
    let hold = Hold { id: get_id(5), from: 3, to: 9, amount: 5, expires_in_ms: 60_000 };
    for round in 0..3 {
        if round == 2 {
            activate_version(&mut cluster, ClusterVersion::LATEST);
        }
        let expected = ["credited", "credited", "credited", "insufficient_funds"];
        assert_eq!(execute_rows(&mut cluster, None, &rows), expected);
        assert_eq!(execute_row(&mut cluster, Create, &hold.to_row().into()), "credited");
        assert_eq!(execute_rows(&mut cluster, None, &first_uses), ["credited"; 4]);
    }
    assert_eq!(get_changes(&cluster, [9]), [35]);
}

#[test]
fn a_cancelled_transaction_uses_up_its_id_for_every_payer_that_it_names() {
    let payers = [0, 3, 6];
    for cancel_payer in payers {
        let mut cluster = create_cluster(100);
        assert_eq!(cancel(&mut cluster, cancel_payer, 1), "cancelled");
        let original = create_transaction(1, &[(&[BONUS, CASH, CREDIT], 9, 5)]);
        let mut rows = vec![original.clone(), original];
        rows.extend(payers.map(|from| create_transaction(1, &[(&[(from, NO_MAX)], 9, 5)])));
        let mut expected = vec!["cancelled"; 2];
        expected
            .extend(payers.map(|it| if it == cancel_payer { "cancelled" } else { "id_conflict" }));
        // The first round finds the reservations in its own entry.
        for _ in 0..2 {
            assert_eq!(execute_rows(&mut cluster, None, &rows), expected);
        }
        assert_eq!(get_changes(&cluster, [9]), [0]);
        let history = cluster.shards[0].history.iter_detailed();
        let reservations = history.filter(|it| it.record.kind == RecordKind::IdReserved);
        let owners = Vec::from_iter(reservations.map(|it| it.details.first_payer));
        assert_eq!(owners, [Some(cancel_payer); 2]);
    }
}

/// Returns a cluster whose shard 0 has lost the returned transaction, and serves on unaware.
fn roll_back_transaction() -> (Cluster, DetailedTransfer) {
    let mut cluster = create_cluster(100);
    let backup = cluster.shards[0].clone();
    let row = create_transaction(1, &[(&[BONUS], 1, 5), (&[CASH, CREDIT], 9, 7)]);
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
    cluster.shards[0] = backup;
    cluster.network.blocked.extend([(1, 0), (2, 0), (0, 1), (0, 2)]);
    cluster.start_leader(0);
    (cluster, row)
}

/// Restores only the first posting of that transaction.
fn recover_rolled_back_shard(cluster: &mut Cluster) {
    cluster.network.blocked.clear();
    rewind_shard(cluster, cluster.shards[0].clone());
}

#[test]
fn a_lost_posting_is_not_paid_after_its_payer_has_replaced_or_cancelled_it() {
    for is_replaced in [true, false] {
        let (mut cluster, row) = roll_back_transaction();
        let replacement = create_transfer(1, 3, 9, 7).into();
        match is_replaced {
            true => assert_eq!(execute_row(&mut cluster, None, &replacement), "credited"),
            false => assert_eq!(cancel(&mut cluster, 3, 1), "cancelled"),
        }
        recover_rolled_back_shard(&mut cluster);
        assert_eq!(execute_row(&mut cluster, None, &row), "incomplete");
        assert_eq!(execute_admin_resend(&mut cluster, &row), "incomplete");
        assert_eq!(get_changes(&cluster, [9]), [if is_replaced { 7 } else { 0 }]);
    }
}

#[test]
fn a_resend_that_completes_a_transaction_binds_its_unused_sources_again() {
    let (mut cluster, row) = roll_back_transaction();
    recover_rolled_back_shard(&mut cluster);
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
    assert_eq!(execute_row(&mut cluster, None, &create_transfer(1, 6, 9, 7).into()), "id_conflict");
}

#[test]
fn a_restored_transaction_keeps_its_id_for_every_account_that_it_may_have_named() {
    let mut cluster = create_cluster(100);
    let customer = create_customer(&mut cluster);
    let backup = cluster.shards[0].clone();
    let [original, changed] =
        [&[BONUS, CASH][..], &[CASH]].map(|sources| create_transaction(1, &[(sources, 1, 5)]));
    let split = create_transaction(2, &[(&[BONUS], 1, 5), (&[BONUS], 2, 5)]);
    assert_eq!(execute_rows(&mut cluster, None, &[original.clone(), split]), ["credited"; 2]);
    rewind_shard(&mut cluster, backup);
    let rows = [changed, create_transfer(1, 3, 1, 5).into(), original];
    assert_eq!(execute_rows(&mut cluster, None, &rows), ["id_conflict", "id_conflict", "credited"]);
    let hold = Hold { id: get_id(1), from: 3, to: 1, amount: 5, expires_in_ms: 60_000 };
    assert_eq!(execute_row(&mut cluster, Create, &hold.to_row().into()), "id_conflict");
    assert_first_payer(&mut cluster, 3, 0);
    assert_eq!(get_changes(&cluster, [1, 3]), [10, 0]);

    // Another group cannot have been a source, and a split has only one payer.
    let rows = [create_transfer(1, customer.0, 9, 5).into(), create_transfer(2, 3, 9, 5).into()];
    assert_eq!(execute_rows(&mut cluster, None, &rows), ["credited"; 2]);
    assert_eq!(execute_admin_resend(&mut cluster, &create_transfer(1, 6, 9, 5).into()), "credited");
}
