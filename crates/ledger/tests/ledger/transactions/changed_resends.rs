//! One id is one request: a resend that changes any field but `max_fee` moves no money.

use super::*;

const BONUS: (AccountId, Option<Amount>) = (0, NO_MAX);
const CASH: (AccountId, Option<Amount>) = (3, NO_MAX);
const CREDIT: (AccountId, Option<Amount>) = (6, NO_MAX);

/// Where the leader finds the first use of an id.
#[derive(Clone, Copy, Debug)]
enum Location {
    SameEntry,
    EntryInFlight,
    IdIndex,
    Prefetch,
}

/// Requires that `changed` conflicts with `original` and pays nothing, wherever that is found.
fn assert_conflict(
    (original, expected): (&DetailedTransfer, &str),
    action: Option<HoldAction>,
    changed: &DetailedTransfer,
) {
    use Location::*;
    let accounts = [0, 1, 2, 3, 6, 9];
    let mut control = create_cluster(100);
    assert_eq!(execute_row(&mut control, None, original), expected);
    for location in [SameEntry, EntryInFlight, IdIndex, Prefetch] {
        let mut cluster = create_cluster(100);
        cluster.commit_ticks = 3;
        let first = submit_rows(&mut cluster, None, std::slice::from_ref(original));
        match location {
            SameEntry => {}
            EntryInFlight => cluster.run_tick(),
            IdIndex | Prefetch => cluster.run_blocks(2),
        }
        let (transfers, details) = (vec![changed.transfer], vec![changed.details.clone()]);
        let operation = LedgerOperation::from_rows(action, transfers, details, Wait::Credited);
        let second = match location {
            Prefetch => cluster.submit_after_eviction(0, operation),
            _ => cluster.submit(0, operation),
        };
        let outcomes = [first, second].map(|it| get_outcomes(&cluster.wait_for_results(it))[0]);
        assert_eq!(outcomes, [expected, "id_conflict"], "{location:?}: {changed:?}");
        assert_eq!(get_changes(&cluster, accounts), get_changes(&control, accounts));
        if !matches!(location, Prefetch) {
            assert_eq!(execute_row(&mut cluster, None, original), expected);
        }
    }
}

fn create_hold_with_lifetime(amount: Amount, expires_in_ms: u64) -> DetailedTransfer {
    Hold { id: get_id(1), from: 0, to: 1, amount, expires_in_ms }.to_row().into()
}

#[test]
fn a_transaction_uses_up_its_id_for_every_payer_that_it_names() {
    // The first two sources pay, and the third does not.
    let original = create_transaction(1, &[(&[BONUS, CASH, CREDIT], 1, BALANCE + 5)]);
    let sources: [&[_]; 5] =
        [&[CASH], &[CREDIT], &[CASH, BONUS], &[(9, NO_MAX), BONUS], &[(9, NO_MAX), CREDIT]];
    for sources in sources {
        assert_conflict((&original, "credited"), None, &create_transaction(1, &[(sources, 1, 5)]));
    }
    for from in [3, 6] {
        assert_conflict((&original, "credited"), None, &create_transfer(1, from, 1, 5).into());
        let hold = Hold { id: get_id(1), from, to: 1, amount: 5, expires_in_ms: 1000 };
        assert_conflict((&original, "credited"), Some(Create), &hold.to_row().into());
    }
    let with_first_source = create_transaction(1, &[(&[BONUS, CASH], 1, 5)]);
    assert_conflict((&create_transfer(1, 3, 1, 5).into(), "credited"), None, &with_first_source);
    let rejected = create_transaction(1, &[(&[BONUS, CASH], 1, 3 * BALANCE)]);
    assert_conflict((&rejected, "insufficient_funds"), None, &create_transfer(1, 3, 1, 5).into());
}

#[test]
fn a_cancel_by_a_later_payer_stops_the_transaction_or_names_its_first_payer() {
    let mut cluster = create_cluster(100);
    let [late, paid] = [1, 2].map(|number| create_transaction(number, &[(&[BONUS, CASH], 1, 5)]));
    assert_eq!(cancel(&mut cluster, 3, 1), "cancelled");
    assert_eq!(execute_rows(&mut cluster, None, &[late, paid]), ["cancelled", "credited"]);
    let response = cluster.execute(0, LedgerOperation::Cancel { from: 3, id: get_id(2) });
    let expected = RequestError::NotFirstPayer { account: 3, first_payer: 0, id: get_id(2) };
    assert_eq!(response, Response::Failed(expected));
}

