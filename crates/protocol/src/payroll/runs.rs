//! Payroll drafts and runs, which are objects of the payer's shard.
//!
//! A draft holds the rows that a client uploads. A run holds the payments that have passed the
//! guards, reserves their sum, and is paid by the shard's leader.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::{ContentDigest, EncodedRows, PayrollBatch};
use crate::{AccountId, Amount, ClusterVersion, RecoveryId, RetryReason, Transfer, column_list};

/// The most pages of a draft, and of a run.
pub const PAYROLL_PAGE_COUNT_MAX: u32 = 16_384;

/// The longest encoding of a draft's page.
pub const DRAFT_PAGE_BYTES_MAX: usize = 3 << 20;

/// Bounds the memory that checking a draft takes on the node that commits it.
pub const DRAFT_ROW_COUNT_MAX: u64 = 2_000_000;

/// From this version on, a cancel has a revision, and a cancel or a file's run advances the draft's.
pub const CANCEL_REVISION_VERSION: ClusterVersion = ClusterVersion(9);

/// From this version on, the shard records a refused commit and each rejection of a run, and keeps a
/// batch's latest run.
pub const RUN_OUTCOME_VERSION: ClusterVersion = ClusterVersion(9);

/// From this version on, a run ends when the token that started it is revoked.
pub const RUN_TOKEN_VERSION: ClusterVersion = ClusterVersion(9);

/// Below every revision of a draft, which starts from the Unix time in milliseconds.
const RUN_REVISION_MAX: u64 = 1 << 40;

/// Chosen by the client that starts the run.
pub type RunId = u128;

