"""A cluster of `bursa node` processes on loopback."""

import atexit
import os
import random
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import httpx

from bursa import Client

WAIT_TIMEOUT_SECONDS = 60
PORTS_PER_NODE = 2
# Below the ephemeral range, so that no outgoing connection takes a port before a node binds it.
BASE_PORTS = range(10_000, 30_000, PORTS_PER_NODE)

port_reservations = ExitStack()
atexit.register(port_reservations.close)


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "client.toml"
        config = tomllib.loads(self.config_path.read_text())
        self.endpoints: list[str] = config["endpoints"]
        self.token: str = config["token"]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def start_node(self, node: int) -> None:
        command = [get_binary(), "node", "--data-dir", str(self.directory / f"node-{node}")]
        environment = os.environ | {"BURSA_RUNTIME_DIR": str(self.get_runtime_directory(node))}
        with (self.directory / f"node-{node}.log").open("ab") as log:
            self.processes[node] = subprocess.Popen(
                command, stdout=log, stderr=log, env=environment
            )

    def get_runtime_directory(self, node: int) -> Path:
        return self.directory / f"runtime-{node}"

    def power_off_node(self, node: int) -> None:
        self.kill_node(node)
        shutil.rmtree(self.get_runtime_directory(node))

    def kill_node(self, node: int) -> None:
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def pause_node(self, node: int) -> None:
        self.processes[node].send_signal(signal.SIGSTOP)

    def resume_node(self, node: int) -> None:
        self.processes[node].send_signal(signal.SIGCONT)

    def run_command(self, arguments: str) -> subprocess.CompletedProcess[str]:
        """Run a client command of `bursa`. `arguments` is split at white space."""
        command = [get_binary(), *arguments.split(), "--config", str(self.config_path)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def get_path(self, path: str, node: int = 0) -> httpx.Response:
        """Send a GET request to a cluster that serves plain HTTP."""
        headers = {"Authorization": f"Bearer {self.token}"}
        response = httpx.get(self.endpoints[node] + path, headers=headers, trust_env=False)
        return response.raise_for_status()


@contextmanager
def run_cluster(directory: Path, options: str, node_count: int = 3) -> Iterator[LocalCluster]:
    """Run `bursa init` with `options`, start the nodes, and wait until every shard answers."""
    base_port = find_free_ports(node_count * PORTS_PER_NODE)
    options += f" --nodes {node_count} --base-port {base_port}"
    command = [get_binary(), "init", "--data-dir", str(directory), *options.split()]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    cluster = LocalCluster(directory)
    try:
        for node in range(node_count):
            cluster.start_node(node)
        with Client.from_config(cluster.config_path, timeout=WAIT_TIMEOUT_SECONDS) as client:
            client.run_audit()
        yield cluster
    finally:
        for node in list(cluster.processes):
            cluster.kill_node(node)


def get_binary() -> str:
    return os.environ["BURSA_BINARY"]


def find_free_ports(count: int) -> int:
    """Return the first of `count` consecutive free ports, and reserve them until exit.

    As in the server's `find_free_base_port`, the reservation is a UDP socket. It keeps concurrent
    tests from taking the TCP ports of a node that is stopped.
    """
    while True:
        first = random.choice(BASE_PORTS)
        with suppress(OSError), ExitStack() as reservations:
            for port in range(first, first + count):
                reservation = reservations.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                reservation.bind(("127.0.0.1", port))
                socket.create_server(("127.0.0.1", port)).close()
            port_reservations.push(reservations.pop_all())
            return first


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {WAIT_TIMEOUT_SECONDS} s"
        time.sleep(0.05)
