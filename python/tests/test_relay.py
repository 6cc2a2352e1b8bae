"""The relay's signatures, verified by the reference library of Standard Webhooks."""

import base64
import queue
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest
from local_cluster import WAIT_TIMEOUT_SECONDS, LocalCluster, get_binary
from standardwebhooks.webhooks import Webhook, WebhookVerificationError

from bursa import Client, Transfer


def test_each_secret_verifies_a_delivery(cluster: LocalCluster, client: Client) -> None:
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
        threading.Thread(target=server.serve_forever).start()
        arguments = f"relay --webhook http://127.0.0.1:{server.server_port} --kinds credit"
        arguments += " --secret-file secrets --config client.toml"
        with subprocess.Popen([get_binary(), *arguments.split()], cwd=cluster.directory) as relay:
            try:
                body, headers = requests.get(timeout=WAIT_TIMEOUT_SECONDS)
            finally:
                relay.kill()
                server.shutdown()

    for secret in secrets:
        payload = Webhook(secret).verify(body, headers)
        [event] = payload["data"]["events"]
        assert (payload["type"], event["to"], event["reference"]) == ("ledger.events", 4, "größe")
    with pytest.raises(WebhookVerificationError):
        Webhook(other).verify(body, headers)
