//! The guards of `bursa payroll` against paying twice or paying the wrong person, on real nodes.

mod lost_rows;
mod lost_transfers;
mod retried_rows;

use std::process::Stdio;
use std::time::{Duration, SystemTime};

use crate::support::fixtures::{launch_copy, unpack_fixture};
use crate::support::{CommandOutput, TIMEOUT, TestCluster, TestDirectory, wait_until};
use bursa_client::{PayrollClient, create_transfer_id};
use bursa_payroll::{FileOptions, Overrides, PaymentOptions, Payroll, read_rows};
use bursa_protocol::{
    AccountId, Amount, LedgerOperation, NodeId, Operation, PAYROLL_CHUNK_BYTES_MAX, PayrollAction,
    PayrollRequest, ReplicaStatus, Role, Transfer, TransferId, Wait,
};
use bursa_server::{Tuning, find_free_base_port, get_node_directory, write_tuning};
use futures::TryStreamExt;
use ring::digest::{SHA256, digest};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

pub const JANUARY: &str = "E-1,1,100\nE-2,2,200\nE-3,3,300\n";
pub const JANUARY_BALANCES: [Amount; 4] = [10_000, 20_000, 30_000, 0];
pub const JANUARY_RETYPED: &str = "e-1,1,100\nE-2,2,200\nE3,3,300\n";

pub fn start_cluster(init_flags: &str) -> TestCluster {
    let cluster = TestCluster::start(&format!(
        "--shards 4 --accounts 2001 --block-interval-ms 100 {init_flags}"
    ));
    cluster.run_json("mint --to 0 --amount 1000000", 0);
    cluster
}

/// Runs `action`, which may include flags, on `rows` under the batch `name`.
pub fn run_payroll(cluster: &TestCluster, action: &str, name: &str, rows: &str) -> CommandOutput {
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
    let mut command =
        cluster.directory.create_command(&format!("payroll {action} pay.csv --from 0 --batch"));
    command.arg(name).output().unwrap().into()
}

fn count_chunks(cluster: &TestCluster, batch_client: &PayrollClient) -> usize {
    cluster.block_on(batch_client.stream_chunks(0).try_collect::<Vec<_>>()).unwrap().len()
}

