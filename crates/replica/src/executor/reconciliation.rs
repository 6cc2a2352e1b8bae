//! Runs the leader's reads of its history for the reconciliation of halted pairs.

use bursa_ledger::{StreamPage, StreamRead};
use bursa_storage::StorageError;

use super::read_through::read_view;
use super::{ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::context::NodeContext;

impl ShardExecutor {
    /// Takes no permit, so that clients' reads cannot hold up a recovery. The leader has at most
    /// four of these outstanding per peer.
    pub(super) fn start_stream_read(&mut self, read: StreamRead) {
        let view = self.machine.as_ref().expect("a leader has state").history.get_view();
        let read_page = read_view(view, move |view| {
            read.run(view.get_event_count(), |indexes| {
                let events =
                    view.get_events(indexes.start, (indexes.end - indexes.start) as usize)?;
                Ok(events.into_iter().map(|event| event.record).collect())
            })
        });
        self.run_history_job(JobClass::Read, None, read_page, move |result| {
            ShardOutcome::StreamRead { read, result }
        });
    }

    pub(super) fn complete_stream_read(
        &mut self,
        read: &StreamRead,
        result: Result<StreamPage, StorageError>,
        context: &NodeContext,
    ) {
        let page = result.inspect_err(|error| self.record_read_error(error, context)).ok();
        self.run_leader(context, |leader, ledger, output| {
            leader.complete_stream_read(ledger, read, page, output);
        });
    }
}
