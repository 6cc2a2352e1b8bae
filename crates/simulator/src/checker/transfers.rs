//! Matches the history and the results of transfers against what clients sent.

use bursa_ledger::RequestId;
use bursa_protocol::{
    Event, HoldState, LedgerOperation, Operation, Record, RecordKind, RejectReason, RetryReason,
    Transfer, TransferResult, TransferUpdates,
};

use super::payroll::is_row_refusal;
use super::{Checker, OpenRequest, TransferKey};
use crate::violation::{Verdict, require, violate};

/// Everything that clients sent and heard about one transfer id.
#[derive(Default)]
pub struct KeyHistory {
    attempts: Vec<Attempt>,
    is_cancel_sent: bool,
    has_original_result: bool,
    /// Requests after this one were sent when a client already knew of the credit.
    credited_after: Option<RequestId>,
}

struct Attempt {
    /// The request, and the index in it.
    origin: (RequestId, usize),
    transfer: Transfer,
    /// The payer or the payee did not exist when the attempt was sent.
    has_unknown_account: bool,
    is_refused: bool,
}

impl KeyHistory {
    /// A recovery may have lost the id's record, and the accounts that its attempts name.
    pub fn forget_results(&mut self) {
        (self.has_original_result, self.credited_after) = (false, None);
        self.attempts.iter_mut().for_each(|attempt| attempt.has_unknown_account = true);
    }
}

impl Checker {
    pub(super) fn record_attempts(&mut self, request: RequestId, transfers: &[Transfer]) {
        for (index, &transfer) in transfers.iter().enumerate() {
            let mut accounts = [transfer.from, transfer.to].into_iter();
            self.keys.entry((transfer.from, transfer.id)).or_default().attempts.push(Attempt {
                origin: (request, index),
                transfer,
                has_unknown_account: accounts
                    .any(|account| self.model.get_account(account).is_none()),
                is_refused: false,
            });
        }
    }

    pub(super) fn record_cancel(&mut self, key: TransferKey) {
        self.keys.entry(key).or_default().is_cancel_sent = true;
    }

    /// Checks that a client asked for the settling `record`, in an attempt that was not refused.
    pub(super) fn check_origin(&self, record: &Record) -> Verdict {
        let is_origin = |attempt: &Attempt| {
            let Transfer { to, amount, max_fee, .. } = attempt.transfer;
            let needs_unknown_account =
                record.kind == RecordKind::Rejected(RejectReason::UnknownAccount);
            (to, amount) == (record.to, record.amount)
                && record.fee <= max_fee
                && !attempt.is_refused
                && (attempt.has_unknown_account || !needs_unknown_account)
        };
        let has_origin =
            self.keys.get(&(record.from, record.id)).is_some_and(|history| match record.kind {
                RecordKind::Rejected(RejectReason::Cancelled)
                | RecordKind::Hold(HoldState::Voided) => history.is_cancel_sent,
                RecordKind::Hold(_) => false,
                _ => history.attempts.iter().any(is_origin),
            });
        let has_origin = has_origin || self.holds.is_origin(record) || self.is_sweep(record);
        require!(has_origin, "P5", "no attempt that was not refused justifies {record:?}");
        Ok(())
    }

    pub(super) fn check_transfer_updates(
        &mut self,
        request: &mut OpenRequest,
        updates: &TransferUpdates,
    ) -> Verdict {
        let (transfers, hold_action) = match &request.operation {
            Operation::Ledger(LedgerOperation::Transfer { transfers, .. }) => (transfers, None),
            Operation::Ledger(LedgerOperation::Hold { action, rows, .. }) => (rows, Some(*action)),
            operation => violate!("response", "{operation:?} got {updates:?}"),
        };
        for &(index, result) in &updates.results {
            let (index, transfer) = (index as usize, &transfers[index as usize]);
            let earlier = request.results[index].replace(result);
            require!(earlier.is_none(), "response", "{transfer:?} got {earlier:?} and {result:?}");
            self.counters.add(get_counter_name(result), 1);
            match hold_action {
                Some(action) => {
                    self.check_hold_result(request, (action, index), transfer, result)?
                }
                None => self.check_result(request, index, transfer, result)?,
            }
        }
        for &index in &updates.credited {
            let (transfer, result) = (&transfers[index as usize], request.results[index as usize]);
            let Some(TransferResult::Saved { fee, sequence, .. }) = result else {
                violate!("response", "{transfer:?} was credited after {result:?}");
            };
            let result = TransferResult::Credited { fee, sequence: Some(sequence), replayed: true };
            let event = self.model.get_answering_event(transfer).copied();
            self.check_final_result(request.id, (transfer.from, transfer.id), event, result)?;
        }
        let is_complete = !updates.is_last || request.results.iter().all(Option::is_some);
        require!(
            is_complete,
            "response",
            "request {} ended with {:?}",
            request.id,
            request.results
        );
        Ok(())
    }

