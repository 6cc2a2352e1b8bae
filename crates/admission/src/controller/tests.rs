use std::collections::VecDeque;

use bursa_protocol::{AccountId, BATCH_LENGTH_MAX, TransferId};

use super::*;
use crate::capacity::CAPACITY_MIN;

const STEP: Duration = Duration::from_millis(10);
const HEAVY_PAYER: AccountId = 1;

/// Each flow has a token of its own.
impl TokenFlow for u8 {
    fn get_token(&self) -> u64 {
        (*self).into()
    }
}

/// A token and a connection.
impl TokenFlow for (u64, u32) {
    fn get_token(&self) -> u64 {
        self.0
    }
}

fn create_transfers(payers: impl IntoIterator<Item = AccountId>) -> Vec<Transfer> {
    let create = |from| Transfer { id: TransferId::nil(), from, to: 0, amount: 1, max_fee: 0 };
    payers.into_iter().map(create).collect()
}

/// A shard that answers a fixed number of transfers per step, in order.
struct Shard {
    controller: AdmissionController<u8>,
    queue: VecDeque<Ticket<u8>>,
    transfers_per_step: u32,
    allowance: u32,
    now: Duration,
    answered_count: u32,
}

impl Shard {
    fn new(transfers_per_step: u32) -> Self {
        let (controller, queue) = (AdmissionController::new(7), VecDeque::new());
        Self { controller, queue, transfers_per_step, allowance: 0, now: STEP, answered_count: 0 }
    }

    /// Returns the payers of the admitted transfers.
    fn submit(&mut self, flow: u8, payers: impl IntoIterator<Item = AccountId>) -> Vec<AccountId> {
        let mut transfers = create_transfers(payers);
        match self.controller.admit_transfers(flow, &mut transfers, Duration::MAX, self.now) {
            Ok(admission) => self.queue.push_back(admission.ticket),
            Err(_) => transfers.clear(),
        }
        transfers.iter().map(|transfer| transfer.from).collect()
    }

    fn get_status(&self) -> AdmissionStatus {
        self.controller.get_status(self.now)
    }

    fn get_queueing_delay(&self) -> Duration {
        Duration::from_micros(self.get_status().queueing_delay_us)
    }

    fn run_step(&mut self) {
        self.now += STEP;
        self.allowance += self.transfers_per_step;
        while let Some(ticket) = self.queue.pop_front_if(|it| it.transfer_count <= self.allowance) {
            self.allowance -= ticket.transfer_count;
            self.answered_count += ticket.transfer_count;
            self.controller.complete_request(ticket, self.now);
        }
        if self.queue.is_empty() {
            self.allowance = 0;
        }
    }
}

#[test]
fn overload_keeps_the_goodput_and_the_target_delay_at_any_speed() {
    for rate in [1000, 3000, 15_000] {
        let mut shard = Shard::new(rate);
        for _ in 0..1000 {
            (0..5).for_each(|_| drop(shard.submit(0, vec![HEAVY_PAYER; rate as usize])));
            shard.run_step();
        }
        assert!(shard.answered_count > 990 * rate, "{} at {rate}", shard.answered_count);
        let delay = shard.get_queueing_delay();
        assert!(TARGET_DELAY / 2 < delay && delay < TARGET_DELAY, "{delay:?} at {rate}");
        let shed_count = shard.get_status().shed_count as u32;
        assert_eq!(shed_count + shard.answered_count + shard.controller.queued_count, 5000 * rate);
        assert!(shard.get_status().is_shedding);
        (0..1000).for_each(|_| shard.run_step());
        assert_eq!(
            (shard.get_status().is_shedding, shard.get_queueing_delay()),
            (false, Duration::ZERO)
        );
    }
}

#[test]
fn light_payers_in_a_heavy_request_are_admitted() {
    let (mut shard, mut light_count) = (Shard::new(5000), 0);
    for step in 0..500 {
        let light_payers = (0..100).map(|index| 1000 + 100 * step + index);
        let admitted = shard.submit(0, [HEAVY_PAYER; 16_000].into_iter().chain(light_payers));
        light_count += admitted.iter().filter(|&&payer| payer != HEAVY_PAYER).count();
        shard.run_step();
    }
    assert!(shard.get_status().shed_count > 500 * 10_000);
    assert_eq!(light_count, 500 * 100);
}

