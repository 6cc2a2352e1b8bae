//! The sans-IO core of a node: many Raft groups over one WAL, routing between shards, and
//! recovery from lost, old or damaged disks.
//!
//! A driver feeds [`Input`]s to a [`Node`] and carries out the [`Effect`]s that it returns. The
//! server and the simulator are two such drivers.

mod boot;
mod checkpoint;
mod context;
mod controller;
mod executor;
mod file_scheduler;
mod host;
mod id_prefetch;
mod io;
mod message;
mod node;
mod node_file;
mod options;
mod outbox;
mod output;
mod pacer;
mod peers;
mod permits;
#[cfg(test)]
mod protocol_tests;
mod raft_group;
mod raft_types;
mod repairer;
mod replica_state;
mod router;
mod scrub_pacer;
mod slot;
mod snapshot;
mod state_machine;
mod stored_map;
mod wal_queue;
mod wal_record;
mod wal_writer;

pub use checkpoint::Checkpoint;
pub use io::{Completion, Effect, Input, Job, JobClass, Lane};
pub use message::{PACKET_BYTES_MAX, PEER_PROTOCOL_VERSION, Packet};
pub use node::{Node, create_state};
pub use options::{NodeConfig, NodeOptions, OpenStore, Routing, ScrubOptions};
