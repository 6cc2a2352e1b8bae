//! Runs the shell blocks of docs/recovery.md in order, each after the loss that it is for.

use super::resend::format_csv;
use super::*;

const PAGE: &str = include_str!("../../../../../docs/recovery.md");

/// What the application knows: every confirmed transfer, and every account that it created.
#[derive(Default)]
struct ApplicationRecord {
    transfers: Vec<Transfer>,
    accounts: BTreeMap<String, AccountId>,
}

impl ApplicationRecord {
    fn send_requests(&mut self, cluster: &TestCluster) {
        self.transfers.extend(send_credited_transfers(cluster, 200));
        let external_id = format!("customer-{}", self.accounts.len());
        let created = cluster.block_on(cluster.client.create_accounts(vec![external_id.clone()]));
        self.accounts.insert(external_id, created.unwrap()[0].id);
    }

    fn write_files(&self, directory: &TestDirectory) {
        directory.write_file("sent.csv", format_csv(&self.transfers));
        let rows = self.accounts.iter().map(|(external_id, id)| format!("{external_id},{id}\n"));
        let contents = format!("external_id,account\n{}", String::from_iter(rows));
        directory.write_file("accounts.csv", contents);
    }

    /// Requires that `cluster` holds the whole record, and stores the ids of recreated accounts.
    #[track_caller]
    fn reconcile_with(&mut self, cluster: &TestCluster) {
        assert_ledger(cluster, &self.transfers);
        let external_ids = self.accounts.keys().cloned().collect();
        let accounts = cluster.block_on(cluster.client.create_accounts(external_ids)).unwrap();
        for ((external_id, id), account) in self.accounts.iter_mut().zip(accounts) {
            assert!(account.replayed, "the account {external_id} was missing");
            *id = account.id;
        }
    }
}

/// Runs `block` by the page's rules for exit codes. `cluster` owns the nodes that it starts.
/// A node starts only when a line waits for it, like one whose machine is slow.
fn run_block(cluster: &mut TestCluster, block: &str) {
    let mut pending_nodes = Vec::new();
    for line in block.lines() {
        if let Some(node) = line.strip_prefix("bursa node --data-dir bursa-data/node-") {
            pending_nodes.push(node.strip_suffix(" &").unwrap().parse().unwrap());
            continue;
        }
        if line.contains("bursa status") {
            pending_nodes.drain(..).for_each(|node| cluster.nodes.spawn_node(node).unwrap());
        }
        if let Some(rest) = line.strip_prefix("until ") {
            let condition = rest.strip_suffix("; do sleep 1; done").unwrap();
            let script = format!("if {condition}; then echo true; fi");
            wait_until(condition, || !run_script(cluster.directory.get_path(), &script).is_empty());
            continue;
        }
        let arguments = line.strip_prefix("bursa ").unwrap();
        wait_until(&format!("`{line}` succeeds"), || {
            let output = cluster.run_command(arguments);
            println!("{line}: {output:?}");
            // A removal is refused until the lost node's shards have elected leaders.
            let is_refused = line.contains("remove-node") && output.stderr.contains("refused:");
            assert!(!output.stderr.contains("add a node first"), "{line}: {output:?}");
            assert!(matches!(output.code, 0 | 3 | 4) || is_refused, "{line}: {output:?}");
            output.code == 0
        });
    }
}

#[test]
fn the_runbook_keeps_every_transfer_through_the_loss_of_a_node_a_majority_and_every_machine() {
    let [archive, store] = [(); 2].map(|()| Store::create());
    let [added_port, restored_port] = [1, 3].map(|count| find_free_base_port(count).unwrap());
    let page = PAGE
        .replace("file:///mnt/backups/bursa", &store.get_url())
        .replace("file:///mnt/ledger-archive", &archive.get_url())
        .replace("--host db4", &format!("--port {added_port}"))
        .replace("--hosts db5,db6,db7", &format!("--nodes 3 --base-port {restored_port}"))
        .replace(" 10m", &format!(" {}s", crate::support::TIMEOUT.as_secs()));
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let [prepare, replace_node, recover, resend, restore] = Vec::from_iter(blocks)[..] else {
        panic!("the page must have five shell blocks")
    };
    let mut cluster = start_cluster(&format!("--archive {}", archive.get_url()));
    let mut record = ApplicationRecord::default();
    record.send_requests(&cluster);
    run_block(&mut cluster, prepare);

    record.send_requests(&cluster);
    cluster.nodes.wipe_node(2).unwrap();
    run_block(&mut cluster, replace_node);
    record.reconcile_with(&cluster);

    // Node 0 is down during the last requests, so that the recovery loses them.
    cluster.nodes.kill_node(0).unwrap();
    let first_lost_index = record.transfers.len();
    record.send_requests(&cluster);
    [1, 3].into_iter().for_each(|node| cluster.nodes.wipe_node(node).unwrap());
    cluster.nodes.start_node(0).unwrap();
    wait_until("status reports the loss", || {
        cluster.run_command("status").stdout.contains("No majority")
    });
    run_block(&mut cluster, recover);
    assert_eq!(find_known_transfers(&cluster, &record.transfers[first_lost_index..]), []);
    record.write_files(&cluster.directory);
    run_block(&mut cluster, resend);
    record.reconcile_with(&cluster);

    record.send_requests(&cluster);
    drop(cluster);
    let directory = TestDirectory::create();
    record.write_files(&directory);
    let list = directory.run_command(&format!("backup list {} --json", store.get_url()));
    let list: Value = serde_json::from_str(&list.assert_code(0).stdout).unwrap();
    let backup_id = &list["backups"].as_array().unwrap().last().unwrap()["id"];
    run_script(directory.get_path(), &format!("BACKUP_ID={backup_id}\n{restore}"));
    record.reconcile_with(&TestCluster::launch(directory));
}
