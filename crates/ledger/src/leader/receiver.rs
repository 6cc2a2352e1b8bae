//! The destination side of all of a shard's pairs: credit order, window grants and feedback.

mod links;
mod quota;

use std::sync::Arc;

use bursa_protocol::{Amount, ShardId};

use super::congestion::Congestion;
use super::fair_share::divide_fairly;
use super::receive_state::{Confirmation, EntryReceipts, ReceiveState};
use super::shard_set::ShardSet;
use super::source_demand::{FairShare, SourceDemand};
use super::{LeaderOptions, Output};
use crate::entry::{CreditRun, Header, PairUpdate, Seal};
use crate::heights::HeightUpdate;
use crate::ledger::Ledger;
use crate::limits::{Limits, OVERDUE_AGE_BLOCKS};
use crate::message::{Body, Delivery, Feedback, Serial};
use crate::policy::AllocationMode;
use crate::sparse_table::SparseTable;

/// A source that needs window repeats its demand every block, so an older one is void.
const DEMAND_LIFETIME_BLOCKS: u64 = 2;

/// A source holds at most this multiple of the shared window that is still free. One source can
/// then use the whole quota, and one that dies with its grant leaves room for the others.
const HOLDING_RATIO_MAX: u64 = 3;

/// The most receipts that one entry moves to the backlogs.
pub const ENTRY_ENQUEUES_MAX: usize = 1 << 17;

#[derive(Clone, Debug)]
pub struct Receiver {
    has_window: bool,
    entry_credits_max: u64,
    limits: Limits,
    /// See [`bursa_protocol::ShardSettings::credit_quota`].
    credit_quota: u64,
    serial: Serial,
    /// Indexed by source. Has every link with a backlog, with shared window or in `requesting`.
    links: SparseTable<Box<ReceiveState>>,
    /// The sources whose links were ever unloaded. They are synchronized.
    unloaded: ShardSet,
    congestion: Congestion,
    fair_share: FairShare,
    /// The block intervals that each of the last two blocks took.
    recent_block_lengths: [u64; 2],
    /// The height of the next entry, which is the arrival height of a receipt that arrives now.
    next_height: u64,
    /// The sums of the links' backlogs, and of their unlogged parts.
    backlog: u64,
    unlogged_count: u64,
    unsynchronized_count: u32,
    /// The part of the open block's quota that no entry has used.
    remaining_quota: u64,
    /// Receipts of a halted pair wait for quota, which only a pause of the grants leaves over.
    is_replay_waiting: bool,
    /// The sum of the links' `shared_window`.
    shared_window: u64,
    credit_cursor: ShardId,
    grant_cursor: ShardId,
    backlogged: ShardSet,
    /// Sources that may need a larger window.
    requesting: ShardSet,
    /// Sources that have sent a page of closures since the last grants, and so may have a sweep.
    closing_sources: ShardSet,
    /// Sources that get feedback after the next entry.
    due: ShardSet,
}

/// Feedback that leaves once its entry is applied.
#[derive(Clone, Copy, Debug)]
pub struct Reply {
    peer: ShardId,
    confirmation: Confirmation,
    /// The entry halts the pair.
    is_halting: bool,
    /// As of the entry. A seal that is built behind it changes the receiver's, and may never commit.
    base_fee: Option<Amount>,
}

/// What an open shard may credit of the receipts that were in flight when their pair halted. They have
/// no window, so they follow all others, whose delay bound they would otherwise break.
#[derive(Clone, Copy, Debug)]
pub struct ReplayQuota {
    remaining_count: u64,
    is_exceeded: bool,
}

impl ReplayQuota {
    pub fn unlimited() -> Self {
        Self { remaining_count: u64::MAX, is_exceeded: false }
    }

    /// Returns whether one more credit fits.
    pub fn take_credit(&mut self) -> bool {
        self.is_exceeded = self.remaining_count == 0;
        self.remaining_count = self.remaining_count.saturating_sub(1);
        !self.is_exceeded
    }

    pub fn is_exceeded(self) -> bool {
        self.is_exceeded
    }
}

