use std::collections::BTreeSet;

use bursa_protocol::PLACEMENT_POLICY_VERSION;

use super::*;
use crate::raft_types::{FIRST_INCARNATION, create_replica_id, get_node};

const LAST_ENTRY: LogPosition = LogPosition { term: 4, index: 70 };

const fn get_id(node: NodeId) -> ReplicaId {
    create_replica_id(node, FIRST_INCARNATION)
}

fn create_membership(nodes: &[NodeId]) -> Membership {
    Membership::from_voters(nodes.iter().copied().map(get_id).collect())
}

fn create_report(node: NodeId, voter_nodes: &[NodeId]) -> ReplicaReport {
    ReplicaReport {
        replica: get_id(node),
        term: LAST_ENTRY.term,
        last_entry: LAST_ENTRY,
        promised_entry: LAST_ENTRY,
        applied_index: 60,
        membership: create_membership(voter_nodes),
        ..ReplicaReport::default()
    }
}

fn create_reports<const COUNT: usize>(voter_nodes: &[NodeId]) -> [ReplicaReport; COUNT] {
    std::array::from_fn(|node| create_report(node as NodeId, voter_nodes))
}

/// Returns the verdict of the first of `reports`, once the others and `empty_nodes` have answered.
fn compare(reports: &[ReplicaReport], empty_nodes: &[NodeId], placement: &[NodeId]) -> Verdict {
    compare_with_unverified(reports, empty_nodes, &[], placement)
}

fn compare_with_unverified(
    reports: &[ReplicaReport],
    empty_nodes: &[NodeId],
    unverified_nodes: &[NodeId],
    placement: &[NodeId],
) -> Verdict {
    let placement = Placement { map_version: 1, nodes: placement.into() };
    let (own, lost_nodes) = (reports[0].clone(), BTreeSet::new());
    let mut comparison = Comparison::new(0, None, own.incarnations.clone());
    let input = ComparisonInput {
        own,
        placement: placement.clone(),
        cluster_version: PLACEMENT_POLICY_VERSION,
        lost_nodes,
        possible_voter_nodes: BTreeSet::new(),
    };
    // A reply can name further voters.
    for _ in 0..3 {
        for (node, request) in comparison.list_requests(&input) {
            let report = reports.iter().find(|it| get_node(it.replica) == node).cloned();
            if report.is_some() || empty_nodes.contains(&node) {
                let is_complete = report.is_some() && !unverified_nodes.contains(&node);
                let reply = request.create_reply(placement.clone(), report);
                comparison.record_reply(node, reply, is_complete);
            }
        }
    }
    comparison.get_verdict(&input)
}

#[track_caller]
fn expect_conclusion(verdict: Verdict) -> Conclusion {
    match verdict {
        Verdict::Complete(conclusion) => conclusion,
        verdict => panic!("expected a conclusion, but the verdict is {verdict:?}"),
    }
}

fn create_pending(awaited_nodes: &[NodeId]) -> Verdict {
    Verdict::Pending { awaited_nodes: awaited_nodes.into() }
}

#[test]
fn a_quorum_is_a_majority_without_the_replica_itself_or_all_others() {
    for (voter_count, expected_count) in [(1, 0), (2, 1), (3, 2), (4, 3), (5, 3), (6, 4), (7, 4)] {
        let voters = Vec::from_iter(0..voter_count);
        let count = (0..).find(|&count| has_quorum(&voters, 0, |voter| voter <= count));
        assert_eq!(count, Some(expected_count), "voter_count is {voter_count}");
    }
    assert!(has_quorum(&[1, 2, 3], 0, |voter| voter <= 2), "a learner needs a plain majority");
}

#[test]
fn every_majority_with_the_replica_meets_every_quorum_in_another_voter() {
    for voter_count in 2..=7 {
        let (voters, sets) = (Vec::from_iter(0..voter_count), 0..1_u32 << voter_count);
        let majorities =
            sets.clone().filter(|set| set & 1 == 1 && 2 * set.count_ones() > voter_count);
        for quorum in sets.filter(|set| has_quorum(&voters, 0, |voter| set >> voter & 1 == 1)) {
            assert!(majorities.clone().all(|majority| majority & quorum & !1 != 0), "{quorum:b}");
        }
    }
}

#[test]
fn five_voters_do_not_wait_for_a_dead_one_and_survive_two_lost_disks() {
    let nodes = [0, 1, 2, 3, 4];
    let mut reports = create_reports::<4>(&nodes);
    expect_conclusion(compare(&reports, &[], &nodes));
    assert_eq!(compare(&reports[..3], &[], &nodes), create_pending(&[3, 4]));
    let conclusion = expect_conclusion(compare(&reports[..3], &[3, 4], &nodes));
    assert_eq!(conclusion.incarnations.get(get_id(4)), Incarnation::FENCED);
    reports[0].is_stale = true;
    assert_eq!(compare(&reports[..3], &[3, 4], &nodes), Verdict::Blocked);
}

