//! A payroll that is uploaded to the payer's shard in pages, and then committed. The HTTP API is
//! built on it.

mod pages;
mod progress;
mod results;

use std::time::SystemTime;

use bursa_client::{Client, ClientError, PayrollClient};
use bursa_protocol::{
    AccountId, DraftPage, DraftStage, DraftSummary, DraftTerms, PAYROLL_REPEAT_INTERVAL_MS,
    PayrollStatus, RequestError, RowTotal, RunId, RunRefusal, RunStart, RunState, RunSummary,
};

use self::pages::decode_page;
pub use self::pages::{DraftRow, InvalidRow, encode_page};
pub use self::progress::{BatchProgress, BatchState};
pub use self::results::DraftRowResult;
use crate::file::find_duplicates;
use crate::memory::get_text_bytes;
use crate::payroll::get_unix_ms;
use crate::problem::LISTED_PROBLEMS_MAX;
use crate::{MemoryLimit, Overrides, Payroll, PayrollFile, Problem, Row};

/// A handle to one batch of one payer. Every call is safe to repeat.
#[derive(Clone)]
pub struct Draft {
    client: Client,
    batch_client: PayrollClient,
    payer: AccountId,
    revision: Option<u64>,
    memory: MemoryLimit,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum DraftError {
    /// The call may have taken effect.
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    InvalidRow(#[from] InvalidRow),
    #[error(transparent)]
    Refused(#[from] RunRefusal),
    #[error("the batch was cancelled")]
    Cancelled,
    #[error(
        "the ledger does not have this batch's rows, since they came from a file or have expired; \
         `bursa payroll status FILE` reads their results"
    )]
    RowsUnavailable,
    /// The commit pays nobody. A problem's line counts the draft's rows from 1.
    #[error("{}", first_problems[0])]
    Problems { first_problems: Vec<Problem>, problem_count: usize },
}

impl DraftError {
    /// Whether a commit that fails with this error tells its caller that it has paid nobody.
    const fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::Refused(_)
                | Self::Problems { .. }
                | Self::Client(ClientError::Request(
                    RequestError::Invalid(_) | RequestError::DiskFull
                ))
        )
    }
}

impl Draft {
    pub fn new(client: &Client, payer: AccountId, batch_name: &str) -> Self {
        let batch_client = client.create_payroll_client(payer, batch_name);
        Self {
            client: client.clone(),
            batch_client,
            payer,
            revision: None,
            memory: MemoryLimit::default(),
        }
    }

    /// Makes each write, commit and cancel conditional on this [`BatchProgress::revision`], and not on
    /// the one at the start of the call.
    pub fn with_revision(self, revision: Option<u64>) -> Self {
        Self { revision, ..self }
    }

    /// A call that would exceed `memory` fails instead. See [`MemoryLimit::get_required_bytes`].
    pub fn with_memory_limit(self, memory: MemoryLimit) -> Self {
        Self { memory, ..self }
    }

    pub fn map_client(self, map: impl FnOnce(&Client) -> Client) -> Self {
        let client = map(&self.client);
        let batch_client =
            client.create_payroll_client(self.payer, self.batch_client.get_batch_name());
        Self { client, batch_client, ..self }
    }

    async fn resolve_revision(&self) -> Result<u64, ClientError> {
        match self.revision {
            Some(revision) => Ok(revision),
            None => self.get_revision().await,
        }
    }

    pub async fn get_revision(&self) -> Result<u64, ClientError> {
        Ok(self.batch_client.get_status().await?.get_revision())
    }

    /// Creates the draft, or changes the terms of an open one. See
    /// [`bursa_protocol::RunAction::OpenDraft`].
    pub async fn open(
        &self,
        terms: DraftTerms,
        replaces_committed: bool,
    ) -> Result<BatchProgress, DraftError> {
        let revision = self.resolve_revision().await?;
        create_progress(self.batch_client.open_draft(terms, replaces_committed, revision).await??)
    }

    /// Replaces the page `index` with one from [`encode_page`].
    pub async fn store_page(
        &self,
        index: u32,
        page: DraftPage,
    ) -> Result<BatchProgress, DraftError> {
        let revision = self.resolve_revision().await?;
        create_progress(self.batch_client.store_draft_page(index, page, revision).await??)
    }

