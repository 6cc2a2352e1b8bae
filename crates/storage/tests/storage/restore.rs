//! A WAL tells a restart from a reboot, and from a restore of its files.

use std::process::Command;
use std::sync::Arc;

use bursa_memory_storage::{CopyMode, MemoryRuntimeStore};
use bursa_storage::Continuity::{self, Continued, Stale, Unproven};
use bursa_storage::{BLOCK_BYTES, Disk, OpenMode, OsDisk, Wal, WalOptions, WalRecord, WalRecovery};

use crate::wal_model::WalModel;

fn append_record(wal: &mut Wal, body: &'static str) {
    wal.append(&[WalRecord { group: 0, header: vec![1], body: body.into() }]).unwrap();
}

fn append_and_record_end(wal: &mut Wal) {
    append_record(wal, "body");
    wal.record_end().unwrap();
}

fn create_model() -> (WalModel, Wal) {
    let (model, mut wal) = WalModel::create_with_options(0, WalOptions::default());
    (0..3).for_each(|_| append_record(&mut wal, "body"));
    (model, wal)
}

fn get_continuity(model: &WalModel) -> Continuity {
    model.open().unwrap().1.continuity
}

/// Copies `state` to `copy`, appends one record, runs `script`, and restarts.
fn recover_after_script(script: &str, records_end: bool) -> WalRecovery {
    let directory = tempfile::tempdir().unwrap();
    let run_script = |script| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&directory).status();
        assert!(status.unwrap().success(), "{script} failed");
    };
    let open_disk = || Arc::new(OsDisk::open(directory.path().join("state")).unwrap());
    let store = Arc::new(MemoryRuntimeStore::default());
    let open_wal = || {
        Wal::open_with_runtime_store(open_disk(), WalOptions::default(), Some(store.clone()))
            .unwrap()
    };
    run_script("mkdir state");
    Wal::create_files(&*open_disk()).unwrap();
    let (mut wal, recovery) = open_wal();
    wal.record_start(recovery.continuity, 1).unwrap();
    (0..3).for_each(|_| append_record(&mut wal, "body"));
    run_script("cp -a state copy");
    append_record(&mut wal, "body");
    if records_end {
        wal.record_end().unwrap();
    }
    run_script(script);
    open_wal().1
}

#[test]
fn a_restore_that_loses_one_append_is_detected_on_the_file_system() {
    for script in [
        "cp -a copy/. state",
        "cp -r copy/. state",
        "rm -r state; mv copy state",
        "rm -r state; cp -a copy state",
        "tar -cf - -C copy . | tar -xf - -C state",
        "cp -p copy/wal-* state",
    ] {
        assert_eq!(recover_after_script(script, true).continuity, Stale, "{script}");
        // Since the bounds are current, an overwrite then equals damage to that append.
        let recovery = recover_after_script(script, false);
        let lost_range = 3 * BLOCK_BYTES as u64..4 * BLOCK_BYTES as u64;
        assert_eq!(
            Vec::from_iter(recovery.damage.iter().map(|it| &it.range)),
            [&lost_range],
            "{script}"
        );
        assert_eq!(recovery.summary.position, lost_range.end, "{script}");
    }
}

#[test]
fn a_change_that_keeps_every_append_is_continued() {
    for script in [
        "chown -R $(id -u) state",
        "chmod -R g+r state",
        "touch state/*",
        "mv state moved; mv moved state",
        "mkdir links; ln state/* links",
        "mv state moved; cp -a moved state",
        "dd if=copy/wal-bounds of=state/wal-bounds conv=notrunc 2>/dev/null",
        "rm state/wal-bounds",
    ] {
        let recovery = recover_after_script(script, true);
        assert_eq!((recovery.continuity, recovery.records.len()), (Continued, 4), "{script}");
    }
}

