//! `node.toml`.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use bursa_protocol::NodeId;
use bursa_replica::{NodeOptions, OpenStore, Routing, ScrubOptions, StateSize};
use serde::{Deserialize, Serialize};

use super::{PUBLIC_MODE, check_format, get_node_directory, read_text, replace_file};

pub const SETTINGS_FILE: &str = "node.toml";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub format: u32,
    pub node: NodeId,
    /// For both ports. The port numbers are in the cluster map.
    pub listen_address: IpAddr,
    pub client_tls: bool,
    #[serde(default)]
    pub log_format: LogFormat,
    /// Holds the runtime record. Absent for the default on tmpfs.
    pub runtime_directory: Option<PathBuf>,
    /// See [`NodeOptions::trusts_rebooted_disks`].
    #[serde(default)]
    pub trust_rebooted_disks: bool,
    #[serde(default)]
    pub tuning: Tuning,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Overrides of the defaults. docs/operating.md describes each one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    pub seal_only: Option<bool>,
    pub routing: Option<Routing>,
    pub entry_interval_ms: Option<u64>,
    pub pipelined_records_min: Option<u64>,
    pub dead_node_timeout_ms: Option<u64>,
    pub history_cache_mib: Option<u64>,
    pub log_cache_mib: Option<u64>,
    pub payroll_memory_mib: Option<u64>,
    pub open_holds_max: Option<u64>,
    pub wal_max_mib: Option<u64>,
    pub disk_reserve_mib: Option<u64>,
    pub scrub_mib_per_second: Option<u64>,
    pub archive_scrub_mib_per_second: Option<u64>,
    pub scrub_interval_ms: Option<u64>,
    pub client_threads: Option<u64>,
    pub peer_threads: Option<u64>,
    pub worker_threads: Option<u64>,
}

impl Settings {
    pub fn load(node_directory: &Path) -> anyhow::Result<Self> {
        let path = node_directory.join(SETTINGS_FILE);
        Self::parse(&read_text(&path)?).with_context(|| format!("{} is invalid", path.display()))
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        let settings: Self = toml::from_str(text)?;
        check_format(settings.format)?;
        settings.tuning.validate()?;
        if !settings.client_tls && !settings.listen_address.is_loopback() {
            bail!(
                "client_tls must be true, since listen_address {} is not a loopback address",
                settings.listen_address
            );
        }
        Ok(settings)
    }
}

impl Tuning {
    fn validate(&self) -> anyhow::Result<()> {
        const MIB_MAX: u64 = 1 << 30;
        let StateSize { payroll_bytes, hold_count } = StateSize::MAX;
        let fields: [(&str, Option<u64>, RangeInclusive<u64>); _] = [
            ("entry_interval_ms", self.entry_interval_ms, 1..=1000),
            ("pipelined_records_min", self.pipelined_records_min, 1..=1 << 30),
            ("dead_node_timeout_ms", self.dead_node_timeout_ms, 2000..=1 << 40),
            ("history_cache_mib", self.history_cache_mib, 1..=MIB_MAX),
            ("log_cache_mib", self.log_cache_mib, 0..=MIB_MAX),
            ("payroll_memory_mib", self.payroll_memory_mib, payroll_bytes >> 20..=MIB_MAX),
            ("open_holds_max", self.open_holds_max, hold_count..=1 << 40),
            ("wal_max_mib", self.wal_max_mib, 1..=MIB_MAX),
            ("disk_reserve_mib", self.disk_reserve_mib, 0..=MIB_MAX),
            ("scrub_mib_per_second", self.scrub_mib_per_second, 0..=MIB_MAX),
            ("archive_scrub_mib_per_second", self.archive_scrub_mib_per_second, 0..=MIB_MAX),
            ("scrub_interval_ms", self.scrub_interval_ms, 100..=1 << 40),
            ("client_threads", self.client_threads, 1..=256),
            ("worker_threads", self.worker_threads, 0..=256),
            ("peer_threads", self.peer_threads, 1..=256),
        ];
        for (name, value, range) in fields {
            if let Some(value) = value.filter(|value| !range.contains(value)) {
                let (min, max) = range.into_inner();
                bail!("tuning.{name} is {value}, but must be from {min} to {max}");
            }
        }
        Ok(())
    }

    /// `memory_bytes` is what the node may use in all.
    pub(crate) fn get_node_options(&self, memory_bytes: u64) -> NodeOptions {
        let get_bytes = |mib: Option<u64>, default: u64| mib.map_or(default, |mib| mib << 20);
        let get_size = |mib, default: usize| get_bytes(mib, default as u64) as usize;
        let mut defaults = NodeOptions::default();
        defaults.leader.seal_only = self.seal_only.unwrap_or(defaults.leader.seal_only);
        if let Some(record_count) = self.pipelined_records_min {
            defaults.leader.pipelined_records_min = record_count as usize;
        }
        let scrub = defaults.scrub;
        NodeOptions {
            routing: self.routing.unwrap_or(defaults.routing),
            entry_interval: self.entry_interval_ms.map(Duration::from_millis),
            dead_node_timeout: self
                .dead_node_timeout_ms
                .map_or(defaults.dead_node_timeout, Duration::from_millis),
            history_cache_bytes: get_size(self.history_cache_mib, (memory_bytes / 4) as usize),
            log_cache_bytes: get_size(self.log_cache_mib, defaults.log_cache_bytes),
            state_size_max: StateSize {
                payroll_bytes: get_bytes(
                    self.payroll_memory_mib,
                    defaults.state_size_max.payroll_bytes,
                ),
                hold_count: self.open_holds_max.unwrap_or(defaults.state_size_max.hold_count),
            },
            wal_bytes_max: get_bytes(self.wal_max_mib, defaults.wal_bytes_max),
            disk_reserve_bytes: get_bytes(self.disk_reserve_mib, defaults.disk_reserve_bytes),
            scrub: ScrubOptions {
                disk_bytes_per_second: get_bytes(
                    self.scrub_mib_per_second,
                    scrub.disk_bytes_per_second,
                ),
                archive_bytes_per_second: get_bytes(
                    self.archive_scrub_mib_per_second,
                    scrub.archive_bytes_per_second,
                ),
                pass_interval: self
                    .scrub_interval_ms
                    .map_or(scrub.pass_interval, Duration::from_millis),
            },
            open_store: OpenStore(Arc::new(bursa_archive::open_store)),
            ..defaults
        }
    }
}

/// Replaces the tuning of every node in `data_directory`. It applies from a node's next start.
pub fn write_tuning(data_directory: &Path, tuning: &Tuning) -> anyhow::Result<()> {
    tuning.validate()?;
    let directories = (0..).map(|node| get_node_directory(data_directory, node));
    for directory in directories.take_while(|directory| directory.exists()) {
        let settings = Settings { tuning: tuning.clone(), ..Settings::load(&directory)? };
        replace_file(&directory.join(SETTINGS_FILE), &toml::to_string(&settings)?, PUBLIC_MODE)?;
    }
    Ok(())
}
