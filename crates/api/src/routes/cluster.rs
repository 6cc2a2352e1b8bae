//! The cluster's configuration and its live status.

use std::sync::atomic::Ordering;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use bursa_protocol::{ISSUER_ACCOUNT, NodeId, NodeInfo, NodeState, Scope, format_account};
use serde::Serialize;
use utoipa::ToSchema;
use uuid::Uuid;

use super::supply::AuditView;
use crate::auth::NodeAccess;
use crate::json::Decimal;
use crate::monitor::Overview;
use crate::{Gateway, Problem};

#[derive(Serialize, ToSchema)]
pub(super) struct Cluster {
    cluster_id: Uuid,
    /// Increases with each change of nodes, placement or tokens.
    map_version: u64,
    shard_count: u32,
    block_interval_ms: u32,
    receipt_quota: u64,
    fee_ceiling: Decimal,
    /// A major unit is 10 to this power minor units.
    currency_decimals: u8,
    /// The code of the first asset, in which the shards' fees are given. Absent if it is the only asset.
    #[serde(skip_serializing_if = "Option::is_none")]
    fee_asset: Option<String>,
    /// The system account that pays mints and receives burns.
    issuer_account: u64,
    issuer_account_name: String,
    nodes: Vec<Node>,
    /// For each shard, the nodes that should hold its replicas, preferred leader first.
    placement: Vec<Vec<NodeId>>,
}

#[derive(Serialize, ToSchema)]
struct Node {
    index: NodeId,
    host: String,
    client_port: u16,
    zone: Option<String>,
    #[schema(value_type = String, pattern = "^(active|draining|removing)$")]
    state: NodeState,
}

/// Get the cluster's parameters, nodes and placement, as this node knows them
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster", security(("token" = [])),
    responses((status = OK, description = "The configuration.", body = Cluster)))]
pub(super) async fn get_cluster(
    _: NodeAccess,
    State(gateway): State<Gateway>,
) -> axum::Json<Cluster> {
    let map = gateway.node_client.get_map();
    let create_node = |(index, info): (NodeId, &NodeInfo)| Node {
        index,
        host: info.host.clone(),
        client_port: info.client_port,
        zone: info.zone.clone(),
        state: info.state,
    };
    let assets = map.get_assets();
    axum::Json(Cluster {
        cluster_id: map.cluster_id,
        map_version: map.version,
        shard_count: map.ledger.shard_count,
        block_interval_ms: map.ledger.block_interval_ms,
        receipt_quota: map.get_settings().receipt_quota,
        fee_ceiling: map.get_settings().fee_ceiling.into(),
        currency_decimals: map.currency_decimals,
        fee_asset: (assets.len() > 1).then(|| assets[0].code.clone()),
        issuer_account: ISSUER_ACCOUNT,
        issuer_account_name: format_account(ISSUER_ACCOUNT),
        nodes: map.get_members().map(create_node).collect(),
        placement: map.placement.clone(),
    })
}

#[derive(Serialize, ToSchema)]
struct Status<'a> {
    /// The node that answered.
    node: NodeId,
    /// It was removed from the cluster. Its peers refuse it, so it reports them as down.
    node_removed: bool,
    /// The time since the poll started.
    age_ms: u64,
    #[serde(flatten)]
    overview: &'a Overview,
    /// The latest background audit. Null until one has completed.
    audit: Option<AuditView>,
    audit_age_ms: Option<u64>,
}

/// Get the health and the load of every node and shard
///
/// All callers share one poll of the nodes, so the answer may be a few seconds old.
#[utoipa::path(get, path = "/v1/status", tag = "cluster", security(("token" = ["metrics"])),
    responses((status = OK, description = "The latest poll.", body = Status)))]
pub(super) async fn get_status(
    NodeAccess(token): NodeAccess,
    State(gateway): State<Gateway>,
) -> Result<Response, Problem> {
    token.require_whole_cluster(Scope::Metrics)?;
    let node = gateway.monitor.node;
    let overview = gateway.monitor.get_overview().await;
    let audit = gateway.monitor.poll_audit(&overview);
    Ok(axum::Json(Status {
        node,
        node_removed: gateway.is_removed.load(Ordering::Relaxed)
            || !gateway.node_client.get_map().is_member(node),
        age_ms: overview.get_age().as_millis() as u64,
        overview: &overview,
        audit: audit
            .as_ref()
            .map(|report| AuditView::new(&report.audit, &gateway.node_client.get_assets())),
        audit_age_ms: audit.map(|report| report.completed.elapsed().as_millis() as u64),
    })
    .into_response())
}
