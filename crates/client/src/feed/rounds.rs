//! Answers many waiting readers in rounds.
//!
//! Each page costs a request, so without rounds the cost is the number of readers times the rate of
//! events. Readers that wake together also stay at the same cursor, so that a node can share their pages. See journal/event-feed.md.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// By the least number of readers. Each interval divides the previous one, so that readers with
/// different intervals still wake together.
const ROUND_INTERVALS_MS: [(usize, u64); 3] = [(128, 40), (64, 20), (32, 10)];

/// Readers are not counted between their calls, so the highest count lasts this long.
const PEAK_DURATION: Duration = Duration::from_secs(1);

pub struct Rounds {
    origin: Instant,
    /// Each waiting reader holds a clone.
    registration: Registration,
    peak: Mutex<(usize, Instant)>,
}

#[derive(Clone, Default)]
pub struct Registration(Arc<()>);

impl Default for Rounds {
    fn default() -> Self {
        let origin = Instant::now();
        Self { origin, registration: Registration::default(), peak: Mutex::new((0, origin)) }
    }
}

impl Rounds {
    /// The reader counts until the result is dropped.
    pub fn register_reader(&self, now: Instant) -> Registration {
        let (reader_count, mut peak) = (Arc::strong_count(&self.registration.0), self.peak.lock());
        if reader_count >= peak.0 || now >= peak.1 + PEAK_DURATION {
            *peak = (reader_count, now);
        }
        self.registration.clone()
    }

    /// Returns `None` while there are so few readers that each is answered at once.
    pub fn get_interval(&self) -> Option<Duration> {
        let reader_count = self.peak.lock().0;
        let (_, interval_ms) = ROUND_INTERVALS_MS.iter().find(|(min, _)| reader_count >= *min)?;
        Some(Duration::from_millis(*interval_ms))
    }

    pub fn get_next_round(&self, now: Instant) -> Option<Instant> {
        let interval = self.get_interval()?;
        let elapsed_ns = now.duration_since(self.origin).as_nanos() % interval.as_nanos();
        Some(now + interval - Duration::from_nanos(elapsed_ns as u64))
    }
}
