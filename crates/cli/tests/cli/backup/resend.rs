//! The restore of docs/recovery.md, and the resending of what came after the cut.

use bursa_protocol::{ISSUER_ACCOUNT, format_account};

use super::*;

const CHAIN_LENGTH: usize = 49;

fn create_transfer(from: AccountId, to: AccountId, amount: Amount) -> Transfer {
    Transfer { id: create_transfer_id(), from, to, amount, max_fee: 0 }
}

fn pay_in_order(cluster: &TestCluster, transfers: &[Transfer]) {
    for &transfer in transfers {
        let results = cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Credited));
        assert!(matches!(results.unwrap()[..], [TransferResult::Credited { .. }]));
    }
}

fn create_accounts(cluster: &TestCluster, external_ids: &[String]) -> Vec<AccountId> {
    let accounts = cluster.block_on(cluster.client.create_accounts(external_ids.to_vec()));
    accounts.unwrap().iter().map(|account| account.id).collect()
}

pub fn format_csv<'a>(transfers: impl IntoIterator<Item = &'a Transfer>) -> String {
    let rows = transfers.into_iter().map(|&Transfer { id, from, to, amount, .. }| {
        let (from, to) = (format_account(from), format_account(to));
        format!("{id},{from},{to},{}.{:02}\n", amount / 100, amount % 100)
    });
    format!("id,from,to,amount\n{}", String::from_iter(rows))
}

/// Runs the backup and the restore of docs/recovery.md, onto more nodes and without an archive.
#[test]
fn the_runbook_ends_with_every_transfer_paid_once() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let (mut cluster, early_transfers) = start_archived_cluster(&archive, 4, 1000, 0);
    let base_port = find_free_base_port(5).unwrap();
    let page = include_str!("../../../../../docs/recovery.md")
        .replace("file:///mnt/backups/bursa", &store.get_url())
        .replace(" --backup \"$BACKUP_ID\"", "")
        .replace("--archive file:///mnt/ledger-archive", "")
        .replace("--hosts db5,db6,db7", &format!("--nodes 5 --base-port {base_port}"))
        .replace(" 10m", " 60s");
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let [back_up, _, _, _, restore] = Vec::from_iter(blocks)[..] else {
        panic!("the page must have five shell blocks")
    };
    let names = Vec::from_iter((0..=CHAIN_LENGTH).map(|index| format!("customer-{index}")));
    let mut chain_accounts = create_accounts(&cluster, &names[..CHAIN_LENGTH - 1]);
    run_script(cluster.directory.get_path(), back_up);

    // The application has lost its record of these, so only the archive has them.
    let archived_transfers = send_credited_transfers(&cluster, 1000);
    let bulk_transfers = send_credited_transfers(&cluster, SEGMENT_TRANSFER_COUNT);
    wait_until("the segments are archived", || {
        let status = cluster.block_on(cluster.client.get_node_status(0)).unwrap();
        status.history.archived_segment_count == 4
    });
    // Each transfer is funded by the one before. Two customers in the middle sign up after the cut.
    let late_accounts = create_accounts(&cluster, &names[CHAIN_LENGTH - 1..]);
    chain_accounts.splice(20..20, late_accounts.clone());
    let mut chain = vec![create_transfer(ISSUER_ACCOUNT, chain_accounts[0], 5000)];
    chain.extend(
        (0..)
            .zip(chain_accounts.windows(2))
            .map(|(index, pair)| create_transfer(pair[0], pair[1], 4900 - 100 * index)),
    );
    pay_in_order(&cluster, &chain);
    (0..3).for_each(|node| cluster.nodes.wipe_node(node).unwrap());

    let directory = TestDirectory::create();
    let log = early_transfers[900..].iter().chain(&bulk_transfers).chain(chain.iter().rev());
    directory.write_file("sent.csv", format_csv(log));
    let rows = names[CHAIN_LENGTH - 1..].iter().zip(&late_accounts);
    let rows = String::from_iter(rows.map(|(name, account)| format!("{name},{account}\n")));
    directory.write_file("accounts.csv", format!("external_id,account\n{rows}"));
    let output = run_script(directory.get_path(), restore);
    assert!(output.contains("events after the cut. They are of 4 shards"), "{output}");

    let restored = TestCluster::launch(directory);
    let report = restored.run_json("resend archived.csv sent.csv --accounts accounts.csv", 0);
    let transfer_count = 100 + archived_transfers.len() + bulk_transfers.len() + chain.len();
    assert_eq!([&report["paid_count"], &report["replayed_count"]], [0, transfer_count]);
    assert_ledger(&restored, &[early_transfers, archived_transfers, bulk_transfers].concat());
    let accounts = create_accounts(&restored, &names);
    assert!(accounts.iter().all(|&account| restored.get_balance(account) == 100));
    restored.assert_audit(ACCOUNT_COUNT * BALANCE + 5000);
}

