//! The shards before a shard expose its rollback, although it has lost only local transfers.

use bursa_protocol::*;

use crate::harness::*;

const SHARD_COUNT: u32 = 6;
const WITNESSES: [ShardId; 3] = [3, 4, 5];

/// Pays within shard 0, and waits until the witnesses have committed its report.
fn send_local_transfer(cluster: &mut Cluster, id: u64) {
    let transfer = create_transfer(id, 0, SHARD_COUNT.into(), 5);
    assert_eq!(get_outcomes(&cluster.execute_transfers(&[transfer], Wait::Saved)), ["credited"]);
    cluster.run_blocks(3);
}

/// Shard 0 has lost one transfer, and has no leader.
fn create_rolled_back_cluster() -> Cluster {
    let mut cluster = Cluster::new(SHARD_COUNT, 100);
    send_local_transfer(&mut cluster, 1);
    cluster.stop_leader(0, true);
    let image = cluster.shards[0].clone();
    cluster.start_leader(0);
    send_local_transfer(&mut cluster, 2);
    cluster.shards[0] = image;
    cluster.run_blocks(1);
    cluster
}

fn get_phase(cluster: &Cluster) -> RecoveryPhase {
    cluster.get_ledger(0).get_recovery_phase()
}

#[test]
fn a_rolled_back_shard_stops_before_its_peers_have_confirmed_it() {
    let mut cluster = create_rolled_back_cluster();
    cluster.start_leader(0);
    for _ in 0..3 * TICKS_PER_BLOCK {
        cluster.run_tick();
        let Shard { leader, ledger, .. } = &cluster.shards[0];
        assert!(!leader.as_ref().unwrap().have_peers_confirmed(ledger));
    }
    let phase = get_phase(&cluster);
    assert!(
        matches!(phase, RecoveryPhase::Rewound { witness } if WITNESSES.contains(&witness)),
        "{phase:?}"
    );
}

#[test]
fn each_witness_exposes_a_rollback_after_any_number_of_new_blocks_and_terms() {
    for witness in WITNESSES {
        let mut cluster = create_rolled_back_cluster();
        WITNESSES.into_iter().for_each(|shard| cluster.stop_leader(shard, true));
        for id in 10..20 {
            cluster.stop_leader(0, true);
            cluster.start_leader(0);
            send_local_transfer(&mut cluster, id);
        }
        cluster.start_leader(witness);
        cluster.run_blocks(2);
        assert_eq!(get_phase(&cluster), RecoveryPhase::Rewound { witness });
    }
}

#[test]
fn a_recovery_voids_the_earlier_reports_and_starts_new_ones() {
    let mut cluster = create_rolled_back_cluster();
    cluster.recover_shard(0);
    cluster.run_blocks(8);
    (0..cluster.network.sent.len()).for_each(|index| cluster.deliver_message(index));
    cluster.run_blocks(8);
    cluster.assert_reconciled();

    let image = cluster.shards[0].clone();
    send_local_transfer(&mut cluster, 3);
    cluster.shards[0] = image;
    cluster.stop_leader(0, true);
    cluster.start_leader(0);
    cluster.run_blocks(2);
    assert!(matches!(get_phase(&cluster), RecoveryPhase::Rewound { .. }));
}

#[test]
fn a_lost_report_is_repeated_and_an_idle_shard_sends_none() {
    let mut cluster = Cluster::new(SHARD_COUNT, 100);
    cluster.run_blocks(2);
    let image = cluster.shards[0].clone();
    cluster.network.loss_rate = 1.0;
    send_local_transfer(&mut cluster, 1);
    cluster.network.loss_rate = 0.0;
    cluster.run_blocks(6);
    let message_count = cluster.network.sent.len();
    cluster.run_blocks(10);
    assert_eq!(cluster.network.sent.len(), message_count);

    cluster.shards[0] = image;
    cluster.stop_leader(0, true);
    cluster.start_leader(0);
    cluster.run_blocks(2);
    assert!(matches!(get_phase(&cluster), RecoveryPhase::Rewound { .. }));
}

#[test]
fn the_loss_of_a_debit_whose_destination_is_down_is_exposed() {
    let mut cluster = Cluster::new(SHARD_COUNT, 100);
    cluster.run_blocks(2);
    let image = cluster.shards[0].clone();
    cluster.stop_leader(1, true);
    let results = cluster.execute_transfers(&[create_transfer(1, 0, 1, 5)], Wait::Saved);
    assert_eq!(get_outcomes(&results), ["saved"]);
    cluster.run_blocks(3);
    cluster.shards[0] = image;
    cluster.stop_leader(0, true);
    cluster.start_leader(0);
    cluster.run_blocks(2);
    assert!(matches!(get_phase(&cluster), RecoveryPhase::Rewound { .. }));
}
