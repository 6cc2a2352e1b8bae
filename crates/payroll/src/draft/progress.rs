//! The state and the counts of a batch, from its draft, its latest run or its record.

use bursa_protocol::{
    Amount, CancelCause, DraftStage, DraftSummary, PayrollBatch, PayrollContent, PayrollStatus,
    RetryReason, RowTotal, RunStart, RunState, RunSummary,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BatchState {
    #[default]
    Draft,
    Scheduled,
    Paying,
    /// Every row is credited or rejected.
    Complete,
    /// The cause is absent if the unpaid rows were in no run that the shard has.
    Cancelled(Option<CancelCause>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchProgress {
    pub state: BatchState,
    /// A draft's control totals, and otherwise the sum of the rows.
    pub expected: RowTotal,
    /// The sum of `pending`, `paid`, `rejected` and `cancelled`.
    pub uploaded: RowTotal,
    pub pending: RowTotal,
    pub paid: RowTotal,
    pub rejected: RowTotal,
    pub cancelled: RowTotal,
    /// How many of the `paid` rows an earlier run or request has paid.
    pub already_paid_count: u64,
    pub reserved: Amount,
    pub fees: u128,
    pub execute_at_ms: Option<u64>,
    pub committed_unix_ms: Option<u64>,
    /// Why a row last had to wait, while the batch is paying.
    pub retry_reason: Option<RetryReason>,
    /// Whether only [`super::Draft::recount_rows`] gives the counts of the committed draft. A recovery
    /// restores debits without their run, and the run of a file may have other rows.
    pub needs_recount: bool,
    /// Whether the shard has no draft whose rows could be recounted.
    pub(super) lacks_rows: bool,
    /// Whether rows that count as unpaid may be paid. See [`super::Draft::check_counts`].
    pub may_omit_payments: bool,
    /// See [`PayrollStatus::get_revision`].
    pub revision: u64,
}

/// Returns the batch's latest run, if it pays the present draft.
pub(super) fn get_draft_run(status: &PayrollStatus) -> Option<&RunSummary> {
    let version = status.draft?.version;
    status.run.as_ref().filter(|run| run.start.draft_version == Some(version))
}

impl BatchState {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Draft => "draft",
            Self::Scheduled => "scheduled",
            Self::Paying => "paying",
            Self::Complete => "complete",
            Self::Cancelled(_) => "cancelled",
        }
    }
}

impl BatchProgress {
    /// Returns `None` if the shard knows nothing of the batch.
    pub fn from_status(status: &PayrollStatus) -> Option<Self> {
        let mut progress = match (status.draft, &status.run) {
            (
                Some(draft @ DraftSummary { stage: DraftStage::Open | DraftStage::Discarded, .. }),
                _,
            ) => {
                return Some(Self::from_draft(draft, status.batch.as_ref()));
            }
            (None, Some(run)) => Self::from_run(run).add_record(run, status.batch.as_ref()),
            (_, Some(run)) => Self::from_run(run),
            (_, None) => return status.batch.as_ref().map(Self::from_record),
        };
        progress.revision = status.get_revision();
        progress.lacks_rows = status.draft.is_none();
        progress.needs_recount = match progress.state {
            _ if status.draft.is_none() => false,
            BatchState::Draft | BatchState::Scheduled | BatchState::Paying => false,
            BatchState::Cancelled(Some(CancelCause::Recovery)) => true,
            BatchState::Complete | BatchState::Cancelled(_) => get_draft_run(status).is_none(),
        };
        Some(progress)
    }

    fn from_draft(draft: DraftSummary, record: Option<&PayrollBatch>) -> Self {
        let DraftSummary { terms, stage, uploaded, revision, .. } = draft;
        let progress = Self {
            expected: RowTotal { row_count: terms.row_count, amount: terms.expected_total.into() },
            uploaded,
            pending: uploaded,
            execute_at_ms: terms.execute_at_ms,
            revision,
            ..Self::default()
        };
        if stage == DraftStage::Open {
            return progress;
        }
        // The draft has no pages left, but a file or an earlier draft may have paid rows.
        let paid = record.map(|record| Self::from_record(record).paid).unwrap_or_default();
        let state = BatchState::Cancelled(Some(CancelCause::Request));
        Self {
            state,
            lacks_rows: true,
            uploaded: paid,
            paid,
            already_paid_count: paid.row_count,
            ..progress
        }
    }

    /// Returns why the batch was cancelled, or why a row last had to wait.
    pub fn get_reason_name(&self) -> Option<&'static str> {
        match self.state {
            BatchState::Cancelled(cause) => cause.map(CancelCause::get_name),
            _ => self.retry_reason.map(RetryReason::get_name),
        }
    }

    pub fn from_run(run: &RunSummary) -> Self {
        let state = match run.state {
            RunState::Scheduled => BatchState::Scheduled,
            RunState::Complete if run.is_credited => BatchState::Complete,
            RunState::Paying | RunState::Complete => BatchState::Paying,
            RunState::Cancelled(cause) => BatchState::Cancelled(Some(cause)),
        };
        let paid = [run.start.paid_before, run.paid].into_iter().sum();
        let rejected = [run.start.rejected_before, run.rejected].into_iter().sum();
        let total = [run.pending, paid, rejected].into_iter().sum();
        let (pending, cancelled) = match run.is_unfinished() {
            true => (run.pending, RowTotal::default()),
            false => (RowTotal::default(), run.pending),
        };
        Self {
            state,
            expected: total,
            uploaded: total,
            pending,
            paid,
            rejected,
            cancelled,
            already_paid_count: run.start.paid_before.row_count.saturating_add(run.replayed_count),
            reserved: run.get_reserved(),
            fees: run.fees,
            execute_at_ms: run.start.execute_at_ms,
            committed_unix_ms: Some(run.started_unix_ms),
            retry_reason: run.retry_reason.filter(|_| run.state == RunState::Paying),
            needs_recount: false,
            lacks_rows: false,
            may_omit_payments: false,
            revision: 0,
        }
    }

    /// Adds what only the batch's `record` knows of the rows of `run`: those that its file has left
    /// unsent, and the restored debits that the file has claimed since.
    fn add_record(self, run: &RunSummary, record: Option<&PayrollBatch>) -> Self {
        let Some(record) = record.filter(|_| !run.is_unfinished()) else { return self };
        let subtract = |left: RowTotal, right: RowTotal| RowTotal {
            row_count: left.row_count.saturating_sub(right.row_count),
            amount: left.amount.saturating_sub(right.amount),
        };
        let mut progress = self;
        if run.start.digest == RunStart::UNSENT_ROWS_DIGEST {
            let PayrollContent { row_count, total: amount, .. } = record.content;
            let unsent = subtract(RowTotal { row_count, amount }, self.uploaded);
            progress.cancelled += unsent;
            progress.uploaded += unsent;
            progress.expected += unsent;
            if self.state == BatchState::Complete {
                progress.state = BatchState::Cancelled(None);
            }
        } else if record.is_complete
            && record.content.digest == run.start.digest
            && self.paid != self.uploaded
        {
            // A file whose other rows were restored or resent completes its batch without a run.
            (progress.state, progress.paid) = (BatchState::Complete, self.uploaded);
            (progress.rejected, progress.cancelled) = Default::default();
        }
        progress
    }

    /// A record does not say why a row is unpaid.
    fn from_record(PayrollBatch { content, paid, is_complete, .. }: &PayrollBatch) -> Self {
        let paid = RowTotal { row_count: paid.count, amount: paid.total };
        let cancelled = RowTotal {
            row_count: content.row_count.saturating_sub(paid.row_count),
            amount: content.total.saturating_sub(paid.amount),
        };
        let total = [paid, cancelled].into_iter().sum();
        let state = if *is_complete { BatchState::Complete } else { BatchState::Cancelled(None) };
        Self {
            state,
            lacks_rows: true,
            expected: total,
            uploaded: total,
            paid,
            cancelled,
            ..Self::default()
        }
    }
}
