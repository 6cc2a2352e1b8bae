//! Delays and drops the IP packets between one node and its peers.
//!
//! Each node has a network namespace, with a veth pair to this process's, which routes between them.
//! None of them is connected to the machine's network. During a fault, the node's packets are routed
//! through a TUN device and a thread of this process, so the kernel needs no `netem`.

#![expect(unsafe_code, reason = "rustix has no safe `unshare`, and does not wrap TUN devices")]

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::process::{Command, Stdio};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bursa_protocol::NodeId;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::run_on_new_thread;
use crate::progress::print_status;

/// Ethernet's, which is the default of both kinds of device.
const MTU_BYTES: usize = 1500;

/// Further packets are dropped, as by a router.
const QUEUED_PACKET_COUNT_MAX: usize = 30_000;

/// How often an idle link checks whether its fault has ended.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);

/// Node K uses this routing table plus K.
const FIRST_TABLE: u32 = 1000;

pub struct Network {
    /// Indexed by node.
    namespaces: Vec<File>,
    devices: Vec<Arc<File>>,
}

/// Later packets take the direct route once this is dropped.
pub struct LinkThrottle {
    node: NodeId,
    /// The forwarding thread has a weak reference.
    _activity: Arc<()>,
}

impl Network {
    /// Moves the calling thread into the namespace of the router.
    pub fn create(node_count: usize) -> anyhow::Result<Self> {
        create_namespace()?;
        for (name, value) in
            [("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")]
        {
            let path = format!("/proc/sys/net/ipv4/{name}");
            fs::write(&path, value).with_context(|| format!("cannot write {path}"))?;
        }
        // Clients' packets always take the direct route.
        run_ip("link set lo up\nrule add pref 1 iif lo lookup main")?;
        let (mut namespaces, mut devices) = (Vec::new(), Vec::new());
        for node in 0..node_count as NodeId {
            let namespace = run_on_new_thread(create_namespace)?;
            let path = format!("/proc/{}/fd/{}", std::process::id(), namespace.as_raw_fd());
            let (router, host) = (get_address(node, 1), get_address(node, 2));
            devices.push(Arc::new(create_tun_device(&format!("slow{node}"))?));
            run_ip(&format!(
                "link add node{node} up type veth peer name uplink netns {path}
                address add {router}/24 dev node{node}
                link set slow{node} up txqueuelen {QUEUED_PACKET_COUNT_MAX}
                route add default dev slow{node} table {}
                rule add pref 1 iif slow{node} lookup main",
                FIRST_TABLE + node
            ))?;
            run_on_new_thread(|| {
                enter_namespace(&namespace)?;
                run_ip(&format!(
                    "link set lo up
                    link set uplink up
                    address add {host}/24 dev uplink
                    route add default via {router}"
                ))
            })?;
            namespaces.push(namespace);
        }
        Ok(Self { namespaces, devices })
    }

    pub fn list_hosts(&self) -> Vec<String> {
        (0..self.namespaces.len() as NodeId).map(|node| get_address(node, 2).to_string()).collect()
    }

    /// Moves the calling thread.
    pub fn enter_namespace(&self, node: NodeId) -> anyhow::Result<()> {
        enter_namespace(&self.namespaces[node as usize])
    }

    /// Both `delay` and `loss_fraction` apply in each direction.
    pub fn throttle_link(
        &self,
        node: NodeId,
        delay: Duration,
        loss_fraction: f64,
    ) -> anyhow::Result<LinkThrottle> {
        let (device, activity) = (Arc::clone(&self.devices[node as usize]), Arc::new(()));
        let weak_activity = Arc::downgrade(&activity);
        std::thread::spawn(move || forward_packets(&device, delay, loss_fraction, &weak_activity));
        change_rules("add", node)?;
        Ok(LinkThrottle { node, _activity: activity })
    }
}

impl Drop for LinkThrottle {
    fn drop(&mut self) {
        if let Err(error) = change_rules("delete", self.node) {
            print_status(format_args!("Cannot restore the link of node {}: {error:#}", self.node));
        }
    }
}

