//! A shard's history: one fixed-size record per state transition, in apply order.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, AssetId, Details, HoldState, RejectReason, ShardId, TransferId, get_asset,
    get_asset_fee_account,
};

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

// Without its own byte the tag shares one with the reason, and every test of a kind decodes it.
#[repr(u8)]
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
    /// The halted pair from shard `from` to shard `to` continues at `sequence`.
    PairResumed,
    Rejected(RejectReason),
    /// The recovery account paid `amount` to `to`, which could not fund the restored debit `id`.
    Shortfall,
    /// The shard has reconciled with every peer after a recovery, and serves clients again.
    Recovered,
    /// The hold `id`, of `amount` for `to`, entered this state. A capture's payment is the next record.
    Hold(HoldState),
    /// Account `from` is closing, and its balance goes to `to`. A repeated request can change `to`.
    AccountClosing,
    /// The closure of account `from`, whose balance went to `to`, is complete.
    AccountClosed,
    /// Account `from` returned `amount` of its shortfalls to the recovery account.
    Repayment,
    /// The transaction `id` of `first_payer` has named `from` as a source, which has paid nothing.
    /// That account cannot use the id again.
    IdReserved,
}

/// Defines both directions of the mapping from one table, whose codes must be consecutive.
macro_rules! define_kind_codes {
    ($($code:literal => $kind:ident $(($value:ident))?,)+) => {
        impl RecordKind {
            const BY_CODE: &[Self] = {
                use {HoldState::*, RejectReason::*};
                &[$(Self::$kind $(($value))?),+]
            };

            #[cold]
            #[inline(never)]
            const fn find_code(self) -> u64 {
                use {HoldState::*, RejectReason::*};
                match self {
                    $(Self::$kind $(($value))? => $code),+
                }
            }
        }
    };
}

// The codes are stored, so they never change.
define_kind_codes! {
    0 => Local,
    1 => Debit,
    2 => Credit,
    3 => AccountCreated,
    4 => Frozen,
    5 => Unfrozen,
    6 => PairResumed,
    7 => Rejected(Cancelled),
    8 => Rejected(IdConflict),
    9 => Rejected(InvalidAmount),
    10 => Rejected(SameAccount),
    11 => Rejected(UnknownAccount),
    12 => Rejected(AccountFrozen),
    13 => Rejected(InsufficientFunds),
    14 => Shortfall,
    15 => Recovered,
    16 => Rejected(PayeeAlreadyPaid),
    17 => Rejected(BatchNotOpen),
    18 => Rejected(UnknownOriginal),
    19 => Rejected(RefundExceedsOriginal),
    20 => Hold(Held),
    21 => Hold(Captured),
    22 => Hold(Voided),
    23 => Hold(Expired),
    24 => Rejected(UnknownHold),
    25 => Rejected(HoldCaptured),
    26 => Rejected(HoldVoided),
    27 => Rejected(HoldExpired),
    28 => Rejected(AmountExceedsHold),
    29 => AccountClosing,
    30 => AccountClosed,
    31 => Rejected(AccountClosed),
    32 => Repayment,
    33 => Rejected(AssetMismatch),
    34 => Rejected(PayersNotColocated),
    35 => Rejected(LimitExceeded),
    36 => IdReserved,
}

impl RecordKind {
    /// The full match compiles to an indirect jump, which a mix of the usual kinds mispredicts.
    #[inline]
    pub const fn to_code(self) -> u64 {
        match self {
            Self::Local | Self::Debit | Self::Credit => {
                matches!(self, Self::Debit) as u64 + 2 * matches!(self, Self::Credit) as u64
            }
            _ => self.find_code(),
        }
    }

    #[inline]
    pub fn from_code(code: u64) -> Option<Self> {
        Self::BY_CODE.get(usize::try_from(code).ok()?).copied()
    }

    /// Whether a record of this kind lowers the balance of `from`.
    #[inline]
    pub const fn has_debit_posting(self) -> bool {
        // One pattern would compile to a branch.
        self.debits_payer() | matches!(self, Self::Repayment)
    }

    /// Whether a record of this kind is the debit of a transfer.
    #[inline]
    pub const fn debits_payer(self) -> bool {
        matches!(self, Self::Local | Self::Debit)
    }

    /// Whether a record of this kind raises the balance of `to`.
    #[inline]
    pub const fn credits_payee(self) -> bool {
        // One pattern would compile to a branch.
        matches!(self, Self::Local | Self::Credit) | matches!(self, Self::Shortfall)
    }

    /// Whether a record of this kind uses up the key `(from, id)`, and is found by it.
    #[inline]
    pub const fn settles_id(self) -> bool {
        // One pattern would compile to a branch.
        self.debits_payer() | matches!(self, Self::Rejected(_)) | self.is_hold()
    }

    /// Whether a record of this kind keeps other requests of `from` from using its id.
    #[inline]
    pub const fn uses_id(self) -> bool {
        self.settles_id() | matches!(self, Self::IdReserved)
    }

    #[inline]
    pub const fn is_hold(self) -> bool {
        matches!(self, Self::Hold(_))
    }
}

/// The change that a record makes to one balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub kind: PostingKind,
    pub account: AccountId,
    pub amount: Amount,
    /// Zero except for a debit.
    pub fee: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PostingKind {
    /// Subtracts `amount + fee`.
    Debit,
    /// Adds `amount`.
    Credit,
    /// Adds `amount` to a shard's fee account for the payer's asset.
    Fee,
}

