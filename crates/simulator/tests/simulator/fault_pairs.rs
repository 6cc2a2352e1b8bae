//! Pairs of lasting faults under a steady load. Unlike the seeds' faults they never end, so every
//! requirement here holds while they last.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, HealthVerdict, MemberStatus, NodeId, NodeState, Operation,
    ReplicaCount, ShardId, Wait,
};
use bursa_simulator::{Stop, create_node_info};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::scenario::{Scenario, create_options};

const SEND_INTERVAL: Duration = Duration::from_millis(20);
const DEAD_NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// The verdict can lag a blocked link by this much.
const DETECTION_DURATION: Duration = Duration::from_secs(2);

/// A leader whose node is no outlier steps down after 5 s without a commit.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);

/// After that, a shard with a healthy majority saves a transfer in every interval of this length.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(4);

/// Longer than a node's first backoff, after which it would be handed its leaderships again.
const QUIET_DURATION: Duration = Duration::from_secs(40);
const SETTLING_TIMEOUT: Duration = Duration::from_secs(240);

#[derive(Clone, Debug)]
pub enum Fault {
    Dead(NodeId, Stop),
    /// A node is added, and never starts. The first nodes of a cluster serve only once all have started.
    NeverDeployed(NodeId),
    HungDisk(NodeId),
    SlowDisk(NodeId, Duration),
    Link {
        nodes: [NodeId; 2],
        is_one_way: bool,
        is_rejecting: bool,
    },
    /// The round trip between `nodes` and all others. If it rises after the start, it counts as a fault.
    Distance {
        nodes: BTreeSet<NodeId>,
        round_trip: Duration,
        is_initial: bool,
    },
}

pub struct FaultRun {
    pub scenario: Scenario,
    faults: Vec<Fault>,
    send_count: u64,
}

impl Fault {
    fn draw(node_count: NodeId, rng: &mut StdRng) -> Self {
        let node = rng.random_range(0..node_count);
        match rng.random_range(0..9) {
            0 => Self::Dead(node, *[Stop::Kill, Stop::PowerLoss].choose(rng).unwrap()),
            1 => Self::NeverDeployed(node_count),
            2 | 3 => Self::HungDisk(node),
            4 => Self::SlowDisk(node, Duration::from_millis(rng.random_range(100..1500))),
            5..=7 => Self::Link {
                nodes: [node, (node + rng.random_range(1..node_count)) % node_count],
                is_one_way: rng.random_ratio(1, 3),
                is_rejecting: rng.random(),
            },
            _ => Self::Distance {
                nodes: BTreeSet::from([node, rng.random_range(0..node_count)]),
                round_trip: Duration::from_millis(rng.random_range(20..=250)),
                is_initial: rng.random_ratio(2, 3),
            },
        }
    }

    fn is_initial(&self) -> bool {
        matches!(self, Self::Distance { is_initial: true, .. })
    }

    /// Returns the node whose replicas must be rebuilt elsewhere.
    fn get_lost_node(&self) -> Option<NodeId> {
        match *self {
            Self::Dead(node, _) | Self::NeverDeployed(node) | Self::HungDisk(node) => Some(node),
            _ => None,
        }
    }

    fn get_unhealthy_node(&self) -> Option<NodeId> {
        if let Self::SlowDisk(node, _) = *self { Some(node) } else { self.get_lost_node() }
    }
}

impl FaultRun {
    /// Returns before the first elections.
    pub fn new(shard_count: u32, node_count: u32, replica_count: ReplicaCount, seed: u64) -> Self {
        let mut options = create_options(shard_count, node_count);
        (options.seed, options.replica_count) = (seed, replica_count);
        options.ledger.block_interval_ms = 500;
        options.node.dead_node_timeout = DEAD_NODE_TIMEOUT;
        options.node.history.segment_length = 256;
        (options.node.log_cache_bytes, options.node.wal_bytes_max) = (256 << 10, 4 << 20);
        options.local_history_mib = seed.is_multiple_of(3).then_some(1);
        Self { scenario: Scenario::without_waiting(options), faults: Vec::new(), send_count: 0 }
    }

