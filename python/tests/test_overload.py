"""A really overloaded shard, as each monitoring interface shows it."""

import json
import re
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from dashboard_page import open_dashboard
from local_cluster import LocalCluster, run_cluster, wait_until
from playwright.sync_api import Page, expect

from bursa import Client, Transfer

SENDER_COUNT = 8


@pytest.fixture
def slow_cluster(data_directory: Path) -> Iterator[LocalCluster]:
    """Two shards, each with one log entry per second."""
    options = "--shards 2 --accounts 100 --initial-balance 1000000000 --block-interval-ms 2000"
    with run_cluster(data_directory, options) as cluster:
        for node in range(3):
            cluster.kill_node(node)
            path = cluster.directory / f"node-{node}" / "node.toml"
            settings = path.read_text().split("[tuning]")[0]
            path.write_text(f"{settings}\n[tuning]\nentry_interval_ms = 1000\n")
            cluster.start_node(node)
        assert cluster.run_command("status --wait 60s").returncode == 0
        yield cluster


def send_batches(cluster: LocalCluster, stop: threading.Event) -> None:
    with Client.from_config(cluster.config_path, timeout=5) as client:
        while not stop.is_set():
            client.send_transfers(Transfer(0, 2, 1) for _ in range(16_384))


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
        senders = [executor.submit(send_batches, slow_cluster, stop) for _ in range(SENDER_COUNT)]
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
