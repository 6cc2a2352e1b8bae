//! Records as one array per field, the form in which they pass from a log entry to the history.

use std::ops::Range;

use crate::{
    AccountId, Amount, DetailList, DetailedRecord, Details, Event, Record, RecordKind, TransferId,
};

/// All columns have the same length.
#[derive(Clone, Debug, Default)]
pub struct RecordBatch {
    pub kind: Vec<RecordKind>,
    pub id_high: Vec<u64>,
    pub id_low: Vec<u64>,
    pub from: Vec<AccountId>,
    pub to: Vec<AccountId>,
    pub amount: Vec<Amount>,
    pub fee: Vec<Amount>,
    pub sequence: Vec<u64>,
    pub details: DetailList,
}

impl RecordBatch {
    pub fn with_capacity(capacity: usize) -> Self {
        let mut batch = Self { kind: Vec::with_capacity(capacity), ..Self::default() };
        for column in batch.get_integer_columns_mut() {
            *column = Vec::with_capacity(capacity);
        }
        batch
    }

    #[inline(always)]
    pub fn push(&mut self, record: Record) {
        let (id_high, id_low) = record.id.as_u64_pair();
        self.kind.push(record.kind);
        self.id_high.push(id_high);
        self.id_low.push(id_low);
        self.from.push(record.from);
        self.to.push(record.to);
        self.amount.push(record.amount);
        self.fee.push(record.fee);
        self.sequence.push(record.sequence);
    }

    pub fn push_with_details(&mut self, record: Record, details: &Details) {
        self.details.push(self.get_length(), details);
        self.push(record);
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        self.kind.len()
    }

    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Record> {
        self.get_records(0..self.get_length())
    }

    #[inline(always)]
    pub fn get_record(&self, index: usize) -> Record {
        assemble_record(&self.kind, self.get_integer_columns(), index)
    }

    pub fn get_detailed_record(&self, index: usize) -> DetailedRecord {
        DetailedRecord { record: self.get_record(index), details: *self.details.get(index) }
    }

    #[inline(always)]
    pub fn get_records(&self, indexes: Range<usize>) -> impl ExactSizeIterator<Item = Record> {
        // Slices of one length let the compiler drop the bounds checks.
        let kinds = &self.kind[indexes.clone()];
        let mut columns = self.get_integer_columns();
        for column in &mut columns {
            *column = &column[indexes.clone()];
        }
        (0..kinds.len()).map(move |index| assemble_record(kinds, columns, index))
    }

    pub fn append_range(&mut self, source: &Self, indexes: Range<usize>) {
        self.details.append_range(&source.details, indexes.clone(), self.get_length());
        self.kind.extend_from_slice(&source.kind[indexes.clone()]);
        for (column, source) in
            self.get_integer_columns_mut().into_iter().zip(source.get_integer_columns())
        {
            column.extend_from_slice(&source[indexes.clone()]);
        }
    }

    /// Removes the records from `length` on.
    pub fn truncate(&mut self, length: usize) {
        self.kind.truncate(length);
        self.details.truncate(length);
        self.get_integer_columns_mut().into_iter().for_each(|column| column.truncate(length));
    }

    pub fn clear(&mut self) {
        self.kind.clear();
        self.details.clear();
        self.get_integer_columns_mut().into_iter().for_each(Vec::clear);
    }

    #[inline(always)]
    fn get_integer_columns(&self) -> [&[u64]; 7] {
        let Self { kind: _, id_high, id_low, from, to, amount, fee, sequence, details: _ } = self;
        [id_high, id_low, from, to, amount, fee, sequence]
    }

    fn get_integer_columns_mut(&mut self) -> [&mut Vec<u64>; 7] {
        let Self { kind: _, id_high, id_low, from, to, amount, fee, sequence, details: _ } = self;
        [id_high, id_low, from, to, amount, fee, sequence]
    }
}

#[inline(always)]
fn assemble_record(kinds: &[RecordKind], columns: [&[u64]; 7], index: usize) -> Record {
    let [id_high, id_low, from, to, amount, fee, sequence] = columns;
    Record {
        kind: kinds[index],
        id: TransferId::from_u64_pair(id_high[index], id_low[index]),
        from: from[index],
        to: to[index],
        amount: amount[index],
        fee: fee[index],
        sequence: sequence[index],
    }
}

impl FromIterator<Record> for RecordBatch {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut batch = Self::default();
        records.into_iter().for_each(|record| batch.push(record));
        batch
    }
}

impl FromIterator<Event> for RecordBatch {
    fn from_iter<I: IntoIterator<Item = Event>>(events: I) -> Self {
        let mut batch = Self::default();
        events.into_iter().for_each(|event| batch.push_with_details(event.record, &event.details));
        batch
    }
}

impl From<Record> for RecordBatch {
    fn from(record: Record) -> Self {
        Self::from_iter([record])
    }
}
