//! Closures that a backup has caught with an open hold, which expires before the resend.

use bursa_client::create_transfer_id;
use bursa_protocol::{AccountId, AccountStatus, Amount, Capture, Hold, SweepBlocker, Wait};
use bursa_server::find_free_base_port;

use super::unlisted_debits::pay_transfer;
use crate::payroll_batches::rewind_shard;
use crate::support::{TestCluster, TestDirectory, wait_until};

const INIT_FLAGS: &str = "--shards 2 --accounts 16 --initial-balance 100 --block-interval-ms 100";
const SHOP: AccountId = 10;

/// Returns the row of the capture.
fn capture_hold(cluster: &TestCluster, Hold { id, from, to, .. }: Hold, amount: Amount) -> String {
    let capture = Capture { id, from, amount: Some(amount), max_fee: 0 };
    let results = cluster.block_on(cluster.client.capture_holds(vec![capture], Wait::Credited));
    assert_eq!(results.unwrap()[0].get_status_name(), "credited");
    format!("{id},{from},{to},0.{amount:02}\n")
}

#[test]
fn a_restored_closure_is_swept_only_after_its_lost_capture_is_paid() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let (store, directory) = (TestDirectory::create(), TestDirectory::create());
    let url = format!("file://{}", store.get_path().display());
    // Each is swept to the next account, which is on the other shard.
    let customers @ [captured, voided, unlisted, frozen] = [0, 2, 4, 6];
    let holds = customers.map(|from| Hold {
        id: create_transfer_id(),
        from,
        to: SHOP,
        amount: 100,
        expires_in_ms: 30_000,
    });
    cluster.block_on(cluster.client.create_holds(holds.to_vec())).unwrap();
    for customer in customers {
        cluster.block_on(cluster.client.start_closure(customer, customer + 1)).unwrap();
    }
    cluster.run_json(&format!("backup create {url}"), 0);
    let mut rows = String::from("id,from,to,amount\n");
    rows += &capture_hold(&cluster, holds[0], 60);
    rows += &capture_hold(&cluster, holds[3], 70);
    cluster.block_on(cluster.client.void_holds(vec![(voided, holds[1].id)])).unwrap();
    wait_until("the void is swept", || cluster.get_balance(voided + 1) == 200);
    rows += &pay_transfer(&cluster, voided + 1, SHOP, 200);
    drop(cluster);

    let port = find_free_base_port(3).unwrap();
    directory.run_command(&format!("restore {url} --nodes 3 --base-port {port}")).assert_code(0);
    let cluster = TestCluster::launch(directory);
    cluster.run_command("status --wait 60s").assert_code(0);
    let get_closure = |id| cluster.block_on(cluster.client.get_closure(id)).unwrap().unwrap();
    wait_until("the holds have expired", || customers.iter().all(|&id| get_closure(id).held == 0));
    cluster.block_on(cluster.client.set_frozen(frozen, true)).unwrap();
    cluster.directory.write_file("sent.csv", rows);
    let report = cluster.run_json("resend sent.csv", 1);
    assert_eq!(report["paid_count"], 1, "{report}");
    assert_eq!(report["unpaid"][0]["reason"], "account_frozen");
    assert_eq!(report["unpaid"][1]["reason"], "insufficient_funds");
    cluster.block_on(cluster.client.set_frozen(frozen, false)).unwrap();
    for customer in customers {
        assert_eq!(get_closure(customer).blocked_by, Some(SweepBlocker::AwaitingResend));
    }
    assert_eq!(cluster.run_json("resend sent.csv", 1)["paid_count"], 1);
    assert_eq!(
        [captured, voided, unlisted, frozen].map(|id| cluster.get_balance(id)),
        [40, 100, 100, 30]
    );

    cluster.run_json("cluster release-payroll", 0);
    wait_until("every account is closed", || {
        customers.iter().all(|&id| get_closure(id).status == AccountStatus::Closed)
    });
    assert_eq!(cluster.run_json("resend sent.csv", 0)["paid_count"], 1);
    assert_eq!(customers.map(|id| cluster.get_balance(id + 1)), [140, 0, 200, 130]);
    assert_eq!(cluster.get_balance(SHOP), 430);
}

