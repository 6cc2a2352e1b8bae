//! The pipe from a [`LocalCluster`](crate::LocalCluster) to the standard input of its nodes.

use std::io;

use crate::peer::Partition;

/// Set in the environment of a supervised node. No other node reads its standard input.
pub const SUPERVISED_VARIABLE: &str = "BURSA_SUPERVISED";

pub const PARTITION_COMMAND: &str = "partition";
pub const HEAL_COMMAND: &str = "heal";

/// Exits the process when the pipe closes, which it does however the supervisor ends.
pub fn run_commands(partition: &Partition) {
    for line in io::stdin().lines().map_while(Result::ok) {
        match line.as_str() {
            PARTITION_COMMAND => partition.start(),
            HEAL_COMMAND => partition.end_partition(),
            command => tracing::warn!(command, "unknown supervisor command"),
        }
    }
    std::process::exit(0);
}
