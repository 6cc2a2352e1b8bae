//! One client thread, whose connections take turns, and the replicas behind it, which work in order of
//! arrival.

use std::collections::VecDeque;

use super::RequestClass::{Read, Write};
use super::*;
use crate::TurnQueue;

const STEP: Duration = Duration::from_millis(1);

/// The thread serves 25,000 requests per second, or refuses 100,000.
const REQUEST_TIME: Duration = Duration::from_micros(40);
const REFUSAL_TIME: Duration = Duration::from_micros(10);

const DEADLINE: Duration = Duration::from_millis(100);

/// A class, a token and the requests per millisecond.
type Stream = (RequestClass, u64, u32);

/// Its arrival, the index of its stream, and its class.
type UnreadRequest = (Duration, usize, RequestClass);

/// Half of what the thread can serve.
const PAYDAY: [Stream; 2] = [(Write, 1, 3), (Read, 1, 9)];

/// Of each token.
const CONNECTION_COUNT: u64 = 32;

#[derive(Default)]
struct Model {
    shedder: LoadShedder,
    now: Duration,
    /// A connection is its token and its index.
    turns: TurnQueue<(u64, u64)>,
    /// By connection.
    inputs: HashMap<(u64, u64), Vec<UnreadRequest>>,
    arrival_count: u64,
    thread_time: Duration,
    /// What a read takes of the replicas' one thread.
    replica_read_time: Duration,
    replica_busy_until: Duration,
    round_trip_time: Duration,
    /// The end of each open read, with its token, its delay and its latency.
    open_reads: VecDeque<(Duration, u64, Duration, Duration)>,
    refused_count: u32,
    /// Of the requests that were answered.
    latency_max: Duration,
}

impl Model {
    fn with_usual_load(replica_read_time: Duration, round_trip_time: Duration) -> Self {
        let mut model = Self { replica_read_time, round_trip_time, ..Self::default() };
        model.run_streams(5, &PAYDAY);
        model
    }

    /// Returns the fraction of each stream that is answered within `DEADLINE`.
    fn run_streams(&mut self, seconds: u32, streams: &[Stream]) -> Vec<f64> {
        self.run_with_deadline(seconds, streams, DEADLINE)
    }

    fn run_with_deadline(
        &mut self,
        seconds: u32,
        streams: &[Stream],
        deadline: Duration,
    ) -> Vec<f64> {
        let (start, mut on_time_counts) = (self.now, vec![0; streams.len()]);
        for _ in 0..seconds * 1000 {
            for (index, &stream) in streams.iter().enumerate() {
                (0..stream.2).for_each(|_| self.add_request(index, stream));
            }
            self.thread_time = self.thread_time.max(self.now);
            self.now += STEP;
            while self.thread_time < self.now
                && let Some(connection @ (token, _)) = self.turns.pop_waiter()
            {
                let (requests, turn_start) =
                    (self.inputs.remove(&connection).unwrap(), self.thread_time);
                let delay = turn_start - requests[0].0;
                for (arrival, index, class) in requests {
                    let Some(end) = self.serve_request(class, token, delay) else { continue };
                    self.latency_max = self.latency_max.max(end - arrival);
                    if end <= arrival + deadline && arrival >= start {
                        on_time_counts[index] += 1;
                    }
                }
                self.turns.charge_turn(
                    Some(token),
                    self.thread_time - turn_start,
                    self.shedder.has_excess(token),
                );
            }
            while let Some((_, token, delay, latency)) =
                self.open_reads.pop_front_if(|it| it.0 <= self.now)
            {
                self.shedder.record_read_latency(token, delay, latency);
            }
        }
        let fractions = streams.iter().zip(on_time_counts);
        fractions.map(|(it, count)| f64::from(count) / f64::from(it.2 * seconds * 1000)).collect()
    }

