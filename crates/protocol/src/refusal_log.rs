//! Logs the attempts of a token at what needs the `admin` or the `mint` scope.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::{RequestError, Scope, TokenInfo};

/// Per token, so that a refused one can neither fill the disk nor hide another's attempts.
const LINES_PER_WINDOW_MAX: u64 = 20;
const WINDOW_DURATION: Duration = Duration::from_secs(1);

static WINDOWS: Mutex<BTreeMap<[u8; 32], Window>> = Mutex::new(BTreeMap::new());

struct Window {
    start: Instant,
    line_count: u64,
    omitted_count: u64,
}

impl Window {
    /// Returns the number of attempts without a line since the last line, if this one gets a line.
    fn record_attempt(&mut self, now: Instant) -> Option<u64> {
        if now >= self.start + WINDOW_DURATION {
            (self.start, self.line_count) = (now, 0);
        }
        if self.line_count == LINES_PER_WINDOW_MAX {
            self.omitted_count += 1;
            return None;
        }
        self.line_count += 1;
        Some(std::mem::take(&mut self.omitted_count))
    }
}

impl TokenInfo {
    /// Does nothing unless `error` refuses an action of the `admin` or the `mint` scope.
    pub fn log_refusal(&self, error: &RequestError, action: impl Display) {
        let is_privileged = match error {
            RequestError::Forbidden { required } => matches!(required, Scope::Admin | Scope::Mint),
            RequestError::AccountForbidden(_) => self.scope == Scope::Mint,
            _ => false,
        };
        if !is_privileged {
            return;
        }
        let now = Instant::now();
        let omitted_count = (WINDOWS.lock().expect("no holder of the lock panics"))
            .entry(self.digest)
            .or_insert(Window { start: now, line_count: 0, omitted_count: 0 })
            .record_attempt(now);
        if let Some(omitted_count) = omitted_count {
            let (token, action) = (&self.name, action.to_string());
            tracing::warn!(token, action, %error, omitted_count, "refused admin action");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_attempts_is_counted_in_the_next_line() {
        let start = Instant::now();
        let mut window = Window { start, line_count: 0, omitted_count: 0 };
        let line_count = (0..1000).filter_map(|_| window.record_attempt(start)).count() as u64;
        assert_eq!(line_count, LINES_PER_WINDOW_MAX);
        assert_eq!(window.record_attempt(start + WINDOW_DURATION), Some(1000 - line_count));
        assert_eq!(window.record_attempt(start + WINDOW_DURATION), Some(0));
    }
}
