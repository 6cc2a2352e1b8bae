//! A second recovery before or after the resend, a loan that cannot be repaid, and lost assets.

use bursa_client::create_transfer_id;
use bursa_protocol::{AccountGroup, AccountId, AccountKey, Asset, AssetId, NewAccount, get_asset};
use bursa_server::find_free_base_port;
use serde_json::Value;

use super::unlisted_debits::pay_transfer;
use crate::payroll_batches::rewind_shard;
use crate::support::{TestCluster, TestDirectory, wait_until};

const INIT_FLAGS: &str = "--shards 2 --accounts 16 --initial-balance 100 --block-interval-ms 100";
const HEADER: &str = "id,from,to,amount\n";
const RESEND: &str = "resend sent.csv --accounts accounts.csv";

/// The even accounts are on the shard that is recovered, which shares no node with the other.
fn start_cluster() -> TestCluster {
    TestCluster::launch(TestDirectory::init_cluster(6, INIT_FLAGS))
}

fn resend_rows(cluster: &TestCluster, rows: &str, flags: &str, expected_code: i32) -> Value {
    cluster.directory.write_file("sent.csv", format!("{HEADER}{rows}"));
    cluster.run_json(&format!("resend sent.csv {flags}"), expected_code)
}

#[track_caller]
fn assert_adjustment(cluster: &TestCluster, expected: i128) {
    let audit = cluster.block_on(cluster.client.audit()).unwrap();
    assert_eq!((audit.is_ok(), audit.get_totals(0).recovery_adjustment), (true, expected));
}

fn open_account(cluster: &TestCluster, external_id: &str, asset: AssetId) -> AccountId {
    let key = AccountKey { group: Some(AccountGroup::House(0)), external_id: external_id.into() };
    cluster.block_on(cluster.client.open_accounts(vec![NewAccount { key, asset }])).unwrap()[0].id
}

/// Account 0 pays the empty account 2, is refunded, and spends all on a debit that is no row.
fn lose_round_trip(cluster: &mut TestCluster) -> String {
    pay_transfer(cluster, 2, 1, 100);
    let mut rows = String::new();
    rewind_shard(cluster, |cluster| {
        rows = pay_transfer(cluster, 0, 2, 50) + &pay_transfer(cluster, 2, 0, 50);
        pay_transfer(cluster, 0, 1, 100);
    });
    rows
}

#[test]
fn a_row_borrows_for_an_unlisted_debit_that_an_earlier_recovery_has_restored() {
    let mut cluster = start_cluster();
    let rows = lose_round_trip(&mut cluster);
    rewind_shard(&mut cluster, |_| {});
    assert_eq!(resend_rows(&cluster, &rows, "", 0)["paid_count"], 2);
    assert_eq!([0, 2, 1].map(|id| cluster.get_balance(id)), [0, 0, 300]);
    assert_adjustment(&cluster, 0);
}

#[test]
fn a_loan_is_a_debt_until_its_withheld_repayment_is_paid() {
    let mut cluster = start_cluster();
    let rows = lose_round_trip(&mut cluster);
    cluster.block_on(cluster.client.set_frozen(2, true)).unwrap();
    // The repayment of a frozen account is withheld before any loan, and so justifies none.
    assert_eq!(resend_rows(&cluster, &rows, "", 1)["paid_count"], 0);
    assert_adjustment(&cluster, 0);
    cluster.block_on(cluster.client.set_frozen(2, false)).unwrap();

    // Only its own payment can show that this one is unfunded.
    let excessive_rows =
        format!("{}\n{},2,0,0.60\n", rows.lines().next().unwrap(), create_transfer_id());
    assert_eq!(resend_rows(&cluster, &excessive_rows, "", 1)["paid_count"], 1);
    assert_adjustment(&cluster, 50);
    assert_eq!(resend_rows(&cluster, &rows, "", 0)["paid_count"], 1);
    wait_until("a seal has repaid the debt", || [0, 2].map(|id| cluster.get_balance(id)) == [0, 0]);
    assert_adjustment(&cluster, 0);
}

#[test]
fn a_row_does_not_borrow_if_the_unlisted_debit_is_below_its_shortfall() {
    let mut cluster = start_cluster();
    pay_transfer(&cluster, 2, 1, 100);
    let (mut funding, mut rows) = (String::new(), String::new());
    rewind_shard(&mut cluster, |cluster| {
        funding = pay_transfer(cluster, 4, 0, 50);
        rows = pay_transfer(cluster, 0, 2, 150) + &pay_transfer(cluster, 2, 0, 150);
        pay_transfer(cluster, 0, 1, 30);
    });
    assert_eq!(resend_rows(&cluster, &rows, "", 1)["paid_count"], 0);
    assert_adjustment(&cluster, 0);
    assert_eq!(resend_rows(&cluster, &(funding + &rows), "", 0)["paid_count"], 3);
    assert_eq!([0, 2, 4].map(|id| cluster.get_balance(id)), [120, 0, 50]);
    assert_adjustment(&cluster, 0);
}

