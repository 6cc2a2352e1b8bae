//! Submits the pending rows of the paying runs, as requests of the leader itself.
//!
//! They take the path of any transfer: the search for their ids, the rules for a debit, and the
//! destination's window. Nothing here is stored. A new leader starts from the pending rows.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::*;

use super::RunUpdate;
use super::apply::RunProgress;
use super::decide::{SEAL_UPDATES_MAX, create_update};
use super::pages::{list_segments, read_transfers};
use crate::entry::AccountUpdate;
use crate::leader::RequestId;
use crate::leader::requests::OpenRequests;
use crate::ledger::Ledger;
use crate::payroll::BatchKey;
use crate::payroll::claims::BatchTag;

/// No request of a client has an id from here on.
const FIRST_REQUEST_ID: RequestId = 1 << 63;

/// The rows of all runs that wait for an entry. It bounds their part of each entry, and so how long
/// they delay other payers. See journal/payroll-runs.md.
const QUEUED_ROWS_MAX: usize = 1 << 14;

/// The window with which a refusing destination is probed.
const WINDOW_MIN: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct PayrollScheduler {
    /// The runs that have queues.
    runs: BTreeSet<(BatchKey, RunId)>,
    /// [`super::PayrollRuns::begun_count`] when `runs` was last updated.
    begun_count: u64,
    /// They take turns.
    ready_queues: VecDeque<RowQueue>,
    /// By the height at which they are ready.
    delayed_queues: BTreeMap<u64, Vec<RowQueue>>,
    requests: BTreeMap<RequestId, RowRequest>,
    request_count: u64,
    queued_row_count: usize,
    /// The digests of the tokens that the cluster map with `map_version` revokes.
    revoked_tokens: BTreeSet<[u8; 32]>,
    map_version: u64,
    /// The height from which an entry compares the runs' tokens with `revoked_tokens` again.
    token_check_height: u64,
}

/// The rows of one run to one destination, so that a congested or dead one delays only its own. It
/// has at most one request at a time.
#[derive(Clone, Debug)]
struct RowQueue {
    tag: Arc<BatchTag>,
    run_id: RunId,
    destination: ShardId,
    rows: Range<u32>,
    window: usize,
    window_max: usize,
}

#[derive(Clone, Debug)]
struct RowRequest {
    queue: RowQueue,
    /// The index and the amount of each transfer's row.
    rows: Vec<(u32, Amount)>,
    /// In [`OpenRequests`]. Absent until an entry takes the request.
    serial: Option<u64>,
    settled_count: usize,
    retry_after_ms: u32,
}

impl PayrollScheduler {
    /// Has the next entry cancel the runs of the tokens that the committed `map` revokes.
    pub fn set_tokens(&mut self, map: &ClusterMap) {
        if self.map_version != map.version {
            let revoked = map.tokens.iter().filter(|token| token.is_revoked);
            self.revoked_tokens = revoked.map(|token| token.digest).collect();
            (self.map_version, self.token_check_height) = (map.version, 0);
        }
    }

    /// Removes the responses to its requests from `responses`.
    pub fn take_responses(&mut self, ledger: &Ledger, responses: &mut Vec<(RequestId, Response)>) {
        if !self.requests.is_empty() {
            for (id, response) in responses.extract_if(.., |(id, _)| *id >= FIRST_REQUEST_ID) {
                if response.is_last() {
                    self.finish_request(ledger, id);
                }
            }
        }
    }

    /// Returns the requests that are due. Each must be submitted to the leader, or be failed.
    pub fn take_requests(&mut self, ledger: &Ledger) -> Vec<(RequestId, LedgerOperation)> {
        if self.begun_count != ledger.payroll.runs.begun_count {
            self.add_queues(ledger);
        }
        while let Some(delayed) = self.delayed_queues.first_entry()
            && *delayed.key() <= ledger.get_height()
        {
            self.ready_queues.extend(delayed.remove());
        }
        let mut operations = Vec::new();
        while self.queued_row_count < QUEUED_ROWS_MAX
            && ledger.get_recovery_phase() == RecoveryPhase::Open
            && let Some(queue) = self.ready_queues.pop_front()
        {
            operations.extend(self.create_request(ledger, queue));
        }
        operations
    }

