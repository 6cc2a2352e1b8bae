//! What work costs in simulated time. By default it is free, so only latencies take time.

use std::num::NonZeroU64;
use std::time::Duration;

/// A transfer in a client's request.
pub(super) const TRANSFER_BYTES: usize = 24;

/// A connection delivers its bytes in TLS records of this size.
const RECORD_BYTES: usize = 16 << 10;

/// As measured on a real node, in parts of the cost of a transfer that is processed.
const DECODED_TRANSFERS_PER_TRANSFER: u32 = 16;
const PEER_BYTES_PER_TRANSFER: u32 = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CostModel {
    /// The CPU time that a leader needs for one transfer. Shedding a transfer and receiving a
    /// peer's bytes cost fixed fractions of it.
    pub transfer_cpu_time: Duration,
    /// The bandwidth of each connection to a node, from the client or from a peer.
    pub link_bytes_per_second: Option<NonZeroU64>,
}

/// A CPU or a link, which does its work in order of arrival.
#[derive(Clone, Copy, Debug, Default)]
pub struct SerialResource {
    busy_until: Duration,
}

impl CostModel {
    pub(super) fn get_request_cpu_time(
        &self,
        decoded_count: usize,
        admitted_count: usize,
    ) -> Duration {
        self.transfer_cpu_time * decoded_count as u32 / DECODED_TRANSFERS_PER_TRANSFER
            + self.transfer_cpu_time * admitted_count as u32
    }

    pub(super) fn get_packet_cpu_time(&self, bytes: usize) -> Duration {
        self.transfer_cpu_time * bytes as u32 / PEER_BYTES_PER_TRANSFER
    }

    pub(super) fn get_transmission_time(&self, bytes: usize) -> Duration {
        let get_time = |rate: NonZeroU64| Duration::from_nanos(bytes as u64 * 1_000_000_000 / rate);
        self.link_bytes_per_second.map_or(Duration::ZERO, get_time)
    }

    /// Returns the times at which a record ends within a packet of `bytes`, counted from the packet's
    /// start. `offset` is the number of bytes that its connection has sent before it.
    pub(super) fn list_record_times(
        self,
        offset: u64,
        bytes: usize,
    ) -> impl Iterator<Item = Duration> {
        let first_end = RECORD_BYTES - offset as usize % RECORD_BYTES;
        let times = (first_end..bytes).step_by(RECORD_BYTES);
        times.map(move |end| self.get_transmission_time(end)).filter(|time| !time.is_zero())
    }
}

impl SerialResource {
    pub fn is_busy(&self, now: Duration) -> bool {
        self.busy_until > now
    }

    pub fn get_delay(&self, now: Duration) -> Duration {
        self.busy_until.saturating_sub(now)
    }

    /// Returns when work of `duration` that arrives at `now` is done.
    pub fn schedule_work(&mut self, duration: Duration, now: Duration) -> Duration {
        self.busy_until = self.busy_until.max(now) + duration;
        self.busy_until
    }
}
