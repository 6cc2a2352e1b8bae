//! Finds the lines of a statement that have a reference or a code. No index lists them, so a search
//! reads the statement, and a period narrows it.

use bursa_protocol::{AccountId, Event, Memo, Period, StatementOrder, StatementPage};

use crate::{Client, ClientError, Page, StatementLine};

/// Bounds the work of one search.
const SCANNED_PAGE_COUNT_MAX: usize = 64;

/// The most events that a search should read at a time.
pub const SEARCH_PAGE_LENGTH: u32 = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementSearch {
    pub account: AccountId,
    pub period: Period,
    pub order: StatementOrder,
    /// A line matches if it has each field that is present here.
    pub memo: Memo,
}

impl StatementSearch {
    /// Returns the matching lines of `page` in order. Each has the account's true balance.
    pub fn select_lines(&self, page: &Page<StatementPage>) -> Vec<StatementLine> {
        let mut lines = page.create_lines(self.account, self.order);
        lines.retain(|line| self.is_match(&line.event));
        lines
    }

    fn is_match(&self, event: &Event) -> bool {
        self.memo.is_subset_of(event.details.get_memo())
    }
}

impl Client {
    /// Skips the pages of `page_length` events from `cursor` on that have no match, and returns the
    /// next one, which ends early if it has more than `limit` matches. A page without events is the
    /// end. One without matches is not, since a search skips at most 64 pages.
    pub async fn search_statement(
        &self,
        search: &StatementSearch,
        cursor: &str,
        limit: u32,
        page_length: u32,
    ) -> Result<Option<Page<StatementPage>>, ClientError> {
        let StatementSearch { account, period, order, memo } = *search;
        let (mut cursor, mut skipped_count) = (cursor.to_owned(), 0);
        let mut length = if memo.is_empty() { limit.min(page_length) } else { page_length };
        loop {
            let page = self.get_ordered_statement_page(account, period, order, &cursor, length);
            let Some(page) = page.await? else { return Ok(None) };
            let events = &page.content.events;
            let is_match = |&position: &usize| match order {
                StatementOrder::OldestFirst => search.is_match(&events[position]),
                StatementOrder::NewestFirst => {
                    search.is_match(&events[events.len() - 1 - position])
                }
            };
            let mut matches = (0..events.len()).filter(is_match).peekable();
            let has_match = matches.peek().is_some();
            if let Some(excess_position) = matches.nth(limit as usize) {
                length = excess_position as u32;
            } else if has_match || events.is_empty() || skipped_count == SCANNED_PAGE_COUNT_MAX {
                return Ok(Some(page));
            } else {
                (cursor, skipped_count) = (page.next_cursor, skipped_count + 1);
            }
        }
    }
}
