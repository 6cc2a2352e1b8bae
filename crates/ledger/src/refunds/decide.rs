//! Holds a refund back until the totals of its original are known.

use bursa_protocol::RetryReason;

use super::RefundVerdict;
use crate::builder::{EntryBuilder, TransferContext};
use crate::leader::sender::Sender;
use crate::transfers::decide::route_transfer;

/// Returns whether to decide a valid transfer now. A refund may have to wait for its original.
#[inline(never)]
pub fn admit_refund(builder: &mut EntryBuilder, context: &TransferContext) -> bool {
    let Some(original) = context.get_original() else { return true };
    let verdict = builder.refunds.admit_refund(builder.ledger, original, &context.attempt);
    verdict.is_some_and(|verdict| apply_verdict(builder, context, verdict))
}

pub fn decide_waiting_refunds(builder: &mut EntryBuilder, sender: &mut Sender, is_seal: bool) {
    let verdicts = builder.refunds.take_verdicts(builder.ledger, is_seal);
    builder.deduplicate_waiting(
        &verdicts,
        |(refund, _)| &refund.attempt,
        |builder, &(refund, verdict), context| {
            if builder.is_disk_full {
                builder.refuse(&context.attempt, RetryReason::DiskFull, 0);
            } else if apply_verdict(builder, context, verdict) {
                let wait_blocks = builder.ledger.get_height() - refund.arrival_height;
                route_transfer(builder, sender, context, wait_blocks as u32);
            }
        },
    );
}

/// Answers the refund, or returns true if it proceeds.
fn apply_verdict(
    builder: &mut EntryBuilder,
    context: &TransferContext,
    verdict: RefundVerdict,
) -> bool {
    match verdict {
        RefundVerdict::Proceed => return true,
        RefundVerdict::Reject(reason) => builder.reject(context, reason),
        RefundVerdict::Refuse(reason) => builder.refuse(&context.attempt, reason, 0),
        RefundVerdict::Unreadable => builder.report_unknown(&context.attempt),
    }
    false
}
