//! One thread's connections to all nodes.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, bail};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use super::connection::{Connection, Endpoint};
use super::readiness::Readiness;

/// Per thread and node. More would delay the thread's requests when a node returns.
const HANDSHAKE_COUNT_MAX: usize = 8;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(20);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Pool {
    nodes: Vec<NodePool>,
    readiness: Arc<Readiness>,
    random: RefCell<SmallRng>,
}

struct NodePool {
    endpoint: Endpoint,
    share: NodeShare,
    /// The connections that can take a request. They are used in turn, so that all carry load.
    available: RefCell<VecDeque<Connection>>,
    /// Includes the busy connections, and the broken ones that no request has tried yet.
    open_count: Cell<usize>,
    handshakes: Semaphore,
    last_error: RefCell<Option<anyhow::Error>>,
}

#[derive(Clone, Copy)]
pub struct NodeShare {
    pub connection_count: usize,
    /// Other nodes get only the requests that no preferred one is ready for.
    pub is_preferred: bool,
}

/// Must be returned to [`Pool::release`].
pub struct Lease {
    pub node: usize,
    pub connection: Connection,
}

impl Pool {
    /// Returns once every ready node has its connections. Must run in a `LocalSet`.
    pub async fn open(
        endpoints: Vec<Endpoint>,
        shares: Vec<NodeShare>,
        readiness: Arc<Readiness>,
    ) -> anyhow::Result<Rc<Self>> {
        let create_node = |(endpoint, share)| NodePool {
            endpoint,
            share,
            available: RefCell::default(),
            open_count: Cell::new(0),
            handshakes: Semaphore::new(HANDSHAKE_COUNT_MAX),
            last_error: RefCell::default(),
        };
        let nodes = endpoints.into_iter().zip(shares).map(create_node).collect();
        let pool = Rc::new(Self { nodes, readiness, random: SmallRng::from_os_rng().into() });
        for (index, node) in pool.nodes.iter().enumerate() {
            (0..node.share.connection_count).for_each(|_| pool.add_connection(index));
        }
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        for (index, node) in pool.nodes.iter().enumerate() {
            while node.available.borrow().len() < node.share.connection_count
                && pool.readiness.is_ready(index)
            {
                if Instant::now() >= deadline {
                    let cause = node.last_error.take().unwrap_or_else(|| anyhow!("timeout"));
                    bail!("cannot open the connections to node {index}: {cause:#}");
                }
                sleep(CONNECT_RETRY_DELAY).await;
            }
        }
        Ok(pool)
    }

    pub fn get_endpoint(&self, node: usize) -> &Endpoint {
        &self.nodes[node].endpoint
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Whether `node` is ready and has an open connection.
    pub fn is_reachable(&self, node: usize) -> bool {
        self.readiness.is_ready(node) && self.nodes[node].open_count.get() > 0
    }

    /// Returns a random reachable node, however busy it is: skipping a busy one would hide its
    /// latency. `failed_node` is used only if no other is reachable, and an ejected node only if all
    /// are ejected.
    pub fn select_node(&self, failed_node: Option<usize>) -> usize {
        let (mut random, mut best, mut candidate_count) = (self.random.borrow_mut(), None, 0_u32);
        // One pass of reservoir sampling, since another thread changes the readiness.
        for (index, node) in self.nodes.iter().enumerate() {
            let rank = (
                !self.readiness.is_ready(index),
                node.open_count.get() == 0,
                Some(index) == failed_node,
                !node.share.is_preferred,
            );
            if best.is_none_or(|(best_rank, _)| rank < best_rank) {
                (best, candidate_count) = (Some((rank, index)), 1);
            } else if best.is_some_and(|(best_rank, _)| rank == best_rank) {
                candidate_count += 1;
                if random.random_range(0..candidate_count) == 0 {
                    best = Some((rank, index));
                }
            }
        }
        best.expect("a cluster has a node").1
    }

    /// Absent if `node` has no free connection.
    pub fn acquire(&self, node: usize) -> Option<Lease> {
        let mut available = self.nodes[node].available.borrow_mut();
        let connection = available.pop_front()?;
        if let Connection::Http2(shared) = &connection {
            shared.stream_count.update(|count| count + 1);
            if shared.stream_count.get() < shared.stream_count_max {
                available.push_back(Connection::Http2(Rc::clone(shared)));
            }
        }
        Some(Lease { node, connection })
    }

    /// Replaces the connection if it is closed.
    pub fn release(self: &Rc<Self>, Lease { node, connection }: Lease) {
        let mut available = self.nodes[node].available.borrow_mut();
        match &connection {
            Connection::Http1(Some(_)) => available.push_back(connection),
            Connection::Http1(None) => self.replace_connection(node),
            Connection::Http2(shared) => {
                let stream_count = shared.stream_count.replace(shared.stream_count.get() - 1);
                if shared.is_closed.get() {
                    available.retain(
                        |it| !matches!(it, Connection::Http2(it) if Rc::ptr_eq(it, shared)),
                    );
                    if stream_count == 1 {
                        self.replace_connection(node);
                    }
                } else if stream_count == shared.stream_count_max {
                    available.push_back(connection);
                }
            }
        }
    }

    fn replace_connection(self: &Rc<Self>, index: usize) {
        self.nodes[index].open_count.update(|count| count - 1);
        self.add_connection(index);
    }

    fn add_connection(self: &Rc<Self>, index: usize) {
        let pool = Rc::clone(self);
        spawn_local(async move {
            let node = &pool.nodes[index];
            let _permit = node.handshakes.acquire().await;
            loop {
                match timeout(CONNECT_TIMEOUT, node.endpoint.connect())
                    .await
                    .unwrap_or_else(|it| Err(it.into()))
                {
                    Ok(connection) => {
                        node.open_count.update(|count| count + 1);
                        return node.available.borrow_mut().push_back(connection);
                    }
                    Err(error) => node.last_error.replace(Some(error)),
                };
                sleep(CONNECT_RETRY_DELAY).await;
            }
        });
    }
}
