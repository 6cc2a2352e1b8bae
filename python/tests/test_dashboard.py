"""The dashboard in headless Chromium."""

import os
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import LocalCluster, run_cluster, wait_until
from playwright.sync_api import Page, expect, sync_playwright

from bursa import Client, Transfer

expect.set_options(timeout=30_000)


@pytest.fixture
def page() -> Iterator[Page]:
    executable = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert executable, "install Chromium, or set CHROMIUM to its path"
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable).new_page()
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        yield page
        assert errors == []


def open_dashboard(page: Page, cluster: LocalCluster) -> None:
    page.goto(f"{cluster.endpoints[0]}/#token={cluster.token}")
    expect(page.get_by_role("status")).to_have_text("All shards serving")


def test_shows_load_audit_and_failures(page: Page, cluster: LocalCluster, client: Client) -> None:
    urls: list[str] = []
    page.on("request", lambda request: urls.append(request.url))
    open_dashboard(page, cluster)
    assert cluster.token not in page.url
    expect(page.locator("#audit")).to_have_text("Balanced")
    expect(page.locator("#money tr").last).to_have_text("Supply1,000,000.00")

    def is_load_shown() -> bool:
        client.send_transfers([Transfer(0, 1, 1) for _ in range(10)], wait="credited")
        figures = page.locator("#credited, #latency").all_inner_texts()
        return all(re.search("[1-9]", figure) for figure in figures)

    wait_until(is_load_shown)

    cluster.kill_node(2)
    expect(page.get_by_role("status")).to_have_text("1 node unhealthy")
    expect(page.locator("#nodes .node").last).to_have_text("node 2down")
    cluster.kill_node(1)
    expect(page.get_by_role("status")).to_have_text("4 shards impaired")
    expect(page.locator("#shards tr").first).to_contain_text("no leader")
    cluster.kill_node(0)
    expect(page.get_by_role("status")).to_have_text("This node does not answer")
    assert all(url.startswith(cluster.endpoints[0]) for url in urls)


def test_prompts_until_the_token_is_valid(page: Page, cluster: LocalCluster) -> None:
    page.goto(cluster.endpoints[0])
    page.get_by_label("Access token").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_text("That token is unknown or revoked.")).to_be_visible()
    page.get_by_label("Access token").fill(cluster.token)
    page.keyboard.press("Enter")
    expect(page.locator("#node-summary")).to_have_text("3 of 3 ready")


def test_renders_1024_shards(page: Page, data_directory: Path) -> None:
    with run_cluster(data_directory, "--shards 1024 --block-interval-ms 1000") as cluster:
        open_dashboard(page, cluster)
        expect(page.locator("#cluster-summary")).to_contain_text("1,024 shards")
        page.locator("#heat-map").hover(position={"x": 50, "y": 10})
        expect(page.locator("#tooltip")).to_have_text(re.compile("Shard 0.15 → 0.15: 0 in flight"))
