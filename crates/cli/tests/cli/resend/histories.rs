//! Random wallet histories lose a suffix, and the steps of docs/recovery.md bring all of it back.
//!
//! `BURSA_RESEND_HISTORIES` is the number of histories in each test, and `BURSA_RESEND_FIRST_SEED`
//! the seed of the first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bursa_client::{Client, create_transfer_id};
use bursa_protocol::{AccountId, AccountStatus, Amount, Asset, Hold, have_same_asset};
use bursa_server::find_free_base_port;
use futures::future::join_all;
use serde_json::Value;

use super::wallet::{ACCOUNT_HEADER, Change, SHORT_LIFETIME_MS, TRANSFER_HEADER, Wallet};
use crate::payroll_batches::rewind_shard;
use crate::support::{TestCluster, TestDirectory, wait_until};

/// The histories of one cluster have no account in common, and each has a suffix of its own length.
const CLUSTER_HISTORY_COUNT: u64 = 50;

const PREFIX_REQUEST_COUNT_MAX: u32 = 20;
const SUFFIX_REQUEST_COUNT_MAX: u32 = 40;

const RESEND: &str = "resend sent.csv --accounts accounts.csv --json";

/// By account, its balance and its debt.
type Balances = BTreeMap<AccountId, (Amount, Amount)>;

#[test]
fn resend_restores_every_balance_after_a_restore() {
    for seeds in list_seed_ranges() {
        let (cluster, mut wallets) = run_prefixes(seeds);
        let (store, directory) = (TestDirectory::create(), TestDirectory::create());
        let url = format!("file://{}", store.get_path().display());
        cluster.run_json(&format!("backup create {url}"), 0);
        let suffixes = run_suffixes(&cluster, &mut wallets);
        drop(cluster);
        let port = find_free_base_port(3).unwrap();
        directory
            .run_command(&format!("restore {url} --nodes 3 --base-port {port}"))
            .assert_code(0);
        follow_manual(&TestCluster::launch(directory), &wallets, &suffixes);
    }
}

#[test]
fn resend_restores_every_balance_after_a_recovery() {
    for seeds in list_seed_ranges() {
        let (mut cluster, mut wallets) = run_prefixes(seeds);
        let mut suffixes = None;
        rewind_shard(&mut cluster, |cluster| suffixes = Some(run_suffixes(cluster, &mut wallets)));
        follow_manual(&cluster, &wallets, &suffixes.unwrap());
    }
}

fn list_seed_ranges() -> impl Iterator<Item = Range<u64>> {
    let read_variable = |name| std::env::var(name).ok().map(|text| text.parse().unwrap());
    let first_seed = read_variable("BURSA_RESEND_FIRST_SEED").unwrap_or(0);
    let end = first_seed + read_variable("BURSA_RESEND_HISTORIES").unwrap_or(CLUSTER_HISTORY_COUNT);
    let starts = (first_seed..end).step_by(CLUSTER_HISTORY_COUNT as usize);
    starts.map(move |start| start..end.min(start + CLUSTER_HISTORY_COUNT))
}

/// With 6 nodes, the two shards share no node.
fn run_prefixes(seeds: Range<u64>) -> (TestCluster, Vec<Wallet>) {
    let flags = "--shards 2 --accounts 0 --block-interval-ms 100";
    let cluster = TestCluster::launch(TestDirectory::init_cluster(6, flags));
    let asset = Asset { code: "JPY".into(), decimals: 0, fee_ceiling: 100 };
    cluster.block_on(cluster.client.create_asset(&asset)).unwrap();
    let run_prefix = async |seed| {
        let mut wallet = Wallet::create(&cluster.client, seed).await;
        wallet.run_requests(&cluster, PREFIX_REQUEST_COUNT_MAX).await;
        wallet
    };
    let wallets = cluster.block_on(join_all(seeds.map(run_prefix)));
    (cluster, wallets)
}

struct Suffixes {
    /// Of each wallet, the changes that precede the loss.
    kept_change_counts: Vec<usize>,
    balances: Balances,
}

/// Returns once every short hold is due, as after an outage.
fn run_suffixes(cluster: &TestCluster, wallets: &mut [Wallet]) -> Suffixes {
    let kept_change_counts = wallets.iter().map(|wallet| wallet.changes.len()).collect();
    let runs = wallets.iter_mut().map(|it| it.run_requests(cluster, SUFFIX_REQUEST_COUNT_MAX));
    cluster.block_on(join_all(runs));
    std::thread::sleep(Duration::from_millis(SHORT_LIFETIME_MS));
    wait_for_sweeps(cluster, wallets, &|id| id);
    Suffixes { kept_change_counts, balances: read_balances(cluster, wallets, &|id| id) }
}

