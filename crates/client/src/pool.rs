//! The cached cluster map, and lazily opened connections to each node.

mod map_cache;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_dial::limit_exchange;
use bursa_protocol::{
    Asset, ClusterMap, LedgerOperation, NodeId, NodeInfo, Operation, READ_CANCEL_VERSION, Request,
    RequestError, Response, ShardId,
};
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, sleep};

use self::map_cache::MapCache;
use crate::router::STALL_INTERVAL;
use crate::session::{ResponseStream, Session};
use crate::{ClientError, Connector};

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A failed connection attempt answers for this long, which limits the rate of attempts.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

/// Large batches have connections of their own, so that they do not delay other requests.
const LARGE_BATCH_LENGTH_MIN: usize = 1024;
const LARGE_BATCH_LINK_COUNT: u32 = 4;

/// A probe is repeated on a second connection once the first has been silent for this long.
const STANDBY_DELAY: Duration = Duration::from_secs(1);
const STANDBY_LINK_INDEX: u32 = LARGE_BATCH_LINK_COUNT + 1;

/// A probe also waits behind the batches of a slow path, which no replacement helps. So a connection
/// for large batches is replaced for its silence only once in this time.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(60);

pub struct Pool {
    map: MapCache,
    connector: Arc<dyn Connector>,
    links: RwLock<HashMap<LinkKey, Link>>,
    replacement_times: Arc<Mutex<HashMap<LinkKey, Instant>>>,
}

/// A node, and the index of a connection to it.
type LinkKey = (NodeId, u32);

/// A connection attempt, whose outcome all requests to the node share.
type Link = Shared<BoxFuture<'static, Result<Arc<Session>, ConnectFailure>>>;

#[derive(Clone)]
struct ConnectFailure {
    error: ClientError,
    expires_at: Instant,
}

impl ConnectFailure {
    fn new(node: NodeId, error: &io::Error) -> Self {
        let error = get_refusal(error).map_or_else(
            || ClientError::NodeUnreachable { node, detail: error.to_string() },
            ClientError::Request,
        );
        Self { error, expires_at: Instant::now() + RECONNECT_DELAY }
    }
}

impl Pool {
    pub fn new(map: Arc<ClusterMap>, connector: Arc<dyn Connector>) -> Self {
        Self {
            map: MapCache::new(map),
            connector,
            links: RwLock::default(),
            replacement_times: Arc::default(),
        }
    }

    /// Returns a pool that shares only the cached map with this one.
    pub fn with_connector(&self, connector: Arc<dyn Connector>) -> Self {
        Self {
            map: self.map.for_thread(),
            connector,
            links: RwLock::default(),
            replacement_times: Arc::default(),
        }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.map.get_map()
    }

    pub fn get_assets(&self) -> Arc<[Asset]> {
        self.map.get_assets()
    }

    /// Ignores a map that is older than the cached one or belongs to another cluster.
    pub fn set_map(&self, map: Arc<ClusterMap>) {
        self.map.set_map(map);
    }

    /// After an error, or if the future is dropped, nothing was sent.
    pub async fn send_request(
        &self,
        node: NodeId,
        request: Request,
        deadline: Option<Instant>,
    ) -> Result<ResponseStream, ClientError> {
        let session = self.open_session((node, get_link_index(&request))).await?;
        let is_cancellable = request.is_cancellable()
            && self.get_map().target_cluster_version >= READ_CANCEL_VERSION;
        let responses = session.send_request(request, deadline).await;
        let mut responses = responses.ok_or_else(|| create_closed_error(node))?;
        responses.is_cancellable = is_cancellable;
        Ok(responses)
    }

    /// Sends `request` once, with no timeout, and returns its first response.
    pub async fn fetch_response(
        &self,
        node: NodeId,
        request: Request,
    ) -> Result<Response, ClientError> {
        self.fetch_link_response((node, get_link_index(&request)), request).await
    }

    /// Like [`Self::fetch_response`], for a small read that waits for a commit. It is also sent on
    /// the shard's connection for large batches, whose path may have failed alone.
    pub async fn fetch_probe_response(
        &self,
        node: NodeId,
        shard: ShardId,
        operation: Operation,
    ) -> Result<Response, ClientError> {
        let (started_at, request) = (Instant::now(), Request::Shard { shard, operation });
        let batch_key = (node, get_batch_link_index(shard));
        let batch_session = self.find_session(batch_key).filter(|session| {
            session.get_last_response_time().is_none_or(|it| it.elapsed() >= STALL_INTERVAL)
        });
        if let Some(session) = batch_session.clone() {
            // Any response counts, so the stream is not needed. A full queue will cause others.
            drop(session.send_request(request.clone(), None).now_or_never());
        }
        let response = self.probe_with_standby(node, request).await?;
        if let Some(session) = batch_session {
            self.start_silence_check(batch_key, session, started_at);
        }
        Ok(response)
    }

    /// Closes `session` if it still delivers nothing after [`STANDBY_DELAY`], although another
    /// connection has completed the probe that both got at `probed_at`.
    fn start_silence_check(&self, key: LinkKey, session: Arc<Session>, probed_at: Instant) {
        let replacement_times = Arc::clone(&self.replacement_times);
        tokio::spawn(async move {
            sleep(STANDBY_DELAY).await;
            let mut times = replacement_times.lock();
            if session.get_last_response_time() < Some(probed_at)
                && !session.is_closed()
                && times.get(&key).is_none_or(|it| it.elapsed() >= REPLACEMENT_INTERVAL)
            {
                times.insert(key, Instant::now());
                session.close();
            }
        });
    }

