//! Ends every payroll over HTTP after the faults, so that the final logs are complete.

use anyhow::Result;

use crate::cli::Cli;
use crate::record::{Call, PayrollDraft, PayrollState};
use crate::session::Session;

/// Waits for each committed payroll, which must end without another request, and cancels each other draft.
pub(crate) fn settle_drafts(session: &mut Session) -> Result<()> {
    for draft in list_drafts(session) {
        session.retry_until(&format!("the end of payroll {}", draft.index), |session| {
            let state = session.read_payroll(&draft)?.state;
            if state == PayrollState::Draft {
                session.cancel_payroll(&draft);
            }
            state.has_ended().then(|| session.read_payroll_rows(&draft))?
        })?;
    }
    Ok(())
}

/// The documented steps after a rewind: releases payroll, and commits each draft again until all its
/// rows are paid. The restored debits of one draft block the others until it has been committed.
pub(crate) fn pay_drafts_again(session: &mut Session, cli: &Cli) -> Result<()> {
    cli.require_success(&["cluster", "release-payroll"])?;
    let mut unpaid = list_drafts(session);
    session.fork().retry_until("every row of every payroll is paid", |session| {
        unpaid.retain(|draft| {
            match session.read_payroll(draft).map(|it| (it.state, it.paid_count)) {
                Some((PayrollState::Complete, count)) if count == draft.rows.len() => return false,
                Some((PayrollState::Scheduled | PayrollState::Paying, _)) => {}
                _ => _ = session.upload_draft(draft, true).map(|()| session.commit_draft(draft)),
            }
            true
        });
        unpaid.is_empty().then_some(())
    })
}

fn list_drafts(session: &Session) -> Vec<PayrollDraft> {
    let drafts = session.operations.iter().filter_map(|operation| match &operation.call {
        Call::UploadDraft(draft) => Some(draft.clone()),
        _ => None,
    });
    drafts.collect()
}
