//! When a replica campaigns.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use bursa_protocol::{IdIndexState, NodeId};
use rand::Rng;
use rand::rngs::SmallRng;

use super::ConsensusReplica;
use crate::context::NodeContext;
use crate::raft_group::{ELECTION_TICKS_MIN, RaftRole};
use crate::raft_types::{RaftMessage, RaftMessageKind, ReplicaId, get_node};

/// Early campaigns are staggered by this much per rank, and by a round trip, to avoid split votes.
const EARLY_CAMPAIGN_STAGGER: Duration = Duration::from_millis(20);

/// Lets the other followers notice the failure too, and a replica finish its append.
const EARLY_CAMPAIGN_DELAY: Duration = Duration::from_millis(5);

/// About when the election timeout takes over.
const EARLY_CAMPAIGN_DURATION: Duration = Duration::from_millis(700);

const SLOW_LEADER_TIMEOUT: Duration = Duration::from_millis(150);

/// An election takes a sync on the candidate and then one on a voter, each of which may queue
/// behind another.
const APPENDS_PER_ELECTION: u32 = 4;

/// One long append may have been a pause or a wait for space, so it counts only up to a limit.
/// Each failed election doubles that limit, up to [`APPEND_LATENCY_MAX`].
const FIRST_APPEND_LATENCY_MAX: Duration = Duration::from_millis(1500);
const APPEND_LATENCY_MAX: Duration = Duration::from_secs(15);

/// Each term that passes without a leader doubles the extra time that the next election gets,
/// since the voters' disks may be slower than this node's.
const BACKOFF_MIN: Duration = Duration::from_millis(400);
const BACKOFF_DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub struct Election {
    /// Present when the leader is known to be gone, so that there is no timeout to wait for.
    early_campaign: Option<EarlyCampaign>,
    /// The term of the latest election, and when this replica entered it.
    term: u64,
    started_at: Duration,
    /// Terms entered since a leader was last known, the current one included.
    leaderless_term_count: u32,
    /// Ranks can tie, since nodes differ on which peers are down, and then every vote is split.
    jitter: Duration,
    /// The voters that have restarted in this term.
    restarted_voters: BTreeSet<ReplicaId>,
}

struct EarlyCampaign {
    next_attempt: Duration,
    end: Duration,
}

impl Election {
    pub fn new(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    /// Returns until when the current election must be left undisturbed.
    fn get_grace_end(&self, append_latency: Duration) -> Duration {
        let Some(failure_count) = self.leaderless_term_count.checked_sub(1) else {
            return Duration::ZERO;
        };
        let factor = 1 << failure_count.min(BACKOFF_DOUBLINGS_MAX);
        let backoff = BACKOFF_MIN * (factor - 1);
        let latency_max = APPEND_LATENCY_MAX.min(FIRST_APPEND_LATENCY_MAX * factor);
        let append_latency = append_latency.min(latency_max);
        let jitter = self.jitter * failure_count.min(1);
        self.started_at + backoff.max(append_latency * APPENDS_PER_ELECTION) + jitter
    }
}

impl ConsensusReplica {
    pub fn get_next_campaign(&self) -> Option<Duration> {
        self.election.early_campaign.as_ref().map(|campaign| campaign.next_attempt)
    }

    /// Notes a change of term or leader.
    pub(super) fn observe_election(&mut self, rng: &mut SmallRng, context: &NodeContext) {
        let (term, election) = (self.raft.get_term(), &mut self.election);
        if election.term != term {
            (election.term, election.started_at) = (term, context.get_time());
            election.leaderless_term_count += 1;
            election.restarted_voters.clear();
            election.jitter = rng.random_range(Duration::ZERO..BACKOFF_MIN * 2);
        }
        if self.raft.get_leader().is_some() {
            election.leaderless_term_count = 0;
        }
    }

    fn is_election_in_grace(&self, context: &NodeContext) -> bool {
        context.get_time() < self.election.get_grace_end(self.estimate_append_latency(context))
    }

    /// Returns the append latency that the current election must allow for.
    fn estimate_append_latency(&self, context: &NodeContext) -> Duration {
        // A voter's stall may be long over, so it counts only once the backoff has not sufficed.
        if self.election.leaderless_term_count <= BACKOFF_DOUBLINGS_MAX {
            return context.wal.last_latency;
        }
        // The fastest live voters complete the majority, so one that returns ends a long wait.
        let voters = &self.raft.get_membership().voters;
        let mut latencies: Vec<_> = (voters.iter())
            .filter(|&&voter| voter != self.raft.get_id())
            .map(|voter| (voter, context.peers.get(get_node(*voter))))
            .filter(|(_, peer)| peer.is_reachable(context.get_time()))
            .map(|(voter, peer)| match self.election.restarted_voters.contains(voter) {
                true => Duration::ZERO,
                false => peer.sync_delay,
            })
            .collect();
        latencies.sort_unstable();
        latencies.into_iter().take(voters.len() / 2).fold(context.wal.last_latency, Duration::max)
    }

