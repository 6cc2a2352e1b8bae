//! Framing of the binary protocol.
//!
//! A frame is a little-endian `u32` payload length followed by a postcard payload. A client
//! opens the stream with an HTTP upgrade to [`UPGRADE_PROTOCOL`], which names the format version.
//! The payload of a large response is split into fragments, between which other frames may pass.
//! Long lists of transfers, results and events are bit-packed columns within the payload.

mod rope;
mod stream;

use postcard::ser_flavors::Flavor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::rope::{Rope, RopeBuilder};
pub use self::stream::{StreamInput, decode_slice, decode_stream};
use crate::{ClusterVersion, Request, Response};

pub const UPGRADE_PATH: &str = "/v1/binary";
/// Later cluster versions only append requests, responses and errors to it.
pub const UPGRADE_PROTOCOL: &str = "bursa/5";

/// Whether the value of an `Upgrade` header lists [`UPGRADE_PROTOCOL`]. A later client offers it
/// after its own protocol.
pub fn offers_protocol(header: &[u8]) -> bool {
    header.split(|&byte| byte == b',').any(|name| name.trim_ascii() == UPGRADE_PROTOCOL.as_bytes())
}

/// The header of the upgrade request that has the highest cluster version which the client can decode.
pub const CLIENT_VERSION_HEADER: &str = "bursa-cluster-version";

/// Returns the version in a value of [`CLIENT_VERSION_HEADER`], or `None` if it is malformed.
pub fn parse_client_version(header: Option<&[u8]>) -> Option<ClusterVersion> {
    // Clients of 0.4.0 send no such header.
    let Some(header) = header else { return Some(ClusterVersion(8)) };
    str::from_utf8(header).ok()?.parse().ok().map(ClusterVersion)
}

pub const REQUEST_FRAME_BYTES_MAX: usize = 4 << 20;
pub const RESPONSE_FRAME_BYTES_MAX: usize = 256 << 20;

/// Starts a frame that holds a fragment. No request may use it as its tag.
const FRAGMENT_TAG: u64 = u64::MAX - 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestFrame {
    /// Chosen by the client and repeated in each response.
    pub tag: u64,
    /// How long the sender will still wait for an answer. Transfers that would take longer are shed.
    pub timeout_ms: u32,
    pub request: Request,
}

impl RequestFrame {
    pub const fn without_timeout(tag: u64, request: Request) -> Self {
        Self { tag, timeout_ms: u32::MAX, request }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResponseFrame {
    pub tag: u64,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct DecodeError(pub String);

/// Appends `value` to `output` without a length prefix.
pub fn encode_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(output)).expect("writing to a Vec cannot fail");
}

/// Most values are varints of a few bytes, for which `postcard::to_io` would call `memcpy`.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            ..=4 => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends `value` to `output` as one frame.
pub fn encode_frame(value: &impl Serialize, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(&[0; 4]);
    encode_value(value, output);
    let length = u32::try_from(output.len() - start - 4).expect("a frame is smaller than 4 GiB");
    output[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Appends a frame with the next `fragment` of a response's payload. A connection carries one
/// fragmented response at a time.
pub fn encode_fragment(fragment: &[u8], is_last: bool, output: &mut Vec<u8>) {
    encode_frame(&(FRAGMENT_TAG, is_last, bytes::Bytes::copy_from_slice(fragment)), output);
}

/// Returns the arguments of [`encode_fragment`], or `None` if `payload` is a whole response.
pub fn decode_fragment(mut payload: &[u8]) -> Option<(&[u8], bool)> {
    take_value::<u64>(&mut payload).ok().filter(|&tag| tag == FRAGMENT_TAG)?;
    take_value(&mut payload).ok().map(|(is_last, fragment)| (fragment, is_last))
}

/// Encoded values that may borrow from memory of the lifetime `'a`.
pub trait Input<'a> {
    fn take_value<T: Deserialize<'a>>(&mut self) -> postcard::Result<T>;
}

impl<'a> Input<'a> for &'a [u8] {
    #[inline]
    fn take_value<T: Deserialize<'a>>(&mut self) -> postcard::Result<T> {
        let (value, rest) = postcard::take_from_bytes(self)?;
        *self = rest;
        Ok(value)
    }
}

/// Decodes one value from the start of `input` and advances `input` past it.
#[inline]
pub fn take_value<'a, T: Deserialize<'a>>(input: &mut impl Input<'a>) -> Result<T, DecodeError> {
    input.take_value().map_err(|error| DecodeError(error.to_string()))
}

/// Decodes a value that fills `payload` exactly.
pub fn decode_value<T: DeserializeOwned>(mut payload: &[u8]) -> Result<T, DecodeError> {
    let value = take_value(&mut payload)?;
    match payload.len() {
        0 => Ok(value),
        length => Err(DecodeError(format!("{length} trailing bytes"))),
    }
}
