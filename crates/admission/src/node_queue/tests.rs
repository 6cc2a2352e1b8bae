use std::collections::VecDeque;
use std::sync::Arc;

use bursa_protocol::{Transfer, TransferId};

use super::*;
use crate::capacity::TARGET_DELAY;
use crate::{AdmissionController, Ticket};

const STEP: Duration = Duration::from_millis(10);
const SHARD_COUNT: usize = 170;
const TRANSFERS_PER_STEP: u32 = 1000;

/// A node that answers `TRANSFERS_PER_STEP` transfers of all its shards per step, in order.
struct Node {
    node_queue: Arc<NodeQueue>,
    controllers: Vec<AdmissionController<()>>,
    tickets: VecDeque<(usize, Ticket<()>)>,
    now: Duration,
}

impl Node {
    fn new() -> Self {
        let node_queue = Arc::<NodeQueue>::default();
        let create_controller = |_| AdmissionController::with_node_queue(7, node_queue.clone());
        let controllers = (0..SHARD_COUNT).map(create_controller).collect();
        Self { node_queue, controllers, tickets: VecDeque::new(), now: STEP }
    }

    fn admit_transfers(&mut self, shard: usize, transfer_count: u64) -> Option<Ticket<()>> {
        let create = |from| Transfer { id: TransferId::nil(), from, to: 0, amount: 1, max_fee: 0 };
        let mut transfers = (0..transfer_count).map(create).collect();
        let controller = &mut self.controllers[shard];
        Some(controller.admit_transfers((), &mut transfers, Duration::MAX, self.now).ok()?.ticket)
    }

    /// Offers three times the node's rate for 10 s. Returns the last delay and the answered transfers.
    fn run_overload(&mut self, busy_permille: u32) -> (Duration, u32) {
        let (mut delay, mut answered_count) = (Duration::ZERO, 0);
        for step in 1..=1000 {
            self.node_queue.record_load(busy_permille);
            for shard in 0..SHARD_COUNT {
                let ticket = self.admit_transfers(shard, 18);
                self.tickets.extend(ticket.map(|ticket| (shard, ticket)));
            }
            self.now += STEP;
            while answered_count < step * TRANSFERS_PER_STEP
                && let Some((shard, ticket)) = self.tickets.pop_front()
            {
                delay = self.now - ticket.admitted_at;
                answered_count += ticket.transfer_count;
                self.controllers[shard].complete_request(ticket, self.now);
            }
        }
        (delay, answered_count)
    }
}

#[test]
fn a_saturated_node_keeps_its_goodput_and_the_target_delay() {
    let (delay, answered_count) = Node::new().run_overload(1000);
    assert!((TARGET_DELAY / 2..TARGET_DELAY * 3 / 2).contains(&delay), "the delay is {delay:?}");
    assert!(answered_count >= 1000 * TRANSFERS_PER_STEP, "{answered_count} transfers are answered");
}

#[test]
fn the_shards_of_a_node_that_is_not_saturated_are_independent() {
    let (delay, _) = Node::new().run_overload(SATURATED_PERMILLE_MIN - 1);
    assert!(delay > 10 * TARGET_DELAY, "the delay is {delay:?}");
}

#[test]
fn stalled_shards_leave_an_equal_share_until_the_saturation_ends() {
    let mut node = Node::new();
    let tickets = Vec::from_iter((1..10).map(|shard| node.admit_transfers(shard, 16_000)));
    node.node_queue.record_load(1000);
    let count_admitted = |node: &mut Node| {
        let ticket = node.admit_transfers(0, 16_000).expect("the shard has a share");
        let transfer_count = ticket.transfer_count;
        node.controllers[0].release_request(ticket);
        transfer_count
    };
    assert_eq!(count_admitted(&mut node), (CAPACITY_MIN / 10 * 4).div_ceil(5));
    (0..LIMITED_SAMPLE_COUNT).for_each(|_| node.node_queue.record_load(0));
    assert_eq!(count_admitted(&mut node), 16_000);

    for (shard, ticket) in (1..).zip(tickets) {
        node.controllers[shard].release_request(ticket.expect("the node was not saturated"));
    }
    let NodeQueue { queued_count, busy_shard_count, .. } = &*node.node_queue;
    assert_eq!([queued_count, busy_shard_count].map(|count| count.load(Relaxed)), [0, 0]);
}
