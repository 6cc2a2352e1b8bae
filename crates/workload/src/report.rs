//! The report of a run. `Serialize` gives its JSON form and `Display` its text form.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::ops::AddAssign;

use bursa_protocol::{Amount, NodeId};
use serde::{Deserialize, Serialize};

use crate::deadline::DeadlineTally;
use crate::read_tally::ReadTally;
use crate::source_tally::FaultTally;
use crate::stream_tally::{Counts, StreamTally, WindowTally};
use crate::{FaultAction, LatencyBreakdown, ReadKind, RequestKind, Violation};

const ON_TIME_FRACTION_MIN: f64 = 0.99;
const TAIL_FRACTION_MIN: f64 = 0.999;
const RESUME_MS_MAX: u64 = 3000;
const CREDIT_MS_MAX: u64 = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// The first few for each promise.
    pub violations: Vec<Violation>,
    pub violation_count: u64,
    /// No violation, and every stream and judged read on time. With `credit_deadline_ms`,
    /// `missed_returns` must be 0. Without it, every fault must be within the recovery limits.
    pub sustained: bool,
    /// The nominal length of the load.
    pub duration_ms: u64,
    pub credited_per_second: f64,
    pub credited_per_cpu_second: f64,
    pub cpu_seconds: f64,
    /// HTTP requests of an interactive load that got a response.
    pub requests: u64,
    /// Of all nodes. Zero without `requests`.
    pub cpu_us_per_request: f64,
    pub peak_rss_bytes: u64,
    pub disk_bytes: u64,
    /// Per replica.
    pub disk_bytes_per_record: f64,
    /// What all nodes wrote to their disks, per credited transfer.
    pub written_bytes_per_transfer: f64,
    /// Nodes that gave no status before or after the load. The figures miss some of their usage.
    pub unmeasured_nodes: u64,
    /// Killed or stopped nodes that were restarted during an interactive load, but were not ready
    /// before its end.
    pub missed_returns: u64,
    pub elections: u64,
    pub generator_cpu_seconds: f64,
    pub generator_cpu_us_per_request: f64,
    /// Of the largest part, up to the end of the load.
    pub generator_peak_rss_bytes: u64,
    /// The longest that the generator offered a transfer after its scheduled send.
    pub generator_lag_ms: u64,
    pub checked_events: u64,
    pub checked_reads: u64,
    /// Receipts that met the delay bound only with the allowance for an injected fault.
    pub excused_receipts: u64,
    /// From arrival to credit, as the destinations report it.
    pub max_credit_delay_blocks: u64,
    pub delay_bound_blocks: u64,
    /// From the stamps of debit and credit events, in destination blocks.
    pub save_to_credit_blocks: Percentiles,
    pub streams: BTreeMap<String, StreamReport>,
    pub read_streams: BTreeMap<String, ReadReport>,
    pub latency_breakdown: BTreeMap<RequestKind, LatencyBreakdown>,
    pub faults: Vec<FaultReport>,
    /// Indexed by shard.
    pub shards: Vec<ShardSeries>,
}

/// Counts are of unique ids, and the four outcomes add up to `offered`.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct StreamReport {
    pub offered: u64,
    pub credited: u64,
    pub rejected: u64,
    /// Answered with `retry_later`, or shed.
    pub refused: u64,
    /// Never sent, never answered, or saved without a report of the credit.
    pub unknown: u64,
    /// The parts of `refused` that were shed.
    pub client_shed: u64,
    pub node_shed: u64,
    /// The part of `unknown` that the generator never offered to the client.
    pub unsent: u64,
    pub fees: Amount,
    pub on_time_fraction: f64,
    #[serde(flatten)]
    pub tail: TailReport,
    /// The share with a first outcome or refusal within 2 s of the scheduled send.
    pub answered_fraction: f64,
    pub latency_ms: Percentiles,
    pub cross_shard_latency_ms: Percentiles,
    pub routes: Routes,
    /// Without the windows in which the stream scheduled nothing.
    pub windows: Vec<WindowReport>,
    pub reads: BTreeMap<ReadKind, ReadReport>,
}

