//! `bursa payroll` against real nodes.

use std::process::Stdio;

use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_protocol::{AccountId, Amount, NodeId, get_external_id_shard};
use serde_json::{Value, json};

const ACCOUNT_COUNT: u64 = 1001;
const BATCH: &str = "pay.csv --from 0 --batch 2027-01";

/// Only the payer, account 0, has money.
fn start_cluster(funds: &str, init_flags: &str) -> TestCluster {
    let flags =
        format!("--shards 4 --accounts {ACCOUNT_COUNT} --block-interval-ms 100 {init_flags}");
    let cluster = TestCluster::start(&flags);
    cluster.run_json(&format!("mint --to 0 --amount {funds}"), 0);
    cluster
}

fn write_rows(cluster: &TestCluster, rows: impl IntoIterator<Item = (u64, AccountId, Amount)>) {
    let format_row =
        |(reference, account, amount)| format!("{reference:06},{account},{amount}.00\n");
    let rows: String = rows.into_iter().map(format_row).collect();
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
}

fn get_payee_balances(cluster: &TestCluster) -> Vec<Amount> {
    let accounts = cluster.block_on(cluster.client.get_accounts((1..ACCOUNT_COUNT).collect()));
    accounts.unwrap().into_iter().map(|account| account.unwrap().balance).collect()
}

/// Returns the reason of each row that has one, and the status of the others.
fn get_outcomes(report: &Value) -> Vec<&str> {
    let results = report["results"].as_array().unwrap();
    results
        .iter()
        .map(|row| row.get("reason").unwrap_or(&row["status"]).as_str().unwrap())
        .collect()
}

#[test]
fn a_killed_run_and_a_resaved_file_pay_nobody_twice() {
    // The quota stretches the run over 10 blocks or more, so that the kill lands inside it.
    let mut cluster = start_cluster("500500", "--receipt-quota 25");
    write_rows(&cluster, (1..ACCOUNT_COUNT).map(|index| (index, index, index)));
    let mut command = cluster.directory.create_command(&format!("payroll run {BATCH}"));
    let mut run = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until("the run has started", || cluster.get_balance(0) < 50_050_000);
    run.kill().unwrap();
    run.wait().unwrap();
    let leader = cluster.get_leader(0);
    cluster.nodes.kill_node(leader).unwrap();
    assert!(cluster.run_json(&format!("payroll status {BATCH}"), 1)["paid"]["rows"] != 1000);

    // Sorted in reverse, with no leading zeros, and in a German spreadsheet's format.
    let rows: String = (1..ACCOUNT_COUNT).rev().map(|n| format!("{n},00;{n};{n}\r\n")).collect();
    let resaved = format!("\u{FEFF}Januar;;\r\n;;\r\nAmount;Account;Reference\r\n{rows}");
    cluster.directory.write_file("pay.csv", resaved);
    for _ in 0..2 {
        let totals = "--expected-rows 1000 --expected-total 500500";
        let report = cluster.run_json(&format!("payroll run {BATCH} {totals}"), 0);
        assert_eq!(report["paid"]["amount"], "50050000");
    }
    assert_eq!(get_payee_balances(&cluster), Vec::from_iter((1..ACCOUNT_COUNT).map(|n| n * 100)));
    cluster.run_json(&format!("payroll status {BATCH}"), 0);
    cluster.assert_audit(50_050_000);
}

#[test]
fn concurrent_runs_pay_each_row_once() {
    let cluster = start_cluster("1000000", "");
    write_rows(&cluster, (0..50_000).map(|index| (index, 1 + index % 1000, 1)));
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                cluster
                    .directory
                    .run_command(&format!("payroll run {BATCH} --allow-repeated-payee"))
                    .assert_code(0)
            });
        }
    });
    assert_eq!(get_payee_balances(&cluster), [5000; 1000]);
}

