//! Compares this node's archive store with those of the nodes that it shares a shard with.
//!
//! Every copy of a store has its marker, so the node writes an object under a new name, and asks its
//! peers to read it. No upload or eviction depends on their replies. They decide only which node may
//! take over a replica, and what the status reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{NodeId, ShardId};
use bursa_storage::{Archive, StorageError, get_object, put_object};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::JobClass;
use crate::context::NodeContext;
use crate::executor::ExecutorSummary;
use crate::io::Outcome;
use crate::message::{ArchiveMessage, Message};
use crate::node_services::NodeServices;

const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// Longer than a link to a node that was just placed or started takes to come up.
const CUT_OFF_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ArchivePeers {
    /// Names the probe. Absent until a peer needs one.
    nonce: Option<u128>,
    is_written: bool,
    next_query: Duration,
    next_object_query: Duration,
    /// The peers whose store has the marker and lacks the probe.
    denying_peers: BTreeSet<NodeId>,
    /// By leaving shard and placed node, since when a placed reader has reached it and this node has not.
    cut_off_since: BTreeMap<(ShardId, NodeId), Duration>,
}

impl ArchivePeers {
    pub fn get_error(&self) -> Option<String> {
        self.denying_peers.first().map(|peer| {
            format!(
                "node {peer} does not find what this node wrote, so one of them has a private \
                 copy of the store"
            )
        })
    }

    /// Returns the nonce of a probe that has yet to be written.
    pub fn get_pending_nonce(&self) -> Option<u128> {
        self.nonce.filter(|_| !self.is_written)
    }

    pub fn record_write(&mut self, nonce: u128) {
        self.is_written |= self.nonce == Some(nonce);
    }

    /// Starts over with a new probe.
    pub fn discard_probe(&mut self, context: &mut NodeContext) {
        (self.nonce, self.is_written, self.next_query) = (None, false, Duration::ZERO);
        context.archive_handovers.readers.clear();
    }

    /// `is_failing` tells that this node cannot use its store.
    pub fn tick(
        &mut self,
        summaries: &[ExecutorSummary],
        is_failing: bool,
        services: &mut NodeServices,
    ) {
        let (now, map) = (services.get_time(), services.context.map.clone());
        let shards = || summaries.iter().map(|summary| summary.status.shard);
        let leaving_shards =
            BTreeSet::from_iter(shards().filter(|&it| !services.context.is_assigned(it)));
        // A probe of an earlier time is also in every copy that was made since.
        if !leaving_shards.is_subset(&services.context.archive_handovers.leaving_shards) {
            self.discard_probe(&mut services.context);
        }
        let handovers = &mut services.context.archive_handovers;
        handovers.leaving_shards = leaving_shards;
        handovers
            .successors
            .retain(|(shard, node), _| !map.get_replica_nodes(*shard).contains(node));

        let mut peers =
            BTreeSet::from_iter(shards().flat_map(|it| map.get_replica_nodes(it)).copied());
        peers.remove(&services.context.node);
        self.denying_peers.retain(|peer| peers.contains(peer));
        peers.retain(|peer| !handovers.readers.contains(peer));
        if self.nonce.is_none() && !peers.is_empty() {
            self.nonce = Some(services.rng.random());
        }
        peers.retain(|&peer| services.context.peers.get(peer).is_reachable(now));
        if let Some((nonce, config)) = self.nonce.zip(map.archive.as_ref())
            && self.is_written
            && now >= self.next_query
        {
            for peer in peers {
                self.next_query = now + QUERY_INTERVAL;
                send_message(
                    peer,
                    ArchiveMessage::ProbeQuery { url: config.url.clone(), nonce },
                    services,
                );
            }
        }
        let cut_off_nodes = self.update_cut_off_nodes(&services.context);
        send_successors(summaries, is_failing, &cut_off_nodes, services);
        if now >= self.next_object_query && query_damaged_object(summaries, services) {
            self.next_object_query = now + QUERY_INTERVAL;
        }
    }

    /// Returns the placed nodes that this one cannot ask. They may succeed it, since a node that stays has
    /// its store.
    fn update_cut_off_nodes(&mut self, context: &NodeContext) -> BTreeSet<(ShardId, NodeId)> {
        let (now, peers, handovers) =
            (context.get_time(), &context.peers, &context.archive_handovers);
        let previous = std::mem::take(&mut self.cut_off_since);
        for &shard in &handovers.leaving_shards {
            let nodes = context.map.get_replica_nodes(shard);
            for &node in nodes.iter().filter(|node| !self.denying_peers.contains(node)) {
                let is_reached_by = |&reader: &NodeId| {
                    handovers.readers.contains(&reader)
                        && peers.can_reach(context.node, reader)
                        && peers.can_reach(reader, node)
                };
                if !peers.can_reach(context.node, node) && nodes.iter().any(is_reached_by) {
                    let since = previous.get(&(shard, node)).copied().unwrap_or(now);
                    self.cut_off_since.insert((shard, node), since);
                }
            }
        }
        let entries = self.cut_off_since.iter();
        entries
            .filter_map(|(&key, &since)| (now >= since + CUT_OFF_TIMEOUT).then_some(key))
            .collect()
    }

