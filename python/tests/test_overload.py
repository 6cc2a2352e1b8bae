"""A really overloaded shard, as each monitoring interface shows it."""

import json
import random
import re
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx
import pytest
from dashboard_page import open_dashboard
from local_cluster import LocalCluster, run_cluster, wait_until
from playwright.sync_api import Page, expect

# Together they exceed what even an idle shard admits of one payer, so the gateways or the leader
# shed, whatever delays they have measured.
SENDER_COUNT = 18
BATCH_LENGTH = 16_384


@pytest.fixture
def slow_cluster(data_directory: Path) -> Iterator[LocalCluster]:
    """Two shards, each with one log entry per block."""
    options = "--shards 2 --accounts 100 --initial-balance 1000000000 --block-interval-ms 2000"
    with run_cluster(data_directory, options) as cluster:
        for node in range(3):
            cluster.kill_node(node)
            path = cluster.directory / f"node-{node}" / "node.toml"
            settings = path.read_text().split("[tuning]")[0]
            path.write_text(f"{settings}\n[tuning]\nseal_only = true\n")
            cluster.start_node(node)
        assert cluster.run_command("status --wait 60s").returncode == 0
        yield cluster


def send_batches(cluster: LocalCluster, node: int, stop: threading.Event) -> None:
    """Repeat one encoded batch, since encoding new ones is slower than the shard."""
    ids = (str(uuid.UUID(int=random.getrandbits(128), version=4)) for _ in range(BATCH_LENGTH))
    body = json.dumps({"transfers": [{"id": id, "from": 0, "to": 2, "amount": 1} for id in ids]})
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
    with httpx.Client(headers=headers, timeout=60, trust_env=False) as client:
        while not stop.is_set():
            response = client.post(f"{cluster.endpoints[node]}/v1/transfers", content=body)
            assert response.status_code in (200, 503), response.text


def get_status(cluster: LocalCluster) -> Any:
    return cluster.get_path("/v1/status").json()


def has_overloaded_status(cluster: LocalCluster) -> bool:
    """Whether shard 0 sheds and has a delay, while shard 1 has neither and all is healthy."""
    status = get_status(cluster)
    busy, idle = status["shards"]
    return bool(
        status["health"] == "healthy"
        and (busy["shedding"], idle["shedding"]) == (True, False)
        and busy["queueing_delay_ms"] > 100
        and idle["queueing_delay_ms"] == 0
    )


def has_overloaded_metrics(cluster: LocalCluster) -> bool:
    metrics = cluster.get_path("/metrics", get_status(cluster)["shards"][0]["leader"] or 0).text
    return bool(
        re.search(r'shed_transfers_total{shard="0"} [1-9]', metrics)
        and re.search(r'queueing_delay_seconds{shard="0"} (0\.)?[1-9]', metrics)
    )


def has_overloaded_json_report(cluster: LocalCluster) -> bool:
    shard = json.loads(cluster.run_command("status --json").stdout)["shards"][0]
    return bool(shard["shed_count"] and (shard["queueing_delay_ms"] or 0) > 100)


def test_shedding_shard_is_named(page: Page, slow_cluster: LocalCluster) -> None:
    open_dashboard(page, slow_cluster)
    stop = threading.Event()
    with ThreadPoolExecutor(SENDER_COUNT) as executor:
        senders = [
            executor.submit(send_batches, slow_cluster, index % 3, stop)
            for index in range(SENDER_COUNT)
        ]
        try:
            expect(page.get_by_role("status")).to_have_text("Overloaded")
            expect(page.locator("#problems")).to_contain_text("Overloaded: shard 0.")
            expect(page.locator("#shed")).to_have_text(re.compile("^[1-9]"))
            # Each interface shows one instant, and a delay is known once its request is answered.
            wait_until(lambda: has_overloaded_status(slow_cluster))
            wait_until(lambda: has_overloaded_metrics(slow_cluster))
            wait_until(lambda: has_overloaded_json_report(slow_cluster))
            pattern = re.compile("overloaded +1 of 2 shards")
            wait_until(lambda: pattern.search(slow_cluster.run_command("status").stdout))
        finally:
            stop.set()
        for sender in senders:
            sender.result()
    expect(page.get_by_role("status")).to_have_text("All shards serving")
