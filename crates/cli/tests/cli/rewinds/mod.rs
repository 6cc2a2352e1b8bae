//! Shards on real nodes that lose committed entries. With 6 nodes, the two shards share no node.
//! Account K is on shard K modulo 2.

mod operator_commands;
mod power_losses;
mod relay;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_client::create_transfer_id;
use bursa_protocol::{
    AccountId, Amount, LedgerOperation, NodeId, Operation, RejectReason, Role, SUPPLY_MAX, ShardId,
    Transfer, TransferResult, Wait, get_external_id_shard,
};
use serde_json::json;

const BALANCE: Amount = 100_000;
const RECOVER: &str = "cluster recover-shard 1 --accept-data-loss --timeout 60s";

fn get_init_flags() -> String {
    format!("--shards 2 --accounts 4 --initial-balance {BALANCE} --block-interval-ms 100")
}

/// Returns the cluster and the nodes of shard 1.
fn start_cluster(node_count: usize) -> (TestCluster, [NodeId; 3]) {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(node_count, &get_init_flags()));
    let nodes = cluster.client.get_map().get_replica_nodes(1).try_into().unwrap();
    (cluster, nodes)
}

fn create_transfers(from: AccountId, to: AccountId, amount: Amount, count: usize) -> Vec<Transfer> {
    (0..count)
        .map(|_| Transfer { id: create_transfer_id(), from, to, amount, max_fee: 0 })
        .collect()
}

#[track_caller]
fn settle_transfers(cluster: &TestCluster, transfers: &[Transfer]) -> Vec<TransferResult> {
    let results =
        cluster.block_on(cluster.client.transfer(transfers.to_vec(), Wait::Credited)).unwrap();
    let unpaid = results.iter().find(|result| !matches!(result, TransferResult::Credited { .. }));
    assert_eq!(unpaid, None);
    results
}

#[track_caller]
fn settle_new_transfer(
    cluster: &TestCluster,
    from: AccountId,
    to: AccountId,
    amount: Amount,
) -> Vec<Transfer> {
    let transfers = create_transfers(from, to, amount, 1);
    settle_transfers(cluster, &transfers);
    transfers
}

#[track_caller]
fn assert_replayed(cluster: &TestCluster, transfers: &[Transfer]) {
    for result in settle_transfers(cluster, transfers) {
        assert!(matches!(result, TransferResult::Credited { replayed: true, .. }), "{result:?}");
    }
}

#[track_caller]
fn assert_adjustment(cluster: &TestCluster, expected: i128) {
    let audit = cluster.block_on(cluster.client.audit()).unwrap();
    assert_eq!((audit.is_ok(), audit.recovery_adjustment), (true, expected), "{audit:?}");
}

/// Creates an account on shard 1.
fn create_account(cluster: &TestCluster, prefix: &str) -> AccountId {
    let keys = (0..).map(|index: u32| format!("{prefix}-{index}"));
    let keys = keys.filter(|key| get_external_id_shard(key, 2) == 1).take(1).collect();
    cluster.block_on(cluster.client.create_accounts(keys)).unwrap()[0].id
}

fn get_node_path(directory: &TestDirectory, node: NodeId, name: &str) -> PathBuf {
    directory.get_data_directory().join(format!("node-{node}")).join(name)
}