    /// Returns whether the role may have changed.
    #[must_use]
    pub fn tick_raft(&mut self, id_index: IdIndexState, context: &NodeContext) -> bool {
        if self.raft.is_leader() {
            self.last_leader_contact = context.get_time();
            if let Some(successor) = self.raft.tick_leader() {
                self.extend_handover(successor, context);
            }
        } else if self.is_election_in_grace(context) {
            // A replica drops Raft messages until it is verified, so one repetition is not enough.
            for &voter in &self.election.restarted_voters {
                self.raft.repeat_vote_request(voter);
            }
            return false;
        } else if self.can_campaign() {
            if self.has_slow_leader_stopped(context) && self.election.early_campaign.is_none() {
                self.raft.step_down();
                self.schedule_early_campaign(id_index, context);
            }
            // One or two ticks per rank. The term varies the order between rounds.
            let rank = self.get_rank(id_index, context);
            let stagger_ticks = 2 * rank + self.raft.get_term() as usize % 2;
            self.raft.tick_follower(ELECTION_TICKS_MIN + stagger_ticks);
        } else {
            self.raft.tick_lease();
            return false;
        }
        true
    }

    /// Such a leader steps down unless its handover is prompt, and a notice could be as slow.
    fn has_slow_leader_stopped(&self, context: &NodeContext) -> bool {
        context.get_time() >= self.last_leader_contact + SLOW_LEADER_TIMEOUT
            && self.get_leader_node().is_some_and(|node| context.peers.get(node).is_avoided)
    }

    fn can_campaign(&self) -> bool {
        self.raft.can_campaign() && self.state.is_complete()
    }

    /// Returns the state of the id index of `member`, as it last reported it.
    pub(super) fn get_member_id_index(
        &self,
        member: ReplicaId,
        own_id_index: IdIndexState,
        context: &NodeContext,
    ) -> IdIndexState {
        match member == self.raft.get_id() {
            true => own_id_index,
            false => context.peers.get_id_index_state(get_node(member), self.shard),
        }
    }

    /// Returns how many live voters precede this one: those with an id index first, then those that are
    /// not slow, then by placement, and then by id. Two voters of equal rank would split the vote in every term.
    fn get_rank(&self, id_index: IdIndexState, context: &NodeContext) -> usize {
        let placement = context.map.get_replica_nodes(self.shard);
        let get_order = |voter: ReplicaId| {
            let index = placement.iter().position(|&node| node == get_node(voter));
            let lacks_id_index =
                self.get_member_id_index(voter, id_index, context) >= IdIndexState::Missing;
            let is_avoided = match voter == self.raft.get_id() {
                true => context.is_avoided,
                false => context.peers.get(get_node(voter)).is_avoided,
            };
            (lacks_id_index, is_avoided, index.unwrap_or(placement.len()), voter)
        };
        let voters = self
            .raft
            .get_membership()
            .get_members()
            .filter(|&id| self.raft.get_membership().is_voter(id));
        voters
            .filter(|&voter| get_order(voter) < get_order(self.raft.get_id()))
            .filter(|&voter| !context.peers.get(get_node(voter)).is_down)
            .count()
    }

    /// Lets the preferred leader campaign without waiting for an election timeout.
    pub fn start(&mut self, id_index: IdIndexState, context: &NodeContext) {
        self.last_leader_contact = context.get_time();
        if self.get_rank(id_index, context) == 0 {
            self.schedule_early_campaign(id_index, context);
        }
    }

    pub fn handle_peer_down(
        &mut self,
        peer: NodeId,
        id_index: IdIndexState,
        context: &NodeContext,
    ) {
        if self.get_leader_node() == Some(peer) {
            self.schedule_early_campaign(id_index, context);
        } else if self.raft.is_leader() {
            let members = self.raft.get_membership().get_members();
            for member in members.filter(|&id| get_node(id) == peer).collect::<Vec<_>>() {
                self.raft.report_unreachable(member);
            }
        }
    }

