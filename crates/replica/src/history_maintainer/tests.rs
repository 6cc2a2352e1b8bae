//! The test plays the replica: it runs each job at once, and commits each proposed update.

use std::sync::Arc;

use bursa_memory_storage::{MemoryDisk, MemoryObjectStore, StoreFault};
use bursa_protocol::{
    BackupStep, NodeCounters, ObjectCheck, Record, RecordKind, Stamp, UploadTarget,
};
use bursa_storage::{Archive, Disk, get_segment_name, read_segment_copy};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::*;
use crate::snapshot_name::get_snapshot_name;
use crate::state_machine::StateMachine;
use crate::test_fixtures::{SEGMENT_LENGTH, create_context};

const SHARD: ShardId = 0;
const PEER: NodeId = 1;

/// A follower whose history has one sealed segment.
struct TestReplica {
    maintainer: HistoryMaintainer,
    machine: StateMachine,
    leader_phase: LeaderPhase,
    rng: SmallRng,
    context: NodeContext,
    disk: Arc<MemoryDisk>,
    counters: NodeCounters,
    requested_copies: Vec<(NodeId, u64)>,
    snapshot_rewrite_count: usize,
    is_snapshot_damaged: bool,
}

impl TestReplica {
    fn new() -> Self {
        let disk = Arc::new(MemoryDisk::new());
        let context = create_context(disk.clone());
        let mut machine = StateMachine::open(&context.store, SHARD, &[]).unwrap();
        let create_record = |account| Record::new(RecordKind::AccountCreated, 0, account);
        let records = (0..SEGMENT_LENGTH as u64).map(create_record).collect();
        machine.history.append(Stamp::default(), &records);
        let writer = machine.history.take_segment_writer().unwrap();
        bursa_storage::write_file(&*disk, &get_snapshot_name(SHARD), b"state").unwrap();
        let mut replica = Self {
            maintainer: HistoryMaintainer::new(SHARD),
            machine,
            leader_phase: LeaderPhase::NotLeading,
            rng: SmallRng::seed_from_u64(1),
            context,
            disk,
            counters: NodeCounters::default(),
            requested_copies: Vec::new(),
            snapshot_rewrite_count: 0,
            is_snapshot_damaged: false,
        };
        replica.run_file_job(HistoryFileJob::Seal(writer));
        replica
    }

    fn attach_archive(&mut self) -> MemoryObjectStore {
        let store = MemoryObjectStore::default();
        let archive = Archive::new(Arc::new(store.clone()), 1);
        archive.write_marker().unwrap();
        self.context.archive = Some(Arc::new(archive));
        store
    }

    /// Leaves the actions with the maintainer.
    fn call_maintainer<T>(
        &mut self,
        step: impl FnOnce(&mut HistoryMaintainer, &mut ReplicaView, &NodeContext) -> T,
    ) -> T {
        let mut replica = ReplicaView {
            shard: SHARD,
            id: 1,
            term: 1,
            applied_index: 0,
            leader_phase: self.leader_phase,
            is_active: true,
            is_removed: false,
            is_downloading: false,
            is_snapshot_damaged: self.is_snapshot_damaged,
            machine: Some(&mut self.machine),
            rng: &mut self.rng,
        };
        step(&mut self.maintainer, &mut replica, &self.context)
    }

    fn run_actions(&mut self) {
        for action in self.maintainer.take_actions() {
            match action {
                MaintenanceAction::Run { work, .. } => {
                    self.call_maintainer(|it, view, context| {
                        it.complete_job(work(), view, context)
                    });
                    self.run_actions();
                }
                MaintenanceAction::FetchCopy { peer, number } => {
                    self.requested_copies.push((peer, number))
                }
                MaintenanceAction::AnnounceDamagedObject(_) => {}
                MaintenanceAction::ProposeUpdate(update) => {
                    self.machine.history.apply_manifest_update(&update)
                }
                MaintenanceAction::RewriteSnapshot => {
                    self.snapshot_rewrite_count += 1;
                    self.is_snapshot_damaged = true;
                }
                MaintenanceAction::AddCount(get_counter, amount) => {
                    *get_counter(&mut self.counters) += amount
                }
            }
        }
    }

    fn run_file_job(&mut self, job: HistoryFileJob) {
        let outcome = job.run(&*self.disk);
        self.call_maintainer(|it, view, _| it.complete_file_job(outcome, view)).unwrap();
    }

