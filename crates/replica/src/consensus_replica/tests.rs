use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::IdIndexState;
use rand::SeedableRng;

use super::*;
use crate::raft_group::RaftRole;
use crate::raft_types::{FIRST_INCARNATION, create_replica_id};
use crate::test_fixtures::{create_context, create_raft_group};

fn create_follower(node: NodeId) -> (ConsensusReplica, NodeContext) {
    let get_id = |node| create_replica_id(node, FIRST_INCARNATION);
    let raft = create_raft_group(get_id(node), (0..3).map(get_id).collect());
    let context = NodeContext { node, ..create_context(Arc::new(MemoryDisk::new())) };
    let (validity, rng) = (ReplicaValidity::Valid, &mut SmallRng::seed_from_u64(1));
    let (verification, log_repair) = (VerificationRecord::for_new_replica(), LogRepair::default());
    (ConsensusReplica::new(0, raft, validity, verification, log_repair, rng, &context), context)
}

/// Returns the number of ticks after which the replica on `node` campaigns.
fn count_ticks_until_campaign(node: NodeId, id_index: IdIndexState) -> usize {
    let (mut replica, context) = create_follower(node);
    let has_campaigned = |_: &usize| {
        assert!(replica.tick_raft(id_index, &context));
        replica.raft.get_role() != RaftRole::Follower
    };
    (1..100).find(has_campaigned).expect("a voter without a leader campaigns")
}

#[test]
fn only_the_preferred_leader_campaigns_at_start() {
    for node in 0..3 {
        let (mut replica, mut context) = create_follower(node);
        replica.start(IdIndexState::Complete, &context);
        context.now.monotonic += Duration::from_millis(200);
        assert_eq!(replica.poll_early_campaign(IdIndexState::Complete, &context), node == 0);
    }
}

#[test]
fn voters_time_out_in_placement_order() {
    let tick_counts =
        [0, 1, 2].map(|node| count_ticks_until_campaign(node, IdIndexState::Complete));
    assert!(tick_counts.is_sorted_by(|earlier, later| earlier < later), "{tick_counts:?}");
}

#[test]
fn a_voter_without_its_id_index_times_out_last() {
    let tick_count = count_ticks_until_campaign(0, IdIndexState::Missing);
    assert_eq!(tick_count, count_ticks_until_campaign(2, IdIndexState::Complete));
}
