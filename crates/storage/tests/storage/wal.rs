use std::sync::Arc;

use bursa_memory_storage::{CopyMode, MemoryDisk};
use bursa_storage::{
    BLOCK_BYTES, Continuity, Disk, OpenMode, OsDisk, StorageError, Wal, WalDamage, WalLayout,
    WalOptions, WalRecord,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::wal_model::{OPTIONS, WalModel};

const BOUNDS_FILE: &str = "wal-bounds";

fn create_record(group: u32, length: usize) -> WalRecord {
    WalRecord { group, header: b"header".to_vec(), body: vec![0xAB; length].into() }
}

/// Checks that recovery returns or reports every required record, and nothing else.
fn check_damage_is_reported(model: &WalModel) -> bool {
    let recovery = match model.open() {
        Ok((_, recovery)) => recovery,
        Err(error) => {
            assert!(error.is_damage(), "{error}");
            return true;
        }
    };
    assert!(recovery.records.iter().all(|record| model.records.contains(record)));
    for required @ (position, record) in model.get_required_records() {
        let is_reported = recovery.damage.iter().any(|damage| {
            damage.range.contains(position)
                && damage.group.is_none_or(|group| group == record.group)
        }) || recovery.is_end_unknown && *position >= recovery.damage_end;
        assert!(is_reported || recovery.records.contains(required), "lost a record at {position}");
    }
    !recovery.damage.is_empty()
}

fn erase_block(model: &WalModel, name: &str, block: usize) {
    let erase = |bytes: &mut [u8]| {
        bytes.chunks_mut(BLOCK_BYTES).nth(block).into_iter().for_each(|block| block.fill(0));
    };
    model.disk.corrupt_file(name, erase).unwrap();
}

/// Returns the model of a WAL whose files have been reused.
fn create_used_model(seed: u64) -> WalModel {
    let (mut model, mut wal) = WalModel::create(seed);
    model.run(&mut wal, 30).unwrap();
    model.append(&mut wal).unwrap();
    model
}

/// Returns a used model whose process was killed, and one that lost power after it had recorded each
/// end, as a sole voter's node does.
fn create_stopped_models(seed: u64) -> [WalModel; 2] {
    let (mut rebooted, mut wal) = WalModel::create(seed);
    for _ in 0..30 {
        rebooted.run(&mut wal, 1).and_then(|()| wal.record_end()).unwrap();
    }
    rebooted.lose_power(seed);
    [create_used_model(seed), rebooted]
}

#[test]
fn a_power_loss_at_every_write_loses_nothing_and_is_not_damage() {
    for seed in 0..20 {
        for write_count in 0.. {
            let (mut model, mut wal) = WalModel::create(seed);
            model.disk.fail_writes_after(write_count);
            if model.run(&mut wal, 40).is_ok() {
                assert!(write_count > 80);
                break;
            }
            for crash_seed in 0..8 {
                let mut model = model.fork();
                model.lose_power(crash_seed + 8 * write_count);
                let mut wal = model.recover().unwrap();
                model.run(&mut wal, 4).unwrap();
                model.lose_power(crash_seed);
                model.recover().unwrap();
            }
        }
    }
}

/// A process crash leaves unsynced writes visible, and a later power loss may still take them.
#[test]
fn repeated_crashes_during_recovery_lose_nothing_that_was_returned() {
    for seed in 0..300 {
        let (mut model, _) = WalModel::create(seed);
        let mut random = SmallRng::seed_from_u64(!seed);
        for _ in 0..100 {
            model.disk.fail_writes_after(random.random_range(0..30));
            let result = model.recover().and_then(|mut wal| model.run(&mut wal, 100));
            assert!(result.is_err() && model.disk.has_failed(), "{result:?}");
            match random.random() {
                true => model.lose_power(random.random()),
                false => model.disk.clear_failure(),
            }
        }
        model.recover().unwrap();
        assert!(!model.records.is_empty());
    }
}

#[test]
fn a_crash_during_create_never_mixes_two_logs() {
    for (write_count, seed) in (0..25).flat_map(|count| (0..20).map(move |seed| (count, seed))) {
        let model = create_used_model(seed);
        // A start records the end.
        model.open().unwrap();
        model.disk.fail_writes_after(write_count);
        let is_created = Wal::create(Arc::new(model.disk.clone()), OPTIONS).is_ok();
        model.lose_power(seed + 20 * write_count);
        match model.open() {
            Ok((wal, recovery)) if wal.get_position() == 0 => {
                assert!(recovery.records.is_empty());
                assert_eq!(model.disk.list_files().unwrap(), [BOUNDS_FILE]);
            }
            _ => {
                assert!(!is_created);
                check_damage_is_reported(&model);
            }
        }
    }
}

#[test]
fn a_flipped_bit_in_the_last_record_is_attributed_to_its_group() {
    let (model, mut wal) = WalModel::create(0);
    wal.append(&[create_record(1, 100)]).unwrap();
    let position = wal.get_position();
    wal.append(&[create_record(2, 100), create_record(3, 1000)]).unwrap();
    model.disk.corrupt_file("wal-000000", |bytes| bytes[position as usize + 900] ^= 1).unwrap();

    let (_, recovery) = model.open().unwrap();
    assert_eq!(
        recovery.damage,
        [WalDamage { range: position..wal.get_position(), group: Some(3) }]
    );
    assert_eq!(recovery.records, [(0, create_record(1, 100)), (position, create_record(2, 100))]);
}

#[test]
fn no_flipped_bit_or_lost_file_loses_a_record_silently() {
    let mut report_count = 0;
    for intact in (0..50).flat_map(create_stopped_models) {
        for name in intact.disk.list_files().unwrap() {
            for flip_seed in 0..20 {
                let model = intact.fork();
                model.disk.flip_bit(&name, flip_seed).unwrap();
                report_count += usize::from(check_damage_is_reported(&model));
            }
            let model = intact.fork();
            model.disk.remove_file(&name).unwrap();
            check_damage_is_reported(&model);
            // The first start must not have erased the evidence.
            check_damage_is_reported(&model);
        }
    }
    assert!(report_count > 0);
}

/// Includes losing the newest end slot together with the append that it recorded.
#[test]
fn no_lost_block_and_lost_slot_together_lose_a_record_silently() {
    for intact in (0..20).flat_map(create_stopped_models) {
        for name in intact.disk.list_files().unwrap() {
            for (slot, block) in (0..4).flat_map(|slot| (0..8).map(move |block| (slot, block))) {
                let model = intact.fork();
                erase_block(&model, BOUNDS_FILE, slot);
                erase_block(&model, &name, block);
                check_damage_is_reported(&model);
                check_damage_is_reported(&model);
            }
        }
    }
}

#[test]
fn a_flipped_bit_in_the_bounds_file_is_harmless() {
    for seed in 0..300 {
        let mut model = create_used_model(seed);
        model.disk.flip_bit(BOUNDS_FILE, seed).unwrap();
        model.recover().unwrap();
    }
}

#[test]
fn a_lost_start_slot_is_harmless() {
    for seed in 0..100 {
        let mut model = create_used_model(seed);
        erase_block(&model, BOUNDS_FILE, 2 + seed as usize % 2);
        model.recover().unwrap();
    }
}

#[test]
fn a_log_that_opened_after_an_interrupted_create_survives_a_power_loss() {
    for (write_count, seed) in (0..10).flat_map(|count| (0..10).map(move |seed| (count, seed))) {
        let disk = Arc::new(MemoryDisk::new());
        disk.fail_writes_after(write_count);
        drop(Wal::create(disk.clone(), OPTIONS));
        disk.clear_failure();
        let is_opened = Wal::open(disk.clone(), OPTIONS).is_ok();
        disk.crash(seed);
        assert_eq!(Wal::open(disk, OPTIONS).is_ok(), is_opened);
    }
}

#[test]
fn appends_can_be_retried_when_an_overwrite_fills_the_disk() {
    let mut full_count = 0;
    for seed in 0..200 {
        let (mut model, mut wal) = WalModel::create(seed);
        model.disk.set_copy_on_write(true);
        for free_blocks in (0..100).map(|round| 1 + round % 7) {
            let free_bytes = free_blocks * BLOCK_BYTES as u64;
            model.disk.set_capacity(Some(model.disk.get_used_bytes() + free_bytes));
            match model.run(&mut wal, 1) {
                Ok(()) => {}
                Err(error) if error.is_disk_full() => full_count += 1,
                // Writing a slot failed.
                Err(_) => {
                    model.disk.set_capacity(None);
                    wal = model.recover().unwrap();
                }
            }
        }
        model.disk.set_capacity(None);
        model.recover().unwrap();
    }
    assert!(full_count > 0);
}

#[test]
fn a_larger_append_can_follow_one_that_was_written_in_part() {
    let (model, mut wal) = WalModel::create(0);
    model.disk.set_copy_on_write(true);
    model.disk.set_capacity(Some(14_000_000));
    assert!(wal.append(&[create_record(1, 9_000_000)]).unwrap_err().is_disk_full());
    model.disk.set_capacity(None);
    wal.append(&[create_record(2, 11_000_000)]).unwrap();
    assert!(model.open().unwrap().1.records == [(0, create_record(2, 11_000_000))]);
}

#[test]
fn a_missing_log_is_damage() {
    assert!(Wal::open(Arc::new(MemoryDisk::new()), OPTIONS).err().unwrap().is_damage());
}

#[test]
fn appends_can_be_retried_on_a_disk_that_fills_and_empties() {
    let mut full_count = 0;
    for seed in 0..200 {
        let (mut model, mut wal) = WalModel::create(seed);
        let mut random = SmallRng::seed_from_u64(!seed);
        for _ in 0..40 {
            model.disk.set_capacity(Some(random.random_range(0..100_000)));
            if let Err(error) = model.run(&mut wal, 3) {
                assert!(error.is_disk_full(), "{error}");
                full_count += 1;
            }
            if random.random_ratio(1, 10) {
                model.lose_power(random.random());
                wal = model.recover().unwrap();
            }
        }
        model.disk.set_capacity(None);
        model.append(&mut wal).unwrap();
        model.recover().unwrap();
    }
    assert!(full_count > 0);
}

#[test]
fn a_new_log_is_small_and_a_used_one_has_a_file_in_reserve() {
    let options = WalOptions { file_bytes: 8 << 20 };
    let disk = MemoryDisk::new();
    let mut wal = Wal::create(Arc::new(disk.clone()), options).unwrap();
    assert_eq!(disk.get_used_bytes(), 16 << 10);
    let records = [create_record(0, 100_000)];
    while wal.get_position() < 3 * options.file_bytes {
        wal.append(&records).unwrap();
    }

    disk.set_capacity(Some(0));
    let position = wal.get_position();
    while wal.append(&records).is_ok() {}
    assert!(wal.get_position() - position > options.file_bytes - 200_000);
    assert!(wal.append(&records).unwrap_err().is_disk_full());
    wal.release(position).unwrap();
    wal.append(&records).unwrap();
}

#[test]
fn released_files_are_reused_on_a_real_disk() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(OsDisk::open(directory.path()).unwrap());
    let mut wal = Wal::create(disk.clone(), OPTIONS).unwrap();
    let mut expected = Vec::new();
    for group in 0..100 {
        wal.release(wal.get_position().saturating_sub(OPTIONS.file_bytes)).unwrap();
        expected.push((wal.get_position(), create_record(group, 5000)));
        wal.append(&[create_record(group, 5000)]).unwrap();
    }
    let files = disk.list_files().unwrap();
    assert!(files.iter().filter(|name| name.starts_with("wal-")).count() <= 5, "{files:?}");
    let (reopened, recovery) = Wal::open(disk, OPTIONS).unwrap();
    assert_eq!(reopened.get_position(), wal.get_position());
    assert!(recovery.records.len() >= 3 && expected.ends_with(&recovery.records));
}

