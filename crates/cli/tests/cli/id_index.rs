//! Real nodes that must rebuild their id index from an archive that is down or incomplete.

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use crate::support::{TestCluster, wait_until};
use bursa_archive::open_store;
use bursa_protocol::{NodeId, NodeStatus, Role, Transfer, TransferId, TransferResult, Wait};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

const SEGMENT_LENGTH: usize = 131_072;

/// Longer than a node must be fit before it is handed a leadership.
const OBSERVATION_DURATION: Duration = Duration::from_secs(5);

struct ArchivedCluster {
    cluster: TestCluster,
    /// Holds the archive in `archive`.
    stores: TempDir,
    sent_count: Cell<u64>,
}

impl ArchivedCluster {
    /// Starts one shard with three segments of random ids, which only the archive holds.
    fn start() -> Self {
        let stores = tempfile::tempdir().unwrap();
        let cluster = TestCluster::start(&format!(
            "--shards 1 --accounts 1000 --initial-balance 100000000 --local-history-mib 0 \
             --archive file://{}/archive",
            stores.path().display()
        ));
        let archived = Self { cluster, stores, sent_count: Cell::new(0) };
        archived.pay_with_random_ids(3 * SEGMENT_LENGTH);
        (0..3).for_each(|node| archived.wait_for_eviction(node, 3));
        archived
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.stores.path().join(name)
    }

    fn get_status(&self, node: NodeId) -> NodeStatus {
        self.cluster.block_on(self.cluster.client.get_node_status(node)).unwrap()
    }

    /// The ids are seeded, since one whose hash collides with that of an archived id needs the archive.
    /// None of the first 2 million after the three segments does.
    #[track_caller]
    fn pay_with_random_ids(&self, transfer_count: usize) {
        let start = self.sent_count.replace(self.sent_count.get() + transfer_count as u64);
        let transfers = (start..self.sent_count.get()).map(|index| {
            let id = TransferId::from_u128(SmallRng::seed_from_u64(index).random());
            Transfer { id, from: index % 500, to: 500 + index % 500, amount: 1, max_fee: 0 }
        });
        let results = self.cluster.client.transfer(transfers.collect(), Wait::Credited);
        for result in self.cluster.block_on(results).unwrap() {
            assert!(matches!(result, TransferResult::Credited { .. }), "{result:?}");
        }
    }

    #[track_caller]
    fn wait_for_eviction(&self, node: NodeId, segment_count: u64) {
        wait_until("the node has evicted every segment", || {
            self.cluster.has_evicted(node, segment_count)
        });
    }

    fn rebuild_node(&mut self, node: NodeId) {
        self.cluster.nodes.wipe_node(node).unwrap();
        self.cluster.nodes.start_node(node).unwrap();
        self.cluster.wait_until_ready();
    }

    /// Pays while `node` is a follower without its id index.
    #[track_caller]
    fn assert_payments_without_leader(&self, node: NodeId) {
        let end = Instant::now() + OBSERVATION_DURATION;
        while Instant::now() < end {
            self.pay_with_random_ids(10);
            assert_ne!(self.get_status(node).replicas[0].role, Role::Leader);
        }
        let note = format!("The id index of shard 0 on node {node} is incomplete");
        self.cluster.run_command("status").assert_contains("degraded").assert_contains(&note);
    }
}

#[test]
fn a_replica_without_its_id_index_does_not_lead_while_a_peer_has_one() {
    let mut archived = ArchivedCluster::start();
    let preferred = archived.cluster.replace_controller();
    fs::rename(archived.get_path("archive"), archived.get_path("unmounted")).unwrap();
    archived.rebuild_node(preferred);
    archived.assert_payments_without_leader(preferred);

    // It wins this election only if its log is the longer one, and then hands over.
    let leader = archived.cluster.get_leader(0);
    archived.cluster.nodes.kill_node(leader).unwrap();
    archived.pay_with_random_ids(10);
    archived.assert_payments_without_leader(preferred);

    // The killed node's log is now the shorter one.
    archived.cluster.nodes.kill_node(archived.cluster.get_leader(0)).unwrap();
    archived.cluster.nodes.start_node(leader).unwrap();
    archived.pay_with_random_ids(10);
    assert_eq!(archived.cluster.get_leader(0), leader);

    archived.cluster.nodes.start_node(3 - preferred - leader).unwrap();
    fs::rename(archived.get_path("unmounted"), archived.get_path("archive")).unwrap();
    assert_eq!(archived.cluster.run_json("status --wait 60s", 0)["health"], "healthy");
    wait_until("the preferred node leads", || archived.cluster.get_leader(0) == preferred);
    archived.pay_with_random_ids(10);
}

#[test]
fn a_missing_archived_segment_does_not_stop_the_eviction_of_a_rebuilt_node() {
    let mut archived = ArchivedCluster::start();
    let preferred = archived.cluster.replace_controller();
    let store = open_store(&format!("file://{}", archived.get_path("archive").display())).unwrap();
    let object_path = archived.get_path("archive").join(&store.list("segments").unwrap()[1]);
    fs::rename(&object_path, archived.get_path("segment")).unwrap();
    archived.rebuild_node(preferred);

    archived.pay_with_random_ids(2 * SEGMENT_LENGTH);
    archived.wait_for_eviction(preferred, 5);
    archived.assert_payments_without_leader(preferred);

    fs::rename(archived.get_path("segment"), &object_path).unwrap();
    wait_until("the preferred node leads", || archived.cluster.get_leader(0) == preferred);
    archived.pay_with_random_ids(10);
}
