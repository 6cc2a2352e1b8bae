//! The rows with which an admin pays lost transfers again, in the order of one list.

use serde::{Deserialize, Serialize};

use crate::bounded::decode_list;
use crate::{
    AccountId, Amount, HoldAction, RecoveryId, SOURCE_COUNT_MAX, Transfer, TransferDetails,
    expand_legs,
};

/// What the rows of one request are.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ResendKind {
    Transfers,
    /// After a recovery, a capture is paid from the available balance if its hold has expired.
    Captures,
    /// They are guarded like those of [`crate::PayrollAction::Resend`].
    PayrollRows {
        payer: AccountId,
        batch_name: String,
        expected_recovery: Option<RecoveryId>,
    },
}

/// Where a row stands in the list, by ascending payer. A payer may have no bound.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowBounds(
    #[serde(deserialize_with = "decode_list::<_, _, SOURCE_COUNT_MAX>")]
    pub  Vec<(AccountId, FundsBound)>,
);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FundsBound {
    /// The payer's earlier rows that are not known to be paid total this much, which the row may not
    /// spend. The shard subtracts the rows of the same request that it finds or makes paid.
    Reserve(Amount),
    /// A recovery has restored later debits of the payer, which have taken this row's funds. The
    /// recovery account lends up to this much, as a debt, but only together with the payment.
    Borrow(Amount),
}

impl ResendKind {
    pub const fn get_hold_action(&self) -> Option<HoldAction> {
        match self {
            Self::Captures => Some(HoldAction::Capture),
            Self::Transfers | Self::PayrollRows { .. } => None,
        }
    }
}

/// Returns each payment of a row, with the most that its payer can pay of it.
pub fn list_payments<'a>(
    transfer: &'a Transfer,
    details: &'a TransferDetails,
) -> impl Iterator<Item = Transfer> + 'a {
    let get_max = |index: usize| details.sources.get(index).and_then(|(_, source)| source.max);
    expand_legs([(transfer, details)]).enumerate().map(move |(index, payment)| Transfer {
        amount: get_max(index).map_or(payment.amount, |max| max.min(payment.amount)),
        ..payment
    })
}
