//! Periods and cursors of statements against a mock cluster.

#[allow(dead_code, reason = "the failover tests use the rest")]
mod mock;

use bursa_client::protocol::*;
use bursa_client::{Client, ClientError, StatementSearch};
use mock::MockCluster;

const SHARD_UNIX_MS: u64 = 1000;

/// Returns the client of a new cluster, whose clock stands at `SHARD_UNIX_MS`. Its shards have one
/// event. It is a line with the id `LINE_ID`, or another account's if that is 0. Every account's
/// balance is `BALANCE`.
fn start_cluster<const BALANCE: Amount, const LINE_ID: u128>() -> Client {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().history_handler = Some(|query| match query {
        HistoryQuery::GetBalanceBefore { .. } => {
            Response::PastBalance(Some(PastState::NotReached { clock_unix_ms: SHARD_UNIX_MS }))
        }
        HistoryQuery::GetAnchoredStatement { cursor, .. }
        | HistoryQuery::GetStatementBefore { cursor, .. } => {
            // Like a shard, it takes the balance from the cursor.
            let balance = cursor.map_or(BALANCE, |cursor| cursor.balance);
            let next_cursor = StatementCursor { event_index: 1, balance };
            let stamp = Stamp { height: 1, unix_ms: SHARD_UNIX_MS };
            let id = TransferId::from_u128(LINE_ID);
            let record = Record {
                kind: RecordKind::Credit,
                id,
                from: 1,
                to: 0,
                amount: 0,
                fee: 0,
                sequence: 0,
            };
            let is_backward = matches!(query, HistoryQuery::GetStatementBefore { .. });
            let has_line = LINE_ID != 0 && (is_backward || cursor.is_none());
            let event = Event { index: 0, stamp, record, details: Details::default() };
            let events = Vec::from_iter(has_line.then_some(event));
            let page = StatementPage { opening_balance: balance, events, next_cursor };
            if !matches!(query, HistoryQuery::GetAnchoredStatement { .. }) {
                return Response::Statement(Some(page));
            }
            let end_stamp = Some(stamp);
            let (start_stamp, page) = (cursor.and(end_stamp), Some(page));
            Response::AnchoredStatement(AnchoredStatement { start_stamp, page, end_stamp }.into())
        }
        query => panic!("unexpected query {query:?}"),
    });
    client
}

