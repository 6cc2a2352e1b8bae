//! One nonblocking connection of the load.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use bursa_workload::HttpVersion;
use mio::net::TcpStream;
use rustix::net::sockopt::set_tcp_user_timeout;
use rustls::ClientConnection;

use super::endpoint::Endpoint;
use super::exchange::{HttpRequest, OnEnd, Ticket};
use super::{http1, http2};

const READ_BUFFER_BYTES: usize = 64 << 10;

/// The kernel closes a connection whose output stays unacknowledged for this long. After a network
/// outage, its next retransmission could otherwise be as far away as the outage was long.
const ACKNOWLEDGEMENT_TIMEOUT_MS: u32 = 3000;

pub struct Connection {
    pub socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
    session: Session,
    /// The start of a response or frame.
    partial_input: Vec<u8>,
    /// What the socket has not taken yet. With TLS, that is in `tls` instead.
    unsent_output: Vec<u8>,
}

enum Session {
    Connecting,
    Http1(http1::Session),
    Http2(Box<http2::Session>),
}

/// A thread's connections share these, so that they stay in the cache.
pub struct Buffers {
    input: Box<[u8]>,
    /// Empty between calls, unless one has failed.
    output: Vec<u8>,
}

impl Default for Buffers {
    fn default() -> Self {
        Self { input: vec![0; READ_BUFFER_BYTES].into(), output: Vec::new() }
    }
}

impl Buffers {
    pub fn discard_output(&mut self) {
        self.output.clear();
    }
}

impl Connection {
    pub fn open(endpoint: &Endpoint, address: SocketAddr) -> anyhow::Result<Self> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        set_tcp_user_timeout(&socket, ACKNOWLEDGEMENT_TIMEOUT_MS)?;
        let mut tls = None;
        if let Some((config, name)) = &endpoint.tls {
            let client = ClientConnection::new(Arc::clone(config), name.clone())?;
            // The limit of open requests bounds it.
            tls.insert(Box::new(client)).set_buffer_limit(None);
        }
        let (partial_input, unsent_output) = Default::default();
        Ok(Self { socket, tls, session: Session::Connecting, partial_input, unsent_output })
    }

    pub fn has_capacity(&self) -> bool {
        match &self.session {
            Session::Connecting => false,
            Session::Http1(session) => session.has_capacity(),
            Session::Http2(session) => session.has_capacity(),
        }
    }

    /// Whether it has no open request, and can take no further one.
    pub fn is_finished(&self) -> bool {
        match &self.session {
            Session::Connecting => false,
            Session::Http1(session) => session.is_finished(),
            Session::Http2(session) => session.is_finished(),
        }
    }

    /// It must have capacity. With HTTP/2, the request leaves with [`Self::flush_requests`].
    pub fn send_request(
        &mut self,
        endpoint: &Endpoint,
        request: &HttpRequest,
        ticket: Ticket,
        Buffers { output, .. }: &mut Buffers,
        on_end: &mut impl OnEnd,
    ) -> anyhow::Result<()> {
        match &mut self.session {
            Session::Connecting => unreachable!("the connection has no capacity"),
            Session::Http1(it) => it.send_request(&endpoint.http1_head, request, ticket, output),
            Session::Http2(it) => it.queue_request(&endpoint.http2_head, request, ticket, on_end),
        }
        if output.is_empty() { Ok(()) } else { Ok(self.write_output(output)?) }
    }

    /// Sends the queued requests in one write.
    pub fn flush_requests(&mut self, Buffers { output, .. }: &mut Buffers) -> anyhow::Result<()> {
        let Session::Http2(session) = &mut self.session else { return Ok(()) };
        session.poll_driver(output)?;
        Ok(self.write_output(output)?)
    }

    /// Ends the requests whose deadlines are not after `now`.
    pub fn expire_requests(
        &mut self,
        now: Duration,
        Buffers { output, .. }: &mut Buffers,
        on_end: &mut impl OnEnd,
    ) -> anyhow::Result<()> {
        match &mut self.session {
            Session::Connecting => {}
            Session::Http1(session) => session.expire_requests(now, on_end),
            Session::Http2(session) => session.expire_requests(now, output, on_end)?,
        }
        if output.is_empty() { Ok(()) } else { Ok(self.write_output(output)?) }
    }

    /// After an error, the connection must be closed.
    pub fn handle_event(
        &mut self,
        event: &mio::event::Event,
        endpoint: &Endpoint,
        Buffers { input, output }: &mut Buffers,
        on_end: &mut impl OnEnd,
    ) -> anyhow::Result<()> {
        let is_closed = event.is_read_closed() || event.is_error();
        let mut has_input = event.is_readable() || is_closed;
        while has_input {
            let length = match self.socket.read(input) {
                Ok(0) => bail!("the node has closed the connection"),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
            self.receive_bytes(&input[..length], output, on_end)?;
            // A short read has emptied the socket, and later bytes cause another event.
            has_input = length == input.len() || is_closed;
        }
        if matches!(self.session, Session::Connecting)
            && !self.tls.as_ref().is_some_and(|tls| tls.is_handshaking())
        {
            self.start_session(endpoint, output)?;
            // An HTTP/2 server may send its settings together with the end of the handshake.
            let early_input = std::mem::take(&mut self.partial_input);
            (self.session.receive_bytes(&early_input, &mut self.partial_input, output, on_end))?;
        }
        Ok(self.write_output(output)?)
    }

    fn start_session(&mut self, endpoint: &Endpoint, output: &mut Vec<u8>) -> anyhow::Result<()> {
        let may_be_http2 = self.tls.as_ref().is_none_or(|tls| tls.alpn_protocol() == Some(b"h2"));
        self.session = match endpoint.version {
            HttpVersion::Http1 => Session::Http1(http1::Session::default()),
            HttpVersion::Http2 if may_be_http2 => {
                Session::Http2(Box::new(http2::Session::start(output)?))
            }
            HttpVersion::Http2 => bail!("it does not negotiate HTTP/2; pass --http-version 1.1"),
        };
        Ok(())
    }

    fn receive_bytes(
        &mut self,
        mut bytes: &[u8],
        output: &mut Vec<u8>,
        on_end: &mut impl OnEnd,
    ) -> anyhow::Result<()> {
        let Self { tls, session, partial_input, .. } = self;
        let mut receive_plaintext =
            |bytes: &[u8]| session.receive_bytes(bytes, partial_input, output, on_end);
        let Some(tls) = tls else { return receive_plaintext(bytes) };
        while !bytes.is_empty() && tls.read_tls(&mut bytes)? > 0 {
            let mut length = tls.process_new_packets()?.plaintext_bytes_to_read();
            let mut reader = tls.reader();
            while length > 0 {
                let plaintext = reader.fill_buf()?;
                let plaintext_length = plaintext.len();
                receive_plaintext(plaintext)?;
                reader.consume(plaintext_length);
                length -= plaintext_length;
            }
        }
        Ok(())
    }

    /// Empties `output`. What the socket does not take now is sent after its next event.
    fn write_output(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        let result = self.write_bytes(output);
        output.clear();
        result.or_else(
            |error| if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) },
        )
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            self.unsent_output.extend_from_slice(bytes);
            while !self.unsent_output.is_empty() {
                let length = self.socket.write(&self.unsent_output)?;
                self.unsent_output.drain(..length);
            }
            return Ok(());
        };
        tls.writer().write_all(bytes)?;
        while tls.wants_write() {
            tls.write_tls(&mut SocketWriter(&self.socket))?;
        }
        Ok(())
    }
}

