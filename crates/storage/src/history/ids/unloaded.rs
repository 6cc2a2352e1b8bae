use crate::StorageError;
use crate::history::key::{IdRange, Probe};
use crate::history::lookup::{SegmentIndex, WrittenCandidates};
use crate::history::segment::IndexInfo;

/// Loading this many entries takes about as long as one uncached lookup on disk.
const ENTRIES_PER_DISK_PROBE: usize = 8192;

/// The id indexes that are only on disk.
#[derive(Default)]
pub struct UnloadedIndexes {
    indexes: Vec<UnloadedIndex>,
    /// Covers all of `indexes`. It is all that a new version 7 id is compared with.
    range: IdRange,
    /// The total in `indexes`, which is passed to a `load` function after the index.
    entry_count: usize,
}

#[derive(Clone, Copy)]
pub struct UnloadedIndex {
    pub index: SegmentIndex,
    pub info: IndexInfo,
    disk_probe_count: usize,
}

impl UnloadedIndexes {
    pub fn add(&mut self, index: SegmentIndex, info: IndexInfo) {
        if info.entry_count > 0 {
            self.indexes.push(UnloadedIndex { index, info, disk_probe_count: 0 });
            self.range.merge(info.id_range);
            self.entry_count += info.entry_count;
        }
    }

    /// Offers the last index to `load`, and returns whether there was one and it was loaded.
    pub fn load_last(
        &mut self,
        load: impl FnOnce(&UnloadedIndex, usize) -> Result<bool, StorageError>,
    ) -> Result<bool, StorageError> {
        let Some(last) = self.indexes.last() else { return Ok(false) };
        let is_loaded = load(last, self.entry_count)?;
        if is_loaded {
            self.remove(self.indexes.len() - 1);
        }
        Ok(is_loaded)
    }

    /// Adds each probe to the `candidates` of each index whose range holds it. But once searching
    /// an index on disk has cost as much as loading it would, it is offered to `load` instead.
    pub fn probe(
        &mut self,
        probes: &[Probe],
        candidates: &mut WrittenCandidates,
        mut load: impl FnMut(&UnloadedIndex, usize) -> Result<bool, StorageError>,
    ) -> Result<(), StorageError> {
        let mut probes = self.range.select(probes);
        if probes.is_empty() {
            return Ok(());
        }
        // Sorting once here spares the search of each index from doing it.
        probes.sort_unstable_by_key(|probe| probe.key.hash);
        let mut batch_range = IdRange::default();
        probes.iter().for_each(|probe| batch_range.insert(probe.key));

        for position in (0..self.indexes.len()).rev() {
            let unloaded = &mut self.indexes[position];
            let IndexInfo { entry_count, id_range } = unloaded.info;
            let selected =
                if id_range.overlaps(batch_range) { id_range.select(&probes) } else { continue };
            unloaded.disk_probe_count += selected.len();
            if selected.is_empty() {
                continue;
            }
            if unloaded.disk_probe_count > entry_count / ENTRIES_PER_DISK_PROBE
                && load(unloaded, self.entry_count)?
            {
                self.remove(position);
            } else {
                candidates.insert(unloaded.index, selected);
            }
        }
        self.range = IdRange::default();
        self.indexes.iter().for_each(|unloaded| self.range.merge(unloaded.info.id_range));
        Ok(())
    }

    fn remove(&mut self, position: usize) {
        self.entry_count -= self.indexes.swap_remove(position).info.entry_count;
    }
}
