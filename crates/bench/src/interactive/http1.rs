//! The client side of HTTP/1.1, without I/O.

use std::borrow::Cow;
use std::mem::MaybeUninit;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use http::StatusCode;
use httparse::{ParserConfig, Status};

use super::exchange::{HttpRequest, HttpResponse, OnEnd, Ticket};

const HEADER_COUNT_MAX: usize = 32;

/// What follows the path in every request to one node, without the empty line.
pub struct CommonHead(String);

#[derive(Default)]
pub struct Session {
    open_request: Option<Ticket>,
    /// The server has announced the close, or a request has timed out.
    is_closing: bool,
}

impl CommonHead {
    pub fn new(authority: &str, authorization: &str) -> Self {
        Self(format!(" HTTP/1.1\r\nhost: {authority}\r\nauthorization: {authorization}\r\n"))
    }
}

impl Session {
    pub fn has_capacity(&self) -> bool {
        self.open_request.is_none() && !self.is_closing
    }

    pub fn is_finished(&self) -> bool {
        self.is_closing
    }

    pub fn send_request(
        &mut self,
        head: &CommonHead,
        HttpRequest { path, body }: &HttpRequest,
        ticket: Ticket,
        output: &mut Vec<u8>,
    ) {
        self.open_request = Some(ticket);
        let mut write_texts = |texts: [&str; 3]| texts.map(|it| output.extend(it.as_bytes()));
        write_texts([if body.is_some() { "POST " } else { "GET " }, path, &head.0]);
        if let Some(body) = body {
            write_texts(["content-length: ", itoa::Buffer::new().format(body.len()), "\r\n"]);
        }
        output.extend(b"\r\n");
        output.extend(body.as_deref().unwrap_or_default());
    }

    /// Removes a complete response from `input`.
    pub fn receive(&mut self, input: &mut &[u8], on_end: &mut impl OnEnd) -> anyhow::Result<()> {
        let mut headers = [MaybeUninit::uninit(); HEADER_COUNT_MAX];
        let (mut head, parser) = (httparse::Response::new(&mut []), ParserConfig::default());
        let Status::Complete(head_length) =
            parser.parse_response_with_uninit_headers(&mut head, input, &mut headers)?
        else {
            return Ok(());
        };
        let (mut content_length, mut is_closing) = (None, false);
        for header in &*head.headers {
            if header.name.eq_ignore_ascii_case("content-length") {
                content_length = Some(str::from_utf8(header.value)?.parse()?);
            } else if header.name.eq_ignore_ascii_case("connection") {
                is_closing = header.value.eq_ignore_ascii_case(b"close");
            }
        }
        let mut rest = &input[head_length..];
        let body = match content_length {
            Some(length) => rest.split_off(..length).map(Cow::Borrowed),
            None => take_chunks(&mut rest)?.map(Cow::Owned),
        };
        let Some(body) = &body else { return Ok(()) };
        ensure!(rest.is_empty(), "{} bytes follow the response", rest.len());
        let status = StatusCode::from_u16(head.code.unwrap_or_default())?;
        let ticket = self.open_request.take().context("a response has no request")?;
        (*input, self.is_closing) = (rest, is_closing);
        on_end(ticket, Some(HttpResponse { status, body }));
        Ok(())
    }

    /// Ends the request if its deadline is not after `now`. Only a close can cancel it.
    pub fn expire_requests(&mut self, now: Duration, on_end: &mut impl OnEnd) {
        if let Some(ticket) = self.open_request.take_if(|ticket| ticket.deadline <= now) {
            self.is_closing = true;
            on_end(ticket, None);
        }
    }
}

/// Absent if the body is incomplete.
fn take_chunks(input: &mut &[u8]) -> anyhow::Result<Option<Vec<u8>>> {
    let mut body = Vec::new();
    loop {
        let (start, length) = match httparse::parse_chunk_size(input) {
            Ok(Status::Complete((start, length))) => (start, length as usize),
            Ok(Status::Partial) => return Ok(None),
            Err(_) => bail!("the response has an invalid chunk size"),
        };
        let Some(chunk) = input.split_off(..length.saturating_add(start + 2)) else {
            return Ok(None);
        };
        if length == 0 {
            return Ok(Some(body));
        }
        body.extend_from_slice(&chunk[start..][..length]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_is_reported_only_once_it_is_complete() {
        let responses = [
            ("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello", true),
            ("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 5\r\n\r\nhello", false),
            (
                "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n",
                true,
            ),
        ];
        for (text, expects_reuse) in responses {
            let ticket = Ticket { key: 0, deadline: Duration::MAX };
            let mut session = Session { open_request: Some(ticket), is_closing: false };
            let mut bodies = Vec::new();
            for length in 0..=text.len() {
                let mut on_end = |_, response: Option<HttpResponse>| {
                    bodies.push((length, response.unwrap().body.to_vec()));
                };
                session.receive(&mut &text.as_bytes()[..length], &mut on_end).unwrap();
            }
            assert_eq!(bodies, [(text.len(), b"hello".to_vec())]);
            assert_eq!(session.has_capacity(), expects_reuse);
        }
    }
}
