//! The Prometheus metrics. All are derived from status reports at scrape time, so the path of a
//! transfer updates none.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bursa_protocol::{
    AdmissionStatus, CertificateStatus, ClusterMap, HealthVerdict, LATENCY_BOUNDS_MS,
    LatencyHistogram, NodeFault, NodeStatus, ReplicaStatus, Role, ShardSummary,
};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge, Histogram};
use prometheus_client::registry::Registry;

use super::overview::Health;
use super::{AuditReport, Overview};

/// A name without the `bursa_` prefix and a counter's `_total` suffix, a type, a help text and a
/// function that reads the value.
type Metric<T> = (&'static str, MetricType, &'static str, fn(&T) -> f64);

#[rustfmt::skip]
const CONFIG_METRICS: &[Metric<ClusterMap>] = &[
    ("shards", Gauge, "Shards in the cluster.", |map| map.ledger.shard_count.into()),
    ("block_interval_seconds", Gauge, "Time between blocks.", |map| map.ledger.get_block_interval().as_secs_f64()),
    ("map_version", Gauge, "Version of the node's cluster map.", |map| map.version as f64),
    ("cluster_version", Gauge, "The active cluster version.", |map| map.cluster_version.0.into()),
    ("target_cluster_version", Gauge, "Above the active version while an upgrade is being finalized.", |map| map.target_cluster_version.0.into()),
    ("archive_enabled", Gauge, "The cluster has an archive.", |map| map.archive.is_some().into()),
    ("last_backup_age_seconds", Gauge, "Time since the cut of the last backup. Infinite without one.", get_backup_age_seconds),
];

