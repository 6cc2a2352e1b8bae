//! Replays bytes that cluster version 7 wrote. They cover the encoders that are not derived.

use bursa_protocol::wire::{decode_value, encode_value};
use bursa_protocol::{LedgerConfig, RecordBatch};

use crate::entry::{decode_entry, encode_entry};
use crate::{Ledger, PairMessage};

/// The entries of shard 0, each with the snapshot after it or no bytes, and all pair messages.
type Recording = (LedgerConfig, Vec<(Vec<u8>, Vec<u8>)>, Vec<Vec<u8>>);

fn read_recording() -> Recording {
    decode_value(include_bytes!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/version-7.bin")))
        .unwrap()
}

#[test]
fn entries_and_messages_keep_their_bytes() {
    let (_, entries, messages) = read_recording();
    for (entry, _) in entries {
        let (header, encoded) = decode_entry(&entry).unwrap();
        let mut transfers = RecordBatch::default();
        encoded.unpack_transfers(0..encoded.transfers.length, &mut transfers);
        let receipts = Vec::from_iter(encoded.receipts.decode_range(0..encoded.receipts.length));
        assert_eq!(encode_entry(&header, &transfers, &receipts, &encoded.receipt_details), entry);
    }
    for message in messages {
        let mut bytes = Vec::new();
        encode_value(&decode_value::<PairMessage>(&message).unwrap(), &mut bytes);
        assert_eq!(bytes, message);
    }
}

/// A snapshot has the state digest, so this also fails if an old entry applies differently.
#[test]
fn entries_lead_to_the_recorded_snapshots() {
    let (config, entries, _) = read_recording();
    let (mut ledger, mut snapshot_count) = (Ledger::new(config, 0), 0);
    for (index, (entry, expected)) in entries.iter().enumerate() {
        ledger.apply(entry, &mut |_, _| {}).unwrap();
        if !expected.is_empty() {
            let mut snapshot = Vec::new();
            ledger.encode_snapshot(&mut snapshot);
            assert!(snapshot == *expected, "the snapshot after entry {index} has changed");
            assert!(Ledger::decode_snapshot(config, 0, expected).unwrap() == ledger);
            snapshot_count += 1;
        }
    }
    assert!(snapshot_count > 1);
}
