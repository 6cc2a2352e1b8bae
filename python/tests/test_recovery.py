"""What the API and the dashboard show of a shard that lost committed entries."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from dashboard_page import sign_in
from local_cluster import LocalCluster, get_binary, run_cluster, wait_until
from playwright.sync_api import Page, expect

from bursa import ApiError, Client, Transfer, create_transfer_id


@contextmanager
def run_shard_recovery(
    cluster: LocalCluster, shard: int, stopped_nodes: list[int]
) -> Iterator[None]:
    command = [get_binary(), "cluster", "recover-shard", str(shard), "--accept-data-loss"]
    command += ["--lost-nodes", ",".join(map(str, stopped_nodes))]
    process = subprocess.Popen([*command, "--config", str(cluster.config_path)])
    try:
        yield
    finally:
        process.kill()
        process.wait()


def test_recovery_shows_on_the_dashboard_and_ends_later_cursors(
    page: Page, data_directory: Path
) -> None:
    options = "--shards 3 --accounts 9 --initial-balance 1000 --block-interval-ms 100"
    with (
        run_cluster(data_directory, options, node_count=9) as cluster,
        Client.from_config(cluster.config_path) as client,
    ):
        placement = cluster.get_path("/v1/cluster").json()["placement"]
        assert len({node for nodes in placement for node in nodes}) == 9
        *lost_nodes, survivor = placement[1]

        def send_and_get_cursors(amount: int) -> tuple[str, str]:
            assert client.send_transfer(Transfer(1, 4, amount)).is_paid
            return client.get_events(1).next_cursor, client.get_statement(1).next_cursor

        def wait_for_blocks(count: int) -> None:
            height = client.get_shard(1).height
            wait_until(lambda: client.get_shard(1).height >= height + count)

        sign_in(page, cluster.endpoints[placement[0][0]], cluster.token)
        expect(page.get_by_role("status")).to_have_text("All shards serving")
        kept_cursors = send_and_get_cursors(1)
        wait_for_blocks(10)
        cluster.kill_node(survivor)
        lost_cursors = send_and_get_cursors(2)
        for node in lost_nodes:
            cluster.kill_node(node)
            shutil.rmtree(cluster.directory / f"node-{node}" / "state")
        cluster.start_node(survivor)
        expect(page.locator("#problems")).to_contain_text(f"Not ready: node {survivor}")
        expect(page.get_by_role("status")).to_contain_text("Payments are stopped on 1 of 3 shards")

        # Shard 1 cannot finish reconciling without shard 2.
        for node in placement[2]:
            cluster.kill_node(node)
        with run_shard_recovery(cluster, 1, lost_nodes + placement[2]):
            expect(page.locator("#problems")).to_contain_text("Reconciling: shard 1.")
            expect(page.get_by_role("status")).to_contain_text("stopped on 2 of 3 shards")
            expect(page.get_by_role("status")).to_contain_text("Pair halted")
            for node in placement[2]:
                cluster.start_node(node)
            expect(page.get_by_role("status")).to_have_text("2 nodes: down · Degraded")

        # The history is longer again than it was at the lost cursors.
        send_and_get_cursors(3)
        for cursor in [kept_cursors[0], "1"]:
            events = client.get_events(1, cursor=cursor).events
            assert [event.amount for event in events if event.kind == "debit"] == [3]
        assert client.get_statement(1, cursor=kept_cursors[1]).closing_balance == 996
        for cursor in [lost_cursors[0], "2"]:
            with pytest.raises(ApiError, match="removed events"):
                client.get_events(1, cursor=cursor)
        with pytest.raises(ApiError, match="removed events"):
            client.get_statement(1, cursor=lost_cursors[1])


def test_audit_from_before_a_recovery_is_not_reported(data_directory: Path) -> None:
    options = "--shards 2 --accounts 4 --initial-balance 1000 --block-interval-ms 100"
    with (
        run_cluster(data_directory, options, node_count=6) as cluster,
        Client.from_config(cluster.config_path) as client,
    ):
        placement = cluster.get_path("/v1/cluster").json()["placement"]
        assert len({node for nodes in placement for node in nodes}) == 6
        issuer_shard = cluster.get_path("/v1/cluster").json()["issuer_account"] % 2
        *lost_nodes, survivor = placement[issuer_shard]

        def get_status() -> dict[str, Any]:
            response = cluster.get_path("/v1/status", placement[1 - issuer_shard][0])
            status: dict[str, Any] = response.json()
            return status

        def get_supply(status: dict[str, Any]) -> str | None:
            return status["audit"] and str(status["audit"]["supply"])

        wait_until(lambda: get_status()["health"] == "healthy")
        cluster.kill_node(survivor)
        assert client.mint_money(create_transfer_id(), issuer_shard, 500, wait="credited").is_paid
        wait_until(lambda: get_supply(get_status()) == "4500")
        for node in lost_nodes:
            cluster.kill_node(node)
            shutil.rmtree(cluster.directory / f"node-{node}" / "state")
        cluster.start_node(survivor)
        wait_until(lambda: get_status()["shards"][issuer_shard]["leader"] is None)

        def has_new_audit() -> bool:
            status = get_status()
            if status["shards"][issuer_shard]["serving"]:
                assert get_supply(status) in [None, "4000"]
            return get_supply(status) == "4000"

        with run_shard_recovery(cluster, issuer_shard, lost_nodes):
            wait_until(has_new_audit)
