//! Parses amounts as spreadsheets format them, and refuses any that has two readings.

use std::sync::LazyLock;

use bursa_client::{AmountError, Currency};
use bursa_protocol::Amount;
use regex::Regex;

use crate::normalize::normalize_appearance;
use crate::spreadsheet::{
    SCIENTIFIC_NOTATION_CAUSE, compile_pattern, is_date, is_scientific_notation,
};

pub const CURRENCY_SYMBOLS: [char; 10] = ['$', '€', '£', '¥', '₹', '₩', '₦', '₱', '₺', '₽'];

/// Thousands separators that are never a decimal separator.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{A0}', '\u{202F}', '\u{2009}', '\'', '’'];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    Point,
    Comma,
}

/// Parses the amounts of one file.
pub struct AmountParser {
    currency: Currency,
    /// `None` decides for each amount from its own text.
    separator: Option<DecimalSeparator>,
    /// The first currency symbol in the file. The ledger has one currency.
    symbol: Option<char>,
}

impl AmountParser {
    pub fn new(currency: Currency, separator: Option<DecimalSeparator>) -> Self {
        Self { currency, separator, symbol: None }
    }

    /// Returns a positive amount in minor units, or the cause of the failure.
    pub fn parse_cell(&mut self, cell: &str) -> Result<Amount, String> {
        self.parse_text(cell, self.separator)
    }

    /// Parses a cell that a workbook stores as a number, which has no locale.
    pub fn parse_number(&mut self, cell: &str) -> Result<Amount, String> {
        self.parse_text(cell, Some(DecimalSeparator::Point))
    }

    fn parse_text(
        &mut self,
        cell: &str,
        separator: Option<DecimalSeparator>,
    ) -> Result<Amount, String> {
        let text = self.strip_symbol(cell)?;
        if text.is_empty() {
            return Err("is empty".into());
        }
        if text.starts_with(['-', '−', '(']) || text.ends_with('-') {
            return Err(AmountError::Negative.to_string());
        }
        if is_scientific_notation(text) {
            return Err(SCIENTIFIC_NOTATION_CAUSE.into());
        }
        let text = text.strip_prefix('+').unwrap_or(text);
        let (decimal, group) = match separator.map_or_else(|| infer_separator(text), Ok)? {
            DecimalSeparator::Point => ('.', ','),
            DecimalSeparator::Comma => (',', '.'),
        };
        let (integer, fraction) = text.split_once(decimal).unwrap_or((text, ""));
        let mut plain = join_groups(integer, group)?;
        plain.extend([".", fraction]);
        match self.currency.parse_amount(&plain) {
            Ok(0) => Err("is zero".into()),
            result => result.map_err(|error| error.to_string()),
        }
    }

    fn strip_symbol<'a>(&mut self, cell: &'a str) -> Result<&'a str, String> {
        let Some(symbol) = find_currency_symbol(cell) else {
            return Ok(cell);
        };
        let first_symbol = *self.symbol.get_or_insert(symbol);
        if symbol != first_symbol {
            return Err(format!("is in {symbol}, but an earlier row is in {first_symbol}"));
        }
        Ok(cell.strip_prefix(symbol).or(cell.strip_suffix(symbol)).unwrap_or(cell).trim())
    }
}

pub fn find_currency_symbol(cell: &str) -> Option<char> {
    cell.chars().find(|character| CURRENCY_SYMBOLS.contains(character))
}

/// Whether a person could have meant `cell` as an amount, valid or not.
pub fn resembles_amount(cell: &str) -> bool {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        let (symbols, groups) =
            (String::from_iter(CURRENCY_SYMBOLS), String::from_iter(GROUP_SEPARATORS));
        let affix = format!("([-+−(){symbols}{groups}]|[A-Z]{{3}})*");
        compile_pattern(&format!(
            "^{affix}[.,]?[0-9][0-9.,{groups}]*([eE][-+]?[0-9]+)?{affix}( [^0-9 ]+)?$"
        ))
    });
    PATTERN.is_match(&normalize_appearance(cell)) && !is_date(cell)
}

/// Whether `cell` resembles an amount and has two decimal places, unlike a count or a year.
pub fn has_cents(cell: &str) -> bool {
    let count_digits = |text: &str| text.bytes().filter(u8::is_ascii_digit).count();
    cell.rsplit_once(['.', ',']).is_some_and(|(_, fraction)| count_digits(fraction) == 2)
        && resembles_amount(cell)
}

