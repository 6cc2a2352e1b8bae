//! The file that lists a replica's runs, and ties them to the history that they were built from.

use std::collections::VecDeque;
use std::ops::Range;

use bursa_protocol::wire::{decode_value, encode_value};
use serde::{Deserialize, Serialize};

use super::MergedIndex;
use super::job::remove_files;
use crate::history::HistoryView;
use crate::history::ids::run::{RunFile, RunInfo, get_manifest_name, parse_id_index_name};
use crate::{StorageError, read_file, remove_file_if_present, write_file};

/// A history that restarts from its snapshot is behind its index, by default by up to 250 segments.
pub const DIGEST_COUNT_MAX: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub next_serial: u64,
    /// Every segment below it is in a run or in a gap, or has no id to index.
    pub segment_count: u64,
    /// Of the last segments below `segment_count`. Two histories that agree on a segment agree on
    /// all earlier ones, since they differ in stamps from where they diverged.
    pub digests: VecDeque<u32>,
    pub sets: [StoredSet; 2],
    /// The disk was full when it was loaded.
    #[serde(skip)]
    pub is_unsaved: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct StoredSet {
    pub runs: Vec<RunInfo>,
    pub gaps: Vec<Range<u64>>,
}

impl Manifest {
    pub fn new(index: &MergedIndex, segment_count: u64) -> Self {
        Self {
            next_serial: index.files.next_serial,
            segment_count,
            digests: index.digests.clone(),
            sets: index.sets.each_ref().map(|set| StoredSet {
                runs: set.contents.runs.iter().map(|run| run.info.clone()).collect(),
                gaps: set.contents.gaps.iter().map(|gap| gap.segments.clone()).collect(),
            }),
            is_unsaved: false,
        }
    }

    /// Returns the part of the stored manifest that describes `view`, and removes all other runs.
    pub fn load(view: &HistoryView) -> Result<Self, StorageError> {
        let name = get_manifest_name(view.shard);
        let mut manifest: Self = match read_file(&*view.disk, &name) {
            Ok(payload) => decode_value(&payload).ok().filter(Self::is_valid).unwrap_or_default(),
            Err(error) if error.is_not_found() || error.is_damage() => Self::default(),
            Err(error) => return Err(error),
        };
        if manifest.truncate(view)? {
            match manifest.save(view) {
                // The stored one must not outlive its runs, and a deletion needs no space.
                Err(error) if error.is_disk_full() => {
                    remove_file_if_present(&*view.disk, &name)?;
                    view.disk.sync_directory()?;
                    manifest.is_unsaved = true;
                }
                result => result?,
            }
        }
        let runs = manifest.sets.iter().flat_map(|set| &set.runs);
        let used: Vec<_> = runs.map(|run| RunFile::new(view.shard, run.shape.serial)).collect();
        let mut unused = view.disk.list_files()?;
        unused.retain(|file| {
            parse_id_index_name(file) == Some(view.shard)
                && *file != name
                && used.iter().all(|used| used.name != *file)
        });
        remove_files(view, &mut unused)?;
        Ok(manifest)
    }

    pub fn save(&self, view: &HistoryView) -> Result<(), StorageError> {
        let mut payload = Vec::new();
        encode_value(self, &mut payload);
        // The names of new runs must be durable before the manifest that lists them.
        view.disk.sync_directory()?;
        write_file(&*view.disk, &get_manifest_name(view.shard), &payload)
    }

    /// A new run must not get the name of a listed one.
    fn is_valid(&self) -> bool {
        let mut runs = self.sets.iter().flat_map(|set| &set.runs);
        runs.all(|run| run.is_valid() && run.shape.serial < self.next_serial)
    }

    /// Keeps the longest prefix that is known to be `view`'s too. Returns whether that is less.
    fn truncate(&mut self, view: &HistoryView) -> Result<bool, StorageError> {
        let first = self.segment_count.saturating_sub(self.digests.len() as u64);
        let mut end = 0;
        for number in (first..self.segment_count.min(view.get_segment_count())).rev() {
            let later_count = (view.get_segment_count() - 1 - number) as usize;
            let digest = match view.segments.get_last_digests().nth_back(later_count) {
                Some(digest) => digest,
                None if view.segments.is_lost(&(number..number + 1)) => continue,
                None => view.get_segment(number)?.digest,
            };
            if digest == self.digests[(number - first) as usize] {
                end = number + 1;
                break;
            }
        }
        let clip = |segments: &mut Range<u64>| {
            segments.end = segments.end.min(end);
            !segments.is_empty()
        };
        for set in &mut self.sets {
            set.runs.retain_mut(|run| clip(&mut run.segments));
            set.gaps.retain_mut(clip);
        }
        self.digests.truncate(end.saturating_sub(first) as usize);
        Ok(std::mem::replace(&mut self.segment_count, end) != end)
    }
}