#[test]
fn a_flood_of_distinct_payers_leaves_room_for_another_connection() {
    let mut shard = Shard::new(1000);
    for step in 0..1500 {
        shard.submit(0, (0..10_000).map(|index| 10_000 * step + index));
        assert_eq!(shard.submit(1, [HEAVY_PAYER; 10]).len(), 10, "step {step}");
        shard.run_step();
    }
    assert!(shard.get_queueing_delay() < TARGET_DELAY);
}

#[test]
fn nothing_is_shed_after_a_stall_of_a_half_loaded_shard() {
    let mut shard = Shard::new(10_000);
    for step in 0..600 {
        assert_eq!(shard.submit(0, [HEAVY_PAYER; 5000]).len(), 5000, "step {step}");
        if step == 300 {
            shard.now += Duration::from_secs(2);
            shard.run_step();
            // What the client has held back meanwhile.
            for _ in 0..10 {
                assert_eq!(shard.submit(0, [HEAVY_PAYER; 10_000]).len(), 10_000);
            }
        }
        shard.run_step();
    }
}

#[test]
fn a_slow_shard_still_takes_one_batch_and_a_quiet_one_a_burst() {
    let mut shard = Shard::new(BATCH_LENGTH_MAX as u32);
    for _ in 0..8 {
        shard.submit(0, [HEAVY_PAYER]);
        shard.now += Duration::from_secs(8);
        shard.run_step();
    }
    assert_eq!(shard.controller.get_capacity(), CAPACITY_MIN);
    assert_eq!(shard.submit(0, [HEAVY_PAYER; BATCH_LENGTH_MAX]).len(), BATCH_LENGTH_MAX);
    assert_eq!(shard.submit(0, [HEAVY_PAYER; 100]), []);

    shard.run_step();
    for _ in 0..10 {
        assert_eq!(shard.submit(0, [HEAVY_PAYER; BATCH_LENGTH_MAX]).len(), BATCH_LENGTH_MAX);
    }
}

#[test]
fn a_request_that_would_time_out_is_shed_from_its_header() {
    let mut shard = Shard::new(0);
    (0..8).for_each(|_| drop(shard.submit(0, [HEAVY_PAYER; BATCH_LENGTH_MAX])));
    let mut check = |timeout_ms| {
        shard.controller.check_header(1, 5, Duration::from_millis(timeout_ms), shard.now)
    };
    assert_eq!(check(251), Ok(()));
    assert_eq!(check(250), Err(RequestError::Shed { retry_after_ms: 125 }));
    assert_eq!(shard.get_status().shed_count, 5);
}

#[test]
fn results_refer_to_the_request_as_it_was_sent() {
    let mut shard = Shard::new(0);
    while !shard.submit(0, [HEAVY_PAYER; 1000]).is_empty() {}
    let mut transfers = create_transfers([HEAVY_PAYER, 2, HEAVY_PAYER, 3]);
    let AdmittedRequest { ticket, indexes, shed } =
        shard.controller.admit_transfers(0, &mut transfers, Duration::MAX, shard.now).unwrap();
    assert_eq!(transfers, create_transfers([2, 3]));
    let overloaded = TransferResult::Unknown { reason: UnknownReason::Overloaded };
    assert_eq!(shed.unwrap().results, [(0, overloaded), (2, overloaded)]);

    let saved = TransferResult::Saved { fee: 0, sequence: 0, replayed: false };
    let mut updates =
        TransferUpdates { results: vec![(1, saved)], credited: vec![0], ..Default::default() };
    indexes.restore_indexes(&mut updates);
    assert_eq!((updates.results, updates.credited), (vec![(3, saved)], vec![1]));

    shard.queue.into_iter().chain([ticket]).for_each(|it| shard.controller.release_request(it));
    assert_eq!((shard.controller.queued_count, shard.controller.flow_counts.len()), (0, 0));
}

#[test]
fn a_token_with_thousands_of_connections_leaves_room_for_another() {
    let mut controller = AdmissionController::new(7);
    let capacity = controller.get_capacity();
    let mut admit_batch = |flow: (u64, u32), length: u64| {
        let payers = (0..length).map(|index| u64::from(flow.1) * length + index);
        let mut transfers = create_transfers(payers);
        let admitted = controller.admit_transfers(flow, &mut transfers, Duration::MAX, STEP);
        admitted.map_or(0, |admitted| admitted.ticket.transfer_count)
    };
    let heavy_count: u32 = (0..4096).map(|connection| admit_batch((1, connection), 64)).sum();
    assert!(heavy_count <= capacity / 10 * 9, "the token holds {heavy_count} transfers");
    assert_eq!(admit_batch((2, 4096), 64), 64);
}
