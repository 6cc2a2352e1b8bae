//! Pins the bytes of format 1. If a checksum here changes, old files no longer open, and the
//! change needs a new `FORMAT_VERSION`.

use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{Record, RecordKind, Stamp, TransferId};
use bursa_storage::{
    BLOCK_BYTES, Disk, History, HistoryCache, HistoryOptions, OpenMode, StorageError, Wal,
    WalOptions, WalRecord,
};

fn compute_checksums(disk: &dyn Disk) -> Vec<(String, u32)> {
    let compute_checksum = |name: String| {
        let file = disk.open_file(&name, OpenMode::Cached).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        // A CRC-32 over data that includes its own CRC-32 would not depend on that data.
        (
            name,
            bytes.iter().fold(0_u32, |sum, &byte| sum.wrapping_mul(31).wrapping_add(byte.into())),
        )
    };
    disk.list_files().unwrap().into_iter().map(compute_checksum).collect()
}

#[test]
fn the_wal_format_is_unchanged() {
    let disk = Arc::new(MemoryDisk::new());
    let mut wal = Wal::create(disk.clone(), WalOptions { file_bytes: 8192 }).unwrap();
    wal.set_group_state(7, &[4, 5]);
    wal.append(&[WalRecord { group: 7, header: vec![1, 2], body: vec![3; 100].into() }]).unwrap();
    assert_eq!(set_state_version(&disk, 6), 7);
    let format_6 = compute_checksums(&*disk);
    assert_eq!(format_6[2], ("wal-bounds".to_owned(), 3296720805));
    assert_eq!(compute_checksums(&*disk)[0], ("wal-000000".to_owned(), 4183727681));
    set_state_version(&disk, 1);
    remove_salt(&disk);
    let expected = [("wal-000000", 2769837457), ("wal-000001", 0), ("wal-bounds", 146583314)];
    assert_eq!(compute_checksums(&*disk), expected.map(|(name, sum)| (name.to_owned(), sum)));
    let (_, recovery) = Wal::open(disk, WalOptions::default()).unwrap();
    assert_eq!(
        recovery.records,
        [(0, WalRecord { group: 7, header: vec![1, 2], body: vec![3; 100].into() })]
    );
}

/// Rewrites the first append, of one record, as the formats before 7 did.
fn remove_salt(disk: &MemoryDisk) {
    let rewrite_append = |bytes: &mut [u8]| {
        bytes.copy_within(52..BLOCK_BYTES, 36);
        bytes[8] = 1;
        for (range, offset) in [(20..36, 12), (0..16, 16)] {
            let checksum = crc32fast::hash(&bytes[range]);
            bytes[offset..][..4].copy_from_slice(&checksum.to_le_bytes());
        }
    };
    disk.corrupt_file("wal-000000", rewrite_append).unwrap();
}

/// Rewrites each copy in `wal-bounds` with `version`, and below 6 also removes its summary.
/// Returns the highest version before that.
fn set_state_version(disk: &MemoryDisk, version: u8) -> u8 {
    let mut previous_version = 0;
    let rewrite_copies = |bytes: &mut [u8]| {
        for copy in bytes.chunks_mut(BLOCK_BYTES / 2) {
            previous_version = previous_version.max(std::mem::replace(&mut copy[4], version));
            let checksum = crc32fast::hash(&copy[..16]);
            copy[16..20].copy_from_slice(&checksum.to_le_bytes());
            if version < 6 {
                copy[20..].fill(0);
            }
        }
    };
    disk.corrupt_file("wal-bounds", rewrite_copies).unwrap();
    previous_version
}

#[test]
fn opening_a_wal_raises_an_earlier_state_version_and_refuses_a_later_one() {
    let disk = Arc::new(MemoryDisk::new());
    let options = WalOptions { file_bytes: 8192 };
    let mut wal = Wal::create(disk.clone(), options).unwrap();
    wal.append(&[WalRecord { group: 7, header: vec![1], body: vec![3; 100].into() }]).unwrap();
    for version in 1..=6 {
        assert_eq!(set_state_version(&disk, version), 7);
        assert_eq!(Wal::open(disk.clone(), options).unwrap().1.records.len(), 1);
    }
    assert_eq!(set_state_version(&disk, 9), 7);

    let checksums = compute_checksums(&*disk);
    let error = Wal::open(disk.clone(), options).err().unwrap();
    assert!(matches!(error, StorageError::UnsupportedVersion { version: 9, .. }), "{error}");
    assert_eq!(compute_checksums(&*disk), checksums);
}

/// Returns the checksums of the segment and of the snapshot of a history of 1,020 events.
fn compute_history_checksums(adjust_record: impl Fn(u64, Record) -> Record) -> (u32, u32) {
    let (disk, cache) = (Arc::new(MemoryDisk::new()), Arc::new(HistoryCache::new(0)));
    let options = HistoryOptions { segment_length: 1000 };
    let mut history = History::open(disk.clone(), cache, 5, 8, options, None).unwrap();
    for index in 0..1020 {
        let record = Record {
            kind: RecordKind::from_code(index % 14).unwrap(),
            id: TransferId::from_u64_pair(index << 16 | (6 + index % 3) << 12, index * index),
            from: index % 31,
            to: index % 37,
            amount: index,
            fee: index % 2,
            sequence: index / 2,
        };
        history.append(
            Stamp { height: index / 50, unix_ms: index / 5 },
            &adjust_record(index, record).into(),
        );
    }
    let segment = history.take_segment_writer().unwrap().write().unwrap();
    history.complete_segment(Some(segment));
    let mut snapshot = Vec::new();
    history.get_view().encode_snapshot(&mut snapshot);
    let [(name, checksum)] = &compute_checksums(&*disk)[..] else { panic!("expected one file") };
    assert_eq!(name, "segment-0005-00000000");
    // Version 2 adds the archived part of the manifest, and version 3 the balance samples before it.
    // Both are empty here.
    let version_2 = [&[2], snapshot.strip_prefix(&[3, 0, 0, 0]).unwrap()].concat();
    let format_1 = [&[1], version_2.strip_prefix(&[2, 0, 0, 0]).unwrap()].concat();
    for snapshot in [&format_1, &version_2] {
        let cache = Arc::new(HistoryCache::new(0));
        let reopened = History::open(disk.clone(), cache, 5, 8, options, Some(snapshot)).unwrap();
        let get_events = |history: &History| history.get_view().get_events(0, 2000).unwrap();
        assert_eq!(get_events(&reopened), get_events(&history));
    }
    (*checksum, crc32fast::hash(&format_1))
}

#[test]
fn the_history_format_with_plain_blocks_is_unchanged() {
    assert_eq!(compute_history_checksums(|_, record| record), (3044703487, 593940067));
}

#[test]
fn the_history_format_with_paired_blocks_is_unchanged() {
    let checksums = compute_history_checksums(|index, record| {
        let (own_account, counterparty) = (record.from * 8 + 5, record.to * 8 + 2);
        match index % 2 {
            0 => Record { kind: RecordKind::Debit, from: own_account, to: counterparty, ..record },
            _ => Record { kind: RecordKind::Credit, from: counterparty, to: own_account, ..record },
        }
    });
    assert_eq!(checksums, (3894599136, 1335453588));
}