    pub fn inject_fault(&mut self, fault: Fault) {
        if let Fault::NeverDeployed(node) = fault {
            if !self.update_map(|map| {
                map.nodes.extend((map.nodes.len() as NodeId..=node).map(create_node_info))
            }) {
                return;
            }
            self.scenario.cluster.reinstall_node(node);
        }
        let cluster = &mut self.scenario.cluster;
        match fault {
            Fault::Dead(node, stop) => cluster.stop_node(node, stop),
            Fault::NeverDeployed(node) => cluster.stop_node(node, Stop::PowerLoss),
            Fault::HungDisk(node) => cluster.set_disk_stalled(node, true),
            Fault::SlowDisk(node, delay) => cluster.set_append_delay(node, delay),
            Fault::Link { nodes: [node, peer], is_one_way, is_rejecting } => {
                let links = [(node, peer), (peer, node)];
                for &(sender, receiver) in &links[..if is_one_way { 1 } else { 2 }] {
                    cluster.network.set_blocked(sender, receiver, true);
                    cluster
                        .network
                        .rejecting_links
                        .extend(is_rejecting.then_some((sender, receiver)));
                }
            }
            Fault::Distance { ref nodes, round_trip, .. } => {
                for other in cluster.get_node_ids().filter(|it| !nodes.contains(it)) {
                    for link in nodes.iter().flat_map(|&node| [(node, other), (other, node)]) {
                        let delay = cluster.network.link_delays.entry(link).or_default();
                        *delay = (*delay).max(round_trip / 2);
                    }
                }
            }
        }
        self.faults.push(fault);
    }

    /// Returns whether the change was committed, which needs a majority of the map's shard.
    pub fn update_map(&mut self, change: impl Fn(&mut ClusterMap)) -> bool {
        let deadline = self.scenario.get_time() + FAILOVER_TIMEOUT;
        while self.scenario.get_time() < deadline {
            let mut map = ClusterMap::clone(self.scenario.cluster.get_map());
            change(&mut map);
            if map == **self.scenario.cluster.get_map() {
                return true;
            }
            map.version += 1;
            self.scenario.send(CLUSTER_MAP_SHARD, Operation::UpdateClusterMap(Arc::new(map)));
            self.run_load(10 * SEND_INTERVAL);
        }
        false
    }

    /// Pays on each shard in turn, alternately within it and to the next shard.
    pub fn run_load(&mut self, duration: Duration) {
        let shard_count = self.list_shards().len() as u64;
        for _ in 0..duration.div_duration_f64(SEND_INTERVAL) as u64 {
            let (payer, round) = (self.send_count % shard_count, self.send_count / shard_count);
            let payee = shard_count + (payer + round % 2) % shard_count;
            let transfers = self.scenario.create_transfers(payer, payee, 1);
            self.scenario.send_transfers(&transfers, Wait::Saved);
            self.send_count += 1;
            let limit = self.scenario.get_time() + SEND_INTERVAL;
            while self.scenario.run_until_completion(limit).unwrap().is_some() {}
        }
        self.scenario.check_roles().unwrap();
    }

    /// Runs the load for [`COMMIT_TIMEOUT`], in which each of `shards` must commit.
    #[track_caller]
    pub fn assert_commits(&mut self, shards: &[ShardId]) {
        let count_events = |run: &Self| {
            Vec::from_iter(shards.iter().map(|&it| run.scenario.checker.model.get_version(it)))
        };
        let event_counts = count_events(self);
        self.run_load(COMMIT_TIMEOUT);
        for ((&shard, before), after) in shards.iter().zip(event_counts).zip(count_events(self)) {
            assert!(after > before, "no commit on {}", self.describe_shard(shard));
        }
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        Vec::from_iter(0..self.scenario.cluster.get_map().ledger.shard_count)
    }

    pub fn list_terms(&self, shards: &[ShardId]) -> Vec<Option<u64>> {
        let get_term = |&shard| self.scenario.get_replicas(shard).iter().map(|it| it.1.term).max();
        shards.iter().map(get_term).collect()
    }

    fn get_members(&self, shard: ShardId) -> Option<Vec<MemberStatus>> {
        let leader = self.scenario.cluster.find_leader(shard)?;
        Some(self.scenario.get_replica(leader, shard).members)
    }

    pub fn get_voters(&self, shard: ShardId) -> Option<Vec<NodeId>> {
        Some(self.get_members(shard)?.iter().filter(|it| it.voter).map(|it| it.node).collect())
    }

    fn describe_shard(&self, shard: ShardId) -> String {
        let replicas = self.scenario.get_replicas(shard);
        format!(
            "shard {shard} at {:?}, placed on {:?}, with replicas {:?} and members {:?}",
            self.scenario.get_time(),
            self.scenario.cluster.get_map().get_replica_nodes(shard),
            Vec::from_iter(replicas.iter().map(|(node, it)| (node, it.role, it.term))),
            self.get_members(shard),
        )
    }

    fn is_healthy(&self, node: NodeId) -> bool {
        self.faults.iter().all(|fault| fault.get_unhealthy_node() != Some(node))
    }

    fn is_connected(&self, node: NodeId, peer: NodeId) -> bool {
        let network = &self.scenario.cluster.network;
        !network.is_blocked(node, peer) && !network.is_blocked(peer, node)
    }

