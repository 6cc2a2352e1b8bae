//! Charges the memory that requests and responses hold to their connection and their token, and to
//! their shard while that is stalled. A [`Pool`] decides whether there is room.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Semaphore, oneshot};

use crate::pool::Pool;
use crate::{StallTimer, TurnState};

/// The capacity of [`MemoryClass::Payroll`].
pub const PAYROLL_JOB_BYTES: usize = 1280 << 20;

/// The task and the state of a request that has no reservation of its own.
pub const OPEN_REQUEST_BYTES: usize = 4 << 10;

/// The client of a connection without a token, and of a node's own requests.
pub const ANONYMOUS_CLIENT: u64 = 0;

const WAITERS_PER_CONNECTION_MAX: usize = 256;
const WAITERS_PER_TOKEN_MAX: usize = 4096;

const CLASS_COUNT: usize = MemoryClass::ALL.len();

pub struct MemoryBudget {
    connection_count: AtomicU64,
    state: Mutex<BudgetState>,
}

/// The arrays are indexed by `MemoryClass`.
struct BudgetState {
    pools: [Pool; CLASS_COUNT],
    /// By client. No queue is empty.
    waiters: [BTreeMap<u64, BTreeMap<Rank, Waiter>>; CLASS_COUNT],
    arrival_count: u64,
}

/// The size of a request, or zero in any other class, and then the number of arrival. Requests wait
/// with part of their memory, so a large one at the head could block those that would free it.
type Rank = (usize, u64);

struct Waiter {
    connection: Arc<ConnectionMemory>,
    bytes: usize,
    sender: oneshot::Sender<Reservation>,
}

/// Removes a waiter from its queue when dropped.
struct QueueEntry<'a> {
    budget: &'a MemoryBudget,
    class: MemoryClass,
    client: u64,
    rank: Rank,
}

/// Each class has its own capacity, so that readers and writers cannot starve each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryClass {
    Request,
    /// The response to a large read.
    Page,
    /// Transfers that a shard has admitted, until their last result is sent.
    Transfer,
    /// The open streams of HTTP/2 connections.
    Stream,
    /// The checks and the commit of a payroll.
    Payroll,
}

/// Reserves memory of a budget for the requests of one connection.
pub struct ConnectionMemory(Handle);

enum Handle {
    /// Charges the token that the connection has presented last.
    Connection(ConnectionState),
    Token {
        client: u64,
        connection: Arc<ConnectionMemory>,
    },
}

pub struct ConnectionState {
    id: u64,
    budget: Arc<MemoryBudget>,
    /// Written under the budget's lock.
    held_bytes: AtomicUsize,
    waiter_slots: Semaphore,
    last_client: AtomicU64,
    has_several_clients: AtomicBool,
    /// Its requests share one window, so the unread body of one would block those of the others.
    pub is_multiplexed: AtomicBool,
    pub turns: TurnState,
    pub upload: StallTimer,
    pub download: StallTimer,
}

/// Returns its bytes to the budget when dropped.
pub struct Reservation {
    connection: Arc<ConnectionMemory>,
    client: u64,
    /// Indexed by `MemoryClass`.
    bytes: [usize; CLASS_COUNT],
}

/// Counts a request's memory toward the share of a stalled shard, until it is dropped.
pub struct StallCharge {
    budget: Arc<MemoryBudget>,
    class: MemoryClass,
    shard: u32,
    bytes: usize,
}

/// Returns the key by which budgets and queues know a token. It is odd, unlike [`ANONYMOUS_CLIENT`].
pub fn get_client_key(token_digest: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*token_digest.first_chunk().expect("a digest has more than 8 bytes")) | 1
}

impl MemoryClass {
    const ALL: [Self; 5] = [Self::Request, Self::Page, Self::Transfer, Self::Stream, Self::Payroll];

    /// A request that waits holds part of its memory already, so a short timeout ends deadlocks.
    fn get_wait_timeout(self) -> Duration {
        Duration::from_secs(if matches!(self, Self::Page | Self::Payroll) { 30 } else { 3 })
    }
}

