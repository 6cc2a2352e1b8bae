//! The server against frames that are written by hand. `bursa`'s tests use the `h2` crate as the client.

use proptest::prelude::*;

use super::*;
use crate::frame::HEAD_BYTES;

const LIMITS: Limits = Limits {
    stream_count_max: 4,
    head_bytes_max: 1000,
    stream_window_bytes: INITIAL_WINDOW_BYTES,
    connection_window_bytes: 2 * INITIAL_WINDOW_BYTES,
    discarded_bytes_max: 200_000,
};

const GET: [(&str, &str); 3] = [(":method", "GET"), (":scheme", "https"), (":path", "/a?b")];
const FULL_FRAME: &[u8] = &[0; PAYLOAD_BYTES_MAX];

/// Describes each call.
#[derive(Default)]
struct CallLog(Vec<String>);

struct Fixture {
    server: Server<StreamId>,
    calls: CallLog,
    output: Output,
}

impl Application for CallLog {
    type Exchange = StreamId;

    fn start_exchange(
        &mut self,
        stream: StreamId,
        head: RequestHead,
        length: Option<u64>,
    ) -> StreamId {
        self.0.push(match head {
            RequestHead::Valid(it) => {
                format!("start {stream} {} {} {length:?}", it.method(), it.uri())
            }
            RequestHead::TooLong => format!("too long {stream}"),
        });
        stream
    }

    fn receive_body(&mut self, stream: &mut StreamId, bytes: &[u8], is_last: bool) {
        self.0.push(format!("body {stream} {} {is_last}", bytes.len()));
    }

    fn resume_response(&mut self, stream: &mut StreamId) {
        self.0.push(format!("resume {stream}"));
    }
}

impl Fixture {
    fn new() -> Self {
        let server = Server::start(LIMITS, &mut Output::default());
        Self { server, calls: CallLog::default(), output: Output::default() }
    }

    fn receive(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Result<(), ErrorCode> {
        let mut bytes = Vec::new();
        encode(&mut bytes);
        let result = self.server.receive(&mut &bytes[..], &mut self.calls, &mut self.output);
        result.map_err(|error| error.code)
    }

    fn receive_head(
        &mut self,
        stream: StreamId,
        fields: &[(&str, &str)],
        is_last: bool,
    ) -> Result<(), ErrorCode> {
        let mut block = Vec::new();
        for (name, value) in fields {
            hpack::encode_field(name, value.as_bytes(), Literal::Indexed, &mut block);
        }
        self.receive(|bytes| frame::encode_headers(stream, &block, is_last, bytes))
    }

    fn receive_data(
        &mut self,
        stream: StreamId,
        data: &[u8],
        is_last: bool,
    ) -> Result<(), ErrorCode> {
        self.receive(|bytes| frame::encode_data(stream, data, is_last, bytes))
    }

    fn send_head(&mut self, stream: StreamId, is_last: bool) {
        let head = (StatusCode::OK, &HeaderMap::new());
        self.server.send_head(stream, head, std::iter::empty(), is_last, &mut self.output);
    }

    fn take_calls(&mut self) -> Vec<String> {
        std::mem::take(&mut self.calls.0)
    }

    /// Returns the stream and the first word of each frame of `kind`, and clears the output.
    fn take_frames(&mut self, kind: u8) -> Vec<(StreamId, u32)> {
        let (bytes, mut frames) = (std::mem::take(&mut self.output.bytes), Vec::new());
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let get_word =
                |offset: usize| u32::from_be_bytes(*rest[offset..].first_chunk().unwrap());
            if rest[3] == kind {
                frames.push((get_word(5), get_word(HEAD_BYTES)));
            }
            rest = &rest[HEAD_BYTES + (get_word(0) >> 8) as usize..];
        }
        frames
    }
}

#[test]
fn a_malformed_request_resets_only_its_stream() {
    let [method, scheme, path] = GET;
    let cases: [&[(&str, &str)]; 11] = [
        &[method, scheme],
        &[method, scheme, (":path", "")],
        &[method, scheme, path, path],
        &[method, scheme, path, (":status", "200")],
        &[method, scheme, ("a", "b"), path],
        &[method, scheme, path, ("Upper", "b")],
        &[method, scheme, path, ("a", "b\r\nc")],
        &[method, scheme, path, ("connection", "close")],
        &[method, scheme, path, ("te", "gzip")],
        &[method, scheme, path, ("content-length", "+0")],
        &[method, scheme, path, ("content-length", "1")],
    ];
    for fields in cases {
        let mut fixture = Fixture::new();
        fixture.receive_head(1, fields, true).unwrap();
        fixture.receive_head(3, &GET, true).unwrap();
        assert_eq!(fixture.take_frames(kind::RST_STREAM), [(1, ErrorCode::Protocol as u32)]);
        assert_eq!(fixture.take_calls(), ["start 3 GET /a?b Some(0)"], "{fields:?}");
    }
}

