//! Only real demand sets a fee: no resend, no void bid, and no change of leader.

use std::ops::Range;

use bursa_ledger::RequestId;
use bursa_protocol::*;

use crate::harness::*;

const QUOTA: u64 = 20;
const FLOOD_BID: Amount = 45;
/// Account 1 has paid 100 to account 2 under this id.
const ORIGINAL_ID: u64 = 1;
const HIGH_BID: Amount = 9_000;

fn create_bids(ids: Range<u64>, from: AccountId, to: AccountId, max_fee: Amount) -> Vec<Transfer> {
    ids.map(|id| Transfer { max_fee, ..create_transfer(id, from, to, 100) }).collect()
}

fn run_ticks(cluster: &mut Cluster, tick_count: u64) {
    (0..tick_count).for_each(|_| cluster.run_tick());
}

/// Floods shard 1 from account 0 for `block_count` blocks.
fn run_flood(cluster: &mut Cluster, block_count: u64) {
    for _ in 0..block_count * TICKS_PER_BLOCK {
        let first_id = 1000 * cluster.get_time().monotonic.as_millis() as u64;
        cluster.submit_transfers(
            &create_bids(first_id..first_id + 2 * QUOTA, 0, 1, FLOOD_BID),
            Wait::Saved,
        );
        cluster.run_tick();
    }
}

/// Calls `submit` early in a block of a flood, and returns the results of its requests.
fn run_auctions(submit: impl FnOnce(&mut Cluster) -> Vec<RequestId>) -> Vec<Vec<TransferResult>> {
    let mut cluster = Cluster::new(2, QUOTA);
    cluster.execute_transfers(&[create_transfer(ORIGINAL_ID, 1, 2, 100)], Wait::Credited);
    run_flood(&mut cluster, 10);
    let requests = submit(&mut cluster);
    run_flood(&mut cluster, 10);
    requests.into_iter().map(|request| cluster.wait_for_results(request)).collect()
}

#[track_caller]
fn assert_fees(results: &[TransferResult], expected_fee: Amount) {
    let is_expected = |result: &TransferResult| match *result {
        TransferResult::Saved { fee, .. } | TransferResult::Credited { fee, .. } => {
            fee == expected_fee
        }
        _ => false,
    };
    let unexpected = Vec::from_iter(results.iter().filter(|result| !is_expected(result)));
    assert!(
        unexpected.is_empty(),
        "{} results lack the fee {expected_fee}: {:?}",
        unexpected.len(),
        unexpected[0]
    );
}

fn submit_other_payers(cluster: &mut Cluster) -> RequestId {
    let bids = Vec::from_iter((2..7).flat_map(|index| create_bids(0..1, 2 * index, 1, 10_000)));
    cluster.submit_transfers(&bids, Wait::Saved)
}

#[test]
fn a_resend_does_not_bid_against_its_transfer() {
    let bids = create_bids(0..QUOTA * 3 / 4, 2, 1, HIGH_BID);
    let results = run_auctions(|cluster| {
        [(); 3].map(|()| cluster.submit_transfers(&bids, Wait::Saved)).into()
    });
    assert_fees(&results.concat(), FLOOD_BID);
}

#[test]
fn a_cancelled_bid_sets_no_price() {
    let results = run_auctions(|cluster| {
        let bids = create_bids(0..3 * QUOTA, 2, 1, HIGH_BID);
        let request = cluster.submit_transfers(&bids, Wait::Saved);
        cluster.run_tick();
        for bid in bids {
            cluster.submit(0, LedgerOperation::Cancel { from: 2, id: bid.id });
        }
        vec![request, submit_other_payers(cluster)]
    });
    assert_eq!(count_outcome(&results[0], "cancelled") as u64, 3 * QUOTA);
    assert_fees(&results[1], FLOOD_BID);
}

#[test]
fn bids_that_their_payer_cannot_fund_together_set_no_price() {
    let results = run_auctions(|cluster| {
        cluster.submit_transfers(&[create_transfer(999, 2, 98, BALANCE - HIGH_BID)], Wait::Saved);
        let bids = create_bids(0..3 * QUOTA, 2, 1, HIGH_BID);
        vec![cluster.submit_transfers(&bids, Wait::Saved), submit_other_payers(cluster)]
    });
    assert_fees(&results.concat(), FLOOD_BID);
}

#[test]
fn amounts_that_their_payer_cannot_fund_together_set_no_price() {
    let results = run_auctions(|cluster| {
        let mut bids = create_bids(0..3 * QUOTA, 2, 1, HIGH_BID);
        bids.iter_mut().for_each(|bid| bid.amount = BALANCE * 2 / 3);
        vec![cluster.submit_transfers(&bids, Wait::Saved), submit_other_payers(cluster)]
    });
    assert_eq!(count_outcome(&results[0], "insufficient_funds") as u64, 3 * QUOTA - 1);
    assert_fees(&[&results[0][..1], &results[1]].concat(), FLOOD_BID);
}

