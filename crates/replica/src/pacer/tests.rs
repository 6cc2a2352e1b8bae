use super::*;

const BLOCK_INTERVAL: Duration = Duration::from_millis(500);
const START: Duration = Duration::from_secs(10);

/// A node that always has work for the next round.
#[derive(Clone, Copy)]
struct Load {
    core_count: usize,
    busy_permille: u32,
    entry_count: u32,
    packet_count: u32,
    message_count: u32,
    append_latency: Duration,
}

/// A node of 32, which leads two shards.
const LARGE_CLUSTER: Load = Load {
    core_count: 8,
    busy_permille: 400,
    entry_count: 2,
    packet_count: 8,
    message_count: 10,
    append_latency: Duration::from_millis(2),
};

/// Returns the mean time between rounds, once the saved budget is spent.
fn measure_period_us(load: Load) -> u128 {
    let mut pacer = Pacer::new(None, BLOCK_INTERVAL, load.core_count);
    (0..100).for_each(|_| pacer.record_load(load.busy_permille));
    let mut now = START;
    let mut run_rounds = || {
        for _ in 0..1000 {
            (0..load.entry_count).for_each(|_| pacer.record_entry());
            pacer.record_round(now);
            pacer.record_append(now);
            let work =
                DeferredWork { packet_count: load.packet_count, message_count: load.message_count };
            pacer.record_flush(now, work);
            now = pacer.next_round.max(now + load.append_latency);
        }
        now
    };
    let warmup_end = run_rounds();
    (run_rounds() - warmup_end).as_micros() / 1000
}

#[test]
fn a_node_with_spare_cpu_time_waits_only_for_its_wal() {
    assert_eq!(measure_period_us(LARGE_CLUSTER), 2000);
}

#[test]
fn the_period_grows_with_each_cost_and_the_load_up_to_a_fifth_of_a_block() {
    let periods_ms = [
        Load { packet_count: 62, ..LARGE_CLUSTER },
        Load { entry_count: 170, ..LARGE_CLUSTER },
        Load { core_count: 1, packet_count: 36, ..LARGE_CLUSTER },
        Load { message_count: 800, ..LARGE_CLUSTER },
        Load { busy_permille: 1000, ..LARGE_CLUSTER },
        Load { busy_permille: 1000, entry_count: 700, ..LARGE_CLUSTER },
    ]
    .map(|load| measure_period_us(load) / 1000);
    assert_eq!(periods_ms, [4, 31, 35, 16, 2, 100]);
}

#[test]
fn waits_below_the_timer_resolution_add_up() {
    let load = Load { append_latency: Duration::from_micros(100), ..LARGE_CLUSTER };
    let period_us = measure_period_us(Load { busy_permille: 0, ..load });
    assert!((668..=672).contains(&period_us), "period_us is {period_us}");
}

#[test]
fn the_seals_of_many_idle_shards_delay_no_round() {
    let mut pacer = Pacer::new(None, BLOCK_INTERVAL, 8);
    for now in (0..10).map(|block| START + BLOCK_INTERVAL * block) {
        (0..700).for_each(|_| pacer.record_entry());
        pacer.record_round(now);
        assert_eq!(pacer.next_round, now);
    }
}

#[test]
fn a_round_waits_for_the_running_append_unless_the_disk_stalls() {
    let mut pacer = Pacer::new(None, BLOCK_INTERVAL, 8);
    pacer.record_round(START);
    assert_eq!(pacer.get_round_time(&WalStatus::default()), START);
    let wal = WalStatus { busy_since: Some(START), ..WalStatus::default() };
    assert_eq!(pacer.get_round_time(&wal), START + BLOCK_INTERVAL / 5);
}

#[test]
fn a_node_without_leaders_paces_its_flushes() {
    let (mut pacer, mut now) = (Pacer::new(None, BLOCK_INTERVAL, 1), START);
    pacer.set_peer_count(18);
    for _ in 0..1000 {
        pacer.poll_empty_round(now, &WalStatus::default());
        pacer.record_flush(now, DeferredWork { packet_count: 18, message_count: 0 });
        now = pacer.next_flush.max(now + Duration::from_micros(100));
    }
    assert!(now - START >= PACKET_COST * 18 * 970, "the flushes took {:?}", now - START);
}

#[test]
fn a_round_has_two_appends_and_the_second_does_not_delay_the_next_round() {
    let millis = Duration::from_millis;
    let mut pacer = Pacer::new(Some(millis(6)), BLOCK_INTERVAL, 8);
    pacer.record_round(millis(100));
    assert_eq!(pacer.get_append_time(1), millis(100));
    pacer.record_append(millis(100));
    assert_eq!(pacer.get_append_time(1), millis(103));
    assert_eq!(pacer.get_append_time(FULL_APPEND_BYTES), Duration::ZERO);
    pacer.record_append(millis(104));
    assert_eq!(pacer.get_append_time(1), pacer.next_round);
}
