//! Damage to the WAL and the snapshots of real nodes.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_client::create_transfer_id;
use bursa_protocol::{NodeId, Role, Transfer, TransferResult, Wait};
use bursa_storage::BLOCK_BYTES;

const FLAGS: &str = "--shards 2 --accounts 4 --initial-balance 1000 --block-interval-ms 100";
const ROUND_COUNT: usize = 20;
const TRANSFERS_PER_ROUND: usize = 10;

/// Every append of this ledger fits into one block.
struct Append {
    path: PathBuf,
    offset: u64,
    position: u64,
}

impl Append {
    fn xor_bytes(&self, offset: u64, mask: &[u8]) {
        let file = fs::File::options().read(true).write(true).open(&self.path).unwrap();
        let mut bytes = vec![0; mask.len()];
        file.read_exact_at(&mut bytes, self.offset + offset).unwrap();
        bytes.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        file.write_all_at(&bytes, self.offset + offset).unwrap();
    }

    fn destroy(&self) {
        self.xor_bytes(0, &[0x55; BLOCK_BYTES]);
    }

    fn truncate_file(&self) {
        fs::File::options().write(true).open(&self.path).unwrap().set_len(self.offset).unwrap();
    }
}

fn create_transfers() -> Vec<Transfer> {
    let create_transfer =
        |_| Transfer { id: create_transfer_id(), from: 0, to: 1, amount: 1, max_fee: 0 };
    (0..ROUND_COUNT * TRANSFERS_PER_ROUND).map(create_transfer).collect()
}

/// A stopped or running cluster that has paid 200 transfers of 1 from account 0 to account 1.
struct PaidCluster {
    cluster: TestCluster,
    node_count: NodeId,
    transfers: Vec<Transfer>,
}

impl PaidCluster {
    fn start(node_count: NodeId) -> Self {
        let cluster = TestCluster::launch(TestDirectory::init_cluster(node_count as usize, FLAGS));
        let paid = Self { cluster, node_count, transfers: create_transfers() };
        paid.transfers
            .chunks(TRANSFERS_PER_ROUND)
            .for_each(|round| paid.send_transfers(round, false));
        paid
    }

    fn start_and_stop(node_count: NodeId) -> Self {
        let mut paid = Self::start(node_count);
        paid.stop_nodes();
        paid
    }

    #[track_caller]
    fn send_transfers(&self, transfers: &[Transfer], is_resend: bool) {
        let results = self.cluster.client.transfer(transfers.to_vec(), Wait::Credited);
        for result in self.cluster.block_on(results).unwrap() {
            let is_expected = matches!(result, TransferResult::Credited { replayed, .. } if replayed || !is_resend);
            assert!(is_expected, "{result:?}");
        }
    }

    fn stop_nodes(&mut self) {
        (0..self.node_count).for_each(|node| self.cluster.nodes.kill_node(node).unwrap());
    }

    fn start_nodes(&mut self) {
        (0..self.node_count).for_each(|node| self.cluster.nodes.start_node(node).unwrap());
    }

    fn get_path(&self, node: NodeId, name: &str) -> PathBuf {
        self.cluster.directory.get_data_directory().join(format!("node-{node}/state/{name}"))
    }

    /// Returns the appends in log order.
    fn list_appends(&self, node: NodeId) -> Vec<Append> {
        let paths = (0..).map(|number| self.get_path(node, &format!("wal-{number:06}")));
        let mut appends = Vec::new();
        for path in paths.take_while(|path| path.exists()) {
            for (index, block) in fs::read(&path).unwrap().chunks(BLOCK_BYTES).enumerate() {
                if crc32fast::hash(&block[..16]).to_le_bytes() == block[16..20] {
                    let position = u64::from_le_bytes(block[..8].try_into().unwrap());
                    let offset = (index * BLOCK_BYTES) as u64;
                    appends.push(Append { path: path.clone(), offset, position });
                }
            }
        }
        appends.sort_by_key(|append| append.position);
        appends
    }

    /// Returns the append at the end of the given quarter of the log.
    fn find_append(&self, node: NodeId, quarter: NodeId) -> Append {
        let mut appends = self.list_appends(node);
        appends.swap_remove((appends.len() - 1) * quarter as usize / 4)
    }

