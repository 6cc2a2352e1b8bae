//! Rows that become pending after their batch has recorded their file.

use std::sync::atomic::{AtomicBool, Ordering};

use bursa_protocol::{CancelCause, RunState};

use super::*;

const CORRECTED: &str = "E-1,1,110\nE-2,2,210\nE-3,3,310\n";
const CORRECTED_BALANCES: [Amount; 3] = [11_000, 21_000, 31_000];

/// Returns a cluster in which every row of batch `jan` is rejected.
fn reject_january() -> TestCluster {
    let cluster = start_cluster("");
    cluster.run_command("limits set 0 --day 0").assert_code(0);
    run_payroll(&cluster, "run --allow-partial", "jan", JANUARY).assert_contains("limit_exceeded");
    cluster.run_command("limits clear 0").assert_code(0);
    cluster
}

fn load_january(cluster: &TestCluster, name: &str) -> Payroll {
    load_payroll(cluster, name, JANUARY)
}

pub fn load_payroll(cluster: &TestCluster, name: &str, rows: &str) -> Payroll {
    let text = format!("reference,account,amount\n{rows}");
    let rows =
        read_rows(text.as_bytes(), &FileOptions::new(cluster.client.get_currency())).unwrap();
    let payer = cluster.block_on(cluster.client.get_account(0)).unwrap().unwrap();
    let loading = Payroll::load(cluster.client.clone(), payer, name, rows, SystemTime::now());
    cluster.block_on(loading).unwrap()
}

#[test]
fn rows_that_were_recorded_as_rejected_are_compared_once_they_are_pending() {
    let cluster = reject_january();
    run_payroll(&cluster, "run", "corrected", CORRECTED).assert_code(0);
    for added_row in ["", "E-4,4,5\n"] {
        let rows = format!("{CORRECTED}{added_row}");
        run_payroll(&cluster, "run", "jan", &rows).assert_code(1).assert_contains("limit_exceeded");
        let renamed_rows = format!("{}{added_row}", CORRECTED.replace("E-", "F-"));
        for (action, rows) in [("run --retry-rejected", &rows), ("run", &renamed_rows)] {
            run_payroll(&cluster, action, "jan", rows)
                .assert_code(1)
                .assert_contains("same payees and amounts as batch \"corrected\"");
        }
    }
    assert_eq!(get_balances(&cluster), CORRECTED_BALANCES);
    assert_eq!(cluster.get_balance(4), 500);

    run_payroll(&cluster, "run --retry-rejected --allow-same-content", "jan", CORRECTED)
        .assert_code(0);
    assert_eq!(get_balances(&cluster), CORRECTED_BALANCES.map(|balance| 2 * balance));
    assert_eq!(cluster.run_json("payroll show --from 0 --batch jan", 0)["status"], "complete");
}

#[test]
fn a_retry_of_an_unchanged_file_is_compared_with_later_batches() {
    let cluster = start_cluster("");
    let cancel = format!("cancel 0 {} --as-payer", derive_row_id("jan", "E-1", 0));
    cluster.run_command(&cancel).assert_code(0);
    run_payroll(&cluster, "run --allow-same-content", "jan", JANUARY).assert_code(1);
    // One match is less than half of either batch.
    run_payroll(&cluster, "run", "extra", "a,1,100\nb,4,1\nc,5,1\n").assert_code(0);
    for action in ["check --retry-rejected", "run --retry-rejected"] {
        run_payroll(&cluster, action, "jan", JANUARY).assert_code(1).assert_contains("\"extra\"");
    }
    assert_eq!(get_balances(&cluster), [10_000, 20_000, 30_000]);
}

#[test]
fn a_retry_is_compared_with_a_batch_that_opens_after_its_guards() {
    let cluster = reject_january();
    let mut payroll = load_january(&cluster, "jan");
    payroll.reset_rejected_rows();
    assert_eq!(cluster.block_on(payroll.find_refusals(Overrides::default())).unwrap().len(), 0);
    run_payroll(&cluster, "run --allow-same-content", "other", JANUARY).assert_code(0);
    assert_eq!(cluster.block_on(payroll.open_batch(Overrides::default())).unwrap().len(), 1);
}

