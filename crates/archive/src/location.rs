//! Store URLs, and the client that each one stands for.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use object_store::aws::AmazonS3Builder;
use object_store::client::{DnsFuture, DnsResolver};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientOptions, RetryConfig};
use rand::seq::SliceRandom;
use url::Url;

use crate::blocking::Backend;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Covers the 500 and 503 responses that S3 sends in normal operation. An outage fails quickly,
/// since the caller has its own retries.
const RETRY_CONFIG: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(25),
        max_backoff: Duration::from_millis(400),
        base: 3.0,
    },
    max_retries: 4,
    retry_timeout: Duration::from_secs(3),
};

/// `file:///DIRECTORY`, or `s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreLocation {
    prefix: Path,
    bucket: Option<Bucket>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Bucket {
    name: String,
    /// Amazon's if absent.
    endpoint: Option<Url>,
    region: String,
}

/// Always explicit: no instance metadata service is ever asked.
#[derive(Clone)]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
}

impl Credentials {
    pub fn from_environment() -> Option<Self> {
        Some(Self {
            access_key_id: env::var("AWS_ACCESS_KEY_ID").ok()?,
            secret_access_key: env::var("AWS_SECRET_ACCESS_KEY").ok()?,
            session_token: env::var("AWS_SESSION_TOKEN").ok(),
        })
    }
}

impl FromStr for StoreLocation {
    type Err = io::Error;

    fn from_str(text: &str) -> io::Result<Self> {
        // The message omits `text`, which may hold a password.
        parse_location(text).map_err(|reason| {
            let forms = "file:///DIRECTORY or s3://BUCKET/PREFIX?endpoint=URL&region=NAME";
            io::Error::new(io::ErrorKind::InvalidInput, format!("{reason}; expected {forms}"))
        })
    }
}

fn parse_location(text: &str) -> Result<StoreLocation, String> {
    let url = parse_url(text)?;
    let prefix = Path::from_url_path(url.path()).map_err(|error| error.to_string())?;
    match (url.scheme(), url.host_str()) {
        ("file", None) if text.starts_with("file:///") && url.query().is_none() => {
            if prefix.as_ref().is_empty() {
                return Err("the store's directory cannot be /".into());
            }
            Ok(StoreLocation { prefix, bucket: None })
        }
        ("file", _) => Err("a file URL needs an absolute path and no parameters".into()),
        ("s3", Some(name)) if url.port().is_none() => {
            let mut bucket =
                Bucket { name: name.into(), endpoint: None, region: "us-east-1".into() };
            let is_label = |text: &str| text.chars().all(|c| c.is_ascii_alphanumeric() || c == '-');
            for (key, value) in url.query_pairs() {
                match &*key {
                    "endpoint" => bucket.endpoint = Some(parse_endpoint(&value)?),
                    "region" if is_label(&value) => bucket.region = value.into(),
                    "region" => return Err(format!("region {value:?} is not a region name")),
                    _ => return Err(format!("the parameter {key:?} is unknown")),
                }
            }
            Ok(StoreLocation { prefix, bucket: Some(bucket) })
        }
        ("s3", _) => Err("an s3 URL starts with a bucket name, without a port".into()),
        (scheme, _) => Err(format!("the scheme {scheme:?} is not supported")),
    }
}

fn parse_endpoint(text: &str) -> Result<Url, String> {
    let url = parse_url(text)?;
    match url.scheme() {
        // A query could hold a signature, and every token can read the URL.
        "http" | "https" if url.query().is_none() => Ok(url),
        _ => Err("endpoint must be an http or https URL without a query".into()),
    }
}

fn parse_url(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).map_err(|error| format!("the URL is invalid: {error}"))?;
    if !url.username().is_empty() || url.password().is_some() || url.fragment().is_some() {
        return Err("the URL cannot hold credentials or a fragment".into());
    }
    Ok(url)
}

impl StoreLocation {
    pub(crate) fn build_backend(&self, credentials: Option<Credentials>) -> io::Result<Backend> {
        let prefix = self.prefix.clone();
        let Some(bucket) = &self.bucket else {
            let directory = Some(format!("/{prefix}").into());
            let store = Arc::new(PrefixStore::new(LocalFileSystem::new(), prefix));
            return Ok(Backend { store, directory, host: None });
        };
        let Credentials { access_key_id, secret_access_key, session_token } = credentials
            .ok_or_else(|| {
                io::Error::other("an s3 URL needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
            })?;
        // These are sent in headers, and `object_store` panics on a value that no header can hold.
        let header_values = [&access_key_id].into_iter().chain(&session_token);
        if !header_values.flat_map(|value| value.bytes()).all(|byte| byte.is_ascii_graphic()) {
            let message =
                "AWS_ACCESS_KEY_ID and AWS_SESSION_TOKEN must be ASCII without white space";
            return Err(io::Error::other(message));
        }
        let is_plain_http = bucket.endpoint.as_ref().is_some_and(|url| url.scheme() == "http");
        let options = ClientOptions::new()
            .with_timeout_disabled()
            .with_connect_timeout(CONNECT_TIMEOUT)
            .with_dns_resolver(Arc::new(SharedResolver))
            .with_allow_http(is_plain_http)
            .with_no_system_certificates(is_plain_http);
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(&bucket.name)
            .with_region(&bucket.region)
            .with_access_key_id(access_key_id)
            .with_secret_access_key(secret_access_key)
            .with_client_options(options)
            .with_retry(RETRY_CONFIG);
        if let Some(token) = session_token {
            builder = builder.with_token(token);
        }
        if let Some(endpoint) = &bucket.endpoint {
            builder = builder.with_endpoint(endpoint.as_str().trim_end_matches('/'));
        }
        // It fails only if a provider is installed already.
        #[expect(deprecated, reason = "the other providers need a C toolchain")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let store = Arc::new(PrefixStore::new(builder.build().map_err(io::Error::other)?, prefix));
        let host = match bucket.endpoint.as_ref().and_then(Url::host_str) {
            Some(host) => host.trim_matches(['[', ']']).into(),
            None => format!("s3.{}.amazonaws.com", bucket.region).into(),
        };
        Ok(Backend { store, directory: None, host: Some(host) })
    }
}

/// Its lookups outlive [`CONNECT_TIMEOUT`], which includes them.
#[derive(Debug)]
struct SharedResolver;

impl DnsResolver for SharedResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            let mut addresses = bursa_dial::resolve_host(&host).await?;
            // This spreads the connections over the store's servers.
            addresses.shuffle(&mut rand::rng());
            Ok(addresses.iter().map(|address| address.ip()).collect())
        })
    }
}
