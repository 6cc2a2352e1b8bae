//! Only real demand sets a fee: no resend, no void bid, and no change of leader.

use std::collections::BTreeSet;
use std::ops::Range;

use bursa_ledger::RequestId;
use bursa_protocol::*;

use crate::assets::create_cluster;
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
    let mut cluster = create_cluster(2, QUOTA);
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

fn submit_daily_limit(cluster: &mut Cluster, account: AccountId, amount: Amount) {
    let limits = DebitLimits([Some(amount), None]);
    cluster.submit(0, LedgerOperation::SetLimits { account, version: 0, limits });
}

#[test]
fn amounts_that_exceed_a_spending_limit_together_set_no_price() {
    // The second limit lasts until the last auction of the bids.
    for allowed_count in [1, QUOTA * 3 / 2] {
        let results = run_auctions(|cluster| {
            submit_daily_limit(cluster, 2, 100 * allowed_count);
            run_flood(cluster, 1);
            let bids = create_bids(0..3 * QUOTA, 2, 1, HIGH_BID);
            vec![cluster.submit_transfers(&bids, Wait::Saved), submit_other_payers(cluster)]
        });
        assert_eq!(count_outcome(&results[0], "limit_exceeded") as u64, 3 * QUOTA - allowed_count);
        assert_fees(&[&results[0][..allowed_count as usize], &results[1]].concat(), FLOOD_BID);
    }
}

#[test]
fn bids_within_a_spending_limit_set_the_price_although_their_fees_exceed_it() {
    let results = run_auctions(|cluster| {
        submit_daily_limit(cluster, 2, 100 * 3 * QUOTA);
        run_flood(cluster, 1);
        vec![cluster.submit_transfers(&create_bids(0..3 * QUOTA, 2, 1, HIGH_BID), Wait::Saved)]
    });
    let is_charged = |result: &_| matches!(result, TransferResult::Saved { fee: HIGH_BID, .. });
    assert!(results[0].iter().any(is_charged), "{:?}", results[0]);
    assert_eq!(count_outcome(&results[0], "limit_exceeded"), 0);
}

#[test]
fn a_bid_that_wins_its_second_auction_sets_no_price() {
    let bids = create_bids(0..QUOTA * 3 / 2, 2, 1, HIGH_BID);
    let results = run_auctions(|cluster| vec![cluster.submit_transfers(&bids, Wait::Saved)]);
    assert_fees(&results[0], FLOOD_BID);
}

#[test]
fn a_bid_that_the_previous_auction_refused_too_enters_only_one_auction() {
    let mut cluster = create_cluster(2, QUOTA);
    run_flood(&mut cluster, 10);
    run_ticks(&mut cluster, 3);
    let bids = create_bids(0..QUOTA, 0, 1, FLOOD_BID - 1);
    let request = cluster.submit_transfers(&bids, Wait::Saved);
    run_flood(&mut cluster, 1);
    let results = Vec::from_iter(cluster.get_results(request).into_values());
    assert_eq!(count_outcome(&results, "fee_too_low") as u64, QUOTA, "{results:?}");
}

#[test]
fn bids_that_are_refused_before_the_auction_of_a_long_queue_set_the_price() {
    const LARGE_QUOTA: u64 = 1_100;
    let config = LedgerConfig { initial_balance: 1 << 40, ..create_config(2, LARGE_QUOTA) };
    let (mut cluster, mut requests) = (Cluster::with_options(config, Default::default()), vec![]);
    for tick in 0..16 * TICKS_PER_BLOCK {
        let bids = create_bids(tick * LARGE_QUOTA..(tick + 1) * LARGE_QUOTA, 0, 1, FLOOD_BID);
        requests.push(cluster.submit_transfers(&bids, Wait::Saved));
        cluster.run_tick();
    }
    let steady_requests = &requests[8 * TICKS_PER_BLOCK as usize..12 * TICKS_PER_BLOCK as usize];
    let results = steady_requests.iter().flat_map(|&request| cluster.wait_for_results(request));
    let saved = Vec::from_iter(results.filter(|result| result.get_status_name() == "saved"));
    assert!(saved.len() as u64 >= 3 * LARGE_QUOTA, "{} transfers are saved", saved.len());
    assert_fees(&saved, FLOOD_BID);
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
        assert_no_demand(|_| vec![LedgerOperation::Transfer { transfers, wait: Wait::Saved }]);
    }
}

