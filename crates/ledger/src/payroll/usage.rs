//! The memory that each payer's batches take on every replica, and its limits.
//!
//! A payer's limit grows with its money, since a real row pays at least one minor unit. So a token
//! for an empty account can take little, and cannot take what funded payers need. No payer takes more
//! than half of the room that the others leave. The room is the least that the shard or any of its
//! nodes has, and no rule for a payer exceeds it.
//!
//! A payer's memory also counts for the token that last added to it. See [`crate::Quota`].
//!
//! Only a leader checks the limits, before it accepts a write. So state above them still applies.

use std::collections::BTreeMap;

use bursa_protocol::{AccountId, Amount};
use serde::{Deserialize, Serialize};

use crate::token_quota::TokenTotals;
use crate::{ExhaustedQuotas, Quota, StateSize, TokenKey};

type PayerTokens = BTreeMap<AccountId, TokenKey>;

/// The last `SMALL_PAYER_RESERVE_BYTES` of the room are only for payers of at most `SMALL_PAYER_BYTES`.
const SMALL_PAYER_BYTES: u64 = 256 << 10;
const SMALL_PAYER_RESERVE_BYTES: u64 = 32 << 20;

/// Pairs of the bytes that a payer gets without money, and the bytes that must then remain free.
const UNFUNDED_LIMITS: [(u64, u64); 2] = [(8 << 20, 896 << 20), (SMALL_PAYER_BYTES, 512 << 20)];