pub fn get_balances<const N: usize>(cluster: &TestCluster) -> [Amount; N] {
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

/// Starts a cluster in which version 0.1.0 has just paid the batches of `scenario`, which
/// `create_payroll_fixtures.py` lists.
pub fn start_upgraded_cluster(scenario: &str) -> TestCluster {
    let cluster = launch_copy(unpack_fixture(&format!("payroll-format-1-{scenario}"), 1, "."));
    // Unlike upgraded files, copied ones have needed a recovery.
    release_payroll(&cluster);
    run_payroll(&cluster, "run", "early", "a,4,1\n")
        .assert_code(1)
        .assert_contains("finalize-upgrade");
    cluster.run_command("cluster finalize-upgrade --timeout 60s").assert_code(0);
    cluster
}

#[test]
fn a_rerun_says_what_was_paid_before_and_the_ledger_lists_the_batch() {
    let cluster = start_cluster("");
    run_payroll(&cluster, "check --results out.csv", "jan", JANUARY).assert_code(0);
    assert_eq!(cluster.directory.read_file("out.csv").matches("pending").count(), 3);
    assert_eq!(cluster.run_json("payroll list --from 0", 0), json!({"batches": []}));
    run_payroll(&cluster, "run", "jan", JANUARY)
        .assert_code(0)
        .assert_contains("3 paid now, 0 already paid\n");

    let batch = cluster.run_json("payroll show --from 0 --batch jan", 0);
    let expected = json!({"rows": 3, "amount": "60000"});
    assert_eq!(
        [&batch["total"], &batch["paid"], &batch["status"]],
        [&expected, &expected, &json!("complete")]
    );
    let date = &batch["last_paid_at"].as_str().unwrap()[..10];
    let rerun = run_payroll(&cluster, "run", "jan", JANUARY).assert_code(0);
    rerun.assert_contains("0 paid now, 3 already paid").assert_contains(date);
    let report = cluster.run_json("payroll run pay.csv --from 0 --batch jan", 0);
    assert_eq!([&report["replayed"], &report["results"][2]["replayed"]], [true, true]);
    assert_eq!(cluster.run_json("payroll list --from 0", 0), json!({"batches": [batch]}));

    let extended = format!("{JANUARY}E-4,4,1\n");
    run_payroll(&cluster, "run", "jan", &extended)
        .assert_code(0)
        .assert_contains("1 paid now, 3 already");
    cluster
        .run_command("payroll show --from 0 --batch JAN")
        .assert_code(1)
        .assert_contains("\"jan\"");
}

#[test]
fn a_batch_that_was_completed_over_a_day_ago_is_not_this_months_payout() {
    let cluster = start_cluster("");
    run_payroll(&cluster, "run", "salaries", JANUARY).assert_code(0);
    let find_problems = |hours, rows: &str, overrides| {
        let options = FileOptions::new(cluster.client.get_currency());
        let rows =
            read_rows(format!("reference,account,amount\n{rows}").as_bytes(), &options).unwrap();
        let now = SystemTime::now() + Duration::from_hours(hours);
        cluster.block_on(async {
            let payer = cluster.client.get_account(0).await.unwrap().unwrap();
            let mut payroll =
                Payroll::load(cluster.client.clone(), payer, "salaries", rows, now).await.unwrap();
            let problems = payroll.find_refusals(overrides).await.unwrap();
            problems
                .into_iter()
                .chain(payroll.check_replay_age())
                .map(|problem| problem.message)
                .collect::<String>()
        })
    };
    let (extended, none) = (format!("{JANUARY}E-4,4,1\n"), Overrides::default());
    assert_eq!([JANUARY, &extended].map(|rows| find_problems(23, rows, none)), ["", ""]);
    assert!(find_problems(25, JANUARY, none).contains("this run pays nobody"));
    assert!(find_problems(25, &extended, none).contains("pass --reopen"));
    assert_eq!(find_problems(25, &extended, Overrides { reopens_batch: true, ..none }), "");

    // The batch is incomplete again, and only its own file resumes it after a day.
    let mut payroll = retried_rows::load_payroll(&cluster, "salaries", &extended);
    assert_eq!(cluster.block_on(payroll.open_batch(none)).unwrap().len(), 0);
    assert_eq!(find_problems(25, &extended, none), "");
    for rows in [format!("{JANUARY}E-5,4,1\n"), format!("{JANUARY}E-4,4,2\n")] {
        assert_eq!(find_problems(23, &rows, none), "");
        assert!(find_problems(25, &rows, none).contains("pass --reopen"));
    }
}

#[test]
fn a_similar_name_and_the_same_content_each_need_their_own_flag() {
    let cluster = start_cluster("");
    run_payroll(&cluster, "run", "2027-01", JANUARY).assert_code(0);
    for name in ["2027-1", "2027-01 ", "2027\u{200B}-01", "202701", "2027\u{2019}01"] {
        for action in ["check", "run --allow-partial --allow-same-content"] {
            let output = run_payroll(&cluster, action, name, JANUARY).assert_code(1);
            output.assert_contains("same name as batch \"2027-01\"");
        }
    }
    let output =
        run_payroll(&cluster, "run --allow-similar-name", "bonus", "b,3,300\na,2,200\nc,1,100\n");
    output.assert_code(1).assert_contains("same payees and amounts as batch \"2027-01\"");
    assert_eq!(get_balances(&cluster), JANUARY_BALANCES);

    run_payroll(&cluster, "run --allow-same-content", "bonus", JANUARY).assert_code(0);
    run_payroll(&cluster, "run --allow-similar-name", "2027-1", "E-4,4,5\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [20_000, 40_000, 60_000, 500]);
}

#[test]
fn a_batch_pays_a_payee_once_whatever_the_references() {
    let cluster = start_cluster("");
    let repeated = "E-1,4,1\nE-2,4,1\ne-1,4,1\n";
    let output = run_payroll(&cluster, "check", "extra", repeated).assert_code(1);
    output.assert_contains("line 4: account 4 is also the payee of line 2");

    run_payroll(&cluster, "run", "jan", JANUARY).assert_code(0);
    let renumbered = "E-1,4,100\nE-2,1,100\nE-3,2,200\nE-4,3,300\n";
    for (rows, cause) in [
        (JANUARY_RETYPED, "has already paid account 1"),
        (renumbered, "has already paid account 3"),
    ] {
        for action in ["run", "run --allow-partial"] {
            let output =
                run_payroll(&cluster, action, "jan", rows).assert_code(1).assert_contains(cause);
            assert!(!format!("{output:?}").contains("--allow-partial"), "{output:?}");
        }
    }
    assert_eq!(get_balances(&cluster), JANUARY_BALANCES);
    run_payroll(&cluster, "run --allow-repeated-payee", "extra", repeated).assert_code(0);
    assert_eq!(cluster.get_balance(4), 300);
}

#[test]
fn concurrent_runs_with_other_references_or_names_pay_each_payee_once() {
    let cluster = start_cluster("");
    let runs = [("a", "jan"), ("b", "jan"), ("c", "jan"), ("a", "JAN"), ("a", "salaries")];
    for (prefix, _) in runs {
        let rows: String = (1..=2000).map(|payee| format!("{prefix}{payee},{payee},1\n")).collect();
        cluster
            .directory
            .write_file(&format!("{prefix}.csv"), format!("reference,account,amount\n{rows}"));
    }
    let processes = runs.map(|(prefix, name)| {
        let mut command = cluster
            .directory
            .create_command(&format!("payroll run {prefix}.csv --from 0 --batch {name}"));
        command.stdout(Stdio::null()).spawn().unwrap()
    });
    for mut process in processes {
        assert!(matches!(process.wait().unwrap().code(), Some(0 | 1)));
    }
    assert_eq!(get_balances(&cluster), [100; 2000]);
    let batches = cluster.run_json("payroll list --from 0", 0)["batches"].take();
    assert_eq!((batches.as_array().unwrap().len(), &batches[0]["paid"]["rows"]), (1, &json!(2000)));
}

#[test]
fn a_batch_of_version_0_1_0_is_guarded_and_adopted() {
    let cluster = start_upgraded_cluster("complete");
    let cases = [
        ("2027-01", "E-1,1,100\nE-2,2,200\nE3,3,300\n", "may have already paid account 3"),
        ("2027-1", JANUARY, "same name as batch \"2027-01\""),
        ("salaries", JANUARY, "same payees and amounts as an unrecorded batch"),
        ("2027-01", JANUARY_RETYPED, "may have already paid account 1"),
    ];
    for (name, rows, cause) in cases {
        run_payroll(&cluster, "run", name, rows).assert_code(1).assert_contains(cause);
    }
    run_payroll(&cluster, "run", "2027-01", JANUARY)
        .assert_code(0)
        .assert_contains("0 paid now, 3 already");
    let batch = cluster.run_json("payroll show --from 0 --batch 2027-01", 0);
    assert_eq!((&batch["status"], &batch["paid"]["rows"]), (&json!("complete"), &json!(3)));
    run_payroll(&cluster, "run", "2027-01", "x,1,5\n")
        .assert_code(1)
        .assert_contains("has already paid");
    assert_eq!(get_balances(&cluster), [10_001, 20_001, 30_000, 0]);
}

#[test]
fn a_run_that_version_0_1_0_left_unfinished_is_resumed() {
    let cluster = start_upgraded_cluster("unfinished");
    run_payroll(&cluster, "run", "jan", JANUARY)
        .assert_code(0)
        .assert_contains("2 paid now, 1 already");
    assert_eq!(get_balances(&cluster), JANUARY_BALANCES.map(|balance| 2 * balance));
}

#[test]
fn an_interrupted_run_reports_what_it_paid_and_how_to_resume() {
    // The quota stretches the run over 100 blocks or more, so that the signal lands inside it.
    let cluster = start_cluster("--receipt-quota 5");
    let rows: String = (1..=2000).map(|payee| format!("{payee},{payee},1\n")).collect();
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
    let mut command = cluster
        .directory
        .create_command("payroll run pay.csv --from 0 --batch b --results out.csv");
    let run = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the run has started", || cluster.get_balance(0) < 100_000_000);
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    let output = CommandOutput::from(run.wait_with_output().unwrap());

    let paid_count = (100_000_000 - cluster.get_balance(0)) as usize / 100;
    assert!(paid_count < 2000);
    output
        .assert_code(130)
        .assert_contains(&format!("\n{paid_count} paid now"))
        .assert_contains("repeat the same command");
    let results = cluster.directory.read_file("out.csv");
    assert_eq!(results.lines().count(), 2001);
    assert_eq!(results.matches("credited").chain(results.matches("saved")).count(), paid_count);
    assert_eq!(cluster.run_json("payroll show --from 0 --batch b", 0)["status"], "incomplete");
}

#[test]
fn an_external_id_that_may_be_a_rewritten_one_is_neither_paid_nor_created() {
    let cluster = start_cluster("");
    let accounts =
        cluster.run_json("account create 00123 123 +4477 4477 0055 josé 124", 0)["accounts"].take();
    let run_file = |text: &str| {
        cluster
            .directory
            .write_file("pay.csv", format!("reference,external_id,amount,account\n{text}"));
        cluster.run_command("payroll run pay.csv --from 0 --batch b --allow-partial")
    };
    let output = run_file("a,123,5\nb,4477,5\nc,124,5\n").assert_code(1);
    output.assert_contains("line 2: external_id \"123\" is ambiguous").assert_contains("\"+4477\"");
    assert_eq!(cluster.get_balance(0), 100_000_000);
    run_file(&format!("a,00123,5\nb,123,5.00,{}\nc,124,5\n", accounts[1]["id"])).assert_code(0);

    cluster.directory.write_file("new.csv", "external_id\nann\n55\njose\u{301}\n123\n");
    let problems = cluster.run_json("account create --file new.csv", 2)["problems"].take();
    assert_eq!(
        Vec::from_iter(problems.as_array().unwrap().iter().map(|problem| &problem["line"])),
        [3, 4]
    );
    cluster.run_command("balance @ann").assert_code(1);
}

/// Returns a cluster whose shard 0 was recovered from a replica that missed `send_requests`.
fn recover_after(balance: u64, send_requests: impl FnOnce(&TestCluster)) -> TestCluster {
    let cluster = recover_without_release(balance, send_requests);
    release_payroll(&cluster);
    cluster
}

fn release_payroll(cluster: &TestCluster) {
    cluster.run_json("cluster release-payroll --timeout 60s", 0);
}

pub fn recover_without_release(
    balance: u64,
    send_requests: impl FnOnce(&TestCluster),
) -> TestCluster {
    // With 6 nodes, the two shards share no node. The odd accounts are on shard 1.
    let flags = "--shards 2 --accounts 6 --block-interval-ms 100";
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, flags));
    cluster.run_json(&format!("mint --to 0 --amount {balance}"), 0);
    rewind_shard(&mut cluster, send_requests);
    cluster
}

