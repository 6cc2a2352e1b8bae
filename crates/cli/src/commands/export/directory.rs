//! The output directory, which gets its name only once every file is complete and durable.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Serialize;
use tempfile::TempDir;

use super::table::{Column, Format, Table};

/// Marks the directory and each table, since a killed process removes neither.
const PARTIAL_SUFFIX: &str = ".partial";

/// Dropping it removes its files.
pub struct ExportDirectory {
    path: PathBuf,
    temporary: TempDir,
    format: Format,
    /// Of the complete tables, by file name.
    row_counts: BTreeMap<String, u64>,
}

impl ExportDirectory {
    pub fn create(path: &Path, format: Format) -> anyhow::Result<Self> {
        let path = std::path::absolute(path)?;
        anyhow::ensure!(path.symlink_metadata().is_err(), "{path:?} already exists");
        let (parent, name) = (path.parent().zip(path.file_name()))
            .with_context(|| format!("{path:?} cannot be the name of a new directory"))?;
        let temporary = tempfile::Builder::new()
            .prefix(&OsString::from_iter([name, ".".as_ref()]))
            .suffix(PARTIAL_SUFFIX)
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)
            .with_context(|| format!("cannot create a directory in {parent:?}"))?;
        Ok(Self { path, temporary, format, row_counts: BTreeMap::new() })
    }

    pub fn get_row_counts(&self) -> &BTreeMap<String, u64> {
        &self.row_counts
    }

    pub fn create_table<const COUNT: usize>(
        &self,
        name: &str,
        columns: &[Column; COUNT],
    ) -> anyhow::Result<Table<COUNT>> {
        let file_name = format!("{name}.{}", self.format.get_extension());
        let file = File::create_new(self.get_partial_path(&file_name))?;
        Table::new(file_name, file, self.format, columns)
    }

    pub fn complete_table<const COUNT: usize>(
        &mut self,
        table: Table<COUNT>,
    ) -> anyhow::Result<()> {
        let (file_name, row_count) = table.close()?;
        self.row_counts.insert(file_name, row_count);
        Ok(())
    }

    pub fn publish(mut self, summary: &impl Serialize) -> anyhow::Result<()> {
        let temporary_path = self.temporary.path();
        let summary_path = temporary_path.join("summary.json");
        fs::write(&summary_path, serde_json::to_string_pretty(summary)? + "\n")?;
        File::open(summary_path)?.sync_all()?;
        for file_name in self.row_counts.keys() {
            fs::rename(self.get_partial_path(file_name), temporary_path.join(file_name))?;
        }
        File::open(temporary_path)?.sync_all()?;
        // This fails if another export has taken the name meanwhile.
        fs::rename(temporary_path, &self.path)
            .with_context(|| format!("cannot create {:?}", self.path))?;
        self.temporary.disable_cleanup(true);
        Ok(File::open(self.path.join(".."))?.sync_all()?)
    }

    fn get_partial_path(&self, file_name: &str) -> PathBuf {
        self.temporary.path().join(format!("{file_name}{PARTIAL_SUFFIX}"))
    }
}
