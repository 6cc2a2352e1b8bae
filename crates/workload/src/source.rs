//! The clients of one source shard: what is due, what to resend and what they were told.

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{AccountId, ShardId, Transfer, TransferId, TransferResult, TransferUpdates};

use crate::Plan;
use crate::ids::Position;
use crate::outcome::{Knowledge, Outcome, Status};
use crate::resends::{ResendCause, Resends};
use crate::violation::{Promise, Violations};

/// Delay before an unknown outcome is resent, or a saved transfer is polled for its credit.
const RESEND_DELAY_US: u64 = 20_000;

/// Streams are interleaved at this granularity, so that none starves when the sender lags.
const INTERLEAVE_US: u64 = 1000;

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
    in_flight_count: usize,
    /// Predicts the capacity that the next batch needs.
    last_batch_length: usize,
    progress: Progress,
    pub(crate) violations: Violations,
}

#[derive(Debug)]
struct StreamLog {
    /// By lane, one per transfer that was sent. Other lanes are empty until they are merged.
    outcomes: Vec<Vec<Outcome>>,
    next_due_us: u64,
}

/// The attempts of one request. It must be returned to [`Source::finish_batch`].
#[derive(Debug)]
pub struct Batch {
    attempts: Vec<(Position, Knowledge, Stage)>,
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
    pub sent: u64,
    pub credited: u64,
    /// Attempts that were answered with `retry_later`.
    pub refusals: u64,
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
        Self::for_lane(plan, shard, 0, 0)
    }

    /// Divides the transfers of `shard` between sources that can run in parallel. `lane_count` is
    /// rounded up to a power of two. Only the result of [`Self::merge_lanes`] can be checked.
    pub fn create_lanes(plan: &Arc<Plan>, shard: ShardId, lane_count: usize) -> Vec<Self> {
        let lane_bits = lane_count.next_power_of_two().ilog2();
        let create_lane = |lane| Self::for_lane(Arc::clone(plan), shard, lane, lane_bits);
        (0..1 << lane_bits).map(create_lane).collect()
    }

    /// Joins the logs of all `lanes` of a shard, once they have stopped sending.
    pub fn merge_lanes(mut lanes: Vec<Self>) -> Self {
        let mut merged = lanes.pop().expect("a shard has a lane");
        assert_eq!(lanes.len() + 1, 1 << merged.lane_bits, "a lane is missing");
        for mut source in lanes {
            for (merged_log, log) in merged.streams.iter_mut().zip(&mut source.streams) {
                merged_log.outcomes[source.lane] = std::mem::take(&mut log.outcomes[source.lane]);
            }
            merged.progress += source.progress;
            merged.violations.merge(&source.violations);
        }
        merged
    }

    fn for_lane(plan: Arc<Plan>, shard: ShardId, lane: usize, lane_bits: u32) -> Self {
        let create_log = |stream| {
            let mut outcomes = vec![Vec::new(); 1 << lane_bits];
            let length = plan.get_stream_length(shard, stream).div_ceil(1 << lane_bits);
            outcomes[lane].reserve_exact(length as usize);
            let next_due_us = get_due_us(&plan, shard, Position::new(stream, lane as u64));
            StreamLog { outcomes, next_due_us }
        };
        Self {
            streams: (0..plan.get_workload().streams.len()).map(create_log).collect(),
            plan,
            shard,
            lane,
            lane_bits,
            resends: Resends::default(),
            in_flight_count: 0,
            last_batch_length: 0,
            progress: Progress::default(),
            violations: Violations::default(),
        }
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

    /// Returns when the next send is due. An answer can schedule an earlier one.
    pub fn get_next_due(&self) -> Option<Duration> {
        let due_us = self.get_next_resend_us().min(self.find_next_stream().0);
        (due_us != NEVER).then(|| Duration::from_micros(due_us))
    }

    pub fn is_done(&self) -> bool {
        self.in_flight_count == 0 && self.get_next_due().is_none()
    }

    /// Returns up to `limit` transfers that are due at `now`, to be sent with `Wait::Credited`.
    pub fn take_batch(&mut self, now: Duration, limit: usize) -> Option<(Batch, Vec<Transfer>)> {
        let now_us = now.as_micros() as u64;
        if self.get_next_due()? > now {
            return None;
        }
        let capacity = limit.min(2 * self.last_batch_length);
        let mut output =
            (Batch { attempts: Vec::with_capacity(capacity) }, Vec::with_capacity(capacity));
        while output.1.len() < limit {
            let (due_us, stream) = self.find_next_stream();
            if self.get_next_resend_us() <= due_us.min(now_us) {
                self.take_resend(&mut output);
            } else if due_us <= now_us {
                let end_us = now_us.min(due_us + INTERLEAVE_US);
                while self.streams[stream].next_due_us <= end_us && output.1.len() < limit {
                    self.take_new(stream, &mut output);
                }
            } else {
                break;
            }
        }
        self.last_batch_length = output.1.len();
        self.in_flight_count += output.1.len();
        (!output.1.is_empty()).then_some(output)
    }

    /// Logs the answers in `updates`, and schedules the resends that they call for.
    pub fn record_updates(&mut self, batch: &mut Batch, updates: &TransferUpdates, now: Duration) {
        // Under load the outcomes have left the cache. Independent loads miss it in parallel.
        for index in updates.results.iter().map(|result| &result.0).chain(&updates.credited) {
            let attempt = batch.attempts.get(*index as usize);
            std::hint::black_box(attempt.map(|it| self.get_outcome_mut(it.0).get_status()));
        }
        for &(index, result) in &updates.results {
            self.record_answer(batch, index, Some(result), now);
        }
        for &index in &updates.credited {
            self.record_answer(batch, index, None, now);
        }
    }

    /// Ends a request. Transfers that it left unanswered or only saved are resent.
    pub fn finish_batch(&mut self, batch: Batch, now: Duration) {
        for (position, _, stage) in batch.attempts {
            if stage != Stage::Finished {
                self.in_flight_count -= 1;
                self.schedule_retry(position, now, RESEND_DELAY_US);
            }
        }
    }

    /// Returns every transfer of the plan. One that was never sent has an unknown outcome.
    pub fn get_rows(&self) -> impl Iterator<Item = Row> {
        self.get_positions().map(|position| {
            let scheduled_us = self.plan.get_scheduled_us(self.shard, position);
            Row {
                stream: position.get_stream(),
                transfer: self.plan.draw_transfer(self.shard, position, scheduled_us).transfer,
                scheduled: Duration::from_micros(scheduled_us),
                outcome: self.get_outcome(position).copied().unwrap_or(Outcome::UNSENT),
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

    /// Absent if the transfer was never sent.
    pub(crate) fn get_outcome(&self, position: Position) -> Option<&Outcome> {
        let (lane, offset) = self.split_index(position);
        self.streams.get(position.get_stream())?.outcomes[lane].get(offset)
    }

    /// Returns the transfer that was sent with this key, if any.
    pub(crate) fn find_transfer(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Option<(Position, Transfer, &Outcome)> {
        let position = self.plan.decode_id(self.shard, id);
        let outcome = self.get_outcome(position)?;
        let transfer = self.plan.get_transfer(self.shard, position);
        ((transfer.from, transfer.id) == (from, id)).then_some((position, transfer, outcome))
    }

    fn get_outcome_mut(&mut self, position: Position) -> &mut Outcome {
        let (lane, offset) = self.split_index(position);
        &mut self.streams[position.get_stream()].outcomes[lane][offset]
    }

    /// Returns the lane of `position`, and its index in that lane's log.
    fn split_index(&self, position: Position) -> (usize, usize) {
        let index = position.get_index() as usize;
        (index % (1 << self.lane_bits), index >> self.lane_bits)
    }

    /// Returns the earliest due time of a new transfer, and its stream.
    fn find_next_stream(&self) -> (u64, usize) {
        let due_times = self.streams.iter().map(|log| log.next_due_us);
        due_times.zip(0..).min().unwrap_or((NEVER, 0))
    }

    fn get_next_resend_us(&self) -> u64 {
        self.resends.get_next_due_us().unwrap_or(NEVER)
    }

    fn take_new(&mut self, stream: usize, output: &mut (Batch, Vec<Transfer>)) {
        let log = &mut self.streams[stream];
        let outcomes = &mut log.outcomes[self.lane];
        let index = (outcomes.len() << self.lane_bits | self.lane) as u64;
        let position = Position::new(stream, index);
        let draw = self.plan.draw_transfer(self.shard, position, log.next_due_us);
        outcomes.push(Outcome::UNSENT);
        let next = Position::new(stream, index + (1 << self.lane_bits));
        log.next_due_us = get_due_us(&self.plan, self.shard, next);
        if let Some(due_us) = draw.resubmit_us {
            self.resends.push_duplicate(position, due_us);
        }
        self.progress.sent += 1;
        self.add_attempt(position, draw.transfer, output);
    }

    fn take_resend(&mut self, output: &mut (Batch, Vec<Transfer>)) {
        let Some((position, cause)) = self.resends.pop_next() else { return };
        let is_final = self.get_outcome_mut(position).get_status().is_final();
        if cause == ResendCause::Duplicate || !is_final {
            self.add_attempt(position, self.plan.get_transfer(self.shard, position), output);
        }
    }

    fn add_attempt(
        &mut self,
        position: Position,
        transfer: Transfer,
        (batch, transfers): &mut (Batch, Vec<Transfer>),
    ) {
        batch.attempts.push((position, self.get_outcome_mut(position).record_send(), Stage::Sent));
        transfers.push(transfer);
    }

    /// Logs a result, or without one the credit of a saved transfer.
    #[inline(always)]
    fn record_answer(
        &mut self,
        batch: &mut Batch,
        index: u32,
        result: Option<TransferResult>,
        now: Duration,
    ) {
        let attempt = batch.attempts.get_mut(index as usize);
        let Some((position, knowledge, stage)) = attempt.filter(|entry| entry.2 != Stage::Finished)
        else {
            let evidence = format_args!("index {index} of a request got surplus answer {result:?}");
            return self.violations.add(Promise::P1, evidence);
        };
        let (position, outcome) = (*position, self.get_outcome_mut(*position));
        let previous = *outcome;
        let verdict = match result {
            Some(result) => outcome.record_result(*knowledge, result, now),
            None => outcome.record_credit(now),
        };
        let is_credited = outcome.get_status() == Status::Credited;
        self.progress.credited +=
            u64::from(is_credited && previous.get_status() != Status::Credited);
        if let Err(contradiction) = verdict {
            let transfer = self.plan.get_transfer(self.shard, position);
            self.violations.add(
                Promise::P1,
                format_args!("{transfer:?} got {result:?} after {previous:?}: {contradiction}"),
            );
        }
        match result {
            Some(TransferResult::Saved { .. }) => return *stage = Stage::AwaitingCredit,
            Some(TransferResult::RetryLater { .. }) => self.handle_refusal(position, now),
            Some(TransferResult::Unknown { .. }) => {
                self.schedule_retry(position, now, RESEND_DELAY_US);
            }
            _ => {}
        }
        *stage = Stage::Finished;
        self.in_flight_count -= 1;
    }

    fn handle_refusal(&mut self, position: Position, now: Duration) {
        self.progress.refusals += 1;
        let policy = self.plan.get_workload().streams[position.get_stream()].retry_refused;
        let outcome = self.get_outcome_mut(position);
        if u32::from(outcome.retry_count) < policy.attempts {
            outcome.retry_count += 1;
            self.schedule_retry(position, now, policy.backoff_blocks * self.plan.get_interval_us());
        }
    }

    fn schedule_retry(&mut self, position: Position, now: Duration, delay_us: u64) {
        self.resends.push_retry(position, now.as_micros() as u64, delay_us);
    }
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
        self.sent += other.sent;
        self.credited += other.credited;
        self.refusals += other.refusals;
    }
}
