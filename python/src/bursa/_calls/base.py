"""What the groups of calls share."""

import re
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from dataclasses import replace
from itertools import islice
from typing import TypeVar

from msgspec import json

from bursa._errors import ApiError, UnavailableError
from bursa._models import Account, AccountReference
from bursa._request import Request
from bursa._transport import Transport

T = TypeVar("T")

DEFAULT_PAGE_LENGTH = 1000
FIRST_ASSET_ID_END = 1 << 52
ASSET_ID_BITS = 44


class BaseCalls:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    async def _read_account(self, account: AccountReference) -> Account:
        return await self._transport.send(Request("GET", get_account_path(account)), Account)

    async def _write_at_version(
        self,
        request: Request,
        parameter: str,
        read_version: Callable[[], Awaitable[int]],
        send_request: Callable[[Request], Awaitable[T]],
    ) -> T:
        """Send `request` with the current version, so that a delayed copy changes nothing."""
        async for _ in self._transport.schedule_attempts():
            query = {**request.query, parameter: await read_version()}
            try:
                return await send_request(replace(request, query=query))
            except ApiError as error:
                if (error.status, error.field) != (409, parameter):
                    raise
        raise UnavailableError(f"{request.method} {request.path}: {parameter} kept changing")

    def _schedule_long_polls(self, wait_seconds: float) -> Iterator[tuple[int, float]]:
        """Yield each request's `wait_ms` and the seconds left of `wait_seconds`, at least once."""
        if not wait_seconds >= 0:
            raise ValueError(f"wait_seconds must not be negative, but is {wait_seconds!r}")
        deadline = time.monotonic() + wait_seconds
        while True:
            yield round(1000 * min(wait_seconds, self._transport.long_poll_seconds)), wait_seconds
            if (wait_seconds := deadline - time.monotonic()) <= 0:
                return

    async def _find(self, request: Request, response_type: type[T]) -> T | None:
        try:
            return await self._transport.send(request, response_type)
        except ApiError as error:
            if error.status == 404 and error.field in ("id", "uuid", "external_id"):
                return None
            raise


def get_account_path(account: AccountReference) -> str:
    if not isinstance(account, str):
        return f"/v1/accounts/{account:d}"
    # An external id such as "123" would read another account.
    if not re.fullmatch("(issuer|recovery|fees:[0-9]+)(@[0-9]+)?", account):
        raise ValueError(
            f"account is {account!r}, but must be an int, 'issuer', 'recovery' or 'fees:SHARD'"
        )
    return f"/v1/accounts/{account}"


def get_system_account(name: str, account: int) -> str:
    """Return the system account `name` in the asset of `account`."""
    asset_id = (account - FIRST_ASSET_ID_END) >> ASSET_ID_BITS
    return f"{name}@{asset_id}" if asset_id > 0 else name


def create_memo(reference: str | None, code: int | None) -> dict[str, str | int]:
    return omit_none({"reference": reference, "code": code})


def omit_none(fields: dict[str, str | int | None]) -> dict[str, str | int]:
    """Return the fields that are given, since an older server refuses them."""
    return {name: value for name, value in fields.items() if value is not None}


def split_batches(items: Iterable[T], length: int) -> Iterator[list[T]]:
    iterator = iter(items)
    while batch := list(islice(iterator, length)):
        yield batch


def validate_batches(batches: Iterable[list[T]]) -> list[list[T]]:
    """Raise the errors of the caller's iterator and values now, instead of after a write."""
    validated = list(batches)
    for batch in validated[1:]:
        json.encode(batch)
    return validated
