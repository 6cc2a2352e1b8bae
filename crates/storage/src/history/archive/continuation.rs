//! Finds the events that an archive holds beyond the end of a history, such as a backup's.
//!
//! No manifest names those segments, and several clusters may have written to one store. So a
//! segment counts only while it is the only candidate.

use std::collections::BTreeMap;

use bursa_protocol::{Event, RecordKind};

use super::parse_object_name;
use crate::history::HistoryView;
use crate::history::block::EncodedBlock;
use crate::history::selector::Selector;
use crate::{ObjectStore, StorageError, get_object, list_objects};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Continuation {
    /// The names of the consecutive segments that continue the history.
    pub segments: Vec<String>,
    /// Their events, without those that the history has.
    pub event_count: u64,
    /// Objects with later segment numbers that follow a gap, or that another cluster may have written.
    pub unattributed_count: usize,
}

impl HistoryView {
    /// Lists `archive`, and reads the segments from the one in which this history ends.
    pub fn find_continuation(
        &self,
        archive: &dyn ObjectStore,
    ) -> Result<Continuation, StorageError> {
        let first_number = self.layout.locate_event(self.event_count).0;
        let first_index = self.layout.get_first_index(first_number, 0);
        let mut candidates: BTreeMap<u64, Vec<String>> = BTreeMap::new();
        for name in list_objects(archive, &format!("segments/{:04}", self.shard))? {
            if let Some(number) = parse_object_name(&name).filter(|&n| n >= first_number) {
                candidates.entry(number).or_default().push(name);
            }
        }

        let known_events = self.get_events(first_index, self.layout.segment_length)?;
        let first_candidates = candidates.get(&first_number).map_or(&[][..], Vec::as_slice);
        let mut segments = Vec::new();
        // A cluster that was restored from a backup has the events before its cut too.
        let is_restored = |event: &Event| event.record.kind == RecordKind::Recovered;
        for name in first_candidates {
            let events = self.read_segment_events(archive, name)?;
            if events.strip_prefix(&known_events[..]).is_some_and(|it| !it.iter().any(is_restored))
            {
                segments.push(name.clone());
            }
        }
        let is_identified = !known_events.is_empty()
            || archive.list("markers").map_err(StorageError::StoreUnavailable)?.len() == 1;
        if segments.len() > 1 || !is_identified {
            segments.clear();
        }
        if segments.len() == 1 && first_candidates.len() == 1 {
            let later_names = (first_number + 1..).map_while(|number| candidates.get(&number));
            for name in later_names.take_while(|names| names.len() == 1).flatten() {
                if self.read_segment_events(archive, name)?.iter().any(is_restored) {
                    break;
                }
                segments.push(name.clone());
            }
        }
        let end_index = self.layout.get_first_index(first_number + segments.len() as u64, 0);
        Ok(Continuation {
            event_count: end_index.saturating_sub(self.event_count),
            unattributed_count: candidates.values().flatten().count() - segments.len(),
            segments,
        })
    }

    /// Returns the events of the segment object `name`, which needs no entry in the manifest.
    pub fn read_segment_events(
        &self,
        archive: &dyn ObjectStore,
        name: &str,
    ) -> Result<Vec<Event>, StorageError> {
        let number = parse_object_name(name)
            .ok_or_else(|| StorageError::damaged_object(name, "its name has no segment number"))?;
        let payload = get_object(archive, name)?;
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
