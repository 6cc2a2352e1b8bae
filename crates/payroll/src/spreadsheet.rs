//! Recognizes what spreadsheets do to a cell, and writes text that they will not evaluate.

use std::io::Write;
use std::sync::LazyLock;

pub use bursa_client::{format_csv_cell, strip_leading_escape};
use bursa_protocol::{EXTERNAL_ID_BYTES_MAX, is_padding};
use compact_str::CompactString;
use regex::Regex;

use crate::currency_label::CurrencyLabel;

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

/// Words that do not limit a total to a part of the file, as the name of a department does.
const GRAND_TOTAL_WORDS: [&str; 7] =
    ["grand", "net", "pay", "payroll", "amount", "rows", "employees"];

/// Returns a writer that quotes nothing, so all text of users must pass [`format_csv_cell`].
pub fn create_csv_writer<W: Write>(output: W) -> csv::Writer<W> {
    csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Never).from_writer(output)
}

pub(crate) fn trim_cell(cell: &str) -> &str {
    cell.trim_matches(is_padding)
}

pub(crate) const SCIENTIFIC_NOTATION_CAUSE: &str = "is in scientific notation, so a spreadsheet \
    has probably dropped digits; format the column as text and enter the value again";

pub(crate) const ENCODING_CAUSE: &str = "is not valid UTF-8, so the file has another encoding such as Windows-1252; save it as CSV UTF-8";

pub(crate) const ERROR_VALUE_CAUSE: &str = "is a spreadsheet's error value";

pub(crate) fn is_error_value(cell: &str) -> bool {
    cell == "#N/A" || (cell.starts_with('#') && cell.ends_with(['!', '?']))
}

pub(crate) fn has_digit(text: &str) -> bool {
    text.bytes().any(|byte| byte.is_ascii_digit())
}

pub(crate) fn has_nonzero_digit(text: &str) -> bool {
    text.bytes().any(|byte| matches!(byte, b'1'..=b'9'))
}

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
        Err(ENCODING_CAUSE)
    } else if cell.contains(char::is_control) {
        Err("contains a line break or another control character")
    } else if is_scientific_notation(cell) {
        Err(SCIENTIFIC_NOTATION_CAUSE)
    } else if is_error_value(cell) {
        Err(ERROR_VALUE_CAUSE)
    } else {
        Ok(())
    }
}

/// Removes the white space, also that which an escaping apostrophe precedes.
pub(crate) fn normalize_external_id(cell: &str) -> &str {
    trim_cell(strip_leading_escape(trim_cell(cell)))
}

pub(crate) fn parse_external_id(cell: &str) -> Result<CompactString, String> {
    let external_id = normalize_external_id(cell);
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

/// Whether every word of `text` fits the total of a whole file, unlike those of `Total Sales`.
pub(crate) fn fits_grand_total(text: &str) -> bool {
    let labels =
        TOTAL_LABELS.iter().filter(|&&label| label != "subtotal").chain(&GRAND_TOTAL_WORDS);
    split_words(text).all(|word| {
        labels.clone().any(|label| label.eq_ignore_ascii_case(word))
            || CurrencyLabel::parse(word).is_some()
    })
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty())
}

/// Returns how many digits of the number `id` a spreadsheet may have replaced with zeros.
pub(crate) fn count_rounded_digits(id: &str) -> usize {
    let digits = id.trim_start_matches('0');
    let excess = digits.get(NUMBER_DIGITS_MAX..).unwrap_or_default();
    let is_rounded = excess.bytes().all(|digit| digit == b'0')
        && digits.bytes().all(|digit| digit.is_ascii_digit());
    if is_rounded { excess.len() } else { 0 }
}

/// Whether `cell` introduces a value, as `Date:` and `Approved by` do.
pub(crate) fn is_caption(cell: &str) -> bool {
    cell.ends_with(':') || cell.split([' ', ':']).any(|word| word.eq_ignore_ascii_case("by"))
}

pub(crate) fn is_year(text: &str) -> bool {
    text.len() == 4 && text.parse().is_ok_and(|year: u16| (2020..2100).contains(&year))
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
    use bursa_client::unescape_cell;
    use proptest::prelude::*;

    use super::*;

    fn read_cells(text: &str, delimiter: u8) -> Vec<String> {
        let mut builder = csv::ReaderBuilder::new();
        builder.has_headers(false).flexible(true).delimiter(delimiter);
        let records = builder.from_reader(text.as_bytes()).into_records();
        records
            .flat_map(|record| Vec::from_iter(record.unwrap().iter().map(String::from)))
            .collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn escaped_text_is_not_a_formula_and_round_trips(
            texts in prop::array::uniform2("['\"=+@ \t\r\n\0\u{1}\u{85};,a-]{0,6}"),
        ) {
            let [first, second] = texts.each_ref().map(|text| format_csv_cell(text));
            let rows = format!("{first},1,{second}\n{second},2,{first}\n");
            for cell in b",;\t".iter().flat_map(|&delimiter| read_cells(&rows, delimiter)) {
                let content = cell.trim_start_matches(|it: char| it.is_control() || it == ' ');
                prop_assert!(!content.starts_with(['=', '+', '-', '@']), "{cell:?} in {rows:?}");
            }
            let cells = read_cells(&rows, b',');
            prop_assert_eq!(cells.len(), 6);
            prop_assert_eq!([0, 2].map(|index| unescape_cell(&cells[index]).into_owned()), texts);
        }
    }
}
