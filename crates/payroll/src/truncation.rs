//! Detects a text file that was cut off inside its last amount or payee.
//!
//! Many intact files also lack the last line break. A control total covers the amount, so that must
//! also be shorter than in every other row. No total covers the payee, and a part of an id can be
//! another id of any length.

use crate::Problem;
use crate::amount::get_written_decimals;
use crate::columns::AMOUNT;
use crate::sheet::SheetRow;
use crate::spreadsheet::has_nonzero_digit;

/// Whole numbers vary in length, so fewer rows than this are no evidence.
const COMPARED_ROW_COUNT_MIN: usize = 2;

/// Checks the amount column.
pub struct TruncationDetector {
    column: usize,
    decimals: u8,
    row_count: usize,
    length_min: usize,
    decimal_count_min: usize,
    cell_count_min: usize,
    pub problem: Option<Problem>,
}

impl TruncationDetector {
    pub fn new(column: usize, decimals: u8) -> Self {
        Self {
            column,
            decimals,
            row_count: 0,
            length_min: usize::MAX,
            decimal_count_min: usize::MAX,
            cell_count_min: usize::MAX,
            problem: None,
        }
    }

    pub fn add_row(&mut self, row: &SheetRow) {
        let cell = row.get_cell(self.column);
        if cell.is_empty() {
            return;
        }
        let decimal_count = count_decimals(cell);
        if row.ends_file_inside(self.column) && self.is_short(row, cell, decimal_count) {
            let cause = "ends the file without a line break and is shorter than in the other rows, \
                         so the file may be cut off; if it is complete, add a line break at its \
                         end, or pass --expected-total";
            self.problem = Some(Problem::for_cell(row.line, AMOUNT, cell, cause));
        }
        // A zero is often written without decimals.
        if !has_nonzero_digit(cell) {
            return;
        }
        self.row_count += 1;
        self.length_min = self.length_min.min(cell.len());
        self.decimal_count_min = self.decimal_count_min.min(decimal_count);
        self.cell_count_min = self.cell_count_min.min(row.get_cell_count());
    }

    fn is_short(&self, row: &SheetRow, cell: &str, decimal_count: usize) -> bool {
        let has_enough_rows = self.row_count >= COMPARED_ROW_COUNT_MIN;
        let is_shortest = has_enough_rows && cell.len() < self.length_min;
        let has_fewest_cells = has_enough_rows && row.get_cell_count() < self.cell_count_min;
        cell.ends_with(['.', ','])
            || (self.row_count > 0 && decimal_count < self.decimal_count_min)
            || (decimal_count < get_written_decimals(self.decimals)
                && (is_shortest || has_fewest_cells))
    }
}

/// Reports the cell in the column `name` if it ends the file.
pub fn check_id_end(row: &SheetRow, name: &str, column: usize) -> Option<Problem> {
    let cause = "ends the file without a line break, so it may be cut off, which no total would \
                 show; if it is complete, add a line break at the end of the file";
    row.ends_file_inside(column)
        .then(|| Problem::for_cell(row.line, name, row.get_cell(column), cause))
}

/// Returns the number of digits after the last point or comma, which may be a thousands separator.
pub fn count_decimals(amount: &str) -> usize {
    let fraction = amount.rsplit_once(['.', ',']).map_or("", |(_, fraction)| fraction);
    fraction.bytes().take_while(u8::is_ascii_digit).count()
}
