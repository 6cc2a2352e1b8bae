//! Recovery commands that are interrupted, delayed or concurrent. None is reverted, and none replaces
//! a history that it did not fence.

use std::time::Duration;

use bursa_protocol::{NodeId, RecoveryCommand, RequestError, Response, Role, Transfer};
use bursa_replica::get_recovery_epoch;
use bursa_simulator::{Harness, Loss, Stop};
use bursa_storage::read_file_with_correction;

use crate::forks::{CLOCK_OFFSETS_MS, assert_divergence, keep_history, set_epoch};
use crate::rewinds::assert_recovery;
use crate::scenario::Scenario;

const SNAPSHOT: &str = "snapshot-0";

#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskFault {
    Full,
    /// Also fails writes to allocated space, as on a copy-on-write file system.
    FullWal,
    FailingRename,
    Stalled,
}

struct Outage {
    scenario: Scenario,
    survivor: NodeId,
    /// The former leader, and its follower.
    stopped_nodes: [NodeId; 2],
    /// Credited, but only on `stopped_nodes`.
    missed_transfers: Vec<Transfer>,
}

impl Outage {
    fn new() -> Self {
        let mut scenario = Scenario::new(1, 3);
        scenario.settle_new_transfers(0, 1, 5);
        let [stopped_nodes @ .., survivor] = scenario.get_replica_nodes(0);
        scenario.cluster.set_isolated(survivor, true);
        let missed_transfers = scenario.settle_new_transfers(0, 2, 20);
        stopped_nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
        scenario.advance(Duration::from_secs(3));
        scenario.cluster.set_isolated(survivor, false);
        Self { scenario, survivor, stopped_nodes, missed_transfers }
    }

    fn plan_recovery(&self) -> RecoveryCommand {
        self.scenario.plan_recovery(0, &[self.survivor]).expect("the survivor reports its log")
    }

    fn fence_survivor(&mut self) -> RecoveryCommand {
        let command = self.plan_recovery();
        assert_eq!(self.scenario.fence_replicas(&command), Ok(Response::ShardFenced));
        command
    }

    fn send_plan(&mut self, command: &RecoveryCommand) {
        self.scenario.cluster.send_request(command.node, command.create_recovery_request());
    }

    #[track_caller]
    fn assert_plan_refused(&mut self, command: &RecoveryCommand) {
        let response = self.scenario.request_node(command.node, command.create_recovery_request());
        assert_refused(response.unwrap());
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
            DiskFault::Stalled => self.scenario.cluster.set_disk_stalled(self.survivor, is_active),
        }
    }

    fn send_plan_with_fault(&mut self, fault: DiskFault) -> RecoveryCommand {
        let command = self.fence_survivor();
        self.set_fault(fault, true);
        self.send_plan(&command);
        self.scenario.advance(Duration::from_secs(2));
        assert!(self.is_recovery_pending(), "{fault:?}");
        command
    }

    /// Returns when the job has replaced the snapshot file, and before it reports.
    fn write_recovery_snapshot(&mut self) {
        let (command, survivor) = (self.fence_survivor(), self.survivor);
        let read_snapshot = |it: &Harness| {
            read_file_with_correction(it.cluster.get_disk(survivor), SNAPSHOT).unwrap()
        };
        let former_snapshot = read_snapshot(&self.scenario);
        self.send_plan(&command);
        self.scenario.step_until(|it| read_snapshot(it) != former_snapshot);
    }

    /// Returns every transfer that the returned nodes have credited.
    fn restore_majority(&mut self) -> Vec<Transfer> {
        self.start_stopped_nodes();
        self.scenario.advance(Duration::from_secs(5));
        [self.missed_transfers.clone(), self.scenario.settle_new_transfers(0, 2, 5)].concat()
    }

    #[track_caller]
    fn assert_no_rewind(mut self, transfers: &[Transfer]) {
        self.scenario.advance(Duration::from_secs(10));
        let recovery = self.scenario.get_replica(self.survivor, 0).summary.unwrap().recovery;
        assert_eq!(recovery.recovery_count, 0, "the recovery rewound a working shard");
        if self.scenario.checker.is_expecting_loss() {
            assert_recovery(&mut self.scenario);
        }
        self.scenario.assert_replayed(transfers);
        self.scenario.assert_convergence();
    }

    /// Requires that the shard stops, and that the operator can keep all of the majority's `transfers`.
    #[track_caller]
    fn assert_operator_chooses(mut self, transfers: &[Transfer]) {
        assert_divergence(&mut self.scenario);
        keep_history(&mut self.scenario, self.stopped_nodes[1], transfers);
    }

    fn is_recovery_pending(&self) -> bool {
        let log_end = self.scenario.get_replica(self.survivor, 0).log_end;
        log_end.is_some_and(|end| end.is_recovery_pending)
    }

    fn start_stopped_nodes(&mut self) {
        self.stopped_nodes.into_iter().for_each(|node| self.scenario.cluster.start_node(node));
    }
}

