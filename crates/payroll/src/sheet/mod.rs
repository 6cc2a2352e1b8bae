//! A table with a header row, read from CSV text or from an Excel workbook.
//!
//! Only blank rows and titles are skipped. Anything else that could be a data row is either
//! visited or reported.

mod header;
mod layout;
mod text;
mod workbook;

use std::ops::ControlFlow;

use csv::StringRecord;

use self::header::HeaderSearch;
pub use self::layout::{Column, ColumnKind};
use self::layout::{Layout, normalize_name};
use self::text::TextSheet;
pub use self::text::{DELIMITERS, split_line};
#[cfg(test)]
pub use self::workbook::format_stored_number;
use self::workbook::{ColumnRole, ResolvedCell, UsedColumn, Workbook, format_cell_name};
pub use self::workbook::{Defect, is_workbook};
use crate::Problem;
use crate::spreadsheet::trim_cell;

/// Reading stops after this many problems, which bounds the memory for a file of bad rows.
pub const PROBLEM_COUNT_MAX: usize = 100_000;

/// Parts of the names of columns that hold free text.
const TEXT_COLUMN_WORDS: [&str; 7] =
    ["note", "name", "comment", "memo", "description", "remark", "purpose"];

/// Parts of the names of columns that say whose row it is.
const PAYEE_NAME_COLUMN_WORDS: [&str; 7] =
    ["name", "employee", "payee", "beneficiary", "recipient", "staff", "mitarbeiter"];

/// Bounds the work per row.
const PAYEE_NAME_COLUMN_COUNT_MAX: usize = 8;

const CURRENCY_COLUMN_WORDS: [&str; 11] = [
    "currency",
    "currencycode",
    "ccy",
    "cur",
    "curr",
    "währung",
    "waehrung",
    "devise",
    "moneda",
    "moeda",
    "valuta",
];

pub struct Sheet<'a> {
    source: Source<'a>,
    layout: Layout,
}

