//! Observes the local node and the cluster, at a cost that does not grow with the number of
//! viewers. Nothing is polled while nobody asks.

mod metrics;
mod overview;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bursa_client::{Client, ClientError, HOT_ACCOUNTS_INTERVAL, HotAccounts};
use bursa_protocol::{Audit, CLUSTER_MAP_SHARD, ClusterMap, NodeId, NodeStatus, Role};
use futures::FutureExt;

pub(crate) use self::overview::Overview;
use self::overview::RecoveryCounts;
use crate::cache::Cache;

/// A node that is silent for this long is reported as down.
const NODE_TIMEOUT: Duration = Duration::from_secs(2);

/// Limits the work that unauthenticated readiness checks can cause on the node's core.
const LOCAL_STATUS_AGE_MAX: Duration = Duration::from_millis(50);

/// The overview is reused for the base age plus an amount for each node polled.
const OVERVIEW_BASE_AGE_MAX: Duration = Duration::from_millis(750);
const OVERVIEW_AGE_PER_NODE: Duration = Duration::from_millis(3);

const AUDIT_AGE_MAX: Duration = Duration::from_secs(10);

pub(crate) struct Monitor {
    client: Client,
    pub node: NodeId,
    local_status: Cache<Result<Arc<NodeStatus>, ClientError>>,
    overview: Cache<Arc<Overview>>,
    audit: Cache<Option<AuditReport>>,
    hot_accounts: Cache<Arc<[HotAccounts]>>,
}

#[derive(Clone, Debug)]
pub(crate) struct AuditReport {
    pub audit: Audit,
    pub completed: Instant,
    /// From before the audit started.
    recovery_counts: RecoveryCounts,
}

impl Monitor {
    pub fn new(client: &Client, node: NodeId) -> Self {
        Self {
            client: client.clone(),
            node,
            local_status: Cache::default(),
            overview: Cache::default(),
            audit: Cache::default(),
            hot_accounts: Cache::default(),
        }
    }

    pub async fn get_local_status(&self) -> Result<Arc<NodeStatus>, ClientError> {
        let (client, node) = (self.client.with_timeout(NODE_TIMEOUT), self.node);
        let load = async move |_| client.get_node_status(node).await.map(Arc::new);
        self.local_status.get_or_load(LOCAL_STATUS_AGE_MAX, load).await
    }

    pub async fn get_overview(&self) -> Arc<Overview> {
        let client = self.client.with_timeout(NODE_TIMEOUT);
        let map = client.get_map();
        let max_age = get_overview_age_max(&map);
        let load = async move |previous: Option<Arc<Overview>>| {
            let started = Instant::now();
            let statuses = client.get_node_statuses().await;
            Arc::new(Overview::new(&map, &statuses, started, previous.as_deref()))
        };
        self.overview.get_or_load(max_age, load).await
    }

    /// The sample needs rates, and so a second poll unless there has been a recent one.
    pub async fn get_hot_accounts(&self) -> Arc<[HotAccounts]> {
        let mut overview = self.get_overview().await;
        if !overview.has_rates() {
            tokio::time::sleep(get_overview_age_max(&self.client.get_map())).await;
            overview = self.get_overview().await;
        }
        let client = self.client.clone();
        let load = async move |_| {
            let rates = overview.shards.iter().map(|shard| shard.records_per_second.unwrap_or(0.0));
            client.sample_hot_accounts((0..).zip(Vec::from_iter(rates))).await.into()
        };
        self.hot_accounts.get_or_load(HOT_ACCOUNTS_INTERVAL, load).await
    }

    /// Returns the latest audit that completed, and starts another if one is due. It does not
    /// wait, since an audit cannot complete while any shard is leaderless. An audit from before a
    /// recovery that `overview` shows is discarded, since it counts money that may be lost.
    pub fn poll_audit(&self, overview: &Overview) -> Option<AuditReport> {
        let is_obsolete = |report: &AuditReport| {
            overview.recovery_counts.has_recovery_since(&report.recovery_counts)
        };
        let max_age = match self.audit.get_latest().flatten() {
            Some(report) if is_obsolete(&report) => Duration::ZERO,
            _ => AUDIT_AGE_MAX,
        };
        let (client, recovery_counts) = (self.client.clone(), overview.recovery_counts.clone());
        let load = async move |previous: Option<Option<AuditReport>>| match client.audit().await {
            Ok(audit) => Some(AuditReport { audit, completed: Instant::now(), recovery_counts }),
            Err(error) => {
                tracing::warn!(%error, "background audit did not complete");
                previous.flatten()
            }
        };
        let report = self.audit.get_or_load(max_age, load).now_or_never();
        report.or_else(|| self.audit.get_latest()).flatten().filter(|report| !is_obsolete(report))
    }

    /// Only the leader of shard 0 adds the cluster-wide metrics, so that scraping every node
    /// polls the cluster once.
    pub async fn encode_metrics(&self) -> Result<String, ClientError> {
        let status = self.get_local_status().await?;
        let is_reporter = status
            .replicas
            .iter()
            .any(|replica| (replica.shard, replica.role) == (CLUSTER_MAP_SHARD, Role::Leader));
        let overview = if is_reporter { Some(self.get_overview().await) } else { None };
        let audit = overview.as_ref().and_then(|overview| self.poll_audit(overview));
        Ok(metrics::Scrape { map: self.client.get_map(), status, overview, audit }.encode_text())
    }
}

fn get_overview_age_max(map: &ClusterMap) -> Duration {
    OVERVIEW_BASE_AGE_MAX + OVERVIEW_AGE_PER_NODE * map.nodes.len() as u32
}
