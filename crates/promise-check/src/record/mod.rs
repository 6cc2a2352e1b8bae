//! What clients sent and received, and the event logs that the cluster served afterwards.

mod assets;
mod payroll;
mod wallet;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use uuid::Uuid;

pub use assets::*;
pub use payroll::*;
pub use wallet::*;

pub type AccountId = u64;
pub type ShardIndex = usize;
/// Minor units. Signed, so that a negative balance is a violation and not a parse error.
pub type Amount = i64;
/// Microseconds since the start of the run, on the checker's monotonic clock.
pub type Micros = u64;

pub const RECORD_FORMAT: u32 = 5;
/// The payer of a mint and the payee of a burn. It lives on shard 0.
pub const ISSUER: AccountId = 18_446_462_598_732_840_960;
/// A payee that is assumed not to exist.
pub const UNKNOWN_ACCOUNT: AccountId = u32::MAX as AccountId;

/// Everything that the checks read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub format: u32,
    pub block_interval_ms: u64,
    /// The accounts that the run created, all with balance 0.
    pub accounts: BTreeSet<AccountId>,
    pub operations: Vec<Operation>,
    /// Each shard's complete event log, read after the last transfer was credited.
    pub events: Vec<Vec<Event>>,
    pub initial_audit: Audit,
    pub final_audit: Audit,
    /// Replies that do not match the documented API.
    pub malformed_replies: Vec<String>,
    /// The groups of cases that the load was meant to produce.
    pub case_groups: BTreeSet<CaseGroup>,
    pub rewind: Option<Rewind>,
    /// Two shards that both answer clients may have had no path between them.
    pub has_partitions: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CaseGroup {
    Transfers,
    Tokens,
    Payroll,
    Rewind,
    Bursts,
    Wallet,
    Closures,
    Exports,
    Assets,
    Transactions,
    Drafts,
}

/// The loss of committed entries on some shards, and their recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewind {
    /// For each rewound shard, the time before which it lost nothing.
    pub intact_until: BTreeMap<ShardIndex, Micros>,
    /// No node with the lost entries answers a call that starts later.
    pub lost_at: Micros,
    /// No operator's command could reopen a rewound shard before this time.
    pub commanded_at: Micros,
    /// All shards were open and healthy again.
    pub recovered_at: Micros,
}

impl Rewind {
    /// Whether `shard` can have answered `operation` from entries that it then lost.
    pub fn may_lose(&self, operation: &Operation, shard: ShardIndex) -> bool {
        operation.start <= self.lost_at && self.overlaps(operation, shard)
    }

    /// Whether `operation` ran while `shard` wrote the lost entries or was being recovered.
    pub fn overlaps(&self, operation: &Operation, shard: ShardIndex) -> bool {
        let intact_until = self.intact_until.get(&shard);
        operation.start <= self.recovered_at && intact_until.is_some_and(|&t| operation.end >= t)
    }
}

impl Record {
    pub fn read_json(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let record: Self = serde_json::from_slice(&bytes).context("not a record")?;
        ensure!(record.format == RECORD_FORMAT, "unsupported record format {}", record.format);
        Ok(record)
    }

    pub fn write_json(&self, path: &Path) -> Result<()> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut writer = BufWriter::new(file);
        serde_json::to_writer(&mut writer, self)?;
        Ok(writer.flush()?)
    }
}

pub fn compute_shard(account: AccountId, shard_count: usize) -> ShardIndex {
    // The fee accounts follow the issuer, one for each shard.
    match account.checked_sub(ISSUER) {
        Some(offset) => (offset % assets::SYSTEM_IDS_PER_ASSET).saturating_sub(1) as ShardIndex,
        None => (account % shard_count as u64) as ShardIndex,
    }
}

/// One call and its reply. The transfers of a batch are separate operations with equal times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub start: Micros,
    pub end: Micros,
    pub node_index: usize,
    pub call: Call,
}

