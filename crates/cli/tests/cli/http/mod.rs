//! The HTTP API on real node processes.

mod assets;
pub mod current_version;
mod holds;
mod payrolls;
mod shedding;
mod versions;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use self::current_version::send_with_version;
use crate::support::{TIMEOUT, TestCluster, wait_until};
use bursa_client::create_transfer_id;
use bursa_protocol::{BATCH_LENGTH_MAX, ISSUER_ACCOUNT, SUPPLY_MAX, get_fee_account};
use serde_json::{Value, json};
use ureq::http::{Request, Response};

const INIT_FLAGS: &str = "--shards 4 --accounts 16 --initial-balance 1000 --block-interval-ms 100";

const BODY_BYTES_MAX: usize = 4 << 20;

/// Calls one node with one token. A route is a method and a path, as in `GET /v1/audit`.
#[derive(Clone)]
struct Api {
    agent: ureq::Agent,
    endpoint: String,
    token: String,
}

impl Api {
    fn new(cluster: &TestCluster, node: usize) -> Self {
        let config = cluster.nodes.get_client_config();
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        Self {
            agent: agent.timeout_global(Some(TIMEOUT)).build().into(),
            endpoint: config.endpoints[node].clone(),
            token: config.token.clone(),
        }
    }

    fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    /// A write that lacks its version is repeated with the current one.
    fn send_request(&self, route: &str, body: &Value) -> Response<String> {
        send_with_version(route, |route| Some(self.send_once(route, body))).unwrap()
    }

    fn send_once(&self, route: &str, body: &Value) -> Response<String> {
        let (method, path) = route.split_once(' ').unwrap();
        let request = Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.endpoint))
            .header("Authorization", format!("Bearer {}", self.token));
        let response = match body {
            Value::Null if method != "POST" => self.agent.run(request.body(()).unwrap()),
            Value::Null => self.agent.run(request.body("").unwrap()),
            body => self.agent.run(request.body(body.to_string()).unwrap()),
        };
        response.unwrap().map(|mut body| body.read_to_string().unwrap())
    }

    /// Announces a batch of `body_length` bytes without sending it, and reads one status line.
    fn send_head(&self, body_length: usize) -> (TcpStream, String) {
        let mut stream = TcpStream::connect(self.endpoint.trim_start_matches("http://")).unwrap();
        let head = format!(
            "POST /v1/transfers HTTP/1.1\r\nHost: bursa\r\nAuthorization: Bearer {}\r\n\
             Expect: 100-continue\r\nContent-Length: {body_length}\r\n\r\n",
            self.token
        );
        stream.write_all(head.as_bytes()).unwrap();
        let status_line = BufReader::new(&stream).lines().next().unwrap().unwrap();
        (stream, status_line)
    }

    #[track_caller]
    fn fetch_json(&self, route: &str, body: Value) -> Value {
        let response = self.send_request(route, &body);
        assert_eq!(response.status(), 200, "{route}: {}", response.body());
        serde_json::from_str(response.body()).unwrap()
    }

    #[track_caller]
    fn get_json(&self, path: &str) -> Value {
        self.fetch_json(&format!("GET {path}"), Value::Null)
    }

    #[track_caller]
    fn submit_transfers(&self, transfers: &[Value]) -> Vec<Value> {
        let route = "POST /v1/transfers?wait=credited";
        let mut response = self.fetch_json(route, json!({"transfers": transfers}));
        serde_json::from_value(response["results"].take()).unwrap()
    }

    /// Returns the items under `key` of each page, up to the first empty one.
    fn read_pages(&self, path: &str, key: &str, limit: u32) -> Vec<Value> {
        let (mut items, mut cursor) = (Vec::new(), String::new());
        loop {
            let page = self.get_json(&format!("{path}?limit={limit}&cursor={cursor}"));
            match page[key].as_array().unwrap().as_slice() {
                [] => return items,
                page_items => items.extend_from_slice(page_items),
            }
            cursor = page["next_cursor"].as_str().unwrap().into();
        }
    }

    #[track_caller]
    fn assert_problem(&self, route: &str, body: Value, status: u16, field: Option<&str>) {
        let response = self.send_request(route, &body);
        assert_eq!(response.status(), status, "{route}: {}", response.body());
        assert_eq!(response.headers()["content-type"], "application/problem+json");
        let problem: Value = serde_json::from_str(response.body()).unwrap();
        assert_eq!(problem["field"].as_str(), field, "{route}: {problem}");
    }
}

