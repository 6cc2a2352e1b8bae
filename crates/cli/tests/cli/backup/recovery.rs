//! `set-archive` while a recovered shard 0 is closed, because its map does not name the store that has
//! the receipts that it lost.

use bursa_protocol::{
    ArchiveConfig, BackupRequest, BackupStep, NodeId, RecoveryPhase, Request, Role,
};
use bursa_server::{Tuning, get_node_directory, write_tuning};

use super::*;

/// The first part fills one segment. The rest causes snapshots after its eviction.
const TRANSFER_COUNT: u64 = 250_000;
const FIRST_TRANSFER_COUNT: usize = 135_000;

const RECOVER_COMMAND: &str = "cluster recover-shard 0 --accept-data-loss";

/// Account K is on shard K, and the shards share no node.
struct Scenario {
    cluster: TestCluster,
    /// Indexed by shard. The first node of shard 0 misses the archive's change, and survives.
    nodes: [Vec<NodeId>; 2],
    transfers: Vec<Transfer>,
}

impl Scenario {
    /// Has shard 1 evict receipts from shard 0 to `store`, while the survivor is down.
    fn evict_without_survivor(former_store: Option<&Store>, store: &Store) -> Self {
        let archive_flags = former_store
            .map(|store| format!("--archive {} --local-history-mib 0", store.get_url()))
            .unwrap_or_default();
        let flags = format!("--shards 2 --accounts 2 --initial-balance {BALANCE} {archive_flags}");
        let directory = TestDirectory::init_cluster(6, &flags);
        let tuning = Tuning { wal_max_mib: Some(1), ..Tuning::default() };
        write_tuning(&directory.get_data_directory(), &tuning).unwrap();
        let mut cluster = TestCluster::launch(directory);
        let nodes = [0, 1].map(|shard| cluster.client.get_map().get_replica_nodes(shard).to_vec());
        // Shard 1 logs this map, and no later one with the same tokens.
        cluster.run_command("token create unused --scope read").assert_code(0);
        cluster.run_command("token revoke unused").assert_code(0);
        cluster.run_command("status --wait 60s").assert_code(0);
        cluster.nodes.stop_node(nodes[0][0]).unwrap();

        // `set-archive` needs every node, so this does what it would have done.
        let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
        let first_id = uuid::Uuid::from_u128(!map.cluster_id.as_u128());
        let id = map.archive.as_ref().map_or(first_id, |archive| archive.id);
        fs::create_dir(store.0.path().join("markers")).unwrap();
        fs::write(store.0.path().join(format!("markers/{}", id.simple())), "marker").unwrap();
        let config = match &map.archive {
            Some(archive) => archive.with_move_to(&store.get_url(), map.version),
            None => ArchiveConfig::new(store.get_url(), id, 0),
        };
        let update = cluster.client.update_map(|map| {
            map.archive = Some(config.clone());
            Ok(())
        });
        let version = cluster.block_on(update).unwrap().version;
        wait_until("shard 1 has the map", || {
            let get_status = |&node| cluster.block_on(cluster.client.get_node_status(node));
            nodes[1].iter().all(|node| get_status(node).unwrap().map_version >= version)
        });

        let create_transfer =
            |_| Transfer { id: create_transfer_id(), from: 0, to: 1, amount: 1, max_fee: 0 };
        let transfers = Vec::from_iter((0..TRANSFER_COUNT).map(create_transfer));
        let send_transfers = |transfers| {
            let results = cluster.send_bulk_transfers(transfers);
            let is_credited = |it: &_| matches!(it, TransferResult::Credited { .. });
            assert_eq!(results.into_iter().find(|it| !is_credited(it)), None);
        };
        let get_snapshot_count = |&node: &NodeId| {
            let status = cluster.block_on(cluster.client.get_node_status(node));
            status.unwrap().counters.snapshots_written
        };
        send_transfers(&transfers[..FIRST_TRANSFER_COUNT]);
        wait_until("shard 1 has evicted", || nodes[1].iter().all(|&it| cluster.has_evicted(it, 1)));

        // A restart from an earlier snapshot would have the segment's events again.
        let snapshot_counts = Vec::from_iter(nodes[1].iter().map(get_snapshot_count));
        send_transfers(&transfers[FIRST_TRANSFER_COUNT..]);
        wait_until("shard 1 has snapshots from after the eviction", || {
            nodes[1]
                .iter()
                .map(get_snapshot_count)
                .zip(&snapshot_counts)
                .all(|(new, &old)| new > old)
        });
        Self { cluster, nodes, transfers }
    }

    /// Requires that the nodes of shard 1 are stopped or paused.
    fn recover_map_shard(&mut self) {
        let Self { cluster, nodes: [map_nodes, other_nodes], .. } = self;
        map_nodes[1..].iter().for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
        cluster.nodes.start_node(map_nodes[0]).unwrap();
        let get_role = || {
            let status = cluster.block_on(cluster.client.get_node_status(map_nodes[0])).ok()?;
            Some(status.replicas.first()?.role)
        };
        wait_until("the survivor has started", || get_role() == Some(Role::Candidate));
        let lost_nodes = map_nodes[1..].iter().chain(&*other_nodes).map(ToString::to_string);
        let lost_nodes = Vec::from_iter(lost_nodes).join(",");
        let command = format!("{RECOVER_COMMAND} --lost-nodes {lost_nodes} --timeout 5s");
        // The command times out in either case: the shard stays closed without shard 1.
        wait_until("the survivor leads", || {
            cluster.run_command(&command);
            get_role() == Some(Role::Leader)
        });
        map_nodes[1..].iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    }

