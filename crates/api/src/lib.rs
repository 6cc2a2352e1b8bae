//! The HTTP API, the metrics and the dashboard, all served through a gateway [`Client`].

mod account_input;
mod auth;
mod authenticator;
mod batch_gate;
mod budget;
mod cache;
mod dashboard;
mod details_view;
mod extract;
mod json;
mod lease;
mod long_polls;
mod merger;
mod monitor;
mod openapi;
mod problem;
mod routes;
mod schemas;
mod transfer_input;
mod undeclared;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use axum::Router;
use axum::extract::Request;
use axum::handler::Handler;
use axum::http::header::CACHE_CONTROL;
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::from_fn_with_state;
use axum::response::Response;
use bursa_budget::{ConnectionMemory, Encoders};
use bursa_client::Client;
use bursa_protocol::NodeId;
use futures::FutureExt;
use tower_service::Service;

pub use crate::authenticator::Authenticator;
pub use crate::extract::{BODY_BYTES_MAX, BODY_TIMEOUT};
pub use crate::lease::TokenLease;
use crate::merger::Merger;
use crate::monitor::Monitor;
pub use crate::problem::Problem;
pub use crate::routes::{FeedEvent, FeedView, create_feed_events};
use crate::undeclared::{Declarations, refuse_undeclared_input};

pub struct ApiState {
    /// Reaches every shard. Its cluster map supplies the tokens.
    pub client: Client,
    /// The node that serves the API.
    pub node: NodeId,
    /// Whether a peer has refused `node` as removed.
    pub is_removed: Arc<AtomicBool>,
    pub encoders: Encoders,
    pub token_lease: Arc<TokenLease>,
}

/// The state that all handlers share.
type Gateway = Arc<GatewayState>;

struct GatewayState {
    /// No shard checks its requests. Handlers use the client of their `Access` instead.
    node_client: Client,
    authenticator: Authenticator,
    merger: Arc<Merger>,
    batch_gate: Arc<batch_gate::BatchGate>,
    long_polls: long_polls::LongPolls,
    monitor: Monitor,
    is_removed: Arc<AtomicBool>,
    encoders: Encoders,
    token_lease: Arc<TokenLease>,
    openapi_json: bytes::Bytes,
}

#[derive(Clone)]
pub struct Api {
    router: Router,
    gateway: Gateway,
}

impl Api {
    pub fn new(state: ApiState, extra_routes: Router) -> Self {
        let (router, document) = routes::create_routes().split_for_parts();
        let document = openapi::complete_document(document);
        let gateway = Arc::new(GatewayState {
            authenticator: Authenticator::new(&state.client),
            merger: Arc::default(),
            batch_gate: Arc::default(),
            long_polls: long_polls::LongPolls::default(),
            monitor: Monitor::new(&state.client, state.node),
            is_removed: state.is_removed,
            node_client: state.client,
            encoders: state.encoders,
            token_lease: state.token_lease,
            openapi_json: document.to_string().into(),
        });
        let layer_state = (Arc::clone(&gateway), Arc::new(Declarations::new(&document)));
        let router = router.route_layer(from_fn_with_state(layer_state, refuse_undeclared_input));
        let router = dashboard::add_routes(router)
            .fallback(async || {
                Problem::not_found("path", "no such route; /openapi.json lists them")
            })
            .method_not_allowed_fallback(async |method: Method| {
                Problem::new(
                    StatusCode::METHOD_NOT_ALLOWED,
                    format!("{method} is not allowed here"),
                )
            })
            .with_state(Arc::clone(&gateway))
            .merge(extra_routes);
        Self { router, gateway }
    }

    pub fn get_shard_count(&self) -> u32 {
        self.gateway.node_client.get_shard_count()
    }

    /// Calls the handler of transfers directly, because the router adds 4% to the CPU time of a
    /// single transfer (journal/http-gateway.md). A layer on the router would not apply to them.
    pub fn serve_request(
        &self,
        mut request: Request,
        memory: Arc<ConnectionMemory>,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<> {
        request.extensions_mut().insert(Arc::clone(&memory));
        let method = request.method().clone();
        let response = if method == Method::POST && request.uri().path() == routes::TRANSFERS_PATH {
            Handler::call(routes::submit_transfers, request, Arc::clone(&self.gateway))
                .map(Ok::<_, Infallible>)
                .left_future()
        } else {
            // A router is always ready.
            self.router.clone().call(request).right_future()
        };
        async move {
            let mut response = budget::charge_response(response.await?, method, &memory).await;
            // A cached response would be readable without its token.
            let no_store = HeaderValue::from_static("no-store");
            response.headers_mut().entry(CACHE_CONTROL).or_insert(no_store);
            Ok(response)
        }
    }
}
