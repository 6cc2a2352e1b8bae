use std::path::Path;
use std::time::Duration;

use bursa_server::{LocalCluster, get_client_config_path, holds_cluster};
use tokio::signal::unix::{SignalKind, signal};

use super::init;
use crate::context::print_line;
use crate::exit::Exit;

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(after_help = "If DIR already holds a cluster, only --data-dir applies.")]
#[group(skip)]
pub struct Arguments {
    #[command(flatten)]
    init: init::Arguments,
}

pub async fn run(Arguments { init }: Arguments) -> anyhow::Result<Exit> {
    let directory = &init.nodes.data_directory;
    match holds_cluster(directory) {
        true => print_line(&format!("Starting the existing cluster in {}", directory.display()))?,
        false => init.create_cluster()?,
    }
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    // Dropping the cluster kills its nodes, which loses nothing that was confirmed.
    let mut cluster = LocalCluster::start(&std::env::current_exe()?, directory)?;
    tokio::select! {
        result = supervise_nodes(&mut cluster, directory) => result?,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    Ok(Exit::Done)
}

/// Reports each node that exits, and leaves the others running. Returns only on an error.
async fn supervise_nodes(cluster: &mut LocalCluster, directory: &Path) -> anyhow::Result<()> {
    cluster.wait_until_ready(READY_TIMEOUT).await?;
    print_line(&format!(
        "{} nodes are ready. Press Ctrl-C to stop them.\n\
         Dashboard: {}/\nConfig:    {}\nLogs:      {}",
        cluster.get_running_node_count(),
        cluster.get_client_config().endpoints[0],
        get_client_config_path(directory).display(),
        directory.join("node-*.log").display(),
    ))?;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Err(error) = cluster.check_nodes() {
            eprintln!("warning: {error:#}");
        }
    }
}
