//! Judges a run from the moment that shards may lose committed entries until they have recovered.
//!
//! There is no one history per shard then, so each replica is judged by itself and against
//! everything that any replica has ever applied. What may be lost is only what no shard that lost
//! nothing holds.

use std::collections::{BTreeMap, BTreeSet};

use bursa_ledger::{Ledger, RequestId};
use bursa_protocol::{
    AccountId, Event, LedgerOperation, NodeId, Operation, RecordKind, RecoveryCommand,
    RecoveryPhase, ReplicaStatus, Response, ShardId, Transfer, TransferDetails, TransferResult,
    expand_legs,
};
use bursa_replica::get_recovery_epoch;
use bursa_storage::HistoryView;

use super::Checker;
use super::assets::find_implied_balance;
use super::model::Model;
use super::replicas::ShardTrace;
use super::reports::{Evidence, ReportChecker};
use super::timeline::{Payment, Timeline, get_payment};
use crate::cluster::Cluster;
use crate::violation::{Verdict, require, violate};

/// How a shard comes to lose committed entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    /// It serves nobody from the old state.
    Noticed,
    /// A recovery command misses a working majority, which runs on until it hears of the recovery.
    Overridden,
    /// It runs on until a peer contradicts it, and can issue an account id again meanwhile.
    Unnoticed,
}

pub struct RecoveryChecker {
    losses: BTreeMap<ShardId, Loss>,
    /// By shard, the events that must survive: all of a shard that loses nothing, and otherwise
    /// those of its latest recovery.
    durable_events: BTreeMap<ShardId, Vec<Event>>,
    /// Indexed by shard.
    reports: Vec<ReportChecker>,
    /// By shard, the recovery epoch of the replicas that continue `durable_events`. Two recoveries
    /// that know nothing of each other can have the same `recovery_count`.
    recovery_epochs: BTreeMap<ShardId, u64>,
    /// The epochs of the recoveries that may replace a lower epoch's `durable_events`.
    commanded_epochs: BTreeSet<(ShardId, u64)>,
    /// What any replica has ever applied.
    debited: BTreeSet<Payment>,
    credited: BTreeSet<Payment>,
    external_ids: BTreeMap<AccountId, String>,
    replicas: BTreeMap<(NodeId, ShardId), ReplicaTrace>,
}

struct ReplicaTrace {
    digest: u64,
    recovery_epoch: u64,
    timeline: Timeline,
    /// What the replica must hold by the time that it is open.
    owed_payments: Vec<Payment>,
}

impl Checker {
    /// Accepts that `shard` may lose what it has committed so far, and until its next recovery.
    pub fn expect_loss(&mut self, cluster: &Cluster, shard: ShardId, loss: Loss) -> Verdict {
        if self.recovery.is_none() {
            let epochs = self.traces.iter().map(ShardTrace::get_recovery_epoch);
            self.recovery = Some(Box::new(RecoveryChecker::new(&self.model, epochs)));
            cluster.get_node_ids().try_for_each(|node| self.observe_node(cluster, node))?;
        }
        // The version of a map that no disk keeps can be used again. The others are observed anew.
        self.map_trace.forget_maps();
        self.payroll.record_loss(shard, loss);
        let recovery = self.recovery.as_mut().expect("it was just created");
        recovery.durable_events.remove(&shard);
        if loss == Loss::Unnoticed {
            recovery.reports[shard as usize].record_rollback();
        }
        for trace in recovery.replicas.values_mut() {
            let is_on_shard = |account| self.model.get_shard(account) == shard;
            trace.owed_payments.retain(|&(from, _, to, _)| !is_on_shard(from) && !is_on_shard(to));
        }
        let known = recovery.losses.entry(shard).or_insert(loss);
        *known = loss.max(*known);
        Ok(())
    }

    /// Accepts that the operator keeps the history of `command` rather than a concurrent one.
    pub fn expect_recovery(&mut self, command: &RecoveryCommand) {
        if let Some(recovery) = &mut self.recovery {
            recovery.commanded_epochs.insert((command.shard, command.plan.epoch));
        }
    }

