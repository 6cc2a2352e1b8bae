//! The volatile state of one leadership term, which decides what each log entry holds.

mod admission;
mod balance_overlay;
mod claims;
mod comparison;
mod congestion;
mod decisions;
mod entry_ids;
mod entry_limit;
mod fair_share;
mod ids;
mod inlink;
mod load;
mod operations;
mod outlink;
mod pair_reconciler;
mod payroll;
mod receiver;
mod reconciler;
mod requests;
mod sender;
mod shard_set;
mod source_demand;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::limits::{ENTRY_TRANSFERS_MAX, SHARD_TRANSFERS_MAX};
use bursa_protocol::*;

use self::claims::BatchTag;
use self::comparison::Location;
use self::decisions::{Attempt, Decisions};
use self::entry_limit::EntryLimit;
pub use self::ids::{IdIndex, PrefetchedId, PrefetchedIds, get_transfer_ids};
use self::operations::{Planner, Query};
use self::receiver::{ENTRY_ENQUEUES_MAX, Receiver};
use self::reconciler::Reconciler;
use self::requests::{OpenRequests, Slot};
use self::sender::Sender;
use crate::entry::{Header, PairUpdate, SECTION_LENGTH_MAX, encode_entry};
use crate::ledger::Ledger;
use crate::message::{Body, PairMessage};
use crate::policy::{CongestionPolicy, WindowAndPrice};
use crate::receipt::mix;
use crate::stream::{Side, StreamPage, StreamRead};

/// The most operations other than transfers in the intake, weighted by their size.
const OPERATION_WEIGHT_MAX: usize = 1 << 16;

/// Alternate [`Leader::build_entry`] and [`Leader::complete_entry`], applying the entry in between.
/// If an entry is not applied, drop the leader.
#[derive(Clone, Debug)]
pub struct Leader {
    config: LedgerConfig,
    shard: ShardId,
    options: LeaderOptions,
    is_disk_full: bool,
    next_seal: Duration,
    /// Until then, a block with unused quota stays open for the receipts that sources send again
    /// after the election. Otherwise a series of elections would use up their delay bound.
    retransmission_deadline: Duration,
    /// The highest audit epoch that any pair message has carried.
    audit_epoch: u64,
    intake: Intake,
    entry_limit: EntryLimit,
    requests: OpenRequests,
    /// Operations that an entry has covered, with the heights at which they time out.
    queries: Vec<(RequestId, Query, u64)>,
    /// Destinations whose acknowledgement is in the entry in flight.
    acknowledged_peers: Vec<ShardId>,
    sender: Sender,
    receiver: Receiver,
    reconciler: Reconciler,
}

#[derive(Clone, Copy, Debug)]
pub struct LeaderOptions {
    /// Builds one entry per block. That saves messages and disk syncs, but is off because every
    /// transfer then waits for block boundaries. Turn it on where syncs are very expensive. See
    /// journal/sub-block-entries.md.
    pub seal_only: bool,
    pub policy: &'static dyn CongestionPolicy,
    /// The most transfers between two entries. A request beyond it fails with `Overloaded`, unless
    /// it is the only one.
    pub intake_transfers_max: usize,
    /// The most transfers that wait, unsaved, for their destinations.
    pub waiting_transfers_max: usize,
    /// An entry takes no further request once it has this many transfers, or fewer while entries
    /// commit slowly. Larger entries overflow the CPU's caches, which slows a shard down just when
    /// it has fallen behind.
    pub entry_transfers_max: usize,
    /// The most credits in one entry.
    pub entry_credits_max: usize,
}

impl Default for LeaderOptions {
    fn default() -> Self {
        Self {
            seal_only: false,
            policy: &WindowAndPrice,
            intake_transfers_max: SHARD_TRANSFERS_MAX,
            waiting_transfers_max: 1 << 19,
            entry_transfers_max: ENTRY_TRANSFERS_MAX,
            entry_credits_max: 1 << 17,
        }
    }
}

pub type RequestId = u64;

