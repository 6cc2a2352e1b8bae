//! The operator's requests for the node's retained histories.

use std::collections::BTreeSet;
use std::io;

use bursa_ledger::RequestId;
use bursa_protocol::{PAGE_LENGTH_MAX, RequestError, Response, RetainedAction, RetainedId};
use bursa_storage::StorageError;

use super::Node;
use crate::JobClass;
use crate::io::Outcome;
use crate::retained::{RetainedHistory, delete_retained_history, list_retained_histories};

/// The retained histories on the node's disk.
#[derive(Default)]
pub struct RetainedIds {
    pub ids: BTreeSet<RetainedId>,
    /// The counter `histories_retained` when the last listing started.
    listed_count: Option<u64>,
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

    pub(super) fn complete_retained_deletion(&mut self, request: RequestId, id: RetainedId) {
        tracing::warn!(%id, "the operator has deleted a retained history");
        self.history.retained.ids.remove(&id);
        self.host.respond(request, Response::RetainedHistoryDeleted);
    }
}
