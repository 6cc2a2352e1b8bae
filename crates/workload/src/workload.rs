//! The workload file format.

use std::fmt::{self, Display};
use std::ops::RangeInclusive;
use std::time::Duration;

use bursa_protocol::{Amount, LedgerConfig, NodeId, SUPPLY_MAX, ShardId};
use serde::{Deserialize, Serialize};

pub const STREAM_COUNT_MAX: usize = 256;
const BLOCK_COUNT_MAX: u64 = 1_000_000;
const DURATION_MS_MAX: u64 = 24 * 60 * 60 * 1000;
const RETRY_COUNT_MAX: u32 = 200;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    pub shard_count: u32,
    pub account_count: u64,
    pub initial_balance: Amount,
    pub block_interval_ms: u32,
    pub receipt_quota: Option<u64>,
    pub round_trip_limit_blocks: Option<u32>,
    #[serde(rename = "stream")]
    pub streams: Vec<Stream>,
    #[serde(rename = "fault", default)]
    pub faults: Vec<Fault>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    pub start_block: u64,
    /// Exclusive.
    pub end_block: u64,
    pub transfers_per_block: u64,
    /// The rate in the last block, reached by a linear ramp.
    pub transfers_per_block_end: Option<u64>,
    pub burst: Option<Burst>,
    pub source: AccountSelection,
    pub destination: AccountSelection,
    pub cross_shard_fraction: Option<f64>,
    /// Log-uniform.
    pub amount: AmountRange,
    /// Uniform.
    pub max_fee: AmountRange,
    #[serde(default)]
    pub resubmit_fraction: f64,
    #[serde(default)]
    pub retry_refused: RetryPolicy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub on_blocks: u64,
    pub off_blocks: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountSelection {
    pub shards: Shards,
    /// The Zipf exponent over the selected ids in ascending order; 0 is uniform.
    #[serde(default)]
    pub zipf: f64,
    pub accounts_per_shard: Option<u64>,
    /// Draw the shard uniformly, and apply `zipf` within it.
    #[serde(default)]
    pub zipf_per_shard: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum Shards {
    #[default]
    All,
    List(Vec<ShardId>),
}

/// Inclusive at both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AmountRange {
    pub min: Amount,
    pub max: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RetryPolicy {
    /// Resends after `retry_later`, not counting the first send.
    pub attempts: u32,
    pub backoff_blocks: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_block: u64,
    pub action: FaultAction,
    pub target: FaultTarget,
    pub duration_blocks: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Pause,
    Partition,
    /// Kill the node, erase its state and restart it.
    Wipe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    LeaderOfShard(ShardId),
    Node(NodeId),
}

/// Names the field that is wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct WorkloadError(pub(crate) String);

impl Workload {
    /// Parses and validates the text of a workload file.
    pub fn parse(text: &str) -> Result<Self, WorkloadError> {
        let workload: Self =
            toml::from_str(text).map_err(|error| WorkloadError(error.to_string()))?;
        workload.validate()?;
        Ok(workload)
    }

    pub fn validate(&self) -> Result<(), WorkloadError> {
        self.get_ledger_config().validate().map_err(|error| WorkloadError(error.to_string()))?;
        require(
            self.account_count >= self.shard_count.into(),
            "account_count must be at least shard_count",
        )?;
        require_range("the number of streams", self.streams.len(), 1..=STREAM_COUNT_MAX)?;
        for (index, stream) in self.streams.iter().enumerate() {
            let is_unique = self.streams[..index].iter().all(|other| other.name != stream.name);
            require(is_unique, "name is used by an earlier stream")
                .and_then(|()| self.validate_stream(stream))
                .map_err(|error| error.add_stream(stream))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault)
                .map_err(|error| WorkloadError(format!("fault {}: {error}", index + 1)))?;
        }
        Ok(())
    }

    pub fn get_ledger_config(&self) -> LedgerConfig {
        let default = LedgerConfig::new(self.shard_count, self.block_interval_ms);
        LedgerConfig {
            account_count: self.account_count,
            initial_balance: self.initial_balance,
            receipt_quota: self.receipt_quota.unwrap_or(default.receipt_quota),
            round_trip_limit_blocks: self
                .round_trip_limit_blocks
                .unwrap_or(default.round_trip_limit_blocks),
            ..default
        }
    }

    /// Returns the nominal block at which the last stream ends.
    pub fn get_block_count(&self) -> u64 {
        self.streams.iter().map(|stream| stream.end_block).max().unwrap_or(0)
    }

    /// Returns, by shard, whether any stream lists it as a source or a destination.
    pub fn find_hot_shards(&self) -> Vec<bool> {
        let mut is_hot = vec![false; self.shard_count as usize];
        for selection in self.streams.iter().flat_map(|it| [&it.source, &it.destination]) {
            if let Shards::List(shards) = &selection.shards {
                shards.iter().for_each(|&shard| is_hot[shard as usize] = true);
            }
        }
        is_hot
    }

    pub fn get_duration(&self) -> Duration {
        self.get_block_time(self.get_block_count())
    }

    /// Returns the length of `block_count` nominal blocks.
    pub fn get_block_time(&self, block_count: u64) -> Duration {
        Duration::from_millis(block_count * u64::from(self.block_interval_ms))
    }

    fn get_block_count_max(&self) -> u64 {
        BLOCK_COUNT_MAX.min(DURATION_MS_MAX / u64::from(self.block_interval_ms))
    }

    fn validate_stream(&self, stream: &Stream) -> Result<(), WorkloadError> {
        let block_count_max = self.get_block_count_max();
        require_range("the length of name", stream.name.len(), 1..=64)?;
        // The name goes to terminals and CSV files, which must not interpret it.
        require(
            stream.name.starts_with(char::is_alphanumeric)
                && !stream.name.contains(char::is_control),
            "name must start with a letter or digit, and have no control characters",
        )?;
        require_range("start_block", stream.start_block, 0..=block_count_max - 1)?;
        require_range("end_block", stream.end_block, stream.start_block + 1..=block_count_max)?;
        if let Some(burst) = stream.burst {
            require_range("burst.on_blocks", burst.on_blocks, 1..=block_count_max)?;
            require_range("burst.off_blocks", burst.off_blocks, 0..=block_count_max)?;
        }
        self.validate_selection("source", &stream.source)?;
        self.validate_selection("destination", &stream.destination)?;
        if let Some(fraction) = stream.cross_shard_fraction {
            let fraction_max = if self.shard_count > 1 { 1.0 } else { 0.0 };
            require_range("cross_shard_fraction", fraction, 0.0..=fraction_max)?;
            require(
                stream.destination.shards == Shards::All,
                "cross_shard_fraction needs destination.shards = \"all\"",
            )?;
        }
        require_range("amount.min", stream.amount.min, 1..=SUPPLY_MAX)?;
        require_range("amount.max", stream.amount.max, stream.amount.min..=SUPPLY_MAX)?;
        require_range("max_fee.max", stream.max_fee.max, stream.max_fee.min..=SUPPLY_MAX)?;
        require_range("resubmit_fraction", stream.resubmit_fraction, 0.0..=1.0)?;
        let retry = stream.retry_refused;
        require_range("retry_refused.attempts", retry.attempts, 0..=RETRY_COUNT_MAX)?;
        require_range("retry_refused.backoff_blocks", retry.backoff_blocks, 0..=block_count_max)
    }

    fn validate_selection(
        &self,
        field: &str,
        selection: &AccountSelection,
    ) -> Result<(), WorkloadError> {
        require_range(format_args!("{field}.zipf"), selection.zipf, 0.0..=10.0)?;
        require(
            selection.accounts_per_shard != Some(0),
            format_args!("{field}.accounts_per_shard must be at least 1"),
        )?;
        if let Shards::List(shards) = &selection.shards {
            require(!shards.is_empty(), format_args!("{field}.shards is empty"))?;
            for (index, &shard) in shards.iter().enumerate() {
                let field = format!("{field}.shards[{index}]");
                require_range(&field, shard, 0..=self.shard_count - 1)?;
                require(
                    !shards[..index].contains(&shard),
                    format_args!("{field} repeats shard {shard}"),
                )?;
            }
        }
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault) -> Result<(), WorkloadError> {
        require_range("at_block", fault.at_block, 0..=self.get_block_count() - 1)?;
        require_range("duration_blocks", fault.duration_blocks, 0..=self.get_block_count_max())?;
        match fault.target {
            FaultTarget::LeaderOfShard(shard) => {
                require_range("target.leader_of_shard", shard, 0..=self.shard_count - 1)
            }
            FaultTarget::Node(_) => Ok(()),
        }
    }
}

