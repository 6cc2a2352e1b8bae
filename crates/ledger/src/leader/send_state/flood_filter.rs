//! Tells the transfers of a flood from the others that one source sends to the same destination.
//!
//! An offer is *light* if its payee, its payer or both have had far fewer recent offers than those
//! of the median offer. A flood that is spread evenly therefore has no light part. Light offers are
//! exempt from the auction, up to half of the window. See journal/hot-payee.md.

#[cfg(test)]
mod tests;

use std::fmt;

use bursa_protocol::AccountId;
use hashbrown::HashMap;

use crate::ledger::Ledger;

/// The fixed-point scale of windows, which can be far below one receipt per block.
const WINDOW_SCALE: u64 = 256;

/// The count of a light offer is below that of the median offer by at least 2 to this power. Chance
/// alone leaves an even flood almost no offer that far below.
const GAP_BUCKETS: usize = 2;

/// Exemptions may exceed one block's window by this many, for random clusters in a small window.
const BURST_MARGIN: u64 = 4;

/// All counts are halved once both this many blocks and this many offers have passed.
const DECAY_BLOCKS_MIN: u64 = 4;
const DECAY_OFFERS_MIN: u64 = 256;

/// The thresholds are computed again after this many offers.
const UPDATE_INTERVAL: u64 = 16;

/// The filter is dropped after this many blocks without an offer.
const LIFETIME_BLOCKS: u64 = 8;

/// The most payees, and the most payers, that have a count.
const ACCOUNT_COUNT_MAX: usize = 4096;

/// Exists only while a pair's transfers have to wait or bid, so an uncongested pair pays nothing.
#[derive(Clone)]
pub struct FloodFilter {
    payee_counts: AccountCounts,
    payer_counts: AccountCounts,
    /// By the count of the offer's payee, of its payer, and by the greater of the two.
    histograms: [Histogram; 3],
    /// The offers and the blocks since the counts were halved.
    offer_count: u64,
    block_count: u64,
    idle_block_count: u64,
    /// The pair's `next_send` at the last seal.
    block_start: u64,
    /// The next three are in fixed point. This is the share of the quota that every source can get.
    window_min: u64,
    /// The window of the blocks that `histograms` cover, halved with them.
    window_sum: u64,
    /// A token bucket of exemptions.
    exemption_budget: u64,
}

/// A Misra-Gries summary: exact while there is room, and otherwise too low by at most one in
/// `ACCOUNT_COUNT_MAX` offers. No count depends on the order of the table.
#[derive(Clone, Default)]
struct AccountCounts(HashMap<AccountId, u32>);

/// The recent offers by the binary logarithm of a count that each had on its arrival.
#[derive(Clone, Default)]
struct Histogram {
    buckets: [u64; u32::BITS as usize],
    /// The offers of the buckets below it are light.
    light_end: usize,
}

impl FloodFilter {
    pub fn new(ledger: &Ledger, next_send: u64) -> Self {
        let source_count = u64::from(ledger.config.shard_count - 1);
        let window_min = ledger.limits.quota * WINDOW_SCALE / source_count;
        Self {
            payee_counts: AccountCounts::default(),
            payer_counts: AccountCounts::default(),
            histograms: Default::default(),
            offer_count: 0,
            block_count: 0,
            idle_block_count: 0,
            block_start: next_send,
            window_min,
            window_sum: window_min,
            exemption_budget: window_min + BURST_MARGIN * WINDOW_SCALE,
        }
    }

    /// Counts an offer. If it is light, returns the lowest count by which it is.
    pub fn count_offer(&mut self, payer: AccountId, payee: AccountId) -> Option<u32> {
        let payee_count = self.payee_counts.increment(payee);
        let payer_count = self.payer_counts.increment(payer);
        let counts = [payee_count, payer_count, payee_count.max(payer_count)];
        let mut light_count = None;
        for (histogram, count) in self.histograms.iter_mut().zip(counts) {
            let bucket = count.ilog2() as usize;
            histogram.buckets[bucket] += 1;
            if bucket < histogram.light_end {
                light_count = Some(count.min(light_count.unwrap_or(count)));
            }
        }
        (self.offer_count, self.idle_block_count) = (self.offer_count + 1, 0);
        if self.offer_count.is_multiple_of(UPDATE_INTERVAL) {
            self.update_thresholds();
        }
        // The payers of a payee that takes most offers are the flood, however little each sends.
        light_count.filter(|_| u64::from(payee_count) <= self.histograms[0].get_offer_count() / 2)
    }

