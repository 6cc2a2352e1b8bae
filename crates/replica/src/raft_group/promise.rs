//! Lets a replica whose WAL has lost entries keep the promises that it made about them.
//!
//! It knows where its log ended, so it votes exactly as it would have with that log. It does not
//! campaign until it holds a log that is at least as good. See journal/wal-repair.md.

use raft::INVALID_ID;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

use super::{RaftGroup, SPENT_VOTE, find_implied_commit};
use crate::raft_types::{LogEntry, LogPosition, RaftMessage, RaftMessageKind};

/// The end of a log, and how much of that log is known to be committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPromise {
    pub last_entry: LogPosition,
    pub commit_index: u64,
}

impl RaftGroup {
    /// Binds a new group to the log that it had before damage shortened it.
    pub fn restore_promise(&mut self, promise: LogPromise) {
        self.promise = Some(promise);
        self.enter_term_after(promise.last_entry.term);
    }

    pub fn drop_promise(&mut self) {
        self.promise = None;
    }

    /// Whether the log is behind one that this replica may have acknowledged.
    pub fn has_gap(&self) -> bool {
        self.get_unmet_promise().is_some()
    }

    pub fn get_unmet_promise(&self) -> Option<LogPromise> {
        self.promise.filter(|promise| self.get_log().get_last() < promise.last_entry)
    }

    /// Returns the position that stands for this replica's log in elections and comparisons.
    pub fn get_promised_position(&self) -> LogPosition {
        let promised = self.get_unmet_promise().unwrap_or_default().last_entry;
        promised.max(self.get_last_position())
    }

    pub fn contains_entry(&self, position: LogPosition) -> bool {
        position.term > 0 && self.node.raft.raft_log.match_term(position.index, position.term)
    }

    pub(super) fn would_break_promise(&self, message: &RaftMessage) -> bool {
        self.get_unmet_promise().is_some_and(|promise| {
            message.kind == RaftMessageKind::TimeoutNow
                || message.is_vote_request() && message.log < promise.last_entry
        })
    }

    /// Cuts the replica off from every leader that counts on what its log held so far.
    fn enter_term_after(&mut self, term: u64) {
        self.node.raft.become_follower(self.get_term().max(term) + 1, INVALID_ID);
        self.unelected_term = Some(self.get_term());
    }

    /// Asks the sender of `message` to campaign at once, if it is the first leader or eligible
    /// pre-candidate that `unelected_term` has cut off. Returns whether it did.
    ///
    /// A plain rejection would make the sender wait for an election that nobody runs, and back off.
    pub(super) fn request_campaign(&mut self, message: &RaftMessage) -> bool {
        let is_eligible = match message.kind {
            RaftMessageKind::Append | RaftMessageKind::Heartbeat => true,
            RaftMessageKind::PreVote => message.log >= self.get_promised_position(),
            _ => false,
        };
        let raft = &mut self.node.raft;
        let is_requested = is_eligible
            && message.term < raft.term
            && self.unelected_term.take() == Some(raft.term)
            && [INVALID_ID, SPENT_VOTE].contains(&raft.vote)
            && raft.leader_id == INVALID_ID;
        if is_requested {
            raft.msgs.push(Message {
                msg_type: MessageType::MsgTimeoutNow,
                from: raft.id,
                to: message.from,
                term: raft.term,
                ..Message::default()
            });
        }
        is_requested
    }

    /// Continues the log after `base` with `entries`, which some leader once appended there, and
    /// commits up to `commit_index`. Returns false if that would replace a committed entry.
    pub fn adopt_entries(
        &mut self,
        base: LogPosition,
        entries: Vec<LogEntry>,
        commit_index: u64,
    ) -> bool {
        let Some(last) = entries.last().map(|entry| entry.position) else { return false };
        if base.index < self.get_commit_index() || !self.contains_entry(base) {
            return false;
        }
        self.enter_term_after(last.term);
        let kept = self.get_unapplied_entries().filter(|entry| entry.position.index <= base.index);
        let commit_index = commit_index.max(find_implied_commit(kept.chain(&entries)));
        let entries: Vec<_> = entries.into_iter().map(Into::into).collect();
        let log = &mut self.node.raft.raft_log;
        log.maybe_append(base.index, base.term, commit_index, &entries).is_some()
    }
}
