//! The segment manifest: which segments a history has, and where each is.
//!
//! Archived segments are described by a tree whose nodes are in the archive too. Memory and
//! snapshots hold only its roots, at most 15 per level, and the segments that are on the local disk.

mod account_index;
mod node;
mod search;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::ShardId;
use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use serde::{Deserialize, Serialize};

pub use self::account_index::{AccountCollector, AccountEntry};
pub use self::node::{Child, FAN_OUT, Node, NodeInfo};
use super::archive::parse_object_segments;
use super::key::{IdRange, ORDERED_SKEW_MS_MAX};
use super::segment::IndexKind;
use super::{Layout, SegmentInfo};
use crate::ObjectDigest;

/// Cheap to clone. `roots`, `objects` and `lost_segments` are replicated through [`ManifestUpdate`]s.
/// The rest follows this replica's own writes and deletions, so it can lag behind them.
#[derive(Clone, Debug, Default)]
pub struct SegmentManifest {
    /// Cover consecutive segments from 0 on, which are called folded.
    roots: Arc<Vec<NodeInfo>>,
    /// The archived segments after the folded ones.
    objects: Arc<Vec<ObjectDigest>>,
    /// The archived segments whose loss the operator has accepted. Copies and checks tolerate their
    /// absence. Queries still read them, and so fail instead of omitting an event.
    pub(super) lost_segments: Arc<Vec<Range<u64>>>,
    /// Segments below this one are read from the archive.
    first_local: u64,
    /// The written segments that are local or not folded.
    resident: Arc<VecDeque<SegmentInfo>>,
    /// The digest of the segment before those. With it, the id index recognizes a history that has no
    /// resident segment without reading the archive. Older snapshots lack it.
    pub(super) previous_digest: Option<u32>,
}

/// A change that the shard's log commits. The objects that it names are durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ManifestUpdate {
    AddSegments {
        first_segment: u64,
        objects: Vec<ObjectDigest>,
    },
    /// Replaces the last [`FAN_OUT`] objects or roots with their parent.
    Fold(NodeInfo),
    /// Replaces the lost segments. It needs [`bursa_protocol::LOST_SEGMENTS_VERSION`].
    SetLostSegments(Vec<Range<u64>>),
}

/// What has to be uploaded next.
pub enum Upload {
    Segments(Range<u64>),
    Node(Vec<Child>),
}

impl SegmentManifest {
    /// Returns the number of segments that this replica has written.
    pub fn get_segment_count(&self) -> u64 {
        self.get_first_resident() + self.resident.len() as u64
    }

    pub fn get_archived_count(&self) -> u64 {
        self.get_folded_count() + self.objects.len() as u64
    }

    pub fn get_first_local(&self) -> u64 {
        self.first_local
    }

    pub fn has_pending_upload(&self, now_unix_ms: u64) -> bool {
        self.get_next_upload(now_unix_ms).is_some()
    }

    /// Returns ascending ranges, of which no two are adjacent.
    pub fn get_lost_segments(&self) -> &[Range<u64>] {
        &self.lost_segments
    }

    /// Returns the lost range that has all of `segments`.
    pub(super) fn find_lost_range(&self, segments: &Range<u64>) -> Option<&Range<u64>> {
        let index = self.lost_segments.partition_point(|range| range.end < segments.end);
        self.lost_segments.get(index).filter(|range| range.start <= segments.start)
    }

    pub(super) fn is_lost(&self, segments: &Range<u64>) -> bool {
        self.find_lost_range(segments).is_some()
    }

    /// Whether the object `name` is a lost segment, or a node over only such segments.
    pub fn is_lost_object(&self, name: &str) -> bool {
        parse_object_segments(name).is_some_and(|segments| self.is_lost(&segments))
    }

    pub(super) fn get_folded_count(&self) -> u64 {
        self.roots.last().map_or(0, |root| root.segments.end)
    }

    pub(super) fn get_first_resident(&self) -> u64 {
        self.first_local.min(self.get_folded_count())
    }

    pub(super) fn get_resident(&self) -> &VecDeque<SegmentInfo> {
        &self.resident
    }

    pub(super) fn find_resident(&self, number: u64) -> Option<&SegmentInfo> {
        self.resident.get(number.checked_sub(self.get_first_resident())? as usize)
    }

    /// Returns the digest of segment `number`, if memory has it.
    pub(super) fn find_digest(&self, number: u64) -> Option<u32> {
        match number + 1 == self.get_first_resident() {
            true => self.previous_digest,
            false => self.find_resident(number).map(|segment| segment.digest),
        }
    }

    /// Returns the digests that memory has, which are those of the last segments.
    pub(super) fn get_last_digests(&self) -> impl DoubleEndedIterator<Item = u32> {
        self.previous_digest.into_iter().chain(self.resident.iter().map(|segment| segment.digest))
    }

    pub(super) fn get_roots(&self) -> &[NodeInfo] {
        &self.roots
    }

    /// Returns the roots, and then the archived segments that are written and not folded.
    pub(super) fn get_top_level(&self) -> impl Iterator<Item = Child> {
        let objects = (self.get_folded_count()..).zip(self.objects.iter());
        let segments = objects.map_while(|(number, &object)| {
            Some(Child::Segment(self.find_resident(number)?.clone(), object))
        });
        self.roots.iter().cloned().map(Child::Node).chain(segments)
    }

    /// Returns the object of an archived segment that is not folded.
    pub(super) fn find_unfolded_object(&self, number: u64) -> Option<ObjectDigest> {
        self.objects.get(number.checked_sub(self.get_folded_count())? as usize).copied()
    }

