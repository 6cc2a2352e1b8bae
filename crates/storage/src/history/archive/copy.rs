//! Copies a whole history to another store and back, for backups and for a move of the archive.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bursa_protocol::ObjectCheck;
use bytes::Bytes;

use super::objects::HistoryObject;
use crate::history::manifest::{Child, SegmentManifest};
use crate::history::{HistoryView, SegmentInfo};
use crate::{ObjectStore, StorageError, list_objects, put_object, write_file};

/// What a copy has written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyReport {
    pub object_count: u64,
    pub byte_count: u64,
}

/// By path, each segment that has been read, and its damage if it has any.
pub type SegmentVerdicts = BTreeMap<String, Option<String>>;

/// The segments of an object that has no intact copy, and its damage.
type CopyFailure = (Range<u64>, StorageError);

impl HistoryView {
    /// [`Self::copy_objects_with_check`] with [`ObjectCheck::Digest`].
    pub fn copy_objects(&self, destination: &dyn ObjectStore) -> Result<CopyReport, StorageError> {
        self.copy_objects_with_check(destination, ObjectCheck::Digest)
    }

    /// Makes `destination` hold every segment and manifest node, under the name that it has, or will
    /// have, in the archive. Writes only the objects that fail `check`, and reads each one back.
    ///
    /// [`StorageError::DamagedObject`] means that neither store has that object intact, and that it is
    /// not lost. The other objects are copied first, since a repair may have to accept that loss.
    pub fn copy_objects_with_check(
        &self,
        destination: &dyn ObjectStore,
        check: ObjectCheck,
    ) -> Result<CopyReport, StorageError> {
        let (report, failures) = self.copy_intact_objects(destination, check)?;
        let mut failures = failures.into_iter();
        match failures.find(|(segments, _)| !self.segments.is_lost(segments)) {
            Some((_, error)) => Err(error),
            None => Ok(report),
        }
    }

    /// Completes `destination` as far as possible, and returns the archived segments that it still
    /// lacks, or whose node it lacks. Unless `accepts_loss`, they must be lost already.
    pub fn find_lost_segments(
        &self,
        destination: &dyn ObjectStore,
        accepts_loss: bool,
    ) -> Result<Vec<Range<u64>>, StorageError> {
        let (mut view, mut ranges) = (self.clone(), Vec::<Range<u64>>::new());
        // The segments of a lost node may have returned.
        view.segments.lost_segments = Default::default();
        for (segments, error) in view.copy_intact_objects(destination, ObjectCheck::Digest)?.1 {
            let is_acceptable = accepts_loss && segments.end <= self.segments.get_archived_count();
            if !is_acceptable && !self.segments.is_lost(&segments) {
                return Err(error);
            }
            match ranges.last_mut() {
                Some(last) if last.end >= segments.start => last.end = last.end.max(segments.end),
                _ => ranges.push(segments),
            }
        }
        Ok(ranges)
    }

    fn copy_intact_objects(
        &self,
        destination: &dyn ObjectStore,
        check: ObjectCheck,
    ) -> Result<(CopyReport, Vec<CopyFailure>), StorageError> {
        let listed_names = match check {
            ObjectCheck::Digest => Vec::new(),
            ObjectCheck::Presence => {
                list_objects(destination, &format!("segments/{:04}", self.shard))?
            }
        };
        let is_listed = |path: String| {
            let index = listed_names.partition_point(|name| *name < path);
            listed_names.get(index).is_some_and(|name| name.starts_with(&path))
        };
        let (mut report, mut failures) = (CopyReport::default(), Vec::new());
        let mut copy_object = |object: &HistoryObject| {
            if is_listed(object.get_path()) {
                return Ok(None);
            }
            match self.read_object(destination, object) {
                Err(StorageError::DamagedObject { .. }) => {}
                result => return result.map(Some),
            }
            let contents = match self.read_source_object(object) {
                Err(error) if error.is_object_damage() || error.is_damage() => {
                    failures.push((object.get_segments(), error));
                    return Ok(None);
                }
                result => result?,
            };
            report.object_count += 1;
            report.byte_count += contents.len() as u64;
            put_object(destination, &object.get_directory(), contents)?;
            self.read_object(destination, object).map(Some).map_err(|error| {
                let message = format!("it does not return what was written: {error}");
                StorageError::StoreUnavailable(io::Error::other(message))
            })
        };
        self.visit_objects(|object| {
            let contents = copy_object(object)?;
            // A later repair can rebuild the node only from all of its segments.
            if contents.is_none() && object.as_segment().is_none() {
                for local in object.get_segments().filter_map(|it| self.find_local_segment(it)) {
                    copy_object(&HistoryObject::Unarchived(local.info))?;
                }
            }
            Ok(contents)
        })?;
        // The log can show that a segment is archived before this replica has written it.
        for number in self.get_segment_count()..self.segments.get_archived_count() {
            if let Some(digest) = self.segments.find_unfolded_object(number) {
                let (segment, _) = self.encode_unwritten_segment(number).ok_or_else(|| {
                    io::Error::other(format!(
                        "the archived segment {number} is neither written nor in memory"
                    ))
                })?;
                copy_object(&HistoryObject::Archived(Child::Segment(segment, digest)))?;
            }
        }
        Ok((report, failures))
    }

