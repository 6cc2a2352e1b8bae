use bursa_client::ClientError;
use bursa_protocol::{
    LedgerConfig, MemberStatus, NodeInfo, NodeStatus, ReplicaStatus, RequestError, Role,
};

use super::*;

/// One shard, which node 0 leads while it is up. The leader reports nodes 0 to 2 as caught up.
fn create_overview(node_count: NodeId, down_nodes: &[NodeId]) -> Overview {
    let info = NodeInfo {
        host: "127.0.0.1".into(),
        client_port: 0,
        peer_port: 0,
        zone: None,
        state: NodeState::Active,
    };
    let map = ClusterMap {
        placement: vec![vec![0, 1, 2]],
        nodes: vec![info; node_count as usize],
        ..ClusterMap::new(Default::default(), LedgerConfig::new(1, 500))
    };
    let members = (0..3).map(|node| MemberStatus { node, voter: true, caught_up: true }).collect();
    let leader = ReplicaStatus { role: Role::Leader, members, ..Default::default() };
    let get_status = |node| match down_nodes.contains(&node) {
        true => Err(ClientError::Request(RequestError::Unavailable("down".into()))),
        false => {
            let replicas = (node == 0).then(|| leader.clone()).into_iter().collect();
            Ok(NodeStatus { node, replicas, ..Default::default() })
        }
    };
    Overview::new(Arc::new(map), (0..node_count).map(|node| (node, get_status(node))).collect())
}

#[test]
fn a_removal_counts_no_voter_that_is_down_or_was_just_removed() {
    let overview = create_overview(5, &[1, 2]);
    let error = apply_removal(&mut ClusterMap::clone(&overview.map), &overview, 1).unwrap_err();
    assert_eq!(error.to_string(), "the majority of shard 0 depends on node 1");

    // Two operators, each of whom cannot reach another follower.
    let (first, second) = (create_overview(5, &[1]), create_overview(5, &[2]));
    let mut map = ClusterMap::clone(&first.map);
    apply_removal(&mut map, &first, 1).unwrap();
    let error = apply_removal(&mut map, &second, 2).unwrap_err();
    assert_eq!(error.to_string(), "the majority of shard 0 depends on node 2");
}

#[test]
fn the_target_of_a_move_is_removed_only_once_it_cannot_become_a_voter() {
    // Node 3 would replace node 2, without which the shard has no majority.
    let mut overview = create_overview(6, &[1, 3]);
    let mut map = ClusterMap { placement: vec![vec![3, 0, 1]], ..ClusterMap::clone(&overview.map) };
    apply_removal(&mut map, &overview, 3).unwrap();
    assert!(map.is_member(3) && !map.placement[0].contains(&3), "{map:?}");

    for (voter, expected) in [
        (false, "node 3 may yet replace a voter that the majority of shard 0 depends on"),
        (true, "the majority of shard 0 depends on node 3"),
    ] {
        let members = &mut overview.leaders[0].as_mut().unwrap().replica.members;
        members.truncate(3);
        members.push(MemberStatus { node: 3, voter, caught_up: false });
        let mut map = ClusterMap { placement: vec![vec![4, 0, 1]], ..map.clone() };
        assert_eq!(apply_removal(&mut map, &overview, 3).unwrap_err().to_string(), expected);
    }
    apply_removal(&mut map, &create_overview(6, &[1, 3]), 3).unwrap();
    assert!(!map.is_member(3));
}

#[test]
fn a_shard_without_a_leader_counts_as_held() {
    let overview = create_overview(4, &[0, 2]);
    let map = ClusterMap { placement: vec![vec![0, 1, 3]], ..ClusterMap::clone(&overview.map) };
    assert_eq!(find_held_shards(&map, &overview, 2), [0].into());
}

#[test]
fn a_drain_does_not_take_the_only_target_of_another() {
    let overview = create_overview(4, &[]);
    for [first, second] in [[2, 3], [3, 2], [1, 2]] {
        let mut map = ClusterMap::clone(&overview.map);
        apply_drain(&mut map, &overview, first).unwrap();
        let error = apply_drain(&mut map, &overview, second).unwrap_err();
        assert!(matches!(error, CheckError::NoTarget(_)), "{error}");
    }
}

#[test]
fn a_drain_leaves_enough_nodes_for_a_replica_count_that_the_shards_have_yet_to_reach() {
    for (node_count, is_refusal_expected) in [(5, true), (6, false)] {
        let overview = create_overview(node_count, &[]);
        let mut map = ClusterMap::clone(&overview.map);
        map.set_replica_count(bursa_protocol::ReplicaCount::Five).unwrap();
        let result = apply_drain(&mut map, &overview, 4);
        let is_refused = matches!(result, Err(CheckError::TooFewNodes { .. }));
        assert_eq!((is_refused, result.is_err()), (is_refusal_expected, is_refusal_expected));
    }
}

#[test]
fn a_drain_names_what_keeps_a_replaced_node_from_deleting_its_replicas() {
    let mut overview = create_overview(4, &[]);
    let mut change_status = |node: NodeId, change: &dyn Fn(&mut NodeStatus)| {
        change(overview.nodes[node as usize].status.as_mut().unwrap());
        find_deletion_obstacle(&overview, node)
    };
    assert_eq!(change_status(2, &|status| status.disk_stalled = true), None);
    assert_eq!(change_status(3, &|status| status.replicas.push(Default::default())), None);
    let leader = bursa_protocol::UnreachablePeers(vec![0]);
    let obstacle = change_status(3, &|status| status.extensions.insert(&leader));
    assert_eq!(obstacle.unwrap(), "it cannot reach the leader on node 0");
    let obstacle = change_status(3, &|status| status.disk_stalled = true);
    assert_eq!(obstacle.unwrap(), "its writes hang or keep failing");
}

#[tokio::test]
async fn a_drain_waits_until_a_new_leader_has_heard_from_its_followers() {
    let mut new_leader = create_overview(4, &[]);
    new_leader.leaders[0].as_mut().unwrap().replica.members[1].caught_up = false;
    let mut overviews = [new_leader, create_overview(4, &[])].into_iter();
    let drain = retry_while_unhealthy(async || {
        let overview = overviews.next().unwrap();
        Ok(apply_drain(&mut ClusterMap::clone(&overview.map), &overview, 2)?)
    });
    drain.await.unwrap();
    assert_eq!(overviews.len(), 0);
}
