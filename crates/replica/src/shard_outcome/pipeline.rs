//! The results of a leader's jobs.

use std::collections::BTreeSet;
use std::sync::Arc;

use bursa_ledger::{Original, RefundRead, RefundTotals, StreamPage, StreamRead};
use bursa_storage::StorageError;

use crate::id_prefetch::PrefetchOutcome;

/// The result of one of the pipeline's jobs, which may outlast its term.
pub enum PipelineOutcome {
    Prefetch(PrefetchOutcome),
    RefundRead(RefundReadOutcome),
    StreamRead { read: StreamRead, result: Result<StreamPage, StorageError> },
}

pub struct RefundReadOutcome {
    pub totals: RefundTotals,
    /// The part of the read that is left for the archive.
    pub archive_read: Option<RefundRead>,
    pub errors: Vec<StorageError>,
    pub _running: RunningSum,
}

/// The originals whose refunds a job sums. The job and then its outcome hold the only reference.
pub type RunningSum = Option<Arc<BTreeSet<Original>>>;
