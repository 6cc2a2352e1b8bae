//! Forgets what an earlier process of a member has said, since its successor may not remember it.

use raft::eraftpb::Message;

use super::{RaftGroup, RaftRole};
use crate::raft_types::ReplicaId;

impl RaftGroup {
    /// Discards queued messages. They would otherwise leave under a later incarnation than their own.
    pub fn discard_messages(&mut self, is_affected: impl Fn(ReplicaId) -> bool) {
        let is_kept = |message: &Message| !is_affected(message.to);
        self.node.raft.msgs.retain(is_kept);
        self.pending_readies.iter_mut().for_each(|ready| ready.messages.retain(is_kept));
    }

    /// Discards the vote and the acknowledgements of `member`, and the messages that rest on them.
    pub fn forget_member_state(&mut self, member: ReplicaId) {
        self.discard_messages(|addressee| addressee == member);
        let next_index = self.get_last_position().index + 1;
        if let Some(progress) = self.node.raft.mut_prs().get_mut(member) {
            progress.become_probe();
            (progress.matched, progress.committed_index, progress.next_idx) = (0, 0, next_index);
        }
        // The library cannot withdraw a single vote.
        if self.get_role() == RaftRole::Candidate
            && self.node.raft.prs().votes().get(&member) == Some(&true)
        {
            self.step_down();
        }
    }
}
