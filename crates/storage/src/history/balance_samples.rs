//! Past balances of a sample of the events' accounts.
//!
//! Records store no balance. One event is sampled in every stride, so an account gets about one
//! sample per stride of its own events, however busy it is. The stride doubles whenever the samples
//! reach their limit (journal/past-balances.md).

use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use bursa_protocol::{AccountId, Amount, StatementCursor};
use serde::{Deserialize, Serialize};

use super::Layout;
use super::key::mix_bits;

const SAMPLE_COUNT_MAX: usize = 32_768;

/// Bounds what a new sample copies while a view shares the samples.
const RECENT_COUNT_MAX: usize = 256;

const FIRST_STRIDE_BLOCKS: u64 = 4;

/// Far above any real history, and keeps the stride within 64 bits.
const LEVEL_MAX: u32 = 40;

/// Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BalanceSamples {
    /// How often the stride has doubled.
    level: u32,
    older: Arc<Vec<Sample>>,
    recent: Arc<Vec<Sample>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Sample {
    account: AccountId,
    position: StatementCursor,
}

impl BalanceSamples {
    /// Returns those of `indexes` that are sampled. A fixed offset within the stride would miss
    /// the accounts of a periodic load.
    pub fn select_indexes(&self, layout: Layout, indexes: Range<u64>) -> impl Iterator<Item = u64> {
        let bits = (FIRST_STRIDE_BLOCKS * layout.block_length as u64).ilog2() + self.level;
        let strides = indexes.start >> bits..=indexes.end >> bits;
        let candidates =
            strides.map(move |stride| stride << bits | hash_value(stride) >> (64 - bits));
        candidates.filter(move |index| indexes.contains(index))
    }

    pub fn add_sample(&mut self, account: AccountId, event_index: u64, balance: Amount) {
        let position = StatementCursor { event_index, balance };
        let recent = Arc::make_mut(&mut self.recent);
        recent.push(Sample { account, position });
        if recent.len() < RECENT_COUNT_MAX {
            return;
        }
        let older = Arc::make_mut(&mut self.older);
        older.append(recent);
        if older.len() + RECENT_COUNT_MAX > SAMPLE_COUNT_MAX {
            self.level = LEVEL_MAX.min(self.level + 1);
            let mut draws = (u64::from(self.level) << 32..).map(hash_value);
            older.retain(|_| draws.next().is_some_and(|draw| draw >> 63 == 0));
        }
    }

    pub fn find_balances(&self, account: AccountId) -> impl Iterator<Item = StatementCursor> {
        let samples = self.older.iter().chain(self.recent.iter());
        samples.filter(move |sample| sample.account == account).map(|sample| sample.position)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        encode_value(self, output);
    }

    pub fn take(input: &mut &[u8]) -> Result<Self, DecodeError> {
        match take_value(input)? {
            samples @ Self { level: ..=LEVEL_MAX, .. } => Ok(samples),
            Self { level, .. } => Err(DecodeError(format!("balance samples of level {level}"))),
        }
    }
}

fn hash_value(value: u64) -> u64 {
    mix_bits(mix_bits(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_stay_bounded_and_cover_every_age_and_account_of_a_periodic_load() {
        const ENTRY_LENGTH: u64 = 4096;
        const EVENT_COUNT: u64 = 1 << 28;
        let (layout, mut samples) = (Layout::new(131_072).unwrap(), BalanceSamples::default());
        for end in (1..=EVENT_COUNT / ENTRY_LENGTH).map(|entry| entry * ENTRY_LENGTH) {
            for index in Vec::from_iter(samples.select_indexes(layout, end - ENTRY_LENGTH..end)) {
                samples.add_sample(index % 4, end, 0);
            }
            assert!(samples.older.len() + samples.recent.len() < SAMPLE_COUNT_MAX);
        }
        for account in 0..4 {
            let mut counts_by_age = [0; 8];
            for position in samples.find_balances(account) {
                counts_by_age[((position.event_index - 1) * 8 / EVENT_COUNT) as usize] += 1;
            }
            let count_min = SAMPLE_COUNT_MAX / (4 * 8) / 3;
            assert!(counts_by_age.iter().all(|&count| count > count_min), "{counts_by_age:?}");
        }
    }
}
