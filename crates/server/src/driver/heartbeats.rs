//! Sends heartbeats for a core that is late, so that its peers do not take ledger work for a failure.
//!
//! It has its own thread and connections. A pause of the process or a cut link stops it too.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bursa_protocol::NodeId;
use bursa_replica::{Lane, Packet};
use parking_lot::Mutex;

use super::Clock;
use crate::peer::Links;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// A core that is later than this may hang, and its peers should stop routing through it.
const CORE_DELAY_MAX: Duration = Duration::from_secs(1);

/// Keeps the connections open, since a handshake could take longer than the peers wait.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Heartbeats {
    core_deadline_ms: AtomicU64,
    peers: Mutex<Vec<NodeId>>,
}

impl Heartbeats {
    /// Takes the time by which the core should have polled again.
    pub fn set_core_deadline(&self, deadline: Duration) {
        self.core_deadline_ms.store(deadline.as_millis() as u64, Ordering::Relaxed);
    }

    pub fn set_peers(&self, peers: impl Iterator<Item = NodeId>) {
        *self.peers.lock() = peers.collect();
    }

    pub async fn run(self: Arc<Self>, clock: Clock, mut links: Links) {
        let mut next_keepalive = Duration::ZERO;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            for peer in self.take_due_peers(clock.get_time().monotonic, &mut next_keepalive) {
                links.send_packet(peer, Lane::Control, Packet::default());
            }
        }
    }

    fn take_due_peers(&self, now: Duration, next_keepalive: &mut Duration) -> Vec<NodeId> {
        let deadline = Duration::from_millis(self.core_deadline_ms.load(Ordering::Relaxed));
        let (core_delay, peers) = (now.saturating_sub(deadline), self.peers.lock());
        let is_due = core_delay >= CHECK_INTERVAL / 2 || now >= *next_keepalive;
        if !is_due || core_delay >= CORE_DELAY_MAX || peers.is_empty() {
            return Vec::new();
        }
        *next_keepalive = now + KEEPALIVE_INTERVAL;
        peers.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heartbeats_leave_while_the_core_is_late_and_stop_once_it_hangs() {
        let (heartbeats, mut next_keepalive) = (Heartbeats::default(), Duration::ZERO);
        heartbeats.set_peers([3, 4].into_iter());
        heartbeats.set_core_deadline(Duration::from_millis(100));
        let peer_counts = [0, 50, 100, 150, 1050, 1100, 9000].map(|now_ms| {
            heartbeats.take_due_peers(Duration::from_millis(now_ms), &mut next_keepalive).len()
        });
        assert_eq!(peer_counts, [2, 0, 0, 2, 2, 0, 0]);
    }
}
