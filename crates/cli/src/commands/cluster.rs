//! Membership changes, the archive and disaster recovery.

mod archive;
mod bootstrap;
mod key;
mod lost_nodes;
mod membership;
mod payroll;
mod placement;
mod recovery;
mod recovery_report;
mod retained;
mod rotate_ca;
mod settings;
mod tls_names;
mod upgrade;

use std::path::Path;

use bursa_protocol::{Amount, NodeId, ReplicaCount, Scope};
use bursa_server::Host;

pub use self::archive::create_archive_config;
use crate::context::{ClientOptions, Context};
use crate::exit::Exit;
use crate::overview::Overview;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create the first state of a new cluster whose nodes all run on empty volumes
    Bootstrap,
    /// Add a node to the cluster map, and write its directory next to the client configuration
    AddNode {
        /// The node's DNS name or IP address, with an optional zone
        #[arg(long, value_name = "HOST[/ZONE]", default_value = "127.0.0.1")]
        host: Host,
        /// The client port. The peer port is the next one [default: the host's next free pair]
        #[arg(long)]
        port: Option<u16>,
    },
    /// Move every replica off a node, and wait until it holds none
    DrainNode {
        /// The node's index, as in `bursa status`
        node: NodeId,
        /// Return once the drain has started
        #[arg(long)]
        no_wait: bool,
        /// Stop draining, so that the node gets replicas again
        #[arg(long, conflicts_with = "no_wait")]
        cancel: bool,
    },
    /// Remove a drained or dead node for good
    RemoveNode {
        /// The node's index, as in `bursa status`
        node: NodeId,
        /// Also remove a dead node that retains a history, which may hold confirmed transfers
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Change the replicas per shard, and wait until every shard has that many
    SetReplicaCount {
        #[arg(value_name = "3|5")]
        count: ReplicaCount,
        /// Return once the change has started
        #[arg(long)]
        no_wait: bool,
    },
    /// Keep every shard's leader in one zone while that zone is healthy
    SetLeaderZone {
        #[arg(required_unless_present = "clear")]
        zone: Option<String>,
        /// Spread the leaders over all zones again
        #[arg(long, conflicts_with = "zone")]
        clear: bool,
    },
    /// Limit each node to about 8 Raft peers, or lift that limit. Turning it on moves many replicas
    SetCopysets {
        #[arg(value_parser = ["on", "off"])]
        state: String,
    },
    /// Activate the cluster version that every node's binary has. Older binaries cannot return then
    FinalizeUpgrade,
    /// Change how many incoming receipts each shard credits per block
    SetReceiptQuota { receipt_quota: u64 },
    /// Change the most that a transfer can cost
    SetFeeCeiling {
        #[arg(value_name = "MINOR_UNITS")]
        fee_ceiling: Amount,
    },
    /// Reissue the nodes' certificates with these further names, such as a load balancer's
    SetTlsNames {
        /// DNS names or IP addresses, which replace the earlier ones. Pass none to remove all
        #[arg(value_name = "NAME", value_delimiter = ',')]
        names: Vec<String>,
    },
    /// Replace the CA and every node's certificate and key, without a restart
    RotateCa(rotate_ca::Arguments),
    /// Archive sealed history to a directory or an S3 bucket that all nodes share
    SetArchive(archive::SetArguments),
    /// Replace damaged or missing objects of the archive with those of a backup
    RepairArchive(archive::RepairArguments),
    /// Rebuild a shard that has lost its majority, or was rewound, from one replica
    RecoverShard(recovery::RecoverArguments),
    /// Reopen a shard that runs on moved copies, or waits for --lost-nodes, without rewinding it
    ResumeShard(recovery::ShardSelection),
    /// List, show or delete the histories that lost to a recovery
    Retained(retained::Arguments),
    /// Create an admin token with the recovery key, as when no admin token is left
    CreateAdminToken {
        name: String,
        #[command(flatten)]
        key: key::KeyOptions,
    },
    /// Show what the latest recovery or restore of a shard could and could not restore
    RecoveryReport(recovery_report::ReportArguments),
    /// Let payroll pay pending rows, and closures sweep, again after a recovery or a restore. Repeat the lost cancels first
    ReleasePayroll(payroll::Arguments),
    /// Wait until receipts flow between two shards again
    ResumePair(recovery::ResumeArguments),
}

