//! Runs the executors: small steps at once, and large ones as jobs, so that a hot shard has a core
//! to itself and delays no other. See journal/shard-threads.md.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{RequestError, Response, ShardId};
use rand::Rng;

use super::Node;
use crate::Effect;
use crate::context::NodeContext;
use crate::executor::ShardExecutor;
use crate::local_replica::StoredReplica;
use crate::message::{Message, ShardMessage};
use crate::node_services::NodeServices;
use crate::pacer::Pacer;
use crate::raft_types::draw_replica_id;
use crate::shard_input::ShardInput;
use crate::slot::{ExecutorSlot, Schedule};
use crate::wal_status::WalStatus;

/// Bounds the time of one poll, and so the delay of heartbeats, under overload.
const PROPOSED_BYTES_PER_POLL: usize = 1 << 20;

/// The copy of the context that the jobs of one poll share.
type SharedContext = Option<Arc<NodeContext>>;

impl Node {
    /// Without `stored`, the replica starts empty.
    pub(super) fn add_replica(&mut self, shard: ShardId, stored: Option<StoredReplica>) {
        let NodeServices { context, rng, .. } = &mut self.services;
        let stored = stored.unwrap_or_else(|| {
            StoredReplica::create_empty(draw_replica_id(context.node, rng), context)
        });
        let mut executor = ShardExecutor::new(shard, stored, rng.random(), context);
        self.services.take_output(shard, &mut executor.replica.output);
        self.replicas.insert(shard, ExecutorSlot::new(executor));
    }

    /// Passes `input` to the replica of `shard`, if the node has one.
    pub(super) fn dispatch(&mut self, shard: ShardId, input: ShardInput) {
        let Some(slot) = self.replicas.get_mut(&shard) else {
            // The replica was deleted while the input waited, or while its job ran.
            return self.refuse_input(shard, input);
        };
        if let Some(executor) = slot.handle(input, &self.services.context) {
            self.services.take_output(shard, &mut executor.replica.output);
            if executor.replica.is_deleted() {
                self.replicas.remove(&shard);
            }
        }
    }

    fn refuse_input(&mut self, shard: ShardId, input: ShardInput) {
        if let ShardInput::Message { peer, message: ShardMessage::EpochQuery { nonce } } = input {
            let message = ShardMessage::EpochReport { nonce: Some(nonce), held_epoch: None };
            self.services.send(peer, Message::Shard { shard, message });
        } else if let ShardInput::Fence { id, .. } = input {
            self.services.respond(id, Response::ShardFenced);
        } else {
            let leader = Some(self.services.context.router.get_leader(shard).node);
            let (response, now) =
                (Response::Failed(RequestError::NotLeader { leader }), self.services.get_time());
            if let Some(id) = input.get_request() {
                return self.services.respond(id, response);
            }
            for read in input.into_reads() {
                self.services.reads.record_answer(read.into_answer(response.clone()), now);
            }
        }
    }

    pub(super) fn broadcast(&mut self, create_input: impl Fn() -> ShardInput) {
        for shard in self.replicas.keys().copied().collect::<Vec<_>>() {
            self.dispatch(shard, create_input());
        }
    }

    pub(super) fn complete_step(&mut self, shard: ShardId, mut executor: Box<ShardExecutor>) {
        self.services.take_output(shard, &mut executor.replica.output);
        let slot = self.replicas.get_mut(&shard).expect("only an idle executor is deleted");
        for input in slot.complete_job(executor) {
            self.dispatch(shard, input);
        }
    }

    /// Must follow a change that any replica may be waiting for.
    pub(super) fn request_polls(&mut self) {
        self.replicas.values_mut().for_each(ExecutorSlot::request_poll);
    }

    pub(super) fn poll_replicas(&mut self, now: Duration) {
        let map = self.services.context.node_map.get_summary();
        if mem::replace(&mut self.polled_map, map) != map {
            self.request_polls();
        }
        let (services, mut shared, mut applied_shards) = (&mut self.services, None, Vec::new());
        for (&shard, slot) in &mut self.replicas {
            let Some(executor) = slot.begin_poll(&services.context) else { continue };
            executor.poll_consensus(&services.context);
            if services
                .context
                .is_large_step(executor.replica.estimate_applicable_bytes(&services.context))
            {
                services.take_output(shard, &mut executor.replica.output);
                start_job(shard, slot, ShardExecutor::poll_state, &mut shared, services);
            } else {
                let applied_index = executor.replica.get_applied_index();
                executor.poll_state(&services.context);
                services.take_output(shard, &mut executor.replica.output);
                applied_shards.extend(
                    (executor.replica.get_applied_index() > applied_index).then_some(shard),
                );
            }
        }
        while let Some(message) = self.services.loopback.pop_front() {
            self.receive_routed_message(self.services.context.node, message);
        }
        if mem::take(&mut self.services.should_abandon_replicas) {
            self.broadcast(|| ShardInput::Abandon);
        }
        if !self.services.leader_changes.is_empty() {
            let shards = Arc::<[_]>::from(mem::take(&mut self.services.leader_changes));
            self.broadcast(|| ShardInput::LeaderChanges(shards.clone()));
        }
        self.propose_entries(now, &applied_shards, &mut shared);
    }

