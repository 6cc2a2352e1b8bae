//! The source side of all of a shard's pairs.

mod links;
mod probe_timeout;
mod transactions;

use std::collections::BTreeMap;
use std::sync::Arc;

use bursa_protocol::{AccountId, FIRST_ASSET, Quote, ShardId, get_asset, get_shard};

use self::links::UnloadedLinks;
use self::probe_timeout::ProbeTimeout;
pub use self::transactions::WAITING_LEGS_MAX;
use self::transactions::WaitingTransaction;
use super::load::RecentFees;
use super::send_state::{SendState, is_contradiction};
use super::shard_set::ShardSet;
use super::waiting_demand::WaitingDemand;
use super::window_allocator::{AllocationRule, WindowAllocator};
use super::{LeaderOptions, Output};
use crate::accounts::{AssetAccountSets, PeerAssetAccounts};
use crate::builder::{EntryBuilder, TransferContext};
use crate::entry::{Header, PairUpdate};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::ledger::Ledger;
use crate::message::Feedback;
use crate::policy::AllocationMode;
use crate::sparse_table::SparseTable;

/// The `send_limit` that a source gives itself under a policy without windows.
const UNLIMITED_WINDOW: u64 = 1 << 48;

#[derive(Clone, Debug)]
pub struct Sender {
    rule: AllocationRule,
    waiting_count_max: usize,
    nonce: u64,
    /// Indexed by destination. Has every link that the fields below name.
    links: SparseTable<Box<SendState>>,
    unloaded: UnloadedLinks,
    /// Absent with few shards, whose probes cost little. The timeout is then one block.
    probe_timeout: Option<ProbeTimeout>,
    /// The latest feedback per destination.
    feedback: Vec<(ShardId, Feedback)>,
    /// Links that need work at the next seal.
    active: ShardSet,
    /// Links that the entry being built may have changed.
    changed: ShardSet,
    /// Links that send once the next entry is applied.
    due: ShardSet,
    waiting_count: usize,
    transactions: Vec<WaitingTransaction>,
    /// The legs of `transactions`, by destination and payer.
    payer_leg_counts: BTreeMap<(ShardId, AccountId), u64>,
    /// The sum of `unpaid_leg_count` over `transactions`.
    unpaid_leg_count: usize,
    transaction_demand: WaitingDemand,
    pub recent_fees: RecentFees,
}

impl Sender {
    pub fn new(ledger: &Ledger, options: &LeaderOptions, nonce: u64) -> Self {
        let mut sender = Self {
            rule: AllocationRule {
                policy: options.policy,
                mode: options.policy.get_admission_mode(),
            },
            waiting_count_max: options.waiting_transfers_max,
            nonce,
            links: SparseTable::default(),
            unloaded: UnloadedLinks::default(),
            probe_timeout: (ledger.config.shard_count > options.dense_shard_count_max)
                .then(ProbeTimeout::default),
            feedback: Vec::new(),
            active: ShardSet::default(),
            changed: ShardSet::default(),
            due: ShardSet::default(),
            waiting_count: 0,
            transactions: Vec::new(),
            payer_leg_counts: BTreeMap::new(),
            unpaid_leg_count: 0,
            transaction_demand: WaitingDemand::default(),
            recent_fees: RecentFees::default(),
        };
        // Saved receipts do not wait for the sweep of all peers.
        for (peer, _) in ledger.list_outboxes() {
            sender.send_probe(ledger, peer);
        }
        sender
    }

    /// Whether every destination has confirmed a delivery of this term, and has not halted.
    pub fn have_peers_confirmed(&self, ledger: &Ledger) -> bool {
        ledger.get_peers().all(|peer| self.is_confirmed(peer, 1))
            && self.links.iter().all(|(_, link)| !link.is_halted)
    }

    /// Reports the next offers as if they had accumulated over `stalled_blocks` more blocks, so that
    /// catching up looks neither like congestion nor like more than a fair share.
    pub fn start_catch_up(&mut self, ledger: &Ledger, stalled_blocks: u64) {
        let height = ledger.get_height();
        let end_height = height + ledger.limits.wait_timeout_blocks + 1;
        let demands = self.links.iter_mut().map(|(_, link)| &mut link.demand);
        for demand in demands.chain([&mut self.unloaded.demand]) {
            demand.start_catch_up(stalled_blocks, height, end_height);
        }
    }

    pub fn has_work(&self) -> bool {
        !self.feedback.is_empty() || !self.due.is_empty()
    }

    pub fn get_waiting_count(&self) -> usize {
        self.waiting_count
    }

    /// Includes the entries in flight.
    pub fn get_acknowledged(&self, peer: ShardId) -> u64 {
        self.links[peer as usize].acknowledged
    }

