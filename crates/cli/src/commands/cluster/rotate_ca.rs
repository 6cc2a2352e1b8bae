//! `rotate-ca`. It writes each step's files, and takes the next step once every node has loaded them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, bail, ensure};
use bursa_client::Client;
use bursa_protocol::{CertificateStatus, ClusterVersion, NodeId};
use bursa_server::{CaRotation, DirectoryLock, OperatorKey, RotationStep};
use serde_json::json;

use super::Refusal;
use crate::context::{ClientOptions, print_result};
use crate::exit::Exit;

/// Earlier binaries read only the first certificate and the first key of a file.
const FIRST_VERSION: ClusterVersion = ClusterVersion(8);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// Your own CA's certificate, and those above it up to its root [default: a new self-signed CA]
    #[arg(long, value_name = "PEM_FILE", requires = "ca_key")]
    ca_certificate: Option<PathBuf>,
    /// The key of that CA, in PKCS#8 format
    #[arg(long, value_name = "PEM_FILE", requires = "ca_certificate")]
    ca_key: Option<PathBuf>,
    /// Every client trusts the new CA, so the nodes may present its certificates
    #[arg(long)]
    clients_updated: bool,
}

pub async fn rotate_ca(
    options: &ClientOptions,
    directory: &Path,
    arguments: Arguments,
) -> anyhow::Result<Exit> {
    let company_files = arguments.ca_certificate.as_deref().zip(arguments.ca_key.as_deref());
    let lock = DirectoryLock::acquire(directory)?;
    let mut rotation = if CaRotation::is_unfinished(&lock) {
        let rotation = CaRotation::resume(lock)?;
        let is_same = company_files.map_or(Ok(true), |files| rotation.is_signed_by(files))?;
        let message = "a rotation to another CA is unfinished; finish it without --ca-certificate";
        ensure!(is_same, Refusal(message.into()));
        rotation
    } else {
        let client = connect(options).await?;
        let map = client.fetch_map().await?;
        FIRST_VERSION.require_active(map.cluster_version).map_err(|it| Refusal(it.to_string()))?;
        for (node, status) in client.get_node_statuses().await {
            ensure!(
                status.is_ok(),
                Refusal(format!("node {node} is down; start or remove it first"))
            );
        }
        CaRotation::begin(lock, &map, company_files)?
    };
    loop {
        let (step, digests) = (rotation.get_step(), rotation.write_files()?);
        let pending_nodes = wait_for_nodes(options, &digests).await?;
        let needs_clients = step == RotationStep::TrustBoth
            && !rotation.keeps_client_trust()
            && !arguments.clients_updated;
        if !pending_nodes.is_empty() || needs_clients {
            let json = json!({"is_complete": false, "step": step, "pending_nodes": pending_nodes});
            print_result(options.json, &json, || describe_wait(directory, step, &pending_nodes))?;
            return Ok(Exit::RetryLater);
        }
        let Some(next) = rotation.advance_step()? else { break };
        rotation = next;
    }
    print_result(options.json, &json!({"is_complete": true}), || {
        let path = directory.join("ca.pem");
        format!("the CA is replaced. Give clients {}, which lacks the old one now", path.display())
    })?;
    Ok(Exit::Done)
}

/// Each step changes the CAs that the key's connections must trust.
async fn connect(options: &ClientOptions) -> anyhow::Result<Client> {
    let key = OperatorKey::from_authority(&options.config)
        .context("this command needs ca.key beside the configuration")?;
    Ok(key.discover_cluster().await.client?.with_timeout(options.timeout))
}

/// Returns the members that have not loaded their files in time.
async fn wait_for_nodes(
    options: &ClientOptions,
    digests: &BTreeMap<NodeId, [u8; 32]>,
) -> anyhow::Result<Vec<NodeId>> {
    let (client, deadline) = (connect(options).await?, Instant::now() + options.timeout);
    loop {
        let mut statuses = client.get_node_statuses().await;
        // As from another copy of the directory, whose lock is another.
        if let Some((node, _)) = statuses.iter().find(|(node, _)| !digests.contains_key(node)) {
            bail!(Refusal(format!(
                "node {node} was added after the rotation began, so it gets no new files. Drain and \
                 remove it, and repeat the command"
            )));
        }
        statuses.retain(|(node, status)| {
            let loaded = status.as_ref().ok().and_then(|it| it.extensions.get().ok()?);
            loaded.is_none_or(|it: CertificateStatus| Some(&it.files_digest) != digests.get(node))
        });
        if statuses.is_empty() || Instant::now() >= deadline {
            return Ok(statuses.into_iter().map(|(node, _)| node).collect());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn describe_wait(directory: &Path, step: RotationStep, pending_nodes: &[NodeId]) -> String {
    let (directory, number) = (directory.display(), step as u8 + 1);
    match pending_nodes {
        [] => format!(
            "step 1 of 3 is done. Give every client {directory}/ca.pem, which has both CAs, and have \
             it load the file. Then repeat the command with --clients-updated"
        ),
        nodes => format!(
            "step {number} of 3 waits for nodes {nodes:?}. Copy ca.pem, node.key and node.pem from \
             {directory}/node-K to each running node, and repeat the command"
        ),
    }
}
