//! The traffic and the bounds of one search.

use std::collections::BTreeSet;

use bursa_protocol::{LedgerConfig, ShardId, Transfer, TransferId};

use crate::model::{ReceiptModel, State};
use crate::recovery::{run_block, run_until_idle};
use crate::shard::{Input, Shard};

/// More than the window budget.
const FLOOD_LENGTH: usize = 10;

#[derive(Clone, Copy)]
pub struct Scenario {
    pub shard_count: u32,
    /// Each is submitted at any time, in any order.
    pub batches: &'static [Batch],
    pub budget: Budget,
    /// The most messages that wait to go from one shard to another.
    pub link_capacity: usize,
    /// The search starts after this many blocks of a flood in which all feedback was lost, so that
    /// the destination has granted window that no source has used.
    pub flood_blocks: u64,
    /// The search starts after the first leaders have confirmed each other. Their probes would
    /// multiply the states of a scenario by more than 30.
    pub are_pairs_confirmed: bool,
    /// Situations that the search must reach, or the scenario does not test what it is meant to.
    pub coverage: &'static [Coverage],
}

#[derive(Clone, Copy)]
pub struct Batch {
    pub from: ShardId,
    pub to: ShardId,
    /// An empty batch is never submitted, but its pair takes part in the flood.
    pub length: u64,
}

/// How often the actions that would make the state space infinite may occur, over all shards.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Budget {
    pub seals: u8,
    pub leader_changes: u8,
    /// Duplicated messages, resent batches, and sends by a replica without a leader.
    pub faults: u8,
    /// Messages and batches that arrive while an entry is in flight.
    pub overlaps: u8,
}

pub type Coverage = (&'static str, fn(&ReceiptModel, &State) -> bool);

impl Scenario {
    /// The window budget is 6, and the base windows of all sources add up to 2.
    pub fn get_config(&self) -> LedgerConfig {
        LedgerConfig {
            account_count: self.shard_count.into(),
            initial_balance: 1_000_000,
            receipt_quota: 1,
            round_trip_limit_blocks: 1,
            ..LedgerConfig::new(self.shard_count, 1000)
        }
    }

    pub fn create_shards(&self) -> Vec<Shard> {
        let mut shards: Vec<_> =
            (0..self.shard_count).map(|id| Shard::new(self.get_config(), id)).collect();
        if self.are_pairs_confirmed {
            run_until_idle(&mut shards, [], |_| true).unwrap();
        }
        for (from, to) in self.get_pairs().filter(|_| self.flood_blocks > 0) {
            let numbers = (2000 + 100 * u64::from(from)..).take(FLOOD_LENGTH);
            let transfers = numbers.map(|number| create_transfer(number, from, to));
            shards[from as usize].handle(Input::Submit(transfers.collect()));
        }
        for _ in 0..self.flood_blocks {
            run_block(&mut shards, |envelope| envelope.get_pair().0 == envelope.from).unwrap();
        }
        shards
    }

    pub fn get_transfers(&self, batch: usize) -> Vec<Transfer> {
        let Batch { from, to, length } = self.batches[batch];
        (1..=length).map(|index| create_transfer(100 * batch as u64 + index, from, to)).collect()
    }

    /// Returns the source and the destination of each pair with traffic.
    pub fn get_pairs(&self) -> impl Iterator<Item = (ShardId, ShardId)> {
        BTreeSet::from_iter(self.batches.iter().map(|batch| (batch.from, batch.to))).into_iter()
    }
}

/// `number` is the id and also the amount, so that the balances tell transfers apart.
pub fn create_transfer(number: u64, from: ShardId, to: ShardId) -> Transfer {
    let id = TransferId::from_u64_pair(0, number);
    Transfer { id, from: from.into(), to: to.into(), amount: number, max_fee: 10 }
}
