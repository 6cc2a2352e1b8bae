//! A compiled workload. Each transfer is a pure function of its source shard and position, so any
//! machine can generate any shard's load, and the checker regenerates transfers instead of storing
//! them.

use std::sync::OnceLock;
use std::time::Duration;

use bursa_protocol::{AccountId, LedgerConfig, ShardId, Transfer, TransferId, get_shard};

use crate::account_set::AccountSet;
use crate::ids::{INDEX_COUNT_MAX, IdCodec, Position};
use crate::poisson::PoissonArrivals;
use crate::random::{Random, hash};
use crate::workload::{require, require_range};
use crate::{AccountSelection, AmountRange, Stream, Workload, WorkloadError};

/// Draws of `from == to` after which the skew is dropped, since a steep one could repeat for long.
const SKEWED_DRAW_COUNT_MAX: u32 = 1000;

/// The ids of a prefill are stamped at this rate per second. No cluster fills faster, so that none
/// is ahead of the clock.
const PREFILL_ID_RATE: u64 = 50_000_000;
const PREFILL_AMOUNT_MAX: u64 = 5000;

#[derive(Debug)]
pub struct Plan {
    workload: Workload,
    options: PlanOptions,
    streams: Vec<StreamPlan>,
    /// Indexed by shard.
    id_codecs: Vec<IdCodec>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlanOptions {
    /// Multiplies every stream's rate.
    pub scale: f64,
    /// When the load starts. It also keys the ids, so runs on one cluster never share an id.
    pub start_unix_ms: u64,
    /// Use version 4 ids instead of time-ordered ones.
    pub random_ids: bool,
}

#[derive(Debug)]
struct StreamPlan {
    /// Transfers scheduled before each block from `start_block`, and finally their total.
    cumulative_counts: Vec<f64>,
    /// On average.
    blocks_per_transfer: f64,
    /// Indexed by source shard.
    shares: Vec<Share>,
    /// Indexed by source shard. Absent if the transfers are spread evenly instead.
    arrivals: Option<Vec<OnceLock<PoissonArrivals>>>,
    /// Consecutive transfers that share an arrival.
    request_size: u64,
    /// Source and destination.
    skewed_sets: [AccountSet; 2],
    uniform_sets: [AccountSet; 2],
    amount_log_range: f64,
}

/// The part of a stream that one shard sends.
#[derive(Clone, Copy, Debug)]
struct Share {
    transfer_count: u64,
    /// Transfers of the whole stream per transfer of the share.
    stride: f64,
    key: u64,
}

/// A transfer, and the time of its duplicate if it has one.
pub(crate) struct Draw {
    pub transfer: Transfer,
    pub resubmit_us: Option<u64>,
}

impl Default for PlanOptions {
    fn default() -> Self {
        Self { scale: 1.0, start_unix_ms: 0, random_ids: false }
    }
}

impl Plan {
    pub fn new(workload: &Workload, options: PlanOptions) -> Result<Self, WorkloadError> {
        workload.validate()?;
        require_range("scale", options.scale, 0.000_001..=1_000_000.0)?;
        let streams = (0..).zip(&workload.streams).map(|(index, stream)| {
            StreamPlan::new(workload, stream, options.scale, hash(workload.seed, index))
                .map_err(|error| error.add_stream(stream))
        });
        let run_key = hash(hash(workload.seed, u64::MAX), options.start_unix_ms);
        Ok(Self {
            workload: workload.clone(),
            options,
            streams: streams.collect::<Result<_, _>>()?,
            id_codecs: (0..workload.shard_count)
                .map(|shard| IdCodec::new(run_key, shard))
                .collect(),
        })
    }

    /// Returns the prefill of `workload`, which depends only on the ledger, `prefill_transfers` and
    /// `unix_ms`, so that runs with different seeds can share it.
    pub fn for_prefill(workload: &Workload, unix_ms: u64) -> Result<Self, WorkloadError> {
        let count = workload.prefill_transfers;
        let block_count =
            (count * 1000 / PREFILL_ID_RATE / u64::from(workload.block_interval_ms)) + 1;
        let amount_max = (workload.initial_balance / 1000).clamp(1, PREFILL_AMOUNT_MAX);
        let stream = Stream {
            amount: AmountRange { min: 1, max: amount_max },
            request_size: None,
            ..Stream::new("prefill", 0..block_count, count, AccountSelection::default())
        };
        let (http_version, connection_count) = (None, None);
        let workload = Workload {
            seed: 0,
            http_version,
            connection_count,
            ..workload.with_streams(vec![stream])
        };
        let scale = 1.0 / block_count as f64;
        Self::new(&workload, PlanOptions { scale, start_unix_ms: unix_ms, random_ids: false })
    }

    pub fn get_workload(&self) -> &Workload {
        &self.workload
    }

    pub fn get_options(&self) -> PlanOptions {
        self.options
    }

    pub fn get_ledger_config(&self) -> LedgerConfig {
        self.workload.get_ledger_config()
    }

    /// Returns how many unique transfers `shard` sends in all streams.
    pub fn get_transfer_count(&self, shard: ShardId) -> u64 {
        (0..self.streams.len()).map(|stream| self.get_stream_length(shard, stream)).sum()
    }

