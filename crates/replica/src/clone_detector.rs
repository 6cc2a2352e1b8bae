//! Recognizes a recovery that was run on a copy of a replica, while the original kept working.
//!
//! A recovery takes its replica out of the old epoch for good, keeps that replica's id, and draws
//! the new epoch from its clock. So a voter that followed a leader of the old epoch both before and
//! after that time, by its own clock, cannot be the one that was recovered. The replicas of a shard
//! share those periods, which therefore last until all of them have restarted at once.
//!
//! Nor can a replica be recovered once its node has discarded it. That node goes on extending the
//! replica's period for as long as its process runs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_protocol::{NodeId, RecoveryPhase, ReplicaStatus, Role, ShardId, Time};
use serde::{Deserialize, Serialize};

use crate::raft_types::{ReplicaId, get_clock_epoch, get_node, get_recovery_epoch};

/// A replica that has had no leader for this long speaks for no working majority.
const LEADERLESS_TIMEOUT: Duration = Duration::from_secs(10);

/// The periods of replaced voters are kept too, since a copy can be older than the replacement.
const PERIODS_PER_SHARD_MAX: usize = 6;

/// When a voter followed a leader, in the epochs that its clock would have given a recovery.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Period {
    start: u64,
    end: u64,
}

/// What a replica tells its peers at each tick.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EpochReport {
    pub shard: ShardId,
    pub epoch: u64,
    voters: Vec<ReplicaId>,
    periods: BTreeMap<ReplicaId, Period>,
}

#[derive(Default)]
pub struct CloneDetector {
    replicas: BTreeMap<ShardId, ReplicaRecord>,
    /// By shard, the period of the last replica that followed a leader here and was then discarded.
    discarded_replicas: BTreeMap<ShardId, EpochReport>,
    /// The epochs that this node, or another, has shown to come from a clone.
    refused_epochs: BTreeSet<(ShardId, u64)>,
    /// The nodes that have reported a replica of a refused epoch.
    clone_nodes: BTreeSet<NodeId>,
}

#[derive(Default)]
struct ReplicaRecord {
    report: EpochReport,
    /// The local replica, if it has followed a leader of the report's epoch in this process.
    follower_id: Option<ReplicaId>,
    /// The replica counts as a part of a working majority until then.
    working_until: Duration,
    /// A later epoch whose voters include no clone.
    accepted_epoch: u64,
    /// The latest end of a period when this node last refused an epoch of any shard.
    last_refusal_epoch: u64,
}

impl Period {
    /// A clock that goes back starts a new period.
    fn extend_to(&mut self, end: u64) {
        *self = Self { start: if self.end <= end { self.start } else { end }, end };
    }
}

impl EpochReport {
    fn has_followed_during(&self, replica: &ReplicaId, epoch: u64) -> bool {
        self.periods.get(replica).is_some_and(|period| (period.start..period.end).contains(&epoch))
    }
}

impl CloneDetector {
    /// Takes the id and the status of each local replica, once per tick.
    pub fn record_statuses(&mut self, statuses: &[(ReplicaId, &ReplicaStatus)], now: Time) {
        let end = get_clock_epoch(now);
        self.extend_discarded_periods(statuses, end);
        let mut previous_records = std::mem::take(&mut self.replicas);
        for &(id, status @ &ReplicaStatus { shard, .. }) in statuses {
            let epoch = get_recovery_epoch(status.term);
            let previous = previous_records.remove(&shard).filter(|it| it.report.epoch == epoch);
            let record = self.replicas.entry(shard).or_insert(previous.unwrap_or_default());
            let report = &mut record.report;
            (report.shard, report.epoch) = (shard, epoch);
            report.voters.clone_from(&status.voter_ids);
            if status.voter_ids.contains(&id) && is_following(status) {
                record.follower_id = Some(id);
                record.working_until = now.monotonic + LEADERLESS_TIMEOUT;
                report.periods.entry(id).or_insert(Period { start: end, end }).extend_to(end);
            }
            // Peers would take an earlier end from this node for a clock that went back.
            if let Some(discarded) =
                self.discarded_replicas.get(&shard).filter(|it| it.epoch == epoch)
            {
                report.periods.extend(&discarded.periods);
            }
            // The ends are by different clocks, so a voter's can be the lowest.
            while report.periods.len() > PERIODS_PER_SHARD_MAX
                && !report.voters.is_empty()
                && let Some((&id, _)) = (report.periods.iter())
                    .filter(|(id, _)| !report.voters.contains(id))
                    .min_by_key(|(_, period)| period.end)
            {
                report.periods.remove(&id);
            }
        }
    }

    fn extend_discarded_periods(&mut self, statuses: &[(ReplicaId, &ReplicaStatus)], end: u64) {
        let current_ids: BTreeMap<_, _> =
            statuses.iter().map(|&(id, status)| (status.shard, id)).collect();
        for (&shard, record) in &mut self.replicas {
            if let Some(id) = record.follower_id.take_if(|id| current_ids.get(&shard) != Some(id))
                && let Some(&period) = record.report.periods.get(&id)
            {
                let (epoch, periods) = (record.report.epoch, BTreeMap::from([(id, period)]));
                let report = EpochReport { shard, epoch, voters: Vec::new(), periods };
                self.discarded_replicas.insert(shard, report);
            }
        }
        for report in self.discarded_replicas.values_mut() {
            report.periods.values_mut().for_each(|period| period.extend_to(end));
        }
    }

