//! Lists of the binary protocol that are long enough to be encoded as columns.

#![no_main]

use bursa_fuzz::{Edit, apply_edits, check_round_trip};
use bursa_protocol::wire::encode_value;
use bursa_protocol::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

fn check_edits<T: Serialize + DeserializeOwned + PartialEq>(value: T, edits: &[Edit]) {
    let mut encoded = Vec::new();
    encode_value(&value, &mut encoded);
    assert!(check_round_trip(&encoded) == Some(value));
    check_round_trip::<T>(&apply_edits(&encoded, edits));
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let (length, edits) = input;
    let (mut transfers, mut events) = (Vec::new(), Vec::new());
    let mut updates = TransferUpdates::default();
    for index in 0..u64::from(length) {
        let (id, from, to) = (TransferId::from_u64_pair(7, index << 40), 3, index * index);
        let (amount, fee, sequence) = (index % 5, index % 2, index);
        transfers.push(Transfer { id, from, to, amount, max_fee: fee });
        let record = Record { kind: RecordKind::Debit, id, from, to, amount, fee, sequence };
        events.push(Event { index, stamp: Stamp::default(), record, details: Default::default() });
        let result = match index % 3 {
            0 => TransferResult::Unknown { reason: UnknownReason::NoLeader },
            _ => TransferResult::Saved { fee, sequence, replayed: false },
        };
        updates.results.push((index as u32, result));
        updates.credited.push(index as u32);
    }
    check_edits(
        Operation::Ledger(LedgerOperation::Transfer { transfers, wait: Wait::Saved }),
        &edits,
    );
    check_edits(Response::Transfers(updates), &edits);
    check_edits(Response::Events(events), &edits);
});
