//! A table in either format. Any thread can encode a batch of its rows.

use std::fs::File;
use std::io::Write;

use anyhow::Context;
use uuid::Uuid;

use super::csv_rows::{CsvRows, format_header};
use super::parquet_rows::{ParquetFile, ParquetRows, RowGroup};

/// The rows of one Parquet row group.
const BATCH_LENGTH: u64 = 1 << 17;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Parquet,
    Csv,
}

pub type Column = (&'static str, ColumnType);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ColumnType {
    Integer,
    Time,
    /// Text, since Spark refuses Parquet's UUID type, and Polars shows it as bytes.
    Uuid,
    Text,
}

/// Null, or of the type of its column.
#[derive(Clone, Copy)]
pub enum Cell<'a> {
    Null,
    Integer(i64),
    /// Milliseconds since 1970.
    Time(u64),
    Uuid(Uuid),
    Text(&'a str),
}

pub struct Table<const COLUMN_COUNT: usize> {
    file_name: String,
    file: TableFile,
    row_count: u64,
    open_batch: Option<Batch<COLUMN_COUNT>>,
}

pub struct Batch<const COLUMN_COUNT: usize> {
    rows: Rows,
    row_count: u64,
}

pub struct EncodedBatch {
    rows: EncodedRows,
    row_count: u64,
}

enum TableFile {
    Parquet(Box<ParquetFile>),
    Csv(File),
}

enum Rows {
    Parquet(ParquetRows),
    Csv(Box<CsvRows>),
}

enum EncodedRows {
    Parquet(RowGroup),
    Csv(Vec<u8>),
}

impl Format {
    pub fn get_extension(self) -> &'static str {
        match self {
            Self::Parquet => "parquet",
            Self::Csv => "csv",
        }
    }
}

impl<const COUNT: usize> Table<COUNT> {
    pub fn new(
        file_name: String,
        mut file: File,
        format: Format,
        columns: &[Column; COUNT],
    ) -> anyhow::Result<Self> {
        let file = match format {
            Format::Parquet => TableFile::Parquet(Box::new(ParquetFile::new(file, columns)?)),
            Format::Csv => {
                file.write_all(format_header(columns).as_bytes())?;
                TableFile::Csv(file)
            }
        };
        Ok(Self { file_name, file, row_count: 0, open_batch: None })
    }

    pub fn create_batch(&self) -> Batch<COUNT> {
        let rows = match &self.file {
            TableFile::Parquet(file) => Rows::Parquet(file.create_rows()),
            TableFile::Csv(_) => Rows::Csv(Box::new(CsvRows::new())),
        };
        Batch { rows, row_count: 0 }
    }

    pub fn append_batch(&mut self, batch: EncodedBatch) -> anyhow::Result<()> {
        self.row_count += batch.row_count;
        let result: anyhow::Result<()> = match (&mut self.file, batch.rows) {
            (TableFile::Parquet(file), EncodedRows::Parquet(rows)) => {
                file.append_row_group(rows).map_err(Into::into)
            }
            (TableFile::Csv(file), EncodedRows::Csv(rows)) => {
                file.write_all(&rows).map_err(Into::into)
            }
            _ => unreachable!("a batch has the format of its table"),
        };
        result.with_context(|| format!("cannot write {}", self.file_name))
    }

    /// For a table whose rows one thread encodes.
    pub fn write_row(&mut self, cells: [Cell; COUNT]) -> anyhow::Result<()> {
        let mut batch = self.open_batch.take().unwrap_or_else(|| self.create_batch());
        batch.push_row(cells);
        if batch.row_count == BATCH_LENGTH {
            return self.append_batch(batch.encode()?);
        }
        self.open_batch = Some(batch);
        Ok(())
    }

    /// Completes and syncs the file. Returns its name and its row count.
    pub fn close(mut self) -> anyhow::Result<(String, u64)> {
        if let Some(batch) = self.open_batch.take() {
            self.append_batch(batch.encode()?)?;
        }
        let describe_error = || format!("cannot write {}", self.file_name);
        let file = match self.file {
            TableFile::Parquet(file) => file.into_file().with_context(describe_error)?,
            TableFile::Csv(file) => file,
        };
        file.sync_all().with_context(describe_error)?;
        Ok((self.file_name, self.row_count))
    }
}

impl<const COUNT: usize> Batch<COUNT> {
    pub fn push_row(&mut self, cells: [Cell; COUNT]) {
        self.row_count += 1;
        match &mut self.rows {
            Rows::Parquet(rows) => rows.push_row(&cells),
            Rows::Csv(rows) => rows.push_row(&cells),
        }
    }

    pub fn encode(self) -> anyhow::Result<EncodedBatch> {
        let rows = match self.rows {
            Rows::Parquet(rows) => EncodedRows::Parquet(rows.into_row_group()?),
            Rows::Csv(rows) => EncodedRows::Csv(rows.into_bytes()),
        };
        Ok(EncodedBatch { rows, row_count: self.row_count })
    }
}

impl Cell<'_> {
    /// A value of over 63 bits becomes null, since readers mishandle unsigned columns. It is the id
    /// of a system account, which has a name, or a field of a transfer that was rejected for it.
    pub fn from_integer(value: impl TryInto<i64>) -> Self {
        value.try_into().map_or(Self::Null, Self::Integer)
    }
}

impl<'a> From<Option<&'a str>> for Cell<'a> {
    fn from(text: Option<&'a str>) -> Self {
        text.map_or(Self::Null, Self::Text)
    }
}
