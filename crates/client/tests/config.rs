//! The first connection passes failed nodes, and a bad configuration gets an error that names the cause.

use std::sync::Arc;
use std::time::Duration;

use bursa_client::protocol::wire::{self, ResponseFrame};
use bursa_client::protocol::{ClusterMap, LedgerConfig, NodeInfo, NodeState, Response};
use bursa_client::{Client, ClientConfig, create_transfer_id};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

async fn get_connect_error(config_text: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.toml");
    std::fs::write(&path, config_text).unwrap();
    let connection = async { Client::connect(&ClientConfig::load(&path)?).await };
    connection.await.err().expect("the connection must fail").to_string()
}

#[tokio::test]
async fn a_bad_file_is_refused_without_quoting_the_token() {
    let cases = [
        ("endpoints = []\ntoken = secret", "line 2"),
        (
            "endpoints = []\ntoken = 'secret'\ncafile = 'x'",
            "line 3: expected one of `endpoints`, `token`, `ca_file`",
        ),
        ("endpoints = []\ntoken = 'secret'", "endpoints is empty"),
        ("endpoints = []\ntoken = \"secret\\r\\nHeader: 1\"", "printable ASCII"),
        ("endpoints = []\ntoken = 'secret'\nca_file = 'client.toml'", "no PEM certificate"),
        ("endpoints = ['127.0.0.1:0']\ntoken = 'secret'", "must use http:// or https://"),
        ("endpoints = ['https://127.0.0.1:0']\ntoken = 'secret'", "requires ca_file"),
    ];
    for (config_text, cause) in cases {
        let message = get_connect_error(config_text).await;
        assert!(message.contains(cause) && !message.contains("secret"), "{message}");
    }
}

#[tokio::test]
async fn a_refused_upgrade_is_explained() {
    let cases = [
        ("HTTP/1.1 401 Unauthorized\r\n\r\n", "unknown or revoked"),
        ("HTTP/1.1 426 Upgrade Required\r\n\r\n", "HTTP status 426"),
        ("\u{15}\u{3}\u{3}", "check the endpoint's scheme"),
    ];
    for (response, cause) in cases {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let server = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.write_all(response.as_bytes()).await.unwrap();
            stream.read_to_end(&mut Vec::new()).await.unwrap();
        };
        let config_text = format!("endpoints = ['http://{address}']\ntoken = 'secret'");
        let ((), message) = tokio::join!(server, get_connect_error(&config_text));
        assert!(message.contains(cause), "{message}");
    }
}

#[derive(Clone, Copy, Debug)]
enum Backend {
    Silent,
    Closing,
    Unready,
    Healthy,
}

async fn serve_connection(mut stream: TcpStream, backend: Backend) -> std::io::Result<()> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await?);
    }
    match backend {
        Backend::Silent => {}
        Backend::Closing => return Ok(()),
        Backend::Unready => stream.write_all(b"HTTP/1.1 503 Unavailable\r\n\r\n").await?,
        Backend::Healthy => {
            stream.write_all(b"HTTP/1.1 101 Switching Protocols\r\n\r\n").await?;
            stream.read_u8().await?;
            let (host, state) = ("127.0.0.1".into(), NodeState::Active);
            let map = ClusterMap {
                nodes: vec![NodeInfo { host, client_port: 0, peer_port: 0, zone: None, state }],
                placement: vec![vec![0]],
                ..ClusterMap::new(create_transfer_id(), LedgerConfig::new(1, 500))
            };
            let (response, mut bytes) = (Response::ClusterMap(Arc::new(map)), Vec::new());
            wire::encode_frame(&ResponseFrame { tag: 0, response }, &mut bytes);
            stream.write_all(&bytes).await?;
        }
    }
    stream.read_to_end(&mut Vec::new()).await.map(drop)
}

#[tokio::test]
async fn the_first_connection_passes_eight_failed_nodes_behind_one_endpoint() {
    // Silent nodes must be passed within the first round, which is all that a zero timeout allows.
    for (backend, timeout_s) in
        [(Backend::Silent, 0), (Backend::Closing, 60), (Backend::Unready, 60)]
    {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let balancer = tokio::spawn(async move {
            for backend in [backend; 8].into_iter().chain(std::iter::repeat(Backend::Healthy)) {
                tokio::spawn(serve_connection(listener.accept().await.unwrap().0, backend));
            }
        });
        let config = ClientConfig::parse(&format!("endpoints = ['http://{address}']\ntoken = 'a'"));
        let result = Client::connect_within(&config.unwrap(), Duration::from_secs(timeout_s)).await;
        assert_eq!(result.map(|client| client.get_shard_count()), Ok(1), "{backend:?}");
        balancer.abort();
    }
}
