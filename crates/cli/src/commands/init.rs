use std::path::PathBuf;

use anyhow::{Context as _, anyhow, ensure};
use bursa_protocol::{Amount, ArchiveConfig, AssetList, LedgerConfig, ReplicaCount};
use bursa_server::{
    Host, InitOptions, TlsNames, get_client_config_path, get_node_directory, init_cluster,
};

use super::cluster::create_archive_config;
use crate::context::print_line;
use crate::exit::Exit;

const DEFAULTS: LedgerConfig = LedgerConfig::new(64, 500);

/// The flags that `restore` shares.
#[derive(clap::Args)]
pub struct NodeArguments {
    /// Where to write client.toml and one directory per node
    #[arg(long = "data-dir", value_name = "DIR", default_value = "bursa-data")]
    pub data_directory: PathBuf,
    /// The number of nodes [default: the replica count, or one per host]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// One HOST or HOST/ZONE per node, separated by commas, or @FILE with one per line
    /// [default: 127.0.0.1]
    #[arg(long)]
    hosts: Option<String>,
    /// The replicas of each shard. 3 survive the loss of any node, and 5 that of any two
    #[arg(long, value_name = "3|5", default_value_t)]
    pub replica_count: ReplicaCount,
    /// The first port, or 0 for free ones of this machine. Each node uses one for clients and one for its peers
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    pub base_port: u16,
    /// Serve clients over TLS even if every host is a loopback address
    #[arg(long)]
    pub tls: bool,
    /// Further DNS names or IP addresses for every node's certificate, such as a load balancer's,
    /// separated by commas. Implies --tls
    #[arg(long = "tls-name", value_name = "NAME", value_delimiter = ',')]
    tls_names: Vec<String>,
    /// Archive sealed history to file:///DIRECTORY or s3://BUCKET/PREFIX, which this machine and
    /// all nodes must share
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// The most archived history that each node keeps on its own disk [default: 4096]
    #[arg(long, value_name = "MIB", requires = "archive")]
    local_history_mib: Option<u64>,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub nodes: NodeArguments,
    /// The number of shards, which cannot change later
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULTS.shard_count)]
    shards: u32,
    /// Start with this many accounts, numbered from 0
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULTS.account_count)]
    accounts: u64,
    /// The balance of each initial account, in minor units
    #[arg(long, value_name = "MINOR_UNITS", default_value_t = DEFAULTS.initial_balance)]
    initial_balance: Amount,
    /// The code of the first asset, such as EUR [default: default]
    #[arg(long, value_name = "CODE")]
    asset: Option<String>,
    /// Decimal places of the first asset
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=18))]
    currency_decimals: u8,
    /// The length of a block, which is the unit of quota, fee and height
    #[arg(long, value_name = "MS", default_value_t = DEFAULTS.block_interval_ms)]
    block_interval_ms: u32,
    /// Incoming receipts that a shard credits per block [default: 1000 per ms of the interval]
    #[arg(long, value_name = "COUNT")]
    receipt_quota: Option<u64>,
    /// The longest round trip between shards at which a destination still uses its whole quota
    #[arg(long, value_name = "BLOCKS", default_value_t = DEFAULTS.round_trip_limit_blocks)]
    round_trip_limit_blocks: u32,
    /// The highest congestion fee, in minor units
    #[arg(long, value_name = "MINOR_UNITS", default_value_t = DEFAULTS.fee_ceiling)]
    fee_ceiling: Amount,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    arguments.create_cluster()?;
    let node_directory = get_node_directory(&arguments.nodes.data_directory, 0);
    print_line(&format!(
        "Start each node as in: bursa node --data-dir {}",
        node_directory.display()
    ))?;
    Ok(Exit::Done)
}

impl Arguments {
    pub fn create_cluster(&self) -> anyhow::Result<()> {
        let options = InitOptions {
            data_directory: self.nodes.data_directory.clone(),
            hosts: self.nodes.get_hosts()?,
            base_port: self.nodes.base_port,
            replica_count: self.nodes.replica_count,
            ledger: self.get_ledger_config(),
            currency_decimals: self.currency_decimals,
            assets: AssetList { first_code: self.asset.clone(), ..AssetList::default() },
            tls: self.nodes.tls,
            tls_names: self.nodes.get_tls_names()?,
            archive: self.nodes.get_archive(),
        };
        init_cluster(&options)?;
        Ok(print_line(&format!(
            "Created {} nodes with {} shards. The admin token is in {}",
            options.hosts.len(),
            self.shards,
            get_client_config_path(&self.nodes.data_directory).display()
        ))?)
    }

    fn get_ledger_config(&self) -> LedgerConfig {
        let defaults = LedgerConfig::new(self.shards, self.block_interval_ms);
        LedgerConfig {
            account_count: self.accounts,
            initial_balance: self.initial_balance,
            receipt_quota: self.receipt_quota.unwrap_or(defaults.receipt_quota),
            round_trip_limit_blocks: self.round_trip_limit_blocks,
            fee_ceiling: self.fee_ceiling,
            ..defaults
        }
    }
}

impl NodeArguments {
    pub fn get_archive(&self) -> Option<ArchiveConfig> {
        self.archive.clone().map(|url| create_archive_config(url, self.local_history_mib))
    }

    pub fn get_tls_names(&self) -> anyhow::Result<TlsNames> {
        TlsNames::parse(&self.tls_names).context("--tls-name")
    }

    pub fn get_hosts(&self) -> anyhow::Result<Vec<Host>> {
        let Some(argument) = &self.hosts else {
            let count = self.nodes.map_or(self.replica_count.get(), usize::from);
            return Ok(vec![Host::loopback(); count]);
        };
        let list = match argument.strip_prefix('@') {
            Some(path) => std::fs::read_to_string(path)
                .with_context(|| format!("cannot read the --hosts file {path}"))?,
            None => argument.clone(),
        };
        let hosts = parse_hosts(&list)?;
        ensure!(!hosts.is_empty(), "--hosts names no host");
        if let Some(count) = self.nodes {
            let host_count = hosts.len();
            ensure!(
                host_count == usize::from(count),
                "--nodes is {count}, but --hosts names {host_count}"
            );
        }
        Ok(hosts)
    }
}

/// `#` starts a comment.
fn parse_hosts(list: &str) -> anyhow::Result<Vec<Host>> {
    let lines = list.trim_start_matches('\u{FEFF}').lines().flat_map(|line| line.split('#').next());
    (lines.flat_map(|line| line.split(',')).map(str::trim))
        .filter(|host| !host.is_empty())
        .map(|host| host.parse().map_err(|error| anyhow!("--hosts: {error}")))
        .collect()
}
