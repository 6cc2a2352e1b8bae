//! Takes the transfers of a source that are due.

use std::time::Duration;

use bursa_protocol::{AccountId, Transfer};

use super::{Batch, BatchEntry, NEVER, Source, Stage, get_answer_deadline_ms, get_due_us};
use crate::ids::Position;
use crate::outcome::{Knowledge, Outcome, Shedder, Status};
use crate::resends::ResendCause;

/// Streams are interleaved at this granularity, so that none starves when the sender lags.
const INTERLEAVE_US: u64 = 1000;

/// Delay before a resend that found no room, and that must not be dropped, is tried again.
const POSTPONEMENT_US: u64 = 100_000;

/// Says whether the client has room for a transfer of a payer, and whether that is a resend.
pub type SendFilter<'a> = &'a mut dyn FnMut(AccountId, bool) -> bool;

type Output = (Batch, Vec<Transfer>);

impl Source {
    /// Returns when the next send is due. An answer can schedule an earlier one.
    pub fn get_next_due(&self) -> Option<Duration> {
        let due_us = self.resends.get_next_due_us().unwrap_or(NEVER).min(self.find_next_stream().0);
        (due_us != NEVER).then(|| Duration::from_micros(due_us))
    }

    /// Returns up to `limit` transfers that are due at `now`, to be sent with `Wait::Credited`.
    /// New transfers come before resends.
    pub fn take_batch(&mut self, now: Duration, limit: usize) -> Option<Output> {
        self.take_filtered_batch(now, limit, None)
    }

    /// Like [`Self::take_batch`], but logs a transfer that fails `filter` as shed by the client.
    /// Only the payer of such a transfer is drawn.
    pub fn take_filtered_batch(
        &mut self,
        now: Duration,
        limit: usize,
        filter: Option<SendFilter<'_>>,
    ) -> Option<Output> {
        let now_us = now.as_micros() as u64;
        if self.get_next_due()? > now {
            return None;
        }
        // All threads share the plan's reference count, so it is touched only if necessary.
        let mut filter = filter.map(|filter| (filter, self.plan.clone()));
        let shard = self.shard;
        let mut is_admitted = |position, is_resend| {
            filter
                .as_mut()
                .is_none_or(|(filter, plan)| filter(plan.draw_payer(shard, position), is_resend))
        };
        let capacity = limit.min(2 * self.last_batch_length);
        let batch = Batch { entries: Vec::with_capacity(capacity), resend_count: 0 };
        let mut output = (batch, Vec::with_capacity(capacity));
        while output.1.len() < limit
            && let (due_us, stream) = self.find_next_stream()
            && due_us <= now_us
        {
            let end_us = now_us.min(due_us + INTERLEAVE_US);
            while self.streams[stream].next_due_us <= end_us && output.1.len() < limit {
                let (position, scheduled_us) = self.advance_stream(stream);
                if is_admitted(position, false) {
                    self.take_new(position, scheduled_us, &mut output);
                } else {
                    self.shed_new(position, scheduled_us, now_us);
                }
            }
        }
        while output.1.len() < limit
            && let Some((position, cause)) = self.resends.pop_due(now_us)
        {
            let status = self.get_logged_outcome(position).get_status();
            if cause == ResendCause::Retry && status.is_final() {
                continue;
            }
            if is_admitted(position, true) {
                self.take_resend(position, &mut output);
            } else {
                self.postpone_resend(position, cause, now_us);
            }
        }
        self.last_batch_length = output.1.len();
        self.in_flight_count += output.1.len();
        (!output.1.is_empty()).then_some(output)
    }

    /// Logs that `batch`, which got no answer, is sent again at once.
    pub fn repeat_batch(&mut self, batch: &mut Batch) {
        for entry in &mut batch.entries {
            let mut outcome = self.get_logged_outcome(entry.position);
            entry.knowledge = outcome.record_send();
            self.set_outcome(entry.position, outcome);
        }
    }

