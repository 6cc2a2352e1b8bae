//! What a node reports about itself. These are local views and are not linearizable.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Amount, ClusterVersion, Extension, Extensions, LogEnd, NodeId, NodeVersions, PairStatus,
    RetainedId, ShardId, ShardSummary,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: NodeId,
    /// Every replica that is placed here is a committed, caught-up voter. Without one, a peer answers.
    /// A node with a fault is not ready, unless the healthy ones are no majority.
    pub ready: bool,
    pub health: NodeHealthStatus,
    pub map_version: u64,
    #[serde(rename = "boot_epoch")]
    pub boot_generation: u64,
    pub disk_free_bytes: u64,
    /// Free space is below the reserve.
    pub disk_full: bool,
    /// A WAL write has been outstanding for too long, or other writes keep failing despite free space.
    pub disk_stalled: bool,
    pub entry_interval_us: u64,
    pub counters: NodeCounters,
    /// From a transfer's arrival at this node until it was reported as saved or credited.
    pub save_latency: LatencyHistogram,
    /// The same until it was reported as credited, for the transfers whose client waited for that.
    pub credit_latency: LatencyHistogram,
    /// Filled in by the server, since the node's core cannot observe its process.
    pub process: ProcessUsage,
    pub id_index: IdIndexStatus,
    pub history: HistoryStatus,
    pub replicas: Vec<ReplicaStatus>,
    /// By shard, the highest term that the node has heard of. A restart keeps its recovery epoch.
    pub announced_terms: Vec<u64>,
    pub versions: NodeVersions,
    /// The active version, according to the node's map.
    pub cluster_version: ClusterVersion,
    /// The fields that later binaries add.
    pub extensions: Extensions,
}

/// The delays that a node has sustained for the last 1.6 s, and how they compare with its peers'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHealthStatus {
    pub fault: Option<NodeFault>,
    pub sync_delay_us: u64,
    /// Beyond the distance, on most of its links.
    pub network_delay_us: u64,
    pub scheduling_delay_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeFault {
    SlowDisk,
    /// Its packets are delayed or lost.
    SlowNetwork,
    SlowCpu,
    /// It hears none of its peers.
    Isolated,
}

impl NodeFault {
    pub const ALL: [Self; 4] = [Self::SlowDisk, Self::SlowNetwork, Self::SlowCpu, Self::Isolated];

    pub const fn get_name(self) -> &'static str {
        match self {
            Self::SlowDisk => "slow_disk",
            Self::SlowNetwork => "slow_network",
            Self::SlowCpu => "slow_cpu",
            Self::Isolated => "isolated",
        }
    }
}

/// The histories of all of a node's replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// The size of the segments on the node's disk.
    pub local_bytes: u64,
    /// Until the disk is full, at the last hour's rate. Absent without load, and while an archive
    /// keeps the local history bounded.
    pub disk_seconds_left: Option<u64>,
    pub archived_segment_count: u64,
    pub unarchived_segment_count: u64,
    pub statement_index_bytes: u64,
    /// The written segments that the statement index lacks. Pages that need them are slower.
    pub unindexed_segment_count: u64,
    /// The histories that lost to another, until the operator deletes them.
    pub retained_histories: Vec<RetainedId>,
    /// Why the node currently cannot use the archive.
    pub archive_error: Option<String>,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCounters {
    /// Terms in which a local replica became leader, handovers included.
    pub elections_won: u64,
    pub leader_handovers: u64,
    pub entries_proposed: u64,
    /// Those that followed an entry in flight.
    pub entries_pipelined: u64,
    /// Reads that need no log entry, and the rounds in which they were confirmed.
    pub reads: u64,
    pub read_rounds: u64,
    pub wal_writes: u64,
    pub wal_bytes: u64,
    pub packets_sent: u64,
    pub snapshots_written: u64,
    pub snapshots_installed: u64,
    /// Attempts answered with `retry_later`.
    pub transfers_refused: u64,
    pub scrubbed_bytes: u64,
    /// Passes of the scrubber over the files of one replica.
    pub scrub_passes: u64,
    pub damaged_files_found: u64,
    pub files_repaired: u64,
    pub pages_repaired: u64,
    /// Log entries that a replica took from its peers after damage to a WAL.
    pub entries_repaired: u64,
    pub archive_scrubbed_bytes: u64,
    /// Archived objects that were uploaded again from local files.
    pub objects_repaired: u64,
    /// Local files that were deleted because they are archived.
    pub segments_evicted: u64,
    /// Replicas whose history was retained before they were rebuilt or removed.
    pub histories_retained: u64,
}