#[test]
fn refunds_that_exceed_their_original_together_set_no_price() {
    let results = run_auctions(|cluster| {
        let transfers = create_bids(0..3 * QUOTA, 2, 1, HIGH_BID);
        let refund_of = Some(create_transfer(ORIGINAL_ID, 1, 2, 100).id);
        let details = vec![TransferDetails { refund_of, ..Default::default() }; transfers.len()];
        let operation = LedgerOperation::DetailedTransfer { transfers, details, wait: Wait::Saved };
        vec![cluster.submit(0, operation)]
    });
    assert_eq!(count_outcome(&results[0], "refund_exceeds_original") as u64, 3 * QUOTA - 1);
    assert_fees(&results[0][..1], FLOOD_BID);
}

#[test]
fn each_capture_bids_the_funds_that_it_releases() {
    const HOLD_COUNT: u64 = 10;
    let results = run_auctions(|cluster| {
        let create_rows = |amount, max_fee| {
            let create_row = |id| Transfer { max_fee, ..create_transfer(id, 4, 1, amount) };
            Vec::from_iter((0..HOLD_COUNT).map(create_row))
        };
        let (held_amount, wait) = (BALANCE / HOLD_COUNT, Wait::Saved);
        // A hold's `max_fee` is its lifetime.
        let rows = create_rows(held_amount, 3_600_000);
        let holds =
            cluster.submit(0, LedgerOperation::Hold { action: HoldAction::Create, rows, wait });
        run_flood(cluster, 2);
        cluster.wait_for_results(holds);
        let rows = create_rows(held_amount - FLOOD_BID - 1, HIGH_BID);
        vec![cluster.submit(0, LedgerOperation::Hold { action: HoldAction::Capture, rows, wait })]
    });
    assert_fees(&results[0], FLOOD_BID);
}

#[test]
fn a_loser_whose_balance_limits_its_bid_gets_fee_too_low() {
    let transfer =
        Transfer { max_fee: HIGH_BID, ..create_transfer(1, 2, 1, BALANCE + 100 - (FLOOD_BID - 1)) };
    let results = run_auctions(|cluster| vec![cluster.submit_transfers(&[transfer], Wait::Saved)]);
    assert_eq!(get_outcomes(&results[0]), ["fee_too_low"]);
}

#[test]
fn resends_and_unfunded_transfers_are_no_demand() {
    let bids = create_bids(0..40, 0, 1, HIGH_BID);
    let mut unfunded = create_bids(0..800, 0, 1, HIGH_BID);
    unfunded.iter_mut().for_each(|bid| bid.amount = BALANCE * 2 / 3);
    for transfers in [bids.repeat(20), unfunded] {
        // With so small a quota, each transfer waits for its grant.
        let mut cluster = Cluster::new(64, 30);
        cluster.run_blocks(2);
        run_ticks(&mut cluster, TICKS_PER_BLOCK - 3);
        cluster.submit_transfers(&transfers, Wait::Saved);
        run_ticks(&mut cluster, 7);
        let Response::Quote(quote) =
            cluster.execute(0, LedgerOperation::GetQuote { destination: 1 })
        else {
            panic!("shard 0 returned no quote");
        };
        assert_eq!((quote.fee, cluster.get_ledger(1).get_summary().base_fee), (0, 0));
    }
}

const STEADY_QUOTA: u64 = 1_000;
const FAULT_TICK: u64 = 10 * TICKS_PER_BLOCK + 4;

/// Shard 2 sends `count_per_tick` to shard 0, and shard 1 `flood_count_per_tick`. Shard 2's clients
/// hold their requests during `held_ticks`. Returns its results.
fn run_steady_load(
    count_per_tick: u64,
    flood_count_per_tick: u64,
    held_ticks: Range<u64>,
    mut inject_fault: impl FnMut(&mut Cluster, u64),
) -> Vec<TransferResult> {
    let config = LedgerConfig { initial_balance: 1 << 40, ..create_config(16, STEADY_QUOTA) };
    let mut cluster = Cluster::with_options(config, Default::default());
    let (mut requests, mut next_id) = (Vec::new(), 0);
    for tick in 0..30 * TICKS_PER_BLOCK {
        inject_fault(&mut cluster, tick);
        if flood_count_per_tick > 0 {
            let ids = tick * flood_count_per_tick..(tick + 1) * flood_count_per_tick;
            cluster.submit_transfers(&create_bids(ids, 1, 0, FLOOD_BID), Wait::Saved);
        }
        if !held_ticks.contains(&tick) {
            let ids = next_id..(tick + 1) * count_per_tick;
            next_id = ids.end;
            requests.push(cluster.submit_transfers(&create_bids(ids, 2, 0, HIGH_BID), Wait::Saved));
        }
        cluster.run_tick();
    }
    // Those that the stopped leader had taken get no answer.
    cluster.run_blocks(10);
    requests.into_iter().flat_map(|request| cluster.get_results(request).into_values()).collect()
}

