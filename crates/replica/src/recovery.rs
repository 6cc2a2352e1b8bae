//! Decides whether a replica may take part in consensus, and what becomes of its state if not.
//!
//! A replica that lost state never returns under its id. A leader admits a new id, which proves
//! that a majority without it has all the data. The old state is then discarded if the leader's
//! history contains it, and retained otherwise.
//!
//! A replica that cannot prove its disk current is unverified until [`crate::verification`] has given
//! it a floor. It is also stale if there is evidence that the disk is old.

mod cleanup;
mod epoch_check;
mod evidence;
mod rewind;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use self::cleanup::{CleanupStep, Containment, ReplicaCleanup, Successor};
pub use self::epoch_check::{OtherRecoveryEpoch, RecoveryEpochCheck, RecoveryEpochVerdict};
pub use self::evidence::StateLossEvidence;
pub use self::rewind::Rewind;
use crate::raft_types::{LogPosition, ReplicaId};
use crate::wal_record::{ReplicaValidity, StoredFence};

/// A stale replica that is unverified for this long also asks for a new id. A leader can admit that
/// without the voter that the verification waits for.
const REJOIN_DELAY: Duration = Duration::from_secs(4);

pub struct RecoveryStateMachine {
    phase: Phase,
    /// An unused id, under which the replica rejoins if it has to.
    new_id: ReplicaId,
    fence: Option<StoredFence>,
    /// A recovery from this replica is being written, so neither its state nor its log may change.
    is_frozen: bool,
}

enum Phase {
    Valid,
    /// Takes part, but votes only for logs at or above `floor`, and does not campaign.
    Compared {
        floor: LogPosition,
        is_stale: bool,
    },
    Unverified {
        stale_since: Option<Duration>,
    },
    Lost(ReplicaCleanup),
    /// Another history conflicts with this one. It ends with a fence, or with the replica's epoch.
    Diverged,
    /// No longer a member, and no longer placed on this node.
    Removed,
    /// It found a broken invariant.
    Stopped {
        validity: ReplicaValidity,
        can_rejoin: bool,
    },
}

impl RecoveryStateMachine {
    /// `floor` is present if the replica is verified.
    pub fn new(
        validity: ReplicaValidity,
        floor: Option<LogPosition>,
        new_id: ReplicaId,
        now: Duration,
    ) -> Self {
        let is_stale = validity == ReplicaValidity::Suspect;
        let phase = match (validity, floor) {
            (ReplicaValidity::Lost | ReplicaValidity::Fenced(_), _) => {
                Phase::Lost(ReplicaCleanup::new(false))
            }
            (ReplicaValidity::Diverged, _) => Phase::Diverged,
            (ReplicaValidity::Valid, Some(floor)) if floor == LogPosition::default() => {
                Phase::Valid
            }
            (_, Some(floor)) => Phase::Compared { floor, is_stale },
            (_, None) => Phase::Unverified { stale_since: is_stale.then_some(now) },
        };
        let fence = match validity {
            ReplicaValidity::Fenced(fence) => Some(fence),
            _ => None,
        };
        Self { phase, new_id, fence, is_frozen: false }
    }

    /// Returns whether the replica's validity has changed, which the caller must persist.
    pub fn record_evidence(&mut self, evidence: StateLossEvidence) -> bool {
        use StateLossEvidence::*;
        self.phase = match (&self.phase, evidence) {
            (Phase::Lost(_) | Phase::Removed | Phase::Stopped { .. }, _) => return false,
            // The leader that has replaced it is one side of the conflict.
            (Phase::Diverged, Replaced | ConflictingCommits | HigherEpoch) => return false,
            (_, ConflictingCommits | HigherEpoch) => Phase::Diverged,
            (Phase::Unverified { stale_since: Some(_) }, _) => {
                Phase::Lost(ReplicaCleanup::new(false))
            }
            _ => Phase::Lost(ReplicaCleanup::new(evidence == Replaced)),
        };
        true
    }

    /// Makes a replica that is active or unverified both unverified and stale. The caller must persist that.
    pub fn mark_stale(&mut self, now: Duration) {
        if !matches!(self.phase, Phase::Unverified { stale_since: Some(_) }) {
            self.phase = Phase::Unverified { stale_since: Some(now) };
        }
    }

    /// Ends a verification, or replaces the floor of an earlier one. The caller must persist that.
    pub fn mark_verified(&mut self, floor: LogPosition) {
        let is_stale = self.get_validity() == ReplicaValidity::Suspect;
        self.phase = Phase::Compared { floor, is_stale };
    }

    pub fn is_unverified(&self) -> bool {
        matches!(self.phase, Phase::Unverified { .. })
    }

    /// Whether the replica is unverified, or below its floor.
    pub fn is_verifying(&self) -> bool {
        matches!(self.phase, Phase::Unverified { .. } | Phase::Compared { .. })
    }

    pub fn get_unmet_floor(&self) -> Option<LogPosition> {
        match self.phase {
            Phase::Compared { floor, .. } => Some(floor),
            _ => None,
        }
    }

