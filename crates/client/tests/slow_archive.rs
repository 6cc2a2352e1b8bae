//! The feed against a mock shard whose long reads time out. Time is virtual.

#[allow(dead_code)]
mod mock;

use std::time::Duration;

use bursa_client::ClientError;
use bursa_client::protocol::*;
use mock::MockCluster;
use tokio::time::Instant;

const EVENT_COUNT: u64 = 40_000;

fn create_event(index: u64) -> Event {
    let record = Record::new(RecordKind::Local, 0, 4);
    Event { index, stamp: Stamp { height: index, unix_ms: index }, record, details: Details::NONE }
}

/// Only shard 0 has events, and it takes 1 ms for each one that it reads.
fn handle_operation(_: NodeId, shard: ShardId, operation: &Operation) -> (Duration, Response) {
    let (latency_ms, response) = match *operation {
        Operation::History(HistoryQuery::GetEvents { first_index, limit }) => {
            let indexes = first_index..EVENT_COUNT.min(first_index + u64::from(limit));
            (limit.into(), Response::Events(indexes.map(create_event).collect()))
        }
        Operation::History(HistoryQuery::GetFeedHead { known_event_count, wait_ms }) => {
            let head = (shard == 0).then(|| FeedHead::after_event(&create_event(EVENT_COUNT - 1)));
            let head = head.unwrap_or_default();
            let hold_ms = if head.event_count == known_event_count { wait_ms } else { 0 };
            (1 + u64::from(hold_ms), Response::FeedHead(head))
        }
        _ => (1, Response::Blocks(Vec::new())),
    };
    (Duration::from_millis(latency_ms), response)
}

#[tokio::test(start_paused = true)]
async fn feed_shortens_a_read_that_exceeds_its_timeout() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().shard_handler = Some(Box::new(handle_operation));
    let (start, mut cursor, mut indexes) = (Instant::now(), String::new(), Vec::new());
    while (indexes.len() as u64) < EVENT_COUNT {
        assert!(start.elapsed().as_secs() < 300, "only {} events were read", indexes.len());
        match client.get_feed_page(&cursor, 32_768, Duration::from_secs(10)).await {
            Ok(page) => {
                indexes.extend(page.events.iter().map(|(_, event)| event.index));
                cursor = page.next_cursor;
            }
            Err(error) => assert!(matches!(error, ClientError::Timeout { .. }), "{error}"),
        }
    }
    assert!(indexes.into_iter().eq(0..EVENT_COUNT));
}
