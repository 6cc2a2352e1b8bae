"""The relay's signatures, verified by the reference library of Standard Webhooks."""

import base64
import os
import queue
import ssl
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from local_cluster import WAIT_TIMEOUT_SECONDS, LocalCluster, get_binary, run_cluster
from standardwebhooks.webhooks import Webhook, WebhookVerificationError

from bursa import Client, Transfer


@pytest.fixture
def cluster(data_directory: Path) -> Iterator[LocalCluster]:
    """Its node's certificate also serves the receiver."""
    options = "--shards 4 --accounts 8 --initial-balance 100 --tls"
    with run_cluster(data_directory, options, node_count=1) as cluster:
        yield cluster


def test_each_secret_verifies_a_delivery_over_tls(cluster: LocalCluster, client: Client) -> None:
    requests: queue.Queue[tuple[bytes, dict[str, Any]]] = queue.Queue()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            requests.put((self.rfile.read(int(self.headers["Content-Length"])), dict(self.headers)))
            self.send_response(204)
            self.end_headers()

    *secrets, other = (f"whsec_{base64.b64encode(bytes([it] * 32)).decode()}" for it in range(3))
    (cluster.directory / "secrets").write_text("\n".join(secrets))
    client.send_transfer(Transfer(0, 4, 5, reference="größe"))
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        context, node = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), cluster.directory / "node-0"
        context.load_cert_chain(node / "node.pem", node / "node.key")
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        arguments = f"relay --webhook https://127.0.0.1:{server.server_port} --kinds credit"
        arguments += " --secret-file secrets --config client.toml"
        command = [get_binary(), *arguments.split()]
        with subprocess.Popen(command, cwd=cluster.directory, stderr=subprocess.PIPE) as relay:
            warnings = (line for line in relay.stderr or () if line.startswith(b"warning"))
            first_warning = next(warnings, b"")
            relay.kill()
        environment = os.environ | {"SSL_CERT_FILE": "ca.pem"}
        with subprocess.Popen(command, cwd=cluster.directory, env=environment) as relay:
            try:
                body, headers = requests.get(timeout=WAIT_TIMEOUT_SECONDS)
            finally:
                relay.kill()
                server.shutdown()

    assert b"certificate" in first_warning
    for secret in secrets:
        payload = Webhook(secret).verify(body, headers)
        [event] = payload["data"]["events"]
        assert (payload["type"], event["to"], event["reference"]) == ("ledger.events", 4, "größe")
    with pytest.raises(WebhookVerificationError):
        Webhook(other).verify(body, headers)
