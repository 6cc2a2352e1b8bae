//! Writes one run from some new segments and from the newest runs, which it replaces.

use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::AccountId;

use super::chain::RunPrefix;
use super::group::{Group, SegmentList};
use super::row::{EVENT_BYTES_ESTIMATE, split_rows};
use super::run::{Run, RunSpan, RunWriter};
use super::table::{BlockBuffers, RowList, RowTable};
use super::{Limits, RUN_COUNT_MAX};
use crate::StorageError;
use crate::history::segment::visit_blocks;
use crate::history::{HistoryCache, HistoryView, Layout};

/// A history that restarts from its snapshot is behind its index, by default by up to 250 segments.
const DIGEST_COUNT_MAX: usize = 1024;

/// An input is read in parts of this size, which stay in the CPU's cache.
const CHUNK_BYTES: usize = 128 << 10;

/// The rows of the account that is this far ahead are prefetched, and the list of the one twice as far.
const PREFETCH_DISTANCE: usize = 8;

pub struct BuildPlan {
    pub name: String,
    /// Oldest first.
    pub chain: Vec<RunPrefix>,
    /// They are local, and follow `chain`.
    pub new_segments: Range<u64>,
    pub cache: Arc<HistoryCache>,
}

/// A build whose new segments have been read.
pub struct Build {
    span: RunSpan,
    /// Newest first.
    inputs: Vec<Input>,
    writer: RunWriter,
    cache: Arc<HistoryCache>,
}

pub enum BuildProgress {
    Unfinished(Box<Build>),
    Finished(Run),
}

struct Input {
    source: InputSource,
    /// Encoded groups, of which those before `offset` have been merged.
    chunk: Vec<u8>,
    offset: usize,
    /// Of the group at `offset`.
    next_account: Option<AccountId>,
    /// Where that group's `older_segments` are in `chunk`. Its rows precede them.
    segment_offsets: Range<usize>,
    row_bytes: usize,
}

enum InputSource {
    Table { table: RowTable, lists: std::vec::IntoIter<(AccountId, RowList)>, end_segment: u64 },
    Run { prefix: RunPrefix, next_page: usize },
}

impl BuildPlan {
    pub fn start(self, view: &HistoryView) -> Result<Build, StorageError> {
        let Self { name, mut chain, new_segments, cache } = self;
        let table = read_segments(view, new_segments.clone())?;
        let merged = chain.split_off(count_kept_runs(&chain, table.get_row_bytes() as u64));

        let find_digest = |number| view.segments.find_digest(number).expect("the segment is local");
        let old_digests = merged.iter().flat_map(RunPrefix::get_digests).copied();
        let digests = Vec::from_iter(old_digests.chain(new_segments.clone().map(find_digest)));
        let span = RunSpan {
            segments: merged.first().map_or(new_segments.start, |it| it.get_segments().start)
                ..new_segments.end,
            previous_digest: chain.last().and_then(|prefix| prefix.get_digests().last().copied()),
            digests: digests[digests.len().saturating_sub(DIGEST_COUNT_MAX)..].to_vec(),
        };

        let (lists, end_segment) = (table.sort_lists().into_iter(), new_segments.end);
        let runs = merged.into_iter().rev().map(|prefix| InputSource::Run { prefix, next_page: 0 });
        let sources = [InputSource::Table { table, lists, end_segment }].into_iter().chain(runs);
        let inputs = sources.map(|source| Input::new(source, view)).collect::<Result<_, _>>()?;
        Ok(Build { span, inputs, writer: RunWriter::create(&*view.disk, name)?, cache })
    }
}

pub fn estimate_row_bytes(layout: Layout, segments: &Range<u64>) -> usize {
    (segments.end - segments.start) as usize * layout.segment_length * EVENT_BYTES_ESTIMATE
}

/// Returns the newest rows of each account. Bit `n` of a mask stands for the segment that is `n`
/// before the last.
fn read_segments(view: &HistoryView, numbers: Range<u64>) -> Result<RowTable, StorageError> {
    let mut table = RowTable::with_row_capacity(estimate_row_bytes(view.layout, &numbers));
    let mut buffers = BlockBuffers::default();
    let row_count_max = Limits::new(view.layout).row_count_max as u32;
    for (age, number) in numbers.rev().enumerate() {
        let segment = view.get_segment(number)?;
        let reader = view.open_segment(&segment)?;
        let blocks = (0..view.layout.get_block_count()).rev().map(|block| (&reader, block));
        visit_blocks(&Vec::from_iter(blocks), |block| {
            table.add_older_block(view.shard, block, &mut buffers, row_count_max, 1 << age);
        })?;
    }
    Ok(table)
}

/// Returns how many of the oldest runs a build of `new_bytes` leaves as they are.
///
/// With three runs, the fewest bytes are rewritten if they grow to `m`, `m^2 / 2` and `m^3 / 6` times
/// `new_bytes` for some `m`. Each condition says that a run has reached that proportion.
fn count_kept_runs(chain: &[RunPrefix], new_bytes: u64) -> usize {
    const _: () = assert!(RUN_COUNT_MAX == 3);
    let new_bytes = new_bytes as f64;
    let mut merged_bytes = new_bytes;
    for (position, prefix) in chain.iter().enumerate().rev() {
        let run_bytes = prefix.run.get_bytes() as f64;
        let is_kept = match position {
            0 => {
                merged_bytes * merged_bytes * merged_bytes < 4.5 * run_bytes * run_bytes * new_bytes
            }
            1 => merged_bytes * merged_bytes < 2.0 * run_bytes * new_bytes,
            _ => false,
        };
        if is_kept && prefix.is_whole() {
            return position + 1;
        }
        merged_bytes += run_bytes;
    }
    0
}

