//! Applies the updates of drafts and runs.

use std::collections::BTreeMap;

use bursa_protocol::*;
use serde::{Deserialize, Serialize};

use super::pages::{PaymentPage, RowSet, list_segments};
use super::state::{Draft, DraftRevisions, Payout, Run};
use crate::payroll::{BatchKey, Cutoffs, PayrollBatches};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RunUpdate {
    /// An open draft keeps its pages, and any other is replaced.
    OpenDraft(DraftTerms),
    StoreDraftPage {
        index: u32,
        page: DraftPage,
    },
    StorePayments {
        run_id: RunId,
        index: u32,
        page: PaymentPage,
    },
    Start {
        start: Box<RunStart>,
        is_due: bool,
        has_reservation: bool,
    },
    /// Makes a scheduled run pay.
    Begin {
        run_id: RunId,
    },
    /// Counts the batch of an unfinished run as active, so that its guards do not expire.
    Refresh,
    Progress(RunProgress),
    /// See [`RunAction::Cancel`]. Also drops the payments that are stored under `run_id`.
    Cancel {
        run_id: Option<RunId>,
        cause: CancelCause,
    },
    /// Follows a cancel of the batch, or the start of a file's run. Needs [`CANCEL_REVISION_VERSION`].
    AdvanceRevision {
        is_cancel: bool,
    },
    /// See [`RunAction::RefuseCommit`].
    RefuseCommit,
    /// Follows `Start`. Needs [`RUN_TOKEN_VERSION`].
    SetToken {
        digest: [u8; 32],
    },
}

/// The rows of one run that an entry settles. It is in the entry of their debits, so the
/// reservation is always the sum of the pending rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunProgress {
    pub run_id: RunId,
    pub rows: RowSet,
    pub paid: RowTotal,
    pub replayed_count: u64,
    pub rejected: RowTotal,
    pub fees: u128,
    pub last_sequences: BTreeMap<ShardId, u64>,
    pub retry_reason: Option<RetryReason>,
}

type Result = std::result::Result<(), &'static str>;

impl PayrollBatches {
    /// `digest` is the ledger's. Fails if `update` contradicts the state.
    pub(crate) fn apply_run_update(
        &mut self,
        key: &BatchKey,
        update: &RunUpdate,
        unix_ms: u64,
        digest: u64,
    ) -> Result {
        self.change_payout(key, |payout| payout.apply_update(update, unix_ms, digest))?;
        if let RunUpdate::SetToken { digest } = *update
            && self.runs.unfinished.contains(key)
        {
            self.runs.token_digests.insert(key.clone(), digest);
        }
        let Some(Run { summary, .. }) = self.runs.get_run(key) else { return Ok(()) };
        let is_progress = matches!(update, RunUpdate::Progress(_));
        if summary.is_unfinished() && matches!(update, RunUpdate::Start { .. } | RunUpdate::Refresh)
        {
            self.claims.entry(key.clone()).and_modify(|claims| claims.used_unix_ms = unix_ms);
            self.records.entry(key.clone()).and_modify(|record| record.active_unix_ms = unix_ms);
        } else if is_progress
            && summary.state == RunState::Complete
            && summary.rejected.row_count == 0
            && summary.start.rejected_before.row_count == 0
        {
            let digest = summary.start.digest;
            self.records.entry(key.clone()).and_modify(|record| record.complete(digest));
        }
        Ok(())
    }

    /// Cancels every unfinished run, which frees its reservation for the debits that the recovery
    /// restores. The sequences of the lost history may be reused.
    pub(crate) fn cancel_runs_for_recovery(&mut self, unix_ms: u64) {
        for key in Vec::from_iter(self.runs.payouts.keys().cloned()) {
            self.change_payout(&key, |payout| {
                payout.uploads.clear();
                if let Some(run) = &mut payout.run {
                    run.end(RunState::Cancelled(CancelCause::Recovery), unix_ms);
                    run.last_sequences.clear();
                }
            });
        }
    }

    pub(crate) fn expire_runs(&mut self, cutoffs: Cutoffs, version: ClusterVersion) {
        for key in Vec::from_iter(self.runs.find_expired(cutoffs, version).cloned()) {
            self.change_payout(&key, |payout| {
                payout.uploads.retain(|_, upload| !upload.is_expired(cutoffs));
                if payout.is_draft_expired(cutoffs) {
                    payout.draft = None;
                }
                if payout.is_run_expired(cutoffs) {
                    // Only its summary has the batch's state and counts.
                    payout.run.take_if(|_| version < RUN_OUTCOME_VERSION);
                    payout.run.iter_mut().for_each(|run| run.last_sequences.clear());
                }
            });
        }
    }

