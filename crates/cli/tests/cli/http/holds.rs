//! Holds through HTTP and the command line.

use bursa_client::create_transfer_id;
use bursa_protocol::HOLD_LIFETIME_MS_MAX;
use serde_json::{Value, json};

use super::{Api, INIT_FLAGS, create_transfer, select_fields};
use crate::support::{TestCluster, wait_until};

fn create_hold(from: u64, to: u64, amount: u64) -> Value {
    let mut hold = create_transfer(from, to, amount);
    hold["expires_in_ms"] = json!(3_600_000);
    hold
}

fn get_path(hold: &Value) -> String {
    format!("/v1/accounts/{}/holds/{}", hold["from"], hold["id"].as_str().unwrap())
}

/// Returns the reason of `result`, or its status if it has none.
fn get_outcome(result: &Value) -> String {
    result["reason"].as_str().or(result["status"].as_str()).unwrap().into()
}

impl Api {
    #[track_caller]
    fn submit_batch(&self, path: &str, key: &str, rows: &[Value]) -> Vec<Value> {
        let mut response =
            self.fetch_json(&format!("POST {path}?wait=credited"), json!({key: rows}));
        serde_json::from_value(response["results"].take()).unwrap()
    }

    #[track_caller]
    fn create_holds(&self, holds: &[Value]) -> Vec<Value> {
        self.submit_batch("/v1/holds", "holds", holds)
    }

    #[track_caller]
    fn end_hold(&self, hold: &Value, action: &str, body: Value) -> String {
        let route = format!("POST {}/{action}?wait=credited", get_path(hold));
        get_outcome(&self.fetch_json(&route, body))
    }

    #[track_caller]
    fn assert_funds(&self, account: u64, [balance, held]: [u64; 2]) {
        let account = self.get_json(&format!("/v1/accounts/{account}"));
        let expected = [balance, held, balance - held].map(|amount| amount.to_string());
        assert_eq!(
            select_fields(&[account], &["balance", "held", "available"])[0],
            json!(expected)
        );
    }
}

#[test]
fn a_hold_reserves_funds_and_ends_once_through_a_failover() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    let holds = [(); 6].map(|()| create_hold(1, 2, 200));
    let outcomes = Vec::from_iter(api.create_holds(&holds).iter().map(get_outcome));
    assert_eq!(outcomes, ["held", "held", "held", "held", "held", "insufficient_funds"]);
    api.assert_funds(1, [1000, 1000]);
    let results = api.submit_transfers(&[create_transfer(1, 2, 1)]);
    assert_eq!(results[0]["reason"], "insufficient_funds");
    assert_eq!(api.end_hold(&holds[0], "capture", json!({"amount": "150"})), "credited");
    assert_eq!(api.end_hold(&holds[1], "void", Value::Null), "voided");

    let leader = cluster.get_leader(1);
    cluster.nodes.kill_node(leader).unwrap();
    let api = Api::new(&cluster, (leader as usize + 1) % 3);
    let expected =
        json!([["held", "captured", true], ["held", "voided", true], ["held", "held", true]]);
    assert_eq!(
        select_fields(&api.create_holds(&holds[..3]), &["status", "state", "replayed"]),
        expected
    );
    for (index, action, body, expected) in [
        (0, "capture", json!({"amount": 150}), "credited"),
        (0, "capture", Value::Null, "hold_captured"),
        (0, "void", json!({}), "hold_captured"),
        (1, "void", Value::Null, "voided"),
        (1, "capture", json!({}), "hold_voided"),
        (2, "capture", json!({"amount": u64::MAX}), "amount_exceeds_hold"),
        (2, "capture", Value::Null, "credited"),
        (5, "capture", Value::Null, "unknown_hold"),
    ] {
        assert_eq!(api.end_hold(&holds[index], action, body), expected, "{action} of hold {index}");
    }
    api.assert_funds(1, [650, 400]);
    api.assert_funds(2, [1350, 0]);

    let views = Vec::from_iter([0, 1, 3].map(|index| api.get_json(&get_path(&holds[index]))));
    let expected =
        json!([["captured", "200", "150"], ["voided", "200", null], ["held", "200", null]]);
    assert_eq!(select_fields(&views, &["state", "amount", "captured_amount"]), expected);
    assert!(views[2]["expires_at_ms"].is_u64() && views[0]["capture"]["status"] == "credited");
    let get_transfer_path = |index: usize| get_path(&holds[index]).replace("holds", "transfers");
    let outcomes = [0, 1, 3].map(|index| get_outcome(&api.get_json(&get_transfer_path(index))));
    assert_eq!(outcomes, ["credited", "hold_voided", "hold_open"]);
    let cancel = api.fetch_json(&format!("POST {}/cancel", get_transfer_path(3)), Value::Null);
    assert_eq!(get_outcome(&cancel), "hold_voided");

    let lines = api.read_pages("/v1/accounts/1/statement", "lines", 10);
    assert_eq!(
        select_fields(&lines, &["amount", "balance"]),
        json!([["150", "850"], ["200", "650"]])
    );
    let mut events = api.read_pages("/v1/shards/1/events", "events", 10);
    events.retain(|event| event["id"] == holds[0]["id"]);
    let expected =
        json!([["hold_created", "200", "0"], ["hold_captured", "200", "0"], ["debit", "150", "0"]]);
    assert_eq!(select_fields(&events, &["kind", "amount", "fee"]), expected);
    cluster.assert_audit(16_000);
}