/// The limits that a deadline implies for the slowest requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct TailReport {
    /// The judged share within 1 s, or twice the deadline if that is more.
    pub tail_on_time_fraction: f64,
    /// Left out after a fault, and not finished within 5 s.
    pub late_after_fault: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ReadReport {
    pub judged: bool,
    pub offered: u64,
    pub answered: u64,
    /// Correct statement pages that lack some of the newest 20 lines. They are late.
    pub short_pages: u64,
    pub on_time_fraction: f64,
    #[serde(flatten)]
    pub tail: TailReport,
    pub latency_ms: Percentiles,
    pub windows: Vec<ReadWindowReport>,
}

/// The reads that were scheduled in one window of time, judged or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ReadWindowReport {
    pub start_ms: u64,
    pub offered: u64,
    pub on_time: u64,
}

/// The transfers of one stream that were scheduled in one window of time.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct WindowReport {
    pub start_ms: u64,
    #[serde(flatten)]
    pub counts: Counts,
    pub latency_ms: Percentiles,
    pub routes: Routes,
}

/// Transfers by source and destination. A shard is hot if any stream lists it by its index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Routes {
    pub cold_to_cold: Counts,
    pub cold_to_hot: Counts,
    pub hot_to_cold: Counts,
    pub hot_to_hot: Counts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FaultReport {
    pub action: FaultAction,
    pub at_block: u64,
    pub node: NodeId,
    pub led_shards: usize,
    /// Transfers that the on-time fractions leave out.
    pub affected_transfers: u64,
    /// Until each shard that the node led saves and credits again. Absent if one did not.
    pub resume_ms: Option<u64>,
    /// The longest latency of an affected, saved transfer. Absent if one was not credited.
    pub max_credit_ms: Option<u64>,
    pub within_limits: bool,
}

/// One value per nominal block. All but `goodput` are of incoming receipts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSeries {
    pub credited: Vec<u64>,
    pub backlog: Vec<u64>,
    pub base_fee: Vec<Amount>,
    /// The transfers from this shard that their senders saw credited.
    pub goodput: Vec<u64>,
}

/// Resources, summed over nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// During the load.
    pub cpu_ms: u64,
    /// During the load.
    pub written_bytes: u64,
    pub unmeasured_nodes: u64,
    pub peak_rss_bytes: u64,
    pub disk_bytes: u64,
    /// Records held, counted once per replica.
    pub stored_records: u64,
    /// Leader changes during the load, handovers included.
    pub elections: u64,
    pub request_count: u64,
    /// The maximum over parts, since each probes all nodes.
    pub missed_returns: u64,
    pub generator_cpu_ms: u64,
    /// The maximum over parts.
    pub generator_peak_rss_bytes: u64,
}

impl Report {
    pub fn get_credited_count(&self) -> u64 {
        self.streams.values().map(|stream| stream.credited).sum()
    }

    pub(crate) fn derive_totals(&mut self, usage: Usage, has_deadlines: bool) {
        let is_on_time = |fraction: f64, tail: TailReport| {
            fraction >= ON_TIME_FRACTION_MIN
                && tail.tail_on_time_fraction >= TAIL_FRACTION_MIN
                && tail.late_after_fault == 0
        };
        self.sustained = self.violations.is_empty()
            && self.streams.values().all(|it| is_on_time(it.on_time_fraction, it.tail))
            && self
                .list_reads()
                .all(|(_, it)| !it.judged || is_on_time(it.on_time_fraction, it.tail))
            && match has_deadlines {
                true => usage.missed_returns == 0,
                false => self.faults.iter().all(|fault| fault.within_limits),
            };
        self.missed_returns = usage.missed_returns;
        self.checked_reads = self.list_reads().map(|(_, reads)| reads.answered).sum();
        self.requests = usage.request_count;
        self.cpu_us_per_request = divide(usage.cpu_ms * 1000, usage.request_count);
        self.generator_cpu_us_per_request =
            divide(usage.generator_cpu_ms * 1000, usage.request_count);
        let credited_count = self.get_credited_count();
        self.credited_per_second = divide(credited_count * 1000, self.duration_ms).round();
        self.credited_per_cpu_second = divide(credited_count * 1000, usage.cpu_ms).round();
        self.cpu_seconds = divide(usage.cpu_ms, 1000);
        self.peak_rss_bytes = usage.peak_rss_bytes;
        self.disk_bytes = usage.disk_bytes;
        self.disk_bytes_per_record = divide(usage.disk_bytes, usage.stored_records);
        self.written_bytes_per_transfer = divide(usage.written_bytes, credited_count);
        self.unmeasured_nodes = usage.unmeasured_nodes;
        self.elections = usage.elections;
        self.generator_cpu_seconds = divide(usage.generator_cpu_ms, 1000);
        self.generator_peak_rss_bytes = usage.generator_peak_rss_bytes;
    }

