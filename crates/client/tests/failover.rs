//! Routing and resends against a mock cluster. Time is virtual, so every delay is exact.

mod mock;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bursa_client::protocol::*;
use bursa_client::{Client, ClientError, Connection, Connector, DEFAULT_TIMEOUT, Revocation};
use futures::future::{BoxFuture, join_all, try_join_all};
use mock::{MapFailover, MockCluster, create_credited, create_transfer, create_updates};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

const SAVED: TransferResult = TransferResult::Saved { fee: 7, sequence: 0, replayed: false };
const CONGESTED: TransferResult = TransferResult::RetryLater {
    reason: RetryReason::Congested,
    current_fee: 0,
    retry_after_ms: 500,
};
const NOT_LEADER: Response = Response::Failed(RequestError::NotLeader { leader: None });

/// Sends one transfer, which the mock credits with a fee of 7.
fn spawn_transfer(client: &Client) -> JoinHandle<Result<TransferResult, ClientError>> {
    let client = client.clone();
    tokio::spawn(async move {
        Ok(client.transfer(vec![create_transfer(0, 7)], Wait::Credited).await?[0])
    })
}

async fn sleep_ms(milliseconds: u64) {
    sleep(Duration::from_millis(milliseconds)).await;
}

fn get_attempt_nodes(cluster: &MockCluster) -> Vec<NodeId> {
    cluster.lock_state().attempts.iter().map(|&(node, _)| node).collect()
}

#[tokio::test(start_paused = true)]
async fn a_large_call_is_split_by_shard_and_answered_in_order() {
    let (cluster, client) = MockCluster::start();
    let amounts = 0..100_000;
    let transfers = amounts.clone().map(|amount| create_transfer(amount % 7, amount)).collect();
    let results = client.transfer(transfers, Wait::Saved).await.unwrap();
    assert_eq!(results, Vec::from_iter(amounts.map(create_credited)));
    // The batches of a shard share a connection, however many they are.
    assert_eq!(cluster.lock_state().connect_count, 4);
    assert_eq!(client.transfer(Vec::new(), Wait::Saved).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_leader_hint_is_followed_and_remembered() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().leader = Some(2);
    for _ in 0..2 {
        assert_eq!(spawn_transfer(&client).await.unwrap(), Ok(create_credited(7)));
    }
    assert_eq!(get_attempt_nodes(&cluster), [0, 2, 2]);
}

#[tokio::test(start_paused = true)]
async fn after_a_kill_each_request_is_resent_once_and_promptly() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().nodes[0].is_silent = true;
    let calls = Vec::from_iter((0..1000).map(|_| spawn_transfer(&client)));
    sleep_ms(10).await;
    cluster.kill_node(0);
    // The followers keep naming the dead node until the election ends.
    sleep_ms(100).await;
    cluster.lock_state().leader = Some(1);
    let elected_at = Instant::now();
    for call in calls {
        assert_eq!(call.await.unwrap(), Ok(create_credited(7)));
    }
    assert!(elected_at.elapsed() <= Duration::from_millis(20), "{:?}", elected_at.elapsed());
    let state = cluster.lock_state();
    assert_eq!(state.attempts.len(), 2000);
    assert!(state.request_count < 2050, "{} requests", state.request_count);
    assert!(state.connect_count < 10, "{} connections", state.connect_count);
}