impl MemoryBudget {
    /// Gives `capacity_bytes` to each class but that of payrolls.
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Self::with_transfer_capacity(capacity_bytes, capacity_bytes)
    }

    pub fn with_transfer_capacity(capacity_bytes: usize, transfer_bytes: usize) -> Arc<Self> {
        let pools = MemoryClass::ALL.map(|class| {
            Pool::new(match class {
                MemoryClass::Transfer => transfer_bytes,
                MemoryClass::Payroll => PAYROLL_JOB_BYTES,
                _ => capacity_bytes,
            })
        });
        let state = BudgetState { pools, waiters: Default::default(), arrival_count: 0 };
        Arc::new(Self { connection_count: AtomicU64::new(0), state: Mutex::new(state) })
    }

    pub fn add_connection(self: &Arc<Self>) -> Arc<ConnectionMemory> {
        Arc::new(ConnectionMemory(Handle::Connection(ConnectionState {
            id: self.connection_count.fetch_add(1, Relaxed),
            budget: Arc::clone(self),
            held_bytes: AtomicUsize::new(0),
            waiter_slots: Semaphore::new(WAITERS_PER_CONNECTION_MAX),
            last_client: AtomicU64::new(ANONYMOUS_CLIENT),
            has_several_clients: AtomicBool::new(false),
            is_multiplexed: AtomicBool::new(false),
            turns: TurnState::default(),
            upload: StallTimer::default(),
            download: StallTimer::default(),
        })))
    }

    /// Returns the clients that hold at least as much of a class as one that waits for it, or that was
    /// refused since the last call. So a token that has reached its own share harms no lighter one.
    pub fn take_heavy_clients(&self) -> HashSet<u64> {
        let BudgetState { pools, waiters, .. } = &mut *self.state.lock();
        for (pool, queues) in pools.iter_mut().zip(waiters) {
            queues.keys().for_each(|&client| pool.record_shortage(client));
        }
        pools.iter_mut().flat_map(Pool::take_heavy_tokens).collect()
    }

    /// For a request of `client` that holds `bytes` of `class`. Returns `None` if `shard` has its share
    /// already. The request must then stop waiting, so that its memory is free for the other shards.
    pub fn charge_stall(
        self: &Arc<Self>,
        client: u64,
        shard: u32,
        (class, bytes): (MemoryClass, usize),
    ) -> Option<StallCharge> {
        let has_room =
            self.state.lock().pools[class as usize].try_add_stalled_bytes(client, shard, bytes);
        has_room.then(|| StallCharge { budget: Arc::clone(self), class, shard, bytes })
    }
}

impl BudgetState {
    /// Serves the client that holds least first, and the waiters of one client in order.
    fn serve_waiters(mut state: MutexGuard<Self>) {
        let mut grants = Vec::new();
        for class in MemoryClass::ALL {
            while let Some((client, rank)) = state.find_next_waiter(class) {
                let waiter = state.remove_waiter(class, client, rank).expect("it was found");
                let reservation =
                    waiter.connection.take_bytes(&mut state, client, class, waiter.bytes);
                grants.push((waiter.sender, reservation));
            }
        }
        // A reservation that nobody receives is dropped, which takes the lock.
        drop(state);
        for (sender, reservation) in grants {
            drop(sender.send(reservation));
        }
    }

    fn has_room(
        &self,
        class: MemoryClass,
        client: u64,
        connection: &ConnectionState,
        bytes: usize,
    ) -> bool {
        let pool = &self.pools[class as usize];
        // One job can need most of the capacity, which another token's small jobs would never leave free.
        let is_lighter = |&other: &u64| pool.get_token_bytes(other) < pool.get_token_bytes(client);
        pool.has_room(client, connection.get_held_bytes(), bytes)
            && !(class == MemoryClass::Payroll
                && self.waiters[class as usize].keys().any(is_lighter))
    }

    fn find_next_waiter(&self, class: MemoryClass) -> Option<(u64, Rank)> {
        let pool = &self.pools[class as usize];
        let candidates = self.waiters[class as usize].iter().filter_map(|(&client, queue)| {
            let (&rank, Waiter { connection, bytes, .. }) = queue.first_key_value()?;
            self.has_room(class, client, connection, *bytes).then_some((client, rank))
        });
        candidates.min_by_key(|&(client, rank)| (pool.get_token_bytes(client), rank))
    }