/// A write is always recorded, and a read only if it was answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// Includes mints and burns.
    Send {
        transfer: Transfer,
        outcome: Outcome,
    },
    Cancel {
        key: TransferKey,
        outcome: Outcome,
    },
    /// A cancel answered 409, which says that `key.account` has received a transfer with that id.
    RefuseCancel {
        key: TransferKey,
    },
    SendPayment {
        payment: Box<Payment>,
        outcome: Outcome,
    },
    CreateHold {
        hold: Hold,
        outcome: Outcome,
    },
    EndHold {
        key: TransferKey,
        action: HoldAction,
        outcome: Outcome,
    },
    /// `state` is `None` for a 404.
    ReadHold {
        key: TransferKey,
        state: Option<HoldState>,
    },
    /// `closure` is `None` if there was no reply.
    CloseAccount {
        account: AccountId,
        sweep_to: AccountId,
        closure: Option<Closure>,
    },
    ReadClosure {
        account: AccountId,
        closure: Closure,
    },
    SetFrozen {
        account: AccountId,
        frozen: bool,
        confirmed: bool,
    },
    /// `before` and `after` are the state of the resource that `write` would change.
    SendDelayedCopy {
        write: Box<str>,
        before: Box<str>,
        after: Box<str>,
    },
    /// `outcome` is `None` for a 404.
    Lookup {
        key: TransferKey,
        outcome: Option<Outcome>,
    },
    ReadAccount(Account),
    /// All pages of a statement.
    ReadStatement {
        account: AccountId,
        entries: Vec<StatementEntry>,
    },
    /// The page that starts at index `offset` of the shard's log.
    ReadEvents {
        shard: ShardIndex,
        offset: usize,
        events: Vec<Event>,
    },
    /// One shard's part of a page of the feed. Without events, the page said "caught up".
    ReadFeed {
        shard: ShardIndex,
        offset: usize,
        events: Vec<Event>,
        indexes: Vec<usize>,
    },
    /// The feed answered 400 to a cursor that it had issued.
    RefuseFeedCursor,
    ReadPeriod(PeriodStatement),
    ReadPastBalance {
        account: AccountId,
        as_of: UnixMs,
        balance: Amount,
    },
    Export(Export),
    ReadShard {
        shard: ShardIndex,
        status: ShardStatus,
    },
    ReadAudit(Audit),
    /// After the load, with none of the asset in flight.
    ReadFinalAssetAudit {
        asset: AssetId,
        audit: Audit,
    },
    /// Recorded only if it was confirmed.
    SetLimit {
        account: AccountId,
        period: LimitPeriod,
        amount: Amount,
    },
    /// Every shard's status, read twice when all nodes were ready. No fault followed until the
    /// receipts that `sources` counts as sent were credited.
    ReadRecovery {
        sources: Vec<ShardStatus>,
        destinations: Vec<ShardStatus>,
    },
    /// A page of events or of a statement got a 400 for a cursor that the cluster had issued.
    RefuseCursor {
        shard: ShardIndex,
    },
    /// Recorded only if it was answered.
    CreateAccount {
        external_id: Uuid,
        account: AccountId,
    },
    /// Recorded only once the revocation has succeeded.
    RevokeToken {
        token: Uuid,
    },
    /// A request with a token other than the admin's. Recorded only if it was answered.
    UseToken {
        token: Uuid,
        is_write: bool,
        is_in_scope: bool,
        is_accepted: bool,
    },
    RunPayroll(PayrollRun),
    UploadDraft(PayrollDraft),
    /// The reply to a commit, a cancel or a read.
    ReadPayroll {
        index: DraftIndex,
        progress: PayrollProgress,
    },
    ReadPayrollRows {
        index: DraftIndex,
        rows: Vec<DraftRow>,
    },
    /// A commit answered 409.
    RefuseCommit {
        index: DraftIndex,
        problem: String,
    },
    CancelPayroll {
        index: DraftIndex,
    },
    /// `recover-shard --accept-data-loss` for a shard whose majority was up and intact.
    RecoverIntactShard {
        shard: ShardIndex,
        exit_code: Option<i32>,
    },
    /// A recovery report's `intact_event_count`, and the first events after its `intact_cursor`.
    ReadIntactCursor {
        shard: ShardIndex,
        event_count: usize,
        events: Vec<Event>,
    },
    /// The transfers of all retained histories, after every lost replica has returned with its disk.
    ListRetained {
        paid: BTreeSet<TransferKey>,
        missing: BTreeSet<TransferKey>,
    },
    /// The last `bursa resend` after a restore. The transfers name the new account ids.
    Resend {
        transfers: Vec<Transfer>,
        exit_code: Option<i32>,
    },
    /// `/readyz` of a node that was healthy, and has had no fault since.
    ProbeReadiness {
        is_ready: bool,
    },
    /// By the nodes' metrics, the entries that a leader proposed while another was in flight.
    CountPipelinedEntries {
        count: u64,
    },
    InjectFault {
        name: String,
    },
}

