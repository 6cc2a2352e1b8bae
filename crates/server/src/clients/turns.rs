//! Polls the client connections of a busy thread one at a time, fairly by token.
//!
//! The runtime's own queue has no priorities. With every ready connection in it, each step of an
//! admitted request would wait behind all new input, and a token would get time by its connection
//! count (journal/client-turns.md).

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::Duration;

use bursa_budget::ConnectionMemory;
use bursa_gateway::TurnQueue;
use tokio::time::Instant;

thread_local! {
    /// A task never leaves its client thread.
    static SCHEDULER: RefCell<Scheduler> = RefCell::default();
}

#[derive(Default)]
struct Scheduler {
    queue: TurnQueue<Waiter>,
    /// Whether a task runs [`grant_turns`].
    is_granting: bool,
}

struct Waiter {
    task: Waker,
    has_turn: Arc<AtomicBool>,
}

/// Runs `connection`, whose token `memory` names, and records there how long each poll has waited.
/// Must be called on a client thread.
pub async fn run_in_turns<T>(
    mut connection: Pin<&mut (dyn Future<Output = T> + Send + '_)>,
    memory: &ConnectionMemory,
) -> T {
    let has_turn = Arc::new(AtomicBool::new(false));
    // The token and the start of a wait in the queue.
    let mut wait: Option<(u64, Instant)> = None;
    poll_fn(|context| {
        if wait.is_none() && SCHEDULER.with_borrow(Scheduler::is_busy) {
            // A large batch takes several turns, so it would time out behind its token's small requests.
            let token =
                memory.get_client().unwrap_or_default() ^ u64::from(memory.turns.take_batch_turn());
            wait = Some((token, Instant::now()));
            let waiter = Waiter { task: context.waker().clone(), has_turn: Arc::clone(&has_turn) };
            SCHEDULER.with_borrow_mut(|scheduler| scheduler.push_waiter(token, waiter));
        }
        if wait.is_some() && !has_turn.swap(false, Relaxed) {
            return Poll::Pending;
        }
        let ((token, wait_start), start) = (wait.take().unzip(), Instant::now());
        memory.turns.set_delay(wait_start.map_or(Duration::ZERO, |time| start - time));
        let result = connection.as_mut().poll(context);
        let (duration, has_excess) = (start.elapsed(), memory.turns.has_excess());
        SCHEDULER.with_borrow_mut(|it| it.queue.charge_turn(token, duration, has_excess));
        result
    })
    .await
}

/// Call it whenever the thread has run out of work, so that one which keeps up queues no connection.
pub fn start_round() {
    SCHEDULER.with_borrow_mut(|scheduler| scheduler.queue.start_round());
}

impl Scheduler {
    fn is_busy(&self) -> bool {
        self.is_granting || self.queue.is_round_over()
    }

    fn push_waiter(&mut self, token: u64, waiter: Waiter) {
        self.queue.push_waiter(token, waiter);
        if !std::mem::replace(&mut self.is_granting, true) {
            tokio::spawn(grant_turns());
        }
    }
}

/// Grants one turn per pass through the runtime's queue, until no connection waits.
async fn grant_turns() {
    loop {
        if SCHEDULER.with_borrow(|scheduler| scheduler.queue.is_round_over()) {
            // Returns once no other task is runnable, and the sockets and timers are polled.
            tokio::task::yield_now().await;
            start_round();
        }
        let waiter = SCHEDULER.with_borrow_mut(|scheduler| {
            scheduler.is_granting = scheduler.queue.has_waiters();
            scheduler.queue.pop_waiter()
        });
        let Some(Waiter { task, has_turn }) = waiter else { return };
        has_turn.store(true, Relaxed);
        task.wake();
        requeue_task().await;
    }
}

/// Lets the tasks run that are runnable now. Unlike `yield_now`, it causes no poll of the sockets.
async fn requeue_task() {
    let mut is_requeued = false;
    poll_fn(|context| {
        if std::mem::replace(&mut is_requeued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use bursa_budget::MemoryBudget;
    use parking_lot::Mutex;

    use super::*;

    /// The clock stands still, so this makes the following polls wait in the queue.
    fn end_round() {
        SCHEDULER.with_borrow_mut(|it| it.queue.charge_turn(None, Duration::MAX / 2, false));
    }

    #[tokio::test(start_paused = true)]
    async fn admitted_work_another_token_and_a_batch_overtake_the_waiting_connections() {
        let (budget, order) = (MemoryBudget::new(0), Arc::new(Mutex::new(String::new())));
        let spawn_connection = |token: u8, name: char| {
            let (memory, order) = (budget.add_connection(), Arc::clone(&order));
            memory.set_client(&[token; 32]);
            memory.turns.reserve_batch_turns(u64::from(name == 'l'));
            tokio::spawn(async move {
                let connection = pin!(async {
                    order.lock().push(name);
                    tokio::spawn(async move { order.lock().push('.') });
                    let token = memory.get_client().filter(|_| name != 'l');
                    let duration = Duration::from_millis(2);
                    SCHEDULER.with_borrow_mut(|it| it.queue.charge_turn(token, duration, false));
                });
                run_in_turns(connection, &memory).await;
            })
        };
        end_round();
        let connections = [(2, 'a'), (2, 'a'), (2, 'a'), (4, 'b'), (4, 'b'), (4, 'l')];
        let tasks = connections.map(|(token, name)| spawn_connection(token, name));
        futures::future::try_join_all(tasks).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert_eq!(*order.lock(), "a.l.b.a.b.a.");
        assert!(!SCHEDULER.with_borrow(Scheduler::is_busy));
    }
}
