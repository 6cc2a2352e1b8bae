//! A shard that comes back with an old state: detection, halt and resume.

use bursa_protocol::*;

use crate::harness::*;

fn send_transfer(cluster: &mut Cluster, id: u64, amount: Amount) -> &'static str {
    get_outcomes(&cluster.execute_transfers(&[create_transfer(id, 0, 1, amount)], Wait::Credited))
        [0]
}

fn rewind_shard(cluster: &mut Cluster, index: ShardId, backup: Shard) {
    cluster.shards[index as usize] = backup;
    cluster.start_leader(index);
}

/// Checks the halt at both ends, resumes it from `operator_shard` and checks the audit.
#[track_caller]
fn check_recovery(cluster: &mut Cluster, operator_shard: ShardId, expected_adjustment: i128) {
    cluster.run_blocks(4);
    assert_eq!(cluster.get_halted_count(), 2);
    assert_eq!(send_transfer(cluster, 100, 1), "destination_unavailable");

    let response =
        cluster.execute(operator_shard, LedgerOperation::ResumePair { peer: 1 - operator_shard });
    assert!(
        matches!(response, Response::PairResumed(PairStatus { halted: false, .. })),
        "{response:?}"
    );
    (0..cluster.network.sent.len()).for_each(|index| cluster.deliver_message(index));
    assert_eq!(send_transfer(cluster, 100, 1), "credited");
    let audit = cluster.run_audit(1);
    assert_eq!((audit.is_ok(), audit.recovery_adjustment), (true, expected_adjustment));
    assert_eq!(cluster.get_halted_count(), 0);
}

#[test]
fn a_rewind_of_either_end_halts_the_pair_and_shows_in_the_audit() {
    // A rewound source forgets a debit, which creates money. A rewound destination loses a credit.
    for (rewound_shard, adjustment) in [(0, 30), (1, -30)] {
        for operator_shard in [0, 1] {
            let mut cluster = Cluster::new(2, 100);
            send_transfer(&mut cluster, 1, 5);
            cluster.run_blocks(1);
            let backup = cluster.shards[rewound_shard as usize].clone();
            send_transfer(&mut cluster, 2, 30);
            rewind_shard(&mut cluster, rewound_shard, backup);
            check_recovery(&mut cluster, operator_shard, adjustment);
        }
    }
}

#[test]
fn a_reused_sequence_is_detected_and_its_receipt_is_credited_after_the_resume() {
    let mut cluster = Cluster::new(2, 100);
    cluster.run_blocks(2);
    cluster.execute_transfers(&[create_transfer(1, 0, 1, 5)], Wait::Saved);
    let backup = cluster.shards[0].clone();
    send_transfer(&mut cluster, 2, 30);

    rewind_shard(&mut cluster, 0, backup);
    let results = cluster.execute_transfers(&[create_transfer(3, 0, 1, 700)], Wait::Saved);
    assert_eq!(results, [TransferResult::Saved { fee: 0, sequence: 1, replayed: false }]);
    check_recovery(&mut cluster, 0, 30);
    assert_eq!(cluster.get_balance(1), BALANCE + 5 + 30 + 700 + 1);
}

#[test]
fn a_receipt_for_a_lost_account_is_credited_after_the_resume() {
    let mut cluster = Cluster::new(2, 100);
    cluster.run_blocks(2);
    let backup = cluster.shards[1].clone();
    let keys = (0..).map(|index: u32| index.to_string());
    let external_ids = keys.filter(|key| get_external_id_shard(key, 2) == 1).take(1).collect();
    cluster.execute(1, LedgerOperation::CreateAccounts { external_ids });
    cluster.execute_transfers(&[create_transfer(1, 0, 201, 9)], Wait::Saved);

    rewind_shard(&mut cluster, 1, backup);
    check_recovery(&mut cluster, 1, 0);
    assert_eq!(cluster.get_balance(201), 9);
}

#[test]
fn a_rewind_past_an_earlier_resume_halts_the_pair_again() {
    for (rewound_shard, adjustment) in [(0, 31), (1, -31)] {
        let mut cluster = Cluster::new(2, 100);
        cluster.run_blocks(2);
        let backup = cluster.shards[rewound_shard as usize].clone();
        send_transfer(&mut cluster, 1, 30);
        rewind_shard(&mut cluster, rewound_shard, backup.clone());
        cluster.run_blocks(4);
        cluster.execute(0, LedgerOperation::ResumePair { peer: 1 });
        send_transfer(&mut cluster, 2, 1);

        rewind_shard(&mut cluster, rewound_shard, backup);
        check_recovery(&mut cluster, 0, adjustment);
    }
}

#[test]
fn a_failover_before_the_rewind_is_detected_loses_no_receipt() {
    let mut cluster = Cluster::new(2, 100);
    cluster.run_blocks(2);
    let mut backup = cluster.shards[0].clone();
    send_transfer(&mut cluster, 1, 30);

    cluster.network.blocked.extend([(0, 1), (1, 0)]);
    backup.ledger.mark_recovered();
    rewind_shard(&mut cluster, 0, backup);
    cluster.execute_transfers(&[create_transfer(2, 0, 1, 700)], Wait::Saved);
    cluster.start_leader(0);
    cluster.network.blocked.clear();
    check_recovery(&mut cluster, 0, 30);
    assert_eq!(cluster.get_balance(1), BALANCE + 30 + 700 + 1);
}
