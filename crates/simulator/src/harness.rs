//! A cluster whose every step and response is checked, with a client that resends.

mod call;
mod convergence;
mod read_batches;
mod recovery;
mod upgrade;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{
    NodeId, NodeStatus, Operation, ReplicaStatus, Request, Response, Role, ShardId,
};

pub use self::call::{Call, create_detailed_operation, create_transfer_operation};
use self::read_batches::SentBatch;
use crate::checker::Checker;
use crate::client::{Client, RESEND_DELAY};
use crate::cluster::{Cluster, ClusterOptions, Step};
use crate::counters::Counters;
use crate::violation::{Verdict, require, violate};

/// How often conditions are evaluated while waiting.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// Each check of the copies reads every disk.
const COPY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

const NODE_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Harness {
    pub cluster: Cluster,
    pub checker: Checker,
    client: Client<Call>,
    completed_calls: VecDeque<Call>,
    next_call: u64,
    next_copy_check: Duration,
    /// The requests that [`Self::request_nodes`] waits for, and their responses.
    node_requests: BTreeMap<RequestId, Option<Response>>,
    read_batches: BTreeMap<RequestId, SentBatch>,
}

/// Replaces each variant that differs from another only in its encoding.
fn normalize_response(response: Response) -> Response {
    match response {
        Response::GroupedAccounts(accounts) => Response::Accounts(accounts),
        Response::GroupedAccountPage(page) => Response::AccountPage(page),
        Response::AssetAudit { current_epoch, capture, last_recovery } => {
            Response::Audit { current_epoch, capture, last_recovery }
        }
        response => response,
    }
}

impl Harness {
    pub fn new(options: ClusterOptions) -> Self {
        let checker = Checker::new(options.ledger);
        let cluster = Cluster::new(options);
        let client = Client::new(cluster.get_map(), Duration::ZERO);
        Self {
            cluster,
            checker,
            client,
            completed_calls: VecDeque::new(),
            next_call: 0,
            next_copy_check: Duration::ZERO,
            node_requests: BTreeMap::new(),
            read_batches: BTreeMap::new(),
        }
    }

    pub fn get_time(&self) -> Duration {
        self.cluster.get_time()
    }

    /// Sends `operation` once, to the presumed leader. Returns the id of the call.
    pub fn send(&mut self, shard: ShardId, operation: Operation) -> u64 {
        self.next_call += 1;
        let call =
            Call { id: self.next_call, shard, operation: operation.clone(), responses: Vec::new() };
        let request = self.client.send(&mut self.cluster, shard, operation.clone(), call);
        self.checker.record_request(request, shard, operation);
        self.next_call
    }

    pub fn send_to_node(&mut self, node: NodeId, shard: ShardId, operation: Operation) -> u64 {
        self.client.set_leader(shard, node);
        self.send(shard, operation)
    }

    /// Runs until a call ends, and returns it. Returns `None` once the time has reached `limit`.
    pub fn run_until_completion(&mut self, limit: Duration) -> Verdict<Option<Call>> {
        loop {
            if let Some(call) = self.client.pop_expired_call(&self.cluster) {
                return Ok(Some(call));
            }
            match self.cluster.step(limit.min(self.client.get_next_deadline())) {
                Some(Step::Polled(node)) => self.checker.observe_node(&self.cluster, node)?,
                Some(Step::Exited(node, error)) => violate!("crash", "node {node} exited: {error}"),
                Some(Step::Response(id, response)) if self.read_batches.contains_key(&id) => {
                    self.check_batch_response(id, response)?
                }
                Some(Step::Response(id, response)) => {
                    let response = normalize_response(response);
                    self.checker.check_response(id, &response)?;
                    if let Some(mut call) = self.client.receive(&self.cluster, id, &response) {
                        call.responses.push(response);
                        return Ok(Some(call));
                    } else if let Some(call) = self.client.get_context_mut(id) {
                        call.responses.push(response);
                    } else if let Some(slot) = self.node_requests.get_mut(&id) {
                        *slot = Some(response);
                    }
                }
                None if self.get_time() >= limit => return Ok(None),
                None => {}
            }
        }
    }

    /// Keeps the calls that end meanwhile for [`Self::wait_for_call`].
    pub fn run_for(&mut self, duration: Duration) -> Verdict {
        let limit = self.get_time() + duration;
        while let Some(call) = self.run_until_completion(limit)? {
            self.completed_calls.push_back(call);
        }
        self.check_roles()
    }

    pub fn check_roles(&mut self) -> Verdict {
        if self.get_time() >= self.next_copy_check {
            self.next_copy_check = self.get_time() + COPY_CHECK_INTERVAL;
            self.cluster.check_copies()?;
            self.checker.check_retained_histories(&self.cluster)?;
        }
        for status in self.get_node_statuses().into_iter().flatten() {
            for replica in &status.replicas {
                let (node, shard) = (status.node, replica.shard);
                self.checker.check_replica_status(node, replica)?;
                require!(
                    replica.role != Role::Stopped,
                    "invariant",
                    "node {node} stopped its replica of shard {shard}"
                );
            }
        }
        Ok(())
    }