    /// Returns the recovery epoch whose history of `shard` must survive, if there is one.
    pub fn get_durable_epoch(&self, shard: ShardId) -> Option<u64> {
        let recovery =
            self.recovery.as_ref().filter(|it| it.durable_events.contains_key(&shard))?;
        recovery.recovery_epochs.get(&shard).copied()
    }

    /// Requires that the history which `node` has of `shard` starts with `expected`.
    pub fn check_history_prefix(
        &self,
        node: NodeId,
        shard: ShardId,
        expected: &[Event],
    ) -> Verdict {
        let trace = self.recovery.as_ref().and_then(|it| it.replicas.get(&(node, shard)));
        let is_kept = trace.is_none_or(|trace| trace.timeline.events.starts_with(expected));
        require!(
            is_kept,
            "P1",
            "node {node} lacks one of {} events of shard {shard}",
            expected.len()
        );
        Ok(())
    }

    /// Takes `events` that a replica has applied outside the cluster.
    pub fn record_unobserved_events(&mut self, events: &[Event]) {
        if let Some(recovery) = &mut self.recovery {
            events.iter().for_each(|event| recovery.record_payment(event));
        }
    }

    pub fn is_expecting_loss(&self) -> bool {
        self.recovery.is_some()
    }

    pub(super) fn observe_timelines(&mut self, cluster: &Cluster, node: NodeId) -> Verdict {
        let Some(process) = cluster.get_node(node) else { return Ok(()) };
        for shard in 0..self.model.config.shard_count {
            let recovery = self.recovery.as_mut().expect("a loss is expected");
            recovery.reports[shard as usize].update_witnesses(node, cluster);
            let trace = recovery.replicas.get(&(node, shard));
            let is_changed =
                |ledger: &&Ledger| trace.is_none_or(|trace| trace.digest != ledger.get_digest());
            let Some(ledger) = process.get_ledger(shard).filter(is_changed) else { continue };
            let replica = find_replica(cluster, node, shard).expect("it has a ledger");
            let recovery_epoch = get_recovery_epoch(replica.term);
            // While timestamps stand still, the histories of two epochs can share a later event.
            let previous = recovery.replicas.remove(&(node, shard));
            let previous = previous.filter(|trace| trace.recovery_epoch == recovery_epoch);
            let history = cluster.get_history(node, shard).expect("it has a ledger");
            let Some((mut trace, events)) = self.continue_trace(node, shard, &history, previous)?
            else {
                continue;
            };
            for event in &events {
                if let RecordKind::Local | RecordKind::Debit = event.record.kind {
                    self.check_event_origin(event)?;
                }
            }
            self.counters.add("checks/events in a recovery", events.len() as u64);
            let recovery = self.recovery.as_mut().expect("a loss is expected");
            trace.recovery_epoch = recovery_epoch;
            // Other replicas learn of a recovery from the one that it started on, and much later.
            if (ledger.get_recovery_phase().is_reconciling() || replica.voter_ids.len() == 1)
                && recovery.reports[shard as usize].record_epoch(trace.recovery_epoch, cluster)
            {
                recovery.record_recovery(&self.model, shard, &mut trace);
            }
            recovery.check_replica(shard, ledger, &mut trace, events)?;
            let loss_count = recovery.check_report(shard, ledger, &trace, cluster)?;
            self.counters.add("checks/recovery reports", loss_count);
            recovery.replicas.insert((node, shard), trace);
        }
        Ok(())
    }

