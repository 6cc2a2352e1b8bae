//! Whose answers a verification needs.

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::{ClusterVersion, PLACEMENT_POLICY_VERSION, ReplicaCount};

use super::ReplicaReport;
use crate::raft_types::ReplicaId;

/// Whether a majority of `members` has answered, not counting `own`. If that is more than there are
/// other members, all of them suffice.
///
/// Every majority that includes `own` then has a second member that has answered.
pub fn has_quorum<T: Copy + PartialEq>(
    members: &[T],
    own: T,
    has_answered: impl Fn(T) -> bool,
) -> bool {
    let others = || members.iter().copied().filter(|&member| member != own);
    let required_count = others().count().min(members.len() / 2 + 1);
    others().filter(|&member| has_answered(member)).count() >= required_count
}

/// Whether the answers include a log with every commit that `own` has acknowledged.
///
/// Five voters tolerate two faulty disks. An answer that is not `is_complete` may come from the second,
/// and the silent member may then hold the only copy.
///
/// No answer is complete before [`PLACEMENT_POLICY_VERSION`], when only one disk may be faulty. A learner
/// would then wait for the dead voter that it replaces. Five `members` show that `version` is outdated.
pub fn has_complete_quorum<T: Copy + PartialEq>(
    version: ClusterVersion,
    members: &[T],
    own: T,
    has_answered: impl Fn(T) -> bool,
    is_complete: impl Fn(T) -> bool,
) -> bool {
    if version < PLACEMENT_POLICY_VERSION && members.len() < ReplicaCount::Five.get() {
        return has_quorum(members, own, has_answered);
    }
    members.iter().all(|&member| member == own || has_answered(member))
        || has_quorum(members, own, is_complete)
}

/// Whether an answer may be missing the only copy of a commit, or no majority is left to elect a leader.
pub fn needs_operator(voter_count: usize, stale_count: usize, missing_count: usize) -> bool {
    let stale_count = if is_injected(InjectedBug::StaleMajorityTrusted) { 0 } else { stale_count };
    2 * (stale_count + missing_count) > voter_count || 2 * missing_count >= voter_count
}

/// Returns the voter sets that each need a quorum: those of the newest applied membership, and of
/// every later one in the best log. A joint membership has two.
///
/// A committed change is in the log of a majority of its predecessor, so a quorum in each set
/// reveals the next.
pub fn list_voter_sets<'a>(reports: &[&'a ReplicaReport]) -> Vec<&'a [ReplicaId]> {
    let newest = reports.iter().max_by_key(|report| report.applied_index);
    let best = reports.iter().max_by_key(|report| report.last_entry);
    let Some((newest, best)) = newest.zip(best) else { return Vec::new() };
    let later = best.later_memberships.iter().filter(|(index, _)| *index > newest.applied_index);
    let memberships = later.map(|(_, membership)| membership).chain([&newest.membership]);
    let voter_sets = memberships.flat_map(|it| [&it.voters[..], &it.outgoing_voters[..]]);
    voter_sets.filter(|voters| !voters.is_empty()).collect()
}