/// Recovers shard 0 from a replica that has its events so far, and misses `send_requests`.
pub fn rewind_shard(cluster: &mut TestCluster, send_requests: impl FnOnce(&TestCluster)) {
    cluster.run_command("status --wait 60s").assert_code(0);
    let height = cluster.block_on(cluster.client.get_shard_status(0)).unwrap().summary.height;
    let nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
    // A recovery from the leader leaves out the last entries, whose commit it has not saved.
    wait_until("the survivor has 10 more blocks", || {
        get_replica(cluster, nodes[2])
            .and_then(|it| it.summary)
            .is_some_and(|it| it.height >= height + 10)
    });
    cluster.nodes.kill_node(nodes[2]).unwrap();
    send_requests(cluster);
    recover_from_last_replica(cluster);
}

fn get_replica(cluster: &TestCluster, node: NodeId) -> Option<ReplicaStatus> {
    let status = cluster.block_on(cluster.client.get_node_status(node)).ok()?;
    status.replicas.into_iter().find(|replica| replica.shard == 0)
}

/// Wipes the other replicas of shard 0, and recovers it from its last one, which must be stopped.
fn recover_from_last_replica(cluster: &mut TestCluster) {
    let nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
    nodes[..2].iter().for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    nodes.iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    wait_until("the survivor has loaded its replica", || {
        get_replica(cluster, nodes[2]).is_some_and(|replica| replica.summary.is_some())
    });
    cluster.run_json("cluster recover-shard 0 --accept-data-loss --timeout 60s", 0);
}

