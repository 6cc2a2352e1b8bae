//! Starts the threads of a node process, and shuts it down.

use std::io;
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bursa_api::ApiState;
use bursa_budget::{Encoders, MemoryBudget};
use bursa_replica::{Node, NodeConfig, NodeOptions};
use bursa_storage::StorageError;
use tokio::net::TcpListener;
use tokio::runtime::{self, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{oneshot, watch};

use crate::bootstrap::{Bootstrap, create_requested_state};
use crate::clients::{
    ClientLimits, ClientThreads, HttpServer, Sessions, get_default_thread_count, start_gateway,
};
use crate::connection_table::ConnectionTable;
use crate::descriptors::ConnectionLimits;
use crate::driver::{Clock, Driver, Event, Heartbeats, Inbox, JobPools};
use crate::heap::{estimate_working_bytes, prefault_heap};
use crate::logging::LogQueue;
use crate::peer::{
    Dialer, Links, Network, OPERATOR_PROCESS_ID, Partition, check_peer_versions, serve_peers,
};
use crate::setup::NodeDirectory;
use crate::socket::bind_listener;
use crate::supervisor::{self, SUPERVISED_VARIABLE};
use crate::tls::{Tls, verify_cluster};
use crate::usage::{UsageMonitor, measure_memory_limit};

/// The memory for requests, and as much for pages. HTTP and the binary protocol each have both, and
/// HTTP/2 has as much for open streams.
const CLIENT_BUDGET_BYTES: usize = 192 << 20;

/// Admitted transfers may use this fraction of the node's memory if that is more. Those that
/// wait for a congested shard hold part of it, in proportion to the rate that the machine serves.
const TRANSFER_MEMORY_DIVISOR: u64 = 24;

/// Each holds a page in several forms at once, which no budget covers.
const ENCODER_COUNT_MAX: usize = 3;

/// Touching more memory before it serves would delay a node's restart.
const STARTUP_PREFAULT_BYTES: u64 = 1 << 30;

/// The exit code of a command that fails with an error.
const FAILURE_EXIT_CODE: i32 = 2;

/// A node rarely has large entries of more shards than this at once.
const WORKER_COUNT_DEFAULT_MAX: usize = 6;

/// Applying this much takes several times as long as passing it to a worker and back.
const LARGE_STEP_BYTES: usize = 48 << 10;

/// Lets the last replies and handover messages leave before the process exits.
const EXIT_DELAY: Duration = Duration::from_millis(50);

/// Runs the node of `node_directory` until SIGTERM, SIGINT or a fatal disk error.
///
/// With a `state_directory`, it writes nothing to `node_directory`.
///
/// It takes over the process: it installs the logger and a panic hook, and its threads and its
/// lock last until the process exits, which the caller must do next. Once the logger is installed,
/// an error exits the process.
pub fn run_node(
    node_directory: &Path,
    state_directory: Option<&Path>,
    recover: bool,
) -> anyhow::Result<()> {
    let directory = NodeDirectory::load(node_directory)?.with_state_directory(state_directory)?;
    let tls = Tls::new(directory.settings.node, &directory.credentials)?;
    verify_cluster(&directory.credentials, directory.initial_map.cluster_id)?;
    std::mem::forget(directory.acquire_lock()?);
    let log = LogQueue::install(directory.settings.log_format)?;
    let Err(error) = serve_node(node_directory, directory, tls, recover) else {
        log.flush_lines();
        return Ok(());
    };
    // The caller's own report would block on a standard error that nobody reads.
    log.push_line(format!("error: {error:#}\n").into_bytes());
    log.flush_lines();
    std::process::exit(FAILURE_EXIT_CODE)
}

fn serve_node(
    node_directory: &Path,
    directory: NodeDirectory,
    tls: Tls,
    recover: bool,
) -> anyhow::Result<()> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let (tuning, info) = (&directory.settings.tuning, directory.get_node_info());
    let peer_threads = tuning.peer_threads.unwrap_or(1);
    let members = directory.initial_map.get_members();
    let host_node_count = members.filter(|(_, member)| member.host == info.host).count();
    let node_count = directory.initial_map.get_members().count();
    let default_thread_count = get_default_thread_count(core_count, node_count, host_node_count);
    let thread_count = tuning.client_threads.map_or(default_thread_count, |count| count as usize);
    let core_runtime = start_runtime("core", peer_threads as usize)?.handle();
    let dialer = Dialer::new(directory.settings.node, OPERATOR_PROCESS_ID, tls.clone());
    core_runtime.block_on(check_peer_versions(&dialer, &directory.initial_map))?;
    let peers = Port::open(core_runtime, &directory, info.peer_port)?;
    let client_threads = Arc::new(ClientThreads::start(thread_count)?);
    let client_runtime = client_threads.get_runtimes()[0].clone();
    let clients = Port::open(&client_runtime, &directory, info.client_port)?;
    ignore_hangups(&client_runtime)?;
    let usage = Arc::new(UsageMonitor::new(directory.get_state_path(), tls.clone()));
    let (watched, path) = (tls.clone(), node_directory.to_owned());
    let (cluster_id, node) = (directory.initial_map.cluster_id, directory.settings.node);
    spawn_thread("tls-reload", move || watched.run_reloads(&path, cluster_id, node))?;
    let process = Process { directory, tls, usage, client_threads, core_count, host_node_count };
    let node = process.start_node(peers, clients, recover)?;
    client_runtime.block_on(node.wait_for_shutdown())
}