    /// If a new connection completes `request` while the open ones deliver nothing, their path has
    /// failed, and it replaces them. Silence alone would not show that, since the node may only be slow.
    async fn probe_with_standby(
        &self,
        node: NodeId,
        request: Request,
    ) -> Result<Response, ClientError> {
        let (started_at, standby_key) = (Instant::now(), (node, STANDBY_LINK_INDEX));
        let is_silent = |session: &Session| session.get_last_response_time() < Some(started_at);
        let find_silent_session =
            |index| self.find_session((node, index)).filter(|it| is_silent(it));
        let standby_probe = async {
            sleep(STANDBY_DELAY).await;
            find_silent_session(0)?;
            let response = self.fetch_link_response(standby_key, request.clone()).await.ok()?;
            find_silent_session(0)?;
            (0..STANDBY_LINK_INDEX).filter_map(find_silent_session).for_each(|it| it.close());
            let mut links = self.links.write();
            let standby = links.remove(&standby_key);
            links.extend(standby.map(|link| ((node, 0), link)));
            Some(response)
        };
        tokio::select! {
            biased;
            result = self.fetch_response(node, request.clone()) => {
                // A standby that is kept would share the next failure of the path.
                self.links.write().remove(&standby_key);
                result
            }
            Some(response) = standby_probe => Ok(response),
        }
    }

    async fn fetch_link_response(
        &self,
        key @ (node, _): LinkKey,
        request: Request,
    ) -> Result<Response, ClientError> {
        let responses = self.open_session(key).await?.send_request(request, None).await;
        match responses.ok_or_else(|| create_closed_error(node))?.receive_response().await {
            Some(Response::Failed(error)) => Err(error.into()),
            Some(response) => Ok(response),
            None => Err(create_closed_error(node)),
        }
    }

    /// Returns when `node` last answered a small request with anything but a cluster map.
    pub fn get_last_response_time(&self, node: NodeId) -> Option<Instant> {
        self.find_session((node, 0))?.get_last_response_time()
    }

    pub async fn refresh_map_from_endpoint(&self) {
        if let Some(map) = self.connector.fetch_endpoint_map().await {
            self.set_map(map);
        }
    }

    pub fn list_unhealthy_nodes(&self) -> Vec<NodeId> {
        self.connector.list_unhealthy_nodes()
    }

    fn find_session(&self, key: LinkKey) -> Option<Arc<Session>> {
        self.links.read().get(&key)?.peek()?.as_ref().ok().cloned()
    }

    async fn open_session(&self, key: LinkKey) -> Result<Arc<Session>, ClientError> {
        match self.find_session(key).filter(|session| !session.is_closed()) {
            Some(session) => Ok(session),
            None => self.get_link(key)?.await.map_err(|failure| failure.error),
        }
    }

    fn get_link(&self, key @ (node, _): LinkKey) -> Result<Link, ClientError> {
        let find_link = |links: &HashMap<LinkKey, Link>| {
            links.get(&key).filter(|link| is_current(link)).cloned()
        };
        if let Some(link) = find_link(&self.links.read()) {
            return Ok(link);
        }
        let mut links = self.links.write();
        if let Some(link) = find_link(&links) {
            return Ok(link);
        }
        let map = self.get_map();
        if !map.is_member(node) {
            let detail = "it is not in the cluster map".into();
            return Err(ClientError::NodeUnreachable { node, detail });
        }
        let link = self.open_link(node, &map.nodes[node as usize]);
        links.insert(key, link.clone());
        Ok(link)
    }

    fn open_link(&self, node: NodeId, info: &NodeInfo) -> Link {
        let (connection, host) = (self.connector.connect(node, info), info.host.clone());
        // The attempt must finish even if every request that waits for it is dropped.
        let attempt = tokio::spawn(async move {
            let result = limit_exchange(&host, CONNECT_TIMEOUT, connection).await;
            result.map(Session::start).map_err(|error| ConnectFailure::new(node, &error))
        });
        let link = attempt.map(move |result| {
            result.unwrap_or_else(|error| Err(ConnectFailure::new(node, &error.into())))
        });
        let link = link.boxed().shared();
        // `peek` shows only the outcome of a link that has been polled.
        tokio::spawn(link.clone().map(drop));
        link
    }
}

fn get_link_index(request: &Request) -> u32 {
    let (Request::Shard { shard, operation } | Request::Forwarded { shard, operation, .. }) =
        request
    else {
        return 0;
    };
    match operation {
        Operation::Ledger(
            LedgerOperation::Transfer { transfers, .. }
            | LedgerOperation::DetailedTransfer { transfers, .. }
            | LedgerOperation::Movements { transfers, .. }
            | LedgerOperation::Resend { transfers, .. }
            | LedgerOperation::Hold { rows: transfers, .. },
        ) if transfers.len() >= LARGE_BATCH_LENGTH_MIN => get_batch_link_index(*shard),
        _ => 0,
    }
}

fn get_batch_link_index(shard: ShardId) -> u32 {
    1 + shard % LARGE_BATCH_LINK_COUNT
}

fn is_current(link: &Link) -> bool {
    match link.peek() {
        None => true,
        Some(Ok(session)) => !session.is_closed(),
        Some(Err(failure)) => Instant::now() < failure.expires_at,
    }
}

/// Returns the node's reason if `error` means that it refused the connection's credentials.
pub fn get_refusal(error: &io::Error) -> Option<RequestError> {
    error.get_ref()?.downcast_ref().cloned()
}

pub fn create_closed_error(node: NodeId) -> ClientError {
    ClientError::NodeUnreachable { node, detail: "the connection was closed".into() }
}
