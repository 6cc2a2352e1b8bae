//! Scenarios that lose committed entries, and the documented steps of the operator.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::history_faults::LOCAL_HISTORY_MIB;
use super::injector::{FAULT_DURATION, Injector};
use super::{CopyTool, LocalOptions};
use crate::record::{Micros, Rewind};
use crate::run::fill_history;
use crate::workload::{HISTORY_SHARD, SEGMENT_LENGTH};

const RECOVER_ARGUMENTS: [&str; 4] = ["cluster", "recover-shard", "--all", "--accept-data-loss"];
const RESUME_ARGUMENTS: [&str; 5] = ["cluster", "resume-shard", "--all", "--timeout", "120s"];
/// Long enough for restored nodes to start, and to serve if they were going to.
const OPERATOR_DELAY: &str = "5s";
/// About as long as a recovery takes.
const MAX_INTERRUPT_DELAY_MS: u64 = 400;

#[derive(Clone, Copy, Debug)]
pub enum DataLossScenario {
    /// Two replicas lose their disks while the third lags.
    LoseMajority(MajorityLoss),
    /// All three replicas of a shard are restored from copies.
    RestoreMajority,
    /// All three are replaced by current copies. The shard waits as above, but may lose nothing.
    MoveMajority,
    /// Every node is destroyed, and another number of nodes is restored from a backup.
    RestoreBackup(AfterRestore),
}

#[derive(Clone, Copy, Debug)]
pub enum AfterRestore {
    /// The clients reach the new cluster at once, and nobody resends what was lost.
    ContinueLoad,
    /// The clients stay out, and the operator runs `bursa resend`.
    Resend,
}

#[derive(Clone, Copy, Debug)]
pub enum MajorityLoss {
    /// The remaining nodes are killed while `recover-shard` runs.
    Interrupted,
    /// The lost nodes start with their old state after the recovery, the last one with `--recover`.
    OldDisksReturn,
    /// The same without `--recover`. The shards stop, and the operator keeps the recovered histories.
    OldDisksDiverge,
}

pub const SCHEDULE: [DataLossScenario; 4] = [
    DataLossScenario::LoseMajority(MajorityLoss::Interrupted),
    DataLossScenario::RestoreMajority,
    DataLossScenario::RestoreBackup(AfterRestore::ContinueLoad),
    DataLossScenario::LoseMajority(MajorityLoss::OldDisksReturn),
];

/// The `lost_at` and `commanded_at` of a [`Rewind`].
struct LossTimes {
    lost_at: Micros,
    commanded_at: Micros,
}

/// The output of `bursa status`.
#[derive(Deserialize)]
struct Status {
    notes: Vec<String>,
    shards: Vec<ShardStatus>,
}

#[derive(Deserialize)]
struct ShardStatus {
    health: String,
}

