//! Dispatches what other nodes send.

use bursa_protocol::{CLUSTER_MAP_SHARD, NodeId, ShardId};

use super::Node;
use crate::context::NodeContext;
use crate::message::{
    Health, LeaderHint, Message, PairEnvelope, Report, ReportDetails, RoutedMessage, ShardMessage,
};
use crate::raft_types::{get_first_term, get_recovery_epoch};
use crate::shard_input::ShardInput;
use crate::slot::ExecutorSlot;
use crate::timing::TICK_INTERVAL;
use crate::verifier::get_placement;
use crate::{Lane, Packet};

/// Longer than the interval of the reports that renew it.
const CONTACT_DURATION: std::time::Duration = std::time::Duration::from_millis(1200);

impl Node {
    pub(super) fn receive_packet(&mut self, peer: NodeId, packet: Packet) {
        let now = self.services.get_time();
        self.services.health.record_traffic(packet.get_size_hint());
        let sender = self.services.context.peers.get_mut(peer);
        sender.record_packet(now);
        if packet.messages.first().is_some_and(|message| message.get_lane() == Lane::Bulk) {
            sender.last_part_received = now;
        }
        for message in packet.messages {
            // No address can have vouched for the process of a node that the map does not list.
            let is_listed = (peer as usize) < self.services.context.map.nodes.len();
            if is_listed || matches!(message, Message::ClusterMap { .. }) {
                self.receive_message(peer, message);
            }
        }
    }

    fn receive_message(&mut self, peer: NodeId, message: Message) {
        let services = &mut self.services;
        match message {
            Message::Shard { shard, message: ShardMessage::VerificationRequest(request) }
                if shard < services.context.map.ledger.shard_count
                    && !self.replicas.contains_key(&shard) =>
            {
                let reply = request.create_reply(get_placement(shard, &services.context), None);
                let message = ShardMessage::VerificationReply(Box::new(reply));
                services.send(peer, Message::Shard { shard, message })
            }
            Message::Shard { shard, message: ShardMessage::RetentionQuery { nonce } } => {
                self.answer_retention_query(peer, shard, nonce)
            }
            Message::Shard { shard, message } => {
                self.dispatch(shard, ShardInput::Message { peer, message })
            }
            Message::Routed { target, message, .. } if target == services.context.node => {
                if let Some(origin) = message.get_requester() {
                    services.context.router.paths.record_request(origin, peer);
                }
                self.receive_routed_message(peer, message)
            }
            Message::Routed { target, is_relayed, message } => {
                let NodeContext { router, peers, .. } = &services.context;
                let hop = if is_relayed {
                    target
                } else {
                    router.paths.choose_second_hop(peer, target, peers, services.get_time())
                };
                let message = Message::Routed { target, is_relayed: true, message };
                services.enqueue_message(hop, message, false);
            }
            Message::Health(health) => self.receive_health(peer, *health),
            Message::Clock(report) => {
                services.context.peers.clocks.record_report(peer, report, services.context.now)
            }
            Message::FreeState(size, quotas) => {
                services.context.exhausted_quotas.insert(peer, quotas);
                services.context.peers.get_mut(peer).free_state = Some(size)
            }
            Message::Contact => self.contact_end = services.get_time() + CONTACT_DURATION,
            Message::UnreachablePeers(nodes) => {
                services.context.peers.record_unreachable_peers(peer, nodes)
            }
            Message::DataProbe { process_nonce, sent_at } => {
                services.health.receive_probe(peer, process_nonce, sent_at)
            }
            Message::Archive(message) => {
                // An earlier message may have changed the map.
                self.update_archive();
                self.history.probe.peers.receive_message(peer, message, &mut self.services)
            }
            Message::ClusterMap { map, is_verified } => self.receive_map(peer, map, is_verified),
        }
    }

    fn receive_health(&mut self, peer: NodeId, health: Health) {
        let now = self.services.get_time();
        if self.services.context.peers.get(peer).process_nonce != Some(health.process_nonce) {
            self.broadcast(|| ShardInput::PeerRestart(peer));
        }
        self.send_map_if_needed(peer, health.map);
        let context = &self.services.context;
        if context.map.cluster_version >= crate::message::CONTACT_VERSION
            && !self.raft_peers.contains(&peer)
            && context.map.get_assigned_shards(peer).next().is_none()
            && !context.node_map.is_needed_by(health.map)
            && self.replicas.values().any(ExecutorSlot::is_ready)
        {
            self.services.send(peer, Message::Contact);
        }
        self.services.health.receive_health(peer, &health, self.process_nonce, now);
        self.services.context.peers.record_health(peer, health, now);
    }

