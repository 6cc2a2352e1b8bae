//! In-memory disks and stores with fault injection, for the simulator and for tests.
//!
//! No crate of a node may depend on this one, which `.ci/lint` checks.

mod copy;
mod disk;
mod file;
mod object_store;
mod runtime_store;

pub use copy::CopyMode;
pub use disk::{DiskImage, MemoryDisk};
pub use object_store::{MemoryObjectStore, StoreFault};
pub use runtime_store::MemoryRuntimeStore;