#[test]
fn a_resend_that_changes_only_what_has_paid_nothing_conflicts() {
    let original = create_transaction(1, &[(&[BONUS, CASH], 1, 5)]);
    let sources: [&[_]; 4] =
        [&[BONUS], &[BONUS, CREDIT], &[(0, Some(5)), CASH], &[BONUS, (3, Some(1))]];
    for sources in sources {
        assert_conflict((&original, "credited"), None, &create_transaction(1, &[(sources, 1, 5)]));
    }
}

#[test]
fn a_corrected_resend_does_not_replay_the_rejection() {
    let create_split = |[first, second]: [(AccountId, Amount); 2]| {
        create_transaction(1, &[first, second].map(|(to, amount)| (&[BONUS][..], to, amount)))
    };
    let corrected = create_split([(1, 10), (2, 10)]);
    assert_conflict((&create_split([(1, 10), (3000, 10)]), "unknown_account"), None, &corrected);
    assert_conflict((&create_split([(1, 20), (2, 0)]), "invalid_amount"), None, &corrected);
    let [unfunded, funded] =
        [&[BONUS][..], &[BONUS, CASH]].map(|it| create_transaction(1, &[(it, 1, BALANCE + 1)]));
    assert_conflict((&unfunded, "insufficient_funds"), None, &funded);
}

#[test]
fn a_hold_with_another_lifetime_conflicts_in_every_state() {
    for (amount, expected) in [(5, "credited"), (BALANCE + 1, "insufficient_funds")] {
        let mut cluster = create_cluster(100);
        let rows = [60_000, 60_000, 60_001].map(|it| create_hold_with_lifetime(amount, it));
        let expected = [expected, expected, "id_conflict"];
        for _ in 0..2 {
            assert_eq!(execute_rows(&mut cluster, Create, &rows), expected);
        }
        let mut snapshot = Vec::new();
        cluster.get_ledger(0).encode_snapshot(&mut snapshot);
        let restored = bursa_ledger::Ledger::decode_snapshot(cluster.config, 0, &snapshot).unwrap();
        assert!(restored == *cluster.get_ledger(0), "the snapshot lacks the lifetime");

        // The first round finds the ending in its own entry.
        submit_rows(&mut cluster, Some(Void), &[create_void_row(0, get_id(1)).into()]);
        for _ in 0..2 {
            assert_eq!(execute_rows(&mut cluster, Create, &rows), expected);
        }
        assert_eq!(execute_row(&mut cluster, None, &rows[0]), "id_conflict");
    }
}

#[test]
fn a_hold_that_arrives_before_the_version_barrier_stores_its_lifetime() {
    let mut cluster = Cluster::new(3, 100);
    cluster.shards[0].leader.as_mut().unwrap().set_cluster_version(ClusterVersion::LATEST);
    for (lifetime_ms, expected) in [(60_000, "credited"), (60_001, "id_conflict")] {
        let row = create_hold_with_lifetime(5, lifetime_ms);
        assert_eq!(execute_row(&mut cluster, Create, &row), expected);
    }
}

#[test]
fn a_capture_that_omits_its_own_memo_is_no_replay() {
    for legs in [&[][..], &[(1, 4), (2, 4)]] {
        let mut cluster = create_cluster(100);
        execute_row(&mut cluster, Create, &create_hold(1, 10, Memo::default()));
        let capture = create_capture(1, legs).with_memo(create_memo("order", None));
        let rows = [capture.clone(), capture, create_capture(1, legs)];
        let expected = ["credited", "credited", "hold_captured"];
        assert_eq!(execute_rows(&mut cluster, Capturing, &rows), expected);
    }
}

#[test]
fn the_lost_leg_of_a_capture_can_change_its_payee_but_not_its_amount() {
    for is_hold_lost in [false, true] {
        let mut cluster = create_cluster(100);
        let empty = cluster.shards[0].clone();
        execute_row(&mut cluster, Create, &create_hold(1, 100, Memo::default()));
        let backup = if is_hold_lost { empty } else { cluster.shards[0].clone() };
        let create_row = |to, amount| create_capture(1, &[(1, 40), (to, amount)]);
        assert_eq!(execute_row(&mut cluster, Capturing, &create_row(3, 50)), "credited");
        rewind_shard(&mut cluster, backup);
        for amount in [49, 51, 900] {
            assert_eq!(
                execute_row(&mut cluster, Capturing, &create_row(3, amount)),
                "hold_captured"
            );
            assert_eq!(execute_row(&mut cluster, None, &create_row(3, amount)), "id_conflict");
        }
        assert_eq!(execute_row(&mut cluster, Capturing, &create_row(6, 50)), "credited");
        assert_eq!(get_changes(&cluster, [0, 1, 3, 6]), [-90, 40, 0, 50]);
    }
}

