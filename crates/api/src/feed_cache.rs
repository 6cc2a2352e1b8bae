//! Lets the feed consumers that are at the same cursor share one read and one encoding of a page.
//!
//! A consumer takes only a page whose read began after its own request, so nothing needs to be
//! invalidated. A revocation succeeds only once every shard has it. So if one shard accepts the
//! consumer's token after the page was read, both the request and the events precede any revocation.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bursa_client::ShardSelection;
use bursa_protocol::ShardId;
use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

const PAGE_COUNT_MAX: usize = 128;
const PAGE_BYTES_MAX: usize = 256 << 10;

/// After this, a consumer reads by itself, since the other one's connection may be out of memory.
const SHARING_TIMEOUT: Duration = Duration::from_millis(500);

type TokenDigest = [u8; 32];

/// The latest reads, oldest first.
#[derive(Default)]
pub(crate) struct FeedCache(Mutex<VecDeque<Arc<PageRead>>>);

#[derive(Clone, Copy)]
pub(crate) struct PageRequest<'a> {
    pub shards: &'a ShardSelection,
    pub cursor: &'a str,
    pub limit: u32,
    pub token: TokenDigest,
    pub received_at: Instant,
}

pub(crate) struct EncodedPage {
    pub body: Bytes,
    /// A shard whose events the page has. A page without one is not shared.
    pub source_shard: Option<ShardId>,
}

struct PageRead {
    shards: ShardSelection,
    cursor: String,
    limit: u32,
    /// The read itself has checked it.
    token: TokenDigest,
    started_at: Instant,
    page: Shared<oneshot::Receiver<(Bytes, ShardId)>>,
    /// Whether a shard has accepted each further token.
    token_checks: Mutex<HashMap<TokenDigest, Arc<OnceCell<bool>>>>,
}

impl FeedCache {
    /// Returns the body of another consumer's page, or else that of `read_page`. `check_token`
    /// returns whether the given shard accepts `request.token`.
    pub async fn get_or_read_page<Error>(
        &self,
        request: PageRequest<'_>,
        read_page: impl AsyncFnOnce() -> Result<EncodedPage, Error>,
        check_token: impl AsyncFnOnce(ShardId) -> bool,
    ) -> Result<Bytes, Error> {
        let sender = match self.find_or_add_read(request) {
            Ok(read) => {
                let body = timeout(SHARING_TIMEOUT, read.share_page(request.token, check_token));
                if let Ok(Some(body)) = body.await {
                    return Ok(body);
                }
                None
            }
            Err(sender) => Some(sender),
        };
        let EncodedPage { body, source_shard } = read_page().await?;
        if let Some((sender, shard)) = sender.zip(source_shard)
            && body.len() <= PAGE_BYTES_MAX
        {
            // A copy, since `body` holds memory of this consumer's connection.
            let _ = sender.send((Bytes::copy_from_slice(&body), shard));
        }
        Ok(body)
    }

    /// Without a matching read, returns the sender for the page of a new one.
    fn find_or_add_read(
        &self,
        PageRequest { shards, cursor, limit, token, received_at }: PageRequest,
    ) -> Result<Arc<PageRead>, oneshot::Sender<(Bytes, ShardId)>> {
        let mut reads = self.0.lock();
        let mut later_reads = reads.iter().rev().take_while(|read| read.started_at >= received_at);
        let is_equal = |read: &PageRead| {
            read.limit == limit && read.cursor == cursor && read.shards == *shards
        };
        if let Some(read) = later_reads.find(|read| is_equal(read)) {
            return Ok(Arc::clone(read));
        }
        if reads.len() == PAGE_COUNT_MAX {
            reads.pop_front();
        }
        let (sender, page) = oneshot::channel();
        reads.push_back(Arc::new(PageRead {
            shards: shards.clone(),
            cursor: cursor.into(),
            limit,
            token,
            started_at: Instant::now(),
            page: page.shared(),
            token_checks: Mutex::default(),
        }));
        Err(sender)
    }
}

impl PageRead {
    async fn share_page(
        &self,
        token: TokenDigest,
        check_token: impl AsyncFnOnce(ShardId) -> bool,
    ) -> Option<Bytes> {
        let (body, shard) = self.page.clone().await.ok()?;
        if token == self.token {
            return Some(body);
        }
        let check = Arc::clone(self.token_checks.lock().entry(token).or_default());
        check.get_or_init(|| check_token(shard)).await.then_some(body)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const REVOKED_TOKEN: u8 = u8::MAX;
    const LATENCY: Duration = Duration::from_millis(2);

    /// Each page's body is the number of its read.
    #[derive(Default)]
    struct Fixture {
        cache: FeedCache,
        read_count: Cell<u8>,
        check_count: Cell<u8>,
    }

    impl Fixture {
        /// `cursor` may end with `@` and a selection of shards.
        async fn request_page(&self, cursor: &str, limit: u32, token: u8) -> Result<u8, ()> {
            let (cursor, shards) = cursor.split_once('@').unwrap_or((cursor, "0-9"));
            let shards = &shards.parse().unwrap();
            let request = PageRequest {
                shards,
                cursor,
                limit,
                token: [token; 32],
                received_at: Instant::now(),
            };
            let read_page = async || {
                let number = self.read_count.replace(self.read_count.get() + 1);
                sleep(if cursor == "slow" && number == 0 { 1000 * LATENCY } else { LATENCY }).await;
                let source_shard = (cursor != "empty").then_some(0);
                let page = EncodedPage { body: vec![number].into(), source_shard };
                (token != REVOKED_TOKEN).then_some(page).ok_or(())
            };
            let check_token = async |_| {
                self.check_count.set(self.check_count.get() + 1);
                sleep(LATENCY).await;
                token != REVOKED_TOKEN
            };
            Ok(self.cache.get_or_read_page(request, read_page, check_token).await?[0])
        }
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_consumers_share_one_read_and_one_check_per_further_token() {
        let fixture = Fixture::default();
        let pages = join_all((0..99).map(|index| fixture.request_page("a", 10, index % 3))).await;
        assert_eq!(pages, [Ok(0); 99]);
        assert_eq!((fixture.read_count.get(), fixture.check_count.get()), (1, 2));
        // That read began before this request.
        assert_eq!(fixture.request_page("a", 10, 0).await, Ok(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_page_is_shared_only_with_a_valid_token_and_an_equal_request() {
        for (first, second, expected) in [
            (("a", 10, 0), ("a", 10, REVOKED_TOKEN), [Ok(0), Err(())]),
            (("a", 10, REVOKED_TOKEN), ("a", 10, 0), [Err(()), Ok(1)]),
            (("a", 10, 0), ("b", 10, 0), [Ok(0), Ok(1)]),
            (("a@1", 10, 0), ("a@2", 10, 0), [Ok(0), Ok(1)]),
            (("a", 10, 0), ("a", 9, 0), [Ok(0), Ok(1)]),
            (("empty", 10, 0), ("empty", 10, 0), [Ok(0), Ok(1)]),
            (("slow", 10, 0), ("slow", 10, 0), [Ok(0), Ok(1)]),
        ] {
            let fixture = Fixture::default();
            let requests = [first, second].map(|it| fixture.request_page(it.0, it.1, it.2));
            assert_eq!(join_all(requests).await, expected, "{first:?} and {second:?}");
        }
    }
}
