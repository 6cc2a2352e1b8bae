//! Holds a request back until jobs have searched the disk for its ids, so that the shard's thread
//! never has to.
//!
//! A request waits as a whole, which keeps its transfers in order, but only the ids that memory
//! cannot decide are searched. Requests without such ids do not come here, and overtake it.

mod lookup_queue;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{PrefetchedId, PrefetchedIds, RequestId, get_transfer_ids};
use bursa_protocol::{AccountId, Event, LedgerOperation, TransferId};
use bursa_storage::{History, IdMatches, IdSearcher, StorageError};

use self::lookup_queue::LookupQueue;

/// Per lane. Enough to keep a disk busy between completions.
const JOBS_MAX: usize = 4;

/// A job takes at least this many queued ids. Short segments would otherwise make jobs so small
/// that their handoffs, not their reads, decide how long a large request waits.
const BATCH_LENGTH_MIN: usize = 256;

/// The most unresolved ids of a request in [`Lane::Small`].
const SMALL_REQUEST_IDS_MAX: usize = 16;

/// The most ids that wait in a lane. More displace the requests that would be served last.
const QUEUED_IDS_MAX: usize = 1 << 18;

/// Ids that no job has answered by then are unreadable. This also bounds how long a request keeps
/// segments in memory.
const TIMEOUT: Duration = Duration::from_secs(4);

/// How long the other ids of a request wait for those that need the archive, which are then
/// unreadable. A gateway merges the batches of many clients into one request. The client resends the
/// unreadable ids by themselves, and so with the whole `TIMEOUT`.
const ARCHIVE_TIMEOUT: Duration = Duration::from_millis(250);

/// A job that outlasts `TIMEOUT` answers nothing, and neither would that of the resend. So the
/// archive's jobs are sized to take about this long.
const ARCHIVE_JOB_DURATION: Duration = Duration::from_secs(1);

/// Lives for one term of leadership.
#[derive(Default)]
pub struct IdPrefetch {
    /// Tells its jobs from those of an earlier term.
    identity: Arc<()>,
    /// By serial, so the oldest is first.
    requests: BTreeMap<u64, PendingRequest>,
    next_serial: u64,
    /// Indexed by [`Lane`].
    lanes: [LaneState; Lane::ALL.len()],
    /// The serial of each request that `ARCHIVE_TIMEOUT` ends, after its deadline. The earliest is first.
    archive_deadlines: VecDeque<(Duration, u64)>,
    /// The most ids of a job of [`Lane::Archive`]. Absent until one was slow.
    archive_job_length: Option<usize>,
    finished: Vec<FinishedRequest>,
}

/// Each has its own queue and jobs, so that no request waits for the jobs of a slower kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Small,
    Large,
    /// Ids that a job deferred because they needed too many reads.
    Deferred,
    Archive,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Small, Self::Large, Self::Deferred, Self::Archive];
}

/// How far a job got with an id.
#[derive(Clone, Copy)]
enum Progress {
    Searched,
    Unreadable,
    Requeue(Lane),
}

#[derive(Default)]
struct LaneState {
    /// Indexes of ids, by serial.
    queue: LookupQueue,
    job_count: usize,
}

struct PendingRequest {
    id: RequestId,
    operation: LedgerOperation,
    ids: Vec<(AccountId, TransferId)>,
    deadline: Duration,
    /// Whether memory or a job has answered, for each of `ids`.
    is_answered: Vec<bool>,
    unanswered_count: usize,
    /// The ids that have gone to [`Lane::Archive`].
    archive_id_count: usize,
    /// The unanswered ids that have not.
    local_id_count: usize,
    /// `first_event` is the lowest end of the searches that answer for its ids.
    prefetched: PrefetchedIds,
}

pub struct FinishedRequest {
    pub id: RequestId,
    pub operation: LedgerOperation,
    /// Absent if the request was displaced.
    pub prefetched: Option<PrefetchedIds>,
}

/// The ids of one job.
pub struct PrefetchBatch {
    identity: Arc<()>,
    lane: Lane,
    /// The serial and the index in its request of each id.
    slots: Vec<(u64, u32)>,
    started_at: Duration,
}

pub struct PrefetchOutcome {
    batch: PrefetchBatch,
    matches: IdMatches,
}

