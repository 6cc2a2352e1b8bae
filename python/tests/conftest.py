from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from dashboard_page import find_chromium
from local_cluster import LocalCluster, run_cluster
from playwright.sync_api import Page, expect, sync_playwright

from bursa import Client

expect.set_options(timeout=30_000)


@pytest.fixture
def data_directory() -> Iterator[Path]:
    """Unlike `tmp_path`, it is removed after the test, since WAL files are large."""
    with TemporaryDirectory() as directory:
        yield Path(directory) / "cluster"


@pytest.fixture
def cluster(data_directory: Path) -> Iterator[LocalCluster]:
    """Three nodes and four shards. Accounts 0 to 99 hold 1,000,000 each."""
    options = "--shards 4 --accounts 100 --initial-balance 1000000 --block-interval-ms 100"
    with run_cluster(data_directory, options) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    with Client.from_config(cluster.config_path) as client:
        yield client


@pytest.fixture
def page() -> Iterator[Page]:
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=find_chromium()).new_page()
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        yield page
        page.unroute_all(behavior="ignoreErrors")
        assert errors == []