/// Returns a WAL of six files with three appends each, whose group 1 has a state.
fn create_six_files() -> (WalModel, Wal) {
    let options = WalOptions { file_bytes: 3 * BLOCK_BYTES as u64 };
    let (mut model, mut wal) = WalModel::create_with_options(0, options);
    for index in 0..18 {
        let records = [create_record(1, 100), create_record(2, index)];
        model.records.extend(records.clone().map(|record| (wal.get_position(), record)));
        wal.set_group_state(1, &[index as u8]);
        wal.append(&records).unwrap();
    }
    (model, wal)
}

/// Returns the numbers of the appends of `create_six_files` that recovery does not return.
fn find_lost_appends(model: &WalModel) -> Vec<u64> {
    let (_, recovery) = model.open().unwrap();
    assert!(!recovery.is_restored && !recovery.is_end_unknown);
    assert_ne!(recovery.continuity, Continuity::Stale);
    let lost = model.records.iter().filter(|record| !recovery.records.contains(record));
    let mut numbers: Vec<_> = lost.map(|(position, _)| position / BLOCK_BYTES as u64).collect();
    numbers.dedup();
    numbers
}

#[test]
fn one_flipped_bit_in_any_header_or_directory_loses_nothing() {
    const METADATA_BYTES: usize = 20 + 3 * 16 + b"header".len();
    let (intact, _) = create_six_files();
    for (block, bit) in
        (0..3).flat_map(|block| (0..8 * METADATA_BYTES).map(move |bit| (block, bit)))
    {
        let model = intact.fork();
        let flip = |bytes: &mut [u8]| bytes[block * BLOCK_BYTES + bit / 8] ^= 1 << (bit % 8);
        model.disk.corrupt_file("wal-000005", flip).unwrap();
        let (_, recovery) = model.open().unwrap();
        assert!(recovery.records == model.records && recovery.damage.is_empty(), "bit {bit}");
        assert_eq!(recovery.damage_end, ((16 + block) * BLOCK_BYTES) as u64);
    }
}