    /// Returns the reads of all streams and read streams, each with a label.
    fn list_reads(&self) -> impl Iterator<Item = (String, &ReadReport)> {
        let of_transfers = self.streams.iter().flat_map(|(name, stream)| {
            stream.reads.iter().map(move |(kind, reads)| (format!("{name} {kind}"), reads))
        });
        of_transfers.chain(self.read_streams.iter().map(|(name, reads)| (name.clone(), reads)))
    }

    fn write_reads(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header =
            ["reads", "offered", "answered", "on time", "p50 ms", "p99 ms", "p99.9 ms", "max ms"];
        let mut rows = vec![header.map(String::from).to_vec()];
        for (label, reads) in self.list_reads() {
            let mut row = vec![if reads.judged { label } else { label + " (not judged)" }];
            row.extend([reads.offered, reads.answered].map(format_count));
            row.push(format_percentage(reads.on_time_fraction));
            row.extend(reads.latency_ms.format_cells());
            rows.push(row);
        }
        if rows.len() == 1 {
            return Ok(());
        }
        writeln!(formatter)?;
        write_table(formatter, &rows)
    }

    fn write_latency_breakdown(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.latency_breakdown.is_empty() {
            return Ok(());
        }
        let header = [
            "requests",
            "late",
            "late in cluster",
            "generator p50/p99 ms",
            "cluster p50/p99 ms",
            "most late: node (count)",
        ];
        let mut rows = vec![header.map(String::from).to_vec()];
        for (kind, breakdown) in &self.latency_breakdown {
            let LatencyBreakdown { total, generator_ms, cluster_ms, by_node, .. } = breakdown;
            let mut row = vec![format!("{kind:?}").to_lowercase()];
            row.extend([total.late, total.late_in_cluster].map(format_count));
            row.extend([generator_ms, cluster_ms].map(|it| format!("{:.1}/{:.1}", it.p50, it.p99)));
            let late_counts = by_node.iter().map(|(node, counts)| (counts.late, node));
            row.push(match late_counts.max() {
                Some((count @ 1.., node)) => format!("{node} ({})", format_count(count)),
                _ => "-".into(),
            });
            rows.push(row);
        }
        writeln!(formatter)?;
        write_table(formatter, &rows)
    }

    fn write_streams(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = [
            "stream", "offered", "credited", "rejected", "refused", "unknown", "fees", "on time",
            "p50 ms", "p99 ms", "p99.9 ms", "max ms",
        ];
        let mut rows = vec![header.map(String::from).to_vec()];
        for (name, stream) in &self.streams {
            let StreamReport { offered, credited, rejected, refused, unknown, fees, .. } = *stream;
            let mut row = vec![name.clone()];
            row.extend([offered, credited, rejected, refused, unknown, fees].map(format_count));
            row.push(format_percentage(stream.on_time_fraction));
            row.extend(stream.latency_ms.format_cells());
            rows.push(row);
        }
        write_table(formatter, &rows)
    }

    fn write_overload(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sum = |get: fn(&StreamReport) -> u64| self.streams.values().map(get).sum::<u64>();
        let counts = [sum(|it| it.client_shed), sum(|it| it.node_shed), sum(|it| it.unsent)];
        if counts == [0; 3] {
            return Ok(());
        }
        let [client_shed, node_shed, unsent] = counts.map(format_count);
        let answered_count = sum(|it| it.routes.get_total().answered);
        writeln!(
            formatter,
            "Overload    {client_shed} shed by the client, {node_shed} by nodes, {unsent} unsent; \
             {} answered within 2 s",
            format_percentage(divide(answered_count, sum(|it| it.offered)))
        )
    }

