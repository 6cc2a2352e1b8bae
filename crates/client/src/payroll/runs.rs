//! The requests about a batch's draft and runs. See [`RunAction`].

use bursa_protocol::*;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::{CONCURRENT_CHUNK_COUNT, PayrollClient};
use crate::error::match_response;
use crate::{Client, ClientError};

/// The outer error leaves the outcome open. The inner one says that nothing has changed.
pub type RunResult<T> = Result<Result<T, RunRefusal>, ClientError>;

/// Consecutive pages of one version of a draft.
pub struct DraftPages {
    pub version: u64,
    pub pages: Vec<(u32, DraftPage)>,
    /// Absent after the last page.
    pub next_index: Option<u32>,
}

impl Client {
    /// Returns the batches of `shard` that a recovery or a restore has cancelled, and that have not
    /// been run or committed since. The shard lists them for 7 days.
    pub async fn list_recovery_cancels(
        &self,
        shard: ShardId,
    ) -> Result<Vec<CancelledRun>, ClientError> {
        self.list_cancels(shard, |after| RunAction::ListRecoveryCancels { after }).await
    }

    /// Like [`Self::list_recovery_cancels`], for the batches that a token's revocation has cancelled.
    pub async fn list_revocation_cancels(
        &self,
        shard: ShardId,
    ) -> Result<Vec<CancelledRun>, ClientError> {
        if self.get_map().cluster_version < RUN_TOKEN_VERSION {
            return Ok(Vec::new());
        }
        self.list_cancels(shard, |after| RunAction::ListRevocationCancels { after }).await
    }

    async fn list_cancels(
        &self,
        shard: ShardId,
        create_action: impl Fn(Option<(AccountId, String)>) -> RunAction,
    ) -> Result<Vec<CancelledRun>, ClientError> {
        let payroll_client = self.create_payroll_client(get_fee_account(shard), "");
        let mut runs: Vec<CancelledRun> = Vec::new();
        loop {
            let after = runs.last().map(|run| (run.payer, run.batch_name.clone()));
            let page = match payroll_client.call_run(create_action(after)).await {
                Err(ClientError::Request(RequestError::VersionInactive { .. })) => Vec::new(),
                response => {
                    match_response!(response?, PayrollResponse::CancelledRuns(page) => page)?
                }
            };
            if page.is_empty() {
                return Ok(runs);
            }
            runs.extend(page);
        }
    }
}

impl PayrollClient {
    /// Returns what the payer's spending limits leave. Only the payer's shard is asked.
    pub async fn get_remaining_limit(&self) -> Result<Amount, ClientError> {
        let operation = ops::limits::GetLimits { accounts: vec![self.payer] };
        match self.client.call(self.client.get_shard(self.payer), operation).await {
            Err(ClientError::Request(RequestError::VersionInactive { .. })) => Ok(Amount::MAX),
            limits => Ok(limits?.pop().flatten().map_or(Amount::MAX, |it| it.get_remaining())),
        }
    }

    pub async fn get_status(&self) -> Result<PayrollStatus, ClientError> {
        self.call_unrefused(RunAction::GetStatus).await
    }

    pub async fn open_draft(
        &self,
        terms: DraftTerms,
        replaces_committed: bool,
        revision: u64,
    ) -> RunResult<PayrollStatus> {
        self.call_for_status(RunAction::OpenDraft { terms, replaces_committed, revision }).await
    }

    pub async fn store_draft_page(
        &self,
        index: u32,
        page: DraftPage,
        revision: u64,
    ) -> RunResult<PayrollStatus> {
        self.call_for_status(RunAction::StoreDraftPage { index, page, revision }).await
    }

    pub async fn read_draft_pages(
        &self,
        first_index: u32,
        row_count: u64,
    ) -> RunResult<DraftPages> {
        match self.call_run(RunAction::ReadDraftPages { first_index, row_count }).await? {
            PayrollResponse::Refused(refusal) => Ok(Err(refusal)),
            response => match_response!(
                response,
                PayrollResponse::DraftPages { version, pages, next_index } =>
                    Ok(DraftPages { version, pages, next_index })
            ),
        }
    }

