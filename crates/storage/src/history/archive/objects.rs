//! The objects that make up a history in a store, and the walk over them.

use std::ops::Range;

use bytes::Bytes;

use crate::history::manifest::{Child, Node};
use crate::history::{HistoryView, SegmentInfo};
use crate::{ObjectStore, StorageError, get_object, list_objects};

pub(super) enum HistoryObject {
    /// The manifest has its name.
    Archived(Child),
    /// Only its directory is known, since the name is the digest of its payload.
    Unarchived(SegmentInfo),
}

impl HistoryObject {
    /// Returns the object's name, or its directory if it is not archived.
    pub fn get_path(&self) -> String {
        match self {
            Self::Archived(child) => child.get_object_name(),
            Self::Unarchived(segment) => segment.get_directory(),
        }
    }

    pub fn get_directory(&self) -> String {
        match self {
            Self::Archived(Child::Node(info)) => info.get_directory(),
            Self::Archived(Child::Segment(segment, _)) | Self::Unarchived(segment) => {
                segment.get_directory()
            }
        }
    }

    pub fn get_segments(&self) -> Range<u64> {
        match self {
            Self::Archived(child) => child.get_segments(),
            Self::Unarchived(segment) => segment.get_number()..segment.get_number() + 1,
        }
    }

    /// Returns `None` for a node of the manifest.
    pub fn as_segment(&self) -> Option<&SegmentInfo> {
        match self {
            Self::Archived(Child::Node(_)) => None,
            Self::Archived(Child::Segment(segment, _)) | Self::Unarchived(segment) => Some(segment),
        }
    }
}

impl HistoryView {
    /// Visits every object, oldest first, and each node before its children. `visit` returns the
    /// verified contents of a node, or `None` to skip its children. Its result for a segment is unused.
    pub(super) fn visit_objects(
        &self,
        mut visit: impl FnMut(&HistoryObject) -> Result<Option<Bytes>, StorageError>,
    ) -> Result<(), StorageError> {
        let roots = self.segments.get_roots().iter().cloned().map(Child::Node);
        let mut pending = Vec::from_iter(roots.map(HistoryObject::Archived));
        for number in self.segments.get_folded_count()..self.get_segment_count() {
            let segment = self.get_segment(number)?;
            pending.push(match self.segments.find_unfolded_object(number) {
                Some(digest) => HistoryObject::Archived(Child::Segment(segment, digest)),
                None => HistoryObject::Unarchived(segment),
            });
        }
        pending.reverse();
        while let Some(object) = pending.pop() {
            if let (Some(contents), HistoryObject::Archived(Child::Node(info))) =
                (visit(&object)?, &object)
            {
                let header = contents.get(info.header.start as usize..info.header.end as usize);
                let node = Node::decode(info, header.unwrap_or_default(), self.layout)
                    .map_err(|error| StorageError::damaged_object(&object.get_path(), error))?;
                pending.extend(node.children.into_iter().rev().map(HistoryObject::Archived));
            }
        }
        Ok(())
    }

    /// Returns the verified contents of `object` in `store`.
    pub(super) fn read_object(
        &self,
        store: &dyn ObjectStore,
        object: &HistoryObject,
    ) -> Result<Bytes, StorageError> {
        let path = object.get_path();
        let HistoryObject::Unarchived(segment) = object else { return get_object(store, &path) };
        let segment = self.describe_segment(segment.clone());
        let mut damage = StorageError::damaged_object(&path, "the object is missing");
        for name in list_objects(store, &path)? {
            match get_object(store, &name) {
                Ok(payload) if segment.is_intact(&payload) => return Ok(payload),
                Ok(_) => {}
                Err(error @ StorageError::DamagedObject { .. }) => damage = error,
                Err(error) => return Err(error),
            }
        }
        Err(damage)
    }
}