    fn write_usage(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Nodes       {:.1} CPU-seconds ({} credited per CPU-second), {} elections",
            self.cpu_seconds,
            format_count(self.credited_per_cpu_second as u64),
            self.elections
        )?;
        writeln!(
            formatter,
            "Footprint   {} MiB peak memory, {} MiB on disk ({:.1} bytes per record and replica)",
            format_count(self.peak_rss_bytes >> 20),
            format_count(self.disk_bytes >> 20),
            self.disk_bytes_per_record
        )?;
        writeln!(
            formatter,
            "Writes      {:.0} bytes per credited transfer, on all nodes",
            self.written_bytes_per_transfer
        )?;
        writeln!(
            formatter,
            "Generator   {:.1} CPU-seconds, {} MiB peak memory, at most {} ms behind",
            self.generator_cpu_seconds,
            format_count(self.generator_peak_rss_bytes >> 20),
            format_count(self.generator_lag_ms)
        )?;
        if self.requests > 0 {
            writeln!(
                formatter,
                "Requests    {} answered; each took {:.1} µs of the nodes' CPU and {:.1} µs of the \
                 generator's",
                format_count(self.requests),
                self.cpu_us_per_request,
                self.generator_cpu_us_per_request
            )?;
        }
        if self.unmeasured_nodes > 0 {
            let count = self.unmeasured_nodes;
            writeln!(formatter, "Incomplete  {count} nodes gave no status, so usage is too low")?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_streams(formatter)?;
        self.write_reads(formatter)?;
        self.write_latency_breakdown(formatter)?;
        writeln!(
            formatter,
            "\nThroughput  {} credited per second, {}",
            format_count(self.credited_per_second as u64),
            if self.sustained { "sustained" } else { "not sustained" }
        )?;
        writeln!(
            formatter,
            "Delay       at most {} blocks from arrival to credit; the bound is {}",
            self.max_credit_delay_blocks, self.delay_bound_blocks
        )?;
        if self.excused_receipts > 0 {
            let count = format_count(self.excused_receipts);
            writeln!(formatter, "Excused     {count} receipts exceeded that bound during a fault")?;
        }
        self.write_overload(formatter)?;
        for fault in &self.faults {
            writeln!(formatter, "Fault       {fault}")?;
        }
        if self.missed_returns > 0 {
            let count = self.missed_returns;
            writeln!(
                formatter,
                "Incomplete  {count} restarted nodes were not ready before the load ended"
            )?;
        }
        if self.cpu_seconds > 0.0 {
            self.write_usage(formatter)?;
        }
        write!(
            formatter,
            "Checker     {} events replayed, {} reads checked, {} violations of P1 to P5",
            format_count(self.checked_events),
            format_count(self.checked_reads),
            format_count(self.violation_count)
        )?;
        self.violations.iter().try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}

impl StreamReport {
    pub(crate) fn new(tally: &StreamTally, window_ms: u64) -> Self {
        let StreamTally { credited, rejected, client_shed, node_shed, unsent, fees, .. } = *tally;
        let routes = Routes::new(tally.routes);
        let total = routes.get_total();
        let windows =
            (0..).zip(&tally.windows).map(|(it, tally)| WindowReport::new(tally, it * window_ms));
        Self {
            offered: total.offered,
            credited,
            rejected,
            refused: tally.retry_later + client_shed + node_shed,
            unknown: tally.unresolved + unsent,
            client_shed,
            node_shed,
            unsent,
            fees,
            on_time_fraction: total.get_on_time_fraction(),
            tail: TailReport::new(tally.deadlines),
            reads: BTreeMap::new(),
            answered_fraction: get_fraction(total.answered, total.offered),
            latency_ms: tally.latencies_us.get_percentiles(1000.0),
            cross_shard_latency_ms: tally.cross_shard_latencies_us.get_percentiles(1000.0),
            routes,
            windows: windows.filter(|window| window.counts.offered > 0).collect(),
        }
    }
}

impl TailReport {
    fn new(tally: DeadlineTally) -> Self {
        Self {
            tail_on_time_fraction: get_fraction(tally.within_tail_limit, tally.judged),
            late_after_fault: tally.after_fault - tally.finished_after_fault,
        }
    }
}

impl ReadReport {
    pub(crate) fn new(tally: &ReadTally, judged: bool, window_ms: u64) -> Self {
        let create_window = |(index, &[offered, on_time]): (u64, &[u64; 2])| ReadWindowReport {
            start_ms: index * window_ms,
            offered,
            on_time,
        };
        let windows = (0..).zip(&tally.windows).map(create_window);
        Self {
            judged,
            offered: tally.offered,
            answered: tally.answered,
            short_pages: tally.short_pages,
            on_time_fraction: get_fraction(tally.deadlines.on_time, tally.deadlines.judged),
            tail: TailReport::new(tally.deadlines),
            latency_ms: tally.latencies_us.get_percentiles(1000.0),
            windows: windows.filter(|window| window.offered > 0).collect(),
        }
    }
}

impl Percentiles {
    fn format_cells(self) -> [String; 4] {
        [self.p50, self.p99, self.p999, self.max].map(|value| format!("{value:.1}"))
    }
}

impl WindowReport {
    fn new(tally: &WindowTally, start_ms: u64) -> Self {
        let routes = Routes::new(tally.routes);
        let latency_ms = tally.latencies_ms.get_percentiles(1.0);
        Self { start_ms, counts: routes.get_total(), latency_ms, routes }
    }
}

impl Routes {
    fn new([[cold_to_cold, cold_to_hot], [hot_to_cold, hot_to_hot]]: [[Counts; 2]; 2]) -> Self {
        Self { cold_to_cold, cold_to_hot, hot_to_cold, hot_to_hot }
    }

