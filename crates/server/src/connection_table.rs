//! Limits the connections of a port. A newcomer is always admitted, and the connection that is
//! least worth keeping is closed for it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bursa_budget::{ConnectionMemory, MemoryBudget};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::gated_future::GatedFuture;

/// An anonymous connection has this long to authenticate, unless a quarter of the table's capacity
/// arrives sooner. Then it is the first to be closed.
const AUTHENTICATION_GRACE: Duration = Duration::from_secs(1);

const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct ConnectionTable {
    capacity: usize,
    slots: Arc<Semaphore>,
    started_at: Instant,
    connections: Mutex<Connections>,
}

#[derive(Default)]
struct Connections {
    by_id: BTreeMap<u64, Arc<Connection>>,
    /// Ascending. May list connections that have closed or authenticated since.
    anonymous_ids: VecDeque<u64>,
    next_id: u64,
}

pub struct Connection {
    accepted_at: Instant,
    /// Microseconds from the start of the table to the last read or write.
    last_active_us: AtomicU64,
    transferred_bytes: AtomicU64,
    eviction: CancellationToken,
    /// An HTTP/1.0 reader may read a body until the close, and then only a reset shows a failure.
    pub resets_unless_shut_down: AtomicBool,
    /// The client may still be sending a body that no handler reads.
    pub has_unread_body: AtomicBool,
    /// Asks the socket to pause its input.
    pub has_shed_read: AtomicBool,
    /// Replaced by an upgrade to the binary protocol, which has its own budget.
    memory: Mutex<Arc<ConnectionMemory>>,
}

/// A connection's entry in the table. Drop it after the socket.
pub struct ConnectionSlot {
    table: Arc<ConnectionTable>,
    id: u64,
    pub connection: Arc<Connection>,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionTable {
    pub fn new(capacity: usize) -> Arc<Self> {
        let slots = Arc::new(Semaphore::new(capacity));
        Arc::new(Self {
            capacity,
            slots,
            started_at: Instant::now(),
            connections: Mutex::default(),
        })
    }

    /// If the table is full, evicts a connection and waits until its socket is closed.
    pub async fn admit_connection(
        self: &Arc<Self>,
        memory: Arc<ConnectionMemory>,
    ) -> ConnectionSlot {
        if self.slots.available_permits() == 0
            && let Some(connection) = self.connections.lock().take_evictable(self.capacity)
        {
            connection.eviction.cancel();
        }
        let permit = Arc::clone(&self.slots).acquire_owned().await;
        let connection = Arc::new(Connection {
            accepted_at: Instant::now(),
            last_active_us: AtomicU64::new(0),
            transferred_bytes: AtomicU64::new(0),
            eviction: CancellationToken::new(),
            resets_unless_shut_down: AtomicBool::new(false),
            has_unread_body: AtomicBool::new(false),
            has_shed_read: AtomicBool::new(false),
            memory: Mutex::new(memory),
        });
        let id = self.connections.lock().insert_connection(Arc::clone(&connection));
        let _permit = permit.expect("the semaphore is never closed");
        let slot = ConnectionSlot { table: Arc::clone(self), id, connection, _permit };
        slot.record_activity(0);
        slot
    }

    /// While any of `budgets` is short of memory, closes the stalled connections of its heavy clients.
    pub async fn evict_stalled_connections(&self, budgets: &[Arc<MemoryBudget>]) {
        loop {
            tokio::time::sleep(STALL_CHECK_INTERVAL).await;
            let clients = HashSet::from_iter(budgets.iter().flat_map(|it| it.take_heavy_clients()));
            if !clients.is_empty() {
                let connections = self.connections.lock();
                let stalled =
                    connections.by_id.values().filter(|it| it.memory.lock().is_evictable(&clients));
                stalled.for_each(|connection| connection.eviction.cancel());
            }
        }
    }
}

impl Connections {
    fn insert_connection(&mut self, connection: Arc<Connection>) -> u64 {
        if self.anonymous_ids.len() > 2 * self.by_id.len() {
            self.anonymous_ids.retain(|id| self.by_id.contains_key(id));
        }
        self.next_id += 1;
        self.by_id.insert(self.next_id, connection);
        self.anonymous_ids.push_back(self.next_id);
        self.next_id
    }

