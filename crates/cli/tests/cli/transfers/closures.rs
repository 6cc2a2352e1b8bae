//! Closing accounts on real nodes.

use bursa_client::{Client, ClientConfig, ClientError, create_transfer_id};
use bursa_protocol::*;
use serde_json::{Value, json};

use crate::http::current_version::send_with_version;
use crate::support::{TIMEOUT, TestCluster, TestDirectory, wait_until};

const BALANCE: Amount = 100_000;

fn get_init_flags(shard_count: u32) -> String {
    format!(
        "--shards {shard_count} --accounts 16 --initial-balance {BALANCE} --block-interval-ms 100"
    )
}

fn close_over_http(cluster: &TestCluster, account: &str, body: Value) -> (u16, Value) {
    let config = cluster.nodes.get_client_config();
    let url = format!("{}/v1/accounts/{account}/close", config.endpoints[0]);
    let response = send_with_version(&url, |url| {
        let request = ureq::post(url).config().http_status_as_error(false).proxy(None).build();
        let request = request.header("Authorization", format!("Bearer {}", config.token));
        Some(request.send_json(&body).unwrap().map(|mut body| body.read_to_string().unwrap()))
    });
    let response = response.unwrap();
    (response.status().as_u16(), serde_json::from_str(response.body()).unwrap())
}

fn wait_until_closed(cluster: &TestCluster, account: AccountId) -> Closure {
    let get_closure = || cluster.block_on(cluster.client.get_closure(account)).unwrap().unwrap();
    wait_until("the account is closed", || get_closure().status == AccountStatus::Closed);
    get_closure()
}

#[test]
fn a_closed_account_is_swept_and_refused_through_every_interface() {
    let cluster = TestCluster::start(&get_init_flags(4));
    let ann = cluster.run_json("account create ann", 0)["accounts"][0]["id"].clone();
    cluster.run_json("mint --to @ann --amount 12.50", 0);
    cluster.run_command("account closure @ann").assert_code(1).assert_contains("does not exist");
    let expected = json!({
        "account": ann, "status": "closed", "sweep_to": 1, "swept": "1250", "balance": "0",
        "held": "0", "pending_shards": [], "blocked_by": null,
    });
    assert_eq!(cluster.run_json("account close @ann --sweep-to 1 --timeout 60s", 0), expected);
    assert_eq!(cluster.run_json("account closure @ann", 0), expected);
    assert_eq!(
        close_over_http(&cluster, &ann.to_string(), json!({"sweep_to": 1})),
        (200, expected)
    );
    assert_eq!(cluster.get_balance(1), BALANCE + 1250);
    cluster.run_command("balance @ann").assert_contains("0.00 (closed)");

    let transfers = (0..4).map(|payer| format!("transfer --from {payer} --to @ann"));
    for command in transfers.chain(["mint --to @ann".into(), "transfer --from @ann --to 1".into()])
    {
        assert_eq!(
            cluster.run_json(&format!("{command} --amount 1"), 1)["reason"],
            "account_closed"
        );
    }
    cluster
        .run_command("account create ann")
        .assert_code(1)
        .assert_contains(&format!("ann,{ann},closed"));
    for (column, payee) in [("external_id", "ann".into()), ("account", ann.to_string())] {
        cluster
            .directory
            .write_file("pay.csv", format!("reference,{column},amount\na,{payee},5\n"));
        let output = cluster.run_command("payroll run pay.csv --from 0 --batch january");
        output.assert_code(1).assert_contains("is closed");
    }

    for (account, body, status, field) in [
        ("2", json!({}), 400, "sweep_to"),
        ("2", json!({"sweep_to": 2}), 400, "sweep_to"),
        ("2", json!({"sweep_to": "issuer"}), 400, "sweep_to"),
        ("fees:0", json!({"sweep_to": 2}), 400, "id"),
        ("999", json!({"sweep_to": 2}), 404, "id"),
        ("2", json!({"sweep_to": 999}), 404, "sweep_to"),
        ("2", json!({"sweep_to": ann}), 409, "sweep_to"),
        (&ann.to_string(), json!({"sweep_to": 2}), 409, "sweep_to"),
    ] {
        let (actual_status, problem) = close_over_http(&cluster, account, body);
        assert_eq!((actual_status, problem["field"].as_str()), (status, Some(field)), "{problem}");
    }
    assert_eq!(cluster.run_json("balance 2", 0)["status"], "open");
    cluster.assert_audit(16 * BALANCE + 1250);
}

