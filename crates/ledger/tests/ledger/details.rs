//! References, refunds and splits. Account `n` is on shard `n % 3`.

use bursa_ledger::LeaderOptions;
use bursa_protocol::*;

use crate::harness::*;

fn create_referenced(id: u64, from: AccountId, to: AccountId, text: &str) -> DetailedTransfer {
    DetailedTransfer::from(create_transfer(id, from, to, 10)).with_reference(text.parse().ok())
}

fn create_refund(id: u64, original: &Transfer, amount: Amount) -> DetailedTransfer {
    let refund = create_transfer(id, original.to, original.from, amount);
    DetailedTransfer::from(refund).with_refund_of(Some(original.id))
}

fn create_split(id: u64, from: AccountId, legs: &[(AccountId, Amount)]) -> DetailedTransfer {
    let legs = legs.iter().map(|&(to, amount)| Leg { to, amount }).collect();
    DetailedTransfer::from_legs(TransferId::from_u64_pair(7, id), from, legs, 0).unwrap()
}

fn submit_detailed(cluster: &mut Cluster, batch: &[DetailedTransfer], wait: Wait) -> u64 {
    let shard = get_shard(batch[0].transfer.from, cluster.config.shard_count);
    let (transfers, details) = batch.iter().map(|it| (it.transfer, it.details.clone())).unzip();
    cluster.submit(shard, LedgerOperation::DetailedTransfer { transfers, details, wait })
}

fn execute_detailed(cluster: &mut Cluster, batch: &[DetailedTransfer]) -> Vec<&'static str> {
    let request = submit_detailed(cluster, batch, Wait::Credited);
    get_outcomes(&cluster.wait_for_results(request))
}

fn get_changes<const N: usize>(cluster: &Cluster, accounts: [AccountId; N]) -> [i64; N] {
    accounts.map(|account| cluster.get_balance(account) as i64 - BALANCE as i64)
}

/// Returns the low half of the id and the reference of each record of `kind` on `shard`.
fn get_references(cluster: &Cluster, shard: usize, kind: RecordKind) -> Vec<(u64, String)> {
    let records = cluster.shards[shard].history.iter_detailed().filter(|it| it.record.kind == kind);
    let get_text =
        |details: Details| details.reference.map_or(String::new(), |it| it.as_str().into());
    records.map(|it| (it.record.id.as_u64_pair().1, get_text(it.details))).collect()
}

#[test]
fn references_reach_the_payee_through_backlogs_losses_and_failovers() {
    let mut cluster = Cluster::new(3, 4);
    (cluster.network.loss_rate, cluster.network.duplicate_rate) = (0.2, 0.2);
    cluster.network.delay_ticks_max = 8;
    for round in 0..30 {
        let create = |id| {
            let mut it = create_referenced(id, 0, 1, &"é".repeat(id as usize % 5));
            it.transfer.max_fee = 1000;
            it
        };
        submit_detailed(
            &mut cluster,
            &Vec::from_iter((8 * round..8 * round + 8).map(create)),
            Wait::Saved,
        );
        (0..7).for_each(|_| cluster.run_tick());
        if round % 4 == 3 {
            cluster.start_leader((round / 4 % 2) as ShardId);
        }
    }
    cluster.network.loss_rate = 0.0;
    cluster.run_blocks(30);
    cluster.assert_settled();
    let credits = get_references(&cluster, 1, RecordKind::Credit);
    assert!(credits.len() > 30, "{} credits", credits.len());
    assert!(credits.iter().all(|(id, text)| *text == "é".repeat(*id as usize % 5)), "{credits:?}");
    assert_eq!(get_references(&cluster, 0, RecordKind::Debit), credits);
}

#[test]
fn a_resend_must_repeat_the_reference() {
    let mut cluster = Cluster::new(3, 100);
    let batch = ["a", "a", "b", ""].map(|text| create_referenced(1, 0, 3, text));
    for _ in 0..2 {
        assert_eq!(
            execute_detailed(&mut cluster, &batch),
            ["credited", "credited", "id_conflict", "id_conflict"]
        );
    }
    assert_eq!(get_changes(&cluster, [0, 3]), [-10, 10]);
}

