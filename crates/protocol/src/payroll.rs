//! Payroll batches, which the payer's shard records so that no payout is made twice.

mod batch_name;
mod runs;

use serde::{Deserialize, Serialize};

pub use self::batch_name::BatchName;
pub use self::runs::*;
use crate::bounded::decode_batch;
use crate::{AccountId, RecoveryId, Transfer, TransferId, Wait};

pub const PAYROLL_NAME_BYTES_MAX: usize = 1024;

/// The most ids that a row gets. Versions before 0.4.0 had no limit.
pub const PAYROLL_ROW_ID_COUNT_MAX: u32 = 16;

/// The most batches in one page.
pub const PAYROLL_PAGE_LENGTH_MAX: u32 = 256;

/// The longest [`RowChunk`].
pub const PAYROLL_CHUNK_BYTES_MAX: usize = 512 << 10;

/// A `Chunks` response takes no further chunk once it has this size.
pub const PAYROLL_READ_BYTES_MAX: usize = 2 << 20;

/// A batch keeps its rows for this long after it was last active, and other batches must not
/// repeat them. After it, the same name is taken for a mistake.
pub const PAYROLL_REPEAT_INTERVAL_MS: u64 = 24 * 3600 * 1000;

/// A batch keeps the set of its payees for this long after it was last opened or paid a row.
pub const PAYROLL_CLAIM_RETENTION_MS: u64 = 7 * PAYROLL_REPEAT_INTERVAL_MS;

/// The first [`PAYMENT_DIGEST_BYTES`] are those of the SHA-256 of a file's payees and amounts, in
/// sorted order. The others also cover the rows' references. A retry does not change them.
pub type ContentDigest = [u8; 32];

pub const PAYMENT_DIGEST_BYTES: usize = 16;

/// Payees and amounts of one file. Only clients decode them, so a comparison costs the shard's
/// leader no CPU time.
pub type EncodedRows = bytes::Bytes;

/// For the payer's shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollRequest {
    pub payer: AccountId,
    pub batch_name: String,
    pub action: PayrollAction,
    /// The [`PayrollPage::last_recovery`] from before the client's other reads. A later recovery
    /// may have lost what they showed, so a write then fails, and a row gets `BatchNotOpen`.
    pub expected_recovery: Option<RecoveryId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PayrollAction {
    /// Reads the payer's batches by name, from `batch_name` on. Answered with `Page`.
    List { limit: u32 },
    /// Changes nothing. Answered with `Review`.
    Check { opening: PayrollOpening, is_retry: bool },
    /// Records the batch or its new content, and adds the stored chunks of that content to the
    /// batch's rows. Answered with `Done`, or with the `Review` that forbids it.
    Open {
        opening: PayrollOpening,
        /// Whether a pending row was rejected under an earlier id. Another batch may have paid it
        /// since, so the opening needs a comparison even if its file is recorded.
        is_retry: bool,
        /// The number of stored chunks, or zero to add no rows.
        chunk_count: u32,
        /// The [`PayrollReview::revision`] up to which the client has compared the rows.
        compared_revision: u64,
        /// The version of the record that the client has read. Other content replaces only that
        /// version, so a delayed request cannot undo a later run.
        batch_version: u64,
    },
    /// Returns those of `payees` that the batch has claimed. Answered with `Claims`.
    FindClaims {
        /// Also returns those that any batch may have paid before a recovery.
        includes_restored_debits: bool,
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
        /// Pays although [`PayrollPage::needs_release`]. Otherwise a row then gets `BatchNotOpen`.
        pays_pending: bool,
    },
    /// Marks the batch as fully paid, if its content has `digest`. Answered with `Done`.
    Complete { digest: ContentDigest },
    /// Stores a chunk of the file with `digest`, which has no effect until `Open`. Answered with
    /// `Done`.
    StoreChunk { digest: ContentDigest, index: u32, rows: EncodedRows },
    /// Reads the rows of the payer's other batches that were active within the last day, and were
    /// opened after `compared_revision`. Answered with `Chunks`, in key order from `first_key` on.
    ReadChunks { compared_revision: u64, first_key: ChunkKey },
    /// Pays lost rows of the batch, which need not be recorded, unless it has claimed their payees.
    /// Each debit then counts as a restored one, until the batch claims it.
    Resend {
        #[serde(deserialize_with = "decode_batch")]
        transfers: Vec<Transfer>,
        wait: Wait,
    },
    /// Fails unless the payer's memory limit has room for the file with `digest`, whose chunks have
    /// `row_bytes` in total, and for the batch's record. Changes nothing. Answered with `Done`.
    CheckMemory { digest: ContentDigest, chunk_count: u32, row_bytes: u64 },
    /// Returns those of `debits` that a recovery or `resend` has restored, and that no batch has
    /// claimed. Answered with `RestoredDebits`.
    FindRestoredDebits {
        #[serde(deserialize_with = "decode_batch")]
        debits: Vec<DebitKey>,
    },
    /// Adds the same debits to the batch's payments, which releases their payees for the payer's
    /// other batches. Answered with `Done`.
    ClaimRestoredDebits {
        #[serde(deserialize_with = "decode_batch")]
        debits: Vec<DebitKey>,
    },
    /// Clears [`PayrollPage::needs_release`] for all payers of the shard. `payer` must be its fee
    /// account, so that only an admin may send it. Answered with `Done`.
    Release,
}

