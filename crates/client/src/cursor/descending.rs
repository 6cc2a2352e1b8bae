//! Statements from the newest line backward.
//!
//! Such a cursor is the position after the oldest event that its reader has seen, and its anchor is
//! that event's checksum. The next page reads the event again, so one request verifies the cursor.

use bursa_protocol::{
    AccountId, PAGE_LENGTH_MAX, Period, SHARD_COUNT_MAX, StatementCursor, StatementOrder,
    StatementPage, format_account, get_shard, ops,
};

use super::{Page, create_foreign_error, decode_cursor, encode_cursor, get_statement_owner};
use crate::statement::check_statement_account;
use crate::{Client, ClientError, StatementLine, create_statement_lines};

/// Keeps a cursor from being used with the other order, which would turn the reader around.
const CURSOR_PREFIX: &str = "desc_";

/// Replaces [`CURSOR_PREFIX`] if the period had ended at the first page.
const FINAL_CURSOR_PREFIX: &str = "desc_final_";

impl Page<StatementPage> {
    /// Returns the lines of the page, which belongs to `account`, in `order`.
    pub fn create_lines(&self, account: AccountId, order: StatementOrder) -> Vec<StatementLine> {
        let mut lines = create_statement_lines(account, &self.content);
        if order == StatementOrder::NewestFirst {
            lines.reverse();
        }
        lines
    }

    /// Whether an export that began when the shard had `event_count` events goes on after this
    /// page. It ends even if the account is too busy for a reader to catch up.
    pub fn has_successor(&self, order: StatementOrder, event_count: u64) -> bool {
        let StatementPage { events, next_cursor, .. } = &self.content;
        !events.is_empty()
            && (order == StatementOrder::NewestFirst || next_cursor.event_index < event_count)
    }
}

impl Client {
    /// Like [`Self::get_statement_page`], but walks the lines of `period` in `order`. The events
    /// within a page are always oldest first, and [`Page::create_lines`] orders them.
    pub async fn get_ordered_statement_page(
        &self,
        account: AccountId,
        period: Period,
        order: StatementOrder,
        cursor: &str,
        limit: u32,
    ) -> Result<Option<Page<StatementPage>>, ClientError> {
        // The end may have passed by the caller's clock, who then takes the answer as final.
        let mut has_ended = false;
        if let Some(unix_ms) = period.to_unix_ms {
            check_statement_account(account)?;
            has_ended = Box::pin(self.wait_for_shard_time(account, unix_ms)).await?;
        }
        match order {
            StatementOrder::OldestFirst => {
                let page =
                    Box::pin(self.get_ascending_page(account, period, cursor, limit)).await?;
                Ok(page.map(|page| Page { is_final: has_ended, ..page }))
            }
            StatementOrder::NewestFirst => {
                self.get_descending_page(account, period, cursor, limit, has_ended).await
            }
        }
    }

    async fn get_descending_page(
        &self,
        account: AccountId,
        period: Period,
        cursor: &str,
        limit: u32,
        has_ended: bool,
    ) -> Result<Option<Page<StatementPage>>, ClientError> {
        check_statement_account(account)?;
        // A reader that began before the period's end never sees the lines after its first page.
        let is_final = has_ended && (cursor.is_empty() || cursor.starts_with(FINAL_CURSOR_PREFIX));
        let (end, anchor) = decode_descending_cursor(account, period, cursor)?.unzip();
        let anchor = anchor.filter(|_| end.is_some_and(|end| end.event_index > 0));
        let has_overlap = anchor.is_some() && (1..PAGE_LENGTH_MAX).contains(&limit);
        let limit = limit + u32::from(has_overlap);
        let query = ops::history::GetStatementBefore { account, period, cursor: end, limit };
        let Some(mut page) = self.call(self.get_shard(account), query).await? else {
            return Ok(None);
        };

        // A page may be shorter than `limit`, so only one without a new event is the last.
        let has_new_event = page.events.len() > usize::from(anchor.is_some());
        let next_fields = match page.events.first().filter(|_| has_new_event) {
            Some(oldest) => {
                let after_oldest = get_position(account, &page, 1);
                [after_oldest.event_index, after_oldest.balance, oldest.get_checksum().value]
            }
            None => [0, page.opening_balance, 0],
        };
        if let Some(anchor) = anchor {
            let overlap = page.events.pop().filter(|event| {
                (event.index + 1, event.get_checksum().value)
                    == (page.next_cursor.event_index, anchor)
            });
            let event_index = overlap.ok_or_else(|| create_mismatch_error(account))?.index;
            let balance = get_position(account, &page, page.events.len()).balance;
            page.next_cursor = StatementCursor { event_index, balance };
        }
        let owner = get_statement_owner(account, period);
        let prefix = if is_final { FINAL_CURSOR_PREFIX } else { CURSOR_PREFIX };
        let next_cursor = [prefix, &encode_cursor(owner, &next_fields)].concat();
        Ok(Some(Page { content: page, next_cursor, is_final }))
    }
}

/// Returns the position after the first `event_count` events of `page`.
fn get_position(account: AccountId, page: &StatementPage, event_count: usize) -> StatementCursor {
    let events = &page.events[..event_count];
    // The shard matters only to a fee account, whose id names it under any shard count.
    let shard = get_shard(account, SHARD_COUNT_MAX);
    let postings =
        events.iter().flat_map(|event| event.record.get_account_postings(shard, account));
    StatementCursor {
        event_index: events.last().map_or(0, |event| event.index + 1),
        balance: postings.fold(page.opening_balance, |balance, posting| posting.apply_to(balance)),
    }
}

/// Returns the position and its anchor, or `None` if `text` is empty.
fn decode_descending_cursor(
    account: AccountId,
    period: Period,
    text: &str,
) -> Result<Option<(StatementCursor, u64)>, ClientError> {
    let owner = get_statement_owner(account, period);
    let fields = text.strip_prefix(FINAL_CURSOR_PREFIX).or(text.strip_prefix(CURSOR_PREFIX));
    match fields.and_then(|text| decode_cursor(owner, text)) {
        Some([event_index, balance, anchor]) => {
            Ok(Some((StatementCursor { event_index, balance }, anchor)))
        }
        None if text.is_empty() => Ok(None),
        None => Err(create_foreign_error(&format!(
            "the newest-first statement of account {} for this period",
            format_account(account)
        ))),
    }
}

pub(super) fn create_mismatch_error(account: AccountId) -> ClientError {
    ClientError::from_invalid_argument(format!(
        "the cursor does not match the history of account {}: it is of another cluster, \
         or a recovery or restore removed its line. Read again without a cursor",
        format_account(account)
    ))
}
