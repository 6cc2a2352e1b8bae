//! Lets any one replica deliver its shard's receipts when the shard cannot commit.
//!
//! A replica may deliver only receipts that it knows to be committed. So a leader announces such a
//! commit together with the receipts, and every replica persists it soon after. After an unverified
//! start it first waits for a new commit, since its receipts may be those of a drill.

use std::time::Duration;

use bursa_ledger::{FollowerSender, Ledger, PairMessage};
use bursa_protocol::{NodeId, ShardId};

use crate::context::NodeContext;
use crate::local_replica::LocalReplica;
use crate::output::Action;
use crate::raft_types::get_first_term;
use crate::timing::RETRY_INTERVAL;

/// A replica that has had no contact with a working leader for this long delivers receipts itself,
/// and so does a leader whose next entry is overdue by this much.
const DELIVERY_DELAY: Duration = Duration::from_millis(300);

/// A leader repeats no receipts while its link to a follower has delivered this recently. They would
/// delay the overdue entry, whose commit retransmits them anyway.
const SLOW_LINK_TIMEOUT: Duration = Duration::from_secs(2);

/// Overload can make all replicas of a node deliver at once. With this time for each of the node's stalled
/// outboxes, that takes about a tenth of its core, and so does not prolong the overload.
const PAIR_DELIVERY_SPACING: Duration = Duration::from_micros(25);

/// A shard that still has a leader is more likely slow than stopped, and its node may get a fraction of
/// a core. A leader without a majority steps down within two election timeouts.
const LED_PAIR_DELIVERY_SPACING: Duration = Duration::from_micros(400);

#[derive(Default)]
pub struct FollowerDelivery {
    pub next_delivery: Duration,
    last_delivery: Duration,
    sender: FollowerSender,
    /// The applied index, and the first tick that saw it.
    last_applied: (u64, Duration),
    /// The commit index at the last tick, and the last one that was persisted or needed no sync.
    observed_commit_index: u64,
    persisted_commit_index: u64,
    persisted_event_count: u64,
}

impl FollowerDelivery {
    pub fn tick(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        self.persist_idle_commit(replica);
        let (now, applied_index) = (context.get_time(), replica.consensus.raft.get_applied_index());
        if self.last_applied.0 != applied_index {
            self.last_applied = (applied_index, now);
            self.sender.stop_rounds();
        }
        let last_progress = self.last_applied.1.min(replica.consensus.get_last_quorum_contact());
        let leader = replica.consensus.get_leader_node();
        let has_leader = leader.is_some_and(|node| !context.peers.get(node).is_down);
        let spacing = context.stalled_outbox_count
            * if has_leader { LED_PAIR_DELIVERY_SPACING } else { PAIR_DELIVERY_SPACING };
        if let Some(ledger) = self.get_stalled_ledger(replica, context)
            && now >= self.next_delivery
            && now >= self.last_delivery.max(last_progress) + spacing
        {
            (self.last_delivery, self.next_delivery) = (now, now + RETRY_INTERVAL);
            let messages = self.sender.retransmit(ledger);
            send_follower_messages(replica, messages);
        }
    }

    /// Stands in for a tick that the node skips, since the replica has just applied an entry.
    pub fn record_progress(&mut self, replica: &LocalReplica, now: Duration) {
        self.last_applied = (replica.get_applied_index(), now);
        self.observed_commit_index = replica.consensus.raft.get_commit_index();
        self.sender.stop_rounds();
    }

    /// Returns the number of destinations that the replica has to deliver to itself.
    pub fn count_stalled_outboxes(&self, replica: &LocalReplica, context: &NodeContext) -> u32 {
        self.get_stalled_ledger(replica, context).map_or(0, |it| it.list_outboxes().count() as u32)
    }

    /// Returns the replica's ledger if its shard does not commit, and it may deliver that ledger's receipts.
    fn get_stalled_ledger<'a>(
        &self,
        replica: &'a LocalReplica,
        context: &NodeContext,
    ) -> Option<&'a Ledger> {
        let (now, consensus) = (context.get_time(), &replica.consensus);
        let is_isolated = now >= consensus.get_last_quorum_contact() + DELIVERY_DELAY
            && consensus.raft.get_applicable_count() == 0;
        // A leader transmits only after a commit, and heartbeats continue without any.
        let next_seal = self.last_applied.1 + context.map.ledger.get_block_interval();
        let is_overdue = consensus.raft.is_leader()
            && now >= next_seal + DELIVERY_DELAY
            && !consensus.is_waiting_for_slow_link(SLOW_LINK_TIMEOUT, context);
        let ledger = &replica.machine.as_ref()?.ledger;
        ((is_isolated || is_overdue) && consensus.has_applied_new_commit()).then_some(ledger)
    }

    pub fn record_arrival(
        &mut self,
        replica: &mut LocalReplica,
        destination: ShardId,
        arrived_end: u64,
    ) {
        if let Some(machine) = &replica.machine {
            let messages = self.sender.record_arrival(&machine.ledger, destination, arrived_end);
            send_follower_messages(replica, messages);
        }
    }

    /// A commit index goes to disk with the next entry. If none has come for a whole tick, it gets
    /// a sync of its own, so that a restart does not make the replica forget saved receipts, and a
    /// recovery from a leader keeps the last transfers.
    fn persist_idle_commit(&mut self, replica: &mut LocalReplica) {
        let commit_index = replica.consensus.raft.get_commit_index();
        let previous = std::mem::replace(&mut self.observed_commit_index, commit_index);
        if commit_index == previous
            && commit_index == replica.consensus.raft.get_applied_index()
            && commit_index > self.persisted_commit_index
            && let Some(machine) = &replica.machine
        {
            self.persisted_commit_index = commit_index;
            let event_count = machine.history.get_event_count();
            let has_new_events =
                std::mem::replace(&mut self.persisted_event_count, event_count) < event_count;
            if has_new_events && replica.is_leading()
                || machine.ledger.list_outboxes().next().is_some()
            {
                replica.write_state();
            }
        }
    }
}

/// The feedback for `source` goes to its leader, so a sending follower needs a report of its own.
pub fn report_arrival(replica: &mut LocalReplica, source: ShardId, follower_node: Option<NodeId>) {
    if let Some(node) = follower_node
        && let Some(arrived_end) =
            replica.pipeline.as_ref().and_then(|it| it.get_arrived_end(source))
    {
        replica.output.push(Action::ReportArrival { node, source, arrived_end });
    }
}

fn send_follower_messages(replica: &mut LocalReplica, messages: Vec<(ShardId, PairMessage)>) {
    let term = get_first_term(replica.consensus.get_recovery_epoch());
    replica.output.push(Action::SendPairMessages { term, messages });
}
