//! Reads a large checksummed file a window at a time.

use std::io;

use bytes::Bytes;
use ring::digest::SHA256_OUTPUT_LEN;

use super::parity::{ParityBuilder, Patches, Reconstruction};
use super::{DIGEST_VERSION, FileHeader, MAGIC, PAYLOAD_OFFSET, read_file_with_correction};
use crate::checksum::Checksummed;
use crate::disk::AlignedBuffer;
use crate::{BLOCK_BYTES, Disk, DiskFile, OpenMode, StorageError};

const WINDOW_BYTES: usize = 1 << 20;

/// Calls `decode` with the chunks and the length of a file's verified payload. Damaged blocks are
/// reconstructed if the file has parity, and otherwise as by [`read_file_with_correction`].
pub fn stream_file<T>(
    disk: &dyn Disk,
    name: &str,
    decode: impl FnOnce(&mut dyn Iterator<Item = Bytes>, usize) -> Result<T, StorageError>,
) -> Result<T, StorageError> {
    let mut reader = FileReader::open(disk, name)?;
    let mut scan = reader.scan_payload(|_| {});
    if scan.as_ref().is_err_and(StorageError::is_damage) {
        scan = reader.reconstruct_blocks().and_then(|()| reader.scan_payload(|_| {}));
    }
    let scan = match scan {
        Err(error) if error.is_damage() => {
            let payload = Bytes::from(read_file_with_correction(disk, name)?);
            return decode(&mut [payload.clone()].into_iter(), payload.len());
        }
        scan => scan?,
    };

    let (end, mut read_error) = (PAYLOAD_OFFSET + scan.content_bytes, None);
    let windows = (0..end).step_by(WINDOW_BYTES).zip(scan.window_checksums);
    let mut chunks = windows.map_while(|(offset, checksum)| {
        let chunk = reader.read_window(offset, scan.end).and_then(|window| {
            let content = get_payload_part(window, offset, end);
            match crc32fast::hash(window) == checksum {
                true => Ok(Bytes::copy_from_slice(content)),
                false => Err(StorageError::damaged(name, "two reads returned different bytes")),
            }
        });
        chunk.map_err(|error| read_error = Some(error)).ok()
    });
    let result = decode(&mut chunks, scan.content_bytes);
    read_error.map_or(result, Err)
}

/// Returns the length of a file's payload, unless any byte of the file is damaged.
pub fn verify_file(disk: &dyn Disk, name: &str) -> Result<usize, StorageError> {
    let (mut reader, mut parity) = (FileReader::open(disk, name)?, ParityBuilder::default());
    let scan = reader.scan_payload(|bytes| parity.add_bytes(bytes))?;
    let padded_end = scan.end.next_multiple_of(BLOCK_BYTES);
    let mut expected = parity.build();
    if reader.length == padded_end {
        expected.truncate(padded_end - scan.end);
    }
    let is_intact = reader.length == scan.end + expected.len()
        && reader.read_blocks(padded_end - BLOCK_BYTES, reader.length)?.ends_with(&expected);
    match is_intact {
        true => Ok(scan.content_bytes),
        false => Err(StorageError::damaged(name, "the padding or the parity is damaged")),
    }
}

struct FileReader<'a> {
    file: Box<dyn DiskFile>,
    name: &'a str,
    /// Rounded down to whole blocks.
    length: usize,
    buffer: AlignedBuffer,
    /// They stand in for blocks of the file.
    patches: Patches,
}

/// A payload that has passed its checksum.
struct PayloadScan {
    /// The offset in the file.
    end: usize,
    /// Without the digest.
    content_bytes: usize,
    window_checksums: Vec<u32>,
}

impl<'a> FileReader<'a> {
    fn open(disk: &dyn Disk, name: &'a str) -> io::Result<Self> {
        let file = disk.open_file(name, OpenMode::Direct)?;
        let length = file.get_length()? as usize / BLOCK_BYTES * BLOCK_BYTES;
        Ok(Self { file, name, length, buffer: AlignedBuffer::default(), patches: Patches::new() })
    }

