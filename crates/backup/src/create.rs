//! Takes a backup of a running cluster.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    BackupProgress, BackupRequest, BackupStep, LedgerOperation, NodeId, Operation, Request,
    Response, Role, ShardBackup, ShardId,
};
use futures::future::try_join_all;
use tokio::task::spawn_blocking;
use uuid::Uuid;

use crate::manifest::{BackupStore, Manifest};

/// Each takes a new cut, and keeps the history that the earlier ones have written.
const ATTEMPT_COUNT_MAX: usize = 3;

/// Leaves room for the audits that run while the replicas are being armed.
const AUDIT_EPOCH_MARGIN: u64 = 1024;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One replica could not write its part.
#[derive(Debug, thiserror::Error)]
#[error("node {node} could not back up shard {shard}: {reason}")]
pub struct BackupFailure {
    shard: ShardId,
    node: NodeId,
    reason: String,
}

struct Attempt<'a> {
    client: &'a Client,
    backup: Uuid,
    audit_epoch: u64,
}

/// With `is_full`, the objects that the store already has are checked and repaired too.
pub async fn create_backup(
    client: &Client,
    store: &BackupStore,
    is_full: bool,
) -> anyhow::Result<Manifest> {
    let (backup, cluster_id) = (Uuid::new_v4(), client.get_map().cluster_id);
    let marker_store = store.clone();
    spawn_blocking(move || marker_store.write_marker(cluster_id)).await??;

    let upload = BackupStep::Upload { url: store.url.clone(), is_full };
    let mut failed_nodes = Vec::new();
    let (cut_time, shards) = loop {
        match write_shards(client, backup, &upload, &failed_nodes).await {
            Err(error) if failed_nodes.len() + 1 < ATTEMPT_COUNT_MAX => {
                failed_nodes.push(error.downcast::<BackupFailure>()?.node);
            }
            result => break result?,
        }
    };
    let manifest = Manifest::new(backup, &*client.fetch_map().await?, cut_time, shards);
    let store = store.clone();
    spawn_blocking(move || store.write_manifest(&manifest).map(|()| manifest)).await?
}

/// Returns a time just before the cut, and the result of each shard.
async fn write_shards(
    client: &Client,
    backup: Uuid,
    upload: &BackupStep,
    avoided_nodes: &[NodeId],
) -> anyhow::Result<(SystemTime, Vec<ShardBackup>)> {
    // No shard reaches the cut before it has told its epoch.
    let (cut_time, shards) = (SystemTime::now(), 0..client.get_shard_count());
    let epochs =
        try_join_all(shards.clone().map(|shard| raise_audit_epoch(client, shard, 0))).await?;
    let audit_epoch = epochs.into_iter().fold(0, u64::max) + AUDIT_EPOCH_MARGIN;
    let attempt = &Attempt { client, backup, audit_epoch };
    let nodes = choose_nodes(client, avoided_nodes).await?;
    let replicas = || shards.clone().zip(nodes.iter().copied());
    try_join_all(replicas().map(|(shard, node)| attempt.run_step(shard, node, BackupStep::Arm)))
        .await?;
    try_join_all(shards.clone().map(|shard| raise_audit_epoch(client, shard, audit_epoch))).await?;
    let uploads = replicas().map(|(shard, node)| async move {
        loop {
            if let Some(shard_backup) = attempt.run_step(shard, node, upload.clone()).await? {
                return anyhow::Ok(shard_backup);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
    Ok((cut_time, try_join_all(uploads).await?))
}

impl Attempt<'_> {
    /// Returns `None` while the replica is at work.
    async fn run_step(
        &self,
        shard: ShardId,
        node: NodeId,
        step: BackupStep,
    ) -> anyhow::Result<Option<ShardBackup>> {
        let request =
            Box::new(BackupRequest { backup: self.backup, audit_epoch: self.audit_epoch, step });
        let reason = match self.client.request_node(node, Request::Backup { shard, request }).await
        {
            Ok(Response::Backup(BackupProgress::Pending)) => return Ok(None),
            Ok(Response::Backup(BackupProgress::Done(shard_backup))) => {
                return Ok(Some(shard_backup));
            }
            Ok(Response::Backup(BackupProgress::Failed(reason))) => reason,
            Ok(response) => anyhow::bail!("node {node} answered with {response:?}"),
            Err(error @ ClientError::NodeUnreachable { .. }) => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        Err(BackupFailure { shard, node, reason }.into())
    }
}

/// Returns the shard's epoch afterwards.
async fn raise_audit_epoch(client: &Client, shard: ShardId, epoch: u64) -> anyhow::Result<u64> {
    match client.execute(shard, Operation::Ledger(LedgerOperation::Audit { epoch })).await? {
        Response::Audit { current_epoch, .. } => Ok(current_epoch),
        response => anyhow::bail!("shard {shard} answered with {response:?}"),
    }
}

/// Returns a node for each shard. Followers come first, and the work is spread evenly.
async fn choose_nodes(client: &Client, avoided_nodes: &[NodeId]) -> anyhow::Result<Vec<NodeId>> {
    let mut candidates = vec![Vec::new(); client.get_shard_count() as usize];
    for status in client.get_node_statuses().await.into_iter().flat_map(|(_, status)| status) {
        for replica in status.replicas.iter().filter(|replica| replica.leader.is_some()) {
            if let Role::Leader | Role::Follower = replica.role {
                let is_avoided = avoided_nodes.contains(&status.node) || !status.ready;
                candidates[replica.shard as usize].push((
                    is_avoided,
                    replica.role == Role::Leader,
                    status.node,
                ));
            }
        }
    }
    let mut shard_counts: BTreeMap<NodeId, u32> = BTreeMap::new();
    let choose_node = |(shard, candidates): (ShardId, Vec<(bool, bool, NodeId)>)| {
        let get_rank = |&(is_avoided, is_leader, node): &_| {
            (is_avoided, is_leader, shard_counts.get(&node).copied())
        };
        let Some((.., node)) = candidates.into_iter().min_by_key(get_rank) else {
            let (node, reason) =
                (client.get_map().get_replica_nodes(shard)[0], "no replica is ready".into());
            return Err(BackupFailure { shard, node, reason }.into());
        };
        *shard_counts.entry(node).or_default() += 1;
        Ok(node)
    };
    (0..).zip(candidates).map(choose_node).collect()
}
