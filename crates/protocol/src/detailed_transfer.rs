//! Transfers with a memo, refunds, splits and transactions, as clients submit them.

pub(crate) mod extended_encoding;

use serde::{Deserialize, Serialize};

use crate::bounded::decode_list;
use crate::{
    AccountId, Amount, Details, LegPosition, Memo, Reference, Transfer, TransferId, have_same_asset,
};

pub const LEG_COUNT_MAX: usize = 16;

/// The most sources of all postings of a transaction, and so the most records.
pub const SOURCE_COUNT_MAX: usize = 64;

/// A resend must repeat all of these, or it is rejected with `IdConflict`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TransferDetails {
    pub reference: Option<Reference>,
    /// The id of a transfer that the payee has paid to the payer.
    pub refund_of: Option<TransferId>,
    /// The postings of a transaction, a split or a capture. Empty for any other transfer.
    #[serde(deserialize_with = "decode_list::<_, _, LEG_COUNT_MAX>")]
    pub legs: Vec<Leg>,
    /// Only the operation `Movements` encodes this and the later fields.
    #[serde(skip)]
    pub code: Option<u16>,
    /// The payers of all legs in order, each after the index of its leg. Empty if the transfer's
    /// payer pays every leg.
    #[serde(skip)]
    pub sources: Vec<(u8, PostingSource)>,
    /// Needs an admin token. See [`Details::is_seizure`].
    #[serde(skip)]
    pub is_seizure: bool,
    /// The transfer replaces a capture whose hold is lost. See [`Details::is_capture`].
    #[serde(skip)]
    pub is_capture: bool,
}

/// An account that a posting draws on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PostingSource {
    pub account: AccountId,
    /// The most that it pays of the posting.
    pub max: Option<Amount>,
}

