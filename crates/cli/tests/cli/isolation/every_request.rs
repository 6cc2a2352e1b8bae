//! One token floods a node with the costliest form of each request in turn. The requests are those of the
//! scope table, whose own tests require a row for every operation and for every route of the OpenAPI
//! document.

use std::cell::RefCell;
use std::collections::BTreeSet;

use bursa_client::{Client, ClientConfig, create_transfer_id};
use bursa_protocol::wire::{self, REQUEST_FRAME_BYTES_MAX};
use bursa_protocol::*;
use serde_json::{Value, json};

use super::create_target;
use super::flood::{Flood, HttpRequest};
use super::heavy_clients::{FULL_PAGE_PATH, Target};
use crate::http::current_version::send_with_version;
use crate::scopes::{get_variants, list_requests, list_routes};
use crate::support::{TIMEOUT, TestCluster, TestDirectory, wait_until};

/// Half of the smallest machine. The allocator keeps what each thread has freed, so the peak of all floods
/// together is about twice what the budgets count.
const PEAK_MEMORY_BYTES_MAX: u64 = 2 << 30;

/// The payer of the scope table's first rows. It has more than a full page of events and of holds.
const BUSY_ACCOUNT: AccountId = 1;

const SETTINGS_PATH: &str = "bursa-data/node-0/node.toml";

struct Fixture {
    cluster: TestCluster,
    /// Has the admin token.
    heavy_target: Target,
    other_target: Target,
    other_client: Client,
    /// Of one of the holds.
    hold_id: TransferId,
}

impl Fixture {
    fn start() -> Self {
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let flags = "--shards 1 --accounts 8 --initial-balance 1000000000";
        let directory = TestDirectory::init_cluster(1, flags);
        // The threads of a machine with one core, whichever runs the test.
        let settings = directory.read_file(SETTINGS_PATH);
        directory.write_file(
            SETTINGS_PATH,
            settings.replace("[tuning]", "[tuning]\nclient_threads = 1\nworker_threads = 0"),
        );
        let cluster = TestCluster::launch(directory);
        cluster.run_json("account create own other", 0);
        let created = cluster.run_json("token create bystander --scope transfer", 0);
        let config = cluster.nodes.get_client_config();
        let other_config =
            ClientConfig { token: created["token"].as_str().unwrap().into(), ..config.clone() };
        let (heavy_target, other_target) = (create_target(config), create_target(&other_config));
        let mut connection = heavy_target.connect().unwrap();
        (0..5).for_each(|_| connection.send_transfers(BUSY_ACCOUNT, 3, 14_000).unwrap());
        let ids = Vec::from_iter((0..2 * HOLD_PAGE_LENGTH_MAX).map(|_| create_transfer_id()));
        let create_hold = |id| json!({"id": id, "from": BUSY_ACCOUNT, "to": 3, "amount": 1, "expires_in_ms": 3_600_000});
        let holds = json!({"holds": Vec::from_iter(ids.iter().map(create_hold))});
        connection.fetch_text("POST", "/v1/holds", &holds.to_string()).unwrap();
        let other_client =
            cluster.block_on(Client::connect(&other_config)).unwrap().with_timeout(TIMEOUT);
        Self { cluster, heavy_target, other_target, other_client, hold_id: ids[0] }
    }

    /// Asserts that another token is served during `flood`, and that the memory is bounded and returns.
    fn check_flood(&self, name: &str, flood: Flood) {
        flood.wait_until_served(name);
        let mut connection = self.other_target.connect().unwrap();
        connection.send_transfers(4, 5, 2000).unwrap_or_else(|error| panic!("{name}: {error}"));
        let page = connection.fetch_text("GET", FULL_PAGE_PATH, "");
        page.unwrap_or_else(|error| panic!("{name}: {error}"));
        let transfer = Transfer { id: create_transfer_id(), from: 4, to: 5, amount: 1, max_fee: 0 };
        let results =
            self.cluster.block_on(self.other_client.transfer(vec![transfer], Wait::Credited));
        assert_eq!(results.unwrap()[0].get_status_name(), "credited", "{name}");
        let events = self.cluster.block_on(self.other_client.get_events(0, 0, 4096));
        assert_eq!(events.unwrap().len(), 4096, "{name}");

        drop(flood);
        // The largest page needs a third of the token's share at the gateway, and passes the shard's too.
        wait_until(&format!("the memory of {name} is free"), || {
            self.heavy_target.connect().unwrap().fetch_text("GET", FULL_PAGE_PATH, "").is_ok()
        });
        let peak_bytes = self.cluster.nodes.get_peak_rss_bytes(0);
        println!("after {name}, the peak is {} MiB", peak_bytes >> 20);
        assert!(peak_bytes < PEAK_MEMORY_BYTES_MAX, "{name} took {} MiB", peak_bytes >> 20);
    }

