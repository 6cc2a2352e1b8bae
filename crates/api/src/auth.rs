//! Bearer tokens and scopes.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use bursa_client::get_token_digest;
use bursa_protocol::{ClusterMap, Scope, TokenInfo};

use crate::{Gateway, Problem};

/// Extracts the scope of the request's token, and refuses one below `REQUIRED`. Handlers list it
/// first, so that nothing is parsed for an unauthorized caller.
pub(crate) struct Access<const REQUIRED: u8>(pub Scope);

pub(crate) type ReadAccess = Access<{ Scope::Read as u8 }>;
pub(crate) type TransferAccess = Access<{ Scope::Transfer as u8 }>;
pub(crate) type AdminAccess = Access<{ Scope::Admin as u8 }>;

impl<const REQUIRED: u8> FromRequestParts<Gateway> for Access<REQUIRED> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, Problem> {
        let scope = find_token(&gateway.client.get_map(), &parts.headers)?.scope;
        require_scope(scope, [Scope::Read, Scope::Transfer, Scope::Admin][usize::from(REQUIRED)])?;
        Ok(Self(scope))
    }
}

/// Returns the token that the `Authorization` header presents.
pub fn authenticate(map: &ClusterMap, headers: &HeaderMap) -> Result<TokenInfo, Problem> {
    find_token(map, headers).cloned()
}

pub(crate) fn require_scope(scope: Scope, required: Scope) -> Result<(), Problem> {
    if scope >= required {
        return Ok(());
    }
    let detail = format!("the token has scope {scope:?}, but the request needs {required:?}");
    Err(Problem::new(StatusCode::FORBIDDEN, detail.to_lowercase()))
}

fn find_token<'a>(map: &'a ClusterMap, headers: &HeaderMap) -> Result<&'a TokenInfo, Problem> {
    let create_problem =
        |detail| Problem::for_field(StatusCode::UNAUTHORIZED, "Authorization", detail);
    let (_, token) = headers
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
        .ok_or_else(|| create_problem("expected the header value `Bearer TOKEN`"))?;
    // Timing can reveal a prefix of a digest at most, which does not help to find a token.
    let digest = get_token_digest(token.trim_start());
    let info = map.tokens.iter().find(|info| info.digest == digest);
    info.ok_or_else(|| create_problem("the token is unknown or revoked"))
}
