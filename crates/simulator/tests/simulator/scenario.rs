//! Helpers for scripts. Each panics on a violation.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use bursa_protocol::{
    AccountId, Amount, LedgerConfig, LedgerOperation, NodeId, Operation, ReplicaStatus, Response,
    ShardId, Transfer, TransferId, TransferResult, Wait, get_shard,
};
use bursa_simulator::{Call, ClusterOptions, Harness, create_transfer_operation};
use bursa_storage::{HistoryOptions, WalOptions};

pub const INITIAL_BALANCE: Amount = 1_000_000;
pub const BLOCK_INTERVAL: Duration = Duration::from_millis(100);
pub const TIMEOUT: Duration = Duration::from_secs(20);

pub struct Scenario {
    harness: Harness,
    transfer_count: u64,
}

/// Returns limits small enough that a few hundred transfers fill segments and cause snapshots.
/// With three nodes per shard, no two shards share a node.
pub fn create_options(shard_count: u32, node_count: u32) -> ClusterOptions {
    let ledger = LedgerConfig {
        account_count: 4 * u64::from(shard_count),
        initial_balance: INITIAL_BALANCE,
        receipt_quota: 64,
        ..LedgerConfig::new(shard_count, BLOCK_INTERVAL.as_millis() as u32)
    };
    let mut options = ClusterOptions::new(ledger, node_count, 1);
    options.node.wal = WalOptions { file_bytes: 64 << 10 };
    options.node.history = HistoryOptions { segment_length: 32 };
    options.node.wal_bytes_max = 256 << 10;
    options.node.log_cache_bytes = 8 << 10;
    options
}

impl Scenario {
    pub fn new(shard_count: u32, node_count: u32) -> Self {
        Self::with_options(create_options(shard_count, node_count))
    }

    pub fn with_options(options: ClusterOptions) -> Self {
        let mut scenario = Self::without_waiting(options);
        scenario.wait_until_resolved("liveness", TIMEOUT, Harness::find_unhealthy_shard).unwrap();
        scenario
    }

    /// Returns before the first elections.
    pub fn without_waiting(options: ClusterOptions) -> Self {
        Self { harness: Harness::new(options), transfer_count: 0 }
    }

    pub fn advance(&mut self, duration: Duration) {
        self.run_for(duration).unwrap();
    }

