//! Refuses a file that names more than one currency, or another one than the payer's asset.

use bursa_protocol::{Asset, DEFAULT_ASSET_CODE};

use crate::columns::AMOUNT_WORDS;
use crate::currency_label::{CURRENCY_SYMBOLS, CurrencyLabel, split_label};
use crate::normalize::normalize_appearance;
use crate::sheet::{Sheet, SheetRow, is_currency_column, is_payee_name_column, is_text_column};
use crate::spreadsheet::{ENCODING_CAUSE, has_digit};
use crate::{FileOptions, Problem};

/// These name a unit wherever they stand in a note. The `AMBIGUOUS_` ones are also names or numerals.
const MINOR_UNITS: [&str; 7] =
    ["cents", "centimes", "centavos", "pennies", "paise", "eurocent", "eurocents"];
const AMBIGUOUS_MINOR_UNITS: [&str; 5] = ["cent", "ct", "pence", "minor", "fils"];
const MULTIPLES: [&str; 3] = ["thousands", "millions", "000s"];
const AMBIGUOUS_MULTIPLES: [&str; 3] = ["thousand", "million", "000"];

pub struct CurrencyCheck<'a> {
    payer_asset: PayerAsset<'a>,
    amount_column: usize,
    /// As in `Amount (EUR)`.
    header_label: Option<CurrencyLabel>,
    /// The first label of an amount, and its line.
    first_label: Option<(CurrencyLabel, u64)>,
    /// The first locale id that a number format gives an ambiguous label, and its line.
    first_locale: Option<(u32, u64)>,
    columns: Vec<CurrencyColumn>,
}

#[derive(Clone, Copy)]
struct PayerAsset<'a> {
    code: &'a str,
    /// All assets of the ledger.
    assets: &'a [Asset],
    decimals: u8,
}

struct CurrencyColumn {
    index: usize,
    /// Otherwise only the cells that hold a known label count.
    is_named: bool,
    /// A name such as `RON` is no currency by itself.
    is_free_text: bool,
    first: Option<FirstValue>,
}

struct FirstValue {
    text: String,
    label: Option<CurrencyLabel>,
    line: u64,
}

impl<'a> CurrencyCheck<'a> {
    pub fn new(
        sheet: &Sheet,
        amount_column: usize,
        used_columns: &[usize],
        options: &FileOptions<'a>,
    ) -> Self {
        let create_column = |(index, name): (usize, &String)| {
            let is_named = is_currency_column(name);
            let is_adjacent = index.abs_diff(amount_column) == 1 && !used_columns.contains(&index);
            let is_free_text = !is_named && (is_text_column(name) || is_payee_name_column(name));
            (is_named || is_adjacent).then_some(CurrencyColumn {
                index,
                is_named,
                is_free_text,
                first: None,
            })
        };
        let names = sheet.get_column_names();
        let columns = names.iter().enumerate().filter_map(create_column);
        let columns = columns.filter(|column| column.index != amount_column).collect();
        let mut labels = split_words(&names[amount_column]).filter_map(CurrencyLabel::parse);
        Self {
            payer_asset: PayerAsset {
                code: options.asset_code,
                assets: options.assets,
                decimals: options.currency.decimals,
            },
            amount_column,
            header_label: labels.next_back(),
            first_label: None,
            first_locale: None,
            columns,
        }
    }

    pub fn is_own_code(&self, text: &str) -> bool {
        text.eq_ignore_ascii_case(self.payer_asset.code)
    }

    pub fn check_header(&self, sheet: &Sheet) -> Option<Problem> {
        let name = &sheet.get_column_names()[self.amount_column];
        let mut words = split_words(name).flat_map(|word| {
            let rest = strip_amount_words(word);
            // As in `amountInCents`, but `Amount (INR)` keeps its code.
            let unit = rest.strip_prefix("in").filter(|unit| rest != word && unit.len() >= 3);
            [word, rest, unit.map_or(rest, |unit| unit.strip_suffix("units").unwrap_or(unit))]
        });
        let cause = words.find_map(|word| self.payer_asset.check_unit(word.trim_matches('\'')))?;
        Some(Problem::for_cell(sheet.get_header_line(), "the header", name, cause))
    }

