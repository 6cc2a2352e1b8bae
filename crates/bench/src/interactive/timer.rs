//! Timers without the rounding to milliseconds of tokio's, which would count as latency.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

thread_local! {
    /// Of the pending [`sleep_without_io`].
    static SLEEPER: Cell<Option<(Instant, Waker)>> = const { Cell::new(None) };
}

/// Waits until `deadline`. If the thread becomes idle before, it sleeps and no socket wakes it. The
/// runtime must be single-threaded, with [`block_for_sleeper`] as its `on_thread_park`.
pub async fn sleep_without_io(deadline: Instant) {
    poll_fn(|context| {
        let is_pending = Instant::now() < deadline;
        SLEEPER.set(is_pending.then(|| (deadline, context.waker().clone())));
        if is_pending { Poll::Pending } else { Poll::Ready(()) }
    })
    .await;
}

pub fn block_for_sleeper() {
    if let Some((deadline, waker)) = SLEEPER.take() {
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        waker.wake();
    }
}

pub struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    #[expect(unsafe_code, reason = "tokio has no safe registration of a file descriptor")]
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        // SAFETY: An `OwnedFd` keeps one open descriptor, and nothing replaces it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    /// `duration` must not be zero, which would disarm the timer.
    pub async fn sleep(&self, duration: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(duration).map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        // Arming resets the count of expirations, so that the timer need not be read.
        timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &setting)?;
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sleep_without_io_reaches_its_deadline() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.on_thread_park(block_for_sleeper).enable_all().build().unwrap();
        for _ in 0..3 {
            let deadline = Instant::now() + Duration::from_millis(20);
            runtime.block_on(sleep_without_io(deadline));
            assert!(Instant::now() >= deadline);
        }
    }
}
