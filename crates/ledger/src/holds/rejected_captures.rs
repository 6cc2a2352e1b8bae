//! The captures that open holds have rejected with `unknown_account`.
//!
//! Every other reason for a capture's rejection lasts, but the missing payee may be created later.
//! The id stays free for a corrected capture, so the hold stores a digest of each such request.
//! See journal/rejected-captures.md.

use std::collections::BTreeSet;

use bursa_protocol::*;
use serde::{Deserialize, Serialize};

use crate::builder::{EntryBuilder, TransferContext};

/// Bounds the memory of one hold.
const HOLD_DIGEST_COUNT_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RejectedCapture {
    pub from: AccountId,
    pub id: TransferId,
    digest: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RejectedCaptures(BTreeSet<RejectedCapture>);

impl RejectedCaptures {
    pub const FIRST_VERSION: ClusterVersion = ClusterVersion(9);

    pub fn insert_capture(&mut self, capture: RejectedCapture) {
        self.0.insert(capture);
    }

    pub fn list_captures(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> impl Iterator<Item = RejectedCapture> {
        let [first, last] = [0, u64::MAX].map(|digest| RejectedCapture { from, id, digest });
        self.0.range(first..=last).copied()
    }

    #[inline]
    pub fn remove_hold(&mut self, from: AccountId, id: TransferId) {
        if !self.0.is_empty() {
            for capture in Vec::from_iter(self.list_captures(from, id)) {
                self.0.remove(&capture);
            }
        }
    }

    pub fn into_captures(self) -> impl Iterator<Item = RejectedCapture> {
        self.0.into_iter()
    }
}

/// Returns the rejected captures of the hold of `context`. An entry that adds one is a barrier, so
/// none is in flight.
fn list_rejected(
    builder: &EntryBuilder,
    context: &TransferContext,
) -> impl Iterator<Item = RejectedCapture> {
    let Transfer { from, id, .. } = context.attempt.transfer;
    let applied = builder.ledger.rejected_captures.list_captures(from, id);
    applied.chain(builder.holds.rejected_captures.list_captures(from, id))
}

/// Whether the open hold of `context` has rejected a capture with the same legs and memo.
pub fn is_capture_rejected(builder: &EntryBuilder, context: &TransferContext) -> bool {
    !builder.requests.is_resend(context.attempt.slot)
        && list_rejected(builder, context)
            .any(|capture| capture.digest == builder.compute_capture_digest(context))
}

/// Answers the capture of an open hold that has a leg to an unknown account.
pub fn reject_capture(builder: &mut EntryBuilder, context: &TransferContext) {
    let attempt = &context.attempt;
    if builder.ledger.get_cluster_version() >= RejectedCaptures::FIRST_VERSION {
        // A rejection that is not stored would not be final.
        if list_rejected(builder, context).count() >= HOLD_DIGEST_COUNT_MAX {
            return builder.refuse(attempt, RetryReason::DestinationUnavailable, 0);
        }
        let Transfer { from, id, .. } = attempt.transfer;
        let digest = builder.compute_capture_digest(context);
        builder.holds.rejected_captures.insert_capture(RejectedCapture { from, id, digest });
    }
    builder.report_rejection(attempt, RejectReason::UnknownAccount);
}