    /// Finds a title or a note such as `Amounts in JPY`. Only its capitals set a code apart from a
    /// word.
    pub fn check_note(&self, row: &SheetRow) -> Option<Problem> {
        self.check_row_words(row, |word| {
            !word.contains(char::is_lowercase) && !is_common_word(word)
        })
    }

    /// The label of a grand total has no names, so its currency counts in any spelling.
    pub fn check_total(&self, row: &SheetRow, is_grand_total: bool) -> Option<Problem> {
        let amount = row.get_shown_cell(self.amount_column);
        let label = split_label(amount).1;
        match label.and_then(|label| self.payer_asset.check_text(label.text)) {
            Some(cause) => Some(Problem::for_cell(row.line, "the total", amount, cause)),
            None if is_grand_total => {
                self.check_row_words(row, |word| !word.eq_ignore_ascii_case("all"))
            }
            None => self.check_note(row),
        }
    }

    fn check_row_words(&self, row: &SheetRow, is_checked: fn(&&str) -> bool) -> Option<Problem> {
        let asset = self.payer_asset;
        let words = row.get_values().flat_map(|(_, value)| asset.split_text(value));
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        let cause = (asset.check_words(words.iter().copied().filter(is_checked)))
            .or_else(|| list_announced_units(&words).find_map(|word| asset.check_unit(word)))?;
        let advice = format!("if the amounts are in that asset, pass --skip-line {}", row.line);
        Some(Problem::for_line(row.line, format!("the row {cause}; {advice}")))
    }

