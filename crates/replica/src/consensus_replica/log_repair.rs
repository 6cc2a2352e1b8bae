//! Fills the gaps of a damaged log from the other replicas, while the shard has no leader to do so.
//!
//! Every replica answers, whatever its own state, since an entry is identified by its index and
//! term. A replica without a gap takes part too: it may be the only one whose snapshot covers the
//! others' gaps, and they vote for it only once it has their later entries.

use std::collections::BTreeMap;

use bursa_protocol::NodeId;

use super::ConsensusReplica;
use crate::context::NodeContext;
use crate::log_fragments::{LinkedEntry, LogFragments, LogGap};
use crate::message::{GapQuery, GapReply, ShardMessage};
use crate::output::ReplicaOutput;
use crate::raft_group::LogPromise;
use crate::raft_types::{LogEntry, LogPosition, ReplicaId, get_node, get_recovery_epoch};

const GAPS_PER_QUERY_MAX: usize = 1024;

/// A reply ends with the entry that reaches this size.
const REPLY_BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub struct LogRepair {
    /// The readable entries of a damaged WAL, and those that peers have sent.
    fragments: LogFragments,
    /// Present while fragments from this replica's own WAL are kept: a lower bound on where.
    wal_position: Option<u64>,
    /// The log that each damaged peer requires of a candidate, and this replica's own floor.
    peer_promises: BTreeMap<NodeId, LogPromise>,
    /// Where the logs of valid peers have ended since this replica started.
    peer_ends: BTreeMap<ReplicaId, LogPosition>,
    /// For each peer, the progress of this replica when that peer last had nothing to add.
    exhausted_peers: BTreeMap<NodeId, RepairProgress>,
}

/// The last entry, the applied index and the highest promised entry.
type RepairProgress = (LogPosition, u64, Option<LogPosition>);

impl LogRepair {
    /// The WAL is kept from `wal_position` on, damaged files included, while `fragments` are needed.
    pub fn new(fragments: LogFragments, wal_position: u64) -> Self {
        Self { fragments, wal_position: Some(wal_position), ..Self::default() }
    }
}

impl ConsensusReplica {
    /// Returns from where the WAL must be kept for the fragments.
    pub fn get_fragments_wal_position(&self) -> u64 {
        self.log_repair.wal_position.unwrap_or(u64::MAX)
    }

    pub fn discard_fragments(&mut self) {
        self.log_repair = LogRepair::default();
    }

    /// Fetches the entries up to `last_entry` from any replica, while the shard has no leader.
    pub fn fetch_log(&mut self, last_entry: LogPosition, context: &NodeContext) {
        let promise = LogPromise { last_entry, commit_index: 0 };
        self.log_repair.peer_promises.insert(context.node, promise);
    }

    pub fn tick_log_repair(
        &mut self,
        has_snapshot: bool,
        context: &NodeContext,
        output: &mut ReplicaOutput,
    ) {
        let last_entry = self.raft.get_last_position();
        let is_repairing = self.can_repair_log();
        // Only a valid log proves that the entries which it lacks were superseded.
        let is_own_damage_repaired = self.log_repair.wal_position.is_none()
            || self.state.is_complete() && !self.raft.has_gap();
        let repair = &mut self.log_repair;
        repair.peer_promises.retain(|_, promise| is_repairing && promise.last_entry > last_entry);
        if is_own_damage_repaired && repair.peer_promises.is_empty() {
            *repair = LogRepair::default();
            return;
        }
        self.move_fragments(context, output);
        let peers = self.get_distinct_peer_nodes(context);
        if is_repairing && !peers.is_empty() && self.get_promises().next().is_some() {
            self.adopt_fragments(context, output);
            self.send_gap_query(&peers, has_snapshot, output);
        }
    }

    /// Returns the peers whose next reply may still advance the repair.
    pub fn list_repair_sources(&self, context: &NodeContext) -> Vec<NodeId> {
        if !self.can_repair_log() || self.get_promises().next().is_none() {
            return Vec::new();
        }
        let (mut peers, progress) =
            (self.get_distinct_peer_nodes(context), self.get_repair_progress());
        peers.retain(|peer| self.log_repair.exhausted_peers.get(peer) != Some(&progress));
        peers
    }

