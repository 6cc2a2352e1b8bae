//! What a failed check returns.

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, thiserror::Error)]
#[error("{promise}: {evidence}")]
pub struct Violation {
    pub promise: &'static str,
    pub evidence: String,
}

pub type Verdict<T = ()> = Result<T, Violation>;

/// Returns a violation of `$promise` from the calling function.
macro_rules! violate {
    ($promise:expr, $($evidence:tt)+) => {
        return Err($crate::Violation { promise: $promise, evidence: format!($($evidence)+) })
    };
}

macro_rules! require {
    ($condition:expr, $promise:expr, $($evidence:tt)+) => {
        if !$condition {
            $crate::violation::violate!($promise, $($evidence)+);
        }
    };
}

pub(crate) use {require, violate};
