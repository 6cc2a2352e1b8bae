//! One HTTP connection of the load.
//!
//! HTTP/1.1 is written directly, since a general client costs several times the system calls that a
//! request needs (journal/interactive-benchmark.md).

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{self, Poll, ready};

use anyhow::{Context, bail, ensure};
use bursa_client::{ClientConfig, create_crypto_provider};
use bursa_workload::HttpVersion;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_LENGTH};
use http::uri::{PathAndQuery, Scheme};
use http::{HeaderValue, Method, StatusCode, Uri};
use httparse::Status;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// Holds a TLS record.
const READ_BUFFER_BYTES: usize = 16 << 10;
/// The method, the content length and the empty line.
const HEAD_OVERHEAD_BYTES: usize = 48;
const HEADER_COUNT_MAX: usize = 32;

/// Of one HTTP/2 connection, unless the server allows fewer.
const STREAM_COUNT_MAX: usize = 256;
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

/// How to reach one node. Each thread has its own, so that no reference count is shared.
pub struct Endpoint {
    uri: Uri,
    authorization: HeaderValue,
    /// What follows the path in an HTTP/1.1 request, without the empty line.
    head_end: String,
    version: HttpVersion,
    tls: Option<TlsConnector>,
}

pub enum Connection {
    /// Absent after an error, and during an exchange, so that a cancelled one closes the socket.
    Http1(Option<Box<dyn Socket>>),
    Http2(Rc<Http2Connection>),
}

pub struct Http2Connection {
    sender: h2::client::SendRequest<Bytes>,
    pub is_closed: Cell<bool>,
    pub stream_count: Cell<usize>,
    pub stream_count_max: usize,
}

/// A request with a body is a POST.
pub struct HttpRequest {
    pub path: String,
    pub body: Option<Bytes>,
}

pub struct HttpResponse {
    pub status: StatusCode,
    pub body: Bytes,
}

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

impl Endpoint {
    /// Returns one endpoint per node, with the token of `config`.
    pub fn create_all(config: &ClientConfig, version: HttpVersion) -> anyhow::Result<Vec<Self>> {
        let tls = create_tls_connector(config, version)?;
        let create_endpoint = |url: &String| {
            let uri: Uri = url.parse()?;
            let authority = uri.authority().with_context(|| format!("{url} has no host"))?;
            let authorization = format!("Bearer {}", config.token);
            Ok(Self {
                head_end: format!(
                    " HTTP/1.1\r\nhost: {authority}\r\nauthorization: {authorization}\r\n"
                ),
                authorization: authorization.try_into()?,
                version,
                tls: (uri.scheme() == Some(&Scheme::HTTPS)).then(|| tls.clone()),
                uri,
            })
        };
        config.endpoints.iter().map(create_endpoint).collect()
    }

    pub async fn connect(&self) -> anyhow::Result<Connection> {
        let (socket, may_be_http2) =
            self.open_socket().await.with_context(|| format!("cannot connect to {}", self.uri))?;
        if self.version == HttpVersion::Http1 {
            return Ok(Connection::Http1(Some(socket)));
        }
        let describe =
            || format!("{} does not negotiate HTTP/2; pass --http-version 1.1", self.uri);
        ensure!(may_be_http2, describe());
        Ok(Connection::Http2(Rc::new(self.start_http2(socket).await.with_context(describe)?)))
    }

    /// Also returns false if TLS has selected another protocol than HTTP/2.
    async fn open_socket(&self) -> anyhow::Result<(Box<dyn Socket>, bool)> {
        let host = self.uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = self.uri.port_u16().unwrap_or(if self.tls.is_some() { 443 } else { 80 });
        let socket = TcpStream::connect((host, port)).await?;
        socket.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return Ok((Box::new(socket), true)) };
        let socket = tls.connect(ServerName::try_from(host.to_owned())?, socket).await?;
        let is_http2 = socket.get_ref().1.alpn_protocol() == Some(b"h2");
        Ok((Box::new(socket), is_http2))
    }

    async fn start_http2(&self, socket: Box<dyn Socket>) -> anyhow::Result<Http2Connection> {
        let (sender, driver) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .handshake(socket)
            .await?;
        tokio::spawn(driver);
        let (is_closed, stream_count) = Default::default();
        let mut connection =
            Http2Connection { sender, is_closed, stream_count, stream_count_max: 1 };
        // The server's settings precede its first response.
        connection.exchange(self, &HttpRequest { path: "/healthz".into(), body: None }).await?;
        connection.stream_count_max =
            connection.sender.current_max_send_streams().clamp(1, STREAM_COUNT_MAX);
        Ok(connection)
    }
}

