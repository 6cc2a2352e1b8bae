use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{Asset, ClusterMap, ClusterVersion, NodeInfo};

use super::*;
use crate::node_map::{MapState, NodeMap};
use crate::raft_types::{FIRST_INCARNATION, create_replica_id};
use crate::test_fixtures::{create_context, create_raft_group};
use crate::wal_record::ReplicaValidity;

/// The only voter of its shard. It has won the election, and does not serve yet.
struct TestLeader {
    pipeline: ShardPipeline,
    node: NodeContext,
    raft: RaftGroup,
    machine: StateMachine,
    output: ReplicaOutput,
}

impl TestLeader {
    fn new() -> Self {
        let node = create_context(Arc::new(MemoryDisk::new()));
        let id = create_replica_id(0, FIRST_INCARNATION);
        let mut raft = create_raft_group(id, vec![id]);
        raft.campaign();
        let mut leader = Self {
            pipeline: ShardPipeline::new(0, raft.get_term(), &node),
            machine: StateMachine::open(&node.store, 0, &[]).unwrap(),
            output: ReplicaOutput::new(0),
            node,
            raft,
        };
        leader.apply_next_entry();
        leader
    }

    fn call_pipeline<T>(
        &mut self,
        step: impl FnOnce(&mut ShardPipeline, &mut PipelineContext) -> T,
    ) -> T {
        let Self { pipeline, node, raft, machine, output } = self;
        step(pipeline, &mut PipelineContext { node, raft, machine, output })
    }

    fn submit_operation(&mut self, id: RequestId, operation: Operation) {
        self.call_pipeline(|pipeline, context| pipeline.submit_operation(id, operation, context));
    }

    /// Syncs the log, applies one entry, and returns the reads that it confirms.
    fn apply_next_entry(&mut self) -> Vec<RequestId> {
        for _ in 0..2 {
            self.raft
                .process_ready(&mut self.output.wal, &self.node.wal, |_| ReplicaValidity::Valid);
            self.node.wal.durable_sequence += 1;
            self.output.wal.take_records(self.node.wal.durable_sequence);
        }
        assert!(self.raft.get_applicable_count() > 0);
        let entry = self.raft.get_unapplied_entries().next().cloned().unwrap();
        self.machine.apply(&entry).unwrap();
        self.raft.record_applied(&entry);
        self.raft.advance_applied();
        let completed = self.call_pipeline(ShardPipeline::complete_entry);
        completed.into_iter().flat_map(|entry| entry.reads).map(|(id, _)| id).collect()
    }

    fn take_responses(&mut self) -> Vec<(RequestId, Response)> {
        let get_response = |action| match action {
            Action::Respond { id, response } => Some((id, response)),
            _ => None,
        };
        self.output.actions.drain(..).filter_map(get_response).collect()
    }
}

fn create_ledger_read() -> Operation {
    Operation::Ledger(LedgerOperation::GetAccounts { accounts: vec![0] })
}

#[test]
fn a_read_waits_for_an_entry_that_was_built_after_it_arrived() {
    let mut leader = TestLeader::new();
    leader.call_pipeline(ShardPipeline::start_serving);
    leader.submit_operation(1, Operation::GetShardStatus);
    leader.call_pipeline(ShardPipeline::propose_entry);
    leader.submit_operation(2, Operation::GetShardStatus);
    assert_eq!(leader.apply_next_entry(), [1]);
    leader.call_pipeline(ShardPipeline::propose_entry);
    assert_eq!(leader.apply_next_entry(), [2]);
}

