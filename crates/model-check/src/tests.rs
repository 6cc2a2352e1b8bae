//! The scenarios that are searched.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bursa_ledger::InjectedBug;
use bursa_protocol::{PairStatus, ShardId};
use stateright::{Checker, HasDiscoveries, Model};

use crate::model::{NO_VIOLATION, ReceiptModel, State};
use crate::properties::Violation;
use crate::scenario::{Batch, Budget, Coverage, Scenario};

const THREAD_COUNT_MAX: usize = 8;

const ACKNOWLEDGED: Coverage =
    ("a receipt is acknowledged", |_, state| get_pairs(state).any(|pair| pair.acknowledged > 0));
const BACKLOG: Coverage =
    ("a receipt waits for quota", |_, state| get_pairs(state).any(|pair| pair.backlog > 1));
const GRANT_USED: Coverage = ("a source sends beyond the base windows", |_, state| {
    get_pairs(state).any(|pair| pair.next_send > 2)
});
const RELEASED: Coverage =
    ("a source releases window", |_, state| get_pairs(state).any(|pair| pair.released > 0));
const BUDGET_SHARED: Coverage = ("two sources hold the whole window budget", |_, state| {
    get_pairs(state).filter(|pair| pair.granted_window == 3).count() == 2
});

const ONE_SEAL: Budget = Budget { seals: 1, leader_changes: 0, faults: 0, overlaps: 0 };

/// One batch that is larger than the base window, with loss and reordering.
const WINDOW: Scenario = Scenario {
    shard_count: 2,
    batches: &[create_batch(0, 1, 3)],
    budget: ONE_SEAL,
    link_capacity: 2,
    flood_blocks: 0,
    are_pairs_confirmed: false,
    coverage: &[ACKNOWLEDGED, BACKLOG, GRANT_USED],
};

const RECEIPT: Scenario =
    Scenario { batches: &[create_batch(0, 1, 1)], coverage: &[ACKNOWLEDGED], ..WINDOW };

const DUPLICATES: Scenario = Scenario { budget: Budget { faults: 1, ..ONE_SEAL }, ..WINDOW };

const TWO_LEADER_CHANGES: Budget = Budget { leader_changes: 2, ..ONE_SEAL };

const FAN_IN: Scenario = Scenario {
    shard_count: 3,
    batches: &[create_batch(0, 2, 1), create_batch(1, 2, 1)],
    link_capacity: 1,
    flood_blocks: 5,
    coverage: &[BUDGET_SHARED, GRANT_USED],
    ..WINDOW
};

const fn create_batch(from: ShardId, to: ShardId, length: u64) -> Batch {
    Batch { from, to, length }
}

fn get_pairs(state: &State) -> impl Iterator<Item = PairStatus> {
    let shards = state.shards.iter().map(|shard| &shard.value);
    shards.flat_map(|shard| shard.committed.ledger.get_pairs())
}

/// Searches all states, unless it finds a violation.
pub fn get_thread_count() -> usize {
    std::thread::available_parallelism().unwrap().get().min(THREAD_COUNT_MAX)
}

