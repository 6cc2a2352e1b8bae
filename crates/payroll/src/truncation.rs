//! Detects a text file that was cut off inside its last amount or payee.
//!
//! Many intact files also lack the last line break, so the last value must also be shorter than
//! that of every other row.

use crate::Problem;
use crate::amount::get_written_decimals;
use crate::sheet::SheetRow;
use crate::spreadsheet::has_nonzero_digit;

/// Whole numbers vary in length, so fewer rows than this are no evidence.
const COMPARED_ROW_COUNT_MIN: usize = 2;

pub struct TruncationDetector {
    column: usize,
    name: &'static str,
    is_amount: bool,
    decimals: u8,
    row_count: usize,
    length_min: usize,
    length_max: usize,
    decimal_count_min: usize,
    cell_count_min: usize,
    pub problem: Option<Problem>,
}

impl TruncationDetector {
    pub fn new(column: usize, name: &'static str, is_amount: bool, decimals: u8) -> Self {
        Self {
            column,
            name,
            is_amount,
            decimals,
            row_count: 0,
            length_min: usize::MAX,
            length_max: 0,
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
        let decimal_count = if self.is_amount { count_decimals(cell) } else { 0 };
        if row.ends_file_inside(self.column) && self.is_short(row, cell, decimal_count) {
            let flags = if self.is_amount { ", or pass --expected-total" } else { "" };
            let cause = format_args!(
                "ends the file without a line break and is shorter than in the other rows, so the \
                 file may be cut off; if it is complete, add a line break at its end{flags}"
            );
            self.problem = Some(Problem::for_cell(row.line, self.name, cell, cause));
        }
        // A zero is often written without decimals.
        if self.is_amount && !has_nonzero_digit(cell) {
            return;
        }
        self.row_count += 1;
        self.length_min = self.length_min.min(cell.len());
        self.length_max = self.length_max.max(cell.len());
        self.decimal_count_min = self.decimal_count_min.min(decimal_count);
        self.cell_count_min = self.cell_count_min.min(row.get_cell_count());
    }

    fn is_short(&self, row: &SheetRow, cell: &str, decimal_count: usize) -> bool {
        let has_enough_rows = self.row_count >= COMPARED_ROW_COUNT_MIN;
        // Among ids of several lengths, one digit less is ordinary.
        let margin = usize::from(!self.is_amount && self.length_min < self.length_max);
        let is_shortest = has_enough_rows && cell.len() + margin < self.length_min;
        if !self.is_amount {
            // A part of a name is rarely another account, unlike a part of a number.
            return is_shortest && cell.ends_with(|last: char| last.is_ascii_digit());
        }
        let has_fewest_cells = has_enough_rows && row.get_cell_count() < self.cell_count_min;
        cell.ends_with(['.', ','])
            || (self.row_count > 0 && decimal_count < self.decimal_count_min)
            || (decimal_count < get_written_decimals(self.decimals)
                && (is_shortest || has_fewest_cells))
    }
}

/// Returns the number of digits after the last point or comma, which may be a thousands separator.
pub fn count_decimals(amount: &str) -> usize {
    let fraction = amount.rsplit_once(['.', ',']).map_or("", |(_, fraction)| fraction);
    fraction.bytes().take_while(u8::is_ascii_digit).count()
}
