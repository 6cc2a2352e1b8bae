//! The parts of reads that run off the core thread, in groups that share a wake-up.

use std::collections::BTreeMap;
use std::sync::Arc;

use bursa_protocol::{Event, RequestError, Response, ShardId};
use bursa_storage::{Archive, StorageError};

use super::{PendingRead, ReadAnswer};
use crate::{JobClass, ReadFlow};

/// The reads of one kind that wait for a thread or run. A token gets half of what the others leave.
const OPEN_JOBS_MAX: usize = 8192;

/// A group ends at this many lines, so that threads share the work and a cold read delays few.
const GROUP_LINE_COUNT_MAX: u32 = 512;

/// Each read counts as at least this many lines.
const READ_LINE_COUNT_MIN: u32 = 16;

/// Runs on the disk alone, or with the archive.
pub type ReadWork = Box<dyn Fn(Option<Arc<Archive>>) -> Result<JobAnswer, StorageError> + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKind {
    Lookup,
    Scan,
}

pub struct JobPlan {
    pub kind: JobKind,
    /// The most events that it returns.
    pub line_count: u32,
    pub work: ReadWork,
}

pub struct ReadJob {
    pub shard: ShardId,
    /// In which the read was confirmed.
    pub term: u64,
    pub read: PendingRead,
    pub plan: JobPlan,
}

pub enum JobAnswer {
    Complete(Response),
    /// Those of each id of a lookup. Their current results have to come from the ledger.
    Events(Vec<Vec<Event>>),
}

/// A job whose replica still has to act on it.
pub struct ReadJobResult {
    pub job: ReadJob,
    pub result: Result<JobAnswer, StorageError>,
    pub has_used_archive: bool,
}

/// What a group of jobs returns.
pub struct ReadJobGroup {
    key: GroupKey,
    pub answers: Vec<ReadAnswer>,
    pub results: Vec<ReadJobResult>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct GroupKey {
    kind: JobKind,
    /// A prefix of the token's digest.
    token: u64,
    flow: ReadFlow,
}

#[derive(Default)]
pub struct JobGrouper {
    /// The jobs of the current poll.
    new_jobs: BTreeMap<GroupKey, Vec<ReadJob>>,
    /// By kind, and by kind and token.
    open_counts: [usize; 2],
    token_counts: BTreeMap<(JobKind, u64), usize>,
}

impl ReadJob {
    pub fn run(self, archive: Option<Arc<Archive>>) -> ReadJobResult {
        let has_used_archive = archive.is_some();
        let result = match self.read.is_abandoned() {
            true => Ok(JobAnswer::Complete(Response::Failed(RequestError::Overloaded))),
            false => (self.plan.work)(archive),
        };
        ReadJobResult { job: self, result, has_used_archive }
    }

    fn get_key(&self) -> GroupKey {
        let prefix = self.read.get_caller().and_then(|it| it.token_digest.first_chunk());
        let token = prefix.map_or(0, |&bytes| u64::from_le_bytes(bytes));
        let flow = match self.read.request.is_batch {
            true => ReadFlow::Token(token),
            false => ReadFlow::Request(self.read.request.id),
        };
        GroupKey { kind: self.plan.kind, token, flow }
    }
}

impl JobGrouper {
    /// Returns the refusal of `job` if its token has too many of its kind.
    pub fn push_job(&mut self, job: ReadJob) -> Option<ReadAnswer> {
        let key = job.get_key();
        let open_count = &mut self.open_counts[key.kind as usize];
        let token_count = self.token_counts.get(&(key.kind, key.token)).copied().unwrap_or(0);
        if token_count >= OPEN_JOBS_MAX - *open_count {
            return Some(job.read.into_answer(Response::Failed(RequestError::Overloaded)));
        }
        *open_count += 1;
        self.token_counts.insert((key.kind, key.token), token_count + 1);
        self.new_jobs.entry(key).or_default().push(job);
        None
    }

    /// Passes the work of each new group to `start_group`.
    pub fn start_groups(
        &mut self,
        mut start_group: impl FnMut(JobClass, Box<dyn FnOnce() -> ReadJobGroup + Send>),
    ) {
        for (key, jobs) in std::mem::take(&mut self.new_jobs) {
            let class = match key.kind {
                JobKind::Lookup => JobClass::Lookup(key.flow),
                JobKind::Scan => JobClass::Scan(key.flow),
            };
            let mut jobs = jobs.into_iter().peekable();
            while jobs.peek().is_some() {
                let mut line_count = 0;
                let group = Vec::from_iter(std::iter::from_fn(|| {
                    let is_first = line_count == 0;
                    line_count += jobs.peek()?.plan.line_count.max(READ_LINE_COUNT_MIN);
                    jobs.next_if(|_| is_first || line_count <= GROUP_LINE_COUNT_MAX)
                }));
                start_group(class, Box::new(move || run_group(key, group)));
            }
        }
    }

    pub fn complete_group(&mut self, group: &ReadJobGroup) {
        let (GroupKey { kind, token, .. }, count) =
            (group.key, group.answers.len() + group.results.len());
        self.open_counts[kind as usize] -= count;
        let token_count = self.token_counts.get_mut(&(kind, token)).expect("the group is open");
        *token_count -= count;
        if *token_count == 0 {
            self.token_counts.remove(&(kind, token));
        }
    }
}

fn run_group(key: GroupKey, jobs: Vec<ReadJob>) -> ReadJobGroup {
    let (mut answers, mut results) = (Vec::with_capacity(jobs.len()), Vec::new());
    for job in jobs {
        match job.run(None) {
            ReadJobResult { job, result: Ok(JobAnswer::Complete(response)), .. } => {
                answers.push(job.read.into_answer(response));
            }
            result => results.push(result),
        }
    }
    ReadJobGroup { key, answers, results }
}
