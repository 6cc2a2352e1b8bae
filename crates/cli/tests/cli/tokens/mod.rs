//! Revocation, scopes and certificates on real node processes.

mod account_data;
mod one_map;

use crate::http::current_version::send_with_version;
use crate::support::{TIMEOUT, TestCluster, TestDirectory, wait_until};
use bursa_client::{Client, ClientConfig, ClientError, Revocation, create_transfer_id};
use bursa_protocol::{
    ArchiveConfig, BackupRequest, BackupStep, ISSUER_ACCOUNT, NodeId, Request, RequestError, Scope,
    Transfer, TransferResult, Wait,
};
use serde_json::{Value, json};

const INIT_FLAGS: &str = "--shards 4 --accounts 16 --initial-balance 1000 --block-interval-ms 100";
const SUPPLY: u64 = 16_000;

/// Returns the status, or 0 if the node does not answer.
fn call_node(cluster: &TestCluster, node: NodeId, token: &str, route: &str, body: Value) -> u16 {
    let (method, path) = route.split_once(' ').unwrap();
    let endpoint = &cluster.nodes.get_client_config().endpoints[node as usize];
    let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent: ureq::Agent = agent.timeout_global(Some(TIMEOUT)).build().into();
    let body = if body.is_null() { String::new() } else { body.to_string() };
    let response = send_with_version(path, |path| {
        let request =
            ureq::http::Request::builder().method(method).uri(format!("{endpoint}{path}"));
        let request = request.header("Authorization", format!("Bearer {token}"));
        let response = agent.run(request.body(&body).unwrap()).ok()?;
        Some(response.map(|mut body| body.read_to_string().unwrap_or_default()))
    });
    response.map_or(0, |response| response.status().as_u16())
}

/// Returns once every node knows the token, and writes a client configuration `NAME.toml` for it.
fn create_token(cluster: &TestCluster, name: &str, flags: &str) -> String {
    let output = cluster.run_command(&format!("token create {name} {flags}")).assert_code(0);
    let token = output.stdout.trim();
    for node in 0..cluster.nodes.get_node_count() as NodeId {
        wait_until("the node knows the token", || {
            call_node(cluster, node, token, "GET /v1/cluster", Value::Null) == 200
        });
    }
    cluster.directory.write_file(
        &format!("{name}.toml"),
        toml::to_string(&create_config(cluster, token)).unwrap(),
    );
    token.into()
}

fn create_config(cluster: &TestCluster, token: &str) -> ClientConfig {
    ClientConfig { token: token.into(), ..cluster.nodes.get_client_config().clone() }
}

fn connect_client(cluster: &TestCluster, token: &str) -> Client {
    cluster.block_on(Client::connect(&create_config(cluster, token))).unwrap().with_timeout(TIMEOUT)
}

fn create_transfer(from: u64, to: u64) -> Transfer {
    Transfer { id: create_transfer_id(), from, to, amount: 1, max_fee: 0 }
}

fn create_mint(to: u64) -> Value {
    json!({"id": create_transfer_id(), "to": to, "amount": 1})
}

fn create_batch(payers: &[u64]) -> Value {
    let create = |from| json!({"id": create_transfer_id(), "from": from, "to": 9, "amount": 1});
    json!({"transfers": Vec::from_iter(payers.iter().map(create))})
}

/// Revokes the token `name`, until only `pending_node` has not confirmed that.
fn wait_for_shard_confirmations(cluster: &TestCluster, name: &str, pending_node: NodeId) {
    wait_until("only the unreachable node is pending", || {
        let output = cluster.run_command(&format!("token revoke {name} --timeout 2 --json"));
        assert!(matches!(output.code, 3 | 4), "exit code {}: {}", output.code, output.stdout);
        serde_json::from_str(&output.stdout).is_ok_and(|json: Value| {
            json["pending_shards"] == json!([]) && json["pending_nodes"] == json!([pending_node])
        })
    });
}

