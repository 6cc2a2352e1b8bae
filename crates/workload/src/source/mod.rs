//! The clients of one source shard: what is due, what to resend and what they were told.

mod answers;
mod sending;

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{AccountId, ShardId, Transfer, TransferId};

pub use self::sending::SendFilter;
use crate::ids::Position;
use crate::outcome::{Knowledge, Outcome};
use crate::resends::Resends;
use crate::violation::Violations;
use crate::{OutcomeLog, Plan};

/// A first outcome or refusal is in time if it comes this soon after the scheduled send.
const ANSWER_DELAY_MS_MAX: u32 = 2000;

const NEVER: u64 = u64::MAX;

#[derive(Debug)]
pub struct Source {
    plan: Arc<Plan>,
    shard: ShardId,
    /// The source sends the transfers whose index is `lane` modulo `1 << lane_bits`.
    lane: usize,
    lane_bits: u32,
    streams: Vec<StreamLog>,
    resends: Resends,
    resends_at_once: bool,
    in_flight_count: usize,
    /// Predicts the capacity that the next batch needs.
    last_batch_length: usize,
    progress: Progress,
    pub(crate) violations: Violations,
}

#[derive(Debug)]
struct StreamLog {
    /// By lane, with each transfer that was due. Other lanes are empty until they are merged.
    logs: Vec<OutcomeLog>,
    next_due_us: u64,
}

/// The attempts of one request. It must be returned to [`Source::finish_batch`].
#[derive(Debug)]
pub struct Batch {
    entries: Vec<BatchEntry>,
    resend_count: usize,
}

#[derive(Debug)]
struct BatchEntry {
    position: Position,
    answer_deadline_ms: u32,
    knowledge: Knowledge,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Sent,
    AwaitingCredit,
    Finished,
}

/// Running totals, for a progress display.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Unique transfers.
    pub credited: u64,
    /// Attempts that were answered with `retry_later`.
    pub refusals: u64,
    /// Attempts that the client shed.
    pub client_shed: u64,
    /// Attempts that a node shed.
    pub node_shed: u64,
    /// Transfers that the generator skipped.
    pub unsent: u64,
    /// The longest that a transfer was overdue when the generator took it.
    pub lag_us_max: u64,
}

/// One unique transfer of the plan.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    /// Index into the workload's streams.
    pub stream: usize,
    pub transfer: Transfer,
    pub scheduled: Duration,
    pub outcome: Outcome,
}

impl Source {
    pub fn new(plan: Arc<Plan>, shard: ShardId) -> Self {
        Self::for_lane(plan, shard, 0, 0, None)
    }

    /// Returns one source for each stream of `shard`. Only the result of [`Self::merge_streams`]
    /// can be checked.
    pub fn create_streams(plan: &Arc<Plan>, shard: ShardId) -> Vec<Self> {
        let create_source = |stream| Self::for_lane(Arc::clone(plan), shard, 0, 0, Some(stream));
        (0..plan.get_workload().streams.len()).map(create_source).collect()
    }

    /// Joins the result of [`Self::create_streams`], once it has stopped sending.
    pub fn merge_streams(mut sources: Vec<Self>) -> Self {
        let mut merged = sources.pop().expect("a workload has a stream");
        assert_eq!(sources.len() + 1, merged.streams.len(), "a stream is missing");
        for (stream, mut source) in sources.into_iter().enumerate() {
            merged.streams[stream] = source.streams.swap_remove(stream);
            merged.progress += source.progress;
            merged.violations.merge(&source.violations);
        }
        merged
    }

    /// Divides the transfers of `shard` between sources that can run in parallel. `lane_count` is
    /// rounded up to a power of two. Only the result of [`Self::merge_lanes`] can be checked.
    pub fn create_lanes(plan: &Arc<Plan>, shard: ShardId, lane_count: usize) -> Vec<Self> {
        let lane_bits = lane_count.next_power_of_two().ilog2();
        let create_lane = |lane| Self::for_lane(Arc::clone(plan), shard, lane, lane_bits, None);
        (0..1 << lane_bits).map(create_lane).collect()
    }

    /// Joins the logs of all `lanes` of a shard, once they have stopped sending.
    pub fn merge_lanes(mut lanes: Vec<Self>) -> Self {
        let mut merged = lanes.pop().expect("a shard has a lane");
        assert_eq!(lanes.len() + 1, 1 << merged.lane_bits, "a lane is missing");
        for mut source in lanes {
            for (merged_log, log) in merged.streams.iter_mut().zip(&mut source.streams) {
                merged_log.logs[source.lane] = std::mem::take(&mut log.logs[source.lane]);
            }
            merged.progress += source.progress;
            merged.violations.merge(&source.violations);
        }
        merged
    }