    fn has_healthy_majority(&self, voters: &[NodeId]) -> bool {
        (0..1_u32 << voters.len()).any(|mask| {
            let nodes =
                (0..).zip(voters).filter(|(index, _)| mask >> index & 1 == 1).map(|it| *it.1);
            let is_usable =
                |node| self.is_healthy(node) && nodes.clone().all(|it| self.is_connected(node, it));
            2 * nodes.clone().count() > voters.len() && nodes.clone().all(is_usable)
        })
    }

    /// As `drain-node` decides, which also needs a target for each replica.
    fn can_drain(&self, node: NodeId) -> bool {
        let map = self.scenario.cluster.get_map();
        let is_running = |&it: &NodeId| it != node && self.scenario.cluster.get_node(it).is_some();
        map.list_active_nodes().filter(is_running).count() >= map.get_replica_count().get()
            && map.get_assigned_shards(node).all(|shard| {
                let members = self.get_members(shard).unwrap_or_default();
                let others =
                    members.iter().filter(|it| it.node != node && it.voter && it.caught_up);
                2 * others.count() > members.len()
            })
    }

    fn must_leave(&self, node: NodeId) -> bool {
        self.scenario.cluster.get_map().nodes[node as usize].state != NodeState::Active
            || self.faults.iter().any(|fault| fault.get_lost_node() == Some(node))
    }

    /// Whether a lost or draining node still votes in `shard`, although healthy nodes could replace it.
    fn is_repair_pending(&self, shard: ShardId) -> bool {
        let map = self.scenario.cluster.get_map();
        let Some(voters) = self.get_voters(shard) else { return true };
        let mut nodes = Vec::from_iter(voters.iter().copied().filter(|&it| !self.must_leave(it)));
        let is_complete = nodes.len() == voters.len();
        for spare in map.list_active_nodes().filter(|&it| self.is_healthy(it)) {
            if nodes.iter().all(|&it| it != spare && self.is_connected(it, spare)) {
                nodes.push(spare);
            }
        }
        !is_complete && nodes.len() >= map.get_replica_count().get()
    }

    /// A node deletes a replica once every voter knows of its replacement, and their leader says so.
    fn assert_drained_nodes_are_empty(&self) {
        let cluster = &self.scenario.cluster;
        let is_lost = |node| self.faults.iter().any(|fault| fault.get_lost_node() == Some(node));
        for node in cluster.get_node_ids().filter(|&it| self.must_leave(it) && !is_lost(it)) {
            for replica in cluster.get_node_status(node).unwrap().replicas {
                let nodes = cluster.get_map().get_replica_nodes(replica.shard);
                let voters = self.get_voters(replica.shard).unwrap_or_default();
                let is_usable = |&it: &NodeId| {
                    !self.must_leave(it)
                        // The only target may be too slow to catch up.
                        && (self.is_healthy(it) || voters.contains(&it))
                        && nodes.iter().chain([&node]).all(|&peer| self.is_connected(it, peer))
                };
                let description = self.describe_shard(replica.shard);
                assert!(!nodes.iter().all(is_usable), "node {node} keeps {description}");
            }
        }
    }

    /// If the verdict is `healthy`, kills as many nodes as it allows, requires that every shard goes on,
    /// and returns true.
    fn kill_nodes_if_healthy(&mut self, rng: &mut StdRng) -> bool {
        if self.scenario.get_health().verdict != HealthVerdict::Healthy {
            return false;
        }
        let map = self.scenario.cluster.get_map().clone();
        let nodes = map.get_members().map(|(node, _)| node);
        for node in nodes.choose_multiple(rng, map.get_replica_count().get() / 2) {
            println!("the verdict is healthy, so node {node} is killed");
            self.inject_fault(Fault::Dead(
                node,
                *[Stop::Kill, Stop::PowerLoss].choose(rng).unwrap(),
            ));
        }
        self.run_load(FAILOVER_TIMEOUT);
        (0..3).for_each(|_| self.assert_commits(&self.list_shards()));
        true
    }
}

