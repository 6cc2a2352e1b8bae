//! An exhaustive check of the receipt and window protocol over the real `Ledger` and `Leader`, and
//! one of disk verification over an abstract Raft group.
//!
//! `journal/model-check.md` describes the models and their limits.

#![cfg(test)]

mod model;
mod properties;
mod recovery;
mod scenario;
mod shape;
mod shard;
mod tests;
mod verification;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