fn copy_files(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

fn stop_nodes(cluster: &mut TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
}

fn start_nodes(cluster: &mut TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
}

/// Stops `nodes`, copies each one's `state` to `copy`, and starts them again.
fn take_copies(cluster: &mut TestCluster, nodes: &[NodeId]) {
    stop_nodes(cluster, nodes);
    nodes.iter().for_each(|&node| copy_state(cluster, node));
    start_nodes(cluster, nodes);
    wait_until_healthy(cluster);
}

fn copy_state(cluster: &TestCluster, node: NodeId) {
    let [state, copy] = ["state", "copy"].map(|name| get_node_path(&cluster.directory, node, name));
    copy_files(&state, &copy);
}

/// Copies the state of a stopped node to `image`. A hard link keeps the inode of the file that records
/// its own, as the image of a block device would.
fn take_image(directory: &TestDirectory, node: NodeId) {
    let script = "rm -rf image; cp -a state image; ln -f state/node image";
    let mut command = std::process::Command::new("sh");
    command.args(["-ec", script]).current_dir(get_node_path(directory, node, ""));
    assert!(command.status().unwrap().success());
}

/// Takes an image of each of the six nodes.
fn take_all_images(cluster: &mut TestCluster) {
    let nodes = Vec::from_iter(0..6);
    stop_nodes(cluster, &nodes);
    nodes.iter().for_each(|&node| take_image(&cluster.directory, node));
    start_nodes(cluster, &nodes);
}

fn restore_images(cluster: &mut TestCluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.nodes.wipe_node(node).unwrap();
        let [image, state] =
            ["image", "state"].map(|name| get_node_path(&cluster.directory, node, name));
        fs::rename(image, state).unwrap();
        cluster.nodes.erase_runtime_record(node).unwrap();
    }
    start_nodes(cluster, nodes);
}

/// Replaces each node's `state` with a copy of its `copy`, as on another machine.
fn restore_copies(cluster: &mut TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    for &node in nodes {
        let [copy, state] =
            ["copy", "state"].map(|name| get_node_path(&cluster.directory, node, name));
        copy_files(&copy, &state);
        cluster.nodes.erase_runtime_record(node).unwrap();
    }
    start_nodes(cluster, nodes);
}

fn wait_until_healthy(cluster: &TestCluster) {
    cluster.run_command("status --wait 60s").assert_code(0);
}

fn get_role(cluster: &TestCluster, node: NodeId, shard: ShardId) -> Option<Role> {
    let status = cluster.block_on(cluster.client.get_node_status(node)).ok()?;
    status.replicas.iter().find(|replica| replica.shard == shard).map(|replica| replica.role)
}

fn start_candidate(cluster: &mut TestCluster, node: NodeId) {
    cluster.nodes.start_node(node).unwrap();
    wait_until("the node campaigns", || get_role(cluster, node, 1) == Some(Role::Candidate));
}

/// Runs `work` without the last of `nodes`, which then is all that is left of shard 1.
fn lose_work<T>(
    cluster: &mut TestCluster,
    nodes: [NodeId; 3],
    work: impl FnOnce(&TestCluster) -> T,
) -> T {
    cluster.nodes.kill_node(nodes[2]).unwrap();
    let result = work(cluster);
    nodes[..2].iter().for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    start_candidate(cluster, nodes[2]);
    result
}

#[test]
fn a_payment_to_a_lost_account_reaches_no_other_customer() {
    let (mut cluster, nodes) = start_cluster(6);
    let lost = lose_work(&mut cluster, nodes, |cluster| {
        let lost = create_account(cluster, "first");
        settle_new_transfer(cluster, 0, lost, 1);
        lost
    });
    let transfers = create_transfers(0, lost, 9, 1);
    let results =
        cluster.block_on(cluster.client.transfer(transfers.clone(), Wait::Saved)).unwrap();
    assert!(matches!(results[..], [TransferResult::Saved { .. }]), "{results:?}");

    assert_eq!(
        cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0)["recovered"][0]["recreated_accounts"],
        json!([lost])
    );
    let second = create_account(&cluster, "second");
    cluster.run_json("cluster resume-pair 1 --all", 0);
    assert_replayed(&cluster, &transfers);
    settle_new_transfer(&cluster, 0, second, 5);
    assert_eq!([lost, second].map(|account| cluster.get_balance(account)), [10, 5]);
    assert_adjustment(&cluster, 0);
}