impl Connection {
    /// After an error or a cancellation, the request may have been executed.
    pub async fn exchange(
        &mut self,
        endpoint: &Endpoint,
        request: &HttpRequest,
    ) -> anyhow::Result<HttpResponse> {
        let slot = match self {
            Self::Http1(slot) => slot,
            Self::Http2(connection) => return connection.exchange(endpoint, request).await,
        };
        let mut socket = slot.take().context("the connection is closed")?;
        socket.write_all(&encode_request(endpoint, request)?).await?;
        socket.flush().await?;
        let (response, is_reusable) = read_response(&mut socket).await?;
        *slot = is_reusable.then_some(socket);
        Ok(response)
    }
}

impl Http2Connection {
    async fn exchange(
        &self,
        endpoint: &Endpoint,
        request: &HttpRequest,
    ) -> anyhow::Result<HttpResponse> {
        let mut parts = endpoint.uri.clone().into_parts();
        parts.path_and_query = Some(PathAndQuery::try_from(request.path.as_str())?);
        let mut head = http::Request::new(());
        *head.uri_mut() = Uri::from_parts(parts)?;
        head.headers_mut().insert(AUTHORIZATION, endpoint.authorization.clone());
        if let Some(body) = &request.body {
            *head.method_mut() = Method::POST;
            head.headers_mut().insert(CONTENT_LENGTH, body.len().into());
        }
        // Any other failure of the connection makes the next request fail here.
        let (response, mut stream) = self
            .sender
            .clone()
            .send_request(head, request.body.is_none())
            .inspect_err(|_| self.is_closed.set(true))?;
        if let Some(body) = &request.body {
            stream.send_data(body.clone(), true)?;
        }
        let (head, mut stream) = response.await?.into_parts();
        let mut body = Vec::new();
        while let Some(chunk) = stream.data().await.transpose()? {
            stream.flow_control().release_capacity(chunk.len())?;
            if body.is_empty() && stream.is_end_stream() {
                return Ok(HttpResponse { status: head.status, body: chunk });
            }
            body.extend_from_slice(&chunk);
        }
        Ok(HttpResponse { status: head.status, body: body.into() })
    }
}

fn create_tls_connector(
    config: &ClientConfig,
    version: HttpVersion,
) -> anyhow::Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    if let Some(path) = &config.ca_file {
        for certificate in CertificateDer::pem_file_iter(path)? {
            roots.add(certificate?)?;
        }
    }
    let mut tls = rustls::ClientConfig::builder_with_provider(create_crypto_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    if version == HttpVersion::Http2 {
        tls.alpn_protocols.push(b"h2".into());
    }
    tls.alpn_protocols.push(b"http/1.1".into());
    Ok(Arc::new(tls).into())
}

fn encode_request(endpoint: &Endpoint, request: &HttpRequest) -> io::Result<Vec<u8>> {
    let body = request.body.as_deref().unwrap_or_default();
    let mut buffer = Vec::with_capacity(
        request.path.len() + endpoint.head_end.len() + HEAD_OVERHEAD_BYTES + body.len(),
    );
    let method = if request.body.is_some() { "POST " } else { "GET " };
    for text in [method, &request.path, &endpoint.head_end] {
        buffer.extend_from_slice(text.as_bytes());
    }
    if request.body.is_some() {
        write!(buffer, "content-length: {}\r\n", body.len())?;
    }
    buffer.extend_from_slice(b"\r\n");
    buffer.extend_from_slice(body);
    Ok(buffer)
}

