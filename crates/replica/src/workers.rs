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

#[cfg(test)]
mod tests {
    use rayon::ThreadPoolBuilder;

    use super::*;

    #[test]
    fn only_several_large_steps_use_the_pool_and_results_keep_their_order() {
        let pool = ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        let large = PARALLEL_BYTES_MIN;
        for (mut sizes, is_parallel) in [([1, 9 * large, 2], false), ([large, 1, 2 * large], true)]
        {
            let step = |size: &mut usize| (*size, pool.current_thread_index().is_some());
            let results = run_steps(Some(&pool), &mut sizes, |&size| size, step);
            assert_eq!(results, sizes.map(|size| (size, is_parallel)));
        }
    }
}
