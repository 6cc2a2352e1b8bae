//! Bulk payouts from spreadsheet files.
//!
//! A row's transfer id is derived from the batch name and the row's reference, so the ledger is
//! the only record of progress: [`read_rows`] parses a file, [`Payroll::load`] looks up what the
//! ledger knows about each row, and [`Payroll::pay_rows`] sends the rest.

mod account_file;
mod amount;
mod currency_check;
mod file;
mod normalize;
mod payment;
mod payroll;
mod problem;
mod reference;
mod results;
mod sheet;
mod split_amount;
pub mod spreadsheet;

pub use account_file::{AccountRow, read_account_rows};
pub use amount::DecimalSeparator;
pub use file::{FileOptions, Payee, Row, read_rows};
pub use normalize::normalize_batch_name;
pub use payment::PaymentOptions;
pub use payroll::{Entry, Payroll, RowState};
pub use problem::Problem;
pub use results::{RowResult, Summary, Tally};