#[test]
fn refunds_never_total_more_than_their_original() {
    for payee in [3, 1] {
        let mut cluster = Cluster::new(3, 100);
        let original = create_transfer(1, 0, payee, 100);
        cluster.execute_transfers(&[original], Wait::Saved);
        // A refund may have its original's id, since it has another payer.
        let batch = [(1, 30), (2, 71), (1, 30), (3, 30)]
            .map(|(id, amount)| create_refund(id, &original, amount));
        let expected = ["credited", "refund_exceeds_original", "credited", "credited"];
        assert_eq!(execute_detailed(&mut cluster, &batch), expected);

        // The total is first forgotten, and then lost with the leader.
        cluster.run_blocks(3);
        assert_eq!(
            execute_detailed(&mut cluster, &[create_refund(4, &original, 41)]),
            ["refund_exceeds_original"]
        );
        cluster.start_leader(payee as ShardId % 3);
        assert_eq!(execute_detailed(&mut cluster, &batch), expected);
        let rest = [(5, 40), (6, 1)].map(|(id, amount)| create_refund(id, &original, amount));
        assert_eq!(execute_detailed(&mut cluster, &rest), ["credited", "refund_exceeds_original"]);
        assert_eq!(get_changes(&cluster, [0, payee]), [0, 0]);
    }
}

#[test]
fn only_the_payee_of_a_paid_transfer_can_refund_it() {
    let mut cluster = Cluster::new(3, 100);
    let (paid, rejected) = (create_transfer(1, 0, 1, 100), create_transfer(2, 0, 1, BALANCE + 1));
    let late = create_transfer(3, 0, 1, 100);
    cluster.execute_transfers(&[paid, rejected], Wait::Credited);
    let originals = [
        rejected,
        late,
        Transfer { to: 4, ..paid },
        Transfer { from: 3, ..paid },
        Transfer { from: 7, ..paid },
    ];
    let batch = Vec::from_iter((10..).zip(&originals).map(|(id, it)| create_refund(id, it, 1)));
    assert_eq!(execute_detailed(&mut cluster, &batch), ["unknown_original"; 5]);

    // The rejection is final for that refund, and says nothing about the next.
    cluster.execute_transfers(&[late], Wait::Saved);
    let batch = [batch[1].clone(), create_refund(20, &late, 1)];
    assert_eq!(execute_detailed(&mut cluster, &batch), ["unknown_original", "credited"]);
    assert_eq!(get_changes(&cluster, [0, 1, 3, 4, 7]), [-199, 199, 0, 0, 0]);
}

#[test]
fn refunds_in_many_entries_in_flight_share_one_total() {
    let options = LeaderOptions { pipelined_records_min: 0, ..LeaderOptions::default() };
    let mut cluster = Cluster::with_options(create_config(3, 100), options);
    cluster.commit_ticks = 4;
    let original = create_transfer(1, 0, 1, 45);
    cluster.execute_transfers(&[original], Wait::Credited);
    let submit_refund = |id| {
        (0..1 + id % 3 * 9).for_each(|_| cluster.run_tick());
        submit_detailed(&mut cluster, &[create_refund(id, &original, 1)], Wait::Credited)
    };
    let requests = Vec::from_iter((0..60).map(submit_refund));
    let results = Vec::from_iter(requests.into_iter().flat_map(|it| cluster.wait_for_results(it)));
    assert_eq!(
        ["credited", "refund_exceeds_original"].map(|it| count_outcome(&results, it)),
        [45, 15]
    );
}

#[test]
fn a_refund_to_a_dead_shard_is_refused_and_delays_no_other_transfer() {
    let mut cluster = Cluster::new(3, 100);
    let originals = [create_transfer(1, 0, 1, 100), create_transfer(1, 2, 1, 100)];
    for original in originals {
        cluster.execute_transfers(&[original], Wait::Credited);
    }
    cluster.stop_leader(0, false);
    let batch = [create_refund(1, &originals[0], 100), create_refund(2, &originals[1], 100)];
    let request = submit_detailed(&mut cluster, &batch, Wait::Saved);
    cluster.run_blocks(1);
    assert_eq!(Vec::from_iter(cluster.get_results(request).into_keys()), [1]);
    assert_eq!(
        get_outcomes(&cluster.wait_for_results(request)),
        ["destination_unavailable", "saved"]
    );
    cluster.start_leader(0);
    assert_eq!(execute_detailed(&mut cluster, &batch), ["credited"; 2]);
    assert_eq!(get_changes(&cluster, [0, 1, 2]), [0; 3]);
}

