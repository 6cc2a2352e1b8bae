//! Refuses a file whose amounts or columns name more than one currency. The ledger has only one.

use crate::Problem;
use crate::currency_label::{CurrencyLabel, split_label};
use crate::normalize::normalize_appearance;
use crate::sheet::{Sheet, SheetRow, is_currency_column};
use crate::spreadsheet::{ENCODING_CAUSE, has_digit};

pub struct CurrencyCheck {
    amount_column: usize,
    /// As in `Amount (EUR)`.
    header_label: Option<CurrencyLabel>,
    /// The first label of an amount, and its line.
    first_label: Option<(CurrencyLabel, u64)>,
    /// The first locale id that a number format gives an ambiguous label, and its line.
    first_locale: Option<(u32, u64)>,
    columns: Vec<CurrencyColumn>,
}

struct CurrencyColumn {
    index: usize,
    /// Otherwise only the cells that hold a known label count.
    is_named: bool,
    first: Option<FirstValue>,
}

struct FirstValue {
    text: String,
    label: Option<CurrencyLabel>,
    line: u64,
}

impl CurrencyCheck {
    pub fn new(sheet: &Sheet, amount_column: usize, used_columns: &[usize]) -> Self {
        let create_column = |(index, name): (usize, &String)| {
            let is_named = is_currency_column(name);
            let is_adjacent = index.abs_diff(amount_column) == 1 && !used_columns.contains(&index);
            (is_named || is_adjacent).then_some(CurrencyColumn { index, is_named, first: None })
        };
        let names = sheet.get_column_names();
        let columns = names.iter().enumerate().filter_map(create_column);
        let columns = columns.filter(|column| column.index != amount_column).collect();
        let words = names[amount_column].split(['_', '(', ')', '[', ']', ',']);
        let mut labels =
            words.filter(|word| !is_common_word(word)).filter_map(CurrencyLabel::parse);
        Self {
            amount_column,
            header_label: labels.next_back(),
            first_label: None,
            first_locale: None,
            columns,
        }
    }

    pub fn check_row(&mut self, row: &SheetRow) -> Option<Problem> {
        let create_problem = |name, value, cause| {
            Problem::for_cell(
                row.line,
                name,
                value,
                format!("{cause}, and the ledger has one currency"),
            )
        };
        let amount = row.get_shown_cell(self.amount_column);
        let label = split_label(amount).1;
        if let Some(cause) = label.and_then(|label| {
            self.check_label(label, row.line).or_else(|| self.check_locale(label, row))
        }) {
            return Some(create_problem("amount", amount, cause));
        }
        self.columns.iter_mut().find_map(|column| {
            let value = row.get_cell(column.index);
            // All the symbols of another encoding are decoded to the same character.
            if value == "\u{FFFD}" {
                return Some(Problem::for_cell(row.line, "currency", value, ENCODING_CAUSE));
            }
            let cause = column.check_value(value, label.or(self.header_label), row.line)?;
            Some(create_problem("currency", value, cause))
        })
    }

    fn check_label(&mut self, label: CurrencyLabel, line: u64) -> Option<String> {
        let (first, first_line) = *self.first_label.get_or_insert((label, line));
        if !label.is_same_as(first) {
            return Some(format!(
                "is in {}, but line {first_line} is in {}",
                label.text, first.text
            ));
        }
        let header = self.header_label.filter(|header| !header.is_compatible_with(label))?;
        Some(format!("is in {}, but the header says {}", label.text, header.text))
    }

    /// Spreadsheets offer `$` or `kr` once per country.
    fn check_locale(&mut self, label: CurrencyLabel, row: &SheetRow) -> Option<String> {
        let locale =
            row.get_currency_locale(self.amount_column).filter(|_| label.is_ambiguous())?;
        let (first, first_line) = *self.first_locale.get_or_insert((locale, row.line));
        (locale != first).then(|| {
            format!(
                "is formatted with the {} of another country than line {first_line}",
                label.text
            )
        })
    }
}

impl CurrencyColumn {
    fn check_value(
        &mut self,
        value: &str,
        amount_label: Option<CurrencyLabel>,
        line: u64,
    ) -> Option<String> {
        let label = match &self.first {
            Some(first) if first.text == value => first.label,
            // A number is a rate or an amount in another currency, not the name of one.
            _ if has_digit(value) => return None,
            _ if self.is_named => CurrencyLabel::parse(value),
            _ => Some(CurrencyLabel::parse(value).filter(|_| !is_common_word(value))?),
        };
        let first =
            self.first.get_or_insert_with(|| FirstValue { text: value.into(), label, line });
        let is_same = match (first.label, label) {
            (Some(first), Some(label)) => first.is_same_as(label),
            _ => {
                normalize_appearance(&first.text).eq_ignore_ascii_case(&normalize_appearance(value))
            }
        };
        if !is_same {
            return Some(format!("differs from {:?} on line {}", first.text, first.line));
        }
        let (label, amount_label) = (label?, amount_label?);
        (!label.is_compatible_with(amount_label))
            .then(|| format!("contradicts the amount, which is in {}", amount_label.text))
    }
}

/// Whether a label is more likely a name, a country or a grade where no currency is expected.
fn is_common_word(text: &str) -> bool {
    const WORDS: [&str; 14] =
        ["all", "bob", "cup", "fr", "ft", "lei", "mad", "pen", "r", "rm", "rs", "sos", "tl", "top"];
    WORDS.iter().any(|word| word.eq_ignore_ascii_case(text))
}
