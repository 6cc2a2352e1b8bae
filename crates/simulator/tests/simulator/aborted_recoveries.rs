//! Recoveries whose snapshot the surviving node cannot write at once.

use std::time::Duration;

use bursa_protocol::{
    LedgerOperation, NodeId, Operation, Request, RequestError, Response, Role, Scope, ShardSummary,
    TokenInfo, Transfer,
};
use bursa_replica::get_recovery_epoch;
use bursa_simulator::{Harness, Loss, Stop};
use bursa_storage::read_file;

use crate::forks::{recover_beside_majority, settle_through};
use crate::membership::update_map;
use crate::scenario::{Scenario, TIMEOUT};

const SNAPSHOT: &str = "snapshot-0";

/// Lets a leader record its last commit, which its recovery would otherwise omit.
const COMMIT_RECORD_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum DiskFault {
    Full,
    /// Also fails writes to allocated space, as on a copy-on-write file system.
    FullWal,
    FailingRename,
    /// Before the request, so that its state record hangs.
    Stalled,
    StalledSnapshot,
}

struct Outage {
    scenario: Scenario,
    survivor: NodeId,
    stopped_nodes: [NodeId; 2],
    /// Credited, but only on `stopped_nodes`.
    missed_transfers: Vec<Transfer>,
}

impl Outage {
    fn new() -> Self {
        Self::with_missed_commits(|scenario| scenario.settle_new_transfers(0, 2, 20))
    }

    /// `commit` runs while the survivor is cut off, and returns the transfers that it has settled.
    fn with_missed_commits(commit: impl FnOnce(&mut Scenario) -> Vec<Transfer>) -> Self {
        let mut scenario = Scenario::new(1, 3);
        scenario.settle_new_transfers(0, 1, 5);
        let [stopped_nodes @ .., survivor] = scenario.get_replica_nodes(0);
        scenario.cluster.set_isolated(survivor, true);
        let missed_transfers = commit(&mut scenario);
        stopped_nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
        scenario.advance(Duration::from_secs(3));
        scenario.cluster.set_isolated(survivor, false);
        Self { scenario, survivor, stopped_nodes, missed_transfers }
    }

    fn create_request(&self) -> Request {
        let plan = self.scenario.plan_recovery(0, &[self.survivor]);
        let (_, plan) = plan.expect("the survivor reports its log");
        Request::RecoverShard { shard: 0, plan: plan.into() }
    }

    fn set_fault(&mut self, fault: DiskFault, is_active: bool) {
        let disk = self.scenario.cluster.get_disk(self.survivor);
        match fault {
            DiskFault::Full => disk.set_capacity(is_active.then_some(0)),
            DiskFault::FullWal => {
                disk.set_copy_on_write(is_active);
                disk.set_capacity(is_active.then_some(0));
            }
            DiskFault::FailingRename => disk.set_failing_prefix(is_active.then_some("snapshot-")),
            DiskFault::Stalled | DiskFault::StalledSnapshot => {
                self.scenario.cluster.set_disk_stalled(self.survivor, is_active)
            }
        }
    }

    fn send_request_with_fault(&mut self, fault: DiskFault) {
        let (request, survivor) = (self.create_request(), self.survivor);
        self.scenario.cluster.send_request(survivor, request);
        if let DiskFault::StalledSnapshot = fault {
            let write_count = self.scenario.cluster.get_disk(survivor).get_write_count();
            self.scenario
                .step_until(|it| it.cluster.get_disk(survivor).get_write_count() > write_count);
        }
        self.set_fault(fault, true);
        self.scenario.advance(Duration::from_secs(2));
    }

    /// Pauses the survivor after its job has replaced the snapshot file, and before the job reports.
    fn pause_after_snapshot_write(&mut self) {
        let (request, survivor) = (self.create_request(), self.survivor);
        let read_snapshot =
            |it: &Harness| read_file(it.cluster.get_disk(survivor), SNAPSHOT).unwrap();
        let former_snapshot = read_snapshot(&self.scenario);
        self.scenario.cluster.send_request(survivor, request);
        self.scenario.step_until(|it| read_snapshot(it) != former_snapshot);
        self.scenario.cluster.set_paused(survivor, true);
    }

