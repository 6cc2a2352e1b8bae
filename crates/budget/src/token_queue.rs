//! Fair queuing in two levels, so that a token gains nothing by opening more connections.

use std::hash::Hash;

use foldhash::HashMap;

use crate::FairQueue;

/// Empty queues are pruned once the tokens outnumber the items by this many.
const SPARE_TOKEN_COUNT_MAX: usize = 256;

/// Serves each token an equal share of cost, and each flow an equal share of its token's.
pub struct TokenQueue<Flow, Item> {
    /// Names the token once for each of its items.
    turns: FairQueue<u64, u64>,
    tokens: HashMap<u64, TokenItems<Flow, Item>>,
    item_count: usize,
}

struct TokenItems<Flow, Item> {
    /// Each with its cost.
    items: FairQueue<Flow, (u64, Item)>,
    queued_cost: u64,
}

impl<Flow, Item> Default for TokenQueue<Flow, Item> {
    fn default() -> Self {
        Self { turns: FairQueue::default(), tokens: HashMap::default(), item_count: 0 }
    }
}

impl<Flow: Eq + Hash, Item> TokenQueue<Flow, Item> {
    pub fn push_item(&mut self, token: u64, flow: Flow, cost: u64, item: Item) {
        if self.tokens.len() > self.item_count + SPARE_TOKEN_COUNT_MAX {
            self.tokens.retain(|_, queue| !queue.items.is_empty());
        }
        let create_queue = || TokenItems { items: FairQueue::default(), queued_cost: 0 };
        let queue = self.tokens.entry(token).or_insert_with(create_queue);
        queue.items.push_item(flow, cost, (cost, item));
        queue.queued_cost += cost;
        self.turns.push_item(token, cost, token);
        self.item_count += 1;
    }

    /// Like [`FairQueue::charge_flow`], for both levels.
    pub fn charge_flow(&mut self, token: u64, flow: Flow, cost: u64) {
        self.turns.charge_flow(token, cost);
        if let Some(queue) = self.tokens.get_mut(&token) {
            queue.items.charge_flow(flow, cost);
        }
    }

    pub fn pop_item(&mut self) -> Option<Item> {
        let queue = self.tokens.get_mut(&self.turns.pop_item()?).expect("a turn has a queue");
        let (cost, item) = queue.items.pop_item().expect("a turn has an item");
        queue.queued_cost -= cost;
        self.item_count -= 1;
        Some(item)
    }

    pub fn get_queued_cost(&self, token: u64) -> u64 {
        self.tokens.get(&token).map_or(0, |queue| queue.queued_cost)
    }

    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_share_equally_whatever_their_flows_and_the_flows_of_one_take_turns() {
        let mut queue = TokenQueue::default();
        "aabbcc".chars().for_each(|flow| queue.push_item(1, flow, 10, flow));
        "xxx".chars().for_each(|flow| queue.push_item(2, flow, 10, flow));
        assert_eq!([1, 2].map(|token| queue.get_queued_cost(token)), [60, 30]);
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop_item())), "axbxcxabc");
        assert!(queue.is_empty() && queue.get_queued_cost(1) == 0);
    }
}
