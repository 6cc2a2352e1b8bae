//! Admits one process per node. A replaced machine that starts again has the node's certificate,
//! but the node's host name, to which all answers go, reaches only its replacement.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bursa_protocol::NodeId;
use tokio::time::timeout;

use super::handshake::REPLACED_ERROR_KIND;
use super::{Dialer, Network, Purpose};

/// Well below the timeout of the handshake that waits for the check.
const IDENTITY_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// The ids of one peer's processes. Zero stands for none.
#[derive(Default)]
pub struct PeerProcesses {
    admitted_id: AtomicU64,
    /// The process that was admitted before `admitted_id`.
    displaced_id: AtomicU64,
    /// Keeps each redial from being logged.
    refused_id: AtomicU64,
}

impl PeerProcesses {
    pub fn is_admitted(&self, process_id: u64) -> bool {
        self.admitted_id.load(Ordering::Relaxed) == process_id
    }

    /// Only a displaced process that dials again shows that two are running. A new one is admitted
    /// at once, since a starting node has only 1 s to hear of a rollback from its witnesses.
    fn is_contested(&self, process_id: u64) -> bool {
        self.displaced_id.load(Ordering::Relaxed) == process_id
    }

    fn admit_process(&self, process_id: u64) {
        let previous_id = self.admitted_id.swap(process_id, Ordering::Relaxed);
        if previous_id != process_id {
            self.displaced_id.store(previous_id, Ordering::Relaxed);
        }
    }
}

impl Network {
    pub(super) fn get_processes(&self, peer: NodeId) -> Arc<PeerProcesses> {
        Arc::clone(self.processes.lock().entry(peer).or_default())
    }

    /// Makes `process_id` the only process whose packets count as those of `peer`. Returns false
    /// instead if another one has displaced it, and the host name of `peer` does not reach it.
    pub(super) async fn admit_process(
        &self,
        peer: NodeId,
        process_id: u64,
        address: SocketAddr,
    ) -> bool {
        let processes = self.get_processes(peer);
        if processes.is_contested(process_id) && self.is_replaced(peer, process_id).await {
            if processes.refused_id.swap(process_id, Ordering::Relaxed) != process_id {
                tracing::warn!(peer, %address, "refused a machine that was replaced; stop its node");
            }
            return false;
        }
        processes.admit_process(process_id);
        true
    }

    /// Only an answer from another process counts, so a fault cannot lock a restarted node out.
    async fn is_replaced(&self, peer: NodeId, process_id: u64) -> bool {
        let info = self.map.borrow().nodes.get(peer as usize).cloned();
        let Some(info) = info else { return false };
        let dialer = Dialer { process_id, ..self.dialer.clone() };
        let check = dialer.dial_peer(peer, &info, Purpose::IdentityCheck);
        let result = timeout(IDENTITY_CHECK_TIMEOUT, check).await;
        result.is_ok_and(|it| it.is_err_and(|error: io::Error| error.kind() == REPLACED_ERROR_KIND))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_displaced_process_waits_for_an_identity_check() {
        let processes = PeerProcesses::default();
        let dials = [1, 1, 2, 2, 1, 2, 3].map(|process_id| {
            let is_contested = processes.is_contested(process_id);
            processes.admit_process(process_id);
            is_contested
        });
        assert_eq!(dials, [false, false, false, false, true, true, false]);
    }
}
