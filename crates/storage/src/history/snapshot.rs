//! A history snapshot: the segment manifest, then the blocks that are not in a segment.

use std::collections::VecDeque;
use std::sync::Arc;

use bursa_protocol::ShardId;
use bursa_protocol::wire::{DecodeError, encode_value, take_value};

use super::balance_samples::BalanceSamples;
use super::block::EncodedBlock;
use super::manifest::SegmentManifest;
use super::selector::Selector;
use super::{HistoryView, Layout, SegmentInfo};
use crate::{Disk, StorageError};

/// Version 1 had no archive, and versions 1 and 2 no balance samples.
const SNAPSHOT_VERSION: u32 = 3;

/// Starts with the manifest's `previous_digest`, and is written only if there is one.
const DIGEST_VERSION: u32 = 4;

/// Is followed by the lost segments, and then by a snapshot of another version. It is written only
/// if there are any.
const LOSS_VERSION: u32 = 5;

impl HistoryView {
    pub fn encode_snapshot(&self, output: &mut Vec<u8>) {
        if !self.segments.lost_segments.is_empty() {
            encode_value(&(LOSS_VERSION, &self.segments.lost_segments), output);
        }
        match self.segments.previous_digest {
            Some(digest) => encode_value(&(DIGEST_VERSION, digest), output),
            None => encode_value(&SNAPSHOT_VERSION, output),
        }
        self.balance_samples.encode(output);
        self.segments.encode_archived(output);
        let segments = self.segments.get_resident();
        encode_value(&(self.layout.segment_length, segments, self.event_count), output);
        self.get_unwritten_blocks().for_each(|block| output.extend_from_slice(&block.bytes));
    }

    /// Reads nothing from `disk`.
    pub fn decode_snapshot(
        disk: Arc<dyn Disk>,
        shard: ShardId,
        shard_count: u32,
        mut input: &[u8],
    ) -> Result<Self, StorageError> {
        let name = format!("history snapshot of shard {shard}");
        let damaged = |error| StorageError::damaged(&name, error);
        let (mut version, mut lost_segments) =
            (take_value(&mut input).map_err(damaged)?, Vec::new());
        if version == LOSS_VERSION {
            (lost_segments, version) = take_value(&mut input).map_err(damaged)?;
        }
        let previous_digest = (version == DIGEST_VERSION).then(|| take_value(&mut input));
        let previous_digest = previous_digest.transpose().map_err(damaged)?;
        let balance_samples = match version {
            1 | 2 => BalanceSamples::default(),
            SNAPSHOT_VERSION | DIGEST_VERSION => {
                BalanceSamples::take(&mut input).map_err(damaged)?
            }
            version => return Err(StorageError::UnsupportedVersion { file: name, version }),
        };
        let manifest = match version {
            1 => SegmentManifest::default(),
            _ => SegmentManifest::take_archived(&mut input).map_err(damaged)?,
        };
        let mut view = decode_view(disk, shard, shard_count, manifest, input).map_err(damaged)?;
        view.balance_samples = balance_samples;
        view.segments.previous_digest = previous_digest;
        view.segments.lost_segments = lost_segments.into();
        Ok(view)
    }
}

fn decode_view(
    disk: Arc<dyn Disk>,
    shard: ShardId,
    shard_count: u32,
    manifest: SegmentManifest,
    mut input: &[u8],
) -> Result<HistoryView, DecodeError> {
    let (segment_length, segments, event_count): (usize, VecDeque<SegmentInfo>, u64) =
        take_value(&mut input)?;
    let layout = Layout::new(segment_length)?;
    let manifest = manifest.with_resident(segments, shard, layout)?;

    let mut view = HistoryView::new(disk, shard, shard_count, layout, manifest);
    while view.event_count < event_count {
        let (_, block, _) = layout.locate_event(view.event_count);
        let length = (layout.get_block_length(block) as u64).min(event_count - view.event_count);
        let block = EncodedBlock::take(&mut input, view.event_count, length as usize)?;
        let mut events = block.find_events(0..u64::MAX, Selector::All);
        for (stamp, offsets) in block.get_runs() {
            view.append(stamp, &events.by_ref().take(offsets.len()).collect());
        }
    }
    if view.event_count != event_count || !input.is_empty() {
        return Err(DecodeError(format!("the contents do not match event_count {event_count}")));
    }
    Ok(view)
}
