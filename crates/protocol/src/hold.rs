//! Holds, which reserve a payer's funds for a later payment.
//!
//! A hold shares the id space of its payer's transfers. Its requests travel as [`Transfer`] rows and
//! its results as [`TransferResult`]s, so the same code batches, admits, deduplicates and resends them.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, DetailedTransfer, Event, Leg, Memo, Posting, PostingKind, Record,
    RecordKind, RejectReason, SUPPLY_MAX, Transfer, TransferDetails, TransferId, TransferResult,
    get_account_name,
};

/// 30 days.
pub const HOLD_LIFETIME_MS_MAX: u64 = 30 * 24 * 3600 * 1000;

/// Open holds are in memory and in every snapshot. One account cannot take all of a shard's.
pub const SHARD_HOLD_COUNT_MAX: usize = 1 << 20;
pub const ACCOUNT_HOLD_COUNT_MAX: usize = SHARD_HOLD_COUNT_MAX / 8;

/// A payer's first holds may use a reserve beyond [`SHARD_HOLD_COUNT_MAX`]. It has room for those of
/// all accounts that limited tokens can name, so they cannot block another payer.
pub const RESERVED_ACCOUNT_HOLD_COUNT: usize = 16;
pub const RESERVED_SHARD_HOLD_COUNT: usize =
    RESERVED_ACCOUNT_HOLD_COUNT * crate::TOKEN_ACCOUNT_COUNT_MAX;

/// A page is read on the core thread. A client asks for one more, which starts the next page.
pub const HOLD_PAGE_LENGTH_MAX: u32 = 1000;

/// The `amount` of a capture's row that pays the whole hold.
const WHOLE_AMOUNT: Amount = Amount::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    pub id: TransferId,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    /// From 1 to [`HOLD_LIFETIME_MS_MAX`]. It counts from the first attempt that is saved.
    pub expires_in_ms: u64,
}

/// Pays the payee of the hold `(from, id)`, and releases the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capture {
    pub id: TransferId,
    pub from: AccountId,
    /// `None` is the whole hold.
    pub amount: Option<Amount>,
    pub max_fee: Amount,
}

/// What the rows of a request do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HoldAction {
    /// A row is a [`Hold`], with its lifetime in `max_fee`.
    Create,
    /// A row is a [`Capture`], whose `to` is unused.
    Capture,
    /// A row has only `id` and `from`.
    Void,
}

/// A hold leaves `Held` once, and never returns to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HoldState {
    Held,
    Captured,
    Voided,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldResult {
    /// The hold was created. A resend may find it in a later `state`, which has no `expires_at_ms`.
    Held { state: HoldState, expires_at_ms: Option<u64>, replayed: bool },
    /// The hold was released without a payment.
    Voided { replayed: bool },
    /// `Rejected`, `RetryLater` or `Unknown`, as for a transfer, or the result of a capture.
    Other(TransferResult),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldStatus {
    pub to: AccountId,
    /// What was reserved.
    pub amount: Amount,
    pub state: HoldState,
    /// Unix time. Present while the state is `Held`.
    pub expires_at_ms: Option<u64>,
    /// The amount that a capture paid, and the current result of that payment.
    pub capture: Option<(Amount, TransferResult)>,
}

/// A hold with its memo, which its capture inherits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DetailedHold {
    pub id: TransferId,
    pub from: AccountId,
    pub status: HoldStatus,
    pub memo: Memo,
}

impl Hold {
    pub const fn to_row(self) -> Transfer {
        let Self { id, from, to, amount, expires_in_ms } = self;
        Transfer { id, from, to, amount, max_fee: expires_in_ms }
    }

    pub const fn from_row(Transfer { id, from, to, amount, max_fee }: Transfer) -> Self {
        Self { id, from, to, amount, expires_in_ms: max_fee }
    }
}

impl Capture {
    pub fn to_row(self) -> Transfer {
        let Self { id, from, amount, max_fee } = self;
        // Every amount above `SUPPLY_MAX` exceeds its hold alike.
        let amount = amount.map_or(WHOLE_AMOUNT, |amount| amount.min(SUPPLY_MAX + 1));
        Transfer { id, from, to: 0, amount, max_fee }
    }

    /// Returns the row of a capture that pays `legs`, all or none, in place of the hold's payee and
    /// of `amount`.
    pub fn to_detailed_row(self, legs: Vec<Leg>) -> DetailedTransfer {
        DetailedTransfer::from_legs(self.id, self.from, legs, self.max_fee)
            .unwrap_or_else(|| self.to_row().into())
    }

    pub fn from_row(Transfer { id, from, amount, max_fee, .. }: Transfer) -> Self {
        Self { id, from, amount: (amount != WHOLE_AMOUNT).then_some(amount), max_fee }
    }
}

pub const fn create_void_row(from: AccountId, id: TransferId) -> Transfer {
    Transfer { id, from, to: 0, amount: 0, max_fee: 0 }
}

