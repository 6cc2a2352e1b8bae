//! A partly restored transaction whose payer has used up its spending limit since the recovery.

use super::final_outcomes::execute_admin_resend;
use super::*;

const LIMIT: Amount = 100;
const LIMITED: (AccountId, Option<Amount>) = (0, NO_MAX);
const UNLIMITED: (AccountId, Option<Amount>) = (3, NO_MAX);

fn create_limited_cluster(version: ClusterVersion) -> Cluster {
    let mut cluster = Cluster::new(3, 100);
    activate_version(&mut cluster, version);
    let limits = DebitLimits([Some(LIMIT), None]);
    cluster.execute(0, LedgerOperation::SetLimits { account: 0, version: 0, limits });
    cluster
}

fn create_split(legs: &[(AccountId, Amount)]) -> DetailedTransfer {
    let rows = Vec::from_iter(legs.iter().map(|&(to, amount)| (&[LIMITED][..], to, amount)));
    create_transaction(1, &rows)
}

/// Pays `row`, and recovers shard 0 without its local postings.
fn lose_local_postings(cluster: &mut Cluster, row: &DetailedTransfer) {
    let backup = cluster.shards[0].clone();
    assert_eq!(execute_row(cluster, None, row), "credited");
    rewind_shard(cluster, backup);
    activate_version(cluster, ClusterVersion::LATEST);
}

fn pay_account_6(cluster: &mut Cluster, number: u64, from: AccountId, amount: Amount) {
    let transfer = create_transfer(number, from, 6, amount).into();
    assert_eq!(execute_row(cluster, None, &transfer), "credited");
}

fn get_limit_usage(cluster: &mut Cluster) -> Amount {
    match cluster.execute(0, LedgerOperation::GetLimits { accounts: vec![0] }) {
        Response::Limits(limits) => limits[0].as_ref().unwrap().debit_limits[0].used,
        response => panic!("{response:?}"),
    }
}

#[test]
fn a_completion_counts_toward_the_limit_and_is_not_refused_by_it() {
    for is_admin in [false, true] {
        let mut cluster = create_limited_cluster(ClusterVersion::LATEST);
        let row = create_split(&[(9, 4), (1, 90), (12, 6)]);
        lose_local_postings(&mut cluster, &row);
        pay_account_6(&mut cluster, 2, 0, 10);
        if is_admin {
            assert_eq!(execute_admin_resend(&mut cluster, &row), "credited");
        }
        assert_eq!(execute_rows(&mut cluster, None, &[row.clone(), row]), ["credited"; 2]);
        assert_eq!(get_changes(&cluster, [0, 9, 1, 12]), [-110, 4, 90, 6]);
        assert_eq!(get_limit_usage(&mut cluster), 110);
        let transfer = create_transfer(3, 0, 6, 1).into();
        assert_eq!(execute_row(&mut cluster, None, &transfer), "limit_exceeded");
    }
}

#[test]
fn a_completion_pays_a_lost_cross_shard_posting_beyond_the_limit() {
    let mut cluster = create_limited_cluster(ClusterVersion::LATEST);
    let row = create_split(&[(1, 90), (2, 10)]);
    // Shard 0 then knows both payees, and has a window for each.
    let first_payments = [1, 2].map(|to| create_transfer(10 + to, 3, to, 1).into());
    assert_eq!(execute_rows(&mut cluster, None, &first_payments), ["credited"; 2]);
    let backup = cluster.shards[0].clone();
    cluster.network.blocked.extend([(0, 2)]);
    submit_rows(&mut cluster, None, std::slice::from_ref(&row));
    cluster.run_blocks(3);
    cluster.shards[0] = backup.clone();
    cluster.network.blocked.clear();
    rewind_shard(&mut cluster, backup);
    assert_eq!(get_changes(&cluster, [0, 1, 2]), [-90, 91, 1]);
    pay_account_6(&mut cluster, 2, 0, 10);
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
    assert_eq!(get_changes(&cluster, [0, 1, 2]), [-110, 91, 11]);
}

#[test]
fn a_resend_with_other_amounts_or_sources_pays_nothing() {
    let mut cluster = create_limited_cluster(ClusterVersion::LATEST);
    let row =
        create_transaction(1, &[(&[LIMITED], 1, 90), (&[LIMITED], 9, 10), (&[UNLIMITED], 12, 50)]);
    lose_local_postings(&mut cluster, &row);
    pay_account_6(&mut cluster, 2, 0, 10);
    let changed_rows = [
        create_transaction(1, &[(&[LIMITED], 1, 90), (&[LIMITED], 9, 11), (&[UNLIMITED], 12, 50)]),
        create_transaction(1, &[(&[LIMITED], 1, 90), (&[LIMITED], 9, 10), (&[LIMITED], 12, 50)]),
        create_split(&[(1, 90), (9, 10)]),
    ];
    assert_eq!(execute_rows(&mut cluster, None, &changed_rows), ["id_conflict"; 3]);
    assert_eq!(get_changes(&cluster, [0, 9, 12]), [-100, 0, 0]);
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
    assert_eq!(get_changes(&cluster, [0, 9, 12]), [-110, 10, 50]);
}