#[test]
fn a_refund_waits_for_the_credit_that_funds_it() {
    let mut cluster = Cluster::new(3, 2);
    cluster.execute_transfers(&[create_transfer(1, 1, 4, BALANCE)], Wait::Saved);
    let transfers = [1, 2].map(|id| create_transfer(id, 2, 4, 1));
    cluster.submit_transfers(&transfers, Wait::Saved);
    cluster.run_tick();
    let original = create_transfer(1, 0, 1, 100);
    cluster.execute_transfers(&[original], Wait::Saved);
    let request =
        submit_detailed(&mut cluster, &[create_refund(2, &original, 100)], Wait::Credited);
    (0..3).for_each(|_| cluster.run_tick());
    assert_eq!(cluster.get_balance(1), 0, "the quota must delay the original");
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["credited"]);
}

#[test]
fn two_congested_shards_that_refund_each_other_both_drain() {
    let mut cluster = Cluster::new(2, 8);
    let create_original =
        |id| Transfer { max_fee: 10_000, ..create_transfer(id, id % 2, 1 - id % 2, 10) };
    let mut open = Vec::from_iter((0..200).map(|id| DetailedTransfer::from(create_original(id))));
    let mut fee_total = 0;
    for round in 0.. {
        assert!(round < 200, "{} transfers are still open", open.len());
        if open.is_empty() {
            break;
        }
        let requests = Vec::from_iter(
            open.iter()
                .map(|it| submit_detailed(&mut cluster, std::slice::from_ref(it), Wait::Saved)),
        );
        for (request, transfer) in requests.into_iter().zip(std::mem::take(&mut open)) {
            match cluster.wait_for_results(request)[0] {
                TransferResult::Saved { fee, .. } => {
                    fee_total += fee;
                    let mut refund = create_refund(
                        1000 + transfer.transfer.id.as_u64_pair().1,
                        &transfer.transfer,
                        10,
                    );
                    refund.transfer.max_fee = 10_000;
                    open.extend(transfer.details.is_empty().then_some(refund));
                }
                TransferResult::RetryLater { .. } => open.push(transfer),
                result => panic!("{transfer:?} got {result:?}"),
            }
        }
    }
    cluster.run_blocks(15);
    cluster.assert_settled();
    assert!(fee_total > 0, "the shards must have been congested");
    assert_eq!(get_changes(&cluster, [0, 1]).iter().sum::<i64>(), -(fee_total as i64));
    assert_eq!(
        [0, 1].map(|shard| get_references(&cluster, shard, RecordKind::Credit).len()),
        [200; 2]
    );
}

#[test]
fn a_split_pays_every_leg_or_none() {
    let mut cluster = Cluster::new(3, 100);
    cluster.execute(0, LedgerOperation::SetFrozen { account: 6, frozen: true, freeze_version: 0 });
    let batch = [
        create_split(1, 0, &[(3, 1), (1, BALANCE)]),
        create_split(2, 0, &[(3, 1), (1, 1), (3000, 1)]),
        create_split(3, 0, &[(3, 1), (1, 1), (3002, 1)]),
        create_split(4, 0, &[(3, 1), (0, 1), (1, 0)]),
        create_split(5, 0, &[(3, 1), (0, 1)]),
        create_split(6, 0, &[(3, u64::MAX), (1, 2)]),
        create_split(7, 6, &[(3, 1), (1, 1)]),
        create_split(8, 0, &[(3, 1), (1, 2), (2, 3), (1, 4)]),
        create_split(9, 0, &[(3, 5)]),
    ];
    let expected = [
        "insufficient_funds",
        "unknown_account",
        "unknown_account",
        "invalid_amount",
        "same_account",
        "invalid_amount",
        "account_frozen",
        "credited",
        "credited",
    ];
    for _ in 0..2 {
        assert_eq!(execute_detailed(&mut cluster, &batch), expected);
        assert_eq!(get_changes(&cluster, [0, 1, 2, 3]), [-15, 6, 3, 6]);
    }
    let variants = [
        create_split(8, 0, &[(3, 1), (1, 2), (2, 3), (4, 4)]),
        create_split(8, 0, &[(3, 1), (1, 2), (2, 3)]),
        create_split(8, 0, &[(3, 1), (1, 2), (2, 3), (1, 4), (1, 1)]),
        batch[7].clone().with_reference("other".parse().ok()),
        create_transfer(8, 0, 3, 1).into(),
    ];
    assert_eq!(execute_detailed(&mut cluster, &variants), ["id_conflict"; 5]);
    assert!(cluster.run_audit(1).is_ok());
}

