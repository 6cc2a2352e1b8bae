//! Brings back a replica whose files were restored, by comparing its log with those of all other
//! voters. If a majority was restored, a commit may be in none of the logs, so the shard starts a
//! new epoch from the best one instead.

use std::collections::BTreeSet;

use super::{RecoveryCause, ShardExecutor};
use crate::context::NodeContext;
use crate::message::ShardMessage;
use crate::raft_types::{GENESIS, LogPosition, ReplicaId, get_node};
use crate::replica_state::ReplicaState;

/// The restored voters that chose this replica's log as the best.
#[derive(Default)]
pub struct Nominations {
    last_entry: LogPosition,
    voters: BTreeSet<ReplicaId>,
}

impl ShardExecutor {
    /// Does nothing until every other voter has described its log.
    pub(super) fn compare_logs(&mut self, context: &NodeContext) {
        let ReplicaState::Suspect { replies, .. } = &self.state else { return };
        let (id, voters) = (self.raft.get_id(), &self.raft.get_membership().voters);
        let others = voters.iter().filter(|&&voter| voter != id);
        let replies: Option<Vec<_>> = others
            .map(|voter| replies.get(voter).filter(|reply| reply.membership.voters == *voters))
            .collect();
        let Some(replies) = replies.filter(|_| voters.contains(&id) && self.is_membership_stable())
        else {
            return;
        };

        let logs = replies.iter().map(|reply| (reply.last_entry, reply.replica));
        let (last_entry, nominee) = logs.fold((self.raft.get_last_position(), id), Ord::max);
        let restored_count = 1 + replies.iter().filter(|reply| reply.is_restored).count();
        // Directories that were copied to their machines before the first start have lost nothing.
        if restored_count <= voters.len() / 2 || last_entry == GENESIS {
            let term = replies.iter().map(|reply| reply.term).fold(self.raft.get_term(), u64::max);
            self.resume_after_comparison(last_entry, term, context);
        } else if nominee == id {
            self.receive_nomination(id, last_entry, context);
        } else {
            self.output.send(get_node(nominee), ShardMessage::Nomination { voter: id, last_entry });
        }
    }

    fn resume_after_comparison(&mut self, floor: LogPosition, term: u64, context: &NodeContext) {
        self.raft.enter_term_without_vote(term);
        self.state = ReplicaState::Compared { floor };
        self.is_loaded = false;
        self.write_state();
        self.start(context);
    }

    /// A majority must agree, since an intact replica cannot know that the others were restored,
    /// and since two replicas may have seen its log at different lengths.
    pub(super) fn receive_nomination(
        &mut self,
        voter: ReplicaId,
        last_entry: LogPosition,
        context: &NodeContext,
    ) {
        if last_entry != self.raft.get_last_position() {
            return;
        }
        if self.nominations.last_entry != last_entry {
            self.nominations = Nominations { last_entry, voters: BTreeSet::new() };
        }
        self.nominations.voters.insert(voter);
        if self.nominations.voters.len() > self.raft.get_membership().voters.len() / 2
            && let Err(reason) = self.request_recovery(RecoveryCause::Restore, context)
        {
            tracing::debug!(shard = self.shard, reason, "a nomination has no effect");
        }
    }
}
