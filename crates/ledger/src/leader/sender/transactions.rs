//! Admission of transactions, which take the windows of all their destinations at once.
//!
//! A transaction holds no window while it waits, so it blocks no other transaction, and only those transfers
//! that it outbids. It enters no auction, but pays each destination's current fee, up to `fee_ceiling` in total.
//! See journal/splits.md.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bursa_protocol::*;

use super::Sender;
use crate::builder::{Attempt, EntryBuilder, Role, Savepoint, TransferContext};
use crate::leader::auction::BidStatus;
use crate::leader::fair_share::assign_turns;
use crate::leader::waiting_demand::CountedDebit;
use crate::leader::window_allocator::AUCTION_COUNT_MAX;
use crate::ledger::Ledger;
use crate::transactions::decide::{
    Payment, commit_payments, list_unpaid_sources, post_payments, report_paid_transaction,
    validate_sources,
};
use crate::transactions::fees::{distribute_fee, get_fee_funds};

/// The most legs, local ones included, of all waiting transactions. One entry may save them all.
pub const WAITING_LEGS_MAX: usize = 1 << 18;

/// The most legs that wait for a congested destination, or for any once `BURST_LEGS_MAX` wait in
/// total, so that a congested or silent one leaves room for the others.
const DESTINATION_LEGS_MAX: usize = 1 << 12;

/// A payer with fewer waiting legs than this may exceed `DESTINATION_LEGS_MAX` by as much again, so
/// that a flooding payer does not block it.
const LIGHT_PAYER_LEGS_MAX: u64 = 4 * LEG_COUNT_MAX as u64;

const BURST_LEGS_MAX: usize = WAITING_LEGS_MAX - DESTINATION_LEGS_MAX * LEG_COUNT_MAX;

/// How many grants one transaction may add up. The unused grants of all sources then stay within about
/// one quota, which the destination's budget has to spare. See journal/bugs/wide-split-starves.md.
const ACCUMULATED_GRANTS_MAX: u64 = 2;

#[derive(Clone, Debug)]
pub struct WaitingTransaction {
    attempt: Attempt,
    /// Empty unless a recovery has restored only those.
    paid_records: Vec<DetailedRecord>,
    unpaid_leg_count: usize,
    arrival_height: u64,
    /// The number of payments to each other shard, when the transaction was last found funded.
    leg_counts: LegCounts,
    /// Of the asset in which it pays its fee.
    fee_scale: FeeScale,
    /// Empty unless its legs were counted as demand: each payer's first payment, with that payer's total.
    counted_debits: Vec<Transfer>,
    /// If present, its legs to the other destinations count as demand only once it is saved.
    bottleneck: Option<ShardId>,
    /// By destination, the probe whose feedback has an account count from after the arrival.
    probes: BTreeMap<ShardId, u64>,
    /// The destination that it waits for.
    blocker: Option<(ShardId, Blocker)>,
}

/// A number of payments for each destination, by ascending destination.
#[derive(Clone, Debug, Default)]
struct LegCounts(Vec<(ShardId, u64)>);

impl LegCounts {
    fn count_leg(&mut self, destination: ShardId) {
        match self.0.binary_search_by_key(&destination, |&(peer, _)| peer) {
            Ok(index) => self.0[index].1 += 1,
            Err(index) => self.0.insert(index, (destination, 1)),
        }
    }

    fn iter(&self) -> impl Iterator<Item = (ShardId, u64)> + Clone {
        self.0.iter().copied()
    }

    fn get_count(&self, destination: ShardId) -> u64 {
        self.iter().find(|&(peer, _)| peer == destination).map_or(0, |(_, count)| count)
    }

