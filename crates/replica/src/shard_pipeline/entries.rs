//! When the leader builds an entry, and what the entry's commit releases.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{Ledger, Output, RequestId};
use bursa_protocol::{Response, TransferResult};

use super::reads::Read;
use super::{PipelineContext, ShardPipeline};
use crate::clocks::get_shard_time;
use crate::consensus_replica::CommitNotice;
use crate::context::NodeContext;
use crate::message::SummaryQuery;
use crate::output::Action;
use crate::state_machine::RecentIds;

/// About what a transfer or a receipt takes in an entry.
pub const RECORD_BYTES: usize = 20;

pub struct EntryInFlight {
    index: u64,
    built_at: Duration,
    summary_queries: Vec<Arc<SummaryQuery>>,
    pub reads: Vec<(RequestId, Read)>,
}

/// What is left to do for an applied entry.
pub struct CompletedEntry {
    pub notice: CommitNotice,
    /// The commit has confirmed them.
    pub reads: Vec<(RequestId, Read)>,
}

impl ShardPipeline {
    /// The result may be in the past.
    ///
    /// The entries in flight are spread over a commit's latency. On a long link, a burst would otherwise
    /// use up their limit, and later requests would wait for a whole round trip.
    pub fn get_next_entry_time(&self, ledger: &Ledger, context: &NodeContext) -> Option<Duration> {
        let leader = self.get_leader().filter(|leader| leader.can_build_entry(ledger))?;
        let spacing = self.commit_latency / context.options.leader.entries_in_flight_max as u32;
        let earliest = self.in_flight.back().map_or(Duration::ZERO, |last| last.built_at + spacing);
        if leader.has_full_entry() {
            Some(Duration::ZERO)
        } else if self.is_entry_requested
            || !self.waiting_reads.is_empty()
            || leader.has_work(context.now)
        {
            Some(earliest)
        } else {
            Some(leader.get_next_seal().max(earliest))
        }
    }

    pub fn count_entries_in_flight(&self) -> u64 {
        self.in_flight.len() as u64
    }

    pub fn propose_entry(&mut self, context: &mut PipelineContext) {
        // A job runs later than its entry was due, and the clock may have jumped meanwhile.
        let Some(now) = get_shard_time(context.raft.get_membership(), context.node) else { return };
        let leader = self.leader.as_mut().expect("only a serving leader has an entry due");
        self.is_entry_requested = false;
        let machine = &mut *context.machine;
        let data = leader.build_entry(&machine.ledger, &mut RecentIds(&mut machine.history), now);
        let index =
            context.raft.propose_ledger_entry(data).expect("the leader is not handing over");
        if !self.in_flight.is_empty() {
            context.output.count(|counters| counters.entries_pipelined += 1);
        }
        self.in_flight.push_back(EntryInFlight {
            index,
            built_at: context.node.get_time(),
            summary_queries: mem::take(&mut self.summary_queries).into_values().collect(),
            reads: mem::take(&mut self.waiting_reads),
        });
        context.output.push(Action::RecordProposal);
    }

    /// Releases what waited for the entry that was just applied.
    pub fn complete_entry(&mut self, context: &mut PipelineContext) -> Option<CompletedEntry> {
        let applied_index = context.raft.get_applied_index();
        context.output.push(Action::StoreCommit(context.raft.get_applied_position()));
        if let Some((_, Some(id))) = self.map_proposal.take_if(|(index, _)| *index == applied_index)
        {
            context.output.respond(id, Response::ClusterMap(context.get_map().clone()));
        }
        let entry = self.in_flight.pop_front_if(|entry| entry.index == applied_index)?;
        self.commit_latency = context.node.get_time() - entry.built_at;
        let mut notice = CommitNotice::Omitted;
        self.run_leader(context, |leader, ledger, output| {
            leader.complete_entry(ledger, output);
            notice = choose_commit_notice(output);
        });
        for query in &entry.summary_queries {
            self.send_summary(query, context);
        }
        Some(CompletedEntry { notice, reads: entry.reads })
    }
}

/// `output` is what the entry's commit released.
fn choose_commit_notice(output: &Output) -> CommitNotice {
    let is_saved = |(_, result): &(_, _)| matches!(result, TransferResult::Saved { .. });
    let ends_at_saved = |(_, response): &(_, _)| {
        matches!(response, Response::Transfers(updates)
                if updates.is_last && updates.results.iter().any(is_saved))
    };
    if output.messages.iter().all(|(_, message)| message.get_receipt_count() == 0) {
        CommitNotice::Omitted
    } else if output.responses.iter().any(ends_at_saved) {
        CommitNotice::Immediate
    } else {
        CommitNotice::WithReceipts
    }
}
