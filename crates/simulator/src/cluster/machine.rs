//! A simulated machine: a disk, two clocks and at most one node process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_memory_storage::{MemoryDisk, MemoryRuntimeStore};
use bursa_protocol::{ClusterMap, NodeId, Time, UnsupportedVersion, VersionRange};
use bursa_replica::{JobClass, Node};

use super::costs::SerialResource;
use super::ingress::Ingress;
use super::{Event, START_UNIX_MS, Stop};
use crate::checker::MountedDisk;

/// That of a Linux control group.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

pub struct Machine {
    pub disk: MemoryDisk,
    pub runtime_store: MemoryRuntimeStore,
    /// The map in the node's configuration.
    pub initial_map: Arc<ClusterMap>,
    /// Replaces the range in the cluster's node options.
    pub binary: Option<VersionRange>,
    pub process: Option<Process>,
    pub boot_count: u64,
    /// Without a process, a powered machine refuses connections and an unpowered one is silent.
    pub is_powered: bool,
    pub is_disk_stalled: bool,
    /// Each job starts up to this much later, and again reports up to this much later.
    pub disk_delay_max: Duration,
    /// Added to the duration of each read job.
    pub read_delay: Duration,
    /// Added to the duration of each WAL append.
    pub append_delay: Duration,
    /// How the process ends at an injected write failure. If absent, it sees the error.
    pub stop_at_write_failure: Option<Stop>,
    pub cpu: SerialResource,
    /// The machine runs only for this share of each [`THROTTLE_PERIOD`].
    pub cpu_percent: u32,
    pub client_link: SerialResource,
    pub monotonic_offset: Duration,
    pub wall_clock_offset_ms: i64,
}

pub struct Process {
    pub node: Node,
    pub next_poll: Option<Duration>,
    /// Consecutive polls after which the deadline had already passed.
    pub overdue_poll_count: u32,
    pub open_requests: BTreeSet<RequestId>,
    pub ingress: Ingress,
    pub is_paused: bool,
    /// Events that wait for the end of a pause or of a disk stall.
    pub deferred_events: Vec<Event>,
    /// The processes of another binary that have accepted this one, by node and boot count.
    pub connections: BTreeSet<(NodeId, u64)>,
    /// Ends the process at its next poll.
    pub version_refusal: Option<UnsupportedVersion>,
}

impl Machine {
    pub fn new(initial_map: Arc<ClusterMap>) -> Self {
        Self {
            disk: MemoryDisk::new(),
            runtime_store: MemoryRuntimeStore::default(),
            initial_map,
            binary: None,
            process: None,
            boot_count: 0,
            is_powered: true,
            is_disk_stalled: false,
            disk_delay_max: Duration::ZERO,
            read_delay: Duration::ZERO,
            append_delay: Duration::ZERO,
            stop_at_write_failure: None,
            cpu: SerialResource::default(),
            cpu_percent: 100,
            client_link: SerialResource::default(),
            monotonic_offset: Duration::ZERO,
            wall_clock_offset_ms: 0,
        }
    }

    pub fn get_mounted_disk(&self) -> MountedDisk<'_> {
        (&self.disk, self.process.as_ref().map(|process| &process.node))
    }

    pub fn get_local_time(&self, now: Duration) -> Time {
        let unix_ms = START_UNIX_MS + now.as_millis() as u64;
        Time {
            monotonic: now + self.monotonic_offset,
            unix_ms: unix_ms.saturating_add_signed(self.wall_clock_offset_ms),
        }
    }

    /// Returns when the machine runs again, unless it does at `now`.
    pub fn find_throttle_end(&self, now: Duration) -> Option<Duration> {
        let phase = Duration::from_nanos((now.as_nanos() % THROTTLE_PERIOD.as_nanos()) as u64);
        (phase >= THROTTLE_PERIOD * self.cpu_percent / 100).then(|| now - phase + THROTTLE_PERIOD)
    }

    /// Returns `event` if the process can handle it now.
    pub fn defer_if_blocked(&mut self, event: Event) -> Option<Event> {
        let is_write = matches!(&event, Event::Job { job, .. } if matches!(job.get_class(), JobClass::Wal { .. } | JobClass::Background));
        match &mut self.process {
            Some(process) if process.is_paused || is_write && self.is_disk_stalled => {
                process.deferred_events.push(event);
                None
            }
            _ => Some(event),
        }
    }
}

impl Process {
    pub fn new(node: Node) -> Self {
        Self {
            node,
            next_poll: None,
            overdue_poll_count: 0,
            open_requests: BTreeSet::new(),
            ingress: Ingress::default(),
            is_paused: false,
            deferred_events: Vec::new(),
            connections: BTreeSet::new(),
            version_refusal: None,
        }
    }
}
