//! Limits the requests that wait for events, so that one token cannot take all of a node's.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bursa_budget::TurnState;
use bursa_client::FEED_WAIT_MAX;
use parking_lot::Mutex;

use crate::Problem;

const NODE_POLL_COUNT_MAX: usize = 4096;
const TOKEN_POLL_COUNT_MAX: usize = 1024;

type TokenDigest = [u8; 32];

#[derive(Default)]
pub(crate) struct LongPolls(Mutex<PollCounts>);

#[derive(Default)]
struct PollCounts {
    total: usize,
    by_token: HashMap<TokenDigest, usize>,
}

pub(crate) struct LongPollPermit<'a> {
    polls: &'a LongPolls,
    turns: &'a TurnState,
    token: TokenDigest,
}

pub(crate) fn validate_wait(wait_ms: u32) -> Result<Duration, Problem> {
    let wait = Duration::from_millis(wait_ms.into());
    if wait > FEED_WAIT_MAX {
        let detail = format!("{wait_ms} is not from 0 to {}", FEED_WAIT_MAX.as_millis());
        return Err(Problem::invalid("wait_ms", detail));
    }
    Ok(wait)
}

impl LongPolls {
    /// `turns` belongs to the request's connection.
    pub fn acquire_permit<'a>(
        &'a self,
        token: TokenDigest,
        turns: &'a TurnState,
    ) -> Result<LongPollPermit<'a>, Problem> {
        let mut counts = self.0.lock();
        if counts.total == NODE_POLL_COUNT_MAX
            || counts.by_token.get(&token) == Some(&TOKEN_POLL_COUNT_MAX)
        {
            return Err(Problem::unavailable(format!(
                "a node holds at most {NODE_POLL_COUNT_MAX} requests with wait_ms, and \
                 {TOKEN_POLL_COUNT_MAX} per token"
            )));
        }
        counts.total += 1;
        *counts.by_token.entry(token).or_default() += 1;
        turns.long_poll_count.fetch_add(1, Relaxed);
        Ok(LongPollPermit { polls: self, turns, token })
    }
}

impl Drop for LongPollPermit<'_> {
    fn drop(&mut self) {
        self.turns.long_poll_count.fetch_sub(1, Relaxed);
        let mut counts = self.polls.0.lock();
        counts.total -= 1;
        if let Some(count @ 2..) = counts.by_token.remove(&self.token) {
            counts.by_token.insert(self.token, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permits_are_limited_per_token_and_per_node_until_dropped() {
        let (polls, turns) = (LongPolls::default(), TurnState::default());
        let acquire_all = |token| {
            Vec::from_iter(std::iter::from_fn(|| polls.acquire_permit([token; 32], &turns).ok()))
        };
        let permits = [0, 1, 2, 3, 4].map(acquire_all);
        assert_eq!(permits.each_ref().map(Vec::len), [1024, 1024, 1024, 1024, 0]);
        assert_eq!(turns.long_poll_count.load(Relaxed), NODE_POLL_COUNT_MAX);
        drop(permits);
        assert_eq!(turns.long_poll_count.load(Relaxed), 0);
        assert_eq!(acquire_all(4).len(), TOKEN_POLL_COUNT_MAX);
        assert!(polls.0.lock().by_token.is_empty());
    }
}
