//! A bad configuration or endpoint gets an error that names the cause.

use bursa_client::{Client, ClientConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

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
        ("endpoints = []\ntoken = 'secret'\ncafile = 'x'", "unknown field `cafile`"),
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
