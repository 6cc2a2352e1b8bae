//! The server's side of a connection: streams, flow control and the limits on a client.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use http::{HeaderMap, StatusCode};

use crate::ConnectionError;
use crate::frame::{
    self, ErrorCode, Frame, FrameReader, INITIAL_WINDOW_BYTES, PAYLOAD_BYTES_MAX, Settings,
    StreamId, WINDOW_BYTES_MAX, flag, kind, setting,
};
use crate::hpack::{self, Decoder, Literal};
use crate::request_head::{CONNECTION_FIELD_NAMES, HeadBuilder, RequestHead};

/// A head of up to this many times its limit gets an answer. A longer one ends the connection.
const DECODED_HEAD_FACTOR: usize = 3;

const WINDOW_OVERFLOW: ConnectionError =
    ErrorCode::FlowControl.with_detail("a window exceeds 2^31 - 1 bytes");

#[derive(Clone, Copy)]
pub struct Limits {
    pub stream_count_max: u32,
    pub head_bytes_max: usize,
    /// The bytes of request bodies that are not released. Both must be at least 65,535.
    pub stream_window_bytes: u32,
    pub connection_window_bytes: u32,
    /// After its response, the rest of a request's body is discarded up to this length.
    pub discarded_bytes_max: usize,
}

/// Gets the requests. An exchange is dropped when its stream is reset or its response is complete.
pub trait Application {
    type Exchange;

    /// `body_length` is absent if it is not known yet.
    fn start_exchange(
        &mut self,
        stream: StreamId,
        head: RequestHead,
        body_length: Option<u64>,
    ) -> Self::Exchange;

    /// The bytes count against the windows until [`Server::release_body`].
    fn receive_body(&mut self, exchange: &mut Self::Exchange, bytes: &[u8], is_last: bool);

    /// The response may be able to send more.
    fn resume_response(&mut self, exchange: &mut Self::Exchange);
}

/// What is to be sent. A thread's connections can share one.
#[derive(Default)]
pub struct Output {
    pub bytes: Vec<u8>,
    scratch: Vec<u8>,
}

pub struct Server<Exchange> {
    reader: FrameReader,
    decoder: Decoder,
    state: State<Exchange>,
}

struct State<Exchange> {
    limits: Limits,
    /// Ascending.
    streams: VecDeque<(StreamId, Box<Stream<Exchange>>)>,
    last_stream: StreamId,
    /// Present once a `GOAWAY` is sent. Later streams are ignored.
    last_accepted_stream: Option<StreamId>,
    receive_window: ReceiveWindow,
    send_window_bytes: i64,
    initial_send_window_bytes: i64,
    has_sent_headers: bool,
}

struct Stream<Exchange> {
    /// Absent after the response.
    exchange: Option<Exchange>,
    /// Absent after the request.
    upload: Option<Upload>,
    unreleased_bytes: u32,
    send_window_bytes: i64,
}

struct Upload {
    window: ReceiveWindow,
    remaining_bytes: Option<u64>,
    discarded_bytes: usize,
}

struct ReceiveWindow {
    available_bytes: u32,
    /// Not announced yet.
    released_bytes: u32,
}

impl<Exchange> Server<Exchange> {
    /// The caller has received the client's preface.
    pub fn start(limits: Limits, Output { bytes: output, .. }: &mut Output) -> Self {
        let settings = [
            (setting::MAX_CONCURRENT_STREAMS, limits.stream_count_max),
            (setting::INITIAL_WINDOW_SIZE, limits.stream_window_bytes),
            (setting::MAX_HEADER_LIST_SIZE, limits.head_bytes_max as u32),
        ];
        frame::encode_settings(&settings, output);
        if let increment @ 1.. = limits.connection_window_bytes - INITIAL_WINDOW_BYTES {
            frame::encode_window_update(0, increment, output);
        }
        let state = State {
            limits,
            streams: VecDeque::new(),
            last_stream: 0,
            last_accepted_stream: None,
            receive_window: ReceiveWindow::new(limits.connection_window_bytes),
            send_window_bytes: INITIAL_WINDOW_BYTES.into(),
            initial_send_window_bytes: INITIAL_WINDOW_BYTES.into(),
            has_sent_headers: false,
        };
        let bytes_max = DECODED_HEAD_FACTOR * limits.head_bytes_max;
        Self { reader: FrameReader::new(bytes_max), decoder: Decoder::new(bytes_max), state }
    }

