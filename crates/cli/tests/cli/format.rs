//! Runs nodes on the data directories that each format's first version wrote. See docs/storage.md.

mod assets;

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use crate::support::fixtures::{get_node_path, launch_copy, unpack_fixture};
use crate::support::{EXECUTABLE, TestCluster, TestDirectory};
use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{
    AccountId, Amount, Event, PAGE_LENGTH_MAX, RecordKind, RejectReason, ShardId, Transfer,
    TransferId, TransferResult, Wait, get_shard,
};
use bursa_server::LocalCluster;
use bursa_storage::{Disk, OsDisk, read_file, write_file_with_identity};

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

/// Unpacked files count as restored, unlike those of an upgrade. So each file that records an identity
/// gets the one that the fixture's version would have recorded for it.
fn unpack_upgraded_fixture(name: &str, node_count: usize) -> TestDirectory {
    let directory = unpack_fixture(name, node_count, ".");
    for node in 0..node_count {
        let path = get_node_path(&directory, node, "state");
        let disk = OsDisk::open(&path).unwrap();
        let payload = read_file(&disk, "node").unwrap();
        let mut rest = &payload[..];
        let (disk_incarnation, epoch, _): (u64, u64, u128) = take_value(&mut rest).unwrap();
        write_file_with_identity(&disk, "node", |own_identity| {
            let mut payload = Vec::new();
            let identity = disk.get_file_identity("identity").unwrap_or(own_identity);
            encode_value(&(disk_incarnation, epoch, identity), &mut payload);
            [&payload, rest].concat()
        })
        .unwrap();
        for name in ["marker-0", "marker-1"] {
            let Ok(mut marker) = fs::read(path.join(name)) else { continue };
            marker[..16].copy_from_slice(&disk.get_file_identity(name).unwrap().to_le_bytes());
            let checksum = crc32fast::hash(&marker[..36]);
            marker[36..40].copy_from_slice(&checksum.to_le_bytes());
            fs::write(path.join(name), marker).unwrap();
        }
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
    assert_past_times(cluster);
}

/// Checks a past balance, a period and an export at a time in the middle of shard 0's segment.
fn assert_past_times(cluster: &TestCluster) {
    let (client, events) = (&cluster.client, read_events(cluster, 0));
    let unix_ms = events[events.len() / 2].stamp.unix_ms;
    let (earlier, later) =
        events.split_at(events.partition_point(|it| it.stamp.unix_ms <= unix_ms));
    let postings = earlier.iter().flat_map(|event| event.record.get_account_postings(0, 0));
    let balance = postings.fold(INITIAL_BALANCE, |balance, posting| posting.apply_to(balance));
    assert_eq!(cluster.block_on(client.get_balance_as_of(0, unix_ms)), Ok(Some(balance)));

    let time = bursa_client::format_time(unix_ms + 1);
    let page = cluster.run_json(&format!("statement 0 --from {time} --limit 1"), 0);
    let first_line = later.iter().find(|it| it.record.get_account_postings(0, 0).count() > 0);
    assert_eq!(page["opening_balance"], balance.to_string());
    assert_eq!(page["lines"][0]["id"], first_line.unwrap().record.id.to_string());

    let directory = format!("export-{}", uuid::Uuid::new_v4());
    cluster.run_json(&format!("export {directory} --format csv --only balances --to {time}"), 0);
    let rows = cluster.directory.read_file(&format!("{directory}/balances.csv"));
    assert!(rows.contains(&format!("\n0,0,,,{balance},default,\n")), "{rows}");
}

fn assert_fixture_with_payroll(cluster: &TestCluster) {
    cluster.directory.write_file("pay.csv", PAYROLL_FILE);
    cluster.run_json("payroll status pay.csv --from 2 --batch january", 0);
    assert_fixture(cluster, &[PAYROLL_TRANSFER]);
}

/// Runs the fixture's payroll file again, before and after the upgrade is finalized.
fn assert_rerun_pays_nobody(cluster: &TestCluster) {
    let get_balances = || [2, 4].map(|account| cluster.get_balance(account));
    let (rerun, expected) = ("payroll run pay.csv --from 2 --batch january", get_balances());
    cluster.run_command(rerun).assert_code(1).assert_contains("finalize-upgrade");
    let result = cluster.run_json("cluster finalize-upgrade --timeout 60s", 0);
    assert_eq!(result["cluster_version"], bursa_protocol::ClusterVersion::LATEST.0);
    // Its exit code depends on the fixture's age.
    cluster.run_command(rerun).assert_contains("0 paid now, 1 already paid");
    assert_eq!(get_balances(), expected);
}

#[test]
fn a_format_1_directory_keeps_its_balances_history_and_ids() {
    assert_fixture(&launch_copy(unpack_fixture("format-1", 1, "node-0")), &[]);
}

#[test]
fn a_format_1_cluster_opens_whole_and_rebuilds_a_wiped_node() {
    let mut cluster = TestCluster::launch(unpack_upgraded_fixture("format-1-three-nodes", 3));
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
    cluster.nodes.start_node(1).unwrap();
    cluster.run_command("status --wait 60s").assert_code(0);
    assert_rerun_pays_nobody(&cluster);
}

/// Every other kill is also a reboot.
fn assert_upgrade_survives_kills(name: &str, node_count: usize) {
    let directory = unpack_upgraded_fixture(name, node_count);
    // The delays grow from before a node's first write to after the first elections.
    let delays = std::iter::successors(Some(2.0), |ms: &f64| Some(ms * 1.3));
    let delays = delays.take_while(|&ms| ms < 2000.0).map(|ms| Duration::from_secs_f64(ms / 1e3));
    for (index, delay) in delays.enumerate() {
        let mut nodes =
            LocalCluster::start(EXECUTABLE.as_ref(), &directory.get_data_directory()).unwrap();
        std::thread::sleep(delay);
        nodes.check_nodes().unwrap();
        for node in 0..node_count as u32 {
            nodes.kill_node(node).unwrap();
            if index % 2 == 1 {
                nodes.erase_runtime_record(node).unwrap();
            }
        }
    }
    let cluster = TestCluster::launch(directory);
    cluster.run_command("status --wait 60s").assert_code(0);
    assert_fixture_with_payroll(&cluster);
    assert_rerun_pays_nobody(&cluster);
}

#[test]
fn a_format_1_cluster_opens_whole_after_kills_throughout_its_first_start() {
    assert_upgrade_survives_kills("format-1-three-nodes", 3);
}

#[test]
fn a_format_2_directory_opens_whole_after_kills_throughout_its_first_start() {
    assert_upgrade_survives_kills("format-2", 1);
}

#[test]
fn a_format_6_directory_opens_whole_after_kills_throughout_its_first_start() {
    assert_upgrade_survives_kills("format-6", 1);
}

#[test]
fn a_format_6_cluster_opens_whole_after_kills_throughout_its_first_start() {
    assert_upgrade_survives_kills("format-6-three-nodes", 3);
}

#[test]
fn a_format_7_cluster_opens_whole_before_and_after_the_finalization() {
    for is_finalized in [false, true] {
        let cluster = launch_copy(unpack_fixture("format-7-three-nodes", 3, "."));
        cluster.run_command("status --wait 60s").assert_code(0);
        assert_eq!(cluster.run_json("status", 0)["cluster_version"], 8);
        if is_finalized {
            cluster.run_command("cluster finalize-upgrade --timeout 60s").assert_code(0);
        }
        let batch = cluster.run_json("payroll show --from 2 --batch january", 0);
        assert_eq!([&batch["status"], &batch["paid"]["amount"]], ["complete", "7"]);
        // Its exit code depends on the fixture's age.
        cluster.directory.write_file("pay.csv", PAYROLL_FILE);
        let rerun = "payroll run pay.csv --from 2 --batch january --expected-total 0.07";
        cluster.run_command(rerun).assert_contains("0 paid now, 1 already paid");
        assert_fixture_with_payroll(&cluster);
    }
}

#[test]
fn later_requests_are_refused_until_the_upgrade_from_cluster_version_7_is_finalized() {
    let cluster = launch_copy(unpack_fixture("format-6", 1, "."));
    for command in ["set-receipt-quota 9", "set-fee-ceiling 9", "rotate-ca"] {
        let output = cluster.run_command(&format!("cluster {command}"));
        output.assert_code(1).assert_contains("finalize-upgrade");
    }
    let row = format!("id,from,to,amount\n{},0,2,1\n", bursa_client::create_transfer_id());
    cluster.directory.write_file("sent.csv", row);
    for (command, version) in [
        ("cluster set-replica-count 5", 8),
        ("cluster set-leader-zone east", 8),
        ("transaction --posting 0=0,1 2 1", 8),
        ("transfer --from 0 --to 1 --amount 1 --code 1", 8),
        ("hold create --from 0 --to 1 --amount 1 --reference order", 8),
        ("hold list 0", 8),
        ("asset create USD --decimals 2", 8),
        ("account create cash --group ann", 8),
        ("limits set 0 --day 1", 8),
        ("seize --from 0 --to 1 --amount 1", 8),
        ("resend sent.csv", 9),
    ] {
        let output = cluster.run_command(command);
        output.assert_code(1).assert_contains(&format!("cluster version {version}"));
    }
}

/// Returns the highest format number in node 0's `wal-bounds`. Version 0.3.0 refuses any above 6.
fn read_state_version(directory: &TestDirectory) -> u8 {
    let bounds = fs::read(get_node_path(directory, 0, "state/wal-bounds")).unwrap();
    bounds.chunks(2048).map(|copy| copy[4]).max().unwrap()
}

#[test]
fn the_first_start_raises_a_format_6_directory_to_format_7() {
    let directory = unpack_upgraded_fixture("format-6", 1);
    assert_eq!(read_state_version(&directory), 6);
    assert_eq!(read_state_version(&TestCluster::launch(directory).directory), 7);
}

#[test]
fn a_rebuilt_directory_has_format_7_from_its_first_start() {
    let mut cluster = TestCluster::launch(unpack_upgraded_fixture("format-6-three-nodes", 3));
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.nodes.wipe_node(0).unwrap();
    cluster.nodes.start_node(0).unwrap();
    cluster.run_command("status --wait 60s").assert_code(0);
    assert_eq!(read_state_version(&cluster.directory), 7);
}

#[test]
fn a_format_6_marker_in_another_inode_makes_the_directory_stale() {
    let directory = unpack_upgraded_fixture("format-6", 1);
    let [marker, copy] = ["state/marker-0", "copy"].map(|name| get_node_path(&directory, 0, name));
    fs::copy(&marker, &copy).and_then(|_| fs::rename(&copy, &marker)).unwrap();
    let cluster = launch_copy(directory);
    let log = fs::read_to_string(cluster.nodes.get_log_path(0)).unwrap();
    assert!(log.contains("continuity=Stale") && !marker.exists(), "{log}");
}

fn assert_fixture_with_batch(name: &str) {
    let cluster = launch_copy(unpack_fixture(name, 1, "."));
    let batch = cluster.run_json("payroll show --from 2 --batch january", 0);
    assert_eq!([&batch["status"], &batch["paid"]["amount"]], ["complete", "7"]);
    assert_fixture_with_payroll(&cluster);
    assert_rerun_pays_nobody(&cluster);
}

#[test]
fn a_format_2_directory_keeps_its_balances_history_ids_and_batches() {
    assert_fixture_with_batch("format-2");
}

#[test]
fn a_format_6_directory_keeps_its_balances_history_ids_and_batches() {
    assert_fixture_with_batch("format-6");
}

/// Checks one of the three runs of the operations in `create_wallet_fixture.py`.
fn assert_wallet_operations(cluster: &TestCluster, number: u64) {
    let [order, refund, split, captured, held] =
        [0, 1, 2, 3, 4].map(|index| create_transfer(300_000 + 10 * number + index, 0, 0, 0).id);
    for command in [
        format!("transfer --from 0 --to 1 --amount 1 --reference order-{number} --id {order}"),
        format!("refund --from 1 --to 0 --amount 0.60 --refund-of {order} --id {refund}"),
        format!("transfer --from 0 --leg 1=0.05 --leg 3=0.02 --id {split}"),
        format!("hold capture 0 {captured} --amount 0.20"),
    ] {
        assert_eq!(cluster.run_json(&command, 0)["replayed"], true, "{command}");
    }
    let rejections = [
        (
            format!("refund --from 1 --to 0 --amount 0.41 --refund-of {order}"),
            "refund_exceeds_original",
        ),
        (format!("transfer --from 0 --to 1 --amount 1 --id {order}"), "id_conflict"),
        (format!("hold void 0 {captured}"), "hold_captured"),
        (format!("transfer --from 1 --to @closed-{number} --amount 1"), "account_closed"),
    ];
    for (command, reason) in rejections {
        assert_eq!(cluster.run_json(&command, 1)["reason"], reason, "{command}");
    }
    cluster.run_json(&format!("refund --from 1 --to 0 --amount 0.40 --refund-of {order}"), 0);

    // The open hold has expired, unless the fixture is new.
    cluster.run_command(&format!("hold void 0 {held}"));
    let reason = cluster.run_json(&format!("hold capture 0 {held}"), 1)["reason"].clone();
    assert!(reason == "hold_voided" || reason == "hold_expired", "{reason}");
}

#[test]
fn a_format_6_directory_keeps_its_holds_references_refunds_splits_and_closures() {
    assert_wallet_fixture(&launch_copy(unpack_fixture("format-6-wallet", 1, ".")));
}

fn assert_wallet_fixture(cluster: &TestCluster) {
    (0..3).for_each(|number| assert_wallet_operations(cluster, number));
    let changes: [i64; 5] = [264_000 - 3 * 36, 3 * 25 - 132_000, -132_000, 3 * 2, 3 * 9];
    for (id, change) in (0..).zip(changes) {
        let account = cluster.block_on(cluster.client.get_account(id)).unwrap().unwrap();
        let expected_balance = INITIAL_BALANCE.strict_add_signed(change);
        assert_eq!((account.balance, account.held), (expected_balance, 0), "{id}");
    }
    cluster.assert_audit(INITIAL_ACCOUNT_COUNT * INITIAL_BALANCE);
}
