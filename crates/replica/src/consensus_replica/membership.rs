//! Moves the group's voters and its leadership toward the cluster map's placement.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bursa_protocol::{IdIndexState, MemberStatus, NodeId};

use super::ConsensusReplica;
use crate::context::NodeContext;
use crate::message::LeaderHint;
use crate::output::{Action, ReplicaOutput};
use crate::raft_types::{MembershipChange, ReplicaId, get_node};
use crate::wal_status::STALL_TIMEOUT;

/// A member that has not answered for this long is not live.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);

/// A learner that stops asking for promotion has restarted under another id, or has died.
const JOIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

/// A live member is caught up if it has the entries that were committed this long ago. A distant one
/// lacks those of a round trip, however many they are.
const CAUGHT_UP_LAG: Duration = Duration::from_secs(1);

/// So is one within this many entries of the commit index, since one append can take longer than that.
const CLOSE_LAG_ENTRIES: u64 = 16;

/// How long a node must have been fit before it is handed a leadership. Otherwise leaderships
/// would circle for as long as every disk is slow.
const SUCCESSOR_FITNESS_DURATION: Duration = Duration::from_secs(3);

/// The same for taking over from a leader without disk space or its id index. A node whose every append stalls seems fit only
/// for the stall timeout at a time, which is shorter.
const URGENT_FITNESS_DURATION: Duration = Duration::from_millis(1500);

/// A handover that fails blocks proposals for an election timeout, so attempts are spaced.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(2);

/// A successor gets this long to catch up and to persist its vote. Its vote request follows at most
/// two appends, each shorter than the stall timeout.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(2700);

/// What a leader knows of the members during one term.
pub struct Leadership {
    term: u64,
    since: Duration,
    last_heard: BTreeMap<ReplicaId, Duration>,
    /// When each replica last asked to be admitted.
    join_requests: BTreeMap<ReplicaId, Duration>,
    /// The time and the commit index of each tick within `CAUGHT_UP_LAG`.
    recent_commits: VecDeque<(Duration, u64)>,
    next_handover: Duration,
    handover_deadline: Duration,
    /// Since when a move has waited, while another voter reaches more placed nodes than the leader.
    better_connected_since: Option<Duration>,
}

impl ConsensusReplica {
    pub fn begin_leadership(
        &mut self,
        term: u64,
        context: &NodeContext,
        output: &mut ReplicaOutput,
    ) {
        tracing::debug!(shard = self.shard, term, "became leader");
        output.count(|counters| counters.elections_won += 1);
        self.leadership = Some(Leadership {
            term,
            since: context.get_time(),
            last_heard: BTreeMap::new(),
            join_requests: BTreeMap::new(),
            recent_commits: VecDeque::new(),
            next_handover: Duration::ZERO,
            handover_deadline: Duration::ZERO,
            better_connected_since: None,
        });

        let hint = LeaderHint { node: context.node, term };
        output.push(Action::LearnLeader(hint));
        // Every node starts out expecting the preferred leader, so a new cluster stays quiet.
        let is_expected = self.raft.get_log().get_last().index <= 1
            && context.map.get_replica_nodes(self.shard)[0] == context.node;
        if !is_expected {
            output.push(Action::AnnounceLeader(hint));
        }
    }

    pub fn end_leadership(&mut self) {
        self.leadership = None;
    }

    pub fn get_leadership_start(&self) -> Option<Duration> {
        self.leadership.as_ref().map(|leadership| leadership.since)
    }

    pub fn record_contact(&mut self, member: ReplicaId, now: Duration) {
        if let Some(leadership) = &mut self.leadership {
            leadership.last_heard.insert(member, now);
        }
    }

    pub fn record_join_request(&mut self, peer: NodeId, id: ReplicaId, now: Duration) {
        if let Some(leadership) = &mut self.leadership
            && get_node(id) == peer
            // Such a request would outlive the voter's replacement, and admit the old id again.
            && !self.raft.get_membership().is_voter(id)
        {
            leadership.join_requests.insert(id, now);
        }
    }

    /// Returns the latest time since which a leader that needs followers has heard from a quorum.
    fn get_last_follower_contact(&self) -> Option<Duration> {
        let leadership = self.leadership.as_ref().filter(|_| self.can_hand_over())?;
        let has_quorum_since = |time: &Duration| {
            self.raft.get_membership().is_quorum(|voter| {
                voter == self.raft.get_id() || leadership.last_heard.get(&voter) >= Some(time)
            })
        };
        let times = leadership.last_heard.values().copied().filter(has_quorum_since);
        Some(times.fold(leadership.since, Duration::max))
    }

    /// Returns when the replica last heard from its leader or, if it leads, from a quorum.
    pub fn get_last_quorum_contact(&self) -> Duration {
        self.get_last_follower_contact().unwrap_or(self.last_leader_contact)
    }

