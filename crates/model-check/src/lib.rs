//! An exhaustive check of the receipt and window protocol over the real `Ledger` and `Leader`.
//!
//! `docs/model-check.md` describes the model and its limits.

#![cfg(test)]

mod model;
mod properties;
mod recovery;
mod scenario;
mod shape;
mod shard;
mod tests;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