    pub fn check_row(&mut self, row: &SheetRow) -> Option<Problem> {
        let create_problem = |name, value, cause| {
            Problem::for_cell(
                row.line,
                name,
                value,
                format!("{cause}, and a payroll has one currency"),
            )
        };
        let amount = row.get_shown_cell(self.amount_column);
        let label = split_label(amount).1;
        if let Some(cause) = label.and_then(|label| {
            (self.payer_asset.check_label(label))
                .or_else(|| self.check_label(label, row.line))
                .or_else(|| self.check_locale(label, row))
        }) {
            return Some(create_problem("amount", amount, cause));
        }
        self.columns.iter_mut().find_map(|column| {
            let value = row.get_cell(column.index);
            // All the symbols of another encoding are decoded to the same character.
            if value == "\u{FFFD}" {
                return Some(Problem::for_cell(row.line, "currency", value, ENCODING_CAUSE));
            }
            let cause = (column.check_asset(value, self.payer_asset))
                .or_else(|| column.check_value(value, label.or(self.header_label), row.line))?;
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

impl PayerAsset<'_> {
    /// A label must fit the code. Without a code, it must at least fit no other asset.
    fn check_label(self, label: CurrencyLabel) -> Option<String> {
        let is_foreign = match self.code {
            DEFAULT_ASSET_CODE => self.assets.iter().any(|asset| label.may_stand_for(&asset.code)),
            code => !label.may_stand_for(code),
        };
        is_foreign.then(|| self.describe_mismatch(label.text))
    }

    /// Accepts any text that is neither a label nor the code of an asset.
    fn check_text(self, text: &str) -> Option<String> {
        if text.eq_ignore_ascii_case(self.code) {
            None
        } else if self.assets.iter().any(|asset| asset.code.eq_ignore_ascii_case(text)) {
            Some(self.describe_mismatch(text))
        } else {
            self.check_label(CurrencyLabel::parse(text)?)
        }
    }

    /// Checks a word that stands where the unit of the amounts is expected.
    fn check_unit(self, word: &str) -> Option<String> {
        if word.eq_ignore_ascii_case(self.code) {
            return None;
        }
        // Without decimals, the asset's major unit can be the cent.
        let is_minor_unit =
            is_one_of(word, &MINOR_UNITS) || is_one_of(word, &AMBIGUOUS_MINOR_UNITS);
        let is_multiple_of_code = (word.strip_prefix(['k', 'K', 't', 'T']))
            .is_some_and(|code| code.eq_ignore_ascii_case(self.code));
        if is_minor_unit && self.decimals > 0
            || is_multiple_of_code
            || is_one_of(word, &MULTIPLES)
            || is_one_of(word, &AMBIGUOUS_MULTIPLES)
        {
            return Some(format!("names the unit {word:?}, but amounts are read in major units"));
        }
        self.check_text(word).or_else(|| self.check_label(CurrencyLabel::parse_name(word)?))
    }

    /// Splits `text` at spaces and punctuation, except within an asset's code such as `EUR-B`.
    fn split_text(self, text: &str) -> impl Iterator<Item = &str> {
        const JOINERS: [char; 3] = ['_', '-', '.'];
        let is_separator = |c: char| {
            !(c.is_alphanumeric() || CURRENCY_SYMBOLS.contains(&c) || JOINERS.contains(&c))
        };
        text.split(is_separator).flat_map(move |word| {
            let word = word.trim_matches(JOINERS);
            let is_code = word.eq_ignore_ascii_case(self.code)
                || self.assets.iter().any(|asset| asset.code.eq_ignore_ascii_case(word));
            word.split(move |c| !is_code && JOINERS.contains(&c))
        })
    }

    fn check_words<'w>(self, mut words: impl Iterator<Item = &'w str>) -> Option<String> {
        words.find_map(|word| self.check_text(word))
    }

    fn describe_mismatch(self, text: &str) -> String {
        format!("names {text:.40}, but the payer's asset is {}", self.code)
    }
}

impl CurrencyColumn {
    fn check_asset(&self, value: &str, asset: PayerAsset) -> Option<String> {
        let is_checked = self.first.as_ref().is_some_and(|first| first.text == value);
        if is_checked || self.is_free_text || (!self.is_named && is_common_word(value)) {
            return None;
        }
        // A name such as `Yen` does not show that the file is in the payer's asset.
        let is_unknown_name = self.is_named
            && asset.code != DEFAULT_ASSET_CODE
            && value.contains(char::is_alphabetic)
            && !value.eq_ignore_ascii_case(asset.code)
            && CurrencyLabel::parse(value).is_none();
        asset.check_text(value).or_else(|| is_unknown_name.then(|| asset.describe_mismatch(value)))
    }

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

/// Returns the words of a header that could name a currency.
fn split_words(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    text.split(['_', ' ', '(', ')', '[', ']', ',', ':', '/']).filter(|word| !is_common_word(word))
}

/// Returns the rest of a header's word such as `netpayjpy`, or else the word itself.
fn strip_amount_words(word: &str) -> &str {
    let mut rests = AMOUNT_WORDS.iter().filter_map(|amount_word| {
        word.strip_prefix(amount_word).or_else(|| word.strip_suffix(amount_word))
    });
    // A shorter label would match the end of many ordinary words.
    rests.find(|rest| rest.len() >= 3 && !is_common_word(rest)).map_or(word, strip_amount_words)
}

/// Returns the words that a note gives as the unit, as in `in Japanese yen` or `Currency: jpy`.
fn list_announced_units<'w>(words: &[&'w str]) -> impl Iterator<Item = &'w str> {
    let starts = (0..words.len())
        .filter(|&index| is_one_of(words[index], &["in", "currency", "unit", "units", "are"]));
    let is_unit = |word: &&&str| is_one_of(word, &MINOR_UNITS) || is_one_of(word, &MULTIPLES);
    let units = starts.flat_map(|index| words[index + 1..].iter().take(2));
    let units = units.chain(words.iter().filter(is_unit));
    // `in Ron's team` names no currency.
    let is_name =
        |word: &str| word.starts_with(char::is_uppercase) && CurrencyLabel::parse(word).is_some();
    units.copied().filter(move |word| !is_common_word(word) && !is_name(word))
}

fn is_one_of(text: &str, words: &[&str]) -> bool {
    words.iter().any(|word| word.eq_ignore_ascii_case(text))
}

/// Whether a label is more likely a name, a country or a grade where no currency is expected.
fn is_common_word(text: &str) -> bool {
    const WORDS: [&str; 14] =
        ["all", "bob", "cup", "fr", "ft", "lei", "mad", "pen", "r", "rm", "rs", "sos", "tl", "top"];
    is_one_of(text, &WORDS)
}
