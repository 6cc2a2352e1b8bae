//! Recording and reading payroll batches. The `bursa-payroll` crate builds a payout from these.

mod runs;

use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, ChunkKey, ContentDigest, DebitKey, EncodedRows, Event,
    LedgerOperation, PAYROLL_PAGE_LENGTH_MAX, PayrollAction, PayrollBatch, PayrollOpening,
    PayrollPage, PayrollRequest, PayrollResponse, PayrollReview, RecoveryId, RequestError,
    Response, RowChunk, ShardId, StatementCursor, get_fee_account,
};
use futures::future::join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};

pub use self::runs::{DraftPages, RunResult};
use crate::error::match_response;
use crate::{Client, ClientError};

const CONCURRENT_CHUNK_COUNT: usize = 16;

/// Each step of a search by time waits for a commit, so it reads this many positions at once.
const SEEK_PROBE_COUNT: u64 = 16;

/// A handle to one batch of one payer, which need not be recorded yet.
#[derive(Clone)]
pub struct PayrollClient {
    client: Client,
    payer: AccountId,
    batch_name: String,
    expected_recovery: Option<RecoveryId>,
}

impl Client {
    pub fn create_payroll_client(&self, payer: AccountId, batch_name: &str) -> PayrollClient {
        PayrollClient {
            client: self.clone(),
            payer,
            batch_name: batch_name.into(),
            expected_recovery: None,
        }
    }

    /// Lets `shard` pay pending payroll rows again after a recovery or a restore. Returns false if
    /// it needed no release.
    pub async fn release_payroll(&self, shard: ShardId) -> Result<bool, ClientError> {
        let mut payroll_client = self.create_payroll_client(get_fee_account(shard), "");
        let needs_release = payroll_client.start_session().await?.needs_release;
        if needs_release {
            payroll_client.execute(PayrollAction::Release).await?;
        }
        Ok(needs_release)
    }

    /// Returns a cursor after the events of `payer`'s shard that precede `unix_ms`. Its balance is not set.
    /// The archive is needed only if it holds the first event from then on, or the one before.
    pub async fn seek_statement(
        &self,
        payer: AccountId,
        unix_ms: u64,
    ) -> Result<StatementCursor, ClientError> {
        let status = self.get_shard_status(self.get_shard(payer)).await?;
        let (mut start, mut end, mut start_error) = (0, status.event_count, None);
        while start < end {
            let probes = (start..end).step_by((end - start).div_ceil(SEEK_PROBE_COUNT) as usize);
            let read_probe = |probe| self.get_event_stamp(payer, probe);
            for (probe, stamp) in probes.clone().zip(join_all(probes.map(read_probe)).await) {
                match stamp {
                    Err(error @ ClientError::Request(RequestError::HistoryUnavailable(_))) => {
                        (start, start_error) = (probe + 1, Some(error));
                    }
                    Err(error) => return Err(error),
                    Ok(Some(stamp)) if stamp.unix_ms < unix_ms => {
                        (start, start_error) = (probe + 1, None)
                    }
                    Ok(_) => {
                        end = probe;
                        break;
                    }
                }
            }
        }
        start_error.map_or(Ok(StatementCursor { event_index: start, balance: 0 }), Err)
    }

    /// Passes each debit of `payer` from `cursor` on to `visit`, until one's time is `end_unix_ms`
    /// or later.
    pub async fn visit_debits(
        &self,
        payer: AccountId,
        cursor: StatementCursor,
        end_unix_ms: u64,
        mut visit: impl FnMut(Event),
    ) -> Result<(), ClientError> {
        let mut pages = Box::pin(self.stream_statement(payer, Some(cursor)).await?);
        while let Some(page) = pages.try_next().await? {
            for event in page.events {
                if event.stamp.unix_ms >= end_unix_ms {
                    return Ok(());
                }
                if event.record.from == payer && event.record.kind.debits_payer() {
                    visit(event);
                }
            }
        }
        Ok(())
    }

    /// Returns the payer's batches in the order of their names.
    pub async fn list_payroll_batches(
        &self,
        payer: AccountId,
    ) -> Result<Vec<PayrollBatch>, ClientError> {
        self.stream_payroll_batches(payer).try_collect().await
    }

