//! Has one replica of every shard upload its state at one consistent cut, or, for the archive,
//! without a cut if a shard cannot take part in one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    BackupProgress, BackupRequest, BackupStep, NodeId, ObjectCheck, RecoveryPhase, Request,
    Response, Role, ShardId, ShardStatus, UploadTarget, ops,
};
use futures::future::{join_all, try_join_all};
use uuid::Uuid;

/// Of the attempts that rule out no further replica, as when an election interrupts them.
const INCONCLUSIVE_ATTEMPT_COUNT_MAX: usize = 3;

/// Leaves room for the audits that run while the replicas are being armed.
const AUDIT_EPOCH_MARGIN: u64 = 1024;

/// For a cut after one that was overtaken. A `read` token needs 100 s to raise an epoch this far.
const CONTENDED_AUDIT_EPOCH_MARGIN: u64 = 1 << 34;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One node could not write its part.
#[derive(Debug, thiserror::Error)]
#[error("node {node} could not copy {subject}: {reason}")]
pub struct UploadFailure {
    node: NodeId,
    subject: String,
    reason: String,
}

pub(crate) struct UploadedCut {
    /// Just before the cut.
    pub time: SystemTime,
    /// Indexed by shard. None is pending or has failed.
    pub results: Vec<BackupProgress>,
}

/// What later attempts avoid. A replica can lack a segment that the node's other shards do not need.
#[derive(Default)]
struct Failures {
    replicas: BTreeSet<(ShardId, NodeId)>,
    nodes: BTreeSet<NodeId>,
    inconclusive_attempt_count: usize,
    /// The audit epoch of the last attempt.
    last_epoch: Option<u64>,
}

impl Failures {
    /// Takes an attempt that failed at `node`, and the length of `replicas` before it.
    fn record_attempt(&mut self, node: NodeId, failed_replica_count: usize) {
        self.nodes.insert(node);
        self.inconclusive_attempt_count += usize::from(self.replicas.len() == failed_replica_count);
    }

    /// Only one replica may have a segment, so an interrupted attempt must not use up its turn.
    fn is_final(&self, replica_count: usize) -> bool {
        let count_replicas = |shard| self.replicas.range((shard, 0)..=(shard, NodeId::MAX)).count();
        self.inconclusive_attempt_count >= INCONCLUSIVE_ATTEMPT_COUNT_MAX
            || self.replicas.iter().any(|&(shard, _)| count_replicas(shard) >= replica_count)
    }
}

struct Attempt<'a> {
    client: &'a Client,
    backup: Uuid,
    audit_epoch: u64,
    time: SystemTime,
    /// Indexed by shard.
    nodes: Vec<NodeId>,
}

pub(crate) async fn upload_cut(
    client: &Client,
    target: UploadTarget,
    check: ObjectCheck,
) -> anyhow::Result<UploadedCut> {
    let upload = BackupStep::Upload { target, check };
    let mut failures = Failures::default();
    // Each attempt takes a new cut, and keeps the history that the earlier ones have written.
    loop {
        let failed_replica_count = failures.replicas.len();
        let failure = match run_attempt(client, &upload, &mut failures).await {
            Ok(cut) => return Ok(cut),
            Err(error) => error.downcast::<UploadFailure>()?,
        };
        failures.record_attempt(failure.node, failed_replica_count);
        if failures.is_final(client.get_map().get_replica_count().get()) {
            return Err(failure.into());
        }
    }
}