    /// Returns how long it took until `condition` held.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Harness) -> bool) -> Duration {
        let find_obstacle =
            |harness: &Harness| (!condition(harness)).then(|| "the condition is false".into());
        self.wait_until_resolved("liveness", TIMEOUT, find_obstacle).unwrap()
    }

    /// Runs step by step until `condition` holds, so that a fault can follow it at once.
    #[track_caller]
    pub fn step_until(&mut self, condition: impl Fn(&Harness) -> bool) {
        let deadline = self.get_time() + TIMEOUT;
        while !condition(self) {
            assert!(self.get_time() < deadline, "the condition is false after {TIMEOUT:?}");
            self.advance(Duration::from_micros(20));
        }
    }

    #[track_caller]
    pub fn assert_convergence(&mut self) {
        self.verify_convergence(TIMEOUT).unwrap();
    }

    pub fn create_transfer(&mut self, from: AccountId, to: AccountId, amount: Amount) -> Transfer {
        self.transfer_count += 1;
        Transfer {
            id: TransferId::from_u64_pair(self.transfer_count, 0),
            from,
            to,
            amount,
            max_fee: 0,
        }
    }

    pub fn create_transfers(
        &mut self,
        from: AccountId,
        to: AccountId,
        count: usize,
    ) -> Vec<Transfer> {
        (0..count).map(|_| self.create_transfer(from, to, 1)).collect()
    }

    /// Sends transfers of one shard once, and returns the id of the call.
    pub fn send_transfers(&mut self, transfers: &[Transfer], wait: Wait) -> u64 {
        let shard = self.get_shard(transfers[0].from);
        self.send(shard, create_transfer_operation(transfers.to_vec(), wait))
    }

    /// Resends transfers of one shard until a leader has answered them all, in whatever way.
    #[track_caller]
    pub fn submit_transfers(&mut self, transfers: &[Transfer]) -> Vec<TransferResult> {
        self.execute_transfers(transfers, Wait::Saved, Call::is_answered)
    }

    /// Resends transfers of one shard until each is credited or rejected.
    #[track_caller]
    pub fn settle_transfers(&mut self, transfers: &[Transfer]) -> Vec<TransferResult> {
        self.execute_transfers(transfers, Wait::Credited, Call::is_settled)
    }

    /// Settles `count` new transfers of 1, and returns them.
    #[track_caller]
    pub fn settle_new_transfers(
        &mut self,
        from: AccountId,
        to: AccountId,
        count: usize,
    ) -> Vec<Transfer> {
        let transfers = self.create_transfers(from, to, count);
        for batch in transfers.chunks(8) {
            let results = self.settle_transfers(batch);
            assert!(
                results.iter().all(|result| matches!(result, TransferResult::Credited { .. })),
                "{results:?}"
            );
        }
        transfers
    }

    /// Asserts that a resend of each transfer is recognized as one.
    #[track_caller]
    pub fn assert_replayed(&mut self, transfers: &[Transfer]) {
        for result in self.settle_transfers(transfers) {
            assert!(
                matches!(result, TransferResult::Credited { replayed: true, .. }),
                "{result:?}"
            );
        }
    }

    #[track_caller]
    fn execute_transfers(
        &mut self,
        transfers: &[Transfer],
        wait: Wait,
        is_done: fn(&Call) -> bool,
    ) -> Vec<TransferResult> {
        let operation = (
            self.get_shard(transfers[0].from),
            create_transfer_operation(transfers.to_vec(), wait),
        );
        let calls = self.execute_all(vec![operation], TIMEOUT, is_done).unwrap();
        calls[0].get_results().into_iter().map(|result| result.expect("it was answered")).collect()
    }

    #[track_caller]
    pub fn execute(&mut self, shard: ShardId, operation: Operation) -> Response {
        let mut calls =
            self.execute_all(vec![(shard, operation)], TIMEOUT, Call::is_answered).unwrap();
        calls[0].responses.pop().expect("it was answered")
    }

    /// Reads the balance as a client does.
    #[track_caller]
    pub fn get_balance(&mut self, account: AccountId) -> Amount {
        let operation = Operation::Ledger(LedgerOperation::GetAccounts { accounts: vec![account] });
        match self.execute(self.get_shard(account), operation) {
            Response::Accounts(accounts) => {
                accounts[0].as_ref().expect("the account exists").balance
            }
            response => panic!("expected accounts, but got {response:?}"),
        }
    }

    /// Returns the shard's leader, followed by its two followers.
    pub fn get_replica_nodes(&self, shard: ShardId) -> [NodeId; 3] {
        let leader = self.cluster.find_leader(shard).expect("the shard has a leader");
        let mut nodes = self.cluster.get_map().get_replica_nodes(shard).to_vec();
        nodes.sort_by_key(|&node| node != leader);
        nodes.try_into().expect("the shard has three replicas")
    }

    pub fn get_replica(&self, node: NodeId, shard: ShardId) -> ReplicaStatus {
        let replicas = self.cluster.get_node_status(node).expect("the node runs").replicas;
        replicas.into_iter().find(|replica| replica.shard == shard).expect("the node has the shard")
    }

    fn get_shard(&self, account: AccountId) -> ShardId {
        get_shard(account, self.cluster.get_map().ledger.shard_count)
    }
}

/// Whether some replica has applied the record that settles `transfer`.
pub fn is_committed(harness: &Harness, transfer: &Transfer) -> bool {
    harness.checker.model.get_settling_event((transfer.from, transfer.id)).is_some()
}

pub fn is_credited(harness: &Harness, transfer: &Transfer) -> bool {
    let model = &harness.checker.model;
    model
        .get_settling_event((transfer.from, transfer.id))
        .is_some_and(|event| model.is_credited(&event.record))
}

impl Deref for Scenario {
    type Target = Harness;

    fn deref(&self) -> &Harness {
        &self.harness
    }
}

impl DerefMut for Scenario {
    fn deref_mut(&mut self) -> &mut Harness {
        &mut self.harness
    }
}