/// Checks that the operations of `set_up`, for shard 0, do not congest shard 1.
#[track_caller]
fn assert_no_demand(set_up: impl FnOnce(&mut Cluster) -> Vec<LedgerOperation>) {
    // With so small a quota, each transfer waits for its grant.
    let mut cluster = create_cluster(64, 30);
    let operations = set_up(&mut cluster);
    cluster.run_blocks(2);
    run_ticks(&mut cluster, TICKS_PER_BLOCK - 3);
    for operation in operations {
        cluster.submit(0, operation);
    }
    run_ticks(&mut cluster, 7);
    let Response::Quote(quote) = cluster.execute(0, LedgerOperation::GetQuote { destination: 1 })
    else {
        panic!("shard 0 returned no quote");
    };
    assert_eq!((quote.fee, cluster.get_ledger(1).get_summary().base_fee), (0, 0));
}

#[test]
fn transfers_beyond_a_spending_limit_are_no_demand() {
    assert_no_demand(|cluster| {
        submit_daily_limit(cluster, 0, 100);
        let transfers = create_bids(0..800, 0, 1, HIGH_BID);
        vec![LedgerOperation::Transfer { transfers, wait: Wait::Saved }]
    });
}

#[test]
fn refunds_beyond_their_original_are_no_demand() {
    assert_no_demand(|cluster| {
        let original = create_transfer(ORIGINAL_ID, 1, 0, 100);
        cluster.execute_transfers(&[original], Wait::Credited);
        let transfers = create_bids(0..800, 0, 1, HIGH_BID);
        let details = TransferDetails { refund_of: Some(original.id), ..Default::default() };
        let details = vec![details; transfers.len()];
        vec![LedgerOperation::DetailedTransfer { transfers, details, wait: Wait::Saved }]
    });
}

#[test]
fn transactions_beyond_the_balance_or_the_limit_of_any_payer_are_no_demand() {
    for (payer_index, amount) in [(0, 100), (1, 100), (1, BALANCE * 2 / 3)] {
        println!("payer_index is {payer_index}, and amount is {amount}");
        assert_no_demand(|cluster| {
            let payers = create_group_payers(cluster);
            let payer = payers[payer_index];
            if amount == 100 {
                submit_daily_limit(cluster, payer, amount);
            }
            let postings = payers.map(|from| {
                TransactionPosting::new(from, 1, if from == payer { amount } else { 1 })
            });
            let create_row = |id| {
                let id = TransferId::from_u128(id);
                let row = DetailedTransfer::from_postings(id, &postings, HIGH_BID).unwrap();
                (row.transfer, row.details)
            };
            let (transfers, details) = (0..400).map(create_row).unzip();
            let transactions = LedgerOperation::from_rows(None, transfers, details, Wait::Saved);
            // Only waiting transfers raise a base fee above 0. These alone cause no congestion.
            let transfers = create_bids(0..60, 128, 1, HIGH_BID);
            vec![LedgerOperation::Transfer { transfers, wait: Wait::Saved }, transactions]
        });
    }
}

/// Returns two funded accounts of one group on shard 0.
fn create_group_payers(cluster: &mut Cluster) -> [AccountId; 2] {
    let accounts = ["first", "second"].map(|external_id| NewAccount {
        key: AccountKey { group: Some(AccountGroup::House(0)), external_id: external_id.into() },
        asset: FIRST_ASSET,
    });
    let operation = LedgerOperation::CreateGroupAccounts { accounts: accounts.into() };
    let Response::AccountsCreated(created) = cluster.execute(0, operation) else {
        panic!("shard 0 created no accounts");
    };
    let payers = [created[0].id, created[1].id];
    let shard_count = u64::from(cluster.config.shard_count);
    let deposits =
        [0, 1].map(|it| create_transfer(0, it * shard_count, payers[it as usize], BALANCE));
    cluster.execute_transfers(&deposits, Wait::Credited);
    payers
}