#[test]
fn a_split_is_credited_only_when_every_leg_is() {
    let mut cluster = Cluster::new(3, 100);
    cluster.run_blocks(1);
    cluster.stop_leader(2, false);
    let split = [create_split(1, 0, &[(3, 1), (1, 2), (2, 3)])];
    let requests = [0, 1].map(|_| {
        let request = submit_detailed(&mut cluster, &split, Wait::Credited);
        cluster.run_blocks(1);
        request
    });
    let cancel = LedgerOperation::Cancel { from: 0, id: split[0].transfer.id };
    let saved = TransferResult::Saved { fee: 0, sequence: 0, replayed: true };
    assert_eq!(cluster.execute(0, cancel.clone()), Response::Cancelled(saved));
    assert_eq!(get_changes(&cluster, [0, 1, 2, 3]), [-6, 2, 0, 1]);
    assert!(requests.iter().all(|&request| !cluster.is_finished(request)));

    cluster.start_leader(2);
    assert_eq!(requests.map(|it| get_outcomes(&cluster.wait_for_results(it))), [["credited"]; 2]);
    assert_eq!(cluster.execute(0, cancel), Response::Cancelled(saved.into_credited()));
}

#[test]
fn a_split_waits_for_all_its_windows_and_holds_none_meanwhile() {
    let mut cluster = Cluster::new(3, 4);
    let legs = Vec::from_iter((0..8).flat_map(|_| [(1, 1), (2, 1)]));
    cluster.stop_leader(2, false);
    let request = submit_detailed(&mut cluster, &[create_split(1, 0, &legs)], Wait::Credited);
    let plain = cluster.execute_transfers(&[create_transfer(2, 0, 4, 1)], Wait::Credited);
    assert_eq!((get_outcomes(&plain), cluster.is_finished(request)), (vec!["credited"], false));
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["destination_unavailable"]);
    assert_eq!(get_changes(&cluster, [0, 1, 2]), [-1, 0, 0]);

    cluster.start_leader(2);
    cluster.run_blocks(2);
    let mut split = create_split(1, 0, &legs);
    split.transfer.max_fee = 1000;
    assert_eq!(execute_detailed(&mut cluster, &[split]), ["credited"]);
    assert_eq!(get_changes(&cluster, [1, 2]), [8, 8]);
}

#[test]
fn a_cancel_stops_a_waiting_split_or_refund() {
    let mut cluster = Cluster::new(3, 4);
    let original = create_transfer(1, 1, 0, 100);
    cluster.execute_transfers(&[original], Wait::Credited);
    cluster.stop_leader(1, false);
    let batch = [create_split(1, 0, &[(1, 1); 8]), create_refund(2, &original, 1)];
    let request = submit_detailed(&mut cluster, &batch, Wait::Saved);
    for it in &batch {
        cluster.execute(0, LedgerOperation::Cancel { from: 0, id: it.transfer.id });
    }
    cluster.start_leader(1);
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["cancelled"; 2]);
    assert_eq!(get_changes(&cluster, [0, 1]), [100, -100]);
}

#[test]
fn under_congestion_splits_pay_for_each_leg_and_share_the_window() {
    let mut cluster = Cluster::new(3, 20);
    let (mut plain_requests, mut split_requests) = (Vec::new(), Vec::new());
    for block in 0..30_u64 {
        let create_plain =
            |id: u64| Transfer { max_fee: 50, ..create_transfer(100 * block + id, 3, 1, 1) };
        plain_requests.push(
            cluster.submit_transfers(&Vec::from_iter((0..60).map(create_plain)), Wait::Saved),
        );
        let create = |id: u64| {
            let mut split = create_split(100 * block + id, 0, &[(1, 1), (2, 1), (4, 1)]);
            split.transfer.max_fee = if id == 0 { 1 } else { 1000 };
            split
        };
        split_requests.push(submit_detailed(
            &mut cluster,
            &Vec::from_iter((0..30).map(create)),
            Wait::Saved,
        ));
        cluster.run_blocks(1);
    }
    let mut collect_results = |requests: &[u64]| {
        Vec::from_iter(requests[15..].iter().map(|&it| cluster.wait_for_results(it)))
    };
    let (plain, splits) =
        (collect_results(&plain_requests).concat(), collect_results(&split_requests));
    assert!(splits.iter().all(|results| get_outcomes(results)[0] == "fee_too_low"), "{splits:?}");
    let counts = [&plain, &splits.concat()].map(|results| count_outcome(results, "saved"));
    assert!(counts[0] >= 60 && counts[1] >= 30, "{counts:?} of the transfers and the splits");
    cluster.run_blocks(15);
    cluster.assert_settled();
    let [payer, first, second, third] = get_changes(&cluster, [0, 2, 4, 1]);
    assert!(
        first == second && second < third && -payer > 3 * first,
        "{:?}",
        [payer, first, second]
    );
}

