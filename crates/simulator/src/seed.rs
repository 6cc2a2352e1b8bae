//! Seed mode: one number draws the configuration, the load and the faults of a checked run.
//!
//! A run has three phases. Faults and load come first. Then a majority is healed and must make
//! progress. Last, every node returns, and all replicas must converge. Some runs then lose data.

mod config;
mod damage;
mod data_loss_scenario;
mod faults;
mod five_replicas;
mod load;
mod past_reads;
mod restores;
mod rollbacks;
mod settings;
mod state_loss;
mod upgrade;
mod wal_damage;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use bursa_protocol::{LedgerConfig, ReplicaCount};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use serde::Serialize;

use self::damage::DamageState;
pub use self::data_loss_scenario::DataLossScenario;
use self::faults::FaultState;
pub use self::faults::get_fault_names;
use self::load::Load;
use self::restores::Backups;
use self::state_loss::StateLoss;
use crate::cluster::{ClusterOptions, MountDisk};
use crate::counters::Counters;
use crate::harness::Harness;
use crate::violation::{Verdict, Violation};

/// The time that a healed majority has to elect leaders and find its peers, on top of the
/// published delay bound.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// The time that all replicas have to be rebuilt, moved and caught up.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SeedReport {
    pub seed: u64,
    pub ledger: LedgerConfig,
    pub node_count: u32,
    pub violation: Option<Violation>,
    pub simulated_ms: u64,
    /// Covers every shard's history. Equal in every run of one seed on one build.
    pub history_digest: u64,
    pub counters: Counters,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SweepReport {
    pub seed_count: u64,
    pub fault_count: u64,
    pub simulated_ms: u64,
    /// In seed order.
    pub failures: Vec<(u64, Violation)>,
    pub counters: Counters,
}

struct SeedRun {
    harness: Harness,
    load: Load,
    faults: FaultState,
    loss: StateLoss,
    damage: DamageState,
    backups: Backups,
    has_upgrade: bool,
    has_settings_changes: bool,
    rng: StdRng,
}

/// Tells the operator whether the next node may be erased.
pub type HealthCheck = fn(&Harness) -> bool;

/// The parts of a run that a test can replace in order to inject a bug.
#[derive(Clone, Copy, Default)]
pub struct SeedOverrides {
    pub mount_disk: Option<MountDisk>,
    pub is_healthy: Option<HealthCheck>,
    pub focus: Option<Focus>,
    pub shard_count: Option<u32>,
    /// Makes any seed one of those with five replicas.
    pub has_five_replicas: bool,
    /// Makes any seed one of those with several assets and spending limits.
    pub has_assets: bool,
    /// The nodes unload idle links and skip idle ticks, as they do with many shards.
    pub is_sparse: bool,
    /// Added to the drawn count. From 8 shards on, some pairs have no witness at either end.
    pub extra_shard_count: u32,
}

/// Directs a run to what few seeds draw. The seed still draws all timing, load and limits, on at least
/// three nodes.
#[derive(Clone, Copy)]
pub enum Focus {
    /// Only the faults with these counter names.
    Faults(&'static [&'static str]),
    /// Only this scenario, after a moment of load without faults.
    DataLoss(DataLossScenario),
}

pub fn run_seed(seed: u64) -> SeedReport {
    run_seed_with(seed, SeedOverrides::default())
}

pub fn run_seed_with(seed: u64, overrides: SeedOverrides) -> SeedReport {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut options = config::draw_cluster_options(&mut rng);
    while overrides.focus.is_some() && (options.node_count as usize) < ReplicaCount::Three.get()
        || overrides.shard_count.is_some_and(|count| count != options.ledger.shard_count)
    {
        options = config::draw_cluster_options(&mut rng);
    }
    options.ledger.shard_count += overrides.extra_shard_count;
    options.ledger.account_count += 3 * u64::from(overrides.extra_shard_count);
    // Every source sends to each destination at once, so the drawn quota would starve some.
    options.ledger.receipt_quota *= 1 + u64::from(overrides.extra_shard_count);
    options.node.leader.entry_credits_max *= 1 + overrides.extra_shard_count as usize;
    options.mount_disk = overrides.mount_disk.unwrap_or(options.mount_disk);
    let has_assets = overrides.has_assets || load::has_assets(seed);
    let has_upgrade =
        overrides.focus.is_none() && !has_assets && upgrade::draw_upgrade(seed, &mut options);
    let has_five_replicas =
        overrides.has_five_replicas || overrides.focus.is_none() && five_replicas::is_drawn(seed);
    if has_five_replicas {
        five_replicas::adjust_options(seed, overrides.focus.is_some(), &mut options);
    }
    if overrides.is_sparse {
        (options.node.leader.dense_shard_count_max, options.node.fully_ticked_replicas_max) =
            (1, 0);
        (options.node.leader.open_probes_max, options.node.open_probes_max) = (1, 0);
    }
    tracing::info!(?options, "drew the configuration");
    let ClusterOptions { ledger, node_count, .. } = options;
    let mut run = SeedRun {
        harness: Harness::new(options),
        load: Load::new(ledger, rng.random(), load::has_holds(seed)).with_details(seed),
        faults: FaultState::new(&mut rng, has_five_replicas),
        loss: StateLoss::new(node_count, overrides.is_healthy.unwrap_or(Harness::is_healthy)),
        damage: DamageState::default(),
        backups: Backups::default(),
        has_upgrade,
        has_settings_changes: overrides.focus.is_none() && settings::has_settings_changes(seed),
        rng,
    };
    let run_all = || {
        if has_assets {
            run.load.set_up_assets(&mut run.harness, seed)?;
        }
        run.run_with_focus(overrides.focus)
    };
    // Production code asserts its invariants, so a panic is a finding like any other.
    let verdict = catch_unwind(AssertUnwindSafe(run_all)).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<&str>().map(|text| text.to_string());
        let evidence = text.or_else(|| payload.downcast_ref::<String>().cloned());
        Err(Violation { promise: "panic", evidence: evidence.unwrap_or_default() })
    });

    if verdict.is_err() {
        run.harness.log_replicas();
    }

    let mut hasher = DefaultHasher::new();
    for event in
        (0..ledger.shard_count).flat_map(|shard| run.harness.checker.model.get_events(shard))
    {
        (event.stamp, event.record).hash(&mut hasher);
    }
    SeedReport {
        seed,
        ledger,
        node_count,
        simulated_ms: run.harness.get_time().as_millis() as u64,
        history_digest: hasher.finish(),
        counters: if verdict.is_ok() { run.harness.into_counters() } else { Counters::default() },
        violation: verdict.err(),
    }
}

