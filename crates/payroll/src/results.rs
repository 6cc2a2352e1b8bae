//! Each row's result, and their totals.

use std::collections::BTreeMap;
use std::io::Write;

use bursa_protocol::{Amount, RejectReason, TransferResult};

use crate::spreadsheet::escape_cell;
use crate::{Entry, Payroll, RowState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowResult {
    /// The status of the row's transfer, or `pending` if it was not sent.
    pub status: &'static str,
    pub reason: Option<&'static str>,
    /// `None` unless the row is paid.
    pub fee: Option<Amount>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub total: Tally,
    pub paid: Tally,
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
                let reason = self.account.is_none().then_some("unknown_external_id");
                return RowResult { status: "pending", reason, fee: None };
            }
        };
        let fee = match result {
            TransferResult::Saved { fee, .. } | TransferResult::Credited { fee, .. } => Some(fee),
            _ => None,
        };
        RowResult { status: result.get_status_name(), reason: result.get_reason_name(), fee }
    }
}

impl Payroll {
    pub fn get_summary(&self) -> Summary {
        let mut summary = Summary::default();
        for entry in &self.entries {
            let RowResult { status, fee, .. } = entry.get_result();
            summary.total.add_row(entry.row.amount);
            summary.by_status.entry(status).or_default().add_row(entry.row.amount);
            if let Some(fee) = fee {
                summary.paid.add_row(entry.row.amount);
                summary.fees += u128::from(fee);
            }
        }
        summary
    }

    /// Writes one CSV row per entry. The output is itself a payroll file with the same rows.
    pub fn write_results(&self, output: impl Write) -> csv::Result<()> {
        let currency = self.client.get_currency();
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record([
            "line",
            "reference",
            "account",
            "external_id",
            "amount",
            "status",
            "reason",
            "fee",
            "id",
        ])?;
        for entry @ Entry { row, .. } in &self.entries {
            let result = entry.get_result();
            let account = entry.account.or(row.payee.get_account());
            writer.write_record([
                &row.line.to_string(),
                &*escape_cell(&row.reference),
                &account.map(|account| account.to_string()).unwrap_or_default(),
                &escape_cell(row.payee.get_external_id().unwrap_or_default()),
                &currency.format_amount(row.amount),
                result.status,
                result.reason.unwrap_or_default(),
                &result.fee.map(|fee| currency.format_amount(fee)).unwrap_or_default(),
                &entry.id.to_string(),
            ])?;
        }
        Ok(writer.flush()?)
    }
}