#[test]
fn damage_costs_only_the_appends_that_it_touches_and_never_the_summary() {
    type Damage = fn(&WalModel);
    let cases: [(Damage, &[u64]); 9] = [
        (|model| erase_block(model, "wal-000001", 1), &[4]),
        (|model| erase_block(model, "wal-000001", 0), &[3]),
        (|model| erase_block(model, "wal-000005", 2), &[17]),
        (|model| model.disk.lose_file("wal-000000"), &[0, 1, 2]),
        (|model| model.disk.lose_file("wal-000002"), &[6, 7, 8]),
        (|model| model.disk.lose_file("wal-000005"), &[15, 16, 17]),
        (|model| model.disk.truncate_file("wal-000005", 5000).unwrap(), &[16, 17]),
        (|model| model.disk.truncate_file("wal-000003", 0).unwrap(), &[9, 10, 11]),
        (|model| model.disk.add_read_errors("wal-000004", 0..2).unwrap(), &[12, 13]),
    ];
    for ((damage, expected), is_reboot) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (model, mut wal) = create_six_files();
        if is_reboot {
            wal.record_end().unwrap();
            model.lose_power(0);
        }
        damage(&model);
        assert_eq!(find_lost_appends(&model), expected);
        let (mut reopened, recovery) = model.open().unwrap();
        assert_eq!(recovery.summary.position, wal.get_position());
        assert_eq!(recovery.summary.states[&1], [17]);
        (0..8).for_each(|_| reopened.append(&[create_record(3, 5000)]).unwrap());
        assert_eq!(find_lost_appends(&model), expected);
    }
}

