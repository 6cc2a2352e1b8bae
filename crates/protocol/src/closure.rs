//! Closing an account, and sweeping its balance to another.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, ShardId};

/// The most accounts that one shard is closing at a time.
pub const CLOSING_ACCOUNTS_MAX: usize = 65_536;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountStatus {
    #[default]
    Open,
    /// It cannot pay, and the shards that have committed its closure refuse it as a payee.
    Closing,
    /// Every shard refuses it, and its balance is zero for ever.
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseRequest {
    pub account: AccountId,
    pub sweep_to: AccountId,
    /// Needs the `admin` scope. It also allows the closure of an account that has a spending limit.
    pub may_sweep_frozen: bool,
}

/// The progress of an account's closure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closure {
    pub account: AccountId,
    /// Never `Open`.
    pub status: AccountStatus,
    pub sweep_to: AccountId,
    /// The total of the sweeps to `sweep_to` so far.
    pub swept: Amount,
    /// Includes `held`.
    pub balance: Amount,
    pub held: Amount,
    /// The shards that have not confirmed yet that they refuse the account, and that their earlier
    /// receipts are credited.
    pub pending_shards: Vec<ShardId>,
    pub blocked_by: Option<SweepBlocker>,
}

/// From this version on, a spending limit blocks a sweep, and a restored seizure is no sweep.
pub const CLOSING_RULES_VERSION: crate::ClusterVersion = crate::ClusterVersion(9);

/// Why a balance cannot be swept until someone acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SweepBlocker {
    /// Unfreeze the account.
    AccountFrozen,
    /// Repeat the request with another `sweep_to`.
    SweepTargetClosed,
    /// Remove the spending limit that the account got after its closure began.
    AccountLimited,
    /// A recovery may have lost a capture or a seizure of these funds. Resend those, and then release
    /// payroll.
    AwaitingResend,
}

/// The closures of a shard that are blocked by [`SweepBlocker::AwaitingResend`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PausedClosures {
    /// The shard's number of recoveries.
    pub recovery_count: u32,
    /// Each account with its sweep target.
    pub closures: Vec<(AccountId, AccountId)>,
}

/// The request has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CloseError {
    #[error("account {0} is frozen, so only an admin token may close it")]
    AccountFrozen(AccountId),
    #[error("the sweep target, account {0}, does not exist")]
    SweepTargetUnknown(AccountId),
    #[error("the sweep target, account {0}, is closing or closed")]
    SweepTargetClosed(AccountId),
    #[error("the closure of account {account} already has account {sweep_to} as its sweep target")]
    SweepTargetConflict { account: AccountId, sweep_to: AccountId },
    #[error("the shard is closing {CLOSING_ACCOUNTS_MAX} accounts already; retry later")]
    TooManyClosures,
    #[error("account {0} has a spending limit, so only an admin token may close it")]
    AccountLimited(AccountId),
}

impl AccountStatus {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Closing => "closing",
            Self::Closed => "closed",
        }
    }
}

impl SweepBlocker {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::AccountFrozen => "account_frozen",
            Self::SweepTargetClosed => "sweep_target_closed",
            Self::AccountLimited => "account_limited",
            Self::AwaitingResend => "awaiting_resend",
        }
    }
}
