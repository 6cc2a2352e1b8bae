//! Transfers with a reference, refunds and splits, as clients submit them.

use serde::{Deserialize, Serialize};

use crate::bounded::decode_list;
use crate::{AccountId, Amount, Details, LegPosition, Reference, Transfer, TransferId};

pub const LEG_COUNT_MAX: usize = 16;

/// A resend must repeat all of these, or it is rejected with `IdConflict`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TransferDetails {
    pub reference: Option<Reference>,
    /// The id of a transfer that the payee has paid to the payer.
    pub refund_of: Option<TransferId>,
    /// Empty unless the transfer is a split.
    #[serde(deserialize_with = "decode_list::<_, _, LEG_COUNT_MAX>")]
    pub legs: Vec<Leg>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leg {
    pub to: AccountId,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DetailedTransfer {
    /// For a split, `to` is the first leg's payee, and `amount` and `max_fee` cover all legs.
    pub transfer: Transfer,
    pub details: TransferDetails,
}

impl TransferDetails {
    pub fn is_empty(&self) -> bool {
        self.get_record_details(0).is_empty()
    }

    /// Returns how many records a payment has.
    pub fn get_record_count(&self) -> usize {
        self.legs.len().max(1)
    }

    /// Returns the details of the record at `leg_index`. A rejection has those of the first.
    pub fn get_record_details(&self, leg_index: usize) -> Details {
        let position = LegPosition { index: leg_index as u8, count: self.legs.len() as u8 };
        let leg = (!self.legs.is_empty()).then_some(position);
        Details { reference: self.reference, refund_of: self.refund_of, leg, ..Details::NONE }
    }

    /// Checks that these can be the details of `transfer`.
    pub fn validate(&self, transfer: &Transfer) -> Result<(), String> {
        let (id, leg_count) = (transfer.id, self.legs.len());
        if self.reference.is_some_and(|reference| reference.as_str().is_empty()) {
            return Err(format!(
                "the reference of transfer {id} is empty, expected at least 1 byte"
            ));
        }
        match summarize_legs(&self.legs) {
            None => Ok(()),
            Some(_) if leg_count > LEG_COUNT_MAX => {
                Err(format!("transfer {id} has {leg_count} legs, expected at most {LEG_COUNT_MAX}"))
            }
            Some(_) if self.refund_of.is_some() => {
                Err(format!("transfer {id} has both legs and refund_of"))
            }
            Some(Leg { to, amount }) if (to, amount) != (transfer.to, transfer.amount) => {
                Err(format!("the legs of transfer {id} require to = {to} and amount = {amount}"))
            }
            Some(_) => Ok(()),
        }
    }
}

impl DetailedTransfer {
    /// Returns `None` if `legs` is empty.
    pub fn from_legs(
        id: TransferId,
        from: AccountId,
        legs: Vec<Leg>,
        max_fee: Amount,
    ) -> Option<Self> {
        let Leg { to, amount } = summarize_legs(&legs)?;
        let details = TransferDetails { legs, ..TransferDetails::default() };
        Some(Self { transfer: Transfer { id, from, to, amount, max_fee }, details })
    }

    pub fn with_reference(mut self, reference: Option<Reference>) -> Self {
        self.details.reference = reference;
        self
    }

    pub fn with_refund_of(mut self, refund_of: Option<TransferId>) -> Self {
        self.details.refund_of = refund_of;
        self
    }
}

impl From<Transfer> for DetailedTransfer {
    fn from(transfer: Transfer) -> Self {
        Self { transfer, details: TransferDetails::default() }
    }
}

/// Returns each of `transfers`, but for a split one transfer per leg.
pub fn expand_legs<'a>(
    transfers: impl IntoIterator<Item = (&'a Transfer, &'a TransferDetails)>,
) -> impl Iterator<Item = Transfer> {
    transfers.into_iter().flat_map(|(&transfer, details)| {
        let legs =
            details.legs.iter().map(move |&Leg { to, amount }| Transfer { to, amount, ..transfer });
        legs.chain(details.legs.is_empty().then_some(transfer))
    })
}

/// Returns the first payee and the total. A total that saturates is an invalid amount.
fn summarize_legs(legs: &[Leg]) -> Option<Leg> {
    let amount = legs.iter().map(|leg| leg.amount).fold(0, Amount::saturating_add);
    Some(Leg { to: legs.first()?.to, amount })
}