    /// Notes that an entry takes the request `id` under `serial`. Returns its tag, if it is one of
    /// the scheduler's.
    pub(crate) fn open_request(&mut self, id: RequestId, serial: u64) -> Option<Arc<BatchTag>> {
        let request = self.requests.get_mut(&id)?;
        request.serial = Some(serial);
        self.queued_row_count -= request.rows.len();
        Some(Arc::clone(&request.queue.tag))
    }

    /// Takes the results that the entry being built has decided, and adds them to its `updates`.
    /// They were decided against the applied runs, so they go before the other updates. Then
    /// appends the cancels of the runs whose token is revoked.
    pub(crate) fn plan_progress(
        &mut self,
        ledger: &Ledger,
        open_requests: &mut OpenRequests,
        updates: &mut Vec<AccountUpdate>,
    ) {
        let mut progress_by_batch = BTreeMap::new();
        for request in self.requests.values_mut() {
            let results = request.serial.map(|serial| open_requests.take_results(serial));
            let Some(results) = results.filter(|results| !results.is_empty()) else { continue };
            let (key, run_id) = (&request.queue.tag.key, request.queue.run_id);
            if ledger.payroll.runs.is_paying(key, run_id) {
                let progress = progress_by_batch.entry(key.clone());
                let progress = progress.or_insert(RunProgress { run_id, ..Default::default() });
                request.add_results(&results, progress);
            }
        }
        // An update makes the entry a barrier, so a repeated refusal gets none.
        progress_by_batch.retain(|key, progress| {
            let retry_reason =
                ledger.payroll.runs.get_run(key).and_then(|it| it.summary.retry_reason);
            !progress.rows.0.is_empty() || progress.retry_reason.is_some() && retry_reason.is_none()
        });
        let create_progress = |(key, progress)| create_update(&key, RunUpdate::Progress(progress));
        updates.splice(..0, progress_by_batch.into_iter().map(create_progress));
        self.plan_revocations(ledger, updates);
    }

    /// It repeats in each block, since a start may have been on its way at the revocation.
    fn plan_revocations(&mut self, ledger: &Ledger, updates: &mut Vec<AccountUpdate>) {
        if ledger.get_height() < self.token_check_height
            || ledger.get_recovery_phase() != RecoveryPhase::Open
        {
            return;
        }
        self.token_check_height = ledger.get_height() + 1;
        let runs = &ledger.payroll.runs;
        let revoked =
            runs.token_digests.iter().filter(|(_, digest)| self.revoked_tokens.contains(*digest));
        let cancels = revoked.filter_map(|(key, _)| {
            let run_id = Some(runs.get_run(key)?.summary.start.id);
            Some(create_update(key, RunUpdate::Cancel { run_id, cause: CancelCause::TokenRevoked }))
        });
        updates.extend(cancels.take(SEAL_UPDATES_MAX));
    }

    fn add_queues(&mut self, ledger: &Ledger) {
        let runs = &ledger.payroll.runs;
        self.begun_count = runs.begun_count;
        self.runs.retain(|(key, run_id)| runs.is_paying(key, *run_id));
        for (key, run) in runs.iter_unfinished() {
            let run_id = run.summary.start.id;
            if run.summary.state != RunState::Paying || !self.runs.insert((key.clone(), run_id)) {
                continue;
            }
            let mut ranges = BTreeMap::new();
            for (destination, rows) in list_segments(&run.pages) {
                ranges.entry(destination).or_insert(rows.clone()).end = rows.end;
            }
            // While one half of the queues is in an entry, the ids of the other are searched.
            let window =
                (2 * QUEUED_ROWS_MAX / ranges.len().max(1)).clamp(WINDOW_MIN, BATCH_LENGTH_MAX);
            let tag = Arc::new(BatchTag::for_run(ledger, key, &run.summary));
            self.ready_queues.extend(ranges.into_iter().map(|(destination, rows)| RowQueue {
                tag: Arc::clone(&tag),
                run_id,
                destination,
                rows,
                window,
                window_max: window,
            }));
        }
    }

