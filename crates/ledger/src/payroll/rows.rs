//! The payees and amounts of the files that recent batches were opened with.

use std::collections::BTreeMap;

use bursa_protocol::*;
use serde::{Deserialize, Serialize};

use super::{BatchKey, BatchRecord};

/// The tree nodes of a chunk, and of a file with one chunk.
const CHUNK_OVERHEAD_BYTES: usize = 768;

type FileKey = (BatchKey, ContentDigest);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredRows {
    files: BTreeMap<FileKey, StoredFile>,
    /// Each payer that has ever had a file accepted.
    payers: BTreeMap<AccountId, Payer>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct StoredFile {
    chunks: BTreeMap<u32, EncodedRows>,
    stored_unix_ms: u64,
    /// The payer's revision when the batch was last opened. Zero until the file is accepted.
    revision: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Payer {
    first_unix_ms: u64,
    revision: u64,
}

impl StoredRows {
    pub fn get_revision(&self, payer: AccountId) -> u64 {
        self.payers.get(&payer).map_or(0, |payer| payer.revision)
    }

    /// Returns when the payer's first file was accepted.
    pub fn get_first_unix_ms(&self, payer: AccountId) -> Option<u64> {
        self.payers.get(&payer).map(|payer| payer.first_unix_ms)
    }

    /// Whether the file is accepted.
    pub fn has_file(&self, key: &BatchKey, digest: ContentDigest) -> bool {
        self.files.get(&(key.clone(), digest)).is_some_and(|file| file.revision > 0)
    }

    pub(super) fn iter_chunks(&self) -> impl Iterator<Item = &EncodedRows> {
        self.files.values().flat_map(|file| file.chunks.values())
    }

    pub fn get_chunk_count(&self, key: &BatchKey, digest: ContentDigest) -> usize {
        self.files.get(&(key.clone(), digest)).map_or(0, |file| file.chunks.len())
    }

    pub fn has_chunk(&self, key: &BatchKey, digest: ContentDigest, index: u32) -> bool {
        self.files.get(&(key.clone(), digest)).is_some_and(|file| file.chunks.contains_key(&index))
    }

    /// Returns the memory that the chunks of a file take, other than those that are stored.
    pub fn get_missing_bytes(
        &self,
        key: &BatchKey,
        digest: ContentDigest,
        chunk_count: u32,
        row_bytes: u64,
    ) -> u64 {
        let chunks = self.files.get(&(key.clone(), digest)).map(|file| file.chunks.values());
        let stored_bytes = chunks.into_iter().flatten().map(|it| get_chunk_bytes(key, it)).sum();
        let overhead_bytes = u64::from(chunk_count) * get_chunk_bytes(key, &[]);
        (overhead_bytes + row_bytes).saturating_sub(stored_bytes)
    }

    /// Returns chunks of the selected files from `first_key` on, and the key of the next one.
    /// `is_selected` gets a file's batch and its revision.
    pub fn read_chunks(
        &self,
        payer: AccountId,
        first_key: ChunkKey,
        is_selected: impl Fn(&BatchKey, u64) -> bool,
    ) -> (Vec<RowChunk>, Option<ChunkKey>) {
        let first_file = ((payer, first_key.batch_name), first_key.digest);
        let files = self.files.range(&first_file..).take_while(|((key, _), _)| key.0 == payer);
        let (mut chunks, mut bytes) = (Vec::new(), 0);
        for (file_key @ (batch_key, digest), file) in files {
            if !is_selected(batch_key, file.revision) {
                continue;
            }
            let first_index = if *file_key == first_file { first_key.index } else { 0 };
            for (&index, rows) in file.chunks.range(first_index..) {
                let key = ChunkKey { batch_name: batch_key.1.clone(), digest: *digest, index };
                if bytes >= PAYROLL_READ_BYTES_MAX as u64 {
                    return (chunks, Some(key));
                }
                bytes += get_chunk_bytes(batch_key, rows);
                chunks.push(RowChunk { key, rows: rows.clone() });
            }
        }
        (chunks, None)
    }

    /// Returns the memory that the chunk adds. A file's digest determines its chunks, so one that
    /// is stored already stays as it is.
    pub(super) fn store_chunk(
        &mut self,
        key: &BatchKey,
        digest: ContentDigest,
        index: u32,
        rows: &EncodedRows,
        unix_ms: u64,
    ) -> u64 {
        let file = self.files.entry((key.clone(), digest)).or_default();
        file.stored_unix_ms = unix_ms;
        if file.chunks.contains_key(&index) {
            return 0;
        }
        file.chunks.insert(index, rows.clone());
        get_chunk_bytes(key, rows)
    }

    pub(super) fn accept_file(
        &mut self,
        key: &BatchKey,
        digest: ContentDigest,
        unix_ms: u64,
    ) -> Result<(), &'static str> {
        let file = self.files.get_mut(&(key.clone(), digest)).ok_or("has no such file")?;
        let payer =
            self.payers.entry(key.0).or_insert(Payer { first_unix_ms: unix_ms, revision: 0 });
        payer.revision += 1;
        file.revision = payer.revision;
        // A batch is compared as a whole, so a reader needs its earlier files again.
        let files = self.files.range_mut((key.clone(), [0; 32])..=(key.clone(), [u8::MAX; 32]));
        for (_, file) in files.filter(|(_, file)| file.revision > 0) {
            file.revision = payer.revision;
        }
        Ok(())
    }

    pub(super) fn find_expired_files<'a>(
        &'a self,
        records: &'a BTreeMap<BatchKey, BatchRecord>,
        cutoff_unix_ms: u64,
    ) -> impl Iterator<Item = &'a FileKey> {
        let files = self.files.iter().filter(move |((key, _), file)| {
            file.stored_unix_ms < cutoff_unix_ms
                && !records.get(key).is_some_and(|record| record.is_recent(cutoff_unix_ms))
        });
        files.map(|(key, _)| key)
    }

    /// Returns the memory that it frees.
    pub(super) fn remove_file(&mut self, key: &FileKey) -> u64 {
        let file = self.files.remove(key).unwrap_or_default();
        file.chunks.values().map(|rows| get_chunk_bytes(&key.0, rows)).sum()
    }
}

/// Estimates the memory that a stored chunk takes.
pub fn get_chunk_bytes(key: &BatchKey, rows: &[u8]) -> u64 {
    (CHUNK_OVERHEAD_BYTES + key.1.len() + rows.len()) as u64
}