#[test]
fn a_body_of_another_length_than_the_declared_one_never_ends() {
    for (length, expected_end) in [(2, false), (3, true), (4, false)] {
        let mut fixture = Fixture::new();
        fixture.receive_head(1, &[&GET[..], &[("content-length", "3")]].concat(), false).unwrap();
        fixture.receive_data(1, &FULL_FRAME[..length], true).unwrap();
        assert_eq!(fixture.take_calls().iter().any(|it| it.ends_with("true")), expected_end);
        assert_eq!(fixture.server.get_exchange(1).is_some(), expected_end);
    }
}

#[test]
fn trailers_end_a_body() {
    let mut fixture = Fixture::new();
    fixture.receive_head(1, &GET, false).unwrap();
    fixture.receive_head(1, &[("checksum", "1")], true).unwrap();
    assert_eq!(fixture.take_calls(), ["start 1 GET /a?b None", "body 1 0 true"]);
}

#[test]
fn a_stream_beyond_the_limit_is_refused_until_one_is_reset() {
    let mut fixture = Fixture::new();
    (1..=9).step_by(2).for_each(|stream| fixture.receive_head(stream, &GET, true).unwrap());
    fixture.receive(|bytes| frame::encode_reset(3, ErrorCode::Cancel, bytes)).unwrap();
    fixture.receive_head(11, &GET, true).unwrap();
    assert_eq!(fixture.take_frames(kind::RST_STREAM), [(9, ErrorCode::RefusedStream as u32)]);
    let is_open = [3, 9, 11].map(|stream| fixture.server.get_exchange(stream).is_some());
    assert_eq!(is_open, [false, false, true]);
}

#[test]
fn a_long_head_gets_an_answer_and_a_much_longer_one_ends_the_connection() {
    let (mut fixture, value) = (Fixture::new(), "x".repeat(LIMITS.head_bytes_max));
    fixture.receive_head(1, &[&GET[..], &[("a", &value)]].concat(), true).unwrap();
    assert_eq!(fixture.take_calls(), ["too long 1"]);
    // Each byte names that field again.
    let result = fixture.receive(|bytes| frame::encode_headers(3, &[0xbe; 3], true, bytes));
    assert_eq!(result, Err(ErrorCode::EnhanceYourCalm));
    assert!(fixture.server.is_finished());
    assert_eq!(fixture.take_frames(kind::GOAWAY), [(0, 1)]);
}

#[test]
fn only_released_bytes_reopen_the_window_of_an_upload() {
    let mut fixture = Fixture::new();
    fixture.receive_head(1, &GET, false).unwrap();
    (0..3).for_each(|_| fixture.receive_data(1, FULL_FRAME, false).unwrap());
    assert_eq!(fixture.take_frames(kind::WINDOW_UPDATE), []);
    fixture.server.release_body(1, FULL_FRAME.len(), &mut fixture.output);
    assert_eq!(fixture.take_frames(kind::WINDOW_UPDATE), [(1, FULL_FRAME.len() as u32)]);
    fixture.receive_data(1, FULL_FRAME, false).unwrap();
    assert_eq!(fixture.receive_data(1, FULL_FRAME, false), Err(ErrorCode::FlowControl));
}

#[test]
fn the_bytes_of_reset_streams_return_to_the_connection() {
    let mut fixture = Fixture::new();
    for stream in (1..100).step_by(2) {
        fixture.receive_head(stream, &GET, false).unwrap();
        fixture.receive_data(stream, FULL_FRAME, false).unwrap();
        fixture.receive(|bytes| frame::encode_reset(stream, ErrorCode::Cancel, bytes)).unwrap();
        fixture.receive_data(stream, FULL_FRAME, false).unwrap();
    }
    let ReceiveWindow { available_bytes, released_bytes } = fixture.server.state.receive_window;
    assert_eq!(available_bytes + released_bytes, LIMITS.connection_window_bytes);
}

