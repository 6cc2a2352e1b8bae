//! The volatile state of one leadership term, which decides what each log entry holds.

mod auction;
mod comparison;
mod congestion;
mod fair_share;
mod in_flight;
mod load;
pub(crate) mod operations;
mod options;
mod pair_reconciler;
mod pair_summary;
mod peer_sweep;
mod receive_state;
mod receiver;
mod reconciler;
pub(crate) mod request_queue;
pub(crate) mod requests;
mod send_state;
pub(crate) mod sender;
pub(crate) mod shard_set;
mod source_demand;
mod waiting_demand;
mod window_allocator;
mod witnesses;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bursa_protocol::*;

use self::comparison::Location;
use self::in_flight::{InFlightEntry, PendingQuery, has_only_payments};
use self::operations::{Planner, Query};
pub use self::options::LeaderOptions;
pub use self::pair_summary::PairSummary;
use self::peer_sweep::PeerSweep;
use self::receiver::{ENTRY_ENQUEUES_MAX, Receiver};
use self::reconciler::Reconciler;
use self::request_queue::{RequestQueue, RequestQueueLimits, TransferRequest};
use self::requests::OpenRequests;
use self::sender::{Sender, WAITING_LEGS_MAX};
use self::witnesses::Witnesses;
use crate::assets::AnnouncedAssets;
use crate::builder::{
    EntryBuilder, EntryEffects, EntrySpending, IdIndex, PrefetchedIds, SpeculativeState,
};
use crate::closures::decide::{BLOCK_STEPS_MAX, ClosureCoordinator};
use crate::early_credits::{EarlyCredits, ResultReader};
use crate::entry::{
    AccountUpdate, Header, NO_DIGEST, PairUpdate, SECTION_LENGTH_MAX, encode_entry,
};
use crate::holds::decide::{EntryHolds, expire_holds};
use crate::ledger::Ledger;
use crate::message::{Body, Feedback, PairMessage};
use crate::payroll::runs::PayrollScheduler;
use crate::receipt::fold_checksum;
use crate::refunds::decide::decide_waiting_refunds;
use crate::refunds::{RefundRead, RefundTotals, Refunds, Subject, WAITING_REFUNDS_MAX};
use crate::stream::{Side, StreamPage, StreamRead};
use crate::transfers::decide::decide_request;
use crate::{ExhaustedQuotas, StateSize, TokenKey, debts, payroll};

/// The most operations other than transfers in the request queue, weighted by their size.
const OPERATION_WEIGHT_MAX: usize = 1 << 16;

/// The most operations that wait for other shards.
const WAITING_QUERIES_MAX: usize = 1 << 16;

/// Call [`Leader::build_entry`] while [`Leader::can_build_entry`], and [`Leader::complete_entry`]
/// after applying each entry, in order. If an entry is not applied, drop the leader.
#[derive(Clone, Debug)]
pub struct Leader {
    config: LedgerConfig,
    shard: ShardId,
    options: LeaderOptions,
    is_disk_full: bool,
    node_free_state: StateSize,
    node_exhausted_quotas: ExhaustedQuotas,
    /// The next entry is a barrier if this is above the ledger's version.
    cluster_version: ClusterVersion,
    assets: AnnouncedAssets,
    /// The next seal starts to apply them.
    settings: Settings,
    next_seal: Duration,
    /// Until then, a block with unused quota stays open for the receipts that sources send again
    /// after the election. Otherwise a series of elections would use up their delay bound.
    retransmission_deadline: Duration,
    /// The highest audit epoch that any pair message has carried.
    audit_epoch: u64,
    /// Entry times never decrease, so that a recovery's report can order them against a loss.
    last_entry_unix_ms: u64,
    request_queue: RequestQueue,
    /// Oldest first, like `speculative_state`.
    in_flight: VecDeque<InFlightEntry>,
    speculative_state: SpeculativeState,
    requests: OpenRequests,
    /// Operations that an applied entry has covered, and that wait for another shard.
    queries: Vec<PendingQuery>,
    sender: Sender,
    receiver: Receiver,
    reconciler: Reconciler,
    refunds: Refunds,
    closure_coordinator: ClosureCoordinator,
    witnesses: Witnesses,
    sweep: PeerSweep,
    /// The caller submits its requests, and passes every [`Output::responses`] through it.
    pub payroll_scheduler: PayrollScheduler,
}

