//! A black-box check of Bursa's promises, written from its documentation alone.
//!
//! Concurrent clients use the HTTP API while nodes fail, and record each call and reply.
//! [`check_record`] then compares that record with the event logs that the cluster serves.

mod check;
mod cli;
mod http;
mod local;
pub mod record;
mod run;
mod session;
mod settle_drafts;
mod settle_wallet;
mod workload;

pub use check::{Promise, Report, Violations, check_record};
pub use local::{CopyTool, LocalOptions, Scenario, check_local_cluster};
pub use run::{ExistingOptions, LoadOptions, record_existing_cluster};
