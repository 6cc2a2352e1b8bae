//! The leader's work during one term: taking requests, proposing ledger entries, and answering.
//!
//! Each result waits for an entry that was built after its request arrived. That entry's commit
//! proves that the replica still led, which makes refusals linearizable too. Most reads do not come
//! here; see `crate::reads`.

mod cluster_map;
mod entries;
mod ids;
mod reads;
mod refund_reads;
mod summaries;
#[cfg(test)]
mod tests;
mod tokens;
mod versions;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{Leader, LeaderOptions, Ledger, Output, PairMessage, RequestId};
use bursa_protocol::{
    CLUSTER_MAP_SHARD, LedgerOperation, NodeId, Operation, RequestError, Response, ShardId,
};

use self::entries::EntryInFlight;
pub use self::entries::RECORD_BYTES;
pub use self::reads::Read;
use self::refund_reads::RunningSums;
use self::tokens::TokenState;
use crate::context::NodeContext;
use crate::controller::Controller;
use crate::id_prefetch::IdPrefetch;
use crate::message::{SUMMARY_VERSION, SummaryQuery};
use crate::node_map::MapSummary;
use crate::output::{Action, ReplicaOutput, TransferSample};
use crate::raft_group::RaftGroup;
use crate::state_machine::StateMachine;

const WAITING_READS_MAX: usize = 16_384;

/// What a new leader holds until its first entry is applied.
const EARLY_OPERATIONS_MAX: usize = 1024;
const EARLY_MESSAGES_MAX: usize = 4096;

pub struct ShardPipeline {
    shard: ShardId,
    term: u64,
    /// Absent until the entries of earlier terms are applied.
    leader: Option<Box<Leader>>,
    early_input: EarlyInput,
    in_flight: VecDeque<EntryInFlight>,
    /// From building the last applied entry to applying it.
    commit_latency: Duration,
    /// Ledger requests that are not finished, with their times of arrival.
    open_requests: BTreeMap<RequestId, Duration>,
    tokens: TokenState,
    id_prefetch: IdPrefetch,
    running_sums: RunningSums,
    waiting_reads: Vec<(RequestId, Read)>,
    /// The latest of each node. They wait for the next entry.
    summary_queries: BTreeMap<NodeId, Arc<SummaryQuery>>,
    /// A read waits for the shard's time to advance.
    is_entry_requested: bool,
    /// The index of a proposed cluster map, and who asked for it.
    map_proposal: Option<(u64, Option<RequestId>)>,
    /// The committed map's version and the node's map, when they were last compared.
    compared_maps: Option<(u64, MapSummary)>,
    controller: Option<Controller>,
}

/// What arrived before the leader could serve.
#[derive(Default)]
struct EarlyInput {
    operations: Vec<(RequestId, LedgerOperation)>,
    messages: Vec<(ShardId, PairMessage)>,
}

/// What the pipeline may use of its replica during one call.
pub struct PipelineContext<'a> {
    pub node: &'a NodeContext,
    /// Only for proposals and the applied index.
    pub raft: &'a mut RaftGroup,
    pub machine: &'a mut StateMachine,
    pub output: &'a mut ReplicaOutput,
}

impl ShardPipeline {
    pub fn new(shard: ShardId, term: u64, context: &NodeContext) -> Self {
        Self {
            shard,
            term,
            leader: None,
            early_input: EarlyInput::default(),
            in_flight: VecDeque::new(),
            commit_latency: Duration::ZERO,
            open_requests: BTreeMap::new(),
            tokens: TokenState::default(),
            id_prefetch: IdPrefetch::default(),
            running_sums: RunningSums::default(),
            waiting_reads: Vec::new(),
            summary_queries: BTreeMap::new(),
            is_entry_requested: false,
            map_proposal: None,
            compared_maps: None,
            controller: (shard == CLUSTER_MAP_SHARD).then(|| Controller::new(&context.map)),
        }
    }

    pub fn get_term(&self) -> u64 {
        self.term
    }

    pub fn get_leader(&self) -> Option<&Leader> {
        self.leader.as_deref()
    }

    pub fn get_leader_mut(&mut self) -> Option<&mut Leader> {
        self.leader.as_deref_mut()
    }

    /// Requires that the entries of earlier terms are applied.
    pub fn start_serving(&mut self, context: &mut PipelineContext) {
        let NodeContext { options, now, map, node, .. } = context.node;
        let replica_count = map.get_assigned_shards(*node).count().max(1) as u32;
        let open_probes_max =
            options.leader.open_probes_max.max(options.open_probes_max / replica_count);
        let receives_summaries = map.cluster_version >= SUMMARY_VERSION;
        let options = LeaderOptions { open_probes_max, receives_summaries, ..options.leader };
        let leader = Leader::new(&context.machine.ledger, options, self.term, *now);
        if leader.uses_summaries() {
            context.output.push(Action::RequestSummaries { term: self.term });
        }
        assert!(self.leader.replace(Box::new(leader)).is_none(), "a term is prepared once");
    }

    /// Must follow [`Self::start_serving`].
    pub fn submit_early_input(&mut self, context: &mut PipelineContext) {
        let EarlyInput { operations, messages } = mem::take(&mut self.early_input);
        for (id, operation) in operations {
            self.submit_operation(id, Operation::Ledger(operation), context);
        }
        for (source, message) in messages {
            self.receive_pair_message(source, message, context);
        }
    }