pub type RequestId = u64;

#[derive(Debug, Default)]
pub struct Output {
    pub responses: Vec<(RequestId, Response)>,
    /// Each with the shard that it is for.
    pub messages: Vec<(ShardId, PairMessage)>,
    pub stream_reads: Vec<StreamRead>,
    pub refund_reads: Vec<RefundRead>,
}

impl Leader {
    /// `nonce` must be unique per leadership of the shard, and `ledger` must be fully applied.
    pub fn new(ledger: &Ledger, options: LeaderOptions, nonce: u64, now: Time) -> Self {
        assert!(options.queued_transfers_max <= get_free_record_count(&options), "{options:?}");
        let credits_max = SECTION_LENGTH_MAX - ENTRY_ENQUEUES_MAX;
        assert!((1..=credits_max).contains(&options.entry_credits_max), "{options:?}");
        // A shard that was rebuilt from an old replica can repeat a nonce that its peers have seen.
        let nonce = fold_checksum(nonce, now.monotonic.subsec_micros().into());
        // Under `seal_only`, it takes a seal to ask the sources.
        let round_trip_blocks =
            if options.seal_only { 0 } else { ledger.limits.round_trip_blocks as u32 };
        let round_trip_limit = ledger.config.get_block_interval() * round_trip_blocks;
        let mut sender = Sender::new(ledger, &options, nonce);
        if ledger.get_height() > 0 {
            // The previous leader's clock may be ahead, so at least an election's time has passed.
            let stalled_ms = now.unix_ms.saturating_sub(ledger.get_stamp().unix_ms);
            let stalled_blocks = stalled_ms.div_ceil(ledger.config.block_interval_ms.into());
            sender.start_catch_up(ledger, stalled_blocks.max(ledger.limits.wait_timeout_blocks));
        }
        let mut leader = Self {
            sweep: PeerSweep::new(ledger, &options),
            config: ledger.config,
            shard: ledger.shard,
            options,
            is_disk_full: false,
            node_free_state: StateSize::MAX,
            node_exhausted_quotas: ExhaustedQuotas::new(),
            cluster_version: ledger.get_cluster_version(),
            assets: AnnouncedAssets::default(),
            settings: ledger.settings.target,
            next_seal: get_next_seal(&ledger.config, now),
            retransmission_deadline: now.monotonic + round_trip_limit,
            audit_epoch: 0,
            last_entry_unix_ms: ledger.get_stamp().unix_ms,
            request_queue: RequestQueue::default(),
            in_flight: VecDeque::new(),
            speculative_state: SpeculativeState::default(),
            requests: OpenRequests::new(ledger),
            queries: Vec::new(),
            sender,
            receiver: Receiver::new(ledger, &options, nonce),
            reconciler: Reconciler::new(ledger, nonce),
            refunds: Refunds::new(nonce),
            closure_coordinator: ClosureCoordinator::new(nonce),
            witnesses: Witnesses::new(ledger),
            payroll_scheduler: PayrollScheduler::default(),
        };
        leader.advance_sweep(ledger);
        leader
    }

    /// Like [`Self::submit_prefetched`], for an [`IdIndex`] that has the whole history.
    pub fn submit(&mut self, request: RequestId, operation: LedgerOperation, output: &mut Output) {
        self.submit_prefetched(request, None, operation, PrefetchedIds::default(), output);
    }