    /// Returns transfers that the returned nodes have credited.
    fn restore_majority(&mut self) -> Vec<Transfer> {
        self.start_stopped_nodes();
        self.scenario.advance(Duration::from_secs(5));
        self.scenario.settle_new_transfers(0, 2, 5)
    }

    #[track_caller]
    fn assert_no_rewind(mut self, later_transfers: &[Transfer]) {
        self.scenario.advance(Duration::from_secs(10));
        let recovery = self.scenario.get_replica(self.survivor, 0).summary.unwrap().recovery;
        assert_eq!(recovery.recovery_count, 0, "the recovery rewound a working shard");
        self.scenario.assert_replayed(&[&self.missed_transfers, later_transfers].concat());
        self.scenario.assert_convergence();
    }

    /// Resumes the paused survivor, which hears of the returned majority only after `delay`.
    #[track_caller]
    fn assert_no_rewind_after_reconnect(mut self, delay: Duration) {
        self.scenario.cluster.set_isolated(self.survivor, true);
        let transfers = self.restore_majority();
        self.scenario.cluster.set_paused(self.survivor, false);
        self.scenario.advance(delay);
        assert!(self.is_recovery_pending(), "the recovery completed within {delay:?}");
        self.scenario.cluster.set_isolated(self.survivor, false);
        self.assert_no_rewind(&transfers);
    }

    fn is_recovery_pending(&self) -> bool {
        let log_end = self.scenario.get_replica(self.survivor, 0).log_end;
        log_end.is_some_and(|end| end.is_recovery_pending())
    }

    fn start_stopped_nodes(&mut self) {
        self.stopped_nodes.into_iter().for_each(|node| self.scenario.cluster.start_node(node));
    }
}

#[test]
fn a_delayed_recovery_does_not_rewind_a_shard_whose_majority_has_returned() {
    use DiskFault::*;
    for fault in [Full, FailingRename, Stalled, StalledSnapshot] {
        let mut outage = Outage::new();
        outage.send_request_with_fault(fault);
        assert!(outage.is_recovery_pending(), "{fault:?}");
        outage.start_stopped_nodes();
        outage.scenario.advance(Duration::from_secs(10));
        assert!(!outage.is_recovery_pending(), "{fault:?}");
        outage.set_fault(fault, false);
        outage.scenario.advance(Duration::from_secs(10));

        let Outage { mut scenario, survivor, missed_transfers, .. } = outage;
        let recovery = scenario.get_replica(survivor, 0).summary.unwrap().recovery;
        assert_eq!(recovery.recovery_count, 0, "{fault:?}");
        scenario.assert_replayed(&missed_transfers);
        scenario.assert_convergence();
    }
}

#[test]
fn a_written_recovery_is_reverted_if_its_majority_has_returned() {
    let mut outage = Outage::new();
    outage.pause_after_snapshot_write();
    let transfers = outage.restore_majority();
    outage.scenario.cluster.set_paused(outage.survivor, false);
    outage.assert_no_rewind(&transfers);
}

#[test]
fn a_pause_does_not_end_the_wait_of_a_written_recovery_for_a_leader() {
    let mut outage = Outage::new();
    let survivor = outage.survivor;
    outage.pause_after_snapshot_write();
    outage.scenario.advance(Duration::from_secs(2));
    outage.scenario.cluster.set_paused(survivor, false);
    outage.scenario.advance(Duration::from_millis(200));
    outage.scenario.cluster.set_paused(survivor, true);
    outage.assert_no_rewind_after_reconnect(Duration::from_millis(100));
}

#[test]
fn a_written_recovery_waits_for_a_leader_whose_connection_attempt_times_out() {
    let mut outage = Outage::new();
    outage.pause_after_snapshot_write();
    outage.assert_no_rewind_after_reconnect(Duration::from_millis(1500));
}

