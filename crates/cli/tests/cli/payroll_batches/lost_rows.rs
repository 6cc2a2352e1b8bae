//! Payroll rows whose payments or rejections a recovery has lost: `resend`, and the release.

use bursa_protocol::{PayrollOpening, PayrollPayments, ResendKind};

use super::retried_rows::{load_payroll, pay_open_batch};
use super::*;

pub const ROW_HEADER: &str = "id,from,to,amount,batch,row_reference";

/// Returns the line of a `resend` list for `row`, which is a line of a payroll file.
pub fn format_row(name: &str, row: &str, generation: u32) -> String {
    let (reference, payment) = row.split_once(',').unwrap();
    format!("{},0,{payment},{name},{reference}\n", derive_row_id(name, reference, generation))
}

/// Writes `path` for `resend`, with rows of batch `jan` and the generations of their ids.
pub fn list_rows(cluster: &TestCluster, path: &str, rows: &[(&str, u32)]) {
    let lines = rows.iter().map(|&(row, generation)| format_row("jan", row, generation));
    cluster.directory.write_file(path, format!("{ROW_HEADER}\n{}", String::from_iter(lines)));
}

/// Pays `rows`, and writes them to the file `path` for `resend`, with a reference each.
pub fn pay_and_list_rows(cluster: &TestCluster, name: &str, rows: &str, path: &str) {
    let output = run_payroll(cluster, "run --retry-rejected --json", name, rows).assert_code(0);
    let report: serde_json::Value = serde_json::from_str(&output.stdout).unwrap();
    let results = report["results"].as_array().unwrap().iter().zip(rows.lines());
    let lines = results
        .map(|(result, row)| format!("{},0,{name},{row},note\n", result["id"].as_str().unwrap()));
    let header = "id,from,batch,row_reference,to,amount,reference";
    cluster.directory.write_file(path, format!("{header}\n{}", String::from_iter(lines)));
}

/// Asserts that `resend` pays `paid_count` transfers of `paths`, and finds the others paid.
#[track_caller]
pub fn assert_resent(cluster: &TestCluster, paths: &str, paid_count: usize) {
    assert_eq!(cluster.run_json(&format!("resend {paths}"), 0)["paid_count"], paid_count);
}

/// Returns a funded cluster that has lost the rejection of `rows`, and their payment under their
/// second ids, which `jan.csv` lists. Only the debits to odd accounts are restored.
pub fn lose_retried_rows(rows: &str) -> TestCluster {
    let cluster = recover_after(1, |cluster| {
        run_payroll(cluster, "run --allow-partial", "jan", rows).assert_code(1);
        cluster.run_json("mint --to 0 --amount 10000", 0);
        pay_and_list_rows(cluster, "jan", rows, "jan.csv");
    });
    cluster.run_json("mint --to 0 --amount 10000", 0);
    cluster
}

/// With 6 nodes, the two shards share no node.
fn start_cluster_for_rewind() -> TestCluster {
    let flags = "--shards 2 --accounts 6 --block-interval-ms 100";
    TestCluster::launch(TestDirectory::init_cluster(6, flags))
}

/// Returns a cluster that paid row `a` of batch `jan` before its only known rewind.
pub fn rewind_after_paid_row() -> TestCluster {
    let mut cluster = start_cluster_for_rewind();
    cluster.run_json("mint --to 0 --amount 10000", 0);
    run_payroll(&cluster, "run", "jan", "a,2,200\n").assert_code(0);
    rewind_shard(&mut cluster, |_| {});
    cluster
}

#[test]
fn resend_does_not_pay_a_retried_row_that_a_rerun_has_paid() {
    let cluster = recover_after(1, |cluster| {
        run_payroll(cluster, "run --allow-partial", "jan", JANUARY).assert_code(1);
        cluster.run_json("mint --to 0 --amount 10000", 0);
        pay_and_list_rows(cluster, "jan", JANUARY, "jan.csv");
        pay_and_list_rows(cluster, "bonus", "a,2,5\n", "bonus.csv");
    });
    cluster.run_json("mint --to 0 --amount 10000", 0);
    run_payroll(&cluster, "run", "jan", JANUARY).assert_code(0);
    for paid_count in [1, 0] {
        assert_resent(&cluster, "jan.csv bonus.csv", paid_count);
    }
    assert_eq!(get_balances(&cluster), [10_000, 20_500, 30_000]);
}

