//! Divides a thread's time between tokens, however many connections each has.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;

/// The turns of one round take this long together. The thread then polls its sockets, so a request of
/// another token, or an answer from a shard, waits for at most one round.
const ROUND_TIME: Duration = Duration::from_millis(4);

/// A longer turn has probably been preempted, which must not cost its token the following turns.
const CHARGED_TIME_MAX: Duration = Duration::from_millis(10);

/// A token far above its usual rate gets a quarter of the time of another, unless that leaves more.
/// With equal times, a storm would take half of the thread from a token that usually needs most of it.
const EXCESS_COST_FACTOR: u32 = 4;

/// The connections that have work. The token whose turns have taken the least time goes next, and its
/// connections go in order of arrival.
pub struct TurnQueue<Waiter> {
    flows: HashMap<u64, Flow<Waiter>>,
    /// The tokens that have waiters, each after the `used_time` that it had when it was inserted.
    order: BTreeSet<(Duration, u64)>,
    /// The `used_time` of the last token that got a turn. A token that has been idle starts from it.
    virtual_time: Duration,
    round_time: Duration,
}

struct Flow<Waiter> {
    waiters: VecDeque<Waiter>,
    used_time: Duration,
}

impl<Waiter> Default for TurnQueue<Waiter> {
    fn default() -> Self {
        let (flows, order, virtual_time, round_time) = Default::default();
        Self { flows, order, virtual_time, round_time }
    }
}

impl<Waiter> TurnQueue<Waiter> {
    pub fn has_waiters(&self) -> bool {
        !self.order.is_empty()
    }

    pub fn is_round_over(&self) -> bool {
        self.round_time >= ROUND_TIME
    }

    pub fn start_round(&mut self) {
        self.round_time = Duration::ZERO;
        if !self.has_waiters() {
            self.flows.clear();
        }
    }

    pub fn push_waiter(&mut self, token: u64, waiter: Waiter) {
        let create_flow = || Flow { waiters: VecDeque::new(), used_time: Duration::ZERO };
        let flow = self.flows.entry(token).or_insert_with(create_flow);
        if flow.waiters.is_empty() {
            flow.used_time = flow.used_time.max(self.virtual_time);
            self.order.insert((flow.used_time, token));
        }
        flow.waiters.push_back(waiter);
    }

    pub fn pop_waiter(&mut self) -> Option<Waiter> {
        loop {
            let (used_time, token) = self.order.pop_first()?;
            let flow = self.flows.get_mut(&token).expect("a token in the order has a flow");
            // Otherwise a turn was charged since, and the token is only sorted again.
            let waiter = flow.waiters.pop_front_if(|_| flow.used_time == used_time);
            if !flow.waiters.is_empty() {
                self.order.insert((flow.used_time, token));
            }
            if waiter.is_some() {
                self.virtual_time = used_time;
                return waiter;
            }
        }
    }

    /// `token` is absent for a turn that has not waited in the queue.
    pub fn charge_turn(&mut self, token: Option<u64>, duration: Duration, has_excess: bool) {
        self.round_time += duration;
        if let Some(flow) = token.and_then(|token| self.flows.get_mut(&token)) {
            let factor = if has_excess { EXCESS_COST_FACTOR } else { 1 };
            flow.used_time += factor * duration.min(CHARGED_TIME_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Each waiter is its token, and waits again after a turn of `costs_ms[token]`.
    fn count_turns(queue: &mut TurnQueue<u64>, turn_count: usize, costs_ms: [u32; 2]) -> [u32; 2] {
        let mut counts = [0; 2];
        for _ in 0..turn_count {
            let token = queue.pop_waiter().unwrap();
            counts[token as usize] += 1;
            queue.charge_turn(Some(token), MILLISECOND * costs_ms[token as usize], false);
            queue.push_waiter(token, token);
        }
        counts
    }

    #[test]
    fn tokens_get_equal_times_whatever_their_connection_counts() {
        let mut queue = TurnQueue::default();
        (0..2000).for_each(|_| queue.push_waiter(0, 0));
        queue.push_waiter(1, 1);
        assert_eq!(count_turns(&mut queue, 500, [4, 1]), [100, 400]);
    }

    #[test]
    fn an_idle_token_goes_next_but_saves_no_time() {
        let mut queue = TurnQueue::default();
        (0..2000).for_each(|_| queue.push_waiter(0, 0));
        count_turns(&mut queue, 1000, [1, 1]);
        queue.push_waiter(1, 1);
        assert_eq!(count_turns(&mut queue, 1, [1, 1]), [0, 1]);
        assert_eq!(count_turns(&mut queue, 100, [1, 1]), [50, 50]);
    }

    #[test]
    fn a_stall_during_a_turn_costs_its_token_a_bounded_time() {
        let mut queue = TurnQueue::default();
        (0..2).for_each(|token| queue.push_waiter(token, token));
        assert_eq!(count_turns(&mut queue, 1, [1000, 1]), [1, 0]);
        assert_eq!(count_turns(&mut queue, 20, [1, 1]), [5, 15]);
    }
}
