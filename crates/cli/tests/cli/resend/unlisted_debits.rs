//! Lost rows whose funds a debit has taken that is no row of the list.

use bursa_client::create_transfer_id;
use bursa_protocol::{AccountId, Amount, Transfer, Wait};

use crate::payroll_batches::rewind_shard;
use crate::support::{TestCluster, TestDirectory};

const INIT_FLAGS: &str = "--shards 2 --accounts 16 --initial-balance 100 --block-interval-ms 100";

pub fn pay_transfer(
    cluster: &TestCluster,
    from: AccountId,
    to: AccountId,
    amount: Amount,
) -> String {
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
