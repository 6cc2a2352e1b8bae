//! Decides whether a replica may take part in consensus, and what becomes of its state if not.
//!
//! A replica that lost state never returns under its id. A leader admits a new id, which proves
//! that a majority without it has all the data. The old state is then discarded if the leader's
//! history contains it, and retained otherwise.
//!
//! A replica whose files were copied may be intact. It compares its log with those of *all* other
//! voters. If they are an intact majority, whatever it acknowledged and forgot is in the best log, so
//! it may vote for any candidate whose log is at least that good. A majority of copies proves
//! nothing, and waits for the operator.
//!
//! A running replica compares its log too if a copy of its node may have voted in its place. It does not
//! wait for the operator, since a drill's clones can cast that doubt on every intact replica at once.

mod decision;
mod disposal;
mod evidence;
mod rewind;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

pub use self::decision::RecoveryDecision;
pub use self::disposal::{Containment, Disposal, DisposalStep, Successor};
pub use self::evidence::StateLossEvidence;
pub use self::rewind::Rewind;
use crate::message::MembershipReply;
use crate::raft_types::{GENESIS, LogPosition, ReplicaId};
use crate::wal_record::ReplicaValidity;

/// Copies of a first state wait this long for a node that has seen their shard get further.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(3);

/// A suspect replica also asks for a new id this long after that timeout. A copy that started a little
/// later than the others thereby resumes, before their first leader can admit it a second time.
const REJOIN_DELAY: Duration = Duration::from_secs(1);

pub struct RecoveryStateMachine {
    phase: Phase,
    /// An unused id, under which the replica rejoins if it has to.
    new_id: ReplicaId,
    /// The state was read from disk at start, and no comparison or recovery has vouched for it since.
    is_loaded: bool,
    /// It became suspect while it was active, and has had no leader since.
    was_vote_suspended: bool,
    suspension: Option<Suspension>,
}

/// What a replica that has stopped for a recovery returns to if that is aborted.
struct Suspension {
    phase: Phase,
}

enum Phase {
    Valid,
    /// Takes part, but votes only for logs at or above `floor`, and does not campaign.
    Compared {
        floor: LogPosition,
    },
    Suspect {
        deadline: Duration,
        replies: BTreeMap<ReplicaId, MembershipReply>,
    },
    Lost(Disposal),
    /// The shard's replicas hold conflicting commits. Only `recover-shard` ends this.
    Diverged,
    /// No longer a member, and no longer placed on this node.
    Removed,
    /// It found a broken invariant, or is being rebuilt by `recover-shard`.
    Stopped {
        validity: ReplicaValidity,
        can_rejoin: bool,
    },
}

impl Phase {
    fn for_suspect(now: Duration) -> Self {
        Self::Suspect { deadline: now + COMPARISON_TIMEOUT, replies: BTreeMap::new() }
    }
}

/// A replica's own side of a comparison.
#[derive(Clone, Copy)]
pub struct OwnLog<'a> {
    pub replica: ReplicaId,
    pub term: u64,
    pub last_entry: LogPosition,
    pub voters: &'a [ReplicaId],
    /// The highest term in which the node has heard of a leader of the shard.
    pub announced_term: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ComparisonResult {
    Pending,
    /// The replica takes part again, and must enter `term` with its vote spent.
    Resumed {
        term: u64,
    },
    /// A commit may be in none of the logs, of which `best_replica` has the best.
    AwaitsOperator {
        best_replica: ReplicaId,
    },
}

impl RecoveryStateMachine {
    pub fn new(validity: ReplicaValidity, new_id: ReplicaId, now: Duration) -> Self {
        let phase = match validity {
            ReplicaValidity::Valid => Phase::Valid,
            ReplicaValidity::Suspect => Phase::for_suspect(now),
            ReplicaValidity::Lost => Phase::Lost(Disposal::new(false)),
            ReplicaValidity::Diverged => Phase::Diverged,
        };
        Self { phase, new_id, is_loaded: true, was_vote_suspended: false, suspension: None }
    }

