//! HTTP/2 (RFC 9113) and HPACK (RFC 7541) on byte slices.
//!
//! With the `h2` crate, the protocol took over a third of a small request's CPU time at each end
//! (journal/http-stack.md).

pub mod frame;
pub mod hpack;
mod huffman;
mod request_head;
mod server;

use crate::frame::ErrorCode;
pub use crate::request_head::{RequestHead, parse_content_length};
pub use crate::server::{Application, Limits, Output, Server};

/// A violation of the protocol that ends the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("HTTP/2 error {code:?}: {detail}")]
pub struct ConnectionError {
    pub code: ErrorCode,
    pub detail: &'static str,
}

impl ErrorCode {
    pub const fn with_detail(self, detail: &'static str) -> ConnectionError {
        ConnectionError { code: self, detail }
    }
}
