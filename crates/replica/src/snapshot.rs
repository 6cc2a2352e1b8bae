//! Snapshots on disk, and their transfer. The leader offers its state, and the follower pulls the
//! history segments that it lacks and then the state, at the rate of its node's bulk budget.

mod file;
mod receiver;
mod request;
mod segment_download;
mod sender;
mod state_download;

pub use self::file::*;
pub use self::receiver::{ReceiverJob, SnapshotReceiver};
pub use self::segment_download::{LIST_LENGTH_MAX, SegmentList, Sources};
pub use self::sender::SnapshotSender;
