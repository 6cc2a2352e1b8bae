//! Transactions, captures with legs and the memos of holds. Account `n` is on shard `n % 3`.

use bursa_protocol::HoldAction::{Capture as Capturing, Create, Void};
use bursa_protocol::*;

use crate::harness::*;

mod changed_resends;
mod final_outcomes;
mod limited_completions;
mod rejected_captures;
mod statuses;

const NO_MAX: Option<Amount> = None;

type PostingRow<'a> = (&'a [(AccountId, Option<Amount>)], AccountId, Amount);

fn create_cluster(receipt_quota: u64) -> Cluster {
    let mut cluster = Cluster::new(3, receipt_quota);
    activate_version(&mut cluster, ClusterVersion::LATEST);
    cluster
}

fn activate_version(cluster: &mut Cluster, version: ClusterVersion) {
    for shard in &mut cluster.shards {
        shard.leader.as_mut().unwrap().set_cluster_version(version);
    }
    cluster.run_blocks(2);
}

fn get_id(number: u64) -> TransferId {
    create_transfer(number, 0, 0, 0).id
}

fn create_transaction(number: u64, rows: &[PostingRow]) -> DetailedTransfer {
    let create_posting = |&(sources, to, amount): &PostingRow| {
        let sources =
            sources.iter().map(|&(account, max)| PostingSource { account, max }).collect();
        TransactionPosting { sources, to, amount }
    };
    DetailedTransfer::from_postings(
        get_id(number),
        &Vec::from_iter(rows.iter().map(create_posting)),
        0,
    )
    .unwrap()
}

fn create_memo(reference: &str, code: Option<u16>) -> Memo {
    Memo { reference: reference.parse().ok(), code }
}

fn create_hold(number: u64, amount: Amount, memo: Memo) -> DetailedTransfer {
    let hold = Hold { id: get_id(number), from: 0, to: 1, amount, expires_in_ms: 3_600_000 };
    DetailedTransfer::from(hold.to_row()).with_memo(memo)
}

fn create_capture(number: u64, legs: &[(AccountId, Amount)]) -> DetailedTransfer {
    let legs = legs.iter().map(|&(to, amount)| Leg { to, amount }).collect();
    Capture { id: get_id(number), from: 0, amount: None, max_fee: 0 }.to_detailed_row(legs)
}

fn submit_rows(
    cluster: &mut Cluster,
    action: Option<HoldAction>,
    rows: &[DetailedTransfer],
) -> u64 {
    let (transfers, details) = rows.iter().map(|it| (it.transfer, it.details.clone())).unzip();
    let operation = LedgerOperation::from_rows(action, transfers, details, Wait::Credited);
    cluster.submit(get_shard(rows[0].transfer.from, 3), operation)
}

/// A hold that is created or voided is `credited`.
fn execute_rows(
    cluster: &mut Cluster,
    action: impl Into<Option<HoldAction>>,
    rows: &[DetailedTransfer],
) -> Vec<&'static str> {
    let request = submit_rows(cluster, action.into(), rows);
    get_outcomes(&cluster.wait_for_results(request))
}

fn execute_row(
    cluster: &mut Cluster,
    action: impl Into<Option<HoldAction>>,
    row: &DetailedTransfer,
) -> &'static str {
    execute_rows(cluster, action, std::slice::from_ref(row))[0]
}

fn cancel(cluster: &mut Cluster, from: AccountId, number: u64) -> &'static str {
    match cluster.execute(get_shard(from, 3), LedgerOperation::Cancel { from, id: get_id(number) })
    {
        Response::Cancelled(result) => get_outcomes(&[result])[0],
        response => panic!("{response:?}"),
    }
}

fn freeze_account(cluster: &mut Cluster, account: AccountId, frozen: bool) {
    let freeze_version = cluster.get_ledger(0).get_account(account).unwrap().freeze_version;
    cluster.execute(0, LedgerOperation::SetFrozen { account, frozen, freeze_version });
}

