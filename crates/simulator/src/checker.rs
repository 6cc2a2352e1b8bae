//! Checks every replica after every step, and every response, against one model.
//!
//! The checker sees the whole cluster at once. An event counts as committed from the moment that
//! any replica applies it, and a response must match the model at some moment between its request
//! and its arrival.

mod assets;
mod closures;
mod copies;
mod delay;
mod details;
mod fees;
mod freezes;
mod holds;
mod maps;
mod model;
mod past;
mod payroll;
mod reads;
mod recovery;
mod replicas;
mod reports;
mod retained;
mod timeline;
mod transactions;
mod transfers;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use bursa_ledger::RequestId;
use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{
    AccountId, AuditCapture, LedgerConfig, LedgerOperation, NodeId, Operation, RequestError,
    Response, ShardId, TransferResult,
};

use self::assets::LimitChecker;
pub use self::assets::{ASSET_COUNT, LATER_FEE_CEILINGS, get_limit_period};
use self::closures::ClosureHistory;
pub use self::copies::{CopyTracker, MountedDisk, take_inventories_with_store};
use self::delay::BacklogTrace;
use self::details::DetailChecker;
use self::fees::FeeChecker;
use self::freezes::FreezeHistory;
use self::holds::HoldChecker;
use self::maps::MapTrace;
pub use self::model::{Model, TransferKey};
use self::payroll::PayrollChecker;
pub use self::payroll::{Row, RowId};
pub use self::recovery::Loss;
use self::recovery::RecoveryChecker;
use self::replicas::{ReplicaCursor, ShardTrace};
use self::retained::RetainedTrace;
use self::transactions::TransactionChecker;
use self::transfers::KeyHistory;
use self::versions::VersionTrace;
use crate::counters::Counters;
use crate::violation::{Verdict, violate};

pub struct Checker {
    pub model: Model,
    pub counters: Counters,
    open_requests: BTreeMap<RequestId, OpenRequest>,
    keys: BTreeMap<TransferKey, KeyHistory>,
    details: DetailChecker,
    transactions: TransactionChecker,
    holds: HoldChecker,
    fees: FeeChecker,
    limits: LimitChecker,
    payroll: PayrollChecker,
    external_ids: BTreeMap<String, AccountId>,
    closures: ClosureHistory,
    freezes: FreezeHistory,
    /// By epoch and shard.
    audit_captures: BTreeMap<u64, BTreeMap<ShardId, AuditCapture>>,
    /// The cuts of lower epochs may span a recovery.
    first_audit_epoch: u64,
    /// By node and shard.
    cursors: Vec<Vec<ReplicaCursor>>,
    backlogs: BTreeMap<(NodeId, ShardId), BacklogTrace>,
    traces: Vec<ShardTrace>,
    map_trace: MapTrace,
    version_trace: VersionTrace,
    /// Segment files that were damaged on purpose, with their nodes.
    pub damaged_files: BTreeMap<String, BTreeSet<NodeId>>,
    /// The node, shard and recovery epoch of each replica of a clone. It is not a part of any history.
    pub clone_epochs: BTreeSet<(NodeId, ShardId, u64)>,
    /// By shard and term. Unlike `traces`, it covers losses, after which a term can have two leaders.
    pub observed_leaders: BTreeMap<(ShardId, u64), BTreeSet<NodeId>>,
    /// By node.
    disks: Vec<MemoryDisk>,
    /// By node.
    retained: BTreeMap<NodeId, RetainedTrace>,
    /// The highest id of any request so far, which orders responses against later requests.
    last_request: RequestId,
    /// Judges in place of `model` while shards may lose committed entries.
    recovery: Option<Box<RecoveryChecker>>,
}

struct OpenRequest {
    id: RequestId,
    shard: ShardId,
    operation: Operation,
    /// The shard's version when the request was sent.
    first_version: usize,
    /// The first result of each transfer in the request.
    results: Vec<Option<TransferResult>>,
}

impl Checker {
    pub fn new(config: LedgerConfig) -> Self {
        Self {
            model: Model::new(config),
            counters: Counters::default(),
            open_requests: BTreeMap::new(),
            keys: BTreeMap::new(),
            details: DetailChecker::default(),
            holds: HoldChecker::default(),
            fees: FeeChecker::default(),
            limits: LimitChecker::default(),
            payroll: PayrollChecker::default(),
            external_ids: BTreeMap::new(),
            closures: ClosureHistory::default(),
            freezes: FreezeHistory::default(),
            audit_captures: BTreeMap::new(),
            first_audit_epoch: 0,
            transactions: TransactionChecker::default(),
            cursors: Vec::new(),
            backlogs: BTreeMap::new(),
            traces: (0..config.shard_count).map(|_| ShardTrace::default()).collect(),
            map_trace: MapTrace::default(),
            version_trace: VersionTrace::default(),
            damaged_files: BTreeMap::new(),
            clone_epochs: BTreeSet::new(),
            observed_leaders: BTreeMap::new(),
            disks: Vec::new(),
            retained: BTreeMap::new(),
            last_request: 0,
            recovery: None,
        }
    }