/// Returns a cluster that has paused the closures of `customers`, with their funds available. The
/// sweep target has a balance of 100.
fn pause_closures(customers: &[AccountId], sweep_to: AccountId) -> TestCluster {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, INIT_FLAGS));
    let create_hold = |&from| Hold {
        id: create_transfer_id(),
        from,
        to: SHOP,
        amount: 100,
        expires_in_ms: 3_600_000,
    };
    let holds = Vec::from_iter(customers.iter().map(create_hold));
    cluster.block_on(cluster.client.create_holds(holds.clone())).unwrap();
    for &customer in customers {
        cluster.block_on(cluster.client.start_closure(customer, sweep_to)).unwrap();
    }
    rewind_shard(&mut cluster, |_| {});
    let voids = holds.iter().map(|hold| (hold.from, hold.id)).collect();
    cluster.block_on(cluster.client.void_holds(voids)).unwrap();
    cluster
}

#[test]
fn a_row_that_a_paused_closure_could_fund_is_withheld_until_the_release() {
    let (customers, target) = ([0, 2], 1);
    let cluster = pause_closures(&customers, target);
    let [payment, split] = [(); 2].map(|()| create_transfer_id());
    let resend_rows = |rows: String, expected_code| {
        let text = format!("id,from,to,amount,leg_index,leg_count,is_capture\n{rows}");
        cluster.directory.write_file("sent.csv", text);
        let output = cluster.run_command("resend sent.csv").assert_code(expected_code);
        (output.stdout, customers.map(|id| cluster.get_balance(id)))
    };
    // The amounts need either closure, both, and more. A lost closure may have funded any of them.
    for amount in ["2.00", "2.50", "3.01"] {
        let (report, balances) = resend_rows(format!("{payment},{target},{SHOP},{amount},,,\n"), 1);
        assert!(report.contains("release-payroll"), "{report}");
        assert_eq!(balances, [100, 100]);
    }
    let rows = format!("{payment},{target},{SHOP},2.50,,,\n{split},0,{SHOP},0.10,0,2,true\n");
    assert_eq!(resend_rows(rows.clone(), 1).1, [100, 100]);
    let rows = format!("{rows}{split},0,12,0.10,1,2,true\n");
    assert_eq!(resend_rows(rows.clone(), 1).1, [80, 100]);
    cluster.run_json("cluster release-payroll", 0);
    wait_until("both closures are swept", || cluster.get_balance(target) == 280);
    assert_eq!(resend_rows(rows, 0).1, [0, 0]);
    assert_eq!(cluster.get_balance(target), 30);
}

#[test]
fn a_lost_change_of_the_sweep_target_can_be_repeated_after_the_resend() {
    let [customer, first_target, second_target] = [0, 2, 4];
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, INIT_FLAGS));
    let hold = Hold {
        id: create_transfer_id(),
        from: customer,
        to: SHOP,
        amount: 100,
        expires_in_ms: 3_600_000,
    };
    cluster.block_on(cluster.client.create_holds(vec![hold])).unwrap();
    cluster.block_on(cluster.client.start_closure(customer, first_target)).unwrap();
    let change_target = |cluster: &TestCluster| {
        cluster.block_on(cluster.client.close_account(first_target, 6)).unwrap();
        cluster.block_on(cluster.client.start_closure(customer, second_target)).unwrap();
    };
    rewind_shard(&mut cluster, |cluster| {
        change_target(cluster);
        let row = capture_hold(cluster, hold, 60);
        cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{row}"));
    });
    cluster.run_json("resend sent.csv", 0);
    assert_eq!(cluster.get_balance(customer), 40);
    change_target(&cluster);
    cluster.run_json("cluster release-payroll", 0);
    wait_until("the second target has the rest", || cluster.get_balance(second_target) == 140);
}
