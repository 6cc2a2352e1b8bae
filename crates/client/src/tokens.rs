//! Bearer tokens. The cluster stores only their digests.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{
    AccountId, CLUSTER_MAP_SHARD, ClusterMap, NodeId, Query, Request, RequestError, Response,
    Scope, ShardId, TokenInfo, UnknownReason,
};
use futures::future::join_all;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, timeout_at};

use crate::backoff::Backoff;
use crate::cluster::Reversibility;
use crate::delegation::Delegation;
use crate::{Client, ClientError};

const TOKEN_NAME_BYTES_MAX: usize = 64;

/// The longest delay before a node is asked again whether it has stored a revocation.
const CONFIRMATION_DELAY_MAX: Duration = Duration::from_millis(250);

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
    /// No token has the name, and no creation that was sent before can still add one.
    NotFound,
    /// Shard 0 did not answer, so nothing was sent and the token stays valid. Repeat the call.
    NotRecorded,
    /// Every shard has committed it, and refuses the token. So does every member node, if the scope
    /// is `admin` or `metrics`.
    Complete,
    /// It is recorded, but not confirmed by all. Each shard commits it by itself once it has a leader,
    /// and each node stores it once it is connected.
    Pending { shards: Vec<ShardId>, nodes: Vec<NodeId> },
}

