//! Cancelling a transfer. Ids are scoped to the payer, so a shard also accepts a cancel that names
//! the payee. The client therefore looks for an incoming transfer before it reports `cancelled`.
//!
//! Every check fails with [`ClientError::NotPayer`] if it finds one. All share the call's deadline.

use std::num::NonZeroUsize;
use std::time::Duration;

use bursa_protocol::{
    AccountId, Event, HistoryQuery, ISSUER_ACCOUNT, LedgerOperation, Operation, PAGE_LENGTH_MAX,
    PairStatus, Period, Query, RejectReason, Request, RequestError, Response, StatementCursor,
    StatementPage, TransferId, TransferResult,
};
use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::backoff::Backoff;
use crate::error::match_response;
use crate::{Client, ClientError};

/// An optional search of a statement ends after about this many lines.
const SEARCHED_LINE_COUNT_MAX: usize = 1 << 20;

const FIRST_PAGE_LENGTH: u32 = 1024;
const PAGE_GROWTH_FACTOR: u32 = 8;

/// The lines from this long before a time-ordered id are also read without any older line.
const USUAL_CLOCK_SKEW_MS: u64 = 10_000;

/// The clock of an id's creator may be further ahead, so the search of the earlier lines goes on
/// until they span this long.
const EARLIER_SPAN_MS: u64 = 24 * 3600 * 1000;

/// A shard that has neither a leader nor a majority for this long, and for as long as the payee's
/// shard has taken, is not searched.
const OUTAGE_TIMEOUT_MIN: Duration = Duration::from_secs(1);

const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(20);

const BURN_RETRY_DELAY_MAX: Duration = Duration::from_secs(1);

/// A shorter page is the last, so its search must not evict the checkpoint of a long one.
const CHECKPOINT_PAGE_LENGTH_MIN: usize = 1000;

const CHECKPOINT_COUNT_MAX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// The last line of each recent forward search, by payee and id. A search can outlast the timeout
/// of a call, so a retry must not start again.
pub(crate) struct SearchCheckpoints(Mutex<LruCache<(AccountId, TransferId), Event>>);

impl Default for SearchCheckpoints {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CHECKPOINT_COUNT_MAX)))
    }
}