/// For each minor unit that the payer holds or has paid through batches. It covers a row in a
/// draft, in its run and in the guards.
const BYTES_PER_MINOR_UNIT: u64 = 128;
const PAYER_BYTES_MAX: u64 = 256 << 20;
const SHARD_BYTES_MAX: u64 = StateSize::MAX.payroll_bytes;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemoryUsage {
    payers: BTreeMap<AccountId, PayerUsage>,
    total_bytes: u64,
    /// By payer. Has its own section of a snapshot.
    #[serde(skip)]
    tokens: PayerTokens,
    /// Derived from `payers` and `tokens`.
    #[serde(skip)]
    token_totals: TokenTotals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct PayerUsage {
    bytes: u64,
    /// Counted from the debits. A record's total may be one that a client has declared.
    paid_total: Amount,
}

/// The memory that the entry being built may add to a [`MemoryUsage`].
#[derive(Clone, Default)]
pub struct MemoryReservation {
    added: MemoryUsage,
    /// What the fullest of the shard's nodes has free for batches. `None` is no limit.
    pub node_free_bytes: Option<u64>,
    pub node_exhausted_quotas: ExhaustedQuotas,
    /// That of the request which is being planned.
    pub token: Option<TokenKey>,
    /// What the entry has spent on scans of batches. See [`super::decide::must_defer`].
    pub(super) scan_work: u64,
}

impl MemoryReservation {
    /// Returns each payer whose memory the entry charges to another token.
    pub(super) const fn get_new_tokens(&self) -> &BTreeMap<AccountId, TokenKey> {
        &self.added.tokens
    }
}

impl MemoryUsage {
    /// Fails if `bytes` more for `payer`, with all that it has, would exceed the request's `quota`.
    pub fn check_token_quota(
        &self,
        reserved: &MemoryReservation,
        payer: AccountId,
        quota: Quota,
        bytes: u64,
    ) -> Result<(), String> {
        let Some(token) = reserved.token else { return Ok(()) };
        let added = &reserved.added;
        let others = added.payers.keys().filter(|&&other| other != payer);
        let others = others.filter(|&&other| self.find_token(added, other) == Some(token));
        let count_new_bytes = |payer: &AccountId| {
            let is_counted = self.tokens.get(payer) == Some(&token);
            added.get_payer(*payer).bytes
                + if is_counted { 0 } else { self.get_payer(*payer).bytes }
        };
        let new_bytes: u64 = others.chain([&payer]).map(count_new_bytes).sum();
        let used_bytes = self.token_totals.get_total(token) + new_bytes + bytes;
        if quota.is_exhausted(used_bytes, self.get_free_bytes(reserved).saturating_sub(bytes))
            || reserved.node_exhausted_quotas.contains(&(token, quota))
        {
            return Err(format!(
                "the payroll batches of this token have its whole share of the memory of the shard \
                 of account {payer}, or of one of its nodes; cancel a draft, or wait for the rows \
                 and payees of earlier batches to expire"
            ));
        }
        Ok(())
    }

    fn find_token(&self, added: &Self, payer: AccountId) -> Option<TokenKey> {
        added.tokens.get(&payer).or(self.tokens.get(&payer)).copied()
    }

    fn get_free_bytes(&self, reserved: &MemoryReservation) -> u64 {
        (SHARD_BYTES_MAX.saturating_sub(self.total_bytes))
            .min(reserved.node_free_bytes.unwrap_or(u64::MAX))
            .saturating_sub(reserved.added.total_bytes)
    }

    /// Adds `bytes` to `reserved`, an overlay on `self`, unless that exceeds a limit.
    pub fn reserve_bytes(
        &self,
        reserved: &mut MemoryReservation,
        payer: AccountId,
        balance: Amount,
        bytes: u64,
    ) -> Result<(), String> {
        let usage = self.get_payer(payer);
        let used_bytes = usage.bytes + reserved.added.get_payer(payer).bytes;
        let free_bytes = self.get_free_bytes(reserved);
        let room_bytes = free_bytes + used_bytes;
        let share_bytes = (room_bytes / 2)
            .min(room_bytes.saturating_sub(SMALL_PAYER_RESERVE_BYTES))
            .max(SMALL_PAYER_BYTES.min(room_bytes));

        let money = balance.saturating_add(usage.paid_total);
        let funded_bytes = money.saturating_mul(BYTES_PER_MINOR_UNIT).min(PAYER_BYTES_MAX);
        let unfunded = UNFUNDED_LIMITS.iter().find(|(_, free_min)| free_bytes >= free_min + bytes);
        let own_bytes = funded_bytes.max(unfunded.map_or(0, |&(limit, _)| limit));

        let (payer_bytes, limit) = (used_bytes + bytes, own_bytes.min(share_bytes));
        if payer_bytes > limit {
            let remedy = match own_bytes < share_bytes.min(PAYER_BYTES_MAX) {
                true => "fund the account, cancel a draft,",
                false => "cancel a draft,",
            };
            return Err(format!(
                "the payroll batches of account {payer} would take {payer_bytes} bytes of its \
                 shard's memory, but its limit is {limit} while the shard and its nodes have \
                 {free_bytes} bytes free; {remedy} or wait for the rows and payees of earlier \
                 batches to expire"
            ));
        }
        reserved.added.add_bytes(payer, bytes);
        if let Some(token) = reserved.token
            && self.find_token(&reserved.added, payer) != Some(token)
        {
            reserved.added.set_token(payer, token);
        }
        Ok(())
    }

    /// Whether the rows that a client sends itself for `payer` may claim no further payee.
    pub fn is_exhausted(&self, payer: AccountId, reserved: &MemoryReservation) -> bool {
        self.get_payer(payer).bytes > PAYER_BYTES_MAX
            || self.total_bytes > SHARD_BYTES_MAX
            || reserved.node_free_bytes == Some(0)
    }

    pub const fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub(crate) const fn get_token_totals(&self) -> &TokenTotals {
        &self.token_totals
    }

    pub(crate) const fn get_tokens(&self) -> &BTreeMap<AccountId, TokenKey> {
        &self.tokens
    }

    pub(super) fn set_token(&mut self, payer: AccountId, token: TokenKey) {
        let bytes = self.get_payer(payer).bytes;
        self.token_totals.remove_amount(self.tokens.insert(payer, token), bytes);
        self.token_totals.add_amount(Some(token), bytes);
    }

    pub(super) fn add_bytes(&mut self, payer: AccountId, bytes: u64) {
        self.payers.entry(payer).or_default().bytes += bytes;
        self.total_bytes += bytes;
        self.token_totals.add_amount(self.tokens.get(&payer).copied(), bytes);
    }

    /// Saturates, since another release may have estimated the same data as smaller.
    pub(super) fn remove_bytes(&mut self, payer: AccountId, bytes: u64) {
        let usage = self.payers.entry(payer).or_default();
        let bytes = bytes.min(usage.bytes);
        usage.bytes -= bytes;
        self.total_bytes -= bytes;
        self.token_totals.remove_amount(self.tokens.get(&payer).copied(), bytes);
    }

    pub(super) fn add_payments(&mut self, payer: AccountId, total: u128) {
        let usage = self.payers.entry(payer).or_default();
        usage.paid_total = usage.paid_total.saturating_add(total.try_into().unwrap_or(Amount::MAX));
    }

    fn get_payer(&self, payer: AccountId) -> PayerUsage {
        self.payers.get(&payer).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes all that `payer` may have, and returns its size.
    fn fill_quota(usage: &mut MemoryUsage, payer: AccountId, balance: Amount) -> u64 {
        fill_quota_on_node(usage, payer, balance, None)
    }

    fn fill_quota_on_node(
        usage: &mut MemoryUsage,
        payer: AccountId,
        balance: Amount,
        node_free_bytes: Option<u64>,
    ) -> u64 {
        let mut reserved = MemoryReservation { node_free_bytes, ..Default::default() };
        while usage.reserve_bytes(&mut reserved, payer, balance, SMALL_PAYER_BYTES).is_ok() {}
        usage.add_bytes(payer, reserved.added.total_bytes);
        reserved.added.total_bytes
    }

    #[test]
    fn any_number_of_empty_accounts_leaves_a_funded_payer_its_whole_quota() {
        let mut usage = MemoryUsage::default();
        assert_eq!(fill_quota(&mut usage, 0, 0), 8 << 20);
        (1..20_000).for_each(|payer| _ = fill_quota(&mut usage, payer, 0));
        assert_eq!(usage.total_bytes, SHARD_BYTES_MAX / 2);
        assert_eq!(fill_quota(&mut usage, 20_000, Amount::MAX), PAYER_BYTES_MAX);
    }

    #[test]
    fn four_funded_payers_leave_room_for_a_fifth() {
        let mut usage = MemoryUsage::default();
        let quotas = [0, 1, 2, 3, 4].map(|payer| fill_quota(&mut usage, payer, Amount::MAX) >> 20);
        assert_eq!(quotas, [256, 256, 256, 128, 64]);
    }

    #[test]
    fn one_token_leaves_room_for_its_commits_and_for_other_tokens() {
        let mut usage = MemoryUsage::default();
        let mut fill_token_quota = |token: u8, quota, payers: std::ops::Range<AccountId>| {
            let token = Some(TokenKey::from_digest(&[token; 32]));
            let mut reserved = MemoryReservation { token, ..Default::default() };
            for payer in payers {
                while usage.check_token_quota(&reserved, payer, quota, 1 << 20).is_ok()
                    && usage.reserve_bytes(&mut reserved, payer, Amount::MAX, 1 << 20).is_ok()
                {
                }
            }
            reserved.added.payers.iter().for_each(|(&payer, it)| usage.add_bytes(payer, it.bytes));
            reserved.added.tokens.iter().for_each(|(&payer, &token)| usage.set_token(payer, token));
            reserved.added.total_bytes >> 20
        };
        assert_eq!(fill_token_quota(2, Quota::Drafts, 0..100), 767);
        assert_eq!(fill_token_quota(2, Quota::Drafts, 100..200), 0);
        assert_eq!(fill_token_quota(2, Quota::Payroll, 0..100), 128);
        assert_eq!(fill_token_quota(4, Quota::Drafts, 200..201), 64);
    }

    #[test]
    fn a_full_shard_still_takes_a_small_payroll() {
        let mut usage = MemoryUsage::default();
        (0..16).for_each(|payer| _ = fill_quota(&mut usage, payer, Amount::MAX));
        assert_eq!(fill_quota(&mut usage, 16, Amount::MAX), SMALL_PAYER_BYTES);
    }

    #[test]
    fn any_number_of_funded_payers_stays_within_the_limit_of_the_shard() {
        let mut usage = MemoryUsage::default();
        (0..20_000).for_each(|payer| _ = fill_quota(&mut usage, payer, Amount::MAX));
        assert_eq!(usage.total_bytes, SHARD_BYTES_MAX);
    }

    #[test]
    fn the_shards_of_a_node_share_its_limit() {
        let (mut shards, mut node_free_bytes) = (vec![MemoryUsage::default(); 8], 1 << 30);
        for payer in 0..1000 {
            let usage = &mut shards[payer as usize % 8];
            node_free_bytes -= fill_quota_on_node(usage, payer, Amount::MAX, Some(node_free_bytes));
        }
        assert_eq!(shards.iter().map(|it| it.total_bytes).sum::<u64>(), 1 << 30);
    }

    #[test]
    fn a_shard_above_its_limit_refuses_only_until_state_is_removed() {
        let mut usage = MemoryUsage::default();
        usage.add_bytes(0, 2 * SHARD_BYTES_MAX);
        assert_eq!([0, 1].map(|payer| fill_quota(&mut usage, payer, Amount::MAX)), [0, 0]);
        usage.remove_bytes(0, 2 * SHARD_BYTES_MAX);
        assert_eq!(fill_quota(&mut usage, 1, Amount::MAX), PAYER_BYTES_MAX);
    }
}