#[test]
fn a_node_that_missed_a_revocation_accepts_no_write() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    for (round, name) in ["first", "second", "third"].into_iter().enumerate() {
        let token = create_token(&cluster, name, "--scope admin");
        let node = round as NodeId;
        // A clean stop comes after the node has written its copy of the tokens.
        cluster.nodes.stop_node(node).unwrap();
        wait_for_shard_confirmations(&cluster, name, node);
        cluster.nodes.start_node(node).unwrap();
        let mut status = 0;
        while status != 401 {
            status = call_node(&cluster, node, &token, "POST /v1/mint", create_mint(1));
            let successor = json!({"name": "successor", "scope": "admin"});
            assert_ne!(call_node(&cluster, node, &token, "POST /v1/tokens", successor), 200);
            cluster.nodes.check_nodes().unwrap();
        }
        cluster.wait_until_ready();
    }
    assert_eq!(cluster.run_json("token list", 0)["tokens"].as_array().unwrap().len(), 1);
    cluster.assert_audit(SUPPLY);
}

#[test]
fn a_node_that_is_cut_off_saves_nothing_and_stops_serving_reads() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let token = create_token(&cluster, "shop", "--scope transfer");
    cluster.nodes.partition_node(2).unwrap();
    wait_until("the revocation is complete", || cluster.run_command("token revoke shop").code == 0);
    std::thread::scope(|scope| {
        let call = |route, body| call_node(&cluster, 2, &token, route, body);
        scope.spawn(move || assert_eq!(call("GET /v1/accounts/2", Value::Null), 503));
        scope.spawn(move || call("POST /v1/transfers", create_batch(&[0, 1, 2, 3])));
        wait_until("the lease ends", || call("GET /v1/cluster", Value::Null) == 503);
        assert_eq!(call("GET /metrics", Value::Null), 503);
    });
    let admin_token = &cluster.nodes.get_client_config().token;
    assert_eq!(call_node(&cluster, 2, admin_token, "GET /metrics", Value::Null), 200);
    cluster.nodes.heal_node(2).unwrap();
    wait_until("the node learns it", || {
        call_node(&cluster, 2, &token, "GET /v1/cluster", Value::Null) == 401
    });
    assert_eq!([0, 1, 2, 3].map(|account| cluster.get_balance(account)), [1000; 4]);
}

/// Cuts node 2 off, revokes an admin token, and returns it and its client once the lease has ended.
fn revoke_admin_beyond_partition(cluster: &mut TestCluster) -> (String, Client) {
    let witness = create_token(cluster, "shop", "--scope transfer");
    let token = create_token(cluster, "former", "--scope admin");
    let client = connect_client(cluster, &token);
    cluster.nodes.partition_node(2).unwrap();
    wait_for_shard_confirmations(cluster, "former", 2);
    wait_until("the lease ends", || {
        call_node(cluster, 2, &witness, "GET /v1/cluster", Value::Null) == 503
    });
    (token, client)
}

#[test]
#[should_panic(expected = "a revoked admin token read the metrics")]
fn known_issue_a_node_that_is_cut_off_shows_its_status_to_a_revoked_admin() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let (token, _) = revoke_admin_beyond_partition(&mut cluster);
    let status = call_node(&cluster, 2, &token, "GET /metrics", Value::Null);
    assert_ne!(status, 200, "a revoked admin token read the metrics");
}

#[test]
fn a_node_that_is_cut_off_uses_no_store_for_a_revoked_admin() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let (_, client) = revoke_admin_beyond_partition(&mut cluster);
    let store = tempfile::tempdir().unwrap();
    let (url, id) = (format!("file://{}", store.path().display()), create_transfer_id());
    let config = ArchiveConfig::new(url, id, 1);
    let request = BackupRequest { backup: id, audit_epoch: 1, step: BackupStep::Arm };
    for request in [
        Request::ProbeArchive {
            config,
            nonce: uuid::Uuid::nil(),
            step: bursa_protocol::ArchiveStep::Probe {
                role: bursa_protocol::StoreRole::First,
                is_first: true,
            },
        },
        Request::Backup { shard: 0, request: request.into() },
    ] {
        let result = cluster.block_on(client.request_node(2, request));
        let is_refused = matches!(result, Err(ClientError::Request(RequestError::Unavailable(_))));
        assert!(is_refused, "{result:?}");
    }
    assert_eq!(store.path().read_dir().unwrap().count(), 0);
}

