//! Rows that become pending after their batch has recorded their file.

mod support;

use std::time::SystemTime;

use bursa_payroll::{FileOptions, Overrides, Payroll, read_rows};
use bursa_protocol::{Amount, TransferId};
use ring::digest::{SHA256, digest};
use support::{CommandOutput, TestCluster};

const JANUARY: &str = "E-1,1,100\nE-2,2,200\nE-3,3,300\n";
const CORRECTED: &str = "E-1,1,110\nE-2,2,210\nE-3,3,310\n";
const CORRECTED_BALANCES: [Amount; 3] = [11_000, 21_000, 31_000];

fn start_cluster(init_flags: &str) -> TestCluster {
    let cluster = TestCluster::start(&format!(
        "--shards 4 --accounts 2001 --block-interval-ms 100 {init_flags}"
    ));
    cluster.run_json("mint --to 0 --amount 1000000", 0);
    cluster
}

/// Runs `action`, which may include flags, on `rows` under the batch `name`.
fn run_payroll(cluster: &TestCluster, action: &str, name: &str, rows: &str) -> CommandOutput {
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
    let mut command =
        cluster.directory.create_command(&format!("payroll {action} pay.csv --from 0 --batch"));
    command.arg(name).output().unwrap().into()
}

fn get_balances<const N: usize>(cluster: &TestCluster) -> [Amount; N] {
    let accounts = cluster.block_on(cluster.client.get_accounts((1..=N as u64).collect())).unwrap();
    std::array::from_fn(|index| accounts[index].as_ref().unwrap().balance)
}

fn derive_row_id(name: &str, reference: &str, generation: u32) -> TransferId {
    let parts = [
        &b"bursa payroll id, format 1"[..],
        &generation.to_le_bytes(),
        &(name.len() as u64).to_le_bytes(),
        name.as_bytes(),
        reference.as_bytes(),
    ];
    let bytes = *digest(&SHA256, &parts.concat()).as_ref().first_chunk().unwrap();
    uuid::Builder::from_custom_bytes(bytes).into_uuid()
}

/// Returns a cluster in which every row of batch `jan` is rejected.
fn reject_january() -> TestCluster {
    let cluster = start_cluster("");
    cluster.run_command("account freeze 0").assert_code(0);
    run_payroll(&cluster, "run --allow-partial", "jan", JANUARY).assert_contains("account_frozen");
    cluster.run_command("account unfreeze 0").assert_code(0);
    cluster
}

fn load_january(cluster: &TestCluster, name: &str) -> Payroll {
    let text = format!("reference,account,amount\n{JANUARY}");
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
        run_payroll(&cluster, "run", "jan", &rows).assert_code(1).assert_contains("account_frozen");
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
