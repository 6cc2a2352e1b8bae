//! How an unverified replica registers a new incarnation, and which replies it waits for.

use super::state::{
    LOST_INCARNATION, PROCESS_COUNT, Position, Process, REPLICA_COUNT_MAX, Reply, Role, SPENT_VOTE,
    State, list_replicas,
};
use super::{Bug, DUPLICATES, Scenario};

impl Scenario {
    pub(super) fn compare(&self, state: &mut State, index: usize, peers: u8) -> bool {
        self.draw_incarnation(state, index, true)
            && (0..PROCESS_COUNT)
                .all(|peer| peers >> peer & 1 == 0 || self.register(state, index, peer))
            && self.finish_comparison(state, index)
    }

    /// The query is not modelled. Its answers show either all earlier incarnations, or none.
    pub(super) fn draw_incarnation(
        &self,
        state: &mut State,
        index: usize,
        is_above_all: bool,
    ) -> bool {
        let replica = self.get_replica(index);
        let known =
            if is_above_all { &state.processes[..] } else { &state.processes[index..=index] };
        let highest = known.iter().map(|it| it.disk.incarnations[replica]).max().unwrap();
        let process = &mut state.processes[index];
        let is_enabled = process.role == Role::Unverified && highest != LOST_INCARNATION;
        if is_enabled {
            // The lowest bit is the nonce.
            process.disk.incarnations[replica] =
                (highest | 1) + 1 + u8::from(DUPLICATES.contains(&index));
            process.role = Role::Registering;
        }
        is_enabled
    }

    pub(super) fn raise_incarnation(
        &self,
        state: &mut State,
        index: usize,
        replica: usize,
        incarnation: u8,
    ) {
        let process = &mut state.processes[index];
        if incarnation <= process.disk.incarnations[replica] {
            return;
        }
        process.disk.incarnations[replica] = incarnation;
        process.progress[replica] = 0;
        if replica == self.get_replica(index) {
            *process = Process::new(Role::Fenced, process.disk);
        }
    }

    pub(super) fn register(&self, state: &mut State, index: usize, peer: usize) -> bool {
        let (own, other) = (self.get_replica(index), self.get_replica(peer));
        let (asker, replier) = (state.processes[index], state.processes[peer]);
        if asker.role != Role::Registering
            || asker.replies[other].is_some()
            || asker.disk.incarnations[own] < replier.disk.incarnations[own]
        {
            return false;
        }
        let reply = if replier.role == Role::Empty {
            self.raise_incarnation(state, index, other, LOST_INCARNATION);
            Reply::Missing { placement_index: replier.placement_index }
        } else {
            self.raise_incarnation(state, peer, own, asker.disk.incarnations[own]);
            for replica in (0..REPLICA_COUNT_MAX).filter(|&replica| replica != own) {
                self.raise_incarnation(state, index, replica, replier.disk.incarnations[replica]);
            }
            // Smaller groups need every reply, so the field would only split equal states.
            let is_complete = replier.is_verified()
                && replier.floor == Position::default()
                && self.memberships.iter().any(|it| it.get_voters().count_ones() > 3);
            Reply::Present {
                complete_incarnation: is_complete.then_some(replier.disk.incarnations[other]),
                last_entry: replier.disk.log.get_last(),
                applied_membership: replier.disk.get_applied_membership_index() as u8,
                last_membership: replier.disk.log.get_membership_index() as u8,
            }
        };
        let process = &mut state.processes[index];
        process.replies[other] = Some(reply);
        process.reply_term = process.reply_term.max(replier.disk.term);
        true
    }

    pub(super) fn finish_comparison(&self, state: &mut State, index: usize) -> bool {
        let process = state.processes[index];
        let floor = self.find_floor(&process, self.get_replica(index));
        let Some(floor) = floor.filter(|_| process.role == Role::Registering) else { return false };
        let mut verified = Process::new(Role::Follower, process.disk);
        if !self.has_bug(Bug::NoSpentVote) {
            verified.disk.term = process.disk.term.max(process.reply_term);
            verified.disk.vote = Some(SPENT_VOTE);
        }
        if !self.has_bug(Bug::NoFloor) {
            verified.set_floor(floor);
        }
        state.processes[index] = verified;
        true
    }

    /// Returns `None` unless the replies are a quorum of each membership that may be in effect.
    fn find_floor(&self, process: &Process, own: usize) -> Option<Position> {
        let mut applied = process.disk.get_applied_membership_index();
        let mut best = (process.disk.log.get_last(), process.disk.log.get_membership_index());
        let mut placements = Vec::new();
        for reply in process.replies.iter().flatten() {
            match *reply {
                _ if self.has_bug(Bug::OnlyOwnMembership) => {}
                Reply::Missing { .. } if self.has_bug(Bug::NoPlacementQuorum) => {}
                Reply::Missing { placement_index } => placements.push(placement_index.into()),
                Reply::Present { last_entry, applied_membership, last_membership, .. } => {
                    applied = applied.max(applied_membership.into());
                    best = best.max((last_entry, last_membership.into()));
                }
            }
        }
        placements.retain(|&index| index > applied);
        let indexes = (applied..=best.1.max(applied)).chain(placements);
        let mut floor = Position::default();
        for voters in indexes.flat_map(|index| self.memberships[index].0) {
            let others = voters & !(1 << own);
            let mut required_count = (voters.count_ones() / 2 + 1).min(others.count_ones());
            if self.has_bug(Bug::QuorumCountsItself) {
                required_count = voters.count_ones() / 2;
            }
            let replies = || list_replicas(others).filter_map(|voter| process.replies[voter]);
            let is_counted = |&voter: &usize| match process.replies[voter] {
                None => false,
                _ if self.has_bug(Bug::IncompleteRepliesCounted) => true,
                _ if self.has_bug(Bug::QuorumCountsItself) => true,
                Some(Reply::Present { complete_incarnation: Some(incarnation), .. }) => {
                    incarnation >= process.disk.incarnations[voter]
                        || self.has_bug(Bug::SupersededRepliesCounted)
                }
                Some(_) => false,
            };
            if replies().count() < others.count_ones() as usize
                && list_replicas(others).filter(is_counted).count() < required_count as usize
            {
                return None;
            }
            for reply in replies() {
                if let Reply::Present { last_entry, .. } = reply {
                    floor = floor.max(last_entry);
                }
            }
        }
        Some(floor)
    }

    /// A replica below its floor copies a log without a leader, since that log's holder may be
    /// unable to campaign.
    pub(super) fn fetch_log(&self, state: &mut State, index: usize, peer: usize) -> bool {
        let log = state.processes[peer].disk.log;
        let process = &mut state.processes[index];
        let is_enabled = process.floor != Position::default()
            && log.get_prefix(process.floor.length).get_last() == process.floor
            && !self.has_bug(Bug::NoLogFetch);
        if is_enabled {
            process.set_log(log.get_prefix(process.floor.length));
            // A leader proposes a membership change only after the previous one is committed.
            let disk = &mut process.disk;
            while disk.get_applied_membership_index() + 1 < disk.log.get_membership_index()
                && !self.has_bug(Bug::FetchedChangesUnapplied)
            {
                disk.commit_length += 1;
            }
        }
        is_enabled
    }
}