#[test]
fn a_reverted_recovery_is_pending_until_its_snapshot_is_replaced_and_leaves_a_voter() {
    let mut outage = Outage::new();
    let (survivor, fault) = (outage.survivor, DiskFault::FailingRename);
    outage.pause_after_snapshot_write();
    let transfers = outage.restore_majority();
    outage.set_fault(fault, true);
    outage.scenario.cluster.set_paused(survivor, false);
    outage.scenario.advance(Duration::from_secs(5));
    assert!(outage.is_recovery_pending(), "a start would still complete the recovery");

    outage.stopped_nodes.iter().for_each(|&it| outage.scenario.cluster.stop_node(it, Stop::Kill));
    outage.set_fault(fault, false);
    outage.scenario.step_until(|it| {
        it.get_replicas(0)[0].1.log_end.is_none_or(|end| !end.is_recovery_pending())
    });
    outage.scenario.cluster.stop_node(survivor, Stop::PowerLoss);
    outage.scenario.cluster.start_node(survivor);
    // One more node completes a majority.
    outage.scenario.cluster.start_node(outage.stopped_nodes[0]);
    outage.scenario.assert_replayed(&transfers);
    outage.scenario.cluster.start_node(outage.stopped_nodes[1]);
    outage.assert_no_rewind(&transfers);
}

/// Recovers shard 0 from `node` while the survivor is down, and stops its new majority again.
fn recover_without_survivor(outage: &mut Outage, node: NodeId) {
    let Outage { scenario, survivor, stopped_nodes, .. } = outage;
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    scenario.cluster.stop_node(*survivor, Stop::Kill);
    scenario.cluster.start_node(node);
    scenario.advance(Duration::from_secs(3));
    scenario.recover_shard_from(0, node).unwrap();
    stopped_nodes.iter().for_each(|&node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(5));
    stopped_nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
    stopped_nodes.iter().for_each(|&node| scenario.cluster.drop_packets_in_flight(node));
    scenario.cluster.start_node(*survivor);
    scenario.advance(Duration::from_secs(3));
}

#[test]
fn a_majority_of_an_unknown_recovery_epoch_aborts_a_recovery_whose_history_it_contains() {
    for is_written in [false, true] {
        let mut outage = Outage::new();
        // A recovery from the former leader would omit its last commits.
        let (survivor, [_, node]) = (outage.survivor, outage.stopped_nodes);
        recover_without_survivor(&mut outage, node);
        match is_written {
            true => outage.pause_after_snapshot_write(),
            false => outage.send_request_with_fault(DiskFault::StalledSnapshot),
        }
        let transfers = outage.restore_majority();
        let Outage { mut scenario, missed_transfers, .. } = outage;
        let epoch = get_recovery_epoch(scenario.get_replica(node, 0).term);
        scenario.cluster.set_paused(survivor, false);
        scenario.cluster.set_disk_stalled(survivor, false);
        scenario.advance(Duration::from_secs(10));
        let survivor_epoch = get_recovery_epoch(scenario.get_replica(survivor, 0).term);
        assert_eq!(survivor_epoch, epoch, "the recovery completed; is_written is {is_written}");
        scenario.assert_replayed(&missed_transfers);
        scenario.assert_replayed(&transfers);
        assert_eq!(scenario.verify_recovery(TIMEOUT), Ok(()), "is_written is {is_written}");
    }
}

#[test]
fn a_recovery_whose_writes_keep_failing_is_refused_and_leaves_a_voter() {
    assert_recovery_is_refused(DiskFault::FailingRename);
}

#[test]
fn a_recovery_without_space_for_the_wal_is_refused_and_leaves_a_voter() {
    assert_recovery_is_refused(DiskFault::FullWal);
}

fn assert_recovery_is_refused(fault: DiskFault) {
    let mut outage = Outage::new();
    outage.set_fault(fault, true);
    let request = outage.create_request();
    let response = outage.scenario.request_node(outage.survivor, request).unwrap();
    let is_refused = matches!(&response, Response::Failed(RequestError::Invalid(message))
        if message.contains("cannot write its state"));
    assert!(is_refused, "{response:?}");
    outage.set_fault(fault, false);
    outage.scenario.advance(Duration::from_secs(10));
    assert_eq!(outage.scenario.cluster.find_leader(0), None);

    // One more node completes a majority.
    outage.scenario.cluster.start_node(outage.stopped_nodes[0]);
    outage.scenario.assert_replayed(&outage.missed_transfers);
    outage.scenario.cluster.start_node(outage.stopped_nodes[1]);
    outage.scenario.assert_convergence();
}

