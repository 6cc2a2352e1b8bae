//! Parses a payroll file. Needs no cluster.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use bursa_client::Currency;
use bursa_protocol::{
    AccountId, Amount, Asset, DEFAULT_ASSET_CODE, FIRST_ASSET_ID_END, SUPPLY_MAX,
};
use compact_str::CompactString;
use rayon::prelude::*;

use crate::columns::{ACCOUNT, EXTERNAL_ID, REFERENCE, create_columns};
use crate::normalize::normalize_appearance;
use crate::reference::normalize_reference;
use crate::results::{RESULTS_HEADER, is_results_file};
use crate::row_parser::RowParser;
use crate::sheet::{Column, PROBLEM_COUNT_MAX, Sheet, is_workbook};
use crate::split_amount::SplitDetector;
use crate::spreadsheet::count_rounded_digits;
use crate::{ColumnHeader, DecimalSeparator, Problem, SkippedRow};

#[derive(Debug, Default)]
pub struct PayrollFile {
    /// The amounts were read in it, so results and messages must use it too.
    pub currency: Currency,
    pub rows: Vec<Row>,
    pub skipped_rows: Vec<SkippedRow>,
    /// The line and the payee of each skipped row that is refused if that payee exists.
    pub skipped_payees: Vec<(u64, Payee)>,
    /// The line and the cell of each external id that is padded or escaped, in ascending order.
    pub exact_cells: Vec<(u64, CompactString)>,
    /// Present if the payee of the last row ends the file without a line break.
    pub unterminated_payee: Option<Problem>,
}

/// A payment. Short identifiers are stored inline, since a file may have ten million rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub line: u64,
    /// As written in the file.
    pub reference: CompactString,
    pub payee: Payee,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payee {
    Account(AccountId),
    ExternalId(CompactString),
    /// The ledger must agree that both name the same account.
    Both(AccountId, CompactString),
}

#[derive(Clone, Copy, Debug)]
pub struct FileOptions<'a> {
    pub currency: Currency,
    /// The code of the payer's asset.
    pub asset_code: &'a str,
    /// All assets of the ledger.
    pub assets: &'a [Asset],
    /// The worksheet to read, if a workbook has several.
    pub sheet_name: Option<&'a str>,
    pub column_headers: &'a [ColumnHeader],
    /// Accepts an amount that could be joined with the next cell, and ignored cells that only
    /// loosely resemble a payment.
    pub trusts_columns: bool,
    pub decimal_separator: Option<DecimalSeparator>,
    pub expected_row_count: Option<usize>,
    pub expected_total: Option<Amount>,
    /// Whether the file needs `expected_total`, a total row or a confirmation.
    pub requires_total: bool,
    /// Whether the batch may pay a payee twice, so that only its reference identifies a row.
    pub allows_repeated_payee: bool,
    /// The lines of rows to skip. A valid payment among them needs `expected_total`.
    pub skipped_lines: &'a [u64],
}

impl FileOptions<'_> {
    /// Returns the options of a file that needs no hints, and has no expected totals.
    pub const fn new(currency: Currency) -> Self {
        Self {
            currency,
            asset_code: DEFAULT_ASSET_CODE,
            assets: &[],
            sheet_name: None,
            column_headers: &[],
            trusts_columns: false,
            decimal_separator: None,
            expected_row_count: None,
            expected_total: None,
            requires_total: false,
            allows_repeated_payee: false,
            skipped_lines: &[],
        }
    }
}

impl PayrollFile {
    pub fn compute_total(&self) -> u128 {
        self.rows.iter().map(|row| u128::from(row.amount)).sum()
    }
}

impl Row {
    /// Returns the normalized reference, which is unique in the file.
    pub(crate) fn get_key(&self) -> CompactString {
        normalize_reference(&self.reference)
    }
}

