//! Divides an interactive load among threads, and collects their logs.

use std::sync::Arc;
use std::time::Duration;

use bursa_client::{ClientConfig, create_transfer_id};
use bursa_protocol::{NodeId, ShardId};
use bursa_workload::{Plan, ReadFeed, ReadOrigin, ReadPlan, Source, Workload};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::endpoint::Endpoint;
use super::pool::NodeShare;
use super::readiness::Readiness;
use super::worker::{Assignment, Feed, WorkerHandle, WorkerLog};
use crate::Part;
use crate::clock::Clock;
use crate::http_client::HttpClient;

const DEFAULT_CONNECTION_COUNT: u32 = 1024;

/// For each read stream that is not judged, in addition to `connection_count`.
const UNJUDGED_CONNECTION_COUNT_MAX: u32 = 2048;

/// Such a stream's backlog is dropped this long after the last block.
const UNJUDGED_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// At 33 µs per request, it leaves a thread half idle. More threads would need more wake-ups and writes.
const THREAD_REQUEST_RATE: f64 = 15_000.0;

/// The transfers of a batch that cost the generator as much as a request.
const TRANSFERS_PER_REQUEST_COST: u64 = 16;

/// Threads whose connections are open, and what each will send.
pub struct Generator {
    threads: Vec<Thread>,
    /// The tokens that were created for read streams.
    pub token_names: Vec<String>,
}

pub struct GeneratorOptions<'a> {
    pub config: &'a ClientConfig,
    pub part: Part,
    pub shards: &'a [ShardId],
    pub thread_count_max: usize,
}

struct Thread {
    handle: WorkerHandle,
    is_judged: bool,
    jobs: Vec<Job>,
}

/// The jobs that share threads and connections.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Group {
    Shared,
    /// The transfers of a stream with its own `connection_count`.
    Stream(usize),
    UnjudgedReadStream(usize),
}

#[derive(Clone, Copy)]
enum Job {
    Transfers { shard_index: usize, stream: usize, request_size: usize },
    Reads { feed: usize },
}

impl Generator {
    /// `plan` and `reads` may have any start time.
    pub async fn start(
        client: &HttpClient,
        readiness: &Arc<Readiness>,
        (plan, reads): (&Plan, &ReadPlan),
        options: GeneratorOptions<'_>,
    ) -> anyhow::Result<Self> {
        let workload = plan.get_workload();
        let mut generator = Self { threads: Vec::new(), token_names: Vec::new() };
        for (group, connection_count) in list_groups(workload) {
            let mut config = options.config.clone();
            let is_judged = !matches!(group, Group::UnjudgedReadStream(_));
            if !is_judged {
                let name = format!("bench-{}", create_transfer_id());
                config.token = client.create_read_token(&name).await?;
                generator.token_names.push(name);
            }
            let jobs = list_jobs(plan, reads, options.shards, group);
            let threads = divide_jobs(jobs, options.thread_count_max);
            let connection_count = options.part.get_share(connection_count) as usize;
            let shares = divide_connections(connection_count, threads.len(), &options);
            let start_thread = async |(jobs, shares)| {
                let endpoints =
                    Endpoint::create_all(&config, workload.http_version.unwrap_or_default())?;
                let handle = WorkerHandle::start(endpoints, shares, Arc::clone(readiness)).await?;
                anyhow::Ok(Thread { handle, is_judged, jobs })
            };
            generator
                .threads
                .extend(try_join_all(threads.into_iter().zip(shares).map(&start_thread)).await?);
        }
        Ok(generator)
    }

    /// Starts the load. `sources` is indexed like the shards of the options, and then by stream.
    pub fn run(
        self,
        workload: &Workload,
        plan: &Arc<ReadPlan>,
        sources: &[Vec<Arc<Mutex<Source>>>],
        (clock, drain_timeout): (Clock, Duration),
    ) -> impl Future<Output = anyhow::Result<Vec<WorkerLog>>> + use<> {
        let create_feed = |job| match job {
            Job::Transfers { shard_index, stream, request_size } => {
                let source = Arc::clone(&sources[shard_index][stream]);
                Feed::Transfers { source, stream, request_size }
            }
            Job::Reads { feed } => Feed::for_reads(plan, feed),
        };
        let run_thread = |Thread { handle, is_judged, jobs }| {
            let timeout =
                if is_judged { drain_timeout } else { UNJUDGED_DRAIN_TIMEOUT.min(drain_timeout) };
            let feeds = jobs.into_iter().map(create_feed).collect();
            let deadline = workload.get_duration() + timeout;
            handle.run(Assignment { clock, deadline, plan: Arc::clone(plan), feeds })
        };
        let runs: Vec<_> = self.threads.into_iter().map(run_thread).collect();
        try_join_all(runs)
    }
}

