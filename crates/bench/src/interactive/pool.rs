//! One thread's connections to all nodes, and the event loop that serves them.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use mio::{Events, Interest, Poll, Token};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::connection::{Buffers, Connection};
use super::endpoint::Endpoint;
use super::exchange::{HttpRequest, HttpResponse, OnEnd, Ticket};
use super::readiness::Readiness;
use super::timer::PreciseTimer;

/// Per thread and node. More would delay the thread's requests when a node returns.
const HANDSHAKE_COUNT_MAX: usize = 16;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);

/// The resolution of timeouts, and the delay after a failed connection attempt.
const SCAN_INTERVAL: Duration = Duration::from_millis(20);

const EVENT_COUNT_MAX: usize = 1024;
const TIMER_TOKEN: Token = Token(usize::MAX);

pub struct Pool {
    poll: Poll,
    events: Events,
    timer: PreciseTimer,
    /// Indexed by token.
    slots: Vec<Slot>,
    nodes: Vec<NodePool>,
    /// The slots that have taken a request since the last flush.
    unflushed_slots: Vec<usize>,
    /// Takes the new requests until the next flush, while no preferred node is ready.
    fallback_node: Option<usize>,
    buffers: Buffers,
    next_scan: Instant,
    readiness: Arc<Readiness>,
    random: SmallRng,
}

/// A connection, and its successors.
struct Slot {
    node: usize,
    connection: Option<Connection>,
    /// Present until the connection can take its first request.
    connect_deadline: Option<Instant>,
    /// Whether it is in `NodePool::available`.
    is_listed: bool,
}

struct NodePool {
    endpoint: Endpoint,
    share: NodeShare,
    /// Has every slot that can take a request. They are used in turn, so that all carry load.
    available: VecDeque<usize>,
    empty_slots: Vec<usize>,
    open_count: usize,
    /// Selects the address, so that each of a host's addresses is tried.
    failure_count: usize,
    /// Suspends connection attempts until the next scan.
    has_recent_failure: bool,
    last_error: Option<anyhow::Error>,
}

#[derive(Clone, Copy)]
pub struct NodeShare {
    pub connection_count: usize,
    /// Other nodes get only the requests that no preferred one is ready for.
    pub is_preferred: bool,
}

impl Pool {
    /// Blocks until every ready node has its connections.
    pub fn open(
        endpoints: Vec<Endpoint>,
        shares: Vec<NodeShare>,
        readiness: Arc<Readiness>,
    ) -> anyhow::Result<Self> {
        let mut pool = Self::new(endpoints, shares, readiness)?;
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        for node in 0..pool.nodes.len() {
            while pool.nodes[node].open_count < pool.nodes[node].share.connection_count
                && pool.readiness.is_ready(node)
            {
                if Instant::now() >= deadline {
                    return Err(pool.nodes[node].take_error());
                }
                pool.poll_idle_connections()?;
            }
        }
        Ok(pool)
    }

    /// Blocks until one connection to `endpoint` is open, or each of its addresses has failed.
    pub fn check_endpoint(endpoint: Endpoint) -> anyhow::Result<()> {
        let share = NodeShare { connection_count: 1, is_preferred: true };
        let attempt_count = endpoint.addresses.len().max(1);
        let mut pool = Self::new(vec![endpoint], vec![share], Readiness::new([true]).into())?;
        while pool.nodes[0].open_count == 0 {
            if pool.nodes[0].failure_count >= attempt_count {
                return Err(pool.nodes[0].take_error());
            }
            pool.poll_idle_connections()?;
        }
        Ok(())
    }

