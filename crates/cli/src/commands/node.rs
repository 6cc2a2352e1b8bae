use std::path::PathBuf;

use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's directory, such as bursa-data/node-0
    #[arg(long = "data-dir", value_name = "DIR")]
    node_directory: PathBuf,
    /// Distrust the node's state and rebuild it from peers, as after restoring a disk image
    #[arg(long)]
    recover: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    bursa_server::run_node(&arguments.node_directory, arguments.recover)?;
    Ok(Exit::Done)
}
