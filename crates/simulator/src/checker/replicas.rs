//! Follows what each replica applies, and compares the replicas with each other and the model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bursa_ledger::{Ledger, Limits};
use bursa_protocol::{ClusterMap, Event, NodeId, ReplicaStatus, Role, ShardId, ShardSummary};
use bursa_replica::get_recovery_epoch;
use bursa_storage::{Disk, HistoryView, StorageError};

use super::Checker;
use super::assets::find_implied_balance;
use crate::cluster::Cluster;
use crate::violation::{Verdict, require, violate};

/// The statements of this many accounts are read from each replica at the end of a run.
const STATEMENT_ACCOUNT_COUNT_MAX: usize = 8;

/// How far one replica has been checked.
#[derive(Clone, Copy, Default)]
pub struct ReplicaCursor {
    boot_count: u64,
    digest: Option<u64>,
    event_count: usize,
}

/// What the replicas of one shard have shown so far.
#[derive(Default)]
pub struct ShardTrace {
    pub delay_bound_blocks: u64,
    /// The digest, event count and summary at each applied index.
    states: BTreeMap<u64, (u64, u64, ShardSummary)>,
    leaders_by_term: BTreeMap<u64, NodeId>,
    /// The audit epoch and the event count of each observed state.
    audit_positions: BTreeSet<(u64, usize)>,
}

impl ShardTrace {
    pub fn get_recovery_epoch(&self) -> u64 {
        self.leaders_by_term.last_key_value().map_or(0, |(&term, _)| get_recovery_epoch(term))
    }

    /// Returns the versions from the last observed state before audit `epoch` to the first one in
    /// it. They include its cut, which is not observed itself.
    pub fn get_cut_versions(&self, epoch: u64, last_version: usize) -> RangeInclusive<usize> {
        let before = self.audit_positions.range(..(epoch, 0)).next_back();
        let after = self.audit_positions.range((epoch, 0)..).next();
        before.map_or(0, |it| it.1)..=after.map_or(last_version, |it| it.1.min(last_version))
    }

    pub fn forget_states(&mut self) {
        self.audit_positions.clear();
        self.states.clear();
        self.leaders_by_term.clear();
    }
}

impl Checker {
    /// A node is about to bring `map` from a drill that has recovered nothing.
    pub fn expect_foreign_map(&mut self, map: &ClusterMap) {
        self.map_trace.add_foreign_map(map);
    }

