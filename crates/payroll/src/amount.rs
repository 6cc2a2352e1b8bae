//! Parses amounts as spreadsheets format them, and refuses any that has two readings.

use std::sync::LazyLock;

use bursa_client::{AmountError, Currency};
use bursa_protocol::Amount;
use regex::Regex;

use crate::currency_label::{CURRENCY_SYMBOLS, has_ambiguous_point, split_label};
use crate::normalize::normalize_appearance;
use crate::spreadsheet::{
    ENCODING_CAUSE, ERROR_VALUE_CAUSE, SCIENTIFIC_NOTATION_CAUSE, compile_pattern, is_date,
    is_error_value, is_scientific_notation,
};

/// Floating-point error fills the digits of a number, where a typed value ends early. A writer keeps
/// 15 to 17 digits, and drops trailing zeros.
const FLOAT_ERROR_DIGITS_MIN: usize = 12;

/// Floating-point error starts after this many decimal places, for operands of up to 4 billion.
const EXACT_DECIMALS_MIN: usize = 6;

/// It also leaves this many decimal places after those of the currency.
const GUARD_DIGITS_MIN: usize = 4;

/// Thousands separators that are never a decimal separator.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{A0}', '\u{202F}', '\u{2009}', '\'', '’'];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    Point,
    Comma,
}

pub struct AmountParser {
    currency: Currency,
    /// `None` decides for each amount from its own text.
    separator: Option<DecimalSeparator>,
    /// The separators that are ambiguous before three digits, although `separator` is set.
    ambiguous_separators: &'static [char],
}

impl AmountParser {
    pub fn new(currency: Currency, separator: Option<DecimalSeparator>) -> Self {
        Self { currency, separator, ambiguous_separators: &[] }
    }

    /// Returns a parser for a decimal point that nobody has stated. It refuses `850,500`, and reads
    /// `850.500` only if that is the asset's own format or an expected total will confirm it.
    pub fn with_implied_point(currency: Currency, has_expected_total: bool) -> Self {
        let ambiguous_separators: &[char] =
            if currency.decimals == 3 || has_expected_total { &[','] } else { &[',', '.'] };
        Self { currency, separator: Some(DecimalSeparator::Point), ambiguous_separators }
    }

    /// Returns an amount in minor units, which may be zero, or the cause of the failure.
    pub fn parse_cell(&self, cell: &str) -> Result<Amount, String> {
        self.parse_text(cell, self.separator)
    }

    /// Parses a cell that a workbook stores as a number, which has no locale.
    pub fn parse_number(&self, cell: &str) -> Result<Amount, String> {
        self.parse_text(cell, Some(DecimalSeparator::Point))
    }

    /// Whether `cell` is an amount exactly as [`Currency::format_amount`] writes it.
    pub fn is_canonical(&self, cell: &str) -> bool {
        (self.currency.parse_amount(cell)).is_ok_and(|it| self.currency.format_amount(it) == cell)
    }

    fn parse_text(
        &self,
        cell: &str,
        separator: Option<DecimalSeparator>,
    ) -> Result<Amount, String> {
        if has_ambiguous_point(cell) {
            return Err("is ambiguous: the point after the currency may mark decimals; \
                        write a 0 before the point, or a space instead of it"
                .into());
        }
        let (text, _) = split_label(cell);
        match &*text {
            "" => return Err("is empty".into()),
            // An accounting format shows zero as a dash.
            "-" | "–" | "—" => return Ok(0),
            _ if text.contains(char::REPLACEMENT_CHARACTER) => return Err(ENCODING_CAUSE.into()),
            _ if is_error_value(&text) => return Err(ERROR_VALUE_CAUSE.into()),
            _ if is_scientific_notation(&text) => return Err(SCIENTIFIC_NOTATION_CAUSE.into()),
            _ => {}
        }
        let magnitude = text.trim_start_matches(['-', '−', '(']).trim_end_matches(['-', ')']);
        if magnitude.len() == text.len() {
            return self.parse_magnitude(text.strip_prefix('+').unwrap_or(&text), separator);
        }
        // A difference of equal numbers may have a negative error.
        let zero = self.parse_magnitude(magnitude, separator).ok().filter(|&amount| amount == 0);
        zero.ok_or_else(|| AmountError::Negative.to_string())
    }

    fn parse_magnitude(
        &self,
        text: &str,
        separator: Option<DecimalSeparator>,
    ) -> Result<Amount, String> {
        if text.contains(self.ambiguous_separators) {
            infer_separator(text)?;
        }
        let (decimal, group) = match separator.map_or_else(|| infer_separator(text), Ok)? {
            DecimalSeparator::Point => ('.', ','),
            DecimalSeparator::Comma => (',', '.'),
        };
        let (integer, fraction) = text.split_once(decimal).unwrap_or((text, ""));
        let mut plain = join_groups(integer, group)?;
        let (fraction, carry) = self.round_float_error(&plain, fraction).unwrap_or((fraction, 0));
        plain.extend([".", fraction]);
        Ok(self.currency.parse_amount(&plain).map_err(|error| error.to_string())? + carry)
    }

