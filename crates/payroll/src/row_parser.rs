//! Reads each row of a payroll file as a payment, a skipped row or a problem.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bursa_client::{strip_leading_escape, unescape_cell};
use bursa_protocol::{AccountId, Amount, is_system_account};

use crate::amount::AmountParser;
use crate::columns::{ACCOUNT, AMOUNT, EXTERNAL_ID, REFERENCE};
use crate::control_totals::ControlTotals;
use crate::currency_check::CurrencyCheck;
use crate::joined_rows::JoinedRowDetector;
use crate::reference::create_row_key;
use crate::results::is_results_file;
use crate::sheet::{Defect, Sheet, SheetRow};
use crate::skipped_rows::{UsedCells, is_blank};
use crate::split_amount::SplitDetector;
use crate::spreadsheet::{
    check_identifier, fits_grand_total, has_digit, has_nonzero_digit, is_error_value,
    is_total_label, parse_external_id,
};
use crate::truncation::{TruncationDetector, check_id_end};
use crate::{
    DecimalSeparator, FileOptions, Payee, PayrollFile, Problem, Row, SkipReason, SkippedRow,
};

pub struct RowParser<'a> {
    sheet: &'a Sheet<'a>,
    reference_column: usize,
    account_column: Option<usize>,
    external_id_column: Option<usize>,
    amount_column: usize,
    amounts: AmountParser,
    currency_check: CurrencyCheck<'a>,
    is_results_file: bool,
    /// The delimiter implies a decimal point, but the options give a decimal comma.
    has_separator_conflict: bool,
    has_expected_total: bool,
    allows_repeated_payee: bool,
    /// Those of [`FileOptions::skipped_lines`] whose rows have not been seen yet.
    pub unmatched_lines: BTreeSet<u64>,
    /// The first reason why the workbook is not plain.
    pub confirmable_problem: Option<Problem>,
    pub split_detector: Option<SplitDetector>,
    pub truncation_detector: TruncationDetector,
    pub file: PayrollFile,
    pub control_totals: ControlTotals,
    pub joined_row_detector: JoinedRowDetector,
}

impl<'a> RowParser<'a> {
    pub fn new(sheet: &'a Sheet, options: &FileOptions<'a>) -> Self {
        // With three decimals, most amounts look ambiguous. Commas between cells imply a point.
        let is_point_implied = options.currency.decimals >= 3 && sheet.is_comma_separated();
        let separator = options.decimal_separator;
        let amounts = match separator {
            None if is_point_implied => {
                AmountParser::with_implied_point(options.currency, options.expected_total.is_some())
            }
            _ => AmountParser::new(options.currency, separator),
        };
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
        // A vector that grows is copied, which briefly doubles it. If this fails, it grows anyway.
        let mut file = PayrollFile { currency: options.currency, ..PayrollFile::default() };
        _ = file.rows.try_reserve_exact(sheet.estimate_row_count());
        Self {
            sheet,
            reference_column,
            account_column,
            external_id_column,
            amount_column,
            amounts,
            currency_check: CurrencyCheck::new(sheet, amount_column, &used_columns, options),
            split_detector: SplitDetector::new(sheet, amount_column, &used_columns, options),
            is_results_file: is_results_file(sheet),
            has_separator_conflict: is_point_implied && separator == Some(DecimalSeparator::Comma),
            has_expected_total: options.expected_total.is_some(),
            allows_repeated_payee: options.allows_repeated_payee,
            unmatched_lines: options.skipped_lines.iter().copied().collect(),
            confirmable_problem: None,
            file,
            control_totals: ControlTotals::default(),
            truncation_detector: TruncationDetector::new(amount_column, options.currency.decimals),
            joined_row_detector: JoinedRowDetector::new(
                sheet,
                reference_column,
                payee_columns,
                amount_column,
            ),
        }
    }

