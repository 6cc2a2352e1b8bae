//! Decides the requests about drafts and runs, and what a seal does to the unfinished runs.

use bursa_protocol::*;

use super::RunUpdate;
use super::pages::{PaymentPage, list_segments};
use super::state::{Draft, Payout, get_draft_page_bytes, get_object_bytes};
use crate::Quota;
use crate::builder::EntryBuilder;
use crate::entry::{AccountUpdate, Header};
use crate::leader::operations::{Query, check_range};
use crate::ledger::Ledger;
use crate::payroll::decide::{get_cutoffs, needs_release, reserve_memory};
use crate::payroll::{BatchKey, BatchUpdate};

/// The batch of an unfinished run counts as active again after this time.
const REFRESH_INTERVAL_MS: u64 = 3600 * 1000;

/// The most runs that one seal changes.
pub(super) const SEAL_UPDATES_MAX: usize = 4096;

/// This many bytes of a page weigh as much as a small request.
const PAGE_BYTES_PER_WEIGHT: usize = 128;

enum Failure {
    Refused(RunRefusal),
    Error(RequestError),
}

/// Returns the request's weight against the request queue limits. The caller checks the payer's shard.
pub fn validate_request(request: &RunRequest) -> Result<usize, String> {
    let name_bytes = request.batch_name.len();
    let needs_name = !request.action.is_list();
    let name_range = needs_name.into()..=PAYROLL_NAME_BYTES_MAX;
    check_range("the byte length of the batch name", name_bytes, name_range)?;
    let check_index =
        |index: u32| check_range("page", index as usize, 0..=PAYROLL_PAGE_COUNT_MAX as usize - 1);
    let page_bytes = match &request.action {
        RunAction::OpenDraft { terms, .. } => {
            check_range("row_count", terms.row_count as usize, 1..=DRAFT_ROW_COUNT_MAX as usize)?;
            0
        }
        RunAction::StoreDraftPage { index, page, .. } => {
            check_index(*index)?;
            check_range("the length of rows", page.total.row_count as usize, 0..=BATCH_LENGTH_MAX)?;
            check_range("the byte length of rows", page.rows.len(), 0..=DRAFT_PAGE_BYTES_MAX)?
        }
        RunAction::StorePayments { transfers, .. }
            if transfers.iter().any(|transfer| transfer.from != request.payer) =>
        {
            return Err(format!(
                "every transfer must be from the batch's payer, {}",
                request.payer
            ));
        }
        RunAction::StorePayments { index, transfers, .. } => {
            check_index(*index)?;
            check_range("the length of transfers", transfers.len(), 1..=BATCH_LENGTH_MAX)?;
            size_of_val(&transfers[..])
        }
        RunAction::ListRecoveryCancels { after: Some((_, name)) }
        | RunAction::ListRevocationCancels { after: Some((_, name)) } => {
            check_range("the byte length of after", name.len(), 0..=PAYROLL_NAME_BYTES_MAX)?
        }
        _ => 0,
    };
    Ok(64 + page_bytes / PAGE_BYTES_PER_WEIGHT)
}

