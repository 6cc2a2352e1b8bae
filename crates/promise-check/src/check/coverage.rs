//! Counts the cases that a run must contain, so that an idle or fault-free run cannot pass.

use std::collections::BTreeMap;

use crate::record::{
    Call, CaseGroup, ISSUER, Outcome, Record, Refusal, Rejection, RowStatus, compute_shard,
};

type Predicate = fn(&Call) -> bool;

/// The name of a case, and a pattern with an optional guard for the calls that belong to it.
macro_rules! case {
    ($name:literal, $pattern:pat $(if $guard:expr)?) => {
        ($name, |call| matches!(call, $pattern $(if $guard)?))
    };
}

#[rustfmt::skip]
const TRANSFER_CASES: &[(&str, Predicate)] = {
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
        case!("create account", CreateAccount { .. }),
        case!("read: lookup, found", Lookup { outcome: Some(_), .. }),
        case!("read: lookup, absent", Lookup { outcome: None, .. }),
        case!("read: balance", ReadAccount(_)),
        case!("read: statement", ReadStatement { entries, .. } if !entries.is_empty()),
        case!("read: end of events", ReadEvents { events, .. } if events.is_empty()),
        case!("read: shard with backlog above quota", ReadShard { status, .. } if status.backlog > status.receipt_quota),
        case!("read: audit with money in flight", ReadAudit(audit) if audit.in_flight > 0),
    ]
};

#[rustfmt::skip]
const TOKEN_CASES: &[(&str, Predicate)] = {
    use Call::*;
    &[
        case!("token: revoked", RevokeToken { .. }),
        case!("token: write accepted", UseToken { is_write: true, is_accepted: true, .. }),
        case!("token: write in scope denied", UseToken { is_write: true, is_in_scope: true, is_accepted: false, .. }),
        case!("token: read in scope denied", UseToken { is_write: false, is_in_scope: true, is_accepted: false, .. }),
        case!("token: out of scope", UseToken { is_in_scope: false, .. }),
    ]
};

#[rustfmt::skip]
const PAYROLL_CASES: &[(&str, Predicate)] = {
    use {Call::RunPayroll, RowStatus::*};
    &[
        case!("payroll: completed", RunPayroll(run) if run.exit_code == Some(0)),
        case!("payroll: refused by a guard", RunPayroll(run) if run.exit_code == Some(1)),
        case!("payroll: killed", RunPayroll(run) if run.exit_code.is_none()),
        case!("payroll: paid now", RunPayroll(run) if run.rows.iter().any(|row| row.status == PaidNow)),
        case!("payroll: paid before", RunPayroll(run) if run.rows.iter().any(|row| row.status == PaidBefore)),
    ]
};

/// Cases that only some faults produce. They are reported if they occur.
#[rustfmt::skip]
const OPTIONAL_CASES: &[(&str, Predicate)] = {
    use {Call::*, Outcome::RetryLater, Refusal::*};
    &[
        case!("read: cursor refused", RefuseCursor { .. }),
        case!("probe: /readyz", ProbeReadiness { .. }),
        case!("send: disk_full", Send { outcome: RetryLater { reason: DiskFull }, .. }),
        case!("send: destination_unavailable", Send { outcome: RetryLater { reason: DestinationUnavailable }, .. }),
    ]
};

pub fn count_cases(record: &Record) -> BTreeMap<&'static str, usize> {
    let count_case = |&(name, predicate): &(&'static str, Predicate)| {
        (name, record.operations.iter().filter(|operation| predicate(&operation.call)).count())
    };
    let mut counts: BTreeMap<_, _> =
        OPTIONAL_CASES.iter().map(count_case).filter(|&(_, count)| count > 0).collect();
    for group in &record.case_groups {
        match group {
            CaseGroup::Transfers => counts.extend(TRANSFER_CASES.iter().map(count_case)),
            CaseGroup::Tokens => counts.extend(TOKEN_CASES.iter().map(count_case)),
            CaseGroup::Payroll => counts.extend(PAYROLL_CASES.iter().map(count_case)),
            CaseGroup::Rewind => counts.extend(count_rewind_cases(record)),
        }
    }
    counts
}

/// The replies that came from entries which a rewind may have lost.
fn count_rewind_cases(record: &Record) -> [(&'static str, usize); 3] {
    let (mut debit_count, mut credit_count, mut account_count) = (0, 0, 0);
    for operation in &record.operations {
        let may_lose = |account| {
            let shard = compute_shard(account, record.events.len());
            usize::from(record.rewind.as_ref().is_some_and(|r| r.may_lose(operation, shard)))
        };
        match operation.call {
            Call::Send { transfer, outcome: Outcome::Credited(a) } if a.sequence.is_some() => {
                debit_count += may_lose(transfer.from);
                credit_count += may_lose(transfer.to);
            }
            Call::CreateAccount { account, .. } => account_count += may_lose(account),
            _ => {}
        }
    }
    [
        ("rewind: credited, from a rewound shard", debit_count),
        ("rewind: credited, to a rewound shard", credit_count),
        ("rewind: account created on a rewound shard", account_count),
    ]
}
