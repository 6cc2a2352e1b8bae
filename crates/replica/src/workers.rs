//! Spreads the heavy steps of independent replicas over threads.
//!
//! A step touches only its own replica, and the caller waits for all of them. So the results do
//! not depend on the threads, and the node stays one sequential state machine.

use rayon::ThreadPool;
use rayon::prelude::*;

/// Waking threads is worth it only if it takes this many bytes of entries off the longest step.
const PARALLEL_BYTES_MIN: usize = 96 << 10;

/// Returns the result of `step` for each item, in order.
pub fn run_steps<T: Send, R: Send>(
    pool: Option<&ThreadPool>,
    items: &mut [T],
    estimate_bytes: impl Fn(&T) -> usize,
    step: impl Fn(&mut T) -> R + Send + Sync,
) -> Vec<R> {
    let is_worthwhile = || {
        let sizes = items.iter().map(&estimate_bytes);
        sizes.clone().sum::<usize>() - sizes.max().unwrap_or(0) >= PARALLEL_BYTES_MIN
    };
    match pool.filter(|_| is_worthwhile()) {
        Some(pool) => pool.install(|| items.par_iter_mut().with_max_len(1).map(step).collect()),
        None => items.iter_mut().map(step).collect(),
    }
}