#[test]
fn resend_does_not_pay_a_retried_row_that_a_rerun_has_paid_before_a_second_rewind() {
    let mut cluster = lose_retried_rows("a,2,200\n");
    run_payroll(&cluster, "run", "jan", "a,2,200\n").assert_code(0);
    rewind_shard(&mut cluster, |_| {});
    assert_resent(&cluster, "jan.csv", 0);
    assert_eq!(get_balances(&cluster), [0, 20_000]);
}

#[test]
fn resend_does_not_pay_a_retried_row_whose_rerun_a_second_recovery_has_restored() {
    let mut cluster = recover_after(10_000, |_| {});
    list_rows(&cluster, "jan.csv", &[("a,1,200", 1)]);
    rewind_shard(&mut cluster, |it| _ = run_payroll(it, "run", "jan", "a,1,200\n").assert_code(0));
    assert_resent(&cluster, "jan.csv", 0);
    assert_eq!(get_balances(&cluster), [20_000]);
}

#[test]
fn resend_pays_retried_rows_once_after_a_recovery_from_a_replica_that_missed_a_restore() {
    let original = TestCluster::launch(TestDirectory::init_cluster(6, "--shards 2 --accounts 6"));
    let (store, directory) = (TestDirectory::create(), TestDirectory::create());
    let url = format!("file://{}", store.get_path().display());
    original.run_json(&format!("backup create {url}"), 0);
    let survivor = original.client.get_map().get_replica_nodes(0)[2];
    drop(original);
    let port = find_free_base_port(6).unwrap();
    directory.run_command(&format!("restore {url} --nodes 6 --base-port {port}")).assert_code(0);
    // A first start needs an answer from every voter, so the survivor runs on an empty disk.
    let state_directory =
        get_node_directory(&directory.get_data_directory(), survivor).join("state");
    let moved_directory = directory.get_path().join("survivor");
    std::fs::rename(&state_directory, &moved_directory).unwrap();
    let mut cluster = TestCluster::launch(directory);
    assert_eq!(cluster.client.get_map().get_replica_nodes(0)[2], survivor);
    cluster.run_json("mint --to 0 --amount 10000 --timeout 60s", 0);
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.nodes.wipe_node(survivor).unwrap();
    pay_and_list_rows(&cluster, "jan", "a,1,100\nb,2,200\n", "rerun.csv");
    cluster.nodes.erase_runtime_record(survivor).unwrap();
    std::fs::rename(&moved_directory, &state_directory).unwrap();
    recover_from_last_replica(&mut cluster);

    // The recovery has restored the rerun's debit to account 1, and lost that to account 2.
    cluster.run_json("mint --to 0 --amount 10000", 0);
    list_rows(&cluster, "jan.csv", &[("a,1,100", 1), ("b,2,200", 1)]);
    assert_resent(&cluster, "jan.csv rerun.csv", 1);
    run_payroll(&cluster, "run", "jan", "a,1,100\nb,2,200\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [10_000, 20_000]);
}

#[test]
fn resend_does_not_pay_a_retried_row_after_a_recovery_from_a_replica_that_missed_another() {
    let flags = "--shards 2 --accounts 6 --initial-balance 100000 --block-interval-ms 100";
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, flags));
    cluster.run_command("status --wait 60s").assert_code(0);
    let nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
    nodes.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    cluster.nodes.wipe_node(nodes[0]).unwrap();
    nodes[..2].iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    wait_until("the first survivor campaigns", || {
        get_replica(&cluster, nodes[1]).is_some_and(|replica| replica.role == Role::Candidate)
    });
    let command = "cluster recover-shard 0 --accept-data-loss --timeout 60s";
    cluster.run_json(&cluster.append_lost_nodes(command), 0);
    run_payroll(&cluster, "run --pay-pending", "jan", "a,1,200\n").assert_code(0);
    recover_from_last_replica(&mut cluster);
    list_rows(&cluster, "jan.csv", &[("a,1,200", 1)]);
    assert_resent(&cluster, "jan.csv", 0);
    assert_eq!(get_balances(&cluster), [120_000]);
}