    fn get_roles(&self, node: NodeId) -> Vec<Role> {
        let status = self.cluster.block_on(self.cluster.client.get_node_status(node));
        status.iter().flat_map(|status| &status.replicas).map(|replica| replica.role).collect()
    }

    #[track_caller]
    fn assert_resumes_without_loss(&mut self) {
        self.start_nodes();
        self.cluster.run_command("status --wait 60s").assert_code(0);
        assert_eq!([0, 1].map(|account| self.cluster.get_balance(account)), [800, 1200]);
        self.send_transfers(&self.transfers, true);
        self.cluster.assert_audit(4000);
    }
}

#[test]
fn a_flipped_bit_in_an_append_header_on_every_node_loses_nothing() {
    for node_count in [1, 3] {
        let mut paid = PaidCluster::start_and_stop(node_count);
        (0..node_count).for_each(|node| paid.find_append(node, node + 1).xor_bytes(2, &[4]));
        paid.assert_resumes_without_loss();
    }
}

#[test]
fn replicas_fill_each_others_gaps() {
    let mut paid = PaidCluster::start_and_stop(3);
    paid.find_append(0, 1).destroy();
    paid.find_append(1, 2).xor_bytes(20, &[0xFF; 8]);
    paid.find_append(2, 3).xor_bytes(60, &[0xFF; 200]);
    paid.assert_resumes_without_loss();
    paid.stop_nodes();
    paid.assert_resumes_without_loss();
}

#[test]
fn missing_and_truncated_files_on_every_node_lose_nothing() {
    let mut paid = PaidCluster::start_and_stop(3);
    fs::remove_file(paid.find_append(0, 0).path).unwrap();
    paid.find_append(1, 3).truncate_file();
    fs::remove_file(paid.get_path(2, "wal-bounds")).unwrap();
    paid.assert_resumes_without_loss();
}

/// No verification could notice this loss, so a sole voter syncs the end of each append.
#[test]
fn one_node_does_not_take_a_damaged_last_append_for_a_torn_one_after_a_reboot() {
    let mut paid = PaidCluster::start_and_stop(1);
    // The very last one may not have been acknowledged.
    paid.list_appends(0).iter().rev().take(2).for_each(Append::destroy);
    paid.cluster.nodes.erase_runtime_record(0).unwrap();
    paid.start_nodes();
    wait_until("the node answers", || !paid.get_roles(0).is_empty());
    let log = fs::read_to_string(paid.cluster.nodes.get_log_path(0)).unwrap();
    assert!(log.contains("the WAL is damaged"), "{log}");
}

#[test]
fn damaged_ends_on_two_nodes_lose_nothing_after_a_power_loss() {
    let mut paid = PaidCluster::start_and_stop(3);
    // The last transfers must reach the third node too.
    paid.assert_resumes_without_loss();
    paid.stop_nodes();
    for node in 0..3 {
        paid.cluster.nodes.erase_runtime_record(node).unwrap();
    }
    [0, 1].into_iter().for_each(|node| paid.find_append(node, 4).destroy());
    paid.assert_resumes_without_loss();
}

#[test]
fn one_intact_wal_suffices_even_without_its_snapshots() {
    let mut paid = PaidCluster::start_and_stop(3);
    for node in [0, 1] {
        let mut appends = paid.list_appends(node);
        appends.truncate(appends.len() * 3 / 4);
        appends.iter().for_each(Append::destroy);
    }
    fs::write(paid.get_path(2, "snapshot-0"), [7; BLOCK_BYTES]).unwrap();
    fs::remove_file(paid.get_path(2, "snapshot-1")).unwrap();
    paid.assert_resumes_without_loss();
}

#[test]
fn one_node_survives_the_loss_of_its_bounds_and_first_snapshots() {
    let mut paid = PaidCluster::start_and_stop(1);
    fs::write(paid.get_path(0, "wal-bounds"), []).unwrap();
    fs::write(paid.get_path(0, "snapshot-0"), [7; BLOCK_BYTES]).unwrap();
    Append { path: paid.get_path(0, "node"), offset: 0, position: 0 }.xor_bytes(30, &[1]);
    paid.assert_resumes_without_loss();
}

