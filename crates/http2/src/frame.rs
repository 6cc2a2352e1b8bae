//! Frames. The parser applies every rule that needs no state.

use crate::ConnectionError;

pub const CLIENT_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub const HEAD_BYTES: usize = 9;

/// The initial value of `SETTINGS_MAX_FRAME_SIZE`, which every peer accepts.
pub const PAYLOAD_BYTES_MAX: usize = 16 << 10;

pub const INITIAL_WINDOW_BYTES: u32 = 65_535;
pub const WINDOW_BYTES_MAX: u32 = i32::MAX as u32;
pub const STREAM_ID_MAX: StreamId = i32::MAX as StreamId;

pub type StreamId = u32;

pub mod kind {
    pub const DATA: u8 = 0;
    pub const HEADERS: u8 = 1;
    pub const PRIORITY: u8 = 2;
    pub const RST_STREAM: u8 = 3;
    pub const SETTINGS: u8 = 4;
    pub const PUSH_PROMISE: u8 = 5;
    pub const PING: u8 = 6;
    pub const GOAWAY: u8 = 7;
    pub const WINDOW_UPDATE: u8 = 8;
    pub const CONTINUATION: u8 = 9;
}

pub mod flag {
    pub const END_STREAM: u8 = 0x1;
    pub const ACK: u8 = 0x1;
    pub const END_HEADERS: u8 = 0x4;
    pub const PADDED: u8 = 0x8;
    pub const PRIORITY: u8 = 0x20;
}

pub mod setting {
    pub const HEADER_TABLE_SIZE: u16 = 1;
    pub const ENABLE_PUSH: u16 = 2;
    pub const MAX_CONCURRENT_STREAMS: u16 = 3;
    pub const INITIAL_WINDOW_SIZE: u16 = 4;
    pub const MAX_FRAME_SIZE: u16 = 5;
    pub const MAX_HEADER_LIST_SIZE: u16 = 6;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    NoError = 0,
    Protocol = 1,
    Internal = 2,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Cancel = 8,
    Compression = 9,
    EnhanceYourCalm = 11,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// `window_bytes` includes the padding.
    Data {
        stream: StreamId,
        bytes: &'a [u8],
        window_bytes: u32,
        is_last: bool,
    },
    /// The fragments of its `CONTINUATION` frames are part of `block`.
    Headers {
        stream: StreamId,
        block: &'a [u8],
        is_last: bool,
    },
    Reset {
        stream: StreamId,
    },
    Settings(Settings<'a>),
    Ping(&'a [u8]),
    GoAway {
        last_stream: StreamId,
    },
    WindowUpdate {
        stream: StreamId,
        increment: u32,
    },
    /// An acknowledgement, a priority, an incomplete header block or a frame of unknown type.
    Ignored,
}

/// Yields each identifier with its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings<'a>(&'a [[u8; 6]]);

pub struct FrameReader {
    block_bytes_max: usize,
    /// The stream and the `END_STREAM` flag of an incomplete header block.
    continued: Option<(StreamId, bool)>,
    block: Vec<u8>,
}

impl Iterator for Settings<'_> {
    type Item = (u16, u32);

    fn next(&mut self) -> Option<(u16, u32)> {
        let &[id_high, id_low, ref value @ ..] = self.0.split_off_first()?;
        Some((u16::from_be_bytes([id_high, id_low]), u32::from_be_bytes(*value)))
    }
}

impl FrameReader {
    pub fn new(block_bytes_max: usize) -> Self {
        Self { block_bytes_max, continued: None, block: Vec::new() }
    }

    /// Removes the first frame from `input`, unless it is incomplete.
    pub fn take_frame<'a, 'input: 'a>(
        &'a mut self,
        input: &mut &'input [u8],
    ) -> Result<Option<Frame<'a>>, ConnectionError> {
        if self.continued.is_none() {
            self.block = Vec::new();
        }
        let Some((head, rest)) = input.split_first_chunk::<HEAD_BYTES>() else { return Ok(None) };
        let &[high, middle, low, kind, flags, ref stream @ ..] = head;
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        if length > PAYLOAD_BYTES_MAX {
            return Err(ErrorCode::FrameSize.with_detail("a frame exceeds 16384 bytes"));
        }
        let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        let (stream, is_complete) = (decode_u31(stream), flags & flag::END_HEADERS != 0);
        let (fragment, is_last) = match (kind, self.continued.take()) {
            (kind::CONTINUATION, Some((id, is_last))) if id == stream => (payload, is_last),
            (kind::CONTINUATION, _) | (_, Some(_)) => {
                return Err(ErrorCode::Protocol.with_detail("a header block is not contiguous"));
            }
            (_, None) => match parse_frame(kind, flags, stream, payload)? {
                Frame::Headers { block, is_last, .. } if !is_complete => (block, is_last),
                frame => return Ok(Some(frame)),
            },
        };
        self.block.extend_from_slice(fragment);
        if self.block.len() > self.block_bytes_max {
            return Err(ErrorCode::EnhanceYourCalm.with_detail("a header block is too long"));
        }
        if is_complete {
            return Ok(Some(Frame::Headers { stream, block: &self.block, is_last }));
        }
        self.continued = Some((stream, is_last));
        Ok(Some(Frame::Ignored))
    }
}

