//! A history snapshot: the list of durable segments, then the blocks that are not in them.

use std::sync::Arc;

use bursa_protocol::ShardId;
use bursa_protocol::wire::{DecodeError, encode_value, take_value};

use super::block::EncodedBlock;
use super::selector::Selector;
use super::{HistoryView, Layout, SegmentInfo};
use crate::{Disk, FORMAT_VERSION, StorageError};

impl HistoryView {
    pub fn encode_snapshot(&self, output: &mut Vec<u8>) {
        encode_value(&FORMAT_VERSION, output);
        encode_value(&(self.layout.segment_length, &self.segments[..], self.event_count), output);
        self.get_unwritten_blocks().for_each(|block| output.extend_from_slice(&block.bytes));
    }

    pub(super) fn decode_snapshot(
        disk: Arc<dyn Disk>,
        shard: ShardId,
        shard_count: u32,
        mut input: &[u8],
    ) -> Result<Self, StorageError> {
        let name = format!("history snapshot of shard {shard}");
        let damaged = |error| StorageError::damaged(&name, error);
        StorageError::check_version(&name, take_value(&mut input).map_err(damaged)?)?;
        decode_view(disk, shard, shard_count, input).map_err(damaged)
    }
}

fn decode_view(
    disk: Arc<dyn Disk>,
    shard: ShardId,
    shard_count: u32,
    mut input: &[u8],
) -> Result<HistoryView, DecodeError> {
    let (segment_length, segments, event_count): (usize, Vec<SegmentInfo>, u64) =
        take_value(&mut input)?;
    let layout = Layout::new(segment_length)?;
    for (number, segment) in (0..).zip(&segments) {
        segment.validate(shard, number, layout)?;
    }

    let mut view = HistoryView::new(disk, shard, shard_count, layout, segments);
    while view.event_count < event_count {
        let (_, block, _) = layout.locate_event(view.event_count);
        let length = (layout.get_block_length(block) as u64).min(event_count - view.event_count);
        let block = EncodedBlock::take(&mut input, view.event_count, length as usize)?;
        let mut records = block.find_events(0, Selector::All).map(|event| event.record);
        for (stamp, offsets) in block.get_runs() {
            view.append(stamp, &records.by_ref().take(offsets.len()).collect());
        }
    }
    if view.event_count != event_count || !input.is_empty() {
        return Err(DecodeError(format!("the contents do not match event_count {event_count}")));
    }
    Ok(view)
}