    /// Removes the complete frames from `input`. After an error, the connection is finished.
    pub fn receive(
        &mut self,
        input: &mut &[u8],
        application: &mut impl Application<Exchange = Exchange>,
        output: &mut Output,
    ) -> Result<(), ConnectionError> {
        let result = self.receive_frames(input, application, output);
        result.inspect_err(|&error| {
            self.state.streams.clear();
            self.state.send_go_away(error, &mut output.bytes);
        })
    }

    fn receive_frames(
        &mut self,
        input: &mut &[u8],
        application: &mut impl Application<Exchange = Exchange>,
        Output { bytes: output, scratch }: &mut Output,
    ) -> Result<(), ConnectionError> {
        let Self { reader, decoder, state } = self;
        while let Some(frame) = reader.take_frame(input)? {
            match frame {
                Frame::Headers { stream, block, is_last } => {
                    // The table must follow every block, also that of a stream which is refused.
                    let mut head = HeadBuilder::new(state.limits.head_bytes_max);
                    decoder
                        .decode_block(block, scratch, |name, value| head.add_field(name, value))?;
                    state.receive_headers(stream, head, is_last, application, output)?;
                }
                Frame::Data { stream, bytes, window_bytes, is_last } => {
                    state.receive_window.consume_bytes(window_bytes)?;
                    match state.find_used_stream(stream)? {
                        Some(index) => {
                            let data = (bytes, window_bytes, is_last);
                            state.receive_data(index, data, application, output)?;
                        }
                        None => state.receive_window.release_bytes(0, window_bytes, output),
                    }
                }
                Frame::Reset { stream } => {
                    if let Some(index) = state.find_used_stream(stream)? {
                        state.remove_stream(index, output);
                    }
                }
                Frame::WindowUpdate { stream, increment } => {
                    state.grow_send_window(stream, increment, application)?;
                }
                Frame::Settings(settings) => {
                    state.apply_settings(settings, application)?;
                    frame::encode_frame(kind::SETTINGS, flag::ACK, 0, &[], output);
                }
                Frame::Ping(payload) => {
                    frame::encode_frame(kind::PING, flag::ACK, 0, payload, output)
                }
                Frame::GoAway { .. } | Frame::Ignored => {}
            }
        }
        Ok(())
    }

    pub fn get_exchange(&mut self, stream: StreamId) -> Option<&mut Exchange> {
        let index = self.state.find_stream(stream)?;
        self.state.streams[index].1.exchange.as_mut()
    }

    /// Lets the client send `bytes` more, since the application has taken them.
    pub fn release_body(&mut self, stream: StreamId, bytes: usize, output: &mut Output) {
        if let Some(index) = self.state.find_stream(stream) {
            self.state.release_bytes(index, bytes as u32, &mut output.bytes);
        }
    }

    /// `stream` must have an exchange. `more_fields` follow `headers`.
    pub fn send_head<'a, 'b>(
        &mut self,
        stream: StreamId,
        (status, headers): (StatusCode, &HeaderMap),
        more_fields: impl Iterator<Item = (&'a str, &'b [u8])>,
        is_last: bool,
        Output { bytes: output, scratch: block }: &mut Output,
    ) {
        block.clear();
        // With an empty table, no later setting of the client needs an update of its size.
        if !std::mem::replace(&mut self.state.has_sent_headers, true) {
            hpack::encode_table_size(0, block);
        }
        hpack::encode_field(":status", status.as_str().as_bytes(), Literal::Plain, block);
        for (name, value) in headers {
            if !CONNECTION_FIELD_NAMES.contains(&name.as_str()) {
                hpack::encode_field(name.as_str(), value.as_bytes(), Literal::Plain, block);
            }
        }
        more_fields
            .for_each(|(name, value)| hpack::encode_field(name, value, Literal::Plain, block));
        frame::encode_headers(stream, block, is_last, output);
        if is_last {
            self.state.finish_response(self.state.get_open_stream(stream), output);
        }
    }

    /// Sends at most one frame, and returns the number of `bytes` in it. `stream` must have an
    /// exchange. If all are sent and `is_last`, the response is complete.
    pub fn send_data(
        &mut self,
        stream: StreamId,
        bytes: &[u8],
        is_last: bool,
        Output { bytes: output, .. }: &mut Output,
    ) -> usize {
        let (index, state) = (self.state.get_open_stream(stream), &mut self.state);
        let stream_window_bytes = &mut state.streams[index].1.send_window_bytes;
        let window_bytes = state.send_window_bytes.min(*stream_window_bytes).max(0);
        let length = bytes.len().min(PAYLOAD_BYTES_MAX).min(window_bytes as usize);
        *stream_window_bytes -= length as i64;
        state.send_window_bytes -= length as i64;
        let is_last = is_last && length == bytes.len();
        if length > 0 || is_last {
            frame::encode_data(stream, &bytes[..length], is_last, output);
        }
        if is_last {
            state.finish_response(index, output);
        }
        length
    }