    fn add_request(&mut self, index: usize, (class, token, _): Stream) {
        self.arrival_count += 1;
        // The top bits of a multiplicative hash spread each stream over all connections.
        let hash = self.arrival_count.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let connection = (token, hash % CONNECTION_COUNT);
        let input = self.inputs.entry(connection).or_default();
        if input.is_empty() {
            self.turns.push_waiter(token, connection);
        }
        input.push((self.now, index, class));
    }

    /// Returns when the request is answered, unless it is refused.
    fn serve_request(
        &mut self,
        class: RequestClass,
        token: u64,
        delay: Duration,
    ) -> Option<Duration> {
        let is_admitted = self
            .shedder
            .admit_request(class, token, create_backlog(delay), self.thread_time)
            .is_ok();
        self.thread_time += if is_admitted { REQUEST_TIME } else { REFUSAL_TIME };
        self.refused_count += u32::from(!is_admitted);
        if !is_admitted || class != Read {
            return is_admitted.then_some(self.thread_time);
        }
        self.replica_busy_until =
            self.replica_busy_until.max(self.thread_time) + self.replica_read_time;
        let end = self.replica_busy_until + self.round_trip_time;
        self.open_reads.push_back((end, token, delay, end - self.thread_time));
        Some(end)
    }
}

fn create_backlog(delay: Duration) -> Backlog {
    Backlog { delay, is_crowded: false }
}

#[track_caller]
fn assert_payday_is_on_time(fractions: &[f64]) {
    assert!(fractions[..2].iter().all(|&it| it >= 0.99), "the on-time fractions are {fractions:?}");
}

fn add_streams(streams: &[Stream]) -> Vec<Stream> {
    [&PAYDAY, streams].concat()
}

#[test]
fn a_read_storm_beyond_the_thread_spares_the_writes_and_the_reads_of_other_tokens() {
    for storm_rate in [15, 30, 45] {
        let mut model = Model::with_usual_load(Duration::ZERO, STEP);
        let fractions = model.run_streams(120, &add_streams(&[(Read, 2, storm_rate)]));
        assert_payday_is_on_time(&fractions);
        // The storm gets at least half of the time that its refusals leave.
        let free_time = 1000.0 - 12.0 * 40.0 - f64::from(storm_rate) * 10.0;
        let served_rate = fractions[2] * f64::from(storm_rate);
        assert!(served_rate * 30.0 > free_time / 2.0, "{served_rate} of {storm_rate} are served");
    }
}

#[test]
fn a_read_storm_beyond_the_replicas_spares_the_reads_of_other_tokens() {
    // The replicas serve 12,500 reads per second. Even a storm below the other token's rate yields.
    for (storm_rate, round_trip_ms) in [(5, 1), (15, 1), (15, 40)] {
        let mut model = Model::with_usual_load(2 * REQUEST_TIME, round_trip_ms * STEP);
        assert_payday_is_on_time(&model.run_streams(120, &add_streams(&[(Read, 2, storm_rate)])));
    }
}

/// A load balancer ejects a node that is slow to answer, and readmits it.
#[test]
fn a_storm_that_pauses_stays_limited() {
    let mut model = Model::with_usual_load(2 * REQUEST_TIME, STEP);
    let streams = add_streams(&[(Read, 2, 15)]);
    model.run_streams(2, &streams);
    for _ in 0..10 {
        model.run_streams(1, &[]);
        assert_payday_is_on_time(&model.run_streams(2, &streams));
    }
}

#[test]
fn two_storms_get_equal_times() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    let fractions = model.run_streams(30, &add_streams(&[(Read, 2, 10), (Read, 3, 20)]));
    assert_payday_is_on_time(&fractions);
    let get_time = |fraction: f64| REFUSAL_TIME + (REQUEST_TIME - REFUSAL_TIME).mul_f64(fraction);
    let ratio = get_time(fractions[2]).div_duration_f64(2 * get_time(fractions[3]));
    assert!((0.9..1.1).contains(&ratio), "the on-time fractions are {fractions:?}");
}