    /// Records that the state was created after the start, so that no rollback concerns it.
    pub fn mark_created(&mut self) {
        self.is_loaded = false;
    }

    /// Whether [`StateLossEvidence::DiskRollback`] concerns the state.
    pub fn is_loaded(&self) -> bool {
        self.is_loaded && self.get_validity() != ReplicaValidity::Lost
    }

    /// Returns whether the replica's validity has changed, which the caller must persist.
    pub fn record_evidence(&mut self, evidence: StateLossEvidence) -> bool {
        use StateLossEvidence::*;
        // Some evidence is not repeated, so it must survive an abort of the recovery, and a crash.
        if let Some(Suspension { phase }) = self.suspension.take() {
            self.phase = phase;
            let has_changed = self.record_evidence(evidence);
            self.stop_for_recovery();
            return has_changed;
        }
        self.phase = match (&self.phase, evidence) {
            (Phase::Lost(_) | Phase::Removed | Phase::Stopped { .. }, _) => return false,
            (_, DiskRollback) if !self.is_loaded => return false,
            // The leader that has replaced it is one side of the conflict.
            (Phase::Diverged, Replaced | ConflictingCommits) => return false,
            (_, ConflictingCommits) => Phase::Diverged,
            _ => Phase::Lost(Disposal::new(evidence == Replaced && self.is_active())),
        };
        true
    }

    /// Makes an active replica suspect, which the caller must persist.
    pub fn suspend_vote(&mut self, now: Duration) {
        (self.phase, self.was_vote_suspended) = (Phase::for_suspect(now), true);
    }

    /// Does the same to a replica that was active until it stopped for a pending recovery. Returns
    /// whether its validity must be persisted.
    pub fn suspend_vote_during_recovery(&mut self, now: Duration) -> bool {
        let was_active =
            |it: &mut Suspension| matches!(it.phase, Phase::Valid | Phase::Compared { .. });
        let is_affected = self.suspension.take_if(was_active).is_some();
        if is_affected {
            self.suspend_vote(now);
            self.stop_for_recovery();
        }
        is_affected
    }

    pub fn was_vote_suspended(&self) -> bool {
        self.was_vote_suspended
    }

    /// Records that the replica leads or follows a leader.
    pub fn record_leader(&mut self) {
        self.was_vote_suspended = false;
    }

    pub fn record_reply(&mut self, reply: MembershipReply) {
        if let Phase::Suspect { replies, .. } = &mut self.phase {
            replies.insert(reply.replica, reply);
        }
    }

    pub fn compare_logs(&mut self, own: OwnLog, now: Duration) -> ComparisonResult {
        let Phase::Suspect { deadline, replies } = &self.phase else {
            return ComparisonResult::Pending;
        };
        let is_comparable =
            |reply: &&MembershipReply| reply.is_comparable && reply.membership.voters == own.voters;
        let others = own.voters.iter().filter(|&&voter| voter != own.replica);
        let others: Option<Vec<_>> =
            others.map(|voter| replies.get(voter).filter(is_comparable)).collect();
        let Some(others) = others.filter(|_| own.voters.contains(&own.replica)) else {
            return ComparisonResult::Pending;
        };

        let logs = others.iter().map(|reply| (reply.last_entry, reply.replica));
        let (floor, best_replica) = logs.fold((own.last_entry, own.replica), Ord::max);
        let copy_count = 1 + others.iter().filter(|reply| reply.is_restored).count();
        let has_never_run = floor == GENESIS
            && own.announced_term <= GENESIS.term
            && replies.values().all(|reply| reply.last_entry <= GENESIS);
        if copy_count <= own.voters.len() / 2 {
            self.is_loaded = false;
        } else if !has_never_run && !self.was_vote_suspended {
            return ComparisonResult::AwaitsOperator { best_replica };
        } else if has_never_run && now < *deadline {
            return ComparisonResult::Pending;
        }
        let term = others.iter().map(|reply| reply.term).fold(own.term, u64::max);
        self.phase = Phase::Compared { floor };
        ComparisonResult::Resumed { term }
    }

