//! A shard's replica on this node: its Raft group, state machine, pipeline and files, and the
//! operations that keep them consistent with each other.
//!
//! The parts that verify, stop, rejoin or recover a replica act on it. It knows none of them.

mod consensus;
mod deactivation;
mod files;
mod leadership;
mod maintenance;
mod snapshots;
mod spill;

use bursa_protocol::{IdIndexState, NodeId, ShardId};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::files::Files;
use self::spill::LedgerSpill;
use crate::catch_up::CatchUp;
use crate::consensus_replica::{ConsensusReplica, LogRepair};
use crate::context::NodeContext;
use crate::file_scheduler::FileScheduler;
use crate::history_maintainer::HistoryMaintainer;
use crate::message::LeaderHint;
use crate::node_map::MapSource;
use crate::output::{Action, ReplicaOutput};
use crate::raft_group::{LogPromise, RaftGroup, StoredEntry};
use crate::raft_types::{LogPosition, ReplicaId};
use crate::shard_pipeline::ShardPipeline;
use crate::snapshot::SnapshotHeader;
use crate::state_machine::StateMachine;
use crate::verification::VerificationRecord;
use crate::wal_record::{DurableState, ReplicaValidity};

/// A replica that is within this many entries of the commit index has caught up.
const READY_LAG_ENTRIES: u64 = 64;

pub struct LocalReplica {
    pub shard: ShardId,
    /// This and `file_scheduler` outlast a replica that another one replaces.
    pub output: ReplicaOutput,
    pub file_scheduler: FileScheduler,
    pub rng: SmallRng,
    pub consensus: ConsensusReplica,
    pub pipeline: Option<ShardPipeline>,
    pub maintainer: HistoryMaintainer,
    /// Absent until a replica that joins has installed its first snapshot. Its ledger is partial
    /// while [`Self::is_ledger_spilled`].
    pub machine: Option<StateMachine>,
    spill: LedgerSpill,
    pub files: Files,
    pub catch_up: CatchUp,
}

/// A replica as it was found on disk.
pub struct StoredReplica {
    pub state: DurableState,
    /// Has a floor only if it vouches for this start.
    pub verification: VerificationRecord,
    pub snapshot: SnapshotHeader,
    pub machine: Option<StateMachine>,
    pub entries: Vec<StoredEntry>,
    /// Present if damage has left `entries` behind the log that the replica had.
    pub promise: Option<LogPromise>,
    pub log_repair: LogRepair,
}

impl StoredReplica {
    /// Returns a replica with no state, which asks the shard's leader to admit it.
    pub fn create_empty(id: ReplicaId, context: &NodeContext) -> Self {
        let wal_position = context.wal.position;
        Self {
            state: DurableState {
                replica: id,
                validity: ReplicaValidity::Valid,
                term: 0,
                vote: 0,
                commit_index: 0,
                last_entry: LogPosition::default(),
            },
            verification: VerificationRecord::for_new_replica(),
            snapshot: SnapshotHeader { wal_position, ..SnapshotHeader::default() },
            machine: None,
            entries: Vec::new(),
            promise: None,
            log_repair: LogRepair::default(),
        }
    }
}

impl LocalReplica {
    pub fn new(
        shard: ShardId,
        stored: StoredReplica,
        output: ReplicaOutput,
        seed: u64,
        context: &NodeContext,
    ) -> Self {
        let StoredReplica { state, verification, snapshot, machine, entries, promise, log_repair } =
            stored;
        let mut rng = SmallRng::seed_from_u64(seed);
        let files = Files::new(&snapshot, machine.as_ref().map(|it| &it.ledger));
        let mut raft = RaftGroup::new(state, snapshot.last_entry, snapshot.membership, entries);
        promise.into_iter().for_each(|promise| raft.restore_promise(promise));
        let consensus = ConsensusReplica::new(
            shard,
            raft,
            state.validity,
            verification,
            log_repair,
            &mut rng,
            context,
        );
        Self {
            shard,
            output,
            file_scheduler: FileScheduler::default(),
            rng,
            consensus,
            pipeline: None,
            maintainer: HistoryMaintainer::new(shard),
            machine,
            spill: LedgerSpill::default(),
            files,
            catch_up: CatchUp::new(shard),
        }
    }

    /// Must precede any other call.
    pub fn initialize(&mut self, context: &NodeContext) {
        // The snapshot's map can be newer than the one that the node has cached.
        self.publish_map();
        self.write_state();
        self.adopt_history(context);
    }

    pub fn start(&mut self, context: &NodeContext) {
        self.consensus.start(self.get_id_index_state(), context);
    }

    pub fn get_machine(&self) -> Option<&StateMachine> {
        self.machine.as_ref()
    }

    /// Returns the nodes that hold, or should hold, the shard's replicas, with repetitions.
    pub fn get_peer_nodes(&self, context: &NodeContext) -> impl Iterator<Item = NodeId> {
        self.consensus.get_peer_nodes(context)
    }

    /// Whether this replica leads and another could.
    pub fn can_hand_over(&self) -> bool {
        self.consensus.can_hand_over()
    }

    /// Whether the replica has never had state. One whose snapshot is damaged still has a log.
    pub fn is_empty(&self) -> bool {
        self.machine.is_none() && !self.consensus.has_damaged_log()
    }

    /// Returns the epoch whose majority this replica could be a part of, now or after a restart.
    pub fn get_held_epoch(&self) -> Option<u64> {
        let is_lost = self.consensus.state.get_validity() == ReplicaValidity::Lost;
        (!self.is_empty() && !is_lost).then(|| self.consensus.get_recovery_epoch())
    }

    /// Whether the shard's files on this node only await their deletion or replacement.
    pub fn has_released_state(&self) -> bool {
        self.is_empty() || self.consensus.state.can_discard_state()
    }

    /// Returns the leader that the replica follows, which may be itself.
    pub fn get_followed_leader(&self) -> Option<LeaderHint> {
        let node = self.consensus.get_leader_node()?;
        Some(LeaderHint { node, term: self.consensus.raft.get_term() })
    }

    pub fn get_id_index_state(&self) -> IdIndexState {
        let history = self.machine.as_ref().map(|machine| &machine.history);
        history.map_or(IdIndexState::Missing, |history| history.get_id_index_state())
    }

    /// Whether the replica is a committed, caught-up voter, which is what `/readyz` reports.
    pub fn is_ready(&self) -> bool {
        self.consensus.is_ready_voter(&self.output.wal) && !self.is_catching_up()
    }

    /// Whether the node's budget for bulk work, or a permit, may give the replica work without any input.
    pub fn is_waiting_for_limits(&self) -> bool {
        self.catch_up.receiver.is_some()
            || self.maintainer.get_damaged_segment_count() > 0
            || self.consensus.has_lagging_follower()
    }

    /// Whether the replica is busy fetching or applying what it missed.
    pub fn is_catching_up(&self) -> bool {
        self.catch_up.receiver.is_some()
            || self.is_ledger_spilled()
            || self.consensus.state.is_active()
                && self.consensus.raft.get_applicable_count() > READY_LAG_ENTRIES
    }

    /// Offers the node the last cluster map that the shard's log committed.
    fn publish_map(&mut self) {
        let map = self.machine.as_ref().and_then(|machine| machine.map.clone());
        self.output.actions.extend(map.map(|map| Action::AdoptMap(map, MapSource::Local)));
    }
}
