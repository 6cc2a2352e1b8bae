//! A proxy in front of each node, which can answer reads as the empty ledger did.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use bursa_client::ClientConfig;

use crate::support::TestCluster;

const ACCOUNT_COUNT: u64 = 400;

#[derive(Default)]
pub struct StaleProxy {
    /// By path, from before the first transfer.
    old_bodies: BTreeMap<String, String>,
    /// The bodies of the requests with several transfers, which only the prefill sends.
    prefill_bodies: Mutex<String>,
    /// Of balances, statuses and statements.
    remaining_counts: Mutex<[u32; 3]>,
}

impl StaleProxy {
    /// Writes the client configuration of the proxy to the file `config_name`.
    pub fn start(cluster: &TestCluster, config_name: &str) -> Arc<Self> {
        let config = cluster.nodes.get_client_config();
        let mut proxy = Self::default();
        let (agent, authorization) = (create_agent(), format!("Bearer {}", config.token));
        for account in 0..ACCOUNT_COUNT {
            for suffix in ["", "/statement?order=desc&limit=20"] {
                let path = format!("/v1/accounts/{account}{suffix}");
                let request = agent.get(format!("{}{path}", config.endpoints[0]));
                let response = request.header("authorization", &authorization).call().unwrap();
                assert_eq!(response.status(), 200);
                proxy.old_bodies.insert(path, response.into_body().read_to_string().unwrap());
            }
        }
        let proxy = Arc::new(proxy);
        let start_listener = |upstream: &String| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let endpoint = format!("http://{}", listener.local_addr().unwrap());
            let (proxy, upstream) = (Arc::clone(&proxy), upstream.clone());
            std::thread::spawn(move || {
                for socket in listener.incoming().flatten() {
                    let (proxy, upstream) = (Arc::clone(&proxy), upstream.clone());
                    std::thread::spawn(move || proxy.serve_socket(socket, &upstream));
                }
            });
            endpoint
        };
        let endpoints = config.endpoints.iter().map(start_listener).collect();
        let config = ClientConfig { endpoints, ..config.clone() };
        cluster.directory.write_file(config_name, toml::to_string(&config).unwrap());
        proxy
    }

    /// Makes the next `count` reads of each kind stale.
    pub fn inject_stale_reads(&self, count: u32) {
        *self.remaining_counts.lock().unwrap() = [count; 3];
    }

    fn serve_socket(&self, socket: TcpStream, upstream: &str) -> anyhow::Result<()> {
        let (mut reader, agent) = (BufReader::new(&socket), create_agent());
        loop {
            let lines = reader
                .by_ref()
                .lines()
                .take_while(|line| line.as_ref().is_ok_and(|it| !it.is_empty()));
            let lines: Vec<_> = lines.collect::<io::Result<_>>()?;
            let Some(&[method, path, _]) =
                lines.first().map(|it| Vec::from_iter(it.split(' '))).as_deref()
            else {
                return Ok(());
            };
            let headers: BTreeMap<_, _> =
                lines.iter().filter_map(|it| it.split_once(": ")).collect();
            let mut body = String::new();
            let length = headers.get("content-length").map_or(Ok(0), |length| length.parse())?;
            reader.by_ref().take(length).read_to_string(&mut body)?;
            if body.contains("},{") {
                self.prefill_bodies.lock().unwrap().push_str(&body);
            }
            let (status, body) = match self.take_stale_response(path) {
                Some(response) => response,
                None => {
                    let request = ureq::http::Request::builder()
                        .method(method)
                        .uri(format!("{upstream}{path}"));
                    let request = request
                        .header("authorization", *headers.get("authorization").unwrap_or(&""));
                    let response = agent.run(request.body(body)?)?;
                    (response.status().as_u16(), response.into_body().read_to_string()?)
                }
            };
            let response =
                format!("HTTP/1.1 {status} \r\ncontent-length: {}\r\n\r\n{body}", body.len());
            (&socket).write_all(response.as_bytes())?;
        }
    }

    /// The prefill precedes the load, so an answer that lacks it is stale at any speed of the test.
    fn take_stale_response(&self, path: &str) -> Option<(u16, String)> {
        let (kind, response) = match path.split_once("/transfers/") {
            Some((_, id)) if self.prefill_bodies.lock().unwrap().contains(id) => {
                (1, (404, "{}".into()))
            }
            _ => (
                if path.contains("statement") { 2 } else { 0 },
                (200, self.old_bodies.get(path)?.clone()),
            ),
        };
        let mut counts = self.remaining_counts.lock().unwrap();
        counts[kind] = counts[kind].checked_sub(1)?;
        Some(response)
    }
}

fn create_agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into()
}