#[test]
fn bad_rows_stop_a_run_unless_it_may_be_partial_and_then_every_row_has_a_result() {
    let cluster = start_cluster("1000", "");
    let get_payee = |index| match index {
        10 | 500 => 1_000_000 + index,
        999 => 0,
        _ => 1 + index,
    };
    write_rows(&cluster, (0..1000).map(|index| (index, get_payee(index), 1)));
    for action in ["check", "run"] {
        let problems = cluster.run_json(&format!("payroll {action} {BATCH}"), 1)["problems"].take();
        let lines = problems.as_array().unwrap().iter().map(|problem| &problem["line"]);
        assert_eq!(Vec::from_iter(lines), [12, 502, 1001]);
    }
    assert_eq!(cluster.get_balance(0), 100_000);

    let report =
        cluster.run_json(&format!("payroll run {BATCH} --allow-partial --results out.csv"), 1);
    let mut expected = ["credited"; 1000];
    (expected[10], expected[500], expected[999]) =
        ("unknown_account", "unknown_account", "same_account");
    assert_eq!(get_outcomes(&report), expected);
    assert_eq!(cluster.directory.read_file("out.csv").lines().count(), 1001);
    assert_eq!(cluster.get_balance(0), 300);
}

#[test]
fn rejected_rows_are_retried_only_on_request() {
    let cluster = start_cluster("10", "");
    let run_payroll =
        |flags: &str, code| cluster.run_json(&format!("payroll run {BATCH} {flags}"), code);
    write_rows(&cluster, [(1, 1, 10), (2, 2, 50), (3, 5000, 7)]);
    let refusal = run_payroll("", 1);
    assert!(refusal["problems"][0]["message"].as_str().unwrap().contains("insufficient funds"));
    let outcomes = ["credited", "insufficient_funds", "unknown_account"];
    assert_eq!(get_outcomes(&run_payroll("--allow-partial", 1)), outcomes);
    assert_eq!(get_outcomes(&run_payroll("--allow-partial --retry-rejected", 1)), outcomes);

    cluster.run_json("mint --to 0 --amount 1000", 0);
    write_rows(&cluster, [(1, 1, 10), (2, 2, 50), (3, 3, 7)]);
    assert_eq!(get_outcomes(&run_payroll("", 1)), outcomes);
    for flags in ["--retry-rejected", "--retry-rejected", ""] {
        assert_eq!(get_outcomes(&run_payroll(flags, 0)), ["credited"; 3]);
    }

    // A paid row stays paid when its amount is edited.
    write_rows(&cluster, [(1, 1, 11)]);
    let refusal = run_payroll("--retry-rejected", 1);
    assert!(refusal["problems"][0]["message"].as_str().unwrap().contains("10.00 to account 1"));
    assert_eq!(get_outcomes(&run_payroll("--retry-rejected --allow-partial", 1)), ["id_conflict"]);
    assert_eq!(get_payee_balances(&cluster)[..3], [1000, 5000, 700]);
}

#[test]
fn a_malformed_file_or_a_wrong_control_total_moves_no_money() {
    let cluster = start_cluster("10000", "");
    cluster.directory.write_file("pay.csv", "reference,account,amount\na,1,5\nb,2,\"1,234\"\n");
    let cases = [
        ("--allow-partial", "line 3: amount \"1,234\" is ambiguous"),
        ("--decimal-separator point --expected-rows 3", "2 rows, but 3"),
        ("--decimal-separator point --expected-total 6.23", "1239.00, but 6.23"),
        ("--decimal-separator point --results pay.csv", "would overwrite"),
        ("--decimal-separator point --results missing/out.csv", "cannot create"),
    ];
    for (flags, cause) in cases {
        cluster
            .run_command(&format!("payroll run {BATCH} {flags}"))
            .assert_code(2)
            .assert_contains(cause);
    }
    cluster.run_json(&format!("payroll check {BATCH}"), 1);
    cluster.run_json(&format!("payroll check {BATCH} --decimal-separator point"), 0);
    assert_eq!(cluster.get_balance(0), 1_000_000);
}