/// Adds the request's write to `header`. `now` is the leader's own clock, which unlike the entry's
/// time does not stay ahead after another leader's was wrong.
pub fn plan_request(
    builder: &mut EntryBuilder,
    header: &mut Header,
    now: Time,
    request: Box<RunRequest>,
) -> Query {
    let key = (request.payer, request.batch_name.clone());
    let is_page = matches!(
        request.action,
        RunAction::StoreDraftPage { .. } | RunAction::StorePayments { .. }
    );
    // A write is decided from the applied state, so only distinct pages of one batch may share an entry.
    if let RunAction::StoreDraftPage { index, .. } = request.action
        && !builder.claims.written_pages.insert((key.clone(), index))
    {
        return Query::Deferred(LedgerOperation::PayrollRun(request));
    }
    if request.action.is_write() {
        match builder.claims.written_batches.get(&key) {
            Some(&has_only_pages) if !(has_only_pages && is_page) => {
                return Query::Deferred(LedgerOperation::PayrollRun(request));
            }
            _ => _ = builder.claims.written_batches.insert(key.clone(), is_page),
        }
    }
    let (ledger, absent) = (builder.ledger, Payout::default());
    let payout = ledger.payroll.runs.payouts.get(&key).unwrap_or(&absent);
    let mut planner = Planner { builder, header, key: &key, payout };
    let result = match request.action {
        RunAction::GetStatus => Ok(()),
        RunAction::ReadDraftPages { first_index, row_count } => {
            return Query::Payroll(read_draft_pages(payout, first_index, row_count));
        }
        RunAction::ListRecoveryCancels { after } => {
            return planner.list_cancels(CancelCause::Recovery, after);
        }
        RunAction::ListRevocationCancels { after } => {
            return planner.list_cancels(CancelCause::TokenRevoked, after);
        }
        RunAction::OpenDraft { terms, replaces_committed, revision } => {
            planner.open_draft(terms, replaces_committed, revision)
        }
        RunAction::StoreDraftPage { index, page, revision } => {
            planner.store_draft_page(index, page, revision)
        }
        RunAction::StorePayments { run_id, index, transfers } => {
            planner.store_payments(run_id, index, &transfers)
        }
        RunAction::Start(start) => planner.start_or_drop_run(start, None, now),
        RunAction::StartForToken { start, token_digest } => {
            planner.start_or_drop_run(start, Some(token_digest), now)
        }
        RunAction::Cancel { run_id } => {
            planner.cancel(run_id);
            Ok(())
        }
        RunAction::CancelBatch { revision } => planner.cancel_batch(revision),
        RunAction::RefuseCommit { draft_version, commit_revision } => {
            planner.refuse_commit(draft_version, commit_revision);
            Ok(())
        }
    };
    match result {
        Ok(()) => Query::PayrollStatus(key),
        Err(Failure::Refused(refusal)) => Query::Payroll(PayrollResponse::Refused(refusal)),
        Err(Failure::Error(error)) => Query::Fail(error),
    }
}

/// Begins the runs that are due, cancels those that would delay their payer's closure, and keeps
/// the guards of the others. Must precede the entry's expiry of payroll state.
pub fn plan_seal(ledger: &Ledger, header: &mut Header, now: Time) {
    if ledger.get_recovery_phase() != RecoveryPhase::Open {
        return;
    }
    let updates = ledger.payroll.runs.iter_unfinished().filter_map(|(key, run)| {
        let (start, is_scheduled) = (&run.summary.start, run.summary.state == RunState::Scheduled);
        let active_unix_ms = ledger.payroll.get_record(key).map(|it| it.get_active_unix_ms());
        let update = if active_unix_ms
            .is_some_and(|unix_ms| header.unix_ms.saturating_sub(unix_ms) > REFRESH_INTERVAL_MS)
        {
            RunUpdate::Refresh
        } else if is_scheduled && ledger.closures.is_closed(key.0) {
            RunUpdate::Cancel { run_id: Some(start.id), cause: CancelCause::PayerClosed }
        } else if is_scheduled && is_due(start, now) {
            RunUpdate::Begin { run_id: start.id }
        } else {
            return None;
        };
        Some(create_update(key, update))
    });
    let updates = Vec::from_iter(updates.take(SEAL_UPDATES_MAX));
    header.account_updates.extend(updates);
}

pub(super) fn create_update(key: &BatchKey, update: RunUpdate) -> AccountUpdate {
    AccountUpdate::PayrollBatch(key.clone(), Box::new(BatchUpdate::Run(update)))
}

fn is_due(start: &RunStart, now: Time) -> bool {
    start.execute_at_ms.is_none_or(|unix_ms| unix_ms <= now.unix_ms)
}