async fn run_attempt(
    client: &Client,
    upload: &BackupStep,
    failures: &mut Failures,
) -> anyhow::Result<UploadedCut> {
    let leaders = match upload {
        BackupStep::Upload { target: UploadTarget::Archive { .. }, .. } => {
            find_leaders_if_cut_is_blocked(client).await?
        }
        BackupStep::Upload { target: UploadTarget::LossRecord { .. }, .. } => {
            Some(fetch_shard_statuses(client).await?.iter().map(|status| status.leader).collect())
        }
        _ => None,
    };
    let attempt = &match leaders {
        Some(leaders) => Attempt::arm_leaders(client, leaders).await?,
        None => Attempt::take_cut(client, failures).await?,
    };
    let replicas = || attempt.get_replicas();
    let uploads = replicas()
        .map(|(shard, node)| wait_for_copy(move || attempt.run_step(shard, node, upload.clone())));
    // All uploads end, so that the next attempt can try another replica of every shard that failed.
    let results = join_all(uploads).await;
    for ((shard, node), _) in replicas().zip(&results).filter(|(_, result)| result.is_err()) {
        failures.replicas.insert((shard, node));
        failures.nodes.insert(node);
    }
    let results = results.into_iter().collect::<anyhow::Result<_>>()?;
    Ok(UploadedCut { time: attempt.time, results })
}

/// Returns the node that has answered a read of each shard, if a shard would answer no audit. A
/// recovered shard can need the archive in order to open, so a copy of that must not wait for it.
async fn find_leaders_if_cut_is_blocked(client: &Client) -> anyhow::Result<Option<Vec<NodeId>>> {
    let statuses = fetch_shard_statuses(client).await?;
    let is_blocked = statuses.iter().any(|ShardStatus { summary, .. }| {
        summary.recovery.phase != RecoveryPhase::Open || summary.halted_pair_count > 0
    });
    Ok(is_blocked.then(|| statuses.iter().map(|status| status.leader).collect()))
}

async fn fetch_shard_statuses(client: &Client) -> Result<Vec<ShardStatus>, ClientError> {
    try_join_all((0..client.get_shard_count()).map(|shard| client.get_shard_status(shard))).await
}

impl<'a> Attempt<'a> {
    async fn take_cut(client: &'a Client, failures: &mut Failures) -> anyhow::Result<Self> {
        // This waits for a silent node, and another backup could raise the epoch meanwhile.
        let nodes = choose_nodes(client, failures).await;
        // No shard reaches the cut before it has told its epoch.
        let (time, shards) = (SystemTime::now(), 0..client.get_shard_count());
        let epochs =
            try_join_all(shards.clone().map(|shard| raise_audit_epoch(client, shard, 0))).await?;
        let highest_epoch = epochs.into_iter().fold(0, u64::max);
        let is_contended =
            failures.last_epoch.is_some_and(|it| highest_epoch > it + AUDIT_EPOCH_MARGIN);
        let margin = if is_contended { CONTENDED_AUDIT_EPOCH_MARGIN } else { AUDIT_EPOCH_MARGIN };
        let audit_epoch = highest_epoch + margin;
        failures.last_epoch = Some(audit_epoch);
        let attempt = Self { client, backup: Uuid::new_v4(), audit_epoch, time, nodes: nodes? };
        attempt.arm_replicas().await?;
        try_join_all(shards.map(|shard| raise_audit_epoch(client, shard, audit_epoch))).await?;
        Ok(attempt)
    }

    async fn arm_leaders(client: &'a Client, nodes: Vec<NodeId>) -> anyhow::Result<Self> {
        let (audit_epoch, time) = (BackupRequest::NO_CUT_EPOCH, SystemTime::now());
        let attempt = Self { client, backup: Uuid::new_v4(), audit_epoch, time, nodes };
        attempt.arm_replicas().await?;
        Ok(attempt)
    }

    fn get_replicas(&self) -> impl Iterator<Item = (ShardId, NodeId)> {
        (0..).zip(self.nodes.iter().copied())
    }

    async fn arm_replicas(&self) -> anyhow::Result<()> {
        let arm_replica = |(shard, node)| self.run_step(shard, node, BackupStep::Arm);
        try_join_all(self.get_replicas().map(arm_replica)).await.map(drop)
    }

