//! Whether a replica may take part in consensus.
//!
//! A replica that lost state never returns under its id. It waits, keeping its files, until a
//! leader has admitted a new id, which proves that a majority without it has all the data.
//!
//! A replica whose files were copied may be intact. It compares its log with those of *all* other
//! voters. Whatever it acknowledged and forgot is in the best of them, so it may then vote for
//! any candidate whose log is at least that good.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::MembershipReply;
use crate::raft_types::{LogPosition, ReplicaId};
use crate::wal_record::Trust;

/// A suspect replica tries the comparison for this long before it also asks for a new id.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(3);

pub enum ReplicaState {
    Trusted,
    /// Takes part, but votes only for logs at or above `floor`, and does not campaign.
    Compared {
        floor: LogPosition,
    },
    Suspect {
        join_as: ReplicaId,
        join_after: Duration,
        replies: BTreeMap<ReplicaId, MembershipReply>,
    },
    Lost {
        join_as: ReplicaId,
    },
    /// The shard's replicas hold conflicting commits. Only `recover-shard` ends this.
    Diverged,
    /// No longer a member, and no longer placed on this node.
    Removed,
    /// It found a broken invariant, or is being rebuilt by `recover-shard`.
    Stopped {
        trust: Trust,
    },
}

impl ReplicaState {
    /// `join_as` is an unused id, for a replica that is not trusted.
    pub fn new(trust: Trust, join_as: ReplicaId, now: Duration) -> Self {
        match trust {
            Trust::Trusted => Self::Trusted,
            Trust::Suspect => Self::Suspect {
                join_as,
                join_after: now + COMPARISON_TIMEOUT,
                replies: BTreeMap::new(),
            },
            Trust::Lost => Self::Lost { join_as },
            Trust::Diverged => Self::Diverged,
        }
    }

    /// Whether the replica exchanges Raft messages.
    pub fn is_active(&self) -> bool {
        matches!(self, Self::Trusted | Self::Compared { .. })
    }

    /// Whether the log holds everything that the replica ever acknowledged.
    pub fn is_complete(&self) -> bool {
        matches!(self, Self::Trusted)
    }

    /// What an old copy knows to be committed still is, and a comparison needs its membership.
    pub fn can_apply(&self) -> bool {
        self.is_active() || matches!(self, Self::Suspect { .. } | Self::Diverged)
    }

    pub fn is_diverged(&self) -> bool {
        matches!(self, Self::Diverged)
    }

    pub fn is_removed(&self) -> bool {
        matches!(self, Self::Removed)
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self, Self::Stopped { .. })
    }

    pub fn stop(&mut self) {
        *self = Self::Stopped { trust: self.get_trust() };
    }

    /// Records that a stopped replica's entries are about to leave the WAL.
    pub fn mark_log_discarded(&mut self) {
        if let Self::Stopped { trust } = self {
            *trust = Trust::Lost;
        }
    }

    pub fn can_vote_for(&self, candidate_log: LogPosition) -> bool {
        !matches!(self, Self::Compared { floor } if candidate_log < *floor)
    }

    /// Takes the last entry that was written to the WAL, and returns the trust to write after it.
    pub fn record_log(&mut self, last_entry: LogPosition) -> Trust {
        if matches!(self, Self::Compared { floor } if last_entry >= *floor) {
            *self = Self::Trusted;
        }
        self.get_trust()
    }

    pub fn get_trust(&self) -> Trust {
        match self {
            Self::Trusted => Trust::Trusted,
            Self::Compared { .. } | Self::Suspect { .. } => Trust::Suspect,
            Self::Lost { .. } | Self::Removed => Trust::Lost,
            Self::Diverged => Trust::Diverged,
            Self::Stopped { trust } => *trust,
        }
    }

    pub fn get_new_id(&self) -> Option<ReplicaId> {
        match self {
            Self::Suspect { join_as, .. } | Self::Lost { join_as } => Some(*join_as),
            _ => None,
        }
    }
}
