//! References, refunds and splits through HTTP, the command line and the Rust client.

use bursa_client::create_transfer_id;
use bursa_protocol::{DetailedTransfer, Leg, Transfer, TransferResult, Wait};
use serde_json::{Value, json};

use super::FUNDED;
use crate::support::{TIMEOUT, TestCluster, wait_until};

const HOSTILE_TEXT: &str = "=1+1,\"<b>\u{1b}[2J\né";

/// Sends a GET, or with a `body` a POST.
fn call_api(cluster: &TestCluster, path: &str, body: Option<Value>) -> String {
    let config = cluster.nodes.get_client_config();
    let agent = ureq::Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT));
    let (agent, url) = (ureq::Agent::from(agent.build()), format!("{}{path}", config.endpoints[0]));
    let token = format!("Bearer {}", config.token);
    let response = match body {
        Some(body) => agent.post(url).header("authorization", token).send(body.to_string()),
        None => agent.get(url).header("authorization", token).call(),
    };
    response.unwrap().body_mut().read_to_string().unwrap()
}

fn get_json(cluster: &TestCluster, path: &str) -> Value {
    serde_json::from_str(&call_api(cluster, path, None)).unwrap()
}

/// Reads until it is caught up, since a page does not wait for every shard.
fn read_feed(cluster: &TestCluster) -> Vec<Value> {
    let (mut events, mut cursor) = (Vec::new(), String::new());
    wait_until("the reader is caught up", || {
        let page = get_json(cluster, &format!("/v1/events?cursor={cursor}"));
        events.extend_from_slice(page["events"].as_array().unwrap());
        cursor = page["next_cursor"].as_str().unwrap().into();
        page["events"] == json!([]) && page["unavailable_shards"] == json!([])
    });
    events
}

/// Returns each result's reason, or else its status.
fn post_transfers(cluster: &TestCluster, transfers: &[Value]) -> Vec<String> {
    let body =
        call_api(cluster, "/v1/transfers?wait=credited", Some(json!({"transfers": transfers})));
    let results = serde_json::from_str::<Value>(&body).unwrap()["results"].take();
    let get_outcome =
        |it: &Value| it.get("reason").unwrap_or(&it["status"]).as_str().unwrap().to_owned();
    results.as_array().unwrap().iter().map(get_outcome).collect()
}

#[test]
fn a_reference_is_shown_as_text_on_both_statements_and_in_the_feed() {
    let cluster = TestCluster::start(FUNDED);
    let id = create_transfer_id();
    let create = |text| json!({"id": id, "from": 1, "to": 2, "amount": 5, "reference": text});
    let batch = [HOSTILE_TEXT, HOSTILE_TEXT, "other", ""].map(create);
    assert_eq!(
        post_transfers(&cluster, &batch),
        ["credited", "credited", "id_conflict", "id_conflict"]
    );

    for account in [1, 2] {
        let statement = get_json(&cluster, &format!("/v1/accounts/{account}/statement"));
        assert_eq!(statement["lines"][0]["reference"], HOSTILE_TEXT);
        assert_eq!(
            cluster.run_json(&format!("statement {account}"), 0)["lines"][0]["reference"],
            HOSTILE_TEXT
        );
        let files = [
            call_api(&cluster, &format!("/v1/accounts/{account}/statement.csv"), None),
            cluster.run_command(&format!("statement {account} --csv")).assert_code(0).stdout,
        ];
        for file in files {
            let row = csv::Reader::from_reader(file.as_bytes()).records().next().unwrap().unwrap();
            assert_eq!(row.iter().nth_back(1).unwrap(), format!("'{HOSTILE_TEXT}"));
        }
    }
    let references =
        Vec::from_iter(read_feed(&cluster).into_iter().map(|mut it| it["reference"].take()));
    assert_eq!(references, [HOSTILE_TEXT; 2]);
    for command in ["statement 2".into(), "events".into(), format!("trace 1 {id}")] {
        let output = cluster.run_command(&command).assert_code(0).assert_contains("\\u{1b}[2J\\n");
        assert!(!output.stdout.contains('\u{1b}'), "{command}");
    }

    cluster.run_json("transfer --from 1 --to 5 --amount 1 --reference -10%", 0);
    assert_eq!(cluster.run_json("statement 5", 0)["lines"][0]["reference"], "-10%");
    let command = format!("transfer --from 1 --to 5 --amount 1 --reference {}", "é".repeat(33));
    cluster.run_command(&command).assert_code(2).assert_contains("this one has 66");
}