    async fn run_step(
        &self,
        shard: ShardId,
        node: NodeId,
        step: BackupStep,
    ) -> anyhow::Result<BackupProgress> {
        let request =
            Box::new(BackupRequest { backup: self.backup, audit_epoch: self.audit_epoch, step });
        let subject = format!("shard {shard}");
        request_progress(self.client, node, &subject, Request::Backup { shard, request }).await
    }
}

/// A failed copy of `subject` is an [`UploadFailure`].
pub(crate) async fn request_progress(
    client: &Client,
    node: NodeId,
    subject: &str,
    request: Request,
) -> anyhow::Result<BackupProgress> {
    let reason = match client.request_node(node, request).await {
        Ok(Response::Backup(BackupProgress::Failed(reason))) => reason,
        Ok(Response::Backup(progress)) => return Ok(progress),
        Ok(response) => anyhow::bail!("node {node} answered with {response:?}"),
        Err(error @ ClientError::NodeUnreachable { .. }) => error.to_string(),
        Err(error) => return Err(error.into()),
    };
    Err(UploadFailure { node, subject: subject.into(), reason }.into())
}

/// Repeats `request_step` until its copy is no longer pending.
pub(crate) async fn wait_for_copy<F: Future<Output = anyhow::Result<BackupProgress>>>(
    request_step: impl Fn() -> F,
) -> anyhow::Result<BackupProgress> {
    loop {
        match request_step().await? {
            BackupProgress::Pending => tokio::time::sleep(POLL_INTERVAL).await,
            result => return Ok(result),
        }
    }
}

/// Returns the shard's epoch afterwards, which is at least `epoch`. A shard limits each step.
async fn raise_audit_epoch(client: &Client, shard: ShardId, epoch: u64) -> anyhow::Result<u64> {
    loop {
        let current_epoch = client.call(shard, ops::admin::Audit { epoch }).await?.current_epoch;
        if current_epoch >= epoch {
            return Ok(current_epoch);
        }
    }
}

/// Returns a node for each shard. Followers come first, and the work is spread evenly.
async fn choose_nodes(client: &Client, failures: &Failures) -> anyhow::Result<Vec<NodeId>> {
    let mut candidates = vec![Vec::new(); client.get_shard_count() as usize];
    for status in client.get_node_statuses().await.into_iter().flat_map(|(_, status)| status) {
        for replica in status.replicas.iter().filter(|replica| replica.leader.is_some()) {
            if let Role::Leader | Role::Follower = replica.role {
                let is_avoided = failures.nodes.contains(&status.node) || !status.ready;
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
            let has_failed = failures.replicas.contains(&(shard, node));
            (has_failed, is_avoided, is_leader, shard_counts.get(&node).copied())
        };
        let Some((.., node)) = candidates.into_iter().min_by_key(get_rank) else {
            let (node, reason) =
                (client.get_map().get_replica_nodes(shard)[0], "no replica is ready".into());
            return Err(UploadFailure { node, subject: format!("shard {shard}"), reason }.into());
        };
        *shard_counts.entry(node).or_default() += 1;
        Ok(node)
    };
    (0..).zip(candidates).map(choose_node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many attempts run if each fails at its node, in the upload or else before it.
    fn count_attempts(attempts: &[(NodeId, bool)]) -> Option<usize> {
        let mut failures = Failures::default();
        let index = attempts.iter().position(|&(node, is_upload_failure)| {
            let failed_replica_count = failures.replicas.len();
            failures.replicas.extend(is_upload_failure.then_some((5, node)));
            failures.record_attempt(node, failed_replica_count);
            failures.is_final(3)
        });
        Some(index? + 1)
    }

    #[test]
    fn an_interrupted_attempt_leaves_every_replica_its_turn() {
        assert_eq!(count_attempts(&[(0, true), (0, false), (1, true), (1, true)]), None);
        assert_eq!(count_attempts(&[(0, true), (0, false), (1, true), (2, true)]), Some(4));
        assert_eq!(count_attempts(&[(0, false); 9]), Some(3));
        assert_eq!(count_attempts(&[(0, true); 9]), Some(4));
    }
}
