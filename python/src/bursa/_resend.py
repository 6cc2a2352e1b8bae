"""Resending transfers without misreporting an outcome."""

from collections.abc import Callable, Iterable, Sequence
from uuid import UUID

from bursa._models import TransferResult
from bursa._transport import AttemptError

SendAttempt = Callable[[list[int], float], list[TransferResult]]
"""Sends the transfers at the given indexes once, within the given seconds."""


def settle_transfers(
    ids: Sequence[UUID], attempts: Iterable[float], send_attempt: SendAttempt
) -> list[TransferResult]:
    """Resend each transfer whose outcome is unknown, until it is known or `attempts` ends."""
    results: dict[int, TransferResult] = {}
    open_indexes = list(range(len(ids)))
    # An earlier attempt may still land. A later `retry_later` covers only its own attempt, so
    # reporting it would wrongly tell the caller that nothing can be saved.
    is_in_doubt = False
    for seconds_left in attempts:
        try:
            answers = send_attempt(open_indexes, seconds_left)
        except AttemptError as error:
            is_in_doubt |= error.was_sent
            continue
        open_statuses = ("unknown", "retry_later") if is_in_doubt else ("unknown",)
        for index, answer in zip(open_indexes, answers, strict=True):
            if answer.status not in open_statuses:
                results[index] = answer
        open_indexes = [index for index in open_indexes if index not in results]
        if not open_indexes:
            break
        is_in_doubt = True
    for index in open_indexes:
        results[index] = TransferResult(ids[index], "unknown", "timeout")
    return [results[index] for index in range(len(ids))]
