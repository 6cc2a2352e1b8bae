use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The memory that a node's histories share for the id indexes of their segments. An index that
/// does not fit is searched on disk.
#[derive(Debug)]
pub struct HistoryCache {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
}

impl HistoryCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, used_bytes: AtomicUsize::new(0) }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub(super) fn get_free_bytes(&self) -> usize {
        self.capacity_bytes - self.get_used_bytes()
    }

    /// Takes `bytes` of the capacity until the result is dropped, if they are free.
    pub(super) fn reserve(self: &Arc<Self>, bytes: usize) -> Option<Reservation> {
        let add = |used: usize| used.checked_add(bytes).filter(|&sum| sum <= self.capacity_bytes);
        self.used_bytes.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Reservation { cache: self.clone(), bytes })
    }
}

pub(super) struct Reservation {
    cache: Arc<HistoryCache>,
    bytes: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.cache.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
