//! Snapshots on disk, and their transfer. The leader offers its state, and the follower pulls the
//! history segments that it lacks and then the state, one part at a time, which limits the rate.

mod file;
mod receiver;
mod sender;

pub use self::file::*;
pub use self::receiver::{ReceiverStep, SnapshotReceiver};
pub use self::sender::SnapshotSender;
