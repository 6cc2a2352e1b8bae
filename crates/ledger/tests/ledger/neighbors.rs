//! Which transfers of a flooding source are exempt from its auction.

use std::ops::Range;

use bursa_protocol::*;
use rand::prelude::*;

use crate::harness::*;

/// Shard 0 is the only source, so this is also its window.
const QUOTA: u64 = 200;
const ACCOUNTS_PER_SHARD: u64 = 100_000;
const FLOOD_BID: Amount = 45;
const FLOOD_COUNT_PER_TICK: u64 = 4 * QUOTA / TICKS_PER_BLOCK;
/// The earlier blocks let the price settle.
const MEASURED_BLOCKS: Range<u64> = 10..40;
const MEASURED_WINDOW: u64 = QUOTA * (MEASURED_BLOCKS.end - MEASURED_BLOCKS.start);

/// Draws the indexes of a payer on shard 0 and of a payee on shard 1, for a transfer of a block.
type DrawAccounts<'a> = &'a dyn Fn(&mut StdRng, u64) -> (u64, u64);

#[derive(Clone, Copy)]
struct Stream<'a> {
    draw_accounts: DrawAccounts<'a>,
    count_per_tick: u64,
    max_fee: Amount,
    is_split: bool,
}

/// The results of one stream in `MEASURED_BLOCKS`.
#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    free: u64,
    charged: u64,
    refused: u64,
}

fn draw_ordinary_index(random: &mut StdRng) -> u64 {
    random.random_range(1000..ACCOUNTS_PER_SHARD)
}

fn draw_ordinary_accounts(random: &mut StdRng, _block: u64) -> (u64, u64) {
    (draw_ordinary_index(random), draw_ordinary_index(random))
}

fn draw_hot_payee(random: &mut StdRng, _block: u64) -> (u64, u64) {
    (draw_ordinary_index(random), 0)
}

fn draw_hot_payer(random: &mut StdRng, _block: u64) -> (u64, u64) {
    (0, draw_ordinary_index(random))
}

fn create_flood(draw_accounts: DrawAccounts) -> Stream {
    let count_per_tick = FLOOD_COUNT_PER_TICK;
    Stream { draw_accounts, count_per_tick, max_fee: FLOOD_BID, is_split: false }
}

/// A fifth of the window, without a bid.
const NEIGHBORS: Stream = Stream {
    draw_accounts: &draw_ordinary_accounts,
    count_per_tick: QUOTA / 5 / TICKS_PER_BLOCK,
    max_fee: 0,
    is_split: false,
};

/// Returns the counts of each stream. Checks that shard 1 uses its quota, and that every fee is the
/// flood's bid.
fn run_streams<const N: usize>(streams: [Stream; N]) -> [Counts; N] {
    let config = LedgerConfig {
        account_count: 2 * ACCOUNTS_PER_SHARD,
        initial_balance: 1 << 40,
        ..create_config(2, QUOTA)
    };
    let mut cluster = Cluster::with_options(config, Default::default());
    let (mut random, mut ids) = (StdRng::seed_from_u64(1), 0..);
    let (mut requests, mut credit_counts) = (Vec::new(), Vec::new());
    for block in 0..MEASURED_BLOCKS.end + 2 {
        credit_counts.push(cluster.get_ledger(1).get_summary().credit_count);
        for _ in 0..TICKS_PER_BLOCK {
            for (index, stream) in streams.iter().enumerate() {
                let create_detailed = |id| {
                    let (payer_index, payee_index) = (stream.draw_accounts)(&mut random, block);
                    let transfer = create_transfer(id, 2 * payer_index, 2 * payee_index + 1, 1);
                    let legs = Vec::from_iter(
                        stream.is_split.then_some(Leg { to: transfer.to, amount: transfer.amount }),
                    );
                    let details = TransferDetails { legs, ..Default::default() };
                    (Transfer { max_fee: stream.max_fee, ..transfer }, details)
                };
                let (transfers, details) =
                    ids.by_ref().take(stream.count_per_tick as usize).map(create_detailed).unzip();
                let operation =
                    LedgerOperation::DetailedTransfer { transfers, details, wait: Wait::Saved };
                let request = cluster.submit(0, operation);
                requests.extend(MEASURED_BLOCKS.contains(&block).then_some((index, request)));
            }
            cluster.run_tick();
        }
    }
    let credit_count =
        credit_counts[MEASURED_BLOCKS.end as usize] - credit_counts[MEASURED_BLOCKS.start as usize];
    assert!(credit_count >= MEASURED_WINDOW * 97 / 100, "credit_count is {credit_count}");

    let mut counts = [Counts::default(); N];
    for (index, request) in requests {
        for result in cluster.wait_for_results(request) {
            match result {
                TransferResult::Saved { fee: 0, .. } => counts[index].free += 1,
                TransferResult::Saved { fee, .. }
                    if fee == FLOOD_BID || streams[index].is_split =>
                {
                    counts[index].charged += 1
                }
                TransferResult::RetryLater { .. } => counts[index].refused += 1,
                result => panic!("stream {index} has the result {result:?}"),
            }
        }
    }
    println!("{counts:?}");
    counts
}

