//! Creating, starting, observing and securing a cluster through the command line.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_client::{ClientConfig, ClientError, create_transfer_id};
use bursa_protocol::{Audit, Query, Request, Response, Transfer, Wait};
use bursa_server::find_free_base_port;

const FUNDED: &str = "--shards 4 --accounts 8 --initial-balance 1000000 --block-interval-ms 100";

#[test]
fn init_refuses_bad_flags_and_an_existing_cluster() {
    let directory = TestDirectory::create();
    let cases = [
        ("--shards 0", "shard_count"),
        ("--nodes 0", "--nodes"),
        ("--block-interval-ms 1", "block_interval_ms"),
        ("--accounts 2 --initial-balance 9223372036854775807", "initial_balance"),
        ("--base-port 65535", "port"),
        ("--nodes 2 --hosts 127.0.0.1", "--hosts names 1"),
        ("--hosts @missing.txt", "missing.txt"),
    ];
    for (flags, cause) in cases {
        directory.run_command(&format!("init {flags}")).assert_code(2).assert_contains(cause);
        assert!(!directory.get_data_directory().exists(), "{flags}");
    }

    directory
        .write_file("hosts.txt", "# two zones\r\n127.0.0.1/a\r\n\r\n127.0.0.2/b, 127.0.0.3/b\r\n");
    directory.run_command("init --hosts @hosts.txt").assert_code(0).assert_contains("3 nodes");
    let config = directory.read_file("bursa-data/client.toml");
    assert!(config.contains("http://127.0.0.3:"), "{config}");
    directory.run_command("init").assert_code(2).assert_contains("already");
    assert_eq!(directory.read_file("bursa-data/client.toml"), config);
}

#[test]
fn up_creates_a_cluster_stops_it_on_interrupt_and_resumes_it() {
    let directory = TestDirectory::create();
    let arguments = format!("up {FUNDED} --tls --base-port {}", find_free_base_port(3).unwrap());
    for expected_balance in ["10001.00\n", "10002.00\n"] {
        let mut up = directory.create_command(&arguments).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("Dashboard: https://")));

        let transfer = directory.run_command("transfer --from 1 --to 2 --amount 1");
        let balance = directory.run_command("balance 2");
        Command::new("sh").args(["-c", &format!("kill -INT {}", up.id())]).status().unwrap();
        assert!(up.wait().unwrap().success());

        transfer.assert_code(0);
        assert_eq!(balance.stdout, expected_balance);
        directory.run_command("balance 2").assert_code(4).assert_contains("cannot reach");
    }
}

#[test]
fn status_and_exit_codes_follow_the_loss_of_nodes() {
    let mut cluster = TestCluster::start(FUNDED);
    let status = cluster.run_json("status --wait 60s", 0);
    assert_eq!(status["health"], "healthy");
    assert_eq!(
        [&status["nodes"], &status["shards"]].map(|list| list.as_array().unwrap().len()),
        [3, 4]
    );

    cluster.nodes.kill_node(0).unwrap();
    wait_until("the other nodes lead every shard", || cluster.run_command("status").code == 0);
    let status = cluster.run_json("status", 0);
    assert_eq!([&status["health"], &status["nodes"][0]["state"]], ["degraded", "down"]);

    cluster.nodes.kill_node(1).unwrap();
    let transfer = format!("transfer --from 1 --to 2 --amount 1 --id {}", create_transfer_id());
    assert_eq!(cluster.run_json(&format!("{transfer} --timeout 1s"), 4)["status"], "unknown");
    wait_until("status fails", || cluster.run_command("status").code == 1);

    cluster.nodes.start_node(0).unwrap();
    cluster.run_json(&format!("{transfer} --timeout 60s"), 0);
    assert_eq!(cluster.get_balance(2), 1_000_100);
}

#[test]
fn a_delegate_returns_the_responses_of_other_nodes() {
    let mut cluster = TestCluster::start(FUNDED);
    // Makes node 1 younger than the delegate, which tells their process usage apart.
    cluster.nodes.kill_node(1).unwrap();
    let run_query = |cluster: &TestCluster, query| {
        cluster.block_on(cluster.client.request_node(0, Request::Delegate(query)))
    };
    let invalid_shard = Query::Audit { shard: 4, epoch: 1 };
    for query in [Query::NodeStatus { node: 1 }, Query::NodeStatus { node: 3 }, invalid_shard] {
        assert!(matches!(run_query(&cluster, query), Err(ClientError::Request(_))), "{query:?}");
    }
    cluster.nodes.start_node(1).unwrap();
    wait_until("the delegate reaches node 1", || {
        run_query(&cluster, Query::NodeStatus { node: 1 }).is_ok()
    });

    let [own, other] = [0, 1].map(|node| match run_query(&cluster, Query::NodeStatus { node }) {
        Ok(Response::NodeStatus(status)) if status.node == node => status.process,
        result => panic!("expected the status of node {node}, but got {result:?}"),
    });
    assert!(other.uptime_ms < own.uptime_ms, "{other:?} against {own:?}");
    let captures =
        [0, 1, 2, 3].map(|shard| match run_query(&cluster, Query::Audit { shard, epoch: 1 }) {
            Ok(Response::Audit { capture: Some(capture), .. }) => capture,
            result => panic!("expected the capture of shard {shard}, but got {result:?}"),
        });
    assert_eq!(Audit::from_captures(&captures).balances, 8_000_000);
}

