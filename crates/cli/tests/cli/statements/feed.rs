//! The feed of all shards' events.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use bursa_client::FEED_WAIT_MAX;
use bursa_protocol::{NodeId, Scope, ShardId};
use bursa_server::Tuning;
use serde_json::{Value, json};

use super::{FLAGS, send_credited_transfers};
use crate::load::{SHARD_COUNT, start_cluster, start_load};
use crate::support::{TestCluster, TestDirectory, wait_until};

/// Follows the feed over HTTP.
struct FeedReader {
    agent: ureq::Agent,
    endpoints: Vec<String>,
    token: String,
    cursor: String,
    events: Vec<Value>,
}

impl FeedReader {
    fn new(cluster: &TestCluster) -> Self {
        let config = cluster.nodes.get_client_config().clone();
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build();
        let (endpoints, token) = (config.endpoints, config.token);
        Self {
            agent: agent.new_agent(),
            endpoints,
            token,
            cursor: String::new(),
            events: Vec::new(),
        }
    }

    /// Returns `None` if the node is down or unavailable.
    fn get_json(&self, node: NodeId, path: &str) -> Option<Value> {
        let request = self.agent.get(format!("{}{path}", self.endpoints[node as usize]));
        let response = request.header("authorization", format!("Bearer {}", self.token)).call();
        let mut response = response.ok().filter(|response| response.status() != 503)?;
        response.body_mut().with_config().limit(u64::MAX).read_json().ok()
    }

    /// Keeps the page's events, and returns the page.
    fn read_page(&mut self, node: NodeId, query: &str) -> Option<Value> {
        let page = self.get_json(node, &format!("/v1/events?cursor={}&{query}", self.cursor))?;
        self.cursor = page["next_cursor"].as_str().unwrap_or_else(|| panic!("{page}")).into();
        self.events.extend_from_slice(page["events"].as_array().unwrap());
        Some(page)
    }

    fn catch_up(&mut self, node: NodeId) {
        wait_until("the reader is caught up", || {
            self.read_page(node, "limit=65536").is_some_and(|page| {
                page["events"] == json!([]) && page["unavailable_shards"] == json!([])
            })
        });
    }

    /// Requires that the reader has seen each shard's own feed, once and in order.
    fn assert_complete(&self, node: NodeId, shard_count: ShardId) {
        let event_ids = self.events.iter().map(|event| event["event_id"].as_str().unwrap());
        assert_eq!(BTreeSet::from_iter(event_ids).len(), self.events.len());
        for shard in 0..shard_count {
            let (mut expected, mut cursor) = (Vec::new(), json!(""));
            loop {
                let path = format!("/v1/shards/{shard}/events?cursor={}", cursor.as_str().unwrap());
                let mut page = self.get_json(node, &path).unwrap();
                if page["events"] == json!([]) {
                    break;
                }
                expected.append(page["events"].as_array_mut().unwrap());
                cursor = page["next_cursor"].take();
            }
            let mut events =
                Vec::from_iter(self.events.iter().filter(|it| it["shard"] == shard).cloned());
            for event in &mut events {
                event.as_object_mut().unwrap().retain(|name, _| name != "shard" && name != "index");
            }
            assert!(events == expected, "shard {shard}: {} of {}", events.len(), expected.len());
        }
    }
}

#[test]
fn the_feed_loses_and_repeats_nothing_while_each_node_is_killed_under_load() {
    let mut cluster = start_cluster(3, &Tuning::default());
    let (mut reader, load) = (FeedReader::new(&cluster), start_load(&cluster));
    for victim in 0..3 {
        std::thread::scope(|scope| {
            let kill = scope.spawn(|| {
                cluster.nodes.kill_node(victim).unwrap();
                load.wait_for_progress();
                cluster.nodes.start_node(victim).unwrap();
                cluster.wait_until_ready();
            });
            for node in (0..3).cycle().take_while(|_| !kill.is_finished()) {
                reader.read_page(node, &format!("limit=700&wait_ms={}", node * 50));
            }
        });
    }
    assert!(!reader.events.is_empty());
    load.assert_no_failure(&cluster);
    reader.catch_up(0);
    reader.assert_complete(1, SHARD_COUNT);
}

