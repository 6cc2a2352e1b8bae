//! The rule for every write: a refusal is reported only if no attempt can have taken effect.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bursa_protocol::{CloseError, RequestError};

use crate::ClientError;

/// What the write requests of one call, or of one program, may have done.
#[derive(Debug, Default)]
pub struct WriteLog {
    /// Requests that were sent and not refused. Each has taken effect, or still may.
    unrefused_count: AtomicUsize,
    /// A node has dropped a request that it may have put in its log first.
    has_dropped_request: AtomicBool,
}

impl WriteLog {
    pub fn may_have_effect(&self) -> bool {
        self.has_unrefused_request() || self.has_dropped_request.load(Ordering::Relaxed)
    }

    pub fn has_unrefused_request(&self) -> bool {
        self.unrefused_count.load(Ordering::Relaxed) > 0
    }

    /// Returns `error`, as [`ClientError::OutcomeUnknown`] if it would wrongly say that nothing
    /// has changed.
    pub fn qualify_error(&self, error: ClientError) -> ClientError {
        let is_in_doubt = match &error {
            ClientError::Request(refusal) if can_hide_effect(refusal) => self.may_have_effect(),
            _ => self.has_unrefused_request(),
        };
        if is_in_doubt { error.into_unknown_outcome() } else { error }
    }

    pub(crate) fn record_request(&self) {
        self.unrefused_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Records that `error` was the only response to a request.
    pub(crate) fn record_refusal(&self, error: &RequestError) {
        if matches!(error, RequestError::NotLeader { .. } | RequestError::Unavailable(_)) {
            self.has_dropped_request.store(true, Ordering::Relaxed);
        }
        self.unrefused_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Whether the resend of a dropped request can get `refusal` although that request has taken effect. The
/// next leader has applied it, so only a change since then can cause that.
fn can_hide_effect(refusal: &RequestError) -> bool {
    use RequestError::*;
    match refusal {
        Unauthorized | DiskFull | FreezeVersionConflict(_) | LimitsVersionConflict(_) => true,
        Close(error) => matches!(error, CloseError::SweepTargetConflict { .. }),
        // The update of the map compares the current map with its own.
        VersionConflict => false,
        // Every attempt gets these, or they end no call.
        Forbidden { .. }
        | AccountForbidden(_)
        | UnknownAccount(_)
        | Invalid(_)
        | VersionInactive { .. }
        | NotFirstPayer { .. }
        | NotLeader { .. }
        | Overloaded
        | Shed { .. }
        | Unavailable(_)
        | HistoryUnavailable(_) => false,
    }
}
