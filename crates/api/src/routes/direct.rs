//! Calls the handlers of the four most frequent requests without the router, whose layers and
//! extractors cost as much as the handlers (journal/interactive-gateway.md). A request that is in any
//! way invalid takes the router, which describes the fault.

use std::sync::{Arc, LazyLock};

use axum::extract::{Request, State};
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use bursa_budget::ConnectionMemory;
use bursa_gateway::ShedCause;
use bursa_protocol::parse_account;
use http_body::Body as _;
use serde::de::DeserializeOwned;

use super::accounts::{self, AccountPath, AccountQuery};
use super::statements::{self, StatementQuery};
use super::transfers::{self, BatchRequest, TRANSFERS_PATH, TransferPath, WaitQuery};
use crate::account_input::AccountParameter;
use crate::auth::Access;
use crate::extract::{Path, Query, parse_query};
use crate::{Gateway, Problem, ResponseFuture, ShedRead, finish_response};

pub(crate) struct DirectRoute(Route);

enum Route {
    Transfers(WaitQuery),
    Account(AccountPath, AccountQuery),
    Status(TransferPath),
    Statement(AccountPath, StatementQuery),
}

impl DirectRoute {
    pub fn find(request: &Request) -> Option<Self> {
        let (path, query) = (request.uri().path(), request.uri().query().unwrap_or_default());
        if request.method() == Method::POST && path == TRANSFERS_PATH {
            return Some(Self(Route::Transfers(decode_query(query)?)));
        }
        if request.method() != Method::GET || !request.body().is_end_stream() {
            return None;
        }
        let mut segments = path.strip_prefix("/v1/accounts/")?.splitn(3, '/');
        let id = AccountParameter(parse_account(segments.next()?)?);
        Some(Self(match (segments.next(), segments.next()) {
            (None, _) => Route::Account(AccountPath { id }, decode_query(query)?),
            (Some("statement"), None) => {
                // A long poll has its own limit, and must not count as a slow read.
                let query = decode_query(query).filter(|it: &StatementQuery| it.wait_ms == 0)?;
                Route::Statement(AccountPath { id }, query)
            }
            (Some("transfers"), Some(uuid)) if query.is_empty() => {
                Route::Status(TransferPath { id, uuid: uuid.parse().ok()? })
            }
            _ => return None,
        }))
    }

    /// Takes the body of `request`, unless it returns `None` for a token that needs the router.
    pub fn start_request(
        self,
        gateway: &Gateway,
        request: &mut Request,
        memory: &Arc<ConnectionMemory>,
    ) -> Option<ResponseFuture> {
        let (headers, state) = (request.headers(), || State(Arc::clone(gateway)));
        Some(match self.0 {
            Route::Transfers(query) => {
                let access = Access::try_authorize(gateway, headers, memory)?;
                let batch = BatchRequest::take_from(request);
                let handler = transfers::submit_transfers(access, state(), Query(query), batch);
                finish_response(handler, Method::POST, memory, ())
            }
            Route::Account(path, query) => {
                let access = Access::try_authorize(gateway, headers, memory)?;
                start_read(gateway, memory, || {
                    accounts::get_account(access, Path(path), Query(query))
                })
            }
            Route::Status(path) => {
                let access = Access::try_authorize(gateway, headers, memory)?;
                start_read(gateway, memory, || transfers::get_transfer(access, Path(path)))
            }
            Route::Statement(path, query) => {
                let access = Access::try_authorize(gateway, headers, memory)?;
                start_read(gateway, memory, || {
                    statements::get_statement(access, state(), Path(path), Query(query))
                })
            }
        })
    }
}

fn start_read<Handler: Future<Output: IntoResponse> + Send + 'static>(
    gateway: &Gateway,
    memory: &Arc<ConnectionMemory>,
    create_handler: impl FnOnce() -> Handler,
) -> ResponseFuture {
    match gateway.shedder.admit_read(memory) {
        Ok(permit) => finish_response(create_handler(), Method::GET, memory, permit),
        Err(cause) => refuse_read(cause, Method::GET, memory),
    }
}

pub(crate) fn refuse_read(
    cause: ShedCause,
    method: Method,
    memory: &Arc<ConnectionMemory>,
) -> ResponseFuture {
    memory.turns.record_refusal();
    let mut response = create_read_refusal();
    if cause == ShedCause::Excess {
        response.extensions_mut().insert(ShedRead);
    }
    if method == Method::HEAD {
        *response.body_mut() = Default::default();
    }
    finish_response(std::future::ready(response), method, memory, ())
}

/// An overloaded thread sends more of these than of any other response, so the body is encoded once.
fn create_read_refusal() -> Response {
    static REFUSAL: LazyLock<Problem> =
        LazyLock::new(|| Problem::unavailable("the node is overloaded"));
    static BODY: LazyLock<Vec<u8>> =
        LazyLock::new(|| serde_json::to_vec(&*REFUSAL).expect("a problem is valid JSON"));
    REFUSAL.create_response(BODY.as_slice().into())
}

fn decode_query<T: DeserializeOwned>(query: &str) -> Option<T> {
    T::deserialize(serde_urlencoded::Deserializer::new(parse_query(query).ok()?)).ok()
}
