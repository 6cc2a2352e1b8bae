use proptest::prelude::*;

use super::*;
use crate::wire::{decode_value, encode_value};
use crate::*;

const LENGTHS: [usize; 7] =
    [0, 1, COLUMN_LENGTH_MIN - 1, COLUMN_LENGTH_MIN, 1000, CHUNK_LENGTH + 1, BATCH_LENGTH_MAX];

fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_value(value, &mut bytes);
    bytes
}

fn create_operation(transfers: Vec<Transfer>) -> Operation {
    ops::transfers::Transfer { transfers, wait: Wait::Credited }.into()
}

/// Returns one result of each kind, for each reason.
fn create_results(fee: u64, sequence: u64, replayed: bool) -> Vec<TransferResult> {
    use TransferResult::*;
    let mut results = vec![Saved { fee, sequence, replayed }];
    results.extend([None, Some(sequence)].map(|sequence| Credited { fee, sequence, replayed }));
    for index in 0..32 {
        results.extend(decode_value(&[index]).map(|reason| Rejected { reason, replayed }));
        results.extend(decode_value(&[index]).map(|reason| Unknown { reason }));
        let retry_after_ms = sequence as u32;
        let create_refusal = |reason| RetryLater { reason, current_fee: fee, retry_after_ms };
        results.extend(decode_value(&[index]).map(create_refusal));
    }
    results
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn lists_round_trip(
        length in prop::sample::select(&LENGTHS[..]),
        numbers in prop::collection::vec((any::<u64>(), 0..=64_u32), 1..50),
    ) {
        let mut numbers = numbers.iter().cycle().map(|(number, shift)| number.unbounded_shr(*shift));
        let mut draw = || numbers.next().unwrap();
        let (mut transfers, mut events) = (Vec::new(), Vec::new());
        let mut updates = TransferUpdates::default();
        for position in 0..length {
            let id = TransferId::from_u64_pair(draw(), draw());
            let [from, to, amount, fee, sequence] = [(); 5].map(|()| draw());
            transfers.push(Transfer { id, from, to, amount, max_fee: fee });
            let kind = RecordKind::from_code(draw() % 18).unwrap();
            let record = Record { kind, id, from, to, amount, fee, sequence };
            let stamp = Stamp { height: draw(), unix_ms: draw() };
            let reference = "x".repeat(draw() as usize % 128).parse().ok();
            let details = Details { reference, ..Details::NONE };
            events.push(Event { index: draw(), stamp, record, details });
            if position < 2 * CHUNK_LENGTH {
                let results = create_results(fee, sequence, draw() % 2 == 0);
                updates.results.push((draw() as u32, results[position % results.len()]));
            }
            updates.credited.push(draw() as u32);
        }
        let operation = create_operation(transfers);
        prop_assert_eq!(decode_value(&encode(&operation)), Ok(operation));
        for response in [Response::Transfers(updates), Response::Events(events)] {
            prop_assert_eq!(decode_value(&encode(&response)), Ok(response));
        }
    }
}

#[test]
fn results_in_request_order_take_only_the_bits_of_their_status_and_sequence() {
    let create_result = |index: u32| match index % 10 {
        0 => TransferResult::Credited { fee: 0, sequence: None, replayed: false },
        _ => {
            let sequence = (1 << 30) + u64::from(index % 128);
            TransferResult::Saved { fee: 0, sequence, replayed: false }
        }
    };
    let results = (0..1000).map(|index| (index, create_result(index))).collect();
    let encoded = encode(&TransferUpdates { results, ..TransferUpdates::default() });
    assert!((1000..1030).contains(&encoded.len()), "{} bytes", encoded.len());
}

#[test]
fn a_small_frame_cannot_hold_many_transfers() {
    let transfer = Transfer { id: TransferId::nil(), from: 0, to: 0, amount: 0, max_fee: 0 };
    let padded = encode_columns(&vec![transfer; BATCH_LENGTH_MAX]);
    let decode = |bytes| decode_columns::<6, Transfer>(bytes, BATCH_LENGTH_MAX).is_ok();
    assert_eq!(padded.len(), 8 * BATCH_LENGTH_MAX);
    assert!(decode(&padded));
    assert!(!decode(&padded[..padded.len() - 1]));
    assert!(!decode(&[&padded[..], &[0]].concat()));
}

#[test]
fn unknown_codes_are_refused() {
    type IndexedResult = (u32, TransferResult);
    let index = BATCH_LENGTH_MAX as u64;
    assert!(IndexedResult::join_cells([index, 0, 0, 0], 0).is_some());
    for cells in [[0, 0, 0, 0], [index, 6, 0, 0], [index, 3, 0, 0], [index, 9 << 4 | 4, 0, 0]] {
        assert_eq!(IndexedResult::join_cells(cells, 0), None, "{cells:?}");
    }
    assert_eq!(Event::join_cells([200; 11], 0), None);
}
