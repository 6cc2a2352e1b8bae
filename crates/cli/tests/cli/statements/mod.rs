//! Newest-first statements, periods and past balances through the Rust client, HTTP and the command line.

mod feed;

use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_client::{Client, ClientConfig, StatementLine, create_transfer_id, format_time};
use bursa_protocol::{
    AccountId, ISSUER_ACCOUNT, Period, Scope, StatementOrder, Transfer, TransferResult,
};
use serde_json::{Value, json};

const FLAGS: &str = "--shards 2 --accounts 10 --initial-balance 100000000 --block-interval-ms 100";
const SEGMENT_LENGTH: usize = 131_072;

fn send_credited_transfers(
    cluster: &TestCluster,
    payments: impl IntoIterator<Item = (AccountId, AccountId, u64)>,
) {
    let transfers = (payments.into_iter()).map(|(from, to, amount)| Transfer {
        id: create_transfer_id(),
        from,
        to,
        amount,
        max_fee: 0,
    });
    let results = cluster.send_bulk_transfers(&Vec::from_iter(transfers));
    assert!(results.iter().all(|result| matches!(result, TransferResult::Credited { .. })));
}

/// Reads up to the first empty page, and calls `between_pages` after each other one.
fn read_lines(
    (cluster, client): (&TestCluster, &Client),
    (account, order, limit): (AccountId, StatementOrder, u32),
    mut between_pages: impl FnMut(),
) -> Vec<StatementLine> {
    let (mut lines, mut cursor) = (Vec::new(), String::new());
    loop {
        let page = client.get_ordered_statement_page(account, Period::ALL, order, &cursor, limit);
        let page = cluster.block_on(page).unwrap().expect("the account exists");
        let Some(newest) = page.create_lines(account, StatementOrder::NewestFirst).first().copied()
        else {
            return lines;
        };
        assert!(page.content.events.len() <= limit as usize);
        assert_eq!(newest.balance, page.content.next_cursor.balance);
        lines.extend(page.create_lines(account, order));
        cursor = page.next_cursor;
        between_pages();
    }
}

fn read_reversed_lines(cluster: &TestCluster, account: AccountId) -> Vec<StatementLine> {
    let query = (account, StatementOrder::OldestFirst, 65_536);
    read_lines((cluster, &cluster.client), query, || {}).into_iter().rev().collect()
}

/// Returns the status code and the body.
fn send_get(cluster: &TestCluster, path: &str) -> ureq::http::Response<ureq::Body> {
    let config = cluster.nodes.get_client_config();
    let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build();
    let request = agent.new_agent().get(format!("{}{path}", config.endpoints[0]));
    request.header("authorization", format!("Bearer {}", config.token)).call().unwrap()
}

fn get_path(cluster: &TestCluster, path: &str) -> (u16, String) {
    let mut response = send_get(cluster, path);
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}

#[test]
fn newest_first_pages_are_the_reverse_statement_while_transfers_arrive() {
    let cluster = TestCluster::start(FLAGS);
    send_credited_transfers(&cluster, (1..=24).map(|index| (index % 4, (index + 1) % 4, index)));
    cluster.run_command("mint --to 1 --amount 5").assert_code(0);
    wait_until("the mint is credited", || read_reversed_lines(&cluster, 1).len() == 13);
    let token = cluster.block_on(cluster.client.create_account_token("own", Scope::Read, vec![1]));
    let config =
        ClientConfig { token: token.unwrap(), ..cluster.nodes.get_client_config().clone() };
    let limited_client = cluster.block_on(Client::connect(&config)).unwrap();

    for limit in [1, 5, 13, 65_536] {
        for (account, client) in
            [(1, &limited_client), (9, &cluster.client), (ISSUER_ACCOUNT, &cluster.client)]
        {
            let expected = read_reversed_lines(&cluster, account);
            let query = (account, StatementOrder::NewestFirst, limit);
            let lines = read_lines((&cluster, client), query, || {
                send_credited_transfers(&cluster, [(3, 1, 1)])
            });
            assert_eq!(lines, expected, "account {account}, limit {limit}");
        }
    }
    let page = limited_client.get_ordered_statement_page(
        3,
        Period::ALL,
        StatementOrder::NewestFirst,
        "",
        1,
    );
    assert!(cluster.block_on(page).is_err());
}