    fn remove_waiter(&mut self, class: MemoryClass, client: u64, rank: Rank) -> Option<Waiter> {
        let queues = &mut self.waiters[class as usize];
        let queue = queues.get_mut(&client)?;
        let waiter = queue.remove(&rank);
        if queue.is_empty() {
            queues.remove(&client);
        }
        waiter
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        if state.remove_waiter(self.class, self.client, self.rank).is_some() {
            BudgetState::serve_waiters(state);
        }
    }
}

impl Drop for StallCharge {
    fn drop(&mut self) {
        let pool = &mut self.budget.state.lock().pools[self.class as usize];
        pool.remove_stalled_bytes(self.shard, self.bytes);
    }
}

impl Deref for ConnectionMemory {
    type Target = ConnectionState;

    fn deref(&self) -> &ConnectionState {
        match &self.0 {
            Handle::Connection(state) => state,
            Handle::Token { connection, .. } => connection,
        }
    }
}

impl ConnectionState {
    /// Unique within the budget.
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Records the token that the connection has presented.
    pub fn set_client(&self, token_digest: &[u8; 32]) {
        let (client, last_client) = (get_client_key(token_digest), self.last_client.load(Relaxed));
        if client != last_client {
            let is_second = last_client != ANONYMOUS_CLIENT || self.get_held_bytes() > 0;
            self.has_several_clients.fetch_or(is_second, Relaxed);
            self.last_client.store(client, Relaxed);
        }
    }

    /// Whether the connection has presented more than one token, as that of a proxy does.
    pub fn has_several_clients(&self) -> bool {
        self.has_several_clients.load(Relaxed)
    }

    pub fn get_held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    /// Whether the connection holds memory that only its peer can free.
    pub fn is_stalled(&self) -> bool {
        self.get_held_bytes() > 0 && (self.upload.is_stalled() || self.download.is_stalled())
    }
}

impl ConnectionMemory {
    /// Returns `None` while the connection is anonymous.
    pub fn get_client(&self) -> Option<u64> {
        Some(self.get_client_key()).filter(|&client| client != ANONYMOUS_CLIENT)
    }

    fn get_client_key(&self) -> u64 {
        match &self.0 {
            Handle::Connection(state) => state.last_client.load(Relaxed),
            Handle::Token { client, .. } => *client,
        }
    }

    /// Whether the connection is stalled, and may hold memory of one of `heavy_clients`.
    pub fn is_evictable(&self, heavy_clients: &HashSet<u64>) -> bool {
        self.is_stalled()
            && (self.has_several_clients() || heavy_clients.contains(&self.get_client_key()))
    }

    /// Returns a handle for one request, which keeps charging the current token. The connection of a
    /// proxy presents other tokens while the request is open.
    pub fn bind_client(self: Arc<Self>) -> Arc<Self> {
        if !self.has_several_clients() || matches!(self.0, Handle::Token { .. }) {
            return self;
        }
        Arc::new(Self(Handle::Token { client: self.get_client_key(), connection: self }))
    }

    pub fn try_reserve(self: &Arc<Self>, class: MemoryClass, bytes: usize) -> Option<Reservation> {
        let (client, mut state) = (self.get_client_key(), self.budget.state.lock());
        if !state.has_room(class, client, self, bytes) {
            state.pools[class as usize].record_shortage(client);
            return None;
        }
        Some(self.take_bytes(&mut state, client, class, bytes))
    }

    /// Waits for room. Returns `None` after the timeout of `class`, or at once if the connection or its
    /// token has too many reservations waiting.
    pub async fn reserve(
        self: &Arc<Self>,
        class: MemoryClass,
        bytes: usize,
    ) -> Option<Reservation> {
        if let Some(reservation) = self.try_reserve(class, bytes) {
            return Some(reservation);
        }
        let _slot = self.waiter_slots.try_acquire().ok()?;
        let (sender, receiver) = oneshot::channel();
        let _entry =
            self.add_waiter(class, Waiter { connection: Arc::clone(self), bytes, sender })?;
        tokio::time::timeout(class.get_wait_timeout(), receiver).await.ok()?.ok()
    }