fn infer_separator(text: &str) -> Result<DecimalSeparator, &'static str> {
    let Some(index) = text.rfind(['.', ',']) else { return Ok(DecimalSeparator::Point) };
    let (before, last, after) = (&text[..index], &text[index..=index], &text[index + 1..]);
    let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
    if is_first_group(before) && is_digits(before) && after.len() == 3 && is_digits(after) {
        return Err("is ambiguous: the separator may mark decimals or thousands; \
                    pass --decimal-separator point or --decimal-separator comma");
    }
    // A separator that occurs twice marks thousands.
    let is_point = (last == ".") != before.contains(last);
    Ok(if is_point { DecimalSeparator::Point } else { DecimalSeparator::Comma })
}

fn is_first_group(group: &str) -> bool {
    (1..=3).contains(&group.len()) && !group.starts_with('0')
}

/// Removes the thousands separators from `integer`, and checks their positions.
fn join_groups(integer: &str, separator: char) -> Result<String, &'static str> {
    let is_separator = |character| character == separator || GROUP_SEPARATORS.contains(&character);
    // Text is passed on, for the parser to refuse with a better message.
    if !integer.contains(is_separator) || integer.contains(char::is_alphabetic) {
        return Ok(integer.into());
    }
    let groups: Vec<&str> = integer.split(is_separator).collect();
    match groups[..] {
        // Inner groups of two digits are the Indian convention.
        [first, ref inner @ .., last]
            if is_first_group(first)
                && last.len() == 3
                && inner.iter().all(|group| matches!(group.len(), 2 | 3)) =>
        {
            Ok(groups.concat())
        }
        _ => Err("is not a number with its digits in groups of three"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_parser(separator: Option<DecimalSeparator>) -> AmountParser {
        AmountParser::new(Currency { decimals: 2 }, separator)
    }

    #[test]
    fn reads_every_unambiguous_spelling() {
        let spellings = [
            "1234.5",
            "1234,50",
            "1234,500",
            "+1234.50",
            "1,234.50",
            "1.234,50",
            "1 234,50",
            "1\u{202F}234,50\u{A0}€",
            "1'234.50",
            "$1,234.50",
        ];
        for cell in spellings {
            assert_eq!(create_parser(None).parse_cell(cell), Ok(123_450), "{cell:?}");
        }
        for cell in ["1,234,567", "1.234.567", "12,34,567", "1 234 567"] {
            assert_eq!(create_parser(None).parse_cell(cell), Ok(123_456_700), "{cell:?}");
        }
    }

    #[test]
    fn names_the_cause_of_each_refusal() {
        let cases = [
            ("1,234", "ambiguous"),
            ("12.500", "ambiguous"),
            ("1.2E+15", "scientific notation"),
            ("-5", "negative"),
            ("(5.00)", "negative"),
            ("-$5.00", "negative"),
            ("0,00", "zero"),
            ("", "empty"),
            ("0.125", "decimal places"),
            ("12 50", "groups of three"),
            ("1,23.50", "groups of three"),
            ("12.05.2026", "groups of three"),
            ("about 5", "not a plain decimal"),
            ("5%", "not a plain decimal"),
            ("92233720368547758.08", "maximum supply"),
        ];
        for (cell, cause) in cases {
            let message = create_parser(None).parse_cell(cell).unwrap_err();
            assert!(message.contains(cause), "{cell:?} {message}");
        }
    }

    #[test]
    fn an_explicit_separator_resolves_ambiguity_and_refuses_the_other_convention() {
        let mut point = create_parser(Some(DecimalSeparator::Point));
        let mut comma = create_parser(Some(DecimalSeparator::Comma));
        assert_eq!(point.parse_cell("1,230"), Ok(123_000));
        assert_eq!(comma.parse_cell("1,230"), Ok(123));
        assert!(point.parse_cell("12,50").is_err());
        assert!(comma.parse_cell("1,234.50").is_err());
    }

    #[test]
    fn a_file_has_one_currency() {
        let mut parser = create_parser(None);
        assert_eq!(parser.parse_cell("$5"), Ok(500));
        assert_eq!(parser.parse_cell("5 €").unwrap_err(), "is in €, but an earlier row is in $");
    }
}