fn create_transfer(from: u64, to: u64, amount: u64) -> Value {
    json!({"id": create_transfer_id(), "from": from, "to": to, "amount": amount.to_string()})
}

/// Returns an array with the values of `keys` in each item.
fn select_fields(items: &[Value], keys: &[&str]) -> Value {
    items.iter().map(|item| keys.iter().map(|key| item[key].clone()).collect::<Value>()).collect()
}

#[test]
fn batch_results_are_ordered_and_replayed_by_another_node() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let transfers = [(0, 4, 10), (1, 2, 20), (2, 3, 5000), (3, 3, 1), (5, 99, 1), (6, 7, 0)]
        .map(|(from, to, amount)| create_transfer(from, to, amount));
    let expected = json!([
        ["credited", null, "0", null],
        ["credited", null, "0", 0],
        ["rejected", "insufficient_funds", null, null],
        ["rejected", "same_account", null, null],
        ["rejected", "unknown_account", null, null],
        ["rejected", "invalid_amount", null, null],
    ]);
    let assert_results = |results: Vec<Value>, replayed: bool| {
        assert_eq!(select_fields(&results, &["status", "reason", "fee", "sequence"]), expected);
        assert_eq!(select_fields(&results, &["id"]), select_fields(&transfers, &["id"]));
        assert!(results.iter().all(|result| result["replayed"] == replayed), "{results:?}");
    };
    assert_results(Api::new(&cluster, 0).submit_transfers(&transfers), false);
    cluster.nodes.kill_node(0).unwrap();
    let api = Api::new(&cluster, 1);
    assert_results(api.submit_transfers(&transfers), true);

    let path = format!("/v1/accounts/1/transfers/{}", transfers[1]["id"].as_str().unwrap());
    assert_eq!(api.get_json(&path)["status"], "credited");
    assert_eq!(api.get_json(&format!("{path}/trace"))["stage"], "credited");
    assert_eq!(api.fetch_json(&format!("POST {path}/cancel"), Value::Null)["status"], "credited");
    assert_eq!(api.get_json("/v1/accounts/2")["balance"], "1020");
    assert_ne!(api.get_json("/v1/shards/0")["leader"], 0);
    assert_eq!(api.get_json("/v1/shards/2/queues")["queues"][1]["next_expected"], 1);
}

#[test]
fn largest_batch_settles() {
    let cluster = TestCluster::start("--shards 4 --accounts 16 --initial-balance 100000");
    let create_next = |index| create_transfer(1 + index % 15, 0, 1);
    let transfers: Vec<_> = (0..BATCH_LENGTH_MAX as u64).map(create_next).collect();
    let results = Api::new(&cluster, 0).submit_transfers(&transfers);
    assert_eq!(select_fields(&results, &["id"]), select_fields(&transfers, &["id"]));
    assert_eq!(cluster.get_balance(0), 100_000 + BATCH_LENGTH_MAX as u64);
}

#[test]
fn statement_export_and_events_agree() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    for (from, to, amount) in [(0, 4, 100), (0, 1, 20), (2, 0, 3)] {
        api.submit_transfers(&[create_transfer(from, to, amount)]);
    }

    let lines = api.read_pages("/v1/accounts/0/statement", "lines", 2);
    assert_eq!(
        select_fields(&lines, &["kind", "amount", "balance"]),
        json!([["debit", "100", "900"], ["debit", "20", "880"], ["credit", "3", "883"]])
    );
    let csv = api.send_request("GET /v1/accounts/0/statement.csv", &Value::Null).into_body();
    let columns: Vec<_> = csv.lines().next().unwrap().split(',').collect();
    let rows = lines.iter().map(|line| {
        let get_cell = |column: &&str| line.get(column).map_or(String::new(), Value::to_string);
        let cells: Vec<_> = columns.iter().map(get_cell).collect();
        cells.join(",").replace('"', "")
    });
    assert_eq!(csv.lines().skip(1).collect::<Vec<_>>(), rows.collect::<Vec<_>>());

    let events = api.read_pages("/v1/shards/0/events", "events", 1);
    assert_eq!(
        select_fields(&events, &["kind", "from", "to", "sequence"]),
        json!([
            ["debit", 0, 4, null],
            ["credit", 0, 4, null],
            ["debit", 0, 1, 0],
            ["credit", 2, 0, 0]
        ])
    );
}

