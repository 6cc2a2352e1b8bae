//! Judges latencies against a deadline, and against the limits that it implies.

use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{FaultAction, FaultWindow, Workload};

const DEFAULT_READ_DEADLINE_MS: u64 = 100;

/// The limit for 99.9% is this, or twice the deadline if that is more.
const TAIL_LIMIT_MIN: Duration = Duration::from_secs(1);

/// Requests that are scheduled this soon after a fault that closes no connection, or that loses
/// state, need only finish within `AFTER_FAULT_LIMIT`.
const AFTER_FAULT_DURATION: Duration = Duration::from_secs(3);
const AFTER_FAULT_LIMIT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Warmup,
    AfterFault,
    Judged,
}

/// Counts offers and successes apart, so that whatever has no answer is late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeadlineTally {
    pub judged: u64,
    pub on_time: u64,
    pub within_tail_limit: u64,
    pub after_fault: u64,
    pub finished_after_fault: u64,
}

impl Workload {
    pub fn get_read_deadline(&self) -> Duration {
        Duration::from_millis(self.read_deadline_ms.unwrap_or(DEFAULT_READ_DEADLINE_MS))
    }

    pub fn get_credit_deadline(&self, stream: usize) -> Option<Duration> {
        let deadline_ms = self.streams[stream].credit_deadline_ms.or(self.credit_deadline_ms);
        deadline_ms.map(Duration::from_millis)
    }
}

pub(crate) fn get_phase(
    workload: &Workload,
    windows: &[FaultWindow],
    scheduled: Duration,
) -> Phase {
    let is_left_out = |window: &FaultWindow| {
        !matches!(window.fault.action, FaultAction::Kill | FaultAction::Restart)
            && (window.start..window.start + AFTER_FAULT_DURATION).contains(&scheduled)
    };
    if scheduled < workload.get_block_time(workload.warmup_blocks) {
        Phase::Warmup
    } else if windows.iter().any(is_left_out) {
        Phase::AfterFault
    } else {
        Phase::Judged
    }
}

impl DeadlineTally {
    pub fn record_offer(&mut self, phase: Phase) {
        self.judged += u64::from(phase == Phase::Judged);
        self.after_fault += u64::from(phase == Phase::AfterFault);
    }

    pub fn record_latency(&mut self, phase: Phase, latency: Duration, deadline: Duration) {
        match phase {
            Phase::Warmup => {}
            Phase::AfterFault => {
                self.finished_after_fault += u64::from(latency <= AFTER_FAULT_LIMIT)
            }
            Phase::Judged => {
                self.on_time += u64::from(latency <= deadline);
                self.within_tail_limit += u64::from(latency <= TAIL_LIMIT_MIN.max(2 * deadline));
            }
        }
    }
}

impl AddAssign for DeadlineTally {
    fn add_assign(&mut self, other: Self) {
        self.judged += other.judged;
        self.on_time += other.on_time;
        self.within_tail_limit += other.within_tail_limit;
        self.after_fault += other.after_fault;
        self.finished_after_fault += other.finished_after_fault;
    }
}
