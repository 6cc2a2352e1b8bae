//! The Rust client: finds each shard's leader, batches by shard and resends safely.
//!
//! ```no_run
//! use bursa_client::protocol::{Transfer, Wait};
//! use bursa_client::{Client, ClientConfig, ClientError, create_transfer_id};
//!
//! # async fn run_example() -> Result<(), ClientError> {
//! let client = Client::connect(&ClientConfig::load("bursa-data/client.toml")?).await?;
//! let transfer = Transfer { id: create_transfer_id(), from: 1, to: 2, amount: 1250, max_fee: 5 };
//! let results = client.transfer(vec![transfer], Wait::Credited).await?;
//! println!("{}", results[0].get_status_name());
//! # Ok(())
//! # }
//! ```

mod accounts;
mod assets;
mod attempts;
mod backoff;
mod busy_time;
mod call_driver;
mod cancel;
mod client;
mod closures;
mod cluster;
mod config;
mod connection;
mod crypto;
mod csv_cell;
mod currency;
mod cursor;
mod delegation;
mod detailed_transfers;
mod error;
mod feed;
mod flow;
mod groups;
mod history;
mod holds;
mod hot_accounts;
mod http_connector;
pub mod identity;
mod pacer;
mod past;
mod payroll;
mod pool;
mod replica_reader;
mod resend;
mod router;
mod session;
mod spending_limits;
mod statement;
mod statement_search;
mod timestamp;
mod tokens;
mod trace;
mod transfer_list;
mod transfers;
mod write_log;
mod write_queue;

pub use assets::CreatedAsset;
pub use backoff::Backoff;
pub use bursa_client_core::{Admission, CallUpdates, FlowPolicy, QueueOrder};
pub use bursa_protocol as protocol;
pub use client::{Client, DEFAULT_TIMEOUT};
pub use config::ClientConfig;
pub use connection::{Connection, Connector};
pub use crypto::create_crypto_provider;
pub use csv_cell::{format_csv_cell, strip_leading_escape, unescape_cell};
pub use currency::{AmountError, Currency, format_account_amount, format_shard_fee};
pub use cursor::Page;
pub use cursor::list::decode_list_cursor;
pub use error::ClientError;
pub use feed::{
    AccountWatch, FEED_WAIT_MAX, FeedPage, FeedPlan, LATEST_FEED_CURSOR, ShardSelection,
};
pub use hot_accounts::{HOT_ACCOUNTS_INTERVAL, HotAccount, HotAccounts};
pub use pacer::Pacer;
pub use past::require_final;
pub use payroll::{DraftPages, PayrollClient, RunResult};
pub use statement::{LineKind, StatementLine, create_statement_lines};
pub use statement_search::{FoundLines, SEARCH_PAGE_LENGTH, StatementSearch};
pub use timestamp::{Timestamp, TimestampError, create_period, format_time};
pub use tokens::{Revocation, generate_token, get_token_digest};
pub use trace::{Trace, TraceOutcome, TraceStage};
pub use transfers::{Submission, TransferOutcomes, create_transfer_id};
pub use write_log::WriteLog;