#[test]
fn a_pending_or_aborted_recovery_can_be_repeated() {
    let fault = DiskFault::FailingRename;
    for delay_s in [0, 10] {
        let mut outage = Outage::new();
        outage.scenario.expect_loss([0], Loss::Noticed).unwrap();
        outage.send_request_with_fault(fault);
        outage.scenario.advance(Duration::from_secs(delay_s));
        let request = outage.create_request();
        outage.set_fault(fault, false);
        let response = outage.scenario.request_node(outage.survivor, request).unwrap();
        assert!(matches!(response, Response::ShardRecovered(_)), "after {delay_s} s: {response:?}");
        outage.start_stopped_nodes();
        assert_eq!(outage.scenario.verify_recovery(TIMEOUT), Ok(()), "after {delay_s} s");
    }
}

#[test]
fn a_delayed_recovery_does_not_abort_one_that_was_commanded_later() {
    assert_later_recovery_completes(Outage::new());
}

#[test]
fn a_delayed_recovery_does_not_abort_a_later_one_with_a_further_token() {
    assert_later_recovery_completes(Outage::with_missed_commits(|scenario| {
        let token = TokenInfo::new("later".into(), Scope::Read, [1; 32]);
        update_map(scenario, |map| map.tokens.push(token));
        scenario.advance(COMMIT_RECORD_DURATION);
        Vec::new()
    }));
}

#[test]
fn a_delayed_recovery_does_not_abort_a_later_one_with_a_further_freeze_version() {
    assert_later_recovery_completes(Outage::with_missed_commits(|scenario| {
        // The account is not frozen, so only its version changes.
        let unfreeze = LedgerOperation::SetFrozen { account: 1, frozen: false, freeze_version: 0 };
        let response = scenario.execute(0, Operation::Ledger(unfreeze));
        assert!(matches!(response, Response::Accounts(_)), "{response:?}");
        scenario.advance(COMMIT_RECORD_DURATION);
        Vec::new()
    }));
}

#[track_caller]
fn assert_later_recovery_completes(mut outage: Outage) {
    outage.scenario.expect_loss([0], Loss::Noticed).unwrap();
    outage.send_request_with_fault(DiskFault::StalledSnapshot);
    let Outage { mut scenario, survivor, stopped_nodes: [later_node, _], .. } = outage;
    scenario.cluster.start_node(later_node);
    scenario.advance(Duration::from_secs(3));
    let (_, plan) = scenario.plan_recovery(0, &[later_node]).expect("the node reports its log");
    scenario.cluster.set_disk_stalled(later_node, true);
    scenario
        .cluster
        .send_request(later_node, Request::RecoverShard { shard: 0, plan: plan.into() });
    scenario.advance(Duration::from_secs(2));

    scenario.cluster.set_disk_stalled(survivor, false);
    scenario.wait_until(|it| it.cluster.find_leader(0) == Some(survivor));
    scenario.advance(Duration::from_secs(2));
    let log_end = scenario.get_replica(later_node, 0).log_end;
    assert!(log_end.is_some_and(|end| end.is_recovery_pending()), "the later one was aborted");
    scenario.cluster.set_disk_stalled(later_node, false);
    scenario.step_until(|it| it.cluster.find_leader(0) == Some(later_node));
}

