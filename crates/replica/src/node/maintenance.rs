//! The node's periodic work.

use std::time::Duration;

use bursa_ledger::{StateSize, find_exhausted_quotas};
use bursa_protocol::{CLUSTER_MAP_SHARD, IdIndexState, NodeId, NodeState, ReplicaStatus, ShardId};
use bursa_storage::adjust_reserved_space;
use rand::seq::IteratorRandom;

use super::Node;
use crate::JobClass;
use crate::clocks::{CLOCK_REPORT_VERSION, tick_clocks};
use crate::executor::ExecutorSummary;
use crate::io::Outcome;
use crate::message::{Health, LINK_VIEW_VERSION, Message, Report, ReportDetails, RoutedMessage};
use crate::node_services::NodeServices;
use crate::shard_input::ShardInput;
use crate::timing::{DATA_PROBE_INTERVAL, TICK_INTERVAL};

const TICKS_PER_REPORT: u64 = 10;

/// What snapshot transfers may add to the logs of a node.
const CATCH_UP_LOG_BYTES_MAX: usize = 512 << 20;
const TICKS_PER_DISK_CHECK: u64 = 2;

/// Relays are chosen among the neighbors that were heard from, so each is sent something this
/// often.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);

const TRIM_MARGIN_DIVISOR: usize = 32;

const SNAPSHOT_BASE_BYTES: u64 = 128 << 10;
const SNAPSHOT_BYTES_PER_ACCOUNT: u64 = 16;
const SNAPSHOT_BYTES_PER_EVENT: u64 = 64;
const RESERVED_SPACE_STEP_BYTES: u64 = 1 << 20;
const RESERVED_SPACE_BYTES_MAX: u64 = 512 << 20;

impl Node {
    pub(super) fn tick(&mut self) {
        // After a pause there is one tick, not a burst that would time every leader out.
        self.next_tick = self.services.get_time() + TICK_INTERVAL;
        self.tick_count += 1;
        self.update_replica_set();
        let due_shards = self.prepare_replica_ticks();
        let tick_summaries = std::mem::take(&mut self.tick_summaries);
        let summaries = &tick_summaries;
        self.update_raft_peers(summaries);
        self.observe_replica_versions(summaries);
        self.pacer.set_peer_count(
            self.services.context.router.get_peer_count(&self.services.context.map),
        );
        let event_count = summaries.iter().map(|summary| summary.status.event_count).sum();
        let event_rate = self.event_rate.update_rate(event_count, self.services.get_time());
        self.adjust_bulk_rate();
        let NodeServices { health, context, .. } = &mut self.services;
        let needs_peers = summaries.iter().any(|summary| !summary.is_sole_voter);
        health.tick(&self.raft_peers, needs_peers, context);
        context.has_fault = health.get_fault().is_some();
        context.is_avoided = health.is_avoided(context.get_time());
        context.is_flooded = self.flood_detector.update(
            event_rate / context.options.history.segment_length as f64,
            summaries.iter().any(|summary| summary.is_receiving_snapshot),
            context.get_time(),
        );
        let writers = summaries.iter().filter(|summary| !summary.are_writes_failing);
        context.unwritten_count_max =
            writers.map(|summary| summary.history.unwritten_event_count).max().unwrap_or(0);
        context.stalled_outbox_count = summaries.iter().map(|it| it.stalled_outbox_count).sum();
        context.state_size = summaries.iter().map(|summary| summary.state_size).sum();
        let token_sizes = summaries.iter().flat_map(|summary| &summary.token_sizes);
        let quotas = find_exhausted_quotas(token_sizes, context.get_free_state([]));
        context.exhausted_quotas.insert(context.node, quotas);
        tick_clocks(context);
        self.send_health(summaries);
        self.store_map();
        self.file_writer.record_recovery_terms(&self.services);
        if self.tick_count % TICKS_PER_DISK_CHECK == 1 {
            self.measure_free_space(summaries);
        }
        if self.tick_count == 1 {
            self.broadcast(|| ShardInput::Start);
        }
        due_shards.into_iter().for_each(|shard| self.dispatch(shard, ShardInput::Tick));
        self.trim_logs(summaries);
        self.tick_wal(summaries);
        self.tick_history(summaries);
        if self.tick_count.is_multiple_of(TICKS_PER_REPORT) {
            self.send_report(summaries);
            self.report_retentions(summaries);
            self.measure_growth(summaries);
        }
        self.tick_summaries = tick_summaries;
    }