    fn get_repair_progress(&self) -> RepairProgress {
        let promised = self.get_promises().map(|promise| promise.last_entry).max();
        (self.raft.get_last_position(), self.raft.get_applied_index(), promised)
    }

    /// Whether damage has left entries missing from the log, or detached from it.
    pub fn has_damaged_log(&self) -> bool {
        self.raft.has_gap() || self.get_detached_entries().next().is_some()
    }

    /// Returns the entries from this replica's damaged WAL that its state and its log both lack.
    pub fn get_detached_entries(&self) -> impl Iterator<Item = &LogEntry> {
        let LogRepair { fragments, wal_position, .. } = &self.log_repair;
        let entries = fragments.get_entries().filter(|_| wal_position.is_some());
        entries.map(|linked| &linked.entry).filter(|entry| {
            entry.position.index > self.raft.get_applied_index()
                && !self.raft.contains_entry(entry.position)
        })
    }

    /// See [`crate::verification::ReplicaReport::detached_runs`].
    pub fn list_detached_runs(&self) -> Vec<(LogPosition, LogPosition)> {
        let (log_end, promised) =
            (self.raft.get_last_position(), self.raft.get_promised_position());
        let mut runs: Vec<(LogPosition, LogPosition)> = Vec::new();
        for linked in self.log_repair.fragments.get_entries() {
            let (previous, position) = (linked.get_previous(), linked.entry.position);
            match runs.last_mut() {
                _ if position <= log_end || position > promised => {}
                Some((_, last)) if *last == previous && last.term == position.term => {
                    *last = position
                }
                _ => runs.push((previous, position)),
            }
        }
        runs
    }

    /// Returns the index that the replica has applied, or would have without damage.
    pub fn get_known_commit_index(&self) -> u64 {
        let promise = self.raft.get_unmet_promise().unwrap_or_default();
        self.raft.get_applied_index().max(promise.commit_index)
    }

    fn can_repair_log(&self) -> bool {
        self.state.can_apply() && !self.state.is_diverged() && self.get_leader_node().is_none()
    }

    /// Copies the fragments to the end of the WAL once they keep too much of it alive.
    fn move_fragments(&mut self, context: &NodeContext, output: &mut ReplicaOutput) {
        let LogRepair { fragments, wal_position: Some(position), .. } = &mut self.log_repair else {
            return;
        };
        // Otherwise a large copy would at once call for the next.
        let age_bytes = context.get_wal_bytes_max() + 2 * fragments.get_size_bytes() as u64;
        if *position + age_bytes < context.wal.position {
            *position = context.wal.position;
            for linked in fragments.get_entries() {
                output.wal.push_entry(&linked.entry, linked.previous_term);
            }
            self.write_state(&mut output.wal);
        }
    }

    fn get_promises(&self) -> impl Iterator<Item = LogPromise> {
        let peer_promises = self.log_repair.peer_promises.values().copied();
        self.raft.get_unmet_promise().into_iter().chain(peer_promises)
    }

    /// Sends the unmet promise to a `peer` that the periodic gap queries omit. The membership is lost
    /// with the snapshot, and the placement may no longer name a voter that was down.
    pub fn send_promise_if_unlisted(
        &self,
        peer: NodeId,
        context: &NodeContext,
        output: &mut ReplicaOutput,
    ) {
        if let Some(promise) = self.raft.get_unmet_promise()
            && self.can_repair_log()
            && self.get_peer_nodes(context).all(|node| node != peer)
        {
            let query =
                GapQuery { nonce: self.query_nonce, promise: Some(promise), gaps: Vec::new() };
            output.send(peer, ShardMessage::GapQuery(query));
        }
    }

