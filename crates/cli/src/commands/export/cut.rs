//! The part of each shard's history that an export covers, and reads of it.

use std::ops::Range;

use bursa_client::{Client, ClientError, format_time, require_final};
use bursa_protocol::{Event, PastState, Period, ShardId};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use super::Inconsistency;

const PAGE_LENGTH: u64 = 16_384;

/// The pages that one scan reads at once.
const PREFETCH_PAGE_COUNT: usize = 8;

/// A node refuses more than 32 reads that wait for the archive.
const CONCURRENT_SHARD_COUNT: usize = 16;

pub struct Cut {
    pub to_unix_ms: u64,
    /// By shard: the indexes of the period's events.
    pub indexes: Vec<Range<u64>>,
    recovery_counts: Vec<u64>,
}

impl Cut {
    /// An open `period` ends after every event from before the call, unless the clocks disagree.
    pub async fn find(client: &Client, period: Period) -> anyhow::Result<Self> {
        let recovery_counts = get_recovery_counts(client).await?;
        let count_events = async |unix_ms| {
            query_shards(client, |shard| client.count_events_before(shard, unix_ms)).await
        };
        let to_unix_ms = match period.to_unix_ms {
            Some(unix_ms) => unix_ms,
            None => find_present(count_events).await?.max(period.from_unix_ms.unwrap_or(0)),
        };
        let find_indexes = |shard| async move {
            let end = client.count_events_before(shard, to_unix_ms).await?;
            let end = require_final(shard, to_unix_ms, end)?;
            let Some(from_unix_ms) = period.from_unix_ms else { return Ok(0..end) };
            let start = client.count_events_before(shard, from_unix_ms).await?;
            Ok(require_final(shard, from_unix_ms, start)?.min(end)..end)
        };
        Ok(Self { to_unix_ms, indexes: query_shards(client, find_indexes).await?, recovery_counts })
    }

    pub fn get_end(&self, shard: ShardId) -> u64 {
        self.indexes[shard as usize].end
    }

    /// Fails if a recovery may have replaced events since the cut was found.
    pub async fn verify_history(&self, client: &Client) -> anyhow::Result<()> {
        let counts = get_recovery_counts(client).await?;
        match counts.iter().zip(&self.recovery_counts).position(|(now, before)| now != before) {
            Some(shard) => Err(create_rewind_error(shard as ShardId)),
            None => Ok(()),
        }
    }
}

/// Yields the events of `ranges` in order, a page at a time.
pub fn scan_events(
    client: &Client,
    ranges: impl IntoIterator<Item = (ShardId, Range<u64>)>,
) -> impl Stream<Item = anyhow::Result<(ShardId, Vec<Event>)>> {
    let pages = ranges.into_iter().flat_map(|(shard, Range { start, end })| {
        let starts = (start..end).step_by(PAGE_LENGTH as usize);
        starts.map(move |start| (shard, start..end.min(start + PAGE_LENGTH)))
    });
    let read_page = move |(shard, indexes)| async move {
        Ok((shard, read_events(client, shard, indexes).await?))
    };
    stream::iter(pages).map(read_page).buffered(PREFETCH_PAGE_COUNT)
}

/// `indexes` must be those of at most one page.
pub async fn read_events(
    client: &Client,
    shard: ShardId,
    indexes: Range<u64>,
) -> anyhow::Result<Vec<Event>> {
    let length = (indexes.end - indexes.start) as u32;
    let events = client.get_events(shard, indexes.start, length).await?;
    if events.len() == length as usize { Ok(events) } else { Err(create_rewind_error(shard)) }
}

fn create_rewind_error(shard: ShardId) -> anyhow::Error {
    Inconsistency(format!("shard {shard} was recovered meanwhile; run the export again")).into()
}

/// Returns a time that every shard has reached: the one after the latest clock, or the earliest
/// clock if they are too far apart. `count_events` returns each shard's state at a time.
async fn find_present(
    count_events: impl AsyncFn(u64) -> Result<Vec<PastState<u64>>, ClientError>,
) -> Result<u64, ClientError> {
    let get_clock = |state| match state {
        PastState::NotReached { clock_unix_ms } => Some(clock_unix_ms),
        PastState::Final(_) => None,
    };
    let clocks = count_events(u64::MAX).await?.into_iter().filter_map(get_clock);
    let latest_ms = clocks.max().unwrap_or(u64::MAX).saturating_add(1);
    let lagging_clocks = count_events(latest_ms).await?.into_iter().filter_map(get_clock);
    let Some(earliest_ms) = lagging_clocks.min() else { return Ok(latest_ms) };
    eprintln!(
        "warning: a shard has events up to {}, but the export ends at {}, since not every shard's \
         clock has passed that. Check the nodes' clocks",
        format_time(latest_ms),
        format_time(earliest_ms)
    );
    Ok(earliest_ms)
}

async fn get_recovery_counts(client: &Client) -> Result<Vec<u64>, ClientError> {
    let get_count = |shard| async move {
        Ok(client.get_shard_status(shard).await?.summary.recovery.recovery_count.into())
    };
    query_shards(client, get_count).await
}

async fn query_shards<T, Query: Future<Output = Result<T, ClientError>>>(
    client: &Client,
    query: impl Fn(ShardId) -> Query,
) -> Result<Vec<T>, ClientError> {
    let shards = stream::iter(0..client.get_shard_count());
    shards.map(query).buffered(CONCURRENT_SHARD_COUNT).try_collect().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_open_period_ends_at_a_time_that_every_shard_has_reached() {
        for (clocks, expected) in [([1000, 1200], 1201), ([1000, 16_000], 1000)] {
            let count_events = async |unix_ms| {
                let get_state = |clock_unix_ms| match unix_ms <= clock_unix_ms + 5000 {
                    true => PastState::Final(0),
                    false => PastState::NotReached { clock_unix_ms },
                };
                Ok(clocks.map(get_state).to_vec())
            };
            let present = futures::FutureExt::now_or_never(find_present(count_events));
            assert_eq!(present, Some(Ok(expected)));
        }
    }
}
