//! A node's reads between their requests and its replicas: pacing of rounds, and the responses.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{
    BatchedRead, Caller, Operation, ReadBatch, ReadResults, RequestError, Response, ShardId,
};

use super::jobs::JobGrouper;
use super::{PendingRead, ReadAnswer, ReadRequest};

/// A round costs a packet to and from each peer, however many reads it has. So each read postpones
/// the next round by this much, and rounds wait only above 4,000 reads/s.
const ROUND_DELAY_PER_READ: Duration = Duration::from_micros(250);
const ROUND_DELAY_MAX: Duration = Duration::from_millis(4);

/// A round starts up to this much earlier if its queries can share the packets of a WAL append.
const ROUND_ADVANCE_MAX: Duration = Duration::from_millis(2);

/// The delay that an idle node saves up, so that a burst does not wait either.
const SAVED_DELAY_MAX: Duration = Duration::from_millis(8);

/// The results of a batch wait this long for those of its slower reads.
const RESULT_DELAY_MAX: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct ReadScheduler {
    pub jobs: JobGrouper,
    requests: BTreeMap<RequestId, OpenRequest>,
    /// The reads of the next round.
    arrivals: BTreeMap<ShardId, Vec<PendingRead>>,
    next_round: Duration,
    /// When each batch with unsent results must send them. Ascending.
    result_deadlines: VecDeque<(Duration, RequestId)>,
    responses: Vec<(RequestId, Response)>,
}

struct OpenRequest {
    request: Arc<ReadRequest>,
    unanswered_count: usize,
    results: Vec<(u32, Response)>,
}

impl ReadScheduler {
    /// `operation` must be a replica read.
    pub fn submit_read(
        &mut self,
        id: RequestId,
        shard: ShardId,
        caller: Option<Caller>,
        operation: Operation,
    ) {
        let request = self.open_request(id, Vec::from_iter(caller), false, 1);
        let read = PendingRead { request, index: 0, caller_index: 0, operation };
        self.arrivals.entry(shard).or_default().push(read);
    }

    /// An invalid read fails alone, since the others have other callers.
    pub fn submit_batch(
        &mut self,
        id: RequestId,
        ReadBatch { callers, reads }: ReadBatch,
        shard_count: u32,
        now: Duration,
    ) {
        if reads.is_empty() {
            let results = ReadResults { results: Vec::new(), is_last: true };
            return self.responses.push((id, Response::Reads(results)));
        }
        let request = self.open_request(id, callers, true, reads.len());
        for (index, BatchedRead { caller_index, shard, operation }) in (0..).zip(reads) {
            let (request, caller_index) = (Arc::clone(&request), caller_index.into());
            let read = PendingRead { request, index, caller_index, operation };
            let message = if shard >= shard_count {
                format!("shard {shard} does not exist: there are {shard_count} shards")
            } else if read.get_caller().is_none() {
                format!("the batch has no caller with caller_index {caller_index}")
            } else if !read.operation.is_replica_read() {
                format!("the operation with tag {} is no replica read", read.operation.get_tag())
            } else {
                self.arrivals.entry(shard).or_default().push(read);
                continue;
            };
            let error = RequestError::Invalid(message);
            self.record_answer(read.into_answer(Response::Failed(error)), now);
        }
    }

    fn open_request(
        &mut self,
        id: RequestId,
        callers: Vec<Caller>,
        is_batch: bool,
        read_count: usize,
    ) -> Arc<ReadRequest> {
        let request = Arc::new(ReadRequest { id, callers, is_batch, is_abandoned: false.into() });
        let results = Vec::with_capacity(if is_batch { read_count } else { 0 });
        let open = OpenRequest { request: request.clone(), unanswered_count: read_count, results };
        self.requests.insert(id, open);
        request
    }

    /// The request's reads fail wherever they are next visited.
    pub fn abandon_request(&self, id: RequestId) {
        if let Some(open) = self.requests.get(&id) {
            open.request.is_abandoned.store(true, Ordering::Relaxed);
        }
    }

    /// Returns the time before which no round starts.
    pub fn get_next_round(&self) -> Duration {
        self.next_round
    }

    /// Makes a round that is nearly due start with the next poll, which sends to the same peers anyway.
    pub fn advance_round(&mut self, now: Duration) {
        if self.next_round <= now + ROUND_ADVANCE_MAX {
            self.next_round = self.next_round.min(now);
        }
    }

