//! What a token can learn or disturb without a shard's check, and what the log shows of it.

use bursa_protocol::{Query, Response, ops};

use super::*;

fn get_json(cluster: &TestCluster, token: &str, path: &str) -> Value {
    let endpoint = &cluster.nodes.get_client_config().endpoints[0];
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let request = agent.get(format!("{endpoint}{path}"));
    let response = request.header("Authorization", format!("Bearer {token}")).call();
    serde_json::from_reader(response.unwrap().into_body().into_reader()).unwrap()
}

#[test]
fn a_node_that_is_cut_off_shows_no_sample_of_hot_accounts() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let token = create_token(&cluster, "reader", "--scope read");
    let admin_token = cluster.nodes.get_client_config().token.clone();
    let mint = |to| call_node(&cluster, 0, &admin_token, "POST /v1/mint", create_mint(to));
    wait_until("the sample has a shard", || {
        (0..8).for_each(|_| assert_eq!(mint(1), 200));
        get_json(&cluster, &token, "/v1/hot-accounts")["shards"] != json!([])
    });
    cluster.nodes.partition_node(0).unwrap();
    wait_until("the revocation is complete", || {
        cluster.run_command("token revoke reader").code == 0
    });
    let endpoint = &cluster.nodes.get_client_config().endpoints[0];
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let request = agent.get(format!("{endpoint}/v1/hot-accounts"));
    match request.header("Authorization", format!("Bearer {token}")).call() {
        // The sample has expired meanwhile, and no shard has answered for the next one.
        Ok(response) => {
            assert_eq!(response.into_body().read_to_string().unwrap(), r#"{"shards":[]}"#)
        }
        Err(error) => assert!(matches!(error, ureq::Error::StatusCode(503)), "{error}"),
    }
}

#[test]
fn a_node_without_replicas_keeps_its_lease_while_any_shard_works_and_no_longer() {
    let mut cluster =
        TestCluster::launch(TestDirectory::init_cluster(7, "--shards 2 --accounts 2"));
    let token = create_token(&cluster, "reader", "--scope read");
    let placement = cluster.client.get_map().placement.clone();
    let nodes = std::collections::BTreeSet::from_iter(placement.iter().flatten().copied());
    assert_eq!(nodes.len(), 6, "{placement:?}");
    let spare_node = (0..7).find(|node| !nodes.contains(node)).unwrap();
    let get_status = |cluster: &TestCluster, node| {
        call_node(cluster, node, &token, "GET /v1/cluster", Value::Null)
    };

    placement[0][..2].iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    wait_until("the lease of shard 0's survivor ends", || {
        get_status(&cluster, placement[0][2]) == 503
    });
    wait_until("shard 1 renews the lease", || get_status(&cluster, spare_node) == 200);
    placement[1][..2].iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    wait_until("the lease ends beside two live peers", || get_status(&cluster, spare_node) == 503);
}

#[test]
fn a_limited_token_does_not_get_the_total_of_a_rejected_transaction() {
    let cluster = TestCluster::start("--shards 1 --accounts 4 --initial-balance 1000");
    let token = create_token(&cluster, "customer", "--scope read --account 0");
    let admin_token = &cluster.nodes.get_client_config().token;
    let id = create_transfer_id();
    let postings =
        json!([{"from": 0, "to": 2, "amount": 100}, {"from": 1, "to": 3, "amount": 987_654}]);
    let body = json!({"transactions": [{"id": id, "postings": postings}]});
    let route = "POST /v1/transactions";
    let client = connect_client(&cluster, &token);
    wait_until("the transaction is rejected", || {
        call_node(&cluster, 0, admin_token, route, body.clone());
        cluster.block_on(client.get_transfer(0, id)).unwrap().is_some()
    });

    let path = format!("/v1/accounts/0/transfers/{id}/trace");
    let [own, all] = [&token, admin_token].map(|token| get_json(&cluster, token, &path));
    assert_eq!([&own["stage"], &own["amount"], &all["amount"]], ["rejected", "0", "987754"]);
    assert_eq!(cluster.block_on(client.trace(0, id)).unwrap().unwrap().get_amount(), 0);
}

#[test]
fn a_read_token_cannot_move_a_shard_out_of_the_reach_of_audits() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let token = create_token(&cluster, "reader", "--scope read");
    let client = connect_client(&cluster, &token);
    let epoch = u64::MAX;
    let request = Request::Delegate(Query::Audit { shard: 1, epoch });
    let response = cluster.block_on(client.request_node(0, request)).unwrap();
    assert!(matches!(response, Response::Audit { current_epoch: 0, .. }), "{response:?}");
    let reply = cluster.block_on(client.call(1, ops::admin::Audit { epoch })).unwrap();
    assert_eq!((reply.current_epoch, reply.capture), (0, None));
    // A raise that closely follows another waits for its turn, and is not refused.
    for epoch in 1..=5 {
        let reply = cluster.block_on(client.call(1, ops::admin::Audit { epoch })).unwrap();
        assert_eq!((reply.current_epoch, reply.capture.is_some()), (epoch, true));
    }
    assert!(cluster.block_on(client.audit()).unwrap().is_ok());
}

#[test]
fn the_log_names_a_token_that_lists_tokens_or_is_refused_an_admin_action() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let admin_token = create_token(&cluster, "operator", "--scope admin");
    let token = create_token(&cluster, "shop", "--scope transfer");
    assert_eq!(call_node(&cluster, 0, &admin_token, "GET /v1/tokens", Value::Null), 200);
    assert_eq!(call_node(&cluster, 0, &token, "POST /v1/mint", create_mint(1)), 403);
    let cancel =
        format!("POST /v1/accounts/issuer/transfers/{}/cancel?as_payer=true", create_transfer_id());
    assert_eq!(call_node(&cluster, 0, &token, &cancel, Value::Null), 403);
    let request = ops::admin::ResumePair { peer: 1 };
    cluster.block_on(connect_client(&cluster, &token).call(0, request)).unwrap_err();

    let read_log = |node| std::fs::read_to_string(cluster.nodes.get_log_path(node)).unwrap();
    for texts in [
        ["token=\"operator\"", "read the cluster map"],
        ["token=\"shop\"", "POST /v1/mint"],
        ["token=\"shop\"", "a request to shard"],
        ["token=\"shop\"", "binary protocol"],
    ] {
        wait_until(&format!("a node logs {texts:?}"), || {
            let logs = String::from_iter((0..3).map(read_log));
            logs.lines().any(|line| texts.iter().all(|text| line.contains(text)))
        });
    }
}

#[test]
fn repair_archive_refuses_a_token_without_the_admin_scope() {
    let archive = tempfile::tempdir().unwrap();
    let url = format!("file://{}", archive.path().display());
    let cluster = TestCluster::start(&format!("{INIT_FLAGS} --archive {url}"));
    create_token(&cluster, "monitor", "--scope metrics");
    let repair = format!("cluster repair-archive --from {url}");
    cluster
        .run_command(&format!("{repair} --config monitor.toml"))
        .assert_code(2)
        .assert_contains("admin");
    cluster.run_command(&repair).assert_code(0);
}