#[test]
fn without_a_digest_only_an_admin_completes_a_split_beyond_the_limit() {
    let mut cluster = create_limited_cluster(ClusterVersion(8));
    let row = create_split(&[(1, 90), (9, 10)]);
    lose_local_postings(&mut cluster, &row);
    pay_account_6(&mut cluster, 2, 0, 10);
    let rows = [create_split(&[(1, 90), (9, 500)]), row.clone()];
    assert_eq!(execute_rows(&mut cluster, None, &rows), ["incomplete"; 2]);
    assert_eq!(execute_admin_resend(&mut cluster, &row), "credited");
    assert_eq!(get_changes(&cluster, [0, 9]), [-110, 10]);
}

#[test]
fn a_source_exceeds_its_limit_only_by_what_the_others_cannot_have_paid() {
    // Account 0 has paid 40 of the second posting. If account 3 is emptied, it must pay 60 more.
    let row = create_transaction(1, &[(&[LIMITED], 1, 10), (&[(3, Some(60)), LIMITED], 9, 100)]);
    for (is_emptied, later_amount, expected_outcome, expected_usage) in
        [(false, 90, "credited", 140), (true, 30, "credited", 140), (true, 31, "incomplete", 41)]
    {
        let mut cluster = create_limited_cluster(ClusterVersion::LATEST);
        lose_local_postings(&mut cluster, &row);
        pay_account_6(&mut cluster, 2, 0, later_amount);
        if is_emptied {
            pay_account_6(&mut cluster, 3, 3, BALANCE);
        }
        assert_eq!(execute_row(&mut cluster, None, &row), expected_outcome);
        assert_eq!(get_limit_usage(&mut cluster), expected_usage);
    }
}

#[test]
fn a_source_that_paid_nothing_keeps_its_limit_when_the_other_is_emptied() {
    let mut cluster = create_limited_cluster(ClusterVersion::LATEST);
    let row = create_transaction(1, &[(&[UNLIMITED], 1, 1), (&[UNLIMITED, LIMITED], 9, LIMIT + 1)]);
    lose_local_postings(&mut cluster, &row);
    pay_account_6(&mut cluster, 2, 3, BALANCE - 1);
    assert_eq!(execute_row(&mut cluster, None, &row), "incomplete");
    assert_eq!(get_changes(&cluster, [0, 9]), [0, 0]);
}

/// Returns a transaction that has lost a posting with two sources, all of which account 0 had paid.
fn lose_posting_with_two_sources() -> (Cluster, DetailedTransfer) {
    let mut cluster = create_limited_cluster(ClusterVersion::LATEST);
    let row = create_transaction(1, &[(&[LIMITED], 1, 90), (&[LIMITED, UNLIMITED], 9, 10)]);
    lose_local_postings(&mut cluster, &row);
    pay_account_6(&mut cluster, 2, 0, 10);
    (cluster, row)
}

#[test]
fn an_admin_completes_a_posting_with_several_sources_beyond_the_limit() {
    let (mut cluster, row) = lose_posting_with_two_sources();
    assert_eq!(execute_admin_resend(&mut cluster, &create_split(&[(1, 90), (9, 10)])), "credited");
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
    assert_eq!(get_changes(&cluster, [0, 3, 9]), [-110, 0, 10]);
}

#[test]
#[should_panic(expected = "the transaction has no final result")]
fn known_issue_a_lost_posting_with_several_sources_needs_an_admin_beyond_the_limit() {
    let (mut cluster, row) = lose_posting_with_two_sources();
    let outcome = execute_row(&mut cluster, None, &row);
    assert_ne!(outcome, "incomplete", "the transaction has no final result");
}

#[test]
fn a_wholly_lost_split_is_withheld_until_the_limit_is_raised() {
    let mut cluster = create_limited_cluster(ClusterVersion::LATEST);
    let row = create_split(&[(9, 90), (12, 10)]);
    lose_local_postings(&mut cluster, &row);
    pay_account_6(&mut cluster, 2, 0, 1);
    assert_eq!(execute_admin_resend(&mut cluster, &row), "limit_exceeded");
    let response = cluster.execute(0, LedgerOperation::GetLimits { accounts: vec![0] });
    let Response::Limits(current) = response else { panic!("{response:?}") };
    let (version, limits) = (current[0].as_ref().unwrap().version, DebitLimits([Some(101), None]));
    cluster.execute(0, LedgerOperation::SetLimits { account: 0, version, limits });
    assert_eq!(execute_admin_resend(&mut cluster, &row), "credited");
}
