//! Runs a node on a data directory that version 0.1.0 wrote. See docs/storage.md.

mod support;

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use bursa_protocol::{
    AccountId, Amount, Event, PAGE_LENGTH_MAX, RecordKind, RejectReason, ShardId, Transfer,
    TransferId, TransferResult, Wait, get_shard,
};
use serde_json::Value;
use support::{TestCluster, TestDirectory};

/// Never regenerate this file: a failure here means that existing data no longer opens.
const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1.tar.gz");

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

/// The fixture has no credentials, so they and the ports come from a new cluster.
fn unpack_fixture() -> TestDirectory {
    let directory = TestDirectory::init_cluster(1, "");
    let node_directory = directory.get_data_directory().join("node-0");
    let map_path = node_directory.join("cluster.json");
    let read_map = || serde_json::from_slice::<Value>(&fs::read(&map_path).unwrap()).unwrap();
    let mut new_map = read_map();
    fs::remove_dir_all(node_directory.join("state")).unwrap();
    let status = Command::new("tar").args(["-xzf", FIXTURE, "-C"]).arg(&node_directory).status();
    assert!(status.unwrap().success());
    let mut map = read_map();
    for field in ["/map/nodes/0/client_port", "/map/nodes/0/peer_port", "/map/tokens/0/digest"] {
        *map.pointer_mut(field).unwrap() = new_map.pointer_mut(field).unwrap().take();
    }
    fs::write(&map_path, map.to_string()).unwrap();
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

#[test]
fn a_format_1_directory_keeps_its_balances_history_and_ids() {
    let cluster = TestCluster::launch(unpack_fixture());
    let mut transfers = list_paid_transfers();
    assert_accounts(&cluster, &transfers);

    for result in submit_transfers(&cluster, &transfers) {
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
    assert_eq!(submit_transfers(&cluster, &[cancelled, changed, new]), expected);

    transfers.push(new);
    assert_accounts(&cluster, &transfers);
    assert_history(&cluster, &transfers);
}
