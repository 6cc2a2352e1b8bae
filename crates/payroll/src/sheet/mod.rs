//! A table with a header row, read from CSV text or from an Excel workbook.
//!
//! Only blank rows and titles are skipped. Anything else that could be a data row is either
//! visited or reported.

mod hidden_rows;
mod layout;
mod text;
mod workbook;

use csv::StringRecord;

use self::layout::Layout;
pub use self::layout::{Column, ColumnKind};
use self::text::TextSheet;
pub use self::text::{DELIMITERS, split_line};
use self::workbook::Worksheet;
use crate::Problem;
use crate::spreadsheet::trim_cell;

/// The header must be among this many rows at the start of the file.
const HEADER_SEARCH_ROW_COUNT: usize = 50;

/// Parts of the names of columns that hold free text.
const TEXT_COLUMN_WORDS: [&str; 7] =
    ["note", "name", "comment", "memo", "description", "remark", "purpose"];

pub struct Sheet<'a> {
    source: Source<'a>,
    layout: Layout,
}

enum Source<'a> {
    Text(TextSheet<'a>),
    Workbook(Worksheet),
}

pub struct SheetRow<'a> {
    /// The line of a text file on which the row starts, or the row's number in a worksheet.
    pub line: u64,
    cells: &'a StringRecord,
    origin: Origin<'a>,
}

#[derive(Clone, Copy)]
enum Origin<'a> {
    Text { source: &'a str, delimiter: u8 },
    Workbook { numeric_columns: &'a [usize], problem: Option<&'static str> },
}

impl<'a> Sheet<'a> {
    /// Finds the first row that names all of `columns`. `sheet_name` selects a worksheet.
    pub fn open(
        bytes: &'a [u8],
        sheet_name: Option<&str>,
        columns: &[Column],
    ) -> Result<Self, Problem> {
        let (source, layout) = if workbook::is_workbook(bytes) {
            let (worksheet, layout) = Worksheet::open(bytes, sheet_name, columns)?;
            (Source::Workbook(worksheet), layout)
        } else if sheet_name.is_some() {
            return Err(Problem::for_file("--sheet needs an .xlsx file, but this is text".into()));
        } else {
            let (text, layout) = TextSheet::open(bytes, columns)?;
            (Source::Text(text), layout)
        };
        layout.check_unique_names(columns)?;
        Ok(Self { source, layout })
    }

    /// Returns the names in lowercase, with `_` between words.
    pub fn get_column_names(&self) -> &[String] {
        &self.layout.names
    }

    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.layout.names.iter().position(|other| other == name)
    }

    pub fn is_comma_separated(&self) -> bool {
        matches!(&self.source, Source::Text(text) if text.delimiter == b',')
    }

    pub fn is_workbook(&self) -> bool {
        matches!(self.source, Source::Workbook(_))
    }

    /// Calls `visit_row` for each data row. It appends to the list of problems that is returned.
    pub fn visit_rows(
        &self,
        mut visit_row: impl FnMut(&SheetRow, &mut Vec<Problem>),
    ) -> Vec<Problem> {
        let mut problems = Vec::new();
        let visit = |row: SheetRow| match self.layout.check_row(&row) {
            Ok(true) => visit_row(&row, &mut problems),
            Ok(false) => {}
            Err(message) => problems.push(Problem::for_line(row.line, message)),
        };
        match &self.source {
            Source::Text(text) => text.visit_rows(visit),
            Source::Workbook(worksheet) => worksheet.get_rows().for_each(visit),
        }
        problems
    }
}

impl SheetRow<'_> {
    /// Returns the cell without surrounding white space. A missing cell is empty.
    pub fn get_cell(&self, column: usize) -> &str {
        trim_cell(self.cells.get(column).unwrap_or_default())
    }

    pub fn get_cell_count(&self) -> usize {
        self.cells.len()
    }

    /// Whether a workbook stores the cell as a number, whose text then has a decimal point.
    pub fn is_numeric(&self, column: usize) -> bool {
        matches!(self.origin, Origin::Workbook { numeric_columns, .. } if numeric_columns.contains(&column))
    }

    /// Whether the file has no quote between the text of the cell and that of the next one.
    pub fn is_adjacent_to_next(&self, column: usize) -> bool {
        let Origin::Text { source, delimiter } = self.origin else { return true };
        let [cell, next] = [column, column + 1].map(|index| self.cells.get(index).unwrap_or(""));
        source.contains(&format!("{cell}{}{next}", char::from(delimiter)))
    }
}

pub fn is_text_column(name: &str) -> bool {
    TEXT_COLUMN_WORDS.iter().any(|word| name.contains(word))
}

fn create_missing_header_problem(columns: &[Column]) -> Problem {
    let names: Vec<_> = columns.iter().map(|column| column.names.join(" or ")).collect();
    Problem::for_file(format!(
        "no header row with the columns {} in the first {HEADER_SEARCH_ROW_COUNT} rows; \
         the file must be CSV text or an .xlsx workbook",
        names.join(", ")
    ))
}
