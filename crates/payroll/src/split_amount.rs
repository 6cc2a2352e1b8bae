//! Detects a delimiter that has split an amount, or moved it into the next column.
//!
//! A row with too many cells is refused anyway. These rows fit the header only because they leave
//! out its last columns, and each also has a valid reading as it stands.

use std::sync::LazyLock;

use bursa_client::Currency;
use regex::Regex;

use crate::amount::{AmountParser, get_written_decimals, has_cents, resembles_amount};
use crate::currency_label::CURRENCY_SYMBOLS;
use crate::sheet::{Sheet, SheetRow, is_text_column};
use crate::spreadsheet::{compile_pattern, has_nonzero_digit, is_year};
use crate::truncation::count_decimals;
use crate::{DecimalSeparator, FileOptions, Problem};

/// Enough for `1,23,45,678.00`.
const JOINED_CELL_COUNT_MAX: usize = 4;

/// Bounds the memory for a file in which every amount is whole.
const SUSPECT_COUNT_MAX: usize = 100;

const ADVICE: &str = "correct or quote the value, or if the cells are separate, pass --expected-total or --trust-columns";

pub struct SplitDetector {
    amount_column: usize,
    last_used_column: usize,
    /// Whether an ignored column precedes the amount, and a column of free text follows it.
    can_shift: bool,
    /// What the delimiter may stand for. A space stands for any thousands separator.
    joiners: &'static [&'static str],
    /// Whether a spreadsheet may have saved the rest of an amount as a number, `000.00` as `0`.
    restores_zeros: bool,
    /// Those of the payer's asset.
    decimals: u8,
    separators: Vec<DecimalSeparator>,
    problems: Vec<Problem>,
    cents: CentsEvidence,
}

/// A whole amount before a numeric cell is ordinary, so it counts as split from its cents only if
/// the other rows set it apart.
#[derive(Default)]
struct CentsEvidence {
    /// Whole amounts whose next cell could be their decimal places.
    suspects: Vec<Problem>,
    other_row_count: usize,
    /// The other rows whose amount has cents.
    cents_count: usize,
    /// An amount such as `12.50` shows that the writer never omits decimals.
    has_trailing_zero: bool,
    is_next_column_used: bool,
}

impl SplitDetector {
    /// Returns `None` if no row of `sheet` can be split unnoticed.
    pub fn new(
        sheet: &Sheet,
        amount_column: usize,
        used_columns: &[usize],
        options: &FileOptions,
    ) -> Option<Self> {
        let next_name = sheet.get_column_names().get(amount_column + 1)?;
        let both_separators = vec![DecimalSeparator::Point, DecimalSeparator::Comma];
        let is_text_next = is_text_column(next_name);
        let joiners: &[&str] = match (sheet.is_comma_separated(), is_text_next) {
            (true, false) => &[","],
            (_, true) => &[",", " "],
            // A workbook stores 100.00 as 100, which would join with most numeric columns.
            (false, false) if sheet.is_workbook() => &[],
            (false, false) => &[" "],
        };
        Some(Self {
            joiners,
            restores_zeros: is_text_next,
            amount_column,
            last_used_column: used_columns.iter().copied().fold(amount_column, usize::max),
            can_shift: (0..amount_column).any(|column| !used_columns.contains(&column))
                && is_text_next,
            decimals: options.currency.decimals,
            separators: options.decimal_separator.map_or(both_separators, |given| vec![given]),
            problems: Vec::new(),
            cents: CentsEvidence::default(),
        })
    }

    pub fn add_row(&mut self, row: &SheetRow) {
        let [amount, next] = [0, 1].map(|offset| row.get_cell(self.amount_column + offset));
        if let Some(problem) = self.check_row(row) {
            return self.problems.push(problem);
        }
        if !has_nonzero_digit(amount) {
            return;
        }
        // A workbook stores neither the zero of `05` nor that of `12.50`.
        let digit_count_min = if row.is_numeric(self.amount_column) { 1 } else { 2 };
        let decimal_count = count_decimals(amount);
        let decimal_count_max = get_written_decimals(self.decimals);
        let is_whole = !(1..=decimal_count_max).contains(&decimal_count);
        let cents = &mut self.cents;
        if is_whole
            && (digit_count_min..=decimal_count_max).contains(&next.len())
            && next.bytes().all(|byte| byte.is_ascii_digit())
            && row.get_cell_count() > self.last_used_column + 1
            && row.is_adjacent_to_next(self.amount_column)
        {
            let cause = format_args!(
                "has no decimals, unlike in the other rows, so {next:?} in the next cell could be \
                 its cents; {ADVICE}"
            );
            if cents.suspects.len() < SUSPECT_COUNT_MAX && has_nonzero_digit(next) {
                cents.suspects.push(Problem::for_cell(row.line, "amount", amount, cause));
            }
        } else {
            cents.other_row_count += 1;
            cents.cents_count += usize::from(!is_whole);
            cents.has_trailing_zero |= (2..=decimal_count_max).contains(&decimal_count)
                && amount.trim_end_matches(|last: char| !last.is_ascii_digit()).ends_with('0');
            cents.is_next_column_used |= !next.is_empty();
        }
    }