    /// Leaves no node that knows of the change.
    fn recover_without_cached_maps(&mut self) {
        let stopped_nodes = self.nodes[1].clone();
        stopped_nodes.iter().for_each(|&node| self.cluster.nodes.stop_node(node).unwrap());
        self.recover_map_shard();
        for node in stopped_nodes {
            let directory = get_node_directory(&self.cluster.directory.get_data_directory(), node);
            fs::remove_file(directory.join("state/cluster-map")).unwrap();
            self.cluster.nodes.start_node(node).unwrap();
        }
    }

    fn wait_for_reverted_map(&self, store: &Store) {
        let Self { cluster, .. } = self;
        let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
        assert!(map.archive.as_ref().is_none_or(|archive| archive.url != store.get_url()));
        wait_until("every node has the recovered map", || {
            let statuses = cluster.block_on(cluster.client.get_node_statuses());
            statuses.iter().all(|(_, it)| it.as_ref().is_ok_and(|it| it.map_version >= map.version))
        });
        // A node refuses every request to use a store until it is in contact with a shard.
        let (backup, audit_epoch) = (uuid::Uuid::nil(), BackupRequest::NO_CUT_EPOCH);
        let request = Box::new(BackupRequest { backup, audit_epoch, step: BackupStep::Arm });
        let request = Request::Backup { shard: 0, request };
        wait_until("every node is in contact with a shard", || {
            (0..6).all(|node| {
                cluster.block_on(cluster.client.request_node(node, request.clone())).is_ok()
            })
        });
    }

    fn get_phase(&self) -> RecoveryPhase {
        let status = self.cluster.block_on(self.cluster.client.get_shard_status(0));
        status.unwrap().summary.recovery.phase
    }

    fn set_archive(&self, store: &Store) -> crate::support::CommandOutput {
        self.cluster.run_command(&format!("cluster set-archive {} --timeout 60s", store.get_url()))
    }

    #[track_caller]
    fn assert_recovery(&self) {
        let Self { cluster, transfers, .. } = self;
        wait_until("shard 0 opens", || self.get_phase() == RecoveryPhase::Open);
        let balances = [0, 1].map(|account| cluster.get_balance(account));
        assert_eq!(balances, [BALANCE - TRANSFER_COUNT, BALANCE + TRANSFER_COUNT]);
        let resend = cluster.client.transfer(transfers[..100].to_vec(), Wait::Credited);
        let is_replayed = |it| matches!(it, TransferResult::Credited { replayed: true, .. });
        assert!(cluster.block_on(resend).unwrap().into_iter().all(is_replayed));
    }
}

#[test]
fn a_recovered_map_shard_opens_by_itself_with_the_store_that_other_nodes_know() {
    let [former_store, store] = [(); 2].map(|()| Store::create());
    let mut scenario = Scenario::evict_without_survivor(Some(&former_store), &store);
    // A restart could rebuild the evicted segment from the WAL.
    let paused_nodes = scenario.nodes[1].clone();
    paused_nodes.iter().for_each(|&node| scenario.cluster.nodes.pause_node(node).unwrap());
    scenario.recover_map_shard();
    paused_nodes.iter().for_each(|&node| scenario.cluster.nodes.resume_node(node).unwrap());
    scenario.assert_recovery();
    wait_until("every map has the move", || {
        fetch_archive_url(&scenario.cluster) == store.get_url()
    });
    assert!(former_store.list_objects("segments").is_empty());
}

#[test]
fn a_closed_map_shard_moves_the_archive_only_to_a_complete_store_and_then_opens() {
    let [former_store, store, incomplete_store] = [(); 3].map(|()| Store::create());
    let mut scenario = Scenario::evict_without_survivor(Some(&former_store), &store);
    scenario.recover_without_cached_maps();
    scenario.wait_for_reverted_map(&store);

    store.copy_objects("markers", &incomplete_store);
    let output = scenario.set_archive(&incomplete_store);
    output.assert_code(1).assert_contains("nothing was changed").assert_contains("segments/0001");
    assert_ne!(scenario.get_phase(), RecoveryPhase::Open);

    scenario.set_archive(&store).assert_code(0);
    scenario.assert_recovery();
}

#[test]
fn a_closed_map_shard_takes_an_archive_that_no_node_knows_and_then_opens() {
    let store = Store::create();
    let mut scenario = Scenario::evict_without_survivor(None, &store);
    scenario.recover_without_cached_maps();
    scenario.wait_for_reverted_map(&store);

    scenario.set_archive(&store).assert_code(0);
    scenario.assert_recovery();
}
