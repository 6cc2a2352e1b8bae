//! Seeded runs with small limits, a lossy network and frequent leader changes.

use bursa_ledger::{LeaderOptions, Limits, RequestId};
use bursa_protocol::*;
use rand::prelude::*;

use crate::harness::*;

#[test]
fn every_promise_holds_under_random_faults() {
    (0..300).for_each(|seed| run_seed(seed, 1, false));
}

#[test]
fn every_promise_holds_with_several_entries_in_flight() {
    (300..600).for_each(|seed| run_seed(seed, 2 + seed % 2, false));
}

#[test]
fn every_promise_holds_when_idle_links_are_unloaded() {
    (600..900).for_each(|seed| run_seed(seed, 1 + seed % 2, true));
}

fn run_seed(seed: u64, commit_ticks: u64, is_sparse: bool) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = create_cluster(&mut random, is_sparse);
    cluster.commit_ticks = commit_ticks;
    let mut requests = Vec::new();
    for _ in 0..30 * TICKS_PER_BLOCK {
        let shard = random.random_range(0..cluster.config.shard_count);
        let transfers: Vec<_> = (0..random.random_range(1..12))
            .map(|_| draw_transfer(&mut random, &cluster.config, shard))
            .collect();
        let Transfer { from, id, .. } = transfers[0];
        match random.random_range(0..100) {
            0..2 => cluster.stop_leader(shard, random.random()),
            2..10 => cluster.start_leader(shard),
            10..15 => drop(cluster.submit(shard, LedgerOperation::Cancel { from, id })),
            _ => requests.push((cluster.submit_transfers(&transfers, Wait::Credited), transfers)),
        }
        cluster.run_tick();
        if is_sparse && random.random_ratio(1, 20) {
            cluster.run_blocks(random.random_range(1..12));
        }
        check_window_budget(&cluster, seed);
    }

    (0..cluster.config.shard_count).for_each(|shard| cluster.start_leader(shard));
    let audit = cluster.run_audit(1);
    assert!(audit.is_ok(), "seed {seed}: {audit:?}");
    (cluster.network.loss_rate, cluster.network.delay_ticks_max) = (0.0, 1);
    cluster.run_blocks(Limits::new(&cluster.config).delay_bound_blocks + 8);
    cluster.assert_settled();
    for shard in 0..cluster.config.shard_count {
        check_history(&mut cluster, shard, seed);
    }
    for (request, transfers) in requests {
        check_results(&cluster, request, &transfers, seed);
    }
    check_silence(&mut cluster, seed);
}

fn create_cluster(random: &mut StdRng, is_sparse: bool) -> Cluster {
    let config = LedgerConfig {
        initial_balance: 500,
        ..create_config(random.random_range(2..7), *[1, 3, 10, 100].choose(random).unwrap())
    };
    let options = LeaderOptions {
        seal_only: random.random_bool(0.2),
        queued_transfers_max: random.random_range(5..100),
        waiting_transfers_max: random.random_range(1..100),
        entry_credits_max: random.random_range(1..50),
        pipelined_records_min: 0,
        dense_shard_count_max: if is_sparse { 1 } else { config.shard_count },
        open_probes_max: 1,
        ..LeaderOptions::default()
    };
    let mut cluster = Cluster::with_options(config, options);
    cluster.network.random = StdRng::from_rng(random);
    cluster.network.loss_rate = random.random_range(0.0..0.3);
    cluster.network.duplicate_rate = random.random_range(0.0..0.3);
    cluster.network.delay_ticks_max = random.random_range(1..3 * TICKS_PER_BLOCK);
    cluster
}

/// Few ids and accounts, so that duplicates, conflicts and overdrafts are common.
fn draw_transfer(random: &mut StdRng, config: &LedgerConfig, shard: ShardId) -> Transfer {
    let shard_count = u64::from(config.shard_count);
    let id = random.random_range(0..400);
    let from = u64::from(shard) + shard_count * random.random_range(0..3);
    let to = match random.random_range(0..20) {
        0 => config.account_count + id,
        1..10 => 0,
        _ => id % (3 * shard_count),
    };
    Transfer { max_fee: random.random_range(0..20), ..create_transfer(id, from, to, id % 40) }
}

fn check_window_budget(cluster: &Cluster, seed: u64) {
    for shard in &cluster.shards {
        let granted: u64 = shard.ledger.get_pairs().iter().map(|pair| pair.granted_window).sum();
        assert!(granted <= Limits::new(&cluster.config).window_budget, "seed {seed}: {granted}");
    }
}

/// Replays the records, and checks the balances, the rejections and the delay bound.
fn check_history(cluster: &mut Cluster, shard: ShardId, seed: u64) {
    let mut balances = vec![cluster.config.initial_balance; cluster.config.account_count as usize];
    for record in &cluster.shards[shard as usize].history.records {
        if record.kind == RecordKind::Rejected(RejectReason::InsufficientFunds) {
            assert!(balances[record.from as usize] < record.amount, "seed {seed}: {record:?}");
        }
        if let RecordKind::Local | RecordKind::Debit = record.kind {
            balances[record.from as usize] =
                balances[record.from as usize].strict_sub(record.amount + record.fee);
        }
        if let RecordKind::Local | RecordKind::Credit = record.kind {
            balances[record.to as usize] += record.amount;
        }
    }
    let expected =
        balances.into_iter().skip(shard as usize).step_by(cluster.config.shard_count as usize);
    let page = cluster.execute(shard, LedgerOperation::GetBalances { first_index: 0, limit: 100 });
    assert_eq!(page, Response::Balances(expected.collect()), "seed {seed}");

    let Response::Blocks(blocks) =
        cluster.execute(shard, LedgerOperation::GetBlocks { first_height: 0 })
    else {
        panic!("seed {seed}: GetBlocks failed");
    };
    let bound = Limits::new(&cluster.config).delay_bound_blocks;
    assert!(blocks.iter().all(|block| block.max_delay_blocks <= bound), "seed {seed}");
}

/// Checks that every final result matches the one record of its id.
fn check_results(cluster: &Cluster, request: RequestId, transfers: &[Transfer], seed: u64) {
    for (index, result) in cluster.get_results(request) {
        let transfer = transfers[index as usize];
        let (is_saved, new_fee) = match result {
            TransferResult::Saved { fee, replayed, .. }
            | TransferResult::Credited { fee, replayed, .. } => {
                (true, if replayed { 0 } else { fee })
            }
            TransferResult::Rejected { .. } => (false, 0),
            _ => continue,
        };
        let history =
            &cluster.shards[get_shard(transfer.from, cluster.config.shard_count) as usize].history;
        let record = history.settled[&(transfer.from, transfer.id)][0].record;
        let has_moved = matches!(record.kind, RecordKind::Local | RecordKind::Debit)
            && record.to == transfer.to;
        assert_eq!(is_saved, has_moved, "seed {seed}: {transfer:?} got {result:?}, {record:?}");
        assert!(new_fee <= transfer.max_fee, "seed {seed}: {transfer:?} got {result:?}");
    }
}

fn check_silence(cluster: &mut Cluster, seed: u64) {
    cluster.run_blocks(10);
    let message_count = cluster.network.sent.len();
    cluster.run_blocks(10);
    assert_eq!(
        cluster.network.sent.len(),
        message_count,
        "seed {seed}: an idle pair is not silent"
    );
    let base_window = Limits::new(&cluster.config).base_window;
    for pair in cluster.shards.iter().flat_map(|shard| shard.ledger.get_pairs()) {
        assert!(
            pair.granted_window <= base_window * 5 / 4,
            "seed {seed}: {pair:?} is not released"
        );
    }
}
