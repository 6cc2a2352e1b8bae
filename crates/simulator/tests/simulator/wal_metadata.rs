//! Damage to the metadata of the WAL on a majority of the nodes, which its other copies must cover.

use std::time::Duration;

use bursa_memory_storage::MemoryDisk;
use bursa_simulator::{NEW_BINARY, OLD_BINARY, Stop};
use bursa_storage::{BLOCK_BYTES, Disk, OpenMode};

use crate::scenario::{Scenario, TIMEOUT, create_options};

fn read_state_version(disk: &MemoryDisk) -> u8 {
    let mut header = [0; 8];
    disk.open_file("wal-bounds", OpenMode::Cached).unwrap().read_at(0, &mut header).unwrap();
    header[4]
}

#[test]
fn one_bad_block_on_two_nodes_needs_no_operator_after_a_reboot() {
    let files = [("wal-bounds", 6), ("node", 2)];
    for (name, block) in
        files.into_iter().flat_map(|(name, count)| (0..count).map(move |it| (name, it)))
    {
        let mut scenario = Scenario::new(2, 3);
        let balance = scenario.get_balance(1);
        let transfer = scenario.create_transfer(0, 1, 7);
        scenario.settle_transfers(&[transfer]);
        (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Reboot));
        for node in 0..2 {
            let erase = |bytes: &mut [u8]| bytes[block * BLOCK_BYTES..][..BLOCK_BYTES].fill(0);
            scenario.cluster.get_disk(node).corrupt_file(name, erase).unwrap();
        }
        (0..3).for_each(|node| scenario.cluster.start_node(node));
        scenario.assert_convergence();
        assert_eq!(scenario.get_balance(1), balance + 7, "block {block} of {name}");
    }
}

#[test]
fn the_bounds_file_has_format_7_until_the_finalization() {
    let mut options = create_options(1, 3);
    (options.cluster_version, options.node.versions) = (OLD_BINARY.max, NEW_BINARY);
    let mut scenario = Scenario::with_options(options);
    for expected_version in [7, 8] {
        scenario.settle_new_transfers(0, 1, 10);
        scenario.advance(Duration::from_secs(2));
        for node in 0..3 {
            assert_eq!(read_state_version(scenario.cluster.get_disk(node)), expected_version);
        }
        if expected_version == 7 {
            scenario.finalize_upgrade(NEW_BINARY.max, TIMEOUT).unwrap();
        }
    }
}