    /// Tells the placed nodes that do not follow yet whom to ask for admission, since the
    /// placement may no longer name the leader.
    pub fn invite_placed_nodes(&self, context: &NodeContext, output: &mut ReplicaOutput) {
        let Some(leadership) = &self.leadership else { return };
        let hint = LeaderHint { node: context.node, term: leadership.term };
        for &node in context.map.get_replica_nodes(self.shard) {
            let is_following = leadership.last_heard.keys().any(|&id| get_node(id) == node);
            if node != context.node && !is_following {
                output.push(Action::Invite { node, hint });
            }
        }
    }

    pub fn tick_membership(
        &mut self,
        id_index: IdIndexState,
        context: &NodeContext,
        output: &mut ReplicaOutput,
    ) {
        let Some(leadership) = &mut self.leadership else { return };
        let now = context.get_time();
        leadership.join_requests.retain(|_, time| now < *time + JOIN_REQUEST_TIMEOUT);
        leadership.last_heard.retain(|_, time| now < *time + MEMBER_TIMEOUT);
        leadership.recent_commits.retain(|&(time, _)| now < time + CAUGHT_UP_LAG);
        leadership.recent_commits.push_back((now, self.raft.get_commit_index()));
        self.hand_over_if_needed(id_index, context, output);

        let is_changing = self.raft.is_changing_membership() || self.raft.is_handing_over();
        if !is_changing && let Some(change) = self.plan_membership_change(context) {
            tracing::info!(shard = self.shard, ?change, "changing membership");
            self.raft.propose_membership_change(change);
        }
    }

    fn plan_membership_change(&self, context: &NodeContext) -> Option<MembershipChange> {
        let leadership = self.leadership.as_ref()?;
        let placement = context.map.get_replica_nodes(self.shard);
        let is_placed = |replica: ReplicaId| placement.contains(&get_node(replica));
        let (voters, learners) =
            (&self.raft.get_membership().voters, &self.raft.get_membership().learners);

        let has_heard_all = context.get_time() >= leadership.since + JOIN_REQUEST_TIMEOUT;
        let is_abandoned = |id: &ReplicaId| {
            !is_placed(*id) || has_heard_all && !leadership.join_requests.contains_key(id)
        };
        if let Some(learner) = learners.iter().copied().find(is_abandoned) {
            return Some(MembershipChange::Remove(learner));
        }
        if let Some(&id) = leadership
            .join_requests
            .keys()
            .find(|&&id| is_placed(id) && !self.raft.get_membership().contains(id))
        {
            return Some(MembershipChange::AddLearner(id));
        }

        // A voter that is not live goes first. The leader hands over instead of removing itself.
        let surplus_voter = (voters.iter().copied())
            .filter(|&voter| !is_placed(voter) && voter != self.raft.get_id())
            .min_by_key(|&voter| self.is_caught_up(voter));
        let has_voter = |node| voters.iter().any(|&voter| get_node(voter) == node);
        // An id can be admitted twice. Responses from its first membership may still arrive, and
        // until it has applied its admission, it may yet conclude that it was removed.
        let is_promotable =
            |&id: &ReplicaId| self.is_caught_up(id) && self.raft.is_membership_known_to(id);
        // A live voter may be the last one that reaches the archive's real store.
        let may_succeed = |node| {
            surplus_voter.is_none_or(|voter| {
                let is_reached =
                    self.is_live(voter) && context.peers.can_reach(context.node, get_node(voter));
                context.is_archive_successor(self.shard, get_node(voter), node)
                    || !is_reached && context.get_time() >= leadership.since + MEMBER_TIMEOUT
            })
        };
        let is_full = voters.len() >= placement.len();
        let is_accepted =
            |&id: &ReplicaId| !is_full || has_voter(get_node(id)) || may_succeed(get_node(id));
        match learners.iter().copied().filter(is_accepted).find(is_promotable) {
            Some(learner) => {
                let predecessor =
                    voters.iter().copied().find(|&voter| get_node(voter) == get_node(learner));
                let replaces = predecessor.or(surplus_voter.filter(|_| is_full));
                // A leader that is to be replaced needs a voter to hand over to.
                let is_successor = |&voter: &ReplicaId| {
                    let peer = context.peers.get(get_node(voter));
                    voter != self.raft.get_id()
                        && !peer.disk_full
                        && !peer.has_fault
                        && self.is_live(voter)
                        && self.can_reach_quorum(voter, context)
                };
                (replaces.is_some() || !is_full || !voters.iter().any(is_successor))
                    .then_some(MembershipChange::Promote { learner, replaces })
            }
            None if placement.iter().copied().all(has_voter) => surplus_voter
                .filter(|_| placement.iter().copied().any(may_succeed))
                .filter(|&voter| self.has_majority_without(voter))
                .map(MembershipChange::RemoveVoter),
            None => None,
        }
    }