    fn add_waiter(&self, class: MemoryClass, waiter: Waiter) -> Option<QueueEntry<'_>> {
        let (client, mut state) = (self.get_client_key(), self.budget.state.lock());
        state.arrival_count += 1;
        let size_bytes = if class == MemoryClass::Request { waiter.bytes } else { 0 };
        let rank = (size_bytes, state.arrival_count);
        let queue = state.waiters[class as usize].entry(client).or_default();
        if queue.len() == WAITERS_PER_TOKEN_MAX {
            return None;
        }
        queue.insert(rank, waiter);
        BudgetState::serve_waiters(state);
        Some(QueueEntry { budget: &self.budget, class, client, rank })
    }

    /// Accounts for a request's memory that is allocated already, even beyond the capacity.
    pub fn force_reserve(self: &Arc<Self>, bytes: usize) -> Reservation {
        let mut reservation = self.create_reservation(self.get_client_key());
        reservation.resize(bytes);
        reservation
    }

    fn create_reservation(self: &Arc<Self>, client: u64) -> Reservation {
        Reservation { connection: Arc::clone(self), client, bytes: [0; CLASS_COUNT] }
    }

    fn take_bytes(
        self: &Arc<Self>,
        state: &mut BudgetState,
        client: u64,
        class: MemoryClass,
        bytes: usize,
    ) -> Reservation {
        let mut reservation = self.create_reservation(client);
        reservation.add_bytes(state, class as usize, bytes);
        reservation
    }
}

impl Reservation {
    pub fn get_connection(&self) -> &ConnectionMemory {
        &self.connection
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// `other` must belong to the same connection.
    pub fn merge(&mut self, mut other: Self) {
        assert_eq!(self.connection.id, other.connection.id, "other has another connection");
        if self.client == other.client {
            let added_bytes = std::mem::take(&mut other.bytes);
            self.bytes = std::array::from_fn(|class| self.bytes[class] + added_bytes[class]);
        } else {
            // The connection has presented its second token in between.
            let mut state = other.connection.budget.state.lock();
            (0..CLASS_COUNT)
                .for_each(|class| self.add_bytes(&mut state, class, other.bytes[class]));
        }
    }

    /// Moves up to `bytes` into a new reservation, those of the request first.
    pub fn split_off(&mut self, mut bytes: usize) -> Self {
        let moved_bytes = self.bytes.each_mut().map(|class_bytes| {
            let moved_bytes = bytes.min(*class_bytes);
            (*class_bytes, bytes) = (*class_bytes - moved_bytes, bytes - moved_bytes);
            moved_bytes
        });
        Self { connection: Arc::clone(&self.connection), client: self.client, bytes: moved_bytes }
    }

    /// Replaces an estimate with the size that is really allocated, even beyond the capacity.
    pub fn resize(&mut self, bytes: usize) {
        let Some(added_bytes @ 1..) = bytes.checked_sub(self.get_bytes()) else {
            return drop(self.split_off(self.get_bytes() - bytes));
        };
        let has_page = self.bytes[MemoryClass::Page as usize] > 0;
        let class = if has_page { MemoryClass::Page } else { MemoryClass::Request };
        let connection = Arc::clone(&self.connection);
        self.add_bytes(&mut connection.budget.state.lock(), class as usize, added_bytes);
    }

    fn add_bytes(&mut self, state: &mut BudgetState, class_index: usize, bytes: usize) {
        state.pools[class_index].add_bytes(self.client, bytes);
        self.connection.held_bytes.fetch_add(bytes, Relaxed);
        self.bytes[class_index] += bytes;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.get_bytes() > 0 {
            let mut state = self.connection.budget.state.lock();
            for (pool, bytes) in state.pools.iter_mut().zip(self.bytes) {
                pool.remove_bytes(self.client, bytes);
            }
            self.connection.held_bytes.fetch_sub(self.get_bytes(), Relaxed);
            BudgetState::serve_waiters(state);
        }
    }
}

#[cfg(test)]
mod tests;
