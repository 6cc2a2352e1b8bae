//! References, refunds and splits that are archived, backed up, or lost after the cut.

use bursa_protocol::TransferId;

use super::*;

/// Fills a segment of each of the two shards, and waits until no node has `segment_count` locally.
fn archive_history(cluster: &TestCluster, segment_count: u64) {
    send_credited_transfers(cluster, 180_000);
    cluster.wait_for_eviction(segment_count);
}

#[track_caller]
fn assert_refundable(cluster: &TestCluster, from: AccountId, id: TransferId, amount: Amount) {
    let refund = |amount, code| {
        cluster.run_json(
            &format!("refund --from {from} --to 0 --refund-of {id} --amount {amount}"),
            code,
        )
    };
    assert_eq!(refund(amount + 1, 1)["reason"], "refund_exceeds_original");
    assert_eq!(refund(amount, 0)["status"], "credited");
}

#[test]
fn transactions_and_captures_survive_the_archive_a_restore_and_a_resend() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let (cluster, _) = start_archived_cluster(&archive, 2, 0, 0);
    let [early_id, late_id, hold_id, lost_hold_id] = [
        TransferId::from_u128(7),
        create_transfer_id(),
        create_transfer_id(),
        create_transfer_id(),
    ];
    // The first payer pays nothing, so only the id indexes lead from it to the records.
    let create_transaction =
        |id| format!("transaction --posting 6=0,2=4,0 4 10 --posting 4 1 12 --code 7 --id {id}");
    let create_hold =
        |id| format!("hold create --from 0 --to 1 --amount 9 --reference card --id {id}");
    let create_capture = |id| format!("hold capture 0 {id} --leg 1=5 --leg 2=1");
    cluster.run_json(&create_transaction(early_id), 0);
    cluster.run_json(&create_hold(hold_id), 0);
    archive_history(&cluster, 2);
    create_backup(&cluster, &store);
    cluster.run_json(&create_transaction(late_id), 0);
    cluster.run_json(&create_hold(lost_hold_id), 0);
    for id in [hold_id, lost_hold_id] {
        cluster.run_json(&create_capture(id), 0);
    }
    for id in [early_id, late_id] {
        cluster.run_json(&format!("refund --from 4 --to 0 --refund-of {id} --amount 2"), 0);
    }
    let seizure = format!("seize --from 3 --to 5 --amount 2 --id {}", create_transfer_id());
    cluster.run_json(&seizure, 0);
    archive_history(&cluster, 4);
    assert_eq!(cluster.run_json(&create_transaction(early_id), 0)["replayed"], true);
    let get_lines = |cluster: &TestCluster| {
        let page = cluster.run_json("statement 0 --code 7", 0);
        let get_fields =
            |line: &serde_json::Value| ["id", "amount", "first_payer"].map(|it| line[it].clone());
        Vec::from_iter(page["lines"].as_array().unwrap().iter().map(get_fields))
    };
    let expected_lines = get_lines(&cluster);
    assert_eq!(expected_lines.len(), 2);
    drop(cluster);

    let flags = format!("--archive {} --export later.csv", archive.get_url());
    let (restored, _) = restore_cluster(&store, 1, &flags);
    let export = restored.directory.read_file("later.csv");
    let rows = export.lines().filter(|row| !row.ends_with(",,,,,,"));
    restored.directory.write_file("details.csv", Vec::from_iter(rows).join("\n"));
    restored.run_json("account freeze 3", 0);
    assert_eq!(restored.run_json("resend details.csv", 0)["paid_count"], 6);
    assert_eq!(restored.run_json("resend details.csv", 0)["replayed_count"], 6);
    assert_eq!(restored.run_json(&seizure, 0)["replayed"], true);
    assert_eq!(get_lines(&restored), expected_lines);
    for id in [early_id, late_id] {
        assert_eq!(restored.run_json(&create_transaction(id), 0)["replayed"], true);
        assert_refundable(&restored, 4, id, 4);
    }
    for id in [hold_id, lost_hold_id] {
        assert_eq!(restored.run_json(&create_capture(id), 0)["replayed"], true);
    }
    assert_eq!(restored.run_json("hold list 0", 0)["holds"], serde_json::json!([]));
    assert_eq!(restored.run_json(&format!("cancel 2 {late_id}"), 1)["first_payer"], 6);
    restored.assert_audit(ACCOUNT_COUNT * BALANCE);
}

#[test]
fn details_survive_the_archive_a_restore_and_a_resend() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let (cluster, _) = start_archived_cluster(&archive, 2, 0, 0);
    let [early_id, late_id] = [TransferId::from_u128(7), create_transfer_id()];
    let create_split =
        |id| format!("transfer --from 0 --leg 1=10 --leg 2=20 --reference =A1 --id {id}");
    let create_refund = |id| format!("refund --from 1 --to 0 --refund-of {id} --amount 3");
    cluster.run_json(&create_split(early_id), 0);
    cluster.run_json(&create_refund(early_id), 0);
    archive_history(&cluster, 2);
    create_backup(&cluster, &store);
    cluster.run_json(&create_refund(early_id), 0);
    cluster.run_json(&create_split(late_id), 0);
    cluster.run_json(&create_refund(late_id), 0);
    let version_8_id = uuid::Builder::from_custom_bytes([7; 16]).into_uuid();
    cluster.run_json(&format!("transfer --from 3 --to 4 --amount 1 --id {version_8_id}"), 0);
    cluster.directory.write_file("pay.csv", "reference,account,amount\na,6,1\n");
    cluster.run_json("payroll run pay.csv --from 5 --batch jan", 0);
    archive_history(&cluster, 4);
    assert_refundable(&cluster, 1, early_id, 4);
    drop(cluster);

    let flags = format!("--archive {} --export later.csv", archive.get_url());
    let (restored, _) = restore_cluster(&store, 1, &flags);
    // In reverse, each refund precedes its original and each split's legs are out of order.
    let export = restored.directory.read_file("later.csv");
    let rows = export.lines().skip(1).filter(|row| !row.ends_with(",,,,,"));
    let rows = export.lines().take(1).chain(Vec::from_iter(rows).into_iter().rev());
    restored.directory.write_file("details.csv", Vec::from_iter(rows).join("\n"));
    let report = restored.run_json("resend details.csv", 1);
    let [unpaid] = &report["unpaid"].as_array().unwrap()[..] else { panic!("{report}") };
    assert_eq!([&report["paid_count"], &unpaid["from"]], [4, 5]);
    assert_eq!(unpaid["reason"], "possible_payroll_row");
    for (id, amount) in [(early_id, 4), (late_id, 7)] {
        assert_eq!(restored.run_json(&create_split(id), 0)["replayed"], true);
        assert_refundable(&restored, 1, id, amount);
        assert_refundable(&restored, 2, id, 20);
    }
    assert_eq!(restored.run_json("statement 1 --limit 1", 0)["lines"][0]["reference"], "=A1");

    let (split_id, refund_id) = (create_transfer_id(), create_transfer_id());
    let rows = format!("{split_id},0,1,1,,0,2\n{refund_id},1,0,1,{split_id},,\n");
    restored
        .directory
        .write_file("part.csv", format!("id,from,to,amount,refund_of,leg_index,leg_count\n{rows}"));
    let unpaid = restored.run_json("resend part.csv", 1)["unpaid"].take();
    assert_eq!([&unpaid[0]["reason"], &unpaid[1]["reason"]], ["missing_leg", "unknown_original"]);
    restored.assert_audit(ACCOUNT_COUNT * BALANCE);
}
