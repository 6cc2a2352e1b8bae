//! Whole files that are replaced atomically and carry a format version and a checksum.

mod parity;
mod reader;

use std::cell::RefCell;
use std::io;

use ring::digest::{Context, SHA256, SHA256_OUTPUT_LEN, digest};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use self::parity::ParityBuilder;
pub use self::reader::{stream_file, verify_file};
use crate::checksum::{Checksummed, compute_checksum, correct_bit};
use crate::disk::{AlignedBuffer, WriteSize};
use crate::{BLOCK_BYTES, Disk, DiskFile, FORMAT_VERSION, OpenMode, StorageError};

const MAGIC: [u8; 4] = *b"BRSF";
/// A node deletes the files with this prefix when it starts.
pub const TEMPORARY_PREFIX: &str = "tmp-";

/// The offset of the payload in a file.
pub const PAYLOAD_OFFSET: usize = Checksummed::<FileHeader>::BYTES;

/// In this version, the payload ends with the SHA-256 digest of the rest.
const DIGEST_VERSION: u32 = 2;

/// Without a digest, the checksum alone must both locate a bit and rule out other damage, which is
/// safe only over few bytes. These cover the node file of a small cluster.
const CORRECTED_PAYLOAD_BYTES: usize = 128;

thread_local! {
    /// Reused, because the kernel would zero the pages of a fresh buffer for every file.
    static WRITE_BUFFER: RefCell<AlignedBuffer> = RefCell::default();
}

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct FileHeader {
    magic: [u8; 4],
    version: U32,
    payload_length: U64,
    payload_checksum: U32,
}

impl FileHeader {
    fn for_payload(payload: &[u8]) -> Checksummed<Self> {
        Self::for_parts(FORMAT_VERSION, &[payload])
    }

    fn for_parts(version: u32, parts: &[&[u8]]) -> Checksummed<Self> {
        Checksummed::new(Self {
            magic: MAGIC,
            version: version.into(),
            payload_length: parts.iter().map(|part| part.len() as u64).sum::<u64>().into(),
            payload_checksum: compute_checksum(parts).into(),
        })
    }
}

/// Creates or replaces the file `name`, atomically and durably.
pub fn write_file(disk: &dyn Disk, name: &str, payload: &[u8]) -> Result<(), StorageError> {
    let header = FileHeader::for_payload(payload);
    Ok(replace_file(disk, name, &[header.as_bytes(), payload], WriteSize::Large)?)
}

/// Like [`write_file`] with the concatenation of `parts`, but [`read_file_with_correction`] corrects
/// a flipped bit anywhere in it. If it `has_parity`, [`stream_file`] also reconstructs whole blocks,
/// and [`verify_file`] takes the place of [`read_file`].
pub fn write_file_with_digest(
    disk: &dyn Disk,
    name: &str,
    parts: &[&[u8]],
    has_parity: bool,
    write_size: WriteSize,
) -> Result<(), StorageError> {
    let mut context = Context::new(&SHA256);
    parts.iter().for_each(|part| context.update(part));
    let digest = context.finish();
    let mut parts = [parts, &[digest.as_ref()]].concat();
    let header = FileHeader::for_parts(DIGEST_VERSION, &parts);
    parts.insert(0, header.as_bytes());
    let trailer = has_parity.then(|| {
        let mut parity = ParityBuilder::default();
        parts.iter().for_each(|part| parity.add_bytes(part));
        parity.build()
    });
    parts.extend(trailer.as_deref());
    Ok(replace_file(disk, name, &parts, write_size)?)
}

/// A reusable buffer that holds a payload where direct I/O can write it without a copy.
pub struct PayloadBuffer {
    /// Padding up to `file_start`, room for the header, and then the payload.
    bytes: Vec<u8>,
    file_start: usize,
}

impl Default for PayloadBuffer {
    fn default() -> Self {
        Self { bytes: vec![0; PAYLOAD_OFFSET], file_start: 0 }
    }
}

impl PayloadBuffer {
    pub fn clear(&mut self) {
        self.bytes.truncate(self.file_start + PAYLOAD_OFFSET);
    }