    pub async fn get_progress(&self) -> Result<BatchProgress, DraftError> {
        create_progress(self.batch_client.get_status().await?)
    }

    pub async fn get_summary(&self) -> Result<DraftSummary, DraftError> {
        Ok(self.batch_client.get_status().await?.draft.ok_or(RunRefusal::NoDraft)?)
    }

    /// Stops the rows that are not paid, and frees their reservation.
    pub async fn cancel(&self) -> Result<BatchProgress, DraftError> {
        create_progress(match self.revision {
            Some(revision) => self.batch_client.cancel_batch(revision).await??,
            None => self.batch_client.cancel_run(None).await?,
        })
    }

    /// Checks the control totals and the guards, and starts the run that pays the pending rows.
    pub async fn commit(&self, overrides: Overrides) -> Result<BatchProgress, DraftError> {
        let status = self.batch_client.get_status().await?;
        let draft = match status.draft.map(|draft| (draft, draft.stage)) {
            None => return Err(RunRefusal::NoDraft.into()),
            Some((_, DraftStage::Discarded | DraftStage::Cancelled)) => {
                return Err(DraftError::Cancelled);
            }
            Some((draft, _)) => draft,
        };
        let revision = self.revision.unwrap_or(draft.revision);
        if !(draft.change_revision..=draft.revision).contains(&revision) {
            return Err(RunRefusal::RevisionConflict.into());
        }
        let is_own = |run: &&RunSummary| run.start.draft_version == Some(draft.version);
        // After a day, the guards must report that the batch's name is being reused.
        let recent_since_ms =
            get_unix_ms(SystemTime::now()).saturating_sub(PAYROLL_REPEAT_INTERVAL_MS);
        let is_repeat = status.run.iter().filter(is_own).any(|run| {
            run.is_unfinished()
                || run.state == RunState::Complete
                    && !overrides.retries_rejected
                    && run.ended_unix_ms >= Some(recent_since_ms)
        });
        let is_superseded = draft.commit_revision > revision;
        // The refusal of a retry advances the revision too, so its resend must check the rows.
        if is_repeat
            || is_superseded && draft.stage != DraftStage::Open && !overrides.retries_rejected
        {
            return create_progress(status);
        }
        check_totals(draft.terms, draft.uploaded)?;
        let get_run_id = |status: &PayrollStatus| status.run.as_ref().map(|run| run.start.id);
        let result = match self.check_rows(draft, get_run_id(&status), overrides).await {
            // A resend of a refused commit gets the problems again, but never pays.
            Ok(_) if is_superseded && draft.stage != DraftStage::Open => Ok(status.clone()),
            Ok(_) if is_superseded => Err(RunRefusal::RevisionConflict.into()),
            Ok(payroll) => Self::start_run(payroll, draft, overrides).await,
            Err(error) => Err(error),
        };
        let error = match result {
            Err(error) if error.is_refusal() => error,
            result => return create_progress(result?),
        };
        // The caller is told that nobody is paid, so no other copy of this call may start a run from
        // now on. A concurrent one may have done so already, and caused the refusal.
        let latest = match is_superseded {
            true => self.batch_client.get_status().await?,
            false => self.batch_client.refuse_commit(draft).await?,
        };
        match latest.run.iter().any(|run| is_own(&run))
            && get_run_id(&latest) != get_run_id(&status)
        {
            true => create_progress(latest),
            false => Err(error),
        }
    }