#[derive(Debug, Default)]
pub struct Output {
    pub responses: Vec<(RequestId, Response)>,
    /// Each with the shard that it is for.
    pub messages: Vec<(ShardId, PairMessage)>,
    pub stream_reads: Vec<StreamRead>,
}

/// The requests for the next entry. Transfers have their own limit, so reads cannot displace them.
#[derive(Clone, Debug, Default)]
struct Intake {
    batches: VecDeque<TransferRequest>,
    transfer_count: usize,
    operations: Vec<(RequestId, LedgerOperation, PrefetchedIds)>,
    operation_weight: usize,
}

#[derive(Clone, Debug)]
struct TransferRequest {
    id: RequestId,
    transfers: Vec<Transfer>,
    wait: Wait,
    prefetched: PrefetchedIds,
    tag: Option<Arc<BatchTag>>,
}

impl Intake {
    /// Takes every operation, and the oldest batches up to about `transfer_count` transfers.
    fn take_prefix(&mut self, transfer_count: usize) -> Self {
        let mut prefix =
            Self { operations: std::mem::take(&mut self.operations), ..Self::default() };
        self.operation_weight = 0;
        while prefix.transfer_count < transfer_count
            && let Some(batch) = self.batches.pop_front()
        {
            prefix.transfer_count += batch.transfers.len().max(1);
            prefix.batches.push_back(batch);
        }
        self.transfer_count -= prefix.transfer_count;
        prefix
    }
}

impl Leader {
    /// `nonce` must be unique per leadership of the shard, and `ledger` must be fully applied.
    pub fn new(ledger: &Ledger, options: LeaderOptions, nonce: u64, now: Time) -> Self {
        let transfers_max = options.intake_transfers_max + options.waiting_transfers_max;
        assert!(transfers_max + OPERATION_WEIGHT_MAX <= SECTION_LENGTH_MAX, "{options:?}");
        let credits_max = SECTION_LENGTH_MAX - ENTRY_ENQUEUES_MAX;
        assert!((1..=credits_max).contains(&options.entry_credits_max), "{options:?}");
        // A shard that was rebuilt from an old replica can repeat a nonce that its peers have seen.
        let nonce = mix(nonce, now.monotonic.subsec_micros().into());
        // Under `seal_only`, it takes a seal to ask the sources.
        let round_trip_blocks =
            if options.seal_only { 0 } else { ledger.limits.round_trip_blocks as u32 };
        let round_trip_limit = ledger.config.get_block_interval() * round_trip_blocks;
        Self {
            config: ledger.config,
            shard: ledger.shard,
            options,
            is_disk_full: false,
            next_seal: get_next_seal(&ledger.config, now),
            retransmission_deadline: now.monotonic + round_trip_limit,
            audit_epoch: 0,
            intake: Intake::default(),
            entry_limit: EntryLimit::new(
                ledger.config.get_block_interval(),
                options.entry_transfers_max,
            ),
            requests: OpenRequests::new(ledger.config.shard_count),
            queries: Vec::new(),
            acknowledged_peers: Vec::new(),
            sender: Sender::new(ledger, &options, nonce),
            receiver: Receiver::new(ledger, &options, nonce),
            reconciler: Reconciler::new(ledger, nonce),
        }
    }

    /// Like [`Self::submit_prefetched`], for an [`IdIndex`] that has the whole history.
    pub fn submit(
        &mut self,
        request: RequestId,
        operation: LedgerOperation,
        _now: Time,
        output: &mut Output,
    ) {
        self.submit_prefetched(request, operation, PrefetchedIds::default(), output);
    }

    /// Queues `operation` for the next entry. An invalid or excess one is answered at once.
    pub fn submit_prefetched(
        &mut self,
        request: RequestId,
        operation: LedgerOperation,
        prefetched: PrefetchedIds,
        output: &mut Output,
    ) {
        if let Err(error) = self.enqueue(request, operation, prefetched) {
            output.responses.push((request, Response::Failed(error)));
        }
    }

