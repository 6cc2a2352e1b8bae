"""One interface to every client, for the shared suite.

An operation has the name and the arguments of the TypeScript method, and returns the API's JSON
with integers for amounts. A client's error is raised as `ApiError` or `UnavailableError`.
The arguments of a `payroll.` operation begin with those of `selectPayroll`.

Three operations belong to the drivers:
- `countDescriptors()` counts those of the client's process.
- `delayLookups(host, delay_ms)` resolves `host` to loopback, after that delay.
- `readStatementWithin(account, timeout_ms)` is cancelled after that time, where the client allows
  it, and returns whether it has got a page.
"""

import asyncio
import inspect
import json
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from datetime import datetime
from itertools import count
from pathlib import Path
from typing import Any
from uuid import UUID

import msgspec

from bursa import (
    ApiError,
    AsyncClient,
    Capture,
    Client,
    Hold,
    PayrollRow,
    Posting,
    Transaction,
    Transfer,
    UnavailableError,
)

Submit = Callable[..., Future[Any]]
OpenDriver = Callable[[Path, float], AbstractContextManager[Submit]]

THREAD_COUNT = 64

lookup_delays_ms: dict[bytes, int] = {}
get_addresses = socket.getaddrinfo


def get_delayed_addresses(host: Any, *arguments: Any, **options: Any) -> Any:
    if (delay_ms := lookup_delays_ms.get(host)) is not None:
        time.sleep(delay_ms / 1000)
        host = "127.0.0.1"
    return get_addresses(host, *arguments, **options)


def read_statement_within(client: Any, account: int, timeout_ms: int) -> Any:
    async def read_page() -> bool:
        with suppress(TimeoutError):
            return bool(await asyncio.wait_for(client.get_statement(account), timeout_ms / 1000))
        return False

    return read_page() if isinstance(client, AsyncClient) else bool(client.get_statement(account))


def create_transaction(row: dict[str, Any]) -> Transaction:
    return Transaction(msgspec.convert(row["postings"], list[Posting]), id=UUID(row["id"]))


PYTHON_OPERATIONS: dict[str, Callable[..., Any]] = {
    "sendTransfer": lambda client, row, options={}: client.send_transfer(
        msgspec.convert(row, Transfer), **options
    ),
    "sendTransfers": lambda client, rows, options={}: client.send_transfers(
        msgspec.convert(rows, list[Transfer]), **options
    ),
    "cancelTransfer": lambda client, payer, id: client.cancel_transfer(payer, UUID(id)),
    "createHold": lambda client, row: client.create_hold(msgspec.convert(row, Hold)),
    "captureHold": lambda client, row, options: client.capture_hold(
        row["from"], UUID(row["id"]), row["amount"], **options
    ),
    "mintMoney": lambda client, row, options: client.mint_money(
        UUID(row["id"]), row["to"], row["amount"], **options
    ),
    "sendTransaction": lambda client, row, options: client.send_transaction(
        create_transaction(row), **options
    ),
    "sendTransactions": lambda client, rows: client.send_transactions(
        map(create_transaction, rows)
    ),
    "createHolds": lambda client, rows: client.create_holds(msgspec.convert(rows, list[Hold])),
    "captureHolds": lambda client, rows: client.capture_holds(msgspec.convert(rows, list[Capture])),
    "voidHolds": lambda client, rows: client.void_holds(
        (it["from"], UUID(it["id"])) for it in rows
    ),
    "iterateHolds": lambda client, payer: client.iterate_holds(payer),
    "payroll.openDraft": lambda client, payer, batch, terms: client.open_payroll(
        payer, batch, **terms
    ),
    "payroll.uploadRows": lambda client, payer, batch, rows: client.upload_payroll_rows(
        payer, batch, msgspec.convert(rows, list[PayrollRow])
    ),
    "payroll.commitDraft": lambda client, *key: client.commit_payroll(*key),
    "payroll.getStatus": lambda client, *key: client.get_payroll(*key),
    "payroll.waitUntilEnded": lambda client, *key: client.wait_for_payroll(*key),
    "payroll.iterateRows": lambda client, *key: client.iterate_payroll_rows(*key),
    "payroll.cancelUnpaidRows": lambda client, *key: client.cancel_payroll(*key),
    "createAccounts": lambda client, external_ids: client.create_accounts(external_ids),
    "createAccount": lambda client, external_id, key: client.create_account(external_id, **key),
    "findAccount": lambda client, external_id, owner: client.find_account(external_id, **owner),
    "listAccounts": lambda client, owner: client.list_accounts(**owner),
    "createAsset": lambda client, asset: client.create_asset(**asset),
    "listAssets": lambda client: client.list_assets(),
    "setLimits": lambda client, account, limits: client.set_limits(
        account, **{"day": None, "month": None} | {it["period"]: it["amount"] for it in limits}
    ),
    "seizeMoney": lambda client, payer, row, options: client.seize_money(
        UUID(row["id"]), payer, row["to"], row["amount"], **options
    ),
    "getAccount": lambda client, account: client.get_account(account),
    "freezeAccount": lambda client, account: client.freeze_account(account),
    "getStatement": lambda client, account, query: client.get_statement(
        account, wait_seconds=query["wait_ms"] / 1000
    ),
    "iterateStatement": lambda client, account, query={}: client.iterate_statement(
        account, end=datetime.fromisoformat(query["to"]) if query else None
    ),
    "getFeed": lambda client, query: client.get_feed(
        cursor=query["cursor"], shards=map(int, query["shards"].split(","))
    ),
    "createToken": lambda client, token: client.create_token(**token),
    "revokeToken": lambda client, name: client.revoke_token(name),
    "runAudit": lambda client: client.run_audit(),
    "close": lambda client: client.close(),
    "countDescriptors": lambda _: len(os.listdir("/dev/fd")),
    "delayLookups": lambda _, host, delay_ms: lookup_delays_ms.update({host.encode(): delay_ms}),
    "readStatementWithin": read_statement_within,
}