enum Source<'a> {
    Text(TextSheet<'a>),
    Workbook(Box<Workbook>),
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
    Workbook { resolved_cells: &'a [ResolvedCell] },
}

impl<'a> Sheet<'a> {
    /// Finds the first row that names all of `columns`. `sheet_name` selects a worksheet.
    pub fn open(
        bytes: &'a [u8],
        sheet_name: Option<&str>,
        columns: &[Column],
    ) -> Result<Self, Problem> {
        let search = HeaderSearch::new(columns);
        let (source, layout) = if is_workbook(bytes) {
            let (workbook, layout) = Workbook::open(bytes, sheet_name, search)?;
            (Source::Workbook(workbook.into()), layout)
        } else if sheet_name.is_some() {
            return Err(Problem::for_file("--sheet needs an .xlsx file, but this is text".into()));
        } else {
            let (text, layout) = TextSheet::open(bytes, search)?;
            (Source::Text(text), layout)
        };
        layout.check_unique_names()?;
        Ok(Self { source, layout })
    }

    /// Sets the decimals of the asset, by which the checks tell an amount from another number.
    pub fn with_decimals(mut self, decimals: u8) -> Self {
        self.layout.decimals = decimals;
        self
    }

    pub fn get_decimals(&self) -> u8 {
        self.layout.decimals
    }

    pub fn get_header_line(&self) -> u64 {
        self.layout.header_line
    }

    /// Returns the names in lowercase, with `_` between words.
    pub fn get_column_names(&self) -> &[String] {
        &self.layout.names
    }

    /// Returns the index of the [`Column`] called `name`.
    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.layout.column_indexes.iter().find(|column| column.0 == name).map(|column| column.1)
    }

    pub fn is_comma_separated(&self) -> bool {
        matches!(&self.source, Source::Text(text) if text.delimiter == b',')
    }

    /// Returns 0 for a workbook, which has about a million rows at most.
    pub fn estimate_row_count(&self) -> usize {
        match &self.source {
            Source::Text(text) => text.count_lines(),
            Source::Workbook(_) => 0,
        }
    }

    pub fn is_workbook(&self) -> bool {
        matches!(self.source, Source::Workbook(_))
    }

    /// Whether `row` could be data, also if it has another delimiter or is quoted as a whole.
    pub fn could_hold_data(&self, row: &SheetRow) -> bool {
        self.layout.could_hold_data(row)
    }

    /// Whether `row` has several of the headers of the used columns, in any order.
    pub fn repeats_header_names(&self, row: &SheetRow) -> bool {
        let Layout { names, column_indexes, .. } = &self.layout;
        let is_used =
            |name: &String| column_indexes.iter().any(|&(_, index)| names[index] == *name);
        row.get_values().map(|(_, value)| normalize_name(value)).filter(is_used).count() > 1
    }

    /// Calls `visit_row` for each data row. It appends to the list of problems that is returned.
    /// A row below the header that `is_exempt` selects by its line need not fit the columns, and
    /// one above it may resemble data.
    pub fn visit_rows(
        &self,
        is_exempt: impl Fn(u64) -> bool,
        mut visit_row: impl FnMut(&SheetRow, &mut Vec<Problem>),
    ) -> Vec<Problem> {
        let mut problems = Vec::new();
        let visit = |row: SheetRow| {
            // One message stands for the whole column.
            let disables_column = |defect| {
                matches!(
                    defect,
                    Defect::HiddenRow
                        | Defect::HiddenColumn
                        | Defect::StruckThrough
                        | Defect::Merged
                )
            };
            if row.line == self.layout.header_line
                && let Some(problem) = row.find_defect(disables_column)
            {
                problems.push(problem);
                return ControlFlow::Break(());
            }
            match self.layout.check_row(&row, is_exempt(row.line)) {
                Ok(true) => visit_row(&row, &mut problems),
                Ok(false) => {}
                Err(message) => problems.push(Problem::for_line(row.line, message)),
            }
            if problems.len() < PROBLEM_COUNT_MAX {
                return ControlFlow::Continue(());
            }
            problems.push(Problem::for_line(
                row.line,
                "too many problems; the rest was not read".into(),
            ));
            ControlFlow::Break(())
        };
        self.visit_source_rows(visit);
        problems
    }

    /// Calls `visit_row` for each row above the header that is not blank.
    pub fn visit_titles(&self, mut visit_row: impl FnMut(&SheetRow)) {
        self.visit_source_rows(|row| {
            if row.line >= self.layout.header_line {
                return ControlFlow::Break(());
            }
            if row.get_values().next().is_some() {
                visit_row(&row);
            }
            ControlFlow::Continue(())
        });
    }

    fn visit_source_rows(&self, visit: impl FnMut(SheetRow) -> ControlFlow<()>) {
        _ = match &self.source {
            Source::Text(text) => text.visit_rows(visit),
            Source::Workbook(workbook) => workbook.visit_rows(&self.get_used_columns(), visit),
        };
    }

    fn get_used_columns(&self) -> Vec<UsedColumn> {
        let Layout { names, column_indexes, .. } = &self.layout;
        let has_amount = self.layout.has_column(ColumnKind::Amount);
        let currency_column = names.iter().position(|name| has_amount && is_currency_column(name));
        let name_columns = (0..names.len()).filter(|&index| is_payee_name_column(&names[index]));
        let get_role = |index| match self.layout.is_amount_column(index) {
            true => ColumnRole::Amount,
            false => ColumnRole::Payment,
        };
        (column_indexes.iter().map(|&(_, index)| (index, get_role(index))))
            .chain(currency_column.map(|index| (index, ColumnRole::Currency)))
            .chain(
                name_columns
                    .take(PAYEE_NAME_COLUMN_COUNT_MAX)
                    .map(|index| (index, ColumnRole::PayeeName)),
            )
            .map(|(index, role)| UsedColumn { index, role })
            .collect()
    }
}

