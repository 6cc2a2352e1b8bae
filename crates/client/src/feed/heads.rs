//! Tracks where each shard's history ends, for all feed readers of one client.
//!
//! A shard has up to two requests open, however many readers there are. A watch is held by the
//! leader until the head moves. A confirmation is answered at once, and proves that a reader has
//! missed nothing from before its call. A rise of the shard's timeout adds a third request.

use std::time::Duration;

use bursa_protocol::{
    FEED_HEAD_WAIT_MS_MAX, FeedHead, HistoryQuery, Operation, RequestError, ShardId, ops,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::account_watches::AccountWatches;
use super::failed_reads::FailedReads;
use super::rounds::Rounds;
use super::shared_reads::SharedReads;
use crate::client::parse_response;
use crate::{Client, ClientError, DEFAULT_TIMEOUT};

/// A shard that gives no answer for this long is reported as unavailable. An election is shorter.
const SHARD_TIMEOUT_MIN: Duration = Duration::from_secs(3);

/// Each read waits for a commit, so a shard with slow disks gets up to this long.
const SHARD_TIMEOUT_MAX: Duration = DEFAULT_TIMEOUT;

pub const RETRY_DELAY: Duration = Duration::from_millis(100);

/// An unavailable shard is tried for this long after the last reader, so that the next one
/// neither waits for it nor gets an outdated verdict.
pub const CONFIRMATION_LINGER: Duration = Duration::from_secs(30);

pub struct FeedHeads {
    state: Mutex<HeadTable>,
    /// Signals that a head has moved, a watch has ended, or the token was refused.
    pub changes: watch::Sender<()>,
    /// Apart from `changes`, so that other readers' confirmations wake no idle reader.
    pub confirmations: watch::Sender<()>,
    pub rounds: Rounds,
    pub shared_reads: SharedReads,
    pub account_watches: AccountWatches,
}

pub struct HeadTable {
    pub shards: Vec<ShardHead>,
    /// When and why a shard last refused the token.
    pub denial: Option<(Instant, ClientError)>,
    /// When a reader last looked.
    pub used_at: Instant,
}

#[derive(Clone, Default)]
pub struct ShardHead {
    pub observation: Option<Observation>,
    /// When the open confirmation began.
    pub confirming_since: Option<Instant>,
    is_watched: bool,
    /// Of the last answered request that the leader did not hold.
    latency: Option<Duration>,
    pub failed_reads: FailedReads,
    /// The end of the round in which a reader last looked, and the event count at its first look.
    pub round_head: Option<(Instant, u64)>,
}

/// The shard had `head` at some time from `sent_at` to `received_at`.
#[derive(Clone, Copy)]
pub struct Observation {
    pub head: FeedHead,
    pub sent_at: Instant,
    pub received_at: Instant,
}

impl FeedHeads {
    pub fn new(shard_count: usize) -> Self {
        let shards = vec![ShardHead::default(); shard_count];
        Self {
            state: Mutex::new(HeadTable { shards, denial: None, used_at: Instant::now() }),
            changes: watch::Sender::new(()),
            confirmations: watch::Sender::new(()),
            rounds: Rounds::default(),
            shared_reads: SharedReads::default(),
            account_watches: AccountWatches::default(),
        }
    }

    pub fn lock_table(&self) -> MutexGuard<'_, HeadTable> {
        self.state.lock()
    }
}

impl HeadTable {
    /// Returns each shard's timeout, which is twice its latency within the limits. A shard that
    /// has never answered is taken to be as fast as the fastest.
    pub fn get_timeouts(&self) -> Vec<Duration> {
        let latency_min = self.shards.iter().filter_map(|entry| entry.latency).min();
        let get_timeout = |entry: &ShardHead| {
            compute_timeout(entry.latency.or(latency_min).unwrap_or(SHARD_TIMEOUT_MAX))
        };
        self.shards.iter().map(get_timeout).collect()
    }
}

impl ShardHead {
    pub fn start_watch(&mut self, client: &Client, shard: ShardId) {
        if self.confirming_since.is_none() && !std::mem::replace(&mut self.is_watched, true) {
            tokio::spawn(run_watch(client.without_caller(), shard));
        }
    }

    pub fn start_confirmation(&mut self, client: &Client, shard: ShardId) {
        if self.confirming_since.is_none() {
            self.confirming_since = Some(Instant::now());
            tokio::spawn(run_confirmation(client.without_caller(), shard));
        }
    }

    fn get_head(&self) -> Option<FeedHead> {
        self.observation.map(|observation| observation.head)
    }