#[test]
fn the_total_fee_of_a_split_is_capped_at_the_fee_ceiling() {
    for bid_factor in [4, 1] {
        let (mut cluster, mut requests) = (Cluster::new(3, 20), Vec::new());
        let fee_ceiling = cluster.config.fee_ceiling;
        for block in 0..20_u64 {
            let create_bid = |id| Transfer {
                max_fee: fee_ceiling * 2 / 5,
                ..create_transfer(100 * block + id, 3 + 3 * (id % 4), 1, 1)
            };
            cluster.submit_transfers(&Vec::from_iter((0..60).map(create_bid)), Wait::Saved);
            let mut split = create_split(block, 0, &[(1, 1); 4]);
            split.transfer.max_fee = bid_factor * fee_ceiling;
            requests.push(submit_detailed(&mut cluster, &[split], Wait::Saved));
            cluster.run_blocks(1);
        }
        let fees = requests.iter().map(|&request| match cluster.wait_for_results(request)[0] {
            TransferResult::Saved { fee, .. } => fee,
            result => panic!("{result:?} with max_fee of {bid_factor} * fee_ceiling"),
        });
        let fees = Vec::from_iter(fees);
        assert_eq!(fees.iter().max(), Some(&fee_ceiling));
        let debited_amount: Amount = fees.iter().map(|fee| fee + 4).sum();
        assert_eq!(get_changes(&cluster, [0]), [-(debited_amount as i64)]);
    }
}

/// Submits `split_count` splits from account 0, each with `leg_count` legs to `payee`.
fn submit_split_burst(
    cluster: &mut Cluster,
    payee: AccountId,
    split_count: u64,
    leg_count: usize,
) -> Vec<u64> {
    let legs = vec![(payee, 1); leg_count];
    let splits =
        Vec::from_iter((0..split_count).map(|id| create_split(payee << 32 | id, 0, &legs)));
    splits.chunks(1000).map(|batch| submit_detailed(cluster, batch, Wait::Saved)).collect()
}

#[test]
fn a_burst_of_splits_below_the_quota_waits_for_its_window() {
    for (split_count, leg_count) in [(2_000, LEG_COUNT_MAX), (30_000, 1)] {
        let mut cluster = Cluster::new(16, 40_000);
        cluster.run_blocks(1);
        for request in submit_split_burst(&mut cluster, 1, split_count, leg_count) {
            let results = cluster.wait_for_results(request);
            assert_eq!(count_outcome(&results, "saved"), results.len(), "leg_count {leg_count}");
        }
    }
}

#[test]
fn splits_to_a_silent_shard_leave_queue_capacity_for_other_destinations() {
    let mut cluster = Cluster::new(16, 4_000);
    cluster.run_blocks(1);
    cluster.stop_leader(1, false);
    let flood_requests = submit_split_burst(&mut cluster, 1, 18_000, LEG_COUNT_MAX);
    let last_results = cluster.wait_for_results(*flood_requests.last().unwrap());
    assert_eq!(count_outcome(&last_results, "congested"), last_results.len());
    let request = submit_split_burst(&mut cluster, 2, 100, LEG_COUNT_MAX)[0];
    assert_eq!(count_outcome(&cluster.wait_for_results(request), "saved"), 100);
    assert!(!cluster.is_finished(flood_requests[1]));
}

/// Floods shard 0 from every other shard, of which `split_source_count` also send one split of 16 legs
/// per block. Returns the number of saved splits per source, and the share of the quota that was used.
fn flood_beside_wide_splits(shard_count: u64, split_source_count: u64, max_fee: u64) -> (u64, f64) {
    let (mut cluster, mut requests) = (Cluster::new(shard_count as u32, 64), Vec::new());
    let mut balances = Vec::new();
    for block in 0..50_u64 {
        for from in shard_count + 1..2 * shard_count {
            let create =
                |id| Transfer { max_fee: 50, ..create_transfer(100 * block + id, from, 0, 1) };
            cluster.submit_transfers(&Vec::from_iter((0..64).map(create)), Wait::Saved);
        }
        for from in (1..=split_source_count).filter(|_| (20..45).contains(&block)) {
            let mut split = create_split(block, from, &[(0, 1); LEG_COUNT_MAX]);
            split.transfer.max_fee = max_fee;
            requests.push(submit_detailed(&mut cluster, &[split], Wait::Saved));
        }
        cluster.run_blocks(1);
        balances.extend(get_changes(&cluster, [0]));
    }
    let outcomes =
        Vec::from_iter(requests.iter().flat_map(|&it| get_outcomes(&cluster.wait_for_results(it))));
    let mut expected = vec!["saved", "congested"];
    expected.extend((max_fee <= 50 * LEG_COUNT_MAX as u64).then_some("fee_too_low"));
    assert!(outcomes.iter().all(|it| expected.contains(it)), "{outcomes:?}");
    let saved_count = outcomes.iter().filter(|&&it| it == "saved").count() as u64;
    (saved_count / split_source_count, (balances[49] - balances[19]) as f64 / (30.0 * 64.0))
}

