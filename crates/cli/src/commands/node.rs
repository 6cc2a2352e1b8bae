use std::path::PathBuf;

use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's directory, such as bursa-data/node-0
    #[arg(long = "data-dir", value_name = "DIR")]
    node_directory: PathBuf,
    /// Keep the state here, so that the node's directory can be read-only [default: DIR/state]
    #[arg(long = "state-dir", value_name = "STATE_DIR")]
    state_directory: Option<PathBuf>,
    /// Distrust the node's state and rebuild it from peers, as after restoring a disk image
    #[arg(long)]
    recover: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    bursa_server::run_node(
        &arguments.node_directory,
        arguments.state_directory.as_deref(),
        arguments.recover,
    )?;
    Ok(Exit::Done)
}