    /// Prefers the local copy, which spares a download. A segment that is unarchived in this view
    /// may have been archived and evicted since the view was taken.
    pub(super) fn read_source_object(&self, object: &HistoryObject) -> Result<Bytes, StorageError> {
        let number = object.as_segment().map(SegmentInfo::get_number);
        if let Some((_, payload)) = number.and_then(|it| self.encode_unwritten_segment(it)) {
            return Ok(payload);
        }
        let local_segment = number.and_then(|number| self.find_local_segment(number));
        let local_error = match local_segment.map(|segment| segment.read_payload(&*self.disk)) {
            Some(Ok(payload)) => return Ok(payload.into()),
            result => result.and_then(Result::err),
        };
        let archived = self.get_archive().and_then(|archive| {
            self.read_object(archive.get_store(), object).or_else(|error| {
                let contents = archive.read_former_stores(|store| self.read_object(store, object));
                contents.ok_or_else(|| archive.classify_error(error))
            })
        });
        match (archived, object) {
            (Err(error), HistoryObject::Archived(Child::Node(info)))
                if error.is_object_damage() =>
            {
                self.rebuild_node(info)?.ok_or(error)
            }
            // The replica can repair its own file from a peer.
            (result, _) => result.map_err(|error| local_error.unwrap_or(error)),
        }
    }

    /// Writes the file of every segment to the view's disk, and returns a view that needs no
    /// archive. The view's archive may be the destination of [`Self::copy_objects`].
    pub fn download_segments(&self) -> Result<Self, StorageError> {
        let (store, mut manifest) = (self.get_archive()?.get_store(), SegmentManifest::default());
        self.visit_objects(|object| {
            let contents = self.read_object(store, object)?;
            // The tree can also have segments that this view holds in memory.
            if let Some(segment) = object.as_segment()
                && segment.get_number() < self.get_segment_count()
            {
                write_file(&*self.disk, &segment.get_file_name(), &contents)?;
                manifest.push(segment.clone());
            }
            Ok(Some(contents))
        })?;
        Ok(Self { segments: manifest, archive: None, ..self.clone() })
    }

    /// Writes the files of the segments that are not archived to the view's disk, and copies the
    /// history to `archive`. Returns a view that reads the other segments from there.
    pub fn download_unarchived_segments(
        &self,
        archive: &dyn ObjectStore,
    ) -> Result<Self, StorageError> {
        let (store, view) = (self.get_archive()?.get_store(), self.without_archived_files());
        for segment in view.get_local_segments() {
            let file_name = segment.info.get_file_name();
            let payload = view.read_object(store, &HistoryObject::Unarchived(segment.info))?;
            write_file(&*view.disk, &file_name, &payload)?;
        }
        view.copy_objects(archive)?;
        Ok(view)
    }

    /// Reads every object of the history from the view's archive, except the segments in `verdicts`,
    /// and describes the damaged or missing ones that are not lost. Fails only if the store does not answer.
    pub fn verify_copy(&self, verdicts: &mut SegmentVerdicts) -> Result<Vec<String>, StorageError> {
        let (store, mut problems) = (self.get_archive()?.get_store(), Vec::new());
        self.visit_objects(|object| {
            let is_required = !self.segments.is_lost(&object.get_segments());
            if let Some(verdict) = verdicts.get(&object.get_path()) {
                problems.extend(verdict.clone().filter(|_| is_required));
                return Ok(None);
            }
            let (contents, problem) = match self.read_object(store, object) {
                Err(error @ StorageError::DamagedObject { .. }) => (None, Some(error.to_string())),
                result => (Some(result?), None),
            };
            if object.as_segment().is_some() {
                verdicts.insert(object.get_path(), problem.clone());
            }
            problems.extend(problem.filter(|_| is_required));
            Ok(contents)
        })?;
        Ok(problems)
    }
}
