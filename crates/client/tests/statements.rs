//! Periods and cursors of statements against a mock cluster.

#[allow(dead_code, reason = "the failover tests use the rest")]
mod mock;

use bursa_client::protocol::*;
use bursa_client::{Client, ClientError};
use mock::MockCluster;

const SHARD_UNIX_MS: u64 = 1000;

/// Returns the client of a new cluster, whose clock stands at `SHARD_UNIX_MS`. Its shards have one
/// event, of another account, and every account's balance is `BALANCE`.
fn start_cluster<const BALANCE: Amount>() -> Client {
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
            let page = StatementPage { opening_balance: balance, events: Vec::new(), next_cursor };
            if matches!(query, HistoryQuery::GetStatementBefore { .. }) {
                return Response::Statement(Some(page));
            }
            let end_stamp = Some(Stamp { height: 1, unix_ms: SHARD_UNIX_MS });
            let (start_stamp, page) = (cursor.and(end_stamp), Some(page));
            Response::AnchoredStatement(AnchoredStatement { start_stamp, page, end_stamp }.into())
        }
        query => panic!("unexpected query {query:?}"),
    });
    client
}

#[tokio::test(start_paused = true)]
async fn a_period_that_has_ended_for_the_client_but_not_for_its_shard_is_unavailable() {
    let client = start_cluster::<0>();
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
        for to_unix_ms in [SHARD_UNIX_MS, u64::MAX] {
            assert!(read_page(to_unix_ms).await.unwrap().is_some());
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the cursor of another cluster is accepted")]
async fn known_issue_a_cursor_of_another_cluster_passes_if_its_event_has_the_same_stamp() {
    let (client, other_client) = (start_cluster::<100>(), start_cluster::<200>());
    assert_ne!(client.get_map().cluster_id, other_client.get_map().cluster_id);
    let cursor = other_client.get_statement_page(0, "", 1).await.unwrap().unwrap().next_cursor;
    let result = client.get_statement_page(0, &cursor, 1).await;
    assert!(result.is_err(), "the cursor of another cluster is accepted: {result:?}");
}