#[test]
fn a_renumbered_account_keeps_its_new_id_if_a_second_recovery_loses_the_resend() {
    let mut cluster = start_cluster();
    // These are of accounts that no shard has heard of, as after a restore.
    let (payer, payee) = (1000, 1002);
    let accounts = format!("external_id,account,house_shard\nann,{payer},0\nbob,{payee},0\n");
    cluster.directory.write_file("accounts.csv", accounts);
    let [funding, debit, credit] = [(); 3].map(|()| create_transfer_id());
    let rows =
        format!("{funding},0,{payer},0.70\n{debit},{payer},1,0.60\n{credit},3,{payee},0.20\n");
    let resend = |cluster: &TestCluster| resend_rows(cluster, &rows, "--accounts accounts.csv", 0);
    rewind_shard(&mut cluster, |_| {});
    let mut first_report = Value::Null;
    rewind_shard(&mut cluster, |cluster| first_report = resend(cluster));
    for expected_count in [1, 0] {
        let report = resend(&cluster);
        assert_eq!(report["paid_count"], expected_count, "{report}");
        assert_eq!(report["renumbered_accounts"], first_report["renumbered_accounts"]);
    }
    assert_eq!([0, 1, 3].map(|id| cluster.get_balance(id)), [30, 160, 80]);
    for (index, external_id) in ["ann", "bob"].into_iter().enumerate() {
        let id = open_account(&cluster, external_id, 0);
        assert_eq!(first_report["renumbered_accounts"][index]["id"], id);
    }
}

/// Has the first command give account 1000 a new id, which a second recovery restores without its
/// external id. Returns that id.
fn lose_renumbered_account(
    cluster: &mut TestCluster,
    send_requests: impl FnOnce(&TestCluster, AccountId),
) -> AccountId {
    cluster.directory.write_file("accounts.csv", "external_id,account,house_shard\nann,1000,0\n");
    rewind_shard(cluster, |_| {});
    let mut new_id = 0;
    rewind_shard(cluster, |cluster| {
        let report = cluster.run_json(RESEND, 0);
        new_id = report["renumbered_accounts"][0]["id"].as_u64().unwrap();
        send_requests(cluster, new_id);
    });
    new_id
}

#[test]
fn an_account_that_may_be_an_earlier_new_id_stops_the_resend_until_it_is_listed() {
    let mut cluster = start_cluster();
    let mut rows = format!("{HEADER}{},0,1000,0.40\n", create_transfer_id());
    cluster.directory.write_file("sent.csv", &rows);
    let new_id = lose_renumbered_account(&mut cluster, |cluster, new_id| {
        rows += &pay_transfer(cluster, new_id, 1, 30);
    });
    cluster.directory.write_file("sent.csv", rows);
    cluster
        .run_command(RESEND)
        .assert_code(2)
        .assert_contains(&format!("account {new_id} has lost"));
    let accounts = format!(
        "external_id,account,house_shard,former_account\nann,1000,0,\nann,{new_id},0,1000\n"
    );
    cluster.directory.write_file("accounts.csv", accounts);
    for expected_count in [1, 0] {
        assert_eq!(cluster.run_json(RESEND, 0)["paid_count"], expected_count);
    }
    wait_until("a seal has repaid the debt", || cluster.get_balance(new_id) == 10);
    assert_adjustment(&cluster, 0);
}

#[test]
fn a_renumbered_first_payer_that_paid_nothing_keeps_its_new_id() {
    let mut cluster = start_cluster();
    let cash = open_account(&cluster, "cash", 0);
    pay_transfer(&cluster, 0, cash, 50);
    let header = "id,from,to,amount,leg_index,leg_count,first_payer";
    let text = format!("{header}\n{},{cash},1,0.30,0,1,1000\n", create_transfer_id());
    cluster.directory.write_file("sent.csv", text);
    let new_id = lose_renumbered_account(&mut cluster, |_, _| {});
    let report = cluster.run_json(RESEND, 0);
    assert_eq!([&report["replayed_count"], &report["renumbered_accounts"][0]["id"]], [1, new_id]);
}

#[test]
fn a_payment_to_the_new_owner_of_an_external_id_renumbers_no_account() {
    let mut cluster = start_cluster();
    let (mut customer, mut rows) = (0, String::new());
    rewind_shard(&mut cluster, |cluster| {
        customer = open_account(cluster, "ann", 0);
        rows = pay_transfer(cluster, 1, customer, 90) + &pay_transfer(cluster, customer, 2, 30);
    });
    let accounts = format!("external_id,account,house_shard\nann,{customer},0\n");
    cluster.directory.write_file("accounts.csv", accounts);
    let successor = open_account(&cluster, "ann", 0);
    resend_rows(&cluster, &rows, "--accounts accounts.csv", 0);
    rows += &pay_transfer(&cluster, customer, successor, 60);
    assert_eq!(resend_rows(&cluster, &rows, "--accounts accounts.csv", 0)["replayed_count"], 3);

    // A row that only the successor has paid contradicts those that the former id has paid.
    let row = pay_transfer(&cluster, successor, 4, 10);
    rows += &row.replace(&format!(",{successor},"), &format!(",{customer},"));
    cluster.directory.write_file("sent.csv", format!("{HEADER}{rows}"));
    cluster.run_command(RESEND).assert_code(2).assert_contains("are paid as the accounts");
    assert_eq!([2, successor].map(|id| cluster.get_balance(id)), [130, 50]);
}

