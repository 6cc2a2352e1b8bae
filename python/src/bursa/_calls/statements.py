"""Statements and past balances."""

import math
from collections.abc import AsyncIterator
from datetime import UTC, datetime
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from bursa._calls.base import DEFAULT_PAGE_LENGTH, BaseCalls, create_memo, get_account_path
from bursa._errors import UnavailableError
from bursa._models import AccountReference, Order, Statement, StatementLine
from bursa._request import Request

STREAM_PAGE_LENGTH = 16_384
FIRST_DESCENDING_PAGE_LENGTH = 64


class _PastBalance(Struct):
    balance: int


class StatementCalls(BaseCalls):
    async def get_balance_as_of(self, account: AccountReference, as_of: datetime) -> int | None:
        """Return the balance after every line at or before `as_of`, which must have passed."""
        query = {"as_of": _format_time("as_of", as_of)}
        found = await self._find(
            Request("GET", get_account_path(account), query=query), _PastBalance
        )
        return None if found is None else found.balance

    async def get_statement(
        self,
        account: AccountReference,
        *,
        cursor: str = "",
        limit: int = DEFAULT_PAGE_LENGTH,
        order: Order = "asc",
        start: datetime | None = None,
        end: datetime | None = None,
        reference: str | None = None,
        code: int | None = None,
        wait_seconds: float = 0.0,
    ) -> Statement:
        """Return one page of the lines at or after `start` and before `end`.

        With `reference` or `code`, the page has only the lines that match.

        `cursor` is the `next_cursor` of a page with the same `order`, `start` and `end`. If there
        is no line yet, wait for up to `wait_seconds`, which may be infinite.
        """
        has_ended = end is not None and _has_passed("end", end)
        query: dict[str, str | int] = {"cursor": cursor, "limit": limit, "order": order}
        query |= create_memo(reference, code)
        if start is not None:
            query["from"] = _format_time("start", start)
        if end is not None:
            query["to"] = _format_time("end", end)
        path = f"{get_account_path(account)}/statement"
        for wait_ms, _ in self._schedule_long_polls(wait_seconds):
            request = Request("GET", path, query=query | ({"wait_ms": wait_ms} if wait_ms else {}))
            page = await self._transport.send(request, Statement)
            while page.has_more and not page.lines:
                query["cursor"] = page.next_cursor
                later = await self._transport.send(Request("GET", path, query=query), Statement)
                if order == "asc":
                    page = replace(later, opening_balance=page.opening_balance)
                else:
                    page = replace(later, closing_balance=page.closing_balance)
            if page.lines or page.is_final:
                break
        # A node whose clock is behind takes the period for an open one. The later pages of "desc"
        # only repeat the `is_final` of the first.
        if has_ended and not page.is_final and (order == "asc" or not cursor):
            raise UnavailableError(
                f"end is {end}, which has passed by the local clock, but not by that of the "
                f"shard of account {account}; retry later, and check both clocks"
            )
        return page

    async def iterate_statement(
        self,
        account: AccountReference,
        *,
        cursor: str = "",
        order: Order = "asc",
        start: datetime | None = None,
        end: datetime | None = None,
        reference: str | None = None,
        code: int | None = None,
    ) -> AsyncIterator[StatementLine]:
        """Yield the lines that the account has now, oldest first or with "desc" newest first."""
        # A reader of the newest lines often stops early, so its pages start short.
        limit = STREAM_PAGE_LENGTH if order == "asc" else FIRST_DESCENDING_PAGE_LENGTH
        get_page = partial(
            self.get_statement,
            account,
            order=order,
            start=start,
            end=end,
            reference=reference,
            code=code,
        )
        last_height: float | None = None if order == "asc" else math.inf
        while (page := await get_page(cursor=cursor, limit=limit)).lines:
            # An account that is being paid never has an empty page.
            if last_height is None:
                last_height = (await self._read_account(account)).height
            for line in page.lines:
                if line.height > last_height:
                    return
                yield line
            cursor, limit = page.next_cursor, min(4 * limit, STREAM_PAGE_LENGTH)


def _format_time(name: str, value: datetime) -> str:
    if value.utcoffset() is None:
        raise ValueError(f"{name} is {value!r}, but must have a time zone")
    return value.astimezone(UTC).isoformat()


def _has_passed(name: str, value: datetime) -> bool:
    return datetime.fromisoformat(_format_time(name, value)) <= datetime.now(UTC)
