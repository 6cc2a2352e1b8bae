//! Tells the readers that wait for an account's statement when to read it again.
//!
//! One task per shard scans the new events for all watched accounts, so an idle reader costs the
//! shard nothing. A signal is only a hint: each answer is the reader's own read, under its own token.

use std::time::Duration;

use bursa_protocol::{AccountId, FeedHead, PAGE_LENGTH_MAX, ShardId};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::heads::{RETRY_DELAY, observe_head};
use crate::{Client, ClientError};

/// Bounds the rate of a busy shard's scans, and of the signals to each reader.
const SCAN_INTERVAL: Duration = Duration::from_millis(20);

/// A statement read costs about as much as scanning this many events. With more new events than
/// that per watched account, every reader is signalled instead.
const EVENTS_PER_READ: u64 = 256;

/// A shard has an entry while its task runs.
#[derive(Default)]
pub struct AccountWatches(Mutex<HashMap<ShardId, HashMap<AccountId, watch::Sender<()>>>>);

pub struct AccountWatch(watch::Receiver<()>);

impl AccountWatch {
    /// Returns once the account may have a line that was committed after the previous return, or
    /// after the watch began.
    pub async fn wait_for_signal(&mut self) {
        self.0.changed().await.expect("a sender is removed only without receivers");
    }
}

impl Client {
    /// Needs a connection that may read all events. Start the watch before the first read.
    pub fn watch_account(&self, account: AccountId) -> AccountWatch {
        let shard = self.get_shard(account);
        let mut shards = self.feed_heads.account_watches.0.lock();
        let accounts = shards.entry(shard).or_insert_with(|| {
            tokio::spawn(follow_shard(self.without_caller(), shard));
            HashMap::default()
        });
        AccountWatch(accounts.entry(account).or_default().subscribe())
    }
}

impl AccountWatches {
    /// Returns the number of watched accounts. At zero, the shard's task must end.
    fn remove_unwatched(&self, shard: ShardId) -> u64 {
        let mut shards = self.0.lock();
        let accounts = shards.get_mut(&shard).expect("only the shard's task removes its entry");
        accounts.retain(|_, sender| !sender.is_closed());
        let account_count = accounts.len() as u64;
        if account_count == 0 {
            shards.remove(&shard);
        }
        account_count
    }

    /// `None` stands for all accounts.
    fn signal_accounts(&self, shard: ShardId, accounts: Option<Vec<AccountId>>) {
        let senders = &self.0.lock()[&shard];
        let signal = |sender: &watch::Sender<()>| sender.send_replace(());
        match accounts {
            Some(accounts) => accounts.iter().filter_map(|it| senders.get(it)).for_each(signal),
            None => senders.values().for_each(signal),
        }
    }
}

async fn follow_shard(client: Client, shard: ShardId) {
    let (watches, mut position) = (&client.feed_heads.account_watches, None);
    while let account_count @ 1.. = watches.remove_unwatched(shard) {
        match scan_new_events(&client, shard, position, account_count).await {
            Ok((head, accounts)) => {
                watches.signal_accounts(shard, accounts);
                position = Some(head);
                sleep(SCAN_INTERVAL).await;
            }
            Err(_) => {
                position = None;
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Returns the shard's next head, and the accounts with lines since `position` if they are known.
async fn scan_new_events(
    client: &Client,
    shard: ShardId,
    position: Option<FeedHead>,
    account_count: u64,
) -> Result<(FeedHead, Option<Vec<AccountId>>), ClientError> {
    let head = observe_head(client, shard, position).await?;
    let Some(position) = position else { return Ok((head, None)) };
    if head == position {
        return Ok((head, Some(Vec::new())));
    }
    // A head that has moved without new events follows a recovery.
    let length = head.event_count.saturating_sub(position.event_count);
    if !(1..=(EVENTS_PER_READ * account_count).min(PAGE_LENGTH_MAX.into())).contains(&length) {
        return Ok((head, None));
    }
    let events = client.get_events(shard, position.event_count, length as u32).await?;
    let postings = events.iter().flat_map(|event| event.record.get_postings(shard)).flatten();
    let is_complete = events.last().map(FeedHead::after_event) == Some(head);
    Ok((head, is_complete.then(|| postings.map(|posting| posting.account).collect())))
}