    /// Whether unprocessed feedback contradicts `ledger`. While entries are in flight, it may only
    /// be ahead of it, since a follower can deliver their receipts.
    pub fn has_contradicting_feedback(&self, ledger: &Ledger) -> bool {
        let mut feedback = self.feedback.iter();
        feedback.any(|(peer, feedback)| is_contradiction(ledger, *peer, feedback))
    }

    pub fn receive_feedback(&mut self, ledger: &Ledger, peer: ShardId, feedback: Feedback) {
        self.load_link(ledger, peer);
        let index = *self.links[peer as usize].feedback_index.get_or_insert_with(|| {
            self.feedback.push((peer, feedback));
            self.feedback.len() - 1
        });
        let (_, latest) = &mut self.feedback[index];
        if latest.serial.is_superseded_by(feedback.serial) {
            *latest = feedback;
        }
    }

    /// Takes the `accounts` that came with `feedback`, unless they are of another history or older.
    /// After a halt, the peer's recovery recreates only the accounts that were reported to it.
    pub fn receive_asset_accounts(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        feedback: &Feedback,
        accounts: Arc<AssetAccountSets>,
    ) {
        let SendState { asset_accounts: known, is_halted, .. } = self.load_link(ledger, peer);
        if !*is_halted
            && feedback.resume_count == ledger.outgoing[peer as usize].resume_count
            && known.as_ref().is_none_or(|known| known.count_accounts() < accounts.count_accounts())
        {
            *known = Some(accounts);
        }
    }

    /// Returns whether the credits in `feedback` may be reported before an entry acknowledges them.
    /// The next entry then does, whatever other feedback arrives.
    pub fn accept_early_credits(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        feedback: &Feedback,
    ) -> bool {
        let (link, pair) = (&mut self.links[peer as usize], &ledger.outgoing[peer as usize]);
        let is_accepted = feedback.next_expected > link.acknowledged
            && ledger.allows_early_credits(peer)
            && !link.is_halted
            && feedback.resume_count == pair.resume_count
            && !is_contradiction(ledger, peer, feedback);
        if is_accepted {
            link.acknowledged = feedback.next_expected;
        }
        is_accepted
    }

    pub fn handle_peer_leader_change(&mut self, peer: ShardId) {
        if self.links.get(peer).is_some_and(|link| link.is_unanswered()) {
            self.due.insert(peer);
        }
    }

    /// Probes `peer`, and returns the number to pass to [`Self::is_confirmed`].
    pub fn send_probe(&mut self, ledger: &Ledger, peer: ShardId) -> u64 {
        self.due.insert(peer);
        self.load_link(ledger, peer).retransmitter.require_confirmation()
    }

    /// Returns whether it has sent a probe.
    pub fn probe_if_unconfirmed(&mut self, ledger: &Ledger, peer: ShardId) -> bool {
        let is_unconfirmed = !self.is_confirmed(peer, 1);
        if is_unconfirmed {
            self.send_probe(ledger, peer);
        }
        is_unconfirmed
    }

    /// Whether `peer` has confirmed no delivery of this term, and no feedback of it waits for an entry.
    pub fn is_silent(&self, peer: ShardId) -> bool {
        !self.is_confirmed(peer, 1)
            && self.links.get(peer).is_none_or(|link| link.feedback_index.is_none())
    }

    /// A link that awaits an answer sends by itself.
    pub fn send_probe_if_idle(&mut self, ledger: &Ledger, peer: ShardId) {
        if !self.load_link(ledger, peer).is_unanswered() {
            self.send_probe(ledger, peer);
        }
    }

    pub fn is_confirmed(&self, peer: ShardId, probe_number: u64) -> bool {
        match self.links.get(peer) {
            Some(link) => link.retransmitter.is_confirmed(probe_number),
            None => probe_number == 0 || self.unloaded.confirmed.contains(peer),
        }
    }

    /// Whether the shard of the ordinary `account` lacked it when it confirmed `probe_number`.
    pub fn is_account_missing(
        &self,
        ledger: &Ledger,
        account: AccountId,
        probe_number: u64,
    ) -> bool {
        let peer = get_shard(account, ledger.config.shard_count);
        self.is_confirmed(peer, probe_number)
            && !self.get_link(ledger, peer).is_known_payee(ledger, peer, account)
    }

    /// Whether the ordinary `account` of any shard is known to exist.
    pub fn is_known_account(&self, ledger: &Ledger, account: AccountId) -> bool {
        let shard = get_shard(account, ledger.config.shard_count);
        match get_asset(account) == FIRST_ASSET || shard == ledger.shard {
            true => ledger.is_known_account(account),
            false => self.get_link(ledger, shard).is_known_payee(ledger, shard, account),
        }
    }

    /// Follows a change that reconciliation has applied to the pair.
    pub fn reload_link(&mut self, ledger: &Ledger, peer: ShardId) {
        self.load_link(ledger, peer).load_pair(&ledger.outgoing[peer as usize]);
        self.changed.insert(peer);
        self.send_probe(ledger, peer);
    }

