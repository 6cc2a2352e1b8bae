//! The file on tmpfs that holds a node's runtime record, and the directory that holds such files.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bursa_protocol::NodeId;
use bursa_storage::{BLOCK_BYTES, Disk, OsDisk, RuntimeStore};
use rustix::fs::OFlags;
use rustix::process::geteuid;
use uuid::Uuid;

use super::SECRET_MODE;

/// Overrides the setting `runtime_directory`.
pub const RUNTIME_DIRECTORY_VARIABLE: &str = "BURSA_RUNTIME_DIR";

/// Only root can write to the first. `XDG_RUNTIME_DIR` would differ between a login and cron.
const DEFAULT_PARENTS: [&str; 2] = ["/run", "/dev/shm"];

const EXTENSION: &str = "record";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// The boot id, the file's identity and the node's directory precede the store, padded with zeros.
const HEADER_BYTES: usize = BLOCK_BYTES;

/// A node's directory may be missing for a while during a restore.
const ORPHAN_AGE_MIN: Duration = Duration::from_secs(3600);

#[derive(Debug)]
pub struct RuntimeFile {
    file: File,
    path: PathBuf,
}

impl RuntimeFile {
    /// Locks the file of the node in `node_directory`. Returns `None` if there is no directory on
    /// tmpfs, or if another process has the lock. The start then counts as a reboot.
    ///
    /// A `directory` on a disk can be rolled back together with the state. It gets only an empty file,
    /// whose deletion voids the record in the default directory.
    pub fn open(
        directory: Option<&Path>,
        (cluster_id, node): (Uuid, NodeId),
        shard_count: u32,
        node_directory: &Path,
    ) -> anyhow::Result<Option<Self>> {
        let node_directory = fs::canonicalize(node_directory)?;
        let configured = directory.map(prepare_configured_directory).transpose()?;
        let disk_directory = configured.as_deref().filter(|directory| !is_tmpfs(directory));
        let directory = (configured.clone().filter(|_| disk_directory.is_none()))
            .or_else(|| find_default_directory(DEFAULT_PARENTS.map(Path::new)));
        let (Some(directory), Ok(boot_id)) = (directory, fs::read_to_string(BOOT_ID_PATH)) else {
            tracing::warn!(
                "there is no private directory on tmpfs or no boot id, so every start counts as a \
                 reboot; set runtime_directory to one"
            );
            return Ok(None);
        };
        remove_orphans(&directory, ORPHAN_AGE_MIN);
        let path_digest = crc32fast::hash(node_directory.as_os_str().as_bytes());
        let name = format!("{cluster_id}-{node}-{path_digest:08x}.{EXTENSION}");
        let open_file = || {
            let mut boot_id = boot_id.trim().to_owned();
            if let Some(disk_directory) = disk_directory {
                tracing::warn!(
                    configured = %disk_directory.display(),
                    actual = %directory.display(),
                    "the configured runtime directory is not on tmpfs, so the record is in the default one"
                );
                File::create(disk_directory.join(&name))?;
                boot_id += &format!(" {}", OsDisk::open(disk_directory)?.get_file_identity(&name)?);
            }
            Self::open_locked(&directory, &name, &boot_id, &node_directory, shard_count)
        };
        match open_file() {
            Ok(file) => Ok(Some(file)),
            Err(error) if is_unavailable(&error) => {
                tracing::warn!(%error, name, "the runtime record is locked or has no space, so this start counts as a reboot");
                Ok(None)
            }
            Err(error) => Err(error)
                .with_context(|| format!("cannot open {}", directory.join(name).display())),
        }
    }

    /// Discards a record from another boot, and a copy of one. Allocates all of the file's space.
    fn open_locked(
        directory: &Path,
        name: &str,
        boot_id: &str,
        node_directory: &Path,
        shard_count: u32,
    ) -> io::Result<Self> {
        let path = directory.join(name);
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(SECRET_MODE);
        let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(&path)?;
        file.try_lock()?;
        let identity = OsDisk::open(directory)?.get_file_identity(name)?;
        let mut header = format!("{boot_id} {identity}\n").into_bytes();
        header.extend(node_directory.as_os_str().as_bytes());
        header.resize(HEADER_BYTES, 0);
        let size_bytes = HEADER_BYTES + <dyn RuntimeStore>::get_size_bytes(shard_count);
        let contents = fs::read(&path)?;
        if contents.len() != size_bytes || !contents.starts_with(&header) {
            header.resize(size_bytes, 0);
            file.set_len(0)?;
            file.write_all_at(&header, 0)?;
        }
        Ok(Self { file, path })
    }
}

