//! The open holds of one shard. An ended hold is only in the history.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::iter;
use std::sync::Arc;

use bursa_protocol::wire::{DecodeError, RopeBuilder, StreamInput, encode_value, take_value};
use bursa_protocol::{
    AccountId, Amount, HoldState, Memo, Record, RecordBatch, RecordKind, Transfer, TransferId,
};
use serde::{Deserialize, Serialize};

use crate::accounts::PRELOAD_LENGTH;
use crate::dense_map::DenseMap;
use crate::token_quota::TokenTotals;
use crate::{Ledger, TokenKey};

/// The payer, and the halves of the id.
type HoldKey = (AccountId, (u64, u64));

/// A table is not shrunk below this, or a busy shard would rebuild it in every block.
const TRIMMED_LENGTH_MIN: usize = 1 << 14;

#[derive(Clone, Debug, Default)]
pub struct Holds {
    /// Its order follows from the log alone, so all replicas have the same. Shared like `memos`, so that
    /// a clone is copied only if a hold changes while it exists.
    open: Arc<DenseMap<HoldKey, OpenHold>>,
    /// Derived from `open`.
    totals: DenseMap<AccountId, HoldTotal>,
    /// Derived from `open`.
    token_totals: TokenTotals,
    /// Derived from `open`. Shared, so that a clone for a snapshot need not copy them.
    indexes: Arc<HoldIndexes>,
    /// Of those in `open` that have one.
    memos: Arc<DenseMap<HoldKey, Memo>>,
    created_count: u64,
}

#[derive(Clone, Debug, Default)]
struct HoldIndexes {
    /// The id, the payee and the payer. Time-ordered ids append to it.
    payees: BTreeSet<((u64, u64), AccountId, AccountId)>,
    /// The payer and the id. Ids compare faster as words than as bytes.
    payers: BTreeSet<HoldKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenHold {
    pub to: AccountId,
    pub amount: Amount,
    pub expires_at_ms: u64,
    /// The first height by which the lifetime has passed in blocks.
    pub expiry_height: u64,
    /// As requested. Absent before [`bursa_protocol::Details::DIGEST_VERSION`].
    #[serde(skip)]
    pub lifetime_ms: Option<u32>,
    /// It has created the hold. Absent before [`TokenKey::FIRST_VERSION`].
    #[serde(skip)]
    pub token: Option<TokenKey>,
}

/// The open holds of one payer.
#[derive(Clone, Copy, Debug, Default)]
pub struct HoldTotal {
    pub amount: Amount,
    pub count: usize,
}

/// What the records of one id say about its hold.
#[derive(Clone, Copy, Debug, Default)]
pub struct HoldRecords {
    /// The hold's ending, or else its creation. Each has the payee and the held amount.
    pub latest: Option<Record>,
    /// The capture's payment if the id has a hold, and otherwise a transfer.
    pub payment: Option<Record>,
}

impl HoldRecords {
    /// Records may come in any order, and more than once.
    #[inline]
    pub fn add_record(&mut self, record: Record) {
        match record.kind {
            RecordKind::Hold(HoldState::Held) => _ = self.latest.get_or_insert(record),
            RecordKind::Hold(_) => self.latest = Some(record),
            kind if kind.debits_payer() => _ = self.payment.get_or_insert(record),
            _ => {}
        }
    }

    /// A payment decides, since a recovery can restore the capture of a hold that the shard has
    /// meanwhile voided or let expire.
    #[inline]
    pub fn get_state(&self) -> Option<HoldState> {
        let RecordKind::Hold(state) = self.latest?.kind else { return None };
        Some(if self.payment.is_some() { HoldState::Captured } else { state })
    }
}

impl OpenHold {
    pub fn to_record(self, state: HoldState, from: AccountId, id: TransferId) -> Record {
        Record { id, amount: self.amount, ..Record::new(RecordKind::Hold(state), from, self.to) }
    }
}

impl Holds {
    pub fn get_count(&self) -> usize {
        self.open.as_slice().len()
    }

    /// Whether the shard has ever created a hold.
    pub fn has_history(&self) -> bool {
        self.created_count > 0
    }

    pub fn get_total(&self, account: AccountId) -> HoldTotal {
        self.totals.get(account).copied().unwrap_or_default()
    }

    #[inline]
    pub fn find_hold(&self, from: AccountId, id: TransferId) -> Option<OpenHold> {
        self.open.get((from, id.as_u64_pair())).copied()
    }

    #[inline]
    pub fn get_memo(&self, from: AccountId, id: TransferId) -> Memo {
        match self.memos.as_slice() {
            [] => Memo::default(),
            _ => self.memos.get((from, id.as_u64_pair())).copied().unwrap_or_default(),
        }
    }

