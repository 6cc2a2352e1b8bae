//! Statements: pages of events, and their lines with a running balance.

pub use bursa_protocol::PostingKind as LineKind;
use bursa_protocol::{
    AccountId, Amount, AnchoredStatement, Event, Period, Posting, RequestError, SHARD_COUNT_MAX,
    Stamp, StatementCursor, StatementPage, format_account, get_shard, is_recovery_account, ops,
};
use futures::{Stream, stream};

use crate::{Client, ClientError};

const STREAM_PAGE_LENGTH: u32 = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementLine {
    pub kind: LineKind,
    pub event: Event,
    pub amount: Amount,
    pub fee: Amount,
    /// The balance after this line.
    pub balance: Amount,
}

impl Client {
    /// Returns the page at `cursor`, or the first page. Returns `None` for an unknown account.
    pub async fn get_statement(
        &self,
        account: AccountId,
        cursor: Option<StatementCursor>,
        limit: u32,
    ) -> Result<Option<StatementPage>, ClientError> {
        check_statement_account(account)?;
        self.call(
            self.get_shard(account),
            ops::history::GetStatement { account, period: Period::ALL, cursor, limit },
        )
        .await
    }

    pub(crate) async fn get_anchored_statement(
        &self,
        account: AccountId,
        period: Period,
        cursor: Option<StatementCursor>,
        limit: u32,
    ) -> Result<AnchoredStatement, ClientError> {
        check_statement_account(account)?;
        self.call(
            self.get_shard(account),
            ops::history::GetAnchoredStatement { account, period, cursor, limit },
        )
        .await
    }

    /// Returns the pages from `cursor` up to at least the time of the call. The stream ends even
    /// if the account is too busy for a reader to catch up. It is empty for an unknown account.
    /// It fails with `RequestError::Unavailable` if a recovery removes events that it has passed.
    pub async fn stream_statement(
        &self,
        account: AccountId,
        cursor: Option<StatementCursor>,
    ) -> Result<impl Stream<Item = Result<StatementPage, ClientError>> + use<>, ClientError> {
        let end_index = self.get_shard_status(self.get_shard(account)).await?.event_count;
        let fetch_page = move |state: Option<(Self, Option<StatementCursor>, Option<Stamp>)>| async move {
            let Some((client, cursor, expected_stamp)) = state else { return Ok(None) };
            let AnchoredStatement { start_stamp, page, end_stamp } = client
                .get_anchored_statement(account, Period::ALL, cursor, STREAM_PAGE_LENGTH)
                .await?;
            if expected_stamp.is_some() && start_stamp != expected_stamp {
                return Err(create_rewind_error(account));
            }
            Ok(page.map(|page| {
                let has_next = !page.events.is_empty() && page.next_cursor.event_index < end_index;
                let state = has_next.then_some((client, Some(page.next_cursor), end_stamp));
                (page, state)
            }))
        };
        Ok(stream::try_unfold(Some((self.clone(), cursor, None)), fetch_page))
    }
}

fn create_rewind_error(account: AccountId) -> ClientError {
    ClientError::Request(RequestError::Unavailable(format!(
        "a recovery rewound the history of account {} between two pages of its statement; read \
         it again",
        format_account(account)
    )))
}

/// Fails for the recovery account, whose payments are spread over the histories of all shards.
pub(crate) fn check_statement_account(account: AccountId) -> Result<(), ClientError> {
    let message = "the recovery account has no statement; its payments are the shards' `shortfall` \
                   events, which `bursa cluster recovery-report` and each payee's statement list";
    match is_recovery_account(account) {
        true => Err(ClientError::Request(RequestError::Invalid(message.into()))),
        false => Ok(()),
    }
}

/// Returns the lines of `page`, which belongs to `account`. An event gives one line, or two if a
/// fee account pays a fee to itself.
pub fn create_statement_lines(account: AccountId, page: &StatementPage) -> Vec<StatementLine> {
    // The shard matters only to a fee account, whose id names it under any shard count.
    let shard = get_shard(account, SHARD_COUNT_MAX);
    let mut balance = page.opening_balance;
    let mut lines = Vec::with_capacity(page.events.len());
    for &event in &page.events {
        for posting in event.record.get_account_postings(shard, account) {
            let Posting { kind, amount, fee, .. } = posting;
            balance = posting.apply_to(balance);
            lines.push(StatementLine { kind, event, amount, fee, balance });
        }
    }
    lines
}
