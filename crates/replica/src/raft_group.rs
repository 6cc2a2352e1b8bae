//! One replica's part in its shard's Raft group. No other module imports the `raft` library.
//!
//! Some methods write to the library's public fields, which is why its version is pinned. Each of
//! those has a test in `tests`.

mod convert;
mod fencing;
mod log;
mod persistence;
mod promise;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use bursa_protocol::wire::encode_value;
use raft::eraftpb::{self, HardState, MessageType};
use raft::{INVALID_ID, ProgressState, RawNode, SnapshotStatus, StateRole};

use self::convert::{
    CLUSTER_MAP_CONTEXT, MANIFEST_CONTEXT, RETAINING_NODES_CONTEXT, create_raft_snapshot,
};
pub use self::log::{Log, StoredEntry};
pub use self::persistence::OutgoingMessage;
use self::persistence::PendingReady;
pub use self::promise::LogPromise;
use crate::raft_types::{
    EntryKind, FIRST_INCARNATION, LogEntry, LogPosition, Membership, MembershipChange, RaftMessage,
    RaftMessageKind, ReplicaId, SnapshotOffer, create_replica_id,
};
use crate::wal_record::DurableState;
use crate::wal_writer::RecordSequence;

/// The range of election timeouts.
pub const ELECTION_TICKS_MIN: usize = 7;
const ELECTION_TICKS_MAX: usize = 14;

const APPEND_BYTES_MAX: u64 = 2 << 20;
pub const APPENDS_IN_FLIGHT_MAX: usize = 64;

/// The vote of a replica that did not lead its term and may grant no vote in it. No replica has this id.
const SPENT_VOTE: ReplicaId = create_replica_id(0, FIRST_INCARNATION) - 1;

pub struct RaftGroup {
    node: RawNode<Log>,
    /// As of `applied_index`.
    membership: Membership,
    /// An upper bound on the index of the last applied membership change.
    membership_index: u64,
    /// Once this is durable, a restart applies that change again.
    membership_sequence: RecordSequence,
    applied_index: u64,
    /// Entries up to here are committed and durable.
    apply_limit: u64,
    durable_term: u64,
    /// The log as it was before damage shortened it, until the replica has one as good.
    promise: Option<LogPromise>,
    /// A term that the replica entered without an election, until it has asked a peer to start one.
    unelected_term: Option<u64>,
    pending_readies: VecDeque<PendingReady>,
    /// A leader's appends, until their entries are durable here.
    held_appends: Vec<eraftpb::Message>,
    messages: Vec<OutgoingMessage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RaftRole {
    Leader,
    Follower,
    PreCandidate,
    Candidate,
}

/// What a leader knows of one member.
#[derive(Clone, Copy)]
pub struct MemberProgress {
    pub matched_index: u64,
    pub commit_index: u64,
    /// It accepts appends in a stream, so it is neither probed nor sent a snapshot.
    pub is_replicating: bool,
}

impl RaftGroup {
    /// `entries` follow the snapshot that ends at `base` and has `membership`.
    pub fn new(
        state: DurableState,
        base: LogPosition,
        membership: Membership,
        entries: Vec<StoredEntry>,
    ) -> Self {
        let last = entries.last().map_or(base, |stored| stored.entry.position);
        // An installed snapshot can be durable before the term in which it arrived.
        let (term, vote) =
            if state.term < last.term { (last.term, 0) } else { (state.term, state.vote) };
        let implied_commit = find_implied_commit(entries.iter().map(|stored| &stored.entry));
        let commit = state.commit_index.max(implied_commit).clamp(base.index, last.index);
        let hard_state = HardState { term, vote, commit, ..HardState::default() };
        let log = Log::new(base, entries, hard_state, membership.clone());
        let config = raft::Config {
            id: state.replica,
            applied: base.index,
            heartbeat_tick: 1,
            election_tick: ELECTION_TICKS_MIN,
            min_election_tick: ELECTION_TICKS_MIN,
            max_election_tick: ELECTION_TICKS_MAX,
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: APPEND_BYTES_MAX,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            // The next append or heartbeat carries the commit index, which halves the packets.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self {
            promise: None,
            unelected_term: None,
            node: RawNode::new(&config, log, &logger).expect("the Raft configuration is valid"),
            membership,
            membership_index: base.index,
            membership_sequence: 0,
            applied_index: base.index,
            apply_limit: commit,
            durable_term: state.term,
            pending_readies: VecDeque::new(),
            held_appends: Vec::new(),
            messages: Vec::new(),
        }
    }

    pub fn get_id(&self) -> ReplicaId {
        self.node.raft.id
    }

    pub fn get_term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn get_role(&self) -> RaftRole {
        match self.node.raft.state {
            StateRole::Leader => RaftRole::Leader,
            StateRole::Follower => RaftRole::Follower,
            StateRole::PreCandidate => RaftRole::PreCandidate,
            StateRole::Candidate => RaftRole::Candidate,
        }
    }

