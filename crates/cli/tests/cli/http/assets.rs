//! Assets, groups, spending limits and seizures through HTTP and the command line.

use bursa_client::create_transfer_id;
use serde_json::{Value, json};

use super::{Api, INIT_FLAGS, create_transfer, select_fields};
use crate::support::fixtures::{launch_copy, unpack_fixture};
use crate::support::{TestCluster, wait_until};

impl Api {
    /// Creates a house account, and mints `balance` to it.
    #[track_caller]
    fn open_house_account(&self, shard: u32, asset: &str, balance: u64) -> u64 {
        let key = json!({"external_id": asset, "shard": shard, "asset": asset});
        let id = self.fetch_json("POST /v1/accounts", key)["id"].as_u64().unwrap();
        let mint = json!({"id": create_transfer_id(), "to": id, "amount": balance});
        assert_eq!(self.fetch_json("POST /v1/mint?wait=credited", mint)["status"], "credited");
        id
    }

    /// Returns each result's reason, or its status if it has none.
    #[track_caller]
    fn submit_for_outcomes(&self, transfers: &[Value]) -> Vec<String> {
        let get_outcome =
            |it: &Value| it["reason"].as_str().or(it["status"].as_str()).unwrap().into();
        self.submit_transfers(transfers).iter().map(get_outcome).collect()
    }
}

fn start_cluster() -> (TestCluster, Api) {
    let cluster = TestCluster::start(&format!("{INIT_FLAGS} --asset EUR"));
    let api = Api::new(&cluster, 0);
    api.fetch_json("POST /v1/assets", json!({"code": "JPY", "decimals": 0, "fee_ceiling": 50}));
    (cluster, api)
}

#[test]
fn each_asset_has_its_own_accounts_supply_and_audit() {
    let (cluster, api) = start_cluster();
    let other_node = Api::new(&cluster, 2);
    let repeated = other_node.fetch_json("POST /v1/assets", json!({"code": "jpy", "decimals": 0}));
    let expected = json!({
        "id": 1, "code": "JPY", "decimals": 0, "fee_ceiling": "50", "issuer_account_name": "issuer@1"
    });
    assert_eq!([&repeated, &other_node.get_json("/v1/assets")["assets"][1]], [&expected; 2]);
    for (body, status, field) in [
        (json!({"code": "JPY", "decimals": 2}), 409, "decimals"),
        (json!({"code": "=1", "decimals": 2}), 400, "code"),
        (json!({"code": "USD", "decimals": 19}), 400, "decimals"),
        (json!({"code": "USD", "decimals": 2, "fee_ceiling": 0}), 400, "fee_ceiling"),
    ] {
        api.assert_problem("POST /v1/assets", body, status, Some(field));
    }

    let [payer, payee] = [1, 2].map(|shard| other_node.open_house_account(shard, "JPY", 500));
    assert!(payer < 1 << 53);
    let transfers = [(payer, payee), (payer, 2), (1, payee), (payer, payee + 4)];
    assert_eq!(
        api.submit_for_outcomes(&transfers.map(|(from, to)| create_transfer(from, to, 7))),
        ["credited", "asset_mismatch", "asset_mismatch", "unknown_account"]
    );
    let burn = json!({"id": create_transfer_id(), "from": payee, "amount": 100});
    assert_eq!(api.fetch_json("POST /v1/burn?wait=credited", burn)["status"], "credited");
    let closure = json!({"sweep_to": 2});
    api.assert_problem(&format!("POST /v1/accounts/{payer}/close"), closure, 400, Some("sweep_to"));

    let audit = api.get_json("/v1/audit");
    assert_eq!([&audit["supply"], &audit["ok"]], [&json!("16000"), &json!(true)]);
    assert_eq!(
        select_fields(audit["assets"].as_array().unwrap(), &["code", "supply", "balances", "ok"]),
        json!([["EUR", "16000", "16000", true], ["JPY", "900", "900", true]])
    );
    assert_eq!(api.get_json("/v1/accounts/issuer@1")["asset"], "JPY");
    for suffix in ["", "/statement", "/statement.csv", "?as_of=2020-01-01T00:00:00Z"] {
        let route = format!("GET /v1/accounts/issuer@2{suffix}");
        api.assert_problem(&route, Value::Null, 404, Some("id"));
    }
    assert_eq!(api.get_json("/v1/accounts/issuer@1/statement")["account_name"], "issuer@1");
    let events = api.read_pages("/v1/events", "events", 100);
    let payment = events.iter().find(|it| it["kind"] == "credit" && it["amount"] == "7").unwrap();
    assert_eq!(payment["asset_id"], 1);
}

