//! Requests and responses of the binary protocol.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::account_group::with_groups;
use crate::audit::with_later_assets;
use crate::*;

pub const READ_CANCEL_VERSION: ClusterVersion = ClusterVersion(9);

/// The response to a read of up to this size is reserved like a request, so it never waits.
pub const SMALL_PAGE_BYTES_MAX: usize = 4 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// For the leader of `shard`. Every answer is linearizable.
    Shard { shard: ShardId, operation: Operation },
    /// Like `Shard`, but the leader checks the caller's token. Only nodes may send it.
    Forwarded { shard: ShardId, caller: Caller, operation: Operation },
    /// Answered with `NodeStatus`.
    GetNodeStatus,
    /// Answered with `ClusterMap`, from the node's cache.
    GetClusterMap,
    /// Answered with `RevocationConfirmed` if the map on the node's disk revokes the token with
    /// `digest`, and otherwise fails with `Unavailable`.
    ConfirmRevocation { digest: [u8; 32] },
    /// Makes this node's fenced replica the only voter of `shard`. Needs a key. Answered with
    /// `ShardRecovered`.
    RecoverShard { shard: ShardId, plan: Box<RecoveryPlan> },
    /// Lets the verification that this node's replica of `shard` runs take `lost_nodes` as empty. Needs a
    /// key. Answered with `NodeStatus`.
    VerifyWithoutNodes { shard: ShardId, lost_nodes: Vec<NodeId> },
    /// For one of this node's retained histories. Needs a key.
    RetainedHistory { id: RetainedId, action: RetainedAction },
    /// The node runs the query as a client would, and returns its response.
    Delegate(Query),
    /// Runs `step` from this node, on the store of `config`. `nonce` is new for each command.
    ProbeArchive { config: ArchiveConfig, nonce: uuid::Uuid, step: ArchiveStep },
    /// For this node's replica of `shard`. Answered with `Backup`.
    Backup { shard: ShardId, request: Box<BackupRequest> },
    /// The first step of a recovery. Needs a key. Answered with `ShardFenced` once that is durable.
    FenceShard { shard: ShardId, fence: Fence },
    /// Only nodes may send it. Answered with one or more `Reads`.
    Reads(ReadBatch),
    /// Ends the read that has this frame's tag, if it is cancellable. Has no response of its own.
    /// Needs [`READ_CANCEL_VERSION`].
    CancelRead,
}

/// A read that a node can run for a client: one of a set for every node or every shard, or one that
/// needs more than the client may see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Stands for `Request::GetNodeStatus`.
    NodeStatus { node: NodeId },
    /// Stands for `LedgerOperation::Audit`.
    Audit { shard: ShardId, epoch: u64 },
    /// Stands for `Operation::ConfirmRevocation`.
    ShardRevocation { shard: ShardId, digest: [u8; 32] },
    /// Stands for `Request::ConfirmRevocation`.
    NodeRevocation { node: NodeId, digest: [u8; 32] },
    /// Searches for a payment to the issuer, as its cancel does. Answered with `BurnFound`.
    FindBurn { id: TransferId },
    /// The same for the issuer of a later asset.
    FindAssetBurn { asset: AssetId, id: TransferId },
}

