use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

/// How far work of a high priority may overdraw the budget.
const OVERDRAFT_BYTES: i64 = 16 << 20;

/// A token bucket that replicas on any thread can take from. Clones share it.
#[derive(Clone, Default)]
pub struct BulkBudget(Arc<AtomicI64>);

#[derive(Clone, Copy)]
pub enum Priority {
    Normal,
    /// The work is short, and other work waits for it or is lost without it.
    High,
}

impl BulkBudget {
    /// Whether work may start. It is charged afterwards, so work of any size gets its turn.
    pub fn is_available(&self, priority: Priority) -> bool {
        let overdraft_bytes = match priority {
            Priority::Normal => 0,
            Priority::High => OVERDRAFT_BYTES,
        };
        self.0.load(Relaxed) + overdraft_bytes > 0
    }

    pub fn charge_bytes(&self, bytes: usize) {
        self.0.fetch_sub(bytes as i64, Relaxed);
    }

    /// Returns whether the budget was exhausted.
    pub(super) fn refill_bytes(&self, bytes: u64, balance_max: u64) -> bool {
        let refill = |balance: i64| (balance + bytes as i64).min(balance_max as i64);
        self.0.update(Relaxed, Relaxed, refill) <= 0
    }
}