#[test]
fn a_shard_without_a_majority_holds_up_no_other_and_its_events_follow() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, FLAGS));
    let map = cluster.client.get_map();
    let (down_nodes, live_nodes) = (map.get_replica_nodes(0), map.get_replica_nodes(1));
    assert!(down_nodes.iter().all(|node| !live_nodes.contains(node)));
    let (mut reader, node) = (FeedReader::new(&cluster), live_nodes[0]);
    reader.catch_up(node);
    send_credited_transfers(&cluster, [(0, 2, 1), (1, 3, 2)]);
    down_nodes[..2].iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());

    let get_amounts =
        |reader: &FeedReader| json!(Vec::from_iter(reader.events.iter().map(|it| &it["amount"])));
    wait_until("the reader has the live shard's events", || {
        reader.read_page(node, "").is_some_and(|page| {
            page["events"] == json!([]) && page["unavailable_shards"] == json!([0])
        })
    });
    send_credited_transfers(&cluster, [(1, 3, 3)]);
    let page = reader.read_page(node, "wait_ms=60000").unwrap();
    assert_eq!(page["unavailable_shards"], json!([0]));
    assert_eq!(get_amounts(&reader), json!(["2", "2", "3", "3"]));
    cluster.run_command(&format!("events --cursor {}", reader.cursor)).assert_code(3);
    cluster.run_command("events --cursor latest").assert_code(4);
    // A page below its limit names the shard whose events it lacks.
    let output = cluster.run_command("events");
    output.assert_code(0).assert_contains("credit").assert_contains("unavailable shards  0");

    down_nodes[..2].iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    reader.catch_up(node);
    assert_eq!(get_amounts(&reader), json!(["2", "2", "3", "3", "1", "1"]));
}

#[test]
fn many_waiting_consumers_with_several_tokens_each_get_every_event() {
    const TRANSFER_COUNT: usize = 40;
    let cluster = TestCluster::start(FLAGS);
    let create_token = |name| cluster.block_on(cluster.client.create_token(name, Scope::Read));
    let tokens = ["first", "second"].map(|name| create_token(name).unwrap());
    std::thread::scope(|scope| {
        for token in tokens.iter().cycle().take(40) {
            let mut reader = FeedReader { token: token.clone(), ..FeedReader::new(&cluster) };
            scope.spawn(move || {
                wait_until("the consumer has each debit and credit", || {
                    reader.read_page(0, "wait_ms=1000");
                    reader.events.len() >= 2 * TRANSFER_COUNT
                });
                reader.assert_complete(0, 2);
            });
        }
        (0..TRANSFER_COUNT).for_each(|_| send_credited_transfers(&cluster, [(0, 1, 1)]));
    });
}

#[test]
fn the_feed_is_fair_waits_for_events_and_refuses_bad_input() {
    let [cluster, other_cluster] = [(); 2].map(|()| TestCluster::start(FLAGS));
    for cluster in [&cluster, &other_cluster] {
        send_credited_transfers(cluster, std::iter::repeat_n((0, 2, 1), 5000).chain([(1, 3, 7)]));
    }
    let mut reader = FeedReader::new(&cluster);
    wait_until("the quiet shard has a turn", || {
        reader.read_page(0, "limit=10");
        reader.events.iter().any(|event| event["shard"] == 1)
    });
    assert!(reader.events.len() < 5000, "it waited for the busy shard");
    reader.catch_up(0);
    reader.assert_complete(0, 2);

    let page = reader.read_page(1, "wait_ms=50").unwrap();
    assert_eq!(page["events"], json!([]));
    let wait_for_page = cluster.client.get_feed_page(&reader.cursor, 10, FEED_WAIT_MAX);
    let page = std::thread::scope(|scope| {
        let poll = scope.spawn(|| cluster.block_on(wait_for_page).unwrap());
        // The leader holds one request for at most 2 s, so this one outlasts the first.
        cluster
            .block_on(cluster.client.get_feed_page("latest", 1, Duration::from_millis(2100)))
            .unwrap();
        send_credited_transfers(&cluster, [(3, 1, 9)]);
        poll.join().unwrap()
    });
    assert!(matches!(page.events[..], [(1, event)] if event.record.amount == 9), "{page:?}");

    let arguments = format!("events --follow --json --cursor {}", reader.cursor);
    let mut follower =
        cluster.directory.create_command(&arguments).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let first_line = lines.next();
    send_credited_transfers(&cluster, [(2, 0, 11)]);
    let pages = [first_line, lines.next()];
    follower.kill().and_then(|()| follower.wait()).unwrap();
    let pages = pages.map(|line| serde_json::from_str::<Value>(&line.unwrap().unwrap()).unwrap());
    let old_cursor = reader.cursor.clone();
    reader.catch_up(2);
    let mut events = Vec::from_iter(pages.iter().flat_map(|it| it["events"].as_array().unwrap()));
    let mut expected = Vec::from_iter(&reader.events[reader.events.len() - 4..]);
    // Only the events of one shard have an order.
    events.sort_by_key(|event| event["shard"].as_u64());
    expected.sort_by_key(|event| event["shard"].as_u64());
    assert_eq!(events, expected);

    // The other cluster has as many events as the first cursor, and then more.
    for _ in 0..2 {
        let problem =
            FeedReader::new(&other_cluster).get_json(0, &format!("/v1/events?cursor={old_cursor}"));
        assert!(problem.unwrap()["detail"].as_str().unwrap().contains("does not match"));
        send_credited_transfers(&other_cluster, [(0, 1, 1)]);
    }
    let shard_cursor = reader.get_json(0, "/v1/shards/0/events").unwrap()["next_cursor"].take();
    for (name, value) in [
        ("cursor", shard_cursor.as_str().unwrap()),
        ("cursor", &reader.cursor[1..]),
        ("wait_ms", "60001"),
        ("wait_ms", "-1"),
        ("limit", "0"),
    ] {
        let problem = reader.get_json(0, &format!("/v1/events?{name}={value}")).unwrap();
        assert_eq!((&problem["status"], &problem["field"]), (&json!(400), &json!(name)), "{value}");
    }
    cluster.run_command("events --wait 61").assert_code(2);
}

