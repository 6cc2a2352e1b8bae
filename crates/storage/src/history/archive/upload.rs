//! Uploads segments, and builds the nodes of the manifest's tree over them.

use bursa_protocol::{AccountId, RecordBatch};

use super::Archive;
use crate::history::HistoryView;
use crate::history::SegmentInfo;
use crate::history::key::get_changed_accounts;
use crate::history::manifest::{
    AccountCollector, AccountEntry, Child, ManifestUpdate, Node, NodeInfo, Upload,
};
use crate::history::segment::{SegmentReader, Source, visit_blocks};
use crate::{ObjectDigest, OpenMode, StorageError, get_object, put_object};

impl HistoryView {
    /// Uploads the next segments or the next node, and returns the update for the log to commit.
    pub fn upload_next(&self, now_unix_ms: u64) -> Result<Option<ManifestUpdate>, StorageError> {
        let archive = self.get_archive()?;
        archive.check_marker()?;
        Ok(Some(match self.segments.get_next_upload(now_unix_ms) {
            None => return Ok(None),
            Some(Upload::Node(children)) => ManifestUpdate::Fold(self.upload_node(children)?),
            Some(Upload::Segments(numbers)) => {
                let (first_segment, mut objects) = (numbers.start, Vec::new());
                for number in numbers {
                    match self.upload_segment(archive, number) {
                        Ok(object) => objects.push(object),
                        Err(error) if objects.is_empty() => return Err(error),
                        // The progress is kept, and the next call meets the error again.
                        Err(_) => break,
                    }
                }
                ManifestUpdate::AddSegments { first_segment, objects }
            }
        }))
    }

    /// Uploads the verified file of segment `number`.
    fn upload_segment(&self, archive: &Archive, number: u64) -> Result<ObjectDigest, StorageError> {
        let segment = self.describe_segment(self.get_segment(number)?);
        let (directory, payload) =
            (segment.info.get_directory(), segment.read_payload(&*self.disk)?);
        let digest = put_object(archive.get_store(), &directory, payload.into())?;
        archive.write_owner_record(&directory).map(|()| digest)
    }

    /// The same intact children always give the same object.
    pub(super) fn upload_node(&self, children: Vec<Child>) -> Result<NodeInfo, StorageError> {
        let (accounts, unindexed_children) = self.collect_accounts(&children)?;
        let (info, contents) = Node::encode(self.shard, children, &accounts, unindexed_children);
        put_object(self.get_archive()?.get_store(), &info.get_directory(), contents.into())?;
        Ok(info)
    }

    /// Returns the account index of `children`, and a bit for each child that it does not cover. A
    /// damaged child is left out, since every later upload would otherwise wait for its repair.
    pub(super) fn collect_accounts(
        &self,
        children: &[Child],
    ) -> Result<(Vec<AccountEntry>, u16), StorageError> {
        let mut accounts = AccountCollector::new(self.shard, self.open_block.get_shard_count());
        let mut unindexed_children = 0;
        for (index, child) in children.iter().enumerate() {
            let is_indexed =
                match self.visit_accounts(child, |account| accounts.add_account(account, index)) {
                    Err(error) if error.is_object_damage() => false,
                    result => result?,
                };
            unindexed_children |= u16::from(!is_indexed) << index;
        }
        Ok((accounts.into_entries(), unindexed_children))
    }

    /// Visits each account whose balance `child` changed, at least once. Returns `false` if `child`
    /// does not list them all. Reads no parent of `child`, which may be the node that is being rebuilt.
    fn visit_accounts(
        &self,
        child: &Child,
        mut visit: impl FnMut(AccountId),
    ) -> Result<bool, StorageError> {
        let archive = self.archive.clone().ok_or(StorageError::Archived)?;
        let name = child.get_object_name();
        match child {
            Child::Segment(segment, _) => {
                let file_name = segment.get_file_name();
                let file = self.disk.open_file(&file_name, OpenMode::Cached);
                let local = file.map(|file| Source::File { name: file_name, file });
                if !local
                    .is_ok_and(|it| self.visit_segment_accounts(segment, it, &mut visit).is_ok())
                {
                    self.visit_segment_accounts(segment, Source::Object { name, archive }, visit)?;
                }
                Ok(true)
            }
            Child::Node(info) => {
                let contents = get_object(archive.get_store(), &name)
                    .map_err(|error| archive.classify_error(error))?;
                let node = self.load_nodes(&[info])?.remove(0);
                for page in &node.account_index.pages {
                    let bytes = contents.get(page.extent.start as usize..page.extent.end as usize);
                    let entries = (page.decode(bytes.unwrap_or_default()))
                        .map_err(|error| StorageError::damaged_object(&name, error))?;
                    entries.for_each(|(account, _)| visit(account));
                }
                Ok(node.unindexed_children == 0)
            }
        }
    }

    fn visit_segment_accounts(
        &self,
        segment: &SegmentInfo,
        source: Source,
        mut visit: impl FnMut(AccountId),
    ) -> Result<(), StorageError> {
        let reader = SegmentReader::new(segment, self.layout, source);
        let blocks =
            Vec::from_iter((0..self.layout.get_block_count()).map(|block| (&reader, block)));
        let mut records = RecordBatch::default();
        visit_blocks(&blocks, |block| {
            block.decode_keys(&mut records);
            let changes = records.iter().flat_map(|r| get_changed_accounts(&r, self.shard));
            changes.filter(|change| change.1).for_each(|change| visit(change.0));
        })
    }
}