    fn enqueue(
        &mut self,
        request: RequestId,
        operation: LedgerOperation,
        prefetched: PrefetchedIds,
    ) -> Result<(), RequestError> {
        let weight = operations::validate(&operation, &self.config, self.shard)
            .map_err(RequestError::Invalid)?
            .max(1);
        let reserve = |used: &mut usize, limit| {
            if *used > 0 && *used + weight > limit {
                return Err(RequestError::Overloaded);
            }
            *used += weight;
            Ok(())
        };
        match operation {
            LedgerOperation::Transfer { transfers, wait } => {
                reserve(&mut self.intake.transfer_count, self.options.intake_transfers_max)?;
                self.intake.batches.push_back(TransferRequest {
                    id: request,
                    transfers,
                    wait,
                    prefetched,
                    tag: None,
                });
            }
            LedgerOperation::Payroll(payroll)
                if matches!(payroll.action, PayrollAction::Pay { .. }) =>
            {
                reserve(&mut self.intake.transfer_count, self.options.intake_transfers_max)?;
                let (transfers, wait, tag) = BatchTag::split_payment(*payroll);
                self.intake.batches.push_back(TransferRequest {
                    id: request,
                    transfers,
                    wait,
                    prefetched,
                    tag: Some(tag),
                });
            }
            LedgerOperation::CreateAccounts { .. } if self.is_disk_full => {
                return Err(RequestError::DiskFull);
            }
            operation => {
                let limit = OPERATION_WEIGHT_MAX.saturating_sub(self.queries.len());
                reserve(&mut self.intake.operation_weight, limit)?;
                self.intake.operations.push((request, operation, prefetched));
            }
        }
        Ok(())
    }

    /// Returns the first event that the [`IdIndex`] may still be asked to search.
    pub fn get_first_pinned_event(&self) -> Option<u64> {
        let batches = self.intake.batches.iter().map(|batch| &batch.prefetched);
        let operations = self.intake.operations.iter().map(|(.., prefetched)| prefetched);
        let queued = batches.chain(operations).map(|prefetched| prefetched.first_event);
        queued.chain(self.requests.get_first_pinned_event()).min()
    }

    /// Takes a message from the shard `peer`. Any answer follows the next entry.
    pub fn receive(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        message: PairMessage,
        _now: Time,
        output: &mut Output,
    ) {
        if !ledger.is_peer(peer) {
            return;
        }
        self.audit_epoch = self.audit_epoch.max(message.audit_epoch);
        match message.body {
            Body::Delivery(delivery) => self.receiver.receive_delivery(ledger, peer, &delivery),
            Body::Feedback(feedback) => self.sender.receive_feedback(peer, feedback),
            Body::StateReport(report) => self.reconciler.receive_report(ledger, peer, *report),
            Body::PageRequest(request) => {
                self.reconciler.receive_page_request(ledger, peer, request, output);
            }
            Body::Page(page) => {
                self.reconciler.receive_page(ledger, (peer, Location::Remote), *page, output);
            }
        }
    }

    /// Takes the result of one of [`Output::stream_reads`]. Without a `page`, it is repeated.
    pub fn complete_stream_read(
        &mut self,
        ledger: &Ledger,
        read: &StreamRead,
        page: Option<StreamPage>,
        output: &mut Output,
    ) {
        self.reconciler.complete_read(ledger, read, page, output);
    }

    /// A hint that `peer` has a new leader, which may lack the receipts in flight.
    pub fn handle_peer_leader_change(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        output: &mut Output,
    ) {
        // Committed receipts need no further entry, which this shard may be unable to commit.
        output.messages.extend(ledger.get_undelivered_messages_to(peer));
        self.sender.handle_peer_leader_change(peer);
    }

    /// While set, the shard refuses new transfers and grants no window, but keeps crediting.
    pub fn set_disk_full(&mut self, is_full: bool) {
        self.is_disk_full = is_full;
    }

    /// While unset, a recovered shard reconciles, but stays closed. It is set at first.
    pub fn set_reopening_allowed(&mut self, is_allowed: bool) {
        self.reconciler.set_reopening_allowed(is_allowed);
    }