fn decode_u31(bytes: &[u8; 4]) -> u32 {
    u32::from_be_bytes(*bytes) & i32::MAX as u32
}

fn parse_frame(
    kind: u8,
    flags: u8,
    stream: StreamId,
    payload: &[u8],
) -> Result<Frame<'_>, ConnectionError> {
    let has_flag = |flag| flags & flag != 0;
    let is_last = has_flag(flag::END_STREAM);
    let wrong_size = ErrorCode::FrameSize.with_detail("a frame's length does not fit its type");
    let get_first_word = || payload.first_chunk().map(decode_u31).ok_or(wrong_size);
    let remove_padding = |skipped_bytes: usize| {
        let mut bytes = payload;
        let padding = if has_flag(flag::PADDED) { bytes.split_off_first() } else { Some(&0) };
        let end = padding.and_then(|&padding| bytes.len().checked_sub(padding.into()));
        end.and_then(|end| bytes.get(skipped_bytes..end))
            .ok_or(ErrorCode::Protocol.with_detail("a frame is shorter than its padding"))
    };
    Ok(match (kind, stream, payload.len()) {
        (kind::DATA | kind::HEADERS | kind::PRIORITY | kind::RST_STREAM, 0, _)
        | (kind::SETTINGS | kind::PING | kind::GOAWAY, 1.., _)
        | (kind::PUSH_PROMISE, _, _) => {
            return Err(ErrorCode::Protocol.with_detail("a frame's type does not fit its stream"));
        }
        (kind::DATA, _, length) => {
            Frame::Data { stream, bytes: remove_padding(0)?, window_bytes: length as u32, is_last }
        }
        (kind::HEADERS, _, _) => {
            let block = remove_padding(if has_flag(flag::PRIORITY) { 5 } else { 0 })?;
            Frame::Headers { stream, block, is_last }
        }
        (kind::RST_STREAM, _, 4) => Frame::Reset { stream },
        (kind::SETTINGS, _, 0) | (kind::PING, _, 8) if has_flag(flag::ACK) => Frame::Ignored,
        (kind::SETTINGS, _, length) if length % 6 == 0 && !has_flag(flag::ACK) => {
            let settings = Settings(payload.as_chunks().0);
            settings.clone().try_for_each(validate_setting)?;
            Frame::Settings(settings)
        }
        (kind::PING, _, 8) => Frame::Ping(payload),
        (kind::GOAWAY, _, 8..) => Frame::GoAway { last_stream: get_first_word()? },
        (kind::WINDOW_UPDATE, _, 4) => match get_first_word()? {
            0 => return Err(ErrorCode::Protocol.with_detail("a window's increment is 0")),
            increment => Frame::WindowUpdate { stream, increment },
        },
        (kind::PRIORITY, _, 5) => Frame::Ignored,
        (..=kind::WINDOW_UPDATE, _, _) => return Err(wrong_size),
        _ => Frame::Ignored,
    })
}

fn validate_setting((id, value): (u16, u32)) -> Result<(), ConnectionError> {
    let code = match (id, value) {
        (setting::INITIAL_WINDOW_SIZE, 0x8000_0000..) => ErrorCode::FlowControl,
        (setting::ENABLE_PUSH, 2..) | (setting::MAX_FRAME_SIZE, ..0x4000 | 0x100_0000..) => {
            ErrorCode::Protocol
        }
        _ => return Ok(()),
    };
    Err(code.with_detail("a setting is out of its range"))
}

pub fn encode_frame(kind: u8, flags: u8, stream: StreamId, payload: &[u8], output: &mut Vec<u8>) {
    debug_assert!(payload.len() <= PAYLOAD_BYTES_MAX, "payload has {} bytes", payload.len());
    let ([_, high, middle, low], [a, b, c, d]) =
        ((payload.len() as u32).to_be_bytes(), stream.to_be_bytes());
    output.extend([high, middle, low, kind, flags, a, b, c, d]);
    output.extend_from_slice(payload);
}

/// `block` must not be empty.
pub fn encode_headers(stream: StreamId, block: &[u8], is_last: bool, output: &mut Vec<u8>) {
    let (mut kind, mut flags) = (kind::HEADERS, if is_last { flag::END_STREAM } else { 0 });
    let mut fragments = block.chunks(PAYLOAD_BYTES_MAX).peekable();
    while let Some(fragment) = fragments.next() {
        flags |= if fragments.peek().is_none() { flag::END_HEADERS } else { 0 };
        encode_frame(kind, flags, stream, fragment, output);
        (kind, flags) = (kind::CONTINUATION, 0);
    }
}

pub fn encode_data(stream: StreamId, bytes: &[u8], is_last: bool, output: &mut Vec<u8>) {
    encode_frame(kind::DATA, if is_last { flag::END_STREAM } else { 0 }, stream, bytes, output);
}