    fn get_total(&self) -> u64 {
        self.iter().map(|(_, count)| count).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Blocker {
    Probe,
    Window,
    /// The destination is congested, so its window is allocated only at a seal.
    Seal,
    /// As `Seal`, and this seal's auctions leave their windows for the next one.
    Accumulation,
}

/// Why a transaction is not saved now.
enum Obstacle {
    Reject(RejectReason),
    Refuse(RetryReason, Amount),
    Wait(ShardId, Blocker),
}

/// The windows that one pass over the waiting transactions leaves to the waiting transfers.
#[derive(Default)]
struct Turn {
    is_seal: bool,
    reserved_windows: BTreeMap<ShardId, u64>,
    /// By destination, the bids of the transfers that would fill its window, highest first.
    highest_bids: BTreeMap<ShardId, Vec<Amount>>,
}

/// Orders `transactions` by bid per leg. Equal bids that wait for one destination take turns by payer.
fn sort_by_priority(
    transactions: Vec<WaitingTransaction>,
    fee_ceiling: Amount,
) -> Vec<WaitingTransaction> {
    let get_bid = |transaction: &WaitingTransaction| match transaction
        .fee_scale
        .to_price(transaction.attempt.transfer.max_fee)
    {
        bid if bid >= fee_ceiling => fee_ceiling,
        bid => bid / transaction.leg_counts.get_total().max(1),
    };
    let turns = Vec::from_iter(assign_turns(transactions.iter().map(|transaction| {
        (
            get_bid(transaction),
            transaction.blocker.map(|(peer, _)| peer),
            transaction.attempt.transfer.from,
        )
    })));
    let mut transactions = Vec::from_iter(transactions.into_iter().zip(turns));
    transactions.sort_by_cached_key(|(transaction, turn)| (Reverse(get_bid(transaction)), *turn));
    transactions.into_iter().map(|(transaction, _)| transaction).collect()
}

impl Sender {
    /// Decides a new transaction, or makes it wait.
    #[inline(never)]
    pub fn offer_transaction(&mut self, builder: &mut EntryBuilder, context: &TransferContext) {
        let (leg_counts, probes) = Default::default();
        let arrival_height = builder.ledger.get_height();
        let paid_records = context.get_paid_records().to_vec();
        let transaction = WaitingTransaction {
            attempt: context.attempt,
            paid_records,
            unpaid_leg_count: 0,
            arrival_height,
            leg_counts,
            fee_scale: builder.ledger.get_fee_scale(context.attempt.transfer.from),
            counted_debits: Vec::new(),
            bottleneck: None,
            probes,
            blocker: None,
        };
        self.decide_transaction(builder, context, transaction, None);
    }

    /// Decides the waiting transactions that can be decided in this entry.
    pub(super) fn serve_transactions(&mut self, builder: &mut EntryBuilder, is_seal: bool) {
        let is_disk_full = builder.is_disk_full;
        let mut waiting = std::mem::take(&mut self.transactions);
        let is_due = |transaction: &mut WaitingTransaction| {
            is_seal || is_disk_full || self.is_unblocked(transaction)
        };
        let due = Vec::from_iter(waiting.extract_if(.., is_due));
        self.transactions = waiting;
        let due = sort_by_priority(due, builder.ledger.settings.target.fee_ceiling);
        for transaction in &due {
            for (peer, count) in transaction.leg_counts.iter() {
                self.links[peer as usize].waiting_leg_count -= count;
                let key = (peer, transaction.attempt.transfer.from);
                let payer_count =
                    self.payer_leg_counts.get_mut(&key).expect("the transaction waited");
                *payer_count -= count;
                if *payer_count == 0 {
                    self.payer_leg_counts.remove(&key);
                }
            }
            self.unpaid_leg_count -= transaction.unpaid_leg_count;
            for debit in &transaction.counted_debits {
                self.transaction_demand
                    .remove_attempt(debit, Some(CountedDebit::from_amount(debit.amount)));
            }
        }
        let mut turn = Turn { is_seal, ..Turn::default() };
        builder.deduplicate_with_records(
            &due,
            |transaction| &transaction.attempt,
            |transaction| &transaction.paid_records,
            |builder, transaction, context| match is_disk_full {
                true => builder.refuse(&transaction.attempt, RetryReason::DiskFull, 0),
                false => {
                    self.decide_transaction(builder, context, transaction.clone(), Some(&mut turn))
                }
            },
        );
    }

    fn is_unblocked(&self, transaction: &WaitingTransaction) -> bool {
        transaction.blocker.is_none_or(|(peer, blocker)| {
            let link = &self.links[peer as usize];
            link.is_halted
                || match blocker {
                    Blocker::Probe => self.is_confirmed(peer, transaction.probes[&peer]),
                    Blocker::Window => {
                        link.get_remaining_window() >= transaction.leg_counts.get_count(peer)
                    }
                    Blocker::Seal | Blocker::Accumulation => false,
                }
        })
    }

    /// `turn` is absent for a new transaction.
    fn decide_transaction(
        &mut self,
        builder: &mut EntryBuilder,
        context: &TransferContext,
        mut transaction: WaitingTransaction,
        mut turn: Option<&mut Turn>,
    ) {
        let (attempt, mut legs) = (transaction.attempt, list_unpaid_sources(builder, context));
        transaction.unpaid_leg_count = legs.len();
        match self.pay_legs(builder, context, &mut transaction, &mut legs, turn.as_deref_mut()) {
            Ok(()) => report_paid_transaction(builder, context, &legs),
            Err(Obstacle::Reject(reason)) => builder.reject(context, reason),
            Err(Obstacle::Refuse(reason, fee)) => builder.refuse(&attempt, reason, fee),
            Err(Obstacle::Wait(peer, blocker)) => {
                transaction.blocker = Some((peer, blocker));
                let is_seal = turn.is_some_and(|turn| turn.is_seal);
                match self.find_refusal(builder.ledger, &transaction, peer, is_seal) {
                    Some(reason) => {
                        let price = self.get_transaction_price(builder.ledger, &transaction);
                        builder.refuse(&attempt, reason, transaction.fee_scale.to_fee(price));
                    }
                    None => {
                        if blocker == Blocker::Accumulation {
                            for (peer, _) in transaction.leg_counts.iter() {
                                self.links[peer as usize].accumulation_height =
                                    Some(builder.ledger.get_height());
                            }
                        }
                        self.push_transaction(transaction)
                    }
                }
            }
        }
    }

    /// Pays `legs`, each cross-shard one with its fee and its sequence, or else changes no window and
    /// no balance.
    fn pay_legs(
        &mut self,
        builder: &mut EntryBuilder,
        context: &TransferContext,
        transaction: &mut WaitingTransaction,
        legs: &mut Vec<Payment>,
        turn: Option<&mut Turn>,
    ) -> Result<(), Obstacle> {
        let (ledger, transfer) = (builder.ledger, transaction.attempt.transfer);
        validate_sources(builder, context, legs).map_err(Obstacle::Reject)?;
        self.verify_payees(ledger, transaction, legs)?;
        let mut savepoint = post_payments(builder, context, legs).map_err(Obstacle::Reject)?;
        let is_remote = |leg: &&Payment| leg.destination != ledger.shard;
        // The balances decide which sources pay, so the counts may have changed during a wait.
        let is_new = std::mem::take(&mut transaction.leg_counts).0.is_empty();
        let Some(first_remote) = legs.iter().find(is_remote) else {
            commit_payments(savepoint, legs, ledger.shard);
            return Ok(());
        };
        transaction.fee_scale = ledger.get_fee_scale(first_remote.transfer.from);
        let fee_max = get_fee_funds(legs, ledger.shard).min(transfer.max_fee);
        let (price_max, height) = (transaction.fee_scale.to_price(fee_max), ledger.get_height());
        for leg in legs.iter().filter(is_remote) {
            transaction.leg_counts.count_leg(leg.destination);
        }
        if is_new {
            transaction.counted_debits = self.list_new_debits(&mut savepoint, context, legs);
            self.count_offer(ledger, transaction, legs, price_max);
        }
        self.changed.extend(transaction.leg_counts.iter().map(|(peer, _)| peer));
        let price = self.get_transaction_price(ledger, transaction);
        let fee = transaction.fee_scale.to_fee(price);
        if price > price_max {
            return Err(Obstacle::Refuse(RetryReason::FeeTooLow, fee));
        }
        self.check_windows(ledger, transaction, price_max, turn)?;
        self.count_legs(height, transaction, |peer| {
            transaction.bottleneck.is_some_and(|it| it != peer)
        });
        let get_fee =
            |peer| transaction.fee_scale.to_fee(self.links[peer as usize].get_current_fee(height));
        distribute_fee(legs, ledger.shard, fee, get_fee);
        for leg in legs.iter_mut().filter(|leg| leg.destination != ledger.shard) {
            let link = &mut self.links[leg.destination as usize];
            leg.sequence = link.next_send;
            link.next_send += 1;
        }
        commit_payments(savepoint, legs, ledger.shard);
        Ok(())
    }

    /// Returns the `counted_debits` of the posted `legs`. They are empty for a resend, and if a payer
    /// could not also pay its waiting transactions.
    fn list_new_debits(
        &self,
        savepoint: &mut Savepoint,
        context: &TransferContext,
        legs: &[Payment],
    ) -> Vec<Transfer> {
        let is_capture = matches!(context.role, Role::Transaction { hold_ending: Some(_), .. });
        let mut debits: Vec<Transfer> = Vec::new();
        for (index, &Payment { transfer, spare_balance, .. }) in legs.iter().enumerate() {
            if let Some(debit) = debits.iter_mut().find(|debit| debit.from == transfer.from) {
                debit.amount = debit.amount.saturating_add(transfer.amount);
                continue;
            }
            let can_pay = |waiting_amount| {
                // The waiting transactions may fund this payer in the same way.
                let is_funded_by_leg =
                    legs[..index].iter().any(|it| it.transfer.to == transfer.from);
                (is_funded_by_leg || waiting_amount <= spare_balance)
                    && (is_capture
                        || waiting_amount <= savepoint.get_remaining_limit(transfer.from))
            };
            if self.transaction_demand.get_status(&transfer, can_pay) != BidStatus::Funded {
                return Vec::new();
            }
            debits.push(transfer);
        }
        debits
    }

    /// Counts a transaction that is found funded for the first time.
    fn count_offer(
        &mut self,
        ledger: &Ledger,
        transaction: &mut WaitingTransaction,
        legs: &[Payment],
        price_max: Amount,
    ) {
        let height = ledger.get_height();
        for leg in legs.iter().filter(|leg| leg.destination != ledger.shard) {
            // A transaction is never exempt, but a flood of them must leave the other transfers light.
            let link = &mut self.links[leg.destination as usize];
            if link.get_base_fee(height).is_some() || link.get_free_window() == 0 {
                link.get_flood_filter(ledger).count_offer(leg.transfer.from, leg.transfer.to);
            }
        }
        if !transaction.counted_debits.is_empty() {
            transaction.bottleneck = self.find_bottleneck(ledger, transaction, price_max);
            self.count_legs(height, transaction, |peer| {
                transaction.bottleneck.is_none_or(|it| it == peer)
            });
        }
    }

    /// Returns the only destination at which `transaction` is demand until it is saved, or `None` if none
    /// is congested. Otherwise a refused transaction would congest shards that never get its legs.
    fn find_bottleneck(
        &self,
        ledger: &Ledger,
        transaction: &WaitingTransaction,
        price_max: Amount,
    ) -> Option<ShardId> {
        let height = ledger.get_height();
        let links =
            transaction.leg_counts.iter().map(|(peer, _)| (peer, &self.links[peer as usize]));
        links.clone().find_map(|(_, link)| link.get_base_fee(height))?;
        let is_fee_too_low = self.get_transaction_price(ledger, transaction) > price_max;
        let candidates =
            links.filter(|(_, link)| !is_fee_too_low || link.get_current_fee(height) > 0);
        // A fee does not identify it: unused window accumulates at every other destination.
        let bottleneck = candidates.min_by_key(|(peer, link)| {
            link.get_free_window() / transaction.leg_counts.get_count(*peer)
        });
        bottleneck.map(|(peer, _)| peer)
    }

    /// Counts the legs to each destination that `is_counted` selects as demand, and reports them.
    fn count_legs(
        &mut self,
        height: u64,
        transaction: &WaitingTransaction,
        is_counted: impl Fn(ShardId) -> bool,
    ) {
        for (peer, count) in transaction.leg_counts.iter().filter(|&(peer, _)| is_counted(peer)) {
            let demand = &mut self.links[peer as usize].demand;
            (0..count).for_each(|_| demand.count_offer(height, transaction.arrival_height));
            self.due.insert(peer);
        }
    }

    /// Rejects a payee only on an account count that was read after the transaction arrived.
    fn verify_payees(
        &mut self,
        ledger: &Ledger,
        transaction: &mut WaitingTransaction,
        legs: &[Payment],
    ) -> Result<(), Obstacle> {
        let mut result = Ok(());
        for &Payment { destination: peer, transfer: Transfer { to, .. }, .. } in legs {
            let link = self.load_link(ledger, peer);
            if peer == ledger.shard {
                ledger
                    .accounts
                    .get_balance(to)
                    .ok_or(Obstacle::Reject(RejectReason::UnknownAccount))?;
            } else if link.is_halted || link.is_unavailable(ledger) {
                return Err(Obstacle::Refuse(RetryReason::DestinationUnavailable, 0));
            } else if !link.is_known_payee(ledger, peer, to) {
                let probe_number = *transaction
                    .probes
                    .entry(peer)
                    .or_insert_with(|| self.send_probe(ledger, peer));
                if to >= ACCOUNT_ID_END || self.is_confirmed(peer, probe_number) {
                    return Err(Obstacle::Reject(RejectReason::UnknownAccount));
                }
                result = Err(Obstacle::Wait(peer, Blocker::Probe));
            }
        }
        result
    }

    fn get_transaction_price(&self, ledger: &Ledger, transaction: &WaitingTransaction) -> Amount {
        let get_fee = |(peer, count): (ShardId, u64)| {
            self.links[peer as usize].get_current_fee(ledger.get_height()).saturating_mul(count)
        };
        let total_fee = transaction.leg_counts.iter().map(get_fee).fold(0, Amount::saturating_add);
        total_fee.min(ledger.settings.target.fee_ceiling)
    }

    /// Returns the current fee of `peer`, plus each cross-shard leg's share of the rest of `price_max`.
    /// `price_max` must cover the transaction's current fee.
    fn get_leg_bid(
        &self,
        ledger: &Ledger,
        transaction: &WaitingTransaction,
        price_max: Amount,
        peer: ShardId,
    ) -> Amount {
        if price_max >= ledger.settings.target.fee_ceiling {
            return price_max;
        }
        let surplus = price_max - self.get_transaction_price(ledger, transaction);
        self.links[peer as usize].get_current_fee(ledger.get_height())
            + surplus / transaction.leg_counts.get_total()
    }

    /// A new transaction overtakes no waiting transfer. One that has waited leaves them half of the
    /// window, except in every other block, since a small window may have no room for both. At an
    /// auction it also leaves room for every transfer with a higher bid.
    fn check_windows(
        &self,
        ledger: &Ledger,
        transaction: &WaitingTransaction,
        price_max: Amount,
        mut turn: Option<&mut Turn>,
    ) -> Result<(), Obstacle> {
        let (height, mut result) = (ledger.get_height(), Ok(()));
        let is_seal = turn.as_ref().is_some_and(|turn| turn.is_seal);
        if is_seal && let Some(peer) = self.find_accumulating_peer(ledger, transaction, price_max) {
            return Err(Obstacle::Wait(peer, Blocker::Accumulation));
        }
        let has_accumulated = matches!(transaction.blocker, Some((_, Blocker::Accumulation)));
        for (peer, leg_count) in transaction.leg_counts.iter() {
            let link = &self.links[peer as usize];
            let (window, waiting_count) =
                (link.get_free_window(), link.queue.get_waiting_count() as u64);
            let reserved_window = match &mut turn {
                None if waiting_count > 0 => window,
                None => 0,
                Some(_) if has_accumulated => 0,
                Some(turn) => *turn.reserved_windows.entry(peer).or_insert_with(|| {
                    let limit = if height.is_multiple_of(2) {
                        window.saturating_sub(leg_count)
                    } else {
                        window
                    };
                    waiting_count.min(window.div_ceil(2)).min(limit)
                }),
            };
            let is_congested = link.get_base_fee(height).is_some();
            let higher_bid_count = match &mut turn {
                Some(turn) if turn.is_seal && is_congested => {
                    let bids = turn.highest_bids.entry(peer).or_insert_with(|| {
                        link.queue.get_funded_bids().take(window as usize).collect()
                    });
                    let leg_bid = self.get_leg_bid(ledger, transaction, price_max, peer);
                    bids.partition_point(|&bid| bid > leg_bid) as u64
                }
                _ => 0,
            };
            let is_blocked = window < reserved_window.max(higher_bid_count) + leg_count;
            if is_congested && (is_blocked || !is_seal) {
                return Err(Obstacle::Wait(peer, Blocker::Seal));
            } else if is_blocked {
                result = Err(Obstacle::Wait(peer, Blocker::Window));
            }
        }
        result
    }

    /// Returns a congested destination whose window is too small for `transaction`, if it outbids every
    /// transfer to its congested destinations, and two grants of each would cover its legs.
    fn find_accumulating_peer(
        &self,
        ledger: &Ledger,
        transaction: &WaitingTransaction,
        price_max: Amount,
    ) -> Option<ShardId> {
        let mut accumulating_peer = None;
        for (peer, leg_count) in transaction.leg_counts.iter() {
            let link = &self.links[peer as usize];
            if link.get_base_fee(ledger.get_height()).is_none() {
                continue;
            }
            let (window, leg_bid) =
                (link.get_free_window(), self.get_leg_bid(ledger, transaction, price_max, peer));
            if window * ACCUMULATED_GRANTS_MAX < leg_count
                || link.queue.get_funded_bids().next().is_some_and(|bid| bid >= leg_bid)
            {
                return None;
            }
            accumulating_peer = accumulating_peer.or((window < leg_count).then_some(peer));
        }
        accumulating_peer
    }

    /// Returns why `transaction` may not wait for `peer`, or no longer.
    fn find_refusal(
        &self,
        ledger: &Ledger,
        transaction: &WaitingTransaction,
        peer: ShardId,
        is_seal: bool,
    ) -> Option<RetryReason> {
        let (link, height, limits) =
            (&self.links[peer as usize], ledger.get_height(), &ledger.limits);
        let timeout_blocks = match transaction.blocker {
            Some((_, Blocker::Seal)) => u64::from(AUCTION_COUNT_MAX) - 1,
            // One more seal, since grants vary.
            Some((_, Blocker::Accumulation)) => ACCUMULATED_GRANTS_MAX,
            _ => limits.wait_timeout_blocks,
        };
        let silence_blocks = link.retransmitter.get_silence_blocks(height);
        let is_destination_limited =
            link.get_base_fee(height).is_some() || self.unpaid_leg_count >= BURST_LEGS_MAX;
        let payer_count = self.payer_leg_counts.get(&(peer, transaction.attempt.transfer.from));
        let is_light = payer_count.is_none_or(|&count| count < LIGHT_PAYER_LEGS_MAX);
        let leg_count_max = DESTINATION_LEGS_MAX << u32::from(is_light);
        let is_refused = is_seal && height - transaction.arrival_height >= timeout_blocks
            || self.unpaid_leg_count + transaction.unpaid_leg_count > WAITING_LEGS_MAX
            || is_destination_limited && link.waiting_leg_count >= leg_count_max as u64;
        is_refused.then_some(match silence_blocks > limits.round_trip_blocks {
            true => RetryReason::DestinationUnavailable,
            false => RetryReason::Congested,
        })
    }

    fn push_transaction(&mut self, transaction: WaitingTransaction) {
        for (peer, count) in transaction.leg_counts.iter() {
            let link = &mut self.links[peer as usize];
            link.waiting_leg_count += count;
            *self.payer_leg_counts.entry((peer, transaction.attempt.transfer.from)).or_default() +=
                count;
            // A congested destination hears of the request for window at the seal.
            if link.get_remaining_window() < count
                && link.get_base_fee(transaction.arrival_height).is_none()
            {
                self.due.insert(peer);
            }
        }
        for debit in &transaction.counted_debits {
            self.transaction_demand
                .add_attempt(debit, Some(CountedDebit::from_amount(debit.amount)));
        }
        self.unpaid_leg_count += transaction.unpaid_leg_count;
        self.transactions.push(transaction);
    }
}