#[test]
fn a_batch_with_a_rejected_row_is_resumed_without_its_override() {
    let cluster = start_cluster("");
    run_payroll(&cluster, "run", "jan", JANUARY).assert_code(0);
    // The run is interrupted after it has opened its batch, and one row is rejected.
    let mut payroll = load_january(&cluster, "bonus");
    let overrides = Overrides { allows_same_content: true, ..Default::default() };
    assert_eq!(cluster.block_on(payroll.open_batch(overrides)).unwrap().len(), 0);
    let cancel = format!("cancel 0 {} --as-payer", derive_row_id("bonus", "E-1", 0));
    cluster.run_command(&cancel).assert_code(0);

    run_payroll(&cluster, "run", "bonus", JANUARY).assert_code(1).assert_contains("2 paid now");
}

#[test]
fn new_references_for_rows_that_their_first_run_rejected_are_compared() {
    let cluster = reject_january();
    run_payroll(&cluster, "run --allow-same-content", "other", JANUARY).assert_code(0);
    run_payroll(&cluster, "run", "jan", &JANUARY.replace("E-", "F-"))
        .assert_code(1)
        .assert_contains("same payees and amounts as batch \"other\"");
    assert_eq!(get_balances(&cluster), [10_000, 20_000, 30_000]);
}

#[test]
fn an_interrupted_retry_is_compared_with_earlier_batches_again() {
    let cluster = reject_january();
    run_payroll(&cluster, "run --allow-same-content", "bonus", JANUARY).assert_code(0);
    let mut payroll = load_january(&cluster, "jan");
    payroll.reset_rejected_rows();
    let overrides = Overrides { allows_same_content: true, ..Default::default() };
    assert_eq!(cluster.block_on(payroll.open_batch(overrides)).unwrap().len(), 0);

    let output = run_payroll(&cluster, "run --retry-rejected", "jan", JANUARY);
    output.assert_code(1).assert_contains("same payees and amounts as batch \"bonus\"");
    run_payroll(&cluster, "run --retry-rejected --allow-same-content", "jan", JANUARY)
        .assert_code(0);
    assert_eq!(get_balances(&cluster), [20_000, 40_000, 60_000]);
}