/// Replaces the leader of `shard`, which has none during `ticks`.
fn fail_over(shard: ShardId, ticks: Range<u64>) -> impl FnMut(&mut Cluster, u64) {
    move |cluster, tick| {
        if tick == ticks.start {
            cluster.stop_leader(shard, false);
        }
        if tick == ticks.end {
            cluster.start_leader(shard);
        }
    }
}

/// A load of 0.8 quotas, and one of half its share beside a flood.
const STEADY_LOADS: [(u64, u64); 2] = [(80, 0), (25, 300)];

#[test]
fn catching_up_after_a_failover_of_the_source_is_free() {
    for (count, flood_count) in STEADY_LOADS {
        for tick_count in [15, 23, 40] {
            let ticks = FAULT_TICK..FAULT_TICK + tick_count;
            assert_fees(
                &run_steady_load(count, flood_count, ticks.clone(), fail_over(2, ticks)),
                0,
            );
        }
    }
}

#[test]
fn catching_up_after_a_stall_of_the_source_is_free() {
    for (count, flood_count) in STEADY_LOADS {
        let (ticks, mut paused) = (FAULT_TICK..FAULT_TICK + 35, None);
        let results = run_steady_load(count, flood_count, ticks.clone(), |cluster, tick| {
            if tick == ticks.start {
                paused = Some(cluster.shards[2].clone());
                cluster.stop_leader(2, false);
            } else if tick == ticks.end {
                cluster.shards[2] = paused.take().unwrap();
            }
        });
        assert_fees(&results, 0);
    }
}

#[test]
fn a_change_of_the_destinations_leader_charges_no_source_within_its_share() {
    for (count, flood_count) in STEADY_LOADS {
        for (start, tick_count) in [(0, 0), (3, 0), (7, 0), (0, 15), (3, 23)] {
            let ticks = FAULT_TICK + start..FAULT_TICK + start + tick_count;
            assert_fees(&run_steady_load(count, flood_count, 0..0, fail_over(0, ticks)), 0);
        }
    }
}

/// Offers of shard 2 that wait for an answer of shard 0 before they count as demand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LateOffer {
    Refund,
    TransferToNewPayee,
    SplitToNewPayee,
}

/// Shard 2 sends `count_per_tick` to shard 0, which has no leader during `outage_ticks`.
fn run_late_offers(
    kind: LateOffer,
    count_per_tick: u64,
    outage_ticks: Range<u64>,
) -> Vec<TransferResult> {
    let config = LedgerConfig { initial_balance: 1 << 40, ..create_config(3, 200) };
    let mut cluster = Cluster::with_options(config, Default::default());
    let tick_count = FAULT_TICK + 8 * TICKS_PER_BLOCK;
    let originals = Vec::from_iter((0..tick_count).map(|id| create_transfer(id, 0, 2, 1 << 20)));
    cluster.execute_transfers(&originals, Wait::Credited);
    let (mut inject_fault, mut requests) = (fail_over(0, outage_ticks.clone()), Vec::new());
    for tick in 0..tick_count {
        let mut original = originals[tick as usize];
        if kind != LateOffer::Refund && tick == outage_ticks.start {
            // Shard 2 must not hear of the new account before the outage.
            cluster.network.blocked.insert((0, 2));
            let mut keys = (0..).map(|index| format!("payee-{index}"));
            let external_ids = Vec::from_iter(keys.find(|key| get_external_id_shard(key, 3) == 0));
            cluster.execute(0, LedgerOperation::CreateAccounts { external_ids });
        }
        cluster.network.blocked.clear();
        inject_fault(&mut cluster, tick);
        if kind != LateOffer::Refund && tick >= outage_ticks.start {
            original.from = config.account_count;
        }
        let ids = tick * count_per_tick..(tick + 1) * count_per_tick;
        let transfers = create_bids(ids, 2, original.from, HIGH_BID);
        let mut details = TransferDetails::default();
        match kind {
            LateOffer::Refund => details.refund_of = Some(original.id),
            LateOffer::SplitToNewPayee => {
                details.legs = vec![Leg { to: original.from, amount: 100 }]
            }
            LateOffer::TransferToNewPayee => {}
        }
        let details = vec![details; transfers.len()];
        let operation = LedgerOperation::DetailedTransfer { transfers, details, wait: Wait::Saved };
        requests.push(cluster.submit(2, operation));
        cluster.run_tick();
    }
    requests.into_iter().flat_map(|request| cluster.wait_for_results(request)).collect()
}