    pub fn parse_row(&mut self, row: &SheetRow, problems: &mut Vec<Problem>) {
        let amount = self.parse_amount(row);
        let skip_reason = self.find_skip_reason(row, amount.as_ref().ok().copied());
        if self.unmatched_lines.remove(&row.line) {
            let is_payment = skip_reason.is_none()
                && amount.is_ok()
                && self.parse_reference(row).is_ok()
                && self.parse_row_payee(row).is_ok();
            // In next month's file, a script's line number may be that of a payment.
            if is_payment && !self.has_expected_total {
                let message = "--skip-line names a row that is a valid payment; also pass \
                               --expected-total with the sum of the other rows";
                problems.push(Problem::for_line(row.line, message.into()));
            }
            return self.file.skipped_rows.push(SkippedRow::new(row, SkipReason::SkipLine));
        }
        // A row that is not paid need not be legible.
        let is_refused = |defect: Defect| match skip_reason {
            None => !defect.is_confirmable(),
            Some(SkipReason::ControlTotal) if defect == Defect::MergedWithRowAbove => true,
            Some(_) => defect.prevents_skip(),
        };
        if let Some(problem) = row.find_defect(is_refused) {
            return problems.push(problem);
        }
        if self.confirmable_problem.is_none() {
            self.confirmable_problem = match (skip_reason, &amount) {
                (None, &Ok(amount)) => row
                    .find_defect(Defect::is_confirmable)
                    .or_else(|| self.check_amount_format(row, amount)),
                (Some(SkipReason::ZeroAmount), _) => self.check_amount_format(row, 0),
                _ => None,
            };
        }
        match (skip_reason, amount) {
            (None, amount) => self.parse_payment(row, amount, problems),
            (Some(SkipReason::ControlTotal), Ok(total)) => {
                problems.extend(self.currency_check.check_total(row, self.is_grand_total(row)));
                self.control_totals.add_total(row.line, total);
                if self.is_grand_total(row) {
                    self.control_totals.add_grand_total(total);
                }
            }
            (Some(SkipReason::ZeroAmount), _) => self.detect_damage(row),
            (Some(_), _) => problems.extend(self.currency_check.check_note(row)),
        }
        if let Some(reason) = skip_reason {
            self.add_skipped_payee(row);
            self.file.skipped_rows.push(SkippedRow::new(row, reason));
        }
    }

    /// Lists the rows above the header. Needs all payments to be parsed.
    pub fn parse_titles(&mut self, problems: &mut Vec<Problem>) {
        // The sum is incomplete if a row has failed.
        let (total, is_complete) = (self.file.compute_total(), problems.is_empty());
        problems.extend(self.currency_check.check_header(self.sheet));
        let mut titles = Vec::new();
        self.sheet.visit_titles(|row| {
            // The total of the file may stand beside its row count, which resembles a payee.
            let is_summary = is_total_label(row.get_cell(self.reference_column))
                && (self.account_column.into_iter().chain(self.external_id_column))
                    .any(|column| row.get_cell(column).parse() == Ok(self.file.rows.len()));
            if self.unmatched_lines.remove(&row.line) {
                return titles.push(SkippedRow::new(row, SkipReason::SkipLine));
            }
            let is_total = is_total_label(row.get_cell(self.reference_column))
                && (is_summary || row.get_values().count() == 2);
            let reason = match self.parse_amount(row) {
                Ok(0) => SkipReason::ZeroAmount,
                Ok(amount) if is_total && total == amount.into() => {
                    // Any total above the rows shows that none was cut off after it.
                    self.control_totals.add_grand_total(amount);
                    SkipReason::ControlTotal
                }
                Ok(amount) if is_total && !is_summary && self.is_grand_total(row) => {
                    let message = format!(
                        "the total is {}, but the payments sum to {}; if it is the total of \
                         something else, pass --skip-line {}",
                        self.file.currency.format_amount(amount),
                        self.file.currency.format_amount(total),
                        row.line
                    );
                    problems.extend(is_complete.then(|| Problem::for_line(row.line, message)));
                    SkipReason::Title
                }
                _ => SkipReason::Title,
            };
            problems.extend(match reason {
                SkipReason::ControlTotal => {
                    self.currency_check.check_total(row, self.is_grand_total(row))
                }
                _ => self.currency_check.check_note(row),
            });
            if !(is_summary && reason == SkipReason::ControlTotal) {
                self.add_skipped_payee(row);
            }
            titles.push(SkippedRow::new(row, reason));
        });
        self.file.skipped_rows.splice(..0, titles);
    }