fn read_draft_pages(payout: &Payout, first_index: u32, row_count: u64) -> PayrollResponse {
    let Some(draft) = &payout.draft else { return PayrollResponse::Refused(RunRefusal::NoDraft) };
    let (mut pages, mut next_index) = (Vec::new(), None);
    let (mut read_bytes, mut read_row_count) = (0, 0);
    let stored = draft.pages.range(first_index..).map(|(&index, (_, page))| (index, page));
    for (index, page) in stored.filter(|(_, page)| page.total.row_count > 0) {
        if read_bytes >= PAYROLL_READ_BYTES_MAX as u64 || read_row_count >= row_count.max(1) {
            next_index = Some(index);
            break;
        }
        read_bytes += get_draft_page_bytes(page);
        read_row_count += page.total.row_count;
        pages.push((index, page.clone()));
    }
    PayrollResponse::DraftPages { version: draft.version, pages, next_index }
}

struct Planner<'a, 'b> {
    builder: &'a mut EntryBuilder<'b>,
    header: &'a mut Header,
    key: &'a BatchKey,
    payout: &'a Payout,
}

impl Planner<'_, '_> {
    /// A write with the current revision is applied also if it changes nothing, since it supersedes
    /// those that are still on their way. So is that of a page.
    fn open_draft(
        &mut self,
        terms: DraftTerms,
        replaces_committed: bool,
        revision: u64,
    ) -> Result<(), Failure> {
        let draft = self.payout.draft.as_ref();
        let is_current = draft.is_none_or(|Draft { revisions, stage, .. }| {
            // The last commit of an open draft was refused, so no correction can undo it.
            let commit = if *stage == DraftStage::Open { 0 } else { revisions.commit };
            revisions.includes_write(revision, revisions.terms.max(commit))
        });
        match draft.map(|draft| (draft.stage, draft.terms == terms)) {
            None => self.reserve_memory(Quota::Drafts, get_object_bytes(self.key))?,
            Some((stage, true)) if !is_current && stage != DraftStage::Discarded => return Ok(()),
            Some(_) if !is_current => return Err(RunRefusal::RevisionConflict.into()),
            Some((DraftStage::Open | DraftStage::Discarded, _)) => {}
            Some((_, true)) if !replaces_committed => return Ok(()),
            Some(_) if !replaces_committed => return Err(RunRefusal::Committed.into()),
            Some(_) if self.payout.get_unfinished_run().is_some() => {
                return Err(RunRefusal::OtherRun.into());
            }
            Some(_) => {}
        }
        self.add_update(RunUpdate::OpenDraft(terms));
        Ok(())
    }

    fn store_draft_page(
        &mut self,
        index: u32,
        page: DraftPage,
        revision: u64,
    ) -> Result<(), Failure> {
        let draft = self.payout.draft.as_ref().filter(|it| it.stage != DraftStage::Discarded);
        let draft = draft.ok_or(RunRefusal::NoDraft)?;
        let stored = draft.pages.get(&index);
        let write_revision = stored.map_or(draft.revisions.creation, |&(revision, _)| revision);
        let refusal = match draft.stage {
            DraftStage::Open if draft.revisions.includes_write(revision, write_revision) => None,
            DraftStage::Open => Some(RunRefusal::RevisionConflict),
            _ => Some(RunRefusal::Committed),
        };
        if let Some(refusal) = refusal {
            return if draft.has_page(index, &page) { Ok(()) } else { Err(refusal.into()) };
        }
        let stored_bytes = stored.map_or(0, |(_, page)| get_draft_page_bytes(page));
        self.reserve_memory(
            Quota::Drafts,
            get_draft_page_bytes(&page).saturating_sub(stored_bytes),
        )?;
        self.add_update(RunUpdate::StoreDraftPage { index, page });
        Ok(())
    }

