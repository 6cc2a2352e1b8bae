//! The threads that run the core's jobs.

use std::io;
use std::sync::Arc;

use bursa_replica::{Input, Job, JobClass, ReadFlow};
use crossbeam_channel::Sender;

use super::fair_pool::FairPool;
use super::{Event, Flow, Inbox};
use crate::process::spawn_thread;

/// They mostly wait for the object store. Uploads, evictions and scrubbing take up to eight.
const ARCHIVE_THREAD_COUNT: usize = 15;

const BULK_THREAD_COUNT: usize = 2;

/// Each class has its own threads, so that no job delays one of another class. The core bounds
/// every queue.
pub struct JobPools {
    wal: Pool,
    workers: Pool,
    background: Pool,
    read: Pool,
    bulk: Pool,
    archive: Pool,
    prefetch: Pool,
    lookups: Arc<FairPool>,
    scans: Arc<FairPool>,
}

impl JobPools {
    pub fn start(core_count: usize, worker_count: usize, inbox: &Arc<Inbox>) -> io::Result<Self> {
        Ok(Self {
            wal: start_pool("wal", 1, inbox)?,
            workers: start_pool("worker", worker_count, inbox)?,
            background: start_pool("background", (core_count / 8).clamp(3, 4), inbox)?,
            read: start_pool("read", (core_count / 4).clamp(1, 8), inbox)?,
            bulk: start_pool("bulk", BULK_THREAD_COUNT, inbox)?,
            // These mostly wait for the disk, so even one core has several.
            prefetch: start_pool("prefetch", core_count.clamp(4, 8), inbox)?,
            lookups: FairPool::start("lookup", (core_count / 4).clamp(2, 8), false, inbox)?,
            scans: FairPool::start("scan", (core_count / 4).clamp(2, 8), true, inbox)?,
            archive: start_pool("archive", ARCHIVE_THREAD_COUNT, inbox)?,
        })
    }

    pub fn submit_job(&self, job: Job, get_flow: impl FnOnce(ReadFlow) -> Flow) {
        let pool = match job.get_class() {
            JobClass::Wal { .. } => &self.wal,
            JobClass::Shard => &self.workers,
            JobClass::Background => &self.background,
            JobClass::Read => &self.read,
            JobClass::Bulk => &self.bulk,
            JobClass::Archive => &self.archive,
            JobClass::Prefetch => &self.prefetch,
            JobClass::Lookup(flow) => return self.lookups.submit_job(get_flow(flow), job),
            JobClass::Scan(flow) => return self.scans.submit_job(get_flow(flow), job),
        };
        pool.send(job).expect("job threads outlive their pool");
    }
}

type Pool = Sender<Job>;

fn start_pool(name: &str, thread_count: usize, inbox: &Arc<Inbox>) -> io::Result<Pool> {
    let (sender, jobs) = crossbeam_channel::unbounded::<Job>();
    for _ in 0..thread_count {
        let (jobs, inbox) = (jobs.clone(), Arc::clone(inbox));
        spawn_thread(name, move || {
            for job in jobs {
                let mut next_job = Some(job);
                while let Some(job) = next_job {
                    let mut completion = job.run();
                    next_job = completion.take_next_job();
                    inbox.push_event(Event::Input(Input::Completion(completion)));
                }
            }
        })?;
    }
    Ok(sender)
}