#[test]
fn a_rerun_after_a_recovery_finds_the_debits_of_retried_rows() {
    let rows = format!("{JANUARY}E-1-bonus,1,7\n");
    let retry = "run --allow-repeated-payee --retry-rejected";
    let cluster = recover_after(1, |cluster| {
        for _ in 0..3 {
            run_payroll(cluster, &format!("{retry} --allow-partial"), "jan", &rows).assert_code(1);
        }
        cluster.run_json("mint --to 0 --amount 10000", 0);
        run_payroll(cluster, retry, "jan", &rows).assert_code(0);
    });
    cluster.run_json("mint --to 0 --amount 10000", 0);
    // The second run finds no restored debit, since the first has claimed them.
    for summary in ["1 paid now, 3 already paid", "0 paid now, 4 already paid"] {
        run_payroll(&cluster, retry, "jan", &rows).assert_code(0).assert_contains(summary);
    }
    assert_eq!(get_balances(&cluster), [10_700, 20_000, 30_000, 0]);
    run_payroll(&cluster, "run", "expenses", "E-1,1,5\n").assert_code(0);
}

#[test]
fn two_unfinished_batches_both_finish_after_a_recovery() {
    let batches = [("salaries", "a,1,10\nb,3,500\n"), ("expenses", "a,1,600\nb,3,20\n")];
    let cluster = recover_after(100, |cluster| {
        for (name, rows) in batches {
            run_payroll(cluster, "run --allow-partial", name, rows).assert_code(1);
        }
    });
    cluster.run_json("mint --to 0 --amount 10000", 0);
    for (index, code) in [(0, 1), (1, 0), (0, 0)] {
        run_payroll(&cluster, "run", batches[index].0, batches[index].1).assert_code(code);
    }
    assert_eq!(get_balances(&cluster), [61_000, 0, 52_000]);
}

#[test]
fn a_refused_run_leaves_its_restored_rows_guarded() {
    let cluster = recover_after(10_000, |cluster| {
        run_payroll(cluster, "run", "jan", JANUARY).assert_code(0);
    });
    run_payroll(&cluster, "run", "jan", &format!("{JANUARY}E-9,98,7\n")).assert_code(1);
    let payroll_client = cluster.client.create_payroll_client(0, "jan-v2");
    assert_eq!(count_chunks(&cluster, &payroll_client), 1);
    assert_repeat(&cluster, "jan-v2", &format!("{JANUARY}E-9,4,7\n"), 2, "batch \"jan\"");
}

#[test]
fn each_file_of_a_batch_claims_its_restored_debits() {
    let files = ["a,1,10\nb,3,20\n", "c,5,30\n"];
    let run_files = |cluster: &TestCluster| {
        for rows in files {
            run_payroll(cluster, "run", "jan", rows).assert_code(0);
        }
    };
    let cluster = recover_after(10_000, run_files);
    run_files(&cluster);
    let batch = cluster.run_json("payroll show --from 0 --batch jan", 0);
    assert_eq!((&batch["status"], &batch["paid"]["rows"]), (&json!("complete"), &json!(3)));
    run_payroll(&cluster, "run", "jan", "C,5,30\n").assert_code(1);
    run_payroll(&cluster, "run", "bonus", "c,5,1\n").assert_code(0);
}

