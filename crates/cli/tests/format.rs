//! Runs nodes on the data directories that each format's first version wrote. See docs/storage.md.

mod support;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{
    AccountId, Amount, Event, PAGE_LENGTH_MAX, RecordKind, RejectReason, ShardId, Transfer,
    TransferId, TransferResult, Wait, get_shard,
};
use bursa_server::LocalCluster;
use bursa_storage::{Disk, OsDisk, read_file, write_file};
use serde_json::Value;
use support::{EXECUTABLE, TestCluster, TestDirectory};

/// Never regenerate a fixture: a failure here means that existing data no longer opens.
const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

const SHARD_COUNT: u32 = 3;
const INITIAL_ACCOUNT_COUNT: u64 = 6;
const INITIAL_BALANCE: Amount = 1_000_000;
const FROZEN_ACCOUNT: AccountId = 5;
const CREATED_ACCOUNTS: [(&str, AccountId); 2] = [("ann", 8), ("bob", 6)];

/// The time in the fixture's version 7 ids.
const ID_UNIX_MS: u64 = 1_799_351_209_000;

/// Returns the paid transfers, in the order in which they were sent. The first 200 are in shard
/// 0's segment, which the credits of the next 132,000 fill. The last 100 are only in the WAL.
fn list_paid_transfers() -> Vec<Transfer> {
    let [(_, ann), (_, bob)] = CREATED_ACCOUNTS;
    let create_paid_transfer = |index| match index {
        0..200 => create_transfer(index, 0, [1, 3, ann][index as usize % 3], 1 + index),
        200..132_200 => create_transfer(index, 1 + index % 2, 0, 2),
        _ => create_transfer(index, index % 3, [4, bob][index as usize % 2], index % 1000),
    };
    (0..132_300).map(create_paid_transfer).collect()
}

/// Both id indexes of the segment get entries: the first 100 ids are not time-ordered.
fn create_transfer(index: u64, from: AccountId, to: AccountId, amount: Amount) -> Transfer {
    let version = if index < 100 { 4 } else { 7 };
    let id = TransferId::from_u64_pair(ID_UNIX_MS << 16 | version << 12, 1 << 63 | index);
    Transfer { id, from, to, amount, max_fee: 0 }
}

/// The row that the batch `january` has paid, in the fixtures that `create_fixture.py` wrote.
const PAYROLL_FILE: &str = "reference,account,amount\nE-1,4,0.07\n";
const PAYROLL_TRANSFER: Transfer = Transfer {
    id: uuid::uuid!("45e65b02-b239-88cd-a823-8ae91cfc4a1a"),
    from: 2,
    to: 4,
    amount: 7,
    max_fee: 0,
};

/// A fixture has no credentials, so they and the ports come from a new cluster. `destination` is
/// relative to the data directory.
fn unpack_fixture(name: &str, node_count: usize, destination: &str) -> TestDirectory {
    let directory = TestDirectory::init_cluster(node_count, "");
    let read_map = |node| {
        let bytes = fs::read(get_node_path(&directory, node, "cluster.json")).unwrap();
        serde_json::from_slice::<Value>(&bytes).unwrap()
    };
    let new_map = read_map(0);
    for node in 0..node_count {
        fs::remove_dir_all(get_node_path(&directory, node, "state")).unwrap();
    }
    let status = Command::new("tar")
        .args(["-xzf", &format!("{FIXTURES}/{name}.tar.gz"), "-C"])
        .arg(directory.get_data_directory().join(destination))
        .status();
    assert!(status.unwrap().success());
    for node in 0..node_count {
        let mut map = read_map(node);
        let ports = (0..node_count).flat_map(|node| {
            ["client_port", "peer_port"].map(|port| format!("/map/nodes/{node}/{port}"))
        });
        for field in ports.chain(["/map/tokens/0/digest".into()]) {
            *map.pointer_mut(&field).unwrap() = new_map.pointer(&field).unwrap().clone();
        }
        fs::write(get_node_path(&directory, node, "cluster.json"), map.to_string()).unwrap();
    }
    directory
}