#[test]
fn the_accounts_of_a_group_pay_together_with_their_house() {
    let (_cluster, api) = start_cluster();
    let accounts = json!({"accounts": [
        {"external_id": "ann"},
        {"external_id": "yen", "group": "ann", "asset": "JPY"},
        {"external_id": "yen", "group": "bob", "asset": "JPY"},
    ]});
    let created = api.fetch_json("POST /v1/accounts/bulk", accounts);
    let [euro, yen, other] =
        [0, 1, 2].map(|index| created["accounts"][index]["id"].as_u64().unwrap());
    assert!(euro % 4 == yen % 4 && yen != other);
    let group = api.get_json("/v1/accounts?group=ann");
    assert_eq!(
        select_fields(group["accounts"].as_array().unwrap(), &["id", "asset", "group", "house"]),
        json!([[euro, "EUR", "ann", false], [yen, "JPY", "ann", false]])
    );
    assert_eq!(api.get_json("/v1/accounts?group=bob&external_id=yen")["id"], other);
    for (body, status, field) in [
        (json!({"external_id": "yen", "group": "ann"}), 409, "asset"),
        (json!({"external_id": "a", "asset": "USD"}), 400, "asset"),
        (json!({"external_id": "a", "shard": 4}), 400, "shard"),
        (json!({"external_id": "a", "shard": 0, "group": "ann"}), 400, "shard"),
    ] {
        api.assert_problem("POST /v1/accounts", body, status, Some(field));
    }

    let [house_euro, house_yen] =
        ["EUR", "JPY"].map(|asset| api.open_house_account((euro % 4) as u32, asset, 1_000));
    api.submit_transfers(&[create_transfer(house_euro, euro, 5)]);
    let exchange = json!({"id": create_transfer_id(), "postings": [
        {"from": euro, "to": house_euro, "amount": 5},
        {"from": house_yen, "to": yen, "amount": 800},
    ]});
    let response = api.fetch_json("POST /v1/transactions", json!({"transactions": [exchange]}));
    assert_eq!(response["results"][0]["status"], "credited");
    assert_eq!(api.get_json(&format!("/v1/accounts/{yen}"))["balance"], "800");
}

#[test]
fn a_refused_bulk_creation_creates_no_account() {
    let (cluster, api) = start_cluster();
    cluster.run_json("asset create JPY --decimals 0", 0);
    api.fetch_json("POST /v1/accounts", json!({"external_id": "yen", "asset": "JPY"}));
    let external_ids = Vec::from_iter((0..20).map(|index| format!("customer-{index}")));
    let create_member = |index: usize| json!({"external_id": index.to_string(), "group": "ann"});
    let cases = [
        (vec![json!({"external_id": "yen"})], 409, Some("accounts[20]")),
        (vec![json!({"external_id": "customer-0", "asset": "JPY"})], 400, None),
        (Vec::from_iter((0..=bursa_protocol::GROUP_ACCOUNTS_MAX).map(create_member)), 400, None),
    ];
    for (refused, status, field) in cases {
        let valid = external_ids.iter().map(|id| json!({"external_id": id}));
        let body = json!({"accounts": Vec::from_iter(valid.chain(refused))});
        api.assert_problem("POST /v1/accounts/bulk", body, status, field);
        let found =
            api.fetch_json("POST /v1/accounts/lookup", json!({"external_ids": external_ids}));
        assert_eq!(found["accounts"], json!(vec![Value::Null; 20]));
    }
    let output = cluster.run_command("account create customer-0 yen customer-1");
    output.assert_code(1).assert_contains(r#"external_id "yen": the key has account"#);
}

#[test]
fn a_limit_is_exact_under_concurrency_and_only_a_seizure_passes_it() {
    let (cluster, api) = start_cluster();
    let route = |version| format!("PUT /v1/accounts/1/limits?version={version}");
    let limits = |amount| json!({"debit_limits": [{"period": "month", "amount": amount}]});
    assert_eq!(api.fetch_json(&route(0), limits(50))["version"], 1);
    assert_eq!(api.fetch_json(&route(1), limits(100))["version"], 2);
    api.assert_problem(&route(0), limits(50), 409, Some("version"));
    let mut hold = create_transfer(1, 2, 40);
    hold["expires_in_ms"] = json!(3_600_000);
    api.fetch_json("POST /v1/holds", json!({"holds": [hold]}));

    let outcomes = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..12).map(|index| {
            let api = Api::new(&cluster, index % 3);
            let transfers = [2, 3, 5].map(|to| create_transfer(1, to, 3));
            scope.spawn(move || api.submit_for_outcomes(&transfers))
        }));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    let count = |outcome| outcomes.iter().filter(|it| *it == outcome).count();
    assert_eq!([count("credited"), count("limit_exceeded")], [20, 16]);

    api.fetch_json("POST /v1/accounts/1/freeze", Value::Null);
    let seize = |amount| {
        let seizure = json!({"id": create_transfer_id(), "to": 2, "amount": amount, "code": 17});
        api.fetch_json("POST /v1/accounts/1/seize?wait=credited", seizure)
    };
    assert_eq!(seize(901)["reason"], "insufficient_funds");
    assert_eq!(seize(900)["status"], "credited");
    assert_eq!(api.get_json("/v1/accounts/1/limits")["debit_limits"][0]["used"], "100");
    let statement = api.get_json("/v1/accounts/1/statement?order=desc&limit=1");
    assert_eq!(statement["lines"][0]["is_seizure"], true);

    cluster.run_json("export out --format csv", 0);
    let http_statement = api.send_request("GET /v1/accounts/1/statement.csv", &Value::Null);
    let files = [
        (http_statement.into_body(), "code", vec!["17"]),
        (cluster.run_command("statement 1 --csv").assert_code(0).stdout, "code", vec!["17"]),
        // The debit and the credit.
        (cluster.directory.read_file("out/events.csv"), "is_seizure", vec!["1"; 2]),
    ];
    for (text, column, expected) in files {
        let mut reader = csv::Reader::from_reader(text.as_bytes());
        let rows = reader.deserialize::<std::collections::BTreeMap<String, String>>();
        let rows = rows.map(Result::unwrap).filter(|row| row["code"] == "17");
        let paid = rows.filter(|row| row.get("kind").is_none_or(|kind| kind != "rejected"));
        assert_eq!(Vec::from_iter(paid.map(|row| row[column].clone())), expected, "{text}");
    }
}

