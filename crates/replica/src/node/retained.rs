//! The operator's requests for the node's retained histories.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bursa_ledger::RequestId;
use bursa_protocol::{
    BackupProgress, ObjectCheck, PAGE_LENGTH_MAX, RequestError, Response, RetainedAction,
    RetainedId,
};
use bursa_storage::StorageError;
use uuid::Uuid;

use super::Node;
use crate::JobClass;
use crate::history_maintainer::ArchiveCopy;
use crate::io::Outcome;
use crate::retained::{RetainedHistory, delete_retained_history, list_retained_histories};

/// The retained histories on the node's disk.
#[derive(Default)]
pub struct RetainedIds {
    pub ids: BTreeSet<RetainedId>,
    /// The counter `histories_retained` when the last listing started.
    listed_count: Option<u64>,
    /// The copies to another store whose result no client has fetched yet.
    pub copies: BTreeMap<Uuid, BackupProgress>,
}

impl Node {
    /// Lists the disk at start, and after a replica has retained its history.
    pub(super) fn start_retained_listing(&mut self) {
        let count = self.host.counters.histories_retained;
        if self.history.retained.listed_count.replace(count) != Some(count) {
            let disk = self.host.context.store.disk.clone();
            self.host.run_job(JobClass::Read, move || {
                Outcome::RetainedHistoriesListed(list_retained_histories(&*disk))
            });
        }
    }

    pub(super) fn complete_retained_listing(&mut self, result: io::Result<BTreeSet<RetainedId>>) {
        match result {
            Ok(ids) => self.history.retained.ids.extend(ids),
            Err(_) => self.history.retained.listed_count = None,
        }
    }

    pub(super) fn handle_retained_request(
        &mut self,
        request: RequestId,
        id: RetainedId,
        action: RetainedAction,
    ) -> Result<(), RequestError> {
        let context = &self.host.context;
        if !self.history.retained.ids.contains(&id) {
            let message = format!("node {} has no retained history {id}", context.node);
            return Err(RequestError::Invalid(message));
        }
        let (disk, config) = (context.store.disk.clone(), context.map.ledger);
        let archive = context.archive.clone();
        let to_failure = |error: StorageError| {
            Response::Failed(RequestError::HistoryUnavailable(error.to_string()))
        };
        self.host.run_job(JobClass::Archive, move || {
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
        let copies = &mut self.history.retained.copies;
        match copies.insert(id, BackupProgress::Pending) {
            Some(BackupProgress::Pending) => return BackupProgress::Pending,
            Some(result) => {
                copies.remove(&id);
                return result;
            }
            None => {}
        }
        let context = &self.host.context;
        let (disk, config) = (context.store.disk.clone(), context.map.ledger);
        self.host.run_job(JobClass::Archive, move || {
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
        self.history.retained.ids.remove(&id);
        self.host.respond(request, Response::RetainedHistoryDeleted);
    }
}
