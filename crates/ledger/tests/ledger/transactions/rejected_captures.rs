//! A capture that is rejected is never paid, although its hold stays open for a corrected one.

use bursa_ledger::Ledger;

use super::*;

fn create_cluster_with_hold() -> Cluster {
    let mut cluster = create_cluster(100);
    let hold = create_hold(1, 100, create_memo("order", None));
    assert_eq!(execute_row(&mut cluster, Create, &hold), "credited");
    cluster
}

fn create_next_account(cluster: &mut Cluster, shard: ShardId) -> AccountId {
    let key = AccountKey { group: Some(AccountGroup::House(shard)), external_id: "new".into() };
    let accounts = vec![NewAccount { key, asset: FIRST_ASSET }];
    match cluster.execute(shard, LedgerOperation::CreateGroupAccounts { accounts }) {
        Response::AccountsCreated(accounts) => accounts[0].id,
        response => panic!("{response:?}"),
    }
}

#[test]
fn a_capture_stays_rejected_after_its_unknown_payee_is_created() {
    for (shard, payee) in [(0, 300), (1, 301)] {
        let mut cluster = create_cluster_with_hold();
        let rejected = create_capture(1, &[(1, 40), (payee, 10)]);
        let outcomes = execute_rows(&mut cluster, Capturing, &[rejected.clone(), rejected.clone()]);
        assert_eq!(outcomes, ["unknown_account"; 2]);
        assert_eq!(create_next_account(&mut cluster, shard), payee);

        let mut snapshot = Vec::new();
        cluster.get_ledger(0).encode_snapshot(&mut snapshot);
        let restored = Ledger::decode_snapshot(cluster.config, 0, &snapshot).unwrap();
        assert!(restored == *cluster.get_ledger(0), "the snapshot lacks the rejection");
        cluster.start_leader(0);
        let mut higher_bid = rejected.clone();
        higher_bid.transfer.max_fee = 5;
        let rows =
            [rejected.clone(), higher_bid, rejected.clone().with_memo(create_memo("order", None))];
        assert_eq!(execute_rows(&mut cluster, Capturing, &rows), ["unknown_account"; 3]);
        assert_eq!(cluster.get_balance(payee), 0);

        let corrected = rejected.clone().with_memo(create_memo("second attempt", None));
        assert_eq!(execute_row(&mut cluster, Capturing, &corrected), "credited");
        assert_eq!(execute_row(&mut cluster, Capturing, &rejected), "hold_captured");
        assert_eq!(cluster.get_balance(payee), 10);
    }
}

#[test]
fn a_capture_whose_rejection_cannot_be_stored_gets_retry_later() {
    let mut cluster = create_cluster_with_hold();
    let rows = Vec::from_iter((1..=9).map(|amount| create_capture(1, &[(1, 40), (300, amount)])));
    for _ in 0..2 {
        let outcomes = execute_rows(&mut cluster, Capturing, &rows);
        assert_eq!(outcomes[..8], ["unknown_account"; 8]);
        assert_eq!(outcomes[8], "destination_unavailable");
    }
    let corrected = create_capture(1, &[(1, 40), (3, 10)]);
    assert_eq!(execute_row(&mut cluster, Capturing, &corrected), "credited");
}
