//! The workload file format.

use std::fmt::{self, Display};
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;
use std::time::Duration;

use bursa_protocol::{
    Amount, BATCH_LENGTH_MAX, LedgerConfig, NodeId, ReplicaCount, SUPPLY_MAX, ShardId,
};
use serde::{Deserialize, Serialize};
use toml::Value;

pub const STREAM_COUNT_MAX: usize = 256;
const BLOCK_COUNT_MAX: u64 = 1_000_000;
const DURATION_MS_MAX: u64 = 24 * 60 * 60 * 1000;
const RETRY_COUNT_MAX: u32 = 200;
const DEADLINE_MS_MAX: u64 = 60_000;
const CONNECTION_COUNT_MAX: u32 = 1 << 20;
const PREFILL_TRANSFERS_MAX: u64 = 1 << 36;
const READS_PER_TRANSFER_MAX: f64 = 100.0;
const FAULT_DELAY_MS_MAX: u64 = 60_000;
const CPU_FRACTION_MIN: f64 = 0.01;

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
    /// The limit for 99% of each stream. It also selects the rules of `sustained`.
    pub credit_deadline_ms: Option<u64>,
    pub read_deadline_ms: Option<u64>,
    /// Uniform transfers that are settled before the load.
    #[serde(default)]
    pub prefill_transfers: u64,
    /// What is scheduled in these first blocks is checked, but its latency is not judged.
    #[serde(default)]
    pub warmup_blocks: u64,
    pub http_version: Option<HttpVersion>,
    pub connection_count: Option<u32>,
    pub replica_count: Option<ReplicaCount>,
    #[serde(rename = "stream")]
    pub streams: Vec<Stream>,
    #[serde(rename = "read_stream", default)]
    pub read_streams: Vec<ReadStream>,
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
    /// Transfers per HTTP request. Absent for the binary client.
    pub request_size: Option<u64>,
    /// If present, the stream's transfers have these connections and their threads to themselves.
    pub connection_count: Option<u32>,
    #[serde(default)]
    pub reads_per_transfer: ReadsPerTransfer,
    pub credit_deadline_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ReadsPerTransfer {
    pub balance: f64,
    pub status: f64,
    pub statement: f64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadStream {
    pub name: String,
    pub kind: ReadKind,
    pub start_block: u64,
    /// Exclusive.
    pub end_block: u64,
    pub reads_per_block: u64,
    pub accounts: AccountSelection,
    pub burst: Option<Burst>,
    /// If false, the stream has its own token and connections, and does not affect `sustained`.
    #[serde(default = "get_default_judged")]
    pub judged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadKind {
    Balance,
    Status,
    Statement,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum HttpVersion {
    #[default]
    Http1,
    Http2,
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
#[serde(try_from = "Value")]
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

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "FaultFields")]
pub struct Fault {
    pub at_block: u64,
    pub action: FaultAction,
    pub target: FaultTarget,
    pub duration_blocks: u64,
    pub slowdown: Slowdown,
}

/// The parameters of the actions that slow a node. Those of other actions are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Slowdown {
    pub delay_ms: u64,
    pub loss_fraction: f64,
    pub cpu_fraction: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultFields {
    at_block: u64,
    action: FaultAction,
    target: FaultTarget,
    duration_blocks: u64,
    delay_ms: Option<u64>,
    loss_fraction: Option<f64>,
    cpu_fraction: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Pause,
    Partition,
    /// Kill the node, erase its state and restart it.
    Wipe,
    /// Stop the node with `SIGTERM`, and restart it.
    Restart,
    /// Kill the node, erase its runtime record and restart it.
    Reboot,
    /// Delay each of the node's syncs by `delay_ms`.
    SlowDisk,
    /// Delay the packets between the node and its peers by `delay_ms`, and drop `loss_fraction` of them.
    SlowLink,
    /// Let the node run for `cpu_fraction` of the time.
    SlowCpu,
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

    /// Like [`Self::parse`], after applying each of `overlays`. An overlay's streams and read streams
    /// are appended, and its other fields replace those of the file.
    pub fn parse_with_overlays(text: &str, overlays: &[String]) -> Result<Self, WorkloadError> {
        if overlays.is_empty() {
            // Its errors have line numbers.
            return Self::parse(text);
        }
        let convert_error = |error: toml::de::Error| WorkloadError(error.to_string());
        let mut table: toml::Table = text.parse().map_err(convert_error)?;
        for overlay in overlays {
            for (key, value) in overlay.parse::<toml::Table>().map_err(convert_error)? {
                match (table.get_mut(&key), value) {
                    (Some(Value::Array(list)), Value::Array(added)) if key != "fault" => {
                        list.extend(added)
                    }
                    (_, value) => drop(table.insert(key, value)),
                }
            }
        }
        let workload: Self = table.try_into().map_err(convert_error)?;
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
        self.validate_interactive_fields()?;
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
        let read_ends = self.read_streams.iter().map(|stream| stream.end_block);
        self.streams.iter().map(|stream| stream.end_block).chain(read_ends).max().unwrap_or(0)
    }

    /// Whether the load has Poisson arrivals, and is run and checked through the HTTP API.
    pub fn is_interactive(&self) -> bool {
        let uses_http = |stream: &Stream| {
            stream.request_size.is_some() || stream.reads_per_transfer != Default::default()
        };
        self.streams.iter().any(uses_http)
            || !self.read_streams.is_empty()
            || self.prefill_transfers > 0
    }

    /// Returns a workload of this ledger with only `streams`.
    pub(crate) fn with_streams(&self, streams: Vec<Stream>) -> Self {
        let (read_streams, faults) = Default::default();
        Self { streams, read_streams, faults, prefill_transfers: 0, warmup_blocks: 0, ..*self }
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

    fn validate_interactive_fields(&self) -> Result<(), WorkloadError> {
        require_deadline("credit_deadline_ms", self.credit_deadline_ms)?;
        require_deadline("read_deadline_ms", self.read_deadline_ms)?;
        require_range("prefill_transfers", self.prefill_transfers, 0..=PREFILL_TRANSFERS_MAX)?;
        require_range("warmup_blocks", self.warmup_blocks, 0..=self.get_block_count() - 1)?;
        let connection_count = self.connection_count.unwrap_or(1);
        require_range("connection_count", connection_count, 1..=CONNECTION_COUNT_MAX)?;
        require(
            self.is_interactive() || (self.http_version, self.connection_count) == (None, None),
            "http_version and connection_count need a stream with request_size or with reads",
        )?;
        require_range("the number of read streams", self.read_streams.len(), 0..=STREAM_COUNT_MAX)?;
        for (index, stream) in self.read_streams.iter().enumerate() {
            let is_unique = self.read_streams[..index].iter().all(|it| it.name != stream.name);
            require(is_unique, "name is used by an earlier read stream")
                .and_then(|()| self.validate_selection("accounts", &stream.accounts))
                .and_then(|()| self.validate_stream(&stream.to_stream()))
                .map_err(|error| {
                    WorkloadError(format!("read_{}", error.add_stream(&stream.to_stream())))
                })?;
        }
        Ok(())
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
        let request_size = stream.request_size.unwrap_or(1);
        require_range("request_size", request_size, 1..=BATCH_LENGTH_MAX as u64)?;
        if let Some(connection_count) = stream.connection_count {
            require_range("connection_count", connection_count, 1..=CONNECTION_COUNT_MAX)?;
            require(stream.request_size.is_some(), "connection_count needs request_size")?;
        }
        for (kind, ratio) in stream.reads_per_transfer.get_ratios() {
            let field = format_args!("reads_per_transfer.{kind}");
            require_range(field, ratio, 0.0..=READS_PER_TRANSFER_MAX)?;
        }
        require_deadline("credit_deadline_ms", stream.credit_deadline_ms)?;
        require(
            stream.credit_deadline_ms.is_none() || self.credit_deadline_ms.is_some(),
            "credit_deadline_ms needs a credit_deadline_ms at the top of the file",
        )?;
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
        let Slowdown { delay_ms, loss_fraction, cpu_fraction } = fault.slowdown;
        require_range("delay_ms", delay_ms, 0..=FAULT_DELAY_MS_MAX)?;
        require_range("loss_fraction", loss_fraction, 0.0..=1.0)?;
        if fault.action == FaultAction::SlowCpu {
            require_range("cpu_fraction", cpu_fraction, CPU_FRACTION_MIN..=1.0)?;
        }
        match fault.target {
            FaultTarget::LeaderOfShard(shard) => {
                require_range("target.leader_of_shard", shard, 0..=self.shard_count - 1)
            }
            FaultTarget::Node(_) => Ok(()),
        }
    }
}

impl Stream {
    /// Returns a stream of transfers of 1 minor unit from `source` to any account, through HTTP.
    pub(crate) fn new(name: &str, blocks: Range<u64>, rate: u64, source: AccountSelection) -> Self {
        Self {
            name: name.into(),
            start_block: blocks.start,
            end_block: blocks.end,
            transfers_per_block: rate,
            transfers_per_block_end: None,
            burst: None,
            source,
            destination: AccountSelection::default(),
            cross_shard_fraction: None,
            amount: AmountRange { min: 1, max: 1 },
            max_fee: AmountRange { min: 0, max: 0 },
            resubmit_fraction: 0.0,
            retry_refused: RetryPolicy::default(),
            request_size: Some(1),
            connection_count: None,
            reads_per_transfer: ReadsPerTransfer::default(),
            credit_deadline_ms: None,
        }
    }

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

impl ReadStream {
    /// Returns a stream whose schedule and payers are those of the reads.
    pub(crate) fn to_stream(&self) -> Stream {
        let blocks = self.start_block..self.end_block;
        let stream = Stream::new(&self.name, blocks, self.reads_per_block, self.accounts.clone());
        Stream { burst: self.burst, ..stream }
    }
}

impl ReadsPerTransfer {
    pub(crate) fn get_ratios(self) -> [(ReadKind, f64); 3] {
        let Self { balance, status, statement } = self;
        [(ReadKind::Balance, balance), (ReadKind::Status, status), (ReadKind::Statement, statement)]
    }
}

impl Display for ReadKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Balance => "balance",
            Self::Status => "status",
            Self::Statement => "statement",
        })
    }
}

