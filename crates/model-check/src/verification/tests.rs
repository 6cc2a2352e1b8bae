//! The scenarios that are searched.

use stateright::{Checker, HasDiscoveries, Model};

use super::Action::{self, ChangeMembership, Commit, CopyDisk, Stop, WipeDisk, Write};
use super::state::{Membership, Violation};
use super::{Bug, DUPLICATES, NO_VIOLATION, Scenario};
use crate::tests::get_thread_count;

const THREE_VOTERS: Scenario = Scenario {
    memberships: &[Membership::new(0b111)],
    term_max: 2,
    write_count: 1,
    reboot_count: 0,
    has_power_loss: false,
    has_atomic_comparisons: false,
    duplicated_replicas: [Some(1), None],
    prefix: &[],
    bug: None,
};

/// Replica 3 replaces replica 2.
const MOVE: Scenario = Scenario {
    memberships: &create_joint_change(0b0111, 0b1011),
    write_count: 0,
    has_atomic_comparisons: true,
    ..THREE_VOTERS
};

const POWER_LOSS_DURING_MOVE: Scenario =
    Scenario { has_power_loss: true, duplicated_replicas: [None; 2], ..MOVE };

/// Only the learner has received its promotion when the leader's node returns empty.
const LEADER_LOST_DURING_MOVE: Scenario = Scenario {
    has_power_loss: true,
    duplicated_replicas: [Some(0), None],
    prefix: &[ChangeMembership(0), replicate_to(3), WipeDisk(0)],
    ..MOVE
};

const REMOVAL: Scenario =
    Scenario { memberships: &create_joint_change(0b111, 0b011), ..THREE_VOTERS };

const POWER_LOSS_DURING_REMOVAL: Scenario = Scenario {
    memberships: REMOVAL.memberships,
    term_max: 3,
    write_count: 1,
    ..POWER_LOSS_DURING_MOVE
};

/// The image of replica 0 predates two moves. Replica 1 is replaced while it is down, so it knows of
/// neither, and replica 2 may then be deleted.
const TWO_MOVES: Scenario = Scenario {
    memberships: &[
        Membership::new(0b00111),
        Membership([0b00111, 0b01101]),
        Membership::new(0b01101),
        Membership([0b01101, 0b11001]),
        Membership::new(0b11001),
    ],
    duplicated_replicas: [Some(0), None],
    prefix: &[
        CopyDisk(0),
        ChangeMembership(0),
        replicate_to(2),
        Commit(0),
        ChangeMembership(0),
        replicate_to(2),
        Commit(0),
        ChangeMembership(0),
        replicate_to(3),
        Commit(0),
    ],
    ..MOVE
};

const FIVE_VOTERS: Scenario = Scenario {
    memberships: &[Membership::new(0b11111)],
    has_atomic_comparisons: true,
    prefix: &[CopyDisk(0), Write(0), replicate_to(1)],
    ..THREE_VOTERS
};

/// Replicas 1 and 2 have images from before a commit that only they and the leader hold.
const TWO_IMAGES: Scenario = Scenario {
    duplicated_replicas: [Some(1), Some(2)],
    prefix: &[
        CopyDisk(0),
        CopyDisk(1),
        Write(0),
        replicate_to(1),
        replicate_to(2),
        Commit(0),
        Stop(1),
        Stop(2),
    ],
    ..FIVE_VOTERS
};

const IMAGE_AND_EMPTY_DISK: Scenario = Scenario {
    prefix: &[
        CopyDisk(0),
        Write(0),
        replicate_to(1),
        replicate_to(2),
        Commit(0),
        WipeDisk(1),
        Stop(1),
    ],
    ..TWO_IMAGES
};

/// The copy of replica 2 has taken part in the commit, and its original has not heard of that copy.
const IMAGE_AND_CLONE: Scenario = Scenario {
    prefix: &[
        CopyDisk(0),
        CopyDisk(1),
        Action::Compare { process: DUPLICATES[1], peers: 0b01011 },
        Write(0),
        replicate_to(1),
        replicate_to(DUPLICATES[1]),
        Commit(0),
        Stop(1),
    ],
    ..TWO_IMAGES
};

const GROWTH_TO_FIVE: Scenario = Scenario {
    memberships: &[Membership::new(0b00111), Membership::new(0b01111), Membership::new(0b11111)],
    prefix: &[CopyDisk(0), ChangeMembership(0), replicate_to(1), Commit(0)],
    ..MOVE
};

const REMOVAL_FROM_FIVE: Scenario = Scenario {
    memberships: &create_joint_change(0b11111, 0b01111),
    prefix: &[CopyDisk(0), ChangeMembership(0), replicate_to(1), replicate_to(4), Commit(0)],
    ..MOVE
};

const REMOVAL_FROM_FOUR: Scenario =
    Scenario { memberships: &create_joint_change(0b1111, 0b0111), ..MOVE };

