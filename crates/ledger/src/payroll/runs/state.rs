//! The draft and the latest run of each batch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bursa_protocol::*;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::pages::{PAGE_OVERHEAD_BYTES, PaymentPage, RowSet};
use super::unpaid_rows::SearchCache;
use crate::ledger::Ledger;
use crate::payroll::{BatchKey, Cutoffs};

/// The tree nodes and the fixed fields of a draft, an upload or a run.
const OBJECT_OVERHEAD_BYTES: usize = 1024;

type TokenDigests = BTreeMap<BatchKey, [u8; 32]>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollRuns {
    pub(super) payouts: BTreeMap<BatchKey, Payout>,
    /// The batches whose run is scheduled or paying.
    pub(super) unfinished: BTreeSet<BatchKey>,
    /// By payer, the sum that its runs reserve. It stays part of the payer's balance, so statements
    /// and audits do not see it.
    pub(crate) reserved: BTreeMap<AccountId, Amount>,
    /// Increases whenever a run enters [`RunState::Paying`].
    pub(super) begun_count: u64,
    /// The token that started each unfinished run. Has its own section of a snapshot.
    #[serde(skip)]
    pub(crate) token_digests: TokenDigests,
    #[serde(skip)]
    pub(super) search_cache: SearchCache,
}

/// What the shard holds of one batch, besides its record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payout {
    pub draft: Option<Draft>,
    /// The payments of runs that have not started.
    pub uploads: BTreeMap<RunId, Upload>,
    pub run: Option<Run>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Draft {
    pub terms: DraftTerms,
    pub stage: DraftStage,
    /// The ledger's digest at the last change, which no history after a recovery repeats.
    pub version: u64,
    pub changed_unix_ms: u64,
    /// Each with the revision of its last write. An empty one keeps that of a removal.
    pub pages: BTreeMap<u32, (u64, DraftPage)>,
    pub revisions: DraftRevisions,
}

/// A delayed write names an earlier revision than that of the write which it would undo.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DraftRevisions {
    pub latest: u64,
    /// The draft's creation counts as the last write of each page that has had none.
    pub creation: u64,
    pub terms: u64,
    /// See [`DraftSummary::change_revision`].
    pub change: u64,
    pub commit: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Upload {
    pub pages: BTreeMap<u32, PaymentPage>,
    pub changed_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    pub summary: RunSummary,
    /// This and `pending` are empty once the run has ended.
    pub pages: Vec<PaymentPage>,
    pub pending: RowSet,
    /// By destination, the highest sequence of a row that this or an earlier run of the batch has
    /// paid, and that was not credited at once.
    pub last_sequences: BTreeMap<ShardId, u64>,
}

impl PayrollRuns {
    pub fn get_reserved(&self, payer: AccountId) -> Amount {
        self.reserved.get(&payer).copied().unwrap_or(0)
    }

    pub(super) fn get_run(&self, key: &BatchKey) -> Option<&Run> {
        self.payouts.get(key)?.run.as_ref()
    }

    /// Returns the run with `id`, if it may pay rows.
    pub(super) fn get_paying_run(&self, key: &BatchKey, id: RunId) -> Option<&Run> {
        let run = self.get_run(key)?;
        (run.summary.start.id == id && run.summary.state == RunState::Paying).then_some(run)
    }

    pub fn is_paying(&self, key: &BatchKey, id: RunId) -> bool {
        self.get_paying_run(key, id).is_some()
    }

    pub(super) fn iter_unfinished(&self) -> impl Iterator<Item = (&BatchKey, &Run)> {
        self.unfinished.iter().filter_map(|key| Some((key, self.get_run(key)?)))
    }

    /// Returns one page. See [`RunAction::ListRecoveryCancels`].
    pub(super) fn list_cancels(
        &self,
        cause: CancelCause,
        after: Option<BatchKey>,
        cutoffs: Cutoffs,
    ) -> Vec<CancelledRun> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let runs = self.payouts.range((start, Bound::Unbounded)).filter_map(|(key, payout)| {
            let RunSummary { state, start, .. } = &payout.run.as_ref()?.summary;
            let is_listed = *state == RunState::Cancelled(cause) && !payout.is_run_expired(cutoffs);
            is_listed.then(|| CancelledRun {
                payer: key.0,
                batch_name: key.1.clone(),
                execute_at_ms: start.execute_at_ms,
            })
        });
        runs.take(PAYROLL_PAGE_LENGTH_MAX as usize).collect()
    }

    /// Returns the encoded rows of every page, which a snapshot shares.
    pub fn iter_buffers(&self) -> impl Iterator<Item = &Bytes> {
        self.payouts.values().flat_map(|payout| {
            let draft_pages = payout.draft.iter().flat_map(|draft| draft.pages.values());
            let receipts = payout.iter_payment_pages().map(|page| &page.receipts);
            draft_pages.map(|(_, page)| &page.rows).chain(receipts)
        })
    }

    pub fn find_expired(
        &self,
        cutoffs: Cutoffs,
        version: ClusterVersion,
    ) -> impl Iterator<Item = &BatchKey> {
        let payouts = self.payouts.iter().filter(move |(_, payout)| {
            let has_expiring_state =
                |run: &Run| version < RUN_OUTCOME_VERSION || !run.last_sequences.is_empty();
            payout.is_draft_expired(cutoffs)
                || payout.is_run_expired(cutoffs) && payout.run.iter().any(has_expiring_state)
                || payout.uploads.values().any(|upload| upload.is_expired(cutoffs))
        });
        payouts.map(|(key, _)| key)
    }
}