    /// Returns the draft's rows if they pass the guards.
    async fn check_rows(
        &self,
        draft: DraftSummary,
        previous_id: Option<RunId>,
        overrides: Overrides,
    ) -> Result<Payroll, DraftError> {
        let (rows, memory) = self.read_rows(draft).await?;
        require_none(find_duplicates(&rows))?;
        let mut payroll = self.load_payroll(rows, memory).await?;
        // Another run after that of a concurrent commit would replace its counts and its fees.
        let is_concurrent = |run: &RunSummary| {
            run.start.draft_version == Some(draft.version) && Some(run.start.id) != previous_id
        };
        if payroll.latest_run.iter().any(|run| run.is_unfinished() || is_concurrent(run)) {
            return Err(RunRefusal::OtherRun.into());
        }
        payroll.claim_restored_debits().await?;
        let mut problems = payroll.find_refusals(overrides).await?;
        problems.extend(payroll.check_replay_age());
        if !overrides.allows_partial {
            // Appending to the empty list would copy one that can have a problem for each row.
            let mut others = payroll.find_problems().await?;
            others.splice(..0, problems);
            problems = others;
        }
        require_none(problems).map(|()| payroll)
    }

    async fn start_run(
        mut payroll: Payroll,
        draft: DraftSummary,
        overrides: Overrides,
    ) -> Result<PayrollStatus, DraftError> {
        require_none(payroll.open_batch(overrides).await?)?;
        payroll.complete_batch().await?;
        let DraftTerms { execute_at_ms, max_fee, .. } = draft.terms;
        let draft_version = Some(draft.version);
        let start = RunStart { draft_version, execute_at_ms, max_fee, ..RunStart::default() };
        let start = payroll.store_run(start, overrides).await?;
        Ok(payroll.batch_client.start_run(start).await??)
    }

    /// Sums the rows again, since the shard has only the totals that their pages declare.
    async fn read_rows(&self, draft: DraftSummary) -> Result<(Vec<Row>, MemoryLimit), DraftError> {
        let mut memory = self.memory.charge_rows(draft.uploaded.row_count)?;
        let mut rows = Vec::with_capacity(draft.uploaded.row_count as usize);
        let (mut total, mut next_index) = (RowTotal::default(), Some(0));
        while let Some(index) = next_index {
            let read = self.batch_client.read_draft_pages(index, u64::MAX).await??;
            if read.version != draft.version {
                return Err(RunRefusal::DraftChanged.into());
            }
            for (_, page) in &read.pages {
                memory = memory.charge_bytes(get_text_bytes(page.rows.len() as u64))?;
                for row in decode_page(page)? {
                    total.add_row(row.amount);
                    rows.push(row.into_row(total.row_count));
                }
            }
            next_index = read.next_index;
        }
        check_totals(draft.terms, total).map(|()| (rows, memory))
    }

    async fn load_payroll(
        &self,
        rows: Vec<Row>,
        memory: MemoryLimit,
    ) -> Result<Payroll, ClientError> {
        let payer = self.client.get_account(self.payer).await?;
        let payer = payer.ok_or(RequestError::UnknownAccount(self.payer))?;
        let (name, file) =
            (self.batch_client.get_batch_name(), PayrollFile { rows, ..Default::default() });
        Payroll::load_within(self.client.clone(), payer, name, file, SystemTime::now(), memory)
            .await
    }
}

fn create_progress(status: PayrollStatus) -> Result<BatchProgress, DraftError> {
    Ok(BatchProgress::from_status(&status).ok_or(RunRefusal::NoDraft)?)
}

fn check_totals(
    terms: DraftTerms,
    RowTotal { row_count, amount }: RowTotal,
) -> Result<(), DraftError> {
    let mut messages = Vec::new();
    if row_count != terms.row_count {
        messages
            .push(format!("the pages have {row_count} rows, but row_count is {}", terms.row_count));
    }
    if amount != terms.expected_total.into() {
        messages.push(format!(
            "the rows total {amount}, but expected_total is {}",
            terms.expected_total
        ));
    }
    require_none(messages.into_iter().map(Problem::for_file).collect())
}

fn require_none(mut problems: Vec<Problem>) -> Result<(), DraftError> {
    // Sorting allocates even if they are in order.
    if !problems.is_sorted_by_key(|problem| problem.line) {
        problems.sort_by_key(|problem| problem.line);
    }
    let problem_count = problems.len();
    let first_problems = problems[..problem_count.min(LISTED_PROBLEMS_MAX)].to_vec();
    match problem_count {
        0 => Ok(()),
        _ => Err(DraftError::Problems { first_problems, problem_count }),
    }
}