    /// Calls `change`, and updates everything that is derived from the payout.
    fn change_payout<T>(&mut self, key: &BatchKey, change: impl FnOnce(&mut Payout) -> T) -> T {
        let runs = &mut self.runs;
        runs.search_cache.remove_payer(key.0);
        let payout = runs.payouts.entry(key.clone()).or_default();
        let describe = |payout: &Payout| {
            let summary = payout.get_unfinished_run().map(|run| &run.summary);
            let state = summary.map(|summary| summary.state);
            (payout.get_bytes(key), summary.map_or(0, RunSummary::get_reserved), state)
        };
        let (old_bytes, old_reserved, old_state) = describe(payout);
        let result = change(payout);
        let (bytes, reserved, state) = describe(payout);
        self.usage.remove_bytes(key.0, old_bytes);
        self.usage.add_bytes(key.0, bytes);
        match runs.get_reserved(key.0) - old_reserved + reserved {
            0 => runs.reserved.remove(&key.0),
            total => runs.reserved.insert(key.0, total),
        };
        runs.begun_count += u64::from(state == Some(RunState::Paying) && state != old_state);
        if state.is_some() {
            runs.unfinished.insert(key.clone());
        } else {
            runs.unfinished.remove(key);
            runs.token_digests.remove(key);
        }
        if bytes == 0 {
            runs.payouts.remove(key);
        }
        result
    }
}

impl Payout {
    fn apply_update(&mut self, update: &RunUpdate, unix_ms: u64, version: u64) -> Result {
        match *update {
            RunUpdate::OpenDraft(terms) => self.open_draft(terms, unix_ms, version),
            RunUpdate::StoreDraftPage { index, ref page } => {
                let draft = self.draft.as_mut().filter(|draft| draft.stage == DraftStage::Open);
                let draft = draft.ok_or("has no open draft")?;
                let revision = draft.revisions.advance(unix_ms);
                if !draft.has_page(index, page) {
                    (draft.version, draft.revisions.change) = (version, revision);
                }
                draft.changed_unix_ms = unix_ms;
                draft.pages.insert(index, (revision, page.clone()));
            }
            RunUpdate::StorePayments { run_id, index, ref page } => {
                let upload = self.uploads.entry(run_id).or_default();
                upload.changed_unix_ms = unix_ms;
                upload.pages.insert(index, page.clone());
            }
            RunUpdate::Start { ref start, is_due, has_reservation } => {
                return self.start_run(start, is_due, has_reservation, unix_ms);
            }
            RunUpdate::Begin { run_id } => {
                let run = self.run.as_mut().filter(|run| run.summary.start.id == run_id);
                if let Some(run) = run.filter(|run| run.summary.state == RunState::Scheduled) {
                    run.summary.state = RunState::Paying;
                }
            }
            RunUpdate::Refresh | RunUpdate::SetToken { .. } => {}
            RunUpdate::Progress(ref progress) => {
                return self.run.as_mut().ok_or("has no run")?.add_progress(progress, unix_ms);
            }
            RunUpdate::Cancel { run_id, cause } => self.cancel(run_id, cause, unix_ms),
            RunUpdate::AdvanceRevision { is_cancel } => {
                self.advance_revision(is_cancel, unix_ms, version)
            }
            RunUpdate::RefuseCommit => {
                let revisions = &mut self.draft.as_mut().ok_or("has no draft")?.revisions;
                revisions.commit = revisions.advance(unix_ms);
                self.replace_draft_version(version);
            }
        }
        Ok(())
    }

    /// A cancel supersedes every write of the terms and every commit that has an earlier revision.
    fn advance_revision(&mut self, is_cancel: bool, unix_ms: u64, version: u64) {
        let Some(draft) = &mut self.draft else { return };
        let revision = draft.revisions.advance(unix_ms);
        if !is_cancel {
            return;
        }
        (draft.revisions.terms, draft.revisions.commit) = (revision, revision);
        // A complete draft stays committed, and a commit can still retry its rejected rows.
        if draft.stage == DraftStage::Committed {
            self.replace_draft_version(version);
        }
    }

    /// Fails the start of each commit that has passed the check of its revision already.
    fn replace_draft_version(&mut self, version: u64) {
        let Some(draft) = &mut self.draft else { return };
        let old_version = std::mem::replace(&mut draft.version, version);
        let start = self.run.as_mut().map(|run| &mut run.summary.start);
        if let Some(start) = start.filter(|start| start.draft_version == Some(old_version)) {
            start.draft_version = Some(version);
        }
    }

