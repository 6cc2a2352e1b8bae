//! Detects two processes that run as one node, as when a replaced machine starts again.
//!
//! A node has one control connection to each peer, and never returns to an earlier one.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// The buffered packets of a closed connection alternate with its successor's for less than this.
const OVERLAP_DURATION_MAX: Duration = Duration::from_secs(5);
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// Tracks the source addresses of one peer's control packets.
#[derive(Default)]
pub struct DuplicateDetector {
    last_address: Option<SocketAddr>,
    previous_address: Option<SocketAddr>,
    /// Present while the two addresses alternate.
    next_report: Option<Instant>,
}

impl DuplicateDetector {
    /// Returns the address of the other process if a report is due.
    pub fn record_packet(&mut self, address: SocketAddr, now: Instant) -> Option<SocketAddr> {
        let other_address = self.last_address.replace(address).filter(|&last| last != address)?;
        if self.previous_address.replace(other_address) != Some(address) {
            self.next_report = None;
        } else if now >= *self.next_report.get_or_insert(now + OVERLAP_DURATION_MAX) {
            self.next_report = Some(now + REPORT_INTERVAL);
            return Some(other_address);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records one packet per second from each of `ports`, and returns the seconds with a report.
    fn collect_report_times(ports: impl IntoIterator<Item = u16>) -> Vec<u64> {
        let (mut detector, start) = (DuplicateDetector::default(), Instant::now());
        let record_packet = |(second, port)| {
            let address = SocketAddr::from(([127, 0, 0, 1], port));
            detector.record_packet(address, start + Duration::from_secs(second)).map(|_| second)
        };
        (0..).zip(ports).filter_map(record_packet).collect()
    }

    #[test]
    fn connections_that_keep_alternating_are_reported_once_per_interval() {
        assert_eq!(collect_report_times((0..100).map(|index| 1 + index % 2)), [7, 67]);
    }

    #[test]
    fn reconnects_with_a_short_overlap_are_not_reported() {
        let ports = (1..20).flat_map(|port| [port + 1, port].into_iter().chain([port + 1; 10]));
        assert!(collect_report_times(ports).is_empty());
    }
}
