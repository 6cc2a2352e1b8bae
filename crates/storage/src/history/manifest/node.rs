//! A node of the manifest's tree. Its object holds an account index and then a header.

use std::ops::Range;

use bursa_protocol::ShardId;
use bursa_protocol::wire::{DecodeError, decode_value, encode_value, take_value};
use serde::{Deserialize, Serialize};

use super::account_index::{AccountEntry, AccountIndex};
use crate::ObjectDigest;
use crate::checksum::compute_checksum;
use crate::history::key::IdRange;
use crate::history::segment::IndexKind;
use crate::history::{Layout, SegmentInfo};

/// The number of children of every node.
pub const FAN_OUT: usize = 16;

/// Far above any real history, and keeps event indexes within 64 bits.
const SEGMENT_COUNT_MAX: u64 = 1 << 40;

/// What a parent, or the manifest, knows of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    shard: ShardId,
    pub(in crate::history) segments: Range<u64>,
    pub(in crate::history) object: ObjectDigest,
    pub(in crate::history) header: Range<u64>,
    header_checksum: u32,
    /// In the order of [`IndexKind::IDS`].
    id_ranges: [IdRange; 2],
}

/// The header of a node.
#[derive(Debug, Serialize, Deserialize)]
pub struct Node {
    pub children: Vec<Child>,
    pub account_index: AccountIndex,
    /// A bit for each child that `account_index` leaves out, because it was damaged when the node was
    /// built. Such a child may have any account. Follows the other fields, unless it is zero.
    #[serde(skip)]
    pub unindexed_children: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Child {
    Segment(SegmentInfo, ObjectDigest),
    Node(NodeInfo),
}

impl NodeInfo {
    pub(in crate::history) fn get_directory(&self) -> String {
        Self::format_directory(self.shard, &self.segments)
    }

    pub(in crate::history) fn format_directory(shard: ShardId, segments: &Range<u64>) -> String {
        format!("manifests/{shard:04}/{:08}-{:08}", segments.start, segments.end - 1)
    }

    pub(in crate::history) fn get_object_name(&self) -> String {
        self.object.get_object_name(&self.get_directory())
    }

    pub(super) fn get_segment_count(&self) -> u64 {
        self.segments.end - self.segments.start
    }

    pub(super) fn get_id_range(&self, kind: IndexKind) -> IdRange {
        self.id_ranges.get(kind as usize).copied().unwrap_or_default()
    }

    /// Checks that the node begins at segment `start`, and returns where it ends.
    pub(super) fn validate(&self, shard: ShardId, start: u64) -> Result<u64, DecodeError> {
        let is_valid = (self.shard, self.segments.start) == (shard, start)
            && (start + FAN_OUT as u64..=SEGMENT_COUNT_MAX).contains(&self.segments.end)
            && !self.header.is_empty();
        is_valid.then_some(self.segments.end).ok_or_else(|| {
            DecodeError(format!("the node at segment {start} of shard {shard} is {self:?}"))
        })
    }
}

impl Node {
    /// Returns the description and the object of the parent of `children`.
    pub fn encode(
        shard: ShardId,
        children: Vec<Child>,
        accounts: &[AccountEntry],
        unindexed_children: u16,
    ) -> (NodeInfo, Vec<u8>) {
        let mut contents = Vec::new();
        let indexed = accounts.iter().map(|&(account, mask)| (account, mask & !unindexed_children));
        let indexed = Vec::from_iter(indexed.filter(|&(_, mask)| mask != 0));
        let account_index = AccountIndex::encode(&indexed, &mut contents);
        let header_start = contents.len();
        let node = Self { children, account_index, unindexed_children };
        encode_value(&node, &mut contents);
        if unindexed_children != 0 {
            encode_value(&unindexed_children, &mut contents);
        }
        (node.describe_object(shard, &contents, header_start), contents)
    }

    /// Returns the description of the intact object `contents`, without its parent.
    pub fn recover_info(shard: ShardId, contents: &[u8]) -> Option<NodeInfo> {
        // The header starts with the number of children, where the last page of the index ends.
        let mut starts = (0..contents.len()).rev().filter(|&at| contents[at] == FAN_OUT as u8);
        starts.find_map(|start| {
            let node = Self::decode_header(&contents[start..]).ok()?;
            let index_end = node.account_index.pages.last().map_or(0, |page| page.extent.end);
            (index_end == start as u64).then(|| node.describe_object(shard, contents, start))
        })
    }

    fn describe_object(&self, shard: ShardId, contents: &[u8], header_start: usize) -> NodeInfo {
        let children = &self.children;
        NodeInfo {
            shard,
            segments: children[0].get_segments().start..children[FAN_OUT - 1].get_segments().end,
            object: ObjectDigest::compute(contents),
            header: header_start as u64..contents.len() as u64,
            header_checksum: compute_checksum(&[&contents[header_start..]]),
            id_ranges: IndexKind::IDS
                .map(|kind| children.iter().map(|child| child.get_id_range(kind)).collect()),
        }
    }

    fn decode_header(mut header: &[u8]) -> Result<Self, DecodeError> {
        let mut node: Self = take_value(&mut header)?;
        if !header.is_empty() {
            node.unindexed_children = decode_value(header)?;
        }
        Ok(node)
    }

    pub fn decode(info: &NodeInfo, header: &[u8], layout: Layout) -> Result<Self, DecodeError> {
        if compute_checksum(&[header]) != info.header_checksum {
            return Err(DecodeError("the header fails its checksum".into()));
        }
        let node = Self::decode_header(header)?;
        let end =
            node.children.iter().try_fold(info.segments.start, |start, child| match child {
                Child::Segment(segment, _) => {
                    segment.validate(info.shard, start, layout).map(|()| start + 1)
                }
                Child::Node(child) => child.validate(info.shard, start),
            })?;
        if end != info.segments.end || node.children.len() != FAN_OUT {
            return Err(DecodeError(format!("the children do not cover {:?}", info.segments)));
        }
        Ok(node)
    }
}

impl Child {
    pub fn get_segments(&self) -> Range<u64> {
        match self {
            Self::Segment(segment, _) => segment.get_number()..segment.get_number() + 1,
            Self::Node(node) => node.segments.clone(),
        }
    }

    pub fn get_id_range(&self, kind: IndexKind) -> IdRange {
        match self {
            Self::Segment(segment, _) => segment.get_index(kind).id_range,
            Self::Node(node) => node.get_id_range(kind),
        }
    }

    pub fn get_object_name(&self) -> String {
        match self {
            Self::Segment(segment, object) => object.get_object_name(&segment.get_directory()),
            Self::Node(node) => node.get_object_name(),
        }
    }

    pub fn as_node(&self) -> Option<&NodeInfo> {
        match self {
            Self::Node(node) => Some(node),
            Self::Segment(..) => None,
        }
    }
}
