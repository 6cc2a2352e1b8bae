//! What the load sends and receives, in either version of HTTP.

use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;

/// A request with a body is a POST.
pub struct HttpRequest {
    pub path: String,
    pub body: Option<Bytes>,
}

pub struct HttpResponse<'a> {
    pub status: StatusCode,
    pub body: &'a [u8],
}

/// Stands for a request while a connection has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub key: usize,
    pub deadline: Duration,
}

/// Is called once for each request. Without a response, the request may still have been executed.
pub trait OnEnd: FnMut(Ticket, Option<HttpResponse<'_>>) {}

impl<T: FnMut(Ticket, Option<HttpResponse<'_>>)> OnEnd for T {}
