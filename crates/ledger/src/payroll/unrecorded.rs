//! Which payers may have payroll debits that no stored rows describe, as versions 0.1.0 and 0.2.0
//! made them. Only those payers' runs have to read the history, which may need the archive.

use std::collections::BTreeMap;

use bursa_protocol::AccountId;
use serde::{Deserialize, Serialize};

use crate::receipt::fold_checksum;

/// Any transfer can have a payroll id, so payers share buckets to bound the memory.
const BUCKET_BITS: u32 = 12;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnrecordedDebits {
    last_unix_ms_by_bucket: BTreeMap<u64, u64>,
    /// Applies to every payer.
    last_unix_ms: Option<u64>,
}

impl UnrecordedDebits {
    pub fn for_every_payer(last_unix_ms: Option<u64>) -> Self {
        Self { last_unix_ms, ..Self::default() }
    }

    pub fn add_debit(&mut self, payer: AccountId, unix_ms: u64) {
        let last_unix_ms = self.last_unix_ms_by_bucket.entry(get_bucket(payer)).or_default();
        *last_unix_ms = unix_ms.max(*last_unix_ms);
    }

    /// Returns an upper bound on the time of the payer's last such debit.
    pub fn get_last_unix_ms(&self, payer: AccountId) -> Option<u64> {
        self.last_unix_ms_by_bucket.get(&get_bucket(payer)).copied().max(self.last_unix_ms)
    }
}

fn get_bucket(payer: AccountId) -> u64 {
    fold_checksum(0, payer) >> (u64::BITS - BUCKET_BITS)
}