    fn check_result(
        &mut self,
        request: &OpenRequest,
        index: usize,
        transfer: &Transfer,
        result: TransferResult,
    ) -> Verdict {
        let key = (transfer.from, transfer.id);
        let event = self.model.get_answering_event(transfer).copied();
        let is_conflict = self.model.get_hold(key).is_some()
            || event.is_some_and(|event| {
                event.record.kind != RecordKind::Rejected(RejectReason::Cancelled)
                    && ((event.record.to, event.record.amount) != (transfer.to, transfer.amount)
                        // It is a rejected hold.
                        || event.details.request_digest.is_some())
            });
        let was_settled = event.is_some_and(|event| (event.index as usize) < request.first_version);
        if matches!(result, TransferResult::RetryLater { .. }) || is_row_refusal(transfer, result) {
            require!(!was_settled, "P1", "a resend got {result:?} after {event:?}");
            let attempts = &mut self.keys.get_mut(&key).expect("it was recorded").attempts;
            for attempt in attempts {
                attempt.is_refused |= attempt.origin == (request.id, index);
            }
            return event.map_or(Ok(()), |event| self.check_origin(&event.record));
        }
        match result {
            TransferResult::Unknown { .. } | TransferResult::RetryLater { .. } => Ok(()),
            TransferResult::Rejected { reason: RejectReason::IdConflict, .. } => {
                require!(is_conflict, "rejection", "{transfer:?} does not conflict with {event:?}");
                Ok(())
            }
            TransferResult::Saved { replayed, .. }
            | TransferResult::Credited { replayed, .. }
            | TransferResult::Rejected { replayed, .. } => {
                self.check_final_result(request.id, key, event, result)?;
                require!(!is_conflict, "P1", "{transfer:?} got {result:?} despite {event:?}");
                self.counters.add("results/replayed", u64::from(replayed));
                let history = self.keys.get_mut(&key).expect("it was recorded");
                let is_replay = was_settled || history.has_original_result;
                require!(replayed || !is_replay, "P1", "a resend of {transfer:?} got {result:?}");
                history.has_original_result |= !replayed;
                Ok(())
            }
        }
    }

    /// Checks that `event` is what `result`, an answer to `request`, says about `key`.
    pub(super) fn check_final_result(
        &mut self,
        request: RequestId,
        key: TransferKey,
        event: Option<Event>,
        result: TransferResult,
    ) -> Verdict {
        let Some(Event { record, .. }) = event else {
            violate!("P1", "{key:?} got {result:?}, which no replica has applied");
        };
        let history = self.keys.entry(key).or_default();
        let is_debit = |fee, sequence| {
            (record.kind, record.fee, record.sequence) == (RecordKind::Debit, fee, sequence)
        };
        let is_match = match result {
            TransferResult::Saved { fee, sequence, .. } => {
                is_debit(fee, sequence) && history.credited_after.is_none_or(|last| request <= last)
            }
            TransferResult::Credited { fee, sequence: Some(sequence), .. } => {
                history.credited_after.get_or_insert(self.last_request);
                is_debit(fee, sequence) && self.model.is_credited(&record)
            }
            TransferResult::Credited { fee, sequence: None, .. } => {
                record.kind == RecordKind::Local && fee == 0
            }
            TransferResult::Rejected { reason, .. } => match record.kind {
                RecordKind::Hold(state) => state.get_reject_reason() == Some(reason),
                kind => kind == RecordKind::Rejected(reason),
            },
            TransferResult::RetryLater { .. } | TransferResult::Unknown { .. } => false,
        };
        require!(is_match, "P1", "{result:?} contradicts {record:?} or its credit");
        Ok(())
    }
}

pub(super) fn get_counter_name(result: TransferResult) -> &'static str {
    match result {
        TransferResult::Saved { fee: 0, .. } => "results/saved",
        TransferResult::Saved { .. } => "results/saved with a fee",
        TransferResult::Credited { .. } => "results/credited",
        TransferResult::Unknown { .. } => "results/unknown",
        TransferResult::Rejected { reason, .. } => match reason {
            RejectReason::Cancelled => "results/rejected: cancelled",
            RejectReason::PayeeAlreadyPaid | RejectReason::BatchNotOpen => {
                "results/rejected: payroll"
            }
            RejectReason::UnknownHold => "results/rejected: unknown_hold",
            RejectReason::HoldCaptured => "results/rejected: hold_captured",
            RejectReason::HoldVoided => "results/rejected: hold_voided",
            RejectReason::HoldExpired => "results/rejected: hold_expired",
            RejectReason::AmountExceedsHold => "results/rejected: amount_exceeds_hold",
            RejectReason::AssetMismatch => "results/rejected: asset_mismatch",
            RejectReason::PayersNotColocated => "results/rejected: payers_not_colocated",
            RejectReason::LimitExceeded => "results/rejected: limit_exceeded",
            RejectReason::IdConflict => "results/rejected: id_conflict",
            RejectReason::InvalidAmount => "results/rejected: invalid_amount",
            RejectReason::SameAccount => "results/rejected: same_account",
            RejectReason::UnknownAccount => "results/rejected: unknown_account",
            RejectReason::UnknownOriginal => "results/rejected: unknown_original",
            RejectReason::RefundExceedsOriginal => "results/rejected: refund_exceeds_original",
            RejectReason::AccountClosed => "results/rejected: account_closed",
            RejectReason::AccountFrozen => "results/rejected: account_frozen",
            RejectReason::InsufficientFunds => "results/rejected: insufficient_funds",
        },
        TransferResult::RetryLater { reason, .. } => match reason {
            RetryReason::FeeTooLow => "results/retry_later: fee_too_low",
            RetryReason::Congested => "results/retry_later: congested",
            RetryReason::DestinationUnavailable => "results/retry_later: destination_unavailable",
            RetryReason::DiskFull => "results/retry_later: disk_full",
            RetryReason::TooManyHolds => "results/retry_later: too_many_holds",
            RetryReason::AccountFrozen => "results/retry_later: account_frozen",
        },
    }
}