    /// Like [`Self::list_payroll_batches`], with one page in memory at a time.
    pub fn stream_payroll_batches(
        &self,
        payer: AccountId,
    ) -> impl Stream<Item = Result<PayrollBatch, ClientError>> {
        stream_items(String::new(), move |first_name| async move {
            let payroll_client = self.create_payroll_client(payer, &first_name);
            let mut batches = payroll_client.get_page(PAYROLL_PAGE_LENGTH_MAX).await?.batches;
            // The last batch of a full page starts the next one.
            let is_full = batches.len() == PAYROLL_PAGE_LENGTH_MAX as usize;
            let next_name = batches.pop_if(|_| is_full).map(|batch| batch.name);
            Ok((batches, next_name))
        })
    }
}

/// `read_page` returns the items at a cursor, and the next cursor unless they are the last.
fn stream_items<Cursor, Item, Read>(
    first_cursor: Cursor,
    read_page: impl Fn(Cursor) -> Read + Copy,
) -> impl Stream<Item = Result<Item, ClientError>>
where
    Read: Future<Output = Result<(Vec<Item>, Option<Cursor>), ClientError>>,
{
    let pages = stream::try_unfold(Some(first_cursor), move |cursor| async move {
        let Some(cursor) = cursor else { return Ok(None) };
        read_page(cursor).await.map(Some)
    });
    pages.map_ok(|items| stream::iter(items).map(Ok)).try_flatten()
}

impl PayrollClient {
    pub fn get_batch_name(&self) -> &str {
        &self.batch_name
    }

    /// Like [`Self::get_batch`], and must precede the reads that later writes rely on. Those fail
    /// if the shard is recovered after this call.
    pub async fn start_session(&mut self) -> Result<PayrollPage, ClientError> {
        let page = self.get_batch().await?;
        self.expected_recovery = page.last_recovery;
        Ok(page)
    }

    /// Returns a page that holds this batch if it is recorded, and no other.
    pub async fn get_batch(&self) -> Result<PayrollPage, ClientError> {
        let mut page = self.get_page(1).await?;
        page.batches.retain(|batch| batch.name == self.batch_name);
        Ok(page)
    }

    /// Compares `opening` with the payer's other batches. Changes nothing.
    pub async fn check_batch(
        &self,
        opening: PayrollOpening,
        is_retry: bool,
    ) -> Result<PayrollReview, ClientError> {
        let response = self.execute(PayrollAction::Check { opening, is_retry }).await?;
        match_response!(response, Response::Payroll(PayrollResponse::Review(review)) => *review)
    }

    /// Records the batch, or else returns the review that forbids it. See [`PayrollAction::Open`].
    pub async fn open_batch(
        &self,
        opening: PayrollOpening,
        is_retry: bool,
        chunk_count: u32,
        compared_revision: u64,
        batch_version: u64,
    ) -> Result<Option<PayrollReview>, ClientError> {
        let action = PayrollAction::Open {
            opening,
            is_retry,
            chunk_count,
            compared_revision,
            batch_version,
        };
        match self.execute(action).await? {
            Response::Payroll(PayrollResponse::Review(review)) => Ok(Some(*review)),
            response => match_response!(response, Response::Payroll(PayrollResponse::Done) => None),
        }
    }

    /// Stores the rows of the file with `digest`, for a later [`Self::open_batch`].
    pub async fn store_chunks(
        &self,
        digest: ContentDigest,
        chunks: &[EncodedRows],
    ) -> Result<(), ClientError> {
        // The chunks of a file that exceeds the limit would take the payer's memory for a day.
        if chunks.len() > 1 {
            let chunk_count = chunks.len() as u32;
            let row_bytes = chunks.iter().map(|rows| rows.len() as u64).sum();
            self.execute(PayrollAction::CheckMemory { digest, chunk_count, row_bytes }).await?;
        }
        let store_chunk = async |(index, rows)| {
            self.execute(PayrollAction::StoreChunk { digest, index, rows }).await.map(drop)
        };
        let chunks = stream::iter((0..).zip(chunks.iter().cloned())).map(Ok);
        chunks.try_for_each_concurrent(CONCURRENT_CHUNK_COUNT, &store_chunk).await
    }