#[test]
fn the_base_fee_of_a_seal_that_never_commits_is_neither_charged_nor_quoted() {
    let mut has_base_fee = false;
    for stop_tick in 0..6 * TICKS_PER_BLOCK {
        let mut cluster = Cluster::new(3, QUOTA);
        cluster.commit_ticks = 3;
        let (mut committed_fees, mut requests) = (BTreeSet::from([0]), Vec::new());
        for tick in 0..stop_tick + TICKS_PER_BLOCK {
            if tick == stop_tick {
                cluster.stop_leader(1, false);
            }
            let ids = tick * QUOTA..(tick + 1) * QUOTA;
            cluster.submit_transfers(&create_bids(ids.clone(), 0, 1, FLOOD_BID), Wait::Saved);
            // Shard 2 sends only splits, so no auction raises its price above the base fee.
            let create_split = |id: u64| {
                let (id, legs) = (TransferId::from_u128(id.into()), vec![Leg { to: 1, amount: 1 }]);
                let split = DetailedTransfer::from_legs(id, 2, legs, FLOOD_BID).unwrap();
                (split.transfer, split.details)
            };
            let (transfers, details) = ids.map(create_split).unzip();
            let splits = LedgerOperation::from_rows(None, transfers, details, Wait::Saved);
            requests.push(cluster.submit(2, splits));
            // These keep entries of shard 1 in flight ahead of each seal.
            cluster.submit_transfers(&[create_transfer(tick, 1, 4, 1)], Wait::Saved);
            cluster.run_tick();
            committed_fees.insert(cluster.get_ledger(1).get_summary().base_fee);
        }
        for result in requests.into_iter().flat_map(|request| cluster.wait_for_results(request)) {
            if let TransferResult::Saved { fee, .. }
            | TransferResult::RetryLater { current_fee: fee, .. } = result
            {
                assert!(committed_fees.contains(&fee), "{result:?} with stop_tick {stop_tick}");
                has_base_fee |= fee > 0;
            }
        }
    }
    assert!(has_base_fee, "no result has a base fee");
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

/// The start after `FAULT_TICK`, and the length, in ticks.
const DESTINATION_STALLS: [(u64, u64); 5] = [(0, 17), (6, 21), (6, 29), (7, 20), (5, 43)];

/// Pauses the leader of shard 0 during `ticks`. It then seals before it reads the messages of that time.
fn stall_destination(ticks: Range<u64>) -> impl FnMut(&mut Cluster, u64) {
    let (mut paused, mut first_index) = (None, 0);
    move |cluster, tick| {
        if tick == ticks.start {
            println!("shard 0 stalls during {ticks:?}");
            paused = Some(cluster.shards[0].clone());
            cluster.stop_leader(0, false);
            cluster.network.blocked.extend((1..cluster.config.shard_count).map(|it| (it, 0)));
            first_index = cluster.network.sent.len();
        } else if tick == ticks.end {
            cluster.shards[0] = paused.take().unwrap();
        } else if tick == ticks.end + 1 {
            cluster.network.blocked.clear();
            for index in first_index..cluster.network.sent.len() {
                cluster.deliver_message(index);
            }
        }
    }
}

#[test]
fn a_stall_of_the_destination_causes_no_fee() {
    for (start, tick_count) in DESTINATION_STALLS {
        let mut inject_fault =
            stall_destination(FAULT_TICK + start..FAULT_TICK + start + tick_count);
        let (mut cluster, mut requests) = (Cluster::new(16, STEADY_QUOTA), Vec::new());
        for tick in 0..20 * TICKS_PER_BLOCK {
            inject_fault(&mut cluster, tick);
            // The sources take turns, so none notices the stall before it reports. The load is 0.9 quotas.
            if tick % 5 == 0 {
                let bids =
                    create_bids(450 * tick..450 * (tick + 1), 1 + tick / 5 % 15, 0, HIGH_BID);
                requests.push(cluster.submit_transfers(&bids, Wait::Saved));
            }
            cluster.run_tick();
        }
        for request in requests {
            let mut results = cluster.wait_for_results(request);
            // After the longest stall, some transfers time out while they wait for window.
            results.retain(|it| !matches!(it, TransferResult::RetryLater { current_fee: 0, .. }));
            assert_fees(&results, 0);
        }
    }
}

#[test]
fn a_stall_of_the_destination_charges_no_source_within_its_share() {
    for (start, tick_count) in DESTINATION_STALLS {
        let ticks = FAULT_TICK + start..FAULT_TICK + start + tick_count;
        assert_fees(&run_steady_load(35, 300, 0..0, stall_destination(ticks)), 0);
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
