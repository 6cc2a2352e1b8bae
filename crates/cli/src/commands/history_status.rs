//! The part of `status` about disk space, damage, the archive and backups.

use bursa_protocol::{HistoryStatus, NodeCounters, NodeStatus};
use serde_json::{Value, json};

use crate::context::format_time;
use crate::overview::{Overview, format_mebibytes};

/// Further notes of one kind are summed up in one line.
const NOTE_COUNT_MAX: usize = 8;

fn get_statuses(overview: &Overview) -> impl Iterator<Item = &NodeStatus> {
    overview.nodes.iter().flat_map(|node| &node.status)
}

fn get_days_left(history: &HistoryStatus) -> Option<f64> {
    history.disk_seconds_left.map(|seconds| (seconds as f64 / 864.0).floor() / 100.0)
}

fn count_damaged_files(status: &NodeStatus) -> u64 {
    status.replicas.iter().map(|replica| replica.damaged_file_count).sum()
}

pub fn create_history_json(status: &NodeStatus) -> Value {
    let NodeStatus { history, counters, replicas, .. } = status;
    json!({
        "local_bytes": history.local_bytes,
        "disk_days_left": get_days_left(history),
        "scrubbed_bytes": counters.scrubbed_bytes,
        "scrub_passes": counters.scrub_passes,
        "damaged_file_count": count_damaged_files(status),
        "damaged_files_found": counters.damaged_files_found,
        "files_repaired": counters.files_repaired,
        "pages_repaired": counters.pages_repaired,
        "archived_segment_count": history.archived_segment_count,
        "unarchived_segment_count": history.unarchived_segment_count,
        "archive_error": history.archive_error,
        "damaged_objects": Vec::from_iter(replicas.iter().flat_map(|replica| &replica.damaged_objects)),
    })
}

pub fn list_history_fields(overview: &Overview) -> [(&'static str, String); 4] {
    let sum_counters = |get_counter: fn(&NodeCounters) -> u64| {
        get_statuses(overview).map(|status| get_counter(&status.counters)).sum::<u64>()
    };
    let scrub = format!(
        "{} read, {} damaged files, {} repaired",
        format_mebibytes(sum_counters(|counters| counters.scrubbed_bytes)),
        get_statuses(overview).map(count_damaged_files).sum::<u64>(),
        sum_counters(|counters| counters.files_repaired),
    );
    let has_archive_error =
        get_statuses(overview).any(|status| status.history.archive_error.is_some());
    let archive = overview.map.archive.as_ref().map_or("none".into(), |archive| {
        let state = if has_archive_error { "failing" } else { "working" };
        format!("{} ({state}, {} MiB kept per node)", archive.url, archive.local_history_mib)
    });
    let fullest = get_statuses(overview)
        .filter(|status| status.history.disk_seconds_left.is_some())
        .min_by_key(|status| status.history.disk_seconds_left)
        .and_then(|status| Some((status.node, get_days_left(&status.history)?)));
    let disk_left = match fullest {
        Some((node, days)) => format!("{days} days on node {node}, at the last hour's rate"),
        None if overview.map.archive.is_some() && !has_archive_error => {
            "the archive bounds history".into()
        }
        None => "no estimate of days, as there were no recent transfers".into(),
    };
    let last_backup = overview.map.last_backup_unix_ms.map_or("none".into(), format_time);
    [("disk left", disk_left), ("archive", archive), ("last backup", last_backup), ("scrub", scrub)]
}

pub fn list_history_notes(overview: &Overview) -> Vec<String> {
    let (mut files, mut objects, mut errors) = (Vec::new(), Vec::new(), Vec::new());
    for NodeStatus { node, replicas, history, .. } in get_statuses(overview) {
        for replica in replicas {
            let (shard, count) = (replica.shard, replica.damaged_file_count);
            if count > 0 {
                files.push(format!("Node {node} has {count} damaged file(s) of shard {shard}, and is looking for intact copies."));
            }
            objects.extend(replica.damaged_objects.iter().map(|name| {
                format!("The archived object {name} is damaged. Run `bursa cluster repair-archive --from BACKUP_URL`.")
            }));
        }
        errors.extend(
            history
                .archive_error
                .iter()
                .map(|error| format!("Node {node} cannot use the archive: {error}")),
        );
    }
    objects.sort_unstable();
    objects.dedup();
    let limit_notes = |mut notes: Vec<String>| {
        if let Some(hidden_count @ 1..) = notes.len().checked_sub(NOTE_COUNT_MAX) {
            notes.splice(NOTE_COUNT_MAX.., [format!("({hidden_count} more of this kind)")]);
        }
        notes
    };
    [files, objects, errors].into_iter().flat_map(limit_notes).collect()
}
