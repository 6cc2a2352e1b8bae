use std::time::Duration;

use bursa_protocol::*;

use crate::window::{WINDOW_MAX, WINDOW_MIN};
use crate::*;

const CREDITED: TransferResult =
    TransferResult::Credited { fee: 0, sequence: None, replayed: false };
const OVERLOADED: TransferResult = TransferResult::Unknown { reason: UnknownReason::Overloaded };
const TIMED_OUT: TransferResult = TransferResult::Unknown { reason: UnknownReason::Timeout };
const HEAVY_PAYER: AccountId = 0;

struct Fixture {
    core: ClientCore,
    now: Duration,
}

impl Fixture {
    fn new(policy: FlowPolicy) -> Self {
        Self { core: ClientCore::new(policy), now: Duration::ZERO }
    }

    fn advance_ms(&mut self, milliseconds: u64) {
        self.now += Duration::from_millis(milliseconds);
    }

    fn open_call(&mut self, payers: &[AccountId], resend_count: usize, overload_ms: u64) -> Call {
        let create_transfer =
            |&from| Transfer { id: TransferId::nil(), from, to: 1, amount: 1, max_fee: 0 };
        let options = CallOptions {
            wait: Wait::Credited,
            resend_count,
            deadline: self.now + Duration::from_secs(10),
            overload_deadline: self.now + Duration::from_millis(overload_ms),
        };
        self.core.open_call(payers.iter().map(create_transfer).collect(), options)
    }

    /// Returns the ticket of the admitted transfers, and their number.
    fn offer_transfers(
        &mut self,
        payers: &[AccountId],
        resend_count: usize,
    ) -> Option<(TicketId, usize)> {
        let mut call = self.open_call(payers, resend_count, 0);
        self.core.close_call(payers.len());
        let mut attempt = call.start_attempt(&mut self.core, self.now)?;
        Some((attempt.ticket, call.create_request(&mut attempt).len()))
    }

    fn fill_with_heavy_payer(&mut self) {
        while self.offer_transfers(&[HEAVY_PAYER; 4096], 0).is_some() {}
    }

    fn poll_tickets(&mut self) -> Vec<(TicketId, Verdict)> {
        std::iter::from_fn(|| self.core.poll_ticket(self.now)).collect()
    }

    fn answer_ticket(&mut self, ticket: TicketId) {
        let response = Response::Transfers(TransferUpdates::default());
        self.core.record_response(ticket, &response, self.now);
    }

    fn shed_ticket(&mut self, ticket: TicketId) {
        let response = Response::Failed(RequestError::Shed { retry_after_ms: 1 });
        self.core.record_response(ticket, &response, self.now);
        self.core.release_ticket(ticket);
    }
}

fn create_updates(results: &[(u32, TransferResult)], retry_after_ms: u32) -> TransferUpdates {
    TransferUpdates { results: results.into(), retry_after_ms, ..TransferUpdates::default() }
}

fn take_results(call: &mut Call) -> Vec<(u32, TransferResult)> {
    std::iter::from_fn(|| call.poll_updates()).flat_map(|it| it.updates.results).collect()
}

#[test]
fn a_heavy_payer_leaves_room_for_light_ones() {
    let mut fixture = Fixture::new(FlowPolicy::default());
    fixture.fill_with_heavy_payer();
    assert!(fixture.core.get_held_count() < 3 * WINDOW_MAX);
    let mut payers = Vec::from_iter((1..=2000).map(|index| index * 64));
    payers.extend([HEAVY_PAYER; 2000]);
    assert_eq!(fixture.offer_transfers(&payers, 0).unwrap().1, 2000);

    // What light payers send during a slow commit, in which no room is freed.
    let mut payers = Vec::from_iter((1..=WINDOW_MAX as u64 / 2).map(|index| index * 64));
    payers.extend([HEAVY_PAYER; 2000]);
    assert_eq!(fixture.offer_transfers(&payers, 0).unwrap().1 / 1000, WINDOW_MAX / 2 / 1000);
}

#[test]
fn a_copy_of_the_admission_predicts_what_is_shed() {
    let mut fixture = Fixture::new(FlowPolicy::default());
    assert!(fixture.core.copy_admission().is_none());
    fixture.fill_with_heavy_payer();
    let mut admission = fixture.core.copy_admission().unwrap();
    assert!(!admission.try_admit(HEAVY_PAYER, false) && admission.try_admit(64, false));
}

