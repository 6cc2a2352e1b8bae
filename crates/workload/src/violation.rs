//! Evidence of broken promises.

use std::fmt::{self, Display};

use serde::{Deserialize, Serialize};

/// One bug can break a promise millions of times; later evidence is only counted.
const EVIDENCE_COUNT_MAX: usize = 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    /// A saved transfer is credited exactly once, and every answer agrees with the history.
    P1,
    /// Each pair's credits are applied in send order, with no gaps.
    P2,
    /// Money is conserved, and no balance is negative.
    P3,
    /// A receipt is credited within the published bound, and a block within its quota.
    P4,
    /// A refused transfer moves nothing, and an accepted one pays at most its `max_fee`.
    P5,
}

/// A bounded list of violations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Violations {
    pub listed: Vec<Violation>,
    pub count: u64,
}

impl Violations {
    #[cold]
    pub fn add(&mut self, promise: Promise, evidence: impl Display) {
        self.count += 1;
        let listed = self.listed.iter().filter(|violation| violation.promise == promise);
        if listed.count() < EVIDENCE_COUNT_MAX {
            self.listed.push(Violation { promise, evidence: evidence.to_string() });
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.count += other.count - other.listed.len() as u64;
        for violation in &other.listed {
            self.add(violation.promise, &violation.evidence);
        }
    }
}

impl Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.evidence)
    }
}
