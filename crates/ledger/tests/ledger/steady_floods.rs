//! Fees and priorities under a constant flood, for transfers and for splits.

use std::ops::Range;

use bursa_ledger::RequestId;
use bursa_protocol::*;

use crate::harness::*;

const QUOTA: u64 = 200;
const SHARD_COUNT: u64 = 16;
const HIGH_BID: Amount = 100;
/// The earlier blocks let the prices settle.
const MEASURED_BLOCKS: Range<u64> = 20..35;
const BLOCK_COUNT: u64 = 40;

/// Requests of one payer at a constant rate.
#[derive(Clone, Default)]
struct Stream {
    from: AccountId,
    /// A split has one leg for each.
    payees: Vec<AccountId>,
    is_split: bool,
    max_fee: Amount,
    count_per_block: u64,
    /// Replaces `count_per_block` in block 10.
    burst_count: Option<u64>,
}

fn create_transfer_stream(from: AccountId, to: AccountId, count: u64, max_fee: Amount) -> Stream {
    Stream { from, payees: vec![to], max_fee, count_per_block: count, ..Stream::default() }
}

fn create_split_stream(from: AccountId, to: &[AccountId], count: u64, max_fee: Amount) -> Stream {
    Stream { payees: to.into(), is_split: true, ..create_transfer_stream(from, 0, count, max_fee) }
}

fn submit_batch(cluster: &mut Cluster, stream: &Stream, ids: Range<u64>) -> RequestId {
    let &Stream { from, max_fee, .. } = stream;
    let create = |id| Transfer { max_fee, ..create_transfer(id, from, stream.payees[0], 1) };
    if !stream.is_split {
        return cluster.submit_transfers(&Vec::from_iter(ids.map(create)), Wait::Saved);
    }
    let create_split = |id| {
        let legs = stream.payees.iter().map(|&to| Leg { to, amount: 1 }).collect();
        let split = DetailedTransfer::from_legs(create(id).id, from, legs, max_fee).unwrap();
        (split.transfer, split.details)
    };
    let (transfers, details) = ids.map(create_split).unzip();
    let operation = LedgerOperation::DetailedTransfer { transfers, details, wait: Wait::Saved };
    cluster.submit(get_shard(from, SHARD_COUNT as u32), operation)
}

/// Returns each stream's results for `MEASURED_BLOCKS`, once for each of several ranges of a
/// block's ticks in which its requests arrive. Checks that shard 0 uses its quota.
fn run_streams(streams: &[Stream]) -> [Vec<Vec<TransferResult>>; 4] {
    run_streams_with(streams, 1, MEASURED_BLOCKS)
}

/// Like [`run_streams`], but each message takes a seeded random 1 to `delay_ticks_max` ticks, and the
/// results are those of `result_blocks`.
fn run_streams_with(
    streams: &[Stream],
    delay_ticks_max: u64,
    result_blocks: Range<u64>,
) -> [Vec<Vec<TransferResult>>; 4] {
    [0..2, 4..6, 3..8, 0..TICKS_PER_BLOCK].map(|active_ticks| {
        let mut cluster = Cluster::new(SHARD_COUNT as u32, QUOTA);
        cluster.network.delay_ticks_max = delay_ticks_max;
        cluster.run_blocks(10);
        let (mut requests, mut credit_counts) = (vec![Vec::new(); streams.len()], Vec::new());
        for tick in 0..BLOCK_COUNT * TICKS_PER_BLOCK {
            let (block, is_active) =
                (tick / TICKS_PER_BLOCK, active_ticks.contains(&(tick % TICKS_PER_BLOCK)));
            for (index, stream) in streams.iter().enumerate().filter(|_| is_active) {
                let count = stream.burst_count.filter(|_| block == 10);
                let count = count.unwrap_or(stream.count_per_block)
                    / (active_ticks.end - active_ticks.start);
                let first_id = (index as u64) << 32 | tick << 16;
                let request = submit_batch(&mut cluster, stream, first_id..first_id + count);
                requests[index].extend(result_blocks.contains(&block).then_some(request));
            }
            cluster.run_tick();
            if MEASURED_BLOCKS.contains(&block) {
                credit_counts.push(cluster.get_ledger(0).get_summary().credit_count);
            }
        }
        let credit_count = credit_counts[10 * TICKS_PER_BLOCK as usize] - credit_counts[0];
        assert!(credit_count >= 10 * QUOTA * 97 / 100, "10 blocks credited {credit_count}");
        Vec::from_iter(requests.into_iter().map(|requests| {
            requests.into_iter().flat_map(|request| cluster.wait_for_results(request)).collect()
        }))
    })
}