#[test]
fn resends_have_a_budget_while_room_is_short() {
    let mut fixture = Fixture::new(FlowPolicy::default());
    let payers = Vec::from_iter(1..=10_000);
    assert_eq!(fixture.offer_transfers(&payers, payers.len()).unwrap().1, payers.len());
    fixture.fill_with_heavy_payer();
    while fixture.offer_transfers(&payers, payers.len()).is_some() {}
    // Half are new, and each ten of those earn one resend.
    assert_eq!(fixture.offer_transfers(&payers, 5000).unwrap().1, 5500);
}

#[test]
fn the_queue_follows_its_order_and_expires() {
    for (order, expected_offset) in [(QueueOrder::OldestFirst, 0), (QueueOrder::NewestFirst, 2)] {
        let mut fixture = Fixture::new(FlowPolicy::Shed(order));
        let (first, _) = fixture.offer_transfers(&vec![HEAVY_PAYER; WINDOW_MAX], 0).unwrap();
        assert_eq!(fixture.poll_tickets(), [(first, Verdict::Send)]);
        let queued = [1, 2, 3].map(|it| fixture.offer_transfers(&[it], 0).unwrap().0);
        assert_eq!(fixture.poll_tickets(), []);
        fixture.answer_ticket(first);
        assert_eq!(fixture.core.poll_ticket(fixture.now).unwrap().0, queued[expected_offset]);
        fixture.advance_ms(1001);
        let verdicts = Vec::from_iter(fixture.poll_tickets().into_iter().map(|it| it.1));
        assert_eq!((verdicts, fixture.core.get_held_count()), (vec![Verdict::Expired; 2], 1));
    }
}

#[test]
fn shedding_shrinks_the_window_once_per_round_trip_and_answers_restore_it() {
    let mut fixture = Fixture::new(FlowPolicy::default());
    let mut run_round_trip = |finish_ticket: fn(&mut Fixture, TicketId)| {
        fixture.advance_ms(1);
        fixture.fill_with_heavy_payer();
        let tickets = fixture.poll_tickets();
        tickets.iter().for_each(|&(ticket, _)| finish_ticket(&mut fixture, ticket));
        // The last request of a window may exceed it.
        tickets.len() * 4096 / WINDOW_MIN * WINDOW_MIN
    };
    assert_eq!(run_round_trip(Fixture::answer_ticket), 4 * WINDOW_MIN);
    let sizes = [(); 2].map(|()| run_round_trip(Fixture::shed_ticket));
    assert_eq!(sizes, [WINDOW_MAX, WINDOW_MAX / 4 * 3]);
    assert_eq!([(); 15].map(|()| run_round_trip(Fixture::shed_ticket))[14], WINDOW_MIN);
    assert!([(); 90].map(|()| run_round_trip(Fixture::answer_ticket))[89] >= WINDOW_MAX);
}

/// The node never sheds, as if the queue were in the network.
#[test]
fn a_lasting_overload_keeps_the_shard_busy_with_a_short_queue() {
    const SERVED_PER_STEP: usize = 1000;
    let mut fixture = Fixture::new(FlowPolicy::default());
    let payers = vec![HEAVY_PAYER; SERVED_PER_STEP];
    let (mut sizes, mut sent) = (std::collections::BTreeMap::new(), Vec::new());
    let (mut served_count, mut service_credit) = (0, 0);
    for step in 0..4000 {
        fixture.advance_ms(10);
        let is_steady = step >= 2000;
        let light_ticket = fixture.offer_transfers(&[64 * (step + 1)], 0);
        assert!(light_ticket.is_some() || !is_steady, "step {step}");
        sizes.extend(light_ticket);
        (0..5).for_each(|_| sizes.extend(fixture.offer_transfers(&payers, 0)));
        for (ticket, verdict) in fixture.poll_tickets() {
            assert!(verdict == Verdict::Send || !is_steady, "step {step}");
            sent.extend((verdict == Verdict::Send).then_some(ticket));
        }
        service_credit += SERVED_PER_STEP;
        while !sent.is_empty() && sizes[&sent[0]] <= service_credit {
            let ticket = sent.remove(0);
            service_credit -= sizes[&ticket];
            served_count += sizes[&ticket];
            fixture.answer_ticket(ticket);
        }
        // One second of work.
        assert!(fixture.core.get_held_count() < 100 * SERVED_PER_STEP || !is_steady, "step {step}");
        assert!(!sent.is_empty(), "step {step}");
    }
    assert!(served_count > 3999 * SERVED_PER_STEP);
}

