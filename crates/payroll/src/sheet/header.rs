//! Finds the header row, or explains how to name the columns of the row that comes closest.

use std::ops::ControlFlow;

use super::SheetRow;
use super::layout::{Column, ColumnKind, Layout, normalize_name};
use crate::Problem;
use crate::normalize::normalize_appearance;
use crate::spreadsheet::trim_cell;

/// The header must be among this many rows at the start of a sheet.
const SEARCH_ROW_COUNT: usize = 50;

/// A message quotes at most this many headers, and none that is longer than this.
const QUOTED_HEADER_COUNT_MAX: usize = 30;
const QUOTED_HEADER_BYTES_MAX: usize = 80;

pub struct HeaderSearch<'a> {
    columns: &'a [Column<'a>],
    row_count: usize,
    closest_row: Option<Candidate>,
}

struct Candidate {
    line: u64,
    headers: Vec<String>,
    /// The number of columns that a header names or hints at, then the number of headers.
    score: (usize, usize),
}

impl<'a> HeaderSearch<'a> {
    pub fn new(columns: &'a [Column<'a>]) -> Self {
        Self { columns, row_count: 0, closest_row: None }
    }

    /// Continues with the first row of another worksheet, or with another delimiter.
    pub fn restart(&mut self) {
        self.row_count = 0;
    }

    /// Breaks with the layout if `row` is the header, and with `None` after the last possible row.
    pub fn visit_row(&mut self, row: &SheetRow) -> ControlFlow<Option<Layout>> {
        if let Some(layout) = Layout::from_header(row, self.columns) {
            return ControlFlow::Break(Some(layout));
        }
        let is_header = |cell: &&str| {
            cell.len() <= QUOTED_HEADER_BYTES_MAX && cell.contains(char::is_alphabetic)
        };
        let headers = row.cells.iter().map(trim_cell).filter(is_header);
        let headers = Vec::from_iter(
            headers
                .take(QUOTED_HEADER_COUNT_MAX)
                .map(|header| String::from(normalize_appearance(header))),
        );
        let guesses = self.columns.iter().filter_map(|column| guess_header(column, &headers));
        let score = (guesses.count(), headers.len());
        if headers.len() > 1 && self.closest_row.as_ref().is_none_or(|row| score > row.score) {
            self.closest_row = Some(Candidate { line: row.line, headers, score });
        }
        self.row_count += 1;
        match self.row_count {
            ..SEARCH_ROW_COUNT => ControlFlow::Continue(()),
            _ => ControlFlow::Break(None),
        }
    }

    pub fn create_problem(&self) -> Problem {
        let kinds = || self.columns.chunk_by(|first, second| first.kind == second.kind);
        let describe_kind = |columns: &[Column]| {
            let describe = |column: &Column| match column.header {
                Some(header) => format!("{header:?}"),
                None => column.name.into(),
            };
            Vec::from_iter(columns.iter().map(describe)).join(" or ")
        };
        let advice = match &self.closest_row {
            None => "the file must be CSV text or an .xlsx workbook".into(),
            Some(Candidate { headers, .. }) if headers.concat().contains('\u{FFFD}') => {
                "the file is not valid UTF-8; save it as CSV UTF-8".into()
            }
            Some(Candidate { line, headers, .. }) => {
                let flags = String::from_iter(kinds().filter_map(|it| suggest_flag(it, headers)));
                let advice = if flags.is_empty() { "" } else { "; to use other headers, pass" };
                format!("line {line} has {headers:?}{advice}{flags}")
            }
        };
        Problem::for_file(format!(
            "no header row with the columns {} in the first {SEARCH_ROW_COUNT} rows; {advice}",
            Vec::from_iter(kinds().map(describe_kind)).join(", ")
        ))
    }
}

/// Returns a `--column` flag, unless `headers` has one of the alternative `columns`.
fn suggest_flag(columns: &[Column], headers: &[String]) -> Option<String> {
    let is_present = |column: &Column| {
        let expected = column.get_normalized_header();
        headers.iter().any(|header| normalize_name(header) == expected)
    };
    if columns.iter().any(is_present) || columns[0].hints.is_empty() {
        return None;
    }
    let guess = columns.iter().find_map(|column| Some((column, guess_header(column, headers)?)));
    Some(match guess {
        Some((column, header)) => format!(" --column {}={header:?}", column.name),
        None => format!(" --column {}=HEADER", columns[0].name),
    })
}

/// Returns the header that has the earliest of the column's hints as whole words.
fn guess_header<'a>(column: &Column, headers: &'a [String]) -> Option<&'a str> {
    let has_hint = |header: &str, hint: &str| {
        let name = normalize_name(header).replace(|c: char| !c.is_alphanumeric(), "_");
        // `Employee Name` and `Pay Date` describe a payment, but are not part of it.
        let is_description = ["name", "date", "period"].iter().any(|word| name.contains(word));
        // A bank's account number is not an account id.
        let is_foreign = column.kind == ColumnKind::Account && name.contains("bank");
        format!("_{name}_").contains(&format!("_{hint}_")) && !is_description && !is_foreign
    };
    let mut hints = column.hints.iter().chain([&column.name]);
    hints.find_map(|hint| headers.iter().find(|header| has_hint(header, hint))).map(String::as_str)
}
