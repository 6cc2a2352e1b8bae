//! The drafts and runs of payroll batches.

use super::RequestCost;
use crate::*;

define_operations! {
    ledger {
        PayrollRun(request: Box<RunRequest>) = 84 {
            since: 8,
            // Stored payments have no effect until their run starts.
            is_write: true if request.action.is_write()
                && !matches!(request.action, RunAction::StorePayments { .. }),
            response: PayrollResponse = Response::Payroll(response) => response,
            authorize: |token| authorize_request(token, request),
            cost: estimate_cost(&request.action).with_write_priority(request.action.is_write()),
        }
    }
}

fn authorize_request(token: &TokenInfo, request: &RunRequest) -> Result<(), RequestError> {
    token.require_account(
        get_payroll_scope(request.payer, request.action.is_write()),
        request.payer,
    )?;
    match &request.action {
        RunAction::StorePayments { transfers, .. } => token.authorize_transfers(transfers),
        // Only a node may name the token of a run.
        RunAction::StartForToken { .. } => Err(RequestError::Unauthorized),
        action if action.is_list() => token.require_whole_cluster(Scope::Read),
        _ => Ok(()),
    }
}

pub(super) const fn get_payroll_scope(payer: AccountId, is_write: bool) -> Scope {
    match (is_write, is_system_account(payer)) {
        (false, _) => Scope::Read,
        (true, false) => Scope::Transfer,
        (true, true) => Scope::Admin,
    }
}

fn estimate_cost(action: &RunAction) -> RequestCost {
    match action {
        RunAction::StoreDraftPage { page, .. } => {
            RequestCost { request_bytes: 2 * page.rows.len(), ..RequestCost::for_list(256, 0, 0) }
        }
        RunAction::ReadDraftPages { .. } => {
            RequestCost::for_page(256, (PAYROLL_READ_BYTES_MAX + DRAFT_PAGE_BYTES_MAX) / 256)
        }
        RunAction::StorePayments { transfers, .. } => {
            RequestCost::for_list(transfers.len(), 2 * size_of::<Transfer>(), 0)
        }
        action if action.is_list() => {
            RequestCost::for_page(PAYROLL_PAGE_LENGTH_MAX, 2 * PAYROLL_NAME_BYTES_MAX)
        }
        _ => RequestCost::for_page(1, 2 * PAYROLL_NAME_BYTES_MAX),
    }
}