#[rustfmt::skip]
const NODE_METRICS: &[Metric<NodeStatus>] = &[
    ("node_ready", Gauge, "Every local replica is a committed, caught-up voter.", |node| node.ready.into()),
    ("supported_version_min", Gauge, "The lowest cluster version of the node's binary.", |node| node.versions.supported.min.0.into()),
    ("supported_version_max", Gauge, "The highest cluster version of the node's binary.", |node| node.versions.supported.max.0.into()),
    ("sync_delay_seconds", Gauge, "Time that WAL writes have kept taking for the last 1.6 s.", |node| node.health.sync_delay_us as f64 / 1e6),
    ("network_delay_seconds", Gauge, "The same for round trips to most peers, beyond their distance.", |node| node.health.network_delay_us as f64 / 1e6),
    ("scheduling_delay_seconds", Gauge, "The same for the core thread's waits for a CPU.", |node| node.health.scheduling_delay_us as f64 / 1e6),
    ("certificate_expiry_timestamp_seconds", Gauge, "When the first certificate of the node's chain expires.", get_certificate_expiry),
    ("disk_free_bytes", Gauge, "Free space on the state directory's file system.", |node| node.disk_free_bytes as f64),
    ("disk_used_bytes", Gauge, "Size of the state directory.", |node| node.process.disk_bytes as f64),
    ("disk_full", Gauge, "Free space is below the reserve.", |node| node.disk_full.into()),
    ("disk_stalled", Gauge, "A WAL write has been outstanding for too long, or other writes keep failing.", |node| node.disk_stalled.into()),
    ("entry_interval_seconds", Gauge, "Time between a leader's log entries.", |node| node.entry_interval_us as f64 / 1e6),
    ("uptime_seconds", Gauge, "Time since the process started.", |node| node.process.uptime_ms as f64 / 1e3),
    ("resident_memory_bytes", Gauge, "Resident memory of the process.", |node| node.process.rss_bytes as f64),
    ("cpu_seconds", Counter, "CPU time of the process.", |node| node.process.cpu_ms as f64 / 1e3),
    ("elections_won", Counter, "Terms in which a local replica became leader.", |node| node.counters.elections_won as f64),
    ("leader_handovers", Counter, "Leaderships handed to another node.", |node| node.counters.leader_handovers as f64),
    ("entries_proposed", Counter, "Log entries proposed.", |node| node.counters.entries_proposed as f64),
    ("entries_pipelined", Counter, "Log entries proposed while another was in flight.", |node| node.counters.entries_pipelined as f64),
    ("reads", Counter, "Reads that need no log entry.", |node| node.counters.reads as f64),
    ("read_rounds", Counter, "Quorum rounds for reads.", |node| node.counters.read_rounds as f64),
    ("wal_writes", Counter, "Synced WAL writes.", |node| node.counters.wal_writes as f64),
    ("wal_bytes", Counter, "Bytes written to the WAL.", |node| node.counters.wal_bytes as f64),
    ("packets_sent", Counter, "Packets sent to peers.", |node| node.counters.packets_sent as f64),
    ("snapshots_written", Counter, "Snapshots written.", |node| node.counters.snapshots_written as f64),
    ("snapshots_installed", Counter, "Snapshots installed from a leader.", |node| node.counters.snapshots_installed as f64),
    ("history_cache_bytes", Gauge, "Size of the history cache.", |node| node.id_index.cache_bytes as f64),
    ("history_cache_used_bytes", Gauge, "Filters and recent segments in the history cache.", |node| node.id_index.cache_used_bytes as f64),
    ("history_cache_required_bytes", Gauge, "The cache size at which every indexed id has a filter.", |node| node.id_index.cache_required_bytes as f64),
    ("id_index_bytes", Gauge, "Size on disk of the index of ids that are not time-ordered.", |node| node.id_index.disk_bytes as f64),
    ("id_index_merged_bytes", Counter, "Bytes that merges of that index have written.", |node| node.id_index.merged_bytes as f64),
    ("statement_index_bytes", Gauge, "Size on disk of the index of each account's newest lines.", |node| node.history.statement_index_bytes as f64),
    ("unindexed_segments", Gauge, "Written segments that the statement index lacks.", |node| node.history.unindexed_segment_count as f64),
    ("id_lookups", Counter, "Transfer ids that were looked up in written history.", |node| node.id_index.lookups as f64),
    ("id_page_reads", Counter, "Pages that those lookups read.", |node| node.id_index.page_reads as f64),
    ("transfers_refused", Counter, "Attempts answered with retry_later.", |node| node.counters.transfers_refused as f64),
    ("history_local_bytes", Gauge, "Size of the history segments on the node's disk.", |node| node.history.local_bytes as f64),
    ("disk_left_seconds", Gauge, "Time until history fills the disk, at the last hour's rate.", |node| node.history.disk_seconds_left.map_or(f64::INFINITY, |seconds| seconds as f64)),
    ("scrubbed_bytes", Counter, "Bytes that the scrubber has read from the disk.", |node| node.counters.scrubbed_bytes as f64),
    ("scrub_passes", Counter, "Passes of the scrubber over one replica.", |node| node.counters.scrub_passes as f64),
    ("damaged_files_found", Counter, "Files that were found damaged or missing.", |node| node.counters.damaged_files_found as f64),
    ("files_repaired", Counter, "Files that were repaired completely.", |node| node.counters.files_repaired as f64),
    ("entries_repaired", Counter, "Log entries that were restored from peers after damage to a WAL.", |node| node.counters.entries_repaired as f64),
    ("pages_repaired", Counter, "Segment pages that were repaired.", |node| node.counters.pages_repaired as f64),
    ("archive_failing", Gauge, "The node cannot use the archive.", |node| node.history.archive_error.is_some().into()),
    ("archived_segments", Gauge, "Segments of the node's replicas that are archived.", |node| node.history.archived_segment_count as f64),
    ("unarchived_segments", Gauge, "Segments of the node's replicas that are not archived.", |node| node.history.unarchived_segment_count as f64),
    ("segments_evicted", Counter, "Archived segments that were read back and deleted from the disk.", |node| node.counters.segments_evicted as f64),
    ("archive_scrubbed_bytes", Counter, "Bytes that the scrubber has read from the archive.", |node| node.counters.archive_scrubbed_bytes as f64),
    ("archive_objects_repaired", Counter, "Damaged objects that the node uploaded again.", |node| node.counters.objects_repaired as f64),
];

