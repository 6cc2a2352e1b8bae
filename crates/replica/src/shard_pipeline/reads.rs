//! The operators' reads, which wait for an entry, and the leader's own reads of the history.

use std::sync::Arc;

use bursa_ledger::{RequestId, StreamPage, StreamRead};
use bursa_protocol::{ClusterMap, MemberStatus, Response, ShardStatus};

use super::{PipelineContext, ShardPipeline};
use crate::JobClass;
use crate::history_maintainer::read_view;
use crate::shard_outcome::PipelineOutcome;
use crate::state_machine::StateMachine;

pub enum Read {
    /// The entry commits the acknowledgements of the credits that were reported early.
    ShardStatus,
    ClusterMap,
    Settings,
    /// Waits like a read, so that its version is compared with the latest map.
    MapUpdate(Arc<ClusterMap>),
}

impl ShardPipeline {
    /// Answers a read that the commit of an entry has confirmed. `members` are for a status.
    pub fn answer_read(
        &mut self,
        id: RequestId,
        read: Read,
        members: &[MemberStatus],
        context: &mut PipelineContext,
    ) {
        let result = match read {
            Read::MapUpdate(map) => self.propose_next_map(&map, Some(id), context),
            Read::ClusterMap => {
                let map = context.get_map().clone();
                return context.output.respond(id, Response::ClusterMap(map));
            }
            Read::Settings => {
                let settings = context.machine.ledger.get_settings();
                return context.output.respond(id, Response::Settings(settings));
            }
            Read::ShardStatus => {
                let StateMachine { ledger, history, .. } = &*context.machine;
                let status = Box::new(ShardStatus {
                    shard: self.shard,
                    leader: context.node.node,
                    term: self.term,
                    event_count: history.get_event_count(),
                    summary: ledger.get_summary(),
                    members: members.to_vec(),
                    pairs: ledger.get_pairs(),
                });
                return context.output.respond(id, Response::ShardStatus(status));
            }
        };
        if let Err(error) = result {
            context.output.fail_request(id, error);
        }
    }

    /// `page` is absent if the read failed.
    pub fn complete_stream_read(
        &mut self,
        read: &StreamRead,
        page: Option<StreamPage>,
        context: &mut PipelineContext,
    ) {
        self.run_leader(context, |leader, ledger, output| {
            leader.complete_stream_read(ledger, read, page, output);
        });
    }
}

/// Reads the history for the reconciliation of a halted pair. Takes no permit, so that clients' reads
/// cannot hold up a recovery. The leader has at most four of these outstanding per peer.
pub fn start_stream_read(read: StreamRead, context: &mut PipelineContext) {
    let read_page = read_view(context.machine.history.get_view(), move |view| {
        read.run(view.get_event_count(), |indexes| {
            let events = view.get_events(indexes.start, (indexes.end - indexes.start) as usize)?;
            Ok(events.into_iter().collect())
        })
    });
    context.output.run_history_job(JobClass::Read, read_page, move |result| {
        PipelineOutcome::StreamRead { read, result }
    });
}