#[test]
fn supply_is_capped_and_changes_once_per_id() {
    let cluster = TestCluster::start("--shards 4 --block-interval-ms 100");
    let api = Api::new(&cluster, 0);
    let account =
        api.fetch_json("POST /v1/accounts", json!({"external_id": "treasury"}))["id"].take();
    assert_eq!(api.get_json("/v1/accounts?external_id=treasury")["id"], account);

    let change_supply = |route: &str, party: &str, amount: u64| {
        let route = format!("POST /v1/{route}?wait=credited");
        let body = json!({"id": create_transfer_id(), party: account, "amount": amount});
        let first = api.fetch_json(&route, body.clone());
        assert_eq!(api.fetch_json(&route, body)["replayed"], true);
        first
    };
    assert_eq!(change_supply("mint", "to", SUPPLY_MAX)["status"], "credited");
    assert_eq!(change_supply("mint", "to", 1)["reason"], "insufficient_funds");
    assert_eq!(change_supply("burn", "from", 7)["status"], "credited");
    let audit = api.get_json("/v1/audit");
    assert_eq!(
        (&audit["ok"], &audit["supply"]),
        (&json!(true), &json!((SUPPLY_MAX - 7).to_string()))
    );
}

#[test]
fn congestion_fees_are_collected() {
    let flags = "--shards 4 --accounts 16 --initial-balance 100000000 --block-interval-ms 100";
    let cluster = TestCluster::start(&format!("{flags} --receipt-quota 8"));
    let api = Api::new(&cluster, 0);
    let mut fee_total = 0;
    wait_until("a transfer pays a fee", || {
        let mut transfers: Vec<_> = (0..500).map(|_| create_transfer(1, 0, 1)).collect();
        for (max_fee, transfer) in (1..).zip(&mut transfers) {
            transfer["max_fee"] = json!(max_fee);
        }
        for result in api.submit_transfers(&transfers) {
            fee_total += result["fee"].as_str().map_or(0, |fee| fee.parse::<u64>().unwrap());
            assert_eq!(result["status"] == "retry_later", result["retry_after_ms"].is_u64());
        }
        fee_total > 0
    });
    assert_eq!(api.get_json("/v1/shards/1")["fee_balance"], fee_total.to_string());

    let collection = json!({"id": create_transfer_id(), "shard": 1, "to": 5, "amount": fee_total});
    for replayed in [false, true] {
        let result = api.fetch_json("POST /v1/fees/collect", collection.clone());
        assert_eq!(
            (&result["status"], &result["replayed"]),
            (&json!("credited"), &json!(replayed))
        );
    }
    assert_eq!(cluster.get_balance(5), 100_000_000 + fee_total);
    let lines =
        api.read_pages(&format!("/v1/accounts/{}/statement", get_fee_account(1)), "lines", 100);
    let [.., last_fee, debit] = lines.as_slice() else { panic!("{lines:?}") };
    assert_eq!((&last_fee["kind"], &last_fee["balance"]), (&json!("fee"), &debit["amount"]));
    assert_eq!(debit["balance"], "0");
    cluster.assert_audit(16 * 100_000_000);
}