/// `offsets_ms` has the offset of the pending node's clock, its step after the request, and the later
/// node's offset. Returns the later node too, and the transfers that only its recovery holds.
fn complete_superseded_recovery(offsets_ms: (i64, i64, i64)) -> (Scenario, NodeId, Vec<Transfer>) {
    let (pending_offset_ms, pending_step_ms, later_offset_ms) = offsets_ms;
    let mut outage = Outage::new();
    outage.scenario.expect_loss([0], Loss::Noticed).unwrap();
    outage.scenario.cluster.jump_clocks(outage.survivor, pending_offset_ms, Duration::ZERO);
    outage.scenario.advance(Duration::from_secs(1));
    outage.send_request_with_fault(DiskFault::StalledSnapshot);
    let Outage { mut scenario, survivor, stopped_nodes, missed_transfers } = outage;
    // A recovery from the former leader would omit its last commits.
    let [lost_node, later_node] = stopped_nodes;
    scenario.cluster.jump_clocks(survivor, pending_step_ms, Duration::ZERO);
    scenario.cluster.jump_clocks(later_node, later_offset_ms, Duration::ZERO);
    scenario.cluster.start_node(later_node);
    scenario.advance(Duration::from_secs(3));
    let (node, plan) = scenario.plan_recovery(0, &[survivor, later_node]).unwrap();
    assert_eq!(node, later_node);
    scenario.cluster.set_isolated(survivor, true);
    let request = Request::RecoverShard { shard: 0, plan: plan.into() };
    let response = scenario.request_node(later_node, request).unwrap();
    assert!(matches!(response, Response::ShardRecovered(_)), "{response:?}");
    scenario.advance(Duration::from_secs(2));
    let get_epoch = |it: &Scenario, node| get_recovery_epoch(it.get_replica(node, 0).term);
    let expected_epoch = get_epoch(&scenario, later_node);

    // The pending recovery completes, since it hears no leader that could abort it.
    scenario.cluster.set_disk_stalled(survivor, false);
    scenario.advance(Duration::from_secs(3));
    scenario.cluster.set_isolated(survivor, false);
    scenario.cluster.start_node(lost_node);
    scenario.advance(Duration::from_secs(10));
    let epoch = get_epoch(&scenario, later_node);
    assert_eq!(epoch, expected_epoch, "the pending recovery won; offsets_ms is {offsets_ms:?}");
    (scenario, later_node, missed_transfers)
}

#[test]
fn a_recovery_supersedes_a_surveyed_pending_one_whatever_the_clocks_say() {
    const CENTURY_MS: i64 = 100 * 365 * 86_400_000;
    for offsets_ms in [
        (0, 0, 0),
        (60_000, 0, 0),
        (0, 0, -60_000),
        (60_000, -60_000, 0),
        (0, CENTURY_MS, 0),
        (0, 0, CENTURY_MS),
        (0, -CENTURY_MS / 4, -CENTURY_MS / 4),
    ] {
        let (mut scenario, later_node, missed_transfers) = complete_superseded_recovery(offsets_ms);
        // Its `recovered` event may follow the later epoch, which stops the shard for the operator.
        if scenario.needs_recovery(0) {
            assert_eq!(scenario.recover_shard(0), Ok(later_node), "offsets_ms is {offsets_ms:?}");
        }
        scenario.assert_replayed(&missed_transfers);
    }
}

/// Returns an outage whose survivor has a pending recovery, and a clock that is `offset_ms` ahead.
fn create_pending_recovery(offset_ms: i64) -> Outage {
    let mut outage = Outage::new();
    outage.scenario.expect_loss([0], Loss::Overridden).unwrap();
    outage.scenario.cluster.jump_clocks(outage.survivor, offset_ms, Duration::ZERO);
    outage.scenario.advance(Duration::from_secs(1));
    outage.send_request_with_fault(DiskFault::StalledSnapshot);
    outage
}

/// Starts `node`, and recovers from it after a survey that lists `pending_node`. Leaves `node`
/// isolated, so that the pending recovery hears no leader. Returns the new epoch.
fn supersede_pending_recovery(scenario: &mut Scenario, pending_node: NodeId, node: NodeId) -> u64 {
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.cluster.start_node(node);
    scenario.advance(Duration::from_secs(3));
    let (chosen_node, plan) = scenario.plan_recovery(0, &[pending_node, node]).unwrap();
    assert_eq!(chosen_node, node);
    scenario.cluster.set_isolated(node, true);
    let request = Request::RecoverShard { shard: 0, plan: plan.into() };
    let response = scenario.request_node(node, request).unwrap();
    assert!(matches!(response, Response::ShardRecovered(_)), "{response:?}");
    scenario.advance(Duration::from_secs(2));
    get_recovery_epoch(scenario.get_replica(node, 0).term)
}

