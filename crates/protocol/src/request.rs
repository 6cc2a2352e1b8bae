//! Requests and responses of the binary protocol.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::bounded::decode_batch;
use crate::*;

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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Ledger(LedgerOperation),
    History(HistoryQuery),
    /// Answered with `ShardStatus`.
    GetShardStatus,
    /// For `CLUSTER_MAP_SHARD`. Answered with `ClusterMap`.
    GetClusterMap,
    /// For `CLUSTER_MAP_SHARD`. Commits the map if its version is the next one, and answers with
    /// `ClusterMap`; otherwise fails with `VersionConflict`.
    UpdateClusterMap(Arc<ClusterMap>),
    /// Answered with `RevocationConfirmed` once the shard's log revokes the token with `digest`, and
    /// no request of a revoked token is open.
    ConfirmRevocation {
        digest: [u8; 32],
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LedgerOperation {
    /// Every payer must belong to the shard. Answered with one or more `Transfers`.
    Transfer {
        #[serde(with = "column_list")]
        transfers: Vec<Transfer>,
        wait: Wait,
    },
    /// Like `Transfer`, with one element of `details` per transfer. Each leg of a split counts as a
    /// transfer against `BATCH_LENGTH_MAX`.
    DetailedTransfer {
        #[serde(with = "column_list")]
        transfers: Vec<Transfer>,
        #[serde(deserialize_with = "decode_batch")]
        details: Vec<TransferDetails>,
        wait: Wait,
    },
    /// Answered with `Cancelled`. Fails, and settles nothing, if the id is unused and either the
    /// payer does not exist or the disk is full.
    Cancel { from: AccountId, id: TransferId },
    /// Answered with `AccountsCreated`, in request order.
    CreateAccounts {
        #[serde(deserialize_with = "decode_batch")]
        external_ids: Vec<String>,
    },
    /// Takes effect, and advances the version, only while the account has `freeze_version`, so a
    /// delayed copy changes nothing. Answered with one element in `Accounts` if the account is then
    /// in that state, and otherwise fails with `FreezeVersionConflict`.
    SetFrozen { account: AccountId, frozen: bool, freeze_version: u64 },
    /// Starts or continues a closure. Answered with `Closure`, once the shard has committed it. Fails
    /// with `FreezeVersionConflict` if it would change an account that has another `freeze_version`.
    CloseAccount { request: CloseRequest, freeze_version: u64 },
    /// Answered with `Closure`.
    GetClosure { account: AccountId },
    /// Waits until both directions between the shard and `peer` run. Answered with `PairResumed`.
    ResumePair { peer: ShardId },
    /// Answered with `Accounts`, in request order.
    GetAccounts {
        #[serde(deserialize_with = "decode_batch")]
        accounts: Vec<AccountId>,
    },
    /// Answered with `Accounts`, in request order.
    FindAccounts {
        #[serde(deserialize_with = "decode_batch")]
        external_ids: Vec<String>,
    },
    /// Reads the shard's accounts in order of creation, which is by `id / shard_count` until a
    /// recovery. Answered with `Balances`.
    GetBalances { first_index: u64, limit: u32 },
    /// Answered with `Quote`.
    GetQuote { destination: ShardId },
    /// Answered with `Blocks`: the sealed blocks from `first_height` that are still retained.
    GetBlocks { first_height: u64 },
    /// Raises the shard's audit epoch to at least `epoch`. Answered with `Audit`.
    Audit { epoch: u64 },
    /// Answered with `Payroll`, or like `Transfer` if it pays rows.
    Payroll(Box<PayrollRequest>),
    /// Answered with `IdPaddings`: the forms of the shard's padded external ids.
    GetIdPaddings,
    /// Answered with `RecoveryDetails`.
    GetRecoveryDetails,
    /// Like `GetAccounts`, but answered with `AccountStatuses`, which reveal no balance.
    ResolveAccounts {
        #[serde(deserialize_with = "decode_batch")]
        accounts: Vec<AccountId>,
    },
    /// Like `FindAccounts`, but answered with `ResolvedExternalIds`.
    ResolveExternalIds {
        #[serde(deserialize_with = "decode_batch")]
        external_ids: Vec<String>,
    },
    /// Like `Transfer`, but each row does `action` to a hold.
    Hold {
        action: HoldAction,
        #[serde(with = "column_list")]
        rows: Vec<Transfer>,
        wait: Wait,
    },
    /// Finds a payment to `payee`, of any shard, in the shard's outbox or its open holds. Answered
    /// with `PendingPayment`.
    FindPendingPayment { payee: AccountId, id: TransferId },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryQuery {
    /// Answered with `TransferStatus`.
    GetTransfer { from: AccountId, id: TransferId },
    /// Answered with `TransferStatuses`, in request order.
    GetTransfers {
        from: AccountId,
        #[serde(deserialize_with = "decode_batch")]
        ids: Vec<TransferId>,
    },
    /// Answered with `TransferStatuses`, one per leg of a paid split and otherwise none. A leg is
    /// absent if a recovery has lost it.
    GetLegs { from: AccountId, id: TransferId },
    /// Answered with `HoldStatus`.
    GetHold { from: AccountId, id: TransferId },
    /// Answered with `Events`. No events means caught up.
    GetEvents { first_index: u64, limit: u32 },
    /// The first events of `period` that follow `cursor`. Answered with `Statement`.
    GetStatement { account: AccountId, period: Period, cursor: Option<StatementCursor>, limit: u32 },
    /// The last events of `period` that precede `cursor`. Answered with `Statement`, whose
    /// `next_cursor` is where those events end.
    GetStatementBefore {
        account: AccountId,
        period: Period,
        cursor: Option<StatementCursor>,
        limit: u32,
    },
    /// Answered with `EventChecksum`. Verifies a statement cursor of version 0.2.0.
    GetEventChecksum { index: u64 },
    /// Answered with `EventStamp`. Any reader of `account` may ask, since it does not reveal the
    /// event, which may be another account's.
    GetEventStamp { account: AccountId, index: u64 },
    /// Answered with `PastBalance`.
    GetBalanceBefore { account: AccountId, unix_ms: u64 },
    /// Answered with `EventCount`.
    CountEventsBefore { unix_ms: u64 },
    /// Answered with `AccountPage`, which starts after the `skipped_count` oldest accounts.
    GetAccountPage { skipped_count: u64, limit: u32 },
    /// Answered with `FeedHead`, once the event count is not `known_event_count` or after `wait_ms`.
    GetFeedHead { known_event_count: u64, wait_ms: u32 },
    /// Like `GetStatement`, but answered with `AnchoredStatement`.
    GetAnchoredStatement {
        account: AccountId,
        period: Period,
        cursor: Option<StatementCursor>,
        limit: u32,
    },
}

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
}

impl Operation {
    /// Whether it can change what a client reads. Each such operation has an id or a precondition.
    pub fn is_write(&self) -> bool {
        use LedgerOperation::*;
        match self {
            // No client reads a chunk until its batch is opened with it.
            Self::Ledger(Payroll(request)) => {
                request.is_write() && !matches!(request.action, PayrollAction::StoreChunk { .. })
            }
            Self::Ledger(operation) => matches!(
                operation,
                Transfer { .. }
                    | DetailedTransfer { .. }
                    | Hold { .. }
                    | Cancel { .. }
                    | CreateAccounts { .. }
                    | SetFrozen { .. }
                    | CloseAccount { .. }
            ),
            Self::UpdateClusterMap(_) => true,
            Self::History(_)
            | Self::GetShardStatus
            | Self::GetClusterMap
            | Self::ConfirmRevocation { .. } => false,
        }
    }
}

impl LedgerOperation {
    /// Returns the transfers that the operation submits, or its rows of payroll or of holds.
    pub fn get_transfers(&self) -> Option<&[Transfer]> {
        match self {
            Self::Transfer { transfers, .. } | Self::DetailedTransfer { transfers, .. } => {
                Some(transfers)
            }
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
        let Self::DetailedTransfer { details, .. } = self else { return };
        let take_details = |&index: &u32| details.get_mut(index as usize).map(std::mem::take);
        *details = indexes.iter().filter_map(take_details).collect();
    }

    pub fn get_transfers_mut(&mut self) -> Option<&mut Vec<Transfer>> {
        match self {
            Self::Transfer { transfers, .. } | Self::DetailedTransfer { transfers, .. } => {
                Some(transfers)
            }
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
        !matches!(self, Self::Transfers(TransferUpdates { is_last: false, .. }))
    }
}

impl Request {
    pub const fn get_shard_operation(&self) -> Option<(ShardId, &Operation)> {
        match self {
            Self::Shard { shard, operation } | Self::Forwarded { shard, operation, .. } => {
                Some((*shard, operation))
            }
            _ => None,
        }
    }
}
