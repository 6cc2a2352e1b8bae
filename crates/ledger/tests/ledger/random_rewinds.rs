//! Seeded runs in which any shard is rewound to any earlier state, also during a reconciliation.

use std::collections::BTreeSet;

use bursa_protocol::*;
use rand::prelude::*;

use crate::harness::*;

#[test]
fn no_receipt_that_either_end_holds_is_lost_or_repeated() {
    (0..400).for_each(|seed| run_seed(seed, false));
}

#[test]
fn no_receipt_is_lost_or_repeated_when_idle_links_are_unloaded() {
    (400..700).for_each(|seed| run_seed(seed, true));
}

fn run_seed(seed: u64, is_sparse: bool) {
    println!("seed {seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let shard_count = random.random_range(2..5);
    let config = LedgerConfig { initial_balance: 200, ..create_config(shard_count, 20) };
    let dense_shard_count_max = if is_sparse { 1 } else { shard_count };
    let options = bursa_ledger::LeaderOptions {
        dense_shard_count_max,
        open_probes_max: 1,
        ..Default::default()
    };
    let mut cluster = Cluster::with_options(config, options);
    cluster.network.random = StdRng::from_rng(&mut random);
    cluster.network.loss_rate = random.random_range(0.0..0.2);
    cluster.network.duplicate_rate = random.random_range(0.0..0.2);
    cluster.network.delay_ticks_max = random.random_range(1..TICKS_PER_BLOCK);
    cluster.run_blocks(2);
    let mut backups = vec![cluster.shards.clone()];
    for _ in 0..60 * TICKS_PER_BLOCK {
        let shard = random.random_range(0..shard_count);
        match random.random_range(0..300) {
            0..10 => backups.push(cluster.shards.clone()),
            10..13 => cluster.start_leader(shard),
            13..15 => {
                let backup = backups.choose(&mut random).unwrap()[shard as usize].clone();
                cluster.shards[shard as usize] = backup;
                match random.random() {
                    true => cluster.recover_shard(shard),
                    false => cluster.start_leader(shard),
                }
            }
            15..30 => recover_rewound_shards(&mut cluster),
            _ => drop(
                cluster
                    .submit_transfers(&[draw_transfer(&mut random, shard, &config)], Wait::Saved),
            ),
        }
        cluster.run_tick();
        if is_sparse && random.random_ratio(1, 40) {
            cluster.run_blocks(random.random_range(1..12));
        }
    }

    let held = get_receipts(&cluster);
    cluster.network.loss_rate = 0.0;
    for _ in 0..15 {
        recover_rewound_shards(&mut cluster);
        cluster.run_blocks(4);
    }
    cluster.assert_reconciled();
    assert!(held.is_subset(&get_receipts(&cluster)));
    let records = cluster.shards.iter().flat_map(|shard| &shard.history.records);
    let shortfall: i128 = records.map(Record::get_recovery_adjustment).sum();
    let audit = cluster.run_audit(1);
    assert_eq!((audit.is_ok(), audit.in_flight, audit.recovery_adjustment), (true, 0, shortfall));
}

/// An id always has the same fields, and few ids make resends common.
fn draw_transfer(random: &mut StdRng, shard: ShardId, config: &LedgerConfig) -> Transfer {
    let (id, shard_count) = (random.random_range(0..300), u64::from(config.shard_count));
    create_transfer(
        id,
        u64::from(shard) + shard_count * (id % 2),
        id % (2 * shard_count + 1),
        1 + id % 60,
    )
}

fn recover_rewound_shards(cluster: &mut Cluster) {
    for shard in 0..cluster.config.shard_count {
        if let RecoveryPhase::Rewound { .. } = cluster.get_ledger(shard).get_recovery_phase() {
            cluster.recover_shard(shard);
        }
    }
}

fn get_receipts(cluster: &Cluster) -> BTreeSet<(AccountId, TransferId)> {
    let records = cluster.shards.iter().flat_map(|shard| &shard.history.records);
    let halves =
        records.filter(|record| matches!(record.kind, RecordKind::Debit | RecordKind::Credit));
    halves.map(|record| (record.from, record.id)).collect()
}