    fn take_evictable(&mut self, capacity: usize) -> Option<Arc<Connection>> {
        let oldest_anonymous = self.find_oldest_anonymous();
        let is_overdue = |id: &u64| {
            self.next_id - id >= capacity as u64 / 4
                || self.by_id[id].accepted_at.elapsed() >= AUTHENTICATION_GRACE
        };
        let id = oldest_anonymous.filter(is_overdue).or_else(|| self.find_authenticated());
        self.by_id.remove(&id.or(oldest_anonymous)?)
    }

    fn find_oldest_anonymous(&mut self) -> Option<u64> {
        let is_anonymous = |id: &u64| {
            self.by_id
                .get(id)
                .is_some_and(|connection| connection.get_memory().get_client().is_none())
        };
        while self.anonymous_ids.pop_front_if(|id| !is_anonymous(id)).is_some() {}
        self.anonymous_ids.front().copied()
    }

    /// Of the token with the most connections, returns the one that has been idle the longest, or
    /// if none is idle, the one that has been silent the longest.
    fn find_authenticated(&self) -> Option<u64> {
        let mut by_client = HashMap::<u64, (usize, (bool, u64, u64))>::default();
        for (&id, connection) in &self.by_id {
            let memory = connection.memory.lock();
            let Some(client) = memory.get_client() else { continue };
            let is_busy = memory.get_held_bytes() > 0 && !memory.is_stalled();
            let rank = (is_busy, connection.last_active_us.load(Ordering::Relaxed), id);
            let (count, lowest_rank) = by_client.entry(client).or_insert((0, rank));
            (*count, *lowest_rank) = (*count + 1, rank.min(*lowest_rank));
        }
        by_client.into_values().max_by_key(|&(count, _)| count).map(|(_, (_, _, id))| id)
    }
}

impl Connection {
    pub fn get_memory(&self) -> Arc<ConnectionMemory> {
        Arc::clone(&self.memory.lock())
    }

    /// Returns the sum of all reads and writes.
    pub fn get_transferred_bytes(&self) -> u64 {
        self.transferred_bytes.load(Ordering::Relaxed)
    }

    pub fn set_memory(&self, memory: Arc<ConnectionMemory>) {
        *self.memory.lock() = memory;
    }

    /// Runs `serve`, which owns the socket. Returns `None` if the connection is evicted first.
    pub async fn run_until_evicted<T>(&self, serve: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = GatedFuture::new(self.eviction.cancelled()) => None,
            output = serve => Some(output),
        }
    }
}

impl ConnectionSlot {
    pub fn record_activity(&self, byte_count: usize) {
        self.connection.transferred_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        let elapsed_us = self.table.started_at.elapsed().as_micros() as u64;
        self.connection.last_active_us.store(elapsed_us, Ordering::Relaxed);
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.table.connections.lock().by_id.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Fills a table with connections of `tokens`, where 0 is anonymous, and makes the one at
    /// `busy_index` hold memory. Returns the index of the one that a newcomer evicts.
    fn find_evicted(tokens: [u8; 8], busy_index: usize) -> Option<usize> {
        let (table, budget) = (ConnectionTable::new(tokens.len()), MemoryBudget::new(1 << 20));
        let slots = tokens.map(|token| {
            let memory = budget.add_connection();
            if token != 0 {
                memory.set_client(&[token; 32]);
            }
            table.admit_connection(memory).now_or_never().unwrap()
        });
        let _reservation = slots[busy_index].connection.get_memory().force_reserve(1);
        assert!(table.admit_connection(budget.add_connection()).now_or_never().is_none());
        slots.iter().position(|slot| slot.connection.eviction.is_cancelled())
    }

    #[test]
    fn anonymous_connections_go_first_and_then_the_idle_ones_of_the_largest_client() {
        assert_eq!(find_evicted([2, 2, 2, 0, 0, 2, 2, 2], 0), Some(3));
        assert_eq!(find_evicted([2, 4, 4, 4, 4, 4, 2, 2], 0), Some(1));
        assert_eq!(find_evicted([2, 4, 4, 4, 4, 4, 2, 2], 1), Some(2));
    }
}