    /// Returns whether the head has moved. Of two requests that overlap in time, the one with
    /// more events is the later. Otherwise fewer events mean a recovery.
    fn merge_observation(&mut self, mut new: Observation) -> bool {
        let previous_head = self.get_head();
        if let Some(old) = self.observation.filter(|old| new.sent_at < old.received_at) {
            new.sent_at = new.sent_at.max(old.sent_at);
            new.head = std::cmp::max_by_key(old.head, new.head, |head| head.event_count);
        }
        self.observation = Some(new);
        previous_head != Some(new.head)
    }
}

fn compute_timeout(latency: Duration) -> Duration {
    (2 * latency).clamp(SHARD_TIMEOUT_MIN, SHARD_TIMEOUT_MAX)
}

/// Whether `error` would recur on any attempt.
pub fn is_denial(error: &ClientError) -> bool {
    use RequestError::{AccountForbidden, Forbidden, Unauthorized};
    matches!(error, ClientError::Request(Unauthorized | Forbidden { .. } | AccountForbidden(_)))
}

/// Ends once no reader waits, or the head has moved and no reader waits for a round.
async fn run_watch(client: Client, shard: ShardId) {
    let heads = &*client.feed_heads;
    let mut known_head = heads.lock_table().shards[shard as usize].get_head();
    let result = loop {
        let result = observe_head(&client, shard, known_head).await;
        match (&result, heads.rounds.get_interval()) {
            _ if heads.changes.receiver_count() == 0 => break result,
            (&Ok(head), _) if Some(head) == known_head => {}
            (&Ok(head), Some(interval)) => {
                known_head = Some(head);
                sleep(interval / 4).await;
            }
            _ => break result,
        }
    };
    let entry = &mut heads.lock_table().shards[shard as usize];
    entry.is_watched = false;
    if result.is_err_and(|error| !is_denial(&error)) {
        entry.start_confirmation(&client, shard);
    }
    heads.changes.send_replace(());
}

async fn run_confirmation(client: Client, shard: ShardId) {
    let heads = &*client.feed_heads;
    while observe_head(&client, shard, None).await.is_err_and(|error| !is_denial(&error))
        && heads.lock_table().used_at.elapsed() < CONFIRMATION_LINGER
    {
        sleep(RETRY_DELAY).await;
    }
    let entry = &mut heads.lock_table().shards[shard as usize];
    entry.confirming_since = None;
    heads.confirmations.send_replace(());
    // A waiting reader may have started no watch because of this confirmation.
    if !entry.is_watched {
        heads.changes.send_replace(());
    }
}

fn start_latency_measurement(client: Client, shard: ShardId) {
    tokio::spawn(async move { observe_head(&client, shard, None).await });
}

/// Records and returns the shard's head. The leader waits for it to differ from `known_head`.
pub async fn observe_head(
    client: &Client,
    shard: ShardId,
    known_head: Option<FeedHead>,
) -> Result<FeedHead, ClientError> {
    let (heads, sent_at) = (&*client.feed_heads, Instant::now());
    let (known_event_count, wait_ms) =
        known_head.map_or((0, 0), |head| (head.event_count, FEED_HEAD_WAIT_MS_MAX));
    let operation = Operation::History(HistoryQuery::GetFeedHead { known_event_count, wait_ms });
    let hold_time = Duration::from_millis(wait_ms.into());
    // A failed watch is followed by a confirmation, which must outlast a slow shard's latency.
    let timeout = known_head.map_or(SHARD_TIMEOUT_MAX, |_| hold_time + SHARD_TIMEOUT_MIN);
    let client = client.with_timeout(timeout);
    let result = client.execute_with_hold(shard, operation, hold_time).await;
    let result = result.and_then(parse_response::<ops::history::GetFeedHead>);

    let mut table = heads.lock_table();
    let has_changed = match &result {
        &Ok(head) => {
            let observation = Observation { head, sent_at, received_at: Instant::now() };
            let entry = &mut table.shards[shard as usize];
            if known_head.is_none() {
                let latency = sent_at.elapsed();
                let previous_latency = entry.latency.replace(latency).unwrap_or_default();
                // A request that spanned an outage looks like a slow one.
                if compute_timeout(latency) > compute_timeout(previous_latency) {
                    start_latency_measurement(client.without_caller(), shard);
                }
            }
            entry.merge_observation(observation)
        }
        Err(error) if is_denial(error) => {
            table.denial = Some((Instant::now(), error.clone()));
            true
        }
        Err(_) => false,
    };
    if has_changed {
        heads.changes.send_replace(());
    }
    result
}
