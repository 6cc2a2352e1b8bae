//! Tries the archive at an interval, so that an outage is visible even while nothing is uploaded or
//! read, and for as long as it lasts.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{ArchiveMove, ClusterMap};
use bursa_storage::StorageError;

use super::archive_peers::ArchivePeers;
use crate::JobClass;
use crate::context::NodeContext;
use crate::io::{ArchiveProbeOutcome, Outcome};
use crate::node_map::MapSource;
use crate::node_services::NodeServices;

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
    pub peers: ArchivePeers,
}

impl ArchiveProbe {
    pub fn get_error(&self) -> Option<String> {
        self.error.clone().or_else(|| self.peers.get_error())
    }

    /// Starts over with the store of another URL.
    pub fn restart(&mut self, context: &mut NodeContext) {
        (self.peers, self.next_start) = (ArchivePeers::default(), Duration::ZERO);
        self.peers.discard_probe(context);
    }

    pub fn is_failing(&self) -> bool {
        self.error.is_some()
    }

    pub fn start_if_due(&mut self, services: &mut NodeServices) {
        let nonce = self.peers.get_pending_nonce();
        let is_urgent = nonce.is_some() && self.error.is_none();
        let is_due = !self.is_running && (is_urgent || services.get_time() >= self.next_start);
        let Some(archive) = services.context.archive.as_ref().filter(|_| is_due).map(Arc::clone)
        else {
            return;
        };
        (self.is_running, self.probe_count) = (true, self.probe_count + 1);
        let writes = self.error.is_some() || self.probe_count.is_multiple_of(PROBES_PER_WRITE);
        let node = services.context.node;
        services.run_job(JobClass::Archive, move || {
            let write = |()| if writes { archive.write_probe(node) } else { Ok(()) };
            let write_shared = |()| nonce.map_or(Ok(()), |it| archive.write_shared_probe(it));
            let result = archive.check_marker().and_then(write).and_then(write_shared);
            // A silent store would hold a listing for much longer than the probe.
            let later_moves = match &result {
                Err(StorageError::StoreUnavailable(error))
                    if error.kind() == ErrorKind::AlreadyExists =>
                {
                    archive.read_later_moves().unwrap_or_default()
                }
                _ => Vec::new(),
            };
            Outcome::ArchiveProbed(ArchiveProbeOutcome {
                result: result.map(|()| nonce),
                later_moves,
            })
        });
    }

    pub fn record_result(&mut self, outcome: ArchiveProbeOutcome, services: &mut NodeServices) {
        let ArchiveProbeOutcome { result, later_moves } = outcome;
        adopt_reverted_moves(later_moves, services);
        if let Ok(Some(nonce)) = result {
            self.peers.record_write(nonce);
        }
        let error = result.err().map(|error| error.to_string());
        match &error {
            _ if error == self.error => {}
            Some(error) => tracing::warn!(%error, "the archive is failing"),
            None => tracing::info!("the archive works again"),
        }
        let node_count = services.context.map.get_members().count() as u32;
        let interval = PROBE_INTERVAL_MIN.max(PROBE_INTERVAL_PER_NODE * node_count);
        (self.is_running, self.next_start) = (false, services.get_time() + interval);
        self.error = error;
    }
}

/// Only a recovery of the map's shard can have dropped a move from the map. A record of this epoch or
/// of a later one is that of an unfinished command, or of a clone, whose store must get no uploads.
fn adopt_reverted_moves(mut moves: Vec<ArchiveMove>, services: &mut NodeServices) {
    let map = &services.context.map;
    moves.retain(|it| it.map_version < map.recovered_version);
    if let Some(archive) = map.archive.as_ref().filter(|_| !moves.is_empty()) {
        let archive = archive.with_moves(moves);
        tracing::warn!(
            url = archive.url,
            "following a move of the archive that a recovery has reverted"
        );
        let map = ClusterMap {
            archive: Some(archive),
            ..ClusterMap::clone(services.context.node_map.get_own())
        };
        services.adopt_map(&Arc::new(map), MapSource::Local);
    }
}