impl Injector<'_, '_> {
    pub fn rewind_shards(
        &mut self,
        data_loss: DataLossScenario,
        options: &LocalOptions,
    ) -> Result<Rewind> {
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
        self.record_fault(data_loss, &nodes);
        let LossTimes { lost_at, commanded_at } = match data_loss {
            DataLossScenario::LoseMajority(variant) => {
                let survivor = nodes.remove(0);
                self.lose_majority(survivor, &nodes, variant)?
            }
            DataLossScenario::RestoreMajority => {
                let tool = options.copy_tools.choose(self.rng).context("no --copy-tools")?;
                self.restore_majority(&nodes, *tool)?
            }
            DataLossScenario::MoveMajority => {
                let times = self.move_majority(&nodes)?;
                replicated_at = times.lost_at;
                times
            }
            DataLossScenario::RestoreBackup(variant) => {
                (nodes, replicated_at) = (self.cluster.list_nodes(), self.session.get_time());
                let node_count = options.nodes - usize::from(nodes.len() == options.nodes);
                self.restore_backup(node_count.max(3), variant)?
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
        if let DataLossScenario::LoseMajority(
            MajorityLoss::OldDisksReturn | MajorityLoss::OldDisksDiverge,
        ) = data_loss
        {
            self.list_retained_transfers()?;
        }
        Ok(Rewind { intact_until, lost_at, commanded_at, recovered_at })
    }

    fn lose_majority(
        &mut self,
        survivor: usize,
        lost_nodes: &[usize],
        variant: MajorityLoss,
    ) -> Result<LossTimes> {
        self.cluster.kill_nodes(&[survivor])?;
        self.commit_entries_to_lose(lost_nodes[0])?;
        self.cluster.kill_nodes(lost_nodes)?;
        let lost_at = self.session.get_time();
        self.cluster.start_nodes(&[survivor])?;
        thread::sleep(2 * FAULT_DURATION);
        let commanded_at = self.session.get_time();
        if let MajorityLoss::Interrupted = variant {
            let mut command = self.cluster.cli.build_command(&RECOVER_ARGUMENTS);
            command.args(self.cluster.format_lost_node_flags());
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
        match variant {
            MajorityLoss::Interrupted => {
                lost_nodes.iter().try_for_each(|&node| self.cluster.get_state(node).wipe())?;
                self.cluster.start_nodes(lost_nodes)?;
            }
            MajorityLoss::OldDisksReturn => {
                self.cluster.start_nodes(&lost_nodes[..1])?;
                self.cluster.start_nodes_with_flags(&lost_nodes[1..], &["--recover"])?;
            }
            MajorityLoss::OldDisksDiverge => self.resolve_divergence(lost_nodes)?,
        }
        for &node in lost_nodes {
            self.session.retry_until("a ready node", |s| s.http.is_ready(node).then_some(()))?;
        }
        Ok(LossTimes { lost_at, commanded_at })
    }

    /// Starts `lost_nodes` in turn, since together they could commit until they hear of the recovery.
    fn resolve_divergence(&mut self, lost_nodes: &[usize]) -> Result<()> {
        let mut survivors = BTreeMap::new();
        for (shard, mut nodes) in self.read_placement()?.into_iter().enumerate() {
            nodes.retain(|node| !lost_nodes.contains(node));
            if let [survivor] = nodes[..] {
                survivors.insert(shard, survivor);
            }
        }
        self.cluster.start_nodes(&lost_nodes[..1])?;
        self.wait_for_status("the first old disk waits for the second", |status| {
            let note = status.notes.iter().find(|it| it.contains("from before a recovery"));
            let get_name = |shard| format!("shard {shard} on node {}", lost_nodes[0]);
            note.is_some_and(|note| survivors.keys().all(|shard| note.contains(&get_name(shard))))
        })?;
        self.cluster.start_nodes(lost_nodes)?;
        self.wait_for_status("the shards have diverged", |status| {
            survivors.keys().all(|&shard| status.shards[shard].health == "diverged")
        })?;
        for (shard, survivor) in survivors {
            let (shard, node) = (shard.to_string(), format!("--node={survivor}"));
            self.run_recovery(&["cluster", "recover-shard", &shard, &node, "--accept-data-loss"])?;
        }
        Ok(())
    }

    fn wait_for_status(&mut self, goal: &str, is_met: impl Fn(&Status) -> bool) -> Result<()> {
        let cli = &self.cluster.cli;
        self.session.retry_until(goal, |_| {
            // The exit code is not 0 while a shard is unavailable.
            let output = cli.run_command(&["status", "--json"]).ok()?;
            serde_json::from_slice(&output.stdout).ok().filter(&is_met).map(drop)
        })
    }

    fn restore_majority(&mut self, nodes: &[usize], tool: CopyTool) -> Result<LossTimes> {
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
        self.start_copied_nodes(nodes)?;
        let commanded_at = self.session.get_time();
        self.recover_shards()?;
        Ok(LossTimes { lost_at, commanded_at })
    }

    fn move_majority(&mut self, nodes: &[usize]) -> Result<LossTimes> {
        self.cluster.kill_nodes(nodes)?;
        let lost_at = self.session.get_time();
        for &node in nodes {
            let state = self.cluster.get_state(node);
            state.save_copy()?;
            state.restore_copy(CopyTool::Cp, self.rng)?;
        }
        // The files are on other machines now.
        self.cluster.erase_runtime_directories(nodes)?;
        self.start_copied_nodes(nodes)?;
        let commanded_at = self.session.get_time();
        self.cluster.cli.require_success(&RESUME_ARGUMENTS)?;
        Ok(LossTimes { lost_at, commanded_at })
    }

    fn start_copied_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.cluster.start_nodes(nodes)?;
        let status = self.cluster.cli.run_command(&["status", "--wait", OPERATOR_DELAY])?.status;
        ensure!(
            !status.success(),
            "nodes {nodes:?} were restored, and went on without an operator"
        );
        Ok(())
    }

    fn restore_backup(&mut self, node_count: usize, variant: AfterRestore) -> Result<LossTimes> {
        let url = self.cluster.create_store("backups")?;
        // The second backup is incremental.
        for action in ["create", "create", "verify"] {
            self.cluster.cli.require_success(&["backup", action, &url])?;
        }
        self.commit_entries_to_lose(0)?;
        if let AfterRestore::Resend = variant {
            self.complete_client_records()?;
        }
        self.cluster.kill_nodes(&self.cluster.list_nodes())?;
        let lost_at = self.session.get_time();
        let (mut arguments, archive_url) = (vec![&*url], self.cluster.create_store("archive")?);
        let export_path = self.cluster.directory.join("archived.csv").display().to_string();
        let mut exports = Vec::new();
        if self.has_history() {
            arguments.extend(["--archive", &archive_url, "--local-history-mib", LOCAL_HISTORY_MIB]);
            if let AfterRestore::Resend = variant {
                // Earlier restores and recoveries have left their abandoned segments in the archive.
                arguments.extend(["--export", &export_path, "--allow-incomplete"]);
                exports.push(&*export_path);
            }
        }
        self.cluster.restore_backup(&arguments, node_count)?;
        // The restored cluster is another one, and `restore` refuses a store with backups of two.
        fs::remove_dir_all(self.cluster.directory.join("backups"))?;
        self.session.http.reload_config_file(&self.cluster.cli.config_file)?;
        self.cluster.start_nodes(&self.cluster.list_nodes())?;
        if let AfterRestore::Resend = variant {
            self.wait_until_healthy()?;
            self.resend_transfers(&exports)?;
        }
        Ok(LossTimes { lost_at, commanded_at: lost_at })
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
        let flags = self.cluster.format_lost_node_flags();
        let arguments = RECOVER_ARGUMENTS.into_iter().chain(flags.iter().map(String::as_str));
        self.run_recovery(&Vec::from_iter(arguments))
    }

    fn run_recovery(&mut self, arguments: &[&str]) -> Result<()> {
        let output = self.cluster.cli.run_command(arguments)?;
        let errors = String::from_utf8_lossy(&output.stderr);
        self.session.log_message(&format!("recover-shard: {} {}", output.status, errors.trim()));
        Ok(())
    }

    fn has_history(&self) -> bool {
        !self.workload.history.is_empty()
    }
}
