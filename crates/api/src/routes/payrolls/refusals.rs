//! The error responses of the payroll routes.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bursa_payroll::{DraftError, InvalidRow};
use bursa_protocol::RunRefusal;
use serde::Serialize;
use utoipa::ToSchema;

use crate::Problem;
use crate::problem::PROBLEM_MEDIA_TYPE;

/// The guards' messages name the options of the command line. These are the API's.
const OPTION_NAMES: [(&str, &str); 8] = [
    ("--allow-similar-name", "allow_similar_name=true"),
    ("--allow-same-content", "allow_same_content=true"),
    ("--allow-repeated-payee", "allow_repeated_payee=true"),
    ("--reopen", "reopen=true"),
    ("--pay-pending", "pay_pending=true"),
    ("--batch name", "batch name"),
    ("payee of line ", "payee of row "),
    ("reference on line ", "reference of row "),
];

pub(super) enum Refusal {
    Request(Problem),
    Commit(Box<PayrollProblem>),
}

/// A problem document with the reasons why a commit was refused.
#[derive(Serialize, ToSchema)]
pub(super) struct PayrollProblem {
    #[serde(flatten)]
    problem: Problem,
    /// The first 100, if the totals, the funds or a guard have refused the commit.
    #[schema(required = false)]
    problems: Vec<RowProblem>,
    #[schema(required = false)]
    problem_count: usize,
}

#[derive(Serialize, ToSchema)]
#[schema(as = PayrollRowProblem)]
struct RowProblem {
    /// Counts from 1 over all pages. Null if the problem concerns the whole payroll.
    #[schema(required)]
    row: Option<u64>,
    detail: String,
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        Self::Request(problem)
    }
}

impl From<DraftError> for Refusal {
    fn from(error: DraftError) -> Self {
        let create_conflict = |detail| Problem::for_field(StatusCode::CONFLICT, "batch", detail);
        Self::Request(match error {
            DraftError::Client(error) => error.into(),
            DraftError::InvalidRow(InvalidRow { index, field, cause }) => {
                Problem::invalid(format_args!("rows[{index}].{field}"), cause)
            }
            DraftError::Refused(RunRefusal::NoDraft) => Problem::not_found("batch", error),
            DraftError::Refused(RunRefusal::RevisionConflict) => {
                Problem::for_field(StatusCode::CONFLICT, "revision", error)
            }
            DraftError::Refused(RunRefusal::Committed) | DraftError::Cancelled => {
                create_conflict(format!("{error}; once it has ended, PUT it with replace=true"))
            }
            DraftError::Refused(_) | DraftError::RowsUnavailable => {
                create_conflict(error.to_string())
            }
            DraftError::Problems { first_problems, problem_count } => {
                return Self::Commit(describe_problems(first_problems, problem_count).into());
            }
        })
    }
}

fn describe_problems(
    problems: Vec<bursa_payroll::Problem>,
    problem_count: usize,
) -> PayrollProblem {
    let problems = Vec::from_iter(problems.into_iter().map(|problem| {
        let rename_option = |text: String, (flag, name): &(&str, &str)| text.replace(flag, name);
        RowProblem {
            row: problem.line,
            detail: OPTION_NAMES.iter().fold(problem.message, rename_option),
        }
    }));
    let RowProblem { row, detail } = &problems[0];
    let prefix = row.map_or(String::new(), |row| format!("row {row}: "));
    let problem = Problem::new(StatusCode::CONFLICT, format_args!("{prefix}{detail}"));
    PayrollProblem { problem, problems, problem_count }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        match self {
            Self::Request(problem) => problem.into_response(),
            Self::Commit(problem) => {
                let headers =
                    [(header::CONTENT_TYPE, HeaderValue::from_static(PROBLEM_MEDIA_TYPE))];
                (StatusCode::CONFLICT, headers, axum::Json(problem)).into_response()
            }
        }
    }
}
