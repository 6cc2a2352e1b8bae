//! Error responses (RFC 9457).

use std::fmt::Display;

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bursa_client::ClientError;
use bursa_protocol::{CloseError, RequestError, UnpaidRow};
use serde::Serialize;
use utoipa::ToSchema;

pub(crate) const PROBLEM_MEDIA_TYPE: &str = "application/problem+json";

/// Messages may quote the request, so their length is limited.
const TEXT_CHARS_MAX: usize = 300;

/// An RFC 9457 problem document.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Problem {
    /// Always `about:blank`: the status code classifies the problem.
    r#type: &'static str,
    title: &'static str,
    status: u16,
    detail: String,
    /// The parameter or body field at fault, such as `transfers[2].amount`.
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    /// With status 428, the current value of the version parameter that `field` names.
    #[serde(skip_serializing_if = "Option::is_none")]
    current_version: Option<u64>,
    /// With status 404 of a trace, the scheduled or running payroll that has yet to pay the id.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    unpaid_row_of: Option<Box<str>>,
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl Display) -> Self {
        Self {
            r#type: "about:blank",
            title: status.canonical_reason().unwrap_or_default(),
            status: status.as_u16(),
            detail: truncate_text(detail),
            field: None,
            current_version: None,
            unpaid_row_of: None,
        }
    }

    pub(crate) fn invalid(field: impl Display, detail: impl Display) -> Self {
        Self::for_field(StatusCode::BAD_REQUEST, field, detail)
    }

    pub(crate) fn not_found(field: impl Display, detail: impl Display) -> Self {
        Self::for_field(StatusCode::NOT_FOUND, field, detail)
    }

    /// Converts `error` of a call in which `field` is the only input that can be invalid.
    pub(crate) fn from_client_error(field: &str, error: ClientError) -> Self {
        match error {
            ClientError::Request(RequestError::Invalid(detail)) => Self::invalid(field, detail),
            error => error.into(),
        }
    }

    /// Makes the problem's field a member of `parent`.
    pub(crate) fn nest_field(self, parent: &str) -> Self {
        let Some(field) = &self.field else { return self };
        let (field, detail) = (format!("{parent}.{field}"), format!("{parent}.{}", self.detail));
        Self { field: Some(field), detail, ..self }
    }

    /// Refuses a write that has neither an id nor its version parameter `field`. The node must not
    /// supply `current_version` itself, since it cannot tell a new request from a delayed copy.
    pub(crate) fn for_missing_version(field: &str, current_version: u64) -> Self {
        let detail = format_args!(
            "the query parameter is required, so that a delayed copy of the request cannot undo a \
             later write; it is now {current_version}"
        );
        let problem = Self::for_field(StatusCode::PRECONDITION_REQUIRED, field, detail);
        Self { current_version: Some(current_version), ..problem }
    }

    pub(crate) fn for_unpaid_row(row: UnpaidRow) -> Self {
        let problem = Self::not_found("uuid", format_args!("it is {row}"));
        Self { unpaid_row_of: Some(row.batch_name.into()), ..problem }
    }

    pub(crate) fn unavailable(detail: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, detail)
    }

    pub(crate) fn for_field(status: StatusCode, field: impl Display, detail: impl Display) -> Self {
        let field = truncate_text(field);
        let problem = Self::new(status, format_args!("{field}: {detail}"));
        Self { field: Some(field), ..problem }
    }
}

fn truncate_text(text: impl Display) -> String {
    let mut text = text.to_string();
    if let Some((length, _)) = text.char_indices().nth(TEXT_CHARS_MAX) {
        text.truncate(length);
        text.push_str("...");
    }
    text
}

impl From<ClientError> for Problem {
    fn from(error: ClientError) -> Self {
        let status = match &error {
            ClientError::Request(RequestError::Invalid(_)) => StatusCode::BAD_REQUEST,
            ClientError::Request(RequestError::Unauthorized) => StatusCode::UNAUTHORIZED,
            ClientError::Request(
                RequestError::Forbidden { .. } | RequestError::AccountForbidden(_),
            ) => StatusCode::FORBIDDEN,
            ClientError::Request(RequestError::UnknownAccount(_)) => {
                return Self::not_found("id", error);
            }
            ClientError::Request(RequestError::Close(cause)) => match cause {
                CloseError::AccountFrozen(_) | CloseError::AccountLimited(_) => {
                    StatusCode::FORBIDDEN
                }
                CloseError::SweepTargetUnknown(_) => return Self::not_found("sweep_to", error),
                CloseError::SweepTargetClosed(_) | CloseError::SweepTargetConflict { .. } => {
                    return Self::for_field(StatusCode::CONFLICT, "sweep_to", error);
                }
                CloseError::TooManyClosures => StatusCode::SERVICE_UNAVAILABLE,
            },
            ClientError::Request(RequestError::FreezeVersionConflict(_)) => {
                return Self::for_field(StatusCode::CONFLICT, "freeze_version", error);
            }
            ClientError::Request(RequestError::LimitsVersionConflict(_)) => {
                return Self::for_field(StatusCode::CONFLICT, "version", error);
            }
            ClientError::Request(RequestError::VersionConflict) => {
                return Self::for_field(StatusCode::CONFLICT, "map_version", error);
            }
            ClientError::Request(RequestError::VersionInactive { .. })
            | ClientError::AssetConflict { .. } => StatusCode::CONFLICT,
            ClientError::NotPayer(_)
            | ClientError::NotFirstPayer { .. }
            | ClientError::IssuerIsPayee(_) => {
                return Self::for_field(StatusCode::CONFLICT, "id", error);
            }
            ClientError::PayeeCheckIncomplete { .. } => {
                return Self::for_field(StatusCode::SERVICE_UNAVAILABLE, "as_payer", error);
            }
            ClientError::Config(_) | ClientError::Protocol(_) => {
                tracing::error!(%error, "HTTP request failed");
                StatusCode::INTERNAL_SERVER_ERROR
            }
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, error)
    }
}

impl From<RequestError> for Problem {
    fn from(error: RequestError) -> Self {
        ClientError::Request(error).into()
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        self.create_response(serde_json::to_vec(&self).expect("a problem is valid JSON").into())
    }
}

impl Problem {
    /// `body` must be the problem as JSON.
    pub(crate) fn create_response(&self, body: Body) -> Response {
        let status = StatusCode::from_u16(self.status).expect("status came from a StatusCode");
        let mut response = (status, body).into_response();
        let mut set_header = |name, value| {
            response.headers_mut().insert(name, HeaderValue::from_static(value));
        };
        set_header(header::CONTENT_TYPE, PROBLEM_MEDIA_TYPE);
        match status {
            StatusCode::UNAUTHORIZED => set_header(header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::SERVICE_UNAVAILABLE => set_header(header::RETRY_AFTER, "1"),
            _ => {}
        }
        response
    }
}