impl Build {
    /// Writes and syncs a bounded part of the run.
    pub fn run_step(mut self, view: &HistoryView) -> Result<BuildProgress, StorageError> {
        let limits = Limits::new(view.layout);
        let end_bytes = self.writer.get_bytes() + limits.step_bytes;
        let (mut rows, mut older_segments) = <(Vec<u8>, SegmentList)>::default();
        while let Some(account) = self.inputs.iter().filter_map(|input| input.next_account).min() {
            if self.writer.get_bytes() >= end_bytes {
                self.writer.sync()?;
                return Ok(BuildProgress::Unfinished(Box::new(self)));
            }
            let has_account = |input: &&mut Input| input.next_account == Some(account);
            let mut inputs = self.inputs.iter_mut().filter(has_account);
            // Most groups of a large run get no new row.
            if let (Some(input), None) = (inputs.next(), inputs.next())
                && matches!(&input.source, InputSource::Run { prefix, .. } if prefix.is_whole())
            {
                let group = &input.chunk[input.offset..input.segment_offsets.end];
                self.writer.add_group(account, |output| output.extend_from_slice(group))?;
                input.find_next_account(view)?;
                continue;
            }
            let mut row_count = 0;
            for input in self.inputs.iter_mut().filter(has_account) {
                let end_segment = input.get_end_segment();
                let end_index = view.layout.get_first_index(end_segment, 0);
                let group = input.get_group(account);
                for row in split_rows(group.rows).filter(|row| row.get_event_index() < end_index) {
                    // A row after an omitted event would hide that event.
                    if row_count < limits.row_count_max && older_segments.is_empty() {
                        rows.extend_from_slice(row.get_bytes());
                        row_count += 1;
                    } else {
                        let (segment, ..) = view.layout.locate_event(row.get_event_index());
                        older_segments.push(segment..segment + 1);
                    }
                }
                for segments in group.decode_older_segments() {
                    older_segments.push(segments.start..segments.end.min(end_segment));
                }
                input.find_next_account(view)?;
            }
            if row_count > 0 || !older_segments.is_empty() {
                let older_segments = older_segments.take_encoded(limits.range_count_max);
                let group = Group { account, rows: &rows, older_segments };
                self.writer.add_group(account, |output| group.encode(output))?;
                rows.clear();
            }
        }
        self.writer.finish(self.span, self.cache).map(BuildProgress::Finished)
    }
}

impl Input {
    fn new(source: InputSource, view: &HistoryView) -> Result<Self, StorageError> {
        let (chunk, offset, next_account, segment_offsets, row_bytes) = Default::default();
        let mut input = Self { source, chunk, offset, next_account, segment_offsets, row_bytes };
        input.find_next_account(view).map(|()| input)
    }

    /// Rows and ranges from this segment on are of another history.
    fn get_end_segment(&self) -> u64 {
        match &self.source {
            InputSource::Table { end_segment, .. } => *end_segment,
            InputSource::Run { prefix, .. } => prefix.end_segment,
        }
    }

    /// `account` must be `next_account`.
    fn get_group(&self, account: AccountId) -> Group<'_> {
        let Range { start, end } = self.segment_offsets;
        let rows = &self.chunk[start - self.row_bytes..start];
        Group { account, rows, older_segments: &self.chunk[start..end] }
    }

    /// Advances to the next group.
    fn find_next_account(&mut self, view: &HistoryView) -> Result<(), StorageError> {
        self.offset = self.segment_offsets.end;
        if self.offset == self.chunk.len() {
            self.offset = 0;
            match &mut self.source {
                InputSource::Table { table, lists, end_segment } => {
                    encode_next_groups(table, lists, *end_segment, &mut self.chunk);
                }
                InputSource::Run { prefix: RunPrefix { run, .. }, next_page } => {
                    *next_page =
                        run.read_next_pages(&*view.disk, *next_page, CHUNK_BYTES, &mut self.chunk)?;
                }
            }
        }
        let mut rest = &self.chunk[self.offset..];
        let group = Group::take(&mut rest);
        let end = self.chunk.len() - rest.len();
        self.next_account = group.map(|group| group.account);
        self.segment_offsets = end - group.map_or(0, |group| group.older_segments.len())..end;
        self.row_bytes = group.map_or(0, |group| group.rows.len());
        Ok(())
    }
}

/// Replaces `chunk` with the groups of the next `lists`.
fn encode_next_groups(
    table: &RowTable,
    lists: &mut std::vec::IntoIter<(AccountId, RowList)>,
    end_segment: u64,
    chunk: &mut Vec<u8>,
) {
    chunk.clear();
    let (mut rows, mut older_segments) = <(Vec<u8>, SegmentList)>::default();
    while chunk.len() < CHUNK_BYTES
        && let Some((account, list)) = lists.next()
    {
        if let Some(&(_, upcoming)) = lists.as_slice().get(2 * PREFETCH_DISTANCE) {
            table.prefetch_list(upcoming);
        }
        if let Some(&(_, upcoming)) = lists.as_slice().get(PREFETCH_DISTANCE) {
            table.prefetch_rows(table.get_row_offsets(upcoming));
        }
        rows.clear();
        for &offset in table.get_row_offsets(list) {
            rows.extend_from_slice(table.get_row(offset).get_bytes());
        }
        let ages = 0..u64::from(u32::BITS - list.omitted_mask.leading_zeros());
        for age in ages.filter(|age| list.omitted_mask >> age & 1 == 1) {
            older_segments.push(end_segment - age - 1..end_segment - age);
        }
        let older_segments = older_segments.take_encoded(usize::MAX);
        Group { account, rows: &rows, older_segments }.encode(chunk);
    }
}
