"""Clients reach a TLS cluster under a name that is no node's host."""

import itertools
import json
import select
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from socketserver import BaseRequestHandler, ThreadingTCPServer

import httpx
import pytest
from faulty_network import Fault, run_tcp_proxy
from local_cluster import LocalCluster, find_free_ports, get_binary, run_cluster

from bursa import Client, Transfer, UnavailableError

OPTIONS = "--shards 2 --accounts 4 --initial-balance 1000"
# On loopback, but in no certificate unless it is added.
BALANCER_HOST = "127.0.0.9"


@contextmanager
def run_balancer(endpoints: list[str]) -> Iterator[str]:
    """Pass TCP connections to `endpoints` in turn, and yield the balancer's URL."""
    ports = itertools.cycle(httpx.URL(endpoint).port or 0 for endpoint in endpoints)

    class Handler(BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", next(ports))) as node:
                peers = {self.request: node, node: self.request}
                while True:
                    source = select.select(list(peers), [], [])[0][0]
                    if not (data := source.recv(65536)):
                        return
                    peers[source].sendall(data)

    with ThreadingTCPServer((BALANCER_HOST, 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"https://{BALANCER_HOST}:{server.server_address[1]}"
        finally:
            server.shutdown()


def connect_client(cluster: LocalCluster, url: str, timeout: float = 30) -> Client:
    return Client([url], cluster.token, ca_file=cluster.directory / "ca.pem", timeout=timeout)


def assert_each_node_pays(cluster: LocalCluster, endpoints: list[str]) -> None:
    for endpoint in endpoints:
        with run_balancer([endpoint]) as url, connect_client(cluster, url) as client:
            assert client.send_transfer(Transfer(0, 1, 1)).is_paid


def test_init_and_add_node_issue_the_names(data_directory: Path) -> None:
    options = f"{OPTIONS} --tls-name Ledger.Example.com.,{BALANCER_HOST}"
    with run_cluster(data_directory, options) as cluster:
        port = find_free_ports(2)
        assert cluster.run_command(f"cluster add-node --port {port}").returncode == 0
        cluster.start_node(3)
        assert_each_node_pays(cluster, [*cluster.endpoints, f"https://127.0.0.1:{port}"])

        with run_balancer(cluster.endpoints) as url:
            with httpx.Client(
                verify=ssl.create_default_context(cafile=data_directory / "ca.pem"), trust_env=False
            ) as session:
                extensions = {"sni_hostname": "ledger.example.com"}
                assert session.get(f"{url}/healthz", extensions=extensions).is_success
            config = f'endpoints = ["{url}"]\ntoken = "{cluster.token}"\nca_file = "ca.pem"\n'
            cluster.config_path.write_text(config)
            assert json.loads(cluster.run_command("balance 2 --json").stdout)["balance"] == "1000"


def test_names_are_added_to_a_running_cluster(data_directory: Path) -> None:
    with run_cluster(data_directory, f"{OPTIONS} --tls") as cluster:
        with (
            run_balancer(cluster.endpoints) as url,
            connect_client(cluster, url, timeout=1) as client,
            pytest.raises(UnavailableError, match="mismatch"),
        ):
            client.get_account(0)

        assert cluster.run_command(f"cluster set-tls-names {BALANCER_HOST}").returncode == 0
        for node in range(3):
            cluster.kill_node(node)
            cluster.start_node(node)
            assert cluster.run_command("status --wait 60s").returncode == 0
        assert_each_node_pays(cluster, cluster.endpoints)


@pytest.mark.parametrize("fault", ["drop", "reset", "corrupt", "stall"])
def test_a_command_retries_its_first_connection(data_directory: Path, fault: Fault) -> None:
    with (
        run_cluster(data_directory, f"{OPTIONS} --tls") as cluster,
        run_tcp_proxy(cluster.endpoints[0]) as proxy,
    ):
        faults = [fault] * 3
        proxy.select_fault = lambda is_response: faults.pop() if is_response and faults else None
        config = f'endpoints = ["{proxy.url}"]\ntoken = "{cluster.token}"\nca_file = "ca.pem"\n'
        cluster.config_path.write_text(config)
        result = cluster.run_command("balance 2 --json --timeout 60")
        assert (result.returncode, result.stderr, faults) == (0, "", [])


@pytest.mark.parametrize("name", ["lb:443", "*.example.com", "NODE-1.bursa.invalid.", ""])
def test_invalid_name_creates_nothing(data_directory: Path, name: str) -> None:
    command = [get_binary(), "init", "--data-dir", str(data_directory), "--tls-name", name]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, data_directory.exists()) == (2, False)
    assert "--tls-name" in result.stderr