    /// Queues `operation` for the next entry. An invalid or excess one is answered at once. The state
    /// that it creates is charged to `token`.
    pub fn submit_prefetched(
        &mut self,
        request: RequestId,
        token: Option<TokenKey>,
        operation: LedgerOperation,
        prefetched: PrefetchedIds,
        output: &mut Output,
    ) {
        if let Err(error) = self.enqueue(request, token, operation, prefetched) {
            output.responses.push((request, Response::Failed(error)));
        }
    }

    fn enqueue(
        &mut self,
        request: RequestId,
        token: Option<TokenKey>,
        operation: LedgerOperation,
        prefetched: PrefetchedIds,
    ) -> Result<(), RequestError> {
        let weight = operations::validate(&operation, &self.config, self.shard)
            .map_err(RequestError::Invalid)?
            .max(1);
        let limits = RequestQueueLimits {
            transfer_count: self.options.queued_transfers_max,
            operation_weight: OPERATION_WEIGHT_MAX,
        };
        self.request_queue.push_request(request, token, operation, prefetched, weight, limits)
    }

    /// Returns the first event that the [`IdIndex`] may still be asked to search.
    pub fn get_first_pinned_event(&self) -> Option<u64> {
        let queued = self.request_queue.get_first_pinned_event();
        queued.into_iter().chain(self.requests.get_first_pinned_event()).min()
    }

    /// Takes a message from the shard `peer`. Any answer to it follows the next entry.
    pub fn receive(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        message: PairMessage,
        output: &mut Output,
    ) {
        if !ledger.is_peer(peer) {
            return;
        }
        self.audit_epoch = self.audit_epoch.max(message.audit_epoch);
        self.closure_coordinator.observe_log_end(ledger, peer, &message.body);
        match message.body {
            Body::ClosurePage(page) => {
                self.receiver.record_closure_page(peer);
                self.closure_coordinator.copier.receive_page(ledger, peer, page, output);
            }
            Body::ClosureReport(report) => {
                self.closure_coordinator.announcer.receive_report(ledger, peer, report)
            }
            Body::Delivery(delivery) => self.receiver.receive_delivery(ledger, peer, &delivery),
            Body::Feedback(feedback) | Body::AssetFeedback(feedback, _) => {
                if let Body::AssetFeedback(_, accounts) = message.body {
                    self.sender.receive_asset_accounts(ledger, peer, &feedback, accounts);
                }
                if self.witnesses.receive_feedback(ledger, peer, &feedback) {
                    self.reconciler.record_rollback(peer);
                }
                self.sender.receive_feedback(ledger, peer, feedback);
                self.report_early_credits(ledger, peer, &feedback, output);
            }
            Body::OriginalQuery(query) => self.refunds.receive_query(peer, query),
            Body::OriginalReply(reply) => {
                self.refunds.record_totals(Subject::Payments { requester: self.shard }, reply)
            }
            Body::StateReport(report) => self.reconciler.receive_report(ledger, peer, *report),
            Body::AssetStateReport(mut report, accounts) => {
                report.state.peer_asset_accounts = accounts;
                self.reconciler.receive_report(ledger, peer, *report);
            }
            Body::PageRequest(request) => {
                self.reconciler.receive_page_request(ledger, peer, request, output);
            }
            Body::Page(page) => {
                self.reconciler.receive_page(ledger, (peer, Location::Remote), *page, output);
            }
        }
    }

    /// A seal in flight could not acknowledge them any more, and a seal is a barrier.
    fn report_early_credits(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        feedback: &Feedback,
        output: &mut Output,
    ) {
        if !self.options.seal_only
            && self.in_flight.back().is_none_or(|entry| !entry.is_barrier)
            && self.reconciler.is_idle(ledger)
            && self.sender.accept_early_credits(ledger, peer, feedback)
        {
            self.requests.early_credits.record_report(peer, feedback.next_expected);
            self.requests.report_transfer_credits(peer, feedback.next_expected);
            if self.are_acknowledgements_readable(ledger) {
                self.requests.report_transaction_credits(peer, feedback.next_expected);
            }
            let held_responses = self.in_flight.iter().flat_map(|entry| &entry.responses);
            let has_held_response = |id| held_responses.clone().any(|&(held, _)| held == id);
            self.requests.take_early_responses(has_held_response, &mut output.responses);
        }
    }