#[test]
fn http_and_the_command_line_take_an_order_and_refuse_a_foreign_cursor() {
    let [cluster, other_cluster] = [(); 2].map(|()| TestCluster::start(FLAGS));
    for payment in [(1, 3, 100), (2, 1, 20), (1, 2, 3)] {
        [&cluster, &other_cluster]
            .into_iter()
            .for_each(|cluster| send_credited_transfers(cluster, [payment]));
    }
    let get_page = |query: &str| -> Value {
        serde_json::from_str(&get_path(&cluster, &format!("/v1/accounts/1/statement?{query}")).1)
            .unwrap()
    };
    let summarize_page = |page: &Value| {
        let amounts = page["lines"].as_array().unwrap().iter().map(|line| &line["amount"]);
        json!([page["opening_balance"], Vec::from_iter(amounts), page["closing_balance"]])
    };
    let first = get_page("order=desc&limit=2");
    assert_eq!(summarize_page(&first), json!(["99999900", ["3", "20"], "99999917"]));
    assert_eq!(cluster.run_json("statement 1 --order desc --limit 2", 0), first);
    let cursor = first["next_cursor"].as_str().unwrap();
    let second = get_page(&format!("order=desc&cursor={cursor}"));
    assert_eq!(summarize_page(&second), json!(["100000000", ["100"], "99999900"]));
    assert_eq!(cluster.run_json(&format!("statement 1 --order desc --cursor {cursor}"), 0), second);

    let ascending = get_page("order=asc&limit=1");
    let ascending_cursor = ascending["next_cursor"].as_str().unwrap();
    assert_eq!(get_page(&format!("order=desc&cursor={ascending_cursor}"))["field"], "cursor");
    assert_eq!(get_page(&format!("cursor={cursor}"))["field"], "cursor");
    for query in [format!("cursor={ascending_cursor}"), format!("order=desc&cursor={cursor}")] {
        assert_eq!(get_page(&format!("{query}&to=2020-01-01T00:00:00Z"))["field"], "cursor");
    }
    assert_eq!(get_page("order=newest")["field"], "order");
    assert_eq!(get_path(&cluster, "/v1/accounts/99/statement?order=desc").0, 404);
    cluster.run_command(&format!("statement 3 --order desc --cursor {cursor}")).assert_code(2);
    let output = other_cluster.run_command(&format!("statement 1 --order desc --cursor {cursor}"));
    output.assert_code(2).assert_contains("does not match");

    let export_over_http =
        |order| get_path(&cluster, &format!("/v1/accounts/1/statement.csv?order={order}")).1;
    let export_by_command =
        |order| cluster.run_command(&format!("statement 1 --csv --order {order}")).stdout;
    for [ascending, descending] in
        [["asc", "desc"].map(export_over_http), ["asc", "desc"].map(export_by_command)]
    {
        let mut expected: Vec<_> = ascending.lines().collect();
        expected[1..].reverse();
        assert_eq!((expected.len(), Vec::from_iter(descending.lines())), (4, expected));
    }
}

#[test]
fn newest_first_pages_reach_archived_history_and_need_only_the_segments_that_they_return() {
    let stores = tempfile::tempdir().unwrap();
    let archive = stores.path().join("archive");
    let flags = format!("{FLAGS} --local-history-mib 0 --archive file://{}", archive.display());
    let cluster = TestCluster::start(&flags);
    for amount in 1..=6 {
        send_credited_transfers(
            &cluster,
            std::iter::repeat_n((0, 2, 1), SEGMENT_LENGTH).chain([(4, 6, amount)]),
        );
    }
    cluster.wait_for_eviction(6);
    for (account, limit) in [(2, 65_536), (6, 2)] {
        let query = (account, StatementOrder::NewestFirst, limit);
        let lines = read_lines((&cluster, &cluster.client), query, || {});
        assert!(lines == read_reversed_lines(&cluster, account), "account {account}");
    }
    let middle_time = read_reversed_lines(&cluster, 6)[2].event.stamp.unix_ms;
    for account in [2, 6] {
        assert_past_matches_statement(&cluster, account, &[middle_time]);
    }

    let store = bursa_archive::open_store(&format!("file://{}", archive.display())).unwrap();
    std::fs::remove_file(archive.join(&store.list("segments").unwrap()[0])).unwrap();
    let page = cluster.run_json("statement 2 --order desc --limit 1000", 0);
    assert_eq!(page["lines"].as_array().unwrap().len(), 1000);
    assert_eq!(page["lines"][0]["balance"], cluster.get_balance(2).to_string());
    cluster.run_command("statement 2 --limit 1").assert_code(4);
}

fn get_json(cluster: &TestCluster, path: &str) -> Value {
    serde_json::from_str(&get_path(cluster, path).1).unwrap()
}