/// One `bursa payroll run`. A payee and amount identify a payment among all of the payer's batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PayrollRun {
    pub payer: AccountId,
    pub rows: Vec<PayrollRow>,
    /// `None` if the process was killed.
    pub exit_code: Option<i32>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PayrollRow {
    pub payee: AccountId,
    pub amount: Amount,
    pub status: RowStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowStatus {
    PaidNow,
    PaidBefore,
    Unconfirmed,
}

impl Call {
    /// Whether this is a payment that was accepted without `replayed`.
    pub fn is_first_acceptance(&self) -> bool {
        self.get_max_fee().is_some()
            && (self.get_outcome().and_then(|(_, outcome)| outcome.acceptance()))
                .is_some_and(|acceptance| !acceptance.replayed)
    }

    /// The `max_fee` of an attempt to pay that can have moved money.
    pub fn get_max_fee(&self) -> Option<Amount> {
        let (max_fee, outcome) = match *self {
            Self::Send { transfer, outcome } => (transfer.max_fee, outcome),
            Self::SendPayment { ref payment, outcome } => (payment.max_fee, outcome),
            Self::EndHold { action: HoldAction::Capture { max_fee, .. }, outcome, .. } => {
                (max_fee, outcome)
            }
            _ => return None,
        };
        outcome.may_move_money().then_some(max_fee)
    }

    pub fn get_closure(&self) -> Option<(AccountId, Closure)> {
        match *self {
            Self::CloseAccount { account, closure: Some(closure), .. }
            | Self::ReadClosure { account, closure } => Some((account, closure)),
            _ => None,
        }
    }

    /// What the reply says about an id. A rejected capture or void leaves the id as it was.
    pub fn get_outcome(&self) -> Option<(TransferKey, Outcome)> {
        match *self {
            Self::Send { transfer, outcome } => Some((transfer.key(), outcome)),
            Self::SendPayment { ref payment, outcome } => Some((payment.key, outcome)),
            Self::CreateHold { hold, outcome } => Some((hold.key(), outcome)),
            Self::EndHold { outcome: Outcome::Rejected { .. }, .. } => None,
            Self::EndHold { key, outcome, .. } => Some((key, outcome)),
            Self::Cancel { key, outcome } | Self::Lookup { key, outcome: Some(outcome) } => {
                Some((key, outcome))
            }
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub id: Uuid,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub max_fee: Amount,
}

impl Transfer {
    pub fn key(&self) -> TransferKey {
        TransferKey { account: self.from, id: self.id }
    }
}

/// An id with its scope, the payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransferKey {
    pub account: AccountId,
    pub id: Uuid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    Saved(Acceptance),
    Credited(Acceptance),
    Held {
        state: HoldState,
        expires_at_ms: Option<UnixMs>,
        replayed: bool,
    },
    Voided {
        replayed: bool,
    },
    Rejected {
        reason: Rejection,
    },
    RetryLater {
        reason: Refusal,
    },
    /// The status `unknown` with the reason `overloaded`: this attempt saved nothing.
    Overloaded,
    /// Any other `unknown`, or no reply.
    Unknown,
}

impl Outcome {
    pub fn acceptance(&self) -> Option<Acceptance> {
        match *self {
            Self::Saved(acceptance) | Self::Credited(acceptance) => Some(acceptance),
            _ => None,
        }
    }

    pub fn is_final(&self) -> bool {
        !matches!(self, Self::RetryLater { .. } | Self::Overloaded | Self::Unknown)
    }

    /// Whether the attempt that ended so can have added an event to the log.
    pub fn may_add_event(&self) -> bool {
        !matches!(self, Self::RetryLater { .. } | Self::Overloaded)
    }

    /// Whether the attempt that ended so can have moved money.
    pub fn may_move_money(&self) -> bool {
        self.may_add_event() && !matches!(self, Self::Rejected { .. })
    }
}

#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    #[serde_as(as = "DisplayFromStr")]
    pub fee: Amount,
    pub sequence: Option<u64>,
    pub replayed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    InsufficientFunds,
    UnknownAccount,
    SameAccount,
    AccountFrozen,
    InvalidAmount,
    IdConflict,
    Cancelled,
    AccountClosed,
    UnknownOriginal,
    RefundExceedsOriginal,
    UnknownHold,
    HoldCaptured,
    HoldVoided,
    HoldExpired,
    AmountExceedsHold,
    AssetMismatch,
    LimitExceeded,
    PayersNotColocated,
    PayeeAlreadyPaid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    FeeTooLow,
    Congested,
    DestinationUnavailable,
    DiskFull,
    /// Of a capture.
    AccountFrozen,
}

#[serde_as]
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Account {
    pub id: AccountId,
    #[serde_as(as = "DisplayFromStr")]
    pub balance: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub held: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub available: Amount,
    pub frozen: bool,
    pub status: AccountStatus,
    pub height: u64,
}

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub kind: EventKind,
    pub height: u64,
    pub unix_ms: UnixMs,
    pub id: Uuid,
    pub from: AccountId,
    pub to: AccountId,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub fee: Amount,
    pub sequence: Option<u64>,
    pub reason: Option<Rejection>,
    pub reference: Option<Box<str>>,
    pub refund_of: Option<Uuid>,
    /// 0 unless the event is a later leg of a split.
    #[serde(default)]
    pub leg_index: u8,
    pub code: Option<u16>,
    /// The scope of `id`, if that is not `from`.
    pub first_payer: Option<AccountId>,
    /// Another source pays the rest of the leg.
    #[serde(default)]
    pub is_partial: bool,
    #[serde(default)]
    pub is_seizure: bool,
}

