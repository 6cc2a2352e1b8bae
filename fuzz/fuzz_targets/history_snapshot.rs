//! History snapshots. One that opens must be usable.

#![no_main]

use bursa_fuzz::history::{check_operations, create_history, open_history};
use bursa_fuzz::{Edit, apply_edits};

libfuzzer_sys::fuzz_target!(|input: (u16, Vec<Edit>)| {
    let (cache_bytes, edits) = input;
    let (disk, snapshot) = create_history();
    let snapshot = apply_edits(&snapshot, &edits);
    if let Ok(mut history) = open_history(&disk, cache_bytes.into(), Some(&snapshot)) {
        check_operations(&mut history);
    }
});
