//! Serves a replica's reads: runs the rounds of its [`ReadQueue`], takes part in those of the other
//! members, and answers what is confirmed.

use std::mem;
use std::time::Duration;

use bursa_protocol::{RequestError, Response};
use bursa_storage::StorageError;

use crate::JobClass;
use crate::clocks::get_shard_time;
use crate::context::NodeContext;
use crate::local_replica::LocalReplica;
use crate::message::{ReadIndexKind, ReadIndexMessage, ReadRoundId, ShardMessage};
use crate::output::Action;
use crate::raft_types::{LogPosition, ReplicaId, get_node};
use crate::reads::{
    Confirmation, Evaluation, JobAnswer, PendingRead, ReadEvaluator, ReadJob, ReadJobResult,
    ReadQueue, Wait,
};
use crate::shard_outcome::ShardOutcome;

/// A follower that holds a read for this long redirects its reads to the leader, and all that arrive
/// during the backoff.
const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(100);
const FOLLOWER_BACKOFF: Duration = Duration::from_millis(300);

/// A round that takes this long is logged.
const SLOW_ROUND_DURATION: Duration = Duration::from_millis(30);

/// Bounds the time of one poll, after a stall has released many rounds at once.
const READS_PER_POLL: usize = 1024;

/// A gateway or a client has one feed wait per shard, however many readers it serves.
const WAITING_READS_MAX: usize = 8192;

/// The longest wait for an entry or a credit.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct ReadService {
    queue: ReadQueue,
    /// Confirmed reads that the leader holds, and the applied index when they were last visited.
    waiting_reads: Vec<WaitingRead>,
    visited_index: u64,
    backoff_end: Duration,
    deadline: Option<Duration>,
    /// What the oldest round lacked after the last poll. Only for the log.
    wait_cause: &'static str,
}

struct WaitingRead {
    read: PendingRead,
    wait: Wait,
    deadline: Duration,
}

/// What the replica's other parts have to say of it.
#[derive(Clone, Copy)]
pub struct Standing {
    /// It leads, has applied the earlier terms, and has compared its shard with the peers.
    pub is_serving_leader: bool,
    /// It follows a leader that is known to hold its commits.
    pub is_leader_confirmed: bool,
}

impl ReadService {
    pub fn new(nonce: u64) -> Self {
        Self {
            queue: ReadQueue::new(nonce),
            waiting_reads: Vec::new(),
            visited_index: 0,
            backoff_end: Duration::ZERO,
            deadline: None,
            wait_cause: "",
        }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.waiting_reads.is_empty()
    }

