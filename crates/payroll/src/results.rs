//! Each row's result, and their totals.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use bursa_protocol::{Amount, PayrollPayments, RejectReason, TransferResult};

use crate::sheet::Sheet;
use crate::spreadsheet::{create_csv_writer, format_csv_cell};
use crate::{Entry, Payroll, RowState};

pub(crate) const RESULTS_HEADER: [&str; 9] =
    ["line", "reference", "account", "external_id", "amount", "status", "reason", "fee", "id"];

const UNKNOWN_EXTERNAL_ID: &str = "unknown_external_id";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowResult {
    /// The status of the row's transfer, or `pending` if it was not sent.
    pub status: &'static str,
    pub reason: Option<&'static str>,
    /// `None` unless the row is paid.
    pub fee: Option<Amount>,
    /// The row is paid, but by an earlier request.
    pub replayed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub total: Tally,
    pub paid: Tally,
    pub paid_now: Tally,
    pub paid_before: Tally,
    /// The days of the first and last of `paid_before`.
    pub paid_before_dates: Option<[String; 2]>,
    pub fees: u128,
    pub by_status: BTreeMap<&'static str, Tally>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub row_count: usize,
    pub amount: u128,
}

impl Tally {
    fn add_row(&mut self, amount: Amount) {
        self.row_count += 1;
        self.amount += u128::from(amount);
    }
}

impl Entry {
    pub fn get_result(&self) -> RowResult {
        let result = match self.state {
            RowState::Sent(result) => result,
            RowState::Conflict { .. } => {
                TransferResult::Rejected { reason: RejectReason::IdConflict, replayed: false }
            }
            RowState::Pending => {
                let reason = self.account.is_none().then_some(UNKNOWN_EXTERNAL_ID);
                return RowResult { status: "pending", reason, fee: None, replayed: false };
            }
        };
        let (fee, replayed) = match result {
            TransferResult::Saved { fee, replayed, .. }
            | TransferResult::Credited { fee, replayed, .. } => {
                (Some(fee), replayed || self.get_earlier_payment().is_some())
            }
            _ => (None, false),
        };
        let reason = match result {
            // An account that an external id has named exists forever.
            TransferResult::Rejected { reason: RejectReason::UnknownAccount, .. }
                if self.row.payee.get_external_id().is_some() =>
            {
                Some(UNKNOWN_EXTERNAL_ID)
            }
            _ => result.get_reason_name(),
        };
        RowResult { status: result.get_status_name(), reason, fee, replayed }
    }
}

impl Payroll {
    pub fn get_summary(&self) -> Summary {
        let (mut summary, mut replays) = (Summary::default(), PayrollPayments::default());
        for entry in &self.entries {
            let (RowResult { status, fee, replayed, .. }, amount) =
                (entry.get_result(), entry.row.amount);
            summary.total.add_row(amount);
            summary.by_status.entry(status).or_default().add_row(amount);
            let Some(fee) = fee else { continue };
            summary.paid.add_row(amount);
            summary.fees += u128::from(fee);
            if replayed {
                let unix_ms =
                    entry.get_earlier_payment().map_or(self.unix_ms, |(.., unix_ms)| unix_ms);
                replays.add_payments(1, amount.into(), unix_ms);
            } else {
                summary.paid_now.add_row(amount);
            }
        }
        summary.paid_before = Tally { row_count: replays.count as usize, amount: replays.total };
        summary.paid_before_dates = (replays.count > 0)
            .then(|| [replays.first_unix_ms, replays.last_unix_ms].map(format_date));
        summary
    }

    /// Writes one CSV row per entry. The output is itself a payroll file with the same rows.
    pub fn write_results(&self, output: impl Write) -> csv::Result<()> {
        let currency = self.currency;
        let mut writer = create_csv_writer(output);
        writer.write_record(RESULTS_HEADER)?;
        for entry @ Entry { row, .. } in &self.entries {
            let result = entry.get_result();
            // An account would settle an ambiguous external id, and so bypass its guard.
            let is_ambiguous = result.fee.is_none() && self.may_be_ambiguous(row);
            let account = entry.account.filter(|_| !is_ambiguous).or(row.payee.get_account());
            // Only the cell has all the readings of an external id that is not settled.
            let is_unsettled = is_ambiguous || entry.account.is_none();
            let cell = self.find_exact_cell(row.line).filter(|_| is_unsettled);
            let external_id = cell.or(row.payee.get_external_id());
            writer.write_record([
                &row.line.to_string(),
                &*format_csv_cell(&row.reference),
                &account.map(|account| account.to_string()).unwrap_or_default(),
                &format_csv_cell(external_id.unwrap_or_default()),
                &currency.format_amount(row.amount),
                result.status,
                result.reason.unwrap_or_default(),
                &result.fee.map(|fee| currency.format_amount(fee)).unwrap_or_default(),
                &entry.id.to_string(),
            ])?;
        }
        Ok(writer.flush()?)
    }

    fn find_exact_cell(&self, line: u64) -> Option<&str> {
        let index = self.exact_cells.binary_search_by_key(&line, |&(line, _)| line).ok()?;
        Some(&self.exact_cells[index].1)
    }
}

/// Whether `sheet` has the columns of [`Payroll::write_results`], in any order.
pub(crate) fn is_results_file(sheet: &Sheet) -> bool {
    RESULTS_HEADER.iter().all(|name| sheet.get_column_names().iter().any(|other| other == name))
}

/// Returns the day in UTC, as `2027-01-31`.
pub(crate) fn format_date(unix_ms: u64) -> String {
    // RFC 3339 ends with the year 9999, and a leader's clock can be wrong by any amount.
    let time = UNIX_EPOCH + Duration::from_millis(unix_ms.min(253_402_300_799_999));
    humantime::format_rfc3339(time).to_string()[..10].into()
}
