//! Draws the reads that name a time, and those that the event feed and an export are made of.

use std::time::Duration;

use bursa_protocol::{AccountId, HistoryQuery, Period};
use rand::Rng;
use rand::rngs::StdRng;

use super::pick;
use crate::cluster::START_UNIX_MS;

/// `account` must belong to the shard that is asked. Some times are just ahead of `now`.
pub fn draw_past_read(rng: &mut StdRng, account: AccountId, now: Duration) -> HistoryQuery {
    let mut times =
        [(); 2].map(|()| START_UNIX_MS + rng.random_range(0..now.as_millis() as u64 + 200));
    let unix_ms = times[0];
    times.sort_unstable();
    let [from_unix_ms, to_unix_ms] = times.map(|time| rng.random_ratio(3, 4).then_some(time));
    let (period, limit) = (Period { from_unix_ms, to_unix_ms }, pick(rng, &[1, 7, 1_000]));
    match rng.random_range(0..8) {
        0 => HistoryQuery::CountEventsBefore { unix_ms },
        1 => HistoryQuery::GetAccountPage { skipped_count: rng.random_range(0..2), limit },
        2 => HistoryQuery::GetFeedHead { known_event_count: 0, wait_ms: 100 },
        3 => HistoryQuery::GetStatement { account, period, cursor: None, limit },
        4 => HistoryQuery::GetStatementBefore { account, period, cursor: None, limit },
        _ => HistoryQuery::GetBalanceBefore { account, unix_ms },
    }
}
