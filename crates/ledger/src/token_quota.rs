//! The share that one token may take of the state that clients create.
//!
//! A shard stores the token of each open hold, and the token that last added to each payer's batches.
//! A token must leave free a part of what it has, both of the shard's room and of each node's.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use bursa_protocol::{ClusterVersion, RESERVED_SHARD_HOLD_COUNT};
use serde::{Deserialize, Serialize};

use crate::{Ledger, StateSize};

/// A node reports only its heaviest tokens. Any further one that is exhausted has little left to take.
const REPORTED_TOKENS_MAX: usize = 64;

/// A prefix of a token's digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenKey(NonZeroU64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Quota {
    Drafts,
    /// Above that of drafts, so that a token which has uploaded all that it may can commit it.
    Payroll,
    Holds,
}

/// The quotas that tokens have exhausted on a node.
pub type ExhaustedQuotas = BTreeSet<(TokenKey, Quota)>;

impl TokenKey {
    /// From this version on, a shard stores tokens with its state.
    pub const FIRST_VERSION: ClusterVersion = ClusterVersion(9);

    pub fn from_digest(digest: &[u8; 32]) -> Self {
        let prefix = digest.first_chunk().expect("a digest has more than 8 bytes");
        Self(NonZeroU64::MIN | u64::from_le_bytes(*prefix))
    }
}

impl Quota {
    /// Whether a token that has `used` bytes or holds gets no more while `free` of them are left.
    pub const fn is_exhausted(self, used: u64, free: u64) -> bool {
        match self {
            Self::Drafts => used / 3 >= free,
            Self::Payroll => used / 7 >= free,
            // The reserve is for a payer's first holds, so only a lighter token may use it.
            Self::Holds => {
                used / 7 >= free.saturating_sub(RESERVED_SHARD_HOLD_COUNT as u64)
                    && 2 * used >= free
            }
        }
    }

    const fn select_field(self, size: StateSize) -> u64 {
        match self {
            Self::Drafts | Self::Payroll => size.payroll_bytes,
            Self::Holds => size.hold_count,
        }
    }
}

/// Takes the [`Ledger::list_token_sizes`] of all replicas of a node, and what the node has `free`.
pub fn find_exhausted_quotas<'a>(
    sizes: impl Iterator<Item = &'a (TokenKey, StateSize)>,
    free: StateSize,
) -> ExhaustedQuotas {
    let mut totals = BTreeMap::<TokenKey, StateSize>::new();
    for &(token, size) in sizes {
        let total = totals.entry(token).or_default();
        *total = [*total, size].into_iter().sum();
    }
    let list_tokens = |quota: Quota| {
        let used = totals.iter().map(|(&token, &size)| (quota.select_field(size), token));
        let free = quota.select_field(free);
        let mut exhausted = Vec::from_iter(used.filter(|it| quota.is_exhausted(it.0, free)));
        exhausted.sort_unstable();
        exhausted.into_iter().rev().take(REPORTED_TOKENS_MAX).map(move |it| (it.1, quota))
    };
    [Quota::Drafts, Quota::Payroll, Quota::Holds].into_iter().flat_map(list_tokens).collect()
}

/// What each token has of one kind of state. It has no zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct TokenTotals(BTreeMap<TokenKey, u64>);

impl TokenTotals {
    pub fn get_total(&self, token: TokenKey) -> u64 {
        self.0.get(&token).copied().unwrap_or(0)
    }

    pub fn add_amount(&mut self, token: Option<TokenKey>, amount: u64) {
        if let Some(token) = token.filter(|_| amount > 0) {
            *self.0.entry(token).or_default() += amount;
        }
    }

    pub fn remove_amount(&mut self, token: Option<TokenKey>, amount: u64) {
        if let Some(token) = token {
            match self.get_total(token) - amount {
                0 => self.0.remove(&token),
                total => self.0.insert(token, total),
            };
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (TokenKey, u64)> {
        self.0.iter().map(|(&token, &total)| (token, total))
    }
}

impl Ledger {
    /// Returns the state that is charged to tokens. A token can occur twice.
    pub fn list_token_sizes(&self) -> Vec<(TokenKey, StateSize)> {
        let payroll = self.payroll.get_usage().get_token_totals().iter();
        let payroll = payroll
            .map(|(token, payroll_bytes)| (token, StateSize { payroll_bytes, hold_count: 0 }));
        let holds = self.holds.get_token_totals().iter();
        let holds =
            holds.map(|(token, hold_count)| (token, StateSize { payroll_bytes: 0, hold_count }));
        payroll.chain(holds).collect()
    }
}