    fn send_gap_query(&mut self, peers: &[NodeId], has_snapshot: bool, output: &mut ReplicaOutput) {
        // A peer gets this replica's vote only with a log that reaches its floor too.
        let floor = self.log_repair.peer_promises.get(&get_node(self.raft.get_id())).copied();
        let promises = floor.into_iter().chain(self.raft.get_unmet_promise());
        let promise = promises.max_by_key(|promise| promise.last_entry);
        let mut query = GapQuery { nonce: self.query_nonce, promise, gaps: Vec::new() };
        // Without a snapshot, entries are of no use.
        if has_snapshot && self.get_promises().next().is_some() {
            query.gaps = self.log_repair.fragments.find_gaps(
                self.get_promises().map(|promise| promise.last_entry),
                self.raft.get_commit_index(),
                |position| self.raft.contains_entry(position),
            );
            query.gaps.truncate(GAPS_PER_QUERY_MAX);
        }
        if query.promise.is_some() || !query.gaps.is_empty() {
            for &peer in peers {
                output.send(peer, ShardMessage::GapQuery(query.clone()));
            }
        } else {
            let progress = self.get_repair_progress();
            self.log_repair.exhausted_peers.extend(peers.iter().map(|&peer| (peer, progress)));
        }
    }

    pub fn answer_gap_query(
        &mut self,
        peer: NodeId,
        query: GapQuery,
        context: &NodeContext,
        output: &mut ReplicaOutput,
    ) {
        let (mut entries, mut size_bytes) = (Vec::new(), 0);
        for LogGap { after_index, mut last } in query.gaps {
            while last.index > after_index
                && size_bytes < REPLY_BYTES_MAX
                && let Some(linked) = self.find_linked_entry(last)
            {
                (last, size_bytes) = (linked.get_previous(), size_bytes + linked.get_size());
                entries.push(linked);
            }
        }
        let vote_floor = self.state.get_vote_floor(self.raft.get_promised_position());
        let log_end = vote_floor.map(|position| (self.raft.get_id(), position));
        let reply = GapReply { nonce: query.nonce, log_end, entries };
        output.send(peer, ShardMessage::GapReply(reply));
        let is_better = |promise: &LogPromise| {
            promise.last_entry > self.raft.get_last_position()
                && get_recovery_epoch(promise.last_entry.term) == self.get_recovery_epoch()
        };
        if let Some(promise) = query.promise.filter(is_better)
            && self.can_repair_log()
            && self.log_repair.peer_promises.insert(peer, promise) != Some(promise)
        {
            self.adopt_fragments(context, output);
        }
    }

    fn find_linked_entry(&self, position: LogPosition) -> Option<LinkedEntry> {
        let fragment = || self.log_repair.fragments.get(position).cloned();
        self.raft.get_log().find_linked_entry(position).or_else(fragment)
    }

    pub fn receive_gap_reply(
        &mut self,
        peer: NodeId,
        GapReply { nonce, log_end, mut entries }: GapReply,
        has_snapshot: bool,
        context: &NodeContext,
        output: &mut ReplicaOutput,
    ) {
        entries.retain(|linked| self.find_linked_entry(linked.entry.position).is_none());
        if self.can_repair_log() && self.get_promises().next().is_some() && !entries.is_empty() {
            entries.into_iter().for_each(|linked| self.log_repair.fragments.insert(linked));
            self.log_repair.exhausted_peers.remove(&peer);
            self.adopt_fragments(context, output);
            self.send_gap_query(&[peer], has_snapshot, output);
        } else if nonce == self.query_nonce {
            let progress = self.get_repair_progress();
            self.log_repair.exhausted_peers.insert(peer, progress);
        }
        if nonce == self.query_nonce && self.raft.has_gap() {
            self.log_repair.peer_ends.extend(log_end);
            self.drop_uncommitted_promise(output);
        }
    }

    /// Gives up the lost end of the log if no other voter ever had it, since it was not committed.
    fn drop_uncommitted_promise(&mut self, output: &mut ReplicaOutput) {
        let (id, last_entry) = (self.raft.get_id(), self.raft.get_last_position());
        let Some(promise) = self.raft.get_unmet_promise() else { return };
        let voters = &self.raft.get_membership().voters;
        let lacks_lost_entries = |voter: &ReplicaId| {
            let is_disjoint = |&end| !may_share_lost_entry(last_entry, promise.last_entry, end);
            *voter == id || self.log_repair.peer_ends.get(voter).is_some_and(is_disjoint)
        };
        if voters.len() > 1
            && voters.iter().all(lacks_lost_entries)
            && self.is_membership_stable()
            && self.state.is_complete()
            && promise.commit_index <= last_entry.index
        {
            tracing::info!(shard = self.shard, "the lost entries were never committed");
            self.raft.drop_promise();
            self.write_state(&mut output.wal);
        }
    }

