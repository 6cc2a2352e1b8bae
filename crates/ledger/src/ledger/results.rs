//! The current result of a transfer, from the records that settle its id.

use bursa_protocol::*;

use super::Ledger;
use crate::transactions::records::find_leg_payments;

impl Ledger {
    /// Returns the status of the transfer that an id's `events` settled, or of their hold's payment.
    /// With legs, it has the event of the lowest one, which a resend after a recovery may pay last.
    pub fn get_transfer_status(&self, events: &[Event]) -> Option<TransferStatus> {
        let events = get_outcome_events(events);
        let records = Vec::from_iter(events.iter().map(DetailedRecord::from));
        let event =
            *events.get(find_leg_payments(&records).into_iter().flatten().next().unwrap_or(0))?;
        Some(TransferStatus { event, result: self.get_combined_result(&records, false) })
    }

    /// Returns the payments of the transaction that an id's `events` settled, as [`find_leg_payments`].
    pub fn get_leg_statuses(&self, events: &[Event]) -> Vec<Option<TransferStatus>> {
        let events = get_outcome_events(events);
        let records = Vec::from_iter(events.iter().map(DetailedRecord::from));
        let get_status = |position: usize| {
            let event = events[position];
            TransferStatus { event, result: self.get_result(&event.record, false) }
        };
        find_leg_payments(&records).into_iter().map(|position| position.map(get_status)).collect()
    }

    /// Returns the result of the first of an id's `records`, or of the transaction that it belongs to.
    pub(crate) fn get_combined_result(
        &self,
        records: &[DetailedRecord],
        replayed: bool,
    ) -> TransferResult {
        let get_result = |position: usize| self.get_result(&records[position].record, replayed);
        match find_leg_payments(records).into_iter().collect::<Option<Vec<_>>>() {
            Some(positions) if positions.is_empty() => get_result(0),
            Some(positions) => combine_results(positions.into_iter().map(get_result), replayed),
            None => self.get_incomplete_result(),
        }
    }

    /// Returns the result of a transaction that a recovery has restored in part, until it is resent.
    pub(crate) fn get_incomplete_result(&self) -> TransferResult {
        let reason = match self.get_cluster_version() > ClusterVersion::FIRST {
            true => UnknownReason::Incomplete,
            false => UnknownReason::Timeout,
        };
        TransferResult::Unknown { reason }
    }
}
