//! Finds the events that an archive holds beyond the end of a history, such as a backup's.
//!
//! No manifest names those segments, and several clusters may have written to one store. A segment
//! counts if its owner record names the cluster, or else while it is the only candidate. See
//! journal/export-attribution.md.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::{Event, RecordKind};

use super::owners::list_owners;
use super::parse_object_name;
use crate::history::HistoryView;
use crate::history::block::EncodedBlock;
use crate::history::selector::Selector;
use crate::{ObjectStore, StorageError, StoreUnion, get_object, list_objects};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Continuation {
    /// The names of the segments that continue the history, in order.
    pub segments: Vec<String>,
    /// Their events, without those that the history has.
    pub event_count: u64,
    /// The time of the last of those events.
    pub last_unix_ms: Option<u64>,
    /// The time of the first recovery among them. A copy of the nodes' files has the cluster's id,
    /// and its history starts with the same event.
    pub recovery_unix_ms: Option<u64>,
    /// Why each of the missing or damaged segments could not be read.
    pub read_errors: Vec<String>,
    /// Further segments that follow a gap, or that another history may have written.
    pub unattributed_count: usize,
}

/// One segment directory.
#[derive(Default)]
struct Candidate {
    /// Empty if only an owner record is left.
    object_names: Vec<String>,
    owners: BTreeSet<u128>,
}

/// What the continuation keeps of a segment that it has read.
struct SegmentSummary {
    object_name: String,
    event_count: u64,
    last_unix_ms: Option<u64>,
    recovery_unix_ms: Option<u64>,
}

impl HistoryView {
    /// Lists `archive`, and reads the segments of `cluster_id` from the one in which this history ends.
    pub fn find_continuation(
        &self,
        archive: &StoreUnion,
        cluster_id: u128,
    ) -> Result<Continuation, StorageError> {
        let first_number = self.layout.locate_event(self.event_count).0;
        let first_index = self.layout.get_first_index(first_number, 0);
        let first_events = self.get_events(first_index, self.layout.segment_length)?;
        let candidates = self.list_candidates(archive, cluster_id, first_number)?;
        // `init` and `restore` write a marker, so no other cluster has used a store with only one.
        let is_exclusive =
            archive.list("markers").map_err(StorageError::StoreUnavailable)?.len() == 1;
        let is_recorded = |candidate: &Candidate| candidate.owners.contains(&cluster_id);

        let mut continuation = Continuation::default();
        // Whether each segment so far was read, and was the only one with its number.
        let mut is_only_history = true;
        let (mut expected_number, mut unreadable_count) = (first_number, 0);
        for (&number, directories) in &candidates {
            is_only_history &= number == expected_number;
            let is_first = number == first_number;
            let known_events = if is_first { &first_events[..] } else { &[] };
            let has_record = directories.values().any(is_recorded);
            if !has_record && !is_only_history {
                break;
            }
            is_only_history &= directories.len() == 1;
            let describe_gap = |it| format!("segment {it} of shard {} is missing", self.shard);
            continuation.read_errors.extend((expected_number..number).map(describe_gap));
            expected_number = number + 1;

            let (mut matches, mut own_count, mut is_unreadable) = (Vec::new(), 0, false);
            for (directory, candidate) in
                directories.iter().filter(|it| is_recorded(it.1) == has_record)
            {
                let is_own = has_record || is_exclusive && candidate.owners.is_empty();
                own_count += usize::from(is_own);
                let is_plausible = !known_events.is_empty()
                    || !is_first && is_only_history && candidate.owners.is_empty();
                match self.summarize_segment(archive, directory, candidate, known_events) {
                    // A cluster that was restored from a backup has the events before its cut too.
                    Ok(summary) => matches.extend(
                        summary
                            .filter(|it| is_own || is_plausible && it.recovery_unix_ms.is_none()),
                    ),
                    Err(error) => {
                        (is_unreadable, unreadable_count) = (true, unreadable_count + 1);
                        continuation.read_errors.push(error.to_string());
                    }
                }
            }
            // Of two histories with the cluster's id, the one without a recovery is the original.
            if matches.len() > 1 {
                matches.retain(|it| it.recovery_unix_ms.is_none());
            }
            match <[_; 1]>::try_from(matches) {
                Ok([segment]) => continuation.push_segment(segment),
                Err(_) if is_unreadable => is_only_history = false,
                Err(_) => break,
            }
            // The later segments may continue either of them.
            if own_count > 1 {
                break;
            }
        }
        continuation.unattributed_count = candidates.values().map(BTreeMap::len).sum::<usize>()
            - continuation.segments.len()
            - unreadable_count;
        Ok(continuation)
    }