#[test]
fn a_second_file_releases_its_restored_payment_to_a_claimed_payee() {
    let pay_overtime = |cluster: &TestCluster| {
        run_payroll(cluster, "run --allow-repeated-payee", "jan", "b,1,7\n").assert_code(0);
    };
    let cluster = recover_after(10_000, |cluster| {
        run_payroll(cluster, "run", "jan", "a,1,100\n").assert_code(0);
        pay_overtime(cluster);
    });
    run_payroll(&cluster, "run", "jan", "a,1,100\n").assert_code(0);
    // Repeating the first file does not release the debit of the second.
    run_payroll(&cluster, "run", "jan", "a,1,100\n").assert_code(0);
    run_payroll(&cluster, "run", "feb", "a,1,110\n").assert_code(1);
    (0..2).for_each(|_| pay_overtime(&cluster));
    let batch = cluster.run_json("payroll show --from 0 --batch jan", 0);
    assert_eq!(batch["paid"], json!({"rows": 2, "amount": "10700"}));
    run_payroll(&cluster, "run", "feb", "a,1,110\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [21_700]);
}

#[test]
fn a_run_that_exceeds_the_memory_limit_exits_as_bad_input() {
    let cluster = TestCluster::start("--shards 1 --accounts 2");
    // This leaves under 512 KiB of an unfunded payer's 8 MiB. The file's 7 chunks take more.
    let chunks = vec![vec![0; PAYROLL_CHUNK_BYTES_MAX].into(); 15];
    let payroll_client = cluster.client.create_payroll_client(0, "other");
    cluster.block_on(payroll_client.store_chunks([0; 32], &chunks)).unwrap();
    let rows = String::from_iter((1..=110_000).map(|it| format!("E-{it},{it},9000000.25\n")));
    let output = run_payroll(&cluster, "run --allow-partial", "jan", &rows);
    output.assert_code(2).assert_contains("its limit is");
    assert_eq!(cluster.block_on(cluster.client.list_payroll_batches(0)).unwrap(), []);

    // A concurrent run can take the memory between two chunks, which must give the same exit code.
    let action = PayrollAction::StoreChunk { digest: [0; 32], index: 0, rows: vec![0].into() };
    let request =
        PayrollRequest { payer: 0, batch_name: "jan".into(), action, expected_recovery: None };
    assert!(!Operation::Ledger(LedgerOperation::Payroll(request.into())).is_write());
}

#[test]
fn a_file_beyond_the_memory_limit_stores_no_chunk() {
    let cluster = TestCluster::start("--shards 1 --accounts 2");
    let store_chunks = |name, count| {
        let chunks = vec![vec![0; PAYROLL_CHUNK_BYTES_MAX].into(); count];
        let payroll_client = cluster.client.create_payroll_client(0, name);
        cluster.block_on(payroll_client.store_chunks([0; 32], &chunks))
    };
    // An unfunded payer's 8 MiB hold 15 chunks.
    assert!(store_chunks("large", 16).unwrap_err().to_string().contains("its limit is"));
    // A repeated upload needs no memory for the chunks that are stored.
    for chunk_count in [10, 15, 15] {
        store_chunks("jan", chunk_count).unwrap();
    }
}

/// Pays 12.50 to account 1, and returns whether the result is a replay.
fn send_version_8_transfer(cluster: &TestCluster) -> bool {
    let id = uuid::Builder::from_custom_bytes([7; 16]).into_uuid();
    let command = format!("transfer --from 0 --to 1 --amount 12.50 --id {id} --wait credited");
    cluster.run_json(&command, 0)["replayed"] == true
}

#[test]
fn an_ordinary_transfer_with_a_version_8_id_is_no_payroll_debit() {
    let cluster = start_cluster("");
    assert_eq!([(); 2].map(|()| send_version_8_transfer(&cluster)), [false, true]);
    run_payroll(&cluster, "run", "jan", "E-1,1,12.50\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [2500]);
}

#[test]
fn a_restored_ordinary_transfer_with_a_version_8_id_is_no_payroll_debit() {
    let cluster = recover_after(10_000, |cluster| {
        send_version_8_transfer(cluster);
        run_payroll(cluster, "run", "dec", "E-3,3,5\n").assert_code(0);
    });
    assert!(send_version_8_transfer(&cluster));
    run_payroll(&cluster, "run", "jan", "E-3,3,1000\n").assert_code(1);
    run_payroll(&cluster, "run", "jan", "E-1,1,1000\n").assert_code(0);
    assert_eq!(get_balances(&cluster), [101_250, 0, 500]);
}

#[test]
fn a_file_is_not_paid_again_once_its_unknown_payee_exists() {
    let cluster = start_cluster("");
    cluster.run_json("account create ann bob", 0);
    cluster
        .directory
        .write_file("pay.csv", "reference,external_id,amount\na,ann,1\nb,bob,2\nc,cy,3\n");
    cluster.run_json("payroll run pay.csv --from 0 --batch jan --allow-partial", 1);
    cluster.run_json("account create cy", 0);
    let output = cluster.run_command("payroll run pay.csv --from 0 --batch jan-rest");
    output.assert_code(1).assert_contains("same payees and amounts as batch \"jan\"");
    assert_eq!(cluster.get_balance(0), 100_000_000 - 300);
}

#[test]
fn a_batch_that_a_recovery_has_lost_pays_no_payee_twice() {
    let cluster = recover_after(1_000_000, |cluster| {
        run_payroll(cluster, "run", "jan", JANUARY).assert_code(0);
    });
    assert_eq!(get_balances(&cluster), [10_000, 0, 30_000, 0]);

    for name in ["jan", "Jan", "feb"] {
        run_payroll(&cluster, "run", name, JANUARY_RETYPED)
            .assert_code(1)
            .assert_contains("may have already paid account 3: a recovery");
    }
    run_payroll(&cluster, "run", "jan", JANUARY)
        .assert_code(0)
        .assert_contains("1 paid now, 2 already paid");
    run_payroll(&cluster, "run", "jan", JANUARY_RETYPED)
        .assert_code(1)
        .assert_contains("has already paid account 3");
    assert_eq!(get_balances(&cluster), JANUARY_BALANCES);
    run_payroll(&cluster, "run", "bonus", "E-1,1,5\n").assert_code(0);
}

#[test]
fn concurrent_runs_of_one_file_both_succeed_without_a_flag() {
    let cluster = start_cluster("");
    let rows = String::from_iter((1..=2000).map(|account| format!("E-{account},{account},1\n")));
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
    let run = || cluster.directory.run_command("payroll run pay.csv --from 0 --batch jan");
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| run().assert_code(0));
        }
    });
    assert_eq!(get_balances(&cluster), [100; 2000]);
}

/// Returns a row for each of `payees`, with an amount of its own.
fn create_rows(prefix: &str, payees: impl IntoIterator<Item = AccountId>) -> String {
    payees
        .into_iter()
        .map(|payee| format!("{prefix}{payee},{payee},1.{:02}\n", payee % 100))
        .collect()
}

#[track_caller]
fn assert_repeat(cluster: &TestCluster, name: &str, rows: &str, count: usize, other: &str) {
    let show_batch =
        || cluster.run_command(&format!("payroll show --from 0 --batch {name}")).stdout;
    let record = show_batch();
    for action in
        ["check", "run", "run --allow-partial --allow-repeated-payee --allow-similar-name"]
    {
        run_payroll(cluster, action, name, rows)
            .assert_code(1)
            .assert_contains(&format!("{count} of the {} pending rows", rows.lines().count()))
            .assert_contains(&format!("same payees and amounts as {other}"));
    }
    assert_eq!(show_batch(), record, "the refused run changed its batch");
}