#[test]
fn commands_read_and_print_amounts_in_the_asset_of_their_account() {
    let (cluster, api) = start_cluster();
    let run = |command: &str, code| cluster.run_command(command).assert_code(code);
    run("asset create BTC --decimals 8", 0);
    run("asset create BTC --decimals 2", 1);
    let [payer, payee] = [1, 2].map(|shard| api.open_house_account(shard, "BTC", 200_000_000));
    let parties = format!("--from shard:1/@BTC --to {payee}");
    run(&format!("transfer {parties} --amount 0.00000001"), 0).assert_contains("fee 0.00000000");
    run(&format!("hold create {parties} --amount 0.5"), 0);
    run(&format!("burn --from {payer} --amount 0.25"), 0);
    run(&format!("balance {payer}"), 0).assert_contains("1.74999999 (0.50000000 held");
    run(&format!("statement {payee}"), 0).assert_contains("2.00000001");
    run(&format!("hold list {payer}"), 0).assert_contains("0.50000000");
    run(&format!("limits set {payer} --day 0.6"), 0).assert_contains("0.60000000");
    run(&format!("transfer {parties} --amount 0.2"), 1).assert_contains("limit_exceeded");
    run(&format!("limits clear {payer}"), 0).assert_contains("no limits");
    run("account list --shard 2", 0).assert_contains("2.00000001");
    run("events", 0).assert_contains("0.25000000");
    run("audit", 0).assert_contains("3.75000000");
    run("fees show --asset BTC", 0).assert_contains("0.00000000");

    cluster.directory.write_file("pay.csv", format!("reference,account,amount\na,{payee},0.001\n"));
    run(&format!("payroll run pay.csv --from {payer} --batch jan --results out.csv"), 0)
        .assert_contains("0.00100000");
    assert!(cluster.directory.read_file("out.csv").contains(",0.00100000,credited,"));
    wait_until("the row is credited", || cluster.get_balance(payee) == 200_100_001);
    let rounded = format!("reference,account,amount\na,{},0.001\n", payee / 10 * 10);
    cluster.directory.write_file("rounded.csv", rounded);
    run(&format!("payroll check rounded.csv --from {payer} --batch feb"), 1)
        .assert_contains("may have rounded");
    cluster.directory.write_file("mixed.csv", "reference,account,amount\na,2,0.001\n");
    run(&format!("payroll check mixed.csv --from {payer} --batch feb"), 1).assert_contains("asset");

    run(&format!("limits set {payer} --month 0"), 0);
    run(&format!("payroll check pay.csv --from {payer} --batch mar"), 1)
        .assert_contains("spending limits leave 0.00000000");

    run(&format!("account close {payee} --sweep-to {payer}"), 0).assert_contains("2.00100001");
    assert_eq!(cluster.run_json("audit", 0)["assets"][2]["balances"], "375000000");
}

