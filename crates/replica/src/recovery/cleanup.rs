//! The only path on which a replica's state is discarded: the history that succeeds it holds its
//! last events, and so all of them, or else it is retained first.

use std::time::Duration;

use bursa_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::event_tail::EventTail;

const QUERY_INTERVAL: Duration = Duration::from_millis(100);

pub struct ReplicaCleanup {
    /// It was a working member until a leader replaced it, so that leader must hold its commits.
    was_active: bool,
    check: Option<Check>,
}

/// The leader that has no further use for the replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Successor {
    pub node: NodeId,
    pub recovery_epoch: u64,
    /// Otherwise a recovery has come between them, and any entry of the replica may be committed.
    pub is_same_epoch: bool,
}

struct Check {
    nonce: u64,
    successor: Successor,
    stage: Stage,
    /// Present once it has been read.
    tail: Option<EventTail>,
}

#[derive(Clone, Copy)]
enum Stage {
    ReadingTail,
    Querying {
        next_query: Duration,
    },
    Contained,
    /// The successor has yet to log the retention.
    Logging {
        next_query: Duration,
    },
    Retaining,
    Retained,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Containment {
    Contained,
    Missing,
    /// One side cannot read the events.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CleanupStep {
    Wait,
    /// For [`ReplicaCleanup::record_tail`].
    ReadTail,
    /// Ask `node` whether its history holds `tail`.
    Query {
        node: NodeId,
        nonce: u64,
        tail: EventTail,
    },
    /// Ask `node` to log that this node retains a history.
    LogRetention {
        node: NodeId,
        nonce: u64,
    },
    Discard,
}

impl ReplicaCleanup {
    pub(super) fn new(was_active: bool) -> Self {
        Self { was_active, check: None }
    }

    /// Call it for each message of `successor`. A new check gets `unused_nonce`.
    pub fn advance(
        &mut self,
        successor: Successor,
        unused_nonce: u64,
        now: Duration,
    ) -> CleanupStep {
        // A history of another epoch may lack what the last one contained.
        let is_current = |check: &&mut Check| {
            check.successor.recovery_epoch == successor.recovery_epoch
                || matches!(check.stage, Stage::Retaining | Stage::Retained)
        };
        let Some(check) = self.check.as_mut().filter(is_current) else {
            let stage = Stage::ReadingTail;
            self.check = Some(Check { nonce: unused_nonce, successor, stage, tail: None });
            return CleanupStep::ReadTail;
        };
        check.successor = successor;
        match check.stage {
            Stage::Contained | Stage::Retained => CleanupStep::Discard,
            _ => check.take_query(now),
        }
    }

    /// Whether a leader has replaced the replica since this cleanup began.
    pub fn has_successor(&self) -> bool {
        self.check.is_some()
    }

    pub fn record_tail(&mut self, nonce: u64, tail: EventTail, now: Duration) -> CleanupStep {
        let Some(check) = self.find_pending_check(nonce) else { return CleanupStep::Wait };
        (check.stage, check.tail) = (Stage::Querying { next_query: now }, Some(tail));
        check.take_query(now)
    }

    /// Returns whether the verdict shows two conflicting histories of one epoch.
    pub(super) fn record_containment(&mut self, nonce: u64, containment: Containment) -> bool {
        let was_active = self.was_active;
        let Some(check) = self.find_pending_check(nonce) else { return false };
        check.stage = match containment {
            Containment::Contained => Stage::Contained,
            Containment::Missing | Containment::Unknown => {
                Stage::Logging { next_query: Duration::ZERO }
            }
        };
        containment == Containment::Missing && was_active && check.successor.is_same_epoch
    }

    /// Whether the successor's next message discards the state.
    pub fn is_discard_allowed(&self) -> bool {
        matches!(self.check, Some(Check { stage: Stage::Contained | Stage::Retained, .. }))
    }

    pub fn record_logged_retention(&mut self, nonce: u64) {
        if let Some(check) = self.check.as_mut().filter(|check| check.nonce == nonce)
            && matches!(check.stage, Stage::Logging { .. })
        {
            check.stage = Stage::Retaining;
        }
    }

    pub fn is_retention_due(&self) -> bool {
        matches!(self.check, Some(Check { stage: Stage::Retaining, .. }))
    }

    pub fn record_retention(&mut self) {
        if let Some(check) = &mut self.check {
            check.stage = Stage::Retained;
        }
    }

    fn find_pending_check(&mut self, nonce: u64) -> Option<&mut Check> {
        self.check.as_mut().filter(|check| {
            check.nonce == nonce
                && matches!(check.stage, Stage::ReadingTail | Stage::Querying { .. })
        })
    }
}

impl Check {
    fn take_query(&mut self, now: Duration) -> CleanupStep {
        match (&mut self.stage, self.tail) {
            (Stage::Querying { next_query }, Some(tail)) if now >= *next_query => {
                *next_query = now + QUERY_INTERVAL;
                let (node, nonce) = (self.successor.node, self.nonce);
                CleanupStep::Query { node, nonce, tail }
            }
            (Stage::Logging { next_query }, _) if now >= *next_query => {
                *next_query = now + QUERY_INTERVAL;
                CleanupStep::LogRetention { node: self.successor.node, nonce: self.nonce }
            }
            _ => CleanupStep::Wait,
        }
    }
}
