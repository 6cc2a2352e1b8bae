//! Runs production nodes on simulated disks and a simulated network, in one seeded event loop.
//!
//! [`run_seed`] draws a configuration, load and faults, and checks every promise throughout.
//! [`run_workload`] runs a workload file. A [`Harness`] runs a scripted scenario.

mod checker;
mod client;
mod cluster;
mod counters;
mod harness;
mod policy;
mod queue;
mod seed;
mod violation;
mod workload;

pub use bursa_client_core::{FlowPolicy, QueueOrder};
pub use bursa_replica::Routing;
pub use checker::{Checker, Loss, Model};
pub use cluster::{
    Cluster, ClusterOptions, CostModel, MountDisk, NEW_BINARY, Network, OLD_BINARY, PacketFaults,
    RecoveredClone, SlowLink, Step, Stop, SuspendedMachine, create_archive_config,
    create_node_info,
};
pub use counters::Counters;
pub use harness::{Call, Harness, create_detailed_operation, create_transfer_operation};
pub use policy::Policy;
pub use seed::{
    DataLossScenario, Focus, HealthCheck, SeedOverrides, SeedReport, SweepReport, get_fault_names,
    run_seed, run_seed_with, run_seeds,
};
pub use violation::{Verdict, Violation};
pub use workload::{NetworkReport, SimulationError, WorkloadOptions, WorkloadReport, run_workload};