    /// Passes the header and the payload to `visit_bytes`, and verifies them.
    fn scan_payload(
        &mut self,
        mut visit_bytes: impl FnMut(&[u8]),
    ) -> Result<PayloadScan, StorageError> {
        let name = self.name;
        let header = Checksummed::<FileHeader>::decode(self.read_blocks(0, BLOCK_BYTES)?)
            .filter(|header| header.magic == MAGIC)
            .ok_or_else(|| StorageError::damaged(name, "the header fails its checksum"))?;
        StorageError::check_version(name, header.version.get(), DIGEST_VERSION)?;
        let payload_bytes = header.payload_length.get() as usize;
        let end = PAYLOAD_OFFSET.saturating_add(payload_bytes);
        if end > self.length {
            return Err(StorageError::damaged(name, "the file is truncated"));
        }
        let (mut hasher, mut window_checksums) = (crc32fast::Hasher::new(), Vec::new());
        for offset in (0..end).step_by(WINDOW_BYTES) {
            let window = self.read_window(offset, end)?;
            visit_bytes(window);
            hasher.update(get_payload_part(window, offset, end));
            window_checksums.push(crc32fast::hash(window));
        }
        if hasher.finalize() != header.payload_checksum.get() {
            return Err(StorageError::damaged(name, "the payload fails its checksum"));
        }
        let digest_bytes = usize::from(header.version.get() == DIGEST_VERSION) * SHA256_OUTPUT_LEN;
        let content_bytes = payload_bytes.saturating_sub(digest_bytes);
        Ok(PayloadScan { end, content_bytes, window_checksums })
    }

    /// Sets `patches` from the file's parity.
    fn reconstruct_blocks(&mut self) -> Result<(), StorageError> {
        let (name, file) = (self.name, &*self.file);
        let create_error = || StorageError::damaged(name, "the parity does not cover the damage");
        let end = Reconstruction::find_trailer(self.length).ok_or_else(create_error)?;
        let (trailer, _) = self.buffer.read_available_range(file, end..self.length)?;
        let mut reconstruction = Reconstruction::new(end, trailer.to_vec());
        for offset in (0..end).step_by(WINDOW_BYTES) {
            let range = offset..end.min(offset + WINDOW_BYTES);
            let (window, _) = self.buffer.read_available_range(file, range)?;
            if !window.chunks(BLOCK_BYTES).all(|block| reconstruction.add_block(block)) {
                return Err(create_error());
            }
        }
        self.patches = reconstruction.into_patches();
        Ok(())
    }

    /// Returns the bytes from `offset` to the end of its window, or to `end` if that is earlier.
    fn read_window(&mut self, offset: usize, end: usize) -> Result<&[u8], StorageError> {
        let end = end.min(offset + WINDOW_BYTES);
        Ok(&self.read_blocks(offset, end.next_multiple_of(BLOCK_BYTES))?[..end - offset])
    }

    fn read_blocks(&mut self, start: usize, end: usize) -> Result<&[u8], StorageError> {
        let (file, indexes) = (&*self.file, start / BLOCK_BYTES..end / BLOCK_BYTES);
        if self.patches.range(indexes.clone()).next().is_none() {
            return self.buffer.read_range(file, self.name, start as u64, (end - start) as u64);
        }
        let (blocks, _) = self.buffer.read_available_range(file, start..end)?;
        for (index, patch) in self.patches.range(indexes) {
            blocks[index * BLOCK_BYTES - start..][..BLOCK_BYTES].copy_from_slice(patch);
        }
        Ok(blocks)
    }
}

/// Returns the bytes of the `window` at `offset` that lie between the header and `end`.
fn get_payload_part(window: &[u8], offset: usize, end: usize) -> &[u8] {
    &window[PAYLOAD_OFFSET.saturating_sub(offset)..window.len().min(end - offset)]
}
