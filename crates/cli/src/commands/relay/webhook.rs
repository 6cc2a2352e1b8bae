//! Signed requests to one receiver, retried until it accepts them.

use std::time::{Duration, SystemTime};

use anyhow::{Context as _, ensure};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bursa_api::FeedEvent;
use bursa_client::{Backoff, create_crypto_provider, format_time};
use bytes::Bytes;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::redirect::Policy;
use reqwest::{Response, StatusCode, Url};
use ring::digest::{SHA256, digest};
use serde::Serialize;

use super::signer::Signer;

const RETRY_DELAY_MAX: Duration = Duration::from_secs(60);

/// A connection is reused only once its response is read, but a longer one is not worth that.
const RESPONSE_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
#[error("the receiver has answered 410 Gone, which asks for no further delivery")]
pub struct Gone;

pub struct Webhook {
    http: reqwest::Client,
    /// May contain credentials, so no message quotes it.
    url: Url,
    signer: Signer,
}

#[derive(Serialize)]
struct Payload<'a> {
    r#type: &'static str,
    /// Of the last event, so that a batch always has the same body.
    timestamp: String,
    data: PayloadData<'a>,
}

#[derive(Serialize)]
struct PayloadData<'a> {
    events: &'a [FeedEvent],
}

pub fn parse_url(text: &str) -> anyhow::Result<Url> {
    let url = Url::parse(text).context("--webhook is not a URL")?;
    ensure!(matches!(url.scheme(), "http" | "https"), "--webhook must be an http or https URL");
    Ok(url)
}

/// Its lookups outlive the request's timeout, which includes them.
struct SharedResolver;

impl Resolve for SharedResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            Ok(Box::new(bursa_dial::resolve_host(name.as_str()).await?.into_iter()) as Addrs)
        })
    }
}

impl Webhook {
    pub fn new(url: Url, signer: Signer, timeout: Duration) -> anyhow::Result<Self> {
        // It fails only if a provider is installed already.
        let _ = create_crypto_provider().install_default();
        // A redirect or a proxy would pass the events to a host that the operator has not named.
        let mut builder = reqwest::Client::builder()
            .redirect(Policy::none())
            .no_proxy()
            .dns_resolver(SharedResolver)
            .timeout(timeout)
            .user_agent(concat!("bursa/", env!("CARGO_PKG_VERSION")));
        if url.scheme() == "http" {
            // The system may have no root certificates to load.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self { http: builder.build().context("cannot create the HTTP client")?, url, signer })
    }

    /// Returns once the receiver has answered with a 2xx status. `events` must not be empty.
    pub async fn deliver_batch(&self, events: &[FeedEvent]) -> Result<(), Gone> {
        let timestamp = format_time(events[events.len() - 1].event.unix_ms);
        let payload = Payload { r#type: "ledger.events", timestamp, data: PayloadData { events } };
        let body = Bytes::from(serde_json::to_vec(&payload).expect("events have string keys"));
        let id = format!("msg_{}", URL_SAFE_NO_PAD.encode(&digest(&SHA256, &body).as_ref()[..18]));
        let mut backoff = Backoff::new(RETRY_DELAY_MAX);
        loop {
            let (failure, retry_after) = match self.send_request(&id, &body).await {
                Ok(response) if response.status().is_success() => {
                    discard_body(response).await;
                    return Ok(());
                }
                Ok(response) if response.status() == StatusCode::GONE => return Err(Gone),
                Ok(response) => (response.status().to_string(), parse_retry_after(&response)),
                Err(error) => (format!("{:#}", anyhow::Error::from(error.without_url())), None),
            };
            let delay = backoff.take_delay().max(retry_after.unwrap_or_default());
            eprintln!("warning: delivery of {id} failed; retrying in {delay:.0?}: {failure}");
            tokio::time::sleep(delay).await;
        }
    }

    async fn send_request(&self, id: &str, body: &Bytes) -> reqwest::Result<Response> {
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let request = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", unix_seconds)
            .header("webhook-signature", self.signer.sign_message(id, unix_seconds, body));
        request.body(body.clone()).send().await
    }
}

/// A longer delay would hold up every shard long after the receiver is back.
fn parse_retry_after(response: &Response) -> Option<Duration> {
    let seconds = response.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds).min(RETRY_DELAY_MAX))
}

async fn discard_body(mut response: Response) {
    let mut byte_count = 0;
    while byte_count <= RESPONSE_BYTES_MAX
        && let Ok(Some(chunk)) = response.chunk().await
    {
        byte_count += chunk.len();
    }
}
