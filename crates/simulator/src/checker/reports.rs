//! Checks that the cursor and the time of each recovery's report precede every event that it lost.
//!
//! A recovery is identified by its epoch, and judged once a replica of that epoch is open, which is
//! when an operator gets the cursor. It answers for every history that was open since the last report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_protocol::{Event, NodeId, RecordKind, RecoverySummary, ShardId};
use bursa_replica::get_recovery_epoch;

use crate::cluster::Cluster;
use crate::violation::{Verdict, require};

/// A node that missed a recovery's announcement must know of it this long after the reopening.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);

/// The reports of one shard.
pub struct ReportChecker {
    shard: ShardId,
    /// In the order in which they took effect, which their numbers do not show.
    epochs: Vec<u64>,
    /// By index in `epochs`, as are the other fields.
    histories: BTreeMap<usize, OpenHistory>,
    /// An earlier report or a rollback accounts for the histories of earlier epochs.
    index_min: usize,
    /// What could be known when the recovery started.
    starts: BTreeMap<usize, RecoveryStart>,
}

/// The events that clients may have been told of in one recovery epoch.
#[derive(Default)]
struct OpenHistory {
    events: Vec<Event>,
    /// The nodes that ran when it opened, with the tamper counts of their disks.
    witnesses: BTreeMap<NodeId, u64>,
    /// Those of `witnesses` that were down when the recovery took effect. Each counts once it has heard
    /// of the epoch, or any node still knows of it at `witness_deadline`.
    pending_witnesses: BTreeSet<NodeId>,
    witness_deadline: Duration,
}

#[derive(Clone, Default)]
struct RecoveryStart {
    /// The index of the last epoch that had opened.
    opened_index: usize,
    /// The index of the last epoch that had opened, and that a running node had on its disk.
    witnessed_index: usize,
    /// The nodes that were down, and so missed the announcement of the recovered leader.
    stopped_nodes: BTreeSet<NodeId>,
}

/// Which evidence of an earlier recovery the faults have left.
#[derive(Clone, Copy)]
pub struct Evidence {
    /// Another shard has lost nothing.
    pub has_intact_peer: bool,
    /// Every recovery command has reached all running nodes.
    pub is_every_node_reached: bool,
}

impl ReportChecker {
    pub fn new(shard: ShardId, epoch: u64, events: &[Event]) -> Self {
        let history = OpenHistory { events: events.to_vec(), ..OpenHistory::default() };
        Self {
            shard,
            epochs: vec![epoch],
            histories: BTreeMap::from([(0, history)]),
            index_min: 0,
            starts: BTreeMap::from([(0, RecoveryStart::default())]),
        }
    }

    /// A shard that runs on from rolled-back disks may lose events that no recovery ever learns of.
    pub fn record_rollback(&mut self) {
        self.histories.clear();
        self.index_min = self.epochs.len();
    }

    /// Appends `epoch` to `epochs` if it is new.
    fn register_epoch(&mut self, epoch: u64) -> usize {
        self.epochs.iter().position(|&known| known == epoch).unwrap_or_else(|| {
            self.epochs.push(epoch);
            self.epochs.len() - 1
        })
    }

    /// Returns whether `epoch` is new, and so that of a recovery which has just taken effect.
    pub fn record_epoch(&mut self, epoch: u64, cluster: &Cluster) -> bool {
        let index = self.register_epoch(epoch);
        if self.starts.contains_key(&index) {
            return false;
        }
        let witnesses = list_witnesses(cluster);
        let is_witnessed = |history: &OpenHistory| {
            history.witnesses.iter().any(|(node, count)| {
                witnesses.get(node) == Some(count) && !history.pending_witnesses.contains(node)
            })
        };
        let find_index = |is_match: &dyn Fn(&OpenHistory) -> bool| {
            self.histories.iter().rfind(|(_, it)| is_match(it)).map_or(0, |(&index, _)| index)
        };
        let start = RecoveryStart {
            opened_index: find_index(&|_| true),
            witnessed_index: find_index(&is_witnessed),
            stopped_nodes: cluster
                .get_node_ids()
                .filter(|&it| cluster.get_node(it).is_none())
                .collect(),
        };
        self.starts.insert(index, start);
        true
    }

    /// Updates `pending_witnesses` after a step of `node`.
    pub fn update_witnesses(&mut self, node: NodeId, cluster: &Cluster) {
        let histories =
            self.histories.iter_mut().filter(|(_, it)| !it.pending_witnesses.is_empty());
        for (&index, history) in histories {
            let Some(status) = cluster.get_node_status(node) else { return };
            if get_recovery_epoch(status.announced_terms[self.shard as usize]) == self.epochs[index]
            {
                history.pending_witnesses.remove(&node);
                if cluster.get_time() >= history.witness_deadline {
                    history.pending_witnesses.clear();
                }
            }
        }
    }

    /// Takes the `events` of an open replica of `epoch`. Returns how many losses its report covers.
    pub fn check_open_replica(
        &mut self,
        epoch: u64,
        events: &[Event],
        report: &RecoverySummary,
        evidence: Evidence,
        cluster: &Cluster,
    ) -> Verdict<u64> {
        let index = self.register_epoch(epoch);
        if index < self.index_min {
            return Ok(0);
        }
        self.index_min = index;
        let later_histories = self.histories.split_off(&index);
        let replaced_histories = std::mem::replace(&mut self.histories, later_histories);
        let start = self.starts.get(&index).cloned().unwrap_or_default();
        let history = self.histories.entry(index).or_insert_with(|| {
            let (witnesses, mut pending_witnesses) = (list_witnesses(cluster), start.stopped_nodes);
            pending_witnesses.retain(|node| witnesses.contains_key(node));
            let witness_deadline = cluster.get_time() + WITNESS_TIMEOUT;
            OpenHistory { events: Vec::new(), witnesses, pending_witnesses, witness_deadline }
        });
        history.events.extend_from_slice(events.get(history.events.len()..).unwrap_or_default());

        let intact_unix_ms = report.last_intact_entry.map_or(0, |stamp| stamp.unix_ms);
        let is_lost = |event: &&Event| events.get(event.index as usize) != Some(event);
        let mut loss_count = 0;
        for (lost_index, history) in replaced_histories {
            let Some(lost) = history.events.iter().find(is_lost) else { continue };
            let is_missed = find_last_recovery(&history.events).is_some_and(|it| is_lost(&it));
            let is_knowable = evidence.has_intact_peer && lost_index <= start.opened_index
                || evidence.is_every_node_reached && lost_index <= start.witnessed_index;
            if is_missed && !is_knowable {
                continue;
            }
            require!(
                report.intact_event_count <= lost.index && intact_unix_ms <= lost.stamp.unix_ms,
                "recovery report",
                "shard {} reports {report:?}, but lost {lost:?}",
                self.shard
            );
            loss_count += 1;
        }
        Ok(loss_count)
    }
}

/// Returns the event with which the history's latest recovery opened.
fn find_last_recovery(events: &[Event]) -> Option<&Event> {
    events.iter().rfind(|event| event.record.kind == RecordKind::Recovered)
}

fn list_witnesses(cluster: &Cluster) -> BTreeMap<NodeId, u64> {
    let members = cluster.get_map().get_members().map(|(node, _)| node);
    let nodes = members.filter(|node| cluster.get_node_ids().contains(node));
    let running_nodes = nodes.filter(|&node| cluster.get_node(node).is_some());
    running_nodes.map(|node| (node, cluster.get_disk(node).get_tamper_count())).collect()
}
