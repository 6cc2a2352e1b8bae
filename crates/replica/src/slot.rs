//! Holds a shard's executor, or stands in for it while a job runs one of its steps.
//!
//! A job owns the executor and a copy of the node's context, so it shares no mutable state with the
//! node. The executor's inputs wait here meanwhile, and keep their order.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::ShardId;

use crate::context::NodeContext;
use crate::executor::{ExecutorSummary, ShardExecutor};
use crate::io::Outcome;
use crate::message::LeaderHint;
use crate::shard_input::ShardInput;
use crate::{Job, JobClass};

pub struct ExecutorSlot {
    state: State,
    pub last_proposal: Duration,
}

enum State {
    Idle(Box<ShardExecutor>),
    Running { summary: Box<ExecutorSummary>, inputs: Vec<ShardInput> },
}

impl ExecutorSlot {
    pub fn new(executor: ShardExecutor) -> Self {
        Self { state: State::Idle(Box::new(executor)), last_proposal: Duration::ZERO }
    }

    /// Returns `None` while a job has the executor.
    pub fn get_executor(&self) -> Option<&ShardExecutor> {
        match &self.state {
            State::Idle(executor) => Some(executor),
            State::Running { .. } => None,
        }
    }

    pub fn get_executor_mut(&mut self) -> Option<&mut ShardExecutor> {
        match &mut self.state {
            State::Idle(executor) => Some(executor),
            State::Running { .. } => None,
        }
    }

    /// Returns the executor, unless `input` was queued for it.
    pub fn handle(
        &mut self,
        input: ShardInput,
        context: &NodeContext,
    ) -> Option<&mut ShardExecutor> {
        match &mut self.state {
            State::Idle(executor) => {
                executor.handle(input, context);
                Some(executor)
            }
            State::Running { inputs, .. } => {
                inputs.push(input);
                None
            }
        }
    }

    /// The caller must have taken the executor's output, which the summary relies on.
    pub fn start_job(
        &mut self,
        shard: ShardId,
        context: Arc<NodeContext>,
        step: fn(&mut ShardExecutor, &NodeContext),
    ) -> Job {
        let summary = Box::new(self.get_summary(&context));
        let running = State::Running { summary, inputs: Vec::new() };
        let State::Idle(mut executor) = mem::replace(&mut self.state, running) else {
            panic!("shard {shard} already has a running step");
        };
        Job::new(JobClass::Shard, move || {
            step(&mut executor, &context);
            Outcome::StepDone { shard, executor }
        })
    }

    /// Returns the inputs that were queued. The caller must take the executor's output first.
    pub fn complete_job(&mut self, executor: Box<ShardExecutor>) -> Vec<ShardInput> {
        match mem::replace(&mut self.state, State::Idle(executor)) {
            State::Running { inputs, .. } => inputs,
            State::Idle(_) => panic!("a step completed that was not started"),
        }
    }

    /// While a job runs, this and the following methods describe the executor before the job.
    pub fn get_summary(&self, context: &NodeContext) -> ExecutorSummary {
        match &self.state {
            State::Idle(executor) => executor.summarize(context),
            State::Running { summary, .. } => ExecutorSummary::clone(summary),
        }
    }

    pub fn is_leading(&self) -> bool {
        match &self.state {
            State::Idle(executor) => executor.replica.is_leading(),
            State::Running { summary, .. } => summary.report.is_some(),
        }
    }

    pub fn get_followed_leader(&self) -> Option<LeaderHint> {
        match &self.state {
            State::Idle(executor) => executor.replica.get_followed_leader(),
            State::Running { summary, .. } => {
                Some(LeaderHint { node: summary.status.leader?, term: summary.status.term })
            }
        }
    }

    pub fn is_ready(&self) -> bool {
        match &self.state {
            State::Idle(executor) => executor.replica.is_ready(),
            State::Running { summary, .. } => summary.is_ready,
        }
    }

    pub fn get_needed_wal_position(&self) -> u64 {
        match &self.state {
            State::Idle(executor) => executor.replica.get_needed_wal_position(),
            State::Running { summary, .. } => summary.needed_wal_position,
        }
    }
}
