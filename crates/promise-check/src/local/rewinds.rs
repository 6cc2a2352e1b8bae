//! Disasters that lose committed entries, and the documented steps of the operator.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::history_faults::LOCAL_HISTORY_MIB;
use super::injector::{FAULT_DURATION, Injector};
use super::{CopyTool, LocalOptions};
use crate::record::{Micros, Rewind, ShardIndex};
use crate::run::fill_history;
use crate::workload::{HISTORY_SHARD, SEGMENT_LENGTH};

const RECOVER_ARGUMENTS: [&str; 4] = ["cluster", "recover-shard", "--all", "--accept-data-loss"];
/// How long the operator waits for restored nodes to recover by themselves.
const AUTOMATIC_RECOVERY_TIMEOUT: &str = "10s";
/// About as long as a recovery takes.
const MAX_INTERRUPT_DELAY_MS: u64 = 400;

#[derive(Clone, Copy, Debug)]
pub enum Disaster {
    /// Two replicas lose their disks while the third lags.
    LoseMajority(MajorityLoss),
    /// All three replicas of a shard are restored from copies.
    RestoreMajority,
    /// Every node is destroyed, and another number of nodes is restored from a backup.
    RestoreBackup,
}

#[derive(Clone, Copy, Debug)]
pub enum MajorityLoss {
    /// The remaining nodes are killed while `recover-shard` runs.
    Interrupted,
    /// The lost nodes start with their old state after the recovery.
    OldDisksReturn,
}

pub const SCHEDULE: [Disaster; 4] = [
    Disaster::LoseMajority(MajorityLoss::Interrupted),
    Disaster::RestoreMajority,
    Disaster::RestoreBackup,
    Disaster::LoseMajority(MajorityLoss::OldDisksReturn),
];

#[derive(Deserialize)]
struct RecoveryReports {
    recovered: Vec<RecoveryReport>,
}

#[derive(Deserialize)]
struct RecoveryReport {
    shard: ShardIndex,
    intact_until: Timestamp,
}

impl Injector<'_, '_> {
    pub fn rewind_shards(&mut self, disaster: Disaster, options: &LocalOptions) -> Result<Rewind> {
        let mut shard = self.draw_shard();
        if self.has_history() {
            shard = HISTORY_SHARD;
            self.enable_archive()?;
        }
        // Every replica gets what was confirmed by now before the next steps end.
        let mut replicated_at = self.session.get_time();
        self.require_progress(0, FAULT_DURATION)?;
        self.wait_until_healthy()?;

        let placement = self.read_placement()?;
        let mut nodes = self.draw_replicas(shard)?;
        self.record_fault(disaster, &nodes);
        let lost_at = match disaster {
            Disaster::LoseMajority(variant) => {
                let survivor = nodes.remove(0);
                self.lose_majority(survivor, &nodes, variant)?
            }
            Disaster::RestoreMajority => {
                let tool = options.copy_tools.choose(self.rng).context("no --copy-tools")?;
                self.restore_majority(&nodes, *tool)?
            }
            Disaster::RestoreBackup => {
                (nodes, replicated_at) = (self.cluster.list_nodes(), self.session.get_time());
                let node_count = options.nodes - usize::from(nodes.len() == options.nodes);
                self.restore_backup(node_count.max(3))?
            }
        };
        self.wait_until_healthy()?;
        let recovered_at = self.session.get_time();
        self.wait_until_recovered()?;
        self.require_progress(0, FAULT_DURATION)?;

        let is_rewound =
            |replicas: &[usize]| replicas.iter().filter(|node| nodes.contains(node)).count() > 1;
        let mut intact_until: BTreeMap<_, _> = (0..placement.len())
            .filter(|&shard| is_rewound(&placement[shard]))
            .map(|shard| (shard, replicated_at))
            .collect();
        self.apply_recovery_reports(&mut intact_until, replicated_at)?;
        Ok(Rewind { intact_until, lost_at, recovered_at })
    }

    /// Holds each shard to the time that its report states, where that is later than the known one.
    fn apply_recovery_reports(
        &self,
        intact_until: &mut BTreeMap<ShardIndex, Micros>,
        replicated_at: Micros,
    ) -> Result<()> {
        let output = self.cluster.cli.require_success(&["cluster", "recovery-report", "--json"])?;
        let RecoveryReports { recovered } = serde_json::from_slice(&output)?;
        for RecoveryReport { shard, intact_until: reported } in recovered {
            let time = self.session.convert_time(reported.into());
            if time > replicated_at {
                let previous = intact_until.insert(shard, time);
                ensure!(previous.is_some(), "shard {shard} was recovered, but had its majority");
            }
        }
        self.session.log_message(&format!("rewound shards, intact until: {intact_until:?}"));
        Ok(())
    }