/// Checks that all requests of the last stream are saved without a fee.
#[track_caller]
fn assert_last_stream_is_free(streams: &[Stream]) {
    let is_free = |result: &&TransferResult| matches!(result, TransferResult::Saved { fee: 0, .. });
    let counts = run_streams(streams)
        .map(|results| results.last().unwrap().iter().filter(|result| !is_free(result)).count());
    assert_eq!(counts, [0; 4], "requests that were charged or refused, by active_ticks");
}

#[test]
fn high_bids_within_the_quota_pay_nothing_beside_a_flood_of_zero_bids() {
    assert_last_stream_is_free(&[
        create_transfer_stream(1, 0, 3 * QUOTA, 0),
        create_transfer_stream(1 + SHARD_COUNT, 0, QUOTA * 7 / 10, HIGH_BID),
    ]);
}

#[test]
fn a_source_within_its_share_is_free_again_after_a_burst() {
    for max_fee in [0, HIGH_BID] {
        let light_stream = create_transfer_stream(2, 0, QUOTA * 4 / 10, max_fee);
        assert_last_stream_is_free(&[
            create_transfer_stream(1, 0, 3 * QUOTA, 50),
            Stream { burst_count: Some(QUOTA * 3 / 2), ..light_stream },
        ]);
    }
}

#[test]
fn splits_that_one_destination_refuses_do_not_congest_another() {
    for (flood_bid, flood_count) in [(0, 100), (5, 100), (0, 0), (5, 0)] {
        let mut streams =
            Vec::from_iter((9..15).map(|from| create_transfer_stream(from, 0, 100, flood_bid)));
        for from in 3..9 {
            if flood_count > 0 {
                streams.push(create_transfer_stream(from, 0, flood_count, flood_bid));
            }
            streams.push(create_split_stream(from, &[0, 2], 100, 0));
        }
        streams.push(create_transfer_stream(15, 2, 70, HIGH_BID));
        println!("flood_bid is {flood_bid}, and flood_count is {flood_count}");
        assert_last_stream_is_free(&streams);
    }
}

#[test]
fn a_flood_of_splits_is_charged_and_uses_the_quota() {
    let streams = [
        create_split_stream(1, &[0, 2], 3 * QUOTA, 2 * HIGH_BID),
        create_transfer_stream(1 + SHARD_COUNT, 0, QUOTA, 5),
    ];
    for results in run_streams(&streams) {
        let is_free = |result: &_| matches!(result, TransferResult::Saved { fee: 0, .. });
        assert!(count_outcome(&results[0], "saved") > 0 && !results[0].iter().any(is_free));
    }
}

#[test]
fn splits_do_not_displace_transfers_with_higher_bids() {
    assert_last_stream_is_free(&[
        create_split_stream(1, &[0], 3 * QUOTA, 0),
        create_transfer_stream(1 + SHARD_COUNT, 0, QUOTA * 7 / 10, HIGH_BID),
    ]);
}

#[test]
fn underfunded_bids_do_not_displace_splits() {
    // The payer can fund `max_fee` on 99 transfers, which is half of the window.
    let max_fee = BALANCE / 100;
    assert_last_stream_is_free(&[
        create_transfer_stream(1, 0, 3 * QUOTA, max_fee),
        create_split_stream(1 + SHARD_COUNT, &[0], 10, max_fee * 9 / 10),
    ]);
}

#[test]
fn a_split_divides_its_bid_among_its_destinations() {
    assert_last_stream_is_free(&[
        create_split_stream(1, &[0, 2], 3 * QUOTA, HIGH_BID * 11 / 10),
        create_transfer_stream(1 + 2 * SHARD_COUNT, 2, QUOTA * 7 / 10, HIGH_BID),
        create_transfer_stream(1 + SHARD_COUNT, 0, QUOTA * 7 / 10, HIGH_BID),
    ]);
}

#[test]
fn a_wide_split_that_bids_the_fee_of_its_congested_destination_is_saved() {
    let streams = [
        create_transfer_stream(1, 0, 3 * QUOTA, HIGH_BID),
        create_split_stream(1 + SHARD_COUNT, &[0, 2, 3, 4, 5, 6], 10, HIGH_BID),
    ];
    for results in run_streams(&streams) {
        assert_eq!(count_outcome(&results[1], "saved"), results[1].len());
    }
}