fn run_seed(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (node_count, shard_count) = (rng.random_range(3..=9), rng.random_range(1..=12));
    let replica_count =
        if node_count >= 5 && rng.random() { ReplicaCount::Five } else { ReplicaCount::Three };
    let mut faults = [0, 1].map(|_| Fault::draw(node_count, rng));
    faults.sort_by_key(|fault| !fault.is_initial());
    if let [Fault::NeverDeployed(_), Fault::NeverDeployed(node)] = &mut faults {
        *node += 1;
    }
    println!(
        "seed {seed}: {node_count} nodes, {shard_count} x {replica_count} replicas, {faults:?}"
    );

    let mut run = FaultRun::new(shard_count, node_count, replica_count, seed);
    let mut voters = run.scenario.cluster.get_map().placement.clone();
    for fault in faults {
        if !fault.is_initial() {
            let delay_min_ms = if run.send_count == 0 { 3000 } else { 0 };
            run.run_load(Duration::from_millis(delay_min_ms + rng.random_range(0..8000)));
            for (shard, voters) in (0..).zip(&mut voters) {
                *voters = run.get_voters(shard).unwrap_or(voters.clone());
            }
        }
        run.inject_fault(fault);
    }
    let mut shards = run.list_shards();
    shards.retain(|&shard| run.has_healthy_majority(&voters[shard as usize]));

    run.run_load(DETECTION_DURATION);
    if rng.random_ratio(1, 4) && run.kill_nodes_if_healthy(rng) {
        return;
    }
    let can_repair = shards.contains(&CLUSTER_MAP_SHARD);
    let unhealthy_nodes = run.faults.iter().filter_map(Fault::get_unhealthy_node);
    let node = unhealthy_nodes.chain([rng.random_range(0..node_count)]).choose(rng).unwrap();
    if can_repair && rng.random() && run.can_drain(node) {
        println!("node {node} is drained");
        assert!(run.update_map(|map| map.nodes[node as usize].state = NodeState::Draining));
    }
    run.run_load(FAILOVER_TIMEOUT - DETECTION_DURATION);

    let get_state =
        |run: &FaultRun| (run.scenario.cluster.get_map().version, run.list_terms(&shards));
    let deadline = run.scenario.get_time() + SETTLING_TIMEOUT;
    let (mut state, mut changed_at) = (get_state(&run), run.scenario.get_time());
    while run.scenario.get_time() < changed_at + QUIET_DURATION {
        run.assert_commits(&shards);
        let next_state = get_state(&run);
        if next_state != state {
            changed_at = run.scenario.get_time();
            assert!(
                changed_at < deadline,
                "the map version or a term keeps rising: {state:?}, {next_state:?}"
            );
            state = next_state;
        }
    }
    if can_repair {
        for &shard in &shards {
            assert!(!run.is_repair_pending(shard), "no repair of {}", run.describe_shard(shard));
        }
        run.assert_drained_nodes_are_empty();
        // The operator removes what is lost and replaced, so that the verdict can be `healthy` again.
        let is_empty = |node| {
            run.scenario.cluster.get_map().get_assigned_shards(node).next().is_none()
                && (0..shard_count)
                    .all(|it| run.get_voters(it).is_some_and(|it| !it.contains(&node)))
        };
        let nodes = run.scenario.cluster.get_node_ids();
        for node in Vec::from_iter(nodes.filter(|&it| run.must_leave(it) && is_empty(it))) {
            run.scenario.cluster.stop_node(node, Stop::Kill);
            assert!(run.update_map(|map| map.nodes[node as usize].state = NodeState::Removed));
        }
        run.run_load(DETECTION_DURATION);
    }
    run.kill_nodes_if_healthy(rng);
}

macro_rules! define_seed_tests {
    ($($name:ident: $seeds:expr,)*) => {$(
        #[test]
        fn $name() {
            ($seeds).for_each(run_seed);
        }
    )*};
}

define_seed_tests! {
    seeds_0_to_9: 0..10,
    seeds_10_to_19: 10..20,
    seeds_20_to_29: 20..30,
    seeds_30_to_39: 30..40,
    a_new_replica_serves_at_once_beside_a_dead_shard: [43, 241].into_iter(),
    a_voter_that_cannot_reach_its_successor_is_replaced_despite_an_archive: [60, 243].into_iter(),
    a_voter_that_cannot_hear_its_leader_is_replaced_despite_an_archive: [954].into_iter(),
    a_copy_moves_on_from_a_target_that_is_too_slow_to_catch_up: [913, 1253].into_iter(),
}

/// Runs the seeds of `BURSA_FAULT_PAIR_SEEDS`, such as `100..2000`, and lists all that fail.
#[test]
#[ignore = "a long search"]
fn further_seeds() {
    let seeds = std::env::var("BURSA_FAULT_PAIR_SEEDS").unwrap_or("40..400".into());
    let (start, end) = seeds.split_once("..").expect("BURSA_FAULT_PAIR_SEEDS is START..END");
    let seeds = start.parse().unwrap()..end.parse().unwrap();
    let has_failed = |&seed: &u64| std::panic::catch_unwind(|| run_seed(seed)).is_err();
    assert_eq!(Vec::from_iter(seeds.filter(has_failed)), [0_u64; 0]);
}
