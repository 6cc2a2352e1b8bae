//! Parses a payroll file. Needs no cluster.

use bursa_client::Currency;
use bursa_protocol::{AccountId, Amount, SUPPLY_MAX, is_system_account};
use foldhash::{HashMap, HashMapExt};

use crate::amount::AmountParser;
use crate::currency_check::CurrencyCheck;
use crate::joined_rows::JoinedRowDetector;
use crate::normalize::normalize_appearance;
use crate::reference::create_row_key;
use crate::sheet::{Column, ColumnKind, Sheet, SheetRow};
use crate::split_amount::SplitDetector;
use crate::spreadsheet::{check_identifier, parse_external_id, unescape_cell};
use crate::{DecimalSeparator, Problem};

const REFERENCE: &str = "reference";
const ACCOUNT: &str = "account";
const EXTERNAL_ID: &str = "external_id";
const AMOUNT: &str = "amount";

const COLUMNS: [Column; 3] = [
    Column { names: &[REFERENCE], kind: ColumnKind::Reference },
    Column { names: &[ACCOUNT, EXTERNAL_ID], kind: ColumnKind::Account },
    Column { names: &[AMOUNT], kind: ColumnKind::Amount },
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub line: u64,
    /// As written in the file.
    pub reference: String,
    /// The normalized reference, unique in the file.
    pub(crate) key: String,
    pub payee: Payee,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payee {
    Account(AccountId),
    ExternalId(String),
    /// The ledger must agree that both name the same account.
    Both(AccountId, String),
}

#[derive(Clone, Copy, Debug)]
pub struct FileOptions<'a> {
    pub currency: Currency,
    /// The worksheet to read, if a workbook has several.
    pub sheet_name: Option<&'a str>,
    /// Accepts an amount that could be joined with the next cell, and ignored cells that only
    /// loosely resemble a payment.
    pub trusts_columns: bool,
    pub decimal_separator: Option<DecimalSeparator>,
    pub expected_row_count: Option<usize>,
    pub expected_total: Option<Amount>,
}

impl Payee {
    pub fn get_account(&self) -> Option<AccountId> {
        match *self {
            Self::Account(account) | Self::Both(account, _) => Some(account),
            Self::ExternalId(_) => None,
        }
    }

    pub fn get_external_id(&self) -> Option<&str> {
        match self {
            Self::ExternalId(external_id) | Self::Both(_, external_id) => Some(external_id),
            Self::Account(_) => None,
        }
    }
}

/// Returns the file's rows, or every problem in it.
pub fn read_rows(bytes: &[u8], options: &FileOptions) -> Result<Vec<Row>, Vec<Problem>> {
    let sheet =
        Sheet::open(bytes, options.sheet_name, &COLUMNS).map_err(|problem| vec![problem])?;
    let mut parser = RowParser::new(&sheet, options);
    let mut rows = Vec::new();
    let mut problems =
        sheet.visit_rows(|row, problems| rows.extend(parser.parse_row(row, problems)));
    problems.extend(find_duplicates(&rows));
    let mut joined_rows = parser.joined_row_detector.find_problems(&rows);
    problems.append(&mut joined_rows.problems);
    if problems.is_empty() {
        problems = check_totals(&rows, options);
    }
    // A matching control total shows that no amount was split, and no row absorbed.
    if !options.trusts_columns && (options.expected_total.is_none() || !problems.is_empty()) {
        problems.append(&mut joined_rows.overridable_problems);
        problems.append(&mut parser.possible_splits);
    }
    problems.sort_by_key(|problem| (problem.line.is_none(), problem.line));
    if problems.is_empty() { Ok(rows) } else { Err(problems) }
}

struct RowParser {
    reference_column: usize,
    account_column: Option<usize>,
    external_id_column: Option<usize>,
    amount_column: usize,
    amounts: AmountParser,
    currency_check: CurrencyCheck,
    split_detector: Option<SplitDetector>,
    possible_splits: Vec<Problem>,
    joined_row_detector: JoinedRowDetector,
}

impl RowParser {
    fn new(sheet: &Sheet, options: &FileOptions) -> Self {
        // With three decimals, most amounts look ambiguous. Commas between cells imply a point.
        let is_point_implied = options.currency.decimals >= 3 && sheet.is_comma_separated();
        let separator =
            options.decimal_separator.or(is_point_implied.then_some(DecimalSeparator::Point));
        let columns = [REFERENCE, ACCOUNT, EXTERNAL_ID, AMOUNT].map(|name| sheet.find_column(name));
        let used_columns = Vec::from_iter(columns.into_iter().flatten());
        let [Some(reference_column), account_column, external_id_column, Some(amount_column)] =
            columns
        else {
            unreachable!("the header has the required columns")
        };
        let mut payee_columns =
            Vec::from_iter(account_column.into_iter().chain(external_id_column));
        payee_columns.sort_unstable();
        Self {
            reference_column,
            account_column,
            external_id_column,
            amount_column,
            amounts: AmountParser::new(options.currency, separator),
            currency_check: CurrencyCheck::new(sheet, amount_column, &used_columns),
            split_detector: SplitDetector::new(sheet, amount_column, &used_columns, options),
            possible_splits: Vec::new(),
            joined_row_detector: JoinedRowDetector::new(
                sheet,
                reference_column,
                payee_columns,
                amount_column,
            ),
        }
    }

