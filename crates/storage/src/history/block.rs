//! A block of consecutive events: the unit of sharing in memory and of reading on disk.
//!
//! The plain encoding has one column per field. The paired encoding swaps the accounts of each
//! credit, so that one column holds only accounts of this shard, and stores only the first sequence
//! of each pair. It needs consecutive sequences, which a resumed pair can break.
//! Either follows a list of details, if a record of the block has any.

use std::cell::{OnceCell, RefCell};
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::columns::{Column, ColumnWriter, KindColumn};
use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use bursa_protocol::{
    AccountId, DetailList, Event, Record, RecordBatch, RecordKind, SHARD_COUNT_MAX, Stamp,
    TransferId,
};
use prefetch_index::prefetch_index;

use super::key::get_refunded_id;
use super::selector::{IdRole, Selector};
use super::sequences::{SequenceTracker, locate_sequence};

/// Starts a paired block. A plain one starts with the lowest code of its kinds.
const PAIRED_MARKER: u8 = 0x7F;

/// Starts a block with details. Other blocks keep the bytes that every release gives them.
const DETAILS_MARKER: u8 = 0x7E;

/// For this many events, as in a resent batch, it is faster to derive all sequences of a block.
const JOIN_LENGTH_MIN: usize = 16;

const CACHE_LINE_BYTES: usize = 64;

thread_local! {
    /// Stays in the CPU cache, unlike the memory that the allocator would return for each block.
    static SEAL_BUFFERS: RefCell<SealBuffers> = RefCell::default();
}

#[derive(Default)]
struct SealBuffers {
    output: Vec<u8>,
    own_accounts: Vec<AccountId>,
    counterparties: Vec<AccountId>,
    first_sequences: Vec<u64>,
}

/// The block that events are appended to.
#[derive(Clone, Debug)]
pub struct OpenBlock {
    shard_count: u32,
    records: RecordBatch,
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
    pairing: Option<Pairing>,
    details: DetailList,
}

struct Pairing {
    shard_count: u32,
    /// The length of the `sequence` column.
    pair_count: usize,
    /// Of every record, derived on first use.
    sequences: OnceCell<Vec<u64>>,
}

/// Ids to find in blocks. A block costs one binary search per record, however many ids there are and
/// whatever they have in common.
pub struct SortedIds(Vec<(SortKey, usize)>);

/// The low half of an id, its high half and its payer.
type SortKey = (u64, u64, AccountId);

impl FromIterator<(usize, (AccountId, TransferId))> for SortedIds {
    fn from_iter<I: IntoIterator<Item = (usize, (AccountId, TransferId))>>(ids: I) -> Self {
        let mut ids = Vec::from_iter(ids.into_iter().map(|(index, id)| (get_sort_key(id), index)));
        ids.sort_unstable();
        ids.dedup();
        Self(ids)
    }
}

impl SortedIds {
    #[inline]
    fn has_id_low(&self, id_low: u64) -> bool {
        self.0.binary_search_by_key(&id_low, |(key, _)| key.0).is_ok()
    }

    fn find_indexes(&self, id: (AccountId, TransferId)) -> impl Iterator<Item = usize> {
        let key = get_sort_key(id);
        let equal = self.0[self.0.partition_point(|(other, _)| *other < key)..].iter();
        equal.take_while(move |(other, _)| *other == key).map(|&(_, index)| index)
    }
}