#[test]
fn resend_pays_a_row_once_that_each_of_two_rewinds_has_lost() {
    let mut cluster = lose_retried_rows("a,2,200\n");
    rewind_shard(&mut cluster, |it| pay_and_list_rows(it, "jan", "a,2,200\n", "rerun.csv"));
    assert_resent(&cluster, "jan.csv rerun.csv", 1);
    for paths in ["rerun.csv jan.csv", "rerun.csv"] {
        assert_resent(&cluster, paths, 0);
    }
    run_payroll(&cluster, "run", "jan", "a,2,200\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [0, 20_000]);
}

#[test]
fn resend_withholds_a_row_whose_payee_another_batch_has_paid_since_the_loss() {
    let rows = "a,2,200\nb,4,300\n";
    let cluster = recover_after(10_000, |it| pay_and_list_rows(it, "jan", rows, "jan.csv"));
    run_payroll(&cluster, "run", "again", "x,2,250\n").assert_code(0);
    for _ in 0..2 {
        cluster
            .run_command("resend jan.csv")
            .assert_code(1)
            .assert_contains("paid_by_other_batch: ");
        assert_eq!(get_balances(&cluster), [0, 25_000, 0, 30_000]);
    }
    assert_resent(&cluster, "jan.csv --allow-paid-payee", 1);
    assert_resent(&cluster, "jan.csv", 0);
    assert_eq!(get_balances(&cluster), [0, 45_000, 0, 30_000]);
}

#[test]
fn resend_withholds_a_row_that_is_listed_with_two_amounts() {
    let cluster = recover_after(10_000, |_| {});
    list_rows(&cluster, "sent.csv", &[("a,2,200", 1), ("a,2,250", 0)]);
    cluster.run_command("resend sent.csv").assert_code(1).assert_contains("id_conflict: The row");
    run_payroll(&cluster, "run", "jan", "a,2,250\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [0, 25_000]);
}

/// The listed ids stand for those of a history of which the shard has no record.
#[test]
fn resend_does_not_pay_a_row_of_another_history_whose_amount_was_corrected() {
    let cluster = rewind_after_paid_row();
    list_rows(&cluster, "sent.csv", &[("a,2,200", 1)]);
    assert_resent(&cluster, "sent.csv", 0);
    list_rows(&cluster, "sent.csv", &[("a,2,250", 1)]);
    cluster.run_command("resend sent.csv").assert_code(1).assert_contains("id_conflict");
    list_rows(&cluster, "sent.csv", &[("A,2,200", 0)]);
    cluster.run_command("resend sent.csv").assert_code(1).assert_contains("payee_already_paid");
    assert_eq!(get_balances(&cluster), [0, 20_000]);
}

/// Versions before 0.4.0 gave a row any number of ids.
#[test]
fn resend_and_a_run_find_a_row_under_an_id_beyond_the_limit() {
    let cluster = start_cluster("");
    let transfer =
        Transfer { id: derive_row_id("jan", "a", 40), from: 0, to: 2, amount: 100, max_fee: 0 };
    let kind =
        ResendKind::PayrollRows { payer: 0, batch_name: "jan".into(), expected_recovery: None };
    let rows = [(transfer.into(), Default::default())];
    cluster.block_on(cluster.client.resend_rows(&kind, &rows)).unwrap();
    list_rows(&cluster, "sent.csv", &[("a,2,1", 0), ("b,4,1", 30)]);
    assert_resent(&cluster, "sent.csv", 1);
    run_payroll(&cluster, "run", "jan", "a,2,1\nb,4,1\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [0, 100, 0, 100]);
}

#[test]
fn concurrent_resends_and_runs_with_other_ids_pay_each_row_once() {
    let cluster = start_cluster("");
    let rows = create_rows("E", 1..=300);
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
    let run = "payroll run pay.csv --from 0 --batch jan --allow-repeated-payee --retry-rejected";
    let resends = (0..4).map(|generation| {
        let (path, rows) = (format!("{generation}.csv"), rows.lines().map(|row| (row, generation)));
        list_rows(&cluster, &path, &Vec::from_iter(rows));
        format!("resend {path}")
    });
    let commands = Vec::from_iter(resends.chain([run.into()]));
    let directory = &cluster.directory;
    std::thread::scope(|scope| {
        for command in &commands {
            scope.spawn(|| assert!(matches!(directory.run_command(command).code, 0 | 1 | 3)));
        }
    });
    for command in commands.iter().rev() {
        cluster.run_command(command).assert_code(0);
    }
    let expected: [Amount; 300] = std::array::from_fn(|index| 100 + (index as Amount + 1) % 100);
    assert_eq!(get_balances(&cluster), expected);
}

#[test]
fn a_run_that_allows_repeated_payees_does_not_pay_a_row_that_was_resent_meanwhile() {
    let cluster = lose_retried_rows("a,2,200\n");
    let mut payroll = load_payroll(&cluster, "jan", "a,2,200\n");
    let overrides = Overrides { allows_repeated_payee: true, ..Default::default() };
    assert_eq!(cluster.block_on(payroll.open_batch(overrides)).unwrap().len(), 0);
    assert_resent(&cluster, "jan.csv", 1);
    pay_open_batch(&cluster, &mut payroll, true);
    let output = run_payroll(&cluster, "run --allow-repeated-payee", "jan", "a,2,200\n");
    output.assert_code(0).assert_contains("0 paid now, 1 already paid");
    assert_eq!(get_balances(&cluster), [0, 20_000]);
}

#[test]
fn a_row_that_was_resent_with_a_reference_is_guarded_after_a_second_recovery() {
    let mut cluster = recover_after(10_000, |_| {});
    let row = format_row("jan", "a,1,200", 1);
    cluster.directory.write_file("jan.csv", format!("reference,{ROW_HEADER}\na,{row}"));
    rewind_shard(&mut cluster, |cluster| assert_resent(cluster, "jan.csv", 1));
    run_payroll(&cluster, "run --pay-pending", "salaries", "a,1,200\n").assert_code(1);
    run_payroll(&cluster, "run", "jan", "a,1,200\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [20_000]);
}

#[test]
fn resend_pays_a_version_8_id_only_as_an_ordinary_transfer_or_as_its_row() {
    let cluster = recover_after(10_000, |_| {});
    let id = derive_row_id("jan", "7", 2);
    let resend_row = |columns: &str, cells: &str| {
        let text = format!("id,from,to,amount,{columns}\n{id},0,2,1,{cells}\n");
        cluster.directory.write_file("sent.csv", text);
        cluster.run_command("resend sent.csv")
    };
    for (columns, cells) in [
        ("reference", "7"),
        ("kind,batch,row_reference", ",,"),
        ("shard,event,kind", "0,1,transfer"),
        ("shard,event,kind,is_payroll", "0,1,credit,true"),
        // An export that has lost columns in a spreadsheet, and a log of the feed's credits.
        ("kind,is_payroll", "transfer,true"),
        ("kind,is_payroll", "transfer,TRUE"),
        ("shard,kind", "0,transfer"),
        ("kind", "credit"),
    ] {
        resend_row(columns, cells).assert_code(1).assert_contains("possible_payroll_row: It has");
    }
    let both = format!(",jan,7\n{id},0,2,1,transfer,,");
    let contradiction = format!("transfer,true\n{id},0,2,1,transfer,");
    for (columns, cells, message) in [
        ("kind,is_payroll", &*contradiction, "as a payroll row and as an ordinary"),
        ("kind,Is Payroll", "transfer,true", "rename it"),
        ("kind,is_payroll", "transfer,yes", "must be true or false"),
        ("batch", "jan", "needs both"),
        ("batch,Row Reference", "jan,7", "rename it"),
        ("batch,row_reference", "feb,7", "does not belong"),
        ("kind,batch,row_reference", &both, "as a payroll row and as an ordinary"),
    ] {
        resend_row(columns, cells).assert_code(2).assert_contains(message);
    }
    assert_eq!(get_balances(&cluster), [0, 0]);

    // An export and the operator's list may both have the row.
    cluster.directory.write_file(
        "export.csv",
        format!("shard,event,kind,id,from,to,amount,is_payroll\n0,1,transfer,{id},0,2,1,true\n"),
    );
    cluster.directory.write_file("rows.csv", format!("{ROW_HEADER}\n{id},0,2,1,jan,007\n"));
    assert_resent(&cluster, "export.csv rows.csv", 1);
    for paths in ["export.csv", "rows.csv export.csv"] {
        assert_resent(&cluster, paths, 0);
    }
    assert_eq!(get_balances(&cluster), [0, 100]);
}

#[test]
fn resend_pays_ordinary_transfers_and_mints_with_version_8_ids() {
    let cluster = recover_after(1, |_| {});
    let rows = ["issuer,0,50", "0,2,30", "0,4,10", "2,4,25", "2,1,5", "4,3,20"];
    let create_line = |(index, row)| {
        format!("transfer,{},{row}\n", uuid::Builder::from_custom_bytes([index; 16]).into_uuid())
    };
    let lines = String::from_iter((0..).zip(rows).map(create_line));
    cluster.directory.write_file("sent.csv", format!("kind,id,from,to,amount\n{lines}"));
    for summary in ["Paid 6 transfers", "6 were paid already"] {
        cluster.run_command("resend sent.csv").assert_code(0).assert_contains(summary);
    }
    assert_eq!(get_balances(&cluster), [500, 0, 2000, 1500]);
}

#[test]
fn a_resent_ordinary_transfer_with_a_version_8_id_and_a_payroll_do_not_block_each_other() {
    let cluster = recover_after(10_000, |_| {});
    let sources = [
        (1, "kind", "transfer"),
        (2, "shard,event,kind,is_payroll", "0,1,transfer,false"),
        (3, "is_payroll", "FALSE"),
    ];
    for (index, columns, cells) in sources {
        let id = uuid::Builder::from_custom_bytes([index; 16]).into_uuid();
        let text = format!("id,from,to,amount,{columns}\n{id},0,2,12.50,{cells}\n");
        cluster.directory.write_file("sent.csv", text);
        assert_resent(&cluster, "sent.csv", 1);
        run_payroll(&cluster, "run", &format!("b{index}"), &format!("a,2,{index}\n"))
            .assert_code(0);
    }
    assert_eq!(get_balances(&cluster), [0, 4350]);
}

#[test]
fn resent_rows_are_guarded_until_their_own_batch_claims_them() {
    let (salaries, bonuses) = ("a,2,100\nb,4,200\n", "a,2,1\nb,4,2\n");
    let cluster = recover_after(10_000, |cluster| {
        pay_and_list_rows(cluster, "jan", salaries, "jan.csv");
        pay_and_list_rows(cluster, "bonus", bonuses, "bonus.csv");
    });
    run_payroll(&cluster, "run", "expenses", "a,5,1\n").assert_code(0);
    assert_resent(&cluster, "jan.csv bonus.csv", 4);
    assert_eq!(get_balances(&cluster), [0, 10_100, 0, 20_200]);
    run_payroll(&cluster, "run", "salaries", salaries).assert_code(1);
    run_payroll(&cluster, "run", "bonus", bonuses).assert_code(0);
    run_payroll(&cluster, "run", "jan", "a,2,100\nB,4,200\n").assert_code(1);
    run_payroll(&cluster, "run", "jan", salaries).assert_code(0);
    assert_eq!(get_balances(&cluster), [0, 10_100, 0, 20_200]);
    run_payroll(&cluster, "run", "travel", "a,2,7\nb,4,8\n").assert_code(0);
}

/// Follows "After a recovery" in docs/payroll.md.
#[test]
fn a_row_whose_cancel_was_lost_waits_for_the_release() {
    let rows = "a,1,100\nb,2,200\nc,4,300\n";
    let cancel = format!("cancel 0 {} --as-payer", derive_row_id("jan", "b", 0));
    let cluster = recover_without_release(10_000, |cluster| {
        cluster.run_json(&cancel, 0);
        run_payroll(cluster, "run", "jan", rows).assert_code(1);
    });
    let flags = "--allow-partial --allow-repeated-payee --allow-same-content --reopen";
    for action in ["check", "run", &format!("run {flags}")] {
        let output = run_payroll(&cluster, action, "jan", rows).assert_code(1);
        output.assert_contains("release-payroll").assert_contains("--as-payer");
    }
    assert_eq!(get_balances(&cluster), [10_000, 0, 0, 0]);

    let status = cluster.run_json("payroll status pay.csv --from 0 --batch jan", 1);
    assert!(cancel.contains(status["results"][1]["id"].as_str().unwrap()));
    cluster.run_json(&cancel, 0);
    for released_shards in [json!([0]), json!([])] {
        assert_eq!(
            cluster.run_json("cluster release-payroll", 0)["released_shards"],
            released_shards
        );
    }
    run_payroll(&cluster, "run", "jan", rows).assert_code(1).assert_contains("cancel");
    assert_eq!(get_balances(&cluster), [10_000, 0, 0, 30_000]);
    cluster.run_command("cluster release-payroll 2").assert_code(2);
}

#[test]
fn a_flag_releases_one_run_and_overrides_no_other_guard() {
    let cluster = recover_without_release(10_000, |cluster| {
        run_payroll(cluster, "run", "jan", "a,1,100\n").assert_code(0);
    });
    for (flag, name) in [("--pay-pending", "x"), ("--retry-rejected", "y")] {
        let action = format!("run {flag}");
        let output = run_payroll(&cluster, &action, "jan", "A,1,100\n");
        output.assert_code(1).assert_contains("may have already paid account 1");
        let rows = format!("a,{},5\n", if name == "x" { 2 } else { 4 });
        run_payroll(&cluster, "run", name, &rows).assert_code(1).assert_contains("--pay-pending");
        run_payroll(&cluster, &action, name, &rows).assert_code(0);
    }
    // Neither a paid file nor another shard's payer needs a release.
    run_payroll(&cluster, "run", "jan", "a,1,100\n").assert_code(0);
    cluster.directory.write_file("other.csv", "reference,account,amount\na,3,1\n");
    cluster.run_json("payroll run other.csv --from 1 --batch other", 0);
    assert_eq!(get_balances(&cluster), [9_900, 500, 100, 500]);
}

/// The interrupted opening leaves the batch without its claims, as their expiry does.
#[test]
fn resend_withholds_the_rows_of_a_batch_that_lacks_its_claims_until_its_file_is_run() {
    let cluster = start_cluster("");
    let id = derive_row_id("jan", "A", 0);
    cluster.run_json(&format!("transfer --from 0 --to 2 --amount 200 --id {id}"), 0);
    let mut paid = PayrollPayments::default();
    paid.add_payments(1, 20_000, 1);
    let opening = PayrollOpening {
        normalized_name: "jan".into(),
        content: Default::default(),
        paid,
        has_pending_rows: false,
        allows_similar_name: false,
        allows_same_content: false,
    };
    let batch_client = cluster.client.create_payroll_client(0, "jan");
    assert_eq!(cluster.block_on(batch_client.open_batch(opening, false, 0, 0, 0)), Ok(None));

    list_rows(&cluster, "sent.csv", &[("a,2,200", 0), ("b,4,300", 1)]);
    cluster.run_command("resend sent.csv").assert_code(1).assert_contains("Run its payroll file");
    assert_eq!(get_balances(&cluster), [0, 20_000, 0, 0]);

    run_payroll(&cluster, "run --reopen", "jan", "A,2,200\n").assert_code(0);
    cluster.run_command("resend sent.csv").assert_code(1).assert_contains("payee_already_paid");
    assert_eq!(get_balances(&cluster), [0, 20_000, 0, 30_000]);
}

#[test]
fn a_restored_row_whose_funding_was_lost_is_a_debt_until_resend_repays_it() {
    let (rows, funding_id) = ("a,1,100\nb,4,200\n", create_transfer_id());
    let mut cluster = start_cluster_for_rewind();
    cluster.run_json("mint --to 2 --amount 300", 0);
    let funding = format!("id,from,to,amount\n{funding_id},2,0,300\n");
    cluster.directory.write_file("funding.csv", funding);
    rewind_shard(&mut cluster, |cluster| {
        assert_resent(cluster, "funding.csv", 1);
        pay_and_list_rows(cluster, "jan", rows, "jan.csv");
    });
    let output = run_payroll(&cluster, "run --pay-pending", "jan", rows);
    output.assert_code(1).assert_contains("a debt of 100.00");

    assert_resent(&cluster, "funding.csv jan.csv", 2);
    run_payroll(&cluster, "run", "jan", rows).assert_code(0).assert_contains("0 paid now");
    wait_until("the debt is repaid", || cluster.get_balance(0) == 0);
    assert_eq!(get_balances(&cluster), [10_000, 0, 0, 20_000]);
    cluster.assert_audit(30_000);
}