    /// Returns the trace that `history` extends, which may be a new one, and the events to add.
    fn continue_trace(
        &self,
        node: NodeId,
        shard: ShardId,
        history: &HistoryView,
        previous: Option<ReplicaTrace>,
    ) -> Verdict<Option<(ReplicaTrace, Vec<Event>)>> {
        if let Some(trace) = previous
            && let Some(last) =
                trace.timeline.events.last().filter(|last| last.index < history.get_event_count())
            && let Some(mut events) = self.read_events(node, shard, history, last.index as usize)?
            && events.remove(0) == *last
        {
            return Ok(Some((trace, events)));
        }
        let trace = ReplicaTrace {
            digest: 0,
            recovery_epoch: 0,
            timeline: Timeline::new(&self.model.config, shard),
            owed_payments: Vec::new(),
        };
        Ok(self.read_events(node, shard, history, 0)?.map(|events| (trace, events)))
    }

    /// Checks that nothing is reported as saved or credited that no replica has applied.
    pub(super) fn check_response_in_recovery(
        &mut self,
        id: RequestId,
        response: &Response,
    ) -> Verdict {
        let (Some(request), Some(recovery)) = (self.open_requests.get(&id), &self.recovery) else {
            return Ok(());
        };
        if let Response::Transfers(updates) = response
            && let Some((transfers, details)) = get_detailed_transfers(&request.operation)
        {
            let results = updates.results.iter().filter_map(|&(index, result)| match result {
                TransferResult::Saved { .. } => Some((index, "saved", &recovery.debited)),
                TransferResult::Credited { .. } => Some((index, "credited", &recovery.credited)),
                _ => None,
            });
            let credits =
                updates.credited.iter().map(|&index| (index, "credited", &recovery.credited));
            for (index, status, payments) in results.chain(credits) {
                let (transfer, plain) = (&transfers[index as usize], TransferDetails::default());
                let is_true =
                    expand_legs([(transfer, details.get(index as usize).unwrap_or(&plain))]).all(
                        |Transfer { id, from, to, amount, .. }| {
                            payments.contains(&(from, id, to, amount))
                        },
                    );
                require!(is_true, "P1", "{transfer:?} was reported as {status}, but never was");
            }
        }
        if response.is_last() {
            self.open_requests.remove(&id);
        }
        Ok(())
    }

    /// Checks the histories of `leaders`, which are indexed by shard and have nothing in flight,
    /// and makes them the model. Every promise is in force again from then on.
    pub fn finish_recovery(&mut self, cluster: &Cluster, leaders: &[NodeId]) -> Verdict {
        let recovery = self.recovery.take().expect("a loss is expected");
        let mut model = Model::new(self.model.config);
        model.settings = self.model.settings.copy_without_blocks();
        let mut half_counts: BTreeMap<Payment, u32> = BTreeMap::new();
        self.external_ids.clear();
        for (shard, &node) in (0..).zip(leaders) {
            let Some(ReplicaTrace { timeline, .. }) = recovery.replicas.get(&(node, shard)) else {
                violate!("history", "the leader of shard {shard}, node {node}, cannot read it");
            };
            let durable = recovery.durable_events.get(&shard).map_or(&[][..], Vec::as_slice);
            let lost = durable
                .iter()
                .find(|event| timeline.events.get(event.index as usize) != Some(event));
            require!(lost.is_none(), "P1", "shard {shard} has lost {lost:?}");
            timeline.halves.iter().for_each(|&half| *half_counts.entry(half).or_default() += 1);

            let ledger = cluster.get_node(node).and_then(|node| node.get_ledger(shard));
            let ledger = ledger.expect("a leader has a ledger");
            model.import_history(shard, &timeline.events, ledger.get_height())?;
            let accounts = timeline.balances.keys().filter_map(|&id| ledger.get_account(id));
            if recovery.losses.get(&shard) != Some(&Loss::Unnoticed) {
                accounts.clone().try_for_each(|it| self.freezes.check_recovered_account(&it))?;
            }
            self.external_ids
                .extend(accounts.filter_map(|account| Some((account.external_id?, account.id))));
        }
        let unmatched = half_counts.iter().find(|&(_, &count)| count != 2);
        require!(unmatched.is_none(), "P1", "only one end has {unmatched:?}");
        let has_shortfall = (0..model.config.shard_count)
            .any(|shard| model.get_shortfall_at(shard, model.get_version(shard)) > 0);
        self.counters.add("paths/shortfalls", u64::from(has_shortfall));
        self.replace_model(model);
        Ok(())
    }
}