    fn get_total(&self) -> Counts {
        [self.cold_to_cold, self.cold_to_hot, self.hot_to_cold, self.hot_to_hot].into_iter().sum()
    }
}

impl Counts {
    pub fn get_on_time_fraction(&self) -> f64 {
        get_fraction(self.on_time, self.judged)
    }
}

impl FaultReport {
    pub(crate) fn new(tally: &FaultTally) -> Self {
        let (resume_ms, max_credit_ms) = (tally.get_resume_ms(), tally.get_max_credit_ms());
        Self {
            action: tally.action,
            at_block: tally.at_block,
            node: tally.node,
            led_shards: tally.shard_count,
            affected_transfers: tally.transfer_count,
            resume_ms,
            max_credit_ms,
            within_limits: resume_ms.is_some_and(|time_ms| time_ms <= RESUME_MS_MAX)
                && max_credit_ms.is_some_and(|time_ms| time_ms <= CREDIT_MS_MAX),
        }
    }
}

impl Display for FaultReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { action, node, at_block, led_shards, .. } = self;
        let [resume, credit] = [self.resume_ms, self.max_credit_ms]
            .map(|time_ms| time_ms.map_or("never".into(), |time_ms| format!("in {time_ms} ms")));
        write!(
            formatter,
            "{action} node {node} at block {at_block}: its {led_shards} shards resumed {resume}, \
             slowest credit {credit}{}",
            if self.within_limits { "" } else { " (over the limits)" }
        )
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.cpu_ms += other.cpu_ms;
        self.written_bytes += other.written_bytes;
        self.unmeasured_nodes += other.unmeasured_nodes;
        self.peak_rss_bytes += other.peak_rss_bytes;
        self.disk_bytes += other.disk_bytes;
        self.stored_records += other.stored_records;
        self.elections += other.elections;
        self.request_count += other.request_count;
        self.missed_returns = self.missed_returns.max(other.missed_returns);
        self.generator_cpu_ms += other.generator_cpu_ms;
        self.generator_peak_rss_bytes =
            self.generator_peak_rss_bytes.max(other.generator_peak_rss_bytes);
    }
}

/// Aligns the first column to the left, and the others to the right.
fn write_table(formatter: &mut fmt::Formatter<'_>, rows: &[Vec<String>]) -> fmt::Result {
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    for row in rows {
        write!(formatter, "{:<1$}", row[0], get_width(0))?;
        for (column, cell) in row.iter().enumerate().skip(1) {
            write!(formatter, "  {cell:>0$}", get_width(column))?;
        }
        writeln!(formatter)?;
    }
    Ok(())
}

/// Formats `count` with thousands separators.
pub fn format_count(count: u64) -> String {
    match count {
        0..1000 => count.to_string(),
        _ => format!("{},{:03}", format_count(count / 1000), count % 1000),
    }
}

/// Rounds down, so that a miss never reads as 100%.
fn format_percentage(fraction: f64) -> String {
    format!("{:.2}%", (fraction * 10_000.0).floor() / 100.0)
}

/// An empty set has no miss, so its fraction is 1.
fn get_fraction(count: u64, total: u64) -> f64 {
    if total == 0 { 1.0 } else { divide(count, total) }
}

/// Returns zero for a zero `divisor`, since JSON has no infinity.
fn divide(dividend: u64, divisor: u64) -> f64 {
    if divisor == 0 { 0.0 } else { dividend as f64 / divisor as f64 }
}