#[test]
fn a_file_that_returns_fills_its_gap() {
    for name in ["wal-000002", "wal-000005"] {
        for is_missing in [false, true] {
            let (model, _) = create_six_files();
            match is_missing {
                true => model.disk.rename_file(name, "moved").unwrap(),
                false => model.disk.add_read_errors(name, 0..3).unwrap(),
            }
            let (mut wal, _) = model.open().unwrap();
            (0..8).for_each(|_| wal.append(&[create_record(3, 5000)]).unwrap());
            match is_missing {
                true => model.disk.rename_file("moved", name).unwrap(),
                false => model.disk.clear_read_errors(),
            }
            assert_eq!(find_lost_appends(&model), [0; 0], "{name}");
        }
    }
}

#[test]
fn a_lost_bounds_file_costs_nothing_unless_the_last_append_is_lost_too() {
    let damages: [fn(&WalModel); 4] = [
        |model| model.disk.lose_file(BOUNDS_FILE),
        |model| model.disk.truncate_file(BOUNDS_FILE, 100).unwrap(),
        |model| model.disk.corrupt_file(BOUNDS_FILE, |bytes| bytes.fill(7)).unwrap(),
        |model| erase_block(model, BOUNDS_FILE, 1),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        let (model, wal) = create_six_files();
        damage(&model);
        let truncated = model.fork();
        assert_eq!(find_lost_appends(&model), [0; 0]);

        erase_block(&truncated, "wal-000005", 2);
        let (_, recovery) = truncated.open().unwrap();
        // While a slot has the nonce, the runtime record stands in for the other.
        let has_nonce = index == 3;
        assert_eq!(recovery.is_end_unknown, !has_nonce);
        assert_eq!(recovery.summary.position == wal.get_position(), has_nonce);
        assert!(recovery.damage_end >= wal.get_position());
        assert_eq!(recovery.records, model.records[..34]);
    }
}