/// Plain transfers have no details.
fn get_detailed_transfers(operation: &Operation) -> Option<(&[Transfer], &[TransferDetails])> {
    match operation {
        Operation::Ledger(LedgerOperation::Transfer { transfers, .. }) => Some((transfers, &[])),
        Operation::Ledger(LedgerOperation::DetailedTransfer { transfers, details, .. }) => {
            Some((transfers, details))
        }
        _ => None,
    }
}

impl RecoveryChecker {
    /// `epochs` has the recovery epoch of each shard.
    fn new(model: &Model, epochs: impl Iterator<Item = u64>) -> Self {
        let shards = 0..model.config.shard_count;
        let mut checker = Self {
            losses: BTreeMap::new(),
            durable_events: shards
                .clone()
                .map(|shard| (shard, model.get_events(shard).to_vec()))
                .collect(),
            reports: (0..)
                .zip(epochs)
                .map(|(shard, epoch)| ReportChecker::new(shard, epoch, model.get_events(shard)))
                .collect(),
            recovery_epochs: BTreeMap::new(),
            commanded_epochs: BTreeSet::new(),
            debited: BTreeSet::new(),
            credited: BTreeSet::new(),
            external_ids: BTreeMap::new(),
            replicas: BTreeMap::new(),
        };
        shards
            .flat_map(|shard| model.get_events(shard))
            .for_each(|event| checker.record_payment(event));
        checker
    }

    fn record_payment(&mut self, Event { record, .. }: &Event) {
        if let RecordKind::Local | RecordKind::Debit = record.kind {
            self.debited.insert(get_payment(record));
        }
        if let RecordKind::Local | RecordKind::Credit = record.kind {
            self.credited.insert(get_payment(record));
        }
    }

    fn check_replica(
        &mut self,
        shard: ShardId,
        ledger: &Ledger,
        trace: &mut ReplicaTrace,
        events: Vec<Event>,
    ) -> Verdict {
        let first_index = trace.timeline.events.len();
        for event in events {
            let (record, payment) = (event.record, get_payment(&event.record));
            let is_funded = record.kind != RecordKind::Credit || self.debited.contains(&payment);
            require!(is_funded, "P1", "no replica has debited {record:?}");
            trace.timeline.append_event(event, self.credited.contains(&payment))?;
            self.record_payment(&event);
            if record.kind == RecordKind::AccountCreated {
                self.check_account_owner(shard, ledger, record.to)?;
            }
        }
        for (&id, &expected) in &trace.timeline.balances {
            let balance = ledger.get_account(id).map(|it| it.balance).or(find_implied_balance(id));
            require!(
                balance == Some(expected),
                "P3",
                "account {id} has {balance:?}, not {expected}"
            );
        }
        trace.digest = ledger.get_digest();
        self.check_phase(shard, ledger, trace)?;
        if self.recovery_epochs.get(&shard).is_some_and(|&epoch| epoch != trace.recovery_epoch) {
            return Ok(());
        }
        self.extend_durable_events(shard, &trace.timeline.events, first_index)
    }

    fn check_account_owner(&mut self, shard: ShardId, ledger: &Ledger, id: AccountId) -> Verdict {
        if self.losses.get(&shard) <= Some(&Loss::Noticed)
            && let Some(owner) = ledger.get_account(id).and_then(|account| account.external_id)
        {
            let first = self.external_ids.entry(id).or_insert_with(|| owner.clone());
            require!(*first == owner, "accounts", "id {id} was issued to {first} and to {owner}");
        }
        Ok(())
    }

