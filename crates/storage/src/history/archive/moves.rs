//! The records of an archive's moves. Each is created once, and never overwritten.

use std::io;
use std::sync::Arc;

use bursa_protocol::ArchiveMove;
use bytes::Bytes;

use crate::ObjectStore;

/// Version 0.3.0 recorded a move by overwriting the former store's marker with this text, and the
/// lines `From: URL` and `To: URL`.
const RETIRED_MARKER_PREFIX: &str = "This Bursa archive has moved.\n";

/// One cluster's records in one store.
pub struct MoveRecords {
    store: Arc<dyn ObjectStore>,
    directory: String,
}

impl MoveRecords {
    /// Does no I/O.
    pub fn new(store: Arc<dyn ObjectStore>, cluster_id: u128) -> Self {
        Self { store, directory: format!("clusters/{cluster_id:032x}") }
    }

    pub(super) fn get_record_name(&self, sequence: u64) -> String {
        format!("{}/moves/{sequence}", self.directory)
    }

    /// Returns the moves whose sequence is above `known_sequence`, in order.
    pub fn read_moves(&self, known_sequence: u64) -> io::Result<Vec<ArchiveMove>> {
        let sequences = self.list_sequences("moves")?.into_iter();
        sequences.filter(|&it| it > known_sequence).map(|it| self.read_move(it)).collect()
    }

    /// Creates the records that the store lacks, the last one first. Fails with `AlreadyExists` if
    /// the sequence of that one is taken by a move to another store.
    pub fn write_moves(&self, moves: &[ArchiveMove]) -> io::Result<()> {
        for (index, record) in moves.iter().rev().enumerate() {
            let ArchiveMove { sequence, to, from, map_version } = record;
            let contents = format!("Map version: {map_version}\nFrom: {from}\nTo: {to}\n");
            if !create_object(&*self.store, &self.get_record_name(*sequence), contents.into())?
                && index == 0
                && let existing = self.read_move(*sequence)?
                && existing.to != *to
            {
                let message = format!("another command has moved the archive to {}", existing.to);
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
            }
        }
        Ok(())
    }

    /// Records in the destination of move `sequence` that it needs no former store.
    pub fn write_completion(&self, sequence: u64) -> io::Result<()> {
        let name = format!("{}/completions/{sequence}", self.directory);
        let contents = Bytes::from_static(b"This store has every object of the former ones.\n");
        create_object(&*self.store, &name, contents).map(drop)
    }

    pub fn list_completions(&self) -> io::Result<Vec<u64>> {
        self.list_sequences("completions")
    }

    /// Leaves out stray files.
    fn list_sequences(&self, kind: &str) -> io::Result<Vec<u64>> {
        let directory = format!("{}/{kind}", self.directory);
        let names = self.store.list(&directory)?;
        let parse = |name: &String| name.strip_prefix(&directory)?.strip_prefix('/')?.parse().ok();
        let mut sequences = Vec::from_iter(names.iter().filter_map(parse));
        sequences.sort_unstable();
        Ok(sequences)
    }

    fn read_move(&self, sequence: u64) -> io::Result<ArchiveMove> {
        let name = self.get_record_name(sequence);
        parse_move(sequence, &self.store.get(&name)?).ok_or_else(|| {
            io::Error::other(format!(
                "its object {name} is damaged; copy it from the move's other store"
            ))
        })
    }
}

/// Returns `false` if `name` exists already.
pub(super) fn create_object(
    store: &dyn ObjectStore,
    name: &str,
    contents: Bytes,
) -> io::Result<bool> {
    match store.create(name, contents) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
        result => result.map(|()| true),
    }
}

fn parse_move(sequence: u64, contents: &[u8]) -> Option<ArchiveMove> {
    let text = str::from_utf8(contents).ok()?.strip_prefix("Map version: ")?.strip_suffix('\n')?;
    let (map_version, urls) = text.split_once("\nFrom: ")?;
    let (from, to) = urls.split_once("\nTo: ")?;
    Some(ArchiveMove {
        sequence,
        to: to.into(),
        from: from.into(),
        map_version: map_version.parse().ok()?,
    })
}

/// Returns the URL to which version 0.3.0 has moved the archive from the store that has `marker`,
/// unless that is `url`: a move may lead to another URL of the same store.
pub fn parse_retired_marker(marker: &[u8], url: &str) -> Option<String> {
    let text = String::from_utf8_lossy(marker);
    let (_, next_url) = text.strip_prefix(RETIRED_MARKER_PREFIX)?.split_once("\nTo: ")?;
    Some(next_url.trim_end_matches('\n')).filter(|&it| it != url).map(String::from)
}
