#![allow(dead_code, reason = "`scopes.rs` uses a subset")]

#[path = "../cli/support/mod.rs"]
mod shared;

pub use shared::*;
