//! Routes for load balancers, Prometheus and API tools.

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bursa_protocol::Scope;

use crate::auth::{AnyAccess, NodeAccess};
use crate::{Gateway, Problem};

const OPENMETRICS_MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Check that the process serves HTTP
#[utoipa::path(get, path = "/healthz", tag = "service",
    responses((status = OK, description = "The process is alive.", body = String)))]
pub(super) async fn check_health() -> &'static str {
    "ok\n"
}

/// Check that every replica of this node is a committed, caught-up voter
#[utoipa::path(get, path = "/readyz", tag = "service",
    responses((status = OK, description = "The node is ready.", body = String)))]
pub(super) async fn check_readiness(
    State(gateway): State<Gateway>,
) -> Result<&'static str, Problem> {
    let status = gateway.monitor.get_local_status().await?;
    match (status.ready, status.health.fault) {
        (true, _) => Ok("ready\n"),
        (false, Some(fault)) => {
            Err(Problem::unavailable(format!("this node has the fault {}", fault.get_name())))
        }
        (false, None) => {
            Err(Problem::unavailable("a replica of this node is behind or has no leader"))
        }
    }
}

/// Get this node's metrics for Prometheus
#[utoipa::path(get, path = "/metrics", tag = "service", security(("token" = ["metrics"])),
    responses((status = OK, description = "OpenMetrics text.",
        body = String, content_type = "application/openmetrics-text")))]
pub(super) async fn get_metrics(
    NodeAccess(token): NodeAccess,
    State(gateway): State<Gateway>,
) -> Result<impl IntoResponse, Problem> {
    token.require_whole_cluster(Scope::Metrics)?;
    Ok(([(CONTENT_TYPE, OPENMETRICS_MEDIA_TYPE)], gateway.monitor.encode_metrics().await?))
}

/// Get this document
#[utoipa::path(get, path = "/openapi.json", tag = "service", security(("token" = [])),
    responses((status = OK, description = "The OpenAPI 3.1 document.", body = Object)))]
pub(super) async fn get_openapi(_: AnyAccess, State(gateway): State<Gateway>) -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/json")], gateway.openapi_json.clone())
}