    fn open_draft(&mut self, terms: DraftTerms, unix_ms: u64, version: u64) {
        let mut previous = self.draft.as_ref().map(|draft| draft.revisions).unwrap_or_default();
        let revision = previous.advance(unix_ms);
        self.draft.take_if(|draft| draft.stage != DraftStage::Open);
        let draft = self.draft.get_or_insert_with(|| Draft {
            terms,
            stage: DraftStage::Open,
            version,
            changed_unix_ms: unix_ms,
            pages: BTreeMap::new(),
            revisions: DraftRevisions {
                creation: revision,
                change: revision,
                ..Default::default()
            },
        });
        if draft.terms != terms {
            (draft.terms, draft.version, draft.revisions.change) = (terms, version, revision);
        }
        draft.changed_unix_ms = unix_ms;
        (draft.revisions.latest, draft.revisions.terms) = (revision, revision);
    }

    fn start_run(
        &mut self,
        start: &RunStart,
        is_due: bool,
        has_reservation: bool,
        unix_ms: u64,
    ) -> Result {
        if self.get_unfinished_run().is_some() {
            return Err("has an unfinished run");
        }
        // The other uploads name an earlier `previous_id`, so none of them can start.
        let upload = std::mem::take(&mut self.uploads).remove(&start.id).unwrap_or_default();
        let summary = RunSummary {
            start: start.clone(),
            state: if is_due { RunState::Paying } else { RunState::Scheduled },
            started_unix_ms: unix_ms,
            ended_unix_ms: None,
            has_reservation,
            pending: upload.get_total(),
            paid: RowTotal::default(),
            replayed_count: 0,
            rejected: RowTotal::default(),
            fees: 0,
            retry_reason: None,
            is_credited: false,
        };
        let (pages, mut pending) = (Vec::from_iter(upload.pages.into_values()), RowSet::default());
        list_segments(&pages).for_each(|(_, rows)| _ = pending.0.insert_range(rows));
        // The new run counts the rows of the previous one as paid, so it must await their credits.
        let last_sequences = self.run.take().map(|run| run.last_sequences).unwrap_or_default();
        let run = self.run.insert(Run { summary, pages, pending, last_sequences });
        if run.pending.0.is_empty() {
            run.end(RunState::Complete, unix_ms);
        }
        if start.draft_version.is_some() {
            let draft = self.draft.as_mut().ok_or("has no draft")?;
            draft.stage = DraftStage::Committed;
            draft.revisions.commit = draft.revisions.advance(unix_ms);
        }
        // A discarded draft would hide the run from the batch's state.
        self.draft.take_if(|draft| draft.stage == DraftStage::Discarded);
        Ok(())
    }

    fn cancel(&mut self, run_id: Option<RunId>, cause: CancelCause, unix_ms: u64) {
        self.uploads.retain(|&id, _| run_id.is_some_and(|run_id| run_id != id));
        let run =
            self.run.as_mut().filter(|run| run_id.is_none_or(|id| id == run.summary.start.id));
        let is_complete = run.is_some_and(|run| {
            run.end(RunState::Cancelled(cause), unix_ms);
            run.summary.state == RunState::Complete
        });
        let Some(draft) = self.draft.as_mut().filter(|_| run_id.is_none()) else { return };
        match draft.stage {
            DraftStage::Open => {
                (draft.stage, draft.pages) = (DraftStage::Discarded, BTreeMap::new())
            }
            DraftStage::Committed if !is_complete => draft.stage = DraftStage::Cancelled,
            _ => {}
        }
    }
}

impl Run {
    fn add_progress(&mut self, progress: &RunProgress, unix_ms: u64) -> Result {
        let summary = &mut self.summary;
        if (summary.start.id, summary.state) != (progress.run_id, RunState::Paying) {
            return Err("settles rows of a run that is not paying");
        }
        if !progress.rows.0.is_subset(&self.pending.0) {
            return Err("settles a row twice");
        }
        self.pending.0 -= &progress.rows.0;
        let settled: RowTotal = [progress.paid, progress.rejected].into_iter().sum();
        let amount = summary.pending.amount.checked_sub(settled.amount);
        let amount = amount.ok_or("settles more than its pending amount")?;
        summary.pending = RowTotal { row_count: self.pending.0.len(), amount };
        summary.paid += progress.paid;
        summary.replayed_count += progress.replayed_count;
        summary.rejected += progress.rejected;
        summary.fees = summary.fees.saturating_add(progress.fees);
        summary.retry_reason = progress.retry_reason.or(summary.retry_reason);
        for (&destination, &sequence) in &progress.last_sequences {
            let last_sequence = self.last_sequences.entry(destination).or_default();
            *last_sequence = sequence.max(*last_sequence);
        }
        if self.pending.0.is_empty() {
            self.end(RunState::Complete, unix_ms);
        }
        Ok(())
    }

    /// Has no effect on a run that has ended.
    fn end(&mut self, state: RunState, unix_ms: u64) {
        if self.summary.is_unfinished() {
            (self.summary.state, self.summary.ended_unix_ms) = (state, Some(unix_ms));
            (self.pages, self.pending) = Default::default();
        }
    }
}