/// Returns a new account of shard 0 with a balance of 100, which account 30 has paid.
fn create_funded_account(cluster: &mut Cluster, group: AccountGroup) -> AccountId {
    let key = AccountKey { group: Some(group), external_id: "funded".into() };
    let accounts = vec![NewAccount { key, asset: FIRST_ASSET }];
    let account = match cluster.execute(0, LedgerOperation::CreateGroupAccounts { accounts }) {
        Response::AccountsCreated(accounts) => accounts[0].id,
        response => panic!("{response:?}"),
    };
    let funding = create_transfer(account, 30, account, 100).into();
    assert_eq!(execute_row(cluster, None, &funding), "credited");
    account
}

fn get_changes<const N: usize>(cluster: &Cluster, accounts: [AccountId; N]) -> [i64; N] {
    accounts.map(|account| cluster.get_balance(account) as i64 - BALANCE as i64)
}

fn rewind_shard(cluster: &mut Cluster, backup: Shard) {
    cluster.shards[0] = backup;
    cluster.recover_shard(0);
    cluster.run_blocks(10);
}

#[test]
fn sources_pay_in_order_up_to_their_max_and_their_balance() {
    let mut cluster = create_cluster(100);
    let first =
        create_transaction(1, &[(&[(0, Some(30)), (3, NO_MAX), (6, NO_MAX)], 1, BALANCE + 50)]);
    let second = create_transaction(2, &[(&[(3, NO_MAX), (0, NO_MAX), (6, NO_MAX)], 9, 5)]);
    for _ in 0..2 {
        assert_eq!(
            execute_rows(&mut cluster, None, &[first.clone(), second.clone()]),
            ["credited"; 2]
        );
        let whole = BALANCE as i64;
        assert_eq!(get_changes(&cluster, [0, 3, 6, 1, 9]), [-35, -whole, -20, whole + 50, 5]);
    }
    // Account 3 has paid nothing of the second, but owns its id.
    assert_eq!((cancel(&mut cluster, 3, 2), cancel(&mut cluster, 0, 1)), ("credited", "credited"));
    cluster.assert_settled();
}

#[test]
fn a_posting_spends_what_an_earlier_one_has_paid_but_not_what_a_later_one_will() {
    let mut cluster = create_cluster(100);
    let (funding, spending): (PostingRow, PostingRow) =
        ((&[(0, NO_MAX)], 3, 10), (&[(3, NO_MAX)], 1, BALANCE + 10));
    let rows =
        [create_transaction(1, &[spending, funding]), create_transaction(2, &[funding, spending])];
    assert_eq!(execute_rows(&mut cluster, None, &rows), ["insufficient_funds", "credited"]);
    assert_eq!(get_changes(&cluster, [0, 3, 1]), [-10, -(BALANCE as i64), BALANCE as i64 + 10]);
}

#[test]
fn one_failed_posting_rejects_all_for_good() {
    let mut cluster = create_cluster(100);
    freeze_account(&mut cluster, 12, true);
    let cases: [(PostingRow, _); 9] = [
        ((&[(3, NO_MAX)], 1, BALANCE + 100), "insufficient_funds"),
        ((&[(3, Some(1)), (6, Some(1))], 1, 3), "insufficient_funds"),
        ((&[(3, NO_MAX)], 1, 0), "invalid_amount"),
        ((&[(3, NO_MAX)], 1, Amount::MAX), "invalid_amount"),
        ((&[(3, NO_MAX), (6, NO_MAX)], 6, 1), "same_account"),
        ((&[(3, NO_MAX), (3000, NO_MAX)], 1, 1), "unknown_account"),
        ((&[(3, NO_MAX)], 3001, 1), "unknown_account"),
        ((&[(12, NO_MAX), (3, NO_MAX)], 1, 1), "account_frozen"),
        ((&[(3, NO_MAX), (2, NO_MAX)], 1, 1), "payers_not_colocated"),
    ];
    for (number, (posting, expected)) in (0..).zip(cases) {
        let row =
            create_transaction(number, &[(&[(0, NO_MAX)], 9, 5), (&[(0, NO_MAX)], 2, 5), posting]);
        assert_eq!(execute_row(&mut cluster, None, &row), expected, "{posting:?}");
        assert_eq!(
            (execute_row(&mut cluster, None, &row), cancel(&mut cluster, 0, number)),
            (expected, expected)
        );
    }
    assert_eq!(get_changes(&cluster, [0, 1, 2, 3, 6, 9, 12]), [0; 7]);
}

