//! Cancels, traces and the feed against mock shards that are slow or down. Time is virtual.

#[allow(dead_code)]
mod mock;

use std::sync::Arc;
use std::time::Duration;

use bursa_client::protocol::*;
use bursa_client::{Client, ClientError, DEFAULT_TIMEOUT, LATEST_FEED_CURSOR, TraceStage};
use mock::{MockCluster, SHARD_COUNT};
use parking_lot::Mutex;
use tokio::time::Instant;

const NOW_UNIX_MS: u64 = 1_800_000_000_000;
const HOUR_MS: u64 = 3_600_000;
const NO_RESPONSE_MS: u64 = 1000 * HOUR_MS;
const SHORT_PAGE_LENGTH: u32 = 1000;

/// Both are on the shard of the same number.
const ACCOUNT: AccountId = 1;
const PAYER: AccountId = 2;

const REVOKED_TOKEN: u8 = u8::MAX;

const CANCELLED: TransferResult =
    TransferResult::Rejected { reason: RejectReason::Cancelled, replayed: false };

#[derive(Default)]
struct Shards {
    /// Of each leader's responses. Node 0 leads.
    latencies_ms: [u64; SHARD_COUNT as usize],
    /// Node 1 names no leader of these shards, and node 2 does not answer.
    shards_without_followers: Vec<ShardId>,
    /// No node names a leader.
    is_electing: bool,
    /// Node 0 no longer leads it, but the other nodes still name node 0.
    shard_with_former_leader: Option<ShardId>,
    pending_payment: Option<Record>,
    /// The statement of `ACCOUNT`, and the feed of every shard.
    events: Vec<Event>,
    /// A read of an event before this index fails after `archive_latency_ms`.
    first_local_index: u64,
    archive_latency_ms: u64,
    /// Statement pages end after `SHORT_PAGE_LENGTH` lines, as archived ones can.
    has_short_pages: bool,
    closed_shard: Option<ShardId>,
    /// In the status of every shard.
    pairs: Vec<PairStatus>,
    /// It does not answer a read of its first event.
    shard_with_hung_archive: Option<ShardId>,
    /// Added to the latency of each `GetStatementBefore`.
    backward_delay_ms: u64,
    /// The history queries that the nodes have received.
    queries: Vec<HistoryQuery>,
}

impl Shards {
    fn with_latency(latency_ms: u64) -> Self {
        Self { latencies_ms: [latency_ms; _], ..Self::default() }
    }

    fn start_cluster(self) -> (Arc<Mutex<Self>>, Client) {
        let (shards, (cluster, client)) = (Arc::new(Mutex::new(self)), MockCluster::start());
        cluster.lock_state().revoked_token = Some([REVOKED_TOKEN; 32]);
        let state = Arc::clone(&shards);
        cluster.lock_state().shard_handler = Some(Box::new(move |node, shard, operation| {
            let mut state = state.lock();
            if let Operation::History(query) = operation {
                state.queries.push(query.clone());
            }
            let (latency_ms, response) = state.handle_operation(node, shard, operation);
            (Duration::from_millis(latency_ms), response)
        }));
        (shards, client)
    }

    /// Returns the result of a cancel by `ACCOUNT`, and its duration in milliseconds.
    async fn run_cancel(self, id: TransferId) -> (Result<TransferResult, ClientError>, u128) {
        let (start, (_, client)) = (Instant::now(), self.start_cluster());
        (client.cancel(ACCOUNT, id).await, start.elapsed().as_millis())
    }

    fn handle_operation(
        &self,
        node: NodeId,
        shard: ShardId,
        operation: &Operation,
    ) -> (u64, Response) {
        if node != 0 {
            let has_followers = !self.shards_without_followers.contains(&shard);
            let leader = (has_followers && !self.is_electing).then_some(0);
            let latency_ms = if has_followers || node == 1 { 1 } else { NO_RESPONSE_MS };
            return (latency_ms, Response::Failed(RequestError::NotLeader { leader }));
        }
        let latency_ms = self.latencies_ms[shard as usize];
        let response = match *operation {
            _ if self.shard_with_former_leader == Some(shard) => {
                Response::Failed(RequestError::NotLeader { leader: None })
            }
            _ if self.closed_shard == Some(shard) && *operation != Operation::GetShardStatus => {
                Response::Failed(RequestError::Unavailable("the shard is closed".into()))
            }
            Operation::Ledger(LedgerOperation::Cancel { .. }) => Response::Cancelled(CANCELLED),
            Operation::Ledger(LedgerOperation::FindPendingPayment { .. }) => {
                Response::PendingPayment(self.pending_payment.filter(|it| it.from == shard.into()))
            }
            Operation::GetShardStatus => Response::ShardStatus(Box::new(ShardStatus {
                shard,
                leader: 0,
                term: 1,
                event_count: self.events.len() as u64,
                summary: ShardSummary::default(),
                members: Vec::new(),
                pairs: self.pairs.clone(),
            })),
            Operation::History(HistoryQuery::GetEvents { first_index: 0, .. })
                if self.shard_with_hung_archive == Some(shard) =>
            {
                return (NO_RESPONSE_MS, Response::Events(Vec::new()));
            }
            Operation::History(ref query) => return self.handle_query(query, latency_ms),
            _ => Response::Blocks(Vec::new()),
        };
        (latency_ms, response)
    }

