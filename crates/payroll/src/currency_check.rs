//! Refuses a file whose columns name more than one currency. The ledger has only one.

use crate::Problem;
use crate::amount::{CURRENCY_SYMBOLS, find_currency_symbol};
use crate::normalize::normalize_appearance;
use crate::sheet::{Sheet, SheetRow};

const COLUMN_WORDS: [&str; 10] = [
    "currency", "ccy", "cur", "curr", "währung", "waehrung", "devise", "moneda", "moeda", "valuta",
];

/// Codes that mark a column beside the amount as a currency column, whatever its name.
const CODES: [&str; 40] = [
    "AED", "ARS", "AUD", "BRL", "CAD", "CHF", "CLP", "CNY", "COP", "CZK", "DKK", "EGP", "EUR",
    "GBP", "HKD", "HUF", "IDR", "ILS", "INR", "JPY", "KES", "KRW", "MXN", "MYR", "NGN", "NOK",
    "NZD", "PHP", "PKR", "PLN", "RON", "RUB", "SAR", "SEK", "SGD", "THB", "TRY", "USD", "VND",
    "ZAR",
];

const SYMBOLS_BY_CODE: [(&str, char); 6] =
    [("USD", '$'), ("EUR", '€'), ("GBP", '£'), ("JPY", '¥'), ("CNY", '¥'), ("INR", '₹')];

pub struct CurrencyCheck {
    amount_column: usize,
    columns: Vec<CurrencyColumn>,
}

struct CurrencyColumn {
    index: usize,
    /// Otherwise only the cells that hold a known code or symbol count.
    is_named: bool,
    /// The first value, and its line.
    first: Option<(String, u64)>,
}

impl CurrencyCheck {
    pub fn new(sheet: &Sheet, amount_column: usize, used_columns: &[usize]) -> Self {
        let create_column = |(index, name): (usize, &String)| {
            let mut words = name.split(|character: char| !character.is_alphabetic());
            let is_named = words.any(|word| COLUMN_WORDS.contains(&word) || word == "currencycode");
            let is_adjacent = index.abs_diff(amount_column) == 1 && !used_columns.contains(&index);
            (is_named || is_adjacent).then_some(CurrencyColumn { index, is_named, first: None })
        };
        let columns = sheet.get_column_names().iter().enumerate().filter_map(create_column);
        let columns = columns.filter(|column| column.index != amount_column).collect();
        Self { amount_column, columns }
    }

    pub fn check_row(&mut self, row: &SheetRow) -> Option<Problem> {
        let amount = row.get_cell(self.amount_column);
        self.columns.iter_mut().find_map(|column| {
            let value = row.get_cell(column.index);
            let cause = column.check_value(value, amount, row.line)?;
            let cause = format!("{cause}, and the ledger has one currency");
            Some(Problem::for_cell(row.line, "currency", value, cause))
        })
    }
}

impl CurrencyColumn {
    fn check_value(&mut self, value: &str, amount: &str, line: u64) -> Option<String> {
        let is_known = value.len() <= 3
            && (CODES.iter().any(|code| code.eq_ignore_ascii_case(value))
                || value.parse().is_ok_and(|symbol| CURRENCY_SYMBOLS.contains(&symbol)));
        // A number is a rate or an amount in another currency, not the name of one.
        if !is_known && (!self.is_named || value.contains(|c: char| c.is_ascii_digit())) {
            return None;
        }
        let (first, first_line) = self.first.get_or_insert_with(|| (value.into(), line));
        if !normalize_appearance(first).eq_ignore_ascii_case(&normalize_appearance(value)) {
            return Some(format!("differs from {first:?} on line {first_line}"));
        }
        let (_, symbol) =
            SYMBOLS_BY_CODE.iter().find(|(code, _)| code.eq_ignore_ascii_case(value))?;
        (find_currency_symbol(amount)? != *symbol).then(|| format!("contradicts amount {amount:?}"))
    }
}