    /// Records how long the next new transfer is overdue at `now`.
    pub fn record_lag(&mut self, now: Duration) {
        let lag_us = (now.as_micros() as u64).saturating_sub(self.find_next_stream().0);
        self.progress.lag_us_max = self.progress.lag_us_max.max(lag_us);
    }

    /// Logs the new transfers that are overdue by more than `lag_max` as unsent, and drops such
    /// resends unless their outcome is unknown.
    pub fn skip_overdue_transfers(&mut self, now: Duration, lag_max: Duration) {
        let now_us = now.as_micros() as u64;
        self.record_lag(now);
        let Some(time) = now.checked_sub(lag_max) else { return };
        let time_us = time.as_micros() as u64;
        while let Some((position, cause)) = self.resends.pop_due(time_us) {
            self.postpone_resend(position, cause, now_us);
        }
        for stream in 0..self.streams.len() {
            while self.streams[stream].next_due_us < time_us {
                self.advance_stream(stream);
                self.streams[stream].logs[self.lane].push_outcome(Outcome::UNSENT);
                self.progress.unsent += 1;
            }
        }
    }

    /// Drops a resend, unless it is needed to learn an outcome.
    fn postpone_resend(&mut self, position: Position, cause: ResendCause, now_us: u64) {
        let status = self.get_logged_outcome(position).get_status();
        if cause == ResendCause::Retry && !status.is_refused() && !status.is_final() {
            self.resends.push_retry(position, now_us + POSTPONEMENT_US);
        }
    }

    /// Returns the earliest due time of a new transfer, and its stream.
    fn find_next_stream(&self) -> (u64, usize) {
        let due_times = self.streams.iter().map(|log| log.next_due_us);
        due_times.zip(0..).min().unwrap_or((NEVER, 0))
    }

    /// Returns the next transfer of `stream` and its due time. The caller must push its outcome.
    #[inline]
    fn advance_stream(&mut self, stream: usize) -> (Position, u64) {
        let state = &mut self.streams[stream];
        let index = (state.logs[self.lane].get_length() << self.lane_bits | self.lane) as u64;
        let next = Position::new(stream, index + (1 << self.lane_bits));
        let next_due_us = get_due_us(&self.plan, self.shard, next);
        (Position::new(stream, index), std::mem::replace(&mut state.next_due_us, next_due_us))
    }

    fn take_new(&mut self, position: Position, scheduled_us: u64, output: &mut Output) {
        let draw = self.plan.draw_transfer(self.shard, position, scheduled_us);
        let mut outcome = Outcome::UNSENT;
        let knowledge = outcome.record_send();
        self.get_log_mut(position).0.push_outcome(outcome);
        if let Some(due_us) = draw.resubmit_us {
            self.resends.push_duplicate(position, due_us);
        }
        output.0.entries.push(BatchEntry::new(position, scheduled_us, knowledge));
        output.1.push(draw.transfer);
    }

    fn shed_new(&mut self, position: Position, scheduled_us: u64, now_us: u64) {
        let (log, offset) = self.get_log_mut(position);
        log.push_outcome(Outcome::UNSENT.with_status(Status::Shed(Shedder::Client)));
        if now_us.div_ceil(1000) <= get_answer_deadline_ms(scheduled_us).into() {
            log.mark_answered_in_time(offset);
        }
        self.progress.client_shed += 1;
    }

    fn take_resend(&mut self, position: Position, output: &mut Output) {
        let scheduled_us = self.plan.get_scheduled_us(self.shard, position);
        let mut outcome = self.get_logged_outcome(position);
        let knowledge = outcome.record_send();
        self.set_outcome(position, outcome);
        output.0.entries.push(BatchEntry::new(position, scheduled_us, knowledge));
        output.0.resend_count += 1;
        output.1.push(self.plan.draw_transfer(self.shard, position, scheduled_us).transfer);
    }
}

impl BatchEntry {
    fn new(position: Position, scheduled_us: u64, knowledge: Knowledge) -> Self {
        let answer_deadline_ms = get_answer_deadline_ms(scheduled_us);
        Self { position, answer_deadline_ms, knowledge, stage: Stage::Sent }
    }
}