fn search_states(scenario: Scenario, bug: Option<InjectedBug>) -> impl Checker<ReceiptModel> {
    let checker = ReceiptModel::new(scenario, bug).checker().threads(get_thread_count());
    checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

fn check_scenario(scenario: Scenario) {
    let checker = search_states(scenario, None);
    if let Some(path) = checker.discovery(NO_VIOLATION) {
        let violation = path.last_state().violation;
        panic!("{violation:?} after {:#?}", path.into_actions());
    }
    checker.assert_properties();
    let name = std::thread::current().name().unwrap_or_default().to_owned();
    println!("{name}: {} states, depth {}", checker.unique_state_count(), checker.max_depth());
}

#[test]
fn two_leader_changes_during_a_receipt() {
    check_scenario(Scenario { budget: TWO_LEADER_CHANGES, link_capacity: 1, ..RECEIPT });
}

#[test]
fn a_leader_change_during_a_receipt_with_reordering() {
    check_scenario(Scenario { budget: Budget { leader_changes: 1, ..ONE_SEAL }, ..RECEIPT });
}

#[test]
fn two_leader_changes_during_a_receipt_with_reordering() {
    check_scenario(Scenario { budget: TWO_LEADER_CHANGES, are_pairs_confirmed: true, ..RECEIPT });
}

#[test]
fn two_leader_changes_during_a_grant() {
    check_scenario(Scenario { budget: TWO_LEADER_CHANGES, link_capacity: 1, ..WINDOW });
}

#[test]
fn a_duplicate_during_a_grant() {
    check_scenario(DUPLICATES);
}

#[test]
fn a_duplicate_across_a_leader_change() {
    let budget = Budget { seals: 0, leader_changes: 1, faults: 1, overlaps: 0 };
    check_scenario(Scenario { budget, ..RECEIPT });
}

#[test]
fn two_batches_and_an_arrival_while_an_entry_is_in_flight() {
    let batches = const { &[create_batch(0, 1, 1), create_batch(0, 1, 2)] };
    check_scenario(Scenario { batches, budget: Budget { overlaps: 1, ..ONE_SEAL }, ..WINDOW });
}

#[test]
fn traffic_in_both_directions() {
    let batches = const { &[create_batch(0, 1, 1), create_batch(1, 0, 1)] };
    let budget = Budget { leader_changes: 1, ..ONE_SEAL };
    check_scenario(Scenario { batches, budget, link_capacity: 1, ..RECEIPT });
}

#[test]
fn a_leader_change_during_a_release() {
    let budget = Budget { leader_changes: 1, ..ONE_SEAL };
    check_scenario(Scenario { budget, flood_blocks: 8, coverage: &[RELEASED], ..RECEIPT });
}

#[test]
fn a_large_batch_and_a_duplicate_during_a_release() {
    let (batches, budget) =
        (const { &[create_batch(0, 1, 4)] }, Budget { seals: 2, faults: 1, ..ONE_SEAL });
    check_scenario(Scenario {
        batches,
        budget,
        flood_blocks: 8,
        coverage: &[RELEASED, BACKLOG],
        ..WINDOW
    });
}

#[test]
fn two_sources_hold_the_budget_across_a_leader_change() {
    let batches = const { &[create_batch(0, 2, 5), create_batch(1, 2, 0)] };
    let budget = Budget { seals: 0, leader_changes: 1, ..ONE_SEAL };
    check_scenario(Scenario { batches, budget, flood_blocks: 8, ..FAN_IN });
}

#[test]
fn two_sources_share_the_budget() {
    check_scenario(FAN_IN);
}

#[test]
fn two_sources_release_the_budget() {
    let budget = Budget { seals: 2, ..ONE_SEAL };
    check_scenario(Scenario {
        budget,
        flood_blocks: 8,
        coverage: &[BUDGET_SHARED, RELEASED],
        ..FAN_IN
    });
}

#[test]
#[ignore = "takes minutes of CPU time; .ci/run runs it"]
fn long_search_of_two_sources_that_release_the_budget_across_a_leader_change() {
    let budget = Budget { leader_changes: 1, ..ONE_SEAL };
    check_scenario(Scenario {
        budget,
        flood_blocks: 8,
        coverage: &[BUDGET_SHARED, RELEASED],
        ..FAN_IN
    });
}

#[test]
#[ignore = "takes minutes and several GB; .ci/run runs it"]
fn long_search_of_two_leader_changes_during_a_grant_with_reordering() {
    check_scenario(Scenario { budget: TWO_LEADER_CHANGES, are_pairs_confirmed: true, ..WINDOW });
}

/// Fails if the ledger gains a serial that `Shape` does not know, or does arithmetic on one.
#[test]
fn merging_states_by_the_order_of_their_serials_hides_none() {
    let budget = Budget { leader_changes: 1, ..ONE_SEAL };
    let model = ReceiptModel::new(Scenario { budget, are_pairs_confirmed: true, ..RECEIPT }, None);
    let search = |keeps_serials: bool| {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let (mut visited, mut reached) = (HashSet::new(), HashSet::new());
        let mut pending = model.init_states();
        while let Some(state) = pending.pop() {
            let exact_shapes = Vec::from_iter(state.get_shapes().filter(|_| keeps_serials));
            if visited.insert(hasher.hash_one((&state, exact_shapes))) {
                reached.insert(Vec::from_iter(state.get_shapes().map(|shape| shape.text_hash)));
                pending.extend(model.next_states(&state));
            }
        }
        (visited.len(), reached)
    };
    let ((merged_count, merged), (exact_count, exact)) = (search(false), search(true));
    assert!(merged == exact, "{} of {} states were reached", merged.len(), exact.len());
    assert!(merged_count < exact_count, "none of {exact_count} states was merged");
}

#[test]
fn the_search_finds_injected_bugs() {
    for (bug, expected) in [
        (InjectedBug::ReceiptCreditedTwice, Violation::CreditSequence),
        (InjectedBug::SkippedReceipt, Violation::CreditSequence),
        (InjectedBug::CounterWithoutCredit, Violation::Conservation),
        (InjectedBug::DuplicateIdAccepted, Violation::DuplicateId),
        (InjectedBug::WindowIgnored, Violation::WindowBudget),
    ] {
        let path = search_states(DUPLICATES, Some(bug)).discovery(NO_VIOLATION);
        assert_eq!(path.and_then(|path| path.last_state().violation), Some(expected), "{bug:?}");
    }
}
