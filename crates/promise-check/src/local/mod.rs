//! Runs the check against node processes on this machine, with fixed schedules of faults.

mod bursts;
mod cluster;
mod double_faults;
mod history_faults;
mod injector;
mod node_faults;
mod pipeline;
mod recovery_reports;
mod resend;
mod rewinds;
mod state;
mod upgrade;
mod wal;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::check::{Report, check_record};
use crate::http::HttpClient;
use crate::record::Rewind;
use crate::run::{Load, LoadOptions, record_run};
use crate::workload::SEGMENT_LENGTH;
use cluster::LocalCluster;
use injector::Injector;
use rewinds::{AfterRestore, DataLossScenario, MajorityLoss};
pub use state::CopyTool;

#[derive(Clone, Debug, clap::Args)]
pub struct LocalOptions {
    /// The `bursa` executable.
    #[arg(long, default_value = "bursa")]
    pub bursa: PathBuf,
    /// The executable from which the scenario `upgrade` starts, as .ci/build-rolling-base prints it.
    #[arg(long)]
    pub base_bursa: Option<PathBuf>,
    /// Each runs on a new cluster.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "nodes,five-replicas,bursts,pipeline,history,rewinds,wallet-rewinds,divergence,archived-rewinds,resend,archived-resend"
    )]
    pub scenarios: Vec<Scenario>,
    /// The ways in which `state/` is restored from a copy.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "cp,cp-over,tar,rsync,rsync-in-place,rewrite,rewrite-some"
    )]
    pub copy_tools: Vec<CopyTool>,
    /// With more than 3, some requests reach a node that has no replica of their shard.
    #[arg(long, default_value_t = 5)]
    pub nodes: usize,
    /// How often each scenario's schedule of faults runs.
    #[arg(long, default_value_t = 1)]
    pub rounds: usize,
    #[command(flatten)]
    pub load: LoadOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Kills, pauses, and the loss of one node's state at a time.
    Nodes,
    /// Five replicas, and the same faults on two nodes at a time. It has at least five nodes.
    FiveReplicas,
    /// A rolling upgrade from --base-bursa, its rollback and its finalization, and then `nodes`.
    Upgrade,
    /// Large concurrent batches to one shard, with leader kills and overload.
    Bursts,
    /// Kills, pauses, wipes and reboots of a leader that has several log entries in flight.
    Pipeline,
    /// Bit flips in the history of all replicas, and outages of the archive.
    History,
    /// The loss, restore or move of a majority, and the restore of a backup.
    Rewinds,
    /// The same losses and restores, with holds, refunds, splits and transactions in the load.
    WalletRewinds,
    /// Two lost nodes return with their disks after a recovery, and the operator chooses a history.
    Divergence,
    /// The losses and restores with an archive, where each rewind loses an archived segment.
    ArchivedRewinds,
    /// The restore of a backup, after which `bursa resend` must pay all that was lost.
    Resend,
    /// The same with an archive, and with the export of its events after the cut.
    ArchivedResend,
}

impl Scenario {
    fn get_history_transfers(self) -> usize {
        match self {
            Self::Nodes
            | Self::FiveReplicas
            | Self::Upgrade
            | Self::Bursts
            | Self::Pipeline
            | Self::Rewinds
            | Self::WalletRewinds
            | Self::Divergence
            | Self::Resend => 0,
            Self::History => 2 * SEGMENT_LENGTH,
            Self::ArchivedRewinds | Self::ArchivedResend => SEGMENT_LENGTH,
        }
    }

    fn has_wallet(self) -> bool {
        matches!(
            self,
            Self::Nodes
                | Self::FiveReplicas
                | Self::Upgrade
                | Self::Pipeline
                | Self::History
                | Self::WalletRewinds
        )
    }

    fn list_data_losses(self) -> Vec<DataLossScenario> {
        match self {
            Self::Nodes
            | Self::FiveReplicas
            | Self::Upgrade
            | Self::Bursts
            | Self::Pipeline
            | Self::History => Vec::new(),
            Self::Rewinds => [&rewinds::SCHEDULE[..], &[DataLossScenario::MoveMajority]].concat(),
            Self::WalletRewinds | Self::ArchivedRewinds => rewinds::SCHEDULE.into(),
            Self::Divergence => vec![DataLossScenario::LoseMajority(MajorityLoss::OldDisksDiverge)],
            Self::Resend | Self::ArchivedResend => {
                vec![DataLossScenario::RestoreBackup(AfterRestore::Resend)]
            }
        }
    }
}