#[test]
fn a_file_that_repeats_half_of_the_smaller_batch_is_refused() {
    let mut cluster = start_cluster("");
    run_payroll(&cluster, "run", "2027-01", &create_rows("E", 1..=200)).assert_code(0);
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    for (payees, count) in [(1..=201, 200), (7..=9, 3), (200..=201, 1), (101..=2000, 100)] {
        assert_repeat(
            &cluster,
            "2027-01-v2",
            &create_rows("x", payees),
            count,
            "batch \"2027-01\"",
        );
    }
    for rows in [create_rows("x", 102..=2000), create_rows("x", 200..=202), "a,1,5\nb,2,5\n".into()]
    {
        run_payroll(&cluster, "check", "2027-01-v2", &rows).assert_code(0);
    }

    // A batch is all of its files together, and only a run's pending rows count.
    run_payroll(&cluster, "run", "2027-01", &create_rows("E", 201..=210)).assert_code(0);
    run_payroll(&cluster, "run", "interns", &create_rows("I", 301..=400)).assert_code(0);
    let rows = create_rows("x", [1, 2, 201, 202, 501, 502, 503, 504]);
    assert_repeat(&cluster, "late", &rows, 4, "batch \"2027-01\"");
    run_payroll(&cluster, "run", "interns", &create_rows("I", (301..=400).chain([1])))
        .assert_code(1)
        .assert_contains("1 of the 1 pending rows");
    run_payroll(&cluster, "run --allow-same-content", "late", &rows).assert_code(0);
    assert_eq!(cluster.get_balance(1), 202);
}

#[test]
fn the_unpaid_rows_of_an_interrupted_batch_count_and_it_resumes_without_a_flag() {
    // The quota keeps the last rows unpaid until the kill.
    let cluster = start_cluster("--receipt-quota 50");
    let rows = create_rows("E", (1..=2000).filter(|payee| payee % 2 == 1));
    cluster.directory.write_file("jan.csv", format!("reference,account,amount\n{rows}"));
    let mut command = cluster.directory.create_command("payroll run jan.csv --from 0 --batch jan");
    let mut run = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until("the run has started", || cluster.get_balance(0) < 100_000_000);
    run.kill().unwrap();
    run.wait().unwrap();
    let last_rows = create_rows("x", [1997, 1999]);
    assert_repeat(&cluster, "rest", &last_rows, 2, "batch \"jan\"");

    run_payroll(&cluster, "run --allow-same-content", "bonus", &create_rows("B", [1999]))
        .assert_code(0);
    run_payroll(&cluster, "run", "jan", &rows).assert_code(0);
    assert_eq!([1, 1997, 1999].map(|payee| cluster.get_balance(payee)), [101, 197, 398]);
}

#[test]
fn of_concurrent_runs_those_that_overlap_pay_once_and_the_others_all_pay() {
    let cluster = start_cluster("");
    let overlapping = (0..5).map(|index| 1..=900 + index);
    let disjoint = (5..10).map(|index| 200 * index + 1..=200 * index + 200);
    let mut commands = Vec::new();
    for (name, payees) in ('a'..).zip(overlapping.chain(disjoint)) {
        let rows = create_rows("E", payees);
        cluster
            .directory
            .write_file(&format!("{name}.csv"), format!("reference,account,amount\n{rows}"));
        commands.push(format!("payroll run {name}.csv --from 0 --batch {name}"));
    }
    let codes = std::thread::scope(|scope| {
        let directory = &cluster.directory;
        let spawn_run = |command: String| scope.spawn(move || directory.run_command(&command).code);
        let runs = Vec::from_iter(commands.into_iter().map(spawn_run));
        Vec::from_iter(runs.into_iter().map(|run| run.join().unwrap()))
    });
    assert_eq!((codes[..5].iter().sum::<i32>(), &codes[5..]), (4, &[0; 5][..]), "{codes:?}");
    let balances: [Amount; 2000] = get_balances(&cluster);
    for payee in (1..=900).chain(1001..=2000) {
        assert_eq!(balances[payee - 1], 100 + payee as Amount % 100, "payee {payee}");
    }
}

#[test]
fn a_corrected_file_does_not_repeat_a_batch_of_version_0_1_0() {
    let cluster = start_upgraded_cluster("large");
    let corrected = create_rows("e", 1..=199) + "e200,200,9\n";
    assert_repeat(&cluster, "2027-01", &corrected, 199, "an unrecorded batch");

    // A later batch hides neither, and each is compared by itself.
    run_payroll(&cluster, "run", "bonus", "a,1,7\n").assert_code(0);
    assert_repeat(&cluster, "2027-01", &corrected, 199, "an unrecorded batch");
    let extended = create_rows("e", (1..=200).chain(1001..=2000));
    assert_repeat(&cluster, "everyone", &extended, 200, "an unrecorded batch");
}

#[test]
fn a_first_payroll_needs_no_archive() {
    let directory =
        TestDirectory::init_cluster(1, "--shards 1 --accounts 10 --initial-balance 1000000");
    let tuning = Tuning { wal_max_mib: Some(1), ..Tuning::default() };
    write_tuning(&directory.get_data_directory(), &tuning).unwrap();
    let mut cluster = TestCluster::launch(directory);
    let archive = cluster.directory.get_path().join("archive");
    std::fs::create_dir(&archive).unwrap();
    let command = format!("cluster set-archive file://{} --local-history-mib 1", archive.display());
    cluster.run_command(&command).assert_code(0);
    let create_transfer =
        |_| Transfer { id: create_transfer_id(), from: 0, to: 9, amount: 1, max_fee: 0 };
    let transfers = (0..400_000).map(create_transfer).collect();
    cluster.block_on(cluster.client.transfer(transfers, Wait::Credited)).unwrap();
    wait_until("two segments are evicted", || {
        cluster.block_on(cluster.client.get_node_status(0)).unwrap().counters.segments_evicted >= 2
    });
    cluster.nodes.stop_node(0).unwrap();
    std::fs::rename(&archive, archive.with_extension("down")).unwrap();
    cluster.nodes.start_node(0).unwrap();
    wait_until("the node serves", || cluster.run_command("balance 0").code == 0);
    cluster.run_command("statement 0").assert_code(4);

    run_payroll(&cluster, "run", "jan", JANUARY).assert_code(0);
    assert_repeat(&cluster, "jan-v2", "a,1,100\n", 1, "batch \"jan\"");
}