    pub fn into_problems(mut self) -> Vec<Problem> {
        let cents = &mut self.cents;
        if cents.other_row_count > 0
            && cents.cents_count == cents.other_row_count
            && (cents.has_trailing_zero || !cents.is_next_column_used)
        {
            self.problems.append(&mut cents.suspects);
        }
        self.problems
    }

    fn check_row(&self, row: &SheetRow) -> Option<Problem> {
        let [amount, next] = [0, 1].map(|offset| row.get_cell(self.amount_column + offset));
        // With one cell less, the row must still reach the last column that is used.
        let spare_cell_count = row.get_cell_count().saturating_sub(self.last_used_column + 1);
        if spare_cell_count == 0 || !next.contains(|character: char| character.is_ascii_digit()) {
            return None;
        }
        let join_cells = |joiner: &&str| self.join_cells(row, spare_cell_count, joiner);
        let cause = if let Some(joined) = self.joiners.iter().find_map(join_cells) {
            format!("and the next cell could be the one amount {joined}")
        } else if self.can_shift && self.could_be_shifted_amount(next) {
            format!(
                "is followed by {next:?} in a text column, so a delimiter may have shifted the cells"
            )
        } else {
            return None;
        };
        Some(Problem::for_cell(row.line, "amount", amount, format_args!("{cause}; {ADVICE}")))
    }

    /// Without decimals, only its column sets an amount apart from another number.
    fn could_be_shifted_amount(&self, cell: &str) -> bool {
        has_cents(cell, self.decimals)
            || (self.decimals == 0 && resembles_amount(cell) && !is_year(cell))
    }

    /// Returns the other amount that the cell and the following ones could spell.
    fn join_cells(&self, row: &SheetRow, spare_cell_count: usize, joiner: &str) -> Option<String> {
        let amount = row.get_cell(self.amount_column);
        // `436.22 160` is valid with Indian groups, but `436.22` is a complete amount.
        let next = row.get_cell(self.amount_column + 1);
        if joiner == " " && has_cents(amount, self.decimals) && !has_cents(next, self.decimals) {
            return None;
        }
        let currency = Currency { decimals: get_written_decimals(self.decimals) as u8 };
        let mut joined = amount.to_owned();
        for offset in 1..=spare_cell_count.min(JOINED_CELL_COUNT_MAX - 1) {
            let digits = self.get_continuation(row.get_cell(self.amount_column + offset))?;
            joined.push_str(joiner);
            if self.restores_zeros && joiner == " " {
                let integer_length = digits.find(['.', ',']).unwrap_or(digits.len());
                joined.push_str(&"0".repeat(3_usize.saturating_sub(integer_length)));
            }
            joined.push_str(digits);
            let is_other_amount = |&separator: &DecimalSeparator| {
                let parser = AmountParser::new(currency, Some(separator));
                // `100,00` is 100 either way, but it still shifts the later columns.
                parser.parse_cell(&joined).is_ok_and(|value| {
                    self.last_used_column > self.amount_column
                        || parser.parse_cell(amount) != Ok(value)
                })
            };
            if self.separators.iter().any(is_other_amount) {
                return row.is_adjacent_to_next(self.amount_column).then_some(joined);
            }
        }
        None
    }

    /// Returns the digits of a cell that could continue an amount, without a unit after them.
    fn get_continuation<'a>(&self, cell: &'a str) -> Option<&'a str> {
        static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
            let symbols = String::from_iter(CURRENCY_SYMBOLS);
            let unit = format!("[ \u{A0}\u{202F}]?([{symbols}]|[A-Z]{{3}}|kr\\.?|zł|Kč)");
            compile_pattern(&format!(
                r"^([0-9]{{3}}[.,][0-9]+([^0-9.].*)?|[0-9]+([.,][0-9]+|[.,]-?)?({unit})?)$"
            ))
        });
        let digits = cell.split(|c: char| !matches!(c, '.' | ',' | '0'..='9')).next()?;
        let integer_length = digits.find(['.', ',']).unwrap_or(digits.len());
        let length_max = usize::from(self.decimals).max(3);
        (integer_length <= length_max && PATTERN.is_match(cell))
            .then(|| digits.trim_end_matches(['.', ',']))
    }
}
