//! Hands each shard's history to the workload checker, and adds what only a simulation can count.

use std::fmt;
use std::time::Duration;

use bursa_protocol::{ISSUER_ACCOUNT, PAGE_LENGTH_MAX, ShardId};
use bursa_workload::{
    Baseline, FinalState, HandoverLimit, OperationLog, Report, Row, ShardCheck, ShardChecker,
    Source, SourceTally, Tally,
};
use serde::Serialize;

use super::{SimulationError, WorkloadRun};
use crate::cluster::Cluster;
use crate::counters::Counters;

/// Without faults or lag, a receipt must arrive within this many blocks of its debit.
const HANDOVER_BLOCKS_MAX: u64 = 3;

/// How long after the end of a fault receipts may still be held back.
const FAULT_RECOVERY_TIME: Duration = Duration::from_secs(3);

#[derive(Debug, Serialize)]
pub struct WorkloadReport {
    /// A simulation measures no CPU time or memory, so those fields are zero.
    #[serde(flatten)]
    pub report: Report,
    pub network: NetworkReport,
    /// What the clients of each shard sent and were told.
    #[serde(skip)]
    pub sources: Vec<Source>,
}

/// Traffic between nodes during the load.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct NetworkReport {
    pub packets: u64,
    /// Estimated from the messages, without framing or TLS.
    pub bytes: u64,
    pub packets_per_node_second: f64,
    /// The mean number of nodes that a node has sent to.
    pub peers_per_node: f64,
}

impl WorkloadReport {
    /// Returns every unique transfer with its outcome.
    pub fn get_rows(&self) -> impl Iterator<Item = Row> {
        self.sources.iter().flat_map(Source::get_rows)
    }
}

impl NetworkReport {
    pub(super) fn new(cluster: &Cluster, start: &Counters, duration: Duration) -> Self {
        let [packets, bytes] = ["network/packets", "network/bytes"]
            .map(|name| cluster.counters.get(name) - start.get(name));
        let node_count = cluster.get_node_ids().len() as f64;
        Self {
            packets,
            bytes,
            packets_per_node_second: (packets as f64 / node_count / duration.as_secs_f64()).round(),
            peers_per_node: (cluster.network.get_link_count() as f64 / node_count).round(),
        }
    }
}

impl WorkloadRun {
    pub(super) fn create_report(
        self,
        network: NetworkReport,
        election_count: u64,
    ) -> Result<WorkloadReport, SimulationError> {
        let operations = OperationLog::new(self.plan.get_ledger_config());
        let check_source = |source: &Source| {
            Ok((
                self.check_shard(source, &operations)?,
                SourceTally::new(source, &self.fault_windows),
            ))
        };
        let shards = self
            .senders
            .iter()
            .map(|it| &it.source)
            .map(check_source)
            .collect::<Result<_, SimulationError>>()?;
        let mut tally = Tally::new(&self.plan, Some(&self.get_handover_limit()), shards);
        tally.usage.elections = election_count;
        for node in self.cluster.get_node_ids() {
            let replicas =
                self.cluster.get_node_status(node).into_iter().flat_map(|status| status.replicas);
            tally.usage.stored_records += replicas.map(|replica| replica.event_count).sum::<u64>();
            tally.usage.disk_bytes += self.cluster.get_disk(node).get_used_bytes();
        }
        let sources = self.senders.into_iter().map(|sender| sender.source).collect();
        Ok(WorkloadReport { report: tally.into_report(), network, sources })
    }

    fn check_shard(
        &self,
        source: &Source,
        operations: &OperationLog,
    ) -> Result<ShardCheck, SimulationError> {
        let (shard, config): (ShardId, _) = (source.get_shard(), self.plan.get_ledger_config());
        let leader = self.cluster.find_leader(shard).and_then(|node| self.cluster.get_node(node));
        let state =
            leader.and_then(|leader| leader.get_ledger(shard).zip(leader.get_history(shard)));
        let (ledger, history) = state.ok_or(SimulationError::NoLeader(shard))?;

        let mut checker = ShardChecker::new(source, operations, Baseline::genesis(&config, shard));
        let mut next_index = 0;
        while let page @ [.., last] = &history.get_events(next_index, PAGE_LENGTH_MAX as usize)?[..]
        {
            checker.check_events(page);
            next_index = last.index + 1;
        }
        let accounts = (u64::from(shard)..)
            .step_by(config.shard_count as usize)
            .map_while(|id| ledger.get_account(id));
        Ok(checker.finish(&FinalState {
            summary: ledger.get_summary(),
            pairs: ledger.get_pairs(),
            balances: accounts.map(|account| account.balance).collect(),
            issuer_balance: ledger.get_account(ISSUER_ACCOUNT).map_or(0, |account| account.balance),
            blocks: self.blocks[shard as usize].clone(),
            ..FinalState::default()
        }))
    }

    fn get_handover_limit(&self) -> HandoverLimit {
        let workload = self.plan.get_workload();
        let to_unix_ms =
            |time: Duration| self.plan.get_options().start_unix_ms + time.as_millis() as u64;
        let outages = self.fault_windows.iter().map(|window| {
            let end = window.start + workload.get_block_time(window.fault.duration_blocks);
            to_unix_ms(window.start)..to_unix_ms(end + FAULT_RECOVERY_TIME + 2 * self.lag)
        });
        let duration = workload.get_block_time(HANDOVER_BLOCKS_MAX) + self.lag;
        HandoverLimit {
            duration_ms: duration.as_millis() as u64,
            outages: outages.collect(),
            block_interval_ms: None,
        }
    }
}

impl fmt::Display for WorkloadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let NetworkReport { packets, bytes, packets_per_node_second, peers_per_node } =
            self.network;
        writeln!(formatter, "{}", self.report.to_string().trim_end())?;
        write!(
            formatter,
            "Network: {packets} packets, {bytes} bytes, {packets_per_node_second} packets/s per \
             node, {peers_per_node} peers per node"
        )
    }
}