impl Payee {
    /// Returns `None` if both are absent.
    pub fn from_fields(
        account: Option<AccountId>,
        external_id: Option<CompactString>,
    ) -> Option<Self> {
        match (account, external_id) {
            (Some(account), Some(external_id)) => Some(Self::Both(account, external_id)),
            (account, external_id) => {
                account.map(Self::Account).or(external_id.map(Self::ExternalId))
            }
        }
    }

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

/// Returns the file's payments and skipped rows, or every problem in it. A workbook that is not
/// plain needs [`FileOptions::expected_total`].
pub fn read_rows(bytes: &[u8], options: &FileOptions) -> Result<PayrollFile, Vec<Problem>> {
    match read_unconfirmed_rows(bytes, options)? {
        (PayrollFile { unterminated_payee: Some(problem), .. }, _) | (_, Some(problem)) => {
            Err(vec![problem])
        }
        (file, None) => Ok(file),
    }
}

/// As [`read_rows`], but returns a file that lacks only its expected total together with that
/// problem. The caller must not pay it until a person has confirmed its row count and its total.
/// The caller must also pass the file to [`crate::check_last_payee`].
pub fn read_unconfirmed_rows(
    bytes: &[u8],
    options: &FileOptions,
) -> Result<(PayrollFile, Option<Problem>), Vec<Problem>> {
    let sheet = open_sheet(bytes, options).map_err(|problem| vec![problem])?;
    let sheet = sheet.with_decimals(options.currency.decimals);
    let mut parser = RowParser::new(&sheet, options);
    let skipped_lines = BTreeSet::from_iter(options.skipped_lines);
    let mut problems = sheet.visit_rows(
        |line| skipped_lines.contains(&line),
        |row, problems| parser.parse_row(row, problems),
    );
    parser.parse_titles(&mut problems);
    if problems.is_empty() {
        problems.extend(parser.unmatched_lines.iter().map(|&line| {
            let message = "--skip-line names the header, or a line on which no row starts";
            Problem::for_line(line, message.into())
        }));
    }
    let rows = &parser.file.rows;
    // The sums are incomplete if a row has failed.
    if problems.is_empty() {
        problems = parser.control_totals.find_problems(options.currency);
    }
    problems.extend(find_duplicates(rows));
    let mut joined_rows = parser.joined_row_detector.find_problems(rows);
    problems.append(&mut joined_rows.problems);
    joined_rows.overridable_problems.extend(parser.truncation_detector.problem);
    if !options.trusts_columns {
        problems.extend(find_rounded_ids(rows));
    }
    if problems.is_empty() {
        problems = check_totals(&parser.file, options);
    }
    // A matching control total shows that no amount was split or cut off, and no row absorbed.
    if !options.trusts_columns && (options.expected_total.is_none() || !problems.is_empty()) {
        problems.append(&mut joined_rows.overridable_problems);
        problems.extend(parser.split_detector.into_iter().flat_map(SplitDetector::into_problems));
    }
    problems.sort_by_key(|problem| (problem.line.is_none(), problem.line));
    if !problems.is_empty() {
        return Err(problems);
    }
    let describe_file = || {
        let total = options.currency.format_amount(parser.file.compute_total());
        format!("{} rows to pay, with a total of {total}", rows.len())
    };
    let problem = match parser.confirmable_problem {
        _ if options.expected_total.is_some() => None,
        Some(mut problem) => {
            problem.message += &format!(
                "; the workbook is not plain, so pass --expected-total with the sum that you mean \
                 to pay; it stores {}",
                describe_file()
            );
            Some(problem)
        }
        None if options.requires_total && !parser.control_totals.has_grand_total() => {
            Some(Problem::for_file(format!(
                "the file has {}, but no control total shows that it is complete; pass \
                 --expected-total with the sum from the system that made it, end it with a row \
                 labelled Total, or pass --without-total",
                describe_file()
            )))
        }
        None => None,
    };
    Ok((parser.file, problem))
}

/// Whether a spreadsheet can have replaced the 16th digit of `account` with 0.
pub(crate) const fn may_be_rounded(account: AccountId) -> bool {
    account >= 10_u64.pow(15) && account.is_multiple_of(10)
}

/// A rounded id of a later asset names no account. One of the first asset can, but has 16 digits
/// only after a recovery with a clock that was decades ahead. An external id of 16 digits is
/// left to the lookup of its lookalikes, but a longer one has too many of those.
fn find_rounded_ids(rows: &[Row]) -> impl Iterator<Item = Problem> {
    let problems = rows.iter().filter_map(|row| match row.payee {
        Payee::Account(id) if id < FIRST_ASSET_ID_END && may_be_rounded(id) => {
            let cause = "has 16 digits and ends with 0, so a spreadsheet may have rounded it; add \
                         its external_id, or if it is right, pass --trust-columns";
            Some(Problem::for_cell(row.line, ACCOUNT, &id.to_string(), cause))
        }
        Payee::ExternalId(ref id) if count_rounded_digits(id) > 1 => {
            let cause = "has only zeros after its 15th digit, so a spreadsheet may have rounded \
                         it; add its account, or if it is right, pass --trust-columns";
            Some(Problem::for_cell(row.line, EXTERNAL_ID, id, cause))
        }
        _ => None,
    });
    problems.take(PROBLEM_COUNT_MAX)
}

/// A results file has its own headers, whatever the options of the file that it came from.
fn open_sheet<'a>(bytes: &'a [u8], options: &FileOptions) -> Result<Sheet<'a>, Problem> {
    let columns = create_columns(options.column_headers).map_err(Problem::for_file)?;
    let sheet = Sheet::open(bytes, options.sheet_name, &columns);
    let has_options = !options.column_headers.is_empty() || options.sheet_name.is_some();
    if !has_options || sheet.as_ref().is_ok_and(|sheet| !is_results_file(sheet)) {
        return sheet;
    }
    let sheet_name = options.sheet_name.filter(|_| is_workbook(bytes));
    let default_columns = create_columns(&[]).map_err(Problem::for_file)?;
    let results = Sheet::open(bytes, sheet_name, &default_columns).ok().filter(is_results_file);
    // Ignoring a flag that selects an added column would pay other cells than the user chose.
    let names = results.as_ref().map_or(&[][..], Sheet::get_column_names);
    let is_added = |name: &String| names.contains(name) && !RESULTS_HEADER.contains(&&name[..]);
    if let Some(name) = columns.iter().map(Column::get_normalized_header).find(is_added) {
        return Err(Problem::for_file(format!(
            "--column selects {name}, but does not apply to a results file; omit the flag, or \
             delete the status column to make this an ordinary file"
        )));
    }
    results.map_or(sheet, Ok)
}

