//! A WAL tells a restore of its files from a crash and from a change of their metadata.

use std::io;
use std::process::Command;
use std::sync::Arc;

use bursa_storage::{
    CopyMode, Disk, DiskFile, MemoryDisk, OpenMode, OsDisk, Wal, WalOptions, WalRecord,
};

fn append_record(wal: &mut Wal) {
    wal.append(&[WalRecord { group: 0, header: vec![1], body: "body".into() }]).unwrap();
}

fn create_wal(disk: Arc<dyn Disk>) -> Wal {
    let mut wal = Wal::create(disk, WalOptions::default()).unwrap();
    (0..3).for_each(|_| append_record(&mut wal));
    wal
}

fn is_restored(disk: Arc<dyn Disk>) -> bool {
    Wal::open(disk, WalOptions::default()).unwrap().1.is_restored
}

/// Copies `state` to `copy`, appends one record, and runs `script`.
fn is_restored_after_script(script: &str) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let run_script = |script| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&directory).status();
        assert!(status.unwrap().success(), "{script} failed");
    };
    let open_disk = || Arc::new(OsDisk::open(directory.path().join("state")).unwrap());
    run_script("mkdir state");
    let mut wal = create_wal(open_disk());
    run_script("cp -a state copy");
    append_record(&mut wal);
    run_script(script);
    is_restored(open_disk())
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
        "dd if=copy/wal-bounds of=state/wal-bounds conv=notrunc 2>/dev/null",
    ] {
        assert!(is_restored_after_script(script), "{script}");
    }
}

#[test]
fn a_change_of_metadata_is_not_a_restore() {
    for script in [
        "chown -R $(id -u) state",
        "chmod -R g+r state",
        "touch state/*",
        "mv state moved; mv moved state",
        "mkdir links; ln state/* links",
    ] {
        assert!(!is_restored_after_script(script), "{script}");
    }
}

#[test]
fn the_first_append_erases_the_evidence_of_any_copy_mode() {
    for mode in CopyMode::list_all() {
        let disk = Arc::new(MemoryDisk::new());
        let mut wal = create_wal(disk.clone());
        let image = disk.get_image();
        append_record(&mut wal);
        disk.copy_files(&image, mode, |_| true);
        assert!(is_restored(disk.clone()), "{mode:?}");

        let (mut wal, recovery) = Wal::open(disk.clone(), WalOptions::default()).unwrap();
        assert!(recovery.is_restored, "{mode:?}");
        append_record(&mut wal);
        assert!(!is_restored(disk), "{mode:?}");
    }
}

#[test]
fn a_copy_from_a_full_disk_is_detected() {
    for mode in CopyMode::list_all() {
        let disk = Arc::new(MemoryDisk::new());
        let mut wal = create_wal(disk.clone());
        disk.set_capacity(Some(0));
        (0..2).for_each(|_| append_record(&mut wal));
        let image = disk.get_image();
        append_record(&mut wal);
        assert!(!is_restored(disk.clone()), "{mode:?}");
        disk.copy_files(&image, mode, |_| true);
        assert!(is_restored(disk.clone()), "{mode:?}");

        disk.set_capacity(None);
        append_record(&mut Wal::open(disk.clone(), WalOptions::default()).unwrap().0);
        let files = disk.list_files().unwrap();
        assert_eq!(files.iter().filter(|name| name.starts_with("marker-")).count(), 2);
        assert!(!is_restored(disk), "{mode:?}");
    }
}

/// A disk with no free inode.
#[derive(Debug)]
struct InodeExhaustedDisk(Arc<MemoryDisk>);

impl Disk for InodeExhaustedDisk {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        match mode {
            OpenMode::Create | OpenMode::CreateCached => Err(io::ErrorKind::StorageFull.into()),
            _ => self.0.open_file(name, mode),
        }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename_file(from, to)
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

    fn get_boot_id(&self) -> Option<u128> {
        self.0.get_boot_id()
    }
}

/// Another program takes each inode that the WAL frees, so no marker is left.
#[test]
#[should_panic(expected = "the restore of a copy without markers is not detected")]
fn known_issue_a_copy_from_a_disk_with_no_free_inode_is_not_detected() {
    let disk = Arc::new(MemoryDisk::new());
    create_wal(disk.clone());
    let exhausted_disk = Arc::new(InodeExhaustedDisk(disk.clone()));
    let (mut wal, _) = Wal::open(exhausted_disk, WalOptions::default()).unwrap();
    append_record(&mut wal);
    let image = disk.get_image();
    append_record(&mut wal);
    let mode = CopyMode { is_in_place: true, skips_unchanged: false, deletes_others: true };
    disk.copy_files(&image, mode, |_| true);
    assert!(is_restored(disk), "the restore of a copy without markers is not detected");
}

#[test]
fn a_power_loss_at_any_write_is_not_a_restore() {
    for seed in 0..500 {
        let disk = Arc::new(MemoryDisk::new());
        let mut wal = create_wal(disk.clone());
        disk.fail_writes_after(seed % 25);
        let records = [WalRecord { group: 0, header: vec![2], body: "body".into() }];
        while wal.append(&records).is_ok() {}
        disk.crash(seed);
        assert!(!is_restored(disk), "seed {seed}");
    }
}

#[test]
fn the_appends_that_one_restore_discarded_cannot_return_unnoticed() {
    let disk = Arc::new(MemoryDisk::new());
    let mut wal = create_wal(disk.clone());
    let older_image = disk.get_image();
    append_record(&mut wal);
    let newer_image = disk.get_image();

    disk.copy_image(older_image);
    let (mut wal, _) = Wal::open(disk.clone(), WalOptions::default()).unwrap();
    wal.append(&[WalRecord { group: 0, header: vec![2], body: "other".into() }]).unwrap();
    disk.copy_files(&newer_image, CopyMode::REPLACE_ALL, |name| name.starts_with("wal-"));
    assert!(is_restored(disk));
}

#[test]
fn the_bounds_of_a_longer_abandoned_log_do_not_pass_for_a_gap() {
    for mode in CopyMode::list_all() {
        let disk = Arc::new(MemoryDisk::new());
        let mut wal = create_wal(disk.clone());
        let older_image = disk.get_image();
        (0..4).for_each(|_| append_record(&mut wal));
        let newer_image = disk.get_image();

        disk.copy_image(older_image);
        append_record(&mut Wal::open(disk.clone(), WalOptions::default()).unwrap().0);
        disk.copy_files(&newer_image, mode, |name| name == "wal-bounds");
        assert!(is_restored(disk.clone()), "{mode:?}");
        assert!(is_restored(disk), "{mode:?} after another start");
    }
}
