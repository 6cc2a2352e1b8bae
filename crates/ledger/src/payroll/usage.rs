//! The memory that each payer's batches take on every replica, and its limits.
//!
//! A payer's limit grows with its money, since a real row pays at least one minor unit. So a token
//! for an empty account can take little, and cannot take what funded payers need. No payer takes more
//! than half of the room that the others leave.

use std::collections::BTreeMap;

use bursa_protocol::{AccountId, Amount};
use serde::{Deserialize, Serialize};

/// What a payer gets whatever the others use.
const GUARANTEED_BYTES: u64 = 256 << 10;

/// What a payer gets without money, while the shard uses less than `UNFUNDED_SHARD_BYTES_MAX`.
const UNFUNDED_BYTES_MAX: u64 = 8 << 20;
const UNFUNDED_SHARD_BYTES_MAX: u64 = 128 << 20;

/// For each minor unit that the payer holds or has paid through batches. It covers a row in a
/// draft, in its run and in the guards.
const BYTES_PER_MINOR_UNIT: u64 = 128;
const PAYER_BYTES_MAX: u64 = 256 << 20;
const SHARD_BYTES_MAX: u64 = 1 << 30;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemoryUsage {
    payers: BTreeMap<AccountId, PayerUsage>,
    total_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct PayerUsage {
    bytes: u64,
    /// Counted from the debits. A record's total may be one that a client has declared.
    paid_total: Amount,
}

impl MemoryUsage {
    /// Adds `bytes` to `reserved`, an overlay on `self`, unless that exceeds a limit.
    pub fn reserve_bytes(
        &self,
        reserved: &mut Self,
        payer: AccountId,
        balance: Amount,
        bytes: u64,
    ) -> Result<(), String> {
        let usage = self.get_payer(payer);
        let payer_bytes = usage.bytes + reserved.get_payer(payer).bytes + bytes;
        let money = balance.saturating_add(usage.paid_total);
        let funded_bytes = money.saturating_mul(BYTES_PER_MINOR_UNIT).min(PAYER_BYTES_MAX);
        let shard_bytes = self.total_bytes + reserved.total_bytes + bytes;
        let own_limit = match shard_bytes < UNFUNDED_SHARD_BYTES_MAX {
            true => funded_bytes.max(UNFUNDED_BYTES_MAX),
            false => funded_bytes,
        };
        let room_bytes = SHARD_BYTES_MAX.saturating_sub(shard_bytes - payer_bytes);
        let limit = own_limit.min(room_bytes / 2).max(GUARANTEED_BYTES);
        if payer_bytes > limit {
            return Err(format!(
                "the payroll batches of account {payer} would take {payer_bytes} bytes of its \
                 shard's memory, but its limit is {limit}; fund the account, cancel a draft, or wait for the rows \
                 and payees of earlier batches to expire"
            ));
        }
        reserved.add_bytes(payer, bytes);
        Ok(())
    }

    /// Whether the payer's debits may claim no further payee.
    pub fn is_exhausted(&self, payer: AccountId) -> bool {
        self.get_payer(payer).bytes > PAYER_BYTES_MAX
    }

    pub(super) fn add_bytes(&mut self, payer: AccountId, bytes: u64) {
        self.payers.entry(payer).or_default().bytes += bytes;
        self.total_bytes += bytes;
    }

    /// Saturates, since another release may have estimated the same data as smaller.
    pub(super) fn remove_bytes(&mut self, payer: AccountId, bytes: u64) {
        let usage = self.payers.entry(payer).or_default();
        let bytes = bytes.min(usage.bytes);
        usage.bytes -= bytes;
        self.total_bytes -= bytes;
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
        let mut reserved = MemoryUsage::default();
        while usage.reserve_bytes(&mut reserved, payer, balance, GUARANTEED_BYTES).is_ok() {}
        usage.add_bytes(payer, reserved.total_bytes);
        reserved.total_bytes
    }

    #[test]
    fn empty_accounts_leave_a_funded_payer_its_whole_quota() {
        let mut usage = MemoryUsage::default();
        assert_eq!(fill_quota(&mut usage, 0, 0), UNFUNDED_BYTES_MAX);
        (1..1000).for_each(|payer| _ = fill_quota(&mut usage, payer, 0));
        assert!(usage.total_bytes < UNFUNDED_SHARD_BYTES_MAX + 1000 * GUARANTEED_BYTES);
        assert_eq!(fill_quota(&mut usage, 1000, Amount::MAX), PAYER_BYTES_MAX);
    }

    #[test]
    fn four_funded_payers_leave_room_for_a_fifth() {
        let mut usage = MemoryUsage::default();
        let quotas = [0, 1, 2, 3, 4].map(|payer| fill_quota(&mut usage, payer, Amount::MAX) >> 20);
        assert_eq!(quotas, [256, 256, 256, 128, 64]);
    }

    #[test]
    fn a_full_shard_still_takes_a_small_payroll() {
        let mut usage = MemoryUsage::default();
        (0..16).for_each(|payer| _ = fill_quota(&mut usage, payer, Amount::MAX));
        assert!(usage.total_bytes <= SHARD_BYTES_MAX + 8 * GUARANTEED_BYTES);
        assert_eq!(fill_quota(&mut usage, 16, Amount::MAX), GUARANTEED_BYTES);
    }
}