/// The cluster's state makes the action unsafe. Nothing was changed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refusal(String);

impl Refusal {
    fn from_error(error: anyhow::Error) -> Self {
        Self(format!("{error:#}"))
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let Arguments { action, client } = arguments;
    let result = match action {
        Action::Bootstrap => {
            bootstrap::bootstrap_cluster(&client, get_data_directory(&client)).await
        }
        Action::RotateCa(arguments) => {
            rotate_ca::rotate_ca(&client, get_data_directory(&client), arguments).await
        }
        // These connect under the directory's lock, since a rotation that holds it changes `ca.pem`.
        Action::AddNode { host, port } => {
            let result = membership::add_node(&client, get_data_directory(&client), &host, port);
            result.await.map(|()| Exit::Done)
        }
        Action::SetTlsNames { names } => {
            tls_names::set_tls_names(&client, get_data_directory(&client), &names).await
        }
        Action::RecoverShard(arguments) => recovery::recover_shards(&client, arguments).await,
        Action::ResumeShard(selection) => recovery::resume_shards(&client, selection).await,
        Action::Retained(arguments) => retained::run(&client, arguments).await,
        Action::CreateAdminToken { name, key } => create_admin_token(&client, &name, &key).await,
        action => run_action(&client.connect().await?, Arguments { action, client }).await,
    };
    match result {
        Err(error) if error.is::<Refusal>() => {
            eprintln!("refused: {error}");
            Ok(Exit::Failed)
        }
        result => result,
    }
}

fn get_data_directory(options: &ClientOptions) -> &Path {
    options.config.parent().filter(|path| *path != Path::new("")).unwrap_or(Path::new("."))
}

async fn run_action(context: &Context, arguments: Arguments) -> anyhow::Result<Exit> {
    let result = match arguments.action {
        Action::DrainNode { node, cancel: true, .. } => {
            membership::cancel_drain(context, node).await
        }
        Action::DrainNode { node, no_wait, .. } => {
            membership::drain_node(context, node, !no_wait).await
        }
        Action::RemoveNode { node, accept_data_loss } => {
            membership::remove_node(context, &arguments.client.config, node, accept_data_loss).await
        }
        Action::SetReplicaCount { count, no_wait } => {
            placement::set_replica_count(context, count, !no_wait).await
        }
        Action::SetLeaderZone { zone, .. } => placement::set_leader_zone(context, zone).await,
        Action::SetCopysets { state } => placement::set_copysets(context, state == "on").await,
        Action::FinalizeUpgrade => return upgrade::finalize_upgrade(context).await,
        Action::SetReceiptQuota { receipt_quota } => {
            return settings::change_settings(context, |it| it.receipt_quota = receipt_quota).await;
        }
        Action::SetFeeCeiling { fee_ceiling } => {
            return settings::change_settings(context, |it| it.fee_ceiling = fee_ceiling).await;
        }
        Action::SetArchive(arguments) => archive::set_archive(context, arguments).await,
        Action::RepairArchive(arguments) => archive::repair_archive(context, arguments).await,
        Action::Bootstrap
        | Action::RotateCa(_)
        | Action::AddNode { .. }
        | Action::SetTlsNames { .. }
        | Action::RecoverShard(_)
        | Action::ResumeShard(_)
        | Action::Retained(_)
        | Action::CreateAdminToken { .. } => {
            unreachable!("these connect by themselves")
        }
        Action::RecoveryReport(arguments) => {
            return recovery_report::print_report(context, arguments).await;
        }
        Action::ReleasePayroll(arguments) => payroll::release_payroll(context, arguments).await,
        Action::ResumePair(arguments) => recovery::resume_pairs(context, arguments).await,
    };
    result.map(|()| Exit::Done)
}

async fn create_admin_token(
    options: &ClientOptions,
    name: &str,
    key: &key::KeyOptions,
) -> anyhow::Result<Exit> {
    let context = key.connect(options, |_| false).await?.context;
    let token = context.client.create_token(name, Scope::Admin).await?;
    super::token::print_created_token(&context, name, Scope::Admin, token)?;
    Ok(Exit::Done)
}

/// Returns the state of the cluster under the latest committed map.
async fn fetch_overview(context: &Context) -> anyhow::Result<Overview> {
    context.client.fetch_map().await?;
    Ok(Overview::fetch(&context.client).await?)
}
