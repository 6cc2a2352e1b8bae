//! One id is one request: of all that name a payer under one id, only one gets the id's outcome.

use std::collections::BTreeMap;

use bursa_protocol::{
    DetailedTransfer, HoldAction, LedgerOperation, Operation, RecordKind, RejectReason,
    RequestError, ShardId, TransferResult,
};

use super::list_sources;
use crate::checker::{Checker, OpenRequest, TransferKey};
use crate::violation::{Verdict, require};

/// By payer and id, the requests with an answer, and whether that was the id's outcome or a conflict.
pub type Answers = BTreeMap<TransferKey, Vec<(Request, bool)>>;

/// Without `max_fee`.
type Request = (Option<HoldAction>, DetailedTransfer);

impl Checker {
    /// Whether `request` cancels a transaction as a later payer, and `error` names its first.
    pub(in crate::checker) fn is_later_payer_refusal(
        &self,
        request: &OpenRequest,
        error: &RequestError,
    ) -> bool {
        let Operation::Ledger(LedgerOperation::Cancel { from, id }) = request.operation else {
            return false;
        };
        let events = self.model.get_events(request.shard).iter();
        let uses = events.filter(|it| (it.record.from, it.record.id) == (from, id));
        uses.filter_map(|it| it.details.first_payer).any(|first_payer| {
            let expected = RequestError::NotFirstPayer { account: from, first_payer, id };
            *error == expected || *error == RequestError::Invalid(expected.to_string())
        })
    }

    /// Returns true if `result` refuses `sent` for a use of its id by another request.
    pub(super) fn check_changed_resend(
        &mut self,
        shard: ShardId,
        (action, sent): (Option<HoldAction>, &DetailedTransfer),
        result: TransferResult,
    ) -> Verdict<bool> {
        let (id, request) = (sent.transfer.id, get_request(action, sent));
        let mut payers = Vec::from_iter(list_sources(sent).map(|it| it.from));
        payers.dedup();
        let events = self.model.get_events(shard).iter().filter(|it| it.record.id == id);
        let is_outcome = match (action, result) {
            (Some(HoldAction::Void), _) => return Ok(false),
            (_, TransferResult::Saved { .. } | TransferResult::Credited { .. }) => true,
            (_, TransferResult::Rejected { reason, .. }) => match reason {
                RejectReason::IdConflict | RejectReason::HoldCaptured => false,
                RejectReason::Cancelled => {
                    let mut cancels =
                        events.filter(|it| it.record.kind == RecordKind::Rejected(reason));
                    return Ok(cancels.any(|it| {
                        it.record.from != sent.transfer.from && payers.contains(&it.record.from)
                    }));
                }
                // A smaller capture may have been paid since.
                RejectReason::AmountExceedsHold => {
                    let hold = self.model.get_hold((sent.transfer.from, id));
                    return Ok(
                        hold.is_some_and(|it| it.creation.record.amount < sent.transfer.amount)
                    );
                }
                _ if action == Some(HoldAction::Capture) => return Ok(false),
                _ => true,
            },
            _ => return Ok(false),
        };
        let Some(first) = events.clone().next() else { return Ok(false) };
        // An earlier cluster version stores no digest, and a recovery can lose the first use.
        if first.details.request_digest.is_some() && self.model.get_first_regular_height(shard) == 0
        {
            for payer in payers {
                let answers = self.transactions.answers.entry((payer, id)).or_default();
                for (other, was_outcome) in answers.iter().filter(|(other, _)| other.0 == action) {
                    let is_consistent = match *other == request {
                        true => *was_outcome == is_outcome,
                        false => !(*was_outcome && is_outcome),
                    };
                    require!(is_consistent, "resends", "{sent:?} got {result:?} beside {other:?}");
                }
                answers.push((request.clone(), is_outcome));
            }
        }
        let attempts = self.transactions.attempts.iter().filter(|(key, _)| key.1 == id);
        let is_refused = !is_outcome
            && attempts.flat_map(|(_, attempts)| attempts).any(|it| {
                let (other_action, other) = get_request(it.action, &it.sent);
                other_action == action && other.with_memo(sent.details.get_memo()) != request.1
            });
        let counter = match action {
            None => "results/changed transaction refused",
            Some(HoldAction::Create) => "results/changed hold refused",
            Some(_) => "results/changed capture refused",
        };
        self.counters.add(counter, is_refused.into());
        Ok(is_refused)
    }
}

fn get_request(action: Option<HoldAction>, sent: &DetailedTransfer) -> Request {
    let mut row = sent.clone();
    // The row of a new hold has its lifetime there.
    if action != Some(HoldAction::Create) {
        row.transfer.max_fee = 0;
    }
    (action, row)
}
