//! Tests of the checker: it must find each deliberate bug, and name the promise that it breaks.

use std::io;
use std::sync::Arc;

use bursa_ledger::{PlantedBug, set_planted_bug};
use bursa_protocol::{ReplicaStatus, Role};
use bursa_replica::create_state;
use bursa_simulator::{Harness, MountDisk, SeedOverrides, Stop, run_seed, run_seed_with};
use bursa_storage::{Disk, DiskFile, MemoryDisk, OpenMode};

use crate::scenario::{Scenario, TIMEOUT, create_options};

/// A search ends at its first detection.
const SEED_COUNT: u64 = 200;

/// For bugs that need a particular disaster or restore, which few seeds draw.
const RARE_FAULT_SEED_COUNT: u64 = 1000;

/// A hang or a panic does not count as detection: the checker must see the wrong answer.
#[track_caller]
fn assert_detected(bug: Option<PlantedBug>, mount_disk: Option<MountDisk>, promises: &[&str]) {
    assert_detected_with(bug, SeedOverrides { mount_disk, is_healthy: None }, SEED_COUNT, promises);
}

#[track_caller]
fn assert_detected_after_rare_fault(bug: PlantedBug, promises: &[&str]) {
    assert_detected_with(Some(bug), SeedOverrides::default(), RARE_FAULT_SEED_COUNT, promises);
}

#[track_caller]
fn assert_detected_with(
    bug: Option<PlantedBug>,
    overrides: SeedOverrides,
    seed_count: u64,
    promises: &[&str],
) {
    set_planted_bug(bug);
    let mut reports = (0..seed_count).map(|seed| run_seed_with(seed, overrides));
    let report = reports.find(|report| {
        report.violation.as_ref().is_some_and(|violation| promises.contains(&violation.promise))
    });
    set_planted_bug(None);
    let report = report.unwrap_or_else(|| panic!("no seed violates {promises:?}"));
    println!("seed {}: {}", report.seed, report.violation.unwrap());
    assert_eq!(run_seed(report.seed).violation, None, "the seed also fails without the bug");
}

#[test]
fn a_re_emitted_receipt() {
    assert_detected(Some(PlantedBug::ReceiptCreditedTwice), None, &["P2"]);
}

#[test]
fn a_skipped_receipt() {
    assert_detected(Some(PlantedBug::SkippedReceipt), None, &["P2"]);
}

#[test]
fn a_counter_that_advances_without_its_credit() {
    assert_detected(Some(PlantedBug::CounterWithoutCredit), None, &["P3"]);
}

#[test]
fn an_accepted_duplicate_id() {
    assert_detected(Some(PlantedBug::DuplicateIdAccepted), None, &["P1"]);
}

#[test]
fn a_repair_that_needs_a_whole_intact_file() {
    assert_detected_after_rare_fault(PlantedBug::RepairByFile, &["liveness"]);
}

#[test]
fn an_overdraft() {
    assert_detected(Some(PlantedBug::Overdraft), None, &["P3"]);
}

#[test]
fn a_fee_above_the_bid() {
    assert_detected(Some(PlantedBug::FeeAboveMax), None, &["P5"]);
}

#[test]
fn a_recovered_shard_that_serves_without_reconciling() {
    assert_detected_after_rare_fault(PlantedBug::RecoveryWithoutReconciliation, &["P1"]);
}

#[test]
fn a_resume_that_reports_unpaid_receipts_as_credited() {
    assert_detected_after_rare_fault(PlantedBug::ResumeWithoutComparison, &["P1"]);
}

#[test]
fn an_account_id_that_a_recovery_issues_again() {
    assert_detected_after_rare_fault(PlantedBug::AccountIdReissued, &["accounts"]);
}

#[test]
fn an_ignored_window() {
    assert_detected(Some(PlantedBug::WindowIgnored), None, &["P4"]);
}

/// The marks that peers keep would expose the wiped voter as rolled back, so the script keeps the
/// third replica from ever hearing of it.
#[test]
fn a_wiped_voter() {
    let mut scenario = Scenario::without_waiting(create_options(1, 3));
    let [a, b, c] = scenario.cluster.get_map().get_replica_nodes(0).try_into().unwrap();
    scenario.cluster.set_isolated(c, true);
    scenario.pay(0, 1, 1);
    scenario.cluster.stop_node(a, Stop::PowerLoss);
    scenario.cluster.stop_node(b, Stop::Kill);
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
    assert_detected(
        None,
        Some(|disk, _, _| Arc::new(FaultyDisk(disk.clone(), DiskBug::LateSync))),
        LOST_COMMIT,
    );
}

#[test]
fn a_trusted_restore() {
    let mount_disk: MountDisk =
        |disk, _, _| Arc::new(FaultyDisk(disk.clone(), DiskBug::HiddenRestore));
    let overrides = SeedOverrides { mount_disk: Some(mount_disk), is_healthy: None };
    assert_detected_with(None, overrides, RARE_FAULT_SEED_COUNT, LOST_COMMIT);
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
    let overrides = SeedOverrides { mount_disk: None, is_healthy: Some(is_healthy) };
    // The harm is a shard without a leader.
    assert_detected_with(None, overrides, RARE_FAULT_SEED_COUNT, &["liveness", "P4"]);
}

/// How the loss of a committed entry shows.
const LOST_COMMIT: &[&str] = &["replica equality", "linearizability", "P1"];

#[derive(Debug)]
struct FaultyDisk(MemoryDisk, DiskBug);

#[derive(Debug, PartialEq)]
enum DiskBug {
    /// Never syncs the file that records the WAL's end, so that an append is acknowledged early.
    LateSync,
    /// A file that was restored keeps its identity.
    HiddenRestore,
}

struct UnsyncedFile(Box<dyn DiskFile>);

impl Disk for FaultyDisk {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let file = self.0.open_file(name, mode)?;
        let is_unsynced = self.1 == DiskBug::LateSync && name == "wal-bounds";
        Ok(if is_unsynced { Box::new(UnsyncedFile(file)) } else { file })
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename_file(from, to)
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
        let identity = self.0.get_file_identity(name)?;
        Ok(if self.1 == DiskBug::HiddenRestore { 0 } else { identity })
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
