//! The boundary between a node and its driver.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{ClusterMap, NodeId, Request, Response, RetainedId, ShardId};
use bursa_storage::{StorageError, Wal, WalRecord};

use crate::executor::ShardExecutor;
use crate::reads::ReadJobGroup;
use crate::shard_outcome::ShardOutcome;
use crate::wal_scrubber::WalScrubOutcome;
use crate::{JobClass, Lane, Packet};

#[derive(Debug)]
pub enum Input {
    /// `peer` comes from the authenticated connection.
    Packet {
        peer: NodeId,
        packet: Packet,
    },
    /// Another part of a packet has arrived from `peer`, and the rest is outstanding. A part is too
    /// large for a path that carries only small packets.
    PartialPacket {
        peer: NodeId,
        lane: Lane,
    },
    /// The peer closed or refused its control connection, which starts elections at once.
    PeerDown(NodeId),
    /// An authorized request. `id` is unique within the process.
    Request {
        id: RequestId,
        request: Request,
    },
    /// How long a request of transfers has waited before it reached the node.
    QueueDelay(Duration),
    /// Nobody waits for this request any more. If it is a queued read, it fails soon.
    AbandonedRequest(RequestId),
    Completion(Completion),
    /// The shares of recent time in which the thread that calls the node had work, had a CPU, and
    /// waited in the kernel's run queue.
    Load {
        busy_permille: u32,
        cpu_permille: u32,
        run_queue_permille: u32,
    },
}

/// Effects carry no ordering duties: the node emits one only once what it reveals is durable.
#[derive(Debug)]
pub enum Effect {
    /// Best effort. The packet may be lost, duplicated or reordered.
    Send {
        peer: NodeId,
        lane: Lane,
        packet: Packet,
    },
    /// A request gets responses until one `is_last()`.
    Respond {
        id: RequestId,
        response: Response,
    },
    Run(Job),
    MapChanged(Arc<ClusterMap>),
}

/// Blocking work. Jobs may run in any order, and each result must be fed back to the node.
pub struct Job {
    class: JobClass,
    work: Box<dyn FnOnce() -> Outcome + Send>,
}

impl Job {
    pub(crate) fn new(class: JobClass, work: impl FnOnce() -> Outcome + Send + 'static) -> Self {
        Self { class, work: Box::new(work) }
    }

    pub fn get_class(&self) -> JobClass {
        self.class
    }

    pub fn run(self) -> Completion {
        Completion(Box::new((self.work)()))
    }
}

/// The result of a [`Job`].
pub struct Completion(pub(crate) Box<Outcome>);

impl Completion {
    /// Returns the job of the same class that the node would start on this completion. A driver that runs
    /// it at once saves two hand-offs between threads, and must feed the completions back in order.
    pub fn take_next_job(&mut self) -> Option<Job> {
        match &mut *self.0 {
            Outcome::WalSynced { second_step } => second_step.take(),
            _ => None,
        }
    }
}

pub(crate) enum Outcome {
    WalSynced {
        /// Absent if the driver has taken it.
        second_step: Option<Job>,
    },
    /// On failure, `result` returns the records for a retry.
    WalWritten {
        wal: Box<Wal>,
        result: Result<(), (StorageError, Vec<WalRecord>)>,
    },
    ReadJobsDone(ReadJobGroup),
    WalScrubbed(WalScrubOutcome),
    NodeFileWritten(Result<(), StorageError>),
    MapFileWritten(Result<(), StorageError>),
    StepDone {
        shard: ShardId,
        executor: Box<ShardExecutor>,
    },
    Answer {
        request: RequestId,
        response: Response,
    },
    RetainedHistoryDeleted {
        request: RequestId,
        id: RetainedId,
    },
    RetainedHistoriesCopied {
        id: uuid::Uuid,
        progress: bursa_protocol::BackupProgress,
    },
    ArchiveProbed(ArchiveProbeOutcome),
    ArchiveQueried {
        peer: bursa_protocol::NodeId,
        reply: Option<crate::message::ArchiveMessage>,
    },
    FreeSpaceMeasured(std::io::Result<u64>),
    Shard {
        shard: ShardId,
        outcome: ShardOutcome,
    },
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Job").field("class", &self.class).finish_non_exhaustive()
    }
}

impl fmt::Debug for Completion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Completion").finish_non_exhaustive()
    }
}

pub struct ArchiveProbeOutcome {
    /// Has the nonce of the shared probe, if one was written.
    pub result: Result<Option<u128>, StorageError>,
    /// The store's records that the map lacks.
    pub later_moves: Vec<bursa_protocol::ArchiveMove>,
}
