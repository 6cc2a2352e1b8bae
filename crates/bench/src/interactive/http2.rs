//! The client side of HTTP/2, without I/O.
//!
//! It compresses headers as `h2` and nghttp2 do: the path and the token are Huffman literals in every
//! request. So a node's work to decode them is that for a common client.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, ensure};
use bursa_http2::frame::{
    self, CLIENT_PREFACE, ErrorCode, Frame, FrameReader, INITIAL_WINDOW_BYTES, PAYLOAD_BYTES_MAX,
    STREAM_ID_MAX, Settings, StreamId, WINDOW_BYTES_MAX, flag, kind, setting,
};
use bursa_http2::hpack::{self, Decoder, Literal};
use bytes::{Buf, Bytes};
use http::StatusCode;

use super::exchange::{HttpRequest, HttpResponse, OnEnd, Ticket};

/// Unless the server allows fewer.
const STREAM_COUNT_MAX: usize = 256;

const HEADER_BLOCK_BYTES_MAX: usize = 64 << 10;

/// The encoded fields that every request to one node has after its method and path.
pub struct CommonHead {
    /// Adds the authority to the server's table.
    first: Vec<u8>,
    later: Vec<u8>,
}

pub struct Session {
    reader: FrameReader,
    decoder: Decoder,
    scratch: Vec<u8>,
    state: State,
}

struct State {
    /// Ascending by id and by deadline.
    streams: VecDeque<Stream>,
    next_id: StreamId,
    /// Absent until the server's settings arrive.
    stream_count_max: Option<usize>,
    initial_window_bytes: i64,
    window_bytes: i64,
    /// Since the last update of the connection's window. A stream's own is never exhausted.
    received_bytes: u32,
    is_closing: bool,
}

struct Stream {
    id: StreamId,
    ticket: Ticket,
    unsent_body: Bytes,
    window_bytes: i64,
    status: Option<StatusCode>,
    body: Vec<u8>,
}

impl CommonHead {
    pub fn new(has_tls: bool, authority: &str, authorization: &str) -> Self {
        let [first, later] = [true, false].map(|is_first| {
            let (mut block, scheme) = (Vec::new(), if has_tls { "https" } else { "http" });
            hpack::encode_field(":scheme", scheme.as_bytes(), Literal::Huffman, &mut block);
            if is_first {
                hpack::encode_field(
                    ":authority",
                    authority.as_bytes(),
                    Literal::Indexed,
                    &mut block,
                );
            } else {
                hpack::encode_index(hpack::FIRST_DYNAMIC_INDEX, &mut block);
            }
            let token = authorization.as_bytes();
            hpack::encode_field("authorization", token, Literal::Huffman, &mut block);
            block
        });
        Self { first, later }
    }
}

impl Session {
    pub fn start(output: &mut Vec<u8>) -> Self {
        output.extend(CLIENT_PREFACE);
        let settings =
            [(setting::ENABLE_PUSH, 0), (setting::INITIAL_WINDOW_SIZE, WINDOW_BYTES_MAX)];
        frame::encode_settings(&settings, output);
        frame::encode_window_update(0, WINDOW_BYTES_MAX - INITIAL_WINDOW_BYTES, output);
        let state = State {
            streams: VecDeque::new(),
            next_id: 1,
            stream_count_max: None,
            initial_window_bytes: INITIAL_WINDOW_BYTES.into(),
            window_bytes: INITIAL_WINDOW_BYTES.into(),
            received_bytes: 0,
            is_closing: false,
        };
        let reader = FrameReader::new(HEADER_BLOCK_BYTES_MAX);
        Self { reader, decoder: Decoder::new(HEADER_BLOCK_BYTES_MAX), scratch: Vec::new(), state }
    }

    pub fn has_capacity(&self) -> bool {
        !self.state.is_closing && Some(self.state.streams.len()) < self.state.stream_count_max
    }

    pub fn is_finished(&self) -> bool {
        self.state.is_closing && self.state.streams.is_empty()
    }

    pub fn send_request(
        &mut self,
        head: &CommonHead,
        HttpRequest { path, body }: &HttpRequest,
        ticket: Ticket,
        output: &mut Vec<u8>,
    ) {
        let (state, block) = (&mut self.state, &mut self.scratch);
        let (id, method) = (state.next_id, if body.is_some() { "POST" } else { "GET" });
        state.next_id += 2;
        state.is_closing |= state.next_id > STREAM_ID_MAX;
        block.clear();
        hpack::encode_field(":method", method.as_bytes(), Literal::Huffman, block);
        hpack::encode_field(":path", path.as_bytes(), Literal::Huffman, block);
        block.extend(if id == 1 { &head.first } else { &head.later });
        if let Some(body) = body {
            let mut digits = itoa::Buffer::new();
            let length = digits.format(body.len()).as_bytes();
            hpack::encode_field("content-length", length, Literal::Huffman, block);
        }
        let unsent_body = body.clone().unwrap_or_default();
        frame::encode_headers(id, block, unsent_body.is_empty(), output);
        let window_bytes = state.initial_window_bytes;
        let mut stream =
            Stream { id, ticket, unsent_body, window_bytes, status: None, body: Vec::new() };
        stream.send_body(&mut state.window_bytes, output);
        state.streams.push_back(stream);
    }

