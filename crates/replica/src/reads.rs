//! Linearizable reads that commit no log entry. See journal/read-index.md.
//!
//! The node's [`ReadScheduler`] gathers reads into rounds. Each replica's [`ReadQueue`] holds its
//! part of a round until a quorum has confirmed the term and the read index is applied. The
//! [`ReadEvaluator`] then answers from memory, or plans a [`ReadJob`], which the scheduler runs
//! together with those of other shards.

mod evaluator;
mod jobs;
mod queue;
mod scheduler;
mod statements;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bursa_ledger::RequestId;
use bursa_protocol::{Caller, Operation, Response};

pub use self::evaluator::{Evaluation, ReadEvaluator, Wait};
pub use self::jobs::{JobAnswer, ReadJob, ReadJobGroup, ReadJobResult};
pub use self::queue::{Confirmation, ReadQueue};
pub use self::scheduler::ReadScheduler;

/// One read of a request.
pub struct PendingRead {
    request: Arc<ReadRequest>,
    /// In the batch.
    index: u32,
    caller_index: usize,
    operation: Operation,
}

/// What the reads of one request share.
struct ReadRequest {
    id: RequestId,
    /// Empty for a node's own request.
    callers: Vec<Caller>,
    /// Any replica answers a batch. A single read is for the leader, which clients find by it.
    is_batch: bool,
    /// Jobs on other threads read it.
    is_abandoned: AtomicBool,
}

pub struct ReadAnswer {
    request: RequestId,
    index: u32,
    response: Response,
}

impl PendingRead {
    pub fn get_caller(&self) -> Option<&Caller> {
        self.request.callers.get(self.caller_index)
    }

    pub fn needs_leader(&self) -> bool {
        !self.request.is_batch
    }

    pub fn is_abandoned(&self) -> bool {
        self.request.is_abandoned.load(Ordering::Relaxed)
    }

    pub fn into_answer(self, response: Response) -> ReadAnswer {
        ReadAnswer { request: self.request.id, index: self.index, response }
    }
}
