//! Backups: a checkpoint of every shard at one audit cut, and the history that it names.
//!
//! A store holds immutable objects that are named by their digests. History has the names that it
//! has in the archive, so backups share it with each other, and can repair the archive. A backup
//! exists once its [`Manifest`] does, which is written last.

mod account_ids;
mod archive_move;
mod archive_stores;
mod create;
mod cut;
mod empty_disk;
mod later_history;
mod lost_segments;
mod manifest;
mod resend;
mod restore;
mod store;
mod verify;

pub use account_ids::AccountIdReserver;
pub use archive_move::complete_archive_copy;
pub use create::{create_backup, record_backup};
pub use cut::UploadFailure;
pub use later_history::{LaterHistory, LaterSummary};
pub use lost_segments::{LostSegments, record_lost_segments};
pub use manifest::Manifest;
pub use resend::{ResendOutcome, RowPlan, resend_transfers};
pub use restore::restore_shards;
pub use store::BackupStore;
pub use verify::{Verification, is_outage, verify_backups};

/// Shards that are read at once. The work is mostly waiting for the store.
const READER_THREAD_COUNT: usize = 8;

fn create_reader_pool() -> anyhow::Result<rayon::ThreadPool> {
    Ok(rayon::ThreadPoolBuilder::new().num_threads(READER_THREAD_COUNT).build()?)
}
