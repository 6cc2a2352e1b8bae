//! Extractors whose rejections are problem documents that name the field.

use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Body;
use axum::extract::path::ErrorKind;
use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use bursa_budget::{ConnectionMemory, MemoryClass, Reservation};
use futures::future::join;
use futures::{FutureExt, StreamExt};
use http_body::Body as _;
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;

use crate::Problem;
use crate::budget::{create_shortage_problem, get_memory, reserve_memory};
use crate::json::Object;

/// Leaves 256 bytes for each transfer of a full batch.
pub const BODY_BYTES_MAX: usize = 4 << 20;

pub const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// A body's buffer grows to this many times the bytes that have arrived.
const GROWTH_FACTOR: usize = 4;

/// The memory of one JSON value: parsed, forwarded, and as its share of the response.
const VALUE_BYTES: usize = 128;

/// No valid body has more values, and parsing stops at the first excess.
const VALUE_COUNT_MAX: usize = 8 * bursa_protocol::BATCH_LENGTH_MAX;

/// A longer buffer must leave room for the parsing of one body. Otherwise concurrent uploads could take
/// all memory, and none could finish and free it.
const SMALL_BUFFER_BYTES_MAX: usize = 64 << 10;

/// A longer body is parsed on another thread, since it would delay this one's other connections.
const INLINE_PARSE_BYTES_MAX: usize = 256 << 10;

/// A JSON object body, whatever its `Content-Type`. A handler holds the reservation until it has
/// the response.
pub(crate) struct Json<T>(pub T, pub Reservation);

pub(crate) struct Query<T>(pub T);

pub(crate) struct Path<T>(pub T);

impl<T: DeserializeOwned + Send + 'static, S: Sync> FromRequest<S> for Json<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let memory = get_memory(request.extensions());
        Self::read(request.into_body(), &memory).await
    }
}

impl<T: DeserializeOwned + Send + 'static> Json<T> {
    pub async fn read(body: Body, memory: &Arc<ConnectionMemory>) -> Result<Self, Problem> {
        let (body, reservation) = read_body(body, memory).await?;
        Self::parse(body, reservation, memory).await
    }

    /// Returns `None` for an empty body. Over HTTP/2 or in chunks, only its end shows that.
    pub async fn read_optional(request: Request) -> Result<Option<Self>, Problem> {
        let memory = get_memory(request.extensions());
        let (body, reservation) = read_body(request.into_body(), &memory).await?;
        match body.is_empty() {
            true => Ok(None),
            false => Self::parse(body, reservation, &memory).await.map(Some),
        }
    }

    async fn parse(
        body: Vec<u8>,
        mut reservation: Reservation,
        memory: &Arc<ConnectionMemory>,
    ) -> Result<Self, Problem> {
        let value_count = 1 + memchr::memchr_iter(b',', &body).count().min(VALUE_COUNT_MAX);
        reservation
            .merge(reserve_memory(memory, MemoryClass::Request, value_count * VALUE_BYTES).await?);
        let is_small = body.len() <= INLINE_PARSE_BYTES_MAX;
        let parse = move || Ok(Self(parse_body(&body)?, reservation));
        if is_small {
            return parse();
        }
        tokio::task::spawn_blocking(parse).await.map_err(Problem::unavailable)?
    }
}

pub(crate) async fn read_body(
    body: Body,
    memory: &Arc<ConnectionMemory>,
) -> Result<(Vec<u8>, Reservation), Problem> {
    let result = tokio::time::timeout(BODY_TIMEOUT, read_chunks(body, memory)).await;
    memory.upload.stop_waiting();
    result.map_err(|_| {
        let detail = format!("not received within {BODY_TIMEOUT:?}");
        Problem::for_field(StatusCode::REQUEST_TIMEOUT, "body", detail)
    })?
}

/// Returns the output of `wait`. If that takes time, reads `body` into memory meanwhile, where it would
/// otherwise block the other bodies of its connection.
pub(crate) async fn buffer_body_during<T>(
    wait: impl Future<Output = T>,
    body: &mut Body,
    memory: &Arc<ConnectionMemory>,
) -> Result<T, Problem> {
    let mut wait = pin!(wait);
    if !memory.is_multiplexed.load(Relaxed) {
        return Ok(wait.await);
    }
    if let Some(output) = wait.as_mut().now_or_never() {
        return Ok(output);
    }
    let (output, buffered) = join(wait, read_body(std::mem::take(body), memory)).await;
    // The next read of `body` reserves it again.
    *body = buffered?.0.into();
    Ok(output)
}

/// Reserves memory as the bytes arrive, since a declared length costs its sender nothing.
async fn read_chunks(
    body: Body,
    memory: &Arc<ConnectionMemory>,
) -> Result<(Vec<u8>, Reservation), Problem> {
    let check_length = |length: u64| {
        let detail = format_args!("longer than the limit of {BODY_BYTES_MAX} bytes");
        match length <= BODY_BYTES_MAX as u64 {
            true => Ok(length as usize),
            false => Err(Problem::for_field(StatusCode::PAYLOAD_TOO_LARGE, "body", detail)),
        }
    };
    let length_max = body.size_hint().exact().map_or(Ok(BODY_BYTES_MAX), check_length)?;
    let (mut bytes, mut reservation) = (Vec::new(), memory.force_reserve(0));
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| Problem::invalid("body", error))?;
        let length = check_length((bytes.len() + chunk.len()) as u64)?;
        memory.upload.record_progress(chunk.len());
        if length > bytes.capacity() {
            let capacity = length_max.min(GROWTH_FACTOR * length);
            memory.upload.stop_waiting();
            reservation.merge(reserve_buffer(memory, bytes.capacity(), capacity).await?);
            bytes.reserve_exact(capacity - bytes.len());
        }
        bytes.extend_from_slice(&chunk);
        memory.upload.start_waiting();
    }
    Ok((bytes, reservation))
}

/// Reserves the growth of a body's buffer from `old_capacity` to `capacity`.
async fn reserve_buffer(
    memory: &Arc<ConnectionMemory>,
    old_capacity: usize,
    capacity: usize,
) -> Result<Reservation, Problem> {
    let is_large = capacity > SMALL_BUFFER_BYTES_MAX;
    let parse_bytes = if is_large { capacity.min(VALUE_COUNT_MAX) * VALUE_BYTES } else { 0 };
    let bytes = capacity - old_capacity + parse_bytes;
    let mut reservation = match memory.is_multiplexed.load(Relaxed) {
        // While a body waits unread, the others of its connection cannot finish and free their memory.
        true => {
            memory.try_reserve(MemoryClass::Request, bytes).ok_or_else(create_shortage_problem)?
        }
        false => reserve_memory(memory, MemoryClass::Request, bytes).await?,
    };
    reservation.resize(capacity - old_capacity);
    Ok(reservation)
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
