//! A peer's summary replaces a new leader's probe only if their pairs have nothing to exchange.

use std::collections::BTreeSet;

use bursa_ledger::LeaderOptions;
use bursa_protocol::*;

use crate::assets::{USD, announce_assets, open_account};
use crate::harness::*;

const SHARD_COUNT: u32 = 16;
const SHARD: ShardId = 4;
/// Neither it nor `SHARD` is a witness of the other.
const PEER: ShardId = 12;
const NEIGHBORS: [ShardId; 6] = [1, 2, 3, 5, 6, 7];

fn create_cluster() -> Cluster {
    let options =
        LeaderOptions { dense_shard_count_max: 8, receives_summaries: true, ..Default::default() };
    let mut cluster = Cluster::with_options(create_config(SHARD_COUNT, 10_000), options);
    cluster.run_blocks(4);
    cluster
}

/// Returns the peers that the new leader of `shard` probes, other than `NEIGHBORS`.
fn elect_leader(cluster: &mut Cluster, shard: ShardId) -> Vec<ShardId> {
    cluster.start_leader(shard);
    let first_index = cluster.network.sent.len();
    let summaries = Vec::from_iter((0..).zip(&cluster.shards).map(|(peer, it)| {
        (peer, it.leader.as_ref().unwrap().summarize_pairs(&it.ledger, 0..SHARD_COUNT))
    }));
    let Shard { ledger, leader, .. } = &mut cluster.shards[shard as usize];
    let summaries = summaries.iter().map(|(peer, summary)| (*peer, summary));
    leader.as_mut().unwrap().receive_summaries(ledger, summaries);
    for _ in 0..TICKS_PER_BLOCK / 2 {
        cluster.run_tick();
    }
    let sent = cluster.network.sent[first_index..].iter().filter(|(source, ..)| *source == shard);
    let peers = BTreeSet::from_iter(sent.map(|&(_, destination, _)| destination));
    cluster.run_blocks(12);
    peers.into_iter().filter(|peer| !NEIGHBORS.contains(peer)).collect()
}

fn have_peers_confirmed(cluster: &Cluster) -> bool {
    let Shard { ledger, leader, .. } = &cluster.shards[SHARD as usize];
    leader.as_ref().unwrap().have_peers_confirmed(ledger)
}

fn roll_back_with_witnesses(cluster: &mut Cluster, backup: &[Shard]) {
    for shard in NEIGHBORS.into_iter().chain([SHARD]) {
        cluster.shards[shard as usize] = backup[shard as usize].clone();
    }
}

fn pay_shard(cluster: &mut Cluster, id: u64, source: ShardId, destination: ShardId) {
    let transfer = create_transfer(id, source.into(), destination.into(), id);
    assert_eq!(get_outcomes(&cluster.execute_transfers(&[transfer], Wait::Credited)), ["credited"]);
    cluster.run_blocks(12);
}

fn create_account(cluster: &mut Cluster, shard: ShardId) {
    let external_id = (0..)
        .map(|number| format!("name-{number}"))
        .find(|name| get_external_id_shard(name, SHARD_COUNT) == shard);
    let external_ids = Vec::from_iter(external_id);
    cluster.execute(shard, LedgerOperation::CreateAccounts { external_ids });
    cluster.run_blocks(12);
}

#[test]
fn equal_pairs_need_no_probe_whether_used_or_not() {
    let mut cluster = create_cluster();
    pay_shard(&mut cluster, 1, SHARD, PEER);
    pay_shard(&mut cluster, 2, PEER, SHARD);
    pay_shard(&mut cluster, 3, 0, SHARD);
    assert_eq!(elect_leader(&mut cluster, SHARD), [0; 0]);
    assert!(have_peers_confirmed(&cluster));
    pay_shard(&mut cluster, 4, SHARD, PEER);
}

#[test]
fn a_summary_exposes_a_lost_debit_or_credit_of_a_new_or_used_pair() {
    for (source, destination) in [(SHARD, PEER), (PEER, SHARD)] {
        for is_used in [false, true] {
            let mut cluster = create_cluster();
            if is_used {
                pay_shard(&mut cluster, 1, source, destination);
            }
            let backup = cluster.shards.clone();
            pay_shard(&mut cluster, 2, source, destination);
            roll_back_with_witnesses(&mut cluster, &backup);
            assert_eq!(elect_leader(&mut cluster, SHARD), [PEER]);
            assert!(!have_peers_confirmed(&cluster));
            assert!(cluster.get_ledger(SHARD).get_pairs().iter().any(|pair| pair.halted));
        }
    }
}