#[test]
fn the_trace_command_names_an_open_hold_and_advises_no_cancel() {
    let (cluster, id) = (TestCluster::start(INIT_FLAGS), create_transfer_id());
    cluster.run_json(&format!("hold create --from 1 --to 2 --amount 3 --id {id}"), 0);
    let output = cluster.run_command(&format!("trace 1 {id}")).assert_code(4);
    let output = output.assert_contains("an open hold of 3.00 from account 1 to account 2");
    assert!(!output.stderr.contains("cancel"), "{}", output.stderr);
    cluster.run_command(&format!("trace issuer {id}")).assert_code(4).assert_contains("cancel");
    cluster.run_json(&format!("hold capture 1 {id}"), 0);
    assert_eq!(cluster.run_json(&format!("trace 1 {id}"), 0)["stage"], "credited");
}

#[test]
fn exactly_one_ending_wins_each_race() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let apis = [0, 1, 2].map(|node| Api::new(&cluster, node));
    let mut holds = Vec::from_iter((0..300).map(|index| create_hold(index % 8, 8 + index % 7, 2)));
    (1..)
        .zip(&mut holds)
        .for_each(|(lifetime_ms, hold)| hold["expires_in_ms"] = json!(lifetime_ms));
    assert!(apis[0].create_holds(&holds).iter().all(|result| result["status"] == "held"));
    let create_rows = |amount: Option<u64>| {
        let rows = holds.iter().map(|hold| match amount {
            Some(amount) => json!({"id": hold["id"], "from": hold["from"], "amount": amount}),
            None => json!({"id": hold["id"], "from": hold["from"]}),
        });
        Vec::from_iter(rows)
    };
    let endings = std::thread::scope(|scope| {
        let threads = [
            scope.spawn(|| {
                apis[0].submit_batch("/v1/holds/capture", "captures", &create_rows(Some(1)))
            }),
            scope.spawn(|| {
                apis[1].submit_batch("/v1/holds/capture", "captures", &create_rows(None))
            }),
            scope.spawn(|| apis[2].submit_batch("/v1/holds/void", "voids", &create_rows(None))),
        ];
        threads.map(|thread| thread.join().unwrap())
    });

    let mut balances = [1000; 16];
    for (index, hold) in holds.iter().enumerate() {
        let outcomes = endings.each_ref().map(|results| get_outcome(&results[index]));
        let (state, amount) = match outcomes.each_ref().map(String::as_str) {
            ["credited", "hold_captured", "hold_captured"] => ("captured", 1),
            ["hold_captured", "credited", "hold_captured"] => ("captured", 2),
            ["hold_voided", "hold_voided", "voided"] => ("voided", 0),
            ["hold_expired", "hold_expired", "hold_expired"] => ("expired", 0),
            outcomes => panic!("{hold} ended with {outcomes:?}"),
        };
        assert_eq!(apis[0].get_json(&get_path(hold))["state"], state);
        balances[index % 8] -= amount;
        balances[8 + index % 7] += amount;
    }
    (0..).zip(balances).for_each(|(account, balance)| apis[0].assert_funds(account, [balance, 0]));
}