    fn store_payments(
        &mut self,
        run_id: RunId,
        index: u32,
        transfers: &[Transfer],
    ) -> Result<(), Failure> {
        let upload = self.payout.uploads.get(&run_id);
        if !self.is_latest_run(run_id) && !upload.is_some_and(|it| it.pages.contains_key(&index)) {
            let page = PaymentPage::new(transfers, self.builder.ledger.config.shard_count);
            let object_bytes = upload.map_or(get_object_bytes(self.key), |_| 0);
            self.reserve_memory(Quota::Payroll, object_bytes + page.get_bytes())?;
            self.add_update(RunUpdate::StorePayments { run_id, index, page });
        }
        Ok(())
    }

    fn list_cancels(&self, cause: CancelCause, after: Option<BatchKey>) -> Query {
        let ledger = self.builder.ledger;
        let runs = ledger.payroll.runs.list_cancels(cause, after, get_cutoffs(ledger, self.header));
        Query::Payroll(PayrollResponse::CancelledRuns(runs))
    }

    fn start_or_drop_run(
        &mut self,
        start: Box<RunStart>,
        token_digest: Option<[u8; 32]>,
        now: Time,
    ) -> Result<(), Failure> {
        let run_id = start.id;
        self.start_run(start, token_digest, now).inspect_err(|_| self.cancel(Some(run_id)))
    }

    fn start_run(
        &mut self,
        start: Box<RunStart>,
        token_digest: Option<[u8; 32]>,
        now: Time,
    ) -> Result<(), Failure> {
        if self.is_latest_run(start.id) {
            return Ok(());
        }
        self.check_preconditions(&start)?;
        let has_reservation = match self.check_payments(&start)? {
            Some(total) => match self.reserve_funds(total.amount) {
                Err(_) if start.allows_partial => false,
                result => result.map(|()| true)?,
            },
            None => {
                self.reserve_memory(Quota::Payroll, get_object_bytes(self.key)).map(|()| false)?
            }
        };
        let is_from_file = start.draft_version.is_none();
        self.add_update(RunUpdate::Start { is_due: is_due(&start, now), has_reservation, start });
        if let Some(digest) = token_digest
            && self.builder.ledger.get_cluster_version() >= RUN_TOKEN_VERSION
        {
            self.add_update(RunUpdate::SetToken { digest });
        }
        if is_from_file && self.payout.draft.is_some() {
            self.advance_revision(false);
        }
        Ok(())
    }

    /// Checks that nothing which the client has read for the run has changed.
    fn check_preconditions(&self, start: &RunStart) -> Result<(), RunRefusal> {
        let has_version = |version| {
            self.payout.draft.as_ref().is_some_and(|draft| {
                draft.version == version
                    && matches!(draft.stage, DraftStage::Open | DraftStage::Committed)
            })
        };
        if start.expected_recovery != self.builder.ledger.get_last_recovery() {
            Err(RunRefusal::NotOpen)
        } else if self.payout.get_unfinished_run().is_some()
            || start.previous_id != self.payout.run.as_ref().map(|run| run.summary.start.id)
        {
            Err(RunRefusal::OtherRun)
        } else if !start.draft_version.is_none_or(has_version) {
            Err(RunRefusal::DraftChanged)
        } else {
            Ok(())
        }
    }

    /// Returns the total of the run's payments, unless it has none.
    fn check_payments(&self, start: &RunStart) -> Result<Option<RowTotal>, Failure> {
        let (ledger, upload) = (self.builder.ledger, self.payout.uploads.get(&start.id));
        let indexes = upload.into_iter().flat_map(|upload| upload.pages.keys().copied());
        if !indexes.eq(0..start.page_count) {
            return Err(RunRefusal::NotOpen.into());
        }
        let Some(upload) = upload else { return Ok(None) };
        if !list_segments(upload.pages.values()).is_sorted_by_key(|(destination, _)| destination) {
            let message = "the payments must be in the order of their payees' shards";
            return Err(Failure::Error(RequestError::Invalid(message.into())));
        }
        let has_all_claims =
            ledger.payroll.get_record(self.key).is_some_and(|record| record.batch.has_all_claims);
        if needs_release(ledger) && !start.pays_pending {
            Err(RunRefusal::NeedsRelease.into())
        } else if ledger.payroll.get_claims(self.key).is_none()
            || !(has_all_claims || start.allows_repeated_payee)
        {
            Err(RunRefusal::NotOpen.into())
        } else {
            Ok(Some(upload.get_total()))
        }
    }

