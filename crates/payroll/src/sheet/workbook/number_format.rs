//! The text that a number format shows for a value.

use std::sync::LazyLock;

use regex::{Captures, Regex};
use ssfmt::ast::{Color, FormatPart, NamedColor, Section};
use ssfmt::{DateSystem, FormatOptions};

use crate::spreadsheet::{NUMBER_DIGITS_MAX, compile_pattern};

const NUMBER_LIMIT: f64 = 10_u64.pow(NUMBER_DIGITS_MAX as u32) as f64;

/// Excel's limit.
const CODE_CHARS_MAX: usize = 255;

/// Private-use characters that stand for the stored value and for a literal slash.
const VALUE_MARKER: &str = "\u{E000}";
const SLASH_MARKER: &str = "\u{E001}";

pub enum NumberFormat {
    /// Shows a value as it is stored.
    General,
    Date,
    Custom(ssfmt::NumberFormat),
    Unsupported,
}

impl NumberFormat {
    pub fn parse(code: &str) -> Self {
        if code.is_empty() || code == "@" || code.eq_ignore_ascii_case("general") {
            return Self::General;
        }
        if code.chars().count() > CODE_CHARS_MAX {
            return Self::Unsupported;
        }
        match ssfmt::NumberFormat::parse(&rewrite_code(code)) {
            Ok(format) if format.is_date_format() => Self::Date,
            Ok(format) if format.sections().iter().any(is_unsupported) => Self::Unsupported,
            Ok(format) => Self::Custom(format),
            Err(_) => Self::Unsupported,
        }
    }

    /// For an id that the workbook does not define. `ssfmt` omits those that vary by locale.
    pub fn from_builtin_id(id: u32) -> Self {
        match id {
            5 | 6 | 42 => Self::parse("$#,##0"),
            7 | 8 | 44 => Self::parse("$#,##0.00"),
            41 => Self::parse("#,##0"),
            43 => Self::parse("#,##0.00"),
            27..=36 | 50..=58 => Self::Date,
            _ => ssfmt::format_code_from_id(id).map_or(Self::Unsupported, Self::parse),
        }
    }

    /// Returns `None` if the format shows the stored value.
    pub fn format_number(&self, number: f64, stored_text: &str) -> Option<String> {
        let Self::Custom(format) = self else { return None };
        // The stored text of a longer number is scientific, since its last digits are lost.
        (number.abs() < NUMBER_LIMIT).then(|| {
            replace_markers(&format.format(number, &FormatOptions::default()), stored_text)
        })
    }

    /// Returns `None` if the format has no section for text.
    pub fn format_text(&self, text: &str) -> Option<String> {
        let parts = &self.get_text_section()?.parts;
        let format_part = |part| match part {
            &FormatPart::TextPlaceholder => text,
            FormatPart::Literal(literal) | FormatPart::EscapedLiteral(literal) => literal,
            _ => "",
        };
        Some(replace_markers(&String::from_iter(parts.iter().map(format_part)), text))
    }

    /// Returns the locale id of the format's currency symbol, such as 0x409 for `[$$-409]`.
    pub fn get_currency_locale(&self) -> Option<u32> {
        let Self::Custom(format) = self else { return None };
        format.sections().first()?.parts.iter().find_map(|part| match part {
            FormatPart::Locale(locale) if locale.currency.is_some() => locale.lcid,
            _ => None,
        })
    }

    /// Returns the palette indexes of the colors in which a positive number may be shown.
    pub fn get_color_indexes(&self) -> Vec<usize> {
        let Self::Custom(format) = self else { return Vec::new() };
        let section_count = if format.has_condition() { 3 } else { 1 };
        let sections = format.sections().iter().take(section_count);
        sections.filter_map(|section| section.color).map(get_palette_index).collect()
    }

    /// Returns the palette index of the color of the section for text.
    pub fn get_text_color_index(&self) -> Option<usize> {
        self.get_text_section()?.color.map(get_palette_index)
    }

    fn get_text_section(&self) -> Option<&Section> {
        let Self::Custom(format) = self else { return None };
        let sections = format.sections();
        sections.last().filter(|last| sections.len() == 4 || last.has_text_placeholder())
    }
}

fn get_palette_index(color: Color) -> usize {
    match color {
        Color::Named(NamedColor::Black) => 0,
        Color::Named(NamedColor::White) => 1,
        Color::Named(NamedColor::Red) => 2,
        Color::Named(NamedColor::Green) => 3,
        Color::Named(NamedColor::Blue) => 4,
        Color::Named(NamedColor::Yellow) => 5,
        Color::Named(NamedColor::Magenta) => 6,
        Color::Named(NamedColor::Cyan) => 7,
        Color::Indexed(number) => usize::from(number) + 7,
    }
}

/// `ssfmt` and LibreOffice disagree on fractions, and on formats with several decimal points.
fn is_unsupported(section: &Section) -> bool {
    let parts = || section.parts.iter();
    parts().any(|part| matches!(part, FormatPart::Fraction { .. }))
        || parts().filter(|&part| *part == FormatPart::DecimalPoint).count() > 1
}

/// Avoids three errors of `ssfmt`: it reads an empty section as `General`, moves the text before
/// `General` behind the number, and reads a quoted slash as a fraction.
fn rewrite_code(code: &str) -> String {
    static TOKEN: LazyLock<Regex> =
        LazyLock::new(|| compile_pattern(r#""[^"]*"|\\.|;|(?i-u:general)"#));
    let code = TOKEN.replace_all(code, |captures: &Captures| match &captures[0] {
        ";" => "_ ;".into(),
        literal if literal.starts_with(['"', '\\']) => literal.replace('/', SLASH_MARKER),
        _ => format!("\"{VALUE_MARKER}\""),
    });
    format!("{code}_ ")
}

fn replace_markers(text: &str, stored_text: &str) -> String {
    text.replace(SLASH_MARKER, "/").replace(VALUE_MARKER, stored_text)
}

/// Returns the 15 digits of `number` that a spreadsheet keeps, with a decimal point.
pub fn format_stored_number(number: f64) -> String {
    let text = number.to_string();
    if text.len() <= NUMBER_DIGITS_MAX {
        return text;
    }
    let scientific = format!("{number:.*e}", NUMBER_DIGITS_MAX - 1);
    if number.abs() >= NUMBER_LIMIT {
        return scientific.replace('e', "E+");
    }
    scientific.parse::<f64>().expect("a formatted float parses").to_string()
}

/// Every date gets one form, which the checks of a CSV file recognize.
pub fn format_date(serial_number: f64, date_system: DateSystem) -> String {
    let code = if serial_number < 1.0 { "hh:mm" } else { "yyyy-mm-dd" };
    let options = FormatOptions { date_system, ..FormatOptions::default() };
    ssfmt::format(serial_number, code, &options).expect("the code is a valid constant")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn no_code_panics(
            code in r#"([0#?.,%;@_*/\\" eEé€-]|\[\$€-4\]|\[>1\]|\[|\]|E\+|General|0{20}){1,12}"#,
            number in prop_oneof![-1e4..1e4, -1e16..1e16, prop::num::f64::NORMAL, Just(0.0)],
        ) {
            let (format, stored_text) = (NumberFormat::parse(&code), format_stored_number(number));
            let shown_texts = [format.format_number(number, &stored_text), format.format_text("é")];
            prop_assert!(shown_texts.iter().flatten().all(|text| !text.contains(VALUE_MARKER)));
            prop_assert!(!format_date(number, DateSystem::Date1900).contains(VALUE_MARKER));
        }
    }
}
