//! What file-level tools do when they copy an image's files onto a [`MemoryDisk`].

use std::collections::BTreeSet;

use super::{DiskImage, MemoryDisk};

/// How a tool treats the files that already exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyMode {
    /// Overwrites a file instead of replacing it, as `cp` and `rsync --inplace` do.
    pub is_in_place: bool,
    /// Leaves a file that equals its copy alone, as `rsync` does.
    pub skips_unchanged: bool,
    /// Deletes a file that has no copy, as `rsync --delete` does.
    pub deletes_others: bool,
}

impl CopyMode {
    /// A copy into an empty directory.
    pub const REPLACE_ALL: Self =
        Self { is_in_place: false, skips_unchanged: false, deletes_others: true };

    /// Returns every combination.
    pub fn list_all() -> impl Iterator<Item = Self> {
        (0..8).map(|bits| Self {
            is_in_place: bits & 1 != 0,
            skips_unchanged: bits & 2 != 0,
            deletes_others: bits & 4 != 0,
        })
    }
}

impl MemoryDisk {
    /// Replaces all files with copies of those in `image`, which have new identities.
    pub fn copy_image(&self, image: DiskImage) {
        self.copy_files(&image, CopyMode::REPLACE_ALL, |_| true);
    }

    /// Restores from `image` the files whose names `is_selected` accepts.
    pub fn copy_files(
        &self,
        image: &DiskImage,
        mode: CopyMode,
        mut is_selected: impl FnMut(&str) -> bool,
    ) {
        let current = self.get_image();
        let names: BTreeSet<_> = image.list_files().chain(current.list_files()).collect();
        for name in names.into_iter().filter(|name| is_selected(name)) {
            let source = image.find_file(name);
            let is_skipped = match (source, current.find_file(name)) {
                (None, _) => !mode.deletes_others,
                (Some(source), Some(target)) => {
                    mode.skips_unchanged && source.last_write == target.last_write
                }
                (Some(_), None) => false,
            };
            if !is_skipped {
                self.put_file(name, source.cloned(), mode.is_in_place);
            }
        }
    }
}
