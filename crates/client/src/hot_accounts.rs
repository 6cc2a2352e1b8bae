//! Estimates the busiest shards' heaviest payers and payees from samples of their newest events.
//!
//! Nothing is counted on the path of a transfer, so this costs nothing while nobody asks. See
//! journal/dashboard.md.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use bursa_protocol::{AccountId, Event, RecordKind, ShardId, ops};
use foldhash::HashMap;
use futures::future::{join_all, try_join_all};

use crate::{Client, ClientError};

/// A viewer that samples this often costs the nodes less than 1% of their CPU time on payday.
pub const HOT_ACCOUNTS_INTERVAL: Duration = Duration::from_secs(4);

const SAMPLED_SHARD_COUNT_MAX: usize = 64;
const SAMPLED_SECONDS: f64 = 3.0;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

/// One request's records are adjacent, so a sample is many short windows.
const WINDOW_LENGTH: u64 = 128;
const WINDOW_COUNT_MAX: u64 = 32;
/// Beyond the first two, a window is read per this many events, so the cost follows the load.
const EVENTS_PER_WINDOW: u64 = 4096;

const ACCOUNT_COUNT_MAX: usize = 3;
/// An account with fewer records in the sample may be there by chance.
const RECORD_COUNT_MIN: usize = 4;

/// Each list starts with the heaviest.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct HotAccounts {
    pub shard: ShardId,
    /// By their transfers, including rejected ones.
    pub payers: Vec<HotAccount>,
    pub payees: Vec<HotAccount>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HotAccount {
    pub account: AccountId,
    pub transfers_per_second: f64,
    /// Of the shard's debits or credits, from 0 to 1.
    pub share: f64,
}

impl Client {
    /// `record_rates` has each shard's transfer records per second. Returns the 64 busiest shards,
    /// busiest first, without those that are idle or do not answer.
    pub async fn sample_hot_accounts(
        &self,
        record_rates: impl IntoIterator<Item = (ShardId, f64)>,
    ) -> Vec<HotAccounts> {
        let mut rates = Vec::from_iter(record_rates.into_iter().filter(|&(_, rate)| rate > 0.0));
        rates.sort_by(|left, right| right.1.total_cmp(&left.1));
        rates.truncate(SAMPLED_SHARD_COUNT_MAX);
        let client = &self.with_timeout(SAMPLE_TIMEOUT);
        let samples = rates.into_iter().map(|(shard, rate)| async move {
            let events = client.read_sample(shard, (rate * SAMPLED_SECONDS) as u64).await;
            events.map(|events| rank_accounts(shard, &events, rate))
        });
        join_all(samples).await.into_iter().flatten().collect()
    }

    async fn read_sample(&self, shard: ShardId, span: u64) -> Result<Vec<Event>, ClientError> {
        let head = ops::history::GetFeedHead { known_event_count: 0, wait_ms: 0 };
        let end = self.call(shard, head).await?.event_count;
        let read_window =
            |Range { start, end }| self.get_events(shard, start, (end - start) as u32);
        let mut windows = select_windows(end.saturating_sub(span)..end);
        windows.extend(windows.last().map(|_| end - 1..end));
        Ok(keep_recent_events(try_join_all(windows.into_iter().map(read_window)).await?.concat()))
    }
}

/// Removes the last of `events`, which is the shard's newest, and those that are much older. After a
/// pause, the newest few events reach back to accounts that are idle now.
fn keep_recent_events(mut events: Vec<Event>) -> Vec<Event> {
    let newest_ms = events.pop().map_or(0, |event| event.stamp.unix_ms);
    let start_ms = newest_ms.saturating_sub((SAMPLED_SECONDS * 1000.0) as u64);
    events.retain(|event| event.stamp.unix_ms >= start_ms);
    events
}