    /// Continues the log to the best promised position that the fragments connect to it. Short of
    /// its own promise, a replica takes any progress, which is what a recovery would start from.
    fn adopt_fragments(&mut self, context: &NodeContext, output: &mut ReplicaOutput) {
        let (fragments, raft) = (&self.log_repair.fragments, &self.raft);
        let connected = fragments.find_connected(|position| raft.contains_entry(position));
        let partial = raft.get_unmet_promise().and_then(|promise| {
            let &last_entry = connected.range(..promise.last_entry).next_back()?;
            // An entry of an earlier term may be one that the promised log had superseded.
            let is_prefix = last_entry.term == promise.last_entry.term;
            let commit_index = if is_prefix { promise.commit_index } else { 0 };
            Some(LogPromise { last_entry, commit_index })
        });
        let reachable = self.get_promises().filter(|goal| connected.contains(&goal.last_entry));
        let Some(goal) = (reachable.chain(partial))
            .filter(|goal| goal.last_entry > raft.get_last_position())
            .max_by_key(|goal| goal.last_entry)
        else {
            return;
        };
        let (base, entries) =
            fragments.trace_chain(goal.last_entry, |position| raft.contains_entry(position));
        let entry_count = entries.len();
        if self.raft.adopt_entries(base, entries, goal.commit_index) {
            // Only a leader has a snapshot to offer.
            self.process_ready(context, output, |_, _, _| {});
            let is_complete = !self.raft.has_gap();
            tracing::info!(shard = self.shard, entry_count, is_complete, "repaired the log");
            output.add_count(|counters| &mut counters.entries_repaired, entry_count as u64);
        }
    }
}

/// Whether a peer's log that ends at `peer_end` may share a committed entry with the log that ended at
/// `promised_end`, which the one that ends at `readable_end` lacks.
fn may_share_lost_entry(
    readable_end: LogPosition,
    promised_end: LogPosition,
    peer_end: LogPosition,
) -> bool {
    // The peer's log then extends the readable one, and forks from the promised one at its last entry.
    let is_forked = peer_end.term == readable_end.term
        && promised_end.term > peer_end.term
        && promised_end.index <= readable_end.index + 1;
    peer_end > readable_end && !is_forked
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns every log of up to 5 entries in terms 1 to 4, as the term of each entry.
    fn list_logs() -> Vec<Vec<u64>> {
        let mut logs = vec![vec![1]];
        for index in 0.. {
            let Some(log) = logs.get(index).cloned() else { break };
            let terms = (log[log.len() - 1]..=4).filter(|_| log.len() < 5);
            logs.extend(terms.map(|term| [&log[..], &[term]].concat()));
        }
        logs
    }

    /// A term has one leader, so of two logs' prefixes that end in one term, one contains the other.
    fn are_consistent(first: &[u64], second: &[u64]) -> bool {
        let get_prefix = |log: &[u64], term| log[..log.partition_point(|&it| it < term)].to_vec();
        let mut shared_terms = first.iter().filter(|term| second.contains(term));
        shared_terms.all(|&term| get_prefix(first, term) == get_prefix(second, term))
    }

    #[test]
    fn a_longer_log_is_ignored_only_if_the_readable_one_has_all_shared_entries() {
        let get_end =
            |log: &[u64]| LogPosition { term: log[log.len() - 1], index: log.len() as u64 };
        let (logs, mut ignored_count) = (list_logs(), 0);
        let pairs = logs.iter().flat_map(|first| logs.iter().map(move |second| (first, second)));
        for (promised, peer) in pairs.filter(|(promised, peer)| are_consistent(promised, peer)) {
            let shared_count = promised.iter().zip(peer).take_while(|(a, b)| a == b).count();
            for readable in logs.iter().filter(|log| get_end(log) < get_end(peer)) {
                if are_consistent(readable, peer)
                    && !may_share_lost_entry(get_end(readable), get_end(promised), get_end(peer))
                {
                    let is_kept = readable.starts_with(&peer[..shared_count]);
                    assert!(is_kept, "readable {readable:?}, promised {promised:?}, peer {peer:?}");
                    ignored_count += 1;
                }
            }
        }
        assert!(ignored_count > 0);
    }
}