#[test]
fn concurrent_refunds_stop_at_the_original_also_after_every_node_restarts() {
    let mut cluster = TestCluster::start(FUNDED);
    let id = create_transfer_id();
    cluster.run_json(&format!("transfer --from 1 --to 2 --amount 10 --id {id}"), 0);
    let create_refund = |_| {
        let refund = Transfer { id: create_transfer_id(), from: 2, to: 1, amount: 150, max_fee: 0 };
        let batch = vec![DetailedTransfer::from(refund).with_refund_of(Some(id))];
        cluster.client.transfer_detailed(batch, Wait::Credited)
    };
    let results = cluster.block_on(futures::future::try_join_all((0..10).map(create_refund)));
    let reasons = Vec::from_iter(
        results.unwrap().concat().iter().filter_map(TransferResult::get_reason_name),
    );
    assert_eq!(reasons, ["refund_exceeds_original"; 4]);

    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    let refund = |flags: &str, code| {
        cluster.run_json(&format!("refund --to 1 --refund-of {id} {flags}"), code)
    };
    assert_eq!(refund("--from 2 --amount 1.01", 1)["reason"], "refund_exceeds_original");
    assert_eq!(refund("--from 6 --amount 1", 1)["reason"], "unknown_original");
    let last = format!("--from 2 --amount 1 --reference rest --id {}", create_transfer_id());
    assert_eq!(
        [refund(&last, 0)["replayed"].take(), refund(&last, 0)["replayed"].take()],
        [false, true]
    );
    let line = get_json(&cluster, "/v1/accounts/1/statement?order=desc")["lines"][0].take();
    assert_eq!([&line["refund_of"], &line["reference"]], [&json!(id), &json!("rest")]);
    assert_eq!([1, 2, 6].map(|account| cluster.get_balance(account)), [10_000; 3]);
    cluster.assert_audit(80_000);
}

#[test]
fn a_split_is_paid_traced_and_refunded_as_a_whole_or_by_leg() {
    let cluster = TestCluster::start(FUNDED);
    let [id, unfunded_id, refund_id] = [(); 3].map(|()| create_transfer_id());
    let create_split = |id, last_amount| {
        let legs = [(5, 100), (2, 200), (3, last_amount)]
            .map(|(to, amount)| json!({"to": to, "amount": amount}));
        json!({"id": id, "from": 1, "legs": legs, "reference": "order 7"})
    };
    let batch = [create_split(unfunded_id, 9701), create_split(id, 300), create_split(id, 301)];
    assert_eq!(post_transfers(&cluster, &batch), ["insufficient_funds", "credited", "id_conflict"]);
    assert_eq!(
        [1, 5, 2, 3].map(|account| cluster.get_balance(account)),
        [9400, 10_100, 10_200, 10_300]
    );

    let command = format!("transfer --from 1 --leg 5=1 --leg 2=2 --leg 3=3 --id {id}");
    let mut resend = cluster.directory.create_command(&command);
    let output = resend.args(["--reference", "order 7"]).output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().ends_with("credited (fee 0.00, replayed)\n"));
    assert_eq!(cluster.run_json(&format!("cancel 1 {id}"), 1)["status"], "credited");
    assert_eq!(get_json(&cluster, &format!("/v1/accounts/1/transfers/{id}"))["status"], "credited");
    let path = format!("/v1/accounts/1/transfers/{id}/trace");
    for trace in [get_json(&cluster, &path), cluster.run_json(&format!("trace 1 {id}"), 0)] {
        assert_eq!(
            [&trace["amount"], &trace["stage"], &trace["reference"]],
            ["600", "credited", "order 7"]
        );
        let legs = Vec::from_iter(
            trace["legs"].as_array().unwrap().iter().map(|it| [&it["leg_index"], &it["to"]]),
        );
        assert_eq!(legs, [[0, 5], [1, 2], [2, 3]]);
    }
    let refund =
        |amount| json!({"id": refund_id, "from": 2, "to": 1, "amount": amount, "refund_of": id});
    assert_eq!(post_transfers(&cluster, &[refund(200)]), ["credited"]);
    let command = format!("refund --from 3 --to 1 --refund-of {id} --amount 3.01");
    assert_eq!(cluster.run_json(&command, 1)["reason"], "refund_exceeds_original");

    for (flags, message) in [
        (" --leg 2=1".repeat(17), "at most 16 legs"),
        ("--leg 2".into(), "ACCOUNT=AMOUNT"),
        ("--leg issuer=1".into(), "system account"),
        ("--leg 2=0".into(), "greater than zero"),
        ("--leg 2=1 --to 3".into(), "cannot be used with"),
    ] {
        cluster
            .run_command(&format!("transfer --from 1 {flags}"))
            .assert_code(2)
            .assert_contains(message);
    }

    // More legs than one request may have.
    cluster.run_json("mint --to 4 --amount 1000", 0);
    let create_large = |_| {
        let legs = (0..16).map(|index| Leg { to: 5 + index % 3, amount: 1 }).collect();
        DetailedTransfer::from_legs(create_transfer_id(), 4, legs, 0).unwrap()
    };
    let mut splits = Vec::from_iter((0..1100).map(create_large));
    while !splits.is_empty() {
        let results =
            cluster.block_on(cluster.client.transfer_detailed(splits.clone(), Wait::Credited));
        let mut results = results.unwrap().into_iter();
        splits.retain(|split| match results.next().unwrap() {
            TransferResult::Credited { .. } => false,
            TransferResult::RetryLater { .. } => true,
            result => panic!("{split:?} got {result:?}"),
        });
    }
    assert_eq!(cluster.get_balance(4), 110_000 - 1100 * 16);
    cluster.assert_audit(180_000);
}