/// Log rotation and a closed terminal send SIGHUP, whose default action would kill the node.
fn ignore_hangups(runtime: &Handle) -> io::Result<()> {
    let _context = runtime.enter();
    let mut hangups = signal(SignalKind::hangup())?;
    runtime.spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::info!("ignoring SIGHUP; only a restart applies changed settings");
        }
    });
    Ok(())
}

/// A listener with the runtime that serves it. Peers and clients have separate threads, so that
/// no client load can delay a heartbeat.
struct Port {
    runtime: Handle,
    listener: TcpListener,
}

impl Port {
    fn open(runtime: &Handle, directory: &NodeDirectory, port: u16) -> anyhow::Result<Self> {
        let _context = runtime.enter();
        let listener = bind_listener((directory.settings.listen_address, port).into())?;
        Ok(Self { runtime: runtime.clone(), listener })
    }
}

fn start_runtime(name: &str, thread_count: usize) -> io::Result<&'static Runtime> {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(thread_count).enable_all();
    Ok(Box::leak(Box::new(builder.build()?)))
}

struct Process {
    directory: NodeDirectory,
    tls: Tls,
    usage: Arc<UsageMonitor>,
    client_threads: Arc<ClientThreads>,
    core_count: usize,
    /// The nodes that share this machine.
    host_node_count: usize,
}

struct RunningNode {
    inbox: Arc<Inbox>,
    http: HttpServer,
    failure: oneshot::Receiver<StorageError>,
}

impl Process {
    fn start_node(self, peers: Port, clients: Port, recover: bool) -> anyhow::Result<RunningNode> {
        let partition = Arc::new(Partition::default());
        if std::env::var_os(SUPERVISED_VARIABLE).is_some() {
            let partition = Arc::clone(&partition);
            spawn_thread("supervisor", move || supervisor::run_commands(&partition))?;
        }
        let node = self.directory.settings.node;
        let memory_bytes =
            measure_memory_limit(self.host_node_count).context("cannot read the size of memory")?;
        let working_bytes = estimate_working_bytes(&self.directory.initial_map, node, memory_bytes);
        prefault_heap(working_bytes, STARTUP_PREFAULT_BYTES, self.core_count)?;
        let clock = Clock::start();
        let (core, bootstrap) = self.open_core(clock, recover, memory_bytes)?;
        let worker_count = self.get_worker_count();
        if !core.is_map_confirmed() {
            tracing::info!(
                "there is no state: waiting for a peer that has any. If none has, check that the volumes \
                 are mounted. Only a cluster that has never run needs `bursa cluster bootstrap`"
            );
        }
        let continuity = core.get_continuity();
        let client_tls = self.directory.settings.client_tls.then(|| self.tls.clone());
        let (map_sender, map) = watch::channel(Arc::clone(core.get_map()));
        let inbox = Arc::new(Inbox::new());
        let bulk_runtime =
            start_runtime("bulk-io", (self.core_count / 4).clamp(1, 2))?.handle().clone();
        let network = Arc::new(Network::new(
            node,
            self.tls,
            map.clone(),
            inbox.clone(),
            partition,
            bulk_runtime,
        ));
        let limits = ConnectionLimits::for_process(
            map.borrow().get_members().count(),
            self.client_threads.get_runtimes().len(),
        );
        let thread_count = self.client_threads.get_runtimes().len();
        let encoders = Encoders::start(thread_count.min(ENCODER_COUNT_MAX))?;
        let transfer_bytes =
            CLIENT_BUDGET_BYTES.max((memory_bytes / TRANSFER_MEMORY_DIVISOR) as usize);
        let budget = MemoryBudget::with_transfer_capacity(CLIENT_BUDGET_BYTES, transfer_bytes);
        let usage = Arc::clone(&self.usage);
        spawn_thread("usage", move || usage.run_scans())?;

        let jobs = JobPools::start(self.core_count, worker_count, &inbox)?;
        let links = Links::new(network.clone(), peers.runtime.clone());
        let (confirmation_sender, map_confirmation) = oneshot::channel();
        let driver =
            Driver::new(core, clock, inbox.clone(), jobs, links, map_sender, confirmation_sender);
        let token_lease = Arc::clone(&network.token_lease);
        let sessions = Arc::new(Sessions::new(
            inbox.clone(),
            map.clone(),
            token_lease.clone(),
            self.usage,
            budget,
            encoders.clone(),
        ));
        let (failure_sender, failure) = oneshot::channel();
        let (heartbeats, runtime) = (Arc::<Heartbeats>::default(), start_runtime("heartbeat", 1)?);
        let links = Links::new(network.clone(), runtime.handle().clone());
        runtime.spawn(Arc::clone(&heartbeats).run(clock, links));
        peers.runtime.spawn(async move { drop(failure_sender.send(driver.run(heartbeats).await)) });

        tracing::info!(
            node,
            ?continuity,
            client_address = %clients.listener.local_addr()?,
            peer_address = %peers.listener.local_addr()?,
            client_connection_limit = limits.client_count,
            "node started"
        );
        peers.runtime.spawn(serve_peers(
            peers.listener,
            network.clone(),
            sessions.clone(),
            ConnectionTable::new(limits.peer_handshake_count),
            Arc::clone(&self.client_threads),
            Arc::clone(&bootstrap),
        ));
        // A node that lost its state has only its first map, whose tokens may have been revoked.
        let _ = map_confirmation.blocking_recv();
        bootstrap.record_live_cluster();
        let _context = clients.runtime.enter();
        let gateway =
            start_gateway(node, &network, &sessions, map, self.client_threads.get_pacers());
        let api = ApiState {
            is_removed: Arc::clone(&network.dialer.is_removed),
            client: gateway.client,
            node,
            encoders,
            token_lease,
        };
        sessions.set_gateway(&api.client);
        let limits = ClientLimits {
            connections: ConnectionTable::new(limits.client_count),
            http_budget: MemoryBudget::new(CLIENT_BUDGET_BYTES),
        };
        let http = HttpServer::start(
            clients.listener,
            client_tls,
            api,
            &self.client_threads,
            gateway.thread_clients,
            sessions,
            limits,
        );
        Ok(RunningNode { inbox, http, failure })
    }