    fn new(
        endpoints: Vec<Endpoint>,
        shares: Vec<NodeShare>,
        readiness: Arc<Readiness>,
    ) -> anyhow::Result<Self> {
        let (mut slots, mut nodes) = (Vec::new(), Vec::new());
        for (node, (endpoint, share)) in endpoints.into_iter().zip(shares).enumerate() {
            let indexes = slots.len()..slots.len() + share.connection_count;
            let create_slot =
                || Slot { node, connection: None, connect_deadline: None, is_listed: false };
            slots.resize_with(indexes.end, create_slot);
            nodes.push(NodePool {
                endpoint,
                share,
                available: VecDeque::new(),
                empty_slots: indexes.collect(),
                open_count: 0,
                failure_count: 0,
                has_recent_failure: false,
                last_error: None,
            });
        }
        let poll = Poll::new()?;
        Ok(Self {
            timer: PreciseTimer::new(poll.registry(), TIMER_TOKEN)?,
            poll,
            events: Events::with_capacity(EVENT_COUNT_MAX),
            slots,
            nodes,
            unflushed_slots: Vec::new(),
            fallback_node: None,
            buffers: Buffers::default(),
            next_scan: Instant::now(),
            readiness,
            random: SmallRng::from_os_rng(),
        })
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Whether `node` is ready and has an open connection.
    pub fn is_reachable(&self, node: usize) -> bool {
        self.readiness.is_ready(node) && self.nodes[node].open_count > 0
    }

    /// Returns a random reachable node, however busy it is: skipping a busy one would hide its
    /// latency. `failed_node` is used only if no other is reachable, and an ejected node only if all
    /// are ejected.
    pub fn select_node(&mut self, failed_node: Option<usize>) -> usize {
        let (mut best, mut candidate_count) = (None, 0_u32);
        // One pass of reservoir sampling, since another thread changes the readiness.
        for (index, node) in self.nodes.iter().enumerate() {
            let rank = (
                !self.readiness.is_ready(index),
                node.open_count == 0,
                Some(index) == failed_node,
                !node.share.is_preferred,
            );
            if best.is_none_or(|(best_rank, _)| rank < best_rank) {
                (best, candidate_count) = (Some((rank, index)), 1);
            } else if best.is_some_and(|(best_rank, _)| rank == best_rank) {
                candidate_count += 1;
                if self.random.random_range(0..candidate_count) == 0 {
                    best = Some((rank, index));
                }
            }
        }
        let (_, node) = best.expect("a cluster has a node");
        if failed_node.is_some() || self.nodes[node].share.is_preferred {
            return node;
        }
        // A part shares its machine with the node that was ejected, often for lack of CPU time. A
        // packet per request would then measure that machine's network, and not the other nodes.
        *self.fallback_node.get_or_insert(node)
    }

    /// Returns the slot for the next request to `node`, unless no connection is free.
    pub fn acquire_slot(&mut self, node: usize) -> Option<usize> {
        loop {
            let index = self.nodes[node].available.pop_front()?;
            let slot = &mut self.slots[index];
            slot.is_listed = false;
            if slot.connection.as_ref().is_some_and(Connection::has_capacity) {
                return Some(index);
            }
        }
    }

    /// `index` must be the last result of [`Self::acquire_slot`]. [`Self::flush_requests`] must follow.
    pub fn send_request(
        &mut self,
        index: usize,
        request: &HttpRequest,
        ticket: Ticket,
        on_end: &mut impl OnEnd,
    ) {
        let Slot { node, connection, .. } = &mut self.slots[index];
        let connection = connection.as_mut().expect("an acquired slot has a connection");
        let endpoint = &self.nodes[*node].endpoint;
        let result = connection.send_request(endpoint, request, ticket, &mut self.buffers, on_end);
        self.update_slot(index, result, on_end);
        self.unflushed_slots.push(index);
    }

    /// Connections are used in turn, so requests share a write only if the thread has a backlog.
    pub fn flush_requests(&mut self, on_end: &mut impl OnEnd) {
        self.fallback_node = None;
        self.unflushed_slots.sort_unstable();
        self.unflushed_slots.dedup();
        while let Some(index) = self.unflushed_slots.pop() {
            if let Some(connection) = &mut self.slots[index].connection {
                let result = connection.flush_requests(&mut self.buffers);
                self.update_slot(index, result, on_end);
            }
        }
    }

    /// Serves the connections for a short time, while no request is open.
    pub fn poll_idle_connections(&mut self) -> anyhow::Result<()> {
        self.wait_for_events(SCAN_INTERVAL)?;
        self.handle_events(Duration::ZERO, &mut |_, _: Option<HttpResponse>| {});
        Ok(())
    }

    /// Must be followed by [`Self::handle_events`].
    pub fn wait_for_events(&mut self, timeout: Duration) -> anyhow::Result<()> {
        if !timeout.is_zero() {
            self.timer.start(timeout)?;
        }
        match self.poll.poll(&mut self.events, timeout.is_zero().then_some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            result => result.context("cannot poll the connections"),
        }
    }

    /// `now` is on the clock of the tickets' deadlines.
    pub fn handle_events(&mut self, now: Duration, on_end: &mut impl OnEnd) {
        let events = std::mem::replace(&mut self.events, Events::with_capacity(0));
        for event in &events {
            let Token(index) = event.token();
            if let Some(Slot { node, connection: Some(connection), .. }) = self.slots.get_mut(index)
            {
                let endpoint = &self.nodes[*node].endpoint;
                let result = connection.handle_event(event, endpoint, &mut self.buffers, on_end);
                self.update_slot(index, result, on_end);
            }
        }
        self.events = events;
        if Instant::now() >= self.next_scan {
            self.scan_slots(now, on_end);
        }
        (0..self.nodes.len()).for_each(|node| self.open_connections(node));
    }

    fn scan_slots(&mut self, now: Duration, on_end: &mut impl OnEnd) {
        let instant = Instant::now();
        self.next_scan = instant + SCAN_INTERVAL;
        self.nodes.iter_mut().for_each(|node| node.has_recent_failure = false);
        for index in 0..self.slots.len() {
            let Slot { connection: Some(connection), connect_deadline, .. } =
                &mut self.slots[index]
            else {
                continue;
            };
            let result = match connect_deadline.is_some_and(|deadline| instant >= deadline) {
                true => Err(anyhow!("no answer within {CONNECT_TIMEOUT:?}")),
                false => connection.expire_requests(now, &mut self.buffers, on_end),
            };
            self.update_slot(index, result, on_end);
        }
    }

    /// Lists or closes the connection at `index`, after a call of it that gave `result`.
    fn update_slot(&mut self, index: usize, result: anyhow::Result<()>, on_end: &mut impl OnEnd) {
        let slot = &mut self.slots[index];
        let node = &mut self.nodes[slot.node];
        if let Some(mut connection) =
            slot.connection.take_if(|it| result.is_err() || it.is_finished())
        {
            // The socket is about to be closed.
            let _ = connection.expire_requests(Duration::MAX, &mut self.buffers, on_end);
            self.buffers.discard_output();
            node.empty_slots.push(index);
            match slot.connect_deadline.take() {
                Some(_) => node.record_failure(result.err()),
                None => node.open_count -= 1,
            }
        } else if slot.connection.as_ref().is_some_and(Connection::has_capacity) {
            node.open_count += usize::from(slot.connect_deadline.take().is_some());
            if !std::mem::replace(&mut slot.is_listed, true) {
                node.available.push_back(index);
            }
        }
    }

    fn open_connections(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        while !node.has_recent_failure
            && node.count_handshakes() < HANDSHAKE_COUNT_MAX
            && let Some(&index) = node.empty_slots.last()
        {
            let open_connection = || {
                let addresses = &node.endpoint.addresses;
                let address_index = node.failure_count.checked_rem(addresses.len());
                let address = addresses[address_index.context("the host is unknown")?];
                let mut connection = Connection::open(&node.endpoint, address)?;
                let interest = Interest::READABLE | Interest::WRITABLE;
                self.poll.registry().register(&mut connection.socket, Token(index), interest)?;
                Ok(connection)
            };
            match open_connection() {
                Ok(connection) => {
                    node.empty_slots.pop();
                    self.slots[index].connection = Some(connection);
                    self.slots[index].connect_deadline = Some(Instant::now() + CONNECT_TIMEOUT);
                }
                Err(error) => node.record_failure(Some(error)),
            }
        }
    }
}

impl NodePool {
    fn count_handshakes(&self) -> usize {
        self.share.connection_count - self.open_count - self.empty_slots.len()
    }

    fn record_failure(&mut self, error: Option<anyhow::Error>) {
        // The attempts that started together count once, so that the next ones use the next address.
        self.failure_count += usize::from(!self.has_recent_failure);
        (self.has_recent_failure, self.last_error) = (true, error);
    }

    fn take_error(&mut self) -> anyhow::Error {
        let cause = self.last_error.take().unwrap_or_else(|| anyhow!("timeout"));
        cause.context(format!("cannot connect to {}", self.endpoint.uri))
    }
}