fn get_sort_key((from, id): (AccountId, TransferId)) -> SortKey {
    let (id_high, id_low) = id.as_u64_pair();
    (id_low, id_high, from)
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
    pub fn new(shard_count: u32, first_index: u64) -> Self {
        let positions = Positions { first_index, stamps: Vec::new() };
        Self { shard_count, records: RecordBatch::default(), positions }
    }

    pub fn get_shard_count(&self) -> u32 {
        self.shard_count
    }

    pub fn get_length(&self) -> usize {
        self.records.get_length()
    }

    pub fn get_first_index(&self) -> u64 {
        self.positions.first_index
    }

    /// Returns the selected events among `indexes`.
    pub fn find_events(
        &self,
        indexes: Range<u64>,
        selector: Selector,
    ) -> impl DoubleEndedIterator<Item = Event> {
        let (records, offsets) =
            (&self.records, self.positions.get_offsets(indexes, self.get_length()));
        (selector.find_candidates(offsets, &records.from, &records.to).into_iter())
            .map(|offset| (offset, records.get_record(offset)))
            .filter(move |(_, record)| selector.is_match(record))
            .map(|(offset, record)| {
                let (index, stamp) = self.positions.get_position(offset);
                Event { index, stamp, record, details: *records.details.get(offset) }
            })
    }

    pub fn append(&mut self, stamp: Stamp, records: &RecordBatch, indexes: Range<usize>) {
        self.records.append_range(records, indexes);
        self.positions.stamps.pop_if(|(last, _)| *last == stamp);
        self.positions.stamps.push((stamp, self.records.get_length()));
    }

    /// Becomes the empty block that follows this one.
    pub fn advance(&mut self) {
        self.positions.first_index += self.records.get_length() as u64;
        self.positions.stamps.clear();
        self.records.clear();
    }

    pub fn seal(&self) -> SealedBlock {
        let bytes = SEAL_BUFFERS.with_borrow_mut(|buffers| self.encode(buffers).into());
        SealedBlock { first_index: self.positions.first_index, length: self.get_length(), bytes }
    }

    fn encode<'a>(&self, buffers: &'a mut SealBuffers) -> &'a [u8] {
        let SealBuffers { output, own_accounts, counterparties, first_sequences } = buffers;
        let RecordBatch { kind, id_high, id_low, from, to, amount, fee, sequence, details } =
            &self.records;
        output.clear();
        if !details.is_empty() {
            encode_value(&(DETAILS_MARKER, details), output);
        }
        own_accounts.clone_from(from);
        counterparties.clone_from(to);
        swap_credit_accounts(kind, own_accounts, counterparties);
        let (from, to, sequences) = if self.find_first_sequences(counterparties, first_sequences) {
            encode_value(&(PAIRED_MARKER, self.shard_count, first_sequences.len()), output);
            (&*own_accounts, &*counterparties, &*first_sequences)
        } else {
            (from, to, sequence)
        };
        let mut writer = ColumnWriter::new(output);
        writer.write_column(kind.iter().map(|kind| kind.to_code()));
        for values in [id_high, id_low, from, to, amount, fee, sequences] {
            writer.write_slice(values);
        }
        self.positions.encode(&mut writer);
        output
    }

    /// Replaces `sequences` with the first of each pair, in order of appearance. Returns whether
    /// the others follow from them.
    fn find_first_sequences(&self, counterparties: &[AccountId], sequences: &mut Vec<u64>) -> bool {
        let mut tracker = SequenceTracker::new(self.shard_count);
        sequences.resize(self.get_length(), 0);
        let (mut pair_count, mut is_consecutive) = (0, true);
        let records = self.records.kind.iter().zip(counterparties).zip(&self.records.sequence);
        for ((&kind, &counterparty), &sequence) in records {
            let (is_first, is_expected) = tracker.check_sequence(kind, counterparty, sequence);
            sequences[pair_count] = sequence;
            pair_count += usize::from(is_first);
            is_consecutive &= is_expected;
        }
        sequences.truncate(pair_count);
        is_consecutive
    }
}

#[inline]
fn swap_if_credit(kind: RecordKind, from: AccountId, to: AccountId) -> (AccountId, AccountId) {
    let difference = select_unpredictable(matches!(kind, RecordKind::Credit), from ^ to, 0);
    (from ^ difference, to ^ difference)
}

fn swap_credit_accounts(kinds: &[RecordKind], from: &mut [AccountId], to: &mut [AccountId]) {
    for ((&kind, from), to) in kinds.iter().zip(from).zip(to) {
        (*from, *to) = swap_if_credit(kind, *from, *to);
    }
}

