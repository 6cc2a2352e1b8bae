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
mod feed_cache;
mod json;
mod lease;
mod long_polls;
mod memo_input;
mod merger;
mod monitor;
mod openapi;
mod problem;
mod routes;
mod schemas;
mod shedding;
mod transfer_input;
mod undeclared;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use axum::Router;
use axum::extract::Request;
use axum::http::header::CACHE_CONTROL;
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use bursa_budget::{ConnectionMemory, Encoders};
use bursa_client::Client;
use bursa_gateway::RequestClass;
use bursa_protocol::NodeId;
use futures::FutureExt;
use futures::future::BoxFuture;
use tower_service::Service;

use crate::auth::AnyAccess;
pub use crate::authenticator::Authenticator;
pub use crate::budget::CHARGED_RESPONSE_BYTES_MIN;
pub use crate::extract::{BODY_BYTES_MAX, BODY_TIMEOUT};
pub use crate::lease::TokenLease;
use crate::merger::Merger;
use crate::monitor::Monitor;
pub use crate::problem::Problem;
use crate::routes::DirectRoute;
pub use crate::routes::{EventId, EventKind, FeedEvent, FeedView, create_feed_events};
pub use crate::shedding::ShedRead;
use crate::shedding::ThreadShedder;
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

pub type ResponseFuture = BoxFuture<'static, Response>;

/// The state that the handlers of one thread share.
type Gateway = Arc<ThreadState>;

struct ThreadState {
    /// No shard checks its requests. Handlers use the client of their `Access` instead.
    node_client: Client,
    shedder: Arc<ThreadShedder>,
    node_state: Arc<NodeState>,
}

impl std::ops::Deref for ThreadState {
    type Target = NodeState;

    fn deref(&self) -> &NodeState {
        &self.node_state
    }
}

struct NodeState {
    authenticator: Authenticator,
    merger: Arc<Merger>,
    batch_gate: Arc<batch_gate::BatchGate>,
    long_polls: long_polls::LongPolls,
    feed_cache: feed_cache::FeedCache,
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
    /// Returns one instance per element of `thread_clients`, each for the use of one thread.
    pub fn create_instances(
        state: ApiState,
        thread_clients: Vec<Client>,
        extra_routes: &Router,
    ) -> Vec<Self> {
        let (router, document) = routes::create_routes().split_for_parts();
        let document = openapi::complete_document(document);
        let node_state = Arc::new(NodeState {
            authenticator: Authenticator::new(&state.client),
            merger: Arc::default(),
            batch_gate: Arc::default(),
            long_polls: long_polls::LongPolls::default(),
            feed_cache: feed_cache::FeedCache::default(),
            monitor: Monitor::new(&state.client, state.node),
            is_removed: state.is_removed,
            encoders: state.encoders,
            token_lease: state.token_lease,
            openapi_json: document.to_string().into(),
        });
        let declarations = Arc::new(Declarations::new(&document));
        let create_instance = |node_client| {
            let (shedder, node_state) = (ThreadShedder::new(), Arc::clone(&node_state));
            let gateway = Arc::new(ThreadState { node_client, shedder, node_state });
            let router = Self::complete_router(router.clone(), &gateway, &declarations);
            Self { router: router.merge(extra_routes.clone()), gateway }
        };
        thread_clients.into_iter().map(create_instance).collect()
    }

    fn complete_router(
        router: Router<Gateway>,
        gateway: &Gateway,
        declarations: &Arc<Declarations>,
    ) -> Router {
        let layer_state = (Arc::clone(gateway), Arc::clone(declarations));
        let router = router.route_layer(from_fn_with_state(layer_state, refuse_undeclared_input));
        dashboard::add_routes(router)
            .fallback(async || {
                Problem::not_found("path", "no such route; /openapi.json lists them")
            })
            .method_not_allowed_fallback(async |method: Method| {
                Problem::new(
                    StatusCode::METHOD_NOT_ALLOWED,
                    format!("{method} is not allowed here"),
                )
            })
            .with_state(Arc::clone(gateway))
    }

    pub fn get_shard_count(&self) -> u32 {
        self.gateway.node_client.get_shard_count()
    }

    /// A layer on the router would not apply to a [`DirectRoute`].
    pub fn serve_request(
        &self,
        mut request: Request,
        memory: &Arc<ConnectionMemory>,
    ) -> ResponseFuture {
        let route = DirectRoute::find(&request);
        let response = route.and_then(|it| it.start_request(&self.gateway, &mut request, memory));
        response.unwrap_or_else(|| self.route_request(request, memory))
    }

    fn route_request(
        &self,
        mut request: Request,
        memory: &Arc<ConnectionMemory>,
    ) -> ResponseFuture {
        let method = request.method().clone();
        let access = AnyAccess::try_authorize(&self.gateway, request.headers(), memory);
        let memory = access.as_ref().map_or(memory, |access| &access.memory);
        // Their latency is not recorded, since an audit or a long poll is slow on an idle node too.
        if access.is_some()
            && routes::is_sheddable_read(&request)
            && let Err(cause) = self.gateway.shedder.admit_request(RequestClass::Read, memory)
        {
            return routes::refuse_read(cause, method, memory);
        }
        request.extensions_mut().insert(Arc::clone(memory));
        // A router is always ready.
        finish_response(self.router.clone().call(request), method, memory, ())
    }
}

/// Holds `guard` until `handler` has finished. An `async` block would store `handler` twice.
fn finish_response(
    handler: impl Future<Output: IntoResponse> + Send + 'static,
    method: Method,
    memory: &Arc<ConnectionMemory>,
    guard: impl Send + 'static,
) -> ResponseFuture {
    let memory = Arc::clone(memory);
    Box::pin(handler.map(move |output| {
        drop(guard);
        let mut response = (budget::charge_response(output.into_response(), method, &memory))
            .now_or_never()
            .expect("a body of known length is in memory");
        // A cached response would be readable without its token.
        let no_store = HeaderValue::from_static("no-store");
        response.headers_mut().entry(CACHE_CONTROL).or_insert(no_store);
        response
    }))
}
