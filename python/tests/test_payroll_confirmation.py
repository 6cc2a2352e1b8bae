"""`bursa payroll run` asks on a terminal before it pays a file without a control total."""

import os
import pty
import signal
import subprocess
import zipfile
from pathlib import Path

from local_cluster import WAIT_TIMEOUT_SECONDS, LocalCluster, get_binary, wait_until

from bursa import Client

WORKBOOKS_PATH = Path(__file__).parents[2] / "crates/payroll/tests/files/workbooks.zip"
QUESTION = b"2 rows to pay, with a total of 1550.10. Type yes to confirm both: "


def run_on_terminal(
    cluster: LocalCluster,
    arguments: str,
    answer: bytes | signal.Signals,
    cause: bytes = b"cell C4 is hidden by its color",
) -> int:
    """Wait for the question, give `answer`, and return the exit code."""
    controller, terminal = pty.openpty()
    command = [get_binary(), *arguments.split(), "--config", str(cluster.config_path)]
    with (
        subprocess.Popen(command, stdin=terminal, stdout=terminal, stderr=terminal) as process,
        open(controller, "r+b", buffering=0) as screen,
    ):
        os.close(terminal)
        output = b""
        while not output.endswith(b": ") or b"Type yes" not in output:
            output += screen.read(4096)
        assert cause in output
        assert output.endswith(QUESTION)
        if isinstance(answer, bytes):
            screen.write(answer)
        else:
            process.send_signal(answer)
        return process.wait(WAIT_TIMEOUT_SECONDS)


def test_a_text_file_without_a_total_needs_a_confirmation(
    cluster: LocalCluster, client: Client
) -> None:
    payees = [client.create_account(name).id for name in ("t1", "t2")]
    path = Path(cluster.directory) / "april.csv"
    path.write_text("reference,external_id,amount\nT-1,t1,50.10\nT-2,t2,1500.00\n")
    command = f"payroll run {path} --from 0 --batch april --allow-same-content"

    def get_balances() -> list[int | None]:
        return [it.balance if it else None for it in map(client.get_account, payees)]

    assert run_on_terminal(cluster, command, b"no\n", b"no control total") == 2
    assert get_balances() == [0, 0]
    assert run_on_terminal(cluster, command, b"yes\n", b"no control total") == 0
    wait_until(lambda: get_balances() == [5010, 150_000])


def test_a_workbook_that_is_not_plain_needs_a_total_or_a_confirmation(
    cluster: LocalCluster, client: Client
) -> None:
    payees = [client.create_account(name).id for name in ("e1", "e2")]
    with zipfile.ZipFile(WORKBOOKS_PATH) as archive:
        path = archive.extract("libreoffice/white.xlsx", cluster.directory)
    source = f"{path} --from 0 --batch march"

    def get_balances() -> list[int | None]:
        return [it.balance if it else None for it in map(client.get_account, payees)]

    for action, exit_code in [("check", 1), ("run", 2)]:
        # A pipe is no terminal, so its answer does not count.
        command = [get_binary(), "payroll", action, *source.split()]
        command += ["--config", str(cluster.config_path)]
        result = subprocess.run(command, input="yes\n", capture_output=True, text=True, check=False)
        assert (result.returncode, "--expected-total" in result.stdout) == (exit_code, True)
    assert cluster.run_command(f"payroll run {source} --expected-total 50.10").returncode == 2
    assert cluster.run_command(f"payroll check {source} --expected-total 1550.10").returncode == 0
    for answer in (b"no\n", b"\n", b"\x04"):
        assert run_on_terminal(cluster, f"payroll run {source}", answer) == 2
    assert run_on_terminal(cluster, f"payroll run {source}", signal.SIGINT) == 130
    assert get_balances() == [0, 0]

    assert run_on_terminal(cluster, f"payroll run {source}", b"yes\n") == 0
    assert cluster.run_command(f"payroll status {source}").returncode == 0
    wait_until(lambda: get_balances() == [5010, 150_000])
