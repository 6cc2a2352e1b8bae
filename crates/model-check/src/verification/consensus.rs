//! Raft, with messages that are fenced by incarnations.

use std::cmp::Ordering;

use super::state::{
    Membership, Position, Process, REPLICA_COUNT_MAX, Role, State, Violation, list_replicas,
};
use super::{Bug, Scenario};

impl Scenario {
    fn get_membership(&self, process: &Process) -> Membership {
        self.memberships[process.disk.get_applied_membership_index()]
    }

    /// Merges the incarnations that a message carries, and returns whether `receiver` accepts it.
    fn deliver(&self, state: &mut State, sender: usize, receiver: usize) -> bool {
        let carried = state.processes[sender].disk.incarnations;
        let process = &mut state.processes[receiver];
        if !process.is_verified() || self.has_bug(Bug::NoFencing) {
            return process.is_verified();
        }
        let ends = [sender, receiver].map(|it| self.get_replica(it));
        let is_carried = |it: &usize| ends.contains(it) || !self.has_bug(Bug::NoIncarnationVector);
        for replica in (0..REPLICA_COUNT_MAX).filter(is_carried) {
            self.raise_incarnation(state, receiver, replica, carried[replica]);
        }
        let process = &state.processes[receiver];
        process.is_verified() && ends.iter().all(|&it| process.disk.incarnations[it] == carried[it])
    }

    /// Returns whether `peer` handles a request of the term of `process`. If not, its answer still
    /// tells `process` of newer incarnations.
    fn deliver_request(&self, state: &mut State, process: usize, peer: usize) -> bool {
        let term = state.processes[process].disk.term;
        let is_accepted = self.deliver(state, process, peer);
        if !is_accepted && state.processes[peer].is_verified() {
            self.deliver(state, peer, process);
        }
        let peer_term = state.processes[peer].disk.term;
        match peer_term.cmp(&term) {
            Ordering::Less if is_accepted => state.processes[peer].become_follower(term),
            Ordering::Greater if is_accepted => state.processes[process].become_follower(peer_term),
            _ => {}
        }
        is_accepted && peer_term <= term
    }

    pub(super) fn campaign(&self, state: &mut State, index: usize) -> bool {
        let process = &mut state.processes[index];
        let is_enabled = process.is_verified()
            && process.disk.term < self.term_max
            && process.floor == Position::default()
            && self.get_membership(process).is_voter(self.get_replica(index));
        if is_enabled {
            process.become_follower(process.disk.term + 1);
            (process.role, process.disk.vote) =
                (Role::Candidate, Some(self.get_replica(index) as u8));
            process.progress[self.get_replica(index)] = 1;
        }
        is_enabled
    }

    pub(super) fn request_vote(&self, state: &mut State, index: usize, peer: usize) -> bool {
        let candidate = state.processes[index];
        if candidate.role != Role::Candidate
            || !self.get_membership(&candidate).is_voter(self.get_replica(peer))
        {
            return false;
        }
        if self.deliver_request(state, index, peer) {
            let voter = &mut state.processes[peer];
            let required = voter.disk.log.get_last().max(voter.floor);
            let id = self.get_replica(index) as u8;
            if voter.disk.vote.is_none_or(|vote| vote == id)
                && candidate.disk.log.get_last() >= required
            {
                voter.disk.vote = Some(id);
                if self.deliver(state, peer, index) {
                    state.processes[index].progress[self.get_replica(peer)] = 1;
                }
            } else {
                // Otherwise the best log could be that of a voter which takes itself for a learner.
                voter.learn_commit(&candidate.disk);
            }
        }
        true
    }

    pub(super) fn become_leader(&self, state: &mut State, index: usize) -> bool {
        let process = &mut state.processes[index];
        if process.role != Role::Candidate
            || !self.get_membership(process).has_majority(|voter| process.progress[voter] > 0)
        {
            return false;
        }
        let term = process.disk.term;
        if state.leader_terms >> term & 1 == 1 {
            state.violation = Some(Violation::TwoLeaders);
        } else if term > state.commit_term && !process.disk.log.starts_with(&state.committed) {
            state.violation = Some(Violation::LeaderLacksCommit);
        }
        state.leader_terms |= 1 << term;
        (process.role, process.progress) = (Role::Leader, Default::default());
        process.disk.log.push(term, false);
        true
    }

    pub(super) fn propose_write(&self, state: &mut State, index: usize) -> bool {
        let disk = &mut state.processes[index].disk;
        disk.log.push(disk.term, false);
        state.write_count += 1;
        state.write_count <= self.write_count
    }

    pub(super) fn propose_change(&self, state: &mut State, index: usize) -> bool {
        let disk = &mut state.processes[index].disk;
        let is_enabled = disk.commit_length == disk.log.length
            && disk.log.get_membership_index() + 1 < self.memberships.len();
        disk.log.push(disk.term, true);
        is_enabled
    }

    pub(super) fn replicate(&self, state: &mut State, index: usize, peer: usize) -> bool {
        let Process { role, disk, .. } = state.processes[index];
        let later = &self.memberships[disk.get_applied_membership_index()..];
        if role != Role::Leader || !later.iter().any(|it| it.is_voter(self.get_replica(peer))) {
            return false;
        }
        if self.deliver_request(state, index, peer) {
            let follower = &mut state.processes[peer];
            follower.become_follower(disk.term);
            if !follower.disk.log.starts_with(&disk.log) {
                follower.set_log(disk.log);
            }
            follower.disk.commit_length = follower.disk.commit_length.max(disk.commit_length);
            if self.deliver(state, peer, index) {
                state.processes[index].progress[self.get_replica(peer)] = disk.log.length;
            }
        }
        true
    }

    pub(super) fn commit(&self, state: &mut State, index: usize) -> bool {
        let process = &mut state.processes[index];
        let (disk, own) = (process.disk, self.get_replica(index));
        let is_committable = |&length: &u8| {
            let has_entry = |voter| voter == own || process.progress[voter] >= length;
            disk.log.get_prefix(length).get_last().term == disk.term
                && self.get_membership(process).has_majority(has_entry)
        };
        let length = (disk.commit_length + 1..=disk.log.length).rfind(is_committable);
        let Some(length) = length.filter(|_| process.role == Role::Leader) else { return false };
        process.disk.commit_length = length;
        let log = disk.log.get_prefix(length);
        if !state.committed.starts_with(&log) {
            if !log.starts_with(&state.committed) {
                state.violation = Some(Violation::ConflictingCommits);
            }
            (state.committed, state.commit_term) = (log, disk.term);
        }
        true
    }

    /// A removed replica is deleted once every voter has applied a membership without it.
    pub(super) fn delete_removed(&self, state: &mut State, index: usize) -> bool {
        let placement_index = state.committed.get_membership_index();
        let later = &self.memberships[placement_index..];
        let has_applied = |voter: usize| {
            state.processes[voter].disk.get_applied_membership_index() == placement_index
        };
        let is_enabled = state.processes[index].is_verified()
            && !later.iter().any(|it| it.is_voter(self.get_replica(index)))
            && list_replicas(later[0].get_voters()).all(has_applied);
        let empty = Process::new(Role::Empty, Default::default());
        state.processes[index] = Process { placement_index: placement_index as u8, ..empty };
        is_enabled
    }
}
