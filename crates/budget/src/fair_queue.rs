//! Self-clocked fair queuing.

use std::collections::BTreeMap;
use std::hash::Hash;

use foldhash::HashMap;

/// The finish times of flows are pruned once there are this many more than twice the items.
const SPARE_FLOW_COUNT_MAX: usize = 1024;

/// Serves each flow an equal share of cost, and the items of one flow in order. A cheap item of a
/// new flow overtakes whatever backlog the others have.
pub struct FairQueue<Flow, Item> {
    /// By virtual finish time, then by arrival.
    items: BTreeMap<(u64, u64), Item>,
    finish_times: HashMap<Flow, u64>,
    virtual_time: u64,
    arrival_count: u64,
}

impl<Flow, Item> Default for FairQueue<Flow, Item> {
    fn default() -> Self {
        let (items, finish_times) = Default::default();
        Self { items, finish_times, virtual_time: 0, arrival_count: 0 }
    }
}

impl<Flow: Eq + Hash, Item> FairQueue<Flow, Item> {
    pub fn push_item(&mut self, flow: Flow, cost: u64, item: Item) {
        let finish_time = self.charge_flow(flow, cost);
        self.arrival_count += 1;
        self.items.insert((finish_time, self.arrival_count), item);
    }

    /// Delays the flow's later items by `cost`, and returns its new finish time. For a cost that is
    /// known only after an item has run.
    pub fn charge_flow(&mut self, flow: Flow, cost: u64) -> u64 {
        if self.finish_times.len() > 2 * self.items.len() + SPARE_FLOW_COUNT_MAX {
            self.finish_times.retain(|_, finish_time| *finish_time > self.virtual_time);
            // Virtual time stands still while only new flows arrive.
            if self.finish_times.len() > self.items.len() + SPARE_FLOW_COUNT_MAX / 2 {
                self.finish_times.clear();
            }
        }
        let finish_time = self.finish_times.entry(flow).or_default();
        *finish_time = self.virtual_time.max(*finish_time) + cost;
        *finish_time
    }

    pub fn pop_item(&mut self) -> Option<Item> {
        let first = self.items.first_entry()?;
        self.virtual_time = first.key().0;
        Some(first.remove())
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_flow_overtakes_a_backlog_and_flows_share_by_cost() {
        let mut queue = FairQueue::default();
        (0..3).for_each(|_| queue.push_item('a', 10, 'a'));
        (0..5).for_each(|_| queue.push_item('b', 4, 'b'));
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop_item())), "bbabbaba");
    }

    #[test]
    fn a_measured_cost_delays_only_its_flow() {
        let mut queue = FairQueue::default();
        queue.charge_flow('a', 100);
        queue.push_item('a', 1, 'a');
        queue.push_item('b', 1, 'b');
        assert_eq!(queue.pop_item(), Some('b'));
    }

    #[test]
    fn finished_flows_are_forgotten() {
        let mut queue = FairQueue::<_, ()>::default();
        for flow in 0..10 * SPARE_FLOW_COUNT_MAX {
            queue.charge_flow(flow, 1);
        }
        assert!(queue.finish_times.len() <= SPARE_FLOW_COUNT_MAX + 1);
    }
}
