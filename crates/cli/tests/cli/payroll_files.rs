//! What `bursa payroll run` needs to know about a file before it pays it.

use crate::support::{CommandOutput, TestCluster};

const TABLE: &str = "reference,account,amount\nE1,1,25.00\nE2,2,9.50\n";
const FUNDS: u64 = 100_000;

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start("--shards 2 --accounts 4 --block-interval-ms 100 --asset EUR");
    cluster.run_json("mint --to 0 --amount 1000", 0);
    cluster
}

/// Runs `payroll ACTION` with its defaults. `arguments` starts with the action.
fn run_payroll(cluster: &TestCluster, text: &str, arguments: &str) -> CommandOutput {
    cluster.directory.write_file("pay.csv", text);
    let mut command =
        cluster.directory.create_command(&format!("payroll {arguments} pay.csv --from 0"));
    command.env_remove("BURSA_WITHOUT_TOTAL").output().unwrap().into()
}

#[test]
fn a_run_pays_only_against_a_control_total() {
    let cluster = start_cluster();
    for (action, code) in [("run", 2), ("check", 1)] {
        let output = run_payroll(&cluster, TABLE, &format!("{action} --batch a"));
        output.assert_code(code).assert_contains("2 rows to pay, with a total of 34.50");
    }
    assert_eq!(cluster.get_balance(0), FUNDS);

    let run = "run --allow-same-content --batch";
    run_payroll(&cluster, TABLE, &format!("{run} a --expected-total 34.50")).assert_code(0);
    run_payroll(&cluster, &format!("{TABLE}Total,,34.50\n"), &format!("{run} b")).assert_code(0);
    run_payroll(&cluster, TABLE, &format!("{run} c --without-total")).assert_code(0);
    run_payroll(&cluster, TABLE, "status --batch c").assert_code(0);
    assert_eq!(cluster.get_balance(0), FUNDS - 3 * 3450);
}

#[test]
fn a_payee_that_ends_the_file_is_paid_unless_another_id_starts_with_it() {
    let cluster = TestCluster::start("--shards 2 --accounts 20000 --block-interval-ms 100");
    cluster.run_json("mint --to 0 --amount 1000", 0);
    let ids = ["ann", "annabelle", "bo", " bob", "cy"].map(String::from);
    cluster.block_on(cluster.client.create_accounts(ids.into())).unwrap();
    let run_file = |index: usize, column: &str, payee: &str| {
        let text = format!("reference,amount,{column}\r\nE1,1.00,{payee}");
        let flags = "--expected-total 1 --allow-same-content";
        run_payroll(&cluster, &text, &format!("run {flags} --batch {index}"))
    };
    // Account 19990 is on the third page of its shard.
    for (column, payee, longer_id) in [
        ("account", "1999", "account 19990"),
        ("account", "00", "account "),
        ("external_id", "ann", "\"annabelle\""),
        ("external_id", "bo", "\" bob\""),
        ("external_id,account", "ann,", "\"annabelle\""),
    ] {
        let output = run_file(0, column, payee).assert_code(2);
        output.assert_contains("add a line break").assert_contains(longer_id);
    }
    assert_eq!(cluster.get_balance(0), FUNDS);

    let complete_payees = [
        ("account", "2001"),
        ("account", "1999\r\n"),
        ("external_id", "annabelle"),
        ("external_id", "cy"),
        ("external_id,account", "cy,"),
    ];
    for (index, (column, payee)) in complete_payees.into_iter().enumerate() {
        run_file(index, column, payee).assert_code(0);
    }
    assert_eq!(cluster.get_balance(0), FUNDS - 500);
}

#[test]
fn an_external_id_of_several_groups_does_not_confirm_a_cut_account() {
    let cluster = TestCluster::start("--shards 1 --accounts 1 --block-interval-ms 100");
    cluster.run_json("mint --to 0 --amount 1000", 0);
    for group in 1..=12 {
        cluster.run_json(&format!("account create cash --group customer-{group}"), 0);
    }
    let run_file = |account: u64| {
        let text = format!("reference,amount,external_id,account\nE1,1.00,cash,{account}");
        run_payroll(&cluster, &text, "run --expected-total 1 --batch a")
    };
    run_file(1).assert_code(2).assert_contains("add a line break");
    run_file(12).assert_code(0);
    assert_eq!(cluster.get_balance(0), FUNDS - 100);
}

#[test]
fn a_row_is_not_paid_under_both_its_cut_and_its_whole_reference() {
    let cluster = start_cluster();
    let text = "account,amount,reference\n1,25.00,E-1\n2,9.50,E-20\n";
    let (cut_text, run) = (&text[..text.len() - 2], "run --batch a --expected-total 34.50");
    let output = run_payroll(&cluster, cut_text, &format!("{run} --allow-repeated-payee"));
    output.assert_code(2).assert_contains("add a line break");

    run_payroll(&cluster, cut_text, run).assert_code(0);
    run_payroll(&cluster, text, run).assert_code(1).assert_contains("--allow-repeated-payee");
    assert_eq!(cluster.get_balance(0), FUNDS - 3450);
}

#[test]
fn the_right_total_does_not_excuse_a_wrong_asset_payee_or_name() {
    let cluster = start_cluster();
    // A spreadsheet truncates the first id to the second, and rounds the third to the fourth.
    let ids = [
        "3171234567890453",
        "3171234567890450",
        "4171234567890447",
        "4171234567890450",
        "5171234567890450",
    ];
    cluster.block_on(cluster.client.create_accounts(ids.map(String::from).into())).unwrap();
    let create_file = |id| format!("reference,external_id,amount\nE1,{id},34.50\n");
    let run = "run --expected-total 34.50 --allow-same-content --batch";
    for (text, code, cause) in [
        (TABLE.replace("25.00", "$25.00"), 2, "the payer's asset is EUR"),
        (format!("{TABLE}E3,3,0\n"), 1, "--skip-line"),
        (create_file(ids[1]), 1, ids[0]),
        (create_file(ids[3]), 1, ids[2]),
    ] {
        run_payroll(&cluster, &text, &format!("{run} a")).assert_code(code).assert_contains(cause);
    }
    assert_eq!(cluster.get_balance(0), FUNDS);

    run_payroll(&cluster, &format!("{TABLE}E3,3,0\n"), &format!("{run} a --skip-line 4"))
        .assert_code(0);
    run_payroll(&cluster, &create_file(ids[4]), &format!("{run} Kasım")).assert_code(0);
    let output = run_payroll(&cluster, TABLE, &format!("{run} KASIM"));
    output.assert_code(1).assert_contains("nearly the same name");
    assert_eq!(cluster.get_balance(0), FUNDS - 2 * 3450);
}