#[test]
fn repeated_recoveries_keep_what_the_other_shard_holds_and_list_what_they_cannot() {
    let (mut cluster, mut nodes) = start_cluster(6);
    let mut transfers = lose_work(&mut cluster, nodes, |cluster| {
        [settle_new_transfer(cluster, 1, 0, 700), settle_new_transfer(cluster, 0, 1, 30)].concat()
    });
    let report = &cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0)["recovered"][0];
    assert_eq!([&report["restored_debit_count"], &report["replayed_credit_count"]], [1, 1]);
    assert_replayed(&cluster, &transfers);
    start_nodes(&mut cluster, &nodes[..2]);
    wait_until_healthy(&cluster);

    nodes.rotate_left(1);
    let funding = create_transfers(1, 3, 250, 1);
    transfers.extend(lose_work(&mut cluster, nodes, |cluster| {
        settle_transfers(cluster, &funding);
        settle_new_transfer(cluster, 3, 2, BALANCE + 250)
    }));
    cluster
        .run_command(&cluster.append_lost_nodes(RECOVER))
        .assert_code(0)
        .assert_contains("paid 2.50: 2.50 for account 3");
    assert_replayed(&cluster, &transfers);
    let balances = [0, 1, 2, 3].map(|account| cluster.get_balance(account));
    assert_eq!(balances, [BALANCE + 670, BALANCE - 670, 2 * BALANCE + 250, 0]);
    assert_adjustment(&cluster, 250);
    let report = cluster.run_json("cluster recovery-report", 0);
    assert_eq!(report["recovered"][0]["shortfalls"], json!([{"account": 3, "amount": "250"}]));
    cluster.run_command("statement 3").assert_code(0).assert_contains("recovery");
    let account = cluster.run_json("balance recovery", 0);
    assert_eq!(account["balance"], (SUPPLY_MAX - 250).to_string());
    assert_eq!(account["name"], "recovery");
    cluster.run_command("statement recovery").assert_code(2).assert_contains("recovery-report");

    // The shortfall is a debt, which the lost funding repays.
    assert_eq!(cluster.run_json("balance 3", 0)["debt"], "250");
    cluster.run_command("balance 3").assert_contains("owes 2.50 to the recovery account");
    cluster
        .directory
        .write_file("sent.csv", format!("id,from,to,amount\n{},1,3,2.50\n", funding[0].id));
    cluster.run_json("resend sent.csv --timeout 60s", 0);
    assert_eq!(cluster.run_json("balance 3", 0)["available"], "0");
    wait_until("a seal has repaid the debt", || cluster.run_json("balance 3", 0)["debt"] == "0");
    assert_adjustment(&cluster, 0);
    assert_eq!([1, 3].map(|account| cluster.get_balance(account)), [BALANCE - 920, 0]);
    let lines = cluster.run_command("statement 3").assert_code(0).stdout;
    assert_eq!(lines.matches("recovery").count(), 2, "{lines}");

    // An export fails unless it sums to the supply. A restored debit follows its credit.
    let get_events = |shard| cluster.block_on(cluster.client.get_events(shard, 0, 100)).unwrap();
    let mut totals = std::collections::BTreeSet::new();
    for (index, event) in [0, 1].into_iter().flat_map(get_events).enumerate() {
        let time = bursa_client::format_time(event.stamp.unix_ms + 1);
        let summary = cluster.run_json(&format!("export {index} --only balances --to {time}"), 0);
        totals.insert(json!([summary["in_flight"], summary["recovery_adjustment"]]).to_string());
    }
    for expected in [json!(["-700", "0"]), json!(["0", "250"])] {
        assert!(totals.contains(&expected.to_string()), "{expected} is not among {totals:?}");
    }
}

#[test]
fn resend_completes_a_restored_split_after_its_funds_and_before_its_refund() {
    let (mut cluster, nodes) = start_cluster(6);
    let [first, second, split, refund] = [(); 4].map(|()| create_transfer_id());
    let header = "id,from,to,amount,refund_of,leg_index,leg_count";
    let refund_row = format!("{refund},3,1,300,{split},,");
    let rows = format!(
        "{first},1,3,500,,,\n{second},3,1,1500,,,\n{split},1,3,1900,,0,2\n{split},1,2,50,,1,2"
    );
    cluster.directory.write_file("sent.csv", format!("{header}\n{rows}\n{refund_row}\n"));
    cluster.directory.write_file("refund.csv", format!("{header}\n{refund_row}\n"));
    let get_balances = |cluster: &TestCluster| [1, 2, 3].map(|id| cluster.get_balance(id));
    let expected_balances = lose_work(&mut cluster, nodes, |cluster| {
        cluster.run_json("resend sent.csv --timeout 60s", 0);
        get_balances(cluster)
    });
    assert_eq!(
        cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0)["recovered"][0]["restored_debit_count"],
        1
    );

    let unpaid = &cluster.run_json("resend refund.csv --timeout 60s", 1)["unpaid"][0];
    assert_eq!([&unpaid["status"], &unpaid["reason"]], ["withheld", "unknown_original"]);
    assert_eq!(cluster.run_json("resend sent.csv --timeout 60s", 0)["paid_count"], 4);
    assert_eq!(get_balances(&cluster), expected_balances);
    assert_adjustment(&cluster, 0);
}