impl RuntimeStore for RuntimeFile {
    fn read_at(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        // A failed write has truncated the file.
        buffer.fill(0);
        self.file.read_at(buffer, (HEADER_BYTES + offset) as u64).map(drop)
    }

    fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        // Only a copy-on-write file system can lack space for this. An outdated record must not stay.
        let result = self.file.write_all_at(bytes, (HEADER_BYTES + offset) as u64);
        result.or_else(|_| self.file.set_len(0)).map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", self.path.display()))
        })
    }
}

fn is_unavailable(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull, WouldBlock};
    matches!(error.kind(), WouldBlock | StorageFull | QuotaExceeded)
}

fn prepare_configured_directory(directory: &Path) -> anyhow::Result<PathBuf> {
    let describe = || format!("the runtime directory {} is unusable", directory.display());
    ensure!(directory.is_absolute(), "{}: the path must be absolute", describe());
    DirBuilder::new().recursive(true).mode(0o700).create(directory).with_context(describe)?;
    let directory = fs::canonicalize(directory).with_context(describe)?;
    check_owner(&directory).with_context(describe)?;
    Ok(directory)
}

fn find_default_directory<'a>(parents: impl IntoIterator<Item = &'a Path>) -> Option<PathBuf> {
    let name = format!("bursa-{}", geteuid().as_raw());
    parents.into_iter().map(|parent| parent.join(&name)).find(|directory| {
        if directory.parent().is_some_and(is_tmpfs) {
            // The check below also covers a directory that exists.
            let _ = DirBuilder::new().mode(0o700).create(directory);
        }
        is_tmpfs(directory) && check_owner(directory).is_ok()
    })
}

/// Whoever can replace a record can make an old disk pass for a current one.
fn check_owner(directory: &Path) -> anyhow::Result<()> {
    let (metadata, user) = (fs::symlink_metadata(directory)?, geteuid().as_raw());
    ensure!(metadata.is_dir(), "it is not a directory");
    ensure!(metadata.uid() == user, "it belongs to user {}, not {user}", metadata.uid());
    let mode = metadata.mode() & 0o7777;
    ensure!(mode & 0o002 == 0, "its mode {mode:o} lets every user write to it");
    Ok(())
}

