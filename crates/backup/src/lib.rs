//! Backups: a checkpoint of every shard at one audit cut, and the history that it names.
//!
//! A store holds immutable objects that are named by their digests. History has the names that it
//! has in the archive, so backups share it with each other, and can repair the archive. A backup
//! exists once its [`Manifest`] does, which is written last.

mod create;
mod manifest;
mod restore;
mod verify;

pub use create::{BackupFailure, create_backup};
pub use manifest::{BackupStore, Manifest};
pub use restore::{RestoreOptions, restore_backup};
pub use verify::{Verification, verify_backups};

/// Shards that are read at once. The work is mostly waiting for the store.
const READER_THREAD_COUNT: usize = 8;

fn create_reader_pool() -> anyhow::Result<rayon::ThreadPool> {
    Ok(rayon::ThreadPoolBuilder::new().num_threads(READER_THREAD_COUNT).build()?)
}