    /// Ticks and polls every 100 ms.
    fn run_for(&mut self, duration: Duration) {
        let end = self.context.get_time() + duration;
        while self.context.get_time() < end {
            self.context.now.monotonic += Duration::from_millis(100);
            self.call_maintainer(|it, view, context| {
                it.tick(view, context);
                it.poll_repairs(vec![PEER], view.rng, context);
                it.poll_id_index(view.get_history_mut().unwrap(), context.get_time());
                it.start_index_jobs(view, context);
            });
            if let Some(job) = self.maintainer.take_urgent_file_job(Some(&self.machine.history)) {
                self.run_file_job(job);
            }
            self.run_actions();
        }
    }

    fn scrub_disk(&mut self) {
        self.call_maintainer(|it, view, context| it.start_scrub(ScrubTarget::Disk, view, context));
        self.run_actions();
    }

    fn evict_segments(&mut self) {
        self.call_maintainer(|it, view, context| it.start_eviction(usize::MAX, view, context));
        self.run_for(Duration::from_millis(300));
    }

    fn send_backup_step(&mut self, backup: u128, step: BackupStep) -> BackupProgress {
        let request = BackupRequest { backup: uuid::Uuid::from_u128(backup), audit_epoch: 1, step };
        self.call_maintainer(|it, view, context| it.handle_backup(request, view, context))
    }

    fn is_backup_pending(&mut self, backup: u128) -> bool {
        let target = UploadTarget::Backup { url: String::new() };
        let step = BackupStep::Upload { target, check: ObjectCheck::Digest };
        self.send_backup_step(backup, step) == BackupProgress::Pending
    }

    fn get_archived_count(&self) -> u64 {
        self.machine.history.get_manifest().get_archived_count()
    }

    fn has_segment_file(&self) -> bool {
        self.disk.list_files().unwrap().contains(&get_segment_name(SHARD, 0))
    }
}

/// Returns a leader whose segment is archived and still on its disk.
fn create_archived_leader() -> (TestReplica, MemoryObjectStore) {
    let mut replica = TestReplica::new();
    let store = replica.attach_archive();
    replica.leader_phase = LeaderPhase::Serving;
    replica.run_for(Duration::from_secs(1));
    assert_eq!(replica.get_archived_count(), 1);
    (replica, store)
}

#[test]
fn a_scrub_finds_a_lost_segment_and_a_peer_copy_repairs_it() {
    let mut replica = TestReplica::new();
    let copy = read_segment_copy(&*replica.disk, SHARD, 0).unwrap();
    replica.disk.lose_file(&get_segment_name(SHARD, 0));
    replica.scrub_disk();
    assert_eq!(replica.maintainer.get_damaged_segment_count(), 1);

    replica.run_for(Duration::from_millis(300));
    assert_eq!(replica.requested_copies, [(PEER, 0)]);
    replica.maintainer.receive_peer_copy(PEER, 0, copy.clone());
    replica.run_for(Duration::from_millis(100));
    assert_eq!(replica.maintainer.get_damaged_segment_count(), 0);
    assert_eq!(read_segment_copy(&*replica.disk, SHARD, 0).unwrap(), copy);
    assert_eq!((replica.counters.damaged_files_found, replica.counters.files_repaired), (1, 1));
}

#[test]
fn a_scrub_that_overlaps_a_repair_does_not_report_the_damage_again() {
    let mut replica = TestReplica::new();
    let copy = read_segment_copy(&*replica.disk, SHARD, 0).unwrap();
    replica.disk.lose_file(&get_segment_name(SHARD, 0));
    replica.disk.lose_file(&get_snapshot_name(SHARD));
    replica.scrub_disk();
    replica.context.now.monotonic += replica.context.options.scrub.pass_interval;
    replica.run_for(Duration::from_millis(300));

    // The next pass reads before both repairs, and its outcome arrives after them.
    replica.call_maintainer(|it, view, context| it.start_scrub(ScrubTarget::Disk, view, context));
    let Some(MaintenanceAction::Run { work, .. }) = replica.maintainer.take_actions().pop() else {
        panic!("no scrub job was started");
    };
    let outcome = work();
    replica.maintainer.receive_peer_copy(PEER, 0, copy);
    replica.run_for(Duration::from_millis(100));
    replica.is_snapshot_damaged = false;
    replica.call_maintainer(|it, view, context| it.complete_job(outcome, view, context));
    replica.run_actions();

    assert_eq!(replica.maintainer.get_damaged_segment_count(), 0);
    assert_eq!((replica.counters.damaged_files_found, replica.snapshot_rewrite_count), (2, 1));
}

