//! Assets, groups and limits that are exported, backed up, or lost after the cut.

use super::*;

#[test]
fn assets_survive_an_export_a_restore_and_a_resend() {
    let store = Store::create();
    let cluster = TestCluster::start("--shards 2");
    let create_account = |flags: &str| {
        let report = cluster.run_json(&format!("account create coins --asset BTC {flags}"), 0);
        report["accounts"][0]["id"].as_u64().unwrap()
    };
    cluster.run_json("asset create BTC --decimals 8", 0);
    let [payer, house] = ["--group ann", "--shard 1"].map(create_account);
    cluster.run_json(&format!("mint --to {payer} --amount 3"), 0);
    cluster.run_json(&format!("limits set {payer} --month 2"), 0);
    cluster.run_json(&format!("transfer --from {payer} --to {house} --amount 0.5"), 0);
    let summary = cluster.run_json("export out --format csv", 0);
    assert_eq!(summary["assets"][1]["balances"], "300000000");
    assert!(cluster.directory.read_file("out/balances.csv").contains("250000000,BTC,ann"));
    create_backup(&cluster, &store);
    let lost = create_account("--group bob");
    drop(cluster);

    let (restored, _) = restore_cluster(&store, 1, "");
    assert_eq!(restored.run_json("balance group:ann/@coins", 0)["balance"], "250000000");
    let rows = [(payer, lost, "0.00000007"), (payer, house, "1.5")];
    let rows =
        rows.map(|(from, to, amount)| format!("{},{from},{to},{amount}\n", create_transfer_id()));
    restored.directory.write_file("lost.csv", format!("id,from,to,amount\n{}", rows.concat()));
    restored
        .directory
        .write_file("keys.csv", format!("external_id,account,group\ncoins,{lost},bob\n"));
    let report = restored.run_json("resend lost.csv --accounts keys.csv", 1);
    assert_eq!(report["unpaid"][0]["reason"], "limit_exceeded", "{report}");
    assert_eq!(restored.run_json("balance group:bob/@coins", 0)["balance"], "7");

    // The withheld transfer's id is still unused.
    restored.run_json(&format!("limits clear {payer}"), 0);
    restored.run_json("resend lost.csv --accounts keys.csv", 0);
    assert_eq!(restored.get_balance(house), 200_000_000);
    assert_eq!(restored.run_json("audit", 0)["assets"][1]["supply"], "300000000");
}

#[test]
fn two_restores_of_one_backup_issue_different_account_ids() {
    let store = Store::create();
    let cluster = TestCluster::start("--shards 2");
    cluster.run_json("asset create BTC --decimals 8", 0);
    create_backup(&cluster, &store);
    drop(cluster);
    let create_account = |flags| {
        let (restored, _) = restore_cluster(&store, 1, flags);
        let report = restored.run_json("account create coins --asset BTC --shard 1", 0);
        bursa_protocol::find_later_account_index(report["accounts"][0]["id"].as_u64().unwrap(), 2)
    };
    let [first, second] = [""; 2].map(|flags| create_account(flags).unwrap());
    assert!(
        second > first + bursa_protocol::ACCOUNTS_PER_SHARD_MAX,
        "indexes {first} and {second}"
    );

    fs::write(store.0.path().join("restores/2"), "").unwrap();
    let refusal = TestDirectory::create().run_command(&format!("restore {}", store.get_url()));
    refusal
        .assert_code(2)
        .assert_contains("restores/2 is damaged")
        .assert_contains("--without-reservation");
    assert!(create_account("--without-reservation").is_some());
}