/// Divides `span` equally, and returns a window at a random offset in each part.
fn select_windows(span: Range<u64>) -> Vec<Range<u64>> {
    let length = span.end - span.start;
    let count = (length / EVENTS_PER_WINDOW).clamp(2, WINDOW_COUNT_MAX);
    let part_length = length / count;
    if part_length <= WINDOW_LENGTH {
        return Vec::from_iter((length > 0).then_some(span));
    }
    let select_window = |part| {
        let offset = rand::random_range(0..=part_length - WINDOW_LENGTH);
        let start = span.start + part * part_length + offset;
        start..start + WINDOW_LENGTH
    };
    (0..count).map(select_window).collect()
}

fn rank_accounts(shard: ShardId, events: &[Event], records_per_second: f64) -> HotAccounts {
    let (mut payers, mut payees, mut record_count) = (Vec::new(), Vec::new(), 0);
    for Event { record, .. } in events {
        let (payer, payee) = match record.kind {
            RecordKind::Local => (Some(record.from), Some(record.to)),
            RecordKind::Debit | RecordKind::Rejected(_) => (Some(record.from), None),
            RecordKind::Credit => (None, Some(record.to)),
            _ => continue,
        };
        payers.extend(payer);
        payees.extend(payee);
        record_count += 1;
    }
    let find_heaviest = |accounts: Vec<AccountId>| {
        let mut counts = HashMap::<_, usize>::default();
        accounts.iter().for_each(|&account| *counts.entry(account).or_default() += 1);
        let mut counts = Vec::from_iter(counts.into_iter().filter(|it| it.1 >= RECORD_COUNT_MIN));
        counts.sort_unstable_by_key(|&(account, count)| (Reverse(count), account));
        let create_entry = |(account, count)| HotAccount {
            account,
            transfers_per_second: records_per_second * count as f64 / f64::from(record_count),
            share: count as f64 / accounts.len() as f64,
        };
        counts.into_iter().take(ACCOUNT_COUNT_MAX).map(create_entry).collect()
    };
    HotAccounts { shard, payers: find_heaviest(payers), payees: find_heaviest(payees) }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{Details, Record, RejectReason, Stamp};

    use super::*;

    #[test]
    fn windows_are_disjoint_within_their_span_and_bounded() {
        for (length, expected_count) in [(0, 0), (1, 1), (257, 1), (258, 2), (1 << 40, 32)] {
            let windows = select_windows(7..7 + length);
            assert_eq!(windows.len(), expected_count, "{length} events");
            assert!(windows.windows(2).all(|pair| pair[0].end <= pair[1].start));
            assert!(windows.iter().all(|it| 7 <= it.start && it.end <= 7 + length));
        }
    }

    #[test]
    fn a_sample_omits_the_events_before_a_pause() {
        let events = [1_000, 1_001, 57_000, 60_000, 60_000].map(|unix_ms| Event {
            index: 0,
            stamp: Stamp { unix_ms, ..Stamp::default() },
            record: Record::new(RecordKind::Credit, 1, 2),
            details: Details::NONE,
        });
        assert_eq!(keep_recent_events(events.to_vec()), events[2..4]);
    }

    #[test]
    fn payers_and_payees_are_ranked_by_their_own_side_of_each_record() {
        let records = [
            (RecordKind::Debit, 1, 9, 10),
            (RecordKind::Local, 2, 3, 5),
            (RecordKind::Rejected(RejectReason::InsufficientFunds), 2, 9, 7),
            (RecordKind::Debit, 4, 9, 3),
            (RecordKind::Credit, 9, 3, 15),
            (RecordKind::Frozen, 9, 9, 50),
        ];
        let events = Vec::from_iter(records.into_iter().flat_map(|(kind, from, to, count)| {
            let (stamp, record) = (Stamp::default(), Record::new(kind, from, to));
            vec![Event { index: 0, stamp, record, details: Details::NONE }; count]
        }));
        let create_entry = |(account, transfers_per_second, share)| HotAccount {
            account,
            transfers_per_second,
            share,
        };
        let HotAccounts { payers, payees, .. } = rank_accounts(0, &events, 400.0);
        assert_eq!(payers, [(2, 120.0, 0.48), (1, 100.0, 0.4)].map(create_entry));
        assert_eq!(payees, [(3, 200.0, 1.0)].map(create_entry));
    }
}