#[test]
fn the_revocation_of_an_admin_or_metrics_token_is_pending_until_every_node_refuses_it() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let admin_token = cluster.nodes.get_client_config().token.clone();
    let names = ["operator", "monitor"];
    let tokens = [
        create_token(&cluster, names[0], "--scope admin"),
        create_token(&cluster, names[1], "--scope metrics"),
    ];
    cluster.nodes.partition_node(2).unwrap();
    names.iter().for_each(|name| wait_for_shard_confirmations(&cluster, name, 2));
    cluster
        .run_command("token revoke operator --timeout 2")
        .assert_code(4)
        .assert_contains("these nodes have not confirmed the revocation of token \"operator\": 2");
    let route = "DELETE /v1/tokens/monitor";
    assert_eq!(call_node(&cluster, 0, &admin_token, route, Value::Null), 503);

    cluster.nodes.heal_node(2).unwrap();
    cluster.run_command("token revoke operator --timeout 60").assert_code(0);
    assert_eq!(call_node(&cluster, 0, &admin_token, route, Value::Null), 204);

    // A node that has confirmed refuses the tokens without any peer, also after a crash.
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    cluster.nodes.start_node(2).unwrap();
    let get_status = |token| call_node(&cluster, 2, token, "GET /metrics", Value::Null);
    wait_until("the node answers", || get_status(&admin_token) == 200);
    assert_eq!(tokens.each_ref().map(|token| get_status(token)), [401; 2]);
}

#[test]
fn a_revocation_names_the_shards_that_are_down_and_reaches_them_later() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, INIT_FLAGS));
    let token = create_token(&cluster, "shop", "--scope transfer");
    let map = cluster.client.get_map();
    let is_spare = |node: &&NodeId| !map.placement[0].contains(node);
    let get_spare_nodes =
        |nodes: &Vec<NodeId>| Vec::from_iter(nodes.iter().filter(is_spare).take(2).copied());
    let down_nodes =
        map.placement.iter().map(get_spare_nodes).find(|nodes| nodes.len() == 2).unwrap();
    let is_down =
        |&shard: &u64| down_nodes.iter().all(|node| map.placement[shard as usize].contains(node));
    let down_shards = Vec::from_iter((0..4).filter(is_down));

    let shop = connect_client(&cluster, &token);
    let payee = down_shards[0];
    down_nodes.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    let results = cluster.block_on(shop.transfer(vec![create_transfer(0, payee)], Wait::Saved));
    assert!(matches!(results.as_deref(), Ok([TransferResult::Saved { .. }])), "{results:?}");
    wait_until("only the shards that are down are pending", || {
        let output = cluster.run_command("token revoke shop --timeout 2 --json").assert_code(4);
        serde_json::from_str(&output.stdout)
            .is_ok_and(|json: Value| json["pending_shards"] == json!(down_shards))
    });

    down_nodes.iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    wait_until("the saved transfer is credited", || cluster.get_balance(payee) == 1001);
    let refusal = Err(ClientError::Request(RequestError::Unauthorized));
    wait_until("the shard refuses the token", || {
        cluster.block_on(shop.get_account(payee)) == refusal
    });
    cluster.run_command("token revoke shop --timeout 60").assert_code(0);
    cluster.run_command("token revoke shop").assert_code(1);
}

#[test]
fn an_admin_can_revoke_its_own_token() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let admin = connect_client(&cluster, &create_token(&cluster, "binary", "--scope admin"));
    assert_eq!(cluster.block_on(admin.revoke_token("binary")), Ok(Revocation::Complete));
    let token = create_token(&cluster, "http", "--scope admin");
    assert_eq!(call_node(&cluster, 1, &token, "DELETE /v1/tokens/http", Value::Null), 204);
}