    fn handle_query(&self, query: &HistoryQuery, latency_ms: u64) -> (u64, Response) {
        let get_events = |first_index: u64, limit: u32| {
            let events = self.events.iter().skip_while(|event| event.index < first_index);
            Vec::from_iter(events.take(limit as usize).copied())
        };
        let create_page = |events: Vec<Event>| {
            if events.first().is_some_and(|event| event.index < self.first_local_index) {
                let error = RequestError::HistoryUnavailable("the archive is down".into());
                return (self.archive_latency_ms, Response::Failed(error));
            }
            let event_index = events.last().map_or(0, |event| event.index + 1);
            let next_cursor = StatementCursor { event_index, balance: 0 };
            let page = StatementPage { opening_balance: 0, events, next_cursor };
            (latency_ms, Response::Statement(Some(page)))
        };
        let limit_max = if self.has_short_pages { SHORT_PAGE_LENGTH } else { u32::MAX };
        match *query {
            HistoryQuery::GetStatement { cursor, limit, .. } => {
                create_page(get_events(cursor.map_or(0, |it| it.event_index), limit.min(limit_max)))
            }
            HistoryQuery::GetStatementBefore { cursor, limit, .. } => {
                let end_index = cursor.map_or(u64::MAX, |it| it.event_index);
                let end = self.events.partition_point(|event| event.index < end_index);
                let start = end.saturating_sub(limit.min(limit_max) as usize);
                let (latency_ms, response) = create_page(self.events[start..end].to_vec());
                (latency_ms + self.backward_delay_ms, response)
            }
            HistoryQuery::GetEventStamp { index, .. } => {
                (latency_ms, Response::EventStamp(get_events(index, 1).first().map(|it| it.stamp)))
            }
            HistoryQuery::GetEvents { first_index, limit } => {
                (latency_ms, Response::Events(get_events(first_index, limit)))
            }
            HistoryQuery::GetFeedHead { known_event_count, wait_ms } => {
                let head = self.events.last().map(FeedHead::after_event).unwrap_or_default();
                let hold_ms = if head.event_count == known_event_count { wait_ms } else { 0 };
                (latency_ms + u64::from(hold_ms), Response::FeedHead(head))
            }
            HistoryQuery::GetTransfer { .. } => {
                let result = TransferResult::Saved { fee: 0, sequence: 0, replayed: true };
                let status = TransferStatus { event: self.events[0], result };
                (latency_ms, Response::TransferStatus(Some(status)))
            }
            _ => panic!("unexpected query {query:?}"),
        }
    }
}

fn create_id(unix_ms: u64) -> TransferId {
    TransferId::from_u64_pair(unix_ms << 16 | 0x7000, 1 << 63)
}

fn create_payment(id: TransferId) -> Record {
    Record {
        kind: RecordKind::Credit,
        id,
        from: PAYER,
        to: ACCOUNT,
        amount: 1,
        fee: 0,
        sequence: 0,
    }
}

/// Returns `count` credits of other ids, the last of them `interval_ms` ago.
fn create_events(count: u64, interval_ms: u64) -> Vec<Event> {
    let create_event = |index| Event {
        index,
        stamp: Stamp { height: index, unix_ms: NOW_UNIX_MS - (count - index) * interval_ms },
        record: create_payment(TransferId::from_u128(index.into())),
        details: Details::default(),
    };
    (0..count).map(create_event).collect()
}

/// Cancels `id` as the payee of a payment that is pending at a shard with `latency_ms`.
async fn assert_pending_payment_is_found(mut shards: Shards, latency_ms: u64) {
    let payment = create_payment(create_id(NOW_UNIX_MS));
    (shards.pending_payment, shards.latencies_ms[PAYER as usize]) = (Some(payment), latency_ms);
    let (result, _) = shards.run_cancel(payment.id).await;
    assert_ne!(result, Ok(CANCELLED), "the pending payment is missed");
    assert_eq!(result, Err(ClientError::NotPayer(payment)));
}

/// Cancels `id` as the payee of the credit at `index`.
async fn assert_credit_is_found(mut shards: Shards, index: usize, id: TransferId) {
    shards.events[index].record = create_payment(id);
    let (result, _) = shards.run_cancel(id).await;
    assert_ne!(result, Ok(CANCELLED), "the credit is missed");
    assert_eq!(result, Err(ClientError::NotPayer(create_payment(id))));
}

#[tokio::test(start_paused = true)]
async fn cancel_finds_a_pending_payment_at_a_slow_shard() {
    assert_pending_payment_is_found(Shards::with_latency(2), 4500).await;
    let shards = Shards { is_electing: true, ..Shards::with_latency(2) };
    assert_pending_payment_is_found(shards, 4500).await;
    let shards_without_followers = Vec::from_iter(0..SHARD_COUNT);
    let shards = Shards { shards_without_followers, ..Shards::with_latency(3000) };
    assert_pending_payment_is_found(shards, 5500).await;
    assert_pending_payment_is_found(Shards::with_latency(4000), 5500).await;
}

#[tokio::test(start_paused = true)]
async fn cancel_waits_for_a_shard_until_the_timeout() {
    for latency_ms in [5500, 9900] {
        assert_pending_payment_is_found(Shards::with_latency(2), latency_ms).await;
    }
}

fn create_shards_with_outage() -> [Shards; 5] {
    let latencies_ms = [2, 2, NO_RESPONSE_MS, 2];
    [
        Shards { latencies_ms, shards_without_followers: vec![2], ..Shards::default() },
        Shards { closed_shard: Some(2), ..Shards::with_latency(2) },
        Shards { latencies_ms, ..Shards::default() },
        Shards { latencies_ms, is_electing: true, ..Shards::default() },
        Shards { shard_with_former_leader: Some(2), ..Shards::with_latency(2) },
    ]
}

