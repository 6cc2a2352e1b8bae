//! Bulk payouts, from spreadsheet files or from a [`Draft`].
//!
//! A row's transfer id is derived from the batch name and the row's reference, so the ledger is
//! the only record of progress. A run takes these steps: [`read_rows`], [`Payroll::load`],
//! [`Payroll::claim_restored_debits`], [`Payroll::find_refusals`], [`Payroll::find_problems`],
//! [`Payroll::open_batch`], [`Payroll::pay_rows`] and [`Payroll::complete_batch`]. The payer's
//! shard makes the payments.

mod account_file;
mod amount;
mod columns;
mod control_totals;
mod currency_check;
mod currency_label;
mod draft;
mod file;
mod guards;
mod joined_rows;
mod last_payee;
mod lookalikes;
mod lost_rows;
mod memory;
mod normalize;
mod payees;
mod payment;
mod payroll;
mod problem;
mod reference;
mod repeats;
mod results;
mod rewinds;
mod row_ids;
mod row_parser;
mod rows;
mod sheet;
mod skipped_rows;
mod spending_limit;
mod split_amount;
pub mod spreadsheet;
mod truncation;
mod unrecorded;

pub use account_file::{AccountRow, read_account_rows};
pub use amount::DecimalSeparator;
pub use columns::ColumnHeader;
pub use draft::{
    BatchProgress, BatchState, Draft, DraftError, DraftRow, DraftRowResult, InvalidRow, encode_page,
};
pub use file::{FileOptions, Payee, PayrollFile, Row, read_rows, read_unconfirmed_rows};
pub use guards::Overrides;
pub use last_payee::check_last_payee;
pub use lookalikes::check_new_accounts;
pub use lost_rows::{LostRowState, RowId, prepare_lost_rows};
pub use memory::MemoryLimit;
pub use normalize::are_similar_names;
pub use payees::UnavailableShards;
pub use payment::{PaymentOptions, cancel_file_run};
pub use payroll::{Entry, Payroll, RowState};
pub use problem::Problem;
pub use results::{RowResult, Summary, Tally};
pub use skipped_rows::{SkipReason, SkippedRow};
