"""Leaving a failed node behind a load balancer.

There a probe cannot reach the node of an open request, so that node cannot be told from a slow
shard. A slow request is therefore copied once, to a new connection whose node is ready, and stays
open itself. See journal/client-failover-behind-a-balancer.md.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from bursa._errors import ApiError, AttemptError
from bursa._request import Request, ResponseReader
from bursa._runner import Runner

T = TypeVar("T")

HEDGE_DELAY_SECONDS = 1.0
# The balancer may still pass connections to the failed node, so several are tried.
FIRST_DIAL_INTERVAL_SECONDS = 0.1
DIAL_INTERVAL_FACTOR = 1.5

SendCopy = Callable[[Callable[[], bool]], Coroutine[Any, Any, T]]
"""Opens a connection, and sends the request if its node is ready and the argument returns true."""


async def send_hedged(
    request: Request,
    reader: ResponseReader[T],
    runner: Runner,
    send_original: Coroutine[Any, Any, T],
    send_copy: SendCopy[T],
) -> tuple[T, bool]:
    """Return the value, and whether the original is still unanswered."""
    original = runner.start_task(send_original)
    tasks = [original]
    # Gets only the tasks that have sent the request.
    outcomes: asyncio.Queue[asyncio.Task[T]] = asyncio.Queue()
    original.add_done_callback(outcomes.put_nowait)
    sent_count = 1
    timer: asyncio.TimerHandle

    def start_copy(dial_interval: float) -> None:
        nonlocal timer

        def claim_copy() -> bool:
            nonlocal sent_count
            if sent_count > 1 or original.done() or not reader.start_hedge():
                return False
            sent_count += 1
            timer.cancel()
            task.add_done_callback(outcomes.put_nowait)
            return True

        tasks.append(task := runner.start_task(send_copy(claim_copy)))
        timer = loop.call_later(dial_interval, start_copy, dial_interval * DIAL_INTERVAL_FACTOR)

    loop = asyncio.get_running_loop()
    delay = request.hold_seconds + HEDGE_DELAY_SECONDS
    timer = loop.call_later(delay, start_copy, FIRST_DIAL_INTERVAL_SECONDS)
    values: list[T] = []
    errors: list[ApiError | AttemptError] = []
    try:
        while len(values) + len(errors) < sent_count:
            try:
                values.append((await outcomes.get()).result())
            except (ApiError, AttemptError) as error:
                if isinstance(error, ApiError) and not request.is_write:
                    raise
                errors.append(error)
            else:
                if reader.is_final(values[-1]):
                    return values[-1], not original.done()
    finally:
        timer.cancel()
        for task in tasks:
            task.cancel()
    return _combine_outcomes(reader, values, errors), False


def _combine_outcomes(
    reader: ResponseReader[T], values: list[T], errors: list[ApiError | AttemptError]
) -> T:
    """A refusal or a `retry_later` is true only if the other copy has had no effect either."""
    if not errors:
        return values[0] if len(values) == 1 else reader.merge_values(*values)
    if len(values) + len(errors) == 1:
        raise errors[0]
    if len(refusals := [error for error in errors if isinstance(error, ApiError)]) == 2:
        # A refused commit of a payroll advances its revision, which fails the other copy.
        raise min(refusals, key=lambda refusal: refusal.field == "revision")
    is_resumable = all(isinstance(it, AttemptError) and it.is_resumable for it in errors)
    raise AttemptError("; ".join(dict.fromkeys(map(str, errors))), is_resumable=is_resumable)