    /// `encode` must only append to its argument.
    pub fn append_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        encode(&mut self.bytes);
    }

    pub fn get_payload(&self) -> &[u8] {
        &self.bytes[self.file_start + PAYLOAD_OFFSET..]
    }

    /// Writes the same file as [`write_file`].
    pub fn write_file(
        &mut self,
        disk: &dyn Disk,
        name: &str,
        write_size: WriteSize,
    ) -> Result<(), StorageError> {
        let header = FileHeader::for_payload(self.get_payload());
        let length = self.bytes.len() - self.file_start;
        let padded_length = length.next_multiple_of(BLOCK_BYTES);
        self.bytes.resize(padded_length + BLOCK_BYTES, 0);
        // The offset changes only when the buffer has grown.
        let start = self.bytes.as_ptr().align_offset(BLOCK_BYTES);
        if start != self.file_start {
            self.bytes.copy_within(self.file_start..self.file_start + length, start);
            self.file_start = start;
        }
        let blocks = &mut self.bytes[start..start + padded_length];
        blocks[..PAYLOAD_OFFSET].copy_from_slice(header.as_bytes());
        blocks[length..].fill(0);
        let result = replace_file_with(disk, name, |_, file| {
            let part_bytes = write_size.get_bytes();
            let mut parts = (0..).step_by(part_bytes).zip(blocks.chunks(part_bytes));
            parts.try_for_each(|(offset, part)| file.write_at(offset, part))
        });
        self.bytes.truncate(start + length);
        Ok(result?)
    }
}

/// Like [`write_file`], but `encode_payload` takes the identity that the new file will have. A
/// reader that finds another identity knows that the file was restored.
///
/// The file's second half repeats its first, for [`read_mirrored_file`].
pub fn write_file_with_identity(
    disk: &dyn Disk,
    name: &str,
    encode_payload: impl FnOnce(u128) -> Vec<u8>,
) -> Result<(), StorageError> {
    Ok(replace_file_with(disk, name, |temporary_name, file| {
        let payload = encode_payload(disk.get_file_identity(temporary_name)?);
        let mut copy = [FileHeader::for_payload(&payload).as_bytes(), &payload].concat();
        copy.resize(copy.len().next_multiple_of(BLOCK_BYTES), 0);
        write_parts(file, &[&copy, &copy])
    })?)
}

/// Like [`read_file_with_correction`], but falls back on the second copy that
/// [`write_file_with_identity`] writes. Earlier releases wrote none, and read it as damaged padding.
pub fn read_mirrored_file(disk: &dyn Disk, name: &str) -> Result<Vec<u8>, StorageError> {
    let file = disk.open_file(name, OpenMode::Direct)?;
    let mut buffer = AlignedBuffer::default();
    let (bytes, _) = buffer.read_available_blocks(&*file, file.get_length()?)?;
    let result = match decode_payload(name, bytes) {
        Err(error) if error.is_damage() => decode_payload(name, &bytes[bytes.len() / 2..]),
        result => result,
    };
    Ok(result?.0)
}

/// Returns the verified payload of a file that [`write_file`] wrote.
pub fn read_file(disk: &dyn Disk, name: &str) -> Result<Vec<u8>, StorageError> {
    match read_payload(disk, name)? {
        (payload, true) => Ok(payload),
        _ => Err(StorageError::damaged(name, "the file has a flipped bit or damaged padding")),
    }
}

/// Like [`read_file`], but tolerates damage to the padding, and corrects one flipped bit in the
/// header and one in the payload. In a file without a digest, that must be in its first bytes.
pub fn read_file_with_correction(disk: &dyn Disk, name: &str) -> Result<Vec<u8>, StorageError> {
    Ok(read_payload(disk, name)?.0)
}

/// Also returns whether the file is intact.
fn read_payload(disk: &dyn Disk, name: &str) -> Result<(Vec<u8>, bool), StorageError> {
    let file = disk.open_file(name, OpenMode::Direct)?;
    let mut buffer = AlignedBuffer::default();
    decode_payload(name, buffer.read_range(&*file, name, 0, file.get_length()?)?)
}

fn decode_payload(name: &str, bytes: &[u8]) -> Result<(Vec<u8>, bool), StorageError> {
    let header = Checksummed::<FileHeader>::decode_with_correction(bytes)
        .filter(|header| header.magic == MAGIC)
        .ok_or_else(|| StorageError::damaged(name, "the header fails its checksum"))?;
    StorageError::check_version(name, header.version.get(), DIGEST_VERSION)?;

    let (payload, padding) = bytes[PAYLOAD_OFFSET..]
        .split_at_checked(header.payload_length.get() as usize)
        .ok_or_else(|| StorageError::damaged(name, "the file is truncated"))?;
    let syndrome = header.payload_checksum.get() ^ compute_checksum(&[payload]);
    let mut payload = payload.to_vec();
    let has_digest = header.version.get() == DIGEST_VERSION;
    if syndrome != 0 && !correct_payload(&mut payload, syndrome, has_digest) {
        return Err(StorageError::damaged(name, "the payload fails its checksum"));
    }
    if has_digest {
        payload.truncate(payload.len().saturating_sub(SHA256_OUTPUT_LEN));
    }
    let is_intact = syndrome == 0
        && Checksummed::<FileHeader>::decode(bytes).is_some()
        && padding.len() < BLOCK_BYTES
        && padding.iter().all(|&byte| byte == 0);
    Ok((payload, is_intact))
}