#[test]
fn two_customers_of_one_shard_cannot_pay_together_but_either_can_with_a_house_account() {
    let mut cluster = create_cluster(100);
    let names = (0..)
        .map(|number| format!("customer-{number}"))
        .filter(|name| get_external_id_shard(name, 3) == 0);
    let operation = LedgerOperation::CreateAccounts { external_ids: names.take(2).collect() };
    let Response::AccountsCreated(created) = cluster.execute(0, operation) else {
        panic!("no accounts")
    };
    let [first, second] = [0, 1].map(|index| (created[index].id, NO_MAX));
    let house = (create_funded_account(&mut cluster, AccountGroup::House(0)), NO_MAX);
    let rows = [
        create_transaction(1, &[(&[first, second, house], 1, 5)]),
        create_transaction(2, &[(&[first, house], 1, 5)]),
    ];
    assert_eq!(execute_rows(&mut cluster, None, &rows), ["payers_not_colocated", "credited"]);
}

#[test]
fn a_resend_that_its_records_could_not_have_paid_conflicts() {
    let mut cluster = create_cluster(100);
    let (sources, second): (&[_], PostingRow) =
        (&[(0, Some(4)), (3, NO_MAX)], (&[(6, NO_MAX)], 2, 7));
    let original = create_transaction(1, &[(sources, 1, 10), second]);
    let variants = [
        create_transaction(1, &[(sources, 1, 11), second]),
        create_transaction(1, &[(sources, 1, 4), second]),
        create_transaction(1, &[(sources, 4, 10), second]),
        create_transaction(1, &[(sources, 1, 10)]),
        create_transaction(1, &[(sources, 1, 10), second, second]),
        create_transaction(1, &[(sources, 1, 10), (&[(9, NO_MAX)], 2, 7)]),
        create_transaction(1, &[(&[(0, Some(3)), (3, NO_MAX)], 1, 10), second]),
        create_transaction(1, &[(&[(0, NO_MAX)], 1, 10), second]),
        original.clone().with_memo(create_memo("", Some(0))),
        create_transfer(1, 0, 1, 4).into(),
    ];
    // The first round finds the original in its own entry, and the second in the history.
    for _ in 0..2 {
        let rows = [&[original.clone(), original.clone()][..], &variants].concat();
        let expected = [&["credited"; 2][..], &["id_conflict"; 10]].concat();
        assert_eq!(execute_rows(&mut cluster, None, &rows), expected);
    }
    assert_eq!(get_changes(&cluster, [0, 3, 6, 1, 2]), [-4, -6, -7, 10, 7]);
}

#[test]
fn a_later_payer_cannot_reuse_the_id_and_can_be_refunded_its_part() {
    let mut cluster = create_cluster(100);
    let row = create_transaction(1, &[(&[(0, Some(4)), (3, NO_MAX)], 1, 10)]);
    assert_eq!(
        execute_rows(&mut cluster, None, &[row, create_transfer(1, 3, 2, 5).into()]),
        ["credited", "id_conflict"]
    );
    let create_refund = |number, to, amount| {
        DetailedTransfer::from(create_transfer(number, 1, to, amount))
            .with_refund_of(Some(get_id(1)))
    };
    let refunds = [
        create_refund(2, 3, 7),
        create_refund(3, 3, 6),
        create_refund(4, 0, 5),
        create_refund(5, 0, 4),
    ];
    let expected = ["refund_exceeds_original", "credited", "refund_exceeds_original", "credited"];
    assert_eq!(execute_rows(&mut cluster, None, &refunds), expected);
    assert_eq!(get_changes(&cluster, [0, 3, 1]), [0, 0, 0]);
}