    /// Whether lookups already show the credits that the entries in flight acknowledge. Those may be
    /// other legs of a transaction, whose response otherwise has to wait for the next entry.
    fn are_acknowledgements_readable(&self, ledger: &Ledger) -> bool {
        let peers = self.in_flight.iter().flat_map(|entry| &entry.acknowledged_peers);
        let get_last_receipt =
            |&peer| Some((peer, self.sender.get_acknowledged(peer).checked_sub(1)?));
        ResultReader::new(ledger, Some(self)).are_credited(peers.filter_map(get_last_receipt))
            == Ok(true)
    }

    pub(crate) fn get_early_credits(&self) -> &EarlyCredits {
        &self.requests.early_credits
    }

    /// Returns the end of the receipts that have arrived from `peer`. They may not be committed.
    pub fn get_arrived_end(&self, peer: ShardId) -> u64 {
        self.receiver.get_arrived_end(peer)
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

    /// Takes the result of one of [`Output::refund_reads`], of this term or an earlier one.
    pub fn complete_refund_read(
        &mut self,
        ledger: &Ledger,
        totals: RefundTotals,
        output: &mut Output,
    ) {
        self.refunds.complete_read(ledger, totals, output);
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

    /// Whether every peer has answered the probes of this term, and none contradicts the shard.
    pub fn have_peers_confirmed(&self, ledger: &Ledger) -> bool {
        self.receiver.have_peers_confirmed()
            && self.sender.have_peers_confirmed(ledger)
            && !ledger.has_halted_pair()
            && !self.reconciler.is_rolled_back()
            && !ledger.get_peers().any(|peer| self.closure_coordinator.copier.is_behind(peer))
    }

    /// While set, the shard refuses new transfers and grants no window, but keeps crediting.
    pub fn set_disk_full(&mut self, is_full: bool) {
        self.is_disk_full = is_full;
    }

    /// The shard refuses new holds and payroll data beyond `size`, which its fullest node has free.
    pub fn set_node_free_state(&mut self, size: StateSize) {
        self.node_free_state = size;
    }

    /// The shard refuses the tokens that have exhausted `quotas` on one of its nodes.
    pub fn set_node_exhausted_quotas(&mut self, quotas: ExhaustedQuotas) {
        self.node_exhausted_quotas = quotas;
    }

    /// Has the next entry activate `version`, which the cluster must have committed.
    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        self.cluster_version = version;
    }

    /// Has the next entry add the assets of the committed `map` that the shard lacks.
    pub fn set_assets(&mut self, map: &ClusterMap) {
        self.assets.update(map);
    }

    /// `settings` must be valid, and those of a map that the shard has committed.
    pub fn set_settings(&mut self, settings: Settings) {
        self.settings = settings;
    }

    /// While unset, a recovered shard reconciles, but stays closed. It is set at first.
    pub fn set_reopening_allowed(&mut self, is_allowed: bool) {
        self.reconciler.set_reopening_allowed(is_allowed);
    }

    /// Whether an entry may follow those in flight. Halts and reconciliation compare messages with
    /// the applied state, so they wait until that is complete.
    pub fn can_build_entry(&self, ledger: &Ledger) -> bool {
        let Some(last) = self.in_flight.back() else { return true };
        let record_count = self.request_queue.transfer_count + self.receiver.get_pending_count();
        !last.is_barrier
            && self.in_flight.len() < self.options.entries_in_flight_max
            && record_count >= self.options.pipelined_records_min
            && self.reconciler.is_idle(ledger)
            && !self.receiver.has_pending_halt()
            && !self.sender.has_contradicting_feedback(ledger)
    }

    /// Whether an entry is worth building now.
    pub fn has_work(&self, now: Time) -> bool {
        let has_early_work = !self.request_queue.is_empty()
            || self.sender.has_work()
            || self.receiver.has_work()
            || self.refunds.has_work()
            || self.reconciler.has_work();
        now.monotonic >= self.get_next_seal() || (has_early_work && !self.options.seal_only)
    }

    /// Whether waiting would not make the next entry any larger.
    pub fn has_full_entry(&self) -> bool {
        let has_transfers = self.request_queue.transfer_count >= self.options.entry_transfers_max;
        (has_transfers || self.receiver.has_full_entry()) && !self.options.seal_only
    }

    /// Returns how many transfers and receipts building the next entry may have to visit.
    pub fn get_pending_count(&self) -> usize {
        let waiting_count = self.sender.get_waiting_count();
        self.request_queue.transfer_count + waiting_count + self.receiver.get_pending_count()
    }

    /// Returns the monotonic time at which the open block is due to be sealed.
    pub fn get_next_seal(&self) -> Duration {
        match self.receiver.is_awaiting_retransmissions() {
            true => self.next_seal.max(self.retransmission_deadline),
            false => self.next_seal,
        }
    }

    /// Builds the next entry, which covers every message and read so far.
    pub fn build_entry(&mut self, ledger: &Ledger, ids: &mut dyn IdIndex, now: Time) -> Vec<u8> {
        assert!(self.can_build_entry(ledger), "the entry would depend on unapplied state");
        self.advance_sweep(ledger);
        self.last_entry_unix_ms = self.last_entry_unix_ms.max(now.unix_ms);
        let mut header = Header {
            previous_digest: if self.in_flight.is_empty() {
                ledger.get_digest()
            } else {
                NO_DIGEST
            },
            unix_ms: self.last_entry_unix_ms,
            audit_epoch: self.audit_epoch.max(ledger.audit.epoch),
            cluster_version: Some(self.cluster_version)
                .filter(|&it| it > ledger.get_cluster_version()),
            ..Header::default()
        };
        self.assets.plan_entry(ledger, &mut header);
        let overdue_ms = now.monotonic.saturating_sub(self.get_next_seal()).as_millis() as u64;
        if let missed_count @ 1.. = overdue_ms / u64::from(self.config.block_interval_ms) {
            self.sender.start_catch_up(ledger, missed_count + 1);
        }
        let mut receipts = self.receiver.take_receipts(ledger, &mut header);
        let mut replay_quota = self.receiver.get_replay_quota();
        if now.monotonic >= self.get_next_seal() && self.receiver.can_seal() {
            let next_seal = get_next_seal(&self.config, now);
            let elapsed_ms = (next_seal - self.next_seal).as_millis() as u64;
            let elapsed_blocks = elapsed_ms / u64::from(self.config.block_interval_ms);
            if ledger.get_cluster_version() >= Settings::FIRST_VERSION {
                header.settings = self.receiver.change_settings(ledger, self.settings);
            }
            header.seal = Some(self.receiver.seal_block(ledger, elapsed_blocks));
            self.next_seal = next_seal;
            // An idle source hears of a halt in no other way.
            self.reconciler.get_peers().for_each(|peer| self.receiver.send_feedback(peer));
        }
        self.receiver.grant_windows(ledger, self.is_disk_full);
        let replies = self.receiver.finish_entry(ledger, &mut header);

        self.sender.process_feedback(ledger, &mut header);
        let mut queries = Vec::new();
        if let Some(error) = ledger.get_closure_error() {
            queries =
                self.refuse_queued_requests(&error, ledger.get_recovery_phase().is_reconciling());
        }
        let effects = self.decide_requests(ledger, ids, now, &mut header, &mut queries);
        if header.seal.is_some() {
            header.account_updates.extend(debts::decide::plan_repayments(ledger));
            self.requests.early_credits.plan_seal(ledger, &mut header);
            self.closure_coordinator.plan_seal(ledger, &mut header);
        }
        self.witnesses.plan_entry(
            ledger,
            effects.records.get_records(),
            &mut self.sender,
            &mut header,
        );
        self.reconciler.plan_entry(
            ledger,
            &self.closure_coordinator.copier,
            now,
            &mut replay_quota,
            &mut header,
        );
        self.receiver.record_replays(replay_quota, &header);
        let carried_count = receipts.carried.len();
        receipts.carried.append(&mut receipts.enqueued);
        let entry = encode_entry(
            &header,
            effects.records.get_records(),
            &receipts.carried,
            &receipts.details,
        );

        let mut credits = receipts.carried;
        credits.splice(carried_count.., receipts.dequeued);
        let is_barrier = !has_only_payments(&header, ledger)
            || effects.has_loans
            || !self.reconciler.is_idle(ledger);
        self.speculative_state.push_entry(EntryEffects { credits, ..effects });
        let updates = header.pair_updates.iter();
        let acknowledgements =
            updates.filter(|(_, update)| matches!(update, PairUpdate::Outgoing { .. }));
        let acknowledged_peers: Vec<_> = acknowledgements.map(|&(peer, _)| peer).collect();
        let height = ledger.get_height() + u64::from(header.seal.is_some());
        let responses = self.collect_responses(&acknowledged_peers, height);
        self.in_flight.push_back(InFlightEntry {
            is_barrier,
            responses,
            queries,
            acknowledged_peers,
            deliveries: self.sender.take_due_links(),
            replies,
            refund_queries: self.refunds.take_queries(ledger),
        });
        entry
    }

    /// Returns what the requests may be told once the shard is at `height`, and has committed the
    /// acknowledgements of `peers` and of the entries in flight. A resend can refer to any of them.
    fn collect_responses(&mut self, peers: &[ShardId], height: u64) -> Vec<(RequestId, Response)> {
        let earlier_peers = self.in_flight.iter().flat_map(|entry| &entry.acknowledged_peers);
        for &peer in earlier_peers.chain(peers) {
            let acknowledged = self.sender.get_acknowledged(peer);
            self.requests.report_transfer_credits(peer, acknowledged);
            self.requests.report_transaction_credits(peer, acknowledged);
        }
        self.requests.expire(height);
        self.requests.take_responses()
    }

    /// A closed shard takes only `ResumePair`, and only while it reconciles, which ends by itself.
    fn refuse_queued_requests(
        &mut self,
        error: &RequestError,
        is_reconciling: bool,
    ) -> Vec<PendingQuery> {
        let RequestQueue { batches, operations, .. } = self.request_queue.take_prefix(usize::MAX);
        let mut refused: Vec<_> = batches.into_iter().map(|batch| batch.id).collect();
        for (request, token, operation, prefetched) in operations {
            if is_reconciling && matches!(operation, LedgerOperation::ResumePair { .. }) {
                self.request_queue.operations.push((request, token, operation, prefetched));
            } else {
                refused.push(request);
            }
        }
        let query = Query::Fail(error.clone());
        let refuse = |request| PendingQuery {
            request,
            token: None,
            query: query.clone(),
            deadline_height: 0,
        };
        refused.into_iter().map(refuse).collect()
    }

    fn decide_requests(
        &mut self,
        ledger: &Ledger,
        ids: &mut dyn IdIndex,
        now: Time,
        header: &mut Header,
        queries: &mut Vec<PendingQuery>,
    ) -> EntryEffects {
        let transfer_count = match header.cluster_version {
            // A barrier has the earlier version, whose records store less of their requests.
            Some(_) => 0,
            None if self.options.seal_only => usize::MAX,
            None => self.options.entry_transfers_max,
        };
        let mut request_queue = self.request_queue.take_prefix(transfer_count);
        let peer_deadline = ledger.get_height() + ledger.limits.wait_timeout_blocks + 1;
        let credit_deadline = peer_deadline + ledger.limits.delay_bound_blocks;
        let stores_tokens = ledger.get_cluster_version() >= TokenKey::FIRST_VERSION;
        let serials: Vec<u64> = (request_queue.batches.iter_mut())
            .map(
                |TransferRequest {
                     id,
                     token,
                     transfers,
                     details,
                     wait,
                     prefetched,
                     tag,
                     hold_action,
                     bounds,
                     ..
                 }| {
                    let serial = self.requests.open(
                        *id,
                        *wait,
                        transfers.len(),
                        credit_deadline,
                        prefetched.first_event,
                    );
                    let run_tag = self.payroll_scheduler.open_request(*id, serial);
                    if let Some(tag) = tag.take().or(run_tag) {
                        self.requests.set_batch_tag(serial, tag);
                    }
                    self.requests.set_details(serial, std::mem::take(details));
                    if let Some(bounds) = bounds.take() {
                        self.requests.set_bounds(serial, bounds);
                    }
                    if let Some(action) = *hold_action {
                        self.requests.set_hold_action(
                            serial,
                            action,
                            token.filter(|_| stores_tokens),
                        );
                    }
                    serial
                },
            )
            .collect();

        let seal_count = header.seal.map_or(0, |_| {
            self.sender.get_waiting_count() + ClosureCoordinator::get_sweep_count_max(ledger)
        });
        let captures =
            request_queue.batches.iter().filter(|it| it.hold_action == Some(HoldAction::Capture));
        let capture_count: usize = captures.map(|batch| batch.transfers.len()).sum();
        let capacity = request_queue.transfer_count + capture_count + seal_count;
        let mut builder = EntryBuilder::new(
            ledger,
            &self.speculative_state,
            ids,
            &mut self.requests,
            &mut self.refunds,
            capacity,
            self.is_disk_full,
        );
        let spare_count = get_free_record_count(&self.options) - request_queue.transfer_count;
        builder.spending = EntrySpending::new(&ledger.spending_limits, header.unix_ms);
        builder.holds = EntryHolds::new(header.unix_ms, now, spare_count);
        builder.holds.node_free_count = Some(self.node_free_state.hold_count);
        builder.claims.reserved.node_free_bytes = Some(self.node_free_state.payroll_bytes);
        builder.holds.node_exhausted_quotas.clone_from(&self.node_exhausted_quotas);
        builder.claims.reserved.node_exhausted_quotas.clone_from(&self.node_exhausted_quotas);
        if header.seal.is_some() {
            expire_holds(&mut builder);
            // A full disk refuses new closures, which bounds what sweeps take of its reserve.
            self.closure_coordinator.plan_sweeps(&mut builder, &mut self.sender, header);
        }
        decide_waiting_refunds(&mut builder, &mut self.sender, header.seal.is_some());
        for (serial, request) in serials.into_iter().zip(&request_queue.batches) {
            decide_request(&mut builder, &mut self.sender, serial, request);
        }

        let sender = &mut self.sender;
        let mut planner = Planner {
            builder: &mut builder,
            header,
            sender,
            now,
            created: Default::default(),
            closing: Default::default(),
            freeze_requests: Default::default(),
        };
        for (request, token, operation, prefetched) in request_queue.operations {
            let reserved = &mut planner.builder.claims.reserved;
            reserved.token = token.filter(|_| stores_tokens);
            let query = match &operation {
                LedgerOperation::Payroll(it) if payroll::decide::must_defer(reserved, it) => {
                    Query::Deferred(operation)
                }
                _ => planner.plan(operation, &prefetched),
            };
            queries.push(PendingQuery { request, token, query, deadline_height: peer_deadline });
        }
        self.sender.finish_entry(&mut builder, header);
        header.hold_tokens = std::mem::take(&mut builder.holds.created.token_runs);
        std::mem::take(&mut builder.claims).prepend_updates(&mut header.account_updates);
        let updates = &mut header.account_updates;
        let rejected_captures = std::mem::take(&mut builder.holds.rejected_captures);
        updates.extend(rejected_captures.into_captures().map(AccountUpdate::RejectCapture));
        self.payroll_scheduler.plan_progress(ledger, builder.requests, updates);
        if header.seal.is_some() {
            payroll::runs::decide::plan_seal(ledger, header, now);
        }
        payroll::decide::plan_expiry(ledger, header);
        builder.into_effects()
    }

    /// Releases the replies and messages of the oldest entry, which was just applied to `ledger`.
    pub fn complete_entry(&mut self, ledger: &Ledger, output: &mut Output) {
        let mut entry = self.in_flight.pop_front().expect("an entry is in flight");
        self.speculative_state.pop_entry();
        output.responses.append(&mut entry.responses);
        if self.in_flight.is_empty() {
            self.complete_reconciliation(ledger, output);
        }
        self.refunds.complete_entry(ledger, entry.refund_queries, output);
        // A seal is a barrier, so no entry is in flight after it.
        if ledger.get_stamp().height < ledger.get_height() {
            self.refunds.forget_originals(ledger, self.requests.get_first_undecided_serial());
            self.closure_coordinator.complete_seal(ledger, output);
        }
        self.answer_queries(ledger, entry.queries, output);
        self.sender.send_deliveries(ledger, &entry.deliveries, output);
        self.receiver.send_replies(ledger, &entry.replies, output);
        if self.in_flight.is_empty() {
            self.unload_idle_links(ledger);
        }
    }

    fn answer_queries(&mut self, ledger: &Ledger, added: Vec<PendingQuery>, output: &mut Output) {
        let mut waiting_counts = BTreeMap::<_, usize>::new();
        for query in std::mem::take(&mut self.queries).into_iter().chain(added) {
            if let Some(operation) = query.query.get_resubmission(ledger, &self.sender) {
                let prefetched = PrefetchedIds::default();
                self.submit_prefetched(query.request, query.token, operation, prefetched, output);
            } else if let Some(response) = query.answer(
                ledger,
                &self.sender,
                &self.closure_coordinator,
                self.get_early_credits(),
            ) {
                output.responses.push((query.request, response));
            } else {
                let count = waiting_counts
                    .entry(query.query.get_awaited_shard(ledger, self.get_early_credits()))
                    .or_default();
                // A silent shard takes at most half of the room that the others leave.
                if *count < WAITING_QUERIES_MAX - self.queries.len() {
                    *count += 1;
                    self.queries.push(query);
                } else {
                    output
                        .responses
                        .push((query.request, Response::Failed(RequestError::Overloaded)));
                }
            }
        }
    }

    fn complete_reconciliation(&mut self, ledger: &Ledger, output: &mut Output) {
        for (side, peer) in self.reconciler.complete_entry(ledger, output) {
            if side == Side::Source {
                self.sender.reload_link(ledger, peer);
                output.responses.append(&mut self.collect_responses(&[peer], ledger.get_height()));
            } else {
                self.receiver.reload_link(ledger, peer);
                self.receiver.send_feedback(peer);
            }
        }
    }
}

/// Returns how many records an entry has room for, besides operations, waiting attempts and sweeps.
fn get_free_record_count(options: &LeaderOptions) -> usize {
    let waiting_count_max = options.waiting_transfers_max + WAITING_REFUNDS_MAX + WAITING_LEGS_MAX;
    SECTION_LENGTH_MAX.saturating_sub(waiting_count_max + OPERATION_WEIGHT_MAX + BLOCK_STEPS_MAX)
}

/// Seals fall on multiples of the block interval, so that a node's shards seal in one disk write.
fn get_next_seal(config: &LedgerConfig, now: Time) -> Duration {
    let interval_ms = u64::from(config.block_interval_ms);
    Duration::from_millis((now.monotonic.as_millis() as u64 / interval_ms + 1) * interval_ms)
}