/// The index of the ids that are not time-ordered, summed over a node's replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdIndexStatus {
    pub cache_bytes: u64,
    pub cache_used_bytes: u64,
    /// With a smaller cache, a new id of that kind costs a read from disk.
    pub cache_required_bytes: u64,
    pub disk_bytes: u64,
    /// Ids that jobs have looked up since the process started.
    pub lookups: u64,
    /// Pages that those lookups have read.
    pub page_reads: u64,
    /// What merges have written since the process started.
    pub merged_bytes: u64,
}

/// Inclusive upper bounds of the buckets of a [`LatencyHistogram`].
pub const LATENCY_BOUNDS_MS: [u64; 16] =
    [1, 2, 5, 10, 15, 20, 35, 50, 100, 200, 350, 500, 1000, 2000, 5000, 10_000];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// Not cumulative. The last bucket is above all bounds.
    pub counts: [u64; LATENCY_BOUNDS_MS.len() + 1],
    pub sum_us: u64,
}

impl LatencyHistogram {
    pub fn record(&mut self, latency: Duration, count: u64) {
        let latency_us = latency.as_micros() as u64;
        self.counts[LATENCY_BOUNDS_MS.partition_point(|bound| bound * 1000 < latency_us)] += count;
        self.sum_us += latency_us * count;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub uptime_ms: u64,
    pub cpu_ms: u64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    /// What the process has sent to block devices.
    pub written_bytes: u64,
    /// Size of the node's state directory.
    pub disk_bytes: u64,
}

/// The cores that the process may use, within its affinity mask and its cgroup's quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoreCount(pub u32);

impl Extension for CoreCount {
    const TAG: u32 = 100;
}

impl NodeStatus {
    pub fn get_core_count(&self) -> Option<u32> {
        self.extensions.get().ok().flatten().map(|CoreCount(count)| count)
    }
}

pub const DAMAGED_OBJECT_COUNT_MAX: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub role: Role,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub applied_index: u64,
    /// Digest of the replicated state at `applied_index`.
    pub state_digest: u64,
    pub event_count: u64,
    /// Absent while the replica has no usable state.
    pub summary: Option<ShardSummary>,
    /// Present if the replica has state, and its shard has no leader or is rewound.
    pub log_end: Option<LogEnd>,
    /// The replica ids of the voters. Empty while they are changing.
    pub voter_ids: Vec<u64>,
    /// The incoming and the outgoing voters, while they are changing.
    pub joint_voter_ids: Option<[Vec<u64>; 2]>,
    /// On the leader only.
    pub members: Vec<MemberStatus>,
    /// On the leader only: unacknowledged receipts per destination, where not zero.
    pub in_flight: Vec<(ShardId, u64)>,
    /// Files that are known to be damaged or missing, and are not repaired yet.
    pub damaged_file_count: u64,
    /// The same for the shard's objects in the archive, up to [`DAMAGED_OBJECT_COUNT_MAX`].
    pub damaged_objects: Vec<String>,
    /// It has applied nothing for seconds, although entries are waiting.
    pub is_stalled: bool,
    /// On the leader only: it or a majority lacks disk space, so it refuses new transfers.
    pub is_disk_full: bool,
    pub id_index: IdIndexState,
    /// On the leader only, once it has applied the earlier terms and serves requests.
    pub load: Option<ShardLoad>,
    /// Present while the replica does not vote, because it has yet to prove its disk current.
    pub verification: Option<VerificationStatus>,
    /// Present once the replica has left its epoch for the recovery that starts this one.
    pub fence_epoch: Option<u64>,
    /// While it repairs its log, the nodes that have yet to say that they have nothing to add.
    pub repair_source_nodes: Vec<NodeId>,
    /// The nodes that retain a history of the shard, according to its log.
    pub retaining_nodes: Vec<NodeId>,
    /// On the leader only: the entries that it has proposed and not applied.
    pub entries_in_flight: u64,
    /// The last height that it has heard from each shard that it witnesses.
    pub heard_heights: Vec<(ShardId, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerificationStatus {
    /// The nodes that have yet to answer. With five voters, not all of them are needed.
    pub awaited_nodes: Vec<NodeId>,
    /// A majority of the voters is stale or has no state, so no answer can end the verification.
    pub is_blocked: bool,
}

/// How well a replica could check ids that are not time-ordered. Ordered from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IdIndexState {
    #[default]
    Complete,
    /// Many local segments are not indexed yet, so a check is slow.
    Behind,
    /// A segment that is not indexed is damaged or only in the archive, so a check may fail.
    Missing,
    /// Only lost segments are not indexed, so no repair is due, but a check of an id in their range
    /// fails. It needs [`crate::LOST_SEGMENTS_VERSION`].
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    /// The highest backlog within [`Self::PEAK_WINDOW_MS`]. The backlog itself falls to zero early
    /// in each block, so a poll can miss it every time.
    pub backlog_peak: u64,
    /// The congested destinations, each with the fee that gets a transfer through from this shard.
    pub congestion_fees: Vec<(ShardId, Amount)>,
    /// Filled in by the server, which admits transfers before they reach the node's core.
    pub admission: AdmissionStatus,
}

/// The queue of transfers in front of a shard's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionStatus {
    /// The longest recent wait of a request for its first answer.
    pub queueing_delay_us: u64,
    /// Attempts answered with `overloaded` since the process started.
    pub shed_count: u64,
    /// Some were shed within [`ShardLoad::PEAK_WINDOW_MS`].
    pub is_shedding: bool,
}