#[track_caller]
fn assert_refused(response: Response) {
    assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");
}

#[test]
fn a_plan_without_its_fence_is_refused() {
    let mut outage = Outage::new();
    let command = outage.plan_recovery();
    outage.assert_plan_refused(&command);
    let transfers = outage.restore_majority();
    outage.assert_no_rewind(&transfers);
}

#[test]
fn a_delayed_fence_is_refused_once_the_replica_has_a_leader_or_another_log() {
    let mut outage = Outage::new();
    let command = outage.plan_recovery();
    let transfers = outage.restore_majority();
    assert_refused(outage.scenario.fence_replicas(&command).unwrap());
    outage.scenario.cluster.set_isolated(outage.survivor, true);
    outage.scenario.advance(Duration::from_secs(3));
    assert_refused(outage.scenario.fence_replicas(&command).unwrap());
    outage.scenario.cluster.set_isolated(outage.survivor, false);
    outage.assert_no_rewind(&transfers);
}

#[test]
fn a_fenced_replica_completes_no_majority_even_after_a_restart() {
    for stop in [Stop::Kill, Stop::PowerLoss] {
        let mut outage = Outage::new();
        let command = outage.fence_survivor();
        let Outage { scenario, survivor, stopped_nodes, .. } = &mut outage;
        scenario.cluster.stop_node(*survivor, stop);
        [*survivor, stopped_nodes[0]].into_iter().for_each(|it| scenario.cluster.start_node(it));
        scenario.advance(Duration::from_secs(10));
        assert_eq!(scenario.cluster.find_leader(0), None, "{stop:?}");
        assert_eq!(scenario.get_replica(*survivor, 0).fence_epoch, Some(command.plan.epoch));
    }
}

#[test]
fn a_returned_majority_rebuilds_a_fenced_replica_which_then_refuses_the_delayed_plan() {
    let mut outage = Outage::new();
    let command = outage.fence_survivor();
    let transfers = outage.restore_majority();
    outage.assert_plan_refused(&command);
    outage.assert_no_rewind(&transfers);
}

#[test]
fn a_repeated_command_supersedes_the_fence_and_the_plan_of_an_interrupted_one() {
    let mut outage = Outage::new();
    outage.scenario.expect_loss([0], Loss::Noticed).unwrap();
    let interrupted = outage.fence_survivor();
    let repeated = outage.fence_survivor();
    assert!(repeated.plan.epoch > interrupted.plan.epoch);
    assert_refused(outage.scenario.fence_replicas(&interrupted).unwrap());
    outage.assert_plan_refused(&interrupted);
    let response = outage.scenario.run_recovery_command(&repeated).unwrap();
    assert!(matches!(response, Response::ShardRecovered(_)), "{response:?}");

    let transfers = outage.scenario.settle_new_transfers(0, 1, 3);
    for command in [interrupted, repeated] {
        assert_refused(outage.scenario.fence_replicas(&command).unwrap());
        outage.assert_plan_refused(&command);
    }
    outage.scenario.assert_replayed(&transfers);
    let report = outage.scenario.get_replica(outage.survivor, 0).summary.unwrap().recovery;
    assert!(report.last_intact_entry.is_some(), "a fence counts as a missed recovery");
}