impl FromStr for HttpVersion {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "1.1" => Ok(Self::Http1),
            "2" => Ok(Self::Http2),
            _ => Err("the HTTP version must be \"1.1\" or \"2\""),
        }
    }
}

impl TryFrom<String> for HttpVersion {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl TryFrom<FaultFields> for Fault {
    type Error = WorkloadError;

    fn try_from(fields: FaultFields) -> Result<Self, Self::Error> {
        let FaultFields { at_block, action, target, duration_blocks, .. } = fields;
        let allowed: &[_] = match action {
            FaultAction::SlowDisk => &["delay_ms"],
            FaultAction::SlowLink => &["delay_ms", "loss_fraction"],
            FaultAction::SlowCpu => &["cpu_fraction"],
            _ => &[],
        };
        let given = [
            fields.delay_ms.map(|_| "delay_ms"),
            fields.loss_fraction.map(|_| "loss_fraction"),
            fields.cpu_fraction.map(|_| "cpu_fraction"),
        ];
        for field in given.iter().flatten() {
            require(allowed.contains(field), format_args!("unknown field `{field}` of {action}"))?;
        }
        require(
            allowed.is_empty() || given.iter().any(Option::is_some),
            format_args!("{action} needs {}", allowed.join(" or ")),
        )?;
        let slowdown = Slowdown {
            delay_ms: fields.delay_ms.unwrap_or_default(),
            loss_fraction: fields.loss_fraction.unwrap_or_default(),
            cpu_fraction: fields.cpu_fraction.unwrap_or_default(),
        };
        Ok(Self { at_block, action, target, duration_blocks, slowdown })
    }
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self { attempts: 0, backoff_blocks: 2 }
    }
}

impl TryFrom<Value> for Shards {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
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
            Self::Restart => "restart",
            Self::Reboot => "reboot",
            Self::SlowDisk => "slow_disk",
            Self::SlowLink => "slow_link",
            Self::SlowCpu => "slow_cpu",
        })
    }
}

impl WorkloadError {
    pub(crate) fn add_stream(self, stream: &Stream) -> Self {
        Self(format!("stream {:?}: {self}", stream.name))
    }
}

fn get_default_judged() -> bool {
    true
}

fn require_deadline(field: &str, deadline_ms: Option<u64>) -> Result<(), WorkloadError> {
    require_range(field, deadline_ms.unwrap_or(1), 1..=DEADLINE_MS_MAX)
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