impl IdPrefetch {
    /// Takes the result of [`History::find_unresolved_ids`].
    pub fn submit(
        &mut self,
        id: RequestId,
        operation: LedgerOperation,
        first_event: u64,
        unresolved: &[usize],
        now: Duration,
    ) {
        let ids: Vec<_> = get_transfer_ids(&operation).collect();
        let serial = self.next_serial;
        self.next_serial += 1;
        let mut is_answered = vec![true; ids.len()];
        unresolved.iter().for_each(|&index| is_answered[index] = false);
        let indexes: Vec<_> = unresolved.iter().map(|&index| index as u32).collect();
        let first_event = if indexes.len() < ids.len() { first_event } else { u64::MAX };
        let sender = ids[0].0;
        let lane = if indexes.len() <= SMALL_REQUEST_IDS_MAX { Lane::Small } else { Lane::Large };
        let request = PendingRequest {
            id,
            operation,
            deadline: now + TIMEOUT,
            is_answered,
            unanswered_count: indexes.len(),
            archive_id_count: 0,
            local_id_count: indexes.len(),
            ids,
            prefetched: PrefetchedIds { first_event, found: Vec::new() },
        };
        self.requests.insert(serial, request);
        self.lanes[lane as usize].queue.push(sender, serial, indexes);
        while self.lanes[lane as usize].queue.get_length() > QUEUED_IDS_MAX
            && let Some(serial) = self.lanes[lane as usize].queue.get_last_serial()
        {
            let PendingRequest { id, operation, .. } = self.remove_request(serial);
            self.finished.push(FinishedRequest { id, operation, prefetched: None });
        }
    }

    pub fn can_start_job(&self, lane: Lane) -> bool {
        let LaneState { queue, job_count } = &self.lanes[lane as usize];
        queue.get_length() > 0 && *job_count < JOBS_MAX
    }

    /// Adds the ids of a job to `searcher`, which `history` has just planned.
    pub fn start_job(
        &mut self,
        lane: Lane,
        history: &History,
        searcher: &mut IdSearcher,
        now: Duration,
    ) -> PrefetchBatch {
        let LaneState { queue, job_count } = &mut self.lanes[lane as usize];
        *job_count += 1;
        let limit = self.archive_job_length.filter(|_| lane == Lane::Archive).unwrap_or(usize::MAX);
        let length_max = searcher.get_batch_length().max(BATCH_LENGTH_MIN).min(limit);
        // These lanes defer nothing, so a job is long only if its ids share blocks.
        let step_length = match lane {
            Lane::Small | Lane::Large => length_max,
            Lane::Deferred | Lane::Archive => {
                searcher.get_short_batch_length().max(BATCH_LENGTH_MIN)
            }
        };
        let (mut slots, mut ids) = (Vec::new(), Vec::new());
        while queue.get_length() > 0
            && slots.len() < length_max
            && searcher.estimate_page_reads() < step_length / 8
        {
            ids.clear();
            queue.pop(step_length.min(limit - slots.len()), |serial, indexes| {
                let request = self.requests.get_mut(&serial).expect("a queued request is pending");
                let first_event = &mut request.prefetched.first_event;
                *first_event = searcher.get_end_event().min(*first_event);
                slots.extend(indexes.iter().map(|&index| (serial, index)));
                ids.extend(indexes.iter().map(|&index| request.ids[index as usize]));
            });
            history.extend_search(searcher, &ids);
        }
        PrefetchBatch { identity: self.identity.clone(), lane, slots, started_at: now }
    }

    /// Returns the errors that the job met.
    pub fn complete_job(&mut self, outcome: PrefetchOutcome, now: Duration) -> Vec<StorageError> {
        let PrefetchOutcome {
            batch: PrefetchBatch { identity, lane, slots, started_at },
            mut matches,
        } = outcome;
        if !Arc::ptr_eq(&identity, &self.identity) {
            return Vec::new();
        }
        self.lanes[lane as usize].job_count -= 1;
        if lane == Lane::Archive {
            self.adjust_archive_job_length(slots.len(), now - started_at);
        }
        let events = std::mem::take(&mut matches.events);
        let (progress, errors) = collect_progress(matches, lane, slots.len());
        let mut answers =
            progress.into_iter().enumerate().scan(&events[..], |events, (position, progress)| {
                let count = events.iter().take_while(|found| found.0 == position).count();
                Some((progress, events.split_off(..count)?))
            });
        for slots in slots.chunk_by(|left, right| left.0 == right.0) {
            let indexes = slots.iter().map(|&(_, index)| index);
            self.record_answers(slots[0].0, lane, indexes.zip(answers.by_ref()), now);
        }
        errors
    }