#[test]
fn lost_assets_are_identified_by_their_codes() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let store = TestDirectory::create();
    let url = format!("file://{}", store.get_path().display());
    cluster.run_json(&format!("backup create {url}"), 0);
    let create_assets = |cluster: &TestCluster, assets: [(&str, u8); 2]| {
        for (code, decimals) in assets {
            let asset = Asset { code: code.into(), decimals, fee_ceiling: 100 };
            cluster.block_on(cluster.client.create_asset(&asset)).unwrap();
        }
    };
    create_assets(&cluster, [("JPY", 0), ("USD", 2)]);
    let [yen, dollars] =
        [("yen", 1), ("dollars", 2)].map(|(id, asset)| open_account(&cluster, id, asset));
    let restore_backup = |lost_cluster: TestCluster, assets| {
        drop(lost_cluster);
        let (directory, port) = (TestDirectory::create(), find_free_base_port(3).unwrap());
        directory
            .run_command(&format!("restore {url} --nodes 3 --base-port {port}"))
            .assert_code(0);
        let cluster = TestCluster::launch(directory);
        cluster.run_command("status --wait 60s").assert_code(0);
        create_assets(&cluster, assets);
        cluster
    };
    let mut cluster = restore_backup(cluster, [("USD", 2), ("JPY", 0)]);

    let format_mint = |account, amount| {
        let issuer = bursa_protocol::get_issuer_account(get_asset(account));
        format!(
            "{},{},{account},{amount}\n",
            create_transfer_id(),
            bursa_protocol::format_account(issuer)
        )
    };
    let rows = format_mint(yen, 1000) + &format_mint(dollars, 7);
    cluster.directory.write_file("sent.csv", format!("{HEADER}{rows}"));
    let write_accounts = |column: &str| {
        let rows = format!("yen,{yen},0,JPY\ndollars,{dollars},0,USD\n");
        cluster.directory.write_file(
            "accounts.csv",
            format!("external_id,account,house_shard,{column}\n{rows}"),
        );
    };
    write_accounts("note");
    let output = cluster.run_command("resend sent.csv --accounts accounts.csv");
    output.assert_code(2).assert_contains("needs the column asset");
    write_accounts("asset");
    for expected_count in [2, 0] {
        let report = resend_rows(&cluster, &rows, "--accounts accounts.csv", 0);
        assert_eq!(report["paid_count"], expected_count);
    }
    let accounts =
        [("yen", 2), ("dollars", 1)].map(|(id, asset)| open_account(&cluster, id, asset));
    assert_eq!(accounts.map(|id| cluster.get_balance(id)), [1000, 700]);

    // Rows from after the first command have the new ids, which `accounts.csv` may list too.
    let later_rows = format_mint(accounts[0], 500) + &format_mint(accounts[1], 2);
    resend_rows(&cluster, &(rows.clone() + &later_rows), "--accounts accounts.csv", 0);
    assert_eq!(accounts.map(|id| cluster.get_balance(id)), [1500, 900]);
    let [new_yen, new_dollars] = accounts;
    let text = format!(
        "external_id,account,house_shard,asset,former_account\n\
         yen,{new_yen},0,JPY,{yen}\ndollars,{new_dollars},0,USD,{dollars}\n"
    );
    let resend_all_rows = |cluster: &TestCluster| {
        cluster.directory.write_file("accounts.csv", &text);
        resend_rows(cluster, &(rows.clone() + &later_rows), "--accounts accounts.csv", 0)
    };
    assert_eq!(resend_all_rows(&cluster)["replayed_count"], 4);

    // A further restore loses the new ids too.
    let orders = [([("USD", 2), ("JPY", 0)], [2, 1]), ([("JPY", 0), ("USD", 2)], [1, 2])];
    for (assets, [yen_asset, dollar_asset]) in orders {
        cluster = restore_backup(cluster, assets);
        assert_eq!(resend_all_rows(&cluster)["paid_count"], 4);
        assert_eq!(resend_all_rows(&cluster)["replayed_count"], 4);
        let accounts = [("yen", yen_asset), ("dollars", dollar_asset)];
        let accounts = accounts.map(|(id, asset)| open_account(&cluster, id, asset));
        assert_eq!(accounts.map(|id| cluster.get_balance(id)), [1500, 900]);
    }
}
