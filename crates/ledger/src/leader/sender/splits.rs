//! Admission of splits, which take the windows of all their destinations at once.
//!
//! A split holds no window while it waits, so it can block neither another split nor a transfer.
//! It enters no auction, but pays each destination's current fee, up to `fee_ceiling` in total.
//! See journal/splits.md.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bursa_protocol::*;

use super::Sender;
use crate::builder::{Attempt, EntryBuilder, TransferContext};
use crate::leader::auction::BidStatus;
use crate::leader::fair_share::assign_turns;
use crate::leader::window_allocator::AUCTION_COUNT_MAX;
use crate::ledger::Ledger;
use crate::splits::decide::{
    UnpaidLeg, commit_legs, deduplicate_splits, get_unpaid_legs, post_legs, report_paid_split,
};

/// The most legs, local ones included, of all waiting splits. One entry may save them all.
pub const WAITING_LEGS_MAX: usize = 1 << 18;

/// The most legs that wait for a congested destination, or for any once `BURST_LEGS_MAX` wait in
/// total, so that a congested or silent one leaves room for the others.
const DESTINATION_LEGS_MAX: usize = 1 << 12;

/// A payer with fewer waiting legs than this may exceed `DESTINATION_LEGS_MAX` by as much again, so
/// that a flooding payer does not block it.
const LIGHT_PAYER_LEGS_MAX: u64 = 4 * LEG_COUNT_MAX as u64;

const BURST_LEGS_MAX: usize = WAITING_LEGS_MAX - DESTINATION_LEGS_MAX * LEG_COUNT_MAX;

#[derive(Clone, Debug)]
pub struct WaitingSplit {
    attempt: Attempt,
    /// Empty unless a recovery has restored only those.
    paid_legs: Vec<DetailedRecord>,
    unpaid_leg_count: usize,
    arrival_height: u64,
    /// The number of legs to each other shard. Empty until the split has been found funded.
    leg_counts: BTreeMap<ShardId, u64>,
    /// Present if its legs were counted as demand.
    counted_amount: Option<Amount>,
    /// If present, its legs to the other destinations count as demand only once it is saved.
    bottleneck: Option<ShardId>,
    /// By destination, the probe whose feedback has an account count from after the arrival.
    probes: BTreeMap<ShardId, u64>,
    /// The destination that it waits for.
    blocker: Option<(ShardId, Blocker)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Blocker {
    Probe,
    Window,
    /// The destination is congested, so its window is allocated only at a seal.
    Seal,
}

/// Why a split is not saved now.
enum Obstacle {
    Reject(RejectReason),
    Refuse(RetryReason, Amount),
    Wait(ShardId, Blocker),
}

/// The windows that one pass over the waiting splits leaves to the waiting transfers.
#[derive(Default)]
struct Turn {
    is_seal: bool,
    reserved_windows: BTreeMap<ShardId, u64>,
    /// By destination, the bids of the transfers that would fill its window, highest first.
    highest_bids: BTreeMap<ShardId, Vec<Amount>>,
}

/// Orders `splits` by bid per leg. Equal bids that wait for one destination take turns by payer.
fn sort_by_priority(splits: Vec<WaitingSplit>, fee_ceiling: Amount) -> Vec<WaitingSplit> {
    let get_bid = |split: &WaitingSplit| match split.attempt.transfer.max_fee {
        bid if bid >= fee_ceiling => fee_ceiling,
        bid => bid / split.leg_counts.values().sum::<u64>().max(1),
    };
    let turns = Vec::from_iter(assign_turns(splits.iter().map(|split| {
        (get_bid(split), split.blocker.map(|(peer, _)| peer), split.attempt.transfer.from)
    })));
    let mut splits = Vec::from_iter(splits.into_iter().zip(turns));
    splits.sort_by_cached_key(|(split, turn)| (Reverse(get_bid(split)), *turn));
    splits.into_iter().map(|(split, _)| split).collect()
}

impl Sender {
    /// Decides a new split, or makes it wait.
    #[inline(never)]
    pub fn offer_split(&mut self, builder: &mut EntryBuilder, context: &TransferContext) {
        let (leg_counts, probes) = Default::default();
        let arrival_height = builder.ledger.get_height();
        let paid_legs = context.get_paid_legs().to_vec();
        let split = WaitingSplit {
            attempt: context.attempt,
            paid_legs,
            unpaid_leg_count: 0,
            arrival_height,
            leg_counts,
            counted_amount: None,
            bottleneck: None,
            probes,
            blocker: None,
        };
        self.decide_split(builder, context, split, None);
    }

