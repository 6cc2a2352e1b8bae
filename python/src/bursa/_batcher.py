"""Merging concurrent single writes into requests."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from bursa._errors import ApiError
from bursa._models import TransferResult
from bursa._resend import ReportOutcome

R = TypeVar("R")

# A batch is collected for this long per open request. A lone call thus never waits, and a stalled
# request blocks no later one, while open requests grow only with the root of the latency.
DELAY_PER_REQUEST_SECONDS = 0.002


class Batcher(Generic[R]):
    """Belongs to one event loop."""

    def __init__(
        self,
        send_batch: Callable[[Sequence[R], ReportOutcome], Awaitable[object]],
        length_max: int,
    ) -> None:
        self._send_batch = send_batch
        self._length_max = length_max
        self._queue: list[tuple[R, asyncio.Future[TransferResult]]] = []
        self._timer: asyncio.TimerHandle | None = None
        self._requests: set[asyncio.Task[None]] = set()

    def submit(self, row: R) -> asyncio.Future[TransferResult]:
        loop = asyncio.get_running_loop()
        result = loop.create_future()
        self._queue.append((row, result))
        if len(self._queue) == self._length_max:
            self._flush_queue()
        elif self._timer is None:
            open_count = sum(not request.done() for request in self._requests)
            self._timer = loop.call_later(DELAY_PER_REQUEST_SECONDS * open_count, self._flush_queue)
        return result

    def _flush_queue(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        calls, self._queue, self._timer = self._queue, [], None
        request = asyncio.create_task(self._send_calls(calls))
        self._requests.add(request)
        request.add_done_callback(self._requests.discard)

    async def _send_calls(self, calls: list[tuple[R, asyncio.Future[TransferResult]]]) -> None:
        calls = [call for call in calls if not call[1].cancelled()]
        if not calls:
            return

        def report_outcome(index: int, outcome: TransferResult | ApiError) -> None:
            if (result := calls[index][1]).done():
                return
            if isinstance(outcome, ApiError):
                result.set_exception(outcome)
            else:
                result.set_result(outcome)

        try:
            await self._send_batch([row for row, _ in calls], report_outcome)
        except Exception as error:
            for _, result in calls:
                if not result.done():
                    result.set_exception(error)
        finally:
            for _, result in calls:
                result.cancel()
