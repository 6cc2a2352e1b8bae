from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from local_cluster import LocalCluster, run_cluster

from bursa import Client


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