    /// Decides the waiting splits that can be decided in this entry.
    pub(super) fn serve_splits(&mut self, builder: &mut EntryBuilder, is_seal: bool) {
        let is_disk_full = builder.is_disk_full;
        let mut waiting = std::mem::take(&mut self.splits);
        let is_due = |split: &mut WaitingSplit| is_seal || is_disk_full || self.is_unblocked(split);
        let due = Vec::from_iter(waiting.extract_if(.., is_due));
        self.splits = waiting;
        let due = sort_by_priority(due, builder.ledger.config.fee_ceiling);
        for split in &due {
            for (&peer, count) in &split.leg_counts {
                self.links[peer as usize].waiting_leg_count -= count;
                let key = (peer, split.attempt.transfer.from);
                let payer_count = self.payer_leg_counts.get_mut(&key).expect("the split waited");
                *payer_count -= count;
                if *payer_count == 0 {
                    self.payer_leg_counts.remove(&key);
                }
            }
            self.unpaid_leg_count -= split.unpaid_leg_count;
            self.split_demand.remove_attempt(&split.attempt.transfer, split.counted_amount);
        }
        let mut turn = Turn { is_seal, ..Turn::default() };
        let splits = Vec::from_iter(due.iter().map(|split| (split.attempt, &split.paid_legs[..])));
        deduplicate_splits(builder, &splits, |builder, index, context| match is_disk_full {
            true => builder.refuse(&due[index].attempt, RetryReason::DiskFull, 0),
            false => self.decide_split(builder, context, due[index].clone(), Some(&mut turn)),
        });
    }

    fn is_unblocked(&self, split: &WaitingSplit) -> bool {
        split.blocker.is_none_or(|(peer, blocker)| {
            let link = &self.links[peer as usize];
            link.is_halted
                || match blocker {
                    Blocker::Probe => self.is_confirmed(peer, split.probes[&peer]),
                    Blocker::Window => link.get_remaining_window() >= split.leg_counts[&peer],
                    Blocker::Seal => false,
                }
        })
    }

