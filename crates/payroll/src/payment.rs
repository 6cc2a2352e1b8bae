//! Hands the pending rows to the payer's shard as a run, and follows it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bursa_client::{ClientError, PayrollClient, create_transfer_id};
use bursa_protocol::{
    Amount, BATCH_LENGTH_MAX, CancelCause, RejectReason, RetryReason, RowTotal, RunId, RunRefusal,
    RunStart, RunState, RunSummary, Transfer, TransferResult, UnknownReason, get_shard,
};
use rayon::slice::ParallelSliceMut;
use tokio::time::{Instant, sleep};

use crate::payees::get_absent_account;
use crate::{Entry, Overrides, Payroll, Problem, RowState};

const POLL_DELAY_MIN: Duration = Duration::from_millis(1);
const POLL_DELAY_MAX: Duration = Duration::from_millis(50);

/// The state of a row from the start of its run until its lookup.
const IN_RUN: RowState = RowState::Sent(TransferResult::Unknown { reason: UnknownReason::Timeout });

const BATCH_NOT_OPEN: RowState = RowState::Sent(TransferResult::Rejected {
    reason: RejectReason::BatchNotOpen,
    replayed: false,
});

#[derive(Clone, Copy, Debug)]
pub struct PaymentOptions {
    /// The highest fee for each row.
    pub max_fee: Amount,
    /// A run that settles no row for this long is cancelled.
    pub stall_timeout: Duration,
    pub overrides: Overrides,
}

/// How following a run has ended.
struct RunOutcome {
    /// Absent if a later run has replaced it, or a recovery has lost it.
    run: Option<RunSummary>,
    is_stalled: bool,
    /// The run has paid no row after this time. Zero if that is unknown.
    ended_unix_ms: u64,
}

impl Payroll {
    /// Has the shard pay the pending rows of the batch, which must be open, after any unfinished run
    /// of that batch. Cancels the run once `is_stopping` is set. `on_progress` receives the number
    /// of rows that are still pending. Returns the reason why the shard has paid none, if any.
    ///
    /// If the call fails or is dropped, the shard continues, and the rows have an unknown outcome.
    pub async fn pay_rows(
        &mut self,
        options: PaymentOptions,
        is_stopping: &AtomicBool,
        on_progress: impl Fn(u64),
    ) -> Result<Option<Problem>, ClientError> {
        while self.get_pending_entries().next().is_some() && !is_stopping.load(Ordering::Relaxed) {
            if let Some(other) = self.latest_run.clone().filter(RunSummary::is_unfinished) {
                let outcome = self
                    .follow_run(other.start.id, Some(other), options, is_stopping, &on_progress)
                    .await?;
                self.reload_pending_rows().await?;
                if outcome.is_stalled && outcome.run.as_ref().is_some_and(RunSummary::is_unfinished)
                {
                    self.replace_state(RowState::Pending, outcome.get_unsettled_state());
                    return Ok(None);
                }
                if outcome.is_cancelled_by(CancelCause::Request)
                    || is_stopping.load(Ordering::Relaxed)
                {
                    return Ok(None);
                }
                continue;
            }
            let start = RunStart { max_fee: options.max_fee, ..RunStart::default() };
            let start = self.store_run(start, options.overrides).await?;
            let run_id = start.id;
            self.replace_state(RowState::Pending, IN_RUN);
            let started = self.batch_client.start_run(start).await;
            if let Err(ClientError::Timeout { reason, .. }) = started {
                self.replace_state(IN_RUN, RowState::Sent(TransferResult::Unknown { reason }));
            }
            let refusal = match started? {
                Ok(status) => {
                    let outcome = self
                        .follow_run(run_id, status.run, options, is_stopping, &on_progress)
                        .await?;
                    self.load_results(&outcome).await?;
                    if !outcome.is_cancelled_by(CancelCause::Interrupted)
                        || outcome.is_stalled
                        || is_stopping.load(Ordering::Relaxed)
                    {
                        return Ok(None);
                    }
                    // A concurrent command has followed the run, and was stopped.
                    self.reload_pending_rows().await?;
                    continue;
                }
                Err(refusal) => refusal,
            };
            if matches!(refusal, RunRefusal::NotOpen | RunRefusal::NeedsRelease) {
                self.replace_state(IN_RUN, BATCH_NOT_OPEN);
                return Ok(None);
            }
            self.replace_state(IN_RUN, RowState::Pending);
            if refusal != RunRefusal::OtherRun {
                return Ok(Some(Problem::for_file(refusal.to_string())));
            }
            self.reload_pending_rows().await?;
        }
        if is_stopping.load(Ordering::Relaxed) {
            return self.stop_payments().await.map(|()| None);
        }
        // A run whose client has gone may have debited the last rows just now.
        let is_saved =
            |entry: &Entry| matches!(entry.state, RowState::Sent(TransferResult::Saved { .. }));
        if self.entries.iter().any(is_saved) {
            let latest = self.batch_client.get_status().await?.run;
            if let Some(run) = latest.filter(|run| run.state == RunState::Complete) {
                self.follow_run(run.start.id, Some(run), options, is_stopping, &on_progress)
                    .await?;
            }
            self.load_states(is_saved).await?;
        }
        Ok(None)
    }