    /// Shows the client that the response is incomplete. `stream` must have an exchange.
    pub fn abort_response(&mut self, stream: StreamId, output: &mut Output) {
        let index = self.state.get_open_stream(stream);
        self.state.reset_stream(index, ErrorCode::Internal, &mut output.bytes);
    }

    /// The open streams continue, and the client resends any later request on another connection.
    pub fn begin_shutdown(&mut self, output: &mut Output) {
        if self.state.last_accepted_stream.is_none() {
            self.state.send_go_away(ErrorCode::NoError.with_detail(""), &mut output.bytes);
        }
    }

    /// Whether the connection should be closed once its output is sent.
    pub fn is_finished(&self) -> bool {
        self.state.last_accepted_stream.is_some()
            && self.state.streams.iter().all(|(_, stream)| stream.exchange.is_none())
    }
}

impl<Exchange> State<Exchange> {
    fn find_stream(&self, id: StreamId) -> Option<usize> {
        self.streams.binary_search_by_key(&id, |&(id, _)| id).ok()
    }

    fn get_open_stream(&self, id: StreamId) -> usize {
        self.find_stream(id).expect("a stream with an exchange is open")
    }

    /// Absent if the stream is closed. The client may not have known that when it sent its frame.
    fn find_used_stream(&self, id: StreamId) -> Result<Option<usize>, ConnectionError> {
        if id > self.last_stream || id.is_multiple_of(2) {
            return Err(ErrorCode::Protocol.with_detail("a frame is for a stream that is idle"));
        }
        Ok(self.find_stream(id))
    }

    fn receive_headers(
        &mut self,
        id: StreamId,
        head: HeadBuilder,
        is_last: bool,
        application: &mut impl Application<Exchange = Exchange>,
        output: &mut Vec<u8>,
    ) -> Result<(), ConnectionError> {
        if id <= self.last_stream || id.is_multiple_of(2) {
            // Trailers are ignored.
            match self.find_used_stream(id)? {
                Some(index) if is_last => {
                    self.receive_data(index, (&[], 0, true), application, output)?
                }
                Some(index) => self.reset_stream(index, ErrorCode::Protocol, output),
                None => {}
            }
            return Ok(());
        }
        self.last_stream = id;
        if self.last_accepted_stream.is_some() {
            return Ok(());
        }
        match head.finish() {
            _ if self.streams.len() >= self.limits.stream_count_max as usize => {
                frame::encode_reset(id, ErrorCode::RefusedStream, output);
            }
            Some((head, length)) if !is_last || length.unwrap_or(0) == 0 => {
                let window = ReceiveWindow::new(self.limits.stream_window_bytes);
                let upload = Upload { window, remaining_bytes: length, discarded_bytes: 0 };
                let length = if is_last { Some(0) } else { length };
                let stream = Stream {
                    exchange: Some(application.start_exchange(id, head, length)),
                    upload: (!is_last).then_some(upload),
                    unreleased_bytes: 0,
                    send_window_bytes: self.initial_send_window_bytes,
                };
                self.streams.push_back((id, Box::new(stream)));
            }
            _ => frame::encode_reset(id, ErrorCode::Protocol, output),
        }
        Ok(())
    }

    fn receive_data(
        &mut self,
        index: usize,
        (bytes, window_bytes, is_last): (&[u8], u32, bool),
        application: &mut impl Application<Exchange = Exchange>,
        output: &mut Vec<u8>,
    ) -> Result<(), ConnectionError> {
        let stream = &mut self.streams[index].1;
        stream.unreleased_bytes += window_bytes;
        let Some(upload) = &mut stream.upload else {
            self.reset_stream(index, ErrorCode::StreamClosed, output);
            return Ok(());
        };
        upload.window.consume_bytes(window_bytes)?;
        let remaining_bytes = upload.remaining_bytes.map(|it| it.checked_sub(bytes.len() as u64));
        upload.remaining_bytes = remaining_bytes.flatten();
        let has_wrong_length =
            remaining_bytes.is_some_and(|it| it.is_none() || is_last && it > Some(0));
        match &mut stream.exchange {
            _ if has_wrong_length => self.reset_stream(index, ErrorCode::Protocol, output),
            Some(exchange) => {
                application.receive_body(exchange, bytes, is_last);
                stream.upload.take_if(|_| is_last);
                self.release_bytes(index, window_bytes - bytes.len() as u32, output);
            }
            None if is_last => self.remove_stream(index, output),
            None if upload.discarded_bytes > self.limits.discarded_bytes_max => {
                self.reset_stream(index, ErrorCode::NoError, output);
            }
            None => {
                upload.discarded_bytes += bytes.len();
                self.release_bytes(index, window_bytes, output);
            }
        }
        Ok(())
    }