/// Runs `seeds` on the current thread pool, and calls `on_report` as each one ends.
pub fn run_seeds(seeds: Range<u64>, on_report: impl Fn(&SeedReport) + Sync) -> SweepReport {
    let reports = seeds.into_par_iter().map(run_seed).inspect(|report| on_report(report));
    reports.map(SweepReport::from).reduce(SweepReport::default, SweepReport::merge)
}

impl SeedRun {
    fn run_with_focus(&mut self, focus: Option<Focus>) -> Verdict {
        match focus {
            Some(Focus::DataLoss(scenario)) => {
                self.run_with_load(Duration::from_secs(1))?;
                self.harness.verify_convergence(CONVERGENCE_TIMEOUT)?;
                return self.run_data_loss_scenarios(Some(scenario));
            }
            Some(Focus::Faults(names)) => self.faults.enable_only(names),
            None => {}
        }
        self.run_phases()
    }

    fn run_phases(&mut self) -> Verdict {
        let duration = self.rng.random_range(Duration::from_secs(3)..Duration::from_secs(15));
        let end = self.harness.get_time() + duration;
        if self.has_upgrade {
            self.install_old_binaries();
        }
        while self.harness.get_time() < end {
            let gap = self.faults.draw_gap(&mut self.rng);
            self.run_with_load(gap)?;
            if self.has_upgrade {
                self.take_upgrade_step();
                self.run_with_load(gap / 4)?;
            }
            if self.has_settings_changes {
                self.change_settings();
                self.run_with_load(gap / 4)?;
            }
            self.inject_fault()?;
        }
        self.run_with_load(Duration::from_millis(200))?;

        self.heal_majority()?;
        self.verify_progress()?;

        self.harness.cluster.network.clear_faults();
        self.start_all_nodes();
        if self.has_upgrade {
            self.complete_upgrade()?;
        }
        // The nodes that remain must recognize every id, whichever of them leads now.
        let timeout = self.get_progress_timeout();
        self.harness.execute_all(
            self.load.create_replays(&self.harness),
            timeout,
            crate::Call::is_settled,
        )?;
        self.harness.verify_convergence(CONVERGENCE_TIMEOUT)?;
        if self.loss.is_allowed && self.loss.damaged_files.is_empty() && self.rng.random_ratio(1, 4)
        {
            self.run_data_loss_scenarios(None)?;
        }
        Ok(())
    }

    fn run_with_load(&mut self, duration: Duration) -> Verdict {
        let end = self.harness.get_time() + duration;
        while self.harness.get_time() < end {
            let limit = end.min(self.load.get_next_time()).min(self.faults.get_next_repair_time());
            if let Some(call) = self.harness.run_until_completion(limit)? {
                self.load.complete_call(call, self.harness.get_time());
            }
            self.load.send_due_operations(&mut self.harness);
            self.perform_due_repairs();
        }
        self.check_intact_replicas()?;
        self.harness.check_roles()
    }

    /// Every saved receipt must be credited, and every pair must carry a new transfer.
    fn verify_progress(&mut self) -> Verdict {
        tracing::info!(time = ?self.harness.get_time(), "healed");
        let timeout = self.get_progress_timeout();
        self.harness.wait_until_resolved("P4", timeout, Harness::find_uncredited_receipt)?;
        self.harness.execute_all(self.load.create_probes(), timeout, crate::Call::is_settled)?;
        Ok(())
    }

    fn get_progress_timeout(&self) -> Duration {
        let bound_blocks = self.harness.checker.get_delay_bound_blocks() as u32;
        let block_interval = self.harness.checker.model.config.get_block_interval();
        RECOVERY_TIMEOUT + block_interval * bound_blocks
    }
}

impl From<SeedReport> for SweepReport {
    fn from(report: SeedReport) -> Self {
        Self {
            seed_count: 1,
            fault_count: report.counters.get_group_total("faults"),
            simulated_ms: report.simulated_ms,
            failures: report
                .violation
                .map(|violation| (report.seed, violation))
                .into_iter()
                .collect(),
            counters: report.counters,
        }
    }
}

impl SweepReport {
    fn merge(mut self, later: Self) -> Self {
        self.seed_count += later.seed_count;
        self.fault_count += later.fault_count;
        self.simulated_ms += later.simulated_ms;
        self.failures.extend(later.failures);
        self.counters.merge(&later.counters);
        self
    }
}

/// Returns one of `choices`, uniformly.
fn pick<T: Copy>(rng: &mut StdRng, choices: &[T]) -> T {
    choices[rng.random_range(0..choices.len())]
}
