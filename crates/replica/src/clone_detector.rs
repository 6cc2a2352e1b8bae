//! Recognizes a recovery that was run on a copy of a replica, while the original kept working.
//!
//! A recovery takes its replica out of the old epoch for good, keeps that replica's id, and draws
//! the new epoch from its clock. So a voter that followed a leader of the old epoch both before and
//! after that time, by its own clock, cannot be the one that was recovered. The replicas of a shard
//! share those periods, which therefore last until all of them have restarted at once.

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
    /// The epochs that this node, or another, has shown to come from a clone.
    refused_epochs: BTreeSet<(ShardId, u64)>,
}

#[derive(Default)]
struct ReplicaRecord {
    report: EpochReport,
    /// The replica counts as a part of a working majority until then.
    working_until: Duration,
    /// A later epoch whose voters include no clone.
    accepted_epoch: u64,
}

impl EpochReport {
    fn has_followed_during(&self, replica: &ReplicaId, epoch: u64) -> bool {
        self.periods.get(replica).is_some_and(|period| (period.start..period.end).contains(&epoch))
    }
}

impl CloneDetector {
    /// Takes the status of each replica of `node`, once per tick.
    pub fn record_statuses<'a>(
        &mut self,
        node: NodeId,
        statuses: impl Iterator<Item = &'a ReplicaStatus>,
        now: Time,
    ) {
        let mut previous_records = std::mem::take(&mut self.replicas);
        for status @ &ReplicaStatus { shard, .. } in statuses {
            let epoch = get_recovery_epoch(status.term);
            let previous = previous_records.remove(&shard).filter(|it| it.report.epoch == epoch);
            let record = self.replicas.entry(shard).or_insert(previous.unwrap_or_default());
            let report = &mut record.report;
            (report.shard, report.epoch) = (shard, epoch);
            report.voters.clone_from(&status.voter_ids);
            let own_id = status.voter_ids.iter().find(|&&id| get_node(id) == node);
            if let Some(&id) = own_id.filter(|_| is_following(status)) {
                record.working_until = now.monotonic + LEADERLESS_TIMEOUT;
                let end = get_clock_epoch(now);
                // A clock that goes back starts a new period.
                let known = report.periods.get(&id).filter(|known| known.end <= end);
                report.periods.insert(id, Period { start: known.map_or(end, |it| it.start), end });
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

    pub fn get_report(&self, shard: ShardId) -> Option<&EpochReport> {
        self.replicas.get(&shard).map(|record| &record.report)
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

    /// Whether every voter of `shard` kept working through the recovery that started `epoch`.
    pub fn has_missed_no_voter(&self, shard: ShardId, epoch: u64, now: Duration) -> bool {
        self.find_older_report(shard, epoch, now)
            .is_some_and(|own| own.voters.iter().all(|id| own.has_followed_during(id, epoch)))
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
        self.refused_epochs.insert((shard, epoch))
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