    pub fn get_quote(&self, ledger: &Ledger, peer: ShardId) -> Quote {
        let link = self.get_link(ledger, peer);
        let height = ledger.get_height();
        let auction_blocks = u64::from(link.get_base_fee(height).is_some());
        Quote {
            // Before the first auction, only the bids that wait indicate its price.
            fee: link.get_current_fee(height).max(auction_blocks * link.queue.losing_bids.median),
            expected_delay_blocks: auction_blocks
                + link.backlog.div_ceil(ledger.settings.credit_quota),
            delay_bound_blocks: ledger.limits.delay_bound_blocks,
        }
    }

    /// The first step of building an entry.
    pub fn process_feedback(&mut self, ledger: &Ledger, header: &mut Header) {
        for (peer, feedback) in std::mem::take(&mut self.feedback) {
            let (link, pair) = (&mut self.links[peer as usize], &ledger.outgoing[peer as usize]);
            link.feedback_index = None;
            if let Some(transition) = link.check_feedback(ledger, peer, &feedback) {
                header.pair_updates.push((peer, transition));
                self.send_probe(ledger, peer);
            } else if feedback.resume_count < pair.resume_count {
                // The feedback is stale, or the destination missed a resume or was rewound past it.
                self.send_probe(ledger, peer);
            } else if !link.is_halted {
                let was_timing = link.retransmitter.is_timing_round_trip();
                if link.accept_feedback(&feedback, self.nonce, ledger.get_height()) {
                    self.due.insert(peer);
                }
                if let Some(timeout) = &mut self.probe_timeout
                    && was_timing
                    && !link.retransmitter.is_timing_round_trip()
                {
                    timeout.record_round_trip(link.retransmitter.get_round_trip_blocks());
                }
            }
            self.changed.insert(peer);
            self.record_asset_accounts(ledger, peer, header);
        }
        // These arrived while the shard could not commit them.
        if header.cluster_version.is_some() {
            ledger.get_peers().for_each(|peer| self.record_asset_accounts(ledger, peer, header));
        }
    }

    /// Commits the accounts that feedback has listed, no later than any request that relies on them.
    fn record_asset_accounts(&self, ledger: &Ledger, peer: ShardId, header: &mut Header) {
        let version = header.cluster_version.unwrap_or(ledger.get_cluster_version());
        if version >= PeerAssetAccounts::FIRST_VERSION
            && let Some(accounts) = &self.get_link(ledger, peer).asset_accounts
        {
            for (asset, indexes) in ledger.assets.peer_accounts.list_missing_ranges(peer, accounts)
            {
                let (start, end) = (indexes.start, indexes.end);
                header
                    .pair_updates
                    .push((peer, PairUpdate::PeerAssetAccounts { asset, start, end }));
            }
        }
    }

    /// Decides a valid cross-shard attempt, or makes it wait.
    #[inline(always)]
    pub fn offer_attempt(
        &mut self,
        builder: &mut EntryBuilder,
        peer: ShardId,
        context: &TransferContext,
        refund_wait_blocks: u32,
    ) {
        self.changed.insert(peer);
        let rule = self.rule;
        let link = self.load_link(builder.ledger, peer);
        if rule.mode == AllocationMode::Windowless || is_injected(InjectedBug::WindowIgnored) {
            link.window.send_limit = UNLIMITED_WINDOW;
        }
        let waiting_count = link.queue.get_length();
        WindowAllocator::new(link, peer, rule, builder.ledger).offer_attempt(
            builder,
            context,
            refund_wait_blocks,
        );
        let is_waiting = link.queue.get_length() > waiting_count;
        // The destination counts an offer for the block in which its report arrives. So a charged
        // source reports as early as any other, also if it has refused the attempt.
        if is_waiting || link.get_base_fee(builder.ledger.get_height()).is_some() {
            self.due.insert(peer);
        }
        self.waiting_count += usize::from(is_waiting);
    }

    /// Returns the sequence of a sweep to `peer`, which has `admitted_count` in this entry already.
    /// Sweeps leave half of the window to the transfers.
    pub fn admit_sweep(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        admitted_count: u64,
    ) -> Option<u64> {
        self.changed.insert(peer);
        self.due.insert(peer);
        let link = self.load_link(ledger, peer);
        // A shard that was rolled back may have swept this balance before. Its destination would
        // contradict it instead of confirming.
        let is_confirmed = link.retransmitter.is_confirmed(1) && !link.is_halted;
        let is_admitted = is_confirmed && admitted_count < link.get_remaining_window();
        link.demand.count_sweep(is_admitted);
        if !is_admitted {
            return None;
        }
        link.next_send += 1;
        Some(link.next_send - 1)
    }