#[test]
fn the_recovery_key_creates_an_admin_token_without_a_valid_one() {
    let cluster = TestCluster::start(INIT_FLAGS);
    create_token(&cluster, "lost", "--scope admin");
    cluster.run_command("token revoke admin --config lost.toml --timeout 60").assert_code(0);
    cluster.run_command("token list").assert_code(2);
    for (name, flags) in [("first", ""), ("second", "--data-dir bursa-data/node-1")] {
        let output = cluster.run_json(&format!("cluster create-admin-token {name} {flags}"), 0);
        let token = output["token"].as_str().unwrap();
        assert_eq!(call_node(&cluster, 2, token, "GET /v1/tokens", Value::Null), 200);
    }
    cluster
        .run_command("cluster create-admin-token first")
        .assert_code(2)
        .assert_contains("exists");
    cluster
        .run_command("cluster create-admin-token third --config lost.toml")
        .assert_code(2)
        .assert_contains("ca.key");
}

#[test]
fn both_protocols_enforce_scopes_and_accounts() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let employer = create_token(&cluster, "employer", "--scope transfer --account 1 --account 6");
    let minter = create_token(&cluster, "minter", "--scope mint --account 1");
    let monitor = create_token(&cluster, "monitor", "--scope metrics");
    let reader = create_token(&cluster, "reader", "--scope read");
    let cancel =
        |account| format!("POST /v1/accounts/{account}/transfers/{}/cancel", create_transfer_id());
    let other_mint = create_mint(2);
    let mint_path = format!("/v1/accounts/issuer/transfers/{}", other_mint["id"].as_str().unwrap());
    let cases = [
        (&employer, "POST /v1/transfers", create_batch(&[1, 6]), 200),
        (&employer, "POST /v1/transfers", create_batch(&[1, 2]), 403),
        (&employer, &cancel(1), Value::Null, 200),
        (&employer, &cancel(2), Value::Null, 403),
        (&employer, "GET /v1/accounts/6/statement.csv", Value::Null, 200),
        (&employer, "GET /v1/accounts/6/statement", Value::Null, 200),
        (&employer, "GET /v1/accounts/2", Value::Null, 403),
        (&employer, "GET /v1/accounts/2/statement", Value::Null, 403),
        (&employer, "GET /v1/shards/1/events", Value::Null, 403),
        (&employer, "GET /v1/audit", Value::Null, 403),
        (&employer, "GET /v1/status", Value::Null, 403),
        (&employer, "POST /v1/mint", create_mint(1), 403),
        (&cluster.nodes.get_client_config().token, &cancel(99), Value::Null, 404),
        (&minter, "POST /v1/mint?wait=credited", create_mint(1), 200),
        (&minter, "POST /v1/mint", create_mint(2), 403),
        (&minter, &format!("POST {mint_path}/cancel"), Value::Null, 403),
        (&reader, &format!("GET {mint_path}"), Value::Null, 404),
        (&cluster.nodes.get_client_config().token, "POST /v1/mint?wait=credited", other_mint, 200),
        (&minter, &format!("GET {mint_path}"), Value::Null, 403),
        (&reader, "GET /v1/accounts/recovery", Value::Null, 200),
        (&reader, "GET /v1/accounts/18446462598732840959", Value::Null, 200),
        (&employer, "GET /v1/accounts/recovery", Value::Null, 403),
        (&minter, "POST /v1/transfers", create_batch(&[1]), 403),
        (&minter, "GET /v1/accounts/1", Value::Null, 403),
        (&monitor, "GET /metrics", Value::Null, 200),
        (&monitor, "GET /v1/accounts/1/statement", Value::Null, 403),
        (&reader, "GET /v1/tokens", Value::Null, 403),
    ];
    for (token, route, body, expected) in cases {
        assert_eq!(call_node(&cluster, 0, token, route, body), expected, "{route}");
    }
    for (name, command, expected) in [
        ("employer", "transfer --from 1 --to 2 --amount 0.01", 0),
        ("employer", "transfer --from 2 --to 1 --amount 0.01", 2),
        ("employer", "statement 6", 0),
        ("employer", "cancel 6 019b7c1e-4a52-7c3e-9f10-5d2a8b6c4e71", 0),
        ("employer", "balance 2", 2),
        ("minter", "mint --to 1 --amount 0.01", 0),
        ("minter", "mint --to 2 --amount 0.01", 2),
        ("minter", "burn --from 1 --amount 0.01", 2),
        ("monitor", "balance 1", 2),
        ("reader", "token list", 2),
        ("reader", "token revoke monitor", 2),
        ("reader", "token create another", 2),
    ] {
        cluster.run_command(&format!("{command} --config {name}.toml")).assert_code(expected);
    }
    let reader = connect_client(&cluster, &reader);
    assert_eq!(cluster.block_on(reader.fetch_map()).unwrap().tokens, []);
    let mint =
        cluster.block_on(reader.transfer(vec![create_transfer(ISSUER_ACCOUNT, 1)], Wait::Saved));
    assert_eq!(mint, Err(RequestError::Forbidden { required: Scope::Mint }.into()));

    // A batch with a forbidden payer moves nothing.
    let employer = connect_client(&cluster, &employer);
    let batch = vec![create_transfer(1, 9), create_transfer(5, 9)];
    assert_eq!(
        cluster.block_on(employer.transfer(batch, Wait::Saved)),
        Err(RequestError::AccountForbidden(Some(5)).into())
    );
    assert_eq!([1, 2, 5, 6].map(|account| cluster.get_balance(account)), [1000, 1002, 1000, 999]);
    cluster.assert_audit(SUPPLY + 3);
    cluster.run_command("token create a --scope admin --account 1").assert_code(2);
    cluster
        .run_command("token create a --account 99")
        .assert_code(2)
        .assert_contains("99 does not exist");
}

