//! The `--history` file: one CSV row per unique transfer.

use std::fs::File;
use std::time::Duration;

use bursa_protocol::{AccountId, Amount, TransferId};
use bursa_workload::{Row, Source, Workload};
use serde::Serialize;

#[derive(Serialize)]
struct HistoryRow<'a> {
    stream: &'a str,
    id: TransferId,
    from: AccountId,
    to: AccountId,
    amount: Amount,
    max_fee: Amount,
    status: &'static str,
    reason: Option<&'static str>,
    fee: Amount,
    sequence: Option<u64>,
    scheduled_ms: f64,
    saved_ms: Option<f64>,
    credited_ms: Option<f64>,
}

/// Appends the transfers of `source`, after a header if they are the first.
pub fn write_history_rows(
    writer: &mut csv::Writer<File>,
    workload: &Workload,
    source: &Source,
) -> csv::Result<()> {
    for Row { stream, transfer, scheduled, outcome } in source.get_rows() {
        let result = outcome.get_result();
        writer.serialize(HistoryRow {
            stream: &workload.streams[stream].name,
            id: transfer.id,
            from: transfer.from,
            to: transfer.to,
            amount: transfer.amount,
            max_fee: transfer.max_fee,
            status: result.get_status_name(),
            reason: result.get_reason_name(),
            fee: outcome.get_fee(),
            sequence: outcome.get_sequence(),
            scheduled_ms: convert_to_ms(scheduled),
            saved_ms: outcome.get_saved_time().map(convert_to_ms),
            credited_ms: outcome.get_credited_time().map(convert_to_ms),
        })?;
    }
    Ok(writer.flush()?)
}

fn convert_to_ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}