#[test]
fn a_row_gets_at_most_16_ids() {
    let cluster = start_cluster("");
    let cancel_id = |reference, generation| {
        let id = derive_row_id("jan", reference, generation);
        cluster.block_on(cluster.client.cancel_as_payer(0, id)).unwrap();
    };
    (0..16).for_each(|generation| cancel_id("a", generation));
    (0..15).for_each(|generation| cancel_id("b", generation));
    let rows = "a,1,1\nb,2,2\n";
    let output = run_payroll(&cluster, "run --retry-rejected", "jan", rows);
    output.assert_code(1).assert_contains("line 2").assert_contains("give it a new reference");
    run_payroll(&cluster, "run --retry-rejected --allow-partial", "jan", rows).assert_code(1);
    assert_eq!(get_balances(&cluster), [0, 200]);
    run_payroll(&cluster, "run", "jan", "a2,1,1\nb,2,2\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [100, 200]);
}

#[test]
fn an_interrupted_retry_is_compared_with_later_batches() {
    let cluster = reject_january();
    let mut payroll = load_january(&cluster, "jan");
    payroll.reset_rejected_rows();
    assert_eq!(cluster.block_on(payroll.open_batch(Overrides::default())).unwrap().len(), 0);
    run_payroll(&cluster, "run --allow-same-content", "other", JANUARY).assert_code(0);

    run_payroll(&cluster, "run --retry-rejected", "jan", JANUARY)
        .assert_code(1)
        .assert_contains("same payees and amounts as batch \"other\"");
    assert_eq!(get_balances(&cluster), [10_000, 20_000, 30_000]);
    run_payroll(&cluster, "run --retry-rejected --allow-same-content", "jan", JANUARY)
        .assert_code(0);
    assert_eq!(get_balances(&cluster), [20_000, 40_000, 60_000]);
}

#[test]
fn a_retry_does_not_store_the_unchanged_file_again() {
    let cluster = reject_january();
    let batch_client = cluster.client.create_payroll_client(0, "other");
    let count_chunks = || count_chunks(&cluster, &batch_client);
    assert_eq!(count_chunks(), 1);

    run_payroll(&cluster, "run --retry-rejected", "jan", JANUARY).assert_code(0);
    let chunk_count = count_chunks();
    assert!(chunk_count == 1, "the shard stores {chunk_count} copies of the unchanged file");
}

#[test]
fn an_opening_of_its_own_batch_does_not_hide_later_batches_from_an_interrupted_retry() {
    let cluster = reject_january();
    let mut payroll = load_january(&cluster, "jan");
    payroll.reset_rejected_rows();
    assert_eq!(cluster.block_on(payroll.open_batch(Overrides::default())).unwrap().len(), 0);
    run_payroll(&cluster, "run --allow-same-content", "other", JANUARY).assert_code(0);
    run_payroll(&cluster, "run", "jan", "E-4,4,5\n").assert_code(0);

    run_payroll(&cluster, "run --retry-rejected", "jan", JANUARY)
        .assert_code(1)
        .assert_contains("same payees and amounts as batch \"other\"");
    assert_eq!(get_balances(&cluster), [10_000, 20_000, 30_000]);
}

#[test]
fn a_retry_completes_its_batch_after_a_rerun_with_a_pending_row_has_opened_it() {
    let cluster = reject_january();
    let rows = format!("{JANUARY}E-4,4,5\n");
    let mut retry = load_payroll(&cluster, "jan", &rows);
    retry.reset_rejected_rows();
    assert_eq!(cluster.block_on(retry.open_batch(Overrides::default())).unwrap().len(), 0);
    run_payroll(&cluster, "run", "jan", &rows).assert_code(1).assert_contains("1 paid now");

    pay_open_batch(&cluster, &mut retry, false);
    cluster.block_on(retry.complete_batch()).unwrap();
    assert_eq!(cluster.run_json("payroll show --from 0 --batch jan", 0)["status"], "complete");
}

#[test]
fn a_rerun_that_opens_after_a_concurrent_retry_keeps_the_batch_complete_only_for_its_payments() {
    for (retried_row, expected_status) in [("E-4,4,5\n", "complete"), ("E-5,5,5\n", "incomplete")] {
        let cluster = reject_january();
        let mut rerun = load_payroll(&cluster, "jan", &format!("{JANUARY}E-4,4,5\n"));
        run_payroll(&cluster, "run --retry-rejected", "jan", &format!("{JANUARY}{retried_row}"))
            .assert_code(0);
        assert_eq!(cluster.block_on(rerun.open_batch(Overrides::default())).unwrap().len(), 0);
        let batch = cluster.run_json("payroll show --from 0 --batch jan", 0);
        assert_eq!(batch["status"], expected_status);
    }
}

#[test]
fn a_run_resumes_after_a_duplicate_command_is_stopped_but_not_after_a_cancel() {
    // The quota stretches the run over 100 blocks or more, so that both cancels land inside it.
    let cluster = start_cluster("--receipt-quota 5");
    let rows = create_rows("E", 1..=2000);
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
    let mut command = cluster.directory.create_command("payroll run pay.csv --from 0 --batch jan");
    let mut first = command.stdout(Stdio::null()).spawn().unwrap();
    let batch_client = cluster.client.create_payroll_client(0, "jan");
    let get_run = || cluster.block_on(batch_client.get_status()).unwrap().run;
    wait_until("the run has started", || get_run().is_some());
    let (first_id, is_stopping) = (get_run().unwrap().start.id, false.into());
    let options =
        PaymentOptions { max_fee: 0, stall_timeout: TIMEOUT, overrides: Overrides::default() };
    let mut duplicate = load_payroll(&cluster, "jan", &rows);
    let stop = |_| AtomicBool::store(&is_stopping, true, Ordering::Relaxed);
    assert_eq!(cluster.block_on(duplicate.pay_rows(options, &is_stopping, stop)), Ok(None));
    wait_until("the first command has resumed", || get_run().unwrap().start.id != first_id);

    let (second_id, mut duplicate) =
        (get_run().unwrap().start.id, load_payroll(&cluster, "jan", &rows));
    let cancel = |_| drop(cluster.run_json("payroll cancel --from 0 --batch jan", 0));
    assert_eq!(cluster.block_on(duplicate.pay_rows(options, &false.into(), cancel)), Ok(None));
    assert_eq!(first.wait().unwrap().code(), Some(1));
    let run = get_run().unwrap();
    assert_eq!((run.start.id, run.state), (second_id, RunState::Cancelled(CancelCause::Request)));
}

pub fn pay_open_batch(cluster: &TestCluster, payroll: &mut Payroll, allows_repeated_payee: bool) {
    let overrides = Overrides { allows_repeated_payee, ..Default::default() };
    let options = PaymentOptions { max_fee: 0, stall_timeout: TIMEOUT, overrides };
    assert_eq!(cluster.block_on(payroll.pay_rows(options, &false.into(), |_| {})), Ok(None));
}

fn get_status(cluster: &TestCluster) -> serde_json::Value {
    cluster.run_json("payroll show --from 0 --batch jan", 0)["status"].take()
}

#[test]
fn a_rerun_during_a_retry_leaves_a_batch_with_other_paid_rows_complete() {
    let cluster = reject_january();
    run_payroll(&cluster, "run", "jan", "E-5,5,7\n").assert_code(0);
    let rows = format!("{JANUARY}E-4,4,5\n");
    let mut retry = load_payroll(&cluster, "jan", &rows);
    retry.reset_rejected_rows();
    assert_eq!(cluster.block_on(retry.open_batch(Overrides::default())).unwrap().len(), 0);
    run_payroll(&cluster, "run", "jan", &rows).assert_code(1).assert_contains("1 paid now");
    pay_open_batch(&cluster, &mut retry, false);
    cluster.block_on(retry.complete_batch()).unwrap();
    assert_eq!(get_status(&cluster), "complete");
}

#[test]
fn a_run_does_not_complete_a_concurrent_file_with_other_references() {
    let cluster = start_cluster("");
    let [mut first, mut second] =
        [JANUARY, JANUARY_RETYPED].map(|it| load_payroll(&cluster, "jan", it));
    for payroll in [&mut first, &mut second] {
        assert_eq!(cluster.block_on(payroll.open_batch(Overrides::default())).unwrap().len(), 0);
    }
    pay_open_batch(&cluster, &mut first, false);
    cluster.block_on(first.complete_batch()).unwrap();
    assert_eq!(get_status(&cluster), "incomplete");
}

#[test]
fn the_last_payment_of_a_second_file_completes_its_batch_without_the_client() {
    let cluster = start_cluster("");
    run_payroll(&cluster, "run", "jan", "E-5,5,7\n").assert_code(0);
    let mut payroll = load_january(&cluster, "jan");
    assert_eq!(cluster.block_on(payroll.open_batch(Overrides::default())).unwrap().len(), 0);
    pay_open_batch(&cluster, &mut payroll, false);
    assert_eq!(get_status(&cluster), "complete");
    run_payroll(&cluster, "run", "jan", JANUARY).assert_code(0).assert_contains("0 paid now");
    assert_eq!(get_status(&cluster), "complete");
}
