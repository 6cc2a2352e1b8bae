//! The `--results` file. It is replaced atomically, so that a run that dies or a concurrent one
//! never leaves it empty or mixed.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use bursa_payroll::Payroll;
use tempfile::NamedTempFile;

pub enum ResultsFile {
    Regular(PathBuf),
    /// A pipe or a device such as `/dev/stdout`, which cannot be replaced.
    Stream(File),
}

impl ResultsFile {
    /// Checks that `path` can be written, so that a bad one fails before any money moves.
    pub fn prepare(path: &Path, input_path: &Path) -> anyhow::Result<Self> {
        let target = path.canonicalize().unwrap_or_else(|_| path.into());
        let is_input = input_path.canonicalize().is_ok_and(|input_path| input_path == target);
        ensure!(!is_input, "--results {} would overwrite the payroll file", path.display());
        let open_target = || {
            match File::options().append(true).open(path) {
                Ok(file) if !file.metadata()?.is_file() || is_descriptor(path) => {
                    return Ok(Self::Stream(file));
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
            create_temporary_file(&target).map(|_| Self::Regular(target))
        };
        open_target().with_context(|| format!("cannot create {}", path.display()))
    }

    pub fn write_results(&self, payroll: &Payroll) -> anyhow::Result<()> {
        let write_file = || -> anyhow::Result<()> {
            let path = match self {
                Self::Stream(file) => return Ok(payroll.write_results(file)?),
                Self::Regular(path) => path,
            };
            let temporary = create_temporary_file(path)?;
            if let Ok(metadata) = path.metadata() {
                temporary.as_file().set_permissions(metadata.permissions())?;
            }
            payroll.write_results(temporary.as_file())?;
            temporary.as_file().sync_data()?;
            Ok(temporary.persist(path).map(drop).map_err(io::Error::from)?)
        };
        write_file().context("cannot write the --results file")
    }
}

/// Whether `path` names an open descriptor, which may be redirected to a regular file.
fn is_descriptor(path: &Path) -> bool {
    ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"].iter().any(|it| path.starts_with(it))
}

fn create_temporary_file(path: &Path) -> io::Result<NamedTempFile> {
    let directory = std::path::absolute(path)?.with_file_name("");
    tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(directory)
}