fn get_node_path(directory: &TestDirectory, node: usize, name: &str) -> PathBuf {
    directory.get_data_directory().join(format!("node-{node}")).join(name)
}

/// Unpacked files count as restored, unlike those of an upgrade. So each node file gets the
/// identity that version 0.1.0 would have recorded for them.
fn unpack_three_node_fixture() -> TestDirectory {
    let directory = unpack_fixture("format-1-three-nodes", 3, ".");
    for node in 0..3 {
        let disk = OsDisk::open(get_node_path(&directory, node, "state")).unwrap();
        let payload = read_file(&disk, "node").unwrap();
        let mut rest = &payload[..];
        let (disk_incarnation, epoch, _): (u64, u64, u128) = take_value(&mut rest).unwrap();
        let mut payload = Vec::new();
        let identity = disk.get_file_identity("identity").unwrap();
        encode_value(&(disk_incarnation, epoch, identity), &mut payload);
        write_file(&disk, "node", &[&payload, rest].concat()).unwrap();
    }
    directory
}

fn read_events(cluster: &TestCluster, shard: ShardId) -> Vec<Event> {
    let mut events = Vec::new();
    loop {
        let page = cluster.client.get_events(shard, events.len() as u64, PAGE_LENGTH_MAX);
        match cluster.block_on(page).unwrap() {
            page if page.is_empty() => return events,
            page => events.extend(page),
        }
    }
}

fn assert_accounts(cluster: &TestCluster, transfers: &[Transfer]) {
    let mut balances: BTreeMap<_, _> =
        (0..INITIAL_ACCOUNT_COUNT).map(|account| (account, INITIAL_BALANCE)).collect();
    for transfer in transfers {
        *balances.entry(transfer.from).or_default() -= transfer.amount;
        *balances.entry(transfer.to).or_default() += transfer.amount;
    }
    for (id, balance) in balances {
        let account = cluster.block_on(cluster.client.get_account(id)).unwrap().unwrap();
        assert_eq!((account.balance, account.frozen), (balance, id == FROZEN_ACCOUNT), "{id}");
    }
    for (external_id, id) in CREATED_ACCOUNTS {
        let accounts = cluster.block_on(cluster.client.find_accounts(vec![external_id.into()]));
        assert_eq!(accounts.unwrap()[0].as_ref().map(|account| account.id), Some(id));
    }
    cluster.assert_audit(INITIAL_ACCOUNT_COUNT * INITIAL_BALANCE);
}

fn assert_history(cluster: &TestCluster, transfers: &[Transfer]) {
    let mut expected = Vec::new();
    for &Transfer { id, from, to, amount, .. } in transfers {
        let [source, destination] = [from, to].map(|account| get_shard(account, SHARD_COUNT));
        expected.push((id, source, from, to, amount));
        expected.extend((source != destination).then_some((id, destination, from, to, amount)));
    }
    let mut actual = Vec::new();
    for shard in 0..SHARD_COUNT {
        for Event { record, .. } in read_events(cluster, shard) {
            if matches!(record.kind, RecordKind::Local | RecordKind::Debit | RecordKind::Credit) {
                actual.push((record.id, shard, record.from, record.to, record.amount));
            }
        }
    }
    expected.sort();
    actual.sort();
    assert_eq!(actual.len(), expected.len());
    assert_eq!(actual.iter().zip(&expected).find(|(actual, expected)| actual != expected), None);

    // A statement goes through the segment's account index.
    let page = cluster.block_on(cluster.client.get_statement(3, None, 1000)).unwrap().unwrap();
    let ids = transfers.iter().filter(|transfer| transfer.to == 3).map(|transfer| transfer.id);
    assert_eq!(
        Vec::from_iter(page.events.iter().map(|event| event.record.id)),
        Vec::from_iter(ids)
    );
}