impl Session {
    /// Keeps in `partial_input` what it cannot process yet.
    fn receive_bytes(
        &mut self,
        bytes: &[u8],
        partial_input: &mut Vec<u8>,
        output: &mut Vec<u8>,
        on_end: &mut impl OnEnd,
    ) -> anyhow::Result<()> {
        let mut joined = std::mem::take(partial_input);
        let is_continued = !joined.is_empty();
        if is_continued {
            joined.extend_from_slice(bytes);
        }
        let mut rest = if is_continued { &joined[..] } else { bytes };
        match self {
            Self::Connecting => {}
            Self::Http1(session) => session.receive(&mut rest, on_end)?,
            Self::Http2(session) => (session.receive(&mut rest, output, on_end))
                .context("it does not follow HTTP/2; pass --http-version 1.1")?,
        }
        let is_untouched = is_continued && rest.len() == joined.len();
        *partial_input = if is_untouched { joined } else { rest.to_vec() };
        Ok(())
    }
}

/// Sends a single record with `send`, which skips the file system layers that `writev` passes.
struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice<'_>]) -> io::Result<usize> {
        match slices {
            [bytes] => self.0.write(bytes),
            _ => self.0.write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use mio::{Events, Interest, Poll, Token};

    use super::*;

    #[test]
    fn a_connection_fails_if_its_output_is_not_acknowledged() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let endpoints = vec![format!("http://{address}")];
        let config = bursa_client::ClientConfig {
            endpoints,
            token: "token".into(),
            ca_file: None,
            removed_nodes: Default::default(),
        };
        let endpoint = Endpoint::create_all(&config, HttpVersion::Http2).unwrap().remove(0);
        let mut connection = Connection::open(&endpoint, address).unwrap();
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        poll.registry().register(&mut connection.socket, Token(0), Interest::WRITABLE).unwrap();
        // Nothing reads the other end, so its window closes.
        let mut output = vec![0; 32 << 20];
        let error = loop {
            poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
            assert!(!events.is_empty(), "the connection stays open");
            if let Err(error) = connection.write_output(&mut output) {
                break error;
            }
        };
        assert_eq!(error.kind(), ErrorKind::TimedOut);
    }
}