#[test]
fn a_transfer_leaves_a_paused_leader() {
    let mut cluster = TestCluster::start(FUNDED);
    let leader = cluster.get_leader(1);
    cluster.nodes.pause_node(leader).unwrap();
    let transfer = Transfer { id: create_transfer_id(), from: 1, to: 5, amount: 1, max_fee: 0 };
    let results =
        cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Credited)).unwrap();
    assert_eq!(results[0].get_status_name(), "credited");

    // The paused node still has the first attempt in its socket.
    cluster.nodes.resume_node(leader).unwrap();
    cluster.wait_until_ready();
    assert_eq!(cluster.get_balance(5), 1_000_001);
}

#[test]
fn tokens_are_limited_to_their_scope_and_can_be_revoked() {
    let cluster = TestCluster::start(FUNDED);
    for scope in ["read", "transfer"] {
        let output = cluster.run_command(&format!("token create {scope} --scope {scope}"));
        let token = output.assert_code(0).stdout.trim().into();
        let config = ClientConfig { token, ..cluster.nodes.get_client_config().clone() };
        cluster.directory.write_file(&format!("{scope}.toml"), toml::to_string(&config).unwrap());
    }
    cluster.run_command("token create read").assert_code(2).assert_contains("already exists");
    let tokens = cluster.run_json("token list", 0)["tokens"].take();
    assert_eq!([&tokens[1]["scope"], &tokens[2]["scope"]], ["read", "transfer"]);

    let get_code = |scope: &str, command: &str| {
        cluster.run_command(&format!("{command} --config {scope}.toml")).code
    };
    let version = cluster.block_on(cluster.client.fetch_map()).unwrap().version;
    wait_until("every node knows the tokens", || {
        let statuses = cluster.block_on(cluster.client.get_node_statuses());
        statuses.into_iter().all(|(_, status)| status.unwrap().map_version >= version)
    });
    let commands = ["balance 1", "transfer --from 1 --to 2 --amount 1", "mint --to 1 --amount 1"];
    assert_eq!(commands.map(|command| get_code("read", command)), [0, 2, 2]);
    assert_eq!(commands.map(|command| get_code("transfer", command)), [0, 0, 2]);

    cluster.run_command("token revoke read").assert_code(0);
    wait_until("the revoked token is refused", || get_code("read", "balance 1") == 2);
    cluster.run_command("token revoke read").assert_code(1);
    let admin = tokens[0]["name"].as_str().unwrap();
    cluster
        .run_command(&format!("token revoke {admin}"))
        .assert_code(2)
        .assert_contains("must remain");
}

#[test]
fn congestion_fees_can_be_collected() {
    let cluster = TestCluster::start(&format!("{FUNDED} --receipt-quota 8"));
    let get_fees = || cluster.run_json("fees show", 0)["total"].as_str().unwrap().parse().unwrap();
    wait_until("a flood pays a fee", || {
        let create_transfer =
            |max_fee| Transfer { id: create_transfer_id(), from: 1, to: 2, amount: 1, max_fee };
        let transfers = (1..=500).map(create_transfer).collect();
        cluster.block_on(cluster.client.transfer(transfers, Wait::Credited)).unwrap();
        get_fees() > 0_u64
    });
    let fees: u64 = get_fees();
    assert_eq!(
        cluster.run_json("statement fees:1 --limit 5000", 0)["closing_balance"],
        fees.to_string()
    );
    let queues = cluster.run_json("queues --to 2 --all", 0);
    assert_eq!(queues["receipt_quota"], 8);
    assert_eq!(queues["queues"][1]["next_expected"], cluster.get_balance(2) - 1_000_000);

    assert_eq!(cluster.run_json("fees collect --to 3", 0)["collected"], fees.to_string());
    assert_eq!(cluster.run_json("fees collect --to 3", 0)["collected"], "0");
    assert_eq!(cluster.get_balance(3), 1_000_000 + fees);
    cluster.assert_audit(8_000_000);
}