#[test]
fn a_threefold_surge_spares_the_writes_and_every_limit_ends_with_it() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    let surge = PAYDAY.map(|(class, token, it)| (class, token, 3 * it));
    // Nothing is refused for the first 500 ms.
    assert!(model.run_with_deadline(2, &surge, 5 * DEADLINE)[0] >= 0.98);
    let fractions = model.run_streams(10, &surge);
    assert!(fractions[0] >= 0.99 && fractions[1] > 0.25, "the on-time fractions are {fractions:?}");
    model.run_streams(2, &PAYDAY);
    assert_payday_is_on_time(&model.run_streams(5, &PAYDAY));
    assert_eq!(model.shedder.delayed_token_count, 0);
}

#[test]
fn writes_are_refused_last_and_large_batches_never() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    let streams = [(Write, 1, 30), (Read, 1, 9), (RequestClass::LargeBatch, 1, 1)];
    model.run_streams(5, &streams);
    let fractions = model.run_with_deadline(20, &streams, 4 * DEADLINE);
    assert!((0.5..0.8).contains(&fractions[0]), "the on-time fractions are {fractions:?}");
    assert!(fractions[1] < 0.2 && fractions[2] >= 0.99, "the on-time fractions are {fractions:?}");
}

#[test]
fn a_flood_of_writes_spares_the_reads_and_writes_of_other_tokens() {
    // The usual load takes 72% of the thread.
    let (mut model, streams) = (Model::default(), [(Write, 1, 5), (Read, 1, 13), (Write, 2, 12)]);
    model.run_streams(5, &streams[..2]);
    assert_payday_is_on_time(&model.run_streams(60, &streams));
}

/// Its refusals alone would take one and a half threads.
#[test]
fn a_storm_that_cannot_be_refused_in_time_spares_a_light_token() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    let fractions = model.run_with_deadline(5, &[(Write, 1, 1), (Read, 2, 150)], 10 * DEADLINE);
    assert!(fractions[0] >= 0.95, "the on-time fractions are {fractions:?}");
}

#[test]
fn many_light_tokens_have_a_bounded_queue() {
    let mut model = Model::default();
    let streams = Vec::from_iter((0..50).map(|token| (Read, token, 1)));
    model.run_streams(5, &streams);
    model.latency_max = Duration::ZERO;
    model.run_streams(10, &streams);
    assert!(model.latency_max < 5 * DEADLINE, "the latency reaches {:?}", model.latency_max);
}

/// The replicas serve 12,500 reads per second, and the thread is not saturated.
#[test]
fn the_queue_that_a_sole_token_causes_in_the_replicas_is_bounded() {
    let mut model = Model::with_usual_load(2 * REQUEST_TIME, STEP);
    let fractions = model.run_with_deadline(30, &[(Write, 1, 3), (Read, 1, 18)], 10 * DEADLINE);
    assert!(fractions[0] >= 0.99 && fractions[1] > 0.6, "the on-time fractions are {fractions:?}");
    model.run_streams(2, &PAYDAY);
    assert_payday_is_on_time(&model.run_streams(5, &PAYDAY));
}

#[test]
fn a_dead_half_of_the_shards_causes_no_refusal() {
    let mut shedder = LoadShedder::default();
    for index in 0..100_000 {
        assert_eq!(shedder.admit_request(Read, 1, Backlog::default(), index * STEP / 10), Ok(()));
        shedder.record_read_latency(
            1,
            Duration::ZERO,
            if index % 2 == 0 { STEP } else { 5000 * STEP },
        );
    }
}

/// The two tokens take 80% of the thread.
#[test]
fn stalls_of_100_ms_cause_no_refusal() {
    let (mut model, streams) = (Model::default(), add_streams(&[(Write, 2, 2), (Read, 2, 6)]));
    model.run_streams(5, &streams);
    for _ in 0..10 {
        model.thread_time += 100 * STEP;
        model.run_streams(1, &streams);
    }
    assert_eq!(model.refused_count, 0);
}

#[test]
fn slow_replicas_cause_no_refusal_of_the_usual_load() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    model.round_trip_time = 80 * STEP;
    assert_eq!(model.run_streams(30, &PAYDAY), [1.0, 1.0]);
    // The longer latency has become the usual one.
    assert_eq!(model.run_streams(5, &add_streams(&[(Read, 2, 9)])), [1.0; 3]);
}