impl Client {
    /// Settles an unknown outcome: returns the transfer's result if it has one, and otherwise
    /// rejects the id permanently. Fails with [`ClientError::NotPayer`] if `from` is the payee of
    /// a transfer or an open hold with that id, and with [`ClientError::PayeeCheckIncomplete`] if
    /// the search could not rule that out in time. A `mint` token gets
    /// [`ClientError::IssuerIsPayee`] for a burn.
    pub async fn cancel(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<TransferResult, ClientError> {
        let search = PaymentSearch { client: self, payee: from, id, deadline: self.get_deadline() };
        // Each read waits for a commit, so these share that of the cancel.
        let pending_check = search.check_pending_payments().shared();
        let result = tokio::select! {
            biased;
            result = self.cancel_as_payer(from, id) => result?,
            result = pending_check.clone().then(|_| std::future::pending()) => result,
        };
        if !matches!(result, TransferResult::Rejected { reason: RejectReason::Cancelled, .. }) {
            return Ok(result);
        }
        let outcome = match search.check_payments(pending_check).await {
            Err(ClientError::Request(RequestError::Forbidden { .. })) if from == ISSUER_ACCOUNT => {
                search.delegate_burn_check().await
            }
            outcome => outcome,
        };
        match outcome {
            Ok(()) => Ok(result),
            Err(error @ (ClientError::NotPayer(_) | ClientError::IssuerIsPayee(_))) => Err(error),
            Err(error) => {
                Err(ClientError::PayeeCheckIncomplete { account: from, id, cause: error.into() })
            }
        }
    }

    /// Like [`Self::cancel`], for a caller that knows `from` to be the payer. It takes one commit
    /// of that shard, and its result says nothing about a payment to `from` with the same id.
    pub async fn cancel_as_payer(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<TransferResult, ClientError> {
        let operation = LedgerOperation::Cancel { from, id };
        let response = self.execute_ledger(self.get_shard(from), operation).await?;
        match_response!(response, Response::Cancelled(result) => result)
    }

    /// Returns whether the search of a cancel finds a payment to the issuer with `id`.
    pub(crate) async fn find_burn(&self, id: TransferId) -> Result<bool, ClientError> {
        let search = PaymentSearch {
            client: self,
            payee: ISSUER_ACCOUNT,
            id,
            deadline: self.get_deadline(),
        };
        match search.check_payments(search.check_pending_payments()).await {
            Err(ClientError::NotPayer(_)) => Ok(true),
            result => result.map(|()| false),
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
    /// A payment is pending until it is credited, so it cannot pass between the two checks.
    async fn check_payments(
        &self,
        pending_check: impl Future<Output = Result<(), ClientError>>,
    ) -> Result<(), ClientError> {
        pending_check.await?;
        self.check_statement().await
    }

    /// A `mint` token may not read the issuer's statement, so a node searches for it. That is the
    /// issuer's leader, so that a retry finds the checkpoint of the search.
    async fn delegate_burn_check(&self) -> Result<(), ClientError> {
        let Self { client, payee, id, deadline } = *self;
        let (shard, mut backoff) = (client.get_shard(payee), Backoff::new(BURN_RETRY_DELAY_MAX));
        loop {
            let leader = *client.router.subscribe_to_leader(shard).borrow();
            let node = leader.unwrap_or_else(|| client.get_map().get_replica_nodes(shard)[0]);
            let request = Request::Delegate(Query::FindBurn { id });
            let result = client.with_deadline(deadline).request_node(node, request).await;
            // The node's search has its own timeout, which may be shorter than the call's.
            let retry_time = Instant::now() + backoff.take_delay();
            if matches!(result, Err(ClientError::Request(RequestError::Unavailable(_))))
                && retry_time < deadline
            {
                sleep_until(retry_time).await;
                continue;
            }
            let is_found = match_response!(result?, Response::BurnFound(is_found) => is_found)?;
            return if is_found { Err(ClientError::IssuerIsPayee(id)) } else { Ok(()) };
        }
    }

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

    /// Requires every line from the id's time on, or the whole statement if the id has no time.
    async fn check_statement(&self) -> Result<(), ClientError> {
        let id_unix_ms = (self.id.get_version_num() == 7).then(|| self.id.as_u64_pair().0 >> 16);
        let recent = Period { from_unix_ms: id_unix_ms, ..Period::ALL };
        let newest_check = self.check_period(recent, None, 0, FIRST_PAGE_LENGTH).shared();
        let required_check = self.check_lines_from(id_unix_ms, newest_check.clone()).shared();
        // A credit is found sooner from both ends, and also if older lines are unreadable. A retry
        // leaves the archive's reads to the required pages.
        let is_resumed = self.client.search_checkpoints.0.lock().contains(&(self.payee, self.id));
        let backward_check = async {
            let cursor = newest_check.clone().await?.filter(|_| !is_resumed);
            let Some(cursor) = cursor else { return Ok(()) };
            let limit = FIRST_PAGE_LENGTH * PAGE_GROWTH_FACTOR;
            self.check_period(recent, Some(cursor), u64::MAX, limit).await.map(drop)
        };
        let required_success =
            required_check.clone().or_else(|_| std::future::pending::<Result<(), ()>>());
        let (required_result, (), ()) = tokio::try_join!(
            defer_read_error(required_check.clone()),
            run_optional_check(backward_check, required_success),
            self.check_lines_before(id_unix_ms)
        )?;
        required_result
    }

    /// Searches the lines before `unix_ms`, in case the clock of the id's creator was ahead.
    async fn check_lines_before(&self, unix_ms: Option<u64>) -> Result<(), ClientError> {
        let Some(unix_ms) = unix_ms else { return Ok(()) };
        let check_lines = |from_unix_ms, limit, duration| {
            let period = Period { from_unix_ms, to_unix_ms: Some(unix_ms) };
            let check = self.check_period(period, None, EARLIER_SPAN_MS, limit);
            run_optional_check(check.map_ok(drop), sleep(duration))
        };
        let duration = self.get_optional_timeout();
        // A hung archive blocks a whole page, so a short period and short pages read the newest
        // lines meanwhile.
        let skew_start_unix_ms = unix_ms.saturating_sub(USUAL_CLOCK_SKEW_MS);
        let short_period = check_lines(Some(skew_start_unix_ms), FIRST_PAGE_LENGTH, duration);
        let short_pages = async {
            sleep(duration / 2).await;
            check_lines(None, 1, duration / 2).await
        };
        tokio::select! {
            biased;
            Err(error) = short_period => Err(error),
            Err(error) = short_pages => Err(error),
            result = check_lines(None, FIRST_PAGE_LENGTH, duration) => result,
        }
    }

    /// Reads the lines from `from_unix_ms` on, up to those of `newest_check`.
    async fn check_lines_from(
        &self,
        from_unix_ms: Option<u64>,
        newest_check: impl Future<Output = Result<Option<StatementCursor>, ClientError>> + Clone,
    ) -> Result<(), ClientError> {
        let (checkpoints, key) = (&self.client.search_checkpoints.0, (self.payee, self.id));
        let period = Period { from_unix_ms, ..Period::ALL };
        let mut checkpoint = checkpoints.lock().get(&key).copied();
        let mut limit = FIRST_PAGE_LENGTH * PAGE_GROWTH_FACTOR;
        loop {
            // The search uses no balances.
            let cursor = checkpoint.map(|it| StatementCursor { event_index: it.index, balance: 0 });
            let query = HistoryQuery::GetStatement { account: self.payee, period, cursor, limit };
            let events = self.check_page(query).await?.map(|page| page.events).unwrap_or_default();
            // The page starts with the checkpoint, unless the shard has been rewound.
            if checkpoint.take().is_some_and(|event| events.first() != Some(&event)) {
                checkpoints.lock().pop(&key);
                continue;
            }
            checkpoint = events.last().copied();
            if let Some(event) = checkpoint.filter(|_| events.len() >= CHECKPOINT_PAGE_LENGTH_MIN) {
                checkpoints.lock().put(key, event);
            }
            let end_index = newest_check.clone().await?.map_or(0, |start| start.event_index);
            if checkpoint.is_none_or(|event| event.index + 1 >= end_index) {
                return Ok(());
            }
            limit = PAGE_LENGTH_MAX.min(limit * PAGE_GROWTH_FACTOR);
        }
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

    /// Reads the lines of `period` backward from `cursor` or the newest, until they span `span_ms`.
    /// `limit` is that of the first page. Returns the position of the oldest line read, if any.
    async fn check_period(
        &self,
        period: Period,
        mut cursor: Option<StatementCursor>,
        span_ms: u64,
        mut limit: u32,
    ) -> Result<Option<StatementCursor>, ClientError> {
        let account = self.payee;
        let mut line_count = 0;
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
            cursor =
                Some(StatementCursor { event_index: oldest.index, balance: page.opening_balance });
            if newest_unix_ms.saturating_sub(oldest.stamp.unix_ms) >= span_ms {
                break;
            }
            line_count += page.events.len();
            limit = PAGE_LENGTH_MAX.min(limit * PAGE_GROWTH_FACTOR);
        }
        Ok(cursor)
    }
}

/// Fails only if `check` finds the payment. Any other error becomes the inner result, so that
/// concurrent checks can still find it.
async fn defer_read_error<T>(
    check: impl Future<Output = Result<T, ClientError>>,
) -> Result<Result<T, ClientError>, ClientError> {
    match check.await {
        Err(error @ ClientError::NotPayer(_)) => Err(error),
        result => Ok(result),
    }
}

/// Runs a check that a payer's cancel must not depend on, such as that of another shard. It ends at
/// `cutoff`, and fails only if it finds the payment.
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