    fn parse_row(&mut self, row: &SheetRow, problems: &mut Vec<Problem>) -> Option<Row> {
        let get_cell = |column: Option<usize>| column.map_or("", |column| row.get_cell(column));
        let (line, reference) = (row.line, row.get_cell(self.reference_column));
        let key = create_row_key(reference)
            .map_err(|cause| Problem::for_cell(line, REFERENCE, reference, cause));
        let payee =
            parse_payee(line, get_cell(self.account_column), get_cell(self.external_id_column));
        let cell = row.get_cell(self.amount_column);
        let amount = match row.is_numeric(self.amount_column) {
            true => self.amounts.parse_number(cell),
            false => self.amounts.parse_cell(cell),
        };
        match (key, payee, amount.map_err(|cause| Problem::for_cell(line, AMOUNT, cell, cause))) {
            (Ok(key), Ok(payee), Ok(amount)) => {
                problems.extend(self.currency_check.check_row(row));
                self.joined_row_detector.add_row(row);
                let detector = self.split_detector.as_ref();
                self.possible_splits.extend(detector.and_then(|detector| detector.check_row(row)));
                Some(Row { line, reference: unescape_cell(reference).into(), key, payee, amount })
            }
            (key, payee, amount) => {
                problems.extend([key.err(), payee.err(), amount.err()].into_iter().flatten());
                None
            }
        }
    }
}

fn parse_payee(line: u64, account: &str, external_id: &str) -> Result<Payee, Problem> {
    let get_account =
        || parse_account(account).map_err(|cause| Problem::for_cell(line, ACCOUNT, account, cause));
    let get_external_id = || {
        parse_external_id(external_id)
            .map_err(|cause| Problem::for_cell(line, EXTERNAL_ID, external_id, cause))
    };
    match (account, external_id) {
        ("", "") => Err(Problem::for_line(line, "the row has no account or external_id".into())),
        (_, "") => Ok(Payee::Account(get_account()?)),
        ("", _) => Ok(Payee::ExternalId(get_external_id()?)),
        _ => Ok(Payee::Both(get_account()?, get_external_id()?)),
    }
}

fn parse_account(cell: &str) -> Result<AccountId, &'static str> {
    check_identifier(cell)?;
    // A numeric column may be saved with decimals. Three zeros could be a thousands group.
    let digits = match cell.split_once(['.', ',']) {
        Some((digits, "0" | "00")) => digits,
        _ => cell,
    };
    match digits.strip_prefix('\'').unwrap_or(digits).parse() {
        Ok(account) if is_system_account(account) => Err("is a system account"),
        Ok(account) => Ok(account),
        Err(_) => Err("is not an account id, which has only digits"),
    }
}

fn find_duplicates(rows: &[Row]) -> Vec<Problem> {
    let mut first_lines = HashMap::with_capacity(rows.len());
    let mut problems = Vec::new();
    for row in rows {
        let first_line = *first_lines.entry(normalize_appearance(&row.key)).or_insert(row.line);
        if first_line != row.line {
            let cause = format!("duplicates the reference on line {first_line}");
            problems.push(Problem::for_cell(row.line, REFERENCE, &row.reference, cause));
        }
    }
    problems
}