    /// Returns the segments from `first_number` on, by number and then by directory.
    fn list_candidates(
        &self,
        archive: &StoreUnion,
        cluster_id: u128,
        first_number: u64,
    ) -> Result<BTreeMap<u64, BTreeMap<String, Candidate>>, StorageError> {
        // The records are listed first, since a running cluster writes each after its object.
        let owners = list_owners(archive, self.shard)?.into_iter();
        let create_candidate = |owners| Candidate { owners, ..Candidate::default() };
        let mut directories = BTreeMap::from_iter(owners.map(|it| (it.0, create_candidate(it.1))));
        for name in list_objects(archive, &format!("segments/{:04}", self.shard))? {
            let (directory, _) = name.rsplit_once('/').expect("the name ends in a digest");
            directories.entry(directory.into()).or_default().object_names.push(name);
        }
        directories.retain(|_, it| !it.object_names.is_empty() || it.owners.contains(&cluster_id));
        let mut candidates: BTreeMap<u64, BTreeMap<_, _>> = BTreeMap::new();
        for (directory, candidate) in directories {
            if let Some(number) = parse_object_name(&directory).filter(|&it| it >= first_number) {
                candidates.entry(number).or_default().insert(directory, candidate);
            }
        }
        Ok(candidates)
    }

    /// Describes the events after `known_events`. Returns `None` if the segment starts otherwise.
    fn summarize_segment(
        &self,
        archive: &StoreUnion,
        directory: &str,
        candidate: &Candidate,
        known_events: &[Event],
    ) -> Result<Option<SegmentSummary>, StorageError> {
        let results = (candidate.object_names.iter())
            .map(|name| self.read_segment_events(archive, name).map(|events| (name, events)));
        let missing = || Err(StorageError::damaged_object(directory, "the object is missing"));
        let (name, events) = results.reduce(Result::or).unwrap_or_else(missing)?;
        Ok(events.strip_prefix(known_events).map(|events| SegmentSummary {
            object_name: name.clone(),
            event_count: events.len() as u64,
            last_unix_ms: events.last().map(|event| event.stamp.unix_ms),
            recovery_unix_ms: (events.iter().find(|it| it.record.kind == RecordKind::Recovered))
                .map(|event| event.stamp.unix_ms),
        }))
    }

    /// Returns the events of the segment object `name`, which needs no entry in the manifest, from
    /// any store that has it intact.
    pub fn read_segment_events(
        &self,
        archive: &StoreUnion,
        name: &str,
    ) -> Result<Vec<Event>, StorageError> {
        let number = parse_object_name(name)
            .ok_or_else(|| StorageError::damaged_object(name, "its name has no segment number"))?;
        let payload = get_object(archive, name).or_else(|error| {
            archive.0.iter().find_map(|store| get_object(&**store, name).ok()).ok_or(error)
        })?;
        let (mut input, mut events) = (&payload[..], Vec::new());
        for block in 0..self.layout.get_block_count() {
            let first_index = self.layout.get_first_index(number, block);
            let block =
                EncodedBlock::take(&mut input, first_index, self.layout.get_block_length(block))
                    .map_err(|error| StorageError::damaged_object(name, error))?;
            events.extend(block.find_events(0..u64::MAX, Selector::All));
        }
        Ok(events)
    }
}

impl Continuation {
    fn push_segment(&mut self, segment: SegmentSummary) {
        self.segments.push(segment.object_name);
        self.event_count += segment.event_count;
        self.last_unix_ms = segment.last_unix_ms;
        self.recovery_unix_ms = self.recovery_unix_ms.or(segment.recovery_unix_ms);
    }
}
