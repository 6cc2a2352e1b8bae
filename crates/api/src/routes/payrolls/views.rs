//! A payroll and its rows in responses.

use bursa_client::format_time;
use bursa_payroll::{BatchProgress, BatchState, DraftRowResult};
use serde::Serialize;
use utoipa::ToSchema;
use uuid::Uuid;

use crate::json::Decimal;

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum PayrollState {
    Draft,
    Scheduled,
    Paying,
    /// Every row is credited or rejected.
    Complete,
    Cancelled,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Payroll)]
pub(super) struct PayrollView {
    batch: String,
    state: PayrollState,
    /// Pass it to the next write. It changes with each write, commit and cancel of a draft, and with each run.
    revision: u64,
    row_count: u64,
    expected_total: Decimal,
    /// The sum of the pending, paid, rejected and cancelled rows.
    uploaded_count: u64,
    uploaded_total: Decimal,
    pending_count: u64,
    paid_count: u64,
    paid_total: Decimal,
    /// How many of the paid rows were paid before this commit.
    already_paid_count: u64,
    rejected_count: u64,
    cancelled_count: u64,
    /// Whether a recovery may have restored payments that these counts omit. It concerns only a batch whose rows
    /// came from a file or have expired.
    #[schema(required = false)]
    may_omit_payments: bool,
    /// The part of the payer's `held` that is for the pending rows.
    reserved: Decimal,
    fees: Decimal,
    #[schema(required, format = DateTime)]
    execute_at: Option<String>,
    #[schema(required, format = DateTime)]
    committed_at: Option<String>,
    /// While `paying`, why a row last had to wait. When `cancelled`, one of `request`, `recovery`,
    /// `payer_closed`, `token_revoked` and `interrupted`, if it is known.
    #[schema(required)]
    reason: Option<&'static str>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = PayrollRowPage)]
pub(super) struct RowPage {
    rows: Vec<RowView>,
    /// Null after the last row.
    #[schema(required)]
    next_cursor: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = PayrollRow)]
struct RowView {
    reference: String,
    /// Null if no account has the row's `external_id`.
    #[schema(required)]
    account: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    external_id: Option<String>,
    amount: Decimal,
    /// The id of the row's transfer.
    id: Uuid,
    /// `pending`, `saved`, `credited`, `rejected` or `cancelled`.
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    /// For a paid row.
    #[serde(skip_serializing_if = "Option::is_none")]
    fee: Option<Decimal>,
}

impl PayrollView {
    pub fn create_json(batch: String, progress: BatchProgress) -> axum::Json<Self> {
        let state = match progress.state {
            BatchState::Draft => PayrollState::Draft,
            BatchState::Scheduled => PayrollState::Scheduled,
            BatchState::Paying => PayrollState::Paying,
            BatchState::Complete => PayrollState::Complete,
            BatchState::Cancelled(_) => PayrollState::Cancelled,
        };
        let create_decimal = |amount: u128| Decimal(amount.try_into().unwrap_or(i128::MAX));
        axum::Json(Self {
            batch,
            state,
            revision: progress.revision,
            row_count: progress.expected.row_count,
            expected_total: create_decimal(progress.expected.amount),
            uploaded_count: progress.uploaded.row_count,
            uploaded_total: create_decimal(progress.uploaded.amount),
            pending_count: progress.pending.row_count,
            paid_count: progress.paid.row_count,
            paid_total: create_decimal(progress.paid.amount),
            already_paid_count: progress.already_paid_count,
            rejected_count: progress.rejected.row_count,
            cancelled_count: progress.cancelled.row_count,
            may_omit_payments: progress.may_omit_payments,
            reserved: progress.reserved.into(),
            fees: create_decimal(progress.fees),
            execute_at: progress.execute_at_ms.map(format_time),
            committed_at: progress.committed_unix_ms.map(format_time),
            reason: progress.get_reason_name(),
        })
    }
}

impl RowPage {
    pub fn new(results: Vec<DraftRowResult>, next_cursor: Option<String>) -> Self {
        let create_view = |DraftRowResult { row, account, id, result }| RowView {
            external_id: row.payee.get_external_id().map(String::from),
            reference: row.reference.into(),
            account,
            amount: row.amount.into(),
            id,
            status: result.status,
            reason: result.reason,
            fee: result.fee.map(Decimal::from),
        };
        let rows = results.into_iter().map(create_view).collect();
        Self { rows, next_cursor }
    }
}
