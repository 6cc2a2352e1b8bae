"""Common readers, with their default options, get the ledger's values from an export."""

import csv
import io
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import duckdb
import fastparquet
import pandas
import polars
import pyarrow.csv
import pyarrow.parquet
import pytest
from local_cluster import LocalCluster, run_cluster

from bursa import Client, Transfer, create_transfer_id

Row = dict[str, Any]

ACCOUNT_COUNT = 1000
INITIAL_BALANCE = 1_000_000
# A float cannot hold it.
MINTED_AMOUNT = 2**53 + 1
# DuckDB infers the dialect and the types of a CSV file from its first 20,480 rows.
PLAIN_TRANSFER_COUNT = 11_000
REFERENCES = ["Order 7, gift", 'a "b", c', "two\nlines", "a;b", "a\tb", "it's é", "a\\"]
FORMULAS = ["=1+1", "\0=1+1", " \x01@A1", "a;=1+1;", "a\t+1", "a\n=1+1;", 'a;"=1+1', "a\r\0-1"]


def convert_frame(frame: Any) -> list[Row]:
    rows: list[Row] = frame.astype(object).where(frame.notna(), None).to_dict("records")
    return rows


def read_with_duckdb(path: Path) -> list[Row]:
    # Fetching a time with its zone would need `pytz`.
    database = duckdb.connect(config={"autoinstall_known_extensions": False})
    result = database.sql(f"SELECT COLUMNS(lambda name: name != 'time') FROM '{path}'")
    return [dict(zip(result.columns, row, strict=True)) for row in result.fetchall()]


READERS: dict[tuple[str, str], Callable[[Path], list[Row]]] = {
    ("parquet", "duckdb"): read_with_duckdb,
    ("parquet", "fastparquet"): lambda path: convert_frame(
        fastparquet.ParquetFile(path).to_pandas()
    ),
    ("parquet", "pandas"): lambda path: convert_frame(pandas.read_parquet(path)),
    ("parquet", "polars"): lambda path: polars.read_parquet(path).to_dicts(),
    ("parquet", "pyarrow"): lambda path: pyarrow.parquet.read_table(path).to_pylist(),
    ("csv", "duckdb"): read_with_duckdb,
    ("csv", "pandas"): lambda path: convert_frame(
        pandas.read_csv(path, dtype_backend="numpy_nullable")
    ),
    ("csv", "polars"): lambda path: polars.read_csv(path).to_dicts(),
    ("csv", "pyarrow"): lambda path: pyarrow.csv.read_csv(path).to_pylist(),
}


@dataclass
class Exports:
    directory: Path
    balances: dict[int, int]
    payments: list[Transfer]


@pytest.fixture(scope="module")
def exports() -> Iterator[Exports]:
    """Both formats of one ledger, whose unusual values follow many plain rows."""
    options = f"--shards 1 --accounts {ACCOUNT_COUNT} --initial-balance {INITIAL_BALANCE}"
    with (
        TemporaryDirectory() as directory,
        run_cluster(Path(directory) / "cluster", options, node_count=1) as cluster,
        Client.from_config(cluster.config_path) as client,
    ):
        payments = [
            Transfer(index % 900, 900 + index % 7, 1 + index % 997)
            for index in range(PLAIN_TRANSFER_COUNT)
        ]
        payments += [Transfer(1, 2, 3, reference=reference) for reference in REFERENCES]
        results = client.send_transfers(payments, wait="credited")
        assert {result.status for result in results} == {"credited"}
        client.mint_money(create_transfer_id(), 8, MINTED_AMOUNT, wait="credited")
        client.send_transfer(Transfer(1, 2, 2**64 - 1))
        balances = dict.fromkeys(range(ACCOUNT_COUNT), INITIAL_BALANCE)
        balances[8] += MINTED_AMOUNT
        for payment in payments:
            balances[payment.payer] -= payment.amount
            balances[payment.payee] += payment.amount
        for format in ("parquet", "csv"):
            result = cluster.run_command(f"export {directory}/{format} --format {format}")
            assert result.returncode == 0, result.stderr
        yield Exports(Path(directory), balances, payments)