    /// Checks the replicas of `node` whose ledgers changed since the last call.
    pub fn observe_node(&mut self, cluster: &Cluster, node: NodeId) -> Verdict {
        let Some(process) = cluster.get_node(node) else { return Ok(()) };
        let (shard_count, boot_count) =
            (self.model.config.shard_count, cluster.get_boot_count(node));
        if self.cursors.len() <= node as usize {
            self.cursors
                .resize(node as usize + 1, vec![ReplicaCursor::default(); shard_count as usize]);
        }
        let new_nodes = cluster.get_node_ids().skip(self.disks.len());
        self.disks.extend(new_nodes.map(|node| cluster.get_disk(node).clone()));
        self.version_trace.observe_node(cluster, node, process)?;
        self.map_trace.observe_version(node, boot_count, process.get_map().version)?;
        if let Some(map) = process.get_verified_map() {
            self.map_trace.observe_verified_map(node, boot_count, map)?;
        }
        if self.is_expecting_loss() {
            return self.observe_timelines(cluster, node);
        }
        let mut status = None;
        for shard in (0..shard_count).filter(|&shard| !process.is_running_step(shard)) {
            let (ledger, cursor) =
                (process.get_ledger(shard), &mut self.cursors[node as usize][shard as usize]);
            let digest = ledger.map(Ledger::get_digest);
            if (cursor.boot_count, cursor.digest) == (boot_count, digest) {
                continue;
            }
            let previous =
                std::mem::replace(cursor, ReplicaCursor { boot_count, digest, event_count: 0 });
            let (Some(ledger), Some(history)) = (ledger, cluster.get_history(node, shard)) else {
                continue;
            };
            let status =
                status.get_or_insert_with(|| cluster.get_node_status(node).expect("it runs"));
            let replica = status
                .replicas
                .iter()
                .find(|replica| replica.shard == shard)
                .expect("it has a ledger");
            if self.clone_epochs.contains(&(node, shard, get_recovery_epoch(replica.term))) {
                *cursor = ReplicaCursor::default();
                continue;
            }
            self.model.settings.observe_ledger(shard, ledger)?;
            let event_count = replica.event_count as usize;
            cursor.event_count = event_count;
            let audit_position = (ledger.get_audit_epoch(), event_count);
            self.traces[shard as usize].audit_positions.insert(audit_position);

            // Old segments are left to `check_full_history`, so as not to fill the node's cache.
            let is_continuous = previous.boot_count == boot_count && previous.digest.is_some();
            let checked_count =
                if is_continuous { previous.event_count } else { self.model.get_version(shard) };
            if checked_count < event_count {
                self.check_events(node, shard, &history, checked_count)?;
            }
            if !is_continuous || previous.event_count != event_count {
                self.check_accounts(node, shard, ledger, event_count)?;
            }
            self.check_reservations(shard, ledger, event_count)?;
            self.check_replica_status(node, replica)?;
            if !is_continuous {
                self.backlogs.remove(&(node, shard));
            }
            let backlogs = self.backlogs.entry((node, shard)).or_default();
            backlogs.check_ledger(shard, ledger, &Limits::new(&self.model.config))?;
        }
        Ok(())
    }

    pub fn check_replica_status(&mut self, node: NodeId, replica: &ReplicaStatus) -> Verdict {
        let &ReplicaStatus { shard, role, term, applied_index, .. } = replica;
        if role == Role::Leader {
            self.observed_leaders.entry((shard, term)).or_default().insert(node);
        }
        if self.is_expecting_loss()
            || self.clone_epochs.contains(&(node, shard, get_recovery_epoch(term)))
        {
            return Ok(());
        }
        let trace = &mut self.traces[shard as usize];
        if role == Role::Leader {
            let leader = *trace.leaders_by_term.entry(term).or_insert(node);
            require!(
                leader == node,
                "replica equality",
                "nodes {leader} and {node} lead shard {shard} in term {term}"
            );
        }
        let Some(summary) = replica.summary else { return Ok(()) };
        require!(summary.halted_pair_count == 0, "healthy pair", "shard {shard} halted a pair");
        self.fees.record_base_fee(shard, summary.base_fee);
        trace.delay_bound_blocks = summary.delay_bound_blocks;
        let state = (replica.state_digest, replica.event_count, summary);
        let expected = *trace.states.entry(applied_index).or_insert(state);
        require!(
            state == expected,
            "replica equality",
            "at index {applied_index} of shard {shard}, node {node} has {state:?}, but another replica had {expected:?}"
        );
        Ok(())
    }

    /// Compares every event and some statements of every running replica with the model.
    pub fn check_full_history(&mut self, cluster: &Cluster) -> Verdict {
        for node in cluster.get_node_ids() {
            for shard in 0..self.model.config.shard_count {
                if let Some(history) = cluster.get_history(node, shard) {
                    self.check_events(node, shard, &history, 0)?;
                    self.check_statements(node, shard, &history)?;
                }
            }
        }
        Ok(())
    }

