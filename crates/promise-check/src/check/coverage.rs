//! Counts the cases that a run must contain, so that an idle or fault-free run cannot pass.

use std::collections::BTreeMap;

use crate::record::{Call, ISSUER, Outcome, Record, Refusal, Rejection};

type Predicate = fn(&Call) -> bool;

/// The name of a case, and a pattern with an optional guard for the calls that belong to it.
macro_rules! case {
    ($name:literal, $pattern:pat $(if $guard:expr)?) => {
        ($name, |call| matches!(call, $pattern $(if $guard)?))
    };
}

#[rustfmt::skip]
const REQUIRED_CASES: &[(&str, Predicate)] = {
    use {Call::*, Outcome::*, Rejection::*};
    &[
        case!("send: local", Send { outcome: Credited(a), .. } if !a.replayed && a.sequence.is_none()),
        case!("send: cross-shard, saved", Send { outcome: Saved(a), .. } if !a.replayed),
        case!("send: cross-shard, credited", Send { outcome: Credited(a), .. } if !a.replayed && a.sequence.is_some()),
        case!("send: replayed", Send { outcome: Saved(a) | Credited(a), .. } if a.replayed),
        case!("send: paid a fee", Send { outcome: Saved(a) | Credited(a), .. } if !a.replayed && a.fee > 0),
        case!("send: unknown", Send { outcome: Unknown, .. }),
        case!("send: refused under congestion", Send { outcome: RetryLater { reason: Refusal::FeeTooLow | Refusal::Congested }, .. }),
        case!("send: insufficient_funds", Send { outcome: Rejected { reason: InsufficientFunds }, .. }),
        case!("send: account_frozen", Send { outcome: Rejected { reason: AccountFrozen }, .. }),
        case!("send: id_conflict", Send { outcome: Rejected { reason: IdConflict }, .. }),
        case!("send: cancelled", Send { outcome: Rejected { reason: Cancelled }, .. }),
        case!("cancel: won", Cancel { outcome: Rejected { reason: Cancelled }, .. }),
        case!("cancel: lost", Cancel { outcome: Saved(_) | Credited(_), .. }),
        case!("mint", Send { transfer, outcome: Saved(_) | Credited(_) } if transfer.from == ISSUER),
        case!("burn", Send { transfer, outcome: Saved(_) | Credited(_) } if transfer.to == ISSUER),
        case!("freeze", SetFrozen { frozen: true, confirmed: true, .. }),
        case!("read: lookup, found", Lookup { outcome: Some(_), .. }),
        case!("read: lookup, absent", Lookup { outcome: None, .. }),
        case!("read: balance", ReadAccount(_)),
        case!("read: statement", ReadStatement { entries, .. } if !entries.is_empty()),
        case!("read: end of events", ReadEvents { events, .. } if events.is_empty()),
        case!("read: shard with backlog above quota", ReadShard { status, .. } if status.backlog > status.receipt_quota),
        case!("read: audit with money in flight", ReadAudit(audit) if audit.in_flight > 0),
    ]
};

/// Cases that only some faults produce. They are reported if they occur.
#[rustfmt::skip]
const OPTIONAL_CASES: &[(&str, Predicate)] = {
    use {Call::Send, Outcome::RetryLater, Refusal::*};
    &[
        case!("send: disk_full", Send { outcome: RetryLater { reason: DiskFull }, .. }),
        case!("send: destination_unavailable", Send { outcome: RetryLater { reason: DestinationUnavailable }, .. }),
    ]
};

pub fn count_cases(record: &Record) -> BTreeMap<&'static str, usize> {
    let count_case = |&(name, predicate): &(&'static str, Predicate)| {
        (name, record.operations.iter().filter(|operation| predicate(&operation.call)).count())
    };
    let optional_counts = OPTIONAL_CASES.iter().map(count_case).filter(|&(_, count)| count > 0);
    REQUIRED_CASES.iter().map(count_case).chain(optional_counts).collect()
}
