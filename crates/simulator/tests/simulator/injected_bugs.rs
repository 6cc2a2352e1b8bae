//! Tests of the checker: it must find each deliberate bug, and name the promise that it breaks.

use std::io;
use std::sync::Arc;

use bursa_ledger::{InjectedBug, set_injected_bug};
use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{DebitLimits, LedgerOperation, Operation, ReplicaStatus, Role, Wait};
use bursa_replica::create_state;
use bursa_simulator::DataLossScenario::*;
use bursa_simulator::Focus::{self, DataLoss, Faults};
use bursa_simulator::{Harness, MountDisk, SeedOverrides, Stop, run_seed_with};
use bursa_storage::{Disk, DiskFile, OpenMode};

use crate::scenario::{BLOCK_INTERVAL, Scenario, TIMEOUT, create_options};

/// A search ends at its first detection. Any change of timing gives every seed another course, so at
/// least 15 of these seeds must detect each bug. A bug that is rarer needs a [`Focus`]. Set
/// `BURSA_COUNT_DETECTIONS=1` and pass `--nocapture` to see the counts.
const SEED_COUNT: u64 = 200;

/// A hang or a panic does not count as detection: the checker must see the wrong answer.
#[track_caller]
fn assert_detected(bug: Option<InjectedBug>, mount_disk: Option<MountDisk>, promises: &[&str]) {
    assert_detected_with(bug, SeedOverrides { mount_disk, ..Default::default() }, promises);
}

#[track_caller]
fn assert_detected_in(bug: InjectedBug, focus: Focus, shard_count: u32, promises: &[&str]) {
    let overrides =
        SeedOverrides { focus: Some(focus), shard_count: Some(shard_count), ..Default::default() };
    assert_detected_with(Some(bug), overrides, promises);
}

#[track_caller]
fn assert_detected_with(bug: Option<InjectedBug>, overrides: SeedOverrides, promises: &[&str]) {
    set_injected_bug(bug);
    let mut detections = (0..SEED_COUNT).filter_map(|seed| {
        let violation = run_seed_with(seed, overrides).violation?;
        promises.contains(&violation.promise).then_some((seed, violation))
    });
    let (seed, violation) =
        detections.next().unwrap_or_else(|| panic!("no seed violates {promises:?}"));
    println!("seed {seed}: {violation}");
    if std::env::var_os("BURSA_COUNT_DETECTIONS").is_some() {
        let thread = std::thread::current();
        println!("{:?}: {} of {SEED_COUNT} seeds", thread.name(), 1 + detections.count());
    }
    set_injected_bug(None);
    let report =
        run_seed_with(seed, SeedOverrides { mount_disk: None, is_healthy: None, ..overrides });
    assert_eq!(report.violation, None, "the seed also fails without the bug");
}

#[test]
fn a_re_emitted_receipt() {
    assert_detected(Some(InjectedBug::ReceiptCreditedTwice), None, &["P2"]);
}

#[test]
fn a_limit_that_ignores_unapplied_payments() {
    let overrides = SeedOverrides { has_assets: true, ..Default::default() };
    assert_detected_with(Some(InjectedBug::UnappliedSpendingIgnored), overrides, &["limits"]);
}

#[test]
fn a_bid_that_sets_the_price_and_wins_the_next_auction() {
    // Other faults end most floods before their auctions.
    let (shard_count, focus) = (Some(2), Some(Faults(&["faults/slow history reads"])));
    let overrides = SeedOverrides { has_assets: true, shard_count, focus, ..Default::default() };
    assert_detected_with(Some(InjectedBug::WaitingBidSetsPrice), overrides, &["fees"]);
}

