//! Finds loopback ports for a temporary cluster.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, ensure};

/// Indexes of port pairs. The ports are below Linux's ephemeral range, so that no outgoing
/// connection takes those of a stopped node.
const PAIR_RANGE: Range<usize> = 5_000..16_384;

const SEARCH_ATTEMPTS_MAX: usize = 100;

/// Returns the first of `2 * node_count` consecutive free loopback ports. No other call, in any
/// process, returns them until this process exits.
pub fn find_free_base_port(node_count: usize) -> anyhow::Result<u16> {
    ensure!(node_count < PAIR_RANGE.len(), "{node_count} nodes need too many ports");
    let reserve_random_range = |_| {
        let first_pair = rand::random_range(PAIR_RANGE.start..PAIR_RANGE.end - node_count);
        let pairs = first_pair..first_pair + node_count;
        std::mem::forget(pairs.map(reserve_pair).collect::<Option<Vec<_>>>()?);
        Some(2 * first_pair as u16)
    };
    (0..SEARCH_ATTEMPTS_MAX)
        .find_map(reserve_random_range)
        .with_context(|| format!("found no {} consecutive free ports", 2 * node_count))
}

/// The reservation is a UDP socket on the first port, which leaves both TCP ports to the node.
fn reserve_pair(pair: usize) -> Option<UdpSocket> {
    let first_port = 2 * pair as u16;
    let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)).ok()?;
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (is_free(first_port) && is_free(first_port + 1)).then_some(reservation)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returned_ports_stay_reserved_and_can_be_bound() {
        let base_port = find_free_base_port(2).unwrap();
        let first_pair = usize::from(base_port / 2);
        assert!(reserve_pair(first_pair).is_none() && reserve_pair(first_pair + 1).is_none());
        for port in base_port..base_port + 4 {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        }
    }
}
