"""A client that a forked process inherits, or that outlives the main thread."""

import multiprocessing
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import pytest
from local_cluster import LocalCluster

from bursa import Client
from bursa._io_loop import get_io_loop

FORK_CONTEXT = multiprocessing.get_context("fork")


class PortEchoHandler(BaseHTTPRequestHandler):
    """Returns a feed page whose cursor is the connection's source port."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        port = str(self.client_address[1])
        body = msgspec.json.encode({"events": [], "next_cursor": port, "unavailable_shards": []})
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def client() -> Iterator[Client]:
    with ThreadingHTTPServer(("127.0.0.1", 0), PortEchoHandler) as server:
        process = FORK_CONTEXT.Process(target=server.serve_forever, daemon=True)
        process.start()
        with Client([f"http://127.0.0.1:{server.server_port}"], "token") as client:
            yield client
        process.kill()
        process.join()


def test_a_forked_process_opens_its_own_connection(client: Client) -> None:
    parent_port = client.get_feed().next_cursor

    def assert_new_connection() -> None:
        with client:
            assert client.get_feed().next_cursor != parent_port

    child = FORK_CONTEXT.Process(target=assert_new_connection)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert not client.get_feed().events


def test_a_closed_client_stays_closed_after_a_fork(client: Client) -> None:
    def assert_closed() -> None:
        with pytest.raises(RuntimeError, match="closed"):
            client.get_feed()

    client.close()
    child = FORK_CONTEXT.Process(target=assert_closed)
    child.start()
    child.join()
    assert child.exitcode == 0


def test_a_host_name_is_resolved_after_the_main_thread_has_ended(client: Client) -> None:
    program = """
import atexit, sys, threading
from bursa import Client

def read_feed():
    with Client([sys.argv[1]], "token") as client:
        print(client.get_feed().events)

atexit.register(read_feed)
threading.Thread(target=lambda: (threading.main_thread().join(), read_feed())).start()
"""
    url = client._transport._endpoints[0].replace("127.0.0.1", "localhost")
    process = subprocess.run([sys.executable, "-c", program, url], capture_output=True, check=True)
    assert (process.stdout, process.stderr) == (b"[]\n[]\n", b"")


def test_a_fork_waits_for_the_io_loop(client: Client) -> None:
    """The loop may hold a lock, such as that of a module which it imports on first use."""
    lock, is_locked = threading.Lock(), threading.Event()

    def hold_lock() -> None:
        with lock:
            is_locked.set()
            time.sleep(0.5)

    def assert_unlocked() -> None:
        assert not lock.locked()
        client.get_feed()

    get_io_loop().call_soon_threadsafe(hold_lock)
    is_locked.wait()
    child = FORK_CONTEXT.Process(target=assert_unlocked)
    child.start()
    child.join()
    assert child.exitcode == 0


def test_forks_beside_open_transfers_disturb_neither_process(cluster: LocalCluster) -> None:
    program = """
import gc, os, sys, threading
from bursa import Client, Transfer

client, is_stopped, results = Client.from_config(sys.argv[1]), threading.Event(), []

def send_transfers():
    while not is_stopped.is_set():
        results.append(client.send_transfer(Transfer(0, 4, 1)))

threads = [threading.Thread(target=send_transfers) for _ in range(4)]
for thread in threads:
    thread.start()
for _ in range(10):
    if (child := os.fork()) == 0:
        with client:
            assert client.send_transfer(Transfer(0, 4, 1)).is_paid
        gc.collect()
        sys.exit()
    assert os.waitpid(child, 0)[1] == 0
is_stopped.set()
for thread in threads:
    thread.join()
assert all(result.is_paid for result in results)
print(client.get_account(4).balance - len(results))
"""
    command = [
        sys.executable,
        "-W",
        "ignore::DeprecationWarning",
        "-c",
        program,
        str(cluster.config_path),
    ]
    process = subprocess.run(command, capture_output=True, timeout=120, check=False)
    assert (process.stdout, process.stderr) == (b"1000010\n", b"")