#[test]
fn resend_completes_a_restored_split_whose_paid_payee_has_closed() {
    let (mut cluster, nodes) = start_cluster(6);
    let split = create_transfer_id();
    let rows =
        format!("id,from,to,amount,leg_index,leg_count\n{split},1,2,1,0,2\n{split},1,3,5,1,2\n");
    cluster.directory.write_file("sent.csv", rows);
    lose_work(&mut cluster, nodes, |cluster| {
        cluster.run_json("resend sent.csv --timeout 60s", 0);
        cluster.run_json("account close 2 --sweep-to 0 --timeout 60s", 0);
    });
    assert_eq!(
        cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0)["recovered"][0]["restored_debit_count"],
        1
    );
    assert_eq!(cluster.get_balance(3), BALANCE);

    assert_eq!(cluster.run_json("resend sent.csv --timeout 60s", 0)["paid_count"], 1);
    assert_eq!([1, 3].map(|id| cluster.get_balance(id)), [BALANCE - 600, BALANCE + 500]);
}

/// Returns a cluster of four nodes in which node 0 retains a history, and that history's id.
fn create_retained_history() -> (TestCluster, String) {
    let mut cluster = TestCluster::start("--shards 1 --accounts 4 --initial-balance 100");
    cluster.nodes.kill_node(2).unwrap();
    settle_new_transfer(&cluster, 1, 2, 77);
    cluster.nodes.kill_node(0).unwrap();
    cluster.nodes.wipe_node(1).unwrap();
    cluster.nodes.start_node(2).unwrap();
    let recover =
        &cluster.append_lost_nodes("cluster recover-shard 0 --accept-data-loss --timeout 60s");
    wait_until("the shard is recovered", || cluster.run_command(recover).code == 0);
    start_nodes(&mut cluster, &[0, 1]);
    cluster.add_node();
    wait_until_healthy(&cluster);
    let list_histories = || cluster.run_json("cluster retained list", 0)["retained"].clone();
    wait_until("node 0 retains its history", || list_histories()[0]["node"] == 0);
    let id = list_histories()[0]["id"].as_str().unwrap().to_owned();
    (cluster, id)
}

#[test]
fn a_stopped_node_that_retains_a_history_is_removed_only_with_accept_data_loss() {
    let (mut cluster, _) = create_retained_history();
    cluster.run_command("cluster drain-node 0").assert_code(0);
    cluster.nodes.kill_node(0).unwrap();
    let output = cluster.run_command("cluster remove-node 0");
    output.assert_code(1).assert_contains("retains a history of shard 0");
    cluster.run_json("cluster remove-node 0 --accept-data-loss", 0);
}

#[test]
fn the_removal_of_a_node_that_a_recovery_did_not_reach_warns_of_its_history() {
    let (mut cluster, nodes) = start_cluster(6);
    lose_work(&mut cluster, nodes, |cluster| settle_new_transfer(cluster, 1, 3, 5));
    cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0);
    let command = format!("cluster remove-node {}", nodes[0]);
    cluster.run_command(&command).assert_code(0).assert_contains("shard 1 has been recovered");
}

#[test]
fn a_node_is_not_removed_while_it_retains_a_history() {
    let (cluster, id) = create_retained_history();
    cluster.run_command("cluster drain-node 0").assert_code(0).assert_contains(&id);
    cluster.run_command("cluster remove-node 0").assert_code(1).assert_contains(&id);
    cluster.run_json(&format!("cluster retained delete {id} --accept-data-loss"), 0);
    cluster.run_json("cluster remove-node 0", 0);
}

