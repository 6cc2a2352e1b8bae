//! Transfers, supply and accounts through the command line.

mod closures;
mod details;

use crate::support::TestCluster;
use bursa_client::create_transfer_id;
use bursa_protocol::{RejectReason, SUPPLY_MAX, Transfer, TransferResult, Wait};
use serde_json::json;

/// Account `n` is on shard `n % 4`, and holds 100.00.
const FUNDED: &str = "--shards 4 --accounts 8 --initial-balance 10000 --block-interval-ms 100";

#[test]
fn a_transfer_moves_money_once_and_can_be_traced() {
    let cluster = TestCluster::start(FUNDED);
    let output = cluster.run_command("transfer --from 1 --to 2 --amount 12.50").assert_code(0);
    let (first_line, result) = output.stdout.split_once('\n').unwrap();
    let id = first_line.strip_prefix("id ").unwrap();
    assert_eq!(result, "credited (fee 0.00)\n");

    let replay = cluster.run_json(&format!("transfer --from 1 --to 2 --amount 12.5 --id {id}"), 0);
    let expected =
        json!({"id": id, "status": "credited", "fee": "0", "sequence": 0, "replayed": true});
    assert_eq!(replay, expected);
    let conflict = cluster.run_json(&format!("transfer --from 1 --to 2 --amount 13 --id {id}"), 1);
    assert_eq!(conflict["reason"], "id_conflict");
    assert_eq!(cluster.run_json(&format!("cancel 1 {id}"), 1)["status"], "credited");

    let trace = cluster.run_json(&format!("trace 1 {id}"), 0);
    assert_eq!([&trace["stage"], &trace["amount"]], ["credited", "1250"]);
    assert_eq!([&trace["source_shard"], &trace["destination_shard"]], [1, 2]);
    cluster.run_command(&format!("trace 3 {id}")).assert_code(4).assert_contains("no outcome yet");

    assert_eq!(cluster.run_command("balance 1").assert_code(0).stdout, "87.50\n");
    assert_eq!(cluster.run_json("balance 2", 0)["balance"], "11250");
    assert_eq!(cluster.run_json("quote --from 1 --to 2", 0)["fee"], "0");
    cluster.assert_audit(80_000);
}

#[test]
fn rejections_and_payments_are_remembered_after_every_node_restarts() {
    let mut cluster = TestCluster::start(FUNDED);
    let [paid, unfunded, cancelled] = [10, 500, 20].map(|amount| {
        let id = create_transfer_id();
        (id, format!("transfer --from 1 --to 2 --amount {amount} --id {id}"))
    });
    cluster.run_json(&paid.1, 0);
    assert_eq!(cluster.run_json(&unfunded.1, 1)["reason"], "insufficient_funds");
    assert_eq!(cluster.run_json(&format!("cancel 1 {}", cancelled.0), 0)["reason"], "cancelled");
    cluster.run_json("mint --to 1 --amount 1000", 0);

    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();

    assert_eq!(cluster.run_json(&paid.1, 0)["replayed"], true);
    assert_eq!(cluster.run_json(&unfunded.1, 1)["reason"], "insufficient_funds");
    assert_eq!(cluster.run_json(&cancelled.1, 1)["reason"], "cancelled");
    assert_eq!([1, 2].map(|account| cluster.get_balance(account)), [109_000, 11_000]);
}

#[test]
fn the_supply_cannot_overflow() {
    let cluster = TestCluster::start("--shards 4 --accounts 4 --currency-decimals 0");
    let mint = format!("mint --to 1 --amount {SUPPLY_MAX} --id {}", create_transfer_id());
    cluster.run_json(&mint, 0);
    assert_eq!(cluster.run_json(&mint, 0)["replayed"], true);
    assert_eq!(cluster.run_json("mint --to 2 --amount 1", 1)["reason"], "insufficient_funds");
    cluster.assert_audit(SUPPLY_MAX);

    // Neither an amount plus its fee nor the batch's total fits in 64 bits.
    let transfers = [u64::MAX, SUPPLY_MAX, SUPPLY_MAX, SUPPLY_MAX].map(|amount| Transfer {
        id: create_transfer_id(),
        from: 1,
        to: 2,
        amount,
        max_fee: u64::MAX,
    });
    let results = cluster.block_on(cluster.client.transfer(transfers.into(), Wait::Credited));
    let mut reasons: Vec<_> =
        results.unwrap().iter().map(TransferResult::get_reason_name).collect();
    reasons[1..].sort();
    let insufficient_funds = Some("insufficient_funds");
    assert_eq!(reasons, [Some("invalid_amount"), None, insufficient_funds, insufficient_funds]);
    assert_eq!([1, 2].map(|account| cluster.get_balance(account)), [0, SUPPLY_MAX]);

    cluster.run_json("burn --from 2 --amount 7", 0);
    cluster.assert_audit(SUPPLY_MAX - 7);
}

#[test]
fn undeliverable_payees_get_a_result_and_block_no_later_transfer() {
    let cluster = TestCluster::start(FUNDED);
    cluster.run_json("account freeze 6", 0);
    // All on shard 2: an unknown account, a frozen one, and then an ordinary one.
    let payees = [1002, 6].into_iter().chain([2; 100]);
    let create_transfer =
        |to| Transfer { id: create_transfer_id(), from: 1, to, amount: 1, max_fee: 0 };
    let transfers = payees.map(create_transfer).collect();
    let results = cluster.block_on(cluster.client.transfer(transfers, Wait::Credited)).unwrap();

    let rejected =
        TransferResult::Rejected { reason: RejectReason::UnknownAccount, replayed: false };
    assert_eq!((results.len(), results[0]), (102, rejected));
    assert!(
        results[1..].iter().all(|result| result.get_status_name() == "credited"),
        "{results:?}"
    );
    assert_eq!([1, 6, 2].map(|account| cluster.get_balance(account)), [9899, 10_001, 10_100]);
}

