use bursa_storage::{Wal, WalOptions, WalRecord};

use crate::{Timer, create_disk};

pub fn run() {
    for (body_bytes, append_count) in [(1000, 4000), (256_000, 500), (4_000_000, 60)] {
        let (_directory, disk) = create_disk();
        let mut wal = Wal::create(disk, WalOptions::default()).unwrap();
        let records =
            [WalRecord { group: 0, header: vec![1; 24], body: vec![2; body_bytes].into() }];
        // The second pass mostly fills the unwritten reserve that the first one left.
        for files in ["new", "mixed", "reused"] {
            let mut timer = Timer::default();
            for _ in 0..append_count {
                timer.measure(|| wal.append(&records)).unwrap();
            }
            wal.release(wal.get_position()).unwrap();
            println!(
                "wal, {body_bytes} B appends, {files} files: {}, {:.0} MB/s, CPU {:.0?} each",
                timer.format_latency(),
                (body_bytes * append_count) as f64 / 1e6 / timer.get_total().as_secs_f64(),
                timer.get_cpu_total() / append_count as u32,
            );
        }
    }
}
