//! Copies a whole history to another store and back, for backups.

use std::collections::BTreeMap;

use crate::history::HistoryView;
use crate::history::manifest::{Child, SegmentManifest};
use crate::{ObjectStore, StorageError, copy_object, get_object, write_file};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyReport {
    pub object_count: u64,
    pub byte_count: u64,
}

/// Lists the objects of a directory that need no copy.
type ListPresent<'a> = &'a dyn Fn(&str) -> Result<Vec<String>, StorageError>;

/// By object, the problems that were found in it and below it.
type CopyVerdicts = BTreeMap<String, Vec<String>>;

impl HistoryView {
    /// Copies each segment and manifest node that `destination` lacks, under the name that it has,
    /// or will have, in the archive. The cost follows what is new since the last copy.
    pub fn copy_objects(&self, destination: &dyn ObjectStore) -> Result<CopyReport, StorageError> {
        self.copy_missing_objects(destination, &|directory| list_objects(destination, directory))
    }

    /// Like [`Self::copy_objects`], but compares every object, and replaces a damaged one.
    pub fn copy_and_repair_objects(
        &self,
        destination: &dyn ObjectStore,
    ) -> Result<CopyReport, StorageError> {
        self.copy_missing_objects(destination, &|_| Ok(Vec::new()))
    }

    fn copy_missing_objects(
        &self,
        destination: &dyn ObjectStore,
        list_present: ListPresent,
    ) -> Result<CopyReport, StorageError> {
        let mut report = CopyReport::default();
        for root in self.segments.get_roots() {
            self.copy_subtree(&Child::Node(root.clone()), destination, list_present, &mut report)?;
        }
        for number in self.segments.get_folded_count()..self.get_segment_count() {
            let segment = self.describe_segment(self.get_segment(number)?);
            if let Some(object) = self.segments.find_unfolded_object(number) {
                let child = Child::Segment(segment.info, object);
                self.copy_subtree(&child, destination, list_present, &mut report)?;
            } else if list_present(&segment.info.get_directory())?.is_empty() {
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
        list_present: ListPresent,
        report: &mut CopyReport,
    ) -> Result<(), StorageError> {
        let name = child.get_object_name();
        let (directory, _) = name.rsplit_once('/').expect("the name ends in a digest");
        if list_present(directory)?.contains(&name) {
            return Ok(());
        }
        match child {
            Child::Node(info) => {
                for child in &self.load_nodes(&[info])?[0].children {
                    self.copy_subtree(child, destination, list_present, report)?;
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

    /// Writes the files of the segments that are not archived to the view's disk, and copies the
    /// history to `archive`. Returns a view that reads the other segments from there.
    pub fn download_unarchived_segments(
        &self,
        archive: &dyn ObjectStore,
    ) -> Result<Self, StorageError> {
        let view = self.without_archived_files();
        for segment in view.get_local_segments() {
            let payload = view.download_segment(segment.info.get_number())?;
            write_file(&*view.disk, &segment.info.get_file_name(), &payload)?;
        }
        view.copy_objects(archive)?;
        Ok(view)
    }

    /// Reads every object of the history from the view's archive, except those in `verdicts`, and
    /// describes the damaged or missing ones. Fails only if the store does not answer.
    pub fn verify_copy(&self, verdicts: &mut CopyVerdicts) -> Result<Vec<String>, StorageError> {
        let mut problems = Vec::new();
        for root in self.segments.get_roots() {
            problems.extend(self.verify_subtree(&Child::Node(root.clone()), verdicts)?);
        }
        for number in self.segments.get_folded_count()..self.get_segment_count() {
            let directory = self.get_segment(number)?.get_directory();
            let verify = |_: &mut _| self.download_segment(number).map(|_| Vec::new());
            problems.extend(find_problems(directory, verdicts, verify)?);
        }
        Ok(problems)
    }

    fn verify_subtree(
        &self,
        child: &Child,
        verdicts: &mut CopyVerdicts,
    ) -> Result<Vec<String>, StorageError> {
        let name = child.get_object_name();
        find_problems(name.clone(), verdicts, |verdicts| {
            get_object(self.get_archive()?.get_store(), &name)?;
            let Child::Node(info) = child else { return Ok(Vec::new()) };
            let mut problems = Vec::new();
            for child in &self.load_nodes(&[info])?[0].children {
                problems.extend(self.verify_subtree(child, verdicts)?);
            }
            Ok(problems)
        })
    }
}

impl CopyReport {
    fn add_object(&mut self, byte_count: usize) {
        self.object_count += 1;
        self.byte_count += byte_count as u64;
    }
}

/// Returns the verdict on `name`, from `verify` unless there is one already.
fn find_problems(
    name: String,
    verdicts: &mut CopyVerdicts,
    verify: impl FnOnce(&mut CopyVerdicts) -> Result<Vec<String>, StorageError>,
) -> Result<Vec<String>, StorageError> {
    if let Some(problems) = verdicts.get(&name) {
        return Ok(problems.clone());
    }
    let problems = match verify(verdicts) {
        Err(error @ StorageError::DamagedObject { .. }) => vec![error.to_string()],
        result => result?,
    };
    verdicts.insert(name, problems.clone());
    Ok(problems)
}

fn list_objects(store: &dyn ObjectStore, directory: &str) -> Result<Vec<String>, StorageError> {
    store.list(directory).map_err(StorageError::StoreUnavailable)
}
