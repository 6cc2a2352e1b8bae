//! Ledger snapshots. One that decodes must survive another round trip.

#![no_main]

use bursa_fuzz::ledger::{CONFIG, get_step};
use bursa_fuzz::{Edit, apply_edits};
use bursa_ledger::Ledger;

fn encode_snapshot(ledger: &Ledger) -> Vec<u8> {
    let mut snapshot = Vec::new();
    ledger.encode_snapshot(&mut snapshot);
    snapshot
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let snapshot = apply_edits(&encode_snapshot(&get_step(input.0).shard.ledger), &input.1);
    if let Ok(ledger) = Ledger::decode_snapshot(CONFIG, 0, &snapshot) {
        let snapshot = encode_snapshot(&ledger);
        assert_eq!(
            encode_snapshot(&Ledger::decode_snapshot(CONFIG, 0, &snapshot).unwrap()),
            snapshot
        );
    }
});
