//! Submits transfers through the HTTP API, as an application without a Bursa library would.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bursa_client::{ClientConfig, DEFAULT_TIMEOUT, TransferOutcomes, create_crypto_provider};
use bursa_protocol::{AccountId, Amount, Transfer, TransferId, TransferResult};
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::{Certificate, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::de::value::{Error as ValueError, StrDeserializer};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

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

#[derive(Serialize)]
struct RequestBody {
    transfers: Vec<TransferView>,
}

#[derive(Serialize)]
struct TransferView {
    id: TransferId,
    from: AccountId,
    to: AccountId,
    amount: Amount,
    max_fee: Amount,
}

#[derive(Deserialize)]
struct ResponseBody<'a> {
    #[serde(borrow)]
    results: Vec<ResultView<'a>>,
}

#[derive(Debug, Deserialize)]
struct ResultView<'a> {
    id: TransferId,
    status: &'a str,
    reason: Option<&'a str>,
    fee: Option<&'a str>,
    sequence: Option<u64>,
    current_fee: Option<&'a str>,
    retry_after_ms: Option<u32>,
    replayed: bool,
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
            let url = Url::parse(endpoint)?.join("/v1/transfers?wait=credited")?;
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
            let response = request.body(encode_request(transfers)).send().await?;
            reqwest::Result::Ok((response.status(), response.bytes().await?))
        };
        match exchange.await {
            Ok((StatusCode::OK, body)) => decode_response(&body, transfers)
                .map_err(|error| HttpError::Contradiction(format!("from {url}: {error:#}"))),
            Ok((status, body))
                if status.is_client_error() && status != StatusCode::REQUEST_TIMEOUT =>
            {
                let problem = String::from_utf8_lossy(&body);
                Err(HttpError::Permanent(anyhow!("{url} answered {status}: {problem}")))
            }
            _ => {
                *excluded_until.lock() = Instant::now() + EXCLUSION_DURATION;
                Err(HttpError::Transient)
            }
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

fn encode_request(transfers: &[Transfer]) -> Vec<u8> {
    let create_view = |&Transfer { id, from, to, amount, max_fee }: &Transfer| TransferView {
        id,
        from,
        to,
        amount,
        max_fee,
    };
    let body = RequestBody { transfers: transfers.iter().map(create_view).collect() };
    serde_json::to_vec(&body).expect("writing to a Vec cannot fail")
}

fn decode_response(body: &[u8], transfers: &[Transfer]) -> anyhow::Result<TransferOutcomes> {
    let ResponseBody { results } = serde_json::from_str(str::from_utf8(body)?)?;
    ensure!(results.len() == transfers.len(), "{} results for {}", results.len(), transfers.len());
    let convert_view = |(view, transfer): (&ResultView, &Transfer)| {
        let result = view.get_result().filter(|_| view.id == transfer.id);
        result.with_context(|| format!("{transfer:?} got {view:?}"))
    };
    let unknown_views = results.iter().filter(|view| view.status == "unknown");
    Ok(TransferOutcomes {
        retry_after_ms: unknown_views.filter_map(|view| view.retry_after_ms).max().unwrap_or(0),
        results: results.iter().zip(transfers).map(convert_view).collect::<Result<_, _>>()?,
    })
}

impl ResultView<'_> {
    fn get_result(&self) -> Option<TransferResult> {
        let Self { sequence, replayed, .. } = *self;
        let parse_amount = |text: Option<&str>| text?.parse().ok();
        Some(match self.status {
            "saved" => TransferResult::Saved {
                fee: parse_amount(self.fee)?,
                sequence: sequence?,
                replayed,
            },
            "credited" => {
                TransferResult::Credited { fee: parse_amount(self.fee)?, sequence, replayed }
            }
            "rejected" => TransferResult::Rejected { reason: self.parse_reason()?, replayed },
            "retry_later" => TransferResult::RetryLater {
                reason: self.parse_reason()?,
                current_fee: parse_amount(self.current_fee)?,
                retry_after_ms: self.retry_after_ms?,
            },
            "unknown" => TransferResult::Unknown { reason: self.parse_reason()? },
            _ => return None,
        })
    }

    fn parse_reason<Reason: DeserializeOwned>(&self) -> Option<Reason> {
        Reason::deserialize(StrDeserializer::<ValueError>::new(self.reason?)).ok()
    }
}