#[test]
fn a_summary_exposes_another_receipt_at_the_same_sequence() {
    let [mut cluster, mut fork] = [(); 2].map(|_| create_cluster());
    for (cluster, id) in [(&mut cluster, 1), (&mut fork, 2)] {
        let transfer = create_transfer(id, SHARD.into(), PEER.into(), 5);
        cluster.execute_transfers(&[transfer], Wait::Credited);
        cluster.run_blocks(12);
    }
    cluster.shards[SHARD as usize] = fork.shards[SHARD as usize].clone();
    assert_eq!(elect_leader(&mut cluster, SHARD), [PEER]);
    assert!(!have_peers_confirmed(&cluster));
}

#[test]
fn a_receipt_that_the_previous_leader_has_missed_is_pulled() {
    let mut cluster = create_cluster();
    cluster.stop_leader(SHARD, false);
    cluster.execute_transfers(&[create_transfer(1, PEER.into(), SHARD.into(), 5)], Wait::Saved);
    assert_eq!(elect_leader(&mut cluster, SHARD), [PEER]);
    assert_eq!(cluster.get_balance(SHARD.into()), BALANCE + 5);
    assert!(have_peers_confirmed(&cluster));
}

#[test]
fn a_new_account_of_either_shard_causes_one_probe() {
    let mut cluster = create_cluster();
    create_account(&mut cluster, PEER);
    assert_eq!(elect_leader(&mut cluster, SHARD), [PEER]);
    assert_eq!(elect_leader(&mut cluster, SHARD), [0; 0]);
    create_account(&mut cluster, SHARD);
    let probed_peers = elect_leader(&mut cluster, SHARD);
    assert_eq!(probed_peers.len(), SHARD_COUNT as usize - 1 - NEIGHBORS.len());
    assert_eq!(elect_leader(&mut cluster, SHARD), [0; 0]);
}

#[test]
#[should_panic(expected = "probed_peers")]
fn known_issue_a_shard_with_a_new_account_probes_every_peer() {
    let mut cluster = create_cluster();
    create_account(&mut cluster, SHARD);
    let probed_peers = elect_leader(&mut cluster, SHARD);
    assert!(probed_peers.is_empty(), "probed_peers is {probed_peers:?}");
}

#[test]
fn a_lost_copy_of_a_closure_is_fetched_again() {
    let mut cluster = create_cluster();
    let backup = cluster.shards.clone();
    let (account, sweep_to) = (PEER.into(), (PEER + SHARD_COUNT).into());
    let request = CloseRequest { account, sweep_to, may_sweep_frozen: false };
    cluster.execute(PEER, LedgerOperation::CloseAccount { request, freeze_version: 0 });
    cluster.run_blocks(12);
    assert_eq!(elect_leader(&mut cluster, SHARD), [0; 0]);
    roll_back_with_witnesses(&mut cluster, &backup);
    assert_eq!(elect_leader(&mut cluster, SHARD), [PEER]);
    let transfer = create_transfer(1, SHARD.into(), account, 5);
    let results = cluster.execute_transfers(&[transfer], Wait::Saved);
    assert_eq!(get_outcomes(&results), ["account_closed"]);
}

#[test]
fn a_summary_lists_the_accounts_of_later_assets() {
    let mut cluster = create_cluster();
    announce_assets(&mut cluster);
    let payee = open_account(&mut cluster, PEER, USD, 0);
    let payer = open_account(&mut cluster, SHARD, USD, 10);
    for shard in [PEER, SHARD] {
        cluster.shards[shard as usize]
            .leader
            .as_mut()
            .unwrap()
            .set_cluster_version(ClusterVersion(9));
    }
    cluster.run_blocks(12);
    assert!(elect_leader(&mut cluster, SHARD).contains(&PEER));
    assert!(!elect_leader(&mut cluster, SHARD).contains(&PEER));
    cluster.stop_leader(PEER, false);
    let results = cluster.execute_transfers(&[create_transfer(1, payer, payee, 5)], Wait::Saved);
    assert_eq!(get_outcomes(&results), ["saved"]);
}