#[tokio::test(start_paused = true)]
async fn a_period_that_has_ended_for_the_client_but_not_for_its_shard_is_unavailable() {
    let client = start_cluster::<0, 0>();
    for order in [StatementOrder::OldestFirst, StatementOrder::NewestFirst] {
        let read_page = |to_unix_ms| {
            let period = Period { from_unix_ms: None, to_unix_ms: Some(to_unix_ms) };
            client.get_ordered_statement_page(0, period, order, "", 1)
        };
        let result = read_page(SHARD_UNIX_MS + 60_000).await;
        assert!(
            matches!(result, Err(ClientError::Request(RequestError::Unavailable(_)))),
            "{result:?}"
        );
        // The first period has ended by both clocks, and the second by neither.
        for (to_unix_ms, is_final) in [(SHARD_UNIX_MS, true), (u64::MAX, false)] {
            assert_eq!(read_page(to_unix_ms).await.unwrap().unwrap().is_final, is_final);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn newest_first_pages_are_final_only_if_the_first_one_was() {
    const END_UNIX_MS: u64 = u64::MAX / 2;
    fn handle_query<const CLOCK_UNIX_MS: u64>(query: HistoryQuery) -> Response {
        if let HistoryQuery::GetBalanceBefore { .. } = query {
            let state = PastState::NotReached { clock_unix_ms: CLOCK_UNIX_MS };
            return Response::PastBalance(Some(state));
        }
        let next_cursor = StatementCursor { event_index: 0, balance: 0 };
        Response::Statement(Some(StatementPage { opening_balance: 0, events: vec![], next_cursor }))
    }
    let (cluster, client) = MockCluster::start();
    let period = Period { from_unix_ms: None, to_unix_ms: Some(END_UNIX_MS) };
    let read_page = async |cursor: &str| {
        let order = StatementOrder::NewestFirst;
        client.get_ordered_statement_page(0, period, order, cursor, 1).await.unwrap().unwrap()
    };
    cluster.lock_state().history_handler = Some(handle_query::<0>);
    let early_page = read_page("").await;
    cluster.lock_state().history_handler = Some(handle_query::<END_UNIX_MS>);
    for (page, is_final) in [(early_page, false), (read_page("").await, true)] {
        assert_eq!([page.is_final, read_page(&page.next_cursor).await.is_final], [is_final; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_of_another_cluster_with_the_same_stamp_must_match_the_lines_and_balance() {
    let start_clusters = [
        start_cluster::<100, 0>,
        start_cluster::<200, 0>,
        start_cluster::<100, 1>,
        start_cluster::<100, 2>,
    ];
    for (index, start_cluster) in start_clusters.iter().enumerate() {
        let client = start_cluster();
        let first_cursor = client.get_statement_page(0, "", 1).await.unwrap().unwrap().next_cursor;
        // This page is empty, so its cursor must keep the line of the first.
        let cursor =
            client.get_statement_page(0, &first_cursor, 1).await.unwrap().unwrap().next_cursor;
        for (other_index, start_other_cluster) in start_clusters.iter().enumerate() {
            let other_client = start_other_cluster();
            assert_ne!(client.get_map().cluster_id, other_client.get_map().cluster_id);
            let result = other_client.get_statement_page(0, &cursor, 1).await;
            // A cluster with the same history stands for a restored one.
            let is_expected = match index == other_index {
                true => result.is_ok(),
                false => matches!(result, Err(ClientError::Request(RequestError::Invalid(_)))),
            };
            assert!(is_expected, "cluster {other_index}, cursor of cluster {index}: {result:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_of_a_busy_account_ends_after_the_lines_from_before_the_call() {
    let (cluster, client) = MockCluster::start();
    // The account gets one credit of 1 before each read, so no page is empty.
    cluster.lock_state().history_handler = Some(|query| {
        let cursor = match query {
            HistoryQuery::GetAnchoredStatement { cursor, .. } => cursor,
            HistoryQuery::GetStatementBefore { cursor: None, .. } => {
                let (events, next_cursor) =
                    (Vec::new(), StatementCursor { event_index: 3, balance: 3 });
                return Response::Statement(Some(StatementPage {
                    opening_balance: 3,
                    events,
                    next_cursor,
                }));
            }
            _ => panic!("unexpected query {query:?}"),
        };
        let index = cursor.map_or(0, |cursor| cursor.event_index);
        let (kind, id) = (RecordKind::Credit, TransferId::from_u128(index.into()));
        let record = Record { kind, id, from: 1, to: 0, amount: 1, fee: 0, sequence: 0 };
        let stamp = Stamp { height: 1, unix_ms: SHARD_UNIX_MS };
        let events = vec![Event { index, stamp, record, details: Details::default() }];
        let next_cursor = StatementCursor { event_index: index + 1, balance: index + 1 };
        let page = Some(StatementPage { opening_balance: index, events, next_cursor });
        let (start_stamp, end_stamp) = (cursor.map(|_| stamp), Some(stamp));
        Response::AnchoredStatement(AnchoredStatement { start_stamp, page, end_stamp }.into())
    });
    let (order, memo) = (StatementOrder::OldestFirst, Memo { reference: None, code: Some(7) });
    let search = StatementSearch { account: 0, period: Period::ALL, order, memo };
    let found = client.search_statement(&search, "", 100).await.unwrap().unwrap().content;
    assert!(!found.has_more, "has_more is set after only {} lines", found.closing_balance);
    assert_eq!([found.opening_balance, found.closing_balance], [0, 3]);
}
