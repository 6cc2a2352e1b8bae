//! Logs the answers that a source gets, and schedules the resends that they call for.

use std::time::Duration;

use bursa_protocol::{TransferResult, TransferUpdates, UnknownReason};

use super::{Batch, Source, Stage};
use crate::ids::Position;
use crate::outcome::{Outcome, Shedder, Status};
use crate::violation::Promise;

/// The least delay before an unknown outcome is resent, or a saved transfer is polled.
const RESEND_DELAY_US: u64 = 20_000;

#[derive(Clone, Copy, Debug)]
enum Answer {
    Result(TransferResult),
    /// The credit of a transfer that was reported as saved.
    Credit,
    Shed(Shedder),
}

/// What the answers of one response share. The time is in each unit that it is compared in.
#[derive(Clone, Copy)]
struct Arrival {
    time: Duration,
    time_us: u64,
    time_ms: u64,
    /// For unknown outcomes.
    retry_after_ms: u32,
}

impl Source {
    /// Logs the answers in `updates`. `overloaded` must mean that the attempt saved nothing.
    pub fn record_updates(&mut self, batch: &mut Batch, updates: &TransferUpdates, now: Duration) {
        self.record_updates_from(Shedder::Node, batch, updates, now);
    }

    /// Like [`Self::record_updates`], where `shedder` gave the `overloaded` answers.
    pub fn record_updates_from(
        &mut self,
        shedder: Shedder,
        batch: &mut Batch,
        updates: &TransferUpdates,
        now: Duration,
    ) {
        // Under load the outcomes have left the cache. Independent loads miss it in parallel.
        for index in updates.results.iter().map(|result| &result.0).chain(&updates.credited) {
            let entry = batch.entries.get(*index as usize);
            std::hint::black_box(entry.map(|it| self.get_logged_outcome(it.position).get_status()));
        }
        let arrival = Arrival::new(now, updates.retry_after_ms);
        for &(index, result) in &updates.results {
            let answer = match result {
                TransferResult::Unknown { reason: UnknownReason::Overloaded } => {
                    Answer::Shed(shedder)
                }
                _ => Answer::Result(result),
            };
            self.record_answer(batch, index, answer, arrival);
        }
        for &index in &updates.credited {
            self.record_answer(batch, index, Answer::Credit, arrival);
        }
    }

    /// Ends a request. Transfers that it left unanswered or only saved are resent.
    pub fn finish_batch(&mut self, batch: Batch, now: Duration) {
        let arrival = Arrival::new(now, 0);
        for entry in batch.entries.iter().filter(|entry| entry.stage != Stage::Finished) {
            self.in_flight_count -= 1;
            self.resend_unknown(entry.position, arrival);
        }
    }

    #[inline(always)]
    fn record_answer(&mut self, batch: &mut Batch, index: u32, answer: Answer, arrival: Arrival) {
        let entry = batch.entries.get_mut(index as usize);
        let Some(entry) = entry.filter(|entry| entry.stage != Stage::Finished) else {
            let evidence = format_args!("index {index} of a request got surplus answer {answer:?}");
            return self.violations.add(Promise::P1, evidence);
        };
        let position = entry.position;
        let previous = self.get_logged_outcome(position);
        let mut outcome = previous;
        let verdict = match answer {
            Answer::Result(result) => outcome.record_result(entry.knowledge, result, arrival.time),
            Answer::Credit => outcome.record_credit(arrival.time),
            Answer::Shed(shedder) => {
                outcome.record_shed(shedder);
                Ok(())
            }
        };
        if let Err(contradiction) = verdict {
            let transfer = self.plan.get_transfer(self.shard, position);
            self.violations.add(
                Promise::P1,
                format_args!("{transfer:?} got {answer:?} after {previous:?}: {contradiction}"),
            );
        }
        let is_credited = outcome.get_status() == Status::Credited;
        self.progress.credited +=
            u64::from(is_credited && previous.get_status() != Status::Credited);
        self.schedule_follow_up(position, &mut outcome, answer, arrival);

        let (log, offset) = self.get_log_mut(position);
        log.set_outcome(offset, outcome);
        if arrival.time_ms <= entry.answer_deadline_ms.into()
            && !matches!(answer, Answer::Result(TransferResult::Unknown { .. }))
        {
            log.mark_answered_in_time(offset);
        }
        if matches!(answer, Answer::Result(TransferResult::Saved { .. })) {
            entry.stage = Stage::AwaitingCredit;
        } else {
            entry.stage = Stage::Finished;
            self.in_flight_count -= 1;
        }
    }

    #[inline(always)]
    fn schedule_follow_up(
        &mut self,
        position: Position,
        outcome: &mut Outcome,
        answer: Answer,
        arrival: Arrival,
    ) {
        match answer {
            Answer::Result(TransferResult::RetryLater { retry_after_ms, .. }) => {
                self.progress.refusals += 1;
                self.retry_refused(position, outcome, retry_after_ms, arrival);
            }
            Answer::Result(TransferResult::Unknown { .. }) => {
                self.resend_unknown(position, arrival);
            }
            Answer::Shed(shedder) => {
                match shedder {
                    Shedder::Client => self.progress.client_shed += 1,
                    Shedder::Node => self.progress.node_shed += 1,
                }
                match outcome.get_status() {
                    Status::Shed(Shedder::Client) => {}
                    Status::Shed(Shedder::Node) => {
                        self.retry_refused(position, outcome, arrival.retry_after_ms, arrival);
                    }
                    // Another attempt may have been saved, so only an id check can end the resends.
                    _ => self.resend_unknown(position, arrival),
                }
            }
            Answer::Result(_) | Answer::Credit => {}
        }
    }

    fn retry_refused(
        &mut self,
        position: Position,
        outcome: &mut Outcome,
        retry_after_ms: u32,
        arrival: Arrival,
    ) {
        let policy = self.plan.get_workload().streams[position.get_stream()].retry_refused;
        if u32::from(outcome.retry_count) < policy.attempts {
            outcome.retry_count += 1;
            let backoff_us = policy.backoff_blocks * self.plan.get_interval_us();
            let delay_us = backoff_us.max(u64::from(retry_after_ms) * 1000);
            self.schedule_retry(position, arrival, delay_us);
        }
    }

    fn resend_unknown(&mut self, position: Position, arrival: Arrival) {
        let delay_us = RESEND_DELAY_US.max(u64::from(arrival.retry_after_ms) * 1000);
        self.schedule_retry(position, arrival, delay_us);
    }

    fn schedule_retry(&mut self, position: Position, arrival: Arrival, delay_us: u64) {
        let delay_us = if self.resends_at_once { 0 } else { delay_us };
        self.resends.push_retry(position, arrival.time_us + delay_us);
    }
}

impl Arrival {
    fn new(time: Duration, retry_after_ms: u32) -> Self {
        let time_us = time.as_micros() as u64;
        Self { time, time_us, time_ms: time_us.div_ceil(1000), retry_after_ms }
    }
}