    /// Returns the reads of the round that is due, by shard.
    pub fn take_round(&mut self, now: Duration) -> BTreeMap<ShardId, Vec<PendingRead>> {
        if self.arrivals.is_empty() || now < self.next_round {
            return BTreeMap::new();
        }
        let read_count: usize = self.arrivals.values().map(Vec::len).sum();
        let start = self.next_round.max(now.saturating_sub(SAVED_DELAY_MAX));
        self.next_round =
            (start + ROUND_DELAY_PER_READ * read_count as u32).min(now + ROUND_DELAY_MAX);
        mem::take(&mut self.arrivals)
    }

    pub fn record_answer(&mut self, answer: ReadAnswer, now: Duration) {
        let ReadAnswer { request: id, index, response } = answer;
        let open = self.requests.get_mut(&id).expect("a request is open until its last answer");
        open.unanswered_count -= 1;
        if !open.request.is_batch {
            self.requests.remove(&id);
            return self.responses.push((id, response));
        }
        open.results.push((index, response));
        if open.unanswered_count == 0 {
            let results = ReadResults { results: mem::take(&mut open.results), is_last: true };
            self.requests.remove(&id);
            self.responses.push((id, Response::Reads(results)));
        } else if open.results.len() == 1 {
            self.result_deadlines.push_back((now + RESULT_DELAY_MAX, id));
        }
    }

