//! Bearer tokens. A handler reaches the shards only through its [`Access`], so each shard checks
//! the token itself.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use bursa_budget::ConnectionMemory;
use bursa_client::Client;
use bursa_protocol::{Caller, ClusterMap, RequestError, Scope, TokenInfo};

use crate::authenticator::read_token_digest;
use crate::budget::get_memory;
use crate::{Gateway, Problem};

/// Refuses a token that lacks the scope `Scope::ALL[REQUIRED]`. Handlers list it first, so that
/// nothing is parsed for an unauthorized caller. `ADMITS_MINT` also lets a `mint` token pass, which
/// the shard then limits to the issuer's transfers.
pub(crate) struct Access<const REQUIRED: usize, const ADMITS_MINT: bool = false> {
    /// Sends every request on behalf of the token.
    pub client: Client,
    pub memory: Arc<ConnectionMemory>,
    map: Arc<ClusterMap>,
    digest: [u8; 32],
}

pub(crate) type ReadAccess = Access<{ Scope::Read as usize }>;
pub(crate) type TransferAccess = Access<{ Scope::Transfer as usize }>;
pub(crate) type AdminAccess = Access<{ Scope::Admin as usize }>;
pub(crate) type MintAccess = Access<{ Scope::Mint as usize }>;
pub(crate) type LookupAccess = Access<{ Scope::Read as usize }, true>;
pub(crate) type CancelAccess = Access<{ Scope::Transfer as usize }, true>;
pub(crate) type AnyAccess = Access<{ Scope::ALL.len() }>;

/// For a route that this node answers by itself, so that no shard checks the token.
pub(crate) struct NodeAccess(pub TokenInfo);

impl<const REQUIRED: usize, const ADMITS_MINT: bool> FromRequestParts<Gateway>
    for Access<REQUIRED, ADMITS_MINT>
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, Problem> {
        let (digest, map) = gateway.authenticator.authenticate(&parts.headers).await?;
        let memory = get_memory(&parts.extensions);
        Self::authorize(gateway, digest, Arc::clone(&map), memory).map_err(|error| {
            let token = map.find_token(&digest).expect("the token was found in this map");
            token.log_refusal(&error, format_args!("{} {:.200}", parts.method, parts.uri.path()));
            error.into()
        })
    }
}

impl<const REQUIRED: usize, const ADMITS_MINT: bool> Access<REQUIRED, ADMITS_MINT> {
    /// Absent if the token is refused, or is not in the node's map yet.
    pub fn try_authorize(
        gateway: &Gateway,
        headers: &HeaderMap,
        memory: &Arc<ConnectionMemory>,
    ) -> Option<Self> {
        let (digest, map) = (read_token_digest(headers)?, gateway.node_client.get_map());
        map.find_token(&digest)?;
        Self::authorize(gateway, digest, map, Arc::clone(memory)).ok()
    }

    fn authorize(
        gateway: &Gateway,
        digest: [u8; 32],
        map: Arc<ClusterMap>,
        memory: Arc<ConnectionMemory>,
    ) -> Result<Self, RequestError> {
        let token = map.find_token(&digest).expect("the token was found in this map");
        memory.set_client(&digest);
        if let Some(&required) = Scope::ALL.get(REQUIRED)
            && !(ADMITS_MINT && token.scope == Scope::Mint)
        {
            token.require_scope(required)?;
        }
        let memory = memory.bind_client();
        let connection_id = memory.get_id();
        let caller = Caller { token_digest: digest, map_version: map.version, connection_id };
        Ok(Self { client: gateway.node_client.with_caller(caller), memory, map, digest })
    }
}

impl<const REQUIRED: usize> Access<REQUIRED> {
    pub fn get_token(&self) -> &TokenInfo {
        self.map.find_token(&self.digest).expect("the token was found in this map")
    }
}

impl FromRequestParts<Gateway> for NodeAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, Problem> {
        let token = AnyAccess::from_request_parts(parts, gateway).await?.get_token().clone();
        gateway.token_lease.check_token(&token)?;
        Ok(Self(token))
    }
}
