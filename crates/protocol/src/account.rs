//! Account ids and their mapping to shards.

use serde::{Deserialize, Serialize};

use crate::asset::SYSTEM_ACCOUNT_STRIDE;
use crate::{
    AccountGroup, AccountStatus, Amount, AssetId, FIRST_ASSET, SHARD_COUNT_MAX, ShardId, get_asset,
};

/// An id assigned by the ledger, or that of a system account. A shard assigns consecutive ids,
/// except that a recovery skips ahead.
pub type AccountId = u64;

/// The cap on supply, which makes overflow of a credit impossible.
pub const SUPPLY_MAX: Amount = i64::MAX as Amount;

pub const EXTERNAL_ID_BYTES_MAX: usize = 128;

/// The system account on shard 0 that holds `SUPPLY_MAX - supply`. A mint is a transfer from it
/// and a burn is a transfer to it, so both get the guarantees of an ordinary transfer. This is the
/// first asset's; see [`get_issuer_account`].
pub const ISSUER_ACCOUNT: AccountId = 0xFFFF_0000_0000_0000;

/// The payer of `Shortfall` records, and the payee of `Repayment` records. No transfer can pay it, and
/// no shard stores it: its balance is `SUPPLY_MAX` less the audit's `recovery_adjustment`.
pub const RECOVERY_ACCOUNT: AccountId = ISSUER_ACCOUNT - 1;

pub const fn get_issuer_account(asset: AssetId) -> AccountId {
    ISSUER_ACCOUNT + asset as u64 * SYSTEM_ACCOUNT_STRIDE
}

pub const fn get_recovery_account(asset: AssetId) -> AccountId {
    get_issuer_account(asset) - 1
}

/// Returns the system account that holds the congestion fees that `shard` collects in `asset`.
pub const fn get_asset_fee_account(asset: AssetId, shard: ShardId) -> AccountId {
    get_issuer_account(asset) + 1 + shard as u64
}

/// Returns the fee account of `shard` for the first asset.
pub const fn get_fee_account(shard: ShardId) -> AccountId {
    get_asset_fee_account(FIRST_ASSET, shard)
}

pub const fn is_issuer_account(account: AccountId) -> bool {
    account == get_issuer_account(get_asset(account))
}

pub const fn is_recovery_account(account: AccountId) -> bool {
    account == get_recovery_account(get_asset(account))
}

/// Whether `account` is the issuer or a fee account of any asset.
#[inline]
pub const fn is_system_account(account: AccountId) -> bool {
    account >= ISSUER_ACCOUNT && get_system_offset(account).is_some()
}

/// Returns 0 for an issuer, and the shard plus 1 for a fee account.
#[cold]
const fn get_system_offset(account: AccountId) -> Option<u64> {
    let offset = account.wrapping_sub(get_issuer_account(get_asset(account)));
    if offset <= SHARD_COUNT_MAX as u64 { Some(offset) } else { None }
}

/// Returns the shard that owns `account`, whether or not the account exists.
#[inline]
pub const fn get_shard(account: AccountId, shard_count: u32) -> ShardId {
    if account >= ISSUER_ACCOUNT
        && let Some(offset) = get_system_offset(account)
    {
        return offset.saturating_sub(1) as ShardId % shard_count;
    }
    split_account(account, shard_count).1
}

/// Returns the index of an ordinary account within its shard, and that shard.
#[inline]
pub const fn split_account(account: AccountId, shard_count: u32) -> (u64, ShardId) {
    let divisor = shard_count as u64;
    // A transfer needs about 20 of these over its replicas, so the usual case avoids dividing.
    if divisor & (divisor - 1) == 0 {
        (account >> divisor.trailing_zeros(), (account & (divisor - 1)) as ShardId)
    } else {
        (account / divisor, (account % divisor) as ShardId)
    }
}

/// Returns the shard that owns the account created with `external_id`.
///
/// The hash (64-bit FNV-1a, folded) is part of the data format and must never change.
pub fn get_external_id_shard(external_id: &str, shard_count: u32) -> ShardId {
    let hash = external_id.bytes().fold(0xCBF2_9CE4_8422_2325_u64, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01B3)
    });
    ((hash ^ (hash >> 32)) % u64::from(shard_count)) as ShardId
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub id: AccountId,
    /// Includes `held`.
    pub balance: Amount,
    /// The sum of the account's open holds and payroll reservations.
    pub held: Amount,
    /// The shortfalls that the account has yet to return to the recovery account.
    pub debt: Amount,
    pub frozen: bool,
    /// Counts the account's freezes and unfreezes, also those that found it in that state.
    /// It jumps at each recovery of the shard.
    pub freeze_version: u64,
    pub status: AccountStatus,
    pub external_id: Option<String>,
    /// Absent if it is `external_id`. Encoded apart, since cluster version 7 lacks it.
    #[serde(skip)]
    pub group: Option<AccountGroup>,
    /// The shard's height when the account was read.
    pub height: u64,
}

impl Account {
    /// Returns what transfers, fees and new holds may spend.
    pub const fn get_available(&self) -> Amount {
        self.balance.saturating_sub(self.held).saturating_sub(self.debt)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreatedAccount {
    pub id: AccountId,
    /// The external id already had this account.
    pub replayed: bool,
    /// An external id stays with its account, also once that is closed.
    pub status: AccountStatus,
}

/// The form of an external id that a spreadsheet or an editor shortens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum IdPadding {
    /// Such as `00123` or `+4412`, which a spreadsheet reads as a number and saves without its prefix.
    Number { has_plus: bool, digit_count: u8 },
    /// The bytes of [padding](is_padding) around an id that has any.
    Whitespace { leading_bytes: u8, trailing_bytes: u8 },
}

/// Whether `character` is trimmed from the ends of a file's cell.
pub const fn is_padding(character: char) -> bool {
    character.is_whitespace() || matches!(character, '\u{200B}' | '\u{FEFF}' | '\u{1A}')
}

/// Returns the bytes of padding at the start and at the end of `text`.
pub fn count_padding_bytes(text: &str) -> (usize, usize) {
    let rest = text.trim_start_matches(is_padding);
    (text.len() - rest.len(), rest.len() - rest.trim_end_matches(is_padding).len())
}

impl IdPadding {
    pub fn from_external_id(external_id: &str) -> Option<Self> {
        let (leading_bytes, trailing_bytes) = count_padding_bytes(external_id);
        if leading_bytes + trailing_bytes > 0 {
            return Some(Self::Whitespace {
                leading_bytes: leading_bytes.try_into().ok()?,
                trailing_bytes: trailing_bytes.try_into().ok()?,
            });
        }
        let digits = external_id.strip_prefix('+').unwrap_or(external_id);
        let (has_plus, digit_count) = (digits != external_id, digits.len().try_into().ok()?);
        let is_padded = has_plus || (digits.len() > 1 && digits.starts_with('0'));
        (is_padded && digits.bytes().all(|byte| byte.is_ascii_digit()))
            .then_some(Self::Number { has_plus, digit_count })
    }

    /// Returns the id of this form that a spreadsheet saves as `digits`.
    pub fn pad_number(self, digits: &str) -> Option<String> {
        let Self::Number { has_plus, digit_count } = self else { return None };
        let (sign, width) = (if has_plus { "+" } else { "" }, usize::from(digit_count));
        (digits.len() < width + sign.len()).then(|| format!("{sign}{digits:0>width$}"))
    }
}
