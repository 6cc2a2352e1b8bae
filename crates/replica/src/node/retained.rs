//! The node's retained histories: the operator's requests, and what the shards' leaders log.

use bursa_ledger::RequestId;
use bursa_protocol::{
    BackupProgress, NodeId, ObjectCheck, PAGE_LENGTH_MAX, RequestError, Response, RetainedAction,
    RetainedId, Role, ShardId,
};
use bursa_storage::StorageError;
use uuid::Uuid;

use super::Node;
use crate::JobClass;
use crate::executor::ExecutorSummary;
use crate::history_maintainer::ArchiveCopy;
use crate::io::Outcome;
use crate::message::{Message, ShardMessage};
use crate::retained::{RetainedHistory, delete_retained_history, list_retained_histories};
use crate::shard_input::ShardInput;

impl Node {
    /// A shard's log lacks a history that an earlier release has retained, or whose entry a later
    /// recovery has lost.
    pub(super) fn report_retentions(&mut self, summaries: &[ExecutorSummary]) {
        let node = self.services.context.node;
        // A leader's query does not reach its own node.
        for summary in summaries.iter().filter(|it| it.status.role == Role::Leader) {
            if summary.status.retaining_nodes.contains(&node) {
                self.answer_retention_query(node, summary.status.shard, 0);
            }
        }
        for RetainedId { shard, .. } in self.services.retained_ids.clone() {
            let message = ShardMessage::Retention { nonce: None };
            self.send_to_replica(
                self.services.context.router.get_leader(shard).node,
                shard,
                message,
            );
        }
    }

    pub(super) fn answer_retention_query(&mut self, peer: NodeId, shard: ShardId, nonce: u64) {
        // A replica that is out of consensus may be about to retain its history.
        let is_settled = self.replicas.get(&shard).is_none_or(|slot| {
            let role = slot.get_summary(&self.services.context).status.role;
            matches!(role, Role::Leader | Role::Follower)
        });
        if is_settled && self.services.retained_ids.iter().all(|id| id.shard != shard) {
            self.send_to_replica(peer, shard, ShardMessage::RetentionEnded { nonce });
        }
    }

    fn send_to_replica(&mut self, node: NodeId, shard: ShardId, message: ShardMessage) {
        match node == self.services.context.node {
            true => self.dispatch(shard, ShardInput::Message { peer: node, message }),
            false => self.services.send(node, Message::Shard { shard, message }),
        }
    }

    pub(super) fn handle_retained_request(
        &mut self,
        request: RequestId,
        id: RetainedId,
        action: RetainedAction,
    ) -> Result<(), RequestError> {
        let context = &self.services.context;
        if !self.services.retained_ids.contains(&id) {
            let message = format!("node {} has no retained history {id}", context.node);
            return Err(RequestError::Invalid(message));
        }
        let (disk, config) =
            (context.store.disk.clone(), (context.map.ledger, context.options.versions));
        let archive = context.archive.clone();
        let to_failure = |error: StorageError| {
            Response::Failed(RequestError::HistoryUnavailable(error.to_string()))
        };
        self.services.run_job(JobClass::Archive, move || {
            let open_history = || RetainedHistory::open(disk.clone(), config, id);
            let result = match action {
                RetainedAction::Describe => {
                    open_history().map(|history| Response::RetainedHistory(history.end))
                }
                RetainedAction::GetEvents { first_index, limit } => open_history().and_then(|it| {
                    let view = archive.map_or(it.view.clone(), |store| it.view.with_archive(store));
                    let limit = limit.min(PAGE_LENGTH_MAX) as usize;
                    view.get_events(first_index, limit).map(Response::Events)
                }),
                RetainedAction::Delete => match delete_retained_history(&*disk, id) {
                    Ok(()) => return Outcome::RetainedHistoryDeleted { request, id },
                    Err(error) => Err(error.into()),
                },
            };
            Outcome::Answer { request, response: result.unwrap_or_else(to_failure) }
        });
        Ok(())
    }

    /// Copies every retained history, on the first call with `id`. Its archived segments are in no
    /// replica's manifest, so a move of the archive would otherwise leave them behind.
    pub(super) fn poll_retained_copy(
        &mut self,
        id: Uuid,
        check: ObjectCheck,
        open_copy: impl Fn() -> Result<ArchiveCopy, StorageError> + Send + 'static,
    ) -> BackupProgress {
        let copies = &mut self.history.retained_copies;
        match copies.insert(id, BackupProgress::Pending) {
            Some(BackupProgress::Pending) => return BackupProgress::Pending,
            Some(result) => {
                copies.remove(&id);
                return result;
            }
            None => {}
        }
        let context = &self.services.context;
        let (disk, config) =
            (context.store.disk.clone(), (context.map.ledger, context.options.versions));
        self.services.run_job(JobClass::Archive, move || {
            let copy_history = |retained_id| {
                let history = RetainedHistory::open(disk.clone(), config, retained_id);
                let result = history.and_then(|it| open_copy()?.copy_history(&it.view, check));
                result.map_err(|error| format!("{retained_id}: {error}"))
            };
            let ids = list_retained_histories(&*disk).map_err(|error| error.to_string());
            let progress = match ids.and_then(|ids| ids.into_iter().map(copy_history).sum()) {
                Ok(written_bytes) => BackupProgress::HistoryCopied { written_bytes },
                Err(reason) => BackupProgress::Failed(reason),
            };
            Outcome::RetainedHistoriesCopied { id, progress }
        });
        BackupProgress::Pending
    }

    pub(super) fn complete_retained_deletion(&mut self, request: RequestId, id: RetainedId) {
        tracing::warn!(%id, "the operator has deleted a retained history");
        self.services.retained_ids.remove(&id);
        self.services.respond(request, Response::RetainedHistoryDeleted);
    }
}