/// The definition of each operation in [`crate::ops`] names the variant that answers it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Transfers(TransferUpdates),
    Cancelled(TransferResult),
    AccountsCreated(Vec<CreatedAccount>),
    Accounts(Vec<Option<Account>>),
    /// Absent unless the account is closing or closed.
    Closure(Option<Box<Closure>>),
    Balances(Vec<Amount>),
    PairResumed(PairStatus),
    Quote(Quote),
    Blocks(Vec<BlockSummary>),
    /// `capture` is absent if the shard no longer holds the one for the requested epoch; the
    /// auditor then starts again above the highest `current_epoch`.
    Audit {
        current_epoch: u64,
        capture: Option<AuditCapture>,
        /// Absent if the shard was never recovered.
        last_recovery: Option<RecoveryId>,
    },
    TransferStatus(Option<TransferStatus>),
    TransferStatuses(Vec<Option<TransferStatus>>),
    HoldStatus(Option<HoldStatus>),
    Events(#[serde(with = "column_list::events")] Vec<Event>),
    /// Absent for an unknown account.
    Statement(Option<StatementPage>),
    ShardStatus(Box<ShardStatus>),
    NodeStatus(Box<NodeStatus>),
    ClusterMap(Arc<ClusterMap>),
    ShardRecovered(HistoryPoint),
    RetainedHistory(HistoryPoint),
    RetainedHistoryDeleted,
    RecoveryDetails(RecoveryDetails),
    Backup(BackupProgress),
    RevocationConfirmed,
    Payroll(PayrollResponse),
    IdPaddings(Vec<IdPadding>),
    AccountStatuses(Vec<Option<AccountStatus>>),
    /// Absent past the end of the history.
    EventChecksum(Option<EventChecksum>),
    /// Ends the request. Transfers without a result so far have an unknown outcome.
    Failed(RequestError),
    /// Says why the node cannot use the store.
    ArchiveProbed {
        error: Option<String>,
    },
    ResolvedExternalIds(Vec<Option<AccountId>>),
    /// Absent past the end of the history.
    EventStamp(Option<Stamp>),
    /// Absent for an unknown account.
    PastBalance(Option<PastState<Amount>>),
    EventCount(PastState<u64>),
    AccountPage(Box<AccountPage>),
    FeedHead(FeedHead),
    PendingPayment(Option<Record>),
    AnchoredStatement(Box<AnchoredStatement>),
    BurnFound(bool),
    ShardFenced,
    Reads(ReadResults),
    DetailedHold {
        from: AccountId,
        hold: Option<Box<DetailedHold>>,
    },
    Holds(Vec<DetailedHold>),
    GroupedAccounts(#[serde(with = "with_groups")] Vec<Option<Account>>),
    GroupedAccountPage(#[serde(with = "with_groups")] Box<AccountPage>),
    /// Like `Audit`, for a capture with later assets.
    AssetAudit {
        current_epoch: u64,
        #[serde(with = "with_later_assets")]
        capture: Option<AuditCapture>,
        last_recovery: Option<RecoveryId>,
    },
    /// An element is absent for an unknown account.
    Limits(Vec<Option<AccountLimits>>),
    Settings(crate::ShardSettings),
    IdOwner(Option<crate::IdOwner>),
    PausedClosures(crate::PausedClosures),
}

/// Progress of one `Transfer` request. Results are streamed, so a congested or dead destination
/// does not delay the other transfers of the batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferUpdates {
    /// The first result of each transfer, by its index in the request.
    #[serde(with = "column_list")]
    pub results: Vec<(u32, TransferResult)>,
    /// With `Wait::Credited`: transfers that were reported as `Saved` and are now credited.
    #[serde(with = "column_list")]
    pub credited: Vec<u32>,
    /// No further response follows. A transfer may be left at `Saved` if its credit is slow.
    pub is_last: bool,
    /// How long to wait before resending the results that are `Unknown` with `Overloaded`. The node
    /// has shed those, so this attempt saved none of them.
    pub retry_after_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// The node is not the leader, or lost leadership while it held the request.
    #[error("the node does not lead the shard")]
    NotLeader { leader: Option<NodeId> },
    #[error("the node is overloaded")]
    Overloaded,
    /// The node has shed every transfer of the request, so this attempt saved none.
    #[error("the shard is overloaded; resend after {retry_after_ms} ms")]
    Shed { retry_after_ms: u32 },
    #[error("the disk is full")]
    DiskFull,
    #[error("the cluster map changed concurrently")]
    VersionConflict,
    #[error("the token is unknown or revoked")]
    Unauthorized,
    #[error("the token lacks the {required} scope")]
    Forbidden { required: Scope },
    /// Names the account, unless the request is not about particular ones.
    #[error("the token is limited to certain accounts{}", .0.map_or(String::new(), |id| format!(", and {id} is not one of them")))]
    AccountForbidden(Option<AccountId>),
    #[error("account {0} does not exist")]
    UnknownAccount(AccountId),
    #[error(transparent)]
    Close(#[from] CloseError),
    /// The request changed nothing, and a resend would fail again.
    #[error("{0}")]
    Invalid(String),
    /// A resend may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The answer is unknown until the archive returns or damage is repaired. No other node could
    /// answer either, so a client does not resend by itself.
    #[error("the history cannot be read now: {0}")]
    HistoryUnavailable(String),
    #[error("account {0} was frozen or unfrozen since that freeze_version")]
    FreezeVersionConflict(AccountId),
    /// The request changed nothing.
    #[error(
        "the request needs cluster version {required}, but version {active} is active; upgrade \
         every node, and run `bursa cluster finalize-upgrade`"
    )]
    VersionInactive { required: ClusterVersion, active: ClusterVersion },
    #[error("the limits of account {0} have changed since that version")]
    LimitsVersionConflict(AccountId),
    /// From [`crate::Details::DIGEST_VERSION`] on. The request changed nothing.
    #[error(
        "account {account} is a later payer of transaction {id}; to get its outcome, name its \
         first payer, {first_payer}"
    )]
    NotFirstPayer { account: AccountId, first_payer: AccountId, id: TransferId },
}

