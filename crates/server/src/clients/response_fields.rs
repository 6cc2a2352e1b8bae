//! The header fields that a connection adds to a handler's response.

use std::cell::Cell;
use std::io::Write;
use std::time::SystemTime;

use axum::http::{StatusCode, header};
use axum::response::Response;
use hyper::body::Body;

const DATE_BYTES: usize = "Thu, 01 Jan 1970 00:00:00 GMT".len();

thread_local! {
    /// With its Unix time in seconds.
    static DATE: Cell<(u64, [u8; DATE_BYTES])> = const { Cell::new((u64::MAX, [0; DATE_BYTES])) };
}

/// Passes the names and values to `encode`.
pub fn with_added_fields<T>(
    response: &Response,
    encode: impl FnOnce(&mut dyn Iterator<Item = (&str, &[u8])>) -> T,
) -> T {
    let needs_length =
        !matches!(response.status(), StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED)
            && !response.headers().contains_key(header::CONTENT_LENGTH);
    let (mut digits, date) = (itoa::Buffer::new(), get_date());
    let length = response.body().size_hint().exact().filter(|_| needs_length);
    let length = length.map(|length| ("content-length", digits.format(length).as_bytes()));
    encode(&mut length.into_iter().chain([("date", &date[..])]))
}

fn get_date() -> [u8; DATE_BYTES] {
    let now = SystemTime::now().max(SystemTime::UNIX_EPOCH);
    let seconds = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let (cached_seconds, mut date) = DATE.get();
    if seconds != cached_seconds {
        write!(&mut date[..], "{}", httpdate::HttpDate::from(now)).expect("the length is fixed");
        DATE.set((seconds, date));
    }
    date
}