#[rustfmt::skip]
const REPLICA_METRICS: &[Metric<ReplicaStatus>] = &[
    ("replica_is_leader", Gauge, "The replica leads its shard.", |replica| (replica.role == Role::Leader).into()),
    ("replica_has_leader", Gauge, "The replica knows a leader.", |replica| replica.leader.is_some().into()),
    ("replica_recovering", Gauge, "The replica is catching up without a vote.", |replica| matches!(replica.role, Role::Learner | Role::Recovering).into()),
    ("replica_stopped", Gauge, "The replica stopped on a broken invariant or a diverged history.", |replica| matches!(replica.role, Role::Stopped | Role::Diverged).into()),
    ("replica_damaged_files", Gauge, "Damaged or missing files that are not repaired yet.", |replica| replica.damaged_file_count as f64),
    ("replica_damaged_objects", Gauge, "Damaged or missing objects of the shard in the archive, up to 64.", |replica| replica.damaged_objects.len() as f64),
    ("replica_id_index_missing", Gauge, "The replica needs the archive or a repair to complete its id index.", |replica| replica.is_missing_id_index().into()),
    ("replica_entries_in_flight", Gauge, "Log entries that the leader has proposed and not applied.", |replica| replica.entries_in_flight as f64),
    ("replica_term", Gauge, "Raft term.", |replica| replica.term as f64),
    ("replica_applied_index", Gauge, "Last applied log index.", |replica| replica.applied_index as f64),
];

#[rustfmt::skip]
const SHARD_METRICS: &[Metric<ShardSummary>] = &[
    ("shard_height", Gauge, "Block height.", |shard| shard.height as f64),
    ("shard_cluster_version", Gauge, "The cluster version that the shard's log has activated.", |shard| shard.cluster_version.0.into()),
    ("shard_accounts", Gauge, "Accounts.", |shard| shard.account_count as f64),
    ("shard_backlog_receipts", Gauge, "Receipts that have arrived and are not credited yet.", |shard| shard.backlog as f64),
    ("shard_quota_receipts", Gauge, "Receipts that can be credited per block.", |shard| shard.receipt_quota as f64),
    ("shard_outbox_receipts", Gauge, "Outgoing receipts that are not acknowledged yet.", |shard| shard.outbox_receipts as f64),
    ("shard_oldest_receipt_age_blocks", Gauge, "Age of the oldest such receipt.", |shard| shard.oldest_receipt_age_blocks as f64),
    ("shard_delay_bound_blocks", Gauge, "The most blocks from a transfer's save to its credit.", |shard| shard.delay_bound_blocks as f64),
    ("shard_base_fee", Gauge, "Base fee in minor units.", |shard| shard.base_fee as f64),
    ("shard_fee_balance", Gauge, "Collected fees in minor units.", |shard| shard.fee_balance as f64),
    ("shard_halted_pairs", Gauge, "Pairs that wait for a reconciliation.", |shard| shard.halted_pair_count.into()),
    ("shard_local_transfers", Counter, "Transfers within the shard.", |shard| shard.local_count as f64),
    ("shard_debits", Counter, "Cross-shard transfers saved.", |shard| shard.debit_count as f64),
    ("shard_credits", Counter, "Cross-shard transfers credited.", |shard| shard.credit_count as f64),
    ("shard_rejections", Counter, "Transfers rejected.", |shard| shard.rejected_count as f64),
];

#[rustfmt::skip]
const ADMISSION_METRICS: &[Metric<AdmissionStatus>] = &[
    ("shard_queueing_delay_seconds", Gauge, "The longest wait of a request for its first answer, in the last 5 s.", |admission| admission.queueing_delay_us as f64 / 1e6),
    ("shard_shed_transfers", Counter, "Attempts that this node answered with overloaded as the leader.", |admission| admission.shed_count as f64),
];