    /// Returns the shards that get this tick, and updates their summaries.
    fn prepare_replica_ticks(&mut self) -> Vec<ShardId> {
        let (context, summaries) = (&self.services.context, &mut self.tick_summaries);
        let may_skip = self.replicas.len() > context.options.fully_ticked_replicas_max
            && context.can_lead()
            && !context.is_avoided
            && summaries.iter().map(|it| &it.status.shard).eq(self.replicas.keys());
        if !may_skip {
            *summaries =
                self.replicas.values_mut().map(|slot| slot.prepare_tick(context)).collect();
            return self.replicas.keys().copied().collect();
        }
        let slots = (self.tick_count..).zip(self.replicas.values_mut().zip(summaries));
        let mut due_shards = Vec::new();
        for (tick_number, (slot, summary)) in slots {
            if !slot.try_skip_tick(tick_number, context) {
                *summary = slot.prepare_tick(context);
                due_shards.push(summary.status.shard);
            }
        }
        due_shards
    }

    /// Returns the nodes that share a shard with this one, and are down or have a fault.
    pub fn list_unhealthy_peers(&self) -> impl Iterator<Item = NodeId> {
        self.list_raft_peers().filter(|&node| {
            let peer = self.services.context.peers.get(node);
            peer.is_down || peer.has_fault
        })
    }

    fn update_raft_peers(&mut self, summaries: &[ExecutorSummary]) {
        self.raft_peers.clear();
        self.raft_peers.extend(summaries.iter().flat_map(|summary| &summary.peer_nodes));
    }

    /// Creates the replicas that the map has newly placed here.
    pub(super) fn update_replica_set(&mut self) {
        for shard in
            self.services.context.map.clone().get_assigned_shards(self.services.context.node)
        {
            if !self.replicas.contains_key(&shard) {
                self.add_replica(shard, None);
            }
        }
    }

    /// Bulk work loads the peers that serve it too, so it also yields to their commits.
    fn adjust_bulk_rate(&mut self) {
        let NodeServices { context, congestion, bulk_pacer, .. } = &mut self.services;
        let now = context.get_time();
        congestion.tick(now);
        let mut peers = self.raft_peers.iter().map(|&peer| context.peers.get(peer));
        let is_peer_congested = peers.any(|peer| peer.is_congested && peer.is_reachable(now));
        bulk_pacer.adjust_rate(congestion.is_congested() || is_peer_congested);
    }

