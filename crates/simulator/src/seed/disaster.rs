//! The optional last phase of a seed: two nodes lose their state at once, and an operator
//! recovers the shards and resumes the pairs.
//!
//! Committed transfers may be lost here, so the model no longer applies. What must still hold is
//! that service resumes, later transfers are credited, replicas agree, the audit balances and no
//! healthy pair is halted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bursa_protocol::{
    Audit, Event, LedgerOperation, NodeId, Operation, RecordKind, Request, Response, ShardId,
};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{CONVERGENCE_TIMEOUT, SeedRun};
use crate::cluster::Stop;
use crate::harness::{Call, Harness};
use crate::violation::{Verdict, require, violate};

/// Long enough for every shard that has a majority to elect a leader.
const OPERATOR_DELAY: Duration = Duration::from_millis(2500);

impl SeedRun {
    pub(super) fn run_disaster(&mut self) -> Verdict {
        self.harness.is_checking = false;
        self.harness.cluster.counters.add("faults/loss of two nodes", 1);
        let returning_node = self.lose_two_nodes()?;
        let recovered_shards = self.recover_leaderless_shards()?;
        let event_counts: Vec<_> =
            self.get_shards().map(|shard| count_events(&self.harness, shard)).collect();
        if let Some(node) = returning_node {
            self.harness.cluster.start_node(node);
        }

        self.loss.is_allowed = false;
        for _ in 0..self.rng.random_range(0..4) {
            self.run_with_load(Duration::from_millis(400))?;
            self.inject_fault()?;
        }
        self.perform_all_repairs();
        // Only once the old replicas are gone can no further contradiction arrive.
        self.harness.wait_until_resolved(
            "liveness",
            CONVERGENCE_TIMEOUT,
            Harness::find_unsettled_shard,
        )?;
        self.run_with_load(Duration::from_millis(500))?;
        self.resume_pairs(&recovered_shards)?;

        let timeout = self.get_progress_timeout();
        self.harness.execute_all(self.load.create_probes(), timeout, Call::is_settled)?;
        self.harness.wait_until_resolved("liveness", CONVERGENCE_TIMEOUT, |harness| {
            harness.find_unsettled_shard().or_else(|| find_unequal_replicas(harness))
        })?;
        self.verify_later_credits(&event_counts)?;
        self.verify_audit()
    }

    /// Returns a node that is only presumed lost, and that returns with its disk.
    fn lose_two_nodes(&mut self) -> Verdict<Option<NodeId>> {
        let map = self.harness.cluster.get_map().clone();
        let mut nodes =
            map.placement.iter().choose(&mut self.rng).expect("there is a shard").clone();
        nodes.shuffle(&mut self.rng);
        let (survivor, lost_nodes) = (nodes[0], &nodes[1..]);
        self.run_with_load(Duration::from_millis(300))?;
        self.harness.cluster.set_isolated(survivor, true);
        let lag = self.rng.random_range(Duration::ZERO..Duration::from_secs(2));
        self.run_with_load(lag)?;

        let returning_node = self.rng.random_ratio(1, 3).then_some(lost_nodes[0]);
        let cluster = &mut self.harness.cluster;
        cluster.set_isolated(survivor, false);
        for &node in lost_nodes {
            cluster.stop_node(node, Stop::PowerLoss);
            if Some(node) != returning_node {
                cluster.get_disk(node).wipe();
                cluster.start_node(node);
            }
        }
        Ok(returning_node)
    }

    fn recover_leaderless_shards(&mut self) -> Verdict<BTreeSet<ShardId>> {
        let mut shards: BTreeSet<_> = self.get_shards().collect();
        // A single sample could catch a healthy shard in the middle of a handover.
        for _ in 0..2 {
            self.run_with_load(OPERATOR_DELAY)?;
            shards.retain(|&shard| self.harness.cluster.find_leader(shard).is_none());
        }
        for &shard in &shards {
            let replicas = self.harness.get_replicas(shard).into_iter();
            let Some((survivor, _)) = replicas.max_by_key(|(_, replica)| replica.applied_index)
            else {
                violate!("recovery", "no replica of shard {shard} is left");
            };
            let response = self.harness.request_node(survivor, Request::RecoverShard { shard })?;
            let is_recovered = matches!(response, Response::ShardRecovered(_));
            require!(is_recovered, "recovery", "node {survivor} answered {response:?}");
        }
        Ok(shards)
    }