#[test]
fn a_split_with_the_highest_bid_adds_up_the_grants_of_a_congested_pair() {
    for (shard_count, split_source_count) in [(7, 1), (7, 6), (8, 1), (8, 7)] {
        let (saved_count, used_share) =
            flood_beside_wide_splits(shard_count, split_source_count, BALANCE / 2);
        let is_expected = saved_count >= 5 && used_share > 0.95;
        assert!(
            is_expected,
            "{shard_count} shards: {saved_count} saved, {used_share} of the quota"
        );
    }
}

#[test]
fn a_split_that_outbids_no_transfer_adds_up_no_grants() {
    assert_eq!(flood_beside_wide_splits(7, 1, 50 * LEG_COUNT_MAX as u64).0, 0);
}

#[test]
#[should_panic(expected = "no split with the highest bid was saved")]
fn known_issue_a_split_with_more_legs_than_two_grants_of_a_congested_pair_is_never_saved() {
    let (saved_count, used_share) = flood_beside_wide_splits(16, 15, BALANCE / 2);
    assert!(used_share > 0.95, "{used_share} of the quota");
    assert!(saved_count > 0, "no split with the highest bid was saved");
}

#[test]
fn each_payee_of_a_split_can_refund_its_own_legs() {
    let mut cluster = Cluster::new(3, 100);
    let split = create_split(1, 0, &[(3, 10), (1, 20), (4, 30), (1, 5)]);
    execute_detailed(&mut cluster, std::slice::from_ref(&split));
    for (to, amount) in [(3, 10), (1, 25), (4, 30)] {
        let leg = Transfer { to, ..split.transfer };
        let batch =
            [(1, amount + 1), (2, amount), (3, 1)].map(|(id, it)| create_refund(id, &leg, it));
        let expected = ["refund_exceeds_original", "credited", "refund_exceeds_original"];
        assert_eq!(execute_detailed(&mut cluster, &batch), expected);
    }
    assert_eq!(get_changes(&cluster, [0, 1, 3, 4]), [0; 4]);
}

#[test]
fn a_hold_can_be_refunded_up_to_its_captured_amount() {
    let mut cluster = Cluster::new(3, 100);
    let hold = Transfer { max_fee: 3_600_000, ..create_transfer(1, 0, 1, 100) };
    let create_operation =
        |action, row| LedgerOperation::Hold { action, rows: vec![row], wait: Wait::Credited };
    cluster.execute(0, create_operation(HoldAction::Create, hold));
    assert_eq!(execute_detailed(&mut cluster, &[create_refund(1, &hold, 1)]), ["unknown_original"]);
    assert_eq!(execute_detailed(&mut cluster, &[create_split(1, 0, &[(1, 100)])]), ["id_conflict"]);
    cluster.execute(0, create_operation(HoldAction::Capture, create_transfer(1, 0, 0, 60)));
    let batch = [(2, 61), (3, 60)].map(|(id, amount)| create_refund(id, &hold, amount));
    assert_eq!(execute_detailed(&mut cluster, &batch), ["refund_exceeds_original", "credited"]);
    assert_eq!(get_changes(&cluster, [0, 1]), [0, 0]);
}

