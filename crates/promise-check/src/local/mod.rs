//! Runs the check against node processes on this machine, with a fixed schedule of faults.

mod cluster;

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::check::{Report, check_record};
use crate::http::HttpClient;
use crate::run::{LoadOptions, record_run, wait_for_delivery, wait_for_progress};
use crate::session::Session;
use crate::workload::Workload;
use cluster::LocalCluster;

/// Longer than an election, so that the other nodes act on the fault.
const FAULT_DURATION: Duration = Duration::from_millis(1500);
/// Longer than most request timeouts, so that abandoned requests run on resumption.
const PAUSE_DURATION: Duration = Duration::from_millis(3500);
const HEALTHY_DURATION: Duration = Duration::from_millis(500);
/// Damage to a history segment may stay unnoticed. Confining it to one node keeps intact copies.
const DAMAGED_NODE_INDEX: usize = 1;

#[derive(Clone, Debug, clap::Args)]
pub struct LocalOptions {
    /// The `bursa` executable.
    #[arg(long, default_value = "bursa")]
    pub bursa: PathBuf,
    /// With more than 3, some requests reach a node that has no replica of their shard.
    #[arg(long, default_value_t = 4)]
    pub nodes: usize,
    /// How often the schedule of faults runs.
    #[arg(long, default_value_t = 1)]
    pub rounds: usize,
    #[command(flatten)]
    pub load: LoadOptions,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillOne,
    KillTwo,
    KillAll,
    Pause,
    LoseState(StateLoss),
    /// One node lags, a second is down, and a third, their only link, loses its state.
    LoseStateOfOnlyWitness(StateLoss),
}

#[derive(Clone, Copy, Debug)]
enum StateLoss {
    Wipe,
    RestoreOldCopy,
    /// Old contents in the same files, as after the restore of a disk image.
    RollBackInPlace,
    DamageFiles,
}

const SCHEDULE: [Fault; 11] = [
    Fault::KillOne,
    Fault::KillTwo,
    Fault::KillAll,
    Fault::Pause,
    Fault::LoseState(StateLoss::Wipe),
    Fault::LoseState(StateLoss::RestoreOldCopy),
    Fault::LoseState(StateLoss::DamageFiles),
    Fault::LoseStateOfOnlyWitness(StateLoss::Wipe),
    Fault::LoseStateOfOnlyWitness(StateLoss::RestoreOldCopy),
    Fault::LoseStateOfOnlyWitness(StateLoss::RollBackInPlace),
    Fault::LoseStateOfOnlyWitness(StateLoss::DamageFiles),
];

/// Unless the check passes, the nodes' directories, their logs and the record are kept.
pub fn check_local_cluster(options: &LocalOptions) -> Result<Report> {
    ensure!(options.nodes >= 3, "--nodes must be at least 3, got {}", options.nodes);
    let directory = tempfile::Builder::new().prefix("bursa-promise-check-").tempdir()?;
    let result = run_schedule(options, directory.path());
    if !result.as_ref().is_ok_and(Report::is_success) {
        eprintln!("the evidence is in {}", directory.keep().display());
    }
    result
}

fn run_schedule(options: &LocalOptions, directory: &Path) -> Result<Report> {
    let mut cluster = LocalCluster::start(&options.bursa, directory, options.nodes)?;
    let http = HttpClient::from_config_file(&cluster.get_config_file())?;
    let record = record_run(&http, &options.load, |session, workload| {
        let rng = StdRng::seed_from_u64(options.load.seed);
        let mut injector = Injector { cluster: &mut cluster, session, workload, rng };
        (0..options.rounds).try_for_each(|_| injector.run_round())
    })?;
    cluster.check_processes()?;
    let report = check_record(&record);
    if !report.is_success() {
        record.write_json(&directory.join("record.json"))?;
    }
    Ok(report)
}

struct Injector<'a, 's> {
    cluster: &'a mut LocalCluster,
    session: &'a mut Session<'s>,
    workload: &'a Workload,
    rng: StdRng,
}

impl Injector<'_, '_> {
    fn run_round(&mut self) -> Result<()> {
        let mut schedule = SCHEDULE;
        schedule.shuffle(&mut self.rng);
        for fault in schedule {
            self.wait_until_healthy()?;
            let nodes = self.draw_nodes(fault);
            self.session.log_message(&format!("{fault:?}, on nodes in the order {nodes:?}"));
            self.inject_fault(fault, &nodes)?;
        }
        self.wait_until_healthy()
    }