#[tokio::test(start_paused = true)]
async fn a_silent_leader_is_left_once_another_node_leads() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().nodes[0].is_silent = true;
    let call = spawn_transfer(&client);
    sleep_ms(800).await;
    cluster.lock_state().leader = Some(2);
    let elected_at = Instant::now();
    assert_eq!(call.await.unwrap(), Ok(create_credited(7)));
    assert!(elected_at.elapsed() <= Duration::from_millis(70), "{:?}", elected_at.elapsed());
    assert_eq!(get_attempt_nodes(&cluster), [0, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_credit_causes_no_resend_and_stays_saved() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().scripts.push_back(vec![create_updates([(0, SAVED)], &[], false)]);
    assert_eq!(
        spawn_transfer(&client.with_timeout(DEFAULT_TIMEOUT * 10)).await.unwrap(),
        Ok(SAVED)
    );
    assert_eq!(get_attempt_nodes(&cluster), [0]);
    assert_eq!(cluster.lock_state().connect_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_saved_transfer_never_becomes_unknown() {
    let (cluster, client) = MockCluster::start();
    let unknown = TransferResult::Unknown { reason: UnknownReason::Timeout };
    cluster.lock_state().scripts.extend([
        vec![create_updates([(0, SAVED)], &[], false), NOT_LEADER],
        vec![create_updates([(0, unknown)], &[], true)],
        vec![],
    ]);
    let call = spawn_transfer(&client);
    sleep_ms(100).await;
    cluster.kill_node(0);
    assert_eq!(call.await.unwrap(), Ok(SAVED));
    assert_eq!(get_attempt_nodes(&cluster), [0, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_resend_carries_only_open_transfers_and_reports_each_stage_once() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().scripts.extend([
        vec![create_updates([(0, CONGESTED), (2, SAVED)], &[], false), NOT_LEADER],
        vec![
            create_updates([(0, SAVED), (1, create_credited(7))], &[], false),
            create_updates([], &[0], true),
        ],
    ]);
    let transfers = Vec::from_iter((1..=3).map(|amount| create_transfer(0, amount)));
    let mut reported = Vec::new();
    let on_updates = |updates| reported.push(Response::Transfers(updates));
    client.stream_transfers(0, transfers.clone(), Wait::Credited, on_updates).await.unwrap();
    let expected = [
        create_updates([(0, CONGESTED), (2, SAVED)], &[], false),
        create_updates([(1, SAVED)], &[2], false),
        create_updates([], &[1], true),
    ];
    assert_eq!(reported, expected);
    assert_eq!(cluster.lock_state().attempts[1].1, transfers[1..]);
}

#[tokio::test(start_paused = true)]
async fn retry_later_does_not_hide_an_unanswered_attempt() {
    let (cluster, client) = MockCluster::start();
    let refusal = || vec![create_updates([(0, CONGESTED)], &[], true)];
    cluster.lock_state().scripts.extend([vec![], refusal(), vec![NOT_LEADER], refusal()]);
    let call = spawn_transfer(&client);
    sleep_ms(10).await;
    cluster.close_connections(0);
    assert_eq!(call.await.unwrap(), Ok(TransferResult::Unknown { reason: UnknownReason::Timeout }));
    // A node that answers `NotLeader` has dropped the attempt, so this refusal is the whole truth.
    assert_eq!(spawn_transfer(&client).await.unwrap(), Ok(CONGESTED));
}

#[tokio::test(start_paused = true)]
async fn contradictory_responses_are_an_error() {
    let scripts = [
        vec![create_updates([(1, SAVED)], &[], true)],
        vec![create_updates([], &[0], true)],
        vec![create_updates([(0, SAVED), (0, CONGESTED)], &[], true)],
        vec![Response::Blocks(Vec::new())],
    ];
    for script in scripts {
        let (cluster, client) = MockCluster::start();
        cluster.lock_state().scripts.push_back(script);
        let result = spawn_transfer(&client).await.unwrap();
        assert!(matches!(result, Err(ClientError::Protocol(_))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_end_with_their_reason_after_few_requests() {
    let create_unknown = |reason| Ok(TransferResult::Unknown { reason });
    let cases = [
        (RequestError::Overloaded, create_unknown(UnknownReason::Overloaded), 70),
        (RequestError::NotLeader { leader: Some(1) }, create_unknown(UnknownReason::NoLeader), 300),
        (RequestError::Unauthorized, Err(RequestError::Unauthorized.into()), 1),
    ];
    for (refusal, expected, request_count_max) in cases {
        let (cluster, client) = MockCluster::start();
        cluster.lock_state().nodes.iter_mut().for_each(|node| node.refusal = Some(refusal.clone()));
        assert_eq!(spawn_transfer(&client).await.unwrap(), expected);
        // The search must stop with its last request.
        sleep(DEFAULT_TIMEOUT * 10).await;
        let request_count = cluster.lock_state().request_count;
        assert!(request_count <= request_count_max, "{refusal}: {request_count} requests");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shed_transfer_is_resent_after_the_hint_unless_the_caller_declines_to_wait() {
    let (cluster, client) = MockCluster::start();
    let shed = vec![Response::Failed(RequestError::Shed { retry_after_ms: 800 })];
    cluster.lock_state().scripts.extend([shed.clone(), shed.clone()]);
    let started_at = Instant::now();
    assert_eq!(spawn_transfer(&client).await.unwrap(), Ok(create_credited(7)));
    assert!((1600..2020).contains(&started_at.elapsed().as_millis()), "{:?}", started_at.elapsed());

    cluster.lock_state().scripts.push_back(shed);
    let client = client.with_overload_timeout(Duration::ZERO);
    let outcomes = client.submit_transfers(vec![create_transfer(0, 7)], Wait::Saved).await.unwrap();
    let overloaded = TransferResult::Unknown { reason: UnknownReason::Overloaded };
    assert_eq!((outcomes.results, outcomes.retry_after_ms), (vec![overloaded], 800));
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_does_not_answer_delays_no_other_and_dropped_calls_free_its_window() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().scripts.extend(vec![Vec::new(); 4]);
    let spawn_batch = || {
        let client = client.with_overload_timeout(Duration::ZERO);
        let transfers = vec![create_transfer(0, 7); BATCH_LENGTH_MAX];
        tokio::spawn(async move { client.transfer(transfers, Wait::Saved).await.unwrap()[0] })
    };
    let unanswered = [(); 4].map(|()| spawn_batch());
    sleep_ms(10).await;
    let (queued, started_at) = (spawn_batch(), Instant::now());
    let results = client.transfer(vec![create_transfer(1, 7)], Wait::Saved).await;
    assert_eq!(results, Ok(vec![create_credited(7)]));
    assert!(started_at.elapsed() < Duration::from_millis(10));
    assert_eq!(
        queued.await.unwrap(),
        TransferResult::Unknown { reason: UnknownReason::Overloaded }
    );
    assert!(started_at.elapsed() < Duration::from_millis(1010));

    unanswered.iter().for_each(JoinHandle::abort);
    sleep_ms(1).await;
    assert_eq!(spawn_batch().await.unwrap(), create_credited(7));
}

#[tokio::test(start_paused = true)]
async fn a_shard_is_found_after_all_its_replicas_have_moved() {
    let (cluster, client) = MockCluster::start();
    {
        let mut state = cluster.lock_state();
        state.map.version = 2;
        state.map.placement.fill(vec![3, 4, 5]);
        state.leader = Some(4);
    }
    assert_eq!(spawn_transfer(&client).await.unwrap(), Ok(create_credited(7)));
    assert_eq!(client.get_map().version, 2);
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_drops_every_packet_is_replaced() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().nodes[0].is_silent = true;
    let call = spawn_transfer(&client.with_timeout(DEFAULT_TIMEOUT * 2));
    sleep(DEFAULT_TIMEOUT / 2).await;
    cluster.lock_state().nodes[0].is_silent = false;
    assert_eq!(call.await.unwrap(), Ok(create_credited(7)));
}

#[tokio::test(start_paused = true)]
async fn blocked_connections_to_a_leader_are_replaced_by_one_that_answers() {
    let (cluster, client) = MockCluster::start();
    let calls = [1, 2000].map(|transfer_count| is_batch_credited(&client, transfer_count));
    let (results, ()) = tokio::join!(futures::future::join_all(calls), block_connections(&cluster));
    assert_eq!(results, [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_blocked_connection_for_large_batches_is_replaced_although_the_other_one_works() {
    let (cluster, client) = MockCluster::start();
    let (is_credited, ()) =
        tokio::join!(is_batch_credited(&client, 2000), block_connections(&cluster));
    assert!(is_credited, "a large batch times out on its blocked connection");
}

#[tokio::test(start_paused = true)]
async fn a_large_batch_that_a_responsive_leader_holds_is_not_resent() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().scripts.push_back(Vec::new());
    assert!(!is_batch_credited(&client, 2000).await);
    assert_eq!(get_attempt_nodes(&cluster), [0]);
}

/// A slow path looks like a blocked one until a batch has passed it.
#[tokio::test(start_paused = true)]
async fn a_slow_connection_for_large_batches_is_replaced_only_once() {
    let (cluster, client) = MockCluster::start();
    let connector = DelayingConnector { cluster: cluster.clone(), connect_count: 0.into() };
    let client = Client::with_connector(client.get_map(), Arc::new(connector));
    client.get_blocks(0, 0).await.unwrap();
    assert!(is_batch_credited(&client, 2000).await);
    assert_eq!(get_attempt_nodes(&cluster), [0, 0]);
}

/// Every connection but the first delivers its responses after 4 s.
struct DelayingConnector {
    cluster: MockCluster,
    connect_count: AtomicU32,
}

impl Connector for DelayingConnector {
    fn connect(&self, node: NodeId, info: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        let delay_ms = 4000 * u64::from(self.connect_count.fetch_add(1, Ordering::Relaxed) > 0);
        let connection = self.cluster.connect(node, info);
        Box::pin(async move {
            let Connection { requests, responses: mut source } = connection.await?;
            let (sender, responses) = tokio::sync::mpsc::channel(64);
            tokio::spawn(async move {
                sleep_ms(delay_ms).await;
                while let Some(frame) = source.recv().await
                    && sender.send(frame).await.is_ok()
                {}
            });
            Ok(Connection { requests, responses })
        })
    }
}

#[tokio::test(start_paused = true)]
async fn calls_with_short_deadlines_leave_a_silent_leader() {
    for is_dropped in [true, false] {
        let (cluster, client) = MockCluster::start();
        client.get_blocks(0, 0).await.unwrap();
        cluster.lock_state().nodes[0].is_silent = true;
        cluster.lock_state().leader = Some(1);
        let deadline = Duration::from_millis(20);
        let client = client.with_timeout(if is_dropped { DEFAULT_TIMEOUT } else { deadline });
        let is_answered = async || {
            tokio::time::timeout(2 * deadline, client.get_blocks(0, 0)).await == Ok(Ok(Vec::new()))
        };
        assert!(!is_answered().await);
        sleep_ms(500).await;
        assert!(is_answered().await, "is_dropped is {is_dropped}");
    }
}

#[test]
fn a_client_outlives_the_runtime_of_its_connections_and_searches() {
    let create_runtime = || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap()
    };
    let (cluster, client) = create_runtime().block_on(async {
        let (cluster, client) = MockCluster::start();
        cluster.lock_state().leader = None;
        client.with_timeout(Duration::from_millis(100)).get_blocks(0, 0).await.unwrap_err();
        (cluster, client)
    });
    cluster.lock_state().leader = Some(1);
    assert_eq!(create_runtime().block_on(client.get_blocks(0, 0)), Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_slow_leader_keeps_its_connection() {
    let (cluster, client) = MockCluster::start();
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.lock_state().shard_handler = Some(Box::new(move |node, _, operation| {
        if *operation == Operation::Ledger(LedgerOperation::GetBlocks { first_height: 0 }) {
            sender.send(node).unwrap();
        }
        match node {
            0 => (Duration::from_millis(1900), Response::Blocks(Vec::new())),
            _ => (Duration::ZERO, Response::Failed(RequestError::NotLeader { leader: Some(0) })),
        }
    }));
    for _ in 0..5 {
        assert_eq!(client.get_blocks(0, 0).await, Ok(Vec::new()));
    }
    assert_eq!(Vec::from_iter(receiver.try_iter()), [0; 5]);
}

async fn is_batch_credited(client: &Client, transfer_count: usize) -> bool {
    let transfers = (0..transfer_count).map(|_| create_transfer(0, 7)).collect();
    client.transfer(transfers, Wait::Credited).await == Ok(vec![create_credited(7); transfer_count])
}

/// The connections that carry a request to node 0 within 10 ms stay silent. A new one works, as a
/// gateway's does through a tunnel.
fn block_connections(cluster: &MockCluster) -> impl Future<Output = ()> {
    cluster.lock_state().nodes[0].is_silent = true;
    async {
        sleep_ms(10).await;
        cluster.lock_state().nodes[0].is_silent = false;
    }
}

#[tokio::test(start_paused = true)]
async fn a_map_update_whose_response_is_lost_commits_once() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().loses_map_response = true;
    let (first, second) =
        tokio::join!(client.create_token("a", Scope::Read), client.create_token("b", Scope::Read));
    let map = client.fetch_map().await.unwrap();
    let digests = Vec::from_iter(map.tokens[1..].iter().map(|token| token.digest));
    assert_eq!(
        digests,
        [first, second].map(|token| bursa_client::get_token_digest(&token.unwrap()))
    );
    assert_eq!(map.version, 3);
}

fn move_replica(map: &mut ClusterMap) {
    map.placement[1].rotate_left(1);
}

/// Drains node 5 through `failover`, and returns the result and the node's final state.
async fn drain_node_through_failover(
    failover: MapFailover,
) -> (Result<(), ClientError>, NodeState) {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().map_failover = Some(failover);
    let result = client.update_map(|map| {
        if !map.is_member(5) {
            return Err("node 5 is not a member".into());
        }
        map.nodes[5].state = NodeState::Draining;
        Ok(())
    });
    (result.await.map(drop), cluster.lock_state().map.nodes[5].state)
}

#[tokio::test(start_paused = true)]
async fn a_map_update_whose_response_is_lost_does_not_undo_a_later_one() {
    let cases: [(fn(&mut ClusterMap), _); 2] = [
        (|map| map.nodes[5].state = NodeState::Active, NodeState::Active),
        (|map| map.nodes[5].state = NodeState::Removed, NodeState::Removed),
    ];
    for (change, expected_state) in cases {
        let failover = MapFailover { is_update_committed: true, later_changes: vec![change] };
        let expected_error = ClientError::OutcomeUnknown(RequestError::VersionConflict);
        let outcome = drain_node_through_failover(failover).await;
        assert_eq!(outcome, (Err(expected_error), expected_state));
    }
}

#[tokio::test(start_paused = true)]
async fn a_map_update_succeeds_after_a_failover_if_the_map_shows_its_outcome() {
    for (is_update_committed, change_count) in [(true, 0), (true, 5), (false, 0), (false, 1)] {
        let failover =
            MapFailover { is_update_committed, later_changes: vec![move_replica; change_count] };
        assert_eq!(drain_node_through_failover(failover).await, (Ok(()), NodeState::Draining));
    }
}

#[tokio::test(start_paused = true)]
async fn token_writes_succeed_after_a_failover_and_several_later_updates() {
    let (cluster, client) = MockCluster::start();
    let create_failover =
        || Some(MapFailover { is_update_committed: false, later_changes: vec![move_replica; 5] });
    cluster.lock_state().map_failover = create_failover();
    client.create_token("shop", Scope::Read).await.unwrap();
    cluster.lock_state().map_failover = create_failover();
    assert_ne!(client.revoke_token("shop").await.unwrap(), Revocation::NotFound);
    assert_eq!(client.list_tokens().await.unwrap().len(), 1);
}

const UNAUTHORIZED: Response = Response::Failed(RequestError::Unauthorized);
const REFUSED: TransferResult = TransferResult::Unknown { reason: UnknownReason::Refused };
const TIMED_OUT: TransferResult = TransferResult::Unknown { reason: UnknownReason::Timeout };

#[tokio::test(start_paused = true)]
async fn a_revocation_does_not_replace_what_a_call_knows() {
    let cases = [
        (vec![create_updates([(0, SAVED)], &[], true)], SAVED),
        (vec![create_updates([(0, SAVED)], &[], false), NOT_LEADER], SAVED),
        (vec![NOT_LEADER], REFUSED),
    ];
    for (script, expected) in cases {
        let (cluster, client) = MockCluster::start();
        cluster.lock_state().scripts.extend([script, vec![UNAUTHORIZED]]);
        assert_eq!(spawn_transfer(&client).await.unwrap(), Ok(expected));
    }
    // A node that was never reached has saved nothing.
    let (cluster, client) = MockCluster::start();
    cluster.kill_node(0);
    cluster.lock_state().leader = Some(1);
    cluster.lock_state().scripts.push_back(vec![UNAUTHORIZED]);
    assert_eq!(spawn_transfer(&client).await.unwrap(), Err(RequestError::Unauthorized.into()));
}

#[tokio::test(start_paused = true)]
async fn a_refusal_by_one_shard_keeps_the_results_of_another() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().scripts.push_back(vec![UNAUTHORIZED]);
    let transfers = vec![create_transfer(0, 7), create_transfer(1, 7)];
    let results = client.transfer(transfers, Wait::Saved).await.unwrap();
    assert!(results.contains(&REFUSED) && results.contains(&create_credited(7)), "{results:?}");

    let created = CreatedAccount { id: 0, replayed: false, status: AccountStatus::Open };
    let scripts = [vec![Response::AccountsCreated(vec![created])], vec![UNAUTHORIZED]];
    cluster.lock_state().write_scripts.extend(scripts);
    let result = client.create_accounts(vec!["a".into(), "b".into()]).await;
    assert_eq!(result, Err(ClientError::OutcomeUnknown(RequestError::Unauthorized)));
}

#[tokio::test(start_paused = true)]
async fn a_refused_write_is_unknown_while_an_earlier_attempt_may_have_effect() {
    let unknown_account = RequestError::UnknownAccount(0);
    let cases = [
        (vec![], unknown_account.clone(), true),
        (vec![NOT_LEADER], RequestError::Unauthorized, true),
        (vec![NOT_LEADER], RequestError::LimitsVersionConflict(0), true),
        // The dropped attempt can no longer land, and would have shown in this answer.
        (vec![NOT_LEADER], unknown_account, false),
    ];
    for (script, refusal, is_unknown) in cases {
        let (cluster, client) = MockCluster::start();
        cluster
            .lock_state()
            .write_scripts
            .extend([script, vec![Response::Failed(refusal.clone())]]);
        let call = tokio::spawn(async move { client.cancel(0, TransferId::nil()).await });
        sleep_ms(100).await;
        cluster.close_connections(0);
        let expected = if is_unknown { ClientError::OutcomeUnknown } else { ClientError::Request };
        assert_eq!(call.await.unwrap(), Err(expected(refusal)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_payroll_write_is_unknown_after_a_dropped_attempt() {
    let refusal = Response::Payroll(PayrollResponse::Refused(RunRefusal::RevisionConflict));
    for scripts in [vec![vec![refusal.clone()]], vec![vec![NOT_LEADER], vec![refusal]]] {
        let (cluster, client) = MockCluster::start();
        let is_unknown = scripts.len() > 1;
        cluster.lock_state().write_scripts.extend(scripts);
        let terms = DraftTerms { row_count: 1, expected_total: 1, execute_at_ms: None, max_fee: 0 };
        match client.create_payroll_client(0, "march").open_draft(terms, false, 0).await {
            Err(ClientError::OutcomeUnknown(_)) => assert!(is_unknown),
            result => {
                assert_eq!((result, is_unknown), (Ok(Err(RunRefusal::RevisionConflict)), false))
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_is_refused_whole_if_one_transfer_needs_a_later_cluster_version() {
    let (cluster, client) = MockCluster::start();
    {
        let map = &mut cluster.lock_state().map;
        (map.cluster_version, map.target_cluster_version) = (ClusterVersion(7), ClusterVersion(7));
        map.version += 1;
    }
    client.fetch_map().await.unwrap();
    let mut transfers = [0, 1].map(|payer| DetailedTransfer::from(create_transfer(payer, 7)));
    transfers[0].details.code = Some(1);
    let result = client.transfer_detailed(transfers.into(), Wait::Saved).await;
    let (required, active) = (ClusterVersion(8), ClusterVersion(7));
    assert_eq!(result, Err(RequestError::VersionInactive { required, active }.into()));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_for_a_dead_shard_does_not_hold_up_the_next() {
    let all_saved = create_updates((0..BATCH_LENGTH_MAX as u32).map(|it| (it, SAVED)), &[], false);
    for (script, first_result) in [(vec![all_saved], SAVED), (Vec::new(), TIMED_OUT)] {
        let (cluster, client) = MockCluster::start();
        cluster.lock_state().scripts.push_back(script);
        let transfers = Vec::from_iter((0..20_000).map(|_| create_transfer(0, 7)));
        let results = client.transfer(transfers, Wait::Credited).await.unwrap();
        assert_eq!((results[0], results[19_999]), (first_result, create_credited(7)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_token_creation_cannot_follow_a_revocation_that_found_no_token() {
    let (cluster, client) = MockCluster::start();
    let mut delayed = cluster.lock_state().map.clone();
    delayed.version += 1;
    delayed.add_token(TokenInfo::new("shop".into(), Scope::Admin, [1; 32]));
    assert_eq!(client.revoke_token("shop").await, Ok(Revocation::NotFound));
    let result = client.execute(0, Operation::UpdateClusterMap(delayed.into())).await;
    assert_eq!(result, Err(RequestError::VersionConflict.into()));

    let conflict = ClientError::from(RequestError::VersionConflict);
    let creation = client.create_token_at_version("shop", Scope::Read, None, Some(1)).await;
    assert_eq!(creation, Err(conflict.clone()));
    assert_eq!(client.revoke_token_at_version("admin", Some(1)).await, Err(conflict));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a token write times out while later ones commit")]
async fn known_issue_a_token_write_starves_behind_later_ones() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().map_conflict_count = 200;
    let result = client.create_token("shop", Scope::Read).await;
    assert!(result.is_ok(), "a token write times out while later ones commit");
}

#[tokio::test(start_paused = true)]
async fn concurrent_token_writes_of_one_client_commit_in_order_without_a_conflict() {
    let (cluster, client) = MockCluster::start();
    let names = Vec::from_iter((0..64).map(|index| format!("shop-{index}")));
    let creations = names.iter().map(|name| client.create_token(name, Scope::Read));
    try_join_all(creations).await.unwrap();
    let state = cluster.lock_state();
    assert!(state.map.tokens[1..].iter().map(|token| &token.name).eq(&names));
    assert_eq!(state.request_count, 2 * names.len());
}

#[tokio::test(start_paused = true)]
async fn queued_token_writes_end_at_their_own_timeout() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().leader = None;
    let start = Instant::now();
    let revoke_after = async |delay| {
        sleep(delay).await;
        assert_eq!(client.revoke_token("shop").await, Ok(Revocation::NotRecorded));
        assert!(start.elapsed() < delay + DEFAULT_TIMEOUT + Duration::from_secs(1));
    };
    join_all([0, 0, 3, 6].map(Duration::from_secs).map(&revoke_after)).await;
    cluster.lock_state().leader = Some(0);
    assert_eq!(client.revoke_token("shop").await, Ok(Revocation::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_revocation_that_was_not_sent_says_so() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().leader = None;
    assert_eq!(client.revoke_token("shop").await, Ok(Revocation::NotRecorded));
}

#[tokio::test(start_paused = true)]
async fn an_unfreeze_keeps_its_version_once_an_attempt_is_in_doubt() {
    let (cluster, client) = MockCluster::start();
    let conflict = RequestError::FreezeVersionConflict(0);
    let refusal = || vec![Response::Failed(conflict.clone())];
    cluster.lock_state().write_scripts.extend([refusal(), vec![NOT_LEADER], refusal()]);
    assert_eq!(client.set_frozen(0, false).await, Err(ClientError::OutcomeUnknown(conflict)));
    let expected = [0, 1, 1].map(|freeze_version| {
        Operation::Ledger(LedgerOperation::SetFrozen { account: 0, frozen: false, freeze_version })
    });
    assert_eq!(cluster.lock_state().scripted_writes, expected);
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_is_found_although_its_responses_outlast_a_probe() {
    let (cluster, client) = MockCluster::start();
    let election_end = Instant::now() + Duration::from_millis(500);
    cluster.lock_state().shard_handler = Some(Box::new(move |node, _, _| {
        let leader = (Instant::now() >= election_end).then_some(1);
        match leader == Some(node) {
            true => (Duration::from_secs(4), Response::Blocks(Vec::new())),
            false => (Duration::ZERO, Response::Failed(RequestError::NotLeader { leader })),
        }
    }));
    for _ in 0..3 {
        assert_eq!(client.get_blocks(0, 0).await, Ok(Vec::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_outside_the_placement_is_found_while_the_placed_nodes_are_down_or_silent() {
    // An announced leader is named by the first member that is asked.
    for (is_leader_announced, timeout_ms) in [(true, 1000), (false, 4000)] {
        for (leader, is_silent) in (3..6).flat_map(|leader| [(leader, false), (leader, true)]) {
            let (cluster, client) = MockCluster::start();
            for node in &mut cluster.lock_state().nodes[..3] {
                (node.is_silent, node.is_down) = (is_silent, !is_silent);
            }
            cluster.lock_state().leader = Some(leader);
            cluster.lock_state().is_leader_announced = is_leader_announced;
            let client = client.with_timeout(Duration::from_millis(timeout_ms));
            assert_eq!(client.get_blocks(0, 0).await, Ok(Vec::new()));
        }
    }
}