#[test]
fn resend_uses_no_id_that_the_ledger_would_reject() {
    let cluster = start_cluster("");
    let missing_account = 1000;
    cluster.run_command("account freeze 4").assert_code(0);
    let transfers = [
        create_transfer(0, 1, BALANCE + 1),
        create_transfer(2, missing_account, 5),
        create_transfer(4, 5, 5),
        // Only each payer's own rows have to be in order. The last one funds the one before.
        create_transfer(6, 8, 5),
        create_transfer(6, 7, BALANCE + 5),
        create_transfer(8, 6, BALANCE + 5),
    ];
    cluster.directory.write_file("sent.csv", format_csv(&transfers));
    let report = cluster.run_json("resend sent.csv", 1);
    let reasons =
        Vec::from_iter(report["unpaid"].as_array().unwrap().iter().map(|it| &it["reason"]));
    assert_eq!(reasons, ["insufficient_funds", "unknown_account", "account_frozen"]);
    assert_eq!(find_known_transfers(&cluster, &transfers), transfers[3..]);

    cluster.run_command("account unfreeze 4").assert_code(0);
    cluster.directory.write_file("more.csv", format_csv(&[create_transfer(3, 0, 1)]));
    cluster
        .directory
        .write_file("accounts.csv", format!("external_id,account\nzoe,{missing_account}\n"));
    let report = cluster.run_json("resend sent.csv more.csv --accounts accounts.csv", 0);
    assert_eq!([&report["paid_count"], &report["replayed_count"]], [4, 3]);
    let zoe = report["renumbered_accounts"][0]["id"].as_u64().unwrap();
    assert_eq!([0, 1, zoe].map(|id| cluster.get_balance(id)), [0, 2 * BALANCE + 1, 5]);

    let fresh = create_transfer(9, 10, 1);
    let header = "id,from,to,amount";
    for (contents, message) in [
        (format_csv(&[fresh, Transfer { amount: 2, ..fresh }]), "another payee or amount"),
        (format!("{}x,1,2,3\n", format_csv(&[fresh])), "line 3"),
        (format!("{header}\n{},9,10,0.001\n", fresh.id), "amount"),
        (format!("kind,{header}\npayment,{},9,10,1\n", fresh.id), "kind"),
        (String::new(), "no column"),
    ] {
        cluster.directory.write_file("bad.csv", contents);
        cluster.run_command("resend bad.csv").assert_code(2).assert_contains(message);
    }
    assert_eq!(cluster.get_balance(9), BALANCE);
}

#[test]
fn resend_waits_out_congestion_and_spends_no_needed_funds_on_fees() {
    let cluster = start_cluster("--block-interval-ms 50 --receipt-quota 20");
    // Account 1 needs its whole balance, and so does account 0 afterwards. Account 2 can pay fees.
    let mut transfers = Vec::from_iter(
        (0..500).flat_map(|_| [create_transfer(1, 0, BALANCE / 500), create_transfer(2, 0, 1)]),
    );
    transfers.push(create_transfer(0, 3, 2 * BALANCE + 500));
    cluster.directory.write_file("sent.csv", format_csv(&transfers));
    let report = cluster.run_json("resend sent.csv --max-fee 1", 0);
    assert_eq!(report["paid_count"], transfers.len());
    assert_eq!([0, 1, 3].map(|id| cluster.get_balance(id)), [0, 0, 3 * BALANCE + 500]);
}

#[test]
fn resend_reads_an_export_and_raw_references_but_no_statement() {
    let cluster = start_cluster("");
    let [exported, raw] = [(); 2].map(|()| create_transfer_id());
    let closure =
        ["account_closing", "account_closed"].map(|kind| format!("0,1,{kind},{raw},9,8,0,\n"));
    let rows = format!("{}0,1,transfer,{exported},0,1,1,'=x;'=y\n", closure.concat());
    cluster
        .directory
        .write_file("export.csv", format!("shard,event,kind,id,from,to,amount,reference\n{rows}"));
    cluster.directory.write_file(
        "sent.csv",
        format!("kind,id,from,to,amount,reference\ntransfer,{raw},0,1,1,'=x\n"),
    );
    cluster.run_json("resend export.csv sent.csv", 0);
    let lines = cluster.run_json("statement 1", 0)["lines"].take();
    assert_eq!([&lines[0]["reference"], &lines[1]["reference"]], ["=x;=y", "'=x"]);

    cluster.directory.write_file("lines.csv", fetch_page(&cluster, "/v1/accounts/1/statement.csv"));
    cluster.run_command("resend lines.csv").assert_code(2).assert_contains("minor units");
}
