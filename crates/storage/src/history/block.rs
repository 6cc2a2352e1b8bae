//! A block of consecutive events: the unit of sharing in memory and of reading on disk.

use std::slice::Chunks;

use bursa_protocol::columns::{Column, encode_column};
use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use bursa_protocol::{Event, Record, RecordKind, Stamp, TransferId, is_system_account};
use prefetch_index::prefetch_index;

use super::selector::Selector;

#[derive(Clone, Debug)]
pub struct Block {
    pub records: Vec<Record>,
    positions: Positions,
}

/// A block that is decoded on demand, since most queries need one record of it.
pub struct EncodedBlock<'a> {
    length: usize,
    kind: Column<'a>,
    id_high: Column<'a>,
    id_low: Column<'a>,
    from: Column<'a>,
    to: Column<'a>,
    amount: Column<'a>,
    fee: Column<'a>,
    sequence: Column<'a>,
    positions: Positions,
}

/// What turns a block's records into events.
#[derive(Clone, Debug)]
struct Positions {
    first_index: u64,
    /// Each stamp, and the offset at which its records end. Neighbours differ, so the encoding
    /// does not depend on how the records were split into appends.
    stamps: Vec<(Stamp, usize)>,
}

impl Block {
    pub fn new(first_index: u64, capacity: usize) -> Self {
        let positions = Positions { first_index, stamps: Vec::new() };
        Self { records: Vec::with_capacity(capacity), positions }
    }

    pub fn append(&mut self, stamp: Stamp, records: &[Record]) {
        self.records.extend_from_slice(records);
        self.positions.stamps.pop_if(|(last, _)| *last == stamp);
        self.positions.stamps.push((stamp, self.records.len()));
    }

    /// Returns the records, grouped by stamp.
    pub fn get_runs(&self) -> impl Iterator<Item = (Stamp, &[Record])> {
        let mut start = 0;
        self.positions.stamps.iter().map(move |&(stamp, end)| {
            (stamp, &self.records[std::mem::replace(&mut start, end)..end])
        })
    }

    /// Returns the selected events at or after `first_index`.
    pub fn find_events(&self, first_index: u64, selector: Selector) -> impl Iterator<Item = Event> {
        (self.positions.get_offset(first_index)..self.records.len())
            .filter(move |&offset| selector.is_match(&self.records[offset]))
            .map(|offset| self.positions.get_event(offset, self.records[offset]))
    }

    /// Appends the block to `output`, without its length and first index.
    ///
    /// Blocks are encoded long after they left the processor's cache, so a part of `next` is
    /// prefetched with each column.
    pub fn encode(&self, next: Option<&Self>, output: &mut Vec<u8>) {
        let next_records = next.map_or(&[][..], |next| &next.records);
        let next_parts = next_records.chunks(next_records.len().div_ceil(8).max(1));
        next.inspect(|next| prefetch_index(&next.positions.stamps, 0));
        let mut columns = ColumnWriter { records: &self.records, next_parts, output };
        columns.add_column(|record| record.kind.to_code());
        columns.add_column(|record| record.id.as_u64_pair().0);
        columns.add_column(|record| record.id.as_u64_pair().1);
        columns.add_column(|record| record.from);
        columns.add_column(|record| record.to);
        columns.add_column(|record| record.amount);
        columns.add_column(|record| record.fee);
        columns.add_column(|record| record.sequence);
        self.positions.encode(output);
    }
}

struct ColumnWriter<'a> {
    records: &'a [Record],
    next_parts: Chunks<'a, Record>,
    output: &'a mut Vec<u8>,
}

impl ColumnWriter<'_> {
    #[inline]
    fn add_column(&mut self, get_value: impl Fn(&Record) -> u64 + Clone) {
        let part = self.next_parts.next().unwrap_or_default();
        (0..part.len()).for_each(|offset| prefetch_index(part, offset));
        encode_column(self.records.iter().map(get_value), self.output);
    }
}