/// Checks every period and past balance that starts or ends at one of `times`, against the whole
/// statement.
fn assert_past_matches_statement(cluster: &TestCluster, account: AccountId, times: &[u64]) {
    let mut lines = read_reversed_lines(cluster, account);
    lines.reverse();
    let count_before = |unix_ms| lines.partition_point(|line| line.event.stamp.unix_ms < unix_ms);
    let get_balance = |count: usize| lines[..count].last().map_or(100_000_000, |line| line.balance);
    let bounds = Vec::from_iter(times.iter().copied().map(Some).chain([None]));
    for (from, to) in bounds.iter().flat_map(|&from| bounds.iter().map(move |&to| (from, to))) {
        let period = Period { from_unix_ms: from, to_unix_ms: to };
        if period.validate().is_err() {
            continue;
        }
        let (start, end) = (from.map_or(0, count_before), to.map_or(lines.len(), count_before));
        for order in [StatementOrder::OldestFirst, StatementOrder::NewestFirst] {
            let (mut found, mut cursor) = (Vec::new(), String::new());
            let limit = (lines.len() as u32 / 3).clamp(1, 65_536);
            let last_page = loop {
                let page = cluster
                    .client
                    .get_ordered_statement_page(account, period, order, &cursor, limit);
                let page = cluster.block_on(page).unwrap().unwrap();
                if page.content.events.is_empty() {
                    break page.content;
                }
                found.extend(page.create_lines(account, order));
                cursor = page.next_cursor;
            };
            let is_descending = order == StatementOrder::NewestFirst;
            if is_descending {
                found.reverse();
            }
            assert!(found == lines[start..end], "account {account}, {period:?}, {order:?}");
            let expected = get_balance(if is_descending { start } else { end });
            assert_eq!([last_page.opening_balance, last_page.next_cursor.balance], [expected; 2]);
        }
    }
    for &unix_ms in times {
        let balance = cluster.block_on(cluster.client.get_balance_as_of(account, unix_ms));
        assert_eq!(balance, Ok(Some(get_balance(count_before(unix_ms + 1)))), "as of {unix_ms}");
    }
}

fn get_newest_time(cluster: &TestCluster, account: AccountId) -> u64 {
    let page = cluster.run_json(&format!("statement {account} --order desc --limit 1"), 0);
    page["lines"][0]["unix_ms"].as_u64().unwrap()
}

#[test]
fn periods_and_past_balances_match_the_statement_in_every_interface_and_after_a_failover() {
    let mut cluster = TestCluster::start(FLAGS);
    let times = [(1, 3, 100), (2, 1, 20), (1, 2, 3), (1, 3, 4)].map(|payment| {
        send_credited_transfers(&cluster, [payment]);
        let unix_ms = get_newest_time(&cluster, 1);
        // It waits for that millisecond to end, so the next line has another time.
        cluster.block_on(cluster.client.get_balance_as_of(1, unix_ms)).unwrap();
        unix_ms
    });
    assert_past_matches_statement(&cluster, 1, &[0, times[1], times[1] + 1, times[3]]);

    let [_, from, as_of, to] = times.map(format_time);
    let page = get_json(&cluster, &format!("/v1/accounts/1/statement?from={from}&to={to}"));
    let summary =
        json!([page["opening_balance"], page["lines"][1]["amount"], page["closing_balance"]]);
    assert_eq!(summary, json!(["99999900", "3", "99999917"]));
    assert_eq!(cluster.run_json(&format!("statement 1 --from {from} --to {to}"), 0), page);
    let csv = get_path(&cluster, &format!("/v1/accounts/1/statement.csv?from={from}&to={to}")).1;
    let output =
        cluster.run_command(&format!("statement 1 --csv --order desc --from {from} --to {to}"));
    assert_eq!([csv.lines().count(), output.stdout.lines().count()], [3, 3]);
    let expected = json!({"id": 1, "balance": "99999917", "as_of": as_of});
    assert_eq!(get_json(&cluster, &format!("/v1/accounts/1?as_of={as_of}")), expected);
    let page = get_json(
        &cluster,
        "/v1/accounts/1/statement?from=1900-01-01T00:00:00%2B01:00&to=9999-01-01T00:00:00Z",
    );
    assert_eq!(page["lines"].as_array().unwrap().len(), 4);

    for (path, status, field) in [
        ("1?as_of=2027-01-31", 400, "as_of"),
        ("1?as_of=9999-01-01T00:00:00Z", 400, "as_of"),
        ("99?as_of=2020-01-01T00:00:00Z", 404, "id"),
        ("recovery?as_of=2020-01-01T00:00:00Z", 404, "id"),
        ("1/statement?from=2020-01-01T00:00:00+01:00", 400, "from"),
        ("1/statement?from=2021-01-01T00:00:00Z&to=2020-01-01T00:00:00Z", 400, "to"),
        ("1/statement.csv?to=yesterday", 400, "to"),
    ] {
        let problem = get_json(&cluster, &format!("/v1/accounts/{path}"));
        assert_eq!(
            (&problem["status"], &problem["field"]),
            (&json!(status), &json!(field)),
            "{path}"
        );
    }
    let output = cluster.run_command("balance 1 --as-of 9999-01-01T00:00:00Z");
    output.assert_code(2).assert_contains("is in the future");
    cluster.run_command(&format!("statement 1 --from {to} --to {from}")).assert_code(2);

    cluster.nodes.kill_node(cluster.get_leader(1)).unwrap();
    send_credited_transfers(&cluster, [(1, 2, 5)]);
    assert_eq!(cluster.run_json(&format!("balance 1 --as-of {as_of}"), 0), expected);
}

