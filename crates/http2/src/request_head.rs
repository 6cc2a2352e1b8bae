//! Builds a request's head from its fields, and applies the rules of RFC 9113, section 8.

use http::header::{self, HeaderName, HeaderValue};
use http::uri::PathAndQuery;
use http::{Method, Request, Version};

use crate::hpack::FIELD_OVERHEAD_BYTES;

/// HTTP/2 forbids these in requests and responses.
pub const CONNECTION_FIELD_NAMES: [&str; 5] =
    ["connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"];

const REQUIRED_PSEUDO_FIELDS: u8 = 0b111;

pub enum RequestHead {
    /// Its URI has only the path and the query.
    Valid(Request<()>),
    TooLong,
}

pub struct HeadBuilder {
    request: Request<()>,
    /// Absent once the head is too long.
    remaining_bytes: Option<usize>,
    /// One bit for each that has occurred.
    pseudo_fields: u8,
    content_length: Option<u64>,
    is_malformed: bool,
}

impl HeadBuilder {
    pub fn new(bytes_max: usize) -> Self {
        let mut request = Request::new(());
        *request.version_mut() = Version::HTTP_2;
        let remaining_bytes = Some(bytes_max);
        Self {
            request,
            remaining_bytes,
            pseudo_fields: 0,
            content_length: None,
            is_malformed: false,
        }
    }

    pub fn add_field(&mut self, name: &[u8], value: &[u8]) {
        let bytes = name.len() + value.len() + FIELD_OVERHEAD_BYTES;
        self.remaining_bytes = self.remaining_bytes.and_then(|rest| rest.checked_sub(bytes));
        if self.remaining_bytes.is_some() {
            let result = match name.strip_prefix(b":") {
                Some(name) => self.add_pseudo_field(name, value),
                None => self.add_header(name, value),
            };
            self.is_malformed |= result.is_none();
        }
    }

    /// Also returns the declared length of the body. Absent if the request is malformed.
    pub fn finish(self) -> Option<(RequestHead, Option<u64>)> {
        if self.remaining_bytes.is_none() {
            return Some((RequestHead::TooLong, None));
        }
        let is_complete = self.pseudo_fields & REQUIRED_PSEUDO_FIELDS == REQUIRED_PSEUDO_FIELDS;
        (is_complete && !self.is_malformed)
            .then_some((RequestHead::Valid(self.request), self.content_length))
    }

    fn add_pseudo_field(&mut self, name: &[u8], value: &[u8]) -> Option<()> {
        let bit = match name {
            b"method" => {
                *self.request.method_mut() = Method::from_bytes(value).ok()?;
                0b1
            }
            b"path" if value.starts_with(b"/") || value == b"*" => {
                *self.request.uri_mut() = PathAndQuery::try_from(value).ok()?.into();
                0b10
            }
            b"scheme" => 0b100,
            b"authority" => 0b1000,
            _ => return None,
        };
        let is_new = self.pseudo_fields & bit == 0;
        self.pseudo_fields |= bit;
        (is_new && self.request.headers().is_empty()).then_some(())
    }

    fn add_header(&mut self, name: &[u8], value: &[u8]) -> Option<()> {
        let name = HeaderName::from_lowercase(name).ok()?;
        if name == header::CONTENT_LENGTH {
            let length = parse_content_length(value)?;
            if self.content_length.replace(length).is_some_and(|earlier| earlier != length) {
                return None;
            }
        } else if CONNECTION_FIELD_NAMES.contains(&name.as_str())
            || name == header::TE && value != b"trailers"
        {
            return None;
        }
        let value = HeaderValue::from_bytes(value).ok()?;
        self.request.headers_mut().try_append(name, value).ok().map(drop)
    }
}

/// Accepts only digits, in any version of HTTP.
pub fn parse_content_length(value: &[u8]) -> Option<u64> {
    str::from_utf8(value).ok().filter(|text| !text.starts_with('+'))?.parse().ok()
}
