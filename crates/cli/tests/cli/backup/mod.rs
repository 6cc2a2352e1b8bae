//! Backups of real clusters, and the clusters that are restored from them.

mod archive;
mod assets;
mod create;
mod details;
mod export;
mod fixture;
mod holds;
mod lost_segments;
mod mock_s3;
mod moves;
mod recovery;
mod resend;
mod restore;
mod runbook;
mod s3;
mod sharing;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use crate::support::{EXECUTABLE, TestCluster, TestDirectory, wait_until};
use bursa_client::{Client, create_transfer_id};
use bursa_protocol::{AccountId, Amount, Transfer, TransferResult, Wait};
use bursa_server::find_free_base_port;
use serde_json::Value;
use tempfile::TempDir;

const ACCOUNT_COUNT: u64 = 16;
const BALANCE: Amount = 1_000_000;

/// Gives every shard a sealed segment.
const SEGMENT_TRANSFER_COUNT: u64 = 320_000;

/// A directory that serves as an object store.
struct Store(TempDir);

impl Store {
    fn create() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn get_url(&self) -> String {
        format!("file://{}", self.0.path().display())
    }

    fn list_objects(&self, directory: &str) -> Vec<PathBuf> {
        let (mut directories, mut objects) = (vec![self.0.path().join(directory)], Vec::new());
        while let Some(directory) = directories.pop() {
            for path in
                fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path())
            {
                if path.is_dir() { directories.push(path) } else { objects.push(path) }
            }
        }
        // These are still being written.
        objects.retain(|path| !path.to_str().unwrap().contains("/staged#"));
        objects.sort();
        objects
    }

    fn get_object_name(&self, path: &Path) -> String {
        path.strip_prefix(self.0.path()).unwrap().to_str().unwrap().into()
    }

    /// Copies the objects below `directory`.
    fn copy_objects(&self, directory: &str, destination: &Self) {
        for path in self.list_objects(directory) {
            let copy = destination.0.path().join(self.get_object_name(&path));
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            fs::copy(path, copy).unwrap();
        }
    }
}

fn start_cluster(flags: &str) -> TestCluster {
    let flags =
        format!("--shards 4 --accounts {ACCOUNT_COUNT} --initial-balance {BALANCE} {flags}");
    TestCluster::start(&flags)
}

/// Returns a cluster that has archived and evicted `segment_count` segments, and its transfers.
fn start_archived_cluster(
    archive: &Store,
    shard_count: u64,
    transfer_count: u64,
    segment_count: u64,
) -> (TestCluster, Vec<Transfer>) {
    let cluster = TestCluster::start(&format!(
        "--shards {shard_count} --accounts {ACCOUNT_COUNT} --initial-balance {BALANCE} \
         --archive {} --local-history-mib 0",
        archive.get_url()
    ));
    let transfers = send_credited_transfers(&cluster, transfer_count);
    cluster.wait_for_eviction(segment_count);
    (cluster, transfers)
}

/// A backup has an object for a segment only once the replica that it chooses has written it.
#[track_caller]
fn wait_for_written_segments(cluster: &TestCluster, segment_count: u64) {
    wait_until("every node has written the segments", || {
        (0..3).all(|node| {
            let history = cluster.block_on(cluster.client.get_node_status(node)).unwrap().history;
            history.archived_segment_count + history.unarchived_segment_count == segment_count
        })
    });
}

fn fetch_archive_url(cluster: &TestCluster) -> String {
    cluster.block_on(cluster.client.fetch_map()).unwrap().archive.as_ref().unwrap().url.clone()
}

fn fetch_page(cluster: &TestCluster, path: &str) -> String {
    let config = cluster.nodes.get_client_config();
    let request = ureq::get(format!("{}{path}", config.endpoints[0]));
    let response = request.header("authorization", format!("Bearer {}", config.token)).call();
    response.unwrap().body_mut().read_to_string().unwrap()
}