    /// Each replica derives its own statement index, and clients may never have asked this one.
    fn check_statements(&mut self, node: NodeId, shard: ShardId, history: &HistoryView) -> Verdict {
        for account in self.model.get_accounts(shard).take(STATEMENT_ACCOUNT_COUNT_MAX) {
            let events =
                self.model.get_events(shard).iter().take(history.get_event_count() as usize);
            let is_line = |event: &Event| self.is_statement_line(account, event);
            let expected = Vec::from_iter(events.copied().filter(is_line));
            for read_lines in
                [HistoryView::get_account_events, HistoryView::get_last_account_events]
            {
                match read_lines(history, account, 0..u64::MAX, usize::MAX) {
                    Ok(lines) => require!(
                        lines == expected,
                        "history",
                        "node {node} has {lines:?} in account {account}, not {expected:?}"
                    ),
                    Err(StorageError::Damaged { file, .. })
                        if self.is_damage_expected(node, &file) => {}
                    Err(error) => {
                        violate!("history", "node {node} cannot read account {account}: {error}")
                    }
                }
            }
        }
        self.counters.add("checks/statements of a replica", 1);
        Ok(())
    }

    /// Lets the checker accept that a segment file is unreadable on `node`.
    pub fn record_damaged_file(&mut self, node: NodeId, name: String) {
        self.damaged_files.entry(name).or_default().insert(node);
    }

    /// Another node is excused only while it has marked its download of the file as incomplete.
    pub(super) fn is_damage_expected(&self, node: NodeId, file: &str) -> bool {
        let marker = format!("damaged-{file}");
        self.damaged_files.get(file).is_some_and(|nodes| {
            nodes.contains(&node) || self.disks[node as usize].get_file_identity(&marker).is_ok()
        })
    }

    /// Returns `None` if the events are in a file that was damaged on purpose.
    pub(super) fn read_events(
        &self,
        node: NodeId,
        shard: ShardId,
        history: &HistoryView,
        first_index: usize,
    ) -> Verdict<Option<Vec<Event>>> {
        match history.get_events(first_index as u64, usize::MAX >> 1) {
            Ok(events) => Ok(Some(events)),
            Err(StorageError::Damaged { file, .. }) if self.is_damage_expected(node, &file) => {
                Ok(None)
            }
            Err(error) => violate!("history", "node {node} cannot read shard {shard}: {error}"),
        }
    }

    fn check_events(
        &mut self,
        node: NodeId,
        shard: ShardId,
        history: &HistoryView,
        first_index: usize,
    ) -> Verdict {
        let events = self.read_events(node, shard, history, first_index)?.unwrap_or_default();
        let first_new_index = self.model.get_version(shard);
        for (index, event) in (first_index..).zip(events) {
            match self.model.get_events(shard).get(index) {
                Some(&expected) => require!(
                    event == expected,
                    "replica equality",
                    "node {node} has {event:?} on shard {shard}, but another replica had {expected:?}"
                ),
                None => self.append_event(shard, event)?,
            }
        }
        self.check_fees(shard, first_new_index)
    }

    fn append_event(&mut self, shard: ShardId, event: Event) -> Verdict {
        self.check_closure_rules(shard, &event)?;
        self.freezes.check_record(&event.record)?;
        self.check_spending_limit(shard, &event)?;
        let is_checked =
            event.record.kind.settles_id() && self.check_transaction_event(&event, true)?;
        self.model.append_event(shard, event, is_checked && event.details.leg.is_some())?;
        self.check_hold_times(shard, &event)?;
        self.check_payroll_event(&event)?;
        self.counters.add("checks/events", 1);
        let record = event.record;
        if record.kind.settles_id() && !is_checked {
            self.check_event_origin(&event)
        } else {
            Ok(())
        }
    }

    fn check_accounts(
        &self,
        node: NodeId,
        shard: ShardId,
        ledger: &Ledger,
        version: usize,
    ) -> Verdict {
        for id in self.model.get_accounts(shard) {
            let (state, expected) =
                (ledger.get_account(id), self.model.get_account_at(id, version));
            let is_implied =
                state.is_none() && find_implied_balance(id) == expected.map(|it| it.balance);
            require!(
                is_implied || self.model.is_account_at(id, state.as_ref(), version),
                "P3",
                "after {version} events, node {node} has {state:?} in account {id}, not {expected:?}"
            );
        }
        Ok(())
    }
}