/// Pays `amount` to `to`. Each source pays what it can before the next one is drawn on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionPosting {
    pub sources: Vec<PostingSource>,
    pub to: AccountId,
    pub amount: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leg {
    pub to: AccountId,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DetailedTransfer {
    /// With legs, `from` is the first payer, `to` the first payee, `amount` the total in that
    /// payee's asset, and `max_fee` covers all legs.
    pub transfer: Transfer,
    pub details: TransferDetails,
}

impl TransferDetails {
    pub fn is_empty(&self) -> bool {
        self.get_record_details(0).is_empty()
    }

    /// Whether they need cluster version 8.
    pub const fn is_extended(&self) -> bool {
        self.code.is_some() || !self.sources.is_empty() || self.is_seizure || self.is_capture
    }

    pub const fn get_memo(&self) -> Memo {
        Memo { reference: self.reference, code: self.code }
    }

    /// Returns the most records that a payment can have.
    pub fn get_record_count(&self) -> usize {
        self.legs.len().max(self.sources.len()).max(1)
    }

    /// Returns the details of the first payer's record at `leg_index`. A rejection has those of the
    /// first leg.
    pub fn get_record_details(&self, leg_index: usize) -> Details {
        let position = LegPosition { index: leg_index as u8, count: self.legs.len() as u8 };
        let leg = (!self.legs.is_empty()).then_some(position);
        let Self { refund_of, is_seizure, is_capture, .. } = *self;
        Details { refund_of, leg, is_seizure, is_capture, ..Details::NONE }
            .with_memo(self.get_memo())
    }

    /// Returns each source of each leg in order, after the index of its leg.
    pub fn list_sources(
        &self,
        first_payer: AccountId,
    ) -> impl Iterator<Item = (u8, PostingSource)> {
        let implied_count = if self.sources.is_empty() { self.legs.len() as u8 } else { 0 };
        let implied =
            (0..implied_count).map(move |index| (index, PostingSource::from(first_payer)));
        implied.chain(self.sources.iter().copied())
    }

    /// Returns each source but `first_payer` once, in order.
    pub fn list_later_payers(
        &self,
        first_payer: AccountId,
    ) -> impl Iterator<Item = AccountId> + Clone {
        let payers = self.sources.iter().map(|(_, source)| source.account);
        payers.clone().enumerate().filter_map(move |(position, payer)| {
            let is_repeated = payers.clone().take(position).any(|earlier| earlier == payer);
            (payer != first_payer && !is_repeated).then_some(payer)
        })
    }

    /// Checks that these can be the details of `transfer`.
    pub fn validate(&self, transfer: &Transfer) -> Result<(), String> {
        let (id, leg_count) = (transfer.id, self.legs.len());
        if self.reference.is_some_and(|reference| reference.as_str().is_empty()) {
            return Err(format!(
                "the reference of transfer {id} is empty, expected at least 1 byte"
            ));
        }
        if self.is_seizure && (leg_count > 0 || self.refund_of.is_some()) {
            return Err(format!("seizure {id} can have neither legs nor refund_of"));
        }
        if self.is_capture
            && (self.is_seizure || self.refund_of.is_some() || !self.sources.is_empty())
        {
            return Err(format!("capture {id} can have no sources, refund_of or is_seizure"));
        }
        self.validate_sources(transfer).map_err(|error| format!("transaction {id} {error}"))?;
        match self.summarize_legs() {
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

    /// Returns the first payee and the total. A total that saturates is an invalid amount. Only
    /// several payers can pay in several assets, and then the total is that of the first leg's asset.
    fn summarize_legs(&self) -> Option<Leg> {
        let to = self.legs.first()?.to;
        let is_counted = |leg: &&Leg| self.sources.is_empty() || have_same_asset(leg.to, to);
        let amounts = self.legs.iter().filter(is_counted).map(|leg| leg.amount);
        Some(Leg { to, amount: amounts.fold(0, Amount::saturating_add) })
    }

    fn validate_sources(&self, transfer: &Transfer) -> Result<(), String> {
        let (Some((_, first)), count) = (self.sources.first(), self.sources.len()) else {
            return Ok(());
        };
        if count > SOURCE_COUNT_MAX {
            return Err(format!("has {count} sources, expected at most {SOURCE_COUNT_MAX}"));
        }
        let legs = self.sources.chunk_by(|left, right| left.0 == right.0);
        if !legs.clone().map(|sources| usize::from(sources[0].0)).eq(0..self.legs.len()) {
            return Err("needs at least one source for each posting, in order".into());
        }
        if first.account != transfer.from {
            return Err(format!("requires from = {}, its first source", first.account));
        }
        for sources in legs {
            for (position, (index, PostingSource { account, .. })) in sources.iter().enumerate() {
                if sources[..position].iter().any(|(_, earlier)| earlier.account == *account) {
                    return Err(format!("repeats source {account} in posting {index}"));
                }
            }
        }
        Ok(())
    }
}

impl From<AccountId> for PostingSource {
    fn from(account: AccountId) -> Self {
        Self { account, max: None }
    }
}

impl TransactionPosting {
    pub fn new(from: AccountId, to: AccountId, amount: Amount) -> Self {
        Self { sources: vec![from.into()], to, amount }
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
        let details = TransferDetails { legs, ..TransferDetails::default() };
        let Leg { to, amount } = details.summarize_legs()?;
        Some(Self { transfer: Transfer { id, from, to, amount, max_fee }, details })
    }

    /// Returns a transaction, whose id is scoped to the first source of its first posting. Returns
    /// `None` if there is no posting, or if one has no source.
    pub fn from_postings(
        id: TransferId,
        postings: &[TransactionPosting],
        max_fee: Amount,
    ) -> Option<Self> {
        let from = postings.first()?.sources.first()?.account;
        let create_leg = |&TransactionPosting { ref sources, to, amount }| {
            (!sources.is_empty()).then_some(Leg { to, amount })
        };
        let legs = postings.iter().map(create_leg).collect::<Option<_>>()?;
        let mut transaction = Self::from_legs(id, from, legs, max_fee)?;
        if postings.iter().any(|posting| posting.sources != [from.into()]) {
            for (index, posting) in (0..=u8::MAX).zip(postings) {
                let sources = posting.sources.iter().map(|&source| (index, source));
                transaction.details.sources.extend(sources);
            }
            transaction.transfer.amount = transaction.details.summarize_legs()?.amount;
        }
        Some(transaction)
    }

    pub fn with_memo(mut self, Memo { reference, code }: Memo) -> Self {
        (self.details.reference, self.details.code) = (reference, code);
        self
    }

    pub fn with_reference(mut self, reference: Option<Reference>) -> Self {
        self.details.reference = reference;
        self
    }

    /// Makes it take its payer's money despite a freeze or a spending limit.
    pub fn into_seizure(mut self) -> Self {
        self.details.is_seizure = true;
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

/// Returns each of `transfers`, but for one with legs a transfer per source, of its leg's amount.
pub fn expand_legs<'a>(
    transfers: impl IntoIterator<Item = (&'a Transfer, &'a TransferDetails)>,
) -> impl Iterator<Item = Transfer> {
    transfers.into_iter().flat_map(|(&transfer, details)| {
        let legs = details.list_sources(transfer.from).filter_map(move |(index, source)| {
            let &Leg { to, amount } = details.legs.get(usize::from(index))?;
            Some(Transfer { from: source.account, to, amount, ..transfer })
        });
        legs.chain(details.legs.is_empty().then_some(transfer))
    })
}
