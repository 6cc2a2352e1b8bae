//! Payroll files that people and spreadsheets have formatted or damaged.

mod assets;
mod control_totals;
mod damage;
mod limits;
mod long_ids;
mod ordinary;
mod skipped_rows;
mod text;
mod workbook;
mod workbook_damage;
mod workbook_visibility;
mod writers;
mod xlsx;

use bursa_client::Currency;
use bursa_payroll::{FileOptions, Payee, Problem, read_rows, read_unconfirmed_rows};
use bursa_protocol::Amount;

const OPTIONS: FileOptions = FileOptions::new(Currency { decimals: 2 });

/// Returns each row's payee and amount, or the problems as text.
fn read_payments(
    bytes: impl AsRef<[u8]>,
    options: &FileOptions,
) -> Result<Vec<(String, Amount)>, String> {
    let format_problems =
        |problems: Vec<Problem>| Vec::from_iter(problems.iter().map(Problem::to_string)).join("\n");
    let rows = read_rows(bytes.as_ref(), options).map_err(format_problems)?.rows;
    let payments = rows.into_iter().map(|row| match row.payee {
        Payee::ExternalId(external_id) => (external_id.into(), row.amount),
        Payee::Account(account) | Payee::Both(account, _) => (account.to_string(), row.amount),
    });
    Ok(payments.collect())
}

fn read_amounts(bytes: impl AsRef<[u8]>, options: &FileOptions) -> Result<Vec<Amount>, String> {
    Ok(read_payments(bytes, options)?.into_iter().map(|(_, amount)| amount).collect())
}

#[track_caller]
fn assert_refused(bytes: impl AsRef<[u8]>, start: &str, cause: &str) {
    let result = read_payments(&bytes, &OPTIONS);
    let is_expected = |message: &String| message.starts_with(start) && message.contains(cause);
    let text = String::from_utf8_lossy(bytes.as_ref());
    assert!(result.as_ref().is_err_and(is_expected), "{text:.200}\n{result:?}");
}

/// Asserts that the workbook is refused for `cause` until the total of its stored amounts is given.
#[track_caller]
fn assert_needs_total(bytes: impl AsRef<[u8]>, start: &str, cause: &str) {
    assert_refused(&bytes, start, cause);
    assert_refused(&bytes, start, "not plain, so pass --expected-total");
    let (file, _) = read_unconfirmed_rows(bytes.as_ref(), &OPTIONS).unwrap();
    let total = file.rows.iter().map(|row| row.amount).sum();
    let read =
        |total| read_rows(bytes.as_ref(), &FileOptions { expected_total: Some(total), ..OPTIONS });
    assert_eq!(read(total).unwrap().rows, file.rows);
    assert!(read(total + 1).is_err());
}
