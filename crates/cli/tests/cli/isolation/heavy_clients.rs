//! Clients that use a node heavily or badly, and a well-behaved one beside them.

#![allow(dead_code, reason = "the test and the example each use a subset")]

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bursa_client::create_transfer_id;
use bursa_protocol::wire::{self, RequestFrame};
use bursa_protocol::{HistoryQuery, LedgerOperation, Operation, Request};

/// Shard 0 gets the long history and the heavy clients. Shard 1 has accounts 1 and 3.
pub const INIT_FLAGS: &str = "--shards 2 --accounts 4 --initial-balance 1000000000";

const IO_TIMEOUT: Duration = Duration::from_secs(60);
const BODY_BYTES_MAX: usize = 4 << 20;
pub const FULL_PAGE_PATH: &str = "/v1/shards/0/events?limit=65536";

/// The client port of a node without TLS.
#[derive(Clone)]
pub struct Target {
    pub address: String,
    pub token: String,
}

pub struct HttpConnection {
    target: Target,
    reader: BufReader<TcpStream>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Case {
    /// 400 connections request a full page of events and never read it.
    UnreadPages,
    /// 100 binary connections request 16 full pages each and never read them.
    UnreadBinaryPages,
    /// 400 uploads declare 4 MiB and send nothing.
    EmptyUploads,
    /// 300 uploads stop one byte short of 4 MiB.
    StalledUploads,
    /// 300 binary frames stop one byte short of 4 MiB.
    StalledFrames,
    /// 1,100 connections send nothing.
    IdleConnections,
    /// 1,100 binary connections send no request.
    IdleSessions,
    /// 64 connections read full pages of events in a loop.
    FeedReaders,
    /// 64 connections read full pages of a statement in a loop.
    StatementReaders,
    /// 64 binary connections read full pages of events in a loop.
    BinaryReaders,
    /// 24 binary connections send lists of 4 million empty strings in a loop.
    OversizedLists,
}

/// The connections of one case. Dropping it closes them.
#[derive(Default)]
pub struct HeavyLoad {
    sockets: Vec<TcpStream>,
    threads: Vec<JoinHandle<()>>,
    is_stopped: Arc<AtomicBool>,
    /// The responses that the loops have received.
    pub response_count: Arc<AtomicU64>,
}

impl Target {
    pub fn connect(&self) -> io::Result<HttpConnection> {
        let stream = TcpStream::connect(&self.address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(IO_TIMEOUT))?;
        stream.set_write_timeout(Some(IO_TIMEOUT))?;
        Ok(HttpConnection {
            target: self.clone(),
            reader: BufReader::with_capacity(64 << 10, stream),
        })
    }

    pub fn connect_binary(&self) -> io::Result<HttpConnection> {
        let mut connection = self.connect()?;
        let headers = format!("Connection: upgrade\r\nUpgrade: {}\r\n", wire::UPGRADE_PROTOCOL);
        connection.send_head("GET", wire::UPGRADE_PATH, &headers)?;
        assert_eq!(connection.read_head()?.0, 101);
        Ok(connection)
    }

    /// Gives shard 0 more than a full page of events, all of which are on account 0's statement.
    pub fn write_history(&self) -> io::Result<()> {
        let mut connection = self.connect()?;
        (0..5).try_for_each(|_| connection.send_transfers(0, 2, 14_000))
    }
}

impl HttpConnection {
    pub fn into_socket(self) -> TcpStream {
        self.reader.into_inner()
    }

