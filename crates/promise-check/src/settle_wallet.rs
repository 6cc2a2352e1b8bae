//! Ends every wallet operation after the faults, so that the final logs are complete.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;

use crate::record::{AccountStatus, Call, CapturePayment, HoldAction, Payment};
use crate::run::{RESEND_BATCH_SIZE, repeat_until_final};
use crate::session::Session;
use crate::workload::HIGH_MAX_FEE;

const MAX_CAPTURE_RESENDS: usize = 200;

/// Resends captures and payments, which also completes the transactions that a recovery left without some legs. Then
/// voids every hold.
pub(crate) fn settle_wallet(session: &mut Session) -> Result<()> {
    let (mut payments, mut captures, mut hold_keys) = (Vec::new(), Vec::new(), BTreeSet::new());
    let mut captures_with_legs = Vec::new();
    for operation in &session.operations {
        match &operation.call {
            Call::SendPayment { payment, outcome } if outcome.may_add_event() => {
                payments.push(Payment { max_fee: HIGH_MAX_FEE, ..Payment::clone(payment) });
            }
            Call::CreateHold { hold, .. } => _ = hold_keys.insert(hold.key()),
            &Call::EndHold { key, action: HoldAction::Capture { payment, .. }, outcome } => {
                let capture = (key, HoldAction::Capture { payment, max_fee: HIGH_MAX_FEE });
                match payment {
                    CapturePayment::Legs(_) if outcome.may_move_money() => {
                        captures_with_legs.push(capture);
                    }
                    _ if outcome.acceptance().is_some() => captures.push(capture),
                    _ => {}
                }
            }
            _ => {}
        }
    }
    let (seizures, payments): (Vec<_>, Vec<_>) = payments.into_iter().partition(|it| it.is_seizure);
    // The transfers come first, since they fund the transactions.
    let (transactions, transfers): (Vec<_>, Vec<_>) =
        payments.into_iter().partition(Payment::is_transaction);
    for batch in transfers.chunks(RESEND_BATCH_SIZE).chain(transactions.chunks(RESEND_BATCH_SIZE)) {
        repeat_until_final(session, batch.to_vec(), |s, batch| s.send_payments(batch, "saved"))?;
    }
    for seizure in seizures {
        session.retry_until("a seizure", |s| {
            s.send_seizure(seizure.clone()).is_final().then_some(())
        })?;
    }
    let sample = captures.iter().step_by(captures.len() / MAX_CAPTURE_RESENDS + 1);
    for &(key, action) in sample.chain(&captures_with_legs) {
        session.retry_until("a capture", |s| s.end_hold(key, action).is_final().then_some(()))?;
    }
    for batch in Vec::from_iter(hold_keys).chunks(RESEND_BATCH_SIZE) {
        repeat_until_final(session, batch.to_vec(), Session::void_holds)?;
    }
    Ok(())
}

/// Waits for each closure. After a rewind, that needs the release of payroll.
pub(crate) fn settle_closures(session: &mut Session) -> Result<()> {
    // For each account, its sweep target and whether a reply has confirmed its closure.
    let mut closures = BTreeMap::new();
    for operation in &session.operations {
        if let Call::CloseAccount { account, sweep_to, closure } = &operation.call {
            closures.entry(*account).or_insert((*sweep_to, false)).1 |= closure.is_some();
        }
    }
    for (account, (sweep_to, is_confirmed)) in closures {
        if !is_confirmed {
            session.retry_until("a closure", |s| s.close_account(account, sweep_to, "closing"))?;
        }
        session.retry_until(&format!("the closure of account {account} completes"), |session| {
            session.read_closure(account).filter(|c| c.status == AccountStatus::Closed)
        })?;
    }
    Ok(())
}
