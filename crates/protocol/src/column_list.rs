//! Encodes the long lists of the binary protocol as bit-packed columns.
//!
//! A list starts with its length. A short one continues with its rows, as any postcard list does.
//! A long one continues with a byte string, which holds all columns of each chunk of rows in turn.
//! For `#[serde(with)]`. See journal/wire-columns.md.

pub mod events;
mod rows;

use std::fmt;
use std::marker::PhantomData;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserializer, Serialize, Serializer};

use crate::columns::{Column, ColumnWriter};
use crate::wire::DecodeError;

/// Shorter lists are faster as rows, since each column has a fixed cost.
const COLUMN_LENGTH_MIN: usize = 32;

/// A chunk's rows and columns fit in the first two levels of the CPU's cache.
const CHUNK_LENGTH: usize = 1024;

/// An item that can be split into `COLUMN_COUNT` integers.
pub trait Row<const COLUMN_COUNT: usize>: Serialize + DeserializeOwned {
    /// A longer list is refused before it is allocated.
    const LENGTH_MAX: usize;

    /// Constant columns take no space, so a list is padded to this many bytes per row. That bounds
    /// the memory and time that a small frame can cost its receiver.
    const ENCODED_BYTES_MIN: usize = 0;

    /// `position` is the row's index in the list. `filler` is a cell that other rows of the chunk
    /// may have: see [`Self::get_filler`].
    fn split_row(&self, position: usize, filler: u64) -> [u64; COLUMN_COUNT];

    /// Returns `None` unless the cells can be those of a row.
    fn join_cells(cells: [u64; COLUMN_COUNT], position: usize) -> Option<Self>;

    /// Returns a value for unused cells that does not widen their column.
    fn get_filler(_chunk: &[Self]) -> u64 {
        0
    }
}

pub fn serialize<const COLUMN_COUNT: usize, T: Row<COLUMN_COUNT>, S: Serializer>(
    rows: &[T],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut tuple = serializer.serialize_tuple(COLUMN_LENGTH_MIN)?;
    tuple.serialize_element(&rows.len())?;
    if rows.len() < COLUMN_LENGTH_MIN {
        rows.iter().try_for_each(|row| tuple.serialize_element(row))?;
    } else {
        tuple.serialize_element(&bytes::Bytes::from(encode_columns(rows)))?;
    }
    tuple.end()
}

pub fn deserialize<'de, const COLUMN_COUNT: usize, T: Row<COLUMN_COUNT>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_tuple(COLUMN_LENGTH_MIN, ListVisitor(PhantomData))
}

fn encode_columns<const COLUMN_COUNT: usize, T: Row<COLUMN_COUNT>>(rows: &[T]) -> Vec<u8> {
    let mut output = Vec::with_capacity(rows.len() * COLUMN_COUNT * size_of::<u32>());
    let mut writer = ColumnWriter::new(&mut output);
    let mut cells = Vec::with_capacity(rows.len().min(CHUNK_LENGTH));
    for (start, chunk) in (0..).step_by(CHUNK_LENGTH).zip(rows.chunks(CHUNK_LENGTH)) {
        let filler = T::get_filler(chunk);
        cells.clear();
        cells.extend(chunk.iter().enumerate().map(|(at, row)| row.split_row(start + at, filler)));
        for column in 0..COLUMN_COUNT {
            writer.write_column(cells.iter().map(|row| row[column]));
        }
    }
    output.resize(output.len().max(rows.len() * T::ENCODED_BYTES_MIN), 0);
    output
}

fn decode_columns<const COLUMN_COUNT: usize, T: Row<COLUMN_COUNT>>(
    mut input: &[u8],
    length: usize,
) -> Result<Vec<T>, DecodeError> {
    let (input_bytes, padded_bytes) = (input.len(), length * T::ENCODED_BYTES_MIN);
    if input_bytes < padded_bytes {
        return Err(DecodeError(format!("{length} rows need {padded_bytes} bytes")));
    }
    let mut rows = Vec::with_capacity(length);
    let mut columns = [const { Vec::new() }; COLUMN_COUNT];
    for start in (0..length).step_by(CHUNK_LENGTH) {
        let chunk_length = CHUNK_LENGTH.min(length - start);
        for values in &mut columns {
            Column::take(&mut input, chunk_length)?.unpack(0..chunk_length, values);
        }
        // Slices of one length let the compiler drop the bounds checks.
        let columns = columns.each_ref().map(|values| &values[..chunk_length]);
        for offset in 0..chunk_length {
            let row = T::join_cells(columns.map(|values| values[offset]), start + offset);
            rows.push(row.ok_or_else(|| DecodeError(format!("row {}", start + offset)))?);
        }
    }
    if !input.is_empty() && input_bytes > padded_bytes {
        return Err(DecodeError(format!("{} bytes follow the columns", input.len())));
    }
    Ok(rows)
}

struct ListVisitor<const COLUMN_COUNT: usize, T>(PhantomData<T>);

impl<'de, const COLUMN_COUNT: usize, T: Row<COLUMN_COUNT>> Visitor<'de>
    for ListVisitor<COLUMN_COUNT, T>
{
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a list of at most {} items", T::LENGTH_MAX)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Vec<T>, A::Error> {
        let create_error = || A::Error::custom("the list is truncated");
        let length: usize = fields.next_element()?.ok_or_else(create_error)?;
        if length > T::LENGTH_MAX {
            return Err(A::Error::invalid_length(length, &self));
        }
        if length >= COLUMN_LENGTH_MIN {
            let columns: &[u8] = fields.next_element()?.ok_or_else(create_error)?;
            return decode_columns(columns, length).map_err(A::Error::custom);
        }
        let mut rows = Vec::with_capacity(length);
        for _ in 0..length {
            rows.push(fields.next_element()?.ok_or_else(create_error)?);
        }
        Ok(rows)
    }
}

#[cfg(test)]
mod tests;