    /// Panics unless every transfer is credited.
    pub fn send_transfers(&mut self, from: u64, to: u64, count: usize) -> io::Result<()> {
        let format_transfer = |_| {
            format!(r#"{{"id":"{}","from":{from},"to":{to},"amount":1}}"#, create_transfer_id())
        };
        let body = format!(
            r#"{{"transfers":[{}]}}"#,
            Vec::from_iter((0..count).map(format_transfer)).join(",")
        );
        let response = self.fetch_text("POST", "/v1/transfers?wait=credited", &body)?;
        assert_eq!(response.matches("\"credited\"").count(), count, "{response:.300}");
        Ok(())
    }

    /// Any status but 200 is an error.
    pub fn fetch_text(&mut self, method: &str, path: &str, body: &str) -> io::Result<String> {
        let mut text = Vec::new();
        let status = self.exchange(method, path, body, &mut text)?;
        let text = String::from_utf8(text).map_err(io::Error::other)?;
        if status == 200 { Ok(text) } else { Err(io::Error::other(format!("{status}: {text}"))) }
    }

    fn exchange(
        &mut self,
        method: &str,
        path: &str,
        body: &str,
        output: &mut impl Write,
    ) -> io::Result<u16> {
        self.send_head(method, path, &format!("Content-Length: {}\r\n", body.len()))?;
        self.reader.get_mut().write_all(body.as_bytes())?;
        let (status, length) = self.read_head()?;
        io::copy(&mut self.reader.by_ref().take(length), output)?;
        Ok(status)
    }

    fn send_head(&mut self, method: &str, path: &str, headers: &str) -> io::Result<()> {
        let token = &self.target.token;
        let head = format!(
            "{method} {path} HTTP/1.1\r\nHost: bursa\r\nAuthorization: Bearer {token}\r\n{headers}\r\n"
        );
        self.reader.get_mut().write_all(head.as_bytes())
    }

    /// Returns the status and the length of the body.
    fn read_head(&mut self) -> io::Result<(u16, u64)> {
        let lines = self.reader.by_ref().lines();
        let lines: Vec<_> = lines
            .take_while(|line| !line.as_ref().is_ok_and(String::is_empty))
            .collect::<Result<_, _>>()?;
        let status = lines.first().and_then(|line| line.split(' ').nth(1)?.parse().ok());
        let length =
            lines.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        Ok((status.ok_or(io::ErrorKind::UnexpectedEof)?, length.unwrap_or(0)))
    }

    /// Sends `frame`, and discards one response.
    fn exchange_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.reader.get_mut().write_all(frame)?;
        loop {
            let mut length = [0; 4];
            self.reader.read_exact(&mut length)?;
            let mut payload = vec![0; u32::from_le_bytes(length) as usize];
            self.reader.read_exact(&mut payload)?;
            if wire::decode_fragment(&payload).is_none_or(|(_, is_last)| is_last) {
                return Ok(());
            }
        }
    }
}

impl HeavyLoad {
    pub fn start(case: Case, target: &Target) -> io::Result<Self> {
        let page_frame = encode_operation(Operation::History(HistoryQuery::GetEvents {
            first_index: 0,
            limit: 65_536,
        }));
        let declared_length = format!("Content-Length: {BODY_BYTES_MAX}\r\n");
        let send_upload_head = |connection: &mut HttpConnection| {
            connection.send_head("POST", "/v1/transfers", &declared_length)
        };
        let read_path = |path: &'static str| {
            move |connection: &mut HttpConnection| {
                connection.exchange("GET", path, "", &mut io::sink()).map(drop)
            }
        };
        let (connect, connect_binary) = (|| target.connect(), || target.connect_binary());
        let mut load = Self::default();
        match case {
            Case::UnreadPages => {
                load.open_sockets(400, connect, |it| it.send_head("GET", FULL_PAGE_PATH, ""))?
            }
            Case::UnreadBinaryPages => load.open_sockets(100, connect_binary, |it| {
                it.reader.get_mut().write_all(&page_frame.repeat(16))
            })?,
            Case::EmptyUploads => load.open_sockets(400, connect, send_upload_head)?,
            Case::StalledUploads => {
                load.open_sockets(300, connect, send_upload_head)?;
                load.send_partial_messages(&[])?;
            }
            Case::StalledFrames => {
                load.open_sockets(300, connect_binary, |_| Ok(()))?;
                load.send_partial_messages(&(BODY_BYTES_MAX as u32).to_le_bytes())?;
            }
            Case::IdleConnections => load.open_sockets(1100, connect, |_| Ok(()))?,
            Case::IdleSessions => load.open_sockets(1100, connect_binary, |_| Ok(()))?,
            Case::FeedReaders => load.start_loops(64, connect, read_path(FULL_PAGE_PATH))?,
            Case::StatementReaders => {
                load.start_loops(64, connect, read_path("/v1/accounts/0/statement?limit=65536"))?
            }
            Case::BinaryReaders => {
                load.start_loops(64, connect_binary, move |it| it.exchange_frame(&page_frame))?
            }
            Case::OversizedLists => {
                let external_ids = vec![String::new(); 4_000_000];
                let frame = encode_operation(Operation::Ledger(LedgerOperation::FindAccounts {
                    external_ids,
                }));
                load.start_loops(24, connect_binary, move |it| it.exchange_frame(&frame))?;
            }
        }
        Ok(load)
    }

