//! A block of consecutive events: the unit of sharing in memory and of reading on disk.

use bursa_protocol::columns::{Column, encode_column};
use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use bursa_protocol::{Event, Record, RecordKind, Stamp, TransferId};

#[derive(Clone, Debug, Default)]
pub struct Block {
    pub first_index: u64,
    pub records: Vec<Record>,
    /// Each stamp, and the offset at which its records end. Neighbours differ, so the encoding
    /// does not depend on how the records were split into appends.
    stamps: Vec<(Stamp, usize)>,
}

impl Block {
    pub fn new(first_index: u64, capacity: usize) -> Self {
        Self { first_index, records: Vec::with_capacity(capacity), stamps: Vec::new() }
    }

    pub fn append(&mut self, stamp: Stamp, records: &[Record]) {
        self.records.extend_from_slice(records);
        self.stamps.pop_if(|(last, _)| *last == stamp);
        self.stamps.push((stamp, self.records.len()));
    }

    /// Returns the records, grouped by stamp.
    pub fn get_runs(&self) -> impl Iterator<Item = (Stamp, &[Record])> {
        let mut start = 0;
        self.stamps.iter().map(move |&(stamp, end)| {
            (stamp, &self.records[std::mem::replace(&mut start, end)..end])
        })
    }

    /// Returns the events at or after `first_index` whose records satisfy `is_match`.
    pub fn find_events(
        &self,
        first_index: u64,
        is_match: impl Fn(&Record) -> bool,
    ) -> impl Iterator<Item = Event> {
        let records = self.records.iter().enumerate();
        records
            .skip(first_index.saturating_sub(self.first_index) as usize)
            .filter(move |(_, record)| is_match(record))
            .map(|(offset, &record)| Event {
                index: self.first_index + offset as u64,
                stamp: self.stamps[self.stamps.partition_point(|&(_, end)| end <= offset)].0,
                record,
            })
    }

    /// Appends the block to `output`, without its length and first index.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let records = self.records.iter();
        encode_column(records.clone().map(|record| record.kind.to_code()), output);
        encode_column(records.clone().map(|record| record.id.as_u64_pair().0), output);
        encode_column(records.clone().map(|record| record.id.as_u64_pair().1), output);
        encode_column(records.clone().map(|record| record.from), output);
        encode_column(records.clone().map(|record| record.to), output);
        encode_column(records.clone().map(|record| record.amount), output);
        encode_column(records.clone().map(|record| record.fee), output);
        encode_column(records.map(|record| record.sequence), output);

        let stamps = self.stamps.iter();
        encode_value(&stamps.len(), output);
        encode_column(stamps.clone().map(|(stamp, _)| stamp.height), output);
        encode_column(stamps.clone().map(|(stamp, _)| stamp.unix_ms), output);
        encode_column(stamps.map(|&(_, end)| end as u64), output);
    }

    /// Decodes a block of `length` events and advances `input` past it.
    pub fn decode(input: &mut &[u8], first_index: u64, length: usize) -> Result<Self, DecodeError> {
        let records = decode_records(input, length)?;
        let stamps = decode_stamps(input, length)?;
        Ok(Self { first_index, records, stamps })
    }
}

fn decode_records(input: &mut &[u8], length: usize) -> Result<Vec<Record>, DecodeError> {
    let mut take = || Column::take(input, length);
    let (kind, id_high, id_low) = (take()?, take()?, take()?);
    let (from, to, amount, fee, sequence) = (take()?, take()?, take()?, take()?, take()?);
    let mut records = Vec::with_capacity(length);
    for offset in 0..length {
        let code = kind.get(offset);
        records.push(Record {
            kind: RecordKind::from_code(code)
                .ok_or_else(|| DecodeError(format!("record kind {code}")))?,
            id: TransferId::from_u64_pair(id_high.get(offset), id_low.get(offset)),
            from: from.get(offset),
            to: to.get(offset),
            amount: amount.get(offset),
            fee: fee.get(offset),
            sequence: sequence.get(offset),
        });
    }
    Ok(records)
}

fn decode_stamps(input: &mut &[u8], length: usize) -> Result<Vec<(Stamp, usize)>, DecodeError> {
    let count: usize = take_value(input)?;
    let invalid = || DecodeError(format!("{count} stamps do not cover a block of {length} events"));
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
    Ok(stamps)
}
