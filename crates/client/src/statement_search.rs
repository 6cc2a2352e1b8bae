//! Finds the lines of a statement that have a reference or a code. No index lists them, so a search
//! reads the statement, and a period narrows it.

use bursa_protocol::{AccountId, Amount, Memo, Period, StatementOrder, StatementPage, ops};

use crate::{Client, ClientError, Page, StatementLine};

/// The events that a search reads at a time.
pub const SEARCH_PAGE_LENGTH: u32 = 4096;
/// Bounds one search to about a million events.
const SCANNED_PAGE_COUNT_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementSearch {
    pub account: AccountId,
    pub period: Period,
    pub order: StatementOrder,
    /// A line matches if it has each field that is present here.
    pub memo: Memo,
}

/// The matches in a part of a statement.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FoundLines {
    /// In the requested order, each with the account's balance after it.
    pub lines: Vec<StatementLine>,
    /// Before the oldest line of that part, whether it matches or not.
    pub opening_balance: Amount,
    /// After its newest line.
    pub closing_balance: Amount,
    /// The search has stopped at its bound, and so may have no line although later ones match.
    pub has_more: bool,
}

impl FoundLines {
    /// Extends the part by `earlier`, which was read just before it in `order`.
    pub fn prepend(&mut self, earlier: Self, order: StatementOrder) {
        match order {
            StatementOrder::OldestFirst => self.opening_balance = earlier.opening_balance,
            StatementOrder::NewestFirst => self.closing_balance = earlier.closing_balance,
        }
        let later_lines = std::mem::replace(&mut self.lines, earlier.lines);
        self.lines.extend(later_lines);
    }
}

impl StatementSearch {
    /// Returns the matching lines of `page`.
    pub fn select_lines(&self, page: &Page<StatementPage>) -> FoundLines {
        let mut lines = page.create_lines(self.account, self.order);
        lines.retain(|line| self.memo.is_subset_of(line.event.details.get_memo()));
        let StatementPage { opening_balance, next_cursor, .. } = page.content;
        FoundLines { lines, opening_balance, closing_balance: next_cursor.balance, has_more: false }
    }

    /// Returns how many events of `page` precede its match after the first `count`, if it has one.
    fn find_excess(&self, page: &StatementPage, count: usize) -> Option<usize> {
        let is_match = |&position: &usize| {
            let index = match self.order {
                StatementOrder::OldestFirst => position,
                StatementOrder::NewestFirst => page.events.len() - 1 - position,
            };
            self.memo.is_subset_of(page.events[index].details.get_memo())
        };
        (0..page.events.len()).filter(is_match).nth(count)
    }
}

impl Client {
    /// Returns up to `limit` matches from `cursor` on, or `None` for an unknown account. The search
    /// covers at least the lines from before the call, unless it sets [`FoundLines::has_more`].
    pub async fn search_statement(
        &self,
        search: &StatementSearch,
        cursor: &str,
        limit: u32,
    ) -> Result<Option<Page<FoundLines>>, ClientError> {
        let StatementSearch { account, period, order, memo } = *search;
        let mut found: Option<Page<FoundLines>> = None;
        let (mut length, mut page_count) =
            (if memo.is_empty() { limit } else { SEARCH_PAGE_LENGTH }, 0);
        let mut end_index = None;
        loop {
            let cursor = found.as_ref().map_or(cursor, |found| &found.next_cursor);
            let room = limit as usize - found.as_ref().map_or(0, |found| found.content.lines.len());
            let page = self.get_ordered_statement_page(account, period, order, cursor, length);
            let Some(page) = page.await? else { return Ok(None) };
            // A cursor can only follow a whole page, so that is read again up to the last match.
            if let Some(position) = search.find_excess(&page.content, room) {
                length = position as u32;
                continue;
            }
            let mut content = search.select_lines(&page);
            if let Some(earlier) = found {
                content.prepend(earlier.content, order);
            }
            page_count += 1;
            let mut is_done = memo.is_empty()
                || page.content.events.is_empty()
                || content.lines.len() >= limit as usize;
            // An account that is paid during each read never has an empty page.
            if !is_done && !page.is_final && order == StatementOrder::OldestFirst && page_count > 1
            {
                if end_index.is_none() {
                    let query = ops::history::GetStatementBefore {
                        account,
                        period,
                        cursor: None,
                        limit: 1,
                    };
                    let newest = self.call(self.get_shard(account), query).await?;
                    end_index = newest.map(|page| page.next_cursor.event_index);
                }
                is_done = Some(page.content.next_cursor.event_index) >= end_index;
            }
            content.has_more = !is_done && page_count == SCANNED_PAGE_COUNT_MAX;
            let page = Page { content, next_cursor: page.next_cursor, is_final: page.is_final };
            if is_done || page.content.has_more {
                return Ok(Some(page));
            }
            found = Some(page);
        }
    }
}