    /// Takes one exemption if at least `light_count` are left. The last ones thus go to the lightest
    /// offers, and the first offers of a new flood cannot use up more than half.
    pub fn take_exemption(&mut self, light_count: u32) -> bool {
        let is_available = self.exemption_budget >= u64::from(light_count) * WINDOW_SCALE;
        self.exemption_budget -= u64::from(is_available) * WINDOW_SCALE;
        is_available
    }

    /// The thresholds admit less than the budget does, so that light offers do not run out of it by
    /// chance.
    fn update_thresholds(&mut self) {
        let light_count_max = self.window_sum * 3 / 8 / WINDOW_SCALE;
        // Offers that are alone with both their payer and their payee share the budget even if they
        // exceed it. In one of the two, they could be a second flood, such as a payroll.
        for (histogram, light_end_min) in self.histograms.iter_mut().zip([0, 0, 1]) {
            let median_bucket = histogram.count_buckets(histogram.get_offer_count() / 2);
            let light_end = histogram.count_buckets(light_count_max).max(light_end_min);
            histogram.light_end = light_end.min(median_bucket.saturating_sub(GAP_BUCKETS));
        }
    }

    /// Returns whether the filter is still in use.
    pub fn seal_block(&mut self, next_send: u64) -> bool {
        let block_start = std::mem::replace(&mut self.block_start, next_send);
        let window = (next_send.saturating_sub(block_start) * WINDOW_SCALE).max(self.window_min);
        self.exemption_budget =
            (self.exemption_budget + window / 2).min(window + BURST_MARGIN * WINDOW_SCALE);
        self.block_count += 1;
        if self.block_count >= DECAY_BLOCKS_MIN && self.offer_count >= DECAY_OFFERS_MIN {
            (self.block_count, self.offer_count) = (0, 0);
            self.payee_counts.lower_counts(|count| count / 2);
            self.payer_counts.lower_counts(|count| count / 2);
            let buckets = self.histograms.iter_mut().flat_map(|histogram| &mut histogram.buckets);
            buckets.for_each(|offer_count| *offer_count /= 2);
            self.window_sum /= 2;
        }
        self.window_sum += window;
        self.idle_block_count += 1;
        self.idle_block_count <= LIFETIME_BLOCKS
    }
}

impl AccountCounts {
    /// Returns the new count of `account`, which is at least 1.
    #[inline]
    fn increment(&mut self, account: AccountId) -> u32 {
        let count = self.0.entry(account).or_default();
        *count = count.saturating_add(1);
        let count = *count;
        if self.0.len() > ACCOUNT_COUNT_MAX {
            self.lower_counts(|count| count - 1);
        }
        count
    }

    fn lower_counts(&mut self, get_lowered: impl Fn(u32) -> u32) {
        self.0.retain(|_, count| {
            *count = get_lowered(*count);
            *count > 0
        });
    }
}

impl Histogram {
    fn get_offer_count(&self) -> u64 {
        self.buckets.iter().sum()
    }

    /// Returns how many of the lowest buckets hold at most `offer_count_max` offers together.
    fn count_buckets(&self, offer_count_max: u64) -> usize {
        let mut offer_count = 0;
        let is_within = |&&bucket_count: &&u64| {
            offer_count += bucket_count;
            offer_count <= offer_count_max
        };
        self.buckets.iter().take_while(is_within).count()
    }
}

impl fmt::Debug for FloodFilter {
    /// Omits the hash tables, because the model checker identifies a state by this output.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let light_ends = self.histograms.each_ref().map(|histogram| histogram.light_end);
        write!(formatter, "light below the buckets {light_ends:?}")
    }
}