    pub fn insert_memo(&mut self, from: AccountId, id: TransferId, memo: Memo) {
        if !memo.is_empty() {
            Arc::make_mut(&mut self.memos).get_or_insert((from, id.as_u64_pair()), memo);
        }
    }

    pub fn remove_memo(&mut self, from: AccountId, id: TransferId) -> Memo {
        Arc::make_mut(&mut self.memos).remove((from, id.as_u64_pair())).unwrap_or_default()
    }

    /// Returns the ids of the open holds of `from`, ascending from `first_id`.
    pub fn list_ids(
        &self,
        from: AccountId,
        first_id: TransferId,
    ) -> impl Iterator<Item = TransferId> {
        let range = (from, first_id.as_u64_pair())..=(from, (u64::MAX, u64::MAX));
        self.indexes
            .payers
            .range(range)
            .map(|&(_, (high, low))| TransferId::from_u64_pair(high, low))
    }

    /// Returns the creation of an open hold that has `id` and would pay `payee`.
    pub fn find_by_payee(&self, payee: AccountId, id: TransferId) -> Option<Record> {
        let words = id.as_u64_pair();
        let &(_, _, from) =
            self.indexes.payees.range((words, payee, 0)..=(words, payee, AccountId::MAX)).next()?;
        Some(self.find_hold(from, id)?.to_record(HoldState::Held, from, id))
    }

    /// Loads what applying the holds among `records` will touch into the CPU cache.
    pub fn prefetch_records(&self, records: &RecordBatch) {
        let ids = records.id_high.iter().copied().zip(records.id_low.iter().copied());
        let keys = records.from.iter().copied().zip(ids).zip(&records.kind);
        let keys = keys.filter(|(_, kind)| kind.is_hold()).map(|(key, _)| key);
        let is_ending = |kind: &&RecordKind| matches!(kind, RecordKind::Hold(state) if *state != HoldState::Held);
        let ending_count = records.kind.iter().filter(is_ending).count();
        self.open.prefetch_moves(ending_count);
        self.totals.prefetch_moves(ending_count);
        self.totals.prefetch_keys(keys.clone().map(|(from, _)| from));
        self.open.prefetch_keys(keys);
    }

    /// Loads the totals of the payers of `rows` into the CPU cache.
    pub fn prefetch_totals(&self, rows: &[Transfer]) {
        self.totals.prefetch_keys(rows.iter().map(|row| row.from));
    }

    /// Returns the open hold that each of `rows` names.
    pub fn find_holds(&self, rows: &[Transfer]) -> Vec<Option<OpenHold>> {
        let mut holds = Vec::with_capacity(rows.len());
        for rows in rows.chunks(PRELOAD_LENGTH) {
            self.open.prefetch_keys(rows.iter().map(|row| (row.from, row.id.as_u64_pair())));
            holds.extend(rows.iter().map(|row| self.find_hold(row.from, row.id)));
        }
        holds
    }

    pub fn iter(&self) -> impl Iterator<Item = (AccountId, TransferId, &OpenHold)> {
        let holds = self.open.as_slice().iter();
        holds.map(|&((from, (high, low)), ref hold)| {
            (from, TransferId::from_u64_pair(high, low), hold)
        })
    }

    pub(crate) const fn get_token_totals(&self) -> &TokenTotals {
        &self.token_totals
    }

    /// Gives each hold that `records` have just created the next of `tokens`, unless it has ended.
    pub fn assign_tokens(
        &mut self,
        records: &RecordBatch,
        tokens: &mut impl Iterator<Item = Option<TokenKey>>,
    ) {
        let is_creation = |&index: &usize| records.kind[index] == RecordKind::Hold(HoldState::Held);
        for index in (0..records.get_length()).filter(is_creation) {
            let key = (records.from[index], (records.id_high[index], records.id_low[index]));
            self.set_token(key, tokens.next().flatten());
        }
    }

    fn set_token(&mut self, key: HoldKey, token: Option<TokenKey>) {
        if let Some(&hold) = token.and_then(|_| self.open.get(key)) {
            Arc::make_mut(&mut self.open).get_or_insert(key, hold).token = token;
            self.token_totals.add_amount(token, 1);
        }
    }

    /// Returns whether the id was free. `hold` has no token yet.
    pub fn insert_hold(&mut self, from: AccountId, id: TransferId, hold: OpenHold) -> bool {
        let (total, count) =
            (self.totals.get_or_insert(from, HoldTotal::default()), self.open.as_slice().len());
        (total.amount, total.count) = (total.amount.wrapping_add(hold.amount), total.count + 1);
        self.created_count += 1;
        let indexes = Arc::make_mut(&mut self.indexes);
        indexes.payees.insert((id.as_u64_pair(), hold.to, from));
        indexes.payers.insert((from, id.as_u64_pair()));
        Arc::make_mut(&mut self.open).get_or_insert((from, id.as_u64_pair()), hold);
        self.get_count() > count
    }