impl Receiver {
    pub fn new(ledger: &Ledger, options: &LeaderOptions, nonce: u64) -> Self {
        let backlog = ledger.get_peers().map(|peer| ledger.backlogs.get_length(peer) as u64).sum();
        let mut receiver = Self {
            has_window: options.policy.get_admission_mode() != AllocationMode::Windowless,
            entry_credits_max: options.entry_credits_max as u64,
            limits: ledger.limits,
            credit_quota: ledger.settings.credit_quota,
            serial: Serial { nonce, number: 0 },
            links: SparseTable::default(),
            unloaded: ShardSet::default(),
            congestion: Congestion::new(ledger, options.policy, backlog),
            fair_share: FairShare::UNLIMITED,
            recent_block_lengths: [1; 2],
            next_height: ledger.get_height(),
            backlog,
            unlogged_count: 0,
            unsynchronized_count: ledger.config.shard_count - 1,
            remaining_quota: ledger.settings.credit_quota - ledger.progress.open_block.credited,
            is_replay_waiting: false,
            shared_window: 0,
            credit_cursor: ledger.progress.credit_cursor,
            grant_cursor: 0,
            backlogged: ShardSet::default(),
            requesting: ShardSet::default(),
            closing_sources: ShardSet::default(),
            due: ShardSet::default(),
        };
        for peer in ledger.get_peers() {
            let (pair, has_backlog) =
                (&ledger.incoming[peer as usize], ledger.backlogs.get(peer).is_some());
            receiver.backlogged.extend(has_backlog.then_some(peer));
            if has_backlog
                || pair.window.get_remaining(pair.credited.sequence) > ledger.limits.base_window
            {
                receiver.prompt_if_unsynchronized(ledger, peer);
            }
        }
        receiver
    }

    /// Whether every source has sent a delivery to this leader, and none has halted.
    pub fn have_peers_confirmed(&self) -> bool {
        self.unsynchronized_count == 0 && self.links.iter().all(|(_, link)| link.halt.is_none())
    }

    pub fn get_arrived_end(&self, peer: ShardId) -> u64 {
        self.links.get(peer).map_or(0, |link| link.get_next_expected() + link.get_backlog())
    }

    pub fn has_work(&self) -> bool {
        !self.due.is_empty() || !self.can_seal()
    }

    /// Returns about how many receipts wait to be queued or credited in the open block.
    pub fn get_pending_count(&self) -> usize {
        self.unlogged_count.max(self.backlog.min(self.remaining_quota)) as usize
    }

    pub fn has_pending_halt(&self) -> bool {
        self.due.iter().any(|peer| self.links.get(peer).is_some_and(|link| link.halt.is_some()))
    }

    pub fn has_full_entry(&self) -> bool {
        self.backlog.min(self.remaining_quota) >= self.entry_credits_max
    }

    /// The delay bound needs every block to use its quota and to log the receipts that it leaves
    /// waiting, even if that takes several entries.
    pub fn can_seal(&self) -> bool {
        self.unlogged_count == 0 && (self.backlog == 0 || self.remaining_quota == 0)
    }

    /// Whether the open block has quota left for receipts that an election may have lost.
    pub fn is_awaiting_retransmissions(&self) -> bool {
        self.unsynchronized_count > 0 && self.remaining_quota > 0
    }

    /// Returns the quota that the backlogs leave to the entry. Must precede its seal.
    pub fn get_replay_quota(&self) -> ReplayQuota {
        ReplayQuota { remaining_count: self.remaining_quota, is_exceeded: false }
    }

    /// Takes what reconciliation has left of [`Self::get_replay_quota`].
    pub fn record_replays(&mut self, quota: ReplayQuota, header: &Header) {
        self.is_replay_waiting = quota.is_exceeded;
        if header.seal.is_none() {
            self.remaining_quota = quota.remaining_count;
        }
    }

    pub fn send_feedback(&mut self, peer: ShardId) {
        self.due.insert(peer);
    }

    /// Follows a halt, or a change that reconciliation has applied to the pair. Either leaves no
    /// backlog.
    pub fn reload_link(&mut self, ledger: &Ledger, peer: ShardId) {
        self.load_link(ledger, peer);
        let link = &mut self.links[peer as usize];
        self.backlog -= link.get_backlog();
        self.unlogged_count -= link.get_unlogged_count();
        self.shared_window -= link.shared_window;
        self.unsynchronized_count -= u32::from(link.is_unsynchronized);
        **link = ReceiveState::new(&ledger.incoming[peer as usize], None);
        self.update_shared_window(peer);
        self.requesting.insert(peer);
    }