#[test]
fn a_source_that_is_drained_leaves_the_fee_to_the_next() {
    let mut cluster = create_cluster(6);
    let mut requests = Vec::new();
    for round in 0..12 {
        let create_bid = |index| Transfer {
            max_fee: 3,
            ..create_transfer(100 * round + index, 3 * (50 + index), 1, 1)
        };
        cluster.submit_transfers(&Vec::from_iter((0..40).map(create_bid)), Wait::Saved);
        let mut row = create_transaction(
            round,
            &[(&[(6 * round, NO_MAX), (6 * round + 3, NO_MAX)], 4, BALANCE + 1)],
        );
        row.transfer.max_fee = 100;
        requests.push(submit_rows(&mut cluster, None, &[row]));
        cluster.run_blocks(1);
    }
    let mut total_fee = 0;
    for (round, request) in (0..).zip(requests) {
        let expected = match cluster.wait_for_results(request)[0].into_credited() {
            TransferResult::Credited { fee, .. } => {
                total_fee += fee;
                [0, BALANCE - 1 - fee]
            }
            _ => [BALANCE; 2],
        };
        assert_eq!(
            [6 * round, 6 * round + 3].map(|account| cluster.get_balance(account)),
            expected
        );
    }
    assert!(total_fee > 0, "no transaction paid a fee");
    cluster.run_blocks(20);
    cluster.assert_settled();
}

#[test]
fn a_partly_restored_transaction_is_incomplete_until_a_funded_resend() {
    let mut cluster = create_cluster(100);
    let backup = cluster.shards[0].clone();
    // The first payer's only record is local, so the recovery restores none of its own.
    let row =
        create_transaction(1, &[(&[(0, Some(4)), (3, Some(6))], 6, 10), (&[(6, NO_MAX)], 1, 20)]);
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
    rewind_shard(&mut cluster, backup);
    assert_eq!(get_changes(&cluster, [0, 3, 6, 1]), [0, 0, -20, 20]);
    assert_eq!(cancel(&mut cluster, 0, 1), "incomplete");

    freeze_account(&mut cluster, 3, true);
    assert_eq!(execute_row(&mut cluster, None, &row), "incomplete");
    freeze_account(&mut cluster, 3, false);
    for _ in 0..2 {
        assert_eq!(execute_rows(&mut cluster, None, &[row.clone(), row.clone()]), ["credited"; 2]);
        assert_eq!(get_changes(&cluster, [0, 3, 6, 1]), [-4, -6, -10, 20]);
    }
    assert_eq!(cancel(&mut cluster, 0, 1), "credited");
}

#[test]
fn a_restored_payment_recreates_the_lost_account_that_owns_its_id() {
    let mut cluster = create_cluster(100);
    let house = create_funded_account(&mut cluster, AccountGroup::House(0));
    let backup = cluster.shards[0].clone();
    let mut keys = (0..).map(|number| format!("bonus-{number}"));
    let external_ids = Vec::from_iter(keys.find(|key| get_external_id_shard(key, 3) == 0));
    let first_payer = match cluster.execute(0, LedgerOperation::CreateAccounts { external_ids }) {
        Response::AccountsCreated(accounts) => accounts[0].id,
        response => panic!("{response:?}"),
    };
    let row = create_transaction(1, &[(&[(first_payer, NO_MAX), (house, NO_MAX)], 1, 20)]);
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
    rewind_shard(&mut cluster, backup);
    assert!(cluster.get_ledger(0).get_account(first_payer).is_some());
    assert_eq!(execute_row(&mut cluster, None, &row), "credited");
    assert_eq!((cluster.get_balance(house), get_changes(&cluster, [1])), (80, [20]));
}

#[test]
fn a_resend_pays_the_rest_of_a_posting_whose_first_sources_were_restored() {
    let mut partial_count = 0;
    // A quota of 2 credits the three payments in two blocks, and the shard is lost at each tick of those.
    for tick_count in 0..60 {
        let mut cluster = create_cluster(2);
        let backup = cluster.shards[0].clone();
        let row = create_transaction(1, &[(&[(0, Some(4)), (3, Some(5)), (6, NO_MAX)], 1, 20)]);
        submit_rows(&mut cluster, None, std::slice::from_ref(&row));
        (0..tick_count).for_each(|_| cluster.run_tick());
        rewind_shard(&mut cluster, backup);
        partial_count += usize::from((1..20).contains(&get_changes(&cluster, [1])[0]));
        while execute_row(&mut cluster, None, &row) != "credited" {}
        assert_eq!(
            get_changes(&cluster, [0, 3, 6, 1]),
            [-4, -5, -11, 20],
            "after {tick_count} ticks"
        );
    }
    assert!(partial_count > 0, "no recovery restored a part of the posting");
}

