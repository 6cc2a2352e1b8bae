//! Sends one request on many connections. Some read nothing, some read slowly, and all are cancelled in
//! the end.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bursa_protocol::Request;
use bursa_protocol::wire::{self, RequestFrame};
use bytes::Bytes;
use h2::client::Builder;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use super::heavy_clients::Target;
use crate::support::wait_until;

const CONNECTION_COUNT: usize = 48;

/// Each connection repeats a smaller request until it has sent about this much, where the protocol allows.
const CONNECTION_BYTES: usize = 1 << 20;
const REQUEST_COUNT_MAX: usize = 64;

/// The first connections, which get the memory, read slowly, but too fast to be evicted as stalled.
const SLOW_READER_COUNT: usize = 24;

/// A slow reader takes `READ_BYTES` in this time.
const READ_INTERVAL: Duration = Duration::from_millis(10);
const READ_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub struct HttpRequest {
    pub method: String,
    pub path: String,
    pub body: Bytes,
}

/// Dropping it closes the connections.
pub struct Flood {
    runtime: Runtime,
    /// The connections that have sent everything, and those that have had an answer or an error.
    counts: Arc<[AtomicUsize; 2]>,
}

impl Flood {
    pub fn start_binary(target: &Target, request: &Request) -> Self {
        let encode_frame = |tag: usize| {
            let mut frame = Vec::new();
            wire::encode_frame(
                &RequestFrame::without_timeout(tag as u64, request.clone()),
                &mut frame,
            );
            frame
        };
        let tags = 0..count_repeats(encode_frame(0).len());
        let connect = || target.connect_binary().unwrap().into_socket();
        Self::start_sockets(connect, tags.flat_map(encode_frame).collect())
    }

    pub fn start_http1(target: &Target, HttpRequest { method, path, body }: &HttpRequest) -> Self {
        let head = format!(
            "{method} {path} HTTP/1.1\r\nHost: bursa\r\nAuthorization: Bearer {}\r\n\
             Content-Length: {}\r\n\r\n",
            target.token,
            body.len()
        );
        let connect = || target.connect().unwrap().into_socket();
        Self::start_sockets(connect, [head.as_bytes(), body].concat().into())
    }

    /// Half of the connections that do not read reset their streams at once.
    pub fn start_http2(target: &Target, request: &HttpRequest) -> Self {
        let flood = Self::new();
        for index in 0..CONNECTION_COUNT {
            let (target, request, counts) = (target.clone(), request.clone(), flood.counts.clone());
            flood.runtime.spawn(async move {
                let socket = TcpStream::connect(&target.address).await.unwrap();
                let (mut builder, is_reader) = (Builder::new(), index < SLOW_READER_COUNT);
                builder.initial_window_size(if is_reader { READ_BYTES as u32 } else { 0 });
                let (mut sender, driver) = builder.handshake(socket).await.unwrap();
                tokio::spawn(driver);
                let mut streams = Vec::new();
                for _ in 0..count_repeats(request.body.len()) {
                    let head = ureq::http::Request::builder()
                        .method(&*request.method)
                        .uri(format!("http://{}{}", target.address, request.path))
                        .header("authorization", format!("Bearer {}", target.token));
                    let has_body = !request.body.is_empty();
                    let Ok(ready_sender) = sender.ready().await else { break };
                    sender = ready_sender;
                    let Ok((response, mut stream)) =
                        sender.send_request(head.body(()).unwrap(), !has_body)
                    else {
                        break;
                    };
                    // The node may have closed the connection.
                    let _ = has_body.then(|| stream.send_data(request.body.clone(), true));
                    streams.push(Box::pin(response));
                }
                counts[0].fetch_add(1, Ordering::Relaxed);
                if !is_reader && index % 2 == 0 || streams.is_empty() {
                    sleep(READ_INTERVAL).await;
                    streams.clear();
                    return pending().await;
                }
                let (response, _, _other_streams) = futures::future::select_all(streams).await;
                counts[1].fetch_add(1, Ordering::Relaxed);
                let Ok(mut body) = response.map(|response| response.into_body()) else { return };
                while let Some(Ok(chunk)) = body.data().await {
                    sleep(READ_INTERVAL).await;
                    let _ = body.flow_control().release_capacity(chunk.len());
                }
                pending().await
            });
        }
        flood
    }

    /// Returns once the node has received the flood, and has begun to answer it.
    pub fn wait_until_served(&self, name: &str) {
        wait_until(&format!("the node answers the flood of {name}"), || {
            let [sent_count, answered_count] =
                self.counts.each_ref().map(|it| it.load(Ordering::Relaxed));
            sent_count == CONNECTION_COUNT && answered_count > 0
        });
    }

    fn new() -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().unwrap();
        Self { runtime, counts: Arc::default() }
    }

    fn start_sockets(connect: impl Fn() -> std::net::TcpStream, bytes: Bytes) -> Self {
        let flood = Self::new();
        for (index, socket) in
            Vec::from_iter((0..CONNECTION_COUNT).map(|_| connect())).into_iter().enumerate()
        {
            let (bytes, counts) = (bytes.clone(), flood.counts.clone());
            socket.set_nonblocking(true).unwrap();
            flood.runtime.spawn(async move {
                // The node may close the connection at any time.
                let mut socket = TcpStream::from_std(socket).unwrap();
                let _ = socket.write_all(&bytes).await;
                counts[0].fetch_add(1, Ordering::Relaxed);
                let mut buffer = [0; READ_BYTES];
                let _ = socket.peek(&mut buffer).await;
                counts[1].fetch_add(1, Ordering::Relaxed);
                while index < SLOW_READER_COUNT
                    && socket.read(&mut buffer).await.is_ok_and(|length| length > 0)
                {
                    sleep(READ_INTERVAL).await;
                }
                pending::<()>().await
            });
        }
        flood
    }
}

fn count_repeats(request_bytes: usize) -> usize {
    (CONNECTION_BYTES / request_bytes.max(1)).clamp(1, REQUEST_COUNT_MAX)
}
