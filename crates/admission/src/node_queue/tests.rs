use std::collections::VecDeque;
use std::sync::Arc;

use bursa_protocol::{Transfer, TransferId};

use super::*;
use crate::capacity::{CAPACITY_MIN, TARGET_DELAY};
use crate::{AdmissionController, Ticket};

const STEP: Duration = Duration::from_millis(10);
const SHARD_COUNT: usize = 170;
const TRANSFERS_PER_STEP: u32 = 1000;
const HEAVY_FLOW: u8 = 0;
const LIGHT_FLOW: u8 = 1;

/// A node that answers `TRANSFERS_PER_STEP` transfers of all its shards per step, in order.
struct Node {
    node_queue: Arc<NodeQueue>,
    controllers: Vec<AdmissionController<u8>>,
    tickets: VecDeque<(usize, Ticket<u8>)>,
    now: Duration,
    answered_count: u32,
}

impl Node {
    fn new() -> Self {
        let node_queue = Arc::<NodeQueue>::default();
        let create_controller = |_| AdmissionController::with_node_queue(7, node_queue.clone());
        let controllers = (0..SHARD_COUNT).map(create_controller).collect();
        Self { node_queue, controllers, tickets: VecDeque::new(), now: STEP, answered_count: 0 }
    }

    fn admit_transfers(
        &mut self,
        shard: usize,
        flow: u8,
        transfer_count: u64,
    ) -> Option<Ticket<u8>> {
        let create = |from| Transfer { id: TransferId::nil(), from, to: 0, amount: 1, max_fee: 0 };
        let mut transfers = (0..transfer_count).map(create).collect();
        let controller = &mut self.controllers[shard];
        Some(controller.admit_transfers(flow, &mut transfers, Duration::MAX, self.now).ok()?.ticket)
    }

    /// Returns whether any of the transfers were admitted.
    fn submit_transfers(&mut self, shard: usize, flow: u8, transfer_count: u64) -> bool {
        let ticket = self.admit_transfers(shard, flow, transfer_count);
        ticket.map(|ticket| self.tickets.push_back((shard, ticket))).is_some()
    }

    /// Returns the delay of the last request that is answered in the step.
    fn run_step(&mut self) -> Duration {
        let answered_count_min =
            (self.now.as_millis() / STEP.as_millis()) as u32 * TRANSFERS_PER_STEP;
        let mut delay = Duration::ZERO;
        self.now += STEP;
        while self.answered_count < answered_count_min
            && let Some((shard, ticket)) = self.tickets.pop_front()
        {
            delay = self.now - ticket.admitted_at;
            self.answered_count += ticket.transfer_count;
            self.controllers[shard].complete_request(ticket, self.now);
        }
        delay
    }

    /// Offers three times the node's rate for 10 s. Returns the last delay and the answered transfers.
    fn run_overload(&mut self, busy_permille: u32) -> (Duration, u32) {
        let mut delay = Duration::ZERO;
        for _ in 0..1000 {
            self.node_queue.record_load(busy_permille);
            for shard in 0..SHARD_COUNT {
                self.submit_transfers(shard, HEAVY_FLOW, 18);
            }
            delay = self.run_step();
        }
        (delay, self.answered_count)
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
fn a_saturated_node_keeps_room_for_a_light_connection_on_a_flooded_shard() {
    for flooded_shard_count in [1, 10, 100] {
        let mut node = Node::new();
        let transfer_count = 3 * u64::from(TRANSFERS_PER_STEP) / flooded_shard_count as u64;
        for step in 0..600 {
            node.node_queue.record_load(1000);
            for shard in 0..flooded_shard_count {
                node.submit_transfers(shard, HEAVY_FLOW, transfer_count);
            }
            let is_admitted = node.submit_transfers(0, LIGHT_FLOW, 1);
            assert!(is_admitted, "shed at step {step} with {flooded_shard_count} flooded shards");
            node.run_step();
        }
        let queued_count = node.node_queue.queued_count.load(Relaxed);
        let queued_count_max =
            TRANSFERS_PER_STEP * (TARGET_DELAY * 3 / 2).div_duration_f64(STEP) as u32;
        assert!(queued_count < queued_count_max, "{queued_count} transfers are queued");
    }
}

#[test]
fn stalled_shards_leave_an_equal_share_until_the_saturation_ends() {
    let mut node = Node::new();
    node.node_queue.capacity.store(CAPACITY_MIN, Relaxed);
    let tickets =
        Vec::from_iter((1..10).map(|shard| node.admit_transfers(shard, HEAVY_FLOW, 16_000)));
    node.node_queue.record_load(1000);
    let count_admitted = |node: &mut Node| {
        let ticket = node.admit_transfers(0, HEAVY_FLOW, 16_000).expect("the shard has a share");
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

#[test]
fn a_saturated_node_that_has_answered_nothing_yet_takes_a_burst() {
    let mut node = Node::new();
    node.node_queue.record_load(1000);
    (0..SHARD_COUNT).for_each(|shard| assert!(node.submit_transfers(shard, HEAVY_FLOW, 1000)));
    assert_eq!(node.node_queue.queued_count.load(Relaxed), 1000 * SHARD_COUNT as u32);
}