    /// Lets each leader propose an entry. A large round takes several polls.
    ///
    /// A job waits for the next poll if this one has applied an entry of its shard. So the driver
    /// can inspect each state from which a replica has answered.
    fn propose_entries(
        &mut self,
        now: Duration,
        applied_shards: &[ShardId],
        shared: &mut SharedContext,
    ) {
        let (services, pacer, mut proposed_bytes) = (&mut self.services, &mut self.pacer, 0);
        let (mut has_proposed, mut is_probing) = (self.round_cursor.is_some(), false);
        for (&shard, slot) in self.replicas.range_mut(self.round_cursor.take().unwrap_or(0)..) {
            let schedule = slot.update_schedule(&services.context);
            is_probing |= schedule.is_probing_without_load;
            let entry_time = get_next_entry_time(slot, schedule, pacer, &services.context.wal);
            if entry_time.is_none_or(|time| time > now) {
                continue;
            }
            if proposed_bytes >= PROPOSED_BYTES_PER_POLL {
                self.round_cursor = Some(shard);
                return;
            }
            let is_large = schedule.is_entry_large;
            if is_large && applied_shards.contains(&shard) {
                continue;
            }
            (slot.last_proposal, has_proposed) = (now, true);
            pacer.record_entry();
            let executor = slot.get_executor_mut().expect("only an idle executor is due");
            if is_large {
                start_job(
                    shard,
                    slot,
                    |executor, context| executor.replica.propose_entry(context),
                    shared,
                    services,
                );
            } else {
                executor.replica.propose_entry(&services.context);
                proposed_bytes += executor.replica.get_last_entry_bytes();
                services.take_output(shard, &mut executor.replica.output);
            }
        }
        // The probes of a new leader take a fixed number of entries and messages. Longer rounds would
        // save none of them, and would delay the requests that wait for the answers.
        if is_probing {
            pacer.discard_cost();
        }
        if has_proposed && now >= pacer.get_round_time(&services.context.wal) {
            pacer.record_round(now);
        }
    }

    pub(super) fn get_replica_deadlines(&self) -> impl Iterator<Item = Duration> {
        let context = &self.services.context;
        let slots = self.replicas.values();
        let deadlines = slots.flat_map(move |slot| {
            let schedule = slot.get_schedule(context);
            let entry_time = get_next_entry_time(slot, schedule, &self.pacer, &context.wal);
            entry_time.into_iter().chain(schedule.poll_time)
        });
        deadlines.chain(self.round_cursor.map(|_| Duration::ZERO))
    }
}

/// A leader that has missed a round with a large entry does not wait for the next one as well. Nor
/// does it wait for the WAL, since its job takes about as long as an append.
fn get_next_entry_time(
    slot: &ExecutorSlot,
    schedule: Schedule,
    pacer: &Pacer,
    wal: &WalStatus,
) -> Option<Duration> {
    let round = match schedule {
        Schedule { is_entry_full: true, .. } => Duration::ZERO,
        Schedule { is_entry_large: true, .. } if slot.last_proposal < pacer.last_round => {
            pacer.last_round
        }
        Schedule { is_entry_large: true, .. } => {
            pacer.next_round.max(slot.last_proposal + pacer.get_interval())
        }
        _ => pacer.get_round_time(wal),
    };
    Some(schedule.entry_time?.max(round))
}

fn start_job(
    shard: ShardId,
    slot: &mut ExecutorSlot,
    step: fn(&mut ShardExecutor, &NodeContext),
    shared: &mut SharedContext,
    services: &mut NodeServices,
) {
    let context = shared.get_or_insert_with(|| Arc::new(services.context.clone())).clone();
    services.effects.push(Effect::Run(slot.start_job(shard, context, step)));
}
