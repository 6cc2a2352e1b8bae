//! The calls for the event feed, statements of a period, and past balances.

use jiff::Timestamp;
use serde::Deserialize;
use serde_with::{DisplayFromStr, serde_as};

use super::Session;
use crate::http::{ApiRequest, RequestError};
use crate::record::{
    AccountId, Amount, Call, Event, Period, PeriodStatement, ShardIndex, StatementEntry, UnixMs,
};

/// Small enough that most periods have several pages.
const PERIOD_PAGE_LIMIT: usize = 16;
const RECENT_LINE_COUNT: usize = 64;

/// How far a reader of the feed has come in each shard's event log.
pub struct FeedCursor {
    offsets: Vec<usize>,
    token: String,
}

impl FeedCursor {
    pub fn new(shard_count: usize) -> Self {
        Self { offsets: vec![0; shard_count], token: String::new() }
    }
}

#[derive(Deserialize)]
struct FeedPage {
    events: Vec<FeedEvent>,
    next_cursor: String,
    unavailable_shards: Vec<ShardIndex>,
}

#[derive(Deserialize)]
struct FeedEvent {
    shard: ShardIndex,
    index: usize,
    #[serde(flatten)]
    event: Event,
}

#[serde_as]
#[derive(Deserialize)]
struct StatementPage<T> {
    #[serde_as(as = "DisplayFromStr")]
    opening_balance: Amount,
    lines: Vec<T>,
    next_cursor: String,
}

#[derive(Deserialize)]
struct TimedLine {
    unix_ms: UnixMs,
}

#[serde_as]
#[derive(Deserialize)]
struct PastBalance {
    #[serde_as(as = "DisplayFromStr")]
    balance: Amount,
}

impl Session<'_> {
    /// Reads one page, advances `cursor`, and returns whether the reader is caught up. A refused
    /// cursor returns to the start of the feed.
    pub fn read_feed(&mut self, cursor: &mut FeedCursor, limit: usize, wait_ms: u64) -> bool {
        let (start, shard_count) = (self.get_time(), cursor.offsets.len());
        let path = format!("/v1/events?limit={limit}&wait_ms={wait_ms}&cursor={}", cursor.token);
        let page: FeedPage = match self.send_request(ApiRequest::new(&path, None)) {
            Ok(page) => page,
            Err(RequestError::InvalidCursor) => {
                self.record_calls(start, [Call::RefuseFeedCursor]);
                *cursor = FeedCursor::new(shard_count);
                return false;
            }
            Err(error) => {
                self.record_error(&path, &error);
                return false;
            }
        };
        let is_caught_up = page.events.is_empty() && page.unavailable_shards.is_empty();
        let mut slices = vec![(Vec::new(), Vec::new()); shard_count];
        for FeedEvent { shard, index, event } in page.events {
            slices[shard].0.push(index);
            slices[shard].1.push(event);
        }
        let mut calls = Vec::new();
        for (shard, (indexes, events)) in slices.into_iter().enumerate() {
            let offset = cursor.offsets[shard];
            cursor.offsets[shard] += events.len();
            if is_caught_up || !events.is_empty() {
                calls.push(Call::ReadFeed { shard, offset, events, indexes });
            }
        }
        self.record_calls(start, calls);
        cursor.token = page.next_cursor;
        is_caught_up
    }

    /// The times of the account's latest lines, newest first. They are not recorded.
    pub fn read_recent_times(&mut self, account: AccountId) -> Option<Vec<UnixMs>> {
        let path = format!("/v1/accounts/{account}/statement?order=desc&limit={RECENT_LINE_COUNT}");
        let page: StatementPage<TimedLine> = self.request(&path, None)?;
        Some(page.lines.iter().map(|line| line.unix_ms).collect())
    }

    pub fn read_period(
        &mut self,
        account: AccountId,
        period: Period,
        is_descending: bool,
    ) -> Option<()> {
        let (from, to) = (format_time(period.from), format_time(period.to));
        let order = if is_descending { "desc" } else { "asc" };
        let query = format!("from={from}&to={to}&order={order}&limit={PERIOD_PAGE_LIMIT}");
        let (start, mut token) = (self.get_time(), String::new());
        let (mut entries, mut opening_balance) = (Vec::new(), 0);
        loop {
            let path = format!("/v1/accounts/{account}/statement?{query}&cursor={token}");
            let page: StatementPage<StatementEntry> = self.request(&path, None)?;
            if token.is_empty() || is_descending {
                opening_balance = page.opening_balance;
            }
            if page.lines.is_empty() {
                break;
            }
            entries.extend(page.lines);
            token = page.next_cursor;
        }
        if is_descending {
            entries.reverse();
        }
        let statement = PeriodStatement { account, period, opening_balance, entries };
        self.record_calls(start, [Call::ReadPeriod(statement)]);
        Some(())
    }

    pub fn read_past_balance(&mut self, account: AccountId, as_of: UnixMs) {
        let start = self.get_time();
        let path = format!("/v1/accounts/{account}?as_of={}", format_time(as_of));
        if let Some(PastBalance { balance }) = self.request(&path, None) {
            self.record_calls(start, [Call::ReadPastBalance { account, as_of, balance }]);
        }
    }
}

/// Formats `time` in RFC 3339.
pub fn format_time(time: UnixMs) -> String {
    Timestamp::from_millisecond(time).unwrap_or_default().to_string()
}