/// Floods shard 1 with low bids, beside a payer whose limit allows 5 of its 200 high bids. Returns
/// the promise that the checker finds broken.
fn run_flood_with_limited_payer(bug: Option<InjectedBug>) -> Option<&'static str> {
    set_injected_bug(bug);
    let mut scenario = Scenario::new(2, 3);
    let result = (0..150).try_for_each(|round| {
        if round == 50 {
            let limits = DebitLimits([None, Some(5)]);
            let operation = LedgerOperation::SetLimits { account: 2, version: 0, limits };
            scenario.send(0, Operation::Ledger(operation));
        }
        // The first 85 fill one auction, so that the limit lasts until the last one of the 200.
        let high_bids = [(4, 85, 1_000), (2, 200, 500)].into_iter().filter(|_| round == 90);
        for (from, count, max_fee) in high_bids.chain([(0, 64, 10)]) {
            let mut transfers = scenario.create_transfers(from, 1, count);
            transfers.iter_mut().for_each(|it| (it.amount, it.max_fee) = (1, max_fee));
            scenario.send_transfers(&transfers, Wait::Saved);
        }
        scenario.run_for(BLOCK_INTERVAL / 10)
    });
    set_injected_bug(None);
    result.err().map(|violation| violation.promise)
}

/// About one seed in 40 finds it, so this one is scripted.
#[test]
fn a_bid_beyond_a_spending_limit_that_sets_the_price() {
    let bug = InjectedBug::BidBeyondLimitSetsPrice;
    assert_eq!(run_flood_with_limited_payer(Some(bug)), Some("fees"));
    assert_eq!(run_flood_with_limited_payer(None), None);
}

#[test]
fn a_skipped_receipt() {
    assert_detected(Some(InjectedBug::SkippedReceipt), None, &["P2"]);
}

#[test]
fn a_counter_that_advances_without_its_credit() {
    assert_detected(Some(InjectedBug::CounterWithoutCredit), None, &["P3"]);
}

#[test]
fn a_source_that_keeps_paying_a_closed_account() {
    assert_detected(Some(InjectedBug::ClosureIgnoredBySource), None, &["closure"]);
}

#[test]
fn a_delayed_copy_of_a_freeze_or_an_unfreeze_that_takes_effect() {
    assert_detected(Some(InjectedBug::FreezeVersionIgnored), None, &["freezes"]);
}

#[test]
fn refunds_that_total_more_than_their_original() {
    assert_detected(Some(InjectedBug::RefundsNotSummed), None, &["refunds"]);
}

/// Floods shard 1 with low bids. In every third block another payer sends a batch of high bids 20
/// times, which together exceed the window. Returns the promise that the checker finds broken.
fn run_flood_with_resends(bug: Option<InjectedBug>) -> Option<&'static str> {
    set_injected_bug(bug);
    let mut scenario = Scenario::new(2, 3);
    let result = (0..200).try_for_each(|round| {
        let mut send_bids = |from, count, max_fee, copy_count| {
            let mut transfers = scenario.create_transfers(from, 1, count);
            transfers.iter_mut().for_each(|transfer| transfer.max_fee = max_fee);
            scenario.send_transfers(&transfers.repeat(copy_count), Wait::Saved);
        };
        send_bids(0, 64, 10 + round % 7, 1);
        if round % 30 == 0 {
            // These fill one auction, since only the last auction of a bid takes its price from it.
            send_bids(4, 85, 1_000, 1);
            // A later batch bids less, so it cannot explain a price while it is on its way.
            send_bids(2, 10, 500 - round, 20);
        }
        scenario.run_for(BLOCK_INTERVAL / 10)
    });
    set_injected_bug(None);
    let events = scenario.checker.model.get_events(0);
    assert!(events.iter().any(|event| event.record.fee > 0), "no auction charged a fee");
    result.err().map(|violation| violation.promise)
}

/// The random load has few resends among its losing bids, so this one is scripted.
#[test]
fn a_resend_that_sets_the_price() {
    assert_eq!(run_flood_with_resends(Some(InjectedBug::ResendSetsPrice)), Some("fees"));
    assert_eq!(run_flood_with_resends(None), None);
}

#[test]
fn a_payroll_batch_that_pays_a_payee_twice() {
    assert_detected(Some(InjectedBug::PayeeClaimIgnored), None, &["payroll"]);
}

#[test]
fn a_debit_that_spends_the_reservation_of_a_payroll() {
    assert_detected(Some(InjectedBug::ReservationIgnored), None, &["P3", "payroll"]);
}

#[test]
fn a_payroll_run_that_completes_another_file() {
    assert_detected(Some(InjectedBug::CompletionOfAnyFile), None, &["payroll"]);
}

