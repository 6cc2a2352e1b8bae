//! The manifest at a month's size, with synthetic segments.

use bursa_protocol::wire::decode_value;

use super::*;
use crate::history::key::IdKey;
use crate::history::{Archive, HistoryView};
use crate::{MemoryDisk, MemoryObjectStore, put_object};

const SEGMENT_LENGTH: usize = 131_072;

/// All of a month's 390 billion transfers in one shard, with a second event for 35% of them.
const SEGMENT_COUNT: u64 = 390_000_000_000 * 135 / 100 / SEGMENT_LENGTH as u64;

const LOCAL_SEGMENT_COUNT: u64 = 20;

fn create_key(segment: u64) -> IdKey {
    IdKey { hash: 0, unix_ms: 1_800_000_000_000 + segment * 600 }
}

fn create_segment(number: u64) -> SegmentInfo {
    let mut ordered_range = IdRange::default();
    ordered_range.insert(create_key(number));
    let indexes =
        [(100_000, ordered_range), (0, IdRange::default()), (200_000, IdRange::default())];
    let mut encoded = Vec::new();
    let indexes: [(usize, IdRange); 3] = indexes;
    encode_value(&(0_u32, number, 3_400_000_u32, u32::MAX, indexes), &mut encoded);
    decode_value(&encoded).unwrap()
}

#[test]
fn a_month_of_segments_fits_in_kilobytes_and_an_id_costs_one_read_per_level() {
    let store = MemoryObjectStore::default();
    let probes = [0, 1_234_567, SEGMENT_COUNT - 5000];
    let (mut manifest, object) = (SegmentManifest::default(), ObjectDigest::compute(&[]));
    let mut entry_count_max = 0;
    for number in 0..SEGMENT_COUNT {
        manifest.push(create_segment(number));
        while let Some(upload) = manifest.get_next_upload(u64::MAX) {
            manifest.apply_update(&match upload {
                Upload::Segments(numbers) => ManifestUpdate::AddSegments {
                    first_segment: numbers.start,
                    objects: numbers.map(|_| object).collect(),
                },
                Upload::Node(children) => {
                    let (node, contents) = Node::encode(0, children, &[], 0);
                    // A search that strays from the probes' paths fails on a missing node.
                    if probes.iter().any(|probe| node.segments.contains(probe)) {
                        put_object(&store, &node.get_directory(), contents.into()).unwrap();
                    }
                    ManifestUpdate::Fold(node)
                }
            });
        }
        manifest.release_local(number.saturating_sub(LOCAL_SEGMENT_COUNT));
        let entry_count = manifest.roots.len() + manifest.objects.len() + manifest.resident.len();
        entry_count_max = entry_count_max.max(entry_count);
    }
    // Five full levels of roots, the unfolded objects, and the local segments.
    assert!(entry_count_max <= 6 * FAN_OUT + 21, "{entry_count_max}");

    let (disk, layout) = (Arc::new(MemoryDisk::new()), Layout::new(SEGMENT_LENGTH).unwrap());
    let mut snapshot = Vec::new();
    HistoryView::new(disk.clone(), 0, 64, layout, manifest).encode_snapshot(&mut snapshot);
    println!("{entry_count_max} entries at most, and a snapshot of {} bytes", snapshot.len());
    assert!(snapshot.len() < 8 << 10, "{}", snapshot.len());

    let view = HistoryView::decode_snapshot(disk, 0, 64, &snapshot).unwrap();
    assert_eq!(view.get_segment_count(), SEGMENT_COUNT);
    let find_segments = |view: &HistoryView, number| {
        let has_id = |range: IdRange| range.contains(create_key(number));
        view.find_segments(0..SEGMENT_COUNT, IndexKind::OrderedIds, has_id)
    };
    assert_eq!(find_segments(&view, SEGMENT_COUNT + 1).unwrap(), []);
    for probe in probes {
        assert!(find_segments(&view, probe).unwrap_err().is_archived());
        let view = view.with_archive(Arc::new(Archive::new(Arc::new(store.clone()), 0)));
        let request_count = store.get_request_count();
        assert_eq!(find_segments(&view, probe).unwrap(), [create_segment(probe)]);
        assert!(store.get_request_count() - request_count <= 5);
    }
}
