//! Runs a node: the threads, sockets and TLS around the sans-IO core of `bursa-replica`. Also
//! creates clusters, and runs one on the local machine.

mod bootstrap;
mod clients;
mod connection_table;
mod descriptors;
mod driver;
mod frames;
mod gated_future;
mod heap;
mod local_cluster;
mod logging;
mod operator;
mod peer;
mod ports;
mod process;
mod setup;
mod socket;
mod supervisor;
mod tls;
mod usage;

pub use bootstrap::{BootstrapStage, find_started_state};
pub use bursa_replica::Routing;
pub use heap::prefault_heap;
pub use local_cluster::{ClusterUsage, LocalCluster};
pub use operator::{Discovery, OperatorKey};
pub use ports::find_free_base_port;
pub use process::run_node;
pub use setup::{
    ADMIN_TOKEN_NAME, Authority, CaRotation, DirectoryLock, Host, InitOptions, NodeProvisioner,
    OpenNodeDisk, RotationStep, TlsNames, Tuning, clear_node_removal, format_endpoint,
    get_client_config_path, get_node_directory, has_bootstrap_permit, has_bootstrap_record,
    holds_cluster, init_cluster, init_cluster_with, record_removed_nodes, use_bootstrap_permit,
    write_tuning,
};
pub use usage::measure_process;