fn run_script(directory: &Path, script: &str) -> String {
    let executable_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let path = format!("{executable_directory}:{}", std::env::var("PATH").unwrap());
    // The nodes that the script starts end with it.
    let script = format!("trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n{script}");
    let mut command = Command::new("bash");
    command.args(["-ec", &script]).current_dir(directory);
    let output = command.env("PATH", path).env_remove("BURSA_CONFIG").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn flip_bit(path: &Path) {
    let mut contents = fs::read(path).unwrap();
    contents[100] ^= 1;
    fs::write(path, contents).unwrap();
}

fn create_backup(cluster: &TestCluster, store: &Store) -> String {
    let backup = cluster.run_json(&format!("backup create {}", store.get_url()), 0);
    backup["id"].as_str().unwrap().into()
}

/// Returns the restored cluster and the output of `restore`.
fn restore_cluster(store: &Store, node_count: usize, flags: &str) -> (TestCluster, Value) {
    let (directory, port) = (TestDirectory::create(), find_free_base_port(node_count).unwrap());
    let command = format!(
        "restore {} --nodes {node_count} --base-port {port} --json {flags}",
        store.get_url()
    );
    let report =
        serde_json::from_str(&directory.run_command(&command).assert_code(0).stdout).unwrap();
    (TestCluster::launch(directory), report)
}

/// Three in four cross shards.
fn create_transfers(count: u64) -> Vec<Transfer> {
    let create_transfer = |index: u64| {
        let from = index % ACCOUNT_COUNT;
        let to = (from + 1 + index / ACCOUNT_COUNT % (ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
        Transfer { id: create_transfer_id(), from, to, amount: 1 + index % 7, max_fee: 0 }
    };
    (0..count).map(create_transfer).collect()
}

fn send_credited_transfers(cluster: &TestCluster, count: u64) -> Vec<Transfer> {
    let transfers = create_transfers(count);
    let results = cluster.send_bulk_transfers(&transfers);
    assert_eq!(results.iter().find(|it| !matches!(it, TransferResult::Credited { .. })), None);
    transfers
}

/// Requires that the cluster holds exactly `transfers`, each credited once.
#[track_caller]
fn assert_ledger(cluster: &TestCluster, transfers: &[Transfer]) {
    let results =
        cluster.block_on(cluster.client.transfer(transfers.to_vec(), Wait::Credited)).unwrap();
    let is_replayed = |result: &&TransferResult| {
        matches!(result, TransferResult::Credited { replayed: true, .. })
    };
    assert_eq!(results.iter().find(|result| !is_replayed(result)), None);
    let mut balances: BTreeMap<AccountId, Amount> =
        (0..ACCOUNT_COUNT).map(|id| (id, BALANCE)).collect();
    for transfer in transfers {
        *balances.get_mut(&transfer.from).unwrap() -= transfer.amount;
        *balances.get_mut(&transfer.to).unwrap() += transfer.amount;
    }
    assert_eq!(
        BTreeMap::from_iter(balances.keys().map(|&id| (id, cluster.get_balance(id)))),
        balances
    );
    let audit = cluster.block_on(cluster.client.audit()).unwrap();
    assert_eq!((audit.is_ok(), audit.recovery_adjustment), (true, 0));
}

/// Sends batches until `is_stopped`, and returns them. `saved_count` follows the saved prefix.
async fn send_load(
    client: Client,
    is_stopped: Arc<AtomicBool>,
    saved_count: Arc<AtomicUsize>,
) -> Vec<Transfer> {
    let mut transfers = Vec::new();
    while !is_stopped.load(Ordering::SeqCst) {
        let batch = create_transfers(240);
        transfers.extend(&batch);
        let results = client.transfer(batch, Wait::Saved).await.unwrap();
        let is_saved = |result: &TransferResult| {
            matches!(result, TransferResult::Saved { .. } | TransferResult::Credited { .. })
        };
        if !results.iter().all(is_saved) {
            break;
        }
        saved_count.store(transfers.len(), Ordering::SeqCst);
    }
    transfers
}

fn find_known_transfers(cluster: &TestCluster, transfers: &[Transfer]) -> Vec<Transfer> {
    let find_of_payer = |from| {
        let own: Vec<_> =
            transfers.iter().filter(|transfer| transfer.from == from).copied().collect();
        let ids = own.iter().map(|transfer| transfer.id).collect();
        let statuses = cluster.block_on(cluster.client.get_transfers(from, ids)).unwrap();
        own.into_iter().zip(statuses).filter_map(|(transfer, status)| status.map(|_| transfer))
    };
    (0..ACCOUNT_COUNT).flat_map(find_of_payer).collect()
}

#[test]
fn every_transfer_before_the_cut_survives_the_loss_of_every_node_under_load() {
    let (mut cluster, store) = (start_cluster(""), Store::create());
    let create_account = |cluster: &TestCluster, key: &str| {
        cluster.block_on(cluster.client.create_accounts(vec![key.into()])).unwrap()[0]
    };
    let early_account = create_account(&cluster, "early").id;
    let (is_stopped, saved_count) =
        (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let load = send_load(
        cluster.client.with_timeout(Duration::from_secs(5)),
        is_stopped.clone(),
        saved_count.clone(),
    );
    let load = cluster.block_on(async { [tokio::spawn(load)] });
    let wait_for_load = |count| {
        let expected = saved_count.load(Ordering::SeqCst) + count;
        wait_until("the load has advanced", || saved_count.load(Ordering::SeqCst) >= expected);
        expected
    };
    wait_for_load(5000);
    cluster.run_json(&format!("backup create {}", store.get_url()), 0);
    let count_before_cut = wait_for_load(2000);
    let backup = cluster.run_json(&format!("backup create {}", store.get_url()), 0);
    let lost_ids =
        Vec::from_iter((0..8).map(|index| create_account(&cluster, &format!("late-{index}")).id));
    wait_for_load(1000);
    (0..3).for_each(|node| cluster.nodes.wipe_node(node).unwrap());
    is_stopped.store(true, Ordering::SeqCst);
    let [load] = load;
    let sent = cluster.block_on(load).unwrap();

    let (restored, report) = restore_cluster(&store, 5, "");
    assert_eq!((&report["id"], &report["time"]), (&backup["id"], &backup["time"]));
    assert_eq!(find_known_transfers(&restored, &sent[..count_before_cut]).len(), count_before_cut);
    let known = find_known_transfers(&restored, &sent);
    assert!(known.len() < sent.len(), "the load ended before the cut");
    assert_ledger(&restored, &known);
    let early = create_account(&restored, "early");
    assert_eq!((early.id, early.replayed), (early_account, true));
    for index in 0..8 {
        assert!(!lost_ids.contains(&create_account(&restored, &format!("new-{index}")).id));
    }

    // A client that resends everything ends with every transfer paid once.
    restored.block_on(restored.client.transfer(sent.clone(), Wait::Credited)).unwrap();
    assert_ledger(&restored, &sent);
}

#[test]
fn receipts_in_flight_at_the_cut_are_credited_after_the_restore() {
    // The three sources have a window of 60 each, and the first block outlasts the test.
    let cluster = start_cluster("--block-interval-ms 60000 --receipt-quota 90");
    let create_transfer = |index: u64| Transfer {
        id: create_transfer_id(),
        from: 1 + index % 3,
        to: 0,
        amount: 3,
        max_fee: 0,
    };
    let transfers: Vec<_> = (0..150).map(create_transfer).collect();
    cluster.block_on(cluster.client.transfer(transfers.clone(), Wait::Saved)).unwrap();
    wait_until("the quota is used", || cluster.get_balance(0) == BALANCE + 90 * 3);
    let store = Store::create();
    cluster.run_json(&format!("backup create {}", store.get_url()), 0);
    drop(cluster);
    let (restored, report) = restore_cluster(&store, 1, "");
    assert_eq!(report["in_flight"], "180");
    assert_ledger(&restored, &transfers);
}

#[test]
fn backups_share_history_and_verify_names_each_damaged_or_missing_object() {
    let (cluster, store) = (start_cluster(""), Store::create());
    let [create, list, verify] =
        ["create", "list", "verify"].map(|verb| format!("backup {verb} {}", store.get_url()));
    for command in [&list, &verify, &format!("{list}/mistyped")] {
        cluster.run_command(command).assert_code(2).assert_contains("holds no backup");
    }
    let early_transfers = send_credited_transfers(&cluster, SEGMENT_TRANSFER_COUNT);
    wait_for_written_segments(&cluster, 4);
    cluster.run_json("token create shop --scope transfer", 0);
    let first = cluster.run_json(&create, 0);
    let transfers = [early_transfers.clone(), send_credited_transfers(&cluster, 600)].concat();
    let second = cluster.run_json(&create, 0);
    let get_size = |backup: &Value| backup["written_bytes"].as_u64().unwrap();
    assert!(get_size(&second) < get_size(&first) / 2, "{first} {second}");
    assert_eq!(cluster.run_json(&list, 0)["backups"], Value::from([first.clone(), second.clone()]));
    assert_eq!(cluster.run_json(&verify, 0)["ok"], true);

    let segments = store.list_objects("segments");
    flip_bit(&segments[0]);
    fs::remove_file(&segments[1]).unwrap();
    let get_name =
        |path: &Path| path.parent().unwrap().file_name().unwrap().to_str().unwrap().to_owned();
    cluster
        .run_command(&verify)
        .assert_code(1)
        .assert_contains(&get_name(&segments[0]))
        .assert_contains(&get_name(&segments[1]));
    let directory = TestDirectory::create();
    directory
        .run_command(&format!("restore {}", store.get_url()))
        .assert_code(2)
        .assert_contains("is damaged");
    assert_eq!(fs::read_dir(directory.get_data_directory()).unwrap().count(), 0);

    cluster.run_json(&format!("{create} --full"), 0);
    assert_eq!(cluster.run_json(&verify, 0)["ok"], true);
    let (restored, report) = restore_cluster(
        &store,
        3,
        &format!("--keep-tokens shop --backup {}", first["id"].as_str().unwrap()),
    );
    assert_eq!(report["valid_tokens"], Value::from(["shop"]));
    assert_ledger(&restored, &early_transfers);
    assert_ledger(&restore_cluster(&store, 2, "").0, &transfers);

    fs::remove_file(&store.list_objects("checkpoints")[0]).unwrap();
    cluster.run_command(&verify).assert_code(1).assert_contains("checkpoints/0000");
}

#[test]
fn a_backup_holds_archived_history_without_the_archive() {
    let [archive, store, new_archive] = [(); 3].map(|()| Store::create());
    let cluster = start_cluster(&format!("--archive {} --local-history-mib 0", archive.get_url()));
    let transfers = send_credited_transfers(&cluster, SEGMENT_TRANSFER_COUNT);
    wait_until("the archive has the segments", || archive.list_objects("segments").len() == 4);
    cluster.run_json(&format!("backup create {}", store.get_url()), 0);
    drop((cluster, archive));
    TestDirectory::create()
        .run_command(&format!("backup verify {}", store.get_url()))
        .assert_code(0);
    for flags in [String::new(), format!("--archive {}", new_archive.get_url())] {
        let (restored, _) = restore_cluster(&store, 3, &flags);
        assert_ledger(&restored, &transfers);
        restored.run_command("statement 0").assert_code(0);
    }
}

#[test]
fn a_backup_needs_only_a_majority_of_each_shard() {
    let (mut cluster, store) = (start_cluster(""), Store::create());
    cluster.nodes.kill_node(2).unwrap();
    let transfers = send_credited_transfers(&cluster, 1000);
    cluster.run_json(&format!("backup create {}", store.get_url()), 0);
    cluster.nodes.kill_node(1).unwrap();
    let output = cluster.run_command(&format!("backup create {} --timeout 1s", store.get_url()));
    assert!(matches!(output.code, 3 | 4), "{output:?}");
    assert_eq!(store.list_objects("backups").len(), 1);
    assert_ledger(&restore_cluster(&store, 3, "").0, &transfers);
}
