//! The sans-IO core of a node: many Raft groups over one WAL, routing between shards, and
//! recovery from lost, old or damaged disks.
//!
//! A driver feeds [`Input`]s to a [`Node`] and carries out the [`Effect`]s that it returns. The
//! server and the simulator are two such drivers.

mod archive_handovers;
mod bulk;
mod catch_up;
mod checkpoint;
mod cleanup;
mod clocks;
mod consensus_replica;
mod context;
mod controller;
mod epoch_guard;
mod event_tail;
mod executor;
mod file_scheduler;
mod flood_detector;
mod follower_delivery;
mod follower_flow;
mod history_maintainer;
mod id_prefetch;
mod idle_ticks;
mod inventory;
mod io;
mod job_class;
mod lane;
mod leader_check;
mod local_replica;
mod log_fragments;
mod map_entry;
mod map_update;
mod message;
mod node;
mod node_file;
mod node_health;
mod node_map;
mod node_services;
mod options;
mod outbox;
mod output;
mod pacer;
mod peer_check;
mod peers;
mod permits;
#[cfg(test)]
mod protocol_tests;
mod raft_group;
mod raft_types;
mod read_service;
mod reads;
mod recovery;
mod rejoin;
mod retained;
mod retention_log;
mod router;
mod scrub_pacer;
mod segment_stagger;
mod shard_input;
mod shard_outcome;
mod shard_pipeline;
mod shard_recovery;
mod slot;
mod snapshot;
mod snapshot_name;
mod state_machine;
mod stored_map;
mod summary_collector;
#[cfg(test)]
mod test_fixtures;
mod timing;
mod verification;
mod verifier;
mod wal_queue;
mod wal_record;
mod wal_replay;
mod wal_scrubber;
mod wal_status;
mod wal_writer;
mod write_failures;

pub use bursa_ledger::StateSize;
pub use checkpoint::Checkpoint;
pub use inventory::{LogInventory, read_inventories};
pub use io::{Completion, Effect, Input, Job};
pub use job_class::{JobClass, ReadFlow};
pub use lane::Lane;
pub use message::{PACKET_BYTES_MAX, PEER_PROTOCOL_VERSION, Packet};
pub use node::{
    Node, check_stored_genesis, create_state, has_started_with_state, remove_first_state,
};
pub use options::{NodeConfig, NodeOptions, OpenStore, Routing, ScrubOptions};
pub use raft_types::get_recovery_epoch;
pub use retained::{RetainedHistory, is_retained_file, list_retained_histories};
