//! The archived objects that a replica knows to be damaged. A file keeps them across a restart, since
//! the scrubber may take days to reach them again.

use std::collections::BTreeSet;

use bursa_protocol::wire::{decode_value, encode_value};
use bursa_protocol::{DAMAGED_OBJECT_COUNT_MAX, ShardId};
use bursa_storage::{Disk, parse_object_name, read_file, remove_file_if_present, write_file};

#[derive(Default)]
pub struct DamagedObjects {
    names: BTreeSet<String>,
    /// Objects from this segment on are of a part of the log that the replica has yet to apply, or
    /// of another history.
    pub segment_end: u64,
    file_state: FileState,
    is_changed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FileState {
    #[default]
    Unread,
    Reading,
    Read,
}

impl DamagedObjects {
    /// Returns those of the replica's history.
    pub fn get_names(&self) -> impl Iterator<Item = &String> {
        let is_archived = |number| number < self.segment_end;
        self.names.iter().filter(move |name| parse_object_name(name).is_some_and(is_archived))
    }

    pub fn has_capacity(&self, name_count: usize) -> bool {
        self.names.len() + name_count <= DAMAGED_OBJECT_COUNT_MAX
    }

    /// Returns whether `name` was added.
    pub fn insert_name(&mut self, name: &str) -> bool {
        let is_new = self.names.len() < DAMAGED_OBJECT_COUNT_MAX
            && parse_object_name(name).is_some()
            && self.names.insert(name.into());
        self.is_changed |= is_new;
        is_new
    }

    /// Removes the objects whose verification is that of a matching segment. Returns whether any did.
    pub fn remove_segments(&mut self, is_match: impl Fn(u64) -> bool) -> bool {
        self.remove_names(|name| parse_object_name(name).is_some_and(&is_match))
    }

    /// Returns whether any name matched.
    pub fn remove_names(&mut self, is_match: impl Fn(&str) -> bool) -> bool {
        let previous_count = self.names.len();
        self.names.retain(|name| !is_match(name));
        self.is_changed |= self.names.len() < previous_count;
        self.names.len() < previous_count
    }

    /// Returns `true` once, and the caller then passes the file's names to [`Self::complete_load`].
    pub fn start_load(&mut self) -> bool {
        let is_unread = self.file_state == FileState::Unread;
        if is_unread {
            self.file_state = FileState::Reading;
        }
        is_unread
    }

    /// If the list overflows, `saved_names` take precedence over those found since the start.
    pub fn complete_load(&mut self, saved_names: BTreeSet<String>) {
        for name in saved_names.into_iter().chain(std::mem::take(&mut self.names)) {
            if self.has_capacity(1) {
                self.names.insert(name);
            }
        }
        self.file_state = FileState::Read;
    }

    /// Returns the names if the file lacks a change.
    pub fn take_unsaved_names(&mut self) -> Option<BTreeSet<String>> {
        let is_due = self.file_state == FileState::Read && std::mem::take(&mut self.is_changed);
        is_due.then(|| self.names.clone())
    }
}

pub fn get_damaged_objects_name(shard: ShardId) -> String {
    format!("damaged-objects-{shard:04}")
}

/// An unreadable file counts as empty.
pub fn read_damaged_objects(disk: &dyn Disk, shard: ShardId) -> BTreeSet<String> {
    let payload = read_file(disk, &get_damaged_objects_name(shard)).unwrap_or_default();
    decode_value(&payload).unwrap_or_default()
}

/// A failure is only logged, since a retry would delay the writes that free a full disk.
pub fn write_damaged_objects(disk: &dyn Disk, shard: ShardId, names: &BTreeSet<String>) {
    let (file, mut payload) = (get_damaged_objects_name(shard), Vec::new());
    encode_value(names, &mut payload);
    let result = match names.is_empty() {
        true => remove_file_if_present(disk, &file).map_err(Into::into),
        false => write_file(disk, &file, &payload),
    };
    if let Err(error) = result {
        tracing::warn!(file, %error, "saving the names of the damaged objects failed");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_keeps_earlier_names_only_up_to_the_maximum() {
        let create_name = |index| format!("segments/0000/00000000-{index:08x}/0");
        let expected = BTreeSet::from_iter((0..DAMAGED_OBJECT_COUNT_MAX).map(create_name));
        for saved_count in [DAMAGED_OBJECT_COUNT_MAX - 1, DAMAGED_OBJECT_COUNT_MAX] {
            let mut objects = DamagedObjects::default();
            assert!(objects.insert_name(&create_name(saved_count)));
            objects.complete_load((0..saved_count).map(create_name).collect());
            assert_eq!(objects.names, expected);
        }
    }
}