const fn create_joint_change(from: u8, to: u8) -> [Membership; 3] {
    [Membership::new(from), Membership([from, to]), Membership::new(to)]
}

const fn replicate_to(peer: usize) -> Action {
    Action::Replicate { process: 0, peer }
}

fn search_states(scenario: Scenario) -> impl Checker<Scenario> {
    let checker = scenario.checker().threads(get_thread_count());
    checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

fn check_scenario(scenario: Scenario) {
    let checker = search_states(scenario);
    if let Some(path) = checker.discovery(NO_VIOLATION) {
        let violation = path.last_state().violation;
        panic!("{violation:?} after {:#?}", path.into_actions());
    }
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

fn check_each_duplicate(scenario: Scenario) {
    let members = scenario.memberships.iter().fold(0, |members, it| members | it.get_voters());
    for replica in super::state::list_replicas(members) {
        check_scenario(Scenario { duplicated_replicas: [Some(replica), None], ..scenario });
    }
}

#[test]
fn a_duplicate_and_a_reboot_among_three_voters() {
    for duplicated_replicas in [[Some(0), None], [Some(1), None]] {
        check_scenario(Scenario { reboot_count: 1, duplicated_replicas, ..THREE_VOTERS });
    }
}

#[test]
fn a_duplicate_and_a_power_loss_among_three_voters() {
    let scenario = Scenario { has_power_loss: true, has_atomic_comparisons: true, ..THREE_VOTERS };
    check_scenario(scenario);
}

#[test]
fn a_duplicate_among_five_voters() {
    check_scenario(FIVE_VOTERS);
}

#[test]
fn two_images_among_five_voters() {
    check_scenario(TWO_IMAGES);
}

#[test]
fn an_image_beside_an_empty_disk_or_a_clone_among_five_voters() {
    check_scenario(IMAGE_AND_EMPTY_DISK);
    check_scenario(IMAGE_AND_CLONE);
}

#[test]
fn a_duplicate_during_the_growth_to_five_voters() {
    check_scenario(GROWTH_TO_FIVE);
}

#[test]
fn a_duplicate_during_the_reduction_to_three_voters() {
    check_scenario(REMOVAL_FROM_FOUR);
    check_scenario(REMOVAL_FROM_FIVE);
}

#[test]
fn a_power_loss_during_a_move_or_a_removal() {
    check_scenario(POWER_LOSS_DURING_MOVE);
    check_scenario(LEADER_LOST_DURING_MOVE);
    check_scenario(POWER_LOSS_DURING_REMOVAL);
}

#[test]
fn a_duplicate_during_a_move() {
    check_each_duplicate(MOVE);
}

#[test]
fn a_duplicate_during_a_removal() {
    check_each_duplicate(REMOVAL);
}

#[test]
fn a_duplicate_during_the_addition_of_a_voter() {
    const MEMBERSHIPS: &[Membership] = &[Membership::new(0b011), Membership::new(0b111)];
    check_each_duplicate(Scenario { memberships: MEMBERSHIPS, ..THREE_VOTERS });
}

#[test]
fn an_image_from_before_two_moves() {
    check_scenario(TWO_MOVES);
}

#[test]
fn each_rule_is_needed() {
    const SINGLE_STEP_REMOVAL: &[Membership] = &[Membership::new(0b111), Membership::new(0b011)];
    let cases = [
        (THREE_VOTERS, Some(Bug::NoFloor)),
        (THREE_VOTERS, Some(Bug::NoFencing)),
        (THREE_VOTERS, Some(Bug::NoSpentVote)),
        (THREE_VOTERS, Some(Bug::QuorumCountsItself)),
        (FIVE_VOTERS, Some(Bug::NoIncarnationVector)),
        (TWO_IMAGES, Some(Bug::IncompleteRepliesCounted)),
        (IMAGE_AND_EMPTY_DISK, Some(Bug::IncompleteRepliesCounted)),
        (IMAGE_AND_CLONE, Some(Bug::SupersededRepliesCounted)),
        (MOVE, Some(Bug::OnlyOwnMembership)),
        (TWO_MOVES, Some(Bug::NoPlacementQuorum)),
        (POWER_LOSS_DURING_MOVE, Some(Bug::FetchedChangesUnapplied)),
        (Scenario { memberships: SINGLE_STEP_REMOVAL, ..THREE_VOTERS }, None),
    ];
    for (scenario, bug) in cases {
        let path = search_states(Scenario { bug, ..scenario }).discovery(NO_VIOLATION);
        assert!(path.is_some(), "the search misses {bug:?}");
    }
    let scenario = Scenario { bug: Some(Bug::NoLogFetch), ..LEADER_LOST_DURING_MOVE };
    let path = search_states(scenario).discovery(NO_VIOLATION).unwrap();
    assert_eq!(path.last_state().violation, Some(Violation::NeedsOperator));
}
