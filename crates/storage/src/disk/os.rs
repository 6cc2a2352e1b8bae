use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use super::{Disk, DiskFile, OpenMode};

/// The delay before each repetition of a read that failed with one of [`MEDIA_ERRORS`].
const READ_RETRY_DELAYS_MS: [u64; 4] = [0, 10, 50, 250];

/// Direct I/O passes on the block layer's status, where a buffered read has only `EIO`. File systems
/// report their own failed checksums as `EBADMSG` or `EUCLEAN`.
const MEDIA_ERRORS: &[Errno] = &[
    Errno::IO,
    Errno::NODATA,
    Errno::ILSEQ,
    Errno::BADMSG,
    #[cfg(target_os = "linux")]
    Errno::UCLEAN,
];

/// A directory of the operating system's file system.
#[derive(Debug)]
pub struct OsDisk {
    path: PathBuf,
    directory: File,
    sync_failure: SyncFailure,
}

impl OsDisk {
    /// Opens the directory at `path`, which must exist.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref().to_owned();
        let directory = add_path(&path, File::open(&path))?;
        Ok(Self { path, directory, sync_failure: SyncFailure::default() })
    }

    /// Names can come from peers, so they must not lead out of the directory.
    fn get_path(&self, name: &str) -> io::Result<PathBuf> {
        if Path::new(name).file_name() != Some(name.as_ref()) {
            let message = format!("{name:?} is not a file name");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(self.path.join(name))
    }
}

impl Disk for OsDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in add_path(&self.path, fs::read_dir(&self.path))? {
            let entry = entry?;
            // The root of a volume has `lost+found`, which only root can open.
            if !entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let path = self.get_path(name)?;
        let mut options = File::options();
        options.read(true).write(mode != OpenMode::Cached).create_new(mode.is_creating());
        let file = add_path(&path, options.mode(0o600).open(&path))?;
        if mode.is_direct() {
            add_path(&path, bypass_page_cache(&file))?;
        }
        Ok(Box::new(OsFile { file, path, sync_failure: self.sync_failure.clone() }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.get_path(from)?;
        add_path(&from, fs::rename(&from, self.get_path(to)?))
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.get_path(from)?;
        add_path(&from, fs::hard_link(&from, self.get_path(to)?))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.get_path(name)?;
        add_path(&path, fs::remove_file(&path))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.sync_failure.check_result(&self.path, self.directory.sync_all())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn get_file_identity(&self, name: &str) -> io::Result<u128> {
        let path = self.get_path(name)?;
        let metadata = add_path(&path, fs::metadata(&path))?;
        // Inode numbers are reused. Not every file system records birth times.
        let birth_time = metadata.created().unwrap_or(UNIX_EPOCH);
        let birth_ns = birth_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        Ok(u128::from(metadata.ino()) << 64 | u128::from(birth_ns as u64))
    }
}

struct OsFile {
    file: File,
    path: PathBuf,
    sync_failure: SyncFailure,
}

impl DiskFile for OsFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(add_path(&self.path, self.file.metadata())?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        add_path(&self.path, retry_read(|| self.file.read_exact_at(buffer, offset)))
    }

    fn prefetch(&self, offset: u64, length: u64) {
        // A failed hint costs only time, and the read reports any real error.
        #[cfg(not(target_vendor = "apple"))]
        let _ = rustix::fs::fadvise(
            &self.file,
            offset,
            length.try_into().ok(),
            rustix::fs::Advice::WillNeed,
        );
        #[cfg(target_vendor = "apple")]
        let _ = rustix::fs::fcntl_rdadvise(&self.file, offset, length);
    }

    #[cfg(not(target_vendor = "apple"))]
    fn advise_random_reads(&self) {
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random);
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        add_path(&self.path, self.file.write_all_at(bytes, offset))
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        let result = match rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, length) {
            // A file system that cannot reserve space reports a full disk on write instead.
            Err(Errno::NOTSUP) => self.file.set_len(length),
            result => result.map_err(io::Error::from),
        };
        add_path(&self.path, result)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_failure.check_result(&self.path, self.file.sync_data())
    }
}

/// A controller reset or a network disk can fail a read once. Only a persistent error is damage.
fn retry_read(mut read: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let mut delays_ms = READ_RETRY_DELAYS_MS.into_iter();
    loop {
        match read() {
            Err(error)
                if Errno::from_io_error(&error).is_some_and(|it| MEDIA_ERRORS.contains(&it)) =>
            {
                match delays_ms.next() {
                    Some(delay_ms) => std::thread::sleep(Duration::from_millis(delay_ms)),
                    None => return Err(io::Error::new(io::ErrorKind::InvalidData, error)),
                }
            }
            result => return result,
        }
    }
}

#[cfg(not(target_vendor = "apple"))]
fn bypass_page_cache(file: &File) -> io::Result<()> {
    match rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT) {
        // Some file systems, such as tmpfs before Linux 6.6, have no direct I/O.
        Ok(()) | Err(Errno::INVAL) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

#[cfg(target_vendor = "apple")]
fn bypass_page_cache(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fcntl_nocache(file, true)?)
}

fn add_path<T>(path: &Path, result: io::Result<T>) -> io::Result<T> {
    result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

/// The first failed sync on a disk. The kernel may have dropped any dirty page with it, and reports
/// that only once, so a later sync that succeeds proves nothing.
#[derive(Clone, Debug, Default)]
struct SyncFailure(Arc<OnceLock<String>>);

impl SyncFailure {
    /// Drops the error kind, so that no caller takes a failed sync for a full disk.
    fn check_result(&self, path: &Path, result: io::Result<()>) -> io::Result<()> {
        if let Err(error) = result {
            self.0.get_or_init(|| format!("sync of {} failed: {error}", path.display()));
        }
        self.0.get().map_or(Ok(()), |message| Err(io::Error::other(message.clone())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_after_failures(errno: Errno, failure_count: usize) -> io::Result<()> {
        let mut failures = std::iter::repeat_n(errno, failure_count);
        retry_read(|| failures.next().map_or(Ok(()), |errno| Err(errno.into())))
    }

    #[test]
    fn only_a_persistent_media_error_is_damage() {
        let get_kind = |errno| read_after_failures(errno, usize::MAX).unwrap_err().kind();
        for errno in [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG] {
            read_after_failures(errno, READ_RETRY_DELAYS_MS.len()).unwrap();
            assert_eq!(get_kind(errno), io::ErrorKind::InvalidData, "{errno}");
        }
        assert_eq!(get_kind(Errno::NOMEM), io::ErrorKind::OutOfMemory);
    }
}