pub fn encode_settings(settings: &[(u16, u32)], output: &mut Vec<u8>) {
    let encode = |(id, value): &(u16, u32)| id.to_be_bytes().into_iter().chain(value.to_be_bytes());
    encode_frame(kind::SETTINGS, 0, 0, &Vec::from_iter(settings.iter().flat_map(encode)), output);
}

pub fn encode_window_update(stream: StreamId, increment: u32, output: &mut Vec<u8>) {
    encode_frame(kind::WINDOW_UPDATE, 0, stream, &increment.to_be_bytes(), output);
}

pub fn encode_reset(stream: StreamId, code: ErrorCode, output: &mut Vec<u8>) {
    encode_frame(kind::RST_STREAM, 0, stream, &(code as u32).to_be_bytes(), output);
}

pub fn encode_go_away(last_stream: StreamId, error: ConnectionError, output: &mut Vec<u8>) {
    let (stream, code) = (last_stream.to_be_bytes(), (error.code as u32).to_be_bytes());
    encode_frame(kind::GOAWAY, 0, 0, &[&stream, &code, error.detail.as_bytes()].concat(), output);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The type, the flags, the stream and the payload.
    type RawFrame<'a> = (u8, u8, StreamId, &'a [u8]);

    fn encode_frames(frames: &[RawFrame]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for &(kind, flags, stream, payload) in frames {
            encode_frame(kind, flags, stream, payload, &mut bytes);
        }
        bytes
    }

    #[test]
    fn padding_and_priority_are_removed_and_a_partial_frame_waits() {
        let flags = flag::PADDED | flag::PRIORITY | flag::END_HEADERS;
        let bytes = encode_frames(&[
            (kind::HEADERS, flags, 1, b"\x02.....block\0\0"),
            (kind::DATA, flag::PADDED | flag::END_STREAM, 1, b"\x01body\0"),
        ]);
        let (mut reader, mut input) = (FrameReader::new(0), &bytes[..]);
        assert_eq!(reader.take_frame(&mut &bytes[..HEAD_BYTES + 12]), Ok(None));
        let headers = Frame::Headers { stream: 1, block: b"block", is_last: false };
        assert_eq!(reader.take_frame(&mut input), Ok(Some(headers)));
        let data = Frame::Data { stream: 1, bytes: b"body", window_bytes: 6, is_last: true };
        assert_eq!(reader.take_frame(&mut input), Ok(Some(data)));
        assert!(input.is_empty());
    }

    #[test]
    fn a_long_header_block_round_trips() {
        let (block, mut bytes) = (vec![7; PAYLOAD_BYTES_MAX + 1], Vec::new());
        encode_headers(3, &block, true, &mut bytes);
        let (mut reader, mut input) = (FrameReader::new(block.len()), &bytes[..]);
        assert_eq!(reader.take_frame(&mut input), Ok(Some(Frame::Ignored)));
        let expected = Frame::Headers { stream: 3, block: &block, is_last: true };
        assert_eq!(reader.take_frame(&mut input), Ok(Some(expected)));
    }

    #[test]
    fn each_invalid_frame_gets_its_error_code() {
        use ErrorCode::*;
        let open_block = (kind::HEADERS, 0, 1, &b"ab"[..]);
        let cases: [(&[RawFrame], _); 13] = [
            (&[(kind::DATA, 0, 0, b"")], Protocol),
            (&[(kind::DATA, flag::PADDED, 1, b"\x02a")], Protocol),
            (&[(kind::HEADERS, flag::PRIORITY, 1, b"abcd")], Protocol),
            (&[(kind::PING, 0, 1, &[0; 8])], Protocol),
            (&[(kind::PING, 0, 0, &[0; 7])], FrameSize),
            (&[(kind::SETTINGS, flag::ACK, 0, &[0; 6])], FrameSize),
            (&[(kind::SETTINGS, 0, 0, &[0, 4, 0x80, 0, 0, 0])], FlowControl),
            (&[(kind::WINDOW_UPDATE, 0, 0, &[0; 4])], Protocol),
            (&[(kind::PUSH_PROMISE, 0, 1, &[0; 4])], Protocol),
            (&[(kind::CONTINUATION, 0, 1, b"")], Protocol),
            (&[open_block, (kind::CONTINUATION, 0, 3, b"")], Protocol),
            (&[open_block, (99, 0, 1, b"")], Protocol),
            (&[open_block, (kind::CONTINUATION, 0, 1, b"cde")], EnhanceYourCalm),
        ];
        for (frames, expected) in cases {
            let bytes = encode_frames(frames);
            let (mut reader, mut input) = (FrameReader::new(4), &bytes[..]);
            let error = frames.iter().find_map(|_| reader.take_frame(&mut input).err());
            assert_eq!(error.map(|it| it.code), Some(expected), "{frames:?}");
        }
        let error = FrameReader::new(0).take_frame(&mut &[0, 0x40, 1, 0, 0, 0, 0, 0, 1][..]).err();
        assert_eq!(error.map(|it| it.code), Some(FrameSize));
    }
}