#[rustfmt::skip]
const CLUSTER_METRICS: &[Metric<Overview>] = &[
    ("cluster_degraded", Gauge, "The cluster is degraded or unavailable.", |cluster| (cluster.health <= HealthVerdict::Degraded).into()),
    ("cluster_critical_zones", Gauge, "Zones whose failure would stop a shard.", |cluster| cluster.critical_zones.iter().flatten().count() as f64),
    ("cluster_down_nodes", Gauge, "Members that did not answer.", |cluster| cluster.nodes.iter().filter(|node| node.health == Health::Down).count() as f64),
    ("cluster_mismatched_shards", Gauge, "Shards whose replicas differ or have stopped.", |cluster| cluster.shards.iter().filter(|shard| shard.replica_mismatch).count() as f64),
];

#[rustfmt::skip]
const AUDIT_METRICS: &[Metric<AuditReport>] = &[
    ("audit_ok", Gauge, "The latest audit balanced.", |report| report.audit.is_ok().into()),
    ("audit_age_seconds", Gauge, "Time since the latest audit completed.", |report| report.completed.elapsed().as_secs_f64()),
    ("audit_supply", Gauge, "Supply in minor units.", |report| report.audit.supply as f64),
    ("audit_in_flight", Gauge, "Money between shards, in minor units.", |report| report.audit.in_flight as f64),
];

#[derive(Debug)]
pub(super) struct Scrape {
    pub map: Arc<ClusterMap>,
    pub status: Arc<NodeStatus>,
    pub overview: Option<Arc<Overview>>,
    pub audit: Option<AuditReport>,
}

impl Scrape {
    pub fn encode_text(self) -> String {
        let mut registry = Registry::with_prefix("bursa");
        registry.register_collector(Box::new(self));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String cannot fail");
        text
    }
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (encoder, status) = (&mut encoder, &*self.status);
        encode_unlabelled(encoder, CONFIG_METRICS, &self.map)?;
        encode_unlabelled(encoder, NODE_METRICS, status)?;
        encode_faults(encoder, status.health.fault)?;
        let help = "Time from a transfer's arrival at its leader until it is reported as";
        encode_latency(
            encoder,
            "save_latency_seconds",
            &format!("{help} saved."),
            &status.save_latency,
        )?;
        encode_latency(
            encoder,
            "credit_latency_seconds",
            &format!("{help} credited."),
            &status.credit_latency,
        )?;
        encode_by_shard(encoder, REPLICA_METRICS, &status.replicas, |replica| Some(replica))?;
        encode_by_shard(encoder, SHARD_METRICS, &status.replicas, |replica| {
            replica.summary.as_ref()
        })?;
        encode_by_shard(encoder, ADMISSION_METRICS, &status.replicas, |replica| {
            replica.load.as_ref().map(|load| &load.admission)
        })?;
        encode_gateway_shedding(encoder, status)?;
        if let Some(overview) = &self.overview {
            encode_unlabelled(encoder, CLUSTER_METRICS, overview)?;
        }
        self.audit
            .as_ref()
            .map_or(Ok(()), |report| encode_unlabelled(encoder, AUDIT_METRICS, report))
    }
}

fn get_certificate_expiry(node: &NodeStatus) -> f64 {
    let status = node.extensions.get::<CertificateStatus>().ok().flatten();
    status.map_or(f64::INFINITY, |status| status.expiry_unix_seconds as f64)
}

/// The time is from the clock of the machine that made the backup. If that is ahead, its error
/// counts as age, so that a wrong clock cannot silence the alert.
fn get_backup_age_seconds(map: &ClusterMap) -> f64 {
    map.last_backup_unix_ms.map_or(f64::INFINITY, |unix_ms| {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        now.abs_diff(Duration::from_millis(unix_ms)).as_secs_f64()
    })
}