#[test]
fn every_route_enforces_its_documented_scope() {
    // Each scope with those that it includes.
    const SCOPES: [(&str, &[&str]); 5] = [
        ("read", &["read", "metrics"]),
        ("transfer", &["transfer", "read", "metrics"]),
        ("admin", &["admin", "mint", "transfer", "read", "metrics"]),
        ("mint", &["mint"]),
        ("metrics", &["metrics"]),
    ];
    let cluster = TestCluster::start(INIT_FLAGS);
    let admin = Api::new(&cluster, 0);
    let create_caller = |(scope, _)| {
        let token = json!({"name": format!("test-{scope}"), "scope": scope});
        admin.with_token(admin.fetch_json("POST /v1/tokens", token)["token"].as_str().unwrap())
    };
    let callers = SCOPES.map(create_caller);
    let mut public_paths = Vec::new();
    for (path, operations) in admin.get_json("/openapi.json")["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let route = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
            let Some(alternatives) = operation["security"].as_array() else {
                public_paths.push(path.clone());
                continue;
            };
            admin.with_token("wrong").assert_problem(
                &route,
                Value::Null,
                401,
                Some("Authorization"),
            );
            for ((name, included), caller) in SCOPES.iter().zip(&callers) {
                let is_allowed = alternatives.iter().any(|alternative| {
                    alternative["token"][0].as_str().is_none_or(|scope| included.contains(&scope))
                });
                let status = caller.send_request(&route, &Value::Null).status();
                assert_eq!(status != 403, is_allowed, "{route} as {name}");
            }
        }
    }
    assert_eq!(public_paths, ["/healthz", "/readyz"]);

    let cancel =
        format!("POST /v1/accounts/{ISSUER_ACCOUNT}/transfers/{}/cancel", create_transfer_id());
    callers[1].assert_problem(&cancel, Value::Null, 403, None);

    let reader = Api::new(&cluster, 2).with_token(&callers[0].token);
    let get_status = || reader.send_request("GET /v1/cluster", &Value::Null).status();
    wait_until("another node accepts the token", || get_status() == 200);
    assert_eq!(admin.send_request("DELETE /v1/tokens/test-read", &Value::Null).status(), 204);
    wait_until("another node refuses the token", || get_status() == 401);
}

#[test]
fn bad_requests_name_the_field_and_change_nothing() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    let id = create_transfer_id();
    let create_batch =
        |from, to| json!({"transfers": [create_transfer(0, 1, 1), create_transfer(from, to, 1)]});
    let cases = [
        ("POST /v1/transfers", create_batch(ISSUER_ACCOUNT, 1), 400, "transfers[1].from"),
        ("POST /v1/transfers", create_batch(1, get_fee_account(0)), 400, "transfers[1].to"),
        ("POST /v1/transfers?wait=never", create_batch(1, 2), 400, "wait"),
        ("POST /v1/transfers?wiat=saved", create_batch(1, 2), 400, "wiat"),
        ("POST /v1/mint", json!({"id": id, "to": get_fee_account(0), "amount": 1}), 400, "to"),
        (
            "POST /v1/fees/collect",
            json!({"id": id, "shard": 4, "to": 1, "amount": 1}),
            404,
            "shard",
        ),
        ("POST /v1/accounts/bulk", json!({"external_ids": ["a", ""]}), 400, "external_ids[1]"),
        ("POST /v1/tokens", json!({"name": "a b", "scope": "read"}), 400, "name"),
        ("POST /v1/tokens", json!({"name": "a", "scope": "root"}), 400, "scope"),
        ("POST /v1/accounts/16/freeze", Value::Null, 404, "id"),
        ("GET /v1/accounts", Value::Null, 400, "external_id"),
        ("GET /v1/accounts?external_id=a", Value::Null, 404, "external_id"),
        ("GET /v1/accounts/-1", Value::Null, 400, "id"),
        ("GET /v1/accounts/1/transfers/x", Value::Null, 400, "uuid"),
        ("GET /v1/accounts/1/statement?cursor=0-0-0", Value::Null, 400, "cursor"),
        ("GET /v1/accounts/16/statement.csv", Value::Null, 404, "id"),
        ("GET /v1/shards/0/events?limit=0", Value::Null, 400, "limit"),
        ("GET /v1/shards/4", Value::Null, 404, "index"),
        ("GET /v1/quote?from=1", Value::Null, 400, "to"),
        ("GET /v1/accounts?external_id=%FF", Value::Null, 400, "query"),
        ("GET /v1/accounts?external_id=a&external_id=b", Value::Null, 400, "external_id"),
        ("GET /v1/accounts/1/statement?limit=1&limit=2", Value::Null, 400, "limit"),
        ("POST /v1/transfers?wait=saved&wait=saved", create_batch(1, 2), 400, "wait"),
        ("GET /v1/accounts/fees:x", Value::Null, 400, "id"),
        ("GET /v1/accounts/fees:4", Value::Null, 404, "id"),
        ("POST /v1/accounts/issuer/freeze", Value::Null, 400, "id"),
        ("GET /v2", Value::Null, 404, "path"),
    ];
    for (route, body, status, field) in cases {
        api.assert_problem(route, body, status, Some(field));
    }
    api.assert_problem("GET /v1/transfers", Value::Null, 405, None);
    for shard in 0..4 {
        assert_eq!(api.get_json(&format!("/v1/shards/{shard}/events"))["events"], json!([]));
    }
}

