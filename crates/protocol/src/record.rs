//! A shard's history: one fixed-size record per state transition, in apply order.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, RejectReason, TransferId};

/// Fields that a kind does not use are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub kind: RecordKind,
    #[serde(with = "uuid::serde::compact")]
    pub id: TransferId,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub fee: Amount,
    /// The receipt's number in its pair, for `Debit` and `Credit`.
    pub sequence: u64,
}

const _: () = assert!(size_of::<Record>() == 64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecordKind {
    /// Debit and credit of a transfer within the shard.
    Local,
    /// Source half of a cross-shard transfer: `from` paid `amount + fee`.
    Debit,
    /// Destination half of a cross-shard transfer. Its `fee` is zero.
    Credit,
    /// Account `to` was created.
    AccountCreated,
    /// Account `from` was frozen.
    Frozen,
    /// Account `from` was unfrozen.
    Unfrozen,
    /// An operator resumed the halted pair from shard `from` to shard `to`.
    PairResumed,
    Rejected(RejectReason),
}

impl RecordKind {
    /// Indexed by stored code, so new kinds go at the end.
    const BY_CODE: [Self; 14] = [
        Self::Local,
        Self::Debit,
        Self::Credit,
        Self::AccountCreated,
        Self::Frozen,
        Self::Unfrozen,
        Self::PairResumed,
        Self::Rejected(RejectReason::Cancelled),
        Self::Rejected(RejectReason::IdConflict),
        Self::Rejected(RejectReason::InvalidAmount),
        Self::Rejected(RejectReason::SameAccount),
        Self::Rejected(RejectReason::UnknownAccount),
        Self::Rejected(RejectReason::AccountFrozen),
        Self::Rejected(RejectReason::InsufficientFunds),
    ];

    #[inline]
    pub const fn to_code(self) -> u64 {
        // Two matches compile without branches. One becomes a jump table that mixed kinds mispredict.
        let reason = if let Self::Rejected(reason) = self { reason as u64 } else { 0 };
        let base = match self {
            Self::Local => 0,
            Self::Debit => 1,
            Self::Credit => 2,
            Self::AccountCreated => 3,
            Self::Frozen => 4,
            Self::Unfrozen => 5,
            Self::PairResumed => 6,
            Self::Rejected(_) => 7,
        };
        base + reason
    }

    #[inline]
    pub fn from_code(code: u64) -> Option<Self> {
        Self::BY_CODE.get(usize::try_from(code).ok()?).copied()
    }

    /// Whether a record of this kind is the final outcome of the key `(from, id)`.
    #[inline]
    pub const fn settles_id(self) -> bool {
        matches!(self, Self::Local | Self::Debit | Self::Rejected(_))
    }
}

impl Record {
    /// Returns the account of this shard that the record takes `amount + fee` from.
    pub const fn get_debited_account(&self) -> Option<AccountId> {
        match self.kind {
            RecordKind::Local | RecordKind::Debit => Some(self.from),
            _ => None,
        }
    }

    /// Returns the account of this shard that the record adds `amount` to.
    pub const fn get_credited_account(&self) -> Option<AccountId> {
        match self.kind {
            RecordKind::Local | RecordKind::Credit => Some(self.to),
            _ => None,
        }
    }
}

/// When a log entry's records were applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    pub height: u64,
    /// The leader's wall clock, which is informative and need not be monotonic.
    pub unix_ms: u64,
}

/// A record with its position in the shard's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub index: u64,
    pub stamp: Stamp,
    pub record: Record,
}

/// The position of a statement page. Carrying the balance spares the history from storing one
/// per record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementCursor {
    pub event_index: u64,
    /// The account's balance before the event at `event_index`.
    pub balance: Amount,
}

/// The events that changed one account's balance, oldest first. No events means caught up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementPage {
    pub opening_balance: Amount,
    pub events: Vec<Event>,
    /// Its `balance` is the closing balance of this page.
    pub next_cursor: StatementCursor,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kind_codes_round_trip() {
        for kind in RecordKind::BY_CODE {
            assert_eq!(RecordKind::from_code(kind.to_code()), Some(kind));
        }
        assert_eq!(RecordKind::from_code(RecordKind::BY_CODE.len() as u64), None);
    }
}
