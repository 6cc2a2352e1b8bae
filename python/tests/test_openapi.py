"""Requests generated from the OpenAPI document must get the responses that it describes."""

import subprocess
import sys

from local_cluster import LocalCluster

from bursa import Client


def test_schemathesis_finds_no_failure(cluster: LocalCluster, client: Client) -> None:
    command = [
        *(sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.endpoints[0]}/openapi.json"),
        *("--header", f"Authorization: Bearer {cluster.token}"),
        *("--checks", "all", "--max-examples", "30", "--seed", "1", "--no-color"),
        # JSON Schema cannot express some rules of valid input: cursors come from an earlier page,
        # external ids are measured in bytes, and a float such as 1.0 is not an amount.
        *("--exclude-checks", "positive_data_acceptance"),
        # The run would list its own token and then revoke it.
        *("--exclude-operation-id", "revoke_token"),
    ]
    subprocess.run(command, check=True, cwd=cluster.directory)
    assert client.run_audit().ok