#[test]
fn a_lost_bounds_file_hides_no_lost_append_after_a_restart_or_a_power_loss() {
    for seed in 0..200 {
        let (mut model, mut wal) = create_six_files();
        model.records.push((wal.get_position(), create_record(1, 100)));
        wal.append(&[create_record(1, 100)]).unwrap();
        if seed > 0 {
            model.lose_power(seed);
        }
        model.disk.lose_file(BOUNDS_FILE);
        erase_block(&model, "wal-000006", 0);
        let (_, recovery) = model.open().unwrap();
        assert_eq!(recovery.records, model.records[..36]);
        assert!(recovery.is_end_unknown, "seed {seed}");
    }
}

#[test]
fn an_append_takes_one_write_and_one_sync() {
    let (model, mut wal) = WalModel::create(0);
    wal.append(&[create_record(1, 100)]).unwrap();
    let write_count = model.disk.get_write_count();
    wal.append(&[create_record(1, 100)]).unwrap();
    assert_eq!(model.disk.get_write_count() - write_count, 2);
}

/// Only the very last append can pass for torn, and the start is then `Unproven`.
#[test]
fn damage_after_the_recorded_end_is_reported_after_a_power_loss_if_an_append_follows() {
    for block in 0..8 {
        let (mut model, mut wal) = WalModel::create_with_options(0, WalOptions::default());
        for group in 0..8 {
            model.records.push((wal.get_position(), create_record(group, 100)));
            wal.append(&[create_record(group, 100)]).unwrap();
        }
        model.lose_power(0);
        erase_block(&model, "wal-000000", block);
        let (_, recovery) = model.open().unwrap();
        let (position, _) = model.records.remove(block);
        let damage = WalDamage { range: position..position + BLOCK_BYTES as u64, group: None };
        assert_eq!(recovery.damage, Vec::from_iter((block < 7).then_some(damage)), "block {block}");
        assert_eq!((recovery.records, recovery.continuity), (model.records, Continuity::Unproven));
    }
}