    pub fn take_responses(&mut self, now: Duration) -> impl Iterator<Item = (RequestId, Response)> {
        while let Some((_, id)) = (self.result_deadlines)
            .pop_front_if(|(deadline, id)| now >= *deadline || !self.requests.contains_key(id))
        {
            if let Some(open) = self.requests.get_mut(&id) {
                let results = ReadResults { results: mem::take(&mut open.results), is_last: false };
                self.responses.push((id, Response::Reads(results)));
            }
        }
        self.responses.drain(..)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let round = (!self.arrivals.is_empty()).then_some(self.next_round);
        round.into_iter().chain(self.result_deadlines.front().map(|&(deadline, _)| deadline)).min()
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::ops::history::GetEvents;

    use super::super::jobs::{JobAnswer, JobKind, JobPlan, ReadJob};
    use super::*;

    const START: Duration = Duration::from_secs(1);
    const ANSWER: Response = Response::ShardFenced;
    const OVERLOADED: Response = Response::Failed(RequestError::Overloaded);

    fn create_batch(token: u8, shards: impl IntoIterator<Item = ShardId>) -> ReadBatch {
        let caller = Caller { token_digest: [token; 32], map_version: 1, connection_id: 0 };
        let operation = Operation::from(GetEvents { first_index: 0, limit: 1 });
        let create = |shard| BatchedRead { caller_index: 0, shard, operation: operation.clone() };
        ReadBatch { callers: vec![caller], reads: shards.into_iter().map(create).collect() }
    }

    fn take_results(scheduler: &mut ReadScheduler, now: Duration) -> Vec<ReadResults> {
        let parse = |(_, response)| match response {
            Response::Reads(results) => results,
            response => panic!("expected Reads, got {response:?}"),
        };
        scheduler.take_responses(now).map(parse).collect()
    }

    /// Returns how many of `count` new jobs are accepted.
    fn push_jobs(scheduler: &mut ReadScheduler, token: u8, kind: JobKind, count: usize) -> usize {
        let id = scheduler.requests.len() as RequestId;
        scheduler.submit_batch(id, create_batch(token, vec![0; count]), 1, START);
        let reads = scheduler.arrivals.remove(&0).unwrap();
        let push = |read| {
            let work = Box::new(|_| Ok(JobAnswer::Complete(ANSWER)));
            let plan = JobPlan { kind, line_count: 20, work };
            scheduler
                .jobs
                .push_job(ReadJob { shard: 0, term: 1, read, plan })
                .is_none()
                .then_some(())
        };
        reads.into_iter().filter_map(push).count()
    }

    #[test]
    fn rounds_wait_only_under_load() {
        let count_rounds = |gap: Duration| {
            let mut scheduler = ReadScheduler::default();
            let has_round = |&id: &u32| {
                scheduler.submit_batch(id.into(), create_batch(1, [0]), 1, START + gap * id);
                !scheduler.take_round(START + gap * id).is_empty()
            };
            (0..10_000).filter(has_round).count()
        };
        assert_eq!(count_rounds(Duration::from_micros(300)), 10_000);
        assert!(count_rounds(Duration::from_micros(20)) < 100);
    }

    #[test]
    fn only_a_round_that_is_nearly_due_starts_with_an_append() {
        let mut scheduler = ReadScheduler::default();
        scheduler.submit_batch(1, create_batch(1, [0; 100]), 1, START);
        assert!(!scheduler.take_round(START).is_empty());
        scheduler.submit_batch(2, create_batch(1, [0]), 1, START);
        let has_round = [1, 2].map(|delay_ms| {
            let now = START + Duration::from_millis(delay_ms);
            scheduler.advance_round(now);
            !scheduler.take_round(now).is_empty()
        });
        assert_eq!(has_round, [false, true]);
    }

    #[test]
    fn a_slow_shard_delays_the_other_results_of_its_batch_by_a_bounded_time() {
        let mut scheduler = ReadScheduler::default();
        scheduler.submit_batch(1, create_batch(1, [0, 1, 0]), 2, START);
        let mut round = scheduler.take_round(START);
        for read in round.remove(&0).unwrap() {
            scheduler.record_answer(read.into_answer(ANSWER), START);
        }
        assert_eq!(take_results(&mut scheduler, START), []);
        let deadline = scheduler.get_deadline().unwrap();
        let first = ReadResults { results: vec![(0, ANSWER), (2, ANSWER)], is_last: false };
        assert_eq!(take_results(&mut scheduler, deadline), [first]);
        scheduler.record_answer(round.remove(&1).unwrap().remove(0).into_answer(ANSWER), deadline);
        let last = ReadResults { results: vec![(1, ANSWER)], is_last: true };
        assert_eq!(take_results(&mut scheduler, deadline), [last]);
        assert_eq!((scheduler.get_deadline(), scheduler.requests.len()), (None, 0));
    }

    #[test]
    fn an_invalid_read_fails_alone() {
        let (mut scheduler, mut batch) = (ReadScheduler::default(), create_batch(1, [0, 2, 0, 0]));
        batch.reads[2].caller_index = 1;
        batch.reads[3].operation = Operation::GetShardStatus;
        scheduler.submit_batch(1, batch, 2, START);
        assert_eq!(Vec::from_iter(scheduler.take_round(START)[&0].iter().map(|it| it.index)), [0]);
        let results = take_results(&mut scheduler, START + RESULT_DELAY_MAX).remove(0).results;
        let is_invalid =
            |(_, response): &_| matches!(response, Response::Failed(RequestError::Invalid(_)));
        assert!(results.len() == 3 && results.iter().all(is_invalid), "{results:?}");
    }

    #[test]
    fn a_flood_of_scans_leaves_room_for_lookups_and_other_tokens() {
        let mut scheduler = ReadScheduler::default();
        assert_eq!(push_jobs(&mut scheduler, 1, JobKind::Scan, 10_000), 4096);
        assert_eq!(push_jobs(&mut scheduler, 1, JobKind::Lookup, 10_000), 4096);
        assert_eq!(push_jobs(&mut scheduler, 2, JobKind::Scan, 10_000), 2048);
        let mut groups = Vec::new();
        scheduler.jobs.start_groups(|_, work| groups.push(work()));
        groups.iter().for_each(|group| scheduler.jobs.complete_group(group));
        assert_eq!(push_jobs(&mut scheduler, 2, JobKind::Scan, 10_000), 4096);
    }

    #[test]
    fn the_queued_jobs_of_an_abandoned_request_do_not_run() {
        let (mut scheduler, mut works) = (ReadScheduler::default(), Vec::new());
        (0..2).for_each(|_| assert_eq!(push_jobs(&mut scheduler, 1, JobKind::Scan, 1), 1));
        scheduler.jobs.start_groups(|_, work| works.push(work));
        scheduler.abandon_request(0);
        assert_eq!(works.len(), 1, "the jobs of one token and poll form one group");
        let responses = works.remove(0)().answers.into_iter().map(|answer| answer.response);
        assert_eq!(Vec::from_iter(responses), [OVERLOADED, ANSWER]);
    }
}