#[test]
fn a_capture_pays_all_its_legs_from_the_hold_or_leaves_it_open() {
    let mut cluster = create_cluster(100);
    assert_eq!(
        execute_row(&mut cluster, Create, &create_hold(1, BALANCE, Memo::default())),
        "credited"
    );
    let refused = [
        (create_capture(1, &[(1, BALANCE), (3, 1)]), "amount_exceeds_hold"),
        (
            create_capture(1, &[(1, SUPPLY_MAX), (2, SUPPLY_MAX), (3, SUPPLY_MAX)]),
            "amount_exceeds_hold",
        ),
        (create_capture(1, &[(1, 5), (3000, 1)]), "unknown_account"),
        (create_capture(1, &[(1, 5), (0, 1)]), "same_account"),
        (create_capture(1, &[(1, 5), (3, 0)]), "invalid_amount"),
    ];
    for (row, expected) in refused {
        assert_eq!(execute_row(&mut cluster, Capturing, &row), expected);
    }
    let capture = create_capture(1, &[(1, 50), (3, 7), (2, 3)]);
    freeze_account(&mut cluster, 0, true);
    let request = submit_rows(&mut cluster, Some(Capturing), std::slice::from_ref(&capture));
    assert_eq!(cluster.wait_for_results(request)[0].get_status_name(), "retry_later");
    freeze_account(&mut cluster, 0, false);
    assert_eq!(cluster.get_ledger(0).get_account(0).unwrap().held, BALANCE);

    let first_leg =
        Capture { id: get_id(1), from: 0, amount: Some(50), max_fee: 0 }.to_row().into();
    let rows =
        [capture.clone(), capture.clone(), create_capture(1, &[(1, 50), (3, 10)]), first_leg];
    for _ in 0..2 {
        assert_eq!(
            execute_rows(&mut cluster, Capturing, &rows),
            ["credited", "credited", "hold_captured", "hold_captured"]
        );
    }
    assert_eq!(
        (execute_row(&mut cluster, None, &capture), cancel(&mut cluster, 0, 1)),
        ("id_conflict", "credited")
    );
    assert_eq!(get_changes(&cluster, [0, 1, 3, 2]), [-60, 50, 7, 3]);
    assert_eq!(cluster.get_ledger(0).get_account(0).unwrap().held, 0);
    cluster.assert_settled();
}

#[test]
fn a_capture_inherits_each_field_of_the_memo_that_it_lacks() {
    let (mut cluster, memo) = (create_cluster(100), create_memo("order", Some(5)));
    let holds = [1, 2, 3, 4, 5].map(|number| create_hold(number, 10, memo));
    submit_rows(&mut cluster, Some(Create), &holds);
    // The holds are still in the entry that is being built.
    let captures = [
        create_capture(1, &[]),
        create_capture(2, &[]).with_memo(create_memo("", Some(6))),
        create_capture(3, &[(1, 4)]),
    ];
    for _ in 0..2 {
        assert_eq!(execute_rows(&mut cluster, Capturing, &captures), ["credited"; 3]);
    }
    assert_eq!(execute_row(&mut cluster, Void, &create_void_row(0, get_id(4)).into()), "credited");
    let credits = cluster.shards[1].history.iter_detailed().map(|it| it.details.get_memo());
    assert_eq!(Vec::from_iter(credits), [memo, create_memo("order", Some(6)), memo]);

    let other_memo = create_memo("other", Some(5));
    assert_eq!(
        execute_row(&mut cluster, Capturing, &create_capture(1, &[]).with_memo(other_memo)),
        "hold_captured"
    );
    assert_eq!(execute_rows(&mut cluster, Create, &holds), ["credited"; 5]);
    assert_eq!(
        execute_rows(&mut cluster, Create, &holds.map(|it| it.with_memo(other_memo))),
        ["id_conflict"; 5]
    );

    let mut snapshot = Vec::new();
    cluster.get_ledger(0).encode_snapshot(&mut snapshot);
    let restored = bursa_ledger::Ledger::decode_snapshot(cluster.config, 0, &snapshot).unwrap();
    let open = restored.list_holds(0, TransferId::nil(), 10).unwrap();
    assert_eq!(Vec::from_iter(open.iter().map(|hold| (hold.id, hold.memo))), [(get_id(5), memo)]);
}

