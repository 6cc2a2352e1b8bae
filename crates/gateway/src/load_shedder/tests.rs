//! One client thread and the replicas behind it, each a queue that works in order of arrival.

use std::collections::VecDeque;

use super::RequestClass::{Read, Write};
use super::*;

const STEP: Duration = Duration::from_millis(1);

/// The thread serves 25,000 requests per second, or refuses 100,000.
const REQUEST_TIME: Duration = Duration::from_micros(40);
const REFUSAL_TIME: Duration = Duration::from_micros(10);

const DEADLINE: Duration = Duration::from_millis(100);

/// A class, a token and the requests per millisecond.
type Stream = (RequestClass, u64, u32);

/// Half of what the thread can serve.
const PAYDAY: [Stream; 2] = [(Write, 1, 3), (Read, 1, 9)];

#[derive(Default)]
struct Model {
    shedder: LoadShedder,
    now: Duration,
    /// The time of each arrival, with its stream, or with none for a sample.
    run_queue: VecDeque<(Duration, Option<(usize, Stream)>)>,
    thread_time: Duration,
    /// Absent while a sample is in `run_queue`.
    next_sample: Option<Duration>,
    /// What a read takes of the replicas' one thread.
    replica_read_time: Duration,
    replica_busy_until: Duration,
    round_trip_time: Duration,
    /// The times at which each open read ends and was admitted.
    open_reads: VecDeque<(Duration, Duration)>,
}

impl Model {
    fn with_usual_load(replica_read_time: Duration, round_trip_time: Duration) -> Self {
        let next_sample = Some(SAMPLE_INTERVAL);
        let mut model = Self { replica_read_time, round_trip_time, next_sample, ..Self::default() };
        model.run_streams(5, &PAYDAY);
        model
    }

    /// Returns the fraction of each stream that is answered within `DEADLINE`.
    fn run_streams(&mut self, seconds: u32, streams: &[Stream]) -> Vec<f64> {
        let (start, mut on_time_counts) = (self.now, vec![0; streams.len()]);
        for _ in 0..seconds * 1000 {
            for (index, &stream) in streams.iter().enumerate() {
                self.run_queue.extend((0..stream.2).map(|_| (self.now, Some((index, stream)))));
            }
            if self.next_sample.take_if(|due| *due <= self.now).is_some() {
                self.run_queue.push_back((self.now, None));
            }
            self.thread_time = self.thread_time.max(self.now);
            self.now += STEP;
            while self.thread_time < self.now
                && let Some((arrival, request)) = self.run_queue.pop_front()
            {
                let Some((index, stream)) = request else {
                    self.shedder.record_delay(self.thread_time - arrival, self.thread_time);
                    self.next_sample = Some(self.thread_time + SAMPLE_INTERVAL);
                    continue;
                };
                let is_on_time =
                    self.serve_request(stream).is_some_and(|it| it <= arrival + DEADLINE);
                if is_on_time && arrival >= start {
                    on_time_counts[index] += 1;
                }
            }
            while let Some((end, admission)) = self.open_reads.pop_front_if(|it| it.0 <= self.now) {
                self.shedder.record_read_latency(end - admission);
            }
        }
        let fractions = streams.iter().zip(on_time_counts);
        fractions.map(|(it, count)| f64::from(count) / f64::from(it.2 * seconds * 1000)).collect()
    }

    /// Returns when the request is answered, unless it is refused.
    fn serve_request(&mut self, (class, token, _): Stream) -> Option<Duration> {
        let is_admitted = self.shedder.admit_request(class, token);
        self.thread_time += if is_admitted { REQUEST_TIME } else { REFUSAL_TIME };
        if !is_admitted || class != Read {
            return is_admitted.then_some(self.thread_time);
        }
        self.replica_busy_until =
            self.replica_busy_until.max(self.thread_time) + self.replica_read_time;
        let end = self.replica_busy_until + self.round_trip_time;
        self.open_reads.push_back((end, self.thread_time));
        Some(end)
    }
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
fn two_storms_get_equal_rates() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    let fractions = model.run_streams(30, &add_streams(&[(Read, 2, 10), (Read, 3, 20)]));
    assert_payday_is_on_time(&fractions);
    let ratio = fractions[2] / (2.0 * fractions[3]);
    assert!((0.9..1.1).contains(&ratio), "the on-time fractions are {fractions:?}");
}

#[test]
fn a_threefold_surge_spares_the_writes_and_every_limit_ends_with_it() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    let fractions = model.run_streams(10, &PAYDAY.map(|(class, token, it)| (class, token, 3 * it)));
    assert!(fractions[0] >= 0.99 && fractions[1] > 0.25, "the on-time fractions are {fractions:?}");
    model.run_streams(2, &PAYDAY);
    assert_payday_is_on_time(&model.run_streams(5, &PAYDAY));
    model.run_streams(11, &[]);
    assert!(model.shedder.is_idle());
}

#[test]
fn writes_are_refused_last_and_large_batches_never() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    let streams = add_streams(&[(Write, 2, 30), (RequestClass::LargeBatch, 2, 1)]);
    model.run_streams(5, &streams);
    let fractions = model.run_streams(20, &streams);
    assert!(fractions[1] < 0.2 && fractions[2] < 0.6, "the on-time fractions are {fractions:?}");
    assert!(
        fractions[0] >= 0.99 && fractions[3] >= 0.99,
        "the on-time fractions are {fractions:?}"
    );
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
        let requests = [[Read; 10], [Write; 10]].concat();
        assert!(requests.into_iter().all(|class| shedder.admit_request(class, 1)));
        shedder.record_delay(Duration::from_secs(1), index * SAMPLE_INTERVAL);
    }
    assert!(shedder.has_standing_queue());
}

#[test]
fn slow_replicas_do_not_prolong_the_limits_of_an_earlier_stall() {
    let mut model = Model::with_usual_load(Duration::ZERO, STEP);
    model.round_trip_time = 60 * STEP;
    for index in 1..=30 {
        for _ in 0..90 {
            model.shedder.admit_request(Read, 1);
        }
        model.shedder.record_delay(50 * STEP, model.now + index * SAMPLE_INTERVAL);
    }
    model.now += 30 * SAMPLE_INTERVAL;
    assert!(model.run_streams(1, &PAYDAY)[1] < 0.9, "the stall has caused no limit");
    model.run_streams(1, &PAYDAY);
    assert_eq!(model.run_streams(5, &PAYDAY), [1.0, 1.0]);
}

/// Its reads used to count as an excess for good, and each hiccup halved them.
#[test]
fn a_sole_token_keeps_a_rate_that_began_during_a_stall() {
    let mut model = Model { next_sample: Some(SAMPLE_INTERVAL), ..Model::default() };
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
            (0..count).filter(|_| shedder.admit_request(Read, token)).count()
        });
        // On a machine without an idle core, a quarter is slow until most of the storm is refused.
        let slow_latency = if admitted_counts[1] > 100 { 100 * STEP } else { 10 * STEP };
        for latency in [10 * STEP, 10 * STEP, 10 * STEP, slow_latency] {
            shedder.record_read_latency(latency);
        }
        shedder.record_delay(STEP, index * SAMPLE_INTERVAL);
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
