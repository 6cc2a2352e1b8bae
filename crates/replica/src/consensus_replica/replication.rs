//! Connects a leader's [`FollowerFlow`]s to Raft, and times its commits.

use std::collections::BTreeMap;

use bursa_protocol::NodeId;

use super::ConsensusReplica;
use crate::bulk::CommitTimer;
use crate::context::NodeContext;
use crate::follower_flow::{Append, FollowerFlow};
use crate::message::ShardMessage;
use crate::output::{Action, ReplicaOutput};
use crate::raft_group::APPENDS_IN_FLIGHT_MAX;
use crate::raft_types::{LogPosition, RaftMessage, RaftMessageKind, ReplicaId, get_node};

/// A follower lags if it lacks this fraction of the log cache: 8 MiB by default.
const LAG_DIVISOR: usize = 12;

/// A follower learns of a commit from the next entry, and reports it with the one after that.
const USUAL_LAG_ENTRIES: u64 = 2;

/// Empty unless the replica leads.
#[derive(Default)]
pub struct Replication {
    flows: BTreeMap<ReplicaId, FollowerFlow>,
    /// The commit index at the last tick.
    measured_index: Option<u64>,
    commit_timer: CommitTimer,
}

/// When the followers must hear that an entry is committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CommitNotice {
    /// The entry saved no receipt, so the next append or heartbeat is soon enough.
    Omitted,
    /// It shares the packets of the entry's deliveries.
    WithReceipts,
    /// A client stops waiting at `saved`.
    Immediate,
}

impl ConsensusReplica {
    /// Tells the followers that the last applied entry is committed.
    pub fn announce_commit(&self, notice: CommitNotice, output: &mut ReplicaOutput) {
        if notice == CommitNotice::Omitted {
            return;
        }
        let position = self.raft.get_applied_position();
        let members = self.raft.get_membership().get_members();
        for peer in members.filter(|&member| member != self.raft.get_id()).map(get_node) {
            let message = ShardMessage::Committed(position);
            output.push(match notice {
                CommitNotice::Immediate => Action::Send { peer, message },
                _ => Action::SendDeferred { peer, message },
            });
        }
    }

    /// The sender need not be the known leader: the close of its other connection may have overtaken
    /// its last notice, which is the one that matters.
    pub fn receive_commit_notice(&mut self, peer: NodeId, position: LogPosition) {
        let is_member = self.raft.get_membership().get_members().any(|id| get_node(id) == peer);
        if is_member && self.state.is_active() && position.term == self.raft.get_term() {
            self.raft.commit_entry(position);
        }
    }

    /// Takes what the library ignores in a follower's response.
    pub fn observe_response(&mut self, message: &RaftMessage) {
        if message.kind == RaftMessageKind::AppendResponse
            && !message.reject
            && let Some(flow) = self.replication.flows.get_mut(&message.from)
        {
            flow.record_acknowledgement(message.log.index);
        }
    }

    pub(super) fn send_raft_message(
        &mut self,
        mut message: RaftMessage,
        context: &NodeContext,
        output: &mut ReplicaOutput,
    ) {
        let peer = get_node(message.to);
        message.incarnations = self.select_incarnations(message.to);
        if message.kind != RaftMessageKind::Append {
            return output.send(peer, ShardMessage::Raft(message));
        }
        let progress = self.raft.get_progress(message.to).filter(|it| it.is_replicating);
        let append = Append {
            entry_bytes: message.entries.iter().map(|entry| entry.data.len()).sum(),
            is_committed: (message.entries.first())
                .is_some_and(|entry| entry.position.index <= message.commit.index),
            follows_acknowledged: progress.is_none_or(|it| it.matched_index >= message.log.index),
        };
        let flow = (self.replication.flows.entry(message.to))
            .or_insert_with(|| FollowerFlow::new(get_lag_bytes_max(context)));
        // Raft repeats a probe with each heartbeat, which would fill a slow link with copies.
        let probe_index = progress.is_none().then_some(message.log.index);
        let lane = if let Some(lane) = flow.find_probe_in_flight(probe_index) {
            message.entries.clear();
            lane
        } else {
            flow.record_probe(probe_index, &append);
            flow.route_append(&append, &context.limits.bulk_budget)
        };
        if append.is_committed && progress.is_none() {
            message.entries.truncate(1);
        }
        output.push(Action::SendOnLane { peer, lane, message: ShardMessage::Raft(message) });
    }

