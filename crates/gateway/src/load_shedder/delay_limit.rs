//! Bounds a standing queue by time. A refusal is cheaper than an answer, so refusing exactly the late
//! requests holds the delay at their threshold, and needs no estimate of the capacity.

/// A limit stays in force for this many intervals after one in which it was needed.
const HOLD_INTERVAL_COUNT: u32 = 10;

/// It was needed if more than one request in this many was late.
const HOLD_DIVISOR: u32 = 16;

/// For one class of requests of one token.
#[derive(Debug, Default)]
pub(super) struct DelayLimit {
    /// In the current interval.
    request_count: u32,
    late_count: u32,
    /// The consecutive intervals in which most requests were late, without those that had none.
    late_interval_count: u32,
    /// The limit is in force unless this is zero.
    remaining_interval_count: u32,
}

impl DelayLimit {
    /// Admits the first `count_min` late requests of an interval.
    pub fn admit_request(&mut self, is_late: bool, count_min: u32) -> bool {
        self.request_count += 1;
        self.late_count += u32::from(is_late);
        !(is_late && self.is_in_force() && self.late_count > count_min)
    }

    /// In the current interval.
    pub fn has_requests(&self) -> bool {
        self.request_count > 0
    }

    pub fn is_in_force(&self) -> bool {
        self.remaining_interval_count > 0
    }

    /// The limit comes into force after `onset_interval_count` intervals of late requests.
    pub fn finish_interval(&mut self, onset_interval_count: u32) {
        let request_count = std::mem::take(&mut self.request_count);
        let late_count = std::mem::take(&mut self.late_count);
        let is_late = late_count > request_count / 2;
        if request_count > 0 {
            self.late_interval_count = if is_late { self.late_interval_count + 1 } else { 0 };
        }
        let is_needed = match self.is_in_force() {
            true => late_count > request_count / HOLD_DIVISOR,
            false => is_late && self.late_interval_count >= onset_interval_count,
        };
        self.remaining_interval_count = match is_needed {
            true => HOLD_INTERVAL_COUNT,
            false => self.remaining_interval_count.saturating_sub(1),
        };
    }
}