impl SheetRow<'_> {
    /// Returns the stored value without surrounding white space. A missing cell is empty.
    pub fn get_cell(&self, column: usize) -> &str {
        trim_cell(self.cells.get(column).unwrap_or_default())
    }

    /// As [`Self::get_cell`], but with the number format of a used cell applied.
    pub fn get_shown_cell(&self, column: usize) -> &str {
        let cell = self.find_resolved_cell(column);
        cell.and_then(|cell| cell.shown_text.as_deref()).unwrap_or_else(|| self.get_cell(column))
    }

    /// Returns the locale id that the number format of a used cell gives its currency symbol.
    pub fn get_currency_locale(&self, column: usize) -> Option<u32> {
        self.find_resolved_cell(column)?.currency_locale
    }

    /// Returns the shown text, which may add to the stored digits but must not round them.
    pub fn get_identifier(&self, column: usize) -> Result<&str, Problem> {
        let (stored, shown) = (self.get_cell(column), self.get_shown_cell(column));
        let get_digits = |text: &str| text.replace(|c: char| !c.is_ascii_digit(), "");
        if shown != stored && !get_digits(shown).contains(&get_digits(stored)) {
            return Err(self.create_format_problem(column, "enter the id as text"));
        }
        Ok(shown)
    }

    /// As [`Self::get_identifier`], but with the white space of a cell that is shown as stored.
    pub fn get_exact_identifier(&self, column: usize) -> Result<&str, Problem> {
        let shown = self.get_identifier(column)?;
        let stored = self.cells.get(column).unwrap_or_default();
        Ok(if !shown.is_empty() && trim_cell(stored) == shown { stored } else { shown })
    }

    /// Returns the cells that are not blank, with their columns.
    pub fn get_values(&self) -> impl Iterator<Item = (usize, &str)> {
        self.cells.iter().map(trim_cell).enumerate().filter(|(_, value)| !value.is_empty())
    }

    /// Reports the first used cell that has one of the selected defects.
    pub fn find_defect(&self, is_selected: impl Fn(Defect) -> bool) -> Option<Problem> {
        self.get_resolved_cells().iter().find_map(|cell| {
            let defect = cell.defect.filter(|&defect| is_selected(defect))?;
            let name = format_cell_name(cell.column_index, self.line);
            Some(Problem::for_line(self.line, format!("cell {name} {defect}")))
        })
    }

    /// Reports a cell whose shown text cannot stand for its stored value.
    pub fn create_format_problem(&self, column: usize, advice: &str) -> Problem {
        let subject = format!("cell {} shows", format_cell_name(column, self.line));
        let cause = format!("but stores {:.60?}; {advice}", self.get_cell(column));
        Problem::for_cell(self.line, &subject, self.get_shown_cell(column), cause)
    }

    /// Whether the row is a line of text that ends before `column`, as in a truncated file.
    pub fn ends_before(&self, column: usize) -> bool {
        matches!(self.origin, Origin::Text { .. }) && self.cells.len() <= column
    }

    /// Whether the cell is the end of a text file, with no closing quote or line break after it.
    pub fn ends_file_inside(&self, column: usize) -> bool {
        let is_open = |source: &str| !source.ends_with(['\r', '\n', '"', '\u{1A}']);
        self.cells.len() == column + 1
            && matches!(self.origin, Origin::Text { source, .. } if is_open(source))
    }

    pub fn get_cell_count(&self) -> usize {
        self.cells.len()
    }

    /// Whether a workbook stores the cell as a number, whose text then has a decimal point.
    pub fn is_numeric(&self, column: usize) -> bool {
        self.find_resolved_cell(column).is_some_and(|cell| cell.is_number)
    }

    /// Whether the file has no quote between the text of the cell and that of the next one.
    pub fn is_adjacent_to_next(&self, column: usize) -> bool {
        let Origin::Text { source, delimiter } = self.origin else { return true };
        let [cell, next] = [column, column + 1].map(|index| self.cells.get(index).unwrap_or(""));
        source.contains(&format!("{cell}{}{next}", char::from(delimiter)))
    }

    fn find_resolved_cell(&self, column: usize) -> Option<&ResolvedCell> {
        self.get_resolved_cells().iter().find(|cell| cell.column_index == column)
    }

    fn get_resolved_cells(&self) -> &[ResolvedCell] {
        match self.origin {
            Origin::Text { .. } => &[],
            Origin::Workbook { resolved_cells } => resolved_cells,
        }
    }
}

pub fn is_text_column(name: &str) -> bool {
    TEXT_COLUMN_WORDS.iter().any(|word| name.contains(word))
}

pub fn is_payee_name_column(name: &str) -> bool {
    PAYEE_NAME_COLUMN_WORDS.iter().any(|word| name.contains(word))
}

pub fn is_currency_column(name: &str) -> bool {
    // `asset_tag` and the like are about equipment.
    matches!(name, "asset" | "asset_code")
        || name
            .split(|c: char| !c.is_alphabetic())
            .any(|word| CURRENCY_COLUMN_WORDS.contains(&word))
}
