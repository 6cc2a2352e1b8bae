//! Holds a shard's executor, or stands in for it while a job runs one of its steps.
//!
//! A job owns the executor and a copy of the node's context, so it shares no mutable state with the
//! node. The executor's inputs wait here meanwhile, and keep their order.
//!
//! The slot also remembers when its executor next has work, so that a poll of the node costs nothing
//! for the replicas that have had no input.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::Leader;
use bursa_protocol::ShardId;

use crate::context::NodeContext;
use crate::executor::{ExecutorSummary, ShardExecutor};
use crate::idle_ticks::IdleTicks;
use crate::io::Outcome;
use crate::message::LeaderHint;
use crate::shard_input::ShardInput;
use crate::{Job, JobClass};

pub struct ExecutorSlot {
    state: State,
    pub last_proposal: Duration,
    idle_ticks: IdleTicks,
    /// Something that the executor depends on has changed since its last poll.
    is_poll_requested: bool,
    /// Absent if the executor may have changed since it was computed.
    schedule: Option<Schedule>,
}

/// What an executor does without further input.
#[derive(Clone, Copy, Default)]
pub struct Schedule {
    pub poll_time: Option<Duration>,
    /// The earliest time of a leader's next entry.
    pub entry_time: Option<Duration>,
    /// That entry does not wait for a round.
    pub is_entry_full: bool,
    pub is_entry_large: bool,
    pub is_probing_without_load: bool,
    is_waiting_for_wal: bool,
    is_waiting_for_limits: bool,
}

enum State {
    Idle(Box<ShardExecutor>),
    Running { summary: Box<ExecutorSummary>, inputs: Vec<ShardInput> },
}

impl ExecutorSlot {
    pub fn new(executor: ShardExecutor) -> Self {
        Self {
            state: State::Idle(Box::new(executor)),
            last_proposal: Duration::ZERO,
            idle_ticks: IdleTicks::default(),
            is_poll_requested: true,
            schedule: None,
        }
    }

    /// Returns `None` while a job has the executor.
    pub fn get_executor(&self) -> Option<&ShardExecutor> {
        match &self.state {
            State::Idle(executor) => Some(executor),
            State::Running { .. } => None,
        }
    }

    pub fn get_executor_mut(&mut self) -> Option<&mut ShardExecutor> {
        self.schedule = None;
        match &mut self.state {
            State::Idle(executor) => Some(executor),
            State::Running { .. } => None,
        }
    }

    pub fn request_poll(&mut self) {
        self.is_poll_requested = true;
    }

    pub fn observe_wal_progress(&mut self) {
        self.is_poll_requested |= self.schedule.is_none_or(|it| it.is_waiting_for_wal);
    }

    /// Returns the executor if the caller must poll it.
    pub fn begin_poll(&mut self, context: &NodeContext) -> Option<&mut ShardExecutor> {
        let is_due = |schedule: Schedule| {
            schedule.is_waiting_for_limits
                || schedule.poll_time.is_some_and(|time| time <= context.get_time())
        };
        let has_work =
            mem::take(&mut self.is_poll_requested) || is_due(self.update_schedule(context));
        if has_work { self.get_executor_mut() } else { None }
    }

    pub fn update_schedule(&mut self, context: &NodeContext) -> Schedule {
        *self.schedule.insert(self.get_schedule(context))
    }

    pub fn get_schedule(&self, context: &NodeContext) -> Schedule {
        self.schedule.unwrap_or_else(|| {
            self.get_executor().map_or_else(Schedule::default, |it| compute_schedule(it, context))
        })
    }

    /// Returns the executor, unless `input` was queued for it.
    pub fn handle(
        &mut self,
        input: ShardInput,
        context: &NodeContext,
    ) -> Option<&mut ShardExecutor> {
        // The most frequent inputs only add to the next entry.
        let is_request = input.is_ledger_request();
        self.is_poll_requested |= !is_request && !matches!(input, ShardInput::PairMessage { .. });
        self.idle_ticks.observe_input(&input);
        self.schedule = None;
        match &mut self.state {
            State::Idle(executor) => {
                executor.handle(input, context);
                let pipeline = executor.replica.pipeline.as_ref();
                self.is_poll_requested |=
                    is_request && !pipeline.is_some_and(|it| it.has_submitted_all_requests());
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
        self.schedule = None;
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
        (self.is_poll_requested, self.schedule) = (true, None);
        match mem::replace(&mut self.state, State::Idle(executor)) {
            State::Running { inputs, .. } => inputs,
            State::Idle(_) => panic!("a step completed that was not started"),
        }
    }

    /// While a job runs, this and the following methods describe the executor before the job.
    pub fn get_summary(&self, context: &NodeContext) -> ExecutorSummary {
        match &self.state {
            State::Idle(executor) => executor.summarize(true, context),
            State::Running { summary, .. } => ExecutorSummary::clone(summary),
        }
    }

    /// Returns whether the replica does without the tick `tick_number`. See [`IdleTicks`].
    pub fn try_skip_tick(&mut self, tick_number: u64, context: &NodeContext) -> bool {
        let State::Idle(executor) = &mut self.state else { return false };
        if !IdleTicks::is_tick_optional(tick_number) {
            return false;
        }
        if self.idle_ticks.is_settled() {
            return true;
        }
        let has_progressed = self.idle_ticks.record_progress(&executor.replica, context);
        if has_progressed {
            executor.record_progress(context);
        }
        has_progressed
    }

    /// Returns the summary for a tick that the replica is about to get.
    pub fn prepare_tick(&mut self, context: &NodeContext) -> ExecutorSummary {
        let State::Idle(executor) = &self.state else {
            self.idle_ticks = IdleTicks::default();
            return self.get_summary(context);
        };
        let summary = executor.summarize(false, context);
        self.idle_ticks.record_tick(&executor.replica, &summary, context);
        summary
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

fn compute_schedule(executor: &ShardExecutor, context: &NodeContext) -> Schedule {
    let replica = &executor.replica;
    let entry_time = replica.get_next_entry_time(context);
    Schedule {
        poll_time: executor.get_deadline(context),
        entry_time,
        is_entry_full: entry_time.is_some() && replica.has_full_entry(),
        is_entry_large: context.is_large_step(replica.estimate_next_entry_bytes()),
        is_probing_without_load: replica.get_leader().is_some_and(Leader::is_probing_without_load),
        is_waiting_for_wal: replica.output.wal.has_pending_records(),
        is_waiting_for_limits: replica.is_waiting_for_limits(),
    }
}
