//! Cancelling a transfer. Ids are scoped to the payer, so a shard also accepts a cancel that names
//! the payee. The client therefore looks for an incoming transfer before it reports `cancelled`.
//!
//! Every check fails with [`ClientError::NotPayer`] if it finds one. All share the call's deadline.

use std::time::Duration;

use bursa_protocol::{
    AccountId, HistoryQuery, LedgerOperation, Operation, PAGE_LENGTH_MAX, PairStatus, Period,
    RejectReason, RequestError, Response, StatementCursor, StatementPage, TransferId,
    TransferResult,
};
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::error::match_response;
use crate::{Client, ClientError};

/// A search of a statement ends after about this many lines.
const SEARCHED_LINE_COUNT_MAX: usize = 1 << 20;

const FIRST_PAGE_LENGTH: u32 = 1024;
const PAGE_GROWTH_FACTOR: u32 = 8;

/// This many lines from the time of a time-ordered id must be searched. Its credit is nearly
/// always among them.
const FORWARD_PAGE_LENGTH: u32 = 8192;

/// The lines from this long before a time-ordered id count as recent.
const USUAL_CLOCK_SKEW_MS: u64 = 10_000;

/// The clock of an id's creator may be further ahead, so the search of the earlier lines goes on
/// until they span this long.
const EARLIER_SPAN_MS: u64 = 24 * 3600 * 1000;

/// A shard that has neither a leader nor a majority for this long, and for as long as the payee's
/// shard has taken, is not searched.
const OUTAGE_TIMEOUT_MIN: Duration = Duration::from_secs(1);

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
        let search = PaymentSearch { client: self, payee: from, id, deadline: self.get_deadline() };
        // Each read waits for a commit, so these share that of the cancel.
        let pending_check = search.check_pending_payments().shared();
        let cancel =
            self.execute_ledger(self.get_shard(from), LedgerOperation::Cancel { from, id });
        let response = tokio::select! {
            biased;
            response = cancel => response?,
            response = pending_check.clone().then(|_| std::future::pending()) => response,
        };
        let result = match_response!(response, Response::Cancelled(result) => result)?;
        if !matches!(result, TransferResult::Rejected { reason: RejectReason::Cancelled, .. }) {
            return Ok(result);
        }
        // A payment is pending until it is credited, so it cannot pass between the two checks.
        match async {
            pending_check.await?;
            search.check_statement().await
        }
        .await
        {
            // A `mint` token cannot read the issuer's statement.
            Ok(()) | Err(ClientError::Request(RequestError::Forbidden { .. })) => Ok(result),
            Err(error) => Err(error.into_unknown_outcome()),
        }
    }
}

struct PaymentSearch<'a> {
    client: &'a Client,
    payee: AccountId,
    id: TransferId,
    deadline: Instant,
}