    pub fn receive_message(
        &mut self,
        peer: NodeId,
        message: ArchiveMessage,
        services: &mut NodeServices,
    ) {
        let context = &mut services.context;
        match message {
            ArchiveMessage::ProbeQuery { url, nonce } => {
                if context.map.archive.as_ref().is_some_and(|config| config.url == url) {
                    run_archive_job(peer, services, move |archive| {
                        archive.check_marker()?;
                        let is_found = archive.has_shared_probe(nonce)?;
                        Ok(Some(ArchiveMessage::ProbeReply { nonce, is_found }))
                    });
                }
            }
            ArchiveMessage::ProbeReply { nonce, .. } if self.nonce != Some(nonce) => {}
            ArchiveMessage::ProbeReply { is_found: true, .. } => {
                self.denying_peers.remove(&peer);
                context.archive_handovers.readers.insert(peer);
            }
            ArchiveMessage::ProbeReply { is_found: false, .. } => {
                if !context.archive_handovers.readers.contains(&peer) {
                    self.denying_peers.insert(peer);
                    // The operator may correct this node's mount, which hides the probe.
                    self.is_written = false;
                }
            }
            ArchiveMessage::Successors { shard, nodes } => {
                if shard < context.map.ledger.shard_count {
                    context.archive_handovers.successors.insert((shard, peer), nodes);
                }
            }
            ArchiveMessage::ObjectQuery { name } => {
                run_archive_job(peer, services, move |archive| {
                    let contents = get_object(archive.get_store(), &name)?;
                    Ok(Some(ArchiveMessage::Object { name, contents }))
                })
            }
            // An object is stored under its digest, so wrong contents replace nothing.
            ArchiveMessage::Object { name, contents } => {
                run_archive_job(peer, services, move |archive| {
                    let Some((directory, _)) = name.rsplit_once('/') else { return Ok(None) };
                    archive.check_marker()?;
                    put_object(archive.get_store(), directory, contents).map(|_| None)
                })
            }
        }
    }
}

/// A node that cannot use its store, or whose disk is full, accepts any successor, since the archive
/// must not hold up a shard. It still keeps its files.
fn send_successors(
    summaries: &[ExecutorSummary],
    is_failing: bool,
    cut_off_nodes: &BTreeSet<(ShardId, NodeId)>,
    services: &mut NodeServices,
) {
    for ExecutorSummary { status, .. } in summaries {
        let (context, shard) = (&services.context, status.shard);
        if let Some(leader) = status.leader.filter(|_| !context.is_assigned(shard)) {
            let readers = &context.archive_handovers.readers;
            let is_successor = |node: &NodeId| {
                is_failing
                    || context.is_disk_full()
                    || readers.contains(node)
                    || cut_off_nodes.contains(&(shard, *node))
            };
            let nodes = context.map.get_replica_nodes(shard).iter().copied().filter(is_successor);
            send_message(
                leader,
                ArchiveMessage::Successors { shard, nodes: nodes.collect() },
                services,
            );
        }
    }
}

/// The other voters may have archived a segment through another mount while this one was down.
/// Returns whether any object is damaged.
fn query_damaged_object(summaries: &[ExecutorSummary], services: &mut NodeServices) -> bool {
    let objects = (summaries.iter().map(|summary| &summary.status))
        .flat_map(|status| status.damaged_objects.iter().map(|name| (status.shard, name)));
    let Some((shard, name)) = objects.choose(&mut services.rng) else { return false };
    let context = &services.context;
    let peers = context.map.get_replica_nodes(shard).iter().filter(|&&node| node != context.node);
    if let Some(&peer) = peers.choose(&mut services.rng) {
        send_message(peer, ArchiveMessage::ObjectQuery { name: name.clone() }, services);
    }
    true
}

fn send_message(peer: NodeId, message: ArchiveMessage, services: &mut NodeServices) {
    services.send(peer, Message::Archive(message));
}

/// Sends the result of `work` to `peer`. A failure has no reply, and the peer asks again.
fn run_archive_job(
    peer: NodeId,
    services: &mut NodeServices,
    work: impl FnOnce(Arc<Archive>) -> Result<Option<ArchiveMessage>, StorageError> + Send + 'static,
) {
    if let Some(archive) = services.context.archive.clone()
        && let Some(permit) = services.context.limits.internal_archive_reads.try_acquire()
    {
        services.run_job(JobClass::Archive, move || {
            let _permit = permit;
            Outcome::ArchiveQueried { peer, reply: work(archive).ok().flatten() }
        });
    }
}