    /// Returns the status, and the request with the version that a write needs.
    fn send_request(&self, request: HttpRequest) -> (u16, HttpRequest) {
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent: ureq::Agent = agent.timeout_global(Some(TIMEOUT)).build().into();
        let (Target { address, token }, last_path) = (&self.heavy_target, RefCell::default());
        let response = send_with_version(&request.path, |path| {
            last_path.replace(path.to_owned());
            let head = ureq::http::Request::builder()
                .method(&*request.method)
                .uri(format!("http://{address}{path}"))
                .header("Authorization", format!("Bearer {token}"));
            let response = agent.run(head.body(&request.body[..]).unwrap()).ok()?;
            Some(response.map(|body| std::io::read_to_string(body.into_reader()).unwrap()))
        });
        let status = response.map_or(0, |response| response.status().as_u16());
        (status, HttpRequest { path: last_path.into_inner(), ..request })
    }

    /// Returns the largest form of a row of the scope table that the node accepts.
    fn enlarge_route(&self, document: &Value, route: &str, id: &str, body: &Value) -> HttpRequest {
        let (method, template) = route.split_once(' ').unwrap();
        let uuid = self.hold_id.to_string();
        let values = [
            ("{id}", id),
            ("{uuid}", &uuid),
            ("{index}", "0"),
            ("{name}", "new"),
            ("{batch}", "jan"),
            ("{page}", "0"),
        ];
        let mut path = values
            .iter()
            .fold(template.to_owned(), |path, (name, value)| path.replace(name, value));
        let operation =
            &document["paths"][template.split('?').next().unwrap()][method.to_lowercase()];
        for parameter in operation["parameters"].as_array().into_iter().flatten() {
            if parameter["name"] == "limit" {
                let limit = parameter["schema"]["maximum"].as_f64().expect("a limit has a maximum");
                path += &format!("{}limit={limit}", if path.contains('?') { '&' } else { '?' });
            }
        }
        let mut length = BATCH_LENGTH_MAX;
        loop {
            let body = if body.is_null() {
                String::new()
            } else {
                enlarge_lists(body, length).to_string()
            };
            let request =
                HttpRequest { method: method.into(), path: path.clone(), body: body.into() };
            match self.send_request(request) {
                (0 | 400 | 413, _) if length > 1 => length /= 2,
                // The payroll's commit is refused, since its page has more rows than its terms.
                (200..300 | 409 | 422, request) => return request,
                (status, _) => panic!("{route} has the status {status}"),
            }
        }
    }

    fn flood_routes(&self, start_flood: impl Fn(&Target, &HttpRequest) -> Flood) {
        let document = self.heavy_target.connect().unwrap().fetch_text("GET", "/openapi.json", "");
        let document: Value = serde_json::from_str(&document.unwrap()).unwrap();
        let mut names = BTreeSet::new();
        for (route, id, body, _) in list_routes() {
            if ["", "1"].contains(&id) && names.insert(route) {
                let request = self.enlarge_route(&document, route, id, &body);
                self.check_flood(route, start_flood(&self.heavy_target, &request));
            }
        }
        let covered = BTreeSet::from_iter(names.iter().map(|name| name.split('?').next()));
        let paths = document["paths"].as_object().unwrap().values();
        assert_eq!(covered.len(), paths.map(|it| it.as_object().unwrap().len()).sum::<usize>());
    }
}

/// Repeats the first element of each list of `body`, with distinct and long identifiers.
fn enlarge_lists(body: &Value, length: usize) -> Value {
    let create_name =
        |index: usize, length: usize| json!(format!("a{index:0width$}", width = length - 1));
    let mut body = body.clone();
    for list in body.as_object_mut().unwrap().values_mut().filter_map(Value::as_array_mut) {
        let Some(first) = list.first().cloned() else { continue };
        let create_element = |index| {
            let Value::Object(mut fields) = first.clone() else {
                return create_name(index, EXTERNAL_ID_BYTES_MAX);
            };
            fields.entry("id").and_modify(|id| *id = json!(create_transfer_id()));
            fields
                .entry("reference")
                .and_modify(|it| *it = create_name(index, REFERENCE_BYTES_MAX));
            Value::Object(fields)
        };
        *list = (0..length).map(create_element).collect();
    }
    body
}

fn repeat_first<T: Clone>(list: &mut Vec<T>, length: usize) {
    *list = list.first().map_or(Vec::new(), |first| vec![first.clone(); length]);
}

fn enlarge_transfers(transfers: &mut Vec<Transfer>, length: usize) {
    repeat_first(transfers, length);
    transfers.iter_mut().for_each(|transfer| transfer.id = create_transfer_id());
}