#[test]
fn only_a_start_that_is_not_continued_replaces_the_nonce() {
    let (model, wal) = create_model();
    let (restarted, recovery) = model.open().unwrap();
    assert_eq!((recovery.continuity, restarted.get_nonce()), (Continued, wal.get_nonce()));

    model.runtime_store.clear();
    let (mut rebooted, recovery) = model.open().unwrap();
    assert_eq!(recovery.continuity, Unproven);
    assert_ne!(rebooted.get_nonce(), wal.get_nonce());
    append_record(&mut rebooted, "body");
    let (restarted, recovery) = model.open().unwrap();
    assert_eq!((recovery.continuity, restarted.get_nonce()), (Continued, rebooted.get_nonce()));
}

#[test]
fn a_disk_that_has_run_on_another_machine_is_unproven() {
    let (model, _) = create_model();
    let other_machine = WalModel { runtime_store: MemoryRuntimeStore::default(), ..model.clone() };
    append_record(&mut other_machine.open().unwrap().0, "body");
    assert_eq!(get_continuity(&model), Unproven);
}

#[test]
fn a_verdict_outlasts_restarts_and_reboots_until_the_first_append() {
    for mode in CopyMode::list_all() {
        let (model, mut wal) = create_model();
        let image = model.disk.get_image();
        append_and_record_end(&mut wal);
        model.disk.copy_files(&image, mode, |_| true);
        assert_eq!([(); 2].map(|()| get_continuity(&model)), [Stale; 2], "{mode:?}");
        model.lose_power(0);
        let (mut wal, recovery) = model.open().unwrap();
        assert_eq!(recovery.continuity, Stale, "{mode:?}");
        append_record(&mut wal, "body");
        assert_eq!(get_continuity(&model), Continued, "{mode:?}");
    }
}

/// No append creates a file, so a disk with no free inode is like any other.
#[test]
fn a_rollback_is_detected_and_remembered_on_a_full_disk() {
    for (mode, is_copy_on_write) in CopyMode::list_all().flat_map(|it| [(it, false), (it, true)]) {
        let (model, mut wal) = create_model();
        model.disk.set_capacity(Some(0));
        let files = model.disk.list_files().unwrap();
        append_and_record_end(&mut wal);
        let image = model.disk.get_image();
        append_and_record_end(&mut wal);
        assert_eq!(model.disk.list_files().unwrap(), files);
        assert_eq!(get_continuity(&model), Continued, "{mode:?}");

        model.disk.copy_files(&image, mode, |_| true);
        model.disk.set_copy_on_write(is_copy_on_write);
        assert_eq!([(); 3].map(|()| get_continuity(&model)), [Stale; 3], "{mode:?}");
        model.disk.set_capacity(None);
        assert_eq!(get_continuity(&model), Stale, "{mode:?}");
    }
}

#[test]
fn a_kill_at_any_write_is_continued_and_a_power_loss_is_unproven() {
    for seed in 0..500 {
        let (mut model, mut wal) = WalModel::create(seed);
        model.append(&mut wal).unwrap();
        model.disk.fail_writes_after(seed % 50);
        model.run(&mut wal, 1000).unwrap_err();
        let killed = model.fork();
        assert_eq!(get_continuity(&killed), Continued, "seed {seed}");
        model.lose_power(seed);
        assert_eq!(get_continuity(&model), Unproven, "seed {seed}");
    }
}

#[test]
fn the_appends_that_one_restore_discarded_cannot_return_unnoticed() {
    let (model, mut wal) = create_model();
    let older_image = model.disk.get_image();
    append_and_record_end(&mut wal);
    let newer_image = model.disk.get_image();

    model.disk.copy_image(older_image);
    append_record(&mut model.open().unwrap().0, "other");
    for (prefix, expected) in [("wal-0", Stale), ("wal-", Unproven)] {
        let model = model.fork();
        model.disk.copy_files(&newer_image, CopyMode::REPLACE_ALL, |name| name.starts_with(prefix));
        assert_eq!(get_continuity(&model), expected, "{prefix}");
    }
}

