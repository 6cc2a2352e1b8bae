//! JSON over HTTP to one chosen node. Nothing is retried here, so that every attempt is recorded.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use ureq::Agent;
use ureq::http::{Method, Request};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_IDLE_CONNECTIONS: usize = 1024;

pub struct HttpClient {
    agent: Agent,
    config: RwLock<ClientConfig>,
}

#[derive(Clone)]
pub struct ApiRequest<'a> {
    pub method: Method,
    pub path: &'a str,
    pub body: &'a str,
    /// Replaces the token of the client configuration.
    pub token: Option<&'a str>,
}

impl<'a> ApiRequest<'a> {
    /// A POST if there is a `body`, and a GET otherwise.
    pub fn new(path: &'a str, body: Option<&'a str>) -> Self {
        let method = if body.is_some() { Method::POST } else { Method::GET };
        Self { method, path, body: body.unwrap_or_default(), token: None }
    }
}

#[derive(Debug)]
pub enum RequestError {
    /// No reply, or a status that asks for a retry.
    Unavailable,
    NotFound,
    /// 401 or 403.
    Denied,
    InvalidCursor,
    /// 409, with the problem document.
    Conflict(String),
    /// 428.
    MissingVersion(MissingVersion),
    /// A status or body that the API does not document for the request.
    Malformed(String),
}

#[derive(Deserialize)]
struct ClientConfig {
    endpoints: Vec<String>,
    token: String,
    ca_file: Option<PathBuf>,
}

#[derive(Deserialize)]
struct Problem {
    field: String,
}

#[derive(Debug, Deserialize)]
pub struct MissingVersion {
    pub field: String,
    pub current_version: u64,
}

pub fn add_version(path: &str, parameter: &str, version: u64) -> String {
    let separator = if path.contains('?') { '&' } else { '?' };
    format!("{path}{separator}{parameter}={version}")
}

pub fn has_field(problem_text: &str, field: &str) -> bool {
    serde_json::from_str(problem_text).is_ok_and(|problem: Problem| problem.field == field)
}

impl ClientConfig {
    fn read_file(path: &Path) -> Result<Self> {
        let text =
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let config: Self = toml::from_str(&text)?;
        ensure!(!config.endpoints.is_empty(), "`endpoints` is empty in {}", path.display());
        Ok(config)
    }
}

impl HttpClient {
    pub fn from_config_file(path: &Path) -> Result<Self> {
        let config = ClientConfig::read_file(path)?;
        #[allow(deprecated, reason = "it is the only provider that the workspace builds")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut certificates = Vec::new();
        if let Some(ca_file) = &config.ca_file {
            let pem = fs::read(path.with_file_name(ca_file)).context("cannot read `ca_file`")?;
            certificates.push(Certificate::from_pem(&pem)?);
        }
        let tls_config = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(provider)
            .root_certs(RootCerts::new_with_certs(&certificates));
        let agent_config = Agent::config_builder()
            .tls_config(tls_config.build())
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_global(Some(PROBE_TIMEOUT))
            .max_idle_connections(MAX_IDLE_CONNECTIONS)
            .max_idle_connections_per_host(MAX_IDLE_CONNECTIONS);
        Ok(Self { agent: agent_config.build().new_agent(), config: config.into() })
    }

    /// Moves all clients to the endpoints and token of a restored cluster.
    pub fn reload_config_file(&self, path: &Path) -> Result<()> {
        *self.config.write().expect("no client panics") = ClientConfig::read_file(path)?;
        Ok(())
    }

    pub fn node_count(&self) -> usize {
        self.get_config().endpoints.len()
    }

    pub fn is_ready(&self, node_index: usize) -> bool {
        let response = self.agent.get(self.build_url(node_index, "/readyz")).call();
        response.is_ok_and(|response| response.status().is_success())
    }

    /// Returns the value of the sample `name`, which includes its labels.
    pub fn read_metric(&self, node_index: usize, name: &str) -> Option<u64> {
        let request = self.agent.get(self.build_url(node_index, "/metrics"));
        let request =
            request.header("authorization", format!("Bearer {}", self.get_config().token));
        let text = request.call().ok()?.body_mut().read_to_string().ok()?;
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))?;
        value.parse::<f64>().ok().map(|value| value as u64)
    }

    pub fn send_request<T: DeserializeOwned>(
        &self,
        node_index: usize,
        ApiRequest { method, path, body, token }: ApiRequest,
        timeout: Duration,
    ) -> Result<T, RequestError> {
        let url = self.build_url(node_index, path);
        let admin_token = self.get_config().token.clone();
        let authorization = format!("Bearer {}", token.unwrap_or(&admin_token));
        let request = Request::builder()
            .method(method)
            .uri(&url)
            .header("authorization", authorization)
            .body(body)
            .map_err(|error| RequestError::Malformed(format!("{url}: {error}")))?;
        let request = self.agent.configure_request(request).timeout_global(Some(timeout)).build();
        let response = self.agent.run(request);
        let mut response = response.map_err(|_| RequestError::Unavailable)?;
        let text = response.body_mut().read_to_string().map_err(|_| RequestError::Unavailable)?;
        match response.status().as_u16() {
            status @ (200 | 204) => {
                serde_json::from_str(if status == 204 { "null" } else { &text }).map_err(|error| {
                    RequestError::Malformed(format!("{url}: {error}: {text:.300}"))
                })
            }
            400 if has_field(&text, "cursor") => Err(RequestError::InvalidCursor),
            // A restore has replaced the cluster and its tokens since the request was built.
            401 if admin_token != self.get_config().token => Err(RequestError::Unavailable),
            401 | 403 => Err(RequestError::Denied),
            404 => Err(RequestError::NotFound),
            409 => Err(RequestError::Conflict(text)),
            428 => Err(serde_json::from_str(&text).map_or_else(
                |error| RequestError::Malformed(format!("{url}: {error}: {text:.300}")),
                RequestError::MissingVersion,
            )),
            503 => Err(RequestError::Unavailable),
            status => Err(RequestError::Malformed(format!("{url}: status {status}: {text:.300}"))),
        }
    }

    fn build_url(&self, node_index: usize, path: &str) -> String {
        let endpoints = &self.get_config().endpoints;
        // A restored cluster can have fewer nodes.
        format!("{}{path}", endpoints[node_index % endpoints.len()].trim_end_matches('/'))
    }

    fn get_config(&self) -> RwLockReadGuard<'_, ClientConfig> {
        self.config.read().expect("no client panics")
    }
}
