//! No exit code or HTTP status calls an outcome final, or a token invalid, unless it is.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use crate::support::{CommandOutput, TIMEOUT, TestCluster, TestDirectory, wait_until};
use bursa_client::create_transfer_id;
use bursa_protocol::{AccountStatus, NodeId, Scope, Transfer, Wait};
use serde_json::{Value, json};

const INIT_FLAGS: &str = "--shards 2 --accounts 8 --initial-balance 10000000";

fn get_status(cluster: &TestCluster, node: NodeId, token: &str) -> Option<u16> {
    let endpoint = &cluster.nodes.get_client_config().endpoints[node as usize];
    let request = ureq::get(format!("{endpoint}/v1/accounts/1")).config();
    let request = request.http_status_as_error(false).proxy(None).build();
    let response = request.header("Authorization", format!("Bearer {token}")).call();
    response.ok().map(|response| response.status().as_u16())
}

#[test]
fn a_command_that_cannot_print_its_result_exits_as_unknown() {
    let cluster = TestCluster::start(INIT_FLAGS);
    for (arguments, code) in [
        ("transfer --from 0 --to 2 --amount 1", 4),
        ("mint --to 2 --amount 1", 4),
        ("hold create --from 0 --to 2 --amount 1 --expires-in 1h", 4),
        ("account freeze 4", 4),
        ("token create shop", 4),
        ("balance 2", 2),
    ] {
        let mut command = cluster.directory.create_command(&format!("{arguments} --json"));
        let output = command.stdout(File::create("/dev/full").unwrap()).output().unwrap();
        CommandOutput::from(output).assert_code(code).assert_contains("No space left");
    }
}

#[test]
fn a_delayed_http_request_with_a_version_changes_nothing() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let config = cluster.nodes.get_client_config();
    let send_request = |path: &str, body: Value| {
        let request = ureq::post(format!("{}{path}", config.endpoints[0])).config();
        let request = request.http_status_as_error(false).proxy(None).build();
        let request = request.header("Authorization", format!("Bearer {}", config.token));
        let mut response = request.send_json(body).unwrap();
        (response.status().as_u16(), response.body_mut().read_json::<Value>().unwrap())
    };
    let unfreeze = "/v1/accounts/1/unfreeze?freeze_version=1";
    assert_eq!(
        send_request("/v1/accounts/1/freeze?freeze_version=0", json!({})).1["freeze_version"],
        1
    );
    for _ in 0..2 {
        assert_eq!(send_request(unfreeze, json!({})).1["freeze_version"], 2);
    }
    cluster.run_command("account freeze 1").assert_code(0);
    cluster.run_command("token revoke shop").assert_code(1);
    for (path, body, field) in [
        (unfreeze, json!({}), "freeze_version"),
        ("/v1/accounts/1/close?freeze_version=2", json!({"sweep_to": 3}), "freeze_version"),
        ("/v1/tokens?map_version=1", json!({"name": "shop", "scope": "admin"}), "map_version"),
    ] {
        // After a change of leader, the conflict is reported as an unknown outcome.
        let mut answer = (503, Value::Null);
        wait_until("the request is answered", || {
            answer = send_request(path, body.clone());
            answer.0 != 503
        });
        assert_eq!((answer.0, &answer.1["field"]), (409, &json!(field)), "{answer:?}");
    }
    let account = cluster.block_on(cluster.client.get_account(1)).unwrap().unwrap();
    assert_eq!((account.frozen, account.status), (true, AccountStatus::Open));
}

#[test]
fn an_id_without_an_outcome_is_not_final() {
    let (cluster, id) = (TestCluster::start(INIT_FLAGS), create_transfer_id());
    for command in ["trace", "hold show"] {
        let output = cluster.run_command(&format!("{command} 0 {id}"));
        output.assert_code(4).assert_contains(&format!("bursa cancel 0 {id}"));
    }
}

#[test]
fn status_reports_a_missing_permission_and_no_outage() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let endpoints = &cluster.nodes.get_client_config().endpoints;
    for (name, flags) in [("employer", "read --account 1"), ("minter", "mint")] {
        let created = cluster.run_json(&format!("token create {name} --scope {flags}"), 0);
        let text = format!("endpoints = {endpoints:?}\ntoken = {}\n", created["token"]);
        cluster.directory.write_file(name, text);
        cluster
            .run_command(&format!("status --config {name}"))
            .assert_code(2)
            .assert_contains("token");
    }
}