    /// Returns the reports of discarded replicas whose shards have no other replica on this node.
    pub fn list_discarded_reports(&self) -> Vec<EpochReport> {
        let reports = self.discarded_replicas.values();
        reports.filter(|report| !self.replicas.contains_key(&report.shard)).cloned().collect()
    }

    pub fn get_report(&self, shard: ShardId) -> Option<&EpochReport> {
        self.replicas.get(&shard).map(|record| &record.report)
    }

    /// Returns the report of the local replica of `shard`, if that is in `epoch`.
    pub fn find_epoch_report(&self, shard: ShardId, epoch: u64) -> Option<&EpochReport> {
        self.get_report(shard).filter(|report| report.epoch == epoch)
    }

    /// Returns whether `report` comes from the recovery of a clone.
    pub fn receive_report(&mut self, peer: NodeId, report: &EpochReport, now: Duration) -> bool {
        let Some(record) = self.replicas.get_mut(&report.shard) else { return false };
        let own = &mut record.report;
        if report.epoch == own.epoch {
            for (&id, &reported) in &report.periods {
                let known = own.periods.entry(id).or_insert(reported);
                match (get_node(id) == peer, reported.end < known.end) {
                    (true, true) => *known = reported,
                    (true, false) => {
                        *known = Period { start: known.start.min(reported.start), ..reported }
                    }
                    (false, true) => known.start = known.start.min(reported.start),
                    (false, false) => {}
                }
            }
        } else if report.epoch > own.epoch && !report.voters.is_empty() {
            if report.voters.iter().any(|id| own.has_followed_during(id, report.epoch)) {
                return now < record.working_until;
            }
            record.accepted_epoch = report.epoch;
        }
        false
    }

    /// Whether a claim of `node` that `shard` has reached `epoch` must wait for that node's report.
    pub fn is_doubtful(&self, shard: ShardId, epoch: u64, node: NodeId, now: Duration) -> bool {
        self.find_older_report(shard, epoch, now).is_some_and(|own| {
            own.periods.keys().any(|id| get_node(*id) == node && own.has_followed_during(id, epoch))
        })
    }

    /// Returns the report of `shard` if it worked through the recovery that started `epoch`.
    fn find_spanning_report(
        &self,
        shard: ShardId,
        epoch: u64,
        now: Duration,
    ) -> Option<&EpochReport> {
        let own = self.find_older_report(shard, epoch, now)?;
        own.periods.keys().any(|id| own.has_followed_during(id, epoch)).then_some(own)
    }

    /// Whether `shard` worked through the recovery that started `epoch`, and every voter since.
    pub fn has_missed_no_voter(&self, shard: ShardId, epoch: u64, now: Duration) -> bool {
        self.find_spanning_report(shard, epoch, now).is_some_and(|own| {
            own.voters.iter().all(|id| own.periods.get(id).is_some_and(|it| epoch < it.end))
        })
    }

    /// Whether `shard` worked through `epoch`, which `holder` has shown, and a clone was refused after
    /// its start. Either `holder` must be a clone, or no voter can have started `epoch`. The latter
    /// alone also holds for a real recovery from a replica that missed its removal.
    pub fn is_drill_epoch(
        &self,
        shard: ShardId,
        epoch: u64,
        holder: NodeId,
        now: Duration,
    ) -> bool {
        self.find_spanning_report(shard, epoch, now).is_some_and(|own| {
            // A joint configuration reports no voters.
            let is_voter_excluded =
                !own.voters.is_empty() && self.has_missed_no_voter(shard, epoch, now);
            (is_voter_excluded || self.clone_nodes.contains(&holder))
                && epoch < self.replicas[&shard].last_refusal_epoch
        })
    }

    pub fn record_clone_node(&mut self, node: NodeId) {
        self.clone_nodes.insert(node);
    }

    fn find_older_report(&self, shard: ShardId, epoch: u64, now: Duration) -> Option<&EpochReport> {
        let record = self.replicas.get(&shard).filter(|record| now < record.working_until)?;
        (epoch > record.report.epoch && epoch != record.accepted_epoch).then_some(&record.report)
    }

    /// Returns the lowest epoch that a recovery on `node` may take, even if its clock went back.
    pub fn get_period_end(&self, shard: ShardId, node: NodeId) -> u64 {
        let periods = self.get_report(shard).into_iter().flat_map(|report| &report.periods);
        periods.filter(|&(&id, _)| get_node(id) == node).map(|(_, it)| it.end).max().unwrap_or(0)
    }

    /// Returns whether the refusal is new.
    pub fn refuse_epoch(&mut self, shard: ShardId, epoch: u64) -> bool {
        let is_new = self.refused_epochs.insert((shard, epoch));
        for record in self.replicas.values_mut().filter(|_| is_new) {
            let ends = record.report.periods.values().map(|period| period.end);
            record.last_refusal_epoch = ends.max().unwrap_or(0);
        }
        is_new
    }

    pub fn is_refused(&self, shard: ShardId, epoch: u64) -> bool {
        self.refused_epochs.contains(&(shard, epoch))
    }

    pub fn list_refused_epochs(&self) -> Vec<(ShardId, u64)> {
        self.refused_epochs.iter().copied().collect()
    }
}

/// A replica in this state refuses a recovery.
fn is_following(status: &ReplicaStatus) -> bool {
    let phase = status.summary.map(|summary| summary.recovery.phase);
    matches!(status.role, Role::Leader | Role::Follower)
        && status.leader.is_some()
        && !matches!(phase, Some(RecoveryPhase::Rewound { .. }))
}