    pub fn record_request(&mut self, id: RequestId, shard: ShardId, operation: Operation) {
        self.record_run_request(id, &operation);
        let operation = self.payroll.record_request(shard, operation);
        self.limits.record_request(&operation);
        let mut results = Vec::new();
        match &operation {
            Operation::Ledger(LedgerOperation::Transfer { transfers, .. }) => {
                self.record_attempts(id, transfers);
                results.resize(transfers.len(), None);
            }
            Operation::Ledger(LedgerOperation::Hold { action, rows, .. }) => {
                self.holds.record_attempts(id, *action, rows);
                results.resize(rows.len(), None);
            }
            operation if let Some((transfers, details)) = details::get_detailed_rows(operation) => {
                self.record_detailed_attempts(id, transfers, details);
                results.resize(transfers.len(), None);
            }
            Operation::Ledger(operation @ LedgerOperation::Movements { .. }) => {
                self.record_transaction(id, operation);
                results.push(None);
            }
            &Operation::Ledger(LedgerOperation::Cancel { from, id }) => {
                self.record_cancel((from, id))
            }
            &Operation::Ledger(LedgerOperation::SetFrozen { account, frozen, freeze_version }) => {
                self.freezes.record_request(account, frozen, freeze_version)
            }
            &Operation::Ledger(LedgerOperation::CloseAccount { request, .. }) => {
                self.closures.record_request(request)
            }
            &Operation::Ledger(LedgerOperation::Audit { epoch }) => {
                self.audit_captures.entry(epoch).or_default();
            }
            _ => {}
        }
        if let Operation::Ledger(operation) = &operation {
            self.fees.record_bids(shard, id, operation);
        }
        self.last_request = id;
        let first_version = self.model.get_version(shard);
        self.open_requests.insert(id, OpenRequest { id, shard, operation, first_version, results });
    }

    /// Returns the highest bound of P4 that a shard has published.
    pub fn get_delay_bound_blocks(&self) -> u64 {
        self.traces.iter().map(|trace| trace.delay_bound_blocks).max().unwrap_or(0)
    }

    pub fn get_unused_audit_epoch(&self) -> u64 {
        self.audit_captures.last_key_value().map_or(1, |(epoch, _)| epoch + 1)
    }

    /// Continues from the histories that a recovery has left, and forgets what was told of others.
    fn replace_model(&mut self, mut model: Model) {
        model.reservation_bounds = std::mem::take(&mut self.model.reservation_bounds);
        self.model = model;
        self.details.forget_state();
        self.holds.open.clear();
        self.limits.has_recovered = true;
        self.closures.record_recovery();
        self.freezes.record_recovery();
        self.keys.values_mut().for_each(KeyHistory::forget_results);
        let last_audit_epoch = self.get_unused_audit_epoch() - 1;
        self.audit_captures = BTreeMap::from([(last_audit_epoch, BTreeMap::new())]);
        self.first_audit_epoch = last_audit_epoch + 1;
        self.traces.iter_mut().for_each(ShardTrace::forget_states);
        (self.open_requests, self.cursors, self.backlogs) = Default::default();
    }

    /// Ignores responses to requests that were not recorded.
    pub fn check_response(&mut self, id: RequestId, response: &Response) -> Verdict {
        if self.is_expecting_loss() {
            return self.check_response_in_recovery(id, response);
        }
        let Some(mut request) = self.open_requests.remove(&id) else { return Ok(()) };
        self.counters.add("checks/responses", 1);
        if let Response::Accounts(accounts) = response {
            accounts.iter().flatten().for_each(|account| self.freezes.record_account(account));
        }
        if let Response::Transfers(updates) = response {
            self.fees.check_results(request.shard, id, updates)?;
        }
        match response {
            _ if self.check_payroll_response(&request, response)? => {}
            Response::Failed(error) if self.is_later_payer_refusal(&request, error) => {}
            Response::Failed(error @ RequestError::NotFirstPayer { .. }) => {
                violate!("response", "{:?} failed with: {error}", request.operation)
            }
            Response::Failed(RequestError::Invalid(message))
                if !matches!(request.operation, Operation::UpdateClusterMap(_)) =>
            {
                violate!("response", "valid {:?} failed with: {message}", request.operation)
            }
            Response::Failed(RequestError::Overloaded) => self.counters.add("paths/overloaded", 1),
            Response::Failed(RequestError::FreezeVersionConflict(_)) => {
                self.counters.add("paths/freeze version conflict", 1)
            }
            &Response::Failed(RequestError::Close(error)) => {
                self.check_close_error(request.shard, request.first_version, error)?
            }
            Response::Failed(_) => {}
            _ if self.check_asset_response(&request, response)? => {}
            _ if self.check_detailed_response(&mut request, response)? => {}
            Response::Transfers(updates) => self.check_transfer_updates(&mut request, updates)?,
            response => self.check_read(&request, response)?,
        }
        if !response.is_last() {
            self.open_requests.insert(id, request);
        }
        Ok(())
    }
}