#[test]
fn every_route_refuses_undeclared_parameters_and_fields() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    let id = create_transfer_id().to_string();
    for (path, operations) in api.get_json("/openapi.json")["paths"].as_object().unwrap() {
        let fill_segment = |segment| match segment {
            "{uuid}" => id.as_str(),
            _ if segment.starts_with('{') => "1",
            _ => segment,
        };
        let path = path.split('/').map(fill_segment).collect::<Vec<_>>().join("/");
        for (method, operation) in operations.as_object().unwrap() {
            let route = format!("{} {path}", method.to_uppercase());
            let with_parameter = format!("{route}?as_of=1");
            api.assert_problem(&with_parameter, Value::Null, 400, Some("as_of"));
            if operation.get("security").is_some() {
                api.assert_problem(&route, json!({"as_of": 1}), 400, Some("as_of"));
                let stranger = api.with_token("wrong");
                stranger.assert_problem(&with_parameter, Value::Null, 401, Some("Authorization"));
            }
        }
    }
    assert_eq!(api.get_json("/v1/shards/1/events")["events"], json!([]));
    assert_eq!(api.fetch_json("POST /v1/accounts/1/freeze", json!({}))["frozen"], true);
}

#[test]
fn cursors_are_valid_only_for_the_history_that_issued_them() {
    const PATHS: [&str; 4] = [
        "/v1/shards/0/events",
        "/v1/shards/1/events",
        "/v1/accounts/0/statement",
        "/v1/accounts/4/statement",
    ];
    let clusters = [(); 2].map(|()| TestCluster::start(INIT_FLAGS));
    let [api, other_api] = clusters.each_ref().map(|cluster| Api::new(cluster, 0));
    let assert_refused = |api: &Api, path: &str, cursor: &str| {
        api.assert_problem(
            &format!("GET {path}?cursor={cursor}"),
            Value::Null,
            400,
            Some("cursor"),
        );
    };
    let get_cursor = |path: &str| api.get_json(path)["next_cursor"].as_str().unwrap().to_owned();
    let assert_cursors_are_bound = || {
        for path in PATHS {
            let cursor = get_cursor(path);
            assert_eq!(get_cursor(&format!("{path}?cursor={cursor}")), cursor);
            assert_refused(&other_api, path, &cursor);
            for other_path in PATHS.into_iter().filter(|&other_path| other_path != path) {
                assert_refused(&api, other_path, &cursor);
            }
        }
    };
    let send_transfers = |api: &Api| {
        api.submit_transfers(
            &[(0, 4), (4, 0), (1, 5)].map(|(from, to)| create_transfer(from, to, 1)),
        )
    };
    // The other cluster's histories are as empty, then shorter, then as long.
    assert_cursors_are_bound();
    send_transfers(&api);
    assert_cursors_are_bound();
    send_transfers(&other_api);
    assert_cursors_are_bound();

    // Version 0.1.0 issued these forms. Shard 0 has two records, of two events each.
    for (cursor, expected_count) in [(0, 4), (1, 2), (2, 0)] {
        let page = api.get_json(&format!("{}?cursor={cursor}", PATHS[0]));
        assert_eq!(page["events"].as_array().unwrap().len(), expected_count);
        assert_eq!(page["next_cursor"], get_cursor(PATHS[0]));
    }
    assert_refused(&api, PATHS[0], "3");
    assert_eq!(get_cursor(&format!("{}?cursor=2-3e8-45bccb0a", PATHS[2])), get_cursor(PATHS[2]));
    assert_refused(&api, PATHS[2], "3-3e8-ebd45a9b");
}