    /// The last step of building an entry: admits waiting attempts and records the pair updates.
    pub fn finish_entry(&mut self, builder: &mut EntryBuilder, header: &mut Header) {
        let (ledger, is_seal) = (builder.ledger, header.seal.is_some());
        if is_seal {
            self.changed.extend(self.active.take());
            self.transaction_demand.trim_capacity();
            self.probe_timeout.iter_mut().for_each(|timeout| timeout.seal_block(&ledger.limits));
        }
        if !self.transactions.is_empty() {
            if is_seal && !builder.is_disk_full {
                self.update_bids(builder);
            }
            self.serve_transactions(builder, is_seal);
        }
        for peer in self.changed.iter() {
            let link = &mut self.links[peer as usize];
            if is_seal {
                link.queue.clear_auction_result();
            }
            if link.queue.get_length() > 0 {
                self.waiting_count -= link.queue.get_length();
                WindowAllocator::new(link, peer, self.rule, ledger).serve(builder, is_seal);
                self.waiting_count += link.queue.get_length();
            }
        }
        self.shed_waiting(builder);
        for peer in self.changed.take() {
            if is_seal {
                self.seal_link(ledger, peer);
            }
            self.record_updates(ledger, peer, header);
        }
    }

    fn update_bids(&mut self, builder: &mut EntryBuilder) {
        for peer in self.changed.iter() {
            let link = &mut self.links[peer as usize];
            self.waiting_count -= link.queue.get_length();
            WindowAllocator::new(link, peer, self.rule, builder.ledger).update_bids(builder);
            self.waiting_count += link.queue.get_length();
        }
    }

    /// Returns the links that send once the entry that was just built is applied.
    pub fn take_due_links(&mut self) -> Vec<ShardId> {
        self.due.take()
    }

    /// Halves the longest queue until the total fits, so that a flood displaces only itself.
    fn shed_waiting(&mut self, builder: &mut EntryBuilder) {
        while self.waiting_count > self.waiting_count_max {
            let (peer, link) = (self.links.iter_mut())
                .max_by_key(|(peer, link)| (link.queue.get_length(), *peer))
                .expect("a shard has at least one link");
            self.waiting_count -= link.queue.get_length();
            WindowAllocator::new(link, peer, self.rule, builder.ledger).shed_half(builder);
            self.waiting_count += link.queue.get_length();
        }
    }

    pub fn get_probe_timeout_blocks(&self) -> u64 {
        self.probe_timeout.as_ref().map_or(1, ProbeTimeout::get_blocks)
    }

    fn seal_link(&mut self, ledger: &Ledger, peer: ShardId) {
        let timeout_blocks = self.get_probe_timeout_blocks();
        let link = &mut self.links[peer as usize];
        let height = ledger.get_height();
        if link.get_base_fee(height).is_some() {
            self.recent_fees.record_auction(ledger, peer, link.get_current_fee(height));
        }
        link.seal_block(height);
        link.stop_timers();
        if self.rule.mode == AllocationMode::Windowless {
            link.policy_state =
                self.rule.policy.update_state_after_seal(&link.get_load(ledger, peer));
        }
        let can_release = link.window.send_limit < UNLIMITED_WINDOW && !link.is_halted;
        if (can_release && link.release_surplus(&ledger.limits))
            || link.is_due(height, timeout_blocks)
        {
            self.due.insert(peer);
        }
    }

    fn record_updates(&mut self, ledger: &Ledger, peer: ShardId, header: &mut Header) {
        let (link, pair) = (&self.links[peer as usize], &ledger.outgoing[peer as usize]);
        let SendState { acknowledged, window, account_count, .. } = **link;
        if (acknowledged, window) != (pair.acknowledged.sequence, pair.window) {
            header.pair_updates.push((peer, PairUpdate::Outgoing { acknowledged, window }));
        }
        if account_count != pair.account_count {
            header.pair_updates.push((peer, PairUpdate::PeerAccountCount(account_count)));
        }
        if link.next_send > pair.get_next_send() {
            self.due.insert(peer);
        }
        if header.seal.is_none() || !link.is_idle() {
            self.active.insert(peer);
        }
    }

    pub fn send_deliveries(&mut self, ledger: &Ledger, peers: &[ShardId], output: &mut Output) {
        output.messages.reserve(peers.len());
        for &peer in peers {
            let link = &mut self.links[peer as usize];
            let receipt_limit = match self.rule.mode {
                AllocationMode::Windowless => {
                    let is_seal = ledger.get_stamp().height < ledger.get_height();
                    self.rule.policy.get_forward_limit(&link.get_load(ledger, peer), is_seal)
                }
                AllocationMode::Auction | AllocationMode::WindowOnly => u64::MAX,
            };
            link.transmit(ledger, peer, self.nonce, receipt_limit, output);
            self.active.insert(peer);
        }
    }
}
