//! Tests of the public API, against in-memory models and under disk faults.

mod archive;
mod archive_moves;
mod colliding_ids;
mod disk;
mod file;
mod format;
mod history;
mod history_model;
mod id_index;
mod late_ids;
mod lost_segments;
mod past;
mod repair;
mod restore;
mod statement_index;
mod wal;
mod wal_bounds;
mod wal_model;