#[test]
fn system_accounts_have_names_in_requests_and_responses() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    let id = create_transfer_id();
    api.fetch_json("POST /v1/mint?wait=credited", json!({"id": id, "to": 1, "amount": 5}));

    let fee_account = api.get_json("/v1/accounts/fees:3");
    assert_eq!(
        select_fields(&[fee_account], &["id", "name"]),
        json!([[get_fee_account(3), "fees:3"]])
    );
    assert_eq!(api.get_json("/v1/shards/3")["fee_account_name"], "fees:3");
    assert_eq!(api.get_json("/v1/accounts/issuer/statement")["account_name"], "issuer");
    assert_eq!(api.get_json("/v1/quote?from=issuer&to=1")["fee"], "0");
    for mut view in [
        api.get_json(&format!("/v1/accounts/issuer/transfers/{id}/trace")),
        api.get_json("/v1/accounts/1/statement")["lines"][0].take(),
        api.get_json("/v1/shards/1/events")["events"][0].take(),
    ] {
        assert_eq!(view["from"].take(), ISSUER_ACCOUNT);
        assert_eq!((&view["from_name"], view.get("to_name")), (&json!("issuer"), None));
    }
    let burn = json!({"id": id, "from": "fees:3", "amount": 1});
    assert_eq!(api.fetch_json("POST /v1/burn", burn)["reason"], "insufficient_funds");
}

#[test]
fn oversized_body_is_refused_before_it_is_sent() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let (_, status_line) = Api::new(&cluster, 0).send_head(BODY_BYTES_MAX + 1);
    assert_eq!(status_line, "HTTP/1.1 413 Payload Too Large");
}

/// Sends the whole request before it reads, as many clients do. Returns the response's head.
fn exchange_request(stream: &TcpStream, head: &str, body: &[u8]) -> String {
    let (mut writer, mut reader) = (stream, BufReader::new(stream));
    writer.write_all(format!("{head}\r\nHost: bursa\r\n\r\n").as_bytes()).unwrap();
    // The response then precedes the body, as on a slow link.
    stream.peek(&mut [0]).unwrap();
    body.chunks(16 << 10).for_each(|chunk| writer.write_all(chunk).unwrap());
    let lines = (&mut reader).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let response_head = Vec::from_iter(lines).join("\n");
    let length = response_head.lines().find_map(|line| line.strip_prefix("content-length: "));
    reader.read_exact(&mut vec![0; length.unwrap().parse().unwrap()]).unwrap();
    response_head
}