#[test]
fn a_reference_that_a_spreadsheet_would_round_moves_no_money() {
    let cluster = start_cluster("100", "");
    for reference in [1_234_567_890_123_456, 1_234_567_890_123_450] {
        write_rows(&cluster, [(1, 1, 5), (reference, 2, 5)]);
        cluster
            .run_command(&format!("payroll run {BATCH} --allow-partial"))
            .assert_code(2)
            .assert_contains(&format!("line 3: reference \"{reference}\""))
            .assert_contains("more than 15 digits")
            .assert_contains("add a letter prefix");
    }
    assert_eq!(cluster.get_balance(0), 10_000);
}

#[test]
fn the_results_file_holds_no_formula_and_is_the_same_payroll() {
    let cluster = start_cluster("100", "");
    cluster.run_json("account create @ann", 0);
    let rows = "reference,external_id,amount\n=SUM(A1),@ann,5\nb,bob,6\n";
    cluster.directory.write_file("pay.csv", rows);
    let report =
        cluster.run_json(&format!("payroll run {BATCH} --allow-partial --results out.csv"), 1);
    assert_eq!(get_outcomes(&report), ["credited", "unknown_external_id"]);
    let results = cluster.directory.read_file("out.csv");
    assert!(results.contains(",'=SUM(A1),") && results.contains(",'@ann,"), "{results}");

    cluster.run_json("account create bob", 0);
    cluster.directory.write_file("pay.csv", results);
    assert_eq!(
        get_outcomes(&cluster.run_json(&format!("payroll run {BATCH}"), 0)),
        ["credited"; 2]
    );
    assert_eq!(cluster.get_balance(0), 8900);
}

/// Returns the cluster, the killed nodes, and three accounts: the payer, a payee on another
/// available shard, and a payee on the dead shard.
pub fn start_cluster_with_dead_shard(
    prepare: impl FnOnce(&TestCluster, [AccountId; 3]),
) -> (TestCluster, Vec<NodeId>, [AccountId; 3]) {
    let flags = "--shards 8 --accounts 8 --initial-balance 1000000 --block-interval-ms 100 --receipt-quota 25";
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, flags));
    // Account `n` is on shard `n`. Two nodes hold a majority of one shard, but not of two others.
    let placement = cluster.client.get_map().placement.clone();
    let (dead, killed, payer, alive) = (0..)
        .zip(&placement)
        .find_map(|(dead, nodes)| {
            let killed = &nodes[..2];
            let has_majority =
                |shard: &u64| !killed.iter().all(|node| placement[*shard as usize].contains(node));
            let mut others = (0..8).filter(has_majority);
            Some((dead, killed, others.next()?, others.next()?))
        })
        .unwrap();
    // A handover to a node that started late would leave the waiting rows `unknown`.
    wait_until("the payer's shard has its preferred leader", || {
        let status = cluster.block_on(cluster.client.get_shard_status(payer as u32));
        status.is_ok_and(|status| status.leader == placement[payer as usize][0])
    });
    prepare(&cluster, [payer, alive, dead]);
    // Opens the pair, so that the source holds a window when the destination dies.
    cluster.run_json(&format!("transfer --from {payer} --to {dead} --amount 1"), 0);
    killed.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    // Waits for the elections, which the timeouts of the runs do not cover.
    [payer, alive].iter().for_each(|&account| _ = cluster.get_balance(account));
    (cluster, killed.to_vec(), [payer, alive, dead])
}

#[test]
fn a_run_checks_and_pays_the_rows_of_the_available_shards() {
    let (cluster, _, [payer, alive, dead]) = start_cluster_with_dead_shard(|_, _| {});
    let arguments = format!("pay.csv --from {payer} --batch b --timeout 5s");
    let run = format!("payroll run {arguments} --stall-timeout 1s");
    write_rows(&cluster, [(1, alive, 1), (2, dead, 20_000), (3, alive + 800, 1)]);
    let output = cluster.run_command(&run).assert_code(1);
    output.assert_contains("insufficient funds").assert_contains("does not exist");

    write_rows(&cluster, [(1, alive, 1), (2, dead, 1)]);
    cluster.run_command(&format!("payroll check {arguments}")).assert_code(4);
    // The dead shard's row is saved if the pair's window has room, and is refused otherwise.
    let output = cluster.run_command(&run);
    assert!(matches!(output.code, 0 | 3), "{output:?}");
    output.assert_contains("are not checked");
    wait_until("the row of the available shard is credited", || {
        cluster.get_balance(alive) == 1_000_100
    });
}

