//! Framing of the binary protocol.
//!
//! A frame is a little-endian `u32` payload length followed by a postcard payload. A client
//! opens the stream with an HTTP upgrade to [`UPGRADE_PROTOCOL`], which names the format version.

use postcard::ser_flavors::Flavor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Request, Response};

pub const UPGRADE_PATH: &str = "/v1/binary";
pub const UPGRADE_PROTOCOL: &str = "bursa/1";

pub const REQUEST_FRAME_BYTES_MAX: usize = 4 << 20;
pub const RESPONSE_FRAME_BYTES_MAX: usize = 256 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestFrame {
    /// Chosen by the client and repeated in each response.
    pub tag: u64,
    pub request: Request,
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

/// Decodes one value from the start of `input` and advances `input` past it.
pub fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, rest) =
        postcard::take_from_bytes(input).map_err(|error| DecodeError(error.to_string()))?;
    *input = rest;
    Ok(value)
}

/// Decodes a value that fills `payload` exactly.
pub fn decode_value<T: DeserializeOwned>(mut payload: &[u8]) -> Result<T, DecodeError> {
    let value = take_value(&mut payload)?;
    match payload.len() {
        0 => Ok(value),
        length => Err(DecodeError(format!("{length} trailing bytes"))),
    }
}