    /// Returns `None`, and drops `queue`, if it has no row left to pay.
    fn create_request(
        &mut self,
        ledger: &Ledger,
        queue: RowQueue,
    ) -> Option<(RequestId, LedgerOperation)> {
        let run = ledger.payroll.runs.get_paying_run(&queue.tag.key, queue.run_id)?;
        let indexes = Vec::from_iter(run.pending.0.range(queue.rows.clone()).take(queue.window));
        if indexes.is_empty() {
            return None;
        }
        let transfers = read_transfers(&run.pages, &indexes, run.summary.start.max_fee);
        let rows = Vec::from_iter(indexes.into_iter().zip(transfers.iter().map(|it| it.amount)));
        let id = FIRST_REQUEST_ID + self.request_count;
        self.request_count += 1;
        self.queued_row_count += rows.len();
        let request = RowRequest { queue, rows, serial: None, settled_count: 0, retry_after_ms: 0 };
        self.requests.insert(id, request);
        Some((id, LedgerOperation::Transfer { transfers, wait: Wait::Saved }))
    }

    /// The last response follows the entries with the request's progress, so the applied run lists
    /// exactly the queue's rows that are still pending.
    fn finish_request(&mut self, ledger: &Ledger, id: RequestId) {
        let request = self.requests.remove(&id).expect("a request has one last response");
        let RowRequest { mut queue, rows, serial, settled_count, retry_after_ms } = request;
        self.queued_row_count -= serial.map_or(rows.len(), |_| 0);
        // Twice what the destination last took keeps the refusals proportional to the progress.
        queue.window = (2 * settled_count).clamp(WINDOW_MIN, queue.window_max);
        if settled_count > 0 {
            return self.ready_queues.push_back(queue);
        }
        let delay_blocks = retry_after_ms.div_ceil(ledger.config.block_interval_ms).max(1);
        let ready_height = ledger.get_height() + u64::from(delay_blocks);
        self.delayed_queues.entry(ready_height).or_default().push(queue);
    }
}

impl RowRequest {
    fn add_results(&mut self, results: &[(u32, TransferResult)], progress: &mut RunProgress) {
        let (mut settled_rows, mut last_sequence) = (Vec::with_capacity(results.len()), None);
        for &(index, result) in results {
            let (row, amount) = self.rows[index as usize];
            match result {
                TransferResult::Saved { fee, replayed, .. }
                | TransferResult::Credited { fee, replayed, .. } => {
                    progress.paid.add_row(amount);
                    progress.replayed_count += u64::from(replayed);
                    progress.fees += u128::from(fee);
                }
                TransferResult::RetryLater { reason, retry_after_ms, .. } => {
                    progress.retry_reason = Some(reason);
                    self.retry_after_ms = self.retry_after_ms.max(retry_after_ms);
                    continue;
                }
                // A concurrent `resend` or opening causes this rejection, which is not recorded.
                TransferResult::Rejected { reason: RejectReason::BatchNotOpen, .. }
                | TransferResult::Unknown { .. } => continue,
                TransferResult::Rejected { .. } => progress.rejected.add_row(amount),
            }
            if let TransferResult::Saved { sequence, .. } = result {
                last_sequence = last_sequence.max(Some(sequence));
            }
            settled_rows.push(row);
        }
        self.settled_count += settled_rows.len();
        progress.rows.0.extend(settled_rows);
        progress.last_sequences.extend(last_sequence.map(|it| (self.queue.destination, it)));
    }
}
