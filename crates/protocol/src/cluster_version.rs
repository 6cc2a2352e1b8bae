//! The version that selects the formats which a cluster writes. See docs/architecture.md.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, RequestError};

/// Committed in the cluster map, apart from the version of any node's binary. It never decreases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u8);

impl ClusterVersion {
    /// Data of the formats before it is converted to this version at the first start.
    pub const FIRST: Self = Self(7);

    /// The highest version that this binary can write.
    pub const LATEST: Self = Self(9);

    /// Fails unless a request that needs `self` may run on a shard at version `active`.
    pub fn require_active(self, active: Self) -> Result<(), RequestError> {
        match self <= active {
            true => Ok(()),
            false => Err(RequestError::VersionInactive { required: self, active }),
        }
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The cluster versions at which a binary can run, both ends included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: ClusterVersion,
    pub max: ClusterVersion,
}

impl VersionRange {
    /// The range of this binary. A node's core takes its range from its options instead.
    pub const SUPPORTED: Self = Self { min: ClusterVersion::FIRST, max: ClusterVersion::LATEST };

    /// Fails if the range ends below `floor`.
    pub fn check_floor(self, floor: ClusterVersion) -> Result<(), UnsupportedVersion> {
        match floor <= self.max {
            true => Ok(()),
            false => Err(UnsupportedVersion { required: floor, supported: self }),
        }
    }

    /// Fails unless the range has both the active and the target version of `map`.
    pub fn check_map(self, map: &ClusterMap) -> Result<(), UnsupportedVersion> {
        self.check_floor(map.target_cluster_version)?;
        match self.min <= map.cluster_version {
            true => Ok(()),
            false => Err(UnsupportedVersion { required: map.cluster_version, supported: self }),
        }
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "{}", self.max),
            false => write!(formatter, "{} to {}", self.min, self.max),
        }
    }
}

/// What a node states in the peer handshake, in its status and in its reports to shard 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersions {
    pub supported: VersionRange,
    /// Stored on the node's disk. A binary whose range ends below it neither starts on that disk nor
    /// connects to the node.
    pub fence: ClusterVersion,
}

impl NodeVersions {
    /// Fails if `peer` requires a higher version than this node supports.
    pub fn check_peer(self, peer: Self) -> Result<(), UnsupportedVersion> {
        self.supported.check_floor(peer.fence.max(peer.supported.min))
    }

    pub fn is_compatible_with(self, peer: Self) -> bool {
        self.check_peer(peer).and(peer.check_peer(self)).is_ok()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "cluster version {required} is required, but this binary supports cluster version {supported}"
)]
pub struct UnsupportedVersion {
    pub required: ClusterVersion,
    pub supported: VersionRange,
}

impl ClusterMap {
    pub(crate) fn validate_version_change(&self, previous: &Self) -> Result<(), String> {
        let (active, target) = (self.cluster_version, self.target_cluster_version);
        let previous_target = previous.target_cluster_version;
        if !(previous.cluster_version..=previous_target).contains(&active) {
            return Err(format!(
                "cluster_version is {active}, but must be from {} to {previous_target}",
                previous.cluster_version
            ));
        }
        // Shard 0 checks that the binary of every member has the target.
        if target < previous_target {
            return Err(format!(
                "target_cluster_version is {target}, but must be at least {previous_target}"
            ));
        }
        if active == ClusterVersion::FIRST && !self.extensions.is_empty() {
            return Err(format!("extensions must be empty at cluster version {active}"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LedgerConfig;

    fn create_range(min: u8, max: u8) -> VersionRange {
        VersionRange { min: ClusterVersion(min), max: ClusterVersion(max) }
    }

    fn create_map((active, target): (u8, u8)) -> ClusterMap {
        ClusterMap {
            cluster_version: ClusterVersion(active),
            target_cluster_version: ClusterVersion(target),
            ..ClusterMap::new(Default::default(), LedgerConfig::new(1, 500))
        }
    }

    #[test]
    fn a_range_needs_the_active_and_the_target_version() {
        let get_required = |range: VersionRange, versions| {
            range.check_map(&create_map(versions)).err().map(|error| error.required.0)
        };
        assert_eq!(get_required(create_range(7, 8), (7, 8)), None);
        assert_eq!(get_required(create_range(7, 7), (7, 8)), Some(8));
        assert_eq!(get_required(create_range(8, 9), (7, 8)), Some(7));
        assert_eq!(
            create_range(7, 8).check_floor(ClusterVersion(9)).unwrap_err().to_string(),
            "cluster version 9 is required, but this binary supports cluster version 7 to 8"
        );
    }

    #[test]
    fn nodes_are_compatible_if_their_ranges_overlap_at_or_above_both_fences() {
        let create = |min, max, fence| NodeVersions {
            supported: create_range(min, max),
            fence: ClusterVersion(fence),
        };
        let old = create(7, 7, 7);
        for (peer, expected) in
            [(create(7, 8, 7), true), (create(7, 8, 8), false), (create(8, 9, 7), false)]
        {
            assert_eq!([old.is_compatible_with(peer), peer.is_compatible_with(old)], [expected; 2]);
            assert_eq!((old.check_peer(peer).is_ok(), peer.check_peer(old)), (expected, Ok(())));
        }
    }

    #[test]
    fn a_version_is_first_the_target_and_then_active_and_never_decreases() {
        for (previous, next, expected) in [
            ((7, 7), (7, 8), true),
            ((7, 8), (8, 8), true),
            ((7, 7), (8, 8), false),
            ((7, 7), (7, 9), true),
            ((7, 8), (7, 7), false),
            ((8, 8), (7, 8), false),
        ] {
            let result = create_map(next).validate_version_change(&create_map(previous));
            assert_eq!(result.is_ok(), expected, "from {previous:?} to {next:?}: {result:?}");
        }
    }

    #[test]
    fn the_error_of_an_inactive_version_names_both_versions_and_the_command() {
        assert_eq!(ClusterVersion(8).require_active(ClusterVersion(8)), Ok(()));
        assert_eq!(
            ClusterVersion(8).require_active(ClusterVersion(7)).unwrap_err().to_string(),
            "the request needs cluster version 8, but version 7 is active; upgrade every node, \
             and run `bursa cluster finalize-upgrade`"
        );
    }
}
