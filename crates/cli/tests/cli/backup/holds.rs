//! Holds whose records are archived, and holds in a backup.

use bursa_protocol::{Capture, Hold, HoldResult, HoldState, RejectReason};

use super::*;

fn create_hold(to: AccountId) -> Hold {
    Hold { id: create_transfer_id(), from: 0, to, amount: 1000, expires_in_ms: 3_600_000 }
}

fn capture_hold(cluster: &TestCluster, hold: Hold, amount: Amount) -> TransferResult {
    let capture = Capture { id: hold.id, from: hold.from, amount: Some(amount), max_fee: 0 };
    cluster.block_on(cluster.client.capture_holds(vec![capture], Wait::Credited)).unwrap()[0]
}

fn get_held(cluster: &TestCluster) -> Amount {
    cluster.block_on(cluster.client.get_account(0)).unwrap().unwrap().held
}

#[test]
fn archived_holds_answer_resends_and_a_restore_keeps_open_ones() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let (cluster, _) = start_archived_cluster(&archive, 2, 0, 0);
    let client = &cluster.client;
    let random_id = Hold { id: uuid::Uuid::new_v4(), ..create_hold(1) };
    let holds @ [captured, voided, late, restored, open] =
        [random_id, create_hold(1), create_hold(1), create_hold(2), create_hold(1)];
    cluster.block_on(client.create_holds(holds.to_vec())).unwrap();
    capture_hold(&cluster, captured, 600);
    cluster.block_on(client.void_holds(vec![(0, voided.id)])).unwrap();
    send_credited_transfers(&cluster, SEGMENT_TRANSFER_COUNT);
    wait_until("the first segments are evicted", || {
        (0..3).all(|node| {
            let history = cluster.block_on(client.get_node_status(node)).unwrap().history;
            history.archived_segment_count >= 2 && history.local_bytes == 0
        })
    });

    let get_state = |result| match result {
        HoldResult::Held { state, replayed: true, .. } => state,
        result => panic!("{result:?}"),
    };
    let results = cluster.block_on(client.create_holds(holds[..3].to_vec())).unwrap();
    let states = Vec::from_iter(results.into_iter().map(get_state));
    assert_eq!(states, [HoldState::Captured, HoldState::Voided, HoldState::Held]);
    let replay = capture_hold(&cluster, captured, 600);
    assert!(matches!(replay, TransferResult::Credited { replayed: true, .. }), "{replay:?}");
    assert_eq!(capture_hold(&cluster, voided, 600).get_reason_name(), Some("hold_voided"));
    let status = cluster.block_on(client.get_hold(0, captured.id)).unwrap().unwrap();
    assert_eq!((status.amount, status.capture.map(|it| it.0)), (1000, Some(600)));
    let transfer = Transfer { id: captured.id, from: 0, to: 1, amount: 600, max_fee: 0 };
    let conflict = TransferResult::Rejected { reason: RejectReason::IdConflict, replayed: false };
    assert_eq!(cluster.block_on(client.transfer(vec![transfer], Wait::Saved)).unwrap(), [conflict]);
    assert_eq!(capture_hold(&cluster, late, 5).get_status_name(), "credited");
    create_backup(&cluster, &store);
    capture_hold(&cluster, restored, 300);
    let balance = cluster.get_balance(0);
    drop(cluster);

    let (cluster, _) = restore_cluster(&store, 1, "");
    assert_eq!((get_held(&cluster), cluster.get_balance(0)), (2000, balance + 300));
    let rows = format!("id,from,to,amount\n{},0,1,6\n{},0,2,3\n", captured.id, restored.id);
    cluster.directory.write_file("sent.csv", rows);
    for expected_counts in [[1, 1], [0, 2]] {
        let report = cluster.run_json("resend sent.csv", 0);
        assert_eq!([&report["paid_count"], &report["replayed_count"]], expected_counts);
    }
    assert_eq!((get_held(&cluster), cluster.get_balance(0)), (1000, balance));
    assert_eq!(capture_hold(&cluster, open, 1000).get_status_name(), "credited");
    cluster.assert_audit(ACCOUNT_COUNT * BALANCE);
}

#[test]
fn resend_waits_out_congestion_for_captures_and_takes_no_split_for_one() {
    let cluster = start_cluster("--block-interval-ms 50 --receipt-quota 20");
    let holds = Vec::from_iter((0..501).map(|_| create_hold(1)));
    cluster.block_on(cluster.client.create_holds(holds.clone())).unwrap();
    let rows = String::from_iter(holds[1..].iter().map(|hold| format!("{},0,1,1\n", hold.id)));
    cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{rows}"));
    assert_eq!(cluster.run_json("resend sent.csv --timeout 60s", 0)["paid_count"], 500);

    let rows = format!("{0},0,1,1,0,2\n{0},0,2,1,1,2\n", holds[0].id);
    let header = "id,from,to,amount,leg_index,leg_count";
    cluster.directory.write_file("split.csv", format!("{header}\n{rows}"));
    assert_eq!(cluster.run_json("resend split.csv", 1)["unpaid"][0]["reason"], "id_conflict");
    assert_eq!(get_held(&cluster), 1000);
}

#[test]
fn resend_withholds_the_capture_of_a_frozen_payer() {
    let (cluster, hold) = (start_cluster(""), create_hold(1));
    cluster.block_on(cluster.client.create_holds(vec![hold])).unwrap();
    cluster.run_json("account freeze 0", 0);
    cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{},0,1,1\n", hold.id));
    assert_eq!(cluster.run_json("resend sent.csv", 1)["unpaid"][0]["reason"], "account_frozen");
    cluster.run_json("account unfreeze 0", 0);
    assert_eq!(cluster.run_json("resend sent.csv", 0)["paid_count"], 1);
}