#[test]
fn a_payroll_row_that_is_paid_without_a_release() {
    assert_detected_in(InjectedBug::ReleaseNotRequired, DataLoss(LoseTwoNodes), 2, &["payroll"]);
}

#[test]
fn a_partial_split() {
    assert_detected(Some(InjectedBug::PartialSplit), None, &["splits"]);
}

#[test]
fn a_half_applied_transaction() {
    assert_detected(Some(InjectedBug::HalfAppliedTransaction), None, &["splits", "transactions"]);
}

#[test]
fn an_accepted_duplicate_id() {
    assert_detected(Some(InjectedBug::DuplicateIdAccepted), None, &["P1"]);
}

#[test]
fn a_repair_that_needs_a_whole_intact_file() {
    assert_detected_in(
        InjectedBug::RepairByFile,
        Faults(&["faults/damage on all replicas"]),
        2,
        &["liveness"],
    );
}

#[test]
fn a_damaged_wal_that_is_deleted() {
    assert_detected_in(
        InjectedBug::DeleteDamagedWal,
        Faults(&["faults/WAL damage on every node"]),
        2,
        &["last copy"],
    );
}

#[test]
fn a_losing_history_that_is_not_retained() {
    assert_detected_in(
        InjectedBug::HistoryNotRetained,
        DataLoss(PresumeTwoNodesLost),
        2,
        &["last copy"],
    );
}

#[test]
fn an_overdraft() {
    assert_detected(Some(InjectedBug::Overdraft), None, &["P3"]);
}

#[test]
fn an_expired_hold_that_is_captured() {
    assert_detected(Some(InjectedBug::ExpiryIgnored), None, &["holds"]);
}

#[test]
fn a_resent_capture_that_pays_again() {
    assert_detected(Some(InjectedBug::CaptureRepeated), None, &["P1"]);
}

#[test]
fn a_fee_above_the_bid() {
    assert_detected(Some(InjectedBug::FeeAboveMax), None, &["P5"]);
}

#[test]
fn a_recovered_shard_that_serves_without_reconciling() {
    assert_detected_in(
        InjectedBug::RecoveryWithoutReconciliation,
        DataLoss(LoseTwoNodes),
        3,
        &["P1"],
    );
}

#[test]
fn a_resume_that_reports_unpaid_receipts_as_credited() {
    assert_detected_in(InjectedBug::ResumeWithoutComparison, DataLoss(RollBackDisks), 2, &["P1"]);
}

#[test]
fn an_account_id_that_a_recovery_issues_again() {
    assert_detected_in(
        InjectedBug::AccountIdReissued,
        DataLoss(LoseRecoveredHistory),
        2,
        &["accounts"],
    );
}

#[test]
fn restored_files_that_recover_without_an_operator() {
    assert_detected_in(
        InjectedBug::StaleMajorityTrusted,
        DataLoss(RestoreFormerMembers),
        1,
        LOST_COMMIT,
    );
}

#[test]
fn a_recovery_command_that_overlooks_a_follower_of_a_working_leader() {
    assert_detected_in(
        InjectedBug::FollowerHidesLeader,
        DataLoss(RecoverBesideMajority),
        1,
        LOST_COMMIT,
    );
}

#[test]
fn a_report_that_counts_uncommitted_entries_as_intact() {
    assert_detected_in(
        InjectedBug::ReportAtLogEnd,
        DataLoss(LoseTwoNodes),
        3,
        &["recovery report"],
    );
}

#[test]
fn a_report_that_ignores_a_missed_recovery() {
    assert_detected_in(
        InjectedBug::MissedRecoveryIgnored,
        DataLoss(LoseRecoveredHistory),
        2,
        &["recovery report"],
    );
}

#[test]
fn a_retained_history_without_its_segments() {
    assert_detected_in(
        InjectedBug::SegmentsNotRetained,
        DataLoss(PresumeTwoNodesLost),
        2,
        &["last copy"],
    );
}

#[test]
fn an_ignored_window() {
    assert_detected(Some(InjectedBug::WindowIgnored), None, &["P4"]);
}