    /// Returns transfer `index` of those that `shard` sends in `stream`.
    pub fn get_stream_transfer(&self, shard: ShardId, stream: usize, index: u64) -> Transfer {
        self.get_transfer(shard, Position::new(stream, index))
    }

    pub fn get_stream_length(&self, shard: ShardId, stream: usize) -> u64 {
        self.streams[stream].shares[shard as usize].transfer_count
    }

    /// Identifies the run, so that results of different runs are never merged.
    pub(crate) fn get_fingerprint(&self) -> u64 {
        format!("{:?}{:?}", self.workload, self.options).bytes().map(u64::from).fold(0, hash)
    }

    /// Returns the first scheduled send in microseconds. It never decreases with the index.
    pub(crate) fn get_scheduled_us(&self, shard: ShardId, position: Position) -> u64 {
        let (stream, index) = (position.get_stream(), position.get_index());
        let StreamPlan { cumulative_counts: counts, blocks_per_transfer, .. } =
            &self.streams[stream];
        let total = counts[counts.len() - 1];
        let rank = self.streams[stream].get_rank(shard, index, total).min(total.next_down());
        // At a constant rate the block is proportional to the rank, which spares the search.
        let estimate = ((rank * blocks_per_transfer) as u32 as usize).min(counts.len() - 2);
        let offset = if (counts[estimate]..counts[estimate + 1]).contains(&rank) {
            estimate
        } else {
            counts.partition_point(|&count| count <= rank) - 1
        };
        let fraction = (rank - counts[offset]) / (counts[offset + 1] - counts[offset]);
        let block = self.workload.streams[stream].start_block + offset as u64;
        let interval_us = self.get_interval_us();
        block * interval_us + u64::from((fraction * interval_us as i64 as f64) as u32)
    }

    pub(crate) fn get_transfer(&self, shard: ShardId, position: Position) -> Transfer {
        self.draw_transfer(shard, position, self.get_scheduled_us(shard, position)).transfer
    }

    pub(crate) fn draw_transfer(
        &self,
        shard: ShardId,
        position: Position,
        scheduled_us: u64,
    ) -> Draw {
        let (stream, plan, ref mut random) = self.start_draw(shard, position);

        let unix_ms = self.options.start_unix_ms + scheduled_us / 1000;
        let unix_ms = (!self.options.random_ids).then_some(unix_ms);
        let id = self.id_codecs[shard as usize].encode(position, unix_ms);
        let (from, to) = plan.draw_accounts(stream, shard, random);
        let growth = (random.draw_fraction() * plan.amount_log_range).exp();
        let amount = (stream.amount.min as f64 * growth) as u64;
        let amount = amount.clamp(stream.amount.min, stream.amount.max);
        let fees = stream.max_fee;
        let max_fee = fees.min + random.draw_below(fees.max - fees.min + 1);
        // Squaring sends many duplicates while the original is in flight, and the rest after it.
        let resubmit_us = (random.draw_fraction() < stream.resubmit_fraction).then(|| {
            scheduled_us + (random.draw_fraction().powi(2) * self.get_interval_us() as f64) as u64
        });
        Draw { transfer: Transfer { id, from, to, amount, max_fee }, resubmit_us }
    }

    /// Returns the payer of a transfer, unless its first draw of a payee is repeated.
    #[inline]
    pub(crate) fn draw_payer(&self, shard: ShardId, position: Position) -> AccountId {
        let (stream, plan, mut random) = self.start_draw(shard, position);
        plan.draw_is_local(stream, shard, &mut random);
        plan.skewed_sets[0].draw_account_in(shard, &mut random)
    }

    pub(crate) fn draw_destination(&self, shard: ShardId, position: Position) -> ShardId {
        let (stream, plan, mut random) = self.start_draw(shard, position);
        get_shard(plan.draw_accounts(stream, shard, &mut random).1, self.workload.shard_count)
    }

    #[inline]
    fn start_draw(&self, shard: ShardId, position: Position) -> (&Stream, &StreamPlan, Random) {
        let plan = &self.streams[position.get_stream()];
        let random = Random::new(plan.shares[shard as usize].key, position.get_index());
        (&self.workload.streams[position.get_stream()], plan, random)
    }

    /// Returns the position of the transfer of `shard` that has `id`, if the plan has one.
    pub(crate) fn find_position(&self, shard: ShardId, id: TransferId) -> Option<Position> {
        let position = self.decode_id(shard, id);
        let share = self.streams.get(position.get_stream())?.shares[shard as usize];
        (position.get_index() < share.transfer_count && self.get_transfer(shard, position).id == id)
            .then_some(position)
    }

    /// Returns the only position that can have `id`. The caller must compare the transfer.
    pub(crate) fn decode_id(&self, shard: ShardId, id: TransferId) -> Position {
        self.id_codecs[shard as usize].decode(id)
    }

    pub(crate) fn get_interval_us(&self) -> u64 {
        u64::from(self.workload.block_interval_ms) * 1000
    }