#[test]
fn a_record_that_imitates_a_later_append_is_not_read_as_one() {
    let (forger, mut wal) = WalModel::create_with_options(0, WalOptions::default());
    (0..4).for_each(|group| wal.append(&[create_record(group, 100)]).unwrap());
    let mut forged_append = vec![0; BLOCK_BYTES];
    let file = forger.disk.open_file("wal-000000", OpenMode::Cached).unwrap();
    file.read_at(3 * BLOCK_BYTES as u64, &mut forged_append).unwrap();

    // The second nonce gives this log another salt.
    let (model, _) = WalModel::create_with_options(0, WalOptions::default());
    let (mut wal, _) = model.open().unwrap();
    wal.append(&[create_record(1, 100)]).unwrap();
    let body = [vec![0; 2 * BLOCK_BYTES - 20 - 2 * 16], forged_append].concat();
    wal.append(&[WalRecord { group: 2, header: Vec::new(), body: body.into() }]).unwrap();
    model.lose_power(0);
    erase_block(&model, "wal-000000", 1);
    assert_eq!(model.open().unwrap().1.records, [(0, create_record(1, 100))]);
}

#[test]
fn read_errors_that_hide_the_end_change_nothing() {
    let (model, _) = create_six_files();
    model.disk.add_read_errors(BOUNDS_FILE, 0..4).unwrap();
    model.disk.add_read_errors("wal-000005", 0..3).unwrap();
    assert!(!model.open().err().unwrap().is_damage());
    model.disk.clear_read_errors();
    assert_eq!(find_lost_appends(&model), [0; 0]);
}

#[test]
fn an_unreadable_block_without_needed_data_loses_no_record() {
    for seed in 0..8 {
        let model = create_used_model(seed);
        for name in model.disk.list_files().unwrap().iter().filter(|name| name.starts_with("wal-"))
        {
            let length =
                model.disk.open_file(name, OpenMode::Cached).unwrap().get_length().unwrap();
            for block in 0..length / BLOCK_BYTES as u64 {
                let (erased, unreadable) = (model.fork(), model.fork());
                erase_block(&erased, name, block as usize);
                unreadable.disk.add_read_errors(name, block..block + 1).unwrap();
                let [expected, actual] = [erased, unreadable].map(|it| it.open().unwrap().1);
                assert!(actual.records == expected.records, "block {block} of {name}");
                assert_eq!(actual.damage, expected.damage, "block {block} of {name}");
            }
        }
    }
}

#[test]
fn an_outdated_bounds_file_discards_nothing() {
    let (mut model, mut wal) = WalModel::create(0);
    model.run(&mut wal, 5).unwrap();
    let image = model.disk.get_image();
    model.run(&mut wal, 30).unwrap();
    model.disk.copy_files(&image, CopyMode::REPLACE_ALL, |name| name == BOUNDS_FILE);
    let (_, recovery) = model.open().unwrap();
    assert!(recovery.is_restored && recovery.records.ends_with(model.get_required_records()));
}

#[test]
fn a_scrub_finds_each_kind_of_damage() {
    let scrub = |model: &WalModel, wal: &Wal| {
        WalLayout::verify_bounds(&model.disk)?;
        let mut position = 0;
        while position < wal.get_position() {
            position = wal.get_layout().verify_appends(&model.disk, position)?;
        }
        Ok::<_, StorageError>(())
    };
    let (model, mut wal) = create_six_files();
    wal.append(&[create_record(1, 3 << 20)]).unwrap();
    scrub(&model, &wal).unwrap();
    let damages: [fn(&MemoryDisk); 6] = [
        |disk| disk.corrupt_file("wal-000001", |bytes| bytes[BLOCK_BYTES + 1] ^= 1).unwrap(),
        |disk| disk.corrupt_file("wal-000006", |bytes| bytes[2 << 20] ^= 1).unwrap(),
        |disk| disk.truncate_file("wal-000002", BLOCK_BYTES).unwrap(),
        |disk| disk.add_read_errors("wal-000003", 2..3).unwrap(),
        |disk| disk.lose_file("wal-000005"),
        |disk| disk.lose_file(BOUNDS_FILE),
    ];
    for damage in damages {
        let model = model.fork();
        damage(&model.disk);
        assert!(scrub(&model, &wal).unwrap_err().is_damage());
    }
}
