//! Payroll batches, which the payer's shard records so that no payout is made twice.

use serde::{Deserialize, Serialize};

use crate::bounded::decode_batch;
use crate::{AccountId, Transfer, TransferId, Wait};

pub const PAYROLL_NAME_BYTES_MAX: usize = 1024;

/// The most batches in one page.
pub const PAYROLL_PAGE_LENGTH_MAX: u32 = 256;

/// Within this time, the same content is taken for the same payout. After it, the same name is
/// taken for a mistake.
pub const PAYROLL_REPEAT_INTERVAL_MS: u64 = 24 * 3600 * 1000;

/// A batch keeps the set of its payees for this long after it was last opened or paid a row.
pub const PAYROLL_CLAIM_RETENTION_MS: u64 = 7 * PAYROLL_REPEAT_INTERVAL_MS;

/// SHA-256 of a file's payees and amounts, in sorted order.
pub type ContentDigest = [u8; 32];

/// For the payer's shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollRequest {
    pub payer: AccountId,
    pub batch_name: String,
    pub action: PayrollAction,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PayrollAction {
    /// Reads the payer's batches by name, from `batch_name` on. Answered with `Page`.
    List { limit: u32 },
    /// Answered like `Open`, but changes nothing.
    Check(PayrollOpening),
    /// Records the batch or its new content, unless that conflicts with another batch. Answered
    /// with `Conflicts`.
    Open(PayrollOpening),
    /// Returns those of `payees` that the batch has paid, or may have paid before a recovery.
    /// Answered with `Claims`.
    FindClaims {
        #[serde(deserialize_with = "decode_batch")]
        payees: Vec<AccountId>,
    },
    /// Adds payees that the batch paid before it was recorded, or whose claims have expired. The
    /// last request gives the number of payments that all have covered. Answered with `Done`.
    RestoreClaims {
        #[serde(deserialize_with = "decode_batch")]
        payees: Vec<AccountId>,
        payment_count: Option<u64>,
    },
    /// Like `LedgerOperation::Transfer`, but each debit also claims its payee.
    Pay {
        #[serde(deserialize_with = "decode_batch")]
        transfers: Vec<Transfer>,
        wait: Wait,
        allows_repeated_payee: bool,
    },
    /// Marks the batch as fully paid, if its content has `digest`. Answered with `Done`.
    Complete { digest: ContentDigest },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollOpening {
    /// Equal for names that are near-duplicates.
    pub normalized_name: String,
    pub content: PayrollContent,
    /// The file's rows that the history shows as paid. The shard adopts them if it counted fewer.
    pub paid: PayrollPayments,
    pub has_pending_rows: bool,
    pub allows_similar_name: bool,
    pub allows_same_content: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollContent {
    pub row_count: u64,
    pub total: u128,
    pub digest: ContentDigest,
}

/// The times are those of the first and last debit, and zero if `count` is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollPayments {
    pub count: u64,
    pub total: u128,
    pub first_unix_ms: u64,
    pub last_unix_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollBatch {
    pub name: String,
    pub recorded_unix_ms: u64,
    /// Of the file that the batch was last opened with.
    pub content: PayrollContent,
    /// Over all files.
    pub paid: PayrollPayments,
    pub is_complete: bool,
    /// Whether the shard knows every payee that the batch has paid.
    pub has_all_claims: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PayrollResponse {
    Page(PayrollPage),
    /// Empty if the batch may be paid.
    Conflicts(Vec<(PayrollConflict, PayrollBatch)>),
    Claims(Vec<AccountId>),
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollPage {
    pub batches: Vec<PayrollBatch>,
    /// When the payer's first batch was recorded.
    pub first_recorded_unix_ms: Option<u64>,
    /// Whether a recovery has restored payroll debits of the payer that no batch has claimed yet.
    pub has_restored_debits: bool,
    /// The clock of the shard's leader.
    pub unix_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PayrollConflict {
    SimilarName,
    SameContent,
}

/// Whether `id` has the version of the ids that are derived from a batch's rows.
pub const fn is_payroll_id(id: TransferId) -> bool {
    matches!(id.get_version(), Some(uuid::Version::Custom))
}

impl PayrollRequest {
    pub const fn is_write(&self) -> bool {
        use PayrollAction::*;
        !matches!(self.action, List { .. } | Check(_) | FindClaims { .. })
    }

    /// Returns the number of transfers, payees or batches that the request or its answer holds.
    pub fn get_length(&self) -> usize {
        use PayrollAction::*;
        match &self.action {
            List { limit } => *limit as usize,
            FindClaims { payees } | RestoreClaims { payees, .. } => payees.len(),
            Pay { transfers, .. } => transfers.len(),
            Check(_) | Open(_) | Complete { .. } => 1,
        }
    }
}

impl PayrollPayments {
    pub fn add_payments(&mut self, count: u64, total: u128, unix_ms: u64) {
        self.first_unix_ms =
            if self.count == 0 { unix_ms } else { self.first_unix_ms.min(unix_ms) };
        self.last_unix_ms = self.last_unix_ms.max(unix_ms);
        self.count = self.count.saturating_add(count);
        self.total = self.total.saturating_add(total);
    }
}