    pub fn receive_delivery(&mut self, ledger: &Ledger, peer: ShardId, delivery: &Delivery) {
        self.due.insert(peer);
        self.load_link(ledger, peer);
        let (link, pair) = (&mut self.links[peer as usize], &ledger.incoming[peer as usize]);
        // Only a leader's delivery is sure to cover everything that the source has committed.
        let is_complete = delivery.demand.is_some() && link.is_contiguous(delivery);
        if is_complete || pair.is_halted {
            self.unsynchronized_count -= u32::from(std::mem::take(&mut link.is_unsynchronized));
        }
        if link.halt.is_some() {
            return;
        }
        let has_payees = ledger.has_later_asset_payees(&delivery.receipts);
        // The shard's barrier is due, and the source repeats the delivery.
        if !has_payees && !ledger.accounts.later.has_system_accounts {
            return;
        }
        let has_accounts = has_payees && delivery.account_count <= ledger.accounts.get_index_end();
        link.halt = link.check_delivery(pair, delivery, has_accounts);
        if link.halt.is_some() {
            self.backlog -= link.get_backlog();
            self.unlogged_count -= link.get_unlogged_count();
            link.drop_backlog();
        } else if !pair.is_halted && delivery.resume_count == pair.resume_count {
            let arrived_count = link.accept_receipts(delivery, self.next_height);
            let offered_count = link.accept_demand(delivery, ledger.get_height());
            // A follower's delivery may close the gap that the leader's showed.
            if link.has_all_sent_receipts() {
                self.unsynchronized_count -= u32::from(std::mem::take(&mut link.is_unsynchronized));
            }
            link.offered.add_offers(offered_count);
            self.congestion.offered_count += offered_count;
            self.congestion.arrived_count += arrived_count;
            self.backlog += arrived_count;
            self.unlogged_count += arrived_count;
            self.backlogged.insert(peer);
            if self.has_window {
                link.window.merge(delivery.window);
                self.requesting.insert(peer);
                self.update_shared_window(peer);
            }
        }
    }

    /// Decides which receipts the entry queues and credits.
    pub fn take_receipts(&mut self, ledger: &Ledger, header: &mut Header) -> EntryReceipts {
        let mut receipts = EntryReceipts::default();
        if self.backlog > self.remaining_quota {
            self.enqueue_receipts(header, &mut receipts);
        }
        receipts.carried.reserve(self.unlogged_count.min(self.entry_credits_max) as usize);
        self.choose_credits(ledger, header, &mut receipts);
        self.unlogged_count -= receipts.carried.len() as u64;
        receipts
    }

    fn enqueue_receipts(&mut self, header: &mut Header, receipts: &mut EntryReceipts) {
        let count = (self.unlogged_count as usize).min(ENTRY_ENQUEUES_MAX);
        receipts.enqueued.reserve(count);
        for peer in self.backlogged.iter() {
            let link = &mut self.links[peer as usize];
            let length = (link.get_unlogged_count() as usize).min(count - receipts.enqueued.len());
            if length > 0 {
                link.log_receipts(peer, length, receipts);
                header.pair_updates.push((peer, PairUpdate::Enqueue { length }));
            }
        }
        self.unlogged_count -= count as u64;
    }

    fn choose_credits(
        &mut self,
        ledger: &Ledger,
        header: &mut Header,
        receipts: &mut EntryReceipts,
    ) {
        let count = self.backlog.min(self.remaining_quota).min(self.entry_credits_max);
        let mut capacity = count;
        let height = ledger.get_height();
        while capacity > 0 {
            let mut shares = self.get_next_candidates(height, capacity);
            capacity -= divide_fairly(capacity, &mut shares, &mut self.credit_cursor);
            for (source, length) in shares.into_iter().filter(|&(_, length)| length > 0) {
                let link = &mut self.links[source as usize];
                let (arrival_height, _) = link.get_oldest_run().expect("a candidate has a backlog");
                header.max_delay_blocks = header.max_delay_blocks.max(height - arrival_height + 1);
                let first_sequence = link.get_next_expected();
                header.credit_runs.push(CreditRun {
                    source,
                    first_sequence,
                    length: length as usize,
                });
                link.credit_receipts(source, length as usize, receipts);
                self.backlog -= length;
                self.update_shared_window(source);
                self.due.insert(source);
            }
        }
        self.remaining_quota -= count;
        (header.backlog, header.credit_cursor) = (self.backlog, self.credit_cursor);
        let sources = self.backlogged.take().into_iter();
        self.backlogged.extend(sources.filter(|&peer| self.links[peer as usize].get_backlog() > 0));
    }

