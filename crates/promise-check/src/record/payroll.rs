//! The requests and replies of a payroll over HTTP.

use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use super::{AccountId, Amount, Leg, UnixMs};

/// Numbers the drafts of one record.
pub type DraftIndex = usize;

/// No two rows of its payer's drafts have the same amount, so a payee and an amount identify a row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PayrollDraft {
    pub index: DraftIndex,
    pub payer: AccountId,
    pub rows: Vec<Leg>,
    pub execute_at: Option<UnixMs>,
}

#[serde_as]
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PayrollProgress {
    pub state: PayrollState,
    pub paid_count: usize,
    #[serde_as(as = "DisplayFromStr")]
    pub paid_total: Amount,
    pub rejected_count: usize,
    #[serde_as(as = "DisplayFromStr")]
    pub reserved: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PayrollState {
    Draft,
    Scheduled,
    Paying,
    Complete,
    Cancelled,
}

impl PayrollState {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Complete | Self::Cancelled)
    }
}

#[serde_as]
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DraftRow {
    pub account: AccountId,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: Amount,
    pub status: DraftRowStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DraftRowStatus {
    Pending,
    Saved,
    Credited,
    Rejected,
    Cancelled,
}
