//! The rows that are not paid. The ledger decides whether one may be skipped: its payee cell must
//! name no account. The patterns here can only refuse a row, as a payment that may be damaged.

use std::sync::LazyLock;

use compact_str::CompactString;
use regex::Regex;

use crate::amount::{has_cents, resembles_amount};
use crate::sheet::{Sheet, SheetRow};
use crate::spreadsheet::{
    compile_pattern, has_digit, has_nonzero_digit, is_caption, is_date, is_error_value,
    is_total_label,
};

/// A skipped row's text is cut off after this many characters.
const TEXT_CHARS_MAX: usize = 60;

/// Words that make a cell the label of the next one, as in `Department`.
const LABEL_WORDS: [&str; 15] = [
    "approved",
    "approver",
    "authorised",
    "authorized",
    "checked",
    "date",
    "department",
    "dept",
    "division",
    "note",
    "notes",
    "prepared",
    "signature",
    "signed",
    "team",
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SkippedRow {
    pub line: u64,
    pub reason: SkipReason,
    /// The start of the row's cells.
    pub text: CompactString,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SkipReason {
    /// A row above the header.
    Title,
    /// One of [`crate::FileOptions::skipped_lines`].
    SkipLine,
    ZeroAmount,
    /// A heading, a footer or an unused row of a template.
    NoAmount,
    /// A total or a subtotal that matches the payments.
    ControlTotal,
}

/// The used cells of a row. `payee` is the account if the row has one, or else the external id.
pub struct UsedCells<'a> {
    pub reference: &'a str,
    pub payee: &'a str,
    pub is_account: bool,
    pub amount: &'a str,
    pub amount_column: usize,
}

impl SkippedRow {
    pub(crate) fn new(row: &SheetRow, reason: SkipReason) -> Self {
        let words = row.get_values().flat_map(|(_, value)| value.split_whitespace());
        let characters = words.flat_map(|word| [" ", word]).flat_map(str::chars).skip(1);
        let text = characters.filter(|c| !c.is_control()).take(TEXT_CHARS_MAX).collect();
        Self { line: row.line, reason, text }
    }
}

impl SkipReason {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Title => "title",
            Self::SkipLine => "skip_line",
            Self::ZeroAmount => "zero_amount",
            Self::NoAmount => "no_amount",
            Self::ControlTotal => "control_total",
        }
    }
}

impl UsedCells<'_> {
    /// Whether `row`, whose amount does not parse, is text, as opposed to a damaged payment.
    pub fn is_annotation(&self, sheet: &Sheet, row: &SheetRow) -> bool {
        let Self { reference, payee, amount, .. } = *self;
        if resembles_amount(amount) || self.could_hold_payment(sheet, row) {
            return false;
        }
        // Formulas that are filled down past the data fail too, but in rows that name nobody.
        let is_failed = |cell: &str| is_error_value(cell) || cell.starts_with("##");
        if (is_error_value(reference) || is_failed(payee) || is_failed(amount))
            && !(is_blank(reference) && is_blank(payee))
        {
            return false;
        }
        // The header of another table would give the rows below it other columns.
        let is_signature = row.get_values().any(|(_, value)| is_caption(value)) || is_date(amount);
        if sheet.repeats_header_names(row) || !(is_blank(payee) || is_blank(amount) || is_signature)
        {
            return false;
        }
        if is_label(reference) {
            return !(has_digit(amount) && has_digit(payee)) || is_date(payee) || is_date(amount);
        }
        let is_identifier = |cell: &str| has_digit(cell) && !cell.contains(' ') && !is_date(cell);
        let is_prose =
            payee.contains(' ') || is_date(payee) || (self.is_account && !has_digit(payee));
        match (is_blank(reference), is_blank(payee)) {
            (true, true) => true,
            _ if has_digit(amount) && !is_date(amount) => false,
            (true, false) => !is_identifier(payee),
            // A template may number its unused rows. An error is a failed lookup.
            (false, true) => {
                !is_identifier(reference)
                    || (payee.is_empty()
                        && amount.is_empty()
                        && !row.ends_before(self.amount_column))
            }
            (false, false) => is_prose && !is_identifier(reference),
        }
    }

    /// Whether a payment could have been shifted into other columns, or pasted into one cell.
    fn could_hold_payment(&self, sheet: &Sheet, row: &SheetRow) -> bool {
        // An amount with cents, or a value between two delimiters.
        static PASTED_WORD: LazyLock<Regex> =
            LazyLock::new(|| compile_pattern(r"[0-9][.,][0-9]{2}($|[^0-9])|[,;|\t].+[,;|\t]."));
        let is_positive = |text: &str| has_nonzero_digit(text) && resembles_amount(text);
        let values =
            || row.get_values().filter(|(_, value)| is_positive(value) || !resembles_amount(value));
        let is_shifted_amount =
            |(column, value): (usize, &str)| is_positive(value) && column >= self.amount_column;
        let is_suspect_word = |word: &str| {
            (PASTED_WORD.is_match(word) || has_cents(word, sheet.get_decimals()))
                && !is_date(word.trim_matches(['(', ')', ',', '.']))
        };
        let numbers = || values().map(|(_, value)| value).filter(|value| has_nonzero_digit(value));
        (values().count() >= 3 && values().any(is_shifted_amount))
            || (numbers().any(|value| value.split(' ').any(is_suspect_word))
                && !values().any(|(_, value)| is_total_label(value)))
            || (numbers().next().is_some() && sheet.could_hold_data(row))
    }
}

/// A placeholder such as `-` counts as blank.
pub fn is_blank(cell: &str) -> bool {
    !cell.contains(char::is_alphanumeric) || is_error_value(cell)
}

fn is_label(cell: &str) -> bool {
    let is_label_word = |word: &str| LABEL_WORDS.iter().any(|it| it.eq_ignore_ascii_case(word));
    // A reference such as `Team 4` or `Team lead bonus` only contains one.
    let mut words = cell.split_whitespace();
    let is_preposition = |word: &str| ["by", "on"].iter().any(|it| it.eq_ignore_ascii_case(word));
    is_caption(cell) || words.next().is_some_and(is_label_word) && words.all(is_preposition)
}
