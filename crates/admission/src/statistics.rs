//! What a controller reports. Each figure covers some seconds, since a poll could miss a burst.

use std::time::Duration;

use bursa_protocol::{AdmissionStatus, ShardLoad};

use crate::window_max::WindowMax;

const PEAK_DURATION: Duration = Duration::from_millis(ShardLoad::PEAK_WINDOW_MS as u64);

#[derive(Debug)]
pub struct Statistics {
    delays_us: WindowMax,
    shed_count: u64,
    shedding_until: Duration,
}

impl Default for Statistics {
    fn default() -> Self {
        let delays_us = WindowMax::new(PEAK_DURATION / 2);
        Self { delays_us, shed_count: 0, shedding_until: Duration::ZERO }
    }
}

impl Statistics {
    pub fn record_delay(&mut self, delay: Duration, now: Duration) {
        self.delays_us.record_value(delay.as_micros() as u64, now);
    }

    pub fn record_shed(&mut self, transfer_count: usize, now: Duration) {
        if transfer_count > 0 {
            self.shed_count += transfer_count as u64;
            self.shedding_until = now + PEAK_DURATION;
        }
    }

    pub fn get_status(&self, now: Duration) -> AdmissionStatus {
        AdmissionStatus {
            queueing_delay_us: self.delays_us.get_max(now),
            shed_count: self.shed_count,
            is_shedding: now < self.shedding_until,
        }
    }
}
