//! A block of consecutive events: the unit of sharing in memory and of reading on disk.

use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::columns::{Column, KindColumn, encode_column};
use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use bursa_protocol::{Event, Record, Stamp, TransferId, is_system_account};

use super::selector::Selector;

/// The block that events are appended to.
#[derive(Clone, Debug)]
pub struct OpenBlock {
    records: Vec<Record>,
    positions: Positions,
}

/// An encoded block in memory, which takes under a third of the space of its records.
#[derive(Clone)]
pub struct SealedBlock {
    pub first_index: u64,
    pub length: usize,
    pub bytes: Arc<[u8]>,
}

/// A block that is decoded on demand, since most queries need one record of it.
pub struct EncodedBlock<'a> {
    length: usize,
    kind: KindColumn<'a>,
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

impl OpenBlock {
    pub fn new(first_index: u64) -> Self {
        Self { records: Vec::new(), positions: Positions { first_index, stamps: Vec::new() } }
    }

    pub fn get_length(&self) -> usize {
        self.records.len()
    }

    pub fn append(&mut self, stamp: Stamp, records: &[Record]) {
        self.records.extend_from_slice(records);
        self.positions.stamps.pop_if(|(last, _)| *last == stamp);
        self.positions.stamps.push((stamp, self.records.len()));
    }

    /// Becomes the empty block that follows this one.
    pub fn advance(&mut self) {
        self.positions.first_index += self.records.len() as u64;
        self.positions.stamps.clear();
        self.records.clear();
    }

    pub fn seal(&self) -> SealedBlock {
        let (records, length) = (self.records.iter(), self.records.len());
        let output = &mut Vec::with_capacity(128 + 32 * length);
        encode_column(records.clone().map(|record| record.kind.to_code()), output);
        encode_column(records.clone().map(|record| record.id.as_u64_pair().0), output);
        encode_column(records.clone().map(|record| record.id.as_u64_pair().1), output);
        encode_column(records.clone().map(|record| record.from), output);
        encode_column(records.clone().map(|record| record.to), output);
        encode_column(records.clone().map(|record| record.amount), output);
        encode_column(records.clone().map(|record| record.fee), output);
        encode_column(records.map(|record| record.sequence), output);
        self.positions.encode(output);
        SealedBlock { first_index: self.positions.first_index, length, bytes: output[..].into() }
    }
}

impl SealedBlock {
    pub fn parse(&self) -> EncodedBlock<'_> {
        EncodedBlock::take(&mut &self.bytes[..], self.first_index, self.length)
            .expect("this process encoded the block")
    }
}

impl<'a> EncodedBlock<'a> {
    /// Validates a block of `length` events and advances `input` past it.
    pub fn take(
        input: &mut &'a [u8],
        first_index: u64,
        length: usize,
    ) -> Result<Self, DecodeError> {
        Ok(Self {
            length,
            kind: KindColumn::new(Column::take(input, length)?, length)?,
            id_high: Column::take(input, length)?,
            id_low: Column::take(input, length)?,
            from: Column::take(input, length)?,
            to: Column::take(input, length)?,
            amount: Column::take(input, length)?,
            fee: Column::take(input, length)?,
            sequence: Column::take(input, length)?,
            positions: Positions::take(input, first_index, length)?,
        })
    }

    /// Replaces the contents of `records` with the block's.
    pub fn decode_records(&self, records: &mut Vec<Record>) {
        records.clear();
        records.extend((0..self.length).map(|offset| self.get_record(offset)));
    }

    /// Returns each stamp with the offsets of its records.
    pub fn get_runs(&self) -> impl Iterator<Item = (Stamp, Range<usize>)> {
        let mut start = 0;
        (self.positions.stamps.iter())
            .map(move |&(stamp, end)| (stamp, std::mem::replace(&mut start, end)..end))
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

    #[inline]
    fn get_record(&self, offset: usize) -> Record {
        Record {
            kind: self.kind.get(offset),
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
