//! Reads archived objects back, to scrub them and to allow the deletion of local files.

use std::io;
use std::ops::Range;

use bursa_protocol::ShardId;
use bytes::Bytes;

use super::Archive;
use super::objects::HistoryObject;
use super::rebuild::skip_damage;
use crate::history::manifest::Child;
use crate::history::segment::{Segment, get_segment_name, read_segment_copy};
use crate::history::{HistoryOptions, HistoryView, Layout, SegmentInfo};
use crate::{Disk, ObjectDigest, StorageError, get_object, put_object, read_file};

impl HistoryView {
    /// Verifies the object of the archived segment `number`, and those of the nodes that end with
    /// it, so that a pass over all segments reads each object once. Repairs an object from a former
    /// store, or else a segment's from the local file and a node's from its children. Returns the number of bytes read and the
    /// names of the repaired objects. A lost object is no error.
    pub fn verify_archived(&self, number: u64) -> Result<(usize, Vec<String>), StorageError> {
        let archive = self.get_archive()?;
        archive.check_marker()?;
        match self.verify_path(archive, number) {
            Err(error) if self.is_accepted_loss(&error) => {
                // The caller may delete the file of a segment that is lost only with its node.
                let options = HistoryOptions { segment_length: self.layout.segment_length };
                archive.ensure_file_archived(&*self.disk, (self.shard, number), options)?;
                Ok((0, Vec::new()))
            }
            result => result,
        }
    }

    fn verify_path(
        &self,
        archive: &Archive,
        number: u64,
    ) -> Result<(usize, Vec<String>), StorageError> {
        let (mut byte_count, mut repaired_objects) = (0, Vec::new());
        let mut repair_object = |child: &Child, damage| {
            self.upload_again(child).ok().filter(|&is_repaired| is_repaired).ok_or(damage)?;
            repaired_objects.push(child.get_object_name());
            Ok::<_, StorageError>(())
        };
        let path = self.get_path_with(number, &mut repair_object)?;
        assert!(!path.is_empty(), "segment {number} of shard {} is not archived", self.shard);
        for child in path.iter().rev().filter(|child| child.get_segments().end == number + 1) {
            let name = child.get_object_name();
            let contents = match get_object(archive.get_store(), &name) {
                Err(damage @ StorageError::DamagedObject { .. }) => {
                    repair_object(child, damage)?;
                    get_object(archive.get_store(), &name)?
                }
                result => result?,
            };
            byte_count += contents.len();
        }
        Ok((byte_count, repaired_objects))
    }

    /// Fails unless the last evicted event is readable or lost. An older copy of the store has the
    /// marker too, and must not become the only holder of further history.
    pub fn check_evicted_history(&self) -> Result<(), StorageError> {
        let first_local_index = self.layout.get_first_index(self.segments.get_first_local(), 0);
        let Some(index) = first_local_index.checked_sub(1) else { return Ok(()) };
        match self.get_events(index, 1) {
            Err(error) if self.is_accepted_loss(&error) => Ok(()),
            result => result.map(drop),
        }
    }

    fn is_accepted_loss(&self, error: &StorageError) -> bool {
        matches!(error, StorageError::DamagedObject { object, .. } if self.segments.is_lost_object(object))
    }

    /// Returns whether the store shows the objects that [`Self::verify_archived`] would read. It reads
    /// one byte of each.
    pub fn has_archived_objects(&self, number: u64) -> bool {
        let (Ok(archive), Ok(path)) = (self.get_archive(), self.get_path(number)) else {
            return false;
        };
        let children = path.iter().filter(|child| child.get_segments().end == number + 1);
        let names = Vec::from_iter(children.map(Child::get_object_name));
        let ranges = Vec::from_iter(names.iter().map(|name| (name.as_str(), 0..1)));
        archive.get_store().get_ranges(&ranges).iter().all(Result::is_ok)
    }

