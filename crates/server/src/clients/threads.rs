//! The threads that serve clients. Each has its own event loop, and a connection stays on one, so
//! that a request wakes no other thread (journal/interactive-gateway.md).

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bursa_client::Pacer;
use tokio::runtime::{Builder, Handle};

use super::turns::start_round;
use crate::process::spawn_thread;

/// The runtime's default of 61 costs a system call per few requests, and splits their batches.
const TASKS_PER_SOCKET_POLL: u32 = 1024;

const LARGE_CLUSTER_NODE_COUNT_MIN: usize = 16;

pub struct ClientThreads {
    runtimes: Vec<Handle>,
    pacers: Vec<Arc<Pacer>>,
    /// Counted apart from the clients' connections, since each carries the requests of many.
    peer_connection_count: AtomicUsize,
}

impl ClientThreads {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let pacers = Vec::from_iter((0..thread_count).map(|_| Arc::<Pacer>::default()));
        let start_thread = |pacer: Arc<Pacer>| {
            let mut builder = Builder::new_current_thread();
            builder.thread_name("client").event_interval(TASKS_PER_SOCKET_POLL).on_thread_park(
                move || {
                    start_round();
                    pacer.delay_poll(pacer.get_open_count());
                },
            );
            let runtime = builder.enable_all().build()?;
            let handle = runtime.handle().clone();
            spawn_thread("client", move || runtime.block_on(std::future::pending()))?;
            Ok(handle)
        };
        let runtimes = pacers.iter().cloned().map(start_thread).collect::<io::Result<_>>()?;
        Ok(Self { runtimes, pacers, peer_connection_count: AtomicUsize::new(0) })
    }

    pub fn get_runtimes(&self) -> &[Handle] {
        &self.runtimes
    }

    pub fn get_pacers(&self) -> &[Arc<Pacer>] {
        &self.pacers
    }

    /// Returns the runtime for a new connection from another node's gateway.
    pub fn select_peer_runtime(&self) -> &Handle {
        let count = self.peer_connection_count.fetch_add(1, Ordering::Relaxed);
        &self.runtimes[count % self.runtimes.len()]
    }
}

/// The nodes of one host leave a quarter of its cores to the threads that commit. Each thread has
/// connections of its own to every peer, so in a large cluster fewer threads need far fewer packets
/// and wake-ups for the same requests (journal/connection-pacing.md).
pub fn get_default_thread_count(
    core_count: usize,
    node_count: usize,
    host_node_count: usize,
) -> usize {
    let host_thread_count = match node_count >= LARGE_CLUSTER_NODE_COUNT_MIN {
        true => (core_count * 3).div_ceil(8),
        false => core_count * 3 / 4,
    };
    (host_thread_count / host_node_count.max(1)).clamp(1, 16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_of_a_large_cluster_has_fewer_threads_and_at_least_one() {
        let layouts = [(8, 3, 1), (8, 32, 1), (4, 32, 1), (1, 500, 1), (32, 6, 6), (32, 32, 32)];
        let thread_counts = layouts.map(|(core_count, node_count, host_node_count)| {
            get_default_thread_count(core_count, node_count, host_node_count)
        });
        assert_eq!(thread_counts, [6, 3, 2, 1, 4, 1]);
    }
}
