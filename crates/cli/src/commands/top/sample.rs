//! Turns the cluster's counters into rates.

use std::collections::HashMap;
use std::time::Instant;

use bursa_client::HotAccounts;
use bursa_protocol::{NodeId, ShardId};

use crate::overview::{Overview, ShardLeader};

pub struct Sample {
    pub overview: Overview,
    /// Indexed by shard.
    pub shard_rates: Vec<ShardRates>,
    /// Of one core. Absent for a node that is down.
    pub cpu_percents: HashMap<NodeId, u64>,
    /// Of the busiest shards, if the token may read events.
    pub hot_accounts: HashMap<ShardId, HotAccounts>,
}

/// Per second.
#[derive(Clone, Copy, Default)]
pub struct ShardRates {
    pub saved: u64,
    pub credited: u64,
    pub shed: u64,
    /// The credits from other shards.
    pub receipts: u64,
    pub records: u64,
}

/// Keeps each counter's last reading, so that a rate stays right across an election.
#[derive(Default)]
pub struct Sampler {
    readings: HashMap<Counter, (Instant, u64)>,
}

#[derive(PartialEq, Eq, Hash)]
enum Counter {
    Saved(ShardId),
    Credited(ShardId),
    Receipts(ShardId),
    Records(ShardId),
    /// Each node counts what it has shed itself.
    Shed(ShardId, NodeId),
    CpuMs(NodeId),
}

impl Sampler {
    pub fn create_sample(&mut self, overview: Overview, time: Instant) -> Sample {
        let mut shard_rates = vec![ShardRates::default(); overview.leaders.len()];
        for ((shard, leader), rates) in overview.get_shards().zip(&mut shard_rates) {
            let Some(leader @ ShardLeader { node, summary, .. }) = leader else { continue };
            let mut measure_rate = |counter, count| self.measure_rate(counter, count, time);
            rates.saved = measure_rate(Counter::Saved(shard), summary.count_debited());
            rates.credited = measure_rate(Counter::Credited(shard), summary.count_credited());
            rates.receipts = measure_rate(Counter::Receipts(shard), summary.credit_count);
            rates.records = measure_rate(Counter::Records(shard), summary.count_transfer_records());
            if let Some(load) = &leader.replica.load {
                let shed_count = load.admission.shed_count;
                rates.shed = self.measure_rate(Counter::Shed(shard, *node), shed_count, time);
            }
        }
        let mut cpu_percents = HashMap::new();
        for status in overview.nodes.iter().flat_map(|node| &node.status) {
            let rate = self.measure_rate(Counter::CpuMs(status.node), status.process.cpu_ms, time);
            cpu_percents.insert(status.node, rate / 10);
        }
        Sample { overview, shard_rates, cpu_percents, hot_accounts: HashMap::new() }
    }

    fn measure_rate(&mut self, counter: Counter, value: u64, time: Instant) -> u64 {
        self.readings.insert(counter, (time, value)).map_or(0, |(last_time, last_value)| {
            (value.saturating_sub(last_value) as f64 / (time - last_time).as_secs_f64()) as u64
        })
    }
}