#[test]
fn two_recoveries_that_supersede_the_same_pending_one_are_ordered_by_their_surveys() {
    for offset_ms in [0, 3_600_000] {
        let Outage { mut scenario, survivor, stopped_nodes, .. } =
            create_pending_recovery(offset_ms);
        let [earlier_epoch, later_epoch] = stopped_nodes.map(|node| {
            let epoch = supersede_pending_recovery(&mut scenario, survivor, node);
            scenario.cluster.stop_node(node, Stop::Kill);
            epoch
        });
        assert!(
            earlier_epoch < later_epoch,
            "later_epoch does not exceed earlier_epoch; offset_ms is {offset_ms}"
        );
    }
}

/// Whether a majority's transfer survives a recovery that misses it, or stops the shard. Every clock
/// is correct by then, but that of a superseded pending recovery was `offset_ms` ahead.
fn is_majority_safe_after_pending_recovery(offset_ms: i64) -> bool {
    let Outage { mut scenario, survivor, stopped_nodes: [lost_node, later_node], .. } =
        create_pending_recovery(offset_ms);
    supersede_pending_recovery(&mut scenario, survivor, later_node);
    scenario.cluster.stop_node(survivor, Stop::Kill);
    scenario.cluster.set_disk_stalled(survivor, false);
    scenario.cluster.get_disk(survivor).wipe();
    scenario.cluster.jump_clocks(survivor, -offset_ms, Duration::ZERO);
    scenario.cluster.set_isolated(later_node, false);
    [survivor, lost_node].into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(20));

    let expected_balance = scenario.get_balance(2) + 1;
    let [leader, recovered_node] = recover_beside_majority(&mut scenario);
    settle_through(&mut scenario, leader);
    scenario.cluster.set_isolated(recovered_node, false);
    scenario.advance(Duration::from_secs(10));
    scenario.cluster.find_leader(0).is_none() || scenario.get_balance(2) == expected_balance
}

#[test]
#[should_panic(expected = "the recovery replaced a later transfer of the majority")]
fn known_issue_an_epoch_raised_above_a_pending_recovery_outlives_its_wrong_clock() {
    assert!(is_majority_safe_after_pending_recovery(0), "the control lost a transfer");
    let is_safe = is_majority_safe_after_pending_recovery(3_600_000);
    assert!(is_safe, "the recovery replaced a later transfer of the majority");
}

#[test]
fn a_rollback_that_is_reported_during_a_pending_recovery_survives_a_restart() {
    let mut scenario = Scenario::new(1, 3);
    let image = scenario.cluster.get_disk(0).get_image();
    scenario.settle_new_transfers(0, 1, 16);
    scenario.advance(Duration::from_secs(2));
    scenario.cluster.stop_node(2, Stop::Kill);
    let missed_transfers = scenario.settle_new_transfers(0, 2, 8);
    [0, 1].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.get_disk(0).restore_image(image);
    scenario.cluster.start_node(0);
    scenario.advance(Duration::from_secs(4));

    let mut outage = Outage { scenario, survivor: 0, stopped_nodes: [1, 2], missed_transfers };
    outage.set_fault(DiskFault::FailingRename, true);
    let request = outage.create_request();
    outage.scenario.cluster.send_request(0, request);
    outage.scenario.advance(Duration::from_millis(100));
    outage.scenario.cluster.start_node(2);
    outage.scenario.advance(Duration::from_millis(2500));
    assert!(outage.is_recovery_pending());
    outage.scenario.cluster.stop_node(0, Stop::Kill);
    outage.set_fault(DiskFault::FailingRename, false);

    let Outage { mut scenario, missed_transfers, .. } = outage;
    scenario.cluster.start_node(0);
    scenario.advance(Duration::from_secs(10));
    assert_eq!(scenario.cluster.find_leader(0), None, "a rolled-back replica has voted");
    scenario.cluster.start_node(1);
    scenario.assert_replayed(&missed_transfers);
    scenario.assert_convergence();
}