    /// Forgets which appends are on their way to `member`.
    pub(super) fn reset_flow(&mut self, member: ReplicaId) {
        if self.replication.flows.remove(&member).is_some() {
            self.raft.set_append_limit(member, APPENDS_IN_FLIGHT_MAX);
        }
    }

    /// Must follow the messages of each `Ready`.
    pub(super) fn poll_replication(&mut self, context: &NodeContext, output: &mut ReplicaOutput) {
        if !self.raft.is_leader() {
            // Raft keeps the limits for a later term.
            for &member in std::mem::take(&mut self.replication).flows.keys() {
                self.raft.set_append_limit(member, APPENDS_IN_FLIGHT_MAX);
            }
            return;
        }
        let (last_index, now) = (self.raft.get_last_position().index, context.get_time());
        let timer = &mut self.replication.commit_timer;
        if let Some(latency) = timer.poll_latency(last_index, self.raft.get_applied_index(), now) {
            output.push(Action::RecordCommit { latency });
        }
        for (&member, flow) in &self.replication.flows {
            let is_needed = flow.is_lagging() && !self.has_prompt_majority();
            let limit = flow.get_append_limit(is_needed, &context.limits.bulk_budget);
            self.raft.set_append_limit(member, limit);
        }
    }

    pub fn tick_replication(&mut self, context: &NodeContext) {
        if !self.raft.is_leader() {
            return;
        }
        let commit_index = self.raft.get_commit_index();
        let previous_index = self.replication.measured_index.replace(commit_index);
        let growth_bytes =
            self.count_committed_bytes(previous_index.unwrap_or(commit_index), usize::MAX);
        let mut flows = std::mem::take(&mut self.replication.flows);
        flows.retain(|&member, flow| {
            let Some(progress) = self.raft.get_progress(member) else { return false };
            if self.is_live(member) {
                let lag_bytes =
                    self.count_committed_bytes(progress.matched_index, get_lag_bytes_max(context));
                flow.record_lag(lag_bytes, growth_bytes);
            }
            true
        });
        self.replication.flows = flows;
    }

    /// Whether `member` would lead without first fetching or applying a backlog, and has the time.
    pub(super) fn can_take_over_smoothly(&self, member: ReplicaId, context: &NodeContext) -> bool {
        let bytes_max = get_lag_bytes_max(context);
        // A follower reports only the commits that it has applied.
        let applied_index = self.raft.get_progress(member).map_or(0, |it| it.commit_index);
        self.count_committed_bytes(applied_index + USUAL_LAG_ENTRIES, bytes_max) <= bytes_max
            && !context.peers.get(get_node(member)).is_congested
    }

    pub fn has_lagging_follower(&self) -> bool {
        self.replication.flows.values().any(FollowerFlow::is_lagging)
    }

    /// Whether entries commit without the followers that lag.
    fn has_prompt_majority(&self) -> bool {
        let voters = &self.raft.get_membership().voters;
        let is_prompt = |&&voter: &&ReplicaId| {
            voter == self.raft.get_id()
                || self.is_live(voter)
                    && self.raft.get_progress(voter).is_some_and(|it| it.is_replicating)
                    && !self.replication.flows.get(&voter).is_some_and(FollowerFlow::is_lagging)
        };
        voters.iter().filter(is_prompt).count() > voters.len() / 2
    }

    /// Returns the size of the log's committed entries after `index`. Stops counting past `limit`.
    fn count_committed_bytes(&self, index: u64, limit: usize) -> usize {
        let (commit_index, mut bytes) = (self.raft.get_commit_index(), 0);
        for entry in self.raft.get_log().get_entries_after(index) {
            if entry.position.index > commit_index || bytes > limit {
                break;
            }
            bytes += entry.data.len();
        }
        bytes
    }
}

fn get_lag_bytes_max(context: &NodeContext) -> usize {
    context.options.log_cache_bytes / LAG_DIVISOR
}
