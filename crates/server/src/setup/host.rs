//! A machine, as the operator names it.

use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, ensure};
use bursa_protocol::{NodeInfo, NodeState};
use rustls::pki_types::ServerName;

const ZONE_BYTES_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    /// A DNS name or an IP address, without brackets or a port.
    pub name: String,
    pub zone: Option<String>,
}

impl Host {
    pub fn loopback() -> Self {
        Self { name: "127.0.0.1".into(), zone: None }
    }

    fn validate(&self) -> anyhow::Result<()> {
        let Self { name, zone } = self;
        ensure!(
            ServerName::try_from(name.as_str()).is_ok(),
            "host {name:?} must be a DNS name or an IP address, without a port"
        );
        if let Some(zone) = zone {
            ensure!(
                (1..=ZONE_BYTES_MAX).contains(&zone.len())
                    && zone.bytes().all(|byte| byte.is_ascii_graphic()),
                "zone {zone:?} must be 1 to {ZONE_BYTES_MAX} printable ASCII characters"
            );
        }
        Ok(())
    }

    /// Checks that this host is valid, and can be in one cluster with host `other_name`.
    pub(super) fn check_reachability(&self, other_name: &str) -> anyhow::Result<()> {
        self.validate()?;
        ensure!(
            is_loopback(&self.name) == is_loopback(other_name),
            "hosts {} and {other_name} cannot be in one cluster, since only one is on loopback",
            self.name
        );
        Ok(())
    }

    /// A node's peer port follows its client port.
    pub(super) fn create_node_info(&self, client_port: usize) -> anyhow::Result<NodeInfo> {
        let peer_port = u16::try_from(client_port + 1).ok().filter(|_| client_port > 0);
        let peer_port = peer_port.with_context(|| {
            format!("a node on {} would get port {client_port}, outside 1 to 65534", self.name)
        })?;
        Ok(NodeInfo {
            host: self.name.clone(),
            client_port: peer_port - 1,
            peer_port,
            zone: self.zone.clone(),
            state: NodeState::Active,
        })
    }
}

/// Parses `NAME` or `NAME/ZONE`.
impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (name, zone) = text.split_once('/').map_or((text, None), |(a, b)| (a, Some(b)));
        let host = Self { name: name.trim_matches(['[', ']']).into(), zone: zone.map(Into::into) };
        host.validate()?;
        Ok(host)
    }
}

pub fn get_loopback_address(name: &str) -> Option<IpAddr> {
    match name {
        "localhost" => Some([127, 0, 0, 1].into()),
        _ => name.parse().ok().filter(IpAddr::is_loopback),
    }
}

pub fn is_loopback(name: &str) -> bool {
    get_loopback_address(name).is_some()
}

/// Returns a name that is equal for hosts that share one set of ports.
pub fn get_machine_name(name: &str) -> &str {
    if is_loopback(name) { "localhost" } else { name }
}

pub fn format_endpoint(info: &NodeInfo, client_tls: bool) -> String {
    let scheme = if client_tls { "https" } else { "http" };
    match info.host.contains(':') {
        true => format!("{scheme}://[{}]:{}", info.host, info.client_port),
        false => format!("{scheme}://{}:{}", info.host, info.client_port),
    }
}

/// The inverse of [`format_endpoint`].
pub fn parse_endpoint(url: &str) -> anyhow::Result<NodeInfo> {
    let address =
        url.split_once("://").and_then(|(_, rest)| rest.trim_end_matches('/').rsplit_once(':'));
    let (host, port) = address.with_context(|| format!("endpoint {url:?} has no host and port"))?;
    let port = port.parse().with_context(|| format!("endpoint {url:?} has an invalid port"))?;
    host.parse::<Host>()?.create_node_info(port)
}
