//! Id tables that are partitioned by the time in the id, not by the time of its event. A lookup
//! therefore costs the same however late or out of order the id is.

use std::ops::{Range, RangeInclusive};

use super::table::{IdTable, LookupBatch};
use crate::history::key::{IdKey, Probe};

/// A partition has the ids of 64 ms, which on the busiest shard is about a core's cache.
const PARTITION_SHIFT: u32 = 6;

/// How many partitions a batch of lookups remembers the tables of.
const MEMO_LENGTH: usize = 16;

#[derive(Default)]
pub struct Partitions {
    /// Sorted by partition. Most partitions have one table, and only the last takes new ids.
    tables: Vec<PartitionTable>,
    bytes: usize,
}

struct PartitionTable {
    partition: u64,
    table: IdTable,
}

#[inline]
pub fn get_partition(unix_ms: u64) -> u64 {
    unix_ms >> PARTITION_SHIFT
}

/// Returns the first time after the partition of `unix_ms`.
pub fn get_partition_end(unix_ms: u64) -> u64 {
    (get_partition(unix_ms) + 1) << PARTITION_SHIFT
}

impl Partitions {
    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// Returns each table with the end of its partition, oldest first.
    pub fn get_tables(&self) -> impl DoubleEndedIterator<Item = (u64, &IdTable)> {
        self.tables.iter().map(|entry| ((entry.partition + 1) << PARTITION_SHIFT, &entry.table))
    }

    /// Whether an id with one of `times` may be in a block before `event`.
    pub fn has_block_before(&self, times: RangeInclusive<u64>, event: u64) -> bool {
        let start = self.count_tables_before(get_partition(*times.start()));
        let tables = self.tables[start..].iter();
        (tables.take_while(|entry| entry.partition <= get_partition(*times.end())))
            .any(|entry| entry.table.has_block_before(event))
    }

    /// Adds `keys`, which it reorders.
    pub fn insert_keys(&mut self, keys: &mut [IdKey], block: u64) {
        let get_key = |key: &IdKey| get_partition(key.unix_ms);
        keys.sort_unstable_by_key(get_key);
        let runs = keys.chunk_by(|left, right| get_key(left) == get_key(right));
        // The runs are in order, so a new table does not move the tables of earlier runs.
        let prepare = |run: &'_ [IdKey]| {
            let index = self.prepare_table(get_key(&run[0]), run.len(), block);
            run.iter().for_each(|key| self.tables[index].table.prefetch(key.hash));
            (index, run.len())
        };
        let mut keys = &*keys;
        for (index, length) in Vec::from_iter(runs.map(prepare)) {
            let run = keys.split_off(..length).expect("the runs cover the keys");
            self.insert_hashes_at(index, run.iter().map(|key| key.hash), block);
        }
    }

    /// Adds `hashes`, whose ids are all in the partition of `unix_ms`.
    pub fn insert_hashes(&mut self, unix_ms: u64, hashes: &[u64], block: u64) {
        let index = self.prepare_table(get_partition(unix_ms), hashes.len(), block);
        hashes.iter().for_each(|&hash| self.tables[index].table.prefetch(hash));
        self.insert_hashes_at(index, hashes.iter().copied(), block);
    }

    /// Looks each probe up in those tables of its partition that are `is_relevant`.
    pub fn add_lookups<'a>(
        &'a self,
        probes: &[Probe],
        is_relevant: impl Fn(&IdTable) -> bool,
        batch: &mut LookupBatch<'a>,
    ) {
        let mut memo: [(u64, &[PartitionTable]); MEMO_LENGTH] = [(u64::MAX, &[]); MEMO_LENGTH];
        for probe in probes {
            let partition = get_partition(probe.key.unix_ms);
            let (known_partition, tables) = &mut memo[partition as usize % MEMO_LENGTH];
            if *known_partition != partition {
                (*known_partition, *tables) =
                    (partition, &self.tables[self.find_tables(partition)]);
            }
            for entry in tables.iter().filter(|entry| is_relevant(&entry.table)) {
                batch.add_lookup(&entry.table, probe);
            }
        }
    }

    /// Removes and returns the tables of the partitions that end at or before `end_ms`.
    pub fn remove_tables(&mut self, end_ms: u64) -> Vec<IdTable> {
        let count = self.count_tables_before(get_partition(end_ms));
        let removed = Vec::from_iter(self.tables.drain(..count).map(|entry| entry.table));
        self.bytes -= removed.iter().map(IdTable::get_bytes).sum::<usize>();
        removed
    }

    fn insert_hashes_at(
        &mut self,
        index: usize,
        hashes: impl ExactSizeIterator<Item = u64>,
        block: u64,
    ) {
        let table = &mut self.tables[index].table;
        self.bytes -= table.get_bytes();
        table.insert(hashes, block);
        self.bytes += table.get_bytes();
    }

    /// Returns the index of a table of `partition` that can take `id_count` ids.
    fn prepare_table(&mut self, partition: u64, id_count: usize, block: u64) -> usize {
        let own = self.find_tables(partition);
        let last = self.tables[own.clone()].last().map(|entry| &entry.table);
        if last.is_some_and(|table| table.has_capacity(id_count)) {
            return own.end - 1;
        }
        // The previous partition may still be filling, so the one before it predicts too.
        let predicted = (1..=2).map(|distance| self.count_ids(partition.saturating_sub(distance)));
        let doubled = 2 * last.map_or(0, IdTable::get_length);
        let expected_length = predicted.fold(id_count.max(doubled), usize::max);
        let table = IdTable::new(expected_length, block);
        self.bytes += table.get_bytes();
        self.tables.insert(own.end, PartitionTable { partition, table });
        own.end
    }

    fn count_ids(&self, partition: u64) -> usize {
        self.tables[self.find_tables(partition)].iter().map(|entry| entry.table.get_length()).sum()
    }

    fn find_tables(&self, partition: u64) -> Range<usize> {
        let start = self.count_tables_before(partition);
        let own = self.tables[start..].iter().take_while(|entry| entry.partition == partition);
        start..start + own.count()
    }

    fn count_tables_before(&self, partition: u64) -> usize {
        self.tables.partition_point(|entry| entry.partition < partition)
    }
}
