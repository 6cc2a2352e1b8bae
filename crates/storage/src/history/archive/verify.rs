//! Reads archived objects back, to scrub them and to allow the deletion of local files.

use std::io;

use bytes::Bytes;

use super::Archive;
use crate::history::HistoryView;
use crate::history::manifest::Child;
use crate::history::segment::Segment;
use crate::{StorageError, get_object};

impl HistoryView {
    /// Verifies the object of the archived segment `number`, and those of the nodes that end with
    /// it, so that a pass over all segments reads each object once. Repairs a segment's object from
    /// the local file, and a node's from its children. Returns the number of bytes read and the
    /// names of the repaired objects.
    pub fn verify_archived(&self, number: u64) -> Result<(usize, Vec<String>), StorageError> {
        let archive = self.get_archive()?;
        archive.check_marker()?;
        let (mut byte_count, mut repaired_objects) = (0, Vec::new());
        let path = self.get_path(number)?;
        assert!(!path.is_empty(), "segment {number} of shard {} is not archived", self.shard);
        for child in path.iter().rev().filter(|child| child.get_segments().end == number + 1) {
            let name = child.get_object_name();
            let contents = match get_object(archive.get_store(), &name) {
                Err(damage @ StorageError::DamagedObject { .. }) => {
                    self.upload_again(child).map_err(|_| damage)?;
                    repaired_objects.push(name.clone());
                    get_object(archive.get_store(), &name)?
                }
                result => result?,
            };
            byte_count += contents.len();
        }
        Ok((byte_count, repaired_objects))
    }

    fn upload_again(&self, child: &Child) -> Result<(), StorageError> {
        match child {
            Child::Segment(segment, _) => {
                self.upload_segment(self.get_archive()?.get_store(), segment.get_number()).map(drop)
            }
            Child::Node(info) => {
                self.upload_node(self.load_nodes(&[info])?[0].children.clone()).map(drop)
            }
        }
    }
}

impl Archive {
    /// Returns the unverified copies of `segment` in the store. It needs no manifest, so it also
    /// serves a replica whose log has lost the record of the upload.
    pub fn find_copies(&self, segment: &Segment) -> io::Result<Vec<Bytes>> {
        let names = self.store.list(&segment.info.get_directory())?;
        names.iter().map(|name| self.store.get(name)).collect()
    }
}

/// Returns the segment whose verification covers the object `name`.
pub fn parse_object_name(name: &str) -> Option<u64> {
    let mut parts = name.split('/');
    let (kind, (first, second)) = (parts.next()?, parts.nth(1)?.split_once('-')?);
    if kind == "segments" { first.parse().ok() } else { second.parse().ok() }
}
