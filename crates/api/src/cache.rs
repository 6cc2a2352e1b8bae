//! Sharing of expensive reads between concurrent requests.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

/// The latest result of a read. At most one refresh runs at a time, on its own task, so a caller
/// that disconnects does not cancel it for the others.
pub(crate) struct Cache<T>(Mutex<Slots<T>>);

struct Slots<T> {
    latest: Option<(Instant, T)>,
    refresh: Option<Shared<BoxFuture<'static, (Instant, T)>>>,
}

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self(Mutex::new(Slots { latest: None, refresh: None }))
    }
}

impl<T: Clone + Send + Sync + 'static> Cache<T> {
    /// Returns a value that was completed within `max_age`, or else awaits a new one. `load`
    /// receives the value that it replaces.
    pub async fn get_or_load<F>(&self, max_age: Duration, load: impl FnOnce(Option<T>) -> F) -> T
    where
        F: Future<Output = T> + Send + 'static,
    {
        let refresh = {
            let mut slots = self.lock_slots();
            let Slots { latest, refresh } = &mut *slots;
            if let Some((_, value)) = latest.as_ref().filter(|(time, _)| time.elapsed() < max_age) {
                return value.clone();
            }
            let previous = latest.as_ref().map(|(_, value)| value.clone());
            let refresh = refresh.get_or_insert_with(|| {
                let refresh = load(previous).map(|value| (Instant::now(), value)).boxed().shared();
                tokio::spawn(refresh.clone());
                refresh
            });
            refresh.clone()
        };
        refresh.await.1
    }

    /// Returns the latest completed value, however old.
    pub fn get_latest(&self) -> Option<T> {
        self.lock_slots().latest.as_ref().map(|(_, value)| value.clone())
    }

    fn lock_slots(&self) -> MutexGuard<'_, Slots<T>> {
        let mut slots = self.0.lock().expect("no holder of the lock panics");
        if let Some(completed) = slots.refresh.as_ref().and_then(Shared::peek).cloned() {
            *slots = Slots { latest: Some(completed), refresh: None };
        }
        slots
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const LOAD_DURATION: Duration = Duration::from_secs(1);

    async fn increment_value(previous: Option<u32>) -> u32 {
        tokio::time::sleep(LOAD_DURATION).await;
        previous.unwrap_or(0) + 1
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_callers_share_one_load() {
        let cache = Cache::default();
        let calls = (0..10).map(|_| cache.get_or_load(Duration::ZERO, increment_value));
        assert_eq!(join_all(calls).await, [1; 10]);
        assert_eq!(cache.get_or_load(Duration::MAX, increment_value).await, 1);
        assert_eq!(cache.get_or_load(Duration::ZERO, increment_value).await, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn load_completes_after_its_caller_is_dropped() {
        let cache = Cache::default();
        assert_eq!(cache.get_or_load(Duration::ZERO, increment_value).now_or_never(), None);
        tokio::time::sleep(2 * LOAD_DURATION).await;
        assert_eq!(cache.get_latest(), Some(1));
    }
}
