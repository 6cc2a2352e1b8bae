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