#[test]
fn an_external_id_with_white_space_pays_its_own_account_or_nobody() {
    let cluster = start_cluster("");
    let mut command = cluster.directory.create_command("account create");
    CommandOutput::from(command.args(["ann", "ann ", " bob", "cy"]).output().unwrap())
        .assert_code(0);
    let ids = ["ann", "ann ", " bob", "cy"].map(String::from);
    let accounts = cluster.block_on(cluster.client.resolve_external_ids(ids.into())).unwrap();
    let accounts = Vec::from_iter(accounts.into_iter().flatten());
    let write_file = |account: &str| {
        let rows = format!("a,\"ann \",1.00,{account}\nb,\" bob\",2.00\nc, cy ,3.00\n");
        cluster
            .directory
            .write_file("pay.csv", format!("reference,external_id,amount,account\n{rows}"));
    };
    write_file("");
    for action in ["check", "status"] {
        cluster
            .run_json(&format!("payroll {action} pay.csv --from 0 --batch b --results out.csv"), 1);
        for file in ["pay.csv", "out.csv"] {
            let output = cluster.run_command(&format!("payroll run {file} --from 0 --batch b"));
            output.assert_code(1).assert_contains("another account has \"ann \"");
        }
    }
    write_file(&accounts[1].to_string());
    cluster.run_json("payroll run pay.csv --from 0 --batch b --results out.csv", 0);
    assert_eq!(cluster.run_json("payroll run out.csv --from 0 --batch b", 0)["replayed"], true);
    let balances = accounts.iter().map(|&account| cluster.get_balance(account));
    assert_eq!(Vec::from_iter(balances), [0, 100, 200, 300]);

    cluster.directory.write_file("new.csv", "external_id\n\" bob\"\n");
    let output = cluster.run_command("account create --file new.csv");
    output.assert_code(2).assert_contains("the existing \" bob\"");
}

fn create_accounts(cluster: &TestCluster, external_ids: &[&str]) -> Vec<AccountId> {
    let external_ids = external_ids.iter().map(|&id| id.into()).collect();
    let accounts = cluster.block_on(cluster.client.create_accounts(external_ids)).unwrap();
    accounts.iter().map(|account| account.id).collect()
}

fn write_external_id_row(cluster: &TestCluster, cell: &str, account: Option<AccountId>) {
    let account = account.map(|account| account.to_string()).unwrap_or_default();
    let text = format!("reference,external_id,amount,account\na,\"{cell}\",1.00,{account}\n");
    cluster.directory.write_file("pay.csv", text);
}

/// Runs `action` under a batch name that depends on `index`.
fn run_batch_file(cluster: &TestCluster, action: &str, index: usize) -> CommandOutput {
    cluster.run_command(&format!("payroll {action} --from 0 --batch b{index}"))
}

#[test]
fn a_cell_that_names_two_accounts_is_refused_also_through_its_results_file() {
    let cluster = start_cluster("");
    let cases = [
        (" +a", ["+a", " +a"]),
        ("' +b", ["+b", " +b"]),
        ("'+c", ["+c", "'+c"]),
        (" '+d", ["+d", "'+d"]),
        ("e  ", ["e", "e "]),
        ("  f ", ["f", " f"]),
        ("g  ", ["g ", "g  "]),
        ("\th", ["h", "\th"]),
    ];
    for (index, (cell, external_ids)) in cases.into_iter().enumerate() {
        let accounts = create_accounts(&cluster, &external_ids);
        write_external_id_row(&cluster, cell, None);
        for action in ["check", "status"] {
            run_batch_file(&cluster, &format!("{action} pay.csv --results out.csv"), index)
                .assert_code(1);
            for file in ["pay.csv", "out.csv"] {
                let output = run_batch_file(&cluster, &format!("run {file}"), index);
                output.assert_code(1).assert_contains("is ambiguous");
            }
        }
        write_external_id_row(&cluster, cell, Some(accounts[1]));
        run_batch_file(&cluster, "run pay.csv --results out.csv", index).assert_code(0);
        run_batch_file(&cluster, "run out.csv", index).assert_code(0).assert_contains("0 paid now");
        assert_eq!([0, 1].map(|it| cluster.get_balance(accounts[it])), [0, 100], "{cell:?}");
    }
}

#[test]
fn a_results_file_names_the_same_account_as_an_escaped_or_padded_cell() {
    let cluster = start_cluster("");
    let cases = [
        ("\ta", "\ta"),
        ("\rb", "\rb"),
        ("'+c", "+c"),
        ("'+d", "'+d"),
        ("''+e", "'+e"),
        ("' +f", " +f"),
        (" +g ", "+g"),
    ];
    for (index, (cell, external_id)) in cases.into_iter().enumerate() {
        write_external_id_row(&cluster, cell, None);
        run_batch_file(&cluster, "status pay.csv --results unknown.csv", index).assert_code(1);
        let account = create_accounts(&cluster, &[external_id])[0];
        run_batch_file(&cluster, "run unknown.csv --results paid.csv", index).assert_code(0);
        for action in ["run pay.csv", "run paid.csv"] {
            run_batch_file(&cluster, action, index).assert_code(0).assert_contains("0 paid now");
        }
        assert_eq!(cluster.get_balance(account), 100, "{cell:?}");
    }

    // The apostrophe that a results file adds is no part of the external id.
    create_accounts(&cluster, &["'+z"]);
    write_external_id_row(&cluster, "+z", None);
    run_batch_file(&cluster, "status pay.csv --results out.csv", cases.len()).assert_code(1);
    let output = run_batch_file(&cluster, "run out.csv", cases.len());
    output.assert_code(1).assert_contains("no account has external_id \"+z\"");
}