fn assert_failovers_are_free(kind: LateOffer) {
    for (start, tick_count) in [(0, 15), (3, 23), (7, 30), (0, 36)] {
        let ticks = FAULT_TICK + start..FAULT_TICK + start + tick_count;
        assert_fees(&run_late_offers(kind, 16, ticks), 0);
    }
}

#[test]
fn refunds_that_waited_for_a_failover_of_their_destination_are_free() {
    assert_failovers_are_free(LateOffer::Refund);
}

#[test]
fn transfers_to_a_new_payee_that_waited_for_a_failover_are_free() {
    assert_failovers_are_free(LateOffer::TransferToNewPayee);
}

#[test]
fn splits_to_a_new_payee_that_waited_for_a_failover_are_free() {
    assert_failovers_are_free(LateOffer::SplitToNewPayee);
}

#[test]
fn a_flood_of_refunds_pays_fees() {
    let results = run_late_offers(LateOffer::Refund, 30, 1000..1000);
    let is_charged = |result: &_| matches!(result, TransferResult::Saved { fee: 1.., .. });
    assert!(results.iter().any(is_charged));
}

#[test]
fn reports_that_a_stalled_link_delivers_together_cause_no_fee() {
    let mut first_index = 0;
    let results = run_steady_load(80, 0, 0..0, |cluster, tick| {
        if tick == FAULT_TICK {
            cluster.network.blocked.insert((2, 0));
            first_index = cluster.network.sent.len();
        } else if tick == FAULT_TICK + 35 {
            cluster.network.blocked.clear();
            (first_index..cluster.network.sent.len())
                .for_each(|index| cluster.deliver_message(index));
        }
    });
    assert_fees(&results, 0);
}

#[test]
fn a_new_destination_leader_counts_no_old_offers() {
    let mut cluster = Cluster::new(16, STEADY_QUOTA);
    for source in 1..12 {
        cluster.execute_transfers(&create_bids(0..600, source, 0, HIGH_BID), Wait::Credited);
        cluster.run_blocks(2);
    }
    cluster.run_blocks(10);
    cluster.start_leader(0);
    run_ticks(&mut cluster, TICKS_PER_BLOCK + 3);
    assert_fees(
        &cluster.execute_transfers(&create_bids(600..1200, 1, 0, HIGH_BID), Wait::Saved),
        0,
    );
}

#[test]
fn a_destination_that_has_long_been_silent_gets_no_further_debit() {
    let mut cluster = Cluster::new(2, QUOTA);
    cluster.stop_leader(1, false);
    assert_fees(&cluster.execute_transfers(&create_bids(0..1, 0, 1, 0), Wait::Saved), 0);
    cluster.run_blocks(8);
    let legs = [1, 3].map(|to| Leg { to, amount: 1 }).into();
    let split = DetailedTransfer::from_legs(TransferId::from_u128(1), 0, legs, 0).unwrap();
    let (transfers, details) = (vec![split.transfer], vec![split.details]);
    let request = cluster
        .submit(0, LedgerOperation::DetailedTransfer { transfers, details, wait: Wait::Saved });
    let mut results = cluster.wait_for_results(request);
    results.extend(cluster.execute_transfers(&create_bids(1..2, 0, 1, 0), Wait::Saved));
    assert_eq!(get_outcomes(&results), ["destination_unavailable"; 2]);

    cluster.start_leader(1);
    cluster.run_blocks(1);
    assert_fees(&cluster.execute_transfers(&create_bids(1..2, 0, 1, 0), Wait::Saved), 0);
}

#[test]
fn quotes_that_wait_for_a_dead_shard_displace_no_other_operation() {
    let mut cluster = Cluster::new(3, QUOTA);
    cluster.stop_leader(1, false);
    let first = cluster.submit(0, LedgerOperation::GetQuote { destination: 1 });
    for _ in 1..1 << 16 {
        cluster.submit(0, LedgerOperation::GetQuote { destination: 1 });
    }
    run_ticks(&mut cluster, 3);
    for request in
        [(); 10].map(|()| cluster.submit(0, LedgerOperation::GetQuote { destination: 2 }))
    {
        assert!(matches!(cluster.wait_for_request(request), Response::Quote(_)));
    }
    let error = RequestError::Unavailable("shard 1 did not answer shard 0 in time".into());
    assert_eq!(cluster.wait_for_request(first), Response::Failed(error));
}
