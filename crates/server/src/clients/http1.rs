//! Serves the frequent requests of HTTP/1.1 in their plain form. The first request of any other
//! kind, or with any fault, moves its connection to hyper for good (journal/http-stack.md).

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};

use axum::body::Bytes;
use axum::extract::Request;
use axum::http::uri::PathAndQuery;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::Response;
use bursa_api::{BODY_BYTES_MAX, BODY_TIMEOUT, ResponseFuture};
use bursa_http2::parse_content_length;
use hyper::body::Body;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::body_channel::{BodySender, create_body};
use super::http_connection::{Closing, Service};
use super::read_pause::ReadPause;
use super::response_fields::with_added_fields;
use super::transport::{ClientStream, Transport};

const HEADER_COUNT_MAX: usize = 64;

/// The connection is not read while its handler has this much of the body to read.
const UNREAD_BYTES_MAX: usize = 32 << 10;

/// A longer body is written in pieces, and holds its reservation until the last.
const PIECE_BYTES: usize = 48 << 10;

thread_local! {
    static OUTPUT: RefCell<Vec<u8>> = RefCell::default();
}

pub enum Ending {
    Closed,
    /// The input of the transport starts with a request that is not plain.
    OtherRequest,
}

struct Exchange {
    response: ResponseFuture,
    body: Option<BodySender>,
    /// Of the body, and not received yet.
    remaining_bytes: usize,
}

pub async fn serve_plain_requests(
    transport: &mut Transport<impl ClientStream>,
    service: &Service,
    closing: &mut Closing<'_>,
) -> io::Result<Ending> {
    let mut pause = ReadPause::default();
    loop {
        let start = |input: &mut &[u8]| Exchange::start(input, service);
        let exchange = poll_fn(|context| match transport.input.is_empty() {
            _ if closing.has_begun(context) => Poll::Ready(Ok(None)),
            _ if pause.is_active(context) => Poll::Pending,
            true => transport.poll_receive(context, start),
            false => Poll::Ready(Ok(Some(transport.process_input(start)))),
        });
        let Some(exchange) = exchange.await? else { break };
        let Some(mut exchange) = exchange else { return Ok(Ending::OtherRequest) };
        let mut unsent_body = None;
        let mut is_last = false;
        poll_fn(|context| {
            let mut response = ready!(exchange.poll_response(context, transport))?;
            is_last =
                response.status() == StatusCode::REQUEST_TIMEOUT || closing.has_begun(context);
            if is_last {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            pause.record_response(&response);
            pause.start_if_due(context);
            unsent_body = send_response(context, transport, response)?;
            Poll::Ready(io::Result::Ok(()))
        })
        .await?;
        let remaining_bytes = { exchange }.remaining_bytes;
        if unsent_body.is_some() || remaining_bytes > 0 {
            let rest = finish_exchange(transport, unsent_body, remaining_bytes, is_last, service);
            is_last = Box::pin(rest).await?;
        }
        if is_last {
            break;
        }
    }
    transport.stream.shutdown().await.map(|()| Ending::Closed)
}

impl Exchange {
    /// Removes the request from `input`, unless it is not plain.
    fn start(input: &mut &[u8], service: &Service) -> Option<Self> {
        let (request, head_bytes, body_bytes) = parse_head(input)?;
        if head_bytes > service.head_bytes_max {
            return None;
        }
        let (body, receiver) = create_body(Some(body_bytes as u64));
        let response = service.serve_direct_request(request.map(|()| receiver))?;
        *input = &input[head_bytes..];
        let mut exchange = Self { response, body, remaining_bytes: body_bytes };
        exchange.receive_body(input);
        Some(exchange)
    }

    fn receive_body(&mut self, input: &mut &[u8]) {
        let bytes = take_body_bytes(input, &mut self.remaining_bytes);
        if let Some(body) = self.body.as_ref().filter(|_| !bytes.is_empty()) {
            body.send_bytes(bytes, self.remaining_bytes == 0);
        }
    }

    /// Fails if the client closes the connection, so that its request is dropped.
    fn poll_response(
        &mut self,
        context: &mut Context,
        transport: &mut Transport<impl ClientStream>,
    ) -> Poll<io::Result<Response>> {
        loop {
            if let Poll::Ready(response) = self.response.as_mut().poll(context) {
                return Poll::Ready(Ok(response));
            }
            let is_full = |body: &BodySender| body.get_unread_count() >= UNREAD_BYTES_MAX;
            if !transport.input.is_empty()
                || self.remaining_bytes > 0 && self.body.as_ref().is_some_and(is_full)
            {
                return Poll::Pending;
            }
            ready!(transport.poll_receive(context, |input| self.receive_body(input)))?
                .ok_or(io::ErrorKind::UnexpectedEof)?;
        }
    }
}

fn take_body_bytes<'a>(input: &mut &'a [u8], remaining_bytes: &mut usize) -> &'a [u8] {
    let (bytes, rest) = input.split_at(input.len().min(*remaining_bytes));
    (*input, *remaining_bytes) = (rest, *remaining_bytes - bytes.len());
    bytes
}

