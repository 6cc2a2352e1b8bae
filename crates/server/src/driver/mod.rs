//! The task that drives the node's core, with its input queues and its job threads.
//!
//! It shares a thread with the peer connections, so a packet wakes one thread instead of two.

mod admission;
mod fair_pool;
mod heartbeats;
mod inbox;
mod jobs;
mod load;
mod request;
mod write_queue;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bursa_api::TokenLease;
pub use bursa_protocol::ops::RequestCost;
use bursa_protocol::{ClusterMap, Response, Time, UnsupportedVersion};
use bursa_replica::{Effect, Input, Node, ReadFlow};
use bursa_storage::StorageError;
use foldhash::HashMap;
use tokio::sync::{oneshot, watch};

pub use self::admission::{ShardQueues, TransferPermit};
pub use self::heartbeats::Heartbeats;
pub use self::inbox::{Batch, Event, Inbox, NextRounds};
pub use self::jobs::JobPools;
use self::load::LoadMeter;
pub use self::request::{
    Flow, QueuedRequest, REQUEST_BYTES, Reply, RequestPermit, Responder, SHED_TRANSFER_BYTES,
    measure_page,
};
use crate::peer::Links;

/// At shutdown, leaderships that are not handed over by then are left to elections.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// A node that a peer refuses for its version has this long after its start to reach the others.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);

const ABANDONMENT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Driver {
    node: Node,
    clock: Clock,
    inbox: Arc<Inbox>,
    jobs: JobPools,
    links: Links,
    map: watch::Sender<Arc<ClusterMap>>,
    responders: HashMap<u64, Responder>,
    next_request_id: u64,
    next_abandonment_check: Duration,
    handover: Option<Handover>,
    token_lease: Arc<TokenLease>,
    /// Dropped once the core has confirmed its map.
    map_confirmation: Option<oneshot::Sender<()>>,
}

struct Handover {
    deadline: Duration,
    /// Dropped when the handover ends.
    _completion: oneshot::Sender<()>,
}

impl Driver {
    pub fn new(
        node: Node,
        clock: Clock,
        inbox: Arc<Inbox>,
        jobs: JobPools,
        links: Links,
        map: watch::Sender<Arc<ClusterMap>>,
        map_confirmation: oneshot::Sender<()>,
    ) -> Self {
        let (responders, token_lease) = (HashMap::default(), Arc::clone(links.get_token_lease()));
        links.raise_fence(node.get_versions().fence.max(node.get_map().target_cluster_version));
        Self {
            node,
            clock,
            inbox,
            jobs,
            links,
            map,
            responders,
            next_request_id: 0,
            next_abandonment_check: Duration::ZERO,
            handover: None,
            token_lease,
            map_confirmation: Some(map_confirmation),
        }
    }

    /// Returns only after a fatal disk error, or if the cluster requires a later binary.
    pub async fn run(mut self, heartbeats: Arc<Heartbeats>) -> StorageError {
        let mut batch = Batch::default();
        let mut effects = Vec::new();
        let mut load = LoadMeter::new();
        loop {
            let now = self.clock.get_time();
            if let Err(error) = self.node.poll(now, &mut effects) {
                return error;
            }
            // Disk jobs go first, since they take longest.
            for effect in effects.extract_if(.., |effect| matches!(effect, Effect::Run(_))) {
                self.execute_effect(effect);
            }
            effects.drain(..).for_each(|effect| self.execute_effect(effect));
            self.poll_handover(now);
            if self.node.is_in_contact() {
                self.token_lease.renew_lease();
            }

            self.map_confirmation.take_if(|_| self.node.is_map_confirmed());
            heartbeats.set_core_deadline(self.node.get_deadline());
            let deadline = self.clock.origin + self.node.get_deadline();
            let next_rounds = NextRounds {
                entries: self.clock.origin + self.node.get_next_round(),
                reads: self.clock.origin + self.node.get_next_read_round(),
            };
            self.inbox.take_batch(deadline, next_rounds, &mut batch).await;
            let now = self.clock.get_time();
            if let Err(error) = self.handle_batch(&mut batch, now) {
                return error.into();
            }
            self.report_abandoned_reads(now);
            if let Some(report) = load.take_report() {
                if let Input::Load { busy_permille, .. } = report {
                    self.inbox.node_queue.record_load(busy_permille);
                }
                self.node.handle(report, now);
                self.links.set_unhealthy_peers(self.node.list_unhealthy_peers().collect());
                heartbeats.set_peers(self.node.list_raft_peers());
            }
        }
    }

