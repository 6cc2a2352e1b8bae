//! Questions about past times. Each shard answers by the times of its own entries, which never go
//! back, so an answer is final once the shard has committed an entry at or after that time.

use serde::{Deserialize, Serialize};

use crate::Account;

/// The most accounts in an [`AccountPage`]. The shard's own thread copies them.
pub const ACCOUNT_PAGE_LENGTH_MAX: u32 = 4096;

/// The events at or after `from_unix_ms` and before `to_unix_ms`. An absent bound is open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub from_unix_ms: Option<u64>,
    pub to_unix_ms: Option<u64>,
}

/// The state of a shard just before a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PastState<T> {
    Final(T),
    /// The shard's latest entry, at `clock_unix_ms`, is before that time.
    NotReached {
        clock_unix_ms: u64,
    },
}

/// Some of a shard's accounts, at one position of its history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountPage {
    pub event_count: u64,
    /// In order of creation.
    pub accounts: Vec<Account>,
    /// The shard's fee account, and the issuer if it is on this shard.
    pub system_accounts: Vec<Account>,
    /// What the recovery account has paid on this shard.
    pub recovery_adjustment: i128,
}

impl Period {
    pub const ALL: Self = Self { from_unix_ms: None, to_unix_ms: None };

    pub fn validate(&self) -> Result<(), String> {
        match self.from_unix_ms.zip(self.to_unix_ms) {
            Some((from, to)) if to < from => {
                Err(format!("the period ends {} ms before it starts", from - to))
            }
            _ => Ok(()),
        }
    }
}