#[test]
fn a_payroll_that_is_run_again_after_a_recovery_pays_each_row_once() {
    let (mut cluster, nodes) = start_cluster(6);
    cluster
        .directory
        .write_file("pay.csv", "reference,account,amount\na,0,1.00\nb,2,2.00\nc,3,4.00\n");
    let command = "payroll run pay.csv --from 1 --batch january";
    lose_work(&mut cluster, nodes, |cluster| cluster.run_command(command).assert_code(0));
    cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0);
    cluster.run_command(command).assert_code(1).assert_contains("release-payroll");
    cluster.run_json("cluster release-payroll 1", 0);
    cluster.run_command(command).assert_code(0);
    let balances = [0, 1, 2, 3].map(|account| cluster.get_balance(account));
    assert_eq!(balances, [BALANCE + 100, BALANCE - 700, BALANCE + 200, BALANCE + 400]);
}

#[test]
fn a_restored_shard_saves_nothing_until_its_peers_are_back() {
    let (mut cluster, nodes) = start_cluster(6);
    let other_nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
    take_copies(&mut cluster, &nodes);
    let mut transfers = create_transfers(1, 0, 1, 5);
    settle_transfers(&cluster, &transfers);
    stop_nodes(&mut cluster, &other_nodes);
    restore_copies(&mut cluster, &nodes);
    let command = &cluster.append_lost_nodes("cluster resume-shard 1 --timeout 100ms");
    wait_until("the shard is resumed", || {
        cluster.run_command(command).stdout.contains("opens once")
    });
    cluster.run_command(command).assert_code(3);
    wait_until("status explains the shard", || {
        cluster.run_command("status").stdout.contains("shard 1 was recovered, and opens once")
    });
    transfers.extend(create_transfers(1, 0, 1, 20));
    let client = cluster.client.with_timeout(Duration::from_millis(500));
    let results = cluster.block_on(client.transfer(transfers.clone(), Wait::Saved)).unwrap();
    assert!(
        results.iter().all(|result| matches!(result, TransferResult::Unknown { .. })),
        "{results:?}"
    );

    start_nodes(&mut cluster, &other_nodes);
    settle_transfers(&cluster, &transfers);
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [BALANCE + 25, BALANCE - 25]);
    assert_adjustment(&cluster, 0);

    // The other shard must find the restored one's next leader too.
    wait_until_healthy(&cluster);
    let leader = cluster.get_leader(1);
    cluster.nodes.kill_node(leader).unwrap();
    settle_new_transfer(&cluster, 0, 1, 7);
}

#[test]
fn a_rolled_back_shard_stops_at_first_contact_and_pays_everything_after_its_recovery() {
    // The restored shard waits 5 s for its peer, which must not count as unavailable by then.
    let flags =
        format!("--shards 2 --accounts 4 --initial-balance {BALANCE} --round-trip-limit-blocks 64");
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, &flags));
    let [other_nodes, nodes] =
        [0, 1].map(|shard| cluster.client.get_map().get_replica_nodes(shard).to_vec());
    take_all_images(&mut cluster);
    let mut transfers = create_transfers(1, 0, 1, 5);
    settle_transfers(&cluster, &transfers);

    stop_nodes(&mut cluster, &other_nodes);
    restore_images(&mut cluster, &nodes);
    let command = cluster.append_lost_nodes("cluster resume-shard 1");
    wait_until("the witness is declared lost", || cluster.run_command(&command).code == 0);
    transfers.extend(create_transfers(1, 0, 1, 20));
    let results =
        cluster.block_on(cluster.client.transfer(transfers[3..].to_vec(), Wait::Saved)).unwrap();
    assert!(
        results.iter().all(|result| matches!(result, TransferResult::Saved { .. })),
        "{results:?}"
    );
    start_nodes(&mut cluster, &other_nodes);
    wait_until("status explains the shard", || {
        cluster.run_command("status").stdout.contains("shard 0 has seen it further ahead")
    });
    assert_eq!(cluster.run_json("status", 1)["shards"][1]["state"], "rewound");

    cluster.run_json("cluster recover-shard --all --accept-data-loss --timeout 60s", 0);
    assert_replayed(&cluster, &transfers);
    assert_eq!([0, 1].map(|account| cluster.get_balance(account)), [BALANCE + 25, BALANCE - 25]);
    assert_adjustment(&cluster, 0);
    wait_until_healthy(&cluster);
}