/// Returns whether one flipped bit explains `syndrome`.
fn correct_payload(payload: &mut [u8], syndrome: u32, has_digest: bool) -> bool {
    if !has_digest {
        let (prefix, suffix) = payload.split_at_mut(payload.len().min(CORRECTED_PAYLOAD_BYTES));
        return correct_bit(prefix, suffix.len(), syndrome);
    }
    correct_bit(payload, 0, syndrome)
        && payload
            .split_last_chunk::<SHA256_OUTPUT_LEN>()
            .is_some_and(|(content, expected)| digest(&SHA256, content).as_ref() == expected)
}

/// Removes what a crash left of unfinished [`write_file`] calls. None may be running.
pub fn remove_temporary_files(disk: &dyn Disk) -> Result<(), StorageError> {
    for name in disk.list_files()?.iter().filter(|name| name.starts_with(TEMPORARY_PREFIX)) {
        disk.remove_file(name)?;
    }
    Ok(())
}

pub fn remove_file_if_present(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Atomically replaces the file `name` with `parts`, padded with zeros to whole blocks.
fn replace_file(
    disk: &dyn Disk,
    name: &str,
    parts: &[&[u8]],
    write_size: WriteSize,
) -> io::Result<()> {
    replace_file_with(disk, name, |_, file| {
        WRITE_BUFFER
            .with_borrow_mut(|buffer| buffer.write_parts_with_size(file, 0, parts, write_size))
    })
}

pub fn write_parts(file: &dyn DiskFile, parts: &[&[u8]]) -> io::Result<()> {
    WRITE_BUFFER.with_borrow_mut(|buffer| buffer.write_parts(file, 0, parts))
}

/// `write` takes the temporary file and its name.
pub fn replace_file_with(
    disk: &dyn Disk,
    name: &str,
    write: impl FnOnce(&str, &dyn DiskFile) -> io::Result<()>,
) -> io::Result<()> {
    let (temporary_name, file) = create_temporary_file(disk)?;
    let result = write(&temporary_name, &*file)
        .and_then(|()| file.sync())
        .and_then(|()| disk.rename_file(&temporary_name, name));
    if result.is_err() {
        // Frees the space of a full disk. If this fails too, `remove_temporary_files` will do it.
        let _ = disk.remove_file(&temporary_name);
    }
    result.and_then(|()| disk.sync_directory())
}

/// Uses the first free name, so that concurrent writers of one file do not mix their bytes.
fn create_temporary_file(disk: &dyn Disk) -> io::Result<(String, Box<dyn DiskFile>)> {
    let mut number = 0;
    loop {
        let name = format!("{TEMPORARY_PREFIX}{number}");
        match disk.open_file(&name, OpenMode::Create) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            result => return Ok((name, result?)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OsDisk;

    #[test]
    fn a_payload_buffer_writes_the_same_file_as_it_grows_and_shrinks() {
        let directory = tempfile::tempdir().unwrap();
        let (disk, mut buffer) =
            (OsDisk::open(directory.path()).unwrap(), PayloadBuffer::default());
        for length in [0, 100, BLOCK_BYTES - PAYLOAD_OFFSET, 70_000, 5_000, 1 << 20, 1] {
            let payload = Vec::from_iter((0..length).map(|index| (index % 251 + 1) as u8));
            buffer.clear();
            buffer.append_with(|output| output.extend_from_slice(&payload));
            buffer.write_file(&disk, "actual", WriteSize::Small).unwrap();
            write_file(&disk, "expected", &payload).unwrap();
            let read_bytes = |name| std::fs::read(directory.path().join(name)).unwrap();
            assert!(read_bytes("actual") == read_bytes("expected"), "{length} bytes");
            assert!(buffer.get_payload() == payload, "{length} bytes");
        }
    }
}
