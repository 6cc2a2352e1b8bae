//! The current result of a transfer, from the records that settle its id.

use bursa_protocol::*;

use super::Ledger;

impl Ledger {
    /// Returns the status of the transfer that an id's `events` settled, or of their hold's payment.
    /// For a split, it has the event of the lowest leg, which a resend after a recovery may pay last.
    pub fn get_transfer_status(&self, events: &[Event]) -> Option<TransferStatus> {
        let events = get_outcome_events(events);
        let records = Vec::from_iter(events.iter().map(DetailedRecord::from));
        let event = *events.get(find_legs(&records).flatten().next().unwrap_or(0))?;
        Some(TransferStatus { event, result: self.get_combined_result(&records, false) })
    }

    /// Returns each leg of the split that the first of an id's `events` belongs to, in order.
    pub fn get_leg_statuses(&self, events: &[Event]) -> Vec<Option<TransferStatus>> {
        let records = Vec::from_iter(events.iter().map(DetailedRecord::from));
        let get_status = |position: usize| {
            let event = events[position];
            TransferStatus { event, result: self.get_result(&event.record, false) }
        };
        find_legs(&records).map(|position| position.map(get_status)).collect()
    }

    /// Returns the result of the first of an id's `records`, or of the split that it belongs to. A
    /// split of which a recovery has restored only some legs has none until it is resent.
    pub(crate) fn get_combined_result(
        &self,
        records: &[DetailedRecord],
        replayed: bool,
    ) -> TransferResult {
        let get_result = |position: usize| self.get_result(&records[position].record, replayed);
        match find_legs(records).collect::<Option<Vec<_>>>() {
            Some(positions) if positions.is_empty() => get_result(0),
            Some(positions) => combine_results(positions.into_iter().map(get_result), replayed),
            None => TransferResult::Unknown { reason: UnknownReason::Timeout },
        }
    }
}

/// Returns where in `records` each leg is, if the first record is a paid leg.
fn find_legs(records: &[DetailedRecord]) -> impl Iterator<Item = Option<usize>> {
    let get_leg = |it: &DetailedRecord| it.details.leg.filter(|_| !it.record.is_rejection());
    let count = records.first().and_then(get_leg).map_or(0, |leg| leg.count);
    (0..count).map(move |index| {
        records.iter().position(|it| get_leg(it) == Some(LegPosition { index, count }))
    })
}

/// A split has the sum of its legs' fees and the first of their sequences, and is credited once
/// every leg is.
fn combine_results(legs: impl Iterator<Item = TransferResult>, replayed: bool) -> TransferResult {
    let (mut total_fee, mut first_sequence, mut is_credited) = (0, None, true);
    for result in legs {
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
