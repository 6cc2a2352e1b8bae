use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_storage::{
    BLOCK_BYTES, Disk, OpenMode, OsDisk, Wal, WalOptions, WalRecord, adjust_reserved_space,
    read_file, write_file,
};

#[repr(align(4096))]
struct AlignedBlock([u8; BLOCK_BYTES]);

fn check_file_operations(disk: &dyn Disk) {
    let file = disk.open_file("b", OpenMode::Create).unwrap();
    file.allocate(3 * BLOCK_BYTES as u64).unwrap();
    file.write_at(BLOCK_BYTES as u64, &AlignedBlock([7; BLOCK_BYTES]).0).unwrap();
    file.sync().unwrap();
    assert_eq!(file.get_length().unwrap(), 3 * BLOCK_BYTES as u64);
    assert_eq!(
        disk.open_file("b", OpenMode::Create).err().unwrap().kind(),
        ErrorKind::AlreadyExists
    );

    write_file(disk, "a", b"old").unwrap();
    write_file(disk, "c", b"kept").unwrap();
    disk.rename_file("b", "a").unwrap();
    assert_eq!(disk.list_files().unwrap(), ["a", "c"]);
    let file = disk.open_file("a", OpenMode::Cached).unwrap();
    let mut bytes = [1; 2];
    file.read_at(2 * BLOCK_BYTES as u64 - 1, &mut bytes).unwrap();
    assert_eq!(bytes, [7, 0]);
    let error = file.read_at(3 * BLOCK_BYTES as u64 - 1, &mut bytes).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::UnexpectedEof);

    disk.remove_file("a").unwrap();
    assert!(read_file(disk, "a").unwrap_err().is_not_found());
    assert_eq!(read_file(disk, "c").unwrap(), b"kept");

    let identity = disk.get_file_identity("c").unwrap();
    assert_eq!(disk.get_file_identity("c").unwrap(), identity);
    write_file(disk, "c", b"kept").unwrap();
    assert_ne!(disk.get_file_identity("c").unwrap(), identity);
}

#[test]
fn a_subdirectory_is_not_listed_as_a_file() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("lost+found")).unwrap();
    check_file_operations(&OsDisk::open(directory.path()).unwrap());
}

#[test]
fn both_disks_behave_alike() {
    check_file_operations(&MemoryDisk::new());
    let directory = tempfile::tempdir().unwrap();
    check_file_operations(&OsDisk::open(directory.path()).unwrap());
}

#[test]
fn file_names_cannot_leave_the_directory() {
    let parent = tempfile::tempdir().unwrap();
    let directory = tempfile::tempdir_in(&parent).unwrap();
    let disk = OsDisk::open(directory.path()).unwrap();
    let absolute = parent.path().join("outside");
    for name in ["../outside", absolute.to_str().unwrap(), "a/b", "..", ".", ""] {
        let error = disk.open_file(name, OpenMode::Create).err().unwrap();
        assert_eq!(error.kind(), ErrorKind::InvalidInput, "{name:?}");
    }
}

/// The crash tests are only as strong as this simulation.
#[test]
fn a_crash_keeps_loses_tears_or_garbles_an_unsynced_write() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let disk = MemoryDisk::new();
        let file = disk.open_file("file", OpenMode::Create).unwrap();
        let mut block = AlignedBlock([1; BLOCK_BYTES]);
        file.write_at(0, &block.0).unwrap();
        file.sync().unwrap();
        disk.sync_directory().unwrap();
        file.write_at(0, &AlignedBlock([2; BLOCK_BYTES]).0).unwrap();
        disk.crash(seed);
        file.read_at(0, &mut block.0).unwrap();
        outcomes.insert(match *Vec::from_iter(BTreeSet::from(block.0)) {
            [1] => "lost",
            [2] => "kept",
            [1, 2] => "torn",
            _ => "garbled",
        });
    }
    assert_eq!(outcomes.len(), 4, "{outcomes:?}");
}

#[test]
fn a_crash_keeps_any_subset_of_unsynced_directory_changes() {
    let list_survivors = |seed| {
        let disk = MemoryDisk::new();
        disk.open_file("a", OpenMode::Create).unwrap();
        disk.open_file("b", OpenMode::Create).unwrap();
        disk.crash(seed);
        disk.list_files().unwrap()
    };
    assert_eq!((0..50).map(list_survivors).collect::<BTreeSet<_>>().len(), 4);
}

#[test]
fn a_copy_changes_file_identities_but_a_rollback_does_not() {
    let disk = MemoryDisk::new();
    write_file(&disk, "file", b"old").unwrap();
    let (image, identity) = (disk.get_image(), disk.get_file_identity("file").unwrap());
    write_file(&disk, "file", b"new").unwrap();

    disk.restore_image(image.clone());
    assert_eq!(disk.get_file_identity("file").unwrap(), identity);
    disk.copy_image(image);
    assert_ne!(disk.get_file_identity("file").unwrap(), identity);
    assert_eq!(read_file(&disk, "file").unwrap(), b"old");
}

#[test]
fn after_a_failed_sync_every_sync_on_the_disk_fails() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(OsDisk::open(directory.path()).unwrap());
    let mut wal = Wal::create(disk.clone(), WalOptions::default()).unwrap();
    let records = [WalRecord { group: 0, header: vec![1], body: "body".into() }];
    wal.append(&records).unwrap();

    // A character device does not support sync.
    std::os::unix::fs::symlink("/dev/null", directory.path().join("device")).unwrap();
    disk.open_file("device", OpenMode::Cached).unwrap().sync().unwrap_err();
    for error in
        [write_file(&*disk, "file", b"retry"), wal.append(&records)].map(Result::unwrap_err)
    {
        assert!(error.to_string().contains("device failed"), "{error}");
    }
}

#[test]
fn the_reserved_space_is_released_on_a_full_disk_and_returns_with_the_space() {
    const SIZE_BYTES: u64 = 1 << 20;
    let disk = MemoryDisk::new();
    for (capacity_bytes, expected_bytes) in
        [(8 * SIZE_BYTES, SIZE_BYTES), (2 * SIZE_BYTES, SIZE_BYTES), (SIZE_BYTES, 0)].repeat(2)
    {
        disk.set_capacity(Some(capacity_bytes));
        for _ in 0..2 {
            adjust_reserved_space(&disk, SIZE_BYTES).unwrap();
            assert_eq!(disk.get_used_bytes(), expected_bytes);
        }
    }
}
