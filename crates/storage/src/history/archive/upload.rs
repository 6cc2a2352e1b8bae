//! Uploads segments, and builds the nodes of the manifest's tree over them.

use bursa_protocol::{AccountId, RecordBatch};

use crate::history::HistoryView;
use crate::history::key::get_changed_accounts;
use crate::history::manifest::{AccountCollector, Child, ManifestUpdate, Node, NodeInfo, Upload};
use crate::history::segment::visit_blocks;
use crate::{ObjectDigest, ObjectStore, StorageError, get_object, put_object};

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
                    match self.upload_segment(archive.get_store(), number) {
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
    pub(super) fn upload_segment(
        &self,
        store: &dyn ObjectStore,
        number: u64,
    ) -> Result<ObjectDigest, StorageError> {
        let segment = self.describe_segment(self.get_segment(number)?);
        put_object(store, &segment.info.get_directory(), segment.read_payload(&*self.disk)?.into())
    }

    /// The same children always give the same object.
    pub(super) fn upload_node(&self, children: Vec<Child>) -> Result<NodeInfo, StorageError> {
        let mut accounts = AccountCollector::new(self.shard, self.open_block.get_shard_count());
        for (index, child) in children.iter().enumerate() {
            self.visit_accounts(child, |account| accounts.add_account(account, index))?;
        }
        let (info, contents) = Node::encode(self.shard, children, &accounts.into_entries());
        put_object(self.get_archive()?.get_store(), &info.get_directory(), contents.into())?;
        Ok(info)
    }

    /// Visits each account whose balance `child` changed, at least once.
    fn visit_accounts(
        &self,
        child: &Child,
        mut visit: impl FnMut(AccountId),
    ) -> Result<(), StorageError> {
        match child {
            Child::Segment(segment, _) => {
                let (reader, mut records) = (self.open_segment(segment)?, RecordBatch::default());
                let blocks = (0..self.layout.get_block_count()).map(|block| (&reader, block));
                visit_blocks(&blocks.collect::<Vec<_>>(), |block| {
                    block.decode_keys(&mut records);
                    let changes = records.iter().flat_map(|r| get_changed_accounts(&r, self.shard));
                    changes.filter(|change| change.1).for_each(|change| visit(change.0));
                })?;
            }
            Child::Node(info) => {
                let name = info.get_object_name();
                let contents = get_object(self.get_archive()?.get_store(), &name)?;
                for page in &self.load_nodes(&[info])?[0].account_index.pages {
                    let bytes = contents.get(page.extent.start as usize..page.extent.end as usize);
                    let entries = (page.decode(bytes.unwrap_or_default()))
                        .map_err(|error| StorageError::damaged_object(&name, error))?;
                    entries.for_each(|(account, _)| visit(account));
                }
            }
        }
        Ok(())
    }
}
