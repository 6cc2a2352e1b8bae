//! Reads of several requests against a mock cluster that is recovered between two of them.

#[allow(dead_code, reason = "the failover tests use the rest")]
mod mock;

use std::time::Duration;

use bursa_client::protocol::*;
use bursa_client::{Client, ClientError};
use futures::TryStreamExt;
use mock::{MockCluster, SHARD_COUNT};

/// What each event credits to account 0. An event with 0 is another account's.
const LOST_CREDITS: [Amount; 3] = [1, 700, 0];
const RECOVERED_CREDITS: [Amount; 4] = [1, 0, 0, 5];

/// The cluster is recovered after `request_count` requests, which `create_response` is told.
fn start_cluster(
    request_count: u32,
    create_response: impl Fn(bool, ShardId, &Operation) -> Response + Send + 'static,
) -> Client {
    let (cluster, client) = MockCluster::start();
    let mut received_count = 0;
    cluster.lock_state().shard_handler = Some(Box::new(move |_, shard, operation| {
        received_count += 1;
        (Duration::ZERO, create_response(received_count > request_count, shard, operation))
    }));
    client
}

/// A page has at most one line, and ends before the next line or at the end of the history.
fn create_history_response(is_recovered: bool, shard: ShardId, operation: &Operation) -> Response {
    let credits: &[Amount] = if is_recovered { &RECOVERED_CREDITS } else { &LOST_CREDITS };
    let event_count = credits.len() as u64;
    let get_stamp = |index| {
        let unix_ms = u64::from(is_recovered && index > 0);
        (index < event_count).then_some(Stamp { height: index, unix_ms })
    };
    let get_previous_stamp =
        |cursor: StatementCursor| cursor.event_index.checked_sub(1).and_then(get_stamp);
    let read_page = |cursor: Option<StatementCursor>| {
        let start = cursor.unwrap_or(StatementCursor { event_index: 0, balance: 0 });
        let mut indexes = (start.event_index..event_count).filter(|&it| credits[it as usize] > 0);
        let event = indexes.next().map(|index| Event {
            index,
            stamp: get_stamp(index).unwrap(),
            record: Record {
                amount: credits[index as usize],
                ..Record::new(RecordKind::Credit, 1, 0)
            },
            details: Default::default(),
        });
        let next_cursor = StatementCursor {
            event_index: indexes.next().unwrap_or(event_count),
            balance: start.balance + event.map_or(0, |event| event.record.amount),
        };
        StatementPage { opening_balance: start.balance, events: Vec::from_iter(event), next_cursor }
    };
    match *operation {
        Operation::History(HistoryQuery::GetEventStamp { index, .. }) => {
            Response::EventStamp(get_stamp(index))
        }
        Operation::History(HistoryQuery::GetStatement { cursor, .. }) => {
            Response::Statement(Some(read_page(cursor)))
        }
        Operation::History(HistoryQuery::GetAnchoredStatement { cursor, .. }) => {
            let page = read_page(cursor);
            Response::AnchoredStatement(Box::new(AnchoredStatement {
                start_stamp: cursor.and_then(get_previous_stamp),
                end_stamp: get_previous_stamp(page.next_cursor),
                page: Some(page),
            }))
        }
        Operation::GetShardStatus => Response::ShardStatus(Box::new(ShardStatus {
            shard,
            leader: 0,
            term: 1,
            // Past the lost credit, so that a stream goes on after it.
            event_count: RECOVERED_CREDITS.len() as u64,
            summary: ShardSummary::default(),
            members: Vec::new(),
            pairs: Vec::new(),
        })),
        _ => Response::Blocks(Vec::new()),
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_cursor_never_carries_a_lost_balance_into_the_recovered_history() {
    let mut refusal_count = 0;
    for request_count in 0..10 {
        let client = start_cluster(request_count, create_history_response);
        let read_balance = async {
            let (mut cursor, mut balance) = (String::new(), 0);
            for _ in 0..12 {
                let page = client.get_statement_page(0, &cursor, 10).await?.unwrap();
                (cursor, balance) = (page.next_cursor, page.content.next_cursor.balance);
            }
            Ok(balance)
        };
        match read_balance.await {
            Err(ClientError::Request(RequestError::Invalid(_))) => refusal_count += 1,
            result => assert_eq!(result, Ok(6), "request_count is {request_count}"),
        }
    }
    // The cursor of the first page precedes the rewind, and stays valid.
    assert_eq!(refusal_count, 8);
}

#[tokio::test(start_paused = true)]
async fn a_statement_stream_fails_if_a_recovery_removes_a_line_that_it_has_returned() {
    let read_pages = async |request_count| {
        let client = start_cluster(request_count, create_history_response);
        client.stream_statement(0, None).await.unwrap().try_collect::<Vec<_>>().await
    };
    // The requests are the status, the intact line and the lost line.
    assert_eq!(read_pages(2).await.unwrap().last().unwrap().next_cursor.balance, 6);
    let result = read_pages(3).await;
    assert!(
        matches!(result, Err(ClientError::Request(RequestError::Unavailable(_)))),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_audit_never_sums_the_captures_of_two_histories() {
    let create_id = |reopened_unix_ms| Some(RecoveryId { recovery_count: 1, reopened_unix_ms });
    // The lost history may follow a recovery that the surviving replicas have missed.
    for lost_recovery in [None, create_id(1)] {
        for request_count in 0..3 * SHARD_COUNT {
            let client = start_cluster(request_count, move |is_recovered, shard, _| {
                // The recovery loses a transfer of the whole supply from shard 0 to the last shard.
                let (funded_shard, last_recovery) =
                    if is_recovered { (0, create_id(2)) } else { (SHARD_COUNT - 1, lost_recovery) };
                let capture = AuditCapture {
                    balances: if shard == funded_shard { 70 } else { 0 },
                    supply: if shard == 0 { 70 } else { 0 },
                    ..Default::default()
                };
                Response::Audit { current_epoch: 1, capture: Some(capture), last_recovery }
            });
            let audit = client.audit().await.unwrap();
            assert!(audit.is_ok(), "request_count is {request_count}: {audit:?}");
        }
    }
}