    /// Three live voters of five would be no majority of four once one of them is removed.
    fn has_majority_without(&self, removed: ReplicaId) -> bool {
        let voters = self.raft.get_membership().voters.iter().filter(|&&voter| voter != removed);
        let is_up = |&&voter: &&ReplicaId| voter == self.raft.get_id() || self.is_live(voter);
        2 * voters.clone().filter(is_up).count() > voters.count()
    }

    /// A handover skips the pre-vote, so a successor without a quorum would only depose the leader.
    fn can_reach_quorum(&self, voter: ReplicaId, context: &NodeContext) -> bool {
        let is_reached = |peer| context.peers.can_reach(get_node(voter), get_node(peer));
        self.raft.get_membership().is_quorum(is_reached)
    }

    /// Counts the placed nodes that `voter` could replicate to, its own included.
    fn count_reached_nodes(&self, voter: ReplicaId, context: &NodeContext) -> usize {
        let placement = context.map.get_replica_nodes(self.shard);
        placement.iter().filter(|&&node| context.peers.can_reach(get_node(voter), node)).count()
    }

    /// Whether the shard has yet to gain or lose a voter, or some voter has yet to learn of that.
    fn has_pending_move(&self, context: &NodeContext) -> bool {
        let placement = context.map.get_replica_nodes(self.shard);
        !self.has_placed_voters(context) || placement.len() != context.map.get_replica_count_min()
    }

    /// Returns whether a move has long waited for a leader that reaches more placed nodes. The views
    /// differ for a moment whenever a node stops or starts. A blocked link alone causes no handover.
    fn observe_links(&mut self, context: &NodeContext) -> bool {
        let own_count = self.count_reached_nodes(self.raft.get_id(), context);
        let has_better_voter = (self.raft.get_membership().voters.iter())
            .any(|&it| self.is_live(it) && self.count_reached_nodes(it, context) > own_count)
            && self.has_pending_move(context);
        let Some(Leadership { better_connected_since: since, .. }) = &mut self.leadership else {
            return false;
        };
        *since = has_better_voter.then(|| since.unwrap_or(context.get_time()));
        since.is_some_and(|time| context.get_time() >= time + SUCCESSOR_FITNESS_DURATION)
    }

    fn hand_over_if_needed(
        &mut self,
        own_id_index: IdIndexState,
        context: &NodeContext,
        output: &mut ReplicaOutput,
    ) {
        let (now, is_poorly_connected) = (context.get_time(), self.observe_links(context));
        if self.leadership.as_ref().is_none_or(|leadership| now < leadership.next_handover) {
            return;
        }
        let placement = context.map.get_replica_nodes(self.shard);
        let get_rank =
            |node| placement.iter().position(|&placed| placed == node).unwrap_or(placement.len());
        let is_in_leader_zone = |node: NodeId| {
            let zone = context.map.nodes.get(node as usize).and_then(|info| info.zone.as_ref());
            zone.is_some() && zone == context.map.get_leader_zone().as_ref()
        };
        let is_preferred = |node| {
            get_rank(node) == 0 || is_in_leader_zone(node) && !is_in_leader_zone(context.node)
        };
        let must_leave = !context.can_lead();
        let get_id_index = |voter| self.get_member_id_index(voter, own_id_index, context);
        let count_reached_nodes = |voter| self.count_reached_nodes(voter, context);
        let is_better = |voter: ReplicaId| {
            let peer = context.peers.get(get_node(voter));
            if context.is_shutting_down
                || context.has_fault
                || context.is_avoided && !peer.is_avoided
            {
                peer.can_lead_for(Duration::ZERO, now)
            } else if must_leave
                || own_id_index >= IdIndexState::Missing && get_id_index(voter) < own_id_index
            {
                peer.can_lead_for(URGENT_FITNESS_DURATION, now)
            } else {
                let rank = get_rank(get_node(voter));
                // A node that its leader cannot reach receives no entry, so links count before ranks.
                let is_improvement = match count_reached_nodes(voter)
                    .cmp(&count_reached_nodes(self.raft.get_id()))
                {
                    Ordering::Less => false,
                    Ordering::Greater if is_poorly_connected => true,
                    _ => rank < get_rank(context.node) && is_preferred(get_node(voter)),
                };
                rank < placement.len()
                    && (is_improvement && !peer.is_avoided && peer.sync_delay < STALL_TIMEOUT
                        || !context.is_assigned(self.shard))
                    && get_id_index(voter) <= own_id_index
                    && peer.can_lead_for(SUCCESSOR_FITNESS_DURATION, now)
                    && self.can_take_over_smoothly(voter, context)
            }
        };
        let successor = (self.raft.get_membership().voters.iter().copied())
            .filter(|&voter| {
                voter != self.raft.get_id() && is_better(voter) && self.is_caught_up(voter)
            })
            .filter(|&voter| self.can_reach_quorum(voter, context))
            .min_by_key(|&voter| {
                let is_avoided = context.peers.get(get_node(voter)).is_avoided;
                // Proposals wait until the successor has every entry.
                (
                    !self.is_close(voter),
                    get_id_index(voter),
                    is_avoided,
                    Reverse(count_reached_nodes(voter)),
                    get_rank(get_node(voter)),
                )
            });
        if let (Some(successor), Some(leadership)) = (successor, &mut self.leadership) {
            tracing::debug!(
                shard = self.shard,
                node = get_node(successor),
                must_leave,
                "handing leadership over"
            );
            leadership.next_handover = now + HANDOVER_INTERVAL;
            leadership.handover_deadline = now + HANDOVER_TIMEOUT;
            output.count(|counters| counters.leader_handovers += 1);
            self.raft.hand_over(successor);
            if context.wal.is_stalled(now) {
                self.raft.hand_over_durable_log(successor);
            }
        }
    }