    /// Whether the total row `row` claims to cover the whole file.
    fn is_grand_total(&self, row: &SheetRow) -> bool {
        // A payment that is cut off after its amount has no label either.
        let is_whole_row =
            !row.ends_before(self.reference_column) && !row.ends_file_inside(self.reference_column);
        (is_whole_row || row.get_values().any(|(_, value)| is_total_label(value)))
            && row.get_values().all(|(column, value)| {
                column == self.amount_column
                    || fits_grand_total(value)
                    || self.currency_check.is_own_code(value)
            })
    }

    fn add_skipped_payee(&mut self, row: &SheetRow) {
        let get_cell = |column: Option<usize>| {
            column.map(|column| row.get_shown_cell(column)).filter(|cell| !is_blank(cell))
        };
        let external_id =
            get_cell(self.external_id_column).and_then(|cell| parse_external_id(cell).ok());
        let account = get_cell(self.account_column).and_then(|cell| parse_account(cell).ok());
        let payees = [external_id.map(Payee::ExternalId), account.map(Payee::Account)];
        self.file.skipped_payees.extend(payees.into_iter().flatten().map(|it| (row.line, it)));
    }

    /// `amount` is `None` if the cell does not parse.
    fn find_skip_reason(&self, row: &SheetRow, amount: Option<Amount>) -> Option<SkipReason> {
        let get_cell = |column: Option<usize>| column.map_or("", |column| row.get_cell(column));
        let (reference, account) =
            (row.get_cell(self.reference_column), get_cell(self.account_column));
        let payee = if account.is_empty() { get_cell(self.external_id_column) } else { account };
        let Some(amount) = amount else {
            // An account whose lookup has failed must not hide the external id.
            let external_id = get_cell(self.external_id_column);
            let payee = if is_blank(payee) && !is_blank(external_id) { external_id } else { payee };
            let has_own_reference = self.external_id_column != Some(self.reference_column);
            if !is_blank(external_id)
                && (is_error_value(account) || (has_own_reference && reference == external_id))
            {
                return None;
            }
            let cells = UsedCells {
                reference,
                payee,
                is_account: !account.is_empty() && payee == account,
                amount: row.get_cell(self.amount_column),
                amount_column: self.amount_column,
            };
            return cells.is_annotation(self.sheet, row).then_some(SkipReason::NoAmount);
        };
        if amount == 0 {
            return Some(SkipReason::ZeroAmount);
        }
        let is_total = if payee.is_empty() {
            // Otherwise the row is a payment that lacks its payee.
            row.get_values().any(|(_, value)| is_total_label(value))
                || !((has_digit(reference) && !reference.contains(' '))
                    || self.control_totals.repeats_single_payment(amount))
        } else {
            (reference.is_empty() || reference == payee) && is_total_label(payee)
        };
        is_total.then_some(SkipReason::ControlTotal)
    }

    fn parse_payment(
        &mut self,
        row: &SheetRow,
        amount: Result<Amount, Problem>,
        problems: &mut Vec<Problem>,
    ) {
        let line = row.line;
        match (self.parse_reference(row), self.parse_row_payee(row), amount) {
            (Ok(reference), Ok((payee, cell)), Ok(amount)) => {
                problems.extend(self.currency_check.check_row(row));
                self.file.unterminated_payee = self.check_payee_truncation(row, &payee);
                if self.allows_repeated_payee {
                    problems.extend(self.check_reference_truncation(row));
                }
                self.detect_damage(row);
                self.control_totals.add_payment(amount);
                if payee.get_external_id().is_some_and(|id| id != cell) {
                    self.file.exact_cells.push((line, cell.into()));
                }
                self.file.rows.push(Row { line, reference: reference.into(), payee, amount });
            }
            (reference, payee, amount) => {
                problems.extend([reference.err(), payee.err(), amount.err()].into_iter().flatten());
            }
        }
    }

    fn check_payee_truncation(&self, row: &SheetRow, payee: &Payee) -> Option<Problem> {
        let check_account = || check_id_end(row, ACCOUNT, self.account_column?);
        match payee {
            // An external id is unique only within its group, so it does not confirm an account.
            Payee::Account(_) | Payee::Both(..) => check_account(),
            // A lost account could have been of another group than the default.
            Payee::ExternalId(_) => {
                check_account().or_else(|| check_id_end(row, EXTERNAL_ID, self.external_id_column?))
            }
        }
    }