    fn release_bytes(&mut self, index: usize, bytes: u32, output: &mut Vec<u8>) {
        let (id, stream) = &mut self.streams[index];
        stream.unreleased_bytes -= bytes;
        if let Some(upload) = &mut stream.upload {
            upload.window.release_bytes(*id, bytes, output);
        }
        self.receive_window.release_bytes(0, bytes, output);
    }

    /// A reset would hide the response from some clients that are still sending.
    fn finish_response(&mut self, index: usize, output: &mut Vec<u8>) {
        let stream = &mut self.streams[index].1;
        if stream.upload.is_none() {
            return self.remove_stream(index, output);
        }
        stream.exchange = None;
        self.release_bytes(index, self.streams[index].1.unreleased_bytes, output);
    }

    fn reset_stream(&mut self, index: usize, code: ErrorCode, output: &mut Vec<u8>) {
        frame::encode_reset(self.streams[index].0, code, output);
        self.remove_stream(index, output);
    }

    fn remove_stream(&mut self, index: usize, output: &mut Vec<u8>) {
        let (_, stream) = self.streams.remove(index).expect("index is that of a stream");
        self.receive_window.release_bytes(0, stream.unreleased_bytes, output);
    }

    fn grow_send_window(
        &mut self,
        id: StreamId,
        increment: u32,
        application: &mut impl Application<Exchange = Exchange>,
    ) -> Result<(), ConnectionError> {
        if id != 0 {
            let Some(index) = self.find_used_stream(id)? else { return Ok(()) };
            return self.streams[index].1.change_send_window(increment.into(), application);
        }
        if add_to_window(&mut self.send_window_bytes, increment.into())? {
            let exchanges = self.streams.iter_mut().filter_map(|(_, it)| it.exchange.as_mut());
            exchanges.for_each(|exchange| application.resume_response(exchange));
        }
        Ok(())
    }

    fn apply_settings(
        &mut self,
        settings: Settings,
        application: &mut impl Application<Exchange = Exchange>,
    ) -> Result<(), ConnectionError> {
        let sizes = settings.filter(|&(id, _)| id == setting::INITIAL_WINDOW_SIZE);
        let Some((_, size)) = sizes.last() else { return Ok(()) };
        let change = i64::from(size) - self.initial_send_window_bytes;
        self.initial_send_window_bytes += change;
        self.streams.iter_mut().try_for_each(|(_, it)| it.change_send_window(change, application))
    }

    fn send_go_away(&mut self, error: ConnectionError, output: &mut Vec<u8>) {
        let last_stream = *self.last_accepted_stream.get_or_insert(self.last_stream);
        frame::encode_go_away(last_stream, error, output);
    }
}

impl<Exchange> Stream<Exchange> {
    fn change_send_window(
        &mut self,
        change: i64,
        application: &mut impl Application<Exchange = Exchange>,
    ) -> Result<(), ConnectionError> {
        if add_to_window(&mut self.send_window_bytes, change)?
            && let Some(exchange) = &mut self.exchange
        {
            application.resume_response(exchange);
        }
        Ok(())
    }
}

/// Returns whether the window was exhausted and no longer is.
fn add_to_window(window_bytes: &mut i64, change: i64) -> Result<bool, ConnectionError> {
    *window_bytes += change;
    if *window_bytes > WINDOW_BYTES_MAX.into() {
        return Err(WINDOW_OVERFLOW);
    }
    Ok((1..=change).contains(window_bytes))
}

impl ReceiveWindow {
    fn new(available_bytes: u32) -> Self {
        Self { available_bytes, released_bytes: 0 }
    }

    fn consume_bytes(&mut self, bytes: u32) -> Result<(), ConnectionError> {
        self.available_bytes = (self.available_bytes.checked_sub(bytes))
            .ok_or(ErrorCode::FlowControl.with_detail("a frame exceeds its window"))?;
        Ok(())
    }

    /// Announces the released bytes once they at least double the window.
    fn release_bytes(&mut self, stream: StreamId, bytes: u32, output: &mut Vec<u8>) {
        self.released_bytes += bytes;
        if self.released_bytes >= self.available_bytes.max(1) {
            frame::encode_window_update(stream, self.released_bytes, output);
            self.available_bytes += std::mem::take(&mut self.released_bytes);
        }
    }
}
