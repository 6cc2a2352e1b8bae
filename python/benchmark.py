"""Time each feature through plain JSON and through the client, on small and large inputs.

Usage: BURSA_BINARY=path/to/bursa PYTHONPATH=tests .venv/bin/python benchmark.py
The JSON column is one request with `http.client`, without encoding or decoding its body.
"""

import http.client
import itertools
import statistics
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
from local_cluster import LocalCluster, run_cluster

from bursa import Client, Transfer, create_transfer_id

INIT_OPTIONS = "--shards 64 --accounts 1000000 --initial-balance 1000000000"
CLUSTER_SIZE = 6
REPEAT_COUNT = 9
HOT_ACCOUNT = 0
QUIET_ACCOUNT = 1
HISTORY_LENGTH = 1_000_000

# Each builds fresh input, untimed, and returns the call to time.
Preparation = Callable[[], Callable[[], object]]


class Benchmark:
    def __init__(self, cluster: LocalCluster, client: Client) -> None:
        self.client = client
        self.connection = http.client.HTTPConnection(cluster.endpoints[0].removeprefix("http://"))
        self.headers = {"Authorization": f"Bearer {cluster.token}"}
        self.counter = itertools.count(2)

    def create_transfers(self, count: int) -> list[Transfer]:
        payers = itertools.islice(self.counter, count)
        return [Transfer(2 + payer % 999_998, HOT_ACCOUNT, 1) for payer in payers]

    def create_external_ids(self, count: int) -> list[str]:
        return [f"user-{number}" for number in itertools.islice(self.counter, count)]

    def pay_transfers(self, transfers: list[Transfer]) -> None:
        assert all(result.is_paid for result in self.client.send_transfers(transfers))

    def prepare_request(self, route: str, body: object = None) -> Callable[[], object]:
        method, path = route.split()
        content = None if body is None else msgspec.json.encode(body)

        def send_request() -> None:
            self.connection.request(method, path, content, self.headers)
            response = self.connection.getresponse()
            text = response.read()
            assert response.status == 200
            assert b'"reason"' not in text

        return send_request

    def time_read(self, name: str, route: str, call: Callable[[], object]) -> None:
        print_timings(name, lambda: self.prepare_request(route), lambda: call)

    def time_batches(self, count: int) -> None:
        create_transfers = partial(self.create_transfers, count)
        create_ids = partial(self.create_external_ids, count)
        print_timings(
            f"Transfer, {count:,}",
            lambda: self.prepare_request("POST /v1/transfers", {"transfers": create_transfers()}),
            lambda: partial(self.pay_transfers, create_transfers()),
        )
        print_timings(
            f"Create accounts, {count:,}",
            lambda: self.prepare_request("POST /v1/accounts/bulk", {"external_ids": create_ids()}),
            lambda: partial(self.client.create_accounts, create_ids()),
        )
        ids = [account.external_id for account in self.client.create_accounts(create_ids())]
        print_timings(
            f"Find accounts, {count:,}",
            lambda: self.prepare_request("POST /v1/accounts/lookup", {"external_ids": ids}),
            lambda: partial(self.client.find_accounts, ids),
        )
        path = f"/v1/accounts/{HOT_ACCOUNT}/statement?limit={count}"
        get_statement = partial(self.client.get_statement, HOT_ACCOUNT, limit=count)
        self.time_read(f"Statement page, {count:,}", f"GET {path}", get_statement)
        get_events = partial(self.client.get_events, 0, limit=count)
        self.time_read(
            f"Events page, {count:,}", f"GET /v1/shards/0/events?limit={count}", get_events
        )

    def time_features(self) -> None:
        client, first = self.client, Transfer(QUIET_ACCOUNT, HOT_ACCOUNT, 1)
        print_timings(
            "Construct 16,384 transfers", None, lambda: lambda: self.create_transfers(16_384)
        )
        self.pay_transfers([first, *self.create_transfers(HISTORY_LENGTH)])
        for count in (1, 1000, 16_384):
            self.time_batches(count)
        print_timings(
            "Mint",
            lambda: self.prepare_request(
                "POST /v1/mint", {"id": create_transfer_id(), "to": 2, "amount": 1}
            ),
            lambda: partial(client.mint_money, create_transfer_id(), 2, 1),
        )
        account, key = f"/v1/accounts/{QUIET_ACCOUNT}", (QUIET_ACCOUNT, first.id)
        transfer = f"{account}/transfers/{first.id}"
        print_timings(
            "Freeze",
            lambda: self.prepare_request(
                f"POST {account}/freeze"
                f"?freeze_version={client.unfreeze_account(QUIET_ACCOUNT).freeze_version}"
            ),
            lambda: partial(client.freeze_account, QUIET_ACCOUNT),
        )
        reads: list[tuple[str, str, Callable[[], object]]] = [
            ("Balance", f"GET {account}", partial(client.get_account, QUIET_ACCOUNT)),
            ("Look up", f"GET {transfer}", partial(client.get_transfer, *key)),
            ("Trace", f"GET {transfer}/trace", partial(client.trace_transfer, *key)),
            ("Quote", "GET /v1/quote?from=1&to=0", partial(client.get_quote, 1, 0)),
            ("Audit", "GET /v1/audit", client.run_audit),
        ]
        for name, route, call in reads:
            self.time_read(name, route, call)
        self.time_read(
            "Whole statement, over 1,000,000 lines",
            f"GET /v1/accounts/{HOT_ACCOUNT}/statement.csv",
            lambda: sum(1 for _ in client.iterate_statement(HOT_ACCOUNT)),
        )


def print_timings(name: str, *preparations: Preparation | None) -> None:
    """Print a table row with the median and the maximum milliseconds of each preparation."""
    cells = [name]
    for prepare in preparations:
        durations = [time_call(prepare()) for _ in range(REPEAT_COUNT)] if prepare else []
        cells.append(
            f"{statistics.median(durations):.1f} ({max(durations):.1f})" if durations else ""
        )
    print(f"| {' | '.join(cells)} |", flush=True)


def time_call(call: Callable[[], object]) -> float:
    start = time.perf_counter()
    call()
    return (time.perf_counter() - start) * 1000


def main() -> None:
    with (
        TemporaryDirectory() as directory,
        run_cluster(Path(directory) / "cluster", INIT_OPTIONS, CLUSTER_SIZE) as cluster,
        Client(cluster.endpoints[:1], cluster.token) as client,
    ):
        print("| Feature | JSON, ms | Python, ms |\n|---|---|---|")
        Benchmark(cluster, client).time_features()
        assert client.run_audit().ok


if __name__ == "__main__":
    main()