impl SealedBlock {
    /// Parsing follows a chain of column headers, each of which would be a cache miss in turn.
    pub fn prefetch(&self) {
        for offset in (0..self.bytes.len()).step_by(CACHE_LINE_BYTES) {
            prefetch_index(&self.bytes, offset);
        }
    }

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
        let details = take_details(input, length)?;
        let pairing = Pairing::take(input, length)?;
        let sequence_count = pairing.as_ref().map_or(length, |pairing| pairing.pair_count);
        Ok(Self {
            length,
            pairing,
            details,
            kind: KindColumn::new(Column::take(input, length)?, length)?,
            id_high: Column::take(input, length)?,
            id_low: Column::take(input, length)?,
            from: Column::take(input, length)?,
            to: Column::take(input, length)?,
            amount: Column::take(input, length)?,
            fee: Column::take(input, length)?,
            sequence: Column::take(input, sequence_count)?,
            positions: Positions::take(input, first_index, length)?,
        })
    }

    /// Replaces `records` with the block's, for an index. Amounts and sequences are left out.
    pub fn decode_keys(&self, records: &mut RecordBatch) {
        let RecordBatch { kind, id_high, id_low, from, to, amount, fee, sequence, details } =
            records;
        details.clone_from(&self.details);
        self.kind.unpack(0..self.length, kind, fee);
        let columns = [self.id_high, self.id_low, self.from, self.to, self.fee];
        for (column, values) in columns.iter().zip([id_high, id_low, &mut *from, &mut *to, fee]) {
            column.unpack(0..self.length, values);
        }
        amount.resize(self.length, 0);
        sequence.resize(self.length, 0);
        if self.pairing.is_some() {
            swap_credit_accounts(kind, from, to);
        }
    }

    /// Replaces `records` with the block's.
    pub fn decode_records(&self, records: &mut RecordBatch) {
        self.decode_keys(records);
        self.amount.unpack(0..self.length, &mut records.amount);
        match &self.pairing {
            Some(pairing) => records.sequence.copy_from_slice(self.get_sequences(pairing)),
            None => self.sequence.unpack(0..self.length, &mut records.sequence),
        }
    }

    /// Returns the index and the stamp of the event at `offset`.
    #[inline]
    pub fn get_position(&self, offset: usize) -> (u64, Stamp) {
        self.positions.get_position(offset)
    }

    /// Returns each stamp with the offsets of its records.
    pub fn get_runs(&self) -> impl Iterator<Item = (Stamp, Range<usize>)> {
        let mut start = 0;
        (self.positions.stamps.iter())
            .map(move |&(stamp, end)| (stamp, std::mem::replace(&mut start, end)..end))
    }

    /// Returns the selected events among `indexes`.
    pub fn find_events(
        &self,
        indexes: Range<u64>,
        selector: Selector,
    ) -> impl DoubleEndedIterator<Item = Event> {
        let (mut from, mut to) = (Vec::new(), Vec::new());
        if selector.get_party().is_some() {
            self.from.unpack(0..self.length, &mut from);
            self.to.unpack(0..self.length, &mut to);
        }
        let offsets = self.positions.get_offsets(indexes, self.length);
        let offsets = selector.find_candidates(offsets, &from, &to);
        let count = offsets.len();
        (offsets.into_iter().map(move |offset| self.get_event(offset, count)))
            .filter(move |event| selector.is_match(&event.record))
    }

    /// Pushes the index of each of `ids` with each event in which it has `role`.
    pub fn find_id_events(&self, role: IdRole, ids: &SortedIds, events: &mut Vec<(usize, Event)>) {
        let mut matches = Vec::new();
        let mut add_matches =
            |offset, id| matches.extend(ids.find_indexes(id).map(|index| (index, offset)));
        match role {
            IdRole::Settled | IdRole::Paid | IdRole::Used => {
                let mut id_lows = Vec::new();
                self.id_low.unpack(0..self.length, &mut id_lows);
                for offset in (0..self.length).filter(|&offset| ids.has_id_low(id_lows[offset])) {
                    let record = self.get_record_with_sequence(offset, 0);
                    let first_payer = self.details.get(offset).first_payer;
                    if record.kind.settles_id() {
                        let owner = first_payer.filter(|_| role != IdRole::Paid);
                        add_matches(offset, (owner.unwrap_or(record.from), record.id));
                    }
                    if role == IdRole::Used && first_payer.is_some() && record.kind.uses_id() {
                        add_matches(offset, (record.from, record.id));
                    }
                }
            }
            IdRole::Refunded => {
                for &(offset, ref details) in self.details.as_slice() {
                    let record = self.get_record_with_sequence(offset, 0);
                    if let Some(id) = get_refunded_id(record.kind, record.to, details.refund_of) {
                        add_matches(offset, id);
                    }
                }
            }
        }
        let get_event = |offset| self.get_event(offset, matches.len());
        events.extend(matches.iter().map(|&(index, offset)| (index, get_event(offset))));
    }

    pub fn get_first_index(&self) -> u64 {
        self.positions.first_index
    }

    /// `count` is how many events the caller reads from the block.
    fn get_event(&self, offset: usize, count: usize) -> Event {
        match count < JOIN_LENGTH_MIN {
            true => self.get_single_event(offset),
            false => self.create_event(offset, self.get_record(offset)),
        }
    }

    fn get_single_event(&self, offset: usize) -> Event {
        let sequence = match &self.pairing {
            Some(pairing) => {
                let (mut kinds, mut values) = (Vec::new(), Vec::new());
                self.kind.unpack(0..offset + 1, &mut kinds, &mut values);
                self.to.unpack(0..offset + 1, &mut values);
                let location = locate_sequence(pairing.shard_count, &kinds, &mut values);
                location
                    .map_or(0, |(pair, distance)| self.sequence.get(pair).wrapping_add(distance))
            }
            None => self.sequence.get(offset),
        };
        self.create_event(offset, self.get_record_with_sequence(offset, sequence))
    }

    fn create_event(&self, offset: usize, record: Record) -> Event {
        let (index, stamp) = self.positions.get_position(offset);
        Event { index, stamp, record, details: *self.details.get(offset) }
    }

    fn get_record(&self, offset: usize) -> Record {
        let sequence = match &self.pairing {
            Some(pairing) => self.get_sequences(pairing)[offset],
            None => self.sequence.get(offset),
        };
        self.get_record_with_sequence(offset, sequence)
    }

    fn get_record_with_sequence(&self, offset: usize, sequence: u64) -> Record {
        let (kind, from, to) = (self.kind.get(offset), self.from.get(offset), self.to.get(offset));
        let (from, to) =
            if self.pairing.is_some() { swap_if_credit(kind, from, to) } else { (from, to) };
        let id = TransferId::from_u64_pair(self.id_high.get(offset), self.id_low.get(offset));
        let (amount, fee) = (self.amount.get(offset), self.fee.get(offset));
        Record { kind, id, from, to, amount, fee, sequence }
    }

    fn get_sequences<'p>(&self, pairing: &'p Pairing) -> &'p [u64] {
        pairing.sequences.get_or_init(|| {
            let (mut kinds, mut counterparties) = (Vec::new(), Vec::new());
            self.kind.unpack(0..self.length, &mut kinds, &mut counterparties);
            self.to.unpack(0..self.length, &mut counterparties);
            let mut tracker = SequenceTracker::new(pairing.shard_count);
            let mut first_sequences = (0..pairing.pair_count).map(|index| self.sequence.get(index));
            let take_sequence = |(counterparty, kind)| {
                tracker.take_sequence(kind, counterparty, || first_sequences.next().unwrap_or(0))
            };
            counterparties.into_iter().zip(kinds).map(take_sequence).collect()
        })
    }
}