#[test]
fn admin_actions_are_logged_with_the_name_of_their_token() {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, INIT_FLAGS));
    let token = create_token(&cluster, "carol", "--scope admin");
    assert_eq!(call_node(&cluster, 0, &token, "POST /v1/mint", create_mint(1)), 200);
    cluster.run_command("account freeze 3 --config carol.toml").assert_code(0);
    cluster.run_command("token revoke carol").assert_code(0);
    for (name, action) in
        [("carol", "from issuer to 1"), ("carol", "freeze account 3"), ("admin", "revoke token")]
    {
        wait_until("the action is logged", || {
            let log = std::fs::read_to_string(cluster.nodes.get_log_path(0)).unwrap();
            log.lines()
                .any(|line| line.contains(&format!("token={name:?}")) && line.contains(action))
        });
    }
}

#[test]
fn an_employer_runs_its_payroll_but_cannot_read_its_payees() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let alice =
        cluster.block_on(cluster.client.create_accounts(vec!["alice".into()])).unwrap()[0].id;
    create_token(&cluster, "employer", "--scope transfer --account 1");
    cluster
        .directory
        .write_file("pay.csv", "reference,account,external_id,amount\na,,alice,0.05\nb,2,,0.07\n");
    let run_as_employer =
        |command: &str| cluster.run_command(&format!("{command} --config employer.toml"));
    run_as_employer("payroll run pay.csv --from 1 --batch may").assert_code(0);
    run_as_employer("payroll run pay.csv --from 3 --batch may").assert_code(2);
    run_as_employer("transfer --from 1 --to @alice --amount 0.01").assert_code(0);
    run_as_employer("balance @alice").assert_code(2).assert_contains("not one of them");
    assert_eq!([1, 2, 3, alice].map(|account| cluster.get_balance(account)), [987, 1007, 1000, 6]);
}

#[test]
fn a_client_refuses_the_certificate_of_a_removed_node() {
    let mut cluster =
        TestCluster::launch(TestDirectory::init_cluster(4, &format!("{INIT_FLAGS} --tls")));
    cluster.nodes.kill_node(3).unwrap();
    wait_until("the node is removed", || cluster.run_command("cluster remove-node 3").code == 0);
    // It never learns of its removal, since its peers refuse it.
    cluster.nodes.start_node(3).unwrap();
    let mut config =
        ClientConfig::load(cluster.directory.get_data_directory().join("client.toml")).unwrap();
    config.endpoints.drain(..3);
    wait_until("the client reaches the node and refuses it", || {
        let error =
            cluster.block_on(Client::connect(&config)).err().expect("the node was accepted");
        error.to_string().contains("removed node 3")
    });
}