impl Event {
    /// The account on whose shard the event belongs.
    pub fn account(&self) -> AccountId {
        match self.kind {
            EventKind::Credit | EventKind::Shortfall | EventKind::AccountCreated => self.to,
            _ => self.from,
        }
    }

    pub fn key(&self) -> TransferKey {
        TransferKey { account: self.first_payer.unwrap_or(self.from), id: self.id }
    }

    pub fn get_leg(&self) -> Leg {
        Leg { to: self.to, amount: self.amount }
    }

    pub fn balance_change(&self) -> Amount {
        match self.kind {
            EventKind::Credit | EventKind::Shortfall => self.amount,
            EventKind::Debit | EventKind::Repayment => -self.amount - self.fee,
            _ => 0,
        }
    }

    /// The change to the account's debt, and to the audit's `recovery_adjustment`.
    pub fn get_debt_change(&self) -> Amount {
        match self.kind {
            EventKind::Shortfall | EventKind::Repayment => self.balance_change(),
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Debit,
    Credit,
    Rejected,
    AccountCreated,
    Frozen,
    Unfrozen,
    PairResumed,
    Shortfall,
    Repayment,
    Recovered,
    HoldCreated,
    HoldCaptured,
    HoldVoided,
    HoldExpired,
    AccountClosing,
    AccountClosed,
    IdReserved,
}

impl EventKind {
    /// The state in which an event of this kind leaves the hold that it ends.
    pub fn get_hold_ending(self) -> Option<HoldState> {
        match self {
            Self::HoldCaptured => Some(HoldState::Captured),
            Self::HoldVoided => Some(HoldState::Voided),
            Self::HoldExpired => Some(HoldState::Expired),
            _ => None,
        }
    }
}

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementEntry {
    pub id: Uuid,
    pub reference: Option<Box<str>>,
    /// The running balance after the entry.
    #[serde_as(as = "DisplayFromStr")]
    pub balance: Amount,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub leader: usize,
    pub term: u64,
    pub height: u64,
    pub backlog: usize,
    pub receipt_quota: usize,
    pub delay_bound_blocks: u64,
    pub pairs: Vec<PairStatus>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PairStatus {
    pub peer: ShardIndex,
    pub next_send: usize,
    pub next_expected: usize,
    /// Receipts from `peer` that have arrived and are not credited yet.
    pub backlog: usize,
    pub halted: bool,
}

#[serde_as]
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Audit {
    #[serde_as(as = "DisplayFromStr")]
    pub supply: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub balances: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub fees: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub in_flight: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub recovery_adjustment: Amount,
    pub ok: bool,
}