impl<'a> EncodedBlock<'a> {
    /// Validates a block of `length` events and advances `input` past it.
    pub fn take(
        input: &mut &'a [u8],
        first_index: u64,
        length: usize,
    ) -> Result<Self, DecodeError> {
        let block = Self {
            length,
            kind: Column::take(input, length)?,
            id_high: Column::take(input, length)?,
            id_low: Column::take(input, length)?,
            from: Column::take(input, length)?,
            to: Column::take(input, length)?,
            amount: Column::take(input, length)?,
            fee: Column::take(input, length)?,
            sequence: Column::take(input, length)?,
            positions: Positions::take(input, first_index, length)?,
        };
        let code_max = (0..length).map(|offset| block.kind.get(offset)).max().unwrap_or(0);
        RecordKind::from_code(code_max)
            .ok_or_else(|| DecodeError(format!("record kind {code_max}")))?;
        Ok(block)
    }

    /// Returns the selected events at or after `first_index`.
    pub fn find_events(&self, first_index: u64, selector: Selector) -> impl Iterator<Item = Event> {
        (self.positions.get_offset(first_index)..self.length)
            .filter(move |&offset| self.can_match(offset, selector))
            .map(|offset| self.positions.get_event(offset, self.get_record(offset)))
            .filter(move |event| selector.is_match(&event.record))
    }

    /// Rules out most records from one or two columns.
    #[inline]
    fn can_match(&self, offset: usize, selector: Selector) -> bool {
        match selector {
            Selector::Transfer { id, .. } => self.id_low.get(offset) == id.as_u64_pair().1,
            Selector::Account { account, .. } if !is_system_account(account) => {
                self.from.get(offset) == account || self.to.get(offset) == account
            }
            _ => true,
        }
    }

    fn get_record(&self, offset: usize) -> Record {
        Record {
            kind: RecordKind::from_code(self.kind.get(offset)).expect("`take` checked the codes"),
            id: TransferId::from_u64_pair(self.id_high.get(offset), self.id_low.get(offset)),
            from: self.from.get(offset),
            to: self.to.get(offset),
            amount: self.amount.get(offset),
            fee: self.fee.get(offset),
            sequence: self.sequence.get(offset),
        }
    }
}

impl Positions {
    fn get_offset(&self, index: u64) -> usize {
        index.saturating_sub(self.first_index) as usize
    }

    fn get_event(&self, offset: usize, record: Record) -> Event {
        let (stamp, _) = self.stamps[self.stamps.partition_point(|&(_, end)| end <= offset)];
        Event { index: self.first_index + offset as u64, stamp, record }
    }

    fn encode(&self, output: &mut Vec<u8>) {
        let stamps = self.stamps.iter();
        encode_value(&stamps.len(), output);
        encode_column(stamps.clone().map(|(stamp, _)| stamp.height), output);
        encode_column(stamps.clone().map(|(stamp, _)| stamp.unix_ms), output);
        encode_column(stamps.map(|&(_, end)| end as u64), output);
    }

    fn take(input: &mut &[u8], first_index: u64, length: usize) -> Result<Self, DecodeError> {
        let count: usize = take_value(input)?;
        let invalid = || DecodeError(format!("{count} stamps do not cover {length} events"));
        if count > length {
            return Err(invalid());
        }
        let mut take = || Column::take(input, count);
        let (height, unix_ms, end) = (take()?, take()?, take()?);
        let get_stamp = |index| Stamp { height: height.get(index), unix_ms: unix_ms.get(index) };
        let stamps: Vec<_> =
            (0..count).map(|index| (get_stamp(index), end.get(index) as usize)).collect();
        let last_end = stamps.iter().try_fold(0, |start, &(_, end)| (start < end).then_some(end));
        if last_end != Some(length) {
            return Err(invalid());
        }
        Ok(Self { first_index, stamps })
    }
}
