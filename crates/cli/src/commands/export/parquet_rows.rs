//! Encodes rows as a Parquet row group, apart from the file that it is appended to.

use std::fs::File;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::Compression;
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer};
use parquet::data_type::ByteArray;
use parquet::errors::Result;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::ColumnDescPtr;
use serde_json::json;
use uuid::Uuid;

use super::table::{Cell, Column, ColumnType};

pub struct ParquetFile(SerializedFileWriter<File>);

pub struct ParquetRows {
    columns: Vec<(ColumnDescPtr, ColumnBuffer)>,
    properties: WriterPropertiesPtr,
}

/// Each column's pages and metadata.
pub struct RowGroup(Vec<(Bytes, ColumnCloseResult)>);

/// A null has only its definition level.
#[derive(Default)]
struct ColumnBuffer {
    definition_levels: Vec<i16>,
    integers: Vec<i64>,
    bytes: Vec<u8>,
    /// Where each value in `bytes` ends.
    value_ends: Vec<usize>,
}

impl ParquetFile {
    pub fn new(file: File, columns: &[Column]) -> Result<Self> {
        let fields = String::from_iter(columns.iter().map(declare_column));
        let schema = parse_message_type(&format!("message table {{ {fields} }}"))?;
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_key_value_metadata(Some(vec![create_pandas_metadata(columns)]));
        // A dictionary is the slowest encoding, and only text has few enough values to gain by it.
        // The rest is plain: fastparquet decodes `DELTA_BINARY_PACKED` to wrong values.
        for &(name, column_type) in columns {
            let has_dictionary = column_type == ColumnType::Text;
            properties = properties.set_column_dictionary_enabled(name.into(), has_dictionary);
        }
        SerializedFileWriter::new(file, Arc::new(schema), Arc::new(properties.build())).map(Self)
    }

    pub fn create_rows(&self) -> ParquetRows {
        let descriptors = self.0.schema_descr().columns().iter().cloned();
        ParquetRows {
            columns: descriptors.map(|column| (column, ColumnBuffer::default())).collect(),
            properties: Arc::clone(self.0.properties()),
        }
    }

    pub fn append_row_group(&mut self, RowGroup(columns): RowGroup) -> Result<()> {
        let mut writer = self.0.next_row_group()?;
        for (pages, metadata) in columns {
            writer.append_column(&pages, metadata)?;
        }
        writer.close().map(drop)
    }

    /// Writes the footer.
    pub fn into_file(self) -> Result<File> {
        self.0.into_inner()
    }
}

impl ParquetRows {
    pub fn push_row(&mut self, cells: &[Cell]) {
        self.columns.iter_mut().zip(cells).for_each(|((_, buffer), &cell)| buffer.push_cell(cell));
    }

    pub fn into_row_group(self) -> Result<RowGroup> {
        let encode_column = |(descriptor, buffer): (_, ColumnBuffer)| {
            let mut output = TrackedWrite::new(Vec::new());
            let pages = Box::new(SerializedPageWriter::new(&mut output));
            let mut writer = get_column_writer(descriptor, Arc::clone(&self.properties), pages);
            buffer.write_values(&mut writer)?;
            let metadata = writer.close()?;
            Ok((output.into_inner()?.into(), metadata))
        };
        self.columns.into_iter().map(encode_column).collect::<Result<_>>().map(RowGroup)
    }
}

impl ColumnBuffer {
    fn push_cell(&mut self, cell: Cell) {
        self.definition_levels.push(i16::from(!matches!(cell, Cell::Null)));
        match cell {
            Cell::Null => {}
            Cell::Integer(value) => self.integers.push(value),
            Cell::Time(value) => self.integers.push(value.cast_signed()),
            Cell::Uuid(id) => {
                self.push_bytes(
                    id.hyphenated().encode_lower(&mut Uuid::encode_buffer()).as_bytes(),
                );
            }
            Cell::Text(text) => self.push_bytes(text.as_bytes()),
        }
    }

    fn push_bytes(&mut self, value: &[u8]) {
        self.bytes.extend_from_slice(value);
        self.value_ends.push(self.bytes.len());
    }

    fn write_values(self, writer: &mut ColumnWriter) -> Result<usize> {
        let (bytes, mut start) = (Bytes::from(self.bytes), 0);
        let get_value = |end| ByteArray::from(bytes.slice(mem::replace(&mut start, end)..end));
        let values = self.value_ends.into_iter().map(get_value);
        let levels = Some(&self.definition_levels[..]);
        match writer {
            ColumnWriter::Int64ColumnWriter(writer) => {
                writer.write_batch(&self.integers, levels, None)
            }
            ColumnWriter::ByteArrayColumnWriter(writer) => {
                writer.write_batch(&Vec::from_iter(values), levels, None)
            }
            _ => unreachable!("declare_column uses no other physical type"),
        }
    }
}

fn declare_column(&(name, column_type): &Column) -> String {
    let (physical_type, logical_type) = match column_type {
        ColumnType::Integer => ("INT64", "INTEGER(64, true)"),
        ColumnType::Time => ("INT64", "TIMESTAMP(MILLIS, true)"),
        ColumnType::Uuid | ColumnType::Text => ("BYTE_ARRAY", "STRING"),
    };
    format!("OPTIONAL {physical_type} {name} ({logical_type});")
}

/// Without it, pandas converts an integer column that has a null to floats, which round amounts.
fn create_pandas_metadata(columns: &[Column]) -> KeyValue {
    let describe_column = |&(name, column_type): &Column| {
        let (pandas_type, numpy_type) = match column_type {
            ColumnType::Integer => ("int64", "Int64"),
            ColumnType::Time => ("datetimetz", "datetime64[ms]"),
            ColumnType::Uuid | ColumnType::Text => ("unicode", "object"),
        };
        let metadata = (column_type == ColumnType::Time).then(|| json!({"timezone": "UTC"}));
        json!({
            "name": name,
            "field_name": name,
            "pandas_type": pandas_type,
            "numpy_type": numpy_type,
            "metadata": metadata,
        })
    };
    let columns = Vec::from_iter(columns.iter().map(describe_column));
    let metadata = json!({"index_columns": [], "column_indexes": [], "columns": columns});
    KeyValue::new("pandas".into(), metadata.to_string())
}
