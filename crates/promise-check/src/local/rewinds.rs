//! Disasters that lose committed entries, and the documented steps of the operator.

use std::collections::BTreeMap;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::injector::{FAULT_DURATION, Injector};
use super::{CopyTool, LocalOptions};
use crate::record::{Micros, Rewind, ShardIndex};

const RECOVER_ARGUMENTS: [&str; 4] = ["cluster", "recover-shard", "--all", "--accept-data-loss"];
/// How long the operator waits for restored nodes to recover by themselves.
const AUTOMATIC_RECOVERY_TIMEOUT: &str = "10s";

#[derive(Clone, Copy, Debug)]
pub enum Disaster {
    /// Two replicas lose their disks while the third lags.
    LoseMajority,
    /// All three replicas of a shard are restored from copies.
    RestoreMajority,
    /// Every node is destroyed, and another number of nodes is restored from a backup.
    RestoreBackup,
}

pub const SCHEDULE: [Disaster; 4] = [
    Disaster::LoseMajority,
    Disaster::RestoreMajority,
    Disaster::RestoreBackup,
    Disaster::LoseMajority,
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
        // Every replica gets what was confirmed by now before the next steps end.
        let mut replicated_at = self.session.get_time();
        self.require_progress(0, FAULT_DURATION)?;
        self.wait_until_healthy()?;

        let (placement, shard) = (self.read_placement()?, self.draw_shard());
        let mut nodes = self.draw_replicas(shard)?;
        self.record_fault(disaster, &nodes);
        let lost_at = match disaster {
            Disaster::LoseMajority => {
                let survivor = nodes.remove(0);
                self.lose_majority(survivor, &nodes)?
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
    fn lose_majority(&mut self, survivor: usize, lost_nodes: &[usize]) -> Result<Micros> {
        self.cluster.kill_nodes(&[survivor])?;
        self.require_progress(lost_nodes[0], 2 * FAULT_DURATION)?;
        self.cluster.kill_nodes(lost_nodes)?;
        let lost_at = self.session.get_time();
        lost_nodes.iter().try_for_each(|&node| self.cluster.get_state(node).wipe())?;
        self.cluster.start_nodes(&[survivor])?;
        thread::sleep(2 * FAULT_DURATION);
        self.cluster.cli.require_success(&RECOVER_ARGUMENTS)?;
        if self.rng.random() {
            self.cluster.kill_nodes(&[survivor])?;
        }
        self.cluster.start_nodes(&self.cluster.list_nodes())?;
        Ok(lost_at)
    }

    fn restore_majority(&mut self, nodes: &[usize], tool: CopyTool) -> Result<Micros> {
        self.session.log_message(&format!("the copies are restored with {tool:?}"));
        self.save_copies(nodes)?;
        thread::sleep(FAULT_DURATION);
        self.cluster.kill_nodes(nodes)?;
        let lost_at = self.session.get_time();
        // A mixture of files from two moments on all replicas leaves no state to recover from.
        let tool = if let CopyTool::RewriteSome = tool { CopyTool::Rewrite } else { tool };
        for &node in nodes {
            self.cluster.get_state(node).restore_copy(tool, self.rng)?;
        }
        self.cluster.start_nodes(nodes)?;
        let arguments = ["status", "--wait", AUTOMATIC_RECOVERY_TIMEOUT];
        if !self.cluster.cli.run_command(&arguments)?.status.success() {
            let output = self.cluster.cli.run_command(&RECOVER_ARGUMENTS)?;
            self.session.log_message(&format!("recover-shard ended with {}", output.status));
        }
        Ok(lost_at)
    }

    fn restore_backup(&mut self, node_count: usize) -> Result<Micros> {
        let directory = self.cluster.directory.join(format!("backup-{}", self.rng.random::<u32>()));
        fs::create_dir(&directory)?;
        let url = format!("file://{}", directory.display());
        // The second backup is incremental.
        for action in ["create", "create", "verify"] {
            self.cluster.cli.require_success(&["backup", action, &url])?;
        }
        self.require_progress(0, FAULT_DURATION)?;
        self.cluster.kill_nodes(&self.cluster.list_nodes())?;
        let lost_at = self.session.get_time();
        self.cluster.restore_backup(&url, node_count)?;
        self.session.http.reload_config_file(&self.cluster.cli.config_file)?;
        self.cluster.start_nodes(&self.cluster.list_nodes())?;
        Ok(lost_at)
    }
}
