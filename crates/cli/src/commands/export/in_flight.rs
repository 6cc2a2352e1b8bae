//! The receipts of which a cut has only one half.
//!
//! Receipts are credited in sequence, so two numbers per pair name them. Each shard is cut by its
//! own clock. If the source's is ahead, a cut can have a credit without its debit, and that receipt
//! counts as a negative amount in flight.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;

use bursa_client::Client;
use bursa_protocol::{
    Asset, Event, Record, RecordKind, ShardId, ShardStatus, get_account_name, get_shard,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::cut::{Cut, read_events};
use super::directory::ExportDirectory;
use super::table::{Cell, Column, ColumnType};
use super::{Totals, get_asset_cell};

const COLUMNS: [Column; 11] = [
    ("source_shard", ColumnType::Integer),
    ("destination_shard", ColumnType::Integer),
    ("sequence", ColumnType::Integer),
    ("time", ColumnType::Time),
    ("id", ColumnType::Uuid),
    ("from_account", ColumnType::Integer),
    ("to_account", ColumnType::Integer),
    ("amount", ColumnType::Integer),
    ("from_name", ColumnType::Text),
    ("to_name", ColumnType::Text),
    ("asset", ColumnType::Text),
];

const PAGE_LENGTH: u64 = 8192;
const CONCURRENT_SHARD_COUNT: usize = 16;

/// How many receipts a shard has debited and credited, indexed by the other shard.
pub struct PairSequences {
    debited: Vec<u64>,
    credited: Vec<u64>,
}

/// The side of a receipt that one shard records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Half {
    Debit { destination: ShardId },
    Credit { source: ShardId },
}

impl Half {
    fn from_record(record: &Record, shard_count: usize) -> Option<Self> {
        let get_owner = |account| get_shard(account, shard_count as u32);
        match record.kind {
            RecordKind::Debit => Some(Self::Debit { destination: get_owner(record.to) }),
            RecordKind::Credit => Some(Self::Credit { source: get_owner(record.from) }),
            _ => None,
        }
    }
}

impl PairSequences {
    pub fn new(status: &ShardStatus) -> Self {
        let zeros = vec![0; status.pairs.len() + 1];
        let mut sequences = Self { debited: zeros.clone(), credited: zeros };
        for pair in &status.pairs {
            sequences.debited[pair.peer as usize] = pair.next_send;
            sequences.credited[pair.peer as usize] = pair.next_expected;
        }
        sequences
    }

    /// Moves the record's pair to before it, unless the pair is there already.
    pub fn revert_record(&mut self, record: &Record) {
        let count = match Half::from_record(record, self.debited.len()) {
            Some(Half::Debit { destination }) => &mut self.debited[destination as usize],
            Some(Half::Credit { source }) => &mut self.credited[source as usize],
            None => return,
        };
        *count = record.sequence.min(*count);
    }
}

/// `sequences` are by shard, at `cut`. Adds to the `totals`, which are by asset.
pub async fn write_receipts(
    client: &Client,
    cut: &Cut,
    sequences: &[PairSequences],
    assets: &[Asset],
    totals: &mut [Totals],
    directory: &mut ExportDirectory,
) -> anyhow::Result<()> {
    let mut table = directory.create_table("in_flight", &COLUMNS)?;
    let read_shard = |shard| {
        read_unmatched_events(client, shard, cut.get_end(shard), find_unmatched(sequences, shard))
    };
    let shards = stream::iter(0..client.get_shard_count());
    let mut events_by_shard = pin!(shards.map(read_shard).buffered(CONCURRENT_SHARD_COUNT));
    while let Some(events) = events_by_shard.try_next().await? {
        for Event { stamp, record, .. } in events {
            let sign = if record.kind == RecordKind::Debit { 1 } else { -1 };
            let amount = sign * i128::from(record.amount);
            totals[usize::from(record.get_asset())].in_flight += amount;
            table.write_row([
                Cell::from_integer(client.get_shard(record.from)),
                Cell::from_integer(client.get_shard(record.to)),
                Cell::from_integer(record.sequence),
                Cell::Time(stamp.unix_ms),
                Cell::Uuid(record.id),
                Cell::from_integer(record.from),
                Cell::from_integer(record.to),
                Cell::from_integer(amount),
                get_account_name(record.from).as_deref().into(),
                get_account_name(record.to).as_deref().into(),
                get_asset_cell(assets, record.get_asset()),
            ])?;
        }
    }
    directory.complete_table(table)
}

/// Returns the sequences of the halves that `shard` has, and its peers lack the other half of.
fn find_unmatched(sequences: &[PairSequences], shard: ShardId) -> BTreeMap<Half, Range<u64>> {
    let own = &sequences[shard as usize];
    let ranges = (0..).zip(sequences).flat_map(|(peer, other)| {
        let (own_index, peer_index) = (shard as usize, peer as usize);
        [
            (Half::Debit { destination: peer }, other.credited[own_index]..own.debited[peer_index]),
            (Half::Credit { source: peer }, other.debited[own_index]..own.credited[peer_index]),
        ]
    });
    ranges.filter(|(_, range)| !range.is_empty()).collect()
}

/// Searches backward from `end_index`, as far as the oldest of `unmatched`.
async fn read_unmatched_events(
    client: &Client,
    shard: ShardId,
    mut end_index: u64,
    mut unmatched: BTreeMap<Half, Range<u64>>,
) -> anyhow::Result<Vec<Event>> {
    let (mut found, shard_count) = (Vec::new(), client.get_shard_count() as usize);
    while !unmatched.is_empty() && end_index > 0 {
        let indexes = end_index.saturating_sub(PAGE_LENGTH)..end_index;
        end_index = indexes.start;
        for event in read_events(client, shard, indexes).await?.into_iter().rev() {
            let Some(half) = Half::from_record(&event.record, shard_count) else { continue };
            let Some(range) = unmatched.get(&half) else { continue };
            found.extend(range.contains(&event.record.sequence).then_some(event));
            if event.record.sequence <= range.start {
                unmatched.remove(&half);
            }
        }
    }
    found.reverse();
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_has_the_halves_that_its_peer_lacks() {
        let sequences = [
            PairSequences { debited: vec![0, 7, 4], credited: vec![0, 5, 2] },
            PairSequences { debited: vec![3, 0, 0], credited: vec![6, 0, 0] },
            PairSequences { debited: vec![2, 0, 0], credited: vec![4, 0, 0] },
        ];
        let expected = [(Half::Debit { destination: 1 }, 6..7), (Half::Credit { source: 1 }, 3..5)];
        assert!(find_unmatched(&sequences, 0) == BTreeMap::from(expected));
        assert!((1..3).all(|shard| find_unmatched(&sequences, shard).is_empty()));
    }
}