    /// Removes the complete frames from `input`.
    pub fn receive(
        &mut self,
        input: &mut &[u8],
        output: &mut Vec<u8>,
        on_end: &mut impl OnEnd,
    ) -> anyhow::Result<()> {
        let Self { reader, decoder, scratch, state } = self;
        while let Some(frame) = reader.take_frame(input)? {
            match frame {
                Frame::Headers { stream, block, is_last } => {
                    let mut status = None;
                    decoder.decode_block(block, scratch, |name, value| {
                        if name == b":status" {
                            status = StatusCode::from_bytes(value).ok();
                        }
                    })?;
                    if let Some(index) = state.find_stream(stream) {
                        state.streams[index].status = status.or(state.streams[index].status);
                        state.receive_body(index, &[], is_last, output, on_end)?;
                    }
                }
                Frame::Data { stream, bytes, window_bytes, is_last } => {
                    state.received_bytes += window_bytes;
                    if state.received_bytes > WINDOW_BYTES_MAX / 2 {
                        let increment = std::mem::take(&mut state.received_bytes);
                        frame::encode_window_update(0, increment, output);
                    }
                    if let Some(index) = state.find_stream(stream) {
                        state.receive_body(index, bytes, is_last, output, on_end)?;
                    }
                }
                Frame::Reset { stream } => {
                    let stream = state.find_stream(stream).and_then(|it| state.streams.remove(it));
                    stream.into_iter().for_each(|stream| on_end(stream.ticket, None));
                }
                Frame::GoAway { last_stream } => {
                    state.is_closing = true;
                    while let Some(stream) = state.streams.pop_back_if(|it| it.id > last_stream) {
                        on_end(stream.ticket, None);
                    }
                }
                Frame::WindowUpdate { stream, increment } => {
                    if stream == 0 {
                        state.window_bytes += i64::from(increment);
                    } else if let Some(index) = state.find_stream(stream) {
                        state.streams[index].window_bytes += i64::from(increment);
                    }
                    state.send_bodies(output);
                }
                Frame::Settings(settings) => state.apply_settings(settings, output)?,
                Frame::Ping(payload) => {
                    frame::encode_frame(kind::PING, flag::ACK, 0, payload, output)
                }
                Frame::Ignored => {}
            }
        }
        Ok(())
    }

    /// Cancels the requests whose deadlines are not after `now`.
    pub fn expire_requests(
        &mut self,
        now: Duration,
        output: &mut Vec<u8>,
        on_end: &mut impl OnEnd,
    ) {
        while let Some(stream) = self.state.streams.pop_front_if(|it| it.ticket.deadline <= now) {
            frame::encode_reset(stream.id, ErrorCode::Cancel, output);
            on_end(stream.ticket, None);
        }
    }
}

impl State {
    fn find_stream(&self, id: StreamId) -> Option<usize> {
        self.streams.binary_search_by_key(&id, |stream| stream.id).ok()
    }

    fn receive_body(
        &mut self,
        index: usize,
        bytes: &[u8],
        is_last: bool,
        output: &mut Vec<u8>,
        on_end: &mut impl OnEnd,
    ) -> anyhow::Result<()> {
        let stream = &mut self.streams[index];
        let status = stream.status.context("a response has no valid status")?;
        let mut body = bytes;
        if !is_last || !stream.body.is_empty() {
            stream.body.extend_from_slice(bytes);
            body = &stream.body;
        }
        if is_last {
            on_end(stream.ticket, Some(HttpResponse { status, body }));
            if !stream.unsent_body.is_empty() {
                frame::encode_reset(stream.id, ErrorCode::Cancel, output);
            }
            self.streams.remove(index);
        }
        Ok(())
    }

    fn apply_settings(&mut self, settings: Settings, output: &mut Vec<u8>) -> anyhow::Result<()> {
        let stream_count_max = self.stream_count_max.get_or_insert(STREAM_COUNT_MAX);
        for (id, value) in settings {
            match id {
                setting::MAX_CONCURRENT_STREAMS => {
                    *stream_count_max = STREAM_COUNT_MAX.min(value as usize);
                }
                setting::INITIAL_WINDOW_SIZE => {
                    let change = i64::from(value) - self.initial_window_bytes;
                    self.initial_window_bytes += change;
                    self.streams.iter_mut().for_each(|stream| stream.window_bytes += change);
                }
                setting::HEADER_TABLE_SIZE => ensure!(
                    value as usize >= hpack::TABLE_BYTES_MAX,
                    "the server's header table has {value} bytes, which is below the default"
                ),
                _ => {}
            }
        }
        frame::encode_frame(kind::SETTINGS, flag::ACK, 0, &[], output);
        self.send_bodies(output);
        Ok(())
    }

    fn send_bodies(&mut self, output: &mut Vec<u8>) {
        self.streams.iter_mut().for_each(|stream| stream.send_body(&mut self.window_bytes, output));
    }
}

impl Stream {
    fn send_body(&mut self, connection_window_bytes: &mut i64, output: &mut Vec<u8>) {
        let get_length = |body: &Bytes| body.len().min(PAYLOAD_BYTES_MAX) as i64;
        while let length @ 1.. =
            get_length(&self.unsent_body).min(self.window_bytes).min(*connection_window_bytes)
        {
            let (bytes, rest) = self.unsent_body.split_at(length as usize);
            frame::encode_data(self.id, bytes, rest.is_empty(), output);
            self.unsent_body.advance(length as usize);
            self.window_bytes -= length;
            *connection_window_bytes -= length;
        }
    }
}