    /// Succeeds once the archive has the written segment `number` intact, or the local file cannot
    /// complete it. The view need not know that the segment is archived. Returns whether it uploaded.
    pub fn ensure_archived(&self, number: u64) -> Result<bool, StorageError> {
        let archive = self.get_archive()?;
        archive.check_marker()?;
        let Some(segment) = skip_damage(self.get_segment(number))? else { return Ok(false) };
        let object = HistoryObject::Unarchived(segment.clone());
        let is_uploaded = skip_damage(self.read_object(archive.get_store(), &object))?.is_none()
            && self.upload_merged_segment(segment)?;
        if is_uploaded {
            self.read_object(archive.get_store(), &object)?;
        }
        Ok(is_uploaded)
    }

    /// Returns `false` if the object cannot be derived from what this replica can read.
    fn upload_again(&self, child: &Child) -> Result<bool, StorageError> {
        let (archive, name) = (self.get_archive()?, child.get_object_name());
        if let Some(contents) = archive.read_former_stores(|store| get_object(store, &name)) {
            let directory = HistoryObject::Archived(child.clone()).get_directory();
            return put_object(archive.get_store(), &directory, contents).map(|_| true);
        }
        match child {
            Child::Segment(segment, _) => self.upload_merged_segment(segment.clone()),
            Child::Node(info) => {
                let Some(contents) = self.rebuild_node(info)? else { return Ok(false) };
                put_object(archive.get_store(), &info.get_directory(), contents)?;
                Ok(true)
            }
        }
    }

    /// Takes each page from the local file or from the damaged object, whichever has it.
    fn upload_merged_segment(&self, info: SegmentInfo) -> Result<bool, StorageError> {
        let (archive, segment) = (self.get_archive()?, self.describe_segment(info));
        let mut copies = archive.find_copies(&segment).map_err(StorageError::StoreUnavailable)?;
        copies.push(read_segment_copy(&*self.disk, self.shard, segment.info.get_number())?);
        let Some(payload) = segment.merge_copies(&copies) else { return Ok(false) };
        put_object(archive.get_store(), &segment.info.get_directory(), payload.into())?;
        Ok(true)
    }
}

impl Archive {
    /// Like [`HistoryView::ensure_archived`], for a file that no history describes. A damaged file
    /// is of no use, since nothing tells which of its pages are intact.
    pub fn ensure_file_archived(
        &self,
        disk: &dyn Disk,
        (shard, number): (ShardId, u64),
        options: HistoryOptions,
    ) -> Result<bool, StorageError> {
        self.check_marker()?;
        let payload = match read_file(disk, &get_segment_name(shard, number)) {
            Err(error) if error.is_damage() || error.is_not_found() => return Ok(false),
            result => result?,
        };
        let layout = Layout::new(options.segment_length).ok();
        let info = layout.and_then(|it| Segment::recover_info((shard, number), it, &payload));
        let Some(directory) = info.map(|(info, _)| info.get_directory()) else { return Ok(false) };
        let name = ObjectDigest::compute(&payload).get_object_name(&directory);
        let is_missing = skip_damage(get_object(self.get_store(), &name))?.is_none();
        if is_missing {
            put_object(self.get_store(), &directory, payload.into())?;
            get_object(self.get_store(), &name)?;
        }
        Ok(is_missing)
    }

    /// Returns the unverified copies of `segment` in the store. It needs no manifest, so it also
    /// serves a replica whose log has lost the record of the upload.
    pub fn find_copies(&self, segment: &Segment) -> io::Result<Vec<Bytes>> {
        let names = self.store.list(&segment.info.get_directory())?;
        let copies = names.iter().map(|name| self.store.get(name));
        let is_unreadable = |error: &io::Error| error.kind() == io::ErrorKind::InvalidData;
        copies.filter(|copy| !copy.as_ref().is_err_and(is_unreadable)).collect()
    }
}

/// Returns the segment whose verification covers the object `name`.
pub fn parse_object_name(name: &str) -> Option<u64> {
    parse_object_segments(name).map(|segments| segments.end - 1)
}

/// Returns the segments that the object `name` holds or describes.
pub fn parse_object_segments(name: &str) -> Option<Range<u64>> {
    let mut parts = name.split('/');
    let (kind, (first, second)) = (parts.next()?, parts.nth(1)?.split_once('-')?);
    let last: u64 = if kind == "segments" { first } else { second }.parse().ok()?;
    Some(first.parse().ok()?..last.checked_add(1)?)
}