/// Gives each list `length` elements. No arm is a wildcard, so that a new operation needs one.
fn enlarge_ledger_operation(operation: &mut LedgerOperation, length: usize) {
    use LedgerOperation::*;
    let create_name = |index| format!("a{index:0width$}", width = EXTERNAL_ID_BYTES_MAX - 1);
    match operation {
        Transfer { transfers, .. } | Hold { rows: transfers, .. } => {
            enlarge_transfers(transfers, length)
        }
        DetailedTransfer { transfers, details, .. } | Movements { transfers, details, .. } => {
            let length = length / details[0].get_record_count();
            enlarge_transfers(transfers, length);
            repeat_first(details, length);
        }
        Resend { transfers, details, bounds, .. } => {
            enlarge_transfers(transfers, length);
            repeat_first(details, length);
            repeat_first(bounds, length);
        }
        CreateAccounts { external_ids }
        | FindAccounts { external_ids }
        | ResolveExternalIds { external_ids } => {
            *external_ids = (0..length).map(create_name).collect();
        }
        CreateGroupAccounts { accounts } | CheckNewAccounts { accounts } => {
            let create_account = |index| NewAccount { key: create_name(index).into(), asset: 0 };
            *accounts = (0..length).map(create_account).collect();
        }
        RestoreAccountKeys { accounts } => {
            *accounts =
                (0..length).map(|index| (BUSY_ACCOUNT, create_name(index).into())).collect();
        }
        GetAccounts { accounts }
        | ResolveAccounts { accounts }
        | GetLimits { accounts }
        | ResumeSweeps { accounts, .. } => {
            repeat_first(accounts, length);
        }
        GetBalances { limit, .. } => *limit = PAGE_LENGTH_MAX,
        Payroll(request) => match &mut request.action {
            PayrollAction::Pay { transfers, .. } | PayrollAction::Resend { transfers, .. } => {
                enlarge_transfers(transfers, length)
            }
            PayrollAction::FindClaims { payees, .. }
            | PayrollAction::RestoreClaims { payees, .. } => repeat_first(payees, length),
            PayrollAction::StoreChunk { rows, .. } => {
                *rows = vec![3; PAYROLL_CHUNK_BYTES_MAX].into()
            }
            PayrollAction::List { limit } => *limit = PAYROLL_PAGE_LENGTH_MAX,
            _ => {}
        },
        PayrollRun(request) => match &mut request.action {
            RunAction::StorePayments { transfers, .. } => enlarge_transfers(transfers, length),
            RunAction::StoreDraftPage { page, .. } => {
                page.rows = vec![3; DRAFT_PAGE_BYTES_MAX].into()
            }
            _ => {}
        },
        Cancel { .. }
        | SetFrozen { .. }
        | CloseAccount { .. }
        | GetClosure { .. }
        | ResumePair { .. }
        | GetQuote { .. }
        | GetBlocks { .. }
        | Audit { .. }
        | GetIdPaddings
        | GetRecoveryDetails
        | FindPendingPayment { .. }
        | GetGroup { .. }
        | ResolveGroupAccount { .. }
        | SetLimits { .. } => {}
    }
}

fn enlarge_history_query(query: &mut HistoryQuery, length: usize) {
    use HistoryQuery::*;
    match query {
        GetEvents { limit, .. }
        | GetStatement { limit, .. }
        | GetStatementBefore { limit, .. }
        | GetAnchoredStatement { limit, .. } => {
            *limit = PAGE_LENGTH_MAX;
        }
        GetAccountPage { limit, .. } | GetAssetAccountPage { limit, .. } => {
            *limit = ACCOUNT_PAGE_LENGTH_MAX
        }
        ListHolds { first_id, limit, .. } => {
            (*first_id, *limit) = (TransferId::nil(), HOLD_PAGE_LENGTH_MAX)
        }
        GetTransfers { ids, .. } => *ids = (0..length).map(|_| create_transfer_id()).collect(),
        GetFeedHead { wait_ms, .. } => *wait_ms = FEED_HEAD_WAIT_MS_MAX,
        GetTransfer { .. }
        | GetLegs { .. }
        | FindIdOwner { .. }
        | GetHold { .. }
        | GetDetailedHold { .. }
        | GetEventChecksum { .. }
        | GetEventStamp { .. }
        | GetBalanceBefore { .. }
        | CountEventsBefore { .. } => {}
    }
}

fn enlarge_request(mut request: Request) -> Request {
    match &mut request {
        Request::Shard { operation: Operation::Ledger(it), .. } => {
            enlarge_ledger_operation(it, BATCH_LENGTH_MAX)
        }
        Request::Shard { operation: Operation::History(it), .. } => {
            enlarge_history_query(it, BATCH_LENGTH_MAX)
        }
        _ => {}
    }
    let mut payload = Vec::new();
    wire::encode_value(&request, &mut payload);
    assert!(payload.len() < REQUEST_FRAME_BYTES_MAX, "{:?}", get_variants(&request));
    request
}

#[test]
fn no_binary_request_lets_one_token_exhaust_a_node() {
    let fixture = Fixture::start();
    let mut names = BTreeSet::new();
    for (request, _) in list_requests(&fixture.cluster) {
        let name = get_variants(&request).pop().unwrap();
        if names.insert(name.clone()) {
            let flood = Flood::start_binary(&fixture.heavy_target, &enlarge_request(request));
            fixture.check_flood(&name, flood);
        }
    }
}

#[test]
fn no_route_lets_one_token_exhaust_a_node_over_http1() {
    Fixture::start().flood_routes(Flood::start_http1);
}

#[test]
fn no_route_lets_one_token_exhaust_a_node_over_http2() {
    Fixture::start().flood_routes(Flood::start_http2);
}
