//! The state and the counts of a batch, from its draft, its latest run or its record.

use bursa_protocol::{
    Amount, CancelCause, DraftStage, DraftSummary, PayrollBatch, PayrollStatus, RetryReason,
    RowTotal, RunState, RunSummary,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BatchState {
    #[default]
    Draft,
    Scheduled,
    Paying,
    /// Every row is credited or rejected.
    Complete,
    /// The cause is absent if the shard no longer has the batch's run.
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
        let is_uncommitted = |draft: &DraftSummary| match draft.stage {
            DraftStage::Open => true,
            // A run that has started since then is the later news.
            DraftStage::Discarded => !status.run.as_ref().is_some_and(RunSummary::is_unfinished),
            DraftStage::Committed | DraftStage::Cancelled => false,
        };
        (status.draft.filter(is_uncommitted).map(Self::from_draft))
            .or_else(|| status.run.as_ref().map(Self::from_run))
            .or_else(|| status.batch.as_ref().map(Self::from_record))
    }

    fn from_draft(DraftSummary { terms, stage, uploaded, .. }: DraftSummary) -> Self {
        Self {
            state: match stage {
                DraftStage::Open => BatchState::Draft,
                _ => BatchState::Cancelled(Some(CancelCause::Request)),
            },
            expected: RowTotal { row_count: terms.row_count, amount: terms.expected_total.into() },
            uploaded,
            pending: uploaded,
            execute_at_ms: terms.execute_at_ms,
            ..Self::default()
        }
    }

    fn from_run(run: &RunSummary) -> Self {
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
        }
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
        Self { state, expected: total, uploaded: total, paid, cancelled, ..Self::default() }
    }
}
