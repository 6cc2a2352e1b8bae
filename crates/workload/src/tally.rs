//! The result of a run on some of its shards. Tallies of disjoint shards add up.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::{BlockSummary, ShardId};
use serde::{Deserialize, Serialize};

use crate::checker::{ReceiptSum, check_delays};
use crate::histogram::Histogram;
use crate::stream_tally::{StreamTally, get_window_ms};
use crate::violation::Violations;
use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Added by the caller, which can observe the nodes.
    pub usage: Usage,
    /// Added by the caller too.
    pub reads: ReadTallies,
    pub latencies: LatencyTally,
    fingerprint: u64,
    shard_count: u32,
    duration_ms: u64,
    stream_names: Vec<String>,
    /// Each one's name, and whether it is judged.
    read_streams: Vec<(String, bool)>,
    has_deadlines: bool,
    shards: BTreeSet<ShardId>,
    violations: Violations,
    event_count: u64,
    balance_change: i128,
    /// By source and destination, without the pairs whose ends cancel.
    pair_sums: BTreeMap<(ShardId, ShardId), ReceiptSum>,
    /// The sum of the pairs that `compact` dropped.
    unattributed_sum: Option<ReceiptSum>,
    max_credit_delay_blocks: u64,
    delay_bound_blocks: u64,
    save_to_credit_blocks: Histogram,
    excused_receipts: u64,
    sources: SourceTally,
    series: BTreeMap<ShardId, ShardSeries>,
}

impl Tally {
    /// Without a `handover_limit`, delays from event stamps are reported but not judged.
    pub fn new(
        plan: &Plan,
        handover_limit: Option<&HandoverLimit>,
        shards: Vec<(ShardCheck, SourceTally)>,
    ) -> Self {
        let (checks, sources): (Vec<_>, Vec<_>) = shards.into_iter().unzip();
        let workload = plan.get_workload();
        let mut violations = Violations::default();
        let delays = check_delays(&checks, handover_limit, &mut violations);
        let mut tally = Self {
            usage: Usage::default(),
            reads: ReadTallies::default(),
            latencies: LatencyTally::default(),
            read_streams: workload
                .read_streams
                .iter()
                .map(|it| (it.name.clone(), it.judged))
                .collect(),
            has_deadlines: workload.credit_deadline_ms.is_some(),
            excused_receipts: delays.excused_count,
            fingerprint: plan.get_fingerprint(),
            shard_count: workload.shard_count,
            duration_ms: workload.get_duration().as_millis() as u64,
            stream_names: workload.streams.iter().map(|stream| stream.name.clone()).collect(),
            shards: BTreeSet::new(),
            save_to_credit_blocks: delays.blocks,
            violations,
            event_count: 0,
            balance_change: 0,
            pair_sums: BTreeMap::new(),
            unattributed_sum: None,
            max_credit_delay_blocks: 0,
            delay_bound_blocks: 0,
            sources: SourceTally::default(),
            series: BTreeMap::new(),
        };
        checks.iter().for_each(|check| tally.add_check(plan, check));
        sources.iter().for_each(|source| tally.sources.merge(source));
        tally
    }

    /// Records a violation that the caller found itself.
    pub fn add_violation(&mut self, promise: Promise, evidence: &str) {
        self.violations.add(promise, evidence);
    }

    /// Returns the violations that these shards prove without the others.
    pub fn get_violations(&self) -> &[Violation] {
        &self.violations.listed
    }

    pub fn merge(&mut self, other: &Self) -> Result<(), String> {
        if self.fingerprint != other.fingerprint {
            return Err("the workload, scale, seed, id version or start time differs".into());
        }
        if let Some(shard) = self.shards.intersection(&other.shards).next() {
            return Err(format!("shard {shard} is covered twice"));
        }
        self.shards.extend(&other.shards);
        self.usage += other.usage;
        self.reads.merge(&other.reads);
        self.latencies.merge(&other.latencies);
        self.excused_receipts += other.excused_receipts;
        self.violations.merge(&other.violations);
        self.event_count += other.event_count;
        self.balance_change += other.balance_change;
        other.pair_sums.iter().for_each(|(&pair, &sum)| self.add_pair_sum(pair, sum));
        if let Some(sum) = other.unattributed_sum {
            self.unattributed_sum.get_or_insert_default().add(sum);
        }
        self.add_delay(other.max_credit_delay_blocks, other.delay_bound_blocks);
        self.save_to_credit_blocks.merge(&other.save_to_credit_blocks);
        self.sources.merge(&other.sources);
        self.series.extend(other.series.clone());
        Ok(())
    }

    /// Shrinks the tally without weakening the verdict. It loses the series over time, the latency
    /// breakdown, latency precision, and the ability to name the pair that lost a receipt.
    pub fn compact(&mut self) {
        self.fold_pair_sums();
        self.series.clear();
        self.reads.compact();
        self.latencies = LatencyTally::default();
        self.sources.goodput.clear();
        self.sources.streams.iter_mut().for_each(StreamTally::compact);
    }

    pub fn get_missing_shards(&self) -> Vec<ShardId> {
        (0..self.shard_count).filter(|shard| !self.shards.contains(shard)).collect()
    }

