//! Transfers as clients submit them, and their results.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount};

/// Chosen by the client and scoped to the payer. Version 7 (time-ordered) is the fast path.
pub type TransferId = uuid::Uuid;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transfer {
    #[serde(with = "uuid::serde::compact")]
    pub id: TransferId,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub max_fee: Amount,
}

/// The stage that a request waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    #[default]
    Saved,
    Credited,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TransferResult {
    /// The debit and its receipt are committed, and the credit will follow.
    Saved { fee: Amount, sequence: u64, replayed: bool },
    /// The credit is committed. A local transfer has no `sequence`.
    Credited { fee: Amount, sequence: Option<u64>, replayed: bool },
    /// No attempt with this id and these fields will ever move money.
    Rejected { reason: RejectReason, replayed: bool },
    /// This attempt saved nothing.
    RetryLater { reason: RetryReason, current_fee: Amount, retry_after_ms: u32 },
    /// This attempt may or may not have been saved.
    Unknown { reason: UnknownReason },
}

/// What has taken an id that an account pays under.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdOwner {
    /// The id's records are scoped to this payer.
    Payer(AccountId),
    Payroll(UnpaidRow),
}

/// A row that an unfinished run of a payroll will pay or reject.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnpaidRow {
    pub batch_name: String,
    pub is_scheduled: bool,
}

impl std::fmt::Display for UnpaidRow {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let state = if self.is_scheduled { "scheduled" } else { "running" };
        let name = &self.batch_name;
        write!(formatter, "a row that is still to be paid by the {state} payroll {name:?}")
    }
}

/// A transaction has the sum of its payments' fees and the first of their sequences, and is credited
/// once every payment is.
pub fn combine_results(
    payments: impl Iterator<Item = TransferResult>,
    replayed: bool,
) -> TransferResult {
    let (mut total_fee, mut first_sequence, mut is_credited) = (0, None, true);
    for result in payments {
        is_credited &= !matches!(result, TransferResult::Saved { .. });
        if let TransferResult::Credited { fee, sequence, .. } = result.into_credited() {
            (total_fee, first_sequence) = (total_fee + fee, first_sequence.or(sequence));
        }
    }
    match first_sequence.filter(|_| !is_credited) {
        Some(sequence) => TransferResult::Saved { fee: total_fee, sequence, replayed },
        None => TransferResult::Credited { fee: total_fee, sequence: first_sequence, replayed },
    }
}

impl TransferResult {
    /// Returns the result that follows `Saved` once its credit is committed. Others are unchanged.
    #[inline]
    pub const fn into_credited(self) -> Self {
        match self {
            Self::Saved { fee, sequence, replayed } => {
                Self::Credited { fee, sequence: Some(sequence), replayed }
            }
            _ => self,
        }
    }

    pub const fn get_status_name(&self) -> &'static str {
        match self {
            Self::Saved { .. } => "saved",
            Self::Credited { .. } => "credited",
            Self::Rejected { .. } => "rejected",
            Self::RetryLater { .. } => "retry_later",
            Self::Unknown { .. } => "unknown",
        }
    }

    pub const fn get_reason_name(&self) -> Option<&'static str> {
        match self {
            Self::Saved { .. } | Self::Credited { .. } => None,
            Self::Rejected { reason, .. } => Some(reason.get_name()),
            Self::RetryLater { reason, .. } => Some(reason.get_name()),
            Self::Unknown { reason } => Some(reason.get_name()),
        }
    }
}

/// Why a transfer was rejected, in order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RejectReason {
    Cancelled,
    /// The id was used with other fields than `max_fee`. Never recorded: the first record stands.
    IdConflict,
    /// The amount is zero or above `SUPPLY_MAX`.
    InvalidAmount,
    SameAccount,
    UnknownAccount,
    /// The payee of a refund has paid its payer nothing under `refund_of`.
    UnknownOriginal,
    /// The payer or the payee is closing or closed.
    AccountClosed,
    /// The refunds of one transfer would total more than it.
    RefundExceedsOriginal,
    AccountFrozen,
    InsufficientFunds,
    /// Only for a payroll row, and never recorded: its batch has already paid the payee.
    PayeeAlreadyPaid,
    /// Only for a payroll row, and never recorded: the shard lacks its batch's claims.
    BatchNotOpen,
    /// The payer has no hold with this id, and never will. Like the next four, it is never recorded.
    UnknownHold,
    HoldCaptured,
    HoldVoided,
    HoldExpired,
    AmountExceedsHold,
    /// The payer and the payee have different assets. It precedes `UnknownAccount` for the payee.
    AssetMismatch,
    /// The payers of a transaction are not one group and house accounts of its shard.
    PayersNotColocated,
    /// The debit or the hold would exceed a spending limit of its payer.
    LimitExceeded,
}

impl RejectReason {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Cancelled => "cancelled",
            Self::IdConflict => "id_conflict",
            Self::InvalidAmount => "invalid_amount",
            Self::SameAccount => "same_account",
            Self::UnknownAccount => "unknown_account",
            Self::UnknownOriginal => "unknown_original",
            Self::RefundExceedsOriginal => "refund_exceeds_original",
            Self::AccountClosed => "account_closed",
            Self::AccountFrozen => "account_frozen",
            Self::InsufficientFunds => "insufficient_funds",
            Self::PayeeAlreadyPaid => "payee_already_paid",
            Self::BatchNotOpen => "batch_not_open",
            Self::UnknownHold => "unknown_hold",
            Self::HoldCaptured => "hold_captured",
            Self::HoldVoided => "hold_voided",
            Self::HoldExpired => "hold_expired",
            Self::AmountExceedsHold => "amount_exceeds_hold",
            Self::AssetMismatch => "asset_mismatch",
            Self::PayersNotColocated => "payers_not_colocated",
            Self::LimitExceeded => "limit_exceeded",
        }
    }

    /// Whether the rejection leaves a record, which settles the transfer's id.
    pub const fn is_recorded(self) -> bool {
        !matches!(
            self,
            Self::IdConflict
                | Self::PayeeAlreadyPaid
                | Self::BatchNotOpen
                | Self::UnknownHold
                | Self::HoldCaptured
                | Self::HoldVoided
                | Self::HoldExpired
                | Self::AmountExceedsHold
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RetryReason {
    FeeTooLow,
    Congested,
    DestinationUnavailable,
    DiskFull,
    /// Only for a new hold: its payer or its shard has the most open holds that are allowed.
    TooManyHolds,
    /// Only for a capture, which can succeed once its payer is unfrozen.
    AccountFrozen,
}

impl RetryReason {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::FeeTooLow => "fee_too_low",
            Self::Congested => "congested",
            Self::DestinationUnavailable => "destination_unavailable",
            Self::DiskFull => "disk_full",
            Self::TooManyHolds => "too_many_holds",
            Self::AccountFrozen => "account_frozen",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnknownReason {
    Timeout,
    NoLeader,
    Overloaded,
    /// Only in a lookup: the id is that of a hold, which may yet be captured.
    HoldOpen,
    /// A recovery has restored only some legs. A resend pays the others, once it can.
    Incomplete,
    /// Only from a client: a request was refused after another of the call may have taken effect.
    Refused,
    /// Only from a client: the shard was refusing requests, as one that a recovery has closed does.
    ShardUnavailable,
}

impl UnknownReason {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Timeout => "timeout",
            Self::NoLeader => "no_leader",
            Self::Overloaded => "overloaded",
            Self::HoldOpen => "hold_open",
            Self::Incomplete => "incomplete",
            Self::Refused => "refused",
            Self::ShardUnavailable => "shard_unavailable",
        }
    }
}