/// The wiped voter recreates its state and trusts it, which a verification would otherwise prevent.
#[test]
fn a_wiped_voter() {
    let mut options = create_options(1, 3);
    options.node.trusts_rebooted_disks = true;
    let mut scenario = Scenario::without_waiting(options);
    let [a, b, c] = scenario.cluster.get_map().get_replica_nodes(0).try_into().unwrap();
    scenario.cluster.set_isolated(c, true);
    scenario.settle_new_transfers(0, 1, 1);
    scenario.cluster.stop_node(a, Stop::PowerLoss);
    scenario.cluster.stop_node(b, Stop::Reboot);
    let disk = scenario.cluster.get_disk(b).clone();
    disk.wipe();
    create_state(Arc::new(disk), b, scenario.cluster.get_map()).unwrap();
    scenario.cluster.start_node(b);
    scenario.cluster.set_isolated(c, false);

    let violation = scenario.run_for(TIMEOUT).unwrap_err();
    assert!(LOST_COMMIT.contains(&violation.promise), "{violation}");
}

#[test]
fn a_reply_before_fsync() {
    let overrides = SeedOverrides {
        mount_disk: Some(|disk, _, _| Arc::new(FaultyDisk(disk.clone()))),
        // A new cluster map ends the check that no replica loses its vote, which would fail first.
        focus: Some(Faults(&["faults/power loss of all nodes", "faults/archive set"])),
        shard_count: Some(1),
        ..Default::default()
    };
    assert_detected_with(None, overrides, LOST_COMMIT);
}

#[test]
fn a_rebooted_disk_that_is_trusted() {
    let focus = Faults(&["faults/rollback beside a stopped voter"]);
    assert_detected_in(InjectedBug::RebootedDiskTrusted, focus, 1, LOST_COMMIT);
}

#[test]
fn a_verification_without_a_vote_floor() {
    let focus = Faults(&["faults/rollback before a voter fails"]);
    assert_detected_in(InjectedBug::VoteFloorIgnored, focus, 1, LOST_COMMIT);
}

#[test]
fn a_verification_without_a_spent_vote() {
    let focus = Faults(&["faults/rollback of an election"]);
    assert_detected_in(InjectedBug::VoteNotSpent, focus, 1, &["replica equality"]);
}

#[test]
fn a_verification_without_fencing() {
    let focus = Faults(&["faults/duplicated node"]);
    assert_detected_in(InjectedBug::EarlierIncarnationAdmitted, focus, 1, LOST_COMMIT);
}

/// Each node reports voters with leaders, although a promotion may be half done.
#[test]
fn an_early_report_of_health() {
    let is_healthy = |harness: &Harness| {
        let is_voter = |replica: &ReplicaStatus| {
            matches!(replica.role, Role::Leader | Role::Follower) && replica.leader.is_some()
        };
        let statuses = harness.get_node_statuses();
        statuses.iter().all(|status| {
            status.as_ref().is_some_and(|status| status.replicas.iter().all(is_voter))
        })
    };
    let overrides = SeedOverrides {
        is_healthy: Some(is_healthy),
        focus: Some(Faults(&["faults/erase as soon as healthy"])),
        ..Default::default()
    };
    // The harm is a shard without a leader.
    assert_detected_with(None, overrides, &["liveness", "P4"]);
}

/// How the loss of a committed entry shows.
const LOST_COMMIT: &[&str] = &["replica equality", "linearizability", "P1"];

/// Never syncs the WAL, so that an append is acknowledged early. The node
/// file, which would reveal the loss and stop the shard, is never replaced.
#[derive(Debug)]
struct FaultyDisk(MemoryDisk);

struct UnsyncedFile(Box<dyn DiskFile>);

impl Disk for FaultyDisk {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let file = self.0.open_file(name, mode)?;
        let is_unsynced = name.starts_with("wal-");
        Ok(if is_unsynced { Box::new(UnsyncedFile(file)) } else { file })
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let is_dropped = to == "node" && self.0.get_file_identity(to).is_ok();
        if is_dropped { self.0.remove_file(from) } else { self.0.rename_file(from, to) }
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.link_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.0.get_free_bytes()
    }

    fn get_file_identity(&self, name: &str) -> io::Result<u128> {
        self.0.get_file_identity(name)
    }
}

impl DiskFile for UnsyncedFile {
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.0.allocate(length)
    }
}
