//! Recoveries whose snapshot the surviving node cannot write at once.

use std::time::Duration;

use bursa_protocol::{NodeId, Request, RequestError, Response, Transfer};
use bursa_simulator::{Loss, Stop};

use crate::scenario::{Scenario, TIMEOUT};

#[derive(Clone, Copy, Debug)]
enum DiskFault {
    Full,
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

    fn create_request(&self) -> Request {
        let plan = self.scenario.plan_recovery(0, &[self.survivor]);
        let (_, plan) = plan.expect("the survivor reports its log");
        Request::RecoverShard { shard: 0, plan: plan.into() }
    }

    fn set_fault(&mut self, fault: DiskFault, is_active: bool) {
        let disk = self.scenario.cluster.get_disk(self.survivor);
        match fault {
            DiskFault::Full => disk.set_capacity(is_active.then_some(0)),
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
        outage.start_stopped_nodes();
        outage.scenario.advance(Duration::from_secs(10));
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
fn a_recovery_whose_writes_keep_failing_is_refused_and_leaves_a_voter() {
    let mut outage = Outage::new();
    outage.set_fault(DiskFault::FailingRename, true);
    let request = outage.create_request();
    let response = outage.scenario.request_node(outage.survivor, request).unwrap();
    let is_refused = matches!(&response, Response::Failed(RequestError::Invalid(message))
        if message.contains("cannot write its state"));
    assert!(is_refused, "{response:?}");
    outage.set_fault(DiskFault::FailingRename, false);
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