/// Returns external ids that `shard` resolves, each made of `prefix` and a number.
fn list_external_ids(prefix: &str, shard: AccountId) -> impl Iterator<Item = String> {
    let ids = (1..).map(move |number| format!("{prefix}{number}"));
    ids.filter(move |id| AccountId::from(get_external_id_shard(id, 8)) == shard)
}

fn create_external_ids(cluster: &TestCluster, prefix: &str) {
    let ids = (0..8).flat_map(|shard| list_external_ids(prefix, shard).take(2));
    cluster.block_on(cluster.client.create_accounts(ids.collect())).unwrap();
}

fn get_external_id(prefix: &str, shard: AccountId) -> String {
    list_external_ids(prefix, shard).next().unwrap()
}

/// Runs `rows` as batch `b`, and requires that the dead shard stops it before any payment.
fn assert_run_is_stopped(cluster: &TestCluster, payer: AccountId, rows: &str, flags: &str) {
    cluster.directory.write_file("pay.csv", format!("reference,external_id,amount\n{rows}"));
    let balance = cluster.get_balance(payer);
    let run = format!("payroll run pay.csv --from {payer} --batch b --timeout 5s {flags}");
    cluster.run_command(&run).assert_code(4);
    assert_eq!(cluster.get_balance(payer), balance);
}

#[test]
fn a_dead_shard_does_not_split_the_rows_that_repeat_another_batch() {
    let (mut cluster, killed, [payer, alive, dead]) =
        start_cluster_with_dead_shard(|cluster, [payer, alive, dead]| {
            create_external_ids(cluster, "e");
            let [first, second] = [alive, dead].map(|shard| get_external_id("e", shard));
            let third = get_external_id("e", payer);
            let rows =
                format!("reference,external_id,amount\na,{first},1\nb,{second},1\nc,{third},1\n");
            cluster.directory.write_file("early.csv", rows);
            let run = format!("payroll run early.csv --from {payer} --batch early");
            cluster.run_command(&run).assert_code(0);
        });
    // Both shards' rows together repeat 2 of the 3 rows of `early`, and each shard's only 1.
    let ids = [alive, dead].into_iter().flat_map(|shard| list_external_ids("e", shard).take(2));
    let rows = String::from_iter(ids.map(|id| format!("r{id},{id},1\n")));
    assert_run_is_stopped(&cluster, payer, &rows, "");

    killed.iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    let run = format!("payroll run pay.csv --from {payer} --batch b");
    cluster.run_command(&run).assert_code(1).assert_contains("--allow-same-content");
}

#[test]
fn a_dead_shard_does_not_hide_an_ambiguous_padded_id() {
    let get_padded_id = |[_, alive, dead]: [AccountId; 3]| {
        let mut padded_ids = list_external_ids("e", dead).map(|id| format!("{id} "));
        padded_ids.find(|id| AccountId::from(get_external_id_shard(id, 8)) == alive).unwrap()
    };
    let (cluster, _, accounts) = start_cluster_with_dead_shard(|cluster, accounts| {
        let id = get_padded_id(accounts);
        cluster.block_on(cluster.client.create_accounts(vec![id.trim().into(), id])).unwrap();
    });
    assert_run_is_stopped(&cluster, accounts[0], &format!("a,{},1\n", get_padded_id(accounts)), "");
}

#[test]
fn a_dead_shard_does_not_hide_a_skipped_payee() {
    let (cluster, _, [payer, alive, dead]) =
        start_cluster_with_dead_shard(|cluster, _| create_external_ids(cluster, "Ann Lee"));
    let [paid, skipped] = [alive, dead].map(|shard| get_external_id("Ann Lee", shard));
    let rows = format!("EMP 001,{paid},1\nEMP 002,{skipped},\n");
    for flags in ["", "--allow-partial"] {
        assert_run_is_stopped(&cluster, payer, &rows, flags);
    }
}

