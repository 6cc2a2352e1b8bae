//! Extractors whose rejections are problem documents that name the field.

use std::fmt::Display;
use std::time::Duration;

use axum::body::Body;
use axum::extract::path::ErrorKind;
use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use futures::StreamExt;
use http_body::Body as _;
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;

use crate::json::Object;
use crate::{Gateway, Problem};

/// Leaves 256 bytes for each transfer of a full batch.
const BODY_BYTES_MAX: usize = 4 << 20;

const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// A JSON object body, whatever its `Content-Type`. The permit is its share of
/// the node's memory budget; a handler holds it until it has the response.
pub(crate) struct Json<T>(pub T, pub OwnedSemaphorePermit);

pub(crate) struct Query<T>(pub T);

pub(crate) struct Path<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Gateway> for Json<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, gateway: &Gateway) -> Result<Self, Problem> {
        let (body, permit) = read_body(request.into_body(), gateway).await?;
        Ok(Self(parse_body(&body)?, permit))
    }
}

pub(crate) async fn read_body(
    body: Body,
    gateway: &Gateway,
) -> Result<(Vec<u8>, OwnedSemaphorePermit), Problem> {
    tokio::time::timeout(BODY_TIMEOUT, read_chunks(body, gateway)).await.map_err(|_| {
        let detail = format!("not received within {BODY_TIMEOUT:?}");
        Problem::for_field(StatusCode::REQUEST_TIMEOUT, "body", detail)
    })?
}

async fn read_chunks(
    body: Body,
    gateway: &Gateway,
) -> Result<(Vec<u8>, OwnedSemaphorePermit), Problem> {
    let reserve_bytes = |total_length: u64, added_length: usize| {
        if total_length > BODY_BYTES_MAX as u64 {
            let detail = format!("longer than the limit of {BODY_BYTES_MAX} bytes");
            return Err(Problem::for_field(StatusCode::PAYLOAD_TOO_LARGE, "body", detail));
        }
        gateway.budget.reserve_body(added_length as u32)
    };
    let declared_length = body.size_hint().lower();
    let mut permit = reserve_bytes(declared_length, declared_length as usize)?;
    let mut bytes = Vec::with_capacity(permit.num_permits());
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| Problem::invalid("body", error))?;
        let length = bytes.len() + chunk.len();
        if length > permit.num_permits() {
            permit.merge(reserve_bytes(length as u64, length - permit.num_permits())?);
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok((bytes, permit))
}

/// No request type is recursive or skips unknown values, so parsing stops at the first level of
/// nesting that `T` does not have.
pub(crate) fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    // One pass over the body is faster than the check of each string that `from_slice` makes.
    let text = str::from_utf8(body).map_err(|error| Problem::invalid("body", error))?;
    serde_json::from_str(text).map(|Object(value)| value).map_err(|error| {
        // Tracking the path allocates for each key, so only a failed parse pays for it.
        let mut deserializer = serde_json::Deserializer::from_str(text);
        match serde_path_to_error::deserialize::<_, Object<T>>(&mut deserializer) {
            Err(error) => describe_error(&error, "body"),
            Ok(_) => Problem::invalid("body", error),
        }
    })
}

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let pairs = parse_query(parts.uri.query().unwrap_or_default())?;
        serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs))
            .map(Self)
            .map_err(|error| describe_error(&error, "query"))
    }
}

pub(crate) fn parse_query(query: &str) -> Result<form_urlencoded::Parse<'_>, Problem> {
    // The parser would replace invalid UTF-8, and so turn one external id into another.
    percent_decode_str(query).decode_utf8().map_err(|error| Problem::invalid("query", error))?;
    Ok(form_urlencoded::parse(query.as_bytes()))
}

fn describe_error(error: &serde_path_to_error::Error<impl Display>, root: &str) -> Problem {
    let message = error.inner().to_string();
    let path = error.path().to_string();
    // `?` is a key that could not be parsed, and `.` is the root.
    let path = path.trim_end_matches('?').trim_end_matches('.');
    // For these errors, the path ends at the object that should hold the field.
    let child = ["missing field `", "duplicate field `"]
        .iter()
        .find_map(|prefix| message.strip_prefix(prefix)?.split('`').next());
    let field = match (path, child) {
        ("", child) => child.unwrap_or(root).to_owned(),
        (path, Some(child)) => format!("{path}.{child}"),
        (path, None) => path.to_owned(),
    };
    Problem::invalid(field, message)
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let rejection = match axum::extract::Path::from_request_parts(parts, state).await {
            Ok(path) => return Ok(Self(path.0)),
            Err(rejection) => rejection,
        };
        let field = match &rejection {
            PathRejection::FailedToDeserializePathParams(error) => match error.kind() {
                ErrorKind::ParseErrorAtKey { key, .. }
                | ErrorKind::DeserializeError { key, .. }
                | ErrorKind::InvalidUtf8InPathParam { key } => key,
                _ => "path",
            },
            _ => "path",
        };
        Err(Problem::invalid(field, rejection.body_text()))
    }
}
