//! Log entries. The state after one that applies must survive a snapshot.

#![no_main]

use bursa_fuzz::ledger::{CONFIG, get_step};
use bursa_fuzz::{Edit, apply_edits};
use bursa_ledger::Ledger;

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let step = get_step(input.0);
    let mut ledger = step.shard.ledger.clone();
    if ledger.apply(&apply_edits(&step.entry, &input.1), &mut |_, _| {}).is_ok() {
        let mut snapshot = Vec::new();
        ledger.encode_snapshot(&mut snapshot);
        let restored = Ledger::decode_snapshot(CONFIG, 0, &snapshot).unwrap();
        assert_eq!(restored.get_summary(), ledger.get_summary());
    }
});