/// The node stops right after the write of the snapshot, so neither a peer nor a survey sees it.
#[test]
#[should_panic(expected = "the recovery rewound a shard whose majority had returned")]
fn known_issue_a_written_recovery_rewinds_a_shard_whose_majority_has_returned() {
    let mut outage = Outage::new();
    outage.scenario.expect_loss([0], Loss::Noticed).unwrap();
    let (request, survivor) = (outage.create_request(), outage.survivor);
    outage.scenario.cluster.send_request(survivor, request);
    outage.scenario.step_until(|it| {
        let has_recovered = |summary: ShardSummary| summary.recovery.recovery_count > 0;
        it.get_replicas(0).iter().any(|(_, replica)| replica.summary.is_some_and(has_recovered))
    });
    outage.scenario.cluster.stop_node(survivor, Stop::Kill);
    outage.scenario.cluster.drop_packets_in_flight(survivor);
    outage.start_stopped_nodes();
    outage.scenario.wait_until(|it| it.cluster.find_leader(0).is_some());
    let balance = outage.scenario.get_balance(2);
    outage.scenario.cluster.start_node(survivor);
    outage.scenario.advance(Duration::from_secs(10));
    let is_intact = outage.scenario.get_balance(2) == balance;
    assert!(is_intact, "the recovery rewound a shard whose majority had returned");
}

#[test]
#[should_panic(expected = "the later recovery replaced a working history")]
fn known_issue_a_majority_of_an_unknown_epoch_does_not_abort_a_recovery_with_events_that_it_lacks()
{
    let mut outage = Outage::new();
    // Swaps the roles, so that the earlier recovery lacks `missed_transfers` and the pending one has them.
    let (earlier_node, [other_node, survivor]) = (outage.survivor, outage.stopped_nodes);
    (outage.survivor, outage.stopped_nodes) = (survivor, [earlier_node, other_node]);
    recover_without_survivor(&mut outage, earlier_node);
    outage.send_request_with_fault(DiskFault::StalledSnapshot);
    outage.start_stopped_nodes();
    outage.scenario.advance(Duration::from_secs(5));
    let balance = outage.scenario.get_balance(2);
    outage.scenario.expect_loss([0], Loss::Overridden).unwrap();
    outage.set_fault(DiskFault::StalledSnapshot, false);
    outage.scenario.advance(Duration::from_secs(10));
    let is_intact = outage.scenario.get_balance(2) == balance;
    assert!(is_intact, "the later recovery replaced a working history");
}

/// The start finds the same files as after a recovery that the node has answered.
#[test]
#[should_panic(expected = "the recovery rewound a working shard")]
fn known_issue_a_restart_completes_a_recovery_that_was_about_to_be_reverted() {
    let mut outage = Outage::new();
    outage.scenario.expect_loss([0], Loss::Noticed).unwrap();
    outage.pause_after_snapshot_write();
    outage.start_stopped_nodes();
    outage.scenario.advance(Duration::from_secs(5));
    outage.set_fault(DiskFault::Stalled, true);
    outage.scenario.cluster.set_paused(outage.survivor, false);
    outage.scenario.advance(Duration::from_secs(2));
    outage.scenario.cluster.stop_node(outage.survivor, Stop::Kill);
    outage.set_fault(DiskFault::Stalled, false);
    outage.scenario.cluster.start_node(outage.survivor);
    outage.assert_no_rewind(&[]);
}

#[test]
#[should_panic(expected = "the superseded recovery stopped the shard")]
fn known_issue_a_superseded_recovery_that_completes_in_isolation_stops_the_shard() {
    let (scenario, ..) = complete_superseded_recovery((0, 0, 0));
    let is_stopped = scenario.get_replicas(0).iter().any(|(_, it)| it.role == Role::Diverged);
    assert!(!is_stopped, "the superseded recovery stopped the shard");
}
