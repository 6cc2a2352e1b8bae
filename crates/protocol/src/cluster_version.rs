//! The version that selects the formats which a cluster writes.

use serde::{Deserialize, Serialize};

/// Committed in the cluster map, apart from the version of any node's binary. It never decreases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// Data of the formats before it is converted to this version at the first start.
    pub const FIRST: Self = Self(7);

    /// The highest version that this binary can write.
    pub const LATEST: Self = Self(7);
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}
