//! Calls the HTTP API, as an application without a Bursa library would.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use bursa_client::{ClientConfig, DEFAULT_TIMEOUT, TransferOutcomes, create_crypto_provider};
use bursa_protocol::{NodeId, Transfer};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::{Certificate, Method, StatusCode, Url};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::json::{TRANSFERS_PATH, decode_outcomes, encode_transfers, parse_json};

/// Calls outside the load are not measured, so they may wait for a slow or recovering cluster.
const RETRY_DURATION: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A node that failed a request gets no other for this long, as behind a load balancer.
const EXCLUSION_DURATION: Duration = Duration::from_secs(1);

pub struct HttpClient {
    client: reqwest::Client,
    token: String,
    /// Each node's URL, and the end of its exclusion.
    endpoints: Vec<(Url, Mutex<Instant>)>,
    request_count: AtomicUsize,
}

pub enum HttpError {
    /// The outcomes are unknown.
    Transient,
    /// The response does not fit the request.
    Contradiction(String),
    /// A resend would fail again.
    Permanent(anyhow::Error),
}

impl HttpClient {
    /// A request that takes longer than `timeout` is abandoned, and its connection closed.
    pub fn new(config: &ClientConfig, timeout: Option<Duration>) -> anyhow::Result<Self> {
        // It fails only if a provider is installed already.
        let _ = create_crypto_provider().install_default();
        let roots = match &config.ca_file {
            Some(path) => Certificate::from_pem_bundle(&std::fs::read(path)?)?,
            None => Vec::new(),
        };
        // A node answers `unknown` at its own timeout, so the default is only for a silent node.
        let timeout = timeout.unwrap_or(DEFAULT_TIMEOUT * 3 / 2);
        let builder = reqwest::Client::builder().no_proxy().timeout(timeout);
        let parse_endpoint = |endpoint: &String| {
            let url = Url::parse(endpoint)?.join(TRANSFERS_PATH)?;
            anyhow::Ok((url, Mutex::new(Instant::now())))
        };
        Ok(Self {
            client: builder.http1_only().tls_certs_only(roots).build()?,
            token: config.token.clone(),
            endpoints: config.endpoints.iter().map(parse_endpoint).collect::<Result<_, _>>()?,
            request_count: AtomicUsize::new(0),
        })
    }

    /// Fills the pool, so that the load does not begin with a burst of TLS handshakes.
    pub async fn open_connections(&self, count: usize) {
        let endpoints = self.endpoints.iter().cycle().take(count);
        let fetch_health = async |(url, _): &(Url, _)| {
            self.client.get(url.join("/healthz").ok()?).send().await.ok()
        };
        // Each response holds its connection until all have arrived. A failure shows in the load.
        let responses = join_all(endpoints.map(&fetch_health)).await;
        join_all(responses.into_iter().flatten().map(reqwest::Response::bytes)).await;
    }

    /// Sends `transfers` once, to the next node in turn, and waits for their credits.
    pub async fn submit_transfers(
        &self,
        transfers: &[Transfer],
    ) -> Result<TransferOutcomes, HttpError> {
        let (url, excluded_until) = self.select_endpoint();
        let request = self.client.post(url.clone()).bearer_auth(&self.token);
        let exchange = async {
            let response = request.body(encode_transfers(transfers)).send().await?;
            reqwest::Result::Ok((response.status(), response.bytes().await?))
        };
        match exchange.await {
            Ok((StatusCode::OK, body)) => decode_outcomes(&body, transfers)
                .map_err(|error| HttpError::Contradiction(format!("from {url}: {error:#}"))),
            Ok((status, body)) if is_permanent_error(status) => {
                let problem = String::from_utf8_lossy(&body);
                Err(HttpError::Permanent(anyhow!("{url} answered {status}: {problem}")))
            }
            _ => {
                *excluded_until.lock() = Instant::now() + EXCLUSION_DURATION;
                Err(HttpError::Transient)
            }
        }
    }

    pub async fn probe_readiness(&self, node: NodeId, timeout: Duration) -> bool {
        let probe = async {
            let url = self.endpoints[node as usize].0.join("/readyz").ok()?;
            let response = self.client.get(url).timeout(timeout).send().await.ok()?;
            let status = response.status();
            response.bytes().await.ok().map(|_| status)
        };
        probe.await == Some(StatusCode::OK)
    }

    /// Returns the sum of the gauge `name` over all nodes. A node that lacks it or is down counts as 0.
    pub async fn fetch_gauge_sum(&self, name: &str) -> f64 {
        let fetch_value = async |(url, _): &(Url, _)| {
            let request = self.client.get(url.join("/metrics").ok()?).bearer_auth(&self.token);
            let text = request.send().await.ok()?.text().await.ok()?;
            let lines = text.lines().filter_map(|line| line.strip_prefix(name));
            let samples = lines.filter(|rest| rest.starts_with([' ', '{']));
            Some(samples.filter_map(|it| it.rsplit(' ').next()?.parse::<f64>().ok()).sum::<f64>())
        };
        join_all(self.endpoints.iter().map(&fetch_value)).await.into_iter().flatten().sum()
    }

    pub async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        let body = self.call(Method::GET, path, "").await?;
        parse_json(&body).with_context(|| format!("cannot parse the response to {path}"))
    }

    /// Sends a request to the nodes in turn until one executes it, and returns the response's body.
    pub async fn call(&self, method: Method, path: &str, body: &str) -> anyhow::Result<Bytes> {
        let deadline = Instant::now() + RETRY_DURATION;
        loop {
            let (url, excluded_until) = self.select_endpoint();
            let request = self.client.request(method.clone(), url.join(path)?);
            let exchange = async {
                let response =
                    request.bearer_auth(&self.token).body(body.to_owned()).send().await?;
                reqwest::Result::Ok((response.status(), response.bytes().await?))
            };
            let (error, is_permanent) = match exchange.await {
                Ok((status, body)) if status.is_success() => return Ok(body),
                Ok((status, body)) => (
                    anyhow!("{status}: {}", String::from_utf8_lossy(&body)),
                    is_permanent_error(status),
                ),
                Err(error) => (error.into(), false),
            };
            if is_permanent || Instant::now() >= deadline {
                bail!("{method} {path} failed: {error:#}");
            }
            *excluded_until.lock() = Instant::now() + EXCLUSION_DURATION;
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns an excluded endpoint only if it finds no other.
    fn select_endpoint(&self) -> &(Url, Mutex<Instant>) {
        let take_next = || {
            let index = self.request_count.fetch_add(1, Ordering::Relaxed);
            &self.endpoints[index % self.endpoints.len()]
        };
        let mut candidates = std::iter::repeat_with(take_next).take(self.endpoints.len());
        candidates.find(|(_, until)| *until.lock() <= Instant::now()).unwrap_or_else(take_next)
    }
}

/// Whether a resend would get the same status.
pub fn is_permanent_error(status: StatusCode) -> bool {
    status.is_client_error()
        && !matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS)
}
