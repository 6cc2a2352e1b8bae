//! The requests and replies of holds, refunds, splits, transactions, closures and month-end reads.

use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use uuid::Uuid;

use super::{AccountId, Amount, Event, StatementEntry, TransferKey};

/// Milliseconds since 1970, on a shard's clock.
pub type UnixMs = i64;

/// A transfer with a reference, a refund, a split if it has several legs, or a transaction if it has
/// sources.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    pub key: TransferKey,
    pub legs: Vec<Leg>,
    pub max_fee: Amount,
    pub reference: Option<Box<str>>,
    pub refund_of: Option<Uuid>,
    #[serde(default)]
    pub code: Option<u16>,
    /// Empty, or the payers of each leg. The first is `key.account`.
    #[serde(default)]
    pub sources: Vec<Vec<Source>>,
    pub is_seizure: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub account: AccountId,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max: Option<Amount>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    pub to: AccountId,
    pub amount: Amount,
}

pub fn compute_total(legs: &[Leg]) -> Amount {
    legs.iter().map(|leg| leg.amount).sum()
}

impl Payment {
    pub fn is_transaction(&self) -> bool {
        !self.sources.is_empty()
    }

    pub fn get_sources(&self, leg_index: u8) -> &[Source] {
        self.sources.get(usize::from(leg_index)).map_or(&[], Vec::as_slice)
    }

    /// Whether `event` pays the leg whose index it names: all of it, or a part that a source may pay.
    pub fn has_leg(&self, event: &Event) -> bool {
        let Some(&leg) = self.legs.get(usize::from(event.leg_index)) else { return false };
        let may_pay = |source: &Source| {
            source.account == event.from && event.amount <= source.max.unwrap_or(leg.amount)
        };
        match self.get_sources(event.leg_index) {
            [] => event.get_leg() == leg && event.first_payer.is_none(),
            sources => event.to == leg.to && sources.iter().any(may_pay),
        }
    }

    pub fn has_details(&self, event: &Event) -> bool {
        (&self.reference, self.code, self.refund_of, self.is_seizure)
            == (&event.reference, event.code, event.refund_of, event.is_seizure)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub id: Uuid,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub expires_in_ms: i64,
}

impl Hold {
    pub fn key(&self) -> TransferKey {
        TransferKey { account: self.from, id: self.id }
    }

    pub fn get_leg(&self) -> Leg {
        Leg { to: self.to, amount: self.amount }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldAction {
    Capture {
        payment: CapturePayment,
        max_fee: Amount,
    },
    Void,
    /// The cancel of a transfer, with the hold's id.
    Cancel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CapturePayment {
    Whole,
    Part(Amount),
    Legs([Leg; 2]),
}

impl CapturePayment {
    /// Returns what it pays of a hold with the payee and the amount of `held`.
    pub fn list_legs(self, held: Leg) -> Vec<Leg> {
        match self {
            Self::Whole => vec![held],
            Self::Part(amount) => vec![Leg { amount, ..held }],
            Self::Legs(legs) => legs.into(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldState {
    Held,
    Captured,
    Voided,
    Expired,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountStatus {
    #[default]
    Open,
    Closing,
    Closed,
}

#[serde_as]
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Closure {
    pub status: AccountStatus,
    #[serde_as(as = "DisplayFromStr")]
    pub swept: Amount,
}

/// The times from `from` up to `to`, which is excluded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Period {
    pub from: UnixMs,
    pub to: UnixMs,
}

impl Period {
    pub fn contains_time(self, time: UnixMs) -> bool {
        (self.from..self.to).contains(&time)
    }
}

/// All pages of a statement for a period, with the oldest line first whatever the pages' order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeriodStatement {
    pub account: AccountId,
    pub period: Period,
    pub opening_balance: Amount,
    pub entries: Vec<StatementEntry>,
}

/// The files of one complete `bursa export`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub period: Period,
    pub event_count: usize,
    /// A fee account has no id.
    pub balances: Vec<(Option<AccountId>, Amount)>,
    /// The sum of the rows of receipts in flight.
    pub in_flight: Amount,
    /// The summary's `supply` plus its `recovery_adjustment`.
    pub total: Amount,
}
