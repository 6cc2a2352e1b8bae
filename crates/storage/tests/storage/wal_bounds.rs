//! The bounds file of format 8, whose end slots are mirrored and whose summary has overflow pages.

use std::collections::BTreeMap;

use bursa_storage::{BLOCK_BYTES, Disk, OpenMode, Wal, WalOptions, WalRecord};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::wal_model::WalModel;

const BOUNDS_FILE: &str = "wal-bounds";
const STATE_BYTES: usize = 80;

fn create_states(group_count: u32, round: u8) -> BTreeMap<u32, Vec<u8>> {
    (0..group_count).map(|group| (group, vec![round; STATE_BYTES])).collect()
}

/// Appends one block, which changes the state of each group. Returns whether that succeeded.
fn append_states(wal: &mut Wal, group_count: u32, round: u8) -> bool {
    for (group, state) in create_states(group_count, round) {
        wal.set_group_state(group, &state);
    }
    let record = WalRecord { group: 0, header: vec![round], body: Vec::new().into() };
    wal.append(&[record]).is_ok()
}

/// Returns a WAL of format 8 after the rounds 0 to 3, whose end is recorded.
fn create_upgraded_wal(group_count: u32) -> (WalModel, Wal) {
    let (model, mut wal) = WalModel::create_with_options(0, WalOptions::default());
    for round in 0..4 {
        assert!(append_states(&mut wal, group_count, round));
        wal.record_end().unwrap();
        wal.upgrade_bounds(group_count, STATE_BYTES).unwrap();
    }
    (model, wal)
}

fn erase_block(model: &WalModel, name: &str, block: usize) {
    let erase = |bytes: &mut [u8]| bytes[block * BLOCK_BYTES..][..BLOCK_BYTES].fill(0);
    model.disk.corrupt_file(name, erase).unwrap();
}

#[test]
fn a_bad_block_in_any_slot_hides_neither_the_end_nor_a_damaged_last_append() {
    let (intact, wal) = create_upgraded_wal(3);
    intact.lose_power(0);
    for (block, variant) in (0..6).flat_map(|block| (0..4).map(move |variant| (block, variant))) {
        let (is_unreadable, is_append_lost) = (variant & 1 != 0, variant & 2 != 0);
        let model = intact.fork();
        match is_unreadable {
            true => model.disk.add_read_errors(BOUNDS_FILE, block..block + 1).unwrap(),
            false => erase_block(&model, BOUNDS_FILE, block as usize),
        }
        if is_append_lost {
            erase_block(&model, "wal-000000", 3);
        }
        for _ in 0..2 {
            let (reopened, recovery) = model.open().unwrap();
            assert_eq!(reopened.get_position(), wal.get_position(), "block {block}");
            assert_eq!(recovery.damage.len(), usize::from(is_append_lost), "block {block}");
            assert_eq!(recovery.summary.position, wal.get_position(), "block {block}");
            assert_eq!(recovery.summary.states, create_states(3, 3), "block {block}");
            assert!(!recovery.is_end_unknown && !recovery.is_restored, "block {block}");
        }
    }
}

#[test]
fn a_last_append_that_is_lost_with_both_blocks_of_its_slot_leaves_the_end_unknown() {
    let (model, _) = create_upgraded_wal(3);
    model.lose_power(0);
    // Of the three appends since the upgrade, the first went to slot 0, and so did the last.
    (0..2).for_each(|block| erase_block(&model, BOUNDS_FILE, block));
    erase_block(&model, "wal-000000", 3);
    assert!(model.open().unwrap().1.is_end_unknown);
}

#[test]
fn the_summary_has_every_group_after_a_kill_or_a_power_loss() {
    for group_count in [44, 45, 48, 49, 384, 4096] {
        for is_reboot in [false, true] {
            let (model, mut wal) = create_upgraded_wal(group_count);
            assert!(append_states(&mut wal, group_count, 4));
            if is_reboot {
                wal.record_end().unwrap();
                model.lose_power(0);
            }
            erase_block(&model, "wal-000000", 4);
            let summary = model.open().unwrap().1.summary;
            assert_eq!(summary.position, wal.get_position());
            assert!(summary.states == create_states(group_count, 4), "{group_count} groups");
        }
    }
}

/// The torn append is discarded, and one with fewer states then ends at the same position.
#[test]
fn a_torn_summary_never_mixes_with_that_of_another_append() {
    let (intact, _) = create_upgraded_wal(200);
    for (write_count, seed) in (0..6).flat_map(|count| (0..30).map(move |seed| (count, seed))) {
        let model = intact.fork();
        let (mut wal, _) = model.open().unwrap();
        model.disk.fail_writes_after(write_count);
        append_states(&mut wal, 200, 4);
        model.lose_power(seed);
        erase_block(&model, "wal-000000", 4);
        let (mut wal, recovery) = model.open().unwrap();
        let round = (recovery.summary.position / BLOCK_BYTES as u64 - 1) as u8;
        assert!(recovery.summary.states.values().all(|state| *state == [round; STATE_BYTES]));
        assert!(append_states(&mut wal, 2, 9));
        wal.record_end().unwrap();
        model.lose_power(seed);
        assert_eq!(model.open().unwrap().1.summary.states, create_states(2, 9));
    }
}

#[test]
fn crashes_during_and_after_the_upgrade_lose_nothing() {
    for seed in 0..200 {
        let (mut model, _) = WalModel::create(seed);
        let mut random = SmallRng::seed_from_u64(!seed);
        for _ in 0..30 {
            model.disk.fail_writes_after(random.random_range(0..40));
            let result = model.recover().and_then(|mut wal| {
                create_states(100, 0)
                    .iter()
                    .for_each(|(&id, state)| wal.set_group_state(id, state));
                model.append(&mut wal)?;
                wal.record_end()?;
                wal.upgrade_bounds(100, STATE_BYTES)?;
                model.run(&mut wal, 100)
            });
            assert!(result.is_err() && model.disk.has_failed(), "{result:?}");
            match random.random() {
                true => model.lose_power(random.random()),
                false => model.disk.clear_failure(),
            }
        }
        model.recover().unwrap();
        let file = model.disk.open_file(BOUNDS_FILE, OpenMode::Cached).unwrap();
        assert_eq!(file.get_length().unwrap(), 10 * BLOCK_BYTES as u64);
    }
}

#[test]
fn recording_an_end_takes_one_write_and_one_sync_while_the_summary_has_one_page() {
    let (model, mut wal) = create_upgraded_wal(40);
    assert!(append_states(&mut wal, 40, 4));
    let write_count = model.disk.get_write_count();
    wal.record_end().unwrap();
    assert_eq!(model.disk.get_write_count() - write_count, 2);
}
