//! Checks the reads that name a time, and those that the event feed and an export are made of.

use std::ops::{Range, RangeInclusive};

use bursa_protocol::{
    AccountId, AccountPage, Amount, Event, FeedHead, HistoryQuery, PastState, Period, Response,
    ShardId, StatementCursor, StatementPage,
};

use super::Checker;

impl Checker {
    /// Returns `None` for another kind of read. A final answer must match the whole history, also
    /// the events that were committed after its read.
    pub(super) fn is_past_response(
        &mut self,
        shard: ShardId,
        query: &HistoryQuery,
        response: &Response,
        mut versions: RangeInclusive<usize>,
    ) -> Option<bool> {
        use HistoryQuery::*;
        let events = self.model.get_events(shard);
        let is_match = match (query, response) {
            (&CountEventsBefore { unix_ms }, &Response::EventCount(state)) => {
                is_state(state, unix_ms, count_before(events, unix_ms) as u64)
            }
            (&GetBalanceBefore { account, unix_ms }, &Response::PastBalance(Some(state))) => {
                is_state(state, unix_ms, self.get_balance(account, count_before(events, unix_ms)))
            }
            (&GetBalanceBefore { account, .. }, Response::PastBalance(None))
            | (&GetStatementBefore { account, .. }, Response::Statement(None)) => {
                self.model.get_account_at(account, *versions.start()).is_none()
            }
            (&GetStatement { account, period, cursor, limit }, Response::Statement(Some(page)))
                if period != Period::ALL =>
            {
                versions.any(|version| {
                    let Range { start, end } = find_indexes(&events[..version], period);
                    let start = cursor.map_or(start, |it| start.max(it.event_index as usize));
                    let balance = self.get_balance(account, start);
                    let cursor = StatementCursor { event_index: start as u64, balance };
                    self.is_statement(account, cursor, limit as usize, &events[..end], page)
                })
            }
            (
                &GetStatementBefore { account, period, cursor: None, limit },
                Response::Statement(Some(page)),
            ) => versions.any(|version| {
                let indexes = find_indexes(&events[..version], period);
                self.is_last_page(account, indexes, limit as usize, events, page)
            }),
            (GetFeedHead { .. }, &Response::FeedHead(head)) => versions.any(|version| {
                head == events[..version].last().map(FeedHead::after_event).unwrap_or_default()
            }),
            (&GetAccountPage { skipped_count, limit }, Response::AccountPage(page)) => {
                versions.contains(&(page.event_count as usize))
                    && self.is_account_page(shard, skipped_count as usize, limit as usize, page)
            }
            _ => return None,
        };
        self.counters.add("checks/reads of the past", 1);
        Some(is_match)
    }

    /// A short page has every line among `indexes`, and a full one every line from its first.
    fn is_last_page(
        &self,
        account: AccountId,
        indexes: Range<usize>,
        limit: usize,
        events: &[Event],
        page: &StatementPage,
    ) -> bool {
        let start = match page.events.len() == limit {
            true => indexes.start.max(page.events[0].index as usize),
            false => indexes.start,
        };
        let balance = self.get_balance(account, start);
        let cursor = StatementCursor { event_index: start as u64, balance };
        page.events.len() <= limit
            && page.next_cursor.event_index == indexes.end as u64
            && self.is_statement(account, cursor, usize::MAX, &events[..indexes.end], page)
    }

    fn is_account_page(
        &self,
        shard: ShardId,
        skipped_count: usize,
        limit: usize,
        page: &AccountPage,
    ) -> bool {
        let version = page.event_count as usize;
        let ids = self.model.get_ordinary_accounts(shard).iter().skip(skipped_count).take(limit);
        let ids = ids.take_while(|&&id| self.model.get_account_at(id, version).is_some());
        let mut accounts = page.accounts.iter().chain(&page.system_accounts);
        ids.eq(page.accounts.iter().map(|account| &account.id))
            && accounts.all(|account| account.balance == self.get_balance(account.id, version))
    }

    fn get_balance(&self, account: AccountId, version: usize) -> Amount {
        self.model.get_account_at(account, version).map_or(0, |state| state.balance)
    }
}

fn is_state(state: PastState<u64>, unix_ms: u64, expected: u64) -> bool {
    match state {
        PastState::Final(value) => value == expected,
        PastState::NotReached { clock_unix_ms } => clock_unix_ms < unix_ms,
    }
}

fn count_before(events: &[Event], unix_ms: u64) -> usize {
    events.iter().filter(|event| event.stamp.unix_ms < unix_ms).count()
}

fn find_indexes(events: &[Event], period: Period) -> Range<usize> {
    let find_index = |unix_ms| count_before(events, unix_ms);
    period.from_unix_ms.map_or(0, find_index)..period.to_unix_ms.map_or(events.len(), find_index)
}
