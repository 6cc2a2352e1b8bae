//! One feed of all shards' events.
//!
//! The cursor holds the reader's position in every shard, so the feed keeps no state per reader,
//! and a failover changes nothing. A page reads only the shards whose heads are past the cursor.

mod account_watches;
mod cursor;
mod failed_reads;
mod heads;
mod positions;
mod rounds;
mod selection;
mod shared_reads;
mod shares;
mod survey;

use std::time::Duration;

use bursa_protocol::{Event, FeedHead, PAGE_LENGTH_MAX, RequestError, ShardId, UnknownReason};
use futures::future::try_join_all;
use tokio::time::Instant;

pub use self::account_watches::AccountWatch;
use self::cursor::FeedCursor;
pub(crate) use self::heads::FeedHeads;
use self::heads::{RETRY_DELAY, is_denial, observe_head};
use self::rounds::Registration;
pub use self::selection::ShardSelection;
use self::shared_reads::{EventRead, SHARED_READ_LENGTH_MAX};
use self::survey::Surveyor;
use crate::{Client, ClientError, require_final};

/// The cursor that skips every event from before the call.
pub const LATEST_FEED_CURSOR: &str = "latest";

pub const FEED_WAIT_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedPage {
    /// Each shard's events are in apply order. Those of different shards have no order.
    pub events: Vec<(ShardId, Event)>,
    pub next_cursor: String,
    /// Ascending. Later pages have the events of these shards, once they answer.
    pub unavailable_shards: Vec<ShardId>,
}

/// The reads that make up one page.
#[derive(Clone)]
pub struct FeedPlan {
    cursor: FeedCursor,
    selected_shard_count: usize,
    shares: Vec<(ShardId, u32)>,
    /// Whether the shares leave unread events for the next page.
    is_partial: bool,
    unavailable_shards: Vec<ShardId>,
    /// No earlier than the call, or than the commit of any event of the page.
    planned_at: Instant,
    _registration: Option<Registration>,
}

impl FeedPage {
    /// Whether the reader has seen every event that was committed before its call.
    pub fn is_caught_up(&self) -> bool {
        self.events.is_empty() && self.unavailable_shards.is_empty()
    }
}

impl FeedPlan {
    /// Returns the most events that the page will have.
    pub fn get_length(&self) -> u32 {
        self.shares.iter().map(|&(_, length)| length).sum()
    }
}

impl Client {
    /// Returns up to `limit` events after `cursor`, which is empty for the first page, or
    /// [`LATEST_FEED_CURSOR`]. If there are none, waits for one for up to `wait`. A cursor that is
    /// not of this cluster's history is an invalid argument.
    pub async fn get_feed_page(
        &self,
        cursor: &str,
        limit: u32,
        wait: Duration,
    ) -> Result<FeedPage, ClientError> {
        let shards = ShardSelection::default();
        self.read_feed_page(self.plan_feed_page(&shards, cursor, limit, wait).await?).await
    }

    /// The part of [`Self::get_feed_page`] that waits, and that holds no events in memory. The
    /// cursor keeps its positions in the shards outside of `shards`.
    pub async fn plan_feed_page(
        &self,
        shards: &ShardSelection,
        cursor: &str,
        limit: u32,
        wait: Duration,
    ) -> Result<FeedPlan, ClientError> {
        if !(1..=PAGE_LENGTH_MAX).contains(&limit) || wait > FEED_WAIT_MAX {
            return Err(ClientError::from_invalid_argument(format!(
                "limit is {limit} and wait is {wait:?}, but limit must be from 1 to \
                 {PAGE_LENGTH_MAX} and wait at most {FEED_WAIT_MAX:?}"
            )));
        }
        let (called_at, shard_count) = (Instant::now(), self.get_shard_count());
        shards.validate(shard_count).map_err(ClientError::from_invalid_argument)?;
        let cursor = match cursor {
            LATEST_FEED_CURSOR => self.get_latest_cursor(shards).await?,
            text => self.decode_feed_cursor(text)?,
        };
        let rounds = &self.feed_heads.rounds;
        let _registration = (!wait.is_zero()).then(|| rounds.register_reader(called_at));
        let surveyor = Surveyor { client: self, shards, cursor: &cursor, called_at, limit };
        let survey = surveyor.wait_for_backlog(wait).await?;
        // Each read has room for the event before the position, too.
        let shares = shares::divide_page(&survey.backlogs, limit.min(PAGE_LENGTH_MAX - 1));
        let lengths = shares.iter().map(|&(shard, length)| (shard, u64::from(length)));
        let is_partial = !lengths.eq(survey.backlogs);
        Ok(FeedPlan {
            cursor,
            selected_shard_count: (0..shard_count).filter(|&it| shards.contains(it)).count(),
            shares,
            is_partial,
            unavailable_shards: survey.unavailable_shards,
            planned_at: survey.observed_at.map_or(called_at, |time| time.max(called_at)),
            _registration,
        })
    }

