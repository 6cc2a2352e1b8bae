//! The files that a relay keeps between its runs.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail};

use super::signer::generate_secret;

pub const CURSOR_FILE: &str = "cursor";
pub const PROGRESS_FILE: &str = "progress";
const SECRET_FILE: &str = "secret";

/// Two feed cursors. They outlive the file `cursor`, which the operator deletes after a recovery.
pub struct Progress {
    /// The receiver has accepted every event before it.
    pub accepted: String,
    /// No event after it has been sent.
    pub sent: String,
}

pub struct StateDirectory {
    path: PathBuf,
    /// Locked, since two relays with one cursor would each skip the other's events after a restart.
    directory: File,
}

impl StateDirectory {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let directory = fs::create_dir_all(path).and_then(|()| File::open(path));
        let describe_failure = || format!("cannot open --state-dir {}", path.display());
        let directory = directory.with_context(describe_failure)?;
        match directory.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                bail!("another relay is using --state-dir {}", path.display())
            }
            Err(TryLockError::Error(error)) => return Err(error).with_context(describe_failure),
        }
        // If the new directory were lost, `--since latest` would skip events.
        File::open(path.join("..")).and_then(|it| it.sync_all()).with_context(describe_failure)?;
        Ok(Self { path: path.into(), directory })
    }

    pub fn ensure_secret_file(&self) -> anyhow::Result<PathBuf> {
        let path = self.path.join(SECRET_FILE);
        if !path.try_exists()? {
            self.replace_file(SECRET_FILE, &generate_secret())?;
        }
        Ok(path)
    }

    pub fn load_cursor(&self) -> anyhow::Result<Option<String>> {
        self.read_file(CURSOR_FILE)
    }

    pub fn load_progress(&self) -> anyhow::Result<Option<Progress>> {
        Ok(self.read_file(PROGRESS_FILE)?.map(|text| {
            let (accepted, sent) = text.split_once('\n').unwrap_or((&text, ""));
            Progress { accepted: accepted.into(), sent: sent.into() }
        }))
    }

    pub fn store_progress(&self, Progress { accepted, sent }: &Progress) -> anyhow::Result<()> {
        self.replace_file(PROGRESS_FILE, &format!("{accepted}\n{sent}"))
    }

    fn read_file(&self, name: &str) -> anyhow::Result<Option<String>> {
        let path = self.path.join(name);
        match fs::read_to_string(&path) {
            Ok(text) => Ok(Some(text.trim_end().into())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error).context(format!("cannot read {}", path.display())),
        }
    }

    pub fn store_cursor(&self, cursor: &str) -> anyhow::Result<()> {
        self.replace_file(CURSOR_FILE, cursor)
    }

    /// Atomic and durable. Only the owner can read the file.
    fn replace_file(&self, name: &str, line: &str) -> anyhow::Result<()> {
        use std::os::unix::fs::OpenOptionsExt;
        // The temporary name is fixed, so that crashes leave at most one for each file.
        let path = self.path.join(name);
        let temporary_path = path.with_extension("temporary");
        let write_file = || {
            let mut options = File::options();
            let mut file = options
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(&temporary_path)?;
            file.write_all(format!("{line}\n").as_bytes())?;
            file.sync_all()?;
            fs::rename(&temporary_path, &path)?;
            self.directory.sync_all()
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }
}