    fn draw_nodes(&mut self, fault: Fault) -> Vec<usize> {
        let mut nodes: Vec<_> = (0..self.session.http.node_count()).collect();
        nodes.shuffle(&mut self.rng);
        if let Fault::LoseState(loss) | Fault::LoseStateOfOnlyWitness(loss) = fault
            && matches!(loss, StateLoss::DamageFiles)
        {
            nodes.sort_by_key(|&node| node != DAMAGED_NODE_INDEX);
        }
        nodes
    }

    fn inject_fault(&mut self, fault: Fault, nodes: &[usize]) -> Result<()> {
        match fault {
            Fault::KillOne => {
                self.cluster.kill_nodes(&nodes[..1])?;
                self.require_progress(nodes[1], FAULT_DURATION)?;
            }
            Fault::KillTwo => {
                self.cluster.kill_nodes(&nodes[..2])?;
                thread::sleep(FAULT_DURATION);
            }
            Fault::KillAll => {
                self.cluster.kill_nodes(nodes)?;
                // Any two replicas suffice, so one node stays down until the others have resumed.
                self.cluster.start_nodes(&nodes[1..])?;
                self.require_progress(nodes[1], Duration::ZERO)?;
            }
            Fault::Pause => {
                self.cluster.pause_node(nodes[0])?;
                self.require_progress(nodes[1], PAUSE_DURATION)?;
                self.cluster.resume_node(nodes[0])?;
            }
            Fault::LoseState(loss) => {
                self.prepare_state_loss(loss, nodes[0])?;
                self.cluster.kill_nodes(&nodes[..1])?;
                self.apply_state_loss(loss, nodes[0])?;
            }
            Fault::LoseStateOfOnlyWitness(loss) => {
                let (witness, lagging, other) = (nodes[0], nodes[1], nodes[2]);
                self.prepare_state_loss(loss, witness)?;
                self.cluster.kill_nodes(&[lagging])?;
                self.require_progress(witness, FAULT_DURATION)?;
                self.cluster.kill_nodes(&[witness, other])?;
                self.apply_state_loss(loss, witness)?;
                // If these two elect a leader, the commits of the previous step are lost.
                self.cluster.start_nodes(&[witness, lagging])?;
                thread::sleep(2 * FAULT_DURATION);
            }
        }
        self.cluster.start_nodes(nodes)
    }

    fn prepare_state_loss(&mut self, loss: StateLoss, node: usize) -> Result<()> {
        if matches!(loss, StateLoss::RestoreOldCopy | StateLoss::RollBackInPlace) {
            self.cluster.kill_nodes(&[node])?;
            self.cluster.back_up_state(node)?;
            self.cluster.start_nodes(&[node])?;
            self.wait_until_healthy()?;
            // A rollback is detectable once peers have persisted a later point, every 0.5 s.
            thread::sleep(FAULT_DURATION);
        }
        Ok(())
    }

    fn apply_state_loss(&mut self, loss: StateLoss, node: usize) -> Result<()> {
        match loss {
            StateLoss::Wipe => self.cluster.wipe_state(node),
            StateLoss::RestoreOldCopy => self.cluster.restore_state(node),
            StateLoss::RollBackInPlace => self.cluster.roll_back_state(node),
            StateLoss::DamageFiles => {
                let damage = self.cluster.damage_state(node, self.rng.random())?;
                self.session.log_message(&format!("flipped bits at {damage:?}"));
                Ok(())
            }
        }
    }

    /// Every shard must commit during the fault, which lasts at least `duration`.
    fn require_progress(&mut self, live_node: usize, duration: Duration) -> Result<()> {
        self.session.node_index = live_node;
        let result = wait_for_progress(self.session, self.workload);
        self.cluster.check_processes()?;
        thread::sleep(duration.saturating_sub(result?));
        Ok(())
    }

    /// The documented limit is one lost state at a time, so each rebuild ends before the next fault.
    fn wait_until_healthy(&mut self) -> Result<()> {
        for node in 0..self.session.http.node_count() {
            self.session.retry_until(&format!("node {node} is ready"), |session| {
                let status = self.cluster.check_processes();
                (status.is_err() || session.http.is_ready(node)).then_some(status)
            })??;
        }
        wait_for_delivery(self.session, self.workload.accounts.len())?;
        self.require_progress(0, HEALTHY_DURATION)
    }
}
