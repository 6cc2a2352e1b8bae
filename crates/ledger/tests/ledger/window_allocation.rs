//! Windows, auctions and the order of credits.

use bursa_ledger::{LeaderOptions, Limits};
use bursa_protocol::*;

use crate::harness::*;

const QUOTA: u64 = 4;

/// Floods shard 1 from account 0 with bids of `max_fee` until shard 1 reports congestion.
fn create_congested_cluster(max_fee: Amount) -> Cluster {
    let mut cluster = Cluster::new(2, QUOTA);
    for block in 0..8 {
        submit_flood(&mut cluster, block, max_fee);
        cluster.run_blocks(1);
    }
    cluster
}

fn submit_flood(cluster: &mut Cluster, block: u64, max_fee: Amount) {
    let create = |id| Transfer { max_fee, ..create_transfer(1000 * (block + 1) + id, 0, 1, 1) };
    cluster.submit_transfers(&(0..100).map(create).collect::<Vec<_>>(), Wait::Saved);
}

fn get_fee(result: TransferResult) -> Option<Amount> {
    if let TransferResult::Saved { fee, .. } = result { Some(fee) } else { None }
}

#[test]
fn the_highest_bid_wins_and_pays_the_highest_losing_bid() {
    let mut cluster = create_congested_cluster(70);
    submit_flood(&mut cluster, 8, 70);
    let bids = [(1, u64::MAX, 1), (2, 0, 1), (3, u64::MAX, BALANCE)];
    let transfers = bids.map(|(id, max_fee, amount)| Transfer {
        max_fee,
        ..create_transfer(id, 2 * id, 1, amount)
    });
    let results = cluster.execute_transfers(&transfers, Wait::Saved);
    assert_eq!(get_fee(results[0]), Some(70));
    assert_eq!(cluster.get_balance(2), BALANCE - 71);
    // The third payer cannot afford a fee, which is no reason for a final rejection.
    assert_eq!(get_outcomes(&results[1..]), ["fee_too_low"; 2]);
    let audit = cluster.run_audit(1);
    assert!(audit.is_ok() && audit.fees > 0, "{audit:?}");
}

#[test]
fn a_light_payer_is_not_pushed_out_by_an_equal_bid() {
    let mut cluster = create_congested_cluster(70);
    submit_flood(&mut cluster, 8, 70);
    let transfer = Transfer { max_fee: 70, ..create_transfer(1, 2, 1, 1) };
    assert_eq!(get_outcomes(&cluster.execute_transfers(&[transfer], Wait::Saved)), ["saved"]);
}

#[test]
fn the_quote_follows_the_congestion() {
    let mut cluster = create_congested_cluster(70);
    let get_quoted_fee = |cluster: &mut Cluster| match cluster
        .execute(0, LedgerOperation::GetQuote { destination: 1 })
    {
        Response::Quote(quote) => quote.fee,
        response => panic!("{response:?}"),
    };
    assert_eq!(get_quoted_fee(&mut cluster), 70);
    cluster.run_blocks(3);
    assert_eq!(get_quoted_fee(&mut cluster), 0);
}

#[test]
fn waiting_attempts_are_deduplicated_and_can_be_cancelled() {
    let mut cluster = Cluster::new(2, QUOTA);
    cluster.network.blocked.insert((1, 0));
    let fillers: Vec<_> = (10..10 + 2 * QUOTA).map(|id| create_transfer(id, 0, 1, 1)).collect();
    cluster.execute_transfers(&fillers, Wait::Saved);
    let [duplicated, cancelled] = [1, 2].map(|id| create_transfer(id, 2, 3, 5));
    let conflicting = Transfer { amount: 6, ..duplicated };
    let request =
        cluster.submit_transfers(&[duplicated, duplicated, conflicting, cancelled], Wait::Credited);
    cluster.execute(0, LedgerOperation::Cancel { from: 2, id: cancelled.id });
    assert!(cluster.get_results(request).is_empty());

    cluster.network.blocked.clear();
    let outcomes = get_outcomes(&cluster.wait_for_results(request));
    assert_eq!(outcomes, ["credited", "credited", "id_conflict", "cancelled"]);
    assert_eq!(cluster.get_balance(3), BALANCE + 5);
}

#[test]
fn a_full_waiting_queue_sheds_only_the_flood() {
    let options = LeaderOptions { waiting_transfers_max: 30, ..LeaderOptions::default() };
    let mut cluster = Cluster::with_options(create_config(3, QUOTA), options);
    let create_batch =
        |from, to, count| (0..count).map(|id| create_transfer(id, from, to, 1)).collect::<Vec<_>>();
    let flood = cluster.submit_transfers(&create_batch(0, 1, 1000), Wait::Saved);
    let light = [(3, 1, 2), (6, 2, 10)].map(|(from, to, count)| {
        cluster.submit_transfers(&create_batch(from, to, count), Wait::Saved)
    });
    (0..2).for_each(|_| cluster.run_tick());
    assert!(cluster.get_results(flood).len() >= 970);
    for request in light {
        assert!(
            cluster.wait_for_results(request).into_iter().all(|result| get_fee(result).is_some())
        );
    }
}

#[test]
fn a_source_that_dies_with_its_grant_leaves_the_quota_to_the_others() {
    let mut cluster = Cluster::new(8, 64);
    let submit_block = |cluster: &mut Cluster, from, block: u64| {
        let transfers: Vec<_> =
            (0..1000).map(|id| create_transfer(1000 * block + id, from, 0, 1)).collect();
        cluster.submit_transfers(&transfers, Wait::Saved);
    };
    cluster.network.blocked.insert((0, 1));
    let mut credit_counts = Vec::new();
    for block in 0..40 {
        submit_block(&mut cluster, if block < 20 { 1 } else { 2 }, block);
        cluster.run_blocks(1);
        credit_counts.push(cluster.get_ledger(0).get_summary().credit_count);
    }
    assert!(credit_counts[39] - credit_counts[24] >= 15 * 64 * 9 / 10, "{credit_counts:?}");
}

#[test]
fn no_window_is_granted_while_the_disk_is_full() {
    let mut cluster = Cluster::new(2, QUOTA);
    cluster.shards[1].leader.as_mut().unwrap().set_disk_full(true);
    let transfers: Vec<_> = (0..20).map(|id| create_transfer(id, 0, 1, 1)).collect();
    let results = cluster.execute_transfers(&transfers, Wait::Credited);
    assert_eq!(
        count_outcome(&results, "credited") as u64,
        Limits::new(&cluster.config).base_window
    );
}