    /// Runs the checks that span shards. The tally must cover every shard.
    pub fn into_report(mut self) -> Report {
        self.check_totals();
        let window_ms = get_window_ms(self.duration_ms);
        let streams = self.sources.streams.iter().map(|tally| StreamReport::new(tally, window_ms));
        let (mut streams, mut read_streams) = (Vec::from_iter(streams), BTreeMap::new());
        for (&(origin, kind), tally) in &self.reads.tallies {
            match origin {
                ReadOrigin::Stream(index) => {
                    streams[index].reads.insert(kind, ReadReport::new(tally, true, window_ms))
                }
                ReadOrigin::ReadStream(index) => {
                    let (name, is_judged) = self.read_streams[index].clone();
                    read_streams.insert(name, ReadReport::new(tally, is_judged, window_ms))
                }
            };
        }
        for (shard, series) in &mut self.series {
            series.goodput = self.sources.goodput.remove(shard).unwrap_or_default();
        }
        let mut report = Report {
            violations: self.violations.listed,
            violation_count: self.violations.count,
            duration_ms: self.duration_ms,
            generator_lag_ms: self.sources.lag_us_max.div_ceil(1000),
            checked_events: self.event_count,
            excused_receipts: self.excused_receipts,
            read_streams,
            latency_breakdown: self.latencies.create_breakdowns(),
            max_credit_delay_blocks: self.max_credit_delay_blocks,
            delay_bound_blocks: self.delay_bound_blocks,
            save_to_credit_blocks: self.save_to_credit_blocks.get_percentiles(1.0),
            streams: self.stream_names.into_iter().zip(streams).collect(),
            faults: self.sources.faults.iter().map(FaultReport::new).collect(),
            shards: self.series.into_values().collect(),
            ..Report::default()
        };
        report.derive_totals(self.usage, self.has_deadlines);
        report
    }

    fn add_check(&mut self, plan: &Plan, check: &ShardCheck) {
        self.shards.insert(check.shard);
        self.violations.merge(&check.violations);
        self.event_count += check.event_count;
        self.balance_change += check.balance_change;
        for (peer, (sent, credited)) in (0..).zip(check.sent.iter().zip(&check.credited)) {
            self.add_pair_sum((check.shard, peer), sent.sum);
            self.add_pair_sum((peer, check.shard), credited.sum);
        }
        let delay_blocks = check.blocks.iter().map(|block| block.max_delay_blocks).max();
        self.add_delay(delay_blocks.unwrap_or(0), check.delay_bound_blocks);
        self.series.insert(check.shard, create_series(plan, &check.blocks));
    }

    fn add_delay(&mut self, delay_blocks: u64, bound_blocks: u64) {
        self.max_credit_delay_blocks = self.max_credit_delay_blocks.max(delay_blocks);
        self.delay_bound_blocks = self.delay_bound_blocks.max(bound_blocks);
    }

    fn add_pair_sum(&mut self, pair: (ShardId, ShardId), mut sum: ReceiptSum) {
        if sum.is_zero() {
            return;
        }
        sum.add(self.pair_sums.remove(&pair).unwrap_or_default());
        if !sum.is_zero() {
            self.pair_sums.insert(pair, sum);
        }
    }

    fn fold_pair_sums(&mut self) {
        let total = self.unattributed_sum.get_or_insert_default();
        std::mem::take(&mut self.pair_sums).into_values().for_each(|sum| total.add(sum));
    }

    fn check_totals(&mut self) {
        if let Some(shard) = self.get_missing_shards().first() {
            self.violations.add(Promise::P1, format_args!("shard {shard} was not checked"));
        }
        if self.unattributed_sum.is_some() {
            self.fold_pair_sums();
        }
        let pairs = self.pair_sums.iter().map(|((source, destination), &sum)| {
            (format!("from shard {source} to shard {destination}"), sum)
        });
        let unattributed = self.unattributed_sum.map(|sum| ("of all pairs".into(), sum));
        for (scope, sum) in pairs.chain(unattributed).filter(|(_, sum)| !sum.is_zero()) {
            self.violations.add(
                Promise::P1,
                format_args!(
                    "the credits {scope} differ from the debits; debits less credits is {}",
                    sum.count
                ),
            );
        }
        if self.balance_change != 0 {
            let evidence =
                format_args!("the sum of all balances changed by {}", self.balance_change);
            self.violations.add(Promise::P3, evidence);
        }
    }
}

/// Assigns each sealed block to the nominal block that contains its midpoint.
fn create_series(plan: &Plan, blocks: &[BlockSummary]) -> ShardSeries {
    let workload = plan.get_workload();
    let interval_ms = u64::from(workload.block_interval_ms);
    let mut blocks = blocks.iter().peekable();
    let (mut series, mut last) = (ShardSeries::default(), BlockSummary::default());
    for nominal_block in 0..workload.get_block_count() {
        let end_ms = plan.get_options().start_unix_ms + (nominal_block + 1) * interval_ms;
        let mut credited = 0;
        while let Some(block) = blocks.next_if(|it| it.sealed_unix_ms < end_ms + interval_ms / 2) {
            credited += block.credited;
            last = *block;
        }
        series.credited.push(credited);
        series.backlog.push(last.backlog);
        series.base_fee.push(last.base_fee);
    }
    series
}
