//! Listing, creating and revoking tokens.

use axum::extract::State;
use axum::http::StatusCode;
use bursa_protocol::Scope;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::auth::AdminAccess;
use crate::extract::{Json, Path};
use crate::schemas::TokenScope;
use crate::{Gateway, Problem};

#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Token {
    #[schema(pattern = "^[A-Za-z0-9._-]{1,64}$")]
    name: String,
    /// Each scope includes those before it.
    #[schema(value_type = TokenScope)]
    scope: Scope,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Tokens {
    tokens: Vec<Token>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct CreatedToken {
    name: String,
    #[schema(value_type = TokenScope)]
    scope: Scope,
    /// The secret. The cluster keeps only its digest, so it cannot be read again.
    token: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct TokenPath {
    name: String,
}

/// List the tokens' names and scopes
#[utoipa::path(get, path = "/v1/tokens", tag = "tokens", security(("token" = ["admin"])),
    responses((status = OK, description = "The tokens.", body = Tokens)))]
pub(super) async fn list_tokens(
    _: AdminAccess,
    State(gateway): State<Gateway>,
) -> Result<axum::Json<Tokens>, Problem> {
    let map = gateway.client.fetch_map().await?;
    let tokens = map.tokens.iter().map(|info| Token { name: info.name.clone(), scope: info.scope });
    Ok(axum::Json(Tokens { tokens: tokens.collect() }))
}

/// Create a token with a name that is not in use
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", security(("token" = ["admin"])),
    request_body = Token,
    responses((status = OK, description = "The token with its secret.", body = CreatedToken)))]
pub(super) async fn create_token(
    _: AdminAccess,
    State(gateway): State<Gateway>,
    Json(Token { name, scope }, _permit): Json<Token>,
) -> Result<axum::Json<CreatedToken>, Problem> {
    let token = gateway
        .client
        .create_token(&name, scope)
        .await
        .map_err(|error| Problem::from_client_error("name", error))?;
    Ok(axum::Json(CreatedToken { name, scope, token }))
}

/// Revoke a token, unless it is the last one with the admin scope
#[utoipa::path(delete, path = "/v1/tokens/{name}", tag = "tokens", security(("token" = ["admin"])),
    params(TokenPath), responses((status = NO_CONTENT, description = "The token is revoked.")))]
pub(super) async fn revoke_token(
    _: AdminAccess,
    State(gateway): State<Gateway>,
    Path(TokenPath { name }): Path<TokenPath>,
) -> Result<StatusCode, Problem> {
    match gateway
        .client
        .revoke_token(&name)
        .await
        .map_err(|error| Problem::from_client_error("name", error))?
    {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(Problem::not_found("name", format!("no token is named {name:?}"))),
    }
}