    fn for_lane(
        plan: Arc<Plan>,
        shard: ShardId,
        lane: usize,
        lane_bits: u32,
        only_stream: Option<usize>,
    ) -> Self {
        let create_log = |stream| {
            let mut logs = vec![OutcomeLog::default(); 1 << lane_bits];
            if only_stream.is_some_and(|only_stream| only_stream != stream) {
                return StreamLog { logs, next_due_us: NEVER };
            }
            let length = plan.get_stream_length(shard, stream).div_ceil(1 << lane_bits);
            logs[lane] = OutcomeLog::with_capacity(length as usize);
            let next_due_us = get_due_us(&plan, shard, Position::new(stream, lane as u64));
            StreamLog { logs, next_due_us }
        };
        Self {
            streams: (0..plan.get_workload().streams.len()).map(create_log).collect(),
            plan,
            shard,
            lane,
            lane_bits,
            resends: Resends::default(),
            resends_at_once: false,
            in_flight_count: 0,
            last_batch_length: 0,
            progress: Progress::default(),
            violations: Violations::default(),
        }
    }

    /// Models clients that ignore `retry_after_ms` and every backoff.
    pub fn set_resends_at_once(&mut self, resends_at_once: bool) {
        self.resends_at_once = resends_at_once;
    }

    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    pub fn get_progress(&self) -> Progress {
        self.progress
    }

    /// Returns the number of attempts that still await an answer or a credit.
    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight_count
    }

    pub fn is_done(&self) -> bool {
        self.in_flight_count == 0 && self.get_next_due().is_none()
    }

    /// Returns every transfer of the plan.
    pub fn get_rows(&self) -> impl Iterator<Item = Row> {
        self.get_positions().map(|position| {
            let scheduled_us = self.plan.get_scheduled_us(self.shard, position);
            Row {
                stream: position.get_stream(),
                transfer: self.plan.draw_transfer(self.shard, position, scheduled_us).transfer,
                scheduled: Duration::from_micros(scheduled_us),
                outcome: self.get_outcome(position).unwrap_or(Outcome::UNSENT),
            }
        })
    }

    pub(crate) fn get_plan(&self) -> &Plan {
        &self.plan
    }

    pub(crate) fn get_positions(&self) -> impl Iterator<Item = Position> {
        (0..self.streams.len()).flat_map(|stream| {
            let length = self.plan.get_stream_length(self.shard, stream);
            (0..length).map(move |index| Position::new(stream, index))
        })
    }

    /// Absent if the generator never reached the transfer.
    #[inline]
    pub(crate) fn get_outcome(&self, position: Position) -> Option<Outcome> {
        let (lane, offset) = self.split_index(position);
        self.streams.get(position.get_stream())?.logs[lane].get_outcome(offset)
    }

    /// Whether an outcome or a refusal came within `ANSWER_DELAY_MS_MAX` of the scheduled send.
    pub(crate) fn is_answered_in_time(&self, position: Position) -> bool {
        let (lane, offset) = self.split_index(position);
        self.streams[position.get_stream()].logs[lane].is_answered_in_time(offset)
    }

    /// Returns the transfer that was sent with this key, if any.
    pub(crate) fn find_transfer(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Option<(Position, Transfer, Outcome)> {
        let position = self.plan.decode_id(self.shard, id);
        let outcome = self.get_outcome(position)?;
        let transfer = self.plan.get_transfer(self.shard, position);
        ((transfer.from, transfer.id) == (from, id)).then_some((position, transfer, outcome))
    }

    #[inline]
    fn get_logged_outcome(&self, position: Position) -> Outcome {
        self.get_outcome(position).expect("a transfer that was sent has an outcome")
    }

    fn set_outcome(&mut self, position: Position, outcome: Outcome) {
        let (log, offset) = self.get_log_mut(position);
        log.set_outcome(offset, outcome);
    }

    /// Returns the log of `position`, and its offset there.
    #[inline]
    fn get_log_mut(&mut self, position: Position) -> (&mut OutcomeLog, usize) {
        let (lane, offset) = self.split_index(position);
        (&mut self.streams[position.get_stream()].logs[lane], offset)
    }

    /// Returns the lane of `position`, and its index in that lane's log.
    fn split_index(&self, position: Position) -> (usize, usize) {
        let index = position.get_index() as usize;
        (index % (1 << self.lane_bits), index >> self.lane_bits)
    }
}

impl Batch {
    /// Returns how many of the transfers were sent before. They are the last ones.
    pub fn get_resend_count(&self) -> usize {
        self.resend_count
    }
}

fn get_answer_deadline_ms(scheduled_us: u64) -> u32 {
    u32::try_from(scheduled_us / 1000).unwrap_or(u32::MAX).saturating_add(ANSWER_DELAY_MS_MAX)
}

fn get_due_us(plan: &Plan, shard: ShardId, position: Position) -> u64 {
    if position.get_index() < plan.get_stream_length(shard, position.get_stream()) {
        plan.get_scheduled_us(shard, position)
    } else {
        NEVER
    }
}

impl AddAssign for Progress {
    fn add_assign(&mut self, other: Self) {
        self.credited += other.credited;
        self.refusals += other.refusals;
        self.client_shed += other.client_shed;
        self.node_shed += other.node_shed;
        self.unsent += other.unsent;
        self.lag_us_max = self.lag_us_max.max(other.lag_us_max);
    }
}
