use anyhow::Context as _;
use bursa_backup::{BackupStore, RestoreOptions, restore_backup};
use bursa_client::Currency;
use bursa_server::{ADMIN_TOKEN_NAME, get_client_config_path, get_node_directory};
use serde_json::json;

use super::init::NodeArguments;
use crate::context::{format_time, print_result};
use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Arguments {
    /// The store that `backup create` wrote to
    url: String,
    /// The backup to restore [default: the newest]
    #[arg(long, value_name = "ID")]
    backup: Option<String>,
    #[command(flatten)]
    nodes: NodeArguments,
    /// Print JSON, with amounts as strings of minor units
    #[arg(long)]
    json: bool,
}

pub fn run(Arguments { url, backup, nodes, json }: Arguments) -> anyhow::Result<Exit> {
    let store = BackupStore::open(&url)?;
    let id = store.find_id(backup.as_deref())?;
    let manifest = store.read_manifest(&id).with_context(|| format!("cannot read backup {id}"))?;
    let options = RestoreOptions {
        data_directory: nodes.data_directory.clone(),
        hosts: nodes.get_hosts()?,
        base_port: nodes.base_port,
        tls: nodes.tls,
        archive: nodes.get_archive(),
    };
    let node_count = options.hosts.len();
    let audit = restore_backup(&store, &manifest, options)?;

    let names = manifest.tokens.iter().map(|token| token.name.as_str());
    let token_names: Vec<_> = names.filter(|&name| name != ADMIN_TOKEN_NAME).collect();
    let mut result = super::backup::create_json(&manifest);
    (result["supply"], result["in_flight"]) =
        (json!(audit.supply.to_string()), json!(audit.in_flight.to_string()));
    (result["node_count"], result["valid_tokens"]) = (json!(node_count), json!(token_names));
    print_result(json, &result, || {
        let (time, currency) =
            (format_time(manifest.cut_unix_ms), Currency { decimals: manifest.currency_decimals });
        let tokens = match token_names.is_empty() {
            true => String::new(),
            false => format!(
                "These tokens are valid, even if they were revoked after that: {token_names:?}\n"
            ),
        };
        format!(
            "Restored backup {id} onto {node_count} nodes: the ledger as of {time}.\n\
             It has {} events and a supply of {}, of which {} is in flight and will be credited.\n\
             {tokens}The new admin token is in {}\n\
             Start each node as in: bursa node --data-dir {}",
            manifest.get_event_count(),
            currency.format_amount(audit.supply),
            currency.format_amount(audit.in_flight),
            get_client_config_path(&nodes.data_directory).display(),
            get_node_directory(&nodes.data_directory, 0).display()
        )
    })?;
    Ok(Exit::Done)
}
