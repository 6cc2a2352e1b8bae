//! A node-wide limit that replicas on any thread can take from.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A counting semaphore that never waits. Clones share the count.
#[derive(Clone)]
pub struct Permits(Arc<AtomicUsize>);

/// Released when dropped.
pub struct Permit(Permits);

impl Permits {
    pub fn new(count: usize) -> Self {
        Self(Arc::new(AtomicUsize::new(count)))
    }

    pub fn try_acquire(&self) -> Option<Permit> {
        let take_one = |count: usize| count.checked_sub(1);
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take_one).ok()?;
        Some(Permit(self.clone()))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.0.fetch_add(1, Ordering::Relaxed);
    }
}
