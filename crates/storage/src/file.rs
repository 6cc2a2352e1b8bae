//! Whole files that are replaced atomically and carry a format version and a checksum.

use std::cell::RefCell;
use std::io;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use crate::checksum::{Checksummed, compute_checksum};
use crate::disk::AlignedBuffer;
use crate::{BLOCK_BYTES, Disk, DiskFile, FORMAT_VERSION, OpenMode, StorageError};

const MAGIC: [u8; 4] = *b"BRSF";
const TEMPORARY_PREFIX: &str = "tmp-";

/// The offset of the payload in a file.
pub const PAYLOAD_OFFSET: usize = Checksummed::<FileHeader>::BYTES;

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
        Checksummed::new(Self {
            magic: MAGIC,
            version: FORMAT_VERSION.into(),
            payload_length: (payload.len() as u64).into(),
            payload_checksum: compute_checksum(&[payload]).into(),
        })
    }
}

/// Creates or replaces the file `name`, atomically and durably.
pub fn write_file(disk: &dyn Disk, name: &str, payload: &[u8]) -> Result<(), StorageError> {
    Ok(replace_file(disk, name, &[FileHeader::for_payload(payload).as_bytes(), payload])?)
}

/// Like [`write_file`], but `encode_payload` takes the identity that the new file will have. A
/// reader that finds another identity knows that the file was restored.
pub fn write_file_with_identity(
    disk: &dyn Disk,
    name: &str,
    encode_payload: impl FnOnce(u128) -> Vec<u8>,
) -> Result<(), StorageError> {
    Ok(replace_file_with(disk, name, |temporary_name, file| {
        let payload = encode_payload(disk.get_file_identity(temporary_name)?);
        write_parts(file, &[FileHeader::for_payload(&payload).as_bytes(), &payload])
    })?)
}

/// Returns the verified payload of a file that [`write_file`] wrote.
pub fn read_file(disk: &dyn Disk, name: &str) -> Result<Vec<u8>, StorageError> {
    let file = disk.open_file(name, OpenMode::Direct)?;
    let mut buffer = AlignedBuffer::default();
    let bytes = buffer.read_prefix(&*file, name, file.get_length()?)?;
    let header = Checksummed::<FileHeader>::decode(bytes)
        .filter(|header| header.magic == MAGIC)
        .ok_or_else(|| StorageError::damaged(name, "the header fails its checksum"))?;
    StorageError::check_version(name, header.version.get(), FORMAT_VERSION)?;

    let (payload, padding) = bytes[PAYLOAD_OFFSET..]
        .split_at_checked(header.payload_length.get() as usize)
        .ok_or_else(|| StorageError::damaged(name, "the file is truncated"))?;
    let is_padding_intact = padding.len() < BLOCK_BYTES && padding.iter().all(|&byte| byte == 0);
    if header.payload_checksum != compute_checksum(&[payload]) || !is_padding_intact {
        return Err(StorageError::damaged(name, "the payload fails its checksum"));
    }
    Ok(payload.to_vec())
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
pub fn replace_file(disk: &dyn Disk, name: &str, parts: &[&[u8]]) -> io::Result<()> {
    replace_file_with(disk, name, |_, file| write_parts(file, parts))
}

fn write_parts(file: &dyn DiskFile, parts: &[&[u8]]) -> io::Result<()> {
    WRITE_BUFFER.with_borrow_mut(|buffer| buffer.write_parts(file, 0, parts))
}

/// `write` takes the temporary file and its name.
fn replace_file_with(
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