    /// Returns the nominal block that contains `time`.
    pub fn get_block(&self, time: Duration) -> u64 {
        time.as_micros() as u64 / self.get_interval_us()
    }
}

impl StreamPlan {
    fn new(
        workload: &Workload,
        stream: &Stream,
        scale: f64,
        key: u64,
    ) -> Result<Self, WorkloadError> {
        let mut total = 0.0;
        let mut cumulative_counts = vec![total];
        for block in stream.start_block..stream.end_block {
            total += stream.get_rate(block) * scale;
            cumulative_counts.push(total);
        }
        require(
            total < INDEX_COUNT_MAX as f64,
            format_args!("transfers_per_block gives {INDEX_COUNT_MAX} transfers or more"),
        )?;
        let selections = [&stream.source, &stream.destination];
        let mut plan = Self {
            blocks_per_transfer: (cumulative_counts.len() - 1) as f64 / total,
            cumulative_counts,
            shares: Vec::new(),
            arrivals: workload
                .is_interactive()
                .then(|| (0..workload.shard_count).map(|_| OnceLock::new()).collect()),
            request_size: stream.request_size.unwrap_or(1),
            skewed_sets: selections.map(|set| AccountSet::new(workload, set, set.zipf)),
            uniform_sets: selections.map(|set| AccountSet::new(workload, set, 0.0)),
            amount_log_range: ((stream.amount.max + 1) as f64 / stream.amount.min as f64).ln(),
        };
        let weights: Vec<_> =
            (0..workload.shard_count).map(|shard| plan.get_weight(stream, shard)).collect();
        require(
            weights.iter().any(|&weight| weight > 0.0),
            "source and destination allow only transfers from an account to itself",
        )?;
        plan.shares = divide_stream(total, &weights, key);
        Ok(plan)
    }

    /// Returns how many of the stream's `total` transfers are expected before this one.
    #[inline]
    fn get_rank(&self, shard: ShardId, index: u64, total: f64) -> f64 {
        let share = self.shares[shard as usize];
        let Some(arrivals) = &self.arrivals else {
            let jitter = Random::new(!share.key, index).draw_fraction();
            // x86-64 converts signed integers in one instruction, and unsigned ones in several.
            return (index as i64 as f64 + jitter) * share.stride;
        };
        let arrivals = arrivals[shard as usize].get_or_init(|| {
            PoissonArrivals::new(!share.key, share.transfer_count.div_ceil(self.request_size))
        });
        arrivals.get_fraction(index / self.request_size) * total
    }

    fn get_weight(&self, stream: &Stream, shard: ShardId) -> f64 {
        let [sources, destinations] = &self.skewed_sets;
        let can_cross = stream.cross_shard_fraction != Some(0.0)
            && destinations.get_shards().iter().any(|&other| other != shard);
        if can_cross || self.has_local_pair(shard) { sources.get_weight(shard) } else { 0.0 }
    }

    /// Whether a transfer between two distinct accounts of `shard` can be drawn.
    fn has_local_pair(&self, shard: ShardId) -> bool {
        self.skewed_sets.iter().map(|set| set.get_account_count(shard)).product::<u64>() > 1
    }

    /// Absent if the payee's shard is drawn freely.
    fn draw_is_local(&self, stream: &Stream, shard: ShardId, random: &mut Random) -> Option<bool> {
        let fraction = stream.cross_shard_fraction?;
        Some(random.draw_fraction() >= fraction && self.has_local_pair(shard))
    }

    fn draw_accounts(
        &self,
        stream: &Stream,
        shard: ShardId,
        random: &mut Random,
    ) -> (AccountId, AccountId) {
        // Decided once, so that repeated draws do not bias the fraction.
        let is_local = self.draw_is_local(stream, shard, random);
        let mut draw_count = 0;
        loop {
            let is_skewed = draw_count < SKEWED_DRAW_COUNT_MAX;
            let [sources, destinations] =
                if is_skewed { &self.skewed_sets } else { &self.uniform_sets };
            let from = sources.draw_account_in(shard, random);
            let (destination, to) = match is_local {
                Some(true) => (shard, destinations.draw_account_in(shard, random)),
                _ => destinations.draw_account(random),
            };
            if from != to && (is_local != Some(false) || destination != shard) {
                return (from, to);
            }
            draw_count += 1;
        }
    }
}

/// Splits `total` transfers over the shards in proportion to `weights`, with an exact sum.
fn divide_stream(total: f64, weights: &[f64], key: u64) -> Vec<Share> {
    let total_weight: f64 = weights.iter().sum();
    // Decides which shards are rounded up.
    let phase = Random::new(key, u64::MAX).draw_fraction() * 0.999;
    let (mut cumulative_weight, mut assigned_count) = (0.0, 0);
    let create_share = |(shard, weight)| {
        cumulative_weight += weight;
        let end = (total.round() * (cumulative_weight / total_weight) + phase) as u64;
        let transfer_count = end - std::mem::replace(&mut assigned_count, end);
        Share { transfer_count, stride: total / transfer_count as f64, key: hash(key, shard) }
    };
    (0..).zip(weights.iter().copied()).map(create_share).collect()
}
