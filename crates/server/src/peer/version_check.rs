//! Asks the peers whether this binary may join, before the node writes anything. An empty or old disk
//! does not have the cluster's fence.

use std::io;
use std::time::Duration;

use bursa_protocol::{ClusterMap, UnsupportedVersion};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::{Dialer, Purpose};

/// Delays a start only while no peer answers. A later refusal stops the running node instead.
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);

const CHECKED_PEER_COUNT_MAX: usize = 16;

/// Fails if a peer requires a later version, and none accepts this one. A single peer may have
/// a drill's disk.
pub async fn check_peer_versions(
    dialer: &Dialer,
    map: &ClusterMap,
) -> Result<(), UnsupportedVersion> {
    let peers = map.get_members().filter(|&(peer, _)| peer != dialer.node);
    let mut checks: FuturesUnordered<_> = (peers.take(CHECKED_PEER_COUNT_MAX))
        .map(|(peer, info)| {
            let check = dialer.dial_peer(peer, info, Purpose::VersionCheck);
            bursa_dial::limit_exchange(&info.host, CHECK_TIMEOUT, check)
        })
        .collect();
    let mut refusal = None;
    while let Some(result) = checks.next().await {
        match result {
            Ok(_) => return Ok(()),
            Err(error) => refusal = refusal.or(find_version_refusal(&error)),
        }
    }
    refusal.map_or(Ok(()), Err)
}

/// Returns the cause of a failed dial, if the peer requires a later version than this binary has.
pub fn find_version_refusal(error: &io::Error) -> Option<UnsupportedVersion> {
    error.get_ref()?.downcast_ref().copied()
}