    /// Calls [`cancel_file_run`], and looks up the rows that the run may have paid meanwhile.
    pub async fn stop_payments(&mut self) -> Result<(), ClientError> {
        if self.version_error.is_some() {
            return Ok(());
        }
        cancel_file_run(&self.batch_client).await?;
        self.reload_pending_rows().await
    }

    /// Stores the pending rows on the shard, and returns `start` with what follows from the file.
    pub(crate) async fn store_run(
        &self,
        start: RunStart,
        overrides: Overrides,
    ) -> Result<RunStart, ClientError> {
        let shard_count = self.client.get_shard_count();
        // A complete draft has no pending row, so the shard must reject the id of a row that has no
        // account. A file reports such a row as pending instead.
        let absent_payee =
            start.draft_version.map(|_| get_absent_account(self.payer.id, shard_count));
        let pending = self.entries.iter().filter(|entry| entry.state == RowState::Pending);
        let mut rows = Vec::from_iter(
            pending.clone().filter_map(|it| Some((it.account.or(absent_payee)?, it))),
        );
        let has_unsent_rows = rows.len() < pending.count();
        rows.par_sort_by_cached_key(|&(account, _)| get_shard(account, shard_count));
        let create_transfer = |&(to, entry): &(_, &Entry)| Transfer {
            id: entry.id,
            from: self.payer.id,
            to,
            amount: entry.row.amount,
            max_fee: 0,
        };
        let pages =
            rows.chunks(BATCH_LENGTH_MAX).map(|rows| rows.iter().map(create_transfer).collect());
        let id = create_transfer_id().as_u128();
        let (mut paid_before, mut rejected_before) = (RowTotal::default(), RowTotal::default());
        for entry in &self.entries {
            if entry.is_paid() {
                paid_before.add_row(entry.row.amount);
            } else if entry.state != RowState::Pending {
                rejected_before.add_row(entry.row.amount);
            }
        }
        Ok(RunStart {
            id,
            previous_id: self.latest_run.as_ref().map(|run| run.start.id),
            page_count: self.batch_client.store_payments(id, pages).await?,
            digest: if has_unsent_rows {
                RunStart::UNSENT_ROWS_DIGEST
            } else {
                self.content.digest
            },
            paid_before,
            rejected_before,
            allows_repeated_payee: overrides.allows_repeated_payee,
            pays_pending: overrides.pays_pending,
            allows_partial: overrides.allows_partial,
            ..start
        })
    }