    /// A recovered replica owes its half of everything that the intact shards hold.
    fn record_recovery(&mut self, model: &Model, shard: ShardId, trace: &mut ReplicaTrace) {
        let is_intact_peer = |other: ShardId| other != shard && !self.losses.contains_key(&other);
        let histories = self.durable_events.iter().filter(|&(&other, _)| is_intact_peer(other));
        let records = histories.flat_map(|(_, events)| events).map(|event| &event.record);
        let halves = records.filter(|record| {
            matches!(record.kind, RecordKind::Debit | RecordKind::Credit)
                && [record.from, record.to].iter().any(|&id| model.get_shard(id) == shard)
        });
        trace.owed_payments = halves.map(get_payment).collect();
        // Concurrent recoveries stop each other, and the operator keeps the higher epoch.
        if self.durable_events.contains_key(&shard)
            && self.recovery_epochs.get(&shard) > Some(&trace.recovery_epoch)
        {
            return;
        }
        if self.commanded_epochs.contains(&(shard, trace.recovery_epoch)) {
            self.durable_events.remove(&shard);
        }
        self.durable_events.entry(shard).or_insert_with(|| trace.timeline.events.clone());
        self.recovery_epochs.insert(shard, trace.recovery_epoch);
    }

    /// Returns how many losses the report of a replica that has just opened covers.
    fn check_report(
        &mut self,
        shard: ShardId,
        ledger: &Ledger,
        trace: &ReplicaTrace,
        cluster: &Cluster,
    ) -> Verdict<u64> {
        let report = ledger.get_summary().recovery;
        if report.phase != RecoveryPhase::Open {
            return Ok(0);
        }
        let evidence = Evidence {
            has_intact_peer: self.losses.len() < self.reports.len(),
            is_every_node_reached: self.losses.get(&shard) == Some(&Loss::Noticed),
        };
        let (epoch, events) = (trace.recovery_epoch, &trace.timeline.events);
        self.reports[shard as usize].check_open_replica(epoch, events, &report, evidence, cluster)
    }

    fn check_phase(&self, shard: ShardId, ledger: &Ledger, trace: &mut ReplicaTrace) -> Verdict {
        let summary = ledger.get_summary().recovery;
        let is_intact = |shard| !self.losses.contains_key(&shard);
        let is_stopped = matches!(summary.phase, RecoveryPhase::Rewound { .. });
        require!(!(is_stopped && is_intact(shard)), "healthy pair", "shard {shard} is {summary:?}");
        for pair in ledger.get_pairs().iter().filter(|pair| pair.halted) {
            let is_healthy = is_intact(shard) && is_intact(pair.peer);
            require!(!is_healthy, "healthy pair", "shard {shard} has {pair:?}");
        }
        if summary.phase == RecoveryPhase::Open {
            let lost =
                trace.owed_payments.drain(..).find(|owed| !trace.timeline.halves.contains(owed));
            require!(lost.is_none(), "P1", "shard {shard} is open without {lost:?}");
        }
        Ok(())
    }

    /// `events` is a replica's history, which is new from `first_index`.
    fn extend_durable_events(
        &mut self,
        shard: ShardId,
        events: &[Event],
        first_index: usize,
    ) -> Verdict {
        let Some(durable) = self.durable_events.get_mut(&shard) else { return Ok(()) };
        let mut pairs = events
            .iter()
            .zip(durable.iter())
            .skip(first_index.min(durable.len()).saturating_sub(1));
        match pairs.find(|(event, expected)| event != expected) {
            None => durable.extend_from_slice(events.get(durable.len()..).unwrap_or_default()),
            // A replica of another recovery has yet to be replaced.
            Some(_) if self.losses.contains_key(&shard) => {}
            Some(pair) => violate!("replica equality", "shard {shard} has both of {pair:?}"),
        }
        Ok(())
    }
}

fn find_replica(cluster: &Cluster, node: NodeId, shard: ShardId) -> Option<ReplicaStatus> {
    cluster.get_node_status(node)?.replicas.into_iter().find(|replica| replica.shard == shard)
}