#[test]
#[should_panic(expected = "a dead shard stops the rows of other shards")]
fn known_issue_a_dead_shard_stops_a_run_with_external_ids() {
    let (cluster, _, [payer, alive, dead]) =
        start_cluster_with_dead_shard(|cluster, _| create_external_ids(cluster, "e"));
    let [first, second] = [alive, dead].map(|shard| get_external_id("e", shard));
    let rows = format!("reference,external_id,amount\na,{first},1\nb,{second},2\n");
    cluster.directory.write_file("pay.csv", rows);
    let run = format!("payroll run pay.csv --from {payer} --batch b --timeout 3s");
    assert_ne!(cluster.run_command(&run).code, 4, "a dead shard stops the rows of other shards");
}

/// The id itself is on an available shard, but the check for look-alike ids needs every shard.
#[test]
#[should_panic(expected = "a dead shard stops the rows of other shards")]
fn known_issue_a_dead_shard_stops_a_run_with_numeric_external_ids() {
    let (cluster, _, [payer, alive, _]) =
        start_cluster_with_dead_shard(|cluster, _| create_external_ids(cluster, ""));
    let id = get_external_id("", alive);
    cluster.directory.write_file("pay.csv", format!("reference,external_id,amount\na,{id},1\n"));
    let run = format!("payroll run pay.csv --from {payer} --batch b --timeout 3s");
    assert_ne!(cluster.run_command(&run).code, 4, "a dead shard stops the rows of other shards");
}

#[test]
fn a_run_that_a_dead_shard_has_stopped_pays_each_row_once_after_its_return() {
    let (mut cluster, killed, [payer, alive, dead]) =
        start_cluster_with_dead_shard(|cluster, _| create_external_ids(cluster, "e"));
    let [first, second] = [alive, dead].map(|shard| get_external_id("e", shard));
    let rows = format!("a,{first},1\nb,{second},2\n");
    assert_run_is_stopped(&cluster, payer, &rows, "");

    killed.iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    cluster.run_command(&format!("payroll run pay.csv --from {payer} --batch b")).assert_code(0);
    assert_eq!(cluster.get_balance(payer), 1_000_000 - 100 - 300);

    // A paid row is no conflict while its payee cannot be looked up.
    killed.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    assert_run_is_stopped(&cluster, payer, &rows, "");
}

#[test]
fn a_dead_destination_delays_only_its_own_rows() {
    let (mut cluster, killed, [payer, alive, dead]) = start_cluster_with_dead_shard(|_, _| {});
    write_rows(&cluster, (0..600).map(|index| (index, if index < 100 { alive } else { dead }, 1)));
    let run = format!("payroll run pay.csv --from {payer} --batch b --allow-repeated-payee");
    let report =
        cluster.run_json(&format!("{run} --allow-partial --timeout 5s --stall-timeout 2s"), 3);
    assert_eq!(get_outcomes(&report)[..100], ["credited"; 100]);
    let results = report["results"].as_array().unwrap();
    let saved = results.iter().find(|row| row["status"] == "saved").expect("the window had room");
    let trace = cluster.run_json(&format!("trace {payer} {}", saved["id"].as_str().unwrap()), 0);
    assert_eq!(trace["stage"], "destination_unavailable");
    let queues = cluster.run_json(&format!("queues --to {dead} --timeout 1s"), 1);
    assert_eq!(queues["queues"][0]["source"], payer);

    killed.iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    cluster.run_json(&run, 0);
    wait_until("every row is credited", || cluster.get_balance(dead) == 1_050_100);
    assert_eq!([payer, alive].map(|account| cluster.get_balance(account)), [939_900, 1_010_000]);
}