#[track_caller]
fn assert_free(counts: Counts) {
    assert_eq!((counts.charged, counts.refused), (0, 0), "{counts:?}");
}

#[test]
fn a_hot_payee_or_payer_pays_and_its_neighbors_do_not() {
    let floods: [DrawAccounts; 2] = [&draw_hot_payee, &draw_hot_payer];
    for draw_accounts in floods {
        let [flood, neighbors] = run_streams([create_flood(draw_accounts), NEIGHBORS]);
        assert_eq!(flood.free, 0);
        assert_free(neighbors);
    }
}

#[test]
fn neighbors_are_free_beside_a_hot_payee_and_a_hot_payer_at_once() {
    let [payee_flood, payer_flood, neighbors] =
        run_streams([create_flood(&draw_hot_payee), create_flood(&draw_hot_payer), NEIGHBORS]);
    assert_eq!((payee_flood.free, payer_flood.free), (0, 0));
    assert_free(neighbors);
}

#[test]
fn a_flooding_payer_pays_other_payees_for_free() {
    let [flood, neighbors] = run_streams([
        create_flood(&|_, _| (0, 0)),
        Stream { draw_accounts: &draw_hot_payer, ..NEIGHBORS },
    ]);
    assert_eq!(flood.free, 0);
    assert_free(neighbors);
}

#[test]
fn light_payers_are_free_unless_their_payee_takes_most_offers() {
    for payee_count in [1, 10] {
        let draw_payee = |random: &mut StdRng| random.random_range(0..payee_count);
        let [flood, light] = run_streams([
            create_flood(&|random, _| (random.random_range(0..20), draw_payee(random))),
            Stream {
                draw_accounts: &|random, _| (draw_ordinary_index(random), draw_payee(random)),
                ..NEIGHBORS
            },
        ]);
        assert_eq!(flood.free, 0);
        match payee_count {
            1 => assert_eq!((light.free, light.charged), (0, 0)),
            _ => assert_free(light),
        }
    }
}

#[test]
fn a_second_busy_payee_does_not_take_the_exemptions_of_the_neighbors() {
    let draw_second_payee = |random: &mut StdRng, _| (draw_ordinary_index(random), 1);
    let [_, second, neighbors] = run_streams([
        Stream { count_per_tick: 8 * FLOOD_COUNT_PER_TICK, ..create_flood(&draw_hot_payee) },
        Stream { count_per_tick: QUOTA / TICKS_PER_BLOCK, ..create_flood(&draw_second_payee) },
        NEIGHBORS,
    ]);
    assert_eq!(second.free, 0);
    assert_free(neighbors);
}

#[test]
fn neighbors_are_free_beside_a_flood_of_splits() {
    let [_, neighbors] =
        run_streams([Stream { is_split: true, ..create_flood(&draw_hot_payee) }, NEIGHBORS]);
    assert_free(neighbors);
}

/// Each new payee is light for its first offers.
#[test]
fn a_flood_that_moves_between_payees_pays_for_most_of_the_window() {
    for interval_blocks in [1, 2, 5, 15] {
        let [flood, neighbors] = run_streams([
            create_flood(&|random, block| (draw_ordinary_index(random), block / interval_blocks)),
            NEIGHBORS,
        ]);
        assert!(flood.free <= MEASURED_WINDOW / 5, "{flood:?}");
        assert_free(neighbors);
    }
}

#[test]
fn a_flood_that_is_spread_over_any_number_of_payees_pays() {
    for payee_count in [3, 30, 100, 300, 1_000, 3_000, ACCOUNTS_PER_SHARD] {
        let [flood] = run_streams([create_flood(&|random, _| {
            (draw_ordinary_index(random), random.random_range(0..payee_count))
        })]);
        assert!(flood.free <= MEASURED_WINDOW / 1000, "{flood:?} for {payee_count} payees");
    }
}

/// The decoy is refused, so it costs nothing, and it makes the spread flood light.
#[test]
fn a_flood_behind_a_decoy_gets_at_most_half_of_the_window_for_free() {
    let [_, flood] = run_streams([
        Stream {
            count_per_tick: 2 * FLOOD_COUNT_PER_TICK,
            max_fee: 0,
            ..create_flood(&draw_hot_payee)
        },
        create_flood(&draw_ordinary_accounts),
    ]);
    assert!(flood.free <= MEASURED_WINDOW * 51 / 100, "{flood:?}");
    assert!(flood.charged >= MEASURED_WINDOW * 49 / 100, "{flood:?}");
}