fn connect_to_node(api: &Api) -> TcpStream {
    let stream = TcpStream::connect(api.endpoint.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

#[test]
fn a_refusal_before_the_body_keeps_the_connection() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let (api, body) = (Api::new(&cluster, 0), vec![b' '; BODY_BYTES_MAX]);
    let reader = api.fetch_json("POST /v1/tokens", json!({"name": "reader", "scope": "read"}));
    let chunked_body =
        [format!("{:x}\r\n", body.len()).as_bytes(), &body, b"\r\n0\r\n\r\n"].concat();
    let stream = connect_to_node(&api);
    for (route, token, status) in [
        ("POST /v1/transfers", reader["token"].as_str().unwrap(), 403),
        ("POST /v1/transfers", "unknown", 401),
        ("POST /v1/holds?wait=never", &api.token, 400),
        ("POST /v1/nothing", &api.token, 404),
        ("PUT /v1/transfers", &api.token, 405),
    ] {
        for (framing, body) in [
            (format!("Content-Length: {}", body.len()), &body),
            ("Transfer-Encoding: chunked".into(), &chunked_body),
        ] {
            let head = format!("{route} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{framing}");
            let response = exchange_request(&stream, &head, body);
            assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{route}: {response}");
        }
    }
    assert!(exchange_request(&stream, "GET /healthz HTTP/1.1", &[]).starts_with("HTTP/1.1 200"));
}

#[test]
fn a_refusal_that_closes_the_connection_says_so_and_resets_nothing() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    for (version, header, token, length, status) in [
        ("1.1", "Accept: */*", api.token.as_str(), 8 * BODY_BYTES_MAX, 413),
        ("1.1", "Accept: */*", "unknown", 8 * BODY_BYTES_MAX, 401),
        ("1.1", "Connection: close", "unknown", BODY_BYTES_MAX, 401),
        ("1.0", "Accept: */*", "unknown", BODY_BYTES_MAX, 401),
        ("1.1", &format!("Cookie: {}", "a".repeat(100_000)), "unknown", BODY_BYTES_MAX, 431),
    ] {
        let head = format!(
            "POST /v1/transfers HTTP/{version}\r\nAuthorization: Bearer {token}\r\n{header}\r\n\
             Content-Length: {length}"
        );
        let mut stream = connect_to_node(&api);
        let response = exchange_request(&stream, &head, &vec![b' '; length]);
        assert!(response.starts_with(&format!("HTTP/{version} {status}")), "{response}");
        assert!(version == "1.0" || response.contains("connection: close"), "{response}");
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    }
}

#[test]
fn node_without_a_majority_is_healthy_but_not_ready() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    let get_status = |route| api.with_token("none").send_request(route, &Value::Null).status();
    wait_until("node 0 is ready", || get_status("GET /readyz") == 200);
    cluster.nodes.kill_node(1).unwrap();
    cluster.nodes.kill_node(2).unwrap();
    wait_until("node 0 is not ready", || get_status("GET /readyz") == 503);
    assert_eq!(get_status("GET /healthz"), 200);
    assert_eq!(api.get_json("/v1/status")["nodes"][1]["health"], "down");
    std::thread::scope(|scope| {
        scope.spawn(|| api.assert_problem("GET /v1/accounts/0", Value::Null, 503, None));
        assert_eq!(api.submit_transfers(&[create_transfer(0, 1, 1)])[0]["status"], "unknown");
    });
}

#[test]
fn a_batch_beyond_the_gateways_window_is_shed_and_saves_nothing() {
    let mut cluster = TestCluster::start(&INIT_FLAGS.replace("1000", "1000000"));
    let api = Api::new(&cluster, 0);
    cluster.nodes.kill_node(1).unwrap();
    cluster.nodes.kill_node(2).unwrap();
    // A new window holds four batches, and no leader frees it.
    let batches =
        [(); 5].map(|()| Vec::from_iter((0..BATCH_LENGTH_MAX).map(|_| create_transfer(0, 4, 1))));
    let (sender, answers) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        for batch in &batches {
            scope.spawn(|| sender.send((batch.as_slice(), api.submit_transfers(batch))));
        }
        let (batch, results) = answers.recv_timeout(TIMEOUT).unwrap();
        for result in &results {
            assert_eq!(
                (&result["status"], &result["reason"]),
                (&json!("unknown"), &json!("overloaded"))
            );
            assert!(result["retry_after_ms"].as_u64().unwrap() > 0);
        }
        cluster.nodes.start_node(1).unwrap();
        cluster.nodes.start_node(2).unwrap();
        cluster.wait_until_ready();
        assert_eq!(answers.iter().take(4).count(), 4);
        let results = api.submit_transfers(batch);
        assert!(results.iter().all(|it| it["status"] == "credited" && it["replayed"] == false));
    });
}

#[test]
fn uploads_that_send_no_body_refuse_no_other_request() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    // The node sends `100 Continue` once it waits for the body.
    let start_upload = |_| {
        let (stream, status_line) = api.send_head(BODY_BYTES_MAX);
        assert_eq!(status_line, "HTTP/1.1 100 Continue");
        stream
    };
    let _uploads: Vec<_> = (0..128).map(start_upload).collect();
    assert_eq!(api.submit_transfers(&[]), [] as [Value; 0]);
}