#[test]
fn a_follower_continues_after_an_outage_of_every_shard() {
    const EVENT_COUNT: usize = 5000;
    let mut cluster = TestCluster::start("--shards 1 --accounts 4 --initial-balance 100000");
    send_credited_transfers(&cluster, std::iter::repeat_n((0, 2, 1), EVENT_COUNT));
    let mut command = cluster.directory.create_command("events --follow --json");
    let mut follower = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut warnings = BufReader::new(follower.stderr.take().unwrap()).lines();
    // The follower blocks on its full pipe, so it has unread events when the nodes die.
    let first_line = lines.next();
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());

    let last_index = EVENT_COUNT as u64 - 1;
    let reader = std::thread::spawn(move || {
        let mut indexes = Vec::new();
        for line in first_line.into_iter().chain(lines) {
            let page: Value = serde_json::from_str(&line.unwrap()).unwrap();
            let events = page["events"].as_array().unwrap();
            indexes.extend(events.iter().map(|event| event["index"].as_u64().unwrap()));
            if indexes.last() >= Some(&last_index) {
                break;
            }
        }
        indexes
    });
    let warning = warnings.next();
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    let indexes = reader.join();
    follower.kill().and_then(|()| follower.wait()).unwrap();
    // Each local transfer has a debit and a credit.
    let expected = (0..=last_index).flat_map(|index| [index; 2]);
    assert!(indexes.unwrap().into_iter().eq(expected), "the follower wrote {warning:?}");
}

