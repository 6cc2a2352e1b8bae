"""Resending transfers without misreporting an outcome."""

from collections.abc import Awaitable, Callable, Sequence
from uuid import UUID

from bursa._errors import ApiError
from bursa._models import TransferResult
from bursa._transport import AttemptError, AttemptSchedule

SendAttempt = Callable[[list[int], float], Awaitable[list[TransferResult]]]
"""Sends the transfers at the given indexes once, within the given seconds."""

ReportResult = Callable[[int, TransferResult], None]
"""Receives a transfer's index and result once that is final, before others are resent."""


async def settle_transfers(
    ids: Sequence[UUID],
    attempts: AttemptSchedule,
    send_attempt: SendAttempt,
    report_result: ReportResult = lambda _index, _result: None,
) -> list[TransferResult]:
    """Resend each transfer whose outcome is unknown, until it is known or `attempts` ends.

    A refusal is raised only if no attempt can have saved anything.
    """
    results: dict[int, TransferResult] = {}
    open_indexes = list(range(len(ids)))
    # An earlier attempt of these may still land. A later `retry_later` or `overloaded` covers only
    # its own attempt, so reporting it would wrongly tell the caller that nothing can be saved.
    doubtful_indexes: set[int] = set()
    shed_results: dict[int, TransferResult] = {}
    async for seconds_left in attempts:
        try:
            answers = await send_attempt(open_indexes, seconds_left)
        except ApiError:
            if not results and not doubtful_indexes:
                raise
            break
        except AttemptError as error:
            if error.was_sent:
                doubtful_indexes.update(open_indexes)
            continue
        for index, answer in zip(open_indexes, answers, strict=True):
            if answer.status == "unknown" and answer.reason == "overloaded":
                shed_results[index] = answer
            elif answer.status == "unknown" and answer.reason != "incomplete":
                doubtful_indexes.add(index)
            elif answer.status != "retry_later" or index not in doubtful_indexes:
                results[index] = answer
                report_result(index, answer)
                continue
            attempts.postpone_next((answer.retry_after_ms or 0) / 1000)
        open_indexes = [index for index in open_indexes if index not in results]
        if not open_indexes:
            break
    for index in open_indexes:
        if index in shed_results and index not in doubtful_indexes:
            results[index] = shed_results[index]
        else:
            results[index] = TransferResult(ids[index], "unknown", "timeout")
        report_result(index, results[index])
    return [results[index] for index in range(len(ids))]
