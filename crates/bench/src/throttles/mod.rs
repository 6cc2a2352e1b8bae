//! Slows the disk, the link or the CPU of local nodes from outside their processes, so that a node
//! needs no code for it and may be of any version.

mod cpu;
mod disk;
mod link;

use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, anyhow};
use bursa_protocol::NodeId;
use bursa_workload::{Fault, FaultAction};

use self::cpu::CpuThrottle;
use self::disk::SyncInterceptor;
use self::link::Network;

/// What the faults of a workload need from before the start of the nodes.
#[derive(Default)]
pub struct Throttles {
    /// Indexed by node. Empty without a `slow_disk` fault.
    interceptors: Vec<SyncInterceptor>,
    /// Absent without a `slow_link` fault.
    network: Option<Network>,
}

/// Ends its fault when it is dropped.
pub type ThrottleGuard = Box<dyn Send + Sync>;

impl Throttles {
    /// A `slow_link` fault moves the calling thread into a new network namespace, so no thread that
    /// will connect to a node may exist yet.
    pub fn prepare(faults: &[Fault], node_count: usize) -> anyhow::Result<Self> {
        let has_action = |action| faults.iter().any(|fault| fault.action == action);
        let network = has_action(FaultAction::SlowLink).then(|| Network::create(node_count));
        let network = network.transpose().context(
            "the fault slow_link needs the command ip, /dev/net/tun and the privilege to create \
             network namespaces; run as root, or under `unshare --map-root-user`",
        )?;
        let interceptor_count = if has_action(FaultAction::SlowDisk) { node_count } else { 0 };
        let interceptors = (0..interceptor_count).map(|_| SyncInterceptor::default()).collect();
        Ok(Self { interceptors, network })
    }

    /// Returns the nodes' addresses, unless they are on the loopback interface.
    pub(crate) fn list_hosts(&self) -> Option<Vec<String>> {
        self.network.as_ref().map(Network::list_hosts)
    }

    pub(crate) fn spawn_node(&self, node: NodeId, command: &mut Command) -> anyhow::Result<Child> {
        // A child inherits the namespace and the filter of the thread that spawns it.
        let interceptor = self.interceptors.get(node as usize);
        let (child, listener) = run_on_new_thread(|| {
            if let Some(network) = &self.network {
                network.enter_namespace(node)?;
            }
            let listener = interceptor.map(|_| disk::install_filter()).transpose().context(
                "the fault slow_disk needs seccomp notifications, which Linux has from 5.8",
            )?;
            Ok((command.spawn()?, listener))
        })?;
        if let Some((interceptor, listener)) = interceptor.zip(listener) {
            interceptor.serve_listener(listener);
        }
        Ok(child)
    }

    /// `fault` must be one of those given to [`Self::prepare`].
    pub(crate) fn start_fault(
        &self,
        fault: &Fault,
        node: NodeId,
        process_id: u32,
    ) -> anyhow::Result<ThrottleGuard> {
        let delay = Duration::from_millis(fault.slowdown.delay_ms);
        Ok(match (fault.action, self.interceptors.get(node as usize), &self.network) {
            (FaultAction::SlowDisk, Some(interceptor), _) => {
                Box::new(interceptor.delay_syncs(delay))
            }
            (FaultAction::SlowLink, _, Some(network)) => {
                Box::new(network.throttle_link(node, delay, fault.slowdown.loss_fraction)?)
            }
            (FaultAction::SlowCpu, ..) => {
                Box::new(CpuThrottle::start(process_id, fault.slowdown.cpu_fraction)?)
            }
            (action, ..) => return Err(anyhow!("the nodes were not started for {action}")),
        })
    }
}

fn run_on_new_thread<T: Send>(
    task: impl FnOnce() -> anyhow::Result<T> + Send,
) -> anyhow::Result<T> {
    std::thread::scope(|scope| scope.spawn(task).join().expect("the task does not panic"))
}