#[tokio::test(start_paused = true)]
async fn cancel_is_incomplete_while_another_shard_is_dead_closed_or_stalled() {
    for shards in create_shards_with_outage() {
        let (result, duration_ms) = shards.run_cancel(create_id(NOW_UNIX_MS)).await;
        assert_check_times_out(result);
        assert!(duration_ms <= DEFAULT_TIMEOUT.as_millis() + 20, "duration_ms is {duration_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn cancel_finds_a_credit_while_another_shard_is_dead_closed_or_stalled() {
    for shards in create_shards_with_outage() {
        let shards = Shards { events: create_events(20_000, 1), ..shards };
        assert_credit_is_found(shards, 0, create_id(NOW_UNIX_MS)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cancel_of_a_transfer_that_the_client_sent_needs_no_statement_or_other_shard() {
    for shards in create_shards_with_outage() {
        let (shards, client) = shards.start_cluster();
        let [own, forwarded] = [(); 2].map(|()| mock::create_transfer(ACCOUNT, 1));
        let caller = Caller { token_digest: [0; 32], map_version: 1, connection_id: 0 };
        let gateway = client.with_caller(caller);
        shards.lock().latencies_ms[ACCOUNT as usize] = NO_RESPONSE_MS;
        let results = client.transfer(vec![own], Wait::Saved).await.unwrap();
        assert!(matches!(results[..], [TransferResult::Unknown { .. }]), "{results:?}");
        let _ = gateway.with_timeout(Duration::ZERO).transfer(vec![forwarded], Wait::Saved).await;
        shards.lock().latencies_ms[ACCOUNT as usize] = 2;

        assert_eq!(client.cancel(ACCOUNT, own.id).await, Ok(CANCELLED));
        assert_eq!(shards.lock().queries, []);
        assert_check_times_out(client.cancel(ACCOUNT, forwarded.id).await);
    }
}

/// Runs `cancel_count` concurrent cancels as the payee of a payment whose lookup takes 4 s, and
/// asserts that all find it. Nodes 0 and 1 answer its shard's probes with `probe_response`, or with
/// `None` only answer other shards' requests. Node 2 is paused. Returns the number of probes.
async fn run_concurrent_cancels(cancel_count: usize, probe_response: Option<Response>) -> usize {
    let payment = create_payment(create_id(NOW_UNIX_MS));
    let latencies_ms = [2, 2, 4000, if probe_response.is_some() { 2 } else { 4000 }];
    let shards = Shards { pending_payment: Some(payment), latencies_ms, ..Shards::default() };
    let (probe_count, (cluster, client)) = (Arc::new(Mutex::new(0)), MockCluster::start());
    let counter = Arc::clone(&probe_count);
    cluster.lock_state().shard_handler = Some(Box::new(move |node, shard, operation| {
        let is_probe = matches!(operation, Operation::Ledger(LedgerOperation::GetBlocks { .. }));
        *counter.lock() += usize::from(is_probe);
        let no_response = (NO_RESPONSE_MS, Response::Blocks(Vec::new()));
        let (latency_ms, response) = match is_probe {
            _ if node == 2 => no_response,
            true if PAYER == shard.into() => {
                probe_response.clone().map_or(no_response, |it| (1, it))
            }
            true => (1, Response::Failed(RequestError::NotLeader { leader: None })),
            false => shards.handle_operation(node, shard, operation),
        };
        (Duration::from_millis(latency_ms), response)
    }));
    let cancels = (0..cancel_count).map(|_| client.cancel(ACCOUNT, payment.id));
    for result in futures::future::join_all(cancels).await {
        assert_eq!(result, Err(ClientError::NotPayer(payment)), "the pending payment is missed");
    }
    *probe_count.lock()
}

#[tokio::test(start_paused = true)]
async fn cancel_waits_for_a_shard_whose_probes_are_queued() {
    run_concurrent_cancels(1, None).await;
}

#[tokio::test(start_paused = true)]
async fn cancel_waits_for_a_shard_whose_replicas_are_overloaded() {
    run_concurrent_cancels(1, Some(Response::Failed(RequestError::Overloaded))).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_cancels_share_their_probes() {
    let response = Some(Response::Blocks(Vec::new()));
    let expected_count = run_concurrent_cancels(1, response.clone()).await;
    assert_eq!(run_concurrent_cancels(100, response).await, expected_count);
}

#[tokio::test(start_paused = true)]
async fn cancel_finds_a_credit_whose_id_is_ahead() {
    for skew_hours in [1, 25, 100_000] {
        let shards = Shards { events: create_events(20_000, 1000), ..Shards::with_latency(2) };
        assert_credit_is_found(shards, 0, create_id(NOW_UNIX_MS + skew_hours * HOUR_MS)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cancel_finds_an_old_credit_whose_id_is_over_a_day_ahead() {
    let shards = Shards { events: create_events(3000, HOUR_MS), ..Shards::with_latency(2) };
    assert_credit_is_found(shards, 0, create_id(NOW_UNIX_MS)).await;
}

#[tokio::test(start_paused = true)]
async fn cancel_takes_two_round_trips_for_an_account_without_lines() {
    let (result, duration_ms) = Shards::with_latency(3000).run_cancel(create_id(NOW_UNIX_MS)).await;
    assert_eq!(result, Ok(CANCELLED));
    assert!(duration_ms <= 6020, "duration_ms is {duration_ms}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the payer's cancel times out")]
async fn known_issue_cancel_times_out_if_a_read_takes_over_half_of_the_timeout() {
    let (result, _) = Shards::with_latency(6000).run_cancel(create_id(NOW_UNIX_MS)).await;
    assert!(!is_check_timeout(&result), "the payer's cancel times out");
    assert_eq!(result, Ok(CANCELLED));
}

#[tokio::test(start_paused = true)]
async fn cancel_as_payer_takes_one_round_trip_and_needs_no_statement_or_other_shard() {
    let latencies_ms = [NO_RESPONSE_MS, 6000, NO_RESPONSE_MS, NO_RESPONSE_MS];
    let shards = Shards { latencies_ms, ..create_archived_shards(NO_RESPONSE_MS) };
    let (start, (_, client)) = (Instant::now(), shards.start_cluster());
    assert_eq!(client.cancel_as_payer(ACCOUNT, TransferId::max()).await, Ok(CANCELLED));
    assert_eq!(start.elapsed().as_secs(), 6);
}

/// Returns the cause, if `result` is an incomplete search of `ACCOUNT`.
fn get_incomplete_cause(result: &Result<TransferResult, ClientError>) -> Option<&ClientError> {
    match result {
        Err(ClientError::PayeeCheckIncomplete { account: ACCOUNT, cause, .. }) => Some(cause),
        _ => None,
    }
}

fn is_check_timeout(result: &Result<TransferResult, ClientError>) -> bool {
    matches!(get_incomplete_cause(result), Some(ClientError::Timeout { .. }))
}

#[track_caller]
fn assert_check_times_out(result: Result<TransferResult, ClientError>) {
    assert!(is_check_timeout(&result), "{result:?}");
}

#[track_caller]
fn assert_check_needs_archive(result: Result<TransferResult, ClientError>) {
    let cause = get_incomplete_cause(&result);
    let is_expected =
        matches!(cause, Some(ClientError::Request(RequestError::HistoryUnavailable(_))));
    assert!(is_expected, "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn cancel_ends_at_its_timeout() {
    for id in [create_id(NOW_UNIX_MS), TransferId::max()] {
        let shards = Shards { events: create_events(200_000, 100), ..Shards::with_latency(3000) };
        let (result, duration_ms) = shards.run_cancel(id).await;
        assert_check_times_out(result);
        assert!(duration_ms <= DEFAULT_TIMEOUT.as_millis() + 20, "duration_ms is {duration_ms}");
    }
}

/// Returns shards whose statement takes longer than the timeout to read, and an id.
fn create_busy_shards() -> (Shards, TransferId) {
    let events = create_events(260_000, 1);
    (Shards { events, ..Shards::with_latency(2000) }, create_id(NOW_UNIX_MS))
}

/// Repeats a cancel by `ACCOUNT` while its search times out. Returns the number of calls too.
async fn retry_cancel(
    shards: Shards,
    id: TransferId,
) -> (Result<TransferResult, ClientError>, u32) {
    let (_, client) = shards.start_cluster();
    for call_count in 1..=300 {
        match client.cancel(ACCOUNT, id).await {
            result if is_check_timeout(&result) => {}
            result => return (result, call_count),
        }
    }
    panic!("the search is incomplete after 300 calls");
}

#[tokio::test(start_paused = true)]
async fn cancel_succeeds_on_a_retry_for_a_payer_whose_statement_outlasts_the_timeout() {
    let (shards, id) = create_busy_shards();
    assert_eq!(retry_cancel(shards, id).await, (Ok(CANCELLED), 2));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the payer's cancel needs a retry")]
async fn known_issue_cancel_needs_a_retry_if_the_statement_outlasts_the_timeout() {
    let (shards, id) = create_shards_with_short_pages(300);
    let (result, call_count) = retry_cancel(shards, id).await;
    assert_eq!(result, Ok(CANCELLED));
    assert_eq!(call_count, 1, "the payer's cancel needs a retry");
}

#[tokio::test(start_paused = true)]
async fn cancel_finds_a_credit_near_either_end_of_a_long_statement() {
    for index in [0, 8191, 255_000, 259_999] {
        let (shards, id) = create_busy_shards();
        assert_credit_is_found(shards, index, id).await;
    }
    let (shards, id) = create_busy_shards();
    assert_credit_is_found(Shards { latencies_ms: [2; _], ..shards }, 100_000, id).await;
}

async fn assert_credit_is_found_by_retries(mut shards: Shards, index: usize, id: TransferId) {
    shards.events[index].record = create_payment(id);
    let expected = Err(ClientError::NotPayer(create_payment(id)));
    assert_eq!(retry_cancel(shards, id).await.0, expected, "the credit at {index} is missed");
}

#[tokio::test(start_paused = true)]
async fn cancel_finds_a_credit_in_the_middle_of_a_slow_statement() {
    for index in [28_192, 100_000] {
        let (shards, id) = create_busy_shards();
        assert_credit_is_found(shards, index, id).await;
        let (shards, id) = create_shards_with_short_pages(2000);
        assert_credit_is_found_by_retries(shards, index, id).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cancel_searches_the_whole_statement_for_an_id_without_a_time() {
    let shards = Shards { events: create_events(1_200_000, 1), ..Shards::with_latency(2) };
    assert_credit_is_found(shards, 0, TransferId::max()).await;
}

fn create_shards_with_short_pages(latency_ms: u64) -> (Shards, TransferId) {
    let (shards, id) = create_busy_shards();
    (Shards { has_short_pages: true, latencies_ms: [latency_ms; _], ..shards }, id)
}

#[tokio::test(start_paused = true)]
async fn cancel_searches_every_required_line_of_short_pages() {
    for index in [999, 1000, 2048, 8191] {
        let (shards, id) = create_shards_with_short_pages(3000);
        assert_credit_is_found_by_retries(shards, index, id).await;

        // Other accounts' events lie between the lines.
        let (mut shards, id) = create_shards_with_short_pages(500);
        shards.events.iter_mut().for_each(|event| event.index += 2 * event.index.min(1000));
        assert_credit_is_found(shards, index, id).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cancel_reads_one_forward_page_if_it_reaches_the_newest_lines() {
    for (line_count, has_short_pages) in [(500, true), (2000, true), (5000, false)] {
        let (events, id) = (create_events(line_count, 1), create_id(NOW_UNIX_MS));
        let shards = Shards { events, has_short_pages, ..Shards::with_latency(4900) };
        assert_eq!(shards.run_cancel(id).await.0, Ok(CANCELLED), "line_count is {line_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn cancel_resumes_a_search_that_timed_out() {
    let (mut shards, id) = create_shards_with_short_pages(4000);
    shards.events.truncate(9500);
    // Each call has time for one of the nine pages before the newest.
    assert_eq!(retry_cancel(shards, id).await, (Ok(CANCELLED), 9));
}

#[tokio::test(start_paused = true)]
async fn cancel_keeps_its_checkpoint_if_the_newest_page_times_out() {
    let (shards, id) = create_shards_with_short_pages(2);
    let shards = Shards { backward_delay_ms: NO_RESPONSE_MS, ..shards };
    assert_credit_is_found_by_retries(shards, 2500, id).await;
}

#[tokio::test(start_paused = true)]
async fn a_resumed_cancel_reads_only_the_newest_page_backward() {
    let (shards, id) = create_shards_with_short_pages(2000);
    let (shards, client) = shards.start_cluster();
    let is_later_backward_page = |query: &HistoryQuery| {
        matches!(query, HistoryQuery::GetStatementBefore { cursor: Some(_), .. })
    };
    for is_resumed in [false, true] {
        assert_check_times_out(client.cancel(ACCOUNT, id).await);
        let queries = std::mem::take(&mut shards.lock().queries);
        assert_eq!(queries.iter().any(is_later_backward_page), !is_resumed, "{queries:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn short_searches_do_not_evict_a_checkpoint() {
    let (shards, id) = create_shards_with_short_pages(4000);
    let (shards, client) = shards.start_cluster();
    assert_check_times_out(client.cancel(ACCOUNT, id).await);

    let short_shards = Shards { events: create_events(1, 1), ..Shards::with_latency(2) };
    let mut long_shards = std::mem::replace(&mut *shards.lock(), short_shards);
    // A client keeps 1,024 checkpoints.
    for age_ms in 1..=2048 {
        assert_eq!(client.cancel(ACCOUNT, create_id(NOW_UNIX_MS - age_ms)).await, Ok(CANCELLED));
    }
    // A call that starts again has no time for this page.
    long_shards.events[1500].record = create_payment(id);
    *shards.lock() = long_shards;
    assert_eq!(client.cancel(ACCOUNT, id).await, Err(ClientError::NotPayer(create_payment(id))));
}

#[tokio::test(start_paused = true)]
async fn cancel_restarts_its_search_after_a_rewind() {
    let (shards, id) = create_shards_with_short_pages(4000);
    let (shards, client) = shards.start_cluster();
    assert_check_times_out(client.cancel(ACCOUNT, id).await);
    shards.lock().events[500..].iter_mut().for_each(|event| event.stamp.height += 1);
    shards.lock().events[500].record = create_payment(id);
    // This call only has time to discard the checkpoint.
    assert_check_times_out(client.cancel(ACCOUNT, id).await);
    assert_eq!(client.cancel(ACCOUNT, id).await, Err(ClientError::NotPayer(create_payment(id))));
}

#[tokio::test(start_paused = true)]
async fn cancel_of_an_archived_id_searches_the_local_lines_before_it_fails() {
    let id = create_id(NOW_UNIX_MS - 3 * HOUR_MS);
    assert_credit_is_found(create_archived_shards(2), 100, id).await;
    let (result, _) = create_archived_shards(2).run_cancel(id).await;
    assert_check_needs_archive(result);
}

fn create_archived_shards(archive_latency_ms: u64) -> Shards {
    let events = create_events(200, 60_000);
    Shards { events, first_local_index: 100, archive_latency_ms, ..Shards::with_latency(2) }
}

#[tokio::test(start_paused = true)]
async fn cancel_of_a_recent_id_is_incomplete_without_the_archive() {
    let id = create_id(NOW_UNIX_MS);
    assert_check_needs_archive(create_archived_shards(2).run_cancel(id).await.0);
    assert_check_times_out(create_archived_shards(NO_RESPONSE_MS).run_cancel(id).await.0);
}

#[tokio::test(start_paused = true)]
async fn cancel_is_incomplete_if_a_hung_archive_hides_the_credit() {
    for (index, skew_hours) in [(0, 0), (100, 0), (150, 25)] {
        let mut shards = create_archived_shards(NO_RESPONSE_MS);
        let id = create_id(NOW_UNIX_MS + skew_hours * HOUR_MS);
        shards.events[index].record = create_payment(id);
        assert_check_times_out(shards.run_cancel(id).await.0);
    }
}

#[tokio::test(start_paused = true)]
async fn cancel_searches_every_local_line_while_the_archive_is_down() {
    for id in [create_id(NOW_UNIX_MS), TransferId::max()] {
        assert_credit_is_found(create_archived_shards(2), 100, id).await;
    }
    let (result, _) = create_archived_shards(2).run_cancel(TransferId::max()).await;
    assert_check_needs_archive(result);
}

/// Reads the feed from `cursor` until it has `event_count` events, in at most 20 pages.
async fn read_events(client: &Client, mut cursor: String, event_count: usize, wait: Duration) {
    let mut events = Vec::new();
    for _ in 0..20 {
        if let Ok(page) = client.get_feed_page(&cursor, 100, wait).await {
            events.extend(page.events);
            cursor = page.next_cursor;
        }
        if events.len() == event_count {
            return;
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    panic!("the feed delivered {} of {event_count} events with wait {wait:?}", events.len());
}

fn with_token(client: &Client, token: u8) -> Client {
    client.with_caller(Caller { token_digest: [token; 32], map_version: 1, connection_id: 0 })
}

#[tokio::test(start_paused = true)]
async fn waiting_feed_readers_share_their_reads() {
    const TOKEN_COUNT: u8 = 3;
    let (shards, client) = Shards::with_latency(2).start_cluster();
    let (mut cursor, events) = (String::new(), create_events(3, 1));
    for event_count in 1..=events.len() {
        *shards.lock() = Shards { events: events[..event_count].into(), ..Shards::with_latency(2) };
        // Brings every head up to date.
        client.get_feed_page(LATEST_FEED_CURSOR, 100, Duration::ZERO).await.unwrap();
        let read_page = async |index: u8| {
            let client = with_token(&client, index % TOKEN_COUNT);
            client.get_feed_page(&cursor, 100, Duration::from_secs(1)).await.unwrap()
        };
        let started_at = Instant::now();
        let pages = futures::future::join_all((0..200).map(read_page)).await;
        assert!(started_at.elapsed() <= Duration::from_millis(45));

        let expected = Vec::from_iter((0..SHARD_COUNT).map(|it| (it, events[event_count - 1])));
        assert!(pages.iter().all(|page| page.events == expected));
        let is_read = |query: &&HistoryQuery| matches!(query, HistoryQuery::GetEvents { .. });
        let read_count = shards.lock().queries.iter().filter(is_read).count() as u32;
        // One shard checks each token.
        assert_eq!(read_count, SHARD_COUNT - 1 + u32::from(TOKEN_COUNT));
        cursor = pages[0].next_cursor.clone();
    }
}

#[tokio::test(start_paused = true)]
async fn a_revoked_token_gets_no_events_from_the_feed_reads_of_another() {
    for shard_with_hung_archive in [None, Some(0)] {
        let events = create_events(3, 1);
        let shards = Shards { events, shard_with_hung_archive, ..Shards::with_latency(2) };
        let (_, client) = shards.start_cluster();
        let [valid, revoked] = [0, REVOKED_TOKEN].map(|token| with_token(&client, token));
        let (page, refusal) = tokio::join!(
            valid.get_feed_page("", 100, Duration::ZERO),
            revoked.get_feed_page("", 100, Duration::ZERO)
        );
        let available_count = SHARD_COUNT as usize - shard_with_hung_archive.iter().len();
        assert_eq!(page.unwrap().events.len(), 3 * available_count);
        assert_eq!(refusal, Err(ClientError::Request(RequestError::Unauthorized)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_read_from_before_a_call_does_not_answer_it() {
    let shards = Shards { events: create_events(3, 1), ..Shards::with_latency(2) };
    let (shards, client) = shards.start_cluster();
    // The page is full, so it is planned from the known heads.
    let read_page = async || client.get_feed_page("", 3, Duration::ZERO).await.unwrap().events;
    let first_events = read_page().await;
    tokio::time::sleep(Duration::from_millis(1)).await;
    shards.lock().events = create_events(3, 2);
    assert_ne!(read_page().await, first_events);
}

#[tokio::test(start_paused = true)]
async fn many_waiting_feed_readers_get_one_page_per_round_and_a_single_one_waits_for_none() {
    for (reader_count, expected_ms) in [(1, 0..10), (200, 40..50)] {
        let shards = Shards { events: create_events(3, 1), ..Shards::with_latency(2) };
        let (_, client) = shards.start_cluster();
        client.get_feed_page(LATEST_FEED_CURSOR, 100, Duration::ZERO).await.unwrap();
        let measure_third_page = async |_| {
            let read_page = || client.get_feed_page("", 100, Duration::from_secs(1));
            for _ in 0..2 {
                read_page().await.unwrap();
            }
            let started_at = Instant::now();
            assert_eq!(read_page().await.unwrap().events.len(), 3 * SHARD_COUNT as usize);
            started_at.elapsed().as_millis()
        };
        let durations_ms = futures::future::join_all((0..reader_count).map(measure_third_page));
        let duration_ms = durations_ms.await.into_iter().max().unwrap();
        assert!(expected_ms.contains(&duration_ms), "{duration_ms} ms for {reader_count} readers");
    }
}

#[tokio::test(start_paused = true)]
async fn the_feed_pages_of_one_round_end_at_the_same_cursor() {
    let events = create_events(4, 1);
    let shards = Shards { events: events[..2].into(), ..Shards::with_latency(2) };
    let (shards, client) = shards.start_cluster();
    let read_page = async |wait| client.get_feed_page("", 100, wait).await.unwrap().next_cursor;
    let wait = Duration::from_secs(1);
    // The second call of each reader ends just after a round has begun.
    for _ in 0..2 {
        futures::future::join_all((0..200).map(|_| read_page(wait))).await;
    }
    let mut late_reader = Box::pin(read_page(wait));
    assert!(futures::poll!(&mut late_reader).is_pending());
    let first_cursor = read_page(wait).await;
    shards.lock().events = events;
    assert_ne!(read_page(Duration::ZERO).await, first_cursor);
    assert_eq!(late_reader.await, first_cursor);
}

#[tokio::test(start_paused = true)]
async fn feed_delivers_the_events_of_shards_that_become_slow() {
    for latencies_ms in [[4000; _], [2, 2, 6000, 2]] {
        for wait in [Duration::ZERO, Duration::from_secs(5)] {
            let (shards, client) = Shards::with_latency(2).start_cluster();
            let cursor = client.get_feed_page("", 100, Duration::ZERO).await.unwrap().next_cursor;
            *shards.lock() =
                Shards { latencies_ms, events: create_events(3, 1), ..Shards::default() };
            read_events(&client, cursor, 3 * SHARD_COUNT as usize, wait).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn feed_of_a_new_client_catches_up_with_slow_shards() {
    let latencies_ms = [4000, 4500, 5000, 5500];
    let shards = Shards { latencies_ms, events: create_events(3, 1), ..Shards::default() };
    let (_, client) = shards.start_cluster();
    let page = client.get_feed_page(LATEST_FEED_CURSOR, 100, Duration::ZERO).await.unwrap();
    assert!(page.is_caught_up(), "{page:?}");
}

#[tokio::test(start_paused = true)]
async fn feed_lists_a_dead_shard_after_three_seconds() {
    let shards = Shards { latencies_ms: [2, 2, NO_RESPONSE_MS, 2], ..Shards::default() };
    let (start, (_, client)) = (Instant::now(), shards.start_cluster());
    let page = client.get_feed_page("", 100, Duration::ZERO).await.unwrap();
    assert_eq!((page.unavailable_shards, start.elapsed().as_secs()), (vec![2], 3));
}

#[tokio::test(start_paused = true)]
async fn feed_lists_a_dead_shard_after_three_seconds_in_each_outage() {
    let (shards, client) = Shards::with_latency(2).start_cluster();
    let cursor = client.get_feed_page("", 100, Duration::ZERO).await.unwrap().next_cursor;
    for outage_index in 0..3 {
        shards.lock().closed_shard = Some(2);
        let start = Instant::now();
        let page = client.get_feed_page(&cursor, 100, Duration::ZERO).await.unwrap();
        let actual = (page.unavailable_shards, start.elapsed().as_secs());
        assert_eq!(actual, (vec![2], 3), "outage_index is {outage_index}");
        tokio::time::sleep(Duration::from_secs(3)).await;
        shards.lock().closed_shard = None;
        tokio::time::sleep(Duration::from_secs(5)).await;
    }
}

/// Closes shard 2 for `duration_s`, and returns 5 s after that.
async fn run_outage(shards: &Mutex<Shards>, duration_s: u64) {
    shards.lock().closed_shard = Some(2);
    tokio::time::sleep(Duration::from_secs(duration_s)).await;
    shards.lock().closed_shard = None;
    tokio::time::sleep(Duration::from_secs(5)).await;
}

async fn assert_outage_is_listed_after_three_seconds(shards: &Mutex<Shards>, client: &Client) {
    shards.lock().closed_shard = Some(2);
    let start = Instant::now();
    let page = client.get_feed_page("", 100, Duration::ZERO).await.unwrap();
    assert_eq!((page.unavailable_shards, start.elapsed().as_secs()), (vec![2], 3));
}

#[tokio::test(start_paused = true)]
async fn feed_measures_latency_again_after_a_first_read_in_an_outage() {
    let (shards, client) = Shards::with_latency(2).start_cluster();
    let read = client.get_feed_page("", 100, Duration::ZERO);
    let ((), page) = futures::future::join(run_outage(&shards, 6), read).await;
    assert_eq!(page.unwrap().unavailable_shards, [2]);
    assert_outage_is_listed_after_three_seconds(&shards, &client).await;
}

#[tokio::test(start_paused = true)]
async fn feed_measures_latency_again_after_a_failed_read() {
    let shards = Shards { events: create_events(3, 1), ..Shards::with_latency(2) };
    let ((shards, client), wait) = (shards.start_cluster(), Duration::from_secs(20));
    client.get_feed_page("", 100, Duration::ZERO).await.unwrap();
    let reads = async {
        let page = client.get_feed_page("", 100, wait).await.unwrap();
        assert_eq!(page.unavailable_shards, [2]);
        read_events(&client, page.next_cursor, 3, wait).await;
    };
    futures::future::join(run_outage(&shards, 9), reads).await;
    assert_outage_is_listed_after_three_seconds(&shards, &client).await;
}

#[tokio::test(start_paused = true)]
async fn feed_waits_for_a_hung_archive_only_once_and_resumes_when_it_answers() {
    let events = create_events(200, 1);
    let (shards, client) =
        Shards { events: events[..3].into(), ..Shards::with_latency(2) }.start_cluster();
    let page = client.get_feed_page(LATEST_FEED_CURSOR, 100, Duration::ZERO).await.unwrap();
    let mut recent_cursor = page.next_cursor;
    shards.lock().shard_with_hung_archive = Some(2);
    let mut cursor = client.get_feed_page("", 100, Duration::ZERO).await.unwrap().next_cursor;
    for &event in &events[3..] {
        shards.lock().events.push(event);
        let start = Instant::now();
        let page = client.get_feed_page(&cursor, 100, Duration::ZERO).await.unwrap();
        assert_eq!((page.events.len(), page.unavailable_shards), (3, vec![2]));
        assert!(start.elapsed() < Duration::from_millis(100), "took {:?}", start.elapsed());
        cursor = page.next_cursor;
        // A reader that needs no archive still gets that shard's events.
        let page = client.get_feed_page(&recent_cursor, 100, Duration::ZERO).await.unwrap();
        assert_eq!((page.events.len(), page.unavailable_shards), (4, vec![]));
        recent_cursor = page.next_cursor;
        tokio::time::sleep(Duration::from_millis(400)).await;
    }

    shards.lock().shard_with_hung_archive = None;
    let start = Instant::now();
    let page = client.get_feed_page(&cursor, 1000, Duration::from_secs(20)).await.unwrap();
    assert_eq!((page.events.len(), page.unavailable_shards), (200, vec![]));
    assert!(start.elapsed() < Duration::from_secs(4), "took {:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn feed_from_latest_keeps_the_positions_of_available_shards() {
    let (shards, client) = Shards::with_latency(2).start_cluster();
    let resolution = client.wait_for_latest_feed_cursor(0..client.get_shard_count(), |shard| {
        assert_eq!(shard, 2);
        shards.lock().events = create_events(1, 1);
    });
    let ((), cursor) = futures::future::join(run_outage(&shards, 25), resolution).await;
    let page = client.get_feed_page(&cursor.unwrap(), 100, Duration::ZERO).await.unwrap();
    assert_eq!(Vec::from_iter(page.events.iter().map(|&(shard, _)| shard)), [0, 1, 3]);
}

#[tokio::test(start_paused = true)]
async fn trace_tells_a_slow_destination_from_one_without_a_leader() {
    let trace_payment = async |latency_ms, shards_without_followers| {
        let (events, latencies_ms) = (create_events(1, 1), [2, latency_ms, 2, 2]);
        let (start, id) = (Instant::now(), events[0].record.id);
        let shards = Shards { events, latencies_ms, shards_without_followers, ..Shards::default() };
        let trace = shards.start_cluster().1.trace(PAYER, id).await.unwrap().unwrap();
        (trace.stage, start.elapsed())
    };
    let (stage, _) = trace_payment(3600, vec![]).await;
    assert_eq!(stage, TraceStage::InOutbox { receipts_ahead: 0, blocks_left_max: 0 });
    let (stage, duration) = trace_payment(NO_RESPONSE_MS, vec![1]).await;
    assert_eq!(stage, TraceStage::DestinationUnavailable);
    assert!(duration < Duration::from_millis(2100), "duration is {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn trace_is_not_credited_while_the_source_says_saved() {
    let events = create_events(1, 1);
    let (id, peer) = (events[0].record.id, get_shard(PAYER, SHARD_COUNT));
    let pairs = vec![PairStatus { peer, next_expected: 1, ..Default::default() }];
    let (_, client) = Shards { events, pairs, ..Shards::with_latency(2) }.start_cluster();
    let trace = client.trace(PAYER, id).await.unwrap().unwrap();
    assert_eq!(trace.stage, TraceStage::Queued { receipts_ahead: 0, blocks_left_max: 0 });
}

#[tokio::test(start_paused = true)]
async fn the_status_of_a_closed_shard_is_read_after_it_has_refused_a_request() {
    let (_, client) = Shards { closed_shard: Some(1), ..Shards::with_latency(2) }.start_cluster();
    assert!(client.cancel_as_payer(ACCOUNT, create_id(NOW_UNIX_MS)).await.is_err());
    assert_eq!(client.get_shard_status(1).await.unwrap().leader, 0);
}

#[tokio::test(start_paused = true)]
async fn a_timeout_reports_the_refusal_of_a_closed_shard_unless_it_has_since_stopped_answering() {
    for (latency_ms, expected) in [
        (2, "shard 1 was still unavailable at the timeout: the shard is closed"),
        (NO_RESPONSE_MS, "shard 1 gave no answer before the timeout"),
    ] {
        let (shards, client) =
            Shards { closed_shard: Some(1), ..Shards::with_latency(2) }.start_cluster();
        let set_latency = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            shards.lock().latencies_ms[1] = latency_ms;
        };
        let start = Instant::now();
        let (result, ()) = tokio::join!(client.get_account(ACCOUNT), set_latency);
        let error = result.unwrap_err();
        assert!(matches!(error, ClientError::Timeout { shard: 1, .. }), "{error:?}");
        assert!(error.to_string().starts_with(expected), "{error}");
        assert_eq!(start.elapsed(), DEFAULT_TIMEOUT);
    }
}

#[tokio::test(start_paused = true)]
async fn a_transfer_from_a_closed_shard_reports_shard_unavailable() {
    let (_, client) = Shards { closed_shard: Some(1), ..Shards::with_latency(2) }.start_cluster();
    let transfers = vec![mock::create_transfer(ACCOUNT, 1)];
    let results = client.transfer(transfers, Wait::Saved).await.unwrap();
    assert_eq!(results, [TransferResult::Unknown { reason: UnknownReason::ShardUnavailable }]);
}