    /// Resumes a handover that the library has aborted, if `successor` was told to campaign already.
    /// Its new term deposes this leader anyway, and any further entry would make it lose the election.
    pub(super) fn extend_handover(&mut self, successor: ReplicaId, context: &NodeContext) {
        let Some(leadership) = &mut self.leadership else { return };
        let (now, last_index) = (context.get_time(), self.raft.get_last_position().index);
        if now < leadership.handover_deadline
            && self.raft.get_progress(successor).is_some_and(|it| it.matched_index == last_index)
            && context.peers.get(get_node(successor)).is_reachable(now)
        {
            // A shutdown has time for only one more attempt.
            if !context.is_shutting_down {
                leadership.next_handover = now + HANDOVER_INTERVAL;
            }
            self.raft.hand_over(successor);
        }
    }

    pub(super) fn is_live(&self, member: ReplicaId) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| leadership.last_heard.contains_key(&member))
    }

    fn is_caught_up(&self, member: ReplicaId) -> bool {
        let recent_commit = self.leadership.as_ref().and_then(|it| it.recent_commits.front());
        self.is_close(member)
            || recent_commit.is_some_and(|&(_, index)| self.has_reached(member, index))
    }

    fn is_close(&self, member: ReplicaId) -> bool {
        self.has_reached(member, self.raft.get_commit_index().saturating_sub(CLOSE_LAG_ENTRIES))
    }

    fn has_reached(&self, member: ReplicaId, index: u64) -> bool {
        member == self.raft.get_id()
            || self.is_live(member)
                && (self.raft.get_progress(member))
                    .is_some_and(|it| it.is_replicating && it.matched_index >= index)
    }

    /// Whether every voter knows that the current membership is committed. Until then, a removed
    /// replica's vote may still be needed.
    pub fn is_membership_final(&self) -> bool {
        self.is_leading()
            && !self.raft.is_changing_membership()
            && self
                .raft
                .get_membership()
                .voters
                .iter()
                .all(|&voter| self.raft.is_membership_known_to(voter))
    }

    /// Whether the voters are the placement's, and each knows that.
    fn has_placed_voters(&self, context: &NodeContext) -> bool {
        let (voters, placement) =
            (&self.raft.get_membership().voters, context.map.get_replica_nodes(self.shard));
        self.is_membership_final()
            && voters.len() == placement.len()
            && voters.iter().all(|&voter| placement.contains(&get_node(voter)))
    }

    /// Whether the voters are the placement's, and all caught up.
    pub fn is_converged(&self, context: &NodeContext) -> bool {
        self.has_placed_voters(context)
            && self.raft.get_membership().voters.iter().all(|&voter| self.is_caught_up(voter))
    }

    pub fn get_member_statuses(&self) -> Vec<MemberStatus> {
        let members = self.raft.get_membership().get_members().filter(|_| self.is_leading());
        members
            .map(|member| MemberStatus {
                node: get_node(member),
                voter: self.raft.get_membership().is_voter(member),
                // Until it knows the membership, it cannot elect without the replaced replica.
                caught_up: self.is_caught_up(member) && self.raft.is_membership_known_to(member),
            })
            .collect()
    }

    /// Returns the index after which the log must be kept for live followers.
    pub fn get_oldest_needed_index(&self) -> u64 {
        let base_index = self.raft.get_log().get_base().index;
        let followers = self.raft.get_membership().get_members().filter(|&id| self.is_live(id));
        let matched = followers
            .filter_map(|id| Some(self.raft.get_progress(id)?.matched_index))
            .filter(|&matched| matched >= base_index);
        matched.min().unwrap_or(u64::MAX)
    }
}
