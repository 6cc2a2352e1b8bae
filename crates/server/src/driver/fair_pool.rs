//! Threads that run clients' reads of the history, fairly between tokens and their flows.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use bursa_budget::{TokenQueue, lower_thread_priority};
use bursa_replica::{Input, Job};
use parking_lot::{Condvar, Mutex};

use super::{Event, Flow, Inbox};
use crate::process::spawn_thread;

/// A job is charged this when it is queued, and its real time in microseconds after it has run.
const MINIMUM_COST: u64 = 50;

#[derive(Default)]
pub struct FairPool {
    queue: Mutex<TokenQueue<Flow, (Flow, Job)>>,
    wake: Condvar,
}

impl FairPool {
    pub fn start(
        name: &str,
        thread_count: usize,
        has_low_priority: bool,
        inbox: &Arc<Inbox>,
    ) -> io::Result<Arc<Self>> {
        let pool = Arc::<Self>::default();
        for _ in 0..thread_count {
            let (pool, inbox) = (Arc::clone(&pool), Arc::clone(inbox));
            spawn_thread(name, move || {
                if has_low_priority {
                    lower_thread_priority();
                }
                pool.run_jobs(&inbox)
            })?;
        }
        Ok(pool)
    }

    pub fn submit_job(&self, flow: Flow, job: Job) {
        self.queue.lock().push_item(flow.token, flow, MINIMUM_COST, (flow, job));
        self.wake.notify_one();
    }

    fn run_jobs(&self, inbox: &Inbox) {
        loop {
            let mut queue = self.queue.lock();
            self.wake.wait_while(&mut queue, |queue| queue.is_empty());
            let (flow, job) = queue.pop_item().expect("the queue is not empty");
            drop(queue);
            let started_at = Instant::now();
            let completion = job.run();
            self.queue.lock().charge_flow(
                flow.token,
                flow,
                started_at.elapsed().as_micros() as u64,
            );
            inbox.push_event(Event::Input(Input::Completion(completion)));
        }
    }
}