impl Posting {
    /// Returns the balance after the posting. Wraps, because a client's cursor can hold any `balance`.
    pub const fn apply_to(&self, balance: Amount) -> Amount {
        match self.kind {
            PostingKind::Debit => balance.wrapping_sub(self.amount.wrapping_add(self.fee)),
            PostingKind::Credit | PostingKind::Fee => balance.wrapping_add(self.amount),
        }
    }

    /// Returns the balance before the posting.
    pub const fn revert_from(&self, balance: Amount) -> Amount {
        balance.wrapping_sub(self.apply_to(0))
    }
}

impl Record {
    /// Whether the record refuses its id. A later record of that id takes precedence: it is a debit
    /// that the shard had lost when it refused, and that a recovery has restored.
    #[inline]
    pub const fn is_rejection(&self) -> bool {
        matches!(self.kind, RecordKind::Rejected(_))
    }

    /// Returns the asset of `amount` and `fee`, or that of the new account.
    pub const fn get_asset(&self) -> AssetId {
        get_asset(if matches!(self.kind, RecordKind::AccountCreated) { self.to } else { self.from })
    }

    /// Returns what the record adds to the audit's `recovery_adjustment`.
    pub const fn get_recovery_adjustment(&self) -> i128 {
        match self.kind {
            RecordKind::Shortfall => self.amount as i128,
            RecordKind::Repayment => -(self.amount as i128),
            _ => 0,
        }
    }

    /// Returns a record without an id or an amount.
    pub const fn new(kind: RecordKind, from: AccountId, to: AccountId) -> Self {
        Self { kind, id: TransferId::nil(), from, to, amount: 0, fee: 0, sequence: 0 }
    }

    /// Returns the effect on balances of a record of `shard`. An array, so that a loop over records
    /// need not branch on their unpredictable kinds.
    #[inline(always)]
    pub fn get_postings(&self, shard: ShardId) -> [Option<Posting>; 3] {
        let Self { kind, from, to, amount, fee, .. } = *self;
        let (is_debit, is_credit) = (kind.has_debit_posting(), kind.credits_payee());
        let create_posting = |kind, account, amount, fee| Posting { kind, account, amount, fee };
        let create_fee_posting = || {
            create_posting(PostingKind::Fee, get_asset_fee_account(get_asset(from), shard), fee, 0)
        };
        [
            is_debit.then_some(create_posting(PostingKind::Debit, from, amount, fee)),
            is_credit.then_some(create_posting(PostingKind::Credit, to, amount, 0)),
            (is_debit & (fee > 0)).then(create_fee_posting),
        ]
    }

    /// Returns the postings of a record of `shard` that change the balance of `account`.
    pub fn get_account_postings(
        &self,
        shard: ShardId,
        account: AccountId,
    ) -> impl Iterator<Item = Posting> + use<> {
        let postings = self.get_postings(shard).into_iter().flatten();
        postings.filter(move |posting| posting.account == account)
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
    pub details: Details,
}

/// Identifies an event. `value` is invertible, so it is as confidential as the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventChecksum {
    pub stamp: Stamp,
    pub value: u64,
}

impl Event {
    /// The event's time and id distinguish it from those of other clusters and rewound histories.
    pub fn get_checksum(&self) -> EventChecksum {
        let (Stamp { height, unix_ms }, Record { id, from, to, amount, .. }) =
            (self.stamp, self.record);
        let (id_high, id_low) = id.as_u64_pair();
        let values = [height, unix_ms, id_high, id_low, from, to, amount];
        let value = crc32fast::hash(values.map(u64::to_le_bytes).as_flattened()).into();
        EventChecksum { stamp: self.stamp, value }
    }
}

/// The position of a statement page. Carrying the balance spares the history from storing one
/// per record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementCursor {
    pub event_index: u64,
    /// The account's balance before the event at `event_index`.
    pub balance: Amount,
}

/// The direction in which a reader pages through a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub enum StatementOrder {
    #[default]
    #[serde(rename = "asc")]
    OldestFirst,
    #[serde(rename = "desc")]
    NewestFirst,
}

/// The events that changed one account's balance, oldest first. No events means caught up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementPage {
    pub opening_balance: Amount,
    #[serde(with = "crate::column_list::events")]
    pub events: Vec<Event>,
    /// Its `balance` is the closing balance of this page.
    pub next_cursor: StatementCursor,
}

/// A page with the stamps that identify its history. One read returns all three, so no recovery
/// can come between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnchoredStatement {
    /// Of the shard's event before the request's `cursor`, if there is one.
    pub start_stamp: Option<Stamp>,
    /// Absent for an unknown account, and for a `cursor` past the end of the history.
    pub page: Option<StatementPage>,
    /// Of the shard's event before the page's `next_cursor`, if there is one.
    pub end_stamp: Option<Stamp>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kind_codes_round_trip() {
        for &kind in RecordKind::BY_CODE {
            assert_eq!(RecordKind::from_code(kind.to_code()), Some(kind));
        }
        assert_eq!(RecordKind::from_code(RecordKind::BY_CODE.len() as u64), None);
    }
}