#[test]
fn an_interrupted_resumption_of_copies_can_be_repeated_without_loss() {
    let mut scenario = Scenario::new(1, 3);
    let transfers = scenario.settle_new_transfers(0, 1, 5);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::PowerLoss));
    for node in 0..3 {
        let disk = scenario.cluster.get_disk(node);
        disk.copy_image(disk.get_image());
        scenario.cluster.start_node(node);
    }
    scenario.advance(Duration::from_secs(5));
    for fence_count in 1..=3 {
        let mut command = scenario.plan_recovery(0, &[0, 1, 2]).unwrap();
        assert!(command.plan.is_lossless, "before {fence_count} fences");
        command.fences.truncate(fence_count);
        assert_eq!(scenario.fence_replicas(&command), Ok(Response::ShardFenced));
        scenario.cluster.stop_node(command.node, Stop::PowerLoss);
        scenario.cluster.start_node(command.node);
        scenario.advance(Duration::from_secs(3));
    }
    assert!(scenario.plan_recovery(0, &[0, 1, 2]).unwrap().plan.is_lossless);
    assert_recovery(&mut scenario);
    scenario.assert_replayed(&transfers);
}

#[test]
fn a_recovery_whose_writes_keep_failing_ends_and_does_not_rewind_a_returned_majority() {
    for fault in [DiskFault::Full, DiskFault::FullWal, DiskFault::FailingRename] {
        let mut outage = Outage::new();
        outage.send_plan_with_fault(fault);
        let transfers = outage.restore_majority();
        assert!(!outage.is_recovery_pending(), "{fault:?}");
        outage.set_fault(fault, false);
        outage.assert_no_rewind(&transfers);
    }
}

#[test]
fn a_command_that_fails_on_a_write_names_the_cause_and_can_be_repeated() {
    for fault in [DiskFault::FullWal, DiskFault::FailingRename] {
        let mut outage = Outage::new();
        outage.scenario.expect_loss([0], Loss::Noticed).unwrap();
        outage.set_fault(fault, true);
        let command = outage.plan_recovery();
        let response = outage.scenario.run_recovery_command(&command).unwrap();
        let is_expected = matches!(&response, Response::Failed(RequestError::Unavailable(message))
            if message.contains("cannot write its state"));
        assert!(is_expected, "{fault:?}: {response:?}");
        outage.set_fault(fault, false);
        outage.scenario.advance(Duration::from_secs(10));
        assert_eq!(outage.scenario.cluster.find_leader(0), None, "{fault:?}");
        assert_eq!(outage.scenario.recover_shard(0), Ok(outage.survivor));
        outage.stopped_nodes.into_iter().for_each(|it| outage.scenario.cluster.recover_node(it));
        assert_recovery(&mut outage.scenario);
    }
}

#[test]
fn a_pending_recovery_refuses_the_fence_of_a_further_command() {
    let mut outage = Outage::new();
    outage.scenario.expect_loss([0], Loss::Noticed).unwrap();
    let pending = outage.send_plan_with_fault(DiskFault::Stalled);
    let command = outage.plan_recovery();
    assert_refused(outage.scenario.fence_replicas(&command).unwrap());
    outage.set_fault(DiskFault::Stalled, false);
    outage.scenario.wait_until(|it| it.cluster.find_leader(0).is_some());
    let term = outage.scenario.get_replica(outage.survivor, 0).term;
    assert_eq!(get_recovery_epoch(term), pending.plan.epoch);
}

#[test]
fn a_recovery_that_completes_after_its_majority_has_returned_replaces_nothing() {
    for offset_ms in CLOCK_OFFSETS_MS {
        let mut outage = Outage::new();
        outage.scenario.expect_loss([0], Loss::Overridden).unwrap();
        outage.scenario.cluster.jump_clocks(outage.survivor, offset_ms, Duration::ZERO);
        outage.send_plan_with_fault(DiskFault::Stalled);
        let transfers = outage.restore_majority();
        outage.set_fault(DiskFault::Stalled, false);
        outage.assert_operator_chooses(&transfers);
    }
}

