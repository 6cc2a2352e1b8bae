"""Transfers and their outcomes."""

import asyncio
import threading
from collections.abc import Iterable
from functools import partial
from urllib.parse import quote
from uuid import UUID

from msgspec import json

from bursa._batcher import Batcher
from bursa._calls.base import get_account_path
from bursa._calls.rows import DETAILED_BATCH_LENGTH_MAX, RowCalls
from bursa._models import (
    AccountReference,
    Quote,
    Split,
    Trace,
    Transaction,
    Transfer,
    TransferResult,
    Wait,
)
from bursa._request import Request
from bursa._transport import Transport

# A full batch of such rows fits a body of 4 MiB.
ROW_BYTES_MAX = 2040


class TransferCalls(RowCalls):
    def __init__(self, transport: Transport) -> None:
        super().__init__(transport)
        # The batchers of each thread, and the event loop that they belong to.
        self._thread_state = threading.local()

    async def send_transfer(
        self, transfer: Transfer | Split, *, wait: Wait = "saved"
    ) -> TransferResult:
        """Concurrent calls share a request. Cancelling the call does not cancel the transfer."""
        if not _is_mergeable(transfer):
            return (await self.send_transfers([transfer], wait=wait))[0]
        self._transport.require_open()
        return await self._transport.runner.run_on_any_loop(
            lambda: self._get_batcher(wait).submit(transfer)
        )

    def _get_batcher(self, wait: Wait) -> Batcher[Transfer | Split]:
        state, loop = self._thread_state, asyncio.get_running_loop()
        if getattr(state, "loop", None) is not loop:
            state.loop, state.batchers = loop, {}
        batchers: dict[Wait, Batcher[Transfer | Split]] = state.batchers
        if wait not in batchers:
            send_batch = partial(self._send_merged_batch, "/v1/transfers", "transfers", wait)
            batchers[wait] = Batcher(send_batch, DETAILED_BATCH_LENGTH_MAX)
        return batchers[wait]

    async def send_transfers(
        self, transfers: Iterable[Transfer | Split], *, wait: Wait = "saved"
    ) -> list[TransferResult]:
        """Send any number of transfers, and return one result for each, in order.

        The timeout applies to each batch of 16,384. `ApiError` means that nothing was saved. A
        refusal that follows other results ends the call with the remaining ones `unknown`, whose
        `reason` is `refused` and whose `detail` is the error.
        """
        return await self._send_rows("/v1/transfers", "transfers", transfers, wait)

    async def send_transaction(
        self, transaction: Transaction, *, wait: Wait = "saved"
    ) -> TransferResult:
        return (await self.send_transactions([transaction], wait=wait))[0]

    async def send_transactions(
        self, transactions: Iterable[Transaction], *, wait: Wait = "saved"
    ) -> list[TransferResult]:
        """Like `send_transfers`. Each is a transfer of its `payer` to the calls below."""
        return await self._send_rows("/v1/transactions", "transactions", transactions, wait)

    async def get_transfer(self, payer: AccountReference, id: UUID) -> TransferResult | None:
        """Return `None` if no outcome is committed yet, which is not final."""
        return await self._find(Request("GET", _get_transfer_path(payer, id)), TransferResult)

    async def cancel_transfer(
        self, payer: AccountReference, id: UUID, *, as_payer: bool = False
    ) -> TransferResult:
        """Return the transfer's outcome if it has one, and otherwise reject `id` permanently.

        `as_payer` asserts that `payer` is not the payee, which skips the search of every shard and
        of its statement. It is implied if this client has returned `unknown` or `retry_later` for
        that payer and id.
        """
        # Another thread may append during the comparisons, but not during the copy.
        as_payer = as_payer or (payer, str(id)) in self._unsettled_ids.copy()
        query = {"as_payer": "true"} if as_payer else {}
        path = f"{_get_transfer_path(payer, id)}/cancel"
        request = Request("POST", path, query=query, is_resumable=not as_payer)
        return await self._transport.send(request, TransferResult)

    async def trace_transfer(self, payer: AccountReference, id: UUID) -> Trace | None:
        return await self._find(Request("GET", f"{_get_transfer_path(payer, id)}/trace"), Trace)

    async def get_quote(self, payer: AccountReference, payee: AccountReference) -> Quote:
        request = Request(
            "GET", "/v1/quote", query={"from": payer, "to": payee}, shard_keys=[payer, payee]
        )
        return await self._transport.send(request, Quote)


def _is_mergeable(value: object) -> bool:
    """A value of another type, or an oversized one, would fail the other calls of its batch."""
    return isinstance(value, Transfer | Split) and len(json.encode(value)) <= ROW_BYTES_MAX


def _get_transfer_path(payer: AccountReference, id: UUID) -> str:
    return f"{get_account_path(payer)}/transfers/{quote(str(id), safe='')}"
