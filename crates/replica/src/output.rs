//! What a replica asks its node to do.

use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{PairMessage, RequestId};
use bursa_protocol::{
    ClusterMap, NodeCounters, NodeId, RequestError, Response, RetainedId, ShardId, TransferResult,
    TransferUpdates,
};
use bursa_storage::StorageError;

use crate::history_maintainer::{HistoryRead, read_local_first};
use crate::message::{LeaderHint, ShardMessage, SummaryReply};
use crate::node_map::MapSource;
use crate::raft_types::IncarnationDigest;
use crate::raft_types::LogPosition;
use crate::reads::{ReadAnswer, ReadJob};
use crate::shard_outcome::ShardOutcome;
use crate::wal_writer::WalWriter;
use crate::{JobClass, Lane};

/// The node takes it after each call to the replica, and runs the actions in order.
#[derive(Default)]
pub struct ReplicaOutput {
    pub wal: WalWriter,
    pub actions: Vec<Action>,
}

pub enum Action {
    Send {
        peer: NodeId,
        message: ShardMessage,
    },
    SendOnLane {
        peer: NodeId,
        lane: Lane,
        message: ShardMessage,
    },
    /// Leaves with the next packet to `peer`, or with the next pair messages.
    SendDeferred {
        peer: NodeId,
        message: ShardMessage,
    },
    /// `term` is zero unless the replica leads.
    SendPairMessages {
        term: u64,
        /// Each with its destination.
        messages: Vec<(ShardId, PairMessage)>,
    },
    /// The leader of `term` needs a summary of every peer, from after this instant.
    RequestSummaries {
        term: u64,
    },
    SendSummary {
        node: NodeId,
        reply: Box<SummaryReply>,
    },
    /// Tells the replica of `source` on `node` how far its receipts have arrived.
    ReportArrival {
        node: NodeId,
        source: ShardId,
        arrived_end: u64,
    },
    Respond {
        id: RequestId,
        response: Response,
    },
    AnswerRead(ReadAnswer),
    /// Runs together with the reads of other shards.
    RunRead(ReadJob),
    Run {
        class: JobClass,
        work: Box<dyn FnOnce() -> ShardOutcome + Send>,
    },
    AdoptMap(Arc<ClusterMap>, MapSource),
    /// Gives every replica of the node `ShardInput::Abandon`.
    AbandonReplicas,
    /// The replica has written an entry that it sends once the WAL has synced it.
    RecordProposal,
    /// Precedes the answers of a leader's entry, so that a killed process forgets no confirmed commit.
    StoreCommit(LogPosition),
    LearnLeader(LeaderHint),
    /// A message has shown that the shard reached this term.
    RecordTerm(u64),
    /// Tells every node.
    AnnounceLeader(LeaderHint),
    /// Tells `node`, without a relay.
    Invite {
        node: NodeId,
        hint: LeaderHint,
    },
    Count(fn(&mut NodeCounters)),
    AddCount(fn(&mut NodeCounters) -> &mut u64, u64),
    RecordCommit {
        latency: Duration,
    },
    /// A leader has stepped down, since it applied nothing.
    RecordStall,
    /// The retained history is durable.
    RecordRetention(RetainedId),
    RecordCheckedIncarnations(Vec<IncarnationDigest>),
    RecordTransfers(TransferSample),
}

/// The metrics of one response to a transfer request.
pub struct TransferSample {
    pub latency: Duration,
    pub saved_count: u64,
    pub credited_count: u64,
    pub refused_count: u64,
}

impl ReplicaOutput {
    pub fn new(shard: ShardId) -> Self {
        Self { wal: WalWriter::new(shard), actions: Vec::new() }
    }

    pub fn push(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn send(&mut self, peer: NodeId, message: ShardMessage) {
        self.push(Action::Send { peer, message });
    }

    pub fn respond(&mut self, id: RequestId, response: Response) {
        self.push(Action::Respond { id, response });
    }

    pub fn fail_request(&mut self, id: RequestId, error: RequestError) {
        self.respond(id, Response::Failed(error));
    }

    pub fn run_job<Outcome: Into<ShardOutcome>>(
        &mut self,
        class: JobClass,
        work: impl FnOnce() -> Outcome + Send + 'static,
    ) {
        self.push(Action::Run { class, work: Box::new(|| work().into()) });
    }

    /// Runs `read` as a job of `class`, and again with the archive if it needs that.
    pub fn run_history_job<T: 'static, Outcome: Into<ShardOutcome>>(
        &mut self,
        class: JobClass,
        read: HistoryRead<T>,
        to_outcome: impl FnOnce(Result<T, StorageError>) -> Outcome + Send + 'static,
    ) {
        self.run_job(class, move || {
            read_local_first(read, |result| to_outcome(result).into())
                .unwrap_or_else(ShardOutcome::ArchiveNeeded)
        });
    }

    pub fn count(&mut self, update: fn(&mut NodeCounters)) {
        self.push(Action::Count(update));
    }

    pub fn add_count(&mut self, get_counter: fn(&mut NodeCounters) -> &mut u64, amount: u64) {
        self.push(Action::AddCount(get_counter, amount));
    }
}

impl TransferSample {
    pub fn new(updates: &TransferUpdates, latency: Duration) -> Self {
        let (mut saved_count, mut credited_count, mut refused_count) = (0, 0, 0);
        for (_, result) in &updates.results {
            saved_count += u64::from(matches!(result, TransferResult::Saved { .. }));
            credited_count += u64::from(matches!(result, TransferResult::Credited { .. }));
            refused_count += u64::from(matches!(result, TransferResult::RetryLater { .. }));
        }
        Self {
            latency,
            saved_count: saved_count + credited_count,
            credited_count: credited_count + updates.credited.len() as u64,
            refused_count,
        }
    }
}
