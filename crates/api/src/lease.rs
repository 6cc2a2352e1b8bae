//! Bounds how long a node that is cut off trusts its own copy of the tokens.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use bursa_protocol::{RequestError, TokenInfo};

const LEASE_DURATION: Duration = Duration::from_secs(10);

/// Guards what a node answers without a shard. Holds the time of the last renewal.
#[derive(Default)]
pub struct TokenLease(Mutex<Option<Instant>>);

impl TokenLease {
    /// Call it whenever the node is in contact with a shard, and so would learn of a revocation.
    pub fn renew_lease(&self) {
        *self.0.lock().expect("no holder of the lock panics") = Some(Instant::now());
    }

    /// The scopes that diagnose an outage are exempt: no lease can be renewed during one. Their
    /// revocation waits for every node instead.
    pub fn check_token(&self, token: &TokenInfo) -> Result<(), RequestError> {
        if token.scope.is_exempt_from_lease() { Ok(()) } else { self.check_lease() }
    }

    /// For a request that writes to a store or reveals history, which no scope exempts.
    pub fn check_lease(&self) -> Result<(), RequestError> {
        let renewed_at = *self.0.lock().expect("no holder of the lock panics");
        if renewed_at.is_some_and(|time| time.elapsed() < LEASE_DURATION) {
            return Ok(());
        }
        Err(RequestError::Unavailable(
            "the node is in contact with no shard, so it serves only admin and metrics tokens, \
             and only with its status"
                .into(),
        ))
    }
}
