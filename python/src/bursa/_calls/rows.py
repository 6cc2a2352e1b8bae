"""Writes that have an id and a transfer's statuses, sent in batches."""

import asyncio
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import chain
from operator import attrgetter
from typing import Protocol
from uuid import UUID

from bursa._calls.base import BaseCalls, split_batches, validate_batches
from bursa._errors import ApiError
from bursa._models import AccountReference, Transaction, TransferResult, Wait
from bursa._request import Request
from bursa._resend import ReportOutcome, Settlement, settle_transfers
from bursa._results import ResultReader
from bursa._transport import Transport

BATCH_LENGTH_MAX = 16_384
# A body is limited to 4 MiB, and a row can have an escaped reference and 16 legs.
DETAILED_BATCH_LENGTH_MAX = 2048
# A transaction can name 64 payers.
TRANSACTION_BATCH_LENGTH_MAX = 512
UNSETTLED_ID_COUNT_MAX = 65_536


class Row(Protocol):
    @property
    def id(self) -> UUID: ...

    @property
    def payer(self) -> AccountReference: ...


class RowCalls(BaseCalls):
    def __init__(self, transport: Transport) -> None:
        super().__init__(transport)
        # The payers and ids that this client has sent without a final result, oldest first.
        self._unsettled_ids: deque[tuple[AccountReference, str]] = deque(
            maxlen=UNSETTLED_ID_COUNT_MAX
        )

    async def _send_rows(
        self, path: str, key: str, rows: Iterable[Row], wait: Wait
    ) -> list[TransferResult]:
        self._transport.require_open()
        results: list[TransferResult] = []
        for batch in (batches := iter(validate_batches(_split_rows(rows)))):
            try:
                results += await self._send_batch(path, key, wait, batch)
            except ApiError as error:
                if not results:
                    raise
                detail = f"the request that starts at index {len(results)} got {error}"
                for row in chain(batch, chain.from_iterable(batches)):
                    results.append(TransferResult(row.id, "unknown", "refused", detail=detail))
                    self._record_result(row.payer, results[-1])
        return results

    async def _send_batch(
        self, path: str, key: str, wait: Wait, batch: Sequence[Row]
    ) -> list[TransferResult]:
        async def send_attempt(indexes: list[int], seconds_left: float) -> list[TransferResult]:
            rows = [batch[index] for index in indexes]
            request = Request(
                "POST", path, {key: rows}, {"wait": wait}, shard_keys=_list_accounts(rows, wait)
            )
            return await self._transport.send_once(request, ResultReader(len(rows)), seconds_left)

        ids, attempts = [row.id for row in batch], self._transport.schedule_attempts()
        results = await settle_transfers(ids, attempts, send_attempt)
        for row, result in zip(batch, results, strict=True):
            self._record_result(row.payer, result)
        return results

    async def _send_merged_batch(
        self, path: str, key: str, wait: Wait, batch: Sequence[Row], report_outcome: ReportOutcome
    ) -> None:
        """Send the rows of different callers, none of which waits for another's outcome."""
        was_refused, loop = False, asyncio.get_running_loop()

        async def send_attempt(indexes: list[int], seconds_left: float) -> list[TransferResult]:
            nonlocal was_refused

            def record_answers(answers: dict[int, TransferResult]) -> None:
                for position, answer in answers.items():
                    settlement.record_answer(indexes[position], answer)

            def report_early(answers: dict[int, TransferResult]) -> None:
                # The callers' loop may have been closed.
                with suppress(RuntimeError):
                    loop.call_soon_threadsafe(record_answers, answers)

            rows = [batch[index] for index in indexes]
            request = Request(
                "POST",
                path,
                {key: rows},
                {"wait": wait},
                # The batcher bounds its own requests, but not the halves of a refused one.
                is_unlimited=not was_refused,
                shard_keys=_list_accounts(rows, wait) if was_refused else (),
            )
            try:
                reader = ResultReader(len(rows), report_early)
                return await self._transport.send_once(request, reader, seconds_left)
            except ApiError:
                was_refused = True
                raise

        def handle_outcome(index: int, outcome: TransferResult | ApiError) -> None:
            if isinstance(outcome, TransferResult):
                self._record_result(batch[index].payer, outcome)
            report_outcome(index, outcome)

        settlement = Settlement([row.id for row in batch], send_attempt, handle_outcome)
        attempts = self._transport.schedule_attempts()
        await settlement.settle_indexes(list(range(len(batch))), attempts)

    def _record_result(self, payer: AccountReference, result: TransferResult) -> None:
        if result.status in ("unknown", "retry_later"):
            self._unsettled_ids.append((payer, str(result.id)))


def _list_accounts(rows: Sequence[Row], wait: Wait) -> list[AccountReference]:
    """Return the accounts whose shards a request waits for, as far as `rows` name them."""
    accounts = [row.payer for row in rows]
    if wait == "credited":
        for row in rows:
            parts = getattr(row, "postings", None) or getattr(row, "legs", None) or [row]
            # An invalid row is the node's to refuse.
            if isinstance(parts, Sequence):
                accounts += [part.payee for part in parts if hasattr(part, "payee")]
    return accounts


def _split_rows(rows: Iterable[Row]) -> Iterator[list[Row]]:
    for batch in split_batches(rows, BATCH_LENGTH_MAX):
        # A value of another type must raise its error before an earlier batch is paid.
        list(map(attrgetter("id", "payer"), batch))
        if isinstance(batch[0], Transaction):
            yield from split_batches(batch, TRANSACTION_BATCH_LENGTH_MAX)
        elif any(getattr(row, "reference", None) or getattr(row, "legs", None) for row in batch):
            yield from split_batches(batch, DETAILED_BATCH_LENGTH_MAX)
        else:
            yield batch