    /// Returns the receipts that share `capacity` next: those of the oldest block if it is
    /// overdue, otherwise all. Serving all overdue blocks at once would break the delay bound.
    fn get_next_candidates(&self, height: u64, capacity: u64) -> Vec<(ShardId, u64)> {
        let links = || self.backlogged.iter().map(|peer| (peer, &self.links[peer as usize]));
        let runs = || links().filter_map(|(peer, link)| Some((peer, link.get_oldest_run()?)));
        match runs().map(|(_, (arrival_height, _))| arrival_height).min() {
            Some(oldest) if self.backlog > capacity && height - oldest >= OVERDUE_AGE_BLOCKS => {
                runs().filter(|(_, run)| run.0 == oldest).map(|(peer, run)| (peer, run.1)).collect()
            }
            _ => links().map(|(peer, link)| (peer, link.get_backlog())).collect(),
        }
    }

    pub fn seal_block(&mut self, ledger: &Ledger, elapsed_blocks: u64) -> Seal {
        let was_congested = self.congestion.base_fee.is_some();
        let report_blocks = self.get_report_blocks().max(elapsed_blocks);
        self.recent_block_lengths = [self.recent_block_lengths[1], elapsed_blocks];
        let live_links = self.links.iter().filter(|(_, link)| is_demand_live(link, ledger));
        let losing_bids = live_links.map(|(_, link)| link.demand.losing_bids);
        self.congestion.seal_block(ledger, &self.limits, self.backlog, report_blocks, losing_bids);
        self.update_fair_share(report_blocks);
        self.remaining_quota = self.credit_quota;
        self.next_height += 1;
        if was_congested || self.congestion.base_fee.is_some() {
            self.due.extend(ledger.get_peers());
        } else if self.shared_window > 0 {
            // A source that missed its last grant would never release it.
            let surplus_max = self.limits.get_release_threshold();
            let has_surplus = |link: &ReceiveState| {
                link.shared_window > surplus_max && !is_demand_live(link, ledger)
            };
            self.due
                .extend(self.links.iter().filter_map(|(peer, it)| has_surplus(it).then_some(peer)));
        }
        if self.unsynchronized_count > 0 {
            // An idle source would otherwise never show that this shard has lost its credits.
            self.due.extend(
                self.links.iter().filter_map(|(peer, it)| it.is_unsynchronized.then_some(peer)),
            );
        }
        Seal { base_fee: self.congestion.base_fee.unwrap_or(0) }
    }

    /// Returns over how many block intervals the reports of the open block may have accumulated. After a
    /// stall, a leader seals before it reads them, and the next seal may follow at once.
    fn get_report_blocks(&self) -> u64 {
        self.recent_block_lengths[0].max(self.recent_block_lengths[1]).max(1)
    }

    fn update_fair_share(&mut self, report_blocks: u64) {
        if self.congestion.has_excess_demand() {
            self.links.iter_mut().for_each(|(_, link)| link.offered.seal_block(report_blocks));
            let demands = self.links.iter_ascending().map(|(_, link)| &link.offered);
            self.fair_share = FairShare::compute(self.limits.quota, demands);
        } else {
            self.links.iter_mut().for_each(|(_, link)| link.offered = SourceDemand::default());
        }
    }

    pub fn record_closure_page(&mut self, peer: ShardId) {
        self.closing_sources.insert(peer);
    }

    /// Divides what is left of the block's allowance max-min fairly over the requests. A full disk
    /// grants only one receipt per page of closures, which a source repeats while a sweep waits.
    pub fn grant_windows(&mut self, ledger: &Ledger, is_disk_full: bool) {
        if self.congestion.allowance == 0 || !self.has_window || self.is_replay_waiting {
            return;
        }
        let closing_sources = self.closing_sources.take();
        let (sources, grant_max) =
            if is_disk_full { (closing_sources, 1) } else { (self.requesting.take(), u64::MAX) };
        sources.iter().for_each(|&peer| self.load_link(ledger, peer));
        let get_request = |&peer| {
            (peer, self.get_deficit(ledger, peer).min(self.get_headroom(peer)).min(grant_max))
        };
        let mut grants: Vec<_> = sources.iter().map(get_request).collect();
        // Dividing more than the budget has room for would favor whoever is served first.
        let get_reserved = |&peer| self.get_unused_reservation(peer);
        let room = self.get_free_shared_window() + sources.iter().map(get_reserved).sum::<u64>();
        let total = self.congestion.allowance.min(room).min(self.get_grant_limit(ledger));
        divide_fairly(total, &mut grants, &mut self.grant_cursor);
        for (peer, share) in grants {
            let grant = share.min(self.get_headroom(peer));
            if grant > 0 {
                self.links[peer as usize].window.send_limit += grant;
                self.congestion.allowance -= grant;
                self.update_shared_window(peer);
                self.due.insert(peer);
            }
            if self.get_deficit(ledger, peer) > 0 {
                self.requesting.insert(peer);
            }
        }
    }

