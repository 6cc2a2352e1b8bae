//! Tracks the leader of each shard.
//!
//! When a leader fails or stalls, one search per shard probes the replicas with a small read,
//! while the shard's requests wait. A request is abandoned only once another node has answered as
//! leader, so a slow leader causes no resends, and an election causes one resend per request.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{
    LedgerOperation, NodeId, Operation, Request, RequestError, Response, ShardId,
};
use foldhash::HashMap;
use futures::future::{BoxFuture, Shared, WeakShared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::ClientError;
use crate::pool::Pool;

/// A request that is outstanding for this long has its leader verified.
pub const STALL_INTERVAL: Duration = Duration::from_millis(250);

/// How long a stalled leader has to answer a probe before the other replicas are probed too. The
/// time for which it has answered nothing at all counts toward that, down to the minimum.
const FOLLOWER_PROBE_DELAY: Duration = Duration::from_millis(150);
const FOLLOWER_PROBE_DELAY_MIN: Duration = Duration::from_millis(25);

/// The delay between probes of one node is a tenth of the search's age, within these limits.
const PROBE_DELAY_MIN: Duration = Duration::from_millis(5);
const PROBE_DELAY_MAX: Duration = Duration::from_millis(250);

/// An unanswered probe is repeated, so that one lost request cannot stall a search for good.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// A leader that has not answered a search's probe for this long may be dead.
const STALLED_SEARCH_AGE: Duration = Duration::from_millis(500);

/// A search lasts this long even without subscribers, since their deadlines may be shorter than it.
const SEARCH_TIME_MIN: Duration = Duration::from_secs(1);

const MAP_REFRESH_INTERVAL: Duration = Duration::from_millis(500);

pub struct Router {
    pub pool: Pool,
    routes: Vec<Route>,
    next_map_refresh: Mutex<Instant>,
    /// With the time since `created_at`, it selects the member that searches ask for a hint.
    hint_source_offset: u16,
    created_at: Instant,
}

struct Route {
    /// `None` from the leader's failure until a search finds the next one.
    leader: watch::Sender<Option<NodeId>>,
    search: Mutex<SearchState>,
    outage_probes: Mutex<HashMap<NodeId, WeakShared<Probe>>>,
}

type Probe = BoxFuture<'static, (NodeId, Option<Result<Response, ClientError>>)>;

#[derive(Clone, Copy)]
enum SearchState {
    Running { started_at: Instant },
    Idle { next_verification: Instant },
}

/// Dropping it ends the shard's search, so that one whose runtime has ended blocks no later one.
struct Search {
    router: Arc<Router>,
    shard: ShardId,
    found: Option<NodeId>,
}

impl Search {
    async fn run(mut self) {
        let route = &self.router.routes[self.shard as usize];
        self.found = tokio::select! {
            leader = self.router.find_leader(self.shard) => Some(leader),
            () = sleep(SEARCH_TIME_MIN).then(|()| route.leader.closed()) => None,
        };
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        let (route, found) = (&self.router.routes[self.shard as usize], self.found);
        // Publishing under the lock keeps a failure from being reported to a finished search.
        let mut search = route.search.lock();
        *search = SearchState::Idle { next_verification: Instant::now() + STALL_INTERVAL };
        if found.is_some() {
            route.leader.send_if_modified(|leader| std::mem::replace(leader, found) != found);
        }
    }
}

impl Router {
    pub fn new(pool: Pool) -> Self {
        let now = Instant::now();
        let create_route = |nodes: &Vec<NodeId>| Route {
            leader: watch::Sender::new(nodes.first().copied()),
            search: Mutex::new(SearchState::Idle { next_verification: now }),
            outage_probes: Mutex::default(),
        };
        let routes = pool.get_map().placement.iter().map(create_route).collect();
        Self {
            pool,
            routes,
            next_map_refresh: Mutex::new(now),
            hint_source_offset: rand::random(),
            created_at: now,
        }
    }

    pub fn get_shard_count(&self) -> u32 {
        self.routes.len() as u32
    }

    /// Returns the node that is believed to lead `shard`.
    pub fn get_leader(&self, shard: ShardId) -> Option<NodeId> {
        *self.routes[shard as usize].leader.borrow()
    }

    /// Whether `shard` has no known leader, or one that answers no probe.
    pub fn is_stalled(&self, shard: ShardId) -> bool {
        self.get_leader(shard).is_none()
            || matches!(*self.routes[shard as usize].search.lock(),
                SearchState::Running { started_at } if started_at.elapsed() >= STALLED_SEARCH_AGE)
    }

    /// After [`SEARCH_TIME_MIN`], a search runs only while the shard has a subscriber.
    pub fn subscribe_to_leader(&self, shard: ShardId) -> watch::Receiver<Option<NodeId>> {
        self.routes[shard as usize].leader.subscribe()
    }

    /// Replaces the leader with `hint`, unless another request has already replaced `failed`.
    pub fn report_failure(&self, shard: ShardId, failed: NodeId, hint: Option<NodeId>) {
        self.routes[shard as usize].leader.send_if_modified(|leader| {
            let is_current = *leader == Some(failed);
            if is_current {
                *leader = hint.filter(|&hint| hint != failed);
            }
            is_current
        });
    }

    /// Starts a search, unless one is running or a recent one confirmed the leader.
    pub fn start_search(self: &Arc<Self>, shard: ShardId) {
        let route = &self.routes[shard as usize];
        let mut search = route.search.lock();
        if let SearchState::Idle { next_verification } = *search
            && (route.leader.borrow().is_none() || Instant::now() >= next_verification)
        {
            *search = SearchState::Running { started_at: Instant::now() };
            // A runtime that is ending drops the task at once.
            drop(search);
            tokio::spawn(Search { router: Arc::clone(self), shard, found: None }.run());
        }
    }

    /// Keeps one probe outstanding at each candidate, so a silent node delays no other.
    async fn find_leader(self: &Arc<Self>, shard: ShardId) -> NodeId {
        let started_at = Instant::now();
        let route = &self.routes[shard as usize];
        let suspect = *route.leader.borrow();
        let last_response = suspect.and_then(|node| self.pool.get_last_response_time(node));
        let follower_delay = FOLLOWER_PROBE_DELAY
            .saturating_sub(last_response.map_or(Duration::ZERO, |it| it.elapsed()))
            .max(FOLLOWER_PROBE_DELAY_MIN);
        let mut candidates = Vec::new();
        let mut probes = FuturesUnordered::new();
        let mut hint = suspect;
        let mut hint_probes = FuturesUnordered::new();
        let mut has_replica_answered = false;
        let mut map_refresh = Box::pin(sleep(MAP_REFRESH_INTERVAL));
        loop {
            let map = self.pool.get_map();
            for &node in hint.iter().chain(map.get_replica_nodes(shard)) {
                if !candidates.contains(&node) {
                    candidates.push(node);
                    let is_deferred = suspect.is_some() && hint != Some(node);
                    let delay = if is_deferred { follower_delay } else { Duration::ZERO };
                    probes.push(self.probe_candidate(shard, node, delay));
                }
            }
            let (node, result) = tokio::select! {
                Some(probe) = probes.next() => probe,
                Some(leader) = hint_probes.next() => {
                    hint = Option::filter(leader, |node| !candidates.contains(node)).or(hint);
                    continue;
                }
                () = &mut map_refresh => {
                    self.start_map_refresh();
                    if !std::mem::take(&mut has_replica_answered) {
                        hint_probes.push(self.fetch_leader_hint(shard));
                    }
                    map_refresh.as_mut().reset(Instant::now() + MAP_REFRESH_INTERVAL);
                    continue;
                }
            };
            match result {
                Some(Ok(_)) => return node,
                Some(Err(ClientError::Request(RequestError::NotLeader { leader }))) => {
                    (hint, has_replica_answered) = (leader, true);
                    if leader.is_some_and(|leader| !map.is_member(leader)) {
                        self.start_map_refresh();
                    }
                }
                // These say nothing about leadership, but waiting requests must get to see them.
                Some(Err(ClientError::Request(
                    RequestError::Overloaded | RequestError::Unauthorized,
                ))) if route.leader.borrow().is_none() => return node,
                // A probe waits for a commit, which can take longer on slow disks.
                None if hint == Some(node) && route.leader.borrow().is_none() => return node,
                _ => {}
            }
            let delay = (started_at.elapsed() / 10).clamp(PROBE_DELAY_MIN, PROBE_DELAY_MAX);
            probes.push(self.probe_candidate(shard, node, delay));
        }
    }

    /// Asks a member outside the shard's placement for its leader, which after a recovery can be
    /// outside it too. The members take turns, and all shards share one, to limit the connections.
    async fn fetch_leader_hint(&self, shard: ShardId) -> Option<NodeId> {
        let map = self.pool.get_map();
        let members = Vec::from_iter(map.get_members().map(|(node, _)| node));
        let interval_count = self.created_at.elapsed().div_duration_f64(MAP_REFRESH_INTERVAL);
        let offset =
            (usize::from(self.hint_source_offset) + interval_count as usize) % members.len();
        let mut nodes = members[offset..].iter().chain(&members[..offset]);
        let &node = nodes.find(|node| !map.get_replica_nodes(shard).contains(node))?;
        match self.probe_node(shard, node, Duration::ZERO).await.1? {
            Ok(_) => Some(node),
            Err(ClientError::Request(RequestError::NotLeader { leader })) => leader,
            Err(_) => None,
        }
    }

    /// Returns once the shard has had neither a named leader nor a majority to elect one for
    /// `timeout`, or its leader refuses requests. A replica that does not lead answers without a
    /// commit, so this tells a dead shard from a slow one.
    pub async fn wait_for_outage(self: &Arc<Self>, shard: ShardId, timeout: Duration) {
        let probe_node = |node| self.join_outage_probe(shard, node);
        let map = self.pool.get_map();
        let nodes = map.get_replica_nodes(shard);
        let mut probes = FuturesUnordered::from_iter(nodes.iter().copied().map(probe_node));
        let (mut named_leader, mut failed_nodes) = (None, BTreeSet::new());
        let mut deadline = Instant::now() + timeout;
        loop {
            let Ok(Some((node, result))) = timeout_at(deadline, probes.next()).await else {
                match self.get_majority_response_time(nodes, &failed_nodes) {
                    Some(time) if time + timeout > deadline => deadline = time + timeout,
                    _ => return,
                }
                continue;
            };
            match result {
                Some(Ok(_)) => {
                    failed_nodes.remove(&node);
                    (named_leader, deadline) = (Some(node), Instant::now() + timeout);
                }
                Some(Err(ClientError::Request(RequestError::NotLeader { leader }))) => {
                    failed_nodes.remove(&node);
                    named_leader = leader;
                    if leader.is_some() {
                        deadline = Instant::now() + timeout;
                    }
                }
                Some(Err(ClientError::Request(RequestError::Overloaded))) => {
                    failed_nodes.remove(&node);
                }
                Some(Err(ClientError::Request(RequestError::Unavailable(_))))
                    if named_leader == Some(node) =>
                {
                    return;
                }
                Some(Err(_)) => {
                    failed_nodes.insert(node);
                }
                None => {}
            }
            probes.push(probe_node(node));
        }
    }

    /// Returns the latest time since which a majority of `nodes` have answered, not counting
    /// `failed_nodes`. Other shards' responses count, since a probe can be queued behind them.
    fn get_majority_response_time(
        &self,
        nodes: &[NodeId],
        failed_nodes: &BTreeSet<NodeId>,
    ) -> Option<Instant> {
        let candidates = nodes.iter().filter(|node| !failed_nodes.contains(node));
        let mut times =
            Vec::from_iter(candidates.filter_map(|&node| self.pool.get_last_response_time(node)));
        times.sort_unstable();
        times.into_iter().nth_back(nodes.len() / 2)
    }

    /// Concurrent callers share one probe of each replica, so that they add no load to a slow shard.
    fn join_outage_probe(self: &Arc<Self>, shard: ShardId, node: NodeId) -> Shared<Probe> {
        let mut probes = self.routes[shard as usize].outage_probes.lock();
        let current = probes.get(&node).and_then(WeakShared::upgrade);
        current.filter(|probe| probe.peek().is_none()).unwrap_or_else(|| {
            let router = Arc::clone(self);
            let probe = async move { router.probe_node(shard, node, STALL_INTERVAL).await };
            let probe = probe.boxed().shared();
            probes.insert(node, probe.downgrade().expect("the probe has not been polled"));
            probe
        })
    }

    /// Like [`Self::probe_node`], but also confirms the leader of a closed shard, which refuses
    /// every read but that of its status.
    async fn probe_candidate(
        &self,
        shard: ShardId,
        node: NodeId,
        delay: Duration,
    ) -> (NodeId, Option<Result<Response, ClientError>>) {
        match self.probe_node(shard, node, delay).await {
            (_, Some(Err(ClientError::Request(RequestError::Unavailable(_))))) => {
                let request = Request::Shard { shard, operation: Operation::GetShardStatus };
                (node, timeout(PROBE_TIMEOUT, self.pool.fetch_response(node, request)).await.ok())
            }
            outcome => outcome,
        }
    }

    /// Sends a read with an empty result, which only a confirmed leader answers. `None` is a timeout.
    async fn probe_node(
        &self,
        shard: ShardId,
        node: NodeId,
        delay: Duration,
    ) -> (NodeId, Option<Result<Response, ClientError>>) {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let operation = Operation::Ledger(LedgerOperation::GetBlocks { first_height: u64::MAX });
        let response = self.pool.fetch_probe_response(node, shard, operation);
        (node, timeout(PROBE_TIMEOUT, response).await.ok())
    }

    /// Asks a random member for its map, in case a shard has moved to other nodes. If it gives
    /// none, asks an endpoint, since every known member may have been replaced.
    fn start_map_refresh(self: &Arc<Self>) {
        let mut next_map_refresh = self.next_map_refresh.lock();
        if Instant::now() < *next_map_refresh {
            return;
        }
        *next_map_refresh = Instant::now() + MAP_REFRESH_INTERVAL / 2;
        let Some((node, _)) = self.pool.get_map().get_members().choose(&mut rand::rng()) else {
            return;
        };
        let router = Arc::clone(self);
        tokio::spawn(async move {
            let response = router.pool.fetch_response(node, Request::GetClusterMap);
            match timeout(PROBE_TIMEOUT, response).await {
                Ok(Ok(Response::ClusterMap(map))) => router.pool.set_map(map),
                _ => router.pool.refresh_map_from_endpoint().await,
            }
        });
    }
}