#[test]
fn the_command_line_ends_holds_and_bad_input_names_its_field() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let [captured, voided, expired] = [(); 3].map(|()| create_transfer_id());
    for (id, lifetime) in [(captured, "1h"), (voided, "30d"), (expired, "200ms")] {
        let command =
            format!("hold create --from 1 --to 2 --amount 3 --id {id} --expires-in {lifetime}");
        cluster.run_command(&command).assert_code(0).assert_contains("held (expires ");
    }
    wait_until("the hold expires", || cluster.run_json("balance 1", 0)["held"] == "600");
    cluster.run_command("balance 1").assert_contains("10.00 (6.00 held, 4.00 available)");
    cluster.directory.write_file("pay.csv", "reference,account,amount\na,2,5.00\n");
    let output = cluster.run_command("payroll check pay.csv --from 1 --batch b");
    output.assert_contains("holds 4.00, besides 6.00 that holds reserve");
    for (command, code, expected) in [
        (format!("capture 1 {captured} --amount 1.25"), 0, "credited"),
        (format!("void 1 {captured}"), 1, "hold_captured"),
        (format!("void 1 {voided}"), 0, "voided"),
        (format!("capture 1 {expired}"), 1, "hold_expired"),
    ] {
        assert_eq!(get_outcome(&cluster.run_json(&format!("hold {command}"), code)), expected);
    }
    assert_eq!(cluster.run_json(&format!("hold show 1 {captured}"), 0)["captured_amount"], "125");
    cluster.run_command(&format!("hold show 2 {captured}")).assert_code(4);
    let [rejected, cancelled] = [(); 2].map(|()| create_transfer_id());
    cluster.run_json(&format!("hold create --from 1 --to 2 --amount 1000 --id {rejected}"), 1);
    cluster.run_json(&format!("cancel 1 {cancelled}"), 0);
    for (id, reason) in [(rejected, "insufficient_funds"), (cancelled, "cancelled")] {
        cluster.run_command(&format!("hold show 1 {id}")).assert_code(1).assert_contains(reason);
    }
    for flags in
        ["--to 2 --amount 1 --expires-in 31d", "--to 2 --amount 0", "--to issuer --amount 1"]
    {
        cluster.run_command(&format!("hold create --from 1 {flags}")).assert_code(2);
    }

    let (api, hold) = (Api::new(&cluster, 0), create_hold(1, 2, 5));
    for (field, value) in [
        ("expires_in_ms", json!(0)),
        ("expires_in_ms", json!(HOLD_LIFETIME_MS_MAX + 1)),
        ("expires_in_ms", Value::Null),
        ("to", json!("issuer")),
        ("max_fee", json!(1)),
    ] {
        let mut invalid = create_hold(2, 1, 5);
        invalid[field] = value;
        let (body, field) = (json!({"holds": [hold, invalid]}), format!("holds[1].{field}"));
        api.assert_problem("POST /v1/holds", body, 400, Some(&field));
    }
    api.assert_problem(&format!("GET {}", get_path(&hold)), Value::Null, 404, Some("uuid"));
    for amount in [Value::Null, json!(-1), json!("1.5")] {
        let route = format!("POST {}/capture", get_path(&hold));
        api.assert_problem(&route, json!({"amount": amount}), 400, Some("amount"));
    }
    api.assert_funds(1, [875, 0]);
}