/// For the payer's shard. Answered with [`super::PayrollResponse::Status`], unless the action says
/// otherwise or is [refused](super::PayrollResponse::Refused).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRequest {
    pub payer: AccountId,
    pub batch_name: String,
    pub action: RunAction,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunAction {
    GetStatus,
    /// Creates the draft, or changes the terms of an open one. Only `replaces_committed` replaces a
    /// draft that was committed.
    OpenDraft {
        terms: DraftTerms,
        replaces_committed: bool,
        /// It changes nothing if the terms were written after this [`DraftSummary::revision`].
        revision: u64,
    },
    /// Replaces one page of the open draft.
    StoreDraftPage {
        index: u32,
        page: DraftPage,
        /// It changes nothing if this page was written after this [`DraftSummary::revision`].
        revision: u64,
    },
    /// Reads pages from `first_index` on, until they have `row_count` rows or the response is full.
    /// Answered with `DraftPages`.
    ReadDraftPages {
        first_index: u32,
        row_count: u64,
    },
    /// Stores one page of a run that has not started. Over all pages, the payees' shards ascend.
    StorePayments {
        run_id: RunId,
        index: u32,
        #[serde(with = "column_list")]
        transfers: Vec<Transfer>,
    },
    /// Reserves the sum of the stored payments, and has the shard pay them. The batch must be open.
    Start(Box<RunStart>),
    /// Stops the run with `run_id`. Without one, it stands in for `CancelBatch` before
    /// [`CANCEL_REVISION_VERSION`].
    Cancel {
        run_id: Option<RunId>,
    },
    /// Lists the batches of all the shard's payers whose latest run a recovery has cancelled, from
    /// the one that follows `after`. Answered with `CancelledRuns`, which is empty after the last.
    ListRecoveryCancels {
        after: Option<(AccountId, String)>,
    },
    /// Stops the batch's run and its draft. Needs [`CANCEL_REVISION_VERSION`].
    CancelBatch {
        /// It changes nothing unless this is [`PayrollStatus::get_revision`].
        revision: u64,
    },
    /// Supersedes every commit of the draft that has been sent, unless the draft no longer has these
    /// values of its [`DraftSummary`]. Needs [`RUN_OUTCOME_VERSION`].
    RefuseCommit {
        draft_version: u64,
        commit_revision: u64,
    },
    /// The form in which a node hands `Start` to its leader. No client may send it.
    StartForToken {
        start: Box<RunStart>,
        token_digest: [u8; 32],
    },
    /// Like `ListRecoveryCancels`, for [`CancelCause::TokenRevoked`]. Needs [`RUN_TOKEN_VERSION`].
    ListRevocationCancels {
        after: Option<(AccountId, String)>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CancelledRun {
    pub payer: AccountId,
    pub batch_name: String,
    /// In Unix milliseconds.
    pub execute_at_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DraftTerms {
    pub row_count: u64,
    pub expected_total: Amount,
    /// In Unix milliseconds.
    pub execute_at_ms: Option<u64>,
    /// The highest fee for each row.
    pub max_fee: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DraftPage {
    pub total: RowTotal,
    /// Only clients decode them.
    pub rows: EncodedRows,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowTotal {
    pub row_count: u64,
    pub amount: u128,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunStart {
    pub id: RunId,
    /// The batch's latest run when the client found the rows pending. So no other run has paid them
    /// since, and a delayed copy of the request starts nothing.
    pub previous_id: Option<RunId>,
    /// See [`super::PayrollRequest::expected_recovery`].
    pub expected_recovery: Option<RecoveryId>,
    /// The version of the draft that the run commits.
    pub draft_version: Option<u64>,
    pub page_count: u32,
    /// Of the file. The batch is complete once the run has paid all its other rows. See also
    /// [`Self::UNSENT_ROWS_DIGEST`].
    pub digest: ContentDigest,
    /// The file's rows that are not in the run, because they are paid or cannot be.
    pub paid_before: RowTotal,
    pub rejected_before: RowTotal,
    /// In Unix milliseconds.
    pub execute_at_ms: Option<u64>,
    pub max_fee: Amount,
    pub allows_repeated_payee: bool,
    /// Starts although [`super::PayrollPage::needs_release`].
    pub pays_pending: bool,
    /// Starts without a reservation if the payer cannot fund one.
    pub allows_partial: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollStatus {
    pub draft: Option<DraftSummary>,
    /// The batch's latest run.
    pub run: Option<RunSummary>,
    /// The batch's record, which outlasts both.
    pub batch: Option<PayrollBatch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DraftSummary {
    pub terms: DraftTerms,
    pub stage: DraftStage,
    /// Changes with the terms and the pages.
    pub version: u64,
    pub uploaded: RowTotal,
    /// Increases with each write, commit and cancel, also from one draft of the batch to the next.
    pub revision: u64,
    /// The revision of the last write that changed the terms or a page.
    pub change_revision: u64,
    /// The revision of the last commit, refused commit or cancel, or 0. A commit with an earlier one
    /// starts nothing.
    pub commit_revision: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DraftStage {
    Open,
    /// Cancelled before its commit. It has no pages.
    Discarded,
    Committed,
    /// Cancelled after its commit.
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunSummary {
    pub start: RunStart,
    pub state: RunState,
    pub started_unix_ms: u64,
    /// When the run was completed or cancelled.
    pub ended_unix_ms: Option<u64>,
    /// Whether `pending` is reserved until the run ends.
    pub has_reservation: bool,
    pub pending: RowTotal,
    pub paid: RowTotal,
    /// How many of the `paid` rows another request had paid under their ids.
    pub replayed_count: u64,
    pub rejected: RowTotal,
    pub fees: u128,
    /// Why a row last had to wait.
    pub retry_reason: Option<RetryReason>,
    /// Whether every paid row is credited.
    pub is_credited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RunState {
    Scheduled,
    Paying,
    /// Every row is paid or rejected.
    Complete,
    Cancelled(CancelCause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CancelCause {
    /// The whole batch was cancelled.
    Request,
    /// A recovery or a restore may have lost the run's cancel, or the rejections of its rows.
    Recovery,
    PayerClosed,
    /// A command that paid or followed the run has stopped. Any other command resumes the batch.
    Interrupted,
    /// The token that started the run was revoked. A commit or a file resumes the batch.
    TokenRevoked,
}

/// Why a request has changed neither the draft nor the run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum RunRefusal {
    #[error("the batch has no draft; it may have been cancelled, or have expired")]
    NoDraft,
    #[error("the batch is committed, so its terms and rows cannot change")]
    Committed,
    #[error("the draft was changed or cancelled during its commit")]
    DraftChanged,
    #[error("another run of the batch is unfinished, or has started since its rows were read")]
    OtherRun,
    #[error("the shard lacks the batch's payees or the run's payments; repeat the request")]
    NotOpen,
    #[error("the shard was recovered or restored, and no admin has released payroll since")]
    NeedsRelease,
    #[error("the payer is frozen")]
    PayerFrozen,
    #[error("the payer is closing or closed")]
    PayerClosed,
    #[error(
        "insufficient funds: the pending rows total {required} minor units, but {available} are \
         available"
    )]
    InsufficientFunds { required: u128, available: Amount },
    #[error(
        "limit exceeded: the pending rows total {required} minor units, but the payer's spending \
         limits leave {remaining}"
    )]
    LimitExceeded { required: u128, remaining: Amount },
    #[error("another request has changed the payroll since the request's revision")]
    RevisionConflict,
}

impl RunAction {
    pub const fn is_write(&self) -> bool {
        !matches!(self, Self::GetStatus | Self::ReadDraftPages { .. }) && !self.is_list()
    }

    /// Whether the action reads the batches of all the shard's payers.
    pub const fn is_list(&self) -> bool {
        matches!(self, Self::ListRecoveryCancels { .. } | Self::ListRevocationCancels { .. })
    }
}

impl PayrollStatus {
    /// Returns the draft's revision. Without a draft, it identifies the latest run, or is 0.
    pub fn get_revision(&self) -> u64 {
        match (&self.draft, &self.run) {
            (Some(draft), _) => draft.revision,
            (None, Some(run)) => 1 + run.start.id as u64 % RUN_REVISION_MAX,
            (None, None) => 0,
        }
    }
}

impl RowTotal {
    pub fn add_row(&mut self, amount: Amount) {
        *self += Self { row_count: 1, amount: amount.into() };
    }
}

/// Saturates, since a client declares some totals.
impl AddAssign for RowTotal {
    fn add_assign(&mut self, other: Self) {
        self.row_count = self.row_count.saturating_add(other.row_count);
        self.amount = self.amount.saturating_add(other.amount);
    }
}

impl std::iter::Sum for RowTotal {
    fn sum<I: Iterator<Item = Self>>(totals: I) -> Self {
        let mut sum = Self::default();
        totals.for_each(|total| sum += total);
        sum
    }
}

impl RunStart {
    /// The `digest` of a run whose file has further rows that stay pending. It completes no batch.
    pub const UNSENT_ROWS_DIGEST: ContentDigest = [0; 32];
}

impl RunSummary {
    pub const fn is_unfinished(&self) -> bool {
        matches!(self.state, RunState::Scheduled | RunState::Paying)
    }

    /// Returns the part of the payer's balance that only the run may spend.
    pub fn get_reserved(&self) -> Amount {
        match self.has_reservation && self.is_unfinished() {
            true => self.pending.amount.try_into().unwrap_or(Amount::MAX),
            false => 0,
        }
    }
}

impl CancelCause {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Request => "request",
            Self::Recovery => "recovery",
            Self::PayerClosed => "payer_closed",
            Self::Interrupted => "interrupted",
            Self::TokenRevoked => "token_revoked",
        }
    }
}