impl Payout {
    /// Estimates the memory that the batch `key` takes besides its record.
    pub fn get_bytes(&self, key: &BatchKey) -> u64 {
        let object_count = usize::from(self.draft.is_some())
            + usize::from(self.run.is_some())
            + self.uploads.len();
        let draft_pages = self.draft.iter().flat_map(|draft| draft.pages.values());
        let sequence_count = self.run.as_ref().map_or(0, |run| run.last_sequences.len());
        object_count as u64 * get_object_bytes(key)
            + draft_pages.map(|(_, page)| get_draft_page_bytes(page)).sum::<u64>()
            + self.iter_payment_pages().map(PaymentPage::get_bytes).sum::<u64>()
            + (sequence_count * 2 * size_of::<(ShardId, u64)>()) as u64
    }

    fn iter_payment_pages(&self) -> impl Iterator<Item = &PaymentPage> {
        let uploaded_pages = self.uploads.values().flat_map(|upload| upload.pages.values());
        uploaded_pages.chain(self.run.iter().flat_map(|run| &run.pages))
    }

    pub fn get_unfinished_run(&self) -> Option<&Run> {
        self.run.as_ref().filter(|run| run.summary.is_unfinished())
    }

    /// A committed draft has the references of the results, so it expires with the run.
    pub fn is_draft_expired(&self, cutoffs: Cutoffs) -> bool {
        self.draft.as_ref().is_some_and(|draft| match draft.stage {
            DraftStage::Open | DraftStage::Discarded => {
                draft.changed_unix_ms < cutoffs.rows_unix_ms
            }
            DraftStage::Committed | DraftStage::Cancelled => self.is_run_expired(cutoffs),
        })
    }

    /// From [`RUN_OUTCOME_VERSION`] on, an expired run keeps its summary.
    pub fn is_run_expired(&self, cutoffs: Cutoffs) -> bool {
        let ended_unix_ms = self.run.as_ref().and_then(|run| run.summary.ended_unix_ms);
        ended_unix_ms.is_some_and(|unix_ms| unix_ms < cutoffs.claims_unix_ms)
    }
}

impl Upload {
    pub const fn is_expired(&self, cutoffs: Cutoffs) -> bool {
        self.changed_unix_ms < cutoffs.rows_unix_ms
    }

    pub fn get_total(&self) -> RowTotal {
        self.pages.values().map(|page| page.total).sum()
    }
}

impl Draft {
    pub fn get_summary(&self) -> DraftSummary {
        DraftSummary {
            terms: self.terms,
            stage: self.stage,
            version: self.version,
            uploaded: self.pages.values().map(|(_, page)| page.total).sum(),
            revision: self.revisions.latest,
            change_revision: self.revisions.change,
            commit_revision: self.revisions.commit,
        }
    }

    /// Only a cancel advances the revision of the terms and that of the commit together.
    pub fn is_last_write_cancel(&self) -> bool {
        let DraftRevisions { latest, terms, commit, .. } = self.revisions;
        (terms, commit) == (latest, latest)
    }

    /// Whether `page` has the rows of the page at `index`.
    pub fn has_page(&self, index: u32, page: &DraftPage) -> bool {
        self.pages.get(&index).map_or(page.total.row_count == 0, |(_, stored)| stored == page)
    }
}

impl DraftRevisions {
    /// Returns the next revision. The entry's time sets it apart from those of a draft that has
    /// expired, or that a recovery has lost.
    pub fn advance(&mut self, unix_ms: u64) -> u64 {
        self.latest = self.latest.saturating_add(1).max(unix_ms);
        self.latest
    }

    /// Whether a client that has read `revision` has seen the write with `write_revision`.
    pub fn includes_write(&self, revision: u64, write_revision: u64) -> bool {
        (write_revision..=self.latest).contains(&revision)
    }
}

pub fn get_object_bytes(key: &BatchKey) -> u64 {
    (OBJECT_OVERHEAD_BYTES + 2 * key.1.len()) as u64
}

pub fn get_draft_page_bytes(page: &DraftPage) -> u64 {
    (PAGE_OVERHEAD_BYTES + page.rows.len()) as u64
}

impl Ledger {
    /// Whether the token with `digest` has started a run that is unfinished.
    pub fn has_payroll_run_of_token(&self, digest: &[u8; 32]) -> bool {
        self.payroll.runs.token_digests.values().any(|other| other == digest)
    }

    /// Returns each destination of the batch's paid rows, with the highest of their sequences.
    pub(crate) fn list_last_receipts(
        &self,
        key: &BatchKey,
    ) -> impl Iterator<Item = (ShardId, u64)> {
        let receipts =
            self.payroll.runs.get_run(key).into_iter().flat_map(|run| &run.last_sequences);
        receipts.map(|(&destination, &sequence)| (destination, sequence))
    }

    /// Leaves `is_credited` to [`crate::ResultReader::get_payroll_status`].
    pub fn get_payroll_status(&self, key: &BatchKey) -> PayrollStatus {
        let payout = self.payroll.runs.payouts.get(key);
        PayrollStatus {
            draft: payout.and_then(|payout| payout.draft.as_ref()).map(Draft::get_summary),
            run: self.payroll.runs.get_run(key).map(|run| run.summary.clone()),
            batch: self.payroll.get_record(key).map(|record| record.batch.clone()),
        }
    }
}