    pub fn remove_hold(&mut self, from: AccountId, id: TransferId) -> Option<OpenHold> {
        let hold = Arc::make_mut(&mut self.open).remove((from, id.as_u64_pair()))?;
        self.token_totals.remove_amount(hold.token, 1);
        let indexes = Arc::make_mut(&mut self.indexes);
        indexes.payees.remove(&(id.as_u64_pair(), hold.to, from));
        indexes.payers.remove(&(from, id.as_u64_pair()));
        let total = self.totals.get_or_insert(from, HoldTotal::default());
        (total.amount, total.count) = (total.amount.wrapping_sub(hold.amount), total.count - 1);
        if total.count == 0 {
            self.totals.remove(from);
        }
        Some(hold)
    }

    /// Returns the memory that a past peak has left unused.
    pub fn trim_capacity(&mut self) {
        if let Some(open) = Arc::get_mut(&mut self.open) {
            open.trim_capacity(TRIMMED_LENGTH_MIN);
        }
        self.totals.trim_capacity(TRIMMED_LENGTH_MIN);
        if let Some(memos) = Arc::get_mut(&mut self.memos) {
            memos.trim_capacity(TRIMMED_LENGTH_MIN);
        }
    }

    pub fn encode(&self, builder: &mut RopeBuilder) {
        builder.encode_value(&(self.created_count, self.open.as_slice()), iter::empty());
    }

    pub fn decode(input: &mut StreamInput) -> Result<Self, DecodeError> {
        let (created_count, length): (u64, usize) = take_value(input)?;
        let mut holds = Self::default();
        for _ in 0..length {
            let ((from, (high, low)), hold): (HoldKey, OpenHold) = take_value(input)?;
            let id = TransferId::from_u64_pair(high, low);
            if !holds.insert_hold(from, id, hold) {
                return Err(DecodeError(format!("hold {id} of account {from} is repeated")));
            }
        }
        Ok(Self { created_count, ..holds })
    }

    pub fn encode_memos(&self, builder: &mut RopeBuilder) {
        builder.encode_value(&self.memos.as_slice(), iter::empty());
    }

    pub fn decode_memos(&mut self, input: &mut StreamInput) -> Result<(), DecodeError> {
        for _ in 0..take_value::<usize>(input)? {
            let (key, memo) = take_value(input)?;
            Arc::make_mut(&mut self.memos).get_or_insert(key, memo);
        }
        Ok(())
    }

    pub fn encode_lifetimes(&self, output: &mut Vec<u8>) {
        self.open.as_slice().iter().for_each(|(_, hold)| encode_value(&hold.lifetime_ms, output));
    }

    /// Follows [`Self::decode`].
    pub fn decode_lifetimes(&mut self, input: &mut StreamInput) -> Result<(), DecodeError> {
        for index in 0..self.get_count() {
            let (key, hold) = self.open.as_slice()[index];
            Arc::make_mut(&mut self.open).get_or_insert(key, hold).lifetime_ms = take_value(input)?;
        }
        Ok(())
    }

    /// Writes the tokens, and then for each hold the index of its own.
    pub fn encode_tokens(&self, output: &mut Vec<u8>) {
        let tokens = Vec::from_iter(self.token_totals.iter().map(|(token, _)| token));
        encode_value(&tokens, output);
        for (_, hold) in self.open.as_slice() {
            encode_value(&hold.token.and_then(|token| tokens.binary_search(&token).ok()), output);
        }
    }

    /// Follows [`Self::decode`].
    pub fn decode_tokens(&mut self, input: &mut StreamInput) -> Result<(), DecodeError> {
        let tokens: Vec<TokenKey> = take_value(input)?;
        for hold_index in 0..self.get_count() {
            let Some(index): Option<usize> = take_value(input)? else { continue };
            let create_error = || DecodeError(format!("token {index} of {}", tokens.len()));
            let token = *tokens.get(index).ok_or_else(create_error)?;
            self.set_token(self.open.as_slice()[hold_index].0, Some(token));
        }
        Ok(())
    }

    fn get_replicated_parts(&self) -> impl Eq + Hash {
        (self.open.as_slice(), self.memos.as_slice(), self.created_count)
    }
}

impl Ledger {
    /// Returns a clone without the indexes of the holds, which must only be encoded.
    pub fn clone_for_snapshot(&self) -> Self {
        let mut ledger = self.clone();
        ledger.holds.indexes = Arc::default();
        ledger
    }
}

impl PartialEq for Holds {
    fn eq(&self, other: &Self) -> bool {
        self.get_replicated_parts() == other.get_replicated_parts()
    }
}

impl Eq for Holds {}

impl Hash for Holds {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get_replicated_parts().hash(state);
    }
}
