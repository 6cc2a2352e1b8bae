//! The results of a leader's jobs.

use std::collections::BTreeSet;
use std::sync::Arc;

use bursa_ledger::{Ledger, Original, RefundRead, RefundTotals, RequestId, StreamPage, StreamRead};
use bursa_protocol::{Event, RequestError, Response};
use bursa_storage::StorageError;

use crate::id_prefetch::PrefetchOutcome;

/// The result of one of the pipeline's jobs, which may outlast its term.
pub enum PipelineOutcome {
    Prefetch(PrefetchOutcome),
    RefundRead(RefundReadOutcome),
    HistoryRead { request: RequestId, result: Result<HistoryAnswer, StorageError> },
    StreamRead { read: StreamRead, result: Result<StreamPage, StorageError> },
}

pub enum HistoryAnswer {
    Complete(Response),
    /// The transfer's current result still has to come from the ledger and the id's events.
    Transfer(Vec<Event>),
    Transfers(Vec<Vec<Event>>),
    Legs(Vec<Event>),
    EndedHold(Vec<Event>),
}

pub struct RefundReadOutcome {
    pub totals: RefundTotals,
    /// The part of the read that is left for the archive.
    pub archive_read: Option<RefundRead>,
    pub errors: Vec<StorageError>,
    pub _running: RunningSum,
}

/// The originals whose refunds a job sums. The job and then its outcome hold the only reference.
pub type RunningSum = Option<Arc<BTreeSet<Original>>>;

impl HistoryAnswer {
    /// `ledger` is absent unless the replica leads, in which case it has only advanced since the
    /// read was confirmed.
    pub fn into_response(self, ledger: Option<&Ledger>) -> Response {
        match (self, ledger) {
            (Self::Complete(response), _) => response,
            (Self::Transfer(events), Some(ledger)) => {
                Response::TransferStatus(ledger.get_transfer_status(&events))
            }
            (Self::Transfers(events), Some(ledger)) => Response::TransferStatuses(
                events.iter().map(|events| ledger.get_transfer_status(events)).collect(),
            ),
            (Self::Legs(events), Some(ledger)) => {
                Response::TransferStatuses(ledger.get_leg_statuses(&events))
            }
            (Self::EndedHold(events), Some(ledger)) => {
                Response::HoldStatus(ledger.get_ended_hold(&events))
            }
            (_, None) => Response::Failed(RequestError::NotLeader { leader: None }),
        }
    }
}