    /// A voter that restarts has lost the request for its vote, and its disk may have been repaired.
    /// The count of failed elections stays, since the other voters' disks may still be slow.
    pub fn handle_peer_restart(&mut self, peer: NodeId) {
        let voters = self.raft.get_membership().voters.iter();
        self.election.restarted_voters.extend(voters.filter(|&&voter| get_node(voter) == peer));
    }

    /// Takes a `replica` whose incarnation has risen. Its new process does not lead this term.
    pub fn forget_process(
        &mut self,
        replica: ReplicaId,
        id_index: IdIndexState,
        context: &NodeContext,
    ) {
        self.raft.forget_member_state(replica);
        self.reset_flow(replica);
        if self.state.is_active() && self.raft.get_leader() == Some(replica) {
            self.raft.step_down();
            self.schedule_early_campaign(id_index, context);
        }
    }

    /// Avoids a split vote, which costs an election timeout. The stagger alone does not when appends take
    /// longer than it, or when the voters differ on who is down. Must precede Raft's step of `message`.
    pub fn yield_to_pre_candidate(&mut self, message: &RaftMessage, context: &NodeContext) {
        if message.kind != RaftMessageKind::PreVote || message.term <= self.raft.get_term() {
            return;
        }
        let placement = context.map.get_replica_nodes(self.shard);
        let get_priority = |log, voter| {
            let index = placement.iter().position(|&node| node == get_node(voter));
            (log, Reverse((index.unwrap_or(placement.len()), voter)))
        };
        let own_log = self.raft.get_last_position();
        let has_priority =
            get_priority(own_log, self.raft.get_id()) > get_priority(message.log, message.from);
        // Of two pre-votes that cross, each arrives before the answer to the other.
        let is_pre_candidate = self.raft.get_role() == RaftRole::PreCandidate;
        if is_pre_candidate && !has_priority {
            self.raft.step_down();
        }
        // The sender's vote request follows the sync of its own vote, which may queue behind another.
        let append_latency = context.wal.last_latency.min(FIRST_APPEND_LATENCY_MAX);
        let vote_delay = self.get_campaign_stagger(context) + 2 * append_latency;
        if let Some(EarlyCampaign { next_attempt, end }) = &mut self.election.early_campaign
            && message.log >= own_log
        {
            *next_attempt = (context.get_time() + vote_delay).min(*end).max(*next_attempt);
        }
    }

    fn schedule_early_campaign(&mut self, id_index: IdIndexState, context: &NodeContext) {
        let delay = self.get_campaign_stagger(context) * self.get_rank(id_index, context) as u32;
        let next_attempt = context.get_time() + EARLY_CAMPAIGN_DELAY + delay;
        let end = next_attempt + EARLY_CAMPAIGN_DURATION;
        self.election.early_campaign = Some(EarlyCampaign { next_attempt, end });
    }

    fn get_campaign_stagger(&self, context: &NodeContext) -> Duration {
        let voters = self.raft.get_membership().voters.iter();
        let round_trips = voters.map(|&it| context.peers.get(get_node(it)).shortest_round_trip);
        EARLY_CAMPAIGN_STAGGER + round_trips.max().unwrap_or_default()
    }

    /// Returns whether it campaigned.
    #[must_use]
    pub fn poll_early_campaign(&mut self, id_index: IdIndexState, context: &NodeContext) -> bool {
        let Some(mut campaign) = self.election.early_campaign.take() else { return false };
        match self.get_leader_node() {
            Some(leader) if !context.peers.get(leader).is_down => return false,
            Some(_) => self.raft.step_down(),
            None => {}
        }
        let mut is_campaigning = false;
        if context.get_time() >= campaign.next_attempt {
            let is_appending =
                self.raft.is_persisting() && self.raft.get_role() == RaftRole::Follower;
            campaign.next_attempt = context.get_time()
                + match is_appending {
                    true => EARLY_CAMPAIGN_DELAY,
                    false => self.get_campaign_stagger(context) * 3,
                };
            // A replica that has voted in this term leaves the candidate time to win.
            let is_election_open = self.raft.get_role() == RaftRole::Candidate
                || context.router.get_leader(self.shard).term < self.raft.get_term()
                    && self.raft.get_recent_vote().is_some();
            // Without its id index it waits for the timeout, so it wins only if no other voter can.
            let is_fit = self.can_campaign() && id_index < IdIndexState::Missing;
            is_campaigning = is_fit && !is_election_open && !self.is_election_in_grace(context);
            if is_campaigning {
                self.raft.campaign();
            }
        }
        self.election.early_campaign =
            Some(campaign).filter(|campaign| campaign.next_attempt < campaign.end);
        is_campaigning
    }
}