#[test]
fn a_restore_of_all_nodes_reuses_no_account_id_and_refuses_later_cursors() {
    let (mut cluster, nodes) = start_cluster(3);
    let get_cursor = |cluster: &TestCluster, cursor: &str| {
        cluster.block_on(cluster.client.get_event_page(1, cursor, 100)).map(|page| page.next_cursor)
    };
    // A page leaves out a shard that answers late.
    let read_feed = |cluster: &TestCluster, cursor: &str| {
        let mut result = Ok(cursor.to_owned());
        wait_until("the feed ends or fails", || {
            let Ok(cursor) = &result else { return true };
            match cluster.block_on(cluster.client.get_feed_page(cursor, 100, Default::default())) {
                Ok(page) if page.is_caught_up() => return true,
                Err(bursa_client::ClientError::Timeout { .. }) => {}
                page => result = page.map(|page| page.next_cursor),
            }
            false
        });
        result
    };
    settle_new_transfer(&cluster, 1, 3, 1);
    let early_cursor = get_cursor(&cluster, "").unwrap();
    let early_feed_cursor = read_feed(&cluster, "").unwrap();
    cluster.run_json("token create leaked --scope transfer", 0);
    take_copies(&mut cluster, &nodes);
    cluster.run_command("token revoke leaked").assert_code(0);
    let mut ids = vec![create_account(&cluster, "first")];
    for prefix in ["second", "third"] {
        let late_cursor = get_cursor(&cluster, "").unwrap();
        let late_feed_cursor = read_feed(&cluster, "").unwrap();
        restore_copies(&mut cluster, &nodes);
        let command = "cluster resume-shard --all --timeout 60s";
        wait_until("the shards are resumed", || cluster.run_command(command).code == 0);
        ids.push(create_account(&cluster, prefix));
        settle_transfers(&cluster, &create_transfers(1, 3, 1, 10));
        let error = get_cursor(&cluster, &late_cursor).unwrap_err();
        assert!(error.to_string().contains("does not match the history"), "{error}");
        get_cursor(&cluster, &early_cursor).unwrap();
        let error = read_feed(&cluster, &late_feed_cursor).unwrap_err();
        assert!(error.to_string().contains("does not match the history of shard"), "{error}");
        read_feed(&cluster, &early_feed_cursor).unwrap();
    }
    assert!(ids.is_sorted_by(|earlier, later| earlier < later), "{ids:?}");
    wait_until_healthy(&cluster);
    cluster.run_command("cluster recovery-report 0").assert_code(0).assert_contains("\"leaked\"");
}

#[test]
fn two_recoveries_stop_the_shard_until_the_operator_chooses_one() {
    let (mut cluster, [first, second, third]) = start_cluster(6);
    settle_new_transfer(&cluster, 1, 0, 1);
    stop_nodes(&mut cluster, &[first, second, third]);
    start_candidate(&mut cluster, first);
    cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0);
    let mut transfers = settle_new_transfer(&cluster, 1, 0, 20);
    stop_nodes(&mut cluster, &[first]);
    cluster.nodes.start_node(second).unwrap();
    wait_until("the second node has started", || {
        cluster.run_command("cluster recover-shard 1").stderr.contains(&format!("on node {second}"))
    });
    wait_until("the second recovery succeeds", || {
        cluster.run_command(&cluster.append_lost_nodes(RECOVER)).code == 0
    });
    transfers.extend(settle_new_transfer(&cluster, 1, 3, 300));

    start_nodes(&mut cluster, &[first, third]);
    wait_until("both histories have stopped", || {
        [first, second].map(|node| get_role(&cluster, node, 1)) == [Some(Role::Diverged); 2]
    });
    cluster.run_command("status").assert_code(1).assert_contains("--node");
    cluster.run_command(RECOVER).assert_code(1).assert_contains("Choose one with --node");
    cluster.run_json(&format!("{RECOVER} --node {second}"), 0);
    wait_until_healthy(&cluster);
    assert_replayed(&cluster, &transfers);
    assert_eq!(cluster.get_balance(1), BALANCE - 321);
}

