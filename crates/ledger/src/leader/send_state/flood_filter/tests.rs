use bursa_protocol::LedgerConfig;

use super::*;

const WINDOW: u64 = 100;

fn create_filter() -> FloodFilter {
    let config = LedgerConfig { receipt_quota: WINDOW, ..LedgerConfig::new(2, 500) };
    FloodFilter::new(&Ledger::new(config, 0), 0)
}

/// Offers four windows from distinct payers to `payee`, and seals the block.
fn run_flood_block(filter: &mut FloodFilter, block: u64, payee: AccountId) {
    for payer in 4 * WINDOW * block..4 * WINDOW * (block + 1) {
        filter.count_offer(payer, payee);
    }
    assert!(filter.seal_block(WINDOW * (block + 1)));
}

#[test]
fn a_payee_is_light_again_after_its_flood_has_moved() {
    let mut filter = create_filter();
    (0..20).for_each(|block| run_flood_block(&mut filter, block, 1));
    let is_light = |block| {
        run_flood_block(&mut filter, block, 2);
        filter.clone().count_offer(AccountId::MAX, 1).is_some()
    };
    let light_blocks = Vec::from_iter((20..50).map(is_light));
    assert!(
        !light_blocks[0] && light_blocks[20..].iter().all(|&is_light| is_light),
        "{light_blocks:?}"
    );
}

#[test]
fn distinct_accounts_fill_no_memory_and_hide_no_hot_one() {
    let mut counts = AccountCounts::default();
    for account in 1..=100_000 {
        assert_eq!(counts.increment(account), 1);
        if account % 100 == 0 {
            counts.increment(0);
        }
        assert!(counts.0.len() <= ACCOUNT_COUNT_MAX);
    }
    assert!(counts.0[&0] >= 1_000 - 101_000 / ACCOUNT_COUNT_MAX as u32);
}

#[test]
fn unused_exemptions_accumulate_up_to_one_window() {
    let mut filter = create_filter();
    let take_all =
        |filter: &mut FloodFilter| (0..).take_while(|_| filter.take_exemption(1)).count();
    (0..10).for_each(|block| run_flood_block(&mut filter, block, 1));
    assert_eq!(take_all(&mut filter) as u64, WINDOW + BURST_MARGIN);
    run_flood_block(&mut filter, 10, 1);
    assert_eq!(take_all(&mut filter) as u64, WINDOW / 2);
}

#[test]
fn the_filter_ends_without_offers() {
    let mut filter = create_filter();
    filter.count_offer(0, 1);
    assert_eq!((0..100).take_while(|_| filter.seal_block(0)).count() as u64, LIFETIME_BLOCKS);
}
