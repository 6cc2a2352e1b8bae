"""The OpenAPI document is valid, describes the server, and generates a working client."""

import importlib
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import LocalCluster
from openapi_spec_validator import OpenAPIV31SpecValidator

from bursa import Client, create_transfer_id


def test_document_is_valid(cluster: LocalCluster) -> None:
    OpenAPIV31SpecValidator(cluster.get_path("/openapi.json").json()).validate()


def test_schemathesis_finds_no_failure(cluster: LocalCluster, client: Client) -> None:
    command = [
        *(sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.endpoints[0]}/openapi.json"),
        *("--header", f"Authorization: Bearer {cluster.token}"),
        *("--checks", "all", "--max-examples", "30", "--seed", "1", "--no-color"),
        # The run would list its own token and then revoke it.
        *("--exclude-operation-id", "revoke_token"),
    ]
    hooks = {"SCHEMATHESIS_HOOKS": str(Path(__file__).with_name("schemathesis_hooks.py"))}
    subprocess.run(command, check=True, cwd=cluster.directory, env=os.environ | hooks)
    assert client.run_audit().ok


def test_generated_client_sends_a_transfer(
    cluster: LocalCluster, client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "openapi.json").write_bytes(cluster.get_path("/openapi.json").content)
    # The default hooks only format the code, and the generator does not know OpenMetrics.
    overrides = {"application/openmetrics-text": "text/plain"}
    config = {"post_hooks": [], "content_type_overrides": overrides}
    (tmp_path / "config.json").write_text(json.dumps(config))
    command = [
        *(sys.executable, "-m", "openapi_python_client", "generate", "--fail-on-warning"),
        *("--path", "openapi.json", "--config", "config.json"),
        *("--meta", "none", "--output-path", "generated"),
    ]
    subprocess.run(command, check=True, cwd=tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    package, models, submit_transfers, get_account, get_statement, get_status = (
        importlib.import_module(f"generated{name}")
        for name in [
            "",
            ".models",
            ".api.transfers.submit_transfers",
            ".api.accounts.get_account",
            ".api.accounts.get_statement",
            ".api.cluster.get_status",
        ]
    )

    options = {"httpx_args": {"trust_env": False}}
    with package.AuthenticatedClient(cluster.endpoints[0], cluster.token, **options) as generated:
        transfer = models.NewTransfer(id=create_transfer_id(), from_=0, to=1, amount="1250")
        batch = models.TransferBatch(transfers=[transfer])
        response = submit_transfers.sync(
            client=generated, body=batch, wait=models.WaitStage.CREDITED
        )
        assert [result.status for result in response.results] == [models.TransferStatus.CREDITED]
        assert get_statement.sync(1, client=generated).lines[0].id == transfer.id
        assert get_account.sync("fees:3", client=generated).name == "fees:3"
        assert len(get_status.sync(client=generated).shards) == 4
    account = client.get_account(1)
    assert account is not None
    assert account.balance == 1_001_250