    pub(super) fn get_id_range(&self, kind: IndexKind) -> IdRange {
        let roots = self.roots.iter().map(|root| root.get_id_range(kind));
        let segments = self.resident.iter().map(|segment| segment.get_index(kind).id_range);
        roots.chain(segments).collect()
    }

    pub(super) fn push(&mut self, segment: SegmentInfo) {
        Arc::make_mut(&mut self.resident).push_back(segment);
    }

    /// Folding comes first, which keeps `objects` and each level of `roots` within [`FAN_OUT`].
    pub(super) fn get_next_upload(&self, now_unix_ms: u64) -> Option<Upload> {
        let (folded_count, archived_count) = (self.get_folded_count(), self.get_archived_count());
        if let Some(roots) = self.get_foldable_roots() {
            Some(Upload::Node(roots.iter().cloned().map(Child::Node).collect()))
        } else if self.objects.len() == FAN_OUT {
            let children: Vec<_> = self.get_top_level().skip(self.roots.len()).collect();
            (children.len() == FAN_OUT).then_some(Upload::Node(children))
        } else {
            let end = self.get_segment_count().min(folded_count + FAN_OUT as u64);
            let is_held = |&number: &u64| self.has_upcoming_id(number, now_unix_ms);
            let end = (archived_count..end).find(is_held).unwrap_or(end);
            (archived_count < end).then_some(Upload::Segments(archived_count..end))
        }
    }

    /// Whether new ids are still in the range of the segment's ordered ids, and so could come to
    /// need the archive. A range further ahead is from a wrong clock, and is not waited for.
    fn has_upcoming_id(&self, number: u64, now_unix_ms: u64) -> bool {
        let index = self.find_resident(number).map(|it| it.get_index(IndexKind::OrderedIds));
        let last_ms = index.and_then(|index| index.id_range.get_last_ms());
        let lead_ms = last_ms.and_then(|last_ms| last_ms.checked_sub(now_unix_ms));
        lead_ms.is_some_and(|lead_ms| lead_ms <= 2 * ORDERED_SKEW_MS_MAX)
    }

    /// Ignores an update that is not the next one, since two leaders may each have proposed it.
    pub(super) fn apply_update(&mut self, update: &ManifestUpdate) {
        let (folded_count, first_resident) = (self.get_folded_count(), self.get_first_resident());
        let foldable_start = self.get_foldable_roots().map(|roots| roots[0].segments.start);
        match update {
            ManifestUpdate::AddSegments { first_segment, objects } => {
                if *first_segment == self.get_archived_count()
                    && self.objects.len() + objects.len() <= FAN_OUT
                {
                    Arc::make_mut(&mut self.objects).extend(objects);
                }
            }
            ManifestUpdate::Fold(node) => {
                if foldable_start.is_some_and(|start| node.segments == (start..folded_count)) {
                    let roots = Arc::make_mut(&mut self.roots);
                    roots.splice(roots.len() - FAN_OUT.., [node.clone()]);
                } else if self.objects.len() == FAN_OUT
                    && node.segments == (folded_count..self.get_archived_count())
                {
                    self.objects = Arc::default();
                    Arc::make_mut(&mut self.roots).push(node.clone());
                    self.trim_resident(first_resident);
                }
            }
            ManifestUpdate::SetLostSegments(ranges) => self.lost_segments = ranges.clone().into(),
        }
    }

    /// Stops reading the archived segments below `end` from the local disk.
    pub(super) fn release_local(&mut self, end: u64) {
        let first_resident = self.get_first_resident();
        let end = end.min(self.get_archived_count()).min(self.get_segment_count());
        self.first_local = self.first_local.max(end);
        self.trim_resident(first_resident);
    }

    fn trim_resident(&mut self, previous_first: u64) {
        let count = (self.get_first_resident() - previous_first) as usize;
        if count > 0 {
            self.previous_digest = self.resident.get(count - 1).map(|segment| segment.digest);
            self.resident = Arc::new(self.resident.iter().skip(count).cloned().collect());
        }
    }

    fn get_foldable_roots(&self) -> Option<&[NodeInfo]> {
        let roots = self.roots.last_chunk::<FAN_OUT>()?;
        (roots[0].get_segment_count() == roots[FAN_OUT - 1].get_segment_count()).then_some(roots)
    }

    /// Appends the part that format 1 lacks.
    pub(super) fn encode_archived(&self, output: &mut Vec<u8>) {
        encode_value(&(&self.roots, &self.objects, self.first_local), output);
    }

    pub(super) fn take_archived(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let (roots, objects, first_local) = take_value(input)?;
        Ok(Self { roots, objects, first_local, ..Self::default() })
    }

    /// Completes a decoded manifest, and checks it, so that later arithmetic can trust it.
    pub(super) fn with_resident(
        mut self,
        resident: VecDeque<SegmentInfo>,
        shard: ShardId,
        layout: Layout,
    ) -> Result<Self, DecodeError> {
        self.resident = Arc::new(resident);
        self.roots.iter().try_fold(0, |start, root| root.validate(shard, start))?;
        for (number, segment) in (self.get_first_resident()..).zip(self.resident.iter()) {
            segment.validate(shard, number, layout)?;
        }
        let first_local_max = self.get_archived_count().min(self.get_segment_count());
        if self.objects.len() > FAN_OUT || self.first_local > first_local_max {
            let Self { objects, first_local, .. } = self;
            let object_count = objects.len();
            return Err(DecodeError(format!(
                "a manifest has {object_count} objects and first_local {first_local}"
            )));
        }
        Ok(self)
    }
}

impl FromIterator<IdRange> for IdRange {
    fn from_iter<I: IntoIterator<Item = Self>>(ranges: I) -> Self {
        let mut union = Self::default();
        ranges.into_iter().for_each(|range| union.merge(range));
        union
    }
}

#[cfg(test)]
mod tests;