/// Unless a scenario passes, the nodes' directories, their logs and the record are kept.
pub fn check_local_cluster(options: &LocalOptions) -> Result<Report> {
    ensure!(options.nodes >= 3, "--nodes must be at least 3, got {}", options.nodes);
    let mut report = Report::default();
    for &scenario in &options.scenarios {
        let directory = tempfile::Builder::new().prefix("bursa-promise-check-").tempdir()?;
        let result = run_scenario(scenario, options, directory.path());
        if !result.as_ref().is_ok_and(Report::is_success) {
            eprintln!("the evidence of {scenario:?} is in {}", directory.keep().display());
        }
        report.merge(result?);
    }
    Ok(report)
}

fn run_scenario(scenario: Scenario, options: &LocalOptions, directory: &Path) -> Result<Report> {
    let tuning = if scenario == Scenario::Pipeline { pipeline::TUNING } else { "" };
    let first_binary = match scenario {
        Scenario::Upgrade => options.base_bursa.as_ref().context("upgrade needs --base-bursa")?,
        _ => &options.bursa,
    };
    let (node_count, init_flags) = match scenario {
        Scenario::FiveReplicas => (options.nodes.max(5), &["--replica-count", "5"][..]),
        _ => (options.nodes, &[][..]),
    };
    let cluster = LocalCluster::start(first_binary, directory, node_count, init_flags, tuning)?;
    let rng = StdRng::seed_from_u64(options.load.seed);
    let mut runner = Runner {
        scenario,
        options,
        cluster,
        rng,
        is_upgrade_pending: false,
        report: Report::default(),
    };
    if scenario == Scenario::Upgrade {
        runner.is_upgrade_pending = true;
        runner.check_run(|injector| {
            injector.upgrade_nodes(first_binary, &options.bursa).map(|()| None)
        })?;
        runner.is_upgrade_pending = false;
    }
    match scenario {
        Scenario::FiveReplicas => runner.check_run(|injector| {
            (0..options.rounds).try_for_each(|_| injector.inject_double_faults())?;
            Ok(None)
        })?,
        Scenario::Nodes | Scenario::Upgrade => runner.check_run(|injector| {
            (0..options.rounds)
                .try_for_each(|_| injector.inject_node_faults(&options.copy_tools))?;
            Ok(None)
        })?,
        Scenario::Bursts => runner.check_run(|injector| {
            (0..options.rounds).try_for_each(|_| injector.inject_bursts())?;
            Ok(None)
        })?,
        Scenario::Pipeline => runner.check_run(|injector| {
            (0..options.rounds).try_for_each(|_| injector.inject_pipeline_faults())?;
            Ok(None)
        })?,
        Scenario::History => runner.check_run(|injector| {
            (0..options.rounds).try_for_each(|_| injector.damage_history())?;
            injector.enable_archive()?;
            (0..options.rounds).try_for_each(|_| injector.interrupt_archive())?;
            Ok(None)
        })?,
        // A record holds one rewind. The cluster stays, so later ones recover recovered shards.
        Scenario::Rewinds
        | Scenario::WalletRewinds
        | Scenario::Divergence
        | Scenario::ArchivedRewinds
        | Scenario::Resend
        | Scenario::ArchivedResend => {
            for data_loss in scenario.list_data_losses().repeat(options.rounds) {
                runner
                    .check_run(|injector| injector.rewind_shards(data_loss, options).map(Some))?;
                if !runner.report.violations.is_empty() {
                    break;
                }
            }
        }
    }
    Ok(runner.report)
}

struct Runner<'a> {
    scenario: Scenario,
    options: &'a LocalOptions,
    cluster: LocalCluster,
    rng: StdRng,
    is_upgrade_pending: bool,
    report: Report,
}

impl Runner<'_> {
    /// Records the load while `inject_faults` runs, and adds the result of its check to the report.
    fn check_run(
        &mut self,
        inject_faults: impl FnOnce(&mut Injector) -> Result<Option<Rewind>>,
    ) -> Result<()> {
        let Self { scenario, options, cluster, rng, is_upgrade_pending, .. } = self;
        let http = HttpClient::from_config_file(&cluster.cli.config_file)?;
        let load = Load {
            options: &options.load,
            cli: Some(cluster.cli.clone()),
            history_transfers: scenario.get_history_transfers(),
            expects_rewind: !scenario.list_data_losses().is_empty(),
            has_wallet: scenario.has_wallet(),
            is_upgrade_pending: *is_upgrade_pending,
            has_partitions: false,
            has_bursts: *scenario == Scenario::Bursts,
        };
        let record = record_run(&http, &load, |session, workload, stop_load| {
            let mut injector = Injector { cluster, session, workload, stop_load, rng };
            injector.wait_until_recovered()?;
            inject_faults(&mut injector)
        })?;
        cluster.check_processes()?;
        let report = check_record(&record);
        if !report.violations.is_empty() {
            record.write_json(&cluster.directory.join("record.json"))?;
        }
        self.report.merge(report);
        Ok(())
    }
}
