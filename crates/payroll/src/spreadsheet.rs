//! Recognizes what spreadsheets do to a cell, and writes text that they will not evaluate.

use std::borrow::Cow;
use std::sync::LazyLock;

use bursa_protocol::EXTERNAL_ID_BYTES_MAX;
use regex::Regex;

const FORMULA_PREFIXES: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

/// The digits of a number that a spreadsheet keeps.
pub(crate) const NUMBER_DIGITS_MAX: usize = 15;

const TOTAL_LABELS: [&str; 14] = [
    "total",
    "totals",
    "grand total",
    "subtotal",
    "sum",
    "summe",
    "gesamt",
    "gesamtsumme",
    "totaal",
    "totale",
    "somme",
    "suma",
    "合计",
    "合計",
];

/// Those of the labels that are nobody's name, and so mark a total also beside other words.
const TOTAL_WORDS: [&str; 5] = ["total", "totals", "subtotal", "summe", "gesamt"];

pub(crate) fn trim_cell(cell: &str) -> &str {
    cell.trim_matches(|character: char| {
        character.is_whitespace() || matches!(character, '\u{200B}' | '\u{FEFF}' | '\u{1A}')
    })
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
pub fn escape_cell(text: &str) -> Cow<'_, str> {
    if needs_escape(text) { format!("'{text}").into() } else { text.into() }
}

/// Reverses [`escape_cell`], so that an exported file can be read again.
pub fn unescape_cell(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| needs_escape(text)).unwrap_or(cell)
}

fn needs_escape(text: &str) -> bool {
    text.trim_start_matches(['\'', ' ']).starts_with(FORMULA_PREFIXES)
}

pub(crate) const SCIENTIFIC_NOTATION_CAUSE: &str = "is in scientific notation, so a spreadsheet \
    has probably dropped digits; format the column as text and enter the value again";

pub(crate) fn is_scientific_notation(cell: &str) -> bool {
    static PATTERN: LazyLock<Regex> =
        LazyLock::new(|| compile_pattern(r"^[0-9]+([.,][0-9]+)?[eE][-+][0-9]+$"));
    cell.contains(['e', 'E']) && PATTERN.is_match(cell)
}

pub(crate) fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is a valid constant")
}

/// Checks a cell that identifies something, where any damage would change its meaning.
pub(crate) fn check_identifier(cell: &str) -> Result<(), &'static str> {
    if cell.is_empty() {
        Err("is empty")
    } else if cell.contains(char::REPLACEMENT_CHARACTER) {
        Err("is not valid UTF-8; save the file as CSV UTF-8")
    } else if cell.contains(char::is_control) {
        Err("contains a line break or another control character")
    } else if is_scientific_notation(cell) {
        Err(SCIENTIFIC_NOTATION_CAUSE)
    } else if cell == "#N/A" || (cell.starts_with('#') && cell.ends_with(['!', '?'])) {
        Err("is a spreadsheet's error value")
    } else {
        Ok(())
    }
}

pub(crate) fn parse_external_id(cell: &str) -> Result<String, String> {
    let external_id = unescape_cell(cell);
    check_identifier(external_id)?;
    if external_id.len() > EXTERNAL_ID_BYTES_MAX {
        return Err(format!("is longer than {EXTERNAL_ID_BYTES_MAX} bytes"));
    }
    Ok(external_id.into())
}

/// Matches the numbers whose value depends on the locale or on a cell format.
pub(crate) fn is_formatted_number(text: &str) -> bool {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        let number = "[0-9][0-9.,]*";
        let space = "[ \u{A0}\u{202F}]";
        let unit = "[%$£¥\u{20A0}-\u{20BF}]";
        let forms = [
            format!("[1-9][0-9]{{0,2}}(([.,'’]|{space})[0-9]{{3}})+([.,][0-9]*)?"),
            format!("{unit}{space}?{number}|{number}{space}?{unit}"),
            format!(r"\({number}\)"),
            "[0-9]+(:[0-9]{1,2}){1,2}( [AP]M)?".into(),
        ];
        compile_pattern(&format!("^[-+]?({})$", forms.join("|")))
    });
    PATTERN.is_match(text)
}

/// A total row may sum the account column too, which makes it look like a payment.
pub(crate) fn is_total_label(text: &str) -> bool {
    let is_among =
        |labels: &[&str], text: &str| labels.iter().any(|label| label.eq_ignore_ascii_case(text));
    let label = text.trim_end_matches([':', '.', ' ']);
    let mut words = label.split([' ', ':']);
    let outer_words = [words.next(), words.next_back()];
    is_among(&TOTAL_LABELS, label)
        || outer_words.into_iter().flatten().any(|word| is_among(&TOTAL_WORDS, word))
}

pub(crate) fn is_date(text: &str) -> bool {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        let day = "(0?[1-9]|[12][0-9]|3[01])";
        let year = "(19|20)?[0-9]{2}";
        let month = "(?i-u:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";
        let forms = [
            format!("{year}[-/.]{day}[-/.]{day}"),
            format!("{day}[-/.]{day}[-/.]{year}"),
            format!("{day}[-/ ]{month}([-/ ]{year})?"),
            format!("{month}[-/ ]{year}"),
        ];
        compile_pattern(&format!("^({})$", forms.join("|")))
    });
    text.contains(['-', '/', '.', ' ']) && PATTERN.is_match(text)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn escaped_text_is_not_a_formula_and_round_trips(text in "['=+@ \ta1-]{0,5}") {
            let cell = escape_cell(&text);
            prop_assert!(!cell.trim_start_matches(' ').starts_with(FORMULA_PREFIXES));
            prop_assert_eq!(unescape_cell(&cell), &text);
        }
    }
}