    /// Takes the last entry that was written to the WAL, and returns the validity to write after it.
    pub fn record_log(&mut self, last_entry: LogPosition) -> ReplicaValidity {
        if matches!(self.phase, Phase::Compared { floor } if last_entry >= floor) {
            self.phase = Phase::Valid;
        }
        self.get_validity()
    }

    /// Returns the disposal of a lost replica's state.
    pub fn get_disposal_mut(&mut self) -> Option<&mut Disposal> {
        match &mut self.phase {
            Phase::Lost(disposal) => Some(disposal),
            _ => None,
        }
    }

    /// Takes the verdict on the disposal check `nonce`. Returns whether the replica has diverged.
    pub fn record_containment(&mut self, nonce: u64, containment: Containment) -> bool {
        let disposal = self.get_disposal_mut();
        let is_conflict = disposal.is_some_and(|it| it.record_containment(nonce, containment));
        if is_conflict {
            self.phase = Phase::Diverged;
        }
        is_conflict
    }

    /// The replica must have no state, or a [`Disposal`] that allows discarding it.
    pub fn mark_removed(&mut self) {
        self.phase = Phase::Removed;
    }

    pub fn stop_for_recovery(&mut self) {
        let stopped = Phase::Stopped { validity: self.get_validity(), can_rejoin: false };
        let phase = mem::replace(&mut self.phase, stopped);
        self.suspension = Some(Suspension { phase });
    }

    /// Reverts [`Self::stop_for_recovery`].
    pub fn abort_recovery(&mut self) {
        let Suspension { phase } = self.suspension.take().expect("a recovery is pending");
        self.phase = phase;
        if let Some(disposal) = self.get_disposal_mut() {
            disposal.restart_tail_read();
        }
    }

    /// A lost replica is still rebuilt, since `--recover` is the remedy for a broken invariant.
    pub fn stop_on_violation(&mut self) {
        let validity = self.get_validity();
        self.phase = Phase::Stopped { validity, can_rejoin: validity == ReplicaValidity::Lost };
    }

    pub fn get_validity(&self) -> ReplicaValidity {
        match self.phase {
            Phase::Valid => ReplicaValidity::Valid,
            Phase::Compared { .. } | Phase::Suspect { .. } => ReplicaValidity::Suspect,
            Phase::Lost(_) | Phase::Removed => ReplicaValidity::Lost,
            Phase::Diverged => ReplicaValidity::Diverged,
            Phase::Stopped { validity, .. } => validity,
        }
    }

    /// Returns the id under which a leader may admit the replica anew.
    pub fn get_new_id(&self) -> Option<ReplicaId> {
        matches!(
            self.phase,
            Phase::Suspect { .. } | Phase::Lost(_) | Phase::Stopped { can_rejoin: true, .. }
        )
        .then_some(self.new_id)
    }

    /// Returns that id once the replica should ask for it.
    pub fn get_requested_id(&self, now: Duration) -> Option<ReplicaId> {
        let is_comparing =
            matches!(self.phase, Phase::Suspect { deadline, .. } if now < deadline + REJOIN_DELAY);
        self.get_new_id().filter(|_| !is_comparing)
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
        !self.is_removed() && !self.is_stopped()
    }

    /// Returns the lowest log that a replica with `own_log` would vote for, or `None` if it is inactive.
    pub fn get_vote_floor(&self, own_log: LogPosition) -> Option<LogPosition> {
        match self.phase {
            Phase::Compared { floor } => Some(floor.max(own_log)),
            _ => self.is_active().then_some(own_log),
        }
    }

    pub fn can_vote_for(&self, candidate_log: LogPosition) -> bool {
        !matches!(self.phase, Phase::Compared { floor } if candidate_log < floor)
    }

    /// Whether a [`Disposal`] has found that the state is no longer needed.
    pub fn is_disposable(&self) -> bool {
        match &self.phase {
            Phase::Lost(disposal) => disposal.is_discard_allowed(),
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