    fn resume_pairs(&mut self, recovered_shards: &BTreeSet<ShardId>) -> Verdict {
        let mut operations = Vec::new();
        for shard in self.get_shards() {
            let cluster = &mut self.harness.cluster;
            let leader = cluster.find_leader(shard).and_then(|node| cluster.get_node(node));
            let pairs =
                leader.and_then(|leader| leader.get_ledger(shard)).map(|ledger| ledger.get_pairs());
            for pair in pairs.into_iter().flatten() {
                let is_affected =
                    [shard, pair.peer].iter().any(|end| recovered_shards.contains(end));
                require!(is_affected || !pair.halted, "healthy pair", "shard {shard} has {pair:?}");
                cluster.counters.add("paths/halted pairs", u64::from(pair.halted));
                if is_affected {
                    operations.push((
                        shard,
                        Operation::Ledger(LedgerOperation::ResumePair { peer: pair.peer }),
                    ));
                }
            }
        }
        let timeout = self.get_progress_timeout();
        self.harness.execute_all(operations, timeout, Call::is_answered).map(drop)
    }

    /// What was saved after the recovery is under P1 again. `event_counts` is indexed by shard.
    fn verify_later_credits(&self, event_counts: &[usize]) -> Verdict {
        let mut uncredited = BTreeMap::new();
        let histories: Vec<_> = self
            .get_shards()
            .map(|shard| get_histories(&self.harness, shard).next().unwrap_or_default())
            .collect();
        for (events, &count) in histories.iter().zip(event_counts) {
            let records = events.iter().skip(count).map(|event| event.record);
            uncredited.extend(
                records
                    .filter(|record| record.kind == RecordKind::Debit)
                    .map(|record| ((record.from, record.id), record)),
            );
        }
        for Event { record, .. } in histories.iter().flatten() {
            if record.kind == RecordKind::Credit {
                uncredited.remove(&(record.from, record.id));
            }
        }
        require!(uncredited.is_empty(), "P1", "after the recovery, {uncredited:?} were lost");
        Ok(())
    }

    fn get_shards(&self) -> Range<ShardId> {
        0..self.harness.cluster.get_map().ledger.shard_count
    }

    fn verify_audit(&mut self) -> Verdict {
        let audit = Operation::Ledger(LedgerOperation::Audit {
            epoch: self.load.get_unused_audit_epoch() + 1,
        });
        let get_capture = |call: &Call| match &call.responses[..] {
            [Response::Audit { capture, .. }] => capture.clone(),
            _ => None,
        };
        let operations = self.get_shards().map(|shard| (shard, audit.clone())).collect();
        let calls = self
            .harness
            .execute_all(operations, CONVERGENCE_TIMEOUT, |call| get_capture(call).is_some())?;
        let audit = Audit::from_captures(&calls.iter().filter_map(get_capture).collect::<Vec<_>>());
        require!(audit.is_ok(), "P3", "after the recovery, the audit is {audit:?}");
        Ok(())
    }
}

/// Describes a shard whose replicas have unequal histories, or receipts in flight.
fn find_unequal_replicas(harness: &Harness) -> Option<String> {
    (0..harness.cluster.get_map().ledger.shard_count).find_map(|shard| {
        let replicas = harness.get_replicas(shard);
        let histories = get_histories(harness, shard);
        let is_drained = replicas.iter().all(|(_, replica)| {
            replica.summary.is_some_and(|summary| summary.outbox_receipts == 0)
        });
        let is_equal = is_drained && histories.is_sorted_by(|first, second| first == second);
        (!is_equal).then(|| format!("the replicas of shard {shard} are {replicas:?}"))
    })
}

/// Returns the history of each replica of `shard`, unless a flipped bit has made it unreadable.
fn get_histories(harness: &Harness, shard: ShardId) -> impl Iterator<Item = Vec<Event>> {
    let nodes = harness.cluster.get_node_ids().filter_map(|node| harness.cluster.get_node(node));
    nodes.filter_map(move |node| node.get_history(shard)?.get_events(0, usize::MAX >> 1).ok())
}

fn count_events(harness: &Harness, shard: ShardId) -> usize {
    let counts = harness.get_replicas(shard).into_iter().map(|(_, replica)| replica.event_count);
    counts.max().unwrap_or(0) as usize
}