fn encode_unlabelled<T>(
    encoder: &mut DescriptorEncoder,
    metrics: &[Metric<T>],
    source: &T,
) -> fmt::Result {
    metrics.iter().try_for_each(|&(name, kind, help, get_value)| {
        encode_value(encoder.encode_descriptor(name, help, None, kind)?, kind, get_value(source))
    })
}

fn encode_by_shard<T>(
    encoder: &mut DescriptorEncoder,
    metrics: &[Metric<T>],
    replicas: &[ReplicaStatus],
    get_source: fn(&ReplicaStatus) -> Option<&T>,
) -> fmt::Result {
    for &(name, kind, help, get_value) in metrics {
        let mut family = encoder.encode_descriptor(name, help, None, kind)?;
        for replica in replicas {
            if let Some(source) = get_source(replica) {
                let labels = [("shard", replica.shard)];
                encode_value(family.encode_family(&labels)?, kind, get_value(source))?;
            }
        }
    }
    Ok(())
}

fn encode_gateway_shedding(encoder: &mut DescriptorEncoder, status: &NodeStatus) -> fmt::Result {
    let help = "Transfers over HTTP that this node answered with overloaded, and did not forward.";
    let mut family = encoder.encode_descriptor("gateway_shed_transfers", help, None, Counter)?;
    let mut sheds = status.get_gateway_shedding().0;
    // A series for every shard on every node would be too many.
    status.replicas.iter().for_each(|replica| _ = sheds.entry(replica.shard).or_default());
    for (shard, shed) in sheds {
        encode_value(family.encode_family(&[("shard", shard)])?, Counter, shed.shed_count as f64)?;
    }
    Ok(())
}

fn encode_faults(encoder: &mut DescriptorEncoder, fault: Option<NodeFault>) -> fmt::Result {
    let help = "The node is much slower than its peers, or cut off from them, for this cause.";
    let mut family = encoder.encode_descriptor("node_fault", help, None, Gauge)?;
    for cause in NodeFault::ALL {
        let labels = [("cause", cause.get_name())];
        encode_value(family.encode_family(&labels)?, Gauge, (fault == Some(cause)).into())?;
    }
    Ok(())
}

fn encode_value(mut encoder: MetricEncoder, kind: MetricType, value: f64) -> fmt::Result {
    match kind {
        Counter => encoder.encode_counter::<NoLabelSet, _, f64>(&value, None),
        _ => encoder.encode_gauge(&value),
    }
}

fn encode_latency(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    histogram: &LatencyHistogram,
) -> fmt::Result {
    // The encoder accumulates the counts.
    let bounds = LATENCY_BOUNDS_MS.iter().map(|&bound| bound as f64 / 1e3).chain([f64::INFINITY]);
    let buckets: Vec<_> = bounds.zip(histogram.counts).collect();
    let (sum, count) = (histogram.sum_us as f64 / 1e6, histogram.counts.iter().sum());
    let mut encoder = encoder.encode_descriptor(name, help, None, Histogram)?;
    encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
}

#[cfg(test)]
mod tests {
    use bursa_protocol::LedgerConfig;

    use super::*;

    /// No node reports the cluster's metrics while shard 0 has no leader.
    #[test]
    fn a_diverged_replica_counts_as_stopped() {
        for (role, expected) in [(Role::Follower, 0), (Role::Stopped, 1), (Role::Diverged, 1)] {
            let replicas = vec![ReplicaStatus { role, ..Default::default() }];
            let status = Arc::new(NodeStatus { replicas, ..Default::default() });
            let map = Arc::new(ClusterMap::new(Default::default(), LedgerConfig::new(1, 500)));
            let text = Scrape { map, status, overview: None, audit: None }.encode_text();
            let line = format!("bursa_replica_stopped{{shard=\"0\"}} {expected}");
            assert!(text.contains(&line), "{text}");
        }
    }
}
