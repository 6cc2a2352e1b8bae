//! Receipt exchange when messages are lost and leaders change.

use bursa_ledger::Limits;
use bursa_protocol::*;

use crate::harness::*;

fn create_transfers(ids: std::ops::Range<u64>, to: AccountId) -> Vec<Transfer> {
    ids.map(|id| create_transfer(id, 0, to, 1)).collect()
}

#[test]
fn an_uncongested_transfer_takes_three_entries_and_two_messages() {
    let mut cluster = Cluster::new(1024, 500_000);
    // New leaders first probe their peers, 16 per entry.
    cluster.run_blocks(8);
    cluster.network.sent.clear();
    let request = cluster.submit_transfers(&create_transfers(0..1, 1), Wait::Credited);
    // Each of the three entries is built in one tick and committed in the next.
    (0..6).for_each(|_| cluster.run_tick());
    assert!(cluster.is_finished(request));
    cluster.run_blocks(20);
    let sizes: Vec<_> = cluster.network.sent.iter().map(|message| message.2.len()).collect();
    assert!(sizes.len() == 2 && sizes.iter().all(|&size| size < 64), "{sizes:?}");
}

#[test]
fn a_failover_at_any_step_credits_each_receipt_once() {
    for (tick_count, shard, is_entry_committed) in (0..8).flat_map(|ticks| {
        [(ticks, 0, false), (ticks, 0, true), (ticks, 1, false), (ticks, 1, true)]
    }) {
        let mut cluster = Cluster::new(2, 100);
        let transfers = create_transfers(0..5, 1);
        cluster.submit_transfers(&transfers[..3], Wait::Saved);
        (0..tick_count).for_each(|_| cluster.run_tick());
        cluster.stop_leader(shard, is_entry_committed);
        cluster.start_leader(shard);

        let results = cluster.execute_transfers(&transfers, Wait::Credited);
        assert_eq!(count_outcome(&results, "credited"), 5);
        assert_eq!(cluster.get_balance(1), BALANCE + 5);
        // The acknowledgement is committed after the report.
        cluster.run_tick();
        cluster.assert_settled();
    }
}

#[test]
fn a_resend_whose_credit_stays_uncertain_ends_as_unknown() {
    let mut cluster = Cluster::new(2, 100);
    cluster.network.blocked.insert((1, 0));
    let transfers = create_transfers(0..2, 1);
    assert_eq!(count_outcome(&cluster.execute_transfers(&transfers[..1], Wait::Saved), "saved"), 1);
    cluster.stop_leader(0, true);
    cluster.start_leader(0);
    // The new leader knows what it has reported of its own transfer.
    let results = cluster.execute_transfers(&transfers, Wait::Saved);
    assert!(
        matches!(results[..], [TransferResult::Unknown { .. }, TransferResult::Saved { .. }]),
        "{results:?}"
    );
    cluster.network.blocked.clear();
    assert_eq!(
        count_outcome(&cluster.execute_transfers(&transfers, Wait::Credited), "credited"),
        2
    );
}

#[test]
fn lost_receipts_and_lost_acknowledgements_are_repeated() {
    for direction in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::new(2, 100);
        cluster.network.blocked.insert(direction);
        let request = cluster.submit_transfers(&create_transfers(0..3, 1), Wait::Credited);
        cluster.run_blocks(3);
        assert!(!cluster.is_finished(request));
        cluster.network.blocked.clear();
        cluster.run_blocks(2);
        assert!(cluster.is_finished(request));
        cluster.assert_settled();
    }
}

#[test]
fn replaying_every_old_message_changes_nothing() {
    let mut cluster = Cluster::new(2, 4);
    for round in 0..4 {
        cluster
            .execute_transfers(&create_transfers(10 * round..10 * round + 10, 1), Wait::Credited);
        cluster.start_leader(round as ShardId % 2);
    }
    for index in (0..cluster.network.sent.len()).rev() {
        cluster.deliver_message(index);
        cluster.run_tick();
    }
    assert_eq!(cluster.get_balance(1), BALANCE + 40);
    cluster.assert_settled();
}

#[test]
fn a_source_without_a_leader_still_delivers() {
    let mut cluster = Cluster::new(2, 100);
    cluster.submit_transfers(&create_transfers(0..3, 1), Wait::Saved);
    cluster.run_tick();
    cluster.stop_leader(0, true);
    cluster.run_blocks(5);
    assert_eq!(cluster.get_balance(1), BALANCE + 3);
}

#[test]
fn a_dead_destination_costs_one_window_and_affects_no_other_pair() {
    let mut cluster = Cluster::new(3, 100);
    cluster.stop_leader(1, false);
    let base_window = Limits::new(&cluster.config).base_window as usize;
    let request = cluster.submit_transfers(&create_transfers(0..500, 1), Wait::Credited);
    let others = cluster.execute_transfers(&create_transfers(500..550, 2), Wait::Credited);
    assert_eq!(count_outcome(&others, "credited"), 50);

    let results = cluster.wait_for_results(request);
    assert_eq!(count_outcome(&results, "saved"), base_window);
    assert_eq!(count_outcome(&results, "destination_unavailable"), 500 - base_window);
    cluster.start_leader(1);
    let audit = cluster.run_audit(1);
    assert!(audit.is_ok(), "{audit:?}");
    cluster.run_blocks(3);
    cluster.assert_settled();
}

#[test]
fn a_destination_failover_at_peak_load_causes_no_fee_or_refusal() {
    const QUOTA: u64 = 5_000;
    let mut cluster = Cluster::new(16, QUOTA);
    let mut requests = Vec::new();
    for tick in 0..30 * TICKS_PER_BLOCK {
        match tick {
            100 => cluster.stop_leader(0, false),
            150 => cluster.start_leader(0),
            _ => {}
        }
        // 15 sources offer 60% of the quota.
        for from in 1..16 {
            let transfers: Vec<_> =
                (0..20).map(|id| create_transfer(20 * tick + id, from, 0, 1)).collect();
            requests.push(cluster.submit_transfers(&transfers, Wait::Credited));
        }
        cluster.run_tick();
    }
    for request in requests {
        assert_eq!(count_outcome(&cluster.wait_for_results(request), "credited"), 20);
    }
    assert_eq!(cluster.run_audit(1).fees, 0);
}