#[test]
fn a_recovery_restores_details_and_a_resend_completes_a_split() {
    let mut cluster = Cluster::new(3, 100);
    let original = create_transfer(1, 1, 0, 100);
    cluster.execute_transfers(&[original], Wait::Credited);
    let backup = cluster.shards[0].clone();
    let split = create_split(2, 0, &[(3, 1), (1, 2), (2, 3)]).with_reference("order".parse().ok());
    let batch = [create_refund(1, &original, 60), split.clone()];
    assert_eq!(execute_detailed(&mut cluster, &batch), ["credited"; 2]);
    execute_detailed(&mut cluster, &[create_referenced(5, 2, 6, "incoming")]);

    cluster.shards[0] = backup;
    cluster.recover_shard(0);
    cluster.run_blocks(10);
    assert_eq!(get_references(&cluster, 0, RecordKind::Credit)[1], (5, "incoming".into()));
    assert_eq!(get_changes(&cluster, [0, 3]), [35, 0]);
    let cancel = LedgerOperation::Cancel { from: 0, id: split.transfer.id };
    let unknown = TransferResult::Unknown { reason: UnknownReason::Timeout };
    assert_eq!(cluster.execute(0, cancel), Response::Cancelled(unknown));

    let batch = [batch[0].clone(), split.clone(), split, create_refund(3, &original, 41)];
    let expected = ["credited", "credited", "credited", "refund_exceeds_original"];
    for _ in 0..2 {
        assert_eq!(execute_detailed(&mut cluster, &batch), expected);
        assert_eq!(get_changes(&cluster, [0, 1, 2, 3]), [34, -38, -7, 1]);
    }
}

/// Returns a cluster that has lost the leg of 10 to account 3 of `split`, and then closed that account.
fn close_payee_of_lost_leg(split: &DetailedTransfer) -> Cluster {
    let mut cluster = Cluster::new(3, 100);
    cluster.run_blocks(2);
    let backup = cluster.shards[0].clone();
    assert_eq!(execute_detailed(&mut cluster, std::slice::from_ref(split)), ["credited"]);
    cluster.shards[0] = backup;
    cluster.recover_shard(0);
    cluster.run_blocks(10);
    let request = CloseRequest { account: 3, sweep_to: 6, may_sweep_frozen: false };
    let freeze_version = cluster.get_ledger(0).get_account(3).unwrap().freeze_version;
    cluster.execute(0, LedgerOperation::CloseAccount { request, freeze_version });
    cluster.run_blocks(10);
    assert_eq!(cluster.get_ledger(0).get_account(3).unwrap().status, AccountStatus::Closed);
    cluster
}

#[test]
fn the_status_of_a_split_has_its_first_leg_although_a_resend_paid_it_last() {
    let mut cluster = Cluster::new(3, 100);
    cluster.run_blocks(2);
    let backup = cluster.shards[0].clone();
    let batch = [create_split(1, 0, &[(3, 5), (1, 7)])];
    assert_eq!(execute_detailed(&mut cluster, &batch), ["credited"]);
    cluster.shards[0] = backup;
    cluster.recover_shard(0);
    cluster.run_blocks(10);
    let get_payee = |cluster: &Cluster| {
        let Shard { ledger, history, .. } = &cluster.shards[0];
        let events = history.iter_events(0..history.records.len() as u64);
        let events = Vec::from_iter(events.filter(|it| it.record.id == batch[0].transfer.id));
        ledger.get_transfer_status(&events).unwrap().event.record.to
    };
    assert_eq!(get_payee(&cluster), 1, "the recovery restores only the cross-shard leg");
    assert_eq!(execute_detailed(&mut cluster, &batch), ["credited"]);
    assert_eq!(get_payee(&cluster), 3);
}

#[test]
#[should_panic(expected = "the incomplete split has no final result")]
fn known_issue_an_incomplete_split_stays_unknown_if_the_payee_of_a_lost_leg_is_closed() {
    let batch = [create_split(1, 0, &[(1, 90), (3, 10)])];
    let mut cluster = close_payee_of_lost_leg(&batch[0]);
    let outcomes = execute_detailed(&mut cluster, &batch);
    assert_eq!((get_changes(&cluster, [0, 1]), cluster.get_balance(3)), ([-90, 90], 0));
    let is_wrong = ["account_closed", "saved", "credited"].contains(&outcomes[0]);
    assert!(!is_wrong, "{outcomes:?} is wrong for one of the legs");
    assert_ne!(outcomes, ["timeout"], "the incomplete split has no final result");
}

#[test]
fn a_resend_with_another_payee_for_the_lost_leg_completes_a_split() {
    let original = create_split(1, 0, &[(1, 90), (3, 10)]);
    let mut cluster = close_payee_of_lost_leg(&original);
    let batch = [create_split(1, 0, &[(1, 90), (9, 10)]), original];
    for _ in 0..2 {
        assert_eq!(execute_detailed(&mut cluster, &batch), ["credited", "id_conflict"]);
        assert_eq!(get_changes(&cluster, [0, 1, 9]), [-100, 90, 10]);
    }
    let cancel = LedgerOperation::Cancel { from: 0, id: batch[0].transfer.id };
    let response = cluster.execute(0, cancel);
    assert!(
        matches!(response, Response::Cancelled(TransferResult::Credited { .. })),
        "{response:?}"
    );
}

