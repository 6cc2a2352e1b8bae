"""What the two Python clients share, and the merging of concurrent transfers."""

import asyncio
import inspect
import json
import threading
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import httpx
import pytest

from bursa import ApiError, AsyncClient, Client, Transfer, TransferResult

Rows = list[dict[str, Any]]


def create_client(handle_rows: Callable[[Rows], Awaitable[httpx.Response]]) -> AsyncClient:
    client = AsyncClient(["http://a.invalid"], "token")
    mock = httpx.MockTransport(lambda it: handle_rows(json.loads(it.content)["transfers"]))  # type: ignore[arg-type]
    client._transport._create_connection = lambda: mock
    return client


def create_results(rows: Rows, unknown_amount: int | None = None) -> httpx.Response:
    results = [
        {"id": row["id"], "status": "unknown" if row["amount"] == unknown_amount else "saved"}
        for row in rows
    ]
    return httpx.Response(200, json={"results": results})


def get_public_signatures(client_type: type) -> dict[str, list[str]]:
    return {
        name: list(inspect.signature(method).parameters)
        for name, method in inspect.getmembers(client_type, inspect.isfunction)
        if not name.startswith("_")
    }


def test_both_clients_have_the_same_methods() -> None:
    assert get_public_signatures(Client) == get_public_signatures(AsyncClient)


def test_an_iterable_is_consumed_on_the_calling_thread() -> None:
    threads = []

    def create_transfers() -> Iterator[Transfer]:
        threads.append(threading.current_thread())
        yield from ()

    with Client(["http://a.invalid"], "token") as client:
        assert client.send_transfers(create_transfers()) == []
    assert threads == [threading.current_thread()]


def test_concurrent_transfers_share_requests() -> None:
    batch_lengths = []
    transfers = [Transfer(1, 2, 5) for _ in range(3000)]

    async def handle_rows(rows: Rows) -> httpx.Response:
        batch_lengths.append(len(rows))
        return create_results(rows)

    async def run_test() -> None:
        async with create_client(handle_rows) as client:
            results = await asyncio.gather(*map(client.send_transfer, transfers))
        assert [result.id for result in results] == [transfer.id for transfer in transfers]

    asyncio.run(run_test())
    assert batch_lengths == [2048, 952]


@pytest.mark.parametrize(("status", "failed_amounts"), [(400, [3]), (401, list(range(8)))])
def test_a_refused_transfer_fails_only_its_call(status: int, failed_amounts: list[int]) -> None:
    async def handle_rows(rows: Rows) -> httpx.Response:
        is_refused = any(row["amount"] == 3 for row in rows)
        return httpx.Response(status) if is_refused else create_results(rows)

    async def run_test() -> None:
        async with create_client(handle_rows) as client:
            calls = [client.send_transfer(Transfer(1, 2, amount)) for amount in range(8)]
            calls.append(client.send_transfer(Transfer(1, 2, object())))  # type: ignore[arg-type]
            *outcomes, unencodable = await asyncio.gather(*calls, return_exceptions=True)
        assert isinstance(unencodable, TypeError)
        for amount, outcome in enumerate(outcomes):
            assert isinstance(outcome, ApiError) == (amount in failed_amounts)

    asyncio.run(run_test())


def test_an_oversized_or_mistyped_transfer_shares_no_request() -> None:
    async def handle_rows(rows: Rows) -> httpx.Response:
        if any("reference" in row for row in rows):
            raise httpx.WriteError("the node has closed the connection of an oversized body")
        return create_results(rows)

    async def run_test() -> None:
        async with create_client(handle_rows) as client:
            client._transport._timeout = 1
            values: list[Any] = [Transfer(1, 2, 3), {}, Transfer(1, 2, 3, reference="a" * 2**22)]
            calls = map(client.send_transfer, values)
            valid, mistyped, oversized = await asyncio.gather(*calls, return_exceptions=True)
        assert isinstance(mistyped, AttributeError)
        assert valid == TransferResult(values[0].id, "saved")
        assert oversized == TransferResult(values[2].id, "unknown", "timeout")

    asyncio.run(run_test())


def test_a_truncated_response_is_resent() -> None:
    truncated_responses = [httpx.Response(200, text='{"results": [')]

    async def handle_rows(rows: Rows) -> httpx.Response:
        return truncated_responses.pop() if truncated_responses else create_results(rows)

    async def run_test() -> None:
        async with create_client(handle_rows) as client:
            assert (await client.send_transfer(Transfer(1, 2, 3))).is_paid

    asyncio.run(run_test())


def test_a_stalled_resend_delays_no_other_transfer() -> None:
    # The handler runs on the I/O loop.
    is_released = threading.Event()

    async def handle_rows(rows: Rows) -> httpx.Response:
        if [row["amount"] for row in rows] == [1]:
            await asyncio.to_thread(is_released.wait)
            return create_results(rows)
        return create_results(rows, unknown_amount=1)

    async def run_test() -> None:
        async with create_client(handle_rows) as client:
            stalled, cancelled, other = (
                asyncio.create_task(client.send_transfer(Transfer(1, 2, amount)))
                for amount in (1, 2, 3)
            )
            await asyncio.sleep(0)
            cancelled.cancel()
            assert (await other).is_paid
            assert (await client.send_transfer(Transfer(1, 2, 4))).is_paid
            assert not stalled.done()
            is_released.set()
            assert (await stalled).is_paid

    asyncio.run(run_test())