#[test]
fn a_light_load_is_admitted_on_a_starved_thread() {
    let mut shedder = LoadShedder::default();
    for index in 1..1000 {
        for class in [[Read; 10], [Write; 10]].concat() {
            assert_eq!(
                shedder.admit_request(class, 1, create_backlog(1000 * STEP), index * 10 * STEP),
                Ok(())
            );
        }
    }
    assert!(shedder.has_standing_queue(1) && !shedder.has_standing_queue(2));
}

#[test]
fn slow_replicas_do_not_prolong_the_limits_of_an_earlier_overload() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    model.round_trip_time = 60 * STEP;
    model.run_streams(3, &[(Read, 1, 50)]);
    assert!(model.refused_count > 0, "the overload has caused no limit");
    model.run_streams(1, &PAYDAY);
    assert_eq!(model.run_streams(5, &PAYDAY), [1.0, 1.0]);
}

/// Its reads used to count as an excess for good, and each hiccup halved them.
#[test]
fn a_sole_token_keeps_a_rate_that_began_during_a_stall() {
    let mut model = Model::default();
    model.run_streams(3, &[(Read, 1, 1)]);
    let mut fractions = Vec::new();
    for _ in 0..5 {
        model.thread_time += 90 * STEP;
        fractions = model.run_streams(1, &[(Write, 1, 5), (Read, 1, 15)]);
    }
    assert!(fractions[1] > 0.9, "the on-time fractions are {fractions:?}");
}

#[test]
fn a_slow_tail_limits_a_storm_and_spares_the_usual_reads() {
    let mut shedder = LoadShedder::default();
    let mut admitted_counts = [0; 2];
    for index in 1..1000 {
        let has_storm = index > 500;
        let counts = [(1, 100), (2, if has_storm { 300 } else { 0 })];
        admitted_counts = counts.map(|(token, count)| {
            (0..count)
                .filter(|_| {
                    shedder
                        .admit_request(Read, token, create_backlog(STEP), index * 10 * STEP)
                        .is_ok()
                })
                .count()
        });
        // On a machine without an idle core, a quarter is slow until most of the storm is refused.
        let slow_latency = if admitted_counts[1] > 100 { 100 * STEP } else { 10 * STEP };
        for latency in [10 * STEP, 10 * STEP, 10 * STEP, slow_latency] {
            shedder.record_read_latency(1, STEP, latency);
        }
        assert_eq!(admitted_counts[0], 100);
    }
    assert!((1..150).contains(&admitted_counts[1]), "{admitted_counts:?} are admitted");
}

/// The usual reads leave the replicas 1,000 reads per second, which is less than a light token keeps.
#[test]
fn a_storm_on_nearly_full_replicas_gets_less_than_a_light_token() {
    let mut model = Model::with_usual_load(Duration::from_micros(100), STEP);
    let streams = add_streams(&[(Read, 2, 15)]);
    model.run_streams(5, &streams);
    assert_payday_is_on_time(&model.run_streams(60, &streams));
}

#[test]
fn the_reads_of_a_crowded_connection_yield_only_to_writes_and_only_after_the_onset() {
    for write_count in [0, 1] {
        let (mut shedder, mut first_refusal) = (LoadShedder::default(), None);
        for now in (0..2000).map(|index| index * STEP) {
            let mut admit_request = |class, is_crowded| {
                let backlog = Backlog { delay: Duration::ZERO, is_crowded };
                shedder.admit_request(class, 1, backlog, now).is_ok()
            };
            assert!((0..write_count).all(|_| admit_request(Write, true)));
            assert!(admit_request(Read, false));
            if !(0..5).all(|_| admit_request(Read, true)) {
                first_refusal.get_or_insert(now);
            }
        }
        assert_eq!(first_refusal.is_some(), write_count > 0);
        assert!(first_refusal.is_none_or(|time| time > 500 * STEP));
    }
}