/// Returns once `activity` is dropped and the queued packets are delivered.
fn forward_packets(mut device: &File, delay: Duration, loss_fraction: f64, activity: &Weak<()>) {
    let (mut queue, mut buffer) = (VecDeque::<(Instant, Vec<u8>)>::new(), [0; MTU_BYTES]);
    while activity.strong_count() > 0 || !queue.is_empty() {
        let now = Instant::now();
        while let Some((_, packet)) = queue.pop_front_if(|(due, _)| *due <= now) {
            // A packet that the kernel refuses is lost.
            let _ = device.write(&packet);
        }
        let timeout = queue.front().map_or(IDLE_TIMEOUT, |(due, _)| *due - now);
        if activity.strong_count() == 0 {
            // The device may belong to the next fault already.
            std::thread::sleep(timeout);
        } else if let Ok(length) = device.read(&mut buffer) {
            if queue.len() < QUEUED_PACKET_COUNT_MAX && !rand::random_bool(loss_fraction) {
                queue.push_back((now + delay, buffer[..length].to_vec()));
            }
        } else {
            let timeout = Timespec::try_from(timeout).ok();
            let _ = poll(&mut [PollFd::new(device, PollFlags::IN)], timeout.as_ref());
        }
    }
}

fn change_rules(verb: &str, node: NodeId) -> anyhow::Result<()> {
    let (host, table) = (get_address(node, 2), FIRST_TABLE + node);
    run_ip(&format!(
        "rule {verb} pref 2 from {host} lookup {table}
        rule {verb} pref 2 to {host} lookup {table}"
    ))
}

fn get_address(node: NodeId, host_index: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(10 << 24 | node << 8 | host_index)
}

/// Moves the calling thread into a new network namespace, and returns that.
fn create_namespace() -> anyhow::Result<File> {
    // SAFETY: The flag leaves the table of file descriptors shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.context("cannot create a network namespace")?;
    Ok(File::open("/proc/thread-self/ns/net")?)
}

fn enter_namespace(namespace: &File) -> anyhow::Result<()> {
    Ok(move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?)
}

fn create_tun_device(name: &str) -> anyhow::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).custom_flags(libc::O_NONBLOCK);
    let device = options.open("/dev/net/tun").context("cannot open /dev/net/tun")?;
    // SAFETY: Zero is valid for every field.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(slot, byte)| *slot = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    // SAFETY: The request reads and writes exactly one such structure.
    let result = unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    ensure!(result == 0, "cannot create the TUN device {name}: {}", io::Error::last_os_error());
    Ok(device)
}

/// Runs one `ip` command per line, in the namespace of the calling thread.
fn run_ip(commands: &str) -> anyhow::Result<()> {
    let mut command = Command::new("ip");
    command.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().context("cannot run ip")?;
    writeln!(child.stdin.take().expect("stdin is piped"), "{commands}")?;
    let output = child.wait_with_output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "ip failed: {}", message.trim_end());
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    /// Like the fault, it needs root or `unshare --map-root-user`.
    #[test]
    fn a_cut_link_drops_the_packets_of_peers_but_not_of_clients() {
        let network = Network::create(2).unwrap();
        let [slow, peer] = [0, 1].map(|node| {
            let bind_socket = || {
                network.enter_namespace(node)?;
                Ok(UdpSocket::bind((get_address(node, 2), 0))?)
            };
            run_on_new_thread(bind_socket).unwrap()
        });
        let client = UdpSocket::bind((get_address(0, 1), 0)).unwrap();
        let send = |from: &UdpSocket, to: &UdpSocket, byte: u8| {
            from.send_to(&[byte], to.local_addr().unwrap()).unwrap();
        };
        let receive = |socket: &UdpSocket| {
            let mut buffer = [0];
            socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            socket.recv(&mut buffer).map(|_| buffer[0]).unwrap()
        };
        // Resolves the addresses, so that no later packet waits for that.
        send(&slow, &peer, 0);
        send(&peer, &slow, 0);
        assert_eq!([receive(&slow), receive(&peer)], [0, 0]);

        let throttle = network.throttle_link(0, Duration::ZERO, 1.0).unwrap();
        send(&peer, &slow, 1);
        send(&slow, &peer, 1);
        send(&client, &slow, 2);
        send(&slow, &client, 2);
        assert_eq!([receive(&slow), receive(&client)], [2, 2]);
        drop(throttle);
        send(&peer, &slow, 3);
        send(&slow, &peer, 3);
        assert_eq!([receive(&slow), receive(&peer)], [3, 3]);
    }
}
