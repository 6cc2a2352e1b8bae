//! Accounts for the memory that requests and responses hold, by connection.
//!
//! The more a connection holds, the more of the budget it must leave free. However many heavy
//! connections there are, a light one therefore finds room without waiting.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Semaphore, oneshot};

use crate::{FairQueue, StallTimer, TurnState};

/// A connection leaves this many times its own bytes free, up to a quarter of the capacity.
const HEADROOM_FACTOR: usize = 64;

const WAITERS_PER_CONNECTION_MAX: usize = 256;

const ANONYMOUS_CLIENT: u64 = 0;

const CLASS_COUNT: usize = MemoryClass::ALL.len();

pub struct MemoryBudget {
    /// Indexed by `MemoryClass`.
    capacity_bytes: [usize; CLASS_COUNT],
    connection_count: AtomicU64,
    state: Mutex<BudgetState>,
}

#[derive(Default)]
struct BudgetState {
    /// Indexed by `MemoryClass`.
    used_bytes: [usize; CLASS_COUNT],
    /// Indexed by `MemoryClass`. The flows are clients.
    waiters: [FairQueue<u64, Waiter>; CLASS_COUNT],
    has_refused: bool,
}

struct Waiter {
    connection: Arc<ConnectionMemory>,
    bytes: usize,
    sender: oneshot::Sender<Reservation>,
}

/// Each class has its own capacity, so that readers and writers cannot starve each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryClass {
    Request,
    /// The response to a large read.
    Page,
    /// Transfers that a shard has admitted, until their last result is sent.
    Transfer,
}

/// One connection's share of a budget.
pub struct ConnectionMemory {
    id: u64,
    budget: Arc<MemoryBudget>,
    /// Written under the budget's lock.
    held_bytes: AtomicUsize,
    waiter_slots: Semaphore,
    client: AtomicU64,
    pub turns: TurnState,
    pub upload: StallTimer,
    pub download: StallTimer,
}

/// Returns its bytes to the budget when dropped.
pub struct Reservation {
    connection: Arc<ConnectionMemory>,
    /// Indexed by `MemoryClass`.
    bytes: [usize; CLASS_COUNT],
}

impl MemoryClass {
    const ALL: [Self; 3] = [Self::Request, Self::Page, Self::Transfer];

    /// A request that waits holds part of its memory already, so a short timeout ends deadlocks.
    fn get_wait_timeout(self) -> Duration {
        Duration::from_secs(if self == Self::Page { 30 } else { 3 })
    }
}

impl MemoryBudget {
    /// Gives each class `capacity_bytes`.
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Self::with_transfer_capacity(capacity_bytes, capacity_bytes)
    }

    pub fn with_transfer_capacity(capacity_bytes: usize, transfer_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity_bytes: [capacity_bytes, capacity_bytes, transfer_bytes],
            connection_count: AtomicU64::new(0),
            state: Mutex::default(),
        })
    }

    pub fn add_connection(self: &Arc<Self>) -> Arc<ConnectionMemory> {
        Arc::new(ConnectionMemory {
            id: self.connection_count.fetch_add(1, Relaxed),
            budget: Arc::clone(self),
            held_bytes: AtomicUsize::new(0),
            waiter_slots: Semaphore::new(WAITERS_PER_CONNECTION_MAX),
            client: AtomicU64::new(ANONYMOUS_CLIENT),
            turns: TurnState::default(),
            upload: StallTimer::default(),
            download: StallTimer::default(),
        })
    }

    /// Returns whether a reservation is waiting, or one was refused since the last call.
    pub fn take_shortage(&self) -> bool {
        let mut state = self.state.lock();
        let has_waiters = state.waiters.iter().any(|queue| !queue.is_empty());
        let is_short = std::mem::take(&mut state.has_refused) || has_waiters;
        self.serve_waiters(state);
        is_short
    }

    fn has_room(
        &self,
        class: MemoryClass,
        used_bytes: usize,
        held_bytes: usize,
        bytes: usize,
    ) -> bool {
        let capacity_bytes = self.capacity_bytes[class as usize];
        let headroom = (capacity_bytes / 4).min(HEADROOM_FACTOR * (held_bytes + bytes));
        used_bytes + bytes + headroom <= capacity_bytes
    }

    fn serve_waiters(&self, mut state: MutexGuard<BudgetState>) {
        let BudgetState { used_bytes, waiters, .. } = &mut *state;
        let mut grants = Vec::new();
        for class in MemoryClass::ALL {
            while let Some(waiter) = waiters[class as usize].pop_item_if(|waiter| {
                let held_bytes = waiter.connection.get_held_bytes();
                waiter.sender.is_closed()
                    || self.has_room(class, used_bytes[class as usize], held_bytes, waiter.bytes)
            }) {
                if !waiter.sender.is_closed() {
                    grants.push((
                        waiter.connection.take_bytes(used_bytes, class, waiter.bytes),
                        waiter,
                    ));
                }
            }
        }
        // A reservation that nobody receives is dropped, which takes the lock.
        drop(state);
        for (reservation, waiter) in grants {
            drop(waiter.sender.send(reservation));
        }
    }
}

