//! Cancelling a transfer. Ids are scoped to the payer, so a shard also accepts a cancel that names
//! the payee. Unless the account is known to be the payer, the client therefore reports `cancelled`
//! only after a search of every shard and of the whole statement. See journal/cancel.md.
//!
//! Every check fails with [`ClientError::NotPayer`] if it finds a payment. All share one deadline.

use std::collections::VecDeque;
use std::future::pending;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bursa_protocol::{
    AccountId, AssetId, Event, FIRST_ASSET, HistoryQuery, LedgerOperation, Operation,
    PAGE_LENGTH_MAX, Period, Query, RejectReason, Request, RequestError, Response, StatementCursor,
    TransferId, TransferResult, get_asset, get_issuer_account, is_issuer_account,
};
use futures::FutureExt;
use futures::future::{Either, select, try_join_all};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::backoff::Backoff;
use crate::error::match_response;
use crate::{Client, ClientError};

const FIRST_PAGE_LENGTH: u32 = 1024;
const PAGE_GROWTH_FACTOR: u32 = 8;

const BURN_RETRY_DELAY_MAX: Duration = Duration::from_secs(1);

/// A shorter page is the last, so its search must not evict the checkpoint of a long one.
const CHECKPOINT_PAGE_LENGTH_MIN: usize = 100;

const CHECKPOINT_COUNT_MAX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

const UNSETTLED_ID_COUNT_MAX: usize = 1 << 16;

/// What spares a cancel all or part of its search. An eviction costs only time.
pub(crate) struct CancelCache {
    /// The last line of each recent forward search, by payee and id. A search can outlast the
    /// timeout of a call, so a retry must not start again.
    checkpoints: Mutex<LruCache<(AccountId, TransferId), Event>>,
    /// The payers and ids that this client has sent without a final result, oldest first.
    unsettled_ids: Mutex<VecDeque<(AccountId, TransferId)>>,
}

impl Default for CancelCache {
    fn default() -> Self {
        let checkpoints = Mutex::new(LruCache::new(CHECKPOINT_COUNT_MAX));
        Self { checkpoints, unsettled_ids: Mutex::default() }
    }
}

impl CancelCache {
    /// `results` has one element for each of `ids`.
    pub fn record_results(&self, ids: &[(AccountId, TransferId)], results: &[TransferResult]) {
        use TransferResult::{RetryLater, Unknown};
        let mut unsettled_ids = self.unsettled_ids.lock();
        for (&id, result) in ids.iter().zip(results) {
            if matches!(result, RetryLater { .. } | Unknown { .. }) {
                if unsettled_ids.len() == UNSETTLED_ID_COUNT_MAX {
                    unsettled_ids.pop_front();
                }
                unsettled_ids.push_back(id);
            }
        }
    }
}