    fn send_health(&mut self, summaries: &[ExecutorSummary]) {
        let services = &mut self.services;
        let id_indexes = (summaries.iter())
            .map(|summary| (summary.status.shard, summary.status.id_index))
            .filter(|&(_, state)| state != IdIndexState::Complete);
        let health = Health {
            process_nonce: self.process_nonce,
            map: services.context.node_map.get_summary(),
            disk_full: services.context.is_disk_full(),
            is_receiving_snapshot: summaries.iter().any(|summary| summary.is_receiving_snapshot),
            has_fault: services.context.has_fault,
            is_avoided: services.context.is_avoided,
            is_locally_fit: services.context.can_lead()
                && !services.context.wal.is_stalled(services.get_time())
                && !summaries.iter().any(|it| it.is_catching_up && !it.is_receiving_snapshot),
            is_congested: services.congestion.is_congested(),
            delays: services.health.get_reference_delays(),
            link: None,
            id_indexes: id_indexes.collect(),
        };
        let (process_nonce, sent_at) = (self.process_nonce, services.get_time());
        let is_probe_due = sent_at >= self.next_data_probe;
        if is_probe_due {
            self.next_data_probe = sent_at + DATA_PROBE_INTERVAL;
        }
        // This node's own view must not be compared with peers that cannot report theirs.
        let unreachable_peers = match services.context.map.cluster_version >= LINK_VIEW_VERSION {
            true => services.health.list_unreachable_peers(),
            false => Vec::new(),
        };
        let node = services.context.node;
        services.context.peers.record_unreachable_peers(node, unreachable_peers.clone());
        for &peer in &self.raft_peers {
            if services.context.map.cluster_version >= CLOCK_REPORT_VERSION {
                let report =
                    services.context.peers.clocks.create_report(peer, services.context.now.unix_ms);
                services.send(peer, Message::Clock(report));
            }
            if services.context.map.cluster_version >= StateSize::REPORT_VERSION {
                let (size, quotas) = (
                    services.context.get_free_state([]),
                    services.context.get_exhausted_quotas([]),
                );
                services.send(peer, Message::FreeState(size, quotas));
            }
            let link = services.health.create_link_report(peer, &services.context);
            services.send(peer, Message::Health(Box::new(Health { link, ..health.clone() })));
            if !unreachable_peers.is_empty() {
                services.send(peer, Message::UnreachablePeers(unreachable_peers.clone()));
            }
            if is_probe_due {
                services.enqueue_message(
                    peer,
                    Message::DataProbe { process_nonce, sent_at },
                    false,
                );
            }
        }

        let is_report_tick = self.tick_count.is_multiple_of(TICKS_PER_REPORT);
        let is_due = |&node: &NodeId| {
            services.get_time() >= services.context.peers.get(node).last_sent + KEEPALIVE_INTERVAL
        };
        let mut others: Vec<_> = services
            .context
            .router
            .get_grid_neighbors(&services.context.map)
            .filter(is_due)
            .collect();
        // Spreads the map between nodes that share no shard. A node whose map is so old that it
        // has no peers left may ask anyone.
        if is_report_tick {
            let is_reachable =
                |&peer: &NodeId| services.context.peers.get(peer).is_reachable(services.get_time());
            let has_peers = self.raft_peers.iter().any(is_reachable);
            let neighbors = services
                .context
                .router
                .get_grid_neighbors(&services.context.map)
                .filter(|_| has_peers);
            let members = services.context.map.get_members().map(|(node, _)| node);
            others.extend(
                neighbors.choose(&mut services.rng).or_else(|| members.choose(&mut services.rng)),
            );
        }
        // The leader of shard 0 has not answered, so another shard must confirm the map.
        if is_report_tick && self.replicas.is_empty() && services.get_time() >= self.contact_end {
            let nodes = services.context.map.placement.iter().choose(&mut services.rng);
            others.extend(nodes.into_iter().flatten());
        }
        others.retain(|node| !self.raft_peers.contains(node));
        for &node in &others {
            services.send(node, Message::Health(Box::new(health.clone())));
        }
        if is_report_tick {
            others.extend(&self.raft_peers);
            // A drained node has no peers, and would start a restored first state unless it is told.
            if self.replicas.contains_key(&CLUSTER_MAP_SHARD) {
                let members = self.services.context.map.get_members();
                let drained = members.filter(|(_, info)| info.state != NodeState::Active);
                others.extend(drained.map(|(node, _)| node));
            }
            others.into_iter().for_each(|node| self.send_map_if_silent(node));
        }
    }

    fn send_report(&mut self, summaries: &[ExecutorSummary]) {
        let (versions, services) = (self.get_versions(), &mut self.services);
        let shards = summaries.iter().filter_map(|summary| summary.report).collect();
        let leaders = summaries.iter().filter(|summary| summary.report.is_some());
        let retaining_nodes = leaders.clone().flat_map(|summary| &summary.status.retaining_nodes);
        let report = Report {
            node: services.context.node,
            map_version: services.context.map.version,
            versions,
            is_congested: services.congestion.is_congested(),
            disk_full: services.context.is_disk_full(),
            disk_stalled: services.context.wal.is_stalled(services.get_time()),
            is_avoided: services.context.is_avoided,
            has_state: !summaries.is_empty() || !services.retained_ids.is_empty(),
            retaining_nodes: retaining_nodes.copied().collect(),
            shards,
        };
        let message = if services.context.map.cluster_version >= LINK_VIEW_VERSION {
            let details = ReportDetails {
                blocked_peers: services.health.list_blocked_peers(),
                is_receiving_snapshot: summaries.iter().any(|it| it.is_receiving_snapshot),
                members: leaders.map(|summary| summary.status.members.clone()).collect(),
            };
            RoutedMessage::DetailedReport(Box::new((report, details)))
        } else {
            RoutedMessage::Report(report)
        };
        services.send_to_leader(CLUSTER_MAP_SHARD, true, message);
        self.dispatch(CLUSTER_MAP_SHARD, ShardInput::PlanPlacement);
    }