@contextmanager
def open_blocking_driver(config_path: Path, timeout: float) -> Iterator[Submit]:
    def run_operation(name: str, *arguments: object) -> Any:
        result = PYTHON_OPERATIONS[name](client, *arguments)
        return msgspec.to_builtins(list(result) if inspect.isgenerator(result) else result)

    with (
        Client.from_config(config_path, timeout=timeout) as client,
        ThreadPoolExecutor(THREAD_COUNT) as pool,
    ):
        yield lambda *call: pool.submit(run_operation, *call)


@contextmanager
def open_async_driver(config_path: Path, timeout: float) -> Iterator[Submit]:
    async def run_operation(name: str, *arguments: object) -> Any:
        result = PYTHON_OPERATIONS[name](client, *arguments)
        if inspect.isasyncgen(result):
            result = [it async for it in result]
        return msgspec.to_builtins(await result if inspect.isawaitable(result) else result)

    client, loop = AsyncClient.from_config(config_path, timeout=timeout), asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield lambda *call: asyncio.run_coroutine_threadsafe(run_operation(*call), loop)
    finally:
        asyncio.run_coroutine_threadsafe(client.close(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


@contextmanager
def open_typescript_driver(config_path: Path, timeout: float) -> Iterator[Submit]:
    """Exchanges lines of JSON with typescript/test/package/driver.ts."""
    futures: dict[int, Future[Any]] = {}
    call_ids = count()

    def submit_call(name: str, *arguments: object) -> Future[Any]:
        future = futures[call_id := next(call_ids)] = Future()
        print(json.dumps([call_id, name, arguments]), file=process.stdin, flush=True)
        return future

    def read_replies() -> None:
        for reply in map(json.loads, process.stdout or ()):
            future, error = futures.pop(reply["id"]), reply.get("error")
            if error is None:
                future.set_result(reply.get("result"))
            elif error["name"] == "ApiError":
                future.set_exception(ApiError(error["status"], error["detail"], error.get("field")))
            else:
                is_unavailable = error["name"] == "UnavailableError"
                future.set_exception((UnavailableError if is_unavailable else OSError)(error))
        for future in futures.values():
            future.set_exception(OSError("the driver has exited"))

    command = ["node", os.environ["BURSA_TYPESCRIPT_DRIVER"], str(config_path), str(timeout * 1000)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        reader = threading.Thread(target=read_replies)
        reader.start()
        try:
            yield submit_call
        finally:
            assert process.stdin is not None
            process.stdin.close()
            reader.join()
    assert process.returncode == 0


DRIVERS: dict[str, OpenDriver] = {"blocking": open_blocking_driver, "async": open_async_driver}
# typescript/check.sh sets it, once it has built and installed the package.
if "BURSA_TYPESCRIPT_DRIVER" in os.environ:
    DRIVERS["typescript"] = open_typescript_driver