impl ConnectionMemory {
    /// Unique within the budget.
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Records the token that the connection has presented. Waiters are served fairly by token.
    pub fn set_client(&self, token_digest: &[u8; 32]) {
        let prefix = token_digest.first_chunk().expect("a digest has more than 8 bytes");
        self.client.store(u64::from_le_bytes(*prefix) | 1, Relaxed);
    }

    /// Returns `None` while the connection is anonymous.
    pub fn get_client(&self) -> Option<u64> {
        Some(self.client.load(Relaxed)).filter(|&client| client != ANONYMOUS_CLIENT)
    }

    pub fn get_held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    /// Whether the connection holds memory that only its peer can free.
    pub fn is_stalled(&self) -> bool {
        self.get_held_bytes() > 0 && (self.upload.is_stalled() || self.download.is_stalled())
    }

    pub fn try_reserve(self: &Arc<Self>, class: MemoryClass, bytes: usize) -> Option<Reservation> {
        let mut state = self.budget.state.lock();
        let has_room = self.budget.has_room(
            class,
            state.used_bytes[class as usize],
            self.get_held_bytes(),
            bytes,
        );
        state.has_refused |= !has_room;
        has_room.then(|| self.take_bytes(&mut state.used_bytes, class, bytes))
    }

    /// Waits for room. Returns `None` after the timeout of `class`, or at once if the connection
    /// has too many reservations waiting.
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
        {
            let waiter = Waiter { connection: Arc::clone(self), bytes, sender };
            let mut state = self.budget.state.lock();
            state.waiters[class as usize].push_item(
                self.client.load(Relaxed),
                bytes as u64,
                waiter,
            );
            self.budget.serve_waiters(state);
        }
        tokio::time::timeout(class.get_wait_timeout(), receiver).await.ok()?.ok()
    }

    /// Accounts for a request's memory that is allocated already, even beyond the capacity.
    pub fn force_reserve(self: &Arc<Self>, bytes: usize) -> Reservation {
        self.take_bytes(&mut self.budget.state.lock().used_bytes, MemoryClass::Request, bytes)
    }

    fn take_bytes(
        self: &Arc<Self>,
        used_bytes: &mut [usize; CLASS_COUNT],
        class: MemoryClass,
        bytes: usize,
    ) -> Reservation {
        let mut reservation = Reservation { connection: Arc::clone(self), bytes: [0; CLASS_COUNT] };
        reservation.bytes[class as usize] = bytes;
        used_bytes[class as usize] += bytes;
        self.held_bytes.fetch_add(bytes, Relaxed);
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
        assert!(Arc::ptr_eq(&self.connection, &other.connection), "other has another connection");
        let added_bytes = std::mem::take(&mut other.bytes);
        self.bytes = std::array::from_fn(|class| self.bytes[class] + added_bytes[class]);
    }

    /// Moves up to `bytes` into a new reservation, those of the request first.
    pub fn split_off(&mut self, mut bytes: usize) -> Self {
        let moved_bytes = self.bytes.each_mut().map(|class_bytes| {
            let moved_bytes = bytes.min(*class_bytes);
            (*class_bytes, bytes) = (*class_bytes - moved_bytes, bytes - moved_bytes);
            moved_bytes
        });
        Self { connection: Arc::clone(&self.connection), bytes: moved_bytes }
    }

    /// Replaces an estimate with the size that is really allocated, even beyond the capacity.
    pub fn resize(&mut self, bytes: usize) {
        let Some(added_bytes @ 1..) = bytes.checked_sub(self.get_bytes()) else {
            return drop(self.split_off(self.get_bytes() - bytes));
        };
        let has_page = self.bytes[MemoryClass::Page as usize] > 0;
        let class = if has_page { MemoryClass::Page } else { MemoryClass::Request };
        let added = self.connection.take_bytes(
            &mut self.connection.budget.state.lock().used_bytes,
            class,
            added_bytes,
        );
        self.merge(added);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.get_bytes() > 0 {
            let budget = &self.connection.budget;
            let mut state = budget.state.lock();
            state.used_bytes =
                std::array::from_fn(|class| state.used_bytes[class] - self.bytes[class]);
            self.connection.held_bytes.fetch_sub(self.get_bytes(), Relaxed);
            budget.serve_waiters(state);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::MemoryClass::{Page, Request};
    use super::*;

    const MIB: usize = 1 << 20;

    /// Reserves `bytes` on one new connection after another, until one is refused.
    fn fill_budget(
        budget: &Arc<MemoryBudget>,
        class: MemoryClass,
        bytes: usize,
    ) -> Vec<Reservation> {
        std::iter::from_fn(|| budget.add_connection().try_reserve(class, bytes)).collect()
    }

    #[test]
    fn transfers_have_their_own_capacity() {
        let budget = MemoryBudget::with_transfer_capacity(64 * MIB, 256 * MIB);
        let reservations = MemoryClass::ALL.map(|class| fill_budget(&budget, class, 4 * MIB));
        assert_eq!(reservations.each_ref().map(Vec::len), [12, 12, 48]);
    }

    #[test]
    fn large_reservations_leave_room_for_small_ones_and_for_the_other_class() {
        let budget = MemoryBudget::new(256 * MIB);
        let steps = [(Page, 16 * MIB), (Page, MIB / 2), (Request, 4 * MIB), (Request, MIB / 4)];
        let reservations = steps.map(|(class, bytes)| fill_budget(&budget, class, bytes));
        assert_eq!(reservations.each_ref().map(Vec::len), [12, 64, 48, 192]);
        assert!(budget.add_connection().try_reserve(Request, 1024).is_some());
        assert_eq!([budget.take_shortage(), budget.take_shortage()], [true, false]);
        drop(reservations);
        assert_eq!(budget.state.lock().used_bytes, [0; CLASS_COUNT]);
    }

    #[test]
    fn a_reservation_follows_the_real_size() {
        let connection = MemoryBudget::new(MIB).add_connection();
        let mut reservation = connection.try_reserve(Request, 1000).unwrap();
        for bytes in [10, 2 * MIB, 0, 500] {
            reservation.resize(bytes);
            assert_eq!(connection.get_held_bytes(), bytes);
        }
        drop(reservation.split_off(200));
        assert_eq!((reservation.get_bytes(), connection.get_held_bytes()), (300, 300));
    }

    #[tokio::test(start_paused = true)]
    async fn another_token_overtakes_the_waiters_of_a_heavy_one() {
        let budget = MemoryBudget::new(256 * MIB);
        let mut held = fill_budget(&budget, Page, 16 * MIB);
        let mut waiters = [2, 2, 2, 2, 4].map(|token| {
            let connection = budget.add_connection();
            connection.set_client(&[token; 32]);
            async move { connection.reserve(Page, 16 * MIB).await }.boxed()
        });
        for waiter in &mut waiters {
            assert!(poll!(waiter).is_pending());
        }
        held.truncate(held.len() - 2);
        let mut granted = Vec::new();
        for waiter in waiters.into_iter().rev() {
            granted.push(waiter.await);
        }
        assert_eq!(Vec::from_iter(granted.iter().map(Option::is_some))[..3], [true, false, false]);
    }
}
