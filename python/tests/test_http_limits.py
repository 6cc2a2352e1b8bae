"""Limits of the HTTP server."""

import socket

import httpx
from local_cluster import LocalCluster

HEAD_BYTES_MAX = 32 << 10


def send_head(cluster: LocalCluster, length: int) -> int:
    """Send a request whose head has `length` bytes, and return the response's status code."""
    head = b"GET /healthz HTTP/1.1\r\nHost: a\r\nPadding: ".ljust(length - 4, b"a") + b"\r\n\r\n"
    url = httpx.URL(cluster.endpoints[0])
    with socket.create_connection((url.host, url.port), timeout=30) as connection:
        connection.sendall(head)
        return int(connection.makefile("rb").readline().split()[1])


def test_request_head_is_limited_to_32_kib(cluster: LocalCluster) -> None:
    lengths = [HEAD_BYTES_MAX, HEAD_BYTES_MAX + 1, 40_000]
    assert [send_head(cluster, length) for length in lengths] == [200, 431, 431]
