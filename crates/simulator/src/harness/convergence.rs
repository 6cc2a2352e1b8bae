//! What a cluster must reach once its faults have ended.

use std::time::Duration;

use bursa_protocol::{
    ClusterHealth, LedgerOperation, NodeId, NodeStatus, Operation, PayrollAction, PayrollRequest,
    PayrollResponse, ReplicaStatus, Response, Role, ShardId, get_fee_account,
};
use bursa_storage::split_segment_name;

use super::{Call, Harness};
use crate::violation::Verdict;

impl Harness {
    /// Describes a saved receipt that is not credited yet.
    pub fn find_uncredited_receipt(&self) -> Option<String> {
        self.checker.model.get_pairs().find_map(|(_, pair)| {
            Some(format!("{:?} is not credited", pair.debits.get(pair.credited_count as usize)?))
        })
    }

    /// Describes a running member with a replica that is unverified, or below its vote floor.
    pub fn find_unverified_node(&self) -> Option<String> {
        let is_unverified = |&node: &NodeId| {
            self.cluster.get_map().is_member(node)
                && self.cluster.get_node(node).is_some_and(|it| !it.is_verified())
        };
        let node = self.cluster.get_node_ids().find(is_unverified)?;
        Some(format!(
            "node {node} is not verified: {:?}",
            self.cluster.get_node_status(node)?.replicas
        ))
    }

    /// Whether `bursa status --wait` would return.
    pub fn is_healthy(&self) -> bool {
        self.get_health().is_complete()
    }

    pub fn get_health(&self) -> ClusterHealth {
        ClusterHealth::new(self.cluster.get_map(), self.get_node_statuses().iter().flatten())
    }

    /// Describes a shard that cannot lose a replica now.
    pub fn find_unhealthy_shard(&self) -> Option<String> {
        let mut shards = (0..).zip(self.get_health().shards);
        let (shard, health) = shards.find(|&(_, health)| !health.is_complete())?;
        let nodes = self.cluster.get_map().get_replica_nodes(shard);
        Some(format!("shard {shard} is {health:?} on nodes {nodes:?}"))
    }

    /// Like [`Self::find_unhealthy_shard`], but does not rely on the nodes' definition of health.
    fn find_incomplete_group(&self) -> Option<String> {
        let (statuses, map) = (self.get_node_statuses(), self.cluster.get_map());
        let (shard, nodes) = (0..)
            .zip(&map.placement)
            .find(|&(shard, nodes)| !has_all_voters(shard, nodes, &statuses))?;
        Some(format!("the caught-up voters of shard {shard} are not the nodes {nodes:?}"))
    }

    /// Describes a replica that lacks committed events, or that should have been deleted.
    pub fn find_lagging_replica(&self) -> Option<String> {
        let map = self.cluster.get_map();
        (0..map.ledger.shard_count).find_map(|shard| {
            let event_count = self.checker.model.get_version(shard) as u64;
            let is_lagging = |(node, replica): &(NodeId, ReplicaStatus)| {
                let is_placed = map.get_replica_nodes(shard).contains(node);
                map.is_member(*node) && (replica.event_count != event_count || !is_placed)
            };
            let (node, replica) = self.get_replicas(shard).into_iter().find(is_lagging)?;
            Some(format!("node {node} has {replica:?}"))
        })
    }

    /// Describes a segment that was damaged on purpose, and that some replica has not repaired.
    fn find_unrepaired_file(&self) -> Option<String> {
        let mut names =
            self.checker.damaged_files.keys().filter_map(|name| split_segment_name(name));
        names.find_map(|(shard, number)| {
            self.cluster.get_map().get_replica_nodes(shard).iter().find_map(|&node| {
                let segment = self.cluster.get_history(node, shard)?.find_local_segment(number)?;
                let error = segment.read_payload(self.cluster.get_disk(node)).err()?;
                Some(format!("on node {node}, {error}"))
            })
        })
    }

    /// Takes the operator's last step of a recovery, on the shards whose closures may await it.
    fn release_paused_closures(&mut self, timeout: Duration) -> Verdict {
        let create_request = |shard, expected_recovery, action| {
            let (payer, batch_name) = (get_fee_account(shard), String::new());
            let request = PayrollRequest { payer, batch_name, expected_recovery, action };
            (shard, Operation::Ledger(LedgerOperation::Payroll(request.into())))
        };
        let shards = self.checker.list_shards_with_paused_closures().into_iter();
        let reads =
            shards.map(|shard| create_request(shard, None, PayrollAction::List { limit: 1 }));
        let is_done = |call: &Call| matches!(call.responses[..], [Response::Payroll(_)]);
        // A shard takes a release only for its last recovery.
        let create_release = |call: Call| {
            let [Response::Payroll(PayrollResponse::Page(page))] = &call.responses[..] else {
                panic!("expected a page, got {call:?}")
            };
            create_request(call.shard, page.last_recovery, PayrollAction::Release)
        };
        let pages = self.execute_all(reads.collect(), timeout, is_done)?;
        self.execute_all(pages.into_iter().map(create_release).collect(), timeout, is_done)
            .map(drop)
    }

    /// Waits until every closure and receipt is complete and all replicas are in place and equal,
    /// and then checks their whole histories, their blocks and an audit.
    pub fn verify_convergence(&mut self, timeout: Duration) -> Verdict {
        self.release_paused_closures(timeout)?;
        self.wait_until_resolved("liveness", timeout, |it| it.checker.find_unfinished_closure())?;
        self.wait_until_resolved("P4", timeout, Self::find_uncredited_receipt)?;
        self.wait_until_resolved("liveness", timeout, |harness| {
            let obstacle =
                harness.find_unhealthy_shard().or_else(|| harness.find_lagging_replica());
            obstacle
                .or_else(|| harness.find_incomplete_group())
                .or_else(|| harness.find_unrepaired_file())
                .or_else(|| {
                    harness.find_other_version(harness.cluster.get_map().target_cluster_version)
                })
        })?;
        self.checker.check_retained_histories(&self.cluster)?;
        self.checker.damaged_files.clear();
        self.wait_until_resolved("response", timeout, |harness| {
            let (node, id) = harness.cluster.find_open_request()?;
            Some(format!("node {node} has not ended request {id}"))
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
}

fn has_all_voters(shard: ShardId, nodes: &[NodeId], statuses: &[Option<NodeStatus>]) -> bool {
    let get_ready_replica = |&node: &NodeId| {
        let status = statuses[node as usize].as_ref().filter(|status| status.ready)?;
        status.replicas.iter().find(|replica| replica.shard == shard)
    };
    let Some(replicas) = nodes.iter().map(get_ready_replica).collect::<Option<Vec<_>>>() else {
        return false;
    };
    replicas.iter().find(|replica| replica.role == Role::Leader).is_some_and(|leader| {
        let has_voter = |&node: &NodeId| {
            leader
                .members
                .iter()
                .any(|member| member.node == node && member.voter && member.caught_up)
        };
        let is_in_term = |replica: &&ReplicaStatus| {
            replica.term == leader.term && matches!(replica.role, Role::Leader | Role::Follower)
        };
        leader.members.len() == nodes.len()
            && nodes.iter().all(has_voter)
            && replicas.iter().all(is_in_term)
    })
}