    fn report_abandoned_reads(&mut self, now: Time) {
        if now.monotonic < self.next_abandonment_check {
            return;
        }
        self.next_abandonment_check = now.monotonic + ABANDONMENT_CHECK_INTERVAL;
        for (&id, responder) in &self.responders {
            if responder.is_abandoned(self.clock.origin + now.monotonic) {
                self.node.handle(Input::AbandonedRequest(id), now);
            }
        }
    }

    fn poll_handover(&mut self, now: Time) {
        let Some(handover) = &self.handover else { return };
        if !self.node.is_leading() {
            self.handover = None;
        } else if now.monotonic >= handover.deadline {
            tracing::warn!("the handover timed out, so the remaining shards will hold elections");
            self.handover = None;
        }
    }

    fn handle_batch(&mut self, batch: &mut Batch, now: Time) -> Result<(), UnsupportedVersion> {
        for event in batch.events.drain(..) {
            match event {
                Event::Input(input) | Event::Packet(input, _) => self.node.handle(input, now),
                // One peer that runs on a drill's disk must not stop the others.
                Event::VersionRefusal(refusal) => {
                    if now.monotonic >= FIRST_CONTACT_TIMEOUT && !self.node.is_in_contact() {
                        return Err(refusal);
                    }
                }
                Event::Shutdown(completion) => {
                    self.node.begin_shutdown();
                    let deadline = now.monotonic + HANDOVER_TIMEOUT;
                    self.handover = Some(Handover { deadline, _completion: completion });
                }
            }
        }
        // The writes that have not overtaken others are in order, so the first has waited longest.
        let mut permits =
            batch.requests.iter().filter_map(|it| it.responder.transfer_permit.as_ref());
        let permit = permits.find(|permit| !permit.is_overtaking);
        if let Some(delay) = permit.and_then(TransferPermit::get_queue_delay) {
            self.node.handle(Input::QueueDelay(delay), now);
        }
        for QueuedRequest { request, responder, .. } in batch.requests.drain(..) {
            self.next_request_id += 1;
            self.responders.insert(self.next_request_id, responder);
            self.node.handle(Input::Request { id: self.next_request_id, request }, now);
        }
        Ok(())
    }

    fn execute_effect(&mut self, effect: Effect) {
        match effect {
            Effect::Send { peer, lane, packet } => self.links.send_packet(peer, lane, packet),
            Effect::Respond { id, response } => self.send_response(id, response),
            Effect::Run(job) => self.jobs.submit_job(job, |flow| match flow {
                ReadFlow::Request(id) => self.responders[&id].flow,
                // The low bit is set as in `get_client_key`.
                ReadFlow::Token(prefix) => {
                    Flow { token: prefix | 1, connection_id: u64::MAX, ..Flow::default() }
                }
            }),
            Effect::MapChanged(map) => {
                tracing::debug!(version = map.version, "cluster map changed");
                self.links.raise_fence(map.target_cluster_version);
                self.map.send_replace(map);
            }
        }
    }

    fn send_response(&mut self, id: u64, response: Response) {
        const REASON: &str = "the core answers only open requests";
        if response.is_last() {
            self.responders.remove(&id).expect(REASON).send_last(response);
        } else {
            self.responders.get_mut(&id).expect(REASON).send_update(response);
        }
    }
}

#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn get_time(&self) -> Time {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Time { monotonic: self.origin.elapsed(), unix_ms: unix_time.as_millis() as u64 }
    }
}
