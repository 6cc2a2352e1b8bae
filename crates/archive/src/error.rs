//! Converts the errors of `object_store` into ones that are safe to log.
//!
//! An S3 error body can echo the request, with its access key, session token and signature. So a
//! message is built from constants and status codes, and never from text that the server sent.

use std::error::Error;
use std::{io, iter};

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};

/// The S3 error codes that tell an operator more than their HTTP status.
const KNOWN_CODES: [&str; 18] = [
    "AccessDenied",
    "AuthorizationHeaderMalformed",
    "ConditionalRequestConflict",
    "ExpiredToken",
    "InternalError",
    "InvalidAccessKeyId",
    "InvalidBucketName",
    "InvalidObjectState",
    "InvalidRange",
    "InvalidToken",
    "NoSuchBucket",
    "NoSuchKey",
    "NotImplemented",
    "PermanentRedirect",
    "RequestTimeTooSkewed",
    "SignatureDoesNotMatch",
    "SlowDown",
    "XMinioStorageFull",
];

pub fn convert_directory_error(error: object_store::Error) -> io::Error {
    io::Error::new(get_error_kind(&error), error)
}

pub fn convert_bucket_error(error: object_store::Error) -> io::Error {
    let response = find_source::<RetryError>(&error)
        .and_then(|error| Some((error.status()?, error.body().unwrap_or_default())));
    let message = match (response, find_source::<HttpError>(&error)) {
        (Some((status, body)), _) => {
            match KNOWN_CODES.iter().find(|code| body.contains(&format!("<Code>{code}</Code>"))) {
                Some(code) => format!("the server answered {status} ({code})"),
                None => format!("the server answered {status}"),
            }
        }
        // The operating system, the resolver and TLS report their failures as `io::Error`.
        (None, Some(http_error)) => match find_source::<io::Error>(&error) {
            Some(cause) => format!("the connection to the server failed: {cause}"),
            None => format!("the HTTP exchange failed with a {:?} error", http_error.kind()),
        },
        (None, None) => "the server's response is invalid; check region and endpoint".into(),
    };
    io::Error::new(get_error_kind(&error), message)
}

pub fn get_status(error: &object_store::Error) -> Option<u16> {
    Some(find_source::<RetryError>(error)?.status()?.as_u16())
}

/// Whether the connection broke after the request may have been sent.
pub fn is_interruption(error: &object_store::Error) -> bool {
    find_source::<HttpError>(error).is_some_and(|it| it.kind() == HttpErrorKind::Interrupted)
}

fn get_error_kind(error: &object_store::Error) -> io::ErrorKind {
    match error {
        object_store::Error::NotFound { .. } => io::ErrorKind::NotFound,
        object_store::Error::AlreadyExists { .. } => io::ErrorKind::AlreadyExists,
        _ => io::ErrorKind::Other,
    }
}

fn find_source<T: Error + 'static>(error: &object_store::Error) -> Option<&T> {
    iter::successors(error.source(), |&error| error.source()).find_map(|error| error.downcast_ref())
}