#[test]
fn the_body_after_an_early_response_is_discarded_up_to_the_limit() {
    let mut fixture = Fixture::new();
    fixture.receive_head(1, &GET, false).unwrap();
    fixture.send_head(1, true);
    let is_reset = |_: &usize| {
        fixture.receive_data(1, FULL_FRAME, false).unwrap();
        fixture.take_frames(kind::RST_STREAM) == [(1, ErrorCode::NoError as u32)]
    };
    let expected = LIMITS.discarded_bytes_max.div_ceil(FULL_FRAME.len());
    assert_eq!((0..100).find(is_reset), Some(expected));
    assert_eq!(fixture.take_calls().len(), 1);
}

#[test]
fn a_response_stops_at_each_window_and_is_resumed() {
    let (mut fixture, body) = (Fixture::new(), [0; 100_000]);
    let set_stream_window = |fixture: &mut Fixture, bytes_max| {
        let settings = [(setting::INITIAL_WINDOW_SIZE, bytes_max)];
        fixture.receive(|bytes| frame::encode_settings(&settings, bytes)).unwrap();
    };
    let send_body = |Fixture { server, output, .. }: &mut Fixture| {
        (0..10).map(|_| server.send_data(1, &body, true, output)).sum::<usize>()
    };
    set_stream_window(&mut fixture, 10);
    fixture.receive_head(1, &GET, true).unwrap();
    fixture.send_head(1, false);
    assert_eq!(send_body(&mut fixture), 10);
    set_stream_window(&mut fixture, 0);
    fixture.receive(|bytes| frame::encode_window_update(1, 10, bytes)).unwrap();
    assert_eq!((send_body(&mut fixture), fixture.take_calls().len()), (0, 1));
    set_stream_window(&mut fixture, 1 << 20);
    assert_eq!(fixture.take_calls(), ["resume 1"]);
    assert_eq!(send_body(&mut fixture), INITIAL_WINDOW_BYTES as usize - 10);
    fixture.receive(|bytes| frame::encode_window_update(0, 7, bytes)).unwrap();
    assert_eq!(fixture.take_calls(), ["resume 1"]);
    assert_eq!(send_body(&mut fixture), 7);
    let result = fixture.receive(|bytes| frame::encode_window_update(1, WINDOW_BYTES_MAX, bytes));
    assert_eq!(result, Err(ErrorCode::FlowControl));
}

#[test]
fn a_shutdown_ignores_new_streams_and_waits_for_the_open_one() {
    let mut fixture = Fixture::new();
    fixture.receive_head(1, &GET, true).unwrap();
    fixture.server.begin_shutdown(&mut fixture.output);
    fixture.receive_head(3, &GET, false).unwrap();
    fixture.receive_data(3, b"body", true).unwrap();
    assert_eq!(fixture.take_frames(kind::GOAWAY), [(0, 1)]);
    assert_eq!((fixture.take_calls().len(), fixture.server.is_finished()), (1, false));
    fixture.send_head(1, true);
    assert!(fixture.server.is_finished());
}

#[test]
fn a_frame_for_an_idle_stream_ends_the_connection() {
    assert_eq!(Fixture::new().receive_data(1, b"", true), Err(ErrorCode::Protocol));
    assert_eq!(Fixture::new().receive_head(2, &GET, true), Err(ErrorCode::Protocol));
}

proptest! {
    #[test]
    fn no_sequence_of_frames_loses_a_part_of_the_connection_window(
        steps in prop::collection::vec((0..7_u8, 0..6_u32, any::<bool>(), 1..PAYLOAD_BYTES_MAX), 0..60),
    ) {
        let mut fixture = Fixture::new();
        for (action, index, flag, length) in steps {
            let stream = (fixture.server.state.last_stream + 2).saturating_sub(2 * index) | 1;
            let is_open = fixture.server.get_exchange(stream).is_some();
            let result = match action {
                0 | 1 => fixture.receive_head(stream, &GET, flag && action == 0),
                _ if stream > fixture.server.state.last_stream => Ok(()),
                2 | 3 => fixture.receive_data(stream, &FULL_FRAME[..length], flag && action == 2),
                4 => fixture.receive(|bytes| frame::encode_reset(stream, ErrorCode::Cancel, bytes)),
                _ => {
                    is_open.then(|| fixture.send_head(stream, flag));
                    Ok(())
                }
            };
            if let Err(code) = result {
                prop_assert_eq!(code, ErrorCode::FlowControl);
                break;
            }
            let State { streams, receive_window: window, .. } = &fixture.server.state;
            let held_bytes: u32 = streams.iter().map(|(_, it)| it.unreleased_bytes).sum();
            let total_bytes = held_bytes + window.available_bytes + window.released_bytes;
            prop_assert_eq!(total_bytes, LIMITS.connection_window_bytes);
            prop_assert!(streams.len() <= LIMITS.stream_count_max as usize);
        }
    }
}