#[test]
fn only_an_admin_sweeps_a_frozen_account_and_the_log_names_its_token() {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, &get_init_flags(2)));
    let connect_client = |arguments: &str| {
        let token = cluster.run_json(&format!("token create {arguments}"), 0)["token"].clone();
        let token = token.as_str().unwrap().into();
        let config = ClientConfig { token, ..cluster.nodes.get_client_config().clone() };
        wait_until("the node knows the token", || {
            cluster.block_on(Client::connect(&config)).is_ok()
        });
        cluster.block_on(Client::connect(&config)).unwrap().with_timeout(TIMEOUT)
    };
    let (shop, compliance) =
        (connect_client("shop --scope transfer"), connect_client("compliance --scope admin"));
    cluster.run_json("account freeze 2", 0);
    let expected = ClientError::Request(CloseError::AccountFrozen(2).into());
    assert_eq!(cluster.block_on(shop.close_account(2, 3)), Err(expected));
    let closure = cluster.block_on(compliance.close_account(2, 3)).unwrap();
    assert_eq!((closure.status, cluster.get_balance(3)), (AccountStatus::Closed, 2 * BALANCE));
    wait_until("the log names the token", || {
        let log = std::fs::read_to_string(cluster.nodes.get_log_path(0)).unwrap();
        log.lines().any(|line| {
            line.contains("compliance") && line.contains("close frozen or limited account 2")
        })
    });
}

/// With 6 nodes, the two shards share no node.
#[test]
fn a_closure_waits_for_a_stopped_source_and_completes_after_a_failover() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, &get_init_flags(2)));
    let source_nodes = cluster.client.get_map().get_replica_nodes(1).to_vec();
    source_nodes.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    cluster.block_on(cluster.client.start_closure(0, 2)).unwrap();
    wait_until("the balance is swept", || cluster.get_balance(2) == 2 * BALANCE);
    wait_until("the command reports the source", || {
        let output = cluster.run_command("account close 0 --sweep-to 2 --timeout 1s");
        output.code == 3 && output.stdout.contains("waiting for shards: 1")
    });
    let leader = cluster.get_leader(0);
    cluster.nodes.kill_node(leader).unwrap();
    source_nodes.iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());

    // These race with the closure. Each is either rejected, or credited and then swept.
    let mut paid_count = 0;
    wait_until("the source refuses the account", || {
        let transfer = Transfer { id: create_transfer_id(), from: 1, to: 0, amount: 1, max_fee: 0 };
        match cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Saved)).unwrap()[0] {
            TransferResult::Saved { .. } | TransferResult::Credited { .. } => paid_count += 1,
            TransferResult::Rejected { reason: RejectReason::AccountClosed, .. } => return true,
            result => assert!(matches!(result, TransferResult::RetryLater { .. }), "{result:?}"),
        }
        false
    });
    assert_eq!(wait_until_closed(&cluster, 0).swept, BALANCE + paid_count);
    assert_eq!([0, 2].map(|id| cluster.get_balance(id)), [0, 2 * BALANCE + paid_count]);
    cluster.assert_audit(16 * BALANCE);
}

#[test]
fn a_restored_cluster_keeps_closed_accounts_and_completes_its_closures() {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, &get_init_flags(4)));
    let url = format!("file://{}", cluster.directory.get_path().join("backups").display());
    cluster.run_json("account close 0 --sweep-to 1 --timeout 60s", 0);
    cluster.block_on(cluster.client.start_closure(2, 3)).unwrap();
    cluster.run_json(&format!("backup create {url}"), 0);

    let (directory, port) =
        (TestDirectory::create(), bursa_server::find_free_base_port(1).unwrap());
    directory.run_command(&format!("restore {url} --nodes 1 --base-port {port}")).assert_code(0);
    let restored = TestCluster::launch(directory);
    // The restore has paused the closure of account 2, unless it ended before the backup.
    restored.run_json("cluster release-payroll", 0);
    for account in [0, 2] {
        wait_until_closed(&restored, account);
        let result = restored.run_json(&format!("transfer --from 5 --to {account} --amount 1"), 1);
        assert_eq!(result["reason"], "account_closed");
        assert_eq!(restored.get_balance(account + 1), 2 * BALANCE);
    }
    restored.assert_audit(16 * BALANCE);
}