    /// `turn` is absent for a new split.
    fn decide_split(
        &mut self,
        builder: &mut EntryBuilder,
        context: &TransferContext,
        mut split: WaitingSplit,
        mut turn: Option<&mut Turn>,
    ) {
        let (attempt, mut legs) = (split.attempt, get_unpaid_legs(builder, context));
        match self.pay_legs(builder, context, &mut split, &mut legs, turn.as_deref_mut()) {
            Ok(()) => report_paid_split(builder, context, &legs),
            Err(Obstacle::Reject(reason)) => builder.reject(context, reason),
            Err(Obstacle::Refuse(reason, fee)) => builder.refuse(&attempt, reason, fee),
            Err(Obstacle::Wait(peer, blocker)) => {
                split.blocker = Some((peer, blocker));
                split.unpaid_leg_count = legs.len();
                let is_seal = turn.is_some_and(|turn| turn.is_seal);
                match self.find_refusal(builder.ledger, &split, peer, is_seal) {
                    Some(reason) => {
                        let fee = self.get_split_fee(builder.ledger, &split);
                        builder.refuse(&attempt, reason, fee);
                    }
                    None => self.push_split(split),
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
        split: &mut WaitingSplit,
        legs: &mut [UnpaidLeg],
        turn: Option<&mut Turn>,
    ) -> Result<(), Obstacle> {
        let (ledger, transfer) = (builder.ledger, split.attempt.transfer);
        let transfers = legs.iter().map(|leg| &leg.transfer).chain([&transfer]);
        if let Some(reason) = transfers.filter_map(|it| builder.rules.validate(it).err()).min() {
            return Err(Obstacle::Reject(reason));
        }
        self.verify_payees(ledger, split, legs)?;
        let amount = legs.iter().map(|leg| leg.transfer.amount).sum();
        let (savepoint, funds) = post_legs(builder, context, legs).map_err(Obstacle::Reject)?;
        let fee_max = funds.remaining_balance.min(transfer.max_fee);
        let is_remote = |leg: &&mut UnpaidLeg| leg.destination != ledger.shard;
        let height = ledger.get_height();
        if split.leg_counts.is_empty() {
            let is_demand = self.split_demand.get_status(&transfer, funds) == BidStatus::Funded;
            split.counted_amount = is_demand.then_some(amount);
            for leg in legs.iter_mut().filter(is_remote) {
                *split.leg_counts.entry(leg.destination).or_default() += 1;
                // A split is never exempt, but a flood of them must leave the other transfers light.
                let link = &mut self.links[leg.destination as usize];
                if link.get_base_fee(height).is_some() || link.get_free_window() == 0 {
                    link.get_flood_filter(ledger).count_offer(transfer.from, leg.transfer.to);
                }
            }
            if is_demand {
                split.bottleneck = self.find_bottleneck(ledger, split, fee_max);
                self.count_legs(height, split, |peer| split.bottleneck.is_none_or(|it| it == peer));
            }
        }
        self.changed.extend(split.leg_counts.keys().copied());
        let fee = self.get_split_fee(ledger, split);
        if fee > fee_max {
            return Err(Obstacle::Refuse(RetryReason::FeeTooLow, fee));
        }
        self.check_windows(ledger, split, fee_max, turn)?;
        self.count_legs(height, split, |peer| split.bottleneck.is_some_and(|it| it != peer));
        let mut remaining_fee = fee;
        for leg in legs.iter_mut().filter(is_remote) {
            let link = &mut self.links[leg.destination as usize];
            leg.fee = link.get_current_fee(height).min(remaining_fee);
            remaining_fee -= leg.fee;
            leg.sequence = link.next_send;
            link.next_send += 1;
        }
        commit_legs(savepoint, legs, ledger.shard);
        Ok(())
    }

    /// Returns the only destination at which `split` is demand until it is saved, or `None` if none
    /// is congested. Otherwise a refused split would congest shards that never get its legs.
    fn find_bottleneck(
        &self,
        ledger: &Ledger,
        split: &WaitingSplit,
        fee_max: Amount,
    ) -> Option<ShardId> {
        let height = ledger.get_height();
        let links = split.leg_counts.keys().map(|&peer| (peer, &self.links[peer as usize]));
        links.clone().find_map(|(_, link)| link.get_base_fee(height))?;
        let is_fee_too_low = self.get_split_fee(ledger, split) > fee_max;
        let candidates =
            links.filter(|(_, link)| !is_fee_too_low || link.get_current_fee(height) > 0);
        // A fee does not identify it: unused window accumulates at every other destination.
        let bottleneck =
            candidates.min_by_key(|(peer, link)| link.get_free_window() / split.leg_counts[peer]);
        bottleneck.map(|(peer, _)| peer)
    }

    /// Counts the legs to each destination that `is_counted` selects as demand, and reports them.
    fn count_legs(
        &mut self,
        height: u64,
        split: &WaitingSplit,
        is_counted: impl Fn(ShardId) -> bool,
    ) {
        for (&peer, &count) in split.leg_counts.iter().filter(|&(&peer, _)| is_counted(peer)) {
            let demand = &mut self.links[peer as usize].demand;
            (0..count).for_each(|_| demand.count_offer(height, split.arrival_height));
            self.due.insert(peer);
        }
    }

    /// Rejects a payee only on an account count that was read after the split arrived.
    fn verify_payees(
        &mut self,
        ledger: &Ledger,
        split: &mut WaitingSplit,
        legs: &[UnpaidLeg],
    ) -> Result<(), Obstacle> {
        let mut result = Ok(());
        for &UnpaidLeg { destination: peer, transfer: Transfer { to, .. }, .. } in legs {
            let link = &self.links[peer as usize];
            if peer == ledger.shard {
                ledger
                    .accounts
                    .get_balance(to)
                    .ok_or(Obstacle::Reject(RejectReason::UnknownAccount))?;
            } else if link.is_halted || link.is_unavailable(ledger) {
                return Err(Obstacle::Refuse(RetryReason::DestinationUnavailable, 0));
            } else if !link.is_known_payee(ledger, peer, to) {
                let probe_number =
                    *split.probes.entry(peer).or_insert_with(|| self.send_probe(peer));
                if to >= ACCOUNT_ID_END || self.is_confirmed(peer, probe_number) {
                    return Err(Obstacle::Reject(RejectReason::UnknownAccount));
                }
                result = Err(Obstacle::Wait(peer, Blocker::Probe));
            }
        }
        result
    }

    fn get_split_fee(&self, ledger: &Ledger, split: &WaitingSplit) -> Amount {
        let get_fee = |(&peer, count): (&ShardId, &u64)| {
            self.links[peer as usize].get_current_fee(ledger.get_height()).saturating_mul(*count)
        };
        let total_fee = split.leg_counts.iter().map(get_fee).fold(0, Amount::saturating_add);
        total_fee.min(ledger.config.fee_ceiling)
    }

    /// Returns the current fee of `peer`, plus each cross-shard leg's share of the rest of `fee_max`.
    /// `fee_max` must cover the split's current fee.
    fn get_leg_bid(
        &self,
        ledger: &Ledger,
        split: &WaitingSplit,
        fee_max: Amount,
        peer: ShardId,
    ) -> Amount {
        if fee_max >= ledger.config.fee_ceiling {
            return fee_max;
        }
        let surplus = fee_max - self.get_split_fee(ledger, split);
        self.links[peer as usize].get_current_fee(ledger.get_height())
            + surplus / split.leg_counts.values().sum::<u64>()
    }

    /// A new split overtakes no waiting transfer. One that has waited leaves them half of the
    /// window, except in every other block, since a small window may have no room for both. At an
    /// auction it also leaves room for every transfer with a higher bid.
    fn check_windows(
        &self,
        ledger: &Ledger,
        split: &WaitingSplit,
        fee_max: Amount,
        mut turn: Option<&mut Turn>,
    ) -> Result<(), Obstacle> {
        let (height, mut result) = (ledger.get_height(), Ok(()));
        for (&peer, &leg_count) in &split.leg_counts {
            let link = &self.links[peer as usize];
            let (window, waiting_count) =
                (link.get_free_window(), link.queue.get_waiting_count() as u64);
            let reserved_window = match &mut turn {
                None if waiting_count > 0 => window,
                None => 0,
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
                    let leg_bid = self.get_leg_bid(ledger, split, fee_max, peer);
                    bids.partition_point(|&bid| bid > leg_bid) as u64
                }
                _ => 0,
            };
            let is_blocked = window < reserved_window.max(higher_bid_count) + leg_count;
            if is_congested && (is_blocked || !turn.as_ref().is_some_and(|turn| turn.is_seal)) {
                return Err(Obstacle::Wait(peer, Blocker::Seal));
            } else if is_blocked {
                result = Err(Obstacle::Wait(peer, Blocker::Window));
            }
        }
        result
    }

    /// Returns why `split` may not wait for `peer`, or no longer.
    fn find_refusal(
        &self,
        ledger: &Ledger,
        split: &WaitingSplit,
        peer: ShardId,
        is_seal: bool,
    ) -> Option<RetryReason> {
        let (link, height, limits) =
            (&self.links[peer as usize], ledger.get_height(), &ledger.limits);
        let timeout_blocks = match split.blocker {
            Some((_, Blocker::Seal)) => AUCTION_COUNT_MAX - 1,
            _ => limits.wait_timeout_blocks,
        };
        let silence_blocks = link.retransmitter.get_silence_blocks(height);
        let is_destination_limited =
            link.get_base_fee(height).is_some() || self.unpaid_leg_count >= BURST_LEGS_MAX;
        let payer_count = self.payer_leg_counts.get(&(peer, split.attempt.transfer.from));
        let is_light = payer_count.is_none_or(|&count| count < LIGHT_PAYER_LEGS_MAX);
        let leg_count_max = DESTINATION_LEGS_MAX << u32::from(is_light);
        let is_refused = is_seal && height - split.arrival_height >= timeout_blocks
            || self.unpaid_leg_count + split.unpaid_leg_count > WAITING_LEGS_MAX
            || is_destination_limited && link.waiting_leg_count >= leg_count_max as u64;
        is_refused.then_some(match silence_blocks > limits.round_trip_blocks {
            true => RetryReason::DestinationUnavailable,
            false => RetryReason::Congested,
        })
    }

    fn push_split(&mut self, split: WaitingSplit) {
        for (&peer, &count) in &split.leg_counts {
            let link = &mut self.links[peer as usize];
            link.waiting_leg_count += count;
            *self.payer_leg_counts.entry((peer, split.attempt.transfer.from)).or_default() += count;
            // A congested destination hears of the request for window at the seal.
            if link.get_remaining_window() < count
                && link.get_base_fee(split.arrival_height).is_none()
            {
                self.due.insert(peer);
            }
        }
        self.split_demand.add_attempt(&split.attempt.transfer, split.counted_amount);
        self.unpaid_leg_count += split.unpaid_leg_count;
        self.splits.push(split);
    }
}