#[test]
fn the_archive_repairs_a_segment_that_no_peer_supplies() {
    let (mut replica, _) = create_archived_leader();
    replica.disk.lose_file(&get_segment_name(SHARD, 0));
    replica.scrub_disk();
    replica.run_for(Duration::from_secs(2));
    assert_eq!(replica.counters.files_repaired, 1);
}

#[test]
fn a_repair_asks_the_last_successful_source_before_a_silent_one() {
    let (mut replica, _) = create_archived_leader();
    for repair_count in 1..=2 {
        replica.disk.lose_file(&get_segment_name(SHARD, 0));
        replica.context.now.monotonic += replica.context.options.scrub.pass_interval;
        let now = replica.context.get_time();
        replica.context.peers.get_mut(PEER).record_packet(now);
        replica.scrub_disk();
        replica.run_for(Duration::from_secs(2));
        assert_eq!(replica.counters.files_repaired, repair_count);
    }
    assert_eq!(replica.requested_copies, [(PEER, 0)]);
}

#[test]
fn a_scrub_requests_a_snapshot_only_if_the_file_is_lost() {
    let mut replica = TestReplica::new();
    replica.scrub_disk();
    assert_eq!((replica.counters.scrub_passes, replica.snapshot_rewrite_count), (1, 0));

    replica.disk.lose_file(&get_snapshot_name(SHARD));
    replica.run_for(replica.context.options.scrub.pass_interval);
    replica.scrub_disk();
    assert_eq!((replica.counters.scrub_passes, replica.snapshot_rewrite_count), (2, 1));
}

#[test]
fn only_a_serving_leader_uploads() {
    let mut replica = TestReplica::new();
    replica.attach_archive();
    for (leader_phase, expected_count) in
        [(LeaderPhase::NotLeading, 0), (LeaderPhase::Preparing, 0), (LeaderPhase::Serving, 1)]
    {
        replica.leader_phase = leader_phase;
        replica.run_for(Duration::from_secs(1));
        assert_eq!(replica.get_archived_count(), expected_count);
    }
}

#[test]
fn an_upload_to_a_former_archive_is_not_proposed() {
    let mut replica = TestReplica::new();
    replica.attach_archive();
    replica.leader_phase = LeaderPhase::Serving;
    replica.call_maintainer(HistoryMaintainer::tick);
    replica.attach_archive();
    replica.run_actions();
    assert_eq!(replica.get_archived_count(), 0);
    replica.run_for(Duration::from_millis(100));
    assert_eq!(replica.get_archived_count(), 1);
}

#[test]
fn a_file_is_evicted_only_after_its_object_was_read_back() {
    let (mut replica, store) = create_archived_leader();
    store.set_fault(Some(StoreFault::Down));
    replica.evict_segments();
    assert!(replica.has_segment_file());
    assert!(replica.maintainer.get_archive_error(&replica.context).is_some());

    store.set_fault(None);
    replica.run_for(Duration::from_secs(1));
    replica.evict_segments();
    assert!(!replica.has_segment_file());
}

#[test]
fn a_backup_expires_with_its_cut_unless_its_client_polls() {
    let mut replica = TestReplica::new();
    for backup in [1, 2] {
        assert_eq!(replica.send_backup_step(backup, BackupStep::Arm), BackupProgress::Pending);
    }
    for _ in 0..2 {
        replica.run_for(Duration::from_secs(15));
        assert!(replica.is_backup_pending(1));
    }
    assert!(!replica.is_backup_pending(2));
    assert_eq!(replica.machine.cuts.len(), 1);
}

#[test]
fn a_backup_fails_if_its_replica_applies_nothing_before_the_cut() {
    let mut replica = TestReplica::new();
    replica.send_backup_step(1, BackupStep::Arm);
    let poll_after_delay = |_| {
        replica.run_for(Duration::from_secs(9));
        replica.is_backup_pending(1)
    };
    assert_eq!([(); 4].map(poll_after_delay), [true, true, true, false]);
}