#[test]
fn a_written_recovery_replaces_nothing_when_its_node_resumes_or_restarts() {
    for stop in [None, Some(Stop::Kill)] {
        let mut outage = Outage::new();
        let survivor = outage.survivor;
        outage.scenario.expect_loss([0], Loss::Overridden).unwrap();
        outage.write_recovery_snapshot();
        match stop {
            Some(stop) => outage.scenario.cluster.stop_node(survivor, stop),
            None => outage.scenario.cluster.set_paused(survivor, true),
        }
        let transfers = outage.restore_majority();
        outage.scenario.cluster.set_paused(survivor, false);
        outage.scenario.cluster.start_node(survivor);
        outage.assert_operator_chooses(&transfers);
    }
}

/// The crash decides whether the recovery has happened. The majority keeps its transfers either way.
#[test]
fn a_power_loss_at_any_write_of_a_recovery_loses_nothing_of_a_returned_majority() {
    let mut outcomes = Vec::new();
    for write_count in 0..40 {
        let mut outage = Outage::new();
        let survivor = outage.survivor;
        outage.scenario.expect_loss([0], Loss::Overridden).unwrap();
        let command = outage.fence_survivor();
        outage.scenario.cluster.fail_writes_after(survivor, write_count, Some(Stop::PowerLoss));
        outage.send_plan(&command);
        outage.scenario.advance(Duration::from_secs(1));
        outage.scenario.cluster.stop_node(survivor, Stop::PowerLoss);
        let transfers = outage.restore_majority();
        outage.scenario.cluster.start_node(survivor);
        let term = outage.scenario.get_replica(survivor, 0).term;
        let is_recovered = get_recovery_epoch(term) == command.plan.epoch;
        match is_recovered {
            true => outage.assert_operator_chooses(&transfers),
            false => outage.assert_no_rewind(&transfers),
        }
        outcomes.push(is_recovered);
    }
    assert!(outcomes.contains(&false) && outcomes.contains(&true), "{outcomes:?}");
}

/// The later command knows nothing of the pending one, and either may draw the higher epoch.
#[test]
fn a_pending_recovery_does_not_replace_another_that_has_served() {
    for is_pending_higher in [false, true] {
        let mut outage = Outage::new();
        outage.scenario.expect_loss([0], Loss::Overridden).unwrap();
        let pending = outage.send_plan_with_fault(DiskFault::Stalled);
        let Outage { mut scenario, survivor, stopped_nodes: [lost_node, node], missed_transfers } =
            outage;
        scenario.cluster.get_disk(lost_node).wipe();
        [lost_node, node].into_iter().for_each(|it| scenario.cluster.start_node(it));
        scenario.advance(Duration::from_secs(3));
        let mut command = scenario.plan_recovery(0, &[node]).unwrap();
        set_epoch(
            &mut command,
            match is_pending_higher {
                true => pending.plan.epoch - 1,
                false => pending.plan.epoch + 1,
            },
        );
        scenario.run_recovery_command(&command).unwrap();
        scenario.advance(Duration::from_secs(5));
        let transfers = [missed_transfers, scenario.settle_new_transfers(0, 2, 1)].concat();

        scenario.cluster.set_disk_stalled(survivor, false);
        assert_divergence(&mut scenario);
        keep_history(&mut scenario, node, &transfers);
    }
}

#[test]
fn a_rolled_back_replica_does_not_vote_after_its_recovery_has_failed() {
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
    outage.send_plan_with_fault(DiskFault::FailingRename);
    outage.scenario.cluster.stop_node(0, Stop::Kill);
    outage.set_fault(DiskFault::FailingRename, false);

    let Outage { mut scenario, missed_transfers, .. } = outage;
    [0, 2].into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(10));
    assert_eq!(scenario.cluster.find_leader(0), None, "a rolled-back replica has voted");
    assert_eq!(scenario.get_replica(0, 0).role, Role::Recovering);
    scenario.cluster.start_node(1);
    scenario.assert_replayed(&missed_transfers);
    scenario.assert_convergence();
}