    /// Fails if no shard is available, since another node may be better connected.
    pub async fn read_feed_page(&self, plan: FeedPlan) -> Result<FeedPage, ClientError> {
        let pages = self.read_shares(&plan).await?;
        let FeedPlan { mut cursor, shares, is_partial, mut unavailable_shards, .. } = plan;

        let mut events = Vec::with_capacity(pages.iter().map(Vec::len).sum());
        for (&(shard, _), page) in shares.iter().zip(pages) {
            match page.last() {
                Some(last) => cursor.move_to(shard, FeedHead::after_event(last)),
                None => unavailable_shards.push(shard),
            }
            // After a page that left no shard waiting, readers at the same positions have one cursor.
            cursor.next_shard = if is_partial { (shard + 1) % self.get_shard_count() } else { 0 };
            events.extend(page.into_iter().map(|event| (shard, event)));
        }
        unavailable_shards.sort_unstable();
        unavailable_shards.dedup();
        if unavailable_shards.len() == plan.selected_shard_count {
            return Err(create_unavailable_error(unavailable_shards[0]));
        }
        Ok(FeedPage { events, next_cursor: cursor.encode(), unavailable_shards })
    }

    /// A revocation succeeds only once every shard has it. So if one shard accepts the caller's token
    /// after `planned_at`, both the call and its events precede that, and the other shares may come
    /// from the reads of any token.
    async fn read_shares(&self, plan: &FeedPlan) -> Result<Vec<Vec<Event>>, ClientError> {
        let timeouts = self.feed_heads.lock_table().get_timeouts();
        let read_share = |index: usize, checks_token| {
            let timeout = timeouts[plan.shares[index].0 as usize];
            self.read_share(plan, plan.shares[index], checks_token, timeout)
        };
        let indexes = 0..plan.shares.len();
        let mut pages = try_join_all(indexes.map(|index| read_share(index, index == 0))).await?;
        if self.caller.is_some() && pages.first().is_some_and(Vec::is_empty) {
            let indexes = Vec::from_iter((1..pages.len()).filter(|&it| !pages[it].is_empty()));
            let checked_pages =
                try_join_all(indexes.iter().map(|&it| read_share(it, true))).await?;
            indexes.into_iter().zip(checked_pages).for_each(|(index, page)| pages[index] = page);
        }
        Ok(pages)
    }

    /// Returns no events if the shard is unavailable.
    async fn read_share(
        &self,
        FeedPlan { cursor, planned_at, .. }: &FeedPlan,
        (shard, length): (ShardId, u32),
        checks_token: bool,
        timeout: Duration,
    ) -> Result<Vec<Event>, ClientError> {
        let position = cursor.get_event_count(shard);
        let overlap = u32::from(position > 0);
        let result = if length <= SHARED_READ_LENGTH_MAX {
            let read = EventRead {
                shard,
                indexes: position - u64::from(overlap)..position + u64::from(length),
                token_digest: self.caller.filter(|_| checks_token).map(|it| it.token_digest),
                sent_at: *planned_at,
            };
            self.feed_heads.shared_reads.read_events(self, read, timeout).await
        } else {
            // Boxed, so that the futures of short shares stay small.
            Box::pin(self.with_timeout(timeout).get_share_events(shard, position, length)).await
        };
        let mut events = match result {
            Ok(events) => events,
            Err(error) if is_denial(&error) => return Err(error),
            Err(_) => {
                let entry = &mut self.feed_heads.lock_table().shards[shard as usize];
                entry.observation = None;
                entry.failed_reads.record_failure(self, shard, position, length);
                return Ok(Vec::new());
            }
        };
        if events.len() < (length + overlap) as usize {
            // The head was observed before a recovery.
            self.feed_heads.lock_table().shards[shard as usize].observation = None;
        }
        let previous = events.first().filter(|_| overlap > 0).map(FeedHead::after_event);
        if !cursor.is_at(shard, previous.unwrap_or_default()) {
            return Err(create_mismatch_error(shard));
        }
        events.drain(..overlap as usize);
        Ok(events)
    }

