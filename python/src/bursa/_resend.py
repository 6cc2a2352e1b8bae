"""Resending transfers without misreporting an outcome."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from uuid import UUID

from bursa._errors import ApiError, AttemptError
from bursa._models import TransferResult
from bursa._transport import AttemptSchedule

SendAttempt = Callable[[list[int], float], Awaitable[list[TransferResult]]]
"""Sends the transfers at the given indexes once, within the given seconds."""

ReportOutcome = Callable[[int, TransferResult | ApiError], None]
"""Receives a transfer's index and its result or refusal once that is final."""


async def settle_transfers(
    ids: Sequence[UUID], attempts: AttemptSchedule, send_attempt: SendAttempt
) -> list[TransferResult]:
    """Resend each transfer whose outcome is unknown, until it is known or `attempts` ends.

    A refusal is raised only if no attempt can have saved anything.
    """
    settlement = Settlement(ids, send_attempt)
    await settlement.settle_indexes(list(range(len(ids))), attempts)
    return [settlement.results[index] for index in range(len(ids))]


class Settlement:
    """With `report_outcome`, each transfer is another caller's, and gets only its own refusal."""

    def __init__(
        self,
        ids: Sequence[UUID],
        send_attempt: SendAttempt,
        report_outcome: ReportOutcome | None = None,
    ) -> None:
        self._ids = ids
        self._send_attempt = send_attempt
        self._report_outcome = report_outcome
        self.results: dict[int, TransferResult] = {}
        # An earlier attempt of these may still land. A later `retry_later` or `overloaded` covers
        # only its own attempt, so reporting it would wrongly say that nothing can be saved.
        self._doubtful_indexes: set[int] = set()
        self._shed_results: dict[int, TransferResult] = {}

    def record_answer(self, index: int, answer: TransferResult) -> None:
        if answer.status == "unknown" and answer.reason == "overloaded":
            self._shed_results[index] = answer
        elif answer.status == "unknown" and answer.reason != "incomplete":
            self._doubtful_indexes.add(index)
        elif answer.status != "retry_later" or index not in self._doubtful_indexes:
            self._record_result(index, answer)

    def _record_result(self, index: int, result: TransferResult) -> None:
        if index not in self.results:
            self.results[index] = result
            if self._report_outcome is not None:
                self._report_outcome(index, result)

    async def settle_indexes(self, indexes: list[int], attempts: AttemptSchedule) -> None:
        refusal: str | None = None
        async for seconds_left in attempts:
            try:
                answers = await self._send_attempt(indexes, seconds_left)
            except ApiError as error:
                refusal = str(error)
                if self._report_outcome is None:
                    if not self.results and not self._doubtful_indexes:
                        raise
                elif len(indexes) > 1 and error.status != 401:
                    # A refused request saves nothing, and one row can be its only cause.
                    halves = indexes[: len(indexes) // 2], indexes[len(indexes) // 2 :]
                    await asyncio.gather(
                        *(self.settle_indexes(it, attempts.restart(seconds_left)) for it in halves)
                    )
                    return
                else:
                    for index in set(indexes) - self._doubtful_indexes:
                        self._report_outcome(index, error)
                    indexes = [index for index in indexes if index in self._doubtful_indexes]
                break
            except AttemptError as error:
                if error.was_sent:
                    self._doubtful_indexes.update(indexes)
            else:
                for index, answer in zip(indexes, answers, strict=True):
                    self.record_answer(index, answer)
                    if index not in self.results:
                        attempts.postpone_next((answer.retry_after_ms or 0) / 1000)
            indexes = [index for index in indexes if index not in self.results]
            if not indexes:
                break
        for index in indexes:
            shed_result = None if index in self._doubtful_indexes else self._shed_results.get(index)
            reason = "timeout" if refusal is None else "refused"
            unknown_result = TransferResult(self._ids[index], "unknown", reason, detail=refusal)
            self._record_result(index, shed_result or unknown_result)