    /// A cut reference gives the row another id than in the whole file. Only the guard against a
    /// repeated payee keeps both files from paying it.
    fn check_reference_truncation(&self, row: &SheetRow) -> Option<Problem> {
        // The check of the payee covers a column that is both.
        let is_payee = self.file.unterminated_payee.is_some();
        check_id_end(row, REFERENCE, self.reference_column).filter(|_| !is_payee)
    }

    /// Also returns the cell of the external id.
    fn parse_row_payee<'r>(&self, row: &'r SheetRow) -> Result<(Payee, Cow<'r, str>), Problem> {
        let account = self.account_column.map_or(Ok(""), |column| row.get_identifier(column))?;
        let cell = self.get_external_id_cell(row)?;
        Ok((parse_payee(row.line, account, &cell)?, cell))
    }

    /// A results file has escaped the cell of its source, which may have an apostrophe of its own.
    fn get_external_id_cell<'r>(&self, row: &'r SheetRow) -> Result<Cow<'r, str>, Problem> {
        let cell = self.external_id_column.map_or(Ok(""), |it| row.get_exact_identifier(it))?;
        Ok(if self.is_results_file { unescape_cell(cell) } else { cell.into() })
    }

    fn detect_damage(&mut self, row: &SheetRow) {
        self.joined_row_detector.add_row(row);
        self.split_detector.iter_mut().for_each(|detector| detector.add_row(row));
        self.truncation_detector.add_row(row);
    }

    /// A format must not change the key: a CSV export holds the shown text, and would get other ids.
    fn parse_reference<'r>(&self, row: &'r SheetRow) -> Result<Cow<'r, str>, Problem> {
        let column = self.reference_column;
        let (stored, shown) = (row.get_cell(column), row.get_shown_cell(column));
        let key = create_row_key(stored)
            .map_err(|cause| Problem::for_cell(row.line, REFERENCE, stored, cause))?;
        if shown != stored && create_row_key(shown) != Ok(key) {
            return Err(row.create_format_problem(column, "enter the reference as text"));
        }
        // In any other file, an apostrophe after a separator is part of the key.
        Ok(match self.is_results_file {
            true => unescape_cell(stored),
            false => strip_leading_escape(stored).into(),
        })
    }

    fn parse_amount(&self, row: &SheetRow) -> Result<Amount, Problem> {
        let stored = row.get_cell(self.amount_column);
        self.parse_amount_text(row, stored)
            .map_err(|cause| Problem::for_cell(row.line, AMOUNT, stored, cause))
    }

    /// Reports a number format that does not show the stored `amount`.
    fn check_amount_format(&self, row: &SheetRow, amount: Amount) -> Option<Problem> {
        let column = self.amount_column;
        let shown = row.get_shown_cell(column);
        // Formats show zero as a dash or a word.
        let is_exact = shown == row.get_cell(column)
            || (amount == 0 && !has_nonzero_digit(shown))
            || self.parse_amount_text(row, shown) == Ok(amount);
        (!is_exact).then(|| row.create_format_problem(column, "the stored value counts"))
    }

    fn parse_amount_text(&self, row: &SheetRow, text: &str) -> Result<Amount, String> {
        if row.is_numeric(self.amount_column) {
            self.amounts.parse_number(text)
        } else if self.is_results_file {
            self.parse_results_amount(text)
        } else if self.has_separator_conflict && self.amounts.is_canonical(text) {
            Err("is ambiguous: a comma-separated file implies a decimal point, but \
                 --decimal-separator is comma; omit that flag, or the thousands separator"
                .into())
        } else {
            self.amounts.parse_cell(text)
        }
    }

    /// Results are written with commas between cells and a decimal point, whatever the options.
    /// A cell of an edited file could follow either that or the options, so both must agree.
    fn parse_results_amount(&self, text: &str) -> Result<Amount, String> {
        let parsed = self.amounts.parse_cell(text);
        if self.amounts.is_canonical(text) {
            let written = self.amounts.parse_number(text);
            if self.sheet.is_comma_separated() || parsed.is_err() || parsed == written {
                return written;
            }
        } else if !self.has_separator_conflict || parsed.is_err() || !text.contains(['.', ',']) {
            return parsed;
        }
        Err("is ambiguous: a results file has a decimal point, but this one was edited and \
             --decimal-separator is comma; omit that flag, or delete the status column"
            .into())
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