#[test]
fn splits_with_equal_bids_take_turns_by_payer() {
    assert_last_stream_is_free(&[
        create_split_stream(1, &[0], 8 * QUOTA, 0),
        create_split_stream(1 + SHARD_COUNT, &[0], 10, 0),
    ]);
}

#[test]
fn a_payer_that_floods_a_congested_destination_with_splits_blocks_no_light_payer() {
    let streams = [
        create_split_stream(1, &[0; 4], 8 * QUOTA, 0),
        create_split_stream(1 + SHARD_COUNT, &[0], 10, 0),
    ];
    let counts = run_streams(&streams).map(|results| count_outcome(&results[1], "congested"));
    assert_eq!(counts, [0; 4], "splits of the second payer that were congested, by active_ticks");
}

/// Shard 1 floods shard 0, and shard 2 offers `light_count` per block. Returns how many high bids
/// from shard 1, which offers `QUOTA / 2` per block, paid `HIGH_BID`, by `active_ticks`.
fn count_fully_charged_bids(light_count: u64, delay_ticks_max: u64) -> [usize; 4] {
    let mut streams = vec![
        create_transfer_stream(1, 0, 3 * QUOTA, 0),
        create_transfer_stream(1 + SHARD_COUNT, 0, QUOTA / 2, HIGH_BID),
    ];
    streams.extend((light_count > 0).then(|| create_transfer_stream(2, 0, light_count, 0)));
    let is_charged = |result: &&_| matches!(result, TransferResult::Saved { fee: HIGH_BID, .. });
    run_streams_with(&streams, delay_ticks_max, MEASURED_BLOCKS)
        .map(|results| results[1].iter().filter(is_charged).count())
}

#[test]
fn high_bids_within_the_share_are_not_fully_charged_with_only_a_light_source_or_only_jitter() {
    assert_eq!(count_fully_charged_bids(70, 1), [0; 4], "light_count is 70, without jitter");
    assert_eq!(count_fully_charged_bids(0, 2), [0; 4], "light_count is 0, with jitter");
}

/// Jitter moves shard 2's measured round trip between 0 and 1 blocks, and so its request by 70.
/// Its grant then lowers that of shard 1, whose share is 130, below the 100 high bids.
#[test]
fn round_trip_jitter_of_a_light_source_does_not_raise_the_fee_of_a_flooding_source() {
    let counts = count_fully_charged_bids(70, 2);
    assert_eq!(counts, [0; 4], "high bids within the share that paid max_fee, by active_ticks");
}

#[test]
fn high_bids_and_splits_pay_no_bid_that_wins_at_the_start_of_a_flood_of_splits() {
    let streams = [
        create_split_stream(1, &[0], 3 * QUOTA, HIGH_BID / 2),
        create_transfer_stream(1 + SHARD_COUNT, 0, QUOTA * 9 / 10, HIGH_BID),
    ];
    for delay_ticks_max in [1, 3] {
        for results in run_streams_with(&streams, delay_ticks_max, 0..MEASURED_BLOCKS.end) {
            let get_fee = |result: &_| match result {
                TransferResult::Saved { fee, .. } => *fee,
                TransferResult::RetryLater { current_fee, .. } => *current_fee,
                _ => panic!("{result:?}"),
            };
            assert_eq!(count_outcome(&results[1], "saved"), results[1].len());
            let fee_max = results.iter().flatten().map(get_fee).max();
            assert!(fee_max < Some(HIGH_BID), "{fee_max:?} with delay_ticks_max {delay_ticks_max}");
        }
    }
}

#[test]
fn high_bids_within_the_quota_are_not_fully_charged_at_the_start_of_a_flood() {
    let streams = [
        create_transfer_stream(1, 0, 3 * QUOTA, 0),
        create_transfer_stream(1 + SHARD_COUNT, 0, QUOTA * 9 / 10, HIGH_BID),
    ];
    let is_charged = |result: &&_| matches!(result, TransferResult::Saved { fee: HIGH_BID, .. });
    let count_charged = |blocks| {
        run_streams_with(&streams, 1, blocks).map(|it| it[1].iter().filter(is_charged).count())
    };
    assert_eq!(count_charged(MEASURED_BLOCKS), [0; 4], "charged in the steady blocks");
    let counts = count_charged(0..MEASURED_BLOCKS.start);
    assert_eq!(counts, [0; 4], "high bids within the quota that paid max_fee at the start");
}