#[test]
fn a_lost_node_that_returns_with_its_disk_is_rebuilt_once_the_other_returns_empty() {
    let (mut cluster, [survivor, returning_node, erased_node]) = start_cluster(6);
    stop_nodes(&mut cluster, &[survivor]);
    settle_new_transfer(&cluster, 1, 3, 7);
    stop_nodes(&mut cluster, &[returning_node, erased_node]);
    start_candidate(&mut cluster, survivor);
    cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0);
    start_nodes(&mut cluster, &[returning_node]);
    let note = format!("waits for its other voters: shard 1 on node {returning_node}");
    wait_until("status explains the wait", || cluster.run_command("status").stdout.contains(&note));
    let transfers = settle_new_transfer(&cluster, 1, 0, 20);

    // After a reboot the only voter waits too, but no history conflicts with its own.
    stop_nodes(&mut cluster, &[survivor]);
    cluster.nodes.erase_runtime_record(survivor).unwrap();
    start_nodes(&mut cluster, &[survivor]);
    let command = format!("cluster resume-shard --all --lost-nodes {erased_node}");
    wait_until("status names the command", || {
        let output = cluster.run_command("status").stdout;
        output.contains(&command) && !output.contains("conflicting commits")
    });

    cluster.nodes.wipe_node(erased_node).unwrap();
    start_nodes(&mut cluster, &[erased_node]);
    wait_until_healthy(&cluster);
    assert_replayed(&cluster, &transfers);
    assert_eq!(cluster.run_json("cluster retained list", 0)["retained"][0]["node"], returning_node);
}

/// A recovery from the rebooted leader of shard 1 would omit its last transfer.
#[test]
fn a_shard_that_has_lost_one_voter_is_not_rewound_with_one_that_has_lost_two() {
    for is_resumed_first in [false, true] {
        let (mut cluster, [first, second, lost_node]) = start_cluster(6);
        let other_nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
        let transfers = settle_new_transfer(&cluster, 1, 3, 7);
        stop_nodes(&mut cluster, &[0, 1, 2, 3, 4, 5]);
        (0..6).for_each(|node| cluster.nodes.erase_runtime_record(node).unwrap());
        start_nodes(&mut cluster, &[first, second, other_nodes[0]]);
        wait_until("both voters wait for the lost one", || {
            let output = cluster.run_command("status").stdout;
            let create_note = |node| format!("node {lost_node} to verify node {node}: shard 1");
            [first, second].into_iter().all(|node| output.contains(&create_note(node)))
        });
        let refusal = cluster.run_command(&cluster.append_lost_nodes(RECOVER));
        refusal.assert_code(1).assert_contains("resume-shard 1");

        if is_resumed_first {
            let command = cluster.append_lost_nodes("cluster resume-shard --all --timeout 60s");
            let output = cluster.run_command(&command);
            output.assert_code(1).assert_contains("resumed shards [1]");
            assert_replayed(&cluster, &transfers);
        }
        let command = "cluster recover-shard --all --accept-data-loss --timeout 60s";
        cluster.run_command(&cluster.append_lost_nodes(command)).assert_code(0);
        assert_replayed(&cluster, &transfers);
        let report = cluster.run_json("cluster recovery-report", 0);
        let shards = report["recovered"].as_array().unwrap().iter().map(|it| &it["shard"]);
        assert_eq!(Vec::from_iter(shards), [0]);
    }
}