/// Reads the details of a block of `length` events, if it has any.
fn take_details(input: &mut &[u8], length: usize) -> Result<DetailList, DecodeError> {
    if input.first() != Some(&DETAILS_MARKER) {
        return Ok(DetailList::default());
    }
    let (_, details): (u8, DetailList) = take_value(input)?;
    match details.is_valid_for(length) {
        true => Ok(details),
        false => Err(DecodeError(format!("the details do not fit {length} events"))),
    }
}

impl Pairing {
    /// Reads the prefix of a block of `length` events, if it is paired.
    fn take(input: &mut &[u8], length: usize) -> Result<Option<Self>, DecodeError> {
        if input.first() != Some(&PAIRED_MARKER) {
            return Ok(None);
        }
        let (_, shard_count, pair_count): (u8, u32, usize) = take_value(input)?;
        if !(1..=SHARD_COUNT_MAX).contains(&shard_count) || pair_count > length {
            return Err(DecodeError(format!("{pair_count} pairs with {shard_count} shards")));
        }
        Ok(Some(Self { shard_count, pair_count, sequences: OnceCell::new() }))
    }
}

impl Positions {
    /// Returns the offsets of those of `indexes` that a block of `length` events has.
    fn get_offsets(&self, indexes: Range<u64>, length: usize) -> Range<usize> {
        let get_offset = |index: u64| index.saturating_sub(self.first_index).min(length as u64);
        get_offset(indexes.start) as usize..get_offset(indexes.end.max(indexes.start)) as usize
    }

    /// Returns the index and the stamp of the event at `offset`.
    fn get_position(&self, offset: usize) -> (u64, Stamp) {
        let (stamp, _) = self.stamps[self.stamps.partition_point(|&(_, end)| end <= offset)];
        (self.first_index + offset as u64, stamp)
    }

    fn encode(&self, writer: &mut ColumnWriter) {
        let stamps = self.stamps.iter();
        encode_value(&stamps.len(), writer.output);
        writer.write_column(stamps.clone().map(|(stamp, _)| stamp.height));
        writer.write_column(stamps.clone().map(|(stamp, _)| stamp.unix_ms));
        writer.write_column(stamps.map(|&(_, end)| end as u64));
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
