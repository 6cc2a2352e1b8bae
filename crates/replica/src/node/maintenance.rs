//! The node's periodic work.

use std::time::Duration;

use bursa_protocol::wire::encode_value;
use bursa_protocol::{CLUSTER_MAP_SHARD, NodeId};
use bursa_storage::write_file;
use rand::seq::IteratorRandom;

use super::Node;
use super::open::MAP_FILE;
use crate::JobClass;
use crate::io::Outcome;
use crate::message::{Health, Message, Report, RoutedMessage};
use crate::replica::{Replica, TICK_INTERVAL};

const TICKS_PER_REPORT: u64 = 10;
const TICKS_PER_DISK_CHECK: u64 = 2;

/// Relays are chosen among the neighbors that were heard from, so each is sent something this
/// often.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);

/// Snapshots are written a few at a time, since each holds a copy of a ledger.
const CHECKPOINTS_MAX: usize = 2;

impl Node {
    pub(super) fn tick(&mut self) {
        // After a pause there is one tick, not a burst that would time every leader out.
        self.next_tick = self.host.get_time() + TICK_INTERVAL;
        self.tick_count += 1;
        self.update_replica_set();
        self.pacer.set_peer_count(self.host.router.get_peer_count(&self.host.map));
        let machines = self.replicas.values().filter_map(Replica::get_machine);
        let event_count = machines.map(|machine| machine.history.get_event_count()).sum();
        self.pacer.record_event_count(event_count, self.host.get_time());
        self.send_health();
        self.store_map();
        if self.tick_count % TICKS_PER_DISK_CHECK == 1 {
            self.measure_free_space();
        }
        if !self.boot.is_running() {
            return;
        }
        for replica in self.replicas.values_mut() {
            replica.tick(&mut self.host);
        }
        self.trim_logs();
        self.request_checkpoints();
        if self.tick_count.is_multiple_of(TICKS_PER_REPORT) {
            self.send_report();
        }
    }

    pub(super) fn handle_boot_progress(&mut self) {
        self.next_tick = Duration::ZERO;
        if self.boot.is_running() {
            self.replicas.values_mut().for_each(|replica| replica.start(&mut self.host));
        }
    }

    /// Creates the replicas that the map has newly placed here.
    pub(super) fn update_replica_set(&mut self) {
        let host = &mut self.host;
        for shard in host.map.clone().get_assigned_shards(host.node) {
            self.replicas
                .entry(shard)
                .or_insert_with(|| Replica::create_empty(shard, host.create_replica_id(), host));
        }
        self.raft_peers =
            self.replicas.values().flat_map(|replica| replica.get_peer_nodes(host)).collect();
    }

    fn send_health(&mut self) {
        let host = &mut self.host;
        let health = Health {
            mark: None,
            map_version: if host.is_map_doubtful { 0 } else { host.map.version },
            disk_full: host.is_disk_full(),
            can_lead: self.boot.is_running()
                && host.can_lead()
                && !self.replicas.values().any(Replica::is_catching_up),
        };
        for &peer in &self.raft_peers {
            self.boot.send_query(peer, host);
            host.send(
                peer,
                Message::Health(Health { mark: self.boot.get_mark_for(peer, host), ..health }),
            );
        }

        let is_report_tick = self.tick_count.is_multiple_of(TICKS_PER_REPORT);
        let is_due =
            |&node: &NodeId| host.get_time() >= host.peers.get(node).last_sent + KEEPALIVE_INTERVAL;
        let mut others: Vec<_> = host.router.get_grid_neighbors(&host.map).filter(is_due).collect();
        // Spreads the map between nodes that share no shard. A node whose map is so old that it
        // has no peers left may ask anyone.
        if is_report_tick {
            let is_reachable = |&peer: &NodeId| host.peers.get(peer).is_reachable(host.get_time());
            let has_peers = self.raft_peers.iter().any(is_reachable);
            let neighbors = host.router.get_grid_neighbors(&host.map).filter(|_| has_peers);
            let members = host.map.get_members().map(|(node, _)| node);
            others
                .extend(neighbors.choose(&mut host.rng).or_else(|| members.choose(&mut host.rng)));
        }
        for node in others.into_iter().filter(|node| !self.raft_peers.contains(node)) {
            host.send(node, Message::Health(health));
        }
    }

    fn send_report(&mut self) {
        let host = &mut self.host;
        let shards =
            self.replicas.values().filter_map(|replica| replica.get_report(host)).collect();
        let report = Report { node: host.node, map_version: host.map.version, shards };
        host.send_to_leader(CLUSTER_MAP_SHARD, true, RoutedMessage::Report(report));
        if let Some(replica) = self.replicas.get_mut(&CLUSTER_MAP_SHARD) {
            replica.run_controller(host);
        }
    }

    /// Trims every log by the same fraction, so that all cover about the same time.
    fn trim_logs(&mut self) {
        let total_bytes: usize = self.replicas.values().map(Replica::get_log_bytes).sum();
        let budget_bytes = self.host.options.log_cache_bytes;
        if total_bytes > budget_bytes {
            for replica in self.replicas.values_mut() {
                let share_bytes =
                    replica.get_log_bytes() as u128 * budget_bytes as u128 / total_bytes as u128;
                replica.trim_log(share_bytes as usize, &self.host);
            }
        }
    }

    fn request_checkpoints(&mut self) {
        let host = &mut self.host;
        let oldest_allowed = host.wal.get_position().saturating_sub(host.options.wal_bytes_max);
        let (requested, mut overdue): (Vec<_>, Vec<_>) = (self.replicas.values_mut())
            .filter(|replica| replica.get_needed_wal_position() < oldest_allowed)
            .partition(|replica| replica.is_checkpoint_requested());
        overdue.sort_by_key(|replica| replica.get_needed_wal_position());
        for replica in overdue.into_iter().take(CHECKPOINTS_MAX.saturating_sub(requested.len())) {
            replica.request_checkpoint(host);
        }
    }

    fn store_map(&mut self) {
        if self.stored_map_version < self.host.map.version && !self.is_writing_map {
            self.is_writing_map = true;
            let (disk, map) = (self.host.store.disk.clone(), self.host.map.clone());
            self.host.run_job(JobClass::Background, move || {
                let mut payload = Vec::new();
                encode_value(&map, &mut payload);
                Outcome::MapFileWritten {
                    version: map.version,
                    result: write_file(&*disk, MAP_FILE, &payload),
                }
            });
        }
    }

    fn measure_free_space(&mut self) {
        if !self.is_measuring_disk {
            self.is_measuring_disk = true;
            let disk = self.host.store.disk.clone();
            self.host
                .run_job(JobClass::Read, move || Outcome::FreeSpaceMeasured(disk.get_free_bytes()));
        }
    }
}
