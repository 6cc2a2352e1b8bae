//! The connection of the commands that need a key instead of a token.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::Context as _;
use bursa_client::DEFAULT_TIMEOUT;
use bursa_protocol::NodeId;
use bursa_server::OperatorKey;

use crate::context::{ClientOptions, Context};
use crate::overview::Overview;

#[derive(clap::Args)]
pub struct KeyOptions {
    /// Use the key in this node's directory, instead of the ca.key beside the configuration
    #[arg(long, global = true, value_name = "NODE_DIRECTORY")]
    data_dir: Option<PathBuf>,
}

pub struct KeySession {
    pub context: Context,
    /// From cached maps only, since the map's own shard may be the one to recover.
    pub overview: Overview,
    /// Nodes that the key's directory lists, and that are newer than every map that was reached.
    pub unknown_nodes: Range<NodeId>,
}

impl KeyOptions {
    pub async fn connect(&self, options: &ClientOptions) -> anyhow::Result<KeySession> {
        let key = match &self.data_dir {
            Some(directory) => OperatorKey::from_node_directory(directory),
            None => OperatorKey::from_authority(&options.config),
        };
        let key = key.context(
            "this command needs ca.key beside the configuration, or --data-dir with a node's directory",
        )?;
        // A short timeout must not hide a replica, or leave the outcome of a request unknown.
        let client = key.connect().await?.with_timeout(options.timeout.max(DEFAULT_TIMEOUT));
        let overview = Overview::fetch_with_timeout(&client, client.get_timeout()).await?;
        let unknown_nodes = overview.map.nodes.len() as NodeId..key.get_node_count() as NodeId;
        let context = Context { currency: client.get_currency(), client, is_json: options.json };
        Ok(KeySession { context, overview, unknown_nodes })
    }
}