struct ResponseHead {
    length: usize,
    status: StatusCode,
    /// Absent for a chunked body.
    content_length: Option<usize>,
    is_reusable: bool,
}

/// Also returns whether the server keeps the connection open.
async fn read_response(
    socket: &mut (impl AsyncRead + Unpin),
) -> anyhow::Result<(HttpResponse, bool)> {
    let mut buffer = Vec::new();
    let mut read_more =
        async |buffer: &mut Vec<u8>| poll_fn(|context| poll_append(socket, buffer, context)).await;
    let ResponseHead { length: mut offset, status, content_length, is_reusable } = loop {
        read_more(&mut buffer).await?;
        if let Some(head) = parse_head(&buffer)? {
            break head;
        }
    };
    if let Some(length) = content_length {
        while buffer.len() - offset < length {
            read_more(&mut buffer).await?;
        }
        let body = Bytes::from(buffer).slice(offset..offset + length);
        return Ok((HttpResponse { status, body }, is_reusable));
    }
    let mut body = Vec::new();
    loop {
        match httparse::parse_chunk_size(&buffer[offset..]) {
            Ok(Status::Complete((start, length)))
                if (buffer.len() - offset - start) as u64 >= length.saturating_add(2) =>
            {
                if length == 0 {
                    return Ok((HttpResponse { status, body: body.into() }, is_reusable));
                }
                body.extend_from_slice(&buffer[offset + start..][..length as usize]);
                offset += start + length as usize + 2;
            }
            Ok(_) => read_more(&mut buffer).await?,
            Err(_) => bail!("the response has an invalid chunk size"),
        }
    }
}

/// Reads through the stack, so that a request that waits holds no buffer which would leave the cache.
fn poll_append(
    socket: &mut (impl AsyncRead + Unpin),
    buffer: &mut Vec<u8>,
    context: &mut task::Context<'_>,
) -> Poll<io::Result<()>> {
    let mut storage = [MaybeUninit::uninit(); READ_BUFFER_BYTES];
    let mut received = ReadBuf::uninit(&mut storage);
    ready!(Pin::new(socket).poll_read(context, &mut received))?;
    buffer.extend_from_slice(received.filled());
    Poll::Ready(match received.filled() {
        [] => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    })
}

/// Absent if the head is incomplete.
fn parse_head(buffer: &[u8]) -> anyhow::Result<Option<ResponseHead>> {
    let mut headers = [httparse::EMPTY_HEADER; HEADER_COUNT_MAX];
    let mut response = httparse::Response::new(&mut headers);
    let Status::Complete(length) = response.parse(buffer)? else { return Ok(None) };
    let status = StatusCode::from_u16(response.code.unwrap_or_default())?;
    let mut head = ResponseHead { length, status, content_length: None, is_reusable: true };
    for header in &*response.headers {
        if header.name.eq_ignore_ascii_case("content-length") {
            head.content_length = Some(str::from_utf8(header.value)?.parse()?);
        } else if header.name.eq_ignore_ascii_case("connection") {
            head.is_reusable = !header.value.eq_ignore_ascii_case(b"close");
        }
    }
    Ok(Some(head))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn responses_are_read_from_single_bytes_and_never_from_a_truncation() {
        let responses = [
            ("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello", true),
            ("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 5\r\n\r\nhello", false),
            (
                "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n",
                true,
            ),
        ];
        for (text, expects_reuse) in responses {
            let (mut reader, mut writer) = tokio::io::duplex(1);
            tokio::spawn(async move { writer.write_all(text.as_bytes()).await });
            let (response, is_reusable) = read_response(&mut reader).await.unwrap();
            assert_eq!((&response.body[..], is_reusable), (&b"hello"[..], expects_reuse));
            let mut truncated = &text.as_bytes()[..text.len() - 1];
            assert!(read_response(&mut truncated).await.is_err());
        }
    }
}