impl LedgerOperation {
    /// Returns the operation of the lowest cluster version that carries these transfers, or with an
    /// `action` these rows of holds. `details` is empty, or has one element for each.
    pub fn from_rows(
        action: Option<HoldAction>,
        transfers: Vec<Transfer>,
        details: Vec<TransferDetails>,
        wait: Wait,
    ) -> Self {
        match (action, details.iter().all(TransferDetails::is_empty)) {
            (None, true) => Self::Transfer { transfers, wait },
            (Some(action), true) => Self::Hold { action, rows: transfers, wait },
            (None, false) if !details.iter().any(TransferDetails::is_extended) => {
                Self::DetailedTransfer { transfers, details, wait }
            }
            _ => Self::Movements { action, transfers, details, wait },
        }
    }

    /// Returns what the operation does to holds, if [`Self::get_transfers`] are their rows.
    pub const fn get_hold_action(&self) -> Option<HoldAction> {
        match *self {
            Self::Hold { action, .. } => Some(action),
            Self::Movements { action, .. } => action,
            Self::Resend { ref kind, .. } => kind.get_hold_action(),
            _ => None,
        }
    }

    /// Returns the details of [`Self::get_transfers`], or none if the operation has no such list.
    pub fn get_details(&self) -> &[TransferDetails] {
        match self {
            Self::DetailedTransfer { details, .. }
            | Self::Movements { details, .. }
            | Self::Resend { details, .. } => details,
            _ => &[],
        }
    }

    /// Returns the transfers that the operation submits, or its rows of payroll or of holds.
    pub fn get_transfers(&self) -> Option<&[Transfer]> {
        match self {
            Self::Transfer { transfers, .. }
            | Self::DetailedTransfer { transfers, .. }
            | Self::Movements { transfers, .. }
            | Self::Resend { transfers, .. } => Some(transfers),
            Self::Hold { rows, .. } => Some(rows),
            Self::Payroll(request) => match &request.action {
                PayrollAction::Pay { transfers, .. } | PayrollAction::Resend { transfers, .. } => {
                    Some(transfers)
                }
                _ => None,
            },
            _ => None,
        }
    }

    /// Keeps the details at the ascending `indexes`, after the other transfers were removed.
    pub fn retain_details(&mut self, indexes: &[u32]) {
        fn retain_items<T: Default>(items: &mut Vec<T>, indexes: &[u32]) {
            let take_item = |&index: &u32| items.get_mut(index as usize).map(std::mem::take);
            *items = indexes.iter().filter_map(take_item).collect();
        }
        match self {
            Self::DetailedTransfer { details, .. } | Self::Movements { details, .. } => {
                retain_items(details, indexes)
            }
            Self::Resend { details, bounds, .. } => {
                retain_items(details, indexes);
                retain_items(bounds, indexes);
            }
            _ => {}
        }
    }

    pub fn get_transfers_mut(&mut self) -> Option<&mut Vec<Transfer>> {
        match self {
            Self::Transfer { transfers, .. }
            | Self::DetailedTransfer { transfers, .. }
            | Self::Movements { transfers, .. }
            | Self::Resend { transfers, .. } => Some(transfers),
            Self::Hold { rows, .. } => Some(rows),
            Self::Payroll(request) => match &mut request.action {
                PayrollAction::Pay { transfers, .. } | PayrollAction::Resend { transfers, .. } => {
                    Some(transfers)
                }
                _ => None,
            },
            _ => None,
        }
    }
}

impl Response {
    /// Whether this response ends its request.
    pub const fn is_last(&self) -> bool {
        !matches!(
            self,
            Self::Transfers(TransferUpdates { is_last: false, .. })
                | Self::Reads(ReadResults { is_last: false, .. })
        )
    }
}

impl Request {
    /// Whether it holds only reads that need no log entry.
    pub const fn is_replica_read(&self) -> bool {
        match self.get_shard_operation() {
            Some((_, operation)) => operation.is_replica_read(),
            None => matches!(self, Self::Reads(_)),
        }
    }

    /// Whether it is a read that may wait for memory and scan, and so is worth a [`Self::CancelRead`].
    pub fn is_cancellable(&self) -> bool {
        self.get_shard_operation().is_some_and(|(_, operation)| {
            operation.is_replica_read()
                && operation.estimate_cost().page_bytes > SMALL_PAGE_BYTES_MAX
        })
    }

    pub const fn get_shard_operation(&self) -> Option<(ShardId, &Operation)> {
        match self {
            Self::Shard { shard, operation } | Self::Forwarded { shard, operation, .. } => {
                Some((*shard, operation))
            }
            _ => None,
        }
    }
}
