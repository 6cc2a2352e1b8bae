//! Finds a request's token, and refuses one only if that holds for the whole cluster.

use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, header};
use bursa_client::{Client, get_token_digest};
use bursa_protocol::ClusterMap;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Problem;

/// Covers an election of shard 0.
const MAP_READ_TIMEOUT: Duration = Duration::from_secs(3);

/// Anyone can cause a read of the map, so this limits their rate.
const MAP_READ_INTERVAL: Duration = Duration::from_millis(20);

pub struct Authenticator {
    client: Client,
    /// Locked during a read.
    last_read: Arc<Mutex<Option<MapRead>>>,
}

#[derive(Clone, Copy)]
struct MapRead {
    started_at: Instant,
    is_answered: bool,
}

impl Authenticator {
    /// `client` is the node's gateway, whose cluster map supplies the tokens.
    pub fn new(client: &Client) -> Self {
        Self { client: client.with_timeout(MAP_READ_TIMEOUT), last_read: Arc::default() }
    }

    /// Returns the digest of the token that the `Authorization` header presents, and a map in which
    /// it is valid.
    pub async fn authenticate(
        &self,
        headers: &HeaderMap,
    ) -> Result<([u8; 32], Arc<ClusterMap>), Problem> {
        let create_problem =
            |detail| Problem::for_field(StatusCode::UNAUTHORIZED, "Authorization", detail);
        let digest = read_token_digest(headers)
            .ok_or_else(|| create_problem("expected the header value `Bearer TOKEN`"))?;
        let is_listed = |map: &ClusterMap| map.tokens.iter().any(|token| token.digest == digest);
        let mut map = self.client.get_map();
        // A revocation is permanent, but a token that the map lacks may be newer than the map.
        if !is_listed(&map) {
            let is_current = Box::pin(self.refresh_map()).await;
            map = self.client.get_map();
            if !is_current && !is_listed(&map) {
                return Err(Problem::unavailable(
                    "the node does not know the token, and cannot reach shard 0 to verify it",
                ));
            }
        }
        match map.find_token(&digest) {
            Some(_) => Ok((digest, map)),
            None => Err(create_problem("the token is unknown or revoked")),
        }
    }

    /// Returns whether the cached map is now at least as new as shard 0's was at the call.
    /// Concurrent calls share a read.
    async fn refresh_map(&self) -> bool {
        let called_at = Instant::now();
        let mut last_read = Arc::clone(&self.last_read).lock_owned().await;
        if let Some(read) = last_read.filter(|read| read.started_at > called_at) {
            return read.is_answered;
        }
        let client = self.client.clone();
        // Others wait for this read, so it must outlast a caller that disconnects.
        let read = tokio::spawn(async move {
            if let Some(read) = *last_read {
                sleep_until(read.started_at + MAP_READ_INTERVAL).await;
            }
            let started_at = Instant::now();
            let is_answered = client.fetch_map().await.is_ok();
            *last_read = Some(MapRead { started_at, is_answered });
            is_answered
        });
        read.await.unwrap_or(false)
    }
}

pub(crate) fn read_token_digest(headers: &HeaderMap) -> Option<[u8; 32]> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| get_token_digest(token.trim_start()))
}
