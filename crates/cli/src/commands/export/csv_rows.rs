//! Encodes rows as CSV.

use bursa_client::format_time;
use bursa_payroll::spreadsheet::{create_csv_writer, format_csv_cell};
use uuid::Uuid;

use super::table::{Cell, Column};

pub struct CsvRows {
    writer: csv::Writer<Vec<u8>>,
    record: csv::ByteRecord,
    /// The last time and its text. The events of one entry share it.
    last_time: (u64, String),
}

impl CsvRows {
    pub fn new() -> Self {
        let writer = create_csv_writer(Vec::new());
        Self { writer, record: csv::ByteRecord::new(), last_time: (0, format_time(0)) }
    }

    pub fn push_row(&mut self, cells: &[Cell]) {
        self.record.clear();
        let mut push_field = |text: &str| self.record.push_field(text.as_bytes());
        for &cell in cells {
            match cell {
                Cell::Null => push_field(""),
                Cell::Integer(value) => push_field(itoa::Buffer::new().format(value)),
                Cell::Time(unix_ms) => {
                    if self.last_time.0 != unix_ms {
                        self.last_time = (unix_ms, format_time(unix_ms));
                    }
                    push_field(&self.last_time.1);
                }
                Cell::Uuid(id) => {
                    push_field(id.hyphenated().encode_lower(&mut Uuid::encode_buffer()))
                }
                Cell::Text(text) => push_field(&format_csv_cell(text)),
            }
        }
        self.writer.write_byte_record(&self.record).expect("writing to a Vec cannot fail");
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.writer.into_inner().expect("writing to a Vec cannot fail")
    }
}

/// DuckDB recognizes quotes only if its sample of the first rows has some.
pub fn format_header(columns: &[Column]) -> String {
    Vec::from_iter(columns.iter().map(|(name, _)| format!("\"{name}\""))).join(",") + "\n"
}