    fn adjust_archive_job_length(&mut self, id_count: usize, duration: Duration) {
        if duration > ARCHIVE_JOB_DURATION {
            let length = id_count as f64 * ARCHIVE_JOB_DURATION.div_duration_f64(duration);
            self.archive_job_length = Some((length as usize).max(1));
        } else if duration < ARCHIVE_JOB_DURATION / 2 {
            self.archive_job_length = self.archive_job_length.map(|it| it.max(2 * id_count));
        }
    }

    /// An answer has an id's index in the request, and the events that a job found for it.
    fn record_answers<'a>(
        &mut self,
        serial: u64,
        lane: Lane,
        answers: impl Iterator<Item = (u32, (Progress, &'a [(usize, Event)]))>,
        now: Duration,
    ) {
        let Some(request) = self.requests.get_mut(&serial) else {
            // It has timed out or was displaced.
            return answers.for_each(drop);
        };
        let mut requeued: [Vec<u32>; Lane::ALL.len()] = Default::default();
        for (index, (progress, events)) in answers {
            if lane != Lane::Archive && !matches!(progress, Progress::Requeue(Lane::Deferred)) {
                request.local_id_count -= 1;
            }
            let settled = events.iter().map(|(_, event)| PrefetchedId::Settled(event.into()));
            match progress {
                Progress::Searched => request.record_answer(index, settled),
                Progress::Unreadable => {
                    request.record_answer(index, settled.chain([PrefetchedId::Unreadable]));
                }
                Progress::Requeue(lane) => requeued[lane as usize].push(index),
            }
        }
        request.archive_id_count += requeued[Lane::Archive as usize].len();
        for (lane, indexes) in self.lanes.iter_mut().zip(requeued) {
            lane.queue.push(request.ids[0].0, serial, indexes);
        }
        if request.unanswered_count == 0 {
            self.finish_request(serial);
        } else if lane != Lane::Archive
            && request.local_id_count == 0
            && request.archive_id_count < request.ids.len()
        {
            self.archive_deadlines.push_back((now + ARCHIVE_TIMEOUT, serial));
        }
    }

    /// Finishes the requests that have timed out. `event_count` is the history's.
    pub fn expire_requests(&mut self, now: Duration, event_count: u64) {
        while let Some((_, serial)) = self.archive_deadlines.pop_front_if(|it| it.0 <= now) {
            if self.requests.contains_key(&serial) {
                self.finish_request(serial);
            }
        }
        while let Some(mut first) = self.requests.first_entry()
            && first.get().deadline <= now
        {
            let (serial, prefetched) = (*first.key(), &mut first.get_mut().prefetched);
            prefetched.first_event = prefetched.first_event.min(event_count);
            self.finish_request(serial);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.finished.is_empty()
    }

    pub fn take_finished(&mut self) -> Vec<FinishedRequest> {
        std::mem::take(&mut self.finished)
    }

    /// Returns the first event that the leader will have to search for a request that waits here.
    pub fn get_first_pinned_event(&self) -> Option<u64> {
        let finished = self.finished.iter().filter_map(|request| request.prefetched.as_ref());
        let pending = self.requests.values().map(|request| &request.prefetched);
        pending.chain(finished).map(|prefetched| prefetched.first_event).min()
    }

    fn finish_request(&mut self, serial: u64) {
        let PendingRequest { id, operation, is_answered, mut prefetched, .. } =
            self.remove_request(serial);
        let unanswered =
            is_answered.into_iter().enumerate().filter(|(_, is_answered)| !is_answered);
        prefetched.found.extend(unanswered.map(|(index, _)| (index, PrefetchedId::Unreadable)));
        prefetched.found.sort_by_key(|(index, _)| *index);
        self.finished.push(FinishedRequest { id, operation, prefetched: Some(prefetched) });
    }

    fn remove_request(&mut self, serial: u64) -> PendingRequest {
        let request = self.requests.remove(&serial).expect("the request is pending");
        if request.unanswered_count > 0 {
            self.lanes.iter_mut().for_each(|lane| lane.queue.remove(serial));
        }
        request
    }
}

/// Returns the progress of each of a job's ids, and the errors that no other lane can overcome.
fn collect_progress(
    matches: IdMatches,
    lane: Lane,
    id_count: usize,
) -> (Vec<Progress>, Vec<StorageError>) {
    let mut progress = vec![Progress::Searched; id_count];
    let is_requeued =
        |failure: &(StorageError, _)| failure.0.is_archived() && lane != Lane::Archive;
    let (requeued, failed): (Vec<_>, Vec<_>) = matches.failures.into_iter().partition(is_requeued);
    // A later assignment wins, since another lane searches for the id again.
    for &position in failed.iter().flat_map(|(_, positions)| positions) {
        progress[position] = Progress::Unreadable;
    }
    for position in requeued.into_iter().flat_map(|(_, positions)| positions) {
        progress[position] = Progress::Requeue(Lane::Archive);
    }
    for position in matches.deferred {
        progress[position] = Progress::Requeue(Lane::Deferred);
    }
    (progress, failed.into_iter().map(|(error, _)| error).collect())
}

impl PendingRequest {
    /// An empty `found` means that the id is not settled in the searched segments.
    fn record_answer(&mut self, index: u32, found: impl Iterator<Item = PrefetchedId>) {
        self.is_answered[index as usize] = true;
        self.unanswered_count -= 1;
        self.prefetched.found.extend(found.map(|found| (index as usize, found)));
    }
}

impl PrefetchBatch {
    pub fn run(self, searcher: &IdSearcher) -> PrefetchOutcome {
        let matches = match self.lane {
            Lane::Small | Lane::Large => searcher.find_batch(),
            Lane::Deferred | Lane::Archive => searcher.find_ids(),
        };
        PrefetchOutcome { matches, batch: self }
    }
}

#[cfg(test)]
mod tests {
    use bursa_memory_storage::MemoryDisk;
    use bursa_protocol::{Transfer, Wait};

    use super::*;
    use crate::state_machine::StateMachine;
    use crate::test_fixtures::create_context;

    /// Returns how many of 50 archived ids are answered, if each takes 150 ms of a job.
    fn run_request(prefetch: &mut IdPrefetch, history: &History, now: Duration) -> usize {
        let id = TransferId::from_u128(1);
        let transfers = vec![Transfer { id, from: 0, to: 1, amount: 1, max_fee: 0 }; 50];
        let operation = LedgerOperation::Transfer { transfers, wait: Wait::Saved };
        prefetch.submit(0, operation, 0, &Vec::from_iter(0..50), now);
        let serial = prefetch.next_serial - 1;
        prefetch.lanes[Lane::Large as usize].queue.remove(serial);
        prefetch.lanes[Lane::Archive as usize].queue.push(0, serial, Vec::from_iter(0..50));

        let mut outcomes = Vec::new();
        while prefetch.can_start_job(Lane::Archive) {
            let mut searcher = history.plan_search(&[]);
            let batch = prefetch.start_job(Lane::Archive, history, &mut searcher, now);
            let end = now + Duration::from_millis(150) * batch.slots.len() as u32;
            outcomes.push((end, batch.run(&searcher)));
        }
        for (end, outcome) in outcomes {
            prefetch.expire_requests(end, 0);
            prefetch.complete_job(outcome, end);
        }
        prefetch.expire_requests(now + TIMEOUT, 0);
        50 - prefetch.take_finished().remove(0).prefetched.unwrap().found.len()
    }

    #[test]
    fn a_resend_makes_progress_although_its_archive_job_outlasted_the_timeout() {
        let context = create_context(Arc::new(MemoryDisk::new()));
        let history = &StateMachine::open(&context.store, 0, &[]).unwrap().history;
        let mut prefetch = IdPrefetch::default();
        assert_eq!(run_request(&mut prefetch, history, Duration::ZERO), 0);
        assert_eq!(run_request(&mut prefetch, history, 3 * TIMEOUT), 6 * JOBS_MAX);
    }
}