impl HoldResult {
    /// A creation or a void is complete at once, like a local transfer. `fee` carries the state, and
    /// `sequence` the time.
    #[inline]
    pub const fn to_row_result(self) -> TransferResult {
        let (state, sequence, replayed) = match self {
            Self::Held { state, expires_at_ms, replayed } => (state, expires_at_ms, replayed),
            Self::Voided { replayed } => (HoldState::Voided, None, replayed),
            Self::Other(result) => return result,
        };
        TransferResult::Credited { fee: state as u64, sequence, replayed }
    }

    pub fn from_row_result(action: HoldAction, result: TransferResult) -> Self {
        let TransferResult::Credited { fee, sequence: expires_at_ms, replayed } = result else {
            return Self::Other(result);
        };
        match (action, HoldState::ALL.get(fee as usize)) {
            (HoldAction::Create, Some(&state)) => Self::Held { state, expires_at_ms, replayed },
            (HoldAction::Void, _) => Self::Voided { replayed },
            _ => Self::Other(result),
        }
    }

    pub const fn get_status_name(&self) -> &'static str {
        match self {
            Self::Held { .. } => "held",
            Self::Voided { .. } => "voided",
            Self::Other(result) => result.get_status_name(),
        }
    }
}

impl HoldState {
    pub const ALL: [Self; 4] = [Self::Held, Self::Captured, Self::Voided, Self::Expired];

    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Held => "held",
            Self::Captured => "captured",
            Self::Voided => "voided",
            Self::Expired => "expired",
        }
    }

    /// Returns the `kind` of the event that enters this state.
    pub const fn get_event_name(self) -> &'static str {
        match self {
            Self::Held => "hold_created",
            Self::Captured => "hold_captured",
            Self::Voided => "hold_voided",
            Self::Expired => "hold_expired",
        }
    }

    /// Returns why a hold in this state cannot end in another way, or `None` if it is open.
    pub const fn get_reject_reason(self) -> Option<RejectReason> {
        match self {
            Self::Held => None,
            Self::Captured => Some(RejectReason::HoldCaptured),
            Self::Voided => Some(RejectReason::HoldVoided),
            Self::Expired => Some(RejectReason::HoldExpired),
        }
    }
}

impl Record {
    /// Returns what a hold's record does to the available balance of its payer. The balance, which
    /// includes held funds, does not change.
    #[inline]
    pub fn get_hold_posting(&self) -> Option<Posting> {
        let kind = match self.kind {
            RecordKind::Hold(HoldState::Held) => PostingKind::Debit,
            RecordKind::Hold(_) => PostingKind::Credit,
            _ => return None,
        };
        Some(Posting { kind, account: self.from, amount: self.amount, fee: 0 })
    }
}

/// Returns the part of one id's `events`, oldest first, that has its outcome: from its first payment
/// on, or else the last event of its hold.
pub fn get_outcome_events(events: &[Event]) -> &[Event] {
    let start = events.iter().position(|event| !event.record.kind.is_hold());
    &events[start.unwrap_or(events.len().saturating_sub(1))..]
}

/// Checks that `details` can be those of a transfer, or with an `action` of the row of a hold.
pub fn validate_details(
    action: Option<HoldAction>,
    row: &Transfer,
    details: &TransferDetails,
) -> Result<(), String> {
    let Some(action) = action else { return details.validate(row) };
    validate_hold_rows(action, &[*row])?;
    let is_allowed = match action {
        _ if details.refund_of.is_some()
            || details.is_seizure
            || details.is_capture
            || !details.sources.is_empty() =>
        {
            false
        }
        HoldAction::Create => details.legs.is_empty(),
        HoldAction::Capture => true,
        HoldAction::Void => details.is_empty(),
    };
    if !is_allowed {
        return Err(format!("hold {} has details that {action:?} does not take", row.id));
    }
    match details.legs.iter().find_map(|leg| get_account_name(leg.to)) {
        Some(name) => Err(format!("hold {} names the system account {name}", row.id)),
        None => details.validate(row),
    }
}

/// Checks what makes a whole request invalid.
pub fn validate_hold_rows(action: HoldAction, rows: &[Transfer]) -> Result<(), String> {
    for &row in rows {
        let Hold { id, from, to, expires_in_ms, .. } = Hold::from_row(row);
        if let Some(name) = [from, to].into_iter().find_map(get_account_name) {
            return Err(format!("hold {id} names the system account {name}"));
        }
        if action == HoldAction::Create && !(1..=HOLD_LIFETIME_MS_MAX).contains(&expires_in_ms) {
            return Err(format!(
                "expires_in_ms of hold {id} is {expires_in_ms}, but must be from 1 to \
                 {HOLD_LIFETIME_MS_MAX}"
            ));
        }
    }
    Ok(())
}