#[test]
fn a_period_that_ends_just_ahead_of_the_clock_of_its_shard_does_not_change() {
    let cluster = TestCluster::start(FLAGS);
    for order in ["asc", "desc"] {
        send_credited_transfers(&cluster, [(1, 3, 100)]);
        let to = format_time(get_newest_time(&cluster, 1) + 2000);
        let path = format!("/v1/accounts/1/statement?order={order}&to={to}");
        let expected_lines = get_json(&cluster, &path)["lines"].take();
        assert!(expected_lines.is_array());
        send_credited_transfers(&cluster, [(1, 3, 1)]);
        assert_eq!(get_json(&cluster, &path)["lines"], expected_lines);
    }
}

#[test]
fn a_csv_statement_has_the_lines_that_land_while_it_waits_for_the_end_of_its_period() {
    let cluster = TestCluster::start(FLAGS);
    // The later lines cross the end of the export's first page.
    send_credited_transfers(&cluster, vec![(1, 3, 1); 16_000]);
    let to = format_time(get_newest_time(&cluster, 1) + 4000);
    let (directory, command) = (&cluster.directory, format!("statement 1 --csv --to {to}"));
    let count_lines = || directory.run_command(&command).assert_code(0).stdout.lines().count();
    let line_count = std::thread::scope(|scope| {
        let export = scope.spawn(count_lines);
        while !export.is_finished() {
            send_credited_transfers(&cluster, [(1, 3, 1); 20]);
        }
        export.join().unwrap()
    });
    assert_eq!(line_count, count_lines());
}

fn get_csv_finality(cluster: &TestCluster, query: &str) -> Value {
    let response = send_get(cluster, &format!("/v1/accounts/1/statement.csv?{query}"));
    serde_json::from_slice(response.headers()["bursa-is-final"].as_bytes()).unwrap()
}

#[test]
fn a_statement_is_final_only_once_its_shard_has_reached_the_end_of_the_period() {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, FLAGS));
    send_credited_transfers(&cluster, [(1, 3, 100)]);
    // The second is the present of a caller whose clock is an hour ahead of the node's.
    for (offset_ms, is_final) in [(1, true), (3_600_000, false)] {
        let to = format_time(get_newest_time(&cluster, 1) + offset_ms);
        for order in ["asc", "desc"] {
            let query = format!("order={order}&to={to}");
            let path = format!("/v1/accounts/1/statement?{query}");
            let page = get_json(&cluster, &path);
            assert_eq!(page["is_final"], is_final);
            let cursor = page["next_cursor"].as_str().unwrap();
            let last_page = get_json(&cluster, &format!("{path}&cursor={cursor}"));
            assert_eq!(last_page["is_final"], is_final);
            assert_eq!(get_csv_finality(&cluster, &query), is_final);
            let command = format!("statement 1 --order {order} --to {to}");
            assert_eq!(cluster.run_json(&command, 0)["is_final"], is_final);
            let output = cluster.run_command(&format!("{command} --csv"));
            assert_eq!(output.assert_code(0).stderr.contains("not final"), !is_final);

            send_credited_transfers(&cluster, [(1, 3, 1)]);
            assert_eq!(get_json(&cluster, &path)["lines"] == page["lines"], is_final);
        }
    }
    assert_eq!(get_json(&cluster, "/v1/accounts/1/statement")["is_final"], false);
    assert_eq!(get_csv_finality(&cluster, ""), false);
}
