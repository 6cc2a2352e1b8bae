//! Cancelling a transfer. Ids are scoped to the payer, so a shard also accepts a cancel that names
//! the payee. The client therefore looks for an incoming transfer before it reports `cancelled`.

use std::time::Duration;

use bursa_protocol::{
    AccountId, LedgerOperation, PAGE_LENGTH_MAX, PairStatus, Record, RejectReason, RequestError,
    Response, StatementCursor, TransferId, TransferResult,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::error::match_response;
use crate::{Client, ClientError};

/// The search ends after about this many of the account's latest statement lines.
const SEARCHED_LINE_COUNT_MAX: usize = 1 << 20;

/// The shard's latest events that are searched first. Each further range is twice as long.
const FIRST_RANGE_LENGTH: u64 = 1024;

/// The search ends at events that are this much older than a time-ordered id, whose creator's clock
/// may be ahead. Past the usual skew, an unreadable history ends it too.
const CLOCK_SKEW_MS_MAX: u64 = 24 * 3600 * 1000;
const USUAL_CLOCK_SKEW_MS: u64 = 10_000;

/// A cancel must need no shard but the payer's.
const SOURCE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Client {
    /// Settles an unknown outcome: returns the transfer's result if it has one, and otherwise
    /// rejects the id permanently. Fails with [`ClientError::NotPayer`] if `from` is the payee of
    /// a transfer or an open hold with that id.
    pub async fn cancel(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<TransferResult, ClientError> {
        let operation = LedgerOperation::Cancel { from, id };
        let response = self.execute_ledger(self.get_shard(from), operation).await?;
        let result = match_response!(response, Response::Cancelled(result) => result)?;
        if !matches!(result, TransferResult::Rejected { reason: RejectReason::Cancelled, .. }) {
            return Ok(result);
        }
        // In the order in which a payment moves, so that it cannot pass between the two searches.
        if let Some(record) = self.find_pending_payment(from, id).await {
            return Err(ClientError::NotPayer(record));
        }
        match self.find_credit(from, id).await {
            Ok(Some(record)) => Err(ClientError::NotPayer(record)),
            // A `mint` token cannot read the issuer's statement.
            Ok(None) | Err(ClientError::Request(RequestError::Forbidden { .. })) => Ok(result),
            Err(error) => Err(error.into_unknown_outcome()),
        }
    }

    /// Searches the outboxes and the open holds of every shard that answers in time.
    async fn find_pending_payment(&self, payee: AccountId, id: TransferId) -> Option<Record> {
        let client = &self.with_timeout(SOURCE_LOOKUP_TIMEOUT.min(self.get_timeout()));
        let search_shard =
            |shard| client.execute_ledger(shard, LedgerOperation::FindPendingPayment { payee, id });
        let mut responses =
            FuturesUnordered::from_iter((0..self.get_shard_count()).map(search_shard));
        while let Some(response) = responses.next().await {
            if let Ok(Response::PendingPayment(Some(record))) = response {
                return Some(record);
            }
        }
        None
    }

    /// A statement reads forward only, so the search steps back in ranges.
    async fn find_credit(
        &self,
        payee: AccountId,
        id: TransferId,
    ) -> Result<Option<Record>, ClientError> {
        let id_unix_ms = match id.get_version_num() {
            7 => id.as_u64_pair().0 >> 16,
            _ => 0,
        };
        let mut end_index = self.wait_for_backlog(payee).await?;
        let (mut range_length, mut line_count, mut skew_ms) = (FIRST_RANGE_LENGTH, 0, 0);
        while end_index > 0 && line_count < SEARCHED_LINE_COUNT_MAX && skew_ms < CLOCK_SKEW_MS_MAX {
            let start_index = end_index.saturating_sub(range_length);
            let search = self.search_statement(payee, id, start_index..end_index, &mut line_count);
            match tokio::try_join!(search, self.get_event_stamp(payee, start_index)) {
                Ok((Some(record), _)) => return Ok(Some(record)),
                Ok((None, stamp)) => {
                    skew_ms = stamp.map_or(0, |stamp| id_unix_ms.saturating_sub(stamp.unix_ms));
                }
                Err(ClientError::Request(RequestError::HistoryUnavailable(_)))
                    if skew_ms >= USUAL_CLOCK_SKEW_MS =>
                {
                    break;
                }
                Err(error) => return Err(error),
            }
            (end_index, range_length) = (start_index, range_length * 2);
        }
        Ok(None)
    }

    /// Waits until the account's shard has credited the receipts that have arrived so far, and
    /// returns its event count.
    async fn wait_for_backlog(&self, account: AccountId) -> Result<u64, ClientError> {
        let shard = self.get_shard(account);
        let mut status = self.get_shard_status(shard).await?;
        let ends =
            Vec::from_iter(status.pairs.iter().map(|pair| pair.next_expected + pair.backlog));
        let is_waiting =
            |(pair, &end): (&PairStatus, _)| pair.backlog > 0 && pair.next_expected < end;
        while status.pairs.iter().zip(&ends).any(is_waiting) {
            tokio::time::sleep(BACKLOG_POLL_INTERVAL).await;
            status = self.get_shard_status(shard).await?;
        }
        Ok(status.event_count)
    }

    async fn search_statement(
        &self,
        payee: AccountId,
        id: TransferId,
        indexes: std::ops::Range<u64>,
        line_count: &mut usize,
    ) -> Result<Option<Record>, ClientError> {
        let mut cursor = StatementCursor { event_index: indexes.start, balance: 0 };
        while cursor.event_index < indexes.end {
            let limit = (indexes.end - cursor.event_index).min(PAGE_LENGTH_MAX.into()) as u32;
            let page = self.get_statement(payee, Some(cursor), limit).await?;
            let Some(page) = page.filter(|page| !page.events.is_empty()) else { break };
            let mut records = page.events.iter().map(|event| event.record);
            if let Some(record) = records.find(|record| (record.id, record.to) == (id, payee)) {
                return Ok(Some(record));
            }
            *line_count += page.events.partition_point(|event| event.index < indexes.end);
            cursor = page.next_cursor;
        }
        Ok(None)
    }
}