#[test]
fn accounts_are_created_once_and_can_be_frozen() {
    let cluster = TestCluster::start("--shards 4");
    let ann = cluster.run_json("account create ann", 0)["accounts"][0].take();
    assert_eq!(ann["replayed"], false);

    cluster.directory.write_file("bad.csv", "external_id\nbob\n1.2E+15\n");
    cluster.run_command("account create --file bad.csv").assert_code(2).assert_contains("line 3");
    cluster.run_command("balance @bob").assert_code(1).assert_contains("does not exist");

    cluster
        .directory
        .write_file("staff.csv", "Name;External ID\r\nAnn;ann\r\nBob;bob\r\n;=1+1\r\n");
    let output = cluster.run_command("account create --file staff.csv").assert_code(0).stdout;
    let lines: Vec<_> = output.lines().collect();
    assert_eq!(lines[..2], ["external_id,account,status", &format!("ann,{},exists", ann["id"])]);
    assert!(lines[2].ends_with(",created") && lines[3].starts_with("'=1+1,"), "{output}");

    cluster.run_json("mint --to @ann --amount 5", 0);
    assert_eq!(cluster.run_json("account freeze @ann", 0)["frozen"], true);
    let payment = "transfer --from @ann --to @bob --amount 1";
    assert_eq!(cluster.run_json(payment, 1)["reason"], "account_frozen");
    assert_eq!(cluster.run_command("balance @ann").stdout, "5.00 (frozen)\n");
    assert_eq!(cluster.run_json("account unfreeze @ann", 0)["frozen"], false);
    cluster.run_json(payment, 0);
    cluster.assert_audit(500);
}

#[test]
fn statement_pages_and_the_export_add_up() {
    let cluster = TestCluster::start(FUNDED);
    for command in [
        "transfer --from 1 --to 2 --amount 10",
        "transfer --from 5 --to 1 --amount 0.25",
        "transfer --from 2 --to 3 --amount 1",
        "mint --to 1 --amount 3",
    ] {
        cluster.run_json(command, 0);
    }
    let first = cluster.run_json("statement 1 --limit 2", 0);
    assert_eq!([&first["opening_balance"], &first["closing_balance"]], ["10000", "9025"]);
    let cursor = first["next_cursor"].as_str().unwrap();
    let second = cluster.run_json(&format!("statement 1 --cursor {cursor}"), 0);
    assert_eq!([&second["opening_balance"], &second["lines"][0]["balance"]], ["9025", "9325"]);
    cluster.run_command(&format!("statement 2 --cursor {cursor}")).assert_code(2);
    cluster.run_command("statement 99 --csv").assert_code(1);

    let export = cluster.run_command("statement 1 --csv").assert_code(0).stdout;
    let rows: Vec<_> = export.lines().map(|line| line.splitn(4, ',').last().unwrap()).collect();
    let expected = [
        "counterparty,debit,credit,fee,balance,refund_of,leg_index,reference,code",
        "2,10.00,,0.00,90.00,,,,",
        "5,,0.25,,90.25,,,,",
        "issuer,,3.00,,93.25,,,,",
    ];
    assert_eq!(rows, expected);
}

#[test]
fn bad_input_names_its_cause_and_changes_nothing() {
    let cluster = TestCluster::start(FUNDED);
    let cases = [
        ("transfer --from 1 --to 2 --amount 0", "greater than zero"),
        ("transfer --from 1 --to 2 --amount -1", "negative"),
        ("transfer --from 1 --to 2 --amount 1,50", "not a plain decimal"),
        ("transfer --from 1 --to 2 --amount 1.005", "decimal places"),
        ("transfer --from 1 --to 2 --amount 99999999999999999999", "maximum supply"),
        ("transfer --from 1 --to 2 --amount 1 --id 7", "--id"),
        ("transfer --from ann --to 2 --amount 1", "@EXTERNAL_ID"),
        ("balance 1 --config missing.toml", "missing.toml"),
        ("balance 1 --timeout 0", "positive"),
        ("queues --to 4", "must be below 4"),
        ("top", "terminal"),
    ];
    for (arguments, cause) in cases {
        cluster.run_command(arguments).assert_code(2).assert_contains(cause);
    }
    assert_eq!(cluster.block_on(cluster.client.get_events(1, 0, 10)), Ok(Vec::new()));
}

#[test]
fn an_account_argument_with_two_readings_is_refused() {
    let cluster = TestCluster::start(FUNDED);
    for arguments in ["card card=42 smith smith,1 plain", "b/@c --group a", "c --group a/@b"] {
        cluster.run_json(&format!("account create {arguments}"), 0);
    }
    for name in ["card", "card=42", "smith", "plain"] {
        cluster.run_json(&format!("transfer --from 0 --to @{name} --amount 10"), 0);
    }
    for sources in ["@card=42", "@smith,1", "@smith,1=5", "@plain,@card=42", "group:a/@b/@c"] {
        let output = cluster.run_command(&format!("transaction --posting {sources} 2 5"));
        output.assert_code(2).assert_contains("ambiguous");
    }
    for sources in ["@card=42=5", "@plain=6", "@card=43"] {
        cluster.run_json(&format!("transaction --posting {sources} 2 5"), 0);
    }
    assert_eq!(cluster.get_balance(2), 11_500);
}
