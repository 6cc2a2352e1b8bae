//! Charges what a call on a draft is about to allocate against the memory that its node has reserved.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bursa_client::ClientError;
use bursa_protocol::RequestError;

use crate::payroll::LOOKUP_ROW_COUNT;

/// One response of a shard, and its decoded form.
const BASE_BYTES: u64 = 16 << 20;

/// A row with its state, and its part of the checks. It excludes the row's text.
const ROW_BYTES: u64 = 288;

/// One id of a lookup in progress, with its result.
pub(crate) const LOOKUP_BYTES: u64 = 512;

/// The memory that one call may take, and the part of it that is charged. The default has no limit.
#[derive(Clone, Debug)]
pub struct MemoryLimit {
    limit_bytes: u64,
    used_bytes: u64,
    /// The highest sum that was refused, or zero.
    required_bytes: Arc<AtomicU64>,
}

impl Default for MemoryLimit {
    fn default() -> Self {
        Self::new(u64::MAX)
    }
}

impl MemoryLimit {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, used_bytes: BASE_BYTES, required_bytes: Arc::default() }
    }

    /// Returns what a commit takes for rows with `text_bytes` in their pages, besides what its payer's
    /// history adds.
    pub fn get_commit_bytes(row_count: u64, text_bytes: u64) -> u64 {
        BASE_BYTES + get_row_bytes(row_count) + get_text_bytes(text_bytes)
    }

    /// If a call has failed for this limit, returns one with which it gets further.
    pub fn get_required_bytes(&self) -> Option<u64> {
        Some(self.required_bytes.load(Ordering::Relaxed)).filter(|&bytes| bytes > 0)
    }

    pub(crate) const fn is_unlimited(&self) -> bool {
        self.limit_bytes == u64::MAX
    }

    pub(crate) const fn get_free_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.used_bytes)
    }

    /// Returns a copy with `bytes` more in use, so a charge ends with its copy.
    pub(crate) fn charge_bytes(&self, bytes: u64) -> Result<Self, ClientError> {
        let used_bytes = self.used_bytes.saturating_add(bytes);
        if used_bytes > self.limit_bytes {
            self.required_bytes.fetch_max(used_bytes, Ordering::Relaxed);
            return Err(RequestError::Overloaded.into());
        }
        Ok(Self { used_bytes, ..self.clone() })
    }

    pub(crate) fn charge_rows(&self, row_count: u64) -> Result<Self, ClientError> {
        self.charge_bytes(get_row_bytes(row_count))
    }
}

/// The allocator rounds each text up by at most a quarter.
pub(crate) const fn get_text_bytes(encoded_bytes: u64) -> u64 {
    encoded_bytes * 5 / 4
}

fn get_row_bytes(row_count: u64) -> u64 {
    row_count * ROW_BYTES + row_count.min(LOOKUP_ROW_COUNT as u64) * LOOKUP_BYTES
}