#[test]
fn resume_shard_waits_for_the_election_of_a_witness_and_refuses_old_copies() {
    let (mut cluster, nodes) = start_cluster(6);
    let witness_nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
    take_copies(&mut cluster, &nodes);
    let copied_height =
        cluster.block_on(cluster.client.get_shard_status(1)).unwrap().summary.height;
    wait_until("shard 0 has heard a height that the copies cannot reach", || {
        settle_new_transfer(&cluster, 1, 3, 1);
        let statuses = witness_nodes.iter().map(|&node| cluster.client.get_node_status(node));
        let replicas = statuses.flat_map(|status| cluster.block_on(status).unwrap().replicas);
        replicas.flat_map(|it| it.heard_heights).any(|(_, height)| height > copied_height + 50)
    });
    stop_nodes(&mut cluster, &[0, 1, 2, 3, 4, 5]);
    restore_copies(&mut cluster, &nodes);
    witness_nodes.iter().for_each(|&node| cluster.nodes.erase_runtime_record(node).unwrap());
    start_nodes(&mut cluster, &witness_nodes);
    let refusal = cluster.run_command("cluster resume-shard 1 --timeout 60s");
    refusal.assert_code(1).assert_contains("resumes without loss only if");
}

#[test]
fn resume_shard_takes_no_copies_until_the_nodes_of_a_stopped_witness_are_declared_lost() {
    let (mut cluster, nodes) = start_cluster(6);
    let witness_nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
    wait_until_healthy(&cluster);
    stop_nodes(&mut cluster, &[&witness_nodes[1..], &nodes].concat());
    nodes.iter().for_each(|&node| copy_state(&cluster, node));
    restore_copies(&mut cluster, &nodes);
    let command = "cluster resume-shard 1 --timeout 1s";
    wait_until("the command names the witness", || {
        cluster.run_command(command).assert_code(1).stderr.contains("only its witness, shard 0")
    });
    // The shard opens only once shard 0 has answered.
    cluster.run_command(&cluster.append_lost_nodes(command)).assert_code(3);
}

#[test]
fn resume_shard_takes_no_copies_until_the_empty_nodes_of_a_witness_are_declared_lost() {
    let (mut cluster, nodes) = start_cluster(6);
    let witness_nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
    wait_until_healthy(&cluster);
    stop_nodes(&mut cluster, &[0, 1, 2, 3, 4, 5]);
    nodes.iter().for_each(|&node| copy_state(&cluster, node));
    witness_nodes.iter().for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    restore_copies(&mut cluster, &nodes);
    start_nodes(&mut cluster, &witness_nodes);
    let command = "cluster resume-shard 1 --timeout 1s";
    wait_until("the command names the witness", || {
        cluster.run_command(command).assert_code(1).stderr.contains("only its witness, shard 0")
    });
    let flags = String::from_iter(witness_nodes.iter().map(|node| format!(" --lost-nodes {node}")));
    // The shard opens only once shard 0 has answered.
    cluster.run_command(&format!("{command}{flags}")).assert_code(3);
}

#[test]
fn recover_shard_ranks_the_copies_by_their_whole_logs() {
    let (mut cluster, [newer, older, erased]) = start_cluster(6);
    for node in [older, newer] {
        settle_transfers(&cluster, &create_transfers(1, 3, 1, 16_000));
        wait_until_healthy(&cluster);
        let event_count = cluster.block_on(cluster.client.get_shard_status(1)).unwrap().event_count;
        wait_until("the node has every transfer", || {
            let status = cluster.block_on(cluster.client.get_node_status(node)).unwrap();
            status.replicas[0].event_count == event_count
        });
        take_copies(&mut cluster, &[node]);
    }
    cluster.nodes.wipe_node(erased).unwrap();
    restore_copies(&mut cluster, &[newer, older]);
    let mut plan = String::new();
    wait_until("both copies are listed", || {
        plan = cluster.run_command("cluster recover-shard 1").stderr;
        plan.matches("log index").count() == 2
    });
    let lines: Vec<_> = plan.lines().filter(|line| line.contains("shard 1 on node")).collect();
    assert!(lines[0].starts_with(&format!("* shard 1 on node {newer}:")), "{plan}");
    assert!(lines[0].contains(" 32000 events") && lines[1].contains(" 16000 events"), "{plan}");
    wait_until("the recovery succeeds", || {
        cluster.run_command(&cluster.append_lost_nodes(RECOVER)).code == 0
    });
    assert_eq!(cluster.get_balance(3), BALANCE + 32_000);
}