fn submit_transfers(cluster: &TestCluster, transfers: &[Transfer]) -> Vec<TransferResult> {
    cluster.block_on(cluster.client.transfer(transfers.to_vec(), Wait::Credited)).unwrap()
}

/// Checks the balances, history and ids of a fixture that has also paid `payroll_transfers`.
fn assert_fixture(cluster: &TestCluster, payroll_transfers: &[Transfer]) {
    let mut transfers = [&list_paid_transfers(), payroll_transfers].concat();
    assert_accounts(cluster, &transfers);

    for result in submit_transfers(cluster, &transfers) {
        assert!(matches!(result, TransferResult::Credited { replayed: true, .. }), "{result:?}");
    }
    let cancelled = create_transfer(200_000, 0, 1, 5);
    let changed = Transfer { amount: 2, ..transfers[0] };
    let new = create_transfer(200_001, 1, 0, 5);
    let expected = [
        TransferResult::Rejected { reason: RejectReason::Cancelled, replayed: true },
        TransferResult::Rejected { reason: RejectReason::IdConflict, replayed: false },
        TransferResult::Credited { fee: 0, sequence: Some(66_016), replayed: false },
    ];
    assert_eq!(submit_transfers(cluster, &[cancelled, changed, new]), expected);

    transfers.push(new);
    assert_accounts(cluster, &transfers);
    assert_history(cluster, &transfers);
}

/// Runs the fixture's payroll file again first. Its exit code depends on the fixture's age.
fn assert_fixture_with_payroll(cluster: &TestCluster) {
    cluster.directory.write_file("pay.csv", PAYROLL_FILE);
    cluster.run_json("payroll status pay.csv --from 2 --batch january", 0);
    cluster.run_command("payroll run pay.csv --from 2 --batch january");
    assert_fixture(cluster, &[PAYROLL_TRANSFER]);
}

#[test]
fn a_format_1_directory_keeps_its_balances_history_and_ids() {
    assert_fixture(&TestCluster::launch(unpack_fixture("format-1", 1, "node-0")), &[]);
}

#[test]
fn a_format_1_cluster_opens_whole_and_rebuilds_a_wiped_node() {
    let mut cluster = TestCluster::launch(unpack_three_node_fixture());
    for node in 0..3 {
        let log = fs::read_to_string(cluster.nodes.get_log_path(node)).unwrap();
        assert!(!log.contains("does not vote"), "node {node} distrusts its files:\n{log}");
    }
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.nodes.wipe_node(0).unwrap();
    cluster.nodes.start_node(0).unwrap();
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.nodes.kill_node(1).unwrap();
    assert_fixture_with_payroll(&cluster);
}

#[test]
fn a_format_1_cluster_opens_whole_after_kills_throughout_its_first_start() {
    let directory = unpack_three_node_fixture();
    // The delays grow from before a node's first write to after the first elections.
    let delays = std::iter::successors(Some(2.0), |ms: &f64| Some(ms * 1.3));
    for delay in delays.take_while(|&ms| ms < 2000.0).map(|ms| Duration::from_secs_f64(ms / 1e3)) {
        let mut nodes =
            LocalCluster::start(EXECUTABLE.as_ref(), &directory.get_data_directory()).unwrap();
        std::thread::sleep(delay);
        nodes.check_nodes().unwrap();
        (0..3).for_each(|node| nodes.kill_node(node).unwrap());
    }
    let cluster = TestCluster::launch(directory);
    cluster.run_command("status --wait 60s").assert_code(0);
    assert_fixture_with_payroll(&cluster);
}

#[test]
fn a_format_2_directory_keeps_its_balances_history_ids_and_batches() {
    let cluster = TestCluster::launch(unpack_fixture("format-2", 1, "."));
    let batch = cluster.run_json("payroll show --from 2 --batch january", 0);
    assert_eq!([&batch["status"], &batch["paid"]["amount"]], ["complete", "7"]);
    assert_fixture_with_payroll(&cluster);
}