fn check_totals(rows: &[Row], options: &FileOptions) -> Vec<Problem> {
    let total: u128 = rows.iter().map(|row| u128::from(row.amount)).sum();
    let total_text = options.currency.format_amount(total);
    let mut messages = Vec::new();
    if rows.is_empty() {
        messages.push("the file has no rows below its header".into());
    }
    if total > SUPPLY_MAX.into() {
        messages.push(format!("the total of {total_text} exceeds the maximum supply"));
    }
    if let Some(expected) = options.expected_row_count.filter(|&count| count != rows.len()) {
        messages.push(format!("the file has {} rows, but {expected} were expected", rows.len()));
    }
    if let Some(expected) = options.expected_total.filter(|&amount| total != amount.into()) {
        let expected = options.currency.format_amount(expected);
        messages.push(format!("the total is {total_text}, but {expected} was expected"));
    }
    messages.into_iter().map(Problem::for_file).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const OPTIONS: FileOptions = FileOptions {
        currency: Currency { decimals: 2 },
        sheet_name: None,
        trusts_columns: false,
        decimal_separator: None,
        expected_row_count: None,
        expected_total: None,
    };
    const CLEAN: &str = "reference,account,amount\n007,5,1234.50\nZoë,6,20\n";

    fn read_values(bytes: &[u8]) -> Vec<(String, Payee, Amount)> {
        let rows = read_rows(bytes, &OPTIONS).unwrap();
        rows.into_iter().map(|row| (row.key, row.payee, row.amount)).collect()
    }

    fn read_messages(bytes: &[u8], options: &FileOptions) -> Vec<String> {
        read_rows(bytes, options).unwrap_err().iter().map(Problem::to_string).collect()
    }

    #[test]
    fn spreadsheet_exports_equal_the_clean_file() {
        let expected =
            [("7".into(), Payee::Account(5), 123_450), ("Zoë".into(), Payee::Account(6), 2000)];
        let utf16 = format!("\u{FEFF}{}", CLEAN.replace(',', "\t"));
        let utf16: Vec<u8> = utf16.encode_utf16().flat_map(u16::to_le_bytes).collect();
        let exports = [
            CLEAN,
            "\u{FEFF}reference,account,amount\r\n7,5,\"1,234.50\"\r\nZoë,6,20.00",
            "reference,account,amount\r7,5.0,1234.5\rZoë,6.0,20\r",
            "sep=;\nPayroll, January;;\n;;\nReference;Account;Amount\n7;5;1.234,50\n;;\nZoë;6;20\n",
            " AMOUNT \tName\tReference\tAccount\t\n1234,5\t\"A\nB\"\t7\t5\t\n\n20\t\tZoë\t6\n",
        ];
        for bytes in exports.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
            assert_eq!(read_values(bytes), expected, "{}", bytes.escape_ascii());
        }
    }

    #[test]
    fn every_bad_line_is_listed_with_its_number() {
        let lines: [&[u8]; 14] = [
            b"January",
            b"reference,account,amount,name",
            b"a,1,10,Jos\xE9",
            b"",
            b"b,1.2E+15,10",
            b"c,1,\"1,234\"",
            b"d,1,12,50,Ann",
            b"a,2,10",
            b"Jos\xE9,1,10",
            b"x,,50",
            b"TOTAL:,7,50",
            b"e,18446462598732840960,10",
            b"f,1,10,\"Bob",
            b"g,1,10,Cy",
        ];
        let expected = [
            "line 5: account \"1.2E+15\" is in scientific notation",
            "line 6: amount \"1,234\" is ambiguous",
            "line 7: the row has 5 cells",
            "line 8: reference \"a\" duplicates the reference on line 3",
            "line 9: reference \"Jos\u{FFFD}\" is not valid UTF-8",
            "line 10: the row has no account",
            "line 11: reference \"TOTAL:\" marks a total row",
            "line 12: account \"18446462598732840960\" is a system account",
            "line 13: a quote is not closed",
        ];
        for line_end in ["\n", "\r\n", "\r"] {
            let messages = read_messages(&lines.join(line_end.as_bytes()), &OPTIONS);
            assert_eq!(messages.len(), expected.len(), "{messages:#?}");
            for (message, prefix) in messages.iter().zip(expected) {
                assert!(message.starts_with(prefix), "{message}");
            }
        }
    }

    #[test]
    fn files_without_usable_rows_are_refused() {
        let cases = [
            ("", "no header row"),
            ("reference,amount\na,1\n", "no header row"),
            ("reference,account,amount\n", "no rows"),
            ("reference,account,amount,Amount\na,1,2,3\n", "line 1: the header has two amount"),
            ("reference,account,amount\na,1,92233720368547758.07\nb,1,0.01\n", "maximum supply"),
        ];
        for (text, cause) in cases {
            let messages = read_messages(text.as_bytes(), &OPTIONS);
            assert!(messages[0].contains(cause), "{messages:?}");
        }
    }

    #[test]
    fn control_totals_must_match() {
        let options =
            FileOptions { expected_row_count: Some(2), expected_total: Some(125_450), ..OPTIONS };
        assert_eq!(read_rows(CLEAN.as_bytes(), &options).unwrap().len(), 2);
        assert_eq!(
            read_messages(format!("{CLEAN}x,7,1\n").as_bytes(), &options),
            [
                "the file has 3 rows, but 2 were expected",
                "the total is 1255.50, but 1254.50 was expected"
            ]
        );
    }

    proptest! {
        #[test]
        fn any_text_gives_positive_amounts_or_problems(body in "[a1,.\"'\r\n é€\u{FEFF}]{0,40}") {
            let text = format!("reference,account,amount\n{body}");
            match read_rows(text.as_bytes(), &OPTIONS) {
                Ok(rows) => prop_assert!(rows.iter().all(|row| row.amount > 0 && row.line > 1)),
                Err(problems) => prop_assert!(!problems.is_empty()),
            }
        }
    }
}