#[test]
fn the_results_file_does_not_settle_an_ambiguous_external_id() {
    let cluster = start_cluster("");
    cluster.run_json("account create 00123 123", 0);
    cluster.directory.write_file("pay.csv", "reference,external_id,amount\na,123,5\n");
    for action in ["check", "status"] {
        cluster
            .run_json(&format!("payroll {action} pay.csv --from 0 --batch b --results out.csv"), 1);
        let output = cluster.run_command("payroll run out.csv --from 0 --batch b");
        output.assert_code(1).assert_contains("is ambiguous");
    }
}

#[test]
fn no_form_of_a_rewritten_external_id_is_paid() {
    let cluster = start_cluster("");
    let run_file = |name: &str, flags: &str| {
        cluster.run_command(&format!("payroll run {name} --from 0 --batch b {flags}"))
    };
    cluster.run_json("account create 123 1 1.0", 0);
    cluster.run_json("limits set 0 --day 0", 0);
    cluster.directory.write_file("pay.csv", "reference,external_id,amount\na,123,5\n");
    run_file("pay.csv", "--allow-partial").assert_code(1).assert_contains("rejected");
    cluster.run_json("limits clear 0", 0);
    cluster.run_json("account create 00123", 0);
    cluster.run_json("payroll status pay.csv --from 0 --batch b --results out.csv", 1);
    run_file("out.csv", "--retry-rejected").assert_code(1).assert_contains("is ambiguous");

    let mut command = cluster.directory.create_command("account create");
    CommandOutput::from(command.arg(" 123").output().unwrap()).assert_code(0);
    for (cell, original) in [("1", "\"1.0\""), (" 123", "\"00123\"")] {
        let text = format!("reference,external_id,amount\nc,{cell},5\n");
        cluster.directory.write_file("pay.csv", text);
        run_file("pay.csv", "")
            .assert_code(1)
            .assert_contains("is ambiguous")
            .assert_contains(original);
    }
    assert_eq!(cluster.get_balance(0), 100_000_000);
}

#[test]
fn a_run_whose_output_is_closed_replaces_its_results_file_when_it_is_interrupted() {
    // The quota stretches the run over 400 blocks, so that the signal lands inside it.
    let cluster = start_cluster("--receipt-quota 1");
    let rows = create_rows("E", 1..=2000);
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
    cluster.directory.write_file("out.csv", "earlier results");
    let earlier_file = std::fs::File::open(cluster.directory.get_path().join("out.csv")).unwrap();
    let mut command = cluster
        .directory
        .create_command("payroll run pay.csv --from 0 --batch b --results out.csv");
    let mut run = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    drop((run.stdout.take(), run.stderr.take()));
    wait_until("the run has started", || cluster.get_balance(0) < 100_000_000);
    let results_during_run = cluster.directory.read_file("out.csv");
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(130));
    assert_eq!(cluster.directory.read_file("out.csv").lines().count(), 2001);
    // Another run's open file is not the one that was written.
    let contents = [results_during_run, std::io::read_to_string(earlier_file).unwrap()];
    assert_eq!(contents, ["earlier results"; 2]);
}

#[test]
fn a_run_that_is_terminated_during_its_check_writes_its_results() {
    // With 6 nodes, the two shards share no node. The check waits for the payees on shard 1.
    let flags = "--shards 2 --accounts 6 --initial-balance 1000000";
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, flags));
    cluster.run_command("status --wait 60s").assert_code(0);
    for node in cluster.client.get_map().get_replica_nodes(1).to_vec() {
        cluster.nodes.kill_node(node).unwrap();
    }
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{JANUARY}"));
    let mut command = cluster
        .directory
        .create_command("payroll run pay.csv --from 0 --batch b --results out.csv --timeout 600s");
    let mut run = command.stdout(Stdio::null()).spawn().unwrap();
    wait_for_signal_handlers(&run);
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(130));
    assert_eq!(cluster.directory.read_file("out.csv").matches("pending").count(), 3);
}

fn wait_for_signal_handlers(run: &std::process::Child) {
    wait_until("the run handles SIGTERM", || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", run.id())).unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        u64::from_str_radix(mask.trim(), 16).unwrap() & (1 << (Signal::TERM.as_raw() - 1)) != 0
    });
}

#[test]
fn a_rerun_that_is_interrupted_before_it_pays_cancels_the_run_of_a_killed_command() {
    // The quota stretches the run over 400 blocks, so that the signal lands inside it.
    let cluster = start_cluster("--receipt-quota 1");
    let rows = create_rows("E", 1..=2000);
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
    let mut command = cluster.directory.create_command("payroll run pay.csv --from 0 --batch b");
    let mut first_run = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until("the run has started", || cluster.get_balance(0) < 100_000_000);
    first_run.kill().unwrap();
    first_run.wait().unwrap();

    let mut second_run = command.spawn().unwrap();
    wait_for_signal_handlers(&second_run);
    kill_process(Pid::from_child(&second_run), Signal::INT).unwrap();
    assert_eq!(second_run.wait().unwrap().code(), Some(130));
    let batch = cluster.run_json("payroll show --from 0 --batch b", 0);
    assert_eq!(batch["latest_run"]["reason"], "interrupted", "{batch}");
}