    /// Returns how many of the connections have been answered or closed by the node.
    pub fn count_served_sockets(&self) -> usize {
        let is_served = |socket: &&TcpStream| {
            let flags = rustix::net::RecvFlags::PEEK | rustix::net::RecvFlags::DONTWAIT;
            rustix::net::recv(socket, &mut [0; 1], flags) != Err(rustix::io::Errno::AGAIN)
        };
        self.sockets.iter().filter(is_served).count()
    }

    fn open_sockets(
        &mut self,
        count: usize,
        connect: impl Fn() -> io::Result<HttpConnection>,
        send: impl Fn(&mut HttpConnection) -> io::Result<()>,
    ) -> io::Result<()> {
        for _ in 0..count {
            let mut connection = connect()?;
            send(&mut connection)?;
            self.sockets.push(connection.into_socket());
        }
        Ok(())
    }

    /// Sends `prefix` and one byte less than the largest message on each socket, in the background.
    fn send_partial_messages(&mut self, prefix: &[u8]) -> io::Result<()> {
        let message = Arc::new([prefix, &vec![b' '; BODY_BYTES_MAX - 1]].concat());
        for socket in &self.sockets {
            let (mut socket, message) = (socket.try_clone()?, Arc::clone(&message));
            let response_count = Arc::clone(&self.response_count);
            self.threads.push(thread::spawn(move || {
                // The node may close the connection first.
                let _ = socket.write_all(&message);
                response_count.fetch_add(1, Ordering::Relaxed);
            }));
        }
        Ok(())
    }

    fn start_loops(
        &mut self,
        count: usize,
        connect: impl Fn() -> io::Result<HttpConnection>,
        exchange: impl Fn(&mut HttpConnection) -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<()> {
        let exchange = Arc::new(exchange);
        for _ in 0..count {
            let mut connection = connect()?;
            self.sockets.push(connection.reader.get_ref().try_clone()?);
            let (is_stopped, exchange) = (Arc::clone(&self.is_stopped), Arc::clone(&exchange));
            let response_count = Arc::clone(&self.response_count);
            self.threads.push(thread::spawn(move || {
                while !is_stopped.load(Ordering::Relaxed) && exchange(&mut connection).is_ok() {
                    response_count.fetch_add(1, Ordering::Relaxed);
                }
            }));
        }
        Ok(())
    }
}

impl Drop for HeavyLoad {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        // This fails only for a socket that the node has closed.
        self.sockets.iter().for_each(|socket| drop(socket.shutdown(std::net::Shutdown::Both)));
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
    }
}

fn encode_operation(operation: Operation) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::encode_frame(
        &RequestFrame::without_timeout(1, Request::Shard { shard: 0, operation }),
        &mut frame,
    );
    frame
}