    /// Whether an entry is worth building now.
    pub fn has_work(&self, now: Time) -> bool {
        let has_requests = self.intake.transfer_count + self.intake.operation_weight > 0;
        let has_early_work = has_requests
            || self.sender.has_work()
            || self.receiver.has_work()
            || self.reconciler.has_work();
        now.monotonic >= self.get_next_seal() || (has_early_work && !self.options.seal_only)
    }

    /// Whether waiting would not make the next entry any larger.
    pub fn has_full_entry(&self) -> bool {
        let has_transfers = self.intake.transfer_count >= self.entry_limit.get_transfer_count();
        (has_transfers || self.receiver.has_full_entry()) && !self.options.seal_only
    }

    /// Returns the monotonic time at which the open block is due to be sealed.
    pub fn get_next_seal(&self) -> Duration {
        match self.receiver.is_awaiting_retransmissions() {
            true => self.next_seal.max(self.retransmission_deadline),
            false => self.next_seal,
        }
    }

    /// Builds the next entry, which covers every message and read so far. No entry may be in
    /// flight.
    pub fn build_entry(&mut self, ledger: &Ledger, ids: &mut dyn IdIndex, now: Time) -> Vec<u8> {
        let mut header = Header {
            previous_digest: ledger.get_digest(),
            unix_ms: now.unix_ms,
            audit_epoch: self.audit_epoch.max(ledger.audit.epoch),
            ..Header::default()
        };
        let receipts = self.receiver.take_receipts(ledger, &mut header);
        if now.monotonic >= self.get_next_seal() && self.receiver.can_seal() {
            let next_seal = get_next_seal(&self.config, now);
            let elapsed_ms = (next_seal - self.next_seal).as_millis() as u64;
            let elapsed_blocks = elapsed_ms / u64::from(self.config.block_interval_ms);
            header.seal = Some(self.receiver.seal_block(ledger, elapsed_blocks));
            self.next_seal = next_seal;
            // An idle source hears of a halt in no other way.
            self.reconciler.get_peers().for_each(|peer| self.receiver.send_feedback(peer));
        }
        if !self.is_disk_full {
            self.receiver.grant_windows(ledger);
        }
        self.receiver.finish_entry(ledger, &mut header);

        self.sender.process_feedback(ledger, &mut header);
        if let Some(error) = ledger.get_closure_error() {
            self.refuse_intake(&error);
        }
        self.entry_limit.record_build(self.intake.transfer_count, now.monotonic);
        let transfers = self.decide_requests(ledger, ids, &mut header);
        self.reconciler.plan_entry(ledger, now, &mut header);
        let updates = header.pair_updates.iter();
        let acknowledgements =
            updates.filter(|(_, update)| matches!(update, PairUpdate::Outgoing { .. }));
        self.acknowledged_peers.extend(acknowledgements.map(|&(peer, _)| peer));
        encode_entry(&header, &transfers, &receipts)
    }

    /// A closed shard takes only the operator's `ResumePair`, which also starts its recovery.
    fn refuse_intake(&mut self, error: &RequestError) {
        let Intake { batches, operations, .. } = self.intake.take_prefix(usize::MAX);
        let mut refused: Vec<_> = batches.into_iter().map(|batch| batch.id).collect();
        for (request, operation, prefetched) in operations {
            if let LedgerOperation::ResumePair { .. } = operation {
                self.reconciler.request_recovery();
                self.intake.operations.push((request, operation, prefetched));
            } else {
                refused.push(request);
            }
        }
        self.queries.extend(refused.into_iter().map(|id| (id, Query::Fail(error.clone()), 0)));
    }

