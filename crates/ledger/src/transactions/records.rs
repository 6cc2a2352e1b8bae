//! What the records of an id say of its transaction, without the request.

use bursa_protocol::{DetailedRecord, LegPosition};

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
