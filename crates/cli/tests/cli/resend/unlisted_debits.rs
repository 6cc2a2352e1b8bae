//! Lost rows whose funds a debit has taken that is no row of the list.

use bursa_client::create_transfer_id;
use bursa_protocol::{AccountId, AccountStatus, Amount, Capture, Hold, Transfer, Wait};
use bursa_server::find_free_base_port;

use crate::payroll_batches::rewind_shard;
use crate::support::{TestCluster, TestDirectory, wait_until};

const INIT_FLAGS: &str = "--shards 2 --accounts 16 --initial-balance 100 --block-interval-ms 100";

fn pay_transfer(cluster: &TestCluster, from: AccountId, to: AccountId, amount: Amount) -> String {
    let transfer @ Transfer { id, .. } =
        Transfer { id: create_transfer_id(), from, to, amount, max_fee: 0 };
    let results = cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Credited));
    assert_eq!(results.unwrap()[0].get_status_name(), "credited");
    format!("{id},{from},{to},{}.{:02}\n", amount / 100, amount % 100)
}

#[test]
fn a_lost_row_borrows_only_what_an_unlisted_debit_since_the_loss_took_and_the_list_repays() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, INIT_FLAGS));
    // The even accounts are on the shard that is recovered.
    let [closed, emptied, unrepaid, unfunded, shop, target] = [0, 2, 4, 6, 8, 1];
    pay_transfer(&cluster, unfunded, target, 100);
    // A funded shop could repay a customer before her payment, which then needs no loan.
    pay_transfer(&cluster, shop, target, 100);
    let mut rows = String::from("id,from,to,amount\n");
    rewind_shard(&mut cluster, |cluster| {
        for customer in [closed, emptied] {
            rows += &pay_transfer(cluster, customer, shop, 50);
            rows += &pay_transfer(cluster, shop, customer, 50);
        }
        cluster.block_on(cluster.client.close_account(closed, target)).unwrap();
        pay_transfer(cluster, emptied, target, 100);

        rows += &pay_transfer(cluster, unrepaid, 10, 50);
        pay_transfer(cluster, 10, unrepaid, 50);
        pay_transfer(cluster, unrepaid, target, 100);

        pay_transfer(cluster, 14, unfunded, 50);
        rows += &pay_transfer(cluster, unfunded, 12, 50);
        rows += &pay_transfer(cluster, 12, unfunded, 150);
    });
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.directory.write_file("sent.csv", rows);
    let report = cluster.run_json("resend sent.csv", 1);
    let payers = Vec::from_iter(report["unpaid"].as_array().unwrap().iter().map(|it| &it["from"]));
    assert_eq!(payers, [unrepaid, unfunded, 12], "{report}");
    assert_eq!(report["paid_count"], 4);
    let balances = [closed, emptied, shop, target].map(|id| cluster.get_balance(id));
    assert_eq!(balances, [0, 0, 0, 600]);
    let audit = cluster.block_on(cluster.client.audit()).unwrap();
    assert_eq!((audit.is_ok(), audit.get_totals(0).recovery_adjustment), (true, 0));
}

#[test]
#[should_panic(expected = "the sweep has taken the funds of the lost capture")]
fn known_issue_a_restored_closure_sweeps_the_expired_hold_of_a_lost_capture() {
    let (cluster, [customer, shop, target]) = (TestCluster::start(INIT_FLAGS), [0, 2, 1]);
    let (store, directory) = (TestDirectory::create(), TestDirectory::create());
    let url = format!("file://{}", store.get_path().display());
    let id = create_transfer_id();
    let hold = Hold { id, from: customer, to: shop, amount: 60, expires_in_ms: 30_000 };
    cluster.block_on(cluster.client.create_holds(vec![hold])).unwrap();
    cluster.block_on(cluster.client.start_closure(customer, target)).unwrap();
    cluster.run_json(&format!("backup create {url}"), 0);
    let capture = Capture { id, from: customer, amount: None, max_fee: 0 };
    let results = cluster.block_on(cluster.client.capture_holds(vec![capture], Wait::Credited));
    assert_eq!(results.unwrap()[0].get_status_name(), "credited");
    drop(cluster);

    let port = find_free_base_port(3).unwrap();
    directory.run_command(&format!("restore {url} --nodes 3 --base-port {port}")).assert_code(0);
    let cluster = TestCluster::launch(directory);
    cluster.run_command("status --wait 60s").assert_code(0);
    wait_until("the hold has expired and the account is closed", || {
        let closure = cluster.block_on(cluster.client.get_closure(customer));
        closure.unwrap().unwrap().status == AccountStatus::Closed
    });
    let rows = format!("id,from,to,amount,is_capture\n{id},{customer},{shop},0.60,true\n");
    cluster.directory.write_file("sent.csv", rows);
    cluster.run_command("resend sent.csv");
    let balances = [customer, shop, target].map(|id| cluster.get_balance(id));
    assert_eq!(balances, [0, 160, 140], "the sweep has taken the funds of the lost capture");
}
