"""Payrolls, which the payer's shard reserves and pays."""

from collections.abc import AsyncIterator, Iterable
from datetime import datetime
from typing import Literal
from urllib.parse import quote
from uuid import UUID

from msgspec import Struct

from bursa._calls.base import BaseCalls, get_account_path, split_batches, validate_batches
from bursa._calls.statements import _format_time
from bursa._errors import ApiError, UnavailableError
from bursa._request import Request
from bursa._transport import create_unknown_outcome

PayrollState = Literal["draft", "scheduled", "paying", "complete", "cancelled"]
PayrollOverride = Literal[
    "allow_similar_name",
    "allow_same_content",
    "allow_repeated_payee",
    "allow_partial",
    "reopen",
    "pay_pending",
    "retry_rejected",
]

# With references and external ids of up to 128 bytes, a page stays below the limit on a body.
PAGE_LENGTH = 10_000

# A commit checks every row before it answers. So does a read after a recovery.
ROW_SCAN_TIMEOUT_SECONDS = 30.0


class PayrollRow(Struct, frozen=True, gc=False, omit_defaults=True):
    """A payment to `account` or `external_id`. `reference` is unique in its payroll."""

    reference: str
    amount: int
    account: int | None = None
    external_id: str | None = None


class PayrollRowResult(Struct, frozen=True, gc=False):
    reference: str
    account: int | None
    amount: int
    id: UUID
    status: Literal["pending", "saved", "credited", "rejected", "cancelled"] | str
    external_id: str | None = None
    reason: str | None = None
    fee: int | None = None


class Payroll(Struct, frozen=True, gc=False):
    batch: str
    state: PayrollState | str
    revision: int
    row_count: int
    expected_total: int
    uploaded_count: int
    uploaded_total: int
    pending_count: int
    paid_count: int
    paid_total: int
    already_paid_count: int
    rejected_count: int
    cancelled_count: int
    reserved: int
    fees: int
    execute_at: datetime | None
    committed_at: datetime | None
    reason: str | None
    may_omit_payments: bool = False


class _RowPage(Struct):
    rows: list[PayrollRowResult]
    next_cursor: str | None


class PayrollCalls(BaseCalls):
    async def open_payroll(
        self,
        payer: int,
        batch: str,
        *,
        row_count: int,
        expected_total: int,
        execute_at: datetime | None = None,
        max_fee: int = 0,
        replace: bool = False,
    ) -> Payroll:
        """Open a draft. With `replace`, it replaces a committed payroll that has ended."""
        body = {
            "row_count": row_count,
            "expected_total": expected_total,
            "execute_at": execute_at and _format_time("execute_at", execute_at),
            "max_fee": max_fee,
        }
        query = await self._create_precondition(payer, batch)
        query |= {"replace": "true"} if replace else {}
        request = Request("PUT", _get_payroll_path(payer, batch), body, query)
        return await self._transport.send(request, Payroll)

    async def upload_payroll_rows(
        self, payer: int, batch: str, rows: Iterable[PayrollRow], *, first_page: int = 0
    ) -> int:
        """Replace the draft's pages from `first_page` on. Return the number of the next page.

        Later pages are emptied while the draft has more rows than its `row_count`.
        """
        if not (pages := validate_batches(split_batches(rows, PAGE_LENGTH))):
            return first_page
        query = await self._create_precondition(payer, batch)

        async def store_page(page: int, page_rows: list[PayrollRow]) -> Payroll:
            path = f"{_get_payroll_path(payer, batch)}/rows/{page}"
            request = Request("PUT", path, {"rows": page_rows}, query)
            try:
                return await self._transport.send(request, Payroll)
            except ApiError as error:
                if page > first_page:
                    raise create_unknown_outcome(request, error) from error
                raise

        for page, page_rows in enumerate(pages, first_page):
            payroll = await store_page(page, page_rows)
        while (count := payroll.uploaded_count) > payroll.row_count:
            payroll = await store_page(page := page + 1, [])
            if payroll.uploaded_count == count:
                break
        return first_page + len(pages)

    async def commit_payroll(
        self, payer: int, batch: str, *, overrides: Iterable[PayrollOverride] = ()
    ) -> Payroll:
        """Reserve the payroll's sum, and have the ledger pay it. Safe to repeat.

        Raise `ApiError` with status 409 if the totals, the funds or a guard refuse it.
        """
        request = Request(
            "POST",
            f"{_get_payroll_path(payer, batch)}/commit",
            query=await self._create_precondition(payer, batch) | dict.fromkeys(overrides, "true"),
            attempt_timeout=ROW_SCAN_TIMEOUT_SECONDS,
            needs_health_check=True,
        )
        return await self._transport.send(request, Payroll)

    async def get_payroll(self, payer: int, batch: str) -> Payroll | None:
        try:
            return await self._read_payroll(payer, batch)
        except ApiError as error:
            if (error.status, error.field) == (404, "batch"):
                return None
            raise

    async def wait_for_payroll(self, payer: int, batch: str) -> Payroll:
        """Return the payroll once it is complete or cancelled.

        Raise `UnavailableError` at the client's timeout. The ledger continues to pay it.
        """
        async for _ in self._transport.schedule_attempts():
            payroll = await self._read_payroll(payer, batch)
            if payroll.state in ("complete", "cancelled"):
                return payroll
        raise UnavailableError(f"payroll {batch!r} of account {payer} has not ended in time")

    async def iterate_payroll_rows(self, payer: int, batch: str) -> AsyncIterator[PayrollRowResult]:
        """Yield each row with its current result, in the order of the upload."""
        path = f"{_get_payroll_path(payer, batch)}/rows"
        cursor: str | None = "0"
        while cursor is not None:
            request = Request("GET", path, query={"cursor": cursor, "limit": PAGE_LENGTH})
            page = await self._transport.send(request, _RowPage)
            for row in page.rows:
                yield row
            cursor = page.next_cursor

    async def cancel_payroll(self, payer: int, batch: str) -> Payroll:
        """Stop the rows that are not paid, and free their reservation."""
        return await self._write_at_version(
            Request("POST", f"{_get_payroll_path(payer, batch)}/cancel"),
            "revision",
            lambda: self._read_revision(payer, batch),
            lambda request: self._transport.send(request, Payroll),
        )

    async def _create_precondition(self, payer: int, batch: str) -> dict[str, str]:
        """Return the query with which a delayed copy of a request cannot follow a later write."""
        return {"revision": str(await self._read_revision(payer, batch))}

    async def _read_revision(self, payer: int, batch: str) -> int:
        payroll = await self.get_payroll(payer, batch)
        return payroll.revision if payroll else 0

    async def _read_payroll(self, payer: int, batch: str) -> Payroll:
        path = _get_payroll_path(payer, batch)
        request = Request("GET", path, attempt_timeout=ROW_SCAN_TIMEOUT_SECONDS)
        return await self._transport.send(request, Payroll)


def _get_payroll_path(payer: int, batch: str) -> str:
    # httpx would resolve the names "." and ".." as relative paths.
    return f"{get_account_path(payer)}/payrolls/{quote(batch, safe='').replace('.', '%2E')}"
