//! Compares feed cursors shard by shard, for a reader that stores more than one.

use bursa_protocol::{FeedHead, ShardId};
use futures::future::try_join_all;

use super::create_mismatch_error;
use super::cursor::FeedCursor;
use crate::{Client, ClientError};

impl Client {
    /// Returns the cursor with the earlier position in each shard, or that of `first` in a tie.
    pub fn get_min_feed_cursor(&self, first: &str, second: &str) -> Result<String, ClientError> {
        self.merge_feed_cursors(first, second, |first, second| second < first)
    }

    /// Returns the cursor with the later position in each shard, or that of `first` in a tie.
    pub fn get_max_feed_cursor(&self, first: &str, second: &str) -> Result<String, ClientError> {
        self.merge_feed_cursors(first, second, |first, second| second > first)
    }

    /// Fails with an invalid request if one of `shards` has lost an event between `start` and `end`.
    /// Reads only the shards in which `end` is ahead.
    pub async fn verify_feed_range(
        &self,
        start: &str,
        end: &str,
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Result<(), ClientError> {
        let (start, end) = (self.decode_feed_cursor(start)?, self.decode_feed_cursor(end)?);
        let verify_shard = async |shard| {
            let events = self.get_events(shard, end.get_event_count(shard) - 1, 1).await?;
            match events.first().is_some_and(|it| end.is_at(shard, FeedHead::after_event(it))) {
                true => Ok(()),
                false => Err(create_mismatch_error(shard)),
            }
        };
        let is_ahead = |&shard: &ShardId| end.get_event_count(shard) > start.get_event_count(shard);
        let shards = Vec::from_iter(shards.into_iter().filter(is_ahead));
        try_join_all(shards.into_iter().map(&verify_shard)).await.map(drop)
    }

    /// The empty text is the start of the feed.
    pub(super) fn decode_feed_cursor(&self, text: &str) -> Result<FeedCursor, ClientError> {
        if text.is_empty() {
            return Ok(FeedCursor::at_start(self.get_shard_count()));
        }
        FeedCursor::decode(text, self.get_shard_count()).ok_or_else(|| {
            let message = "the cursor is not a next_cursor of this cluster's event feed";
            ClientError::from_invalid_argument(message.into())
        })
    }

    /// `prefers_second` takes the two event counts of a shard.
    fn merge_feed_cursors(
        &self,
        first: &str,
        second: &str,
        prefers_second: impl Fn(u64, u64) -> bool,
    ) -> Result<String, ClientError> {
        let (mut merged, second) =
            (self.decode_feed_cursor(first)?, self.decode_feed_cursor(second)?);
        for shard in 0..self.get_shard_count() {
            if prefers_second(merged.get_event_count(shard), second.get_event_count(shard)) {
                merged.move_to(shard, second.get_position(shard));
            }
        }
        Ok(merged.encode())
    }
}
