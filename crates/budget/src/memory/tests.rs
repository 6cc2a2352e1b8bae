use futures::{FutureExt, poll};

use super::MemoryClass::{Page, Payroll, Request, Transfer};
use super::*;

const MIB: usize = 1 << 20;

fn connect(budget: &Arc<MemoryBudget>, token: u8) -> Arc<ConnectionMemory> {
    let connection = budget.add_connection();
    connection.set_client(&[token; 32]);
    connection
}

/// Reserves `bytes` on one new connection of `token` after another, until one is refused.
fn fill_share(
    budget: &Arc<MemoryBudget>,
    token: u8,
    class: MemoryClass,
    bytes: usize,
) -> Vec<Reservation> {
    std::iter::from_fn(|| connect(budget, token).try_reserve(class, bytes)).collect()
}

fn get_token_bytes(budget: &MemoryBudget, token: u8, class: MemoryClass) -> usize {
    budget.state.lock().pools[class as usize].get_token_bytes(get_client_key(&[token; 32]))
}

#[test]
fn transfers_and_payrolls_have_their_own_capacity() {
    let budget = MemoryBudget::with_transfer_capacity(64 * MIB, 256 * MIB);
    let reservations = [Request, Page, Transfer].map(|it| fill_share(&budget, 2, it, 4 * MIB));
    assert_eq!(reservations.each_ref().map(Vec::len), [9, 9, 37]);
    assert_eq!(fill_share(&budget, 2, Payroll, PAYROLL_JOB_BYTES / 4 * 3).len(), 1);
}

#[test]
fn many_tokens_together_stay_within_the_capacity_and_return_all_of_it() {
    let budget = MemoryBudget::with_transfer_capacity(64 * MIB, 256 * MIB);
    for _ in 0..2 {
        let reservations = [Request, Page, Transfer].map(|class| {
            Vec::from_iter((1..100).flat_map(|it| fill_share(&budget, 2 * it, class, 4 * MIB)))
        });
        assert_eq!(reservations.each_ref().map(Vec::len), [14, 14, 56]);
    }
}

#[test]
fn large_reservations_leave_room_for_small_ones_and_for_the_other_class() {
    let budget = MemoryBudget::new(256 * MIB);
    let steps = [(Page, 16 * MIB), (Page, MIB / 4), (Request, 4 * MIB), (Request, MIB / 4)];
    let reservations = steps.map(|(class, bytes)| fill_share(&budget, 2, class, bytes));
    assert_eq!(reservations.each_ref().map(Vec::len), [9, 64, 37, 48]);
    assert!(connect(&budget, 2).try_reserve(Request, 1024).is_some());
    assert_eq!([(); 2].map(|()| budget.take_heavy_clients().len()), [1, 0]);
    drop(reservations);
    assert_eq!([Page, Request].map(|class| get_token_bytes(&budget, 2, class)), [0; 2]);
    assert_eq!(fill_share(&budget, 4, Page, 224 * MIB).len(), 1);
}

#[test]
fn a_token_with_any_number_of_connections_leaves_room_for_the_largest_page_of_another() {
    for bytes in [16 << 10, MIB, 38 * MIB] {
        let budget = MemoryBudget::new(192 * MIB);
        let _held = [bytes, 16 << 10].map(|bytes| fill_share(&budget, 2, Page, bytes));
        assert!(connect(&budget, 4).try_reserve(Page, 38 * MIB).is_some(), "{bytes} bytes each");
    }
}

#[test]
fn a_token_at_its_share_marks_no_lighter_token_for_eviction() {
    let budget = MemoryBudget::new(192 * MIB);
    let _light = connect(&budget, 4).try_reserve(Page, MIB);
    let _heavy = fill_share(&budget, 2, Page, MIB);
    assert_eq!(Vec::from_iter(budget.take_heavy_clients()), [get_client_key(&[2; 32])]);
    assert!(connect(&budget, 4).try_reserve(Page, 100 * MIB).is_none());
    assert_eq!(budget.take_heavy_clients().len(), 2);
}