#[test]
fn early_operations_are_bounded_and_answered_once_the_leader_serves() {
    let mut leader = TestLeader::new();
    let excess_id = EARLY_OPERATIONS_MAX as RequestId;
    (0..=excess_id).for_each(|id| leader.submit_operation(id, create_ledger_read()));
    assert_eq!(leader.take_responses(), [(excess_id, Response::Failed(RequestError::Overloaded))]);

    leader.call_pipeline(ShardPipeline::start_serving);
    leader.call_pipeline(ShardPipeline::submit_early_input);
    leader.call_pipeline(ShardPipeline::propose_entry);
    assert_eq!(leader.take_responses(), []);
    leader.apply_next_entry();
    assert_eq!(leader.take_responses().len(), EARLY_OPERATIONS_MAX);
}

#[test]
fn the_end_of_a_term_returns_every_unfinished_request() {
    let mut leader = TestLeader::new();
    leader.call_pipeline(ShardPipeline::start_serving);
    leader.submit_operation(1, create_ledger_read());
    leader.submit_operation(2, Operation::GetShardStatus);
    leader.call_pipeline(ShardPipeline::propose_entry);
    leader.submit_operation(3, Operation::ConfirmRevocation { digest: [0; 32] });
    leader.submit_operation(4, Operation::GetClusterMap);
    assert_eq!(Vec::from_iter(leader.pipeline.into_unfinished_requests()), [1, 2, 3, 4]);
}

#[test]
fn an_operation_of_a_later_version_is_refused_until_the_barrier_is_applied() {
    let (active, required) = (ClusterVersion(7), ClusterVersion(8));
    let mut leader = TestLeader::new();
    let set_map_version = |leader: &mut TestLeader, cluster_version| {
        let map = ClusterMap { cluster_version, ..(*leader.node.map).clone() };
        leader.machine.map = Some(Arc::new(map));
        leader.node.node_map = NodeMap::new(leader.node.map.clone(), MapState::Unverified);
    };
    let check = |leader: &mut TestLeader| {
        leader.call_pipeline(|pipeline, context| pipeline.require_version(required, context))
    };
    set_map_version(&mut leader, active);
    assert!(matches!(check(&mut leader), Err(RequestError::Unavailable(_))));
    leader.call_pipeline(ShardPipeline::start_serving);
    assert_eq!(check(&mut leader), Err(RequestError::VersionInactive { required, active }));

    set_map_version(&mut leader, required);
    leader.pipeline.get_leader_mut().unwrap().set_cluster_version(required);
    leader.call_pipeline(ShardPipeline::propose_entry);
    assert!(matches!(check(&mut leader), Err(RequestError::Unavailable(_))));
    assert!(!leader.pipeline.get_leader().unwrap().can_build_entry(&leader.machine.ledger));
    leader.apply_next_entry();
    assert_eq!(check(&mut leader), Ok(()));
}

#[test]
fn a_recovered_shard_issues_no_asset_or_node_id_before_it_has_reconciled() {
    let add_asset: fn(&mut ClusterMap) = |map| {
        map.add_asset(&Asset { code: "USD".into(), decimals: 2, fee_ceiling: 1 }).unwrap();
    };
    let add_node: fn(&mut ClusterMap) = |map| {
        map.nodes.push(NodeInfo { host: "new".into(), ..map.nodes[0].clone() });
    };
    for (change, has_new_id) in [(add_asset, true), (add_node, true), (|_| {}, false)] {
        for is_recovered in [false, true] {
            let mut leader = TestLeader::new();
            let mut map = (*leader.node.map).clone();
            (map.cluster_version, map.target_cluster_version) =
                (ClusterVersion::LATEST, ClusterVersion::LATEST);
            leader.machine.map = Some(Arc::new(map.clone()));
            if is_recovered {
                leader.machine.ledger.mark_recovered(None);
            }
            leader.call_pipeline(ShardPipeline::start_serving);
            map.version += 1;
            change(&mut map);
            let result = leader.call_pipeline(|pipeline, context| {
                pipeline.propose_next_map(&map, Some(1), context)
            });
            match is_recovered && has_new_id {
                true => assert!(matches!(result, Err(RequestError::Unavailable(_))), "{result:?}"),
                false => assert_eq!(result, Ok(())),
            }
        }
    }
}