    /// Stores the `pages` of a run, whose payees' shards must ascend. Returns their number.
    pub async fn store_payments(
        &self,
        run_id: RunId,
        pages: impl ExactSizeIterator<Item = Vec<Transfer>>,
    ) -> Result<u32, ClientError> {
        let page_count = pages.len() as u32;
        let store_page = async |(index, transfers)| {
            self.call_unrefused(RunAction::StorePayments { run_id, index, transfers })
                .await
                .map(drop)
        };
        let pages = stream::iter((0..).zip(pages)).map(Ok);
        pages.try_for_each_concurrent(CONCURRENT_CHUNK_COUNT, &store_page).await?;
        Ok(page_count)
    }

    /// Starts the run whose payments are stored, unless the shard was recovered since
    /// [`Self::start_session`].
    pub async fn start_run(&self, start: RunStart) -> RunResult<PayrollStatus> {
        let start = RunStart { expected_recovery: self.expected_recovery, ..start };
        self.call_for_status(RunAction::Start(start.into())).await
    }

    /// Stops the run with `run_id`, or without one the batch's run and its draft. No row of it is
    /// paid after the call.
    pub async fn cancel_run(&self, run_id: Option<RunId>) -> Result<PayrollStatus, ClientError> {
        if run_id.is_some() {
            return self.call_unrefused(RunAction::Cancel { run_id }).await;
        }
        let deadline = self.client.get_deadline();
        while Instant::now() < deadline {
            let revision = self.get_status().await?.get_revision();
            if let Ok(status) = self.cancel_batch(revision).await? {
                return Ok(status);
            }
        }
        let shard = self.client.get_shard(self.payer);
        Err(ClientError::Timeout { shard, reason: UnknownReason::Timeout, refusal: None })
    }

    /// Stops the batch's run and its draft, if `revision` is its [`PayrollStatus::get_revision`].
    pub async fn cancel_batch(&self, revision: u64) -> RunResult<PayrollStatus> {
        if self.client.get_map().cluster_version >= CANCEL_REVISION_VERSION {
            return self.call_for_status(RunAction::CancelBatch { revision }).await;
        }
        // A leader of the previous release cannot check the revision.
        match self.get_status().await?.get_revision() == revision {
            true => self.call_for_status(RunAction::Cancel { run_id: None }).await,
            false => Ok(Err(RunRefusal::RevisionConflict)),
        }
    }

    /// After the call, no commit that was sent for `draft` starts a run. Before
    /// [`RUN_OUTCOME_VERSION`], it only reads the status.
    pub async fn refuse_commit(&self, draft: DraftSummary) -> Result<PayrollStatus, ClientError> {
        if self.client.get_map().cluster_version < RUN_OUTCOME_VERSION {
            return self.get_status().await;
        }
        let DraftSummary { version: draft_version, commit_revision, .. } = draft;
        self.call_unrefused(RunAction::RefuseCommit { draft_version, commit_revision }).await
    }

    async fn call_for_status(&self, action: RunAction) -> RunResult<PayrollStatus> {
        match self.call_run(action).await? {
            PayrollResponse::Refused(refusal) => Ok(Err(refusal)),
            response => match_response!(response, PayrollResponse::Status(status) => Ok(*status)),
        }
    }

    async fn call_unrefused(&self, action: RunAction) -> Result<PayrollStatus, ClientError> {
        match_response!(self.call_run(action).await?, PayrollResponse::Status(status) => *status)
    }

    async fn call_run(&self, action: RunAction) -> Result<PayrollResponse, ClientError> {
        let request = RunRequest { payer: self.payer, batch_name: self.batch_name.clone(), action };
        let operation = ops::payroll::PayrollRun { request: request.into() };
        self.client.call(self.client.get_shard(self.payer), operation).await
    }
}