/// Also returns the lengths of the head and of the body. The request has only the header that the
/// frequent routes read.
fn parse_head(input: &[u8]) -> Option<(Request<()>, usize, usize)> {
    let mut headers = [MaybeUninit::uninit(); HEADER_COUNT_MAX];
    let mut head = httparse::Request::new(&mut []);
    let status = head.parse_with_uninit_headers(input, &mut headers).ok()?;
    let (httparse::Status::Complete(head_bytes), Some(1)) = (status, head.version) else {
        return None;
    };
    let (mut request, mut body_bytes) = (Request::new(()), None);
    for httparse::Header { name, value } in &*head.headers {
        let is_named = |expected: &str| name.eq_ignore_ascii_case(expected);
        let is_plain = if is_named("authorization") {
            let value = HeaderValue::from_bytes(value).ok()?;
            request.headers_mut().insert(header::AUTHORIZATION, value).is_none()
        } else if is_named("content-length") {
            let length = parse_content_length(value).filter(|&it| it <= BODY_BYTES_MAX as u64)?;
            body_bytes.replace(length as usize).is_none()
        } else if is_named("connection") {
            value.eq_ignore_ascii_case(b"keep-alive")
        } else {
            !["transfer-encoding", "expect", "upgrade"].into_iter().any(is_named)
        };
        if !is_plain {
            return None;
        }
    }
    *request.method_mut() = Method::from_bytes(head.method?.as_bytes()).ok()?;
    let target = head.path.filter(|target| target.starts_with('/'))?;
    *request.uri_mut() = PathAndQuery::try_from(target).ok()?.into();
    Some((request, head_bytes, body_bytes.unwrap_or(0)))
}

/// Returns the rest of the body, which may be empty, unless everything is flushed.
fn send_response(
    context: &mut Context,
    transport: &mut Transport<impl ClientStream>,
    mut response: Response,
) -> io::Result<Option<Bytes>> {
    OUTPUT.with_borrow_mut(|output| {
        output.clear();
        let (status, mut write) =
            (response.status(), |bytes: &[u8]| output.extend_from_slice(bytes));
        for text in
            ["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default()]
        {
            write(text.as_bytes());
        }
        let mut write_field = |name: &str, value: &[u8]| {
            [b"\r\n", name.as_bytes(), b": ", value].into_iter().for_each(&mut write);
        };
        response
            .headers()
            .iter()
            .for_each(|(name, value)| write_field(name.as_str(), value.as_bytes()));
        with_added_fields(&response, |fields| {
            fields.for_each(|(name, value)| write_field(name, value))
        });
        output.extend_from_slice(b"\r\n\r\n");
        let mut body = match Pin::new(response.body_mut()).poll_frame(context) {
            Poll::Ready(Some(Ok(frame))) => frame.into_data().unwrap_or_default(),
            _ => Bytes::new(),
        };
        assert!(response.body().is_end_stream(), "a direct route's body is a single buffer");
        let length = body.len().min(PIECE_BYTES);
        output.extend_from_slice(&body[..length]);
        body = if length == body.len() { Bytes::new() } else { body.slice(length..) };
        let is_flushed = transport.poll_send(context, output)?.is_ready();
        Ok((!is_flushed || !body.is_empty()).then_some(body))
    })
}

/// Sends the rest of the response, and discards that of the request. A close would hide the response
/// from a client that is still sending. Returns whether the connection must be closed.
async fn finish_exchange(
    transport: &mut Transport<impl ClientStream>,
    unsent_body: Option<Bytes>,
    mut remaining_bytes: usize,
    is_last: bool,
    service: &Service,
) -> io::Result<bool> {
    if let Some(body) = unsent_body {
        poll_fn(|context| transport.poll_send(context, &[])).await?;
        transport.stream.write_all(&body).await?;
        transport.stream.flush().await?;
    }
    let discard = poll_fn(|context| {
        while remaining_bytes > 0 && !is_last {
            let skip = |input: &mut &[u8]| take_body_bytes(input, &mut remaining_bytes).len();
            ready!(transport.poll_receive(context, skip))?.ok_or(io::ErrorKind::UnexpectedEof)?;
        }
        Poll::Ready(io::Result::Ok(()))
    });
    timeout(BODY_TIMEOUT, discard).await.unwrap_or(Ok(()))?;
    service.connection.has_unread_body.store(remaining_bytes > 0, Ordering::Relaxed);
    Ok(is_last || remaining_bytes > 0)
}