    /// Returns the time of the loss, as the other disasters do.
    fn lose_majority(
        &mut self,
        survivor: usize,
        lost_nodes: &[usize],
        variant: MajorityLoss,
    ) -> Result<Micros> {
        self.cluster.kill_nodes(&[survivor])?;
        self.commit_entries_to_lose(lost_nodes[0])?;
        self.cluster.kill_nodes(lost_nodes)?;
        let lost_at = self.session.get_time();
        self.cluster.start_nodes(&[survivor])?;
        thread::sleep(2 * FAULT_DURATION);
        if let MajorityLoss::Interrupted = variant {
            let mut command = self.cluster.cli.build_command(&RECOVER_ARGUMENTS);
            let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
            thread::sleep(Duration::from_millis(self.rng.random_range(0..MAX_INTERRUPT_DELAY_MS)));
            let mut live_nodes = self.cluster.list_nodes();
            live_nodes.retain(|node| !lost_nodes.contains(node));
            self.cluster.kill_nodes(&live_nodes)?;
            process.kill()?;
            process.wait()?;
            self.cluster.start_nodes(&live_nodes)?;
            thread::sleep(2 * FAULT_DURATION);
        }
        self.recover_shards()?;
        self.require_progress(survivor, Duration::ZERO)?;
        for &node in lost_nodes {
            if !matches!(variant, MajorityLoss::OldDisksReturn) {
                self.cluster.get_state(node).wipe()?;
            }
            self.cluster.start_nodes(&[node])?;
            // Two nodes of the old epoch could commit together until they hear of the new one.
            self.session.retry_until("a ready node", |s| s.http.is_ready(node).then_some(()))?;
        }
        Ok(lost_at)
    }

    fn restore_majority(&mut self, nodes: &[usize], tool: CopyTool) -> Result<Micros> {
        // A mixture of files from two moments on all replicas leaves no state to recover from.
        let tool = if let CopyTool::RewriteSome = tool { CopyTool::Rewrite } else { tool };
        self.session.log_message(&format!("the copies are restored with {tool:?}"));
        self.save_copies(nodes)?;
        self.commit_entries_to_lose(nodes[0])?;
        self.cluster.kill_nodes(nodes)?;
        let lost_at = self.session.get_time();
        for &node in nodes {
            self.cluster.get_state(node).restore_copy(tool, self.rng)?;
        }
        self.cluster.start_nodes(nodes)?;
        let arguments = ["status", "--wait", AUTOMATIC_RECOVERY_TIMEOUT];
        if !self.cluster.cli.run_command(&arguments)?.status.success() {
            self.recover_shards()?;
        }
        Ok(lost_at)
    }

    fn restore_backup(&mut self, node_count: usize) -> Result<Micros> {
        let url = self.cluster.create_store("backups")?;
        // The second backup is incremental.
        for action in ["create", "create", "verify"] {
            self.cluster.cli.require_success(&["backup", action, &url])?;
        }
        self.commit_entries_to_lose(0)?;
        self.cluster.kill_nodes(&self.cluster.list_nodes())?;
        let lost_at = self.session.get_time();
        let (mut arguments, archive_url) = (vec![&*url], self.cluster.create_store("archive")?);
        if self.has_history() {
            arguments.extend(["--archive", &archive_url, "--local-history-mib", LOCAL_HISTORY_MIB]);
        }
        self.cluster.restore_backup(&arguments, node_count)?;
        self.session.http.reload_config_file(&self.cluster.cli.config_file)?;
        self.cluster.start_nodes(&self.cluster.list_nodes())?;
        Ok(lost_at)
    }

    /// Lets the load commit the entries that will be lost, and with history a whole segment.
    fn commit_entries_to_lose(&mut self, live_node: usize) -> Result<()> {
        self.session.node_index = live_node;
        if self.has_history() {
            fill_history(self.session, self.workload, SEGMENT_LENGTH)?;
        }
        self.require_progress(live_node, 2 * FAULT_DURATION)
    }

    /// Any exit code is possible, as nothing may be left to recover. The cluster must serve again.
    fn recover_shards(&mut self) -> Result<()> {
        let output = self.cluster.cli.run_command(&RECOVER_ARGUMENTS)?;
        let errors = String::from_utf8_lossy(&output.stderr);
        self.session.log_message(&format!("recover-shard: {} {}", output.status, errors.trim()));
        Ok(())
    }

    fn has_history(&self) -> bool {
        !self.workload.history.is_empty()
    }
}
