//! Calls the handlers of the four most frequent requests without the router, whose layers and
//! extractors cost as much as the handlers (journal/interactive-gateway.md). A request that is in any
//! way invalid takes the router, which describes the fault.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use bursa_budget::ConnectionMemory;
use bursa_protocol::parse_account;
use http_body::Body as _;
use serde::de::DeserializeOwned;

use super::accounts::{self, AccountPath, AccountQuery};
use super::statements::{self, StatementQuery};
use super::transfers::{self, TRANSFERS_PATH, TransferPath, WaitQuery};
use crate::account_input::AccountParameter;
use crate::auth::Access;
use crate::extract::{Path, Query, parse_query};
use crate::{Gateway, Problem};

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

    /// Each handler's future is boxed, so that a request does not move the largest one around.
    pub async fn serve_request(
        self,
        gateway: Gateway,
        mut request: Request,
        memory: Arc<ConnectionMemory>,
    ) -> Result<Response, Problem> {
        let headers = std::mem::take(request.headers_mut());
        Ok(match self.0 {
            Route::Transfers(query) => {
                let access = Access::authorize(&gateway, &headers, memory).await?;
                Box::pin(transfers::submit_transfers(access, State(gateway), Query(query), request))
                    .await?
            }
            Route::Account(path, query) => {
                let access = Access::authorize(&gateway, &headers, memory).await?;
                let _permit = gateway.shedder.admit_read(&access.memory)?;
                Box::pin(accounts::get_account(access, Path(path), Query(query)))
                    .await?
                    .into_response()
            }
            Route::Status(path) => {
                let access = Access::authorize(&gateway, &headers, memory).await?;
                let _permit = gateway.shedder.admit_read(&access.memory)?;
                Box::pin(transfers::get_transfer(access, Path(path))).await?.into_response()
            }
            Route::Statement(path, query) => {
                let access = Access::authorize(&gateway, &headers, memory).await?;
                let _permit = gateway.shedder.admit_read(&access.memory)?;
                let (state, path, query) = (State(Arc::clone(&gateway)), Path(path), Query(query));
                Box::pin(statements::get_statement(access, state, path, query)).await?
            }
        })
    }
}

fn decode_query<T: DeserializeOwned>(query: &str) -> Option<T> {
    T::deserialize(serde_urlencoded::Deserializer::new(parse_query(query).ok()?)).ok()
}