/// Waits until the short holds have expired, and each closing account has only held funds.
fn wait_for_sweeps(
    cluster: &TestCluster,
    wallets: &[Wallet],
    get_id: &dyn Fn(AccountId) -> AccountId,
) {
    let is_swept = async |(wallet, change): (&Wallet, &Change)| {
        let &Change::Close { account, .. } = change else { return true };
        let holds = wallet.open_holds.iter();
        let holds = holds.filter(|it| it.from == account && it.expires_in_ms > SHORT_LIFETIME_MS);
        let closure = cluster.client.get_closure(get_id(account)).await.unwrap().unwrap();
        match holds.map(|hold| hold.amount).sum() {
            0 => closure.status == AccountStatus::Closed,
            held => closure.balance <= held,
        }
    };
    let changes =
        wallets.iter().flat_map(|wallet| wallet.changes.iter().map(move |it| (wallet, it)));
    wait_until("every sweep is credited", || {
        cluster.block_on(join_all(changes.clone().map(is_swept))).into_iter().all(|it| it)
            && !cluster.block_on(cluster.client.audit()).unwrap().has_money_in_flight()
    });
}

fn read_balances(
    cluster: &TestCluster,
    wallets: &[Wallet],
    get_id: &dyn Fn(AccountId) -> AccountId,
) -> Balances {
    let ids = Vec::from_iter(wallets.iter().flat_map(|wallet| wallet.accounts.keys().copied()));
    let accounts = cluster.client.get_accounts(ids.iter().copied().map(get_id).collect());
    let accounts = cluster.block_on(accounts).unwrap().into_iter().map(Option::unwrap);
    ids.into_iter().zip(accounts.map(|account| (account.balance, account.debt))).collect()
}

fn follow_manual(cluster: &TestCluster, wallets: &[Wallet], suffixes: &Suffixes) {
    let client = &cluster.client;
    cluster.run_command("status --wait 60s").assert_code(0);
    let sent_rows = String::from_iter(wallets.iter().map(|wallet| &*wallet.sent_rows));
    cluster.directory.write_file("sent.csv", format!("{TRANSFER_HEADER}\n{sent_rows}"));
    let account_rows = String::from_iter(wallets.iter().map(Wallet::format_accounts));
    cluster.directory.write_file("accounts.csv", format!("{ACCOUNT_HEADER}\n{account_rows}"));
    let list_lost_changes =
        |index: usize| &wallets[index].changes[suffixes.kept_change_counts[index]..];
    let repeat_changes = |select: &dyn Fn(&Wallet, &[Change]) -> Vec<Change>,
                          get_id: &dyn Fn(AccountId) -> AccountId| {
        let repeat = async |(index, wallet)| {
            for change in select(wallet, list_lost_changes(index)) {
                change.apply(client, get_id).await;
            }
        };
        cluster.block_on(join_all(wallets.iter().enumerate().map(repeat)));
    };

    let ids = Vec::from_iter(suffixes.balances.keys().copied());
    let accounts = cluster.block_on(client.get_accounts(ids)).unwrap();
    let kept_ids = BTreeSet::from_iter(accounts.iter().flatten().map(|account| account.id));
    repeat_changes(&|_, changes| list_relaxations(changes, &kept_ids), &|id| id);

    // Another client takes and returns the funds of every other history meanwhile.
    let contended_ids = wallets.iter().step_by(2).flat_map(|wallet| wallet.accounts.keys());
    let contended_ids = Vec::from_iter(contended_ids.copied().filter(|id| kept_ids.contains(id)));
    let is_done = AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        scope.spawn(|| cluster.block_on(create_and_void_holds(client, &contended_ids, &is_done)));
        let output = cluster.run_command(RESEND);
        is_done.store(true, Ordering::Relaxed);
        output
    });
    let report: Value =
        serde_json::from_str(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    for row in report["unpaid"].as_array().unwrap() {
        let id = row["id"].as_str().unwrap();
        let index = wallets.iter().position(|wallet| wallet.sent_rows.contains(id)).unwrap();
        assert!(
            row["status"] == "withheld" && index % 2 == 0,
            "{row}\n{}",
            describe_wallet(&wallets[index])
        );
    }
    let report = run_resend(cluster, wallets);

    let pairs = report["renumbered_accounts"].as_array().unwrap().iter();
    let new_ids = BTreeMap::from_iter(
        pairs.map(|it| ["former_id", "id"].map(|name| it[name].as_u64().unwrap()).into()),
    );
    let get_id = &|id| new_ids.get(&id).copied().unwrap_or(id);
    repeat_changes(&list_restrictions, get_id);
    cluster.run_json("cluster release-payroll", 0);
    wait_for_sweeps(cluster, wallets, get_id);

    wait_until("the seals have repaid what they can", || {
        read_balances(cluster, wallets, get_id)
            .values()
            .all(|&(balance, debt)| balance.min(debt) == 0)
    });
    let balances = read_balances(cluster, wallets, get_id);
    for wallet in wallets {
        let select = |balances: &Balances| {
            Vec::from_iter(wallet.accounts.keys().map(|id| (*id, balances[id])))
        };
        assert_eq!(select(&balances), select(&suffixes.balances), "{}", describe_wallet(wallet));
    }
    let audit = cluster.block_on(client.audit()).unwrap();
    let adjustments = [0, 1].map(|asset| audit.get_totals(asset).recovery_adjustment);
    assert_eq!((audit.is_ok(), adjustments), (true, [0, 0]));

    let event_counts = count_events(cluster);
    assert_eq!(run_resend(cluster, wallets)["paid_count"], 0);
    assert_eq!(count_events(cluster), event_counts);
}