#[test]
fn the_files_of_a_longer_log_are_not_continued() {
    let options = WalOptions { file_bytes: 8 << 10 };
    let [(longer, mut longer_wal), (model, _)] =
        [0, 1].map(|seed| WalModel::create_with_options(seed, options));
    (0..20).for_each(|_| append_record(&mut longer_wal, "body"));
    longer_wal.release(longer_wal.get_position()).unwrap();
    append_record(&mut model.open().unwrap().0, "body");
    model.disk.copy_image(longer.disk.get_image());
    assert_eq!(get_continuity(&model), Unproven);
}

#[test]
fn the_bounds_of_a_longer_abandoned_log_do_not_pass_for_a_gap() {
    for mode in CopyMode::list_all() {
        let (model, mut wal) = create_model();
        let older_image = model.disk.get_image();
        (0..4).for_each(|_| append_and_record_end(&mut wal));
        let newer_image = model.disk.get_image();

        model.disk.copy_image(older_image);
        append_record(&mut model.open().unwrap().0, "body");
        model.disk.copy_files(&newer_image, mode, |name| name == "wal-bounds");
        assert_eq!([(); 2].map(|()| get_continuity(&model)), [Stale; 2], "{mode:?}");
    }
}

#[test]
fn the_markers_of_format_6_are_read_once() {
    // The marker's inode, and the end of the log that it records, which has 3 appends.
    for (is_copy, end_blocks, expected) in
        [(false, 0, Unproven), (true, 0, Stale), (false, 4, Stale)]
    {
        for write_count in 0.. {
            let (model, _) = create_model();
            model.runtime_store.clear();
            model.disk.open_file("marker-1", OpenMode::Create).unwrap();
            let identity = model.disk.get_file_identity("marker-1").unwrap() + u128::from(is_copy);
            // This is the form for a full disk. The fixtures have the other.
            let name = format!("marker-1-{identity}-0-{}-0-1", end_blocks * BLOCK_BYTES);
            model.disk.rename_file("marker-1", &name).unwrap();

            model.disk.fail_writes_after(write_count);
            let is_complete = model.open().is_ok();
            model.disk.clear_failure();
            assert_eq!(get_continuity(&model), expected, "after {write_count} writes");
            assert!(!model.disk.list_files().unwrap().contains(&name));
            if is_complete {
                break;
            }
        }
    }
}

/// A reused file holds appends of two positions, and a restore can make the log reach either again.
#[test]
fn no_append_of_an_abandoned_log_continues_the_restored_one() {
    const FILE_BLOCKS: u64 = 16;
    let options = WalOptions { file_bytes: FILE_BLOCKS * BLOCK_BYTES as u64 };
    let mode = CopyMode { deletes_others: false, ..CopyMode::REPLACE_ALL };
    for abandoned_count in (4 * FILE_BLOCKS..10 * FILE_BLOCKS).step_by(13) {
        // The first start after the restore crashes at each of its writes in turn.
        for write_count in 0.. {
            let (model, mut wal) = WalModel::create_with_options(0, options);
            append_and_record_end(&mut wal);
            let image = model.disk.get_image();
            for _ in 0..abandoned_count {
                append_record(&mut wal, "abandoned");
                wal.release(wal.get_position().saturating_sub(2 * options.file_bytes)).unwrap();
            }
            model.disk.copy_files(&image, mode, |_| true);
            model.disk.fail_writes_after(write_count);
            let is_complete = model.open().is_ok();
            model.disk.clear_failure();

            let mut wal = model.open().unwrap().0;
            for _ in 0..4 * FILE_BLOCKS {
                append_record(&mut wal, "body");
                let end = wal.get_position();
                wal = model.open().unwrap().0;
                assert_eq!(wal.get_position(), end, "{abandoned_count} abandoned appends");
            }
            if is_complete {
                break;
            }
        }
    }
}
