//! The threads that serve clients. Each has its own event loop, and a connection stays on one, so
//! that a request wakes no other thread (journal/interactive-gateway.md).

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::runtime::{Builder, Handle};

use crate::process::spawn_thread;

pub struct ClientThreads {
    runtimes: Vec<Handle>,
    /// Counted apart from the clients' connections, since each carries the requests of many.
    peer_connection_count: AtomicUsize,
}

impl ClientThreads {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let start_thread = |_| {
            let runtime =
                Builder::new_current_thread().thread_name("client").enable_all().build()?;
            let handle = runtime.handle().clone();
            spawn_thread("client", move || runtime.block_on(std::future::pending()))?;
            Ok(handle)
        };
        let runtimes = (0..thread_count).map(start_thread).collect::<io::Result<_>>()?;
        Ok(Self { runtimes, peer_connection_count: AtomicUsize::new(0) })
    }

    pub fn get_runtimes(&self) -> &[Handle] {
        &self.runtimes
    }

    /// Returns the runtime for a new connection from another node's gateway.
    pub fn select_peer_runtime(&self) -> &Handle {
        let count = self.peer_connection_count.fetch_add(1, Ordering::Relaxed);
        &self.runtimes[count % self.runtimes.len()]
    }
}

/// The nodes of one host leave a quarter of its cores to the threads that commit.
pub fn get_default_thread_count(core_count: usize, host_node_count: usize) -> usize {
    (core_count * 3 / 4 / host_node_count.max(1)).clamp(1, 16)
}