#[test]
fn stalled_shards_leave_room_for_the_others_whatever_the_number_of_tokens() {
    for (token_count, shard_count) in [(1, 1), (1, 4), (100, 4), (100, 64)] {
        let budget = MemoryBudget::new(192 * MIB);
        let start_request = |index: u32| {
            let connection = connect(&budget, 2 * (index % token_count) as u8);
            let reservation = connection.try_reserve(Page, MIB).expect("healthy shards have room");
            let charge =
                budget.charge_stall(connection.get_client()?, index % shard_count, (Page, MIB))?;
            Some((reservation, charge))
        };
        let waiting_requests = Vec::from_iter((0..1000).filter_map(start_request));
        assert!(waiting_requests.len() >= 40, "{} requests wait", waiting_requests.len());
        assert!(fill_share(&budget, 0, Page, MIB).len() >= 12);
        drop(waiting_requests);
        assert!(start_request(0).is_some());
    }
}

#[test]
fn each_request_of_a_proxy_is_charged_to_its_own_token() {
    let budget = MemoryBudget::new(192 * MIB);
    let connection = connect(&budget, 2);
    let mut first = connection.try_reserve(Request, 1).unwrap();
    let handles = [4, 6].map(|token| {
        connection.set_client(&[token; 32]);
        Arc::clone(&connection).bind_client()
    });
    first.merge(connection.try_reserve(Request, 2).unwrap());
    let _later = [(0, 10), (1, 100)].map(|(index, bytes)| handles[index].force_reserve(bytes));
    assert_eq!([2, 4, 6].map(|token| get_token_bytes(&budget, token, Request)), [3, 10, 100]);
    assert_eq!(connection.get_held_bytes(), 113);
}

#[test]
fn a_reservation_follows_the_real_size() {
    let connection = MemoryBudget::new(MIB).add_connection();
    let mut reservation = connection.try_reserve(Request, 1000).unwrap();
    for bytes in [10, 2 * MIB, 0, 500] {
        reservation.resize(bytes);
        assert_eq!(connection.get_held_bytes(), bytes);
    }
    drop(reservation.split_off(200));
    assert_eq!((reservation.get_bytes(), connection.get_held_bytes()), (300, 300));
}

#[tokio::test(start_paused = true)]
async fn another_token_overtakes_the_waiters_of_a_heavy_one() {
    let budget = MemoryBudget::new(256 * MIB);
    let mut held = [2, 6, 8].map(|token| fill_share(&budget, token, Page, 16 * MIB));
    let mut waiters = [2, 2, 2, 2, 4].map(|token| {
        let connection = connect(&budget, token);
        async move { connection.reserve(Page, 32 * MIB).await }.boxed()
    });
    for waiter in &mut waiters {
        assert!(poll!(waiter).is_pending());
    }
    held[0].truncate(held[0].len() - 2);
    let mut granted = Vec::new();
    for waiter in waiters.into_iter().rev() {
        granted.push(waiter.await);
    }
    assert_eq!(Vec::from_iter(granted.iter().map(Option::is_some))[..3], [true, false, false]);
}

#[tokio::test(start_paused = true)]
async fn the_waiters_of_a_token_are_limited_and_leave_when_they_are_cancelled() {
    let budget = MemoryBudget::new(MIB);
    let create_waiter = |_| {
        let connection = connect(&budget, 2);
        async move { connection.reserve(Page, MIB).await }.boxed()
    };
    let mut waiters = Vec::from_iter((0..WAITERS_PER_TOKEN_MAX).map(create_waiter));
    assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
    assert!(matches!(create_waiter(0).now_or_never(), Some(None)));
    waiters.truncate(1);
    assert!(create_waiter(0).now_or_never().is_none());
    drop(waiters);
    assert!(budget.state.lock().waiters[Page as usize].is_empty());
}

#[tokio::test(start_paused = true)]
async fn small_payroll_jobs_do_not_starve_the_large_one_of_another_token() {
    let budget = MemoryBudget::new(MIB);
    let mut small_jobs = fill_share(&budget, 2, Payroll, 17 * MIB);
    let connection = connect(&budget, 4);
    let mut large_job = connection.reserve(Payroll, 900 * MIB).boxed();
    assert!(poll!(&mut large_job).is_pending());
    while small_jobs.len() > 12 {
        small_jobs.pop();
        assert!(connect(&budget, 2).try_reserve(Payroll, 17 * MIB).is_none());
    }
    assert!(large_job.await.is_some());
}