    /// One read covers the event before `position` and the share, so no rewind can come between them.
    async fn get_share_events(
        &self,
        shard: ShardId,
        position: u64,
        length: u32,
    ) -> Result<Vec<Event>, ClientError> {
        let overlap = u32::from(position > 0);
        self.get_events(shard, position - u64::from(overlap), length + overlap).await
    }

    /// Resolves [`LATEST_FEED_CURSOR`] without a deadline, and calls `report_timeout` before each
    /// retry. A shard's position is that of its first answer, so the outage of one shard skips no
    /// event of another. The cursor is at the start of the feed outside of `shards`.
    pub async fn wait_for_latest_feed_cursor(
        &self,
        shards: impl IntoIterator<Item = ShardId>,
        report_timeout: impl Fn(ShardId),
    ) -> Result<String, ClientError> {
        let wait_for_head = async |shard| loop {
            match observe_head(self, shard, None).await {
                Err(error) if !is_denial(&error) => report_timeout(shard),
                result => return result,
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        self.encode_heads(shards, wait_for_head).await
    }

    /// Returns the cursor before the first event at or after `unix_ms`, which must have passed. It
    /// is at the start of the feed outside of `shards`.
    pub async fn find_feed_cursor_at(
        &self,
        shards: impl IntoIterator<Item = ShardId>,
        unix_ms: u64,
    ) -> Result<String, ClientError> {
        let find_head = async |shard| {
            let count = self.count_events_before(shard, unix_ms).await?;
            let Some(index) = require_final(shard, unix_ms, count)?.checked_sub(1) else {
                return Ok(FeedHead::default());
            };
            let events = self.get_events(shard, index, 1).await?;
            events.first().map(FeedHead::after_event).ok_or_else(|| create_mismatch_error(shard))
        };
        self.encode_heads(shards, find_head).await
    }

    async fn encode_heads(
        &self,
        shards: impl IntoIterator<Item = ShardId>,
        find_head: impl AsyncFn(ShardId) -> Result<FeedHead, ClientError>,
    ) -> Result<String, ClientError> {
        let shards = Vec::from_iter(shards);
        let heads = try_join_all(shards.iter().map(|&shard| find_head(shard))).await?;
        let mut cursor = FeedCursor::at_start(self.get_shard_count());
        shards.into_iter().zip(heads).for_each(|(shard, head)| cursor.move_to(shard, head));
        Ok(cursor.encode())
    }

    async fn get_latest_cursor(&self, shards: &ShardSelection) -> Result<FeedCursor, ClientError> {
        let (mut cursor, called_at) =
            (FeedCursor::at_start(self.get_shard_count()), Instant::now());
        Surveyor { client: self, shards, cursor: &cursor, called_at, limit: 0 }
            .confirm_heads(|_| false)
            .await?;
        let table = self.feed_heads.lock_table();
        for (shard, entry) in (0..).zip(&table.shards).filter(|&(it, _)| shards.contains(it)) {
            let observation = entry.observation.filter(|it| it.sent_at >= called_at);
            cursor.move_to(shard, observation.ok_or_else(|| create_unavailable_error(shard))?.head);
        }
        Ok(cursor)
    }
}

fn create_unavailable_error(shard: ShardId) -> ClientError {
    ClientError::Timeout { shard, reason: UnknownReason::Timeout, refusal: None }
}

fn create_mismatch_error(shard: ShardId) -> ClientError {
    ClientError::Request(RequestError::Invalid(format!(
        "the cursor does not match the history of shard {shard}: it is of another cluster, or a \
         recovery or restore removed events before it. Read again from an earlier cursor"
    )))
}