impl Client {
    /// Fails unless one of the first three `shards` accepts the token now, or there is none. For data
    /// that a node has read with its own identity, since its map may lack a revocation.
    pub async fn confirm_token(
        &self,
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Result<(), ClientError> {
        let request =
            || bursa_protocol::ops::history::GetFeedHead { known_event_count: 0, wait_ms: 0 };
        let calls = shards.into_iter().take(3).map(|shard| Box::pin(self.call(shard, request())));
        let calls = Vec::from_iter(calls);
        match calls.is_empty() {
            true => Ok(()),
            false => futures::future::select_ok(calls).await.map(drop),
        }
    }

    /// Creates a token and returns its text, which cannot be read again. Fails if `name` is taken.
    pub async fn create_token(&self, name: &str, scope: Scope) -> Result<String, ClientError> {
        self.create_token_at_version(name, scope, None, None).await
    }

    /// Like [`Self::create_token`], for a token that may debit, read or mint to only `accounts`.
    pub async fn create_account_token(
        &self,
        name: &str,
        scope: Scope,
        accounts: Vec<AccountId>,
    ) -> Result<String, ClientError> {
        self.create_token_at_version(name, scope, Some(accounts), None).await
    }

    /// The general form of the two calls above. With `map_version`, it adds the token only to that
    /// version of the cluster map, and otherwise fails with `VersionConflict`.
    pub async fn create_token_at_version(
        &self,
        name: &str,
        scope: Scope,
        mut accounts: Option<Vec<AccountId>>,
        map_version: Option<u64>,
    ) -> Result<String, ClientError> {
        if let Some(accounts) = &mut accounts {
            accounts.sort_unstable();
            accounts.dedup();
            // An id that does not exist yet would later belong to somebody else.
            let found = self.get_accounts(accounts.clone()).await?;
            if let Some(index) = found.iter().position(Option::is_none) {
                let message = format!("account {} does not exist", accounts[index]);
                return Err(ClientError::from_invalid_argument(message));
            }
        }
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
        let (_guard, current) = self.begin_token_write(map_version).await?;
        let first_version = current.version;
        let mut is_superseded = false;
        let add_token = |map: &mut ClusterMap| {
            // An earlier attempt has added it. It may be revoked since.
            if map.tokens.iter().any(|existing| existing.digest == info.digest) {
                return Ok(());
            }
            is_superseded = map_version.is_some() && map.version != first_version;
            if is_superseded {
                return Ok(());
            }
            map.clear_revoked_name(name);
            if map.tokens.iter().any(|existing| existing.name == name) {
                return Err(format!("a token named {name:?} already exists"));
            }
            map.add_token(info.clone());
            Ok(())
        };
        self.commit_map_change(current, Reversibility::Irreversible, add_token).await?;
        if is_superseded {
            return Err(RequestError::VersionConflict.into());
        }
        Ok(token)
    }

    /// Returns the tokens that are not revoked.
    pub async fn list_tokens(&self) -> Result<Vec<TokenInfo>, ClientError> {
        Ok(self.fetch_admin_map().await?.get_valid_tokens().cloned().collect())
    }

    /// Revokes the token named `name`, and waits until that is [`Revocation::Complete`]. Repeat it
    /// after `NotRecorded`, `Pending` or an error.
    pub async fn revoke_token(&self, name: &str) -> Result<Revocation, ClientError> {
        self.revoke_token_at_version(name, None).await
    }

    /// Like [`Self::revoke_token`]. With `map_version`, it fails with `VersionConflict` unless the
    /// cluster map has that version, so it cannot revoke a later token of the same name.
    pub async fn revoke_token_at_version(
        &self,
        name: &str,
        map_version: Option<u64>,
    ) -> Result<Revocation, ClientError> {
        let (guard, current) = match self.begin_token_write(map_version).await {
            Err(ClientError::Timeout { .. }) => return Ok(Revocation::NotRecorded),
            result => result?,
        };
        // A repetition must not take the name for that of a newer token.
        let mut named_tokens = Vec::new();
        let map = self.commit_map_change(current, Reversibility::Irreversible, |map| {
            if named_tokens.is_empty() && !name.is_empty() {
                named_tokens.extend(map.tokens.iter().filter(|token| token.name == name).cloned());
            }
            for token in &mut map.tokens {
                token.is_revoked |= named_tokens.iter().any(|named| named.digest == token.digest);
            }
            Ok(())
        });
        let map = map.await?;
        drop(guard);
        if named_tokens.is_empty() {
            return Ok(Revocation::NotFound);
        }
        let client = &self.without_caller();
        for token in &named_tokens {
            let revocation = client.confirm_revocation(token, &map).await;
            if revocation != Revocation::Complete {
                return Ok(revocation);
            }
        }
        let forget_name = |map: &mut ClusterMap| {
            map.clear_revoked_name(name);
            Ok(())
        };
        // The name only lets a pending revocation be repeated, so a failure leaves no harm.
        if let Ok((_guard, current)) = client.begin_token_write(None).await {
            let _ = client.commit_map_change(current, Reversibility::Reversible, forget_name).await;
        }
        Ok(Revocation::Complete)
    }

    /// `map` is the first that revokes `token`, or a later one.
    async fn confirm_revocation(&self, token: &TokenInfo, map: &ClusterMap) -> Revocation {
        // This node stays connected even if the token was the client's own.
        let delegate = *self.router.subscribe_to_leader(CLUSTER_MAP_SHARD).borrow();
        let (delegation, digest) = (&Delegation::new(self), token.digest);
        let is_confirmed = |query| async move {
            let result = match (delegation.run_query(query).await, delegate) {
                (Err(ClientError::Request(RequestError::Unauthorized)), Some(node)) => {
                    self.request_node(node, Request::Delegate(query)).await
                }
                (result, _) => result,
            };
            result == Ok(Response::RevocationConfirmed)
        };
        let shards = (0..self.get_shard_count()).map(|shard| async move {
            (!is_confirmed(Query::ShardRevocation { shard, digest }).await).then_some(shard)
        });
        // A node that is cut off refuses the other scopes once its lease has ended.
        let members = map.get_members().filter(|_| token.scope.is_exempt_from_lease());
        let deadline = self.get_deadline();
        let nodes = members.map(|(node, _)| async move {
            let confirmation = is_confirmed(Query::NodeRevocation { node, digest });
            (timeout_at(deadline, confirmation).await != Ok(true)).then_some(node)
        });
        let (shards, nodes) = tokio::join!(join_all(shards), join_all(nodes));
        let shards = Vec::from_iter(shards.into_iter().flatten());
        let nodes = Vec::from_iter(nodes.into_iter().flatten());
        match shards.is_empty() && nodes.is_empty() {
            true => Revocation::Complete,
            false => Revocation::Pending { shards, nodes },
        }
    }

    /// Asks `node` until it has stored the revocation, it refuses the client, or the timeout passes.
    pub(crate) async fn wait_for_revocation(
        &self,
        node: NodeId,
        digest: [u8; 32],
    ) -> Result<Response, ClientError> {
        let (deadline, mut backoff) = (self.get_deadline(), Backoff::new(CONFIRMATION_DELAY_MAX));
        loop {
            match self.request_node(node, Request::ConfirmRevocation { digest }).await {
                Err(error)
                    if error != ClientError::Request(RequestError::Unauthorized)
                        && Instant::now() < deadline =>
                {
                    sleep(backoff.take_delay()).await
                }
                result => return result,
            }
        }
    }

    /// Waits for the earlier token writes of this client and its clones, and then reads the map,
    /// which must have `expected_version`. One timeout covers both.
    ///
    /// Only one write per version of the map commits, so racing ones would starve at random.
    async fn begin_token_write(
        &self,
        expected_version: Option<u64>,
    ) -> Result<(MutexGuard<'_, ()>, Arc<ClusterMap>), ClientError> {
        let deadline = self.get_deadline();
        let guard = timeout_at(deadline, self.token_write_lock.lock()).await.map_err(|_| {
            ClientError::Timeout {
                shard: CLUSTER_MAP_SHARD,
                reason: UnknownReason::Timeout,
                refusal: None,
            }
        })?;
        let map = self.with_deadline(deadline).fetch_admin_map().await?;
        match expected_version.is_none_or(|version| version == map.version) {
            true => Ok((guard, map)),
            false => Err(RequestError::VersionConflict.into()),
        }
    }
}