#[cfg(target_os = "linux")]
fn is_tmpfs(path: &Path) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::statfs(path).is_ok_and(|statistics| statistics.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_tmpfs(_path: &Path) -> bool {
    false
}

/// Frees the memory of deleted nodes' records. A mistake makes one start count as a reboot.
fn remove_orphans(directory: &Path, age_min: Duration) {
    let remove_if_orphan = |path: &Path| -> io::Result<()> {
        if fs::metadata(path)?.modified()?.elapsed().unwrap_or_default() < age_min {
            return Ok(());
        }
        let bytes = fs::read(path)?;
        let header = bytes.split(|&byte| byte == 0).next().unwrap_or_default();
        let mut lines = header.splitn(2, |&byte| byte == b'\n');
        let Some(node_directory) = lines.nth(1) else { return Ok(()) };
        if !fs::exists(OsStr::from_bytes(node_directory))? {
            let file = File::open(path)?;
            file.try_lock()?;
            fs::remove_file(path)?;
        }
        Ok(())
    };
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    for path in paths.filter(|path| path.extension() == Some(EXTENSION.as_ref())) {
        let _ = remove_if_orphan(&path);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{PermissionsExt, symlink};

    use tempfile::{TempDir, tempdir, tempdir_in};

    use super::*;

    const RECORD: &[u8] = b"record";

    impl RuntimeFile {
        fn holds_record(&self) -> bool {
            let mut bytes = [0; RECORD.len()];
            self.read_at(0, &mut bytes).unwrap();
            bytes == RECORD
        }
    }

    struct Machine {
        runtime_directory: TempDir,
        node_directory: TempDir,
    }

    impl Machine {
        /// Has run node 0, which wrote `RECORD`.
        fn new() -> Self {
            Self::with_runtime_directory(tempdir_in("/dev/shm").unwrap())
        }

        fn with_runtime_directory(runtime_directory: TempDir) -> Self {
            let machine = Self { runtime_directory, node_directory: tempdir().unwrap() };
            machine.open_file(0).unwrap().write_at(0, RECORD).unwrap();
            machine
        }

        fn open_file(&self, node: NodeId) -> Option<RuntimeFile> {
            let directory = Some(self.runtime_directory.path());
            RuntimeFile::open(directory, (Uuid::nil(), node), 2, self.node_directory.path())
                .unwrap()
        }

        fn has_record(&self) -> bool {
            self.open_file(0).unwrap().holds_record()
        }
    }

    #[test]
    fn a_record_outlives_its_process_and_belongs_to_one_node_at_one_path() {
        let machine = Machine::new();
        assert!(machine.has_record());
        assert!(!machine.open_file(1).unwrap().holds_record());
        assert!(!Machine { node_directory: tempdir().unwrap(), ..machine }.has_record());
    }

    #[test]
    fn a_second_process_gets_no_record() {
        let machine = Machine::new();
        let file = machine.open_file(0);
        assert!(machine.open_file(0).is_none());
        drop(file);
        assert!(machine.has_record());
    }

    #[test]
    fn a_record_of_another_boot_is_discarded() {
        let machine = Machine::new();
        let path = machine.open_file(0).unwrap().path;
        let (directory, name) =
            (path.parent().unwrap(), path.file_name().unwrap().to_str().unwrap());
        let node_directory = fs::canonicalize(machine.node_directory.path()).unwrap();
        let file =
            RuntimeFile::open_locked(directory, name, "another boot", &node_directory, 2).unwrap();
        assert!(!file.holds_record());
    }

    #[test]
    fn a_copy_of_a_record_is_discarded() {
        let machine = Machine::new();
        let path = machine.open_file(0).unwrap().path;
        fs::copy(&path, path.with_extension("copy")).unwrap();
        fs::rename(path.with_extension("copy"), &path).unwrap();
        assert!(!machine.has_record());
    }

    #[test]
    fn a_directory_on_a_disk_cannot_bring_back_an_earlier_record() {
        let machine =
            Machine::with_runtime_directory(tempdir_in(env!("CARGO_MANIFEST_DIR")).unwrap());
        assert!(machine.has_record());
        let record_path = machine.open_file(0).unwrap().path;
        assert!(is_tmpfs(&record_path), "{record_path:?}");
        let path = machine.runtime_directory.path().join(record_path.file_name().unwrap());
        let image = fs::read(&path).unwrap();
        machine.open_file(0).unwrap().write_at(0, b"later").unwrap();
        fs::write(&path, image).unwrap();
        assert!(!machine.has_record());

        machine.open_file(0).unwrap().write_at(0, RECORD).unwrap();
        fs::rename(&path, path.with_extension("deleted")).unwrap();
        assert!(!machine.has_record());
        fs::remove_file(record_path).unwrap();
    }

    #[test]
    fn only_an_old_unlocked_record_of_a_deleted_node_is_removed() {
        let machine = Machine::new();
        let file = machine.open_file(0).unwrap();
        let (path, directory) = (file.path.clone(), machine.runtime_directory.path());
        let is_kept = |age_min| {
            remove_orphans(directory, age_min);
            path.exists()
        };
        drop(file);
        assert!(is_kept(Duration::ZERO));
        let file = machine.open_file(0);
        fs::remove_dir(machine.node_directory.path()).unwrap();
        assert!(is_kept(Duration::ZERO));
        drop(file);
        assert!(is_kept(ORPHAN_AGE_MIN));
        assert!(!is_kept(Duration::ZERO));
    }

    #[test]
    fn the_default_is_the_first_private_directory_on_tmpfs() {
        let [linked, writable, unused] = [(); 3].map(|()| tempdir_in("/dev/shm").unwrap());
        let name = format!("bursa-{}", geteuid().as_raw());
        symlink(unused.path(), linked.path().join(&name)).unwrap();
        fs::create_dir(writable.path().join(&name)).unwrap();
        fs::set_permissions(writable.path().join(&name), Permissions::from_mode(0o777)).unwrap();
        let parents =
            [Path::new(env!("CARGO_MANIFEST_DIR")), linked.path(), writable.path(), unused.path()];
        let parents = &parents[usize::from(is_tmpfs(parents[0]))..];

        let (last, others) = parents.split_last().unwrap();
        assert_eq!(find_default_directory(others.iter().copied()), None);
        let directory = find_default_directory(parents.iter().copied()).unwrap();
        assert_eq!(directory, last.join(name));
        assert_eq!(fs::metadata(directory).unwrap().mode() & 0o777, 0o700);
    }

    #[test]
    fn an_unsafe_setting_is_refused() {
        let (node_directory, writable) = (tempdir().unwrap(), tempdir().unwrap());
        fs::set_permissions(&writable, Permissions::from_mode(0o1777)).unwrap();
        let get_error = |directory: &Path| {
            let result =
                RuntimeFile::open(Some(directory), (Uuid::nil(), 0), 2, node_directory.path());
            format!("{:#}", result.unwrap_err())
        };
        assert!(get_error(Path::new("runtime")).ends_with("the path must be absolute"));
        assert!(get_error(writable.path()).ends_with("its mode 1777 lets every user write to it"));
    }
}