impl PaymentSearch<'_> {
    /// Searches every shard's outbox and open holds, and waits for the payee's backlog, which has
    /// the receipts of the shards that do not answer.
    async fn check_pending_payments(&self) -> Result<(), ClientError> {
        let Self { client, payee, id, .. } = *self;
        let backlog = &self.wait_for_backlog().shared();
        let check_shard = |shard| {
            let check = async move {
                let operation = LedgerOperation::FindPendingPayment { payee, id };
                match client.execute_ledger(shard, operation).await? {
                    Response::PendingPayment(Some(record)) => Err(ClientError::NotPayer(record)),
                    _ => Ok(()),
                }
            };
            // All disks may be slow, so every shard first gets as long as the payee's has taken.
            let cutoff = async move {
                let started_at = Instant::now();
                let _ = backlog.clone().await;
                let outage = client
                    .router
                    .wait_for_outage(shard, OUTAGE_TIMEOUT_MIN.max(started_at.elapsed()));
                timeout(self.get_optional_timeout(), outage).await
            };
            run_optional_check(check, cutoff)
        };
        let checks = (0..client.get_shard_count()).map(check_shard);
        tokio::try_join!(try_join_all(checks), backlog.clone()).map(drop)
    }

    fn get_optional_timeout(&self) -> Duration {
        self.client.get_timeout() / 2
    }

    /// Waits until the payee's shard has credited the receipts that have arrived so far.
    async fn wait_for_backlog(&self) -> Result<(), ClientError> {
        let get_pairs = || async {
            let client = self.client.with_deadline(self.deadline);
            client.get_shard_status(client.get_shard(self.payee)).await.map(|status| status.pairs)
        };
        let mut pairs = get_pairs().await?;
        let ends = Vec::from_iter(pairs.iter().map(|pair| pair.next_expected + pair.backlog));
        let is_waiting =
            |(pair, &end): (&PairStatus, _)| pair.backlog > 0 && pair.next_expected < end;
        while pairs.iter().zip(&ends).any(is_waiting) {
            sleep(BACKLOG_POLL_INTERVAL).await;
            pairs = get_pairs().await?;
        }
        Ok(())
    }

    async fn check_statement(&self) -> Result<(), ClientError> {
        if self.id.get_version_num() != 7 {
            return self.check_period(Period::ALL, u64::MAX, FIRST_PAGE_LENGTH).await;
        }
        let id_unix_ms = self.id.as_u64_pair().0 >> 16;
        let boundary = Some(id_unix_ms.saturating_sub(USUAL_CLOCK_SKEW_MS));
        let recent = Period { from_unix_ms: boundary, ..Period::ALL };
        let earlier = Period { to_unix_ms: boundary, ..Period::ALL };
        let check_earlier = |limit, duration| {
            run_optional_check(self.check_period(earlier, EARLIER_SPAN_MS, limit), sleep(duration))
        };
        let duration = self.get_optional_timeout();
        // A hung archive blocks a whole page, so short pages read the newest lines meanwhile.
        let short_pages = async {
            sleep(duration / 2).await;
            check_earlier(1, duration / 2).await
        };
        let earlier_check = async {
            tokio::select! {
                result = check_earlier(FIRST_PAGE_LENGTH, duration) => result,
                Err(error) = short_pages => Err(error),
            }
        };
        let recent_check = self.check_period(recent, u64::MAX, FIRST_PAGE_LENGTH);
        let recent_check = run_optional_check(recent_check, sleep(duration));
        // Only two pages are required, so that no statement is too long for a payer's cancel.
        let newest_check = self.check_period(recent, 0, FIRST_PAGE_LENGTH);
        let (newest_result, forward_result, (), ()) = tokio::try_join!(
            defer_read_error(newest_check),
            defer_read_error(self.check_page_from(id_unix_ms)),
            recent_check,
            earlier_check
        )?;
        newest_result.and(forward_result)
    }

    /// Reads the first page of the lines from `unix_ms` on.
    async fn check_page_from(&self, unix_ms: u64) -> Result<(), ClientError> {
        let (account, limit) = (self.payee, FORWARD_PAGE_LENGTH);
        let period = Period { from_unix_ms: Some(unix_ms), ..Period::ALL };
        let query = HistoryQuery::GetStatement { account, period, cursor: None, limit };
        self.check_page(query).await.map(drop)
    }

    /// Returns the page of `query`, unless it has the payment.
    async fn check_page(&self, query: HistoryQuery) -> Result<Option<StatementPage>, ClientError> {
        let Self { client, payee, id, deadline } = *self;
        let (client, shard) = (client.with_deadline(deadline), client.get_shard(payee));
        let response = client.execute(shard, Operation::History(query)).await?;
        let page = match_response!(response, Response::Statement(page) => page)?;
        let mut records = page.iter().flat_map(|page| &page.events).map(|event| event.record);
        let payment = records.find(|record| (record.id, record.to) == (id, payee));
        payment.map_or(Ok(page), |record| Err(ClientError::NotPayer(record)))
    }

    /// Reads the lines of `period` from the newest backward, until they span `span_ms`. `limit` is
    /// that of the first page.
    async fn check_period(
        &self,
        period: Period,
        span_ms: u64,
        mut limit: u32,
    ) -> Result<(), ClientError> {
        let account = self.payee;
        let (mut cursor, mut line_count) = (None, 0);
        let mut newest_unix_ms = None;
        while line_count < SEARCHED_LINE_COUNT_MAX {
            let query = HistoryQuery::GetStatementBefore { account, period, cursor, limit };
            let page = match self.check_page(query).await {
                // The page may have begun with readable lines.
                Err(ClientError::Request(RequestError::HistoryUnavailable(_))) if limit > 1 => {
                    limit = 1;
                    continue;
                }
                result => result?,
            };
            let Some(page) = page.filter(|page| !page.events.is_empty()) else { break };
            let (oldest, newest) = (page.events[0], page.events[page.events.len() - 1]);
            let newest_unix_ms = *newest_unix_ms.get_or_insert(newest.stamp.unix_ms);
            if newest_unix_ms.saturating_sub(oldest.stamp.unix_ms) >= span_ms {
                break;
            }
            cursor =
                Some(StatementCursor { event_index: oldest.index, balance: page.opening_balance });
            line_count += page.events.len();
            limit = PAGE_LENGTH_MAX.min(limit * PAGE_GROWTH_FACTOR);
        }
        Ok(())
    }
}

/// Fails only if `check` finds the payment. Any other error becomes the inner result, so that
/// concurrent checks can still find it.
async fn defer_read_error(
    check: impl Future<Output = Result<(), ClientError>>,
) -> Result<Result<(), ClientError>, ClientError> {
    match check.await {
        Err(error @ ClientError::NotPayer(_)) => Err(error),
        result => Ok(result),
    }
}

/// Runs a check that may need another shard, the archive or many reads. A payer's cancel must need
/// none of them, so the check ends at `cutoff`, and fails only if it finds the payment.
async fn run_optional_check(
    check: impl Future<Output = Result<(), ClientError>>,
    cutoff: impl Future,
) -> Result<(), ClientError> {
    tokio::select! {
        biased;
        result = defer_read_error(check) => result.map(drop),
        _ = cutoff => Ok(()),
    }
}
