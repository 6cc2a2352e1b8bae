//! Bearer tokens. The cluster stores only their digests.

use bursa_protocol::{
    AccountId, CLUSTER_MAP_SHARD, ClusterMap, Query, Request, RequestError, Response, Scope,
    ShardId, TokenInfo,
};
use futures::future::join_all;

use crate::delegation::Delegation;
use crate::{Client, ClientError};

const TOKEN_NAME_BYTES_MAX: usize = 64;

/// Returns the text of a new token with 256 random bits.
pub fn generate_token() -> String {
    let [high, low]: [u128; 2] = rand::random();
    format!("bursa_{high:032x}{low:032x}")
}

pub fn get_token_digest(token: &str) -> [u8; 32] {
    let digest = ring::digest::digest(&ring::digest::SHA256, token.as_bytes());
    digest.as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}

/// The outcome of [`Client::revoke_token`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Revocation {
    NotFound,
    /// Every shard has committed it, and refuses the token.
    Complete,
    /// These shards did not confirm it in time. Each commits it by itself once it has a leader.
    Pending(Vec<ShardId>),
}

impl Client {
    /// Creates a token and returns its text, which cannot be read again. Fails if `name` is taken.
    pub async fn create_token(&self, name: &str, scope: Scope) -> Result<String, ClientError> {
        self.add_token(name, scope, None).await
    }

    /// Like [`Self::create_token`], for a token that may debit, read or mint to only `accounts`.
    pub async fn create_account_token(
        &self,
        name: &str,
        scope: Scope,
        mut accounts: Vec<AccountId>,
    ) -> Result<String, ClientError> {
        accounts.sort_unstable();
        accounts.dedup();
        // An id that does not exist yet would later belong to somebody else.
        let found = self.get_accounts(accounts.clone()).await?;
        if let Some(index) = found.iter().position(Option::is_none) {
            let message = format!("account {} does not exist", accounts[index]);
            return Err(ClientError::from_invalid_argument(message));
        }
        self.add_token(name, scope, Some(accounts)).await
    }

    async fn add_token(
        &self,
        name: &str,
        scope: Scope,
        accounts: Option<Vec<AccountId>>,
    ) -> Result<String, ClientError> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !(1..=TOKEN_NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(ClientError::from_invalid_argument(format!(
                "name is {name:?}, but must be 1 to {TOKEN_NAME_BYTES_MAX} ASCII letters, digits, \
                 '-', '_' or '.'"
            )));
        }
        let token = generate_token();
        let info =
            TokenInfo { accounts, ..TokenInfo::new(name.into(), scope, get_token_digest(&token)) };
        self.update_map(|map| {
            map.clear_revoked_name(name);
            match map.tokens.iter().find(|existing| existing.name == name) {
                None => map.add_token(info.clone()),
                Some(existing) if *existing == info => {}
                Some(_) => return Err(format!("a token named {name:?} already exists")),
            }
            Ok(())
        })
        .await?;
        Ok(token)
    }

    /// Returns the tokens that are not revoked.
    pub async fn list_tokens(&self) -> Result<Vec<TokenInfo>, ClientError> {
        Ok(self.fetch_admin_map().await?.get_valid_tokens().cloned().collect())
    }

    /// Revokes the token named `name`, and waits until every shard has committed that. Repeat it
    /// after `Pending` or an error.
    pub async fn revoke_token(&self, name: &str) -> Result<Revocation, ClientError> {
        let mut is_found = false;
        let map = self.update_map(|map| {
            for token in
                map.tokens.iter_mut().filter(|token| token.name == name && !name.is_empty())
            {
                (is_found, token.is_revoked) = (true, true);
            }
            Ok(())
        });
        let map_version = map.await?.version;
        if !is_found {
            return Ok(Revocation::NotFound);
        }
        // This node stays connected even if the token was the client's own.
        let delegate = *self.router.subscribe_to_leader(CLUSTER_MAP_SHARD).borrow();
        let client = &self.without_caller();
        let delegation = &Delegation::new(client);
        let confirm_shard = |shard| async move {
            let query = Query::CommitTokens { shard, map_version };
            let result = match (delegation.run_query(query).await, delegate) {
                (Err(ClientError::Request(RequestError::Unauthorized)), Some(node)) => {
                    client.request_node(node, Request::Delegate(query)).await
                }
                (result, _) => result,
            };
            (result != Ok(Response::TokensCommitted)).then_some(shard)
        };
        let results = join_all((0..self.get_shard_count()).map(confirm_shard)).await;
        let pending_shards = Vec::from_iter(results.into_iter().flatten());
        if !pending_shards.is_empty() {
            return Ok(Revocation::Pending(pending_shards));
        }
        let forget_name = |map: &mut ClusterMap| {
            map.clear_revoked_name(name);
            Ok(())
        };
        // The name only lets a pending revocation be repeated, so a failure leaves no harm.
        let _ = client.update_map(forget_name).await;
        Ok(Revocation::Complete)
    }
}