    /// Treats a peer that has fallen silent like one that has refused a connection.
    pub(super) fn poll_silent_peers(&mut self) {
        let now = self.services.get_time();
        if now < self.next_silence_check.unwrap_or(self.next_tick).min(self.next_tick) {
            return;
        }
        self.next_silence_check = None;
        let deadlines = self.services.health.list_silence_deadlines(&self.services.context.peers);
        for (peer, deadline) in Vec::from_iter(deadlines) {
            if now >= deadline {
                tracing::debug!(peer, "the peer has fallen silent");
                self.handle_peer_down(peer);
            } else if deadline < now + TICK_INTERVAL {
                self.next_silence_check =
                    self.next_silence_check.into_iter().chain([deadline]).min();
            }
        }
    }

    pub(super) fn handle_peer_down(&mut self, peer: NodeId) {
        self.services.context.peers.get_mut(peer).record_down(self.services.context.now.monotonic);
        self.broadcast(|| ShardInput::PeerDown(peer));
    }

    pub(super) fn receive_routed_message(&mut self, peer: NodeId, message: RoutedMessage) {
        let is_valid = |shard: ShardId| shard < self.services.context.map.ledger.shard_count;
        match message {
            RoutedMessage::Pair(envelope)
                if is_valid(envelope.source)
                    && is_valid(envelope.destination)
                    && envelope.source != envelope.destination =>
            {
                self.receive_pair_envelope(envelope)
            }
            RoutedMessage::Leader { shard, hint } if is_valid(shard) => {
                let is_repeated = self.services.context.router.get_leader(shard) == hint;
                if is_repeated && self.replicas.contains_key(&shard) {
                    self.dispatch(shard, ShardInput::LeaderChanges([shard].into()));
                }
                self.services.learn_leader(shard, hint)
            }
            RoutedMessage::FindLeader { shard, origin } if is_valid(shard) => {
                let hint = self.get_leader_hint(shard);
                if hint.term > 0 {
                    self.services.send_routed(origin, RoutedMessage::Leader { shard, hint });
                }
            }
            RoutedMessage::Arrival { source, destination, arrived_end } if is_valid(source) => {
                self.dispatch(source, ShardInput::Arrival { destination, arrived_end })
            }
            RoutedMessage::SummaryQuery(query)
                if query.requesters.keys().chain(&query.destinations).copied().all(is_valid) =>
            {
                self.receive_summary_query(query)
            }
            RoutedMessage::Summary(reply) if is_valid(reply.shard) => self.receive_summary(*reply),
            RoutedMessage::Report(report) => self.receive_report(report, ReportDetails::default()),
            RoutedMessage::DetailedReport(report) => self.receive_report(report.0, report.1),
            RoutedMessage::ReportReceived => {
                self.contact_end = self.services.get_time() + CONTACT_DURATION;
                self.services.context.router.record_answer(CLUSTER_MAP_SHARD)
            }
            RoutedMessage::PathProbe { origin, first_hop } => {
                let reply =
                    RoutedMessage::PathReply { target: self.services.context.node, first_hop };
                self.services.send_via(peer, origin, reply);
            }
            RoutedMessage::PathReply { target, first_hop } => {
                self.services.context.router.paths.record_probe_reply(target, first_hop)
            }
            _ => tracing::warn!("dropped a message that names an invalid shard"),
        }
    }

    fn receive_pair_envelope(&mut self, mut envelope: PairEnvelope) {
        let services = &mut self.services;
        let PairEnvelope { source, destination, origin, .. } = envelope;
        let is_from_follower = origin.term == get_first_term(get_recovery_epoch(origin.term));
        let follower_node = is_from_follower.then_some(origin.node);
        if !is_from_follower {
            services.learn_leader(source, origin);
        }
        if envelope.message.is_answer() {
            services.context.router.record_answer(source);
        }
        if self.replicas.get(&destination).is_some_and(ExecutorSlot::is_leading) {
            let input =
                ShardInput::PairMessage { source, follower_node, message: envelope.message };
            return self.dispatch(destination, input);
        }
        let (hint, services) = (self.get_leader_hint(destination), &mut self.services);
        if hint.node != services.context.node && !envelope.is_forwarded {
            envelope.is_forwarded = true;
            services.send_routed(hint.node, RoutedMessage::Pair(envelope));
            services.send_routed(origin.node, RoutedMessage::Leader { shard: destination, hint });
        }
    }

    /// Returns the hint for other nodes. The router keeps the highest term that it has heard of,
    /// whose history may be lost, and that hint would outrank the current one on every asking node.
    pub(super) fn get_leader_hint(&self, shard: ShardId) -> LeaderHint {
        let followed = self.replicas.get(&shard).and_then(ExecutorSlot::get_followed_leader);
        followed.unwrap_or_else(|| self.services.context.router.get_leader(shard))
    }

    fn receive_report(&mut self, report: Report, details: ReportDetails) {
        if self.replicas.get(&CLUSTER_MAP_SHARD).is_some_and(ExecutorSlot::is_leading) {
            self.services.send_routed(report.node, RoutedMessage::ReportReceived);
            self.dispatch(CLUSTER_MAP_SHARD, ShardInput::Report(Box::new((report, details))));
        }
    }
}
