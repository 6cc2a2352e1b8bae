//! Listing, creating and revoking tokens.

use axum::http::StatusCode;
use bursa_client::Revocation;
use bursa_protocol::{AccountId, Scope};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::transfers::validate_ordinary_account;
use crate::Problem;
use crate::auth::AdminAccess;
use crate::extract::{Json, Path, Query};
use crate::json::Batch;
use crate::schemas::{OrdinaryAccount, TokenScope};

#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Token {
    #[schema(pattern = "^[A-Za-z0-9._-]{1,64}$")]
    name: String,
    #[schema(value_type = TokenScope)]
    scope: Scope,
    /// The only accounts that the token may debit, read or mint to. Absent for all.
    // A caller's unset variable must not become a token for all accounts.
    #[serde(
        default,
        deserialize_with = "crate::json::deserialize_present",
        skip_serializing_if = "Option::is_none"
    )]
    #[schema(value_type = Option<Vec<OrdinaryAccount>>, nullable = false, min_items = 1, max_items = 16384)]
    accounts: Option<Batch<AccountId>>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Tokens {
    tokens: Vec<Token>,
    /// Pass it to a creation or a revocation.
    map_version: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct VersionQuery {
    /// The request gets a 409 unless the cluster map has this version, so a delayed copy is harmless.
    #[param(value_type = u64, required = true)]
    map_version: Option<u64>,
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
pub(super) async fn list_tokens(access: AdminAccess) -> Result<axum::Json<Tokens>, Problem> {
    let map = access.client.fetch_map().await?;
    let tokens = map.get_valid_tokens().map(|info| Token {
        name: info.name.clone(),
        scope: info.scope,
        accounts: info.accounts.clone().map(Batch),
    });
    Ok(axum::Json(Tokens { tokens: tokens.collect(), map_version: map.version }))
}

/// Create a token with a name that is not in use
///
/// The token is shown only in this response. If the response is lost, revoke the name and create it
/// again.
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", security(("token" = ["admin"])),
    params(VersionQuery), request_body = Token,
    responses((status = OK, description = "The token with its secret.", body = CreatedToken)))]
pub(super) async fn create_token(
    access: AdminAccess,
    Query(VersionQuery { map_version }): Query<VersionQuery>,
    Json(Token { name, scope, accounts }, _reservation): Json<Token>,
) -> Result<axum::Json<CreatedToken>, Problem> {
    let accounts = accounts.map(|Batch(accounts)| accounts);
    if let Some(accounts) = &accounts {
        validate_accounts(&access, scope, accounts).await?;
    }
    require_map_version(&access, map_version).await?;
    let token = access.client.create_token_at_version(&name, scope, accounts, map_version).await;
    let token = token.map_err(|error| Problem::from_client_error("name", error))?;
    Ok(axum::Json(CreatedToken { name, scope, token }))
}

async fn require_map_version(
    access: &AdminAccess,
    map_version: Option<u64>,
) -> Result<(), Problem> {
    match map_version {
        Some(_) => Ok(()),
        None => Err(Problem::for_missing_version(
            "map_version",
            access.client.fetch_map().await?.version,
        )),
    }
}

/// The cluster checks this too, but its errors do not name the field.
async fn validate_accounts(
    access: &AdminAccess,
    scope: Scope,
    accounts: &[AccountId],
) -> Result<(), Problem> {
    if accounts.is_empty() {
        return Err(Problem::invalid("accounts", "is empty; omit it to allow all accounts"));
    }
    if matches!(scope, Scope::Admin | Scope::Metrics) {
        return Err(Problem::invalid("accounts", format!("is not possible with scope {scope}")));
    }
    for (index, &account) in accounts.iter().enumerate() {
        validate_ordinary_account(format_args!("accounts[{index}]"), account)?;
    }
    let found = access.client.get_accounts(accounts.to_vec()).await?;
    found.iter().position(Option::is_none).map_or(Ok(()), |index| {
        let detail = format!("account {} does not exist", accounts[index]);
        Err(Problem::not_found(format_args!("accounts[{index}]"), detail))
    })
}

/// Revoke a token, unless it is the last one with the admin scope
///
/// A 503 names the shards that have not confirmed the revocation yet, and for an `admin` or `metrics`
/// token also the nodes. Repeat the request with the current `map_version`.
#[utoipa::path(delete, path = "/v1/tokens/{name}", tag = "tokens", security(("token" = ["admin"])),
    params(TokenPath, VersionQuery), responses((status = NO_CONTENT, description = "Every shard refuses the token, and every node if its scope is `admin` or `metrics`.")))]
pub(super) async fn revoke_token(
    access: AdminAccess,
    Path(TokenPath { name }): Path<TokenPath>,
    Query(VersionQuery { map_version }): Query<VersionQuery>,
) -> Result<StatusCode, Problem> {
    require_map_version(&access, map_version).await?;
    match access
        .client
        .revoke_token_at_version(&name, map_version)
        .await
        .map_err(|error| Problem::from_client_error("name", error))?
    {
        Revocation::Complete => Ok(StatusCode::NO_CONTENT),
        Revocation::Pending { shards, nodes } => Err(Problem::unavailable(format!(
            "the revocation is recorded, but shards {shards:?} and nodes {nodes:?} have not \
             confirmed it yet"
        ))),
        Revocation::NotRecorded => Err(Problem::unavailable(
            "shard 0 gave no answer, so the revocation is not recorded; repeat the request",
        )),
        Revocation::NotFound => {
            Err(Problem::not_found("name", format!("no token is named {name:?}")))
        }
    }
}