/// Returns each group with its connection count.
fn list_groups(workload: &Workload) -> Vec<(Group, u32)> {
    let shared_count = workload.connection_count.unwrap_or(DEFAULT_CONNECTION_COUNT);
    let streams = (workload.streams.iter().enumerate())
        .filter_map(|(index, it)| Some((Group::Stream(index), it.connection_count?)));
    let unjudged_count = shared_count.min(UNJUDGED_CONNECTION_COUNT_MAX);
    let read_streams = (workload.read_streams.iter().enumerate())
        .filter(|(_, it)| !it.judged)
        .map(|(index, _)| (Group::UnjudgedReadStream(index), unjudged_count));
    [(Group::Shared, shared_count)].into_iter().chain(streams).chain(read_streams).collect()
}

/// Returns the jobs of `group`, each with its cost in requests per second while its stream runs.
fn list_jobs(plan: &Plan, reads: &ReadPlan, shards: &[ShardId], group: Group) -> Vec<(Job, f64)> {
    let workload = plan.get_workload();
    let get_group = |feed: &ReadFeed| match feed.origin {
        ReadOrigin::ReadStream(index) if !workload.read_streams[index].judged => {
            Group::UnjudgedReadStream(index)
        }
        _ => Group::Shared,
    };
    let get_stream_group = |index: usize| match workload.streams[index].connection_count {
        Some(_) => Group::Stream(index),
        None => Group::Shared,
    };
    let get_rate = |count: u64, origin| {
        let block_count = match origin {
            ReadOrigin::Stream(index) => {
                workload.streams[index].end_block - workload.streams[index].start_block
            }
            ReadOrigin::ReadStream(index) => {
                workload.read_streams[index].end_block - workload.read_streams[index].start_block
            }
        };
        count as f64 / workload.get_block_time(block_count).as_secs_f64()
    };
    let feeds = reads.get_feeds().iter().enumerate().filter(|(_, it)| get_group(it) == group);
    let mut jobs: Vec<_> = feeds
        .map(|(feed, it)| (Job::Reads { feed }, get_rate(it.expected_count, it.origin)))
        .collect();
    for (shard_index, &shard) in shards.iter().enumerate() {
        for (stream, size) in workload.streams.iter().map(|it| it.request_size).enumerate() {
            let count = plan.get_stream_length(shard, stream);
            if let Some(size) = size.filter(|_| count > 0 && get_stream_group(stream) == group) {
                let job = Job::Transfers { shard_index, stream, request_size: size as usize };
                let cost = count.div_ceil(size.min(TRANSFERS_PER_REQUEST_COST));
                jobs.push((job, get_rate(cost, ReadOrigin::Stream(stream))));
            }
        }
    }
    jobs
}

/// Gives each job, largest first, to the thread that has the least work. Returns each thread's jobs.
fn divide_jobs(mut jobs: Vec<(Job, f64)>, thread_count_max: usize) -> Vec<Vec<Job>> {
    let rate: f64 = jobs.iter().map(|(_, cost)| cost).sum();
    let needed_count = ((rate / THREAD_REQUEST_RATE).ceil() as usize).max(1);
    let thread_count = needed_count.min(thread_count_max).min(jobs.len());
    let mut threads = vec![(0.0_f64, Vec::new()); thread_count];
    jobs.sort_by(|left, right| right.1.total_cmp(&left.1));
    for (job, cost) in jobs {
        let thread = threads.iter_mut().min_by(|left, right| left.0.total_cmp(&right.0));
        let thread = thread.expect("thread_count_max is at least 1");
        thread.0 += cost;
        thread.1.push(job);
    }
    threads.into_iter().map(|(_, jobs)| jobs).collect()
}

/// Divides `total` among the threads and the part's own nodes. Each thread has at least one
/// connection to every node.
fn divide_connections(
    total: usize,
    thread_count: usize,
    options: &GeneratorOptions<'_>,
) -> Vec<Vec<NodeShare>> {
    let nodes = 0..options.config.endpoints.len() as NodeId;
    let mut remaining_slots =
        thread_count * nodes.clone().filter(|&it| options.part.owns(it)).count();
    let mut remaining = total;
    let mut take_share = |node| {
        let is_preferred = options.part.owns(node);
        let mut connection_count = 0;
        if is_preferred {
            connection_count = remaining.div_ceil(remaining_slots);
            (remaining, remaining_slots) = (remaining - connection_count, remaining_slots - 1);
        }
        NodeShare { connection_count: connection_count.max(1), is_preferred }
    };
    (0..thread_count).map(|_| nodes.clone().map(&mut take_share).collect()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A part has such jobs if its node should lead no shard.
    #[test]
    fn jobs_without_requests_get_one_thread() {
        let threads = divide_jobs(vec![(Job::Reads { feed: 0 }, 0.0); 2], 8);
        assert_eq!(Vec::from_iter(threads.iter().map(Vec::len)), [2]);
    }
}
