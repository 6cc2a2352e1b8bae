//! A replica's own reads of the history run on the disk's threads first. One that turns out to need the archive runs
//! again on the archive's threads, where it can delay no read of the disk.

use std::sync::Arc;

use bursa_storage::{Archive, HistoryView, StorageError};

use crate::context::NodeContext;

/// A read that can be repeated with the archive.
pub type HistoryRead<T> = Box<dyn Fn(Option<Arc<Archive>>) -> Result<T, StorageError> + Send>;

pub struct ArchiveRead<Outcome> {
    /// Without an archive it reports a failure, and does no I/O.
    run: Box<dyn FnOnce(Option<Arc<Archive>>) -> Outcome + Send>,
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

/// Runs `read` on the disk, and returns it as an error if it needs the archive.
pub fn read_local_first<T: 'static, Outcome>(
    read: HistoryRead<T>,
    to_outcome: impl FnOnce(Result<T, StorageError>) -> Outcome + Send + 'static,
) -> Result<Outcome, ArchiveRead<Outcome>> {
    match read(None) {
        Err(StorageError::Archived) => {
            let run = Box::new(move |archive: Option<_>| {
                to_outcome(archive.map_or(Err(StorageError::Archived), |it| read(Some(it))))
            });
            Err(ArchiveRead { run })
        }
        result => Ok(to_outcome(result)),
    }
}

impl<Outcome> ArchiveRead<Outcome> {
    /// Returns the work of a job, or the failed outcome if too many reads wait for the archive.
    pub fn admit(
        self,
        context: &NodeContext,
    ) -> Result<impl FnOnce() -> Outcome + Send + use<Outcome>, Outcome> {
        let permits = &context.limits.internal_archive_reads;
        match context.archive.clone().zip(permits.try_acquire()) {
            Some((archive, permit)) => Ok(move || {
                let _permit = permit;
                (self.run)(Some(archive))
            }),
            None => Err((self.run)(None)),
        }
    }
}