#[test]
fn a_resend_completes_a_capture_whether_or_not_its_hold_was_lost() {
    for is_hold_lost in [false, true] {
        let (mut cluster, memo) = (create_cluster(100), create_memo("order", None));
        let empty = cluster.shards[0].clone();
        execute_rows(&mut cluster, Create, &[create_hold(1, 100, memo), create_hold(2, 9, memo)]);
        let backup = if is_hold_lost { empty } else { cluster.shards[0].clone() };
        let captures = [create_capture(1, &[(3, 7), (1, 50)]), create_capture(2, &[])];
        assert_eq!(execute_rows(&mut cluster, Capturing, &captures), ["credited"; 2]);
        rewind_shard(&mut cluster, backup);
        assert_eq!(cancel(&mut cluster, 0, 1), "incomplete");
        for _ in 0..2 {
            assert_eq!(execute_rows(&mut cluster, Capturing, &captures), ["credited"; 2]);
            assert_eq!(get_changes(&cluster, [0, 3, 1]), [-66, 7, 59]);
        }
        let local_leg = cluster.shards[0]
            .history
            .iter_detailed()
            .find(|it| it.record.kind == RecordKind::Local);
        assert_eq!(local_leg.unwrap().details.get_memo(), memo);
    }
}

#[test]
fn a_resend_that_completes_a_capture_cannot_exceed_its_hold() {
    // Later versions store a digest, which allows no change of an amount.
    let mut cluster = Cluster::new(3, 100);
    activate_version(&mut cluster, ClusterVersion(8));
    execute_rows(&mut cluster, Create, &[create_hold(1, 100, Memo::default())]);
    let backup = cluster.shards[0].clone();
    let capture_legs = |cluster: &mut Cluster, local_amount| {
        execute_rows(cluster, Capturing, &[create_capture(1, &[(3, local_amount), (1, 50)])])
    };
    assert_eq!(capture_legs(&mut cluster, 7), ["credited"]);
    rewind_shard(&mut cluster, backup);
    assert_eq!(capture_legs(&mut cluster, 51), ["hold_captured"]);
    assert_eq!(capture_legs(&mut cluster, 50), ["credited"]);
    assert_eq!(get_changes(&cluster, [0, 3, 1]), [-100, 50, 50]);
}

#[test]
fn malformed_sources_fail_the_request() {
    let mut cluster = create_cluster(100);
    let valid =
        create_transaction(1, &[(&[(0, NO_MAX), (3, NO_MAX)], 1, 5), (&[(3, NO_MAX)], 2, 5)]);
    type Change = fn(&mut Vec<(u8, PostingSource)>);
    let changes: [Change; 5] = [
        |sources| _ = sources.pop(),
        |sources| sources[2].0 = 2,
        |sources| sources.swap(0, 1),
        |sources| sources[1].1.account = 0,
        |sources| {
            sources.extend((2..=SOURCE_COUNT_MAX as u64).map(|index| (1, (3 * index).into())))
        },
    ];
    let mut cases = Vec::from(changes.map(|change| {
        let mut row = valid.clone();
        change(&mut row.details.sources);
        (None, row)
    }));
    cases.extend([(Some(Capturing), valid), (Some(Void), create_capture(1, &[(1, 1)]))]);
    for (action, row) in cases {
        let request = submit_rows(&mut cluster, action, &[row]);
        let response = cluster.wait_for_request(request);
        assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");
    }
}
