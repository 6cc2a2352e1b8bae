//! A drill on a copy of one node's files, in an isolated network.

use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::{DiskImage, StoreFault};
use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, NodeId, Operation, Request, ShardId, ShardSurvey,
};
use bursa_replica::get_recovery_epoch;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Cluster, Stop};

/// For the boot before the recovery, and again for the recovery.
const DRILL_STEP_DURATION: Duration = Duration::from_secs(2);

const FENCE_DURATION: Duration = Duration::from_millis(200);

pub struct RecoveredClone {
    pub node: NodeId,
    pub image: DiskImage,
    /// The recovery epoch of each shard that it has recovered.
    pub epochs: Vec<(ShardId, u64)>,
    /// What it can read of its histories. A shard sweeps a closing account by itself, also in a drill.
    pub events: Vec<bursa_protocol::Event>,
    /// The simulated time at which the drill ends. The cluster must run until then.
    pub end_time: Duration,
}

impl Cluster {
    /// Exchanges the disk and the process of `node` with those in `other`, which has the same time.
    /// Each process must be stopped, or paused for long enough to have deferred all its events.
    pub fn swap_machine(&mut self, other: &mut Self, node: NodeId) {
        assert_eq!(self.now, other.now, "`other` must have the same simulated time");
        std::mem::swap(&mut self.machines[node as usize], &mut other.machines[node as usize]);
    }

    /// Runs `recover-shard --all` on a copy of `node`, with that node's clock, and leaves this
    /// cluster as it is.
    pub fn recover_clone(&self, node: NodeId) -> RecoveredClone {
        self.recover_clone_after(node, Duration::ZERO)
    }

    /// Like [`Self::recover_clone`], but the copy is started `delay` after it was made.
    pub fn recover_clone_after(&self, node: NodeId, delay: Duration) -> RecoveredClone {
        self.run_drill(&[node], delay).take_clone(node)
    }

    /// Recovers copies of all nodes together, applies `change` to their map, and returns that of `node`.
    pub fn recover_clone_with_map(
        &self,
        node: NodeId,
        change: impl FnOnce(&mut ClusterMap),
    ) -> RecoveredClone {
        let mut drill = self.run_drill(&Vec::from_iter(self.get_node_ids()), Duration::ZERO);
        drill.run_unobserved(5 * DRILL_STEP_DURATION);
        let mut map = ClusterMap::clone(&drill.map);
        map.version += 1;
        change(&mut map);
        let (shard, map) = (CLUSTER_MAP_SHARD, Arc::new(map));
        let leader = drill.find_leader(shard).expect("the drill has recovered the map's shard");
        let operation = Operation::UpdateClusterMap(map.clone());
        drill.send_request(leader, Request::Shard { shard, operation });
        drill.run_unobserved(DRILL_STEP_DURATION);
        assert_eq!(drill.get_node(node).expect("the clone runs").get_map(), &map);
        drill.take_clone(node)
    }

    fn run_drill(&self, nodes: &[NodeId], delay: Duration) -> Self {
        let mut drill = Self::new(self.options.clone());
        drill.add_missing_machines(&self.map);
        drill.get_node_ids().for_each(|node| drill.stop_node(node, Stop::PowerLoss));
        drill.store.set_fault(Some(StoreFault::Down));
        drill.run_unobserved(self.now + delay);
        drill.rng = StdRng::seed_from_u64(self.now.as_nanos() as u64);
        for &node in nodes {
            let (machine, original) =
                (&mut drill.machines[node as usize], &self.machines[node as usize]);
            machine.wall_clock_offset_ms = original.wall_clock_offset_ms;
            machine.disk.copy_image(original.disk.get_image());
            drill.start_node(node);
        }
        drill.run_unobserved(DRILL_STEP_DURATION);

        let get_status = |&node| drill.get_node_status(node).expect("the clone runs");
        let statuses = Vec::from_iter(nodes.iter().map(get_status));
        let plan_recovery = |shard| {
            ShardSurvey::new(&self.map, shard, &statuses).plan_recovery(None, drill.rng.random())
        };
        let commands = Vec::from_iter((0..self.map.ledger.shard_count).filter_map(plan_recovery));
        for (node, request) in commands.iter().flat_map(|command| command.list_fence_requests()) {
            drill.send_request(node, request);
        }
        drill.run_unobserved(FENCE_DURATION);
        for command in commands {
            drill.send_request(command.node, command.create_recovery_request());
        }
        drill.run_unobserved(DRILL_STEP_DURATION - FENCE_DURATION);
        drill
    }

    fn take_clone(mut self, node: NodeId) -> RecoveredClone {
        let shards = 0..self.map.ledger.shard_count;
        while self.get_node(node).is_some_and(|it| shards.clone().any(|s| it.is_running_step(s))) {
            self.run_unobserved(Duration::from_micros(100));
        }
        let histories = shards.filter_map(|shard| self.get_node(node)?.get_history(shard));
        let events = Vec::from_iter(histories.flat_map(|history| {
            (0..history.get_event_count())
                .rev()
                .map_while(move |it| history.get_events(it, 1).ok()?.pop())
        }));
        let replicas = self.get_node_status(node).expect("the clone runs").replicas;
        let recovered = replicas.iter().filter(|it| it.leader.is_some());
        let epochs = recovered.map(|it| (it.shard, get_recovery_epoch(it.term))).collect();
        self.stop_node(node, Stop::Kill);
        RecoveredClone {
            node,
            image: self.get_disk(node).get_image(),
            epochs,
            events,
            end_time: self.now,
        }
    }

    fn run_unobserved(&mut self, duration: Duration) {
        let limit = self.now + duration;
        while self.step(limit).is_some() {}
    }
}