/// Identifies a debit among those of its payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DebitKey {
    pub payee: AccountId,
    #[serde(with = "uuid::serde::compact")]
    pub id: TransferId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkKey {
    pub batch_name: String,
    pub digest: ContentDigest,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowChunk {
    pub key: ChunkKey,
    pub rows: EncodedRows,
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
    Review(Box<PayrollReview>),
    Claims(Vec<AccountId>),
    Done,
    /// `next_key` is absent after the last chunk.
    Chunks {
        chunks: Vec<RowChunk>,
        next_key: Option<ChunkKey>,
    },
    RestoredDebits(Vec<DebitKey>),
    Status(Box<PayrollStatus>),
    Refused(RunRefusal),
    /// `next_index` is absent after the last page.
    DraftPages {
        version: u64,
        pages: Vec<(u32, DraftPage)>,
        next_index: Option<u32>,
    },
    CancelledRuns(Vec<CancelledRun>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollPage {
    pub batches: Vec<PayrollBatch>,
    /// When the payer's first batch was recorded.
    pub first_recorded_unix_ms: Option<u64>,
    /// No payroll debit of the payer after this time lacks stored rows. `None` if none does.
    pub unrecorded_until_unix_ms: Option<u64>,
    /// Whether a recovery has restored payroll debits of the payer that no batch has claimed yet.
    pub has_restored_debits: bool,
    /// The shard's latest recovery or restore.
    pub last_recovery: Option<RecoveryId>,
    /// Whether no admin has released payroll since `last_recovery`, which may have lost the
    /// rejection of any pending row.
    pub needs_release: bool,
    /// Whether a row of the payer may be paid under a later id while an earlier one has no record,
    /// because the shard lost that rejection.
    pub may_have_batchless_debits: bool,
    /// The clock of the shard's leader.
    pub unix_ms: u64,
    /// A batch that was active from this time on counts as recent. It is at least a day ago by both
    /// the clock and the shard's block count.
    pub recent_since_unix_ms: u64,
    /// The version of the requested batch's record, or zero if it has none.
    pub batch_version: u64,
    /// The digests of the latest files that the requested batch was opened with.
    pub batch_digests: Vec<ContentDigest>,
    /// When the requested batch last paid a row, or was opened to pay one.
    pub batch_active_unix_ms: u64,
}

/// How an opening relates to the payer's other batches. It omits what the opening overrides.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollReview {
    /// A batch with nearly the same name.
    pub similar_batch: Option<PayrollBatch>,
    /// A recent batch that had the same digest, and has no stored rows to compare instead.
    pub identical_batch: Option<PayrollBatch>,
    /// Whether the client must compare the pending rows with those of the other batches.
    pub needs_comparison: bool,
    /// Increases whenever a batch of the payer is opened with rows.
    pub revision: u64,
    /// Whether the batch already has the rows of this content.
    pub has_rows: bool,
    /// The version of the batch's record, if that has other content.
    pub replaced_version: Option<u64>,
}

/// Whether `id` has the version and the variant of the ids that are derived from a batch's rows.
#[inline]
pub const fn is_payroll_id(id: TransferId) -> bool {
    id.get_version_num() == uuid::Version::Custom as usize
        && matches!(id.get_variant(), uuid::Variant::RFC4122)
}

impl PayrollRequest {
    pub const fn is_write(&self) -> bool {
        use PayrollAction::*;
        !matches!(
            self.action,
            List { .. }
                | Check { .. }
                | FindClaims { .. }
                | ReadChunks { .. }
                | CheckMemory { .. }
                | FindRestoredDebits { .. }
        )
    }

    /// Returns the number of transfers, payees or batches that the request or its answer holds.
    pub fn get_length(&self) -> usize {
        use PayrollAction::*;
        match &self.action {
            List { limit } => *limit as usize,
            FindClaims { payees, .. } | RestoreClaims { payees, .. } => payees.len(),
            Pay { transfers, .. } | Resend { transfers, .. } => transfers.len(),
            FindRestoredDebits { debits } | ClaimRestoredDebits { debits } => debits.len(),
            Check { .. }
            | Release
            | Open { .. }
            | Complete { .. }
            | StoreChunk { .. }
            | ReadChunks { .. }
            | CheckMemory { .. } => 1,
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
