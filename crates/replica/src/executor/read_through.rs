//! Reads of the history run on the disk's threads first. One that turns out to need the archive runs
//! again on the archive's threads, where it can delay no read of the disk.

use std::sync::Arc;

use bursa_ledger::RequestId;
use bursa_protocol::RequestError;
use bursa_storage::{Archive, HistoryView, StorageError};

use super::{ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::context::NodeContext;

/// A read that can be repeated with the archive.
pub type HistoryRead<T> = Box<dyn Fn(Option<Arc<Archive>>) -> Result<T, StorageError> + Send>;

pub struct ArchiveRead {
    /// The client's request that waits for it.
    pub request: Option<RequestId>,
    /// Without an archive it reports a failure, and does no I/O.
    run: Box<dyn FnOnce(Option<Arc<Archive>>) -> ShardOutcome + Send>,
}

pub fn read_view<T>(
    view: HistoryView,
    read: impl Fn(&HistoryView) -> Result<T, StorageError> + Send + 'static,
) -> HistoryRead<T> {
    Box::new(move |archive| match archive {
        Some(archive) => read(&view.with_archive(archive)),
        None => read(&view),
    })
}

impl ShardExecutor {
    pub(super) fn run_history_job<T: 'static>(
        &mut self,
        class: JobClass,
        request: Option<RequestId>,
        read: HistoryRead<T>,
        to_outcome: impl FnOnce(Result<T, StorageError>) -> ShardOutcome + Send + 'static,
    ) {
        self.output.run_job(class, move || match read(None) {
            Err(StorageError::Archived) => {
                let run = Box::new(move |archive: Option<_>| {
                    to_outcome(archive.map_or(Err(StorageError::Archived), |it| read(Some(it))))
                });
                ShardOutcome::ArchiveNeeded(ArchiveRead { request, run })
            }
            result => to_outcome(result),
        });
    }

    /// A client resends only if the error is likely to pass within moments. Otherwise its request
    /// would hold a gateway's memory for the whole outage.
    pub(super) fn classify_read_error(
        &self,
        error: &StorageError,
        context: &NodeContext,
    ) -> RequestError {
        let is_archive_working =
            context.archive.is_some() && self.get_archive_error(context).is_none();
        match error {
            StorageError::Archived if is_archive_working => RequestError::Overloaded,
            StorageError::Damaged { .. } if self.repairer.has_untried_segment() => {
                RequestError::Unavailable(error.to_string())
            }
            StorageError::Io(_) => RequestError::Unavailable(error.to_string()),
            _ => RequestError::HistoryUnavailable(error.to_string()),
        }
    }

    /// Fails at once if too many reads are waiting for the archive.
    pub(super) fn start_archive_read(&mut self, read: ArchiveRead, context: &NodeContext) {
        let permits = match read.request {
            Some(_) => &context.limits.archive_reads,
            None => &context.limits.internal_archive_reads,
        };
        match context.archive.clone().zip(permits.try_acquire()) {
            Some((archive, permit)) => self.output.run_job(JobClass::Archive, move || {
                let _permit = permit;
                (read.run)(Some(archive))
            }),
            None => self.complete_job((read.run)(None), context),
        }
    }
}
