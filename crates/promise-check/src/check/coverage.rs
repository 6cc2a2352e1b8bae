//! Counts the cases that a run must contain, so that an idle or fault-free run cannot pass.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::record::{
    AccountStatus, Call, CapturePayment, CaseGroup, HoldAction, HoldState, ISSUER, Operation,
    Outcome, PayrollState, Record, Refusal, Rejection, RowStatus, compute_asset, compute_shard,
};

type Predicate = fn(&Call) -> bool;

/// Occurs only if a shard adds no event between two reads.
pub const END_OF_EVENTS_CASE: &str = "read: end of events";

/// The name of a case, and a pattern with an optional guard for the calls that belong to it.
macro_rules! case {
    ($name:expr, $pattern:pat $(if $guard:expr)?) => {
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
        case!(END_OF_EVENTS_CASE, ReadEvents { events, .. } if events.is_empty()),
        case!("read: shard with backlog above quota", ReadShard { status, .. } if status.backlog > status.receipt_quota),
        case!("read: audit with money in flight", ReadAudit(audit) if audit.in_flight > 0),
    ]
};

#[rustfmt::skip]
const ASSET_CASES: &[(&str, Predicate)] = {
    use {Call::*, Outcome::*, Rejection::*};
    &[
        case!("asset: cross-shard payment", Send { transfer, outcome: Saved(_) } if transfer.from < ISSUER && compute_asset(transfer.from) > 0),
        case!("asset: asset_mismatch", Send { outcome: Rejected { reason: AssetMismatch }, .. }),
        case!("asset: limit_exceeded", Send { outcome: Rejected { reason: LimitExceeded }, .. }),
        case!("asset: hold", CreateHold { hold, outcome: Held { .. } } if compute_asset(hold.from) > 0),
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

#[rustfmt::skip]
const WALLET_CASES: &[(&str, Predicate)] = {
    use {Call::*, HoldAction::*, Outcome::*, Rejection::*};
    &[
        case!("hold: created", CreateHold { outcome: Held { replayed: false, .. }, .. }),
        case!("hold: resent after its end", CreateHold { outcome: Held { state, .. }, .. } if *state != HoldState::Held),
        case!("hold: captured in full", EndHold { action: Capture { payment: CapturePayment::Whole, .. }, outcome: Saved(_) | Credited(_), .. }),
        case!("hold: captured in part", EndHold { action: Capture { payment: CapturePayment::Part(_), .. }, outcome: Saved(_) | Credited(_), .. }),
        case!("hold: voided", EndHold { outcome: Voided { replayed: false }, .. }),
        case!("hold: capture after a void", EndHold { action: Capture { .. }, outcome: Rejected { reason: HoldVoided }, .. }),
        case!("hold: capture after the expiry", EndHold { action: Capture { .. }, outcome: Rejected { reason: HoldExpired }, .. }),
        case!("hold: void after a capture", EndHold { action: Void, outcome: Rejected { reason: HoldCaptured }, .. }),
        case!("hold: read", ReadHold { state: Some(_), .. }),
        case!("reference: paid", SendPayment { payment, outcome: Saved(_) | Credited(_) } if payment.reference.is_some()),
        case!("split: paid", SendPayment { payment, outcome: Saved(_) | Credited(_) } if payment.legs.len() > 1 && !payment.is_transaction()),
        case!("split: rejected", SendPayment { payment, outcome: Rejected { .. } } if payment.legs.len() > 1 && !payment.is_transaction()),
        case!("refund: paid", SendPayment { payment, outcome: Saved(_) | Credited(_) } if payment.refund_of.is_some()),
        case!("refund: above the original", SendPayment { outcome: Rejected { reason: RefundExceedsOriginal }, .. }),
        case!("refund: unknown_original", SendPayment { outcome: Rejected { reason: UnknownOriginal }, .. }),
        case!("feed: events", ReadFeed { events, .. } if !events.is_empty()),
        case!("past time: period", ReadPeriod(statement) if !statement.entries.is_empty()),
        case!("past time: balance", ReadPastBalance { .. }),
    ]
};

#[rustfmt::skip]
const TRANSACTION_CASES: &[(&str, Predicate)] = {
    use {Call::*, HoldAction::Capture, Outcome::*};
    &[
        case!("transaction: paid", SendPayment { payment, outcome: Saved(_) | Credited(_) } if payment.sources.len() > 1),
        case!("transaction: rejected", SendPayment { payment, outcome: Rejected { .. } } if payment.sources.len() > 1),
        case!("hold: captured with legs", EndHold { action: Capture { payment: CapturePayment::Legs(_), .. }, outcome: Saved(_) | Credited(_), .. }),
        case!("seizure: paid", SendPayment { payment, outcome: Saved(_) | Credited(_) } if payment.is_seizure),
    ]
};

#[rustfmt::skip]
const DRAFT_CASES: &[(&str, Predicate)] = {
    use {Call::*, PayrollState::*};
    &[
        case!("payroll over HTTP: paying", ReadPayroll { progress, .. } if progress.state == Paying),
        case!("payroll over HTTP: complete", ReadPayroll { progress, .. } if progress.state == Complete),
        case!("payroll over HTTP: rows", ReadPayrollRows { .. }),
        case!("delayed copy: freeze", SendDelayedCopy { write, .. } if &**write == "freeze"),
        case!("delayed copy: unfreeze", SendDelayedCopy { write, .. } if &**write == "unfreeze"),
        case!("delayed copy: close", SendDelayedCopy { write, .. } if &**write == "close"),
        case!("delayed copy: limits", SendDelayedCopy { write, .. } if &**write == "limits"),
        case!("delayed copy: terms", SendDelayedCopy { write, .. } if &**write == "terms"),
        case!("delayed copy: page", SendDelayedCopy { write, .. } if &**write == "page"),
        case!("delayed copy: commit", SendDelayedCopy { write, .. } if &**write == "commit"),
        case!("delayed copy: cancel", SendDelayedCopy { write, .. } if &**write == "cancel"),
        case!("delayed copy: create token", SendDelayedCopy { write, .. } if &**write == "create token"),
        case!("delayed copy: revoke token", SendDelayedCopy { write, .. } if &**write == "revoke token"),
    ]
};

#[rustfmt::skip]
const CLOSURE_CASES: &[(&str, Predicate)] = {
    use {Call::*, Outcome::Rejected, Rejection::AccountClosed};
    &[
        case!("closure: completed with a sweep", ReadClosure { closure, .. } | CloseAccount { closure: Some(closure), .. } if closure.status == AccountStatus::Closed && closure.swept > 0),
        case!("closure: payment rejected", SendPayment { outcome: Rejected { reason: AccountClosed }, .. }),
    ]
};

/// Under load the feed is seldom empty, so its reader catches up afterwards.
const FEED_END_CASE: (&str, Predicate) =
    case!("feed: caught up", Call::ReadFeed { events, .. } if events.is_empty());

const EXPORT_CASES: &[(&str, Predicate)] = &[case!("export: completed", Call::Export(_))];

#[rustfmt::skip]
const BURST_CASES: &[(&str, Predicate)] = {
    use {Call::*, Outcome::*};
    &[
        case!("send: overloaded", Send { outcome: Overloaded, .. }),
        case!("send: unknown", Send { outcome: Unknown, .. }),
        case!("send: replayed", Send { outcome: Saved(a) | Credited(a), .. } if a.replayed),
        case!("send: insufficient_funds", Send { outcome: Rejected { reason: Rejection::InsufficientFunds }, .. }),
        case!("send: id_conflict", Send { outcome: Rejected { reason: Rejection::IdConflict }, .. }),
        case!("send: cancelled", Send { outcome: Rejected { reason: Rejection::Cancelled }, .. }),
    ]
};

/// Cases that only some faults produce. They are reported if they occur.
#[rustfmt::skip]
const OPTIONAL_CASES: &[(&str, Predicate)] = {
    use {Call::*, Outcome::{Rejected, RetryLater, Unknown}, Refusal::*};
    &[
        case!("hold: capture under congestion", EndHold { outcome: RetryLater { reason: FeeTooLow | Congested }, .. }),
        case!("hold: capture of a frozen payer", EndHold { outcome: RetryLater { reason: AccountFrozen }, .. }),
        case!("hold: capture to a closing payee", EndHold { outcome: Rejected { reason: Rejection::AccountClosed }, .. }),
        case!("hold: unknown ending", EndHold { outcome: Unknown, .. }),
        case!("refund: unknown", SendPayment { payment, outcome: Unknown } if payment.refund_of.is_some()),
        case!("split: refused", SendPayment { payment, outcome: RetryLater { .. } } if payment.legs.len() > 1 && !payment.is_transaction()),
        case!("split: unknown", SendPayment { payment, outcome: Unknown } if payment.legs.len() > 1 && !payment.is_transaction()),
        case!("transaction: unknown", SendPayment { payment, outcome: Unknown } if payment.is_transaction()),
        case!("payroll over HTTP: cancelled while paying", ReadPayroll { progress, .. } if progress.state == PayrollState::Cancelled && progress.paid_count > 0),
        case!("payroll over HTTP: uploaded", UploadDraft(_)),
        case!("payroll over HTTP: commit refused", RefuseCommit { .. }),
        case!("closure: unknown", CloseAccount { closure: None, .. }),
        case!("feed: cursor refused", RefuseFeedCursor),
        case!("read: cursor refused", RefuseCursor { .. }),
        case!("recovery: of an intact shard, requested", RecoverIntactShard { .. }),
        case!("recovery: report's cursor read", ReadIntactCursor { .. }),
        case!("recovery: retained histories list missing transfers", ListRetained { missing, .. } if !missing.is_empty()),
        case!("restore: resend", Resend { .. }),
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
    for operation in &record.operations {
        if let Call::CountPipelinedEntries { count } = operation.call {
            *counts.entry("entry: behind another in flight").or_default() += count as usize;
        }
    }
    for &group in &record.case_groups {
        counts.extend(get_load_cases(group).iter().map(count_case));
        match group {
            CaseGroup::Wallet => counts.extend([count_case(&FEED_END_CASE)]),
            CaseGroup::Bursts => {
                counts.insert("id: every attempt overloaded", count_shed_ids(record));
            }
            CaseGroup::Rewind => counts.extend(count_rewind_cases(record)),
            _ => {}
        }
    }
    counts
}

/// The required cases of `group` that single calls of the clients produce.
fn get_load_cases(group: CaseGroup) -> &'static [(&'static str, Predicate)] {
    match group {
        CaseGroup::Transfers => TRANSFER_CASES,
        CaseGroup::Assets => ASSET_CASES,
        CaseGroup::Tokens => TOKEN_CASES,
        CaseGroup::Payroll => PAYROLL_CASES,
        CaseGroup::Wallet => WALLET_CASES,
        CaseGroup::Transactions => TRANSACTION_CASES,
        CaseGroup::Drafts => DRAFT_CASES,
        CaseGroup::Closures => CLOSURE_CASES,
        CaseGroup::Exports => EXPORT_CASES,
        CaseGroup::Bursts => BURST_CASES,
        CaseGroup::Rewind => &[],
    }
}

/// The required cases that no client has produced yet.
#[derive(Default)]
pub(crate) struct MissingCases(Vec<(&'static str, Predicate)>);

impl MissingCases {
    pub fn new(groups: &BTreeSet<CaseGroup>) -> Self {
        Self(groups.iter().flat_map(|&group| get_load_cases(group)).copied().collect())
    }

    pub fn remove_cases(&mut self, operations: &[Operation]) {
        self.0.retain(|(_, predicate)| !operations.iter().any(|op| predicate(&op.call)));
    }

    pub fn list_names(&self) -> Vec<&'static str> {
        self.0.iter().map(|&(name, _)| name).collect()
    }
}

fn count_shed_ids(record: &Record) -> usize {
    let mut is_shed = HashMap::new();
    for (key, outcome) in record.operations.iter().filter_map(|op| op.call.get_outcome()) {
        *is_shed.entry(key).or_insert(true) &= outcome == Outcome::Overloaded;
    }
    is_shed.into_values().filter(|&is_shed| is_shed).count()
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