impl ShardLoad {
    /// Longer than the time between two polls of the dashboard.
    pub const PEAK_WINDOW_MS: u32 = 5000;

    /// Returns the fee that gets a transfer through to each shard, and `None` where it is not
    /// congested. `loads` are those of the leaders, since each source runs its own auction.
    pub fn merge_congestion_fees<'a>(
        shard_count: usize,
        loads: impl IntoIterator<Item = &'a Self>,
    ) -> Vec<Option<Amount>> {
        let mut fees = vec![None; shard_count];
        for &(destination, fee) in loads.into_iter().flat_map(|load| &load.congestion_fees) {
            fees[destination as usize] = fees[destination as usize].max(Some(fee));
        }
        fees
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    #[default]
    Follower,
    Candidate,
    /// Catching up without a vote.
    Learner,
    /// Its state is missing or cannot be trusted, so it waits for a leader to admit it.
    Recovering,
    /// It found a broken invariant and stopped.
    Stopped,
    /// The shard's replicas hold conflicting commits, and wait for `recover-shard`.
    Diverged,
}

/// A member of a Raft group, as the leader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub node: NodeId,
    pub voter: bool,
    /// It answers, and its log is close to the leader's.
    pub caught_up: bool,
}

/// A linearizable view of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub leader: NodeId,
    pub term: u64,
    pub event_count: u64,
    pub summary: ShardSummary,
    pub members: Vec<MemberStatus>,
    /// One per other shard.
    pub pairs: Vec<PairStatus>,
}
