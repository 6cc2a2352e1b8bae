//! Tries the archive at an interval, so that an outage is visible even while nothing is uploaded or
//! read, and for as long as it lasts.

use std::sync::Arc;
use std::time::Duration;

use bursa_storage::StorageError;

use crate::JobClass;
use crate::host::Host;
use crate::io::Outcome;

const PROBE_INTERVAL_MIN: Duration = Duration::from_secs(2);

/// Requests to S3 cost money, so a cluster of any size probes at most ten times a second.
const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(100);

/// A write costs over ten reads. While the archive fails, every probe writes.
const PROBES_PER_WRITE: u64 = 5;

#[derive(Default)]
pub struct ArchiveProbe {
    is_running: bool,
    next_start: Duration,
    probe_count: u64,
    /// That of the last probe.
    error: Option<String>,
}

impl ArchiveProbe {
    pub fn get_error(&self) -> Option<&String> {
        self.error.as_ref()
    }

    pub fn start_if_due(&mut self, host: &mut Host) {
        let is_due = !self.is_running && host.get_time() >= self.next_start;
        let Some(archive) = host.context.archive.as_ref().filter(|_| is_due).map(Arc::clone) else {
            return;
        };
        (self.is_running, self.probe_count) = (true, self.probe_count + 1);
        let writes = self.error.is_some() || self.probe_count.is_multiple_of(PROBES_PER_WRITE);
        let node = host.context.node;
        host.run_job(JobClass::Archive, move || {
            let write = |()| if writes { archive.write_probe(node) } else { Ok(()) };
            Outcome::ArchiveProbed(archive.check_marker().and_then(write))
        });
    }

    pub fn record_result(&mut self, result: Result<(), StorageError>, host: &Host) {
        let error = result.err().map(|error| error.to_string());
        match &error {
            _ if error == self.error => {}
            Some(error) => tracing::warn!(%error, "the archive is failing"),
            None => tracing::info!("the archive works again"),
        }
        let node_count = host.context.map.get_members().count() as u32;
        let interval = PROBE_INTERVAL_MIN.max(PROBE_INTERVAL_PER_NODE * node_count);
        (self.is_running, self.next_start) = (false, host.get_time() + interval);
        self.error = error;
    }
}
