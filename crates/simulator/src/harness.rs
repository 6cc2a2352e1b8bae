//! A cluster whose every step and response is checked, with a client that resends.

use std::collections::VecDeque;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{
    LedgerOperation, NodeId, NodeStatus, Operation, ReplicaStatus, Request, RequestError, Response,
    Role, ShardId, Transfer, TransferResult, Wait,
};

use crate::checker::Checker;
use crate::client::{Client, RESEND_DELAY};
use crate::cluster::{Cluster, ClusterOptions, Step};
use crate::counters::Counters;
use crate::violation::{Verdict, require, violate};

/// How often conditions are evaluated while waiting.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

const NODE_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Harness {
    pub cluster: Cluster,
    pub checker: Checker,
    /// Cleared by scenarios that leave the fault model on purpose.
    pub is_checking: bool,
    client: Client<Call>,
    completed_calls: VecDeque<Call>,
    next_call: u64,
    /// The request that [`Self::request_node`] waits for, and its response.
    node_request: Option<(RequestId, Option<Response>)>,
}

/// One operation sent to one node.
#[derive(Clone, Debug)]
pub struct Call {
    pub id: u64,
    pub shard: ShardId,
    pub operation: Operation,
    /// In order of arrival. After a timeout, none of them `is_last()`.
    pub responses: Vec<Response>,
}

