//! The HTTP API, the metrics and the dashboard, all served through a gateway [`Client`].

mod auth;
mod budget;
mod cache;
mod dashboard;
mod extract;
mod json;
mod monitor;
mod openapi;
mod problem;
mod routes;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, StatusCode};
use bursa_client::Client;
use bursa_protocol::NodeId;

pub use crate::auth::authenticate;
use crate::budget::Budget;
use crate::monitor::Monitor;
pub use crate::problem::Problem;

pub struct ApiState {
    /// Reaches every shard. Its cluster map supplies the tokens.
    pub client: Client,
    /// The node that serves the API.
    pub node: NodeId,
}

/// The state that all handlers share.
type Gateway = Arc<GatewayState>;

struct GatewayState {
    client: Client,
    monitor: Monitor,
    budget: Budget,
    openapi_json: bytes::Bytes,
}

/// Returns every HTTP route except the upgrade to the binary protocol.
pub fn create_router(state: ApiState) -> Router {
    let (router, document) = routes::create_routes().split_for_parts();
    let gateway = Arc::new(GatewayState {
        monitor: Monitor::new(&state.client, state.node),
        client: state.client,
        budget: Budget::default(),
        openapi_json: openapi::complete_document(document).into(),
    });
    dashboard::add_routes(router)
        .fallback(async || Problem::not_found("path", "no such route; /openapi.json lists them"))
        .method_not_allowed_fallback(async |method: Method| {
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, format!("{method} is not allowed here"))
        })
        .with_state(gateway)
}