#[test]
fn a_resend_that_waits_for_window_pays_no_restored_leg_again() {
    let mut cluster = Cluster::new(3, 100);
    cluster.run_blocks(2);
    let backup = cluster.shards[0].clone();
    let split = create_split(1, 0, &[(1, 100), (2, 10)]);
    cluster.stop_leader(2, false);
    let request = submit_detailed(&mut cluster, std::slice::from_ref(&split), Wait::Saved);
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["saved"]);
    cluster.run_blocks(2);
    cluster.shards[0] = backup;
    cluster.recover_shard(0);
    cluster.start_leader(2);
    cluster.run_blocks(10);
    assert_eq!(get_changes(&cluster, [0, 1, 2]), [-100, 100, 0]);

    // These exhaust the window to shard 2.
    let transfers = Vec::from_iter((100..220).map(|id| create_transfer(id, 3, 5, 1)));
    cluster.submit_transfers(&transfers, Wait::Saved);
    let (transfers, details) = (vec![split.transfer], vec![split.details]);
    let resend = LedgerOperation::DetailedTransfer { transfers, details, wait: Wait::Credited };
    let request = cluster.submit_after_eviction(0, resend);
    cluster.run_tick();
    cluster.run_tick();
    assert!(cluster.get_results(request).is_empty(), "the resend must wait");
    let results = cluster.wait_for_results(request);
    cluster.run_blocks(10);
    assert_eq!(get_changes(&cluster, [0, 1, 2]), [-110, 100, 10]);
    assert_eq!(get_outcomes(&results), ["credited"]);
}

#[test]
fn a_split_whose_total_equals_a_paid_first_leg_is_no_resend() {
    let mut cluster = Cluster::new(3, 100);
    let batch = [create_split(1, 0, &[(1, 10), (2, 5)]), create_split(1, 0, &[(1, 4), (2, 6)])];
    for _ in 0..2 {
        assert_eq!(execute_detailed(&mut cluster, &batch), ["credited", "id_conflict"]);
    }
}

#[test]
fn a_recovered_shard_takes_no_payment_with_details_for_a_capture() {
    let mut cluster = Cluster::new(3, 100);
    let batch = [create_split(1, 0, &[(1, 10), (2, 5)]), create_referenced(2, 0, 1, "order")];
    execute_detailed(&mut cluster, &batch);
    cluster.recover_shard(0);
    cluster.run_blocks(10);
    let create_row = |it: DetailedTransfer| {
        Capture { id: it.transfer.id, from: 0, amount: None, max_fee: 0 }.to_row()
    };
    let (action, rows) = (HoldAction::Capture, batch.map(create_row).to_vec());
    let request = cluster.submit(0, LedgerOperation::Hold { action, rows, wait: Wait::Credited });
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["id_conflict"; 2]);
}

#[test]
fn inconsistent_details_fail_the_request() {
    let mut cluster = Cluster::new(3, 100);
    let split = create_split(1, 0, &[(1, 1), (2, 1)]);
    let mut understated = split.clone();
    understated.transfer.amount = 1;
    // Only decoding can produce an empty reference.
    let empty_reference = wire::decode_value(&[0]).unwrap();
    let batches = [
        vec![understated],
        vec![split.clone().with_reference(Some(empty_reference))],
        vec![split.clone().with_refund_of(Some(split.transfer.id))],
        vec![create_split(1, 0, &[(1, 1); LEG_COUNT_MAX + 1])],
        vec![split; BATCH_LENGTH_MAX / 2 + 1],
    ];
    for batch in batches {
        let request = submit_detailed(&mut cluster, &batch, Wait::Saved);
        let response = cluster.wait_for_request(request);
        assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");
    }
}

#[test]
fn a_refund_to_an_account_that_does_not_exist_is_rejected_for_that() {
    let mut cluster = Cluster::new(3, 100);
    let batch = [3000, 3001, 1].map(|to| create_refund(to, &create_transfer(1, to, 0, 5), 5));
    let expected = ["unknown_account", "unknown_account", "unknown_original"];
    assert_eq!(execute_detailed(&mut cluster, &batch), expected);
}
