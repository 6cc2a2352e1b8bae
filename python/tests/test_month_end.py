"""Periods, past balances and the event feed through the client, and exports through DuckDB."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path
from threading import Event
from typing import Any
from unittest.mock import Mock

import duckdb
import pytest
from local_cluster import LocalCluster, get_binary, run_cluster, wait_until

from bursa import ApiError, Client, Hold, Leg, Split, Transfer, UnavailableError, create_transfer_id

ACCOUNT_COUNT = 100
INITIAL_BALANCE = 1_000_000
EPOCH = datetime.fromtimestamp(0, UTC)
MILLISECOND = timedelta(milliseconds=1)
FORMULA = '=HYPERLINK("x"),\n"é'


def test_period_and_past_balance(client: Client) -> None:
    times = []
    for amount in (1, 20, 300):
        client.send_transfer(Transfer(1, 2, amount))
        time = EPOCH + next(client.iterate_statement(1, order="desc")).unix_ms * MILLISECOND
        times.append(time.astimezone(timezone(timedelta(hours=5, minutes=30))))
        # It waits for that millisecond to end, so the next line has another time.
        client.get_balance_as_of(1, time)

    assert [client.get_balance_as_of(1, time) for time in times] == [999_999, 999_979, 999_679]
    assert client.get_balance_as_of(ACCOUNT_COUNT, times[0]) is None
    page = client.get_statement(1, start=times[1], end=times[2])
    assert page.is_final
    assert (page.opening_balance, len(page.lines), page.closing_balance) == (999_999, 1, 999_979)
    lines = client.iterate_statement(1, order="desc", start=times[1])
    assert [line.amount for line in lines] == [300, 20]
    with pytest.raises(ValueError, match="time zone"):
        client.get_statement(1, end=times[0].replace(tzinfo=None))
    with pytest.raises(ApiError, match="in the future"):
        client.get_balance_as_of(1, times[0] + timedelta(days=1))


def test_a_period_that_has_ended_only_for_the_caller_is_unavailable(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    end = datetime.now(UTC) + timedelta(hours=1)
    client.send_transfer(Transfer(1, 2, 5))
    page = client.get_statement(1, end=end)
    assert (len(page.lines), page.is_final) == (1, False)

    # The caller's clock is now an hour ahead of all nodes.
    monkeypatch.setattr("bursa._calls.statements.datetime", Mock(wraps=datetime, now=lambda _: end))
    with pytest.raises(UnavailableError, match="check both clocks"):
        client.get_statement(1, end=end)
    with pytest.raises(UnavailableError, match="check both clocks"):
        next(client.iterate_statement(1, order="desc", end=end))
    assert len(client.get_statement(1, end=end + MILLISECOND).lines) == 1


def test_feed_waits_for_events_and_survives_a_node(cluster: LocalCluster, client: Client) -> None:
    client.send_transfer(Transfer(0, 1, 5), wait="credited")
    pages = client.follow_feed(cursor=client.get_feed(cursor="latest").next_cursor, limit=1)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(lambda: [next(pages), next(pages)])
        cluster.kill_node(client.get_shard(2).leader)
        transfer = Transfer(2, 3, 7)
        client.send_transfer(transfer)
        first, second = future.result()
    events = sorted((it.shard, it.index, it.kind, it.id) for it in first.events + second.events)
    assert events == [(2, 0, "debit", transfer.id), (3, 0, "credit", transfer.id)]
    wait_until(lambda: client.get_feed(cursor=second.next_cursor, wait_seconds=0.05).is_caught_up)


@pytest.fixture
def congested_cluster(data_directory: Path) -> Iterator[LocalCluster]:
    """A shard credits 500 receipts per second, so that any load keeps some in flight."""
    options = f"--shards 4 --accounts {ACCOUNT_COUNT} --initial-balance {INITIAL_BALANCE}"
    options += " --block-interval-ms 100 --receipt-quota 50"
    with run_cluster(data_directory, options) as cluster:
        yield cluster


@contextmanager
def run_load(client: Client) -> Iterator[None]:
    """Send local and cross-shard transfers, and create accounts, until the block ends."""
    stop = Event()

    def send_transfers() -> None:
        while not stop.is_set():
            payers = [*range(1, ACCOUNT_COUNT)] * 2
            client.send_transfers(Transfer(payer, 0, payer, max_fee=50) for payer in payers)
            client.create_account(str(create_transfer_id()))

    with ThreadPoolExecutor() as executor:
        future = executor.submit(send_transfers)
        try:
            yield
        finally:
            stop.set()
            future.result()


def run_export(cluster: LocalCluster, path: Path, options: str = "") -> Any:
    result = cluster.run_command(f"export {path} --json {options}")
    assert result.returncode == 0, result.stderr
    summary = json.loads((path / "summary.json").read_text())
    assert json.loads(result.stdout) == summary
    return summary


def open_export(path: Path) -> duckdb.DuckDBPyConnection:
    """Return a database with one table per file."""
    database = duckdb.connect(config={"autoinstall_known_extensions": False})
    for file in path.iterdir():
        if file.suffix != ".json":
            database.execute(f"CREATE TABLE {file.stem} AS FROM '{file}'")
    return database


def query_integer(database: duckdb.DuckDBPyConnection, query: str) -> int:
    return int(database.sql(query).fetchall()[0][0] or 0)


def test_export_under_load_sums_to_the_audit(congested_cluster: LocalCluster) -> None:
    cluster, directory = congested_cluster, congested_cluster.directory
    with Client.from_config(cluster.config_path) as client:
        customer = client.create_account(FORMULA).id
        client.mint_money(create_transfer_id(), customer, 777, wait="credited")
        client.send_transfer(Transfer(1, 2, 2**64 - 1))
        summaries: list[Any] = []

        def has_receipts_and_fees() -> bool:
            summaries.append(run_export(cluster, directory / f"parquet-{len(summaries)}"))
            return int(summaries[-1]["in_flight"]) > 0 and int(summaries[-1]["fees"]) > 0

        with run_load(client):
            wait_until(has_receipts_and_fees)
            summary, supply = summaries[-1], client.run_audit().supply
            cluster.kill_node(client.get_shard(0).leader)
            later = run_export(cluster, directory / "csv", f"--format csv --to {summary['to']}")
        as_of = datetime.fromisoformat(summary["to"]) - MILLISECOND
        past_balances = [client.get_balance_as_of(account, as_of) for account in range(3)]

    assert later | {"row_counts": None} == summary | {"row_counts": None}
    assert supply == int(summary["supply"]) == ACCOUNT_COUNT * INITIAL_BALANCE + 777
    for name, expected_id in [(f"parquet-{len(summaries) - 1}", FORMULA), ("csv", f"'{FORMULA}")]:
        database = open_export(directory / name)
        sums = {
            "balances": "SELECT sum(balance) FROM balances WHERE name IS NULL",
            "fees": "SELECT sum(balance) FROM balances WHERE name IS NOT NULL",
            "in_flight": "SELECT sum(amount) FROM in_flight",
        }
        totals = {field: query_integer(database, query) for field, query in sums.items()}
        assert totals == {field: int(summary[field]) for field in sums}
        assert sum(totals.values()) == supply
        assert query_integer(database, "SELECT sum(fee) FROM events") == totals["fees"]
        row_count = query_integer(database, "SELECT count(*) FROM events")
        assert row_count == summary["row_counts"]["events.parquet"]

        # The balances derive from later ones, so the events are an independent check.
        differences = f"""
            SELECT account FROM balances WHERE name IS NULL AND balance !=
                if(external_id IS NULL, {INITIAL_BALANCE}, 0)
                + (SELECT coalesce(sum(amount), 0) FROM events
                   WHERE kind = 'credit' AND to_account = account)
                - (SELECT coalesce(sum(amount + fee), 0) FROM events
                   WHERE kind = 'debit' AND from_account = account)"""
        assert database.sql(differences).fetchall() == []
        uncredited = """SELECT id FROM events WHERE kind = 'debit'
            EXCEPT SELECT id FROM events WHERE kind = 'credit' ORDER BY id"""
        in_flight = database.sql("SELECT id FROM in_flight ORDER BY id").fetchall()
        assert database.sql(uncredited).fetchall() == in_flight
        created = "SELECT to_account FROM events WHERE kind = 'account_created' ORDER BY 1"
        named = "SELECT account FROM balances WHERE external_id IS NOT NULL ORDER BY 1"
        assert database.sql(created).fetchall() == database.sql(named).fetchall()
        balances = database.sql("SELECT balance FROM balances WHERE account < 3 ORDER BY account")
        assert [row[0] for row in balances.fetchall()] == past_balances
        external_id = database.sql(f"SELECT external_id FROM balances WHERE account = {customer}")
        assert external_id.fetchall() == [(expected_id,)]
        rejections = database.sql("SELECT reason, amount FROM events WHERE kind = 'rejected'")
        assert rejections.fetchall() == [("invalid_amount", None)]
        last_ms = query_integer(database, "SELECT epoch_ms(max(time)) FROM events")
        assert as_of - timedelta(minutes=1) < EPOCH + last_ms * MILLISECOND <= as_of


def test_export_of_a_period_and_failed_exports(cluster: LocalCluster, client: Client) -> None:
    directory = cluster.directory / "exports"
    directory.mkdir()
    client.send_transfer(Transfer(0, 4, 1))
    start = run_export(cluster, directory / "first", "--only balances")["to"]
    client.send_transfer(Transfer(0, 4, 2))
    summary = run_export(cluster, directory / "second", f"--only events --from {start}")
    assert summary["row_counts"] == {"events.parquet": 2}
    events = open_export(directory / "second").sql("SELECT index, kind, amount FROM events")
    assert events.fetchall() == [(1, "debit", 2), (1, "credit", 2)]

    for arguments, message in [
        ("first", "already exists"),
        ("missing/new", "cannot create a directory"),
        ("new --to 9999-01-01T00:00:00Z", "is in the future"),
        (f"new --from {start} --to 2020-01-01T00:00:00Z", "before it starts"),
        ("new --from 2027-01-01", "RFC 3339"),
    ]:
        result = cluster.run_command(f"export {directory}/{arguments}")
        assert (result.returncode, message in result.stderr) == (2, True), result.stderr

    cluster.kill_node(0)
    cluster.kill_node(1)
    assert cluster.run_command(f"export {directory}/new --timeout 200ms").returncode == 4
    command = [get_binary(), "export", f"{directory}/new", "--timeout", "60"]
    environment = os.environ | {"BURSA_CONFIG": str(cluster.config_path)}
    with subprocess.Popen(command, env=environment) as process:
        wait_until(lambda: list(directory.glob("new.*.partial")))
        process.send_signal(signal.SIGINT)
    assert process.returncode == 130
    assert sorted(path.name for path in directory.iterdir()) == ["first", "second"]


def test_export_has_references_refunds_splits_and_holds(
    cluster: LocalCluster, client: Client
) -> None:
    payment = Transfer(0, 1, 50, reference=FORMULA)
    split = Split(2, [Leg(6, 7), Leg(3, 8)])
    transfers: list[Transfer | Split] = [payment, Transfer(1, 0, 20, refund_of=payment.id), split]
    for transfer in transfers:
        assert client.send_transfer(transfer, wait="credited").status == "credited"
    assert client.create_hold(Hold(4, 5, 900, 600_000)).status == "held"

    for format, reference in [("parquet", FORMULA), ("csv", f"'{FORMULA}")]:
        summary = run_export(cluster, cluster.directory / format, f"--format {format}")
        assert summary["balances"] == summary["supply"]
        events = open_export(cluster.directory / format).sql(
            """SELECT kind, amount, reference, refund_of::UUID, leg_index, leg_count FROM events
            ORDER BY amount, kind"""
        )
        details = [(7, None, None, 0, 2), (8, None, None, 1, 2), (20, None, payment.id, None, None)]
        expected = [
            (kind, *row)
            for row in [*details, (50, reference, None, None, None)]
            for kind in ("credit", "debit")
        ]
        assert events.fetchall() == [*expected, ("hold_created", 900, None, None, None, None)]