#[test]
fn one_node_serves_no_older_state_and_resumes_when_its_file_returns() {
    let mut paid = PaidCluster::start_and_stop(1);
    // The first file has the first entry of both shards.
    let (path, moved_path) = (paid.find_append(0, 0).path, paid.get_path(0, "../moved"));
    fs::rename(&path, &moved_path).unwrap();
    for _ in 0..2 {
        paid.start_nodes();
        wait_until("the node answers", || !paid.get_roles(0).is_empty());
        paid.cluster.run_command("balance 0 --timeout 2s").assert_code(4);
        assert_eq!(paid.get_roles(0), [Role::Recovering; 2]);
        paid.cluster.run_command("status").assert_code(1).assert_contains("recover-shard");
        paid.stop_nodes();
    }
    fs::rename(&moved_path, &path).unwrap();
    paid.assert_resumes_without_loss();
}

#[test]
fn a_scrub_repairs_damage_that_a_restart_could_not() {
    let mut paid = PaidCluster::start(1);
    let appends = paid.list_appends(0);
    appends.iter().for_each(Append::destroy);
    fs::remove_file(&appends.last().unwrap().path).unwrap();
    let TestCluster { client, .. } = &paid.cluster;
    wait_until("the damage is found and repaired", || {
        let status = paid.cluster.block_on(client.get_node_status(0)).unwrap();
        status.counters.damaged_files_found > 0
            && status.replicas.iter().all(|replica| replica.damaged_file_count == 0)
    });
    paid.stop_nodes();
    paid.assert_resumes_without_loss();
}

#[test]
fn a_flipped_bit_in_the_only_snapshot_loses_nothing() {
    let mut paid = PaidCluster::start_and_stop(1);
    // After a resume, the WAL no longer continues the empty shard.
    fs::remove_file(paid.get_path(0, "node")).unwrap();
    paid.cluster.nodes.erase_runtime_record(0).unwrap();
    paid.start_nodes();
    wait_until("the shards are resumed", || {
        paid.cluster.run_command("cluster resume-shard --all").code == 0
    });
    paid.stop_nodes();
    for name in ["snapshot-0", "snapshot-1"] {
        let path = paid.get_path(0, name);
        let mut bytes = fs::read(&path).unwrap();
        let payload_length = u64::from_le_bytes(bytes[8..16].try_into().unwrap()) as usize;
        bytes[payload_length * 3 / 4] ^= 8;
        fs::write(path, bytes).unwrap();
    }
    paid.assert_resumes_without_loss();
}

#[test]
fn a_recovery_from_a_log_with_a_gap_retains_and_lists_the_transfers_beyond_it() {
    let mut paid = PaidCluster::start(1);
    let mut earlier_appends = paid.list_appends(0);
    let later = create_transfers();
    paid.send_transfers(&later, false);
    paid.stop_nodes();
    earlier_appends.split_off(earlier_appends.len() / 2).iter().for_each(Append::destroy);

    paid.start_nodes();
    wait_until("the node answers", || paid.get_roles(0).first() == Some(&Role::Recovering));
    wait_until("the recovery is accepted", || {
        paid.cluster.run_command("cluster recover-shard --all --accept-data-loss").code == 0
    });
    let find_history = || {
        let list = paid.cluster.run_json("cluster retained list", 0);
        let history = list["retained"].as_array()?.iter().find(|history| history["shard"] == 0)?;
        Some(history["id"].as_str()?.to_owned())
    };
    wait_until("the history is listed", || find_history().is_some());
    let shown =
        paid.cluster.run_json(&format!("cluster retained show {}", find_history().unwrap()), 0);
    let listed = shown["transfers"].to_string();
    assert!(later.iter().all(|transfer| listed.contains(&transfer.id.to_string())), "{listed}");

    paid.send_transfers(&paid.transfers, false);
    paid.send_transfers(&later, false);
    assert_eq!([0, 1].map(|account| paid.cluster.get_balance(account)), [600, 1400]);
}
