//! What late and resent version 7 ids cost a replica that has followed for over 10 minutes.

use std::collections::VecDeque;

use bursa_protocol::{Record, TransferId};
use rand::Rng;

use crate::history::{IdTimers, Shard};
use crate::traffic::{BATCH_LENGTH, Traffic};

/// A payroll shard's share of 150,000 transfers/s.
const BATCH_INTERVAL_MS: u64 = BATCH_LENGTH as u64 / 30;

const LATENESS_MS_MAX: u64 = 600_000;
const MEASURED_BATCH_COUNT: usize = 512;

pub fn run() {
    let mut shard = Shard::new(Traffic::new(0.0, 0.0), 1 << 30);
    shard.traffic.batch_interval_ms = BATCH_INTERVAL_MS;
    let mut settled = VecDeque::new();
    for index in 0..LATENESS_MS_MAX / BATCH_INTERVAL_MS + 1000 {
        let records = shard.traffic.create_batch();
        shard.append_records(&records);
        settled.extend((index >= 1000 && index % 32 == 0).then_some(records));
    }
    println!("late ids, {} MiB of cache used:", shard.cache.get_status().cache_used_bytes >> 20);
    measure(&mut shard, "resent", |_| settled.pop_front().unwrap());
    for lateness_ms in [0, 3_000, 30_000, LATENESS_MS_MAX] {
        measure(&mut shard, &format!("{lateness_ms} ms late"), |traffic| {
            create_shifted_batch(traffic, |_| -(lateness_ms as i64))
        });
    }
    measure(&mut shard, "each id late by a random time", |traffic| {
        create_shifted_batch(traffic, |traffic| {
            -(traffic.random.random_range(0..LATENESS_MS_MAX) as i64)
        })
    });
    let mut odd_shifts_ms = vec![-(1 << 40), 20_000, 1 << 40];
    let records = create_shifted_batch(&mut shard.traffic, |_| odd_shifts_ms.pop().unwrap_or(0));
    shard.append_records(&records);
    (0..1000).for_each(|_| shard.append_batches(1, None));
    measure(&mut shard, "fresh, after three odd times", Traffic::create_batch);
}

fn create_shifted_batch(
    traffic: &mut Traffic,
    mut get_shift_ms: impl FnMut(&mut Traffic) -> i64,
) -> Vec<Record> {
    let mut records = traffic.create_batch();
    for record in &mut records {
        let (high, low) = record.id.as_u64_pair();
        let high = high.wrapping_add_signed(get_shift_ms(traffic) << 16);
        record.id = TransferId::from_u64_pair(high, low);
    }
    records
}

fn measure(shard: &mut Shard, name: &str, mut create: impl FnMut(&mut Traffic) -> Vec<Record>) {
    let (mut timers, first_page_reads) = (IdTimers::default(), shard.cache.get_status().page_reads);
    (shard.append_timer, shard.write_timer, shard.index_timer) = Default::default();
    for _ in 0..MEASURED_BATCH_COUNT {
        let records = create(&mut shard.traffic);
        match shard.count_settled(&records, &mut timers) {
            0 => shard.append_records(&records),
            settled_count => assert_eq!(settled_count, records.len()),
        }
    }
    let id_count = (MEASURED_BATCH_COUNT * BATCH_LENGTH) as f64;
    let [check, lookups, append, write, merges] =
        [&timers.thread, &timers.jobs, &shard.append_timer, &shard.write_timer, &shard.index_timer]
            .map(|timer| timer.get_cpu_total().as_nanos() as f64 / id_count);
    println!(
        "  {name}: {:.0} ns per id: check {check:.0}, lookups {lookups:.0}, append {append:.0}, segments {write:.0}, merges {merges:.0}; {:.4} page reads",
        check + lookups + append + write + merges,
        (shard.cache.get_status().page_reads - first_page_reads) as f64 / id_count,
    );
}