    /// One core cannot run a step any sooner on another thread.
    fn get_worker_count(&self) -> usize {
        let default_count = (self.core_count * 3 / 4).min(WORKER_COUNT_DEFAULT_MAX);
        self.directory.settings.tuning.worker_threads.map_or(default_count, |count| count as usize)
    }

    fn open_core(
        &self,
        clock: Clock,
        recover: bool,
        memory_bytes: u64,
    ) -> anyhow::Result<(Node, Arc<Bootstrap>)> {
        let (node, runtime_store) =
            (self.directory.settings.node, self.directory.open_runtime_store()?);
        let disk = self.directory.open_disk()?;
        bursa_replica::check_stored_genesis(&*disk, &self.directory.initial_map)?;
        let has_had_state = self.directory.record_start()?;
        let is_first_state = create_requested_state(
            &disk,
            runtime_store.as_deref(),
            node,
            &self.directory.initial_map,
        )
        .context("cannot create the first state")?;
        let config = NodeConfig {
            node,
            initial_map: Arc::clone(&self.directory.initial_map),
            recover: recover && !is_first_state,
            seed: rand::random(),
            options: NodeOptions {
                large_step_bytes: (self.get_worker_count() > 0).then_some(LARGE_STEP_BYTES),
                core_count: (self.core_count / self.host_node_count.max(1)).max(1),
                runtime_store,
                trusts_rebooted_disks: self.directory.settings.trust_rebooted_disks,
                ..self.directory.settings.tuning.get_node_options(memory_bytes)
            },
        };
        let core = Node::open(config, Arc::clone(&disk), clock.get_time())
            .context("cannot open the state directory")?;
        let bootstrap = Bootstrap::open(disk, !core.is_map_confirmed() && !has_had_state)?;
        Ok((core, Arc::new(bootstrap)))
    }
}

impl RunningNode {
    async fn wait_for_shutdown(self) -> anyhow::Result<()> {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            error = self.failure => return match error? {
                StorageError::ClusterVersion(error) => Err(error.into()),
                StorageError::Io(error) if error.kind() == io::ErrorKind::InvalidInput => Err(error.into()),
                error => Err(error).context("the disk failed"),
            },
            _ = terminate.recv() => {}
            result = tokio::signal::ctrl_c() => result?,
        }
        tracing::info!("handing leaderships over");
        let (completion, handover) = oneshot::channel();
        self.inbox.push_event(Event::Shutdown(completion));
        // The core signals completion by dropping the sender.
        let _ = handover.await;
        self.http.drain_requests().await;
        tokio::time::sleep(EXIT_DELAY).await;
        tracing::info!("node stopped");
        Ok(())
    }
}

pub fn spawn_thread(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(work).map(drop)
}
