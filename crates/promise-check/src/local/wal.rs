//! Damage to chosen entries of the WAL, whose layout is that of docs/storage.md.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::state::{StateDirectory, flip_bit};
use crate::record::ShardIndex;

const BLOCK_LENGTH: usize = 4096;
const HEADER_LENGTH: usize = 20;
const DIRECTORY_ENTRY_LENGTH: usize = 16;
/// No snapshot is likely to cover entries that are this recent.
const RECENT_ENTRY_COUNT: usize = 16;

/// A record with a body.
struct Entry {
    group: ShardIndex,
    /// The position of its append in the WAL.
    position: usize,
    /// The offsets in the file of its append's header and directory, and of its body.
    directory_range: Range<usize>,
    body_range: Range<usize>,
}

/// Flips a bit in a recent entry of `shard` on each replica, and one in the header or directory of
/// that append. The two together cost the whole append, so no two of the appends share an entry of
/// any shard. Returns the files and offsets.
pub fn damage_entries(
    states: &[StateDirectory],
    shard: ShardIndex,
    rng: &mut StdRng,
) -> Result<Vec<(PathBuf, usize)>> {
    let (mut lost_bodies, mut damage) = (HashSet::new(), Vec::new());
    for state in states {
        let (mut entries, mut bodies_by_append) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for name in state.list_files("wal-0")? {
            let path = state.path.join(name);
            let bytes = fs::read(&path)?;
            for entry in parse_entries(&bytes) {
                let body = bytes[entry.body_range.clone()].to_vec();
                bodies_by_append.entry(entry.position).or_default().push(body);
                if entry.group == shard {
                    entries.push((path.clone(), entry));
                }
            }
        }
        bodies_by_append.retain(|_, bodies| !bodies.iter().any(|body| lost_bodies.contains(body)));
        entries.retain(|(_, entry)| bodies_by_append.contains_key(&entry.position));
        entries.sort_by_key(|(_, entry)| entry.position);
        let (path, entry) = (entries.into_iter().rev().take(RECENT_ENTRY_COUNT))
            .choose(rng)
            .with_context(|| format!("{} has no entry of shard {shard}", state.path.display()))?;
        lost_bodies.extend(bodies_by_append.remove(&entry.position).into_iter().flatten());
        for range in [entry.body_range, entry.directory_range] {
            let offset = rng.random_range(range);
            flip_bit(&path, offset, rng)?;
            damage.push((path.clone(), offset));
        }
    }
    Ok(damage)
}

/// The entries of a data file, up to the zeros or the stale appends that follow them.
fn parse_entries(bytes: &[u8]) -> Vec<Entry> {
    let (mut entries, mut offset) = (Vec::new(), 0);
    while let Some((append, end)) = parse_append(bytes, offset) {
        entries.extend(append.into_iter().filter(|entry| !entry.body_range.is_empty()));
        offset = end.next_multiple_of(BLOCK_LENGTH);
    }
    entries
}

/// Returns the records of the append at `start`, and the offset of its end.
fn parse_append(bytes: &[u8], start: usize) -> Option<(Vec<Entry>, usize)> {
    let read_u32 = |offset| Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize);
    let read_u64 = |offset| Some(u64::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize);
    let (position, record_count) = (read_u64(start)?, read_u32(start + 8)?);
    if record_count == 0 || position.checked_sub(start) != read_u64(0) {
        return None;
    }
    let directory_end = start + HEADER_LENGTH + record_count * DIRECTORY_ENTRY_LENGTH;
    let (mut records, mut end) = (Vec::new(), directory_end);
    for offset in (start + HEADER_LENGTH..directory_end).step_by(DIRECTORY_ENTRY_LENGTH) {
        let body_start = end + read_u32(offset + 8)?;
        end = body_start + read_u32(offset + 12)?;
        let (directory_range, body_range) = (start..directory_end, body_start..end);
        records.push(Entry { group: read_u32(offset)?, position, directory_range, body_range });
    }
    (end <= bytes.len()).then_some((records, end))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// An append with one record, whose header is 2 bytes long.
    fn build_append(position: u64, group: u32, body: &[u8]) -> Vec<u8> {
        let fields = [1, 0, 0, group, 0, 2, body.len() as u32].map(u32::to_le_bytes).concat();
        let mut bytes = [&position.to_le_bytes(), &fields[..], &[7, 7], body].concat();
        bytes.resize(BLOCK_LENGTH, 0);
        bytes
    }

    #[test]
    fn each_replica_loses_another_live_entry_of_the_shard() {
        let appends: [(u64, u32, &[u8]); 6] =
            [(8, 1, b"a"), (9, 0, b"b"), (10, 1, b"c"), (11, 1, b""), (12, 1, b"d"), (5, 1, b"e")];
        let bytes =
            appends.map(|(block, group, body)| build_append(block * 4096, group, body)).concat();
        let directories = [(); 3].map(|_| tempfile::tempdir().unwrap());
        let states = directories.each_ref().map(|directory| {
            fs::write(directory.path().join("wal-000000"), &bytes).unwrap();
            StateDirectory { path: directory.path().into(), copy_path: PathBuf::new() }
        });
        let damage = damage_entries(&states, 1, &mut StdRng::seed_from_u64(0)).unwrap();
        let mut bodies: Vec<_> =
            damage.iter().step_by(2).map(|(_, offset)| bytes[*offset]).collect();
        bodies.sort_unstable();
        assert_eq!(bodies, b"acd");
        assert!(
            damage.iter().all(|(path, offset)| fs::read(path).unwrap()[*offset] != bytes[*offset])
        );
    }
}