    fn get_deficit(&self, ledger: &Ledger, peer: ShardId) -> u64 {
        let link = &self.links[peer as usize];
        if link.halt.is_some() || ledger.incoming[peer as usize].is_halted {
            return 0;
        }
        let requested = if is_demand_live(link, ledger) { link.demand.requested_limit } else { 0 };
        let limit = requested.max(link.get_base_limit(self.limits.base_window));
        let deficit = limit.saturating_sub(link.window.send_limit);
        if deficit > self.limits.get_grant_threshold() { deficit } else { 0 }
    }

    /// Returns the largest grant to `peer` that keeps the window budget.
    fn get_headroom(&self, peer: ShardId) -> u64 {
        let held = self.links[peer as usize].shared_window;
        let room = (HOLDING_RATIO_MAX * self.get_free_shared_window()).saturating_sub(held);
        self.get_unused_reservation(peer) + room.div_ceil(HOLDING_RATIO_MAX + 1)
    }

    fn get_unused_reservation(&self, peer: ShardId) -> u64 {
        self.limits.base_window.saturating_sub(self.links[peer as usize].get_granted_window())
    }

    fn get_free_shared_window(&self) -> u64 {
        self.limits.shared_window.saturating_sub(self.shared_window)
    }

    fn update_shared_window(&mut self, peer: ShardId) {
        let link = &mut self.links[peer as usize];
        self.shared_window -= link.shared_window;
        link.shared_window = link.get_granted_window().saturating_sub(self.limits.base_window);
        self.shared_window += link.shared_window;
    }

    /// The last step of building an entry: records the pair updates.
    pub fn finish_entry(&mut self, ledger: &Ledger, header: &mut Header) -> Vec<Reply> {
        let due_peers = self.due.take();
        let create_reply = |peer| {
            self.load_link(ledger, peer);
            let link = &mut self.links[peer as usize];
            if let Some(halt) = link.halt {
                header.pair_updates.push((peer, halt));
            } else if link.window != ledger.incoming[peer as usize].window {
                header.pair_updates.push((peer, PairUpdate::Incoming(link.window)));
            }
            let height = link.demand.reported_height;
            if height > 0 && height > ledger.get_heard_height(peer) {
                header.height_updates.push((peer, HeightUpdate::Heard(height)));
            }
            Reply {
                peer,
                confirmation: link.confirm(),
                is_halting: link.halt.is_some(),
                base_fee: self.congestion.base_fee,
            }
        };
        due_peers.into_iter().map(create_reply).collect()
    }

    pub fn send_replies(&mut self, ledger: &Ledger, replies: &[Reply], output: &mut Output) {
        self.serial.number += 1;
        output.messages.reserve(replies.len());
        let asset_accounts = ledger.accounts.later.to_sets().map(Arc::new);
        for &Reply { peer, confirmation, is_halting, base_fee } in replies {
            if is_halting {
                self.reload_link(ledger, peer);
            }
            let (link, pair) = (&self.links[peer as usize], &ledger.incoming[peer as usize]);
            // Its window protects a source within its share, so a fee would only price it out.
            let is_charged =
                !self.has_window || link.offered.exceeds(self.fair_share, self.get_report_blocks());
            let feedback = Feedback {
                serial: self.serial,
                confirmed: confirmation.serial,
                is_answer: confirmation.is_new,
                resume_count: pair.resume_count,
                is_halted: pair.is_halted,
                next_expected: pair.credited.sequence,
                checksum: pair.credited.checksum,
                resend_from: confirmation.resend_from,
                window: pair.window,
                account_count: ledger.accounts.get_index_end(),
                skipped_account_count: ledger.accounts.get_index_end()
                    - ledger.accounts.get_count(),
                closure_log_end: ledger.closures.get_log_end(),
                heard_height: ledger.get_heard_height(peer),
                backlog: ledger.progress.open_block.backlog,
                base_fee: base_fee.filter(|_| is_charged),
            };
            let body = match asset_accounts.clone() {
                Some(accounts) => Body::AssetFeedback(feedback, accounts),
                None => Body::Feedback(feedback),
            };
            output.messages.push((peer, ledger.create_message(body)));
        }
    }
}

fn is_demand_live(link: &ReceiveState, ledger: &Ledger) -> bool {
    ledger.get_height() <= link.demand_height + DEMAND_LIFETIME_BLOCKS
}
