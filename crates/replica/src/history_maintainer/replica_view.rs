//! What the maintainer may know of its replica.

use bursa_protocol::ShardId;
use bursa_storage::History;
use rand::rngs::SmallRng;

use crate::raft_types::ReplicaId;
use crate::state_machine::StateMachine;

/// Valid for one call.
pub struct ReplicaView<'a> {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub term: u64,
    pub applied_index: u64,
    pub leader_phase: LeaderPhase,
    /// The replica takes part in its Raft group.
    pub is_active: bool,
    /// Its files are about to be deleted.
    pub is_removed: bool,
    /// It is fetching a snapshot, whose segments are not in its history yet.
    pub is_downloading: bool,
    /// Its snapshot file is known to be damaged, and has not been rewritten yet.
    pub is_snapshot_damaged: bool,
    /// Absent until a replica that joins has installed its first snapshot.
    pub machine: Option<&'a mut StateMachine>,
    pub rng: &'a mut SmallRng,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LeaderPhase {
    NotLeading,
    /// Elected, but not serving yet.
    Preparing,
    Serving,
}

impl ReplicaView<'_> {
    pub fn get_history(&self) -> Option<&History> {
        self.machine.as_ref().map(|machine| &machine.history)
    }

    pub fn get_history_mut(&mut self) -> Option<&mut History> {
        self.machine.as_mut().map(|machine| &mut machine.history)
    }
}