    /// Returns when a poll next has work without further input.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline.filter(|_| !self.is_idle())
    }

    pub fn start_round(
        &mut self,
        replica: &mut LocalReplica,
        mut reads: Vec<PendingRead>,
        standing: Standing,
        context: &NodeContext,
    ) {
        self.redirect_unservable_reads(replica, context);
        if !replica.is_leading() {
            let can_serve = self.can_serve_as_follower(replica, context);
            let refused = reads.extract_if(.., |read| !can_serve || read.needs_leader());
            redirect_reads(refused.collect(), replica, context);
        }
        if self.queue.is_full() {
            return fail_reads(reads, &RequestError::Overloaded, replica);
        }
        if !reads.is_empty() {
            self.queue.start_round(reads, context.get_time());
            self.send_queries(replica, standing, context);
        }
    }

    fn can_serve_as_follower(&self, replica: &LocalReplica, context: &NodeContext) -> bool {
        replica.consensus.state.is_complete()
            && replica.consensus.get_leader_node().is_some()
            && replica.machine.is_some()
            && !replica.is_catching_up()
            && context.get_time() >= self.backoff_end
    }

    /// Redirects all reads. For a replica that is about to be replaced.
    pub fn redirect_all_reads(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let mut reads = self.queue.take_reads_if(|_| true);
        reads.extend(self.waiting_reads.drain(..).map(|waiting| waiting.read));
        redirect_reads(reads, replica, context);
    }

    fn redirect_unservable_reads(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let (raft, now) = (&replica.consensus.raft, context.get_time());
        let is_new_owner = self.queue.set_owner(raft.get_id(), raft.get_term());
        if !is_new_owner && replica.is_leading() {
            return;
        }
        if self.queue.get_first_arrival().is_some_and(|time| now >= time + FOLLOWER_TIMEOUT) {
            self.backoff_end = now + FOLLOWER_BACKOFF;
        }
        // A leader that has stepped down within its term knows no leader, and so cannot serve.
        if is_new_owner || !self.can_serve_as_follower(replica, context) {
            self.redirect_all_reads(replica, context);
        }
    }

    fn send_queries(
        &mut self,
        replica: &mut LocalReplica,
        standing: Standing,
        context: &NodeContext,
    ) {
        let is_leading = replica.is_leading();
        if is_leading && !standing.is_serving_leader {
            return;
        }
        let Some(round) = self.queue.take_query(context.get_time()) else { return };
        let raft = &replica.consensus.raft;
        let (id, leader, membership) = (raft.get_id(), raft.get_leader(), raft.get_membership());
        if is_leading {
            self.queue.record_read_index(round.number, raft.get_commit_index());
        }
        // With up to three voters, the leader's reply completes a follower's quorum.
        let is_leader_enough = membership.is_quorum(|it| it == id || Some(it) == leader);
        let is_asked = |&member: &ReplicaId| {
            member != id
                && (Some(member) == leader || !is_leader_enough && membership.is_voter(member))
        };
        for member in Vec::from_iter(membership.get_members().filter(is_asked)) {
            send_message(replica, member, round, ReadIndexKind::Query);
        }
    }

    /// `message` must have passed the checks of its epoch and its incarnations.
    pub fn receive_message(
        &mut self,
        replica: &mut LocalReplica,
        message: &ReadIndexMessage,
        standing: Standing,
    ) {
        let &ReadIndexMessage { from, term, round, kind, .. } = message;
        let raft = &replica.consensus.raft;
        if term != raft.get_term() || !(standing.is_serving_leader || standing.is_leader_confirmed)
        {
            return;
        }
        match kind {
            ReadIndexKind::Query => {
                let commit_index = standing.is_serving_leader.then(|| raft.get_commit_index());
                send_message(replica, from, round, ReadIndexKind::Reply { commit_index });
            }
            ReadIndexKind::Reply { commit_index } if self.queue.is_open(term, round) => {
                let (incarnation, round_number) = (message.incarnations.get(from), round.number);
                self.queue.record_confirmation(Confirmation {
                    member: from,
                    incarnation,
                    round_number,
                });
                if let Some(commit_index) = commit_index {
                    self.queue.record_read_index(round_number, commit_index);
                }
            }
            ReadIndexKind::Reply { .. } => {}
        }
    }

    /// A follower would otherwise learn of these commits only from the next entry or heartbeat. Each
    /// is of the current term, and its entry may have arrived after the reply.
    pub fn commit_read_indexes(&self, replica: &mut LocalReplica) {
        let raft = &mut replica.consensus.raft;
        let term = self.queue.get_term();
        if raft.get_term() == term {
            let indexes = self.queue.get_read_indexes();
            indexes.for_each(|index| raft.commit_entry(LogPosition { term, index }));
        }
    }

    /// Must follow the application of entries.
    pub fn poll(&mut self, replica: &mut LocalReplica, standing: Standing, context: &NodeContext) {
        self.redirect_unservable_reads(replica, context);
        self.send_queries(replica, standing, context);
        self.visit_waiting_reads(replica, context);
        let (consensus, mut reads) = (&replica.consensus, Vec::new());
        let has_confirmed_round = |queue: &ReadQueue| {
            let (index, membership) =
                (consensus.raft.get_applied_index(), consensus.raft.get_membership());
            queue.has_confirmed_round(index, membership, &consensus.incarnations)
        };
        while reads.len() < READS_PER_POLL && has_confirmed_round(&self.queue) {
            let duration = context.get_time() - self.queue.get_first_arrival().unwrap_or_default();
            let mut round = self.queue.pop_round();
            if duration >= SLOW_ROUND_DURATION {
                tracing::debug!(
                    shard = replica.shard,
                    is_leader = replica.is_leading(),
                    read_count = round.len(),
                    duration_ms = duration.as_millis(),
                    cause = self.wait_cause,
                    "a round of reads was slow"
                );
            }
            reads.append(&mut round);
        }
        self.wait_cause = match self.queue.get_first_read_index() {
            None => "leader",
            Some(index) if index > consensus.raft.get_last_position().index => "entry",
            Some(index) if index > consensus.raft.get_applied_index() => "apply",
            Some(_) => "quorum",
        };
        let can_query = standing.is_serving_leader || !replica.is_leading();
        self.deadline = match has_confirmed_round(&self.queue) {
            true => Some(Duration::ZERO),
            false => self.queue.get_next_query().filter(|_| can_query),
        };
        self.evaluate_reads(replica, context, reads, |evaluator, read| {
            let evaluation = evaluator.evaluate_read(&read, true);
            (read, evaluation, None)
        });
    }

    /// Drops the reads that are abandoned, or that no confirmation could authorize.
    pub fn tick(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let mut abandoned = self.queue.take_reads_if(PendingRead::is_abandoned);
        let waiting_reads = self.waiting_reads.extract_if(.., |it| it.read.is_abandoned());
        abandoned.extend(waiting_reads.map(|waiting| waiting.read));
        fail_reads(abandoned, &RequestError::Overloaded, replica);
        if let Some(machine) = replica.machine.as_ref().filter(|_| replica.get_leader().is_some()) {
            let is_overdue = |time| context.get_time() >= time + FOLLOWER_TIMEOUT;
            let is_unauthorized = |read: &PendingRead| {
                let token = read.get_caller().map(|it| context.authenticate_caller(machine, it));
                matches!(token, Some(Err(RequestError::Unauthorized)))
            };
            if self.queue.get_first_arrival().is_some_and(is_overdue) {
                let reads = self.queue.take_reads_if(is_unauthorized);
                fail_reads(reads, &RequestError::Unauthorized, replica);
            }
        }
        // So that the next poll finds the waits that have timed out.
        self.visited_index = 0;
    }

    fn visit_waiting_reads(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let (index, now) = (replica.get_applied_index(), context.get_time());
        if mem::replace(&mut self.visited_index, index) == index {
            return;
        }
        let reads = mem::take(&mut self.waiting_reads);
        self.evaluate_reads(replica, context, reads, |evaluator, waiting| {
            let WaitingRead { read, wait, deadline } = waiting;
            let evaluation = match wait {
                Wait::Credit { events, .. } => evaluator.complete_lookup(&read, events),
                wait if now < deadline && !evaluator.has_wait_ended(&wait) => {
                    Evaluation::Wait(wait)
                }
                _ => evaluator.evaluate_read(&read, false),
            };
            (read, evaluation, Some(deadline))
        });
    }

    /// Takes a job that has not answered its read. Read errors go to the maintainer.
    pub fn complete_job(
        &mut self,
        replica: &mut LocalReplica,
        ReadJobResult { job, result, has_used_archive }: ReadJobResult,
        context: &NodeContext,
    ) {
        // Within a term, the state has only advanced since the read was confirmed.
        let is_same_history = replica.consensus.state.is_active()
            && replica.machine.is_some()
            && !replica.is_ledger_spilled()
            && replica.consensus.raft.get_term() == job.term;
        match result {
            Ok(JobAnswer::Complete(response)) => answer_read(job.read, response, replica),
            Ok(JobAnswer::Events(events)) if is_same_history => self.evaluate_reads(
                replica,
                context,
                vec![(job.read, events)],
                |evaluator, (read, events)| {
                    let evaluation = evaluator.complete_lookup(&read, events);
                    (read, evaluation, None)
                },
            ),
            Ok(JobAnswer::Events(_)) => redirect_reads(vec![job.read], replica, context),
            Err(error) => {
                if matches!(error, StorageError::Archived)
                    && !has_used_archive
                    && let Some(archive) = context.archive.clone()
                    && let Some(permit) = context.limits.archive_reads.try_acquire()
                {
                    return replica.output.run_job(JobClass::Archive, move || {
                        let _permit = permit;
                        ShardOutcome::Read(Box::new(job.run(Some(archive))))
                    });
                }
                replica.record_read_error(&error, context);
                let error = match replica.maintainer.classify_read_error(&error, context) {
                    // The leader's copy may be intact.
                    RequestError::HistoryUnavailable(_) if !replica.is_leading() => {
                        replica.consensus.get_not_leader_error(context)
                    }
                    error => error,
                };
                answer_read(job.read, Response::Failed(error), replica);
            }
        }
    }

    /// Acts on the evaluation of each of `items`, which has a deadline if its read is waiting.
    fn evaluate_reads<Item>(
        &mut self,
        replica: &mut LocalReplica,
        context: &NodeContext,
        items: Vec<Item>,
        mut evaluate: impl FnMut(
            &mut ReadEvaluator,
            Item,
        ) -> (PendingRead, Evaluation, Option<Duration>),
    ) {
        if items.is_empty() {
            return;
        }
        let LocalReplica { shard, consensus, machine, pipeline, output, .. } = &mut *replica;
        let machine = machine.as_ref().expect("a replica that serves reads has state");
        let leader = pipeline.as_ref().and_then(|pipeline| pipeline.get_leader());
        let mut evaluator = ReadEvaluator::new(*shard, machine, leader, context);
        let (now, term, mut needs_entry) = (context.get_time(), consensus.raft.get_term(), false);
        for item in items {
            let (read, evaluation, deadline) = evaluate(&mut evaluator, item);
            let error = match evaluation {
                Evaluation::Answer(response) => {
                    output.push(Action::AnswerRead(read.into_answer(response)));
                    continue;
                }
                Evaluation::Job(plan) => {
                    output.push(Action::RunRead(ReadJob { shard: *shard, term, read, plan }));
                    continue;
                }
                Evaluation::Wait(_) if leader.is_none() => consensus.get_not_leader_error(context),
                Evaluation::Wait(Wait::Credit { destination, .. })
                    if deadline.is_some_and(|deadline| now >= deadline) =>
                {
                    RequestError::Unavailable(format!(
                        "the transfer is saved, but an earlier leader of shard {shard} may have \
                         reported it as credited, and shard {destination} has not confirmed that"
                    ))
                }
                Evaluation::Wait(_) if self.waiting_reads.len() >= WAITING_READS_MAX => {
                    RequestError::Overloaded
                }
                Evaluation::Wait(mut wait) => {
                    // No entry would reach a clock that is ahead of the other voters'.
                    if let Wait::NewEntry { unix_ms } = &mut wait
                        && let Some(time) = get_shard_time(consensus.raft.get_membership(), context)
                    {
                        *unix_ms = time.unix_ms.min(*unix_ms);
                    }
                    needs_entry |= deadline.is_none() && matches!(wait, Wait::NewEntry { .. });
                    let deadline = deadline.unwrap_or(match wait {
                        Wait::NewEvents { timeout, .. } => now + timeout,
                        Wait::NewEntry { .. } | Wait::Credit { .. } => now + WAIT_TIMEOUT,
                    });
                    self.waiting_reads.push(WaitingRead { read, wait, deadline });
                    continue;
                }
            };
            output.push(Action::AnswerRead(read.into_answer(Response::Failed(error))));
        }
        if let Some(pipeline) = pipeline.as_mut().filter(|_| needs_entry) {
            pipeline.request_entry();
        }
    }
}

fn send_message(
    replica: &mut LocalReplica,
    to: ReplicaId,
    round: ReadRoundId,
    kind: ReadIndexKind,
) {
    let consensus = &replica.consensus;
    let (from, term) = (consensus.raft.get_id(), consensus.raft.get_term());
    let incarnations = consensus.select_incarnations(to);
    let message = ReadIndexMessage { from, to, term, round, kind, incarnations };
    replica.output.send(get_node(to), ShardMessage::ReadIndex(message));
}

fn answer_read(read: PendingRead, response: Response, replica: &mut LocalReplica) {
    replica.output.push(Action::AnswerRead(read.into_answer(response)));
}

fn fail_reads(reads: Vec<PendingRead>, error: &RequestError, replica: &mut LocalReplica) {
    for read in reads {
        answer_read(read, Response::Failed(error.clone()), replica);
    }
}

fn redirect_reads(reads: Vec<PendingRead>, replica: &mut LocalReplica, context: &NodeContext) {
    if !reads.is_empty() {
        fail_reads(reads, &replica.consensus.get_not_leader_error(context), replica);
    }
}
