//! Every reason to doubt a replica's state.

use crate::wal_record::ReplicaValidity;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateLossEvidence {
    /// Its files were copied into place, or lack what its last process had written.
    StaleDisk,
    /// The node was started with `--recover`.
    OperatorRequest,
    /// Damage hides how far its log had come.
    WalEndUnknown,
    /// A peer was verified while this replica's node had no state of it, or was declared lost.
    FencedByVerification,
    /// The leader counts on entries that the log lacks.
    MissingEntries,
    /// The shard has a history with a higher recovery epoch.
    HigherEpoch,
    /// No majority of its voters can still hold its epoch.
    AbandonedEpoch,
    /// A leader has committed a membership without it, or with its new id.
    Replaced,
    /// It is a learner, and the leader lacks its commits.
    LeaderBehindLearner,
    /// A leader lacks the commits of a voter.
    ConflictingCommits,
}

impl StateLossEvidence {
    /// Returns the best validity that a replica with this evidence can have.
    pub fn get_validity(self) -> ReplicaValidity {
        match self {
            Self::StaleDisk => ReplicaValidity::Suspect,
            Self::ConflictingCommits | Self::HigherEpoch => ReplicaValidity::Diverged,
            _ => ReplicaValidity::Lost,
        }
    }
}