    /// Takes the last entry that was written to the WAL, and returns the validity to write after it.
    pub fn record_log(&mut self, last_entry: LogPosition) -> ReplicaValidity {
        if matches!(self.phase, Phase::Compared { floor, .. } if last_entry >= floor) {
            self.phase = Phase::Valid;
        }
        self.fence.map_or(self.get_validity(), ReplicaValidity::Fenced)
    }

    /// Returns the cleanup of a lost replica's state.
    pub fn get_cleanup_mut(&mut self) -> Option<&mut ReplicaCleanup> {
        match &mut self.phase {
            Phase::Lost(cleanup) if !self.is_frozen => Some(cleanup),
            _ => None,
        }
    }

    /// Takes the verdict on the cleanup check `nonce`. Returns whether the replica has diverged.
    pub fn record_containment(&mut self, nonce: u64, containment: Containment) -> bool {
        let cleanup = self.get_cleanup_mut();
        let is_conflict = cleanup.is_some_and(|it| it.record_containment(nonce, containment));
        if is_conflict {
            self.phase = Phase::Diverged;
        }
        is_conflict
    }

    /// The replica must have no state, or a [`ReplicaCleanup`] that allows discarding it.
    pub fn mark_removed(&mut self) {
        self.phase = Phase::Removed;
    }

    /// Takes the replica out of its epoch for good, which the caller must persist.
    pub fn record_fence(&mut self, fence: StoredFence) {
        self.fence = Some(fence);
        match self.phase {
            Phase::Removed => {}
            Phase::Stopped { .. } => self.stop_with_validity(ReplicaValidity::Lost),
            _ => self.phase = Phase::Lost(ReplicaCleanup::new(false)),
        }
    }

    pub fn get_fence(&self) -> Option<StoredFence> {
        self.fence
    }

    pub fn set_frozen(&mut self, is_frozen: bool) {
        self.is_frozen = is_frozen;
    }

    /// A lost replica is still rebuilt, since `--recover` is the remedy for a broken invariant.
    pub fn stop_on_violation(&mut self) {
        self.stop_with_validity(self.get_validity());
    }

    fn stop_with_validity(&mut self, validity: ReplicaValidity) {
        self.phase = Phase::Stopped { validity, can_rejoin: validity == ReplicaValidity::Lost };
    }

    /// A fenced replica is `Lost` here. Only [`Self::record_log`] tells them apart.
    pub fn get_validity(&self) -> ReplicaValidity {
        match self.phase {
            Phase::Compared { is_stale: true, .. } | Phase::Unverified { stale_since: Some(_) } => {
                ReplicaValidity::Suspect
            }
            Phase::Valid | Phase::Compared { .. } | Phase::Unverified { .. } => {
                ReplicaValidity::Valid
            }
            Phase::Lost(_) | Phase::Removed => ReplicaValidity::Lost,
            Phase::Diverged => ReplicaValidity::Diverged,
            Phase::Stopped { validity, .. } => validity,
        }
    }

    /// Returns the id under which a leader may admit the replica anew.
    pub fn get_new_id(&self) -> Option<ReplicaId> {
        matches!(
            self.phase,
            Phase::Unverified { .. } | Phase::Lost(_) | Phase::Stopped { can_rejoin: true, .. }
        )
        .then_some(self.new_id)
        .filter(|_| !self.is_frozen)
    }

    /// Returns that id once the replica should ask for it.
    pub fn get_requested_id(&self, now: Duration) -> Option<ReplicaId> {
        self.get_new_id().filter(|_| match self.phase {
            Phase::Unverified { stale_since } => {
                stale_since.is_some_and(|it| now >= it + REJOIN_DELAY)
            }
            _ => true,
        })
    }

    /// Whether the replica exchanges Raft messages.
    pub fn is_active(&self) -> bool {
        matches!(self.phase, Phase::Valid | Phase::Compared { .. })
    }

    /// Whether the log holds everything that the replica ever acknowledged.
    pub fn is_complete(&self) -> bool {
        matches!(self.phase, Phase::Valid)
    }

    /// What an old or incomplete log knows to be committed still is, and may be the last copy.
    pub fn can_apply(&self) -> bool {
        !self.is_removed() && !self.is_stopped() && !self.is_frozen
    }

    /// Returns the lowest log that a replica with `own_log` would vote for, or `None` if it is inactive.
    pub fn get_vote_floor(&self, own_log: LogPosition) -> Option<LogPosition> {
        match self.phase {
            Phase::Compared { floor, .. } => Some(floor.max(own_log)),
            _ => self.is_active().then_some(own_log),
        }
    }

    pub fn can_vote_for(&self, candidate_log: LogPosition) -> bool {
        !matches!(self.phase, Phase::Compared { floor, .. } if candidate_log < floor)
    }

    /// Whether a [`ReplicaCleanup`] has found that the state is no longer needed.
    pub fn can_discard_state(&self) -> bool {
        match &self.phase {
            Phase::Lost(cleanup) => cleanup.is_discard_allowed(),
            phase => matches!(phase, Phase::Removed),
        }
    }

    pub fn is_diverged(&self) -> bool {
        matches!(self.phase, Phase::Diverged)
    }

    pub fn is_removed(&self) -> bool {
        matches!(self.phase, Phase::Removed)
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Stopped { .. })
    }
}
