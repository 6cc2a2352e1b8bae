//! Exit codes.

use std::io;

use bursa_client::ClientError;
use bursa_protocol::{CloseError, RequestError, ShardId, TransferResult};

use crate::context::WRITE_LOG;

pub const EXIT_CODE_HELP: &str = "Exit codes: 0 done, 1 rejected or check failed, \
    2 usage or bad input, 3 retry later, 4 outcome unknown.";

/// Ordered so that the maximum over several outcomes is the one that needs attention first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    Done = 0,
    Failed = 1,
    BadInput = 2,
    RetryLater = 3,
    Unknown = 4,
    /// What a shell reports for a process that `SIGINT` ended.
    Interrupted = 130,
    /// What a shell reports for a process that `SIGPIPE` ended.
    BrokenPipe = 141,
}

/// An account, transfer or token that a command names does not exist.
#[derive(Debug, thiserror::Error)]
#[error("{0} does not exist")]
pub struct NotFound(pub String);

/// A transfer or a hold that a command names has no committed outcome, which is not final.
#[derive(Debug, thiserror::Error)]
#[error("{0} has no outcome yet, but an attempt may still be saved. Resend it, or run: {1}")]
pub struct NoOutcome(pub String, pub String);

/// Replicas of this shard may have left their epoch, and its recovery may or may not have followed.
#[derive(Debug, thiserror::Error)]
#[error("the recovery of shard {0} is unfinished, or its outcome unknown; repeat the command")]
pub struct UnfinishedRecovery(pub ShardId);

/// `set-archive` has failed after it has switched to the store at this URL.
#[derive(Debug, thiserror::Error)]
#[error("the move to {0} is unfinished; keep any former store, and repeat this command")]
pub struct UnfinishedArchiveMove(pub String);

/// A command has failed after it sent a write.
#[derive(Debug, thiserror::Error)]
#[error("the command may have taken effect, so repeat it only with the same ids")]
pub struct FailureAfterWrite;

/// Marks an error that would otherwise say that nothing was changed, if it follows a write.
pub fn qualify_error(error: anyhow::Error) -> anyhow::Error {
    let is_refused =
        error.downcast_ref() == Some(&ClientError::Request(RequestError::Unauthorized));
    // As in `WriteLog::qualify_error`, no other error can hide the effect of a dropped request.
    let may_have_effect = match is_refused || find_io_error(&error).is_some() {
        true => WRITE_LOG.may_have_effect(),
        false => WRITE_LOG.has_unrefused_request(),
    };
    match may_have_effect && Exit::from_error(&error) == Exit::BadInput {
        true => error.context(FailureAfterWrite),
        false => error,
    }
}

fn find_io_error(error: &anyhow::Error) -> Option<&io::Error> {
    match error.downcast_ref().map(csv::Error::kind) {
        Some(csv::ErrorKind::Io(error)) => Some(error),
        _ => error.downcast_ref(),
    }
}

impl Exit {
    pub fn from_check(is_ok: bool) -> Self {
        if is_ok { Self::Done } else { Self::Failed }
    }

    pub fn from_result(result: &TransferResult) -> Self {
        match result {
            TransferResult::Saved { .. } | TransferResult::Credited { .. } => Self::Done,
            TransferResult::Rejected { .. } => Self::Failed,
            TransferResult::RetryLater { .. } => Self::RetryLater,
            TransferResult::Unknown { .. } => Self::Unknown,
        }
    }

    pub fn from_error(error: &anyhow::Error) -> Self {
        if error.is::<FailureAfterWrite>()
            || error.is::<NoOutcome>()
            || error.is::<UnfinishedRecovery>()
            || error.is::<UnfinishedArchiveMove>()
        {
            return Self::Unknown;
        }
        if let Some(error) = error.downcast_ref() {
            return Self::from_client_error(error);
        }
        match find_io_error(error).map(io::Error::kind) {
            Some(io::ErrorKind::BrokenPipe) => Self::BrokenPipe,
            _ if error.is::<NotFound>() => Self::Failed,
            _ => Self::BadInput,
        }
    }

    fn from_client_error(error: &ClientError) -> Self {
        use RequestError::{AccountForbidden, Forbidden, Invalid, Unauthorized, UnknownAccount};
        match error {
            ClientError::Config(_)
            | ClientError::Request(
                Invalid(_) | Unauthorized | Forbidden { .. } | AccountForbidden(_),
            ) => Self::BadInput,
            ClientError::Request(RequestError::Close(CloseError::TooManyClosures)) => {
                Self::RetryLater
            }
            ClientError::Request(
                UnknownAccount(_) | RequestError::Close(_) | RequestError::VersionInactive { .. },
            )
            | ClientError::NotPayer(_)
            | ClientError::AssetConflict { .. }
            | ClientError::NotFirstPayer { .. }
            | ClientError::IssuerIsPayee(_) => Self::Failed,
            ClientError::Request(RequestError::HistoryUnavailable(_)) => Self::Unknown,
            ClientError::Request(_) => Self::RetryLater,
            ClientError::ClusterUnreachable(_)
            | ClientError::NodeUnreachable { .. }
            | ClientError::Timeout { .. }
            | ClientError::OutcomeUnknown(_)
            | ClientError::PayeeCheckIncomplete { .. }
            | ClientError::Protocol(_) => Self::Unknown,
        }
    }
}