impl Harness {
    pub fn new(options: ClusterOptions) -> Self {
        let checker = Checker::new(options.ledger);
        let cluster = Cluster::new(options);
        let client = Client::new(cluster.get_map(), Duration::ZERO);
        Self {
            cluster,
            checker,
            is_checking: true,
            client,
            completed_calls: VecDeque::new(),
            next_call: 0,
            node_request: None,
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
        if self.is_checking {
            self.checker.record_request(request, shard, operation);
        }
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
                Some(Step::Polled(node)) if self.is_checking => {
                    self.checker.observe_node(&self.cluster, node)?
                }
                Some(Step::Polled(_)) => {}
                Some(Step::Exited(node, error)) => violate!("crash", "node {node} exited: {error}"),
                Some(Step::Response(id, response)) => {
                    if self.is_checking {
                        self.checker.check_response(id, &response)?;
                    }
                    if let Some(mut call) = self.client.receive(&self.cluster, id, &response) {
                        call.responses.push(response);
                        return Ok(Some(call));
                    } else if let Some(call) = self.client.get_context_mut(id) {
                        call.responses.push(response);
                    } else if let Some((_, slot)) =
                        self.node_request.as_mut().filter(|request| request.0 == id)
                    {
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
        for status in self.get_node_statuses().into_iter().flatten() {
            for replica in &status.replicas {
                let (node, shard) = (status.node, replica.shard);
                if self.is_checking {
                    self.checker.check_replica_status(node, replica)?;
                }
                // A replica also stops while `RecoverShard` rewrites it.
                let is_broken = replica.role == Role::Stopped && self.node_request.is_none();
                require!(
                    !is_broken,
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
        self.node_request = Some((self.cluster.send_request(node, request), None));
        self.wait_until_resolved("liveness", NODE_REQUEST_TIMEOUT, |harness| {
            matches!(harness.node_request, Some((_, None)))
                .then(|| format!("node {node} has not answered"))
        })?;
        Ok(self.node_request.take().and_then(|request| request.1).expect("it has arrived"))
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

    /// Describes a saved receipt that is not credited yet.
    pub fn find_uncredited_receipt(&self) -> Option<String> {
        self.checker.model.get_pairs().find_map(|(_, pair)| {
            Some(format!("{:?} is not credited", pair.debits.get(pair.credited_count as usize)?))
        })
    }

    /// Describes why some shard cannot lose a replica now. Without an obstacle, the placement's
    /// nodes are the only members of each shard, and all are caught-up voters.
    pub fn find_unsettled_shard(&self) -> Option<String> {
        let (statuses, map) = (self.get_node_statuses(), self.cluster.get_map());
        (0..map.ledger.shard_count).find_map(|shard| {
            let get_replica = |node: NodeId| -> Option<&ReplicaStatus> {
                statuses
                    .get(node as usize)?
                    .as_ref()?
                    .replicas
                    .iter()
                    .find(|replica| replica.shard == shard)
            };
            let nodes = map.get_replica_nodes(shard);
            let leader = nodes
                .iter()
                .filter_map(|&node| get_replica(node))
                .find(|replica| replica.role == Role::Leader);
            let is_settled = leader.is_some_and(|leader| {
                let is_in_term = |replica: &ReplicaStatus| {
                    replica.term == leader.term
                        && matches!(replica.role, Role::Leader | Role::Follower)
                };
                let is_ready = |node: NodeId| {
                    statuses[node as usize].as_ref().is_some_and(|status| status.ready)
                };
                leader.members.len() == nodes.len()
                    && leader.members.iter().all(|member| member.voter && member.caught_up)
                    && nodes.iter().all(|&node| {
                        leader.members.iter().any(|member| member.node == node)
                            && get_replica(node).is_some_and(is_in_term)
                            && is_ready(node)
                    })
            });
            (!is_settled).then(|| format!("shard {shard} is not settled on nodes {nodes:?}"))
        })
    }

    /// Describes a replica that lacks committed events, or that should have been deleted.
    pub fn find_lagging_replica(&self) -> Option<String> {
        let map = self.cluster.get_map();
        self.get_node_statuses()
            .into_iter()
            .flatten()
            .filter(|status| map.is_member(status.node))
            .find_map(|status| {
                let is_lagging = |replica: &&ReplicaStatus| {
                    replica.event_count as usize != self.checker.model.get_version(replica.shard)
                        || !map.get_replica_nodes(replica.shard).contains(&status.node)
                };
                Some(format!(
                    "node {} has {:?}",
                    status.node,
                    status.replicas.iter().find(is_lagging)?
                ))
            })
    }

    /// Waits until every receipt is credited and all replicas are in place and equal, and then
    /// checks their whole histories, their blocks and an audit.
    pub fn verify_convergence(&mut self, timeout: Duration) -> Verdict {
        self.wait_until_resolved("P4", timeout, Self::find_uncredited_receipt)?;
        self.wait_until_resolved("liveness", timeout, |harness| {
            harness.find_unsettled_shard().or_else(|| harness.find_lagging_replica())
        })?;
        self.checker.check_full_history(&self.cluster)?;
        let operations = [
            LedgerOperation::Audit { epoch: self.checker.get_unused_audit_epoch() },
            LedgerOperation::GetBlocks { first_height: 0 },
        ];
        let shards = 0..self.checker.model.config.shard_count;
        let operations = shards.flat_map(|shard| {
            operations.clone().map(|operation| (shard, Operation::Ledger(operation)))
        });
        let is_done = |call: &Call| {
            matches!(
                call.responses[..],
                [Response::Audit { capture: Some(_), .. } | Response::Blocks(_)]
            )
        };
        self.execute_all(operations.collect(), timeout, is_done)?;
        Ok(())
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

impl Call {
    /// Whether the call ended without an error that a resend could overcome.
    pub fn is_answered(&self) -> bool {
        self.responses.last().is_some_and(|response| match response {
            Response::Failed(error) => {
                matches!(error, RequestError::Invalid(_) | RequestError::VersionConflict)
            }
            response => response.is_last(),
        })
    }

    /// Returns the latest result of each transfer that has one, in request order.
    pub fn get_results(&self) -> Vec<Option<TransferResult>> {
        let Operation::Ledger(LedgerOperation::Transfer { transfers, .. }) = &self.operation else {
            return Vec::new();
        };
        let mut results = vec![None; transfers.len()];
        for response in &self.responses {
            let Response::Transfers(updates) = response else { continue };
            updates
                .results
                .iter()
                .for_each(|&(index, result)| results[index as usize] = Some(result));
            for &index in &updates.credited {
                if let Some(TransferResult::Saved { fee, sequence, replayed }) =
                    results[index as usize]
                {
                    results[index as usize] =
                        Some(TransferResult::Credited { fee, sequence: Some(sequence), replayed });
                }
            }
        }
        results
    }

    /// Whether every transfer of the call is credited or rejected.
    pub fn is_settled(&self) -> bool {
        let is_final = |result| {
            matches!(
                result,
                Some(TransferResult::Credited { .. } | TransferResult::Rejected { .. })
            )
        };
        self.get_results().into_iter().all(is_final)
    }
}

pub fn create_transfer_operation(transfers: Vec<Transfer>, wait: Wait) -> Operation {
    Operation::Ledger(LedgerOperation::Transfer { transfers, wait })
}
