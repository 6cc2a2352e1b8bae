//! Tests of the public API, on shards that are connected by an in-memory network.

#![allow(clippy::disallowed_types, reason = "no test iterates over a hash map")]

mod accounts;
mod arrival;
mod assets;
mod closures;
mod debts;
mod details;
mod fees;
mod follower_sender;
mod harness;
mod holds;
mod neighbors;
mod pair_summaries;
mod payroll;
mod pipeline;
mod random_faults;
mod random_rewinds;
mod receipts;
mod recording;
mod resend;
mod rewinds;
mod settings;
mod sparse_links;
mod steady_floods;
mod transactions;
mod transfer_rules;
mod window_allocation;
mod witnesses;