    /// If the digits past the currency's are only floating-point error, as in 50.100000000000364,
    /// returns `fraction` without them, and the minor units to add.
    fn round_float_error<'a>(&self, integer: &str, fraction: &'a str) -> Option<(&'a str, Amount)> {
        let decimals = usize::from(self.currency.decimals);
        let (kept, rest) = fraction.split_at_checked(decimals)?;
        let guard =
            rest.get(..EXACT_DECIMALS_MIN.saturating_sub(decimals).max(GUARD_DIGITS_MIN))?;
        let digits = integer.bytes().chain(fraction.trim_end_matches('0').bytes());
        let digit_count = digits.skip_while(|&digit| digit == b'0').count();
        let is_error =
            digit_count >= FLOAT_ERROR_DIGITS_MIN && rest.bytes().all(|it| it.is_ascii_digit());
        let carry =
            [b'0', b'9'].iter().position(|&fill| guard.bytes().all(|digit| digit == fill))?;
        is_error.then_some((kept, carry as Amount))
    }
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
    PATTERN.is_match(&normalize_appearance(&split_label(cell).0)) && !is_date(cell)
}

/// Returns the most decimal places that an author writes in an asset with `decimals`. Cents are
/// common even if the asset has none.
pub fn get_written_decimals(decimals: u8) -> usize {
    decimals.max(2).into()
}

/// Whether `cell` resembles an amount and has two decimal places, or up to the `decimals` of its
/// asset, unlike a count or a year.
pub fn has_cents(cell: &str, decimals: u8) -> bool {
    let digit_counts = 2..=get_written_decimals(decimals);
    let count_digits = |text: &str| text.bytes().filter(u8::is_ascii_digit).count();
    cell.rsplit_once(['.', ','])
        .is_some_and(|(_, fraction)| digit_counts.contains(&count_digits(fraction)))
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
    if integer.contains(separator) && integer.contains(GROUP_SEPARATORS) {
        return Err("has two kinds of thousands separator; if one of them marks decimals, \
                    name it with --decimal-separator");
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
            "USD 1234.50",
            "$1,234.50 USD",
            "R$ 1.234,50",
            "Fr. 1'234.50",
            "1 234,50 zł",
            "1.234,50 kr.",
            "1234.5000000000364",
            "1234,49999999996",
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
            ("#REF!", "error value"),
            ("\u{FFFD}5.00", "Windows-1252"),
            ("1012.505", "decimal places"),
            ("12.5000001", "decimal places"),
            ("333.333333333333", "decimal places"),
            ("12.5000100000001", "decimal places"),
            ("5 k", "not a plain decimal"),
            ("R100", "not a plain decimal"),
            ("$5 EUR", "not a plain decimal"),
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
        let point = create_parser(Some(DecimalSeparator::Point));
        let comma = create_parser(Some(DecimalSeparator::Comma));
        assert_eq!(point.parse_cell("1,230"), Ok(123_000));
        assert_eq!(comma.parse_cell("1,230"), Ok(123));
        assert!(point.parse_cell("12,50").is_err());
        assert!(comma.parse_cell("1,234.50").is_err());
    }

    #[test]
    fn a_point_after_a_currency_is_refused_if_it_has_two_readings() {
        for cell in ["USD.50", "usd.5", "+USD.50", "RM.50", "R.50", "zł.50", "₹.500", "€.50"] {
            let result = create_parser(None).parse_cell(cell);
            assert!(result.as_ref().is_err_and(|it| it.contains("ambiguous")), "{cell} {result:?}");
            assert!(resembles_amount(cell), "{cell}");
        }
        let cases = [
            ("$.50", 50),
            ("R$.50", 50),
            ("USD0.50", 50),
            (".50 USD", 50),
            ("Rs.50", 5000),
            ("USD. 50", 5000),
            ("INR.1,250.50", 125_050),
        ];
        for (cell, expected) in cases {
            assert_eq!(create_parser(None).parse_cell(cell), Ok(expected), "{cell}");
        }
    }

    #[test]
    fn a_second_kind_of_group_separator_is_refused() {
        for (cell, separator) in
            [("1 250,500", DecimalSeparator::Point), ("1'250.500", DecimalSeparator::Comma)]
        {
            let message = create_parser(Some(separator)).parse_cell(cell).unwrap_err();
            assert!(message.contains("--decimal-separator"), "{cell:?} {message}");
        }
    }

    #[test]
    fn reads_every_spelling_of_zero() {
        for cell in ["0", "0,00", "-", "$ -", "- €", "-0.00", "-0.000000000000454747350886464"] {
            assert_eq!(create_parser(None).parse_cell(cell), Ok(0), "{cell:?}");
        }
    }

    #[test]
    fn every_difference_of_two_amounts_is_exact() {
        for gross in (1..400_000_000_000_u64).step_by(9_999_991) {
            let net = gross.min(gross % 100_003);
            let number = gross as f64 / 100.0 - (gross - net) as f64 / 100.0;
            let text = crate::sheet::format_stored_number(number);
            assert_eq!(create_parser(None).parse_number(&text), Ok(net), "{gross} {text}");
        }
    }
}