impl Stream {
    /// Returns the number of transfers in nominal `block`, before scaling.
    pub fn get_rate(&self, block: u64) -> f64 {
        if !(self.start_block..self.end_block).contains(&block) {
            return 0.0;
        }
        let offset = block - self.start_block;
        let is_off =
            |burst: Burst| offset % (burst.on_blocks + burst.off_blocks) >= burst.on_blocks;
        if self.burst.is_some_and(is_off) {
            return 0.0;
        }
        let first = self.transfers_per_block as f64;
        let last = self.transfers_per_block_end.map_or(first, |rate| rate as f64);
        let last_offset = (self.end_block - self.start_block - 1).max(1);
        first + (last - first) * offset as f64 / last_offset as f64
    }
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self { attempts: 0, backoff_blocks: 2 }
    }
}

impl TryFrom<toml::Value> for Shards {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        if value.as_str() == Some("all") {
            return Ok(Self::All);
        }
        let error = "shards must be \"all\" or a list of shard indexes";
        value.try_into().map(Self::List).map_err(|_| error)
    }
}

impl Display for FaultAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Partition => "partition",
            Self::Wipe => "wipe",
        })
    }
}

impl WorkloadError {
    pub(crate) fn add_stream(self, stream: &Stream) -> Self {
        Self(format!("stream {:?}: {self}", stream.name))
    }
}

pub(crate) fn require(condition: bool, message: impl Display) -> Result<(), WorkloadError> {
    if condition { Ok(()) } else { Err(WorkloadError(message.to_string())) }
}

pub(crate) fn require_range<T: PartialOrd + Display>(
    field: impl Display,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), WorkloadError> {
    require(
        range.contains(&value),
        format_args!("{field} is {value}, but must be from {} to {}", range.start(), range.end()),
    )
}
