//! A hyper server with TLS and no ledger. Its answers have the form and the size of a node's.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, LazyLock};

use anyhow::Context;
use bursa_bench::get_core_count;
use bursa_client::{ClientConfig, create_crypto_provider, create_transfer_id};
use bursa_server::measure_process;
use bursa_workload::STATEMENT_LINE_COUNT;
use bytes::Bytes;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::{HeaderValue, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::pki_types::PrivateKeyDer;
use serde::Deserialize;
use tempfile::NamedTempFile;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

const BALANCE_FIELDS: &str = r#""balance":"99999998766","held":"0","available":"99999998766","frozen":false,"freeze_version":0,"status":"open","external_id":null,"height":170"#;
const RESULT_FIELDS: &str = r#""status":"credited","fee":"0","sequence":1234,"replayed":false"#;

static STATEMENT_FIELDS: LazyLock<String> = LazyLock::new(|| {
    let format_line = |_| {
        format!(
            r#"{{"kind":"debit","height":170,"unix_ms":1799545414231,"id":"{}","from":1234567,"to":2345678,"amount":"1234","fee":"0","balance":"99999998766"}}"#,
            create_transfer_id()
        )
    };
    let lines: Vec<_> = (0..STATEMENT_LINE_COUNT).map(format_line).collect();
    format!(
        r#""opening_balance":"100000000000","closing_balance":"99999998766","lines":[{}],"next_cursor":"desc_1_174876e32e_5c27cf4c_9cd8f3bf""#,
        lines.join(",")
    )
});

/// A child process that runs [`serve`], so that its CPU time is its own.
pub struct BareServer {
    pub config: ClientConfig,
    child: Child,
    _ca_file: NamedTempFile,
}

#[derive(Deserialize)]
struct TransferList<'a> {
    #[serde(borrow)]
    transfers: Vec<TransferId<'a>>,
}

#[derive(Deserialize)]
struct TransferId<'a> {
    id: &'a str,
}

impl BareServer {
    pub fn start(node_count: usize) -> anyhow::Result<Self> {
        let ca_file = NamedTempFile::new()?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--serve").arg(ca_file.path()).arg(format!("--nodes={node_count}"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let lines = BufReader::new(child.stdout.take().context("stdout is not piped")?).lines();
        let config = ClientConfig {
            endpoints: lines.take(node_count).collect::<Result<_, _>>()?,
            // As long as a node's token.
            token: "x".repeat(49),
            ca_file: Some(ca_file.path().into()),
            removed_nodes: Vec::new(),
        };
        anyhow::ensure!(config.endpoints.len() == node_count, "the bare server has exited");
        Ok(Self { config, child, _ca_file: ca_file })
    }

    pub fn get_cpu_ms(&self) -> u64 {
        measure_process(self.child.id()).unwrap_or_default().cpu_ms
    }
}

impl Drop for BareServer {
    fn drop(&mut self) {
        // `wait` closes the child's standard input.
        let _ = self.child.wait();
    }
}

/// Prints one URL per node, and serves until standard input ends. Each node has a runtime with its
/// share of the cores.
pub fn serve(ca_file: &Path, node_count: usize) -> anyhow::Result<()> {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()])?;
    std::fs::write(ca_file, certified.cert.pem())?;
    let key = PrivateKeyDer::Pkcs8(certified.signing_key.serialize_der().into());
    let mut tls = rustls::ServerConfig::builder_with_provider(create_crypto_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certified.cert.der().clone()], key)?;
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let (tls, mut runtimes) = (TlsAcceptor::from(Arc::new(tls)), Vec::new());
    for _ in 0..node_count {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads((get_core_count() / node_count).max(1)).enable_all();
        let runtime = builder.build()?;
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        println!("https://{}", listener.local_addr()?);
        let tls = tls.clone();
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve_socket(socket, tls.clone()));
            }
        });
        runtimes.push(runtime);
    }
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    Ok(())
}

async fn serve_socket(socket: TcpStream, tls: TlsAcceptor) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    let socket = tls.accept(socket).await?;
    let is_http2 = socket.get_ref().1.alpn_protocol() == Some(b"h2");
    let (socket, service) = (TokioIo::new(socket), service_fn(answer_request));
    if is_http2 {
        Ok(http2::Builder::new(TokioExecutor::new()).serve_connection(socket, service).await?)
    } else {
        Ok(http1::Builder::new().serve_connection(socket, service).await?)
    }
}

async fn answer_request(request: Request<Incoming>) -> anyhow::Result<Response<Full<Bytes>>> {
    let (head, body) = request.into_parts();
    let body = match head
        .uri
        .path()
        .strip_prefix("/v1/accounts/")
        .map(|it| it.split_once('/').ok_or(it))
    {
        Some(Err(account)) => [r#"{"id":"#, account, ",", BALANCE_FIELDS, "}"].concat(),
        Some(Ok((account, "statement"))) => {
            [r#"{"account":"#, account, ",", &STATEMENT_FIELDS, "}"].concat()
        }
        Some(Ok((_, route))) => format_result(route.trim_start_matches("transfers/")),
        None if head.method == http::Method::POST => {
            let body = body.collect().await?.to_bytes();
            let TransferList { transfers } = serde_json::from_slice(&body)?;
            let results: Vec<_> = transfers.iter().map(|it| format_result(it.id)).collect();
            [r#"{"results":["#, &results.join(","), "]}"].concat()
        }
        None => String::new(),
    };
    let mut response = Response::new(Full::new(body.into()));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(response)
}

fn format_result(id: &str) -> String {
    [r#"{"id":""#, id, r#"","#, RESULT_FIELDS, "}"].concat()
}