/// Sorts hashes, which needs a fraction of the memory of a table of the keys.
pub(crate) fn find_duplicates(rows: &[Row]) -> Vec<Problem> {
    let get_appearance = |row: &Row| CompactString::from(normalize_appearance(&row.get_key()));
    let hasher = foldhash::quality::RandomState::default();
    let mut hashes: Vec<(u64, &Row)> =
        rows.par_iter().map(|row| (hasher.hash_one(get_appearance(row)), row)).collect();
    hashes.par_sort_unstable_by_key(|&(hash, row)| (hash, row.line));
    let groups = hashes.chunk_by(|first, second| first.0 == second.0);
    let duplicates = groups.flat_map(|group| {
        (1..group.len()).filter_map(move |index| {
            let (_, row) = group[index];
            let mut earlier_rows = group[..index].iter().map(|&(_, row)| row);
            let first = earlier_rows.find(|other| get_appearance(other) == get_appearance(row))?;
            let cause = format!("duplicates the reference on line {}", first.line);
            Some(Problem::for_cell(row.line, REFERENCE, &row.reference, cause))
        })
    });
    duplicates.take(PROBLEM_COUNT_MAX).collect()
}

fn check_totals(file: &PayrollFile, options: &FileOptions) -> Vec<Problem> {
    let (rows, total) = (&file.rows, file.compute_total());
    let total_text = options.currency.format_amount(total);
    let mut messages = Vec::new();
    if rows.is_empty() {
        messages.push("the file has no rows to pay below its header".into());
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

    const OPTIONS: FileOptions = FileOptions::new(Currency { decimals: 2 });
    const CLEAN: &str = "reference,account,amount\n007,5,1234.50\nZoë,6,20\n";

    fn read_values(bytes: &[u8]) -> Vec<(CompactString, Payee, Amount)> {
        let rows = read_rows(bytes, &OPTIONS).unwrap().rows;
        rows.into_iter().map(|row| (row.get_key(), row.payee, row.amount)).collect()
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
            b"x1,,50",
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
        assert_eq!(read_rows(CLEAN.as_bytes(), &options).unwrap().rows.len(), 2);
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
                Ok(file) => prop_assert!(file.rows.iter().all(|row| row.amount > 0 && row.line > 1)),
                Err(problems) => prop_assert!(!problems.is_empty()),
            }
        }
    }
}