#[test]
fn a_node_that_missed_the_creation_of_a_token_does_not_refuse_it() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    cluster.nodes.kill_node(2).unwrap();
    let token = cluster.block_on(cluster.client.create_token("shop", Scope::Read)).unwrap();
    (0..2).for_each(|node| cluster.nodes.pause_node(node).unwrap());
    cluster.nodes.start_node(2).unwrap();
    let mut status = None;
    wait_until("node 2 answers", || {
        status = get_status(&cluster, 2, &token);
        status.is_some()
    });
    assert_eq!(status, Some(503));

    (0..2).for_each(|node| cluster.nodes.resume_node(node).unwrap());
    wait_until("node 2 accepts the token", || get_status(&cluster, 2, &token) == Some(200));
    wait_until("node 2 refuses another", || get_status(&cluster, 2, "unknown") == Some(401));
}

#[test]
fn a_removed_node_does_not_refuse_a_valid_token() {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(4, INIT_FLAGS));
    let token = &cluster.nodes.get_client_config().token;
    cluster.run_command("cluster drain-node 3").assert_code(0);
    // This opens the node's connection to the leader, which outlasts the removal.
    wait_until("node 3 serves", || get_status(&cluster, 3, token) == Some(200));
    cluster.run_command("cluster remove-node 3").assert_code(0);
    let mut status = None;
    wait_until("node 3 stops serving", || {
        status = get_status(&cluster, 3, token);
        status != Some(200)
    });
    assert!(matches!(status, None | Some(503)), "{status:?}");
}

/// Requests the CSV statement of account 2 from node 0.
fn start_http_1_0_export(cluster: &TestCluster, order: &str) -> TcpStream {
    let config = cluster.nodes.get_client_config();
    let address = config.endpoints[0].trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let request = format!(
        "GET /v1/accounts/2/statement.csv?order={order} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n",
        config.token
    );
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

#[test]
fn an_export_over_http_1_0_declares_its_length_while_the_account_is_paid() {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, INIT_FLAGS));
    let send_transfers = |count| {
        let create_transfer =
            |_| Transfer { id: create_transfer_id(), from: 0, to: 2, amount: 1, max_fee: 0 };
        cluster.send_bulk_transfers(&Vec::from_iter((0..count).map(create_transfer)));
    };
    // These fill more than one page.
    send_transfers(20_000);
    for order in ["asc", "desc"] {
        let mut stream = start_http_1_0_export(&cluster, order);
        let response = std::thread::scope(|scope| {
            let export = scope.spawn(|| std::io::read_to_string(&mut stream).unwrap());
            while !export.is_finished() {
                send_transfers(20);
            }
            export.join().unwrap()
        });
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        let expected_header = format!("content-length: {}", body.len());
        assert!(head.lines().any(|line| line == expected_header), "{head}");
        assert!(body.ends_with('\n') && body.lines().count() > 20_000, "order is {order}");
    }
}

#[test]
fn an_export_over_http_1_0_ends_with_a_reset_unless_it_is_complete() {
    const LINE_COUNT: usize = 300_000;
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let create_transfer =
        |_| Transfer { id: create_transfer_id(), from: 0, to: 2, amount: 1, max_fee: 0 };
    let transfers = (0..LINE_COUNT).map(create_transfer).collect();
    cluster.block_on(cluster.client.transfer(transfers, Wait::Credited)).unwrap();
    let mut text = String::new();
    start_http_1_0_export(&cluster, "asc").read_to_string(&mut text).unwrap();
    assert_eq!(text.split_once("\r\n\r\n").unwrap().1.lines().count(), 1 + LINE_COUNT);

    // The file is larger than the socket buffers, so the node is still writing it.
    let mut stream = start_http_1_0_export(&cluster, "asc");
    stream.read_exact(&mut [0; 4096]).unwrap();
    cluster.nodes.kill_node(0).unwrap();
    let result = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
    assert_eq!(result, Err(ErrorKind::ConnectionReset));
}

/// The transfers stand for ones that the network delays until after the cancel.
#[test]
fn a_cancel_binds_only_its_own_payer_and_its_repetition_reports_a_later_credit() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let id = create_transfer_id();
    assert_eq!(cluster.run_json(&format!("cancel 1 {id}"), 0)["reason"], "cancelled");
    let result = cluster.run_json(&format!("transfer --from 1 --to 0 --amount 5 --id {id}"), 1);
    assert_eq!(result["reason"], "cancelled");
    cluster.run_json(&format!("transfer --from 0 --to 1 --amount 5 --id {id}"), 0);
    assert_eq!(cluster.run_json(&format!("cancel 1 {id}"), 1)["incoming_transfer"]["from"], 0);
}

/// The transfer stands for one that the network delays until after the cancel.
#[test]
#[should_panic(expected = "the transfer is paid after the payee's cancel")]
fn known_issue_a_transfer_lands_after_a_cancel_that_names_its_payee() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let id = create_transfer_id();
    assert_eq!(cluster.run_json(&format!("cancel 1 {id}"), 0)["reason"], "cancelled");
    let output = cluster.run_command(&format!("transfer --from 0 --to 1 --amount 5 --id {id}"));
    assert_ne!(output.code, 0, "the transfer is paid after the payee's cancel");
    output.assert_code(1);
}