    /// Returns the rows of the payer's other recent batches that were opened after
    /// `compared_revision`, in key order.
    pub fn stream_chunks(
        &self,
        compared_revision: u64,
    ) -> impl Stream<Item = Result<RowChunk, ClientError>> {
        stream_items(ChunkKey::default(), move |first_key| async move {
            match_response!(
                self.execute(PayrollAction::ReadChunks { compared_revision, first_key }).await?,
                Response::Payroll(PayrollResponse::Chunks { chunks, next_key }) => (chunks, next_key)
            )
        })
    }

    /// Returns those of `payees` that the batch has paid, as far as it has its claims. With
    /// `includes_restored_debits`, also those that any batch may have paid before a recovery.
    pub async fn find_claims(
        &self,
        payees: &[AccountId],
        includes_restored_debits: bool,
    ) -> Result<Vec<AccountId>, ClientError> {
        let mut claimed = Vec::new();
        for payees in payees.chunks(BATCH_LENGTH_MAX) {
            let action =
                PayrollAction::FindClaims { includes_restored_debits, payees: payees.into() };
            let response = self.execute(action).await?;
            claimed.extend(match_response!(response, Response::Payroll(PayrollResponse::Claims(found)) => found)?);
        }
        Ok(claimed)
    }

    /// `payees` has one element per payment. `payment_count` is the number of payments that the
    /// claims then cover. If those are all of the batch's, it has all its claims.
    pub async fn restore_claims(
        &self,
        payees: &[AccountId],
        payment_count: u64,
    ) -> Result<(), ClientError> {
        let mut chunks = payees.chunks(BATCH_LENGTH_MAX);
        while let Some(chunk) = chunks.next() {
            let payment_count = (chunks.len() == 0).then_some(payment_count);
            self.execute(PayrollAction::RestoreClaims { payees: chunk.into(), payment_count })
                .await?;
        }
        Ok(())
    }

    /// Returns those of `debits` that were restored, and that no batch has claimed.
    pub async fn find_restored_debits(
        &self,
        debits: &[DebitKey],
    ) -> Result<Vec<DebitKey>, ClientError> {
        let mut restored = Vec::new();
        for debits in debits.chunks(BATCH_LENGTH_MAX) {
            let action = PayrollAction::FindRestoredDebits { debits: debits.into() };
            let response = self.execute(action).await?;
            restored.extend(match_response!(response, Response::Payroll(PayrollResponse::RestoredDebits(found)) => found)?);
        }
        Ok(restored)
    }

    /// See [`PayrollAction::ClaimRestoredDebits`]. The batch must be open.
    pub async fn claim_restored_debits(&self, debits: &[DebitKey]) -> Result<(), ClientError> {
        for debits in debits.chunks(BATCH_LENGTH_MAX) {
            self.execute(PayrollAction::ClaimRestoredDebits { debits: debits.into() }).await?;
        }
        Ok(())
    }

    /// Marks the batch as fully paid, unless it was since opened with other content.
    pub async fn complete_batch(&self, digest: ContentDigest) -> Result<(), ClientError> {
        self.execute(PayrollAction::Complete { digest }).await.map(drop)
    }

    async fn get_page(&self, limit: u32) -> Result<PayrollPage, ClientError> {
        let response = self.execute(PayrollAction::List { limit }).await?;
        match_response!(response, Response::Payroll(PayrollResponse::Page(page)) => page)
    }

    async fn execute(&self, action: PayrollAction) -> Result<Response, ClientError> {
        self.client
            .execute_ledger(self.client.get_shard(self.payer), self.create_operation(action))
            .await
    }

    fn create_operation(&self, action: PayrollAction) -> LedgerOperation {
        let request = PayrollRequest {
            payer: self.payer,
            batch_name: self.batch_name.clone(),
            action,
            expected_recovery: self.expected_recovery,
        };
        LedgerOperation::Payroll(Box::new(request))
    }
}