/// Returns the `changes` that precede the resend.
fn list_relaxations(changes: &[Change], kept_ids: &BTreeSet<AccountId>) -> Vec<Change> {
    let relaxations = changes.iter().filter_map(|&change| match change {
        Change::Void(Hold { from: id, .. }) | Change::SetFrozen(id, false) => Some((id, change)),
        // The new limit may be a higher one, and the restrictions set it later.
        Change::SetLimit(id, _) => Some((id, Change::SetLimit(id, None))),
        _ => None,
    });
    relaxations.filter(|(id, _)| kept_ids.contains(id)).map(|(_, change)| change).collect()
}

/// Returns the `changes` that follow the resend. Holds come first, since a freeze would reject them.
fn list_restrictions(wallet: &Wallet, changes: &[Change]) -> Vec<Change> {
    let mut restrictions = changes.to_vec();
    restrictions.retain(|change| match change {
        Change::Hold(hold) => {
            wallet.open_holds.contains(hold) && hold.expires_in_ms > SHORT_LIFETIME_MS
        }
        change => !matches!(change, Change::Void(_)),
    });
    restrictions.sort_by_key(|change| !matches!(change, Change::Hold(_)));
    restrictions
}

/// Holds all that each of `ids` has, again and again until `is_done`.
async fn create_and_void_holds(client: &Client, ids: &[AccountId], is_done: &AtomicBool) {
    while !is_done.load(Ordering::Relaxed) {
        let accounts = client.get_accounts(ids.to_vec()).await.unwrap().into_iter().flatten();
        let holds =
            Vec::from_iter(accounts.filter(|it| it.get_available() > 0).filter_map(|account| {
                let (id, from, amount) =
                    (create_transfer_id(), account.id, account.get_available());
                let &to = ids.iter().find(|&&to| to != from && have_same_asset(from, to))?;
                Some(Hold { id, from, to, amount, expires_in_ms: 3_600_000 })
            }));
        client.create_holds(holds.clone()).await.unwrap();
        client.void_holds(holds.iter().map(|hold| (hold.from, hold.id)).collect()).await.unwrap();
    }
}

/// Asserts that no row stays unpaid, and returns the report.
fn run_resend(cluster: &TestCluster, wallets: &[Wallet]) -> Value {
    let output = cluster.run_command(RESEND);
    let report: Value =
        serde_json::from_str(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    if let Some(id) = report["unpaid"][0]["id"].as_str() {
        let wallet = wallets.iter().find(|wallet| wallet.sent_rows.contains(id)).unwrap();
        panic!("unpaid: {}\n{}", report["unpaid"], describe_wallet(wallet));
    }
    output.assert_code(0);
    report
}

fn count_events(cluster: &TestCluster) -> [u64; 2] {
    [0, 1]
        .map(|shard| cluster.block_on(cluster.client.get_shard_status(shard)).unwrap().event_count)
}

fn describe_wallet(Wallet { seed, sent_rows, changes, .. }: &Wallet) -> String {
    format!("seed {seed}:\n{sent_rows}{changes:?}")
}