    fn decide_requests(
        &mut self,
        ledger: &Ledger,
        ids: &mut dyn IdIndex,
        header: &mut Header,
    ) -> RecordBatch {
        let transfer_count =
            if self.options.seal_only { usize::MAX } else { self.entry_limit.get_transfer_count() };
        let intake = self.intake.take_prefix(transfer_count);
        let peer_deadline = ledger.get_height() + ledger.limits.wait_timeout_blocks + 1;
        let credit_deadline = peer_deadline + ledger.limits.delay_bound_blocks;
        let serials: Vec<u64> = (intake.batches.iter())
            .map(|TransferRequest { id, transfers, wait, prefetched, tag }| {
                let serial = self.requests.open(
                    *id,
                    *wait,
                    transfers.len(),
                    credit_deadline,
                    prefetched.first_event,
                );
                if let Some(tag) = tag {
                    self.requests.set_batch_tag(serial, Arc::clone(tag));
                }
                serial
            })
            .collect();

        let mut decisions = Decisions::new(ledger, ids, &mut self.requests, intake.transfer_count);
        for (serial, TransferRequest { transfers, prefetched, .. }) in
            serials.into_iter().zip(&intake.batches)
        {
            let get_slot = |index| Slot::new(serial, index);
            decisions.deduplicate_prefetched(
                transfers,
                prefetched,
                get_slot,
                |decisions, index| {
                    let attempt = Attempt { transfer: transfers[index], slot: get_slot(index) };
                    let destination = decisions.get_shard(attempt.transfer.to);
                    if self.is_disk_full {
                        decisions.refuse(&attempt, RetryReason::DiskFull, 0);
                    } else if let Err(reason) = decisions.validate(&attempt.transfer) {
                        decisions.reject(&attempt, reason);
                    } else if destination == self.shard {
                        decisions.decide_local(&attempt);
                    } else {
                        self.sender.offer(decisions, destination, &attempt);
                    }
                },
            );
        }

        let sender = &mut self.sender;
        let mut planner = Planner {
            decisions: &mut decisions,
            header,
            sender,
            created: Default::default(),
            is_disk_full: self.is_disk_full,
        };
        for (request, operation, prefetched) in intake.operations {
            self.queries.push((request, planner.plan(operation, &prefetched), peer_deadline));
        }
        self.sender.finish_entry(&mut decisions, self.is_disk_full, header);
        decisions.claims.prepend_updates(&mut header.account_updates);
        payroll::plan_expiry(ledger, header);
        decisions.records.into_records()
    }

    /// Releases the replies and messages of the entry that was just applied to `ledger`.
    pub fn complete_entry(&mut self, ledger: &Ledger, now: Time, output: &mut Output) {
        self.entry_limit.record_commit(now.monotonic);
        for (side, peer) in self.reconciler.complete_entry(ledger, output) {
            if side == Side::Source {
                self.sender.reload_link(ledger, peer);
                self.acknowledged_peers.push(peer);
            } else {
                self.receiver.reload_link(ledger, peer);
                self.receiver.send_feedback(peer);
            }
        }
        for peer in self.acknowledged_peers.drain(..) {
            self.requests
                .report_credits(peer, ledger.outgoing[peer as usize].acknowledged.sequence);
        }
        self.requests.expire(ledger.get_height());
        self.requests.flush(output);
        self.answer_queries(ledger, output);
        self.sender.complete_entry(ledger, output);
        self.receiver.complete_entry(ledger, output);
    }

    fn answer_queries(&mut self, ledger: &Ledger, output: &mut Output) {
        self.queries.retain(|(request, query, deadline_height)| {
            let timeout = || {
                let message = "the other shard of the pair did not answer in time".to_owned();
                (ledger.get_height() >= *deadline_height)
                    .then_some(Response::Failed(RequestError::Unavailable(message)))
            };
            let response = query.answer(ledger, &self.sender).or_else(timeout);
            let is_pending = response.is_none();
            output.responses.extend(response.map(|response| (*request, response)));
            is_pending
        });
    }
}

/// Seals fall on multiples of the block interval, so that a node's shards seal in one disk write.
fn get_next_seal(config: &LedgerConfig, now: Time) -> Duration {
    let interval_ms = u64::from(config.block_interval_ms);
    Duration::from_millis((now.monotonic.as_millis() as u64 / interval_ms + 1) * interval_ms)
}
