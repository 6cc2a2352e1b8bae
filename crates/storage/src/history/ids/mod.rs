//! The answer to "is this id settled?", which a leader needs for every transfer.
//!
//! [`IdTables`] answer for the newest segments, from memory. Of the older segments, a version 7 id
//! names the few that could hold it, and the [`MergedIndex`] names them for any other id.

mod buckets;
mod filter;
mod merged;
mod run;
mod segment_table;
mod tables;

pub use self::merged::{IdIndexJob, IdIndexOutcome, MergedIndex, MergedView};
pub use self::run::parse_id_index_name;
pub use self::tables::{IdTables, WrittenTables};
