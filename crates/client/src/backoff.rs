use std::time::Duration;

const INITIAL_DELAY: Duration = Duration::from_millis(4);

/// Exponential delays with jitter, so that many clients do not retry in step.
pub struct Backoff {
    delay: Duration,
    delay_max: Duration,
}

impl Backoff {
    pub const fn new(delay_max: Duration) -> Self {
        Self { delay: INITIAL_DELAY, delay_max }
    }

    pub fn take_delay(&mut self) -> Duration {
        let delay = self.delay.mul_f64(rand::random_range(0.5..1.0));
        self.delay = (self.delay * 2).min(self.delay_max);
        delay
    }
}