#[test]
fn a_stall_does_not_shrink_the_window() {
    let mut fixture = Fixture::new(FlowPolicy::default());
    for latency_ms in [10, 10, 2000] {
        let (ticket, _) = fixture.offer_transfers(&[HEAVY_PAYER; 4096], 0).unwrap();
        assert_eq!(fixture.poll_tickets(), [(ticket, Verdict::Send)]);
        fixture.advance_ms(latency_ms);
        fixture.answer_ticket(ticket);
    }
    fixture.fill_with_heavy_payer();
    // 4,096 transfers per 10 ms, for the target delay of 400 ms.
    assert!(fixture.poll_tickets().len() >= 40);
}

#[test]
fn a_latency_that_no_window_shortens_does_not_throttle_for_good() {
    let mut fixture = Fixture::new(FlowPolicy::default());
    let mut run_round_trip = |latency_ms| {
        fixture.fill_with_heavy_payer();
        let tickets = fixture.poll_tickets();
        fixture.advance_ms(latency_ms);
        tickets.iter().for_each(|&(ticket, _)| fixture.answer_ticket(ticket));
        tickets.iter().filter(|ticket| ticket.1 == Verdict::Send).count() * 4096
    };
    run_round_trip(1);
    let sizes = [(); 60].map(|()| run_round_trip(800));
    assert!(
        sizes.iter().any(|&size| size < 2 * WINDOW_MIN) && sizes[59] >= WINDOW_MAX,
        "{sizes:?}"
    );
}

#[test]
fn unlimited_policy_sends_everything() {
    let mut fixture = Fixture::new(FlowPolicy::Unlimited);
    let payers = vec![HEAVY_PAYER; WINDOW_MAX];
    for _ in 0..4 {
        let (ticket, admitted_count) = fixture.offer_transfers(&payers, 0).unwrap();
        assert_eq!(
            (fixture.poll_tickets(), admitted_count),
            (vec![(ticket, Verdict::Send)], WINDOW_MAX)
        );
    }
}

#[test]
fn a_shed_transfer_is_resent_after_the_hint_while_its_attempt_goes_on() {
    let mut fixture = Fixture::new(FlowPolicy::default());
    let mut call = fixture.open_call(&[1, 2], 0, 10_000);
    let mut first = call.start_attempt(&mut fixture.core, fixture.now).unwrap();
    call.record_updates(&mut first, create_updates(&[(1, OVERLOADED)], 700), fixture.now).unwrap();
    fixture.advance_ms(699);
    assert!(call.start_attempt(&mut fixture.core, fixture.now).is_none());
    fixture.advance_ms(1);
    let mut second = call.start_attempt(&mut fixture.core, fixture.now).unwrap();
    assert_eq!(call.create_request(&mut second)[0].from, 2);
    for attempt in [&mut second, &mut first] {
        call.record_updates(attempt, create_updates(&[(0, CREDITED)], 0), fixture.now).unwrap();
    }
    assert_eq!(take_results(&mut call), [(1, CREDITED), (0, CREDITED)]);
    assert!(call.is_done());
}

#[test]
fn overloaded_is_reported_only_if_every_attempt_was_shed() {
    for (redirect, expected) in
        [(None, OVERLOADED), (Some(false), TIMED_OUT), (Some(true), TIMED_OUT)]
    {
        let mut fixture = Fixture::new(FlowPolicy::default());
        let mut call = fixture.open_call(&[1], 0, 0);
        let attempt = call.start_attempt(&mut fixture.core, fixture.now).unwrap();
        redirect.inspect(|&is_abandoned| call.record_redirect(&attempt, is_abandoned));
        call.finish_attempt(attempt, AttemptEnd::Shed { retry_after_ms: 300 }, fixture.now);
        let updates = TransferUpdates { is_last: true, ..create_updates(&[(0, expected)], 300) };
        assert_eq!(call.poll_updates(), Some(CallUpdates { updates, is_shed_by_client: false }));
    }
}

#[test]
fn calls_wait_out_an_overload_only_up_to_a_memory_limit() {
    let mut fixture = Fixture::new(FlowPolicy::default());
    fixture.fill_with_heavy_payer();
    let mut waiting_count = 0;
    let updates = loop {
        let mut call = fixture.open_call(&[HEAVY_PAYER; BATCH_LENGTH_MAX], 0, 10_000);
        assert!(call.start_attempt(&mut fixture.core, fixture.now).is_none());
        match call.poll_updates() {
            Some(updates) => break updates,
            None => waiting_count += BATCH_LENGTH_MAX,
        }
    };
    assert_eq!(waiting_count, 1 << 21);
    assert!(updates.is_shed_by_client && updates.updates.retry_after_ms > 0);
    assert!(updates.updates.results.iter().all(|result| result.1 == OVERLOADED));
}