#[test]
fn a_report_with_its_own_headers_is_paid_and_its_skipped_rows_are_listed() {
    let cluster = start_cluster("1000", "");
    let rows =
        "Sales\nE-1,1,USD 50.100000000000364\nE-2,,0\nE-3,3,USD 7\nTotal,,57.10\nApproved by: Ann";
    cluster.directory.write_file("pay.csv", format!("Employee,account,Net-Pay\n{rows}"));
    let report = cluster.run_json(&format!("payroll run {BATCH}"), 2);
    let message = report["problems"][0]["message"].as_str().unwrap();
    assert!(message.ends_with(r#"--column reference="Employee" --column amount="Net-Pay""#));

    let arguments = format!("{BATCH} --column reference=Employee --column amount=Net-Pay");
    let expected = json!([
        {"line": 2, "reason": "no_amount", "text": "Sales"},
        {"line": 4, "reason": "zero_amount", "text": "E-2 0"},
        {"line": 6, "reason": "control_total", "text": "Total 57.10"},
        {"line": 7, "reason": "no_amount", "text": "Approved by: Ann"},
    ]);
    for action in ["check", "run", "status"] {
        let command = format!("payroll {action} {arguments} --expected-rows 2");
        assert_eq!(cluster.run_json(&command, 0)["skipped"], expected);
        let output = cluster.directory.run_command(&command).assert_code(0);
        assert!(output.stdout.contains("Approved by: Ann"), "{}", output.stdout);
    }
    assert_eq!(get_payee_balances(&cluster)[..4], [5010, 0, 700, 0]);
}

#[test]
fn a_row_that_resembles_a_heading_or_a_total_is_refused_if_its_payee_exists() {
    let cluster = start_cluster("1000", "");
    let external_ids = ["ann", "suma", "Ann Lee"].map(String::from);
    cluster.block_on(cluster.client.create_accounts(external_ids.into())).unwrap();
    let one_column = "--column reference=Id --column external_id=Id";
    for (text, flags) in [
        ("Id,amount\nann,20.00\nsuma,20.00\n", one_column),
        ("reference,external_id,amount\nEMP 001,ann,20.00\nEMP 002,Ann Lee,\n", ""),
        ("reference,external_id,amount\nEMP 001,ann,20.00\nEMP 002,Ann Lee,\n", "--allow-partial"),
        ("reference,external_id,amount\nEMP 001,ann,20.00\nApproved by,Ann Lee,\n", ""),
    ] {
        cluster.directory.write_file("pay.csv", text);
        let report = cluster.run_json(&format!("payroll run {BATCH} {flags}"), 1);
        let problem = &report["problems"][0];
        assert_eq!(problem["line"], 3);
        assert!(problem["message"].as_str().unwrap().contains("would be skipped"), "{problem}");
    }
    assert_eq!(cluster.get_balance(0), 100_000);

    let report = cluster.run_json(&format!("payroll run {BATCH} --skip-line 3"), 0);
    assert_eq!(report["paid"]["rows"], 1);
    let expected = json!([{"line": 3, "reason": "skip_line", "text": "Approved by Ann Lee"}]);
    assert_eq!(report["skipped"], expected);
}

#[test]
fn a_payment_that_resembles_a_title_or_a_signature_is_refused_if_its_payee_exists() {
    let cluster = start_cluster("1000", "");
    let external_ids = ["ann", "Ann Lee", "Total Energies", "1", "2027"].map(String::from);
    cluster.block_on(cluster.client.create_accounts(external_ids.into())).unwrap();
    let one_column = "--column reference=Id --column external_id=Id";
    for (text, flags, line) in [
        ("Ann Lee, 25\nId, amount\nann, 20\n", one_column, 1),
        ("Total Energies,20.00\nId,amount\nann,20.00\n", one_column, 1),
        ("Total Energies,2,25.00\nreference,account,amount\nE1,3,20.00\n", "", 1),
        ("E0,Ann Lee,R50\nreference,external_id,amount\nE1,ann,20\n", "", 1),
        ("E0,4,\"K5,000\"\nreference,account,amount\nE1,3,20\n", "", 1),
        ("Ann Lee,4,\nreference,account,amount\nE1,3,20\n", "", 1),
        ("Ann Lee,4,Bonus 2050\nreference,account,amount\nE1,3,20\n", "", 1),
        ("E0,4,R25 000\nreference,account,amount\nE1,3,20\n", "", 1),
        ("E0,Ann Lee,25*\nreference,external_id,amount\nE1,ann,20\n", "", 1),
        ("reference,external_id,amount\nStand by,Ann Lee,2050*\nE1,ann,20\n", "", 2),
    ] {
        cluster.directory.write_file("pay.csv", text);
        let report = cluster.run_json(&format!("payroll run {BATCH} {flags}"), 1);
        let problem = &report["problems"][0];
        assert_eq!(problem["line"], line, "{text}");
        assert!(problem["message"].as_str().unwrap().contains("would be skipped"), "{problem}");
    }
    assert_eq!(cluster.get_balance(0), 100_000);

    let titles = "Acme Ltd, Main Street, 12\nYear,2027\nContact,Ann Lee\nTotal,1,20.00\n\
                  Prepared by,Ann Lee,28 January 2027";
    let footer = "Approved by,Ann Lee,28 January 2027\nChecked by,Ann Lee,2027-01-28";
    let text = format!("{titles}\nreference,external_id,amount\nE1,ann,20.00\n{footer}\n");
    cluster.directory.write_file("pay.csv", &text);
    let list_lines = |items: &Value| {
        Value::from_iter(items.as_array().unwrap().iter().map(|item| item["line"].clone()))
    };
    let report = cluster.run_json(&format!("payroll run {BATCH}"), 1);
    assert_eq!(list_lines(&report["problems"]), json!([2, 3, 5, 8, 9]));
    let report =
        cluster.run_json(&format!("payroll run {BATCH} --skip-line 2,3,5,8 --skip-line 9"), 0);
    assert_eq!(report["paid"]["rows"], 1);
    assert_eq!(list_lines(&report["skipped"]), json!([1, 2, 3, 4, 5, 8, 9]));

    // The payer and an unknown account may be named, and the text output lists every skipped row.
    let footers = "Sales\n".repeat(60);
    let text = format!("Payer,0,Bonus 4\nYear,2027\nreference,account,amount\nE1,3,5\n{footers}");
    cluster.directory.write_file("pay.csv", text);
    let output = cluster.directory.run_command("payroll check pay.csv --from 0 --batch weekly");
    let stdout = output.assert_code(0).stdout;
    assert_eq!(["title", "no_amount"].map(|reason| stdout.matches(reason).count()), [2, 60]);
}

#[test]
fn a_refused_run_replaces_the_results_of_an_earlier_batch() {
    let cluster = start_cluster("1000", "");
    for (batch_name, amount, exit_code, status) in
        [("january", 600, 0, "credited"), ("february", 700, 1, "pending")]
    {
        write_rows(&cluster, [(1, 1, amount)]);
        let command =
            format!("payroll run pay.csv --from 0 --batch {batch_name} --results out.csv");
        cluster.directory.run_command(&command).assert_code(exit_code);
        let results = std::fs::read_to_string(cluster.directory.get_path().join("out.csv"));
        assert!(results.as_ref().unwrap().contains(status), "{results:?}");
    }
}

#[test]
fn a_command_that_fails_in_its_guards_replaces_the_results_file() {
    let (cluster, _, [payer, alive, _]) = start_cluster_with_dead_shard(|_, _| {});
    // The search for look-alikes of a plain number needs every shard.
    let rows = format!("reference,external_id,amount\na,{},1\n", get_external_id("", alive));
    cluster.directory.write_file("pay.csv", rows);
    let created = cluster.client.create_accounts(vec![get_external_id("", alive)]);
    cluster.block_on(created).unwrap();
    for action in ["check", "run"] {
        cluster.directory.write_file("out.csv", "credited");
        let flags = format!("--from {payer} --batch b --timeout 5s --results out.csv");
        cluster.run_command(&format!("payroll {action} pay.csv {flags}")).assert_code(4);
        assert!(cluster.directory.read_file("out.csv").contains("pending"), "action is {action}");
    }
}
