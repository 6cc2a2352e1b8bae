//! A leader of many shards keeps only the links that are in use.

use bursa_ledger::{Leader, LeaderOptions};
use bursa_protocol::*;

use crate::harness::*;

const SHARD_COUNT: u32 = 64;

/// Its leaders probe three peers at a time, which is about one per entry.
fn create_cluster() -> Cluster {
    let options =
        LeaderOptions { dense_shard_count_max: 8, open_probes_max: 3, ..Default::default() };
    Cluster::with_options(create_config(SHARD_COUNT, 10_000), options)
}

fn list_leaders(cluster: &Cluster) -> impl Iterator<Item = &Leader> {
    cluster.shards.iter().filter_map(|shard| shard.leader.as_ref())
}

fn count_links(cluster: &Cluster) -> usize {
    list_leaders(cluster).map(Leader::count_loaded_links).sum()
}

#[test]
fn every_peer_is_asked_with_few_links_at_a_time_and_none_remains() {
    let (mut cluster, mut link_count_max) = (create_cluster(), 0);
    for _ in 0..12 * TICKS_PER_BLOCK {
        cluster.run_tick();
        link_count_max = link_count_max.max(count_links(&cluster));
    }
    let dense_link_count = (2 * SHARD_COUNT * (SHARD_COUNT - 1)) as usize;
    assert!(link_count_max < dense_link_count / 3, "{link_count_max} links");
    assert_eq!(count_links(&cluster), 0);
    for shard in &cluster.shards {
        assert!(shard.leader.as_ref().unwrap().have_peers_confirmed(&shard.ledger));
    }
}

#[test]
fn a_transfer_loads_its_links_until_they_are_idle_again() {
    let mut cluster = create_cluster();
    for id in 1..=3 {
        cluster.run_blocks(12);
        assert_eq!(count_links(&cluster), 0);
        let results = cluster.execute_transfers(&[create_transfer(id, 1, 40, 5)], Wait::Credited);
        assert_eq!(get_outcomes(&results), ["credited"]);
        assert!(count_links(&cluster) >= 2);
    }
    assert_eq!(cluster.get_balance(40), BALANCE + 15);
}

#[test]
fn an_unloaded_link_gives_no_old_confirmation_for_a_new_probe() {
    let mut cluster = create_cluster();
    cluster.run_blocks(12);
    let external_id = (0..)
        .map(|number| format!("name-{number}"))
        .find(|name| get_external_id_shard(name, SHARD_COUNT) == 40);
    cluster
        .execute(40, LedgerOperation::CreateAccounts { external_ids: Vec::from_iter(external_id) });
    let payee = u64::from(100 * SHARD_COUNT + 40);
    assert_eq!((cluster.get_balance(payee), count_links(&cluster)), (0, 0));
    let transfers = [(1, payee), (2, payee + u64::from(SHARD_COUNT))]
        .map(|(id, payee)| create_transfer(id, 1, payee, 5));
    let results = cluster.execute_transfers(&transfers, Wait::Credited);
    assert_eq!(get_outcomes(&results), ["credited", "unknown_account"]);
}

#[test]
fn the_last_peer_of_the_sweep_exposes_a_rewind_over_an_unloaded_link() {
    let mut cluster = create_cluster();
    cluster.run_blocks(12);
    let backup = cluster.shards[1].clone();
    cluster.execute_transfers(&[create_transfer(1, 1, 2, 5)], Wait::Credited);
    cluster.run_blocks(12);
    assert_eq!(count_links(&cluster), 0);
    cluster.shards[1] = backup;
    cluster.start_leader(1);
    for _ in 0..12 * TICKS_PER_BLOCK {
        cluster.run_tick();
        let Shard { ledger, leader, .. } = &cluster.shards[1];
        assert!(!leader.as_ref().unwrap().have_peers_confirmed(ledger));
    }
    assert!(cluster.get_ledger(1).get_summary().halted_pair_count > 0);
}

/// Returns the messages of shard 0 in 8 blocks, in which it pays one new destination per tick.
fn count_messages_with_long_round_trips(dense_shard_count_max: u32) -> usize {
    let options = LeaderOptions { dense_shard_count_max, ..Default::default() };
    let mut cluster = Cluster::with_options(create_config(SHARD_COUNT, 10_000), options);
    cluster.run_blocks(4);
    cluster.network.delay_ticks_max = 3 * TICKS_PER_BLOCK;
    let mut ids = 1..;
    let mut run_blocks = |cluster: &mut Cluster, block_count| {
        for id in ids.by_ref().take((block_count * TICKS_PER_BLOCK) as usize) {
            let payee = 1 + id % u64::from(SHARD_COUNT - 1);
            cluster.submit_transfers(&[create_transfer(id, 0, payee, 1)], Wait::Saved);
            cluster.run_tick();
        }
    };
    run_blocks(&mut cluster, 8);
    let first_index = cluster.network.sent.len();
    run_blocks(&mut cluster, 8);
    cluster.network.sent[first_index..].iter().filter(|(source, ..)| *source == 0).count()
}

#[test]
fn long_round_trips_cause_few_probes() {
    let delivery_count = 8 * TICKS_PER_BLOCK as usize;
    let [sparse_count, dense_count] = [8, SHARD_COUNT].map(count_messages_with_long_round_trips);
    assert!(dense_count > 2 * delivery_count, "{dense_count} messages with a timeout of 1 block");
    assert!(sparse_count < 3 * delivery_count / 2, "{sparse_count} messages");
}

#[test]
fn a_blocked_link_is_probed_in_every_block() {
    let mut cluster = create_cluster();
    cluster.run_blocks(12);
    cluster.network.blocked.insert((1, 40));
    cluster.submit_transfers(&[create_transfer(1, 1, 40, 5)], Wait::Saved);
    cluster.run_blocks(5);
    assert_eq!(cluster.get_balance(40), BALANCE);
    cluster.network.blocked.clear();
    cluster.run_blocks(2);
    assert_eq!(cluster.get_balance(40), BALANCE + 5);
}

#[test]
fn silent_peers_delay_the_other_probes_by_two_blocks() {
    let options =
        LeaderOptions { dense_shard_count_max: 8, open_probes_max: 16, ..Default::default() };
    let mut cluster = Cluster::with_options(create_config(SHARD_COUNT, 10_000), options);
    cluster.run_blocks(4);
    (SHARD_COUNT - 16..SHARD_COUNT).for_each(|shard| cluster.stop_leader(shard, false));
    cluster.stop_leader(0, false);
    cluster.start_leader(0);
    let get_leader = |cluster: &Cluster| cluster.shards[0].leader.clone().unwrap();
    cluster.run_blocks(2);
    assert_eq!(get_leader(&cluster).count_loaded_links(), 2 * 16);
    cluster.run_blocks(5);
    assert!(get_leader(&cluster).has_probed_all_peers());
}
