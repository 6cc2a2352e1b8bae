use bursa_memory_storage::MemoryDisk;
use bursa_storage::{Disk, RepairReport, Segment, read_segment_copy, write_file};
use bytes::Bytes;
use proptest::prelude::{any, prop, proptest};

use crate::history_model::{HistoryModel, SHARD};

const HEADER_BYTES: usize = 24;

/// Returns a disk with one segment of 7 blocks and 3 index pages, and the segment's payload.
fn create_segment(seed: u64) -> (MemoryDisk, Segment, Vec<u8>) {
    let mut model = HistoryModel::new(seed, 100, 0);
    model.append(100);
    model.write_segments().unwrap();
    let segment = model.history.get_view().find_local_segment(0).unwrap();
    let payload = segment.read_payload(&model.disk).unwrap();
    (model.disk, segment, payload)
}

fn flip_bits(payload: &[u8], offsets: impl IntoIterator<Item = usize>) -> Bytes {
    let mut copy = payload.to_vec();
    offsets.into_iter().for_each(|offset| copy[offset] ^= 1 << (offset % 8));
    copy.into()
}

#[test]
fn a_flip_in_any_byte_of_the_file_is_found_and_repaired() {
    let (disk, segment, payload) = create_segment(0);
    let name = segment.info.get_file_name();
    for offset in 0..(HEADER_BYTES + payload.len()).next_multiple_of(4096) {
        disk.corrupt_file(&name, |bytes| bytes[offset] ^= 1 << (offset % 8)).unwrap();
        assert!(segment.read_payload(&disk).unwrap_err().is_damage(), "offset {offset}");
        // The only other copy is damaged too, in the first or the last block.
        let copy = flip_bits(
            &payload,
            [if offset < 1000 { 2000 } else { 0 }]
                .into_iter()
                .filter(|_| offset < HEADER_BYTES + payload.len()),
        );
        let report = segment.repair(&disk, &[copy]).unwrap();
        assert_eq!(report.damaged_page_count, 0, "offset {offset}");
        assert_eq!(segment.read_payload(&disk).unwrap(), payload);
    }
}

#[test]
fn a_header_or_an_index_page_needs_no_other_copy() {
    let (disk, segment, payload) = create_segment(0);
    let (last_index_byte, last_entry_byte) = (payload.len() - 10 * 12 - 1, payload.len() - 1);
    for offset in [0, HEADER_BYTES + last_index_byte, HEADER_BYTES + last_entry_byte] {
        disk.corrupt_file(&segment.info.get_file_name(), |bytes| bytes[offset] ^= 1).unwrap();
        assert_eq!(segment.repair(&disk, &[]).unwrap().damaged_page_count, 0);
        assert_eq!(segment.read_payload(&disk).unwrap(), payload);
    }
}

#[test]
fn a_missing_file_is_assembled_from_a_truncated_copy_and_one_that_has_only_the_rest() {
    let (disk, segment, payload) = create_segment(0);
    disk.remove_file(&segment.info.get_file_name()).unwrap();
    assert!(read_segment_copy(&disk, SHARD, 0).unwrap().is_empty());
    let (truncated, overwritten) = (payload[..2000].to_vec().into(), flip_bits(&payload, 0..1000));
    let report = segment.repair(&disk, &[truncated, overwritten]).unwrap();
    assert_eq!(report, RepairReport { repaired_page_count: 10, damaged_page_count: 0 });
    assert_eq!(segment.read_payload(&disk).unwrap(), payload);
}

#[test]
fn a_block_that_no_copy_has_stays_damaged_and_the_others_are_repaired() {
    let (disk, segment, payload) = create_segment(0);
    write_file(&disk, &segment.info.get_file_name(), &flip_bits(&payload, [0, 2000])).unwrap();
    let foreign = create_segment(1).2.into();
    let report = segment.repair(&disk, &[foreign, flip_bits(&payload, [1])]).unwrap();
    assert_eq!(report, RepairReport { repaired_page_count: 1, damaged_page_count: 1 });
    assert!(segment.read_payload(&disk).unwrap_err().is_damage());
    let copy = read_segment_copy(&disk, SHARD, 0).unwrap();
    assert_eq!(copy[..payload.len()], flip_bits(&payload, [0]));

    disk.crash(0);
    assert!(segment.is_known_damaged(&disk).unwrap());
    segment.repair(&disk, &[payload.into()]).unwrap();
    assert!(!segment.is_known_damaged(&disk).unwrap());
}

proptest! {
    #[test]
    fn a_repair_that_reports_success_has_the_original_bytes(
        flips in prop::collection::vec(prop::collection::vec(any::<prop::sample::Index>(), 0..12), 1..4),
    ) {
        let (disk, segment, payload) = create_segment(0);
        disk.wipe();
        let create_copy = |flips: &Vec<prop::sample::Index>| {
            flip_bits(&payload, flips.iter().map(|index| index.index(payload.len())))
        };
        let copies: Vec<_> = flips.iter().map(create_copy).collect();
        match segment.repair(&disk, &copies).unwrap().damaged_page_count {
            0 => assert_eq!(segment.read_payload(&disk).unwrap(), payload),
            _ => assert!(segment.read_payload(&disk).unwrap_err().is_damage()),
        }
    }
}