#[test]
fn an_admin_completes_a_transaction_from_its_payments_and_the_original_still_replays() {
    // The second has no cross-shard payment, so the recovery restores nothing of it.
    for payee in [1, 9] {
        let mut cluster = create_cluster(100);
        let backup = cluster.shards[0].clone();
        let original =
            create_transaction(1, &[(&[BONUS, CASH], payee, 5), (&[CASH, CREDIT], 12, 7)]);
        assert_eq!(execute_row(&mut cluster, None, &original), "credited");
        rewind_shard(&mut cluster, backup);
        let rebuilt = create_transaction(1, &[(&[BONUS], payee, 5), (&[CASH], 12, 7)]);
        for _ in 0..2 {
            let operation = LedgerOperation::Resend {
                kind: ResendKind::Transfers.into(),
                transfers: vec![rebuilt.transfer],
                details: vec![rebuilt.details.clone()],
                bounds: vec![RowBounds::default()],
            };
            let request = cluster.submit(0, operation);
            assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["credited"]);
            assert_eq!(execute_row(&mut cluster, None, &original), "credited");
        }
        assert_eq!(get_changes(&cluster, [0, 3, payee, 12]), [-5, -7, 5, 7]);
    }
}

#[test]
fn the_records_of_version_8_replay_and_are_not_paid_again() {
    let mut cluster = Cluster::new(3, 100);
    activate_version(&mut cluster, ClusterVersion(8));
    let rows = [
        create_transaction(2, &[(&[(0, Some(2)), CASH, CREDIT], 1, 5)]),
        create_transaction(3, &[(&[BONUS, CASH], 1, 3 * BALANCE)]),
    ];
    let hold = create_hold_with_lifetime(5, 60_000);
    for _ in 0..2 {
        assert_eq!(execute_rows(&mut cluster, None, &rows), ["credited", "insufficient_funds"]);
        assert_eq!(execute_row(&mut cluster, Create, &hold), "credited");
        activate_version(&mut cluster, ClusterVersion::LATEST);
        let without_bonus = create_transaction(2, &[(&[CASH, CREDIT], 1, 5)]);
        assert_eq!(execute_row(&mut cluster, None, &without_bonus), "id_conflict");
    }
    assert_eq!(get_changes(&cluster, [3, 6, 1]), [-3, 0, 5]);
    let has_new_format = |it: DetailedRecord| {
        it.details.request_digest.is_some() || it.record.kind == RecordKind::IdReserved
    };
    assert!(!cluster.shards[0].history.iter_detailed().any(has_new_format));
}

#[test]
fn the_stored_digests_are_pinned() {
    let mut cluster = create_cluster(100);
    let rows = [5, 3 * BALANCE].map(|it| create_transaction(it, &[(&[(0, Some(5)), CASH], 9, it)]));
    assert_eq!(execute_rows(&mut cluster, None, &rows), ["credited", "insufficient_funds"]);
    let digests =
        cluster.shards[0].history.iter_detailed().filter_map(|it| it.details.request_digest);
    assert_eq!(Vec::from_iter(digests), [0x51507882ffb5758f, 0x3ad5812515785eff]);
}

#[test]
fn a_resent_creation_looks_up_the_lifetime_although_its_hold_is_still_open() {
    let mut cluster = create_cluster(100);
    let row = create_hold_with_lifetime(5, 60_000);
    assert_eq!(execute_row(&mut cluster, Create, &row), "credited");
    for (action, expected) in [(Create, &[0][..]), (Void, &[])] {
        let (rows, mut indexes) = (vec![row.transfer], vec![0]);
        let operation = LedgerOperation::Hold { action, rows, wait: Wait::Saved };
        cluster.get_ledger(0).skip_open_holds(&operation, &mut indexes);
        assert_eq!(indexes, expected, "{action:?}");
    }
}
