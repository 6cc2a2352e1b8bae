//! Copies a whole history to another store and back, for backups.

use crate::history::HistoryView;
use crate::history::manifest::{Child, SegmentManifest};
use crate::{ObjectStore, StorageError, copy_object, get_object, write_file};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyReport {
    pub object_count: u64,
    pub byte_count: u64,
}

impl HistoryView {
    /// Copies each segment and manifest node that `destination` lacks, under the name that it has,
    /// or will have, in the archive. The cost follows what is new since the last copy.
    pub fn copy_objects(&self, destination: &dyn ObjectStore) -> Result<CopyReport, StorageError> {
        let mut report = CopyReport::default();
        for root in self.segments.get_roots() {
            self.copy_subtree(&Child::Node(root.clone()), destination, &mut report)?;
        }
        for number in self.segments.get_folded_count()..self.get_segment_count() {
            let segment = self.describe_segment(self.get_segment(number)?);
            if let Some(object) = self.segments.find_unfolded_object(number) {
                let child = Child::Segment(segment.info, object);
                self.copy_subtree(&child, destination, &mut report)?;
            } else if list_objects(destination, &segment.info.get_directory())?.is_empty() {
                self.upload_segment(destination, number)?;
                report.add_object(segment.get_payload_bytes());
            }
        }
        Ok(report)
    }

    /// Copies a node after its children, so that its presence stands for theirs.
    fn copy_subtree(
        &self,
        child: &Child,
        destination: &dyn ObjectStore,
        report: &mut CopyReport,
    ) -> Result<(), StorageError> {
        let name = child.get_object_name();
        let (directory, _) = name.rsplit_once('/').expect("the name ends in a digest");
        if list_objects(destination, directory)?.contains(&name) {
            return Ok(());
        }
        match child {
            Child::Node(info) => {
                for child in &self.load_nodes(&[info])?[0].children {
                    self.copy_subtree(child, destination, report)?;
                }
            }
            Child::Segment(segment, _) if self.upload_local(destination, segment.get_number()) => {
                report.add_object(self.describe_segment(segment.clone()).get_payload_bytes());
                return Ok(());
            }
            Child::Segment(..) => {}
        }
        report.add_object(copy_object(self.get_archive()?.get_store(), destination, &name)?);
        Ok(())
    }

    /// Returns whether the segment was local and intact, which spares a download.
    fn upload_local(&self, destination: &dyn ObjectStore, number: u64) -> bool {
        number >= self.segments.get_first_local()
            && self.upload_segment(destination, number).is_ok()
    }

    /// Returns the verified payload of segment `number` from the view's archive, which may be the
    /// destination of [`Self::copy_objects`].
    pub fn download_segment(&self, number: u64) -> Result<bytes::Bytes, StorageError> {
        let store = self.get_archive()?.get_store();
        let name = match self.get_path(number)?.pop() {
            Some(child) => child.get_object_name(),
            None => {
                let directory = self.get_segment(number)?.get_directory();
                let missing = || StorageError::damaged_object(&directory, "the object is missing");
                list_objects(store, &directory)?.pop().ok_or_else(missing)?
            }
        };
        get_object(store, &name)
    }

    /// Writes the file of every segment to the view's disk, and returns a view that needs no
    /// archive.
    pub fn download_segments(&self) -> Result<Self, StorageError> {
        let mut manifest = SegmentManifest::default();
        for number in 0..self.get_segment_count() {
            let segment = self.get_segment(number)?;
            write_file(&*self.disk, &segment.get_file_name(), &self.download_segment(number)?)?;
            manifest.push(segment);
        }
        Ok(Self { segments: manifest, archive: None, ..self.clone() })
    }
}

impl CopyReport {
    fn add_object(&mut self, byte_count: usize) {
        self.object_count += 1;
        self.byte_count += byte_count as u64;
    }
}

fn list_objects(store: &dyn ObjectStore, directory: &str) -> Result<Vec<String>, StorageError> {
    store.list(directory).map_err(StorageError::StoreUnavailable)
}
