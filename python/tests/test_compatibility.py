"""The client against a later server, which has further enumeration values and fields."""

import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer

import httpx
import pytest
from local_cluster import LocalCluster

from bursa import Client, Transfer

REPLACEMENTS = {
    '"scope":"metrics"': '"scope":"auditor"',
    '"kind":"debit"': '"kind":"capture"',
    '"status":"credited"': '"status":"held"',
    '"stage":"credited"': '"stage":"held"',
    '{"': '{"added_field":[],"',
}


@pytest.fixture
def later_client(cluster: LocalCluster) -> Iterator[Client]:
    """A client of a proxy that applies `REPLACEMENTS` to the answers of node 0."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            response = httpx.request(
                self.command,
                cluster.endpoints[0] + self.path,
                headers=dict(self.headers),
                content=self.rfile.read(int(self.headers.get("Content-Length", 0))),
                trust_env=False,
            )
            text = response.text
            for old, new in REPLACEMENTS.items():
                text = text.replace(old, new)
            self.send_response(response.status_code)
            self.end_headers()
            self.wfile.write(text.encode())

        def do_POST(self) -> None:
            self.do_GET()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            with Client([f"http://127.0.0.1:{server.server_port}"], cluster.token) as client:
                yield client
        finally:
            server.shutdown()


def test_unknown_values_are_returned_as_text(later_client: Client) -> None:
    later_client.create_token("prometheus", "metrics")
    assert [token.scope for token in later_client.list_tokens()] == ["admin", "auditor"]

    transfer = Transfer(0, 1, 5)
    result = later_client.send_transfer(transfer, wait="credited")
    assert (result.status, result.is_paid) == ("held", False)
    assert [line.kind for line in later_client.iterate_statement(0)] == ["capture"]
    assert [event.kind for event in later_client.get_events(0).events] == ["capture"]
    trace = later_client.trace_transfer(0, transfer.id)
    assert trace is not None
    assert trace.stage == "held"
