//! Changes of the quota while receipts and grants are outstanding.

use bursa_ledger::Limits;
use bursa_protocol::*;
use rand::prelude::*;

use crate::harness::*;

struct Run {
    cluster: Cluster,
    settings: Settings,
    next_id: u64,
}

impl Run {
    fn new(shard_count: u32, quota: u64) -> Self {
        let cluster = Cluster::new(shard_count, quota);
        Self { settings: Settings::from_config(&cluster.config), cluster, next_id: 0 }
    }

    fn offer_transfers(&mut self, source: ShardId, count: u64) {
        let ids = self.next_id..self.next_id + count;
        self.next_id = ids.end;
        let transfers = Vec::from_iter(ids.map(|id| create_transfer(id, source.into(), 0, 1)));
        self.cluster.submit_transfers(&transfers, Wait::Saved);
    }

    /// Checks the budget and the delay bound of shard 0 after the tick.
    fn run_tick(&mut self) {
        for leader in self.cluster.shards.iter_mut().filter_map(|shard| shard.leader.as_mut()) {
            leader.set_cluster_version(ClusterVersion::LATEST);
            leader.set_settings(self.settings);
        }
        self.cluster.run_tick();
        let ledger = self.cluster.get_ledger(0);
        let receipt_quota = ledger.get_summary().receipt_quota;
        let limits = Limits::new(&LedgerConfig { receipt_quota, ..self.cluster.config });
        let granted: u64 = ledger.get_pairs().iter().map(|pair| pair.granted_window).sum();
        assert!(granted <= limits.window_budget, "{granted} granted at a quota of {receipt_quota}");
    }

    fn run_blocks(&mut self, block_count: u64) {
        (0..block_count * TICKS_PER_BLOCK).for_each(|_| self.run_tick());
    }

    #[track_caller]
    fn assert_delay_bound(&mut self) {
        let bound = self.cluster.get_ledger(0).get_summary().delay_bound_blocks;
        let response = self.cluster.execute(0, LedgerOperation::GetBlocks { first_height: 0 });
        let Response::Blocks(blocks) = response else { panic!("{response:?}") };
        let slowest = blocks.iter().max_by_key(|block| block.max_delay_blocks).unwrap();
        assert!(slowest.max_delay_blocks < bound, "{slowest:?}");
    }
}

#[test]
fn random_changes_with_floods_partitions_and_failovers_keep_the_budget_and_the_bound() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let shard_count = *[2, 5, 12].choose(&mut random).unwrap();
        let quotas = [1, 2, 5, 6, 11, 40, 200];
        let mut run = Run::new(shard_count, *quotas.choose(&mut random).unwrap());
        for _ in 0..80 * TICKS_PER_BLOCK {
            let source = random.random_range(1..shard_count);
            match random.random_range(0..100) {
                0..3 => run.settings.receipt_quota = *quotas.choose(&mut random).unwrap(),
                3 => run.cluster.start_leader(random.random_range(0..shard_count)),
                // The source then saves with its grants, and all of its receipts arrive at once.
                4..8 => drop(run.cluster.network.blocked.insert((source, 0))),
                8..10 => run.cluster.network.blocked.clear(),
                10..50 => run.offer_transfers(source, random.random_range(1..100)),
                _ => {}
            }
            run.run_tick();
        }
        run.cluster.network.blocked.clear();
        run.run_blocks(40);
        run.cluster.assert_settled();
        run.assert_delay_bound();
        for shard in 0..shard_count {
            let settings = run.cluster.get_ledger(shard).get_settings();
            assert_eq!(settings, run.settings.into(), "shard {shard} of seed {seed}");
        }
    }
}

#[test]
fn a_lower_quota_waits_for_the_window_of_a_source_that_is_cut_off() {
    let mut run = Run::new(3, 100);
    run.run_blocks(2);
    run.cluster.network.blocked.insert((1, 0));
    run.offer_transfers(1, 100);
    run.run_blocks(1);
    run.settings.receipt_quota = 2;
    run.run_blocks(30);
    let settings = run.cluster.get_ledger(0).get_settings();
    assert_eq!(settings, ShardSettings { target: run.settings, credit_quota: 100 });
    // The other source is still served.
    let transfer = create_transfer(1 << 40, 2, 0, 1);
    assert_eq!(
        get_outcomes(&run.cluster.execute_transfers(&[transfer], Wait::Credited)),
        ["credited"]
    );

    run.cluster.network.blocked.clear();
    run.run_blocks(20);
    assert_eq!(run.cluster.get_ledger(0).get_settings(), run.settings.into());
    assert_eq!(run.cluster.get_balance(0), BALANCE + 101);
    run.assert_delay_bound();
}

#[test]
fn no_entry_of_version_7_changes_the_settings() {
    let mut cluster = Cluster::new(2, 100);
    let settings = Settings { receipt_quota: 200, fee_ceiling: 1 };
    cluster.shards[0].leader.as_mut().unwrap().set_settings(settings);
    cluster.run_blocks(3);
    let ledger = cluster.get_ledger(0);
    assert_eq!(ledger.get_cluster_version(), ClusterVersion(7));
    assert_eq!(ledger.get_settings(), Settings::from_config(&cluster.config).into());
}

#[test]
fn the_base_windows_of_a_higher_quota_wait_for_room_in_the_budget() {
    // The base windows grow from 0 to 20 in total, and the budget from 72 to 80.
    let mut run = Run::new(21, 9);
    run.run_blocks(2);
    for source in 1..7 {
        run.offer_transfers(source, 100);
        (0..3).for_each(|_| run.run_tick());
        run.cluster.network.blocked.insert((source, 0));
        run.run_blocks(4);
    }
    let count_granted = |run: &Run| -> u64 {
        run.cluster.get_ledger(0).get_pairs().iter().map(|pair| pair.granted_window).sum()
    };
    assert!(count_granted(&run) > 66, "{} granted", count_granted(&run));
    run.settings.receipt_quota = 10;
    run.run_blocks(6);
    assert_eq!(count_granted(&run), 80);
}