#[test]
fn a_follower_from_latest_starts_during_an_outage() {
    let mut cluster = TestCluster::start("--shards 1 --accounts 4 --initial-balance 100000");
    send_credited_transfers(&cluster, [(0, 2, 1)]);
    (1..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    let mut command = cluster.directory.create_command("events --follow --json --cursor latest");
    let mut follower = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut warnings = BufReader::new(follower.stderr.take().unwrap()).lines();
    let warning = warnings.next();
    (1..3).for_each(|node| cluster.nodes.start_node(node).unwrap());

    let reader = std::thread::spawn(move || lines.next());
    wait_until("the follower prints a page or exits", || {
        cluster.run_command("transfer --from 1 --to 3 --amount 1");
        reader.is_finished()
    });
    follower.kill().and_then(|()| follower.wait()).unwrap();
    let line = reader.join().unwrap().unwrap_or_else(|| panic!("the follower exited: {warning:?}"));
    let page: Value = serde_json::from_str(&line.unwrap()).unwrap();
    assert_eq!(page["events"][0]["from"], 1, "{page}");
}

#[test]
fn consumers_divide_the_feed_by_shard() {
    let cluster = TestCluster::start("--shards 4 --accounts 8 --initial-balance 1000");
    send_credited_transfers(&cluster, (0..4).map(|shard| (shard, 4 + (shard + 1) % 4, 1)));
    let read_shards = |reader: &mut FeedReader, shards: &str| {
        let start = reader.events.len();
        let query = format!("shards={shards}&limit=1");
        wait_until("the reader is caught up", || {
            reader.read_page(0, &query).is_some_and(|page| page["events"] == json!([]))
        });
        BTreeSet::from_iter(reader.events[start..].iter().map(|it| it["shard"].as_u64().unwrap()))
    };
    // The cursor keeps its position in the shards that a request leaves out.
    let mut reader = FeedReader::new(&cluster);
    assert_eq!(read_shards(&mut reader, "3,0-1"), [0, 1, 3].into());
    assert_eq!(read_shards(&mut reader, "1-2"), [2].into());
    reader.assert_complete(0, 4);

    reader.cursor = "latest".into();
    assert_eq!(read_shards(&mut reader, "2"), [].into());
    send_credited_transfers(&cluster, [(1, 5, 1)]);
    assert_eq!(reader.read_page(0, "shards=2&wait_ms=50").unwrap()["events"], json!([]));
    for shards in ["", "4", "2-1", "1,1", "all"] {
        let problem = reader.get_json(0, &format!("/v1/events?shards={shards}")).unwrap();
        assert_eq!((&problem["status"], &problem["field"]), (&json!(400), &json!("shards")));
    }
}

/// Waits for the lines of `account` until it has `line_count`, and returns their event ids.
fn follow_statement(reader: &FeedReader, account: u64, line_count: usize) -> Vec<Value> {
    let (mut event_ids, mut cursor) = (Vec::new(), String::new());
    wait_until("the payee has every line", || {
        let path = format!("/v1/accounts/{account}/statement?wait_ms=60000&cursor={cursor}");
        if let Some(page) = reader.get_json(0, &path) {
            let lines = page["lines"].as_array().unwrap_or_else(|| panic!("{page}"));
            assert!(!lines.is_empty(), "account {account} got no signal");
            event_ids.extend(lines.iter().map(|line| line["event_id"].clone()));
            cursor = page["next_cursor"].as_str().unwrap().into();
        }
        event_ids.len() >= line_count
    });
    event_ids
}

#[test]
fn payees_wait_for_their_own_lines_beside_other_traffic_and_through_a_failover() {
    const PAYEES: std::ops::Range<u64> = 4..24;
    const ROUND_COUNT: usize = 6;
    let mut cluster = TestCluster::start("--shards 2 --accounts 24 --initial-balance 100000000");
    let token = cluster.client.create_account_token("payees", Scope::Read, PAYEES.collect());
    let reader =
        FeedReader { token: cluster.block_on(token).unwrap(), ..FeedReader::new(&cluster) };
    let event_ids = std::thread::scope(|scope| {
        let reader = &reader;
        let follow = |payee| scope.spawn(move || follow_statement(reader, payee, ROUND_COUNT));
        let followers = Vec::from_iter(PAYEES.map(follow));
        for round in 0..ROUND_COUNT {
            if round == 3 {
                cluster.nodes.kill_node(1).unwrap();
            }
            // With that much other traffic, the node signals every reader instead of scanning.
            let other_traffic = std::iter::repeat_n((2, 0, 1), round % 2 * 20_000);
            send_credited_transfers(&cluster, other_traffic.chain(PAYEES.map(|it| (1, it, 5))));
        }
        Vec::from_iter(followers.into_iter().map(|follower| follower.join().unwrap()))
    });
    let mut feed = FeedReader::new(&cluster);
    feed.catch_up(0);
    for (payee, event_ids) in PAYEES.zip(event_ids) {
        let credits = feed.events.iter().filter(|it| it["kind"] == "credit" && it["to"] == payee);
        assert_eq!(Vec::from_iter(credits.map(|it| it["event_id"].clone())), event_ids);
    }

    let get_page = |path: &str| reader.get_json(0, &format!("/v1/accounts/{path}")).unwrap();
    let cursor = get_page("4/statement")["next_cursor"].take();
    let page = get_page(&format!("4/statement?wait_ms=50&cursor={}", cursor.as_str().unwrap()));
    assert_eq!(page["lines"], json!([]));
    assert_eq!(get_page("4/statement?wait_ms=60000&to=2020-01-01T00:00:00Z")["is_final"], true);
    assert_eq!(get_page("3/statement?wait_ms=60000")["status"], 403);
    for query in ["wait_ms=60001", "wait_ms=1&order=desc"] {
        assert_eq!(get_page(&format!("4/statement?{query}"))["field"], "wait_ms");
    }
}

#[test]
fn a_token_that_is_revoked_during_its_wait_gets_no_later_line() {
    let cluster = TestCluster::start(FLAGS);
    let token = cluster.client.create_account_token("payee", Scope::Read, vec![4]);
    let reader =
        FeedReader { token: cluster.block_on(token).unwrap(), ..FeedReader::new(&cluster) };
    let problem = std::thread::scope(|scope| {
        let poll = scope.spawn(|| reader.get_json(0, "/v1/accounts/4/statement?wait_ms=60000"));
        reader.get_json(0, "/v1/accounts/4/statement?wait_ms=200").unwrap();
        cluster.run_command("token revoke payee").assert_code(0);
        send_credited_transfers(&cluster, [(1, 4, 5)]);
        poll.join().unwrap().unwrap()
    });
    assert_eq!(problem["status"], 401, "{problem}");
}
