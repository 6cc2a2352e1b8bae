//! What the records of an id say of its transaction, without the request.

use bursa_protocol::{DetailedRecord, LegPosition, TransferResult};

/// Returns the position in `records` of each payment, in the order of the legs, and `None` after
/// those of a leg that is not paid in full. Returns nothing unless the first record pays a leg.
///
/// The payments of a leg share a pair of shards, so a recovery can lose only its last ones.
pub fn find_leg_payments(records: &[DetailedRecord]) -> Vec<Option<usize>> {
    let get_leg = |it: &DetailedRecord| it.details.leg.filter(|_| !it.record.is_rejection());
    let count = records.first().and_then(get_leg).map_or(0, |leg| leg.count);
    let mut positions = Vec::new();
    for index in 0..count {
        let mut payments = records.iter().enumerate().filter(|&(position, it)| {
            get_leg(it) == Some(LegPosition { index, count }) && !records[..position].contains(it)
        });
        let last = payments.find(|&(position, it)| {
            positions.push(Some(position));
            !it.details.is_partial
        });
        positions.extend(last.is_none().then_some(None));
    }
    positions
}

/// A transaction has the sum of its payments' fees and the first of their sequences, and is credited
/// once every payment is.
pub fn combine_results(
    payments: impl Iterator<Item = TransferResult>,
    replayed: bool,
) -> TransferResult {
    let (mut total_fee, mut first_sequence, mut is_credited) = (0, None, true);
    for result in payments {
        is_credited &= !matches!(result, TransferResult::Saved { .. });
        if let TransferResult::Credited { fee, sequence, .. } = result.into_credited() {
            (total_fee, first_sequence) = (total_fee + fee, first_sequence.or(sequence));
        }
    }
    match first_sequence.filter(|_| !is_credited) {
        Some(sequence) => TransferResult::Saved { fee: total_fee, sequence, replayed },
        None => TransferResult::Credited { fee: total_fee, sequence: first_sequence, replayed },
    }
}