    /// Ends the term, and returns the requests that have no last response yet.
    pub fn into_unfinished_requests(self) -> impl Iterator<Item = RequestId> {
        (self.open_requests.into_keys())
            .chain(self.early_input.operations.into_iter().map(|(id, _)| id))
            .chain(self.in_flight.into_iter().flat_map(|entry| entry.reads).map(|(id, _)| id))
            .chain(self.tokens.into_held_requests())
            .chain(self.waiting_reads.into_iter().map(|(id, _)| id))
            .chain(self.map_proposal.and_then(|(_, id)| id))
    }

    pub fn submit_operation(
        &mut self,
        id: RequestId,
        operation: Operation,
        context: &mut PipelineContext,
    ) {
        if let Err(error) = self.require_version(operation.get_required_version(), context) {
            return context.output.fail_request(id, error);
        }
        let now = context.node.get_time();
        let result = match operation {
            Operation::Ledger(operation) if self.leader.is_some() => {
                self.open_requests.insert(id, now);
                return self.submit_to_leader(id, operation, context);
            }
            Operation::Ledger(operation) => push_bounded(
                &mut self.early_input.operations,
                (id, operation),
                EARLY_OPERATIONS_MAX,
            ),
            Operation::GetClusterMap | Operation::UpdateClusterMap(_)
                if self.shard != CLUSTER_MAP_SHARD =>
            {
                let message =
                    format!("the cluster map is on shard {CLUSTER_MAP_SHARD}, not {}", self.shard);
                Err(RequestError::Invalid(message))
            }
            Operation::ConfirmRevocation { digest } => {
                self.tokens.add_confirmation(id, digest, now)
            }
            Operation::UpdateClusterMap(map) => self.queue_read(id, Read::MapUpdate(map)),
            Operation::GetClusterMap => self.queue_read(id, Read::ClusterMap),
            Operation::GetSettings => self.queue_read(id, Read::Settings),
            Operation::GetShardStatus => self.queue_read(id, Read::ShardStatus),
            Operation::History(_) => unreachable!("the read service takes it"),
        };
        if let Err(error) = result {
            context.output.fail_request(id, error);
        }
    }

    pub fn receive_pair_message(
        &mut self,
        source: ShardId,
        message: PairMessage,
        context: &mut PipelineContext,
    ) {
        if self.leader.is_some() {
            self.run_leader(context, |leader, ledger, output| {
                leader.receive(ledger, source, message, output);
            });
        } else if self.early_input.messages.len() < EARLY_MESSAGES_MAX {
            self.early_input.messages.push((source, message));
        }
    }

    pub fn get_arrived_end(&self, source: ShardId) -> Option<u64> {
        Some(self.leader.as_ref()?.get_arrived_end(source))
    }

    pub fn handle_peer_leader_change(&mut self, peer: ShardId, context: &mut PipelineContext) {
        self.run_leader(context, |leader, ledger, output| {
            leader.handle_peer_leader_change(ledger, peer, output);
        });
    }

    /// Submits the rows of payroll runs that are due.
    pub fn poll_payroll(&mut self, context: &mut PipelineContext) {
        let Some(leader) = &mut self.leader else { return };
        if let Some(map) = &context.machine.map {
            leader.payroll_scheduler.set_tokens(map);
        }
        for (id, operation) in leader.payroll_scheduler.take_requests(&context.machine.ledger) {
            self.submit_to_leader(id, operation, context);
        }
    }

    /// Makes the next round build an entry.
    pub fn request_entry(&mut self) {
        self.is_entry_requested = true;
    }

    fn queue_read(&mut self, id: RequestId, read: Read) -> Result<(), RequestError> {
        push_bounded(&mut self.waiting_reads, (id, read), WAITING_READS_MAX)
    }

    /// Calls `step` if the leader serves, and acts on its output.
    fn run_leader(
        &mut self,
        context: &mut PipelineContext,
        step: impl FnOnce(&mut Leader, &Ledger, &mut Output),
    ) {
        let Some(leader) = &mut self.leader else { return };
        let mut output = Output::default();
        step(leader, &context.machine.ledger, &mut output);
        leader.payroll_scheduler.take_responses(&context.machine.ledger, &mut output.responses);
        for (id, response) in output.responses {
            let arrival = match response.is_last() {
                true => self.open_requests.remove(&id),
                false => self.open_requests.get(&id).copied(),
            };
            if let (Response::Transfers(updates), Some(arrival)) = (&response, arrival) {
                let sample = TransferSample::new(updates, context.node.get_time() - arrival);
                context.output.push(Action::RecordTransfers(sample));
            }
            context.output.respond(id, response);
        }
        if !output.messages.is_empty() {
            let (term, messages) = (self.term, output.messages);
            context.output.push(Action::SendPairMessages { term, messages });
        }
        for read in output.refund_reads {
            self.running_sums.start_read(read, context);
        }
        for read in output.stream_reads {
            reads::start_stream_read(read, context);
        }
    }
}

fn push_bounded<T>(queue: &mut Vec<T>, item: T, length_max: usize) -> Result<(), RequestError> {
    if queue.len() >= length_max {
        return Err(RequestError::Overloaded);
    }
    queue.push(item);
    Ok(())
}
