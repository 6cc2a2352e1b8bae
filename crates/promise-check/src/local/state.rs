//! What operators and failing disks do to a node's `state/` directory.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::cli::run_to_success;

const DAMAGED_FILE_COUNT: usize = 4;

/// A way to put an earlier copy of `state/` back.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum CopyTool {
    /// `cp -a` into an empty directory.
    Cp,
    /// `cp -a` over the present files, which keeps their inodes and leaves newer files.
    CpOver,
    /// `tar -x` over the present files.
    Tar,
    /// `rsync -a --delete`, which skips unchanged files.
    Rsync,
    /// `rsync -a --delete --inplace`.
    RsyncInPlace,
    /// Rewrites only the files whose bytes differ.
    Rewrite,
    /// Rewrites a random half of the files.
    RewriteSome,
}

pub struct StateDirectory {
    pub path: PathBuf,
    pub copy_path: PathBuf,
}

impl StateDirectory {
    pub fn wipe(&self) -> Result<()> {
        Ok(fs::remove_dir_all(&self.path)?)
    }

    pub fn save_copy(&self) -> Result<()> {
        run_to_success(Command::new("cp").arg("-aT").args([&self.path, &self.copy_path])).map(drop)
    }

    /// A hard link keeps the inode of the file that records its own, as the image of a block device
    /// would. Nothing on the disk then reveals [`Self::restore_image`].
    pub fn save_image(&self) -> Result<()> {
        self.save_copy()?;
        fs::remove_file(self.copy_path.join("node"))?;
        Ok(fs::hard_link(self.path.join("node"), self.copy_path.join("node"))?)
    }

    pub fn restore_image(&self) -> Result<()> {
        self.wipe()?;
        Ok(fs::rename(&self.copy_path, &self.path)?)
    }

    pub fn restore_copy(&self, tool: CopyTool, rng: &mut StdRng) -> Result<()> {
        let script = match tool {
            CopyTool::Cp => Some(r#"rm -r "$2" && cp -aT "$1" "$2""#),
            CopyTool::CpOver => Some(r#"cp -aT "$1" "$2""#),
            CopyTool::Tar => Some(r#"tar -cC "$1" . | tar -xC "$2""#),
            CopyTool::Rsync => Some(r#"rsync -a --delete "$1/" "$2/""#),
            CopyTool::RsyncInPlace => Some(r#"rsync -a --delete --inplace "$1/" "$2/""#),
            CopyTool::Rewrite | CopyTool::RewriteSome => None,
        };
        if let Some(script) = script {
            let mut command = Command::new("sh");
            run_to_success(command.args(["-c", script, "sh"]).args([&self.copy_path, &self.path]))?;
        } else {
            self.rewrite_files(|| matches!(tool, CopyTool::Rewrite) || rng.random())?;
        }
        Ok(fs::remove_dir_all(&self.copy_path)?)
    }

    fn rewrite_files(&self, mut is_selected: impl FnMut() -> bool) -> Result<()> {
        for name in list_file_names(&self.path)? {
            if !self.copy_path.join(&name).exists() && is_selected() {
                fs::remove_file(self.path.join(name))?;
            }
        }
        for name in list_file_names(&self.copy_path)? {
            let (contents, target) = (fs::read(self.copy_path.join(&name))?, self.path.join(name));
            if !fs::read(&target).is_ok_and(|current| current == contents) && is_selected() {
                fs::write(target, contents)?;
            }
        }
        Ok(())
    }

    /// Changes each file's ctime, and nothing else.
    pub fn rewrite_permissions(&self) -> Result<()> {
        run_to_success(Command::new("chmod").args(["-R", "u+rw"]).arg(&self.path)).map(drop)
    }

    /// Flips one bit in each of a few files, and returns their names and the offsets.
    pub fn damage_files(&self, rng: &mut StdRng) -> Result<Vec<(String, usize)>> {
        let mut names = list_file_names(&self.path)?;
        names.retain(|name| self.path.join(name).metadata().is_ok_and(|file| file.len() > 0));
        ensure!(!names.is_empty(), "{} has no file to damage", self.path.display());
        let mut damage = Vec::new();
        for name in names.choose_multiple(rng, DAMAGED_FILE_COUNT) {
            // A file may be preallocated, and its last record is the hardest to tell from a torn one.
            let last_offset = find_last_offset(&fs::read(self.path.join(name))?);
            let offset = if rng.random() { last_offset } else { rng.random_range(0..=last_offset) };
            flip_bit(&self.path.join(name), offset, rng)?;
            damage.push((name.clone(), offset));
        }
        Ok(damage)
    }

    pub fn list_files(&self, prefix: &str) -> Result<Vec<String>> {
        let mut names = list_file_names(&self.path)?;
        names.retain(|name| name.starts_with(prefix));
        Ok(names)
    }
}

/// The offset of the last byte that is not padding.
pub fn find_last_offset(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0)
}

pub fn flip_bit(path: &Path, offset: usize, rng: &mut StdRng) -> Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset as u64)?;
    Ok(file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset as u64)?)
}

/// `state/` is documented to be flat.
fn list_file_names(directory: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory)? {
        names.push(entry?.file_name().to_string_lossy().into_owned());
    }
    names.sort();
    Ok(names)
}