    fn reserve_funds(&mut self, required: u128) -> Result<(), RunRefusal> {
        let (ledger, payer) = (self.builder.ledger, self.key.0);
        let available = self.builder.get_spendable_balance(payer);
        let remaining = self.builder.get_remaining_limit(payer);
        if ledger.closures.is_closed(payer) {
            Err(RunRefusal::PayerClosed)
        } else if ledger.accounts.is_frozen(payer) {
            Err(RunRefusal::PayerFrozen)
        } else if required > available.into() {
            Err(RunRefusal::InsufficientFunds { required, available })
        } else if required > remaining.into() {
            Err(RunRefusal::LimitExceeded { required, remaining })
        } else {
            self.builder.add_reservation(payer, required as Amount);
            Ok(())
        }
    }

    fn refuse_commit(&mut self, draft_version: u64, commit_revision: u64) {
        let current = self.payout.draft.as_ref().map(|it| (it.version, it.revisions.commit));
        if current == Some((draft_version, commit_revision))
            && self.builder.ledger.get_cluster_version() >= RUN_OUTCOME_VERSION
        {
            self.add_update(RunUpdate::RefuseCommit);
        }
    }

    fn cancel_batch(&mut self, revision: u64) -> Result<(), Failure> {
        if revision == self.builder.ledger.get_payroll_status(self.key).get_revision() {
            self.cancel(None);
        } else if !self.payout.draft.as_ref().is_some_and(Draft::is_last_write_cancel) {
            return Err(RunRefusal::RevisionConflict.into());
        }
        Ok(())
    }

    fn cancel(&mut self, run_id: Option<RunId>) {
        let has_effect = match run_id {
            Some(id) => self.is_latest_run(id) || self.payout.uploads.contains_key(&id),
            None => *self.payout != Payout::default(),
        };
        if has_effect {
            let cause = run_id.map_or(CancelCause::Request, |_| CancelCause::Interrupted);
            self.add_update(RunUpdate::Cancel { run_id, cause });
            if run_id.is_none() {
                self.advance_revision(true);
            }
        }
    }

    fn advance_revision(&mut self, is_cancel: bool) {
        if self.builder.ledger.get_cluster_version() >= CANCEL_REVISION_VERSION {
            self.add_update(RunUpdate::AdvanceRevision { is_cancel });
        }
    }

    fn is_latest_run(&self, id: RunId) -> bool {
        self.payout.run.as_ref().is_some_and(|run| run.summary.start.id == id)
    }

    fn reserve_memory(&mut self, quota: Quota, bytes: u64) -> Result<(), Failure> {
        let (ledger, payer) = (self.builder.ledger, self.key.0);
        if ledger.accounts.get_balance(payer).is_none() {
            Err(Failure::Error(RequestError::UnknownAccount(payer)))
        } else if bytes == 0 {
            Ok(())
        } else if self.builder.is_disk_full {
            Err(Failure::Error(RequestError::DiskFull))
        } else {
            reserve_memory(ledger, &mut self.builder.claims.reserved, payer, (quota, bytes))
                .map_err(|message| Failure::Error(RequestError::Invalid(message)))
        }
    }

    fn add_update(&mut self, update: RunUpdate) {
        self.header.account_updates.push(create_update(self.key, update));
    }
}

impl From<RunRefusal> for Failure {
    fn from(refusal: RunRefusal) -> Self {
        Self::Refused(refusal)
    }
}