#[test]
fn a_token_cannot_pass_a_limit_by_closing_its_account() {
    let (cluster, api) = start_cluster();
    cluster.run_json("limits set 1 --day 0.01", 0);
    let token = json!({"name": "owner", "scope": "transfer", "accounts": [1]});
    let owner = api.with_token(api.fetch_json("POST /v1/tokens", token)["token"].as_str().unwrap());
    let (route, body) = ("POST /v1/accounts/1/close", json!({"sweep_to": 2}));
    owner.assert_problem(route, body.clone(), 403, None);
    assert_eq!(api.get_json("/v1/accounts/1")["status"], "open");
    assert_eq!(api.fetch_json(&format!("{route}?wait=closing"), body)["sweep_to"], 2);
}

#[test]
fn every_payer_that_gets_a_conflict_finds_the_first_use_of_the_id() {
    let (cluster, api) = start_cluster();
    let id = create_transfer_id();
    cluster.run_json(&format!("transaction --posting 1,5 2 1 --id {id}"), 0);
    let conflict = cluster.run_json(&format!("transaction --posting 9,5 2 1 --id {id}"), 1);
    assert_eq!(conflict["reason"], "id_conflict");
    for account in [5, 9] {
        let path = format!("/v1/accounts/{account}/transfers/{id}");
        assert_eq!(api.get_json(&path)["status"], "credited");
        let refusal = cluster.run_json(&format!("cancel {account} {id} --as-payer"), 1);
        assert_eq!(refusal["first_payer"], 1);
        api.assert_problem(&format!("POST {path}/cancel"), json!(null), 409, Some("id"));
    }
}

#[test]
fn no_total_of_a_transaction_adds_up_two_assets() {
    let (cluster, api) = start_cluster();
    let [desk, payee] = [1, 2].map(|shard| api.open_house_account(shard, "JPY", 2_000));
    let trace_exchange = |yen, code| {
        let id = create_transfer_id();
        let postings = format!("--posting 1 5 2.50 --posting {desk} {payee} {yen}");
        cluster.run_json(&format!("transaction {postings} --id {id}"), code);
        let trace = api.get_json(&format!("/v1/accounts/1/transfers/{id}/trace"));
        assert_eq!(trace["amount"], "250");
        cluster.run_command(&format!("trace 1 {id}")).assert_code(0)
    };
    trace_exchange(9_000, 1).assert_contains("insufficient_funds");
    trace_exchange(1_600, 0)
        .assert_contains("2.50 to 5")
        .assert_contains(&format!("1600 to {payee}"))
        .assert_contains("(fee 0)");
}

#[test]
fn an_earlier_ledger_becomes_the_first_asset_and_keeps_its_answers() {
    let cluster = launch_copy(unpack_fixture("format-6-wallet", 1, "."));
    let api = Api::new(&cluster, 0);
    let cursor = api.get_json("/v1/accounts/3/statement?limit=1")["next_cursor"].clone();
    let path = format!("/v1/accounts/3/statement?cursor={}", cursor.as_str().unwrap());
    let read_answers = || {
        let id = api.get_json("/v1/accounts?external_id=closed-0")["id"].clone();
        [api.get_json(&path)["lines"].clone(), api.get_json("/v1/audit")["supply"].clone(), id]
    };
    let expected = read_answers();
    assert_eq!(expected[0].as_array().unwrap().len(), 2);

    cluster.run_command("cluster finalize-upgrade").assert_code(0);
    api.fetch_json("POST /v1/assets", json!({"code": "JPY", "decimals": 0}));
    let yen = api.open_house_account(0, "JPY", 5);
    assert_eq!(read_answers(), expected);
    assert_eq!(api.get_json("/v1/accounts?group=closed-0")["accounts"][0]["id"], expected[2]);
    assert_eq!(api.get_json("/v1/accounts/3")["asset"], "default");
    assert_eq!(api.submit_for_outcomes(&[create_transfer(0, yen, 1)]), ["asset_mismatch"]);
    assert_eq!(api.get_json("/v1/audit")["ok"], true);
}