    /// Trims every log by the same fraction, so that all cover about the same time. Entries that
    /// followers lack may take the node to twice its budget, and beyond it by what they have fetched
    /// of a snapshot, since they need every entry that is written meanwhile.
    fn trim_logs(&mut self, summaries: &[ExecutorSummary]) {
        let total_bytes: usize = summaries.iter().map(|summary| summary.log_bytes).sum();
        let budget_bytes = self.services.context.options.log_cache_bytes;
        if total_bytes > budget_bytes {
            // Idle logs grow slowly, and would otherwise be trimmed at every tick.
            let target_bytes = budget_bytes - budget_bytes / TRIM_MARGIN_DIVISOR;
            let catch_up_bytes: usize = summaries.iter().map(|it| it.catch_up_log_bytes).sum();
            // Twice the budget already covers small snapshots.
            let exempt_bytes =
                catch_up_bytes.saturating_sub(budget_bytes).min(CATCH_UP_LOG_BYTES_MAX);
            let compute_share = |bytes: usize, part: usize, total: usize| {
                (bytes as u128 * part as u128 / total.max(1) as u128) as usize
            };
            for summary @ &ExecutorSummary {
                log_bytes, status: ReplicaStatus { shard, .. }, ..
            } in summaries
            {
                let size_bytes = compute_share(target_bytes, log_bytes, total_bytes);
                let exempt =
                    compute_share(exempt_bytes, summary.catch_up_log_bytes, catch_up_bytes);
                let counted_bytes = total_bytes - exempt_bytes;
                let size_bytes_max = match counted_bytes > 2 * budget_bytes {
                    true => {
                        exempt + compute_share(2 * budget_bytes, log_bytes - exempt, counted_bytes)
                    }
                    false => usize::MAX,
                };
                self.dispatch(shard, ShardInput::TrimLog { size_bytes, size_bytes_max });
            }
        }
    }

    fn measure_free_space(&mut self, summaries: &[ExecutorSummary]) {
        if !self.is_measuring_disk {
            self.is_measuring_disk = true;
            let (disk, reserved_bytes) =
                (self.services.context.store.disk.clone(), get_reserved_space_bytes(summaries));
            self.services.run_job(JobClass::Read, move || {
                if let Err(error) = adjust_reserved_space(&*disk, reserved_bytes) {
                    tracing::warn!(%error, reserved_bytes, "adjusting the reserved space failed");
                }
                Outcome::FreeSpaceMeasured(disk.get_free_bytes())
            });
        }
    }
}

/// Returns the space for a new snapshot of every replica, generously estimated.
fn get_reserved_space_bytes(summaries: &[ExecutorSummary]) -> u64 {
    let snapshot_bytes = summaries.iter().filter_map(|summary| {
        Some(
            SNAPSHOT_BASE_BYTES
                + summary.state_size.payroll_bytes
                + SNAPSHOT_BYTES_PER_ACCOUNT * summary.status.summary?.account_count
                + SNAPSHOT_BYTES_PER_EVENT * summary.history.unwritten_event_count,
        )
    });
    let size_bytes = RESERVED_SPACE_STEP_BYTES + snapshot_bytes.sum::<u64>();
    size_bytes.next_multiple_of(RESERVED_SPACE_STEP_BYTES).min(RESERVED_SPACE_BYTES_MAX)
}
