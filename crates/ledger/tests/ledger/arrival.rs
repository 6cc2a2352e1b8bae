//! A waiting receipt keeps its position and age through elections at the destination.

use bursa_ledger::{LeaderOptions, Limits, Output};
use bursa_protocol::*;

use crate::harness::*;

const QUOTA: u64 = 10;

/// Returns a cluster in which shard 1 has saved two quotas for shard 0, which has just sealed.
fn create_backlog(options: LeaderOptions) -> Cluster {
    let mut cluster = Cluster::with_options(create_config(2, QUOTA), options);
    cluster.run_blocks(1);
    let transfers: Vec<_> = (0..2 * QUOTA).map(|id| create_transfer(id, 1, 0, 1)).collect();
    assert_eq!(count_outcome(&cluster.execute_transfers(&transfers, Wait::Saved), "saved"), 20);
    cluster
}

fn get_max_delay_blocks(cluster: &mut Cluster) -> u64 {
    match cluster.execute(0, LedgerOperation::GetBlocks { first_height: 0 }) {
        Response::Blocks(blocks) => {
            blocks.iter().map(|block| block.max_delay_blocks).max().unwrap()
        }
        response => panic!("expected blocks, but got {response:?}"),
    }
}

#[test]
fn a_backlog_is_credited_without_its_source_and_keeps_its_age() {
    // A limit of 3 spreads the credits over several entries.
    for entry_credits_max in [3, 100] {
        let mut cluster = create_backlog(LeaderOptions { entry_credits_max, ..Default::default() });
        cluster.network.blocked.insert((1, 0));
        while cluster.get_ledger(0).get_height() < 2 {
            cluster.run_tick();
        }
        assert_eq!(cluster.get_ledger(0).get_pairs()[0].backlog, QUOTA);
        cluster.start_leader(0);
        cluster.run_blocks(4);
        assert_eq!(cluster.get_balance(0), BALANCE + 2 * QUOTA);
        assert_eq!(get_max_delay_blocks(&mut cluster), 2);
    }
}

#[test]
fn a_block_is_sealed_only_after_a_backlog_larger_than_one_entry_is_logged() {
    const LARGE_QUOTA: u64 = 100_000;
    let mut cluster = Cluster::new(2, LARGE_QUOTA);
    cluster.network.blocked.insert((1, 0));
    let transfers: Vec<_> = (0..2 * LARGE_QUOTA).map(|id| create_transfer(id, 1, 0, 1)).collect();
    for batch in transfers.chunks(BATCH_LENGTH_MAX) {
        cluster.execute_transfers(batch, Wait::Saved);
    }
    // Every receipt arrives just before a seal is due.
    while !(cluster.get_time().unix_ms + 50).is_multiple_of(500) {
        cluster.run_tick();
    }
    let height = cluster.get_ledger(0).get_height();
    (0..cluster.network.sent.len()).for_each(|index| cluster.deliver_message(index));
    while cluster.get_ledger(0).get_height() == height {
        cluster.run_tick();
    }
    let pair = cluster.get_ledger(0).get_pairs()[0];
    assert_eq!((pair.next_expected, pair.backlog), (LARGE_QUOTA, LARGE_QUOTA));
}

#[test]
fn a_new_leader_keeps_an_unused_block_open_until_its_sources_report_or_time_out() {
    for (is_source_reachable, expected_seal_counts) in [(true, [1, 1]), (false, [0, 1])] {
        let mut cluster = Cluster::new(2, QUOTA);
        cluster.run_blocks(2);
        cluster.run_tick();
        cluster.network.blocked.extend((!is_source_reachable).then_some((1, 0)));
        cluster.start_leader(0);
        let seal_counts = [0, 1].map(|_| {
            let height = cluster.get_ledger(0).get_height();
            (0..=TICKS_PER_BLOCK).for_each(|_| cluster.run_tick());
            cluster.get_ledger(0).get_height() - height
        });
        assert_eq!(seal_counts, expected_seal_counts);
    }
}

#[test]
fn a_source_sends_its_receipts_to_a_new_leader_without_waiting_for_an_entry() {
    let mut cluster = create_backlog(LeaderOptions::default());
    let Shard { ledger, leader: Some(leader), .. } = &mut cluster.shards[1] else { panic!() };
    let mut output = Output::default();
    leader.handle_peer_leader_change(ledger, 0, &mut output);
    let counts: Vec<_> = output
        .messages
        .iter()
        .map(|(peer, message)| (*peer, message.get_receipt_count()))
        .collect();
    assert_eq!(counts, [(0, 20)]);
}

#[test]
fn a_new_leader_repeats_its_feedback_until_an_idle_source_reveals_a_lost_credit() {
    for blocked_direction in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::new(2, QUOTA);
        cluster.run_blocks(2);
        let old_state = cluster.shards[0].clone();
        cluster.execute_transfers(&[create_transfer(1, 1, 0, 1)], Wait::Credited);
        cluster.run_blocks(2);
        cluster.shards[0] = old_state;
        cluster.network.blocked.insert(blocked_direction);
        cluster.start_leader(0);
        cluster.run_blocks(3);
        cluster.network.blocked.clear();
        cluster.run_blocks(10);
        let is_halted = cluster.get_ledger(0).get_summary().halted_pair_count > 0;
        let is_noticed = is_halted || cluster.get_balance(0) == BALANCE + 1;
        assert!(is_noticed, "{blocked_direction:?}");
    }
}

/// Eight sources flood shard 0, whose leader changes every `term_ticks`.
#[test]
fn the_bound_holds_from_the_save_through_any_number_of_elections() {
    for term_ticks in 2..3 * TICKS_PER_BLOCK {
        let mut cluster = Cluster::new(9, 64);
        let bound = Limits::new(&cluster.config).delay_bound_blocks;
        // The destination's height, and what each source had saved by then.
        let mut samples = Vec::new();
        for tick in 0..40 * TICKS_PER_BLOCK {
            if tick % term_ticks == 0 {
                cluster.stop_leader(0, tick % 2 == 0);
                cluster.start_leader(0);
            }
            for from in 1..9 {
                let create = |index| create_transfer(4 * tick + index, from, 0, 1);
                cluster.submit_transfers(&[0, 1, 2, 3].map(create), Wait::Saved);
            }
            cluster.run_tick();
            let height = cluster.get_ledger(0).get_height();
            let get_saved_count = |source| cluster.get_ledger(source).get_pairs()[0].next_send;
            samples.push((height, (1..9).map(get_saved_count).collect::<Vec<_>>()));
            if let Some((_, saved)) = samples.iter().rfind(|sample| sample.0 + bound <= height) {
                for (pair, saved_count) in cluster.get_ledger(0).get_pairs().iter().zip(saved) {
                    assert!(
                        pair.next_expected >= *saved_count,
                        "term_ticks {term_ticks}: {pair:?}"
                    );
                }
            }
        }
        let height = cluster.get_ledger(0).get_height();
        assert!(term_ticks < TICKS_PER_BLOCK || height > 3 * bound, "{term_ticks}: {height}");
    }
}
