//! Checks the order of each pair's receipts at both ends, and sums them for comparison.

use bursa_protocol::{Event, LedgerConfig, PairStatus, Record, ShardId};
use serde::{Deserialize, Serialize};

use crate::random::hash;
use crate::violation::{Promise, Violations};

/// Debit times are kept at this resolution.
const RUNS_PER_BLOCK: u64 = 4;

pub struct Pairs {
    shard: ShardId,
    run_length_ms: u64,
    /// Indexed by peer.
    pub sent: Vec<PairLog>,
    pub credited: Vec<PairLog>,
}

/// One end of one pair.
#[derive(Clone, Debug, Default)]
pub(crate) struct PairLog {
    next_sequence: u64,
    pub sum: ReceiptSum,
    /// Consecutive receipts that were applied at about the same time.
    pub runs: Vec<Run>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Run {
    pub end_sequence: u64,
    pub receipt_count: u64,
    /// For debits `unix_ms`, rounded up. For credits the height.
    pub time: u64,
}

/// Debits less credits. Each receipt's hash covers its sequence, so two ends that are each in
/// order and whose sums cancel hold the same receipts in the same order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReceiptSum {
    pub count: i64,
    digest: u64,
}

impl ReceiptSum {
    pub fn add(&mut self, other: Self) {
        self.count = self.count.wrapping_add(other.count);
        self.digest = self.digest.wrapping_add(other.digest);
    }

    pub fn is_zero(self) -> bool {
        self == Self::default()
    }
}

impl Pairs {
    pub fn new(config: &LedgerConfig, shard: ShardId, baseline: &[PairStatus]) -> Self {
        let mut sent = vec![PairLog::default(); config.shard_count as usize];
        let mut credited = sent.clone();
        for pair in baseline {
            sent[pair.peer as usize].next_sequence = pair.next_send;
            credited[pair.peer as usize].next_sequence = pair.next_expected;
        }
        let run_length_ms = u64::from(config.block_interval_ms) / RUNS_PER_BLOCK;
        Self { shard, run_length_ms, sent, credited }
    }

    pub fn record_debit(&mut self, peer: ShardId, event: &Event, violations: &mut Violations) {
        let log = &mut self.sent[peer as usize];
        let unix_ms = event.stamp.unix_ms;
        let time = match log.runs.last() {
            Some(run) if unix_ms <= run.time => run.time,
            _ => unix_ms.saturating_add(self.run_length_ms - 1),
        };
        log.sum.add(ReceiptSum { count: 1, digest: hash_receipt(&event.record) });
        log.record_receipt(event, time, violations);
    }

    pub fn record_credit(&mut self, peer: ShardId, event: &Event, violations: &mut Violations) {
        let log = &mut self.credited[peer as usize];
        log.sum.add(ReceiptSum { count: -1, digest: hash_receipt(&event.record).wrapping_neg() });
        log.record_receipt(event, event.stamp.height, violations);
    }

    pub fn check_counters(&self, pairs: &[PairStatus], violations: &mut Violations) {
        for pair in pairs {
            let replayed = [&self.sent, &self.credited]
                .map(|logs| logs.get(pair.peer as usize).map_or(0, |log| log.next_sequence));
            if pair.halted || replayed != [pair.next_send, pair.next_expected] {
                violations.add(
                    Promise::P2,
                    format_args!(
                        "shard {} reports {pair:?}, but its events give a running pair with \
                         next_send and next_expected {replayed:?}",
                        self.shard
                    ),
                );
            }
        }
    }
}

impl PairLog {
    fn record_receipt(&mut self, event: &Event, time: u64, violations: &mut Violations) {
        let (sequence, expected) = (event.record.sequence, self.next_sequence);
        if sequence != expected {
            violations.add(Promise::P2, format_args!("{event:?} must have sequence {expected}"));
        }
        let end_sequence = sequence.saturating_add(1);
        self.next_sequence = end_sequence;
        match self.runs.last_mut() {
            Some(run) if run.time == time => {
                *run = Run { end_sequence, receipt_count: run.receipt_count + 1, time };
            }
            _ => self.runs.push(Run { end_sequence, receipt_count: 1, time }),
        }
    }
}

fn hash_receipt(record: &Record) -> u64 {
    let (id_high, id_low) = record.id.as_u64_pair();
    let key = [id_high, id_low, record.from].into_iter().fold(0, hash);
    let content = [record.to, record.amount, record.sequence].into_iter().fold(1, hash);
    hash(key, content)
}