    pub fn is_leader(&self) -> bool {
        self.get_role() == RaftRole::Leader
    }

    pub fn get_leader(&self) -> Option<ReplicaId> {
        Some(self.node.raft.leader_id).filter(|&id| id != INVALID_ID)
    }

    /// Returns the replica that got this one's vote, if that was at most one tick ago. A spent vote
    /// counts as one for itself.
    pub fn get_recent_vote(&self) -> Option<ReplicaId> {
        let raft = &self.node.raft;
        let vote = if raft.vote == SPENT_VOTE { raft.id } else { raft.vote };
        (vote != INVALID_ID && raft.election_elapsed < 2).then_some(vote)
    }

    /// Whether the replica campaigned in its term, and has not followed another winner of it.
    pub fn may_have_led_term(&self) -> bool {
        self.node.raft.vote == self.node.raft.id
    }

    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    pub fn is_voter(&self) -> bool {
        self.membership.is_voter(self.get_id())
    }

    /// Returns the entries that were handed to the WAL.
    pub fn get_log(&self) -> &Log {
        self.node.store()
    }

    /// Unlike [`Log::get_last`], includes the entries that were not handed to the WAL yet.
    pub fn get_last_position(&self) -> LogPosition {
        let log = &self.node.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    pub fn get_commit_index(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    pub fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    pub fn get_applied_position(&self) -> LogPosition {
        let term = raft::Storage::term(self.get_log(), self.applied_index)
            .expect("the applied entry's term is kept");
        LogPosition { term, index: self.applied_index }
    }

    /// Returns the number of entries that are committed and durable, but not applied.
    pub fn get_applicable_count(&self) -> u64 {
        self.apply_limit.saturating_sub(self.applied_index)
    }

    /// Includes the entries that are not committed.
    pub fn get_unapplied_entries(
        &self,
    ) -> impl DoubleEndedIterator<Item = &LogEntry> + ExactSizeIterator {
        self.get_log().get_entries_after(self.applied_index)
    }

    pub fn has_applied_current_term(&self) -> bool {
        self.node.raft.apply_to_current_term()
    }

    pub fn step(&mut self, message: RaftMessage) {
        // A rolled-back leader can win a term again, and receive responses from its first time. The
        // library would take such an index as replicated, and commit without a majority.
        let is_beyond_log = message.kind == RaftMessageKind::AppendResponse
            && message.log.index > self.get_last_position().index;
        // A sole voter wins within this step, and the library asserts that its log is durable then.
        let is_premature_campaign = message.kind == RaftMessageKind::TimeoutNow
            && self.node.raft.prs().is_singleton()
            && (self.is_leader() || !self.can_campaign());
        if is_beyond_log || is_premature_campaign || self.would_break_promise(&message) {
            return;
        }
        if !self.request_campaign(&message) {
            self.step_raft(message.into_raft());
        }
    }

    fn step_raft(&mut self, message: eraftpb::Message) {
        // The only errors are for messages from replicas that are no longer members.
        let _ = self.node.step(message);
        // A losing candidate's new vote is durable before it acknowledges an entry of the winner.
        let raft = &mut self.node.raft;
        if raft.vote == raft.id && ![INVALID_ID, raft.id].contains(&raft.leader_id) {
            raft.vote = SPENT_VOTE;
        }
    }

    /// Commits up to `position`, which a leader has committed, if the log holds that entry.
    pub fn commit_entry(&mut self, position: LogPosition) {
        self.node.raft.raft_log.maybe_commit(position.index, position.term);
    }

    /// Returns the successor of a handover that has timed out at this tick.
    pub fn tick_leader(&mut self) -> Option<ReplicaId> {
        let successor = self.node.raft.lead_transferee;
        self.node.tick();
        successor.filter(|_| self.is_leader() && !self.is_handing_over())
    }

    /// Campaigns after `timeout_ticks` without a leader. Replaces the library's unseeded draw.
    pub fn tick_follower(&mut self, timeout_ticks: usize) {
        self.node.raft.set_randomized_election_timeout(timeout_ticks.min(ELECTION_TICKS_MAX - 1));
        self.node.tick();
    }

    /// Never campaigns, but lets the leader's lease expire, or this replica would never vote.
    pub fn tick_lease(&mut self) {
        self.node.raft.election_elapsed += 1;
        if self.node.raft.election_elapsed >= ELECTION_TICKS_MIN {
            self.node.raft.leader_id = INVALID_ID;
        }
    }

    /// Whether the replica is a voter with a whole log and nothing left to persist.
    pub fn can_campaign(&self) -> bool {
        self.node.raft.promotable()
            && !self.has_gap()
            && self.pending_readies.is_empty()
            && !self.node.has_ready()
    }

    pub fn campaign(&mut self) {
        // It fails only for a replica that is not a member.
        let _ = self.node.campaign();
    }

    /// Does nothing unless the replica is a candidate. Like the first request, this one leaves only
    /// once the candidate's own vote is durable.
    pub fn repeat_vote_request(&mut self, voter: ReplicaId) {
        if self.get_role() == RaftRole::Candidate {
            let LogPosition { term: log_term, index } = self.get_last_position();
            let raft = &mut self.node.raft;
            raft.msgs.push(eraftpb::Message {
                msg_type: MessageType::MsgRequestVote,
                from: raft.id,
                to: voter,
                term: raft.term,
                log_term,
                index,
                ..Default::default()
            });
        }
    }

    /// Becomes a follower without a leader. That also ends the lease, during which the replica
    /// ignores vote requests.
    pub fn step_down(&mut self) {
        self.node.raft.become_follower(self.get_term(), INVALID_ID);
    }

    /// Enters `term` with its vote spent, for a replica that may have voted in it and forgotten.
    pub fn enter_term_without_vote(&mut self, term: u64) {
        let raft = &mut self.node.raft;
        raft.become_follower(term.max(raft.term), INVALID_ID);
        if raft.vote == INVALID_ID {
            raft.vote = SPENT_VOTE;
        }
    }

    /// Returns the entry's index, or `None` unless the replica leads and is not handing over.
    pub fn propose_ledger_entry(&mut self, data: Vec<u8>) -> Option<u64> {
        self.propose_entry(&[], data)
    }

    /// Like [`Self::propose_ledger_entry`].
    pub fn propose_cluster_map(&mut self, data: Vec<u8>) -> Option<u64> {
        self.propose_entry(CLUSTER_MAP_CONTEXT, data)
    }

    /// Like [`Self::propose_ledger_entry`].
    pub fn propose_manifest_update(&mut self, data: Vec<u8>) -> Option<u64> {
        self.propose_entry(MANIFEST_CONTEXT, data)
    }

    /// Like [`Self::propose_ledger_entry`].
    pub fn propose_retaining_nodes(&mut self, data: Vec<u8>) -> Option<u64> {
        self.propose_entry(RETAINING_NODES_CONTEXT, data)
    }

    fn propose_entry(&mut self, context: &[u8], data: Vec<u8>) -> Option<u64> {
        self.node.propose(context.to_vec(), data).ok()?;
        Some(self.node.raft.raft_log.last_index())
    }

    pub fn propose_membership_change(&mut self, change: MembershipChange) {
        let mut context = Vec::new();
        encode_value(&change, &mut context);
        self.node
            .propose_conf_change(context, change.to_conf_change())
            .expect("a leader accepts the change");
    }

    /// Whether a leader has a membership change that is not applied, or is half applied.
    pub fn is_changing_membership(&self) -> bool {
        self.node.raft.has_pending_conf() || self.membership.is_joint()
    }

    pub fn hand_over(&mut self, successor: ReplicaId) {
        self.node.transfer_leader(successor);
    }

    /// Tells `successor` to campaign once it has all durable entries. A handover waits for the others
    /// too, which a stalled disk keeps from being sent.
    pub fn hand_over_durable_log(&mut self, successor: ReplicaId) {
        let matched_index = self.get_progress(successor).map(|progress| progress.matched_index);
        let log = &self.node.raft.raft_log;
        if log.persisted < log.last_index() && matched_index >= Some(log.persisted) {
            self.node.raft.send_timeout_now(successor);
        }
    }

    pub fn is_handing_over(&self) -> bool {
        self.node.raft.lead_transferee.is_some()
    }

    pub fn get_progress(&self, member: ReplicaId) -> Option<MemberProgress> {
        self.node.raft.prs().get(member).map(|progress| MemberProgress {
            matched_index: progress.matched,
            commit_index: progress.committed_index,
            is_replicating: progress.state == ProgressState::Replicate,
        })
    }

    /// Whether a leader has proof that `member` durably knows the current membership.
    pub fn is_membership_known_to(&self, member: ReplicaId) -> bool {
        let is_known = |progress: MemberProgress| progress.commit_index >= self.membership_index;
        member == self.get_id() || self.get_progress(member).is_some_and(is_known)
    }

    /// Limits the appends in flight to `member`. The limit outlasts the term.
    pub fn set_append_limit(&mut self, member: ReplicaId, append_count: usize) {
        self.node.raft.adjust_max_inflight_msgs(member, append_count);
    }

    pub fn report_unreachable(&mut self, member: ReplicaId) {
        self.node.report_unreachable(member);
    }

    /// Records that the state machine has applied `entry`, without telling the library yet.
    pub fn record_applied(&mut self, entry: &LogEntry) {
        self.applied_index = entry.position.index;
    }

    /// Tells the library of the applied entries, which must be committed.
    pub fn advance_applied(&mut self) {
        self.node.advance_apply_to(self.applied_index);
    }

    /// Returns the membership after `entries`, which must follow the last applied one.
    pub fn predict_membership(&self, entries: &[LogEntry]) -> Result<Membership, String> {
        let base = self.get_applied_position();
        let state = DurableState::for_first_entry(self.get_id(), base);
        let mut group = Self::new(state, base, self.membership.clone(), Vec::new());
        for entry in entries.iter().filter(|entry| entry.kind == EntryKind::Membership) {
            group.apply_membership_change(&entry.data)?;
        }
        Ok(group.membership)
    }

    /// Returns the index of each membership change that is not applied, and the membership after it.
    pub fn list_later_memberships(&self) -> Vec<(u64, Membership)> {
        let entries = self.get_unapplied_entries().filter(|it| it.kind == EntryKind::Membership);
        let entries = Vec::from_iter(entries.cloned());
        let predict = |last: usize| {
            Some((entries[last].position.index, self.predict_membership(&entries[..=last]).ok()?))
        };
        (0..entries.len()).map_while(predict).collect()
    }

    /// Applies the membership change of the entry that was just recorded as applied.
    pub fn apply_membership_change(&mut self, data: &[u8]) -> Result<(), String> {
        let change =
            MembershipChange::decode_conf_change(data).map_err(|error| error.to_string())?;
        self.membership =
            self.node.apply_conf_change(&change).map_err(|error| error.to_string())?.into();
        self.membership_index = self.applied_index;
        Ok(())
    }

    /// `sequence` is that of a state record that was written after the last membership change.
    pub fn record_membership_write(&mut self, sequence: RecordSequence) {
        self.membership_sequence = sequence;
    }

    /// Drops applied entries, up to `last_index`, until at most `size_bytes` remain.
    pub fn trim_log(&mut self, last_index: u64, size_bytes: usize) {
        self.node.mut_store().trim(last_index.min(self.applied_index), size_bytes);
    }

    /// Returns whether a follower has needed a snapshot since the last call.
    pub fn take_snapshot_request(&mut self) -> bool {
        self.get_log().is_export_requested.take()
    }

    /// Sets the snapshot that followers are offered.
    pub fn set_snapshot(&mut self, snapshot: Option<(LogPosition, Membership)>) {
        self.node.mut_store().export = snapshot;
    }

    /// Makes a leader offer its snapshot again, since an offer may be lost.
    pub fn repeat_snapshot_offers(&mut self) {
        for member in self.membership.get_members() {
            let progress = self.node.raft.prs().get(member);
            if progress.is_some_and(|progress| progress.state == ProgressState::Snapshot) {
                self.node.report_snapshot(member, SnapshotStatus::Failure);
            }
        }
    }

    /// Whether the log makes a snapshot that ends at `last_entry` unnecessary.
    pub fn covers_snapshot(&self, last_entry: LogPosition) -> bool {
        let log = &self.node.raft.raft_log;
        last_entry.index < log.committed || log.match_term(last_entry.index, last_entry.term)
    }

    /// Acknowledges a snapshot that is durable or covered. Returns whether it replaces the log, in
    /// which case the caller must adopt its state.
    pub fn step_snapshot(&mut self, offer: &SnapshotOffer) -> bool {
        let mut message = eraftpb::Message {
            msg_type: MessageType::MsgSnapshot,
            from: offer.from,
            to: offer.to,
            term: offer.term,
            ..Default::default()
        };
        message.set_snapshot(create_raft_snapshot(offer.last_entry, offer.membership.clone()));
        self.step_raft(message);
        let index = offer.last_entry.index;
        let is_restored = index > self.applied_index
            && self.node.snap().is_some_and(|snapshot| snapshot.get_metadata().index == index);
        if is_restored {
            (self.applied_index, self.apply_limit, self.membership_index) = (index, index, index);
            self.membership = offer.membership.clone();
            // A campaign reads the log from here. `advance_apply_to` would first need the next
            // WAL append, although the snapshot is durable already.
            self.node.raft.raft_log.applied = index;
        }
        is_restored
    }
}

/// Returns the index of the second-to-last membership change in `entries`, or zero. A leader proposes a
/// change only once the previous one is committed.
///
/// Elections are safe only while a log has at most one change that is not known to be committed.
/// Appends carry the commit index, but a repaired or damaged log may lack it.
fn find_implied_commit<'a>(entries: impl Iterator<Item = &'a LogEntry>) -> u64 {
    let changes = entries.filter(|entry| entry.kind == EntryKind::Membership);
    changes.fold((0, 0), |(_, last), entry| (last, entry.position.index)).0
}
