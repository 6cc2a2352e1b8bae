//! Tests of the public API, on shards that are connected by an in-memory network.

mod accounts;
mod admission;
mod arrival;
mod harness;
mod random_faults;
mod receipts;
mod rewinds;
mod transfer_rules;