impl Client {
    /// Settles an unknown outcome: returns the transfer's result if it has one, and otherwise
    /// rejects the id permanently.
    ///
    /// For a transfer that this client has reported as `Unknown` or `RetryLater`, this is
    /// [`Self::cancel_as_payer`]. Otherwise it fails with [`ClientError::NotPayer`] if `from` is
    /// the payee of a transfer or an open hold with that id, and with
    /// [`ClientError::PayeeCheckIncomplete`] unless it has searched every shard and the whole
    /// statement. A `mint` token gets [`ClientError::IssuerIsPayee`] for a burn.
    pub async fn cancel(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<TransferResult, ClientError> {
        if self.cancel_cache.unsettled_ids.lock().contains(&(from, id)) {
            return self.cancel_as_payer(from, id).await;
        }
        let search = PaymentSearch { client: self, payee: from, id, deadline: self.get_deadline() };
        // Each read waits for a commit, so these share that of the cancel.
        let pending_check = search.check_pending_payments().shared();
        let result = tokio::select! {
            biased;
            result = self.cancel_as_payer(from, id) => result?,
            result = pending_check.clone().then(|_| pending()) => result,
        };
        if !matches!(result, TransferResult::Rejected { reason: RejectReason::Cancelled, .. }) {
            return Ok(result);
        }
        let outcome = match search.check_payments(pending_check).await {
            Err(ClientError::Request(RequestError::Forbidden { .. }))
                if is_issuer_account(from) =>
            {
                search.delegate_burn_check().await
            }
            outcome => outcome,
        };
        match outcome {
            Ok(()) => Ok(result),
            Err(
                error @ (ClientError::NotPayer(_)
                | ClientError::NotFirstPayer { .. }
                | ClientError::IssuerIsPayee(_)),
            ) => Err(error),
            Err(error) => {
                Err(ClientError::PayeeCheckIncomplete { account: from, id, cause: error.into() })
            }
        }
    }

    /// Like [`Self::cancel`], for a caller that knows `from` to be the payer. It takes one commit
    /// of that shard, and its result says nothing about a payment to `from` with the same id. It fails
    /// with [`ClientError::NotFirstPayer`] if `from` is a later payer of a transaction with `id`.
    pub async fn cancel_as_payer(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<TransferResult, ClientError> {
        let operation = LedgerOperation::Cancel { from, id };
        match self.execute_ledger(self.get_shard(from), operation).await {
            Err(
                ClientError::Request(RequestError::NotFirstPayer { account, first_payer, id })
                | ClientError::OutcomeUnknown(RequestError::NotFirstPayer {
                    account,
                    first_payer,
                    id,
                }),
            ) => Err(ClientError::NotFirstPayer { account, first_payer, id }),
            response => match_response!(response?, Response::Cancelled(result) => result),
        }
    }

    /// Returns whether the search of a cancel finds a payment with `id` to the issuer of `asset`.
    pub(crate) async fn find_burn(
        &self,
        asset: AssetId,
        id: TransferId,
    ) -> Result<bool, ClientError> {
        let search = PaymentSearch {
            client: self,
            payee: get_issuer_account(asset),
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

/// What a search keeps of a statement page, so that a waiting cancel holds no page in memory.
struct SearchedLines {
    oldest: Event,
    newest: Event,
    count: usize,
}

impl PaymentSearch<'_> {
    /// A payment is pending until it is credited, so it cannot pass between the two checks.
    async fn check_payments(
        &self,
        pending_check: impl Future<Output = Result<(), ClientError>>,
    ) -> Result<(), ClientError> {
        // A silent shard uses up the deadline, and must not hide a credit that is readable.
        let early_check = async {
            let _ = defer_read_error(self.check_backward(&AtomicU64::new(u64::MAX))).await?;
            pending().await
        };
        tokio::select! {
            biased;
            result = pending_check => result?,
            error = early_check => return error,
        }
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
            let request = Request::Delegate(match get_asset(payee) {
                FIRST_ASSET => Query::FindBurn { id },
                asset => Query::FindAssetBurn { asset, id },
            });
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

    /// Searches every shard's open holds and outbox, which keeps a receipt until it is credited.
    async fn check_pending_payments(&self) -> Result<(), ClientError> {
        let Self { client, payee, id, deadline } = *self;
        let client = &client.with_deadline(deadline);
        let check_shard = |shard| {
            defer_read_error(async move {
                let operation = LedgerOperation::FindPendingPayment { payee, id };
                let response = client.execute_ledger(shard, operation).await?;
                let record = match_response!(response, Response::PendingPayment(it) => it)?;
                record.map_or(Ok(()), |record| Err(ClientError::NotPayer(record)))
            })
        };
        try_join_all((0..client.get_shard_count()).map(check_shard)).await?.into_iter().collect()
    }

    /// Reads the statement from both ends, so that unreadable lines at one end hide no credit at
    /// the other. An id's own time narrows nothing, since its creator's clock may be wrong.
    async fn check_statement(&self) -> Result<(), ClientError> {
        let end_index = AtomicU64::new(u64::MAX);
        // A retry leaves the archive's reads to the direction that keeps its progress.
        let is_resumed =
            self.client.cancel_cache.checkpoints.lock().contains(&(self.payee, self.id));
        let newest_check = self.check_previous_page(&end_index, FIRST_PAGE_LENGTH).shared();
        let backward_check = pin!(defer_read_error(async {
            newest_check.clone().await?;
            if !is_resumed {
                self.check_backward(&end_index).await?;
            }
            Ok(!is_resumed)
        }));
        let forward_check =
            pin!(defer_read_error(self.check_forward(&end_index, newest_check.clone())));
        match select(forward_check, backward_check).await {
            Either::Left((forward, backward_check)) => match forward? {
                Err(error) if backward_check.await? != Ok(true) => Err(error),
                _ => Ok(()),
            },
            Either::Right((backward, forward_check)) => match backward? {
                Ok(true) => Ok(()),
                _ => forward_check.await?,
            },
        }
    }

    /// Reads from the checkpoint or the oldest line up to `end_index`, which `newest_check` sets.
    async fn check_forward(
        &self,
        end_index: &AtomicU64,
        newest_check: impl Future<Output = Result<(), ClientError>> + Clone,
    ) -> Result<(), ClientError> {
        let (checkpoints, key) = (&self.client.cancel_cache.checkpoints, (self.payee, self.id));
        let (account, period) = (self.payee, Period::ALL);
        let mut checkpoint = checkpoints.lock().get(&key).copied();
        let mut limit = FIRST_PAGE_LENGTH * PAGE_GROWTH_FACTOR;
        loop {
            let cursor = checkpoint.map(|event| create_cursor(event.index));
            let query = HistoryQuery::GetStatement { account, period, cursor, limit };
            let lines = self.check_page(query).await?;
            // The page starts with the checkpoint, unless the shard has been rewound.
            if checkpoint.take().is_some_and(|it| lines.as_ref().map(|it| it.oldest) != Some(it)) {
                checkpoints.lock().pop(&key);
                continue;
            }
            let Some(SearchedLines { newest, count, .. }) = lines else { return Ok(()) };
            if count >= CHECKPOINT_PAGE_LENGTH_MIN {
                checkpoints.lock().put(key, newest);
            }
            newest_check.clone().await?;
            if newest.index + 1 >= end_index.load(Ordering::Relaxed) {
                return Ok(());
            }
            checkpoint = Some(newest);
            limit = PAGE_LENGTH_MAX.min(limit * PAGE_GROWTH_FACTOR);
        }
    }

    /// Reads every line before `end_index`, newest first.
    async fn check_backward(&self, end_index: &AtomicU64) -> Result<(), ClientError> {
        let mut limit = FIRST_PAGE_LENGTH;
        while end_index.load(Ordering::Relaxed) > 0 {
            self.check_previous_page(end_index, limit).await?;
            limit = PAGE_LENGTH_MAX.min(limit * PAGE_GROWTH_FACTOR);
        }
        Ok(())
    }

    /// Reads up to `limit` lines before `end_index`, and lowers that to the oldest of them, or to 0
    /// if there is none. `u64::MAX` is the end of the statement.
    async fn check_previous_page(
        &self,
        end_index: &AtomicU64,
        mut limit: u32,
    ) -> Result<(), ClientError> {
        let (account, period) = (self.payee, Period::ALL);
        let index = end_index.load(Ordering::Relaxed);
        let cursor = (index < u64::MAX).then(|| create_cursor(index));
        loop {
            let query = HistoryQuery::GetStatementBefore { account, period, cursor, limit };
            match self.check_page(query).await {
                // The page may have begun with readable lines.
                Err(ClientError::Request(RequestError::HistoryUnavailable(_))) if limit > 1 => {
                    limit = 1;
                }
                lines => {
                    end_index.store(lines?.map_or(0, |it| it.oldest.index), Ordering::Relaxed);
                    return Ok(());
                }
            }
        }
    }

    /// Returns `None` if the page of `query` is empty.
    async fn check_page(&self, query: HistoryQuery) -> Result<Option<SearchedLines>, ClientError> {
        let Self { client, payee, id, deadline } = *self;
        let (client, shard) = (client.with_deadline(deadline), client.get_shard(payee));
        let response = client.execute(shard, Operation::History(query)).await?;
        let page = match_response!(response, Response::Statement(page) => page)?;
        let events = page.map(|page| page.events).unwrap_or_default();
        let mut records = events.iter().map(|event| event.record);
        if let Some(record) = records.find(|record| (record.id, record.to) == (id, payee)) {
            return Err(ClientError::NotPayer(record));
        }
        let mut payments = events.iter().filter(|event| event.record.id == id);
        if let Some(first_payer) = payments.find_map(|event| event.details.first_payer) {
            return Err(ClientError::NotFirstPayer { account: payee, first_payer, id });
        }
        let ends = events.first().zip(events.last());
        Ok(ends.map(|(&oldest, &newest)| SearchedLines { oldest, newest, count: events.len() }))
    }
}

/// The search uses no balances.
fn create_cursor(event_index: u64) -> StatementCursor {
    StatementCursor { event_index, balance: 0 }
}

/// Fails only if `check` finds the payment. Any other error becomes the inner result, so that
/// concurrent checks can still find it.
async fn defer_read_error<T>(
    check: impl Future<Output = Result<T, ClientError>>,
) -> Result<Result<T, ClientError>, ClientError> {
    match check.await {
        Err(error @ (ClientError::NotPayer(_) | ClientError::NotFirstPayer { .. })) => Err(error),
        result => Ok(result),
    }
}