@pytest.mark.parametrize(("format", "reader"), READERS)
def test_reader_gets_the_values_of_the_ledger(exports: Exports, format: str, reader: str) -> None:
    def read_table(name: str, *columns: str) -> list[tuple[Any, ...]]:
        rows = READERS[format, reader](exports.directory / format / f"{name}.{format}")
        # pyarrow reads an empty cell of a text column as an empty string.
        return [tuple(None if row[it] == "" else row[it] for it in columns) for row in rows]

    balances = read_table("balances", "account", "name", "balance")
    expected_balances = {(account, None, it) for account, it in exports.balances.items()}
    assert set(balances) == expected_balances | {(None, "fees:0", 0)}
    assert read_table("in_flight", "id") == []

    columns = ("kind", "from_account", "from_name", "to_account", "amount", "reference")
    *events, _, mint, rejection = read_table("events", "id", *columns, "refund_of")
    assert mint[1:] == ("credit", None, "issuer", 8, MINTED_AMOUNT, None, None)
    assert rejection[1:] == ("rejected", 1, None, 2, None, None, None)
    assert set(events) == {
        (str(it.id), kind, it.payer, None, it.payee, it.amount, it.reference, None)
        for it in exports.payments
        for kind in ("debit", "credit")
    }


def test_pandas_filters_by_account(exports: Exports) -> None:
    path = exports.directory / "parquet" / "balances.parquet"
    frame = pandas.read_parquet(path, filters=[("account", "==", 607)])
    assert list(frame.balance) == [exports.balances[607]]


def test_parquet_has_only_types_that_spark_reads(exports: Exports) -> None:
    paths = (exports.directory / "parquet").glob("*.parquet")
    columns = [column for path in paths for column in pyarrow.parquet.ParquetFile(path).schema]
    assert {(column.physical_type, column.logical_type.type) for column in columns} == {
        ("BYTE_ARRAY", "STRING"),
        ("INT64", "INT"),
        ("INT64", "TIMESTAMP"),
    }


def split_cells(text: str, separators: str) -> list[str]:
    """Split as a spreadsheet does: a quote is special only at the start of a cell."""
    cell_pattern = f'(?:"(?:[^"]|"")*")?[^{separators}\r\n]*'
    return [cell for cell in re.findall(cell_pattern, text) if cell]


def test_no_csv_file_has_a_formula(cluster: LocalCluster, client: Client) -> None:
    directory = cluster.directory
    client.send_transfers((Transfer(0, 4, 1, reference=it) for it in FORMULAS), wait="credited")
    identifiers = [formula for formula in FORMULAS if formula.isprintable() and '"' not in formula]
    with (directory / "pay.csv").open("w", newline="") as file:
        rows = [(identifier, identifier, "1.00") for identifier in identifiers]
        csv.writer(file).writerows([("reference", "external_id", "amount"), *rows])
    payroll = f"--from 0 --batch march --expected-total {len(rows)} --json"
    outputs = [
        cluster.run_command(arguments)
        for arguments in (
            f"account create --file {directory}/pay.csv",
            "statement 4 --csv",
            f"payroll run {directory}/pay.csv {payroll} --results {directory}/results.csv",
            # The results give the same rows again, so all are paid.
            f"payroll status {directory}/results.csv {payroll}",
            f"export {directory}/export --format csv",
        )
    ]
    assert [output.returncode for output in outputs] == [0] * len(outputs), outputs
    texts = [output.stdout for output in outputs[:2]]
    texts.append(cluster.get_path("/v1/accounts/4/statement.csv").text)
    for name in ("results.csv", "export/events.csv", "export/balances.csv"):
        texts.append((directory / name).read_bytes().decode())

    for text in texts:
        assert "1+1" in text
        # LibreOffice splits on all three, and Excel on the list separator of its locale.
        for separators in (",", ";", "\t", ",;\t"):
            cells = [re.sub('[\0- "]', "", cell) for cell in split_cells(text, separators)]
            assert [cell for cell in cells if cell.startswith(("=", "+", "-", "@"))] == []
        assert split_cells(text, ",;\t") == split_cells(text, ",")
        assert len({len(row) for row in csv.reader(io.StringIO(text, newline=""))}) == 1
