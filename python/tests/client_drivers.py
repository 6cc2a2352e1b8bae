"""One interface to every client, for the shared suite.

An operation has the name and the arguments of the TypeScript method, and returns the API's JSON
with integers for amounts. A client's error is raised as `ApiError` or `UnavailableError`.
The arguments of a `payroll.` operation begin with those of `selectPayroll`.
"""

import asyncio
import inspect
import json
import os
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from itertools import count
from pathlib import Path
from typing import Any
from uuid import UUID

import msgspec

from bursa import (
    ApiError,
    AsyncClient,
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
        Transaction(msgspec.convert(row["postings"], list[Posting]), id=UUID(row["id"])), **options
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
    "iterateStatement": lambda client, account: client.iterate_statement(account),
    "getFeed": lambda client, query: client.get_feed(
        cursor=query["cursor"], shards=map(int, query["shards"].split(","))
    ),
    "createToken": lambda client, token: client.create_token(**token),
    "revokeToken": lambda client, name: client.revoke_token(name),
    "runAudit": lambda client: client.run_audit(),
}


@contextmanager
def open_blocking_driver(config_path: Path, timeout: float) -> Iterator[Submit]:
    def run_operation(name: str, *arguments: object) -> Any:
        result = PYTHON_OPERATIONS[name](client, *arguments)
        return msgspec.to_builtins(list(result) if inspect.isgenerator(result) else result)

    with Client.from_config(config_path, timeout=timeout) as client, ThreadPoolExecutor(64) as pool:
        yield lambda *call: pool.submit(run_operation, *call)


@contextmanager
def open_async_driver(config_path: Path, timeout: float) -> Iterator[Submit]:
    async def run_operation(name: str, *arguments: object) -> Any:
        result = PYTHON_OPERATIONS[name](client, *arguments)
        is_iterator = inspect.isasyncgen(result)
        return msgspec.to_builtins([it async for it in result] if is_iterator else await result)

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