#[test]
fn five_voters_wait_for_a_dead_one_if_an_answer_may_come_from_a_second_faulty_disk() {
    let nodes = [0, 1, 2, 3, 4];
    let mut reports = create_reports::<5>(&nodes);
    assert_eq!(compare(&reports[..3], &[3], &nodes), create_pending(&[4]));
    assert_eq!(compare_with_unverified(&reports[..4], &[], &[3], &nodes), create_pending(&[4]));
    expect_conclusion(compare_with_unverified(&reports, &[], &nodes, &nodes));
    // Another process of replica 3 has registered with replica 1.
    reports[1].incarnations.raise(get_id(3), Incarnation { counter: 1, nonce: 0 });
    assert_eq!(compare(&reports[..4], &[], &nodes), create_pending(&[4]));
    expect_conclusion(compare(&reports, &[], &nodes));
}

#[test]
fn the_conclusion_has_the_best_log_the_highest_term_and_the_highest_incarnations() {
    let [own, mut first, mut second] = create_reports(&[0, 1, 2]);
    let incarnation = Incarnation { counter: 3, nonce: 1 };
    first.last_entry.index += 1;
    first.incarnations.raise(get_id(2), incarnation);
    second.term += 2;
    let conclusion = expect_conclusion(compare(&[own, first.clone(), second], &[], &[0, 1, 2]));
    assert_eq!((conclusion.floor, conclusion.term), (first.last_entry, LAST_ENTRY.term + 2));
    assert_eq!(conclusion.incarnations.get(get_id(2)), incarnation);
}

#[test]
fn a_majority_that_is_stale_or_empty_blocks_the_verification() {
    let mut reports = create_reports::<3>(&[0, 1, 2]);
    assert_eq!(compare(&reports[..1], &[1, 2], &[0, 1, 2]), Verdict::Blocked);
    reports[1].is_stale = true;
    expect_conclusion(compare(&reports, &[], &[0, 1, 2]));
    assert_eq!(compare(&reports[..2], &[2], &[0, 1, 2]), Verdict::Blocked);
    // Replica 2 has yet to learn that it was rolled back.
    reports[0].incarnations.raise(get_id(2), Incarnation { counter: 1, nonce: 0 });
    assert_eq!(compare(&reports, &[], &[0, 1, 2]), Verdict::Blocked);
    reports[2].are_incarnations_damaged = true;
    expect_conclusion(compare(&reports, &[], &[0, 1, 2]));
}

#[test]
fn the_quorum_must_hold_in_a_membership_that_only_a_peer_knows_of() {
    let joint = Membership {
        outgoing_voters: create_membership(&[0, 1, 2]).voters,
        ..create_membership(&[0, 1, 3])
    };
    let mut reports = create_reports::<4>(&[0, 1, 2]);
    reports[1].last_entry.index += 1;
    reports[1].later_memberships = vec![(LAST_ENTRY.index + 1, joint)];
    assert_eq!(compare(&reports[..3], &[], &[0, 1, 2]), create_pending(&[3]));
    expect_conclusion(compare(&reports, &[], &[0, 1, 2]));

    reports[1] = ReplicaReport { applied_index: 80, ..create_report(1, &[0, 1, 3]) };
    assert_eq!(compare(&reports[..3], &[], &[0, 1, 2]), create_pending(&[3]));
    reports.swap(2, 3);
    expect_conclusion(compare(&reports[..3], &[], &[0, 1, 2]));
}

#[test]
fn the_placed_nodes_must_answer_if_a_voter_is_missing_or_the_voters_are_too_few() {
    let reports = create_reports::<2>(&[0, 1, 2]);
    assert_eq!(compare(&reports, &[2], &[0, 3, 4]), create_pending(&[3, 4]));
    let sole_voter = create_reports::<1>(&[0]);
    assert_eq!(compare(&sole_voter, &[1], &[0, 1, 2]), create_pending(&[2]));
    expect_conclusion(compare(&sole_voter, &[1, 2], &[0, 1, 2]));
}

/// Replica 1 has a gap, and knows that its log ended at index 80.
#[test]
fn a_damaged_log_raises_the_floor_as_far_as_its_readable_entries_connect() {
    let get_position = |index| LogPosition { index, ..LAST_ENTRY };
    let mut reports = create_reports::<3>(&[0, 1, 2]);
    (reports[1].last_entry, reports[1].promised_entry) = (get_position(50), get_position(80));
    let get_floor = |reports: &[_]| expect_conclusion(compare(reports, &[], &[0, 1, 2])).floor;
    for (runs, expected_index) in [(&[][..], 70), (&[(71, 80)], 70), (&[(55, 75), (76, 80)], 75)] {
        let runs =
            runs.iter().map(|&(previous, last)| (get_position(previous), get_position(last)));
        reports[1].detached_runs = runs.collect();
        assert_eq!(get_floor(&reports), get_position(expected_index));
    }
    reports[0].is_stale = true;
    assert_eq!(get_floor(&reports), get_position(80));
}

#[test]
fn a_table_forgets_only_the_oldest_non_members() {
    let mut table = IncarnationTable::default();
    (0..12).for_each(|id| assert!(table.raise(id, Incarnation { counter: 1, nonce: 0 })));
    table.forget_oldest_non_members(|id| id < 2);
    assert_eq!(
        Vec::from_iter(table.get_entries().map(|(id, _)| id)),
        [0, 1, 4, 5, 6, 7, 8, 9, 10, 11]
    );
}