    /// Runs until `find_obstacle` returns `None`, and returns how long that took.
    pub fn wait_until_resolved(
        &mut self,
        promise: &'static str,
        timeout: Duration,
        mut find_obstacle: impl FnMut(&Self) -> Option<String>,
    ) -> Verdict<Duration> {
        let start = self.get_time();
        while let Some(obstacle) = find_obstacle(self) {
            require!(self.get_time() < start + timeout, promise, "after {timeout:?}, {obstacle}");
            self.run_for(SAMPLE_INTERVAL)?;
        }
        Ok(self.get_time() - start)
    }

    pub fn wait_for_call(&mut self, id: u64) -> Verdict<Call> {
        if let Some(index) = self.completed_calls.iter().position(|call| call.id == id) {
            return Ok(self.completed_calls.remove(index).expect("the index is valid"));
        }
        loop {
            match self.run_until_completion(Duration::MAX)? {
                Some(call) if call.id == id => return Ok(call),
                call => self.completed_calls.extend(call),
            }
        }
    }

    /// Sends a request that is for a node rather than for a shard's leader.
    pub fn request_node(&mut self, node: NodeId, request: Request) -> Verdict<Response> {
        Ok(self.request_nodes(vec![(node, request)])?.remove(0))
    }

    /// Sends all `requests` at once, and returns their responses in order.
    pub fn request_nodes(&mut self, requests: Vec<(NodeId, Request)>) -> Verdict<Vec<Response>> {
        let nodes = Vec::from_iter(requests.iter().map(|&(node, _)| node));
        let send_request = |(node, request)| (self.cluster.send_request(node, request), None);
        self.node_requests = requests.into_iter().map(send_request).collect();
        self.wait_until_resolved("liveness", NODE_REQUEST_TIMEOUT, |harness| {
            let index = harness.node_requests.values().position(Option::is_none)?;
            Some(format!("node {} has not answered", nodes[index]))
        })?;
        Ok(std::mem::take(&mut self.node_requests).into_values().flatten().collect())
    }

    /// Resends `operations` until each has a definite answer, and returns those calls in order.
    pub fn execute_all(
        &mut self,
        operations: Vec<(ShardId, Operation)>,
        timeout: Duration,
        is_done: impl Fn(&Call) -> bool,
    ) -> Verdict<Vec<Call>> {
        let deadline = self.get_time() + timeout;
        let mut ids: Vec<_> =
            operations.into_iter().map(|(shard, operation)| self.send(shard, operation)).collect();
        let mut calls = vec![None; ids.len()];
        let mut resends = VecDeque::<(Duration, usize, Call)>::new();
        while calls.iter().any(Option::is_none) {
            let limit = resends.front().map_or(Duration::MAX, |resend| resend.0);
            let Some(call) = self.run_until_completion(limit)? else {
                let (_, index, call) = resends.pop_front().expect("a resend set the limit");
                ids[index] = self.send(call.shard, call.operation);
                continue;
            };
            match ids.iter().position(|&id| id == call.id) {
                Some(index) if is_done(&call) => calls[index] = Some(call),
                Some(index) => {
                    require!(
                        self.get_time() < deadline,
                        "liveness",
                        "after {timeout:?}, there is no answer but {call:?}"
                    );
                    resends.push_back((self.get_time() + RESEND_DELAY, index, call));
                }
                None => self.completed_calls.push_back(call),
            }
        }
        Ok(calls.into_iter().flatten().collect())
    }

    /// Indexed by node.
    pub fn get_node_statuses(&self) -> Vec<Option<NodeStatus>> {
        self.cluster.get_node_ids().map(|node| self.cluster.get_node_status(node)).collect()
    }

    /// Returns the running replicas of `shard`.
    pub fn get_replicas(&self, shard: ShardId) -> Vec<(NodeId, ReplicaStatus)> {
        let statuses = self.get_node_statuses().into_iter().flatten();
        let find_replica = |status: NodeStatus| {
            Some((status.node, status.replicas.into_iter().find(|replica| replica.shard == shard)?))
        };
        statuses.filter_map(find_replica).collect()
    }

    pub fn log_replicas(&self) {
        tracing::info!(time = ?self.get_time(), placement = ?self.cluster.get_map().placement);
        for status in self.get_node_statuses().into_iter().flatten() {
            for replica in &status.replicas {
                tracing::info!(status.node, status.ready, status.map_version, ?replica);
            }
        }
    }

    pub fn into_counters(mut self) -> Counters {
        self.cluster.get_node_ids().for_each(|node| self.cluster.record_node_counters(node));
        self.cluster.counters.merge(&self.checker.counters);
        self.cluster.counters
    }
}