    /// Polls the run with `run_id` until it has ended and its payments are credited, it stalls, or
    /// `is_stopping` is set. It is then cancelled, unless it commits a draft and so belongs to another
    /// client. `latest` is the batch's latest run.
    async fn follow_run(
        &self,
        run_id: RunId,
        mut latest: Option<RunSummary>,
        options: PaymentOptions,
        is_stopping: &AtomicBool,
        on_progress: impl Fn(u64),
    ) -> Result<RunOutcome, ClientError> {
        let (mut last_progress, mut delay, mut is_stalled) =
            (Instant::now(), POLL_DELAY_MIN, false);
        while let Some(run) = latest.as_ref().filter(|run| run.start.id == run_id)
            && (run.is_unfinished() || run.state == RunState::Complete && !run.is_credited)
        {
            is_stalled = last_progress.elapsed() >= options.stall_timeout;
            if is_stalled || is_stopping.load(Ordering::Relaxed) {
                if run.is_unfinished() && run.start.draft_version.is_none() {
                    latest = self.batch_client.cancel_run(Some(run_id)).await?.run;
                }
                break;
            }
            sleep(delay).await;
            delay = POLL_DELAY_MAX.min(delay * 3 / 2);
            let pending = run.pending;
            latest = match self.batch_client.get_status().await {
                Err(ClientError::Timeout { .. })
                    if last_progress.elapsed() < options.stall_timeout =>
                {
                    continue;
                }
                status => status?.run,
            };
            if let Some(run) = latest.as_ref().filter(|run| run.pending != pending) {
                last_progress = Instant::now();
                on_progress(run.pending.row_count);
            }
        }
        let ended_unix_ms = latest.as_ref().and_then(|run| match run.start.previous_id {
            _ if run.start.id == run_id => run.ended_unix_ms,
            previous_id => (previous_id == Some(run_id)).then_some(run.started_unix_ms),
        });
        let run = latest.filter(|run| run.start.id == run_id);
        Ok(RunOutcome { run, is_stalled, ended_unix_ms: ended_unix_ms.unwrap_or(0) })
    }

    /// The run is read first, so it is the last one that can have paid a row which is still pending.
    async fn reload_pending_rows(&mut self) -> Result<(), ClientError> {
        self.latest_run = self.batch_client.get_status().await?.run;
        self.load_states(|entry| entry.state == RowState::Pending).await
    }

    /// Gives each row of this process's run its result.
    async fn load_results(&mut self, outcome: &RunOutcome) -> Result<(), ClientError> {
        let run = outcome.run.as_ref();
        if run.is_some_and(|run| {
            let other_count = run.pending.row_count + run.rejected.row_count + run.replayed_count;
            run.is_credited && other_count == 0 && run.fees == 0
        }) {
            let result = TransferResult::Credited { fee: 0, sequence: None, replayed: false };
            self.replace_state(IN_RUN, RowState::Sent(result));
            return Ok(());
        }
        let is_in_run = Vec::from_iter(self.entries.iter().map(|entry| entry.state == IN_RUN));
        self.load_states(|entry| entry.state == IN_RUN).await?;
        // `resend` may have paid a row before the run, and a later run may have paid one after it.
        let first_unix_ms =
            run.filter(|run| run.replayed_count > 0).map_or(0, |it| it.started_unix_ms + 1);
        let own_period = first_unix_ms..=outcome.ended_unix_ms;
        for (entry, was_in_run) in self.entries.iter_mut().zip(is_in_run) {
            if was_in_run && entry.is_paid() {
                entry.paid_unix_ms.take_if(|unix_ms| own_period.contains(&unix_ms.get()));
            }
        }
        self.replace_state(IN_RUN, outcome.get_unsettled_state());
        Ok(())
    }

    fn replace_state(&mut self, old: RowState, new: RowState) {
        let entries = self.entries.iter_mut().filter(|it| it.state == old && it.account.is_some());
        entries.for_each(|entry| entry.state = new);
    }
}

impl RunOutcome {
    fn is_cancelled_by(&self, cause: CancelCause) -> bool {
        self.run.as_ref().is_some_and(|run| run.state == RunState::Cancelled(cause))
    }

    /// Returns the state of a row that the run has left without a record.
    fn get_unsettled_state(&self) -> RowState {
        match &self.run {
            Some(run) if run.state == RunState::Cancelled(CancelCause::Recovery) => BATCH_NOT_OPEN,
            Some(run) if self.is_stalled && run.state != RunState::Complete => {
                RowState::Sent(TransferResult::RetryLater {
                    reason: run.retry_reason.unwrap_or(RetryReason::Congested),
                    current_fee: 0,
                    retry_after_ms: 0,
                })
            }
            _ => RowState::Pending,
        }
    }
}

/// Cancels the batch's unfinished run, unless it commits a draft and so belongs to another client.
pub async fn cancel_file_run(batch_client: &PayrollClient) -> Result<(), ClientError> {
    let run = batch_client.get_status().await?.run;
    if let Some(run) = run.filter(|run| run.is_unfinished() && run.start.draft_version.is_none()) {
        batch_client.cancel_run(Some(run.start.id)).await?;
    }
    Ok(())
}
